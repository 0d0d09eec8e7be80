//! Timestamps: epoch numbers, RFC 3339, and the spellings of warehouses and spreadsheets.

use jiff::civil::{Date, DateTime, Time};
use jiff::tz::{Offset, TimeZone};
use userseq_model::query::date::{DateReadings, Scanner};
use userseq_model::{DateOrder, MAX_TIMESTAMP, MIN_TIMESTAMP, Timestamp, TimestampRounding, parse_fixed_point};

use super::number::{is_plain_number, parse_short_integer};
use super::serial_date::SERIAL_DATE_RANGE;
use super::{CellReader, Conventions, Problem};
use crate::names::Reserved;

/// The years 1980 to 2100. An epoch number outside them is more probably cut off or in another unit.
const EPOCH_RANGE: std::ops::Range<Timestamp> = 315_532_800_000_000..4_133_980_800_000_000;

const MAX_OFFSET_HOURS: i32 = 18;

impl CellReader<'_> {
    pub(super) fn parse_timestamp(&mut self, text: &str) -> Result<Timestamp, Problem> {
        if let Some((datetime, zone)) = parse_iso_datetime(text) {
            return convert_with_zone(datetime, zone, self.conventions.get_timezone());
        } else if let Some(number) = parse_short_integer(text) {
            return self.convert_epoch(number);
        } else if !super::starts_with_iso_date(text) && is_plain_number(text) {
            return match text.parse() {
                Ok(number) => self.convert_epoch(number),
                Err(_) => self.parse_fractional_epoch(text),
            };
        }
        let mut scanner = Scanner(text);
        let readings = DateReadings::take(&mut scanner).ok_or(Problem::NotTimestamp)?;
        let date = self.choose_date(readings, (Reserved::Timestamp.name(), text))?;
        if scanner.0.is_empty() {
            return convert_date(date, self.conventions.get_timezone());
        }
        let (time, remainder) = take_time(&mut scanner).ok_or(Problem::NotTimestamp)?;
        scanner.skip_spaces();
        let timestamp = convert_with_zone(date.to_datetime(time), scanner.0, self.conventions.get_timezone())?;
        let is_rounded_up = match remainder {
            Some(is_half) => self.is_rounding(text, TimestampRounding::Truncate)? && is_half,
            None => false,
        };
        check_timestamp(timestamp + i64::from(is_rounded_up))
    }

    /// Returns whether `value`, which lies between two microseconds, is rounded. `usual` is what its writers do.
    ///
    /// Every such value claims the setting, even if both give the same result: without it, a query takes timestamps for exact.
    pub(crate) fn is_rounding(&mut self, value: &str, usual: TimestampRounding) -> Result<bool, Problem> {
        let option = self.conventions.options.parsing.timestamp_rounding;
        let rounding = self.choose_setting((Reserved::Timestamp.name(), value), option, None, |_| Ok(usual))?;
        Ok(rounding == TimestampRounding::Round)
    }

    /// Reads `number` as seconds, milliseconds, microseconds or nanoseconds since 1970, by its magnitude.
    #[inline]
    pub(super) fn convert_epoch(&mut self, number: i64) -> Result<Timestamp, Problem> {
        let timestamp = truncate_epoch(number)?;
        let is_rounded_up = get_epoch_places(number).is_none()
            && number % 1000 != 0
            && self.is_rounding(itoa::Buffer::new().format(number), TimestampRounding::Truncate)?
            && number % 1000 >= 500;
        Ok(timestamp + i64::from(is_rounded_up))
    }

    /// Python and databases round a float, whose spelling can be just below its time.
    fn parse_fractional_epoch(&mut self, text: &str) -> Result<Timestamp, Problem> {
        /// The places after the microseconds that an `i128` holds beside any epoch number.
        const EXTRA_PLACE_COUNT: u32 = 20;
        const MICROSECOND: i128 = 10_i128.pow(EXTRA_PLACE_COUNT);
        // A spreadsheet writes `E+`. Ten digits reach the seconds.
        if text.split_once("E+").is_some_and(|(mantissa, _)| mantissa.len() <= 10) {
            return Err(Problem::InexactTimestamp);
        }
        let parse = |place_count| parse_fixed_point(text, place_count).ok_or(Problem::EpochOutOfRange);
        let whole = i64::try_from(parse(0)?).map_err(|_| Problem::EpochOutOfRange)?;
        truncate_epoch(whole)?;
        let scaled = parse(get_epoch_places(whole).map_or(EXTRA_PLACE_COUNT - 3, |count| EXTRA_PLACE_COUNT + count))?;
        let remainder = scaled % MICROSECOND;
        let is_rounded_up =
            remainder != 0 && self.is_rounding(text, TimestampRounding::Round)? && remainder >= MICROSECOND / 2;
        Ok((scaled / MICROSECOND) as Timestamp + i64::from(is_rounded_up))
    }

    /// Chooses among the `readings` of `origin`, which is a column of the dataset and its value.
    #[inline]
    pub(super) fn choose_date(&mut self, readings: DateReadings, origin: (&str, &str)) -> Result<Date, Problem> {
        let DateReadings { day_first, month_first, has_short_year } = readings;
        let option = self.conventions.options.parsing.date_order;
        if has_short_year && option.or(self.conventions.schema.parsing.date_order).is_none() {
            return Err(Problem::AmbiguousDate);
        }
        let proof = match (day_first, month_first) {
            (Some(date), _) if day_first == month_first => return Ok(date),
            (_, None) => Some(DateOrder::DayFirst),
            (None, _) => Some(DateOrder::MonthFirst),
            _ => None,
        };
        let infer = |conventions: &Conventions| conventions.infer_setting(origin.0)?.ok_or(Problem::AmbiguousDate);
        let date = match self.choose_setting(origin, option, proof, infer)? {
            DateOrder::DayFirst => day_first,
            DateOrder::MonthFirst => month_first,
        };
        date.ok_or(Problem::WrongDateOrder)
    }
}

