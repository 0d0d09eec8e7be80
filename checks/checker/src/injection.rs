//! Injects one fault into a local cluster, checks what must hold while it lasts, undoes it and waits for recovery.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use userseq_client::Client;
use userseq_model::{ErrorCode, MICROS_PER_SECOND};
use userseq_testkit::cluster::{LocalCluster, POLL_INTERVAL};
use userseq_testkit::random::pick;

use crate::Workload;
use crate::fault_targets::FaultTargets;
use crate::faults::{Action, Fault};
use crate::files::damage_files;
use crate::reader::create_audit_query;
use crate::record::{FaultWindow, Operation, get_wall_time};
use crate::session::Node;
use crate::status::{list_members, list_partitions, wait_for_stable_placement, wait_until_healthy};

/// The lag by which a stalled watermark is told from a normal one.
pub const STALLED_LAG_SECONDS: f64 = 4.0;
/// How often progress is required during a long fault.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// The zones of `userseq cluster start`.
pub const ZONES: [&str; 3] = ["zone-a", "zone-b", "zone-c"];

/// A fault and its targets.
pub struct Injection<'a> {
    fault: Fault,
    cluster: &'a mut LocalCluster,
    workload: &'a Workload,
    target_indexes: Vec<usize>,
    survivors: Vec<Node>,
}

/// Injects `fault` for at least `duration`. An error means that the cluster did not behave or recover as promised.
pub fn inject_fault(fault: Fault, duration: Duration, cluster: &mut LocalCluster, workload: &Workload) -> Result<()> {
    let injection = Injection::new(fault, cluster, workload)?;
    if fault.action == Action::RestoreOldDisk {
        injection.copy_data_directories()?;
        injection.check_service_continues(duration)?;
    }
    injection.run(|injection| injection.observe_fault(duration))
}

impl<'a> Injection<'a> {
    /// Waits until the cluster is healthy, and chooses the targets of `fault`.
    pub fn new(fault: Fault, cluster: &'a mut LocalCluster, workload: &'a Workload) -> Result<Self> {
        let session = &*workload.session;
        // What was written before the fault is visible before it, so that the fault is not charged with that delay.
        workload.wait_for("earlier writes are visible", session.wait_until_current(&session.pick_node()))?;
        // Other faults may strike during moves.
        if fault.targets.depends_on_placement() {
            workload.wait_for("partitions stop moving", wait_for_stable_placement(session))?;
        }
        let partitions = workload.wait_for("the placement is known", list_partitions(session))?;
        let status = workload.wait_for("the cluster is healthy", wait_until_healthy(session))?;
        let partitions = partitions.into_iter().map(|partition| partition.replicas).collect();
        let targets = fault.targets.choose_urls(list_members(status), partitions, &mut session.fork_random())?;
        let target_indexes =
            (0..cluster.nodes.len()).filter(|index| targets.contains(&cluster.nodes[*index].url)).collect();
        let survivors = session.list_nodes().into_iter().filter(|node| !targets.contains(&node.url)).collect();
        Ok(Self { fault, cluster, workload, target_indexes, survivors })
    }

    /// Holds the fault while `observe` runs, then undoes it and waits for recovery.
    pub fn run<T>(mut self, observe: impl FnOnce(&Self) -> Result<T>) -> Result<T> {
        let Fault { name, action, targets } = self.fault;
        let urls: Vec<String> =
            self.target_indexes.iter().map(|index| self.cluster.nodes[*index].url.clone()).collect();
        eprintln!("injecting {name} into {urls:?}");
        let (description, started_at) = (format!("fault {name} of {urls:?}"), get_wall_time());
        let outcome = self.begin_fault().and_then(|()| observe(&self));
        let ended_at = if matches!(action, Action::Kill | Action::Pause) { get_wall_time() } else { started_at };
        let outcome = self.undo_fault().and(outcome).and_then(|output| self.wait_for_recovery().map(|()| output));
        let (is_survivable, recovered_at) = (targets.is_survivable(), get_wall_time());
        let window = FaultWindow { name, targets: urls, is_survivable, started_at, ended_at, recovered_at };
        self.workload.session.record.lock().windows.push(window);
        outcome.context(description)
    }

