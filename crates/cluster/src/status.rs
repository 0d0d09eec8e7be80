//! The state of the cluster as one node sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_catalog::{CatalogState, Lifecycle, Member, Partition, Progress, REPLICA_COUNT, Sequence};
use userseq_model::{HashRange, Result, Timestamp, get_lag_seconds};
use userseq_runtime::{NodeId, Request};

use crate::Node;
use crate::context::Context;
use crate::multicast::{Multicast, call_nodes};

/// Past this lag the catalog may lack the quorum to declare a node down, so a node that does not answer counts as down.
const MAX_TRUSTED_LAG_SECONDS: f64 = 5.0;
/// A snapshot is published once a majority has applied it, so the other replicas are polled again, up to this many
/// times within one epoch interval.
const REPEATED_POLL_COUNT: u32 = 5;

/// The state of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterStatus {
    /// The members that have not been removed or replaced, in the order in which they joined.
    pub nodes: Vec<NodeStatus>,
    /// The number of partitions.
    pub partition_count: u64,
    /// The number of partitions whose live replicas that have applied the published snapshot are fewer, or in fewer
    /// zones, than the cluster allows. At least 1 while the catalog's voters would not survive the loss of one replica
    /// of every partition, or of one of three or more zones.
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
    /// Its advertised `HOST:PORT`. If it is down, another member may have taken that.
    pub address: String,
    /// Its failure zone.
    pub zone: String,
    /// `up`, `down` or `draining`.
    pub state: &'static str,
    /// Whether it sent no report, so that its counts are 0.
    pub is_unresponsive: bool,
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
    let sequence = state.published.sequence;
    let reports = collect_reports(context, node_ids, sequence).await;
    let state = context.catalog.get_state();
    let draining_members = state.members.values().filter(|member| member.lifecycle == Lifecycle::Draining);
    let mut members: Vec<&Member> = state.iter_active_members().chain(draining_members).collect();
    members.sort_by_key(|member| member.join_order);
    let lag_seconds = get_lag_seconds(state.published.watermark, context.environment().get_wall_time());
    let is_catalog_current = lag_seconds <= MAX_TRUSTED_LAG_SECONDS;
    // A node that did not answer may be rebuilding, but while the catalog has it up, its partitions are available.
    let [confirmed_replicas, possible_replicas] = [false, is_catalog_current]
        .map(|counts_silent_nodes| list_current_replicas(&state, &reports, sequence, counts_silent_nodes));
    let mut partition_counts: BTreeMap<NodeId, u64> = BTreeMap::new();
    for node_id in state.placement.partitions.iter().flat_map(|partition| &partition.replicas) {
        *partition_counts.entry(*node_id).or_default() += 1;
    }
    let describe_member = |member: &&Member| {
        let node = describe_node(&state, member, &reports, &partition_counts);
        if is_catalog_current || reports.contains_key(&node.id) { node } else { NodeStatus { state: "down", ..node } }
    };
    ClusterStatus {
        nodes: members.iter().map(describe_member).collect(),
        partition_count: state.placement.partitions.len() as u64,
        under_replicated_partitions: count_under_replicated(&state, &reports, confirmed_replicas),
        unavailable_partitions: possible_replicas.iter().filter(|node_ids| node_ids.is_empty()).count() as u64,
        snapshot: state.published.sequence.0,
        watermark: state.published.watermark,
    }
}

/// Returns the ranges of the `partitions` of which a replica confirms that it has applied the published snapshot, and
/// that it could continue from the log after a crash.
pub(crate) async fn list_available_ranges(context: &Context, partitions: &[&Partition]) -> BTreeSet<HashRange> {
    let state = context.catalog.get_state();
    let node_ids = partitions.iter().flat_map(|partition| &partition.replicas).copied();
    let outcomes = call_nodes(context, node_ids.filter(|node_id| state.is_up(*node_id)).collect(), ReadProgress).await;
    let is_available = |partition: &&&Partition| {
        let reports = partition.replicas.iter().filter_map(|node_id| outcomes.get(node_id)?.as_ref().ok());
        reports.filter_map(|report| report.find_range(partition.range)).any(|range| {
            !range.is_recovering
                && range.applied_sequence >= state.published.sequence
                && range.durable_sequence >= state.log_floor
        })
    };
    partitions.iter().filter(is_available).map(|partition| partition.range).collect()
}

type Reports = BTreeMap<NodeId, Progress>;

impl Node {
    /// Returns [`ClusterStatus::under_replicated_partitions`] without contacting another node. Their replicas count as
    /// current while they are up, so the maximum over all nodes is 0 only if every replica is.
    pub async fn count_under_replicated_partitions(&self) -> u64 {
        let sequence = self.catalog().get_state().published.sequence;
        let reports = collect_reports(&self.context, [self.context.node_id()].into(), sequence).await;
        let state = self.catalog().get_state();
        count_under_replicated(&state, &reports, list_current_replicas(&state, &reports, sequence, true))
    }

