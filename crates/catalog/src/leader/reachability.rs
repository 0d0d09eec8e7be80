//! Hands the leadership over if the voters cannot connect to the leader.
//!
//! Raft needs only the connections that the leader opens, but commands and reports need those that are opened to it.

use std::sync::atomic::Ordering;

use tokio::time::sleep;

use super::Leader;

/// A node whose reports have failed for this many failure timeouts, while the leader was reachable, is down.
pub(super) const REPORT_TIMEOUT_FACTOR: u32 = 5;
/// A leader hands over after this many failure timeouts without the heartbeats of a majority.
const HANDOVER_TIMEOUT_FACTOR: u32 = 3;

impl Leader<'_> {
    /// Counts rounds in place of time, so that a pause of the leader itself is one round at most.
    pub(super) async fn monitor_reachability(&self) {
        let failure_timeout = self.context.config.failure_timeout;
        let (mut reachable_round_count, mut unreachable_round_count) = (0_u32, 0);
        loop {
            sleep(failure_timeout).await;
            let (voters, mut heard_ids) =
                (self.get_state().voters.clone(), self.context.tree.reports.list_live_children(failure_timeout));
            heard_ids.push(self.context.node_id);
            let voter_ids = voters.list_node_ids();
            if 2 * voter_ids.iter().filter(|node_id| heard_ids.contains(node_id)).count() > voter_ids.len() {
                (reachable_round_count, unreachable_round_count) = (reachable_round_count.saturating_add(1), 0);
            } else {
                (reachable_round_count, unreachable_round_count) = (0, unreachable_round_count + 1);
            }
            self.is_reachable.store(reachable_round_count >= REPORT_TIMEOUT_FACTOR, Ordering::Relaxed);
            if unreachable_round_count < HANDOVER_TIMEOUT_FACTOR {
                continue;
            }
            unreachable_round_count = 0;
            let mut successors = voters.nodes.iter().filter(|(id, voter)| **id != self.voter.id && !voter.is_learner);
            if let Some((id, voter)) = successors.find(|(id, _)| self.is_caught_up(id.0)) {
                tracing::warn!(successor = %voter.peer, "handing over the leadership, since most voters send no heartbeats");
                // A failure means that Raft stopped, which `lead_when_elected` reports.
                let _ = self.voter.raft.trigger().transfer_leader(id.0).await;
            }
        }
    }
}
