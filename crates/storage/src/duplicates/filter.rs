//! Bloom filters of the recent rows of sections in files, which answer most searches for late events from memory.
//!
//! A section gets its filter once the searches in it have cost about as much as reading its timestamps. The filter
//! covers the times that late events have, and so a small part of a long history.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use fastbloom::BloomFilter;
use hashbrown::HashMap;
use parking_lot::Mutex;

use super::Side;
use super::entries::Entries;
use crate::{CacheSlot, CacheValue, Result};

/// 0.3% of the absent rows pass.
const BITS_PER_ROW: usize = 12;

/// The filters of the sections of one run, by (block index, type code).
#[derive(Debug, Default)]
pub(crate) struct RecentFilters(Mutex<HashMap<(usize, u32), Arc<FilterState>>>);

#[derive(Debug, Default)]
struct FilterState {
    /// The searches since the filter was last built.
    search_count: AtomicUsize,
    slot: CacheSlot<RecentRows>,
}

/// The (user hash, timestamp) of each row from `first_time` on.
pub(super) struct RecentRows {
    first_time: i64,
    keys: BloomFilter,
}

impl CacheValue for RecentRows {
    fn byte_count(&self) -> usize {
        self.keys.num_bits() / 8
    }

    fn is_summary(&self) -> bool {
        true
    }
}

impl RecentRows {
    /// Returns `false` only if the section has no row with `user_hash` and `timestamp`.
    pub fn may_contain(&self, user_hash: u64, timestamp: i64) -> bool {
        timestamp < self.first_time || self.keys.contains_hash(hash_key(user_hash, timestamp))
    }

    fn build(side: Side, first_time: i64) -> Result<Self> {
        let (entries, mut keys) = (Entries::read(side)?, Vec::new());
        for entry in (0..entries.count()).filter(|&entry| entries.get_time_range(entry).1 >= first_time) {
            let (hash, rows) = (entries.get_hash(entry), entries.read_rows(entry)?);
            let start = rows.timestamps.partition_point(rows.indexes.clone(), |time| time < first_time);
            keys.extend(rows.timestamps.iter_range(start..rows.indexes.end).map(|time| (hash, time)));
        }
        let key_count = keys.len().max(1);
        let filter = BloomFilter::with_num_bits(key_count * BITS_PER_ROW).seed(&0).expected_items(key_count);
        let mut recent_rows = Self { first_time, keys: filter };
        keys.into_iter().for_each(|(hash, time)| _ = recent_rows.keys.insert_hash(hash_key(hash, time)));
        Ok(recent_rows)
    }
}

fn hash_key(user_hash: u64, timestamp: i64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&timestamp.to_le_bytes(), user_hash)
}

/// Returns the filter of `side` for `search_count` searches from `earliest_time` on, unless it is not worth building yet.
pub(super) fn load_filter(side: Side<'_>, search_count: usize, earliest_time: i64) -> Result<Option<&RecentRows>> {
    let Side { view, block, section } = side;
    let state = section.run.recent_filters.0.lock().entry((block.index(), section.type_code())).or_default().clone();
    if !state.slot.is_loaded() {
        if state.search_count.fetch_add(search_count, Ordering::Relaxed) + search_count
            <= side.count_affordable_searches()
        {
            return Ok(None);
        }
        state.search_count.store(0, Ordering::Relaxed);
    }
    // The events seen so far are a sample, so later ones may be somewhat older.
    let margin = section.time_range().1.saturating_sub(earliest_time) / 4;
    let rows = section.run.get_or_compute(&state.slot, |run| {
        let block = run.read_block(block.index())?;
        let section = block.find_section(section.type_code()).expect("both readers read the same run");
        RecentRows::build(Side { view, block, section }, earliest_time.saturating_sub(margin))
    });
    rows.map(Some)
}
