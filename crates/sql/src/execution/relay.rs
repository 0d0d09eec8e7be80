//! An operator that passes the rows of its input on unchanged.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties};
use futures::StreamExt;

use crate::error::Result;

/// What a [`RelayExec`] does.
pub(crate) trait Relay: fmt::Debug + Send + Sync {
    /// Runs for each batch. An error ends the plan.
    fn observe_batch(&self, _: &RecordBatch) -> Result<()> {
        Ok(())
    }

    /// Returns the rows of `batch`, which has been observed, in the layout for the next operator.
    fn adjust_batch(&self, batch: RecordBatch) -> Result<RecordBatch> {
        Ok(batch)
    }

    fn adjust_properties(&self, _: &mut PlanProperties) {}
}

#[derive(Debug)]
pub(crate) struct RelayExec {
    input: Arc<dyn ExecutionPlan>,
    relay: Arc<dyn Relay>,
    properties: Arc<PlanProperties>,
}

impl RelayExec {
    pub fn wrap_plan(input: Arc<dyn ExecutionPlan>, relay: Arc<dyn Relay>) -> Arc<dyn ExecutionPlan> {
        let mut properties = PlanProperties::clone(input.properties());
        relay.adjust_properties(&mut properties);
        Arc::new(Self { input, relay, properties: properties.into() })
    }
}

impl DisplayAs for RelayExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for RelayExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::wrap_plan(children.remove(0), self.relay.clone()))
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let relay = self.relay.clone();
        let batches = self.input.execute(partition, context)?.map(move |batch| {
            batch.and_then(|batch| relay.observe_batch(&batch).and_then(|()| relay.adjust_batch(batch)))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
