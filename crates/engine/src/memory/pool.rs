//! The memory that all queries of a node share: scans, caches, aggregates, results and their JSON.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use userseq_model::{Error, ErrorCode, Result};

/// Clones share their state. The default has no limit.
#[derive(Clone, Debug, Default)]
pub struct MemoryPool(Option<Arc<State>>);

#[derive(Debug)]
struct State {
    capacity_bytes: usize,
    reserved_bytes: AtomicUsize,
    /// In order of registration.
    evictors: Mutex<Vec<Weak<Evictor>>>,
    read_free_bytes: OnceLock<fn() -> usize>,
}

/// Drops one value that holds a [`Reservation`] but that no running query needs. Returns whether there was one. Any
/// thread may call it, so it must not wait for a lock that is held while a reservation grows.
pub type Evictor = dyn Fn() -> bool + Send + Sync;

/// Bytes of a [`MemoryPool`], which return to it when this is dropped.
#[derive(Debug, Default)]
pub struct Reservation {
    pool: MemoryPool,
    byte_count: usize,
}

impl MemoryPool {
    /// Creates a pool of `capacity_bytes`, of which one reservation may take half.
    pub fn new(capacity_bytes: usize) -> Self {
        let (reserved_bytes, evictors, read_free_bytes) = Default::default();
        Self(Some(Arc::new(State { capacity_bytes, reserved_bytes, evictors, read_free_bytes })))
    }

    /// Grants the second half of the capacity only as far as `read_free_bytes` says that the process can grow. The budgets
    /// of a node add up to more than its memory.
    pub fn limit_to_free_memory(&self, read_free_bytes: fn() -> usize) {
        self.0.as_ref().inspect(|state| _ = state.read_free_bytes.set(read_free_bytes));
    }

    /// Calls `evict` before a reservation is refused for lack of room, until the returned pointer is dropped.
    #[must_use]
    pub fn register_evictor(&self, evict: impl Fn() -> bool + Send + Sync + 'static) -> Arc<Evictor> {
        let evictor: Arc<Evictor> = Arc::new(evict);
        if let Some(state) = &self.0 {
            let mut evictors = state.evictors.lock();
            evictors.retain(|other| other.strong_count() > 0);
            evictors.push(Arc::downgrade(&evictor));
        }
        evictor
    }

    /// Returns the bytes that can be reserved without an eviction.
    pub(crate) fn count_free_bytes(&self) -> usize {
        self.0.as_ref().map_or(usize::MAX, |state| state.capacity_bytes - self.reserved_bytes())
    }

    /// Returns the size that one reservation may reach.
    pub(crate) fn get_max_reservation_bytes(&self) -> usize {
        self.0.as_ref().map_or(usize::MAX, |state| state.capacity_bytes / 2)
    }

    /// Fails like [`Reservation::resize`].
    pub fn reserve(&self, byte_count: usize) -> Result<Reservation> {
        let mut reservation = Reservation { pool: self.clone(), byte_count: 0 };
        reservation.resize(byte_count)?;
        Ok(reservation)
    }

    /// Returns the sum of the reservations.
    pub fn reserved_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |state| state.reserved_bytes.load(Ordering::Relaxed))
    }
}

impl Reservation {
    /// Returns the pool that the bytes belong to.
    pub fn pool(&self) -> &MemoryPool {
        &self.pool
    }

