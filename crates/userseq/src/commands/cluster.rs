//! `userseq cluster`.

use std::fs;
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use serde_json::json;
use userseq_client::wire::InitResponse;

use super::hosts::{CheckArguments, LaunchArguments};
use super::status::print_status;
use crate::connection::{ClientArguments, wait_until};
use crate::directory_lock::lock_directory;
use crate::local_cluster::{ClusterOptions, LocalCluster, list_ports};
use crate::output::{print_outcome, print_text};
use crate::progress::start_spinner;
use crate::signals::TerminationSignals;

const FORMATION_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Run node processes on loopback, in three zones, until interrupted. Running it again on DIR reopens the cluster
    Start(StartArguments),
    /// Run this machine's nodes of a cluster that a host list describes, and restart those that end
    Launch(LaunchArguments),
    /// Check that every node of a host list is up and that every partition has its replicas
    Check(CheckArguments),
    /// Found a cluster, once, on the first node of --url. The other nodes join it through their --join addresses
    Init {
        /// Wait for this many nodes before placing partitions, which saves moving them as the nodes join
        #[arg(long, value_name = "N", default_value = "1")]
        nodes: NonZeroUsize,
    },
    /// Move a node's data to the other nodes, then remove it from the cluster
    RemoveNode {
        /// The node's URL, advertised HOST:PORT or id
        node: String,
    },
    /// Resume commits when a majority of the catalog's voters is lost for good
    OverrideQuorum {
        /// Confirm that commits known only to the lost voters, erasures included, may be lost, and that those voters stay off
        #[arg(long, required = true)]
        accept_data_loss: bool,
    },
    /// Resume queries when every copy of some data is lost for good, and record what is missing
    AbandonData {
        /// The URL, advertised HOST:PORT or id of every node that is down. They are removed from the cluster
        #[arg(value_name = "LOST_NODE")]
        lost_nodes: Vec<String>,
        /// Confirm that the events that no running node has are given up, even if a lost node returns
        #[arg(long, required = true)]
        accept_data_loss: bool,
    },
}

impl ClusterCommand {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        match self {
            Self::Start(start) => return start.run().await,
            Self::Launch(launch) => return launch.run().await,
            Self::Check(check) => return check.run(arguments).await,
            Self::Init { nodes } => return init_cluster(arguments, nodes.get()).await,
            Self::OverrideQuorum { .. } => {
                eprintln!(
                    "warning: an override can bring erased users back; repeat each erasure whose purge was not confirmed before it"
                );
                arguments.create_reader()?.override_quorum().await?;
            }
            Self::AbandonData { lost_nodes, .. } => arguments.create_writer()?.abandon_data(lost_nodes).await?,
            Self::RemoveNode { node } => {
                let _spinner = start_spinner("Draining the node");
                arguments.create_writer()?.remove_node(&node).await?;
            }
        }
        print_status(&arguments.create_writer()?, arguments.format).await
    }
}

/// Founds the cluster, and waits for it to form so that the next command of a script can use it. The other nodes may
/// also start later, so a timeout is only a warning.
async fn init_cluster(arguments: &ClientArguments, node_count: usize) -> Result<()> {
    // Failing over after a lost reply could found a second cluster on another node.
    let arguments = arguments.select_url(&arguments.get_urls()?[0]);
    let created = arguments.create_writer()?.init_cluster(node_count).await?;
    let (client, spinner) = (arguments.create_reader()?, start_spinner("Waiting for the nodes to join"));
    let is_formed = wait_until(FORMATION_TIMEOUT, async || client.check_readiness().await.is_ok()).await;
    drop(spinner);
    if !is_formed {
        eprintln!("warning: the cluster has not formed yet; `userseq status` shows what it is waiting for");
    }
    let message = if created { "Founded the cluster." } else { "The cluster already exists." };
    print_outcome(arguments.format, &InitResponse { created }, message)
}

#[derive(Args)]
pub struct StartArguments {
    /// The number of nodes
    #[arg(long, value_name = "N", default_value = "3")]
    nodes: NonZeroU16,
    /// The directory for the nodes' data and logs, and for cluster.json, which lists the nodes once they are ready
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The port of node 0; node i uses P+i
    #[arg(long, value_name = "P", default_value = "7700")]
    port: NonZeroU16,
    /// The number of threads that scan, in each node [default: the number of cores divided by N]
    #[arg(long, value_name = "T")]
    threads: Option<NonZeroUsize>,
    /// The cluster's secret, from `userseq secret create`. It turns on TLS and tokens
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// Further options of `userseq node`, such as --memory-limit
    #[arg(last = true, value_name = "NODE_OPTION")]
    node_options: Vec<String>,
}

impl StartArguments {
    async fn run(self) -> Result<()> {
        let ports = list_ports(self.port, self.nodes)?;
        let _lock = lock_directory(&self.data_dir).await?;
        let mut signals = TerminationSignals::install()?;
        let options = ClusterOptions {
            thread_count: self.threads.map(usize::from),
            secret_file: self.secret_file,
            further_options: self.node_options,
        };
        let mut cluster = LocalCluster::spawn(&self.data_dir, &ports, options)?;
        // The file exists only while the cluster is ready, so that a script can wait for it.
        let description_path = self.data_dir.join("cluster.json");
        remove_description(&description_path)?;
        let outcome = tokio::select! {
            outcome = supervise_nodes(&mut cluster, &description_path) => outcome,
            () = signals.wait() => Ok(()),
        };
        cluster.stop().await;
        outcome.and(remove_description(&description_path))
    }
}

fn remove_description(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Publishes the description once the nodes are ready, then reports each node that ends. It returns only on an error.
async fn supervise_nodes(cluster: &mut LocalCluster, description_path: &Path) -> Result<()> {
    cluster.wait_until_ready().await?;
    let temporary_path = description_path.with_extension("json.tmp");
    fs::write(&temporary_path, format!("{:#}\n", json!({"nodes": cluster.get_nodes()})))
        .and_then(|()| fs::rename(&temporary_path, description_path))
        .with_context(|| format!("cannot write {}", description_path.display()))?;
    let urls = cluster.list_urls().join(",");
    print_text(format!(
        "The cluster is ready; Ctrl-C stops it. In another terminal:\n\n  export USERSEQ_URL={urls}\n\n"
    ))?;
    loop {
        let (index, status) = cluster.wait_for_exit().await;
        let log_path = cluster.get_log_path(index);
        print_text(format!("Node {index} ended ({}); its log is {}\n", status?, log_path.display()))?;
    }
}
