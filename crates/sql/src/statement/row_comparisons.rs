//! Compares rows such as `(a, b) < (c, d)` column by column. DataFusion would treat null as a value.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr};

use super::calls::fill_template;
use super::dialect::Flow;

/// The rewritten expression nests once for each column.
const MAX_COLUMN_COUNT: usize = 32;
/// And once for each row of `NOT IN`.
const MAX_ROW_COUNT: usize = 100;
/// A value is copied, so nested comparisons would otherwise grow exponentially.
const MAX_EXPRESSION_BYTES: usize = 500;

pub(super) fn expand_row_comparison(expression: &mut Expr) -> Flow {
    *expression = match &*expression {
        Expr::BinaryOp { left, op: operator, right } if matches!(**left, Expr::Tuple(_)) => {
            compare_rows(left, operator, right)?
        }
        Expr::InList { expr: left, list, negated } if matches!(**left, Expr::Tuple(_)) => {
            if list.len() > MAX_ROW_COUNT {
                return Flow::Break("IN with over 100 rows; join to VALUES");
            }
            let mut any_match = fill_template("false", &[]);
            for right in list {
                any_match = fill_template("$1 OR $2", &[any_match, compare_rows(left, &BinaryOperator::Eq, right)?]);
            }
            fill_template(if *negated { "NOT $1" } else { "$1" }, &[any_match])
        }
        _ => return Flow::Continue(()),
    };
    Flow::Continue(())
}

/// Returns whether a rewritten expression may have several copies of `value`.
pub(super) fn can_copy(value: &Expr) -> bool {
    let text = value.to_string().to_ascii_lowercase();
    matches!(value, Expr::Value(_))
        || (text.len() <= MAX_EXPRESSION_BYTES && !text.contains("random(") && !text.contains("uuid("))
}

fn compare_rows(left: &Expr, operator: &BinaryOperator, right: &Expr) -> Flow<Expr> {
    let (Expr::Tuple(left), Expr::Tuple(right)) = (left, right) else { return Flow::Break("this comparison of a row") };
    if left.len() != right.len()
        || !(1..=MAX_COLUMN_COUNT).contains(&left.len())
        || !left.iter().chain(right).all(can_copy)
    {
        return Flow::Break("comparing rows, unless both have the same number of short expressions");
    }
    let template = match operator {
        BinaryOperator::Eq => "$1 = $2 AND $3",
        BinaryOperator::NotEq => "$1 <> $2 OR $3",
        BinaryOperator::Lt | BinaryOperator::LtEq => "$1 < $2 OR $1 = $2 AND $3",
        BinaryOperator::Gt | BinaryOperator::GtEq => "$1 > $2 OR $1 = $2 AND $3",
        _ => return Flow::Break("this operator on rows"),
    };
    let mut pairs = left.iter().cloned().zip(right.iter().cloned()).rev();
    let last_test =
        fill_template(&format!("$1 {operator} $2"), &<[_; 2]>::from(pairs.next().expect("a row has a column")));
    Flow::Continue(pairs.fold(last_test, |rest, (left, right)| fill_template(template, &[left, right, rest])))
}
