//! Streams stored rows as a file.
//!
//! An error after the response has begun aborts the connection, so a client never mistakes a part for the whole.

mod result_body;

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use userseq_api::{SNAPSHOT_HEADER, WARNING_HEADER};
use userseq_cluster::Export;
use userseq_formats::{EventWriter, Format, RowWriter};
use userseq_model::{Error, ErrorCode, EventBatch, Result, Schema, Sequence, catch_panic};
use userseq_runtime::{Environment, JobPriority};
use userseq_service::{AdmittedExport, ExportPermit};

pub(super) use self::result_body::ResultBody;
use super::Api;

/// An export or a result whose client reads nothing for this long is aborted if another request needs its memory.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A client shows progress by taking a chunk, so a row group is sent as several.
const MAX_CHUNK_BYTES: usize = 256 << 10;

/// Parses the parameter `format`, whose default is Parquet.
pub(super) fn parse_file_format(name: Option<&str>) -> Result<Format> {
    name.map_or(Ok(Format::Parquet), str::parse).map_err(Error::invalid_request)
}

/// The bytes that the writer has produced and the response has not yet taken.
#[derive(Clone, Default)]
pub(super) struct PendingOutput(Arc<Mutex<Vec<u8>>>);

impl PendingOutput {
    pub fn take_bytes(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.lock())
    }
}

impl Write for PendingOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(super) enum FileWriter {
    /// The writer has the current names of the schema.
    Events(EventWriter<PendingOutput>, Schema),
    Table(RowWriter<PendingOutput>),
}

impl FileWriter {
    fn limit_row_group_bytes(&mut self, byte_count: usize) {
        match self {
            Self::Events(writer, _) => writer.limit_row_group_bytes(byte_count),
            Self::Table(writer) => writer.limit_row_group_bytes(byte_count),
        }
    }

    /// Writes `batch` or, without one, completes the file and returns no writer.
    fn write_batch(mut self, batch: Option<EventBatch>) -> userseq_formats::Result<Option<Self>> {
        let Some(mut batch) = batch else {
            return match self {
                Self::Events(writer, _) => writer.finish().map(|_| None),
                Self::Table(writer) => writer.finish().map(|_| None),
            };
        };
        match &mut self {
            Self::Events(writer, schema) => {
                batch.properties.iter_mut().for_each(|(name, _)| *name = schema.get_current_name(name).to_owned());
                writer.write(&batch)?;
            }
            Self::Table(writer) => writer.write_table_rows(&batch)?,
        }
        Ok(Some(self))
    }
}

/// The next bytes of a file, or `None` once it is complete.
type Chunk = Result<Option<Vec<u8>>>;

struct Download {
    environment: Environment,
    export: Export,
    permit: ExportPermit,
    /// `None` once the file is complete.
    writer: Option<FileWriter>,
    output: PendingOutput,
}

impl Download {
    async fn encode_next_chunk(&mut self) -> Chunk {
        let Some(writer) = self.writer.take() else { return Ok(None) };
        let batch = self.export.read_batch().await?;
        self.writer = self
            .environment
            .run_blocking_at(JobPriority::Bulk, move || catch_panic(|| writer.write_batch(batch)))
            .await??;
        Ok(Some(self.output.take_bytes()))
    }

    /// Sends the chunks of the file until it ends, fails or stalls for [`STALL_TIMEOUT`] at the cost of another export.
    async fn send_chunks(mut self, sender: mpsc::Sender<Chunk>) {
        let mut unsent_bytes = Bytes::new();
        loop {
            let slot = match tokio::time::timeout(STALL_TIMEOUT, sender.reserve()).await {
                Ok(Ok(slot)) => slot,
                Err(_) if !self.permit.is_contended() => continue,
                _ => return,
            };
            if unsent_bytes.is_empty() {
                match self.encode_next_chunk().await {
                    Ok(Some(bytes)) => unsent_bytes = bytes.into(),
                    last_chunk => return slot.send(last_chunk),
                }
            }
            slot.send(Ok(Some(unsent_bytes.split_to(unsent_bytes.len().min(MAX_CHUNK_BYTES)).into())));
        }
    }
}

/// Returns the response whose body is what `writer` writes to `output` for the rows of `export`.
pub(super) fn stream_export(
    api: &Api,
    AdmittedExport { export, permit }: AdmittedExport,
    format: Format,
    mut writer: FileWriter,
    output: PendingOutput,
) -> Response {
    let (snapshot, warning) = (export.snapshot(), export.describe_losses());
    writer.limit_row_group_bytes(permit.max_row_group_bytes);
    let download = Download { environment: api.environment.clone(), export, permit, writer: Some(writer), output };
    let (sender, receiver) = mpsc::channel(1);
    let task = api.environment.spawn(download.send_chunks(sender)).abort_on_drop();
    let receive_chunk = |(mut receiver, task): (mpsc::Receiver<Chunk>, _)| async move {
        let create_error =
            || Error::new(ErrorCode::Overloaded, "the export stalled while another one waited, or the node stopped");
        Ok(receiver.recv().await.ok_or_else(create_error)??.map(|chunk| (chunk, (receiver, task))))
    };
    let response = stream_file(format, snapshot, futures::stream::try_unfold((receiver, task), receive_chunk));
    (warning.map(|warning| [(WARNING_HEADER, warning)]), response).into_response()
}

/// Returns the response whose body is `chunks`, a file of `format` with data of `snapshot`.
pub(super) fn stream_file(
    format: Format,
    snapshot: Sequence,
    chunks: impl Stream<Item = Result<Vec<u8>>> + Send + 'static,
) -> Response {
    let headers = [(CONTENT_TYPE.as_str(), format.content_type().to_owned()), (SNAPSHOT_HEADER, snapshot.to_string())];
    // An empty chunk would be an empty HTTP/2 frame, and clients close a connection that carries many of those.
    let chunks = chunks
        .try_filter(|chunk| std::future::ready(!chunk.is_empty()))
        .inspect_err(|error| tracing::warn!(%error, "a download failed after its response began"));
    (headers, Body::from_stream(chunks)).into_response()
}
