//! Probes the nodes that are to receive partitions.
//!
//! A node joins, copies and reports over connections that it opens, but queries need those that are opened to it. Without
//! a probe, the replicas of a partition could be exchanged for nodes behind a firewall. The leader delegates no probe, since
//! its children may be behind the same firewall.
//!
//! Invariant: an unreachable node is excluded from the plans only if that lowers no number of copies or voters.

use std::collections::BTreeSet;

use tokio::time::{Instant, sleep};
use userseq_runtime::NodeId;

use super::Leader;
use super::failure_detector::{CheckLiveness, probe_nodes};
use crate::{CatalogState, Lifecycle, Member, Partition, REPLICA_COUNT};

/// All targets are probed again after this many failure timeouts. A new or unreachable one is probed in each round.
const PROBE_INTERVAL_FACTOR: u32 = 2;

/// The results of the last probes. A target that awaits its first one is in neither set.
#[derive(Clone, Default)]
pub(super) struct TargetProbes {
    /// The nodes to which partitions may move.
    pub reachable_ids: BTreeSet<NodeId>,
    /// The nodes that failed and store no partition. Read them with [`Self::select_excluded_ids`].
    pub unreachable_ids: BTreeSet<NodeId>,
}

impl TargetProbes {
    /// Counts the nodes that an earlier leader has left out of the groups as unreachable, until they are probed.
    pub fn from_state(state: &CatalogState) -> Self {
        Self { reachable_ids: BTreeSet::new(), unreachable_ids: select_empty_nodes(state, list_ungrouped_nodes(state)) }
    }

    /// Returns the nodes that join no replica group and get no vote, so that no repair waits for them. It is empty unless
    /// [`REPLICA_COUNT`] other nodes accept data. While a live node is draining, it omits those whose zone or machine the
    /// replicas need, since they may be its successors.
    pub fn select_excluded_ids(&self, state: &CatalogState) -> BTreeSet<NodeId> {
        let is_usable = |member: &&Member| member.accepts_data() && !self.unreachable_ids.contains(&member.peer.id);
        let usable_members = Vec::from_iter(state.members.values().filter(is_usable));
        if usable_members.len() < REPLICA_COUNT {
            return BTreeSet::new();
        }
        let is_draining = |member: &Member| member.lifecycle == Lifecycle::Draining && member.is_up();
        if !state.members.values().any(is_draining) {
            return self.unreachable_ids.clone();
        }
        let (zones, machines): (BTreeSet<_>, BTreeSet<_>) =
            usable_members.iter().map(|member| (&member.zone, &member.machine)).unzip();
        let lacks_domain =
            |domains: &BTreeSet<&String>, domain: &String| domains.len() < REPLICA_COUNT && !domains.contains(domain);
        let is_needed =
            |member: &Member| lacks_domain(&zones, &member.zone) || lacks_domain(&machines, &member.machine);
        self.unreachable_ids
            .iter()
            .copied()
            .filter(|node_id| !state.members.get(node_id).is_some_and(is_needed))
            .collect()
    }
}

impl Leader<'_> {
    /// Keeps `target_probes` current.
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
                probe_nodes(self.context, peers.clone(), CheckLiveness { is_leader_reachable: false }).await;
            for peer in
                peers.iter().filter(|peer| failed_ids.contains(&peer.id) && !earlier_failed_ids.contains(&peer.id))
            {
                tracing::warn!(node = %peer, "the node gets no partitions while the leader cannot connect to it");
            }
            self.target_probes.send_modify(|TargetProbes { reachable_ids, unreachable_ids }| {
                reachable_ids.extend(peers.iter().map(|peer| peer.id));
                reachable_ids.retain(|node_id| target_ids.contains(node_id) && !failed_ids.contains(node_id));
                *unreachable_ids = select_empty_nodes(&self.get_state(), failed_ids.iter().copied().collect());
            });
            (probed_ids, earlier_failed_ids) = (self.target_probes.borrow().reachable_ids.clone(), failed_ids);
            let change = states.wait_for(|state| (state.placement.version, state.member_version) != versions);
            tokio::select! {
                biased;
                () = async { _ = change.await } => {}
                () = sleep(config.failure_timeout) => {}
            }
        }
    }
}

/// Returns the nodes that are up and in the group of a partition of which they are no replica, or in no group.
fn list_targets(state: &CatalogState) -> BTreeSet<NodeId> {
    let list_missing_nodes = |partition: &Partition| {
        let group = state.placement.groups[partition.group_index].iter().copied();
        Vec::from_iter(group.filter(|node_id| !partition.replicas.contains(node_id) && state.is_up(*node_id)))
    };
    state.placement.partitions.iter().flat_map(list_missing_nodes).chain(list_ungrouped_nodes(state)).collect()
}

/// Returns the nodes that accept data and are in no replica group, unless the cluster has no groups yet.
fn list_ungrouped_nodes(state: &CatalogState) -> BTreeSet<NodeId> {
    let grouped_ids: BTreeSet<&NodeId> = state.placement.groups.iter().flatten().collect();
    let is_ungrouped =
        |member: &&Member| member.accepts_data() && !grouped_ids.is_empty() && !grouped_ids.contains(&member.peer.id);
    state.members.values().filter(is_ungrouped).map(|member| member.peer.id).collect()
}

/// Returns those of `node_ids` that are a replica of no partition.
fn select_empty_nodes(state: &CatalogState, mut node_ids: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    for node_id in state.placement.partitions.iter().flat_map(|partition| &partition.replicas) {
        node_ids.remove(node_id);
    }
    node_ids
}
