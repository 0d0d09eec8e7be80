//! The placement controller: a pure function from the state and the nodes' reports to the next placement.
//!
//! It works in four layers, each of which reads only the one before it:
//! 1. `groups` arranges the usable nodes in replica groups.
//! 2. `balance` splits partitions and assigns them to groups by event count. This changes only their goal.
//! 3. `chain` adds groups that overlap those. `node_loads` deals the partitions among them, and bounds each node's load.
//! 4. `moves` brings each partition's replicas to its group, throttled and most urgent first.

mod balance;
mod chain;
mod groups;
mod moves;
mod node_loads;
#[cfg(test)]
mod tests;
mod voters;

use std::collections::BTreeSet;
use std::time::Duration;

use userseq_model::HashRange;
use userseq_runtime::NodeId;

pub(super) use voters::choose_voters;

use self::node_loads::NodeLoads;
use super::progress::is_lost;
use super::targets::TargetProbes;
use crate::tree::ReportTable;
use crate::{CatalogConfig, CatalogState, ChangePlacement, Lifecycle, Member, Partition, Placement};

/// What the controller decides from.
#[derive(Clone, Copy)]
struct Inputs<'a> {
    state: &'a CatalogState,
    reports: &'a ReportTable,
    /// No other node starts or finishes a move.
    reachable_targets: &'a BTreeSet<NodeId>,
    config: &'a CatalogConfig,
}

/// Remembers for which nodes the groups were last arranged, because that takes time quadratic in their number.
/// Discard it if its change is not committed.
#[derive(Default)]
pub(super) struct Planner {
    grouped_nodes: Vec<(NodeId, String, String)>,
}

impl Planner {
    pub fn plan(
        &mut self,
        state: &CatalogState,
        reports: &ReportTable,
        probes: &TargetProbes,
        config: &CatalogConfig,
    ) -> Option<ChangePlacement> {
        let inputs = Inputs { state, reports, reachable_targets: &probes.reachable_ids, config };
        let excluded_ids = &probes.select_excluded_ids(state);
        if state.placement.partitions.is_empty() {
            // No commit is acknowledged before the voters are where they belong.
            let current = state.voters.list_node_ids();
            let placement = plan_first_placement(state, config)
                .filter(|_| choose_voters(state, &current, excluded_ids, config) == current)?;
            return describe_change(state, placement);
        }
        let mut members = list_usable_members(state, config);
        members.retain(|member| !excluded_ids.contains(&member.peer.id));
        if members.is_empty() {
            return None;
        }
        let mut placement = Placement::clone(&state.placement);
        chain::remove_bridges(&mut placement);

        let nodes = members.iter().map(|member| (member.peer.id, &member.zone, &member.machine));
        if !nodes.clone().eq(self.grouped_nodes.iter().map(|(id, zone, machine)| (*id, zone, machine))) {
            self.grouped_nodes = nodes.map(|(id, zone, machine)| (id, zone.clone(), machine.clone())).collect();
            let new_indexes = groups::arrange(&mut placement.groups, &members);
            balance::reassign(inputs, &mut placement, &new_indexes);
        }
        let mut has_split = balance::split(inputs, &mut placement, &BTreeSet::new());
        let mut node_loads = NodeLoads::new(inputs, &placement);
        if !has_split {
            let coarse_ranges = balance::rebalance(inputs, &placement, &mut node_loads);
            has_split = !coarse_ranges.is_empty() && balance::split(inputs, &mut placement, &coarse_ranges);
        }
        node_loads.apply_to(&mut placement);
        if !has_split {
            moves::advance(inputs, &mut placement);
        }
        describe_change(state, placement)
    }
}

/// Returns the members that may be in a replica group, in join order.
fn list_usable_members<'a>(state: &'a CatalogState, config: &CatalogConfig) -> Vec<&'a Member> {
    let has_last_copy = |partition: &&Partition| state.count_live_replicas(partition) == 1;
    let urgent: BTreeSet<&NodeId> =
        state.placement.partitions.iter().filter(has_last_copy).flat_map(|partition| &partition.replicas).collect();
    let grouped: BTreeSet<&NodeId> = state.placement.groups.iter().flatten().collect();
    let is_usable = |member: &&Member| {
        // A node that was given up for a last copy stays so once there are two, or the repair would stop halfway.
        let delay = if !grouped.is_empty() && !grouped.contains(&member.peer.id) {
            Duration::ZERO
        } else if urgent.contains(&member.peer.id) {
            config.last_copy_repair_delay.min(config.repair_delay)
        } else {
            config.repair_delay
        };
        state.get_lifecycle(member) == Lifecycle::Active && !is_lost(state, member.peer.id, delay)
    };
    let mut members: Vec<&Member> = state.members.values().filter(is_usable).collect();
    members.sort_by_key(|member| member.join_order);
    members
}

/// Deals equal ranges to the groups, neighbours to the same group, if the expected nodes have joined a new cluster.
fn plan_first_placement(state: &CatalogState, config: &CatalogConfig) -> Option<Placement> {
    let count_joined = || state.members.values().filter(|member| member.lifecycle != Lifecycle::Replaced).count();
    if !state.placement.partitions.is_empty() || !(1..=count_joined()).contains(&state.initial_node_count) {
        return None;
    }
    let members = Some(list_usable_members(state, config)).filter(|members| !members.is_empty())?;
    let mut groups = Vec::new();
    groups::arrange(&mut groups, &members);
    // The first nodes to join vote and relay the catalog, and machines that start together are often equally slow.
    let mut ring = Vec::from_iter(Placement::list_spread_indexes(groups.len()).into_iter().zip(groups));
    ring.sort();
    let groups = Vec::from_iter(ring.into_iter().map(|(_, group)| group));
    let count_per_group = config.initial_partition_count.div_ceil(groups.len()).max(config.partitions_per_group).max(1);
    let create_partition = |(index, range): (usize, HashRange)| Partition {
        range,
        replicas: Vec::new(),
        incoming: Vec::new(),
        group_index: index / count_per_group,
    };
    let partitions = HashRange::FULL.split(count_per_group * groups.len()).enumerate().map(create_partition).collect();
    let mut placement = Placement { version: 0, partitions, groups };
    let inputs = Inputs { state, reports: &ReportTable::default(), reachable_targets: &BTreeSet::new(), config };
    NodeLoads::new(inputs, &placement).apply_to(&mut placement);
    for partition in &mut placement.partitions {
        partition.replicas = placement.groups[partition.group_index].clone();
    }
    Some(placement)
}

fn describe_change(state: &CatalogState, placement: Placement) -> Option<ChangePlacement> {
    let Placement { mut partitions, groups, .. } = placement;
    partitions.retain(|partition| state.placement.find_partitions(partition.range) != std::slice::from_ref(partition));
    let groups = (groups != state.placement.groups).then_some(groups);
    let (placement_version, member_version) = (state.placement.version, state.member_version);
    (groups.is_some() || !partitions.is_empty()).then_some(ChangePlacement {
        placement_version,
        member_version,
        groups,
        partitions,
    })
}
