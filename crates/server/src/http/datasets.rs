//! Creates, describes and compacts datasets.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use serde::Deserialize;
use userseq_api::{Dataset, DatasetDefinition, DatasetList, Empty};
use userseq_catalog::{ExtendDataset, FreezePrecision, PutDataset, RoundIdentities};
use userseq_model::{Error, ErrorCode, IdentityPrecision, PrecisionMap, Property, Result, RoundedRanges};
use utoipa::IntoParams;

use super::access::{Caller, DatasetAccess};
use super::error::ApiResult;
use super::events::{self, EventParameters};
use super::extract::{JsonBody, QueryString, RequestKey};
use super::{Api, ApiState};
use crate::security::Role;

/// Returns the datasets that the caller may read.
#[utoipa::path(get, path = "/v1/datasets", responses((status = OK, body = DatasetList)))]
pub(super) async fn list_datasets(State(api): ApiState, Extension(claims): Caller) -> ApiResult<Json<DatasetList>> {
    let datasets = api.node.list_datasets().await?;
    let readable = datasets.iter().filter(|dataset| claims.authorize_dataset(Role::Read, &dataset.name).is_ok());
    let datasets = readable.map(|dataset| describe_dataset(&api, dataset)).collect();
    Ok(Json(DatasetList { datasets }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct QuorumParameter {
    /// Fails with `no_quorum` instead of returning a schema that may lack acknowledged changes.
    #[serde(default)]
    require_quorum: bool,
}

/// Returns a dataset.
#[utoipa::path(get, path = "/v1/datasets/{dataset}", params(QuorumParameter), responses((status = OK, body = Dataset)))]
pub(super) async fn get_dataset(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(QuorumParameter { require_quorum }): QueryString<QuorumParameter>,
) -> ApiResult<Json<Dataset>> {
    let name = access.authorize(Role::Read)?;
    let dataset = if require_quorum { api.node.refresh_dataset(name).await? } else { read_dataset(&api, name).await? };
    Ok(Json(describe_dataset(&api, &dataset)))
}

/// Returns a dataset after every acknowledged change or, without a quorum, as this node knows it.
pub(super) async fn read_dataset(api: &Api, name: &str) -> Result<Arc<userseq_catalog::Dataset>> {
    match api.node.refresh_dataset(name).await {
        Err(error) if error.code == ErrorCode::NoQuorum => api.node.get_dataset(name).await,
        outcome => outcome,
    }
}

/// Creates a dataset or adds properties to it.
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
    key: RequestKey,
    JsonBody(definition): JsonBody<DatasetDefinition>,
) -> ApiResult<Json<Dataset>> {
    let definition = convert_definition(access.authorize(Role::Write)?, definition);
    let key = key.bind(&definition);
    let dataset = match add_columns {
        true => events::add_columns(&api, definition, key).await?,
        false => {
            api.node.catalog().check_ready()?;
            let command = ExtendDataset { definition, is_provisional: false, known_names: None };
            api.node.extend_dataset_once(key, command).await.map_err(Error::from)?
        }
    };
    Ok(Json(describe_dataset(&api, &dataset)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct FreezeParameter {
    /// No later request changes the precision, even if the dataset has had no write.
    #[serde(default)]
    freeze: bool,
}

/// Gives a dataset its final precision, which compares decimals like a release before 0.4.0 in the ranges of the body.
/// It serves the command line, and is no stable interface.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/round-identities",
    params(FreezeParameter),
    request_body(content = Object),
    responses((status = OK, body = Dataset))
)]
pub(super) async fn round_identities(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(FreezeParameter { freeze }): QueryString<FreezeParameter>,
    JsonBody(requested_ranges): JsonBody<RoundedRanges>,
) -> ApiResult<Json<Dataset>> {
    let (dataset, mut ranges) =
        (api.node.refresh_dataset(access.authorize(Role::Write)?).await?, RoundedRanges::default());
    // This sorts the ranges and limits their number.
    ranges.merge(&requested_ranges);
    api.node.finalize_precision(dataset.id, ranges.clone()).await?;
    let command = RoundIdentities { dataset_id: dataset.id, ranges: ranges.into(), is_scanned: false };
    api.node.catalog().propose(command).await.map_err(Error::from)?;
    if freeze {
        api.node.catalog().propose(FreezePrecision { dataset_id: dataset.id }).await.map_err(Error::from)?;
    }
    Ok(Json(describe_dataset(&api, &dataset)))
}

/// Folds the delta into the base on every live replica.
#[utoipa::path(post, path = "/v1/datasets/{dataset}/compact", responses((status = OK, body = Empty)))]
pub(super) async fn compact_dataset(State(api): ApiState, access: DatasetAccess) -> ApiResult<Json<Empty>> {
    api.node.compact(access.authorize(Role::Admin)?).await?;
    Ok(Json(Empty {}))
}

pub(super) fn convert_definition(name: &str, definition: DatasetDefinition) -> PutDataset {
    let properties = definition.properties.into_iter().map(|(name, property_type)| Property { name, property_type });
    PutDataset { name: name.to_owned(), properties: properties.collect(), event_order: definition.event_order }
}

pub(super) fn describe_dataset(api: &Api, dataset: &userseq_catalog::Dataset) -> Dataset {
    let time_to_live_seconds = dataset.expiry.time_to_live.map(|duration| duration.as_secs());
    let state = api.node.catalog().get_state();
    let warning = userseq_cluster::describe_losses(&state, dataset.id);
    let tables = state.list_tables(dataset.id, state.last_sequence).iter().map(|table| (&**table).into()).collect();
    let (has_rounded_identities, rounded_ranges) = match state.get_identity_precision(dataset.id) {
        PrecisionMap::Uniform(precision) => (precision == IdentityPrecision::Rounded, None),
        PrecisionMap::Partial(ranges) => (true, Some(ranges)),
    };
    Dataset {
        time_to_live_seconds,
        tables,
        warning,
        has_rounded_identities,
        rounded_ranges,
        is_scanning_ranges: state.range_scans.contains_key(&dataset.id),
        ..Dataset::from_schema(&dataset.name, &dataset.schema)
    }
}
