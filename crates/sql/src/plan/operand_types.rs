//! Handles the mixed types that DataFusion would coerce otherwise than PostgreSQL, outside binary operators.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, ScalarValue, not_impl_err};
use datafusion::functions_nested::expr_fn::make_array;
use datafusion::logical_expr::{
    Case, Expr, ExprSchemable, LogicalPlan, Projection, Union, WindowFrame, WindowFrameBound, WindowFrameUnits, cast,
    lit,
};

use super::operators::{has_subquery, list_columns};
use crate::error::Result;
use crate::functions::common_types::{find_common_type, unify_comparison};
use crate::functions::compare_items::create_compare_items;
use crate::functions::intervals::is_interval;
use crate::functions::rewrite::rewrite_expressions;

/// The optimizer would spell a list of this length with `OR`, too.
const MAX_EXPANDED_ITEM_COUNT: usize = 3;

pub(super) fn resolve_mixed_types(plan: LogicalPlan) -> Result<LogicalPlan> {
    let resolve_operands = |expression, schema: &DFSchema| {
        resolve_comparisons(expression, schema)?
            .transform_data(narrow_place_count)?
            .transform_data(|expression| adapt_operand(expression, schema))
    };
    let resolve_operator = |plan| unify_union(plan)?.transform_data(|plan| rewrite_expressions(plan, resolve_operands));
    Ok(plan.transform_up_with_subqueries(resolve_operator)?.data)
}

/// Converts the columns of the operands of `plan` to their common types, if it is a union.
pub(super) fn unify_union(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Union(union) = &plan else { return Ok(Transformed::no(plan)) };
    // A cast lies directly on a quoted constant, where a view can bind its time zone.
    let split_outputs = |input: &Arc<LogicalPlan>| match &**input {
        LogicalPlan::Projection(projection) => (projection.input.clone(), projection.expr.clone()),
        _ => (input.clone(), list_columns(input)),
    };
    let (inputs, mut outputs): (Vec<_>, Vec<_>) = union.inputs.iter().map(split_outputs).unzip();
    let mut is_changed = false;
    for (index, field) in union.schema.fields().iter().enumerate() {
        let types = Vec::from_iter(union.inputs.iter().map(|input| input.schema().field(index).data_type().clone()));
        let is_constant = |columns: &Vec<Expr>| columns[index].clone().unalias().as_literal().is_some();
        let has_text = outputs.iter().zip(&types).any(|(columns, it)| it.is_string() && !is_constant(columns));
        // The numbers would become text.
        if has_text && types.iter().any(DataType::is_numeric) {
            return not_impl_err!("a UNION of numbers and text in the column {}; cast one of them", field.name());
        }
        let Some(common_type) = find_common_type(&types).filter(|_| !has_text) else { continue };
        for (columns, _) in outputs.iter_mut().zip(types).filter(|(_, own_type)| *own_type != common_type) {
            let (table, name) = columns[index].qualified_name();
            columns[index] = cast(columns[index].clone().unalias(), common_type.clone()).alias_qualified(table, name);
            is_changed = true;
        }
    }
    if !is_changed {
        return Ok(Transformed::no(plan));
    }
    let project_input = |(input, columns)| Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(columns, input)?)));
    let inputs = inputs.into_iter().zip(outputs).map(project_input).collect::<Result<_>>()?;
    Ok(Transformed::yes(LogicalPlan::Union(Union::try_new_with_loose_types(inputs)?)))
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

/// Splits an `IN` of a quoted value into lists whose items give that value one type. PostgreSQL reads it in the type of each
/// computed item in turn, and in the common type of the constants.
fn resolve_comparisons(expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let resolve = |it| unify_compared_values(it, schema)?.transform_data(|it| compare_computed_items(it, schema));
    let test = match expression {
        Expr::InList(test) if is_quoted(&test.expr) && test.list.iter().any(Expr::any_column_refs) => test,
        expression => return resolve(expression),
    };
    let mut lists: Vec<(_, Vec<Expr>)> = Vec::new();
    for item in test.list {
        let is_distinct_type = |it: &DataType| it.is_temporal() || it.is_floating() || it.is_string();
        let key = item.any_column_refs().then(|| item.get_type(schema).ok().filter(is_distinct_type));
        match lists.iter_mut().find(|(other_key, _)| *other_key == key) {
            Some((_, items)) => items.push(item),
            None => lists.push((key, vec![item])),
        }
    }
    let tests = lists.into_iter().map(|(_, items)| Ok(resolve(test.expr.as_ref().clone().in_list(items, false))?.data));
    let has_match = tests.collect::<Result<Vec<_>>>()?.into_iter().reduce(Expr::or).expect("the list has an item");
    Ok(Transformed::yes(if test.negated { !has_match } else { has_match }))
}

