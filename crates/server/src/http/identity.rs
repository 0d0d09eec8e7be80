//! Declares how a dataset identifies its rows, and exchanges write histories with loaders and backups.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use userseq_api::{Dataset, Empty, IdentityChange};
use userseq_catalog::{LoadId, PartAttempt};
use userseq_model::WriteHistory;

use super::ApiState;
use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::{JsonBody, Path, RequestKey};

/// Declares a key, or `append`. A key is first checked against all stored events.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/identity",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = IdentityChange,
    responses((status = OK, body = Dataset))
)]
pub(super) async fn declare_identity(
    State(api): ApiState,
    access: DatasetAccess,
    RequestKey(key): RequestKey,
    JsonBody(change): JsonBody<IdentityChange>,
) -> ApiResult<Json<Dataset>> {
    Ok(Json(api.writes.declare_identity(&access.principal, &access.name, change, key).await?))
}

/// Returns what a dataset remembers of its writes. It serves backups, and is no stable interface.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/write-history", responses((status = OK, body = Object)))]
pub(super) async fn get_write_history(State(api): ApiState, access: DatasetAccess) -> ApiResult<Json<WriteHistory>> {
    Ok(Json(api.writes.get_write_history(&access.principal, &access.name).await?))
}

#[derive(Deserialize)]
pub(super) struct AttemptPath {
    load_id: u64,
    part: u32,
    attempt: u64,
}

/// Describes the encoded slices of an attempt. It serves the command line, and is no stable interface.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/loads/{load_id}/parts/{part}/attempts/{attempt}/write-history",
    request_body(content = Object),
    responses((status = OK, body = Empty))
)]
pub(super) async fn record_part_history(
    State(api): ApiState,
    access: DatasetAccess,
    Path(AttemptPath { load_id, part, attempt }): Path<AttemptPath>,
    JsonBody(history): JsonBody<WriteHistory>,
) -> ApiResult<Json<Empty>> {
    let part = PartAttempt { load_id: LoadId(load_id), part_number: part, attempt };
    api.writes.record_part_history(&access.principal, &access.name, part, history).await?;
    Ok(Json(Empty {}))
}
