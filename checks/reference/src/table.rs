//! The aggregate of every analysis: exact integer counters per group and period.

use std::cmp::Reverse;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use userseq_model::query::Interval;
use userseq_model::{Period, Query, Value};

use crate::calendar::Calendar;
use crate::event::EventRef;

/// Identifies a row of a result.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowKey {
    #[serde(with = "crate::tagged_values")]
    pub group: Vec<Value>,
    pub period: Option<Period>,
}

impl RowKey {
    /// Returns the row that `event` belongs to under the breakdown of `query` and `interval`.
    pub fn from_event(query: &Query, interval: Option<Interval>, event: EventRef) -> Self {
        let calendar = interval.map(|interval| Calendar { timezone: &query.timezone, interval });
        let period = calendar.map(|calendar| calendar.name_period(event.timestamp));
        Self { group: event.get_group(&query.breakdown), period }
    }
}

/// Rows of counters. The size of a group is the sum of the first counters of its rows.
#[derive(Default, Serialize, Deserialize)]
pub struct Table {
    rows: HashMap<RowKey, Vec<i128>>,
}

impl Table {
    /// Adds `increments` to the counters of the row `key`.
    pub fn add(&mut self, key: RowKey, increments: &[i128]) {
        let counters = self.rows.entry(key).or_insert_with(|| vec![0; increments.len()]);
        for (counter, increment) in counters.iter_mut().zip(increments) {
            *counter += increment;
        }
    }

    /// Adds the row of the group `[]`, which a query with neither breakdown nor interval returns even if it is empty.
    pub fn add_ungrouped_row(&mut self, query: &Query, interval: Option<Interval>, counter_count: usize) {
        if query.breakdown.is_empty() && interval.is_none() {
            self.add(RowKey::default(), &vec![0; counter_count]);
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (key, counters) in other.rows {
            self.add(key, &counters);
        }
    }

    /// Returns the rows in no particular order.
    pub fn into_rows(self) -> impl Iterator<Item = (RowKey, Vec<i128>)> {
        self.rows.into_iter()
    }

    /// Converts the rows of the `limit` largest groups with `build_row`, in result order. Also returns whether any
    /// group was left out.
    pub fn select_rows<Row>(self, limit: usize, build_row: impl Fn(RowKey, &[i128]) -> Row) -> (Vec<Row>, bool) {
        let mut rows: Vec<(RowKey, Vec<i128>)> = self.into_rows().collect();
        rows.sort_unstable();
        let mut groups: Vec<_> = rows.chunk_by(|(left, _), (right, _)| left.group == right.group).collect();
        // The sort is stable, so groups of one size stay ordered by value.
        groups.sort_by_cached_key(|rows| Reverse(rows.iter().map(|(_, counters)| counters[0]).sum::<i128>()));
        let selected_rows = groups.iter().take(limit).copied().flatten();
        (selected_rows.map(|(key, counters)| build_row(key.clone(), counters)).collect(), groups.len() > limit)
    }
}

/// Converts counters of users.
pub fn to_user_counts(counters: &[i128]) -> Vec<u64> {
    counters.iter().map(|counter| *counter as u64).collect()
}
