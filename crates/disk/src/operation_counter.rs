//! Counts the operations of a disk that are in progress, which shows when one no longer returns.

use std::sync::atomic::{AtomicUsize, Ordering};

const MAX_SMALL_OPERATION_BYTES: usize = 32 << 20;

/// The counters of a disk's operations, by the time that they may take.
#[derive(Debug, Default)]
pub struct DiskCounters {
    /// The operations on metadata, and the reads, appends and syncs of at most 32 MiB.
    pub small_operations: OperationCounter,
    /// The others.
    pub large_operations: OperationCounter,
}

impl DiskCounters {
    /// Calls `operation`, which transfers `byte_count` bytes of a file, and counts it.
    pub fn count_transfer<T>(&self, byte_count: usize, operation: impl FnOnce() -> T) -> T {
        let is_small = byte_count <= MAX_SMALL_OPERATION_BYTES;
        if is_small { &self.small_operations } else { &self.large_operations }.count_operation(operation)
    }

    /// Returns whether no operation is in progress.
    pub fn is_idle(&self) -> bool {
        let mut counts = self.small_operations.running_counts.iter().chain(&self.large_operations.running_counts);
        counts.all(|count| count.load(Ordering::SeqCst) == 0)
    }
}

/// The number of operations that are in progress.
#[derive(Debug, Default)]
pub struct OperationCounter {
    generation: AtomicUsize,
    /// By the parity of the generation in which they began.
    running_counts: [AtomicUsize; 2],
}

impl OperationCounter {
    /// Calls `operation`, and counts it.
    pub fn count_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        let running_count = &self.running_counts[self.generation.load(Ordering::SeqCst) % 2];
        running_count.fetch_add(1, Ordering::SeqCst);
        let outcome = operation();
        running_count.fetch_sub(1, Ordering::SeqCst);
        outcome
    }

    /// Begins a new generation if every operation of the previous one has returned, and returns whether it did.
    pub fn try_advance_generation(&self) -> bool {
        let next_generation = self.generation.load(Ordering::SeqCst) + 1;
        let has_finished = self.running_counts[next_generation % 2].load(Ordering::SeqCst) == 0;
        if has_finished {
            self.generation.store(next_generation, Ordering::SeqCst);
        }
        has_finished
    }
}
