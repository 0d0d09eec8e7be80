//! The settings of the catalog on one node.

use std::sync::Arc;
use std::time::Duration;

use userseq_disk::Disk;
use userseq_runtime::ClusterId;

/// The identity of a node, and the intervals and thresholds that it applies. Use the same thresholds on every node.
#[derive(Debug, Clone)]
pub struct CatalogConfig {
    /// The addresses of nodes to ask for the cluster. It may include this node's own.
    pub join: Vec<String>,
    /// The only cluster that this node may belong to. `None` means the one that `join` leads to.
    pub cluster_id: Option<ClusterId>,
    /// The failure zone of this node.
    pub zone: String,
    /// The machine of this node. `None` means the host part of its advertised address.
    pub machine: Option<String>,
    /// Files that outlast the process but not the machine's boot, and that no copy of the node's disk includes. With
    /// them, a voter whose process restarts need not wait for a dead one.
    pub volatile_disk: Option<Arc<dyn Disk>>,
    /// The number of partitions of a new cluster, raised to `partitions_per_node` for each node.
    pub initial_partition_count: usize,
    /// Partitions are split until each node can store about this many. `journal/scattered-placement.md` has their cost.
    pub partitions_per_node: usize,
    /// A cluster with at least this many nodes gives each node many peers. A smaller one would use nearly every possible
    /// replica set for that, and so prefers disjoint ones.
    pub scattered_node_count: usize,
    /// A partition with more events is split.
    pub max_partition_event_count: u64,
    /// The number of moves that one node receives at a time.
    pub max_moves_per_node: usize,
    /// A cluster with at least this many nodes has five voters instead of three.
    pub five_voter_node_count: usize,
    /// The time between epochs.
    pub epoch_interval: Duration,
    /// The time between Raft heartbeats. A dead leader is replaced after about ten of them.
    pub heartbeat_interval: Duration,
    /// A node that is silent for this long is probed, and declared down if the probes fail.
    pub failure_timeout: Duration,
    /// How long a node may be down before its replicas are rebuilt elsewhere and it stops holding the log floor.
    pub repair_delay: Duration,
    /// Replaces `repair_delay` for the nodes of a partition that has one live replica left.
    pub last_copy_repair_delay: Duration,
    /// How long a snapshot stays readable after a newer one is published.
    pub snapshot_retention: Duration,
    /// An uncommitted load without activity for this long is aborted.
    pub load_timeout: Duration,
    /// How long a command is retried before it fails with `no_quorum`.
    pub proposal_timeout: Duration,
    /// How long a write waits for nodes that answer, but whose disks have not synced it.
    pub disk_stall_timeout: Duration,
    /// The state is saved and the Raft log truncated after this many entries, and up to half as many more.
    pub checkpoint_entry_count: u64,
    /// The same happens once this many bytes were appended to the log, all of which a voter also holds in memory.
    pub checkpoint_log_bytes: usize,
}

impl CatalogConfig {
    pub(crate) fn admits_cluster(&self, cluster_id: ClusterId) -> bool {
        self.cluster_id.is_none_or(|expected| expected == cluster_id)
    }
}

impl Default for CatalogConfig {
    fn default() -> Self {
        Self {
            join: Vec::new(),
            cluster_id: None,
            zone: "default".to_owned(),
            machine: None,
            volatile_disk: None,
            initial_partition_count: 16,
            partitions_per_node: 8,
            scattered_node_count: 7,
            max_partition_event_count: 1_000_000_000,
            max_moves_per_node: 4,
            five_voter_node_count: 15,
            epoch_interval: Duration::from_secs(1),
            heartbeat_interval: Duration::from_millis(150),
            failure_timeout: Duration::from_secs(2),
            repair_delay: Duration::from_secs(300),
            last_copy_repair_delay: Duration::from_secs(5),
            snapshot_retention: Duration::from_secs(75),
            load_timeout: Duration::from_secs(3600),
            proposal_timeout: Duration::from_secs(10),
            disk_stall_timeout: Duration::from_secs(60),
            checkpoint_entry_count: 20_000,
            checkpoint_log_bytes: 32 << 20,
        }
    }
}
