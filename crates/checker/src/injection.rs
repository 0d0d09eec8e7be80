//! Injects one fault into a local cluster, checks what must hold while it lasts, undoes it and waits for recovery.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use userseq_client::Client;
use userseq_client::wire::{ClusterStatus, NodeStatus, Partition};
use userseq_model::{ErrorCode, MICROS_PER_SECOND};
use userseq_testkit::cluster::{LocalCluster, POLL_INTERVAL};
use userseq_testkit::random::{Random, pick};

use crate::Workload;
use crate::faults::{Action, Fault};
use crate::reader::create_audit_query;
use crate::record::{FaultWindow, Operation, get_wall_time};
use crate::session::{Node, Session};
use crate::victims::Victims;

/// The lag by which a stalled watermark is told from a normal one.
const STALLED_LAG_SECONDS: f64 = 4.0;
/// Longer than the pause between two moves of a rebalancing.
const STABLE_PLACEMENT_DURATION: Duration = Duration::from_secs(2);
/// How often progress is required during a long fault.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// The zones of `userseq cluster start`.
const ZONES: [&str; 3] = ["zone-a", "zone-b", "zone-c"];

struct Injection<'a> {
    fault: Fault,
    cluster: &'a mut LocalCluster,
    workload: &'a Workload,
    victim_indexes: Vec<usize>,
    survivors: Vec<Node>,
}

/// Injects `fault` for at least `duration`. An error means that the cluster did not behave or recover as promised.
pub fn inject_fault(fault: Fault, duration: Duration, cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    let session = &*workload.session;
    // What was written before the fault is visible before it, so that the fault is not charged with that delay.
    workload.wait_for("earlier writes are visible", session.wait_until_current(&session.pick_node()))?;
    let partitions = workload.wait_for("partitions stop moving", list_partitions(session, fault.victims))?;
    let status = workload.wait_for("the cluster is whole", wait_until_whole(session))?;
    let partitions = partitions.into_iter().map(|partition| partition.replicas).collect();
    let victims = fault.victims.choose_urls(list_members(status), partitions, &mut session.fork_random())?;
    eprintln!("injecting {} into {victims:?}", fault.name);
    let victim_indexes =
        (0..cluster.nodes.len()).filter(|index| victims.contains(&cluster.nodes[*index].url)).collect();
    let survivors = session.list_nodes().into_iter().filter(|node| !victims.contains(&node.url)).collect();
    let mut injection = Injection { fault, cluster, workload, victim_indexes, survivors };

    if fault.action == Action::RestoreOldDisk {
        injection.copy_data_directories()?;
        injection.check_service_continues(duration)?;
    }
    let started_at = get_wall_time();
    let outcome = injection.begin_fault().and_then(|()| injection.observe_fault(duration));
    let ended_at = if matches!(fault.action, Action::Kill | Action::Pause) { get_wall_time() } else { started_at };
    let outcome = outcome.and(injection.undo_fault()).and_then(|()| injection.wait_for_recovery());
    let (name, is_survivable, recovered_at) = (fault.name, fault.victims.is_survivable(), get_wall_time());
    let window = FaultWindow { name, victims: victims.clone(), is_survivable, started_at, ended_at, recovered_at };
    session.record.lock().windows.push(window);
    outcome.with_context(|| format!("fault {name} of {victims:?}"))
}

fn list_members(status: ClusterStatus) -> Vec<NodeStatus> {
    status.nodes.into_iter().filter(|node| !["removed", "replaced"].contains(&node.state.as_str())).collect()
}

/// Returns the placement. If `victims` depend on it, waits until it is stable; other faults may strike during moves.
async fn list_partitions(session: &Session, victims: Victims) -> Result<Vec<Partition>> {
    let mut previous_partitions = Vec::new();
    loop {
        let request = |client: Client| async move { client.list_partitions().await };
        let partitions = session.retry_request(Operation::Administration, request).await?;
        let is_stable =
            partitions == previous_partitions && partitions.iter().all(|partition| partition.incoming.is_empty());
        if is_stable || !victims.depends_on_placement() {
            return Ok(partitions);
        }
        previous_partitions = partitions;
        tokio::time::sleep(STABLE_PLACEMENT_DURATION).await;
    }
}

/// Inverts one byte in about a third of the files below `path`.
fn damage_files(path: &Path, random: &mut Random) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| damage_files(&entry?.path(), random));
    }
    let mut bytes = fs::read(path)?;
    if !bytes.is_empty() && random.random_ratio(1, 3) {
        let offset = random.random_range(0..bytes.len());
        bytes[offset] = !bytes[offset];
        fs::write(path, bytes)?;
    }
    Ok(())
}

