//! The in-memory state of one replica.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore};
use userseq_catalog::{CatalogState, DatasetId, Epoch, HistoryId, LoadId, Sequence};
use userseq_model::{AtomicSequence, DuplicateCounts, Error, HashRange, Overlaps, Timestamp};
use userseq_runtime::JobPriority;
use userseq_storage::{PreparedLoad, StorageError, Store, sync};

use super::directories::Directory;
use super::idle::IdleInterval;
use crate::context::Context;
use crate::load::FetchError;

/// The events that a replica holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReplicaKey {
    pub dataset_id: DatasetId,
    pub range: HashRange,
}

impl ReplicaKey {
    pub fn covers(self, other: Self) -> bool {
        self.dataset_id == other.dataset_id && self.range.covers(other.range)
    }
}

impl fmt::Display for ReplicaKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "hash range {} of dataset {}", self.range, self.dataset_id)
    }
}

/// Why a store can no longer follow the log.
#[derive(Debug, thiserror::Error)]
pub(super) enum Interruption {
    #[error("it has applied sequence {applied_sequence}, but the log starts after {log_floor}")]
    BelowLogFloor { applied_sequence: Sequence, log_floor: Sequence },
    #[error("its commits up to sequence {0} belong to another history than the catalog's")]
    Diverged(Sequence),
    #[error("the log has no copy of its commits up to sequence {0}")]
    Abandoned(Sequence),
    #[error("a reader found it damaged")]
    Damaged,
    #[error("a copy has replaced it")]
    Replaced,
    #[error(transparent)]
    Storage(#[from] StorageError),
}

pub(super) struct Replica {
    pub key: ReplicaKey,
    /// The dataset is empty up to this sequence.
    pub created_sequence: Sequence,
    /// `None` while the replica is recovering.
    store: Mutex<Option<Arc<OpenStore>>>,
    /// The intact stores that cover `key` and cannot follow the log, until another supersedes them. Locked after `store`.
    stale_stores: Mutex<Vec<Arc<OpenStore>>>,
}

impl Replica {
    pub fn new(key: ReplicaKey, created_sequence: Sequence, stale_stores: Vec<Arc<OpenStore>>) -> Self {
        Self { key, created_sequence, store: Mutex::default(), stale_stores: Mutex::new(stale_stores) }
    }

    pub fn get_history_id(&self, state: &CatalogState) -> HistoryId {
        state.get_history_id(self.key.dataset_id, self.key.range)
    }

    /// Returns the history and the snapshot from which an operator has let the replica continue, and at which sequence.
    pub fn find_loss_source(&self, state: &CatalogState) -> Option<(HistoryId, Sequence, Sequence)> {
        let (loss_sequence, interval) = state.find_lost_interval(self.key.dataset_id, self.key.range)?;
        let (history_id, sequence) = interval.source.filter(|_| self.get_start_sequence(state) < loss_sequence)?;
        Some((history_id, sequence, interval.through))
    }

    /// Returns whether an empty store may take the place of the stale ones, if the log has the replica's commits.
    pub fn may_start_empty(&self, state: &CatalogState) -> bool {
        let has_more = |store: &Arc<OpenStore>| {
            store.applied_sequence() > self.get_start_sequence(state) && store.is_ahead_of_catalog(state)
        };
        self.find_loss_source(state).is_none() && !self.stale_stores.lock().iter().any(has_more)
    }

    /// Returns whether an empty store could apply all of the replica's commits.
    pub fn can_replay_log(&self, state: &CatalogState) -> bool {
        let start_sequence = self.get_start_sequence(state);
        start_sequence >= state.log_floor
            && start_sequence >= state.find_replay_floor(self.key.dataset_id, self.key.range)
            && self.may_start_empty(state)
    }

    /// Returns the sequence up to which the replica has no events.
    pub fn get_start_sequence(&self, state: &CatalogState) -> Sequence {
        self.created_sequence.max(state.get_lost_sequence(self.key.dataset_id, self.key.range))
    }

