//! A cluster of in-memory nodes that records its commits and compares exports with the reference engine.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use userseq_catalog::{CatalogConfig, CatalogState, LoadPart};
use userseq_cluster::{Node, NodeConfig, Settings, SliceAddress};
use userseq_model::{ErrorCode, Event, EventBatch, OwnedId, PropertyType, Result, Schema, Sequence, Value};
use userseq_reference::{Commit, CommitKind, Dataset};
use userseq_runtime::memory::{MemoryHost, MemoryNetwork};
use userseq_storage::{MemoryDisk, Slice, StoreOptions};

pub const DATASET: &str = "events";
/// In simulated time.
const TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub fn create_schema() -> Schema {
    Schema::with_properties([("version", PropertyType::Integer)]).unwrap()
}

/// Returns one event per id. Two calls give the same id the same identity, and differ only in `version`.
pub fn create_batch(event_ids: Range<i64>, version: i64) -> EventBatch {
    let create_event = |event_id: i64| Event {
        user_id: OwnedId::parse(&(event_id % 97).to_string()),
        timestamp: 1_700_000_000_000_000 + event_id % 1000 * 1_000_000,
        event_type: ["click", "purchase"][event_id as usize % 2].to_owned(),
        event_id: OwnedId::parse(&event_id.to_string()),
        properties: [("version".to_owned(), Value::Integer(version))].into(),
    };
    EventBatch::from_events(&create_schema(), &event_ids.map(create_event).collect::<Vec<_>>())
}

pub fn encode_slice(batch: &EventBatch) -> Bytes {
    Slice::from_batches(std::slice::from_ref(batch)).unwrap().as_bytes().clone()
}

/// Returns settings under which a few hundred events reach every path.
pub fn create_config() -> NodeConfig {
    let catalog = CatalogConfig {
        initial_partition_count: 2,
        partitions_per_node: 2,
        repair_delay: Duration::from_secs(30),
        snapshot_retention: Duration::from_secs(10),
        ..CatalogConfig::default()
    };
    let settings = Settings {
        segment_repair_delay: Duration::from_secs(3),
        flush_interval: Duration::from_secs(4),
        scrub_interval: Duration::from_secs(20),
        download_chunk_bytes: 1 << 10,
        export_page_event_count: 100,
        reserved_disk_bytes: 1 << 20,
        store: StoreOptions { block_rows: 64, run_rows: 256, ..StoreOptions::default() },
        ..Settings::default()
    };
    NodeConfig { catalog, settings, ..NodeConfig::default() }
}

