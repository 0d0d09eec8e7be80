//! Erases users, expires events and drops datasets.

use axum::extract::State;
use axum::{Extension, Json};
use userseq_api::{
    Dataset, DeletionCommit, DeletionList, DeletionRequest, DeletionSummary, LastErasure, PendingNode, PurgeStatus,
    TimeToLive,
};
use userseq_catalog::DeletionKind;
use userseq_cluster::UnpurgedNode;
use userseq_model::{Sequence, format_bounds, format_timestamp};

use super::ApiState;
use super::access::{Caller, DatasetAccess};
use super::error::ApiResult;
use super::extract::{IdempotencyKey, JsonBody, Path, RequestKey};
use crate::security::Role;

/// Deletes the events of listed users, or those that a time range and a matcher select, in one commit.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/deletions",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = DeletionRequest,
    responses((status = OK, body = DeletionCommit))
)]
pub(super) async fn delete_events(
    State(api): ApiState,
    access: DatasetAccess,
    RequestKey(key): RequestKey,
    JsonBody(request): JsonBody<DeletionRequest>,
) -> ApiResult<Json<DeletionCommit>> {
    Ok(Json(api.writes.delete_events(&access.principal, &access.name, request, key).await?))
}

/// Returns the deletions of the last day, expiries included.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/deletions", responses((status = OK, body = DeletionList)))]
pub(super) async fn list_deletions(State(api): ApiState, access: DatasetAccess) -> ApiResult<Json<DeletionList>> {
    let dataset_id = api.node.refresh_dataset(access.authorize(Role::Read)?).await?.id;
    let state = api.node.catalog().get_state();
    let deletions = state.deletions.iter().filter(|(_, deletion)| deletion.dataset_id == dataset_id);
    let summaries = deletions.map(|(&sequence, deletion)| {
        let (user_count, [from, before]) = match deletion.kind {
            DeletionKind::Erasure(user_count) => (Some(user_count), [None, None]),
            DeletionKind::Expiry(cutoff) => (None, [None, Some(format_timestamp(cutoff))]),
            DeletionKind::Selection(from, to) | DeletionKind::Replacement(from, to) => {
                (None, format_bounds(&(from..to)))
            }
            DeletionKind::Drop => (None, [None, None]),
        };
        DeletionSummary { sequence: sequence.0, user_count, before, from }
    });
    Ok(Json(DeletionList { deletions: summaries.collect() }))
}

/// Returns the last erasure of users from any dataset that has had this name, even a dropped one.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/last-erasure", responses((status = OK, body = LastErasure)))]
pub(super) async fn get_last_erasure(State(api): ApiState, access: DatasetAccess) -> ApiResult<Json<LastErasure>> {
    let (name, catalog) = (access.authorize(Role::Read)?, api.node.catalog());
    catalog.check_ready()?;
    let state = catalog.read_linearizable().await?;
    let cluster_id = catalog.cluster_id().map(|id| id.to_string()).unwrap_or_default();
    let cluster_id = format!("{cluster_id}-{:x}", state.get_override_id());
    Ok(Json(LastErasure { cluster_id, sequence: state.find_last_erasure(name).map(|sequence| sequence.0) }))
}

/// Removes a dataset with all its events, in one commit.
#[utoipa::path(
    delete,
    path = "/v1/datasets/{dataset}",
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = OK, body = DeletionCommit))
)]
pub(super) async fn drop_dataset(
    State(api): ApiState,
    access: DatasetAccess,
    IdempotencyKey(key): IdempotencyKey,
) -> ApiResult<Json<DeletionCommit>> {
    Ok(Json(api.writes.drop_dataset(&access.principal, &access.name, key.as_deref()).await?))
}

/// Sets or removes the age at which events are deleted. Events that are already older are deleted at once.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/time-to-live",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = TimeToLive,
    responses((status = OK, body = Dataset))
)]
pub(super) async fn set_time_to_live(
    State(api): ApiState,
    access: DatasetAccess,
    RequestKey(key): RequestKey,
    JsonBody(request): JsonBody<TimeToLive>,
) -> ApiResult<Json<Dataset>> {
    Ok(Json(api.writes.set_time_to_live(&access.principal, &access.name, request, key).await?))
}

/// Asks every member whether the bytes of the events that were deleted up to `sequence` have left its disk.
#[utoipa::path(get, path = "/v1/cluster/purges/{sequence}", responses((status = OK, body = PurgeStatus)))]
pub(super) async fn get_purge_status(
    State(api): ApiState,
    Extension(principal): Caller,
    Path(sequence): Path<u64>,
) -> ApiResult<Json<PurgeStatus>> {
    principal.authorize_cluster(Role::Admin)?;
    let nodes = api.node.list_unpurged_nodes(Sequence(sequence)).await?.into_iter();
    let pending_nodes = Vec::from_iter(nodes.map(|UnpurgedNode { address, reason }| PendingNode { address, reason }));
    Ok(Json(PurgeStatus { is_complete: pending_nodes.is_empty(), pending_nodes }))
}
