//! Cancellation, priority, memory budget and time accounting of one scan.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rustix::time::{ClockId, clock_gettime};
use userseq_model::{Error, ErrorCode, HashRange};
use userseq_storage::{Run, RunReader, Snapshot, StorageError};

use crate::ScanOrder;
use crate::memory::{MemoryPool, Reservation, describe_exceeded_budget};
use crate::tail::{ScanProgress, Tail};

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

impl From<ScanError> for Error {
    fn from(error: ScanError) -> Self {
        match error {
            ScanError::Query(error) => error,
            error => Self::new(ErrorCode::Internal, error.to_string()),
        }
    }
}

/// Limits and observes a scan from another thread. Clones share their state.
#[derive(Clone)]
pub struct ScanControl(Arc<State>);

/// How a scan has used the scan threads. Times on several threads are divided by the number of threads.
#[derive(Clone, Copy, Debug, Default)]
pub struct PoolUsage {
    /// The wall time of its tasks.
    pub service_time: Duration,
    /// The part of `service_time` that went into reading data that was not cached.
    pub disk_time: Duration,
    /// The wall time of the tasks of other scans that ran while it had tasks waiting.
    pub queue_time: Duration,
}

/// How far the projections that a scan could use were built.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProjectionState {
    /// They had all the users that they are going to have.
    Built,
    /// It has read the runs for some or all users instead, and so was slower than it is going to be.
    Incomplete,
}

/// A larger memory budget in bytes, and a guard that is dropped with the last clone of the [`ScanControl`].
type Extension = Option<(usize, Box<dyn Send + Sync>)>;

struct State {
    memory_budget_bytes: usize,
    extension: LazyLock<Extension, Box<dyn FnOnce() -> Extension + Send>>,
    memory_bytes: AtomicUsize,
    /// The charges that were accepted, as a part of the memory of the node.
    reservation: Mutex<Reservation>,
    cpu_nanos: AtomicU64,
    is_cancelled: AtomicBool,
    is_sequential: AtomicBool,
    is_foreign: AtomicBool,
    order: OnceLock<ScanOrder>,
    pool_usage: Mutex<PoolUsage>,
    tail: Mutex<Tail>,
    projection_state: Mutex<Option<ProjectionState>>,
}

impl ScanControl {
    /// Creates the control of a scan that may allocate `memory_budget_bytes`.
    pub fn new(memory_budget_bytes: usize) -> Self {
        Self::with_extension(memory_budget_bytes, || None::<(usize, ())>)
    }

