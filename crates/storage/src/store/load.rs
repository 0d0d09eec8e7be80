//! Prepares and applies bulk loads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use userseq_model::query::Matcher;
use userseq_model::{
    Coverage, DeclaredKey, DuplicateCounts, HashRange, IdentityRules, Overlaps, Schema, Sequence, Timestamp,
};

use super::Store;
use super::kept_columns::{Change, KeptColumns, LoadInput};
use super::layer::{Layer, LayerRun};
use super::prepared_merge::PreparedMerge;
use super::state::{MissedCommit, State};
use crate::build::BuildPlan;
use crate::duplicates::{FileColumns, LateRows, count_overlaps, find_late_repeats, probe_runs};
use crate::latest_timestamp::find_latest_timestamp;
use crate::mask::Mask;
use crate::{MergeInput, Result, RunView, Slice, Snapshot, StorageError};

/// The runs of a bulk load that is not committed yet. Dropping it deletes them; they do not survive a restart.
#[derive(Debug)]
pub struct PreparedLoad {
    directory_path: String,
    key: DeclaredKey,
    /// The rows as they are in the input.
    layer: Layer,
    kept_columns: KeptColumns,
    /// The rows that the load replaces, by layer id and run.
    replaced_rows: BTreeMap<u64, Vec<Mask>>,
    /// The layers that may have other ties of the load's rows than those that it replaces.
    tied_layer_ids: BTreeSet<u64>,
    counts: DuplicateCounts,
    /// The events that the load deletes, whether or not it has a copy of them.
    deleted_events: Vec<RunView>,
    /// Their rows, like `replaced_rows`.
    deleted_rows: BTreeMap<u64, Vec<Mask>>,
    keyless_rows: Coverage,
    /// The arguments of [`Self::hide_repeats_after`].
    probe: Option<(Sequence, IdentityRules)>,
    pub(super) prepared_merge: Option<Arc<PreparedMerge>>,
}

impl PreparedLoad {
    /// Returns the number of distinct events.
    pub fn event_count(&self) -> u64 {
        self.layer.runs.iter().map(|run| run.run.event_count() as u64).sum()
    }

    /// Returns the numbers of input rows, duplicates and conflicts.
    pub fn get_counts(&self) -> &DuplicateCounts {
        &self.counts
    }

    /// Returns the number of rows that keep a stored value, as of the last [`Store::update_load`].
    pub fn count_combined_rows(&self) -> u64 {
        self.kept_columns.combined_rows.iter().map(|mask| mask.hidden_count() as u64).sum()
    }

    /// Returns the greatest timestamp of the events that is at most `bound`.
    pub fn find_latest_timestamp(&self, bound: Timestamp) -> Result<Option<Timestamp>> {
        find_latest_timestamp(&self.list_views(), HashRange::FULL, bound)
    }

    /// Makes the commit drop each row that has a stored copy, which it would otherwise replace. The counts and the [`Overlaps`]
    /// are those of a load that replaces them. It excludes [`Store::add_replaced_range`].
    pub fn keep_stored_events(&mut self) {
        self.kept_columns.keeps_events = true;
        self.kept_columns.invalidate();
    }

    /// Finds the rows whose key is null, for [`Self::get_keyless_rows`].
    pub fn find_keyless_rows(&mut self) -> Result<()> {
        let snapshot = Snapshot::new(Sequence::MAX, HashRange::FULL, self.list_views().into());
        self.keyless_rows = snapshot.find_keyless_rows(HashRange::FULL, &self.key)?;
        Ok(())
    }

    /// Returns the result of [`Self::find_keyless_rows`], if that was called.
    pub fn get_keyless_rows(&self) -> &Coverage {
        &self.keyless_rows
    }

    /// Makes the commit also hide the live rows that would be repeats under `rules` if they followed it. The load must have no
    /// [`Overlaps`] with the commits up to `probed_sequence`, whose layers are skipped.
    pub fn hide_repeats_after(&mut self, probed_sequence: Sequence, rules: IdentityRules) {
        self.probe = Some((probed_sequence, rules)).filter(|(_, rules)| !rules.append || !rules.key.is_empty());
    }