/// The fast path for the commonest spelling: `2026-11-13T09:30:00`, with up to six places, and then `Z` or nothing, which it
/// returns too. It returns `None` for any other text, valid or not.
#[inline]
fn parse_iso_datetime(text: &str) -> Option<(DateTime, &str)> {
    let (head, rest) = text.as_bytes().split_first_chunk::<19>()?;
    if !matches!(head, [_, _, _, _, b'-', _, _, b'-', _, _, b'T' | b' ', _, _, b':', _, _, b':', _, _]) {
        return None;
    }
    let parse = |digits: &[u8]| {
        let value = digits.iter().fold(0, |value, digit| value * 10 + i32::from(digit & 0xf));
        digits.iter().fold(true, |is_valid, digit| is_valid & digit.is_ascii_digit()).then_some(value)
    };
    let (fraction, zone) = rest.strip_suffix(b"Z").map_or((rest, ""), |fraction| (fraction, "Z"));
    let nanosecond = match fraction {
        [] => 0,
        [b'.', digits @ ..] if (1..=6).contains(&digits.len()) => parse(digits)? * 10_i32.pow(9 - digits.len() as u32),
        _ => return None,
    };
    let parse_pair = |start: usize| parse(&head[start..start + 2]).map(|value| value as i8);
    let date = Date::new(parse(&head[..4])? as i16, parse_pair(5)?, parse_pair(8)?).ok()?;
    Some((date.to_datetime(Time::new(parse_pair(11)?, parse_pair(14)?, parse_pair(17)?, nanosecond).ok()?), zone))
}

