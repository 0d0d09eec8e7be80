//! Sends a result that holds query memory, and gives that up for other queries if the client stops reading.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::time::Instant;
use userseq_cluster::{Evictor, MemoryPool};
use userseq_model::{Error, ErrorCode, Result};

use super::{MAX_CHUNK_BYTES, STALL_TIMEOUT};

/// The chunks of a result. They are copies, so those that the connection has buffered keep no reservation alive.
pub(crate) struct ResultBody {
    /// `None` after an eviction.
    source: Arc<Mutex<Option<Source>>>,
    _evictor: Arc<Evictor>,
}

struct Source {
    parts: BoxStream<'static, Result<Bytes>>,
    unsent_bytes: Bytes,
    /// Since when the client has had to take a chunk. `None` while it waits for one.
    idle_start: Option<Instant>,
}

impl ResultBody {
    /// `parts` is dropped if `pool` is full and the client has taken nothing for [`STALL_TIMEOUT`].
    pub fn new(pool: &MemoryPool, parts: impl Stream<Item = Result<Bytes>> + Send + 'static) -> Self {
        let source = Source { parts: parts.boxed(), unsent_bytes: Bytes::new(), idle_start: Some(Instant::now()) };
        let source = Arc::new(Mutex::new(Some(source)));
        let evicted_source = Arc::clone(&source);
        let is_stalled = |source: &mut Source| source.idle_start.is_some_and(|time| time.elapsed() >= STALL_TIMEOUT);
        let evict = move || evicted_source.try_lock().and_then(|mut source| source.take_if(is_stalled)).is_some();
        Self { source, _evictor: pool.register_evictor(evict) }
    }
}

impl Stream for ResultBody {
    type Item = Result<Vec<u8>>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let mut source = self.source.lock();
        let Some(Source { parts, unsent_bytes, idle_start }) = &mut *source else {
            let message =
                format!("the client read nothing for {STALL_TIMEOUT:?} while a query needed the result's memory");
            return Poll::Ready(Some(Err(Error::new(ErrorCode::Overloaded, message))));
        };
        *idle_start = None;
        while unsent_bytes.is_empty() {
            let Some(part) = ready!(parts.poll_next_unpin(context)?) else { return Poll::Ready(None) };
            *unsent_bytes = part;
        }
        *idle_start = Some(Instant::now());
        Poll::Ready(Some(Ok(unsent_bytes.split_to(unsent_bytes.len().min(MAX_CHUNK_BYTES)).to_vec())))
    }
}

#[cfg(test)]
mod tests {
    use futures::{TryStreamExt, stream};

    use super::*;

    const RESULT_BYTES: usize = 3 * MAX_CHUNK_BYTES;

    fn create_body(pool: &MemoryPool) -> Result<ResultBody> {
        let memory = pool.reserve(RESULT_BYTES)?;
        Ok(ResultBody::new(pool, stream::iter([()]).map(move |()| Ok(vec![0; memory.byte_count()].into()))))
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_stalled_result_is_evicted_and_only_for_another_reservation() -> Result<()> {
        let pool = MemoryPool::new(2 * RESULT_BYTES);
        let (mut reading_body, mut stalled_body) = (create_body(&pool)?, create_body(&pool)?);
        stalled_body.try_next().await?;
        assert_eq!(pool.reserve(1).unwrap_err().code, ErrorCode::Overloaded);
        tokio::time::advance(STALL_TIMEOUT).await;
        let first_chunk = reading_body.try_next().await?.unwrap();
        let _memory = pool.reserve(RESULT_BYTES)?;
        assert_eq!(pool.reserve(1).unwrap_err().code, ErrorCode::Overloaded);
        assert!(stalled_body.try_next().await.is_err());
        assert_eq!(first_chunk.len() + reading_body.try_concat().await?.len(), RESULT_BYTES);
        Ok(())
    }
}
