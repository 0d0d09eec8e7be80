//! Commits that delete events: erasure of users, expiry, and dropping a dataset.
//!
//! Invariants:
//! - A deletion affects only the events of earlier commits, and a repeated command commits no second deletion.
//! - The state holds erased user ids only while their commit is above the log floor. Voters then discard the Raft
//!   entries up to [`CatalogState::redacted_index`], which include the command.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::{DeletionFilter, Error, Timestamp, USER_KEY};

use super::{
    CatalogState, Dataset, DatasetId, IdempotencyKey, LoadId, LoadStatus, LogRecord, MAX_PURGE_BLOCKING_TIME, Proposal,
    Replacement, Sequence, remove_where,
};
use crate::Rejection;

/// How long a deletion is listed, and answers retries with its idempotency key.
pub const DELETION_RETENTION: Duration = Duration::from_secs(24 * 3600);
const MIN_TIME_TO_LIVE: Duration = Duration::from_secs(60);
const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// The number of expiry commits in one time to live. Each makes the replicas rewrite the dataset.
const EXPIRIES_PER_TIME_TO_LIVE: u32 = 30;
/// Replicas prepare an expiry this fraction of the interval ahead. Its cutoff may trail the clock by as much, so that it
/// is the one that they have prepared.
const EXPIRY_LEAD_DIVISOR: u32 = 64;

/// What a deletion removed, without any user id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeletionKind {
    /// The events of this many users.
    Erasure(u64),
    /// The events before this time.
    Expiry(Timestamp),
    /// The dataset.
    Drop,
    /// The events from the first time to the second that pass a matcher.
    Selection(Timestamp, Timestamp),
    /// The events from the first time to the second, for those of a bulk load with the same sequence.
    Replacement(Timestamp, Timestamp),
}

/// A committed deletion.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The dataset of the events.
    pub dataset_id: DatasetId,
    /// What it removed.
    pub kind: DeletionKind,
    /// The events to hide. `None` for a dropped dataset or a replacement, and at or below the log floor.
    pub filter: Option<Arc<DeletionFilter>>,
    /// The catalog's clock at the commit.
    pub committed_at: Duration,
    pub(super) key: Option<IdempotencyKey>,
}

impl Deletion {
    /// Returns whether the request with `key` committed it.
    pub fn has_key(&self, key: IdempotencyKey) -> bool {
        self.key == Some(key)
    }
}

impl Deletion {
    /// Returns whether this is the part of an erasure for a user table.
    pub(super) fn is_table_erasure(&self) -> bool {
        matches!(self.kind, DeletionKind::Erasure(_)) && self.key.is_none()
    }
}

/// The expiry setting of a dataset.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryPolicy {
    /// The age at which events are deleted. `None` keeps them forever.
    pub time_to_live: Option<Duration>,
    /// Grows with every change of `time_to_live`.
    pub version: u64,
    /// The catalog's clock at the last expiry of this version, and its cutoff.
    last_expiry: Option<(Duration, Timestamp)>,
}

impl ExpiryPolicy {
    /// Returns the cutoff of the expiry that is due at the catalog's `clock` and at `wall_time`.
    ///
    /// After the first expiry the cutoff advances at most twice as fast as `clock`, so wall clocks that jump ahead
    /// cannot empty the dataset.
    pub(crate) fn find_due_cutoff(&self, clock: Duration, wall_time: Timestamp) -> Option<Timestamp> {
        let time_to_live = self.time_to_live?;
        let cutoff = wall_time.saturating_sub(to_micros(time_to_live));
        let Some((last_clock, last_cutoff)) = self.last_expiry else { return Some(cutoff) };
        let interval = get_expiry_interval(time_to_live);
        (clock >= last_clock + interval).then(|| cutoff.min(last_cutoff.saturating_add(2 * to_micros(interval))))
    }

    /// Returns whether the next expiry will delete the events before `cutoff` again.
    pub fn will_repeat(&self, cutoff: Timestamp) -> bool {
        self.time_to_live.is_some() && self.last_expiry.is_some_and(|(_, last_cutoff)| cutoff <= last_cutoff)
    }

