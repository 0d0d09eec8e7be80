//! The state of the cluster as one node sees it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, Lifecycle, Member, Progress, REPLICA_COUNT};
use userseq_model::{Result, Timestamp, get_lag_seconds};
use userseq_runtime::{NodeId, Request};

use crate::context::Context;
use crate::multicast::{Multicast, call_nodes};

/// Past this lag the catalog may lack the quorum to declare a node down, so a node that does not answer counts as down.
const MAX_TRUSTED_LAG_SECONDS: f64 = 5.0;

/// The state of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterStatus {
    /// The members that have not been removed or replaced, in the order in which they joined.
    pub nodes: Vec<NodeStatus>,
    /// The number of partitions.
    pub partition_count: u64,
    /// The number of partitions with fewer live, current replicas than the cluster can hold. At least 1 while the
    /// catalog's voters would not survive the loss of one replica of every partition.
    pub under_replicated_partitions: u64,
    /// The number of partitions with no live, current replica.
    pub unavailable_partitions: u64,
    /// The newest snapshot that queries can read.
    pub snapshot: u64,
    /// The watermark of that snapshot.
    pub watermark: Timestamp,
}

/// One member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeStatus {
    /// The id of its data directory.
    pub id: NodeId,
    /// Its advertised `HOST:PORT`.
    pub address: String,
    /// Its failure zone.
    pub zone: String,
    /// `up`, `down` or `draining`.
    pub state: &'static str,
    /// Whether it votes in the catalog.
    pub is_voter: bool,
    /// Whether it leads the catalog.
    pub is_leader: bool,
    /// The number of partitions of which it is a replica.
    pub partition_count: u64,
    /// The number of events that it stores; 0 if it did not answer.
    pub event_count: u64,
    /// Their size; 0 if it did not answer.
    pub disk_bytes: u64,
}

/// Returns the recipient's latest report to the catalog.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadProgress;

impl Request for ReadProgress {
    const SERVICE: &'static str = "replica.read_progress";
    type Response = Result<Progress>;
}

impl Multicast for ReadProgress {
    const RELAY_SERVICE: &'static str = "replica.read_progress.relay";
    type Output = Progress;

    fn get_timeout(context: &Context, _: NodeId) -> Duration {
        context.settings().fallback_delay
    }
}

/// Combines the catalog's state with what the nodes that are up say about their replicas.
pub(crate) async fn collect_status(context: &Context) -> ClusterStatus {
    let state = context.catalog.get_state();
    let node_ids = state.members.values().filter(|member| member.is_up()).map(|member| member.peer.id).collect();
    let outcomes = call_nodes(context, node_ids, ReadProgress).await;
    let reports: Reports = outcomes.into_iter().filter_map(|(node_id, report)| Some((node_id, report.ok()?))).collect();
    let state = context.catalog.get_state();
    let mut members: Vec<&Member> = state.members.values().filter(|member| member.is_present()).collect();
    members.sort_by_key(|member| member.join_order);
    let active_count = members.iter().filter(|member| member.lifecycle == Lifecycle::Active).count();
    let lag_seconds = get_lag_seconds(state.published.watermark, context.environment().get_wall_time());
    let is_catalog_current = lag_seconds <= MAX_TRUSTED_LAG_SECONDS;
    // A node that did not answer may be rebuilding, but while the catalog has it up, its partitions are available.
    let (confirmed_counts, possible_counts) =
        (count_current_replicas(&state, &reports, false), count_current_replicas(&state, &reports, is_catalog_current));
    let count_partitions_below =
        |counts: &[usize], limit: usize| counts.iter().filter(|count| **count < limit).count() as u64;
    let mut partition_counts: BTreeMap<NodeId, u64> = BTreeMap::new();
    for node_id in state.placement.partitions.iter().flat_map(|partition| &partition.replicas) {
        *partition_counts.entry(*node_id).or_default() += 1;
    }
    let describe_member = |member: &&Member| {
        let node = describe_node(&state, member, &reports, &partition_counts);
        if is_catalog_current || reports.contains_key(&node.id) { node } else { NodeStatus { state: "down", ..node } }
    };
    let under_replicated_count = count_partitions_below(&confirmed_counts, active_count.min(REPLICA_COUNT));
    let is_catalog_under_replicated = active_count >= REPLICA_COUNT && !state.are_voters_anchored();
    ClusterStatus {
        nodes: members.iter().map(describe_member).collect(),
        partition_count: state.placement.partitions.len() as u64,
        under_replicated_partitions: under_replicated_count.max(is_catalog_under_replicated.into()),
        unavailable_partitions: count_partitions_below(&possible_counts, 1),
        snapshot: state.published.sequence.0,
        watermark: state.published.watermark,
    }
}

type Reports = BTreeMap<NodeId, Progress>;

/// Returns, per partition, the replicas that are up and do not report that they are starting or being rebuilt.
fn count_current_replicas(state: &CatalogState, reports: &Reports, counts_silent_nodes: bool) -> Vec<usize> {
    let counts = state.placement.partitions.iter().map(|partition| {
        let is_current = |node_id: &&NodeId| {
            let is_intact = |report: &Progress| {
                let range = report.find_range(partition.range);
                range.is_some_and(|range| !range.is_recovering && range.applied_sequence >= state.log_floor)
            };
            state.is_up(**node_id) && reports.get(node_id).map_or(counts_silent_nodes, is_intact)
        };
        partition.replicas.iter().filter(is_current).count()
    });
    counts.collect()
}

fn describe_node(
    state: &CatalogState,
    member: &Member,
    reports: &Reports,
    partition_counts: &BTreeMap<NodeId, u64>,
) -> NodeStatus {
    let id = member.peer.id;
    let ranges = reports.get(&id).map_or(&[][..], |report| &report.ranges);
    NodeStatus {
        id,
        address: member.peer.address.clone(),
        zone: member.zone.clone(),
        state: member.get_state_name(),
        is_voter: state.voters.contains(id),
        is_leader: state.leader == Some(id),
        partition_count: partition_counts.get(&id).copied().unwrap_or(0),
        event_count: ranges.iter().map(|range| range.event_count).sum(),
        disk_bytes: ranges.iter().map(|range| range.byte_count).sum(),
    }
}
