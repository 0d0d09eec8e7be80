//! The settings of one node.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use userseq_runtime::ClusterId;

use crate::AllowedLocation;

/// The settings of one node.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// The directory that holds all of the node's files.
    pub data_directory: PathBuf,
    /// The `HOST:PORT` to listen on. Anything but loopback requires `secret_file`.
    pub listen: String,
    /// The `HOST:PORT` at which other nodes and clients reach this one. Port 0 means the port that it listens on.
    pub advertise: String,
    /// The advertised addresses of some nodes of the cluster.
    pub join: Vec<String>,
    /// The only cluster that the node may belong to. `None` means the one that `join` leads to.
    pub cluster_id: Option<ClusterId>,
    /// The failure domain.
    pub zone: String,
    /// The number of scan threads. The default is the number of cores.
    pub thread_count: Option<usize>,
    /// The memory that the node may use, in bytes. The default is a share of that of its control group or machine.
    pub memory_limit: Option<u64>,
    /// Without `memory_limit`, the number of nodes that divide the memory of the control group or the machine.
    pub sharing_node_count: NonZeroU64,
    /// Makes the process's allocator return its free memory to the system.
    pub release_free_memory: fn(),
    /// Sets whether that allocator returns memory as soon as it is freed.
    pub set_eager_release: fn(bool),
    /// The bytes per second at which the node copies data from its peers. `None` selects the default.
    pub repair_rate: Option<u64>,
    /// The tables that all tokens without the role `write` may have together. `None` selects the default.
    pub max_reader_table_count: Option<usize>,
    /// How long a snapshot stays readable after a newer one is published. `None` selects the default.
    pub snapshot_retention: Option<Duration>,
    /// The mean time between two flushes of a replica. `None` selects the default.
    pub flush_interval: Option<Duration>,
    /// Gives any dataset time windows of about this many rows, so that fault tests cover them with few events. Off by
    /// default, because it slows queries and merges (`journal/time-windows.md`).
    pub window_row_count: Option<usize>,
    /// The file that holds the cluster secret. With it, all traffic uses TLS and clients need a token.
    pub secret_file: Option<PathBuf>,
    /// The S3 prefixes from which clients may have the node load.
    pub allowed_locations: Vec<AllowedLocation>,
    /// The S3 prefixes to which schedules may write.
    pub allowed_outputs: Vec<AllowedLocation>,
}

impl NodeConfig {
    /// Returns the settings of a node that listens on a free loopback port and joins nobody.
    pub fn new(data_directory: PathBuf) -> Self {
        Self {
            data_directory,
            listen: "127.0.0.1:0".to_owned(),
            advertise: "127.0.0.1:0".to_owned(),
            join: Vec::new(),
            cluster_id: None,
            zone: "default".to_owned(),
            thread_count: None,
            memory_limit: None,
            sharing_node_count: NonZeroU64::MIN,
            release_free_memory: || (),
            set_eager_release: |_| (),
            repair_rate: None,
            max_reader_table_count: None,
            snapshot_retention: None,
            flush_interval: None,
            window_row_count: None,
            secret_file: None,
            allowed_locations: Vec::new(),
            allowed_outputs: Vec::new(),
        }
    }

    /// Returns `memory_limit` or its default, unless the memory of the machine is unknown.
    pub fn resolve_memory_limit(&self) -> Option<u64> {
        self.memory_limit.or_else(|| Some(crate::memory::read_machine_memory_bytes().ok()? / self.sharing_node_count))
    }
}
