//! Decides which nodes one node asks for a set of hash ranges.
//!
//! Invariant: the ranges of the planned calls tile the requested ranges. The plan depends only on its inputs, so on
//! a healthy cluster every replica scans the same share for every query and keeps only that share in memory. Ranges are
//! not divided among their replicas if they hold a heavy user, or so few events that a call costs more than a share.

use std::collections::{BTreeMap, BTreeSet};

use userseq_catalog::Placement;
use userseq_model::HashRange;
use userseq_runtime::{NodeId, Peer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The most nodes that one node asks to scan. Beyond it, the node delegates.
pub(super) const FAN_OUT: usize = 16;
/// The number of groups in a subtree whose replicas serve as its delegates. With few, their connections stay warm.
const DELEGATE_GROUP_COUNT: usize = 4;
const MAX_ALTERNATE_COUNT: usize = 2;
/// A partition this many times narrower than the average was split repeatedly, which only a heavy user causes.
const HEAVY_USER_NARROWING: u128 = 3;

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

/// A node as the caller sees it.
pub(super) struct Candidate {
    pub peer: Peer,
    pub rank: Rank,
    /// Whether the node is chosen before others of its rank, where one node is chosen.
    pub is_preferred: bool,
}

/// The choices of one query.
#[derive(Clone, Copy)]
pub(super) struct Routing {
    /// Selects among equally good nodes.
    pub rotation: usize,
    /// Whether the replicas of a range each scan a share of it.
    pub divides_ranges: bool,
}

/// The requested ranges of one set of replicas.
#[derive(Default)]
struct Group {
    /// Ordered by zone, so that one rotation selects the same zone in every group.
    node_ids: Vec<NodeId>,
    ordinary_ranges: Vec<HashRange>,
    heavy_ranges: Vec<HashRange>,
}

/// Some of the requested ranges, and the nodes that may be asked for them.
#[derive(Debug)]
struct Branch {
    /// Either the replicas or the delegates.
    node_ids: Vec<NodeId>,
    ranges: Vec<HashRange>,
    has_heavy_user: bool,
    /// Whether the replicas hold a heavy user, who blocks a scan thread for long.
    is_near_heavy_user: bool,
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
    /// Other nodes that can take the whole call, if it is a delegation or has a heavy user.
    pub alternates: Vec<Peer>,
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
    /// Divides `ranges` among the replica groups, or among subtrees of them.
    pub fn new<Z: Ord>(
        placement: &Placement,
        ranges: &[HashRange],
        may_delegate: bool,
        get_zone: impl Fn(NodeId) -> Z,
    ) -> Self {
        let groups = group_by_replicas(placement, ranges, get_zone);
        let node_count = groups.iter().flat_map(|group| &group.node_ids).collect::<BTreeSet<_>>().len();
        if !may_delegate || node_count <= FAN_OUT {
            return Self { branches: groups.into_iter().flat_map(create_leaves).collect(), is_delegation: false };
        }
        let subtrees = groups.chunks(groups.len().div_ceil(count_subtrees(node_count)));
        Self { branches: subtrees.map(create_subtree).collect(), is_delegation: true }
    }

    /// Plans the calls to the nodes that `describe_node` knows. The error is a range whose nodes are all excluded.
    pub fn plan_calls(
        &self,
        routing: Routing,
        describe_node: impl Fn(NodeId) -> Option<Candidate>,
    ) -> Result<Vec<Call>, HashRange> {
        let (mut calls, mut shares) = (Vec::new(), BTreeMap::<Peer, Vec<HashRange>>::new());
        for Branch { node_ids, ranges, has_heavy_user, is_near_heavy_user } in &self.branches {
            let has_heavy_user = *has_heavy_user || (*is_near_heavy_user && !routing.divides_ranges);
            let nodes: Vec<Candidate> = node_ids.iter().copied().filter_map(&describe_node).collect();
            let best_nodes = select_best_nodes(&nodes);
            let index = choose_node(&best_nodes, routing.rotation).ok_or(ranges[0])?;
            let peer = best_nodes[index].peer.clone();
            if self.is_delegation || has_heavy_user {
                let following_nodes = best_nodes[index + 1..].iter().chain(&best_nodes[..index]);
                calls.push(Call {
                    peer,
                    alternates: following_nodes.take(MAX_ALTERNATE_COUNT).map(|node| node.peer.clone()).collect(),
                    ranges: ranges.clone(),
                    is_delegation: self.is_delegation,
                    has_heavy_user,
                });
            } else if routing.divides_ranges {
                assign_shares(ranges, &nodes, &best_nodes, &mut shares);
            } else {
                shares.entry(peer).or_default().extend(ranges);
            }
        }
        calls.extend(shares.into_iter().map(|(peer, ranges)| Call {
            peer,
            alternates: Vec::new(),
            ranges: coalesce_ranges(ranges),
            is_delegation: false,
            has_heavy_user: false,
        }));
        Ok(calls)
    }
}

/// Groups the parts of `ranges` by the set of nodes that replicate them, in hash order.
fn group_by_replicas<Z: Ord>(
    placement: &Placement,
    ranges: &[HashRange],
    get_zone: impl Fn(NodeId) -> Z,
) -> Vec<Group> {
    let max_narrow_width = HashRange::FULL.width() / (HEAVY_USER_NARROWING * placement.partitions.len().max(1) as u128);
    let (mut groups, mut group_indexes) = (Vec::new(), BTreeMap::new());
    for &range in ranges {
        for partition in placement.find_partitions(range) {
            let mut node_ids = partition.replicas.clone();
            node_ids.sort_by_cached_key(|node_id| (get_zone(*node_id), *node_id));
            let index = *group_indexes.entry(node_ids).or_insert_with_key(|node_ids| {
                groups.push(Group { node_ids: node_ids.clone(), ..Group::default() });
                groups.len() - 1
            });
            let Group { ordinary_ranges, heavy_ranges, .. } = &mut groups[index];
            let parts = if partition.range.width() < max_narrow_width { heavy_ranges } else { ordinary_ranges };
            parts.extend(partition.range.intersect(range));
        }
    }
    groups
}

/// Returns the fan-out that gives the shallowest tree the same width at every level, which spreads the merging.
fn count_subtrees(node_count: usize) -> usize {
    let depth = (node_count - 1).ilog(FAN_OUT) + 1;
    (2..FAN_OUT).find(|width| width.pow(depth) >= node_count).unwrap_or(FAN_OUT)
}

fn create_subtree(groups: &[Group]) -> Branch {
    // The seed differs between the levels of the tree, so that they choose different groups.
    let hash_group = |group: &Group| xxh3_64_with_seed(&group.node_ids[0].0.to_le_bytes(), groups.len() as u64);
    let mut delegates = Vec::from_iter(groups);
    delegates.sort_by_cached_key(|group| (!group.heavy_ranges.is_empty(), hash_group(group)));
    let ranges = groups.iter().flat_map(|group| group.ordinary_ranges.iter().chain(&group.heavy_ranges));
    Branch {
        node_ids: delegates.iter().take(DELEGATE_GROUP_COUNT).flat_map(|group| &group.node_ids).copied().collect(),
        ranges: coalesce_ranges(ranges.copied().collect()),
        has_heavy_user: groups.iter().any(|group| !group.heavy_ranges.is_empty()),
        is_near_heavy_user: false,
    }
}

/// Returns a branch for each range with a heavy user, and one for all other ranges.
fn create_leaves(group: Group) -> impl Iterator<Item = Branch> {
    let is_near_heavy_user = !group.heavy_ranges.is_empty();
    let heavy_parts = coalesce_ranges(group.heavy_ranges).into_iter().map(|range| (vec![range], true));
    let parts = heavy_parts.chain([(coalesce_ranges(group.ordinary_ranges), false)]);
    let parts = parts.filter(|(ranges, _)| !ranges.is_empty());
    parts.map(move |(ranges, has_heavy_user)| Branch {
        node_ids: group.node_ids.clone(),
        ranges,
        has_heavy_user,
        is_near_heavy_user,
    })
}

/// Gives each replica its own share of `ranges`, and divides the share of a worse replica among the `best_nodes`.
fn assign_shares(
    ranges: &[HashRange],
    replicas: &[Candidate],
    best_nodes: &[&Candidate],
    shares: &mut BTreeMap<Peer, Vec<HashRange>>,
) {
    for (share, owner) in ranges.iter().flat_map(|range| range.split(replicas.len()).zip(replicas)) {
        let scanners = if owner.rank == best_nodes[0].rank { &[owner][..] } else { best_nodes };
        for (part, scanner) in share.split(scanners.len()).zip(scanners) {
            shares.entry(scanner.peer.clone()).or_default().push(part);
        }
    }
}

fn select_best_nodes(nodes: &[Candidate]) -> Vec<&Candidate> {
    let best_rank = nodes.iter().map(|node| node.rank).min().filter(|rank| *rank != Rank::Excluded);
    nodes.iter().filter(|node| Some(node.rank) == best_rank).collect()
}

/// Returns the index of the node that `rotation` selects among the preferred `nodes`, or among all if none is preferred.
fn choose_node(nodes: &[&Candidate], rotation: usize) -> Option<usize> {
    let has_preferred = nodes.iter().any(|node| node.is_preferred);
    let indexes: Vec<usize> = (0..nodes.len()).filter(|index| nodes[*index].is_preferred == has_preferred).collect();
    rotation.checked_rem(indexes.len()).map(|offset| indexes[offset])
}

#[cfg(test)]
mod tests;
