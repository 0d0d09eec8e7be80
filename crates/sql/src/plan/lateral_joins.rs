//! Recognizes `LATERAL` in the plan of a statement, and filters its outer rows early.

use std::sync::Arc;

use datafusion::common::JoinType;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan};

use super::operators::{add_filter, has_subquery};
use crate::error::Result;

/// Returns whether `plan`, an item of `FROM`, can refer to the items before it.
pub(super) fn is_lateral(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Projection(_) => is_lateral(plan.inputs()[0]),
        _ => matches!(plan, LogicalPlan::Subquery(_)),
    }
}

/// Returns the input of `filter`, in which the left operand of each lateral join has the conditions on its columns.
///
/// The optimizer would not move them into the copy of that operand that computes the [domain](super::dependent_join).
pub(super) fn filter_outer_rows(filter: &Filter) -> Result<LogicalPlan> {
    let mut conditions = split_conjunction(&filter.predicate);
    conditions.retain(|condition| !condition.is_volatile() && !has_subquery([*condition]));
    filter_left_operands(&filter.input, conditions)
}

fn filter_left_operands(plan: &LogicalPlan, mut conditions: Vec<&Expr>) -> Result<LogicalPlan> {
    let LogicalPlan::Join(join @ Join { join_type: JoinType::Inner | JoinType::Left, .. }) = plan else {
        return Ok(plan.clone());
    };
    let is_left = |column| join.left.schema().has_column(column) && !join.right.schema().has_column(column);
    conditions.retain(|condition| condition.column_refs().into_iter().all(is_left));
    let mut left = filter_left_operands(&join.left, conditions.clone())?;
    if is_lateral(&join.right) {
        left = add_filter(left, conditions.into_iter().cloned())?;
    }
    Ok(LogicalPlan::Join(Join { left: Arc::new(left), ..join.clone() }))
}