    pub fn get_store(&self) -> Option<Arc<OpenStore>> {
        self.store.lock().clone()
    }

    pub fn set_store(&self, store: Arc<OpenStore>) {
        *self.store.lock() = Some(store);
    }

    /// Returns the store and the stale stores.
    pub fn get_all_stores(&self) -> (Option<Arc<OpenStore>>, Vec<Arc<OpenStore>>) {
        let store = self.store.lock();
        (store.clone(), self.stale_stores.lock().clone())
    }

    /// Stops serving from `store`, which must be frozen and flushed, and keeps it as a stale store.
    pub fn mark_stale(&self, store: &Arc<OpenStore>, reason: &Interruption) {
        let mut current = self.store.lock();
        self.stale_stores.lock().extend(current.take_if(|current| Arc::ptr_eq(current, store)));
        tracing::warn!("the store of {} cannot follow the log: {reason}", self.key);
    }

    /// Adds frozen and flushed `stores`, which must cover the replica's key.
    pub fn add_stale_stores(&self, stores: Vec<Arc<OpenStore>>) {
        self.stale_stores.lock().extend(stores);
    }

    pub fn retain_stale_stores(&self, condition: impl Fn(&OpenStore) -> bool) {
        // `condition` may read `store`, so it runs without the lock.
        let (_, mut released_stores) = self.get_all_stores();
        released_stores.retain(|store| !condition(store));
        self.stale_stores.lock().retain(|store| !released_stores.iter().any(|released| Arc::ptr_eq(released, store)));
    }

    /// Stops serving from `store`, unless it has been replaced already, and makes the replica's task recover.
    pub fn report_damage(&self, store: &Arc<OpenStore>, reason: String) {
        if self.store.lock().take_if(|current| Arc::ptr_eq(current, store)).is_some() {
            tracing::warn!("the replica of {} must be rebuilt: {reason}", self.key);
            store.damage_report.notify_one();
        }
    }
}

/// How far one store has come with one sealed load.
pub(super) enum Preparation {
    /// The last attempt could not read the staged slices or had no room for the runs.
    Failed(FetchError),
    /// The load has probed the layers that existed when the store had written `written_bytes`.
    Prepared { load: Box<PreparedLoad>, written_bytes: u64, summary: PreparationSummary },
    /// The prepared load is being updated or applied.
    Taken(PreparationSummary),
}

/// What the commit of a load needs to know of one store's part of it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PreparationSummary {
    /// The greatest timestamp that is not in the future.
    pub latest_timestamp: Option<Timestamp>,
    /// The events that the load replaced when it was prepared.
    pub replaced_count: u64,
    pub overlaps: Overlaps,
    /// The commits that the previous two fields reflect, at least.
    pub counted_sequence: Sequence,
    /// The commits that it must reflect to be exact, which include those that were acknowledged before the seal.
    pub required_sequence: Sequence,
    /// Empty in a poll that does not ask for it.
    pub counts: Arc<DuplicateCounts>,
    /// Like `counts`, and empty unless [`CatalogState::needs_keyless_rows`](userseq_catalog::CatalogState::needs_keyless_rows).
    pub keyless_rows: Arc<userseq_model::Coverage>,
}

impl PreparationSummary {
    pub fn is_exact(&self) -> bool {
        self.counted_sequence >= self.required_sequence
    }
}

