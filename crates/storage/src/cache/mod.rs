//! The node's cache of verified columns, and of values that are computed from them.
//!
//! A [`CacheSlot`] refers weakly to its value. The value lives while the [`ColumnCache`] or the [`Pins`] of a reader
//! hold it, so eviction never waits for a reader and never invalidates one.

mod eviction;
mod slot;
#[cfg(test)]
mod tests;
mod usage;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;

use eviction::{CachedEntry, Entries, EvictionRank};
pub use slot::CacheSlot;
pub(crate) use slot::Pins;
use usage::{Clock, START_TIME, Usage};

const DEFAULT_CAPACITY_BYTES: usize = 1 << 30;
/// The allocations and the bookkeeping of an entry, besides its value.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// A use of a [costly](CacheValue::is_costly) value counts this many times, unless it is the first.
const COSTLY_WEIGHT: f64 = 16.0;
/// A read of an [old](CacheOwner::set_old) file counts as this fraction of a use, and advances the clock by this fraction of
/// its size. A hit does not advance it. One query over 13 months thus makes no entry stale.
const OLD_USE_DIVISOR: u64 = 16;

/// A value that can be cached.
pub trait CacheValue: Send + Sync + 'static {
    /// Returns the size of the value's heap allocations.
    fn byte_count(&self) -> usize;

    /// Returns whether the value is evicted last, however long it is unused. Only a value that is far smaller than its
    /// file, and of which no query can create more, may be one.
    fn is_summary(&self) -> bool {
        false
    }

    /// Returns whether computing the value again would read many times its size. Once it is used a second time, it then
    /// outranks columns that are used more often.
    fn is_costly(&self) -> bool {
        false
    }
}

impl<T: Copy + Send + Sync + 'static> CacheValue for Vec<T> {
    fn byte_count(&self) -> usize {
        self.capacity() * size_of::<T>()
    }
}

/// Why a reader wants a value in the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Demand {
    /// A scan may need it some time. Among values that are not in use, those of the lowest such priority are evicted first.
    Speculative(u64),
    /// It is about to replace a value that is in use. It displaces only values that are not.
    Expected,
    Actual,
}

struct Entry<T: ?Sized> {
    is_cached: AtomicBool,
    usage: Usage,
    value: T,
}

impl<T> Entry<T> {
    fn new(value: T) -> Self {
        Self { is_cached: false.into(), usage: Usage::default(), value }
    }
}

type SharedEntry = Arc<Entry<dyn CacheValue>>;

/// The counters of a [`ColumnCache`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheStatistics {
    /// The size of the cached values.
    pub byte_count: usize,
    /// The size above which values are evicted.
    pub capacity_bytes: usize,
    /// The bytes that were read from run files, whether they were then cached or not.
    pub read_bytes: u64,
    /// The bytes that were evicted although they were still in use. They grow while the cache is too small.
    pub displaced_bytes: u64,
}

/// Keeps the columns that readers of run files have verified, up to a capacity. All stores of a node share one.
pub struct ColumnCache {
    entries: Mutex<Entries>,
    /// It changes only under the lock of `entries`.
    capacity_bytes: AtomicUsize,
    /// The lowest capacity that has forced evictions since [`Self::take_shrunken_capacity`].
    shrunken_bytes: AtomicUsize,
    next_owner_id: AtomicU64,
    read_bytes: AtomicU64,
    /// See [`Clock`].
    time: AtomicU64,
}

