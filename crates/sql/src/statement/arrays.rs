//! Reads the text of a constant array, and compares a value with the items of one.

use std::iter::from_fn;
use std::sync::LazyLock;

use datafusion::sql::sqlparser::ast::{
    Array, ArrayElemTypeDef, BinaryOperator, CastKind, DataType, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, Value,
};
use regex::Regex;

use super::calls::{fill_template, request_common_type};
use super::dialect::{Flow, create_call};
use super::row_comparisons::can_copy;
use crate::functions::common_types::QUANTIFIER_SUFFIX;
use crate::functions::compare_items::{COMPARE_ITEMS_FUNCTION_NAME, CONTAINS_ITEMS_FUNCTION_NAME};
use crate::functions::labels::LABEL_FUNCTION_NAME;

/// A comparison other than `= ANY` and `<> ALL` nests once for each item.
const MAX_ITEM_COUNT: usize = 100;

pub(super) fn translate_arrays(expression: &mut Expr) -> Flow {
    let is_all = matches!(expression, Expr::AllOp { .. });
    match expression {
        Expr::Cast { expr, data_type: DataType::Array(_), .. } => {
            convert_text(expr)?;
            // Only the casts of single values follow PostgreSQL.
            let is_text = |item: &Expr| matches!(item, Expr::Value(it) if !matches!(it.value, Value::Number(..)));
            let is_flat = |item: &Expr| !matches!(item, Expr::Array(_));
            if matches!(&**expr, Expr::Array(array) if array.elem.iter().all(is_flat) && !array.elem.iter().all(is_text))
                && let Some(elem) = list_items(expression)
            {
                *expression = Expr::Array(Array { elem, named: true });
            }
        }
        Expr::BinaryOp { left, op: operator @ (BinaryOperator::AtArrow | BinaryOperator::ArrowAt), right } => {
            convert_text(left)?;
            convert_text(right)?;
            let [left, right] = [left, right].map(|array| Expr::clone(array));
            let arrays = if *operator == BinaryOperator::AtArrow { [left, right] } else { [right, left] };
            *expression = create_call(CONTAINS_ITEMS_FUNCTION_NAME, arrays);
        }
        Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right } => {
            // Drivers send a list of strings as the text of an array, without a type.
            convert_text(right)?;
            let is_membership = *compare_op == if is_all { BinaryOperator::NotEq } else { BinaryOperator::Eq };
            match list_items(right) {
                Some(list) if list.is_empty() => *expression = Expr::value(Value::Boolean(is_all)),
                // DataFusion's `ANY` of an array yields false for null.
                Some(list) if is_membership => {
                    *expression = Expr::InList { expr: left.clone(), list, negated: is_all };
                    request_common_type(expression);
                }
                Some(list) if list.len() > MAX_ITEM_COUNT || !can_copy(left) => {
                    return Flow::Break("ANY or ALL with this operator and a long operand or array; use min or max");
                }
                // The items get their common type first, which only the planner knows.
                Some(list)
                    if list.len() > 1
                        && !list.iter().all(|item| matches!(item, Expr::Value(_)))
                        && find_any_operator(compare_op, is_all).is_some() =>
                {
                    let test = Expr::InList { expr: left.clone(), list, negated: is_all };
                    let op = BinaryOperator::Custom(format!("{compare_op}{QUANTIFIER_SUFFIX}"));
                    let tests = Expr::BinaryOp { left: test.into(), op, right: Expr::value(Value::Null).into() };
                    *expression = create_call(LABEL_FUNCTION_NAME, [tests]);
                }
                Some(list) => {
                    let compare =
                        |item: Expr| Expr::BinaryOp { left: left.clone(), op: compare_op.clone(), right: item.into() };
                    *expression = combine_tests(list.into_iter().map(compare), is_all);
                }
                None if let Some(operator) = find_any_operator(compare_op, is_all)
                    && !matches!(**right, Expr::Subquery(_)) =>
                {
                    let call = format!("{COMPARE_ITEMS_FUNCTION_NAME}($1, $2, '{operator}')");
                    let template = if is_all { format!("(NOT {call})") } else { call };
                    *expression = fill_template(&template, &[*left.clone(), *right.clone()]);
                }
                None => {}
            }
        }
        Expr::Like { .. } | Expr::ILike { .. } => return expand_patterns(expression),
        _ => {}
    }
    Flow::Continue(())
}