fn unify_compared_values(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_list = matches!(expression, Expr::InList(_));
    let (value, mut items): (&mut Expr, Vec<&mut Expr>) = match &mut expression {
        // A quoted constant takes the type of each bound in turn.
        Expr::Between(test) if is_quoted(&test.expr) => {
            let [mut low_value, mut high_value] = [*test.expr.clone(), *test.expr.clone()];
            unify_comparison(vec![&mut low_value, &mut test.low], schema);
            unify_comparison(vec![&mut high_value, &mut test.high], schema);
            let is_inside = low_value.gt_eq(*test.low.clone()).and(high_value.lt_eq(*test.high.clone()));
            return Ok(Transformed::yes(if test.negated { !is_inside } else { is_inside }));
        }
        Expr::Between(test) => (&mut test.expr, vec![&mut test.low, &mut test.high]),
        Expr::InList(test) => (&mut test.expr, test.list.iter_mut().collect()),
        Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => {
            (value, when_then_expr.iter_mut().map(|(test, _)| &mut **test).collect())
        }
        _ => return Ok(Transformed::no(expression)),
    };
    let is_narrowed = narrow_constants(value, &mut items, is_list, schema);
    items.push(value);
    let is_changed = unify_comparison(items, schema) || is_narrowed;
    Ok(Transformed::new_transformed(expression, is_changed))
}

fn is_quoted(operand: &Expr) -> bool {
    operand.as_literal().is_some_and(|constant| constant.data_type().is_string())
}

/// Casts the constants among `items` to the type that PostgreSQL reads them in, where a wider type would give other values.
/// It compares each item with `value` separately, except that several constants of `IN` get one common type with `value`.
fn narrow_constants(value: &Expr, items: &mut [&mut Expr], is_list: bool, schema: &DFSchema) -> bool {
    let is_real = |item: &&mut Expr| item.get_type(schema).is_ok_and(|it| it == DataType::Float32);
    let value_type = match value.get_type(schema) {
        Ok(value_type @ (DataType::Date32 | DataType::Timestamp(_, None) | DataType::Float32)) => value_type,
        Ok(value_type)
            if is_list && value_type.is_numeric() && items.iter().any(|it| is_real(it) && !it.any_column_refs()) =>
        {
            value_type
        }
        _ => return false,
    };
    let mut constants = Vec::from_iter(items.iter_mut().filter(|item| !item.any_column_refs()));
    if !is_list || constants.len() == 1 {
        constants.retain(|item| is_quoted(item));
    }
    let types = constants.iter().filter_map(|item| item.get_type(schema).ok());
    let Some(common_type) = find_common_type(&Vec::from_iter(types.chain([value_type]))) else { return false };
    constants.retain(|item| {
        is_quoted(item) || item.get_type(schema).is_ok_and(|it| it.is_numeric() && common_type.is_floating())
    });
    for item in &mut constants {
        ***item = cast(std::mem::take(**item), common_type.clone());
    }
    !constants.is_empty()
}

/// Leaves only lists of constants to `IN`. DataFusion intersects two lists as if different items had different values, and takes
/// an item for a constant if it is one for no rows, as `CASE` can be. The optimizer can replace a column by such a `CASE`.
fn compare_computed_items(expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_computed = |item: &Expr| item.any_column_refs() || item.contains_outer() || has_subquery([item]);
    let test = match expression {
        Expr::InList(test) if test.list.iter().any(is_computed) => test,
        expression => return Ok(Transformed::no(expression)),
    };
    let can_copy_value = matches!(*test.expr, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::Literal(..));
    let has_match = if test.list.len() == 1 || can_copy_value && test.list.len() <= MAX_EXPANDED_ITEM_COUNT {
        let comparisons = test.list.into_iter().map(|item| test.expr.as_ref().clone().eq(item));
        comparisons.reduce(Expr::or).expect("the list has an item")
    } else if test.expr.get_type(schema).is_ok() {
        create_compare_items(true).call(vec![*test.expr, make_array(test.list), lit("=")])
    } else {
        return Ok(Transformed::no(Expr::InList(test)));
    };
    Ok(Transformed::yes(if test.negated { !has_match } else { has_match }))
}

/// DataFusion has no digit for the carry of `ceil(0.5)`, and cannot order a `RANGE` frame by an interval.
fn adapt_operand(mut expression: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    match &mut expression {
        Expr::ScalarFunction(call)
            if ["ceil", "floor"].contains(&call.name())
                && let [value] = &call.args[..]
                && let Ok(DataType::Decimal128(precision @ ..DECIMAL128_MAX_PRECISION, scale)) =
                    value.get_type(schema) =>
        {
            call.args[0] = cast(value.clone(), DataType::Decimal128(precision + 1, scale));
        }
        Expr::WindowFunction(call)
            if call.params.window_frame.units == WindowFrameUnits::Range
                && let Some(key) = call.params.order_by.first()
                && key.expr.get_type(schema).is_ok_and(|key_type| is_interval(&key_type)) =>
        {
            let WindowFrame { start_bound, end_bound, .. } = &call.params.window_frame;
            if [start_bound, end_bound].iter().any(|it| !it.is_unbounded() && **it != WindowFrameBound::CurrentRow) {
                return not_impl_err!("RANGE with an offset over intervals; order by extract(epoch FROM ...)");
            }
            call.params.window_frame.units = WindowFrameUnits::Groups;
        }
        _ => return Ok(Transformed::no(expression)),
    }
    Ok(Transformed::yes(expression))
}
