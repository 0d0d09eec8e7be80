//! The offsets that consumers of streams commit with their batches.

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use serde::Deserialize;
use userseq_client::sources::{OFFSETS_HEADER, Offsets};
use userseq_model::{Error, OffsetUpdate, Result};

use super::ApiState;
use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::Path;
use crate::security::Role;

#[derive(Deserialize)]
pub(super) struct SourcePath {
    source: String,
}

/// Returns the committed offsets of one source, including those of every acknowledged batch.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/offsets/{source}", responses((status = OK, body = Offsets)))]
pub(super) async fn get_offsets(
    State(api): ApiState,
    access: DatasetAccess,
    Path(SourcePath { source }): Path<SourcePath>,
) -> ApiResult<Json<Offsets>> {
    let name = access.authorize(Role::Read)?;
    let state = api.node.catalog().read_linearizable().await.map_err(Error::from)?;
    Ok(Json(Offsets { offsets: state.get_offsets(state.get_dataset(name)?.id, &source).into_iter().collect() }))
}

pub(super) fn parse_offsets_header(headers: &HeaderMap) -> Result<Option<OffsetUpdate>> {
    let update = headers.get(OFFSETS_HEADER).map(|value| serde_json::from_slice(value.as_bytes())).transpose();
    update.map_err(|error| Error::invalid_request(format!("invalid header {OFFSETS_HEADER}: {error}")))
}
