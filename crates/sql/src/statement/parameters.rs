//! Puts the values of parameters into a syntax tree, as tokens and never as text.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, visit_expressions_mut};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use serde::{Deserialize, Serialize};

/// The value of a parameter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Parameter {
    /// None yet. The statement can be described, but not run.
    Unbound,
    /// Like a quoted constant or `NULL`, whose type follows from its use.
    Untyped(Option<String>),
    /// A text or null, and the name of the Arrow type to which it is cast.
    Typed(Option<String>, String),
    /// A `timestamptz`, in RFC 3339.
    Instant(String),
    /// Like a numeric constant.
    Number(String),
    /// An array.
    List(Vec<Self>),
}

impl Parameter {
    fn list_tokens(&self) -> Vec<Token> {
        let quote =
            |text: Option<&String>| text.cloned().map_or(Token::make_keyword("NULL"), Token::SingleQuotedString);
        let call = |name, arguments: Vec<Vec<Token>>| {
            [vec![Token::make_word(name, None), Token::LParen], arguments.join(&Token::Comma), vec![Token::RParen]]
                .concat()
        };
        match self {
            Self::Unbound => Vec::new(),
            Self::Untyped(text) => vec![quote(text.as_ref())],
            Self::Typed(text, type_name) => {
                call("arrow_cast", vec![vec![quote(text.as_ref())], vec![quote(Some(type_name))]])
            }
            Self::Instant(text) => vec![quote(Some(text)), Token::DoubleColon, Token::make_keyword("TIMESTAMPTZ")],
            Self::Number(text) => vec![Token::Number(text.clone(), false)],
            Self::List(items) => call("make_array", items.iter().map(Self::list_tokens).collect()),
        }
    }
}

/// Leaves the placeholders that have no value.
pub(super) fn bind_parameters(tree: &mut ast::Statement, parameters: &[Parameter]) {
    let find_value = |expression: &ast::Expr| {
        let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expression else {
            return None;
        };
        let parameter = parameters.get(name.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)?)?;
        Parser::new(&PostgreSqlDialect {}).with_tokens(parameter.list_tokens()).parse_expr().ok()
    };
    let _ = visit_expressions_mut(tree, |expression| {
        if let Some(value) = find_value(expression) {
            *expression = value;
        }
        ControlFlow::<()>::Continue(())
    });
}
