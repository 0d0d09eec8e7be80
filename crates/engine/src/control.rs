//! Cancellation, memory budget and CPU accounting of one scan.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use userseq_model::{Error, ErrorCode};
use userseq_storage::StorageError;

/// Why a scan produced no partial aggregate.
#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    /// This replica's data is unreadable; another replica may answer.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// [`ScanControl::cancel`] was called.
    #[error("the query was cancelled")]
    Cancelled,
    /// The query cannot be answered on any replica.
    #[error(transparent)]
    Query(#[from] Error),
}

/// Limits and observes a scan from another thread. Clones share their state.
#[derive(Clone, Debug)]
pub struct ScanControl(Arc<State>);

#[derive(Debug, Default)]
struct State {
    memory_budget_bytes: usize,
    memory_bytes: AtomicUsize,
    cpu_nanos: AtomicU64,
    is_cancelled: AtomicBool,
}

impl ScanControl {
    /// Creates the control of a scan that may allocate `memory_budget_bytes`.
    pub fn new(memory_budget_bytes: usize) -> Self {
        Self(Arc::new(State { memory_budget_bytes, ..State::default() }))
    }

    /// Stops the scan after the work units that are running.
    pub fn cancel(&self) {
        self.0.is_cancelled.store(true, Ordering::Relaxed);
    }

    /// Returns the CPU time that the scan has used on all threads.
    pub fn cpu_seconds(&self) -> f64 {
        Duration::from_nanos(self.0.cpu_nanos.load(Ordering::Relaxed)).as_secs_f64()
    }

    /// Returns the bytes that have been counted against the budget.
    pub fn memory_bytes(&self) -> usize {
        self.0.memory_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn check_cancelled(&self) -> Result<(), ScanError> {
        if self.0.is_cancelled.load(Ordering::Relaxed) { Err(ScanError::Cancelled) } else { Ok(()) }
    }

    /// Counts `byte_count` more bytes against the budget.
    pub(crate) fn charge_memory(&self, byte_count: usize) -> Result<(), ScanError> {
        let budget = self.0.memory_budget_bytes;
        if self.0.memory_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count <= budget {
            return Ok(());
        }
        let message = format!(
            "the query exceeds its memory budget of {budget} bytes on one node; \
             use fewer breakdown properties, a shorter range or more filters"
        );
        Err(Error::new(ErrorCode::TooLarge, message).into())
    }

    /// Fails if `byte_count` alone exceeds the budget. Every later [`Self::charge_memory`] then fails too.
    #[inline]
    pub(crate) fn check_buffer(&self, byte_count: usize) -> Result<(), ScanError> {
        if byte_count <= self.0.memory_budget_bytes { Ok(()) } else { self.charge_memory(byte_count) }
    }

    /// Runs `work` and adds the CPU time that it used on this thread.
    pub(crate) fn measure_cpu<T>(&self, work: impl FnOnce() -> T) -> T {
        let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let start = read_clock();
        let result = work();
        self.0.cpu_nanos.fetch_add(read_clock().saturating_sub(start).as_nanos() as u64, Ordering::Relaxed);
        result
    }
}

/// Returns the heap size of a vector, for [`ScanControl::charge_memory`].
pub(crate) fn get_heap_bytes<T>(vector: &Vec<T>) -> usize {
    vector.capacity() * size_of::<T>()
}
