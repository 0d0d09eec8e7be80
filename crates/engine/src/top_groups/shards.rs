//! Bounds the partial aggregates of a query that needs all of very many groups.
//!
//! A table that outgrows its budget becomes a sample of its groups, chosen by their hashes. The merged sample estimates
//! the size of the whole table. The coordinator then asks for it in *shards* of the hash space, each within the budget.
//! A shard has the complete counts of its groups, so all but its top groups can be dropped.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use userseq_model::{QueryResult, Value};

use crate::group_key::{GroupValue, encode_value, hash_group, split_key};
use crate::group_table::GroupTable;

/// A sample is this many times smaller than the budget.
const SAMPLE_DIVISOR: usize = 64;
/// Bounds the rounds of a query. With the default budget, it is reached at about a billion groups.
const MAX_SHARD_COUNT: u32 = 4096;

/// Which groups a table holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sampling {
    field_count: u8,
    max_byte_count: usize,
    /// The table has the groups whose hashes start with this many zero bits.
    zero_bits: u8,
}

/// One of `count` equal parts of the groups.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct GroupShard {
    pub index: u32,
    pub count: u32,
}

impl Sampling {
    /// Returns the sampling of a table that is complete as long as it has at most `max_byte_count` bytes.
    pub fn new(field_count: usize, max_byte_count: usize) -> Self {
        Self { field_count: field_count as u8, max_byte_count, zero_bits: 0 }
    }

    pub fn is_complete(&self) -> bool {
        self.zero_bits == 0
    }

    /// Returns the hashes of the groups to put in a table, for all groups to take about `byte_count` bytes.
    pub fn narrow_to_fit(&mut self, byte_count: usize) -> Range<u64> {
        if byte_count > self.max_byte_count {
            let divisor = byte_count.saturating_mul(SAMPLE_DIVISOR) / self.max_byte_count.max(1);
            self.zero_bits = divisor.ilog2().min(u32::BITS) as u8;
        }
        0..1 << (u32::BITS - u32::from(self.zero_bits))
    }

    /// Unless `table` is complete and fits, replaces it by the largest sample that fits and is no larger than this one.
    pub fn shrink_table(&mut self, table: &mut GroupTable) {
        if self.zero_bits == 0 && table.byte_count() <= self.max_byte_count {
            return;
        }
        let count_zeros = |(key, _)| hash_group(key, self.field_count.into()).leading_zeros() as u8;
        let (zero_counts, mut row_counts) =
            (Vec::from_iter(table.iter().map(count_zeros)), [0; u32::BITS as usize + 1]);
        zero_counts.iter().for_each(|zero_count| row_counts[usize::from(*zero_count)] += 1);
        let row_bytes = table.byte_count().checked_div(table.row_count()).unwrap_or(1);
        let max_row_count = self.max_byte_count / SAMPLE_DIVISOR / row_bytes;
        let fits = |bits: &u8| row_counts[usize::from(*bits)..].iter().sum::<usize>() <= max_row_count;
        self.zero_bits = (self.zero_bits.max(1)..u32::BITS as u8).find(fits).unwrap_or(u32::BITS as u8);
        *table = table.filter_rows(|row, _, _| zero_counts[row] >= self.zero_bits);
    }

    /// Restores the invariant of `table`, into which a table with the sampling `other` was just merged.
    pub fn merge(&mut self, other: Self, table: &mut GroupTable) {
        self.zero_bits = self.zero_bits.max(other.zero_bits);
        self.shrink_table(table);
    }

    /// Returns the number of shards to ask for, or `None` if `table` is complete.
    pub fn count_shards(&self, table: &GroupTable) -> Option<u32> {
        let byte_count = table.byte_count() as f64 * f64::from(self.zero_bits).exp2();
        (self.zero_bits > 0)
            .then(|| ((byte_count / self.max_byte_count as f64).ceil() as u32).clamp(2, MAX_SHARD_COUNT))
    }
}

impl GroupShard {
    pub fn get_hashes(self) -> Range<u64> {
        let [start, end] = [0, 1].map(|offset| ((u64::from(self.index) + offset) << u32::BITS) / u64::from(self.count));
        start..end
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
        _ => unreachable!("only a query with a breakdown is sharded"),
    };
    table.filter_rows(|_, key, _| keys.contains(split_key(key, field_count).0))
}

fn encode_group(values: &[Value]) -> Vec<u8> {
    let mut key = Vec::new();
    values.iter().for_each(|value| encode_value(GroupValue::from(value), &mut key));
    key
}
