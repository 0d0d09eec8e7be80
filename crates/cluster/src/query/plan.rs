//! Decides which nodes one node asks for a set of hash ranges.
//!
//! Invariant: the ranges of the planned calls tile the requested ranges. The plan depends only on its inputs, so on
//! a healthy cluster every replica scans the same share for every query and keeps only that share in memory. The
//! exception is a group with a user too heavy to divide, whose replicas take turns.

use std::collections::{BTreeMap, BTreeSet};

use userseq_catalog::Placement;
use userseq_model::HashRange;
use userseq_runtime::{NodeId, Peer};

use crate::multicast::get_affinity_rank;

/// The most nodes that one node asks to scan. Beyond it, the node delegates.
const FAN_OUT: usize = 16;
/// The number of nodes of a subtree that a caller considers as its delegate.
const DELEGATE_CANDIDATE_COUNT: usize = 8;
/// A partition this many times narrower than the average was split repeatedly, which only a heavy user causes.
const HEAVY_USER_NARROWING: u128 = 4;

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

/// Some of the requested ranges, and the nodes that may be asked for them.
#[derive(Debug)]
struct Branch {
    /// Either all replicas, ordered by node id, or the candidates for the delegate, best first.
    node_ids: Vec<NodeId>,
    ranges: Vec<HashRange>,
    has_heavy_user: bool,
}

/// The part of a plan that depends on the placement alone. Creating it takes time linear in the requested partitions,
/// and planning calls from it takes constant time.
#[derive(Debug)]
pub(super) struct Layout {
    branches: Vec<Branch>,
    pub is_delegation: bool,
}

/// One request to one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Call {
    pub peer: Peer,
    pub ranges: Vec<HashRange>,
    /// Whether the node splits the ranges again, instead of scanning them itself.
    pub is_delegation: bool,
    /// Whether the call may take much longer than its siblings on any replica.
    pub has_heavy_user: bool,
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

impl Layout {
    /// Divides `ranges` for the node `caller`.
    pub fn new(placement: &Placement, ranges: &[HashRange], caller: NodeId, may_delegate: bool) -> Self {
        let groups = group_by_replicas(placement, ranges);
        let node_count = collect_node_ids(&groups).len();
        if !may_delegate || node_count <= FAN_OUT {
            return Self { branches: groups, is_delegation: false };
        }
        let subtrees = groups.chunks(groups.len().div_ceil(count_subtrees(node_count)));
        Self { branches: subtrees.map(|groups| create_subtree(groups, caller)).collect(), is_delegation: true }
    }

    /// Plans the calls to the nodes that `rank_node` knows. `rotation` selects the replica that scans a heavy user.
    /// The error is a range whose nodes are all excluded.
    pub fn plan_calls(
        &self,
        rotation: u8,
        rank_node: impl Fn(NodeId) -> Option<(Peer, Rank)>,
    ) -> Result<Vec<Call>, HashRange> {
        let mut calls: Vec<Call> = Vec::new();
        for branch @ &Branch { has_heavy_user, .. } in &self.branches {
            let mut nodes: Vec<(Peer, Rank)> = branch.node_ids.iter().copied().filter_map(&rank_node).collect();
            if let Some(offset) = usize::from(rotation).checked_rem(nodes.len()).filter(|_| has_heavy_user) {
                nodes.rotate_left(offset);
            }
            let assignments = match select_best_nodes(&nodes)[..] {
                [] => return Err(branch.ranges[0]),
                [delegate, ..] if self.is_delegation => vec![(delegate, branch.ranges.clone())],
                ref candidates => assign_shares(&branch.ranges, &nodes, candidates),
            };
            for (peer, ranges) in assignments {
                match calls.iter_mut().find(|call| !self.is_delegation && call.peer == *peer) {
                    Some(call) => {
                        call.ranges = coalesce_ranges([&call.ranges[..], &ranges].concat());
                        call.has_heavy_user |= has_heavy_user;
                    }
                    None => calls.push(Call {
                        peer: peer.clone(),
                        ranges,
                        is_delegation: self.is_delegation,
                        has_heavy_user,
                    }),
                }
            }
        }
        Ok(calls)
    }
}

