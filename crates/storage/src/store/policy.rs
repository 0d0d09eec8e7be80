//! Chooses the layers to merge. Fewer layers make scans and probes cheaper; fewer merges cost less CPU and disk.
//!
//! A layer is merged with all smaller ones once they hold a given ratio of its rows. A merge that writes nothing also
//! happens once scans have spent as much on the smaller layers as the merge would cost. `journal/delta-merging.md` has
//! the measurements behind the constants.

use std::cmp::Reverse;
use userseq_model::Sequence;

use super::layer::Layer;
use super::merge::Destination;
use super::state::State;
use super::windows::filter_recent_layers;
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
/// The open layers, or a sealed one, are swapped once bulk loads have replaced, or expiry has deleted, one row in this many.
const SWAP_HIDDEN_DIVISOR: usize = 64;
/// A delta is *replaced* if it has a hidden row for every this many visible ones.
const REPLACED_DELTA_DIVISOR: usize = 8;
/// The open rows are counted by time again once they have grown by one in this many.
const SEALING_GROWTH_DIVISOR: usize = 4;
/// The newest layers are not merged. Queries read a snapshot that trails the applied one slightly, and a merged layer
/// that extends past a snapshot needs a mask.
const UNMERGED_NEWEST_COUNT: usize = 2;
/// A cached layer may hold one in this many of the store's recent rows, which is more than a day at the peak rate.
const CACHED_STORE_DIVISOR: usize = 8;
/// Bounds the files of a store, and the merging after a restart.
const MAX_BACKING_LAYER_COUNT: usize = 256;
/// A backing layer is not rewritten once it has one in this many of its cached layer's rows.
const KEPT_BACKING_DIVISOR: usize = 32;
/// Merging this many rows costs about as much as reading one user from one more layer in a scan.
const MERGED_ROWS_PER_SCANNED_USER: usize = 2;
/// A scan opens each layer once for every block of the base, which costs as much as one user per this many rows.
const STORE_ROWS_PER_SCANNED_USER: usize = 1 << 15;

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
    state.iter_open_layers().filter(|layer| !layer.is_claimed && layer.is_flushed() == is_flushed).collect()
}

fn count_rows<'a>(layers: impl IntoIterator<Item = &'a Layer>) -> usize {
    layers.into_iter().map(Layer::estimate_visible_rows).sum()
}

fn count_recent_rows(state: &State, options: &StoreOptions) -> usize {
    count_rows(filter_recent_layers(state.iter_current_layers(), &options.window_layout))
}

/// Adds the scans since the last call to the overhead of each layer, and returns whether there were any.
pub(super) fn charge_scans(state: &mut State, options: &StoreOptions) -> bool {
    let scan_count = std::mem::take(&mut state.uncharged_scan_count);
    if scan_count == 0 {
        return false;
    }
    let opening_cost = count_recent_rows(state, options) / STORE_ROWS_PER_SCANNED_USER;
    let mut layers: Vec<&mut Layer> =
        state.layers.iter_mut().filter(|layer| layer.is_current() && layer.is_open()).collect();
    layers.sort_by_cached_key(|layer| layer.estimate_visible_rows());
    // Flushed and unflushed layers never merge with each other.
    let mut smaller_layer_costs = [0, 0];
    for layer in layers {
        let cost = &mut smaller_layer_costs[usize::from(layer.is_flushed())];
        layer.scan_overhead += scan_count * *cost;
        *cost += opening_cost + layer.count_users();
    }
    true
}

/// Returns whether scans have spent more on the smaller layers of `tier` than its merge would cost.
fn is_amortized(tier: &[&Layer]) -> bool {
    tier[0].scan_overhead * MERGED_ROWS_PER_SCANNED_USER > count_rows(tier.iter().copied())
}

/// Returns the merge of unflushed layers that is due.
pub(super) fn choose_memory_merge(state: &State, options: &StoreOptions) -> Option<MergeChoice> {
    let mut layers = list_candidates(state, false);
    layers.truncate(layers.len().saturating_sub(UNMERGED_NEWEST_COUNT));
    let (min_ratio, max_ratio) = UNFLUSHED_RATIOS;
    let fits_memory = |tier: &[&Layer]| count_rows(tier.iter().copied()) <= options.max_memory_layer_rows;
    let inputs = choose_tier(layers, |tier| {
        if fits_memory(tier) && is_amortized(tier) {
            0.0
        } else {
            (tier[0].estimate_visible_rows() as f64 / UNFLUSHED_ROWS_PER_RATIO).clamp(min_ratio, max_ratio)
        }
    })?;
    Some(MergeChoice::new(&inputs, if fits_memory(&inputs) { Destination::Memory } else { Destination::Disk }))
}

/// Returns whether `layers` hide so many rows that a rewrite of `row_count` rows is worth its cost.
fn exceeds_hidden_share<'a>(layers: impl IntoIterator<Item = &'a Layer>, row_count: usize) -> bool {
    layers.into_iter().map(Layer::estimate_hidden_rows).sum::<usize>() * SWAP_HIDDEN_DIVISOR > row_count
}

/// Returns whether the flushed open layers are due for a swap.
pub(super) fn is_open_swap_due(state: &State) -> bool {
    state.is_swap_requested || exceeds_hidden_share(list_candidates(state, true), count_rows(state.iter_open_layers()))
}

