//! Lets the floats that stand for PostgreSQL's decimals round like those: 0.3 / 0.1 is 3, and 1.005 rounds to 1.01.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Float64Array, make_array};
use datafusion::arrow::compute::binary;
use datafusion::arrow::datatypes::{DataType, Float32Type, Float64Type, Int32Type};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Case, ColumnarValue, Expr, ExprSchemable, cast};

use super::kernel::{apply_kernel, create_kernel};

/// Returns the float that is nearest to the first 15 digits of `value`, where those include a fraction.
fn keep_significant_digits(value: f64) -> f64 {
    let place_count = 14.0 - value.abs().log10().floor();
    // Larger powers of ten are not exact.
    if !(1.0..=22.0).contains(&place_count) {
        return value + 0.0;
    }
    let factor = 10_f64.powi(place_count as i32);
    (value * factor).round() / factor
}

pub(super) fn divide_decimals(dividend: Expr, divisor: Expr) -> Expr {
    let quotient = cast(dividend, DataType::Float64) / cast(divisor, DataType::Float64);
    apply_kernel("significant_digits", (quotient, DataType::Float64), DataType::Float64, |values| {
        Ok(Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(keep_significant_digits)))
    })
}

/// Replaces -0 by 0 in the floats that `expression` compares by their bits. Returns whether it has any.
pub(super) fn unify_zeros(expression: &mut Expr, schema: &DFSchema) -> bool {
    let operands: Vec<&mut Expr> = match expression {
        Expr::InList(test) => test.list.iter_mut().chain([&mut *test.expr]).collect(),
        Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => {
            when_then_expr.iter_mut().map(|(test, _)| &mut **test).chain([&mut **value]).collect()
        }
        Expr::ScalarFunction(call) if call.name() == "nullif" => call.args.iter_mut().collect(),
        Expr::AggregateFunction(call) => {
            let arguments = call.params.args.iter_mut().filter(|_| call.params.distinct);
            call.params.order_by.iter_mut().map(|key| &mut key.expr).chain(arguments).collect()
        }
        Expr::WindowFunction(call) => {
            call.params.order_by.iter_mut().map(|key| &mut key.expr).chain(&mut call.params.partition_by).collect()
        }
        _ => return false,
    };
    operands.into_iter().fold(false, |is_changed, operand| remove_sign_of_zero(operand, schema) | is_changed)
}

/// Returns whether `value` is a float.
pub(super) fn remove_sign_of_zero(value: &mut Expr, schema: &DFSchema) -> bool {
    let Ok(float_type @ (DataType::Float32 | DataType::Float64)) = value.get_type(schema) else { return false };
    let argument = (std::mem::take(value), float_type.clone());
    *value = apply_kernel("unsigned_zero", argument, float_type, |values| Ok(replace_negative_zeros(values)));
    true
}

pub(super) fn replace_negative_zeros(values: &dyn Array) -> ArrayRef {
    match values.data_type() {
        DataType::Float32 => {
            Arc::new(values.as_primitive::<Float32Type>().unary::<_, Float32Type>(|value| value + 0.0))
        }
        DataType::Float64 => {
            Arc::new(values.as_primitive::<Float64Type>().unary::<_, Float64Type>(|value| value + 0.0))
        }
        _ => make_array(values.to_data()),
    }
}

/// Returns the call of `round` or else `trunc` of a float, to `place_count` places.
pub(super) fn round_float(value: Expr, place_count: Expr, is_round: bool) -> Expr {
    let round_value = move |value: f64, place_count: i32| {
        let factor = 10_f64.powi(place_count.saturating_abs().min(f64::MAX_10_EXP));
        let scaled = keep_significant_digits(if place_count < 0 { value / factor } else { value * factor });
        let whole = if is_round { scaled.round() } else { scaled.trunc() };
        match place_count {
            _ if !scaled.is_finite() => value,
            ..0 => whole * factor + 0.0,
            0.. => whole / factor + 0.0,
        }
    };
    let round_values = move |arguments: &[ColumnarValue]| {
        let arrays = ColumnarValue::values_to_arrays(arguments)?;
        let results: Float64Array =
            binary(arrays[0].as_primitive::<Float64Type>(), arrays[1].as_primitive::<Int32Type>(), round_value)?;
        Ok(ColumnarValue::Array(Arc::new(results)))
    };
    let (name, types) =
        (if is_round { "round_float" } else { "truncate_float" }, vec![DataType::Float64, DataType::Int32]);
    create_kernel(name, types, DataType::Float64, round_values).call(vec![value, cast(place_count, DataType::Int32)])
}
