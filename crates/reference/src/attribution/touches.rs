//! Finds the touches of a conversion without visiting them.
//!
//! The touches of a user are sorted by their longest lookback and then in event order. Those of one conversion are
//! then one contiguous range per distinct lookback.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_model::query::Attribution;

use crate::event::EventRef;
use crate::matcher::is_match;

/// Indexes into a [`TouchList`], as disjoint non-empty ranges.
pub struct TouchSet(Vec<Range<usize>>);

impl TouchSet {
    pub fn ranges(&self) -> &[Range<usize>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the set without `touch`.
    pub fn remove_touch(&self, touch: usize) -> Self {
        let parts =
            self.0.iter().flat_map(|range| [range.start..range.end.min(touch), range.start.max(touch + 1)..range.end]);
        Self(parts.filter(|range| !range.is_empty()).collect())
    }
}

/// The events of a user that match some entry of `touches`.
pub struct TouchList<'a> {
    events: &'a [EventRef<'a>],
    /// The longest lookback of each touch and its index in `events`, sorted.
    touches: Vec<(i64, usize)>,
    /// The distinct lookbacks.
    lookbacks: Vec<i64>,
}

impl<'a> TouchList<'a> {
    pub fn new(attribution: &Attribution, events: &'a [EventRef<'a>]) -> Self {
        let find_lookback = |event: EventRef| {
            attribution.touches.iter().filter(|touch| is_match(&touch.matcher, event)).map(|touch| touch.lookback).max()
        };
        let mut touches: Vec<(i64, usize)> =
            (0..events.len()).filter_map(|index| Some((find_lookback(events[index])?, index))).collect();
        touches.sort_unstable();
        let mut lookbacks: Vec<i64> = touches.iter().map(|(lookback, _)| *lookback).collect();
        lookbacks.dedup();
        Self { events, touches, lookbacks }
    }

    pub fn get_event(&self, touch: usize) -> EventRef<'a> {
        self.events[self.touches[touch].1]
    }

    pub fn list_timestamps(&self) -> Vec<Timestamp> {
        (0..self.touches.len()).map(|touch| self.get_event(touch).timestamp).collect()
    }

    /// Returns the touches of the event at `conversion_index`, only those later than `reset_at` if it is given.
    pub fn find_touches(&self, conversion_index: usize, reset_at: Option<Timestamp>) -> TouchSet {
        let converted_at = self.events[conversion_index].timestamp;
        let count_before = |lookback: i64, timestamp: Timestamp| {
            self.touches.partition_point(|touch| (touch.0, self.events[touch.1].timestamp) < (lookback, timestamp))
        };
        let ranges = self.lookbacks.iter().map(|&lookback| {
            let earliest = (converted_at - lookback).max(reset_at.map_or(Timestamp::MIN, |timestamp| timestamp + 1));
            count_before(lookback, earliest)..count_before(lookback, converted_at + 1)
        });
        let touch_set = TouchSet(ranges.filter(|range| !range.is_empty()).collect());
        // A conversion is not its own touch.
        match self.lookbacks.iter().find_map(|lookback| self.touches.binary_search(&(*lookback, conversion_index)).ok())
        {
            Some(own_touch) => touch_set.remove_touch(own_touch),
            None => touch_set,
        }
    }

    /// Returns the first touch in event order of the non-empty `touch_set`.
    pub fn find_first(&self, touch_set: &TouchSet) -> usize {
        let range_starts = touch_set.0.iter().map(|range| range.start);
        range_starts.min_by_key(|touch| self.touches[*touch].1).expect("touch_set is not empty")
    }

    /// Returns the last touch in event order of the non-empty `touch_set`.
    pub fn find_last(&self, touch_set: &TouchSet) -> usize {
        let range_ends = touch_set.0.iter().map(|range| range.end - 1);
        range_ends.max_by_key(|touch| self.touches[*touch].1).expect("touch_set is not empty")
    }
}
