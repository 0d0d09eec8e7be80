//! The bounds of a range that are relative to the time of the query, such as `today-7d`.

use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Span, ToSpan};

use crate::{BoundRounding, Error, MAX_TIMESTAMP, MIN_TIMESTAMP, Result, TimeBound, Timestamp, parse_duration};

/// Like [`TimeBound::parse`], and also accepts a time relative to `now`.
pub(super) fn parse_bound(
    text: &str,
    timezone: &TimeZone,
    now: Option<Timestamp>,
    rounding: BoundRounding,
) -> Result<Timestamp> {
    let (anchor, offset) = text.split_at(text.find(['+', '-']).unwrap_or(text.len()));
    if !matches!(anchor, "now" | "today" | "this_week" | "this_month") {
        let bound = TimeBound::parse(text, timezone).map_err(|error| {
            Error::invalid_request(format!("{error}; a relative time is like \"today-7d\" or \"now-12h\""))
        });
        return bound?.round(rounding);
    }
    let now = now.ok_or_else(|| Error::invalid_request(format!("the relative time {text:?} is not allowed here")))?;
    let (sign, offset) = (if offset.starts_with('-') { -1 } else { 1 }, offset.get(1..));
    let instant = match anchor {
        "now" => Some(now + sign * offset.map_or(Ok(0), parse_duration)?),
        _ => offset.map_or(Some(Span::new()), |offset| parse_calendar_span(sign, offset)).and_then(|span| {
            let today = timezone.to_datetime(jiff::Timestamp::from_microsecond(now).ok()?).date();
            let date = find_first_date(anchor, today)?.checked_add(span).ok()?;
            Some(timezone.to_timestamp(date.into()).ok()?.as_microsecond())
        }),
    };
    instant.filter(|instant| (MIN_TIMESTAMP..=MAX_TIMESTAMP).contains(instant)).ok_or_else(|| {
        Error::invalid_request(format!(
            "invalid relative time {text:?}: expected an offset such as -7d, -2w or -1mo, within the years 1 to 9000"
        ))
    })
}

fn find_first_date(anchor: &str, today: Date) -> Option<Date> {
    match anchor {
        "this_week" => today.checked_sub(today.weekday().to_monday_zero_offset().days()).ok(),
        "this_month" => Some(today.first_of_month()),
        _ => Some(today),
    }
}

fn parse_calendar_span(sign: i64, text: &str) -> Option<Span> {
    let (digits, unit) = text.split_at(text.find(|character: char| !character.is_ascii_digit())?);
    let count = sign * digits.parse::<i64>().ok()?;
    match unit {
        "d" => Span::new().try_days(count).ok(),
        "w" => Span::new().try_weeks(count).ok(),
        "mo" => Span::new().try_months(count).ok(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{format_timestamp, parse_timestamp};

    #[test]
    fn calendar_offsets_follow_the_time_zone_and_durations_do_not() {
        // Monday in Berlin, one day after the clocks went forward.
        let (timezone, now) = (TimeZone::get("Europe/Berlin").unwrap(), parse_timestamp("2026-03-29T22:30:00Z").ok());
        for (text, expected) in [
            ("now", "2026-03-29T22:30:00Z"),
            ("now-1d", "2026-03-28T22:30:00Z"),
            ("today", "2026-03-29T22:00:00Z"),
            ("today-1d", "2026-03-28T23:00:00Z"),
            ("today+1d", "2026-03-30T22:00:00Z"),
            ("today-1mo", "2026-02-27T23:00:00Z"),
            ("this_week-1w", "2026-03-22T23:00:00Z"),
            ("this_month-1mo", "2026-01-31T23:00:00Z"),
        ] {
            assert_eq!(
                parse_bound(text, &timezone, now, BoundRounding::Up).map(format_timestamp).as_deref(),
                Ok(expected),
                "{text}"
            );
        }
        for text in
            ["today-", "today-7", "today-7h", "today--7d", "today-99999999d", "now-9999999d", "now-1w", "yesterday"]
        {
            assert!(parse_bound(text, &timezone, now, BoundRounding::Up).is_err(), "{text}");
        }
    }
}
