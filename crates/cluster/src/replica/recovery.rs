//! Gives a replica a store when it has none: as the target of a move, after an old, empty or damaged disk, or after a
//! quorum override. It prefers a snapshot of a stale store, then a replay of the whole log, then a copy.
//!
//! Replicas merge differently, so their files are not interchangeable. A copy takes the whole range from one pinned
//! manifest of one peer, verifies it and installs it atomically. Meanwhile the replica holds the log floor; if the
//! floor passes the copy regardless, the follower notices and the recovery starts over.

mod unassigned;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;
use userseq_catalog::{CatalogState, DatasetId, HistoryId, LoadId, LoadStatus, Sequence};
use userseq_model::{Error, HashRange, Result};
use userseq_runtime::{JobPriority, NodeId, Request};
use userseq_storage::Installer;

use super::Replicas;
use super::deficits::DeficitReporter;
use super::directories::{Directories, open_store};
use super::stale::{ResumePoint, find_resume_point, restore_schema};
use super::state::{OpenStore, Preparation, Replica, ReplicaKey};
use crate::context::{Context, wait_for};
use crate::download::{Download, FileServer, PinnedFileSet, Throttle};
use crate::error::ClusterError;
use crate::load::FetchError;
use crate::space::Reservation;

/// The number of stores that one node copies at a time.
const CONCURRENT_COPY_COUNT: usize = 4;
/// The search for unassigned stores calls every node, so it follows only one in this many failed attempts.
const ATTEMPTS_PER_SEARCH: u32 = 4;
/// A copy waits this long for disk space after the last progress of other copies, whose stale stores are then removed.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each attempt makes a peer flush its store, so attempts are rarer during a shortage.
const SHORTAGE_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Pins the files of a store that covers `range`, has `history_id` and has applied `min_sequence`.
#[derive(Serialize, Deserialize)]
pub(super) struct BeginCopy {
    dataset_id: DatasetId,
    range: HashRange,
    history_id: HistoryId,
    min_sequence: Sequence,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PinnedStore {
    sequence: Sequence,
    manifest: Bytes,
    file_names: Vec<String>,
    file_set: PinnedFileSet,
}

impl Request for BeginCopy {
    const SERVICE: &'static str = "replica.begin_copy";
    type Response = Result<PinnedStore>;
}

/// Copies stores from peers, and serves their copies.
pub(super) struct Recovery {
    context: Arc<Context>,
    replicas: Arc<Replicas>,
    directories: Arc<Directories>,
    reporter: Arc<DeficitReporter>,
    file_server: Arc<FileServer>,
    throttle: Arc<Throttle>,
    copies: CopyQueue,
    /// When a copy first lacked disk space since any copy last advanced.
    shortage_start_time: Mutex<Option<Instant>>,
}

impl Recovery {
    pub fn start(
        replicas: &Arc<Replicas>,
        directories: Arc<Directories>,
        reporter: Arc<DeficitReporter>,
        file_server: Arc<FileServer>,
        throttle: Arc<Throttle>,
    ) -> Arc<Self> {
        let context = &replicas.context;
        let recovery = Arc::new(Self {
            context: context.clone(),
            replicas: replicas.clone(),
            directories,
            reporter,
            file_server,
            throttle,
            copies: CopyQueue::default(),
            shortage_start_time: Mutex::default(),
        });
        context.register(&recovery, Self::serve_copy);
        recovery.register_unassigned_services();
        recovery
    }

