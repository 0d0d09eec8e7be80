//! A set of times of bounded size.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

const MAX_INTERVAL_COUNT: usize = 32;

/// Sorted intervals that do not touch. Beyond [`MAX_INTERVAL_COUNT`], the two nearest are joined, so the set only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(Timestamp, Timestamp)>", into = "Vec<(Timestamp, Timestamp)>")]
pub(crate) struct TimeIntervals(Vec<Range<Timestamp>>);

impl TimeIntervals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_end(&self) -> Option<Timestamp> {
        self.0.last().map(|interval| interval.end)
    }

    pub fn insert(&mut self, mut range: Range<Timestamp>) {
        let start_index = self.0.partition_point(|interval| interval.end < range.start);
        let end_index = self.0.partition_point(|interval| interval.start <= range.end);
        for interval in self.0.drain(start_index..end_index) {
            range = range.start.min(interval.start)..range.end.max(interval.end);
        }
        self.0.insert(start_index, range);
        if self.0.len() > MAX_INTERVAL_COUNT
            && let Some(index) =
                (1..self.0.len()).min_by_key(|&index| self.0[index].start.abs_diff(self.0[index - 1].end))
        {
            self.0[index - 1].end = self.0.remove(index).end;
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|interval| self.insert(interval.clone()));
    }

    pub fn remove(&mut self, range: &Range<Timestamp>) {
        let split =
            |&Range { start, end }: &Range<Timestamp>| [(start, end.min(range.start)), (start.max(range.end), end)];
        *self = Vec::from_iter(self.0.iter().flat_map(split)).into();
    }

    /// Returns the set with its bounds rounded outwards to multiples of `resolution`.
    pub fn round_outwards(&self, resolution: i64) -> Self {
        let round = |&Range { start, end }: &Range<Timestamp>| {
            (start - start.rem_euclid(resolution), end + (-end).rem_euclid(resolution))
        };
        Vec::from_iter(self.0.iter().map(round)).into()
    }

    /// Removes the times that `other` lacks, and returns them.
    pub fn extract_difference(&mut self, other: &Self) -> Self {
        let mut difference = self.clone();
        other.0.iter().for_each(|interval| difference.remove(interval));
        let intersect =
            |left: &Range<Timestamp>, right: &Range<Timestamp>| (left.start.max(right.start), left.end.min(right.end));
        let pairs = self.0.iter().flat_map(|left| other.0.iter().map(move |right| intersect(left, right)));
        *self = Vec::from_iter(pairs).into();
        difference
    }

    #[inline]
    pub fn contains(&self, range: &Range<Timestamp>) -> bool {
        let index = self.0.partition_point(|interval| interval.end < range.end);
        self.0.get(index).is_some_and(|interval| interval.start <= range.start)
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|interval| self.contains(interval))
    }

    /// Returns the first interval that is less than `distance` from one of `other`, or overlaps it.
    pub fn find_nearby_interval(&self, other: &Self, distance: i64) -> Option<Range<Timestamp>> {
        let is_nearby = |Range { start, end }: &&Range<Timestamp>| {
            other.0.iter().any(|it| it.start < end.saturating_add(distance) && start.saturating_sub(distance) < it.end)
        };
        self.0.iter().find(is_nearby).cloned()
    }
}

impl From<Vec<(Timestamp, Timestamp)>> for TimeIntervals {
    fn from(bounds: Vec<(Timestamp, Timestamp)>) -> Self {
        let mut intervals = Self::default();
        bounds.into_iter().filter(|(start, end)| start < end).for_each(|(start, end)| intervals.insert(start..end));
        intervals
    }
}

impl From<TimeIntervals> for Vec<(Timestamp, Timestamp)> {
    fn from(intervals: TimeIntervals) -> Self {
        intervals.0.into_iter().map(|interval| (interval.start, interval.end)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bounded_set_contains_every_inserted_interval() {
        let bounds =
            Vec::from_iter((0..1_000).map(|index| index * 7_919 % 1_009).map(|time| (time * time, time * time + 1)));
        let intervals = TimeIntervals::from(bounds.clone());
        assert_eq!(intervals.0.len(), MAX_INTERVAL_COUNT);
        assert!(bounds.iter().all(|&(start, end)| intervals.contains(&(start..end))));
        assert!(!intervals.contains(&(1_008 * 1_008 - 1..1_008 * 1_008)));
    }

    #[test]
    fn a_removal_splits_an_interval() {
        let mut intervals = TimeIntervals::from(vec![(0, 4), (20, 30), (4, 10)]);
        intervals.remove(&(3..5));
        assert_eq!(intervals.0, [0..3, 5..10, 20..30]);
        let other = TimeIntervals::from(vec![(14, 17)]);
        assert_eq!(
            [3, 4, 5].map(|distance| intervals.find_nearby_interval(&other, distance)),
            [None, Some(20..30), Some(5..10)]
        );
    }
}
