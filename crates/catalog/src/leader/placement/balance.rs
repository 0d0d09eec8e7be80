//! Evens out the loads of the nodes, and scatters the partitions that two nodes share.
//!
//! Invariant: a relief lowers the sum of [`compute_imbalance`] over the nodes. An exchange does not raise it, and lowers
//! the sum of the squared overlaps. So the groups stop changing unless the sizes do.

use std::collections::{BTreeMap, BTreeSet};

use userseq_model::HashRange;

use super::layout::Layout;
use crate::REPLICA_COUNT;

/// A load within this distance of the mean is balanced.
const LOAD_TOLERANCE: f64 = 0.04;
/// A node above this multiple of the mean load has a partition split, if none of them fits elsewhere.
const MAX_LOAD: f64 = 1.1;
/// A partition moves only if the difference in load is this many times its weight, so that noise cannot move it back.
const MIN_GAIN_FACTOR: f64 = 1.5;
/// Only this many of the lightest nodes of each zone are searched for room, so that planning is not quadratic.
const MAX_DESTINATION_COUNT: usize = 16;
/// A partition is split for a relief only if it has this [`super::layout::Goal::width`], and this share of the mean
/// width. Its halves are not split again, and no query takes them for those of a heavy user.
const MIN_SPLIT_WIDTH: f64 = 0.7;
const MIN_SPLIT_WIDTH_OF_MEAN: f64 = 0.9;
/// Two nodes may share this many partitions more than the cluster's size requires.
const OVERLAP_TOLERANCE: f64 = 1.5;
const FIRST_OVERLAP_TOLERANCE: f64 = 0.5;
/// An exchange must lower the sum of the squared overlaps by this much.
const MIN_EXCHANGE_GAIN: f64 = 1.0;
/// The partitions of an exchange are at most this far apart in hash order.
const MAX_EXCHANGE_DISTANCE: usize = 48;
/// Bounds the time of one plan.
const MAX_EXCHANGE_COUNT: usize = 16;

fn compute_imbalance(load: f64) -> f64 {
    ((load - 1.0).abs() - LOAD_TOLERANCE).max(0.0).powi(2)
}

