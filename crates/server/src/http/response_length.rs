//! Gives every response to an HTTP/1.0 request a `Content-Length`.
//!
//! That protocol has no chunks, so a body of unknown length ends with its connection, and a failed download would look
//! complete. Such a body is therefore buffered before its response begins.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::Version;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::Next;
use axum::response::Response;
use futures::{StreamExt, stream};
use tokio::sync::{Semaphore, mpsc};
use userseq_model::{Error, ErrorCode, Result};

use super::ApiState;
use super::download::STALL_TIMEOUT;
use super::error::ApiResult;

const MIN_BUDGET_BYTES: usize = 32 << 20;
const PROTOCOL_ADVICE: &str = "use HTTP/1.1, which streams any size (nginx: `proxy_http_version 1.1`)";

/// Bounds the bytes of the responses that a node buffers at one time.
pub(super) struct ResponseBudget {
    budget_bytes: usize,
    available_bytes: Arc<Semaphore>,
    /// The number of responses that have found no room.
    refusal_count: Arc<AtomicU64>,
}

impl ResponseBudget {
    pub fn new(budget_bytes: usize) -> Self {
        let budget_bytes = budget_bytes.clamp(MIN_BUDGET_BYTES, Semaphore::MAX_PERMITS);
        Self { budget_bytes, available_bytes: Arc::new(Semaphore::new(budget_bytes)), refusal_count: Arc::default() }
    }

    /// Reads `body` to its end, and returns its length and a copy that frees its memory as it is sent. The copy ends
    /// early, short of that length, if nothing is read for [`STALL_TIMEOUT`] and another response is refused meanwhile.
    async fn buffer_body(&self, body: Body) -> Result<(usize, Body)> {
        let (mut source, mut chunks, mut byte_count) = (body.into_data_stream(), Vec::new(), 0);
        while let Some(chunk) = source.next().await {
            let chunk = chunk.map_err(|error| find_cause(&error))?;
            byte_count += chunk.len();
            if byte_count > self.budget_bytes {
                let message = format!("an HTTP/1.0 response is limited to {} bytes", self.budget_bytes);
                return Err(Error::new(ErrorCode::TooLarge, format!("{message}; {PROTOCOL_ADVICE}")));
            }
            let permit = self.available_bytes.clone().try_acquire_many_owned(chunk.len() as u32).map_err(|_| {
                self.refusal_count.fetch_add(1, Ordering::Relaxed);
                Error::new(ErrorCode::Overloaded, format!("this node buffers too many responses; {PROTOCOL_ADVICE}"))
            })?;
            chunks.push((chunk, permit));
        }
        let (sender, mut receiver) = mpsc::channel(1);
        let refusal_count = self.refusal_count.clone();
        tokio::spawn(async move {
            for (chunk, _permit) in chunks {
                let initial_count = refusal_count.load(Ordering::Relaxed);
                loop {
                    match tokio::time::timeout(STALL_TIMEOUT, sender.reserve()).await {
                        Ok(Ok(slot)) => break slot.send(Ok::<_, Infallible>(chunk)),
                        Err(_) if refusal_count.load(Ordering::Relaxed) == initial_count => {}
                        _ => return,
                    }
                }
            }
        });
        Ok((byte_count, Body::from_stream(stream::poll_fn(move |context| receiver.poll_recv(context)))))
    }
}

/// Returns the error that the stream of a body has yielded, which `error` wraps.
fn find_cause(error: &(dyn std::error::Error + 'static)) -> Error {
    let cause = std::iter::successors(Some(error), |error| error.source()).find_map(|error| error.downcast_ref());
    cause.cloned().unwrap_or_else(|| Error::new(ErrorCode::Internal, error.to_string()))
}

pub(super) async fn add_content_length(State(api): ApiState, request: Request, next: Next) -> ApiResult<Response> {
    let version = request.version();
    let (mut parts, mut body) = next.run(request).await.into_parts();
    if version < Version::HTTP_11 && !parts.headers.contains_key(CONTENT_LENGTH) && body.size_hint().exact().is_none() {
        let byte_count;
        (byte_count, body) = api.buffered_responses.buffer_body(body).await?;
        parts.headers.insert(CONTENT_LENGTH, byte_count.into());
    }
    Ok(Response::from_parts(parts, body))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_body(mebibyte_count: usize, error: Option<ErrorCode>) -> Body {
        let chunks = std::iter::repeat_n(Ok(vec![0; 1 << 20]), mebibyte_count);
        Body::from_stream(stream::iter(chunks.chain(error.map(|code| Err(Error::new(code, "failed"))))))
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_is_buffered_whole_and_within_the_budget() {
        let budget = ResponseBudget::new(0);
        let find_error = async |body| budget.buffer_body(body).await.err().map(|error| error.code);
        assert_eq!(find_error(create_body(3, Some(ErrorCode::NotFound))).await, Some(ErrorCode::NotFound));
        assert_eq!(find_error(create_body(33, None)).await, Some(ErrorCode::TooLarge));
        let (byte_count, body) = budget.buffer_body(create_body(20, None)).await.unwrap();
        assert_eq!(find_error(create_body(20, None)).await, Some(ErrorCode::Overloaded));
        assert_eq!([byte_count, axum::body::to_bytes(body, usize::MAX).await.unwrap().len()], [20 << 20; 2]);
        let _stalled_body = budget.buffer_body(create_body(32, None)).await.unwrap();
        tokio::time::sleep(2 * STALL_TIMEOUT).await;
        assert_eq!(find_error(create_body(32, None)).await, Some(ErrorCode::Overloaded));
        tokio::time::sleep(2 * STALL_TIMEOUT).await;
        assert_eq!(find_error(create_body(32, None)).await, None);
    }
}
