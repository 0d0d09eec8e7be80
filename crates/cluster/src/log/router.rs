//! Hands a live batch to a writer of the [`WritePlan`].
//!
//! Invariant: a forwarded batch has an idempotency key. If its writer fails, the entry node can therefore try another
//! or write the batch itself, and it still commits at most once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{
    AMBIGUOUS_ROWS, CommitKey, Dataset, DatasetId, KEY_CONFLICT, LiveRows, OFFSET_CONFLICT, STALE_DEFINITION,
    SchemaChange, Sequence,
};
use userseq_model::{Error, ErrorCode, EventBatch, OffsetUpdate, Result, create_ambiguity_error};
use userseq_runtime::{Encoding, NodeId, Request};

use super::admission::{Admission, IngestTicket, Permit, list_event_types};
use super::hedging::{register_probe, wait_until_silent};
use super::plan::WritePlan;
use super::writer::Writer;
use crate::context::Context;
use crate::slices::SliceFiles;
use crate::widening::{NewColumns, SchemaPlan, plan_schema_change};

/// An entry node sends its batches to this many writers in turn. More would even out the load, and cost connections.
const WRITERS_PER_ENTRY: usize = 4;
/// The number of writers that a batch is sent to before the entry node writes it.
const MAX_FORWARD_COUNT: usize = 2;

/// A writer that refused a batch gets no other from this node for this fraction of the longest commit delay.
const REFUSAL_PAUSE_DIVISOR: u32 = 4;

/// Commits `inputs`, which follow the dataset's schema, as one batch.
#[derive(Serialize, Deserialize)]
pub(crate) struct AppendBatch {
    pub dataset_id: DatasetId,
    pub inputs: Vec<EventBatch>,
    pub key: CommitKey,
    pub offsets: Option<OffsetUpdate>,
    pub rows: LiveRows,
}

impl Request for AppendBatch {
    const SERVICE: &'static str = "log.append_batch";
    const ENCODING: Encoding = Encoding::Compact;
    type Response = Result<Sequence>;
}

impl AppendBatch {
    pub fn count_events(&self) -> usize {
        self.inputs.iter().map(EventBatch::len).sum()
    }
}

/// Commits `batch` with `change`, for an entry node that cannot open a lease. It fails if `change` is stale.
#[derive(Serialize, Deserialize)]
struct AppendBatchWithSchema {
    batch: AppendBatch,
    change: SchemaChange,
}

impl Request for AppendBatchWithSchema {
    const SERVICE: &'static str = "log.append_batch_with_schema";
    const ENCODING: Encoding = Encoding::Compact;
    type Response = Result<Sequence>;
}

/// The entry point of the log on one node.
pub(crate) struct Log {
    context: Arc<Context>,
    admission: Arc<Admission>,
    writer: Writer,
    plan: Arc<Mutex<WritePlan>>,
    forward_count: AtomicUsize,
    /// The last refusal of each writer, and its time.
    refusals: Mutex<BTreeMap<NodeId, (Error, Instant)>>,
}

impl Log {
    pub fn start(context: &Arc<Context>, files: Arc<SliceFiles>) -> Arc<Self> {
        let (admission, plan) = (Admission::start(context), Arc::<Mutex<WritePlan>>::default());
        let writer = Writer::start(context, files, plan.clone());
        let (forward_count, refusals) = Default::default();
        let log = Arc::new(Self { context: context.clone(), admission, writer, plan, forward_count, refusals });
        context.register(&log, |log, batch| log.serve_batch(batch, None));
        context
            .register(&log, |log, AppendBatchWithSchema { batch, change }| log.serve_batch(batch, Some(change.into())));
        register_probe(context);
        context.environment().spawn(log.clone().update_plan());
        log
    }

    async fn serve_batch(self: Arc<Self>, batch: AppendBatch, schema_plan: Option<SchemaPlan>) -> Result<Sequence> {
        self.context.catalog.check_ready()?;
        let permit = self.admission.admit(batch.count_events())?;
        self.writer.append(batch, schema_plan, permit).await
    }

