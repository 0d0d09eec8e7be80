//! Merges the deltas that a load is going to replace, before it commits (`journal/prepared-merge.md`).
//!
//! Afterwards their masks slow every scan, so that a busy node has no time left for the merge that ends that.
//!
//! Invariant: the output is published only in place of inputs whose visible rows are exactly its own. Any other merge of
//! an input discards it, so it holds no row that a purge has removed from them.

use std::sync::Arc;

use parking_lot::Mutex;
use userseq_model::Sequence;

use super::layer::Layer;
use super::merge::Merge;
use super::policy::choose_replaced_deltas;
use super::state::State;
use super::windows::OutputPlan;
use super::{PreparedLoad, Store};
use crate::Result;

/// Its inputs refer to it weakly. It is owned by the load, and from the commit on by the store.
#[derive(Debug)]
pub(super) struct PreparedMerge {
    /// Is taken by the first merge that claims an input.
    pub output: Mutex<Option<MergeOutput>>,
    requests_swap: bool,
}

#[derive(Debug)]
pub(super) struct MergeOutput {
    /// With the masks that the commit is expected to leave.
    inputs: Vec<Layer>,
    layer: Layer,
}

impl Layer {
    /// Returns whether a prepared merge has the layer as an input.
    pub(super) fn is_reserved(&self) -> bool {
        self.prepared_merge.upgrade().is_some_and(|merge| merge.output.lock().is_some())
    }

    /// `other` is another state of the same layer.
    fn has_rows_of(&self, other: &Self) -> bool {
        self.iter_latest_views().zip(other.iter_latest_views()).all(|(view, other)| {
            view.count_hidden_rows() == other.count_hidden_rows()
                && view.mask.is_none_or(|mask| mask.count_rows_not_in(other.mask.as_deref()) == 0)
        })
    }
}

impl Store {
    /// Builds the output of the [`Self::merge_replaced_deltas`] that the commit of `load` would make due, if there is one. It
    /// must follow [`Self::update_load`].
    pub fn prepare_merge(&self, load: &mut PreparedLoad, requests_swap: bool) -> Result<()> {
        let predict_layers = |layers: &[Layer]| Vec::from_iter(layers.iter().map(|layer| load.predict_layer(layer)));
        let layers = Vec::from_iter(self.state.lock().iter_open_layers().cloned());
        let predicted_state = State { layers: predict_layers(&layers), ..State::default() };
        let Some(choice) = choose_replaced_deltas(&predicted_state, &self.options) else { return Ok(()) };
        let merge = Merge::claim(self, &mut self.state.lock(), |layer| choice.input_ids.contains(&layer.id));
        let inputs = predict_layers(merge.get_inputs());
        if inputs.is_empty() {
            return Ok(());
        }
        let layer = merge.build_output(&inputs, &OutputPlan::for_all_times(None), false, true)?;
        self.warm_up_runs(&layer.runs)?;
        self.announce_runs(&inputs, &[load.list_runs(), layer.runs.clone()].concat());
        let output = Mutex::new(Some(MergeOutput { inputs, layer }));
        let prepared_merge = load.prepared_merge.insert(Arc::new(PreparedMerge { output, requests_swap }));
        let mut state = self.state.lock();
        for input in merge.get_inputs() {
            let layer = state.find_layer(input.id).expect("claimed layers are never removed");
            layer.prepared_merge = Arc::downgrade(prepared_merge);
        }
        drop(state);
        Ok(())
    }

    /// Returns the sequence of the load whose merge awaits [`Self::publish_prepared_merge`].
    pub fn get_prepared_merge_sequence(&self) -> Option<Sequence> {
        self.state.lock().committed_merge.as_ref().map(|(sequence, _)| *sequence)
    }

    /// Publishes the prepared merge of the last load, or discards it if its inputs have changed otherwise. Returns whether
    /// it has published one. Earlier snapshots are slower to scan afterwards.
    pub fn publish_prepared_merge(&self) -> Result<bool> {
        let mut state = self.state.lock();
        let Some((_, prepared_merge)) = state.committed_merge.take() else { return Ok(false) };
        let Some(MergeOutput { inputs, mut layer }) = prepared_merge.output.lock().take() else { return Ok(false) };
        let merge = Merge::claim(self, &mut state, |layer| inputs.iter().any(|input| input.id == layer.id));
        drop(state);
        let is_expected = |input: &Layer| {
            merge.get_inputs().iter().any(|claimed| claimed.id == input.id && claimed.has_rows_of(input))
        };
        if !inputs.iter().all(is_expected) {
            return Ok(false);
        }
        let sequence = merge.find_last_change(merge.get_inputs());
        layer.sequences = vec![sequence];
        self.state.lock().is_swap_requested |= prepared_merge.requests_swap;
        merge.publish(Vec::from_iter(Some(layer).filter(|layer| !layer.runs.is_empty())), sequence)?;
        self.state.lock().has_merged_files = true;
        Ok(true)
    }
}
