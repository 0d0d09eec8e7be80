//! Streams one snapshot of a dataset as a file, and pins snapshots for exports in parts.
//!
//! An error after the response has begun aborts the connection, so a client never mistakes a part for the whole.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use parking_lot::Mutex;
use serde::Deserialize;
use userseq_api::{Pin, PinRenewal, PinRequest, SNAPSHOT_HEADER};
use userseq_cluster::Export;
use userseq_formats::{EventWriter, Format, WriteOptions};
use userseq_model::{Error, HashRange, Result, Sequence};
use userseq_runtime::Environment;
use utoipa::IntoParams;

use super::ApiState;
use super::access::DatasetAccess;
use super::error::ApiResult;
use super::extract::{JsonBody, Path, QueryString};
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
}

/// The bytes that the writer has produced and the response has not yet taken.
#[derive(Clone, Default)]
struct PendingOutput(Arc<Mutex<Vec<u8>>>);

impl Write for PendingOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Download {
    environment: Environment,
    export: Export,
    /// `None` once the file is complete.
    writer: Option<EventWriter<PendingOutput>>,
    output: PendingOutput,
}

impl Download {
    async fn encode_next_chunk(mut self) -> Result<Option<(Vec<u8>, Self)>> {
        let Some(mut writer) = self.writer.take() else { return Ok(None) };
        let batch = self.export.read_batch().await?;
        let encode = move || match batch {
            Some(batch) => writer.write(&batch).map(|()| Some(writer)),
            None => writer.finish().map(|_| None),
        };
        self.writer = self.environment.run_blocking(encode).await?;
        let chunk = std::mem::take(&mut *self.output.0.lock());
        Ok(Some((chunk, self)))
    }
}

/// Downloads a snapshot. The header `Userseq-Snapshot` names it.
#[utoipa::path(get, path = "/v1/datasets/{dataset}/export", params(ExportParameters), responses((status = OK)))]
pub(super) async fn export_dataset(
    State(api): ApiState,
    access: DatasetAccess,
    QueryString(ExportParameters { snapshot, format, part, part_count, property_count }): QueryString<ExportParameters>,
) -> ApiResult<Response> {
    let dataset = access.authorize(Role::Read)?;
    let format = format.map_or(Ok(Format::Parquet), |name| name.parse()).map_err(Error::invalid_request)?;
    let export = match (snapshot, part, part_count) {
        (_, None, None) => api.node.export(dataset, snapshot.map(Sequence)).await?,
        (Some(snapshot), Some(part), Some(part_count)) if part < part_count => {
            api.node
                .export_range(dataset, Sequence(snapshot), HashRange::FULL.get_part(part.into(), part_count.into()))
                .await?
        }
        _ => return Err(Error::invalid_request("part requires snapshot and a greater part_count").into()),
    };
    let mut schema = export.schema().clone();
    schema.properties.truncate(property_count.unwrap_or(usize::MAX));
    let output = PendingOutput::default();
    let writer = EventWriter::new(output.clone(), format, &schema, WriteOptions::default()).map_err(Error::from)?;
    let headers =
        [(CONTENT_TYPE.as_str(), format.content_type().to_owned()), (SNAPSHOT_HEADER, export.snapshot().to_string())];
    let download = Download { environment: api.environment.clone(), export, writer: Some(writer), output };
    // An empty chunk would be an empty HTTP/2 frame, and clients close a connection that carries many of those.
    let chunks = futures::stream::try_unfold(download, Download::encode_next_chunk)
        .try_filter(|chunk| std::future::ready(!chunk.is_empty()))
        .inspect_err(|error| tracing::warn!(%error, "an export failed after its response began"));
    Ok((headers, Body::from_stream(chunks)).into_response())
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