    /// Adds the rows of [`Self::hide_repeats_after`] to the deleted events.
    fn delete_late_repeats(&mut self, store: &Store) -> Result<()> {
        let Some((probed_sequence, rules)) = self.probe.take() else { return Ok(()) };
        let layers = self.probe_store(store)?;
        let late_layers = layers.iter().filter(|layer| layer.sequences.last() > Some(&probed_sequence));
        let remaining_views = &self.list_remaining_views(late_layers);
        let views = layers.iter().flat_map(|layer| layer.iter_latest_views().zip(&self.replaced_rows[&layer.id]));
        let replaced_views = &Vec::from_iter(views.filter(|(_, rows)| rows.hidden_count() > 0).map(|(view, _)| view));
        let rows = LateRows { remaining_views, load_views: &self.list_views(), replaced_views };
        let repeats = find_late_repeats(rows, &rules, (store.hash_range, &store.options))?;
        for layer in layers.iter().filter(|_| !repeats.is_empty()) {
            let mut masks = layer.find_copies(&repeats, &self.key)?;
            let deleted_rows = self.deleted_rows.remove(&layer.id).unwrap_or_default();
            masks.iter_mut().zip(&deleted_rows).for_each(|(mask, deleted_rows)| mask.extend(deleted_rows));
            self.deleted_rows.insert(layer.id, masks);
        }
        self.deleted_events.extend(repeats);
        Ok(())
    }

    /// Returns the rows of the probed `layers` that may be ties of the load's, and that it neither replaces nor deletes.
    fn list_remaining_views<'a>(&self, layers: impl IntoIterator<Item = &'a Layer>) -> Vec<RunView> {
        let layers = layers.into_iter().filter(|layer| self.tied_layer_ids.contains(&layer.id));
        layers.flat_map(|layer| Vec::from_iter(self.hide_replaced_rows(layer).iter_latest_views())).collect()
    }

    /// Returns `layer` without the rows that the load replaces or deletes.
    fn hide_replaced_rows(&self, layer: &Layer) -> Layer {
        let mut layer = layer.clone();
        for rows in [&self.replaced_rows, &self.deleted_rows] {
            layer.hide_rows(Sequence::MAX, rows.get(&layer.id).cloned().unwrap_or_default());
        }
        layer
    }

    /// Returns `layer` as the commit would leave it. It counts as claimed if the load cannot tell.
    pub(super) fn predict_layer(&self, layer: &Layer) -> Layer {
        let is_known = self.replaced_rows.contains_key(&layer.id) && !self.kept_columns.keeps_events;
        Layer { is_claimed: layer.is_claimed || !is_known, ..self.hide_replaced_rows(layer) }
    }

    /// Returns the runs that the commit would add now.
    pub(super) fn list_runs(&self) -> Vec<LayerRun> {
        let mut layer = self.layer.clone();
        layer.hide_rows(Sequence::MAX, self.kept_columns.combined_rows.clone());
        layer.remove_hidden_runs();
        [&layer.runs[..], &self.kept_columns.layer.runs].concat()
    }

    fn list_views(&self) -> Vec<RunView> {
        self.layer.iter_latest_views().collect()
    }

    fn probe_layers<'a>(&mut self, layers: impl IntoIterator<Item = &'a Layer>) -> Result<()> {
        let views = self.list_views();
        for layer in layers {
            if self.replaced_rows.contains_key(&layer.id) {
                continue;
            }
            let (masks, has_other_ties) = probe_runs(&layer.list_initial_views(), &views, &self.key)?;
            self.tied_layer_ids.extend(has_other_ties.then_some(layer.id));
            if !self.deleted_events.is_empty() {
                self.deleted_rows.insert(layer.id, layer.find_copies(&self.deleted_events, &self.key)?);
            }
            self.replaced_rows.insert(layer.id, masks);
        }
        Ok(())
    }

    /// Probes the layers of the newest snapshot of `store`, and returns them.
    fn probe_store(&mut self, store: &Store) -> Result<Vec<Layer>> {
        let layers = store.state.lock().list_layers_without(&BTreeMap::new());
        self.probe_layers(&layers).map(|()| layers)
    }

    /// Returns each run of the newest snapshot of `store`, with the number of its events that the load replaces.
    fn count_replaced_rows(&mut self, store: &Store) -> Result<Vec<(RunView, usize)>> {
        let layers = self.probe_store(store)?;
        let views = layers.iter().flat_map(|layer| layer.iter_latest_views().zip(&self.replaced_rows[&layer.id]));
        Ok(views.map(|(view, rows)| (view.clone(), rows.count_rows_not_in(view.mask.as_deref()))).collect())
    }
}

