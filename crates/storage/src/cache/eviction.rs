//! Chooses the entries that leave a full cache.
//!
//! A value that a reader has loaded first waits in a short queue, where the other readers of the same scan find it. It
//! then stays only if its [score](super::usage) before that load exceeds the scores of the entries that it would
//! displace. A loop over more data than fits thus keeps a fixed part, where LRU would evict each entry before its use.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::SharedEntry;
use super::usage::Clock;

/// The number of random entries among which an eviction chooses. Smaller samples often have only entries in frequent use.
const EVICTION_SAMPLE_SIZE: usize = 64;
/// A warm-up gives up after this many samples without an entry that it may evict. Under 1% of the entries then qualify.
const MAX_SAMPLE_COUNT: usize = 4;
/// The queue of new entries takes this fraction of the capacity.
const QUEUE_DIVISOR: usize = 32;

/// The order in which entries are evicted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EvictionRank {
    Stale {
        priority: u64,
        last_use_time: u64,
    },
    /// See [`Demand::Expected`](super::Demand::Expected).
    Expected,
    InUse {
        score_time: u64,
    },
    Summary,
}

pub(super) struct CachedEntry {
    pub entry: SharedEntry,
    pub owner_id: u64,
    pub byte_count: usize,
    /// Those of the value, which an eviction thus need not read.
    pub is_summary: bool,
    pub is_costly: bool,
}

/// The entries of a cache. Drop those that a method returns after releasing the cache's lock.
#[derive(Default)]
pub(super) struct Entries {
    admitted: Vec<CachedEntry>,
    /// The oldest first.
    queued: VecDeque<CachedEntry>,
    pub byte_count: usize,
    /// The parts of `byte_count` in `queued`, and in [summaries](super::CacheValue::is_summary).
    queued_bytes: usize,
    summary_bytes: usize,
    /// See [`CacheStatistics::displaced_bytes`](super::CacheStatistics::displaced_bytes).
    pub displaced_bytes: u64,
    /// The state of the generator that picks candidates for eviction.
    random_state: u64,
}

