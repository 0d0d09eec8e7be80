//! The touches of one priority, and how a conversion finds them.

use std::cmp::Reverse;
use std::ops::Range;

use userseq_model::Timestamp;
use userseq_model::query::{Attribution, AttributionModel, Touch};

use super::CONVERSION;
use crate::scan::{EventRef, ListedEvent, Series, User};

/// Returns the entries of `touches` in the order of their selections: by falling priority, then falling lookback.
pub(super) fn sort_touches(attribution: &Attribution) -> Vec<&Touch> {
    let mut touches: Vec<&Touch> = attribution.touches.iter().collect();
    touches.sort_by_key(|touch| Reverse((touch.priority, touch.lookback)));
    touches
}

#[derive(Clone, Copy)]
pub(super) struct Conversion {
    pub event: ListedEvent,
    /// No touch of this conversion is earlier. It never decreases from one conversion to the next.
    pub min_touch_time: Timestamp,
    /// The result of [`Totals::read_value`](super::credit::Totals::read_value).
    pub value: i128,
}

impl Conversion {
    #[inline]
    pub fn time(&self) -> Timestamp {
        self.event.time
    }

    /// Returns the times of the touches of a class with `lookback`.
    #[inline]
    pub fn get_window(&self, lookback: i64) -> Range<Timestamp> {
        self.min_touch_time.max(self.time() - lookback)..self.time() + 1
    }
}

/// The entries of `touches` that share a priority. Each is a *class*; an event that matches several belongs to the
/// one with the longest lookback.
#[derive(Clone)]
pub(super) struct Tier {
    pub first_selection: usize,
    /// Per class, longest first.
    pub lookbacks: Vec<i64>,
}

impl Tier {
    /// Returns the tiers, highest priority first.
    pub fn list(attribution: &Attribution) -> Vec<Self> {
        let mut next_selection = CONVERSION + 1;
        let build_tier = |touches: &[&Touch]| {
            next_selection += touches.len();
            Self {
                first_selection: next_selection - touches.len(),
                lookbacks: touches.iter().map(|touch| touch.lookback).collect(),
            }
        };
        sort_touches(attribution).chunk_by(|left, right| left.priority == right.priority).map(build_tier).collect()
    }
}

/// Conversions of one user, in event order, and the touches that can serve them.
#[derive(Clone, Copy)]
pub(super) struct ConversionBatch<'a> {
    pub conversions: &'a [Conversion],
    /// The series that the conversions were listed from.
    pub conversion_series: Series<'a>,
    pub tier: &'a Tier,
    /// Holds the touches.
    pub user: User<'a>,
}

impl<'a> ConversionBatch<'a> {
    #[inline]
    pub fn get_event(self, conversion: &Conversion) -> EventRef<'a> {
        conversion.event.resolve(self.conversion_series)
    }

    /// Returns the touches of the classes with the indexes `classes`.
    #[inline]
    pub fn get_touches(self, classes: Range<usize>) -> Series<'a> {
        self.user.get_union(self.tier.first_selection + classes.start..self.tier.first_selection + classes.end)
    }

    /// Iterates over the touches and the lookback of each class.
    #[inline]
    pub fn iter_classes(self) -> impl Iterator<Item = (Series<'a>, i64)> {
        self.tier
            .lookbacks
            .iter()
            .enumerate()
            .map(move |(class, lookback)| (self.get_touches(class..class + 1), *lookback))
    }

    /// Prepares for finding the first or last touch, as `model` says, of a conversion at `time`.
    #[inline]
    pub fn prefetch_touch(self, model: AttributionModel, time: Timestamp) {
        for (series, lookback) in self.iter_classes() {
            series.prefetch_search(if model == AttributionModel::FirstTouch { time - lookback } else { time });
        }
    }

    #[inline]
    pub fn find_first_touch(self, conversion: &Conversion) -> Option<EventRef<'a>> {
        let skipped = Some(&self.get_event(conversion));
        self.iter_classes().fold(None, |first: Option<EventRef>, (series, lookback)| {
            let times = conversion.get_window(lookback).start..first.map_or(conversion.time(), |first| first.time) + 1;
            first.into_iter().chain(series.find_first_except(times, skipped)).min_by(EventRef::compare)
        })
    }

    #[inline]
    pub fn find_last_touch(self, conversion: &Conversion) -> Option<EventRef<'a>> {
        let skipped = Some(&self.get_event(conversion));
        self.iter_classes().fold(None, |last: Option<EventRef>, (series, lookback)| {
            let window = conversion.get_window(lookback);
            let times = last.map_or(window.start, |last| last.time.max(window.start))..window.end;
            last.into_iter().chain(series.find_last_except(times, skipped)).max_by(EventRef::compare)
        })
    }
}
