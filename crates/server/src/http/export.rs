//! Streams one snapshot of a dataset as a file.
//!
//! An error after the response has begun aborts the connection, so a client never mistakes a part for the whole.

use std::io::{self, Write};
use std::sync::Arc;

use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use parking_lot::Mutex;
use serde::Deserialize;
use userseq_client::wire::SNAPSHOT_HEADER;
use userseq_cluster::Export;
use userseq_formats::{EventWriter, Format, WriteOptions};
use userseq_model::{Error, Result};
use userseq_runtime::Environment;
use utoipa::IntoParams;

use super::ApiState;
use super::access::DatasetAccess;
use super::error::ApiResult;
use crate::security::Role;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ExportParameters {
    /// The default is the newest.
    snapshot: Option<u64>,
    /// `parquet` (default), `arrow`, `csv` or `ndjson`.
    format: Option<String>,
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
    parameters: std::result::Result<Query<ExportParameters>, QueryRejection>,
) -> ApiResult<Response> {
    let dataset = access.authorize(Role::Read)?;
    let Query(ExportParameters { snapshot, format }) = parameters?;
    let format = format.map_or(Ok(Format::Parquet), |name| name.parse()).map_err(Error::invalid_request)?;
    let export = api.node.export(dataset, snapshot).await?;
    let output = PendingOutput::default();
    let writer =
        EventWriter::new(output.clone(), format, export.schema(), WriteOptions::default()).map_err(Error::from)?;
    let headers =
        [(CONTENT_TYPE.as_str(), format.content_type().to_owned()), (SNAPSHOT_HEADER, export.snapshot().to_string())];
    let download = Download { environment: api.environment.clone(), export, writer: Some(writer), output };
    let chunks = futures::stream::try_unfold(download, Download::encode_next_chunk)
        .inspect_err(|error| tracing::warn!(%error, "an export failed after its response began"));
    Ok((headers, Body::from_stream(chunks)).into_response())
}
