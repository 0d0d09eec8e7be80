//! Translates the calls of PostgreSQL's functions that DataFusion lacks, or defines otherwise.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments, Ident,
    Value, ValueWithSpan, visit_expressions_mut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::dialect::Flow;
use super::normalize_name;
use crate::functions::case_types::CASE_OPERATOR;

/// The name in PostgreSQL, and that in DataFusion.
const FUNCTION_NAMES: [(&str, &str); 6] = [
    ("array_remove", "array_remove_all"),
    ("array_replace", "array_replace_all"),
    ("ceiling", "ceil"),
    ("every", "bool_and"),
    ("sign", "signum"),
    ("variance", "var_samp"),
];

/// The name, the number of arguments and the definition of a function. It uses each argument once, so nested calls stay small.
const DEFINITIONS: [(&str, usize, &str); 7] = [
    ("array_length", 2, "nullif(array_length($1, $2), 0)::bigint"),
    ("date", 1, "$1::date"),
    ("localtimestamp", 0, "now()::timestamp"),
    ("log", 1, "log10(check_logarithm($1::float8))"),
    ("mod", 2, "$1 % $2"),
    ("regexp_substr", 2, "(regexp_match($1, '(' || $2 || ')'))[1]"),
    ("to_timestamp", 1, "timezone('UTC', arrow_cast(($1::float8 * 1000000)::bigint, 'Timestamp(Microsecond, None)'))"),
];

/// Returns the expression `template` with `arguments` in place of `$1`, `$2` and so on.
pub(super) fn fill_template(template: &str, arguments: &[Expr]) -> Expr {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(template);
    let mut expression = parser.and_then(|mut parser| parser.parse_expr()).expect("a template is an expression");
    let _ = visit_expressions_mut(&mut expression, |operand| {
        if let Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. }) = operand {
            *operand = arguments[name[1..].parse::<usize>().expect("a placeholder has a number") - 1].clone();
        }
        ControlFlow::<()>::Continue(())
    });
    expression
}

pub(super) fn translate_call(expression: &mut Expr) -> Flow {
    let Expr::Function(Function { name, args, .. }) = expression else { return Flow::Continue(()) };
    nest_numeric_sort_keys(args);
    let [part] = &name.0[..] else { return Flow::Continue(()) };
    let (function_name, mut arguments) = (part.as_ident().map(normalize_name).unwrap_or_default(), Vec::new());
    if let Some((_, new_name)) = FUNCTION_NAMES.iter().find(|(old_name, _)| *old_name == function_name) {
        *name = Ident::new(*new_name).into();
    }
    if let FunctionArguments::List(list) = args {
        for argument in &mut list.args {
            match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) => arguments.push(argument),
                FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)) => {
                    return Flow::Break("TABLE.* as an argument; name a column");
                }
                _ => return Flow::Continue(()),
            }
        }
    }
    let wrap_argument =
        |argument: &mut Expr, template| *argument = fill_template(template, std::slice::from_ref(argument));
    match (function_name.as_str(), &mut arguments[..]) {
        ("sum", [argument]) if !is_small_integer(argument) => wrap_argument(argument, "widen_bigint($1)"),
        ("round", [argument, ..]) => wrap_argument(argument, "widen_bigint($1)"),
        ("avg", [argument]) => wrap_argument(argument, "widen_decimal($1)"),
        ("encode", [_, format]) => wrap_argument(format, "replace($1, 'base64', 'base64pad')"),
        ("array_remove" | "array_replace", [_, Expr::Value(item), ..]) if item.value == Value::Null => {
            return Flow::Break("null as the item to find in an array; use array_compact");
        }
        // DataFusion would convert the default to the type of the value, where both are to get their common type.
        ("lag" | "lead", [value, _, default]) if is_number(default) => {
            let (left, op) = (
                fill_template("CASE WHEN true THEN $1 ELSE $2 END", &[(*value).clone(), (*default).clone()]),
                CASE_OPERATOR.to_owned(),
            );
            **value = Expr::BinaryOp {
                left: left.into(),
                op: BinaryOperator::Custom(op),
                right: Expr::value(Value::Null).into(),
            };
        }
        ("regexp_replace", [_, _, replacement, ..]) => wrap_argument(replacement, "translate_replacement($1)"),
        ("ln" | "log2" | "log10", arguments) | ("log", arguments @ [_, _]) => {
            arguments.iter_mut().for_each(|argument| wrap_argument(argument, "check_logarithm($1::float8)"));
        }
        (name, arguments)
            if let Some((.., template)) = DEFINITIONS.iter().find(|it| (it.0, it.1) == (name, arguments.len())) =>
        {
            *expression =
                fill_template(template, &Vec::from_iter(arguments.iter().map(|argument| Expr::clone(argument))));
        }
        _ => {}
    }
    Flow::Continue(())
}

/// A number in the `ORDER BY` of an aggregate is a constant. Without parentheses, DataFusion would take it for the
/// position of an input column.
fn nest_numeric_sort_keys(arguments: &mut FunctionArguments) {
    let FunctionArguments::List(list) = arguments else { return };
    for clause in &mut list.clauses {
        let FunctionArgumentClause::OrderBy(keys) = clause else { continue };
        for key in keys {
            if matches!(key.expr, Expr::Value(ValueWithSpan { value: Value::Number(..), .. })) {
                key.expr = Expr::Nested(key.expr.clone().into());
            }
        }
    }
}

fn is_number(expression: &Expr) -> bool {
    match expression {
        Expr::Nested(expr) | Expr::UnaryOp { expr, .. } | Expr::Cast { expr, .. } => is_number(expr),
        _ => matches!(expression, Expr::Value(ValueWithSpan { value: Value::Number(..), .. })),
    }
}

/// Returns whether `expression` has the type `integer` in PostgreSQL because of its constants, which are all `bigint` here.
fn is_small_integer(expression: &Expr) -> bool {
    match expression {
        Expr::Value(ValueWithSpan { value: Value::Number(digits, _), .. }) => digits.parse::<i32>().is_ok(),
        Expr::Nested(expr) | Expr::UnaryOp { expr, .. } => is_small_integer(expr),
        Expr::BinaryOp { left, op: BinaryOperator::Custom(name), .. } if name == CASE_OPERATOR => {
            is_small_integer(left)
        }
        Expr::Case { conditions, else_result, .. } => {
            conditions.iter().map(|case| &case.result).chain(else_result.as_deref()).all(is_small_integer)
        }
        _ => false,
    }
}