impl Layout<'_> {
    /// Moves partitions from the fullest nodes to the lightest. Returns those that must be split before more can move.
    pub fn even_out_loads(&mut self) -> BTreeSet<HashRange> {
        loop {
            let mut sources = Vec::from_iter((0..self.nodes.len()).filter(|&node| self.nodes[node].is_up));
            sources.sort_by(|left, right| self.nodes[*left].load.total_cmp(&self.nodes[*right].load));
            let mut zone_counts = BTreeMap::<usize, usize>::new();
            let destinations = Vec::from_iter(sources.iter().copied().filter(|&node| {
                let count = zone_counts.entry(self.nodes[node].domains[1]).or_default();
                *count += 1;
                *count <= MAX_DESTINATION_COUNT
            }));
            let mut has_moved = false;
            for &source in sources.iter().rev() {
                if let Some((goal_index, destination)) = self.choose_relief(source, &destinations) {
                    self.replace_member(goal_index, source, destination);
                    has_moved = true;
                }
            }
            if !has_moved {
                return sources.iter().filter_map(|&source| self.choose_coarse_range(source, &destinations)).collect();
            }
        }
    }

    /// Pairs the goals of `source` with the `destinations` that have room for `fraction` of them.
    fn iter_reliefs(
        &self,
        source: usize,
        destinations: &[usize],
        fraction: f64,
    ) -> impl Iterator<Item = (usize, usize)> {
        let load = self.nodes[source].load;
        let is_lighter = move |destination: &usize| {
            let other_load = self.nodes[*destination].load;
            other_load < load && compute_imbalance(load) + compute_imbalance(other_load) > 0.0
        };
        let pair_with_goals = move |destination: usize| {
            let max_load = (load - self.nodes[destination].load) / MIN_GAIN_FACTOR / fraction;
            let goal_indexes = self.nodes[source].goal_indexes.iter().rev().copied();
            let fits = move |&index: &usize| {
                self.goals[index].load <= max_load
                    && self.is_movable(index)
                    && self.can_replace(index, source, destination)
            };
            goal_indexes.filter(fits).map(move |index| (index, destination))
        };
        destinations.iter().copied().filter(is_lighter).flat_map(pair_with_goals)
    }

    /// Returns the relief that wastes the fewest copies, and then suits the destination's load, peers and position.
    fn choose_relief(&self, source: usize, destinations: &[usize]) -> Option<(usize, usize)> {
        let get_cost = |(goal_index, destination): (usize, usize)| {
            let others = self.iter_others(goal_index, source);
            let overlap_change = self.sum_overlaps(destination, others.clone()) - self.sum_overlaps(source, others);
            let load = self.nodes[destination].load * self.inputs.config.partitions_per_node as f64;
            let score = match self.is_scattered {
                true => load + overlap_change + self.get_distance_cost(goal_index, destination),
                false => load - self.sum_overlaps(destination, self.iter_others(goal_index, source)),
            };
            let copy_count =
                u8::from(!self.is_stored(goal_index, destination)) + u8::from(self.is_stored(goal_index, source));
            (copy_count, score)
        };
        let reliefs = self.iter_reliefs(source, destinations, 1.0).map(|relief| (get_cost(relief), relief));
        let best = reliefs.min_by(|(left, _), (right, _)| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
        best.map(|(_, relief)| relief)
    }

    /// Returns the lightest partition of an overloaded `source` of which another node has room for a half.
    fn choose_coarse_range(&self, source: usize, destinations: &[usize]) -> Option<HashRange> {
        if self.nodes[source].load <= MAX_LOAD || self.nodes[source].pending_count > 0 {
            return None;
        }
        let mean_width = self.goals.iter().map(|goal| goal.width).sum::<f64>() / self.goals.len() as f64;
        let goals = self.iter_reliefs(source, destinations, 0.5).map(|(goal_index, _)| &self.goals[goal_index]);
        let goals = goals.filter(|goal| goal.width >= MIN_SPLIT_WIDTH.max(MIN_SPLIT_WIDTH_OF_MEAN * mean_width));
        goals.min_by(|left, right| left.load.total_cmp(&right.load)).map(|goal| goal.partition.range)
    }

    /// Lets nodes that share too much with one peer exchange a partition with another node. A node takes part only while
    /// it has no other copy to make, so the conversion of a whole cluster adds one partition at a time to each disk.
    pub fn scatter_overlaps(&mut self) {
        self.exchange_partitions(OVERLAP_TOLERANCE, MAX_EXCHANGE_COUNT);
    }

    /// Like [`Self::scatter_overlaps`], but more thoroughly, since a cluster that has no replicas yet copies nothing.
    pub fn scatter_first_placement(&mut self) {
        while self.exchange_partitions(FIRST_OVERLAP_TOLERANCE, usize::MAX) > 0 {}
    }

    /// Returns the number of exchanges.
    fn exchange_partitions(&mut self, tolerance: f64, max_count: usize) -> usize {
        let partition_count = self.inputs.config.partitions_per_node;
        let max_overlap = (REPLICA_COUNT * partition_count).div_ceil(self.nodes.len()) as f64 + tolerance;
        let mut exchange_count = 0;
        for node in 0..self.nodes.len() {
            if self.is_scattered
                && exchange_count < max_count
                && let Some((goal_index, other_node, other_index)) = self.choose_exchange(node, max_overlap)
            {
                self.replace_member(goal_index, node, other_node);
                self.replace_member(other_index, other_node, node);
                exchange_count += 1;
            }
        }
        exchange_count
    }

    /// Returns a goal of `node`, another node to take it, and the goal that this one gives in return.
    fn choose_exchange(&self, node: usize, max_overlap: f64) -> Option<(usize, usize, usize)> {
        let is_settled = |index: &usize| {
            let partition = self.goals[*index].partition;
            self.is_movable(*index)
                && partition.iter_nodes().count() <= REPLICA_COUNT
                && self.goals[*index].members.iter().all(|&member| !self.is_pending(*index, member))
        };
        let is_idle = |node: &usize| self.nodes[*node].pending_count == 0;
        let has_excess =
            |index: &usize| self.iter_others(*index, node).any(|peer| self.nodes[node].overlaps[&peer] > max_overlap);
        let goal_indexes = Some(node).filter(is_idle).into_iter().flat_map(|node| &self.nodes[node].goal_indexes);
        let exchanges = goal_indexes.copied().filter(has_excess).filter(is_settled).flat_map(|index| {
            let near_indexes =
                index.saturating_sub(MAX_EXCHANGE_DISTANCE)..self.goals.len().min(index + MAX_EXCHANGE_DISTANCE);
            near_indexes.filter(is_settled).flat_map(move |other_index| {
                let other_nodes = self.goals[other_index].members.iter().copied().filter(is_idle);
                other_nodes.map(move |other_node| (index, other_node, other_index))
            })
        });
        let gains = exchanges.filter_map(|exchange| Some((self.compute_exchange_gain(node, exchange)?, exchange)));
        let best =
            gains.filter(|(gain, _)| *gain >= MIN_EXCHANGE_GAIN).max_by(|left, right| left.0.total_cmp(&right.0));
        best.map(|(_, exchange)| exchange)
    }

    /// Returns by how much an exchange lowers the sum of the squared overlaps, or `None` if it is not allowed.
    fn compute_exchange_gain(
        &self,
        node: usize,
        (index, other_node, other_index): (usize, usize, usize),
    ) -> Option<f64> {
        let (goal, other_goal) = (&self.goals[index], &self.goals[other_index]);
        let sum_imbalances = |change: f64| {
            compute_imbalance(self.nodes[node].load + change) + compute_imbalance(self.nodes[other_node].load - change)
        };
        let is_allowed = !goal.members.iter().any(|member| other_goal.members.contains(member))
            && self.can_replace(index, node, other_node)
            && self.can_replace(other_index, other_node, node)
            && sum_imbalances(other_goal.load - goal.load) <= sum_imbalances(0.0);
        let compute_gain = |index: usize, old_node: usize, new_node: usize| {
            let (others, width) = (self.iter_others(index, old_node), self.goals[index].width);
            let difference = self.sum_overlaps(old_node, others.clone()) - self.sum_overlaps(new_node, others.clone());
            2.0 * width * (difference - width * others.count() as f64)
        };
        is_allowed.then(|| compute_gain(index, node, other_node) + compute_gain(other_index, other_node, node))
    }
}
