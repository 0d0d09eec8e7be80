//! Decides which nodes one node asks for a set of hash ranges.
//!
//! Invariant: the ranges of the planned calls tile the requested ranges. The plan depends only on its inputs, so on
//! a healthy cluster every replica scans the same share for every query and keeps only that share in memory.

use std::collections::{BTreeMap, BTreeSet};

use userseq_model::HashRange;
use userseq_runtime::{NodeId, Peer};

/// The most nodes that one node asks to scan. Beyond it, the node delegates.
const FAN_OUT: usize = 16;

/// How willing the planner is to use a replica. It uses only the best rank that a range has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    Healthy,
    /// Recently slow, or refused a scan.
    Degraded,
    /// Believed to be down. The belief may be stale, so such a replica is still the last resort.
    Down,
    /// Already asked for these ranges.
    Excluded,
}

/// A set of nodes and the requested ranges that all of them, and only they, replicate.
#[derive(Clone, Debug)]
pub(super) struct ReplicaGroup {
    /// Ordered by node id.
    pub replicas: Vec<(Peer, Rank)>,
    pub ranges: Vec<HashRange>,
}

/// One request to one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Call {
    pub peer: Peer,
    pub ranges: Vec<HashRange>,
    /// Whether the node splits the ranges again, instead of scanning them itself.
    pub is_delegation: bool,
}

/// Sorts `ranges` and joins the adjacent ones. Overlapping ranges stay separate, so they remain detectable.
pub(super) fn coalesce_ranges(mut ranges: Vec<HashRange>) -> Vec<HashRange> {
    ranges.sort_unstable();
    ranges.dedup_by(|next, previous| {
        let is_adjacent = previous.last.checked_add(1) == Some(next.first);
        if is_adjacent {
            previous.last = next.last;
        }
        is_adjacent
    });
    ranges
}

/// Plans the calls of the node `caller`. The error is a range whose replicas are all excluded.
pub(super) fn plan_calls(groups: &[ReplicaGroup], caller: NodeId, may_delegate: bool) -> Result<Vec<Call>, HashRange> {
    let node_ids: BTreeSet<NodeId> = groups.iter().flat_map(|group| &group.replicas).map(|(peer, _)| peer.id).collect();
    if !may_delegate || node_ids.len() <= FAN_OUT {
        return plan_scans(groups);
    }
    let groups_per_subtree = groups.len().div_ceil(count_subtrees(node_ids.len()));
    groups.chunks(groups_per_subtree).map(|subtree| plan_delegation(subtree, caller)).collect()
}

/// Returns the fan-out that gives the shallowest tree the same width at every level, which spreads the merging.
fn count_subtrees(node_count: usize) -> usize {
    let depth = (node_count - 1).ilog(FAN_OUT) + 1;
    (2..FAN_OUT).find(|width| width.pow(depth) >= node_count).unwrap_or(FAN_OUT)
}

/// Each caller keeps to one delegate, whose connection stays warm, and different callers use different ones.
fn plan_delegation(groups: &[ReplicaGroup], caller: NodeId) -> Result<Call, HashRange> {
    let ranges = coalesce_ranges(groups.iter().flat_map(|group| group.ranges.iter().copied()).collect());
    let candidates = select_best_replicas(groups.iter().flat_map(|group| &group.replicas));
    let delegate = candidates.into_iter().min_by_key(|peer| (peer.id.0 ^ caller.0).wrapping_sub(1)).ok_or(ranges[0])?;
    Ok(Call { peer: delegate.clone(), ranges, is_delegation: true })
}

/// Gives each replica its own share, and divides the share of a worse replica among the best ones.
fn plan_scans(groups: &[ReplicaGroup]) -> Result<Vec<Call>, HashRange> {
    let mut assignments: BTreeMap<&Peer, Vec<HashRange>> = BTreeMap::new();
    for group in groups {
        let candidates = select_best_replicas(group.replicas.iter());
        if candidates.is_empty() {
            return Err(group.ranges[0]);
        }
        let shares = group.ranges.iter().flat_map(|range| range.split(group.replicas.len()).zip(&group.replicas));
        for (share, (owner, _)) in shares {
            let scanners = if candidates.contains(&owner) { &[owner][..] } else { &candidates };
            for (part, scanner) in share.split(scanners.len()).zip(scanners) {
                assignments.entry(scanner).or_default().push(part);
            }
        }
    }
    let create_call =
        |(peer, ranges): (&Peer, _)| Call { peer: peer.clone(), ranges: coalesce_ranges(ranges), is_delegation: false };
    Ok(assignments.into_iter().map(create_call).collect())
}

