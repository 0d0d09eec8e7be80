//! Timestamps: epoch numbers, RFC 3339, and the spellings of warehouses and spreadsheets.

use std::collections::BTreeSet;

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::{Offset, TimeZone};
use userseq_model::query::date::{DateReadings, Scanner};
use userseq_model::{MAX_TIMESTAMP, MICROS_PER_DAY, MIN_TIMESTAMP, Timestamp, parse_fixed_point};

use super::number::is_plain_number;
use super::respell::starts_with_iso_date;
use super::{Conventions, Problem};
use crate::{DateOrder, ReadOptions};

/// The years 1980 to 2100. An epoch number outside them is more probably cut off or in another unit.
const EPOCH_RANGE: std::ops::Range<Timestamp> = 315_532_800_000_000..4_133_980_800_000_000;
/// Spreadsheets count days from 1900; these are the years 1980 to 2100.
const SPREADSHEET_SERIAL_RANGE: std::ops::Range<i64> = 29_221..73_416;

const MAX_OFFSET_HOURS: i32 = 18;
/// The lengths of a date or a time, from `1/2/26` to one with a weekday and a zone name.
const INSTANT_LENGTHS: std::ops::Range<usize> = 6..80;

pub(crate) fn parse_timestamp(text: &str, conventions: &Conventions) -> Result<Timestamp, Problem> {
    if let Ok(number) = text.parse() {
        return convert_epoch(number);
    } else if is_plain_number(text) {
        return parse_fractional_epoch(text);
    }
    let mut scanner = Scanner(text);
    let date = choose_date(DateReadings::take(&mut scanner).ok_or(Problem::NotTimestamp)?, conventions)?;
    if scanner.0.is_empty() {
        return convert_date(date, conventions.get_timezone());
    }
    let time = take_time(&mut scanner).ok_or(Problem::NotTimestamp)?;
    let datetime = date.to_datetime(time);
    scanner.skip_spaces();
    if scanner.0.is_empty() {
        return convert_local_time(datetime, conventions.get_timezone());
    }
    if let Some(offset) = parse_offset(scanner.0) {
        return convert_with_offset(datetime, offset);
    }
    // Abbreviations such as CST or IST name several zones; only IANA names with an area are accepted.
    let name = scanner.0.trim_matches(['[', ']']);
    let timezone = TimeZone::get(name).ok().filter(|_| name.contains('/')).ok_or(Problem::UnknownTimezone)?;
    convert_local_time(datetime, Some(&timezone))
}

/// Returns the instant of a property's `text` with the day first and with the month first, if it is a date or a time.
/// Both are the same unless it is ambiguous. One without a zone is in UTC.
fn parse_instants(text: &str) -> Option<[Timestamp; 2]> {
    parse_instants_in_zone(text, None)
}

/// Returns the instants of a property's `text` in `timezone`, if it is a time that has no zone of its own.
pub(crate) fn list_zoned_readings(text: &str, timezone: &TimeZone) -> BTreeSet<Timestamp> {
    let Some(local_times) = parse_instants(text) else { return BTreeSet::new() };
    let convert_ambiguous_times = || local_times.map(|time| convert_property_time(time, timezone).unwrap_or(time));
    let zoned_times = parse_instants_in_zone(text, Some(timezone)).unwrap_or_else(convert_ambiguous_times);
    let readings = local_times.into_iter().zip(zoned_times);
    readings.filter(|(local, zoned)| local != zoned && local % MICROS_PER_DAY != 0).map(|(_, zoned)| zoned).collect()
}

/// Returns the instant of a property's `local_time`, unless it is a sentinel such as 9999-12-31 23:59:59. A repeated or
/// skipped hour has the offset from before the change, since a column without a zone cannot give another.
pub(super) fn convert_property_time(local_time: Timestamp, timezone: &TimeZone) -> Option<Timestamp> {
    let datetime = check_timestamp(local_time).and_then(to_datetime).ok()?;
    check_timestamp(timezone.to_timestamp(datetime).ok()?.as_microsecond()).ok()
}

