//! Gives the columns and the times in a view the meaning that they had when it was saved, as PostgreSQL does.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion, TreeNodeRewriter};
use datafusion::common::{DFSchema, TableReference, plan_datafusion_err, plan_err};
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, ident, lit};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use datafusion::sql::sqlparser::ast::{Select, SelectItem, TableFactor, Visit, Visitor};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use userseq_catalog::View;
use userseq_model::{BoundRelation, ViewBinding};

use super::stored::StoredRelation;
use crate::error::{Result, wrap_error};
use crate::functions::rewrite::rewrite_expressions;
use crate::functions::text::parse_iso_timestamp;
use crate::scope::Scope;
use crate::statement::Statement;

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
        } else if view.may_use_name(column) || has_unnamed_columns(&view.definition)? {
            return plan_err!("a view may use the column {column:?}, which {name:?} no longer has; replace the view");
        }
    }
    let scan = LogicalPlanBuilder::scan(TableReference::bare(name), provider_as_source(relation), None)?;
    Ok(Arc::new(ViewTable::new(scan.project(columns)?.build()?, None)))
}

/// Returns whether `definition` reads columns without their names: by a wildcard, or by an alias that renames them.
fn has_unnamed_columns(definition: &str) -> Result<bool> {
    struct Finder;
    impl Visitor for Finder {
        type Break = ();

        fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
            let is_wildcard = |item| matches!(item, &SelectItem::Wildcard(..) | &SelectItem::QualifiedWildcard(..));
            if select.projection.iter().any(is_wildcard) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }

        fn pre_visit_table_factor(&mut self, relation: &TableFactor) -> ControlFlow<()> {
            match relation {
                TableFactor::Table { alias: Some(alias), .. } | TableFactor::NestedJoin { alias: Some(alias), .. }
                    if !alias.columns.is_empty() =>
                {
                    ControlFlow::Break(())
                }
                _ => ControlFlow::Continue(()),
            }
        }
    }
    let tree = Statement::parse_all(definition).and_then(|statements| statements[0].build_tree());
    Ok(tree.map_err(wrap_error)?.visit(&mut Finder).is_break())
}

/// Reads each quoted constant of `plan` that becomes a `timestamptz` in the zone `zone_name`.
pub(super) fn bind_time_constants(plan: LogicalPlan, zone_name: &str) -> Result<LogicalPlan> {
    let zone = TimeZone::get(zone_name).map_err(|error| plan_datafusion_err!("{error}"))?;
    let bind_operator = |operator| rewrite_expressions(operator, |it, schema| bind_operands(it, schema, &zone));
    Ok(plan.transform_up_with_subqueries(bind_operator)?.data)
}

fn bind_operands(expression: Expr, schema: &DFSchema, zone: &TimeZone) -> Result<Transformed<Expr>> {
    let parse_constant = |operand: &Expr| {
        let text = operand.as_literal()?.try_as_str()??;
        Timestamp::from_microsecond(parse_iso_timestamp(text.trim(), Some(zone)).ok()?).ok()
    };
    if !list_operands(&expression)?.into_iter().any(|operand| parse_constant(operand).is_some()) {
        return Ok(Transformed::no(expression));
    }
    let mut operand_types = match &expression {
        Expr::Cast(_) | Expr::TryCast(_) => vec![expression.get_type(schema)],
        _ => {
            let coerced = TypeCoercionRewriter::new(schema).f_up(expression.clone());
            let Ok(coerced) = coerced else { return Ok(Transformed::no(expression)) };
            list_operands(&coerced.data)?.into_iter().map(|operand| operand.get_type(schema)).collect()
        }
    }
    .into_iter();
    expression.map_children(|operand| {
        Ok(match (operand_types.next(), parse_constant(&operand)) {
            (Some(Ok(DataType::Timestamp(_, Some(_)))), Some(time)) => Transformed::yes(lit(time.to_string())),
            _ => Transformed::no(operand),
        })
    })
}

fn list_operands(expression: &Expr) -> Result<Vec<&Expr>> {
    let mut operands = Vec::new();
    expression.apply_children(|operand| {
        operands.push(operand);
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(operands)
}
