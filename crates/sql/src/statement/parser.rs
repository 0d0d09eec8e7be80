//! Parses tokens in bounded time and stack space.
//!
//! The library backtracks, which takes exponential time on some input, and it has no other hook than its dialect.

use std::any::TypeId;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Statement};
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use userseq_model::{Error, ErrorCode, Result};

use super::limits::MAX_NESTING_DEPTH;
use crate::error::convert_error;
use crate::memory::ledger::check_cancellation;

/// A step starts an expression or a `SELECT`. Without backtracking, there is at most one for each token.
const BASE_STEP_COUNT: usize = 20_000;
const MAX_STEPS_PER_TOKEN: usize = 16;
const MIN_FREE_STACK_BYTES: usize = 8 << 20;

/// With `parses_arguments_twice`, it takes the steps that the library's own dialect would. That tries each argument of a
/// call as the name in `name => value` first.
pub(super) fn parse_statement(tokens: Vec<TokenWithSpan>, parses_arguments_twice: bool) -> Result<Statement> {
    let remaining_step_count = Cell::new(BASE_STEP_COUNT + MAX_STEPS_PER_TOKEN * tokens.len());
    let dialect = BoundedDialect { remaining_step_count, parses_arguments_twice };
    let mut parser = Parser::new(&dialect).with_recursion_limit(MAX_NESTING_DEPTH).with_tokens_with_locations(tokens);
    let trees = catch_unwind(AssertUnwindSafe(|| parser.parse_statements()))
        .map_err(|payload| *payload.downcast::<Error>().unwrap_or_else(|payload| resume_unwind(payload)))?;
    take_only_statement(trees)
}

pub(super) fn take_only_statement(trees: Result<Vec<Statement>, ParserError>) -> Result<Statement> {
    let tree = trees.map_err(|error| Error::invalid_request(error.to_string()))?.pop();
    tree.ok_or_else(|| Error::invalid_request("the statement is empty"))
}

#[derive(Debug)]
struct BoundedDialect {
    remaining_step_count: Cell<usize>,
    parses_arguments_twice: bool,
}

impl BoundedDialect {
    /// Unwinds with an [`Error`], since the parser would answer a returned one by trying its next alternative.
    fn count_step(&self) {
        let step_count = self.remaining_step_count.replace(self.remaining_step_count.get().saturating_sub(1));
        if step_count == 0 || stacker::remaining_stack().is_some_and(|byte_count| byte_count < MIN_FREE_STACK_BYTES) {
            let message = "the statement nests too deeply to parse, or has a syntax error within deeply nested parts";
            resume_unwind(Box::new(Error::new(ErrorCode::TooLarge, message)));
        }
        if let Err(error) = check_cancellation() {
            resume_unwind(Box::new(convert_error(error)));
        }
    }
}

/// The library would take the operator `ISNULL` for an alias.
fn is_null_test(parser: &Parser) -> bool {
    matches!(&parser.peek_token_ref().token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("isnull"))
}

/// Parses a comparison of `left` with `ANY` or `ALL` of a query that starts with `(` or `VALUES`, which the library cannot.
fn parse_quantified_query(parser: &mut Parser, left: &Expr) -> Result<Option<Expr>, ParserError> {
    let [operator, quantifier, parenthesis, first_token] = parser.peek_tokens_ref().map(|token| &token.token);
    let get_keyword = |token: &Token| if let Token::Word(word) = token { word.keyword } else { Keyword::NoKeyword };
    let compare_op = match operator {
        Token::Eq => BinaryOperator::Eq,
        Token::Neq => BinaryOperator::NotEq,
        Token::Lt => BinaryOperator::Lt,
        Token::LtEq => BinaryOperator::LtEq,
        Token::Gt => BinaryOperator::Gt,
        Token::GtEq => BinaryOperator::GtEq,
        _ => return Ok(None),
    };
    let quantifier = get_keyword(quantifier);
    if !matches!(quantifier, Keyword::ANY | Keyword::SOME | Keyword::ALL)
        || *parenthesis != Token::LParen
        || (*first_token != Token::LParen && get_keyword(first_token) != Keyword::VALUES)
    {
        return Ok(None);
    }
    let query = parser.maybe_parse(|parser| {
        (0..3).for_each(|_| parser.advance_token());
        let query = parser.parse_query()?;
        parser.expect_token(&Token::RParen).map(|_| query)
    })?;
    Ok(query.map(|query| {
        let (left, right) = (left.clone().into(), Expr::Subquery(query).into());
        match quantifier {
            Keyword::ALL => Expr::AllOp { left, compare_op, right },
            _ => Expr::AnyOp { left, compare_op, right, is_some: false },
        }
    }))
}

macro_rules! delegate_flags {
    ($($name:ident),*) => {
        $(fn $name(&self) -> bool {
            PostgreSqlDialect {}.$name()
        })*
    };
}

/// It has every method that [`PostgreSqlDialect`] overrides, except those of the tokenizer.
impl Dialect for BoundedDialect {
    fn dialect(&self) -> TypeId {
        PostgreSqlDialect {}.dialect()
    }

    fn parse_prefix(&self, _: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.count_step();
        None
    }

    /// Each `SELECT` asks this.
    fn supports_empty_projections(&self) -> bool {
        self.count_step();
        true
    }

    fn supports_named_fn_args_with_expr_name(&self) -> bool {
        self.parses_arguments_twice
    }

    fn is_identifier_start(&self, character: char) -> bool {
        PostgreSqlDialect {}.is_identifier_start(character)
    }

    fn is_identifier_part(&self, character: char) -> bool {
        PostgreSqlDialect {}.is_identifier_part(character)
    }

    fn is_reserved_for_identifier(&self, keyword: Keyword) -> bool {
        PostgreSqlDialect {}.is_reserved_for_identifier(keyword)
    }

    fn parse_infix(&self, parser: &mut Parser, left: &Expr, _: u8) -> Option<Result<Expr, ParserError>> {
        if is_null_test(parser) {
            parser.advance_token();
            return Some(Ok(Expr::IsNull(left.clone().into())));
        }
        parse_quantified_query(parser, left).transpose()
    }

    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        if is_null_test(parser) {
            return Some(Ok(self.prec_value(Precedence::Is)));
        }
        PostgreSqlDialect {}.get_next_precedence(parser)
    }

    fn prec_value(&self, precedence: Precedence) -> u8 {
        PostgreSqlDialect {}.prec_value(precedence)
    }

    delegate_flags!(
        allow_extract_custom,
        allow_extract_single_quotes,
        supports_alter_column_type_using,
        supports_array_typedef_with_brackets,
        supports_bitwise_shift_operators,
        supports_comma_separated_trim,
        supports_comment_on,
        supports_comment_optimizer_hint,
        supports_create_index_with_clause,
        supports_create_table_like_parenthesized,
        supports_explain_with_utility_options,
        supports_factorial_operator,
        supports_filter_during_aggregation,
        supports_geometric_types,
        supports_group_by_expr,
        supports_insert_table_alias,
        supports_interval_options,
        supports_listen_notify,
        supports_load_extension,
        supports_named_fn_args_with_colon_operator,
        supports_notnull_operator,
        supports_numeric_literal_underscores,
        supports_select_wildcard_with_alias,
        supports_set_names,
        supports_xml_expressions
    );
}
