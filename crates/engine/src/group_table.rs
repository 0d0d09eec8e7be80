//! The partial aggregate of every grouped analysis: integer counters by group and period.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use userseq_model::query::Field;
use userseq_model::{PropertyType, Value};

/// A breakdown value as it travels between nodes. It is ordered like the [`Value`] that it stands for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum GroupValue {
    Null,
    Number(i64),
    Text(String),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct GroupKey {
    pub values: Vec<GroupValue>,
    /// The ordinal of the calendar period, if the query has an interval.
    pub period: Option<i32>,
}

/// Rows of counters, whose meaning the analysis defines.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupTable {
    rows: BTreeMap<GroupKey, Vec<i128>>,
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

impl FromIterator<(GroupKey, Vec<i128>)> for GroupTable {
    /// Collects rows with distinct keys.
    fn from_iter<I: IntoIterator<Item = (GroupKey, Vec<i128>)>>(rows: I) -> Self {
        Self { rows: rows.into_iter().collect() }
    }
}

impl GroupTable {
    pub fn merge(&mut self, other: Self) {
        for (key, addends) in other.rows {
            self.rows.entry(key).and_modify(|counters| add_counters(counters, &addends)).or_insert(addends);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&GroupKey, &Vec<i128>)> {
        self.rows.iter()
    }

    /// Adds the row of `counter_count` zeros that a query without groups or periods returns when nothing matches.
    pub fn ensure_total_row(&mut self, counter_count: usize) {
        self.rows.entry(GroupKey::default()).or_insert_with(|| vec![0; counter_count]);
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
        let rows: Vec<_> = self.rows.iter().filter_map(|(key, row)| Some((key, row, get_size(row)?))).collect();
        let mut groups: Vec<_> = rows.chunk_by(|left, right| left.0.values == right.0.values).collect();
        groups.sort_by_cached_key(|rows| Reverse(rows.iter().map(|(_, _, size)| size).sum::<i128>()));
        let ranked_rows = groups.iter().take(limit).copied().flatten().map(|(key, counters, _)| RankedRow {
            group: key.values.iter().zip(breakdown).map(|(value, field)| value.to_value(field.property_type)).collect(),
            period: key.period,
            counters,
        });
        (ranked_rows.collect(), groups.len() > limit)
    }
}

impl GroupValue {
    pub fn to_value(&self, property_type: PropertyType) -> Value {
        match (self, property_type) {
            (Self::Null, _) => Value::Null,
            (Self::Text(text), _) => Value::String(text.clone()),
            (Self::Number(number), PropertyType::Boolean) => Value::Boolean(*number != 0),
            (Self::Number(number), PropertyType::Decimal) => Value::Decimal(*number),
            (Self::Number(number), _) => Value::Integer(*number),
        }
    }
}
