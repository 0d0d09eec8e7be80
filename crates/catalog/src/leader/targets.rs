//! Probes the nodes that are to receive partitions.
//!
//! A node joins, copies and reports over connections that it opens, but queries need those that are opened to it. Without
//! a probe, the replicas of a partition could be exchanged for nodes behind a firewall.

use std::collections::BTreeSet;

use tokio::time::{Instant, sleep};
use userseq_runtime::NodeId;

use super::Leader;
use super::failure_detector::{CheckLiveness, find_failed_nodes};
use crate::{CatalogState, Partition};

/// All targets are probed again after this many failure timeouts. A new or unreachable one is probed in each round.
const PROBE_INTERVAL_FACTOR: u32 = 2;

impl Leader<'_> {
    /// Keeps `reachable_targets` at the targets that answered their last probe.
    pub(super) async fn probe_targets(&self) {
        let config = &self.context.config;
        let (mut states, mut probed_ids, mut probe_time) =
            (self.context.feed.subscribe(), BTreeSet::new(), Instant::now());
        let mut earlier_failed_ids = Vec::new();
        loop {
            let state = states.borrow_and_update().clone();
            let target_ids = list_targets(&state);
            if probe_time.elapsed() >= PROBE_INTERVAL_FACTOR * config.failure_timeout {
                (probed_ids, probe_time) = (BTreeSet::new(), Instant::now());
            }
            let peers = Vec::from_iter(
                target_ids.difference(&probed_ids).filter_map(|node_id| state.get_peer(*node_id)).cloned(),
            );
            let versions = (state.placement.version, state.member_version);
            drop(state);
            let failed_ids =
                find_failed_nodes(self.context, peers.clone(), CheckLiveness { is_leader_reachable: false }).await;
            for peer in
                peers.iter().filter(|peer| failed_ids.contains(&peer.id) && !earlier_failed_ids.contains(&peer.id))
            {
                tracing::warn!(node = %peer, "the node gets no partitions while the leader cannot connect to it");
            }
            self.reachable_targets.send_modify(|node_ids| {
                node_ids.extend(peers.iter().map(|peer| peer.id));
                node_ids.retain(|node_id| target_ids.contains(node_id) && !failed_ids.contains(node_id));
            });
            (probed_ids, earlier_failed_ids) = (self.reachable_targets.borrow().clone(), failed_ids);
            let change = states.wait_for(|state| (state.placement.version, state.member_version) != versions);
            tokio::select! {
                biased;
                () = async { _ = change.await } => {}
                () = sleep(config.failure_timeout) => {}
            }
        }
    }
}

/// Returns the nodes that are up and in the group of a partition of which they are no replica.
fn list_targets(state: &CatalogState) -> BTreeSet<NodeId> {
    let list_missing_nodes = |partition: &Partition| {
        let group = state.placement.groups[partition.group_index].iter().copied();
        Vec::from_iter(group.filter(|node_id| !partition.replicas.contains(node_id) && state.is_up(*node_id)))
    };
    state.placement.partitions.iter().flat_map(list_missing_nodes).collect()
}
