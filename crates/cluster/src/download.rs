//! Moves content that is too large for one message: the source pins it and the recipient reads it in chunks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_model::Result;
use userseq_runtime::{Environment, NodeId, Request};
use userseq_storage::DiskReader;

use crate::context::Context;
use crate::error::ClusterError;

/// The number of chunk requests that one download has in flight.
const PIPELINE_DEPTH: usize = 4;
/// Beside queries, the rate of repair is at most this much for each scan thread. The network threads go before scans, and
/// a core has been measured to receive and write only 100 MB a second (`journal/time-on-48-machines.md`).
const BUSY_BYTES_PER_THREAD_SECOND: u64 = 25_000_000;

/// Describes pinned files. They stay pinned until they are released or unread for a bulk RPC timeout.
#[derive(Serialize, Deserialize)]
pub(crate) struct PinnedFileSet {
    id: u64,
    byte_counts: Vec<usize>,
}

#[derive(Serialize, Deserialize)]
struct ReadChunk {
    file_set_id: u64,
    file_index: usize,
    offset: usize,
    max_byte_count: usize,
}

impl Request for ReadChunk {
    const SERVICE: &'static str = "download.read_chunk";
    type Response = Result<Bytes>;
}

#[derive(Serialize, Deserialize)]
struct ReleaseFileSet {
    file_set_id: u64,
}

impl Request for ReleaseFileSet {
    const SERVICE: &'static str = "download.release_file_set";
    type Response = Result<()>;
}

struct PinnedFiles {
    files: Vec<Arc<dyn DiskReader>>,
    last_read_time: Instant,
}

/// The source side: the files that this node has pinned for others.
pub(crate) struct FileServer {
    context: Arc<Context>,
    pinned: Mutex<BTreeMap<u64, PinnedFiles>>,
}

impl FileServer {
    pub fn start(context: &Arc<Context>) -> Arc<Self> {
        let file_server = Arc::new(Self { context: context.clone(), pinned: Mutex::default() });
        context.register(&file_server, Self::read_chunk);
        context.register(&file_server, |file_server, ReleaseFileSet { file_set_id }| async move {
            file_server.pinned.lock().remove(&file_set_id);
            Ok(())
        });
        context.environment().spawn(file_server.clone().expire_file_sets());
        file_server
    }

    pub fn pin_files(&self, files: Vec<Arc<dyn DiskReader>>) -> PinnedFileSet {
        let id = self.context.environment().generate_random();
        let byte_counts = files.iter().map(|file| file.byte_count()).collect();
        self.pinned.lock().insert(id, PinnedFiles { files, last_read_time: Instant::now() });
        PinnedFileSet { id, byte_counts }
    }

    async fn read_chunk(self: Arc<Self>, request: ReadChunk) -> Result<Bytes> {
        let ReadChunk { file_set_id, file_index, offset, max_byte_count } = request;
        let file = self.pinned.lock().get_mut(&file_set_id).and_then(|pinned| {
            pinned.last_read_time = Instant::now();
            pinned.files.get(file_index).cloned()
        });
        let file = file.ok_or(ClusterError::DownloadExpired(file_set_id))?;
        let range = offset..file.byte_count().min(offset.saturating_add(max_byte_count));
        let chunk = self.context.environment().run_blocking(move || file.read_range(range)).await;
        chunk.map_err(|error| ClusterError::DownloadUnreadable(file_set_id, error).into())
    }

    async fn expire_file_sets(self: Arc<Self>) {
        let timeout = self.context.settings().bulk_rpc_timeout;
        loop {
            tokio::time::sleep(timeout / 4).await;
            self.pinned.lock().retain(|_, pinned| pinned.last_read_time.elapsed() < timeout);
        }
    }
}

/// The recipient side. Dropping it releases the files on the source.
pub(crate) struct Download {
    context: Arc<Context>,
    source: NodeId,
    file_set: PinnedFileSet,
}

impl Download {
    pub fn new(context: &Arc<Context>, source: NodeId, file_set: PinnedFileSet) -> Self {
        Self { context: context.clone(), source, file_set }
    }

    pub fn file_count(&self) -> usize {
        self.file_set.byte_counts.len()
    }

    pub fn count_bytes(&self) -> u64 {
        self.file_set.byte_counts.iter().map(|byte_count| *byte_count as u64).sum()
    }