/// A store and the state that its tasks share. Its directory is not collected while it exists.
pub(super) struct OpenStore {
    pub preparations: Mutex<BTreeMap<LoadId, Preparation>>,
    /// Notifies of the catalog changes that may concern this store.
    pub catalog_change: Notify,
    pub damage_report: Notify,
    pub scrub_request: Notify,
    pub flush_request: Notify,
    pub memory_merge_request: Notify,
    pub disk_merge_request: Notify,
    pub swap_request: Notify,
    pub load_commit: Notify,
    /// Its one permit is taken while the base is being rewritten.
    pub rewrite_permit: Semaphore,
    /// Held while commits are applied. `true` once no more may be.
    is_frozen: sync::Mutex<bool>,
    /// No commit above this has concerned the store. It is `Sequence::MAX` while one is being applied.
    changed_sequence: AtomicSequence,
    /// The last interval that is recorded on disk.
    durable_interval: Mutex<Option<IdleInterval>>,
    store: Store,
    /// Declared last, so that it outlives the fields that delete files when they are dropped.
    directory: Arc<Directory>,
}

impl OpenStore {
    pub fn new(store: Store, directory: Arc<Directory>) -> Arc<Self> {
        Arc::new(Self {
            preparations: Mutex::default(),
            catalog_change: Notify::new(),
            damage_report: Notify::new(),
            scrub_request: Notify::new(),
            flush_request: Notify::new(),
            memory_merge_request: Notify::new(),
            disk_merge_request: Notify::new(),
            swap_request: Notify::new(),
            load_commit: Notify::new(),
            rewrite_permit: Semaphore::new(1),
            is_frozen: sync::Mutex::new(false),
            // A store at sequence 0 may have no manifest yet.
            changed_sequence: store.applied_sequence().max(Sequence(1)).into(),
            durable_interval: Mutex::default(),
            store,
            directory,
        })
    }

    /// Removes a prepared load, if `condition` holds for its `written_bytes`.
    pub fn take_prepared_load(
        &self,
        load_id: LoadId,
        condition: impl Fn(u64) -> bool,
    ) -> Option<(PreparedLoad, PreparationSummary)> {
        let mut preparations = self.preparations.lock();
        let preparation = preparations.get_mut(&load_id)?;
        let Preparation::Prepared { summary, .. } = preparation else { return None };
        let summary = summary.clone();
        match std::mem::replace(preparation, Preparation::Taken(summary.clone())) {
            Preparation::Prepared { load, written_bytes, .. } if condition(written_bytes) => {
                return Some((*load, summary));
            }
            other => *preparation = other,
        }
        None
    }

    pub fn key(&self) -> ReplicaKey {
        self.directory.key
    }

    pub fn history_id(&self) -> HistoryId {
        self.directory.history_id
    }

    pub fn path(&self) -> &str {
        &self.directory.path
    }

    /// Runs `job` on the blocking pool, keeping the directory in use until it returns.
    pub async fn run_job<T: Send + 'static>(
        self: &Arc<Self>,
        context: &Arc<Context>,
        job: impl FnOnce(&Self) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, StorageError> {
        self.run_job_at(context, JobPriority::Normal, job).await
    }

    /// Like [`Self::run_job`].
    pub async fn run_job_at<T: Send + 'static>(
        self: &Arc<Self>,
        context: &Arc<Context>,
        priority: JobPriority,
        job: impl FnOnce(&Self) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, StorageError> {
        let store = self.clone();
        context.run_storage_job_at(priority, move |_| job(&store)).await
    }

    /// Calls `apply` unless the store is frozen, and records the hash of `epoch` if that completes it. Blocks.
    pub fn apply_unless_frozen(
        &self,
        epoch: Option<Epoch>,
        apply: impl FnOnce() -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let is_frozen = self.is_frozen.lock();
        if !*is_frozen {
            self.changed_sequence.store(Sequence::MAX);
            apply()?;
            self.changed_sequence.store(self.applied_sequence().max(Sequence(1)));
            let completed_epoch = epoch.filter(|epoch| epoch.sequence == self.applied_sequence());
            completed_epoch.inspect(|epoch| self.set_history_tag(epoch.sequence, epoch.hash));
        }
        Ok(())
    }

