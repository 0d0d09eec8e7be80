//! Decides when a draining or replaced node is no longer needed.
//!
//! A move copies a partition's store, but not the slices staged for its loads: the new replicas fetch those when they
//! prepare a load. So a drained node stays until every load that began while it was in the placement is garbage.
//! A node that is down keeps a committed load from that for minutes. It then suffices that the live replicas have flushed
//! the load: if no node has its rows any more, the returning one copies their stores.

use std::collections::BTreeMap;
use std::time::Duration;

use userseq_runtime::NodeId;

use super::progress::find_copy;
use crate::tree::ReportTable;
use crate::{CatalogState, Lifecycle, LoadId, LoadStatus, Member, Partition};

/// The loads that each leaving node waits for. A new leader starts empty, and therefore only waits longer.
#[derive(Default)]
pub(super) struct Retirements {
    awaited_loads: BTreeMap<NodeId, Vec<LoadId>>,
}

impl Retirements {
    /// Returns the members that can be retired now.
    pub fn list_due_members(&mut self, state: &CatalogState, reports: &ReportTable) -> Vec<NodeId> {
        let is_released = |member: &&Member| {
            matches!(member.lifecycle, Lifecycle::Draining | Lifecycle::Replaced) && !state.refers_to(member.peer.id)
        };
        let mut previous = std::mem::take(&mut self.awaited_loads);
        let mut due_members = Vec::new();
        for node_id in state.members.values().filter(is_released).map(|member| member.peer.id) {
            let mut load_ids = previous.remove(&node_id).unwrap_or_else(|| state.loads.keys().copied().collect());
            load_ids.retain(|load_id| {
                !state.is_load_garbage(*load_id) && !awaits_only_down_nodes(state, reports, *load_id)
            });
            // An open load can be sent again, so it does not hold up the removal of a node that may never return.
            let is_committed = |load_id| matches!(state.loads[load_id].status, LoadStatus::Committed(_));
            if !load_ids.iter().any(|load_id| state.is_up(node_id) || is_committed(load_id)) {
                due_members.push(node_id);
            }
            self.awaited_loads.insert(node_id, load_ids);
        }
        due_members
    }
}

/// Returns the uncommitted loads that only one node can continue, if it was removed or replaced, or has been down for `delay`.
pub(super) fn list_orphaned_loads(state: &CatalogState, delay: Duration) -> Vec<LoadId> {
    let is_lost = |member: &&Member| {
        !(member.is_present() || state.is_displaced(member.peer.id))
            || member.down_since.is_some_and(|time| state.clock >= time + delay)
    };
    let lost_ids = Vec::from_iter(state.members.values().filter(is_lost).map(|member| member.peer.id));
    let loads = state.loads.values().filter(|load| !matches!(load.status, LoadStatus::Committed(_)));
    loads.filter(|load| lost_ids.iter().any(|node_id| load.key.is_of_node(*node_id))).map(|load| load.id).collect()
}

/// Returns whether a node is down, and enough replicas of each partition and all of its live nodes have flushed `load_id`.
fn awaits_only_down_nodes(state: &CatalogState, reports: &ReportTable, load_id: LoadId) -> bool {
    let Some(LoadStatus::Committed(sequence)) = state.loads.get(&load_id).map(|load| load.status) else { return false };
    let is_flushed = |partition: &Partition| {
        let has_load = |node_id| {
            find_copy(state, reports, partition, node_id).is_some_and(|copy| copy.durable_sequence >= sequence)
        };
        state.count_live_replicas(partition) >= state.get_min_copy_count()
            && partition.iter_nodes().filter(|node_id| state.is_up(*node_id)).all(has_load)
    };
    let partitions = &state.placement.partitions;
    partitions.iter().flat_map(Partition::iter_nodes).any(|node_id| !state.is_up(node_id))
        && partitions.iter().all(is_flushed)
}
