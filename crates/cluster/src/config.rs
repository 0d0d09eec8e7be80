//! The settings of one node.

use std::time::Duration;

use userseq_catalog::CatalogConfig;
use userseq_engine::ScanRequest;
use userseq_storage::StoreOptions;

/// The memory for unflushed events on a node without a memory limit.
const DEFAULT_UNFLUSHED_BYTES: u64 = 2 << 30;
/// The memory for cached layers on a node without a memory limit.
const DEFAULT_CACHED_BYTES: u64 = 1 << 30;
/// The typical memory of an event between its parsing and its commit.
const PENDING_EVENT_BYTES: u64 = 128;
/// The typical size of an event in a small layer.
const MERGED_ROW_BYTES: u64 = 24;
/// The peak memory per row of the block that a load, a flush or a merge is building.
const BUILD_ROW_BYTES: u64 = 256;
/// The most bytes of segments that one node reads at a time for its stores, if memory allows.
const MAX_NODE_STEP_BYTES: u64 = 64 << 20;
/// About what the allocator holds beyond the live heap of a busy node, whatever its limit.
const ALLOCATOR_OVERHEAD_BYTES: u64 = 192 << 20;
const MIN_BLOCK_ROWS: u64 = 1 << 16;
/// The memory for scans on a node without a memory limit.
const DEFAULT_SCAN_BYTES: u64 = 16 << 30;
/// The size of a page of an export, if memory allows.
const MAX_EXPORT_PAGE_BYTES: u64 = 64 << 20;
/// The memory for encoding a page, as a multiple of its size.
const EXPORT_JOB_PAGE_COUNT: u64 = 3;
/// The event types that a dataset may have under any memory limit.
const MIN_EVENT_TYPE_LIMIT: u64 = 10_000;
/// Each block of each store keeps 1 to 2 KB in memory for every event type that it has.
const MEMORY_BYTES_PER_EVENT_TYPE: u64 = 500_000;
/// The datasets that a cluster may have under any memory limit.
const MIN_DATASET_LIMIT: usize = 64;
/// The memory of an open store and its tasks, however few events it has.
const STORE_BYTES: u64 = 32_000;

/// Everything that [`crate::Node::start`] needs besides its network endpoint and disk.
#[derive(Clone, Debug, Default)]
pub struct NodeConfig {
    /// The node's zone and join list, and the settings of the catalog.
    pub catalog: CatalogConfig,
    /// The number of threads that scan. It also bounds background work. With 0 the node starts no thread of its own.
    pub thread_count: usize,
    /// The number of bytes from which the node sizes its buffers. `None` selects fixed defaults.
    pub memory_limit: Option<u64>,
    /// Intervals and thresholds.
    pub settings: Settings,
    /// Without it, the node refuses programs.
    pub program_loader: Option<std::sync::Arc<dyn userseq_engine::ProgramLoader>>,
}

impl NodeConfig {
    /// Returns the memory from which the buffers of writes are sized.
    fn get_write_memory_limit(&self) -> Option<u64> {
        self.memory_limit.map(|limit| limit - ALLOCATOR_OVERHEAD_BYTES.min(limit / 2))
    }

    /// Returns the memory that all replicas together may use for applied events that are not flushed yet.
    pub(crate) fn get_unflushed_byte_limit(&self) -> u64 {
        self.get_write_memory_limit().map_or(DEFAULT_UNFLUSHED_BYTES, |limit| limit / 8)
    }

    /// Returns the memory that all replicas together may use for flushed events that are merged in memory only.
    pub(crate) fn get_cached_byte_limit(&self) -> u64 {
        self.get_write_memory_limit().map_or(DEFAULT_CACHED_BYTES, |limit| limit / 12)
    }

    /// Returns the memory that all running scans together may use.
    pub fn get_scan_byte_limit(&self) -> u64 {
        self.memory_limit.map_or(DEFAULT_SCAN_BYTES, |limit| limit / 2)
    }

    /// Returns the size beyond which the aggregate of a query is gathered in several rounds.
    pub(crate) fn get_partial_byte_limit(&self) -> usize {
        self.settings.max_partial_bytes.min(self.get_scan_byte_limit() as usize / 32)
    }

    /// Returns the number of events that may wait for their commit on this node.
    pub(crate) fn get_pending_event_limit(&self) -> usize {
        let affordable_count = self.get_write_memory_limit().map_or(u64::MAX, |limit| limit / 8 / PENDING_EVENT_BYTES);
        affordable_count.min(self.settings.max_pending_event_count as u64).clamp(1, u32::MAX.into()) as usize
    }