    /// Fails with `overloaded` if the next batch should be refused before it is parsed.
    pub fn issue_ticket(&self) -> Result<IngestTicket> {
        let ticket = self.admission.issue_ticket()?;
        self.list_remote_writers().map(|_| ticket)
    }

    /// Commits `batch` and returns its sequence. After an error other than `overloaded` it may still commit.
    pub async fn append(
        &self,
        dataset: &Dataset,
        mut batch: AppendBatch,
        new_columns: Option<NewColumns>,
    ) -> Result<Sequence> {
        let permit = self.admission.admit(batch.count_events())?;
        let event_types = Vec::from_iter(batch.inputs.iter().flat_map(list_event_types));
        let removal = self.context.add_event_types(batch.dataset_id, None, &event_types).await?;
        let schema_plan = plan_schema_change(&self.context, dataset, &batch.inputs, new_columns).await;
        // Only the commit decides, but unlike the catalog, this node can name the event type.
        let expected_refusal =
            self.context.catalog.get_state().check_live_rows(dataset, &batch.rows, event_types).err();
        let rows = batch.rows.clone();
        let mut outcome = match schema_plan {
            Ok(None) => self.route_batch(batch, permit).await,
            Ok(Some(schema_plan)) => {
                // The change of the schema has the settings.
                batch.rows.settings = None;
                self.route_batch_with_schema(batch, schema_plan, permit).await
            }
            Err(error) => Err(error),
        };
        if outcome == Ok(AMBIGUOUS_ROWS) {
            outcome = Err(match expected_refusal {
                Some(error) => error,
                None => self.describe_refusal(dataset, &rows).await,
            });
        }
        let is_refused = match &outcome {
            Ok(sequence) => [KEY_CONFLICT, OFFSET_CONFLICT, STALE_DEFINITION].contains(sequence),
            Err(error) => {
                matches!(error.code, ErrorCode::Overloaded | ErrorCode::InvalidRequest | ErrorCode::AmbiguousIdentity)
            }
        };
        if is_refused && let Some(removal) = removal {
            // The client needs the refusal of its batch, whether or not this succeeds.
            let _ = self.context.catalog.propose(removal).await;
        }
        match outcome {
            // The nodes that could not store the batch may be most of the voters.
            Err(error)
                if error.code == ErrorCode::PartitionUnavailable && self.context.refresh_state().await.is_err() =>
            {
                Err(Error::new(ErrorCode::NoQuorum, format!("the catalog does not answer, and {}", error.message)))
            }
            outcome => outcome,
        }
    }

    /// Returns the error for `rows` whose commit was refused, although the local state accepted them.
    async fn describe_refusal(&self, dataset: &Dataset, rows: &LiveRows) -> Error {
        let state = self.context.refresh_state().await.ok();
        let error =
            state.and_then(|state| state.check_live_rows(state.get_dataset_by_id(dataset.id).ok()?, rows, []).err());
        error.unwrap_or_else(|| create_ambiguity_error(&dataset.name, "this feed may repeat stored events".to_owned()))
    }

    /// Prefers this node's writer, which alone can rebuild a stale change. A node that is not up, such as a removed one,
    /// makes one attempt through a remote writer.
    async fn route_batch_with_schema(
        &self,
        mut batch: AppendBatch,
        plan: SchemaPlan,
        permit: Permit,
    ) -> Result<Sequence> {
        let is_up = self.context.catalog.get_state().is_up(self.context.node_id());
        let writer_id = if is_up { None } else { self.list_remote_writers()?.first().copied() };
        let Some(node_id) = writer_id else { return self.writer.append(batch, Some(plan), permit).await };
        self.ensure_key(&mut batch);
        let request = AppendBatchWithSchema { batch, change: plan.build_change(&self.context).await? };
        self.forward(node_id, &request).await.inspect(|_| permit.record_commit())
    }

    fn ensure_key(&self, batch: &mut AppendBatch) {
        if batch.key == CommitKey::None {
            batch.key = CommitKey::Plain(self.context.generate_idempotency_key(batch.dataset_id));
        }
    }

