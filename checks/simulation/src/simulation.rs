//! What a scenario works with: a cluster, its clients and the operator's actions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use userseq_catalog::CatalogState;
use userseq_model::MICROS_PER_SECOND;
use userseq_storage::MemoryDisk;

use crate::client::USER_COUNT;
use crate::progress::{PROGRESS_TIMEOUT, check_converged, check_garbage_collected, check_purged};
use crate::{Client, Cluster, wait_until};

/// The workload pauses while this many writes of a dataset are unacknowledged.
const MAX_PENDING_WRITE_COUNT: usize = 8;
const BOOT_DURATION: Duration = Duration::from_millis(200);
/// The leader starts a change of voters that is due within this time.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// The lag of the watermark that an idle, healthy cluster must get below.
const MAX_IDLE_LAG: i64 = 5 * MICROS_PER_SECOND;
/// The most machines through which the final checks read. Each export reads all partitions.
const MAX_READ_MACHINE_COUNT: usize = 32;

/// One run. Cheap to clone.
#[derive(Clone)]
pub struct Simulation {
    /// The machines and their network.
    pub cluster: Cluster,
    clients: Arc<Mutex<Vec<Client>>>,
    is_workload_running: Arc<AtomicBool>,
    counters: Arc<Mutex<BTreeMap<&'static str, u64>>>,
}

impl Simulation {
    pub(crate) fn new(cluster: Cluster) -> Self {
        Self { cluster, clients: Arc::default(), is_workload_running: Arc::default(), counters: Arc::default() }
    }

    /// Founds a cluster of `machine_count` machines, creates a dataset and returns its clients.
    pub async fn start(&self, machine_count: usize) -> Result<Client> {
        self.start_with_users(machine_count, USER_COUNT).await
    }

    /// Like [`Self::start`], for a dataset of up to `user_count` users.
    pub async fn start_with_users(&self, machine_count: usize, user_count: usize) -> Result<Client> {
        for _ in 0..machine_count {
            self.cluster.add_machine();
        }
        let init = |node: userseq_cluster::Node| async move { Ok(node.catalog().init(machine_count).await?) };
        wait_until("cluster init", async || Ok(self.cluster.call(0, init).await?)).await?;
        self.wait_until_converged().await?;
        Ok(self.create_dataset_with_users("events", user_count).await)
    }

    /// Creates another dataset, which the workload and the final checks include.
    pub async fn create_dataset(&self, name: &'static str) -> Client {
        self.create_dataset_with_users(name, USER_COUNT).await
    }

    async fn create_dataset_with_users(&self, name: &'static str, user_count: usize) -> Client {
        let client = Client::create_dataset(self.cluster.clone(), name, user_count).await;
        self.clients.lock().push(client.clone());
        client
    }

    /// Runs `future` in the background.
    pub fn spawn<T>(&self, future: impl Future<Output = T> + Send + 'static) {
        self.cluster.scheduler.spawn(async move { drop(future.await) });
    }

    /// Starts random live batches, loads, deletions, compactions and queries, `mean_interval` apart, until the scenario ends.
    pub fn start_workload(&self, mean_interval: Duration) {
        self.is_workload_running.store(true, Ordering::Relaxed);
        let simulation = self.clone();
        self.spawn(async move {
            let random = &simulation.cluster.random;
            while simulation.is_workload_running.load(Ordering::Relaxed) {
                let client = random.choose(&simulation.list_clients()).expect("a dataset exists");
                simulation.start_random_operation(client);
                // Bursts fill segments with several batches.
                let max_interval = if random.draw_bool(0.3) { 2 } else { 3 * mean_interval.as_millis() as u64 };
                sleep(random.draw_duration(0..=max_interval)).await;
            }
        });
    }

    /// Drains machine `index` as an operator would, repeating the command until it succeeds, and switches it off.
    pub async fn remove_machine(&self, index: usize) -> Result<()> {
        let remove_node = async || {
            let (machines, address) = (self.cluster.list_machines(), Cluster::format_address(index));
            let via = self.cluster.random.choose(&machines).context("no machine is left")?;
            Ok(self.cluster.call(via, |node| async move { node.remove_node(&address).await }).await?)
        };
        wait_until(&format!("the removal of machine {index}"), remove_node).await?;
        self.cluster.decommission(index);
        Ok(())
    }

    /// Acts as the operator: restarts the machines that are down or out of service, and empties the disk of one whose
    /// identity file is corrupt.
    pub async fn restart_failed_machines(&self) {
        // A machine whose boot overlaps the end of a disk fault fails a moment later.
        sleep(BOOT_DURATION).await;
        for index in self.cluster.list_machines() {
            if self.cluster.get_node(index).is_err_and(|error| error.message.contains("catalog/identity: ")) {
                self.cluster.restart_with_disk(index, MemoryDisk::new());
            } else if self.cluster.has_crashed(index) || self.cluster.has_failed(index) {
                self.cluster.restart(index);
            }
        }
    }

