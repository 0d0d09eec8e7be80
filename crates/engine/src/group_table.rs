//! The partial aggregate of every grouped analysis: integer counters by group and period.

use std::cmp::{Ordering, Reverse};

use serde::{Deserialize, Serialize};
use userseq_model::Value;
use userseq_model::query::Field;

use crate::group_key::{decode_key, split_key};

/// Rows of counters, sorted by their [encoded keys](crate::group_key). The analysis defines what the counters mean.
/// Rows share three buffers, so that a node merges a reply in one pass and with no allocation per row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct GroupTable {
    /// Per row: the length of its key and the number of its counters.
    lengths: Vec<(usize, usize)>,
    keys: Vec<u8>,
    counters: Vec<i128>,
}

impl Serialize for GroupTable {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for GroupTable {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let table = Self::deserialize(deserializer)?;
        let remainders =
            table.lengths.iter().try_fold((table.keys.len(), table.counters.len()), |remainders, lengths| {
                remainders.0.checked_sub(lengths.0).zip(remainders.1.checked_sub(lengths.1))
            });
        (remainders == Some((0, 0)))
            .then_some(table)
            .ok_or_else(|| serde::de::Error::custom("row lengths do not match the table"))
    }
}

/// A row of a [`GroupTable`] that is part of the result.
pub(crate) struct RankedRow<'a> {
    pub group: Vec<Value>,
    pub period: Option<i32>,
    pub counters: &'a [i128],
}

/// Adds `addends` to `counters`, which grow as needed. Wrapping keeps the sum independent of the order of additions.
pub(crate) fn add_counters(counters: &mut Vec<i128>, addends: &[i128]) {
    counters.resize(counters.len().max(addends.len()), 0);
    counters.iter_mut().zip(addends).for_each(|(counter, addend)| *counter = counter.wrapping_add(*addend));
}

impl<K: AsRef<[u8]>, C: AsRef<[i128]>> FromIterator<(K, C)> for GroupTable {
    /// Collects rows with distinct keys, in any order.
    fn from_iter<I: IntoIterator<Item = (K, C)>>(rows: I) -> Self {
        let mut rows: Vec<(K, C)> = rows.into_iter().collect();
        rows.sort_unstable_by(|left, right| left.0.as_ref().cmp(right.0.as_ref()));
        let mut table = Self::default();
        rows.iter().for_each(|(key, counters)| table.push_row((key.as_ref(), counters.as_ref())));
        table
    }
}

impl GroupTable {
    #[inline]
    fn push_row(&mut self, (key, counters): (&[u8], &[i128])) {
        self.lengths.push((key.len(), counters.len()));
        self.keys.extend_from_slice(key);
        self.counters.extend_from_slice(counters);
    }

    /// Iterates over the key and the counters of each row.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[i128])> {
        let (mut keys, mut counters) = (&self.keys[..], &self.counters[..]);
        self.lengths.iter().map_while(move |(key_len, counter_count)| {
            keys.split_off(..*key_len).zip(counters.split_off(..*counter_count))
        })
    }

    pub fn merge(&mut self, other: Self) {
        if self.lengths.is_empty() {
            return *self = other;
        }
        let (own, mut sum) = (std::mem::take(self), Vec::new());
        let (mut left_rows, mut right_rows) = (own.iter().peekable(), other.iter().peekable());
        while let (Some(&left), Some(&right)) = (left_rows.peek(), right_rows.peek()) {
            let order = left.0.cmp(right.0);
            match order {
                Ordering::Less => self.push_row(left),
                Ordering::Greater => self.push_row(right),
                Ordering::Equal => {
                    left.1.clone_into(&mut sum);
                    add_counters(&mut sum, right.1);
                    self.push_row((left.0, &sum));
                }
            }
            left_rows.next_if(|_| order.is_le());
            right_rows.next_if(|_| order.is_ge());
        }
        left_rows.chain(right_rows).for_each(|row| self.push_row(row));
    }

    /// Adds the row of `counter_count` zeros that a query without groups or periods returns when nothing matches.
    pub fn ensure_total_row(&mut self, counter_count: usize) {
        self.merge([([], vec![0; counter_count])].into_iter().collect());
    }

    /// Returns the rows of the `limit` largest groups, and whether there were more groups.
    ///
    /// `get_size` gives the size of a row, or `None` to omit it. The size of a group is the sum over its periods.
    pub fn rank_rows(
        &self,
        breakdown: &[Field],
        limit: usize,
        get_size: impl Fn(&[i128]) -> Option<i128>,
    ) -> (Vec<RankedRow<'_>>, bool) {
        let rows: Vec<_> =
            self.iter().filter_map(|(key, counters)| Some((key, counters, get_size(counters)?))).collect();
        let get_group = |key| split_key(key, breakdown.len()).0;
        let mut groups: Vec<_> = rows.chunk_by(|left, right| get_group(left.0) == get_group(right.0)).collect();
        groups.sort_by_cached_key(|rows| Reverse(rows.iter().map(|(_, _, size)| size).sum::<i128>()));
        let ranked_rows = groups.iter().take(limit).copied().flatten().map(|(key, counters, _)| {
            let (group, period) = decode_key(key, breakdown);
            RankedRow { group, period, counters }
        });
        (ranked_rows.collect(), groups.len() > limit)
    }
}