fn parse_instants_in_zone(text: &str, timezone: Option<&TimeZone>) -> Option<[Timestamp; 2]> {
    // `1.2.10` is a version.
    if is_plain_number(text) || (DateReadings::parse(text)?.has_short_year && !text.contains(['/', ':'])) {
        return None;
    }
    let [day_first, month_first] = [DateOrder::DayFirst, DateOrder::MonthFirst].map(|order| {
        let options = ReadOptions { date_order: Some(order), timezone: timezone.cloned(), ..ReadOptions::default() };
        parse_timestamp(text, &Conventions { options, ..Conventions::default() }).ok()
    });
    Some([day_first.or(month_first)?, month_first.or(day_first)?])
}

/// Returns `true` for each `text` of a property that is a date or a time, and for few others.
#[inline]
pub fn may_be_instant(text: &str) -> bool {
    // The letters are the initials of months and weekdays.
    let has_date_start = text.starts_with(|first: char| first.is_ascii_digit() || "ADFJMNOSTW".contains(first));
    has_date_start
        && INSTANT_LENGTHS.contains(&text.len())
        && (starts_with_iso_date(text) || parse_instants(text).is_some())
}

/// Returns whether two texts of a property are the same date or time under one order of day and month.
pub(crate) fn is_same_instant(left: &str, right: &str) -> bool {
    parse_instants(left)
        .zip(parse_instants(right))
        .is_some_and(|(left, right)| left[0] == right[0] || left[1] == right[1])
}

/// Like [`is_same_instant`], for a `loaded_text` whose cell is no longer known. ISO 8601 may be the conversion of a cell in either
/// order of day and month, so it matches no `stored_text` that depends on the order.
pub fn is_same_loaded_instant(stored_text: &str, loaded_text: &str) -> bool {
    let is_unambiguous =
        || parse_instants(stored_text).is_some_and(|[day_first, month_first]| day_first == month_first);
    is_same_instant(stored_text, loaded_text) && (!starts_with_iso_date(loaded_text) || is_unambiguous())
}

/// Returns a key that the spellings of the date or time `text` share, whatever their order of day and month.
pub fn format_instant_key(text: &str) -> Option<String> {
    let datetime = to_datetime(parse_instants(text)?[0]).ok()?;
    let (month, day) = (datetime.month(), datetime.day());
    Some(format!("{} {} {} {}", datetime.year(), month.min(day), month.max(day), datetime.time()))
}

/// Reads `number` as seconds, milliseconds, microseconds or nanoseconds since 1970, by its magnitude.
#[inline]
pub(crate) fn convert_epoch(number: i64) -> Result<Timestamp, Problem> {
    let timestamp = match get_epoch_places(number) {
        Some(place_count) => number.saturating_mul(10_i64.pow(place_count)),
        None => number / 1000,
    };
    match timestamp {
        _ if is_compact_date(number) => Err(Problem::CompactDate),
        _ if EPOCH_RANGE.contains(&timestamp) => Ok(timestamp),
        _ if SPREADSHEET_SERIAL_RANGE.contains(&number) => Err(Problem::SpreadsheetSerial),
        _ => Err(Problem::EpochOutOfRange),
    }
}

/// Returns whether `number` reads as `YYYYMMDDHH` or `YYMMDDHHMM`. As seconds, those from 1990 and 2020 on are after 2032.
#[inline]
fn is_compact_date(number: i64) -> bool {
    let is_valid = |month_day_hour: i64| {
        (1..=12).contains(&(month_day_hour / 10_000 % 100))
            && (1..=31).contains(&(month_day_hour / 100 % 100))
            && month_day_hour % 100 < 24
    };
    (1_990_000_000..10_000_000_000).contains(&number)
        && (number < 2_100_000_000 && is_valid(number) || number % 100 < 60 && is_valid(number / 100))
}

/// Returns the decimal places from the unit of the epoch `number` to microseconds; `None` for nanoseconds.
#[inline]
fn get_epoch_places(number: i64) -> Option<u32> {
    match number {
        ..100_000_000_000 => Some(6),
        100_000_000_000..100_000_000_000_000 => Some(3),
        100_000_000_000_000..100_000_000_000_000_000 => Some(0),
        _ => None,
    }
}

