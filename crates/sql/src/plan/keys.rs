//! Tracks which columns of a distributed relation hold the id by which its rows are partitioned.

use datafusion::common::{DFSchema, JoinType, NullEquality};
use datafusion::logical_expr::utils::{can_hash, conjunction, find_valid_equijoin_key_pair, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Join, Operator};

use crate::error::Result;

/// What the value of a column says about the unit in which its row lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Key {
    /// Nothing.
    None,
    /// Unless it is null, it is the id of a user of that unit. Any unit may have nulls, as after an outer join.
    Nullable,
    /// It is the id of a user of that unit.
    Total,
}

/// Returns what `expression` is, over a relation whose columns are `keys`.
pub(super) fn classify_expression(expression: &Expr, schema: &DFSchema, keys: &[Key]) -> Key {
    let classify = |expression: &Expr| classify_expression(expression, schema, keys);
    match expression {
        Expr::Column(column) => schema.maybe_index_of_column(column).map_or(Key::None, |index| keys[index]),
        Expr::Alias(alias) => classify(&alias.expr),
        Expr::Cast(cast) if cast.field.data_type().is_string() => classify(&cast.expr),
        Expr::Case(case) => {
            let default = case.else_expr.as_deref().map_or(Key::Nullable, classify);
            case.when_then_expr.iter().map(|(_, value)| classify(value)).fold(default, Key::min)
        }
        Expr::Literal(value, _) if value.is_null() => Key::Nullable,
        _ => Key::None,
    }
}

/// Returns whether the rows that `join` matches lie in the same unit.
pub(super) fn is_colocated(join: &Join, left_keys: &[Key], right_keys: &[Key]) -> bool {
    let classify_pair = |(left, right): &(Expr, Expr)| {
        let left = classify_expression(left, join.left.schema(), left_keys);
        left.min(classify_expression(right, join.right.schema(), right_keys))
    };
    let mut null_safe_keys =
        join.filter.iter().flat_map(split_conjunction).filter_map(|it| parse_null_safe_key(join, it));
    join.on.iter().any(|pair| classify_pair(pair) >= Key::Nullable)
        || null_safe_keys.any(|pair| classify_pair(&pair) == Key::Total)
}

/// Returns the left and the right side of `condition`, if `join` can hash it as an `IS NOT DISTINCT FROM`.
fn parse_null_safe_key(join: &Join, condition: &Expr) -> Option<(Expr, Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsNotDistinctFrom, right }) = condition else { return None };
    let pair = find_valid_equijoin_key_pair(left, right, join.left.schema(), join.right.schema()).ok()??;
    can_hash(&pair.0.get_type(join.left.schema()).ok()?).then_some(pair)
}

/// Makes keys of the `IS NOT DISTINCT FROM` conditions of `join`. All its keys then match nulls, so a filter excludes those of `=`.
pub(super) fn hash_null_safe_keys(mut join: Join) -> Result<Join> {
    let (mut keys, mut conditions) = (Vec::new(), Vec::new());
    for condition in join.filter.iter().flat_map(split_conjunction) {
        match parse_null_safe_key(&join, condition) {
            Some(pair) => keys.push(pair),
            None => conditions.push(condition.clone()),
        }
    }
    if keys.is_empty() {
        return Ok(join);
    }
    for (left, right) in &join.on {
        if left.nullable(join.left.schema())? && right.nullable(join.right.schema())? {
            conditions.push(left.clone().is_not_null());
        }
    }
    join.on.extend(keys);
    Ok(Join { filter: conjunction(conditions), null_equality: NullEquality::NullEqualsNull, ..join })
}

/// Returns whether every unit may join its part of the left input with all of the right one.
pub(super) fn can_broadcast_right(join_type: JoinType) -> bool {
    matches!(join_type, JoinType::Inner | JoinType::Left | JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark)
}

/// Returns the keys of the output of a join.
pub(super) fn combine_keys(join_type: JoinType, left: Vec<Key>, right: Vec<Key>) -> Vec<Key> {
    let weaken = |keys: Vec<Key>| Vec::from_iter(keys.into_iter().map(|key| key.min(Key::Nullable)));
    match join_type {
        JoinType::Inner => [left, right].concat(),
        JoinType::Left => [left, weaken(right)].concat(),
        JoinType::Right => [weaken(left), right].concat(),
        JoinType::Full => weaken([left, right].concat()),
        JoinType::LeftSemi | JoinType::LeftAnti => left,
        JoinType::RightSemi | JoinType::RightAnti => right,
        JoinType::LeftMark => [left, vec![Key::None]].concat(),
        JoinType::RightMark => [right, vec![Key::None]].concat(),
    }
}
