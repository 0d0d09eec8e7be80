//! Refuses the subqueries that DataFusion turns into joins with other rows.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};

use crate::error::Result;

/// Checks the subqueries in the expressions of the operator `plan`.
pub(super) fn check_subqueries(plan: &LogicalPlan) -> Result<()> {
    plan.apply_expressions(|expression| {
        expression.apply(|operand| {
            match operand {
                Expr::Exists(Exists { subquery, .. }) | Expr::InSubquery(InSubquery { subquery, .. })
                    if !subquery.outer_ref_columns.is_empty() =>
                {
                    subquery
                        .subquery
                        .apply(|operator| check_correlated_operator(operator, matches!(operand, Expr::Exists(_))))?;
                }
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    check_null_handling(plan)
}

/// The join would lose the one row of an aggregate of no rows, and any `OFFSET`. That row is null for `IN`, unless it has a count.
fn check_correlated_operator(plan: &LogicalPlan, is_in_exists: bool) -> Result<TreeNodeRecursion> {
    let is_count = |call: &Expr| matches!(call.clone().unalias_nested().data, Expr::AggregateFunction(call) if call.func.name() == "count");
    let is_lost = match plan {
        LogicalPlan::Aggregate(aggregate) if aggregate.group_expr.is_empty() => {
            is_in_exists || aggregate.aggr_expr.iter().any(is_count)
        }
        LogicalPlan::Limit(limit) => limit.skip.is_some(),
        _ => false,
    };
    if is_lost && !plan.all_out_ref_exprs().is_empty() {
        return not_impl_err!(
            "OFFSET or an aggregate without GROUP BY in a correlated EXISTS or IN; compare (SELECT count(*) ...)"
        );
    }
    Ok(TreeNodeRecursion::Continue)
}

/// `IN` may stand wherever null and false have the same effect, and `NOT IN` where it becomes
/// an anti join that knows about nulls.
fn check_null_handling(plan: &LogicalPlan) -> Result<()> {
    let LogicalPlan::Filter(filter) = plan else { return Ok(()) };
    for condition in split_conjunction(&filter.predicate) {
        match condition {
            Expr::InSubquery(test) if test.subquery.outer_ref_columns.is_empty() && test.expr.any_column_refs() => {}
            _ => check_condition(condition, filter.input.schema())?,
        }
    }
    Ok(())
}

fn check_condition(condition: &Expr, schema: &DFSchema) -> Result<()> {
    match condition {
        Expr::BinaryExpr(binary) if matches!(binary.op, Operator::And | Operator::Or) => {
            split_binary(condition, binary.op).into_iter().try_for_each(|operand| check_condition(operand, schema))
        }
        Expr::InSubquery(test) if !test.negated => Ok(()),
        _ => {
            let check_operand = |operand: &Expr| match operand {
                Expr::InSubquery(test) if can_be_null(test, schema) => {
                    not_impl_err!("this use of IN with a subquery whose operands may be null; write it with EXISTS")
                }
                _ => Ok(TreeNodeRecursion::Continue),
            };
            condition.apply(check_operand).map(drop)
        }
    }
}

fn can_be_null(test: &InSubquery, schema: &DFSchema) -> bool {
    test.expr.nullable(schema).unwrap_or(true) || test.subquery.subquery.schema().field(0).is_nullable()
}
