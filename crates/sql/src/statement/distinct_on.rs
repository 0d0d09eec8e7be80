//! Aligns `DISTINCT ON` with `ORDER BY`, which in DataFusion must start with all of its keys, in their order.

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, OrderByExpr, OrderByKind, Query, SelectItem, SetExpr, Value, ValueWithSpan,
};

use super::normalize_name;
use super::select_list::{derive_name, is_column};

pub(super) fn align_distinct_keys(query: &mut Query) {
    let SetExpr::Select(select) = &mut *query.body else { return };
    let (Some(Distinct::On(keys)), Some(OrderByKind::Expressions(order))) =
        (&mut select.distinct, query.order_by.as_mut().map(|order| &mut order.kind))
    else {
        return;
    };
    for (index, sort_key) in order.iter().enumerate().take(keys.len()) {
        let sort_value = find_definition(&sort_key.expr, &select.projection);
        let is_same = |key: &Expr| may_be_same(find_definition(key, &select.projection), sort_value);
        let Some(offset) = keys[index..].iter().position(is_same) else { return };
        keys.swap(index, index + offset);
    }
    let unsorted_keys = keys.iter().skip(order.len()).cloned();
    order.extend(unsorted_keys.map(|expr| OrderByExpr { expr, options: Default::default(), with_fill: None }));
}

/// Returns whether `left` and `right` are equal, apart from the table of a column. The planner then checks the keys.
fn may_be_same(left: &Expr, right: &Expr) -> bool {
    match (left, right) {
        (Expr::Identifier(_), other) | (other, Expr::Identifier(_)) if is_column(other) => {
            derive_name(left) == derive_name(right)
        }
        _ => left == right,
    }
}

/// Returns the item of `projection` that `key` means by its alias or position, or else `key`.
fn find_definition<'a>(key: &'a Expr, projection: &'a [SelectItem]) -> &'a Expr {
    let item = match key {
        Expr::Identifier(name) => projection.iter().find(
            |item| matches!(item, SelectItem::ExprWithAlias { alias, .. } if normalize_name(alias) == normalize_name(name)),
        ),
        Expr::Value(ValueWithSpan { value: Value::Number(position, _), .. }) => {
            position.parse::<usize>().ok().and_then(|position| projection.get(position.checked_sub(1)?))
        }
        _ => None,
    };
    match item {
        Some(SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) => expr,
        _ => key,
    }
}
