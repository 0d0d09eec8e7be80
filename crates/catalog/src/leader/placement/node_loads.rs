//! Deals the partitions among the base groups and bridges, and moves them off the nodes that are overloaded.
//!
//! The sums of `balance` hide a node that is in two groups, since its excess is a third of theirs.
//!
//! Invariants:
//! - A relief lowers a node above [`MAX_LOAD`] and raises none to its former load. No other move raises a node above
//!   [`MAX_FILLED_LOAD`], except the first to a base group. The descending list of the loads above that bound thus only
//!   falls, and no relief is undone.
//! - A base group that has partitions keeps one on its own nodes, so that they can be the voters.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use userseq_model::HashRange;
use userseq_runtime::NodeId;

use super::Inputs;
use super::balance::{MIN_GAIN_FACTOR, estimate_weight};
use super::chain::{Chain, Position};
use crate::{CatalogState, Placement};

/// A node above this multiple of the mean load is overloaded.
const MAX_LOAD: f64 = 1.3;
/// Evening out the groups fills no node beyond this multiple of the mean load.
const MAX_FILLED_LOAD: f64 = 1.2;
/// An overloaded node is relieved only by nodes whose load is lower by this share.
const RELIEF_TOLERANCE: f64 = 0.05;
/// In a large cluster, events count this many times on the nodes of the voters' groups, which also run the catalog.
const VOTER_LOAD_FACTOR: f64 = 1.15;

/// An assignment of partitions to the groups of a chain. Loads are multiples of the mean.
pub(super) struct NodeLoads<'a> {
    state: &'a CatalogState,
    chain: Chain,
    partitions: Vec<AssignedPartition>,
    /// The ascending indexes into `partitions` of each base group, with those of its bridges.
    partition_indexes: Vec<Vec<usize>>,
    loads: BTreeMap<NodeId, f64>,
    mean_weight: f64,
    voter_group_nodes: BTreeSet<NodeId>,
}

struct AssignedPartition {
    range: HashRange,
    weight: f64,
    /// The index of its base group or bridge in the chain.
    group_index: usize,
    /// Whether the committed placement has it in that group.
    is_committed: bool,
}

impl<'a> NodeLoads<'a> {
    /// `placement` has only base groups. A partition stays in its committed bridge if its base group still has that.
    pub fn new(inputs: Inputs<'a>, placement: &Placement) -> Self {
        let Inputs { state, config, .. } = inputs;
        let mut partition_indexes = vec![Vec::new(); placement.groups.len()];
        let partitions = Vec::from_iter(placement.partitions.iter().enumerate().map(|(index, partition)| {
            partition_indexes[partition.group_index].push(index);
            let weight = estimate_weight(inputs, partition);
            AssignedPartition { range: partition.range, weight, group_index: 0, is_committed: false }
        }));
        let loads = BTreeMap::from_iter(placement.groups.iter().flatten().map(|node_id| (*node_id, 0.0)));
        let total_weight: f64 = partitions.iter().map(|partition| partition.weight).sum();
        // A group keeps two voters while a stand-in votes for its third, so a short outage changes no load.
        let voter_ids = state.voters.list_node_ids();
        let is_voter_group = |group: &&Vec<NodeId>| {
            loads.len() >= config.five_voter_node_count
                && group.iter().filter(|node_id| voter_ids.contains(node_id)).count() >= 2
        };
        let mut node_loads = Self {
            state,
            chain: Chain::new(state, &placement.groups),
            partitions,
            partition_indexes,
            mean_weight: total_weight * placement.groups[0].len() as f64 / loads.len() as f64,
            voter_group_nodes: placement.groups.iter().filter(is_voter_group).flatten().copied().collect(),
            loads,
        };
        let was_chained = state.placement.list_base_groups().len() < state.placement.groups.len();
        (0..placement.groups.len()).for_each(|base_index| node_loads.assign_partitions(base_index, was_chained));
        node_loads
    }

    fn assign_partitions(&mut self, base_index: usize, was_chained: bool) {
        let (indexes, committed) = (self.partition_indexes[base_index].clone(), &self.state.placement);
        let first_group_index = self.chain.step * base_index;
        for (&index, Position { ideal_index, .. }) in indexes.iter().zip(self.list_positions(base_index, &indexes)) {
            let partition = &mut self.partitions[index];
            let previous = committed.find_partitions(partition.range).first().filter(|_| was_chained);
            let previous_group = previous.map(|previous| &committed.groups[previous.group_index]);
            // Neighbouring groups that share nodes may have equal bridges.
            let same_index = previous.map(|previous| first_group_index + previous.group_index % self.chain.step);
            let mut candidates = same_index.into_iter().chain(first_group_index..first_group_index + self.chain.step);
            let kept_index = candidates.find(|index| Some(&self.chain.groups[*index]) == previous_group);
            (partition.group_index, partition.is_committed) = (kept_index.unwrap_or(ideal_index), kept_index.is_some());
        }
        if let Some(&index) = indexes.first().filter(|_| self.count_partitions(first_group_index) == 0) {
            self.partitions[index].group_index = first_group_index;
        }
        indexes.into_iter().for_each(|index| self.add_loads(index, 1.0));
    }

