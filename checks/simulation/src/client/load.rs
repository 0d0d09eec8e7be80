//! Bulk loads, step by step and as a loader that resumes after any error.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use userseq_catalog::LoadPart;
use userseq_cluster::{CommitReceipt, LoadReceipt, Node, SliceAddress, TableDefinition};
use userseq_model::{ErrorCode, EventBatch, Result, Sequence, Table, Timestamp};
use userseq_storage::Slice;
use userseq_testkit::history::ReplacementStart;
use userseq_testkit::tables::encode_stored_rows;
use userseq_testkit::{CommitKind, TableContent};

use super::{Client, REPEAT_PROBABILITY};

const SLICES_PER_PART: usize = 2;
const MAX_REPLACEMENT_DELAY_MS: u64 = 20_000;

/// The rows and the idempotency key of a load.
pub struct LoadPlan {
    key: String,
    slices: Vec<EventBatch>,
    replaced_range: Option<Range<Timestamp>>,
    /// The table whose rows the slices are.
    table: Option<TableContent>,
    planned_at: Timestamp,
    /// The replaced snapshot by load id. A load that has expired begins again, at another snapshot.
    base_sequences: Mutex<BTreeMap<u64, u64>>,
}

impl Client {
    /// Runs a load of `row_count` random rows until it is acknowledged, and returns its sequence.
    pub async fn load(&self, row_count: usize) -> u64 {
        self.commit_load(&self.plan_load(row_count)).await
    }

    /// Draws the rows of a load. They must never become visible unless the plan is given to [`Self::commit_load`].
    pub fn plan_load(&self, row_count: usize) -> LoadPlan {
        let key = format!("{:x}", self.cluster.random.draw(0..=u64::MAX));
        let slices = self.generate_batches(self.cluster.random.draw(1..=5), row_count);
        let planned_at = self.cluster.clock.get_time();
        LoadPlan { key, slices, replaced_range: None, table: None, planned_at, base_sequences: Mutex::default() }
    }

    /// Like [`Self::load`], for a load that replaces a random time range by those of the rows that lie in it.
    pub async fn replace_range(&self, row_count: usize) -> u64 {
        let range = self.cluster.random.with_generator(|random| self.domain.generate_time_range(random));
        let mut plan = self.plan_load(row_count);
        for slice in &mut plan.slices {
            let rows = Vec::from_iter(slice.iter_events().filter(|row| range.contains(&row.timestamp)));
            *slice = EventBatch::from_events(&self.domain.schema, &rows);
        }
        plan.replaced_range = Some(range);
        // The floor of the snapshots may pass the replaced one, and stores may merge, split and recover meanwhile.
        if self.stage_load(&plan).await.is_ok() {
            tokio::time::sleep(self.cluster.random.draw_duration(0..=MAX_REPLACEMENT_DELAY_MS)).await;
        }
        self.commit_load(&plan).await
    }

    /// Like [`Self::load`], for a load that creates or replaces a random table.
    pub async fn put_table(&self) -> u64 {
        let content = self.cluster.random.with_generator(|random| self.domain.generate_table(random));
        let slices = vec![encode_stored_rows(&content).1];
        self.commit_load(&LoadPlan { slices, table: Some(content), ..self.plan_load(1) }).await
    }

    /// Stages what is missing of a load and commits it, starting over after every error. Returns its sequence.
    pub async fn commit_load(&self, plan: &LoadPlan) -> u64 {
        let write_index = match plan.table.clone() {
            Some(content) => self.begin_write(CommitKind::Table(content), Vec::new()),
            None => self.begin_write(CommitKind::Bulk, plan.slices.clone()),
        };
        loop {
            if let Ok((load_id, receipt)) = self.try_commit_load(plan).await {
                if let Some(range) = plan.replaced_range.clone() {
                    let base_sequence = plan.base_sequences.lock()[&load_id];
                    self.record.lock().history.writes[write_index].kind =
                        CommitKind::Replacement { range, base_sequence };
                }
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
            let (dataset, key, range) = (self.dataset, plan.key.clone(), plan.replaced_range.clone());
            let table = plan.table.as_ref().map(|content| Table::clone(&content.table));
            let table = table.map(|Table { name, key, columns, .. }| TableDefinition { name, key, columns });
            async move {
                match table {
                    Some(table) => node.begin_table_load(dataset, table, Some(&key)).await,
                    None => node.begin_load_of_input(dataset, Some(&key), None, range).await,
                }
            }
        };
        let handle = self.retry_until_success(begin).await;
        if let Some(Sequence(base_sequence)) = handle.replaced_snapshot {
            let (sent_at, received_at) = (plan.planned_at, self.cluster.clock.get_time());
            let record = &mut *self.record.lock();
            record.history.replacement_starts.push(ReplacementStart { base_sequence, sent_at, received_at });
            if *plan.base_sequences.lock().entry(handle.load_id).or_insert(base_sequence) != base_sequence {
                record.unexpected_errors.push(format!("load {} changed its replaced snapshot", handle.load_id));
            }
        }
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

    async fn try_commit_load(&self, plan: &LoadPlan) -> Result<(u64, CommitReceipt)> {
        let load_id = self.stage_load(plan).await?;
        let outcome = self.call_for_load(|node| async move { node.commit_load(load_id).await }).await;
        let outcome = outcome.map(|LoadReceipt { sequence, event_count, .. }| CommitReceipt { sequence, event_count });
        if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::InvalidRequest) {
            // Its staged slices were on nodes that have left since, and the error says to send it again.
            self.call_for_load(|node| async move { node.abort_load(load_id).await }).await?;
        }
        Ok((load_id, outcome?))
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
