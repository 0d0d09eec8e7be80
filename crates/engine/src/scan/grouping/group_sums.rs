//! The counters that one thread of a scan has produced, partitioned by the hash of their group.
//!
//! Adding a row only appends it, and a group may have many. Rows are summed when they are ranked or returned, one
//! partition at a time, so that the hash tables fit the cache and threads share nothing.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;

use super::local_key::{KeyReader, LocalKey, count_value_words};
use crate::control::get_heap_bytes;
use crate::group_table::{GroupTable, GroupTableBuilder};
use crate::memory::{get_or_insert_charged, reserve_charged};
use crate::scan::{IdTable, Plan, SharedIdTables};

const PARTITION_BITS: u32 = 6;
pub(crate) const PARTITION_COUNT: usize = 1 << PARTITION_BITS;
/// Rows are hashed in batches of this size, which share one lock of the dictionaries.
const PENDING_WORD_COUNT: usize = 4096;

/// A row is its length shifted left by one, with this bit; its hash; its period; its values; and its counters.
const WIDE_COUNTERS_BIT: u32 = 1;
const HASH: usize = 1;
const PERIOD: usize = 2;
const VALUES: usize = 3;

#[derive(Clone, Default)]
pub(crate) struct GroupSums {
    pending_words: Vec<u32>,
    /// By the high bits of the hash; empty before the first flush.
    partitions: Vec<Vec<u32>>,
    value_word_count: usize,
    pub row_count: usize,
    pub id_tables: Option<Arc<SharedIdTables>>,
    group_pairs: HashMap<[LocalKey; 2], i128>,
    pub totals: Vec<i128>,
    /// Whether the rows are good only for ranking the groups.
    pub has_only_sizes: bool,
}

/// Some counters of a group and period.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    words: &'a [u32],
    counter_offset: usize,
}

/// Returns the partitions that hold the groups with `hashes`.
pub(crate) fn find_partitions(hashes: &Range<u64>) -> Range<usize> {
    let width = 1 << (u32::BITS - PARTITION_BITS);
    (hashes.start / width) as usize..hashes.end.div_ceil(width) as usize
}

impl GroupSums {
    /// Adds the rows that `tables` will have once all threads have finished.
    pub fn add_id_tables(&mut self, tables: Arc<SharedIdTables>) {
        let own_tables = self.id_tables.get_or_insert_with(|| tables.clone());
        assert!(Arc::ptr_eq(own_tables, &tables), "an analysis has one set of tables by id");
    }

    /// Moves the row of the group with `ids` in `table`, if it has one, to these sums. `row` is a buffer.
    pub fn take_id_row(&mut self, plan: &Plan, table: &mut IdTable, ids: &[u32], row: &mut Vec<i128>) {
        let packed_ids = table.layout.pack_ids(|index| ids[index]) as usize;
        if table.read_row(packed_ids, row) {
            table.remove_row(packed_ids);
            let mut key = LocalKey::default();
            ids.iter().enumerate().for_each(|(index, id)| key.set_value(index, (*id).into()));
            self.add_row(plan, &key, 0, row);
        }
    }

    /// Adds `counters` to those of `key`, which is one of `group_count` groups that are being added.
    #[inline]
    pub fn add_row(&mut self, plan: &Plan, key: &LocalKey, group_count: usize, counters: &[i128]) {
        let (start, words) = (self.pending_words.len(), &mut self.pending_words);
        words.extend([0, 0, key.period]);
        key.write_values(plan, words);
        let is_wide = counters.iter().any(|counter| u32::try_from(*counter).is_err());
        if is_wide {
            words.extend(counters.iter().flat_map(|counter| [0, 32, 64, 96].map(|shift| (counter >> shift) as u32)));
        } else {
            words.extend(counters.iter().map(|counter| *counter as u32));
        }
        words[start] = ((words.len() - start) as u32) << 1 | if is_wide { WIDE_COUNTERS_BIT } else { 0 };
        self.row_count += 1;
        if words.len() >= PENDING_WORD_COUNT {
            self.flush_rows(plan, group_count);
        }
    }

    pub(super) fn add_pair(&mut self, keys: [LocalKey; 2], count: u64) {
        *get_or_insert_charged(&mut self.group_pairs, keys) += i128::from(count);
    }

