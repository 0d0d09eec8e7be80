//! The replica group of each partition, with the sums per node that guide changes to them.
//!
//! A partition's group is its goal: changing it copies nothing until `moves` follows. Nodes are named by their index.

use std::collections::{BTreeMap, BTreeSet};

use userseq_runtime::NodeId;

use super::Inputs;
use super::moves::has_disk_space;
use super::sizes::{Sizing, estimate_size, get_share};
use crate::{Member, Partition, Placement, REPLICA_COUNT};

/// A new member of a group should be one of this many suitable nodes that are nearest in hash order.
pub(super) const NEIGHBOUR_COUNT: usize = 12;

/// How many other members of a group share a node's machine, and how many its zone.
pub(super) type Conflicts = [usize; 2];

pub(super) struct Layout<'a> {
    pub inputs: Inputs<'a>,
    pub nodes: Vec<Node>,
    /// In hash order.
    pub goals: Vec<Goal<'a>>,
    /// Whether a node should have many peers. Otherwise it should have few.
    pub is_scattered: bool,
    /// The number of machines and of zones.
    pub domain_counts: [usize; 2],
}

pub(super) struct Node {
    pub id: NodeId,
    /// The numbers of its machine and of its zone.
    pub domains: [usize; 2],
    pub is_up: bool,
    /// The weight of its goals, as a multiple of the mean.
    pub load: f64,
    /// The mean position of its goals. Nodes with similar ones are peers, so that relays and subtrees stay local.
    pub position: Option<f64>,
    pub goal_indexes: BTreeSet<usize>,
    /// The number of its goals of which it is no replica yet.
    pub pending_count: usize,
    /// The total [`Goal::width`] that it shares with each peer.
    pub overlaps: BTreeMap<usize, f64>,
}

pub(super) struct Goal<'a> {
    pub partition: &'a Partition,
    pub members: Vec<usize>,
    /// What it adds to the [`Node::load`] of a member.
    pub load: f64,
    /// Its number of hashes, as a multiple of that of a partition in a balanced cluster.
    pub width: f64,
    /// The middle of its hashes, from 0 to 1.
    pub position: f64,
    /// Whether balancing must leave it alone: it anchors the voters, or is about to be split.
    pub is_pinned: bool,
    byte_count: f64,
}

impl<'a> Layout<'a> {
    /// Starts from the groups of `placement`, without the nodes that are not among `members`.
    pub fn new(inputs: Inputs<'a>, placement: &'a Placement, members: &[&Member], sizing: &Sizing) -> Self {
        let mut domain_numbers = [BTreeMap::new(), BTreeMap::new()];
        let nodes = Vec::from_iter(members.iter().map(|member| {
            let domains = [(0, &member.machine), (1, &member.zone)].map(|(level, name)| {
                let next_number = domain_numbers[level].len();
                *domain_numbers[level].entry(name).or_insert(next_number)
            });
            let (goal_indexes, overlaps) = Default::default();
            Node {
                id: member.peer.id,
                domains,
                is_up: member.is_up(),
                load: 0.0,
                position: None,
                goal_indexes,
                pending_count: 0,
                overlaps,
            }
        }));
        let anchors = inputs.state.find_anchors(&inputs.state.voters.list_node_ids()).unwrap_or_default();
        let mean_weight = sizing.total_weight * REPLICA_COUNT.min(nodes.len()) as f64 / nodes.len() as f64;
        let create_goal = |(partition, weight): (&'a Partition, &f64)| Goal {
            partition,
            members: Vec::new(),
            load: weight / mean_weight,
            width: get_share(partition.range) * sizing.balanced_count as f64,
            position: partition.range.first.midpoint(partition.range.last) as f64 / u64::MAX as f64,
            is_pinned: anchors.contains_key(&partition.range) || sizing.is_too_coarse(partition.range, *weight),
            byte_count: estimate_size(inputs, partition).map_or(0.0, |(_, byte_count)| byte_count),
        };
        let node_indexes = BTreeMap::from_iter(nodes.iter().map(|node| node.id).zip(0..));
        let mut layout = Self {
            inputs,
            nodes,
            goals: placement.partitions.iter().zip(&sizing.weights).map(create_goal).collect(),
            is_scattered: members.len() >= inputs.config.scattered_node_count,
            domain_counts: domain_numbers.map(|numbers| numbers.len()),
        };
        for (goal_index, partition) in placement.partitions.iter().enumerate() {
            let group = placement.groups[partition.group_index].iter();
            group.filter_map(|node_id| node_indexes.get(node_id)).for_each(|&node| layout.add_member(goal_index, node));
        }
        for node in layout.nodes.iter_mut().filter(|node| !node.goal_indexes.is_empty()) {
            let position_sum: f64 = node.goal_indexes.iter().map(|&index| layout.goals[index].position).sum();
            node.position = Some(position_sum / node.goal_indexes.len() as f64);
        }
        layout
    }

    pub fn add_member(&mut self, goal_index: usize, node: usize) {
        self.update_sums(goal_index, node, 1);
        self.goals[goal_index].members.push(node);
        self.nodes[node].goal_indexes.insert(goal_index);
        self.nodes[node].position.get_or_insert(self.goals[goal_index].position);
    }

    pub fn remove_member(&mut self, goal_index: usize, node: usize) {
        self.goals[goal_index].members.retain(|member| *member != node);
        self.nodes[node].goal_indexes.remove(&goal_index);
        self.update_sums(goal_index, node, -1);
    }

