//! Parses the statements by which clients list tables and columns.
//!
//! They also ask for defaults, sequences, collations, indexes and options, of which there are none, in ways that DataFusion cannot
//! plan. Those parts become constants. That would change other answers, so such a statement cannot read a dataset.

use std::ops::ControlFlow;
use std::sync::LazyLock;

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Statement, visit_expressions, visit_expressions_mut};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;
use datafusion_pg_catalog::pg_catalog::PG_CATALOG_TABLES;
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;

use crate::plan::system_catalog::SYSTEM_SCHEMA_NAME;

/// Whether the relation `c` in the schema `n` is the one that `parts` names without a schema. That of the current schema
/// hides the others.
const UNQUALIFIED_NAME_CONDITION: &str = "array_length(parts, 1) = 1 AND c.relname = parts[1]
    AND (n.nspname = current_schema() OR n.nspname <> 'information_schema' AND NOT EXISTS (
        SELECT 1 FROM pg_catalog.pg_class other JOIN pg_catalog.pg_namespace other_schema ON other.relnamespace = other_schema.oid
        WHERE other_schema.nspname = current_schema() AND other.relname = c.relname))";

static PARSER: LazyLock<PostgresCompatibilityParser> = LazyLock::new(PostgresCompatibilityParser::new);

pub(super) fn is_system_name(token: &Token) -> bool {
    let Token::Word(word) = token else { return false };
    let mut names = PG_CATALOG_TABLES.iter().chain(&[SYSTEM_SCHEMA_NAME, "information_schema"]);
    let is_name = |name: &&str| word.value.eq_ignore_ascii_case(name);
    names.any(is_name) || ["current_user", "session_user", "current_schema", "current_catalog"].iter().any(is_name)
}

pub(super) fn parse_statements(text: &str) -> Result<Vec<Statement>, ParserError> {
    let mut trees = PARSER.parse(text)?;
    let outcome = visit_expressions_mut(&mut trees, |expression| {
        let Some(text) = find_replacement(expression) else { return ControlFlow::Continue(()) };
        match Parser::new(&PostgreSqlDialect {}).try_with_sql(&text).and_then(|mut parser| parser.parse_expr()) {
            Ok(replacement) => *expression = replacement,
            Err(error) => return ControlFlow::Break(error),
        }
        ControlFlow::Continue(())
    });
    outcome.break_value().map_or(Ok(trees), Err)
}

fn find_replacement(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Case { .. } if has_subquery(expression) => Some("NULL::text".to_owned()),
        Expr::CompoundIdentifier(names) if names.last()?.value == "reloptions" => Some("NULL::text".to_owned()),
        Expr::AnyOp { right, .. } if is_key_column(&right.to_string()) => Some("false".to_owned()),
        // The lookup of a `regclass` has only the current schema, but a table of a dataset needs no qualifier either.
        Expr::BinaryOp { left, op: BinaryOperator::And, right }
            if matches!(**right, Expr::BinaryOp { op: BinaryOperator::Eq, .. })
                && right.to_string() == "c.relname = parts[1]"
                && left.to_string() == "array_length(parts, 1) = 1 AND n.nspname = current_schema()" =>
        {
            Some(UNQUALIFIED_NAME_CONDITION.to_owned())
        }
        Expr::Like { negated, expr, pattern, escape_char: Some(escape), .. } => {
            Some(format!("{expr} {} LIKE replace({pattern}, {escape}, '\\')", if *negated { "NOT" } else { "" }))
        }
        Expr::Function(call) if call.name.to_string() == "array_contains" && is_key_column(&call.args.to_string()) => {
            Some("false".to_owned())
        }
        Expr::Function(call) => Some(match call.name.0.last()?.as_ident()?.value.to_ascii_lowercase().as_str() {
            "pg_type_is_visible" | "pg_collation_is_visible" => "true".to_owned(),
            "array" | "current_setting" | "pg_get_indexdef" | "pg_get_viewdef" => "NULL::text".to_owned(),
            "generate_subscripts" => "NULL::int".to_owned(),
            "unnest" if call.args.to_string().contains("pg_index.") || is_key_column(&call.args.to_string()) => {
                "NULL::int".to_owned()
            }
            "to_regtype" => format!("(SELECT min(oid) FROM pg_catalog.pg_type WHERE typname = {})", call.args),
            _ => return None,
        }),
        _ => None,
    }
}

/// Returns whether `text` names the columns of an index or of a constraint.
fn is_key_column(text: &str) -> bool {
    text.contains(".indkey") || text.contains(".conkey")
}

fn has_subquery(expression: &Expr) -> bool {
    let find_subquery = |operand: &Expr| match operand {
        Expr::Subquery(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(expression, find_subquery).is_break()
}
