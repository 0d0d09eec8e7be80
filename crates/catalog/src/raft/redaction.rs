//! Removes erased user ids and dropped schemas from a voter's log and checkpoint, and bounds the bytes of the log.

use std::sync::Arc;

use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::RunningVoter;
use crate::CatalogState;
use crate::context::Context;

impl RunningVoter {
    /// Returns the index of the last entry that has left the log file. The checkpoint is at least as new.
    pub fn get_purged_index(&self) -> u64 {
        self.log.get_durably_purged().map_or(0, |log_id| log_id.index)
    }
}

/// Saves a checkpoint and purges the log whenever [`CatalogState::redacted_index`] grows, or the log
/// has gained [`crate::CatalogConfig::checkpoint_log_bytes`].
pub(super) async fn purge_redacted_entries(context: Arc<Context>, voter: Arc<RunningVoter>) {
    loop {
        let is_log_large = || voter.log.get_appended_bytes() > context.config.checkpoint_log_bytes;
        let is_purge_due = |state: &CatalogState| state.redacted_index > voter.get_purged_index() || is_log_large();
        let redacted_index = context.feed.wait_until(is_purge_due).await.redacted_index;
        let applied_index = voter.raft.metrics().borrow_watched().last_applied.map_or(0, |log_id| log_id.index);
        let index = if is_log_large() { redacted_index.max(applied_index) } else { redacted_index };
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
