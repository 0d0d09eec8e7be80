//! Parses statements.

pub(crate) mod arrays;
mod calls;
mod dialect;
mod distinct_on;
mod hidden_columns;
mod labels;
mod limits;
mod membership;
mod numbers;
mod parameters;
mod parser;
mod precedence;
mod repeated_names;
pub(crate) mod row_comparisons;
mod select_list;
mod system_catalog;
mod table_functions;
mod tree_size;
mod type_modifiers;
pub(crate) mod using_filters;
mod windows;

use std::sync::Arc;

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, Result};

pub use self::parameters::Parameter;
use crate::error::convert_error;
use crate::memory::ledger::{LedgerGuard, update_ledger};
use crate::relations::names::Names;

/// Smaller charges are bounded by the number of threads that parse. So `ROLLBACK` works while a node has no query memory.
const MIN_CHARGED_BYTES: usize = 128 << 10;

/// One statement, and the values of its parameters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    /// It may have other statements too. A syntax tree is not sent, since its text does not always parse back to it.
    text: Arc<str>,
    index: usize,
    reads_system_catalog: bool,
    parameters: Arc<[Parameter]>,
    is_query: bool,
    #[serde(skip)]
    redacted_text: Arc<str>,
}

impl Statement {
    /// Returns the statements of `text`. Needs a large stack and a budget.
    pub(crate) fn parse_all(text: &str) -> Result<Vec<Self>> {
        let _ledger = LedgerGuard::create_nested().map_err(convert_error)?;
        let (tokens, text) = (split_tokens(text)?, Arc::<str>::from(text));
        let parse_statement = |(index, tokens): (usize, Vec<TokenWithSpan>)| {
            let statement = Self {
                text: text.clone(),
                index,
                reads_system_catalog: tokens.iter().any(|token| system_catalog::is_system_name(&token.token)),
                parameters: Arc::default(),
                is_query: false,
                redacted_text: redact_tokens(&tokens).into(),
            };
            Ok(Self { is_query: matches!(statement.parse_tokens(tokens)?, ast::Statement::Query(_)), ..statement })
        };
        tokens.into_iter().enumerate().map(parse_statement).collect()
    }

    /// Returns the statement with the values of `$1`, `$2` and so on.
    pub fn with_parameters(&self, parameters: Arc<[Parameter]>) -> Self {
        Self { parameters, ..self.clone() }
    }

    /// Returns the text with `?` for each constant, since any may be a user id that a log must not keep.
    pub(crate) fn redact_constants(&self) -> String {
        self.redacted_text.to_string()
    }

    pub(crate) fn is_query(&self) -> bool {
        self.is_query
    }

    /// The text from which the statement was parsed, to which the positions in errors refer.
    pub fn source_text(&self) -> &str {
        &self.text
    }

    /// Returns the text of this statement alone, to be stored. Needs a budget.
    pub(crate) fn extract_text(&self) -> Result<&str> {
        let tokens = split_tokens(&self.text)?.swap_remove(self.index);
        match tokens.iter().find(|token| matches!(token.token, Token::Placeholder(_))) {
            Some(token) => Err(Error::invalid_request(format!("a view cannot have the parameter {token}"))),
            None => Ok(self.find_text(&tokens)),
        }
    }

    pub(crate) fn reads_system_catalog(&self) -> bool {
        self.reads_system_catalog
    }

    /// Returns the syntax tree to plan, in the dialect of DataFusion. Needs a large stack and a budget.
    ///
    /// Only this refuses unsupported syntax, so a view that an earlier release accepted can be restored.
    pub(crate) fn build_tree(&self, names: &Arc<Names>) -> Result<ast::Statement> {
        let mut tree = self.parse_tree()?;
        membership::expand_membership_columns(&mut tree, |name| names.is_user_table(name));
        dialect::translate_tree(&mut tree, names.is_in_unbound_view())?;
        Ok(tree)
    }

