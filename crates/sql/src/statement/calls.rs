//! Translates the calls of PostgreSQL's functions that DataFusion lacks, or defines otherwise.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments, Ident,
    Value, ValueWithSpan, visit_expressions_mut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::dialect::{Flow, create_call};
use super::normalize_name;
use super::row_comparisons::{ROW_FUNCTION_NAME, can_copy};
use crate::functions::common_types::{COMMON_TYPE_FUNCTIONS, COMMON_TYPE_OPERATOR};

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
const DEFINITIONS: [(&str, usize, &str); 9] = [
    ("array_length", 2, "nullif(array_length($1, $2), 0)::bigint"),
    ("array_position", 2, "array_position($1, $2)::int"),
    ("cardinality", 1, "cardinality($1)::int"),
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
        ("lpad" | "rpad", [_, length, ..]) => clamp_to_zero(length),
        ("encode", [_, format]) => wrap_argument(format, "replace($1, 'base64', 'base64pad')"),
        // DataFusion returns null if the item to find is null.
        ("array_remove", [array, Expr::Value(item)]) if item.value == Value::Null => {
            *expression = fill_template("array_compact($1)", &[(*array).clone()]);
        }
        ("array_remove", [array, item]) if !is_non_null_constant(item) && can_copy(array) => {
            let template = "coalesce(array_remove_all($1, $2), array_compact($1))";
            *expression = fill_template(template, &[(*array).clone(), (*item).clone()]);
        }
        ("array_remove" | "array_replace", [_, item, ..]) if !is_non_null_constant(item) => {
            return Flow::Break("finding an item that may be null in this array; use unnest and array_agg");
        }
        // DataFusion takes only a row that starts with a name or a constant.
        ("count", [argument]) if let Expr::Tuple(values) = &**argument => {
            **argument = create_call(ROW_FUNCTION_NAME, values.clone());
        }
        ("date_trunc", [unit, time, zone]) => {
            let is_calendar_unit = ["day", "week", "month", "quarter", "year"]
                .iter()
                .any(|name| unit.to_string().eq_ignore_ascii_case(&format!("'{name}'")));
            if !is_calendar_unit || !matches!(zone, Expr::Value(_)) {
                return Flow::Break(
                    "date_trunc with a computed zone, or with a zone and a unit below a day; use AT TIME ZONE",
                );
            }
            let template = "timezone($3, date_trunc($1, timezone($3, $2::timestamptz)))";
            *expression = fill_template(template, &[(*unit).clone(), (*time).clone(), (*zone).clone()]);
        }
        (name, _) if COMMON_TYPE_FUNCTIONS.contains(&name) => request_common_type(expression),
        // DataFusion would convert the default to the type of the value, where both are to get their common type.
        ("lag" | "lead", [value, _, default]) if is_typed_constant(default) => {
            **value = fill_template("CASE WHEN true THEN $1 ELSE $2 END", &[(*value).clone(), (*default).clone()]);
            request_common_type(value);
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

/// Makes `expression`, a `CASE`, a test or a call, the operand of [`COMMON_TYPE_OPERATOR`].
pub(super) fn request_common_type(expression: &mut Expr) {
    let left = Box::new(std::mem::replace(expression, Expr::value(Value::Null)));
    let (op, right) =
        (BinaryOperator::Custom(COMMON_TYPE_OPERATOR.to_owned()), fill_template("NULL::timestamptz", &[]));
    *expression = Expr::BinaryOp { left, op, right: right.into() };
}

/// Replaces `number` by 0 where it is negative.
fn clamp_to_zero(number: &mut Expr) {
    if !matches!(number, Expr::Value(_)) {
        *number = fill_template("clamp_to_zero($1::bigint)", std::slice::from_ref(number));
    }
}

fn is_typed_constant(expression: &Expr) -> bool {
    is_number(expression) || !matches!(expression, Expr::Value(_)) && is_non_null_constant(expression)
}

fn is_non_null_constant(expression: &Expr) -> bool {
    match expression {
        Expr::Nested(expr) | Expr::UnaryOp { expr, .. } | Expr::Cast { expr, .. } => is_non_null_constant(expr),
        Expr::Value(constant) => constant.value != Value::Null,
        _ => matches!(expression, Expr::TypedString(_)),
    }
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

pub(super) fn is_number(expression: &Expr) -> bool {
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
        Expr::BinaryOp { left, op: BinaryOperator::Custom(name), .. } if name == COMMON_TYPE_OPERATOR => {
            is_small_integer(left)
        }
        Expr::Case { conditions, else_result, .. } => {
            conditions.iter().map(|case| &case.result).chain(else_result.as_deref()).all(is_small_integer)
        }
        _ => false,
    }
}
