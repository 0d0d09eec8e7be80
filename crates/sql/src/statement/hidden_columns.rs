//! Renames the outputs of a `SELECT` that have the name of an input, where DataFusion would put both into one projection.
//!
//! It does so for `unnest`, and for an `ORDER BY` of that input. An enclosing query restores the names.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Ident, OrderByKind, Query, Select, SelectItem, SetExpr, TableAliasColumnDef, TableFactor,
    visit_expressions,
};

use super::calls::fill_template;
use super::normalize_name;
use super::select_list::{derive_name, has_column};

pub(super) fn rename_hiding_outputs(query: &mut Query) {
    let SetExpr::Select(select) = &mut *query.body else { return rename_in_operands(&mut query.body) };
    let keys = match query.order_by.as_mut().map(|order| &mut order.kind) {
        Some(OrderByKind::Expressions(keys)) => keys.iter_mut().map(|key| &mut key.expr).collect(),
        _ => Vec::new(),
    };
    let Some(names) = rename_outputs(select, keys) else { return };
    let Expr::Subquery(mut outer_query) = fill_template("(SELECT * FROM (SELECT 1) outputs)", &[]) else {
        unreachable!("the template is a subquery")
    };
    if let SetExpr::Select(select) = &mut *outer_query.body
        && let TableFactor::Derived { subquery, alias: Some(alias), .. } = &mut select.from[0].relation
    {
        std::mem::swap(&mut **subquery, query);
        let define_column = |name| TableAliasColumnDef { name: Ident::with_quote('"', name), data_type: None };
        alias.columns = names.into_iter().map(define_column).collect();
    }
    *query = *outer_query;
}

fn rename_in_operands(body: &mut SetExpr) {
    match body {
        SetExpr::SetOperation { left, right, .. } => [left, right].into_iter().for_each(|it| rename_in_operands(it)),
        SetExpr::Select(select) if has_unnest(select) => {
            let Expr::Subquery(mut query) = fill_template("(SELECT 1)", &[]) else {
                unreachable!("the template is a subquery")
            };
            std::mem::swap(&mut *query.body, body);
            rename_hiding_outputs(&mut query);
            *body = SetExpr::Query(query);
        }
        _ => {}
    }
}

fn has_unnest(select: &Select) -> bool {
    let find_call = |operand: &Expr| match operand {
        Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("unnest") => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    visit_expressions(&select.projection, find_call).is_break()
}

/// Returns the original names of all outputs, if it has changed any, also in `sort_keys`.
fn rename_outputs(select: &mut Select, sort_keys: Vec<&mut Expr>) -> Option<Vec<String>> {
    let read_item = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((normalize_name(alias), expr.clone())),
        SelectItem::UnnamedExpr(expr) => Some((derive_name(expr)?, expr.clone())),
        _ => None,
    };
    let mut readers =
        Vec::from_iter(sort_keys.iter().filter(|key| !matches!(key, Expr::Identifier(_))).map(|it| Expr::clone(it)));
    let has_unnest = has_unnest(select);
    if readers.is_empty() && !has_unnest {
        return None;
    }
    let (names, values): (Vec<_>, Vec<_>) =
        select.projection.iter().map(read_item).collect::<Option<Vec<_>>>()?.into_iter().unzip();
    if names.iter().enumerate().any(|(index, name)| names[..index].contains(name)) {
        return None;
    }
    readers.extend(values.into_iter().filter(|_| has_unnest));
    let (mut keys, mut is_changed) = (sort_keys, false);
    if let Some(Distinct::On(distinct_keys)) = &mut select.distinct {
        keys.extend(distinct_keys);
    }
    for (item, name) in select.projection.iter_mut().zip(&names) {
        if let SelectItem::ExprWithAlias { alias, .. } = item
            && readers.iter().any(|reader| has_column(reader, name))
        {
            (*alias, is_changed) = (Ident::with_quote('"', format!("{name} (output)")), true);
            let is_output = |key: &&mut &mut Expr| matches!(key, Expr::Identifier(key) if normalize_name(key) == *name);
            keys.iter_mut().filter(is_output).for_each(|key| **key = Expr::Identifier(alias.clone()));
        }
    }
    is_changed.then_some(names)
}
