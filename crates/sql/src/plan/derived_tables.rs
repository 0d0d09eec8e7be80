//! Corrects the schema of each item of `FROM`, before the expressions that use it are planned.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{DFSchema, FunctionalDependencies, JoinConstraint, NullEquality, Spans, TableReference};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Expr, Join, LogicalPlan, Projection, Subquery, cast};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use datafusion::sql::sqlparser::ast::{self, Ident, TableAlias, TableFactor};

use super::operand_types::unify_union;
use super::operators::{add_projection, list_columns};
use crate::error::Result;
use crate::relations::stored::DECIMAL_TYPE;
use crate::statement::using_filters::find_constraint;

/// Marks the item that DataFusion is to plan itself. It offers that item to the planners again, and no statement has this name.
const MARKER_NAME: &str = "\0";

#[derive(Debug)]
pub(super) struct DerivedTables {
    /// Whether the columns of `USING` come first in `*`.
    pub reorders_join_columns: bool,
}

impl RelationPlanner for DerivedTables {
    fn plan_relation(
        &self,
        mut relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let is_lateral = matches!(relation, TableFactor::Derived { lateral: true, .. });
        let natural_flags = match &relation {
            TableFactor::NestedJoin { table_with_joins, .. } => Some(Vec::from_iter(
                table_with_joins
                    .joins
                    .iter()
                    .map(|join| matches!(find_constraint(&join.join_operator), Some(ast::JoinConstraint::Natural))),
            )),
            _ => None,
        };
        let (TableFactor::Table { alias, .. }
        | TableFactor::Derived { alias, .. }
        | TableFactor::NestedJoin { alias, .. }) = &mut relation
        else {
            return Ok(RelationPlanning::Original(relation.into()));
        };
        if alias.take_if(|alias| alias.name.value == MARKER_NAME).is_some() {
            return Ok(RelationPlanning::Original(relation.into()));
        }
        let marker = TableAlias { explicit: false, name: Ident::new(MARKER_NAME), columns: Vec::new(), at: None };
        let alias = alias.replace(marker);
        let mut plan = context.plan(relation)?;
        if let Some(natural_flags) = natural_flags
            && self.reorders_join_columns
            && !plan.using_columns()?.is_empty()
        {
            plan = add_projection(plan.clone(), list_join_columns(&plan, &natural_flags))?;
        }
        plan = correct_schema(widen_set_operation(plan)?, context)?;
        // DataFusion adds this operator only if it finds an outer column, and does not search the subqueries of expressions.
        if is_lateral {
            let outer_ref_columns = plan.all_out_ref_exprs();
            plan = LogicalPlan::Subquery(Subquery { subquery: plan.into(), outer_ref_columns, spans: Spans::new() });
        }
        Ok(RelationPlanning::Planned(PlannedRelation::new(plan, alias).into()))
    }
}

/// A union would have the types of its first operand, and `GROUP BY` would gain the columns that seem to depend on its keys.
fn correct_schema(plan: LogicalPlan, context: &dyn RelationPlannerContext) -> Result<LogicalPlan> {
    let has_mixed_union = plan.exists(|operator| {
        let list_types =
            |plan: &LogicalPlan| Vec::from_iter(plan.schema().fields().iter().map(|it| it.data_type().clone()));
        let has_other_types = |input: &&LogicalPlan| list_types(input) != list_types(operator);
        Ok(matches!(operator, LogicalPlan::Union(_)) && operator.inputs().iter().any(has_other_types))
    })?;
    if !has_mixed_union && plan.schema().functional_dependencies().is_empty() {
        return Ok(plan);
    }
    // Coercion fails on some parameters whose types are unknown. Any real error recurs later.
    let coerce = || {
        let plan = plan.clone().transform_up(unify_union).ok()?.data;
        TypeCoercion::new().analyze(plan, context.context_provider().options()).ok()
    };
    let schema = has_mixed_union.then(coerce).flatten().map_or(plan.schema().clone(), |plan| plan.schema().clone());
    let schema = DFSchema::clone(&schema).with_functional_dependencies(FunctionalDependencies::empty())?;
    Projection::try_new_with_schema(list_columns(&plan), Arc::new(plan), schema.into()).map(LogicalPlan::Projection)
}

/// Converts the integers of `INTERSECT` or `EXCEPT` to the type of the fractions in its other operand.
fn widen_set_operation(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut operator = &plan;
    while matches!(operator, LogicalPlan::SubqueryAlias(_) | LogicalPlan::Sort(_) | LogicalPlan::Limit(_)) {
        operator = operator.inputs()[0];
    }
    let LogicalPlan::Join(join @ Join { null_equality: NullEquality::NullEqualsNull, .. }) = operator else {
        return Ok(plan);
    };
    let widen = |((table, field), other_field): ((Option<&TableReference>, &FieldRef), &FieldRef)| {
        let column = Expr::from((table, field));
        let wide_type = match other_field.data_type() {
            DataType::Decimal128(_, 1..) if field.data_type().is_integer() => DECIMAL_TYPE,
            DataType::Float64 if field.data_type().is_integer() => DataType::Float64,
            _ => return column,
        };
        cast(column, wide_type).alias_qualified(table.cloned(), field.name())
    };
    let columns = Vec::from_iter(plan.schema().iter().zip(join.right.schema().fields()).map(widen));
    add_projection(plan, columns)
}

/// Returns the columns of `plan` in the order of `*`, in which those of `USING` come first. `natural_flags` tells which of
/// its joins are `NATURAL`, from left to right.
fn list_join_columns(plan: &LogicalPlan, natural_flags: &[bool]) -> Vec<Expr> {
    let LogicalPlan::Join(join) = plan else { return list_columns(plan) };
    let (&is_natural, left_flags) = natural_flags.split_last().unwrap_or((&false, &[]));
    let mut columns = [list_join_columns(&join.left, left_flags), list_join_columns(&join.right, &[])].concat();
    if join.join_constraint == JoinConstraint::Using {
        let mut key_names = Vec::from_iter(join.on.iter().map(|(left, _)| left.qualified_name().1));
        // DataFusion lists them in the order of the right operand.
        if is_natural {
            key_names.sort_by_key(|name| columns.iter().position(|column| column.qualified_name().1 == *name));
        }
        columns.sort_by_key(|column| {
            key_names.iter().position(|name| *name == column.qualified_name().1).unwrap_or(usize::MAX)
        });
    }
    columns
}
