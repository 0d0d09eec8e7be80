//! The node's cache of verified columns, and of values that are computed from them.
//!
//! A [`CacheSlot`] refers weakly to its value. The value lives while the [`ColumnCache`] or the [`Pins`] of a reader
//! hold it, so eviction never waits for a reader and never invalidates one.

mod slot;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering};

use parking_lot::Mutex;

pub use slot::CacheSlot;
pub(crate) use slot::Pins;

const DEFAULT_CAPACITY_BYTES: usize = 1 << 30;
/// The allocations and the bookkeeping of an entry, besides its value.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// The number of random entries among which an eviction chooses. Smaller samples often have only entries in frequent use.
const EVICTION_SAMPLE_SIZE: usize = 64;
/// A warm-up gives up after this many samples without an entry that it may evict. Under 1% of the entries then qualify.
const MAX_SAMPLE_COUNT: usize = 4;
const REPEATED_USE_COUNT: u8 = 2;
/// An entry is stale once readers have used this many times the capacity since its last use.
const STALE_CAPACITY_FACTOR: u64 = 4;
/// The same for a [costly](CacheValue::is_costly) entry.
const COSTLY_CAPACITY_FACTOR: u64 = 64;
/// An [expected](Demand::Expected) entry lasts this many times the capacity longer, until its run is published.
const EXPECTED_CAPACITY_FACTOR: u64 = 16;
/// A read of an [old](CacheOwner::set_old) file advances the clock by this fraction of its size, and a hit not at all. One
/// query over 13 months thus makes no entry stale.
const OLD_CLOCK_DIVISOR: u64 = 16;
/// At this time of the clock, an entry that was never used is stale.
const START_TIME: u64 = 1 << 62;

/// A value that can be cached.
pub trait CacheValue: Send + Sync + 'static {
    /// Returns the size of the value's heap allocations.
    fn byte_count(&self) -> usize;

    /// Returns whether computing the value again would read many times its size. Such values are evicted last.
    fn is_summary(&self) -> bool {
        false
    }

    /// Like [`Self::is_summary`], for a value that can become useless while its file lives. It is evicted after all
    /// columns, unless it has long been unused.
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
    /// It is about to replace a value that is in use.
    Expected,
    Actual,
}

struct Entry<T: ?Sized> {
    is_cached: AtomicBool,
    /// The actual uses, up to [`REPEATED_USE_COUNT`].
    use_count: AtomicU8,
    /// The cache's clock at the last use that was not speculative, or 0.
    last_use_time: AtomicU64,
    /// The highest priority of a speculative demand.
    priority: AtomicU64,
    value: T,
}

impl<T> Entry<T> {
    fn new(value: T) -> Self {
        Self { is_cached: false.into(), use_count: 0.into(), last_use_time: 0.into(), priority: 0.into(), value }
    }
}

/// The order in which entries are evicted, with the time of their last use.
///
/// In a loop over more data than fits, LRU would evict each entry just before its next use. Evicting the newest instead
/// keeps a fixed part of the loop, so the misses are proportional to the excess.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum EvictionRank {
    Stale { priority: u64, time: u64 },
    UsedOnce(Reverse<u64>),
    UsedRepeatedly(u64),
    Costly(u64),
    Summary,
}

type SharedEntry = Arc<Entry<dyn CacheValue>>;

struct CachedEntry {
    entry: SharedEntry,
    owner_id: u64,
    byte_count: usize,
    /// Those of the value, which an eviction thus need not read.
    is_summary: bool,
    is_costly: bool,
}

impl CachedEntry {
    fn count_summary_bytes(&self) -> usize {
        if self.is_summary { self.byte_count } else { 0 }
    }
}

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

struct State {
    entries: Vec<CachedEntry>,
    byte_count: usize,
    /// The part of `byte_count` in [summaries](CacheValue::is_summary).
    summary_bytes: usize,
    capacity_bytes: usize,
    displaced_bytes: u64,
    /// The lowest capacity that has forced evictions since [`ColumnCache::take_shrunken_capacity`].
    shrunken_bytes: usize,
    /// The state of the generator that picks candidates for eviction.
    random_state: u64,
}

impl State {
    fn subtract_size(&mut self, cached: &CachedEntry) {
        self.byte_count -= cached.byte_count;
        self.summary_bytes -= cached.count_summary_bytes();
    }

