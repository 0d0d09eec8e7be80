//! The replicas of this node: one store per dataset and partition that the placement assigns to it.
//!
//! Invariants:
//! - A snapshot is returned only by stores that have applied exactly the commits up to it, and only if they tile the
//!   requested range. Being listed in the placement proves nothing.
//! - Nothing is served, reported or deleted before the catalog's read after the boot.
//! - A report never overstates: the catalog publishes snapshots and truncates the log on its word.
//!
//! [`placement`] creates and removes replicas. Each then runs as one task of the [`supervisor`], which alternates
//! between [`recovery`] and following the log ([`follower`], [`preparation`]) with [`maintenance`] beside it.
//! [`idle`] lets those tasks sleep while their dataset has no commits. A store that is intact but cannot follow the log
//! is kept as [`stale`].

mod active_loads;
mod deficits;
mod deletion_runs;
mod directories;
mod early_flush;
mod event_types;
mod expiry;
mod follower;
mod idle;
mod maintenance;
mod pin_table;
mod placement;
mod preparation;
mod projections;
mod purge;
mod recovery;
mod report;
mod stale;
mod state;
mod store_queue;
mod supervisor;
mod swap;
mod used_columns;
mod usual_share;
mod warm_up;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;
use userseq_catalog::{CatalogState, DatasetId, Placement, Sequence};
use userseq_model::{HashRange, LiveDuplicates};
use userseq_storage::{Snapshot, StorageError, StoreStatistics};

use self::deficits::DeficitReporter;
use self::directories::Directories;
use self::event_types::FindEventTypes;
pub(crate) use self::event_types::find_absent_event_types;
pub(crate) use self::expiry::PrepareDeletion;
use self::follower::Follower;
pub(crate) use self::maintenance::CompactDataset;
use self::maintenance::Maintenance;
use self::pin_table::PinTable;
use self::placement::Reconciler;
use self::preparation::LoadPreparer;
pub(crate) use self::preparation::PollLoad;
use self::projections::ProjectionBuilder;
pub(crate) use self::purge::find_unpurged_files;
use self::recovery::Recovery;
use self::report::StoreTotals;
pub(crate) use self::report::serve_progress;
pub(crate) use self::state::PreparationSummary;
use self::state::{Replica, ReplicaKey};
use self::supervisor::Supervisor;
use self::warm_up::WarmUpRequests;
use crate::context::{Context, wait_for};
use crate::download::{FileServer, Throttle};
use crate::load::StagedLoads;
use crate::log::LogReader;
use crate::multicast::register_relay;
use crate::pins::PinSnapshot;
use crate::slices::SliceFiles;
use crate::status::ReadProgress;

/// Why this node cannot answer for a hash range at a snapshot. Another replica may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the node does not store the hash range")]
    NotReplica,
    #[error("the replica has not applied the snapshot yet")]
    Behind,
    #[error("the replica no longer retains the snapshot")]
    Expired,
    #[error("the replica is starting, out of service or being copied from a peer")]
    Recovering,
}

/// The replicas that exist for one placement.
#[derive(Default)]
struct Table {
    /// Has version 0 until the stores on disk are open.
    placement: Arc<Placement>,
    /// The partitions of `placement` that this node stores.
    stored_ranges: Vec<HashRange>,
    replicas: BTreeMap<ReplicaKey, Arc<Replica>>,
}

impl Table {
    fn iter_replicas(&self, dataset_id: DatasetId, range: HashRange) -> impl Iterator<Item = &Arc<Replica>> {
        let first_key = ReplicaKey { dataset_id, range: HashRange::new(0, 0) };
        let replicas = self.replicas.range(first_key..).take_while(move |(key, _)| key.dataset_id == dataset_id);
        replicas.filter(move |(key, _)| key.range.intersect(range).is_some()).map(|(_, replica)| replica)
    }
}

/// The table of replicas, which queries read and the other components of this module keep current.
pub(crate) struct Replicas {
    context: Arc<Context>,
    table: Mutex<Arc<Table>>,
    /// Notifies of every change of the table or of a replica's store, sequences or prepared loads.
    changes: Notify,
    pub warm_up_requests: WarmUpRequests,
    pub projection_builder: ProjectionBuilder,
    pub log_reader: Arc<LogReader>,
    /// As of the last progress report.
    totals: Mutex<StoreTotals>,
    pins: Mutex<PinTable>,
    active_loads: active_loads::ActiveLoads,
}

