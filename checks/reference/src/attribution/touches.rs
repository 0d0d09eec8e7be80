//! Finds the touches of a conversion without visiting them.
//!
//! The touches of a user are split by match value and priority. Each list is sorted by longest lookback and then in
//! event order, so the touches of one conversion are one contiguous range per distinct lookback.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use userseq_model::query::Attribution;
use userseq_model::{Timestamp, Value};

use crate::event::EventRef;
use crate::matcher::is_match;

/// Indexes into a [`TouchList`], as disjoint non-empty ranges.
#[derive(Default)]
pub struct TouchSet(Vec<Range<usize>>);

impl TouchSet {
    pub fn ranges(&self) -> &[Range<usize>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn into_touches(self) -> impl Iterator<Item = usize> {
        self.0.into_iter().flatten()
    }

    /// Returns the set without `touch`.
    pub fn remove_touch(&self, touch: usize) -> Self {
        self.remove_range(&(touch..touch + 1))
    }

    /// Returns the set without the touches of `other`.
    pub fn subtract(&self, other: &Self) -> Self {
        other.0.iter().fold(Self(self.0.clone()), |rest, range| rest.remove_range(range))
    }

    fn remove_range(&self, removed: &Range<usize>) -> Self {
        let parts = self
            .0
            .iter()
            .flat_map(|range| [range.start..range.end.min(removed.start), range.start.max(removed.end)..range.end]);
        Self(parts.filter(|range| !range.is_empty()).collect())
    }
}

/// Returns the value on which `event` is paired with other events; `None` if it is paired with none.
pub fn get_match_value(attribution: &Attribution, event: EventRef) -> Option<Value> {
    match &attribution.match_field {
        Some(field) => Some(event.get_value(field)).filter(|value| *value != Value::Null),
        None => Some(Value::Null),
    }
}

/// Returns the touches among `events` by match value, each in one list per priority, the highest first.
pub fn split_touches<'a>(attribution: &Attribution, events: &'a [EventRef<'a>]) -> BTreeMap<Value, Vec<TouchList<'a>>> {
    let mut touches_by_list: BTreeMap<_, Vec<(i64, usize)>> = BTreeMap::new();
    for (index, &event) in events.iter().enumerate() {
        for entry in attribution.touches.iter().filter(|entry| is_match(&entry.matcher, event)) {
            let Some(value) = get_match_value(attribution, event) else { continue };
            let touches = touches_by_list.entry((value, Reverse(entry.priority))).or_default();
            match touches.last_mut() {
                Some((lookback, last_index)) if *last_index == index => *lookback = entry.lookback.max(*lookback),
                _ => touches.push((entry.lookback, index)),
            }
        }
    }
    let mut lists: BTreeMap<Value, Vec<TouchList>> = BTreeMap::new();
    for ((value, _), touches) in touches_by_list {
        lists.entry(value).or_default().push(TouchList::new(events, touches));
    }
    lists
}

/// The events of a user that have one match value and match an entry of `touches` of one priority.
pub struct TouchList<'a> {
    events: &'a [EventRef<'a>],
    /// The longest lookback of each touch and its index in `events`, sorted.
    touches: Vec<(i64, usize)>,
    /// The distinct lookbacks.
    lookbacks: Vec<i64>,
}

impl<'a> TouchList<'a> {
    fn new(events: &'a [EventRef<'a>], mut touches: Vec<(i64, usize)>) -> Self {
        touches.sort_unstable();
        let mut lookbacks: Vec<i64> = touches.iter().map(|(lookback, _)| *lookback).collect();
        lookbacks.dedup();
        lookbacks.shrink_to_fit();
        Self { events, touches, lookbacks }
    }

    pub fn get_event_index(&self, touch: usize) -> usize {
        self.touches[touch].1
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
