//! Applies live commits.

use userseq_model::{DuplicateCounts, HashRange, IdentityRules, LiveDuplicates, Schema, Sequence, TypeCounts};

use super::Store;
use super::kept_columns::Change;
use super::layer::{Layer, LayerRun};
use crate::build::BuildPlan;
use crate::duplicates::find_live_duplicates;
use crate::{MergeInput, Result, Slice};

/// A store compares the values of at most this many live duplicates at once, because each may read a page of every column.
const MAX_COMPARISON_BURST: u64 = 256;
/// Each live commit allows this many further comparisons.
const COMPARISONS_PER_COMMIT: u64 = 2;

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
        let mut input_counts = DuplicateCounts::default();
        let runs = plan.build_counted_runs(self.hash_range, &self.options, None, Some(&mut input_counts))?;
        let mut state = self.state.lock();
        let older_runs = state.list_latest_views();
        let mut layer =
            Layer::new(state.allocate_layer_id(), vec![sequence], runs.into_iter().map(LayerRun::new).collect());
        let comparison_count = state.recent_comparison_count.saturating_sub(COMPARISONS_PER_COMMIT);
        drop(state);

        // Hiding the duplicates is cheaper than encoding again. The layer's first merge drops them.
        let (mut duplicates, max_compared_count) = (LiveDuplicates::default(), MAX_COMPARISON_BURST - comparison_count);
        let views = layer.list_initial_views();
        let masks = find_live_duplicates(&views, &older_runs, &rules, max_compared_count, &mut duplicates)?;
        layer.hide_rows(sequence, masks);
        let has_changes = layer.estimate_visible_rows() > 0;
        let mut state = self.state.lock();
        state.sequences.advance(sequence, has_changes);
        state.recent_comparison_count = comparison_count + duplicates.compared_count;
        let TypeCounts { duplicate_count, conflict_count, .. } = input_counts.sum_types();
        duplicates.row_count += duplicate_count + conflict_count;
        duplicates.compared_count += duplicate_count + conflict_count;
        duplicates.correction_count += conflict_count;
        duplicates.last_correction_snapshot = (duplicates.correction_count > 0).then_some(sequence.0);
        state.live_duplicates.entry(self.hash_range.first).or_default().add(&duplicates);
        if has_changes {
            state.publish_change(|_| Change::Addition(layer.iter_latest_views().collect()));
            state.layers.push(layer);
        }
        Ok(())
    }

    /// Returns the dropped live rows that are attributed to `range`. The counts of ranges that tile the hashes add up.
    pub fn sum_live_duplicates(&self, range: HashRange) -> LiveDuplicates {
        let mut sum = LiveDuplicates::default();
        self.state.lock().live_duplicates.range(range.first..=range.last).for_each(|(_, counts)| sum.add(counts));
        sum
    }

    /// Records that the commits after the applied sequence and up to `sequence` have nothing for this store.
    pub fn skip_commits(&self, sequence: Sequence) {
        let _apply_guard = self.apply_lock.lock();
        let sequences = &mut self.state.lock().sequences;
        sequences.advance(sequence.max(sequences.applied()), false);
    }
}
