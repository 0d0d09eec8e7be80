//! Funnels whose steps are consecutive events, with one vector pass over a user's merged events.

use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x8, mask32x16, u32x16};

use super::super::lists::{Column, EventList};
use super::Steps;
use super::counts::{ChainColumns, FunnelCounts};
use super::merged_steps::MergedSteps;
use crate::scan::{Plan, User};

const LANE_COUNT: usize = 16;
/// A user whose first few chains are final saves the cost of this many failed attempts.
const CREDIT_PER_FINAL_USER: u32 = 2;
const MAX_CREDIT: u32 = 16;
/// Without credit, one user in this many is still tried.
const TRIAL_INTERVAL: u32 = 32;

#[derive(Clone)]
pub(super) struct AdjacentPass {
    merged: MergedSteps,
    /// Per event in the range: the depth of the chain that starts at it.
    depths: Column<u32>,
    /// What searching for the first few chains of earlier users has saved, in failed attempts.
    search_credit: u32,
    user_count: u32,
}

impl AdjacentPass {
    pub fn new(plan: &Arc<Plan>) -> Self {
        Self { merged: MergedSteps::new(plan), depths: Column::default(), search_credit: 0, user_count: 0 }
    }

    /// Returns whether the next user should first be searched for final chains. [`Self::credit_search`] must follow if so.
    pub fn is_search_promising(&mut self) -> bool {
        self.user_count = self.user_count.wrapping_add(1);
        self.search_credit > 0 || self.user_count.is_multiple_of(TRIAL_INTERVAL)
    }

    pub fn credit_search(&mut self, is_final: bool) {
        let credit = self.search_credit;
        self.search_credit =
            if is_final { MAX_CREDIT.min(credit + CREDIT_PER_FINAL_USER) } else { credit.saturating_sub(1) };
    }

    /// Records the chains of `user`.
    pub fn add_chains(&mut self, steps: &Steps, user: User, counts: &mut FunnelCounts) {
        self.merged.read_user(steps, user, &steps.find_chain_times(user), &mut counts.grouper);
        let (events, depths) = (&self.merged.events, &mut self.depths);
        if events.len() <= steps.breakdown_step {
            return;
        }
        dispatch!(Level::new(), simd => compute_depths(simd, steps, events, depths));
        counts.add_user(ChainColumns {
            groups: events.groups.get_padded().get(steps.breakdown_step..).unwrap_or_default(),
            depths,
            starts: &events.times,
            get_finish: |index: usize| events.times[index + steps.count - 1],
            has_unordered_finishes: false,
        });
    }

    pub fn memory_bytes(&self) -> usize {
        self.merged.memory_bytes() + self.depths.memory_bytes()
    }
}

#[inline(always)]
fn compute_depths<S: Simd>(simd: S, steps: &Steps, events: &EventList, depths: &mut Column<u32>) {
    let start_count = events.count_before(steps.start_times.end).min(events.len() - steps.breakdown_step);
    let (times, tags, values) = (events.times.get_padded(), events.tags.get_padded(), events.values.get_padded());
    let vectors = depths.reset(start_count)[..start_count.next_multiple_of(LANE_COUNT)].chunks_exact_mut(LANE_COUNT);
    for (vector, index) in vectors.zip((0..).step_by(LANE_COUNT)) {
        let (mut chains, mut counts) = (match_step(simd, &tags[index..], 0), u32x16::splat(simd, 0));
        for step in 1..=steps.count {
            if step > steps.breakdown_step {
                counts = mask32x16::from_bitmask(simd, chains).select(u32x16::splat(simd, step as u32), counts);
            }
            if step == steps.count || index + step >= events.len() {
                break;
            }
            chains &= match_step(simd, &tags[index..], step);
            if chains == 0 {
                break;
            }
            chains &= match_times(simd, &times[index..], step, steps.window);
            if let Some(limit) = steps.limits[step] {
                chains &= match_times(simd, &times[index + step - 1..], 1, limit);
            }
            if steps.continues_hold(step) {
                chains &=
                    load(simd, &values[index + step - 1..]).simd_eq(load(simd, &values[index + step..])).to_bitmask();
            }
        }
        counts.store_slice(vector);
    }
}

#[inline(always)]
fn load<S: Simd>(simd: S, values: &[u32]) -> u32x16<S> {
    u32x16::from_slice(simd, &values[..LANE_COUNT])
}

/// Returns a bit for each of the first events: whether the one that is `step` events later matches `step`.
#[inline(always)]
fn match_step<S: Simd>(simd: S, tags: &[u32], step: usize) -> u64 {
    (load(simd, &tags[step..]) & 1 << step).simd_ne(0).to_bitmask()
}

/// Returns a bit for each of the first `times`: whether the one that is `offset` later is within `limit` of it.
#[inline(always)]
fn match_times<S: Simd>(simd: S, times: &[i64], offset: usize, limit: i64) -> u64 {
    let mut bits = 0;
    for index in [0, 8] {
        let gaps =
            i64x8::from_slice(simd, &times[index + offset..][..8]) - i64x8::from_slice(simd, &times[index..][..8]);
        bits |= gaps.simd_le(limit).to_bitmask() << index;
    }
    bits
}
