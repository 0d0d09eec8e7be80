//! Compares rows such as `(a, b) < (c, d)` column by column. DataFusion would treat null as a value.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, SetExpr, TableFactor,
};

use super::calls::fill_template;
use super::dialect::{Flow, create_call};
use crate::functions::common_types::QUANTIFIER_SUFFIX;

/// DataFusion's `IN` takes one column, so `(a, b) IN (query)` becomes a test of rows, which the planner unpacks again.
pub(crate) const ROW_FUNCTION_NAME: &str = "struct";
/// The alias of that query.
pub(crate) const ROW_ITEMS_NAME: &str = "row items";

/// The rewritten expression nests once for each column.
const MAX_COLUMN_COUNT: usize = 32;
/// And once for each row of `NOT IN`.
const MAX_ROW_COUNT: usize = 100;
/// A value is copied, so nested comparisons would otherwise grow exponentially.
const MAX_EXPRESSION_BYTES: usize = 1000;

pub(super) fn expand_row_comparison(expression: &mut Expr) -> Flow {
    *expression = match &*expression {
        Expr::BinaryOp { left, op: operator, right } if is_row(left) => compare_rows(left, operator, right)?,
        Expr::InList { expr: left, list, negated } if is_row(left) => {
            if list.len() > MAX_ROW_COUNT {
                return Flow::Break("IN with over 100 rows; join to VALUES");
            }
            let mut any_match = fill_template("false", &[]);
            for right in list {
                any_match = fill_template("$1 OR $2", &[any_match, compare_rows(left, &BinaryOperator::Eq, right)?]);
            }
            fill_template(if *negated { "NOT $1" } else { "$1" }, &[any_match])
        }
        Expr::IsNull(row) if let Some(values) = list_values(row) => test_values("$1 IS NULL", values)?,
        Expr::IsNotNull(row) if let Some(values) = list_values(row) => test_values("$1 IS NOT NULL", values)?,
        Expr::IsNotDistinctFrom(left, right) | Expr::IsDistinctFrom(left, right) if is_row(left) && is_row(right) => {
            let pairs = list_pairs(left, right)?.into_iter();
            let tests = pairs.map(|pair| fill_template("$1 IS NOT DISTINCT FROM $2", &pair)).collect();
            let template = if matches!(expression, Expr::IsDistinctFrom(..)) { "NOT $1" } else { "$1" };
            fill_template(template, &[test_values("$1", tests)?])
        }
        Expr::InSubquery { expr: row, subquery, negated } if let Some(values) = list_values(row) => {
            let names = Vec::from_iter((1..=values.len()).map(|position| format!("item_{position}"))).join(", ");
            let template =
                format!(r#"(SELECT {ROW_FUNCTION_NAME}({names}) FROM (SELECT 1) "{ROW_ITEMS_NAME}"({names}))"#);
            let Expr::Subquery(mut rows) = fill_template(&template, &[]) else { unreachable!("it is a subquery") };
            if let SetExpr::Select(select) = &mut *rows.body
                && let TableFactor::Derived { subquery: items, .. } = &mut select.from[0].relation
            {
                items.clone_from(subquery);
            }
            Expr::InSubquery { expr: create_call(ROW_FUNCTION_NAME, values).into(), subquery: rows, negated: *negated }
        }
        Expr::Between { expr: row, .. }
        | Expr::Case { operand: Some(row), .. }
        | Expr::AnyOp { left: row, .. }
        | Expr::AllOp { left: row, .. }
            if is_row(row) =>
        {
            return Flow::Break("a row with BETWEEN, CASE, ANY or ALL; use IN, or compare its columns");
        }
        _ => return Flow::Continue(()),
    };
    Flow::Continue(())
}

fn is_row(expression: &Expr) -> bool {
    list_values(expression).is_some()
}

/// Returns the columns of `row`, if it is `(a, b)` or `ROW(a, b)`.
fn list_values(row: &Expr) -> Option<Vec<Expr>> {
    match row {
        Expr::Nested(row) => list_values(row),
        Expr::Tuple(values) => Some(values.clone()),
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if name.to_string().eq_ignore_ascii_case("row") =>
        {
            let values = list.args.iter().map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value.clone()),
                _ => None,
            });
            values.collect()
        }
        _ => None,
    }
}

/// Returns the conjunction of `template` for each of `values`.
fn test_values(template: &str, values: Vec<Expr>) -> Flow<Expr> {
    if !(1..=MAX_COLUMN_COUNT).contains(&values.len()) {
        return Flow::Break("a row with no column or with over 32");
    }
    let tests = values.into_iter().map(|value| fill_template(template, &[value]));
    let conjunction = tests.reduce(|tests, test| fill_template("$1 AND $2", &[tests, test]));
    Flow::Continue(Expr::Nested(conjunction.expect("a row has a column").into()))
}

fn list_pairs(left: &Expr, right: &Expr) -> Flow<Vec<[Expr; 2]>> {
    match (list_values(left), list_values(right)) {
        (Some(left), Some(right)) if left.len() == right.len() && (1..=MAX_COLUMN_COUNT).contains(&left.len()) => {
            Flow::Continue(left.into_iter().zip(right).map(<[_; 2]>::from).collect())
        }
        _ => {
            Flow::Break("comparing a row, unless with one of the same 1 to 32 columns; use IN, or compare its columns")
        }
    }
}

/// Returns whether a rewritten expression may have several copies of `value`.
pub(super) fn can_copy(value: &Expr) -> bool {
    let text = value.to_string().to_ascii_lowercase();
    matches!(value, Expr::Value(_))
        || (text.len() <= MAX_EXPRESSION_BYTES
            && !["random(", "uuid(", QUANTIFIER_SUFFIX].iter().any(|it| text.contains(it)))
}

fn compare_rows(left: &Expr, operator: &BinaryOperator, right: &Expr) -> Flow<Expr> {
    let pairs = list_pairs(left, right)?;
    if !pairs.iter().flatten().all(can_copy) {
        return Flow::Break("comparing rows of long expressions; compare their columns");
    }
    let template = match operator {
        BinaryOperator::Eq => "$1 = $2 AND $3",
        BinaryOperator::NotEq => "$1 <> $2 OR $3",
        BinaryOperator::Lt | BinaryOperator::LtEq => "$1 < $2 OR $1 = $2 AND $3",
        BinaryOperator::Gt | BinaryOperator::GtEq => "$1 > $2 OR $1 = $2 AND $3",
        _ => return Flow::Break("this operator on rows"),
    };
    let mut pairs = pairs.into_iter().rev();
    let last_test = fill_template(&format!("$1 {operator} $2"), &pairs.next().expect("a row has a column"));
    Flow::Continue(pairs.fold(last_test, |rest, [left, right]| fill_template(template, &[left, right, rest])))
}
