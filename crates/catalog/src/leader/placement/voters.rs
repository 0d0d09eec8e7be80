//! Chooses the nodes that should vote.
//!
//! With three voters in one replica group, or five in two, the loss of one replica of every partition leaves a majority.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use userseq_runtime::NodeId;

use super::groups::count_conflicts;
use super::plan_first_placement;

use crate::{CatalogConfig, CatalogState, Lifecycle, Member, Placement, REPLICA_COUNT};

const LARGE_VOTER_COUNT: usize = 5;
/// The voters' two groups are at least this fraction of the ring apart, so that different nodes scan in their stead.
const MIN_DISTANCE_DIVISOR: usize = 4;

/// Returns the nodes that should vote, preferring `current`. A dead voter stays only while no live node can replace it.
/// None of `excluded_ids` gains a vote.
pub(in crate::leader) fn choose_voters(
    state: &CatalogState,
    current: &BTreeSet<NodeId>,
    excluded_ids: &BTreeSet<NodeId>,
    config: &CatalogConfig,
) -> BTreeSet<NodeId> {
    let mut members: Vec<&Member> = state.iter_active_members().collect();
    let is_large = members.len() >= config.five_voter_node_count;
    members.retain(|member| !excluded_ids.contains(&member.peer.id) || state.voters.contains(member.peer.id));
    let first_placement = plan_first_placement(state, config);
    let groups = choose_groups(state, first_placement.as_ref().unwrap_or(&state.placement), current, is_large);
    let voter_count = if groups.len() == 2 { LARGE_VOTER_COUNT } else { REPLICA_COUNT };
    let is_current = |member: &Member| current.contains(&member.peer.id);
    let mut chosen: Vec<&Member> = Vec::new();
    while chosen.len() < voter_count {
        let candidates =
            members.iter().copied().filter(|member| (member.is_up() || is_current(member)) && !chosen.contains(member));
        let get_cost = |member: &&Member| {
            let group_rank = groups.iter().position(|group| group.contains(&member.peer.id)).unwrap_or(usize::MAX);
            (
                !member.is_up(),
                group_rank,
                count_conflicts(member, chosen.iter().copied()),
                !is_current(member),
                member.join_order,
            )
        };
        let Some(member) = candidates.min_by_key(get_cost) else { break };
        chosen.push(member);
    }
    // Two voters survive no failure, so a draining one stays while the node that should replace it is down.
    let missing_count = members.len().min(REPLICA_COUNT).saturating_sub(chosen.len());
    let is_draining_voter = |member: &&Member| member.lifecycle == Lifecycle::Draining && is_current(member);
    let mut draining_voters: Vec<&Member> = state.members.values().filter(is_draining_voter).collect();
    draining_voters.sort_by_key(|member| !member.is_up());
    chosen.extend(draining_voters.into_iter().take(missing_count));
    chosen.iter().map(|member| member.peer.id).collect()
}

/// Returns the base group with the most current voters and, in a large cluster, a second one that brings two more nodes.
/// A group without partitions is unsuitable, because it may lose all of its nodes.
fn choose_groups<'a>(
    state: &CatalogState,
    placement: &'a Placement,
    current: &BTreeSet<NodeId>,
    is_large: bool,
) -> Vec<&'a Vec<NodeId>> {
    let used_groups: BTreeSet<&Vec<NodeId>> =
        placement.partitions.iter().map(|partition| &placement.groups[partition.group_index]).collect();
    let mut groups = Vec::from_iter(placement.list_base_groups().into_iter().enumerate());
    let group_count = groups.len();
    groups.retain(|(_, group)| used_groups.contains(group));
    groups.sort_by_cached_key(|(_, group)| {
        let join_orders = group.iter().filter_map(|node_id| Some(state.members.get(node_id)?.join_order));
        (Reverse(group.iter().filter(|node_id| current.contains(node_id)).count()), join_orders.min())
    });
    let Some(&(first_index, first)) = groups.first() else { return Vec::new() };
    let has_enough_nodes = |(_, group): &(usize, &Vec<NodeId>)| {
        first.len() + group.iter().filter(|node_id| !first.contains(node_id)).count() >= LARGE_VOTER_COUNT
    };
    let is_near = |(index, _): &(usize, &Vec<NodeId>)| {
        let distance = index.abs_diff(first_index);
        distance.min(group_count - distance) < group_count / MIN_DISTANCE_DIVISOR
    };
    let second = groups.into_iter().filter(|_| is_large).filter(has_enough_nodes).min_by_key(is_near);
    std::iter::once(first).chain(second.map(|(_, group)| group)).collect()
}