    fn get_copy_path(&self, index: usize) -> PathBuf {
        self.cluster.nodes[index].data_dir.with_extension("old")
    }

    /// Makes the copies that [`Action::RestoreOldDisk`] restores.
    pub fn copy_data_directories(&self) -> Result<()> {
        for &index in &self.target_indexes {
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
        for &index in &self.target_indexes {
            match action {
                Action::Pause => self.cluster.pause_node(index)?,
                Action::Replace | Action::Remove => {}
                _ => self.cluster.kill_node(index)?,
            }
        }
        for index in self.target_indexes.clone() {
            let data_directory = self.cluster.nodes[index].data_dir.clone();
            match action {
                Action::None | Action::Kill | Action::Pause | Action::AddNodes(_) => continue,
                Action::Remove => return self.remove_node(index),
                Action::Replace | Action::Destroy => {
                    return self
                        .add_nodes(&[&self.cluster.nodes[index].zone.clone()])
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
        if let Action::AddNodes(node_count) = action {
            self.add_nodes(&Vec::from_iter(ZONES.into_iter().cycle().skip(self.survivors.len()).take(node_count)))?;
        }
        Ok(())
    }

    /// Starts a node in each of `zones`, all at once, and sends each requests as soon as it is ready.
    fn add_nodes(&mut self, zones: &[&str]) -> Result<()> {
        let session = &self.workload.session;
        for index in zones.iter().map(|zone| self.cluster.add_node(zone)).collect::<Result<Vec<_>>>()? {
            let node = session.connect_node(&self.cluster.nodes[index].url)?;
            self.workload.wait_for("the new node is ready", async {
                while node.client.check_readiness().await.is_err() {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                Ok(())
            })?;
            session.nodes.lock().push(node);
        }
        Ok(())
    }

    fn remove_node(&mut self, index: usize) -> Result<()> {
        let (session, url) = (&*self.workload.session, &self.cluster.nodes[index].url.clone());
        session.nodes.lock().retain(|node| node.url != *url);
        let remove = |client: Client| async move {
            loop {
                match client.remove_node(url).await {
                    // An open load still holds the node.
                    Err(error) if error.code() == Some(ErrorCode::Conflict) => {}
                    outcome => return outcome,
                }
            }
        };
        self.workload.wait_for("the node is removed", session.retry_request(Operation::Administration, remove))?;
        self.cluster.kill_node(index)
    }

    fn observe_fault(&self, duration: Duration) -> Result<()> {
        let session = &*self.workload.session;
        let survivor = self.survivors.first().map(|_| pick(&mut session.fork_random(), &self.survivors));
        match (self.fault.targets, survivor) {
            (_, None) => return Ok(()),
            (FaultTargets::AllReplicasOfOnePartition, Some(node)) => {
                let outcome =
                    self.workload.wait_for("a query fails", session.run_query(0, &node, create_audit_query()))?;
                let code = outcome.as_ref().err().and_then(|failure| failure.code);
                ensure!(
                    code == Some(ErrorCode::PartitionUnavailable),
                    "a query without a partition returned {outcome:?}"
                );
            }
            (FaultTargets::MajorityOfOnePartition | FaultTargets::MajorityOfVoters, Some(node)) => {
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
        self.target_indexes.iter().try_for_each(|&index| match self.fault.action {
            Action::Kill => self.cluster.restart_node(index),
            Action::Pause => self.cluster.resume_node(index),
            _ => Ok(()),
        })
    }

    fn wait_for_recovery(&mut self) -> Result<()> {
        let session = &*self.workload.session;
        let outcome = self.workload.wait_for("the cluster is healthy again", async {
            session.wait_for_progress(&session.list_nodes()).await?;
            wait_until_healthy(session).await
        });
        for node in session.list_nodes() {
            let index =
                self.cluster.nodes.iter().position(|local_node| local_node.url == node.url).context("unknown node")?;
            self.cluster.check_running(index)?;
        }
        outcome.map(drop)
    }
}
