//! The JSON bodies and headers of the HTTP interface. `docs/http-api.md` lists the endpoints.
//!
//! Requests reject unknown fields. Responses accept them, so that an older client can read a newer node.

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use userseq_model::{Property, PropertyType, Schema};
use utoipa::ToSchema;

/// The request header that makes a commit safe to repeat.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// The response header of an export that names its snapshot.
pub const SNAPSHOT_HEADER: &str = "userseq-snapshot";
/// The content type of a slice that a loader has already sorted and encoded.
pub const SLICE_CONTENT_TYPE: &str = "application/vnd.userseq.slice";
/// The size limit of a live batch or a slice, as sent.
pub const MAX_EVENT_BODY_BYTES: usize = 128 << 20;

/// The body of every response whose status is not 2xx.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// The code and message.
    pub error: userseq_model::Error,
}

/// The body of a response that has nothing to report.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Empty {}

/// Creates a dataset or adds properties to it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DatasetDefinition {
    /// The type of each property: `string`, `integer`, `decimal` or `boolean`. Existing ones may be left out.
    #[serde(default)]
    #[schema(value_type = std::collections::BTreeMap<String, PropertyType>)]
    pub properties: IndexMap<String, PropertyType>,
    /// The order of event types that share a timestamp. It cannot change once the dataset exists.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event_order: Option<Vec<String>>,
}

impl DatasetDefinition {
    /// Declares the properties of `schema`, and its event order unless that is the default.
    pub fn from_schema(schema: &Schema) -> Self {
        let has_own_order = schema.event_order != Schema::default().event_order;
        Self { properties: index_properties(schema), event_order: has_own_order.then(|| schema.event_order.clone()) }
    }
}

/// Begins a bulk load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LoadRequest {
    /// Creates the dataset if it is missing. Aborting the load then drops it, unless something else has used it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dataset: Option<DatasetDefinition>,
}

/// A dataset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Dataset {
    /// The name in URLs.
    pub name: String,
    /// The type of each property, in the order of declaration.
    #[schema(value_type = std::collections::BTreeMap<String, PropertyType>)]
    pub properties: IndexMap<String, PropertyType>,
    /// The event types that come first among events with one timestamp.
    pub event_order: Vec<String>,
    /// The age at which events are deleted. Absent if they are kept forever.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_to_live_seconds: Option<u64>,
    /// Present if the dataset has lost acknowledged events.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

impl Dataset {
    /// Describes the dataset `name`, without a time to live.
    pub fn from_schema(name: &str, schema: &Schema) -> Self {
        Self {
            name: name.to_owned(),
            properties: index_properties(schema),
            event_order: schema.event_order.clone(),
            time_to_live_seconds: None,
            warning: None,
        }
    }

    /// Returns the dataset's schema.
    pub fn to_schema(&self) -> Schema {
        let properties =
            self.properties.iter().map(|(name, &property_type)| Property { name: name.clone(), property_type });
        Schema { properties: properties.collect(), event_order: self.event_order.clone() }
    }
}

fn index_properties(schema: &Schema) -> IndexMap<String, PropertyType> {
    schema.properties.iter().map(|property| (property.name.clone(), property.property_type)).collect()
}

/// The datasets that the caller may read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DatasetList {
    /// The datasets, by name.
    pub datasets: Vec<Dataset>,
}

/// The acknowledgement of a live batch or a bulk load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Commit {
    /// The position of the commit. Pass it as `min_snapshot` to read the commit.
    pub sequence: u64,
    /// The number of rows received, duplicates included.
    pub event_count: u64,
}

/// A bulk load. Beginning it again with the same idempotency key reports its progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Load {
    /// The id in URLs.
    pub load_id: u64,
    /// The parts that need not be sent again.
    pub finished_parts: Vec<u32>,
    /// The acknowledgement, if the load is already committed.
    pub committed: Option<Commit>,
}

/// The bulk loads of a dataset that are running, or were committed in the last day.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadList {
    /// The loads, oldest first.
    pub loads: Vec<LoadSummary>,
}

/// The progress of a bulk load.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadSummary {
    /// The id in URLs.
    pub load_id: u64,
    /// `open`, `committing` or `committed`.
    pub state: String,
    /// The number of finished parts.
    pub part_count: u64,
    /// The number of rows in those parts.
    pub event_count: u64,
    /// The position of the commit, once there is one.
    pub sequence: Option<u64>,
}

/// The position of a slice in a bulk load. The input order is by `part`, then `slice_index`, then row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SliceAddress {
    /// The number of the part.
    pub part: u32,
    /// Drawn at random each time a loader starts the part, so that two runs never mix their slices.
    pub attempt: u64,
    /// The index of the slice within the attempt, from 0.
    pub slice_index: u32,
}

/// The acknowledgement of a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StagedSlice {
    /// The number of rows in the slice.
    pub event_count: u64,
}

/// Declares that an attempt has staged all the slices of its part. The first finished attempt of a part counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishedPart {
    /// The attempt that staged the slices.
    pub attempt: u64,
    /// The number of slices.
    pub slice_count: u32,
    /// The number of rows in all of them.
    pub event_count: u64,
}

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
    /// The commits whose events of those users are lost. Absent if all earlier ones are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commits: Option<Vec<u64>>,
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

/// The queries that one node is coordinating and that the caller may cancel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QueryList {
    /// The queries, longest running first.
    pub queries: Vec<RunningQuery>,
}

/// A query in progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RunningQuery {
    /// The id that cancels it.
    pub id: String,
    /// The dataset that it reads.
    pub dataset: String,
    /// The name in the token of whoever sent it.
    pub caller: String,
    /// The time since it arrived.
    pub elapsed_seconds: f64,
    /// Its JSON text.
    pub query: String,
}
