//! Streams one snapshot of a dataset as a file, and pins snapshots for exports in parts.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use userseq_api::{Pin, PinRenewal, PinRequest, parse_range};
use userseq_catalog::{Dataset, MAX_PINS_PER_DATASET};
use userseq_formats::{EventWriter, WriteOptions};
use userseq_model::{
    Error, ErrorCode, EventSelection, HashRange, PrecisionMap, RESERVED_COLUMNS, Result, RoundedRanges, Schema,
    Sequence,
};
use utoipa::IntoParams;

use super::access::DatasetAccess;
use super::download::{AdmittedExport, FileWriter, PendingOutput, parse_file_format, stream_export};
use super::error::ApiResult;
use super::extract::{JsonBody, Path, QueryString};
use super::{Api, ApiState};
use crate::security::Role;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ExportParameters {
    /// The default is the newest.
    snapshot: Option<u64>,
    /// `parquet` (default), `arrow`, `csv` or `ndjson`.
    format: Option<String>,
    /// Selects one of `part_count` disjoint sets of users, counted from 0. It requires `snapshot`.
    part: Option<u32>,
    /// See `part`.
    part_count: Option<u32>,
    /// Keeps only the first properties, so that all parts have the same columns although properties are added meanwhile.
    property_count: Option<usize>,
    /// Only the events from this RFC 3339 time, or date in UTC, on.
    from: Option<String>,
    /// Only the events before this time.
    to: Option<String>,
    /// Only the events that pass this matcher, as JSON.
    events: Option<String>,
    /// Only these properties, separated by commas. The four reserved columns are always written.
    columns: Option<String>,
    /// Adds the column `_occurrence`, the number of an event without an id among its identical copies.
    #[serde(default)]
    occurrences: bool,
}

/// Downloads a snapshot. The header `Userseq-Snapshot` names it.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/export", params(ExportParameters), responses((status = OK)))]
pub(super) async fn export_dataset(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(parameters): QueryString<ExportParameters>,
) -> ApiResult<Response> {
    let name = access.authorize(Role::Read)?;
    let ExportParameters { snapshot, format, part, part_count, property_count, from, to, events, columns, occurrences } =
        parameters;
    let (format, range) = (parse_file_format(format.as_deref())?, parse_range(from.as_deref(), to.as_deref())?);
    let has_selection = from.is_some() || to.is_some() || events.is_some();
    let (api_ref, range, events, columns) = (&api, &range, events.as_deref(), columns.as_deref());
    let start = |dataset: Arc<Dataset>| async move {
        let selection =
            has_selection.then(|| EventSelection::new(range.clone(), events, &dataset.schema)).transpose()?;
        let export = start_export(api_ref, name, snapshot, (part, part_count), selection).await?;
        let mut schema = export.schema().clone();
        schema.properties.truncate(property_count.unwrap_or(usize::MAX));
        if let Some(columns) = columns {
            schema = select_columns(&schema, columns).map_err(|error| error.with_context("columns"))?;
        }
        Ok((export, schema, api_ref.node.catalog().get_state().get_identity_precision(dataset.id)))
    };
    let mut dataset = api.node.get_dataset(name).await?;
    if property_count > Some(dataset.schema.properties.len()) {
        // The other parts have properties that this node has yet to learn of.
        dataset = api.node.refresh_dataset(name).await?;
    }
    let (export, schema, precision) = api.node.retry_if_schema_changed(dataset, start).await?;
    let ranges = match precision {
        PrecisionMap::Partial(ranges) => ranges,
        _ if precision.is_provisional() => RoundedRanges::create_unbounded().into(),
        _ => Arc::default(),
    };
    let output = PendingOutput::default();
    let writer = EventWriter::with_rounded_ranges(
        output.clone(),
        format,
        &schema,
        WriteOptions { occurrence_column: occurrences },
        &ranges,
    )
    .map_err(Error::from)?;
    Ok(stream_export(&api, export, format, FileWriter::Events(writer), output))
}

fn select_columns(schema: &Schema, columns: &str) -> Result<Schema> {
    let mut selected = Schema { properties: Vec::new(), event_order: schema.event_order.clone() };
    for name in columns.split(',').filter(|name| !name.is_empty() && !RESERVED_COLUMNS.contains(name)) {
        selected.add_property(name, schema.require_property(name)?.1)?;
    }
    Ok(selected)
}

/// Starts to read `snapshot` of `dataset`, or one `part` of it, once the node has the memory.
pub(super) async fn start_export(
    api: &Api,
    dataset: &str,
    snapshot: Option<u64>,
    (part, part_count): (Option<u32>, Option<u32>),
    selection: Option<EventSelection>,
) -> Result<AdmittedExport> {
    let column_count = RESERVED_COLUMNS.len() + api.node.get_dataset(dataset).await?.schema.properties.len();
    let permit = api.exports.admit_export(column_count).await?;
    let export = match (snapshot.map(Sequence), part, part_count) {
        (snapshot, None, None) => api.node.export_selection(dataset, snapshot, selection).await,
        (Some(snapshot), Some(part), Some(part_count)) if part < part_count => {
            api.node
                .export_range(dataset, snapshot, HashRange::FULL.get_part(part.into(), part_count.into()), selection)
                .await
        }
        _ => Err(Error::invalid_request("part requires snapshot and a greater part_count")),
    };
    Ok(AdmittedExport { export: export?, permit })
}

#[derive(Deserialize)]
pub(super) struct PinPath {
    pin_id: u64,
}

/// Keeps a snapshot readable by exports of its parts. The client chooses a random `pin_id`.
#[utoipa::path(
    put,
    path = "/v1/datasets/{dataset}/pins/{pin_id}",
    request_body = PinRequest,
    responses((status = OK, body = Pin))
)]
pub(super) async fn create_pin(
    State(api): ApiState,
    access: DatasetAccess,
    Path(PinPath { pin_id }): Path<PinPath>,
    JsonBody(PinRequest { snapshot, seconds }): JsonBody<PinRequest>,
) -> ApiResult<Json<Pin>> {
    let (dataset, duration) = (access.authorize(Role::Read)?, Duration::from_secs(seconds));
    let state = api.node.catalog().get_state();
    let pins = state.get_dataset(dataset).into_iter().flat_map(|dataset| state.iter_pins(dataset.id));
    if pins.filter(|(id, _)| *id != pin_id).count() >= MAX_PINS_PER_DATASET {
        let message = format!("dataset {dataset:?} has the limit of {MAX_PINS_PER_DATASET} pins");
        return Err(Error::new(ErrorCode::Overloaded, message).into());
    }
    Ok(Json(Pin { snapshot: api.node.create_pin(dataset, pin_id, snapshot.map(Sequence), duration).await?.0 }))
}

/// Renews or releases a pin.
#[utoipa::path(
    patch,
    path = "/v1/datasets/{dataset}/pins/{pin_id}",
    request_body = PinRenewal,
    responses((status = OK, body = Pin))
)]
pub(super) async fn renew_pin(
    State(api): ApiState,
    access: DatasetAccess,
    Path(PinPath { pin_id }): Path<PinPath>,
    JsonBody(PinRenewal { seconds }): JsonBody<PinRenewal>,
) -> ApiResult<Json<Pin>> {
    let (dataset, duration) = (access.authorize(Role::Read)?, Duration::from_secs(seconds));
    Ok(Json(Pin { snapshot: api.node.renew_pin(dataset, pin_id, duration).await?.0 }))
}
