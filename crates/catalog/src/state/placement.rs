//! Which nodes store which users.
//!
//! Invariants:
//! - The partitions tile the hash space in order, unless the cluster is still forming and there are none.
//! - Every partition has a replica. A node is not both a replica and a move target of one partition.
//! - A change is conditional on the placement version and on the members' boot ids.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::HashRange;
use userseq_runtime::NodeId;

use super::{CatalogState, Proposal};
use crate::Rejection;

/// The number of copies of each partition, if the cluster has enough nodes.
pub const REPLICA_COUNT: usize = 3;
/// 0.618 in units of 2^-32.
const GOLDEN_RATIO_FRACTION: u32 = 0x9E37_79B9;

/// The partitions of the hash space and their nodes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Grows with every change. The first placement has version 1.
    pub version: u64,
    /// The partitions in hash order.
    pub partitions: Vec<Partition>,
    /// The replica groups: the distinct sets of nodes on which partitions are meant to be.
    pub groups: Vec<Vec<NodeId>>,
}

/// A contiguous range of user hashes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    /// The hashes. A split replaces the partition by two that have the same replicas.
    pub range: HashRange,
    /// The nodes that store it, including those that are down.
    pub replicas: Vec<NodeId>,
    /// The nodes that are copying it and do not answer queries yet.
    pub incoming: Vec<Move>,
    /// The index of the replica group toward which its replicas move.
    pub group_index: usize,
}

/// A copy of a partition in progress.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The node that receives the copy.
    pub target: NodeId,
    /// The placement version that started the move.
    pub start_version: u64,
}

impl Partition {
    /// Returns the replicas, then the move targets.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().copied().chain(self.incoming.iter().map(|incoming| incoming.target))
    }

    /// Returns whether `node_id` is a replica or a move target.
    pub fn is_stored_on(&self, node_id: NodeId) -> bool {
        self.iter_nodes().any(|other| other == node_id)
    }
}

impl Placement {
    /// Returns the indexes below `count`, in an order in which any consecutive ones are spread evenly.
    pub fn list_spread_indexes(count: usize) -> Vec<usize> {
        let mut ring = Vec::from_iter(0..count);
        ring.sort_by_key(|rank| (*rank as u32).wrapping_mul(GOLDEN_RATIO_FRACTION));
        let mut indexes = Vec::from_iter(0..count);
        indexes.sort_by_key(|index| ring[*index]);
        indexes
    }

    /// Returns the partitions that intersect `range`.
    pub fn find_partitions(&self, range: HashRange) -> &[Partition] {
        let start = self.partitions.partition_point(|partition| partition.range.last < range.first);
        let end = self.partitions.partition_point(|partition| partition.range.first <= range.last);
        &self.partitions[start..end]
    }
}

impl CatalogState {
    /// Returns the number of replicas of `partition` that are up.
    pub fn count_live_replicas(&self, partition: &Partition) -> usize {
        partition.replicas.iter().filter(|node_id| self.is_up(**node_id)).count()
    }

    /// Returns the number of partitions with fewer live replicas than the cluster's size calls for.
    pub fn count_under_replicated_partitions(&self) -> usize {
        let expected_count = self.iter_active_members().take(REPLICA_COUNT).count();
        self.placement
            .partitions
            .iter()
            .filter(|partition| self.count_live_replicas(partition) < expected_count)
            .count()
    }

    /// Returns the number of partitions with no live replica.
    pub fn count_unavailable_partitions(&self) -> usize {
        self.placement.partitions.iter().filter(|partition| self.count_live_replicas(partition) == 0).count()
    }

    pub(super) fn check_placement_version(&self, expected: u64) -> Result<(), Rejection> {
        check_version("placement", self.placement.version, expected)
    }

    pub(super) fn check_member_version(&self, expected: u64) -> Result<(), Rejection> {
        check_version("member", self.member_version, expected)
    }
}

fn check_version(subject: &str, actual: u64, expected: u64) -> Result<(), Rejection> {
    if actual != expected {
        return Err(Rejection::Stale(format!("the {subject} version is {actual}, expected {expected}")));
    }
    Ok(())
}

/// Replaces some partitions and, optionally, the replica groups.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ChangePlacement {
    pub(crate) placement_version: u64,
    /// Stands for the boot ids of the nodes whose reports justified the change.
    pub(crate) member_version: u64,
    pub(crate) groups: Option<Vec<Vec<NodeId>>>,
    /// In hash order. Each replaces the partitions that it intersects.
    pub(crate) partitions: Vec<Partition>,
}

impl ChangePlacement {
    /// Returns the change that halves each partition which has one of `ranges` in one of its halves, if there is any.
    pub fn split_partitions(state: &CatalogState, ranges: &[HashRange]) -> Option<Self> {
        let mut partitions = Vec::new();
        for partition in &state.placement.partitions {
            let halves = Vec::from_iter(partition.range.split(2));
            if halves.len() == 2 && halves.iter().any(|half| ranges.iter().any(|range| half.covers(*range))) {
                partitions.extend(halves.into_iter().map(|range| Partition { range, ..partition.clone() }));
            }
        }
        let (placement_version, member_version) = (state.placement.version, state.member_version);
        (!partitions.is_empty()).then_some(Self { placement_version, member_version, groups: None, partitions })
    }
}

impl Proposal for ChangePlacement {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.check_placement_version(self.placement_version)?;
        state.check_member_version(self.member_version)?;
        let changes = Placement { partitions: self.partitions.clone(), ..Placement::default() };
        let placement = Arc::make_mut(&mut state.placement);
        placement.version += 1;
        placement.partitions.retain(|partition| changes.find_partitions(partition.range).is_empty());
        placement.partitions.extend(changes.partitions);
        placement.partitions.sort_by_key(|partition| partition.range);
        if let Some(groups) = &self.groups {
            placement.groups = groups.clone();
        }
        let is_valid =
            |partition: &Partition| !partition.replicas.is_empty() && partition.group_index < placement.groups.len();
        let is_tiled = HashRange::FULL.is_tiled_by(placement.partitions.iter().map(|partition| partition.range));
        if !is_tiled || !placement.partitions.iter().all(is_valid) {
            return Err(Rejection::Stale("the change leaves hashes without a replica or a group".to_owned()));
        }
        Ok(())
    }
}
