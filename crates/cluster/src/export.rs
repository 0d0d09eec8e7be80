//! Reads every event of one snapshot, in ascending order of user hash.
//!
//! Invariant: each page ends at the position where the next begins, which is valid for every replica. A page is handed
//! out only once it is complete, so a page that fails on one replica is read again from another without repeating an
//! event.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;
use userseq_catalog::{Dataset, DatasetId, Sequence};
use userseq_model::{Error, ErrorCode, EventBatch, EventSelection, HashRange, Result, Schema, Tile, TileChecksums};
use userseq_runtime::{JobPriority, NodeId, Request, Task, frame};
use userseq_storage::{PageLimits, ReadPosition, Snapshot, StorageError};

use crate::context::Context;
use crate::download::{Download, FileServer, PinnedFileSet};
use crate::error::ClusterError;
use crate::log::failover::{Failover, order_replicas};
use crate::pins::PinGuard;
use crate::replica::{Refusal, Replicas};
use crate::{Node, describe_losses};

/// What an export returns of the selected events.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum ExportContent {
    /// All of them.
    #[default]
    Events,
    /// Those of some tiles.
    Tiles(Arc<BTreeSet<Tile>>),
    /// Only the checksums of their tiles, for [`Export::read_checksums`].
    Checksums,
}

/// Encodes the first events from `start` to the user `last_hash`, one file per batch.
#[derive(Serialize, Deserialize)]
struct ReadPage {
    dataset_id: DatasetId,
    sequence: Sequence,
    /// The history that `sequence` belongs to.
    override_id: u64,
    start: ReadPosition,
    last_hash: u64,
    selection: Option<Arc<EventSelection>>,
    content: ExportContent,
    limits: PageLimits,
}

impl Request for ReadPage {
    const SERVICE: &'static str = "export.read_page";
    /// The position of the next page, if any hash is left, and the batches.
    type Response = Result<(Option<ReadPosition>, PinnedFileSet)>;
}

/// The side of an export that runs on the replicas.
pub(crate) struct ExportService {
    pub context: Arc<Context>,
    pub replicas: Arc<Replicas>,
    pub file_server: Arc<FileServer>,
}

impl ExportService {
    pub fn register(self) {
        let Self { context, replicas, file_server } = self;
        let permits = Arc::new(Semaphore::new(context.config.get_export_job_limit()));
        let server = Arc::new(PageServer { context, replicas, file_server, permits });
        server.context.register(&server, PageServer::read_page);
    }
}

struct PageServer {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    file_server: Arc<FileServer>,
    /// Bounds the pages that are encoded at a time.
    permits: Arc<Semaphore>,
}

impl PageServer {
    async fn read_page(self: Arc<Self>, request: ReadPage) -> Result<(Option<ReadPosition>, PinnedFileSet)> {
        let ReadPage { dataset_id, sequence, override_id, start, last_hash, selection, content, mut limits } = request;
        let (range, settings) = (HashRange::new(start.get_hash(), last_hash), self.context.settings());
        let check_history = || self.context.catalog.get_state().check_override_id(override_id);
        check_history()?;
        let snapshots = self.replicas.get_snapshots(dataset_id, range, sequence, settings.rpc_timeout).await;
        check_history()?;
        let snapshots = snapshots.map_err(|refusal| {
            let code =
                if refusal == Refusal::Expired { ErrorCode::SnapshotExpired } else { ErrorCode::PartitionUnavailable };
            Error::new(code, format!("{} cannot read snapshot {sequence}: {refusal}", self.context.rpc.address()))
        })?;
        let (snapshot, range) = snapshots.into_iter().next().expect("a range is tiled by at least one part");
        limits.byte_count = limits.byte_count.min(self.context.config.get_export_page_bytes());
        let permit = self.permits.clone().acquire_owned().await;
        let encode = move || {
            let _permit = permit;
            encode_page(snapshot, &start, range.last, limits, (selection.as_deref(), &content))
        };
        let page = self.context.environment().run_blocking_at(JobPriority::Bulk, encode).await;
        let (next_position, files) = page.inspect_err(|_| self.replicas.report_corruption(dataset_id, range))?;
        Ok((next_position, self.file_server.pin_files(files.into_iter().map(|file| Arc::new(file) as _).collect())))
    }
}

