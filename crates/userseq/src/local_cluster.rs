//! Nodes that run as child processes: a whole cluster on loopback, or one machine's share of a larger one.
//!
//! - A directory's cluster is founded once. The marker file that records this lies outside every node's directory,
//!   so emptying those can never lead to a second founding.
//! - No node outlives the process that started it.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tokio::process::{Child, Command};
use userseq_client::{Client, ClientOptions};
use userseq_server::security::{ClusterSecret, Principal, Role};

use crate::connection::wait_until;
use crate::inputs::count_cores;
use crate::progress::start_spinner;
use crate::render::escape_text;

const ZONES: [&str; 3] = ["zone-a", "zone-b", "zone-c"];
const SECRET_FILE_OPTION: &str = "--secret-file";
const FOUNDING_MARKER: &str = "founded";
const MAX_JOIN_ADDRESSES: usize = 9;
const MIN_VOTER_COUNT: usize = 3;
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(120);
const NOTICE_INTERVAL: Duration = Duration::from_secs(10);
const USAGE_EXIT_CODE: i32 = 2;
const MAX_USAGE_LINE_COUNT: usize = 8;
const RESTART_DELAY: Duration = Duration::from_secs(2);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// A node as `cluster.json` lists it.
#[derive(Serialize)]
pub struct NodeDescription {
    pub url: String,
    pub pid: u32,
    pub zone: String,
    pub data_dir: String,
    pub argv: Vec<String>,
}

/// The command line of a node, apart from its directory.
pub struct NodeOptions<'a> {
    pub listen: String,
    pub advertise: String,
    pub join: &'a [String],
    pub zone: &'a str,
    pub thread_count: usize,
    pub further_options: &'a [String],
}

/// The settings of every node of a cluster on loopback.
#[derive(Default)]
pub struct ClusterOptions {
    /// By default the nodes share the cores.
    pub thread_count: Option<usize>,
    pub secret_file: Option<PathBuf>,
    pub further_options: Vec<String>,
}

/// The node processes of one directory.
pub struct LocalCluster {
    directory: PathBuf,
    nodes: Vec<NodeDescription>,
    /// The processes that have not been seen to exit, with their indexes in `nodes`.
    processes: Vec<(usize, Child)>,
    /// The token that founds and checks a cluster that has a secret.
    token: Option<String>,
}

impl LocalCluster {
    /// Starts one node for each of `ports`, below the existing `directory`.
    pub fn spawn(directory: &Path, ports: &[u16], options: ClusterOptions) -> Result<Self> {
        let ClusterOptions { thread_count, secret_file, mut further_options } = options;
        let has_secret_option = further_options.iter().any(|option| option.starts_with(SECRET_FILE_OPTION));
        ensure!(!has_secret_option, "pass {SECRET_FILE_OPTION} before --, since founding the cluster needs it too");
        let token = secret_file.as_deref().map(issue_founder_token).transpose()?;
        if let Some(path) = secret_file {
            further_options.extend([SECRET_FILE_OPTION.to_owned(), convert_path(std::path::absolute(path)?)?]);
        }
        let thread_count = thread_count.unwrap_or_else(|| count_cores().div_ceil(ports.len()));
        let addresses: Vec<String> = ports.iter().map(|port| format!("{}:{port}", Ipv4Addr::LOCALHOST)).collect();
        let describe_node = |(address, zone): (&String, &'static str)| NodeOptions {
            listen: address.clone(),
            advertise: address.clone(),
            join: &addresses[..addresses.len().min(MAX_JOIN_ADDRESSES)],
            zone,
            thread_count,
            further_options: &further_options,
        };
        let nodes = addresses.iter().zip(ZONES.into_iter().cycle()).map(describe_node);
        Ok(Self { token, ..Self::spawn_nodes(directory, nodes.collect())? })
    }

    /// Starts `nodes` below the existing `directory`.
    pub fn spawn_nodes(directory: &Path, nodes: Vec<NodeOptions>) -> Result<Self> {
        // Otherwise another process on one of the ports could answer the readiness checks in place of a node.
        for NodeOptions { listen, .. } in &nodes {
            TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        }
        let mut cluster =
            Self { directory: directory.canonicalize()?, nodes: Vec::new(), processes: Vec::new(), token: None };
        if cluster.get_log_path(nodes.len()).exists() {
            eprintln!("warning: {} has had more than {} nodes; check --nodes", directory.display(), nodes.len());
        }
        for (index, node) in nodes.iter().enumerate() {
            cluster.spawn_node(index, node, nodes.len())?;
        }
        Ok(cluster)
    }

