//! Counts the large allocations of the process, and delays one that could exceed the memory limit until the column cache
//! has made room for it.
//!
//! The global allocator calls it, so it never allocates, and a wait has a timeout: the waiting thread may hold any lock.

use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

/// Smaller allocations grow the heap slowly enough for periodic measurements.
const MIN_COUNTED_BYTES: usize = 32 << 10;
const WAIT_TIMEOUT: Duration = Duration::from_millis(200);
const WAIT_INTERVAL: Duration = Duration::from_micros(100);

thread_local! {
    static IS_GOVERNOR: Cell<bool> = const { Cell::new(false) };
}

/// The meter of this process. Its global allocator should report to it.
pub static HEAP_METER: HeapMeter = HeapMeter::new();

/// Connects an allocator with the *governor*, the thread that measures the process and resizes its cache.
#[derive(Debug)]
pub struct HeapMeter {
    allocated_bytes: AtomicUsize,
    /// The part of that whose threads wait.
    waiting_bytes: AtomicUsize,
    /// An allocation beyond it waits for the governor.
    threshold_bytes: AtomicUsize,
    /// The `allocated_bytes` at which the process would reach its limit, although the cache had shrunk to its minimum.
    max_bytes: AtomicUsize,
    /// The measurements that the governor has finished.
    measurement_count: AtomicU64,
    governor: OnceLock<Thread>,
}

impl HeapMeter {
    const fn new() -> Self {
        Self {
            allocated_bytes: AtomicUsize::new(0),
            waiting_bytes: AtomicUsize::new(0),
            threshold_bytes: AtomicUsize::new(usize::MAX),
            max_bytes: AtomicUsize::new(usize::MAX),
            measurement_count: AtomicU64::new(0),
            governor: OnceLock::new(),
        }
    }

    /// Must be called before `byte_count` bytes are allocated. It may block.
    #[inline]
    pub fn record_allocation(&self, byte_count: usize) {
        if byte_count >= MIN_COUNTED_BYTES {
            self.record_large_allocation(byte_count);
        }
    }

    /// Must be called for each recorded allocation when it is freed.
    #[inline]
    pub fn record_release(&self, byte_count: usize) {
        if byte_count >= MIN_COUNTED_BYTES {
            self.allocated_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        }
    }

    #[cold]
    fn record_large_allocation(&self, byte_count: usize) {
        let allocated_bytes = self.allocated_bytes.fetch_add(byte_count, Ordering::Relaxed).saturating_add(byte_count);
        let is_exceeded = || allocated_bytes > self.threshold_bytes.load(Ordering::Relaxed);
        let Some(governor) = self.governor.get().filter(|_| is_exceeded() && !IS_GOVERNOR.get()) else { return };
        self.waiting_bytes.fetch_add(byte_count, Ordering::SeqCst);
        // A measurement that has already begun may not count this allocation.
        let (end_count, start) = (self.measurement_count.load(Ordering::SeqCst) + 2, Instant::now());
        while is_exceeded()
            && self.measurement_count.load(Ordering::SeqCst) < end_count
            && start.elapsed() < WAIT_TIMEOUT
        {
            governor.unpark();
            thread::sleep(WAIT_INTERVAL);
        }
        self.waiting_bytes.fetch_sub(byte_count, Ordering::SeqCst);
    }

    /// Makes the calling thread the governor, unless there is one. It must park between its measurements.
    pub(crate) fn register_governor(&self) {
        IS_GOVERNOR.set(true);
        self.governor.get_or_init(thread::current);
    }

    pub(crate) fn get_allocated_bytes(&self) -> usize {
        self.allocated_bytes.load(Ordering::Relaxed)
    }

    /// Returns the bytes that can still be allocated within the limit, counting what the cache would give up.
    pub(crate) fn get_free_bytes(&self) -> usize {
        self.max_bytes.load(Ordering::Relaxed).saturating_sub(self.get_allocated_bytes())
    }

    pub(crate) fn set_max_bytes(&self, max_bytes: usize) {
        self.max_bytes.store(max_bytes, Ordering::Relaxed);
    }

    /// Returns the size of the allocations that wait, and so are not resident yet.
    pub(crate) fn get_waiting_bytes(&self) -> usize {
        self.waiting_bytes.load(Ordering::SeqCst)
    }

    /// Ends a measurement. Allocations may proceed until they total `threshold_bytes`.
    pub(crate) fn set_threshold(&self, threshold_bytes: usize) {
        self.threshold_bytes.store(threshold_bytes, Ordering::Relaxed);
        self.measurement_count.fetch_add(1, Ordering::SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_allocation_beyond_the_threshold_wakes_the_governor_and_waits_for_it() {
        let (meter, is_observed) = (HeapMeter::new(), std::sync::atomic::AtomicBool::new(false));
        meter.register_governor();
        meter.set_threshold(MIN_COUNTED_BYTES);
        thread::scope(|scope| {
            scope.spawn(|| [1, MIN_COUNTED_BYTES].map(|bytes| meter.record_allocation(bytes))).join().unwrap();
            assert_eq!((meter.get_allocated_bytes(), meter.get_waiting_bytes()), (MIN_COUNTED_BYTES, 0));
            // After its timeout, an allocation proceeds without the governor.
            scope.spawn(|| {
                while !is_observed.load(Ordering::Relaxed) {
                    meter.record_allocation(MIN_COUNTED_BYTES);
                    meter.record_release(MIN_COUNTED_BYTES);
                }
            });
            while meter.get_waiting_bytes() != MIN_COUNTED_BYTES {
                thread::park();
            }
            is_observed.store(true, Ordering::Relaxed);
            meter.set_threshold(2 * MIN_COUNTED_BYTES);
        });
        [1, MIN_COUNTED_BYTES].into_iter().for_each(|bytes| meter.record_release(bytes));
        assert_eq!((meter.get_allocated_bytes(), meter.get_waiting_bytes()), (0, 0));
    }
}
