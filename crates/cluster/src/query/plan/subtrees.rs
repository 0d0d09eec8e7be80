//! Cuts a list of shares into the subtrees that one node delegates.

use std::collections::BTreeMap;

use userseq_catalog::REPLICA_COUNT;
use userseq_runtime::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Share;

/// The most nodes that one node asks to scan. Beyond it, the node delegates.
pub const FAN_OUT: usize = 20;
/// The number of nodes in a subtree that serve as its delegates. With few, their connections stay warm.
const DELEGATE_COUNT: usize = 12;

/// Returns subtrees of equally many nodes that are neighbours in hash order, or `None` if one node can call them all.
/// It can call fewer if it must also probe the replicas of many heavy users.
pub fn cut_subtrees(shares: &[Share]) -> Option<Vec<Vec<Share>>> {
    let mut shares_by_node = BTreeMap::<NodeId, Vec<&Share>>::new();
    shares.iter().for_each(|share| shares_by_node.entry(share.node_id).or_default().push(share));
    let probe_count = shares.iter().filter(|share| share.has_heavy_user).count() * REPLICA_COUNT;
    let max_node_count = if probe_count > FAN_OUT { FAN_OUT / REPLICA_COUNT } else { FAN_OUT };
    if shares_by_node.len() <= max_node_count {
        return None;
    }
    let mut nodes = Vec::from_iter(shares_by_node.into_values());
    nodes.sort_by_cached_key(|shares| compute_mean_hash(shares));
    let subtrees = nodes.chunks(nodes.len().div_ceil(count_subtrees(nodes.len().max(FAN_OUT + 1))));
    Some(subtrees.map(|nodes| nodes.iter().flatten().copied().cloned().collect()).collect())
}

fn compute_mean_hash(shares: &[&Share]) -> u64 {
    let ranges = shares.iter().flat_map(|share| &share.ranges);
    let (moment, width) = ranges.fold((0.0, 0.0), |(moment, width), range| {
        (moment + range.first.midpoint(range.last) as f64 * range.width() as f64, width + range.width() as f64)
    });
    (moment / width) as u64
}

/// Returns the fan-out that gives the shallowest tree the same width at every level, which spreads the merging.
fn count_subtrees(node_count: usize) -> usize {
    let depth = (node_count - 1).ilog(FAN_OUT) + 1;
    (2..FAN_OUT).find(|width| width.pow(depth) >= node_count).unwrap_or(FAN_OUT)
}

/// Returns the shares whose nodes may be the delegate of `subtree`, the one that `rotation` selects first.
pub fn list_delegates(subtree: &[Share], depth: u8, rotation: usize) -> Vec<&Share> {
    let has_ordinary_share = subtree.iter().any(|share| !share.has_heavy_user);
    let mut delegates = Vec::from_iter(subtree.iter().filter(|share| share.has_heavy_user != has_ordinary_share));
    // The seed differs between the levels of the tree, so that they choose different nodes.
    delegates.sort_by_cached_key(|share| xxh3_64_with_seed(&share.node_id.0.to_le_bytes(), depth.into()));
    delegates.dedup_by_key(|share| share.node_id);
    delegates.truncate(DELEGATE_COUNT);
    let first_index = rotation % DELEGATE_COUNT % delegates.len();
    delegates.rotate_left(first_index);
    delegates
}