    /// Restarts the failed machines and waits until every copy of everything committed so far exists.
    pub async fn wait_until_converged(&self) -> Result<()> {
        self.restart_failed_machines().await;
        let sequence = self.get_last_sequence();
        wait_until("convergence", async || {
            check_converged(&self.cluster, sequence).await?;
            let get_versions = |state: Arc<CatalogState>| (state.voters.position, state.member_version);
            let versions = get_versions(self.cluster.get_state());
            sleep(SETTLING_TIME).await;
            ensure!(versions == get_versions(self.cluster.get_state()), "the voters or members keep changing");
            check_converged(&self.cluster, sequence).await
        })
        .await
    }

    /// Requires that a live batch and a load commit and that each machine of `indexes` then answers with them.
    pub async fn check_service(&self, indexes: &[usize]) -> Result<()> {
        let client = self.list_clients().remove(0);
        let writes = timeout(PROGRESS_TIMEOUT, futures::future::join(client.ingest(5), client.load(10)));
        let (live_sequence, load_sequence) = writes.await.context("a live batch or a load did not commit")?;
        for &index in indexes {
            let count_events = async || Ok(client.count_events(index, live_sequence.max(load_sequence)).await?);
            wait_until(&format!("machine {index} to answer with new commits"), count_events).await?;
        }
        Ok(())
    }

    /// Counts an occurrence of `name` in the run's report.
    pub fn increment_counter(&self, name: &'static str) {
        *self.counters.lock().entry(name).or_default() += 1;
    }

    /// Stops the workload, requires a full recovery, and checks the record and every replica against the reference.
    pub(crate) async fn finish(&self) -> Result<()> {
        self.is_workload_running.store(false, Ordering::Relaxed);
        self.cluster.network.heal();
        let recovery = self.wait_until_converged().await;
        if recovery.is_ok() {
            wait_until("the pending writes", async || self.check_no_pending_writes()).await?;
        }
        if self.check_no_pending_writes().is_ok() {
            self.list_clients().iter().try_for_each(Client::check_history)?;
        }
        recovery?;
        let (sequence, start_time) = (self.get_last_sequence(), self.cluster.clock.get_time());
        let machines = self.cluster.list_machines();
        for client in self.list_clients() {
            for &index in machines.iter().step_by(machines.len().div_ceil(MAX_READ_MACHINE_COUNT)) {
                wait_until("the watermark to advance", async || {
                    let watermark = client.count_events(index, sequence).await?.watermark;
                    ensure!(watermark + MAX_IDLE_LAG > start_time, "it is {watermark} at {start_time}");
                    Ok(())
                })
                .await?;
                client.export(index).await?;
            }
            client.check_history()?;
        }
        wait_until("garbage collection", async || check_garbage_collected(&self.cluster)).await?;
        wait_until("the purge", async || check_purged(&self.cluster).await).await
    }

    pub(crate) fn collect_counters(&self) -> BTreeMap<&'static str, u64> {
        let mut counters = self.counters.lock().clone();
        counters.extend(self.cluster.network.get_call_counts());
        for (name, count) in self.list_clients().iter().flat_map(Client::count_operations) {
            *counters.entry(name).or_default() += count as u64;
        }
        counters
    }

    fn list_clients(&self) -> Vec<Client> {
        self.clients.lock().clone()
    }

    fn get_last_sequence(&self) -> u64 {
        self.list_clients().iter().map(Client::get_last_sequence).max().unwrap_or(0)
    }

    fn check_no_pending_writes(&self) -> Result<()> {
        let pending_count: usize = self.list_clients().iter().map(Client::count_pending_writes).sum();
        ensure!(pending_count == 0, "{pending_count} writes are not acknowledged");
        Ok(())
    }

    fn start_random_operation(&self, client: Client) {
        let random = &self.cluster.random;
        let (live_row_count, load_row_count) = (random.draw(1..=12), random.draw(1..=80));
        let can_write = client.count_pending_writes() < MAX_PENDING_WRITE_COUNT;
        match random.draw(0..100) {
            0..45 if can_write => self.spawn(async move { client.ingest(live_row_count).await }),
            45..47 if can_write => self.spawn(async move { client.replace_range(load_row_count).await }),
            47..50 if can_write => self.spawn(async move { client.load(load_row_count).await }),
            50..52 => self.spawn(async move { client.abandon_load(load_row_count).await }),
            52..55 => self.spawn(async move { client.compact().await }),
            55 => self.spawn(async move { client.export(client.choose_machine()).await }),
            56..58 if can_write => self.spawn(async move { client.delete_events().await }),
            58 => self.spawn(async move { client.use_temporary_dataset().await }),
            59..61 if can_write => self.spawn(async move { client.put_table().await }),
            61.. => self.spawn(async move { client.send_random_query().await }),
            _ => {}
        }
    }
}
