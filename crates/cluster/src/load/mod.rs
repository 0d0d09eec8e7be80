//! Bulk loads, as seen from the node that a loader talks to. Any node can take any step of any load.
//!
//! A loader begins a load, stages slices, finishes its parts and commits. The slices bypass the log: each is cut by
//! partition and synced on that partition's nodes, where queries and duplicate probes do not see it. The commit seals
//! the load, waits until the replicas have prepared it and then appends one record to the log.

mod commit;
mod staged;
mod staging;

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use userseq_catalog::{
    AbortLoad, BeginLoad, BeginReplacement, CatalogState, DisableEventTypeLimit, FinishPart, IdempotencyKey,
    InheritReplacement, Load, LoadId, LoadPart, LoadStatus, RecordFingerprint, Sequence, TouchLoad,
};
use userseq_model::{
    ConflictPolicy, Error, ErrorCode, LoadReport, MAX_LOAD_PART_COUNT, MAX_TIMESTAMP, RESTORE_KEY_PREFIX, Result,
    Schema, Timestamp,
};

pub(crate) use self::staged::{ColumnTable, FetchError, RowSet, Selection, StagedLoads};
use crate::Node;

/// The position of a slice in a bulk load. The input order is by `part`, then `slice_index`, then row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceAddress {
    /// The number of the part.
    pub part: u32,
    /// Drawn at random each time that a loader starts the part, so that two runs never mix their slices.
    pub attempt: u64,
    /// The index of the slice within the attempt, from 0. Other rows at the same address are a `conflict`.
    pub slice_index: u32,
}

/// Agrees with the input order, although the slices of one part may be stored under different attempts.
impl Ord for SliceAddress {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.part, self.slice_index, self.attempt).cmp(&(other.part, other.slice_index, other.attempt))
    }
}

impl PartialOrd for SliceAddress {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The state of a bulk load.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoadHandle {
    /// Identifies the load in later calls.
    pub load_id: u64,
    /// The parts that need not be sent again, in ascending order.
    pub finished_parts: Vec<u32>,
    /// The attempt that supplied each of `finished_parts`.
    pub finished_attempts: Vec<u64>,
    /// The acknowledgement, if the load is committed.
    pub committed: Option<LoadReceipt>,
    /// The snapshot whose events the commit deletes, if the load replaces a time range.
    pub replaced_snapshot: Option<Sequence>,
    /// That range.
    pub replaced_range: Option<Range<Timestamp>>,
}

/// The acknowledgement of a bulk load.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoadReceipt {
    /// The position of the commit in the commit order.
    pub sequence: Sequence,
    /// The number of rows received, duplicates included.
    pub event_count: u64,
    /// What became of them, unless an earlier release committed the load.
    pub report: Option<Arc<LoadReport>>,
}

impl LoadReceipt {
    pub(crate) fn find(load: &Load) -> Option<Self> {
        let LoadStatus::Committed(sequence) = load.status else { return None };
        Some(Self { sequence, event_count: load.count_events(), report: load.report.clone() })
    }
}

/// How a bulk load is committed.
#[derive(Clone, Copy, Debug)]
pub struct CommitOptions {
    /// The load does not advance the dataset's `complete_until` beyond this time.
    pub complete_until: Timestamp,
    /// The load advances it at least to this time, or to the present if that is earlier.
    pub min_complete_until: Option<Timestamp>,
    /// What happens if many rows conflict. A refused load stays sealed, and can be committed with another policy.
    pub on_conflict: ConflictPolicy,
    /// Of the loads that are committed with this key within an hour, only the first is. The others get its receipt.
    pub request_key: Option<IdempotencyKey>,
    /// Whether a load that would replace a table is a `conflict`.
    pub is_create_only: bool,
    /// Whether the commit marks the dataset as restored from one that had lost events. It excludes the previous two fields.
    pub is_incomplete: bool,
    /// Whether a file that was loaded before may now give other users, timestamps or event types.
    pub allows_reread: bool,
}

