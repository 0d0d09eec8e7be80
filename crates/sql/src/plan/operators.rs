//! Builds the operators of a [normalized](super::normalize) plan, whose columns need no name resolution.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, JoinConstraint, JoinType, NullEquality};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, Filter, Join, LogicalPlan, Projection, Sort, SortExpr, Union};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;

use crate::error::Result;

pub(super) fn list_columns(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

/// A column that `expressions` repeat is kept once.
pub(super) fn add_projection(plan: LogicalPlan, expressions: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    let mut columns = HashSet::new();
    let is_new = |expression: &Expr| expression.try_as_col().is_none_or(|column| columns.insert(column.clone()));
    Ok(LogicalPlan::Projection(Projection::try_new(expressions.into_iter().filter(is_new).collect(), plan.into())?))
}

pub(super) fn append_columns(plan: LogicalPlan, definitions: Vec<Expr>) -> Result<LogicalPlan> {
    if definitions.is_empty() {
        return Ok(plan);
    }
    let columns = list_columns(&plan);
    add_projection(plan, columns.into_iter().chain(definitions))
}

pub(super) fn add_filter(plan: LogicalPlan, conditions: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    match conjunction(conditions) {
        Some(condition) => Ok(LogicalPlan::Filter(Filter::try_new(condition, plan.into())?)),
        None => Ok(plan),
    }
}

pub(super) fn add_sort(plan: LogicalPlan, order: Vec<SortExpr>) -> Result<LogicalPlan> {
    Ok(if order.is_empty() { plan } else { LogicalPlan::Sort(Sort { expr: order, input: plan.into(), fetch: None }) })
}

pub(super) fn create_join(
    left: LogicalPlan,
    right: LogicalPlan,
    join_type: JoinType,
    conditions: impl IntoIterator<Item = Expr>,
) -> Result<LogicalPlan> {
    let (filter, nulls) = (conjunction(conditions), NullEquality::NullEqualsNothing);
    Join::try_new(left.into(), right.into(), Vec::new(), filter, join_type, JoinConstraint::On, nulls, false)
        .map(LogicalPlan::Join)
}

/// The result has the names of the first operand, and the common types of all.
pub(super) fn create_union(mut operands: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    if operands.len() == 1 {
        return Ok(operands.remove(0));
    }
    TypeCoercionRewriter::coerce_union(Union::try_new_with_loose_types(operands.into_iter().map(Arc::new).collect())?)
}

pub(super) fn is_subquery(expression: &Expr) -> bool {
    matches!(expression, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_))
}

pub(super) fn has_subquery<'a>(expressions: impl IntoIterator<Item = &'a Expr>) -> bool {
    expressions.into_iter().any(|it| it.exists(|operand| Ok(is_subquery(operand))).expect("the test does not fail"))
}

/// Returns the columns of outer queries that `expressions` refer to.
pub(super) fn list_outer_columns<'a>(expressions: impl IntoIterator<Item = &'a Expr>) -> BTreeSet<Column> {
    let mut columns = BTreeSet::new();
    for expression in expressions {
        let outcome = expression.apply(|operand| {
            if let Expr::OuterReferenceColumn(_, column) = operand {
                columns.insert(column.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        });
        outcome.expect("the visitor does not fail");
    }
    columns
}

/// Returns the columns of outer queries that any operator of `plan` refers to.
pub(super) fn list_free_columns(plan: &LogicalPlan) -> BTreeSet<Column> {
    let mut columns = BTreeSet::new();
    let outcome = plan.apply(|operator| {
        operator.apply_expressions(|expression| {
            columns.extend(list_outer_columns([expression]));
            Ok(TreeNodeRecursion::Continue)
        })
    });
    outcome.map(|_| columns).expect("the visitor does not fail")
}