/// Repeats `operation` while it fails with an error that a client would retry.
pub async fn retry<T>(mut operation: impl AsyncFnMut() -> Result<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match operation().await {
            Ok(value) => return value,
            Err(error) => {
                let is_transient = error.code.http_status() >= 500 || error.code == ErrorCode::Overloaded;
                assert!(is_transient && Instant::now() < deadline, "the operation failed: {error}");
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        sleep(POLL_INTERVAL).await;
    }
}

pub struct Cluster {
    pub network: MemoryNetwork,
    pub disks: Vec<MemoryDisk>,
    pub commits: Vec<Commit>,
    /// The host of each node's newest boot.
    pub hosts: BTreeMap<usize, Arc<MemoryHost>>,
    config: NodeConfig,
    nodes: Vec<Option<Node>>,
}

impl Cluster {
    /// Starts `node_count` nodes in three zones, with an empty dataset.
    pub async fn start(node_count: usize, config: NodeConfig) -> Self {
        let filter = tracing_subscriber::EnvFilter::new(std::env::var("USERSEQ_LOG").unwrap_or_else(|_| "off".into()));
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let (network, commits) = (MemoryNetwork::new(1), Vec::new());
        let mut cluster =
            Self { network, disks: Vec::new(), commits, hosts: BTreeMap::new(), config, nodes: Vec::new() };
        for _ in 0..node_count {
            cluster.add_node().await;
        }
        retry(async || Ok(cluster.node(0).catalog().init(node_count).await?)).await;
        retry(async || cluster.node(0).put_dataset(DATASET, create_schema().properties, None).await).await;
        cluster.wait_until_healthy().await;
        cluster
    }

    pub fn get_address(index: usize) -> String {
        format!("host{index}:1")
    }

    pub fn node(&self, index: usize) -> &Node {
        self.nodes[index].as_ref().expect("the node is running")
    }

    fn iter_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().flatten()
    }

    /// Returns the most advanced catalog state of any running node.
    pub fn get_state(&self) -> Arc<CatalogState> {
        self.iter_nodes().map(|node| node.catalog().get_state()).max_by_key(|state| state.position).unwrap()
    }

    pub async fn add_node(&mut self) {
        self.disks.push(MemoryDisk::new());
        self.nodes.push(None);
        self.start_node(self.nodes.len() - 1).await;
    }

    pub async fn start_node(&mut self, index: usize) {
        let mut config = self.config.clone();
        config.catalog.zone = format!("zone{}", index % 3);
        config.catalog.join = (0..self.nodes.len().min(3)).map(Self::get_address).collect();
        let (rpc, host) = self.network.add_node(&Self::get_address(index));
        self.hosts.insert(index, host);
        self.nodes[index] = Some(Node::start(config, rpc, Arc::new(self.disks[index].clone())).await.unwrap());
    }

    /// Stops a node and drops its unsynced writes.
    pub async fn cut_power(&mut self, index: usize) {
        self.nodes[index].take().expect("the node is running").shut_down().await;
        self.disks[index] = self.disks[index].lose_power();
    }

    pub async fn shut_down(self) {
        for node in self.iter_nodes() {
            node.shut_down().await;
        }
    }

    pub async fn restart_on_disk(&mut self, index: usize, disk: MemoryDisk) {
        self.cut_power(index).await;
        self.disks[index] = disk;
        self.start_node(index).await;
    }

    pub fn list_files(&self, index: usize, prefix: &str) -> Vec<String> {
        self.disks[index].list_all_files().into_iter().filter(|path| path.starts_with(prefix)).collect()
    }

    /// Commits a live batch through node `index`, with retries.
    pub async fn ingest(&mut self, index: usize, event_ids: Range<i64>) -> u64 {
        let version = self.commits.len() as i64;
        let (batches, key) = (vec![create_batch(event_ids, version)], format!("commit {version}"));
        let sequence =
            retry(async || self.node(index).ingest(DATASET, batches.clone(), Some(&key)).await).await.sequence;
        self.commits.push(Commit { sequence: sequence.0, kind: CommitKind::Live, batches });
        sequence.0
    }

    /// Stages `batches` as the slices of one part through node `index`, with retries.
    pub async fn stage_part(&self, index: usize, load_id: u64, part: u32, attempt: u64, batches: &[EventBatch]) {
        let (node, mut event_count) = (self.node(index), 0);
        for (batch, slice_index) in batches.iter().zip(0..) {
            let address = SliceAddress { part, attempt, slice_index };
            event_count += retry(async || node.add_load_slice(load_id, address, encode_slice(batch)).await).await;
        }
        let finished_part = LoadPart { attempt, slice_count: batches.len() as u32, event_count };
        retry(async || node.finish_load_part(load_id, part, finished_part).await).await;
    }

    /// Begins a load and stages its only part. Returns its id and its rows.
    pub async fn stage_load(&self, index: usize, event_ids: Range<i64>) -> (u64, Vec<EventBatch>) {
        let (middle, version) = (event_ids.start.midpoint(event_ids.end), -1 - self.commits.len() as i64);
        let batches =
            vec![create_batch(event_ids.start..middle, version), create_batch(middle..event_ids.end, version)];
        let load_id = retry(async || self.node(index).begin_load(DATASET, None).await).await.load_id;
        self.stage_part(index, load_id, 0, 7, &batches).await;
        (load_id, batches)
    }

    pub async fn commit_load(&mut self, index: usize, (load_id, batches): (u64, Vec<EventBatch>)) -> u64 {
        let sequence = retry(async || self.node(index).commit_load(load_id).await).await.sequence;
        self.commits.push(Commit { sequence: sequence.0, kind: CommitKind::Bulk, batches });
        sequence.0
    }

    pub async fn load(&mut self, index: usize, event_ids: Range<i64>) -> u64 {
        let load = self.stage_load(index, event_ids).await;
        self.commit_load(index, load).await
    }

    /// Waits until every running node is ready and every partition has all its replicas, with no move in progress.
    pub async fn wait_until_healthy(&self) {
        let is_healthy = async || {
            let state = self.get_state();
            let mut nodes = self.iter_nodes();
            let is_up = nodes.all(|node| node.check_ready().is_ok() && state.is_up(node.catalog().node_id()));
            let is_stable = state.placement.partitions.iter().all(|partition| partition.incoming.is_empty());
            let status = self.iter_nodes().next().unwrap().get_status().await;
            is_up && is_stable && status.is_ok_and(|status| status.under_replicated_partitions == 0)
        };
        wait_until("the cluster is healthy", is_healthy).await;
    }

    /// Waits until the log floor has passed every commit.
    pub async fn wait_until_log_is_truncated(&self) {
        let last_sequence = self.get_last_sequence();
        wait_until("the log is truncated", async || self.get_state().log_floor >= Sequence(last_sequence)).await;
    }

    fn get_last_sequence(&self) -> u64 {
        self.commits.iter().map(|commit| commit.sequence).max().unwrap_or(0)
    }

    /// Checks that each running node exports exactly the recorded commits. A node exports its own replicas first.
    pub async fn check_events(&self) {
        let last_sequence = self.get_last_sequence();
        for node in self.iter_nodes() {
            let is_visible = async || node.catalog().get_state().published.sequence >= Sequence(last_sequence);
            wait_until("the last commit is visible", is_visible).await;
            let events = retry(async || read_events(node.export(DATASET, None).await?).await).await;
            self.compare_events(&events, last_sequence);
        }
    }

    pub fn compare_events(&self, events: &[Event], sequence: u64) {
        let expected: HashSet<Event> = Dataset::replay(&create_schema(), &self.commits).iter_events(sequence).collect();
        let actual: HashSet<Event> = events.iter().cloned().collect();
        assert_eq!(events.len(), expected.len(), "the event count of snapshot {sequence}");
        assert_eq!(actual.difference(&expected).next(), None, "an unexpected event in snapshot {sequence}");
    }
}

pub async fn read_events(mut export: userseq_cluster::Export) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    while let Some(batch) = export.read_batch().await? {
        events.extend(batch.iter_events());
    }
    Ok(events)
}
