//! Measures failover and re-replication on three node processes that serve the analyst mix and a live feed.
//!
//! `cargo bench -p userseq --bench recovery [-- EVENT_COUNT]`. The nodes' data goes to `TMPDIR`.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::runtime::Runtime;
use userseq_client::wire::{ClusterStatus, DatasetDefinition};
use userseq_client::{Client, ClientOptions};
use userseq_testkit::cluster::{LocalCluster, WAIT_TIMEOUT, wait_until};

const BINARY: &str = env!("CARGO_BIN_EXE_userseq");
const ROUND_COUNT: usize = 3;
const PROBE_DATASET: &str = "probe";
const PROBE_EVENT: &[u8] = br#"{"user_id": "1", "timestamp": "2026-11-01T00:00:00Z", "event_type": "click"}"#;

/// A `userseq bench` process. Dropping it kills it.
struct Traffic(Child);

impl Drop for Traffic {
    fn drop(&mut self) {
        // An error means that the process has already ended.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

struct Benchmark {
    cluster: LocalCluster,
    runtime: Runtime,
}

impl Benchmark {
    fn start_traffic(&self, arguments: &[&str]) -> Result<Traffic> {
        let mut command = Command::new(BINARY);
        command.arg("bench").args(arguments).env("USERSEQ_URL", self.cluster.list_urls().join(","));
        Ok(Traffic(command.stdout(Stdio::null()).spawn()?))
    }

    fn connect(&self, index: usize) -> Result<Client> {
        let options = ClientOptions { retry_timeout: WAIT_TIMEOUT, ..ClientOptions::default() };
        Ok(Client::new(&[&self.cluster.nodes[index].url], &options)?)
    }

    fn get_status(&self, index: usize) -> Result<ClusterStatus> {
        Ok(self.runtime.block_on(self.connect(index)?.get_cluster())?)
    }

    /// Waits until the node `index` is ready and sees every partition fully replicated.
    fn wait_until_replicated(&self, index: usize) -> Result<()> {
        let (client, url) = (
            Client::new(&[&self.cluster.nodes[index].url], &ClientOptions::default())?,
            &self.cluster.nodes[index].url,
        );
        wait_until("every partition has three replicas", || {
            let status = self.runtime.block_on(client.get_cluster());
            Ok(status.is_ok_and(|status| {
                let has_data = status.nodes.iter().any(|node| node.url == *url && node.event_count > 0);
                has_data && status.under_replicated_partitions == 0 && status.nodes.iter().all(|node| node.voter)
            }))
        })
    }

    /// Stops the catalog's leader with `stop`, and returns its index and the time until another node commits a batch.
    fn measure_failover(&mut self, stop: fn(&mut LocalCluster, usize) -> Result<()>) -> Result<(usize, Duration)> {
        let leader = self.get_status(0)?.nodes.into_iter().find(|node| node.leader).context("there is no leader")?;
        let index = self.cluster.nodes.iter().position(|node| node.url == leader.url).context("unknown leader")?;
        let client = self.connect((index + 1) % 3)?;
        let start_time = Instant::now();
        stop(&mut self.cluster, index)?;
        let body = Bytes::from_static(PROBE_EVENT);
        self.runtime.block_on(client.send_events(PROBE_DATASET, "application/x-ndjson", body, None))?;
        Ok((index, start_time.elapsed()))
    }

    /// Restarts the stopped node `index` on an empty disk. Returns the bytes that it copied and how long that took.
    fn measure_rebuild(&mut self, index: usize) -> Result<(u64, Duration)> {
        fs::remove_dir_all(&self.cluster.nodes[index].data_dir)?;
        let start_time = Instant::now();
        self.cluster.restart_node(index)?;
        self.wait_until_replicated(index)?;
        let duration = start_time.elapsed();
        let nodes = self.get_status(index)?.nodes;
        let node = nodes.iter().find(|node| node.url == self.cluster.nodes[index].url).context("unknown node")?;
        Ok((node.disk_bytes, duration))
    }
}

/// Returns the rate, in bytes per second, of writing and syncing one file of `byte_count` bytes.
fn measure_disk(directory: &Path, byte_count: u64) -> Result<f64> {
    let (path, chunk) = (directory.join("disk-probe"), vec![1_u8; 2 << 20]);
    let (start_time, mut file) = (Instant::now(), File::create(&path)?);
    (0..byte_count).step_by(chunk.len()).try_for_each(|_| file.write_all(&chunk))?;
    file.sync_data()?;
    let rate = byte_count as f64 / start_time.elapsed().as_secs_f64();
    fs::remove_file(path)?;
    Ok(rate)
}

fn main() -> Result<()> {
    let event_count = std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or("100e6".into());
    let mut benchmark = Benchmark { cluster: LocalCluster::start(Path::new(BINARY), 3)?, runtime: Runtime::new()? };
    ensure!(benchmark.start_traffic(&["load", "--events", &event_count])?.0.wait()?.success(), "the load failed");
    benchmark.runtime.block_on(benchmark.connect(0)?.put_dataset(PROBE_DATASET, &DatasetDefinition::default()))?;
    // Otherwise the first rebuild would replay the load from its staged slices instead of copying the replicas.
    let slice_directory = benchmark.cluster.nodes[0].data_dir.join("slices");
    wait_until("the load has left the log", || Ok(fs::read_dir(&slice_directory)?.next().is_none()))?;
    let mut traffic = benchmark.start_traffic(&["mix", "--rate", "2", "--queries", "100000", "--no-verify"])?;

    for _ in 0..ROUND_COUNT {
        let (index, duration) = benchmark.measure_failover(|cluster, index| cluster.pause_node(index))?;
        println!("leader paused: writes resume after {:.2} s", duration.as_secs_f64());
        benchmark.cluster.resume_node(index)?;
        benchmark.wait_until_replicated(index)?;

        let (index, duration) = benchmark.measure_failover(LocalCluster::kill_node)?;
        println!("leader killed: writes resume after {:.2} s", duration.as_secs_f64());

        let (byte_count, duration) = benchmark.measure_rebuild(index)?;
        let (rate, disk_rate) =
            (byte_count as f64 / duration.as_secs_f64(), measure_disk(benchmark.cluster.directory(), byte_count)?);
        println!(
            "disk emptied: {} MB rebuilt {:.1} s after the restart, {:.0} MB/s, {:.0}% of the disk's {:.0} MB/s",
            byte_count / 1_000_000,
            duration.as_secs_f64(),
            rate / 1e6,
            100.0 * rate / disk_rate,
            disk_rate / 1e6,
        );
    }
    ensure!(traffic.0.try_wait()?.is_none(), "the queries and the feed ended early");
    Ok(())
}
