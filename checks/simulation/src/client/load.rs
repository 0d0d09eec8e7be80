//! Bulk loads, step by step and as a loader that resumes after any error.

use userseq_catalog::LoadPart;
use userseq_cluster::{CommitReceipt, LoadReceipt, Node, SliceAddress};
use userseq_model::{ErrorCode, EventBatch, Result};
use userseq_storage::Slice;
use userseq_testkit::CommitKind;

use super::{Client, REPEAT_PROBABILITY};

const SLICES_PER_PART: usize = 2;

/// The rows and the idempotency key of a load.
pub struct LoadPlan {
    key: String,
    slices: Vec<EventBatch>,
}

impl Client {
    /// Runs a load of `row_count` random rows until it is acknowledged, and returns its sequence.
    pub async fn load(&self, row_count: usize) -> u64 {
        self.commit_load(&self.plan_load(row_count)).await
    }

    /// Draws the rows of a load. They must never become visible unless the plan is given to [`Self::commit_load`].
    pub fn plan_load(&self, row_count: usize) -> LoadPlan {
        let key = format!("{:x}", self.cluster.random.draw(0..=u64::MAX));
        LoadPlan { key, slices: self.generate_batches(self.cluster.random.draw(1..=5), row_count) }
    }

    /// Stages what is missing of a load and commits it, starting over after every error. Returns its sequence.
    pub async fn commit_load(&self, plan: &LoadPlan) -> u64 {
        let write_index = self.begin_write(CommitKind::Bulk, plan.slices.clone());
        loop {
            if let Ok(receipt) = self.try_commit_load(plan).await {
                let sequence = self.record_receipt(write_index, receipt);
                if !self.cluster.random.draw_bool(REPEAT_PROBABILITY) {
                    return sequence;
                }
            }
            self.choose_retry_machine().await;
        }
    }

    /// Begins or resumes a load and stages its unfinished parts, each through a random machine. Returns its id.
    pub async fn stage_load(&self, plan: &LoadPlan) -> Result<u64> {
        let begin = |node: Node| {
            let (dataset, key) = (self.dataset, plan.key.clone());
            async move { node.begin_load(dataset, Some(&key)).await }
        };
        let handle = self.retry_until_success(begin).await;
        for (part, slices) in (0..).zip(plan.slices.chunks(SLICES_PER_PART)) {
            if !handle.finished_parts.contains(&part) {
                self.stage_part(handle.load_id, part, slices).await?;
            }
        }
        Ok(handle.load_id)
    }

    /// Stages a load that never commits: the loader aborts it or dies.
    pub async fn abandon_load(&self, row_count: usize) {
        if let Ok(load_id) = self.stage_load(&self.plan_load(row_count)).await
            && self.cluster.random.draw_bool(0.5)
        {
            // If this fails, the load expires.
            let _ = self.call_for_load(|node| async move { node.abort_load(load_id).await }).await;
        }
    }

    async fn try_commit_load(&self, plan: &LoadPlan) -> Result<CommitReceipt> {
        let load_id = self.stage_load(plan).await?;
        let outcome = self.call_for_load(|node| async move { node.commit_load(load_id).await }).await;
        let outcome = outcome.map(|LoadReceipt { sequence, event_count, .. }| CommitReceipt { sequence, event_count });
        if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::InvalidRequest) {
            // Its staged slices were on nodes that have left since, and the error says to send it again.
            self.call_for_load(|node| async move { node.abort_load(load_id).await }).await?;
        }
        outcome
    }

    async fn stage_part(&self, load_id: u64, part: u32, slices: &[EventBatch]) -> Result<()> {
        let attempt = self.cluster.random.draw(0..=u64::MAX);
        for (slice_index, batch) in (0..).zip(slices) {
            let slice = Slice::from_batches(std::slice::from_ref(batch)).expect("the batch is valid");
            let (address, bytes) = (SliceAddress { part, attempt, slice_index }, slice.as_bytes().clone());
            self.call_for_load(|node| async move { node.add_load_slice(load_id, address, bytes).await }).await?;
        }
        let event_count = slices.iter().map(|batch| batch.len() as u64).sum();
        let finished_part = LoadPart { attempt, slice_count: slices.len() as u32, event_count };
        self.call_for_load(|node| async move { node.finish_load_part(load_id, part, finished_part).await }).await
    }

    /// Calls a machine that is running, if there is one. The load may have expired or lost its staged slices.
    async fn call_for_load<T, F>(&self, request: impl FnOnce(Node) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let mut index = self.choose_machine();
        while self.cluster.get_node(index).and_then(|node| node.check_ready()).is_err() {
            index = self.choose_retry_machine().await;
        }
        let separate_load_errors = |node| {
            let response = request(node);
            async move {
                match response.await {
                    Err(error) if error.code != ErrorCode::NotFound && !error.message.contains("send it again") => {
                        Err(error)
                    }
                    outcome => Ok(outcome),
                }
            }
        };
        self.call(index, separate_load_errors).await?
    }
}
