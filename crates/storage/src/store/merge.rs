//! Merges layers while commits continue.
//!
//! A merge claims its inputs, builds its outputs without a lock, and publishes them in one step. Retained snapshots
//! survive in one of two ways. A merge of unflushed layers, or into the cache, records in each row the sequence from
//! which it is visible, and drops its inputs. Any other merge keeps its inputs, as retired layers, until the floor
//! passes them. A retired layer is never cached: its files take its place, so that retention costs no memory.

use parking_lot::MutexGuard;
use userseq_model::{HashRange, Sequence};

use super::Store;
use super::layer::{Layer, LayerRun};
use super::policy::{MergeChoice, charge_scans, choose_backing_layers, choose_disk_merge, choose_memory_merge};
use super::prepared_merge::MergeOutput;
use super::state::State;
use super::windows::{OutputPlan, filter_recent_layers};
use crate::build::BuildPlan;
use crate::{Result, StoreOptions};

/// Where the output of a merge goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Destination {
    /// Memory, until the next flush.
    Memory,
    /// Memory, with the files of the inputs as its durable form. The inputs must be flushed and have static masks.
    /// Small layers have about one row per user and take four times the bytes of large ones, so rewriting them on disk
    /// would dominate the bytes written.
    Cache,
    /// Disk, in place of the small backing layers of the one input, which is cached and otherwise stays as it is.
    Backing,
    Disk,
}

/// The claim of one merge on its inputs. Dropping it releases them.
pub(super) struct Merge<'a> {
    store: &'a Store,
    inputs: Vec<Layer>,
    output_id: u64,
    floor: Sequence,
    /// For a purge: the output is built in any case, and is visible from no earlier sequence than this one.
    purge_sequence: Option<Sequence>,
    /// The outputs that loads had prepared from the inputs. Dropping them unlinks files, which must not happen under the lock.
    discarded_outputs: Vec<MergeOutput>,
}

impl Drop for Merge<'_> {
    fn drop(&mut self) {
        let mut state = self.store.state.lock();
        for input in &self.inputs {
            if let Some(layer) = state.find_layer(input.id) {
                layer.is_claimed = false;
            }
        }
        state.missed_commits.remove(&self.output_id);
        self.store.merge_ended.notify_all();
    }
}

impl<'a> Merge<'a> {
    /// Claims the current, unclaimed layers that satisfy `is_input`.
    pub fn claim(store: &'a Store, state: &mut State, is_input: impl Fn(&Layer) -> bool) -> Self {
        let output_id = state.allocate_layer_id();
        let (inputs, discarded_outputs) = (Vec::new(), Vec::new());
        let mut merge =
            Self { store, inputs, output_id, floor: Sequence::ZERO, purge_sequence: None, discarded_outputs };
        merge.extend_claim(state, is_input);
        merge
    }

    /// Also claims the current, unclaimed layers that satisfy `is_input`. The merge then starts from the newest snapshot.
    pub fn extend_claim(&mut self, state: &mut State, is_input: impl Fn(&Layer) -> bool) {
        let earlier_inputs = std::mem::take(&mut self.inputs);
        for layer in &mut state.layers {
            let is_new_input = layer.is_current() && !layer.is_claimed && is_input(layer);
            if is_new_input || earlier_inputs.iter().any(|input| input.id == layer.id) {
                layer.is_claimed = true;
                let prepared_merge = std::mem::take(&mut layer.prepared_merge).upgrade();
                self.discarded_outputs.extend(prepared_merge.and_then(|merge| merge.output.lock().take()));
                self.inputs.push(layer.clone());
            }
        }
        state.missed_commits.insert(self.output_id, Vec::new());
        self.floor = state.sequences.floor();
    }

    pub fn get_inputs(&self) -> &[Layer] {
        &self.inputs
    }

    /// Makes the merge part of the purge of the deletions up to `sequence`.
    pub fn for_purge(mut self, sequence: Sequence) -> Self {
        self.purge_sequence = Some(sequence);
        self
    }

    /// Builds and publishes one output, unless it would only repeat the input. The inputs must be open or of one window.
    pub fn run(self, destination: Destination) -> Result<()> {
        if destination == Destination::Backing {
            return self.merge_backing_layers();
        }
        let window = match &self.inputs[..] {
            [] => return Ok(()),
            [layer] if self.purge_sequence.is_none() && layer.is_compact() => return Ok(()),
            [layer, ..] => layer.window,
        };
        let is_replaceable = |layer: &Layer| !layer.is_flushed() && layer.has_static_masks(self.floor);
        let keeps_history = destination == Destination::Cache
            || (self.purge_sequence.is_none() && self.inputs.iter().all(is_replaceable));
        self.replace_inputs(&[OutputPlan::for_all_times(window)], destination, keeps_history)
    }

    /// Builds the outputs of `plans` on disk, and publishes them.
    pub fn run_into(self, plans: &[OutputPlan]) -> Result<()> {
        self.replace_inputs(plans, Destination::Disk, false)
    }

