//! The health of this node, and the state and membership of the cluster.

use axum::extract::State;
use axum::{Extension, Json};
use userseq_api::{
    ClusterStatus, DataAbandonment, Empty, InitRequest, InitResponse, Loss, NodeRemoval, NodeStatus, Partition,
    PartitionList, SnapshotStatus,
};
use userseq_catalog::{CatalogState, LostCommits};
use userseq_model::{Error, ErrorCode, HashRange, format_timestamp, get_lag_seconds};

use super::access::Caller;
use super::error::ApiResult;
use super::extract::JsonBody;
use super::{Api, ApiState};
use crate::security::Role;

/// Succeeds while the process runs.
#[utoipa::path(get, path = "/v1/health", security(()), responses((status = OK, body = Empty)))]
pub(super) async fn check_health() -> Json<Empty> {
    Json(Empty {})
}

/// Succeeds if this node can answer queries.
#[utoipa::path(get, path = "/v1/ready", security(()), responses((status = OK, body = Empty)))]
pub(super) async fn check_readiness(State(api): ApiState) -> ApiResult<Json<Empty>> {
    api.node.check_ready()?;
    Ok(Json(Empty {}))
}

/// Returns the nodes, replication and lag of the cluster.
///
/// While the watermark lags by more than 5 s, as it does without a quorum, a node that does not answer counts as down.
#[utoipa::path(get, path = "/v1/cluster", responses((status = OK, body = ClusterStatus)))]
pub(super) async fn get_cluster(State(api): ApiState, Extension(principal): Caller) -> ApiResult<Json<ClusterStatus>> {
    principal.authorize_cluster(Role::Read)?;
    let status = api.node.get_status().await?;
    let nodes = status.nodes.into_iter().map(|node| NodeStatus {
        id: node.id.to_string(),
        url: format_url(&api, &node.address),
        zone: node.zone,
        state: node.state.to_owned(),
        is_unresponsive: node.is_unresponsive,
        voter: node.is_voter,
        leader: node.is_leader,
        partition_count: node.partition_count,
        event_count: node.event_count,
        disk_bytes: node.disk_bytes,
    });
    Ok(Json(ClusterStatus {
        cluster_id: api.node.catalog().cluster_id().map(|id| id.to_string()).unwrap_or_default(),
        nodes: nodes.collect(),
        under_replicated_partitions: status.under_replicated_partitions,
        unavailable_partitions: status.unavailable_partitions,
        partition_count: status.partition_count,
        snapshot: status.snapshot,
        watermark: format_timestamp(status.watermark),
        lag_seconds: get_lag_seconds(status.watermark, api.environment.get_wall_time()),
        losses: list_losses(&api.node.catalog().get_state(), |name| {
            principal.authorize_dataset(Role::Read, name).is_ok()
        }),
    }))
}

fn list_losses(state: &CatalogState, is_readable: impl Fn(&str) -> bool) -> Vec<Loss> {
    let datasets = state.datasets.values().filter(|dataset| is_readable(&dataset.name));
    let losses = datasets.flat_map(|dataset| {
        state.iter_effective_losses(dataset.id).filter(|loss| !loss.is_inherited()).map(|loss| Loss {
            dataset: dataset.name.clone(),
            sequence: loss.sequence.0,
            range: loss.range.to_string(),
            user_share: loss.range.width() as f64 / HashRange::FULL.width() as f64,
            commits: match &loss.commits {
                LostCommits::Only(sequences) => Some(sequences.iter().map(|sequence| sequence.0).collect()),
                LostCommits::All | LostCommits::Interval(_) => None,
            },
            interval: match loss.commits {
                LostCommits::Interval(interval) => Some([interval.after.0, interval.through.0]),
                LostCommits::All | LostCommits::Only(_) => None,
            },
        })
    });
    losses.collect()
}

/// Returns the newest snapshot, without contacting another node. Every token may ask, since every query answer has it.
#[utoipa::path(get, path = "/v1/cluster/snapshot", responses((status = OK, body = SnapshotStatus)))]
pub(super) async fn get_snapshot(State(api): ApiState, _: Caller) -> ApiResult<Json<SnapshotStatus>> {
    api.node.catalog().check_ready()?;
    let published = api.node.record_returned_snapshot();
    Ok(Json(SnapshotStatus {
        snapshot: published.sequence.0,
        watermark: format_timestamp(published.watermark),
        lag_seconds: get_lag_seconds(published.watermark, api.environment.get_wall_time()),
        now: format_timestamp(api.node.read_corrected_time().await),
    }))
}

