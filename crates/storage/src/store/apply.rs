//! Applies live commits and bulk loads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use userseq_model::query::Matcher;
use userseq_model::{
    DuplicateCounts, EventBatch, HashRange, IdentityPrecision, PrecisionMap, Schema, Sequence, Timestamp,
};

use super::Store;
use super::layer::{Layer, LayerRun};
use super::state::{MissedCommit, State};
use crate::build::BuildPlan;
use crate::duplicates::{SpellingRules, find_copies, find_respelled_rows};
use crate::latest_timestamp::find_latest_timestamp;
use crate::mask::Mask;
use crate::{MergeInput, Result, RunView, Slice, Snapshot, StorageError};

/// The runs of a bulk load that is not committed yet. Dropping it deletes them; they do not survive a restart.
#[derive(Debug)]
pub struct PreparedLoad {
    directory_path: String,
    pub(super) runs: Vec<LayerRun>,
    /// The rows that the load replaces, by layer id and run.
    replaced_rows: BTreeMap<u64, Vec<Mask>>,
    counts: DuplicateCounts,
    /// The events that the load deletes, whether or not it has a copy of them.
    deleted_events: Vec<RunView>,
    /// Their rows, like `replaced_rows`.
    deleted_rows: BTreeMap<u64, Vec<Mask>>,
    spellings: Box<SpellingCheck>,
}

/// The state of [`Store::count_respelled_events`].
#[derive(Debug, Default)]
struct SpellingCheck {
    /// The runs that have a text with another spelling, once it has listed them.
    ambiguous_runs: Option<Vec<RunView>>,
    /// The layers with which it has compared them.
    compared_layer_ids: BTreeSet<u64>,
    /// Its last result.
    respelled_count: u64,
    /// Whether a slice has respellings that [`Store::check_respellings`] has yet to read.
    has_unchecked_respellings: bool,
}

impl PreparedLoad {
    /// Returns the number of distinct events.
    pub fn event_count(&self) -> u64 {
        self.runs.iter().map(|run| run.run.event_count() as u64).sum()
    }

    /// Returns the numbers of input rows, duplicates and conflicts.
    pub fn get_counts(&self) -> &DuplicateCounts {
        &self.counts
    }

    /// Returns the greatest timestamp of the events that is at most `bound`.
    pub fn find_latest_timestamp(&self, bound: Timestamp) -> Result<Option<Timestamp>> {
        find_latest_timestamp(&self.list_views(), HashRange::FULL, bound)
    }

    /// Returns whether a later commit can change the result of [`Store::count_respelled_events`].
    pub fn needs_spelling_check(&self) -> bool {
        self.spellings.respelled_count == 0
            && self.spellings.ambiguous_runs.as_ref().is_none_or(|runs| !runs.is_empty())
    }

    /// Returns whether [`Store::check_respellings`] has work to do.
    pub fn has_unchecked_respellings(&self) -> bool {
        self.spellings.has_unchecked_respellings
    }

    /// Returns the runs of `layer`, which was probed, without the rows that the commit hides.
    fn list_remaining_views(&self, layer: &Layer) -> Vec<RunView> {
        let mut layer = layer.clone();
        for rows in [&self.replaced_rows, &self.deleted_rows] {
            layer.hide_rows(Sequence::MAX, rows.get(&layer.id).cloned().unwrap_or_default());
        }
        layer.iter_latest_views().collect()
    }

    fn list_views(&self) -> Vec<RunView> {
        self.runs.iter().map(|run| run.get_view(Sequence::ZERO)).collect()
    }

    fn probe_layers(&mut self, layers: Vec<Layer>) -> Result<()> {
        let views = self.list_views();
        for layer in layers {
            self.replaced_rows.insert(layer.id, layer.find_copies(&views)?);
            if !self.deleted_events.is_empty() {
                self.deleted_rows.insert(layer.id, layer.find_copies(&self.deleted_events)?);
            }
        }
        Ok(())
    }
}