    /// Passes the commits up to `sequence`, none of which concerns the store. `epoch_hash` is that of the epoch that
    /// ends there, if one does. Blocks.
    pub fn skip_unless_frozen(&self, sequence: Sequence, epoch_hash: Option<u64>) {
        let is_frozen = self.is_frozen.lock();
        if !*is_frozen && self.applied_sequence() < sequence {
            self.skip_commits(sequence);
            epoch_hash.inspect(|hash| self.set_history_tag(sequence, *hash));
        }
    }

    /// Takes the node out of service if the store has no room for its next commit and the other replicas have gone on,
    /// because it would hold the log floor until their disks are full too. While they wait as well, it still answers.
    pub fn handle_full_disk(&self, context: &Context, error: &Error) {
        if self.applied_sequence() < context.catalog.get_state().published.sequence
            && !context.is_flush_shortage_recent()
        {
            context.stop_for_disk_space(context.get_flush_bytes(), &error.message);
        }
    }

    /// Returns whether the manifest lacks a commit that concerns the store.
    pub fn has_unflushed_changes(&self) -> bool {
        self.changed_sequence.load() > self.store.durable_sequence()
    }

    /// Returns the sequence at which the store would continue after a crash.
    pub fn durable_sequence(&self) -> Sequence {
        self.store
            .durable_sequence()
            .max(self.durable_interval.lock().map_or(Sequence::ZERO, |interval| interval.through))
    }

    /// Returns the interval to record for the store, if one reaches beyond its manifest.
    pub fn find_idle_interval(&self) -> Option<IdleInterval> {
        // The tag is read first: a commit that it includes has raised `changed_sequence` before.
        let (tag, after) = (self.history_tag(), self.store.durable_sequence());
        let is_idle = self.changed_sequence.load() <= after;
        let interval = tag.filter(|_| is_idle).map(|(through, epoch_hash)| IdleInterval { after, through, epoch_hash });
        interval.or(*self.durable_interval.lock()).filter(|interval| interval.through > after)
    }

    pub fn set_durable_interval(&self, interval: IdleInterval) {
        *self.durable_interval.lock() = Some(interval);
    }

    /// Returns whether the store was created after the last override, and after the last lost interval of its range.
    pub fn has_history(&self, state: &CatalogState) -> bool {
        self.history_id() == state.get_history_id(self.key().dataset_id, self.key().range)
    }

    /// Returns whether the catalog has the store's last sequence, and its last epoch unless that is below the log floor.
    pub fn has_known_commits(&self, state: &CatalogState) -> bool {
        let is_known = |(sequence, hash)| sequence < state.log_floor || state.find_epoch_hash(sequence) == Some(hash);
        self.history_tag().is_none_or(is_known) && self.applied_sequence() <= state.last_sequence
    }

    /// Returns whether the store has commits that the catalog lacks, although no recorded override has given them up.
    pub fn is_ahead_of_catalog(&self, state: &CatalogState) -> bool {
        self.has_history(state) && !self.has_known_commits(state)
    }

    /// Fails if the store may have applied other commits than the catalog's. `state` must be at least as new as those.
    pub fn check_history(&self, state: &CatalogState) -> Result<(), Interruption> {
        let is_valid = self.has_history(state) && self.has_known_commits(state);
        is_valid.then_some(()).ok_or_else(|| Interruption::Diverged(self.applied_sequence()))
    }

    /// Waits for the commits that are being applied, flushes, and returns the durable sequence. Blocks.
    pub fn flush_after_apply(&self) -> Result<Sequence, StorageError> {
        drop(self.is_frozen.lock());
        self.flush()
    }

    /// Makes the store final on disk. Blocks.
    pub fn freeze_and_flush(&self) -> Result<(), StorageError> {
        self.freeze();
        self.flush().map(drop)
    }

    /// Fixes the applied sequence for good, even against a job whose task was aborted. Blocks.
    pub fn freeze(&self) {
        *self.is_frozen.lock() = true;
    }
}

impl Deref for OpenStore {
    type Target = Store;

    fn deref(&self) -> &Store {
        &self.store
    }
}