/// Groups the parts of `ranges` by the set of nodes that replicate them, in hash order.
fn group_by_replicas(placement: &Placement, ranges: &[HashRange]) -> Vec<Branch> {
    let mut ranges_by_replicas: BTreeMap<Vec<NodeId>, Vec<HashRange>> = BTreeMap::new();
    for &range in ranges {
        for partition in placement.find_partitions(range) {
            let mut node_ids = partition.replicas.clone();
            node_ids.sort_unstable();
            ranges_by_replicas.entry(node_ids).or_default().extend(partition.range.intersect(range));
        }
    }
    let max_narrow_width = HashRange::FULL.width() / (HEAVY_USER_NARROWING * placement.partitions.len().max(1) as u128);
    let is_narrow = |part: &HashRange| placement.find_partitions(*part)[0].range.width() < max_narrow_width;
    let create_group = |(node_ids, parts): (_, Vec<HashRange>)| Branch {
        node_ids,
        has_heavy_user: parts.iter().any(is_narrow),
        ranges: coalesce_ranges(parts),
    };
    let mut groups: Vec<Branch> = ranges_by_replicas.into_iter().map(create_group).collect();
    groups.sort_by_key(|group| group.ranges[0]);
    groups
}

fn collect_node_ids(groups: &[Branch]) -> BTreeSet<NodeId> {
    groups.iter().flat_map(|group| group.node_ids.iter().copied()).collect()
}

/// Returns the fan-out that gives the shallowest tree the same width at every level, which spreads the merging.
fn count_subtrees(node_count: usize) -> usize {
    let depth = (node_count - 1).ilog(FAN_OUT) + 1;
    (2..FAN_OUT).find(|width| width.pow(depth) >= node_count).unwrap_or(FAN_OUT)
}

/// Each caller keeps to one delegate, whose connection stays warm, and different callers use different ones.
fn create_subtree(groups: &[Branch], caller: NodeId) -> Branch {
    let mut node_ids = Vec::from_iter(collect_node_ids(groups));
    node_ids.sort_by_cached_key(|node_id| (*node_id == caller, get_affinity_rank(caller, *node_id)));
    node_ids.truncate(DELEGATE_CANDIDATE_COUNT);
    let ranges = coalesce_ranges(groups.iter().flat_map(|group| group.ranges.iter().copied()).collect());
    Branch { node_ids, ranges, has_heavy_user: false }
}

/// Gives each replica its own share of `ranges`, and divides the share of a worse replica among the `candidates`.
fn assign_shares<'a>(
    ranges: &[HashRange],
    replicas: &'a [(Peer, Rank)],
    candidates: &[&'a Peer],
) -> Vec<(&'a Peer, Vec<HashRange>)> {
    let mut assignments: BTreeMap<&Peer, Vec<HashRange>> = BTreeMap::new();
    for (share, (owner, _)) in ranges.iter().flat_map(|range| range.split(replicas.len()).zip(replicas)) {
        let scanners = if candidates.contains(&owner) { &[owner][..] } else { candidates };
        for (part, scanner) in share.split(scanners.len()).zip(scanners) {
            assignments.entry(scanner).or_default().push(part);
        }
    }
    assignments.into_iter().map(|(peer, parts)| (peer, coalesce_ranges(parts))).collect()
}

fn select_best_nodes(nodes: &[(Peer, Rank)]) -> Vec<&Peer> {
    let best_rank = nodes.iter().map(|(_, rank)| *rank).min().filter(|rank| *rank != Rank::Excluded);
    nodes.iter().filter(|(_, rank)| Some(*rank) == best_rank).map(|(peer, _)| peer).collect()
}

#[cfg(test)]
mod tests {
    use userseq_catalog::Partition;

    use super::*;

    const CALLER: NodeId = NodeId(0);

    /// Returns groups of three nodes that divide the hash space.
    fn create_placement(group_count: usize) -> Placement {
        let create_partition = |(range, index): (HashRange, u64)| Partition {
            range,
            replicas: (3 * index..3 * index + 3).map(NodeId).collect(),
            incoming: Vec::new(),
            group_index: index as usize,
        };
        let partitions = HashRange::FULL.split(group_count).zip(0..).map(create_partition).collect();
        Placement { partitions, ..Placement::default() }
    }

