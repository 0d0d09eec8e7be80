//! Shows and changes how the input of a dataset is parsed.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::{Map, Value};
use userseq_api::Empty;
use userseq_catalog::{LoadId, PartAttempt};
use userseq_model::ParseSettings;
use utoipa::IntoParams;

use super::ApiState;
use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::{JsonBody, Path, QueryString, RequestKey};

/// Returns the parse settings and column aliases of a dataset.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/parsing", responses((status = OK, body = ParseSettings)))]
pub(super) async fn get_parse_settings(State(api): ApiState, access: DatasetAccess) -> ApiResult<Json<ParseSettings>> {
    Ok(Json(api.queries.get_dataset(&access.principal, &access.name, false).await?.parsing))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PatchParameters {
    /// Changes a setting although live rows without an id would then count twice if they were sent again.
    #[serde(default)]
    allow_reread: bool,
}

/// Changes the settings and aliases that the body names, and removes those that are null in it. Stored events do not change.
#[utoipa::path(
    patch,
    path = "/v1/datasets/{dataset}/parsing",
    params(PatchParameters, ("Idempotency-Key" = Option<String>, Header)),
    request_body = ParseSettings,
    responses((status = OK, body = ParseSettings))
)]
pub(super) async fn patch_parse_settings(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(PatchParameters { allow_reread }): QueryString<PatchParameters>,
    RequestKey(key): RequestKey,
    JsonBody(patch): JsonBody<Map<String, Value>>,
) -> ApiResult<Json<ParseSettings>> {
    Ok(Json(api.writes.patch_parse_settings(&access.principal, &access.name, &patch.into(), allow_reread, key).await?))
}

#[derive(Deserialize)]
pub(super) struct AttemptPath {
    load_id: u64,
    part: u32,
    attempt: u64,
}

/// Records the settings under which a client has parsed rows of a part.
/// It serves the command line, and is no stable interface.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/loads/{load_id}/parts/{part}/attempts/{attempt}/parsing",
    request_body = ParseSettings,
    responses((status = OK, body = Empty))
)]
pub(super) async fn record_part_settings(
    State(api): ApiState,
    access: DatasetAccess,
    Path(AttemptPath { load_id, part, attempt }): Path<AttemptPath>,
    JsonBody(settings): JsonBody<ParseSettings>,
) -> ApiResult<Json<Empty>> {
    let part = PartAttempt { load_id: LoadId(load_id), part_number: part, attempt };
    api.writes.record_part_settings(&access.principal, &access.name, part, settings).await?;
    Ok(Json(Empty {}))
}
