//! Which events of a dataset have which [`IdentityPrecision`].

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Amount, EventBatch, Id, IdentityPrecision, MICROS_PER_DAY, PropertyColumn, PropertyType, Schema, Timestamp,
};

/// Every run stores the ranges of its dataset, so their number is limited.
const MAX_TYPE_COUNT: usize = 32;
const MAX_RANGES_PER_TYPE: usize = 16;
/// The key of the ranges that apply to every event type.
const ANY_TYPE: u32 = 0;

/// Covers the event types and the timestamps of the rows that a release before 0.4.0 may have rounded or numbered by
/// their rounded values: those that have a decimal and no `event_id`. It may cover more.
///
/// Each list has sorted, disjoint, inclusive ranges. Its key is the hash of an event type, which outlives a purge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundedRanges(BTreeMap<u32, Vec<(Timestamp, Timestamp)>>);

impl RoundedRanges {
    /// Returns ranges that cover every event.
    pub fn create_unbounded() -> Self {
        Self([(ANY_TYPE, vec![(Timestamp::MIN, Timestamp::MAX)])].into())
    }

    /// Returns whether no event is covered.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the key of `event_type`. It is part of the storage format.
    pub fn hash_type(event_type: &str) -> u32 {
        Id::Text(event_type).hash_user() as u32
    }

    /// Returns whether the events of `type_hash` in the inclusive `range` are covered.
    pub fn contains(&self, type_hash: u32, range: (Timestamp, Timestamp)) -> bool {
        self.find_range(type_hash, range).is_some()
    }

    /// Returns a range that covers the events of `type_hash` from `first` through `last`.
    pub fn find_range(&self, type_hash: u32, (first, last): (Timestamp, Timestamp)) -> Option<(Timestamp, Timestamp)> {
        let ranges = [type_hash, ANY_TYPE].into_iter().filter_map(|key| self.0.get(&key)).flatten();
        ranges.copied().find(|range| range.0 <= first && last <= range.1)
    }

    /// Returns whether every event of `other` is covered.
    pub fn covers(&self, other: &Self) -> bool {
        other.iter_ranges().all(|(type_hash, range)| self.contains(type_hash, range))
    }

    /// Covers the events of `type_hash` in `range`.
    pub fn add_range(&mut self, type_hash: u32, range: (Timestamp, Timestamp)) {
        if range.0 > range.1 || self.contains(type_hash, range) {
            return;
        }
        let type_count = self.0.len() - usize::from(self.0.contains_key(&ANY_TYPE));
        let has_capacity = type_count < MAX_TYPE_COUNT || self.0.contains_key(&type_hash);
        let ranges = self.0.entry(if has_capacity { type_hash } else { ANY_TYPE }).or_default();
        ranges.insert(ranges.partition_point(|other| *other < range), range);
        loop {
            let gaps = ranges.windows(2).map(|pair| pair[1].0.saturating_sub(pair[0].1)).zip(0..);
            match gaps.min() {
                Some((gap, index)) if gap <= MICROS_PER_DAY || ranges.len() > MAX_RANGES_PER_TYPE => {
                    let (_, last) = ranges.remove(index + 1);
                    ranges[index].1 = ranges[index].1.max(last);
                }
                _ => return,
            }
        }
    }

    /// Covers every event of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.iter_ranges().for_each(|(type_hash, range)| self.add_range(type_hash, range));
    }

    /// Covers the rows of `batch` that have no `event_id`, and a value in a `decimal` property of `schema`.
    pub fn add_batch(&mut self, batch: &EventBatch, schema: &Schema) {
        let is_decimal = |name: &str| matches!(schema.find_property(name), Some((_, PropertyType::Decimal)));
        let columns = Vec::from_iter(batch.properties.iter().filter(|(name, _)| is_decimal(name)));
        for row in (0..batch.len()).filter(|&row| matches!(batch.event_ids.get(row), Id::Generated(_))) {
            if columns.iter().any(|(_, column)| column.get(row).to_amount().is_some()) {
                let type_hash = Self::hash_type(batch.event_types.get(row).unwrap_or_default());
                self.add_range(type_hash, (batch.timestamps[row], batch.timestamps[row]));
            }
        }
    }

    /// Counts the covered rows of `batch` that have no `event_id`, and a value with more than six places.
    pub fn count_rounded_rows(&self, batch: &EventBatch) -> usize {
        let has_seventh_place = |amount: Amount| amount.0 % Amount::from_millionths(1).0 != 0;
        let is_rounded = |&row: &usize| {
            let type_hash = Self::hash_type(batch.event_types.get(row).unwrap_or_default());
            matches!(batch.event_ids.get(row), Id::Generated(_))
                && self.contains(type_hash, (batch.timestamps[row], batch.timestamps[row]))
                && batch.properties.iter().any(|(_, column)| column.get(row).to_amount().is_some_and(has_seventh_place))
        };
        (0..batch.len()).filter(is_rounded).count()
    }

    fn iter_ranges(&self) -> impl Iterator<Item = (u32, (Timestamp, Timestamp))> {
        self.0.iter().flat_map(|(type_hash, ranges)| ranges.iter().map(|range| (*type_hash, *range)))
    }
}

