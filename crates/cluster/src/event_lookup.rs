//! Fetches the events that have given keys, from one replica of each partition and from the log above the published
//! snapshot, without the queue of queries.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, DatasetId, Sequence};
use userseq_model::{Error, ErrorCode, EventBatch, EventKey, HashRange, Result};
use userseq_runtime::{NodeId, Request, frame};
use userseq_storage::Snapshot;

use crate::Node;
use crate::context::Context;
use crate::download::{Download, FileServer, PinnedFileSet};
use crate::error::ClusterError;
use crate::log::failover::{Failover, order_replicas};
use crate::log::{LiveStep, plan_unpublished_step};
use crate::replica::Replicas;

const MAX_REQUEST_KEY_COUNT: usize = 16 << 10;
const CONCURRENT_REQUEST_COUNT: usize = 16;
/// Limits the memory for keys that very many events share.
const MAX_RESPONSE_BYTES: usize = 256 << 20;

/// Encodes the events that have one of `keys`, one file per batch. The keys are sorted, and lie in `range`.
#[derive(Serialize, Deserialize)]
struct FindEvents {
    dataset_id: DatasetId,
    sequence: Sequence,
    range: HashRange,
    keys: Vec<EventKey>,
}

impl Request for FindEvents {
    const SERVICE: &'static str = "event_lookup.find_events";
    type Response = Result<Option<PinnedFileSet>>;
}

/// The side of a lookup that runs on the replicas.
pub(crate) struct EventLookupService {
    pub context: Arc<Context>,
    pub replicas: Arc<Replicas>,
    pub file_server: Arc<FileServer>,
}

impl EventLookupService {
    pub fn register(self) {
        crate::rounded_ranges::register_service(&self.context, &self.replicas);
        let service = Arc::new(self);
        service.context.register(&service, Self::find_events);
    }

    async fn find_events(self: Arc<Self>, request: FindEvents) -> Result<Option<PinnedFileSet>> {
        let FindEvents { dataset_id, sequence, range, keys } = request;
        let snapshots = self.replicas.get_snapshots(dataset_id, range, sequence, self.context.settings().rpc_timeout);
        let snapshots = snapshots.await.map_err(|refusal| {
            let message = format!("{} cannot read snapshot {sequence}: {refusal}", self.context.rpc.address());
            Error::new(ErrorCode::PartitionUnavailable, message)
        })?;
        let encode_events = move || -> Result<Vec<Bytes>> {
            let (mut files, mut byte_count) = (Vec::new(), 0);
            for (snapshot, range) in snapshots {
                let selection = snapshot.select_keys(&keys)?;
                for batch in selection.read_batches(range).take_while(|_| !selection.runs().is_empty()) {
                    files.push(Bytes::from(frame::encode(&batch?)));
                    byte_count += files[files.len() - 1].len();
                    if byte_count > MAX_RESPONSE_BYTES {
                        let message = format!(
                            "the stored events with the same user_id and timestamp exceed {MAX_RESPONSE_BYTES} bytes, \
                             so they cannot be checked for duplicates; give each event an event_id"
                        );
                        return Err(Error::new(ErrorCode::TooLarge, message));
                    }
                }
            }
            Ok(files)
        };
        let files = self.context.environment().run_blocking(encode_events).await?;
        let files = Vec::from_iter(files.into_iter().map(|file| Arc::new(file) as _));
        Ok((!files.is_empty()).then(|| self.file_server.pin_files(files)))
    }
}

