//! Timestamps and durations, both in microseconds.

use jiff::tz::TimeZone;

use crate::{Error, Result};

/// Microseconds since 1970-01-01T00:00:00Z, from [`MIN_TIMESTAMP`] to [`MAX_TIMESTAMP`].
pub type Timestamp = i64;

/// Microseconds in one second.
pub const MICROS_PER_SECOND: i64 = 1_000_000;
/// Microseconds in 24 hours.
pub const MICROS_PER_DAY: i64 = 86_400 * MICROS_PER_SECOND;
/// The earliest timestamp of an event: 0001-01-01T00:00:00Z.
pub const MIN_TIMESTAMP: Timestamp = -62_135_596_800 * MICROS_PER_SECOND;
/// The latest timestamp of an event: the last microsecond of the year 9000.
pub const MAX_TIMESTAMP: Timestamp = 221_876_928_000 * MICROS_PER_SECOND - 1;

/// Longer than any distance between two events, and far too short to overflow when added to a timestamp.
const MAX_DURATION_DAYS: i64 = 10_000_000;
const DURATION_UNITS: [(&str, i64); 6] = [
    ("us", 1),
    ("ms", 1_000),
    ("s", MICROS_PER_SECOND),
    ("m", 60 * MICROS_PER_SECOND),
    ("h", 3_600 * MICROS_PER_SECOND),
    ("d", MICROS_PER_DAY),
];

/// Parses a duration such as `90s` or `30d` into microseconds.
pub fn parse_duration(text: &str) -> Result<i64> {
    let (digits, unit) = text.split_at(text.find(|c: char| !c.is_ascii_digit()).unwrap_or(text.len()));
    let Some((_, unit_micros)) = DURATION_UNITS.iter().find(|(name, _)| *name == unit && !digits.is_empty()) else {
        return Err(Error::invalid_request(format!(
            "invalid duration {text:?}: expected a whole number followed by us, ms, s, m, h or d, such as \"30d\""
        )));
    };
    let micros = digits.parse::<i64>().ok().and_then(|count| count.checked_mul(*unit_micros));
    micros
        .filter(|micros| *micros <= MAX_DURATION_DAYS * MICROS_PER_DAY)
        .ok_or_else(|| Error::invalid_request(format!("duration {text:?} exceeds the limit of {MAX_DURATION_DAYS}d")))
}

/// Formats `micros` as [`parse_duration`] reads it, in the largest unit that divides it.
pub fn format_duration(micros: i64) -> String {
    let unit = DURATION_UNITS.into_iter().rfind(|(_, unit_micros)| micros % unit_micros == 0);
    let (name, unit_micros) = unit.expect("a microsecond divides every duration");
    format!("{}{name}", micros / unit_micros)
}

/// Parses an RFC 3339 timestamp.
pub fn parse_timestamp(text: &str) -> Result<Timestamp> {
    parse_precise_timestamp(text).map(|timestamp| timestamp.as_microsecond())
}

pub(crate) fn parse_precise_timestamp(text: &str) -> Result<jiff::Timestamp> {
    text.parse::<jiff::Timestamp>()
        .map_err(|error| Error::invalid_request(format!("invalid timestamp {text:?}: {error}")))
}

/// Parses an RFC 3339 timestamp, or a date or local time in `timezone`. A date means its first instant.
pub fn parse_instant(text: &str, timezone: &TimeZone) -> Result<Timestamp> {
    parse_precise_instant(text, timezone).map(|instant| instant.as_microsecond())
}

pub(crate) fn parse_precise_instant(text: &str, timezone: &TimeZone) -> Result<jiff::Timestamp> {
    // A civil time would parse a zone in brackets and discard it.
    let instant = if text.contains('[') {
        text.parse::<jiff::Timestamp>().or_else(|_| text.parse::<jiff::ZonedDateTime>().map(|time| time.timestamp()))
    } else {
        text.parse::<jiff::Timestamp>().or_else(|_| timezone.to_timestamp(text.parse()?))
    };
    instant.map_err(|_| {
        Error::invalid_request(format!(
            "expected an RFC 3339 timestamp or a date such as \"2026-11-01\", found {text:?}"
        ))
    })
}

/// Returns by how many seconds `watermark` trails `now`. A clock that is behind the watermark gives 0.
pub fn get_lag_seconds(watermark: Timestamp, now: Timestamp) -> f64 {
    now.saturating_sub(watermark).max(0) as f64 / MICROS_PER_SECOND as f64
}

/// Formats `timestamp` as RFC 3339 in UTC, or as an integer if no calendar date exists for it.
pub fn format_timestamp(timestamp: Timestamp) -> String {
    jiff::Timestamp::from_microsecond(timestamp).map_or_else(|_| timestamp.to_string(), |instant| instant.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_and_formats_durations() {
        assert_eq!(parse_duration("90s"), Ok(90_000_000));
        assert_eq!(parse_duration("2d"), Ok(2 * MICROS_PER_DAY));
        for text in ["1500us", "90s", "36h", "90d"] {
            assert_eq!(format_duration(parse_duration(text).unwrap()), text);
        }
        for text in ["", "d", "30", "-1d", "1.5h", "1 d", "99999999999999999999d"] {
            assert!(parse_duration(text).unwrap_err().message.contains(&format!("{text:?}")));
        }
    }

    #[test]
    fn a_zone_in_brackets_applies() {
        let parse = |text| parse_instant(text, &TimeZone::UTC).map(format_timestamp);
        assert_eq!(parse("2026-11-02T00:00[Europe/Berlin]").unwrap(), "2026-11-01T23:00:00Z");
        assert!(parse("2026-11-02T00:00[Europe/Nowhere]").is_err());
    }

    #[test]
    fn timestamp_limits_match_their_documentation() {
        assert_eq!(format_timestamp(MIN_TIMESTAMP), "0001-01-01T00:00:00Z");
        assert_eq!(format_timestamp(MAX_TIMESTAMP), "9000-12-31T23:59:59.999999Z");
    }
}
