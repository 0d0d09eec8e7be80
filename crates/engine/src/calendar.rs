//! Calendar periods in a time zone. A period runs from the first instant of its first date to that of the next
//! period, and is identified on every node by its ordinal: its distance from a fixed period.

use std::ops::{Range, RangeInclusive};

use jiff::ToSpan;
use jiff::civil::{Date, date};
use jiff::tz::TimeZone;
use userseq_model::query::Interval;
use userseq_model::{MICROS_PER_SECOND, Period, Timestamp};

use crate::scan::simd;

/// A Monday and the first day of a month, so it starts a period of every interval.
const ORIGIN: Date = date(2001, 1, 1);
/// A bucket of 2^35 microseconds (9.5 hours) is shorter than any day that has a length.
const DATE_BUCKET_SHIFT: u32 = 35;
/// 2^31 microseconds are 36 minutes.
const HOUR_BUCKET_SHIFT: u32 = 31;
const MICROS_PER_HOUR: i64 = 3600 * MICROS_PER_SECOND;
/// 2025-01-01T00:00:00Z. Hours are aligned with the offset that a zone has then.
const HOUR_ALIGNMENT_TIME: jiff::Timestamp = jiff::Timestamp::constant(1_735_689_600, 0);

/// Returns the start of the hour with the ordinal 0.
fn get_hour_origin(timezone: &TimeZone) -> Timestamp {
    -i64::from(timezone.to_offset(HOUR_ALIGNMENT_TIME).seconds()) * MICROS_PER_SECOND
}

pub(crate) fn get_period(interval: Interval, timezone: &TimeZone, ordinal: i32) -> Period {
    match interval {
        Interval::Hour => Period::from_hour_start(get_period_start(interval, timezone, ordinal), timezone),
        _ => Period::Date(get_first_date(interval, ordinal)),
    }
}

/// Returns the first date of the period `ordinal`.
pub(crate) fn get_first_date(interval: Interval, ordinal: i32) -> Date {
    ORIGIN
        + match interval {
            Interval::Day => ordinal.days(),
            Interval::Week => ordinal.weeks(),
            Interval::Month => ordinal.months(),
            Interval::Hour => unreachable!("an hour is not named by a date"),
        }
}

pub(crate) fn get_period_start(interval: Interval, timezone: &TimeZone, ordinal: i32) -> Timestamp {
    if interval == Interval::Hour {
        return get_hour_origin(timezone) + i64::from(ordinal) * MICROS_PER_HOUR;
    }
    let midnight = get_first_date(interval, ordinal).into();
    timezone.to_timestamp(midnight).expect("periods of events lie within the calendar").as_microsecond()
}

pub(crate) fn get_period_times(interval: Interval, timezone: &TimeZone, period: Period) -> Range<Timestamp> {
    let ordinal = match period {
        Period::Date(first_date) => find_date_ordinal(interval, first_date),
        Period::Hour { start, .. } => find_ordinal(interval, timezone, start),
    };
    get_period_start(interval, timezone, ordinal)..get_period_start(interval, timezone, ordinal + 1)
}

fn find_date_ordinal(interval: Interval, date: Date) -> i32 {
    let day_count = (date - ORIGIN).get_days();
    match interval {
        Interval::Day => day_count,
        Interval::Week => day_count.div_euclid(7),
        Interval::Month => i32::from(date.year() - ORIGIN.year()) * 12 + i32::from(date.month() - 1),
        Interval::Hour => unreachable!("an hour is not named by a date"),
    }
}

/// Returns the ordinal of the period that contains `timestamp`.
pub(crate) fn find_ordinal(interval: Interval, timezone: &TimeZone, timestamp: Timestamp) -> i32 {
    if interval == Interval::Hour {
        return (timestamp - get_hour_origin(timezone)).div_euclid(MICROS_PER_HOUR) as i32;
    }
    let instant = jiff::Timestamp::from_microsecond(timestamp).expect("timestamps lie within the calendar");
    let ordinal = find_date_ordinal(interval, timezone.to_datetime(instant).date());
    // Where clocks go back across midnight, the earlier date recurs inside the next period.
    ordinal + i32::from(get_period_start(interval, timezone, ordinal + 1) <= timestamp)
}

