//! A cluster of real node processes on loopback, which tests can kill, pause, restart and extend.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde::Deserialize;
use tempfile::TempDir;

/// Generous, because tests share their machine.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
/// How often a condition is tested.
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Below the ephemeral ports, which an outgoing connection could take while a node is down.
const PORTS: std::ops::Range<u16> = 10_000..20_000;

/// Calls `test` until it returns true. Fails after [`WAIT_TIMEOUT`] with `description`.
pub fn wait_until(description: &str, mut test: impl FnMut() -> Result<bool>) -> Result<()> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !test()? {
        ensure!(Instant::now() < deadline, "timed out after {WAIT_TIMEOUT:?} waiting until {description}");
        sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Returns the first of `port_count` consecutive ports that are free now.
pub fn find_free_ports(port_count: u16) -> u16 {
    reserve_ports(port_count, &mut Vec::new())
}

/// Like [`find_free_ports`], but keeps other tests off the ports, even while their node is down, for as long as
/// `reservations` lives. A reservation is a UDP socket with the number of the TCP port.
pub fn reserve_ports(port_count: u16, reservations: &mut Vec<UdpSocket>) -> u16 {
    let reserve_port = |port: u16| {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, port))?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).map(|_| socket)
    };
    let ports = get_port_range();
    loop {
        let first_port = rand::random_range(ports.start..=ports.end - port_count);
        if let Ok(sockets) = (first_port..first_port + port_count).map(reserve_port).collect::<Result<Vec<_>, _>>() {
            reservations.extend(sockets);
            return first_port;
        }
    }
}

/// Returns [`PORTS`], unless `USERSEQ_PORTS` names another range, such as `11000..12000`.
fn get_port_range() -> std::ops::Range<u16> {
    let Ok(text) = std::env::var("USERSEQ_PORTS") else { return PORTS };
    let ports = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    ports.unwrap_or_else(|| panic!("USERSEQ_PORTS must be START..END, found {text:?}"))
}

/// One entry of `cluster.json`.
#[derive(Debug, Deserialize)]
pub struct LocalNode {
    /// The base URL.
    pub url: String,
    /// The failure domain.
    pub zone: String,
    /// The data directory.
    pub data_dir: PathBuf,
    /// The command that starts the node.
    pub argv: Vec<String>,
    /// `None` once the node has been killed.
    pid: Option<i32>,
    /// The process, if the fixture started it and not `cluster start`.
    #[serde(skip)]
    child: Option<Child>,
}

impl LocalNode {
    /// Returns the id of the process. Fails if the node has been killed.
    pub fn get_pid(&self) -> Result<i32> {
        self.pid.with_context(|| format!("{} is not running", self.url))
    }

    fn use_secret(&mut self, secret_path: &Path) {
        self.argv.extend(["--secret-file".to_owned(), secret_path.display().to_string()]);
        self.url = self.url.replace("http:", "https:");
    }
}

#[derive(Deserialize)]
struct ClusterFile {
    nodes: Vec<LocalNode>,
}

/// The processes of `userseq cluster start` and their directory. Dropping it kills them.
pub struct LocalCluster {
    /// Every node ever started, in the order of their creation.
    pub nodes: Vec<LocalNode>,
    launcher: Child,
    directory: TempDir,
    port_reservations: Vec<UdpSocket>,
}

