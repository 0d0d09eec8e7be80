//! Classifies a statement by what a session has to do for it.

use datafusion::sql::sqlparser::ast::{self, Set, TransactionIsolationLevel, TransactionMode};
use userseq_model::{Error, Result};

use super::ConnectionChange;
use crate::relations::names::DEFAULT_SCHEMA_NAME;
use crate::statement::{Statement, normalize_name};

pub(super) enum Command {
    Query,
    Explain,
    Show(String),
    /// Without a value, it restores the initial one.
    Set(String, Option<String>),
    ResetAll,
    DiscardAll,
    Begin,
    Commit,
    Rollback,
    CreateView {
        name: String,
        may_replace: bool,
        definition: String,
    },
    DropView {
        name: String,
        may_be_absent: bool,
    },
    /// A statement without an effect, and its command tag.
    Acknowledge(&'static str),
    /// One that concerns only the connection.
    Change(&'static str, ConnectionChange),
}

impl Command {
    /// Needs a large stack and a budget.
    pub fn from_statement(statement: &Statement) -> Result<Self> {
        Ok(match statement.parse_tree()? {
            ast::Statement::Query(_) => Self::Query,
            ast::Statement::Explain { analyze: false, options: None, .. } => Self::Explain,
            ast::Statement::ShowVariable { variable } => {
                Self::Show(Vec::from_iter(variable.iter().map(normalize_name)).join(" "))
            }
            ast::Statement::Set(Set::SingleAssignment { scope, variable, values, .. })
                if scope != Some(ast::ContextModifier::Local) =>
            {
                Self::Set(variable.to_string(), format_values(&values))
            }
            ast::Statement::Set(Set::SetTimeZone { local: false, value }) => {
                Self::Set("timezone".to_owned(), format_values(&[value]))
            }
            ast::Statement::Reset(statement) => match statement.reset {
                ast::Reset::ConfigurationParameter(name) => Self::Set(name.to_string(), None),
                _ => Self::ResetAll,
            },
            ast::Statement::Discard { object_type: ast::DiscardObject::ALL } => Self::DiscardAll,
            ast::Statement::Set(Set::SetTransaction { modes, snapshot: None, .. }) => {
                check_isolation(&modes).map(|()| Self::Acknowledge("SET"))?
            }
            ast::Statement::StartTransaction { modes, .. } => check_isolation(&modes).map(|()| Self::Begin)?,
            ast::Statement::Commit { .. } => Self::Commit,
            ast::Statement::Rollback { savepoint: Some(_), .. } => {
                Self::Change("ROLLBACK", ConnectionChange::StartTransaction)
            }
            ast::Statement::Rollback { .. } => Self::Rollback,
            ast::Statement::Savepoint { .. } => Self::Acknowledge("SAVEPOINT"),
            ast::Statement::ReleaseSavepoint { .. } => Self::Acknowledge("RELEASE"),
            ast::Statement::Deallocate { name, .. } => {
                let is_all = name.quote_style.is_none() && name.value.eq_ignore_ascii_case("all");
                Self::Change("DEALLOCATE", ConnectionChange::Deallocate((!is_all).then(|| normalize_name(&name))))
            }
            ast::Statement::Close { cursor: ast::CloseCursor::All } => {
                Self::Change("CLOSE CURSOR ALL", ConnectionChange::Close(None))
            }
            ast::Statement::Close { cursor: ast::CloseCursor::Specific { name } } => {
                Self::Change("CLOSE CURSOR", ConnectionChange::Close(Some(normalize_name(&name))))
            }
            ast::Statement::UNLISTEN { .. } => Self::Acknowledge("UNLISTEN"),
            ast::Statement::CreateView(view) if !view.materialized && !view.temporary && !view.if_not_exists => {
                Self::CreateView {
                    name: parse_view_name(&view.name)?,
                    may_replace: view.or_replace,
                    definition: statement.extract_text()?.to_owned(),
                }
            }
            ast::Statement::Drop { object_type: ast::ObjectType::View, if_exists, names, cascade: false, .. }
                if names.len() == 1 =>
            {
                Self::DropView { name: parse_view_name(&names[0])?, may_be_absent: if_exists }
            }
            _ => {
                return Err(Error::invalid_request(
                    "not supported: this statement or one of its options; use SELECT, EXPLAIN, CREATE VIEW, DROP VIEW, SET \
                     or SHOW, and write events and tables with `userseq load` and `userseq table`",
                ));
            }
        })
    }
}

fn check_isolation(modes: &[TransactionMode]) -> Result<()> {
    use TransactionIsolationLevel::{ReadCommitted, ReadUncommitted};
    let is_stronger = |mode: &_| matches!(mode, TransactionMode::IsolationLevel(level) if !matches!(level, ReadCommitted | ReadUncommitted));
    if modes.iter().any(is_stronger) {
        return Err(Error::invalid_request("each statement reads its own snapshot; to share one, use SET snapshot"));
    }
    Ok(())
}

/// Returns `None` for `DEFAULT`.
fn format_values(values: &[ast::Expr]) -> Option<String> {
    let format_value = |value: &ast::Expr| match value {
        ast::Expr::Value(constant) if let Some(text) = constant.clone().into_string() => text,
        ast::Expr::Identifier(name) => name.value.clone(),
        _ => value.to_string(),
    };
    Some(Vec::from_iter(values.iter().map(format_value)).join(", "))
        .filter(|text| !text.eq_ignore_ascii_case("default"))
}

fn parse_view_name(name: &ast::ObjectName) -> Result<String> {
    match &Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident().map(normalize_name)))[..] {
        [name] => Ok(name.clone()),
        [schema, name] if schema == DEFAULT_SCHEMA_NAME => Ok(name.clone()),
        _ => Err(Error::invalid_request(format!("view {name} must be in the schema {DEFAULT_SCHEMA_NAME}"))),
    }
}
