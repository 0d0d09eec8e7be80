//! Keeps the stores of idle datasets current without waking their tasks or rewriting their manifests.
//!
//! One task moves all of them past each epoch, in memory. Once per flush interval, one file records how far that has
//! gone. It is written twice, since all idle stores depend on it.
//!
//! Invariant: a store that is opened and extended by its [`IdleInterval`] equals the store that a flush at the end of
//! that interval would have left.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use userseq_catalog::{CatalogState, Commit, DatasetId, LoadStatus, Sequence};
use userseq_model::HashRange;
use userseq_runtime::frame;
use userseq_storage::{StorageError, WithPath};

use super::Replicas;
use super::state::OpenStore;
use crate::context::Context;
use crate::log::get_dataset_id;

const PATHS: [&str; 2] = ["idle-stores.0", "idle-stores.1"];

/// The commits above `after` and up to the epoch `through`, none of which concerns a store.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IdleInterval {
    pub after: Sequence,
    pub through: Sequence,
    pub epoch_hash: u64,
}

/// By the directory of the store.
type IdleIntervals = BTreeMap<String, IdleInterval>;

/// After each change of the catalog, wakes the stores that have work and moves the others to the newest epoch.
pub(super) async fn dispatch_changes(replicas: Arc<Replicas>) {
    let mut dispatched_sequence = Sequence::ZERO;
    loop {
        let (change, state) = (replicas.context.watch_next_change(), replicas.context.catalog.get_state());
        let idle_stores = wake_busy_stores(&replicas, &state, dispatched_sequence);
        let (sequence, hash) = (state.closed_sequence, state.closed_hash);
        drop(state);
        if sequence > dispatched_sequence && !idle_stores.is_empty() {
            let skip = move || idle_stores.iter().for_each(|store| store.skip_unless_frozen(sequence, Some(hash)));
            replicas.context.environment().run_blocking(skip).await;
            replicas.notify_change();
        }
        dispatched_sequence = sequence;
        change.await;
    }
}

/// Returns the other stores: those that have applied `after`, and that nothing concerns up to the newest epoch.
fn wake_busy_stores(replicas: &Replicas, state: &CatalogState, after: Sequence) -> Vec<Arc<OpenStore>> {
    let (table, busy_ids) = (replicas.get_table(), list_busy_datasets(state, after));
    let mut idle_stores = Vec::new();
    for dataset in state.datasets.values() {
        let is_dataset_idle = busy_ids.as_ref().is_some_and(|busy_ids| !busy_ids.contains(&dataset.id));
        for replica in table.iter_replicas(dataset.id, HashRange::FULL) {
            let Some(store) = replica.get_store() else { continue };
            let is_idle = is_dataset_idle
                && store.applied_sequence() >= after.max(replica.get_start_sequence(state))
                && store.purged_sequence() >= dataset.deleted_sequence
                && store.preparations.lock().is_empty()
                && store.check_history(state).is_ok();
            if is_idle { idle_stores.push(store) } else { store.catalog_change.notify_waiters() }
        }
    }
    idle_stores
}

/// Records the intervals once per flush interval, and after each notification of `request`.
pub(super) async fn record_idle_intervals(replicas: Arc<Replicas>, request: Arc<Notify>) {
    loop {
        let delay = replicas.context.environment().add_jitter(replicas.context.settings().flush_interval);
        let _ = tokio::time::timeout(delay, request.notified()).await;
        let stores = replicas.get_table().replicas.values().filter_map(|replica| replica.get_store()).collect();
        if replicas.context.run_storage_job(move |context| write_intervals(context, stores)).await.is_err() {
            return;
        }
        replicas.notify_change();
    }
}

/// Returns the datasets that have a sealed load or a closed commit above `after`, or `None` if that may be all of them.
fn list_busy_datasets(state: &CatalogState, after: Sequence) -> Option<BTreeSet<DatasetId>> {
    if !(state.log_floor..=state.closed_sequence).contains(&after) {
        return None;
    }
    let loads = state.loads.values().filter(|load| match load.status {
        LoadStatus::Open => false,
        LoadStatus::Sealed => true,
        LoadStatus::Committed(sequence) => sequence > after,
    });
    let commits = state.iter_commits(after, state.closed_sequence).map(|(_, commit)| match commit {
        Commit::Segment(segment) => Some(get_dataset_id(segment)),
        Commit::Load(load) => Some(load.dataset_id),
        Commit::Deletion(deletion) => Some(deletion.dataset_id),
        Commit::Gap(_) => None,
    });
    commits.chain(loads.map(|load| Some(load.dataset_id))).collect()
}

/// Makes the intervals of `stores` durable if one has grown. Blocks.
fn write_intervals(context: &Context, stores: Vec<Arc<OpenStore>>) -> Result<(), StorageError> {
    let intervals = stores.iter().filter_map(|store| Some((store, store.find_idle_interval()?)));
    let intervals = Vec::from_iter(intervals);
    if intervals.iter().all(|(store, interval)| interval.through <= store.durable_sequence()) {
        return Ok(());
    }
    let file: IdleIntervals = intervals.iter().map(|(store, interval)| (store.path().to_owned(), *interval)).collect();
    let bytes = frame::encode(&file);
    PATHS.into_iter().try_for_each(|path| context.disk.write_atomic(path, &bytes).with_path(path))?;
    intervals.into_iter().for_each(|(store, interval)| store.set_durable_interval(interval));
    Ok(())
}

/// Extends the `stores` of the previous boot by their recorded intervals. Blocks.
pub(super) fn restore_idle_intervals(context: &Context, stores: &[Arc<OpenStore>]) -> Result<(), StorageError> {
    // The previous process may have been killed between the rename of a file and the sync of the root directory.
    context.disk.sync_directory("").with_path(PATHS[0])?;
    for path in PATHS {
        let bytes = match context.disk.read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            bytes => bytes.with_read_path(path),
        };
        let intervals = match bytes {
            Err(error @ StorageError::Io { .. }) => return Err(error),
            Err(error) => Err(error.to_string()),
            Ok(bytes) => frame::decode::<IdleIntervals>(&bytes).map_err(|error| error.to_string()),
        };
        let intervals = intervals.inspect_err(|error| tracing::warn!("{path} is ignored: {error}")).unwrap_or_default();
        for store in stores {
            let is_usable =
                |interval: &&IdleInterval| (interval.after..interval.through).contains(&store.applied_sequence());
            if let Some(interval) = intervals.get(store.path()).filter(is_usable) {
                store.skip_unless_frozen(interval.through, Some(interval.epoch_hash));
                store.set_durable_interval(*interval);
            }
        }
    }
    Ok(())
}
