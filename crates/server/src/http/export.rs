//! Streams one snapshot of a dataset as a file, and pins snapshots for exports in parts.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use serde::Deserialize;
use userseq_api::{ExportBody, Pin, PinRenewal, PinRequest, TileList, parse_rounded_range};
use userseq_cluster::ExportContent;
use userseq_formats::{EventWriter, WriteOptions};
use userseq_model::{BoundRounding, DeclaredKey, Error, IdentityDeclaration, Sequence};
use userseq_service::{AdmittedExport, ExportPart, ExportRequest};
use utoipa::IntoParams;

use super::access::DatasetAccess;
use super::download::{FileWriter, PendingOutput, parse_file_format, stream_export};
use super::error::ApiResult;
use super::extract::{JsonBody, Path, QueryString};
use super::{Api, ApiState};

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
    /// Applies only the first of the dataset's `renames`, likewise. With 0, the columns have their stored names.
    rename_count: Option<usize>,
    /// Only the events from this RFC 3339 time, or date in UTC, on.
    from: Option<String>,
    /// Only the events before this time.
    to: Option<String>,
    /// Only the events that pass this matcher, as JSON.
    events: Option<String>,
    /// Only these properties, separated by commas. The four reserved columns are always written.
    columns: Option<String>,
    /// Adds the column `_generated_id`, by which a load recognises the events that have no `event_id`.
    #[serde(default, alias = "occurrences")]
    generated_ids: bool,
}

/// Downloads a snapshot. The header `Userseq-Snapshot` names it.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/export", params(ExportParameters), responses((status = OK)))]
pub(super) async fn export_dataset(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(parameters): QueryString<ExportParameters>,
) -> ApiResult<Response> {
    export_content(&api, &access, parameters, ExportContent::Events).await
}

/// Downloads some tiles of one part of a snapshot, or what a filter selects that is too long for a URL.
#[utoipa::path(
    post,
    path = "/v1/datasets/{dataset}/export",
    params(ExportParameters),
    request_body = ExportBody,
    responses((status = OK))
)]
pub(super) async fn export_tiles(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(mut parameters): QueryString<ExportParameters>,
    JsonBody(ExportBody { tiles, events, columns }): JsonBody<ExportBody>,
) -> ApiResult<Response> {
    for (name, parameter, value) in
        [("events", &mut parameters.events, events), ("columns", &mut parameters.columns, columns)]
    {
        if value.and_then(|value| parameter.replace(value)).is_some() {
            return Err(Error::invalid_request(format!("{name} is both in the URL and in the body")).into());
        }
    }
    let content = tiles.map_or(ExportContent::Events, |tiles| ExportContent::Tiles(Arc::new(tiles)));
    export_content(&api, &access, parameters, content).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct TileParameters {
    /// A recent or pinned snapshot.
    snapshot: u64,
    /// Selects one of `part_count` disjoint sets of users, counted from 0.
    part: u32,
    /// See `part`.
    part_count: u32,
}

/// Lists the tiles of one part of a snapshot, with their checksums.
///
/// A tile has the events of one day of a sixteenth of the part's users. Its checksum changes with any of them.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/tiles", params(TileParameters), responses((status = OK, body = TileList)))]
pub(super) async fn list_tiles(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(TileParameters { snapshot, part, part_count }): QueryString<TileParameters>,
) -> ApiResult<Json<TileList>> {
    let part = ExportPart { snapshot: Some(Sequence(snapshot)), index: Some(part), count: Some(part_count) };
    let request = ExportRequest { part, content: ExportContent::Checksums, ..ExportRequest::default() };
    let (AdmittedExport { export, permit: _permit }, _) =
        api.queries.export_events(&access.principal, &access.name, &request).await?;
    Ok(Json(TileList { tiles: export.read_checksums().await? }))
}

async fn export_content(
    api: &Api,
    access: &DatasetAccess,
    parameters: ExportParameters,
    content: ExportContent,
) -> ApiResult<Response> {
    let ExportParameters {
        snapshot,
        format,
        part,
        part_count,
        property_count,
        rename_count,
        from,
        to,
        events,
        columns,
        generated_ids,
    } = parameters;
    let format = parse_file_format(format.as_deref())?;
    let mut range = None;
    if from.is_some() || to.is_some() {
        let rounding = BoundRounding::choose_for_query(&api.node.get_dataset(&access.name).await?.schema);
        range = Some(parse_rounded_range(from.as_deref(), to.as_deref(), rounding)?);
    }
    let part = ExportPart { snapshot: snapshot.map(Sequence), index: part, count: part_count };
    let columns = columns.map(|names| names.split(',').filter(|name| !name.is_empty()).map(str::to_owned).collect());
    let request = ExportRequest { part, property_count, rename_count, range, matcher_json: events, columns, content };
    let (export, schema) = api.queries.export_events(&access.principal, &access.name, &request).await?;
    let output = PendingOutput::default();
    let (dataset, options) =
        (api.node.get_dataset(&access.name).await?, WriteOptions { occurrence_column: generated_ids });
    let key = DeclaredKey::new(dataset.identity.key.get_names().iter().map(|name| schema.get_current_name(name)));
    let identity = IdentityDeclaration { key, ..dataset.identity };
    let writer = EventWriter::with_identity(
        output.clone(),
        format,
        &schema.apply_renames(),
        (&identity, &dataset.id_scheme),
        options,
    )
    .map_err(Error::from)?;
    Ok(stream_export(api, export, format, FileWriter::Events(writer, schema), output))
}

#[derive(Deserialize)]
pub(super) struct PinPath {
    pin_id: u64,
}

async fn describe_pin(api: &Api, dataset: &str, sequence: Sequence) -> ApiResult<Json<Pin>> {
    let dataset = api.node.get_dataset(dataset).await?;
    let precedes_key = sequence < dataset.key_sequence;
    Ok(Json(Pin { snapshot: sequence.0, precedes_key }))
}

/// Keeps a snapshot readable by exports of its parts. The client chooses a random `pin_id`.
///
/// Requests may arrive late, so a pin keeps its first snapshot, and a request that names another is a `conflict`.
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
    let (snapshot, duration) = (snapshot.map(Sequence), Duration::from_secs(seconds));
    let sequence = api.queries.create_pin(&access.principal, &access.name, pin_id, snapshot, duration).await?;
    describe_pin(&api, &access.name, sequence).await
}

/// Renews or releases a pin.
///
/// Only a release shortens a pin. An expired pin gets 410, as does the id of a released one for an hour.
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
    let sequence = api.queries.renew_pin(&access.principal, &access.name, pin_id, Duration::from_secs(seconds)).await?;
    describe_pin(&api, &access.name, sequence).await
}
