//! The stages of a statement, and the scans by which one reads the output of another.

use std::any::Any;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::DFSchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, SortExpr, TableType};
use datafusion::physical_plan::ExecutionPlan;

use crate::error::Result;
use crate::execution::rows::{create_positional_schema, scan_batches};
use crate::relations::analysis::AnalysisRelation;
use crate::relations::pruning::Selection;
use crate::relations::stored::StoredRelation;

#[derive(Clone)]
pub(crate) enum Stage {
    /// A native query.
    Analysis(Arc<AnalysisRelation>),
    Fragment(Arc<Fragment>),
    /// A plan that runs on the coordinator.
    Central(LogicalPlan),
}

/// A plan that runs on every unit.
#[derive(Clone)]
pub(crate) struct Fragment {
    pub plan: LogicalPlan,
    pub merge: Merge,
}

/// How the rows of units are combined on their way to the coordinator.
#[derive(Clone)]
pub(crate) enum Merge {
    Concatenate,
    /// Keeps this many rows, the first in this order.
    First(usize, Vec<SortExpr>),
    Aggregate(Aggregate),
}

impl fmt::Display for Stage {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let plan = match self {
            Self::Analysis(relation) => return write!(formatter, "a native analysis of {}", relation.dataset_name),
            Self::Central(plan) => write!(formatter, "on the coordinator").map(|()| plan)?,
            Self::Fragment(fragment) => {
                let Fragment { plan, merge } = &**fragment;
                write!(formatter, "in each hash range, sending ")?;
                match merge {
                    Merge::Concatenate => write!(formatter, "all rows"),
                    Merge::First(row_count, _) => write!(formatter, "the first {row_count} rows"),
                    Merge::Aggregate(aggregate) => {
                        write!(
                            formatter,
                            "partial aggregates\n  {}",
                            LogicalPlan::Aggregate(aggregate.clone()).display()
                        )
                    }
                }?;
                plan
            }
        };
        plan.display_indent().to_string().lines().try_for_each(|line| write!(formatter, "\n  {line}"))
    }
}

/// The rows of finished stages, by index. A session has them as an extension.
#[derive(Clone, Default)]
pub(crate) struct StageOutputs(pub BTreeMap<usize, Vec<RecordBatch>>);

#[derive(Debug)]
pub(crate) struct OutputRelation {
    pub stage_index: usize,
    /// The columns of the output that `schema` has, if not all.
    column_indexes: Option<Vec<usize>>,
    schema: SchemaRef,
}

/// Returns a plan with the columns `schema`, and the rows of a stage. It must not be optimized.
pub(crate) fn create_output_scan(
    stage_index: usize,
    schema: DFSchemaRef,
    column_indexes: Option<Vec<usize>>,
) -> Result<LogicalPlan> {
    let relation = OutputRelation { stage_index, column_indexes, schema: schema.inner().clone() };
    let source = provider_as_source(Arc::new(relation));
    let mut plan = LogicalPlanBuilder::scan(format!("stage_{}", stage_index + 1), source, None)?.build()?;
    if let LogicalPlan::TableScan(scan) = &mut plan {
        scan.projected_schema = schema;
    }
    Ok(plan)
}

#[async_trait]
impl TableProvider for OutputRelation {
    /// Without their qualifiers, the names of two columns may be equal.
    fn schema(&self) -> SchemaRef {
        create_positional_schema(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        session: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let outputs = session.config().get_extension::<StageOutputs>().expect("a stage runs with the earlier outputs");
        let project = |batch: &RecordBatch| match &self.column_indexes {
            Some(indexes) => batch.project(indexes),
            None => Ok(batch.clone()),
        };
        scan_batches(&self.schema, &outputs.0[&self.stage_index].iter().map(project).collect::<Result<Vec<_>, _>>()?)
    }
}

/// Returns the relation that `plan` scans, if it is a `T`.
pub(crate) fn find_provider<T: TableProvider>(plan: &LogicalPlan) -> Option<Arc<T>> {
    let LogicalPlan::TableScan(scan) = plan else { return None };
    (source_as_provider(&scan.source).ok()? as Arc<dyn Any + Send + Sync>).downcast().ok()
}

/// Returns the relations of the type `T` in `plan` and its subqueries.
pub(crate) fn list_providers<T: TableProvider>(plan: &LogicalPlan) -> Vec<Arc<T>> {
    let mut providers = Vec::new();
    let outcome = plan.apply_with_subqueries(|plan| {
        providers.extend(find_provider(plan));
        Ok(TreeNodeRecursion::Continue)
    });
    outcome.map(|_| providers).expect("the visitor does not fail")
}

/// Returns a superset of the stored rows that any scan of `plan` reads.
pub(crate) fn select_scanned_rows(plan: &LogicalPlan) -> Selection {
    let mut selections = Vec::new();
    let outcome = plan.apply_with_subqueries(|plan| {
        if let (LogicalPlan::TableScan(scan), Some(_)) = (plan, find_provider::<StoredRelation>(plan)) {
            selections.push(Selection::from_filters(&scan.filters));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    outcome.expect("the visitor does not fail");
    selections.into_iter().reduce(Selection::unite).unwrap_or(Selection::ALL)
}

/// Returns the distinct stored relations of `plan`, those with events first.
pub(crate) fn list_sources(plan: &LogicalPlan) -> Vec<Arc<StoredRelation>> {
    let mut sources = list_providers::<StoredRelation>(plan);
    sources.sort_by_key(|source| (!source.has_events, source.storage_id));
    sources.dedup_by_key(|source| source.storage_id);
    sources
}