    fn create_peer(id: NodeId) -> Peer {
        Peer { id, address: format!("host{}", id.0) }
    }

    /// Plans a query of all users. Node `i` has rank `get_rank(i)`.
    fn plan_query(group_count: usize, get_rank: impl Fn(u64) -> Rank) -> Result<Vec<Call>, HashRange> {
        let layout = Layout::new(&create_placement(group_count), &[HashRange::FULL], CALLER, true);
        layout.plan_calls(1, |id| Some((create_peer(id), get_rank(id.0))))
    }

    fn assert_tiling(calls: &[Call]) {
        assert!(HashRange::FULL.is_tiled_by(calls.iter().flat_map(|call| call.ranges.clone())));
    }

    /// Expands every delegation and returns the scans and the depth of the tree.
    fn expand_tree(placement: &Placement, ranges: &[HashRange], caller: NodeId) -> (Vec<Call>, usize) {
        let layout = Layout::new(placement, ranges, caller, true);
        let calls = layout.plan_calls(1, |id| Some((create_peer(id), Rank::Healthy))).unwrap();
        assert!(calls.len() <= FAN_OUT);
        let (mut scans, mut depth) = (Vec::new(), 1);
        for call in calls {
            if !call.is_delegation {
                scans.push(call);
                continue;
            }
            let (subtree_scans, subtree_depth) = expand_tree(placement, &call.ranges, call.peer.id);
            scans.extend(subtree_scans);
            depth = depth.max(subtree_depth + 1);
        }
        (scans, depth)
    }

    #[test]
    fn healthy_replicas_scan_a_third_each() {
        let calls = plan_query(1, |_| Rank::Healthy).unwrap();
        let ranges: Vec<HashRange> = calls.iter().flat_map(|call| call.ranges.clone()).collect();
        assert_eq!(ranges, HashRange::FULL.split(3).collect::<Vec<_>>());
    }

    #[test]
    fn remaining_replicas_keep_their_thirds_and_divide_the_other() {
        let calls = plan_query(1, |id| if id == 0 { Rank::Down } else { Rank::Healthy }).unwrap();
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
        let calls = plan_query(1, |id| if id == 2 { Rank::Down } else { Rank::Excluded }).unwrap();
        assert_tiling(&calls);
        assert_eq!(calls.iter().map(|call| call.peer.id).collect::<Vec<_>>(), [NodeId(2)]);
    }

    #[test]
    fn a_range_without_candidates_is_an_error() {
        let outcome = plan_query(2, |id| if id < 3 { Rank::Healthy } else { Rank::Excluded });
        assert_eq!(outcome, Err(HashRange::new(1 << 63, u64::MAX)));
    }

    #[test]
    fn every_node_of_a_large_cluster_scans_once() {
        for (group_count, expected_depth) in [(5, 1), (8, 2), (70, 2), (1000, 3)] {
            let (scans, depth) = expand_tree(&create_placement(group_count), &[HashRange::FULL], CALLER);
            assert_tiling(&scans);
            assert_eq!((scans.len(), depth), (3 * group_count, expected_depth));
        }
    }

    #[test]
    fn only_the_replicas_of_a_heavy_user_take_turns() {
        let mut placement = create_placement(2);
        let narrow = Partition { range: HashRange::new(0, 99), ..placement.partitions[0].clone() };
        placement.partitions[0].range.first = 100;
        placement.partitions.insert(0, narrow);
        let layout = Layout::new(&placement, &[HashRange::FULL], CALLER, true);
        let count_scanners = |hash| {
            let find_scanner = |rotation| {
                let calls = layout.plan_calls(rotation, |id| Some((create_peer(id), Rank::Healthy))).unwrap();
                assert_tiling(&calls);
                calls.iter().find(|call| call.ranges.iter().any(|range| range.contains(hash))).unwrap().peer.id
            };
            (0..3).map(find_scanner).collect::<BTreeSet<_>>().len()
        };
        assert_eq!((count_scanners(0), count_scanners(u64::MAX)), (3, 1));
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