impl LocalCluster {
    /// Starts `node_count` nodes with the `userseq` executable `binary`, and waits until they are ready.
    pub fn start(binary: &Path, node_count: u16) -> Result<Self> {
        let directory = TempDir::with_prefix("userseq-")?;
        let mut port_reservations = Vec::new();
        let first_port = reserve_ports(node_count, &mut port_reservations);
        let mut command = Command::new(binary);
        command.args(["cluster", "start", "--threads", "2", "--nodes", &node_count.to_string()]);
        command.args(["--port", &first_port.to_string(), "--data-dir"]).arg(directory.path());
        let launcher = spawn_logged(&mut command, &directory.path().join("launcher.log"))?;
        let mut cluster = Self { nodes: Vec::new(), launcher, directory, port_reservations };
        let cluster_file = cluster.directory().join("cluster.json");
        wait_until("cluster start writes cluster.json", || match cluster.launcher.try_wait()? {
            Some(status) => bail!("cluster start ended with {status}: {}", cluster.read_log()?),
            None => Ok(cluster_file.exists()),
        })?;
        cluster.nodes = serde_json::from_slice::<ClusterFile>(&fs::read(cluster_file)?)?.nodes;
        Ok(cluster)
    }

    /// Returns the directory that holds the data directories and the logs.
    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// Returns the executable with which nodes start.
    pub fn binary(&self) -> &Path {
        Path::new(&self.nodes[0].argv[0])
    }

    /// Makes every node use the executable `binary` from its next start.
    pub fn set_binary(&mut self, binary: &Path) {
        self.nodes.iter_mut().for_each(|node| node.argv[0] = binary.display().to_string());
    }

    /// Creates a cluster secret and restarts every node with it. It does not wait until they are ready.
    pub fn restart_with_secret(&mut self) -> Result<()> {
        let secret_path = self.get_secret_path();
        read_output(Command::new(self.binary()).args(["secret", "create"]).arg(&secret_path))?;
        (0..self.nodes.len()).try_for_each(|index| self.kill_node(index))?;
        self.nodes.iter_mut().for_each(|node| node.use_secret(&secret_path));
        (0..self.nodes.len()).try_for_each(|index| self.restart_node(index))
    }

    /// Restarts all nodes with the further command-line `option`.
    pub fn restart_with_option(&mut self, option: &str) -> Result<()> {
        (0..self.nodes.len()).try_for_each(|index| self.kill_node(index))?;
        self.nodes.iter_mut().for_each(|node| node.argv.push(option.to_owned()));
        (0..self.nodes.len()).try_for_each(|index| self.restart_node(index))
    }

    /// Returns the output of `userseq token create` with `name` and `arguments`. The cluster must have a secret.
    pub fn create_token(&self, name: &str, arguments: &[&str]) -> Result<String> {
        let mut command = Command::new(self.binary());
        command.args(["token", "create", "--name", name, "--secret-file"]).arg(self.get_secret_path());
        read_output(command.args(arguments))
    }

    /// Returns a `userseq` command, without arguments, for the nodes at `urls`.
    pub fn create_client_command(&self, urls: &[String], token: Option<&str>) -> Command {
        let mut command = Command::new(self.binary());
        command.env("USERSEQ_URL", urls.join(",")).env("USERSEQ_TOKEN", token.unwrap_or_default());
        command
    }

    /// Keeps the directory after the cluster is dropped.
    pub fn keep_directory(&mut self) {
        self.directory.disable_cleanup(true);
    }

