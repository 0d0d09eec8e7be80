//! Makes neighbouring replica groups overlap (chained declustering).
//!
//! Between the *base groups* `abc` and `ABC` come the *bridges* `Abc` and `ABc`, and a base group's partitions are
//! dealt in hash order to it and its two bridges. Every node then shares partitions with the nodes before and after it
//! on a ring, so the scans of a dead or slow node can be passed along the ring instead of loading two peers.
//! `journal/query-balancing.md` has the gain, and the cost in the chance of losing a partition.

use userseq_runtime::NodeId;

use super::groups::count_conflicts;
use crate::state::MIN_CHAINED_GROUP_COUNT;
use crate::{CatalogState, Placement, REPLICA_COUNT};

/// A partition goes to the first or the second bridge if it starts beyond this percentage of its base group's hashes.
/// Three, four or six equal partitions start far from these values, so rounding decides nothing.
const BRIDGE_START_PERCENTAGES: [u128; 2] = [30, 63];
/// A partition stays in its group while it is this close to it, so that splits and the moves of others copy nothing.
const TOLERANCE_PERCENTAGE: u128 = 25;

/// Leaves only the base groups in `placement`, each with the partitions of its bridges.
pub(super) fn remove_bridges(placement: &mut Placement) {
    let base_groups: Vec<Vec<NodeId>> = placement.list_base_groups().into_iter().cloned().collect();
    let step = placement.groups.len() / base_groups.len();
    placement.partitions.iter_mut().for_each(|partition| partition.group_index /= step);
    placement.groups = base_groups;
}

/// Adds the bridges to a placement of base groups, if there are enough of those.
pub(super) fn insert_bridges(state: &CatalogState, placement: &mut Placement) {
    let Placement { groups, partitions, .. } = placement;
    if groups.len() < MIN_CHAINED_GROUP_COUNT {
        return;
    }
    let mut total_widths = vec![0; groups.len()];
    let add_bridges = |(group, next_group): (&Vec<NodeId>, &Vec<NodeId>)| {
        std::iter::once(group.clone()).chain(create_bridges(state, group, next_group))
    };
    *groups = groups.iter().zip(groups.iter().cycle().skip(1)).flat_map(add_bridges).collect();

    let was_chained = state.placement.list_base_groups().len() < state.placement.groups.len();
    partitions.iter().for_each(|partition| total_widths[partition.group_index] += partition.range.width());
    let mut dealt_widths = vec![0; total_widths.len()];
    for partition in partitions {
        let index = partition.group_index;
        let percentage = 100 * dealt_widths[index] / total_widths[index];
        dealt_widths[index] += partition.range.width();
        let find_group =
            |percentage| REPLICA_COUNT * index + BRIDGE_START_PERCENTAGES.partition_point(|&start| start < percentage);
        let previous = state.placement.find_partitions(partition.range).first().filter(|_| was_chained);
        let previous_group = previous.map(|previous| &state.placement.groups[previous.group_index]);
        let mut tolerated =
            find_group(percentage.saturating_sub(TOLERANCE_PERCENTAGE))..=find_group(percentage + TOLERANCE_PERCENTAGE);
        let ideal_index = find_group(percentage);
        let is_previous = |index: &usize| Some(&groups[*index]) == previous_group;
        partition.group_index =
            Some(ideal_index).filter(is_previous).or_else(|| tolerated.find(is_previous)).unwrap_or(ideal_index);
    }
}

/// Replaces first one, then two members of `group` by those of `next_group`, if possible in the order of their zones.
/// No bridge has more members on one machine or in one zone than `group`, which is its own bridge as the last resort.
fn create_bridges(state: &CatalogState, group: &[NodeId], next_group: &[NodeId]) -> [Vec<NodeId>; 2] {
    let sum_conflicts = |node_ids: &[NodeId]| {
        let members = || node_ids.iter().map(|node_id| &state.members[node_id]);
        let conflicts = members().map(|member| count_conflicts(member, members()));
        conflicts.fold((0, 0), |sums, counts| (sums.0 + counts.0, sums.1 + counts.1))
    };
    let [mut bridge, next_group] = [group, next_group].map(|node_ids| {
        let mut node_ids = node_ids.to_vec();
        node_ids.sort_by_key(|node_id| &state.members[node_id].zone);
        node_ids
    });
    [(); 2].map(|()| {
        let leaving_indexes = (0..bridge.len()).filter(|&index| !next_group.contains(&bridge[index]));
        let mut replacements = leaving_indexes.flat_map(|index| {
            let bridge = &bridge;
            let entering = next_group.iter().filter(|node_id| !bridge.contains(node_id));
            entering.map(move |&node_id| [&bridge[..index], &[node_id], &bridge[index + 1..]].concat())
        });
        let replacement = replacements.find(|candidate| sum_conflicts(candidate) <= sum_conflicts(group));
        bridge = replacement.unwrap_or_else(|| bridge.clone());
        bridge.clone()
    })
}
