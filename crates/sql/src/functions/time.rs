//! `AT TIME ZONE`, the days of a time zone, the precision of timestamps, and the patterns of `to_char`.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, TimestampMicrosecondArray};
use datafusion::arrow::compute::try_binary;
use datafusion::arrow::datatypes::{
    DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, TimeUnit, TimestampMicrosecondType,
};
use datafusion::arrow::error::ArrowError;
use datafusion::common::{ScalarValue, exec_datafusion_err, exec_err, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::{
    ColumnarValue, Expr, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, cast, lit,
};
use jiff::tz::{Offset, TimeZone};
use jiff::{Span, Timestamp};

use super::kernel::create_kernel;
use crate::error::Result;

pub(crate) const TIME_ZONE_FUNCTION_NAME: &str = "timezone";
pub(crate) const ROUND_TIMESTAMP_FUNCTION_NAME: &str = "round_timestamp";
/// PostgreSQL counts microseconds from 2000-01-01, and rounds a half away from that.
const POSTGRES_EPOCH: i64 = 946_684_800_000_000;

/// Each pattern of PostgreSQL that is supported, before its prefixes, and its equivalent for DataFusion.
const FORMAT_PATTERNS: [(&str, &str); 17] = [
    ("YYYY", "%Y"),
    ("IYYY", "%G"),
    ("YY", "%y"),
    ("MM", "%m"),
    ("FMMonth", "%B"),
    ("Mon", "%b"),
    ("IW", "%V"),
    ("DDD", "%j"),
    ("DD", "%d"),
    ("FMDay", "%A"),
    ("Dy", "%a"),
    ("ID", "%u"),
    ("HH24", "%H"),
    ("HH12", "%I"),
    ("MI", "%M"),
    ("SS", "%S"),
    ("US", "%6f"),
];

/// Returns the format of DataFusion for `format`, the second argument of `to_char`, `to_date` or `to_timestamp`.
pub(super) fn translate_format(format: &Expr) -> Result<Expr> {
    let Some(mut rest) = format.as_literal().and_then(|value| value.try_as_str()?) else {
        return not_impl_err!("a format of times that is not a constant");
    };
    let mut translation = String::new();
    while !rest.is_empty() {
        let (pattern, replacement) = match FORMAT_PATTERNS.into_iter().find(|(pattern, _)| rest.starts_with(pattern)) {
            Some(pair) if !rest.starts_with("SSSS") => pair,
            None if rest.starts_with(['-', '/', ':', '.', ',', ' ']) => (&rest[..1], &rest[..1]),
            _ => {
                let patterns = FORMAT_PATTERNS.map(|(pattern, _)| pattern).join(", ");
                return not_impl_err!("{rest:?} in a format of times; use {patterns}");
            }
        };
        translation.push_str(replacement);
        rest = &rest[pattern.len()..];
    }
    Ok(lit(translation))
}

pub(super) fn create_time_zone_function(session_zone: Arc<str>) -> ScalarUDF {
    ZoneConversion { session_zone, signature: Signature::any(2, Volatility::Immutable) }.into()
}

/// Returns the local time of `zone` if `time` is an instant, and the instant if it is a local time.
pub(super) fn convert_time_zone(time: Expr, zone: Arc<str>) -> Expr {
    create_time_zone_function(zone.clone()).call(vec![lit(&*zone), time])
}

/// Adds or subtracts the months and days of `interval` on the calendar of `zone`, and then its fixed part.
pub(super) fn add_local_interval((instant, zone): (Expr, Arc<str>), operator: Operator, interval: Expr) -> Expr {
    let (time_type, interval_type) = (
        DataType::Timestamp(TimeUnit::Microsecond, Some(zone.clone())),
        DataType::Interval(IntervalUnit::MonthDayNano),
    );
    let (sign, name) = if operator == Operator::Plus { (1, "add_interval") } else { (-1, "subtract_interval") };
    let zone = TimeZone::get(&zone);
    let add_interval = move |microseconds, interval: IntervalMonthDayNano| {
        let (zone, mut time) = (zone.as_ref().map_err(jiff::Error::clone)?, Timestamp::from_microsecond(microseconds)?);
        let months = Span::new().try_months(sign * i64::from(interval.months))?;
        let spans = [months, Span::new().try_days(sign * i64::from(interval.days))?];
        for span in spans.into_iter().filter(|span| !span.is_zero()) {
            time = zone.to_ambiguous_timestamp(zone.to_datetime(time).checked_add(span)?).later()?;
        }
        Ok::<_, jiff::Error>(time.as_microsecond() + sign * (interval.nanoseconds / 1000))
    };
    let add_intervals = move |arguments: &[ColumnarValue]| {
        let arrays = ColumnarValue::values_to_arrays(arguments)?;
        let sums: TimestampMicrosecondArray = try_binary(
            arrays[0].as_primitive::<TimestampMicrosecondType>(),
            arrays[1].as_primitive::<IntervalMonthDayNanoType>(),
            |time, interval| add_interval(time, interval).map_err(|error| ArrowError::ComputeError(error.to_string())),
        )?;
        Ok(ColumnarValue::Array(Arc::new(sums.with_data_type(arrays[0].data_type().clone()))))
    };
    let types = vec![time_type.clone(), interval_type.clone()];
    create_kernel(name, types, time_type.clone(), add_intervals)
        .call(vec![cast(instant, time_type), cast(interval, interval_type)])
}

/// `timezone(zone, time)` converts an instant to the local time of `zone`, and a local time to an instant.
#[derive(Debug, PartialEq, Eq, Hash)]
struct ZoneConversion {
    session_zone: Arc<str>,
    signature: Signature,
}

impl ScalarUDFImpl for ZoneConversion {
    fn name(&self) -> &str {
        TIME_ZONE_FUNCTION_NAME
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn with_updated_config(&self, options: &ConfigOptions) -> Option<ScalarUDF> {
        Some(create_time_zone_function(options.execution.time_zone.as_deref()?.into()))
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        match &argument_types[1] {
            DataType::Timestamp(_, zone) => {
                Ok(DataType::Timestamp(TimeUnit::Microsecond, zone.is_none().then(|| self.session_zone.clone())))
            }
            other => not_impl_err!("AT TIME ZONE of the type {other}; cast it to timestamp or timestamptz"),
        }
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [ColumnarValue::Scalar(zone), times] = &arguments.args[..] else {
            return not_impl_err!("AT TIME ZONE with a zone that is not a constant");
        };
        // These are zones with summer time, but fixed offsets in PostgreSQL.
        let is_ambiguous = |name: &&str| ["CET", "EET", "MET", "WET"].contains(&name.to_ascii_uppercase().as_str());
        let Some(zone) =
            zone.try_as_str().flatten().filter(|name| !is_ambiguous(name)).and_then(|name| TimeZone::get(name).ok())
        else {
            return not_impl_err!("the time zone {zone}; expected a name such as 'Europe/Paris'");
        };
        let DataType::Timestamp(_, input_zone) = times.data_type() else { unreachable!("return_type has checked it") };
        let convert = |microseconds| {
            let time = Timestamp::from_microsecond(microseconds)?;
            let converted = match input_zone {
                Some(_) => Offset::UTC.to_timestamp(zone.to_datetime(time)),
                None => zone.to_ambiguous_timestamp(Offset::UTC.to_datetime(time)).later(),
            };
            converted.map(Timestamp::as_microsecond)
        };
        let times = times.cast_to(&DataType::Timestamp(TimeUnit::Microsecond, input_zone.clone()), None)?;
        let times = times.into_array(arguments.number_rows)?;
        let times =
            times.as_primitive::<TimestampMicrosecondType>().try_unary::<_, TimestampMicrosecondType, _>(convert);
        let times = times.map_err(|error: jiff::Error| exec_datafusion_err!("{error}"))?;
        Ok(ColumnarValue::Array(Arc::new(times.with_data_type(arguments.return_type().clone()))))
    }
}

pub(super) fn create_round_timestamp_function() -> ScalarUDF {
    TimestampRounding(Signature::any(2, Volatility::Immutable)).into()
}

/// `round_timestamp(time, precision)` keeps `precision` digits of the fraction of a second.
#[derive(Debug, PartialEq, Eq, Hash)]
struct TimestampRounding(Signature);

impl ScalarUDFImpl for TimestampRounding {
    fn name(&self) -> &str {
        ROUND_TIMESTAMP_FUNCTION_NAME
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        match argument_types {
            [time_type @ DataType::Timestamp(TimeUnit::Microsecond, _), DataType::Int64] => Ok(time_type.clone()),
            _ => not_impl_err!("{ROUND_TIMESTAMP_FUNCTION_NAME} of these types; cast to timestamp(precision)"),
        }
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [times, ColumnarValue::Scalar(ScalarValue::Int64(Some(precision @ 0..)))] = &arguments.args[..] else {
            return exec_err!("the precision of a timestamp must be a constant from 0 on");
        };
        let step = 10_i64.pow(6 - (*precision).min(6) as u32);
        let round_time = |time: i64| {
            let offset = time.saturating_sub(POSTGRES_EPOCH);
            offset.saturating_add(offset.signum() * (step / 2)) / step * step + POSTGRES_EPOCH
        };
        let times = times.to_array(arguments.number_rows)?;
        let times = times.as_primitive::<TimestampMicrosecondType>().unary::<_, TimestampMicrosecondType>(round_time);
        Ok(ColumnarValue::Array(Arc::new(times.with_data_type(arguments.return_type().clone()))))
    }
}