/// Rounds to microseconds, as Python and databases convert a float, whose spelling can be just below its time.
fn parse_fractional_epoch(text: &str) -> Result<Timestamp, Problem> {
    // A spreadsheet writes `E+`. Ten digits reach the seconds.
    if text.split_once("E+").is_some_and(|(mantissa, _)| mantissa.len() <= 10) {
        return Err(Problem::InexactTimestamp);
    }
    let parse = |place_count| parse_fixed_point(text, place_count).and_then(|number| i64::try_from(number).ok());
    let whole = parse(0).ok_or(Problem::EpochOutOfRange)?;
    let rounded = convert_epoch(whole)?;
    Ok(get_epoch_places(whole).and_then(parse).unwrap_or(rounded))
}

/// Returns 1 if rounding `nanoseconds` to microseconds gives a later time than truncating them.
#[inline]
pub(crate) fn find_nanosecond_shift(nanoseconds: i64) -> Option<i64> {
    (nanoseconds.rem_euclid(1000) >= 500).then_some(1)
}

/// See [`Cell::find_timestamp_shift`](super::Cell::find_timestamp_shift).
#[inline]
pub(super) fn find_epoch_shift(number: i64) -> Option<i64> {
    get_epoch_places(number).is_none().then(|| find_nanosecond_shift(number))?
}

/// Like [`find_epoch_shift`], for a `text` that was read as `timestamp`.
#[inline]
pub(super) fn find_text_shift(text: &str, timestamp: Timestamp) -> Option<i64> {
    /// The places after the microseconds that an `i128` holds beside any epoch number.
    const EXTRA_PLACE_COUNT: u32 = 20;
    if text.len() < "315532800.0000005".len() {
        return None;
    } else if !is_plain_number(text) {
        let fraction = &text.as_bytes()[memchr::memrchr2(b'.', b',', text.as_bytes())? + 1..];
        let digits = fraction.first_chunk::<7>().filter(|digits| digits.iter().all(u8::is_ascii_digit))?;
        return (digits[6] >= b'5').then_some(1);
    }
    let place_count = get_epoch_places(parse_fixed_point(text, 0)?.try_into().ok()?)
        .map_or(EXTRA_PLACE_COUNT - 3, |place_count| EXTRA_PLACE_COUNT + place_count);
    let microsecond = 10_i128.pow(EXTRA_PLACE_COUNT);
    match parse_fixed_point(text, place_count)? - i128::from(timestamp) * microsecond {
        ..0 => Some(-1),
        remainder => (remainder >= microsecond / 2).then_some(1),
    }
}

#[inline]
pub(crate) fn check_timestamp(timestamp: Timestamp) -> Result<Timestamp, Problem> {
    if (MIN_TIMESTAMP..=MAX_TIMESTAMP).contains(&timestamp) { Ok(timestamp) } else { Err(Problem::TimestampOutOfRange) }
}

/// Returns the date and time in UTC of `timestamp`, which may be as late as the year 9999.
pub(super) fn to_datetime(timestamp: Timestamp) -> Result<DateTime, Problem> {
    let epoch = jiff::civil::datetime(1970, 1, 1, 0, 0, 0, 0);
    let datetime = epoch.checked_add(jiff::SignedDuration::from_micros(timestamp)).ok();
    datetime.filter(|datetime| datetime.year() >= 1).ok_or(Problem::TimestampOutOfRange)
}

/// Returns the first instant of `date`, which is not midnight where a clock change skips that.
pub(super) fn convert_date(date: Date, timezone: Option<&TimeZone>) -> Result<Timestamp, Problem> {
    let Some(timezone) = timezone else { return convert_with_offset(date.into(), Offset::UTC) };
    check_timestamp(timezone.to_timestamp(date.into()).map_err(|_| Problem::TimestampOutOfRange)?.as_microsecond())
}

/// Converts a time without an offset, which is in `timezone` or else in UTC.
pub(crate) fn convert_local_time(datetime: DateTime, timezone: Option<&TimeZone>) -> Result<Timestamp, Problem> {
    let Some(timezone) = timezone else { return convert_with_offset(datetime, Offset::UTC) };
    let timestamp = timezone.to_ambiguous_timestamp(datetime).unambiguous().map_err(|_| Problem::AmbiguousLocalTime)?;
    check_timestamp(timestamp.as_microsecond())
}

#[inline]
fn convert_with_offset(datetime: DateTime, offset: Offset) -> Result<Timestamp, Problem> {
    check_timestamp(offset.to_timestamp(datetime).map_err(|_| Problem::TimestampOutOfRange)?.as_microsecond())
}

