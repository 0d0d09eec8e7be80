//! Converts values to and from text in the spellings of PostgreSQL.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, IntervalMonthDayNanoArray, StringViewArray, TimestampMicrosecondArray,
};
use datafusion::arrow::compute::cast_with_options;
use datafusion::arrow::compute::kernels::cast_utils::{
    IntervalParseConfig, IntervalUnit, parse_interval_month_day_nano_config,
};
use datafusion::arrow::datatypes::{
    DataType, DurationMicrosecondType, Float32Type, Float64Type, IntervalMonthDayNanoType, TimeUnit,
    TimestampMicrosecondType,
};
use datafusion::common::exec_datafusion_err;
use datafusion::common::format::DEFAULT_CAST_OPTIONS;
use datafusion::logical_expr::Expr;
use jiff::Timestamp;
use jiff::fmt::temporal::Pieces;
use jiff::tz::{Offset, TimeZone};
use userseq_model::{Amount, MICROS_PER_DAY};

use super::intervals::{DURATION_TYPE, INTERVAL_TYPE};
use super::kernel::apply_kernel;
use crate::error::Result;
use crate::format_decimal;

/// The period after which the dates and weekdays of the Gregorian calendar repeat.
const CALENDAR_CYCLE_YEARS: i64 = 400;
const CALENDAR_CYCLE_MICROS: i64 = 146_097 * MICROS_PER_DAY;

type Formatter = fn(&dyn Array) -> Result<StringViewArray>;

/// Returns the text of `value`, unless Arrow spells that type as PostgreSQL does.
pub(super) fn format_value(value: &Expr, value_type: &DataType) -> Option<Expr> {
    let (input_type, format_values) = find_formatter(value_type)?;
    let convert = move |values: &dyn Array| Ok(Arc::new(format_values(values)?) as ArrayRef);
    Some(apply_kernel("to_text", (value.clone(), input_type), DataType::Utf8View, convert))
}

/// Returns the type to which values of `value_type` must be cast, and the function that then gives their text.
pub(crate) fn find_formatter(value_type: &DataType) -> Option<(DataType, Formatter)> {
    Some(match value_type {
        DataType::Float64 => (DataType::Float64, |values| {
            Ok(values
                .as_primitive::<Float64Type>()
                .iter()
                .map(|value| value.map(|value| format_float(value, 15)))
                .collect())
        }),
        DataType::Float32 => (DataType::Float32, |values| {
            Ok(values
                .as_primitive::<Float32Type>()
                .iter()
                .map(|value| value.map(|value| format_float(value, 6)))
                .collect())
        }),
        // The scale of a property is not that of its input.
        DataType::Decimal128(_, scale) if *scale >= Amount::PLACE_COUNT as i8 => {
            (value_type.clone(), |values| Ok((0..values.len()).map(|row| format_decimal(values, row)).collect()))
        }
        DataType::Timestamp(_, zone) => (DataType::Timestamp(TimeUnit::Microsecond, zone.clone()), format_timestamps),
        DataType::Duration(_) => (DURATION_TYPE, |values| {
            let format_duration = |length| format_interval(0, length / MICROS_PER_DAY, length % MICROS_PER_DAY);
            Ok(values.as_primitive::<DurationMicrosecondType>().iter().map(|it| it.map(format_duration)).collect())
        }),
        DataType::Interval(_) => (INTERVAL_TYPE, |values| {
            let intervals = values.as_primitive::<IntervalMonthDayNanoType>().iter();
            Ok(intervals
                .map(|it| it.map(|it| format_interval(it.months.into(), it.days.into(), it.nanoseconds / 1000)))
                .collect())
        }),
        _ => return None,
    })
}

/// Uses an exponent from `10^digit_count` on.
fn format_float(value: impl fmt::Display + fmt::LowerExp, digit_count: i32) -> String {
    match format!("{value:e}")
        .split_once('e')
        .and_then(|(digits, exponent)| Some((digits, exponent.parse::<i32>().ok()?)))
    {
        Some((digits, exponent)) if !(-4..digit_count).contains(&exponent) => format!("{digits}e{exponent:+03}"),
        _ => value.to_string().replace("inf", "Infinity"),
    }
}

fn find_zone(time_type: &DataType) -> Result<Option<TimeZone>> {
    let DataType::Timestamp(_, Some(name)) = time_type else { return Ok(None) };
    TimeZone::get(name).map(Some).map_err(|error| exec_datafusion_err!("{error}"))
}

fn format_timestamps(times: &dyn Array) -> Result<StringViewArray> {
    let zone = find_zone(times.data_type())?;
    let format_time = |microseconds: i64| {
        // `Timestamp` ends on 9999-12-30, so a later time is formatted as the same day of an earlier cycle.
        let excess = microseconds.saturating_sub(Timestamp::MAX.as_microsecond()).max(0);
        let cycle_count = excess.unsigned_abs().div_ceil(CALENDAR_CYCLE_MICROS.unsigned_abs()) as i64;
        let time = Timestamp::from_microsecond(microseconds - cycle_count * CALENDAR_CYCLE_MICROS)
            .map_err(|error| exec_datafusion_err!("{error}"))?;
        let offset = zone.as_ref().map(|zone| zone.to_offset(time));
        let local_time = offset.unwrap_or(Offset::UTC).to_datetime(time);
        Ok(format!(
            "{:04}-{} {}{}",
            i64::from(local_time.year()) + cycle_count * CALENDAR_CYCLE_YEARS,
            local_time.strftime("%m-%d"),
            local_time.time(),
            offset.map(|it| it.to_string()).unwrap_or_default()
        ))
    };
    times.as_primitive::<TimestampMicrosecondType>().iter().map(|time| time.map(format_time).transpose()).collect()
}

