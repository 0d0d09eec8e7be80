//! Applies live commits.
//!
//! Invariant: the visible rows depend only on the rows of each origin and on their order, not on which origins are applied together.

use std::collections::{BTreeMap, BTreeSet};

use userseq_model::{DuplicateCounts, HashRange, IdentityRules, LiveDuplicates, Schema, Sequence, TypeCounts};

use super::Store;
use super::kept_columns::Change;
use super::layer::{Layer, LayerRun};
use crate::build::BuildPlan;
use crate::duplicates::find_live_duplicates;
use crate::mask::Mask;
use crate::{MergeInput, Result, RunView, Slice};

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
        let mut state = self.state.lock();
        let (older_runs, layer_id) = (state.list_latest_views(), state.allocate_layer_id());
        let comparison_count = state.recent_comparison_count.saturating_sub(COMPARISONS_PER_COMMIT);
        drop(state);

        let builder = LiveRunBuilder { store: self, schema, rules: rules.into() };
        let LiveRuns { views, masks, mut duplicates, dropped_counts } =
            builder.build_runs(inputs, &older_runs, MAX_COMPARISON_BURST - comparison_count)?;
        let runs = views.into_iter().map(|view| LayerRun::new((view, None))).collect();
        let mut layer = Layer::new(layer_id, vec![sequence], runs);
        // Hiding the duplicates is cheaper than encoding again. The layer's first merge drops them.
        layer.hide_rows(sequence, masks);
        let has_changes = layer.estimate_visible_rows() > 0;
        let mut state = self.state.lock();
        state.sequences.advance(sequence, has_changes);
        state.recent_comparison_count = comparison_count + duplicates.compared_count;
        let TypeCounts { duplicate_count, conflict_count, .. } = dropped_counts.sum_types();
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

/// The runs of consecutive live commits.
#[derive(Default)]
struct LiveRuns {
    views: Vec<RunView>,
    /// For each of `views`, the rows that are duplicates.
    masks: Vec<Mask>,
    /// Counts the rows that were compared with stored ones and hidden.
    duplicates: LiveDuplicates,
    /// Counts the rows that a build dropped because an earlier one of its inputs has their identity.
    dropped_counts: DuplicateCounts,
}

struct LiveRunBuilder<'a> {
    store: &'a Store,
    schema: &'a Schema,
    rules: IdentityRules,
}

impl LiveRunBuilder<'_> {
    /// Builds the runs of `inputs`, and compares the values of at most `max_compared_count` of their copies in `stored_views`.
    fn build_runs(&self, inputs: &[MergeInput], stored_views: &[RunView], max_compared_count: u64) -> Result<LiveRuns> {
        let (Store { hash_range, options, .. }, mut runs) = (self.store, LiveRuns::default());
        let plan = BuildPlan::for_live_commits(self.schema, self.rules.clone(), inputs);
        let built_runs = plan.build_counted_runs(*hash_range, options, None, Some(&mut runs.dropped_counts))?;
        runs.views = built_runs.into_iter().map(|(view, _)| view).collect();
        let has_repeats;
        (runs.masks, has_repeats) =
            find_live_duplicates(&runs.views, stored_views, &self.rules, max_compared_count, &mut runs.duplicates)?;

        // The build assumes that the first row of an identity is stored. A repeat is not, so its later copies need a comparison.
        let TypeCounts { duplicate_count, conflict_count, .. } = runs.dropped_counts.sum_types();
        if has_repeats
            && duplicate_count + conflict_count > 0
            && let Some(halves) = bisect_inputs(inputs)?
        {
            drop(runs);
            return self.build_runs_in_parts(&halves, stored_views, max_compared_count);
        }
        Ok(runs)
    }

    /// Like [`Self::build_runs`], as if each of `parts` were stored before the next one is built.
    fn build_runs_in_parts(
        &self,
        parts: &[Vec<MergeInput>],
        stored_views: &[RunView],
        max_compared_count: u64,
    ) -> Result<LiveRuns> {
        let (mut runs, mut all_views) = (LiveRuns::default(), stored_views.to_vec());
        for inputs in parts {
            let part = self.build_runs(inputs, &all_views, max_compared_count - runs.duplicates.compared_count)?;
            all_views.extend(part.views.iter().zip(part.masks).map(|(view, mask)| view.hide_rows(mask)));
            runs.duplicates.add(&part.duplicates);
            runs.dropped_counts.add(part.dropped_counts);
        }
        let plan = BuildPlan::for_runs(all_views[stored_views.len()..].iter().map(|view| (view, &[][..])));
        let merged_runs = plan.build_runs(self.store.hash_range, &self.store.options, None)?;
        (runs.views, runs.masks) = merged_runs.into_iter().map(|(view, _)| (view, Mask::default())).unzip();
        Ok(runs)
    }
}

/// Divides the rows of `inputs` at the median of their new origins. Returns `None` if they have only one.
fn bisect_inputs(inputs: &[MergeInput]) -> Result<Option<[Vec<MergeInput>; 2]>> {
    let input_origins = inputs.iter().map(MergeInput::list_origins).collect::<Result<Vec<_>>>()?;
    let new_origins = BTreeSet::from_iter(input_origins.iter().flat_map(|origins| origins.values()));
    let Some(&&median) = new_origins.iter().nth((new_origins.len() / 2).max(1)) else { return Ok(None) };
    Ok(Some([true, false].map(|is_first_half| {
        let restrict_input = |(input, origins): (&MergeInput, &BTreeMap<u32, u32>)| {
            let mut input = input.clone();
            let other_origins = origins.iter().filter(|(_, new_origin)| (**new_origin < median) != is_first_half);
            input.excluded_origins.extend(other_origins.clone().map(|(stored_origin, _)| stored_origin));
            (other_origins.count() < origins.len()).then_some(input)
        };
        inputs.iter().zip(&input_origins).filter_map(restrict_input).collect()
    })))
}
