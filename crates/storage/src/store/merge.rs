//! Merges layers while commits continue.
//!
//! A merge claims its inputs, builds its output without a lock, and publishes it in one step. Retained snapshots
//! survive in one of two ways. A merge of unflushed layers, or into the cache, records in each row the sequence from
//! which it is visible, and drops its inputs. Any other merge keeps its inputs, as retired layers, until the floor
//! passes them.

use parking_lot::MutexGuard;
use userseq_model::Sequence;

use super::Store;
use super::layer::{Layer, LayerRun};
use super::policy::{
    MergeChoice, charge_scans, choose_backing_layers, choose_disk_merge, choose_memory_merge, choose_swap,
};
use super::state::State;
use crate::build::BuildPlan;
use crate::{Result, RunView, StoreOptions};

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
        let mut inputs = Vec::new();
        for layer in state.layers.iter_mut().filter(|layer| layer.is_current() && !layer.is_claimed && is_input(layer))
        {
            layer.is_claimed = true;
            inputs.push(layer.clone());
        }
        let output_id = state.allocate_layer_id();
        state.missed_commits.insert(output_id, Vec::new());
        Self { store, inputs, output_id, floor: state.sequences.floor(), purge_sequence: None }
    }

    /// Builds and publishes the output, unless it would only repeat the input.
    pub fn run(self, destination: Destination) -> Result<()> {
        if destination == Destination::Backing {
            return self.merge_backing_layers();
        }
        if self.is_redundant() {
            return Ok(());
        }
        let is_replaceable = |layer: &Layer| !layer.is_flushed() && layer.has_static_masks(self.floor);
        let keeps_history = destination == Destination::Cache
            || (self.purge_sequence.is_none() && self.inputs.iter().all(is_replaceable));
        let mut output = self.build_output(&self.inputs, keeps_history, destination == Destination::Disk)?;
        if destination == Destination::Disk {
            self.store.warm_up_runs(&output.runs)?;
        }
        if destination == Destination::Cache {
            output.backing_layers = self.inputs.iter().flat_map(Layer::list_durable_layers).cloned().collect();
        }
        self.publish(output, keeps_history)?;
        self.store.state.lock().has_merged_files |= destination == Destination::Disk;
        Ok(())
    }

    fn merge_backing_layers(&self) -> Result<()> {
        let inputs: Vec<Layer> = choose_backing_layers(&self.inputs[0], self.floor).cloned().collect();
        let mut output = self.build_output(&inputs, true, true)?;
        let mut state = self.apply_missed_commits(&mut output)?;
        let layer = state.find_layer(self.inputs[0].id).expect("claimed layers are never removed");
        let kept_layers = layer.backing_layers.iter().filter(|kept| inputs.iter().all(|input| input.id != kept.id));
        layer.backing_layers = kept_layers.cloned().chain([output]).collect();
        // Masks that a commit has computed under the old id no longer match the layer's runs.
        (layer.id, layer.is_claimed) = (self.output_id, false);
        state.has_merged_files = true;
        Ok(())
    }

    fn is_redundant(&self) -> bool {
        let is_compact =
            |run: &LayerRun| run.masks.is_empty() && run.run.estimate_rows(run.hash_range) == run.run.event_count();
        match &self.inputs[..] {
            [] => true,
            [layer] => {
                self.purge_sequence.is_none()
                    && !layer.is_cached()
                    && !layer.has_legacy_runs()
                    && layer.runs.iter().all(is_compact)
            }
            _ => false,
        }
    }

    fn build_output(&self, inputs: &[Layer], keeps_history: bool, is_output_on_disk: bool) -> Result<Layer> {
        let mut sequences =
            vec![inputs.iter().map(Layer::last_change).chain(self.purge_sequence).fold(Sequence::ZERO, Sequence::max)];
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
        let views: Vec<Vec<RunView>> = inputs.iter().map(|layer| layer.iter_latest_views().collect()).collect();
        let sources = views.iter().zip(&origin_maps).flat_map(|(views, map)| views.iter().map(|view| (view, &map[..])));
        let Store { hash_range, options, directory, .. } = self.store;
        let runs =
            BuildPlan::for_runs(sources).build_runs(*hash_range, options, is_output_on_disk.then_some(directory))?;
        Ok(Layer::new(self.output_id, sequences, runs.into_iter().map(LayerRun::new).collect()))
    }

    /// Hides the rows of `output` that were replaced or deleted during the merge. Returns the lock under which no such
    /// commit is left.
    fn apply_missed_commits(&self, output: &mut Layer) -> Result<MutexGuard<'a, State>> {
        loop {
            let mut state = self.store.state.lock();
            let commits = state.missed_commits.get_mut(&self.output_id).map(std::mem::take).unwrap_or_default();
            if commits.is_empty() {
                return Ok(state);
            }
            drop(state);
            for (sequence, commit) in commits {
                let masks = output.find_hidden_rows(&commit)?;
                output.hide_rows(sequence, masks);
            }
        }
    }

    /// Swaps the inputs for `output`.
    fn publish(&self, mut output: Layer, keeps_history: bool) -> Result<()> {
        let mut state = self.apply_missed_commits(&mut output)?;
        let is_input = |layer: &Layer| self.inputs.iter().any(|input| input.id == layer.id);
        let index = state.layers.iter().position(is_input).expect("claimed layers are never removed");
        for layer in state.layers.iter_mut().filter(|layer| is_input(layer)) {
            layer.retired_at = Some(if keeps_history { Sequence::ZERO } else { output.sequences[0] });
        }
        if !output.runs.is_empty() {
            state.layers.insert(index, output);
        }
        let expired_layers = state.remove_expired_layers();
        drop(state);
        drop(expired_layers);
        Ok(())
    }
}

