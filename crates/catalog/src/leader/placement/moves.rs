//! Brings each partition's replicas to its replica group.
//!
//! Invariants:
//! - A target becomes a replica only once its current boot reports a durable copy that can continue from the log,
//!   and while it accepts connections.
//! - A replica that is down may be released in exchange for such a target. One that is up is released only when every
//!   remaining replica has reported such a copy since its promotion, because a target may die right after its report.
//!   For a node that leaves the cluster, two such reports suffice while the third member of the group is down.
//! - An anchor of the voters releases no voter. It has more than [`REPLICA_COUNT`] replicas until the voters have moved.

use std::collections::{BTreeMap, BTreeSet};

use userseq_runtime::NodeId;

use super::Inputs;
use super::sizes::estimate_size;
use crate::leader::progress::find_copy;
use crate::{Lifecycle, Move, Partition, Placement, REPLICA_COUNT};

/// A target must have this many times the bytes that it receives free, which leaves room to compact them.
const DISK_HEADROOM_FACTOR: f64 = 2.0;

pub(super) fn advance(inputs: Inputs, placement: &mut Placement) {
    let anchors = inputs.state.find_anchors(&inputs.state.voters.list_node_ids()).unwrap_or_default();
    let mut throttle = Throttle::default();
    for partition in &mut placement.partitions {
        let group = &placement.groups[partition.group_index];
        partition.incoming.retain(|incoming| group.contains(&incoming.target));
        let pinned = &anchors.get(&partition.range).cloned().unwrap_or_default();
        release_surplus_replicas(inputs, partition, group, pinned);
        promote_targets(inputs, partition, group);
        for incoming in partition.incoming.iter().filter(|incoming| inputs.state.is_up(incoming.target)) {
            throttle.add(inputs, partition, incoming.target);
        }
    }
    let mut partitions: Vec<&mut Partition> = placement.partitions.iter_mut().collect();
    partitions.sort_by_cached_key(|partition| inputs.state.count_live_replicas(partition));
    for partition in partitions.into_iter().filter(|partition| inputs.state.count_live_replicas(partition) > 0) {
        for &target in &placement.groups[partition.group_index] {
            if !partition.is_stored_on(target)
                && inputs.state.is_up(target)
                && inputs.reachable_targets.contains(&target)
                && throttle.admits(inputs, partition, target)
            {
                throttle.add(inputs, partition, target);
                partition.incoming.push(Move { target, start_version: placement.version + 1 });
            }
        }
    }
}

/// Returns whether `target` can receive `byte_count` bytes, or `None` if it has not reported.
pub(super) fn has_disk_space(inputs: Inputs, target: NodeId, byte_count: f64) -> Option<bool> {
    let progress = inputs.reports.get_progress(inputs.state, target)?;
    Some(DISK_HEADROOM_FACTOR * byte_count < progress.available_bytes as f64)
}

fn is_caught_up(Inputs { state, reports, .. }: Inputs, partition: &Partition, node_id: NodeId) -> bool {
    let copy = find_copy(state, reports, partition, node_id);
    copy.is_some_and(|copy| {
        copy.durable_sequence >= state.log_floor && copy.applied_sequence >= state.published.sequence
    })
}

pub(super) fn is_leaving(inputs: Inputs, node_id: NodeId) -> bool {
    inputs.state.members.get(&node_id).is_none_or(|member| inputs.state.get_lifecycle(member) != Lifecycle::Active)
}

