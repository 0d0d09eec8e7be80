//! Wraps the expressions whose names DataFusion abbreviates in the [label function](crate::functions::labels).

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    AccessExpr, BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments, Statement, Subscript, UnaryOperator, Value, visit_expressions, visit_expressions_mut,
};
use xxhash_rust::xxh3::xxh3_64;

use super::calls::request_common_type;
use super::dialect::create_call;
use crate::functions::labels::LABEL_FUNCTION_NAME;

pub(super) fn label_expressions(tree: &mut Statement) {
    let _ = visit_expressions_mut(tree, |expression| {
        match expression {
            Expr::Cast { expr, .. } if has_column(expr) => add_label(expression),
            // DataFusion would plan `array_agg(...)[n]` as `nth_value`, which ignores DISTINCT and needs a constant.
            Expr::CompoundFieldAccess { root, access_chain }
                if !is_nth_value(root, access_chain) && has_column(root) =>
            {
                if matches!(**root, Expr::Nested(_) | Expr::Function(_)) {
                    add_label(root);
                }
            }
            // It would plan the items of this syntax without the columns of outer queries.
            Expr::Array(array) if array.elem.iter().any(has_column) => {
                *expression = create_call("make_array", std::mem::take(&mut array.elem));
                request_common_type(expression);
            }
            Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => add_subquery_label(expression),
            // The subquery is a part of this syntax, and no operand.
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. }
                if let Some(subquery) = find_labeled_subquery(right) =>
            {
                **right = subquery;
                add_subquery_label(expression);
            }
            Expr::UnaryOp { op: UnaryOperator::Not, expr: operand }
            | Expr::IsNull(operand)
            | Expr::IsNotNull(operand)
            | Expr::IsTrue(operand)
            | Expr::IsNotTrue(operand)
            | Expr::IsFalse(operand)
            | Expr::IsNotFalse(operand)
                if find_precedence(operand).is_some_and(|it| Some(it) <= get_precedence(&BinaryOperator::And)) =>
            {
                add_label(operand);
            }
            Expr::BinaryOp { left, op, right } if let Some(precedence) = get_precedence(op) => {
                // The type of a constant decides whether a division is one of integers.
                let has_typed_constant = matches!(op, BinaryOperator::Multiply | BinaryOperator::Divide)
                    && (has_column(left) || has_column(right));
                for (operand, min_precedence) in [(left, precedence), (right, precedence + 1)] {
                    if find_precedence(operand).is_some_and(|precedence| precedence < min_precedence)
                        || has_typed_constant && is_numeric_cast(operand)
                    {
                        add_label(operand);
                    }
                }
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
}

fn is_numeric_cast(expression: &Expr) -> bool {
    match expression {
        Expr::Nested(expression) => is_numeric_cast(expression),
        Expr::Cast { expr, .. } => matches!(&**expr, Expr::Value(it) if matches!(it.value, Value::Number(..))),
        _ => false,
    }
}

/// Returns whether `access_chain` takes an item of `root` that the corrected `nth_value` can compute.
fn is_nth_value(root: &Expr, access_chain: &[AccessExpr]) -> bool {
    let Some(AccessExpr::Subscript(Subscript::Index { index })) = access_chain.first() else { return false };
    match (index.to_string().parse::<u32>(), root) {
        (Ok(1), _) => index.to_string() == "1",
        (_, Expr::Nested(root)) => is_nth_value(root, access_chain),
        (Ok(2..), Expr::Function(Function { args: FunctionArguments::List(list), null_treatment: None, .. })) => {
            list.duplicate_treatment.is_none() && matches!(list.clauses[..], [FunctionArgumentClause::OrderBy(_)])
        }
        _ => false,
    }
}

fn add_label(expression: &mut Expr) {
    *expression = create_call(LABEL_FUNCTION_NAME, [std::mem::replace(expression, Expr::value(Value::Null))]);
}

/// No name shows the text of a subquery, so the label has its hash.
fn add_subquery_label(expression: &mut Expr) {
    let hash = Expr::value(Value::SingleQuotedString(format!("{:x}", xxh3_64(expression.to_string().as_bytes()))));
    *expression = create_call(LABEL_FUNCTION_NAME, [std::mem::replace(expression, Expr::value(Value::Null)), hash]);
}

fn find_labeled_subquery(expression: &Expr) -> Option<Expr> {
    let Expr::Function(call) = expression else { return None };
    let FunctionArguments::List(list) = &call.args else { return None };
    match &list.args[..] {
        [FunctionArg::Unnamed(FunctionArgExpr::Expr(subquery @ Expr::Subquery(_))), _]
            if call.name.to_string() == LABEL_FUNCTION_NAME =>
        {
            Some(subquery.clone())
        }
        _ => None,
    }
}

/// Many clauses accept only a constant or its cast.
fn has_column(expression: &Expr) -> bool {
    let find_column = |operand: &Expr| match operand {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("count") => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(expression, find_column).is_break()
}

fn find_precedence(expression: &Expr) -> Option<u8> {
    match expression {
        Expr::Nested(expression) => find_precedence(expression),
        Expr::BinaryOp { op, .. } => get_precedence(op),
        _ => None,
    }
}

fn get_precedence(operator: &BinaryOperator) -> Option<u8> {
    match operator {
        BinaryOperator::Or => Some(0),
        BinaryOperator::And => Some(1),
        BinaryOperator::Plus | BinaryOperator::Minus => Some(2),
        BinaryOperator::Multiply | BinaryOperator::Divide | BinaryOperator::Modulo => Some(3),
        _ => None,
    }
}
