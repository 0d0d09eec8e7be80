//! Groups live batches into segments.
//!
//! Invariants:
//! - A segment holds batches of one dataset. A batch that changes the schema has one of its own.
//! - In a segment of several batches, a row's origin is the index of its batch, so replicas can drop the void ones.
//! - Segments reach the [`Committer`] in the order of their numbers, though they are written concurrently.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;
use userseq_catalog::{
    CatalogState, CloseLease, CommitKey, DatasetId, LeaseId, LiveRows, NewBatch, NewSegment, OpenLease, SegmentId,
    Sequence,
};
use userseq_model::{EventBatch, HashRange, OffsetUpdate, Result};
use userseq_runtime::JobPriority;
use userseq_storage::{MergeInput, Origins, Slice, StorageError};

use super::AppendBatch;
use super::admission::Permit;
use super::committer::{Committer, PendingSegment, Reply};
use super::holders::replicate_segment;
use super::plan::WritePlan;
use crate::context::Context;
use crate::error::ClusterError;
use crate::slices::{FileKey, RangeSlice, SliceFiles, WriteFile, encode_file};
use crate::widening::SchemaPlan;

/// The fewest segments that one writer sorts and replicates at a time.
const MIN_CONCURRENT_SEGMENT_COUNT: usize = 4;

struct QueuedBatch {
    dataset_id: DatasetId,
    inputs: Vec<EventBatch>,
    event_count: usize,
    key: CommitKey,
    offsets: Option<OffsetUpdate>,
    rows: LiveRows,
    schema_plan: Option<SchemaPlan>,
    reply: Reply,
    permit: Permit,
}

/// The log writer of this node.
pub(super) struct Writer {
    queue: mpsc::UnboundedSender<QueuedBatch>,
}

impl Writer {
    pub fn start(context: &Arc<Context>, files: Arc<SliceFiles>, plan: Arc<Mutex<WritePlan>>) -> Self {
        let (queue, receiver) = mpsc::unbounded_channel();
        let grouper = Grouper {
            context: context.clone(),
            files,
            plan,
            queue: receiver,
            committer: Committer::start(context),
            write_slots: Arc::new(Semaphore::new(context.config.get_job_limit().max(MIN_CONCURRENT_SEGMENT_COUNT))),
            lease_id: None,
            // A quorum override can reissue a lease id, while holders still have the segments of its first use.
            next_number: context.environment().generate_random() >> 16,
        };
        context.environment().spawn(grouper.run());
        Self { queue }
    }

    /// Commits `batch` and returns its sequence. If the caller stops waiting, the batch is dropped unless its
    /// segment has been started; `permit` is held until either.
    pub async fn append(
        &self,
        batch: AppendBatch,
        schema_plan: Option<SchemaPlan>,
        permit: Permit,
    ) -> Result<Sequence> {
        let (event_count, AppendBatch { dataset_id, inputs, key, offsets, rows }) = (batch.count_events(), batch);
        let (reply, receiver) = oneshot::channel();
        // If the node has shut down, the batch and with it `reply` are dropped.
        let _ = self.queue.send(QueuedBatch {
            dataset_id,
            inputs,
            event_count,
            key,
            offsets,
            rows,
            schema_plan,
            reply,
            permit,
        });
        receiver.await.map_err(|_| ClusterError::Shutdown)?
    }
}

struct Grouper {
    context: Arc<Context>,
    files: Arc<SliceFiles>,
    plan: Arc<Mutex<WritePlan>>,
    queue: mpsc::UnboundedReceiver<QueuedBatch>,
    committer: Committer,
    write_slots: Arc<Semaphore>,
    lease_id: Option<LeaseId>,
    next_number: u64,
}

impl Grouper {
    async fn run(mut self) {
        let mut next_start = Instant::now();
        while let Some(batches) = self.receive_batches(next_start).await {
            next_start = Instant::now() + self.plan.lock().group_commit_interval;
            match self.get_lease().await {
                Ok(lease_id) => {
                    for group in group_batches(batches, self.context.settings().segment_event_count) {
                        self.start_segment(lease_id, group).await;
                    }
                }
                Err(error) => {
                    let queued_batches = std::iter::from_fn(|| self.queue.try_recv().ok());
                    for batch in batches.into_iter().chain(queued_batches) {
                        let _ = batch.reply.send(Err(error.clone()));
                    }
                }
            }
        }
    }

    /// Waits for a batch, then collects more until `deadline` has passed or they fill a segment.
    async fn receive_batches(&mut self, deadline: Instant) -> Option<Vec<QueuedBatch>> {
        let mut batches = vec![self.wait_for_batch().await?];
        let mut event_count = batches[0].event_count;
        while event_count < self.context.settings().segment_event_count {
            let batch = match self.queue.try_recv() {
                Ok(batch) => batch,
                Err(_) if Instant::now() >= deadline => break,
                Err(_) => match tokio::time::timeout_at(deadline, self.queue.recv()).await {
                    Ok(batch) => batch?,
                    Err(_) => break,
                },
            };
            event_count += batch.event_count;
            batches.push(batch);
        }
        Some(batches)
    }

    /// Waits for a batch. Segments that failed become garbage only when their lease commits a later one or closes, so
    /// an idle writer closes a lease whose last segment is not committed.
    async fn wait_for_batch(&mut self) -> Option<QueuedBatch> {
        let idle_timeout = 2 * self.context.config.catalog.proposal_timeout;
        loop {
            if let Ok(batch) = tokio::time::timeout(idle_timeout, self.queue.recv()).await {
                return batch;
            }
            let Some(lease_id) = self.lease_id.filter(|_| self.committer.is_idle()) else { continue };
            let last_number = self.context.catalog.get_state().leases.get(&lease_id).map(|lease| lease.last_number);
            if last_number.is_some_and(|number| number != self.next_number.checked_sub(1)) {
                // After a failure the next timeout tries again.
                let _ = self.context.catalog.propose(CloseLease { lease_id }).await;
            }
        }
    }