impl Store {
    /// Applies, in memory, the live commits after the applied sequence and up to `sequence`, given in commit order.
    ///
    /// An event whose identity the store already has is dropped, and rows outside the store's range are ignored.
    /// Nothing happens if `sequence` was already applied, or after an error.
    pub fn apply_live(&self, sequence: Sequence, schema: &Schema, slices: &[Slice]) -> Result<()> {
        self.apply_live_inputs(sequence, schema, IdentityPrecision::Exact, &MergeInput::from_slices(slices))
    }

    /// Like [`Self::apply_live`], for rows whose commit order is that of their new origins, then that of `inputs`.
    /// `precision` must be the same in all commits of the store, unless it is provisional.
    pub fn apply_live_inputs(
        &self,
        sequence: Sequence,
        schema: &Schema,
        precision: impl Into<PrecisionMap>,
        inputs: &[MergeInput],
    ) -> Result<()> {
        let _apply_guard = self.apply_lock.lock();
        if sequence <= self.applied_sequence() {
            return Ok(());
        }
        let plan = BuildPlan::for_live_commits(schema, precision.into(), inputs);
        let runs = plan.build_runs(self.hash_range, &self.options, None)?;
        let mut state = self.state.lock();
        let older_runs: Vec<RunView> = state.iter_current_layers().flat_map(Layer::iter_latest_views).collect();
        let mut layer =
            Layer::new(state.allocate_layer_id(), vec![sequence], runs.into_iter().map(LayerRun::new).collect());
        drop(state);

        // Hiding the duplicates is cheaper than encoding again. The layer's first merge drops them.
        layer.hide_rows(sequence, layer.find_copies(&older_runs)?);
        let has_changes = layer.estimate_visible_rows() > 0;
        let mut state = self.state.lock();
        state.sequences.advance(sequence, has_changes);
        state.layers.extend(has_changes.then_some(layer));
        Ok(())
    }

    /// Records that the commits after the applied sequence and up to `sequence` have nothing for this store.
    pub fn skip_commits(&self, sequence: Sequence) {
        let _apply_guard = self.apply_lock.lock();
        let sequences = &mut self.state.lock().sequences;
        sequences.advance(sequence.max(sequences.applied()), false);
    }

    /// Does the slow part of a bulk load before its commit: writes its runs and finds the rows that it replaces.
    ///
    /// `slices` are in input order. Identical rows without an event id are numbered across all slices; of other rows
    /// with one identity the first is kept.
    pub fn prepare_load(&self, schema: &Schema, slices: &[Slice]) -> Result<PreparedLoad> {
        self.prepare_load_in_jobs(schema, IdentityPrecision::Exact, 1, |_| Ok(MergeInput::from_slices(slices)))
    }

    /// Like [`Self::prepare_load`], for input that exceeds memory. The store's hash range is split into `job_count`
    /// ranges, and `read_inputs` returns the rows of each in turn. Their new origins give the input order.
    pub fn prepare_load_in_jobs(
        &self,
        schema: &Schema,
        precision: impl Into<PrecisionMap>,
        job_count: usize,
        mut read_inputs: impl FnMut(HashRange) -> Result<Vec<MergeInput>>,
    ) -> Result<PreparedLoad> {
        let mut load = PreparedLoad {
            directory_path: self.directory.path.clone(),
            runs: Vec::new(),
            replaced_rows: BTreeMap::new(),
            counts: DuplicateCounts::default(),
            deleted_events: Vec::new(),
            deleted_rows: BTreeMap::new(),
            spellings: Box::default(),
        };
        let precision = precision.into();
        for range in self.hash_range.split(job_count) {
            let mut inputs = read_inputs(range)?;
            inputs
                .iter_mut()
                .for_each(|input| load.spellings.has_unchecked_respellings |= input.slice.hide_respellings());
            let runs = BuildPlan::for_load(schema, precision.clone(), &inputs).build_counted_runs(
                range,
                &self.options,
                Some(&self.directory),
                Some(&mut load.counts),
            )?;
            load.runs.extend(runs.into_iter().map(LayerRun::new));
        }
        self.update_load(&mut load)?;
        Ok(load)
    }

