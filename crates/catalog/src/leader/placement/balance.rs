//! Splits partitions and assigns them to replica groups, so that nodes hold similar numbers of events.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use userseq_model::{HashRange, Sequence};
use userseq_runtime::NodeId;

use super::Inputs;
use crate::leader::progress::find_copy;
use crate::{LoadStatus, Partition, Placement};

/// Imaginary events spread evenly over the hash space, so that a cluster with little data is balanced by width.
const BASE_EVENT_COUNT: f64 = 1_000.0;
/// Groups whose loads differ by less than this share are balanced.
const IMBALANCE_TOLERANCE: f64 = 0.1;
/// A partition moves only if the difference in load is this many times its weight, so that noise cannot move it back.
const MIN_GAIN_FACTOR: f64 = 1.5;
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

fn estimate_weight(inputs: Inputs, partition: &Partition) -> f64 {
    estimate_size(inputs, partition).map_or(0.0, |(event_count, _)| event_count)
        + BASE_EVENT_COUNT * get_share(partition.range)
}

/// Sizes are comparable only once every partition has applied the newest load. Before that, the first to apply it would
/// look overloaded.
fn is_fully_reported(Inputs { state, reports, .. }: Inputs, placement: &Placement) -> bool {
    let load_sequences = state.loads.values().filter_map(|load| match load.status {
        LoadStatus::Committed(sequence) => Some(sequence),
        LoadStatus::Open | LoadStatus::Sealed => None,
    });
    let load_sequence = load_sequences.max().unwrap_or(Sequence::ZERO);
    placement.partitions.iter().all(|partition| {
        let mut copies = partition.replicas.iter().filter_map(|node_id| find_copy(state, reports, partition, *node_id));
        copies.any(|copy| copy.applied_sequence >= load_sequence)
    })
}

/// Halves the partitions that are too large, or too coarse for the number of groups. Returns whether it split any.
pub(super) fn split(inputs: Inputs, placement: &mut Placement) -> bool {
    let Inputs { state, reports, config } = inputs;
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
        (event_count > max_event_count || estimate_weight(inputs, partition) > max_weight)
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

/// Gives partitions to the least loaded group while that lowers the sum of the squared node loads by a margin.
pub(super) fn rebalance(inputs: Inputs, placement: &mut Placement) {
    if placement.groups.len() < 2 || !is_fully_reported(inputs, placement) {
        return;
    }
    let mut loads = Loads { groups: &placement.groups, node_loads: BTreeMap::new() };
    let mut assignments: Vec<Vec<(&mut Partition, f64)>> = placement.groups.iter().map(|_| Vec::new()).collect();
    for partition in &mut placement.partitions {
        let weight = estimate_weight(inputs, partition);
        loads.add(partition.group_index, weight);
        assignments[partition.group_index].push((partition, weight));
    }
    let is_healthy = |index: &usize| loads.groups[*index].iter().all(|node_id| inputs.state.is_up(*node_id));
    let mut healthy_groups: Vec<usize> = (0..loads.groups.len()).filter(is_healthy).collect();
    healthy_groups.sort_by(|left, right| loads.get_group_load(*right).total_cmp(&loads.get_group_load(*left)));
    let Some(mut destination) = loads.find_lightest(healthy_groups.iter().copied()) else { return };
    for &source in &healthy_groups {
        while let Some(index) = loads.choose_partition(&assignments[source], source, destination) {
            let (partition, weight) = assignments[source].remove(index);
            partition.group_index = destination;
            loads.add(source, -weight);
            loads.add(destination, weight);
            destination = loads.find_lightest(healthy_groups.iter().copied()).unwrap_or(destination);
        }
    }
}

/// The weight that each node would hold if every partition were on its group.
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

    /// Picks the partition of `source` to give to `destination`: the one with the fewest copies to make, then the last
    /// in hash order, which keeps a group's ranges adjacent.
    fn choose_partition(
        &self,
        partitions: &[(&mut Partition, f64)],
        source: usize,
        destination: usize,
    ) -> Option<usize> {
        let count_new_nodes =
            |nodes: &[NodeId]| self.groups[destination].iter().filter(|node_id| !nodes.contains(node_id)).count();
        let difference = self.get_group_load(source) - self.get_group_load(destination);
        let changed_count = count_new_nodes(&self.groups[source]);
        if changed_count == 0 || difference <= IMBALANCE_TOLERANCE * self.get_group_load(source) {
            return None;
        }
        let max_weight = difference / changed_count as f64 / MIN_GAIN_FACTOR;
        let candidates = partitions.iter().enumerate().rev().filter(|(_, (_, weight))| *weight <= max_weight);
        candidates.min_by_key(|(_, (partition, _))| count_new_nodes(&partition.replicas)).map(|(index, _)| index)
    }
}
