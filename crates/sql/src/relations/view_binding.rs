//! Gives the relations of a view the columns that they had when it was saved, as PostgreSQL does.
//!
//! Invariant: a column that is gone keeps its position as a marked null, and a view fails unless its plan only passes that on
//! to operators that drop it.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::FieldRef;
use datafusion::catalog::TableProvider;
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{ScalarValue, TableReference, plan_err};
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, LogicalPlanBuilder, ident};
use userseq_catalog::View;
use userseq_model::{BoundRelation, ViewBinding};

use super::stored::StoredRelation;
use crate::error::Result;
use crate::scope::Scope;

/// The key of the field metadata that marks a column which is gone. Its value is the error of a use.
const MISSING_COLUMN_KEY: &str = "userseq.missing_column";

pub(super) fn format_relation_key(schema_name: &str, name: &str) -> String {
    format!("{schema_name}.{name}")
}

/// Returns the binding of a view whose definition has used `scope`.
pub(crate) fn create_binding(scope: &Scope) -> ViewBinding {
    let relations = scope.relations.iter().map(|(key, (schema, view_owner))| {
        let columns = schema.fields().iter().map(|field| field.name().clone()).collect();
        (key.clone(), BoundRelation { columns, view_owner: view_owner.clone() })
    });
    ViewBinding {
        time_zone: scope.time_zone.to_string(),
        datasets: scope.own_datasets.clone(),
        relations: relations.collect(),
    }
}

/// Returns `relation` with the columns that it had when `view` was saved. A new one could capture a name of an outer
/// query, or join a `NATURAL JOIN`, and so could another column once one is gone.
pub(super) fn restore_columns(
    (name, relation): (&str, Arc<dyn TableProvider>),
    saved_columns: &[String],
    view: &View,
) -> Result<Arc<dyn TableProvider>> {
    let schema = relation.schema();
    if schema.fields().iter().map(|field| field.name()).eq(saved_columns) {
        return Ok(relation);
    }
    let (dataset, mut columns) = (relation.downcast_ref::<StoredRelation>(), Vec::new());
    for column in saved_columns {
        let current_name = dataset.map_or(column.as_str(), |dataset| dataset.storage_schema.get_current_name(column));
        if schema.index_of(column).is_ok() {
            columns.push(ident(column));
        } else if schema.index_of(current_name).is_ok() && !view.may_use_name(column) {
            columns.push(ident(current_name).alias(column));
        } else {
            let message =
                format!("a view may use the column {column:?}, which {name:?} no longer has; replace the view");
            if view.may_use_name(column) {
                return plan_err!("{message}");
            }
            let marker = FieldMetadata::new(BTreeMap::from([(MISSING_COLUMN_KEY.to_owned(), message)]));
            columns.push(Expr::Literal(ScalarValue::Null, Some(marker)).alias(column));
        }
    }
    let scan = LogicalPlanBuilder::scan(TableReference::bare(name), provider_as_source(relation), None)?;
    Ok(Arc::new(ViewTable::new(scan.project(columns)?.build()?, None)))
}

/// Fails if the rows of `plan`, that of a view, depend on a column that is gone. It can read one through `*` or an alias.
pub(super) fn check_missing_columns(plan: &LogicalPlan) -> Result<()> {
    check_outputs(plan)?;
    plan.apply_with_subqueries(|operator| {
        // These use all their columns, without an expression.
        if matches!(operator, LogicalPlan::Distinct(Distinct::All(_)) | LogicalPlan::Union(_)) {
            operator.inputs().into_iter().try_for_each(check_outputs)?;
        }
        let inputs = operator.inputs().into_iter().flat_map(|input| input.schema().iter());
        let missing_columns = Vec::from_iter(inputs.filter(|(_, field)| check_field(field).is_err()));
        let check_operand = |operand: &Expr| {
            match operand {
                Expr::Column(column) => {
                    let candidates = missing_columns.iter().filter(|(_, field)| *field.name() == column.name);
                    for (table, field) in candidates {
                        if table.zip(column.relation.as_ref()).is_none_or(|(left, right)| left.resolved_eq(right)) {
                            check_field(field)?;
                        }
                    }
                }
                Expr::OuterReferenceColumn(field, _) => check_field(field)?,
                Expr::ScalarSubquery(subquery)
                | Expr::InSubquery(InSubquery { subquery, .. })
                | Expr::SetComparison(SetComparison { subquery, .. }) => check_outputs(&subquery.subquery)?,
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        };
        operator.apply_expressions(|expression| match operator {
            LogicalPlan::Projection(_) if is_column(expression) => Ok(TreeNodeRecursion::Continue),
            _ => expression.apply(check_operand),
        })
    })?;
    Ok(())
}

fn is_column(expression: &Expr) -> bool {
    match expression {
        Expr::Alias(alias) => is_column(&alias.expr),
        _ => matches!(expression, Expr::Column(_)),
    }
}

fn check_outputs(plan: &LogicalPlan) -> Result<()> {
    plan.schema().fields().iter().try_for_each(check_field)
}

fn check_field(field: &FieldRef) -> Result<()> {
    field.metadata().get(MISSING_COLUMN_KEY).map_or(Ok(()), |message| plan_err!("{message}"))
}