    /// Returns the time before which a last use leaves an entry stale.
    fn get_stale_time(&self, now: u64) -> u64 {
        now.saturating_sub(STALE_CAPACITY_FACTOR.saturating_mul(self.capacity_bytes as u64)).max(1)
    }

    /// `time` is that of the last use of `cached`.
    #[inline]
    fn get_eviction_rank(&self, cached: &CachedEntry, time: u64, now: u64) -> EvictionRank {
        let (entry, costly_lifetime) =
            (&cached.entry, COSTLY_CAPACITY_FACTOR.saturating_mul(self.capacity_bytes as u64));
        if cached.is_summary && self.summary_bytes <= self.capacity_bytes / 4 * 3 {
            EvictionRank::Summary
        } else if cached.is_costly && time > now.saturating_sub(costly_lifetime) {
            EvictionRank::Costly(time)
        } else if time < self.get_stale_time(now) {
            EvictionRank::Stale { priority: entry.priority.load(Ordering::Relaxed), time }
        } else if entry.use_count.load(Ordering::Relaxed) < REPEATED_USE_COUNT {
            EvictionRank::UsedOnce(Reverse(time))
        } else {
            EvictionRank::UsedRepeatedly(time)
        }
    }

    /// Removes the entry of the lowest rank in a random sample, if that is below `rank_limit`.
    fn evict_entry(&mut self, now: u64, rank_limit: &EvictionRank) -> Option<CachedEntry> {
        let indexes = [(); EVICTION_SAMPLE_SIZE].map(|()| {
            self.random_state = self.random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (((self.random_state >> 32) * self.entries.len() as u64) >> 32) as usize
        });
        // A pass of its own lets the cache misses of all entries overlap.
        let times = indexes.map(|index| self.entries[index].entry.last_use_time.load(Ordering::Relaxed));
        let get_rank = |(index, time): (usize, u64)| (self.get_eviction_rank(&self.entries[index], time, now), index);
        let ranks = indexes.into_iter().zip(times).map(get_rank);
        let (rank, index) = ranks.min().filter(|(rank, _)| rank < rank_limit)?;
        let cached = self.entries.swap_remove(index);
        cached.entry.is_cached.store(false, Ordering::Relaxed);
        self.subtract_size(&cached);
        if !matches!(rank, EvictionRank::Stale { .. }) {
            self.displaced_bytes += cached.byte_count as u64;
        }
        Some(cached)
    }

    /// Drop the result after releasing the lock.
    #[must_use]
    fn evict_excess(&mut self, now: u64) -> Vec<CachedEntry> {
        let mut evicted_entries = Vec::new();
        while self.byte_count > self.capacity_bytes {
            evicted_entries.extend(self.evict_entry(now, &EvictionRank::Summary));
        }
        evicted_entries
    }
}

/// Keeps the columns that readers of run files have verified, up to a capacity. All stores of a node share one.
pub struct ColumnCache {
    state: Mutex<State>,
    next_owner_id: AtomicU64,
    read_bytes: AtomicU64,
    /// Advances by the size of each value that a reader uses.
    clock: AtomicU64,
}

impl ColumnCache {
    /// Creates an empty cache.
    pub fn new(capacity_bytes: usize) -> Self {
        let state = State {
            entries: Vec::new(),
            byte_count: 0,
            summary_bytes: 0,
            capacity_bytes,
            displaced_bytes: 0,
            shrunken_bytes: usize::MAX,
            random_state: 0,
        };
        Self { state: Mutex::new(state), next_owner_id: 0.into(), read_bytes: 0.into(), clock: START_TIME.into() }
    }

    /// Sets the capacity, and evicts what exceeds it.
    pub fn set_capacity(&self, capacity_bytes: usize) {
        let mut state = self.state.lock();
        state.capacity_bytes = capacity_bytes;
        if capacity_bytes < state.byte_count {
            state.shrunken_bytes = state.shrunken_bytes.min(capacity_bytes);
        }
        let _evicted_entries = state.evict_excess(self.clock.load(Ordering::Relaxed));
        drop(state);
    }