/// Returns the comparison of `ANY` that has the result of `operator`, or with `is_all` its negation.
fn find_any_operator(operator: &BinaryOperator, is_all: bool) -> Option<BinaryOperator> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let mut negations = [(Eq, NotEq), (NotEq, Eq), (Lt, GtEq), (LtEq, Gt), (Gt, LtEq), (GtEq, Lt)].into_iter();
    negations.find(|(other, _)| other == operator).map(|(operator, negation)| if is_all { negation } else { operator })
}

/// Replaces `LIKE ANY` and `LIKE ALL` by one test for each pattern. The parser takes that `ALL` for a function.
fn expand_patterns(expression: &mut Expr) -> Flow {
    let (Expr::Like { any, expr: text, pattern, .. } | Expr::ILike { any, expr: text, pattern, .. }) = expression
    else {
        return Flow::Continue(());
    };
    let (mut array, is_all) = match &**pattern {
        array if *any => (array.clone(), false),
        Expr::Function(Function { name, args: FunctionArguments::List(list), .. })
            if name.to_string().eq_ignore_ascii_case("all")
                && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(array))] = &list.args[..] =>
        {
            (array.clone(), true)
        }
        _ => return Flow::Continue(()),
    };
    convert_text(&mut array)?;
    let Some(patterns) = list_items(&array).filter(|items| items.len() <= MAX_ITEM_COUNT && can_copy(text)) else {
        return Flow::Break("LIKE with ANY or ALL, unless of a short list of patterns; use EXISTS, or the operator ~");
    };
    let create_test = |item: Expr| {
        let mut test = expression.clone();
        if let Expr::Like { any, pattern, .. } | Expr::ILike { any, pattern, .. } = &mut test {
            (*any, **pattern) = (false, item);
        }
        test
    };
    *expression = combine_tests(patterns.into_iter().map(create_test), is_all);
    Flow::Continue(())
}

fn combine_tests(tests: impl Iterator<Item = Expr>, is_all: bool) -> Expr {
    let template = if is_all { "$1 AND $2" } else { "$1 OR $2" };
    let tests = tests.reduce(|tests, test| fill_template(template, &[tests, test]));
    Expr::Nested(tests.unwrap_or(Expr::value(Value::Boolean(is_all))).into())
}

/// Replaces `array` by `ARRAY[...]` if it is a quoted constant. Arrow would make the whole text one item.
fn convert_text(array: &mut Expr) -> Flow {
    match array {
        Expr::Nested(array) => return convert_text(array),
        Expr::Value(constant) if let Some(text) = constant.clone().into_string() => {
            let Some(items) = parse_array(text.trim()) else {
                return Flow::Break("this text as an array; write ARRAY[...]");
            };
            let elem = items
                .into_iter()
                .map(|item| Expr::value(item.map_or(Value::Null, Value::SingleQuotedString)))
                .collect();
            *array = Expr::Array(Array { elem, named: true });
        }
        _ => {}
    }
    Flow::Continue(())
}

/// Returns the items of `array`, if the statement lists them.
fn list_items(array: &Expr) -> Option<Vec<Expr>> {
    match array {
        Expr::Nested(array) => list_items(array),
        Expr::Array(array) => Some(array.elem.clone()),
        Expr::Cast { expr, data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(item_type, _)), .. } => {
            let cast_item = |item: Expr| Expr::Cast {
                kind: CastKind::Cast,
                expr: item.into(),
                data_type: *item_type.clone(),
                array: false,
                format: None,
            };
            Some(list_items(expr)?.into_iter().map(cast_item).collect())
        }
        _ => None,
    }
}

/// Returns the items of an array such as `{a,"b c",NULL}`.
pub(crate) fn parse_array(text: &str) -> Option<Vec<Option<String>>> {
    static ITEM: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"^\s*(?s:"((?:[^"\\]|\\.)*)"|([^"\\{},]+?))\s*(?:,|$)"#).expect("the pattern is valid")
    });
    let (mut rest, mut items) = (text.strip_prefix('{')?.strip_suffix('}')?, Vec::new());
    while !rest.is_empty() {
        let captures = ITEM.captures(rest)?;
        let mut characters = captures.get(1).or(captures.get(2))?.as_str().chars();
        let unescape = || characters.next().and_then(|it| if it == '\\' { characters.next() } else { Some(it) });
        let is_null = captures.get(2).is_some_and(|word| word.as_str().eq_ignore_ascii_case("null"));
        items.push((!is_null).then(|| from_fn(unescape).collect()));
        rest = &rest[captures[0].len()..];
    }
    Some(items)
}
