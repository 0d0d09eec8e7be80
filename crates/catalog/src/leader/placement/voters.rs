//! Chooses the nodes that should vote.
//!
//! With three voters in one replica group, or five in two, the loss of one replica of every partition leaves a majority.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use userseq_runtime::NodeId;

use super::plan_first_placement;

use crate::{CatalogConfig, CatalogState, Lifecycle, Member, Placement, REPLICA_COUNT};

const LARGE_VOTER_COUNT: usize = 5;
/// Bounds the search if many groups have equally many voters, as in a cluster that is forming.
const MAX_COMPARED_GROUP_COUNT: usize = 16;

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
            (!member.is_up(), group_rank, count_conflicts(member, &chosen), !is_current(member), member.join_order)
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

/// Returns how many of `others` share the machine of `member`, and how many its zone.
fn count_conflicts(member: &Member, others: &[&Member]) -> [usize; 2] {
    let count =
        |get_domain: fn(&Member) -> &String| others.iter().filter(|it| get_domain(it) == get_domain(member)).count();
    [count(|member| &member.machine), count(|member| &member.zone)]
}

/// Returns the group with the most current voters and, in a large cluster, a second one that brings two more nodes.
/// A group without partitions is unsuitable, because it may lose all of its nodes.
fn choose_groups<'a>(
    state: &CatalogState,
    placement: &'a Placement,
    current: &BTreeSet<NodeId>,
    is_large: bool,
) -> Vec<&'a Vec<NodeId>> {
    let groups = placement.partitions.iter().map(|partition| &placement.groups[partition.group_index]);
    let count_voters = |group: &[NodeId], excluded_ids: &[NodeId]| {
        group.iter().filter(|node_id| current.contains(node_id) && !excluded_ids.contains(node_id)).count()
    };
    let sum_join_orders = |group: &[NodeId]| -> u64 {
        group.iter().filter_map(|node_id| Some(state.members.get(node_id)?.join_order)).sum()
    };
    let add_second_group = |first: &'a Vec<NodeId>| {
        let count_new_nodes = |group: &[NodeId]| group.iter().filter(|node_id| !first.contains(node_id)).count();
        let candidates =
            groups.clone().filter(|group| is_large && first.len() + count_new_nodes(group) >= LARGE_VOTER_COUNT);
        let second = candidates.min_by_key(|group| {
            (Reverse(count_voters(group, first)), Reverse(count_new_nodes(group)), sum_join_orders(group))
        });
        let voter_count = count_voters(first, &[]) + second.map_or(0, |second| count_voters(second, first));
        ((Reverse(voter_count), sum_join_orders(first)), Vec::from_iter(std::iter::once(first).chain(second)))
    };
    let max_count = groups.clone().map(|group| count_voters(group, &[])).max();
    let first_groups = groups.clone().filter(|group| Some(count_voters(group, &[])) == max_count);
    let choices = first_groups.take(MAX_COMPARED_GROUP_COUNT).map(add_second_group);
    choices.min_by_key(|(cost, _)| *cost).map_or(Vec::new(), |(_, groups)| groups)
}