    /// Returns the probable cutoff of the next expiry, if that is due soon after the catalog's `clock`.
    pub fn find_upcoming_cutoff(&self, clock: Duration) -> Option<Timestamp> {
        let (interval, (last_clock, last_cutoff)) = (get_expiry_interval(self.time_to_live?), self.last_expiry?);
        (clock + interval / EXPIRY_LEAD_DIVISOR >= last_clock + interval)
            .then(|| last_cutoff.saturating_add(to_micros(interval)))
    }

    /// Returns the time with which to propose the expiry that is due at `clock` and at `wall_time`, if any. It is not
    /// after `wall_time`, and yields the [upcoming cutoff](Self::find_upcoming_cutoff) unless that is far from the due one.
    pub(crate) fn choose_expiry_time(&self, clock: Duration, wall_time: Timestamp) -> Option<Timestamp> {
        let due_cutoff = self.find_due_cutoff(clock, wall_time)?;
        let Some((upcoming_cutoff, time_to_live)) = self.find_upcoming_cutoff(clock).zip(self.time_to_live) else {
            return Some(wall_time);
        };
        if due_cutoff.abs_diff(upcoming_cutoff)
            > to_micros(get_expiry_interval(time_to_live) / EXPIRY_LEAD_DIVISOR) as u64
        {
            return Some(wall_time);
        }
        Some(upcoming_cutoff.saturating_add(to_micros(time_to_live))).filter(|time| *time <= wall_time)
    }
}

fn get_expiry_interval(time_to_live: Duration) -> Duration {
    (time_to_live / EXPIRIES_PER_TIME_TO_LIVE).min(MAX_EXPIRY_INTERVAL)
}

/// The state must not name a dropped dataset.
fn hash_dataset_name(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}

fn to_micros(duration: Duration) -> i64 {
    i64::try_from(duration.as_micros()).unwrap_or(i64::MAX)
}

impl CatalogState {
    /// Returns the last erasure of users from any dataset that has had `dataset_name`.
    pub fn find_last_erasure(&self, dataset_name: &str) -> Option<Sequence> {
        self.last_erasures.get(&hash_dataset_name(dataset_name)).copied()
    }

    /// Returns a command for each erasure whose users the state still names.
    pub(crate) fn list_repeatable_erasures(&self) -> Vec<RepeatErasure> {
        let erasures = self.deletions.iter().filter(|(_, deletion)| matches!(deletion.kind, DeletionKind::Erasure(_)));
        let create_command = |(&sequence, deletion): (&Sequence, &Deletion)| {
            let (dataset_id, filter, key) = (deletion.dataset_id, deletion.filter.clone()?, deletion.key?);
            Some(RepeatErasure { sequence, erasure: CommitDeletion(DeleteEvents { dataset_id, filter, key }) })
        };
        erasures.filter_map(create_command).collect()
    }

    fn find_deletion(&self, key: IdempotencyKey) -> Option<Sequence> {
        self.deletions.iter().find(|(_, deletion)| deletion.has_key(key)).map(|(sequence, _)| *sequence)
    }

    /// Commits the deletion of the events that match `filter` or, without one, of all events of the dataset.
    fn commit_deletion(
        &mut self,
        dataset: Dataset,
        filter: Option<Arc<DeletionFilter>>,
        key: Option<IdempotencyKey>,
    ) -> Sequence {
        let sequence = self.allocate_sequence();
        let kind = match filter.as_deref() {
            Some(DeletionFilter::Users(user_ids)) => DeletionKind::Erasure(user_ids.len() as u64),
            Some(DeletionFilter::Before(cutoff)) => DeletionKind::Expiry(*cutoff),
            Some(DeletionFilter::Events(events)) => DeletionKind::Selection(events.range().start, events.range().end),
            None => DeletionKind::Drop,
        };
        if matches!(kind, DeletionKind::Selection(..)) {
            self.dataset_records[&dataset.id].event_type_hashes.clear();
        }
        filter.iter().for_each(|filter| self.remove_deleted_times(dataset.id, filter));
        let deletion = Deletion { dataset_id: dataset.id, kind, filter, committed_at: self.clock, key };
        self.record_deletion(sequence, dataset, deletion);
        self.migrate_deletions(sequence);
        self.log.insert(sequence, LogRecord::Deletion(sequence));
        sequence
    }

