//! Makes a plan return the same rows each time that it runs on a snapshot, so that two copies of it agree.

use std::collections::HashSet;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, not_impl_err};
use datafusion::logical_expr::{
    Expr, ExprSchemable, Limit, LogicalPlan, SortExpr, Window, WindowFrame, WindowFrameUnits,
};

use super::operators::{add_sort, list_columns};
use super::sorts::{OFFSET_FUNCTIONS, ORDERED_AGGREGATES};
use crate::error::Result;
use crate::functions::aggregates::STATISTIC_PREFIXES;

const ADVICE: &str = "with this subquery, which reads those rows twice; write it as a join";

/// Breaks each tie that decides which rows or values the normalized `plan` has.
pub(super) fn make_repeatable(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(plan.transform_up_with_subqueries(|operator| break_ties(operator).map(Transformed::yes))?.data)
}

/// Fails if a column of `plan` derives from a sum of floats, whose last digits depend on the order in which rows arrive.
pub(super) fn check_exact_columns(plan: &LogicalPlan) -> Result<()> {
    let mut inexact_columns = HashSet::new();
    plan.clone().transform_up_with_subqueries(|operator| {
        inexact_columns.extend(list_inexact_outputs(&operator, &inexact_columns));
        Ok(Transformed::no(operator))
    })?;
    if plan.schema().columns().iter().any(|column| inexact_columns.contains(column)) {
        return not_impl_err!(
            "this subquery, which refers to a value from a sum of floats or a statistic such as stddev; \
             cast the summed values to numeric, or write it as a join"
        );
    }
    Ok(())
}

/// Returns the columns that `operator` computes from a sum of floats or from the `inexact_columns` of its inputs.
fn list_inexact_outputs(operator: &LogicalPlan, inexact_columns: &HashSet<Column>) -> Vec<Column> {
    let mut columns = operator.schema().columns();
    let expressions = match operator {
        LogicalPlan::Projection(projection) => projection.expr.clone(),
        LogicalPlan::Window(window) => window.window_expr.clone(),
        // The keys of grouping sets are columns, which keep their names.
        LogicalPlan::Aggregate(aggregate) if matches!(aggregate.group_expr[..], [Expr::GroupingSet(_)]) => {
            aggregate.aggr_expr.clone()
        }
        LogicalPlan::Aggregate(aggregate) => [&aggregate.group_expr[..], &aggregate.aggr_expr[..]].concat(),
        LogicalPlan::Union(union) => {
            let pairs = union.inputs.iter().flat_map(|input| input.schema().columns().into_iter().zip(&columns));
            return pairs.filter(|(input, _)| inexact_columns.contains(input)).map(|it| it.1.clone()).collect();
        }
        LogicalPlan::Unnest(unnest) if unnest.exec_columns.iter().any(|it| inexact_columns.contains(it)) => {
            columns.retain(|column| !unnest.input.schema().has_column(column));
            return columns;
        }
        _ => return Vec::new(),
    };
    let (schema, outputs) = (operator.inputs()[0].schema(), columns.into_iter().rev().zip(expressions.iter().rev()));
    outputs.filter(|(_, expression)| is_inexact(expression, schema, inexact_columns)).map(|it| it.0).collect()
}

