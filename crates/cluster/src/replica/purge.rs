//! Rewrites the stores that hold deleted events.
//!
//! A purge rewrites a whole store, so it waits in proportion to the node's data: deletions are batched, a base swap
//! that comes first does the work instead, and purges take a bounded share of the node's time.
//!
//! Invariant: whether a store needs a purge follows from its manifest and the dataset's last deletion alone, so an old
//! disk, a copy and a split are all purged like any other store.

use std::sync::Arc;
use std::time::Duration;

use userseq_catalog::{CatalogState, DELETION_RETENTION, Sequence};
use userseq_model::HashRange;
use userseq_runtime::JobPriority;
use userseq_storage::StorageError;

use super::Replicas;
use super::directories::list_directories;
use super::state::OpenStore;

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
        *sequence <= store.applied_sequence() && state.clock >= deletion.committed_at + get_purge_delay(replicas, store)
    })
}

pub(super) fn get_purge_delay(replicas: &Replicas, store: &OpenStore) -> Duration {
    let store_count = replicas.get_table().iter_replicas(store.key().dataset_id, HashRange::FULL).count();
    let event_count = store.statistics().event_count * store_count as u64;
    let delay = Duration::from_secs(event_count / replicas.context.settings().purge_events_per_second.max(1));
    delay.min(DELETION_RETENTION / 2)
}

/// Describes a file of this node's replicas that may hold events deleted up to `sequence`, if there is one.
pub(crate) async fn find_unpurged_files(
    replicas: &Replicas,
    sequence: Sequence,
) -> Result<Option<String>, StorageError> {
    let (table, state) = (replicas.get_table(), replicas.context.catalog.get_state());
    let mut purged_paths = Vec::new();
    for store in table.replicas.values().filter_map(|replica| replica.get_store()) {
        let Ok(dataset) = state.get_dataset_by_id(store.key().dataset_id) else { continue };
        if store.purged_sequence() >= dataset.deleted_sequence.min(sequence) {
            purged_paths.push(store.path().to_owned());
        }
    }
    let directories = replicas.context.run_storage_job(list_directories).await?;
    let mut unpurged = directories.into_iter().filter(|(path, key)| {
        let has_deletions =
            state.get_dataset_by_id(key.dataset_id).map_or(true, |dataset| dataset.deleted_sequence > Sequence::ZERO);
        has_deletions && !purged_paths.contains(path)
    });
    Ok(unpurged.next().map(|(_, key)| format!("the files of {key} predate the deletion")))
}

/// Returns the sequence of the last deletion in the dataset of `store`, or 0.
pub(super) fn get_deleted_sequence(state: &CatalogState, store: &OpenStore) -> Sequence {
    state.get_dataset_by_id(store.key().dataset_id).map_or(Sequence::ZERO, |dataset| dataset.deleted_sequence)
}
