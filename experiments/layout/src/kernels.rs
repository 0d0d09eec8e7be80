//! Scalar query kernels, written once against [`Layout`]. Each returns its counters, which must agree across layouts.

use crate::dataset::{CAMPAIGN, CAMPAIGN_COUNT, CLICK, DAY_MS, IMPRESSION, PAGE_VIEW, PURCHASE, REVENUE, TYPE_COUNT};
use crate::layout::{Block, Layout, UserView, scan_users};

const RETENTION_DAYS: usize = 30;
const PATH_DEPTH: u32 = 5;

#[derive(Clone, Copy, Debug)]
pub enum Kernel {
    Funnel { window_days: u64 },
    Retention,
    Paths,
    LastTouch,
    Reach,
}

impl Kernel {
    pub fn run<L: Layout>(self, blocks: &[Block<L>]) -> Vec<u64> {
        match self {
            Self::Funnel { window_days } => {
                let mut users_by_depth = vec![0; 4];
                scan_users(blocks, |user| users_by_depth[compute_funnel_depth(user, window_days * DAY_MS)] += 1);
                users_by_depth
            }
            Self::Retention => compute_retention(blocks),
            Self::Paths => count_paths(blocks),
            Self::LastTouch => attribute_last_touch(blocks),
            Self::Reach => count_reach(blocks),
        }
    }
}

/// Impression, click, purchase: each click is paired with the nearest impression before and purchase after it.
fn compute_funnel_depth<L: Layout>(user: &UserView<L>, window_ms: u64) -> usize {
    let mut depth =
        usize::from(user.parts.iter().any(|(run, index)| run.list_rows(*index, IMPRESSION).next().is_some()));
    for click in user.list_events(CLICK) {
        let purchase = user.find_earliest(|run, index| run.find_next(index, PURCHASE, &click));
        if depth == 2 && purchase.is_none_or(|purchase| purchase.timestamp - click.timestamp > window_ms) {
            continue;
        }
        let Some(impression) = user.find_previous(IMPRESSION, &click) else { continue };
        if purchase.is_some_and(|purchase| purchase.timestamp - impression.timestamp <= window_ms) {
            return 3;
        }
        if click.timestamp - impression.timestamp <= window_ms {
            depth = 2;
        }
    }
    depth
}

/// Users by day of first click and day of a later page view.
fn compute_retention<L: Layout>(blocks: &[Block<L>]) -> Vec<u64> {
    let mut counts = vec![0; RETENTION_DAYS * RETENTION_DAYS];
    scan_users(blocks, |user| {
        let Some(start) = user.find_first(CLICK) else { return };
        let mut days = user
            .list_events(PAGE_VIEW)
            .fold(0_u64, |days, view| days | u64::from(view.timestamp >= start.timestamp) << (view.timestamp / DAY_MS));
        while days != 0 {
            counts[(start.timestamp / DAY_MS) as usize * RETENTION_DAYS + days.trailing_zeros() as usize] += 1;
            days &= days - 1;
        }
    });
    counts
}

/// Users by the event types that follow their first click, with repeats collapsed.
fn count_paths<L: Layout>(blocks: &[Block<L>]) -> Vec<u64> {
    let mut counts = vec![0; (TYPE_COUNT + 1).pow(PATH_DEPTH)];
    scan_users(blocks, |user| {
        let Some(mut current) = user.find_first(CLICK) else { return };
        let mut path = 0;
        for _ in 0..PATH_DEPTH {
            let Some(next) = user.find_earliest(|run, index| run.find_type_change(index, &current)) else { break };
            path = path * (TYPE_COUNT + 1) + next.event_type + 1;
            current = next;
        }
        counts[path] += 1;
    });
    counts
}

/// Revenue by the campaign of the last click (30 days) or impression (1 day) before each purchase.
fn attribute_last_touch<L: Layout>(blocks: &[Block<L>]) -> Vec<u64> {
    let mut revenue = vec![0; CAMPAIGN_COUNT + 1];
    scan_users(blocks, |user| {
        for purchase in user.list_events(PURCHASE) {
            let touches = [(CLICK, 30 * DAY_MS), (IMPRESSION, DAY_MS)].map(|(event_type, lookback_ms)| {
                user.find_previous(event_type, &purchase)
                    .filter(|touch| purchase.timestamp - touch.timestamp <= lookback_ms)
            });
            if let Some(touch) = touches.iter().flatten().max_by_key(|touch| touch.timestamp) {
                revenue[user.get_value(touch, CAMPAIGN) as usize] += user.get_value(&purchase, REVENUE);
            }
        }
    });
    revenue
}

/// Distinct users with an impression, by campaign.
fn count_reach<L: Layout>(blocks: &[Block<L>]) -> Vec<u64> {
    let mut groups = vec![(0_u32, 0_u32); CAMPAIGN_COUNT + 1];
    let mut user_number = 0;
    scan_users(blocks, |user| {
        user_number += 1;
        for (run, index) in user.parts {
            let campaigns = run.get_property(IMPRESSION, CAMPAIGN);
            for row in run.list_rows(*index, IMPRESSION) {
                let (last_user, user_count) = &mut groups[campaigns.get(row) as usize];
                *user_count += u32::from(*last_user != user_number);
                *last_user = user_number;
            }
        }
    });
    groups.iter().map(|(_, user_count)| u64::from(*user_count)).collect()
}
