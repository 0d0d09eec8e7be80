//! Gives every partition a complete replica group, on different machines and in different zones as far as the cluster
//! allows. That places a new cluster, and scatters the partitions of a lost or leaving node over as many others.

use std::collections::BTreeMap;

use super::layout::{Conflicts, Layout, NEIGHBOUR_COUNT};
use super::moves::is_leaving;
use crate::{Placement, REPLICA_COUNT};

/// What sharing one partition with another member counts, in partitions of load.
const OVERLAP_COST: f64 = 0.4;
/// Keeps the peers of a node that was empty near each other.
const DISTANCE_COST: f64 = 0.3;
/// What an unfinished copy counts, in partitions of load. Repairs thus go to different nodes, unless one is nearly empty.
const PENDING_COST: f64 = 0.9;

/// The nodes that have a position, in its order, and then the others.
struct NodeOrder {
    positioned: Vec<(f64, usize)>,
    unpositioned: Vec<usize>,
}

impl Layout<'_> {
    /// Spreads the nodes of each zone evenly over the hash space of a new cluster.
    pub fn set_initial_positions(&mut self) {
        let mut zones = BTreeMap::<usize, Vec<usize>>::new();
        (0..self.nodes.len()).for_each(|node| zones.entry(self.nodes[node].domains[1]).or_default().push(node));
        for zone in zones.into_values() {
            // Machines that join together are often equally slow.
            for (&node, rank) in zone.iter().zip(self.list_order(zone.len())) {
                self.nodes[node].position = Some((rank as f64 + 0.5) / zone.len() as f64);
            }
        }
    }

    /// Returns the indexes below `count`, in a scattered layout so that any consecutive ones are far apart.
    fn list_order(&self, count: usize) -> Vec<usize> {
        if self.is_scattered { Placement::list_spread_indexes(count) } else { (0..count).collect() }
    }

    /// Adds the missing members, and replaces those for which another node has fewer conflicts, has the disk space, or
    /// can take the copy of a leaving replica now.
    pub fn complete_groups(&mut self) {
        let mut order = NodeOrder { positioned: Vec::new(), unpositioned: Vec::new() };
        for (index, node) in self.nodes.iter().enumerate() {
            match node.position {
                Some(position) => order.positioned.push((position, index)),
                None => order.unpositioned.push(index),
            }
        }
        order.positioned.sort_by(|left, right| left.0.total_cmp(&right.0));
        for goal_index in self.list_order(self.goals.len()) {
            while self.goals[goal_index].members.len() < REPLICA_COUNT.min(self.nodes.len()) {
                let node = self.choose_member(goal_index, &self.goals[goal_index].members, &order);
                self.add_member(goal_index, node);
            }
            let mut members = self.goals[goal_index].members.clone();
            members.sort_by(|left, right| self.nodes[*right].load.total_cmp(&self.nodes[*left].load));
            members.into_iter().for_each(|member| self.reconsider_member(goal_index, member, &order));
        }
    }

    fn reconsider_member(&mut self, goal_index: usize, member: usize, order: &NodeOrder) {
        let others = Vec::from_iter(self.iter_others(goal_index, member));
        let defects = self.get_defects(goal_index, member, &others);
        let is_stalled = self.is_stalled_target(goal_index, member);
        if is_stalled || defects > (self.find_min_conflicts(&others), false) {
            let node = self.choose_member(goal_index, &others, order);
            let new_defects = self.get_defects(goal_index, node, &others);
            if (new_defects < defects || (is_stalled && new_defects == defects)) && self.nodes[node].is_up {
                self.replace_member(goal_index, member, node);
            }
        }
    }

    /// Returns whether `node` is down, and a leaving replica would have to wait for its copy of the goal's partition.
    fn is_stalled_target(&self, goal_index: usize, node: usize) -> bool {
        let replicas = &self.goals[goal_index].partition.replicas;
        !self.nodes[node].is_up
            && !replicas.contains(&self.nodes[node].id)
            && replicas.iter().any(|node_id| is_leaving(self.inputs, *node_id))
    }

    /// Returns the conflicts of `node` with `others`, and whether it lacks the disk space for the goal.
    fn get_defects(&self, goal_index: usize, node: usize, others: &[usize]) -> (Conflicts, bool) {
        (self.count_conflicts(node, others.iter().copied()), self.lacks_space(goal_index, node))
    }

    /// Returns a lower bound of the conflicts of any node with `others`.
    fn find_min_conflicts(&self, others: &[usize]) -> Conflicts {
        [0, 1].map(|level| {
            let counts = others.iter().map(|&other| self.count_conflicts(other, others.iter().copied())[level]);
            let used_count: f64 = counts.clone().map(|count| 1.0 / count as f64).sum();
            if (used_count.round() as usize) < self.domain_counts[level] { 0 } else { counts.min().unwrap_or(0) }
        })
    }

    fn choose_member(&self, goal_index: usize, others: &[usize], order: &NodeOrder) -> usize {
        let get_cost = |node: usize| {
            let (conflicts, lacks_space) = self.get_defects(goal_index, node, others);
            let is_stored = self.is_stored(goal_index, node) && !self.is_stalled_target(goal_index, node);
            let rank = (conflicts, !is_stored, !self.nodes[node].is_up, lacks_space);
            (rank, self.compute_score(goal_index, node, others))
        };
        let candidates = self.list_candidates(goal_index, others, order).into_iter().map(|node| (get_cost(node), node));
        let best = candidates.min_by(|(left, _), (right, _)| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
        best.expect("a group is never larger than the cluster").1
    }

    /// Returns the nearest nodes without defects, the empty ones and those that store the partition; or else all.
    fn list_candidates(&self, goal_index: usize, others: &[usize], order: &NodeOrder) -> Vec<usize> {
        let (goal, min_defects) = (&self.goals[goal_index], (self.find_min_conflicts(others), false));
        let is_suitable = |node: &usize| {
            !others.contains(node)
                && self.nodes[*node].is_up
                && self.get_defects(goal_index, *node, others) == min_defects
        };
        let (before, after) = order.positioned.split_at(order.positioned.partition_point(|it| it.0 < goal.position));
        let mut nodes = Vec::from_iter(before.iter().rev().map(|it| it.1).filter(is_suitable).take(NEIGHBOUR_COUNT));
        nodes.extend(after.iter().map(|it| it.1).filter(is_suitable).take(NEIGHBOUR_COUNT));
        let get_distance = |node: &usize| self.get_distance(goal_index, *node);
        nodes.sort_by(|left, right| get_distance(left).total_cmp(&get_distance(right)).then(left.cmp(right)));
        nodes.truncate(NEIGHBOUR_COUNT);
        nodes.extend(order.unpositioned.iter().copied().filter(is_suitable));
        if nodes.is_empty() {
            return (0..self.nodes.len()).filter(|node| !others.contains(node)).collect();
        }
        let stored_nodes =
            goal.partition.iter_nodes().filter_map(|id| self.nodes.iter().position(|node| node.id == id));
        nodes.extend(stored_nodes.filter(|node| !others.contains(node)));
        nodes
    }

    /// Returns how unsuitable `node` is for the goal, among nodes with the same defects.
    fn compute_score(&self, goal_index: usize, node: usize, others: &[usize]) -> f64 {
        let (overlap, load) = (self.sum_overlaps(node, others.iter().copied()), self.nodes[node].load);
        match (self.is_scattered, others) {
            (true, _) => {
                load * self.inputs.config.partitions_per_node as f64
                    + OVERLAP_COST * overlap
                    + DISTANCE_COST * self.get_distance_cost(goal_index, node)
                    + PENDING_COST * f64::from(self.nodes[node].pending_count > 0)
            }
            (false, []) => self.get_distance(goal_index, node),
            // Any overlap outweighs a difference in load.
            (false, _) => load - 1e3 * overlap,
        }
    }
}
