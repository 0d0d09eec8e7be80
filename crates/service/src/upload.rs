//! Reads request bodies within limits on their size, their idle time and the memory of all of them together.
//!
//! Invariant: while its [`UploadSpool`] has room, a body waits for its sender at most [`MAX_SENDER_WAIT`] with memory of a budget.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncSeek, AsyncSeekExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use userseq_api::MAX_EVENT_BODY_BYTES;
use userseq_formats::Format;
use userseq_model::{Error, ErrorCode, Result};

const MAX_JSON_BODY_BYTES: usize = 1 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// A body that has waited this long for its sender, in total, moves to a file until it is complete.
const MAX_SENDER_WAIT: Duration = Duration::from_secs(1);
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
        self.read_limited_text(MAX_JSON_BODY_BYTES).await
    }

    /// Like [`Self::read_text`], for a body of up to `max_bytes`.
    pub async fn read_limited_text(self, max_bytes: usize) -> Result<String> {
        let (mut reader, mut bytes) = (ChunkReader::new(self, max_bytes)?, Vec::new());
        while let Some(chunk) = reader.read_chunk().await? {
            bytes.extend_from_slice(&chunk);
        }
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

/// Provides the files that hold the bodies of slow senders.
pub trait UploadSpool: Send + Sync {
    /// Returns an empty file with room for `byte_count` bytes, or `None` if the disk has none.
    fn create_file(&self, byte_count: u64) -> BoxFuture<'_, Option<SpoolFile>>;
}

/// What a [`SpoolFile`] is written and read through.
pub trait SpoolHandle: AsyncRead + AsyncWrite + AsyncSeek + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + AsyncSeek + Send + Unpin> SpoolHandle for T {}

/// A temporary file.
pub struct SpoolFile {
    /// Dropping it deletes the file.
    pub handle: Box<dyn SpoolHandle>,
    /// Dropping it returns the file's room to the spool.
    pub reservation: Box<dyn Send>,
}

/// Yields the chunks of a body within its limits on size and idle time.
struct ChunkReader {
    chunks: BoxStream<'static, Result<Bytes>>,
    byte_count: usize,
    max_bytes: usize,
}

impl ChunkReader {
    fn new(body: Upload, max_bytes: usize) -> Result<Self> {
        check_size(body.min_byte_count, max_bytes)?;
        Ok(Self { chunks: body.chunks, byte_count: 0, max_bytes })
    }

    /// Cancelling it loses no bytes.
    async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        let report_stall =
            |_| Error::new(ErrorCode::Timeout, format!("no part of the body arrived for {IDLE_TIMEOUT:?}"));
        let chunk = timeout(IDLE_TIMEOUT, self.chunks.next()).await.map_err(report_stall)?.transpose()?;
        self.byte_count = check_size((self.byte_count + chunk.as_ref().map_or(0, Bytes::len)) as u64, self.max_bytes)?;
        Ok(chunk)
    }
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
    /// Exempts one body at a time from the budget. Bodies that each hold a part of it could otherwise all wait forever.
    overdraft: Semaphore,
    reservation_timeout: Duration,
    spool: Arc<dyn UploadSpool>,
}

impl UploadBudget {
    pub fn new(budget_bytes: usize, spool: Arc<dyn UploadSpool>) -> Self {
        Self { reservation_timeout: RESERVATION_TIMEOUT, ..Self::for_slices(budget_bytes, spool) }
    }

    /// A slice takes about four times its size until its replicas have it, so a small budget admits one at a time.
    pub fn for_slices(budget_bytes: usize, spool: Arc<dyn UploadSpool>) -> Self {
        let available_bytes = Semaphore::new(budget_bytes.min(Semaphore::MAX_PERMITS));
        Self { available_bytes, overdraft: Semaphore::new(1), reservation_timeout: SLICE_RESERVATION_TIMEOUT, spool }
    }