impl Replicas {
    pub fn start(
        context: &Arc<Context>,
        files: Arc<SliceFiles>,
        staged: Arc<StagedLoads>,
        file_server: Arc<FileServer>,
        throttle: Arc<Throttle>,
    ) -> Arc<Self> {
        let replicas = Arc::new(Self {
            context: context.clone(),
            table: Mutex::default(),
            changes: Notify::new(),
            warm_up_requests: WarmUpRequests::default(),
            projection_builder: ProjectionBuilder::default(),
            log_reader: LogReader::start(context, files.clone()),
            totals: Mutex::default(),
            pins: Mutex::default(),
            active_loads: Default::default(),
        });
        context.register(&replicas, report::serve_progress);
        register_relay::<ReadProgress>(context);
        context.register(&replicas, event_types::serve_event_types);
        register_relay::<FindEventTypes>(context);
        let directories = Arc::new(Directories::default());
        let maintenance = Maintenance::start(&replicas);
        let preparer = LoadPreparer::start(&replicas, staged.clone(), maintenance.rewriter.clone());
        let reporter = DeficitReporter::register(&replicas, directories.clone(), files, staged);
        let supervisor = Supervisor {
            replicas: replicas.clone(),
            recovery: Recovery::start(&replicas, directories.clone(), reporter, file_server, throttle),
            follower: Follower::new(&replicas, replicas.log_reader.clone(), maintenance.clone()),
            preparer,
            maintenance,
        };
        context.environment().spawn(Reconciler::new(&replicas, directories, supervisor).follow_placement());
        context.environment().spawn(idle::dispatch_changes(replicas.clone()));
        let idle_record_request = Arc::new(Notify::new());
        context.environment().spawn(idle::record_idle_intervals(replicas.clone(), idle_record_request.clone()));
        context.environment().spawn(early_flush::request_early_flushes(replicas.clone(), idle_record_request));
        context.environment().spawn(report::report_progress(replicas.clone()));
        context.environment().spawn(maintenance::release_snapshots(replicas.clone()));
        context.environment().spawn(projections::build_missed_cells(replicas.clone()));
        context.environment().spawn(warm_up::warm_up_datasets(replicas.clone()));
        replicas
    }

    /// Returns whether the stores on disk have been opened.
    pub fn is_started(&self) -> bool {
        self.get_table().placement.version > 0
    }

    /// Returns snapshots at `sequence`, each with its part of `range`. The parts tile `range`.
    ///
    /// `sequence` must have been published. Waits up to `timeout` for a replica that is about to reach it, and up to
    /// the RPC timeout for the stores of a new dataset.
    pub async fn get_snapshots(
        &self,
        dataset_id: DatasetId,
        range: HashRange,
        sequence: Sequence,
        timeout: Duration,
    ) -> Result<Vec<(Snapshot, HashRange)>, Refusal> {
        // A snapshot that precedes a dataset's commits is published before any replica has created the stores on disk.
        let dataset = self.context.catalog.get_state().get_dataset_by_id(dataset_id).cloned();
        let is_new_dataset = dataset.is_ok_and(|dataset| sequence <= dataset.created_sequence);
        let timeout = if is_new_dataset { timeout.max(self.context.settings().rpc_timeout) } else { timeout };
        let find_snapshots = || match self.try_get_snapshots(dataset_id, range, sequence) {
            Err(Refusal::Behind) => None,
            result => Some(result),
        };
        tokio::time::timeout(timeout, wait_for(&self.changes, find_snapshots)).await.unwrap_or(Err(Refusal::Behind))
    }

    /// Returns the live rows that the stores of `range` have dropped.
    pub fn sum_live_duplicates(&self, dataset_id: DatasetId, range: HashRange) -> LiveDuplicates {
        let (table, mut sum) = (self.get_table(), LiveDuplicates::default());
        let stores = table.iter_replicas(dataset_id, range).filter_map(|replica| replica.get_store());
        stores.for_each(|store| sum.add(&store.sum_live_duplicates(range)));
        sum
    }