fn format_interval(months: i64, days: i64, microseconds: i64) -> String {
    let (mut parts, mut follows_negative) = (Vec::new(), false);
    for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")].into_iter().filter(|it| it.0 != 0)
    {
        let sign = if follows_negative && count > 0 { "+" } else { "" };
        parts.push(format!("{sign}{count} {unit}{}", if count == 1 { "" } else { "s" }));
        follows_negative = count < 0;
    }
    if microseconds != 0 || parts.is_empty() {
        let sign = if microseconds < 0 {
            "-"
        } else if follows_negative {
            "+"
        } else {
            ""
        };
        let (seconds, fraction) = (microseconds.unsigned_abs() / 1_000_000, microseconds.unsigned_abs() % 1_000_000);
        let fraction = format!(".{fraction:06}");
        let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
        parts.push(format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60));
    }
    parts.join(" ")
}

/// Returns `text` as a timestamp of `zone`, or as a local time, which ignores an offset. Arrow requires the seconds, applies every
/// offset, and fails on the hours that a zone skips or repeats. It still parses what is not ISO 8601, such as the name of a zone.
pub(super) fn parse_timestamp(text: Expr, zone: Option<Arc<str>>) -> Expr {
    let time_type = DataType::Timestamp(TimeUnit::Microsecond, zone);
    let name = if matches!(time_type, DataType::Timestamp(_, None)) { "parse_timestamp" } else { "parse_timestamptz" };
    apply_kernel(name, (text, DataType::Utf8View), time_type.clone(), move |texts| {
        let zone = find_zone(&time_type)?;
        let parse_text = |text: &str| match parse_iso_timestamp(text.trim(), zone.as_ref()) {
            Ok(microseconds) => Ok(microseconds),
            Err(_) => cast_with_options(&StringViewArray::from(vec![text]), &time_type, &DEFAULT_CAST_OPTIONS)
                .map(|times| times.as_primitive::<TimestampMicrosecondType>().value(0)),
        };
        let times = texts.as_string_view().iter().map(|text| text.map(parse_text).transpose());
        Ok(Arc::new(times.collect::<Result<TimestampMicrosecondArray, _>>()?.with_data_type(time_type.clone())))
    })
}

pub(crate) fn parse_iso_timestamp(text: &str, zone: Option<&TimeZone>) -> Result<i64, jiff::Error> {
    let pieces = parse_pieces(text)?;
    let local_time = pieces.date().to_datetime(pieces.time().unwrap_or_default());
    let time = match (zone, pieces.to_numeric_offset()) {
        (None, _) => Offset::UTC.to_timestamp(local_time)?,
        (Some(_), Some(offset)) => offset.to_timestamp(local_time)?,
        (Some(zone), None) => zone.to_ambiguous_timestamp(local_time).later()?,
    };
    Ok((time.as_nanosecond() + 500).div_euclid(1000) as i64)
}

/// JDBC sends a date with an offset and no time, as in `2025-03-05 +00`.
fn parse_pieces(text: &str) -> Result<Pieces<'static>, jiff::Error> {
    match text.split_once(' ') {
        Some((date, offset)) if offset.starts_with(['+', '-']) => {
            Pieces::parse(&format!("{date}T00{offset}")).map(Pieces::into_owned)
        }
        _ => Pieces::parse(text).map(Pieces::into_owned),
    }
}

/// Returns the date with which `text` starts. Arrow would convert a time with an offset to UTC first.
pub(super) fn parse_date(text: Expr) -> Expr {
    apply_kernel("parse_date", (text, DataType::Utf8View), DataType::Date32, |texts| {
        let remove_time = |text: &str| parse_pieces(text.trim()).map_or(text.to_owned(), |it| it.date().to_string());
        let dates = StringViewArray::from_iter(texts.as_string_view().iter().map(|text| text.map(remove_time)));
        Ok(cast_with_options(&dates, &DataType::Date32, &DEFAULT_CAST_OPTIONS)?)
    })
}

/// A number without a unit is seconds, where Arrow's cast takes months.
pub(super) fn parse_interval(text: Expr) -> Expr {
    apply_kernel("parse_interval", (text, DataType::Utf8View), INTERVAL_TYPE, |texts| {
        let parse_text =
            |text| parse_interval_month_day_nano_config(text, IntervalParseConfig::new(IntervalUnit::Second));
        let intervals = texts.as_string_view().iter().map(|text| text.map(parse_text).transpose());
        Ok(Arc::new(intervals.collect::<Result<IntervalMonthDayNanoArray, _>>()?))
    })
}
