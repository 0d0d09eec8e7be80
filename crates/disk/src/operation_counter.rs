//! Counts the operations of a disk that are in progress, which shows when one no longer returns.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

const MAX_SMALL_OPERATION_BYTES: usize = 32 << 20;

type TransferObserver = fn(Duration);

thread_local! {
    static DEFERRAL_COUNT: Cell<usize> = const { Cell::new(0) };
    static UNOBSERVED_TRANSFERS: Cell<Option<(TransferObserver, Duration)>> = const { Cell::new(None) };
}

/// Defers this thread's calls of [`DiskCounters::transfer_observer`] until it is dropped, for a thread that holds a lock
/// which queries need.
pub struct ObserverDeferral(());

impl ObserverDeferral {
    /// Deferrals may be nested.
    pub fn begin() -> Self {
        DEFERRAL_COUNT.set(DEFERRAL_COUNT.get() + 1);
        Self(())
    }
}

impl Drop for ObserverDeferral {
    fn drop(&mut self) {
        DEFERRAL_COUNT.set(DEFERRAL_COUNT.get() - 1);
        if DEFERRAL_COUNT.get() == 0
            && let Some((observe_transfers, time)) = UNOBSERVED_TRANSFERS.take()
        {
            observe_transfers(time);
        }
    }
}

/// The counters of a disk's operations, by the time that they may take.
#[derive(Debug, Default)]
pub struct DiskCounters {
    /// The operations on metadata, and the reads, appends and syncs of at most 32 MiB.
    pub small_operations: OperationCounter,
    /// The others.
    pub large_operations: OperationCounter,
    /// Is called after each transfer, on its thread, with the time that it took. It may pause the thread.
    pub transfer_observer: OnceLock<TransferObserver>,
}

impl DiskCounters {
    /// Calls `operation`, which transfers `byte_count` bytes of a file, and counts it.
    pub fn count_transfer<T>(&self, byte_count: usize, operation: impl FnOnce() -> T) -> T {
        let (is_small, start) = (byte_count <= MAX_SMALL_OPERATION_BYTES, Instant::now());
        let output = if is_small { &self.small_operations } else { &self.large_operations }.count_operation(operation);
        if let Some(&observer) = self.transfer_observer.get() {
            let _deferral = ObserverDeferral::begin();
            let earlier_time = UNOBSERVED_TRANSFERS.get().map_or(Duration::ZERO, |(_, time)| time);
            UNOBSERVED_TRANSFERS.set(Some((observer, earlier_time + start.elapsed())));
        }
        output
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