    /// Records the deletion that is part of the commit `sequence` of a load, if that replaces a time range.
    pub(super) fn record_replacement(&mut self, sequence: Sequence, load_id: LoadId) -> Result<(), Error> {
        let Some(Replacement { range, .. }) = self.find_replacement(load_id) else { return Ok(()) };
        let (dataset_id, kind) =
            (self.get_load(load_id)?.dataset_id, DeletionKind::Replacement(range.start, range.end));
        let deletion = Deletion { dataset_id, kind, filter: None, committed_at: self.clock, key: None };
        self.record_deletion(sequence, Dataset::clone(self.get_dataset_by_id(dataset_id)?), deletion);
        Ok(())
    }

    fn record_deletion(&mut self, sequence: Sequence, mut dataset: Dataset, deletion: Deletion) {
        self.record_purge(sequence, &dataset, deletion.kind);
        (dataset.deleted_sequence, dataset.is_provisional) = (sequence, false);
        self.datasets.insert(dataset.name.clone(), Arc::new(dataset));
        self.deletions.insert(sequence, deletion);
    }

    /// Commits the removal of `dataset` with its tables, and aborts its uncommitted loads.
    pub(super) fn drop_dataset(&mut self, dataset: Dataset, key: Option<IdempotencyKey>) -> Sequence {
        for storage in self.list_storages(dataset.id, |_| true) {
            self.drop_dataset(storage, None);
        }
        remove_where(&mut self.loads, |load| {
            load.dataset_id == dataset.id && !matches!(load.status, LoadStatus::Committed(_))
        });
        self.offsets.remove(&dataset.id);
        self.legacy.datasets.remove(&dataset.id);
        let (id, name) = (dataset.id, dataset.name.clone());
        let sequence = self.commit_deletion(dataset, None, key);
        self.tables.remove(&id);
        self.dataset_records.remove(&id);
        self.datasets.remove(&name);
        sequence
    }

    /// Returns whether a pin may go on keeping `snapshot` of a dataset, and with it the events that were deleted since.
    pub fn is_pin_allowed(&self, dataset_id: DatasetId, snapshot: Sequence) -> bool {
        !self.deletions.range(snapshot.next()..).any(|(_, deletion)| {
            deletion.dataset_id == dataset_id && self.clock > deletion.committed_at + MAX_PURGE_BLOCKING_TIME
        })
    }

    /// Forgets the filter of the commit `sequence` and the rows that loads quote, if it is a deletion. The log floor has
    /// passed it.
    pub(super) fn redact_deletion(&mut self, sequence: Sequence) {
        let Some(deletion) = self.deletions.get_mut(&sequence) else { return };
        deletion.filter = None;
        self.redact_entries(sequence);
        self.redact_load_reports(self.deletions[&sequence].dataset_id, sequence);
    }

    /// Forgets the deletions at or below the log floor that are older than [`DELETION_RETENTION`].
    pub(super) fn remove_old_deletions(&mut self) {
        while let Some(&(sequence, Deletion { committed_at, .. })) = self.deletions.get_min()
            && sequence <= self.log_floor
            && self.clock > committed_at + DELETION_RETENTION
        {
            self.deletions.remove(&sequence);
            self.remove_purge_record(sequence);
        }
    }
}

/// Deletes the matching events of all earlier commits, and erased users from user tables. Repeating it returns the
/// same sequence.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DeleteEvents {
    /// The dataset of the events.
    pub dataset_id: DatasetId,
    /// The events.
    pub filter: Arc<DeletionFilter>,
    /// Identifies the request.
    pub key: IdempotencyKey,
}

impl Proposal for DeleteEvents {
    type Reply = Sequence;

    fn apply(&self, state: &mut CatalogState) -> Result<Sequence, Rejection> {
        if let Some(sequence) = state.find_deletion(self.key) {
            // This entry has the filter too.
            if sequence <= state.log_floor {
                state.redact_entries(sequence);
            }
            return Ok(sequence);
        }
        let dataset = Dataset::clone(state.get_dataset_by_id(self.dataset_id)?);
        if matches!(*self.filter, DeletionFilter::Users(_)) {
            for storage in state.list_storages(dataset.id, |table| table.key == USER_KEY && table.sequences.is_some()) {
                state.commit_deletion(storage, Some(self.filter.clone()), None);
            }
        }
        Ok(state.commit_deletion(dataset, Some(self.filter.clone()), Some(self.key)))
    }
}

