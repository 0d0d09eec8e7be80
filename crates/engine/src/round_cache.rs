//! Keeps the output of a scan for the later rounds of its query. A missing entry only costs another scan.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::HashRange;
use userseq_storage::sync;

use crate::ScanError;

/// Twice the queries that a cluster runs at a time.
const MAX_ENTRY_COUNT: usize = 64;

/// The query, and the sequence and range of each input.
pub(crate) type CacheKey = (u128, Vec<(u64, HashRange)>);

/// Is locked while the value is computed, so that concurrent rounds share one scan.
type Slot<T> = Arc<sync::Mutex<Option<Arc<T>>>>;

pub(crate) struct RoundCache<T> {
    /// The least recently used first.
    entries: Mutex<VecDeque<Entry<T>>>,
    max_byte_count: usize,
}

struct Entry<T> {
    key: CacheKey,
    slot: Slot<T>,
    byte_count: usize,
    is_recently_used: bool,
    /// Whether the query has probably had its last round.
    is_finished: bool,
}

impl<T> RoundCache<T> {
    pub fn new(max_byte_count: usize) -> Self {
        Self { entries: Mutex::default(), max_byte_count }
    }

    /// Returns the value of `key`. If there is none, `compute` returns it and its size.
    pub fn get_or_compute(
        &self,
        key: &CacheKey,
        compute: impl FnOnce() -> Result<(Arc<T>, usize), ScanError>,
    ) -> Result<Arc<T>, ScanError> {
        let slot = self.touch_entry(key, |entry| entry.slot.clone());
        let mut value = slot.lock();
        if let Some(value) = &*value {
            return Ok(value.clone());
        }
        let (computed, byte_count) = compute()?;
        self.touch_entry(key, |entry| (entry.slot, entry.byte_count) = (slot.clone(), byte_count));
        Ok(value.insert(computed).clone())
    }

    /// Notes that the entry of `key` is probably not needed again. Using it undoes that.
    pub fn mark_finished(&self, key: &CacheKey) {
        self.touch_entry(key, |entry| entry.is_finished = true);
    }

    pub fn remove_entry(&self, key: &CacheKey) {
        self.entries.lock().retain(|entry| entry.key != *key);
    }

    pub fn evict_finished_entries(&self) {
        self.entries.lock().retain(|entry| !entry.is_finished);
    }

    /// Drops the least recently used entry that has a value. Returns whether there was one.
    pub fn evict_oldest_entry(&self) -> bool {
        let mut entries = self.entries.lock();
        entries.iter().position(|entry| entry.byte_count > 0).and_then(|index| entries.remove(index)).is_some()
    }

    /// Drops the entries that were not used since the previous call.
    pub fn evict_idle_entries(&self) {
        self.entries.lock().retain_mut(|entry| std::mem::take(&mut entry.is_recently_used));
    }

    /// Makes the entry of `key` the most recent one, and evicts others as the limits require.
    fn touch_entry<R>(&self, key: &CacheKey, update: impl FnOnce(&mut Entry<T>) -> R) -> R {
        let mut entries = self.entries.lock();
        let existing = entries.iter().position(|entry| entry.key == *key).and_then(|index| entries.remove(index));
        let (slot, byte_count) = existing.map(|entry| (entry.slot, entry.byte_count)).unwrap_or_default();
        let mut entry = Entry { key: key.clone(), slot, byte_count, is_recently_used: true, is_finished: false };
        let outcome = update(&mut entry);
        let other_byte_limit = self.max_byte_count.saturating_sub(entry.byte_count);
        while entries.len() >= MAX_ENTRY_COUNT
            || entries.iter().map(|entry| entry.byte_count).sum::<usize>() > other_byte_limit
        {
            entries.pop_front();
        }
        entries.push_back(entry);
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Uses the entry of `query_id`, which has 4 bytes. Returns whether it was cached.
    fn use_entry(cache: &RoundCache<()>, query_id: u128) -> bool {
        let mut is_cached = true;
        let compute = || {
            is_cached = false;
            Ok((Arc::new(()), 4))
        };
        cache.get_or_compute(&(query_id, Vec::new()), compute).unwrap();
        is_cached
    }

    #[test]
    fn the_least_recently_used_entry_is_evicted_at_the_byte_limit() {
        let cache = RoundCache::new(8);
        assert_eq!(
            [1, 2, 1, 3, 1, 2].map(|query_id| use_entry(&cache, query_id)),
            [false, false, true, false, true, false]
        );
    }

    #[test]
    fn a_finished_entry_is_evicted_unless_it_was_used_again() {
        let cache = RoundCache::new(8);
        for query_id in [1, 2] {
            use_entry(&cache, query_id);
            cache.mark_finished(&(query_id, Vec::new()));
        }
        assert!(use_entry(&cache, 1));
        cache.evict_finished_entries();
        assert_eq!([1, 2].map(|query_id| use_entry(&cache, query_id)), [true, false]);
    }

    #[test]
    fn an_entry_is_evicted_after_a_whole_idle_period() {
        let cache = RoundCache::new(8);
        for query_id in [1, 2] {
            use_entry(&cache, query_id);
            cache.evict_idle_entries();
        }
        assert_eq!([2, 1].map(|query_id| use_entry(&cache, query_id)), [true, false]);
    }
}
