//! Refuses the subqueries for which DataFusion yields false where SQL yields null.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, not_impl_err};
use datafusion::logical_expr::expr::InSubquery;
use datafusion::logical_expr::utils::{split_binary, split_conjunction};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};

use crate::error::Result;

/// Checks the operator `plan`. `IN` may stand wherever null and false have the same effect, and `NOT IN` where it becomes
/// an anti join that knows about nulls.
pub(super) fn check_null_handling(plan: &LogicalPlan) -> Result<()> {
    let LogicalPlan::Filter(filter) = plan else { return Ok(()) };
    for condition in split_conjunction(&filter.predicate) {
        match condition {
            Expr::InSubquery(test) if test.subquery.outer_ref_columns.is_empty() => {}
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
