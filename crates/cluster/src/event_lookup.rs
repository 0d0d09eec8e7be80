//! Fetches the events that match a [`ReloadFilter`], from one replica of each partition and from the log above the published
//! snapshot, without the queue of queries.
//!
//! A lookup first runs within limits that are proportional to its keys, whose request the caller has reserved memory for. If
//! it exceeds them, it is *large*, and starts again with a permit of the requesting node and of each replica that answers.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use userseq_catalog::{CatalogState, DatasetId, Sequence};
use userseq_formats::ReloadFilter;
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
/// The limits of a lookup that is not large, for each of its keys and for `EXTRA_KEY_COUNT` more.
const ROWS_PER_KEY: usize = 4;
const BYTES_PER_KEY: usize = 2 << 10;
const EXTRA_KEY_COUNT: usize = 256;

/// The result of [`Node::find_events`].
#[derive(Debug, Default)]
pub struct FoundEvents {
    batches: Vec<EventBatch>,
    _permit: Option<OwnedSemaphorePermit>,
}

impl FoundEvents {
    /// Returns the events.
    pub fn batches(&self) -> &[EventBatch] {
        &self.batches
    }
}

/// Encodes the events that match `filter`, one file per batch. Its keys lie in `range`.
#[derive(Serialize, Deserialize)]
struct FindEvents {
    dataset_id: DatasetId,
    sequence: Sequence,
    range: HashRange,
    filter: ReloadFilter,
    is_large: bool,
}

impl Request for FindEvents {
    const SERVICE: &'static str = "event_lookup.find_events";
    type Response = Result<Option<PinnedFileSet>>;
}

/// One file of a response.
struct EncodedBatch {
    bytes: Vec<u8>,
    /// Its channel closes once all files of the response are dropped.
    _sender: mpsc::Sender<()>,
}

impl AsRef<[u8]> for EncodedBatch {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The side of a lookup that runs on the replicas.
pub(crate) struct EventLookupService {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    file_server: Arc<FileServer>,
    large_lookup_permits: Arc<Semaphore>,
}

impl EventLookupService {
    pub fn register(context: &Arc<Context>, replicas: Arc<Replicas>, file_server: Arc<FileServer>) {
        crate::rounded_ranges::register_service(context, &replicas);
        let large_lookup_permits = Arc::new(Semaphore::new(context.config.get_large_lookup_limit()));
        let service = Arc::new(Self { context: context.clone(), replicas, file_server, large_lookup_permits });
        context.register(&service, Self::find_events);
    }

    async fn find_events(self: Arc<Self>, request: FindEvents) -> Result<Option<PinnedFileSet>> {
        let FindEvents { dataset_id, sequence, range, filter, is_large } = request;
        let snapshots = self.replicas.get_snapshots(dataset_id, range, sequence, self.context.settings().rpc_timeout);
        let snapshots = snapshots.await.map_err(|refusal| {
            let message = format!("{} cannot read snapshot {sequence}: {refusal}", self.context.rpc.address());
            Error::new(ErrorCode::PartitionUnavailable, message)
        })?;
        let permit = if is_large { self.large_lookup_permits.clone().acquire_owned().await.ok() } else { None };
        let max_byte_count = get_lookup_limit(&filter.list_keys(), is_large, BYTES_PER_KEY).min(MAX_RESPONSE_BYTES);
        let (sender, mut receiver) = mpsc::channel(1);
        let encode_events = move || -> Result<_> {
            let (mut files, mut byte_count) = (Vec::new(), 0);
            for (snapshot, range) in snapshots {
                for batch in read_events(&snapshot, range, &filter, is_large)? {
                    let bytes = frame::encode(&batch?);
                    byte_count += bytes.len();
                    if byte_count > max_byte_count {
                        return Err(create_size_error(max_byte_count, "bytes"));
                    }
                    files.push(Bytes::from_owner(EncodedBatch { bytes, _sender: sender.clone() }));
                }
            }
            Ok((files, permit))
        };
        let (files, permit) = self.context.environment().run_blocking(encode_events).await?;
        if let Some(permit) = permit {
            let timeout = self.context.settings().rpc_timeout;
            self.context.environment().spawn(async move {
                // A requester that has crashed releases no files, and must not block other lookups until they expire.
                let _ = tokio::time::timeout(timeout, receiver.recv()).await;
                drop(permit);
            });
        }
        let files = Vec::from_iter(files.into_iter().map(|file| Arc::new(file) as _));
        Ok((!files.is_empty()).then(|| self.file_server.pin_files(files)))
    }
}

fn get_lookup_limit(keys: &[EventKey], is_large: bool, limit_per_key: usize) -> usize {
    if is_large { usize::MAX } else { (keys.len() + EXTRA_KEY_COUNT) * limit_per_key }
}

fn create_size_error(limit: usize, unit: &str) -> Error {
    let message = format!(
        "the stored events with the same user_id and timestamp exceed {limit} {unit}, so they cannot be checked for \
         duplicates; give each event an event_id"
    );
    Error::new(ErrorCode::TooLarge, message)
}

/// Reads the events of `snapshot` in `range` that match `filter`. Blocks.
fn read_events<'a>(
    snapshot: &Snapshot,
    range: HashRange,
    filter: &'a ReloadFilter,
    is_large: bool,
) -> Result<impl Iterator<Item = Result<EventBatch>> + use<'a>> {
    let keys = &filter.list_keys();
    let max_row_count = get_lookup_limit(keys, is_large, ROWS_PER_KEY);
    let selection =
        snapshot.select_keys(keys, max_row_count)?.ok_or_else(|| create_size_error(max_row_count, "rows"))?;
    let batches = selection.read_batches(range).take_while(move |_| !selection.runs().is_empty());
    Ok(batches.filter_map(|batch| batch.map(|batch| filter.select_rows(batch)).map_err(Error::from).transpose()))
}

