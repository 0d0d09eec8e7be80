//! Chooses the layers to merge. Fewer layers make scans and probes cheaper; fewer merges write fewer bytes.

use std::cmp::Reverse;

use super::layer::Layer;
use super::state::State;

/// A layer is merged with all smaller ones once they hold this many times its rows: four layers of similar size.
const SIZE_RATIO: f64 = 2.5;
/// The most layers in memory, and on disk, before a merge happens at a lower ratio.
const MAX_LAYER_COUNT: usize = 6;
/// The base is swapped once bulk loads have replaced one row in this many.
const SWAP_HIDDEN_DIVISOR: usize = 64;
/// The newest layers are not merged. Queries read a snapshot that trails the applied one slightly, and a merged layer
/// that extends past a snapshot needs a mask.
const UNMERGED_NEWEST_COUNT: usize = 2;

fn list_candidates(state: &State, is_in_memory: bool) -> Vec<&Layer> {
    state.iter_current_layers().filter(|layer| !layer.is_claimed && layer.is_in_memory() == is_in_memory).collect()
}

/// Returns the ids of the in-memory layers whose merge is due.
pub(super) fn choose_memory_merge(state: &State) -> Option<Vec<u64>> {
    let layers = list_candidates(state, true);
    choose_tier(&layers[..layers.len().saturating_sub(UNMERGED_NEWEST_COUNT)])
}

/// Returns the ids of the layers on disk whose merge is due.
pub(super) fn choose_disk_merge(state: &State) -> Option<Vec<u64>> {
    let layers = list_candidates(state, false);
    choose_swap(state, &layers).or_else(|| choose_tier(&layers))
}

fn choose_swap(state: &State, layers: &[&Layer]) -> Option<Vec<u64>> {
    let hidden_rows: usize = layers.iter().map(|layer| layer.estimate_hidden_rows()).sum();
    let visible_rows: usize = state.iter_current_layers().map(Layer::estimate_visible_rows).sum();
    (hidden_rows * SWAP_HIDDEN_DIVISOR > visible_rows).then(|| layers.iter().map(|layer| layer.id).collect())
}

fn choose_tier(layers: &[&Layer]) -> Option<Vec<u64>> {
    let mut sizes: Vec<(usize, u64)> = layers.iter().map(|layer| (layer.estimate_visible_rows(), layer.id)).collect();
    sizes.sort_by_key(|&(row_count, _)| Reverse(row_count));
    let compute_ratio = |index: usize| {
        sizes[index + 1..].iter().map(|(row_count, _)| row_count).sum::<usize>() as f64 / sizes[index].0.max(1) as f64
    };
    let candidates = 0..sizes.len().saturating_sub(1);
    let first_index = candidates.clone().find(|&index| compute_ratio(index) >= SIZE_RATIO).or_else(|| {
        let best_index = candidates.max_by(|&left, &right| compute_ratio(left).total_cmp(&compute_ratio(right)));
        best_index.filter(|_| sizes.len() > MAX_LAYER_COUNT)
    })?;
    Some(sizes[first_index..].iter().map(|&(_, id)| id).collect())
}