impl Store {
    /// Limits the size of a layer that is merged in memory only. Larger merges go to disk, and are rarer.
    pub fn set_cache_byte_limit(&self, byte_limit: usize) {
        self.state.lock().cache_byte_limit = Some(byte_limit);
    }

    /// Returns whether a merge is due after the scans since the last call or merge. It is quick and does not block.
    pub fn is_merge_due_after_scans(&self) -> bool {
        let mut state = self.state.lock();
        charge_scans(&mut state)
            && choose_memory_merge(&state, &self.options).or_else(|| choose_disk_merge(&state, &self.options)).is_some()
    }

    /// Returns whether [`Self::merge_memory_layers`] has work to do. It is quick and does not block.
    pub fn is_memory_merge_due(&self) -> bool {
        choose_memory_merge(&self.state.lock(), &self.options).is_some()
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

    /// Returns whether [`Self::swap_base`] has work to do.
    pub fn is_swap_due(&self) -> bool {
        choose_swap(&self.state.lock(), &self.options).is_some()
    }

    /// Merges all flushed layers if many of their rows are hidden, and returns whether it did.
    pub fn swap_base(&self) -> Result<bool> {
        self.merge_chosen_layers(choose_swap)
    }

    /// Runs one merge of any kind, if one is due, and returns whether one was.
    pub fn merge_deltas(&self) -> Result<bool> {
        Ok(self.merge_memory_layers()? || self.swap_base()? || self.merge_disk_layers()?)
    }

    fn merge_chosen_layers(&self, choose_merge: fn(&State, &StoreOptions) -> Option<MergeChoice>) -> Result<bool> {
        let mut state = self.state.lock();
        charge_scans(&mut state);
        let Some(choice) = choose_merge(&state, &self.options).filter(|_| state.waiting_compaction_count == 0) else {
            return Ok(false);
        };
        let merge = Merge::claim(self, &mut state, |layer| choice.input_ids.contains(&layer.id));
        drop(state);
        merge.run(choice.destination).map(|()| true)
    }

    /// Merges everything that was applied before the call into one base layer, then flushes.
    pub fn compact(&self) -> Result<()> {
        self.rewrite_layers(None, |_| true)
    }

    /// Like [`Self::compact`], but leaves the largest layer as it is.
    pub fn compact_deltas(&self) -> Result<()> {
        let base_id = self
            .state
            .lock()
            .iter_current_layers()
            .max_by_key(|layer| layer.estimate_visible_rows())
            .map(|layer| layer.id);
        self.rewrite_layers(None, |layer| Some(layer.id) != base_id)
    }

    /// Waits for the running merges, merges the layers that satisfy `is_input` into one on disk, then flushes.
    pub(super) fn rewrite_layers(
        &self,
        purge_sequence: Option<Sequence>,
        is_input: impl Fn(&Layer) -> bool,
    ) -> Result<()> {
        let mut state = self.state.lock();
        state.waiting_compaction_count += 1;
        self.merge_ended.wait_while(&mut state, |state| !state.missed_commits.is_empty());
        state.waiting_compaction_count -= 1;
        let mut merge = Merge::claim(self, &mut state, is_input);
        merge.purge_sequence = purge_sequence;
        drop(state);
        merge.run(Destination::Disk)?;
        self.flush().map(drop)
    }
}
