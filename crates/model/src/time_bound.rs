//! The bounds of time ranges, which may have more digits than the microseconds that events keep.

use jiff::tz::TimeZone;

use crate::time::{parse_precise_instant, parse_precise_timestamp};
use crate::{Error, Result, Schema, Timestamp, TimestampRounding};

const NANOS_PER_MICROSECOND: i128 = 1000;

/// The inclusive start or the exclusive end of a range.
#[derive(Clone, Copy, Debug)]
pub struct TimeBound(jiff::Timestamp);

/// What becomes of a bound that lies between two microseconds.
#[derive(Clone, Copy, Debug)]
pub enum BoundRounding {
    /// The next microsecond. It selects exactly the same events if their timestamps were stored whole.
    Up,
    /// It is shortened like the timestamps of events, so it equals that of an event which was written with the same time.
    Like(TimestampRounding),
    /// It is an error.
    Refuse,
}

impl BoundRounding {
    /// Returns the rounding for a read of a dataset with `schema`.
    pub fn choose_for_query(schema: &Schema) -> Self {
        schema.parsing.timestamp_rounding.map_or(Self::Up, Self::Like)
    }
}

impl TimeBound {
    /// Parses the same forms as [`parse_instant`](crate::parse_instant).
    pub fn parse(text: &str, timezone: &TimeZone) -> Result<Self> {
        parse_precise_instant(text, timezone).map(Self)
    }

    /// Parses an RFC 3339 timestamp.
    pub fn parse_rfc_3339(text: &str) -> Result<Self> {
        parse_precise_timestamp(text).map(Self)
    }

    /// Returns the bound in microseconds.
    pub fn round(self, rounding: BoundRounding) -> Result<Timestamp> {
        let nanos = self.0.as_nanosecond();
        let remainder = nanos.rem_euclid(NANOS_PER_MICROSECOND);
        let is_rounded_up = match rounding {
            _ if remainder == 0 => false,
            BoundRounding::Up => true,
            BoundRounding::Like(rounding) => {
                rounding == TimestampRounding::Round && remainder >= NANOS_PER_MICROSECOND / 2
            }
            BoundRounding::Refuse => {
                return Err(Error::invalid_request(format!(
                    "{} has digits after the microseconds, which events do not keep, so an event in that microsecond \
                     could be on either side; write at most 6 decimal places",
                    self.0
                )));
            }
        };
        Ok(nanos.div_euclid(NANOS_PER_MICROSECOND) as Timestamp + Timestamp::from(is_rounded_up))
    }
}
