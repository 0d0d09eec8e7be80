//! Intact stores that cannot follow the log: they are below its floor, or have applied commits that an override lost.
//!
//! Invariant: a stale store is frozen and flushed. The replica continues in a new store that links its files.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, HistoryId, PutDataset, Sequence, WidenDataset};
use userseq_model::{HashRange, Result, Schema};
use userseq_storage::{StorageError, Store};

use super::directories::Directories;
use super::state::{OpenStore, Replica, ReplicaKey};
use crate::context::Context;

/// The snapshot of a stale store from which a replica continues.
#[derive(Clone, Copy)]
pub(super) struct ResumePoint {
    pub sequence: Sequence,
    /// The end of the lost interval that the replica skips.
    pub resume_sequence: Option<Sequence>,
}

/// Returns the sequence up to which the commits that `store` has applied are known to be those of the catalog.
pub(super) fn find_common_sequence(state: &CatalogState, replica: &Replica, store: &OpenStore) -> Sequence {
    let (history_id, expected_id) = (store.history_id(), replica.get_history_id(state));
    if history_id.loss_sequence > expected_id.loss_sequence {
        // The store omits an interval whose record an override has lost.
        return Sequence::ZERO;
    }
    if history_id.override_id == expected_id.override_id && store.has_known_commits(state) {
        return store.applied_sequence();
    }
    let published_sequence =
        state.find_next_override(history_id.override_id).map_or(Sequence::ZERO, |next| next.published_sequence);
    let mut common_sequence = published_sequence.min(store.applied_sequence());
    for (sequence, hash) in store.list_history_tags() {
        if state.find_epoch_hash(sequence) == Some(hash) {
            common_sequence = common_sequence.max(sequence);
        } else if (state.log_floor..=published_sequence).contains(&sequence) {
            // Earlier releases did not record their overrides.
            return Sequence::ZERO;
        }
    }
    common_sequence
}

/// Returns whether the replica may continue from the snapshot `sequence` of `store`, a common sequence, as it is.
pub(super) fn can_rewind(state: &CatalogState, replica: &Replica, store: &OpenStore, sequence: Sequence) -> bool {
    let (history_id, expected_id) = (store.history_id(), replica.get_history_id(state));
    // Beyond the common sequence, two histories may have recorded different losses with one sequence.
    let has_same_losses = history_id == expected_id
        || (history_id.loss_sequence == expected_id.loss_sequence && history_id.loss_sequence <= sequence);
    has_same_losses
        && !store.is_ahead_of_catalog(state)
        && sequence >= replica.get_start_sequence(state)
        && store.has_snapshot(sequence)
}

/// Returns the snapshot of `store` from which `replica` can follow the log, if there is one.
pub(super) fn find_resume_point(state: &CatalogState, replica: &Replica, store: &OpenStore) -> Option<ResumePoint> {
    let point = match replica.find_loss_source(state) {
        Some((history_id, sequence, through)) if history_id == store.history_id() => {
            store.has_snapshot(sequence).then_some(ResumePoint { sequence, resume_sequence: Some(through) })?
        }
        _ => {
            let sequence = find_common_sequence(state, replica, store);
            can_rewind(state, replica, store, sequence).then_some(ResumePoint { sequence, resume_sequence: None })?
        }
    };
    let replay_floor = state.find_replay_floor(replica.key.dataset_id, replica.key.range);
    let has_compatible_schema = || find_required_schema(state, store, point.sequence).is_some();
    (point.resume_sequence.unwrap_or(point.sequence) >= replay_floor && has_compatible_schema()).then_some(point)
}

/// Returns the dataset's schema with the properties and types that the runs of the snapshot `sequence` have from a lost
/// history, or `None` if the dataset has given their indexes to other properties since.
pub(super) fn find_required_schema(state: &CatalogState, store: &OpenStore, sequence: Sequence) -> Option<Schema> {
    let mut schema = state.get_dataset_by_id(store.key().dataset_id).ok()?.schema.clone();
    for (index, property) in store.list_run_properties(sequence).iter().flat_map(|list| list.iter().enumerate()) {
        schema.add_property(&property.name, property.property_type).ok()?;
        schema.properties.get(index).filter(|found| found.name == property.name)?;
    }
    Some(schema)
}

