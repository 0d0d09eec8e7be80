//! The offsets that consumers of streams commit with their batches.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use userseq_api::{Offsets, SourceList};
use userseq_model::Sequence;
use utoipa::IntoParams;

use super::ApiState;
use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::{Path, QueryString};
use crate::security::Role;

#[derive(Deserialize)]
pub(super) struct SourcePath {
    source: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct OffsetParameters {
    /// Selects the offsets that the commits of this snapshot stored. By default every acknowledged batch counts.
    snapshot: Option<u64>,
}

/// Returns the committed offsets of every source.
#[utoipa::path(
    get,
    path = "/v1/datasets/{dataset}/offsets",
    params(OffsetParameters),
    responses((status = OK, body = SourceList))
)]
pub(super) async fn list_offsets(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(OffsetParameters { snapshot }): QueryString<OffsetParameters>,
) -> ApiResult<Json<SourceList>> {
    let name = access.authorize(Role::Read)?;
    let state = api.node.catalog().read_linearizable().await?;
    let (dataset, snapshot) = (state.get_dataset(name)?, snapshot.map(Sequence));
    snapshot.map(|snapshot| dataset.check_snapshot(snapshot)).transpose()?;
    let sources = state.list_offsets(dataset.id, snapshot)?.into_iter();
    Ok(Json(SourceList { sources: sources.map(|(name, offsets)| (name, offsets.into_iter().collect())).collect() }))
}

/// Returns the committed offsets of one source, including those of every acknowledged batch.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/offsets/{source}", responses((status = OK, body = Offsets)))]
pub(super) async fn get_offsets(
    State(api): ApiState,
    access: DatasetAccess,
    Path(SourcePath { source }): Path<SourcePath>,
) -> ApiResult<Json<Offsets>> {
    let name = access.authorize(Role::Read)?;
    let state = api.node.catalog().read_linearizable().await?;
    Ok(Json(Offsets { offsets: state.get_offsets(state.get_dataset(name)?.id, &source).into_iter().collect() }))
}