/// Returns the partitions and their replicas.
#[utoipa::path(get, path = "/v1/cluster/partitions", responses((status = OK, body = PartitionList)))]
pub(super) async fn list_partitions(
    State(api): ApiState,
    Extension(principal): Caller,
) -> ApiResult<Json<PartitionList>> {
    principal.authorize_cluster(Role::Read)?;
    api.node.catalog().check_ready()?;
    let state = api.node.catalog().get_state();
    let find_url = |node_id| state.get_peer(node_id).map(|peer| format_url(&api, &peer.address));
    let partitions = state.placement.partitions.iter().map(|partition| Partition {
        range: partition.range.to_string(),
        replicas: partition.replicas.iter().copied().filter_map(find_url).collect(),
        incoming: partition.incoming.iter().filter_map(|incoming| find_url(incoming.target)).collect(),
    });
    Ok(Json(PartitionList { partitions: partitions.collect() }))
}

/// Founds the cluster, unless it exists.
#[utoipa::path(
    post,
    path = "/v1/cluster/init",
    request_body = InitRequest,
    responses((status = OK, body = InitResponse))
)]
pub(super) async fn init_cluster(
    State(api): ApiState,
    Extension(principal): Caller,
    JsonBody(InitRequest { node_count }): JsonBody<InitRequest>,
) -> ApiResult<Json<InitResponse>> {
    principal.authorize_cluster(Role::Admin)?;
    if node_count == 0 {
        return Err(Error::invalid_request("node_count is 0, expected at least 1").into());
    }
    let created = api.node.catalog().init(node_count).await?;
    Ok(Json(InitResponse { created }))
}

/// Drains a node and returns once it is removed.
#[utoipa::path(
    post,
    path = "/v1/cluster/remove-node",
    request_body = NodeRemoval,
    responses((status = OK, body = Empty))
)]
pub(super) async fn remove_node(
    State(api): ApiState,
    Extension(principal): Caller,
    JsonBody(NodeRemoval { node }): JsonBody<NodeRemoval>,
) -> ApiResult<Json<Empty>> {
    principal.authorize_cluster(Role::Admin)?;
    api.node.remove_node(&parse_node_name(&node)).await?;
    Ok(Json(Empty {}))
}

/// Removes nodes that are lost for good, and records as lost the events that no other node has.
#[utoipa::path(
    post,
    path = "/v1/cluster/abandon-data",
    request_body = DataAbandonment,
    responses((status = OK, body = Empty))
)]
pub(super) async fn abandon_data(
    State(api): ApiState,
    Extension(principal): Caller,
    JsonBody(DataAbandonment { lost_nodes }): JsonBody<DataAbandonment>,
) -> ApiResult<Json<Empty>> {
    principal.authorize_cluster(Role::Admin)?;
    let (node, names) = (api.node.clone(), Vec::from_iter(lost_nodes.iter().map(|text| parse_node_name(text))));
    // A task continues between the two catalog commands even if the client disconnects.
    let outcome = api.environment.spawn(async move { node.abandon_data(&names).await }).await;
    outcome.map_err(|_| Error::new(ErrorCode::NoQuorum, "the node is shutting down"))??;
    Ok(Json(Empty {}))
}

/// Reduces a URL to its address, and leaves an id or an address as it is.
fn parse_node_name(text: &str) -> String {
    text.split_once("://").map_or(text, |(_, address)| address).trim_end_matches('/').to_owned()
}

/// Restores a lost quorum. Commits that only the unreachable voters know of are lost.
#[utoipa::path(post, path = "/v1/cluster/override-quorum", responses((status = OK, body = Empty)))]
pub(super) async fn override_quorum(State(api): ApiState, Extension(principal): Caller) -> ApiResult<Json<Empty>> {
    principal.authorize_cluster(Role::Admin)?;
    api.node.catalog().override_quorum().await?;
    Ok(Json(Empty {}))
}

/// Either every node of a cluster has the secret or none has, so they all use this node's scheme.
fn format_url(api: &Api, address: &str) -> String {
    format!("{}://{address}", if api.authenticator.requires_token() { "https" } else { "http" })
}
