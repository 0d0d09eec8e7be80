//! Names the columns of a `SELECT`, and resolves the names in its `ORDER BY`, as PostgreSQL does.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor, Value,
    ValueWithSpan, Visit, Visitor, visit_expressions, visit_expressions_mut,
};

use super::dialect::Flow;
use super::normalize_name;

/// A call has the name of its function, and a cast that of its operand.
pub(super) fn derive_name(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Identifier(name) => Some(normalize_name(name)),
        Expr::CompoundIdentifier(names) => names.last().map(normalize_name),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => derive_name(expr),
        Expr::Function(call) => call.name.0.last()?.as_ident().map(normalize_name),
        Expr::Extract { .. } => Some("extract".to_owned()),
        Expr::Case { .. } => Some("case".to_owned()),
        _ => None,
    }
}

pub(super) fn is_column(expression: &Expr) -> bool {
    matches!(expression, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

/// Gives each computed column a name. DataFusion refuses two of one name, so a later one gets its position as a suffix.
pub(super) fn name_columns(select: &mut Select) {
    let (mut names, mut columns, mut has_wildcard) = (HashSet::new(), HashSet::new(), false);
    for item in &select.projection {
        match item {
            SelectItem::ExprWithAlias { alias, .. } => _ = names.insert(normalize_name(alias)),
            SelectItem::UnnamedExpr(expression) => {
                names.extend(derive_name(expression).filter(|_| is_column(expression)))
            }
            _ => has_wildcard = true,
        }
    }
    for (item, position) in select.projection.iter_mut().zip(1..) {
        let SelectItem::UnnamedExpr(expression) = &*item else { continue };
        if is_column(expression) && columns.insert(expression.to_string()) {
            continue;
        }
        let is_in_wildcard = has_wildcard && matches!(expression, Expr::Cast { .. } | Expr::Nested(_));
        let name = match derive_name(expression) {
            Some(name) if !is_in_wildcard && names.insert(name.clone()) => name,
            Some(name) => format!("{name}_{position}"),
            None => format!("column{position}"),
        };
        *item = SelectItem::ExprWithAlias { expr: expression.clone(), alias: Ident::with_quote('"', name) };
    }
}

/// Replaces each position in `ROLLUP`, `CUBE`, `GROUPING SETS` and `DISTINCT ON` by that item of the select list.
pub(super) fn resolve_positions(select: &mut Select) -> Flow {
    let mut keys = Vec::new();
    if let GroupByExpr::Expressions(groups, _) = &mut select.group_by {
        *groups = std::mem::take(groups).into_iter().flat_map(flatten_group).collect();
        for group in groups {
            if let Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) = group {
                keys.extend(sets.iter_mut().flatten());
            }
        }
    }
    if let Some(Distinct::On(distinct_keys)) = &mut select.distinct {
        keys.extend(distinct_keys);
    }
    for key in keys {
        unwrap_reference(key);
        let Expr::Value(ValueWithSpan { value: Value::Number(position, _), .. }) = key else { continue };
        let items = position.parse().ok().and_then(|position| select.projection.get(..position));
        let expressions = items.into_iter().flatten().map(|item| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
            _ => None,
        });
        match expressions.collect::<Option<Vec<_>>>().and_then(|mut all| all.pop()) {
            // Nested copies of a subquery would grow exponentially.
            Some(expression) if !has_subquery(expression) => *key = expression.clone(),
            _ => return Flow::Break("this position in a grouping set or DISTINCT ON; write the name of the column"),
        }
    }
    Flow::Continue(())
}

/// Returns the keys of an item of `GROUP BY`, where `(a, b)` means `a, b`.
fn flatten_group(mut group: Expr) -> Vec<Expr> {
    unwrap_reference(&mut group);
    match group {
        Expr::Tuple(keys) if !keys.is_empty() => keys.into_iter().flat_map(flatten_group).collect(),
        key => vec![key],
    }
}

fn has_subquery(expression: &Expr) -> bool {
    struct Finder;
    impl Visitor for Finder {
        type Break = ();

        fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
            ControlFlow::Break(())
        }
    }
    expression.visit(&mut Finder).is_break()
}

/// Only a bare name in `ORDER BY` means a column of the output. DataFusion would also prefer it within an expression.
pub(super) fn resolve_sort_names(query: &mut Query) -> Flow {
    let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|order| &mut order.kind) else {
        return Flow::Continue(());
    };
    keys.iter_mut().for_each(|key| unwrap_reference(&mut key.expr));
    let SetExpr::Select(select) = &*query.body else { return Flow::Continue(()) };
    let definitions = Vec::from_iter(select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((expr, alias)),
        _ => None,
    }));
    let is_hidden_input = |name: &str| {
        let mut definitions = definitions.iter().filter(|(_, alias)| normalize_name(alias) == name);
        definitions.any(|(expression, _)| !is_column(expression) && has_column(expression, name))
    };
    for key in keys.iter_mut().filter(|key| !matches!(key.expr, Expr::Identifier(_) | Expr::Value(_))) {
        if let Some((_, alias)) = definitions.iter().find(|(expression, _)| **expression == key.expr) {
            key.expr = Expr::Identifier((*alias).clone());
            continue;
        }
        visit_expressions_mut(&mut key.expr, |operand| match operand {
            Expr::Identifier(name) if is_hidden_input(&normalize_name(name)) => {
                let Some(table) = find_only_table(select) else {
                    return Flow::Break("an input column in ORDER BY that has the name of an output; add its table");
                };
                *operand = Expr::CompoundIdentifier(vec![table.clone(), name.clone()]);
                Flow::Continue(())
            }
            _ => Flow::Continue(()),
        })?;
    }
    Flow::Continue(())
}

pub(super) fn has_column(expression: &Expr, name: &str) -> bool {
    let find_column = |operand: &Expr| match is_column(operand) && derive_name(operand).is_some_and(|it| it == name) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    visit_expressions(expression, find_column).is_break()
}

fn find_only_table(select: &Select) -> Option<&Ident> {
    let [from] = &select.from[..] else { return None };
    find_table_name(&from.relation).filter(|_| from.joins.is_empty())
}

/// Returns the name that qualifies the columns of `relation`.
pub(super) fn find_table_name(relation: &TableFactor) -> Option<&Ident> {
    match relation {
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. } => {
            Some(&alias.name)
        }
        TableFactor::Table { name, args: None, .. } => name.0.last()?.as_ident(),
        _ => None,
    }
}

/// Removes the parentheses around `key` if it is a name, a position or a list of keys, which then still refers to outputs.
fn unwrap_reference(key: &mut Expr) {
    if let Expr::Nested(operand) = key {
        unwrap_reference(operand);
        if matches!(
            **operand,
            Expr::Identifier(_) | Expr::Tuple(_) | Expr::Value(ValueWithSpan { value: Value::Number(..), .. })
        ) {
            *key = Expr::clone(operand);
        }
    }
}
