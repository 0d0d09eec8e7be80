//! Calendar periods. A period runs from the first instant of its first date to the first instant of the next period.

use jiff::ToSpan;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use userseq_model::Timestamp;
use userseq_model::query::Interval;

/// The periods of one interval in one time zone, each named by its first date.
pub struct Calendar<'a> {
    pub timezone: &'a TimeZone,
    pub interval: Interval,
}

impl Calendar<'_> {
    /// Returns the period that contains `timestamp`.
    pub fn find_period(&self, timestamp: Timestamp) -> Date {
        let instant = jiff::Timestamp::from_microsecond(timestamp).expect("an event's timestamp has a date");
        let date = self.timezone.to_datetime(instant).date();
        let period = match self.interval {
            Interval::Day => date,
            Interval::Week => date - date.weekday().to_monday_zero_offset().days(),
            Interval::Month => date.first_of_month(),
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
        }
    }

    /// Returns how many periods `later` is after `earlier`.
    pub fn count_periods(&self, earlier: Date, later: Date) -> usize {
        let get_month_number = |date: Date| i32::from(date.year()) * 12 + i32::from(date.month());
        let period_count = match self.interval {
            Interval::Day => (later - earlier).get_days(),
            Interval::Week => (later - earlier).get_days() / 7,
            Interval::Month => get_month_number(later) - get_month_number(earlier),
        };
        period_count as usize
    }

    /// Returns the first instant of `period`.
    pub fn get_start(&self, period: Date) -> Timestamp {
        self.timezone.to_timestamp(period.into()).expect("a period's date has a timestamp").as_microsecond()
    }
}
