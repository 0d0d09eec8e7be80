//! Builds the operators that combine the rows of a fragment: within a unit, on the way up the tree, and at the end.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::internal_err;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::{Aggregate, LogicalPlan, Sort};
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort::SortExec;

use super::physical_rules::sort_inputs;
use super::rows::scan_batches;
use crate::error::Result;
use crate::plan::stage::{Fragment, Merge, StageOutputs, create_output_scan};

type Plan = Arc<dyn ExecutionPlan>;

pub(super) struct Merger {
    /// The columns of the rows that are merged.
    schema: SchemaRef,
    operation: Operation,
}

enum Operation {
    Concatenate,
    Limit(usize),
    Top(usize, LexOrdering),
    /// The partial and the final aggregation, over an empty input.
    Aggregate(Box<[AggregateExec; 2]>),
}

impl Merger {
    pub async fn new(Fragment { plan, merge }: &Fragment, state: &SessionState) -> Result<Self> {
        let (mut schema, input) =
            (plan.schema().inner().clone(), create_output_scan(0, plan.schema().clone(), None)?.into());
        let operation = match merge {
            Merge::Concatenate => Operation::Concatenate,
            Merge::First(row_count, order) if order.is_empty() || *row_count == 0 => Operation::Limit(*row_count),
            Merge::First(row_count, order) => {
                let sort = LogicalPlan::Sort(Sort { expr: order.clone(), input, fetch: None });
                let plan = plan_without_optimizer(&sort, state).await?;
                let Some(sort) = plan.downcast_ref::<SortExec>() else {
                    return internal_err!("a sort was planned as {}", plan.name());
                };
                Operation::Top(*row_count, sort.expr().clone())
            }
            Merge::Aggregate(aggregate) => {
                let aggregate = LogicalPlan::Aggregate(Aggregate::try_new_with_schema(
                    input,
                    aggregate.group_expr.clone(),
                    aggregate.aggr_expr.clone(),
                    aggregate.schema.clone(),
                )?);
                let plan = plan_without_optimizer(&aggregate, state).await?;
                let last = plan.downcast_ref::<AggregateExec>();
                let Some((last, first)) =
                    last.and_then(|last| Some((last, last.input().downcast_ref::<AggregateExec>()?)))
                else {
                    return internal_err!("an aggregation was planned as {}", plan.name());
                };
                schema = first.schema();
                Operation::Aggregate([first.clone(), last.clone()].into())
            }
        };
        Ok(Self { schema, operation })
    }

    /// Returns whether merging can make rows smaller.
    pub fn is_reducing(&self) -> bool {
        !matches!(self.operation, Operation::Concatenate)
    }

    /// Returns whether further rows cannot change a result that has `row_count` rows.
    pub fn is_complete(&self, row_count: usize) -> bool {
        matches!(self.operation, Operation::Limit(limit) if row_count >= limit)
    }

    /// Returns the mergeable rows of `input`, the plan of one unit.
    pub fn plan_unit(&self, input: Plan) -> Result<Plan> {
        let Operation::Aggregate(steps) = &self.operation else { return Ok(self.select_rows(input)) };
        sort_inputs(copy_aggregation(&steps[0], AggregateMode::Partial, input)?)
    }

    /// Merges `batches` into the output of the fragment if `is_final`, and otherwise into mergeable rows.
    pub fn plan_merge(&self, batches: &[RecordBatch], is_final: bool) -> Result<Plan> {
        let input = scan_batches(&self.schema, batches)?;
        let Operation::Aggregate(steps) = &self.operation else { return Ok(self.select_rows(input)) };
        copy_aggregation(&steps[1], if is_final { AggregateMode::Final } else { AggregateMode::PartialReduce }, input)
    }

    fn select_rows(&self, input: Plan) -> Plan {
        match &self.operation {
            Operation::Limit(row_count) => Arc::new(GlobalLimitExec::new(input, 0, Some(*row_count))),
            Operation::Top(row_count, order) => {
                Arc::new(SortExec::new(order.clone(), input).with_fetch(Some(*row_count)))
            }
            _ => input,
        }
    }
}

fn copy_aggregation(original: &AggregateExec, mode: AggregateMode, input: Plan) -> Result<Plan> {
    let (groups, calls) = (original.group_expr().clone(), original.aggr_expr().to_vec());
    let filters = original.filter_expr().to_vec();
    Ok(Arc::new(AggregateExec::try_new(mode, groups, calls, filters, input, original.input_schema())?))
}

/// Returns the operators of `plan`, whose input is an empty stage 0, before any is combined or removed.
async fn plan_without_optimizer(plan: &LogicalPlan, state: &SessionState) -> Result<Plan> {
    let builder = SessionStateBuilder::new_from_existing(state.clone());
    let mut state = builder.with_physical_optimizer_rules(Vec::new()).build();
    state.config_mut().set_extension(Arc::new(StageOutputs([(0, Vec::new())].into())));
    state.query_planner().create_physical_plan(plan, &state).await
}