fn promote_targets(inputs: Inputs, partition: &mut Partition, group: &[NodeId]) {
    while let Some(index) = partition.incoming.iter().position(|Move { target, .. }| {
        inputs.reachable_targets.contains(target) && is_caught_up(inputs, partition, *target)
    }) {
        let target = partition.incoming.remove(index).target;
        partition.replicas.push(target);
        if partition.replicas.len() > REPLICA_COUNT {
            // The target takes the position of a leaving replica before that of one that may return.
            let staying_count = partition.replicas.iter().filter(|node_id| !is_leaving(inputs, **node_id)).count();
            let is_lost = |node_id: &NodeId| {
                !group.contains(node_id)
                    && !inputs.state.is_up(*node_id)
                    && (staying_count > REPLICA_COUNT || is_leaving(inputs, *node_id))
            };
            let released =
                partition.replicas.iter().copied().filter(is_lost).max_by_key(|node_id| is_leaving(inputs, *node_id));
            partition.replicas.retain(|node_id| Some(*node_id) != released);
        }
    }
}

/// Drops the replicas outside `group` once its members are complete. If that leaves fewer than [`REPLICA_COUNT`], they
/// must all be leaving the cluster, since one that is merely down may return, and enough copies for a commit must stay.
/// While a member is down, it drops only leaving replicas, and keeps [`REPLICA_COUNT`].
fn release_surplus_replicas(inputs: Inputs, partition: &mut Partition, group: &[NodeId], pinned: &BTreeSet<NodeId>) {
    let is_confirmed = |node_id: &NodeId| {
        let progress = inputs.reports.get_progress(inputs.state, *node_id);
        progress.is_some_and(|progress| progress.placement_version >= inputs.state.placement.version)
            && partition.replicas.contains(node_id)
            && is_caught_up(inputs, partition, *node_id)
    };
    let is_group_sufficient = group.len() == REPLICA_COUNT
        || group.len() >= inputs.state.get_min_copy_count()
            && partition.replicas.iter().all(|node_id| group.contains(node_id) || is_leaving(inputs, *node_id));
    if is_group_sufficient && group.iter().all(is_confirmed) {
        partition.replicas.retain(|node_id| group.contains(node_id) || pinned.contains(node_id));
    } else if group.iter().filter(|node_id| is_confirmed(node_id)).count() >= REPLICA_COUNT - 1
        && group.iter().all(|node_id| is_confirmed(node_id) || !inputs.state.is_up(*node_id))
    {
        let is_released = |node_id: &NodeId| is_leaving(inputs, *node_id) && !pinned.contains(node_id);
        while partition.replicas.len() > REPLICA_COUNT
            && let Some(index) = partition.replicas.iter().position(is_released)
        {
            partition.replicas.remove(index);
        }
    }
}

/// The moves in progress, per node.
#[derive(Default)]
struct Throttle(BTreeMap<NodeId, Traffic>);

#[derive(Default, Clone, Copy)]
struct Traffic {
    incoming_count: usize,
    incoming_bytes: f64,
    /// The moves for which the node is one of the possible sources.
    outgoing_count: usize,
}

impl Throttle {
    fn add(&mut self, inputs: Inputs, partition: &Partition, target: NodeId) {
        let traffic = self.0.entry(target).or_default();
        traffic.incoming_count += 1;
        traffic.incoming_bytes += estimate_size(inputs, partition).map_or(0.0, |(_, byte_count)| byte_count);
        partition.replicas.iter().for_each(|node_id| self.0.entry(*node_id).or_default().outgoing_count += 1);
    }

    fn admits(&self, inputs: Inputs, partition: &Partition, target: NodeId) -> bool {
        let Inputs { state, config, .. } = inputs;
        let get_traffic = |node_id: &NodeId| self.0.get(node_id).copied().unwrap_or_default();
        let Some((_, byte_count)) = estimate_size(inputs, partition) else {
            return false;
        };
        let has_capacity =
            |source: &NodeId| get_traffic(source).outgoing_count < REPLICA_COUNT * config.max_moves_per_node;
        let traffic = get_traffic(&target);
        traffic.incoming_count < config.max_moves_per_node
            && has_disk_space(inputs, target, traffic.incoming_bytes + byte_count) == Some(true)
            && partition.replicas.iter().filter(|node_id| state.is_up(**node_id)).all(has_capacity)
    }
}
