//! The long merges: base swaps, compactions and purges. Each first merges open layers, and then one window at a time.

use parking_lot::MutexGuard;
use userseq_model::Sequence;

use super::Store;
use super::layer::Layer;
use super::merge::{Destination, Merge};
use super::policy::{choose_replaced_deltas, has_many_hidden_rows, is_open_swap_due, is_sealing_due};
use super::state::State;
use super::windows::{OutputPlan, Window};
use crate::Result;

/// Sealing alone is worth a rewrite of the open layers if it takes one in this many of their rows.
const SEALED_ROW_DIVISOR: usize = 8;

/// Why layers are rewritten.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    /// Many of their rows are hidden.
    Swap,
    /// They may have rows to seal.
    Sealing,
    Compaction,
    /// They may have bytes of the events that were deleted up to this sequence.
    Purge(Sequence),
}

impl Purpose {
    /// Returns whether the sealed `layer` must be rewritten.
    fn needs_rewrite(self, layer: &Layer) -> bool {
        match self {
            Self::Swap | Self::Sealing => has_many_hidden_rows(layer),
            Self::Compaction => !layer.is_compact() || layer.window.is_some_and(|window| window.is_late),
            Self::Purge(sequence) => layer.predates(sequence),
        }
    }
}

impl Store {
    /// Returns whether [`Self::swap_base`] has work to do.
    pub fn is_swap_due(&self) -> bool {
        self.find_due_swap(&self.state.lock()).is_some()
    }

    /// Returns why a swap is due, and whether it includes the open layers.
    fn find_due_swap(&self, state: &State) -> Option<(Purpose, bool)> {
        if is_open_swap_due(state) {
            Some((Purpose::Swap, true))
        } else if is_sealing_due(state, &self.options) {
            Some((Purpose::Sealing, true))
        } else {
            let is_due = state.iter_sealed_layers().any(|(_, layer)| !layer.is_claimed && has_many_hidden_rows(layer));
            is_due.then_some((Purpose::Swap, false))
        }
    }

    /// Merges the flushed open layers if many of their rows are hidden or old enough to be sealed, and rewrites the sealed
    /// layers with many hidden rows. Returns whether any of that was due.
    pub fn swap_base(&self) -> Result<bool> {
        let mut state = self.state.lock();
        let Some((purpose, has_open_layers)) =
            self.find_due_swap(&state).filter(|_| state.waiting_compaction_count == 0)
        else {
            return Ok(false);
        };
        let merge = Merge::claim(self, &mut state, |layer| has_open_layers && layer.is_open() && layer.is_flushed());
        drop(state);
        self.merge_open_layers(merge, purpose)?;
        self.state.lock().is_swap_requested = false;
        self.rewrite_windows(purpose).map(|()| true)
    }

    /// Merges everything that was applied before the call into one open layer, and one for each hash range of each
    /// window. It then flushes. A window without hidden or late rows keeps its files.
    pub fn compact(&self) -> Result<()> {
        let merge = Merge::claim(self, &mut self.wait_for_merges(), Layer::is_open);
        self.merge_open_layers(merge, Purpose::Compaction)?;
        self.state.lock().is_swap_requested = false;
        self.rewrite_windows(Purpose::Compaction)?;
        self.flush().map(drop)
    }

    /// Returns whether [`Self::merge_replaced_deltas`] has work to do.
    pub fn has_replaced_deltas(&self) -> bool {
        choose_replaced_deltas(&self.state.lock(), &self.options).is_some()
    }

    /// Merges the deltas of which a load has replaced many rows, whose masks slow every scan, and leaves the base alone.
    /// With `requests_swap`, a swap stays due, so that their output is folded into the base later.
    pub fn merge_replaced_deltas(&self, requests_swap: bool) -> Result<()> {
        self.state.lock().is_swap_requested |= requests_swap;
        self.merge_chosen_layers(choose_replaced_deltas).map(drop)
    }