    fn replace_inputs(self, plans: &[OutputPlan], destination: Destination, keeps_history: bool) -> Result<()> {
        let mut outputs = Vec::new();
        for plan in plans {
            let mut output = self.build_output(&self.inputs, plan, keeps_history, destination == Destination::Disk)?;
            if output.is_open() {
                outputs.push(output);
            } else {
                // A purge can then rewrite each file alone.
                let runs = std::mem::take(&mut output.runs);
                outputs.extend(runs.into_iter().map(|run| Layer { runs: vec![run], ..output.clone() }));
            }
        }
        outputs.retain(|output| !output.runs.is_empty());
        let recent_runs = self.list_recent_runs(&outputs);
        if destination == Destination::Disk && !recent_runs.is_empty() {
            self.store.warm_up_runs(&recent_runs)?;
        }
        if destination != Destination::Memory && !recent_runs.is_empty() {
            self.store.announce_runs(&self.inputs, &recent_runs);
        }
        if let (Destination::Cache, [output]) = (destination, &mut outputs[..]) {
            output.backing_layers = self.inputs.iter().flat_map(Layer::list_durable_layers).cloned().collect();
        }
        self.publish(outputs, if keeps_history { Sequence::ZERO } else { self.find_last_change(&self.inputs) })?;
        self.store.state.lock().has_merged_files |= destination == Destination::Disk;
        Ok(())
    }

    /// Returns the runs of `outputs`, except those of old windows.
    fn list_recent_runs(&self, outputs: &[Layer]) -> Vec<LayerRun> {
        let state = self.store.state.lock();
        let layers =
            filter_recent_layers(state.iter_current_layers().chain(outputs), &self.store.options.window_layout);
        layers.filter(|layer| layer.id == self.output_id).flat_map(|layer| layer.runs.clone()).collect()
    }

    fn merge_backing_layers(&self) -> Result<()> {
        let inputs: Vec<Layer> = choose_backing_layers(&self.inputs[0], self.floor).cloned().collect();
        let mut output = self.build_output(&inputs, &OutputPlan::for_all_times(None), true, true)?;
        let mut state = self.apply_missed_commits(std::slice::from_mut(&mut output))?;
        let layer = state.find_layer(self.inputs[0].id).expect("claimed layers are never removed");
        let kept_layers = layer.backing_layers.iter().filter(|kept| inputs.iter().all(|input| input.id != kept.id));
        layer.backing_layers = kept_layers.cloned().chain([output]).collect();
        // Masks that a commit has computed under the old id no longer match the layer's runs.
        (layer.id, layer.is_claimed) = (self.output_id, false);
        state.has_merged_files = true;
        Ok(())
    }

    /// Returns the first snapshot that reads an output which keeps no history.
    pub fn find_last_change(&self, inputs: &[Layer]) -> Sequence {
        inputs.iter().map(Layer::last_change).chain(self.purge_sequence).fold(Sequence::ZERO, Sequence::max)
    }

    pub fn build_output(
        &self,
        inputs: &[Layer],
        plan: &OutputPlan,
        keeps_history: bool,
        is_output_on_disk: bool,
    ) -> Result<Layer> {
        let mut sequences = vec![self.find_last_change(inputs)];
        let mut origin_maps = vec![Vec::new(); inputs.len()];
        if keeps_history {
            // No snapshot is older than the floor, so all earlier sequences share one origin.
            let list_sequences =
                |layer: &Layer| Vec::from_iter(layer.sequences.iter().map(|&first| first.max(self.floor)));
            sequences = inputs.iter().flat_map(list_sequences).collect();
            sequences.sort_unstable();
            sequences.dedup();
            let find_origin = |sequence| sequences.partition_point(|&other| other < sequence) as u32;
            origin_maps =
                inputs.iter().map(|layer| list_sequences(layer).into_iter().map(find_origin).collect()).collect();
        }
        let mut sources = Vec::new();
        for (layer, origin_map) in inputs.iter().zip(&origin_maps) {
            for view in layer.iter_latest_views() {
                sources.extend(view.select_times(&plan.times)?.map(|view| (view, &origin_map[..])));
            }
        }
        let join_ranges =
            |left: HashRange, right: HashRange| HashRange::new(left.first.min(right.first), left.last.max(right.last));
        let Store { options, directory, .. } = self.store;
        let run_rows = options.run_rows.min(plan.window.map_or(usize::MAX, |_| options.window_layout.run_rows));
        let options = &StoreOptions { run_rows, ..options.clone() };
        let runs = match sources.iter().map(|(view, _)| view.hash_range).reduce(join_ranges) {
            Some(range) => BuildPlan::for_runs(sources.iter().map(|(view, origin_map)| (view, *origin_map)))
                .build_runs(range, options, is_output_on_disk.then_some(directory))?,
            None => Vec::new(),
        };
        let runs = runs.into_iter().map(LayerRun::new).collect();
        Ok(Layer { window: plan.window, ..Layer::new(self.output_id, sequences, runs) })
    }