/// A [`DeleteEvents`] that also records an erasure for [`CatalogState::find_last_erasure`]. The checkpoints of earlier
/// releases lack those records, so their command must not add any.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CommitDeletion(pub DeleteEvents);

impl Proposal for CommitDeletion {
    type Reply = Sequence;

    fn apply(&self, state: &mut CatalogState) -> Result<Sequence, Rejection> {
        let Self(deletion @ DeleteEvents { dataset_id, filter, .. }) = self;
        let sequence = deletion.apply(state)?;
        if let (DeletionFilter::Users(_), Ok(dataset)) = (&**filter, state.get_dataset_by_id(*dataset_id)) {
            let name_hash = hash_dataset_name(&dataset.name);
            let last_sequence = state.last_erasures.entry(name_hash).or_insert(sequence);
            *last_sequence = sequence.max(*last_sequence);
        }
        Ok(sequence)
    }
}

/// Follows a quorum override, and commits `erasure` unless the surviving log has it. Its key shows that.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RepeatErasure {
    /// The sequence that `erasure` had before the override.
    pub(crate) sequence: Sequence,
    pub(crate) erasure: CommitDeletion,
}

impl Proposal for RepeatErasure {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        // The state may have forgotten the key of an erasure at or below the floor, which both histories include.
        if self.sequence > state.log_floor && state.apply(&self.erasure).is_ok() {
            return Ok(());
        }
        // No deletion will redact this entry, which has the user ids.
        state.redact_entries(self.sequence);
        Ok(())
    }
}

/// Removes a dataset and aborts its uncommitted loads. Repeating it returns the same sequence, and spares a dataset
/// that has taken the name since.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DropDataset {
    /// The name of the dataset.
    pub name: String,
    /// The id that the name must have. `None` only repeats an earlier command.
    pub dataset_id: Option<DatasetId>,
    /// Identifies the request.
    pub key: IdempotencyKey,
}

impl Proposal for DropDataset {
    type Reply = Sequence;

    fn apply(&self, state: &mut CatalogState) -> Result<Sequence, Rejection> {
        if let Some(sequence) = state.find_deletion(self.key) {
            return Ok(sequence);
        }
        let dataset = Dataset::clone(state.get_dataset(&self.name)?);
        if Some(dataset.id) != self.dataset_id {
            let message = format!("dataset {:?} was created after the request to drop it", self.name);
            return Err(Error::invalid_request(message).into());
        }
        Ok(state.drop_dataset(dataset, Some(self.key)))
    }
}

/// Sets or removes the time to live of a dataset. A delayed repetition cannot undo a later change.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SetTimeToLive {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The [`ExpiryPolicy::version`] that the command replaces.
    pub version: u64,
    /// The new value.
    pub time_to_live: Option<Duration>,
}

impl Proposal for SetTimeToLive {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        let &Self { dataset_id, version, time_to_live } = self;
        state.confirm_dataset(dataset_id)?;
        let mut dataset = state.get_dataset_by_id(dataset_id)?.clone();
        if let Some(duration) = time_to_live.filter(|duration| *duration < MIN_TIME_TO_LIVE) {
            let message = format!("time_to_live must be at least {MIN_TIME_TO_LIVE:?}, not {duration:?}");
            return Err(Error::invalid_request(message).into());
        }
        if dataset.expiry.time_to_live != time_to_live {
            if dataset.expiry.version != version {
                return Err(Rejection::Stale(format!("time_to_live is past version {version}")));
            }
            Arc::make_mut(&mut dataset).expiry = ExpiryPolicy { time_to_live, version: version + 1, last_expiry: None };
            state.datasets.insert(dataset.name.clone(), dataset.clone());
        }
        Ok(dataset)
    }
}

/// Commits the expiry that is due under the dataset's present policy, if any.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ExpireEvents {
    pub(crate) dataset_id: DatasetId,
    /// A time that the clocks of a majority of the voters have reached.
    pub(crate) wall_time: Timestamp,
}

impl Proposal for ExpireEvents {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let mut dataset = Dataset::clone(state.get_dataset_by_id(self.dataset_id)?);
        if let Some(cutoff) = dataset.expiry.find_due_cutoff(state.clock, self.wall_time) {
            dataset.expiry.last_expiry = Some((state.clock, cutoff));
            state.commit_deletion(dataset, Some(Arc::new(DeletionFilter::Before(cutoff))), None);
        }
        Ok(())
    }
}