/// The periods that a scan needs, indexed from 0, with constant-time look-up in the longest stretch of them.
///
/// Each gap between these, and before and after them, counts as one period that has no ordinal. So an event with an
/// absurd timestamp adds a few periods, and not those of the centuries up to it.
pub(crate) struct Calendar {
    ordinals: Vec<Option<i32>>,
    /// The start of each period, and the end of the last.
    starts: Vec<Timestamp>,
    first_bucket_time: Timestamp,
    bucket_shift: u32,
    buckets: Vec<Bucket>,
    /// Per period: how many consecutive periods from it on have its length.
    equal_length_counts: Vec<u32>,
}

/// A bucket overlaps at most two periods.
#[derive(Clone, Copy)]
struct Bucket {
    boundary: Timestamp,
    /// The periods before and from `boundary`. They are not adjacent where a zone skipped a date.
    periods: [u32; 2],
}

fn search_period(starts: &[Timestamp], time: Timestamp) -> usize {
    starts.partition_point(|start| *start <= time) - 1
}

impl Calendar {
    /// Covers `span`. It has the periods that overlap the sorted `occupied_times`, and `later_count` after each.
    pub fn new(
        interval: Interval,
        timezone: &TimeZone,
        span: RangeInclusive<Timestamp>,
        occupied_times: &[Range<Timestamp>],
        later_count: usize,
    ) -> Self {
        let find_ordinal = |time: Timestamp| find_ordinal(interval, timezone, time);
        let (mut starts, mut ordinals, mut next_ordinal) = (vec![*span.start()], Vec::new(), i32::MIN);
        for times in occupied_times {
            let first_ordinal = find_ordinal(times.start).max(next_ordinal);
            let end_ordinal = (find_ordinal(times.end - 1) + later_count as i32).min(find_ordinal(*span.end())) + 1;
            let start_time = get_period_start(interval, timezone, first_ordinal);
            if ordinals.is_empty() && start_time <= starts[0] {
                starts[0] = start_time;
            } else if first_ordinal > next_ordinal {
                ordinals.push(None);
                starts.push(start_time);
            }
            ordinals.extend((first_ordinal..end_ordinal).map(Some));
            starts
                .extend((first_ordinal..end_ordinal).map(|ordinal| get_period_start(interval, timezone, ordinal + 1)));
            next_ordinal = end_ordinal;
        }
        if starts[ordinals.len()] <= *span.end() {
            // It ends so late that no rounding of a time in `span` passes its end.
            ordinals.push(None);
            starts.push(span.end() + (span.end() - span.start()) + 1);
        }
        let search_period = |time: Timestamp| search_period(&starts, time);
        let bucket_times = occupied_times.iter().max_by_key(|times| times.end - times.start).cloned().unwrap_or(0..0);
        let bucket_shift = if interval == Interval::Hour { HOUR_BUCKET_SHIFT } else { DATE_BUCKET_SHIFT };
        let buckets = bucket_times.clone().step_by(1 << bucket_shift).map(|bucket_start| {
            let period = search_period(bucket_start);
            let boundary = starts[period + 1];
            Bucket { boundary, periods: [period as u32, search_period(boundary) as u32] }
        });
        let mut equal_length_counts = vec![1; starts.len() - 1];
        for (index, times) in starts.windows(3).enumerate().rev() {
            if times[1] - times[0] == times[2] - times[1] {
                equal_length_counts[index] += equal_length_counts[index + 1];
            }
        }
        Self {
            ordinals,
            first_bucket_time: bucket_times.start,
            bucket_shift,
            buckets: buckets.collect(),
            starts,
            equal_length_counts,
        }
    }

    pub fn period_count(&self) -> usize {
        self.starts.len() - 1
    }

    /// Returns the index of the period that contains `timestamp`, which must be in the calendar's span.
    #[inline]
    pub fn find_period(&self, timestamp: Timestamp) -> usize {
        match self.buckets.get(((timestamp - self.first_bucket_time) >> self.bucket_shift) as usize) {
            Some(bucket) => bucket.periods[usize::from(timestamp >= bucket.boundary)] as usize,
            None => search_period(&self.starts, timestamp),
        }
    }

