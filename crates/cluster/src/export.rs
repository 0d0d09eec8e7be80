//! Reads every event of one snapshot, in ascending order of user hash.
//!
//! Invariant: the pages tile the hash space. A page is handed out only once it is complete, so a page that fails on
//! one replica is read again from another without repeating an event.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{Dataset, DatasetId, Sequence};
use userseq_model::{Error, ErrorCode, EventBatch, EventSelection, HashRange, Result, Schema};
use userseq_runtime::{NodeId, Request, Task, frame};
use userseq_storage::{Snapshot, StorageError};

use crate::context::Context;
use crate::download::{Download, FileServer, PinnedFileSet};
use crate::error::ClusterError;
use crate::pins::PinGuard;
use crate::replica::{Refusal, Replicas};
use crate::{Node, describe_losses};

/// Encodes the events of a prefix of `range`, one file per batch.
#[derive(Serialize, Deserialize)]
struct ReadPage {
    dataset_id: DatasetId,
    sequence: Sequence,
    range: HashRange,
    selection: Option<Arc<EventSelection>>,
}

impl Request for ReadPage {
    const SERVICE: &'static str = "export.read_page";
    /// The last hash of the page, and its batches.
    type Response = Result<(u64, PinnedFileSet)>;
}

/// The side of an export that runs on the replicas.
pub(crate) struct ExportService {
    pub context: Arc<Context>,
    pub replicas: Arc<Replicas>,
    pub file_server: Arc<FileServer>,
}

impl ExportService {
    pub fn register(self) {
        let service = Arc::new(self);
        service.context.register(&service, Self::read_page);
    }

    async fn read_page(self: Arc<Self>, request: ReadPage) -> Result<(u64, PinnedFileSet)> {
        let (ReadPage { dataset_id, sequence, range, selection }, settings) = (request, self.context.settings());
        let snapshots = self.replicas.get_snapshots(dataset_id, range, sequence, settings.rpc_timeout).await;
        let snapshots = snapshots.map_err(|refusal| {
            let code =
                if refusal == Refusal::Expired { ErrorCode::SnapshotExpired } else { ErrorCode::PartitionUnavailable };
            Error::new(code, format!("{} cannot read snapshot {sequence}: {refusal}", self.context.rpc.address()))
        })?;
        let (snapshot, range) = snapshots.into_iter().next().expect("a range is tiled by at least one part");
        let page_event_count = settings.export_page_event_count;
        let page = self
            .context
            .environment()
            .run_blocking(move || encode_page(snapshot, range, page_event_count, selection.as_deref()))
            .await;
        let (last_hash, files) = page.inspect_err(|_| self.replicas.report_corruption(dataset_id, range))?;
        Ok((last_hash, self.file_server.pin_files(files.into_iter().map(|file| Arc::new(file) as _).collect())))
    }
}

fn encode_page(
    mut snapshot: Snapshot,
    range: HashRange,
    page_event_count: u64,
    selection: Option<&EventSelection>,
) -> Result<(u64, Vec<Bytes>), StorageError> {
    let stored_event_count: u64 = snapshot.runs().iter().map(|view| view.run().event_count() as u64).sum();
    let pages = snapshot.hash_range().split(stored_event_count.div_ceil(page_event_count.max(1)) as usize);
    let page = pages.filter_map(|page| page.intersect(range)).next().expect("the pages tile the snapshot's range");
    if let Some(selection) = selection {
        snapshot = snapshot.select_events(page, selection.range(), selection.matcher())?;
    }
    let files = snapshot.read_batches(page).map(|batch| Ok(frame::encode(&batch?).into()));
    Ok((page.last, files.collect::<Result<_, StorageError>>()?))
}

/// One snapshot of a dataset that is being read.
pub struct Export {
    reader: Arc<PageReader>,
    /// Reads the next page while the caller consumes this one. `None` after the last page.
    next_page: Option<(u64, Task<Result<Page>>)>,
    encoded_batches: VecDeque<Vec<u8>>,
    _pin: Option<PinGuard>,
}

/// The last hash of a page, and its encoded batches.
type Page = (u64, VecDeque<Vec<u8>>);

