//! Bulk loads.
//!
//! Invariants:
//! - A load goes from open to sealed to committed, or is aborted before it commits. Its parts never change once sealed.
//! - Once [`CatalogState::is_load_garbage`] holds, it holds forever and the load can never be committed.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use userseq_model::{Coverage, DeclaredKey, Error, ErrorCode, LoadReport, Timestamp, WriteHistory};

use super::event_types::StagedEventTypes;
use super::load_inputs::LoadInputs;
use super::load_types::LoadTypes;
use super::{
    CatalogState, Dataset, DatasetId, IdempotencyKey, InheritLoss, LogRecord, OverlapCheck, PartAttempt, Proposal,
    Replacement, Sequence, define_id,
};
use crate::Rejection;

/// How long a committed load answers retries with its idempotency key.
const COMMITTED_LOAD_RETENTION: Duration = Duration::from_secs(24 * 3600);

define_id! {
    /// Identifies a bulk load. Never reused.
    LoadId
}

/// A bulk load.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// Its id.
    pub id: LoadId,
    /// The dataset of its events.
    pub dataset_id: DatasetId,
    /// How far it has come.
    pub status: LoadStatus,
    /// The finished parts by number, which is the input order.
    pub parts: OrdMap<u32, LoadPart>,
    /// The key that began it.
    pub key: IdempotencyKey,
    last_activity: Duration,
    /// What becomes of its rows, once it is about to commit. Releases up to 0.2.0 recorded none.
    #[serde(default)]
    pub report: Option<Arc<LoadReport>>,
    /// What it deletes, if it replaces a time range.
    #[serde(default)]
    pub(super) replacement: Option<Replacement>,
    /// The event types that its commit adds to the dataset.
    #[serde(default)]
    pub(super) event_types: StagedEventTypes,
    /// What its commit changes in the schema, if anything.
    #[serde(default)]
    pub(super) types: Option<LoadTypes>,
    /// What it has received, if anything is recorded.
    #[serde(default)]
    pub(super) inputs: Option<LoadInputs>,
    /// What [`super::RecordPartHistory`] has recorded, by part number and attempt. The commit clears it.
    #[serde(default)]
    pub(super) part_histories: OrdMap<(u32, u64), Arc<WriteHistory>>,
    /// Its rows, once it is committed.
    #[serde(default)]
    pub(super) coverage: Arc<Coverage>,
    /// Once it is committed: the replicas had found no overlap with the commits up to this one. They hide the later live rows that
    /// repeat one of its rows. Releases up to 0.5.0 recorded none, and hid no row.
    #[serde(default)]
    pub probed_sequence: Option<Sequence>,
    /// Whether a row whose event is stored at the commit is dropped. Otherwise it replaces that event.
    #[serde(default)]
    pub keeps_stored_events: bool,
    /// The key that its commit declares.
    #[serde(default)]
    pub declared_key: Option<DeclaredKey>,
    /// The `append` that its commit declares.
    #[serde(default)]
    pub(super) append: Option<bool>,
}

/// How far a load has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadStatus {
    /// It accepts parts.
    Open,
    /// Its parts are final and the replicas prepare it.
    Sealed,
    /// It is committed with this sequence.
    Committed(Sequence),
}

/// The attempt that supplied one part of a load.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadPart {
    /// Distinguishes the slices of this attempt from those of others.
    pub attempt: u64,
    /// The number of its slices.
    pub slice_count: u32,
    /// The number of its events.
    pub event_count: u64,
}

impl Load {
    /// Returns the number of events in the finished parts.
    pub fn count_events(&self) -> u64 {
        self.parts.values().map(|part| part.event_count).fold(0, u64::saturating_add)
    }

    /// Returns whether its report quotes a row.
    pub(super) fn has_quote(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.conflict.is_some())
    }

    fn is_below(&self, log_floor: Sequence) -> bool {
        matches!(self.status, LoadStatus::Committed(sequence) if sequence <= log_floor)
    }
}

impl CatalogState {
    /// Returns the load `id`, or a `not_found` error.
    pub fn get_load(&self, id: LoadId) -> Result<&Arc<Load>, Error> {
        let create_error = || Error::new(ErrorCode::NotFound, format!("load {id} does not exist or was aborted"));
        self.loads.get(&id).ok_or_else(create_error)
    }

