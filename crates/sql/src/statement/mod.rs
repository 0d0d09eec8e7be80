//! Parses statements.

mod arrays;
mod calls;
mod dialect;
mod hidden_columns;
mod labels;
mod limits;
mod parameters;
mod precedence;
mod row_comparisons;
mod select_list;
mod system_catalog;
mod type_modifiers;
mod using_filters;
mod windows;

use std::sync::Arc;

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use serde::{Deserialize, Serialize};
use userseq_model::{Error, Result};

pub use self::parameters::Parameter;

/// One statement, and the values of its parameters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement {
    /// It may have other statements too. A syntax tree is not sent, since its text does not always parse back to it.
    text: Arc<str>,
    index: usize,
    reads_system_catalog: bool,
    parameters: Vec<Parameter>,
}

impl Statement {
    /// Returns the statements of `text`. Needs a large stack.
    pub(crate) fn parse_all(text: &str) -> Result<Vec<Self>> {
        let (tokens, text) = (split_tokens(text)?, Arc::<str>::from(text));
        let statements = tokens.iter().enumerate().map(|(index, tokens)| Self {
            text: text.clone(),
            index,
            reads_system_catalog: tokens.iter().any(|token| system_catalog::is_system_name(&token.token)),
            parameters: Vec::new(),
        });
        statements.map(|statement| statement.parse_tokens(tokens[statement.index].clone()).map(|_| statement)).collect()
    }

    /// Returns the statement with the values of `$1`, `$2` and so on.
    pub fn with_parameters(&self, parameters: Vec<Parameter>) -> Self {
        Self { parameters, ..self.clone() }
    }

    /// Returns the text with `?` for each constant, since any may be a user id that a log must not keep.
    pub(crate) fn redact_constants(&self) -> String {
        let tokens = split_tokens(&self.text).expect("the statement was parsed").swap_remove(self.index);
        let redact = |token: TokenWithSpan| match (token.token.to_string(), token.token) {
            (_, Token::Whitespace(_)) => " ".to_owned(),
            (text, Token::Word(_) | Token::Placeholder(_)) => text,
            (text, _) if text.bytes().all(|byte| byte.is_ascii_punctuation() && !b"'$".contains(&byte)) => text,
            _ => "?".to_owned(),
        };
        String::from_iter(tokens.into_iter().map(redact)).trim().to_owned()
    }

    /// The text from which the statement was parsed, to which the positions in errors refer.
    pub fn source_text(&self) -> &str {
        &self.text
    }

    /// Returns the text of this statement alone.
    pub(crate) fn extract_text(&self) -> &str {
        self.find_text(&split_tokens(&self.text).expect("the statement was parsed")[self.index])
    }

    pub(crate) fn reads_system_catalog(&self) -> bool {
        self.reads_system_catalog
    }

    /// Returns the syntax tree, with the parameters in it. Needs a large stack.
    pub(crate) fn build_tree(&self) -> Result<ast::Statement> {
        self.parse_tokens(split_tokens(&self.text)?.swap_remove(self.index))
    }

    fn parse_tokens(&self, tokens: Vec<TokenWithSpan>) -> Result<ast::Statement> {
        let trees = match self.reads_system_catalog {
            true => system_catalog::parse_statements(self.find_text(&tokens)),
            false => Parser::new(&PostgreSqlDialect {}).with_tokens_with_locations(tokens).parse_statements(),
        };
        let tree = trees.map_err(|error| Error::invalid_request(error.to_string()))?.pop();
        let mut tree = tree.ok_or_else(|| Error::invalid_request("the statement is empty"))?;
        limits::check_tree(&tree)?;
        precedence::correct_precedence(&mut tree);
        parameters::bind_parameters(&mut tree, &self.parameters);
        dialect::translate_tree(&mut tree)?;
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

/// Returns the tokens of each statement that is not empty.
fn split_tokens(text: &str) -> Result<Vec<Vec<TokenWithSpan>>> {
    limits::check_text(text)?;
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location();
    let tokens = tokens.map_err(|error| Error::invalid_request(error.to_string()))?;
    let has_content =
        |tokens: &&[TokenWithSpan]| tokens.iter().any(|token| !matches!(token.token, Token::Whitespace(_)));
    Ok(tokens.split(|token| token.token == Token::SemiColon).filter(has_content).map(<[_]>::to_vec).collect())
}