    /// Evicts stale entries of less than `priority`, so that `byte_count` more bytes leave the cache within `max_bytes`
    /// or no larger than it is. Returns whether it has found enough.
    pub(crate) fn make_room(&self, byte_count: usize, max_bytes: usize, priority: u64) -> bool {
        let (rank_limit, now) = (EvictionRank::Stale { priority, time: 0 }, self.clock.load(Ordering::Relaxed));
        let (mut evicted_entries, mut state) = (Vec::new(), self.state.lock());
        // The capacity may have shrunk since the warm-up began, which would then evict its own columns.
        let max_bytes = max_bytes.min(state.capacity_bytes);
        let Some(target_bytes) = max_bytes.max(state.byte_count).checked_sub(byte_count) else { return false };
        while state.byte_count > target_bytes {
            let Some(entry) = (0..MAX_SAMPLE_COUNT).find_map(|_| state.evict_entry(now, &rank_limit)) else {
                return false;
            };
            evicted_entries.push(entry);
        }
        true
    }

    /// Returns the time from which a use keeps an entry from being stale.
    pub(crate) fn get_stale_time(&self) -> u64 {
        self.state.lock().get_stale_time(self.clock.load(Ordering::Relaxed))
    }

    /// Returns the lowest capacity that has forced evictions since the previous call, or `usize::MAX`.
    pub fn take_shrunken_capacity(&self) -> usize {
        std::mem::replace(&mut self.state.lock().shrunken_bytes, usize::MAX)
    }

    /// Returns the current counters.
    pub fn get_statistics(&self) -> CacheStatistics {
        let State { byte_count, capacity_bytes, displaced_bytes, .. } = *self.state.lock();
        CacheStatistics {
            byte_count,
            capacity_bytes,
            displaced_bytes,
            read_bytes: self.read_bytes.load(Ordering::Relaxed),
        }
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

    /// The entries of an old file never count as used repeatedly, so they displace none that is.
    pub fn set_old(&self, is_old: bool) {
        self.is_old.store(is_old, Ordering::Relaxed);
    }

    pub fn record_read(&self, byte_count: usize) {
        self.cache.read_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }

    /// Inserts `entry` unless the cache has it, and records the `demand` for it.
    fn record_use(&self, entry: &SharedEntry, demand: Demand) {
        let byte_count = entry.value.byte_count() + ENTRY_OVERHEAD_BYTES;
        let is_old = self.is_old.load(Ordering::Relaxed);
        let used_bytes = match demand {
            Demand::Actual if !is_old => byte_count as u64,
            Demand::Actual if !entry.is_cached.load(Ordering::Relaxed) => byte_count as u64 / OLD_CLOCK_DIVISOR,
            _ => 0,
        };
        let now = self.cache.clock.fetch_add(used_bytes, Ordering::Relaxed);
        match demand {
            Demand::Speculative(priority) => _ = entry.priority.fetch_max(priority, Ordering::Relaxed),
            Demand::Expected => {
                let lifetime =
                    EXPECTED_CAPACITY_FACTOR.saturating_mul(self.cache.get_statistics().capacity_bytes as u64);
                entry.last_use_time.store(now.saturating_add(lifetime), Ordering::Relaxed);
                entry.use_count.store(REPEATED_USE_COUNT, Ordering::Relaxed);
            }
            Demand::Actual => {
                entry.last_use_time.store(now, Ordering::Relaxed);
                let use_count = entry.use_count.load(Ordering::Relaxed) + 1;
                entry.use_count.store(use_count.min(REPEATED_USE_COUNT - u8::from(is_old)), Ordering::Relaxed);
            }
        }
        if entry.is_cached.swap(true, Ordering::Relaxed) {
            return;
        }
        self.has_inserted.store(true, Ordering::Relaxed);
        let (is_summary, is_costly) = (entry.value.is_summary(), entry.value.is_costly());
        let cached = CachedEntry { entry: entry.clone(), owner_id: self.id, byte_count, is_summary, is_costly };
        let mut state = self.cache.state.lock();
        state.summary_bytes += cached.count_summary_bytes();
        state.entries.push(cached);
        state.byte_count += byte_count;
        let _evicted_entries = state.evict_excess(now);
        drop(state);
    }
}

impl Drop for CacheOwner {
    fn drop(&mut self) {
        if *self.has_inserted.get_mut() {
            let mut state = self.cache.state.lock();
            let removed_entries: Vec<_> = state.entries.extract_if(.., |cached| cached.owner_id == self.id).collect();
            removed_entries.iter().for_each(|cached| state.subtract_size(cached));
            drop(state);
        }
    }
}
