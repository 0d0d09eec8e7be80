//! Lets a join be cancelled while it compares pairs of rows. Those of one large user can take hours without yielding a row.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{FieldRef, Schema};
use datafusion::logical_expr::{ColumnarValue, JoinType};
use datafusion::physical_expr::expressions::lit;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, NestedLoopJoinExecBuilder};
use datafusion::physical_plan::{ExecutionPlan, PhysicalExpr};

use super::ledger::check_cancellation;
use crate::error::Result;

/// If `plan` is a join, returns it with a filter that checks for cancellation before each batch of pairs.
pub(super) fn make_cancellable(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    if let Some(join) = plan.downcast_ref::<HashJoinExec>()
        && let Some(filter) = create_filter(join.filter(), *join.join_type())
    {
        return join.builder().with_filter(Some(filter)).build_exec();
    }
    if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>()
        && let Some(filter) = create_filter(join.filter(), *join.join_type())
    {
        return Ok(Arc::new(NestedLoopJoinExecBuilder::from(join).with_filter(Some(filter)).build()?));
    }
    Ok(plan)
}

fn create_filter(filter: Option<&JoinFilter>, join_type: JoinType) -> Option<JoinFilter> {
    let (condition, columns, schema) = match filter {
        Some(filter) => (filter.expression().clone(), filter.column_indices().to_vec(), filter.schema().clone()),
        // These yield each pair.
        None if join_type == JoinType::Inner || join_type.is_outer() => return None,
        None => (lit(true), Vec::new(), Schema::empty().into()),
    };
    Some(JoinFilter::new(Arc::new(CancellableCondition([condition])), columns, schema))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct CancellableCondition([Arc<dyn PhysicalExpr>; 1]);

impl fmt::Display for CancellableCondition {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0[0].fmt(formatter)
    }
}

impl PhysicalExpr for CancellableCondition {
    fn return_field(&self, input_schema: &Schema) -> Result<FieldRef> {
        self.0[0].return_field(input_schema)
    }

    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        check_cancellation()?;
        self.0[0].evaluate(batch)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        self.0.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn PhysicalExpr>>) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(Self([children.remove(0)])))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0[0].fmt_sql(formatter)
    }
}