    /// Returns the writer's lease, opening another if the catalog has closed it.
    async fn get_lease(&mut self) -> Result<LeaseId> {
        let catalog = &self.context.catalog;
        if let Some(lease_id) = self.lease_id.filter(|lease_id| catalog.get_state().leases.contains_key(lease_id)) {
            return Ok(lease_id);
        }
        // One token per boot: an attempt that timed out but committed is found again instead of leaking its lease.
        let (owner, boot_id) = (catalog.node_id(), catalog.boot_id());
        Ok(*self.lease_id.insert(catalog.propose(OpenLease { owner, boot_id, token: boot_id.0 }).await?))
    }

    async fn start_segment(&mut self, lease_id: LeaseId, mut group: Vec<QueuedBatch>) {
        let slot = self.write_slots.clone().acquire_owned().await;
        group.retain(|batch| !batch.reply.is_closed());
        if group.is_empty() {
            return;
        }
        let (id, dataset_id) = (SegmentId { lease_id, number: self.next_number }, group[0].dataset_id);
        self.next_number += 1;
        let schema_plan = group[0].schema_plan.take();
        let (mut inputs, mut batches, mut replies, mut permits) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let wall_time = self.context.read_commit_time().await;
        let (state, mut rows) = (self.context.catalog.get_state(), SegmentRows::default());
        for batch in group {
            let latest_timestamp = EventBatch::find_latest_timestamp(&batch.inputs, wall_time);
            let new_batch = NewBatch::new(batch.dataset_id, batch.event_count as u64, batch.key)
                .with_rows_index(rows.add_batch(&state, dataset_id, batch.rows));
            batches.push(new_batch.with_offsets(batch.offsets).with_latest_timestamp(latest_timestamp));
            inputs.push(batch.inputs);
            replies.push(batch.reply);
            permits.push(batch.permit);
        }
        let (context, files) = (self.context.clone(), self.files.clone());
        let write = self.context.environment().spawn(async move {
            let _slot = slot;
            write_segment(&context, &files, id, inputs, batches, rows.entries).await
        });
        self.committer.push(PendingSegment { lease_id, dataset_id, schema_plan, write, replies, permits });
    }
}

/// Builds [`NewSegment::rows`].
#[derive(Default)]
struct SegmentRows {
    entries: Vec<LiveRows>,
    shared_indexes: Vec<usize>,
}

impl SegmentRows {
    /// Returns the index of an entry that has `rows`. Only rows that `state` already has share one, so a void batch adds no hour.
    fn add_batch(&mut self, state: &CatalogState, dataset_id: DatasetId, rows: LiveRows) -> usize {
        if state.has_live_rows(dataset_id, &rows) {
            if let Some(&index) = self.shared_indexes.iter().find(|&&index| self.entries[index].try_merge(&rows)) {
                return index;
            }
            self.shared_indexes.push(self.entries.len());
        }
        self.entries.push(rows);
        self.entries.len() - 1
    }
}

/// Distributes `batches` over segments, keeping the order of arrival within each dataset. A batch of `full_event_count`
/// events, or with a schema plan, gets a segment of its own.
fn group_batches(batches: Vec<QueuedBatch>, full_event_count: usize) -> Vec<Vec<QueuedBatch>> {
    let can_share = |batch: &QueuedBatch| batch.event_count < full_event_count && batch.schema_plan.is_none();
    let mut groups: Vec<Vec<QueuedBatch>> = Vec::new();
    for batch in batches {
        let last_group = groups.iter_mut().rfind(|group| group[0].dataset_id == batch.dataset_id);
        match last_group.filter(|group| can_share(&group[0]) && can_share(&batch)) {
            Some(group) => group.push(batch),
            None => groups.push(vec![batch]),
        }
    }
    groups
}

/// Encodes the inputs of each batch. Blocks.
fn encode_slice(inputs: Vec<Vec<EventBatch>>) -> Result<Slice, StorageError> {
    let has_batch_origins = inputs.len() == 1 || inputs.iter().all(|batch_inputs| batch_inputs.len() == 1);
    let batch_indexes =
        inputs.iter().zip(0..).flat_map(|(batch_inputs, index)| batch_inputs.iter().map(move |_| index));
    let origins = Origins::Mapped(batch_indexes.collect());
    let slice = Slice::from_batches(&Vec::from_iter(inputs.into_iter().flatten()))?;
    if has_batch_origins { Ok(slice) } else { Slice::merge(&[MergeInput::new(slice, origins)], &[HashRange::FULL]) }
}

async fn write_segment(
    context: &Arc<Context>,
    files: &Arc<SliceFiles>,
    id: SegmentId,
    inputs: Vec<Vec<EventBatch>>,
    batches: Vec<NewBatch>,
    rows: Vec<LiveRows>,
) -> Result<NewSegment> {
    let encode_segment = move || encode_slice(inputs).map(|slice| encode_file([&RangeSlice::from(slice)]));
    let content = context.environment().run_blocking_at(JobPriority::Feed, encode_segment).await?;
    let byte_count = content.len() as u64;
    let holders = replicate_segment(context, files, WriteFile { key: FileKey(id), content }).await?;
    Ok(NewSegment { number: id.number, holders, byte_count, batches, rows })
}
