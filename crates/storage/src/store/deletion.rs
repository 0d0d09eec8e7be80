//! Applies deletions, and later removes the bytes of the deleted events.
//!
//! A deletion hides rows with masks, so older snapshots stay exact. A *purge* then rewrites the layers that *predate* it.
//!
//! Invariant: a run has only the bytes of its own rows, so it has none of a deleted event unless a mask hides a row, or the
//! deletion did not reach all its rows: those that a split gave to another store, or those of a retired layer. A layer
//! whose first sequence is at least that of a deletion has none either. The exception is a load that had copied
//! values of those events, and has a mask from before its first sequence to show it.

use std::collections::BTreeMap;
use std::sync::Arc;

use userseq_model::{DeletionFilter, HashRange, Id, Sequence, Timestamp};

use super::Store;
use super::kept_columns::Change;
use super::layer::Layer;
use super::state::{MissedCommit, State};
use crate::format::TAGGED_VERSION;
use crate::mask::Mask;
use crate::{Result, RunView};

/// The rows that a deletion will hide.
#[derive(Debug)]
pub(super) struct PreparedDeletion {
    filter: Arc<DeletionFilter>,
    masks_by_layer: BTreeMap<u64, Vec<Mask>>,
}

impl Store {
    /// Does the slow part of deleting the events that match `filter`, which reads most timestamps, before its commit.
    /// [`Self::apply_deletion`] then reads only the layers that have appeared since. It replaces an earlier preparation.
    pub fn prepare_deletion(&self, filter: &Arc<DeletionFilter>) -> Result<()> {
        let mut prepared = self.prepared_deletion.lock();
        prepared.take_if(|prepared| prepared.filter != *filter);
        let PreparedDeletion { masks_by_layer, .. } = prepared
            .get_or_insert_with(|| PreparedDeletion { filter: filter.clone(), masks_by_layer: BTreeMap::new() });
        let layers = self.state.lock().list_layers_without(masks_by_layer);
        for layer in layers {
            masks_by_layer.insert(layer.id, layer.find_deleted_rows(filter)?);
        }
        Ok(())
    }

    /// Hides, from the snapshot `sequence` on, the applied events that match `filter`. An event that a later commit
    /// repeats is new. Nothing happens if `sequence` was already applied. The deletion is durable after the next flush.
    pub fn apply_deletion(&self, sequence: Sequence, filter: &Arc<DeletionFilter>) -> Result<()> {
        let _apply_guard = self.apply_lock.lock();
        if sequence <= self.applied_sequence() {
            return Ok(());
        }
        let prepared = match **filter {
            DeletionFilter::Users(_) => None,
            _ => self.prepared_deletion.lock().take_if(|prepared| prepared.filter == *filter),
        };
        let mut masks_by_layer = prepared.map(|prepared| prepared.masks_by_layer).unwrap_or_default();
        loop {
            let mut state = self.state.lock();
            let layers = state.list_layers_without(&masks_by_layer);
            if layers.is_empty() {
                state.sequences.advance(sequence, true);
                if let DeletionFilter::Before(cutoff) = **filter {
                    state.expiry_cutoff = Some(cutoff);
                }
                state.hide_rows(sequence, masks_by_layer, &MissedCommit::Deletion(filter.clone()));
                return Ok(());
            }
            drop(state);
            for layer in layers {
                masks_by_layer.insert(layer.id, layer.find_deleted_rows(filter)?);
            }
        }
    }

    /// Returns whether [`Self::purge`] has a layer to rewrite for the deletions up to `sequence`.
    pub fn needs_purge(&self, sequence: Sequence) -> bool {
        self.state.lock().iter_current_layers().any(|layer| layer.predates(sequence))
    }

    /// Returns the lowest floor that releases every rewritten layer that predates the deletion `sequence`. It exceeds
    /// `sequence` if the rewrite included later commits.
    pub fn find_purging_floor(&self, sequence: Sequence) -> Sequence {
        let state = self.state.lock();
        let layers = state.layers.iter().filter(|layer| layer.predates(sequence));
        layers.filter_map(|layer| layer.retired_at).fold(Sequence::ZERO, Sequence::max)
    }

    /// Returns a sequence such that no file in the manifest has a byte of the events deleted up to it.
    pub fn purged_sequence(&self) -> Sequence {
        self.purged_sequence.load()
    }
}

/// Returns [`Store::purged_sequence`] for a manifest of `layers` at `durable_sequence`.
pub(super) fn find_purged_sequence(layers: &[Layer], durable_sequence: Sequence) -> Sequence {
    layers.iter().map(Layer::get_purged_sequence).fold(durable_sequence, Sequence::min)
}

impl State {
    /// Returns the current layers whose id is not a key of `masks_by_layer`.
    pub fn list_layers_without(&self, masks_by_layer: &BTreeMap<u64, Vec<Mask>>) -> Vec<Layer> {
        self.iter_current_layers().filter(|layer| !masks_by_layer.contains_key(&layer.id)).cloned().collect()
    }

