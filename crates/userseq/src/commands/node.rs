//! `userseq node`.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use userseq_server::{AllowedLocation, ClusterId, NodeConfig, NodeExit, ServerError, run_node};

use crate::allocator::{adapt_to_memory_limit, release_free_memory, set_eager_release};
use crate::connection::parse_duration;
use crate::directory_lock::lock_directory;
use crate::logging::{LogFormat, start_logging};
use crate::restart::RestartBackoff;
use crate::signals::TerminationSignals;

#[derive(Args)]
#[command(after_help = "Logs go to standard error. USERSEQ_LOG sets their level, for example `debug`.")]
pub struct NodeArguments {
    /// A TOML file whose keys are the options below. An option on the command line replaces its value there
    #[arg(long, value_name = "FILE")]
    pub(super) config: Option<PathBuf>,
    /// The directory for all of this node's files
    #[arg(long, value_name = "DIR", required_unless_present = "config")]
    data_dir: Option<PathBuf>,
    /// The address for clients and other nodes. Anything but loopback requires --secret-file
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7700")]
    listen: String,
    /// The address at which others reach this node [default: the value of --listen]
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// The advertised addresses of some nodes of the cluster; this node may be among them
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    join: Vec<String>,
    /// Belong only to the cluster with this id, which `userseq status` shows
    #[arg(long, value_name = "ID")]
    cluster_id: Option<ClusterId>,
    /// The failure domain; the replicas of a partition are placed in different zones
    #[arg(long, default_value = "default")]
    zone: String,
    /// The number of threads that scan [default: the number of cores]
    #[arg(long, value_name = "T")]
    pub(super) threads: Option<NonZeroUsize>,
    /// The memory that the node may use, the cached pages of its files included, such as 512MiB or 64GB
    /// [default: the memory of its control group or machine]
    #[arg(long, value_name = "SIZE", value_parser = parse_memory_limit)]
    memory_limit: Option<u64>,
    /// The number of nodes that divide the memory of this machine, without `--memory-limit`
    #[arg(long, value_name = "N", default_value = "1")]
    nodes_on_machine: NonZeroU64,
    /// The bytes per second at which the node copies data for repair and rebalancing [default: 1GB]
    #[arg(long, value_name = "SIZE")]
    repair_rate: Option<ByteSize>,
    /// The tables and audiences that all readers may have together. Each costs every node memory and CPU time. Use one
    /// value on all nodes [default: 1000]
    #[arg(long = "max-reader-tables", value_name = "N")]
    max_reader_table_count: Option<usize>,
    /// How long a snapshot stays readable after a newer one is published, from 1s to 10m. It is five times longer while
    /// a node is down. Use one value on all nodes [default: 75s]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    snapshot_retention: Option<Duration>,
    /// The mean time between two flushes, which truncate the log and delete replaced files, from 1s to 10m. A shorter
    /// one writes more [default: 45s]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    flush_interval: Option<Duration>,
    /// For fault tests: give any dataset time windows of about this many rows
    #[arg(long = "window-rows", value_name = "N", hide = true)]
    window_row_count: Option<NonZeroUsize>,
    /// The cluster's secret, from `userseq secret create`. It turns on TLS and tokens
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// Let DATASET, or else tokens for all datasets, load from this prefix with the node's AWS_* variables (repeatable)
    #[arg(long = "allow-location", value_name = "[DATASET=]s3://BUCKET/PREFIX")]
    allowed_locations: Vec<AllowedLocation>,
    /// Let the schedules of DATASET, or else of tokens for all datasets, write below this prefix (repeatable)
    #[arg(long = "allow-output", value_name = "[DATASET=]s3://BUCKET/PREFIX")]
    allowed_outputs: Vec<AllowedLocation>,
    /// The form of log records
    #[arg(long, value_enum, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

/// A smaller size is most likely a number whose unit was left out.
fn parse_memory_limit(text: &str) -> Result<u64> {
    let size: ByteSize = text.parse().map_err(anyhow::Error::msg)?;
    ensure!(size >= ByteSize::mib(1), "{size} is too small; give a unit, as in 512MiB");
    Ok(size.as_u64())
}

fn parse_interval(text: &str) -> Result<Duration> {
    let duration = parse_duration(text)?;
    ensure!((Duration::from_secs(1)..=Duration::from_mins(10)).contains(&duration), "expected 1s to 10m");
    Ok(duration)
}

impl NodeArguments {
    pub async fn run(self) -> Result<()> {
        start_logging(self.log_format)?;
        let data_directory = self.data_dir.context("pass --data-dir, or set data-dir in the configuration file")?;
        let _lock = lock_directory(&data_directory).await?;
        let config = NodeConfig {
            data_directory,
            advertise: self.advertise.unwrap_or_else(|| self.listen.clone()),
            listen: self.listen,
            join: self.join,
            cluster_id: self.cluster_id,
            zone: self.zone,
            thread_count: self.threads.map(usize::from),
            memory_limit: self.memory_limit,
            sharing_node_count: self.nodes_on_machine,
            release_free_memory,
            set_eager_release,
            repair_rate: self.repair_rate.map(|size| size.as_u64()),
            max_reader_table_count: self.max_reader_table_count,
            snapshot_retention: self.snapshot_retention,
            flush_interval: self.flush_interval,
            window_row_count: self.window_row_count.map(usize::from),
            secret_file: self.secret_file,
            allowed_locations: self.allowed_locations,
            allowed_outputs: self.allowed_outputs,
        };
        config.resolve_memory_limit().inspect(|limit_bytes| adapt_to_memory_limit(*limit_bytes));
        let mut signals = TerminationSignals::install()?;
        let backoff = RestartBackoff::read_from_environment();
        let exit = match run_node(config, backoff.get_delay(), signals.wait()).await {
            Err(error @ (ServerError::DataDirectory { .. } | ServerError::Node(_))) if backoff.is_restart => {
                let (error, delay) = (anyhow::Error::from(error), backoff.get_delay());
                tracing::error!("the node did not start, and tries again in {delay:?}: {error:#}");
                tokio::time::timeout(delay, signals.wait()).await.map_or(NodeExit::RestartIsDue, |()| NodeExit::Stopped)
            }
            outcome => outcome?,
        };
        match exit {
            NodeExit::Stopped => Ok(()),
            NodeExit::RestartIsDue => Err(backoff.restart_process()).context("cannot restart the node"),
        }
    }
}
