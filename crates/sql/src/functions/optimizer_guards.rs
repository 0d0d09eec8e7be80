//! Hides or refuses the expressions that DataFusion would simplify or convert to other values.

use datafusion::arrow::array::make_array;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue, not_impl_err};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, WindowFrameBound, WindowFrameUnits, binary_expr, cast, lit,
};

use super::aggregates::correct_aggregate;
use super::compare_items::COMPARE_ITEMS_FUNCTION_NAME;
use super::kernel::apply_kernel;
use super::rounding::unify_zeros;
use crate::error::Result;

pub(crate) const NULLABLE_FUNCTION_NAME: &str = "nullable";

pub(super) fn guard_expression(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    let is_changed = correct_aggregate(&mut expression, schema) | unify_zeros(&mut expression, schema);
    match &mut expression {
        // Two lists without a common item would become true or false, also for null.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And | Operator::Or, right })
            if may_become_list(left)
                && may_become_list(right)
                && left.column_refs() == right.column_refs()
                && [&*left, &*right].iter().any(|test| test.nullable(schema).unwrap_or(true)) =>
        {
            let operand = (*right.clone(), DataType::Boolean);
            **right = apply_kernel("identity", operand, DataType::Boolean, |values| Ok(make_array(values.to_data())));
        }
        // `.*` would become `IS NOT NULL`, and a backslash the escape character of `LIKE`.
        Expr::BinaryExpr(BinaryExpr {
            op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch, right, ..
        }) if find_text(right).is_none_or(|pattern| pattern == ".*" || pattern.contains('\\')) => {
            // This suffix matches any position, and the optimizer rewrites no pattern with such a repetition.
            let text_type = right.get_type(schema)?;
            let suffix = cast(lit(r"(?:\x00?)"), text_type.clone());
            **right = cast(binary_expr(*right.clone(), Operator::StringConcat, suffix), text_type);
        }
        Expr::WindowFunction(call)
            if ["lag", "lead"].contains(&call.fun.name())
                && let [value, _, default] = &call.params.args[..]
                && let (Ok(value_type), Ok(default_type)) = (value.get_type(schema), default.get_type(schema))
                && value_type.is_numeric()
                && count_places(&default_type) > count_places(&value_type) =>
        {
            return not_impl_err!("a default of lag or lead with more places than the value; cast both to one type");
        }
        // The search for the bounds of a frame assumes that they ascend, which fails where the clocks change.
        Expr::WindowFunction(call)
            if call.params.window_frame.units == WindowFrameUnits::Range
                && [&call.params.window_frame.start_bound, &call.params.window_frame.end_bound]
                    .into_iter()
                    .any(has_calendar_offset)
                && let [key] = &call.params.order_by[..]
                && matches!(key.expr.get_type(schema), Ok(DataType::Timestamp(_, Some(zone))) if &*zone != "UTC") =>
        {
            return not_impl_err!(
                "RANGE of days or months over timestamptz outside UTC; use hours, or order by a local time"
            );
        }
        _ => return Ok(Transformed::new_transformed(expression, is_changed)),
    }
    Ok(Transformed::yes(expression))
}

/// Returns `value`, which the optimizer and the executor then take for nullable.
pub(crate) fn declare_nullable(value: Expr) -> Expr {
    ScalarUDF::from(Nullable(Signature::any(1, Volatility::Immutable))).call(vec![value])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Nullable(Signature);

impl ScalarUDFImpl for Nullable {
    fn name(&self) -> &str {
        NULLABLE_FUNCTION_NAME
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(argument_types[0].clone())
    }

    fn invoke_with_args(&self, mut arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        Ok(arguments.args.remove(0))
    }
}

fn find_text(constant: &Expr) -> Option<&str> {
    match constant {
        Expr::Cast(cast) => find_text(&cast.expr),
        constant => constant.as_literal()?.try_as_str()?,
    }
}

fn count_places(number_type: &DataType) -> i8 {
    match number_type {
        DataType::Decimal128(_, scale) => *scale,
        _ if number_type.is_floating() => i8::MAX,
        _ => 0,
    }
}

fn has_calendar_offset(bound: &WindowFrameBound) -> bool {
    let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else { return false };
    matches!(offset, ScalarValue::IntervalMonthDayNano(Some(offset)) if offset.months != 0 || offset.days != 0)
}

fn may_become_list(test: &Expr) -> bool {
    match test {
        Expr::Not(test) => may_become_list(test),
        Expr::ScalarFunction(call) => call.name() == COMPARE_ITEMS_FUNCTION_NAME,
        test => matches!(test, Expr::InList(_) | Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. })),
    }
}