/// Waits until every node reports that all are up, that there is a leader and that every partition is replicated.
async fn wait_until_whole(session: &Session) -> Result<ClusterStatus> {
    let nodes = session.list_nodes();
    let is_whole = |status: &ClusterStatus| {
        let members = list_members(status.clone());
        members.len() == nodes.len()
            && members.iter().all(|member| member.state == "up")
            && members.iter().any(|member| member.leader)
            && status.under_replicated_partitions == 0
    };
    let mut confirmations = Vec::new();
    while let Some(node) = nodes.get(confirmations.len()) {
        match node.client.check_readiness().await.and(node.client.get_cluster().await) {
            Ok(status) if is_whole(&status) => confirmations.push(status),
            _ => {
                confirmations.clear();
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
    confirmations.pop().context("the cluster has no nodes")
}

impl Injection<'_> {
    fn get_copy_path(&self, index: usize) -> PathBuf {
        self.cluster.nodes[index].data_dir.with_extension("old")
    }

    fn copy_data_directories(&self) -> Result<()> {
        for &index in &self.victim_indexes {
            // The pause makes the copy a consistent image, like a snapshot of a volume.
            self.cluster.pause_node(index)?;
            let status = Command::new("cp")
                .arg("-a")
                .arg(&self.cluster.nodes[index].data_dir)
                .arg(self.get_copy_path(index))
                .status();
            self.cluster.resume_node(index)?;
            ensure!(status?.success(), "cannot copy the data directory of node {index}");
        }
        Ok(())
    }

    fn begin_fault(&mut self) -> Result<()> {
        let action = self.fault.action;
        for &index in &self.victim_indexes {
            match action {
                Action::Pause => self.cluster.pause_node(index)?,
                Action::Replace | Action::Remove => {}
                _ => self.cluster.kill_node(index)?,
            }
        }
        for index in self.victim_indexes.clone() {
            let data_directory = self.cluster.nodes[index].data_dir.clone();
            match action {
                Action::Kill | Action::Pause | Action::AddNodes => continue,
                Action::Remove => return self.remove_node(index),
                Action::Replace | Action::Destroy => {
                    return self
                        .add_node(&self.cluster.nodes[index].zone.clone())
                        .and_then(|()| self.remove_node(index));
                }
                Action::DamageFiles => {
                    let random = &mut self.workload.session.fork_random();
                    ["replicas", "slices"]
                        .iter()
                        .try_for_each(|name| damage_files(&data_directory.join(name), random))?;
                }
                Action::Restart => {}
                Action::EmptyDisk => {
                    fs::remove_dir_all(&data_directory).and_then(|()| fs::create_dir(&data_directory))?
                }
                Action::RestoreOldDisk => fs::remove_dir_all(&data_directory)
                    .and_then(|()| fs::rename(self.get_copy_path(index), &data_directory))?,
            }
            self.cluster.restart_node(index)?;
        }
        if action == Action::AddNodes {
            ZONES.iter().try_for_each(|zone| self.add_node(zone))?;
        }
        Ok(())
    }

    fn add_node(&mut self, zone: &str) -> Result<()> {
        let index = self.cluster.add_node(zone)?;
        let node = self.workload.session.connect_node(&self.cluster.nodes[index].url)?;
        self.workload.wait_for("the new node is ready", async {
            while node.client.check_readiness().await.is_err() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            Ok(())
        })?;
        self.workload.session.nodes.lock().push(node);
        Ok(())
    }

    fn remove_node(&mut self, index: usize) -> Result<()> {
        let (session, url) = (&*self.workload.session, &self.cluster.nodes[index].url.clone());
        session.nodes.lock().retain(|node| node.url != *url);
        let remove = |client: Client| async move { client.remove_node(url).await };
        self.workload.wait_for("the node is removed", session.retry_request(Operation::Administration, remove))?;
        self.cluster.kill_node(index)
    }

    fn observe_fault(&self, duration: Duration) -> Result<()> {
        let session = &*self.workload.session;
        let survivor = self.survivors.first().map(|_| pick(&mut session.fork_random(), &self.survivors));
        match (self.fault.victims, survivor) {
            (_, None) => return Ok(()),
            (Victims::AllReplicasOfOnePartition, Some(node)) => {
                let outcome =
                    self.workload.wait_for("a query fails", session.run_query(0, &node, create_audit_query()))?;
                let code = outcome.as_ref().err().and_then(|failure| failure.code);
                ensure!(
                    code == Some(ErrorCode::PartitionUnavailable),
                    "a query without a partition returned {outcome:?}"
                );
            }
            (Victims::MajorityOfOnePartition | Victims::MajorityOfVoters, Some(node)) => {
                // Queries go on, and the watermark either shows the stall or has moved on after a repair.
                let recovered_watermark = get_wall_time() + MICROS_PER_SECOND;
                let wait = session.wait_for_response(0, &node, |response| {
                    response.lag_seconds > STALLED_LAG_SECONDS || response.watermark > recovered_watermark
                });
                self.workload.wait_for("a query shows the lag", wait)?;
            }
            _ if matches!(self.fault.action, Action::Kill | Action::Pause) => {
                return self.check_service_continues(duration);
            }
            _ => return Ok(()),
        }
        sleep(duration);
        Ok(())
    }

    fn check_service_continues(&self, duration: Duration) -> Result<()> {
        let (session, end) = (&self.workload.session, Instant::now() + duration);
        loop {
            self.workload.wait_for("loads and queries continue", session.wait_for_progress(&self.survivors))?;
            sleep(end.saturating_duration_since(Instant::now()).min(PROGRESS_INTERVAL));
            if Instant::now() >= end {
                return Ok(());
            }
        }
    }

    fn undo_fault(&mut self) -> Result<()> {
        self.victim_indexes.iter().try_for_each(|&index| match self.fault.action {
            Action::Kill => self.cluster.restart_node(index),
            Action::Pause => self.cluster.resume_node(index),
            _ => Ok(()),
        })
    }

    fn wait_for_recovery(&mut self) -> Result<()> {
        let session = &*self.workload.session;
        let outcome = self.workload.wait_for("the cluster is whole again", async {
            session.wait_for_progress(&session.list_nodes()).await?;
            wait_until_whole(session).await
        });
        for node in session.list_nodes() {
            let index =
                self.cluster.nodes.iter().position(|local_node| local_node.url == node.url).context("unknown node")?;
            self.cluster.check_running(index)?;
        }
        outcome.map(drop)
    }
}
