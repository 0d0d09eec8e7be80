//! The partial aggregate of every grouped analysis: integer counters by group and period.

#[cfg(test)]
mod tests;
mod wire;

use std::cmp::{Ordering, Reverse};
use std::ops::Range;

use userseq_model::Value;
use userseq_model::query::Field;

use crate::group_key::{decode_key, split_key};
use crate::memory::{charge_growth, reserve_charged, write_charged};
use crate::scan::simd::prefetch_address;

/// Up to this many rows are sorted by comparing their whole keys.
const MAX_COMPARISON_SORT_LEN: usize = 4;
/// A [`RankedRow`] and the row of any result that is made of it, without their lists.
const RESULT_ROW_BYTES: usize = 256;
const TYPICAL_KEY_BYTES: usize = 32;
/// How many rows ahead their keys and counters are prefetched while they are copied in sorted order.
const PREFETCH_DISTANCE: usize = 12;

/// Rows of counters, sorted by their [encoded keys](crate::group_key). The analysis defines what the counters mean.
/// Rows share three buffers, so that a node merges a reply in one pass and with no allocation per row.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct GroupTable {
    ends: Vec<Offsets>,
    keys: Vec<u8>,
    counters: Vec<i128>,
}

/// A boundary between two rows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Offsets {
    key: usize,
    counter: usize,
}

/// Collects the rows of a [`GroupTable`], with distinct keys and in any order.
#[derive(Default)]
pub(crate) struct GroupTableBuilder<C> {
    keys: Vec<u8>,
    rows: Vec<UnsortedRow<C>>,
}

struct UnsortedRow<C> {
    key: Range<usize>,
    counters: C,
}

/// A row of a [`GroupTable`] that is part of the result.
pub(crate) struct RankedRow<'a> {
    pub group: Vec<Value>,
    pub period: Option<i32>,
    pub counters: &'a [i128],
}

/// Adds `addends` to `counters`, which grow as needed.
pub(crate) fn add_counters(counters: &mut Vec<i128>, addends: &[i128]) {
    counters.resize(counters.len().max(addends.len()), 0);
    add_in_place(counters, addends);
}

/// Adds `addends` to the first of `counters`. Wrapping keeps the sum independent of the order of additions.
#[inline]
pub(crate) fn add_in_place(counters: &mut [i128], addends: &[i128]) {
    let pairs = counters[..addends.len()].iter_mut().zip(addends);
    pairs.for_each(|(counter, addend)| *counter = counter.wrapping_add(*addend));
}

impl<K: AsRef<[u8]>, C: AsRef<[i128]>> FromIterator<(K, C)> for GroupTable {
    /// Collects rows with distinct keys, in any order.
    fn from_iter<I: IntoIterator<Item = (K, C)>>(rows: I) -> Self {
        let mut builder = GroupTableBuilder::with_capacity(0);
        for (key, counters) in rows {
            builder.add_row(|bytes| bytes.extend_from_slice(key.as_ref()), counters);
        }
        builder.build()
    }
}

impl<C: AsRef<[i128]>> GroupTableBuilder<C> {
    /// Creates a builder with room for `row_count` rows.
    pub fn with_capacity(row_count: usize) -> Self {
        let (mut keys, mut rows) = Default::default();
        reserve_charged(&mut rows, row_count);
        reserve_charged(&mut keys, row_count * TYPICAL_KEY_BYTES);
        Self { keys, rows }
    }

    /// Adds a row whose key is the bytes that `write_key` appends.
    #[inline]
    pub fn add_row(&mut self, write_key: impl FnOnce(&mut Vec<u8>), counters: C) {
        let key_start = self.keys.len();
        write_charged(&mut self.keys, write_key);
        self.rows.push(UnsortedRow { key: key_start..self.keys.len(), counters });
    }