    /// Returns the syntax tree as it was written, with the parameters in it. Needs a large stack and a budget.
    pub(crate) fn parse_tree(&self) -> Result<ast::Statement> {
        self.parse_tokens(split_tokens(&self.text)?.swap_remove(self.index))
    }

    fn parse_tokens(&self, tokens: Vec<TokenWithSpan>) -> Result<ast::Statement> {
        limits::check_tokens(&tokens)?;
        charge_tree(tree_size::estimate_tree_bytes(&tokens))?;
        let system_text = self.reads_system_catalog.then(|| self.find_text(&tokens));
        // The parser for the system catalog has no bounds, so it gets only what has passed this one.
        let mut tree = parser::parse_statement(tokens, self.reads_system_catalog)?;
        limits::check_tree(&tree, !self.reads_system_catalog)?;
        charge_tree(tree_size::estimate_added_bytes(&tree, &self.parameters))?;
        if let Some(text) = system_text {
            drop(tree);
            tree = parser::take_only_statement(system_catalog::parse_statements(text))?;
            limits::check_tree(&tree, true)?;
        }
        precedence::correct_precedence(&mut tree);
        parameters::bind_parameters(&mut tree, &self.parameters);
        Ok(tree)
    }

    fn find_text(&self, tokens: &[TokenWithSpan]) -> &str {
        let (start, end) = (tokens[0].span.start, tokens[tokens.len() - 1].span.end);
        self.text[find_offset(&self.text, start.line, start.column)..find_offset(&self.text, end.line, end.column)]
            .trim()
    }
}

/// Returns the byte offset of a character of `text`. `line` and `column` count from 1.
pub fn find_offset(text: &str, line: u64, column: u64) -> usize {
    let line_start: usize = text.split_inclusive('\n').take((line as usize).saturating_sub(1)).map(str::len).sum();
    line_start + text[line_start..].chars().take((column as usize).saturating_sub(1)).map(char::len_utf8).sum::<usize>()
}

/// Returns a name as PostgreSQL reads it: in lower case, unless it is quoted.
pub(crate) fn normalize_name(name: &ast::Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

fn redact_tokens(tokens: &[TokenWithSpan]) -> String {
    let redact = |token: &TokenWithSpan| match (token.token.to_string(), &token.token) {
        (_, Token::Whitespace(_)) => " ".to_owned(),
        (text, Token::Word(_) | Token::Placeholder(_)) => text,
        (text, _) if text.bytes().all(|byte| byte.is_ascii_punctuation() && !b"'$".contains(&byte)) => text,
        _ => "?".to_owned(),
    };
    String::from_iter(tokens.iter().map(redact)).trim().to_owned()
}

/// The charge ends with the ledger of this thread.
fn charge_tree(byte_count: usize) -> Result<()> {
    let charge = || update_ledger(|ledger| ledger.trees.grow(byte_count)).map_err(convert_error);
    if byte_count < MIN_CHARGED_BYTES { Ok(()) } else { charge() }
}

/// Returns the tokens of each statement that is not empty.
fn split_tokens(text: &str) -> Result<Vec<Vec<TokenWithSpan>>> {
    limits::check_text(text)?;
    let _ledger = LedgerGuard::create_nested().map_err(convert_error)?;
    charge_tree(tree_size::estimate_token_bytes(text))?;
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
    let tokens = tokens.map_err(|error| Error::invalid_request(error.to_string()))?;
    let has_content =
        |tokens: &&[TokenWithSpan]| tokens.iter().any(|token| !matches!(token.token, Token::Whitespace(_)));
    let statements = tokens.split(|token| token.token == Token::SemiColon).filter(has_content);
    if statements.clone().count() > limits::MAX_STATEMENT_COUNT {
        let message = format!("the SQL has over {} statements; send them in parts", limits::MAX_STATEMENT_COUNT);
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    Ok(statements.map(<[_]>::to_vec).collect())
}