/// The precision of each event of a dataset. The events that one identity can have share a type and a timestamp, and
/// so a precision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PrecisionMap {
    /// One for all events. A dataset is rounded only until its [`RoundedRanges`] are known.
    Uniform(IdentityPrecision),
    /// Rounded within these ranges, and exact elsewhere.
    Partial(Arc<RoundedRanges>),
}

impl PrecisionMap {
    /// Returns the precision of the events of `event_type` at `timestamp`.
    #[inline]
    pub fn get_precision(&self, event_type: &str, timestamp: Timestamp) -> IdentityPrecision {
        match self {
            Self::Uniform(precision) => *precision,
            Self::Partial(ranges) if ranges.contains(RoundedRanges::hash_type(event_type), (timestamp, timestamp)) => {
                IdentityPrecision::Rounded
            }
            Self::Partial(_) => IdentityPrecision::Exact,
        }
    }

    /// Like [`Self::get_precision`], for `row` of `batch`.
    #[inline]
    pub fn get_row_precision(&self, batch: &EventBatch, row: usize) -> IdentityPrecision {
        match self {
            Self::Uniform(precision) => *precision,
            Self::Partial(_) => {
                self.get_precision(batch.event_types.get(row).unwrap_or_default(), batch.timestamps[row])
            }
        }
    }

    /// Returns whether this is the map of a dataset or a run from before its [`RoundedRanges`] were known.
    pub fn is_provisional(&self) -> bool {
        *self == Self::Uniform(IdentityPrecision::Rounded)
    }

    /// Returns whether `batches` must wait for the [`RoundedRanges`], since their identities may depend on them.
    pub fn needs_ranges(&self, batches: &[EventBatch]) -> bool {
        fn has_extension(column: &PropertyColumn) -> bool {
            match column {
                PropertyColumn::Decimal(numbers) => numbers.extensions.iter().any(|extension| *extension != 0),
                PropertyColumn::Sparse(sparse) => has_extension(&sparse.values),
                _ => false,
            }
        }
        let depends_on_precision = |batch: &EventBatch| {
            batch.properties.iter().any(|(_, column)| has_extension(column))
                && (0..batch.len()).any(|row| matches!(batch.event_ids.get(row), Id::Generated(_)))
        };
        self.is_provisional() && batches.iter().any(depends_on_precision)
    }
}

impl Default for PrecisionMap {
    fn default() -> Self {
        Self::Uniform(IdentityPrecision::default())
    }
}

impl From<IdentityPrecision> for PrecisionMap {
    fn from(precision: IdentityPrecision) -> Self {
        Self::Uniform(precision)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_cover_every_added_event_within_their_limits() {
        let list_events =
            || (0..20_000_i64).map(|index| ((index % 50) as u32, index * 7_919 % 10_007 * MICROS_PER_DAY));
        let mut ranges = RoundedRanges::default();
        list_events().for_each(|(type_hash, time)| ranges.add_range(type_hash, (time, time)));
        assert!(list_events().all(|(type_hash, time)| ranges.contains(type_hash, (time, time))));
        assert!(ranges.iter_ranges().count() <= (MAX_TYPE_COUNT + 1) * MAX_RANGES_PER_TYPE);
        let mut copy = RoundedRanges::default();
        copy.merge(&ranges);
        assert!(copy.covers(&ranges));
    }

    #[test]
    fn an_event_of_a_wrong_clock_does_not_cover_the_time_before_it() {
        let mut ranges = RoundedRanges::default();
        for day in [30_000].into_iter().chain((0..400).step_by(2)) {
            ranges.add_range(RoundedRanges::hash_type("bid"), (day * MICROS_PER_DAY, day * MICROS_PER_DAY));
        }
        let map = PrecisionMap::Partial(ranges.into());
        let is_exact = |(event_type, time)| map.get_precision(event_type, time) == IdentityPrecision::Exact;
        let [last, outlier] = [398, 30_000].map(|day| day * MICROS_PER_DAY);
        let events = [("bid", last), ("bid", last + 1), ("bid", outlier), ("click", last)];
        assert_eq!(events.map(is_exact), [false, true, false, true]);
    }
}
