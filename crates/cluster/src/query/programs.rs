//! Runs a [program](userseq_engine::Program) over the query tree, with the admission, failover and tiling check of a query.

use std::convert::Infallible;

use userseq_catalog::{DatasetId, PublishedSnapshot, Sequence};
use userseq_engine::{MemoryPool, Partial, ProgramRequest, ScanControl};
use userseq_model::{Principal, QueryStats, Result};

use super::costs::QueryProfile;
use super::executor::add_round_cost;
use super::protocol::Work;
use crate::Node;

impl Node {
    /// Returns the outputs of `request` for the events of the snapshot `sequence` that `principal` may read.
    /// Dropping the future cancels it.
    /// Admission expects the cost of earlier programs with the same `description`.
    pub async fn run_program(
        &self,
        principal: &Principal,
        (request, description): (ProgramRequest, &str),
        sequence: Sequence,
    ) -> Result<(Partial, QueryStats)> {
        let (executor, dataset_id) = (&self.coordinator.executor, DatasetId(request.sources[0].0));
        let state = self.catalog().get_state();
        let request =
            request.with_row_filter(&principal.row_filter, |id| state.find_stored_table(DatasetId(id)).is_none());
        drop(state);
        let profile = QueryProfile::new(dataset_id, "program", description, 0);
        let needs_shares = executor.tree.planner.divides_partitions(dataset_id);
        let permit = executor.admission.create_permit(principal, profile, None, needs_shares);
        let execution = permit.run_when_admitted(|grant| async move {
            let (round, shares, _rotation_counter) = executor.plan_first_round(
                dataset_id,
                sequence,
                Work::Program { request: request.into(), sources: Default::default() },
                &grant,
            );
            executor.tree.gather_all(&round, &shares).await.inspect(|(_, cost)| grant.record_cost(cost))
        });
        let ((partial, cost), mut stats) = (execution.await?, QueryStats::default());
        add_round_cost(&mut stats, cost);
        Ok((partial, stats))
    }

    /// Returns the budget for what a query computes on its coordinator.
    pub fn create_query_control(&self) -> Result<ScanControl> {
        let control = ScanControl::new(self.context.config.get_scan_byte_limit() as usize / 2);
        control.use_pool(self.query_memory_pool()).map(|()| control)
    }

    /// The memory that the queries on this node share.
    pub fn query_memory_pool(&self) -> &MemoryPool {
        self.coordinator.executor.tree.scanner.memory_pool()
    }

    /// Returns the snapshot `sequence`, unless it has expired or was never published.
    pub async fn find_snapshot(&self, sequence: Sequence) -> Result<PublishedSnapshot> {
        self.coordinator.find_requested_snapshot(sequence).await
    }

    /// Keeps the snapshot `sequence` readable until the future is dropped.
    pub async fn retain_snapshot(&self, sequence: Sequence) -> Infallible {
        self.coordinator.retainer.keep_renewing(sequence).await
    }
}
