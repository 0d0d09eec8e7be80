//! Splits partitions and assigns them to replica groups, so that nodes hold similar numbers of events.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use userseq_model::{HashRange, Sequence};
use userseq_runtime::NodeId;

use super::Inputs;
use super::node_loads::NodeLoads;
use crate::leader::progress::find_copy;
use crate::{Commit, LoadStatus, Partition, Placement};

/// Imaginary events spread evenly over the hash space, so that a cluster with little data is balanced by width.
const BASE_EVENT_COUNT: f64 = 1_000.0;
/// Groups whose loads differ by less than this share are balanced.
const IMBALANCE_TOLERANCE: f64 = 0.1;
/// Sizes are compared only while the live events that some partitions have applied and others lack are at most this share.
const MAX_SKEW_SHARE: f64 = 0.02;
/// A partition moves only if the difference in load is this many times its weight, so that noise cannot move it back.
pub(super) const MIN_GAIN_FACTOR: f64 = 1.5;
/// Only this many of the lightest groups are searched for room, so that planning is not quadratic in the group count.
const MAX_DESTINATION_COUNT: usize = 32;
/// A partition is split if it weighs this many times its fair share.
const SPLIT_FACTOR: f64 = 1.5;
/// No partition becomes this many times narrower than the average, since a split cannot divide one heavy user.
const MAX_NARROWING: f64 = 8.0;

fn get_share(range: HashRange) -> f64 {
    range.width() as f64 / HashRange::FULL.width() as f64
}

/// Estimates the events and the bytes of `partition`; `None` if no replica has reported.
pub(super) fn estimate_size(inputs: Inputs, partition: &Partition) -> Option<(f64, f64)> {
    let copies =
        partition.replicas.iter().filter_map(|node_id| find_copy(inputs.state, inputs.reports, partition, *node_id));
    let copy = copies.max_by_key(|copy| (Reverse(copy.range.width()), copy.event_count))?;
    let share = get_share(partition.range) / get_share(copy.range);
    Some((copy.event_count as f64 * share, copy.byte_count as f64 * share))
}

pub(super) fn estimate_weight(inputs: Inputs, partition: &Partition) -> f64 {
    estimate_size(inputs, partition).map_or(0.0, |(event_count, _)| event_count)
        + BASE_EVENT_COUNT * get_share(partition.range)
}

/// Sizes are comparable only once every partition has applied the newest load, and about the same live events. Before
/// that, the first to apply them would look overloaded, and their moves would compete with the replicas that are behind.
fn is_fully_reported(inputs: Inputs, placement: &Placement) -> bool {
    let Inputs { state, reports, .. } = inputs;
    let load_sequences = state.loads.values().filter_map(|load| match load.status {
        LoadStatus::Committed(sequence) => Some(sequence),
        LoadStatus::Open | LoadStatus::Sealed => None,
    });
    let load_sequence = load_sequences.max().unwrap_or(Sequence::ZERO);
    let find_applied_sequence = |partition: &Partition| {
        let copies = partition.replicas.iter().filter_map(|node_id| find_copy(state, reports, partition, *node_id));
        copies.map(|copy| copy.applied_sequence).max()
    };
    let sequences: BTreeSet<Option<Sequence>> = placement.partitions.iter().map(find_applied_sequence).collect();
    let (Some(&Some(first_sequence)), Some(&Some(last_sequence))) = (sequences.first(), sequences.last()) else {
        return false;
    };
    let skew_counts = state.iter_commits(first_sequence, last_sequence).map(|(_, commit)| match commit {
        Commit::Segment(segment) => segment.batches.iter().map(|batch| batch.event_count as f64).sum(),
        Commit::Load(_) | Commit::Deletion(_) | Commit::Gap(_) => 0.0,
    });
    let total_weight: f64 = placement.partitions.iter().map(|partition| estimate_weight(inputs, partition)).sum();
    first_sequence >= load_sequence && skew_counts.sum::<f64>() <= MAX_SKEW_SHARE * total_weight
}

/// Halves the partitions that are too large, too coarse for the number of groups, or in `coarse_ranges`. Returns whether
/// it split any.
pub(super) fn split(inputs: Inputs, placement: &mut Placement, coarse_ranges: &BTreeSet<HashRange>) -> bool {
    let Inputs { state, reports, config, .. } = inputs;
    if !is_fully_reported(inputs, placement) {
        return false;
    }
    let total_weight: f64 = placement.partitions.iter().map(|partition| estimate_weight(inputs, partition)).sum();
    let balanced_count = (placement.groups.len() * config.partitions_per_group) as f64;
    let max_event_count = config.max_partition_event_count as f64;
    let max_weight =
        if placement.groups.len() > 1 { SPLIT_FACTOR * total_weight / balanced_count } else { f64::INFINITY };
    let min_share = 1.0 / (MAX_NARROWING * balanced_count.max((total_weight - BASE_EVENT_COUNT) / max_event_count));
    let needs_split = |partition: &Partition| {
        let event_count = estimate_size(inputs, partition).map_or(0.0, |(event_count, _)| event_count);
        let has_exact_copy = |node_id: &NodeId| {
            find_copy(state, reports, partition, *node_id).is_some_and(|copy| copy.range == partition.range)
        };
        (event_count > max_event_count
            || estimate_weight(inputs, partition) > max_weight
            || coarse_ranges.contains(&partition.range))
            && get_share(partition.range) / 2.0 >= min_share
            && partition.incoming.is_empty()
            && partition.replicas.iter().filter(|node_id| state.is_up(**node_id)).all(has_exact_copy)
    };
    let old_count = placement.partitions.len();
    let cut = |partition: Partition| {
        let part_count = if needs_split(&partition) { 2 } else { 1 };
        partition.range.split(part_count).map(move |range| Partition { range, ..partition.clone() })
    };
    placement.partitions = std::mem::take(&mut placement.partitions).into_iter().flat_map(cut).collect();
    placement.partitions.len() > old_count
}

