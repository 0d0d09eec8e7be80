//! A cluster of catalogs whose replicas are simulated: they report whatever the placement asks of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use userseq_catalog::*;
use userseq_disk::MemoryDisk;
use userseq_model::HashRange;
use userseq_runtime::memory::{MemoryHost, MemoryNetwork};
use userseq_runtime::{Environment, NodeId};

const COPY_DURATION: Duration = Duration::from_secs(1);
/// The simulated data: events per hash range. The second range is a hot spot.
const EVENT_COUNTS: [(HashRange, f64); 2] =
    [(HashRange::FULL, 1e8), (HashRange { first: 0, last: u64::MAX / 16 }, 3e7)];

pub struct Node {
    pub catalog: Catalog,
    pub environment: Environment,
    pub host: Arc<MemoryHost>,
    pub disk: MemoryDisk,
}

pub struct Cluster {
    pub network: MemoryNetwork,
    pub nodes: Vec<Node>,
    pub config: CatalogConfig,
    /// Added to the index of a node to give the number in its address.
    pub address_offset: usize,
}

pub fn get_address(index: usize) -> String {
    format!("node{index}:1")
}

pub fn from_seconds(second_count: u64) -> Duration {
    Duration::from_secs(second_count)
}

pub fn count_events(range: HashRange) -> u64 {
    let count_part = |(part, event_count): (HashRange, f64)| {
        Some(event_count * part.intersect(range)?.width() as f64 / part.width() as f64)
    };
    EVENT_COUNTS.into_iter().filter_map(count_part).sum::<f64>() as u64
}

impl Cluster {
    pub async fn start(node_count: usize, seed: u64) -> Self {
        let config =
            CatalogConfig { repair_delay: from_seconds(30), checkpoint_entry_count: 50, ..CatalogConfig::default() };
        Self::start_with(node_count, seed, config).await
    }