    /// Gives `placement` the bridges, and its partitions their groups. They may have been split since [`Self::new`].
    pub fn apply_to(self, placement: &mut Placement) {
        for partition in &mut placement.partitions {
            let index = self.partitions.partition_point(|assigned| assigned.range.last < partition.range.first);
            partition.group_index = self.partitions[index].group_index;
        }
        placement.groups = self.chain.groups;
    }

    pub fn get_weight(&self, index: usize) -> f64 {
        self.partitions[index].weight
    }

    pub fn get_base_index(&self, index: usize) -> usize {
        self.partitions[index].group_index / self.chain.step
    }

    pub fn get_partition_indexes(&self, base_index: usize) -> &[usize] {
        &self.partition_indexes[base_index]
    }

    fn get_nodes(&self, index: usize) -> &[NodeId] {
        &self.chain.groups[self.partitions[index].group_index]
    }

    fn count_partitions(&self, group_index: usize) -> usize {
        let indexes = self.partition_indexes[group_index / self.chain.step].iter();
        indexes.filter(|&&index| self.partitions[index].group_index == group_index).count()
    }

    fn is_last_of_base_group(&self, index: usize) -> bool {
        let group_index = self.partitions[index].group_index;
        group_index.is_multiple_of(self.chain.step) && self.count_partitions(group_index) == 1
    }

    fn list_positions(&self, base_index: usize, indexes: &[usize]) -> Vec<Position> {
        self.chain.list_positions(base_index, indexes.iter().map(|&index| self.partitions[index].range))
    }

    /// Returns the load that the partition `index` puts on `node_id`.
    fn compute_load(&self, index: usize, node_id: NodeId) -> f64 {
        let factor = if self.voter_group_nodes.contains(&node_id) { VOTER_LOAD_FACTOR } else { 1.0 };
        factor * self.get_weight(index) / self.mean_weight
    }

    fn add_loads(&mut self, index: usize, sign: f64) {
        for node_id in self.get_nodes(index).to_vec() {
            *self.loads.entry(node_id).or_default() += sign * self.compute_load(index, node_id);
        }
    }

    pub fn move_partition(&mut self, index: usize, group_index: usize) {
        self.add_loads(index, -1.0);
        let source = self.get_base_index(index);
        self.partition_indexes[source].retain(|&other| other != index);
        let indexes = &mut self.partition_indexes[group_index / self.chain.step];
        indexes.insert(indexes.partition_point(|&other| other < index), index);
        (self.partitions[index].group_index, self.partitions[index].is_committed) = (group_index, false);
        self.add_loads(index, 1.0);
    }

    /// Returns the highest load among the nodes that `group_index` adds, if each got `factor` times the partition `index`.
    fn find_peak_load(&self, index: usize, group_index: usize, factor: f64) -> f64 {
        let new_nodes =
            self.chain.groups[group_index].iter().filter(|node_id| !self.get_nodes(index).contains(node_id));
        new_nodes.map(|node_id| self.loads[node_id] + factor * self.compute_load(index, *node_id)).fold(0.0, f64::max)
    }

    fn has_room(&self, index: usize, group_index: usize) -> bool {
        // A node that joined alone shares its group with two that are full, and would otherwise stay empty.
        let is_first = self.partition_indexes[group_index / self.chain.step].is_empty();
        let max_load = if is_first { MAX_LOAD } else { MAX_FILLED_LOAD };
        self.find_peak_load(index, group_index, 1.0) <= max_load && !self.is_last_of_base_group(index)
    }

    /// Returns the group of the chain in which `base_index` can take the partition `index`, if it has room.
    pub fn find_room(&self, index: usize, base_index: usize) -> Option<usize> {
        let (indexes, step) = (&self.partition_indexes[base_index], self.chain.step);
        let rank = indexes.partition_point(|&other| other < index);
        let positions = self.list_positions(base_index, &[&indexes[..rank], &[index], &indexes[rank..]].concat());
        let other_groups = (step * base_index..step * (base_index + 1)).filter(|_| !indexes.is_empty());
        std::iter::once(positions[rank].ideal_index)
            .chain(other_groups)
            .find(|&group_index| self.has_room(index, group_index))
    }

    /// Moves partitions to the groups that suit their positions, as far as those have room. Returns whether it moved any.
    pub fn deal_partitions(&mut self) -> bool {
        let mut has_moved = false;
        for base_index in 0..self.partition_indexes.len() {
            let indexes = self.partition_indexes[base_index].clone();
            for (&index, position) in indexes.iter().zip(self.list_positions(base_index, &indexes)) {
                let AssignedPartition { group_index, is_committed, .. } = self.partitions[index];
                let is_suitable = group_index == position.ideal_index
                    || (is_committed && position.tolerated_indexes.contains(&group_index));
                if !is_suitable && self.has_room(index, position.ideal_index) {
                    self.move_partition(index, position.ideal_index);
                    has_moved = true;
                }
            }
        }
        has_moved
    }

