//! Creates, describes and compacts datasets.

use axum::extract::State;
use axum::{Extension, Json};
use serde::Deserialize;
use userseq_api::{Dataset, DatasetDefinition, DatasetList, Empty, RenameRequest};
use userseq_model::DatasetStatus;
use utoipa::IntoParams;

use super::ApiState;
use super::access::{Caller, DatasetAccess};
use super::error::ApiResult;
use super::events::EventParameters;
use super::extract::{JsonBody, QueryString, RequestKey};
use crate::security::Role;

/// Returns the datasets that the caller may read.
#[utoipa::path(get, path = "/v1/datasets", responses((status = OK, body = DatasetList)))]
pub(super) async fn list_datasets(State(api): ApiState, Extension(principal): Caller) -> ApiResult<Json<DatasetList>> {
    Ok(Json(DatasetList { datasets: api.queries.list_datasets(&principal).await? }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct QuorumParameter {
    /// Fails with `no_quorum` instead of giving a reply that may lack acknowledged changes.
    #[serde(default)]
    pub require_quorum: bool,
}

/// Returns a dataset.
#[utoipa::path(get, path = "/v1/datasets/{dataset}", params(QuorumParameter), responses((status = OK, body = Dataset)))]
pub(super) async fn get_dataset(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(QuorumParameter { require_quorum }): QueryString<QuorumParameter>,
) -> ApiResult<Json<Dataset>> {
    Ok(Json(api.queries.get_dataset(&access.principal, &access.name, require_quorum).await?))
}

/// Creates a dataset or adds properties to it.
///
/// A wider type widens a property, and a narrower one changes nothing. Any other change of a type is an `invalid_request`.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}",
    params(EventParameters, ("Idempotency-Key" = Option<String>, Header)),
    request_body = DatasetDefinition,
    responses((status = OK, body = Dataset))
)]
pub(super) async fn put_dataset(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(EventParameters { add_columns }): QueryString<EventParameters>,
    RequestKey(key): RequestKey,
    JsonBody(definition): JsonBody<DatasetDefinition>,
) -> ApiResult<Json<Dataset>> {
    Ok(Json(api.writes.put_dataset(&access.principal, &access.name, definition, add_columns, key).await?))
}

/// Renames a property. Writes, native queries and tokens may still use its earlier names, and SQL may not.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/renames",
    params(("Idempotency-Key" = Option<String>, Header)),
    request_body = RenameRequest,
    responses((status = OK, body = Dataset))
)]
pub(super) async fn rename_property(
    State(api): ApiState,
    access: DatasetAccess,
    RequestKey(key): RequestKey,
    JsonBody(request): JsonBody<RenameRequest>,
) -> ApiResult<Json<Dataset>> {
    Ok(Json(api.writes.rename_property(&access.principal, &access.name, request, key).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct StatusParameter {
    /// Checks the ids of all events instead of a sample of users.
    #[serde(default)]
    all_events: bool,
}

/// Counts the live corrections that were dropped, and the ids that have several timestamps.
#[utoipa::path(
    get,
    path = "/v1/datasets/{dataset}/status",
    params(StatusParameter),
    responses((status = OK, body = DatasetStatus))
)]
pub(super) async fn get_dataset_status(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(StatusParameter { all_events }): QueryString<StatusParameter>,
) -> ApiResult<Json<DatasetStatus>> {
    Ok(Json(api.queries.get_dataset_status(&access.principal, &access.name, all_events).await?))
}

/// Folds the delta into the base on every live replica.
#[utoipa::path(post, path = "/v1/datasets/{dataset}/compact", responses((status = OK, body = Empty)))]
pub(super) async fn compact_dataset(State(api): ApiState, access: DatasetAccess) -> ApiResult<Json<Empty>> {
    api.node.compact(access.authorize(Role::Admin)?).await?;
    Ok(Json(Empty {}))
}
