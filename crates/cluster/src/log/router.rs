//! Chooses the writer of a live batch.
//!
//! Every writer adds segments for the catalog to record and holders for each replica to ask. So only the nodes of a few
//! replica groups write, more as the event rate grows, and the other nodes forward their batches to them.
//!
//! Invariant: a forwarded batch has an idempotency key. If the writer fails, the entry node can therefore write the
//! batch itself, and it still commits at most once.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, DatasetId, IdempotencyKey, Sequence};
use userseq_model::{ErrorCode, EventBatch, OffsetUpdate, Result};
use userseq_runtime::{NodeId, Request};

use super::admission::Admission;
use super::count_live_events;
use super::writer::Writer;
use crate::context::Context;
use crate::slices::SliceFiles;

/// Commits `inputs`, which follow the dataset's schema, as one batch.
#[derive(Serialize, Deserialize)]
pub(crate) struct AppendBatch {
    pub dataset_id: DatasetId,
    pub inputs: Vec<EventBatch>,
    pub key: Option<IdempotencyKey>,
    pub offsets: Option<OffsetUpdate>,
}

impl Request for AppendBatch {
    const SERVICE: &'static str = "log.append_batch";
    type Response = Result<Sequence>;
}

impl AppendBatch {
    pub fn count_events(&self) -> usize {
        self.inputs.iter().map(EventBatch::len).sum()
    }
}

/// The entry point of the log on one node.
pub(crate) struct Log {
    context: Arc<Context>,
    admission: Arc<Admission>,
    writer: Writer,
    /// The node to which this one forwards its batches, if any.
    remote_writer: Mutex<Option<NodeId>>,
}

impl Log {
    pub fn start(context: &Arc<Context>, files: Arc<SliceFiles>) -> Arc<Self> {
        let (admission, writer) = (Admission::start(context), Writer::start(context, files));
        let log = Arc::new(Self { context: context.clone(), admission, writer, remote_writer: Mutex::default() });
        context.register(&log, |log, batch: AppendBatch| async move {
            log.context.catalog.check_ready()?;
            let permit = log.admission.admit(batch.count_events())?;
            log.writer.append(batch, permit).await
        });
        context.environment().spawn(log.clone().track_writer());
        log
    }

    /// Commits `batch` and returns its sequence. After an error other than `overloaded` it may still commit.
    pub async fn append(&self, mut batch: AppendBatch) -> Result<Sequence> {
        let (settings, event_count) = (self.context.settings(), batch.count_events());
        let permit = self.admission.admit(event_count)?;
        // A batch that fills a segment gains nothing from a group commit.
        let remote_writer = self.remote_writer.lock().filter(|_| event_count < settings.segment_event_count);
        let Some(node_id) = remote_writer.filter(|node_id| !self.context.is_suspected(*node_id)) else {
            return self.writer.append(batch, permit).await;
        };
        batch.key.get_or_insert_with(|| self.context.generate_idempotency_key(batch.dataset_id));
        let remote_error = match self.context.call(node_id, &batch, 2 * settings.stand_in_delay).await {
            Ok(sequence) => return Ok(sequence),
            Err(error) => error,
        };
        // `overloaded` promises that nothing commits, so it is the answer only if both attempts gave it.
        let result = self.writer.append(batch, permit).await;
        result.map_err(|error| if error.code == ErrorCode::Overloaded { remote_error } else { error })
    }

    async fn track_writer(self: Arc<Self>) {
        loop {
            let change = self.context.watch_next_change();
            let remote_writer = self.choose_remote_writer(&self.context.catalog.get_state());
            *self.remote_writer.lock() = remote_writer;
            change.await;
        }
    }

    fn choose_remote_writer(&self, state: &CatalogState) -> Option<NodeId> {
        let epoch_start =
            state.epochs.get(&state.closed_sequence).map_or(state.closed_sequence, |epoch| epoch.previous_sequence);
        let event_count = count_live_events(state, epoch_start).sum::<u64>();
        let group_count = (event_count / self.context.settings().writer_group_event_count.max(1)) as usize + 1;
        // The first groups hold the catalog's voters.
        let groups = state.placement.list_base_groups().into_iter().rev().take(group_count);
        let writers = groups.flatten().copied().filter(|node_id| state.is_up(*node_id));
        let own_id = self.context.node_id();
        writers.min_by_key(|node_id| node_id.0 ^ own_id.0).filter(|node_id| *node_id != own_id)
    }
}