impl CommitOptions {
    /// Returns the options of a load without bounds on `complete_until` or a `request_key`.
    pub fn new(on_conflict: ConflictPolicy) -> Self {
        Self {
            complete_until: MAX_TIMESTAMP,
            min_complete_until: None,
            on_conflict,
            request_key: None,
            is_create_only: false,
            is_incomplete: false,
            allows_reread: false,
        }
    }
}

impl LoadHandle {
    pub(crate) fn new(state: &CatalogState, load: &Load) -> Self {
        let committed = LoadReceipt::find(load);
        let (finished_parts, finished_attempts) =
            load.parts.iter().map(|(number, part)| (*number, part.attempt)).unzip();
        let (replaced_snapshot, replaced_range) =
            state.find_replacement(load.id).map(|it| (it.base_sequence, it.range.clone())).unzip();
        Self { load_id: load.id.0, finished_parts, finished_attempts, committed, replaced_snapshot, replaced_range }
    }
}

/// Returns the error for a request whose idempotency key belongs to `load`, which another request began.
pub(crate) fn create_key_conflict(load: &Load, difference: &str) -> Error {
    let message = format!("the idempotency key was used for load {}, {difference}; use a new key", load.id);
    Error::new(ErrorCode::Conflict, message)
}

/// Returns whether `key` has the form that the restore of every release sends: the prefix, and the id of the backup's pin.
fn is_restore_key(key: &str) -> bool {
    key.strip_prefix(RESTORE_KEY_PREFIX).is_some_and(|pin_id| pin_id.parse::<u64>().is_ok())
}

impl Node {
    /// Opens a bulk load, or returns the one that was begun with `idempotency_key` and is not aborted.
    pub async fn begin_load(&self, dataset_name: &str, idempotency_key: Option<&str>) -> Result<LoadHandle> {
        self.begin_load_of_input(dataset_name, idempotency_key, None, None).await
    }

    /// Like [`Self::begin_load`], but a committed load whose input had another `fingerprint` is a `conflict`, and an
    /// open one is discarded. A load of a table is a `conflict` too, as is one with a fingerprint if the request has
    /// none, or the reverse. The commit also deletes the events that `replaced_range` has now.
    pub async fn begin_load_of_input(
        &self,
        dataset_name: &str,
        idempotency_key: Option<&str>,
        fingerprint: Option<u64>,
        replaced_range: Option<Range<Timestamp>>,
    ) -> Result<LoadHandle> {
        self.begin_load_with_base(dataset_name, idempotency_key, fingerprint, replaced_range, None).await
    }

