//! Rewrites the stores that hold deleted events.
//!
//! A purge may rewrite a whole store, so it waits in proportion to the node's data: deletions are batched, a base swap
//! that comes first does the work instead, and purges take a bounded share of the node's time.
//!
//! Invariant: whether a store needs a purge follows from its manifest and the dataset's last deletion alone, so an old
//! disk, a copy and a split are all purged like any other store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use userseq_catalog::{
    AbortLoad, CatalogState, DELETION_RETENTION, DatasetId, Load, LoadStatus, RedactLoadReports, Sequence,
};
use userseq_model::HashRange;
use userseq_runtime::JobPriority;
use userseq_storage::StorageError;

use super::Replicas;
use super::directories::list_directories;
use super::state::OpenStore;
use crate::context::Context;
use crate::space::Reservation;

/// Rewrites the layers of `store` that predate the last deletion of its dataset, if there are any.
pub(super) async fn purge_store(replicas: &Replicas, store: &Arc<OpenStore>) -> Result<(), StorageError> {
    let sequence = get_deleted_sequence(&replicas.context.catalog.get_state(), store);
    if store.needs_purge(sequence) {
        store.run_job_at(&replicas.context, JobPriority::Background, move |store| store.purge(sequence)).await?;
        replicas.notify_change();
    }
    Ok(())
}

pub(super) fn is_purge_due(replicas: &Replicas, state: &CatalogState, store: &OpenStore) -> bool {
    let (dataset_id, last_sequence) = (store.key().dataset_id, get_deleted_sequence(state, store));
    if last_sequence <= store.purged_sequence() || !store.needs_purge(last_sequence) {
        return false;
    }
    let mut deletions = state.deletions.range(store.purged_sequence().next()..);
    let oldest =
        deletions.find(|(sequence, deletion)| deletion.dataset_id == dataset_id && store.needs_purge(**sequence));
    oldest.is_none_or(|(sequence, deletion)| {
        *sequence <= store.applied_sequence()
            && state.clock >= deletion.committed_at + get_purge_delay(replicas, store)
            && !is_purge_blocked(replicas, state, store, *sequence)
    })
}

/// Returns whether only a pin or a replacement retains a snapshot before the deletion `sequence`. A rewrite would then
/// remove no byte, and add a copy of the store.
pub(super) fn is_purge_blocked(
    replicas: &Replicas,
    state: &CatalogState,
    store: &OpenStore,
    sequence: Sequence,
) -> bool {
    replicas.get_snapshot_floor(state, store.key().dataset_id) < state.get_snapshot_floor().min(sequence)
}

/// Returns whether a pin or a replacement may go on retaining `snapshot`. Even one that follows a deletion retains its
/// bytes, if it precedes their rewrite.
pub(super) fn is_retention_allowed(replicas: &Replicas, dataset_id: DatasetId, snapshot: Sequence) -> bool {
    let (table, state) = (replicas.get_table(), replicas.context.catalog.get_state());
    let sequence = state.get_dataset_by_id(dataset_id).map_or(Sequence::ZERO, |it| state.find_overdue_deletion(it));
    let mut stores = table.iter_replicas(dataset_id, HashRange::FULL).filter_map(|replica| replica.get_store());
    state.is_pin_allowed(dataset_id, snapshot) && stores.all(|store| store.find_purging_floor(sequence) <= snapshot)
}