    /// Returns the most bytes of segments that this node reads at a time. Merging them takes about eight times as much.
    pub(crate) fn get_node_step_byte_limit(&self) -> u64 {
        self.get_write_memory_limit().map_or(MAX_NODE_STEP_BYTES, |limit| (limit / 64).min(MAX_NODE_STEP_BYTES))
    }

    /// Returns the memory for the segments that this node has read for its own and for other replicas.
    pub(crate) fn get_loaded_segment_bytes(&self) -> usize {
        self.get_write_memory_limit().map_or(usize::MAX, |limit| (limit / 32) as usize)
    }

    /// Returns the options of a store. Under a memory limit, building a block takes at most an eighth of it, and so do
    /// the layers merged in memory by as many stores as a node starts with.
    pub(crate) fn get_store_options(&self) -> StoreOptions {
        let mut options = self.settings.store.clone();
        if let Some(limit) = self.get_write_memory_limit() {
            let row_count = limit / 8 / self.catalog.initial_partition_count.max(1) as u64 / MERGED_ROW_BYTES;
            options.block_rows = options.block_rows.min((limit / 8 / BUILD_ROW_BYTES).max(MIN_BLOCK_ROWS) as usize);
            options.max_dictionary_bytes = options.max_dictionary_bytes.min((limit / 12) as usize);
            options.max_memory_layer_rows = options.max_memory_layer_rows.min(row_count as usize);
        }
        options
    }

    /// Returns the size of the staged rows that one job of a load reads into memory.
    pub(crate) fn get_load_job_bytes(&self) -> u64 {
        let affordable_bytes = self.memory_limit.map_or(u64::MAX, |limit| limit / 8 / self.get_job_limit() as u64);
        affordable_bytes.min(self.settings.max_load_job_bytes).max(1)
    }

    /// Returns the size of the staged files that are merged at a time.
    pub(crate) fn get_staged_merge_bytes(&self) -> usize {
        self.get_load_job_bytes().div_ceil(4) as usize
    }

    /// Returns the memory for staged rows that several jobs of a load read.
    pub(crate) fn get_shared_staged_bytes(&self) -> usize {
        self.get_load_job_bytes() as usize * self.get_job_limit()
    }

    /// Returns about the most memory of one page or batch of an export.
    pub fn get_export_page_bytes(&self) -> usize {
        self.memory_limit.map_or(MAX_EXPORT_PAGE_BYTES, |limit| (limit / 128).clamp(1, MAX_EXPORT_PAGE_BYTES)) as usize
    }

    /// Returns the number of pages of exports that may be encoded at a time.
    pub(crate) fn get_export_job_limit(&self) -> usize {
        let job_bytes = self.get_export_page_bytes() as u64 * EXPORT_JOB_PAGE_COUNT;
        (self.get_scan_byte_limit() / 4 / job_bytes).max(1) as usize
    }

    /// Returns the number of event types beyond which this node adds none to a dataset.
    pub(crate) fn get_event_type_limit(&self) -> usize {
        self.memory_limit.map_or(0, |limit| limit / MEMORY_BYTES_PER_EVENT_TYPE).max(MIN_EVENT_TYPE_LIMIT) as usize
    }

    /// Returns the number of datasets whose stores fit half of the memory, if each has `store_count` on this node.
    pub(crate) fn get_dataset_limit(&self, store_count: usize) -> usize {
        self.memory_limit.map_or(usize::MAX, |limit| {
            ((limit / 2 / STORE_BYTES) as usize / store_count.max(1)).max(MIN_DATASET_LIMIT)
        })
    }

    /// Returns the number of background jobs of one kind that may run at a time.
    pub(crate) fn get_job_limit(&self) -> usize {
        let job_bytes = self.get_store_options().block_rows as u64 * BUILD_ROW_BYTES;
        let affordable_count = self.get_write_memory_limit().map_or(u64::MAX, |limit| limit / 8 / job_bytes.max(1));
        affordable_count.min(self.thread_count.div_ceil(2) as u64).max(1) as usize
    }
}