    /// Sorts the rows by eight bytes of their keys at a time, so that most comparisons are of integers.
    pub fn build(self) -> GroupTable {
        let get_key = |row: usize| &self.keys[self.rows[row].key.clone()];
        let mut order: Vec<(u64, usize)> = (0..self.rows.len()).map(|row| (0, row)).collect();
        let mut unsorted_ranges = vec![(0..order.len(), 0)];
        while let Some((range, offset)) = unsorted_ranges.pop() {
            let (mut start, entries) = (range.start, &mut order[range]);
            if entries.len() <= MAX_COMPARISON_SORT_LEN || entries.iter().any(|entry| get_key(entry.1).len() < offset) {
                entries.sort_unstable_by_key(|(_, row)| get_key(*row));
                continue;
            }
            entries.iter_mut().for_each(|(word, row)| *word = read_word(&get_key(*row)[offset..]));
            entries.sort_unstable_by_key(|(word, _)| *word);
            for ties in entries.chunk_by(|left, right| left.0 == right.0) {
                if ties.len() > 1 {
                    unsorted_ranges.push((start..start + ties.len(), offset + size_of::<u64>()));
                }
                start += ties.len();
            }
        }
        let mut table = GroupTable::default();
        reserve_charged(&mut table.ends, self.rows.len());
        reserve_charged(&mut table.keys, self.keys.len());
        reserve_charged(&mut table.counters, self.rows.iter().map(|row| row.counters.as_ref().len()).sum());
        for (index, &(_, row)) in order.iter().enumerate() {
            let get_later_row = |distance: usize| &self.rows[order.get(index + distance).map_or(row, |entry| entry.1)];
            prefetch_address(std::ptr::from_ref(get_later_row(2 * PREFETCH_DISTANCE)).cast());
            let UnsortedRow { key, counters } = get_later_row(PREFETCH_DISTANCE);
            prefetch_address(self.keys[key.start..].as_ptr());
            prefetch_address(counters.as_ref().as_ptr().cast());
            table.push_row(get_key(row), self.rows[row].counters.as_ref());
        }
        table
    }
}

/// Returns the first eight of `bytes`, padded with zeros, as a number that compares like them.
#[inline]
fn read_word(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(word) => u64::from_be_bytes(*word),
        None => bytes.iter().rev().fold(0, |word, byte| word >> 8 | u64::from(*byte) << 56),
    }
}