impl Export {
    /// Starts to read the users in `range` of a snapshot that the caller keeps readable.
    pub(crate) fn start_unpinned(
        context: Arc<Context>,
        dataset: Arc<Dataset>,
        sequence: Sequence,
        range: HashRange,
        selection: Option<EventSelection>,
    ) -> Self {
        let reader = Arc::new(PageReader {
            context,
            dataset,
            sequence,
            last_hash: range.last,
            selection: selection.map(Arc::new),
        });
        let next_page = Some(reader.start_page(range.first));
        Self { reader, next_page, encoded_batches: VecDeque::new(), _pin: None }
    }

    /// The sequence of the snapshot.
    pub fn snapshot(&self) -> Sequence {
        self.reader.sequence
    }

    /// The schema that the events follow.
    pub fn schema(&self) -> &Schema {
        &self.reader.dataset.schema
    }

    /// Returns the warning for a dataset or table that has lost rows, or for an audience of a dataset that has.
    pub fn describe_losses(&self) -> Option<String> {
        let (state, Dataset { id, schema, .. }) = (self.reader.context.catalog.get_state(), &*self.reader.dataset);
        let source_id = if schema.properties.is_empty() { state.get_owner_id(*id) } else { *id };
        describe_losses(&state, *id).or_else(|| describe_losses(&state, source_id))
    }

    /// Waits until a batch is buffered or the last page is read.
    async fn fill_buffer(&mut self) -> Result<()> {
        while let (true, Some((first_hash, task))) = (self.encoded_batches.is_empty(), &mut self.next_page) {
            let page = task.await.unwrap_or_else(|_| Err(ClusterError::Shutdown.into()));
            let next_hash = page.as_ref().map_or(Some(*first_hash), |(last_hash, _)| last_hash.checked_add(1));
            self.next_page =
                next_hash.filter(|hash| *hash <= self.reader.last_hash).map(|hash| self.reader.start_page(hash));
            self.encoded_batches = page?.1;
        }
        Ok(())
    }

    /// Returns the next events, or `None` at the end. If no replica returns a page, the call can be repeated.
    pub async fn read_batch(&mut self) -> Result<Option<EventBatch>> {
        self.fill_buffer().await?;
        let Some(encoded_batch) = self.encoded_batches.pop_front() else { return Ok(None) };
        let dataset = self.reader.dataset.clone();
        let decode = move || {
            let batch: EventBatch = frame::decode(&encoded_batch).map_err(|error| error.to_string())?;
            // The replica may have merged the snapshot's events with later ones of wider types.
            batch.narrow_to_schema(&dataset.schema).ok_or_else(|| "a value exceeds its property's type".to_owned())
        };
        let batch = self.reader.context.environment().run_blocking(decode).await;
        batch
            .map(Some)
            .map_err(|error| Error::new(ErrorCode::Internal, format!("an exported batch is invalid: {error}")))
    }
}

struct PageReader {
    context: Arc<Context>,
    dataset: Arc<Dataset>,
    sequence: Sequence,
    last_hash: u64,
    selection: Option<Arc<EventSelection>>,
}

impl PageReader {
    fn start_page(self: &Arc<Self>, first_hash: u64) -> (u64, Task<Result<Page>>) {
        let reader = self.clone();
        let task = self.context.environment().spawn(async move { reader.read_page_with_retries(first_hash).await });
        (first_hash, task.abort_on_drop())
    }

    /// Outlasts a move or a restart of the page's replicas, which would otherwise waste a long export.
    async fn read_page_with_retries(&self, first_hash: u64) -> Result<Page> {
        let deadline = Instant::now() + self.context.settings().rpc_timeout;
        loop {
            match self.read_page(first_hash).await {
                Err(error) if error.code == ErrorCode::PartitionUnavailable && Instant::now() < deadline => {
                    self.context.sleep_before_retry().await;
                }
                result => return result,
            }
        }
    }

