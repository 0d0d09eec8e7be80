//! Applies live commits.

use userseq_model::{IdentityRules, Schema, Sequence};

use super::Store;
use super::kept_columns::Change;
use super::layer::{Layer, LayerRun};
use crate::build::BuildPlan;
use crate::{MergeInput, Result, Slice};

impl Store {
    /// Applies, in memory, the live commits after the applied sequence and up to `sequence`, given in commit order.
    ///
    /// An event whose identity the store already has is dropped, and rows outside the store's range are ignored.
    /// Nothing happens if `sequence` was already applied, or after an error.
    pub fn apply_live(&self, sequence: Sequence, schema: &Schema, slices: &[Slice]) -> Result<()> {
        self.apply_live_inputs(sequence, schema, IdentityRules::default(), &MergeInput::from_slices(slices))
    }

    /// Like [`Self::apply_live`], for rows whose commit order is that of their new origins, then that of `inputs`.
    pub fn apply_live_inputs(
        &self,
        sequence: Sequence,
        schema: &Schema,
        rules: impl Into<IdentityRules>,
        inputs: &[MergeInput],
    ) -> Result<()> {
        let _apply_guard = self.apply_lock.lock();
        if sequence <= self.applied_sequence() {
            return Ok(());
        }
        let rules = rules.into();
        let plan = BuildPlan::for_live_commits(schema, rules.clone(), inputs);
        let runs = plan.build_runs(self.hash_range, &self.options, None)?;
        let mut state = self.state.lock();
        let older_runs = state.list_latest_views();
        let mut layer =
            Layer::new(state.allocate_layer_id(), vec![sequence], runs.into_iter().map(LayerRun::new).collect());
        drop(state);

        // Hiding the duplicates is cheaper than encoding again. The layer's first merge drops them.
        layer.hide_rows(sequence, layer.find_copies(&older_runs, &rules.key)?);
        let has_changes = layer.estimate_visible_rows() > 0;
        let mut state = self.state.lock();
        state.sequences.advance(sequence, has_changes);
        if has_changes {
            state.publish_change(|_| Change::Addition(layer.iter_latest_views().collect()));
            state.layers.push(layer);
        }
        Ok(())
    }

    /// Records that the commits after the applied sequence and up to `sequence` have nothing for this store.
    pub fn skip_commits(&self, sequence: Sequence) {
        let _apply_guard = self.apply_lock.lock();
        let sequences = &mut self.state.lock().sequences;
        sequences.advance(sequence.max(sequences.applied()), false);
    }
}
