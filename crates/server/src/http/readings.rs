//! Keeps the parts of a bulk load from reading one value in two ways.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use userseq_api::Empty;
use userseq_catalog::{LoadId, RecordLoadReadings};
use userseq_model::Error;

use super::ApiState;
use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::{JsonBody, Path};
use super::loads::authorize_load;

#[derive(Deserialize)]
pub(super) struct ReadingsPath {
    load_id: u64,
}

/// Records how a part reads ambiguous values, unless another part of the load differs.
/// It serves the command line, and is no stable interface.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/loads/{load_id}/readings",
    request_body = BTreeMap<String, String>,
    responses((status = OK, body = Empty))
)]
pub(super) async fn record_readings(
    State(api): ApiState,
    access: DatasetAccess,
    Path(ReadingsPath { load_id }): Path<ReadingsPath>,
    JsonBody(readings): JsonBody<BTreeMap<String, String>>,
) -> ApiResult<Json<Empty>> {
    authorize_load(&api, &access, load_id).await?;
    api.node.catalog().propose(RecordLoadReadings { load_id: LoadId(load_id), readings }).await.map_err(Error::from)?;
    Ok(Json(Empty {}))
}