    async fn read_page(&self, first_hash: u64) -> Result<Page> {
        let state = self.context.catalog.get_state();
        let partition = &state.placement.find_partitions(HashRange::new(first_hash, first_hash))[0];
        let range = HashRange::new(first_hash, partition.range.last.min(self.last_hash));
        let own_id = Some(self.context.node_id()).filter(|own_id| partition.replicas.contains(own_id));
        let mut failure = Error::from(ClusterError::TooFewNodes("it has no replica".to_owned()));
        for node_id in own_id.into_iter().chain(self.context.order_peers(&state, partition.replicas.iter().copied())) {
            match self.read_page_from(node_id, range).await {
                Ok(page) => return Ok(page),
                Err(error) => failure = error,
            }
        }
        Err(failure.with_context(format!("hash range {range} cannot be exported")))
    }

    async fn read_page_from(&self, node_id: NodeId, range: HashRange) -> Result<Page> {
        let request =
            ReadPage { dataset_id: self.dataset.id, sequence: self.sequence, range, selection: self.selection.clone() };
        let (last_hash, file_set) =
            self.context.call(node_id, &request, self.context.settings().bulk_rpc_timeout).await?;
        let download = Download::new(&self.context, node_id, file_set);
        let mut encoded_batches = VecDeque::new();
        for file_index in 0..download.file_count() {
            encoded_batches.push_back(download.read_chunks(file_index).try_collect::<Vec<Bytes>>().await?.concat());
        }
        Ok((last_hash, encoded_batches))
    }
}

impl Node {
    /// Starts to read the snapshot `sequence`, or the newest, of a dataset.
    pub async fn export(&self, dataset_name: &str, sequence: Option<Sequence>) -> Result<Export> {
        self.export_selection(dataset_name, sequence, None).await
    }

    /// Like [`Self::export`], for the events in `selection`. The replicas retain the snapshot until the result is dropped.
    pub async fn export_selection(
        &self,
        dataset_name: &str,
        sequence: Option<Sequence>,
        selection: Option<EventSelection>,
    ) -> Result<Export> {
        let (dataset, sequence) = self.find_exported_snapshot(dataset_name, sequence).await?;
        let selection = validate_selection(selection, &dataset)?;
        let pin = PinGuard::acquire(self.context.clone(), dataset.id, sequence).await;
        Ok(Export {
            _pin: Some(pin),
            ..Export::start_unpinned(self.context.clone(), dataset, sequence, HashRange::FULL, selection)
        })
    }

    /// Starts to read the users in `range` of the snapshot `sequence`, which must be recent or pinned.
    pub async fn export_range(
        &self,
        dataset_name: &str,
        sequence: Sequence,
        range: HashRange,
        selection: Option<EventSelection>,
    ) -> Result<Export> {
        match self.find_exported_snapshot(dataset_name, Some(sequence)).await {
            // Only the replicas know whether it is pinned.
            Err(error) if error.code != ErrorCode::SnapshotExpired => return Err(error),
            _ => {}
        }
        let dataset = self.catalog().get_state().get_dataset(dataset_name)?.clone();
        dataset.check_snapshot(sequence)?;
        let selection = validate_selection(selection, &dataset)?;
        let mut export = Export::start_unpinned(self.context.clone(), dataset, sequence, range, selection);
        export.fill_buffer().await.map(|()| export)
    }

    /// Returns a dataset and its snapshot `sequence`, or its newest, for a reply that names that snapshot.
    pub(crate) async fn find_exported_snapshot(
        &self,
        dataset_name: &str,
        sequence: Option<Sequence>,
    ) -> Result<(Arc<Dataset>, Sequence)> {
        self.get_dataset(dataset_name).await?;
        let (dataset, snapshot) = self.coordinator.find_dataset_snapshot(dataset_name, sequence).await?;
        self.record_returned_snapshot();
        Ok((dataset, snapshot.sequence))
    }
}

/// Resolves the properties of `selection` in `dataset`, which may have replaced the one that the caller saw.
fn validate_selection(selection: Option<EventSelection>, dataset: &Dataset) -> Result<Option<EventSelection>> {
    let validate = |selection: EventSelection| {
        EventSelection::new(selection.range().clone(), Some(selection.matcher_json()), &dataset.schema)
    };
    selection.map(validate).transpose()
}