/// A comparison, a count and an order are taken for exact, like a filter.
fn is_inexact(expression: &Expr, schema: &DFSchema, inexact_columns: &HashSet<Column>) -> bool {
    let is_inexact_call = |name: &str, arguments: &[Expr]| match name {
        "count" => false,
        "sum" | "avg" if arguments[0].get_type(schema).is_ok_and(|it| it.is_floating()) => true,
        _ if STATISTIC_PREFIXES.iter().chain(&["approx"]).any(|prefix| name.starts_with(prefix)) => true,
        _ => arguments.iter().any(|argument| is_inexact(argument, schema, inexact_columns)),
    };
    let mut result = false;
    let outcome = expression.apply(|operand| {
        result |= match operand {
            Expr::Column(column) => inexact_columns.contains(column),
            Expr::ScalarSubquery(scalar) => inexact_columns.contains(&scalar.subquery.schema().columns()[0]),
            Expr::AggregateFunction(call) => is_inexact_call(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => is_inexact_call(call.fun.name(), &call.params.args),
            _ if matches!(operand.get_type(schema), Ok(DataType::Boolean)) => false,
            _ => return Ok(TreeNodeRecursion::Continue),
        };
        Ok(TreeNodeRecursion::Jump)
    });
    outcome.map(|_| result).expect("the visitor does not fail")
}

fn break_ties(operator: LogicalPlan) -> Result<LogicalPlan> {
    if operator.expressions().iter().any(Expr::is_volatile) {
        return not_impl_err!("random rows {ADVICE}");
    }
    let columns = match &operator {
        LogicalPlan::Limit(_) | LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => {
            list_columns(operator.inputs()[0])
        }
        _ => return Ok(operator),
    };
    let complete_order = |order: &mut Vec<SortExpr>| {
        let other_columns = columns.iter().filter(|column| order.iter().all(|key| key.expr != **column));
        order.extend(Vec::from_iter(other_columns.map(|column| column.clone().sort(true, false))));
    };
    if let LogicalPlan::Limit(limit) = &operator {
        let (input, mut order) = match &*limit.input {
            LogicalPlan::Sort(sort) => (&sort.input, sort.expr.clone()),
            _ => (&limit.input, Vec::new()),
        };
        complete_order(&mut order);
        let input = add_sort(LogicalPlan::clone(input), order)?.into();
        return Ok(LogicalPlan::Limit(Limit { input, ..limit.clone() }));
    }
    let complete_call = |mut call: Expr| {
        match &mut call {
            Expr::AggregateFunction(call) if ORDERED_AGGREGATES.contains(&call.func.name()) => {
                match call.params.distinct {
                    true if call.params.order_by.is_empty() => {
                        call.params.order_by.push(call.params.args[0].clone().sort(true, false));
                    }
                    true => {}
                    false => complete_order(&mut call.params.order_by),
                }
            }
            Expr::WindowFunction(call) => {
                let (name, frame) = (call.fun.name(), &call.params.window_frame);
                let has_fixed_start = frame.start_bound.is_unbounded();
                if OFFSET_FUNCTIONS.contains(&name) {
                    call.params.window_frame = WindowFrame::new(Some(true));
                } else if ORDERED_AGGREGATES.contains(&name) {
                    let ignores_peers = has_fixed_start && (name == "first_value" || frame.end_bound.is_unbounded());
                    if frame.units != WindowFrameUnits::Rows && !ignores_peers {
                        return not_impl_err!("{name} over a frame other than ROWS {ADVICE}");
                    }
                } else if frame.units != WindowFrameUnits::Rows
                    || (has_fixed_start && frame.end_bound.is_unbounded())
                    || name.ends_with("rank")
                    || name == "cume_dist"
                {
                    return Ok(Transformed::no(Expr::WindowFunction(call.clone())));
                }
                complete_order(&mut call.params.order_by);
            }
            _ => return Ok(Transformed::no(call)),
        }
        Ok(Transformed::yes(call))
    };
    let operator = operator.map_expressions(|expression| {
        let name = expression.schema_name().to_string();
        let completed = expression.transform_down(complete_call)?;
        let needs_name = completed.transformed && !matches!(completed.data, Expr::Alias(_));
        Ok(completed.update_data(|call| if needs_name { call.alias(name) } else { call }))
    })?;
    match operator.data {
        // The calls of one operator must have the same order.
        LogicalPlan::Window(window) if operator.transformed => {
            window.window_expr.into_iter().try_fold(LogicalPlan::clone(&window.input), |input, call| {
                Window::try_new(vec![call], input.into()).map(LogicalPlan::Window)
            })
        }
        operator => Ok(operator),
    }
}