    pub async fn start_with(node_count: usize, seed: u64, config: CatalogConfig) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        drop(tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init());
        let mut cluster = Self { network: MemoryNetwork::new(seed), nodes: Vec::new(), config, address_offset: 0 };
        cluster.add_nodes(node_count).await;
        assert_eq!(cluster.nodes[0].catalog.init(node_count).await, Ok(true));
        cluster.wait_until_settled().await;
        cluster
    }

    pub async fn add_nodes(&mut self, node_count: usize) {
        self.config.join = (0..self.nodes.len() + node_count).take(3).map(get_address).collect();
        for _ in 0..node_count {
            let node = self.boot(self.nodes.len(), MemoryDisk::new()).await;
            self.nodes.push(node);
        }
    }

    async fn boot(&self, index: usize, disk: MemoryDisk) -> Node {
        self.try_boot(index, disk).await.unwrap()
    }

    /// Starts a node at the address of `index`, without adding it to `nodes`.
    pub async fn try_boot(&self, index: usize, disk: MemoryDisk) -> Result<Node, CatalogError> {
        let (rpc, host) = self.network.add_node(&get_address(self.address_offset + index));
        let environment = rpc.environment().clone();
        let config = CatalogConfig { zone: format!("zone{}", index % 3), ..self.config.clone() };
        let catalog = Catalog::start(rpc, Arc::new(disk.clone()), config).await?;
        environment.spawn(simulate_replicas(catalog.clone()));
        Ok(Node { catalog, environment, host, disk })
    }

    /// Stops node `index` at once. [`Self::restart`] then drops its unsynced writes.
    pub fn kill(&self, index: usize) {
        let node = &self.nodes[index];
        node.environment.shut_down();
        node.host.resume();
    }

    pub async fn restart(&mut self, index: usize) {
        let node = &self.nodes[index];
        let disk = node.disk.lose_power_partially(|count| node.environment.generate_random() as usize % (count + 1));
        self.restart_with_disk(index, disk).await;
    }

    pub async fn restart_with_disk(&mut self, index: usize, disk: MemoryDisk) {
        self.kill(index);
        self.nodes[index] = self.boot(index, disk).await;
    }

    pub fn isolate(&self, index: usize) {
        for other in 0..self.nodes.len() {
            self.network.block_link(&get_address(index), &get_address(other));
            self.network.block_link(&get_address(other), &get_address(index));
        }
    }

    pub fn cut_links(&self, left_indexes: &[usize], right_indexes: &[usize]) {
        for left in left_indexes.iter().copied().map(get_address) {
            for right in right_indexes.iter().copied().map(get_address) {
                self.network.block_link(&left, &right);
                self.network.block_link(&right, &left);
            }
        }
    }

    pub fn iter_running(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| !node.environment.is_shut_down())
    }

    /// Returns the newest state on any running node.
    pub fn get_state(&self) -> Arc<CatalogState> {
        self.iter_running().map(|node| node.catalog.get_state()).max_by_key(|state| state.position).unwrap()
    }

    pub fn get_id(&self, index: usize) -> NodeId {
        self.nodes[index].catalog.node_id()
    }

    pub fn find_index(&self, node_id: NodeId) -> usize {
        self.nodes.iter().position(|node| node.catalog.node_id() == node_id).unwrap()
    }

    pub fn find_leader(&self) -> usize {
        self.find_index(self.get_state().leader.unwrap())
    }

    pub fn list_voters(&self) -> Vec<usize> {
        let state = self.get_state();
        (0..self.nodes.len()).filter(|index| state.voters.contains(self.get_id(*index))).collect()
    }

    pub async fn wait_until(&self, description: &str, condition: impl Fn(&CatalogState) -> bool) {
        let deadline = Instant::now() + from_seconds(600);
        while !condition(&self.get_state()) {
            let list_errors =
                || self.iter_running().filter_map(|node| node.catalog.check_ready().err()).collect::<Vec<_>>();
            assert!(Instant::now() < deadline, "timeout: {description}\n{:#?}\n{:?}", list_errors(), self.get_state());
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Waits until every running node is ready and up, and neither voters nor placement have changed for a while.
    pub async fn wait_until_settled(&self) {
        let is_up = |state: &CatalogState, node: &Node| {
            let is_registered =
                |member: &Member| member.boot_id == node.catalog.boot_id() && member.down_since.is_none();
            node.catalog.is_ready() && state.members.get(&node.catalog.node_id()).is_some_and(is_registered)
        };
        let get_version = |state: &CatalogState| (state.placement.version, state.voters.position, state.member_version);
        for _ in 0..200 {
            self.wait_until("all nodes are up", |state| self.iter_running().all(|node| is_up(state, node))).await;
            let before = self.get_state();
            self.wait_until("the clock advances", |state| state.clock > before.clock + from_seconds(8)).await;
            if get_version(&self.get_state()) == get_version(&before) {
                return;
            }
        }
        panic!("the cluster keeps changing: {:?}", self.get_state());
    }

    /// Commits one batch through node `index` under a new lease.
    pub async fn commit(&self, index: usize, key: &str) -> Result<u64, CatalogError> {
        let (catalog, environment) = (&self.nodes[index].catalog, &self.nodes[index].environment);
        let dataset =
            catalog.propose(PutDataset { name: "events".into(), properties: Vec::new(), event_order: None }).await?;
        let (owner, boot_id) = (catalog.node_id(), catalog.boot_id());
        let lease_id = catalog.propose(OpenLease { owner, boot_id, token: environment.generate_random() }).await?;
        let state = catalog.get_state();
        let holders =
            state.members.values().filter(|member| member.lifecycle == Lifecycle::Active).map(|member| member.peer.id);
        let batches = vec![NewBatch::new(dataset.id, 10, Some(IdempotencyKey::hash_legacy(dataset.id, key)))];
        let segment =
            NewSegment { number: 0, holders: holders.take(3).collect(), byte_count: 100, batches, rows: Vec::new() };
        Ok(catalog.propose(CommitSegments { lease_id, segments: vec![segment] }).await?[0][0].0)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.kill(index));
    }
}

async fn simulate_replicas(catalog: Catalog) {
    catalog.wait_until_ready().await;
    let mut states = catalog.watch_state();
    let mut copy_starts = BTreeMap::new();
    loop {
        let state = states.borrow_and_update().clone();
        let describe = |partition: &Partition| {
            let incoming = partition.incoming.iter().find(|incoming| incoming.target == catalog.node_id());
            let start =
                incoming.map(|incoming| *copy_starts.entry(incoming.start_version).or_insert_with(Instant::now));
            RangeProgress {
                range: partition.range,
                applied_sequence: state.closed_sequence,
                durable_sequence: state.closed_sequence,
                event_count: count_events(partition.range),
                byte_count: 10 * count_events(partition.range),
                is_recovering: start.is_some_and(|start| start.elapsed() < COPY_DURATION),
            }
        };
        let partitions =
            state.placement.partitions.iter().filter(|partition| partition.is_stored_on(catalog.node_id()));
        let ranges = partitions.map(describe).collect();
        catalog.report_progress(Progress {
            incomplete_ranges: Vec::new(),
            placement_version: state.placement.version,
            ranges,
            available_bytes: 1 << 40,
        });
        states.changed().await.unwrap();
    }
}