    /// Commits `batch` through a remote writer, or else through this node's.
    async fn route_batch(&self, mut batch: AppendBatch, permit: Permit) -> Result<Sequence> {
        let (start_time, event_count) = (Instant::now(), batch.count_events());
        let mut first_error: Option<Error> = None;
        // `overloaded` promises that nothing commits, so it is the answer only if no earlier attempt may commit.
        let choose_error = |first_error: Option<Error>, error: Error| match error.code {
            ErrorCode::Overloaded => first_error.unwrap_or(error),
            _ => error,
        };
        // A batch that fills a segment gains nothing from a group commit.
        let forward_count =
            if event_count < self.context.settings().segment_event_count { MAX_FORWARD_COUNT } else { 0 };
        for _ in 0..forward_count {
            let writer_ids = self.list_remote_writers().map_err(|error| choose_error(first_error.clone(), error))?;
            let turn = self.forward_count.fetch_add(1, Ordering::Relaxed);
            let Some(node_id) = turn.checked_rem(writer_ids.len()).map(|index| writer_ids[index]) else { break };
            self.ensure_key(&mut batch);
            let error = match self.forward(node_id, &batch).await {
                Ok(sequence) => {
                    permit.record_commit();
                    return Ok(sequence);
                }
                Err(error) if error.code == ErrorCode::Overloaded => {
                    permit.record_refusal();
                    self.refusals.lock().insert(node_id, (error.clone(), Instant::now()));
                    return Err(choose_error(first_error, error));
                }
                Err(error) => error,
            };
            self.context.record_answer(node_id, false);
            if start_time.elapsed() >= self.context.config.catalog.proposal_timeout {
                return Err(error);
            }
            first_error.get_or_insert(error);
        }
        self.writer.append(batch, None, permit).await.map_err(|error| choose_error(first_error, error))
    }

    /// Waits for `node_id` for as long as it answers probes. If a slow commit counted as a failure, an election or an
    /// overload would make every node a writer.
    async fn forward(&self, node_id: NodeId, batch: &impl Request<Response = Result<Sequence>>) -> Result<Sequence> {
        tokio::select! {
            biased;
            result = self.context.call(node_id, batch, self.context.config.catalog.disk_stall_timeout) => result,
            error = wait_until_silent(&self.context, node_id, self.context.settings().fallback_delay) => Err(error),
        }
    }

    /// Returns the writers that this node takes in turn: none if it is a writer or suspects all of them. Leaves out those
    /// that have just refused a batch, and fails if that is all of them.
    fn list_remote_writers(&self) -> Result<Vec<NodeId>> {
        let plan = self.plan.lock();
        if plan.writer_ids.contains(&self.context.node_id()) {
            return Ok(Vec::new());
        }
        let (local_ids, remote_ids) = plan.writer_ids.split_at(plan.local_writer_count);
        let mut choices = [local_ids, remote_ids].into_iter().map(|node_ids| {
            let candidates = node_ids.iter().copied().filter(|node_id| !self.context.is_suspected(*node_id));
            Vec::from_iter(candidates.take(WRITERS_PER_ENTRY))
        });
        let Some(mut writer_ids) = choices.find(|node_ids| !node_ids.is_empty()) else { return Ok(Vec::new()) };
        let (mut refusals, first_id) = (self.refusals.lock(), writer_ids[0]);
        let pause = self.context.settings().max_commit_delay / REFUSAL_PAUSE_DIVISOR;
        refusals.retain(|_, (_, time)| time.elapsed() < pause);
        writer_ids.retain(|node_id| !refusals.contains_key(node_id));
        if writer_ids.is_empty() { Err(refusals[&first_id].0.clone()) } else { Ok(writer_ids) }
    }

    async fn update_plan(self: Arc<Self>) {
        loop {
            let change = self.context.watch_next_change();
            let plan = WritePlan::new(&self.context, &self.context.catalog.get_state());
            *self.plan.lock() = plan;
            change.await;
        }
    }
}
