//! Compares and scales intervals. Arrow would compare their months first and then their days, so that 36 hours are less than a day.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, DurationMicrosecondArray, IntervalMonthDayNanoArray};
use datafusion::arrow::compute::try_binary;
use datafusion::arrow::datatypes::{
    DataType, DurationMicrosecondType, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit,
    TimeUnit,
};
use datafusion::arrow::error::ArrowError;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Case, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarUDF, cast, lit};
use userseq_model::MICROS_PER_DAY;

use super::kernel::{apply_kernel, create_kernel};
use super::rounding::remove_sign_of_zero;
use crate::error::Result;

pub(super) const INTERVAL_TYPE: DataType = DataType::Interval(IntervalUnit::MonthDayNano);
/// The type of the difference of two timestamps.
pub(super) const DURATION_TYPE: DataType = DataType::Duration(TimeUnit::Microsecond);
pub(super) const DAYS_PER_MONTH: i64 = 30;
const SPLIT_DAYS_FUNCTION_NAME: &str = "split_days";

pub(crate) fn is_interval(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Interval(_) | DataType::Duration(_))
}

/// Makes `expression` compare the lengths of its operands, if those are intervals.
pub(super) fn compare_lengths(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    let (operands, returns_operand): (Vec<&mut Expr>, _) = match &mut expression {
        Expr::BinaryExpr(binary)
            if matches!(binary.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom) =>
        {
            (vec![&mut binary.left, &mut binary.right], false)
        }
        Expr::Between(test) => (vec![&mut test.expr, &mut test.low, &mut test.high], false),
        Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => {
            (when_then_expr.iter_mut().map(|(test, _)| &mut **test).chain([&mut **value]).collect(), false)
        }
        Expr::InList(test) => (test.list.iter_mut().chain([&mut *test.expr]).collect(), false),
        Expr::ScalarFunction(call) if ["greatest", "least", "nullif"].contains(&call.name()) => {
            if !call.args.iter().all(|operand| operand.get_type(schema).is_ok_and(|it| it == INTERVAL_TYPE)) {
                return Ok(Transformed::no(expression));
            }
            call.func = create_interval_selector(call.name(), call.args.len()).into();
            return Ok(Transformed::yes(expression));
        }
        Expr::AggregateFunction(call) if call.params.distinct || ["min", "max"].contains(&call.func.name()) => {
            (call.params.args.iter_mut().collect(), true)
        }
        Expr::WindowFunction(call) => {
            let (is_extreme, parameters) = (["min", "max"].contains(&call.fun.name()), &mut call.params);
            let keys = parameters.order_by.iter_mut().map(|key| &mut key.expr).chain(&mut parameters.partition_by);
            (keys.chain(parameters.args.iter_mut().filter(|_| is_extreme)).collect(), true)
        }
        _ => return Ok(Transformed::no(expression)),
    };
    let mut is_changed = false;
    for operand in operands.into_iter().filter(|operand| operand.get_type(schema).is_ok_and(|it| it == INTERVAL_TYPE)) {
        let length = measure_interval(operand.clone(), schema);
        (*operand, is_changed) = (if returns_operand { cast(length, INTERVAL_TYPE) } else { length }, true);
    }
    Ok(Transformed::new_transformed(expression, is_changed))
}

/// Returns `greatest`, `least` or `nullif` of intervals, which compares their lengths and returns one of them unchanged.
fn create_interval_selector(name: &str, argument_count: usize) -> ScalarUDF {
    let (is_nullif, sign) = (name == "nullif", if name == "least" { 1 } else { -1 });
    let select_intervals = move |arguments: &[ColumnarValue]| {
        let arrays = ColumnarValue::values_to_arrays(arguments)?;
        let select_interval = |row: usize| {
            let get_value = |array: &ArrayRef| {
                array.is_valid(row).then(|| array.as_primitive::<IntervalMonthDayNanoType>().value(row))
            };
            if is_nullif {
                let other_length = get_value(&arrays[1]).map(count_microseconds);
                return get_value(&arrays[0]).filter(|value| Some(count_microseconds(*value)) != other_length);
            }
            arrays.iter().filter_map(get_value).min_by_key(|value| sign * count_microseconds(*value))
        };
        Ok(ColumnarValue::Array(Arc::new(IntervalMonthDayNanoArray::from_iter(
            (0..arrays[0].len()).map(select_interval),
        ))))
    };
    create_kernel(&format!("{name}_interval"), vec![INTERVAL_TYPE; argument_count], INTERVAL_TYPE, select_intervals)
}

/// Makes `plan` order intervals by their lengths, and -0 like 0, if it is a sort.
pub(super) fn sort_by_lengths(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Sort(sort) = &mut plan else { return Ok(Transformed::no(plan)) };
    let schema = sort.input.schema();
    for key in &mut sort.expr {
        if key.expr.get_type(schema).is_ok_and(|it| it == INTERVAL_TYPE) {
            key.expr = measure_interval(key.expr.clone(), schema);
        }
        remove_sign_of_zero(&mut key.expr, schema);
    }
    Ok(Transformed::yes(plan))
}

