//! Erases users, expires events and drops datasets. The audit log records who asked, but never a user id.

use std::time::Duration;

use axum::extract::State;
use axum::{Extension, Json};
use userseq_api::{
    Dataset, DeletionCommit, DeletionList, DeletionRequest, DeletionSummary, PendingNode, PurgeStatus, TimeToLive,
};
use userseq_catalog::DeletionKind;
use userseq_cluster::UnpurgedNode;
use userseq_model::{MICROS_PER_SECOND, Sequence, format_bounds, format_timestamp, parse_duration};

use super::ApiState;
use super::access::{Caller, DatasetAccess};
use super::audit::AUDIT_TARGET;
use super::datasets::describe_dataset;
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
    IdempotencyKey(key): IdempotencyKey,
    request_key: RequestKey,
    JsonBody(request): JsonBody<DeletionRequest>,
) -> ApiResult<Json<DeletionCommit>> {
    let (dataset, caller) = (access.authorize(Role::Admin)?, access.claims.name.as_str());
    let filter = request.into_filter(&api.node.resolve_request_target(dataset, request_key.bind(&())).await?.schema)?;
    let description = format!("{filter:?}");
    let sequence = api.node.delete_events(dataset, filter, key.as_deref()).await?;
    tracing::info!(target: AUDIT_TARGET, caller, dataset, sequence = sequence.0, "deleted {description}");
    Ok(Json(DeletionCommit { sequence: sequence.0 }))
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
    let (dataset, caller) = (access.authorize(Role::Admin)?, access.claims.name.as_str());
    let sequence = api.node.drop_dataset(dataset, key.as_deref()).await?;
    tracing::info!(target: AUDIT_TARGET, caller, dataset, sequence = sequence.0, "dropped the dataset");
    Ok(Json(DeletionCommit { sequence: sequence.0 }))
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
    key: RequestKey,
    JsonBody(TimeToLive { time_to_live }): JsonBody<TimeToLive>,
) -> ApiResult<Json<Dataset>> {
    let (dataset, caller) = (access.authorize(Role::Admin)?, access.claims.name.as_str());
    let micros = time_to_live.as_deref().map(parse_duration).transpose();
    let micros = micros.map_err(|error| error.with_context("time_to_live"))?;
    let seconds = micros.map(|micros| micros.unsigned_abs().div_ceil(MICROS_PER_SECOND.unsigned_abs()));
    let updated_dataset =
        api.node.set_time_to_live(dataset, seconds.map(Duration::from_secs), key.bind(&seconds)).await?;
    tracing::info!(target: AUDIT_TARGET, caller, dataset, ?time_to_live, "set the time to live");
    Ok(Json(describe_dataset(&api, &updated_dataset)))
}

/// Asks every member whether the bytes of the events that were deleted up to `sequence` have left its disk.
#[utoipa::path(get, path = "/v1/cluster/purges/{sequence}", responses((status = OK, body = PurgeStatus)))]
pub(super) async fn get_purge_status(
    State(api): ApiState,
    Extension(claims): Caller,
    Path(sequence): Path<u64>,
) -> ApiResult<Json<PurgeStatus>> {
    claims.authorize_cluster(Role::Admin)?;
    let nodes = api.node.list_unpurged_nodes(Sequence(sequence)).await?.into_iter();
    let pending_nodes = Vec::from_iter(nodes.map(|UnpurgedNode { address, reason }| PendingNode { address, reason }));
    Ok(Json(PurgeStatus { is_complete: pending_nodes.is_empty(), pending_nodes }))
}