    pub fn replace_member(&mut self, goal_index: usize, old_node: usize, new_node: usize) {
        self.remove_member(goal_index, old_node);
        self.add_member(goal_index, new_node);
    }

    /// `node` must not be among the members of the goal.
    fn update_sums(&mut self, goal_index: usize, node: usize, sign: isize) {
        let (goal, is_pending) = (&self.goals[goal_index], self.is_pending(goal_index, node));
        for (left, right) in goal.members.iter().flat_map(|&member| [(node, member), (member, node)]) {
            *self.nodes[left].overlaps.entry(right).or_default() += sign as f64 * goal.width;
        }
        let node = &mut self.nodes[node];
        node.load += sign as f64 * goal.load;
        node.pending_count = node.pending_count.strict_add_signed(sign * isize::from(is_pending));
    }

    /// Returns whether `node` must still become a replica of the goal's partition. The first placement needs no copies.
    pub fn is_pending(&self, goal_index: usize, node: usize) -> bool {
        let replicas = &self.goals[goal_index].partition.replicas;
        !replicas.is_empty() && !replicas.contains(&self.nodes[node].id)
    }

    /// Returns whether `node` is a replica or a move target of the goal's partition.
    pub fn is_stored(&self, goal_index: usize, node: usize) -> bool {
        self.goals[goal_index].partition.is_stored_on(self.nodes[node].id)
    }

    /// Returns whether `node` would have to copy the goal's partition, and has reported too little space for that.
    pub fn lacks_space(&self, goal_index: usize, node: usize) -> bool {
        !self.is_stored(goal_index, node)
            && has_disk_space(self.inputs, self.nodes[node].id, self.goals[goal_index].byte_count) == Some(false)
    }

    /// Returns the members of the goal other than `replaced_node`.
    pub fn iter_others(&self, goal_index: usize, replaced_node: usize) -> impl Iterator<Item = usize> + Clone {
        self.goals[goal_index].members.iter().copied().filter(move |member| *member != replaced_node)
    }

    pub fn count_conflicts(&self, node: usize, others: impl Iterator<Item = usize> + Clone) -> Conflicts {
        let count = |level: usize| {
            others.clone().filter(|&other| self.nodes[other].domains[level] == self.nodes[node].domains[level]).count()
        };
        [0, 1].map(count)
    }

    pub fn sum_overlaps(&self, node: usize, others: impl Iterator<Item = usize>) -> f64 {
        others.filter_map(|other| self.nodes[node].overlaps.get(&other)).sum()
    }

    pub fn get_distance(&self, goal_index: usize, node: usize) -> f64 {
        self.nodes[node].position.map_or(0.0, |position| (position - self.goals[goal_index].position).abs())
    }

    /// Returns what the distance of `node` from the goal counts, in partitions of load. It is 0 among the nearest nodes.
    pub fn get_distance_cost(&self, goal_index: usize, node: usize) -> f64 {
        let nearer_count = 2.0 * self.get_distance(goal_index, node) * (self.nodes.len() / REPLICA_COUNT) as f64;
        (nearer_count / NEIGHBOUR_COUNT as f64 - 1.0).max(0.0)
    }

    /// Returns whether balancing may change the goal. A short outage of a member moves nothing.
    pub fn is_movable(&self, goal_index: usize) -> bool {
        let goal = &self.goals[goal_index];
        !goal.is_pinned && goal.members.iter().all(|&member| self.nodes[member].is_up)
    }

    /// Returns whether `new_node` can take the position of `old_node` in the goal without further conflicts.
    pub fn can_replace(&self, goal_index: usize, old_node: usize, new_node: usize) -> bool {
        let others = self.iter_others(goal_index, old_node);
        !self.goals[goal_index].members.contains(&new_node)
            && self.count_conflicts(new_node, others.clone()) <= self.count_conflicts(old_node, others)
            && self.nodes[new_node].is_up
            && !self.lacks_space(goal_index, new_node)
    }

    /// Returns `placement`, which is that of [`Self::new`], with the current goals. Groups keep their indexes as far as
    /// possible, so that a change lists few partitions.
    pub fn to_placement(&self, placement: &Placement) -> Placement {
        let list_ids = |goal: &Goal| BTreeSet::from_iter(goal.members.iter().map(|&member| self.nodes[member].id));
        let member_sets = Vec::from_iter(self.goals.iter().map(list_ids));
        let mut new_sets = BTreeSet::from_iter(member_sets.iter().cloned());
        let keep_group = |index: usize, new_sets: &mut BTreeSet<BTreeSet<NodeId>>| {
            placement.groups.get(index).filter(|group| new_sets.remove(&BTreeSet::from_iter(group.to_vec()))).cloned()
        };
        let kept_groups = Vec::from_iter((0..new_sets.len()).map(|index| keep_group(index, &mut new_sets)));
        let mut new_groups = new_sets.into_iter().map(Vec::from_iter);
        let groups = Vec::from_iter(kept_groups.into_iter().filter_map(|group| group.or_else(|| new_groups.next())));
        let indexes = BTreeMap::from_iter(groups.iter().map(|group| BTreeSet::from_iter(group.to_vec())).zip(0..));
        let set_group = |(partition, member_set): (&Partition, &BTreeSet<NodeId>)| Partition {
            group_index: indexes[member_set],
            ..partition.clone()
        };
        let partitions = placement.partitions.iter().zip(&member_sets).map(set_group).collect();
        Placement { version: placement.version, partitions, groups }
    }
}
