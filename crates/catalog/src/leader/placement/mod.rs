//! The placement controller: a pure function from the state and the nodes' reports to the next placement.
//!
//! 1. `sizes` weighs the partitions by their events, and splits those that are too large.
//! 2. `groups` gives each partition a complete replica group, and `balance` evens out the nodes. Both change only a `layout`.
//! 3. `moves` brings each partition's replicas to its group, throttled and most urgent first.

mod balance;
mod groups;
mod layout;
mod moves;
mod sizes;
#[cfg(test)]
mod tests;
mod voters;

use std::collections::BTreeSet;
use std::time::Duration;

use userseq_model::HashRange;
use userseq_runtime::NodeId;

pub(super) use voters::choose_voters;

use self::layout::Layout;
use self::sizes::{Sizing, count_groups};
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

/// Returns the next change of the placement, if it needs one.
pub(super) fn plan_change(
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
    let sizing = Sizing::new(inputs, &state.placement, &members);
    let mut layout = Layout::new(inputs, &state.placement, &members, &sizing);
    layout.complete_groups();
    let coarse_ranges = sizing.is_comparable(inputs).then(|| {
        let coarse_ranges = layout.even_out_loads();
        layout.scatter_overlaps();
        coarse_ranges
    });
    let mut placement = layout.to_placement(&state.placement);
    if !coarse_ranges.is_some_and(|ranges| sizing.split_partitions(inputs, &mut placement, &ranges)) {
        moves::advance(inputs, &mut placement);
    }
    describe_change(state, placement)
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

/// Places equal ranges, if the expected nodes have joined a new cluster.
fn plan_first_placement(state: &CatalogState, config: &CatalogConfig) -> Option<Placement> {
    let count_joined = || state.members.values().filter(|member| member.lifecycle != Lifecycle::Replaced).count();
    if !state.placement.partitions.is_empty() || !(1..=count_joined()).contains(&state.initial_node_count) {
        return None;
    }
    let members = Some(list_usable_members(state, config)).filter(|members| !members.is_empty())?;
    let group_count = count_groups(&members);
    let count_per_group = config.initial_partition_count.div_ceil(group_count).max(config.partitions_per_node).max(1);
    let create_partition = |range| Partition { range, replicas: Vec::new(), incoming: Vec::new(), group_index: 0 };
    let partitions = HashRange::FULL.split(count_per_group * group_count).map(create_partition).collect();
    let empty_placement = Placement { version: 0, partitions, groups: vec![Vec::new()] };
    let inputs = Inputs { state, reports: &ReportTable::default(), reachable_targets: &BTreeSet::new(), config };
    let mut layout = Layout::new(inputs, &empty_placement, &members, &Sizing::new(inputs, &empty_placement, &members));
    layout.set_initial_positions();
    layout.complete_groups();
    // The first nodes to join are the voters already.
    layout.goals[0].is_pinned = true;
    layout.even_out_loads();
    layout.scatter_first_placement();
    let mut placement = layout.to_placement(&empty_placement);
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