/// Returns the merge of the largest replaced delta with all smaller layers, if they alone would make a swap due and the
/// load has not prepared it.
pub(super) fn choose_replaced_deltas(state: &State, _: &StoreOptions) -> Option<MergeChoice> {
    if state.committed_merge.is_some() {
        return None;
    }
    let base_id = state.iter_open_layers().max_by_key(|layer| layer.estimate_visible_rows())?.id;
    let mut layers = list_candidates(state, true);
    layers.retain(|layer| layer.id != base_id);
    layers.sort_by_cached_key(|layer| Reverse(layer.estimate_visible_rows()));
    let is_replaced =
        |layer: &&Layer| layer.estimate_hidden_rows() * REPLACED_DELTA_DIVISOR > layer.estimate_visible_rows();
    let inputs = &layers[layers.iter().position(is_replaced)?..];
    exceeds_hidden_share(inputs.iter().copied(), count_rows(state.iter_open_layers()))
        .then(|| MergeChoice::new(inputs, Destination::Disk))
}

/// Like [`is_open_swap_due`], for one sealed layer.
pub(super) fn has_many_hidden_rows(layer: &Layer) -> bool {
    exceeds_hidden_share([layer], layer.estimate_visible_rows())
}

/// Like both of those, including the layers that are unflushed or being merged.
pub(super) fn has_pending_swap(state: &State) -> bool {
    state.is_swap_requested
        || exceeds_hidden_share(state.iter_open_layers(), count_rows(state.iter_open_layers()))
        || state.iter_sealed_layers().any(|(_, layer)| has_many_hidden_rows(layer))
}

/// Returns whether the flushed open layers may have rows to seal that the last attempt did not see.
pub(super) fn is_sealing_due(state: &State, options: &StoreOptions) -> bool {
    let (layers, old_row_count) = (list_candidates(state, true), state.unsealable_row_count);
    count_rows(layers.iter().copied()) > old_row_count + old_row_count / SEALING_GROWTH_DIVISOR
        && options.window_layout.may_seal(&layers, state.has_windows())
}

/// Returns the trimming, the format upgrade or the merge of flushed open layers that is due.
pub(super) fn choose_disk_merge(state: &State, options: &StoreOptions) -> Option<MergeChoice> {
    let mut unclaimed_layers = state.iter_current_layers().filter(|layer| !layer.is_claimed && layer.is_flushed());
    if let Some(layer) = unclaimed_layers.find(|layer| needs_trimming(layer) || layer.has_legacy_runs()) {
        return Some(MergeChoice::new(&[layer], Destination::Disk));
    }
    let (mut layers, store_rows) = (list_candidates(state, true), count_recent_rows(state, options));
    layers.retain(|layer| !layer.is_reserved());
    let floor = state.sequences.floor();
    let has_many_files = |layer: &&&Layer| choose_backing_layers(layer, floor).count() >= MAX_BACKING_LAYER_COUNT;
    if let Some(layer) = layers.iter().find(has_many_files) {
        return Some(MergeChoice::new(&[layer], Destination::Backing));
    }
    let max_cached_rows = (store_rows / CACHED_STORE_DIVISOR).max(options.min_cached_rows);
    let is_cacheable = |tier: &[&Layer]| {
        let is_counted = |layer: &&Layer| layer.is_cached() || tier.iter().any(|input| input.id == layer.id);
        let runs = state.layers.iter().filter(is_counted).flat_map(|layer| &layer.runs);
        let byte_count: usize = runs.map(|run| run.run.byte_count()).sum();
        count_rows(tier.iter().copied()) <= max_cached_rows
            && state.cache_byte_limit.is_none_or(|byte_limit| byte_count <= byte_limit)
            && tier.iter().all(|layer| layer.has_static_masks(floor))
    };
    let inputs = choose_tier(layers, |tier| match (is_cacheable(tier), is_amortized(tier)) {
        (true, true) => 0.0,
        (true, false) => CACHED_RATIO,
        (false, _) => FLUSHED_RATIO,
    })?;
    Some(MergeChoice::new(&inputs, if is_cacheable(&inputs) { Destination::Cache } else { Destination::Disk }))
}

/// Returns the backing layers of `layer` that [`Destination::Backing`] merges.
pub(super) fn choose_backing_layers(layer: &Layer, floor: Sequence) -> impl Iterator<Item = &Layer> {
    let max_rows = layer.estimate_visible_rows() / KEPT_BACKING_DIVISOR;
    let is_input =
        move |backing: &&Layer| backing.estimate_visible_rows() <= max_rows && backing.has_static_masks(floor);
    layer.backing_layers.iter().filter(is_input)
}

/// Returns whether a split left a third of the rows in the layer's files to other stores. Rewriting the layer frees
/// them, and keeps a repair or a move from copying them.
fn needs_trimming(layer: &Layer) -> bool {
    let stored_rows: usize = layer.runs.iter().map(|run| run.run.event_count()).sum();
    layer.runs.iter().map(|run| run.run.estimate_rows(run.hash_range)).sum::<usize>() * 3 < stored_rows * 2
}

/// Returns the largest layer that is due, followed by all smaller ones. `get_ratio` takes such a *tier*.
fn choose_tier(mut layers: Vec<&Layer>, get_ratio: impl Fn(&[&Layer]) -> f64) -> Option<Vec<&Layer>> {
    layers.sort_by_cached_key(|layer| Reverse(layer.estimate_visible_rows()));
    let sizes: Vec<usize> = layers.iter().map(|layer| layer.estimate_visible_rows()).collect();
    let compute_urgency = |index: usize| {
        sizes[index + 1..].iter().sum::<usize>().max(1) as f64
            / sizes[index].max(1) as f64
            / get_ratio(&layers[index..])
    };
    let candidates = 0..sizes.len().saturating_sub(1);
    let first_index = candidates.clone().find(|&index| compute_urgency(index) >= 1.0).or_else(|| {
        let best_index = candidates.max_by(|&left, &right| compute_urgency(left).total_cmp(&compute_urgency(right)));
        best_index.filter(|_| sizes.len() > MAX_LAYER_COUNT)
    })?;
    Some(layers.split_off(first_index))
}