    fn spawn_node(&mut self, index: usize, node: &NodeOptions, node_count: usize) -> Result<()> {
        let data_dir = convert_path(self.directory.join(format!("node-{index}")))?;
        let options = [
            ["--data-dir", &data_dir],
            ["--listen", &node.listen],
            ["--advertise", &node.advertise],
            ["--join", &node.join.join(",")],
            ["--zone", node.zone],
            ["--threads", &node.thread_count.to_string()],
            ["--nodes-on-machine", &node_count.to_string()],
        ];
        let mut argv = vec![convert_path(std::env::current_exe()?)?, "node".to_owned()];
        argv.extend(options.as_flattened().iter().map(ToString::to_string));
        argv.extend_from_slice(node.further_options);
        let process = spawn_process(&argv, &self.get_log_path(index))?;
        let pid = process.id().context("a node has no process id")?;
        let scheme = if argv.iter().any(|argument| argument == SECRET_FILE_OPTION) { "https" } else { "http" };
        let (url, zone) = (format!("{scheme}://{}", node.advertise), node.zone.to_owned());
        self.nodes.push(NodeDescription { url, pid, zone, data_dir, argv });
        self.processes.push((index, process));
        Ok(())
    }

    /// Returns the nodes, running or not.
    pub fn get_nodes(&self) -> &[NodeDescription] {
        &self.nodes
    }

    /// Returns the URL of every node.
    pub fn list_urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }

    /// Returns the file that receives the output of node `index`.
    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.directory.join(format!("node-{index}.log"))
    }

    /// Founds the cluster if the directory is new, and waits until every node is a member that answers queries.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        let formation = form_cluster(self.list_urls(), self.token.clone(), self.directory.join(FOUNDING_MARKER));
        let cluster_id = tokio::select! {
            outcome = formation => outcome.with_context(|| format!("see the logs in {}", self.directory.display()))?,
            (index, status) = self.wait_for_exit() => {
                bail!("node {index} ended during startup ({}): {}", status?, self.read_exit_message(index))
            }
        };
        // By the time that a node restarts with an empty directory, another cluster may use a port of its join list.
        for node in &mut self.nodes {
            node.argv.extend(["--cluster-id".to_owned(), cluster_id.clone()]);
        }
        Ok(())
    }

    /// Waits until a node ends, reaps it and returns its index. It never returns if no node is running.
    pub async fn wait_for_exit(&mut self) -> (usize, std::io::Result<ExitStatus>) {
        if self.processes.is_empty() {
            return std::future::pending().await;
        }
        let (status, position, _) =
            select_all(self.processes.iter_mut().map(|(_, process)| Box::pin(process.wait()))).await;
        (self.processes.remove(position).0, status)
    }

    /// Restarts every node that ends. It returns only on an error, such as a node that rejects its options.
    pub async fn restart_ended_nodes(&mut self) -> Result<()> {
        loop {
            let (index, status) = self.wait_for_exit().await;
            let (status, log_path) = (status?, self.get_log_path(index));
            ensure!(
                status.code() != Some(USAGE_EXIT_CODE),
                "node {index} rejected its options; see {}",
                log_path.display()
            );
            eprintln!(
                "Node {index} ended ({status}) and is restarted: {}",
                escape_text(&self.read_exit_message(index))
            );
            tokio::time::sleep(RESTART_DELAY).await;
            self.processes.push((index, spawn_process(&self.nodes[index].argv, &log_path)?));
        }
    }

    fn read_exit_message(&self, index: usize) -> String {
        let log = fs::read_to_string(self.get_log_path(index)).unwrap_or_default();
        // After a usage mistake, the message is followed by a few lines of help.
        let last_lines = || log.lines().rev().take(MAX_USAGE_LINE_COUNT);
        last_lines().find(|line| line.starts_with("error: ")).or(last_lines().next()).unwrap_or_default().to_owned()
    }

    /// Stops the running nodes and waits for them to end.
    pub async fn stop(mut self) {
        join_all(self.processes.iter_mut().map(|(_, process)| stop_process(process))).await;
    }
}

/// Returns `count` consecutive ports.
pub fn list_ports(first_port: NonZeroU16, count: NonZeroU16) -> Result<Vec<u16>> {
    let last_port = first_port.checked_add(count.get() - 1);
    let last_port = last_port.with_context(|| format!("{count} nodes from port {first_port} exceed port 65535"))?;
    Ok((first_port.get()..=last_port.get()).collect())
}