fn encode_page(
    mut snapshot: Snapshot,
    start: &ReadPosition,
    last_hash: u64,
    limits: PageLimits,
    (selection, content): (Option<&EventSelection>, &ExportContent),
) -> Result<(Option<ReadPosition>, Vec<Bytes>), StorageError> {
    let range = snapshot.estimate_page_range(start, last_hash, limits);
    if let Some(selection) = selection {
        snapshot = snapshot.select_events(range, selection.range(), selection.matcher())?;
    }
    if let ExportContent::Tiles(tiles) = content {
        snapshot = snapshot.select_tiles(range, tiles)?;
    }
    let (batches, next_position) = snapshot.read_page(start, range.last, limits)?;
    if let ExportContent::Checksums = content {
        let mut checksums = TileChecksums::default();
        batches.for_each(|batch| checksums.add_batch(&batch));
        return Ok((next_position, vec![frame::encode(&checksums).into()]));
    }
    Ok((next_position, batches.map(|batch| frame::encode(&batch).into()).collect()))
}

/// One snapshot of a dataset that is being read.
pub struct Export {
    reader: Arc<PageReader>,
    /// Reads the next page while the caller consumes this one. `None` after the last page.
    next_page: Option<(ReadPosition, Task<Result<Page>>)>,
    encoded_batches: VecDeque<Vec<u8>>,
    _pin: Option<PinGuard>,
}

/// The position of the next page, and the encoded batches.
type Page = (Option<ReadPosition>, VecDeque<Vec<u8>>);

impl Export {
    /// Starts to read the users in `range` of a snapshot that the caller keeps readable.
    pub(crate) fn start_unpinned(
        context: Arc<Context>,
        dataset: Arc<Dataset>,
        sequence: Sequence,
        range: HashRange,
        (selection, content): (Option<EventSelection>, ExportContent),
    ) -> Self {
        let reader = Arc::new(PageReader {
            override_id: context.catalog.get_state().get_override_id(),
            context,
            dataset,
            sequence,
            last_hash: range.last,
            selection: selection.map(Arc::new),
            content,
            failover: Failover::default(),
        });
        let next_page = Some(reader.start_page(ReadPosition::from_hash(range.first)));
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
        while let (true, Some((start, task))) = (self.encoded_batches.is_empty(), &mut self.next_page) {
            let page = task.await.unwrap_or_else(|_| Err(ClusterError::Shutdown.into()));
            let next_start = page.as_ref().map_or_else(|_| Some(start.clone()), |(next_start, _)| next_start.clone());
            let next_start = next_start.filter(|start| start.get_hash() <= self.reader.last_hash);
            self.next_page = next_start.map(|start| self.reader.start_page(start));
            self.encoded_batches = page?.1;
        }
        Ok(())
    }

    /// Reads a whole export of [`ExportContent::Checksums`].
    pub async fn read_checksums(mut self) -> Result<TileChecksums> {
        let mut checksums = TileChecksums::default();
        loop {
            self.fill_buffer().await?;
            let Some(page) = self.encoded_batches.pop_front() else { return Ok(checksums) };
            let create_error =
                |error| Error::new(ErrorCode::Internal, format!("a page of checksums is invalid: {error}"));
            checksums.merge(frame::decode(&page).map_err(create_error)?);
        }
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
        let batch = self.reader.context.environment().run_blocking_at(JobPriority::Bulk, decode).await;
        batch
            .map(Some)
            .map_err(|error| Error::new(ErrorCode::Internal, format!("an exported batch is invalid: {error}")))
    }
}

struct PageReader {
    context: Arc<Context>,
    dataset: Arc<Dataset>,
    sequence: Sequence,
    override_id: u64,
    last_hash: u64,
    selection: Option<Arc<EventSelection>>,
    content: ExportContent,
    failover: Failover,
}

impl PageReader {
    fn start_page(self: &Arc<Self>, start: ReadPosition) -> (ReadPosition, Task<Result<Page>>) {
        let (reader, task_start) = (self.clone(), start.clone());
        let task = self.context.environment().spawn(async move { reader.read_page_with_retries(&task_start).await });
        (start, task.abort_on_drop())
    }

