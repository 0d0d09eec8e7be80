//! Refuses statements whose planning or constants alone could harm a node.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, ObjectName, Query, Select, SetExpr, Statement,
    TableFactor, Value, Visit, Visitor, visit_expressions,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use userseq_model::{Error, ErrorCode, Result};

use super::normalize_name;

const MAX_TEXT_BYTES: usize = 256 << 10;
/// Each is found by reading the whole text.
pub(super) const MAX_STATEMENT_COUNT: usize = 1000;
const MAX_EXPRESSION_DEPTH: usize = 256;
/// The parentheses and the recursion of the parser. That leaves room for the queries around the deepest expression.
pub(super) const MAX_NESTING_DEPTH: usize = MAX_EXPRESSION_DEPTH + 44;
const MAX_DIMENSION_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 1024;
const MAX_TYPE_NAME_BYTES: usize = 256;
/// As in PostgreSQL. Planning takes quadratic time in it.
const MAX_COLUMN_COUNT: usize = 1664;
/// Tables, subqueries and operands of set operations.
const MAX_RELATION_COUNT: usize = 1000;
const MAX_CUBE_COLUMN_COUNT: usize = 10;
/// The arguments of a table function are evaluated while it is planned, outside the budget. These functions cannot multiply
/// the size of their arguments.
const TABLE_ARGUMENT_FUNCTIONS: [&str; 10] = [
    "arrow_cast",
    "concat",
    "current_date",
    "current_timestamp",
    "date_trunc",
    "greatest",
    "least",
    "make_date",
    "now",
    "to_timestamp",
];

