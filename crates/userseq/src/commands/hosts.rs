//! `userseq cluster launch` and `userseq cluster check`, which work from a list of hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use tokio::time::Instant;
use userseq_client::Client;
use userseq_client::wire::{ClusterStatus, Partition};

use super::status::format_displaced_name;
use crate::connection::{ClientArguments, parse_duration};
use crate::directory_lock::lock_directory;
use crate::host_list::{Host, read_hosts, select_seeds};
use crate::inputs::count_cores;
use crate::local_cluster::{LocalCluster, NodeOptions, list_ports};
use crate::output::{OutputFormat, print_json, print_text};
use crate::render::escape_text;
use crate::signals::TerminationSignals;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LISTED_PROBLEMS: usize = 20;
/// The number of hosts that `check` tries if no URL is given.
const ENTRY_HOST_COUNT: usize = 3;

#[derive(Args)]
struct Layout {
    /// The cluster's machines, one `HOST [ZONE]` per line. Use the same file everywhere, and append new hosts
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// The number of nodes on each host
    #[arg(long, value_name = "N", default_value = "1")]
    nodes_per_host: NonZeroU16,
    /// The port of each host's node 0; node i uses P+i
    #[arg(long, value_name = "P", default_value = "7700")]
    port: NonZeroU16,
}

#[derive(Args)]
pub struct LaunchArguments {
    #[command(flatten)]
    layout: Layout,
    /// This machine's name in the list. The nodes listen on its address
    #[arg(long, value_name = "HOST")]
    host: String,
    /// The directory for the nodes' data and logs
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The number of threads that scan, in each node [default: the number of cores divided by N]
    #[arg(long, value_name = "T")]
    threads: Option<NonZeroUsize>,
    /// Listen on this address instead, such as 0.0.0.0
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<String>,
    /// Further options of `userseq node`, such as --secret-file
    #[arg(last = true, value_name = "NODE_OPTION")]
    node_options: Vec<String>,
}

impl LaunchArguments {
    pub async fn run(self) -> Result<()> {
        let Layout { hosts: path, nodes_per_host, port } = &self.layout;
        let (hosts, ports) = (read_hosts(path)?, list_ports(*port, *nodes_per_host)?);
        let index = hosts.iter().position(|host| host.name == self.host);
        let index = index.with_context(|| format!("host {:?} is not listed in {}", self.host, path.display()))?;
        let join: Vec<String> =
            select_seeds(&hosts, index).iter().map(|seed| format!("{}:{port}", seed.name)).collect();
        let describe_node = |port: &u16| NodeOptions {
            listen: format!("{}:{port}", self.listen.as_ref().unwrap_or(&self.host)),
            advertise: format!("{}:{port}", self.host),
            join: &join,
            zone: &hosts[index].zone,
            thread_count: self.threads.map_or_else(|| count_cores().div_ceil(ports.len()), usize::from),
            further_options: &self.node_options,
        };
        let _lock = lock_directory(&self.data_dir).await?;
        let mut signals = TerminationSignals::install()?;
        let mut nodes = LocalCluster::spawn_nodes(&self.data_dir, ports.iter().map(describe_node).collect())?;
        let outcome = tokio::select! {
            outcome = nodes.restart_ended_nodes() => outcome,
            () = signals.wait() => Ok(()),
        };
        nodes.stop().await;
        outcome
    }
}

#[derive(Args)]
pub struct CheckArguments {
    #[command(flatten)]
    layout: Layout,
    /// Repeat the check for this long until it passes
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    wait: Duration,
}

impl CheckArguments {
    pub async fn run(self, arguments: &ClientArguments) -> Result<()> {
        let Layout { hosts, nodes_per_host, port } = &self.layout;
        let (hosts, ports) = (read_hosts(hosts)?, list_ports(*port, *nodes_per_host)?);
        let entry_urls = hosts.iter().take(ENTRY_HOST_COUNT).map(|host| format!("{}:{port}", host.name));
        let client = arguments.with_default_urls(entry_urls.collect()).create_reader()?;
        let deadline = Instant::now() + self.wait;
        let problems = loop {
            match find_problems(&client, &hosts, &ports).await {
                Ok(problems) if problems.is_empty() => break problems,
                outcome if Instant::now() >= deadline => break outcome?,
                _ => tokio::time::sleep(CHECK_INTERVAL).await,
            }
        };
        let (node_count, host_count) = (hosts.len() * ports.len(), hosts.len());
        let summary = format!("All {node_count} nodes on {host_count} hosts are up and fully replicated.");
        let lines = Vec::from_iter(problems.iter().take(MAX_LISTED_PROBLEMS).map(|problem| escape_text(problem)));
        let text = if problems.is_empty() { summary } else { lines.join("\n") };
        match arguments.format {
            OutputFormat::Json => print_json(&json!({"problems": problems}))?,
            OutputFormat::Table => print_text(text + "\n")?,
        }
        ensure!(problems.is_empty(), "the cluster has {} problems", problems.len());
        Ok(())
    }
}

async fn find_problems(client: &Client, hosts: &[Host], ports: &[u16]) -> Result<Vec<String>> {
    let (cluster, partitions) = tokio::try_join!(client.get_cluster(), client.list_partitions())?;
    let host_count = hosts.len();
    let shares_host = |partition: &&Partition| {
        let names = partition.replicas.iter().filter_map(|url| Some(url.rsplit_once(':')?.0));
        names.collect::<BTreeSet<_>>().len() < partition.replicas.len().min(host_count)
    };
    let partition_counts = [
        (cluster.unavailable_partitions as usize, "have no live replica"),
        (cluster.under_replicated_partitions as usize, "lack a replica"),
        (partitions.iter().filter(shares_host).count(), "have two replicas on one host"),
    ];
    let partition_problems = partition_counts
        .iter()
        .filter(|(count, _)| *count > 0)
        .map(|(count, text)| format!("{count} partitions {text}"));
    Ok(partition_problems.chain(compare_members(&cluster, hosts, ports)).collect())
}

fn compare_members(cluster: &ClusterStatus, hosts: &[Host], ports: &[u16]) -> Vec<String> {
    let (mut members, mut problems) = (BTreeMap::new(), Vec::new());
    for node in &cluster.nodes {
        let address = node.url.split_once("://").map_or("", |(_, address)| address);
        let member = members.entry(address).or_insert(node);
        match format_displaced_name(cluster, node) {
            Some(name) => problems.push(format!("{name} is down")),
            None => *member = node,
        }
    }
    for host in hosts {
        for address in ports.iter().map(|port| format!("{}:{port}", host.name)) {
            problems.push(match members.remove(address.as_str()) {
                None => format!("{address} is not a member"),
                Some(node) if node.state != "up" => format!("{address} is {}", node.state),
                Some(node) if node.zone != host.zone => {
                    format!("{address} is in zone {}, expected {}", node.zone, host.zone)
                }
                Some(_) => continue,
            });
        }
    }
    problems.extend(members.keys().map(|address| format!("{address} is a member but is not listed")));
    problems
}
