//! Hides or refuses the expressions that DataFusion would simplify or convert to other values.

use datafusion::arrow::array::make_array;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue, not_impl_err};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Operator, WindowFrameBound, WindowFrameUnits, cast, lit,
};

use super::kernel::apply_kernel;
use crate::error::Result;

pub(super) fn guard_expression(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    match &mut expression {
        // Two lists without a common item would become true or false, also for null.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::And | Operator::Or, right })
            if may_become_list(left)
                && may_become_list(right)
                && left.column_refs() == right.column_refs()
                && left.nullable(schema).unwrap_or(true) =>
        {
            let operand = (*right.clone(), DataType::Boolean);
            **right = apply_kernel("identity", operand, DataType::Boolean, |values| Ok(make_array(values.to_data())));
        }
        // This pattern would become `IS NOT NULL`.
        Expr::BinaryExpr(BinaryExpr { op: Operator::RegexMatch | Operator::RegexIMatch, right, .. })
            if is_pattern_for_all(right) =>
        {
            **right = cast(lit("(?:.*)"), right.get_type(schema)?);
        }
        Expr::WindowFunction(call)
            if ["lag", "lead"].contains(&call.fun.name())
                && let [value, _, default] = &call.params.args[..]
                && let (Ok(value_type), Ok(default_type)) = (value.get_type(schema), default.get_type(schema))
                && value_type.is_integer()
                && (default_type.is_decimal() || default_type.is_floating()) =>
        {
            return not_impl_err!("a fraction as the default of lag or lead of integers; cast them to numeric");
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
        _ => return Ok(Transformed::no(expression)),
    }
    Ok(Transformed::yes(expression))
}

fn is_pattern_for_all(pattern: &Expr) -> bool {
    match pattern {
        Expr::Cast(cast) => is_pattern_for_all(&cast.expr),
        pattern => pattern.as_literal().is_some_and(|value| value.try_as_str() == Some(Some(".*"))),
    }
}

fn has_calendar_offset(bound: &WindowFrameBound) -> bool {
    let (WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset)) = bound else { return false };
    matches!(offset, ScalarValue::IntervalMonthDayNano(Some(offset)) if offset.months != 0 || offset.days != 0)
}

fn may_become_list(test: &Expr) -> bool {
    match test {
        Expr::Not(test) => may_become_list(test),
        test => matches!(test, Expr::InList(_) | Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. })),
    }
}