    /// Hides the rows of `outputs` that were replaced or deleted during the merge. Returns the lock under which no such
    /// commit is left.
    fn apply_missed_commits(&self, outputs: &mut [Layer]) -> Result<MutexGuard<'a, State>> {
        loop {
            let mut state = self.store.state.lock();
            let commits = state.missed_commits.get_mut(&self.output_id).map(std::mem::take).unwrap_or_default();
            if commits.is_empty() {
                return Ok(state);
            }
            drop(state);
            for (sequence, commit) in commits {
                for output in outputs.iter_mut() {
                    let masks = output.find_hidden_rows(&commit)?;
                    output.hide_rows(sequence, masks);
                }
            }
        }
    }

    /// Swaps the inputs, which the snapshots before `retired_at` still read, for `outputs`.
    pub fn publish(&self, mut outputs: Vec<Layer>, retired_at: Sequence) -> Result<()> {
        let mut state = self.apply_missed_commits(&mut outputs)?;
        let is_input = |layer: &Layer| self.inputs.iter().any(|input| input.id == layer.id);
        let index = state.layers.iter().position(is_input).expect("claimed layers are never removed");
        state.layers.iter_mut().filter(|layer| is_input(layer)).for_each(|layer| layer.retired_at = Some(retired_at));
        outputs.iter_mut().for_each(|output| output.id = state.allocate_layer_id());
        let has_sealed_output = !outputs.iter().all(Layer::is_open);
        state.layers.splice(index..index, outputs);
        if has_sealed_output {
            state.mark_old_windows(&self.store.options.window_layout);
        }
        let mut expired_layers = state.remove_expired_layers();
        expired_layers.extend(evict_retired_layers(&mut state));
        drop(state);
        drop(expired_layers);
        self.inputs.iter().flat_map(|input| &input.runs).for_each(|run| run.run.stored.expire_cached_values());
        Ok(())
    }
}

/// Replaces each retired, cached layer by its backing layers, and returns the former.
fn evict_retired_layers(state: &mut State) -> Vec<Layer> {
    let mut evicted_layers = Vec::new();
    while let Some(index) = state.layers.iter().position(|layer| !layer.is_current() && layer.is_cached()) {
        let mut backing_layers = state.layers[index].backing_layers.to_vec();
        for backing in &mut backing_layers {
            (backing.id, backing.is_claimed) = (state.allocate_layer_id(), false);
            backing.retired_at = state.layers[index].retired_at;
        }
        evicted_layers.extend(state.layers.splice(index..=index, backing_layers));
    }
    evicted_layers
}

impl Store {
    /// Limits the size of all layers that are merged in memory only. Larger merges go to disk, and are rarer.
    pub fn set_cache_byte_limit(&self, byte_limit: usize) {
        self.state.lock().cache_byte_limit = Some(byte_limit);
    }

    /// Returns whether a merge is due after the scans since the last call or merge. It is quick and does not block.
    pub fn is_merge_due_after_scans(&self) -> bool {
        let mut state = self.state.lock();
        charge_scans(&mut state, &self.options)
            && choose_memory_merge(&state, &self.options).or_else(|| choose_disk_merge(&state, &self.options)).is_some()
    }

    /// Returns whether [`Self::merge_memory_layers`] has work to do. It is quick and does not block.
    pub fn is_memory_merge_due(&self) -> bool {
        choose_memory_merge(&self.state.lock(), &self.options).is_some()
    }

    /// Like [`Self::is_memory_merge_due`], for [`Self::merge_disk_layers`].
    pub fn is_disk_merge_due(&self) -> bool {
        let mut state = self.state.lock();
        charge_scans(&mut state, &self.options);
        choose_disk_merge(&state, &self.options).is_some()
    }

    /// Runs one merge of similarly sized unflushed layers, if one is due, and returns whether one was. It is short.
    pub fn merge_memory_layers(&self) -> Result<bool> {
        self.merge_chosen_layers(choose_memory_merge)
    }

    /// Runs one merge of similarly sized flushed layers, if one is due, and returns whether one was.
    ///
    /// Concurrent calls merge different layers, so a long merge need not delay short ones.
    pub fn merge_disk_layers(&self) -> Result<bool> {
        self.merge_chosen_layers(choose_disk_merge)
    }

    /// Runs one merge of any kind, if one is due, and returns whether one was.
    pub fn merge_deltas(&self) -> Result<bool> {
        Ok(self.merge_memory_layers()? || self.swap_base()? || self.merge_disk_layers()?)
    }

    pub(super) fn merge_chosen_layers(
        &self,
        choose_merge: fn(&State, &StoreOptions) -> Option<MergeChoice>,
    ) -> Result<bool> {
        let mut state = self.state.lock();
        charge_scans(&mut state, &self.options);
        let Some(choice) = choose_merge(&state, &self.options).filter(|_| state.waiting_compaction_count == 0) else {
            return Ok(false);
        };
        let merge = Merge::claim(self, &mut state, |layer| choice.input_ids.contains(&layer.id));
        drop(state);
        merge.run(choice.destination).map(|()| true)
    }
}