impl Entries {
    pub fn insert(&mut self, cached: CachedEntry, is_queued: bool) {
        self.byte_count += cached.byte_count;
        self.summary_bytes += if cached.is_summary { cached.byte_count } else { 0 };
        if is_queued {
            self.queued_bytes += cached.byte_count;
            self.queued.push_back(cached);
        } else {
            self.admitted.push(cached);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &CachedEntry> {
        self.admitted.iter().chain(&self.queued)
    }

    #[must_use]
    pub fn remove_owner(&mut self, owner_id: u64) -> Vec<CachedEntry> {
        let (mut removed, queued): (Vec<_>, _) = self.queued.drain(..).partition(|cached| cached.owner_id == owner_id);
        self.queued = queued.into();
        self.queued_bytes -= removed.iter().map(|cached| cached.byte_count).sum::<usize>();
        removed.extend(self.admitted.extract_if(.., |cached| cached.owner_id == owner_id));
        removed.iter().for_each(|cached| self.subtract_size(cached));
        removed
    }

    /// Admits or evicts the entries that overflow the queue, and evicts what exceeds the capacity of `clock`.
    #[must_use]
    pub fn evict_excess(&mut self, clock: Clock) -> Vec<CachedEntry> {
        let (mut evicted, max_queued_bytes) = (Vec::new(), clock.capacity_bytes / QUEUE_DIVISOR);
        while self.queued_bytes > max_queued_bytes {
            let candidate = self.queued.pop_front().expect("queued_bytes is positive");
            self.queued_bytes -= candidate.byte_count;
            let max_bytes = clock.capacity_bytes.saturating_add(self.queued_bytes.saturating_sub(max_queued_bytes));
            let rank = match self.get_rank(&candidate, candidate.entry.usage.get_last_use_time(), clock) {
                EvictionRank::InUse { score_time } => {
                    EvictionRank::InUse { score_time: clock.subtract_use(score_time) }
                }
                rank => rank,
            };
            if self.evict_below(rank, (max_bytes, 1), clock, &mut evicted) {
                self.admitted.push(candidate);
            } else {
                evicted.push(self.record_eviction(candidate, rank));
            }
        }
        // Summaries have their rank only while they leave room for the queue, so some sample has another entry.
        self.evict_below(EvictionRank::Summary, (clock.capacity_bytes, usize::MAX), clock, &mut evicted);
        evicted
    }

    /// Evicts entries below `rank_limit`, and returns whether the others then take at most `max_bytes`.
    #[must_use]
    pub fn make_room(&mut self, rank_limit: EvictionRank, max_bytes: usize, clock: Clock) -> (bool, Vec<CachedEntry>) {
        let mut evicted = Vec::new();
        (self.evict_below(rank_limit, (max_bytes, MAX_SAMPLE_COUNT), clock, &mut evicted), evicted)
    }

    /// Moves admitted entries below `rank_limit` to `evicted` until all entries take at most `max_bytes`. Returns `false`
    /// after `sample_count` samples in a row without one.
    fn evict_below(
        &mut self,
        rank_limit: EvictionRank,
        (max_bytes, sample_count): (usize, usize),
        clock: Clock,
        evicted: &mut Vec<CachedEntry>,
    ) -> bool {
        while self.byte_count > max_bytes {
            let mut samples = (0..sample_count).map_while(|_| self.sample_lowest_rank(clock));
            let Some((rank, index)) = samples.find(|(rank, _)| *rank < rank_limit) else { return false };
            let cached = self.admitted.swap_remove(index);
            evicted.push(self.record_eviction(cached, rank));
        }
        true
    }

    /// Returns the lowest rank in a random sample of the admitted entries, with the index of its entry.
    fn sample_lowest_rank(&mut self, clock: Clock) -> Option<(EvictionRank, usize)> {
        self.admitted.first()?;
        let indexes = [(); EVICTION_SAMPLE_SIZE].map(|()| {
            self.random_state = self.random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (((self.random_state >> 32) * self.admitted.len() as u64) >> 32) as usize
        });
        // A pass of its own lets the cache misses of all entries overlap.
        let times = indexes.map(|index| self.admitted[index].entry.usage.get_last_use_time());
        let get_rank = |(index, time): (usize, u64)| (self.get_rank(&self.admitted[index], time, clock), index);
        indexes.into_iter().zip(times).map(get_rank).min()
    }

    /// `last_use_time` is that of `cached`.
    #[inline]
    fn get_rank(&self, cached: &CachedEntry, last_use_time: u64, clock: Clock) -> EvictionRank {
        let usage = &cached.entry.usage;
        let score_time = usage.get_score_time();
        if Arc::weak_count(&cached.entry) == 0 {
            // Its slot is gone, so no reader can find it.
            EvictionRank::Stale { priority: 0, last_use_time: 0 }
        } else if cached.is_summary && self.summary_bytes <= clock.capacity_bytes / 4 * 3 {
            EvictionRank::Summary
        } else if last_use_time < clock.get_stale_time() && !(cached.is_costly && score_time > clock.now) {
            EvictionRank::Stale { priority: usage.get_priority(), last_use_time }
        } else if score_time == 0 {
            EvictionRank::Expected
        } else {
            EvictionRank::InUse { score_time }
        }
    }

    fn record_eviction(&mut self, cached: CachedEntry, rank: EvictionRank) -> CachedEntry {
        cached.entry.is_cached.store(false, Ordering::Relaxed);
        self.subtract_size(&cached);
        self.displaced_bytes += if rank > EvictionRank::Expected { cached.byte_count as u64 } else { 0 };
        cached
    }

    fn subtract_size(&mut self, cached: &CachedEntry) {
        self.byte_count -= cached.byte_count;
        self.summary_bytes -= if cached.is_summary { cached.byte_count } else { 0 };
    }
}