    /// Hides rows of the current layers from `sequence` on, and makes the running merges hide them in their outputs.
    pub fn hide_rows(
        &mut self,
        sequence: Sequence,
        mut masks_by_layer: BTreeMap<u64, Vec<Mask>>,
        commit: &MissedCommit,
    ) {
        let has_matcher =
            matches!(commit, MissedCommit::Deletion(filter) if matches!(**filter, DeletionFilter::Events(_)));
        self.publish_change(|state| {
            let earlier_views = if has_matcher { state.list_latest_views() } else { Vec::new() };
            Change::Removal { sequence, commit: commit.clone(), earlier_views }
        });
        self.missed_commits.values_mut().for_each(|commits| commits.push((sequence, commit.clone())));
        for layer in self.layers.iter_mut().filter(|layer| layer.is_current()) {
            if let Some(masks) = masks_by_layer.remove(&layer.id) {
                layer.hide_rows(sequence, masks);
            }
        }
    }
}

impl Layer {
    /// Returns whether the layer's files may have a byte of the events deleted up to `sequence`.
    pub fn predates(&self, sequence: Sequence) -> bool {
        self.retired_at.is_some_and(|retired_at| retired_at.max(self.sequences[0]) < sequence)
            || self.list_durable_layers().iter().any(|layer| layer.get_purged_sequence() < sequence)
    }

    /// Returns a sequence such that the layer's runs have no byte of the events deleted up to it.
    fn get_purged_sequence(&self) -> Sequence {
        let first_sequence = self.sequences[0];
        // The manifests of earlier formats do not record splits.
        let is_migrated = self.runs.iter().any(|run| run.run.stored.trailer.version < TAGGED_VERSION);
        let last_reached_sequences = [self.retired_at, self.narrowed_at, is_migrated.then_some(first_sequence)];
        let unmasked_sequences = self
            .iter_mask_sequences()
            .map(|sequence| if sequence == first_sequence { sequence } else { Sequence(sequence.0.saturating_sub(1)) });
        let last_reached_sequences = last_reached_sequences.into_iter().flatten().map(|last| last.max(first_sequence));
        last_reached_sequences.chain(unmasked_sequences).fold(Sequence::MAX, Sequence::min)
    }

    /// Returns, for each of [`Self::list_all_runs`], its rows that `commit` hides.
    pub fn find_hidden_rows(&self, commit: &MissedCommit) -> Result<Vec<Mask>> {
        match commit {
            MissedCommit::Load(runs, key) => self.find_copies(runs, key),
            MissedCommit::Deletion(filter) => self.find_deleted_rows(filter),
        }
    }

    /// Returns, for each of [`Self::list_all_runs`], its rows that match `filter`.
    fn find_deleted_rows(&self, filter: &DeletionFilter) -> Result<Vec<Mask>> {
        let runs = self.list_all_runs();
        match filter {
            DeletionFilter::Users(user_ids) => {
                let mut users: Vec<_> =
                    user_ids.iter().map(|id| Id::parse(id)).map(|id| (id.hash_user(), id)).collect();
                users.sort_unstable_by_key(|(hash, _)| *hash);
                runs.iter().map(|run| find_user_rows(&run.get_view(Sequence::ZERO), &users)).collect()
            }
            DeletionFilter::Before(cutoff) => {
                runs.iter().map(|run| find_expired_rows(&run.get_view(Sequence::ZERO), *cutoff)).collect()
            }
            DeletionFilter::Events(events) => runs
                .iter()
                .map(|run| run.get_view(Sequence::ZERO).find_rows(events.range(), events.matcher(), true))
                .collect(),
        }
    }
}

/// `users` has the hash and the id of each user, in ascending order of hash.
fn find_user_rows(view: &RunView, users: &[(u64, Id)]) -> Result<Mask> {
    let mut mask = Mask::default();
    for block_index in view.run.find_block_indexes(view.hash_range) {
        let reader = view.run.open_transient_reader();
        let block = reader.read_block(block_index)?;
        let Some(block_range) = block.info().hash_range().intersect(view.hash_range) else { continue };
        let later_users = &users[users.partition_point(|(hash, _)| *hash < block_range.first)..];
        for &(hash, user_id) in later_users.iter().take_while(|(hash, _)| *hash <= block_range.last) {
            let range = HashRange::new(hash, hash);
            let stored_ids = block.user_ids()?;
            // Another user may have the same hash.
            let Some(user) = block.find_users(range)?.find(|&user| stored_ids.get(user) == user_id.into()) else {
                continue;
            };
            for section in block.sections() {
                let rows = section.user_offsets()?.get_offset_range(section.find_entries(user..user + 1)?);
                mask.hide_rows(block.index(), section, rows);
            }
        }
    }
    Ok(mask)
}

fn find_expired_rows(view: &RunView, cutoff: Timestamp) -> Result<Mask> {
    let mut mask = Mask::default();
    for block_index in view.run.find_block_indexes(view.hash_range) {
        let reader = view.run.open_transient_reader();
        let block = reader.read_block(block_index)?;
        let users = block.find_users(view.hash_range)?;
        for section in block.sections().filter(|section| section.time_range().0 < cutoff) {
            let (first_timestamps, timestamps) = (section.first_timestamps()?, section.timestamps()?);
            let offsets = section.user_offsets()?;
            let entries = section.find_entries(users.clone())?.filter(|&entry| first_timestamps.get(entry) < cutoff);
            let rows = entries.flat_map(|entry| {
                offsets.get_offset_range(entry..entry + 1).take_while(|&row| timestamps.get(row) < cutoff)
            });
            mask.hide_rows(block.index(), section, rows);
        }
    }
    Ok(mask)
}
