//! Corrects the parser, which reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Statement, UnaryOperator, Value, visit_expressions_mut};

/// `tree` must come from the parser, in which all parentheses are nodes.
pub(super) fn correct_precedence(tree: &mut Statement) {
    let _ = visit_expressions_mut(tree, |expression| {
        lift_connectives(expression);
        ControlFlow::<()>::Continue(())
    });
}

/// Turns `f(x AND y)` into `f(x) AND y`, and likewise for `OR`, if the operator `f` of `expression` binds more tightly.
fn lift_connectives(expression: &mut Expr) {
    let (operand, precedes_and) = match expression {
        Expr::IsDistinctFrom(_, operand)
        | Expr::IsNotDistinctFrom(_, operand)
        | Expr::UnaryOp { op: UnaryOperator::Not, expr: operand } => (operand, true),
        Expr::BinaryOp { op: BinaryOperator::And, right, .. } => (right, false),
        _ => return,
    };
    let Expr::BinaryOp { left, op, right } = &mut **operand else { return };
    if *op == BinaryOperator::Or || (*op == BinaryOperator::And && precedes_and) {
        let take_expression = |expression: &mut Expr| std::mem::replace(expression, Expr::value(Value::Null));
        let (left, op, right) = (take_expression(left), op.clone(), take_expression(right).into());
        **operand = left;
        lift_connectives(expression);
        *expression = Expr::BinaryOp { left: take_expression(expression).into(), op, right };
    }
}
