//! The due times of a schedule.

use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use crate::{Error, MICROS_PER_DAY, MICROS_PER_SECOND, Result, Timestamp, parse_duration, parse_instant};

/// A later due time could lie beyond the years of a timestamp.
const MAX_INTERVAL_DAYS: i64 = 36_500;

/// Instants at a fixed interval. An interval of whole days keeps the local time of day when the offset of the zone changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timetable {
    /// The first instant, in whole seconds.
    pub start: Timestamp,
    /// Whole seconds, and at least one.
    pub interval_micros: i64,
    /// The IANA name of the zone.
    pub timezone: String,
}

impl Timetable {
    /// Parses the fields of a request. `start` may be a local time, and is `now` by default.
    pub fn parse(every: &str, start: Option<&str>, timezone: &str, now: Timestamp) -> Result<Self> {
        let interval_micros = parse_duration(every).map_err(|error| error.with_context("every"))?;
        if interval_micros == 0 || interval_micros % MICROS_PER_SECOND != 0 {
            return Err(Error::invalid_request(format!(
                "every: expected a positive number of seconds, found {every:?}"
            )));
        }
        if interval_micros > MAX_INTERVAL_DAYS * crate::MICROS_PER_DAY {
            return Err(Error::invalid_request(format!(
                "every: expected at most {MAX_INTERVAL_DAYS}d, found {every:?}"
            )));
        }
        let zone =
            TimeZone::get(timezone).map_err(|_| Error::invalid_request(format!("unknown timezone {timezone:?}")))?;
        let start =
            start.map_or(Ok(now), |text| parse_instant(text, &zone)).map_err(|error| error.with_context("start"))?;
        Ok(Self { start: start - start.rem_euclid(MICROS_PER_SECOND), interval_micros, timezone: timezone.to_owned() })
    }

    /// Returns the first due time after `time`.
    pub fn find_next_due_time(&self, time: Timestamp) -> Timestamp {
        self.compute_due_time(self.count_due_times(time))
    }

    /// Returns the last due time up to `time`, or else the first of all.
    pub fn find_last_due_time(&self, time: Timestamp) -> Timestamp {
        self.compute_due_time((self.count_due_times(time) - 1).max(0))
    }

    /// Returns the number of due times up to `time`.
    fn count_due_times(&self, time: Timestamp) -> i64 {
        // The offset of a zone changes by about a day at most.
        let mut count = ((time - self.start) / self.interval_micros - 2).max(0);
        while self.compute_due_time(count) <= time {
            count += 1;
        }
        count
    }

    fn compute_due_time(&self, index: i64) -> Timestamp {
        let elapsed_micros = index * self.interval_micros;
        let add_local_days = || {
            let zone = TimeZone::get(&self.timezone).ok()?;
            let start = zone.to_datetime(jiff::Timestamp::from_microsecond(self.start).ok()?);
            let due_time = start.checked_add(jiff::SignedDuration::from_micros(elapsed_micros)).ok()?;
            Some(zone.to_timestamp(due_time).ok()?.as_microsecond())
        };
        let is_in_days = index > 0 && self.interval_micros % MICROS_PER_DAY == 0;
        is_in_days.then(add_local_days).flatten().unwrap_or(self.start + elapsed_micros)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{format_timestamp, parse_timestamp};

    fn list_due_times(every: &str, start: &str, after: &str) -> Vec<String> {
        let timetable = Timetable::parse(every, Some(start), "Europe/Berlin", 0).unwrap();
        let times =
            std::iter::successors(parse_timestamp(after).ok(), |time| Some(timetable.find_next_due_time(*time)));
        let times = Vec::from_iter(times.skip(1).take(3));
        assert_eq!([times[1], times[2] - 1].map(|time| timetable.find_last_due_time(time)), [times[1]; 2]);
        times.into_iter().map(format_timestamp).collect()
    }

    #[test]
    fn days_keep_the_local_time_and_hours_do_not() {
        // 02:30 does not exist on March 29, and exists twice on October 25.
        let expected = ["2026-03-28T01:30:00Z", "2026-03-29T01:30:00Z", "2026-03-30T00:30:00Z"];
        assert_eq!(list_due_times("1d", "2020-01-01T02:30", "2026-03-28T00:00:00Z"), expected);
        let expected = ["2026-10-24T00:30:00Z", "2026-10-25T00:30:00Z", "2026-10-26T01:30:00Z"];
        assert_eq!(list_due_times("1d", "2020-01-01T02:30", "2026-10-24T00:00:00Z"), expected);
        let expected = ["2026-10-24T23:00:00Z", "2026-10-25T01:00:00Z", "2026-10-25T03:00:00Z"];
        assert_eq!(list_due_times("2h", "2026-10-25T01:00", "2026-01-01T00:00:00Z"), expected);
    }

    #[test]
    fn an_interval_has_whole_seconds() {
        for every in ["0s", "1500ms", "daily"] {
            assert!(Timetable::parse(every, None, "UTC", 0).is_err(), "{every}");
        }
    }
}
