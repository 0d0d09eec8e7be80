//! Keeps a division from failing for the rows that an earlier condition has excluded, as in `bid <> 0 AND 100 / bid > 3`.
//!
//! DataFusion evaluates both operands of `AND` and `OR`, and the arguments of an aggregate, for all rows of a batch.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator, when};

use super::operators::has_subquery;
use crate::error::Result;

/// Only this many of the nearest terms guard a divisor, which keeps the size of an expression linear.
const MAX_TERM_COUNT: usize = 8;

/// Makes the divisors in the operands of `expression` null for the rows where those operands have no effect.
pub(super) fn guard_divisors(mut expression: Expr) -> Result<Expr> {
    match &mut expression {
        Expr::BinaryExpr(BinaryExpr { left, op: operator @ (Operator::And | Operator::Or), right }) => {
            guard_operand(right, left, *operator)?;
        }
        Expr::AggregateFunction(call) if let Some(filter) = call.params.filter.clone() => {
            call.params.args.iter_mut().try_for_each(|argument| guard_operand(argument, &filter, Operator::And))?;
        }
        _ => {}
    }
    Ok(expression)
}

/// `operand` has no effect if any `operator` term of `condition` decides the result of that operator.
pub(super) fn guard_operand(operand: &mut Expr, condition: &Expr, operator: Operator) -> Result<()> {
    let guard_division = |mut expression| {
        let Some(divisor) = find_divisor(&mut expression) else { return Ok(Transformed::no(expression)) };
        for term in split_binary(condition, operator).into_iter().rev().take(MAX_TERM_COUNT) {
            // A term with a division is not copied, so that the expression cannot grow exponentially.
            let has_division = term.exists(|it| Ok(matches!(it, Expr::BinaryExpr(it) if is_division(it))))?;
            if !term.column_refs().is_disjoint(&divisor.column_refs())
                && !has_division
                && !term.is_volatile()
                && !has_subquery([term])
            {
                let is_open =
                    if operator == Operator::And { term.clone().is_not_false() } else { term.clone().is_not_true() };
                *divisor = when(is_open, std::mem::take(divisor)).end()?;
            }
        }
        Ok(Transformed::yes(expression))
    };
    *operand = std::mem::take(operand).transform_up(guard_division)?.data;
    Ok(())
}

fn is_division(binary: &BinaryExpr) -> bool {
    matches!(binary.op, Operator::Divide | Operator::Modulo) && binary.right.any_column_refs()
}

fn find_divisor(expression: &mut Expr) -> Option<&mut Expr> {
    match expression {
        Expr::BinaryExpr(binary) if is_division(binary) => Some(&mut binary.right),
        _ => None,
    }
}
