//! Tells every node which disks are nearly full.
//!
//! A partition is *full* if the replicas that had no room for a segment at their last report leave no majority.
//! Other nodes could still store the log, but nothing would be published once those replicas stop applying it. So every
//! node refuses live batches meanwhile.
//!
//! A node that is down cannot repeat its report, so every node also keeps the reports in a file.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use userseq_catalog::{CatalogState, Partition, REPLICA_COUNT};
use userseq_model::{Error, Result};
use userseq_runtime::{NodeId, Request, frame};

use crate::context::Context;

const PATH: &str = "full-nodes";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The time that a node needs to read its free space, check it and report a shortage.
pub(super) const MAX_REPORT_DELAY: Duration = Duration::from_secs(3);
/// A lasting shortage is reported again at this interval. A node that has room sends nothing.
const REPORT_INTERVAL: Duration = Duration::from_secs(4);
/// Runs only while the node is up, since a restart frees no space.
const REPORT_LIFETIME: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
struct ReportDiskSpace {
    node_id: NodeId,
    /// The error with which the node refuses segments, or `None` if it has room again.
    shortage: Option<Error>,
}

impl Request for ReportDiskSpace {
    const SERVICE: &'static str = "space.report";
    type Response = ();
}

/// Asks whether the recipient has room for segments.
#[derive(Serialize, Deserialize)]
struct CheckDiskSpace;

impl Request for CheckDiskSpace {
    const SERVICE: &'static str = "space.check";
    type Response = Result<()>;
}

/// The last report of each node that lacks room, with the start of its lifetime.
#[derive(Default)]
pub(super) struct Shortages(Mutex<BTreeMap<NodeId, (Instant, Error)>>);

impl Shortages {
    fn record_report(&self, report: &ReportDiskSpace) {
        match &report.shortage {
            Some(error) => self.0.lock().insert(report.node_id, (Instant::now(), error.clone())),
            None => self.0.lock().remove(&report.node_id),
        };
    }

    fn list_errors(&self) -> BTreeMap<NodeId, Error> {
        self.0.lock().iter().map(|(node_id, (_, error))| (*node_id, error.clone())).collect()
    }

    /// Adds a report with a new lifetime for each of `errors`.
    fn insert_errors(&self, errors: BTreeMap<NodeId, Error>) {
        self.0.lock().extend(errors.into_iter().map(|(node_id, error)| (node_id, (Instant::now(), error))));
    }

    fn restart_lifetimes(&self) {
        self.0.lock().values_mut().for_each(|(start_time, _)| *start_time = Instant::now());
    }

    /// Returns the reports of the members that are down, which a node that has started since lacks.
    fn list_reports_of_down_nodes(&self, state: &CatalogState) -> Vec<ReportDiskSpace> {
        let reports = self.0.lock();
        let reports = reports.iter().filter(|(node_id, _)| is_down(state, **node_id));
        reports.map(|(&node_id, (_, error))| ReportDiskSpace { node_id, shortage: Some(error.clone()) }).collect()
    }

    fn remove_expired_reports(&self, state: &CatalogState) {
        self.0.lock().retain(|node_id, (start_time, _)| {
            if is_down(state, *node_id) {
                *start_time = Instant::now();
            }
            start_time.elapsed() < REPORT_LIFETIME
        });
    }

    /// Returns the shortage of a replica of the first full partition that passes `is_included`.
    fn find_full_partition(&self, state: &CatalogState, is_included: impl Fn(&Partition) -> bool) -> Option<Error> {
        let reports = self.0.lock();
        if reports.is_empty() {
            return None;
        }
        state.placement.partitions.iter().filter(|partition| is_included(partition)).find_map(|partition| {
            let mut shortages = partition.replicas.iter().filter_map(|node_id| reports.get(node_id));
            let (_, error) = shortages.next()?;
            // A replica that had room when it went down counts as writable, since it returns or is replaced.
            let writable_count = partition.replicas.len() - 1 - shortages.count();
            (writable_count <= partition.replicas.len().min(REPLICA_COUNT) / 2).then(|| error.clone())
        })
    }
}

fn is_down(state: &CatalogState, node_id: NodeId) -> bool {
    state.members.contains_key(&node_id) && !state.is_up(node_id)
}

