//! Makes a plan return the same rows each time that it runs on a snapshot, so that two copies of it agree.

use datafusion::common::not_impl_err;
use datafusion::common::tree_node::{Transformed, TreeNode};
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

/// Returns whether `plan` has floats whose last digits depend on the order in which rows arrive.
pub(super) fn has_float_sums(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|operator| {
        let LogicalPlan::Aggregate(aggregate) = operator else { return Ok(false) };
        let is_float = |value: &Expr| value.get_type(aggregate.input.schema()).is_ok_and(|it| it.is_floating());
        Ok(aggregate.aggr_expr.iter().any(|call| match call.clone().unalias() {
            Expr::AggregateFunction(call) if ["sum", "avg"].contains(&call.func.name()) => {
                is_float(&call.params.args[0])
            }
            Expr::AggregateFunction(call) => {
                STATISTIC_PREFIXES.iter().chain(&["approx"]).any(|it| call.func.name().starts_with(it))
            }
            _ => false,
        }))
    })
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
