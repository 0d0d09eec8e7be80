//! Bounds the partial aggregates of a query with very many groups.
//!
//! A table that outgrows its budget becomes a sample of its groups, chosen by their hashes. The merged sample estimates
//! the size of the whole table. The coordinator then asks for it in *slices* of the hash space, each within the budget.
//! A slice has the complete counts of its groups, so all but its top groups can be dropped.

use serde::{Deserialize, Serialize};
use userseq_model::{QueryResult, Value};
use xxhash_rust::xxh3::xxh3_64;

use crate::group_key::{GroupValue, encode_value, split_key};
use crate::group_table::GroupTable;

/// A sample is this many times smaller than the budget.
const SAMPLE_DIVISOR: usize = 64;
/// Bounds the rounds of a query. With the default budget, it is reached at about a billion groups.
const MAX_SLICE_COUNT: u32 = 4096;

/// Which groups a table of the first round holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sampling {
    field_count: u8,
    max_byte_count: usize,
    /// The table has the groups whose hashes start with this many zero bits.
    zero_bits: u8,
}

/// One of `count` equal parts of the groups.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct GroupSlice {
    pub index: u32,
    pub count: u32,
}

/// Returns the hash of the group of each row, which is the same for all of its periods.
pub(crate) fn hash_groups(table: &GroupTable, field_count: usize) -> Vec<u32> {
    table.iter().map(|(key, _)| xxh3_64(split_key(key, field_count).0) as u32).collect()
}

impl Sampling {
    /// Returns the sampling of a table that is complete as long as it has at most `max_byte_count` bytes.
    pub fn new(field_count: usize, max_byte_count: usize) -> Self {
        Self { field_count: field_count as u8, max_byte_count, zero_bits: 0 }
    }

    pub fn is_exceeded_by(&self, table: &GroupTable) -> bool {
        table.byte_count() > self.max_byte_count
    }

    /// Returns the largest sample of `table` that fits and is no larger than the current one.
    pub fn draw_sample(&mut self, table: &GroupTable, hashes: &[u32]) -> GroupTable {
        let mut row_counts = [0; u32::BITS as usize + 1];
        hashes.iter().for_each(|hash| row_counts[hash.leading_zeros() as usize] += 1);
        let row_bytes = table.byte_count().checked_div(table.row_count()).unwrap_or(1);
        let max_row_count = self.max_byte_count / SAMPLE_DIVISOR / row_bytes;
        let fits = |bits: &u8| row_counts[usize::from(*bits)..].iter().sum::<usize>() <= max_row_count;
        self.zero_bits = (self.zero_bits.max(1)..u32::BITS as u8).find(fits).unwrap_or(u32::BITS as u8);
        table.filter_rows(|row, _, _| hashes[row].leading_zeros() >= self.zero_bits.into())
    }

    /// Restores the invariant of `table`, into which a table with the sampling `other` was just merged.
    pub fn merge(&mut self, other: Self, table: &mut GroupTable) {
        self.zero_bits = self.zero_bits.max(other.zero_bits);
        if self.zero_bits > 0 || self.is_exceeded_by(table) {
            *table = self.draw_sample(table, &hash_groups(table, self.field_count.into()));
        }
    }

    /// Returns the number of slices to ask for, or `None` if `table` is complete.
    pub fn count_slices(&self, table: &GroupTable) -> Option<u32> {
        let byte_count = table.byte_count() as f64 * f64::from(self.zero_bits).exp2();
        (self.zero_bits > 0)
            .then(|| ((byte_count / self.max_byte_count as f64).ceil() as u32).clamp(2, MAX_SLICE_COUNT))
    }
}

impl GroupSlice {
    pub fn select_rows(self, table: &GroupTable, hashes: &[u32]) -> GroupTable {
        table.filter_rows(|row, _, _| {
            (u64::from(hashes[row]) * u64::from(self.count)) >> u32::BITS == u64::from(self.index)
        })
    }
}

/// Returns all rows of the groups of `table` that are in `result`.
pub(crate) fn select_result_groups(table: &GroupTable, field_count: usize, result: &QueryResult) -> GroupTable {
    let keys: foldhash::HashSet<Vec<u8>> = match result {
        QueryResult::Count { rows, .. } => rows.iter().map(|row| encode_group(&row.group)).collect(),
        QueryResult::Funnel { rows, .. } => rows.iter().map(|row| encode_group(&row.group)).collect(),
        QueryResult::Retention { rows, .. } => rows.iter().map(|row| encode_group(&row.group)).collect(),
        QueryResult::Attribution { rows, .. } => rows.iter().map(|row| encode_group(&row.group)).collect(),
        QueryResult::Frequency { rows, .. } => rows.iter().map(|row| encode_group(&row.group)).collect(),
        _ => unreachable!("only a query with a breakdown is sliced"),
    };
    table.filter_rows(|_, key, _| keys.contains(split_key(key, field_count).0))
}

fn encode_group(values: &[Value]) -> Vec<u8> {
    let mut key = Vec::new();
    values.iter().for_each(|value| encode_value(GroupValue::from(value), &mut key));
    key
}
