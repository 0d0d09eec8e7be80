//! Removes erased user ids and dropped schemas from a voter's log and checkpoint.

use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::RunningVoter;
use crate::context::Context;

impl RunningVoter {
    /// Returns the index of the last entry that has left the log file. The checkpoint is at least as new.
    pub fn get_purged_index(&self) -> u64 {
        self.log.get_durably_purged().map_or(0, |log_id| log_id.index)
    }
}

/// Saves a checkpoint and purges the log whenever [`crate::CatalogState::redacted_index`] grows.
pub(super) async fn purge_redacted_entries(context: Arc<Context>, voter: Arc<RunningVoter>) {
    loop {
        let index =
            context.feed.wait_until(|state| state.redacted_index > voter.get_purged_index()).await.redacted_index;
        // A healthy follower receives the entries meanwhile, and so needs no checkpoint in their place.
        sleep(context.config.failure_timeout).await;
        let checkpoint_index = voter.raft.metrics().borrow_watched().snapshot.map_or(0, |log_id| log_id.index);
        let trigger = voter.raft.trigger();
        let result = if checkpoint_index < index { trigger.snapshot().await } else { Ok(()) };
        // Raft purges no further than its checkpoint. A failure means that it stopped, which `run_voter` reports.
        if result.is_err() || trigger.purge_log(index).await.is_err() {
            return;
        }
    }
}