    /// Reserves memory as the bytes arrive, so a busy node slows its senders down. The body of a slow sender holds none
    /// until it is complete. Hold the reservation until the events are stored.
    pub async fn read_body(&self, body: Upload) -> Result<(Bytes, Reservation<'_>)> {
        let min_byte_count = body.min_byte_count;
        let mut reader = ChunkReader::new(body, MAX_EVENT_BODY_BYTES)?;
        let (mut buffer, mut reservation) = (Vec::with_capacity(min_byte_count as usize), self.create_reservation());
        let mut sender_wait = Duration::ZERO;
        loop {
            let start_time = Instant::now();
            let Ok(chunk) = timeout(MAX_SENDER_WAIT.saturating_sub(sender_wait), reader.read_chunk()).await else {
                // A body without a declared length may have any.
                let is_declared = min_byte_count > 0 && min_byte_count >= buffer.len() as u64;
                let file_bytes = if is_declared { min_byte_count } else { MAX_EVENT_BODY_BYTES as u64 };
                if let Some(file) = self.copy_to_spool(&buffer, file_bytes).await {
                    drop((buffer, reservation));
                    return self.finish_spooled_body(reader, file).await;
                }
                // The spool is asked again after the next chunk, so that a stalled sender still times out.
                let Some(chunk) = reader.read_chunk().await? else { break };
                sender_wait = Duration::ZERO;
                reservation.append_chunk(&mut buffer, &chunk).await?;
                continue;
            };
            sender_wait += start_time.elapsed();
            let Some(chunk) = chunk? else { break };
            reservation.append_chunk(&mut buffer, &chunk).await?;
        }
        Ok((buffer.into(), reservation))
    }

    fn create_reservation(&self) -> Reservation<'_> {
        Reservation { budget: self, bytes: None, overdraft: None }
    }

    /// Returns a file of up to `file_bytes` that begins with `prefix`, unless the disk fails.
    async fn copy_to_spool(&self, prefix: &[u8], file_bytes: u64) -> Option<SpoolFile> {
        let mut file = self.spool.create_file(file_bytes).await?;
        file.handle.write_all(prefix).await.ok()?;
        file.handle.flush().await.ok().map(|()| file)
    }

    /// Appends the rest of a body to `file`, and then reads all of it into reserved memory.
    async fn finish_spooled_body(
        &self,
        mut reader: ChunkReader,
        mut file: SpoolFile,
    ) -> Result<(Bytes, Reservation<'_>)> {
        let report = |error: io::Error| Error::new(ErrorCode::Overloaded, format!("cannot spool the body: {error}"));
        while let Some(chunk) = reader.read_chunk().await? {
            file.handle.write_all(&chunk).await.map_err(report)?;
        }
        file.handle.flush().await.map_err(report)?;
        file.handle.rewind().await.map_err(report)?;
        let mut reservation = self.create_reservation();
        reservation.grow(reader.byte_count).await?;
        let mut buffer = vec![0; reader.byte_count];
        file.handle.read_exact(&mut buffer).await.map_err(report)?;
        Ok((buffer.into(), reservation))
    }
}

/// The share of one body in an [`UploadBudget`].
pub(crate) struct Reservation<'a> {
    budget: &'a UploadBudget,
    bytes: Option<SemaphorePermit<'a>>,
    overdraft: Option<SemaphorePermit<'a>>,
}

