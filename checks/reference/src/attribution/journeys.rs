//! Conversions with their touches, and how the touches change from one conversion to the next.

use super::touches::TouchSet;

/// A conversion that has touches.
pub struct Journey {
    pub touches: TouchSet,
    /// One conversion and its value.
    pub credit: [i128; 2],
}

/// Turns the touches of each journey into those of the next, beginning with none. Yields the index of the journey,
/// a touch, and 1 if it is added or -1 if it is removed. Lookback windows only move forward, so a touch changes a
/// bounded number of times.
pub fn iter_touch_changes(journeys: &[Journey]) -> impl Iterator<Item = (usize, usize, i128)> {
    (0..journeys.len()).flat_map(|index| {
        let (current, empty) = (&journeys[index].touches, TouchSet::default());
        let previous = journeys[..index].last().map_or(&empty, |journey| &journey.touches);
        let removed = previous.subtract(current).into_touches().map(move |touch| (index, touch, -1));
        removed.chain(current.subtract(previous).into_touches().map(move |touch| (index, touch, 1)))
    })
}
