//! Bulk loads, step by step and as a loader that resumes after any error.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use userseq_api::{FinishedPart, LoadCommit, LoadRequest, SLICE_CONTENT_TYPE};
use userseq_cluster::{CommitOptions, SliceAddress};
use userseq_formats::Format;
use userseq_model::{ConflictPolicy, ErrorCode, Event, EventBatch, ParseOptions, Result, Schema, Timestamp};
use userseq_storage::Slice;
use userseq_testkit::history::ReplacementStart;
use userseq_testkit::tables::encode_stored_rows;
use userseq_testkit::{CommitKind, TableContent};

use super::{Body, Client, REPEAT_PROBABILITY};
use crate::cluster::Endpoint;

/// NDJSON is left out, since its writer omits the columns that are null in all rows.
const SLICE_FORMATS: [Format; 3] = [Format::Csv, Format::Arrow, Format::Parquet];
const SLICES_PER_PART: usize = 2;
const MAX_REPLACEMENT_DELAY_MS: u64 = 20_000;

/// The rows and the idempotency key of a load.
pub struct LoadPlan {
    key: String,
    /// The columns of the load's files.
    schema: Schema,
    slices: Vec<EventBatch>,
    replaced_range: Option<Range<Timestamp>>,
    /// The table whose rows the slices are.
    table: Option<TableContent>,
    planned_at: Timestamp,
    /// The replaced snapshot by load id. A load that has expired begins again, at another snapshot.
    base_sequences: Mutex<BTreeMap<u64, u64>>,
}

/// Returns `rows` as a slice of a file that has exactly the columns of `schema`, even those that are null in all rows.
fn create_slice(schema: &Schema, rows: &[Event]) -> EventBatch {
    let file_columns = Arc::new(schema.properties.iter().map(|property| property.name.clone()).collect());
    EventBatch { file_columns, ..EventBatch::from_events(schema, rows) }
}

impl Client {
    /// Runs a load of `row_count` random rows until it is acknowledged, and returns its sequence.
    pub async fn load(&self, row_count: usize) -> u64 {
        self.commit_load(&self.plan_load(row_count)).await
    }

    /// Draws the rows of a load. They must never become visible unless the plan is given to [`Self::commit_load`].
    pub fn plan_load(&self, row_count: usize) -> LoadPlan {
        let key = format!("{:x}", self.cluster.random.draw(0..=u64::MAX));
        let (mut schema, random) = (self.domain.schema.clone(), &self.cluster.random);
        let column_share = random.pick([1.0, 0.7]);
        schema.properties.retain(|_| random.draw_bool(column_share));
        let select_columns = |batch: &EventBatch| create_slice(&schema, &Vec::from_iter(batch.iter_events()));
        let slices = self.generate_batches(random.draw(1..=5), row_count).iter().map(select_columns).collect();
        let planned_at = self.cluster.clock.get_time();
        LoadPlan {
            key,
            schema,
            slices,
            replaced_range: None,
            table: None,
            planned_at,
            base_sequences: Mutex::default(),
        }
    }