impl Store {
    /// Does the slow part of a bulk load before its commit: writes its runs and finds the rows that it replaces.
    ///
    /// `slices` are in input order, and count as having every column. Of the rows with one identity the first is kept.
    pub fn prepare_load(&self, schema: &Schema, slices: &[Slice]) -> Result<PreparedLoad> {
        let read_inputs = |_| Ok(MergeInput::from_slices(slices));
        self.prepare_load_in_jobs(schema, IdentityRules::default(), FileColumns::default(), 1, read_inputs)
    }

    /// Like [`Self::prepare_load`], for input that exceeds memory. The store's hash range is split into `job_count`
    /// ranges, and `read_inputs` returns the rows of each in turn. Their new origins give the input order and their `columns`.
    pub fn prepare_load_in_jobs(
        &self,
        schema: &Schema,
        rules: impl Into<IdentityRules>,
        columns: FileColumns,
        job_count: usize,
        mut read_inputs: impl FnMut(HashRange) -> Result<Vec<MergeInput>>,
    ) -> Result<PreparedLoad> {
        let (rules, mut layer, mut counts) = (rules.into(), Layer::create_uncommitted(), DuplicateCounts::default());
        for range in self.hash_range.split(job_count) {
            let inputs = read_inputs(range)?;
            let plan =
                BuildPlan::for_load(schema, rules.clone(), &inputs).with_stored_origins(columns.set_indexes.clone());
            let runs = plan.build_counted_runs(range, &self.options, Some(&self.directory), Some(&mut counts))?;
            layer.runs.extend(runs.into_iter().map(LayerRun::new));
        }
        let kept_columns = KeptColumns::new(columns, &mut self.state.lock());
        let mut load = PreparedLoad {
            directory_path: self.directory.path.clone(),
            key: rules.key,
            layer,
            kept_columns,
            replaced_rows: BTreeMap::new(),
            tied_layer_ids: BTreeSet::new(),
            counts,
            deleted_events: Vec::new(),
            deleted_rows: BTreeMap::new(),
            keyless_rows: Coverage::default(),
            probe: None,
            prepared_merge: None,
        };
        load.probe_store(self).map(|_| load)
    }

    /// Makes `load`, prepared by this store, also delete the events in `times` of the retained snapshot `base_sequence`.
    /// It keeps no value of those events.
    pub fn add_replaced_range(
        &self,
        load: &mut PreparedLoad,
        base_sequence: Sequence,
        times: &Range<Timestamp>,
    ) -> Result<()> {
        let events = self.snapshot(base_sequence)?.select_events(self.hash_range, times, &Matcher::default())?;
        let has_times = |view: &&RunView| view.run.time_range().0 < times.end && view.run.time_range().1 >= times.start;
        load.deleted_events = events.runs.iter().filter(has_times).cloned().collect();
        load.replaced_rows.clear();
        load.kept_columns.invalidate();
        load.probe_store(self).map(drop)
    }

    /// Brings `load`, prepared by this store, up to date with the newest snapshot: finds the rows that it replaces, and
    /// copies the values that it keeps of them. The first call may take as long as the preparation, and later ones depend on
    /// the commits, flushes and merges since. Calling it keeps [`Self::apply_load`] short.
    pub fn update_load(&self, load: &mut PreparedLoad) -> Result<()> {
        load.probe_store(self)?;
        let input = LoadInput { layer: &load.layer, key: &load.key, deleted_events: &load.deleted_events };
        load.kept_columns.update(self, input)
    }

    /// Estimates the bytes that the first [`Self::update_load`] writes.
    pub fn estimate_combined_bytes(&self, load: &mut PreparedLoad) -> Result<u64> {
        let own_bytes: u64 = load.layer.runs.iter().map(|run| run.run.byte_count() as u64).sum();
        let own_row_bytes = own_bytes / load.event_count().max(1);
        let mut runs = load.count_replaced_rows(self)?;
        runs.retain(|(view, _)| load.kept_columns.may_keep_values(view, &load.key));
        let get_row_bytes = |view: &RunView| own_row_bytes + (view.run.byte_count() / view.run.event_count()) as u64;
        Ok(runs.iter().map(|(view, row_count)| *row_count as u64 * get_row_bytes(view)).sum())
    }

    /// Returns the number of events of the newest snapshot that `load`, prepared by this store, replaces.
    pub fn count_replaced_events(&self, load: &mut PreparedLoad) -> Result<u64> {
        Ok(load.count_replaced_rows(self)?.iter().map(|(_, row_count)| *row_count as u64).sum())
    }

