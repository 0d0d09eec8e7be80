//! Enforces a query's memory budget where its state grows.
//!
//! State grows deep in loops that cannot afford to return errors. So growth is charged to the account of the current
//! thread, and a refused charge unwinds to [`MemoryAccount::run_charged`] before anything is allocated. A
//! cancellation leaves the loops over one user in the same way.

mod pool;

use std::cell::RefCell;
use std::hash::Hash;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use userseq_model::{Error, catch_panic};

pub(crate) use self::pool::describe_exceeded_budget;
pub use self::pool::{Evictor, MemoryPool, Reservation};
use crate::{ScanControl, ScanError};

/// A vector starts with this capacity, since each growth is an allocation and a charge.
const MIN_RESERVED_BYTES: usize = 512;

thread_local! {
    static CURRENT_ACCOUNT: RefCell<Option<MemoryAccount>> = const { RefCell::new(None) };
}

/// The share of one thread in the memory of a scan. Clones share their state.
#[derive(Clone)]
pub(crate) struct MemoryAccount {
    control: ScanControl,
    charged_bytes: Arc<AtomicUsize>,
}

impl MemoryAccount {
    pub fn new(control: &ScanControl) -> Self {
        Self { control: control.clone(), charged_bytes: Arc::default() }
    }

    /// Runs `work` with this as the thread's account. After an error, the state that `work` changed is unusable.
    pub fn run_charged<T>(&self, work: impl FnOnce() -> T) -> Result<T, ScanError> {
        let previous_account = CURRENT_ACCOUNT.replace(Some(self.clone()));
        let outcome = catch_unwind(AssertUnwindSafe(work));
        CURRENT_ACCOUNT.set(previous_account);
        outcome.map_err(|payload| *payload.downcast().unwrap_or_else(|panic| resume_unwind(panic)))
    }

    /// Replaces the charges so far by the measured size of the state. Also fails if the scan was cancelled.
    pub fn set_usage(&self, byte_count: usize) -> Result<(), ScanError> {
        self.control.check_cancelled()?;
        let charged_bytes = self.charged_bytes.swap(byte_count, Ordering::Relaxed);
        self.control.release_memory(charged_bytes.saturating_sub(byte_count));
        self.control.charge_memory(byte_count.saturating_sub(charged_bytes))
    }
}

/// Runs `work` outside a scan, and adds its charges to `memory`. A panic becomes an error too.
pub(crate) fn run_reserved<T>(memory: &mut Reservation, work: impl FnOnce() -> T) -> Result<T, Error> {
    let control = ScanControl::new(usize::MAX);
    *control.lock_reservation() = std::mem::take(memory);
    let outcome = catch_panic(|| MemoryAccount::new(&control).run_charged(work));
    *memory = std::mem::take(&mut control.lock_reservation());
    Ok(outcome??)
}

/// Charges `byte_count` bytes that are about to be allocated to the thread's account, if it has one.
#[cold]
pub(crate) fn charge_growth(byte_count: usize) {
    if let Some(account) = CURRENT_ACCOUNT.with_borrow(Clone::clone)
        && let Err(error) = account.set_usage(account.charged_bytes.load(Ordering::Relaxed) + byte_count)
    {
        abort_scan(error);
    }
}

/// Like [`charge_growth`], for memory that is no part of the thread's state and stays charged until the scan ends.
pub(crate) fn charge_shared_growth(byte_count: usize) {
    if let Some(Err(error)) =
        CURRENT_ACCOUNT.with_borrow(|account| Some(account.as_ref()?.control.charge_memory(byte_count)))
    {
        abort_scan(error);
    }
}

/// Aborts the scan of the thread's account if it was cancelled. Every loop whose length one user decides must reach it.
#[inline]
pub(crate) fn abort_if_cancelled() {
    if CURRENT_ACCOUNT.with_borrow(|account| account.as_ref().is_some_and(|account| account.control.is_cancelled())) {
        abort_scan(ScanError::Cancelled);
    }
}

/// Makes the enclosing [`MemoryAccount::run_charged`] return `error`.
#[cold]
pub(crate) fn abort_scan(error: ScanError) -> ! {
    resume_unwind(Box::new(error))
}

/// Undoes the charges to the thread's account between its creation and its drop.
pub(crate) struct TemporaryCharge(Option<(MemoryAccount, usize)>);

impl TemporaryCharge {
    pub fn begin() -> Self {
        let account = CURRENT_ACCOUNT.with_borrow(Clone::clone);
        Self(account.map(|account| (account.clone(), account.charged_bytes.load(Ordering::Relaxed))))
    }
}

impl Drop for TemporaryCharge {
    fn drop(&mut self) {
        if let Some((account, byte_count)) = &self.0 {
            let charged_bytes = account.charged_bytes.swap(*byte_count, Ordering::Relaxed);
            account.control.release_memory(charged_bytes.saturating_sub(*byte_count));
        }
    }
}

/// Lets `write` append a few bytes to `bytes`, and charges their growth.
#[inline]
pub(crate) fn write_charged(bytes: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let capacity = bytes.capacity();
    write(bytes);
    if bytes.capacity() > capacity {
        charge_growth(bytes.capacity() - capacity);
    }
}

/// Gives `vector` the capacity for `len` elements, and charges its growth.
#[inline]
pub(crate) fn reserve_charged<T>(vector: &mut Vec<T>, len: usize) {
    if len > vector.capacity() {
        let capacity = len.max(2 * vector.capacity()).max(MIN_RESERVED_BYTES / size_of::<T>().max(1));
        reserve_exact_charged(vector, capacity);
    }
}

/// Like [`reserve_charged`], for a vector that will not grow beyond `capacity`.
#[inline]
pub(crate) fn reserve_exact_charged<T>(vector: &mut Vec<T>, capacity: usize) {
    if capacity > vector.capacity() {
        charge_growth((capacity - vector.capacity()) * size_of::<T>());
        vector.reserve_exact(capacity - vector.len());
    }
}

/// Appends `value` to `vector`, and charges its growth.
#[inline]
pub(crate) fn push_charged<T>(vector: &mut Vec<T>, value: T) {
    reserve_charged(vector, vector.len() + 1);
    vector.push(value);
}

/// Returns the value of `key`, which is inserted if it is missing. Charges the growth of `map`.
#[inline]
pub(crate) fn get_or_insert_charged<K: Hash + Eq, V: Default>(map: &mut foldhash::HashMap<K, V>, key: K) -> &mut V {
    if map.len() == map.capacity() {
        charge_growth(map.capacity() * size_of::<(K, V)>());
        // The old table exists until the new one is filled.
        let _charge = charge_large_buffer(map.capacity() * size_of::<(K, V)>());
        map.reserve(1);
    }
    map.entry(key).or_default()
}

/// Sorts `items` stably, and charges the buffer that the sort allocates.
#[inline]
pub(crate) fn sort_charged<T>(items: &mut [T], compare: impl FnMut(&T, &T) -> std::cmp::Ordering) {
    let _charge = charge_large_buffer(size_of_val(items) / 2);
    items.sort_by(compare);
}

/// Charges a temporary buffer of `byte_count` bytes until the result is dropped, unless it is too small to be worth a lock.
#[inline]
pub(crate) fn charge_large_buffer(byte_count: usize) -> Option<TemporaryCharge> {
    const MAX_UNCHARGED_BYTES: usize = 256 << 10;
    (byte_count > MAX_UNCHARGED_BYTES).then(TemporaryCharge::begin).inspect(|_| charge_growth(byte_count))
}