/// Proposes the [required schema](find_required_schema). Returns whether the dataset has it afterwards.
pub(super) async fn restore_schema(context: &Context, store: &OpenStore, sequence: Sequence) -> Result<bool> {
    let (state, dataset_id) = (context.catalog.get_state(), store.key().dataset_id);
    let dataset = state.get_dataset_by_id(dataset_id)?;
    let Some(schema) = find_required_schema(&state, store, sequence) else { return Ok(false) };
    if schema == dataset.schema {
        return Ok(true);
    }
    let existing_properties = schema.properties[..dataset.schema.properties.len()].to_vec();
    context.catalog.propose(WidenDataset { dataset_id, properties: existing_properties }).await?;
    let command = PutDataset { name: dataset.name.clone(), properties: schema.properties, event_order: None };
    let dataset = context.catalog.propose(command).await?;
    Ok(find_required_schema(&context.catalog.get_state(), store, sequence).as_ref() == Some(&dataset.schema))
}

/// What a stale store can contribute to the range of a replica.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct StorePart {
    pub history_id: HistoryId,
    pub range: HashRange,
    /// The applied sequence.
    pub sequence: Sequence,
}

impl StorePart {
    pub fn from_store(store: &OpenStore) -> Self {
        Self { history_id: store.history_id(), range: store.key().range, sequence: store.applied_sequence() }
    }
}

/// Returns, for each history that has them, some of `stores` that tile `range`. Of equal ones it selects the first.
pub(super) fn select_tiling_parts<T>(
    range: HashRange,
    stores: impl IntoIterator<Item = T>,
    get_part: impl Fn(&T) -> StorePart,
) -> BTreeMap<HistoryId, Vec<T>> {
    let mut parts_by_history: BTreeMap<HistoryId, Vec<T>> = BTreeMap::new();
    for store in stores {
        parts_by_history.entry(get_part(&store).history_id).or_default().push(store);
    }
    parts_by_history.retain(|_, parts| {
        // Ranges are only ever split, so two of them are either disjoint or nested.
        parts.sort_by_key(|store| {
            let part = get_part(store);
            (part.range.first, part.range.last, Reverse(part.sequence))
        });
        parts.dedup_by(|store, kept_store| get_part(store).range.intersect(get_part(kept_store).range).is_some());
        range.is_tiled_by(parts.iter().map(|store| get_part(store).range))
    });
    parts_by_history
}

/// Returns a stale store of `key` for each lost history that has split it into parts which are all in `stale_stores`.
pub(super) async fn join_split_stores(
    context: &Arc<Context>,
    directories: &Directories,
    state: &CatalogState,
    key: ReplicaKey,
    stale_stores: &[Arc<OpenStore>],
) -> Result<Vec<Arc<OpenStore>>, StorageError> {
    let parts = stale_stores.iter().filter(|store| store.key() != key && key.covers(store.key())).cloned();
    let mut joined_stores = Vec::new();
    for (history_id, parts) in select_tiling_parts(key.range, parts, |store| StorePart::from_store(store)) {
        let sequences = parts.iter().map(|part| part.applied_sequence());
        let (sequence, max_sequence) = (sequences.clone().min().unwrap_or_default(), sequences.max());
        // The join drops the later commits of the other parts, so the surviving log must lack those.
        let surviving_log_end = state.find_next_override(history_id.override_id).map(|next| next.sequence);
        let keeps_surviving_commits =
            Some(sequence) == max_sequence || surviving_log_end.is_some_and(|end| sequence.next() >= end);
        let is_joined = |store: &Arc<OpenStore>| {
            store.key().covers(key) && store.history_id() == history_id && store.applied_sequence() >= sequence
        };
        if !keeps_surviving_commits
            || !parts.iter().all(|part| part.has_snapshot(sequence))
            || stale_stores.iter().any(is_joined)
        {
            continue;
        }
        let directory = directories.allocate(context, key, history_id);
        let part_directories =
            Vec::from_iter(parts.iter().map(|part| directories.allocate(context, part.key(), history_id)));
        let join_parts = move |_: &Context| {
            let rewound_parts = parts
                .iter()
                .zip(&part_directories)
                .map(|(part, directory)| part.derive_at(&directory.path, part.key().range, sequence, None));
            let rewound_parts = rewound_parts.collect::<Result<Vec<Store>, _>>()?;
            let store = Store::derive(&Vec::from_iter(&rewound_parts), &directory.path, key.range)?;
            let store = OpenStore::new(store, directory);
            store.freeze();
            Ok(store)
        };
        match context.run_storage_job(join_parts).await {
            Err(error) if error.is_corruption() => tracing::warn!("the stores of {key} cannot be joined: {error}"),
            outcome => joined_stores.push(outcome?),
        }
    }
    Ok(joined_stores)
}