    /// Like [`Self::load`], for a load that replaces a random time range by those of the rows that lie in it.
    pub async fn replace_range(&self, row_count: usize) -> u64 {
        let range = self.cluster.random.with_generator(|random| self.domain.generate_time_range(random));
        let mut plan = self.plan_load(row_count);
        for slice in &mut plan.slices {
            let rows = Vec::from_iter(slice.iter_events().filter(|row| range.contains(&row.timestamp)));
            *slice = create_slice(&plan.schema, &rows);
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
                let sequence = self.record_receipt(write_index, receipt.sequence, receipt.event_count);
                if !self.cluster.random.draw_bool(REPEAT_PROBABILITY) {
                    return sequence;
                }
            }
            self.choose_retry_machine().await;
        }
    }

    /// Begins or resumes a load and stages its unfinished parts, each through a random machine. Returns its id.
    pub async fn stage_load(&self, plan: &LoadPlan) -> Result<u64> {
        let begin = |Endpoint { writes, principal, .. }| {
            let (dataset, key) = (self.dataset, plan.key.clone());
            let request = LoadRequest {
                table: plan.table.as_ref().map(|content| (&*content.table).into()),
                replace: plan.replaced_range.as_ref().map(Into::into),
                ..LoadRequest::default()
            };
            async move { writes.begin_load(&principal, dataset, request, Some(&key)).await }
        };
        let handle = self.retry_until_success(begin).await;
        if let Some(base_sequence) = handle.replaced_snapshot {
            let (sent_at, received_at) = (plan.planned_at, self.cluster.clock.get_time());
            let record = &mut *self.record.lock();
            record.history.replacement_starts.push(ReplacementStart { base_sequence, sent_at, received_at });
            if *plan.base_sequences.lock().entry(handle.load_id).or_insert(base_sequence) != base_sequence {
                record.unexpected_errors.push(format!("load {} changed its replaced snapshot", handle.load_id));
            }
        }
        for (part, slices) in (0..).zip(plan.slices.chunks(SLICES_PER_PART)) {
            if !handle.finished_parts.contains(&part) {
                self.stage_part(handle.load_id, part, slices, plan).await?;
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
            let _ = self.abort_load(load_id).await;
        }
    }

    async fn abort_load(&self, load_id: u64) -> Result<()> {
        let dataset = self.dataset;
        let abort =
            |Endpoint { writes, principal, .. }| async move { writes.abort_load(&principal, dataset, load_id).await };
        self.call_for_load(abort).await
    }

    async fn try_commit_load(&self, plan: &LoadPlan) -> Result<(u64, LoadCommit)> {
        let (dataset, load_id) = (self.dataset, self.stage_load(plan).await?);
        let commit = |Endpoint { writes, principal, .. }| async move {
            writes.commit_load(&principal, dataset, load_id, CommitOptions::new(ConflictPolicy::KeepFirst)).await
        };
        let outcome = self.call_for_load(commit).await;
        if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::InvalidRequest) {
            // Its staged slices were on nodes that have left since, and the error says to send it again.
            self.abort_load(load_id).await?;
        }
        Ok((load_id, outcome?))
    }

    async fn stage_part(&self, load_id: u64, part: u32, slices: &[EventBatch], plan: &LoadPlan) -> Result<()> {
        let (dataset, attempt) = (self.dataset, self.cluster.random.draw(0..=u64::MAX));
        for (slice_index, batch) in (0..).zip(slices) {
            let batches = std::slice::from_ref(batch);
            // The command line encodes its slices, and other clients send files.
            let body = if plan.table.is_some() || self.cluster.random.draw_bool(0.5) {
                let slice = Slice::from_load_batches(batches).expect("the batch is valid");
                Body { content_type: SLICE_CONTENT_TYPE, bytes: slice.as_bytes().clone() }
            } else {
                self.encode_body(&SLICE_FORMATS, &plan.schema, batches)
            };
            let (address, options) = (SliceAddress { part, attempt, slice_index }, ParseOptions::default());
            let add_slice = |Endpoint { writes, principal, .. }| async move {
                writes.add_slice(&principal, dataset, load_id, address, options, body.into_upload()).await
            };
            self.call_for_load(add_slice).await?;
        }
        let event_count = slices.iter().map(|batch| batch.len() as u64).sum();
        let totals = FinishedPart { attempt, slice_count: slices.len() as u32, event_count };
        let finish_part = |Endpoint { writes, principal, .. }| async move {
            writes.finish_part(&principal, dataset, load_id, part, totals).await
        };
        self.call_for_load(finish_part).await
    }

    /// Calls a machine that is running, if there is one. The load may have expired or lost its staged slices.
    async fn call_for_load<T, F>(&self, request: impl FnOnce(Endpoint) -> F) -> Result<T>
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