/// Aborts the uncommitted loads that have blocked a purge for too long, and removes the quotes that block one.
pub(super) async fn abort_overdue_loads(replicas: Arc<Replicas>) {
    let context = &replicas.context;
    loop {
        tokio::time::sleep(context.settings().flush_interval).await;
        let state = context.catalog.get_state();
        // The states of the nodes differ in this if they began from different checkpoints of an earlier release.
        if state.has_unredacted_load_reports() {
            let _ = context.catalog.propose(RedactLoadReports).await;
        }
        let has_overdue_base = |load: &Load| {
            let replacement = state.find_replacement(load.id);
            !matches!(load.status, LoadStatus::Committed(_))
                && replacement.is_some_and(|it| !is_retention_allowed(&replicas, load.dataset_id, it.base_sequence))
        };
        let mut load_ids = BTreeSet::from_iter(state.loads.values().filter(|it| has_overdue_base(it)).map(|it| it.id));
        // Every node would find the same.
        if state.leader == Some(context.node_id()) {
            load_ids.extend(state.list_overdue_loads());
        }
        for load_id in load_ids {
            tracing::warn!("load {load_id} is aborted, because it blocks the purge of an old deletion");
            // After a failure the next round tries again.
            let _ = context.catalog.propose(AbortLoad { load_id }).await;
        }
    }
}

/// Reserves the disk space to rewrite `store`, or fails with `overloaded`.
pub(super) async fn reserve_rewrite_space(
    context: &Arc<Context>,
    store: &OpenStore,
) -> userseq_model::Result<Reservation> {
    let is_purge = store.needs_purge(get_deleted_sequence(&context.catalog.get_state(), store));
    context.reserve_rewrite_space(store.statistics(), is_purge).await
}

pub(super) fn get_purge_delay(replicas: &Replicas, store: &OpenStore) -> Duration {
    let table = replicas.get_table();
    let stores = table.iter_replicas(store.key().dataset_id, HashRange::FULL).filter_map(|replica| replica.get_store());
    let event_count: u64 = stores.map(|store| store.estimate_event_count()).sum();
    let delay = Duration::from_secs(event_count / replicas.context.settings().purge_events_per_second.max(1));
    delay.min(DELETION_RETENTION / 2)
}

/// Describes a file of this node's replicas that may hold events deleted up to `sequence`, if there is one. Those of
/// dropped datasets are left to [`Replicas::find_dropped_files`].
pub(crate) async fn find_unpurged_files(
    replicas: &Replicas,
    sequence: Sequence,
) -> Result<Option<String>, StorageError> {
    let (table, state) = (replicas.get_table(), replicas.context.catalog.get_state());
    let deleted_sequences =
        state.datasets.values().map(|dataset| (dataset.id, state.find_required_purge_sequence(dataset, sequence)));
    let deleted_sequences = BTreeMap::from_iter(deleted_sequences);
    let stores = table.replicas.values().filter_map(|replica| replica.get_store());
    let purged_sequences = BTreeMap::from_iter(stores.map(|store| (store.path().to_owned(), store.purged_sequence())));
    let directories = replicas.context.run_storage_job(list_directories).await?;
    let mut unpurged = directories.into_iter().filter(|(path, key)| {
        let purged_sequence = purged_sequences.get(path).unwrap_or(&Sequence::ZERO);
        deleted_sequences.get(&key.dataset_id).is_some_and(|deleted_sequence| purged_sequence < deleted_sequence)
    });
    Ok(unpurged.next().map(|(_, key)| format!("the files of {key} predate the deletion")))
}

impl Replicas {
    /// Describes a file of a dropped dataset whose id is at most `last_id`, if there is one.
    pub(crate) async fn find_dropped_files(&self, last_id: u64) -> Result<Option<String>, StorageError> {
        let state = self.context.catalog.get_state();
        let mut keys = self.context.run_storage_job(list_directories).await?.into_iter().map(|(_, key)| key);
        let key = keys.find(|key| key.dataset_id.0 <= last_id && state.get_dataset_by_id(key.dataset_id).is_err());
        Ok(key.map(|key| format!("the files of {key}, which was dropped, are being deleted")))
    }
}

/// Returns the sequence of the last deletion in the dataset of `store`, or 0.
pub(super) fn get_deleted_sequence(state: &CatalogState, store: &OpenStore) -> Sequence {
    state.get_dataset_by_id(store.key().dataset_id).map_or(Sequence::ZERO, |dataset| dataset.deleted_sequence)
}