    /// Returns whether the staged slices of load `id` may be deleted: it is aborted or below the log floor.
    pub fn is_load_garbage(&self, id: LoadId) -> bool {
        self.loads.get(&id).map_or(id.0 <= self.last_id, |load| load.is_below(self.log_floor))
    }

    /// Returns the time since the last command that concerned `load`.
    pub fn get_load_idle_time(&self, load: &Load) -> Duration {
        self.clock - load.last_activity
    }

    /// Returns whether [`ExpireLoads`] with `timeout` would remove `load`.
    pub(crate) fn is_load_expired(&self, load: &Load, timeout: Duration) -> bool {
        let idle_time = self.get_load_idle_time(load);
        match load.status {
            // In release 0.4.0, its commit waited for the scan.
            LoadStatus::Open if self.has_range_scan(load.dataset_id) => false,
            LoadStatus::Open | LoadStatus::Sealed => idle_time > timeout,
            LoadStatus::Committed(_) => idle_time > COMMITTED_LOAD_RETENTION && load.is_below(self.log_floor),
        }
    }

    /// Removes the quoted rows from the reports of loads, except those that the deletion `sequence` in `dataset_id`
    /// does not affect.
    pub(super) fn redact_load_reports(&mut self, dataset_id: DatasetId, sequence: Sequence) {
        // An uncommitted load loses its report if it is aborted, and its rows are new data if it commits.
        let is_earlier = |load: &Load| matches!(load.status, LoadStatus::Committed(commit) if commit < sequence);
        let loads =
            self.loads.values().filter(|load| load.dataset_id == dataset_id && is_earlier(load) && load.has_quote());
        self.remove_quotes(loads.map(|load| load.id).collect());
    }

    /// Removes the quoted rows from the reports of `load_ids`.
    pub(super) fn remove_quotes(&mut self, load_ids: Vec<LoadId>) {
        for load_id in load_ids {
            if let Some(report) = &mut Arc::make_mut(&mut self.loads[&load_id]).report {
                Arc::make_mut(report).conflict = None;
            }
        }
    }

    /// Returns the load that was begun with `key`, whatever its input.
    pub fn find_load(&self, key: IdempotencyKey) -> Option<&Arc<Load>> {
        self.loads.values().find(|load| key.get_name_range().contains(&load.key))
    }

    /// Restarts the idle time of the open loads of a dataset.
    pub(super) fn touch_open_loads(&mut self, dataset_id: DatasetId) {
        let loads = self.loads.values().filter(|load| load.dataset_id == dataset_id && load.status == LoadStatus::Open);
        for load_id in Vec::from_iter(loads.map(|load| load.id)) {
            self.touch_load(load_id).expect("the load exists");
        }
    }

    pub(super) fn get_load_mut(&mut self, id: LoadId) -> Result<&mut Load, Error> {
        self.get_load(id)?;
        Ok(Arc::make_mut(&mut self.loads[&id]))
    }

    fn touch_load(&mut self, id: LoadId) -> Result<&mut Load, Error> {
        let (clock, load) = (self.clock, self.get_load_mut(id)?);
        load.last_activity = clock;
        Ok(load)
    }
}

/// Opens a load, or returns the one that has `key`. An open one whose key is bound to other input is discarded.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct BeginLoad {
    /// The dataset to load into.
    pub dataset_id: DatasetId,
    /// The client's key, or a random one.
    pub key: IdempotencyKey,
}