    /// Returns the [`Overlaps`] of `load`, prepared by this store, with the newest snapshot. It must follow
    /// [`Self::update_load`].
    pub fn count_overlaps(&self, load: &mut PreparedLoad) -> Result<Overlaps> {
        let layers = load.probe_store(self)?;
        let stored_views = Vec::from_iter(layers.iter().flat_map(Layer::iter_latest_views));
        let remaining_views = load.list_remaining_views(&layers);
        let combined_views = Vec::from_iter(load.kept_columns.layer.iter_latest_views());
        let kept_views = if load.kept_columns.keeps_events { &stored_views } else { &combined_views };
        count_overlaps(&load.list_views(), kept_views, &remaining_views, &stored_views, &load.key)
    }

    /// Gives the properties of `load`, prepared by this store, their indexes in `schema`. It reads only the footers of the
    /// runs, and nothing if they have those indexes.
    pub fn reorder_load_properties(&self, load: &mut PreparedLoad, schema: &Schema) -> Result<()> {
        let names = Arc::new(Vec::from_iter(schema.properties.iter().map(|property| property.name.clone())));
        let runs = load.layer.runs.iter_mut().chain(&mut load.kept_columns.layer.runs);
        for LayerRun { run, file, .. } in runs.filter(|run| !run.run.has_property_order(&names)) {
            let file = file.as_ref().expect("the runs of a load are on disk");
            let reopened_run = self.directory.open_run(file, run.stored.trailer.checksum)?;
            *run = Arc::new(reopened_run.reorder_properties(names.clone())?);
        }
        Ok(())
    }

    /// Commits `load` at `sequence`, after all earlier commits were applied. From that snapshot on its events replace
    /// older copies. It only has to process what has changed since [`Self::update_load`].
    ///
    /// Nothing happens if `sequence` was already applied. The load is durable after the next flush.
    pub fn apply_load(&self, sequence: Sequence, mut load: PreparedLoad) -> Result<()> {
        if load.directory_path != self.directory.path {
            let message =
                format!("a load prepared in `{}` cannot be applied to `{}`", load.directory_path, self.directory.path);
            return Err(StorageError::Invalid(message));
        }
        let _apply_guard = self.apply_lock.lock();
        if sequence <= self.applied_sequence() {
            return Ok(());
        }
        self.update_load(&mut load)?;
        load.delete_late_repeats(self)?;
        loop {
            let mut state = self.state.lock();
            let layers = state.list_layers_without(&load.replaced_rows);
            if layers.is_empty() {
                commit_load(&mut state, sequence, &mut load);
                return Ok(());
            }
            drop(state);
            load.probe_layers(&layers)?;
        }
    }
}

/// Publishes `load`, which has probed every current layer. Drop it after releasing the lock, because that may unlink files.
fn commit_load(state: &mut State, sequence: Sequence, load: &mut PreparedLoad) {
    let mut views = [&load.list_views()[..], &load.deleted_events].concat();
    state.sequences.advance(sequence, !views.is_empty());
    if views.is_empty() {
        return;
    }
    if load.kept_columns.keeps_events {
        views.clone_from(&load.deleted_events);
        load.replaced_rows.values_mut().for_each(|masks| masks.fill(Mask::default()));
    }
    for (layer_id, deleted_rows) in &load.deleted_rows {
        let masks = load.replaced_rows.get_mut(layer_id).into_iter().flatten();
        masks.zip(deleted_rows).for_each(|(mask, deleted_rows)| mask.extend(deleted_rows));
    }
    state.hide_rows(sequence, std::mem::take(&mut load.replaced_rows), &MissedCommit::Load(views, load.key.clone()));
    if let Some(merge) = load.prepared_merge.take() {
        load.prepared_merge = state.committed_merge.replace((sequence, merge)).map(|(_, earlier_merge)| earlier_merge);
    }
    let combined_rows = std::mem::take(&mut load.kept_columns.combined_rows);
    for (runs, masks) in [(&load.layer.runs, combined_rows), (&load.kept_columns.layer.runs, Vec::new())] {
        let mut layer = Layer::new(state.allocate_layer_id(), vec![sequence], runs.clone());
        layer.hide_rows(sequence, masks);
        layer.remove_hidden_runs();
        if !layer.runs.is_empty() {
            state.publish_change(|_| Change::Addition(layer.iter_latest_views().collect()));
            state.layers.push(layer);
        }
    }
}
