//! A temporary working directory from which to run commands, with or without a cluster.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use userseq_testkit::cluster::{LocalCluster, reserve_ports, wait_until};

const BINARY: &str = env!("CARGO_BIN_EXE_userseq");

/// A process that is killed when the test ends or fails.
pub struct Background(pub Child);

impl Background {
    /// Starts a command that runs nodes, and waits for the line that names its URLs. Later commands of `shell` use them.
    pub fn start(shell: &mut Shell, arguments: &str) -> Self {
        let mut launcher = Self(shell.spawn(arguments));
        let mut lines = BufReader::new(launcher.0.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        shell.url = lines.find_map(|line| Some(line.split_once("USERSEQ_URL=")?.1.to_owned()));
        assert!(shell.url.is_some(), "{:?}", launcher.0.stderr.take().map(std::io::read_to_string));
        launcher
    }

    /// Reads and discards the standard error of `process`, which would otherwise block on a full pipe.
    pub fn discard_log(mut process: Child) -> Self {
        let mut log = process.stderr.take().unwrap();
        std::thread::spawn(move || std::io::copy(&mut log, &mut std::io::sink()));
        Self(process)
    }

    pub fn stop(mut self, signal: Signal) -> Option<i32> {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().code()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

pub struct Shell {
    /// Further environment variables of every command.
    pub variables: Vec<(&'static str, String)>,
    directory: TempDir,
    port_reservations: Vec<std::net::UdpSocket>,
    /// The ports of `start_cluster_with` start here, also when it reopens the cluster.
    first_port: Option<u16>,
    pub url: Option<String>,
    pub cluster: Option<LocalCluster>,
}

impl Shell {
    pub fn create_offline() -> Self {
        Self {
            variables: Vec::new(),
            port_reservations: Vec::new(),
            directory: TempDir::new().unwrap(),
            first_port: None,
            url: None,
            cluster: None,
        }
    }

    pub fn start_cluster(node_count: u16) -> Self {
        let cluster = LocalCluster::start(Path::new(BINARY), node_count).unwrap();
        Self { url: Some(cluster.list_urls().join(",")), cluster: Some(cluster), ..Self::create_offline() }
    }

    /// Starts a cluster of nodes that have `options` and this shell's variables. Later commands use it.
    pub fn start_nodes(&mut self, node_count: u16, options: &str) -> Vec<Background> {
        let first_port = self.reserve_ports(node_count);
        let addresses: Vec<String> = (0..node_count).map(|index| format!("127.0.0.1:{}", first_port + index)).collect();
        let start_node = |(index, address)| {
            let identity = format!("--data-dir node-{index} --zone zone-{index} --listen {address}");
            let arguments = format!("node {identity} --join {} --threads 2 {options}", addresses[0]);
            Background::discard_log(self.spawn(&arguments))
        };
        let nodes = addresses.iter().enumerate().map(start_node).collect();
        self.run(&format!("cluster init --nodes {node_count} --url {} --retry-timeout 120s", addresses[0]));
        self.url = Some(addresses.join(","));
        wait_until("the nodes form a cluster", || {
            let status = self.run_json("status --retry-timeout 120s");
            let voter_count = status["nodes"].as_array().unwrap().iter().filter(|node| node["voter"] == true).count();
            Ok(voter_count == usize::from(node_count) && status["partition_count"] != 0)
        })
        .unwrap();
        nodes
    }

    /// Runs `cluster start` with `options` in the directory `data`. Later commands use the cluster.
    pub fn start_cluster_with(&mut self, node_count: u16, options: &str) -> Background {
        let port = *self.first_port.get_or_insert_with(|| reserve_ports(node_count, &mut self.port_reservations));
        let layout = format!("--nodes {node_count} --data-dir data --port {port} --threads 2");
        Background::start(self, &format!("cluster start {layout} {options}"))
    }

    /// Returns the first of `port_count` consecutive ports that no other test uses.
    pub fn reserve_ports(&mut self, port_count: u16) -> u16 {
        reserve_ports(port_count, &mut self.port_reservations)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), content).unwrap();
    }

    /// Starts `userseq` with the words of `arguments`, and pipes for its three streams.
    pub fn spawn(&self, arguments: &str) -> Child {
        self.spawn_command(Command::new(BINARY).args(arguments.split_whitespace()))
    }

    /// Starts a Bash script that has `userseq` on its `PATH` and ends at the first command that fails.
    pub fn spawn_script(&self, script: &str) -> Child {
        let path = format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), std::env::var("PATH").unwrap());
        let mut command = Command::new("bash");
        self.spawn_command(command.args(["-euo", "pipefail", "-c", script]).env("PATH", path).env("no_proxy", "*"))
    }