    /// Makes `load`, prepared by this store, also delete the events in `times` of the retained snapshot `base_sequence`.
    pub fn add_replaced_range(
        &self,
        load: &mut PreparedLoad,
        base_sequence: Sequence,
        times: &Range<Timestamp>,
    ) -> Result<()> {
        let events = self.snapshot(base_sequence)?.select_events(self.hash_range, times, &Matcher::default())?;
        let has_times = |view: &&RunView| view.run.time_range().0 < times.end && view.run.time_range().1 >= times.start;
        load.deleted_events = events.runs.iter().filter(has_times).cloned().collect();
        let layers = self.state.lock().list_layers_without(&BTreeMap::new());
        load.replaced_rows.clear();
        load.probe_layers(layers)
    }

    /// Finds the rows that `load`, prepared by this store, replaces in the layers that have appeared since.
    /// Calling it after flushes and merges keeps [`Self::apply_load`] short however long the commit takes to come.
    pub fn update_load(&self, load: &mut PreparedLoad) -> Result<()> {
        let layers = self.state.lock().list_layers_without(&load.replaced_rows);
        load.probe_layers(layers)
    }

    /// Like [`Self::update_load`], and returns the number of events of the newest snapshot that `load` replaces.
    pub fn count_replaced_events(&self, load: &mut PreparedLoad) -> Result<u64> {
        let layers = self.probe_current_layers(load)?;
        let views = layers.iter().flat_map(|layer| layer.iter_latest_views().zip(&load.replaced_rows[&layer.id]));
        Ok(views.map(|(view, replaced_rows)| replaced_rows.count_rows_not_in(view.mask.as_deref()) as u64).sum())
    }

    /// Counts the events of `load` that the newest snapshot has only in another spelling, which the commit would keep. Each call
    /// compares only the layers that are new, and the first count above 0 is final.
    pub fn count_respelled_events(&self, load: &mut PreparedLoad, rules: SpellingRules) -> Result<u64> {
        if load.spellings.ambiguous_runs.is_none() {
            let select_view =
                |view| rules.matches_any_text(&view).map(|has_match| has_match.then_some(view)).transpose();
            load.spellings.ambiguous_runs =
                Some(load.list_views().into_iter().filter_map(select_view).collect::<Result<_>>()?);
        }
        if !load.needs_spelling_check() {
            return Ok(load.spellings.respelled_count);
        }
        let layers = self.probe_current_layers(load)?;
        let new_layers = layers.iter().filter(|layer| !load.spellings.compared_layer_ids.contains(&layer.id));
        let new_views = Vec::from_iter(new_layers.flat_map(|layer| load.list_remaining_views(layer)));
        let all_views = Vec::from_iter(layers.iter().flat_map(Layer::iter_latest_views));
        for view in load.spellings.ambiguous_runs.iter().flatten() {
            let rows = find_respelled_rows(view, &new_views, rules)?;
            if rows.hidden_count() > 0 {
                load.spellings.respelled_count += rows.count_rows_not_in(Some(&find_copies(view, &all_views)?)) as u64;
            }
        }
        load.spellings.compared_layer_ids = layers.iter().map(|layer| layer.id).collect();
        Ok(load.spellings.respelled_count)
    }