    /// Outlasts a move or a restart of the page's replicas, which would otherwise waste a long export.
    async fn read_page_with_retries(&self, start: &ReadPosition) -> Result<Page> {
        let deadline = Instant::now() + self.context.settings().rpc_timeout;
        loop {
            match self.read_page(start).await {
                Err(error) if error.code == ErrorCode::PartitionUnavailable && Instant::now() < deadline => {
                    self.context.sleep_before_retry().await;
                }
                result => return result,
            }
        }
    }

    async fn read_page(&self, start: &ReadPosition) -> Result<Page> {
        let (state, first_hash) = (self.context.catalog.get_state(), start.get_hash());
        let partition = &state.placement.find_partitions(HashRange::new(first_hash, first_hash))[0];
        let range = HashRange::new(first_hash, partition.range.last.min(self.last_hash));
        let node_ids = order_replicas(&self.context, &state, &partition.replicas);
        let read = |node_id| self.read_page_from(node_id, start.clone(), range.last);
        let page = self.failover.read_from_any(&self.context, node_ids, read).await;
        page.map_err(|error| error.with_context(format!("hash range {range} cannot be exported")))
    }

    async fn read_page_from(&self, node_id: NodeId, start: ReadPosition, last_hash: u64) -> Result<Page> {
        let limits = PageLimits {
            row_count: self.context.settings().export_page_event_count as usize,
            byte_count: self.context.config.get_export_page_bytes(),
            property_count: self.dataset.schema.properties.len(),
        };
        let (dataset_id, sequence, selection) = (self.dataset.id, self.sequence, self.selection.clone());
        let (override_id, content) = (self.override_id, self.content.clone());
        let request = ReadPage { dataset_id, sequence, override_id, start, last_hash, selection, content, limits };
        let (next_position, file_set) =
            self.context.call(node_id, &request, self.context.settings().bulk_rpc_timeout).await?;
        let download = Download::new(&self.context, node_id, file_set);
        let mut encoded_batches = VecDeque::new();
        for file_index in 0..download.file_count() {
            encoded_batches.push_back(download.read_chunks(file_index).try_collect::<Vec<Bytes>>().await?.concat());
        }
        Ok((next_position, encoded_batches))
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
        let (dataset, sequence) = match self.find_exported_snapshot(dataset_name, sequence).await {
            Err(error) if error.code == ErrorCode::SnapshotExpired => {
                let state = self.catalog().get_state();
                let dataset = state.get_dataset(dataset_name)?.clone();
                let pin = state.iter_pins(state.get_owner_id(dataset.id)).find(|(_, pinned)| Some(*pinned) == sequence);
                (dataset, pin.ok_or(error)?.1)
            }
            outcome => outcome?,
        };
        let selection = validate_selection(selection, &dataset)?;
        let is_table = self.catalog().get_state().get_owner_id(dataset.id) != dataset.id;
        let pin = PinGuard::acquire(self.context.clone(), dataset.id, sequence, is_table).await;
        Ok(Export {
            _pin: Some(pin),
            ..Export::start_unpinned(
                self.context.clone(),
                dataset,
                sequence,
                HashRange::FULL,
                (selection, ExportContent::Events),
            )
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
        self.export_content(dataset_name, sequence, range, (selection, ExportContent::Events)).await
    }

    /// Like [`Self::export_range`], for any `content`.
    pub async fn export_content(
        &self,
        dataset_name: &str,
        sequence: Sequence,
        range: HashRange,
        (selection, content): (Option<EventSelection>, ExportContent),
    ) -> Result<Export> {
        match self.find_exported_snapshot(dataset_name, Some(sequence)).await {
            // Only the replicas know whether it is pinned.
            Err(error) if error.code != ErrorCode::SnapshotExpired => return Err(error),
            _ => {}
        }
        let dataset = self.catalog().get_state().get_dataset(dataset_name)?.clone();
        dataset.check_snapshot(sequence)?;
        let selection = validate_selection(selection, &dataset)?;
        let mut export = Export::start_unpinned(self.context.clone(), dataset, sequence, range, (selection, content));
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
    selection.map(|selection| selection.resolve_properties(&dataset.schema)).transpose()
}