impl Proposal for BeginLoad {
    type Reply = Arc<Load>;
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Load>, Rejection> {
        let &Self { dataset_id, key } = self;
        state.get_dataset_by_id(dataset_id)?;
        if let Some(load) = state.find_load(key).cloned() {
            if !key.conflicts_with(load.key) {
                return Ok(Arc::new(state.touch_load(load.id)?.clone()));
            }
            if load.status != LoadStatus::Open {
                let message =
                    format!("the idempotency key was used for load {}, whose input differs; use a new key", load.id);
                return Err(Error::new(ErrorCode::Conflict, message).into());
            }
            state.loads.remove(&load.id);
        }
        let (id, last_activity) = (LoadId(state.allocate_id()), state.clock);
        let load = Arc::new(Load {
            id,
            dataset_id,
            status: LoadStatus::Open,
            parts: OrdMap::new(),
            key,
            last_activity,
            report: None,
            replacement: None,
            event_types: StagedEventTypes::default(),
            types: None,
            inputs: None,
            part_histories: OrdMap::new(),
            coverage: Arc::default(),
            probed_sequence: None,
            keeps_stored_events: false,
            declared_key: None,
            append: None,
        });
        state.loads.insert(id, load.clone());
        state.prune_source_columns();
        Ok(load)
    }
}

/// Sets [`Load::keeps_stored_events`], before any replica has prepared the load.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeepStoredEvents {
    /// The load.
    pub load_id: LoadId,
}

impl Proposal for KeepStoredEvents {
    type Reply = ();
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let load = state.get_load_mut(self.load_id)?;
        if !load.keeps_stored_events && (load.status != LoadStatus::Open || load.replacement.is_some()) {
            let message = format!(
                "load {} cannot get keep_stored_events: its commit has begun, or it replaces a time range",
                load.id
            );
            return Err(Error::new(ErrorCode::Conflict, message).into());
        }
        load.keeps_stored_events = true;
        Ok(())
    }
}

/// Records that all slices of a part are staged. The first attempt to finish a part wins.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FinishPart {
    /// The load.
    pub load_id: LoadId,
    /// The number of the part.
    pub part_number: u32,
    /// The attempt.
    pub part: LoadPart,
}

impl Proposal for FinishPart {
    /// The winning attempt.
    type Reply = LoadPart;
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<LoadPart, Rejection> {
        let &Self { load_id, part_number, part } = self;
        let load = state.touch_load(load_id)?;
        if load.status != LoadStatus::Open && !load.parts.contains_key(&part_number) {
            let message = format!("part {part_number} cannot be added: the commit of load {load_id} has begun");
            return Err(Error::invalid_request(message).into());
        }
        let first_part = *load.parts.entry(part_number).or_insert(part);
        if let Some(inputs) = &mut load.inputs {
            inputs.slices.remove(&part_number);
        }
        state.finish_attempt_types(PartAttempt { load_id, part_number, attempt: first_part.attempt })?;
        Ok(first_part)
    }
}

/// Restarts the inactivity timeout of a load.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TouchLoad {
    /// The load.
    pub load_id: LoadId,
}

impl Proposal for TouchLoad {
    type Reply = ();
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.touch_load(self.load_id)?;
        Ok(())
    }
}

/// Freezes the parts of a load.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SealLoad {
    /// The load.
    pub load_id: LoadId,
}

impl Proposal for SealLoad {
    type Reply = Arc<Load>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Load>, Rejection> {
        let load = state.touch_load(self.load_id)?;
        if load.status == LoadStatus::Open {
            load.status = LoadStatus::Sealed;
        }
        Ok(Arc::new(load.clone()))
    }
}

/// Records what will become of the rows of a sealed load. It changes nothing once the load is committed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordLoadReport {
    /// The load.
    pub load_id: LoadId,
    /// The counts.
    pub report: Arc<LoadReport>,
}

impl Proposal for RecordLoadReport {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let load = state.get_load_mut(self.load_id)?;
        if load.status == LoadStatus::Sealed {
            load.report = Some(self.report.clone());
        }
        Ok(())
    }
}

/// Commits a sealed load. Repeating it returns the same sequence.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CommitLoad {
    /// The load.
    pub load_id: LoadId,
    /// The placement whose replicas were seen to have staged the load.
    pub placement_version: u64,
    /// The greatest timestamp of the load's events that is not in the future.
    pub latest_timestamp: Option<Timestamp>,
    /// What decides whether the load may count events twice.
    #[serde(default)]
    pub overlap_check: OverlapCheck,
}

impl CommitLoad {
    /// Returns the command for a load without a latest timestamp.
    pub fn new(load_id: LoadId, placement_version: u64) -> Self {
        Self { load_id, placement_version, latest_timestamp: None, overlap_check: OverlapCheck::default() }
    }
}

