//! Counts the operations of a disk, which shows when they no longer return.

use std::sync::atomic::{AtomicU64, Ordering};

/// A counter for each kind of operation that can hang while the others return.
#[derive(Debug, Default)]
pub struct DiskCounters {
    /// The syncs of files and directories.
    pub syncs: OperationCounter,
    /// The appends to files.
    pub appends: OperationCounter,
    /// The creations, renames and removals of files.
    pub name_changes: OperationCounter,
}

/// The number of operations that have begun and that have returned.
#[derive(Debug, Default)]
pub struct OperationCounter {
    started_count: AtomicU64,
    finished_count: AtomicU64,
}

impl OperationCounter {
    /// Calls `operation`, and counts it.
    pub fn count_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.started_count.fetch_add(1, Ordering::SeqCst);
        let outcome = operation();
        self.finished_count.fetch_add(1, Ordering::SeqCst);
        outcome
    }

    /// Returns the number of operations that have returned, or `None` if none is in progress.
    pub fn get_finished_count_if_busy(&self) -> Option<u64> {
        let started_count = self.started_count.load(Ordering::SeqCst);
        Some(self.finished_count.load(Ordering::SeqCst)).filter(|finished_count| *finished_count < started_count)
    }
}