impl Node {
    /// Returns the events that have one of `keys`, which must be sorted and distinct, of all commits that were
    /// acknowledged before the call. An event that was sent twice may be returned twice.
    pub async fn find_events(&self, dataset_id: DatasetId, keys: &[EventKey]) -> Result<Vec<EventBatch>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let (catalog, mut step) = (&self.context.catalog, None);
        let last_sequence = catalog.read_linearizable().await?.last_sequence;
        let publication = catalog.wait_until(|state| {
            step = plan_unpublished_step(state, dataset_id, last_sequence);
            step.is_some()
        });
        let state = tokio::time::timeout(self.context.settings().rpc_timeout, publication).await.ok();
        let (state, step) = state.zip(step).ok_or(ClusterError::ReplicaBehind(last_sequence))?;
        let (mut batches, unpublished_batches) = futures::try_join!(
            self.find_published_events(&state, dataset_id, keys),
            self.find_unpublished_events(&state, dataset_id, &step, keys)
        )?;
        batches.extend(unpublished_batches);
        Ok(batches)
    }

    async fn find_unpublished_events(
        &self,
        state: &CatalogState,
        dataset_id: DatasetId,
        step: &LiveStep,
        keys: &[EventKey],
    ) -> Result<Vec<EventBatch>> {
        if step.segments.is_empty() {
            return Ok(Vec::new());
        }
        let range = HashRange::new(keys[0].user_hash, keys[keys.len() - 1].user_hash);
        let inputs = self.replicas.log_reader.read_step_once(step, range).await?;
        let (dataset, keys) = (state.get_dataset_by_id(dataset_id)?.clone(), keys.to_vec());
        let select_events = move || {
            let selection = Snapshot::from_live_inputs(&dataset.schema, &inputs)?.select_keys(&keys)?;
            selection.read_batches(range).take_while(|_| !selection.runs().is_empty()).collect::<Result<_, _>>()
        };
        Ok(self.context.environment().run_blocking(select_events).await?)
    }

    async fn find_published_events(
        &self,
        state: &CatalogState,
        dataset_id: DatasetId,
        keys: &[EventKey],
    ) -> Result<Vec<EventBatch>> {
        let sequence = state.published.sequence;
        if !state.get_dataset_by_id(dataset_id).is_ok_and(|dataset| dataset.created_sequence <= sequence) {
            return Ok(Vec::new());
        }
        let mut lookups = Vec::new();
        for partition in state.placement.find_partitions(HashRange::FULL) {
            for keys in EventKey::find_range(keys, partition.range).chunks(MAX_REQUEST_KEY_COUNT) {
                let range = HashRange::new(keys[0].user_hash, keys[keys.len() - 1].user_hash);
                let request = FindEvents { dataset_id, sequence, range, keys: keys.to_vec() };
                lookups.push(request_events(&self.context, state, partition.replicas.to_vec(), request));
            }
        }
        stream::iter(lookups).buffered(CONCURRENT_REQUEST_COUNT).try_concat().await
    }
}

/// Sends `request` to `replicas`, until one answers.
async fn request_events(
    context: &Arc<Context>,
    state: &CatalogState,
    replicas: Vec<NodeId>,
    request: FindEvents,
) -> Result<Vec<EventBatch>> {
    let (failover, node_ids) = (Failover::default(), order_replicas(context, state, &replicas));
    let read = |node_id| request_events_from(context, node_id, &request);
    let failure = match failover.read_from_any(context, node_ids, read).await {
        Err(error) if error.code != ErrorCode::TooLarge => error,
        outcome => return outcome,
    };
    let message = format!("hash range {} cannot be checked for duplicates: {}", request.range, failure.message);
    Err(Error::new(ErrorCode::PartitionUnavailable, message))
}

async fn request_events_from(context: &Arc<Context>, node_id: NodeId, request: &FindEvents) -> Result<Vec<EventBatch>> {
    let Some(file_set) = context.call(node_id, request, context.settings().bulk_rpc_timeout).await? else {
        return Ok(Vec::new());
    };
    let (download, mut batches) = (Download::new(context, node_id, file_set), Vec::new());
    for file_index in 0..download.file_count() {
        let bytes = download.read_chunks(file_index).try_collect::<Vec<Bytes>>().await?.concat();
        let batch =
            context.environment().run_blocking(move || frame::decode(&bytes).map_err(|error| error.to_string()));
        batches.push(batch.await.map_err(|error| Error::new(ErrorCode::Internal, format!("invalid batch: {error}")))?);
    }
    Ok(batches)
}