impl GroupTable {
    /// Collects rows whose keys ascend.
    pub fn from_sorted_rows<'a>(rows: impl Iterator<Item = (&'a [u8], impl AsRef<[i128]>)>) -> Self {
        let mut table = Self::default();
        rows.for_each(|(key, counters)| table.push_row(key, counters.as_ref()));
        table
    }

    fn with_capacity_of(tables: &[&Self]) -> Self {
        Self {
            ends: Vec::with_capacity(tables.iter().map(|table| table.ends.len()).sum()),
            keys: Vec::with_capacity(tables.iter().map(|table| table.keys.len()).sum()),
            counters: Vec::with_capacity(tables.iter().map(|table| table.counters.len()).sum()),
        }
    }

    pub fn row_count(&self) -> usize {
        self.ends.len()
    }

    /// Returns the size of the rows in memory.
    pub fn byte_count(&self) -> usize {
        size_of_val(&self.ends[..]) + self.keys.len() + size_of_val(&self.counters[..])
    }

    #[inline]
    fn get_start(&self, row: usize) -> Offsets {
        row.checked_sub(1).map_or_else(Offsets::default, |previous_row| self.ends[previous_row])
    }

    #[inline]
    fn get_key(&self, row: usize) -> &[u8] {
        &self.keys[self.get_start(row).key..self.ends[row].key]
    }

    #[inline]
    fn get_counters(&self, row: usize) -> &[i128] {
        &self.counters[self.get_start(row).counter..self.ends[row].counter]
    }

    #[inline]
    fn push_row(&mut self, key: &[u8], counters: &[i128]) {
        self.keys.extend_from_slice(key);
        self.counters.extend_from_slice(counters);
        self.ends.push(Offsets { key: self.keys.len(), counter: self.counters.len() });
    }

    #[inline]
    fn copy_rows(&mut self, source: &Self, rows: Range<usize>) {
        let (start, end, target) =
            (source.get_start(rows.start), source.get_start(rows.end), self.get_start(self.row_count()));
        self.keys.extend_from_slice(&source.keys[start.key..end.key]);
        self.counters.extend_from_slice(&source.counters[start.counter..end.counter]);
        self.ends.extend(source.ends[rows].iter().map(|end| Offsets {
            key: end.key - start.key + target.key,
            counter: end.counter - start.counter + target.counter,
        }));
    }

    /// Iterates over the key and the counters of each row.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[i128])> {
        (0..self.row_count()).map(|row| (self.get_key(row), self.get_counters(row)))
    }

    /// Returns the rows for whose index, key and counters `is_kept` is true.
    pub fn filter_rows(&self, mut is_kept: impl FnMut(usize, &[u8], &[i128]) -> bool) -> Self {
        let rows = self.iter().enumerate().filter(|(row, (key, counters))| is_kept(*row, key, counters));
        Self::from_sorted_rows(rows.map(|(_, row)| row))
    }

    /// Adds the rows of `other`. The larger table usually has most keys already, so its counters change in place.
    pub fn merge(&mut self, mut other: Self) {
        if self.ends == other.ends && self.keys == other.keys {
            return add_in_place(&mut self.counters, &other.counters);
        }
        if self.row_count() < other.row_count() {
            std::mem::swap(self, &mut other);
        }
        // Each row of `other` that is new or has more counters, and the own rows, none or one, that it replaces.
        let mut replacements: Vec<(usize, Range<usize>)> = Vec::new();
        let mut row = 0;
        for (other_row, (key, addends)) in other.iter().enumerate() {
            let mut order = Ordering::Less;
            while order.is_lt() && row < self.row_count() {
                order = self.get_key(row).cmp(key);
                row += usize::from(order.is_le());
            }
            if order.is_eq() && self.get_counters(row - 1).len() >= addends.len() {
                let start = self.get_start(row - 1).counter;
                add_in_place(&mut self.counters[start..], addends);
            } else {
                replacements.push((other_row, row - usize::from(order.is_eq())..row));
            }
        }
        if !replacements.is_empty() {
            *self = self.replace_rows(&other, replacements);
        }
    }

    fn replace_rows(&self, other: &Self, replacements: Vec<(usize, Range<usize>)>) -> Self {
        let (mut merged, mut next_row) = (Self::with_capacity_of(&[self, other]), 0);
        for (other_row, replaced_rows) in replacements {
            merged.copy_rows(self, next_row..replaced_rows.start);
            next_row = replaced_rows.end;
            let start = merged.counters.len();
            merged.push_row(other.get_key(other_row), other.get_counters(other_row));
            replaced_rows.for_each(|row| add_in_place(&mut merged.counters[start..], self.get_counters(row)));
        }
        merged.copy_rows(self, next_row..self.row_count());
        merged
    }

    /// Adds the row of `counter_count` zeros that a query without groups or periods returns when nothing matches.
    pub fn ensure_total_row(&mut self, counter_count: usize) {
        self.merge([([], vec![0; counter_count])].into_iter().collect());
    }

    /// Returns the rows of the `limit` largest groups, and whether there were more groups.
    ///
    /// `get_size` gives the size of a row, or `None` to omit it. The size of a group is the sum over its periods.
    /// The rows of the result are charged, but for their lists of numbers.
    pub fn rank_rows(
        &self,
        breakdown: &[Field],
        limit: usize,
        get_size: impl Fn(&[i128]) -> Option<i128>,
    ) -> (Vec<RankedRow<'_>>, bool) {
        let rows: Vec<_> =
            self.iter().filter_map(|(key, counters)| Some((key, counters, get_size(counters)?))).collect();
        let period_len = rows.first().map_or(0, |row| split_key(row.0, breakdown.len()).1.len());
        let is_same_group =
            |left: &[u8], right: &[u8]| left[..left.len() - period_len] == right[..right.len() - period_len];
        let groups: Vec<_> = rows.chunk_by(|left, right| is_same_group(left.0, right.0)).collect();
        let sizes = groups.iter().map(|rows| Reverse(rows.iter().map(|(_, _, size)| size).sum::<i128>()));
        let mut ranking: Vec<(_, usize)> = sizes.zip(0..).collect();
        if limit < ranking.len() {
            ranking.select_nth_unstable(limit);
            ranking.truncate(limit);
        }
        ranking.sort_unstable();
        let ranked_rows = ranking.iter().flat_map(|(_, index)| groups[*index]);
        let row_bytes = RESULT_ROW_BYTES + breakdown.len() * size_of::<Value>();
        charge_growth(ranked_rows.clone().map(|(key, ..)| row_bytes + key.len()).sum());
        let ranked_rows = ranked_rows.map(|(key, counters, _)| {
            let (group, period) = decode_key(key, breakdown);
            RankedRow { group, period, counters }
        });
        (ranked_rows.collect(), groups.len() > limit)
    }
}