/// Converts `datetime`, which is followed by the text `zone`, or else is in `default_timezone`.
#[inline]
fn convert_with_zone(
    datetime: DateTime,
    zone: &str,
    default_timezone: Option<&TimeZone>,
) -> Result<Timestamp, Problem> {
    if zone.is_empty() {
        return convert_local_time(datetime, default_timezone);
    } else if let Some(offset) = if zone == "Z" { Some(Offset::UTC) } else { parse_offset(zone) } {
        return convert_with_offset(datetime, offset);
    }
    // Abbreviations such as CST or IST name several zones; only IANA names with an area are accepted.
    let name = zone.trim_matches(['[', ']']);
    let timezone = TimeZone::get(name).ok().filter(|_| name.contains('/')).ok_or(Problem::UnknownTimezone)?;
    convert_local_time(datetime, Some(&timezone))
}

/// Returns the instant of a property's `local_time`, unless it is a sentinel such as 9999-12-31 23:59:59. A repeated or
/// skipped hour has the offset from before the change, since a column without a zone cannot give another.
pub(super) fn convert_property_time(local_time: Timestamp, timezone: &TimeZone) -> Option<Timestamp> {
    let datetime = check_timestamp(local_time).and_then(to_datetime).ok()?;
    check_timestamp(timezone.to_timestamp(datetime).ok()?.as_microsecond()).ok()
}

#[inline]
fn truncate_epoch(number: i64) -> Result<Timestamp, Problem> {
    let timestamp = match get_epoch_places(number) {
        Some(place_count) => number.saturating_mul(10_i64.pow(place_count)),
        None => number / 1000,
    };
    match timestamp {
        _ if is_compact_date(number) => Err(Problem::CompactDate),
        _ if EPOCH_RANGE.contains(&timestamp) => Ok(timestamp),
        _ if SERIAL_DATE_RANGE.contains(&number) => Err(Problem::SpreadsheetSerial),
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

/// Takes the time that follows a date, without the digits past microseconds. Unless those are zero, also returns whether they are
/// a half or more.
#[inline]
fn take_time(scanner: &mut Scanner<'_>) -> Option<(Time, Option<bool>)> {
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
    let (mut microsecond, mut remainder) = (0, None);
    if has_seconds && scanner.take_one_of(b".,").is_some() {
        let (fraction, length) = scanner.take_number(6)?;
        microsecond = fraction * 10_i32.pow(6 - length as u32);
        let digits = scanner.take_while(usize::MAX, u8::is_ascii_digit).as_bytes();
        remainder = digits.iter().any(|digit| *digit != b'0').then(|| digits[0] >= b'5');
    }
    scanner.skip_spaces();
    if let Some(hour_offset) = take_meridiem(scanner) {
        hour = (1..=12).contains(&hour).then_some(hour % 12 + hour_offset)?;
    }
    // A leap second is read as the second before it.
    let second = if second == 60 { 59 } else { second };
    Some((Time::new(hour as i8, minute as i8, second as i8, microsecond * 1000).ok()?, remainder))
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
    let is_complete = scanner.0.is_empty()
        || (scanner.0.starts_with([' ', '[']) && !scanner.0.trim_start().starts_with(|it: char| it.is_ascii_digit()));
    Offset::from_seconds(sign * (hours * 3600 + minutes * 60)).ok().filter(|_| is_complete && hours <= MAX_OFFSET_HOURS)
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config { rng_seed: proptest::test_runner::RngSeed::Fixed(1), cases: 20_000, ..Default::default() })]

        /// The fast path does not take a lowercase `t`.
        #[test]
        fn the_fast_path_reads_like_the_general_one(
            date in "(0000|0001|1969|20[0-9:]{2}|9000|9999)-(0[0-9]|1[0-3])-[0-3][0-9]",
            time in "[0-2][0-9]:[0-6][0-9/]:[0-6][0-9](\\.[0-9]{0,8})?(Z|Z|ZZ|\\+01)?",
        ) {
            let conventions = Conventions::default();
            let [fast, general] =
                ['T', 't'].map(|letter| CellReader::new(&conventions).parse_timestamp(&format!("{date}{letter}{time}")));
            assert_eq!(fast, general);
        }
    }
}