/// Returns `count` loopback ports that are free at the moment.
pub fn find_free_ports(count: usize) -> Result<Vec<u16>> {
    let listeners = (0..count).map(|_| TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).collect::<Result<Vec<_>, _>>()?;
    listeners.iter().map(|listener| Ok(listener.local_addr()?.port())).collect()
}

/// The name is random, so no revocation can prevent a start.
fn issue_founder_token(secret_file: &Path) -> Result<String> {
    let name = format!("cluster-start-{:08x}", rand::random::<u32>());
    let claims = Principal::new(&name, Role::Admin);
    Ok(ClusterSecret::read_file(secret_file)?.issue_token(&claims))
}

fn convert_path(path: PathBuf) -> Result<String> {
    path.to_str().map(str::to_owned).with_context(|| format!("path {} is not valid UTF-8", path.display()))
}

fn spawn_process(argv: &[String], log_path: &Path) -> Result<Child> {
    let log = File::options().create(true).append(true).open(log_path);
    let log = log.with_context(|| format!("cannot open {}", log_path.display()))?;
    let mut command = Command::new(&argv[0]);
    command.args(&argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
    // SAFETY: the closure makes one system call and allocates nothing, so it is safe between fork and exec.
    #[cfg(target_os = "linux")]
    unsafe {
        command.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    command.spawn().with_context(|| format!("cannot run {}", argv[0]))
}

/// Sends SIGTERM, then SIGKILL to a process that is paused or slow. A node loses no commit either way.
async fn stop_process(process: &mut Child) {
    if let Some(pid) = process.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
        // Signals fail only for a process that has already ended.
        let _ = kill_process(pid, Signal::TERM);
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, process.wait()).await.is_err() {
            let _ = process.kill().await;
        }
    }
}

/// Returns the cluster id. There is no timeout, because a node may have any amount of data to catch up on. A long wait
/// is explained instead.
async fn form_cluster(urls: Vec<String>, token: Option<String>, marker_path: PathBuf) -> Result<String> {
    let (spinner, started_at) = (start_spinner("Starting the nodes"), Instant::now());
    let founder = Client::new(&urls[..1], &ClientOptions { token: token.clone(), retry_timeout: FOUNDING_TIMEOUT })?;
    if !marker_path.exists() {
        founder.init_cluster(urls.len()).await.context("cannot found the cluster")?;
        File::create(&marker_path)?.sync_all()?;
    }
    for url in &urls {
        let client = Client::new(&[url], &ClientOptions { token: token.clone(), retry_timeout: Duration::ZERO })?;
        while !wait_until(NOTICE_INTERVAL, async || check_node(&client, &urls, started_at).await.is_ok()).await {
            if let Err(reason) = check_node(&client, &urls, started_at).await {
                spinner.suspend(|| eprintln!("Still waiting for {url}: {}", escape_text(&format!("{reason:#}"))));
            }
        }
    }
    Ok(founder.get_cluster().await?.cluster_id)
}

/// Succeeds if the node answers queries with every commit from before `started_at`, and sees a cluster with all of
/// `urls` that survives the loss of any one.
async fn check_node(client: &Client, urls: &[String], started_at: Instant) -> Result<()> {
    client.check_readiness().await?;
    let max_lag_seconds = started_at.elapsed().as_secs_f64();
    let lag_seconds = client.get_snapshot().await?.lag_seconds;
    ensure!(lag_seconds <= max_lag_seconds, "the watermark lags by {lag_seconds:.1} s");
    let cluster = client.get_cluster().await?;
    let list_live_nodes = || cluster.nodes.iter().filter(|node| node.state == "up");
    if let Some(url) = urls.iter().find(|url| list_live_nodes().all(|node| node.url != **url)) {
        bail!("{url} is not up; a node that was removed joins again only with an empty directory");
    }
    let voter_count = list_live_nodes().filter(|node| node.voter).count();
    ensure!(urls.len() < MIN_VOTER_COUNT || voter_count >= MIN_VOTER_COUNT, "only {voter_count} nodes are voters");
    let incomplete_count = cluster.under_replicated_partitions + cluster.unavailable_partitions;
    ensure!(incomplete_count == 0, "{incomplete_count} partitions lack a replica");
    Ok(())
}
