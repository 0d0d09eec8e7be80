//! Estimates the memory of parsing a statement and of building its first plan, before either allocates it.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Function, GroupByExpr, Select, SelectItem, Statement, Value, Visit, Visitor, WindowSpec, WindowType,
    visit_expressions,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::normalize_name;
use super::parameters::{Parameter, find_parameter};

/// The token, and its share of the tree and of the copies that the translation makes.
const BYTES_PER_TOKEN: usize = 512;
const BYTES_PER_EXPRESSION: usize = 2 * BYTES_PER_TOKEN;
const TEXT_COPY_COUNT: usize = 4;
/// That of several hundred columns.
const BYTES_PER_WILDCARD: usize = 128 << 10;

/// Each byte of `text` may be a token.
pub(super) fn estimate_token_bytes(text: &str) -> usize {
    text.len() * size_of::<TokenWithSpan>()
}

/// Returns the size of the tree of `tokens`.
pub(super) fn estimate_tree_bytes(tokens: &[TokenWithSpan]) -> usize {
    let measure_token = |token: &TokenWithSpan| match &token.token {
        Token::Whitespace(_) => size_of::<TokenWithSpan>(),
        _ => BYTES_PER_TOKEN,
    };
    tokens.iter().map(measure_token).sum()
}

/// Returns what `tree` grows by: its parameters, the items of arrays in quotes, wildcards, and each use of a definition.
pub(super) fn estimate_added_bytes(tree: &Statement, parameters: &[Parameter]) -> usize {
    let mut estimator = Estimator { parameters, byte_count: 0, max_window_bytes: 0, window_use_count: 0 };
    let _ = tree.visit(&mut estimator);
    estimator.byte_count + estimator.max_window_bytes.saturating_mul(estimator.window_use_count)
}

struct Estimator<'a> {
    parameters: &'a [Parameter],
    byte_count: usize,
    /// The most that the named windows of one `SELECT` take.
    max_window_bytes: usize,
    window_use_count: usize,
}

impl Estimator<'_> {
    fn measure_text(&self, expression: &Expr) -> usize {
        let constant = match expression {
            Expr::Value(constant) => constant.clone().into_string(),
            _ => None,
        };
        let text = find_parameter(expression, self.parameters).map(Parameter::get_text).or(constant.as_deref());
        let text = text.unwrap_or_default();
        let item_count = if text.trim_start().starts_with(['{', '[']) { text.split(',').count() } else { 0 };
        text.len() * TEXT_COPY_COUNT + item_count * BYTES_PER_EXPRESSION
    }

    fn measure_copy(&self, part: &impl Visit) -> usize {
        let mut byte_count = 0;
        let _ = visit_expressions(part, |expression| {
            byte_count += BYTES_PER_EXPRESSION + self.measure_text(expression);
            ControlFlow::<()>::Continue(())
        });
        byte_count
    }

    /// `GROUP BY`, `HAVING` and `QUALIFY` get a copy of each column that they name by its alias or position.
    fn measure_column_uses(&self, select: &Select) -> usize {
        let mut column_bytes = HashMap::new();
        for (item, position) in select.projection.iter().zip(1_usize..) {
            let byte_count = self.measure_copy(item);
            column_bytes.insert(position.to_string(), byte_count);
            if let SelectItem::ExprWithAlias { alias, .. } = item {
                column_bytes.insert(normalize_name(alias), byte_count);
            }
        }
        let mut byte_count = 0;
        let mut add_uses = |clause: &Expr, has_positions: bool| {
            let _ = visit_expressions(clause, |expression| {
                let key = match expression {
                    Expr::Identifier(name) => Some(normalize_name(name)),
                    Expr::Value(constant) if has_positions && matches!(constant.value, Value::Number(..)) => {
                        constant.to_string().parse::<usize>().ok().map(|position| position.to_string())
                    }
                    _ => None,
                };
                byte_count += key.and_then(|key| column_bytes.get(&key)).unwrap_or(&0);
                ControlFlow::<()>::Continue(())
            });
        };
        select.having.iter().chain(&select.qualify).for_each(|clause| add_uses(clause, false));
        if let GroupByExpr::Expressions(keys, _) = &select.group_by {
            for key in keys {
                add_uses(key, matches!(key, Expr::Value(_) | Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_)));
            }
        }
        byte_count
    }
}

impl Visitor for Estimator<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let is_wildcard = |item: &&_| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..));
        self.byte_count += BYTES_PER_WILDCARD * select.projection.iter().filter(is_wildcard).count();
        self.byte_count += self.measure_column_uses(select);
        self.max_window_bytes = self.max_window_bytes.max(self.measure_copy(&select.named_window));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        match expression {
            Expr::Function(Function {
                over: Some(WindowType::NamedWindow(_) | WindowType::WindowSpec(WindowSpec { window_name: Some(_), .. })),
                ..
            }) => self.window_use_count += 1,
            Expr::InList { expr: row, list, .. } if matches!(**row, Expr::Tuple(_)) => {
                self.byte_count += self.measure_copy(row) * list.len();
            }
            _ => self.byte_count += self.measure_text(expression),
        }
        ControlFlow::Continue(())
    }
}