    /// Like [`Self::begin_load_of_input`], but the commit deletes the events that `replaced_range` had when the open load
    /// `base_load_id` began. That load must replace the same range, and is discarded.
    pub async fn begin_load_with_base(
        &self,
        dataset_name: &str,
        idempotency_key: Option<&str>,
        fingerprint: Option<u64>,
        replaced_range: Option<Range<Timestamp>>,
        base_load_id: Option<u64>,
    ) -> Result<LoadHandle> {
        self.catalog().check_ready()?;
        let state = self.catalog().read_linearizable().await?;
        let dataset_id = state.get_dataset(dataset_name)?.id;
        let key = idempotency_key.map(|key| state.resolve_load_key(dataset_id, key));
        let key = key.map(|key| fingerprint.map_or(key, |fingerprint| key.with_fingerprint(fingerprint as u32)));
        let key = key.unwrap_or_else(|| self.context.generate_idempotency_key(dataset_id));
        let check_dataset = |load: &Load| match load.dataset_id == dataset_id {
            true => Ok(()),
            false => Err(create_key_conflict(load, "which is of a table")),
        };
        // `BeginLoad` would discard the open load of a table.
        state.find_load(key).map_or(Ok(()), |load| check_dataset(load))?;
        let (command, is_replacement) = (BeginLoad { dataset_id, key }, replaced_range.is_some());
        let load = match (replaced_range, base_load_id.map(LoadId)) {
            (Some(range), Some(base_load_id)) => {
                let replacement = BeginReplacement { load: command, range };
                self.catalog().propose(InheritReplacement { replacement, base_load_id }).await?
            }
            (Some(range), None) => self.catalog().propose(BeginReplacement { load: command, range }).await?,
            (None, Some(_)) => return Err(Error::invalid_request("base_load_id requires replace")),
            (None, None) => self.catalog().propose(command).await?,
        };
        check_dataset(&load)?;
        if load.key != key {
            // The catalog has refused two different fingerprints, so exactly one side has none.
            let difference = match fingerprint {
                Some(_) => "which has no fingerprint to compare, as after load-begin or release 0.2.0",
                None => "which has a fingerprint of its input, and this request has none",
            };
            return Err(create_key_conflict(&load, difference));
        }
        let state = self.catalog().get_state();
        // A request with a fingerprint is that of a whole load, whose sender has not agreed to a deletion.
        if fingerprint.is_some() && !is_replacement && state.find_replacement(load.id).is_some() {
            return Err(create_key_conflict(&load, "which replaces a time range"));
        }
        self.record_fingerprint(load.id, None, fingerprint).await?;
        if fingerprint.is_none() && idempotency_key.is_some_and(is_restore_key) {
            self.catalog().propose(DisableEventTypeLimit { load_id: load.id }).await?;
        }
        Ok(LoadHandle::new(&state, &load))
    }

    /// Fails with `conflict` if the load, or its part `part_number`, had a fingerprint that differs from `fingerprint` only
    /// in the high 32 bits. The clients of earlier releases send none of those bits, so zeros there match any.
    pub async fn record_fingerprint(
        &self,
        load_id: LoadId,
        part_number: Option<u32>,
        fingerprint: Option<u64>,
    ) -> Result<()> {
        let Some(fingerprint) = fingerprint.filter(|fingerprint| fingerprint >> u32::BITS != 0) else { return Ok(()) };
        Ok(self.catalog().propose(RecordFingerprint { load_id, part_number, fingerprint }).await?)
    }

    /// Returns the load of events that was begun with `idempotency_key`, whatever its input, and restarts its inactivity
    /// timeout. It never opens one, which would lack the options of the load that is gone.
    pub async fn resume_load(&self, dataset_name: &str, idempotency_key: &str) -> Result<LoadHandle> {
        self.catalog().check_ready()?;
        let state = self.catalog().read_linearizable().await?;
        let dataset_id = state.get_dataset(dataset_name)?.id;
        let load = state.find_load(state.resolve_load_key(dataset_id, idempotency_key));
        let load = load.filter(|load| load.dataset_id == dataset_id).ok_or_else(|| {
            let message = format!(
                "dataset {dataset_name:?} has no load {idempotency_key:?}; it was never begun, was aborted or has expired"
            );
            Error::new(ErrorCode::NotFound, message)
        })?;
        self.catalog().propose(TouchLoad { load_id: load.id }).await?;
        Ok(LoadHandle::new(&state, load))
    }

    /// Stages `slice`, the bytes of a [`userseq_storage::Slice`], and returns its row count. Safe to repeat.
    pub async fn add_load_slice(&self, load_id: u64, address: SliceAddress, slice: Bytes) -> Result<u64> {
        self.catalog().check_ready()?;
        staging::stage_slice(&self.context, &self.staged, LoadId(load_id), address, slice, None).await
    }

    /// Like [`Self::add_load_slice`], for a body that this node has parsed with `schema`. Until its part is finished,
    /// [`CatalogState::find_slice_dataset`] returns the schema of the first copy.
    pub async fn add_parsed_slice(
        &self,
        load_id: u64,
        address: SliceAddress,
        slice: Bytes,
        schema: &Schema,
    ) -> Result<u64> {
        self.catalog().check_ready()?;
        staging::stage_slice(&self.context, &self.staged, LoadId(load_id), address, slice, Some(schema)).await
    }