fn measure_interval(interval: Expr, schema: &DFSchema) -> Expr {
    match interval {
        Expr::Cast(cast) if cast.expr.get_type(schema).is_ok_and(|it| it == INTERVAL_TYPE) => {
            measure_interval(*cast.expr, schema)
        }
        Expr::ScalarFunction(mut call) if call.name() == SPLIT_DAYS_FUNCTION_NAME => call.args.remove(0),
        interval => apply_kernel("interval_length", (interval, INTERVAL_TYPE), DURATION_TYPE, |intervals| {
            let measure = |interval| i64::try_from(count_microseconds(interval)).map_err(|_| create_range_error());
            Ok(Arc::new(
                intervals
                    .as_primitive::<IntervalMonthDayNanoType>()
                    .try_unary::<_, DurationMicrosecondType, _>(measure)?,
            ))
        }),
    }
}

/// Returns the interval of `duration`, a difference of timestamps. Each 24 hours become a day, where Arrow's cast keeps hours.
pub(super) fn split_days(duration: Expr) -> Expr {
    apply_kernel(SPLIT_DAYS_FUNCTION_NAME, (duration, DURATION_TYPE), INTERVAL_TYPE, |durations| {
        let split = |length: i64| {
            IntervalMonthDayNano::new(0, (length / MICROS_PER_DAY) as i32, length % MICROS_PER_DAY * 1000)
        };
        Ok(Arc::new(durations.as_primitive::<DurationMicrosecondType>().unary::<_, IntervalMonthDayNanoType>(split)))
    })
}

fn count_microseconds(interval: IntervalMonthDayNano) -> i128 {
    let day_count = i64::from(interval.months) * DAYS_PER_MONTH + i64::from(interval.days);
    i128::from(day_count) * i128::from(MICROS_PER_DAY) + i128::from(interval.nanoseconds / 1000)
}

/// Returns the length of `interval` in UTC, if it is a constant of days and whole microseconds.
pub(super) fn convert_to_duration(interval: &Expr) -> Option<Expr> {
    let ScalarValue::IntervalMonthDayNano(Some(interval)) = interval.as_literal()? else { return None };
    let length = i64::try_from(count_microseconds(*interval))
        .ok()
        .filter(|_| interval.months == 0 && interval.nanoseconds % 1000 == 0)?;
    Some(lit(ScalarValue::DurationMicrosecond(Some(length))))
}

/// Multiplies or divides `interval` by `number`. The fraction of a month goes to the days, and that of a day to the time.
pub(super) fn scale_interval((interval, interval_type): (Expr, &DataType), is_division: bool, number: Expr) -> Expr {
    let interval_type = if matches!(interval_type, DataType::Duration(_)) { DURATION_TYPE } else { INTERVAL_TYPE };
    let scale = move |value: f64, number: f64| if is_division { value / number } else { value * number };
    let scale_values = move |arguments: &[ColumnarValue]| {
        let arrays = ColumnarValue::values_to_arrays(arguments)?;
        let numbers = arrays[1].as_primitive::<Float64Type>();
        if let Some(durations) = arrays[0].as_primitive_opt::<DurationMicrosecondType>() {
            let results: DurationMicrosecondArray =
                try_binary(durations, numbers, |duration, number| convert_number(scale(duration as f64, number)))?;
            return Ok(ColumnarValue::Array(Arc::new(results)));
        }
        let intervals = arrays[0].as_primitive::<IntervalMonthDayNanoType>();
        let results: IntervalMonthDayNanoArray = try_binary(intervals, numbers, |interval, number| {
            let months = scale(interval.months.into(), number);
            let days =
                scale(interval.days.into(), number) + (months.fract() * DAYS_PER_MONTH as f64 * 1e6).round() / 1e6;
            let microseconds =
                scale((interval.nanoseconds / 1000) as f64, number) + days.fract() * MICROS_PER_DAY as f64;
            let nanoseconds = convert_number::<i64>(microseconds)?.checked_mul(1000).ok_or_else(create_range_error)?;
            Ok(IntervalMonthDayNano::new(convert_number(months.trunc())?, convert_number(days.trunc())?, nanoseconds))
        })?;
        Ok(ColumnarValue::Array(Arc::new(results) as ArrayRef))
    };
    let name = if is_division { "divide_interval" } else { "multiply_interval" };
    create_kernel(name, vec![interval_type.clone(), DataType::Float64], interval_type.clone(), scale_values)
        .call(vec![cast(interval, interval_type), cast(number, DataType::Float64)])
}

fn convert_number<T: TryFrom<i128>>(number: f64) -> Result<T, ArrowError> {
    T::try_from(number.round_ties_even() as i128).ok().filter(|_| number.is_finite()).ok_or_else(create_range_error)
}

fn create_range_error() -> ArrowError {
    ArrowError::ComputeError("the interval is out of range, or was divided by zero".to_owned())
}
