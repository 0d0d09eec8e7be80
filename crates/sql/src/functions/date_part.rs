//! `extract` and `date_part`. DataFusion returns integers, which lack the fraction of a second and truncate when divided.

use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray, Float64Array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, DurationMicrosecondType, Float64Type, IntervalMonthDayNanoType};
use datafusion::common::not_impl_err;
use datafusion::functions::datetime::date_part;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature};
use userseq_model::MICROS_PER_DAY;

use super::intervals::{DAYS_PER_MONTH, DURATION_TYPE, INTERVAL_TYPE, is_interval};
use crate::error::Result;

const MICROS_PER_MINUTE: i64 = 60_000_000;

pub(super) fn create_date_part() -> ScalarUDF {
    DatePart(date_part()).into()
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DatePart(Arc<ScalarUDF>);

impl ScalarUDFImpl for DatePart {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn aliases(&self) -> &[String] {
        self.0.aliases()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn invoke_with_args(&self, mut arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let ColumnarValue::Scalar(unit) = &arguments.args[0] else {
            return not_impl_err!("date_part with a unit that is not a constant");
        };
        let (unit, row_count) =
            (unit.to_string().trim_matches(['\'', '"']).to_ascii_lowercase(), arguments.number_rows);
        let unit = if unit.len() > 2 { unit.trim_end_matches('s') } else { &unit };
        if is_interval(&arguments.args[1].data_type()) {
            return Ok(ColumnarValue::Array(Arc::new(extract_from_intervals(
                unit,
                &arguments.args[1].to_array(row_count)?,
            )?)));
        }
        let microseconds_per_unit = find_fraction_unit(unit);
        if microseconds_per_unit.is_some() {
            arguments.args[0] = ColumnarValue::Scalar("microsecond".into());
        }
        let parts = cast(&self.0.inner().invoke_with_args(arguments)?.into_array(row_count)?, &DataType::Float64)?;
        let divisor = microseconds_per_unit.unwrap_or(1.0);
        Ok(ColumnarValue::Array(Arc::new(
            parts.as_primitive::<Float64Type>().unary::<_, Float64Type>(|part| part / divisor),
        )))
    }
}

/// Returns the microseconds in `unit`, if that measures the seconds of a minute with their fraction.
fn find_fraction_unit(unit: &str) -> Option<f64> {
    match unit {
        "second" | "sec" | "s" => Some(1e6),
        "millisecond" | "msec" | "ms" => Some(1e3),
        "microsecond" | "usec" | "us" => Some(1.0),
        _ => None,
    }
}

/// A difference of timestamps has days of 24 hours, and no months.
fn extract_from_intervals(unit: &str, intervals: &dyn Array) -> Result<Float64Array> {
    let fraction_unit = find_fraction_unit(unit);
    let extract_part: &dyn Fn(i64, i64, i64) -> f64 = match unit {
        "epoch" => &|months, days, microseconds| {
            let day_count = (months / 12) as f64 * 365.25 + (months % 12 * DAYS_PER_MONTH + days) as f64;
            (day_count * MICROS_PER_DAY as f64 + microseconds as f64) / 1e6
        },
        "year" => &|months, _, _| (months / 12) as f64,
        "month" => &|months, _, _| (months % 12) as f64,
        "day" => &|_, days, _| days as f64,
        "hour" => &|_, _, microseconds| (microseconds / MICROS_PER_MINUTE / 60) as f64,
        "minute" => &|_, _, microseconds| (microseconds / MICROS_PER_MINUTE % 60) as f64,
        _ if fraction_unit.is_some() => {
            &|_, _, microseconds| (microseconds % MICROS_PER_MINUTE) as f64 / fraction_unit.unwrap_or(1.0)
        }
        _ => {
            return not_impl_err!(
                "the unit {unit} of an interval; use epoch, year, month, day, hour, minute or second"
            );
        }
    };
    if matches!(intervals.data_type(), DataType::Duration(_)) {
        let extract_from_duration = |length| extract_part(0, length / MICROS_PER_DAY, length % MICROS_PER_DAY);
        return Ok(cast(intervals, &DURATION_TYPE)?
            .as_primitive::<DurationMicrosecondType>()
            .unary(extract_from_duration));
    }
    Ok(cast(intervals, &INTERVAL_TYPE)?
        .as_primitive::<IntervalMonthDayNanoType>()
        .unary(|interval| extract_part(interval.months.into(), interval.days.into(), interval.nanoseconds / 1000)))
}
