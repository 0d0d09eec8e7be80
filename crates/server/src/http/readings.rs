//! Keeps the parts of a bulk load from reading one value in two ways.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use userseq_api::Empty;
use userseq_catalog::{Dataset, LoadId, RecordLoadReadings};
use userseq_formats::{Format, Input, ReadOptions};
use userseq_model::{Error, Result};
use userseq_runtime::JobPriority;
use utoipa::ToSchema;

use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::{JsonBody, Path};
use super::loads::authorize_load;
use super::{Api, ApiState};

/// Replaces the command-line option that ends the key of a reading.
const SLICE_FIX: &str = "convert such text to numbers or timestamps before the load";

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

#[derive(Serialize, ToSchema)]
pub(super) struct SliceSurvey {
    /// The schema metadata `userseq.survey` for later slices. Null if the frame needs none.
    survey: Option<String>,
}

/// Returns what the text of an Arrow slice and of the earlier slices of its frame proves. It stages nothing.
/// It serves the Python client, and is no stable interface.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/loads/{load_id}/slices/survey",
    request_body(content_type = "*/*"),
    responses((status = OK, body = SliceSurvey))
)]
pub(super) async fn survey_slice(
    State(api): ApiState,
    access: DatasetAccess,
    Path(ReadingsPath { load_id }): Path<ReadingsPath>,
    body: Body,
) -> ApiResult<Json<SliceSurvey>> {
    let dataset = authorize_load(&api, &access, load_id).await?;
    let (bytes, _reservation) = api.uploads.read_body(body).await?;
    if api.node.catalog().get_state().find_stored_table(dataset.id).is_some() {
        return Ok(Json(SliceSurvey { survey: None }));
    }
    let (slot, budget) = (Arc::clone(&api.parser_slots).acquire_owned().await, api.decoded_bodies.clone());
    let run_survey = move || {
        let _slot = slot;
        budget.survey_slice(bytes, &dataset.schema)
    };
    let survey = api.environment.run_blocking_at(JobPriority::Feed, run_survey).await.map_err(Error::from)?;
    Ok(Json(SliceSurvey { survey }))
}

/// Records how an Arrow slice of events reads ambiguous text, unless another slice of the load differs. Such slices are
/// the pieces of one frame, whose sender did not choose the cuts. `bytes` must have passed the limits of a body.
pub(super) async fn record_slice_readings(
    api: &Api,
    dataset: Arc<Dataset>,
    load_id: u64,
    format: Format,
    bytes: Bytes,
) -> Result<()> {
    if format != Format::Arrow || api.node.catalog().get_state().find_stored_table(dataset.id).is_some() {
        return Ok(());
    }
    let slot = Arc::clone(&api.parser_slots).acquire_owned().await;
    let list_readings = move || -> Result<_> {
        let (_slot, options) = (slot, ReadOptions::default().adapt_to_schema(&dataset.schema));
        let input = Input::from_bytes("request body", bytes, Some(format), &options)?;
        Ok(Input::list_part_readings(&[input], &dataset.schema)?)
    };
    let readings = api.environment.run_blocking_at(JobPriority::Feed, list_readings).await?;
    let replace_fix = |key: &str| format!("{}; {SLICE_FIX}", key.rsplit_once("; ").map_or(key, |(values, _)| values));
    let readings = BTreeMap::from_iter(readings.into_iter().map(|(key, reading)| (replace_fix(&key), reading)));
    if !readings.is_empty() {
        api.node.catalog().propose(RecordLoadReadings { load_id: LoadId(load_id), readings }).await?;
    }
    Ok(())
}