    /// Returns the URL of every node.
    pub fn list_urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }

    /// Returns what the processes wrote to standard output and standard error.
    pub fn read_log(&self) -> Result<String> {
        let mut log = String::new();
        for entry in fs::read_dir(self.directory())? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == "log") {
                log += &fs::read_to_string(path)?;
            }
        }
        Ok(log)
    }

    /// Returns whether the process of the node `index` exists.
    pub fn is_running(&mut self, index: usize) -> Result<bool> {
        let node = &mut self.nodes[index];
        let is_running = match &mut node.child {
            Some(child) => child.try_wait()?.is_none(),
            None => node.pid.and_then(Pid::from_raw).is_some_and(|pid| test_kill_process(pid).is_ok()),
        };
        // The pid of an ended process can be reused, so it must never be signalled again.
        node.pid = node.pid.filter(|_| is_running);
        Ok(is_running)
    }

    /// Fails if the node `index` has ended, with its exit status where that is known.
    pub fn check_running(&mut self, index: usize) -> Result<()> {
        let is_running = self.is_running(index)?;
        let node = &mut self.nodes[index];
        let status = node.child.as_mut().map(Child::try_wait).transpose()?.flatten();
        ensure!(
            is_running,
            "{} has ended ({})",
            node.url,
            status.map_or("see launcher.log".into(), |status| status.to_string())
        );
        Ok(())
    }

    /// Kills the node `index`, if it is running, and waits until it has ended.
    pub fn kill_node(&mut self, index: usize) -> Result<()> {
        if self.is_running(index)? {
            self.send_signal(index, Signal::KILL)?;
        }
        wait_until("the killed node ends", || Ok(!self.is_running(index)?))
    }

    /// Freezes the node `index`.
    pub fn pause_node(&self, index: usize) -> Result<()> {
        self.send_signal(index, Signal::STOP)
    }

    /// Wakes the paused node `index`.
    pub fn resume_node(&self, index: usize) -> Result<()> {
        self.send_signal(index, Signal::CONT)
    }

    /// Runs the command of the killed node `index` again. It does not wait until the node is ready.
    pub fn restart_node(&mut self, index: usize) -> Result<()> {
        ensure!(!self.is_running(index)?, "node {index} is still running");
        let node = &mut self.nodes[index];
        let log_path = self.directory.path().join(format!("node-{index}.log"));
        let child = spawn_logged(Command::new(&node.argv[0]).args(&node.argv[1..]), &log_path)?;
        (node.pid, node.child) = (Some(child.id() as i32), Some(child));
        Ok(())
    }

    /// Starts a new node in `zone` that joins the others, and returns its index.
    pub fn add_node(&mut self, zone: &str) -> Result<usize> {
        let index = self.nodes.len();
        let address = format!("127.0.0.1:{}", reserve_ports(1, &mut self.port_reservations));
        let data_dir = self.directory().join(format!("added-{index}"));
        let seeds = self.list_urls().join(",").replace("http://", "").replace("https://", "");
        let argv = [
            [self.nodes[0].argv[0].as_str(), "node"],
            ["--data-dir", &data_dir.to_string_lossy()],
            ["--listen", &address],
            ["--advertise", &address],
            ["--join", &seeds],
            ["--zone", zone],
            ["--threads", "2"],
        ]
        .as_flattened()
        .iter()
        .map(|argument| argument.to_string())
        .collect();
        let url = format!("http://{address}");
        let mut node = LocalNode { url, zone: zone.to_owned(), data_dir, argv, pid: None, child: None };
        if self.get_secret_path().exists() {
            node.use_secret(&self.get_secret_path());
        }
        self.nodes.push(node);
        self.restart_node(index)?;
        Ok(index)
    }

    fn get_secret_path(&self) -> PathBuf {
        self.directory().join("cluster.secret")
    }

    fn send_signal(&self, index: usize, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.nodes[index].get_pid()?).context("the pid is 0")?;
        kill_process(pid, signal).with_context(|| format!("cannot send {signal:?} to node {index}"))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // A failure here means that the process has already ended.
        for index in 0..self.nodes.len() {
            let _ = self.kill_node(index);
        }
        if let Ok(None) = self.launcher.try_wait() {
            let _ = kill_process(Pid::from_child(&self.launcher), Signal::TERM);
            let _ = self.launcher.wait();
        }
    }
}

/// Runs `command` and returns its standard output, trimmed. Fails with its standard error if it does.
pub fn read_output(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output()?;
    let arguments = Vec::from_iter(command.get_args());
    ensure!(output.status.success(), "{arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}

fn spawn_logged(command: &mut Command, log_path: &Path) -> Result<Child> {
    let log = File::options().create(true).append(true).open(log_path)?;
    let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
    child.with_context(|| format!("cannot run {:?}", command.get_program()))
}
