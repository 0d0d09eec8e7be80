//! Chooses the layers to merge. Fewer layers make scans and probes cheaper; fewer merges cost less CPU and disk.
//!
//! A layer is merged with all smaller ones once they hold a given ratio of its rows. `journal/delta-merging.md` has the
//! measurements behind the constants.

use std::cmp::Reverse;

use super::layer::Layer;
use super::merge::Destination;
use super::state::State;
use crate::StoreOptions;

/// The ratio for flushed layers, which stay for hours and so are worth merging early.
const FLUSHED_RATIO: f64 = 0.5;
/// The ratio for flushed layers that are small enough to be cached, whose merges write nothing.
const CACHED_RATIO: f64 = 0.125;
/// The ratio for an unflushed layer grows with its size between these bounds, because merging small layers costs less
/// than opening them in every query.
const UNFLUSHED_RATIOS: (f64, f64) = (0.3, 2.5);
const UNFLUSHED_ROWS_PER_RATIO: f64 = 16_384.0;
/// The most flushed, and the most unflushed, layers before a merge happens at a lower ratio.
const MAX_LAYER_COUNT: usize = 6;
/// The base is swapped once bulk loads have replaced one row in this many.
const SWAP_HIDDEN_DIVISOR: usize = 64;
/// The newest layers are not merged. Queries read a snapshot that trails the applied one slightly, and a merged layer
/// that extends past a snapshot needs a mask.
const UNMERGED_NEWEST_COUNT: usize = 2;
/// A cached layer may hold one in this many of the store's rows.
const CACHED_STORE_DIVISOR: usize = 32;
/// Bounds the files of a store, and the merging after a restart.
const MAX_BACKING_LAYER_COUNT: usize = 256;

/// The layers of a merge and where its output goes.
pub(super) struct MergeChoice {
    pub input_ids: Vec<u64>,
    pub destination: Destination,
}

impl MergeChoice {
    fn new(layers: &[&Layer], destination: Destination) -> Self {
        Self { input_ids: layers.iter().map(|layer| layer.id).collect(), destination }
    }
}

fn list_candidates(state: &State, is_flushed: bool) -> Vec<&Layer> {
    state.iter_current_layers().filter(|layer| !layer.is_claimed && layer.is_flushed() == is_flushed).collect()
}

fn count_rows<'a>(layers: impl IntoIterator<Item = &'a Layer>) -> usize {
    layers.into_iter().map(Layer::estimate_visible_rows).sum()
}

/// Returns the merge of unflushed layers that is due.
pub(super) fn choose_memory_merge(state: &State, options: &StoreOptions) -> Option<MergeChoice> {
    let mut layers = list_candidates(state, false);
    layers.truncate(layers.len().saturating_sub(UNMERGED_NEWEST_COUNT));
    let (min_ratio, max_ratio) = UNFLUSHED_RATIOS;
    let inputs = choose_tier(layers, |rows| (rows as f64 / UNFLUSHED_ROWS_PER_RATIO).clamp(min_ratio, max_ratio))?;
    let fits_memory = count_rows(inputs.iter().copied()) <= options.max_memory_layer_rows;
    Some(MergeChoice::new(&inputs, if fits_memory { Destination::Memory } else { Destination::Disk }))
}

/// Returns the base swap, the trimming or the merge of flushed layers that is due.
pub(super) fn choose_disk_merge(state: &State, options: &StoreOptions) -> Option<MergeChoice> {
    let (layers, store_rows) = (list_candidates(state, true), count_rows(state.iter_current_layers()));
    if layers.iter().map(|layer| layer.estimate_hidden_rows()).sum::<usize>() * SWAP_HIDDEN_DIVISOR > store_rows {
        return Some(MergeChoice::new(&layers, Destination::Disk));
    }
    if let Some(layer) = layers.iter().find(|layer| needs_trimming(layer)) {
        return Some(MergeChoice::new(&[layer], Destination::Disk));
    }
    let max_cached_rows =
        (store_rows / CACHED_STORE_DIVISOR).max(options.min_cached_rows).min(options.max_memory_layer_rows);
    let inputs = choose_tier(layers, |rows| if rows <= max_cached_rows { CACHED_RATIO } else { FLUSHED_RATIO })?;
    let is_cached = count_rows(inputs.iter().copied()) <= max_cached_rows
        && inputs.iter().flat_map(|layer| layer.list_durable_layers()).count() <= MAX_BACKING_LAYER_COUNT
        && inputs.iter().all(|layer| layer.has_static_masks(state.sequences.floor()));
    Some(MergeChoice::new(&inputs, if is_cached { Destination::Cache } else { Destination::Disk }))
}

/// Returns whether a split left a third of the rows in the layer's files to other stores. Rewriting the layer frees
/// them, and keeps a repair or a move from copying them.
fn needs_trimming(layer: &Layer) -> bool {
    let stored_rows: usize = layer.runs.iter().map(|run| run.run.event_count()).sum();
    layer.runs.iter().map(|run| run.run.estimate_rows(run.hash_range)).sum::<usize>() * 3 < stored_rows * 2
}

/// Returns the largest layer that is due, followed by all smaller ones. `get_ratio` takes a layer's row count.
fn choose_tier(mut layers: Vec<&Layer>, get_ratio: impl Fn(usize) -> f64) -> Option<Vec<&Layer>> {
    layers.sort_by_cached_key(|layer| Reverse(layer.estimate_visible_rows()));
    let sizes: Vec<usize> = layers.iter().map(|layer| layer.estimate_visible_rows()).collect();
    let compute_urgency = |index: usize| {
        sizes[index + 1..].iter().sum::<usize>() as f64 / sizes[index].max(1) as f64 / get_ratio(sizes[index])
    };
    let candidates = 0..sizes.len().saturating_sub(1);
    let first_index = candidates.clone().find(|&index| compute_urgency(index) >= 1.0).or_else(|| {
        let best_index = candidates.max_by(|&left, &right| compute_urgency(left).total_cmp(&compute_urgency(right)));
        best_index.filter(|_| sizes.len() > MAX_LAYER_COUNT)
    })?;
    Some(layers.split_off(first_index))
}