impl Node {
    /// Returns the events that match `filter`, of all commits that were
    /// acknowledged before the call. An event that was sent twice may be returned twice. Other large lookups may wait until
    /// the result is dropped.
    pub async fn find_events(&self, dataset_id: DatasetId, filter: &ReloadFilter) -> Result<FoundEvents> {
        if filter.find_hash_range().is_none() {
            return Ok(FoundEvents::default());
        }
        // Both attempts read through this commit, so the second does not wait for a snapshot while it holds a permit.
        let last_sequence = self.context.catalog.read_linearizable().await?.last_sequence;
        match self.fetch_events(dataset_id, last_sequence, filter, false).await {
            Err(error) if error.code == ErrorCode::TooLarge => {}
            outcome => return Ok(FoundEvents { batches: outcome?, _permit: None }),
        }
        let timeout = self.context.settings().bulk_rpc_timeout / 4;
        let Ok(permit) = tokio::time::timeout(timeout, self.large_lookup_permits.clone().acquire_owned()).await else {
            let message = format!("other writes have used this node's memory for duplicate checks for {timeout:?}");
            return Err(Error::new(ErrorCode::Overloaded, message));
        };
        Ok(FoundEvents {
            batches: self.fetch_events(dataset_id, last_sequence, filter, true).await?,
            _permit: permit.ok(),
        })
    }

    async fn fetch_events(
        &self,
        dataset_id: DatasetId,
        last_sequence: Sequence,
        filter: &ReloadFilter,
        is_large: bool,
    ) -> Result<Vec<EventBatch>> {
        let (catalog, mut step) = (&self.context.catalog, None);
        let publication = catalog.wait_until(|state| {
            step = plan_unpublished_step(state, dataset_id, last_sequence);
            step.is_some()
        });
        let state = tokio::time::timeout(self.context.settings().rpc_timeout, publication).await.ok();
        let (state, step) = state.zip(step).ok_or(ClusterError::ReplicaBehind(last_sequence))?;
        let (mut batches, unpublished_batches) = futures::try_join!(
            self.find_published_events(&state, dataset_id, filter, is_large),
            self.find_unpublished_events(&state, dataset_id, &step, filter, is_large)
        )?;
        batches.extend(unpublished_batches);
        Ok(batches)
    }

    async fn find_unpublished_events(
        &self,
        state: &CatalogState,
        dataset_id: DatasetId,
        step: &LiveStep,
        filter: &ReloadFilter,
        is_large: bool,
    ) -> Result<Vec<EventBatch>> {
        let Some(range) = filter.find_hash_range().filter(|_| !step.segments.is_empty()) else { return Ok(Vec::new()) };
        let inputs = self.replicas.log_reader.read_step_once(step, range).await?;
        let (dataset, filter) = (state.get_dataset_by_id(dataset_id)?.clone(), filter.clone());
        let select_events = move || {
            read_events(&Snapshot::from_live_inputs(&dataset.schema, &inputs)?, range, &filter, is_large)?.collect()
        };
        self.context.environment().run_blocking(select_events).await
    }

    async fn find_published_events(
        &self,
        state: &CatalogState,
        dataset_id: DatasetId,
        filter: &ReloadFilter,
        is_large: bool,
    ) -> Result<Vec<EventBatch>> {
        let sequence = state.published.sequence;
        if !state.get_dataset_by_id(dataset_id).is_ok_and(|dataset| dataset.created_sequence <= sequence) {
            return Ok(Vec::new());
        }
        let mut lookups = Vec::new();
        for partition in state.placement.find_partitions(HashRange::FULL) {
            for filter in filter.split_range(partition.range, MAX_REQUEST_KEY_COUNT) {
                let Some(range) = filter.find_hash_range() else { continue };
                let request = FindEvents { dataset_id, sequence, range, filter, is_large };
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
