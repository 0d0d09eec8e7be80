//! The name of a period in a result.

use std::fmt::{self, Display};

use jiff::civil::{Date, DateTime};
use jiff::tz::{Offset, TimeZone};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Timestamp;

/// A day, week, month or hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Period {
    /// The first date of a day, week or month.
    Date(Date),
    /// An hour.
    Hour {
        /// Its first instant.
        start: Timestamp,
        /// The offset from UTC with which `start` is written.
        offset_minutes: i32,
    },
}

impl Period {
    /// Returns the hour that begins at `start`, written in `timezone`.
    pub fn from_hour_start(start: Timestamp, timezone: &TimeZone) -> Self {
        Self::Hour { start, offset_minutes: timezone.to_offset(to_instant(start)).seconds() / 60 }
    }

    /// Returns the first date, unless the period is an hour.
    pub fn to_date(self) -> Option<Date> {
        if let Self::Date(date) = self { Some(date) } else { None }
    }

    fn parse(text: &str) -> Result<Self, jiff::Error> {
        let Ok(instant) = text.parse::<jiff::Timestamp>() else { return text.parse().map(Self::Date) };
        let utc_time = Offset::UTC.to_datetime(instant);
        let offset_minutes = text.parse::<DateTime>().map_or(0, |time| time.duration_since(utc_time).as_mins() as i32);
        Ok(Self::Hour { start: instant.as_microsecond(), offset_minutes })
    }
}

fn to_instant(timestamp: Timestamp) -> jiff::Timestamp {
    jiff::Timestamp::from_microsecond(timestamp).expect("periods of events lie within the calendar")
}

impl Display for Period {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Date(date) => date.fmt(formatter),
            Self::Hour { start, offset_minutes } => {
                let offset = Offset::from_seconds(offset_minutes * 60).expect("the offset is that of a time");
                to_instant(start).display_with_offset(offset).fmt(formatter)
            }
        }
    }
}

impl Serialize for Period {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Period {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