impl ColumnCache {
    /// Creates an empty cache.
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            entries: Mutex::default(),
            capacity_bytes: capacity_bytes.into(),
            shrunken_bytes: usize::MAX.into(),
            next_owner_id: 0.into(),
            read_bytes: 0.into(),
            time: START_TIME.into(),
        }
    }

    /// Sets the capacity, and evicts what exceeds it.
    pub fn set_capacity(&self, capacity_bytes: usize) {
        let mut entries = self.entries.lock();
        self.capacity_bytes.store(capacity_bytes, Ordering::Relaxed);
        if capacity_bytes < entries.byte_count {
            self.shrunken_bytes.fetch_min(capacity_bytes, Ordering::Relaxed);
        }
        let _evicted_entries = entries.evict_excess(self.read_clock());
        drop(entries);
    }

    /// Evicts the entries that a value of `demand` may displace, so that `byte_count` more bytes leave the cache within
    /// `max_bytes` or no larger than it is. Returns whether it has found enough.
    pub(crate) fn make_room(&self, byte_count: usize, max_bytes: usize, demand: Demand) -> bool {
        let rank_limit = match demand {
            Demand::Speculative(priority) => EvictionRank::Stale { priority, last_use_time: 0 },
            Demand::Expected | Demand::Actual => EvictionRank::Expected,
        };
        let mut entries = self.entries.lock();
        let clock = self.read_clock();
        // The capacity may have shrunk since the warm-up began, which would then evict its own columns.
        let max_bytes = max_bytes.min(clock.capacity_bytes);
        let Some(target_bytes) = max_bytes.max(entries.byte_count).checked_sub(byte_count) else { return false };
        let (has_room, _evicted_entries) = entries.make_room(rank_limit, target_bytes, clock);
        drop(entries);
        has_room
    }

    /// Returns the time of the cache's clock, which advances with each use.
    pub fn get_time(&self) -> u64 {
        self.read_clock().now
    }

    /// Returns the time from which a use keeps an entry from being stale.
    pub(crate) fn get_stale_time(&self) -> u64 {
        self.read_clock().get_stale_time()
    }

    /// Returns the lowest capacity that has forced evictions since the previous call, or `usize::MAX`.
    pub fn take_shrunken_capacity(&self) -> usize {
        self.shrunken_bytes.swap(usize::MAX, Ordering::Relaxed)
    }

    /// Returns the current counters.
    pub fn get_statistics(&self) -> CacheStatistics {
        let entries = self.entries.lock();
        CacheStatistics {
            byte_count: entries.byte_count,
            capacity_bytes: self.capacity_bytes.load(Ordering::Relaxed),
            displaced_bytes: entries.displaced_bytes,
            read_bytes: self.read_bytes.load(Ordering::Relaxed),
        }
    }

    fn read_clock(&self) -> Clock {
        Clock { now: self.time.load(Ordering::Relaxed), capacity_bytes: self.capacity_bytes.load(Ordering::Relaxed) }
    }
}

impl Default for ColumnCache {
    fn default() -> Self {
        Self::new(DEFAULT_CAPACITY_BYTES)
    }
}

impl fmt::Debug for ColumnCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_statistics().fmt(formatter)
    }
}

/// The entries of one file in a [`ColumnCache`]. Dropping it evicts them.
#[derive(Debug)]
pub(crate) struct CacheOwner {
    cache: Arc<ColumnCache>,
    id: u64,
    has_inserted: AtomicBool,
    is_old: AtomicBool,
}

impl CacheOwner {
    pub fn new(cache: &Arc<ColumnCache>) -> Self {
        let id = cache.next_owner_id.fetch_add(1, Ordering::Relaxed);
        Self { cache: cache.clone(), id, has_inserted: false.into(), is_old: false.into() }
    }

    /// A use of an old file counts little, so that a query over all times displaces no recent columns.
    pub fn set_old(&self, is_old: bool) {
        self.is_old.store(is_old, Ordering::Relaxed);
    }

    pub fn record_read(&self, byte_count: usize) {
        self.cache.read_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    /// Makes the entries the first to be evicted, unless they are used again.
    pub fn expire_entries(&self) {
        if self.has_inserted.load(Ordering::Relaxed) {
            let entries = self.cache.entries.lock();
            entries.iter().filter(|cached| cached.owner_id == self.id).for_each(|cached| cached.entry.usage.reset());
        }
    }

    /// Inserts `entry` unless the cache has it, and records the `demand` for it. `score_time` is that of its slot.
    fn record_use(&self, entry: &SharedEntry, demand: Demand, score_time: &mut u64) {
        let byte_count = entry.value.byte_count() + ENTRY_OVERHEAD_BYTES;
        let (clock, is_costly) = (self.cache.read_clock(), entry.value.is_costly());
        match demand {
            Demand::Speculative(priority) => entry.usage.raise_priority(priority),
            Demand::Expected => entry.usage.record_expectation(clock),
            Demand::Actual => {
                let weight = if is_costly && *score_time > 0 { COSTLY_WEIGHT } else { 1.0 };
                let (weight, used_bytes) = match self.is_old.load(Ordering::Relaxed) {
                    false => (weight, byte_count as u64),
                    true if entry.is_cached.load(Ordering::Relaxed) => (weight / OLD_USE_DIVISOR as f64, 0),
                    true => (weight / OLD_USE_DIVISOR as f64, byte_count as u64 / OLD_USE_DIVISOR),
                };
                let now = self.cache.time.fetch_add(used_bytes, Ordering::Relaxed) + used_bytes;
                entry.usage.record_use(score_time, weight, Clock { now, ..clock });
            }
        }
        if entry.is_cached.swap(true, Ordering::Relaxed) {
            return;
        }
        self.has_inserted.store(true, Ordering::Relaxed);
        let is_summary = entry.value.is_summary();
        let cached = CachedEntry { entry: entry.clone(), owner_id: self.id, byte_count, is_summary, is_costly };
        let mut entries = self.cache.entries.lock();
        entries.insert(cached, demand == Demand::Actual);
        let _evicted_entries = entries.evict_excess(self.cache.read_clock());
        drop(entries);
    }
}

impl Drop for CacheOwner {
    fn drop(&mut self) {
        if *self.has_inserted.get_mut() {
            let _removed_entries = self.cache.entries.lock().remove_owner(self.id);
        }
    }
}
