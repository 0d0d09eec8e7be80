//! Reads request bodies within limits on their size, their idle time and the memory of all of them together.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;
use userseq_api::MAX_EVENT_BODY_BYTES;
use userseq_formats::Format;
use userseq_model::{Error, ErrorCode, Result};

const MAX_JSON_BODY_BYTES: usize = 1 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Slices are staged at the pace that queries allow, so their senders wait longer.
const SLICE_RESERVATION_TIMEOUT: Duration = Duration::from_secs(120);

/// The body of a request. It is read only after the request is authorized.
pub struct Upload {
    /// Its media type, or an empty string.
    pub content_type: String,
    /// A lower bound of its size.
    pub min_byte_count: u64,
    /// Its bytes.
    pub chunks: BoxStream<'static, Result<Bytes>>,
}

impl Upload {
    /// Returns a body that is already in memory.
    pub fn from_bytes(content_type: &str, bytes: Bytes) -> Self {
        let (content_type, min_byte_count) = (content_type.to_owned(), bytes.len() as u64);
        Self { content_type, min_byte_count, chunks: stream::iter([Ok(bytes)]).boxed() }
    }

    /// Reads a JSON body as text, without a byte-order mark.
    pub async fn read_text(self) -> Result<String> {
        let bytes = read_bytes(self, MAX_JSON_BODY_BYTES, None).await?;
        let text = str::from_utf8(&bytes).map_err(|error| Error::invalid_request(format!("the body has {error}")))?;
        Ok(text.trim_start_matches('\u{feff}').to_owned())
    }

    pub(crate) fn parse_format(&self) -> Result<Format> {
        Format::from_content_type(&self.content_type).ok_or_else(|| {
            let supported =
                [Format::Ndjson, Format::Csv, Format::Arrow, Format::Parquet].map(Format::content_type).join(", ");
            Error::invalid_request(format!("Content-Type is {:?}, expected one of {supported}", self.content_type))
        })
    }
}