    /// Must follow the last row.
    pub fn flush(&mut self, plan: &Plan) {
        self.flush_rows(plan, self.row_count);
    }

    #[inline(never)]
    fn flush_rows(&mut self, plan: &Plan, expected_row_count: usize) {
        let (words, reader) = (&mut self.pending_words, KeyReader::new(plan));
        if self.partitions.is_empty() && !words.is_empty() {
            let expected_len = words.len() * expected_row_count.max(self.row_count) / self.row_count / PARTITION_COUNT;
            self.partitions.resize(PARTITION_COUNT, Vec::new());
            self.partitions.iter_mut().for_each(|partition| reserve_charged(partition, expected_len * 9 / 8));
            self.value_word_count = count_value_words(plan);
        }
        iter_rows(words, self.value_word_count).for_each(|row| reader.prefetch_hashes(row.values()));
        let mut start = 0;
        while let Some(&header) = words.get(start) {
            words[start + HASH] = reader.hash_values(&words[start + VALUES..]);
            start += header as usize >> 1;
        }
        for row in iter_rows(words, self.value_word_count) {
            let partition = &mut self.partitions[(row.hash() >> (u32::BITS - PARTITION_BITS)) as usize];
            reserve_charged(partition, partition.len() + row.words.len());
            partition.extend_from_slice(row.words);
        }
        words.clear();
    }

    /// Returns words that are equal for two sums of one plan only if the sums are, unless they are too large for that.
    pub fn list_words(&self) -> Option<Vec<u32>> {
        let totals = self.totals.iter().flat_map(|total| [0, 32, 64, 96].map(|shift| (total >> shift) as u32));
        let is_small = self.partitions.is_empty() && self.id_tables.is_none() && self.group_pairs.is_empty();
        is_small
            .then(|| self.pending_words.iter().copied().chain([0, self.has_only_sizes.into()]).chain(totals).collect())
    }

    pub fn iter_partition(&self, index: usize) -> impl Iterator<Item = Row<'_>> {
        iter_rows(self.partitions.get(index).map_or(&[], Vec::as_slice), self.value_word_count)
    }

    pub fn build_pair_table(&self, plan: &Plan) -> GroupTable {
        let (mut builder, reader) = (GroupTableBuilder::with_capacity(self.group_pairs.len()), KeyReader::new(plan));
        for (keys, count) in &self.group_pairs {
            let encode_key = |key: &LocalKey, bytes: &mut Vec<u8>| {
                let mut words = Vec::new();
                key.write_values(plan, &mut words);
                reader.encode_key(&words, key.period, bytes);
            };
            builder.add_row(|bytes| keys.iter().for_each(|key| encode_key(key, bytes)), [*count]);
        }
        builder.build()
    }

    pub fn memory_bytes(&self) -> usize {
        self.partitions.iter().map(get_heap_bytes).sum()
    }
}

#[inline]
fn iter_rows(mut words: &[u32], value_word_count: usize) -> impl Iterator<Item = Row<'_>> {
    std::iter::from_fn(move || {
        let len = *words.first()? as usize >> 1;
        Some(Row { words: words.split_off(..len)?, counter_offset: VALUES + value_word_count })
    })
}

impl<'a> Row<'a> {
    /// Returns the [hash of the group](crate::group_key::hash_group).
    #[inline]
    pub fn hash(self) -> u32 {
        self.words[HASH]
    }

    #[inline]
    pub fn period(self) -> u32 {
        self.words[PERIOD]
    }

    /// Returns the period and the values.
    #[inline]
    pub fn key(self) -> &'a [u32] {
        &self.words[PERIOD..self.counter_offset]
    }

    /// Returns the words for a [`KeyReader`].
    #[inline]
    pub fn values(self) -> &'a [u32] {
        &self.words[VALUES..self.counter_offset]
    }

    #[inline]
    pub fn counter_count(self) -> usize {
        (self.words.len() - self.counter_offset) / if self.words[0] & WIDE_COUNTERS_BIT == 0 { 1 } else { 4 }
    }

    #[inline]
    pub fn get_counter(self, index: usize) -> i128 {
        let words = &self.words[self.counter_offset..];
        if self.words[0] & WIDE_COUNTERS_BIT == 0 {
            return words[index].into();
        }
        words[4 * index..][..4].iter().rev().fold(0, |counter, word| counter << u32::BITS | i128::from(*word))
    }
}
