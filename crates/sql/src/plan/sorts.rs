//! Keeps the `ORDER BY` of a subquery where its order reaches the result or a `LIMIT`, as PostgreSQL does.
//!
//! Any other is removed, since it would send all rows to the coordinator.

use std::sync::Arc;

use datafusion::common::not_impl_err;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};

use crate::error::Result;

/// The functions whose values depend on the order of the rows of their group or frame.
pub(super) const ORDERED_AGGREGATES: [&str; 5] = ["array_agg", "string_agg", "first_value", "last_value", "nth_value"];
/// The window functions whose values depend on the position of a row, and not on its frame.
pub(super) const OFFSET_FUNCTIONS: [&str; 4] = ["row_number", "lag", "lead", "ntile"];

/// What the operators above a plan do with the order of its rows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OrderUse {
    Ignored,
    Kept,
    /// Their values depend on it, but the optimizer does not know that.
    Assumed,
}

pub(super) fn remove_unused_sorts(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(rewrite_sorts(plan, OrderUse::Kept)?.data)
}

fn rewrite_sorts(plan: LogicalPlan, order_use: OrderUse) -> Result<Transformed<LogicalPlan>> {
    let assume_if = |is_assumed| if is_assumed { OrderUse::Assumed } else { OrderUse::Ignored };
    let input_use = match plan {
        LogicalPlan::Sort(sort) if sort.fetch.is_none() && order_use == OrderUse::Ignored => {
            return Ok(Transformed::yes(rewrite_sorts(Arc::unwrap_or_clone(sort.input), order_use)?.data));
        }
        LogicalPlan::Sort(_) if order_use == OrderUse::Assumed => {
            return not_impl_err!(
                "an aggregate, a window or DISTINCT ON that takes its order from a subquery; give it its own ORDER BY"
            );
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => order_use,
        LogicalPlan::Limit(_) => OrderUse::Kept,
        LogicalPlan::Aggregate(ref aggregate) => assume_if(aggregate.aggr_expr.iter().any(lacks_order)),
        LogicalPlan::Window(ref window) => assume_if(window.window_expr.iter().any(lacks_order)),
        LogicalPlan::Distinct(Distinct::On(ref distinct)) => {
            assume_if(distinct.sort_expr.as_ref().is_none_or(|keys| keys.len() <= distinct.on_expr.len()))
        }
        _ => OrderUse::Ignored,
    };
    let plan = plan.map_subqueries(|subquery| rewrite_sorts(subquery, OrderUse::Ignored))?;
    plan.transform_data(|plan| plan.map_children(|input| rewrite_sorts(input, input_use)))
}

/// Returns whether the value of `call` depends on an order that it does not state.
fn lacks_order(call: &Expr) -> bool {
    match call {
        Expr::Alias(alias) => lacks_order(&alias.expr),
        Expr::AggregateFunction(call) => {
            call.params.order_by.is_empty() && !call.params.distinct && ORDERED_AGGREGATES.contains(&call.func.name())
        }
        Expr::WindowFunction(call) => {
            let (name, frame) = (call.fun.name(), &call.params.window_frame);
            let has_moving_frame = !frame.start_bound.is_unbounded() || !frame.end_bound.is_unbounded();
            call.params.order_by.is_empty()
                && (has_moving_frame || ORDERED_AGGREGATES.contains(&name) || OFFSET_FUNCTIONS.contains(&name))
        }
        _ => false,
    }
}