async fn read_bytes(body: Upload, max_bytes: usize, mut reservation: Option<&mut Reservation<'_>>) -> Result<Bytes> {
    let mut buffer = Vec::with_capacity(check_size(body.min_byte_count, max_bytes)?);
    let mut chunks = body.chunks;
    let report_stall = |_| Error::new(ErrorCode::Timeout, format!("no part of the body arrived for {IDLE_TIMEOUT:?}"));
    while let Some(chunk) = timeout(IDLE_TIMEOUT, chunks.next()).await.map_err(report_stall)? {
        let chunk = chunk?;
        check_size((buffer.len() + chunk.len()) as u64, max_bytes)?;
        if let Some(reservation) = &mut reservation {
            reservation.grow(chunk.len()).await?;
        }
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
pub(crate) struct UploadBudget {
    available_bytes: Semaphore,
    /// Lets one body at a time exceed the budget. Bodies that each hold a part of it could otherwise all wait forever.
    overdraft: Semaphore,
    reservation_timeout: Duration,
}

impl UploadBudget {
    /// The budget always has room for one body of the maximum size.
    pub fn new(budget_bytes: usize) -> Self {
        Self { reservation_timeout: RESERVATION_TIMEOUT, ..Self::for_slices(budget_bytes.max(MAX_EVENT_BODY_BYTES)) }
    }

    /// A slice takes about four times its size until its replicas have it, so a small budget admits one at a time.
    pub fn for_slices(budget_bytes: usize) -> Self {
        let available_bytes = Semaphore::new(budget_bytes.min(Semaphore::MAX_PERMITS));
        Self { available_bytes, overdraft: Semaphore::new(1), reservation_timeout: SLICE_RESERVATION_TIMEOUT }
    }

    /// Reserves memory as the bytes arrive, so a busy node slows its senders down and a slow sender holds only what it
    /// has sent. Hold the reservation until the events are stored.
    pub async fn read_body(&self, body: Upload) -> Result<(Bytes, Reservation<'_>)> {
        let mut reservation = Reservation { budget: self, bytes: None, overdraft: None };
        let bytes = read_bytes(body, MAX_EVENT_BODY_BYTES, Some(&mut reservation)).await?;
        Ok((bytes, reservation))
    }
}

/// The share of one body in an [`UploadBudget`].
pub(crate) struct Reservation<'a> {
    budget: &'a UploadBudget,
    bytes: Option<SemaphorePermit<'a>>,
    overdraft: Option<SemaphorePermit<'a>>,
}

impl Reservation<'_> {
    async fn grow(&mut self, byte_count: usize) -> Result<()> {
        if self.overdraft.is_some() {
            return Ok(());
        }
        tokio::select! {
            biased;
            Ok(permit) = self.budget.available_bytes.acquire_many(byte_count as u32) => match &mut self.bytes {
                Some(bytes) => bytes.merge(permit),
                None => self.bytes = Some(permit),
            },
            Ok(permit) = self.budget.overdraft.acquire() => self.overdraft = Some(permit),
            () = tokio::time::sleep(self.budget.reservation_timeout) => {
                return Err(Error::new(ErrorCode::Overloaded, "this node has too many uploads in progress"));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::{join_all, pending};

    use super::*;

    const CHUNK_BYTES: usize = 1 << 20;

    /// Returns a body without a declared length. With `is_stalled`, it never ends after its chunks.
    fn create_chunked_body(chunk_count: usize, is_stalled: bool) -> Upload {
        let chunks = stream::repeat(Bytes::from(vec![0; CHUNK_BYTES])).take(chunk_count);
        let chunks = chunks.then(|chunk| tokio::task::yield_now().map(|()| chunk));
        let chunks = chunks.chain(stream::once(pending()).take(is_stalled.into())).map(Ok).boxed();
        Upload { content_type: String::new(), min_byte_count: 0, chunks }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_uploads_hold_only_the_bytes_that_they_have_sent() {
        let budget = UploadBudget::new(0);
        let upload = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            budget.read_body(create_chunked_body(2, false)).await.map(|(bytes, _)| bytes.len())
        };
        let stalled_uploads = join_all((0..16).map(|_| budget.read_body(create_chunked_body(1, true))));
        assert_eq!(tokio::join!(upload, stalled_uploads).0, Ok(2 * CHUNK_BYTES));
    }

    #[tokio::test(start_paused = true)]
    async fn large_uploads_that_exceed_the_budget_together_all_finish() {
        let (budget, chunk_count) = (UploadBudget::new(0), MAX_EVENT_BODY_BYTES / CHUNK_BYTES / 2);
        let upload = |_| budget.read_body(create_chunked_body(chunk_count, false)).map(|outcome| outcome.is_ok());
        assert_eq!(join_all((0..5).map(upload)).await, [true; 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn slices_beyond_a_small_budget_are_held_one_at_a_time_and_not_refused() {
        let (budget, held_slice) = (UploadBudget::for_slices(CHUNK_BYTES), tokio::sync::Mutex::new(()));
        let stage_slice = async |_| {
            let _body = budget.read_body(create_chunked_body(4, false)).await.unwrap();
            let _guard = held_slice.try_lock().unwrap();
            tokio::time::sleep(RESERVATION_TIMEOUT).await;
        };
        join_all((0..16).map(&stage_slice)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_is_refused_while_others_hold_the_whole_budget() -> Result<()> {
        let budget = UploadBudget::new(0);
        let _full_body = budget.read_body(create_chunked_body(MAX_EVENT_BODY_BYTES / CHUNK_BYTES, false)).await?;
        let _overdrawn_body = budget.read_body(create_chunked_body(1, false)).await?;
        let outcome = budget.read_body(create_chunked_body(1, false)).await;
        assert_eq!(outcome.err().map(|error| error.code), Some(ErrorCode::Overloaded));
        Ok(())
    }
}