    /// Retries until `replica` has a store. Returns `None` if the node is out of service.
    pub async fn recover(&self, replica: &Replica) -> Option<Arc<OpenStore>> {
        for attempt in 1_u32.. {
            self.context.check_in_service().ok()?;
            match self.obtain_store(replica).await {
                Ok(store) => {
                    replica.set_store(store.clone());
                    self.replicas.notify_change();
                    return Some(store);
                }
                Err(error) if attempt.is_power_of_two() => tracing::warn!("{} is not recovered: {error}", replica.key),
                Err(_) => {}
            }
            let state = self.context.catalog.get_state();
            let is_override_pending = state.get_last_override().is_some_and(|last| state.log_floor < last.sequence);
            // A replica that is down may return with more than an unassigned store has.
            let partition = &state.placement.find_partitions(replica.key.range)[0];
            let are_replicas_up = state.count_live_replicas(partition) == partition.replicas.len();
            drop(state);
            if (is_override_pending || are_replicas_up)
                && attempt % ATTEMPTS_PER_SEARCH == 0
                && let Err(error) = self.collect_unassigned_stores(replica).await
            {
                tracing::warn!("the unassigned stores of {} are not copied: {error}", replica.key);
            }
            if self.shortage_start_time.lock().is_some() {
                tokio::time::sleep(SHORTAGE_RETRY_DELAY).await;
            }
            self.context.sleep_before_retry().await;
        }
        None
    }

    async fn obtain_store(&self, replica: &Replica) -> Result<Arc<OpenStore>> {
        let (key, state) = (replica.key, self.context.catalog.get_state());
        let (history_id, (_, stale_stores)) = (replica.get_history_id(&state), replica.get_all_stores());
        let candidates =
            stale_stores.iter().filter_map(|store| Some((store, find_resume_point(&state, replica, store)?)));
        if let Some((source, point)) =
            candidates.max_by_key(|(_, point)| point.resume_sequence.unwrap_or(point.sequence))
        {
            return self.resume_from_store(replica, history_id, source, point).await;
        }
        if replica.can_replay_log(&state) {
            let directory = self.directories.allocate(&self.context, key, history_id);
            return Ok(self.context.run_storage_job(move |context| open_store(context, directory)).await?);
        }
        drop(state);
        self.copy_from_any_peer(key, history_id, Sequence::ZERO).await
    }

    async fn resume_from_store(
        &self,
        replica: &Replica,
        history_id: HistoryId,
        source: &Arc<OpenStore>,
        ResumePoint { sequence, resume_sequence }: ResumePoint,
    ) -> Result<Arc<OpenStore>> {
        let key = replica.key;
        if !restore_schema(&self.context, source, sequence).await? {
            return Err(ClusterError::MissingData(format!("the schema lacks properties of {}", source.path())).into());
        }
        let directory = self.directories.allocate(&self.context, key, history_id);
        let derive_store = move |source: &OpenStore| {
            Ok(OpenStore::new(source.derive_at(&directory.path, key.range, sequence, resume_sequence)?, directory))
        };
        let outcome = source.run_job(&self.context, derive_store).await;
        if outcome.as_ref().is_err_and(|error| error.is_corruption()) {
            replica.retain_stale_stores(|store| store.path() != source.path());
        }
        Ok(outcome.inspect(|_| tracing::info!("{key} continues from snapshot {sequence} of {}", source.path()))?)
    }

    /// Returns once a copy has replaced `store`, which could not apply a commit that only the stores of peers have. After
    /// an override, the lost history may have truncated the log. And the nodes with the rows of a load may have left.
    pub async fn replace_stalled_store(&self, replica: &Replica, store: &OpenStore) {
        loop {
            let sequence = store.applied_sequence();
            tokio::time::sleep(self.context.settings().rpc_timeout).await;
            if store.applied_sequence() == sequence
                && may_lack_next_commit(&self.context.catalog.get_state(), store)
                && let Ok(copy) = self.copy_from_any_peer(replica.key, store.history_id(), sequence.next()).await
                && copy.applied_sequence() > store.applied_sequence()
            {
                return replica.set_store(copy);
            }
        }
    }