    fn spawn_command(&self, command: &mut Command) -> Child {
        command.current_dir(&self.directory).env("TMPDIR", self.directory.path());
        command.env_remove("USERSEQ_URL").env_remove("USERSEQ_TOKEN");
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"AWS_")) {
            command.env_remove(name);
        }
        command.envs(self.variables.iter().cloned());
        command.envs(self.url.iter().map(|url| ("USERSEQ_URL", url)));
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub fn run(&self, arguments: &str) -> String {
        wait_for_success(self.spawn(arguments))
    }

    /// Runs `userseq ingest` with `arguments` and `file_name` as its standard input, which it sends in live batches.
    pub fn send_live_rows(&self, arguments: &str, file_name: &str) {
        wait_for_success(self.spawn_script(&format!("userseq ingest {arguments} < {file_name}")));
    }

    /// Runs a command that must succeed, and parses its standard output.
    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{arguments} --format json"))).unwrap()
    }

    pub fn run_to_exit(&self, arguments: &str) -> Output {
        self.spawn(arguments).wait_with_output().unwrap()
    }

    /// Runs a command that must fail, and returns its error, which must be one line after the warning of a restore or an override.
    pub fn run_failing(&self, arguments: &str) -> String {
        let Output { status, stderr, .. } = self.run_to_exit(arguments);
        let stderr = String::from_utf8(stderr).unwrap();
        let is_erasure_warning = |line: &&str| {
            ["warning: this restores", "warning: an override"].iter().any(|start| line.starts_with(start))
        };
        let error: String = stderr.split_inclusive('\n').skip_while(is_erasure_warning).collect();
        assert_eq!(status.code(), Some(1), "{arguments}: {error}");
        assert!(error.starts_with("error: ") && error.lines().count() == 1, "{error}");
        error
    }

    /// Returns the rows of `query`, which is sent through standard input.
    pub fn query_rows(&self, dataset: &str, query: Value) -> Value {
        let mut process = self.spawn(&format!("query {dataset} - --format json"));
        write!(process.stdin.take().unwrap(), "{query}").unwrap();
        serde_json::from_str::<Value>(&wait_for_success(process)).unwrap()["rows"].take()
    }

    pub fn count_events(&self, dataset: &str) -> u64 {
        self.query_rows(dataset, json!({"type": "count"}))[0]["events"].as_u64().unwrap()
    }
}

/// Waits for `process`, which must succeed, and returns its standard output.
pub fn wait_for_success(process: Child) -> String {
    let Output { status, stdout, stderr } = process.wait_with_output().unwrap();
    let stdout = String::from_utf8(stdout).unwrap();
    assert!(status.success(), "{status}: {stdout}{}", String::from_utf8_lossy(&stderr));
    stdout
}

#[track_caller]
pub fn assert_contains(text: &str, expected_parts: &[&str]) {
    for part in expected_parts {
        assert!(text.contains(part), "expected {part:?} in:\n{text}");
    }
}

/// Returns a CSV file of purchases, each given as its event id and revenue.
pub fn format_purchases(purchases: &[(u32, &str)]) -> String {
    let rows = purchases.iter().map(|(id, revenue)| format!("u{id},2026-11-01T10:00:00Z,purchase,{id},{revenue}\n"));
    "user_id,timestamp,event_type,event_id,revenue\n".to_owned() + &rows.collect::<String>()
}