/// The intervals and thresholds of the log, the replicas and repair. None of them affects an answer.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The shortest time between two group commits of one writer in a small cluster. A full segment does not wait.
    pub group_commit_interval: Duration,
    /// A segment takes no further batch once it has this many events.
    pub segment_event_count: usize,
    /// One node writes the log for every this many live events in an epoch.
    pub writer_event_count: u64,
    /// Live batches are refused while this node has this many events waiting for their commit, or fewer if
    /// memory is short.
    pub max_pending_event_count: usize,
    /// Once many have waited for longer than this, only as many may wait as the node commits in this time.
    pub max_commit_delay: Duration,
    /// Live batches are refused so that the replicas need a third of this for their backlog. If they make no progress,
    /// the backlog grows to this length.
    pub max_visibility_lag: Duration,
    /// A backlog of at most this many events causes no refusals, however old it is.
    pub max_unpublished_event_count: u64,
    /// A holder that has not synced a segment within this time is replaced by a fallback holder, or left out if none exists.
    pub fallback_delay: Duration,
    /// The timeout of a request that moves at most a few megabytes.
    pub rpc_timeout: Duration,
    /// The timeout of a request that stages a slice, flushes a store or reads an export page.
    pub bulk_rpc_timeout: Duration,
    /// The pause before a failed background step is retried, and the period of garbage collection.
    pub retry_interval: Duration,
    /// How long a segment may lack a copy before it is re-replicated.
    pub segment_repair_delay: Duration,
    /// The least time that a load which is prepared on enough replicas waits for the other live ones before it commits.
    pub straggler_timeout: Duration,
    /// The staged files of a load are merged once this many are waiting, however small they are. At least 2.
    pub staged_merge_file_count: usize,
    /// A store prepares a load in hash ranges whose staged rows have about this size, or less if memory is short.
    pub max_load_job_bytes: u64,
    /// The mean time between two flushes of a replica. The log is retained for up to twice as long.
    pub flush_interval: Duration,
    /// The mean time between two verifications of all checksums of a replica. A node with little data takes less.
    pub scrub_interval: Duration,
    /// A replica waits a second for every this many events of the dataset on its node, and at most 12 hours, before it
    /// rewrites its files without the deleted events.
    pub purge_events_per_second: u64,
    /// The rate at which this node copies replicas and segments from its peers.
    pub repair_bytes_per_second: u64,
    /// The tables that all readers together may have. Each costs every node a store for each of its partitions, which
    /// delays snapshots and erasures (`journal/tables.md`).
    pub max_reader_table_count: usize,
    /// Returns the bytes by which the process can grow within its memory limit, once its column cache has shrunk.
    pub read_free_bytes: fn() -> usize,
    /// The size of the requests that copy a file.
    pub download_chunk_bytes: usize,
    /// The approximate number of events that an export reads per request.
    pub export_page_event_count: u64,
    /// The disk space that must stay free besides the room for flushes, for new data to be accepted.
    pub reserved_disk_bytes: u64,
    /// In a cluster whose queries need a tree, one replica scans all of a group's events if they are fewer than this.
    pub min_divided_event_count: u64,
    /// The most memory of one partial aggregate, or less if memory is short.
    pub max_partial_bytes: usize,
    /// The width of the trees that carry requests to all nodes, and the size from which a zone relays the log. At least 2.
    pub fan_out: usize,
    /// The options of every store.
    pub store: StoreOptions,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            group_commit_interval: Duration::from_millis(10),
            segment_event_count: 128 << 10,
            writer_event_count: 60_000,
            max_pending_event_count: 2 << 20,
            max_commit_delay: Duration::from_millis(1500),
            max_visibility_lag: Duration::from_secs(15),
            max_unpublished_event_count: 1_000_000,
            fallback_delay: Duration::from_secs(1),
            rpc_timeout: Duration::from_secs(5),
            bulk_rpc_timeout: Duration::from_secs(120),
            retry_interval: Duration::from_millis(500),
            segment_repair_delay: Duration::from_secs(30),
            straggler_timeout: Duration::from_secs(30),
            staged_merge_file_count: 128,
            max_load_job_bytes: 2 << 30,
            flush_interval: Duration::from_secs(45),
            scrub_interval: Duration::from_secs(12 * 3600),
            purge_events_per_second: 100_000,
            repair_bytes_per_second: 1_000_000_000,
            max_reader_table_count: 1_000,
            read_free_bytes: || usize::MAX,
            download_chunk_bytes: 2 << 20,
            export_page_event_count: 1 << 20,
            min_divided_event_count: 8_000_000,
            max_partial_bytes: ScanRequest::DEFAULT_MAX_PARTIAL_BYTES,
            fan_out: 16,
            reserved_disk_bytes: 64 << 20,
            store: StoreOptions::default(),
        }
    }
}