    /// Moves partitions off the overloaded nodes, the most loaded first. If it can move none, it returns for each such
    /// node a partition of which others have room for a part. `placement` is that of [`Self::new`].
    pub fn relieve_overloaded_nodes(&mut self, placement: &Placement) -> BTreeSet<HashRange> {
        let mut node_ids = Vec::from_iter(self.loads.keys().copied().filter(|node_id| self.loads[node_id] > MAX_LOAD));
        node_ids.sort_by(|left, right| self.loads[right].total_cmp(&self.loads[left]));
        let is_healthy = |group: &Vec<NodeId>| group.iter().all(|node_id| self.state.is_up(*node_id));
        let health = Vec::from_iter(self.chain.groups.iter().map(is_healthy));
        let (mut coarse_ranges, mut has_moved) = (BTreeSet::new(), false);
        for node_id in node_ids {
            while self.loads[&node_id] > MAX_LOAD {
                let options = self.list_reliefs(node_id, &health);
                let Some((index, group_index)) = self.choose_relief(placement, node_id, &options) else {
                    coarse_ranges.extend(self.choose_coarse_range(node_id, &options));
                    break;
                };
                self.move_partition(index, group_index);
                has_moved = true;
            }
        }
        if has_moved { BTreeSet::new() } else { coarse_ranges }
    }

    /// Pairs the partitions of `node_id` with the groups that have less loaded nodes in its stead. `health` tells which
    /// groups are up; no others give or take a partition.
    fn list_reliefs(&self, node_id: NodeId, health: &[bool]) -> Vec<(usize, usize)> {
        let max_load = (1.0 - RELIEF_TOLERANCE) * self.loads[&node_id];
        let is_movable =
            |&index: &usize| health[self.partitions[index].group_index] && self.get_nodes(index).contains(&node_id);
        let indexes = Vec::from_iter((0..self.partitions.len()).rev().filter(is_movable));
        let peers = BTreeSet::from_iter(indexes.iter().flat_map(|&index| self.get_nodes(index)));
        let may_receive =
            |other: &NodeId| *other != node_id && (self.loads[other] <= max_load || peers.contains(other));
        let step = self.chain.step;
        let is_candidate = |&group_index: &usize| {
            health[group_index]
                && self.chain.groups[group_index].iter().all(may_receive)
                && (group_index.is_multiple_of(step) || !self.partition_indexes[group_index / step].is_empty())
        };
        let group_indexes = (0..health.len()).filter(is_candidate);
        let pairs = group_indexes.flat_map(|group_index| indexes.iter().map(move |&index| (index, group_index)));
        pairs.filter(|&(index, group_index)| self.find_peak_load(index, group_index, 0.0) <= max_load).collect()
    }

    /// Picks among the `options` that leave a margin the one that overloads no node, then has the fewest copies to make.
    fn choose_relief(
        &self,
        placement: &Placement,
        node_id: NodeId,
        options: &[(usize, usize)],
    ) -> Option<(usize, usize)> {
        let has_margin = |&(index, group_index): &(usize, usize)| {
            self.find_peak_load(index, group_index, MIN_GAIN_FACTOR) <= self.loads[&node_id]
                && !self.is_last_of_base_group(index)
        };
        let get_cost = |&(index, group_index): &(usize, usize)| {
            let (peak_load, partition) = (self.find_peak_load(index, group_index, 1.0), &placement.partitions[index]);
            let copy_count =
                self.chain.groups[group_index].iter().filter(|node_id| !partition.is_stored_on(**node_id)).count();
            // The groups of the node give in turn, so that none of them is emptied.
            let source_count = self.partition_indexes[self.get_base_index(index)].len();
            // The bits of positive floats have the order of their values.
            (peak_load.max(MAX_LOAD).to_bits(), copy_count, Reverse(source_count), peak_load.to_bits())
        };
        options.iter().copied().filter(has_margin).min_by_key(get_cost)
    }

    /// Returns the lightest partition of `options` that is too heavy to fit into every difference above the tolerance.
    fn choose_coarse_range(&self, node_id: NodeId, options: &[(usize, usize)]) -> Option<HashRange> {
        let min_load = RELIEF_TOLERANCE * self.loads[&node_id] / MIN_GAIN_FACTOR;
        let indexes =
            options.iter().map(|(index, _)| *index).filter(|&index| self.compute_load(index, node_id) > min_load);
        let index = indexes.min_by(|left, right| self.get_weight(*left).total_cmp(&self.get_weight(*right)))?;
        Some(self.partitions[index].range)
    }
}