impl Proposal for CommitLoad {
    type Reply = Sequence;

    fn apply(&self, state: &mut CatalogState) -> Result<Sequence, Rejection> {
        let load_id = self.load_id;
        match state.get_load(load_id)?.status {
            LoadStatus::Open => return Err(Rejection::Stale(format!("load {load_id} is not sealed"))),
            LoadStatus::Committed(sequence) => return Ok(sequence),
            LoadStatus::Sealed => state.check_placement_version(self.placement_version)?,
        }
        let dataset_id = state.get_load(load_id)?.dataset_id;
        state.commit_load_types(load_id)?;
        state.commit_load_declarations(load_id, &self.overlap_check)?;
        state.commit_load_history(load_id, &self.overlap_check)?;
        state.confirm_dataset(dataset_id)?;
        state.freeze_identity_precision(dataset_id);
        state.commit_event_types(load_id)?;
        state.record_latest_timestamp(dataset_id, self.latest_timestamp);
        let sequence = state.allocate_sequence();
        state.touch_load(load_id)?.status = LoadStatus::Committed(sequence);
        state.log.insert(sequence, LogRecord::Load(load_id));
        state.record_replacement(sequence, load_id)?;
        state.publish_table(dataset_id, sequence)?;
        Ok(sequence)
    }
}

/// A [`CommitLoad`] with an [`InheritLoss`], so that a dataset gets both the rows and the warning, or neither.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CommitIncompleteLoad(pub CommitLoad);

impl Proposal for CommitIncompleteLoad {
    type Reply = Sequence;

    fn apply(&self, state: &mut CatalogState) -> Result<Sequence, Rejection> {
        InheritLoss { dataset_id: state.get_load(self.0.load_id)?.dataset_id }.apply(state)?;
        self.0.apply(state)
    }
}

/// Aborts an uncommitted load, which makes its staged slices garbage. A provisional dataset goes with its last load.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AbortLoad {
    /// The load.
    pub load_id: LoadId,
}

impl Proposal for AbortLoad {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let Some(load) = state.loads.remove(&self.load_id) else { return Ok(()) };
        if let LoadStatus::Committed(sequence) = load.status {
            let message = format!("load {} cannot be aborted: it is committed with sequence {sequence}", self.load_id);
            return Err(Error::invalid_request(message).into());
        }
        state.prune_source_columns();
        state.redact_removed_load(&load);
        state.remove_unused_ranges(load.dataset_id);
        let dataset = state.get_dataset_by_id(load.dataset_id)?;
        if dataset.is_provisional && state.loads.values().all(|other| other.dataset_id != dataset.id) {
            state.drop_dataset(Dataset::clone(dataset), None);
        }
        Ok(())
    }
}

/// Aborts every load that is not sealed. It follows a quorum override, which may have lost parts that were acknowledged.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AbortOpenLoads;

impl Proposal for AbortOpenLoads {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let loads = state.loads.clone();
        let mut open_loads = loads.values().filter(|load| load.status == LoadStatus::Open);
        open_loads.try_for_each(|load| AbortLoad { load_id: load.id }.apply(state))
    }
}

/// Removes abandoned loads and old committed ones. It drops no dataset, since old Raft logs must replay with the same sequences.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ExpireLoads {
    pub(crate) timeout: Duration,
}

impl Proposal for ExpireLoads {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let loads = state.loads.values().filter(|load| state.is_load_expired(load, self.timeout));
        for load in Vec::from_iter(loads.cloned()) {
            state.loads.remove(&load.id);
            state.redact_removed_load(&load);
            state.remove_unused_ranges(load.dataset_id);
        }
        state.prune_source_columns();
        Ok(())
    }
}

/// An [`ExpireLoads`] that applies [`AbortLoad`] to the uncommitted loads.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AbortIdleLoads(pub(crate) ExpireLoads);

impl Proposal for AbortIdleLoads {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        for load in state.loads.clone().values() {
            if !matches!(load.status, LoadStatus::Committed(_)) && state.is_load_expired(load, self.0.timeout) {
                AbortLoad { load_id: load.id }.apply(state)?;
            }
        }
        self.0.apply(state)
    }
}
