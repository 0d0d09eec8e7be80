//! Closes epochs and publishes snapshots.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use userseq_model::Timestamp;

use super::{Leader, progress};
use crate::{CatalogState, CloseEpoch, PublishSnapshot};

/// A node that is cut off from the leader goes on returning the last snapshot that it knows. While one is down, and for
/// one retention after its return or an election, snapshots are therefore kept this many times longer.
const OUTAGE_RETENTION_FACTOR: u32 = 5;

impl Leader<'_> {
    /// Closes an epoch every interval. The first commit after an idle interval is closed at once.
    pub(super) async fn close_epochs(&self) {
        let (config, feed) = (&self.context.config, &self.context.feed);
        let has_open_commits = |state: &CatalogState| state.last_sequence > state.closed_sequence;
        let mut previous_time = Instant::now();
        let mut last_outage_time = previous_time;
        loop {
            let (time, state) = (Instant::now(), self.get_state());
            // The cap keeps a leader that was paused, while another one led, from counting that time twice.
            let elapsed = (time - previous_time).min(2 * config.epoch_interval);
            let watermark = self.read_majority_clock(&state).unwrap_or(Timestamp::MIN);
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
            }
        }
    }

    /// Returns the latest time that the clocks of a majority of the voters have reached, so one wrong clock has no effect.
    pub(super) fn read_majority_clock(&self, state: &CatalogState) -> Option<Timestamp> {
        let voter_ids = state.voters.nodes.iter().filter(|(_, voter)| !voter.is_learner).map(|(id, _)| *id);
        let read_clock = |id| {
            if id == self.voter.id {
                return Some(self.context.environment().get_wall_time());
            }
            self.voter.estimate_wall_time(id, &self.context.config)
        };
        let mut clocks: Vec<Option<Timestamp>> = voter_ids.map(read_clock).collect();
        clocks.sort_unstable();
        *clocks.get(clocks.len().checked_sub(1)? / 2)?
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

fn has_recent_outage(state: &CatalogState, max_age: Duration) -> bool {
    let members = state.members.values().filter(|member| member.is_present());
    members.filter_map(|member| member.down_since).any(|down_since| state.clock < down_since + max_age)
}
