//! Makes neighbouring replica groups overlap (chained declustering).
//!
//! Between the *base groups* `abc` and `ABC` come the *bridges* `Abc` and `ABc`, and a base group's partitions are
//! dealt in hash order to it and its two bridges. Every node then shares partitions with the nodes before and after it
//! on a ring, so the scans of a dead or slow node can be passed along the ring instead of loading two peers.
//! `journal/query-balancing.md` has the gain, and the cost in the chance of losing a partition.

use std::ops::RangeInclusive;

use userseq_model::HashRange;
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

/// The base groups, each followed by its bridges if there are enough base groups.
pub(super) struct Chain {
    pub groups: Vec<Vec<NodeId>>,
    /// The number of `groups` for each base group.
    pub step: usize,
}

/// The indexes into [`Chain::groups`] that suit a partition's position among those of its base group.
pub(super) struct Position {
    pub ideal_index: usize,
    pub tolerated_indexes: RangeInclusive<usize>,
}

impl Chain {
    pub fn new(state: &CatalogState, base_groups: &[Vec<NodeId>]) -> Self {
        if base_groups.len() < MIN_CHAINED_GROUP_COUNT {
            return Self { groups: base_groups.to_vec(), step: 1 };
        }
        let add_bridges = |(group, next_group): (&Vec<NodeId>, &Vec<NodeId>)| {
            std::iter::once(group.clone()).chain(create_bridges(state, group, next_group))
        };
        let groups = base_groups.iter().zip(base_groups.iter().cycle().skip(1)).flat_map(add_bridges).collect();
        Self { groups, step: REPLICA_COUNT }
    }

    /// Returns the position of each of the ascending `ranges`, which are all that the base group `base_index` has.
    pub fn list_positions(&self, base_index: usize, ranges: impl Iterator<Item = HashRange> + Clone) -> Vec<Position> {
        let (total_width, mut dealt_width) = (ranges.clone().map(|range| range.width()).sum::<u128>(), 0);
        let starts = &BRIDGE_START_PERCENTAGES[..self.step - 1];
        let find_group = |percentage| self.step * base_index + starts.partition_point(|&start| start < percentage);
        let find_position = |range: HashRange| {
            let percentage = 100 * dealt_width / total_width;
            dealt_width += range.width();
            let [first_index, last_index] =
                [percentage.saturating_sub(TOLERANCE_PERCENTAGE), percentage + TOLERANCE_PERCENTAGE].map(find_group);
            Position { ideal_index: find_group(percentage), tolerated_indexes: first_index..=last_index }
        };
        ranges.map(find_position).collect()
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
