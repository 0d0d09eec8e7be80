//! Calendar periods. A period runs from the first instant of its first date to the first instant of the next period.

use jiff::ToSpan;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use userseq_model::query::Interval;
use userseq_model::{MICROS_PER_SECOND, Period, Timestamp};

const HOUR: i64 = 3600 * MICROS_PER_SECOND;

/// The periods of one interval in one time zone, each named by its first date.
pub struct Calendar<'a> {
    pub timezone: &'a TimeZone,
    pub interval: Interval,
}

impl Calendar<'_> {
    /// Returns the name of the period that contains `timestamp`. The methods on dates do not take hours.
    pub fn name_period(&self, timestamp: Timestamp) -> Period {
        if self.interval != Interval::Hour {
            return Period::Date(self.find_period(timestamp));
        }
        let offset = self.timezone.to_offset("2025-01-01T00:00:00Z".parse().expect("it is an instant"));
        let local_time = timestamp + i64::from(offset.seconds()) * MICROS_PER_SECOND;
        Period::from_hour_start(timestamp - local_time.rem_euclid(HOUR), self.timezone)
    }

    /// Returns the start and the end of `period`.
    pub fn get_bounds(&self, period: Period) -> (Timestamp, Timestamp) {
        match period {
            Period::Date(date) => (self.get_start(date), self.get_start(self.add_periods(date, 1))),
            Period::Hour { start, .. } => (start, start + HOUR),
        }
    }

    /// Returns the period that contains `timestamp`.
    pub fn find_period(&self, timestamp: Timestamp) -> Date {
        let instant = jiff::Timestamp::from_microsecond(timestamp).expect("an event's timestamp has a date");
        let date = self.timezone.to_datetime(instant).date();
        let period = match self.interval {
            Interval::Day => date,
            Interval::Week => date - date.weekday().to_monday_zero_offset().days(),
            Interval::Month => date.first_of_month(),
            Interval::Hour => unreachable!("an hour has no date"),
        };
        // A clock that is set back across midnight shows the old date again after the next period has begun.
        let next_period = self.add_periods(period, 1);
        if self.get_start(next_period) <= timestamp { next_period } else { period }
    }

    /// Returns the period that is `period_count` periods after `period`.
    pub fn add_periods(&self, period: Date, period_count: usize) -> Date {
        let period_count = period_count as i64;
        match self.interval {
            Interval::Day => period + period_count.days(),
            Interval::Week => period + period_count.weeks(),
            Interval::Month => period + period_count.months(),
            Interval::Hour => unreachable!("an hour has no date"),
        }
    }

    /// Returns how many periods `later` is after `earlier`.
    pub fn count_periods(&self, earlier: Date, later: Date) -> usize {
        let get_month_number = |date: Date| i32::from(date.year()) * 12 + i32::from(date.month());
        let period_count = match self.interval {
            Interval::Day => (later - earlier).get_days(),
            Interval::Week => (later - earlier).get_days() / 7,
            Interval::Month => get_month_number(later) - get_month_number(earlier),
            Interval::Hour => unreachable!("an hour has no date"),
        };
        period_count as usize
    }

    /// Returns the first instant of `period`.
    pub fn get_start(&self, period: Date) -> Timestamp {
        self.timezone.to_timestamp(period.into()).expect("a period's date has a timestamp").as_microsecond()
    }
}