    async fn copy_from_any_peer(
        &self,
        key: ReplicaKey,
        history_id: HistoryId,
        min_sequence: Sequence,
    ) -> Result<Arc<OpenStore>> {
        let state = self.context.catalog.get_state();
        let request = BeginCopy { dataset_id: key.dataset_id, range: key.range, history_id, min_sequence };
        let partition = &state.placement.find_partitions(key.range)[0];
        let sources = self.context.order_peers(&state, partition.iter_nodes().filter(|node_id| state.is_up(*node_id)));
        drop(state);
        let _permit = self.copies.acquire_permit(sources.len(), key).await;
        let mut failure = Error::from(ClusterError::TooFewNodes("no other replica is up".to_owned()));
        for source in sources {
            match self.copy_store(&request, source).await {
                Ok(store) => return Ok(store),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    async fn copy_store(&self, request: &BeginCopy, source: NodeId) -> Result<Arc<OpenStore>> {
        let (context, key) = (&self.context, ReplicaKey { dataset_id: request.dataset_id, range: request.range });
        let pinned_store = context.call(source, request, context.settings().bulk_rpc_timeout).await?;
        let sequence = pinned_store.sequence;
        if sequence < context.catalog.get_state().find_replay_floor(key.dataset_id, key.range) {
            return Err(
                ClusterError::UnusableCopy { node_id: source, reason: "it is below the log floor".to_owned() }.into()
            );
        }
        let store = self.download_store(key, request.history_id, source, pinned_store).await?;
        let epoch_sequence = store.history_tag().map_or(Sequence::ZERO, |(sequence, _)| sequence);
        let arrival = context.wait_for(|state| {
            (state.closed_sequence >= epoch_sequence && state.last_sequence >= sequence).then_some(state)
        });
        let state = tokio::time::timeout(context.settings().rpc_timeout, arrival).await;
        let state = state.map_err(|_| ClusterError::UnusableCopy {
            node_id: source,
            reason: "it is ahead of this node's catalog".to_owned(),
        })?;
        store
            .check_history(&state)
            .map_err(|error| ClusterError::UnusableCopy { node_id: source, reason: error.to_string() })?;
        Ok(store)
    }

    async fn download_store(
        &self,
        key: ReplicaKey,
        history_id: HistoryId,
        source: NodeId,
        PinnedStore { sequence, manifest, file_names, file_set }: PinnedStore,
    ) -> Result<Arc<OpenStore>> {
        let (context, download) = (&self.context, Download::new(&self.context, source, file_set));
        let _reservation = self.reserve_copy_space(key, download.count_bytes()).await?;

        // Every job carries the directory with the installer, because it may outlive this task.
        let directory = self.directories.allocate(context, key, history_id);
        let begin = move |context: &Context| Ok((Installer::begin(context.disk.clone(), &directory.path)?, directory));
        let mut installation = context.run_storage_job(begin).await?;
        for (file_index, file_name) in file_names.into_iter().enumerate().take(download.file_count()) {
            let mut chunks = download.read_chunks(file_index);
            while let Some(chunk) = chunks.try_next().await? {
                self.throttle.wait_for_budget(chunk.len()).await;
                *self.shortage_start_time.lock() = None;
                let file_name = file_name.clone();
                let append = move |_: &Context| installation.0.append(&file_name, &chunk).map(|()| installation);
                installation = context.run_storage_job_at(JobPriority::Low, append).await?;
            }
        }
        let finish = move |context: &Context| {
            let (installer, directory) = installation;
            Ok(OpenStore::new(installer.finish(&manifest, key.range, context.config.get_store_options())?, directory))
        };
        let store = context.run_storage_job_at(JobPriority::Low, finish).await?;
        tracing::info!("copied {key} at sequence {sequence} from node {source} ({} bytes)", download.count_bytes());
        Ok(store)
    }

    /// Reserves `byte_count` bytes for a copy of `key`. A lasting shortage takes the node out of service, because a
    /// recovering replica holds the log floor and would fill the disks of the others.
    async fn reserve_copy_space(&self, key: ReplicaKey, byte_count: u64) -> Result<Reservation> {
        let context = &self.context;
        let margin_bytes = context.get_copy_margin_bytes(byte_count, self.count_stale_bytes(key));
        let required_bytes = byte_count + margin_bytes;
        context.require_free_bytes(context.read_available_bytes().await?, required_bytes).inspect_err(|error| {
            if self.shortage_start_time.lock().get_or_insert_with(Instant::now).elapsed() >= SHORTAGE_TIMEOUT {
                context.stop_for_disk_space(required_bytes, &format!("{key} cannot be copied: {error}"));
            }
        })?;
        context.reserve_with_margin(byte_count, margin_bytes).await
    }

    /// Returns the share of `key` in the files of the stale stores of its replica.
    fn count_stale_bytes(&self, key: ReplicaKey) -> u64 {
        let count_bytes = |store: &Arc<OpenStore>| {
            let shared_width = store.hash_range().intersect(key.range).map_or(0, |range| range.width());
            (u128::from(store.statistics().disk_bytes) * shared_width / store.hash_range().width()) as u64
        };
        let table = self.replicas.get_table();
        table.replicas.get(&key).map_or(0, |replica| replica.get_all_stores().1.iter().map(count_bytes).sum())
    }

    async fn serve_copy(self: Arc<Self>, request: BeginCopy) -> Result<PinnedStore> {
        let key = ReplicaKey { dataset_id: request.dataset_id, range: request.range };
        let table = self.replicas.get_table();
        let replica = table.iter_replicas(key.dataset_id, key.range).find(|replica| replica.key.covers(key));
        let store = replica.and_then(|replica| replica.get_store());
        let store = store.filter(|store| {
            store.history_id() == request.history_id && store.applied_sequence() >= request.min_sequence
        });
        let address = self.context.rpc.address();
        let store = store.ok_or_else(|| ClusterError::MissingData(format!("{address} has no store for {key}")))?;
        self.pin_store(&store).await
    }

    async fn pin_store(&self, store: &Arc<OpenStore>) -> Result<PinnedStore> {
        let export = store.run_job(&self.context, |store| store.export()).await?;
        self.replicas.notify_change();
        // If the files are damaged, the recipient rejects them and this node must find out too.
        store.scrub_request.notify_one();
        let (file_names, files) = export.files.into_iter().unzip();
        let file_set = self.file_server.pin_files(files);
        Ok(PinnedStore { sequence: export.sequence, manifest: export.manifest, file_names, file_set })
    }
}

/// Returns whether the log may be unable to supply the commit that `store` must apply next.
fn may_lack_next_commit(state: &CatalogState, store: &OpenStore) -> bool {
    let sequence = store.applied_sequence();
    let lacks_rows = |(load_id, preparation): (&LoadId, &Preparation)| {
        matches!(preparation, Preparation::Failed(FetchError::Missing(_) | FetchError::Unavailable(_)))
            && state.loads.get(load_id).is_some_and(|load| load.status == LoadStatus::Committed(sequence.next()))
    };
    state.get_last_override().is_some_and(|last| sequence < last.sequence)
        || store.preparations.lock().iter().any(lacks_rows)
}

/// Admits a few copies at a time, those of the ranges with the fewest live sources first.
#[derive(Default)]
struct CopyQueue {
    state: Mutex<QueueState>,
    changes: Notify,
}

type QueueEntry = (usize, ReplicaKey);

#[derive(Default)]
struct QueueState {
    waiting: BTreeSet<QueueEntry>,
    running: BTreeSet<QueueEntry>,
}

/// An entry of the queue. Dropping it leaves the queue.
struct CopyPermit<'a> {
    queue: &'a CopyQueue,
    entry: QueueEntry,
}

impl CopyQueue {
    async fn acquire_permit(&self, source_count: usize, key: ReplicaKey) -> CopyPermit<'_> {
        let permit = CopyPermit { queue: self, entry: (source_count, key) };
        let try_start = || {
            let mut state = self.state.lock();
            state.waiting.insert(permit.entry);
            let is_next = state.running.len() < CONCURRENT_COPY_COUNT && state.waiting.first() == Some(&permit.entry);
            is_next.then(|| state.waiting.remove(&permit.entry) && state.running.insert(permit.entry))
        };
        wait_for(&self.changes, try_start).await;
        self.changes.notify_waiters();
        permit
    }
}

impl Drop for CopyPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        state.waiting.remove(&self.entry);
        state.running.remove(&self.entry);
        drop(state);
        self.queue.changes.notify_waiters();
    }
}
