//! Renames the columns of a result that repeat a name, which DataFusion refuses. Each gets its position as a suffix.
//!
//! Those of a subquery keep their names, since an outer query could otherwise read the wrong one of two.

use std::collections::HashMap;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, OrderByKind, Select, SelectItem, SelectItemQualifiedWildcardKind, SetExpr, Statement,
};

use super::normalize_name;
use super::select_list::{derive_name, is_column};
use super::using_filters::has_merged_columns;

pub(super) fn rename_repeated_columns(tree: &mut Statement) {
    let query = match tree {
        Statement::Query(query) => query,
        Statement::Explain { statement, .. } => return rename_repeated_columns(statement),
        _ => return,
    };
    let sort_keys = match query.order_by.as_ref().map(|order| &order.kind) {
        Some(OrderByKind::Expressions(keys)) => &keys[..],
        _ => &[],
    };
    let is_sort_key = |name: &str| {
        sort_keys.iter().any(|key| matches!(&key.expr, Expr::Identifier(it) if normalize_name(it) == name))
    };
    let SetExpr::Select(select) = &mut *query.body else { return };
    // Tells for each name whether its first use is an alias. Columns of different tables may share a name.
    let mut first_uses = HashMap::new();
    for index in 0..select.projection.len() {
        let (expression, name, is_alias) = match &select.projection[index] {
            SelectItem::ExprWithAlias { expr, alias } => (expr, normalize_name(alias), true),
            SelectItem::UnnamedExpr(expr) if let Some(name) = derive_name(expr).filter(|_| is_column(expr)) => {
                (expr, name, false)
            }
            _ => continue,
        };
        // Such a name in `ORDER BY` is ambiguous.
        let is_repeated = first_uses.get(&name).is_some_and(|was_alias| is_alias || *was_alias) && !is_sort_key(&name);
        first_uses.entry(name.clone()).or_insert(is_alias);
        if is_repeated || !is_alias && is_in_wildcard(expression, select) {
            let alias = Ident::with_quote('"', format!("{name}_{}", index + 1));
            select.projection[index] = SelectItem::ExprWithAlias { expr: expression.clone(), alias };
        }
    }
}

/// Returns whether a wildcard of `select` certainly includes `column`.
fn is_in_wildcard(column: &Expr, select: &Select) -> bool {
    let has_using = select.from.iter().flat_map(|from| &from.joins).any(|join| has_merged_columns(&join.join_operator));
    let has_one_table = matches!(&select.from[..], [from] if from.joins.is_empty());
    select.projection.iter().any(|item| match (item, column) {
        (SelectItem::Wildcard(options), _) => {
            options.to_string().is_empty() && (!has_using || matches!(column, Expr::Identifier(_)))
        }
        (SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), options), _) => {
            let table = table.0.last().and_then(|part| part.as_ident()).map(normalize_name);
            let has_same_table = matches!(column, Expr::CompoundIdentifier(names)
                if names.iter().rev().nth(1).map(normalize_name) == table);
            options.to_string().is_empty() && (has_one_table || has_same_table)
        }
        _ => false,
    })
}