    /// Passes the rows of the slices of `load` that have respellings to `has_duplicate`, with the stored events. If it finds one,
    /// [`Self::count_respelled_events`] is above 0. The other arguments are those of [`Self::prepare_load_in_jobs`].
    pub fn check_respellings(
        &self,
        load: &mut PreparedLoad,
        schema: &Schema,
        job_count: usize,
        mut read_inputs: impl FnMut(HashRange) -> Result<Vec<MergeInput>>,
        mut has_duplicate: impl FnMut(&EventBatch, &Snapshot) -> Result<bool>,
    ) -> Result<()> {
        let slice_schema = schema.clone().with_respelling_column();
        'jobs: for range in self.hash_range.split(job_count) {
            let layers = self.probe_current_layers(load)?;
            let mut inputs = if layers.is_empty() { Vec::new() } else { read_inputs(range)? };
            if inputs.is_empty() {
                continue;
            }
            let create_snapshot = |views| Snapshot::new(Sequence::ZERO, self.hash_range, views);
            let remaining_events =
                create_snapshot(layers.iter().flat_map(|layer| load.list_remaining_views(layer)).collect());
            let all_events = create_snapshot(layers.iter().flat_map(Layer::iter_latest_views).collect());
            inputs.retain(|input| input.slice.has_respellings());
            let plan = BuildPlan::for_load(&slice_schema, IdentityPrecision::Exact.into(), &inputs);
            for (view, _file) in plan.build_runs(range, &self.options, Some(&self.directory))? {
                for batch in create_snapshot([view].into()).read_batches(range) {
                    let mut batch = batch?;
                    for respellings in batch.decode_respellings(schema) {
                        batch.respellings = respellings;
                        // An event that the load replaces is no duplicate, but shows that its row adds none either.
                        if has_duplicate(&batch, &remaining_events)? && has_duplicate(&batch, &all_events)? {
                            load.spellings.respelled_count += 1;
                            break 'jobs;
                        }
                    }
                }
            }
        }
        load.spellings.has_unchecked_respellings = false;
        Ok(())
    }

    /// Like [`Self::update_load`], and returns all layers of the newest snapshot.
    fn probe_current_layers(&self, load: &mut PreparedLoad) -> Result<Vec<Layer>> {
        let layers = self.state.lock().list_layers_without(&BTreeMap::new());
        load.probe_layers(
            layers.iter().filter(|layer| !load.replaced_rows.contains_key(&layer.id)).cloned().collect(),
        )?;
        Ok(layers)
    }

    /// Gives the properties of `load`, prepared by this store, their indexes in `schema`. It reads only the footers of the
    /// runs, and nothing if they have those indexes.
    pub fn reorder_load_properties(&self, load: &mut PreparedLoad, schema: &Schema) -> Result<()> {
        let names = Arc::new(Vec::from_iter(schema.properties.iter().map(|property| property.name.clone())));
        for LayerRun { run, file, .. } in load.runs.iter_mut().filter(|run| !run.run.has_property_order(&names)) {
            let file = file.as_ref().expect("the runs of a load are on disk");
            let reopened_run = self.directory.open_run(file, run.stored.trailer.checksum)?;
            *run = Arc::new(reopened_run.reorder_properties(names.clone())?);
        }
        Ok(())
    }

    /// Commits `load` at `sequence`, after all earlier commits were applied. From that snapshot on its events replace
    /// older copies. Only layers that appeared since [`Self::prepare_load`] are probed.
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
        loop {
            let mut state = self.state.lock();
            let layers = state.list_layers_without(&load.replaced_rows);
            if layers.is_empty() {
                commit_load(&mut state, sequence, load);
                return Ok(());
            }
            drop(state);
            load.probe_layers(layers)?;
        }
    }
}

/// Publishes `load`, which has probed every current layer.
fn commit_load(state: &mut State, sequence: Sequence, mut load: PreparedLoad) {
    let views = [load.list_views(), load.deleted_events].concat();
    state.sequences.advance(sequence, !views.is_empty());
    if views.is_empty() {
        return;
    }
    for (layer_id, deleted_rows) in load.deleted_rows {
        let masks = load.replaced_rows.get_mut(&layer_id).into_iter().flatten();
        masks.zip(deleted_rows).for_each(|(mask, deleted_rows)| mask.extend(&deleted_rows));
    }
    state.hide_rows(sequence, load.replaced_rows, &MissedCommit::Load(views));
    if !load.runs.is_empty() {
        let layer = Layer::new(state.allocate_layer_id(), vec![sequence], load.runs);
        state.layers.push(layer);
    }
}