    /// Rewrites the layers that may have bytes of the events deleted up to `sequence`, or the applied sequence if that
    /// is lower, then flushes. Their files are deleted by the first flush after the floor has passed them.
    pub fn purge(&self, sequence: Sequence) -> Result<()> {
        let sequence = sequence.min(self.applied_sequence());
        let merge =
            Merge::claim(self, &mut self.wait_for_merges(), |layer| layer.is_open() && layer.predates(sequence));
        merge.for_purge(sequence).run(Destination::Disk)?;
        self.rewrite_windows(Purpose::Purge(sequence))?;
        self.flush().map(drop)
    }

    /// Returns the lock at a moment when no merge runs.
    fn wait_for_merges(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        state.waiting_compaction_count += 1;
        self.merge_ended.wait_while(&mut state, |state| !state.missed_commits.is_empty());
        state.waiting_compaction_count -= 1;
        state
    }

    /// Runs `merge`, whose inputs are open, and seals their older rows.
    fn merge_open_layers(&self, mut merge: Merge, purpose: Purpose) -> Result<()> {
        let (layout, has_windows) = (&self.options.window_layout, self.state.lock().has_windows());
        if !layout.may_seal(&Vec::from_iter(merge.get_inputs()), has_windows) {
            return merge.run(Destination::Disk);
        }
        let histogram = layout.count_rows_by_unit(merge.get_inputs().iter().flat_map(Layer::iter_latest_views))?;
        let (row_count, mut state) = (histogram.values().sum::<usize>(), self.state.lock());
        let plan = layout.plan_sealing(&state, &histogram, purpose != Purpose::Compaction);
        if purpose == Purpose::Sealing && plan.sealed_row_count * SEALED_ROW_DIVISOR < row_count {
            // The estimate, because the next check compares it with another.
            state.unsealable_row_count = merge.get_inputs().iter().map(Layer::estimate_visible_rows).sum();
            drop(state);
            return Ok(());
        }
        state.unsealable_row_count = row_count - plan.sealed_row_count;
        merge.extend_claim(&mut state, |layer| plan.input_ids.contains(&layer.id));
        drop(state);
        if plan.sealed_row_count == 0 { merge.run(Destination::Disk) } else { merge.run_into(&plan.outputs) }
    }

    /// Rewrites the sealed layers that need it for `purpose`, oldest first, except those that appear meanwhile.
    fn rewrite_windows(&self, purpose: Purpose) -> Result<()> {
        let first_new_id = self.state.lock().next_layer_id;
        loop {
            let is_due = |(_, layer): &(Window, &Layer)| {
                // A purge must not miss a layer that another merge has built from an earlier snapshot.
                (layer.id < first_new_id || matches!(purpose, Purpose::Purge(_))) && purpose.needs_rewrite(layer)
            };
            if !self.state.lock().iter_sealed_layers().any(|entry| is_due(&entry)) {
                return Ok(());
            }
            let is_required = matches!(purpose, Purpose::Compaction | Purpose::Purge(_));
            let mut state = if is_required { self.wait_for_merges() } else { self.state.lock() };
            let layers = state.iter_sealed_layers().filter(is_due).filter(|(_, layer)| !layer.is_claimed);
            let Some((window, layer)) = layers.min_by_key(|(window, _)| *window) else { return Ok(()) };
            let cutoff = state.expiry_cutoff.filter(|cutoff| layer.runs[0].run.time_range().0 < *cutoff);
            let (layer_id, layout) = (layer.id, &self.options.window_layout);
            let (is_whole_window, outputs) = match cutoff {
                Some(cutoff) => (true, layout.plan_expiry(window.end, cutoff)),
                None if purpose == Purpose::Compaction && window.is_late => {
                    (true, vec![OutputPlan::for_all_times(Some(Window { is_late: false, ..window }))])
                }
                None => (false, vec![OutputPlan::for_all_times(Some(window))]),
            };
            let is_in_window = |layer: &Layer| layer.window.is_some_and(|other| other.end == window.end);
            let merge = Merge::claim(self, &mut state, |layer| {
                layer.id == layer_id || (is_whole_window && is_in_window(layer))
            });
            drop(state);
            merge.run_into(&outputs)?;
        }
    }
}
