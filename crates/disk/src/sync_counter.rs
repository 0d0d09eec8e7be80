//! Counts the syncs of a disk, which shows when they no longer return.

use std::sync::atomic::{AtomicU64, Ordering};

/// The number of syncs that have begun and that have returned.
#[derive(Debug, Default)]
pub struct SyncCounter {
    started_count: AtomicU64,
    finished_count: AtomicU64,
}

impl SyncCounter {
    /// Calls `sync`, and counts it.
    pub fn count_sync<T>(&self, sync: impl FnOnce() -> T) -> T {
        self.started_count.fetch_add(1, Ordering::SeqCst);
        let outcome = sync();
        self.finished_count.fetch_add(1, Ordering::SeqCst);
        outcome
    }

    /// Returns the number of syncs that have returned, or `None` if none is in progress.
    pub fn get_finished_count_if_busy(&self) -> Option<u64> {
        let started_count = self.started_count.load(Ordering::SeqCst);
        Some(self.finished_count.load(Ordering::SeqCst)).filter(|finished_count| *finished_count < started_count)
    }
}