pub(super) fn check_text(text: &str) -> Result<()> {
    if text.len() > MAX_TEXT_BYTES {
        let message =
            format!("the SQL has {} bytes, over the limit of {MAX_TEXT_BYTES}; put long lists in a table", text.len());
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}

/// The parser builds types without counting its depth, and every copy of a name is part of a plan.
pub(super) fn check_tokens(tokens: &[TokenWithSpan]) -> Result<()> {
    let refuse = |problem: String| Err(Error::new(ErrorCode::TooLarge, problem));
    // For each open bracket, its number among those that follow each other.
    let (mut open_brackets, mut closed_bracket_number, mut array_type_count) = (Vec::new(), 0, 0);
    let mut previous = &Token::EOF;
    for token in tokens.iter().map(|token| &token.token).filter(|token| !matches!(token, Token::Whitespace(_))) {
        match token {
            Token::LBracket if *previous == Token::RBracket => open_brackets.push(closed_bracket_number + 1),
            Token::LBracket | Token::LParen | Token::LBrace => open_brackets.push(1),
            Token::RBracket | Token::RParen | Token::RBrace => closed_bracket_number = open_brackets.pop().unwrap_or(0),
            Token::Lt if matches!(previous, Token::Word(word) if word.keyword == Keyword::ARRAY) => {
                array_type_count += 1
            }
            Token::Word(word) if word.value.len() > MAX_NAME_BYTES => {
                return refuse(format!("a name has {} bytes, over the limit of {MAX_NAME_BYTES}", word.value.len()));
            }
            _ => {}
        }
        if open_brackets.len() > MAX_NESTING_DEPTH {
            return refuse(format!("parentheses nest beyond the recursion limit of {MAX_NESTING_DEPTH}"));
        }
        if open_brackets.last().map_or(0, |number| *number).max(array_type_count) > MAX_DIMENSION_COUNT {
            return refuse(format!("an array has over {MAX_DIMENSION_COUNT} dimensions"));
        }
        previous = token;
    }
    Ok(())
}

/// With `is_planned` false, `tree` only stands for the cost of parsing, so its table functions are never evaluated.
pub(super) fn check_tree(tree: &Statement, is_planned: bool) -> Result<()> {
    tree.visit(&mut Checker { is_planned, ..Checker::default() })
        .break_value()
        .map_or(Ok(()), |message| Err(Error::new(ErrorCode::TooLarge, message)))
}

#[derive(Default)]
struct Checker {
    is_planned: bool,
    expression_depth: usize,
    relation_count: usize,
    /// The name of each `WITH` query by its address.
    query_names: HashMap<*const Query, String>,
    /// The value of `relation_count` at the start of each open query.
    start_counts: Vec<usize>,
    /// The relations in each `WITH` query, which count for each of its uses.
    counts_by_name: HashMap<String, usize>,
}

impl Checker {
    fn count_relation(&mut self) -> ControlFlow<String> {
        self.relation_count += 1;
        match self.relation_count {
            ..=MAX_RELATION_COUNT => ControlFlow::Continue(()),
            _ => ControlFlow::Break(format!("the statement has over {MAX_RELATION_COUNT} tables and subqueries")),
        }
    }

    fn count_operands(&mut self, body: &SetExpr) -> ControlFlow<String> {
        let SetExpr::SetOperation { left, right, .. } = body else { return self.count_relation() };
        // Chains nest on the left, so this order stops before it recurses deeply.
        self.count_operands(right)?;
        self.count_operands(left)
    }
}

impl Visitor for Checker {
    type Break = String;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<String> {
        let definitions = query.with.iter().flat_map(|with| &with.cte_tables);
        self.query_names.extend(definitions.map(|it| (&raw const *it.query, normalize_name(&it.alias.name))));
        self.start_counts.push(self.relation_count);
        self.count_operands(&query.body)
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<String> {
        let start_count = self.start_counts.pop().expect("the query was entered");
        if let Some(name) = self.query_names.remove(&std::ptr::from_ref(query)) {
            let count = std::mem::replace(&mut self.relation_count, start_count + 1) - start_count;
            let known_count = self.counts_by_name.entry(name).or_default();
            *known_count = count.max(*known_count);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<String> {
        match select.projection.len() {
            ..=MAX_COLUMN_COUNT => ControlFlow::Continue(()),
            _ => ControlFlow::Break(format!("a SELECT has over {MAX_COLUMN_COUNT} columns")),
        }
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<String> {
        let name = name.0.last().and_then(|part| part.as_ident()).map(normalize_name);
        self.relation_count += name.and_then(|name| self.counts_by_name.get(&name)).unwrap_or(&0);
        self.count_relation()
    }

    fn post_visit_table_factor(&mut self, relation: &TableFactor) -> ControlFlow<String> {
        match relation {
            _ if !self.is_planned => ControlFlow::Continue(()),
            TableFactor::Table { args: Some(arguments), .. } => {
                visit_expressions(&arguments.args, check_table_argument)
            }
            TableFactor::Function { args, .. } => visit_expressions(args, check_table_argument),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<String> {
        self.expression_depth += count_levels(expression);
        if self.expression_depth > MAX_EXPRESSION_DEPTH {
            return ControlFlow::Break(format!(
                "an expression nests over {MAX_EXPRESSION_DEPTH} operators; use IN for a list"
            ));
        }
        if matches!(expression, Expr::Cube(columns) if columns.len() > MAX_CUBE_COLUMN_COUNT) {
            return ControlFlow::Break(format!("a CUBE has over {MAX_CUBE_COLUMN_COUNT} columns"));
        }
        match expression {
            Expr::Function(call) => check_type_argument(call),
            _ => ControlFlow::Continue(()),
        }
    }

    fn post_visit_expr(&mut self, expression: &Expr) -> ControlFlow<String> {
        self.expression_depth -= count_levels(expression);
        ControlFlow::Continue(())
    }
}

/// The planner nests an expression for each subscript and field.
fn count_levels(expression: &Expr) -> usize {
    match expression {
        Expr::CompoundFieldAccess { access_chain, .. } => access_chain.len(),
        Expr::CompoundIdentifier(names) => names.len().saturating_sub(1),
        _ => 1,
    }
}

/// Arrow parses the name of a type recursively.
fn check_type_argument(call: &Function) -> ControlFlow<String> {
    let name = call.name.0.last().and_then(|part| part.as_ident()).map(|name| name.value.to_ascii_lowercase());
    let (Some("arrow_cast" | "arrow_try_cast"), FunctionArguments::List(list)) = (name.as_deref(), &call.args) else {
        return ControlFlow::Continue(());
    };
    match list.args.get(1) {
        Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(Expr::Value(constant)))) if matches!(&constant.value, Value::SingleQuotedString(text) if text.len() <= MAX_TYPE_NAME_BYTES) => {
            ControlFlow::Continue(())
        }
        _ => ControlFlow::Break(format!(
            "the type in {} must be a constant of at most {MAX_TYPE_NAME_BYTES} bytes",
            call.name
        )),
    }
}

fn check_table_argument(expression: &Expr) -> ControlFlow<String> {
    let Expr::Function(call) = expression else { return ControlFlow::Continue(()) };
    if TABLE_ARGUMENT_FUNCTIONS.iter().any(|name| call.name.to_string().eq_ignore_ascii_case(name)) {
        return ControlFlow::Continue(());
    }
    let names = TABLE_ARGUMENT_FUNCTIONS.join(", ");
    ControlFlow::Break(format!("the arguments of a table function cannot call {}, only {names}", call.name))
}