    /// Returns the chunks of a file in order; one empty chunk if the file is empty.
    pub fn read_chunks(&self, file_index: usize) -> impl Stream<Item = Result<Bytes>> + Unpin {
        let settings = self.context.settings();
        let max_byte_count = settings.download_chunk_bytes;
        let offsets = (0..self.file_set.byte_counts[file_index].max(1)).step_by(max_byte_count);
        let read_chunk = move |offset| {
            let (context, source, timeout) = (self.context.clone(), self.source, settings.bulk_rpc_timeout);
            let request = ReadChunk { file_set_id: self.file_set.id, file_index, offset, max_byte_count };
            // A task of its own keeps the request moving while the consumer writes an earlier chunk.
            let task = self.context.environment().spawn(async move { context.call(source, &request, timeout).await });
            async move { task.abort_on_drop().await.map_err(|_| ClusterError::Shutdown)? }
        };
        stream::iter(offsets).map(read_chunk).buffered(PIPELINE_DEPTH)
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        if self.context.environment().is_shut_down() {
            return;
        }
        let (context, source, request) =
            (self.context.clone(), self.source, ReleaseFileSet { file_set_id: self.file_set.id });
        let timeout = context.settings().rpc_timeout;
        self.context.environment().spawn(async move { context.call(source, &request, timeout).await });
    }
}

/// Limits the rate of this node's repair traffic, and lowers it with the query load.
pub(crate) struct Throttle {
    environment: Environment,
    idle_bytes_per_second: u64,
    busy_bytes_per_second: u64,
    /// The earliest time at which the rate admits more bytes.
    next_time: Mutex<Instant>,
}

impl Throttle {
    pub fn new(context: &Context) -> Self {
        let (environment, bytes_per_second) =
            (context.environment().clone(), context.settings().repair_bytes_per_second);
        Self::with_rate(environment, bytes_per_second.max(1), context.config.thread_count.max(1))
    }

    fn with_rate(environment: Environment, bytes_per_second: u64, thread_count: usize) -> Self {
        Self {
            environment,
            idle_bytes_per_second: bytes_per_second,
            busy_bytes_per_second: bytes_per_second.min(thread_count as u64 * BUSY_BYTES_PER_THREAD_SECOND),
            next_time: Mutex::new(Instant::now()),
        }
    }

    /// Waits until `next_time`, and advances it by the transfer time of `byte_count`.
    pub async fn wait_for_budget(&self, byte_count: usize) {
        let share = self.environment.get_transfer_share();
        let bytes_per_second =
            share * if share < 1.0 { self.busy_bytes_per_second } else { self.idle_bytes_per_second } as f64;
        let start_time = {
            let mut next_time = self.next_time.lock();
            let start_time = Instant::now().max(*next_time);
            *next_time = start_time + Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
            start_time
        };
        if start_time > Instant::now() {
            tokio::time::sleep_until(start_time).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{BoxFuture, join_all};
    use userseq_runtime::{Host, JobPriority};

    use super::*;

    /// A host whose queries leave `transfer_share` to background transfers. It runs nothing.
    struct LoadedHost {
        transfer_share: f64,
    }

    impl Host for LoadedHost {
        fn get_wall_time(&self) -> i64 {
            0
        }

        fn generate_random(&self) -> u64 {
            0
        }

        fn spawn_task(&self, _: BoxFuture<'static, ()>) {}

        fn spawn_blocking(&self, _: JobPriority, _: Box<dyn FnOnce() + Send>) {}

        fn get_transfer_share(&self) -> f64 {
            self.transfer_share
        }
    }

    /// Returns the rate in MB/s at which concurrent copies are admitted under a `--repair-rate` of `limit_megabytes` MB/s.
    async fn measure_rate(limit_megabytes: u64, thread_count: usize, transfer_share: f64) -> f64 {
        let environment = Environment::new(Arc::new(LoadedHost { transfer_share }));
        let throttle = Throttle::with_rate(environment, limit_megabytes * 1_000_000, thread_count);
        let start_time = Instant::now();
        // The first chunk is admitted at once, so the last one waits for 10,000 MB.
        join_all((0..=100).map(|_| throttle.wait_for_budget(100_000_000))).await;
        (10_000.0 / start_time.elapsed().as_secs_f64()).round()
    }

    #[tokio::test(start_paused = true)]
    async fn copies_beside_queries_are_limited_for_each_scan_thread() {
        assert_eq!(measure_rate(1000, 1, 1.0).await, 1000.0, "without queries, only the configured rate applies");
        assert_eq!(measure_rate(1000, 1, 0.8).await, 20.0);
        assert_eq!(measure_rate(1000, 8, 0.1).await, 20.0);
        assert_eq!(measure_rate(100, 8, 0.5).await, 50.0, "the configured rate is below the limit of 8 threads");
    }
}
