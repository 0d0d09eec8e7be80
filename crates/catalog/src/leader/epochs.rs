//! Closes epochs and publishes snapshots.

use std::iter::repeat;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use userseq_model::Timestamp;

use super::{Leader, progress};
use crate::{CatalogState, CloseEpoch, LoadStatus, PublishSnapshot, REPLICA_COUNT, RecordUpgrade, Sequence};

/// A node that is cut off from the leader goes on returning the last snapshot that it knows. While one is down, and for
/// one retention after its return or an election, snapshots are therefore kept this many times longer.
const OUTAGE_RETENTION_FACTOR: u32 = 5;
/// A monotonic clock gains at most one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 10_000;

/// Returns whether the open epoch has a load of a dataset that has a sealed load too.
fn has_awaited_load(state: &CatalogState) -> bool {
    state.iter_commits(state.closed_sequence, state.last_sequence).any(|(_, commit)| {
        let crate::Commit::Load(load) = commit else { return false };
        state.loads.values().any(|other| other.dataset_id == load.dataset_id && other.status == LoadStatus::Sealed)
    })
}

impl Leader<'_> {
    /// Closes an epoch every interval. The first commit after an idle interval is closed at once, and so is a load
    /// with which the replicas may have to compare another before that can commit.
    pub(super) async fn close_epochs(&self) {
        let (config, feed) = (&self.context.config, &self.context.feed);
        let has_open_commits = |state: &CatalogState| state.last_sequence > state.closed_sequence;
        self.record_empty_history().await;
        let mut previous_time = Instant::now();
        let mut last_outage_time = previous_time;
        let mut last_reading =
            Some((self.get_state().get_newest_watermark(), previous_time)).filter(|(time, _)| *time > 0);
        loop {
            let (time, state) = (Instant::now(), self.get_state());
            // The cap keeps a leader that was paused, while another one led, from counting that time twice.
            let elapsed = (time - previous_time).min(2 * config.epoch_interval);
            let estimate = last_reading.map(|(wall_time, read_at)| continue_wall_time(wall_time, time - read_at));
            let reading = self.read_median_clock(&state, estimate);
            last_reading = reading.max(estimate).map(|wall_time| (wall_time, Instant::now()));
            let watermark = reading.unwrap_or(Timestamp::MIN);
            if has_recent_outage(&state, config.snapshot_retention * OUTAGE_RETENTION_FACTOR) {
                last_outage_time = time;
            }
            let has_stale_nodes = time - last_outage_time < config.snapshot_retention;
            let snapshot_retention =
                config.snapshot_retention * if has_stale_nodes { OUTAGE_RETENTION_FACTOR } else { 1 };
            self.propose(CloseEpoch { watermark, elapsed, snapshot_retention }).await;
            previous_time = time;
            let was_idle = self.get_state().closed_sequence == state.closed_sequence;
            tokio::select! {
                biased;
                () = sleep_until(time + config.epoch_interval) => {}
                _ = feed.wait_until(has_open_commits), if was_idle => {}
                _ = feed.wait_until(has_awaited_load), if !was_idle => {}
            }
        }
    }

    /// Records that a cluster without commits has none of an earlier release, whatever its first commit will be.
    async fn record_empty_history(&self) {
        let state = self.get_state();
        if state.last_sequence == Sequence::ZERO {
            self.propose(RecordUpgrade { wall_time: self.context.environment().get_wall_time() }).await;
        }
    }

    /// Returns the latest time that the clocks of a majority of the voters have reached, so one wrong clock has no effect.
    /// A missing clock counts as the newest watermark.
    pub(super) fn read_majority_clock(&self, state: &CatalogState) -> Option<Timestamp> {
        self.read_median_clock(state, Some(state.get_newest_watermark()).filter(|watermark| *watermark > 0))
    }

    /// Like [`Self::read_majority_clock`], with `estimate` in place of each missing clock.
    ///
    /// A cluster of three or more has fewer voters while it is founded, and after an override. It still needs three
    /// clocks then, and those of learners count.
    fn read_median_clock(&self, state: &CatalogState, estimate: Option<Timestamp>) -> Option<Timestamp> {
        let read_clock = |id| {
            if id == self.voter.id {
                return Some(self.context.environment().get_wall_time());
            }
            self.voter.estimate_wall_time(id, &self.context.config)
        };
        let read_clocks = |is_learner| {
            let voters = state.voters.nodes.iter().filter(move |(_, voter)| voter.is_learner == is_learner);
            voters.map(|(id, _)| read_clock(*id))
        };
        let mut clocks: Vec<Option<Timestamp>> = read_clocks(false).collect();
        let node_count = match state.placement.partitions.is_empty() {
            // The founder has not registered while it is 0.
            true => Some(state.initial_node_count).filter(|count| *count > 0)?,
            false => state.members.values().filter(|member| member.is_present()).take(REPLICA_COUNT).count(),
        };
        if node_count >= REPLICA_COUNT {
            let missing_count = REPLICA_COUNT.saturating_sub(clocks.len());
            clocks.extend(read_clocks(true).filter(Option::is_some).chain(repeat(None)).take(missing_count));
        }
        let latest_clock = clocks.iter().copied().max()?;
        clocks.iter_mut().for_each(|clock| *clock = clock.or(estimate));
        clocks.sort_unstable();
        clocks[(clocks.len() - 1) / 2].min(latest_clock)
    }

    pub(super) async fn publish_snapshots(&self) {
        let mut reports = self.context.tree.reports.table.subscribe();
        let mut lagging_index = 0;
        loop {
            let state = self.context.feed.wait_until(|state| state.closed_sequence > state.published.sequence).await;
            let sequence =
                progress::find_publishable_sequence(&state, &reports.borrow_and_update(), &mut lagging_index);
            if let Some(sequence) = sequence {
                self.propose(PublishSnapshot { sequence }).await;
                continue;
            }
            tokio::select! {
                biased;
                _ = reports.changed() => {}
                () = tokio::time::sleep(self.context.config.epoch_interval) => {}
            }
        }
    }
}

/// Returns a time that has passed for certain, `elapsed` after `wall_time`.
fn continue_wall_time(wall_time: Timestamp, elapsed: Duration) -> Timestamp {
    wall_time + (elapsed - elapsed / CLOCK_DRIFT_DIVISOR).as_micros() as Timestamp
}

fn has_recent_outage(state: &CatalogState, max_age: Duration) -> bool {
    let members = state.members.values().filter(|member| member.is_present());
    members.filter_map(|member| member.down_since).any(|down_since| state.clock < down_since + max_age)
}