    /// Like [`Self::new`], but a scan that outgrows its budget calls `extend_budget` once. That may return a larger
    /// budget, and a guard to hold while the scan runs.
    pub fn with_extension<G: Send + Sync + 'static>(
        memory_budget_bytes: usize,
        extend_budget: impl FnOnce() -> Option<(usize, G)> + Send + 'static,
    ) -> Self {
        let extension = Box::new(|| extend_budget().map(|(byte_count, guard)| (byte_count, Box::new(guard) as _)));
        let (memory_bytes, reservation, cpu_nanos, is_cancelled, order, pool_usage, tail) = Default::default();
        Self(Arc::new(State {
            memory_budget_bytes,
            extension: LazyLock::new(extension),
            memory_bytes,
            reservation,
            cpu_nanos,
            is_cancelled,
            is_sequential: false.into(),
            is_foreign: false.into(),
            order,
            pool_usage,
            tail,
            projection_state: Mutex::default(),
        }))
    }

    /// Sets the query's position in the order of service.
    pub fn with_order(self, order: ScanOrder) -> Self {
        self.0.order.get_or_init(|| order);
        self
    }

    /// Makes the scan run one task at a time, with the state of one thread and the derived values of one unit. That
    /// takes the least memory.
    pub fn with_sequential_tasks(self) -> Self {
        self.0.is_sequential.store(true, Ordering::Relaxed);
        self
    }

    pub(crate) fn is_sequential(&self) -> bool {
        self.0.is_sequential.load(Ordering::Relaxed)
    }

    /// Marks a scan of users that another replica usually scans. Its columns displace none that are in use.
    pub fn with_foreign_users(self, is_foreign: bool) -> Self {
        self.0.is_foreign.store(is_foreign, Ordering::Relaxed);
        self
    }

    pub(crate) fn open_reader(&self, run: &Arc<Run>) -> RunReader {
        if self.0.is_foreign.load(Ordering::Relaxed) { run.open_speculative_reader() } else { run.open_reader() }
    }

    /// Returns what [`Self::with_order`] has set, or the first position.
    pub fn get_order(&self) -> &ScanOrder {
        self.0.order.get_or_init(|| ScanOrder::from_time(Duration::ZERO))
    }

    /// Returns zeros if the engine has no threads.
    pub fn get_pool_usage(&self) -> PoolUsage {
        *self.0.pool_usage.lock()
    }

    pub(crate) fn update_pool_usage(&self, update: impl FnOnce(&mut PoolUsage)) {
        update(&mut self.0.pool_usage.lock());
    }

    /// Returns nothing unless a projection was admitted for the scan.
    pub fn get_projection_state(&self) -> Option<ProjectionState> {
        *self.0.projection_state.lock()
    }

    pub(crate) fn record_projection_state(&self, state: ProjectionState) {
        let mut known_state = self.0.projection_state.lock();
        *known_state = Some(state).max(*known_state);
    }

    /// Stops the scan, also within the events of one user.
    pub fn cancel(&self) {
        self.0.is_cancelled.store(true, Ordering::Relaxed);
    }

    /// Makes the scan skip units in `accepted_ranges` that it has not reached. `choose_width` returns about how many
    /// hashes. Returns the hashes that the scan no longer covers, which may include some that it never had.
    pub fn shorten(
        &self,
        accepted_ranges: &[HashRange],
        choose_width: impl FnOnce(ScanProgress) -> u128,
    ) -> Vec<HashRange> {
        self.lock_tail().release_units(accepted_ranges, choose_width)
    }

    /// Returns the parts of the `inputs` of a finished scan that its result covers.
    pub fn list_kept_inputs(&self, inputs: &[(Snapshot, HashRange)]) -> Vec<(Snapshot, HashRange)> {
        intersect_inputs(inputs, &self.lock_tail().list_kept_ranges(&[HashRange::FULL]))
    }

    pub(crate) fn lock_tail(&self) -> MutexGuard<'_, Tail> {
        self.0.tail.lock()
    }

    /// Returns the CPU time that the scan has used on all threads.
    pub fn cpu_seconds(&self) -> f64 {
        Duration::from_nanos(self.0.cpu_nanos.load(Ordering::Relaxed)).as_secs_f64()
    }

    /// Returns the bytes that have been counted against the budget.
    pub fn memory_bytes(&self) -> usize {
        self.0.memory_bytes.load(Ordering::Relaxed)
    }

    /// Returns whether [`Self::cancel`] was called.
    #[inline]
    pub fn is_cancelled(&self) -> bool {
        self.0.is_cancelled.load(Ordering::Relaxed)
    }

    pub(crate) fn check_cancelled(&self) -> Result<(), ScanError> {
        if self.is_cancelled() { Err(ScanError::Cancelled) } else { Ok(()) }
    }

    /// Makes later charges a part of `pool`.
    pub fn use_pool(&self, pool: &MemoryPool) -> Result<(), Error> {
        *self.lock_reservation() = pool.reserve(0)?;
        Ok(())
    }

    /// Counts `byte_count` more bytes against the budget, even if it fails.
    pub fn charge_memory(&self, byte_count: usize) -> Result<(), ScanError> {
        let total_bytes = self.0.memory_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        let mut budget = self.0.memory_budget_bytes;
        if total_bytes > budget {
            budget = self.0.extension.as_ref().map_or(budget, |(extended_budget, _)| *extended_budget);
        }
        if total_bytes > budget {
            return Err(describe_exceeded_budget(budget).into());
        }
        let mut reservation = self.lock_reservation();
        let reserved_bytes = reservation.byte_count() + byte_count;
        Ok(reservation.resize(reserved_bytes)?)
    }

    /// Undoes charges of `byte_count` bytes.
    pub fn release_memory(&self, byte_count: usize) {
        self.0.memory_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        self.lock_reservation().split_off(byte_count);
    }

    /// Returns the reservation of `byte_count` bytes that outlive the scan, most of which it was charged for.
    pub(crate) fn transfer_memory(&self, byte_count: usize) -> Result<Reservation, ScanError> {
        let mut reservation = self.lock_reservation().split_off(byte_count);
        reservation.resize(byte_count)?;
        Ok(reservation)
    }

    pub(crate) fn lock_reservation(&self) -> MutexGuard<'_, Reservation> {
        self.0.reservation.lock()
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

/// Returns the parts of `inputs` in the disjoint, ascending `ranges`.
pub fn intersect_inputs(inputs: &[(Snapshot, HashRange)], ranges: &[HashRange]) -> Vec<(Snapshot, HashRange)> {
    let parts = inputs.iter().flat_map(|(snapshot, input_range)| {
        ranges.iter().filter_map(move |range| Some((snapshot, input_range.intersect(*range)?)))
    });
    parts.map(|(snapshot, range)| (snapshot.clone(), range)).collect()
}

/// Returns the heap size of a vector, for [`ScanControl::charge_memory`].
pub(crate) fn get_heap_bytes<T>(vector: &Vec<T>) -> usize {
    vector.capacity() * size_of::<T>()
}
