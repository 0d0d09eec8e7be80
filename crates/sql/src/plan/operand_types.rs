//! Handles the mixed types that DataFusion would coerce otherwise than PostgreSQL, outside binary operators.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue, not_impl_err};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast, lit};

use crate::error::Result;
use crate::functions::rewrite::rewrite_expressions;

pub(super) fn resolve_mixed_types(plan: LogicalPlan) -> Result<LogicalPlan> {
    let resolve_operands =
        |expression, schema: &DFSchema| compare_as_floats(expression, schema)?.transform_data(narrow_place_count);
    let resolve_operator = |plan| check_union(&plan).and_then(|()| rewrite_expressions(plan, resolve_operands));
    Ok(plan.transform_up_with_subqueries(resolve_operator)?.data)
}

/// The numbers would become text.
fn check_union(plan: &LogicalPlan) -> Result<()> {
    let LogicalPlan::Union(union) = plan else { return Ok(()) };
    for (index, field) in union.schema.fields().iter().enumerate() {
        let has_type = |test: fn(&DataType) -> bool| {
            union.inputs.iter().any(|input| test(input.schema().field(index).data_type()))
        };
        if has_type(DataType::is_numeric) && has_type(DataType::is_string) {
            return not_impl_err!("a UNION of numbers and text in the column {}; cast one of them", field.name());
        }
    }
    Ok(())
}

/// Gives the constant second argument of `round` the type of its parameter. Behind a cast, it would not determine the scale
/// of the result.
fn narrow_place_count(mut expression: Expr) -> Result<Transformed<Expr>> {
    if let Expr::ScalarFunction(call) = &mut expression
        && call.name() == "round"
        && let [_, argument] = &mut call.args[..]
        && let Some(&ScalarValue::Int64(Some(place_count))) = argument.as_literal()
        && let Ok(place_count) = i32::try_from(place_count)
    {
        *argument = lit(place_count);
        return Ok(Transformed::yes(expression));
    }
    Ok(Transformed::no(expression))
}

/// Beside a decimal, a float would be rounded to one.
fn compare_as_floats(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let operands: Vec<&mut Expr> = match &mut expression {
        Expr::Between(test) => vec![&mut test.expr, &mut test.low, &mut test.high],
        Expr::InList(test) => test.list.iter_mut().chain([&mut *test.expr]).collect(),
        _ => Vec::new(),
    };
    let has_type = |operand: &Expr, test: fn(&DataType) -> bool| operand.get_type(schema).is_ok_and(|it| test(&it));
    let has_float = operands.iter().any(|operand| has_type(operand, DataType::is_floating));
    for operand in operands.into_iter().filter(|operand| has_float && has_type(operand, DataType::is_decimal)) {
        *operand = cast(operand.clone(), DataType::Float64);
    }
    Ok(Transformed::new_transformed(expression, has_float))
}