fn select_best_replicas<'a>(replicas: impl Iterator<Item = &'a (Peer, Rank)> + Clone) -> Vec<&'a Peer> {
    let best_rank = replicas.clone().map(|(_, rank)| *rank).min().filter(|rank| *rank != Rank::Excluded);
    replicas.filter(|(_, rank)| Some(*rank) == best_rank).map(|(peer, _)| peer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALLER: NodeId = NodeId(0);

    /// Returns groups of three nodes that divide the hash space. Node `i` has rank `get_rank(i)`.
    fn create_groups(group_count: usize, get_rank: impl Fn(u64) -> Rank) -> Vec<ReplicaGroup> {
        let create_replica = |id| (Peer { id: NodeId(id), address: format!("node{id}") }, get_rank(id));
        let create_group = |(range, index): (HashRange, u64)| ReplicaGroup {
            replicas: (3 * index..3 * index + 3).map(create_replica).collect(),
            ranges: vec![range],
        };
        HashRange::FULL.split(group_count).zip(0..).map(create_group).collect()
    }

    fn assert_tiling(calls: &[Call]) {
        assert!(HashRange::FULL.is_tiled_by(calls.iter().flat_map(|call| call.ranges.clone())));
    }

    /// Expands every delegation and returns the scans and the depth of the tree.
    fn expand_tree(groups: &[ReplicaGroup], caller: NodeId) -> (Vec<Call>, usize) {
        let calls = plan_calls(groups, caller, true).unwrap();
        assert!(calls.len() <= FAN_OUT);
        let (mut scans, mut depth) = (Vec::new(), 1);
        for call in calls {
            if !call.is_delegation {
                scans.push(call);
                continue;
            }
            let is_delegated = |group: &&ReplicaGroup| call.ranges.iter().any(|range| range.covers(group.ranges[0]));
            let subtree: Vec<ReplicaGroup> = groups.iter().filter(is_delegated).cloned().collect();
            let (subtree_scans, subtree_depth) = expand_tree(&subtree, call.peer.id);
            scans.extend(subtree_scans);
            depth = depth.max(subtree_depth + 1);
        }
        (scans, depth)
    }

    #[test]
    fn healthy_replicas_scan_a_third_each() {
        let calls = plan_calls(&create_groups(1, |_| Rank::Healthy), CALLER, true).unwrap();
        let ranges: Vec<HashRange> = calls.iter().flat_map(|call| call.ranges.clone()).collect();
        assert_eq!(ranges, HashRange::FULL.split(3).collect::<Vec<_>>());
    }

    #[test]
    fn remaining_replicas_keep_their_thirds_and_divide_the_other() {
        let groups = create_groups(1, |id| if id == 0 { Rank::Down } else { Rank::Healthy });
        let calls = plan_calls(&groups, CALLER, true).unwrap();
        assert_tiling(&calls);
        assert_eq!(calls.len(), 2);
        for (call, third) in calls.iter().zip(HashRange::FULL.split(3).skip(1)) {
            assert!(call.ranges.iter().any(|range| range.covers(third)));
            let width: u128 = call.ranges.iter().map(|range| range.width()).sum();
            assert!(width.abs_diff(1 << 63) <= 2);
        }
    }

    #[test]
    fn a_replica_believed_down_is_the_last_resort() {
        let groups = create_groups(1, |id| if id == 2 { Rank::Down } else { Rank::Excluded });
        let calls = plan_calls(&groups, CALLER, true).unwrap();
        assert_tiling(&calls);
        assert_eq!(calls.iter().map(|call| call.peer.id).collect::<Vec<_>>(), [NodeId(2)]);
    }

    #[test]
    fn a_range_without_candidates_is_an_error() {
        let groups = create_groups(2, |id| if id < 3 { Rank::Healthy } else { Rank::Excluded });
        assert_eq!(plan_calls(&groups, CALLER, true), Err(groups[1].ranges[0]));
    }

    #[test]
    fn every_node_of_a_large_cluster_scans_once() {
        for (group_count, expected_depth) in [(5, 1), (8, 2), (70, 2), (1000, 3)] {
            let (scans, depth) = expand_tree(&create_groups(group_count, |_| Rank::Healthy), CALLER);
            assert_tiling(&scans);
            assert_eq!((scans.len(), depth), (3 * group_count, expected_depth));
        }
    }

    #[test]
    fn coalescing_preserves_overlaps_and_gaps() {
        let coalesce = |bounds: &[(u64, u64)]| {
            coalesce_ranges(bounds.iter().map(|&(first, last)| HashRange::new(first, last)).collect())
        };
        assert_eq!(coalesce(&[(5, 9), (0, 4)]), [HashRange::new(0, 9)]);
        assert_eq!(coalesce(&[(0, 4), (6, 9)]).len(), 2);
        assert_eq!(coalesce(&[(0, 4), (5, 9), (5, 9)]).len(), 2);
    }
}
