//! Gives every response to an HTTP/1.0 request a `Content-Length`.
//!
//! That protocol has no chunks, so a body of unknown length ends with its connection, and a failed download would look
//! complete. Such a body is therefore buffered before its response begins.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::Version;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::Next;
use axum::response::Response;
use futures::{StreamExt, stream};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use userseq_model::{Error, ErrorCode, Result};

use super::ApiState;
use super::download::STALL_TIMEOUT;
use super::error::ApiResult;
use super::response_file::ResponseFile;

const MIN_BUDGET_BYTES: usize = 32 << 20;
const FILE_STALL_TIMEOUT: Duration = Duration::from_secs(1800);
const PROTOCOL_ADVICE: &str = "use HTTP/1.1, which streams any size (nginx: `proxy_http_version 1.1`)";

/// Bounds the bytes of the responses that a node buffers at one time, in memory and in files.
pub(super) struct ResponseBudget {
    budget_bytes: usize,
    available_bytes: Arc<Semaphore>,
    file_directory: PathBuf,
    file_bytes: Arc<AtomicU64>,
    /// The number of responses that have found no room.
    refusal_count: Arc<AtomicU64>,
}

impl ResponseBudget {
    pub fn new(budget_bytes: usize, file_directory: PathBuf) -> Self {
        let budget_bytes = budget_bytes.clamp(MIN_BUDGET_BYTES, Semaphore::MAX_PERMITS);
        let available_bytes = Arc::new(Semaphore::new(budget_bytes));
        Self {
            budget_bytes,
            available_bytes,
            file_directory,
            file_bytes: Arc::default(),
            refusal_count: Arc::default(),
        }
    }

    /// Reads `body` to its end, and returns its length and a copy that frees its memory as it is sent. The copy ends
    /// early, short of that length, if nothing is read for [`STALL_TIMEOUT`] and another response is refused meanwhile,
    /// or if it has a file and nothing is read for [`FILE_STALL_TIMEOUT`].
    async fn buffer_body<F: Future<Output = Result<u64>>>(
        &self,
        body: Body,
        read_available_bytes: impl Fn() -> F,
    ) -> Result<(usize, Body)> {
        let (mut source, mut chunks, mut file, mut byte_count) = (body.into_data_stream(), Vec::new(), None, 0);
        while let Some(chunk) = source.next().await {
            let chunk = chunk.map_err(|error| find_cause(&error))?;
            byte_count += chunk.len();
            if file.is_none() {
                match self.available_bytes.clone().try_acquire_many_owned(chunk.len() as u32) {
                    Ok(permit) => chunks.push((chunk.clone(), permit)),
                    Err(_) => file = Some(ResponseFile::create(&self.file_directory, self.file_bytes.clone())?),
                }
            }
            if let Some(file) = &mut file {
                let excess_bytes = byte_count.saturating_sub(self.budget_bytes) as u64;
                file.append_chunk(&chunk, excess_bytes, read_available_bytes().await?).await.map_err(|error| {
                    self.refusal_count.fetch_add(1, Ordering::Relaxed);
                    Error::new(error.code, format!("{}; {PROTOCOL_ADVICE}", error.message))
                })?;
            }
        }
        if let Some(file) = &mut file {
            file.finish_writing().await?;
        }
        let (sender, mut receiver) = mpsc::channel(1);
        let (refusal_count, has_file) = (self.refusal_count.clone(), file.is_some());
        tokio::spawn(async move {
            let reserve_slot = || async {
                let (initial_count, start_time) = (refusal_count.load(Ordering::Relaxed), Instant::now());
                loop {
                    match tokio::time::timeout(STALL_TIMEOUT, sender.reserve()).await {
                        Ok(slot) => return slot.ok(),
                        Err(_) if refusal_count.load(Ordering::Relaxed) != initial_count => return None,
                        Err(_) if has_file && start_time.elapsed() >= FILE_STALL_TIMEOUT => return None,
                        Err(_) => {}
                    }
                }
            };
            for (chunk, _permit) in chunks {
                reserve_slot().await?.send(Ok::<_, Infallible>(chunk));
            }
            while let Some(chunk) = file.as_mut()?.read_chunk().await {
                reserve_slot().await?.send(Ok(chunk));
            }
            Some(())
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
        (byte_count, body) = api.buffered_responses.buffer_body(body, || api.read_available_bytes()).await?;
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
        let budget = ResponseBudget::new(0, std::env::temp_dir());
        let buffer_body = |body| budget.buffer_body(body, || async { Ok(0) });
        let find_error = async |body| buffer_body(body).await.err().map(|error| error.code);
        assert_eq!(find_error(create_body(3, Some(ErrorCode::NotFound))).await, Some(ErrorCode::NotFound));
        assert_eq!(find_error(create_body(33, None)).await, Some(ErrorCode::TooLarge));
        let (byte_count, body) = buffer_body(create_body(20, None)).await.unwrap();
        assert_eq!(find_error(create_body(20, None)).await, Some(ErrorCode::Overloaded));
        assert_eq!([byte_count, axum::body::to_bytes(body, usize::MAX).await.unwrap().len()], [20 << 20; 2]);
        let _stalled_body = buffer_body(create_body(32, None)).await.unwrap();
        tokio::time::sleep(2 * STALL_TIMEOUT).await;
        assert_eq!(find_error(create_body(32, None)).await, Some(ErrorCode::Overloaded));
        tokio::time::sleep(2 * STALL_TIMEOUT).await;
        assert_eq!(find_error(create_body(32, None)).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_continues_in_a_file_within_a_quarter_of_the_disk() {
        let budget = ResponseBudget::new(0, std::env::temp_dir());
        let read_available_bytes = || async { Ok((40 << 20) - budget.file_bytes.load(Ordering::Relaxed)) };
        let buffer_body = |body| budget.buffer_body(body, read_available_bytes);
        let find_error = async |body| buffer_body(body).await.err().map(|error| error.code);
        assert_eq!(find_error(create_body(43, None)).await, Some(ErrorCode::TooLarge));
        let chunks = Vec::from_iter((0..40).map(|index| vec![index; (1 << 20) + 1]).chain([vec![255]]));
        let source = Body::from_stream(stream::iter(chunks.clone()).map(Ok::<_, Infallible>));
        let (byte_count, body) = buffer_body(source).await.unwrap();
        assert_eq!(find_error(create_body(5, None)).await, Some(ErrorCode::Overloaded));
        let content = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        assert!(content == chunks.concat() && byte_count == content.len());
        let _stalled_body = buffer_body(create_body(40, None)).await.unwrap();
        tokio::time::sleep(FILE_STALL_TIMEOUT + 2 * STALL_TIMEOUT).await;
        assert_eq!(budget.file_bytes.load(Ordering::Relaxed), 0);
    }
}
