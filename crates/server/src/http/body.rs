//! Reads request bodies within limits on their size, their idle time and the memory of all of them together.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use hyper::body::{Frame, SizeHint};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use userseq_client::wire::MAX_EVENT_BODY_BYTES;
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::Environment;

const MAX_JSON_BODY_BYTES: usize = 1 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Reads a JSON body as text, without a byte-order mark.
pub(super) async fn read_text(body: Body) -> Result<String> {
    let bytes = read_bytes(body, MAX_JSON_BODY_BYTES).await?;
    let text = str::from_utf8(&bytes).map_err(|error| Error::invalid_request(format!("the body has {error}")))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

async fn read_bytes(body: Body, max_bytes: usize) -> Result<Bytes> {
    let declared_bytes = check_size(body.size_hint().lower(), max_bytes)?;
    let mut buffer = Vec::with_capacity(declared_bytes);
    let mut chunks = body.into_data_stream();
    let report_stall = |_| Error::new(ErrorCode::Timeout, format!("no part of the body arrived for {IDLE_TIMEOUT:?}"));
    while let Some(chunk) = timeout(IDLE_TIMEOUT, chunks.next()).await.map_err(report_stall)? {
        let chunk = chunk.map_err(|error| Error::invalid_request(format!("the body is incomplete: {error}")))?;
        check_size((buffer.len() + chunk.len()) as u64, max_bytes)?;
        buffer.extend_from_slice(&chunk);
    }
    Ok(buffer.into())
}

fn check_size(byte_count: u64, max_bytes: usize) -> Result<usize> {
    if byte_count > max_bytes as u64 {
        let message = format!("the body has at least {byte_count} bytes, and the limit is {max_bytes}");
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    Ok(byte_count as usize)
}

/// Bounds the bytes of event bodies that a node holds at one time.
pub(super) struct UploadBudget {
    available_bytes: Semaphore,
}

impl UploadBudget {
    /// The budget always has room for one body of the maximum size.
    pub fn new(budget_bytes: usize) -> Self {
        let budget_bytes = budget_bytes.clamp(MAX_EVENT_BODY_BYTES, Semaphore::MAX_PERMITS);
        Self { available_bytes: Semaphore::new(budget_bytes) }
    }

    /// Reserves memory before it reads, so a busy node slows its senders down. Hold the reservation until the events
    /// are stored.
    pub async fn read_body(&self, body: Body) -> Result<(Bytes, SemaphorePermit<'_>)> {
        let declared_bytes = body.size_hint().exact().map(|size| check_size(size, MAX_EVENT_BODY_BYTES)).transpose()?;
        let reserved_bytes = declared_bytes.unwrap_or(MAX_EVENT_BODY_BYTES);
        let reservation = timeout(RESERVATION_TIMEOUT, self.available_bytes.acquire_many(reserved_bytes as u32)).await;
        let Ok(Ok(mut reservation)) = reservation else {
            return Err(Error::new(ErrorCode::Overloaded, "this node has too many uploads in progress"));
        };
        let bytes = read_bytes(body, MAX_EVENT_BODY_BYTES).await?;
        drop(reservation.split(reserved_bytes.saturating_sub(bytes.len())));
        Ok((bytes, reservation))
    }
}

/// A body whose unread remainder is discarded in the background. Closing the connection instead would reset it, and a
/// client that is still sending would see a broken pipe in place of the error response.
pub(super) struct DrainedBody {
    pub body: Body,
    pub environment: Environment,
}

impl HttpBody for DrainedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<std::result::Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for DrainedBody {
    fn drop(&mut self) {
        if !self.body.is_end_stream() {
            let chunks = std::mem::take(&mut self.body).into_data_stream();
            self.environment.spawn(timeout(DRAIN_TIMEOUT, chunks.try_for_each(|_| async { Ok(()) })));
        }
    }
}