/// Renumbers the partitions' groups, and gives the partitions of dissolved groups to the least loaded ones.
pub(super) fn reassign(inputs: Inputs, placement: &mut Placement, new_indexes: &[Option<usize>]) {
    let mut loads = Loads { groups: &placement.groups, node_loads: BTreeMap::new() };
    let mut partitions: Vec<&mut Partition> = placement.partitions.iter_mut().collect();
    partitions.sort_by_key(|partition| new_indexes[partition.group_index].is_none());
    for partition in partitions {
        let new_index = new_indexes[partition.group_index].or_else(|| loads.find_lightest(0..loads.groups.len()));
        partition.group_index = new_index.expect("there is a group");
        loads.add(partition.group_index, estimate_weight(inputs, partition));
    }
}

/// Evens out the groups, and then relieves the nodes that are still overloaded. Returns the partitions that must be split
/// before such a node can be relieved.
pub(super) fn rebalance(inputs: Inputs, placement: &Placement, node_loads: &mut NodeLoads) -> BTreeSet<HashRange> {
    if placement.groups.len() < 2 || !is_fully_reported(inputs, placement) {
        return BTreeSet::new();
    }
    let is_healthy = |index: &usize| placement.groups[*index].iter().all(|node_id| inputs.state.is_up(*node_id));
    let healthy_groups: Vec<usize> = (0..placement.groups.len()).filter(is_healthy).collect();
    // Each of the two may make room for the other.
    while even_out_groups(placement, node_loads, &healthy_groups) | node_loads.deal_partitions() {}
    node_loads.relieve_overloaded_nodes(placement)
}

/// Gives partitions to the least loaded groups while that lowers the sum of the squared node loads by a margin, and
/// overloads no node. Returns whether it gave any.
fn even_out_groups(placement: &Placement, node_loads: &mut NodeLoads, healthy_groups: &[usize]) -> bool {
    let mut loads = Loads { groups: &placement.groups, node_loads: BTreeMap::new() };
    for index in 0..placement.partitions.len() {
        loads.add(node_loads.get_base_index(index), node_loads.get_weight(index));
    }
    let (mut destinations, mut has_moved) = (loads.sort_groups(healthy_groups), false);
    let mut sources = destinations.clone();
    sources.sort_by(|left, right| right.1.total_cmp(&left.1));
    for (source, _) in sources {
        while let Some((index, group_index)) = loads.choose_partition(placement, node_loads, source, &destinations) {
            node_loads.move_partition(index, group_index);
            loads.add(source, -node_loads.get_weight(index));
            loads.add(node_loads.get_base_index(index), node_loads.get_weight(index));
            (destinations, has_moved) = (loads.sort_groups(healthy_groups), true);
        }
    }
    has_moved
}

/// The weight that each node would hold if every partition were on its base group.
struct Loads<'a> {
    groups: &'a [Vec<NodeId>],
    node_loads: BTreeMap<NodeId, f64>,
}

impl Loads<'_> {
    fn add(&mut self, group_index: usize, weight: f64) {
        self.groups[group_index].iter().for_each(|node_id| *self.node_loads.entry(*node_id).or_default() += weight);
    }

    fn get_group_load(&self, group_index: usize) -> f64 {
        self.groups[group_index].iter().filter_map(|node_id| self.node_loads.get(node_id)).sum()
    }

    fn find_lightest(&self, group_indexes: impl Iterator<Item = usize>) -> Option<usize> {
        let group_loads = group_indexes.map(|index| (index, self.get_group_load(index)));
        group_loads.min_by(|left, right| left.1.total_cmp(&right.1)).map(|(index, _)| index)
    }

    /// Returns `group_indexes` with their loads, the lightest first.
    fn sort_groups(&self, group_indexes: &[usize]) -> Vec<(usize, f64)> {
        let mut group_loads = Vec::from_iter(group_indexes.iter().map(|&index| (index, self.get_group_load(index))));
        group_loads.sort_by(|left, right| left.1.total_cmp(&right.1));
        group_loads
    }

    /// Picks the partition of `source` to give to the first of `destinations` that has room: the one with the fewest
    /// copies to make, then the last in hash order, which keeps a group's ranges adjacent. Returns its index, and that of
    /// its new group in the chain.
    fn choose_partition(
        &self,
        placement: &Placement,
        node_loads: &NodeLoads,
        source: usize,
        destinations: &[(usize, f64)],
    ) -> Option<(usize, usize)> {
        let source_load = self.get_group_load(source);
        for &(destination, destination_load) in destinations.iter().take(MAX_DESTINATION_COUNT) {
            let count_new_nodes =
                |nodes: &[NodeId]| self.groups[destination].iter().filter(|node_id| !nodes.contains(node_id)).count();
            let (difference, changed_count) = (source_load - destination_load, count_new_nodes(&self.groups[source]));
            if changed_count == 0 || difference <= IMBALANCE_TOLERANCE * source_load {
                return None;
            }
            let max_weight = difference / changed_count as f64 / MIN_GAIN_FACTOR;
            let candidates = node_loads.get_partition_indexes(source).iter().rev().copied();
            let mut candidates = Vec::from_iter(candidates.filter(|&index| node_loads.get_weight(index) <= max_weight));
            if candidates.is_empty() {
                return None;
            }
            candidates.sort_by_key(|&index| count_new_nodes(&placement.partitions[index].replicas));
            let find_room = |index| Some((index, node_loads.find_room(index, destination)?));
            if let Some(choice) = candidates.into_iter().find_map(find_room) {
                return Some(choice);
            }
        }
        None
    }
}