    /// Returns [`ClusterStatus::unavailable_partitions`], but contacts only the other replicas of the partitions that this
    /// node is rebuilding. The rest count as current while they are up, so the maximum over all nodes is 0 only if every
    /// partition is available.
    pub async fn count_unavailable_partitions(&self) -> u64 {
        let (state, node_id) = (self.catalog().get_state(), self.context.node_id());
        let mut reports = poll_nodes(&self.context, [node_id].into()).await;
        let is_rebuilding = |partition: &&Partition| {
            let range = reports.get(&node_id).and_then(|report| report.find_range(partition.range));
            partition.replicas.contains(&node_id) && range.is_none_or(|range| range.is_recovering)
        };
        let replica_ids = state.placement.partitions.iter().filter(is_rebuilding).flat_map(|it| &it.replicas).copied();
        let peer_ids = replica_ids.filter(|id| *id != node_id && state.is_up(*id)).collect();
        reports.extend(poll_nodes(&self.context, peer_ids).await);
        // A replica that merely lags is about to answer.
        let replicas = list_current_replicas(&state, &reports, Sequence::ZERO, true);
        replicas.iter().filter(|node_ids| node_ids.is_empty()).count() as u64
    }
}

/// Returns [`ClusterStatus::under_replicated_partitions`] for the current `replicas` of each partition. One that lacks
/// staged rows answers queries, but is no copy of them.
fn count_under_replicated(state: &CatalogState, reports: &Reports, mut replicas: Vec<Vec<NodeId>>) -> u64 {
    for (partition, node_ids) in state.placement.partitions.iter().zip(&mut replicas) {
        let is_complete =
            |report: &Progress| !report.incomplete_ranges.iter().any(|range| range.covers(partition.range));
        node_ids.retain(|node_id| reports.get(node_id).is_none_or(is_complete));
    }
    let expected_count = state.iter_active_members().take(REPLICA_COUNT).count();
    let zones = BTreeSet::from_iter(state.iter_active_members().map(|member| &member.zone));
    let expected_zone_count = zones.len().min(REPLICA_COUNT);
    let is_under_replicated = |node_ids: &&Vec<NodeId>| {
        node_ids.len() < expected_count || count_nodes_by_zone(state, *node_ids).len() < expected_zone_count
    };
    let voter_ids = state.voters.list_node_ids();
    let has_critical_zone = count_nodes_by_zone(state, &voter_ids).values().any(|count| 2 * count >= voter_ids.len());
    let is_catalog_under_replicated = (expected_count == REPLICA_COUNT && !state.are_voters_anchored())
        || (expected_zone_count == REPLICA_COUNT && has_critical_zone);
    (replicas.iter().filter(is_under_replicated).count() as u64).max(is_catalog_under_replicated.into())
}

async fn poll_nodes(context: &Context, node_ids: BTreeSet<NodeId>) -> Reports {
    let outcomes = call_nodes(context, node_ids, ReadProgress).await;
    outcomes.into_iter().filter_map(|(node_id, report)| Some((node_id, report.ok()?))).collect()
}

/// Polls `node_ids`, and gives those that have not applied `sequence` one epoch interval to do so.
async fn collect_reports(context: &Context, node_ids: BTreeSet<NodeId>, sequence: Sequence) -> Reports {
    let is_lagging =
        |report: &Progress| report.ranges.iter().any(|range| !range.is_recovering && range.applied_sequence < sequence);
    let mut reports = poll_nodes(context, node_ids).await;
    for _ in 0..REPEATED_POLL_COUNT {
        let lagging_reports = reports.iter().filter(|(_, report)| is_lagging(report));
        let node_ids = BTreeSet::from_iter(lagging_reports.map(|(node_id, _)| *node_id));
        if node_ids.is_empty() {
            break;
        }
        tokio::time::sleep(context.config.catalog.epoch_interval / REPEATED_POLL_COUNT).await;
        reports.extend(poll_nodes(context, node_ids).await);
    }
    reports
}

fn count_nodes_by_zone<'a, 'b>(
    state: &'a CatalogState,
    node_ids: impl IntoIterator<Item = &'b NodeId>,
) -> BTreeMap<&'a str, usize> {
    let mut counts = BTreeMap::new();
    for member in node_ids.into_iter().filter_map(|node_id| state.members.get(node_id)) {
        *counts.entry(member.zone.as_str()).or_default() += 1;
    }
    counts
}

/// Returns, per partition, the replicas that are up, are not starting or being rebuilt, and have applied `sequence`.
fn list_current_replicas(
    state: &CatalogState,
    reports: &Reports,
    sequence: Sequence,
    counts_silent_nodes: bool,
) -> Vec<Vec<NodeId>> {
    let replicas = state.placement.partitions.iter().map(|partition| {
        let is_current = |node_id: &&NodeId| {
            let is_intact = |report: &Progress| {
                let range = report.find_range(partition.range);
                range.is_some_and(|range| !range.is_recovering && range.applied_sequence >= sequence)
            };
            state.is_up(**node_id) && reports.get(node_id).map_or(counts_silent_nodes, is_intact)
        };
        partition.replicas.iter().filter(is_current).copied().collect()
    });
    replicas.collect()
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
        is_unresponsive: !reports.contains_key(&id),
        is_voter: state.voters.contains(id),
        is_leader: state.leader == Some(id),
        partition_count: partition_counts.get(&id).copied().unwrap_or(0),
        event_count: ranges.iter().map(|range| range.event_count).sum(),
        disk_bytes: ranges.iter().map(|range| range.byte_count).sum(),
    }
}