#[inline]
pub(super) fn choose_date(readings: DateReadings, conventions: &Conventions) -> Result<Date, Problem> {
    if let Some(order) = conventions.get_declared_date_order() {
        return select_date(readings, order).ok_or(Problem::WrongDateOrder);
    }
    match (readings.day_first, readings.month_first) {
        _ if readings.has_short_year => Err(Problem::AmbiguousDate),
        (Some(day_first), Some(month_first)) if day_first != month_first => {
            conventions.detect_date_order().and_then(|order| select_date(readings, order)).ok_or(Problem::AmbiguousDate)
        }
        (day_first, month_first) => day_first.or(month_first).ok_or(Problem::NotTimestamp),
    }
}

fn select_date(readings: DateReadings, order: DateOrder) -> Option<Date> {
    match order {
        DateOrder::DayFirst => readings.day_first,
        DateOrder::MonthFirst => readings.month_first,
    }
}

/// Takes the time that follows a date. Digits past microseconds are dropped.
#[inline]
fn take_time(scanner: &mut Scanner<'_>) -> Option<Time> {
    scanner.take_one_of(b"Tt ,_:")?;
    scanner.skip_spaces();
    let (mut hour, _) = scanner.take_number(2)?;
    let separator = scanner.take_one_of(b":.");
    let take_two_digits = |scanner: &mut Scanner<'_>| scanner.take_number(2).filter(|(_, length)| *length == 2);
    let (minute, _) = take_two_digits(scanner)?;
    let has_seconds = match separator {
        Some(separator) => scanner.take_one_of(&[separator]).is_some(),
        None => scanner.0.starts_with(|character: char| character.is_ascii_digit()),
    };
    let second = if has_seconds { take_two_digits(scanner)?.0 } else { 0 };
    let mut microsecond = 0;
    if has_seconds && scanner.take_one_of(b".,").is_some() {
        let (fraction, length) = scanner.take_number(6)?;
        microsecond = fraction * 10_i32.pow(6 - length as u32);
        scanner.take_while(usize::MAX, u8::is_ascii_digit);
    }
    scanner.skip_spaces();
    if let Some(hour_offset) = take_meridiem(scanner) {
        hour = (1..=12).contains(&hour).then_some(hour % 12 + hour_offset)?;
    }
    // A leap second is read as the second before it.
    let second = if second == 60 { 59 } else { second };
    Time::new(hour as i8, minute as i8, second as i8, microsecond * 1000).ok()
}

/// Takes `AM` or `PM`, but not the start of `America/Lima`; returns the hours to add.
#[inline]
fn take_meridiem(scanner: &mut Scanner<'_>) -> Option<i32> {
    let [letter, b'M' | b'm', rest @ ..] = scanner.0.as_bytes() else { return None };
    let hour_offset = match letter {
        _ if rest.first().is_some_and(u8::is_ascii_alphabetic) => return None,
        b'A' | b'a' => 0,
        b'P' | b'p' => 12,
        _ => return None,
    };
    scanner.0 = &scanner.0[2..];
    Some(hour_offset)
}

/// Parses `Z`, `UTC`, `GMT` or an offset. A zone name after an offset is redundant and ignored.
#[inline]
fn parse_offset(text: &str) -> Option<Offset> {
    let mut scanner = Scanner(text);
    let has_name = ["Z", "UTC", "GMT"].iter().any(|name| scanner.take_word(name));
    if has_name && matches!(scanner.0, "" | "[UTC]") {
        return Some(Offset::UTC);
    }
    let sign = if scanner.take_one_of(b"+-")? == b'-' { -1 } else { 1 };
    let (hours, _) = scanner.take_number(2).filter(|(_, length)| *length == 2 || has_name)?;
    let has_colon = scanner.take_one_of(b":").is_some();
    let minutes = match scanner.take_number(2) {
        Some((minutes @ ..60, 2)) => minutes,
        None if !has_colon => 0,
        _ => return None,
    };
    let is_complete = scanner.0.is_empty() || scanner.0.starts_with([' ', '[']);
    Offset::from_seconds(sign * (hours * 3600 + minutes * 60)).ok().filter(|_| is_complete && hours <= MAX_OFFSET_HOURS)
}
