//! Decides when a draining or replaced node is no longer needed.
//!
//! A move copies a partition's store, but not the slices staged for its loads: the new replicas fetch those when they
//! prepare a load. So a drained node stays until every load that began while it was in the placement is garbage.

use std::collections::BTreeMap;

use userseq_runtime::NodeId;

use crate::{CatalogState, Lifecycle, LoadId, LoadStatus, Member};

/// The loads that each leaving node waits for. A new leader starts empty, and therefore only waits longer.
#[derive(Default)]
pub(super) struct Retirements {
    awaited_loads: BTreeMap<NodeId, Vec<LoadId>>,
}

impl Retirements {
    /// Returns the members that can be retired now.
    pub fn list_due_members(&mut self, state: &CatalogState) -> Vec<NodeId> {
        let is_released = |member: &&Member| {
            matches!(member.lifecycle, Lifecycle::Draining | Lifecycle::Replaced) && !state.refers_to(member.peer.id)
        };
        let mut previous = std::mem::take(&mut self.awaited_loads);
        let mut due_members = Vec::new();
        for node_id in state.members.values().filter(is_released).map(|member| member.peer.id) {
            let mut load_ids = previous.remove(&node_id).unwrap_or_else(|| state.loads.keys().copied().collect());
            load_ids.retain(|load_id| !state.is_load_garbage(*load_id));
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