    /// Returns the size.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Changes the size. Growth fails with [`ErrorCode::TooLarge`] beyond the limit of one reservation, and otherwise
    /// with [`ErrorCode::Overloaded`] if other reservations leave no room.
    pub fn resize(&mut self, byte_count: usize) -> Result<()> {
        if let Some(state) = self.pool.0.as_ref().filter(|_| byte_count > self.byte_count) {
            let State { capacity_bytes, reserved_bytes, evictors, read_free_bytes } = &**state;
            if byte_count > capacity_bytes / 2 {
                return Err(describe_exceeded_budget(capacity_bytes / 2));
            }
            let growth_bytes = byte_count - self.byte_count;
            let get_max_bytes = || match read_free_bytes.get() {
                Some(read_free_bytes) if read_free_bytes() < growth_bytes => capacity_bytes / 2,
                _ => *capacity_bytes,
            };
            let add = |bytes: usize| Some(bytes + growth_bytes).filter(|sum| *sum <= get_max_bytes());
            while reserved_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).is_err() {
                let evictors = Vec::from_iter(evictors.lock().iter().filter_map(Weak::upgrade));
                if !evictors.iter().any(|evict| evict()) {
                    let message =
                        format!("the running queries use all {} bytes that a node has for them", get_max_bytes());
                    return Err(Error::new(ErrorCode::Overloaded, message));
                }
            }
            self.byte_count = byte_count;
        }
        self.shrink_to(byte_count);
        Ok(())
    }

    /// Does nothing unless `byte_count` is less than the size.
    pub(crate) fn shrink_to(&mut self, byte_count: usize) {
        drop(self.split_off(self.byte_count.saturating_sub(byte_count)));
    }

    /// Moves up to `byte_count` bytes to a new reservation.
    pub(crate) fn split_off(&mut self, byte_count: usize) -> Self {
        let byte_count = byte_count.min(self.byte_count);
        self.byte_count -= byte_count;
        Self { pool: self.pool.clone(), byte_count }
    }

    /// Takes over the bytes of `other`, which must belong to the same pool if both have a limit.
    pub(crate) fn merge(&mut self, mut other: Self) {
        if self.pool.0.is_none() {
            std::mem::swap(self, &mut other);
        }
        self.byte_count += std::mem::take(&mut other.byte_count);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.pool.0.as_ref().inspect(|state| _ = state.reserved_bytes.fetch_sub(self.byte_count, Ordering::Relaxed));
    }
}

pub(crate) fn describe_exceeded_budget(budget_bytes: usize) -> Error {
    let message = format!(
        "the query exceeds its memory budget of {budget_bytes} bytes on one node; \
         use a smaller limit, fewer breakdown properties or periods, a shorter range or more filters"
    );
    Error::new(ErrorCode::TooLarge, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reservation_is_limited_by_its_half_and_by_the_others() {
        let pool = MemoryPool::new(100);
        let (mut first, second) = (pool.reserve(40).unwrap(), pool.reserve(40).unwrap());
        assert_eq!(first.resize(51).unwrap_err().code, ErrorCode::TooLarge);
        assert_eq!(pool.reserve(21).unwrap_err().code, ErrorCode::Overloaded);
        let mut merged = Reservation::default();
        merged.merge(second);
        merged.merge(first.split_off(5));
        assert_eq!((merged.byte_count(), pool.reserved_bytes()), (45, 80));
        drop((first, merged));
        assert_eq!(pool.reserved_bytes(), 0);
    }

    #[test]
    fn the_second_half_of_the_capacity_needs_free_memory() {
        let pool = MemoryPool::new(100);
        pool.limit_to_free_memory(|| 10);
        let _first = pool.reserve(50).unwrap();
        assert_eq!(pool.reserve(11).unwrap_err().code, ErrorCode::Overloaded);
        pool.reserve(10).unwrap();
    }

    #[test]
    fn a_reservation_evicts_only_until_it_fits() {
        let pool = MemoryPool::new(100);
        let cached = Mutex::new(Vec::from_iter((0..3).map(|_| pool.reserve(30).unwrap())));
        let _evictor = pool.register_evictor(move || cached.lock().pop().is_some());
        let _first = pool.reserve(50).unwrap();
        assert_eq!(pool.reserved_bytes(), 80);
        let _second = pool.reserve(50).unwrap();
        assert_eq!(pool.reserve(1).unwrap_err().code, ErrorCode::Overloaded);
    }
}
