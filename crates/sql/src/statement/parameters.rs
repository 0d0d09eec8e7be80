//! Puts the values of parameters into a syntax tree, as constants and never as text.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, CastKind, Expr, Value, visit_expressions_mut};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use userseq_model::{Error, Result};

use super::calls::request_common_type;
use super::dialect::create_call;

const MAX_DECIMAL_PRECISION: usize = 38;

/// The value of a parameter. Each is one text, so that its memory is known until it is bound.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Parameter {
    /// None yet. The statement can be described, but not run.
    Unbound,
    /// Like a quoted constant or `NULL`, whose type follows from its use.
    Quoted(Option<String>),
    /// One of the PostgreSQL protocol. It is like [`Self::Quoted`], but has one type in both comparisons of `BETWEEN`.
    Untyped(Option<String>),
    /// A text or null, and the name of the SQL type to which it is cast.
    Typed(Option<String>, String),
    /// Like a numeric constant.
    Number(String),
    /// A `bytea`, in hexadecimal digits.
    Hexadecimal(String),
    /// The JSON of an array, which [`Self::from_json`] has checked.
    JsonArray(String),
}

impl Parameter {
    /// Converts a scalar or an array of scalars. A number keeps all its digits.
    pub fn from_json(json: &RawValue) -> Result<Self> {
        let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(json.get()) else { return Self::from_scalar(json) };
        items.into_iter().try_for_each(|item| Self::from_scalar(item).map(drop))?;
        Ok(Self::JsonArray(json.get().to_owned()))
    }

    fn from_scalar(json: &RawValue) -> Result<Self> {
        Ok(match json.get() {
            text if let Ok(value) = serde_json::from_str(text) => Self::Quoted(value),
            text @ ("true" | "false") => Self::Typed(Some(text.to_owned()), "boolean".to_owned()),
            text if text.parse::<f64>().is_ok() => Self::Number(text.to_owned()),
            _ => return Err(Error::invalid_request("a parameter must be a scalar or an array of scalars")),
        })
    }

    /// Returns a `numeric`. As a constant, a `text` without a point would be an integer.
    pub fn from_numeric(text: String) -> Self {
        let digits = text.trim_start_matches(['-', '+']);
        let precision = digits.len();
        if (1..=MAX_DECIMAL_PRECISION).contains(&precision) && digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Self::Typed(Some(text), format!("numeric({precision}, 0)"));
        }
        Self::Number(text)
    }

    /// Returns the text of the value, which is empty if there is none.
    pub fn get_text(&self) -> &str {
        match self {
            Self::Unbound => "",
            Self::Quoted(text) | Self::Untyped(text) | Self::Typed(text, _) => text.as_deref().unwrap_or_default(),
            Self::Number(text) | Self::Hexadecimal(text) | Self::JsonArray(text) => text,
        }
    }

    fn create_expression(&self) -> Option<Expr> {
        let quote =
            |text: Option<&str>| Expr::value(text.map_or(Value::Null, |it| Value::SingleQuotedString(it.into())));
        Some(match self {
            Self::Unbound => return None,
            Self::Quoted(text) | Self::Untyped(text) => quote(text.as_deref()),
            Self::Typed(text, type_name) => Expr::Cast {
                kind: CastKind::DoubleColon,
                expr: quote(text.as_deref()).into(),
                data_type: Parser::new(&PostgreSqlDialect {}).try_with_sql(type_name).ok()?.parse_data_type().ok()?,
                array: false,
                format: None,
            },
            Self::Number(text) => Expr::value(Value::Number(text.clone(), false)),
            Self::Hexadecimal(digits) => create_call("decode", [quote(Some(digits)), quote(Some("hex"))]),
            Self::JsonArray(json) => {
                let items = serde_json::from_str::<Vec<&RawValue>>(json).ok()?;
                let items = items.into_iter().map(|item| Self::from_scalar(item).ok()?.create_expression());
                Expr::Array(ast::Array { elem: items.collect::<Option<_>>()?, named: true })
            }
        })
    }
}

/// Returns the parameter that `expression` stands for, if any.
pub(super) fn find_parameter<'a>(expression: &Expr, parameters: &'a [Parameter]) -> Option<&'a Parameter> {
    let Expr::Value(ast::ValueWithSpan { value: Value::Placeholder(name), .. }) = expression else { return None };
    parameters.get(name.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)?)
}

fn is_untyped(expression: &Expr, parameters: &[Parameter]) -> bool {
    match expression {
        Expr::Nested(expression) => is_untyped(expression, parameters),
        _ => matches!(find_parameter(expression, parameters), Some(Parameter::Untyped(_))),
    }
}

/// Leaves the placeholders that have no value.
pub(super) fn bind_parameters(tree: &mut ast::Statement, parameters: &[Parameter]) {
    let _ = visit_expressions_mut(tree, |expression| {
        if matches!(expression, Expr::Between { expr, .. } if is_untyped(expr, parameters)) {
            request_common_type(expression);
        }
        ControlFlow::<()>::Continue(())
    });
    let _ = visit_expressions_mut(tree, |expression| {
        if let Some(value) = find_parameter(expression, parameters).and_then(Parameter::create_expression) {
            *expression = value;
        }
        ControlFlow::<()>::Continue(())
    });
}