impl Reservation<'_> {
    async fn append_chunk(&mut self, buffer: &mut Vec<u8>, chunk: &[u8]) -> Result<()> {
        self.grow(chunk.len()).await?;
        buffer.extend_from_slice(chunk);
        Ok(())
    }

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
            Ok(permit) = self.budget.overdraft.acquire() => (self.bytes, self.overdraft) = (None, Some(permit)),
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

    struct FullSpool;

    impl UploadSpool for FullSpool {
        fn create_file(&self, _: u64) -> BoxFuture<'_, Option<SpoolFile>> {
            async { None }.boxed()
        }
    }

    struct MemorySpool;

    impl UploadSpool for MemorySpool {
        fn create_file(&self, _: u64) -> BoxFuture<'_, Option<SpoolFile>> {
            async { Some(SpoolFile { handle: Box::new(io::Cursor::new(Vec::new())), reservation: Box::new(()) }) }
                .boxed()
        }
    }

    /// Sends `chunk_count` distinct chunks, one each `interval`, and checks the bytes that `budget` returns.
    async fn upload_slowly(budget: &UploadBudget, chunk_count: u8, interval: Duration) {
        let create_chunk = |index| Bytes::from(vec![index; CHUNK_BYTES / 16]);
        let send_chunk = move |index| tokio::time::sleep(interval).map(move |()| Ok(create_chunk(index)));
        let chunks = stream::iter(0..chunk_count).then(send_chunk).boxed();
        let (bytes, _) =
            budget.read_body(Upload { content_type: String::new(), min_byte_count: 0, chunks }).await.unwrap();
        assert!(bytes == Vec::from_iter((0..chunk_count).map(create_chunk)).concat());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_uploads_beyond_the_budget_do_not_block_a_fast_one() {
        for interval in [MAX_SENDER_WAIT / 8, MAX_SENDER_WAIT * 8] {
            let budget = UploadBudget::for_slices(CHUNK_BYTES, Arc::new(MemorySpool));
            let upload_quickly = async {
                tokio::time::sleep(interval * 100).await;
                timeout(MAX_SENDER_WAIT, budget.read_body(create_chunked_body(2, false))).await.unwrap().unwrap();
            };
            tokio::join!(upload_quickly, join_all((0..4).map(|_| upload_slowly(&budget, 200, interval))));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_upload_stays_in_memory_if_the_spool_is_full() {
        upload_slowly(&UploadBudget::new(MAX_EVENT_BODY_BYTES, Arc::new(FullSpool)), 20, MAX_SENDER_WAIT * 2).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_upload_times_out_with_any_spool() {
        for spool in [Arc::new(FullSpool) as Arc<dyn UploadSpool>, Arc::new(MemorySpool)] {
            let budget = UploadBudget::new(MAX_EVENT_BODY_BYTES, spool);
            let outcome = budget.read_body(create_chunked_body(1, true)).await;
            assert_eq!(outcome.err().map(|error| error.code), Some(ErrorCode::Timeout));
        }
    }

    /// Returns a body without a declared length. With `is_stalled`, it never ends after its chunks.
    fn create_chunked_body(chunk_count: usize, is_stalled: bool) -> Upload {
        let chunks = stream::repeat(Bytes::from(vec![0; CHUNK_BYTES])).take(chunk_count);
        let chunks = chunks.then(|chunk| tokio::task::yield_now().map(|()| chunk));
        let chunks = chunks.chain(stream::once(pending()).take(is_stalled.into())).map(Ok).boxed();
        Upload { content_type: String::new(), min_byte_count: 0, chunks }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_uploads_hold_only_the_bytes_that_they_have_sent() {
        let budget = UploadBudget::new(MAX_EVENT_BODY_BYTES, Arc::new(FullSpool));
        let upload = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            budget.read_body(create_chunked_body(2, false)).await.map(|(bytes, _)| bytes.len())
        };
        let stalled_uploads = join_all((0..16).map(|_| budget.read_body(create_chunked_body(1, true))));
        assert_eq!(tokio::join!(upload, stalled_uploads).0, Ok(2 * CHUNK_BYTES));
    }

    #[tokio::test(start_paused = true)]
    async fn large_uploads_that_exceed_the_budget_together_all_finish() {
        let (budget, chunk_count) =
            (UploadBudget::new(MAX_EVENT_BODY_BYTES, Arc::new(FullSpool)), MAX_EVENT_BODY_BYTES / CHUNK_BYTES / 2);
        let upload = |_| budget.read_body(create_chunked_body(chunk_count, false)).map(|outcome| outcome.is_ok());
        assert_eq!(join_all((0..5).map(upload)).await, [true; 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn slices_beyond_a_small_budget_are_held_one_at_a_time_and_not_refused() {
        let (budget, held_slice) =
            (UploadBudget::for_slices(CHUNK_BYTES, Arc::new(FullSpool)), tokio::sync::Mutex::new(()));
        let stage_slice = async |_| {
            let _body = budget.read_body(create_chunked_body(4, false)).await.unwrap();
            let _guard = held_slice.try_lock().unwrap();
            tokio::time::sleep(RESERVATION_TIMEOUT).await;
        };
        join_all((0..16).map(&stage_slice)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_beyond_a_small_budget_leaves_it_to_the_others() -> Result<()> {
        let budget = UploadBudget::new(2 * CHUNK_BYTES, Arc::new(FullSpool));
        let _large_body = budget.read_body(create_chunked_body(3, false)).await?;
        let _small_body = budget.read_body(create_chunked_body(2, false)).await?;
        let outcome = budget.read_body(create_chunked_body(1, false)).await;
        assert_eq!(outcome.err().map(|error| error.code), Some(ErrorCode::Overloaded));
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_is_refused_while_others_hold_the_whole_budget() -> Result<()> {
        let budget = UploadBudget::new(MAX_EVENT_BODY_BYTES, Arc::new(FullSpool));
        let _full_body = budget.read_body(create_chunked_body(MAX_EVENT_BODY_BYTES / CHUNK_BYTES, false)).await?;
        let _overdrawn_body = budget.read_body(create_chunked_body(1, false)).await?;
        let outcome = budget.read_body(create_chunked_body(1, false)).await;
        assert_eq!(outcome.err().map(|error| error.code), Some(ErrorCode::Overloaded));
        Ok(())
    }
}