    /// Declares that an attempt has staged all slices of the part `part_number`. The first attempt to finish counts,
    /// and a later one with another number of events is a `conflict`.
    pub async fn finish_load_part(&self, load_id: u64, part_number: u32, part: LoadPart) -> Result<()> {
        self.catalog().check_ready()?;
        let state = self.catalog().get_state();
        if let Some(load) = state.loads.get(&LoadId(load_id))
            && load.parts.len() >= MAX_LOAD_PART_COUNT
            && !load.parts.contains_key(&part_number)
        {
            let message = format!("part {part_number} exceeds the limit of {MAX_LOAD_PART_COUNT} parts per load");
            return Err(Error::new(ErrorCode::TooLarge, message));
        }
        let first_part = self.catalog().propose(FinishPart { load_id: LoadId(load_id), part_number, part }).await?;
        if first_part.event_count != part.event_count {
            let (first_count, event_count) = (first_part.event_count, part.event_count);
            let message = format!("part {part_number} is finished with {first_count} events, not {event_count}");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        Ok(())
    }

    /// Like [`Self::commit_load_with`], without a bound on `complete_until` or on conflicts.
    pub async fn commit_load(&self, load_id: u64) -> Result<LoadReceipt> {
        self.commit_load_with(load_id, CommitOptions::new(ConflictPolicy::KeepFirst)).await
    }

    /// Commits the finished parts of a load atomically, once the replicas have sorted them. Safe to repeat.
    pub async fn commit_load_with(&self, load_id: u64, options: CommitOptions) -> Result<LoadReceipt> {
        self.commit_validated_load(load_id, options, || std::future::ready(Ok(()))).await
    }

    /// If the open load `load_id` is a replacement, records the latest timestamp of its dataset, which earlier releases did
    /// not. That waits for replicas, so it must not delay the base of the replacement.
    async fn upgrade_dataset_for_commit(&self, load_id: LoadId) -> Result<()> {
        let mut state = self.catalog().get_state();
        if !state.loads.contains_key(&load_id) {
            state = self.catalog().read_linearizable().await?;
        }
        let load = state.get_load(load_id)?;
        if load.status != LoadStatus::Open {
            return Ok(());
        }
        if state.find_replacement(load_id).is_some() {
            self.record_latest_timestamp(state.get_dataset_by_id(load.dataset_id)?).await?;
        }
        Ok(())
    }

    /// Like [`Self::commit_load_with`], if `validate` succeeds. That runs after the wait for the replicas, so that what it
    /// has checked is rarely out of date at the commit.
    pub async fn commit_validated_load<F: Future<Output = Result<()>>>(
        &self,
        load_id: u64,
        options: CommitOptions,
        validate: impl Fn() -> F,
    ) -> Result<LoadReceipt> {
        self.catalog().check_ready()?;
        let load_id = LoadId(load_id);
        self.upgrade_dataset_for_commit(load_id).await?;
        // Checked before the seal, after which the replicas would build a section for each type.
        let find_excess = |state: Arc<CatalogState>| state.check_load_event_types(load_id).err();
        let mut excess = find_excess(self.catalog().get_state());
        if let Some(dataset_id) = excess.as_ref().map(|excess| excess.dataset_id) {
            excess = find_excess(self.context.refresh_event_types(dataset_id).await?);
        }
        loop {
            if let Some(excess) = excess.take() {
                self.context.record_stored_event_types(excess).await?;
            }
            let outcome = commit::commit_load(&self.context, load_id, options, &validate).await;
            if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::TooLarge) {
                // Another writer may have added types since the check.
                excess = find_excess(self.catalog().read_linearizable().await?);
            }
            if excess.is_none() {
                return outcome;
            }
        }
    }

    /// Discards a load that is not committed.
    pub async fn abort_load(&self, load_id: u64) -> Result<()> {
        self.catalog().check_ready()?;
        Ok(self.catalog().propose(AbortLoad { load_id: LoadId(load_id) }).await?)
    }
}