impl Context {
    /// Fails with `overloaded` while a partition is full.
    pub fn check_partition_space(&self) -> Result<()> {
        self.space.shortages.find_full_partition(&self.catalog.get_state(), |_| true).map_or(Ok(()), Err)
    }

    /// Returns whether this node is a replica of a full partition.
    pub(super) fn has_full_partition(&self) -> bool {
        let is_local = |partition: &Partition| partition.replicas.contains(&self.node_id());
        self.space.shortages.find_full_partition(&self.catalog.get_state(), is_local).is_some()
    }

    pub fn start_space_reports(self: &Arc<Self>) {
        self.environment().spawn(self.clone().exchange_reports());
    }

    async fn exchange_reports(self: Arc<Self>) {
        let disk = self.disk.clone();
        let read_errors = move || frame::decode::<BTreeMap<NodeId, Error>>(&disk.read(PATH).ok()?).ok();
        let stored_errors = self.environment().run_blocking(read_errors).await.unwrap_or_default();
        self.space.shortages.insert_errors(stored_errors.clone());
        self.register(&self, |context, report| async move { context.space.shortages.record_report(&report) });
        self.register(&self, |context, CheckDiskSpace| async move { context.check_disk_space(0).await });
        self.catalog.wait_until_ready().await;
        self.space.shortages.restart_lifetimes();
        self.remove_withdrawn_reports().await;
        join(self.report_shortages(), self.store_shortages(stored_errors)).await;
    }

    /// A node withdraws its report only once, which this one has missed if it was down.
    async fn remove_withdrawn_reports(&self) {
        let (state, errors) = (self.catalog.get_state(), self.space.shortages.list_errors());
        let peers = errors.keys().filter_map(|node_id| Some(&state.members.get(node_id)?.peer));
        let checks = peers.filter(|peer| peer.id != self.node_id()).map(|peer| async move {
            if let Ok(Ok(())) = self.rpc.call(peer, &CheckDiskSpace, CHECK_INTERVAL).await {
                self.space.shortages.record_report(&ReportDiskSpace { node_id: peer.id, shortage: None });
            }
        });
        join_all(Vec::from_iter(checks)).await;
    }

    /// Rewrites the file, which has `stored_errors`, whenever the set of full nodes changes. A failure only delays that.
    async fn store_shortages(&self, mut stored_errors: BTreeMap<NodeId, Error>) {
        loop {
            self.environment().sleep_until_tick(CHECK_INTERVAL).await;
            let errors = self.space.shortages.list_errors();
            if errors.keys().ne(stored_errors.keys()) && self.check_in_service().is_ok() {
                let (disk, bytes) = (self.disk.clone(), frame::encode(&errors));
                match self.environment().run_blocking(move || disk.write_atomic(PATH, &bytes)).await {
                    Ok(()) => stored_errors = errors,
                    Err(error) => tracing::debug!("{PATH} was not written: {error}"),
                }
            }
        }
    }

    async fn report_shortages(&self) {
        let mut last_shortage_time: Option<Instant> = None;
        loop {
            self.environment().sleep_until_tick(CHECK_INTERVAL).await;
            self.space.shortages.remove_expired_reports(&self.catalog.get_state());
            let shortage = self.check_last_reading().err();
            let is_due = match last_shortage_time {
                Some(time) => shortage.is_none() || time.elapsed() >= REPORT_INTERVAL,
                // A report of the previous boot is withdrawn.
                None => shortage.is_some() || self.space.shortages.0.lock().contains_key(&self.node_id()),
            };
            if is_due {
                last_shortage_time = shortage.is_some().then(Instant::now);
                let report = ReportDiskSpace { node_id: self.node_id(), shortage };
                self.space.shortages.record_report(&report);
                let state = self.catalog.get_state();
                let peers = state.members.values().map(|member| &member.peer).filter(|peer| peer.id != self.node_id());
                let mut reports = self.space.shortages.list_reports_of_down_nodes(&state);
                reports.retain(|other| other.node_id != report.node_id);
                reports.push(report);
                let mut calls = Vec::new();
                for peer in peers {
                    calls.extend(reports.iter().map(|report| self.rpc.call(peer, report, CHECK_INTERVAL)));
                }
                join_all(calls).await;
            }
        }
    }
}
