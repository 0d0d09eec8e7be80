//! The bodies that describe and change the cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The state of the cluster as one node sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The value for `userseq node --cluster-id`.
    #[serde(default)]
    pub cluster_id: String,
    /// The members.
    pub nodes: Vec<NodeStatus>,
    /// The number of partitions with fewer live, current replicas than the cluster can hold.
    pub under_replicated_partitions: u64,
    /// The number of partitions with no live, current replica.
    pub unavailable_partitions: u64,
    /// The number of partitions.
    pub partition_count: u64,
    /// The newest snapshot that queries can read.
    pub snapshot: u64,
    /// The watermark of that snapshot, in RFC 3339.
    pub watermark: String,
    /// The current time minus the watermark.
    pub lag_seconds: f64,
    /// The acknowledged events that an operator has abandoned.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub losses: Vec<Loss>,
}

/// Acknowledged events that a dataset no longer has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    /// The name of the dataset.
    pub dataset: String,
    /// The commit that recorded the loss. Later commits are complete.
    pub sequence: u64,
    /// The hashes of the users concerned.
    pub range: String,
    /// The share of all hashes that `range` covers.
    pub user_share: f64,
    /// The commits whose events of those users are lost. Absent if all earlier ones are, or those of `interval`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commits: Option<Vec<u64>>,
    /// The commits above the first sequence and up to the second are lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub interval: Option<[u64; 2]>,
}

/// The newest snapshot that queries on one node can read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotStatus {
    /// Its sequence.
    pub snapshot: u64,
    /// Its watermark, in RFC 3339.
    pub watermark: String,
    /// The current time minus the watermark.
    pub lag_seconds: f64,
    /// The `now` of relative times, in RFC 3339. Unlike `lag_seconds`, it is corrected by the clocks of other nodes.
    #[serde(default)]
    pub now: String,
}

/// One member of the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    /// The id of its data directory, in hexadecimal.
    pub id: String,
    /// The base URL of its HTTP interface.
    pub url: String,
    /// Its failure domain.
    pub zone: String,
    /// `up`, `down`, `draining`, `removed` or `replaced`.
    pub state: String,
    /// Whether it did not answer this request in time, whatever its `state`. Then `event_count` and `disk_bytes` are 0.
    #[serde(default)]
    pub is_unresponsive: bool,
    /// Whether it votes in the catalog.
    pub voter: bool,
    /// Whether it leads the catalog.
    pub leader: bool,
    /// The number of partitions of which it is a replica.
    pub partition_count: u64,
    /// The number of events in those replicas.
    pub event_count: u64,
    /// Their size on disk.
    pub disk_bytes: u64,
}

/// The placement of the hash space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PartitionList {
    /// The partitions, in hash order.
    pub partitions: Vec<Partition>,
}

/// A contiguous range of user hashes and the nodes that store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Partition {
    /// The first and last hash in hexadecimal, joined by `-`.
    pub range: String,
    /// The URLs of its replicas, including those that are down.
    pub replicas: Vec<String>,
    /// The URLs of the nodes that are copying it.
    pub incoming: Vec<String>,
}

/// Founds a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct InitRequest {
    /// The number of nodes to wait for before the partitions are placed. The default is 1.
    pub node_count: usize,
}

impl Default for InitRequest {
    fn default() -> Self {
        Self { node_count: 1 }
    }
}

/// The outcome of an [`InitRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InitResponse {
    /// Whether this request founded the cluster. If not, it already existed.
    pub created: bool,
}

/// Drains a node and removes it from the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeRemoval {
    /// The node's id, URL or advertised `HOST:PORT`.
    pub node: String,
}

/// Removes lost nodes and gives up the data that only they had.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DataAbandonment {
    /// The id, URL or advertised `HOST:PORT` of every node that is down.
    pub lost_nodes: Vec<String>,
}