    /// Multiplies each of `groups` by the number of periods, and adds the period of its entry in `timestamps`, which
    /// are sorted.
    #[inline]
    pub fn append_periods(&self, timestamps: &[Timestamp], groups: &mut [u32]) {
        let (radix, mut indexes) = (self.period_count() as u32, 0..0);
        while let Some(first_time) = timestamps.get(indexes.end) {
            let period = self.find_period(*first_time);
            let end_time = self.starts[period + self.count_equal_periods(period).min(simd::MAX_EQUAL_PERIODS)];
            indexes = indexes.end..timestamps.partition_point(|time| *time < end_time);
            let find_offset =
                simd::build_period_finder(self.starts[period], self.starts[period + 1] - self.starts[period]);
            let pairs = groups[indexes.clone()].iter_mut().zip(&timestamps[indexes.clone()]);
            simd::vectorize(
                #[inline(always)]
                || pairs.for_each(|(group, time)| *group = *group * radix + period as u32 + find_offset(time)),
            );
        }
    }

    /// Like [`Self::append_periods`], for `timestamps` in any order.
    #[inline]
    pub fn append_unsorted_periods(&self, timestamps: &[Timestamp], groups: &mut [u32]) {
        let radix = self.period_count() as u32;
        groups
            .iter_mut()
            .zip(timestamps)
            .for_each(|(group, time)| *group = *group * radix + self.find_period(*time) as u32);
    }

    /// Returns the times of the period `index`. Periods after the calendar's span are empty.
    #[inline]
    pub fn get_times(&self, index: usize) -> Range<Timestamp> {
        self.starts[index.min(self.period_count())]..self.starts[(index + 1).min(self.period_count())]
    }

    /// Returns how many consecutive periods from `index` on have the same length.
    #[inline]
    pub fn count_equal_periods(&self, index: usize) -> usize {
        self.equal_length_counts[index] as usize
    }

    pub fn get_ordinal(&self, index: usize) -> i32 {
        self.ordinals[index].expect("no event in a gap is counted")
    }
}

#[cfg(test)]
mod tests {
    use userseq_model::parse_timestamp;

    use super::*;

    #[test]
    fn look_up_agrees_with_the_time_zone_around_clock_changes() {
        let cases =
            [("Pacific/Apia", "2011-12-27"), ("America/St_Johns", "2010-11-04"), ("America/Santiago", "2025-09-04")];
        for (zone, first_date) in cases {
            let timezone = TimeZone::get(zone).unwrap();
            let start = parse_timestamp(&format!("{first_date}T00:00:00Z")).unwrap();
            let span = start..=start + 7 * userseq_model::MICROS_PER_DAY;
            for interval in [Interval::Hour, Interval::Day, Interval::Week, Interval::Month] {
                let calendar =
                    Calendar::new(interval, &timezone, span.clone(), std::slice::from_ref(&(start..span.end() + 1)), 0);
                for time in span.clone().step_by(600_000_000) {
                    let period = calendar.find_period(time);
                    assert!(calendar.get_times(period).contains(&time));
                    assert_eq!(calendar.get_ordinal(period), find_ordinal(interval, &timezone, time));
                }
            }
        }
    }

    #[test]
    fn a_distant_event_adds_only_a_few_periods() {
        let [first, start, end, last] = ["0001-02-03", "2026-11-01", "2026-12-01", "9000-01-01"]
            .map(|date| parse_timestamp(&format!("{date}T00:00:00Z")).unwrap());
        let occupied_times = [first..first + 1, start..end, last..last + 1];
        let calendar = Calendar::new(Interval::Day, &TimeZone::UTC, first..=last, &occupied_times, 7);
        assert_eq!(calendar.period_count(), (1 + 7) + 1 + (30 + 7) + 1 + 1);
        for time in [first, start, end - 1, end + 6 * userseq_model::MICROS_PER_DAY, last] {
            let ordinal = calendar.get_ordinal(calendar.find_period(time));
            assert_eq!(ordinal, find_ordinal(Interval::Day, &TimeZone::UTC, time));
        }
    }
}