    fn try_get_snapshots(
        &self,
        dataset_id: DatasetId,
        range: HashRange,
        sequence: Sequence,
    ) -> Result<Vec<(Snapshot, HashRange)>, Refusal> {
        let table = self.get_table();
        if table.placement.version == 0 || self.context.check_in_service().is_err() {
            return Err(Refusal::Recovering);
        }
        let (state, mut snapshots) = (self.context.catalog.get_state(), Vec::new());
        for replica in table.iter_replicas(dataset_id, range) {
            if state.is_snapshot_lost(dataset_id, replica.key.range, sequence) {
                return Err(Refusal::Expired);
            }
            let store = replica.get_store().filter(|store| store.has_history(&state)).ok_or(Refusal::Recovering)?;
            let snapshot = store.snapshot(sequence).map_err(|error| match error {
                StorageError::SnapshotUnavailable { applied_sequence, .. } if applied_sequence < sequence => {
                    Refusal::Behind
                }
                StorageError::SnapshotUnavailable { .. } => Refusal::Expired,
                error => {
                    if error.is_corruption() {
                        replica.report_damage(&store, error.to_string());
                    }
                    Refusal::Recovering
                }
            })?;
            snapshots.extend(snapshot.hash_range().intersect(range).map(|part| (snapshot, part)));
        }
        if range.is_tiled_by(snapshots.iter().map(|(_, part)| *part)) {
            return Ok(snapshots);
        }
        let partitions = table.placement.find_partitions(range);
        let is_new_dataset = partitions.iter().all(|partition| partition.is_stored_on(self.context.node_id()));
        Err(if is_new_dataset { Refusal::Behind } else { Refusal::NotReplica })
    }

    /// Starts a scrub of the stores that intersect `range`, and then of the dataset's others, since damage rarely comes
    /// alone. Those that fail it are replaced by a copy from a peer.
    pub fn report_corruption(&self, dataset_id: DatasetId, range: HashRange) {
        let table = self.get_table();
        let replicas = table.iter_replicas(dataset_id, range).chain(
            table
                .iter_replicas(dataset_id, HashRange::FULL)
                .filter(|replica| replica.key.range.intersect(range).is_none()),
        );
        replicas.filter_map(|replica| replica.get_store()).for_each(|store| store.scrub_request.notify_one());
    }

    /// Creates, renews or releases a pin, and returns the snapshot that it retains in every store that still has it.
    pub fn pin_snapshot(
        &self,
        PinSnapshot { dataset_id, pin_id, sequence, duration }: PinSnapshot,
    ) -> Option<Sequence> {
        let mut pins = self.pins.lock();
        let sequence = pins.get_sequence(dataset_id, pin_id).or(sequence)?;
        if duration.is_zero() {
            pins.release_pin(dataset_id, pin_id);
            return Some(sequence);
        }
        if pins.is_released(dataset_id, pin_id) || !purge::is_retention_allowed(self, dataset_id, sequence) {
            pins.remove(dataset_id, pin_id);
            return None;
        }
        pins.extend_pin(dataset_id, pin_id, sequence, Instant::now() + duration);
        Some(sequence)
    }

    pub fn list_store_statistics(&self) -> Vec<StoreStatistics> {
        self.get_table().replicas.values().filter_map(|replica| Some(replica.get_store()?.statistics())).collect()
    }

    /// Returns the oldest snapshot that the stores of a dataset must retain.
    fn get_snapshot_floor(&self, state: &CatalogState, dataset_id: DatasetId) -> Sequence {
        // A pin of a dataset covers its tables.
        let dataset_ids = [dataset_id, state.get_owner_id(dataset_id)];
        let pinned_sequences = dataset_ids.into_iter().filter_map(|id| self.pins.lock().find_oldest_sequence(id));
        let recorded_pins = dataset_ids.into_iter().flat_map(|id| state.iter_pins(id));
        let pinned_sequences = pinned_sequences.chain(recorded_pins.map(|(_, sequence)| sequence));
        let loads = self.active_loads.list_loads(state, dataset_id);
        let bases = loads.iter().filter_map(|load| Some(state.find_replacement(load.id)?.base_sequence));
        pinned_sequences.chain(bases).fold(state.get_snapshot_floor(), Sequence::min)
    }

    /// Returns whether this node's share has users of `key`, or may have since it has scanned none lately.
    fn is_scanned(&self, key: ReplicaKey) -> bool {
        let share = self.warm_up_requests.get_share(key.dataset_id);
        share.is_none_or(|ranges| ranges.iter().any(|range| range.intersect(key.range).is_some()))
    }

    fn get_table(&self) -> Arc<Table> {
        self.table.lock().clone()
    }

    fn notify_change(&self) {
        self.changes.notify_waiters();
    }
}
