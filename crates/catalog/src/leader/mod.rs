//! The duties of the Raft leader.
//!
//! Invariant: they keep no durable state and act only through commands that are safe from a deposed leader or on
//! stale information, so leadership may change at any moment.

mod epochs;
mod failure_detector;
mod placement;
mod progress;
mod reachability;
mod retirement;
mod targets;
mod voters;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::future::join;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::watch;
use tokio::time::sleep;
use userseq_runtime::BranchId;

pub(crate) use failure_detector::register_services;

use self::retirement::Retirements;
use self::targets::TargetProbes;
use crate::context::Context;
use crate::raft::RunningVoter;
use crate::tree::ReportTable;
use crate::{
    AbortIdleLoads, AbortLoad, CatalogState, Command, ExpireEvents, ExpireLoads, RecordBranch, RecordUpgrade,
    RetireMember,
};

/// Planning reads every partition, so a larger cluster plans less often and spends the same share of a core on it.
const PLANNED_PARTITIONS_PER_INTERVAL: usize = 512;
const MIN_PLANNING_INTERVAL: Duration = Duration::from_millis(20);
/// A larger placement costs too much to plan after each report.
const MAX_PROMPTLY_PLANNED_PARTITIONS: usize = 256;

struct Leader<'a> {
    context: &'a Arc<Context>,
    voter: &'a RunningVoter,
    /// Held while a change of the voters or of the placement is planned and committed, since each depends on the other.
    reconfiguration: tokio::sync::Mutex<()>,
    /// Whether most voters have reached this leader for so long that a node whose reports fail is itself at fault.
    is_reachable: AtomicBool,
    target_probes: watch::Sender<TargetProbes>,
}

/// Performs the duties whenever `voter` leads. Returns the error with which Raft stops.
pub(crate) async fn lead_when_elected(context: &Arc<Context>, voter: &RunningVoter) -> io::Error {
    let mut leading_term = None;
    loop {
        let leader = Leader {
            context,
            voter,
            reconfiguration: Default::default(),
            is_reachable: AtomicBool::new(false),
            target_probes: watch::Sender::default(),
        };
        tokio::select! {
            biased;
            result = wait_for_role_change(voter, leading_term) => match result {
                Ok(term) => leading_term = term,
                Err(error) => return error,
            },
            () = leader.run(leading_term.unwrap_or_default()), if leading_term.is_some() => {}
        }
    }
}

/// Returns the term in which `voter` leads, once that differs from `leading_term`.
async fn wait_for_role_change(voter: &RunningVoter, leading_term: Option<u64>) -> io::Result<Option<u64>> {
    let mut metrics = voter.raft.metrics();
    loop {
        {
            let metrics = metrics.borrow_watched();
            metrics.running_state.clone().map_err(io::Error::other)?;
            let term = metrics.state.is_leader().then_some(metrics.current_term);
            if term != leading_term {
                if leading_term.is_some() {
                    let quorum_silence = metrics.last_quorum_acked.as_ref().map(|time| time.elapsed());
                    tracing::warn!(new_term = metrics.current_term, ?quorum_silence, "no longer leading the catalog");
                }
                return Ok(term);
            }
        }
        metrics.changed().await.map_err(|_| io::Error::other("the Raft core task ended"))?;
    }
}

impl Leader<'_> {
    async fn run(&self, term: u64) {
        self.context.feed.wait_until(|state| state.position.term >= term).await;
        tracing::info!(node = %self.context.get_peer(), term, "leading the catalog");
        self.target_probes.send_replace(TargetProbes::from_state(&self.get_state()));
        tokio::join!(
            biased;
            self.close_epochs(),
            self.publish_snapshots(),
            self.probe_suspects(),
            self.monitor_reachability(),
            self.probe_targets(),
            self.invite_emptied_nodes(),
            self.maintain_voters(),
            self.record_branches(),
            self.maintain_placement(),
        );
    }

    fn get_state(&self) -> Arc<CatalogState> {
        self.context.feed.get_state()
    }

    /// Commits `command`. A failure needs no handling, since every duty starts again from the state.
    async fn propose(&self, command: impl Into<Command>) -> bool {
        let result = self.voter.write(command.into()).await;
        if result.is_err() {
            sleep(self.context.config.heartbeat_interval).await;
        }
        result.is_ok_and(|outcome| outcome.reply.is_ok())
    }

    async fn maintain_placement(&self) {
        let config = &self.context.config;
        let mut retirements = Retirements::default();
        let mut report_changes = self.context.tree.reports.table.subscribe();
        loop {
            let guard = self.lock_voters().await;
            let reports = report_changes.borrow_and_update().clone();
            let target_probes = self.target_probes.borrow().clone();
            if let Some(command) = placement::plan_change(&self.get_state(), &reports, &target_probes, config) {
                self.propose(command).await;
            }
            drop(guard);
            if let Some(command) = progress::plan_log_floor(&self.get_state(), &reports, config) {
                self.propose(command).await;
            }
            self.collect_garbage(&mut retirements, &reports).await;
            self.expire_events().await;
            self.record_upgrade().await;
            let interval_count = 1 + self.get_state().placement.partitions.len() / PLANNED_PARTITIONS_PER_INTERVAL;
            tokio::select! {
                biased;
                () = sleep(config.epoch_interval.min(config.failure_timeout) / 4 * interval_count as u32) => {}
                _ = join(sleep(MIN_PLANNING_INTERVAL), report_changes.changed()), if self.awaits_moves() => {}
            }
        }
    }

    /// Returns whether to plan after each report, because a node whose move has finished is idle until the next plan.
    fn awaits_moves(&self) -> bool {
        let partitions = &self.get_state().placement.partitions;
        partitions.len() <= MAX_PROMPTLY_PLANNED_PARTITIONS
            && partitions.iter().any(|partition| !partition.incoming.is_empty())
    }

    async fn record_branches(&self) {
        loop {
            self.context.feed.wait_until(CatalogState::needs_branch_id).await;
            self.propose(RecordBranch { id: BranchId(self.context.environment().generate_random()) }).await;
        }
    }

    async fn expire_events(&self) {
        let state = self.get_state();
        let Some(wall_time) = self.read_majority_clock(&state) else { return };
        for dataset in state.datasets.values() {
            if let Some(wall_time) = dataset.expiry.choose_expiry_time(state.clock, wall_time) {
                self.propose(ExpireEvents { dataset_id: dataset.id, wall_time }).await;
            }
        }
    }

    async fn record_upgrade(&self) {
        let state = self.get_state();
        if state.is_upgrade_unrecorded()
            && let Some(wall_time) = self.read_majority_clock(&state)
        {
            self.propose(RecordUpgrade { wall_time }).await;
        }
    }

    async fn collect_garbage(&self, retirements: &mut Retirements, reports: &ReportTable) {
        let (state, timeout) = (self.get_state(), self.context.config.load_timeout);
        // This precedes the retirements, after which a replaced node is unknown.
        for load_id in retirement::list_orphaned_loads(&state, self.context.config.repair_delay) {
            self.propose(AbortLoad { load_id }).await;
        }
        for node_id in retirements.list_due_members(&state, reports) {
            self.propose(RetireMember { node_id }).await;
        }
        if state.loads.values().any(|load| state.is_load_expired(load, timeout)) {
            self.propose(AbortIdleLoads(ExpireLoads { timeout })).await;
        }
    }
}
