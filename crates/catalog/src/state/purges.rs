//! What must leave the disks before the purge of the deletions up to a sequence is complete.
//!
//! Invariants:
//! - The scope of a sequence has nothing that was created after its deletions, so later writes do not extend it.
//! - No command reads the records. They may be missing for the deletions of an earlier release.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use userseq_model::{Timestamp, USER_KEY};

use super::{
    CatalogState, Dataset, DatasetId, Deletion, DeletionKind, Load, LoadId, LoadStatus, LostCommits, Proposal, Sequence,
};
use crate::Rejection;

/// How long after a deletion an older snapshot can be pinned, and an older load can stay uncommitted. It is below
/// [`super::DELETION_RETENTION`] by more than a pin lasts, so that no renewal misses the deletion.
pub const MAX_PURGE_BLOCKING_TIME: Duration = Duration::from_secs(12 * 3600);
/// The limit for a load that may as well have begun after the deletion, since an earlier release did not record which. It
/// is just below [`super::DELETION_RETENTION`], so that an upgrade aborts as few loads as possible.
const MAX_UNORDERED_BLOCKING_TIME: Duration = Duration::from_secs(23 * 3600 + 1800);

/// The upper bounds of what may have the bytes of some deletions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeScope {
    /// The log floor must reach this sequence.
    pub last_sequence: Sequence,
    /// Datasets and loads with a higher id were created after the deletions.
    pub last_id: u64,
    /// Voters must discard the Raft entries up to this index. It is known once the log floor is at `last_sequence`.
    pub redacted_index: u64,
}

impl PurgeScope {
    fn merge(self, other: Self) -> Self {
        Self {
            last_sequence: self.last_sequence.max(other.last_sequence),
            last_id: self.last_id.max(other.last_id),
            redacted_index: self.redacted_index.max(other.redacted_index),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct PurgeRecord {
    /// The first snapshot without the deleted rows. That of a table precedes the drop of its storage dataset.
    hidden_sequence: Sequence,
    /// The deletion before this one in the same dataset, or 0.
    previous_sequence: Sequence,
    scope: PurgeScope,
}

/// Consecutive deletions of one dataset that are all expiries. It outlasts their records.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct ExpirySeries {
    /// The deletion before the first expiry, or 0.
    previous_sequence: Sequence,
    last_sequence: Sequence,
    max_cutoff: Timestamp,
}

/// The scopes of all deletions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Purges {
    /// By the keys of [`CatalogState::deletions`].
    records: OrdMap<Sequence, PurgeRecord>,
    /// Covers the deletions without a record.
    earlier_scope: PurgeScope,
    /// The latest series of each dataset.
    expiry_series: OrdMap<DatasetId, ExpirySeries>,
}

impl CatalogState {
    /// Returns the scope of the deletions up to `sequence`.
    pub fn get_purge_scope(&self, sequence: Sequence) -> PurgeScope {
        let earlier_scope = PurgeScope { last_sequence: sequence, ..self.get_earlier_scope() };
        let records = self.purges.iter().flat_map(|purges| purges.records.values());
        let scopes = records.filter(|record| record.hidden_sequence <= sequence).map(|record| record.scope);
        scopes.fold(earlier_scope, PurgeScope::merge)
    }

    /// Describes what the catalog retains for now that may have rows deleted up to `sequence`, if anything.
    pub fn find_purge_blocker(&self, sequence: Sequence) -> Option<String> {
        if let Some(table) = self.find_ended_table(sequence) {
            let dataset_name = self.get_dataset_by_id(table.owner_id).map_or("", |dataset| &dataset.name);
            return Some(format!(
                "older or pinned snapshots of dataset {dataset_name:?} still have the earlier rows of table {:?}",
                table.name
            ));
        }
        let is_blocking =
            |load: &Load| self.iter_later_deletions(load).next().is_some_and(|(first, _)| first <= sequence);
        if let Some(load) = self.loads.values().find(|load| is_blocking(load)) {
            let dataset_name = &self.get_dataset_by_id(self.get_owner_id(load.dataset_id)).ok()?.name;
            return Some(format!(
                "load {} of dataset {dataset_name:?} began before the deletion and may have its rows; commit or abort it",
                load.id
            ));
        }
        if self.has_unredacted_load_reports() {
            return Some("the rows that earlier loads quote are being removed from the catalog".to_owned());
        }
        (self.log_floor < self.get_purge_scope(sequence).last_sequence)
            .then(|| format!("the log is truncated only through sequence {}", self.log_floor))
    }

    /// Returns the last deletion of `dataset` up to `sequence`, or 0. If that is not recorded, it returns `sequence`.
    pub fn find_deleted_sequence(&self, dataset: &Dataset, sequence: Sequence) -> Sequence {
        let mut deleted_sequence = dataset.deleted_sequence;
        while deleted_sequence > sequence {
            let record = self.find_purge_record(deleted_sequence);
            deleted_sequence = record.map_or(sequence, |record| record.previous_sequence);
        }
        deleted_sequence
    }

    /// Returns whether the records show that every deletion of `dataset` above `after` and up to `through` is an expiry
    /// whose events the next one deletes again.
    pub fn will_repeat_deletions(&self, dataset: &Dataset, after: Sequence, through: Sequence) -> bool {
        let series = self.purges.as_ref().and_then(|purges| purges.expiry_series.get(&dataset.id));
        let series = series.filter(|series| dataset.expiry.will_repeat(series.max_cutoff));
        let is_repeated = |deletion: &Deletion| matches!(deletion.kind, DeletionKind::Expiry(cutoff) if dataset.expiry.will_repeat(cutoff));
        let mut sequence = dataset.deleted_sequence;
        while sequence > after {
            if let Some(series) = series.filter(|series| series.last_sequence == sequence) {
                sequence = series.previous_sequence;
            } else if sequence <= through && !self.deletions.get(&sequence).is_some_and(is_repeated) {
                return false;
            } else if let Some(record) = self.find_purge_record(sequence) {
                sequence = record.previous_sequence;
            } else {
                // The deletions of an earlier release are listed, but not linked.
                let is_list_complete = self.clock <= super::DELETION_RETENTION
                    || self.deletions.get_min().is_some_and(|(first_sequence, _)| *first_sequence <= after.next());
                let mut deletions = self.deletions.range(after.next()..).take_while(|(listed, _)| **listed <= through);
                return is_list_complete && deletions.all(|(_, it)| it.dataset_id != dataset.id || is_repeated(it));
            }
        }
        true
    }

    /// Returns the deletion that the stores of `dataset` must have purged before they lack the events deleted up to
    /// `sequence`. A store that has skipped an expiry with a lost interval applies it only when it is repeated.
    pub fn find_required_purge_sequence(&self, dataset: &Dataset, sequence: Sequence) -> Sequence {
        let losses = self.get_losses(dataset.id).iter();
        losses.fold(self.find_deleted_sequence(dataset, sequence), |deleted_sequence, loss| match loss.commits {
            LostCommits::Interval(interval)
                if interval.after < deleted_sequence && deleted_sequence < loss.sequence =>
            {
                self.find_deleted_sequence(dataset, loss.sequence)
            }
            _ => deleted_sequence,
        })
    }

    /// Returns the last deletion of `dataset` that is older than [`super::DELETION_RETENTION`], or 0 if none is known.
    pub fn find_overdue_deletion(&self, dataset: &Dataset) -> Sequence {
        let mut sequence = dataset.deleted_sequence;
        while self.deletions.contains_key(&sequence) {
            sequence = self.find_purge_record(sequence).map_or(Sequence::ZERO, |record| record.previous_sequence);
        }
        sequence
    }

    /// Returns the uncommitted loads that have blocked a purge for [`MAX_PURGE_BLOCKING_TIME`].
    pub fn list_overdue_loads(&self) -> Vec<LoadId> {
        let is_overdue = |load: &Load| {
            self.iter_later_deletions(load).any(|(sequence, deletion)| {
                let is_ordered = self.find_purge_record(sequence).is_some() || self.find_replacement(load.id).is_some();
                let limit = if is_ordered { MAX_PURGE_BLOCKING_TIME } else { MAX_UNORDERED_BLOCKING_TIME };
                self.clock > deletion.committed_at + limit
            })
        };
        self.loads.values().filter(|load| is_overdue(load)).map(|load| load.id).collect()
    }

    /// Returns the deletions since `load` began that may match its rows or its base, unless `load` is committed.
    fn iter_later_deletions(&self, load: &Load) -> impl Iterator<Item = (Sequence, &Deletion)> {
        let user_table = self.find_stored_table(load.dataset_id).filter(|table| table.key == USER_KEY);
        let is_related = move |deletion: &Deletion| match user_table {
            Some(table) => deletion.dataset_id == table.owner_id && matches!(deletion.kind, DeletionKind::Erasure(_)),
            None => deletion.dataset_id == load.dataset_id,
        };
        let is_later = move |sequence: Sequence| match self.find_purge_record(sequence) {
            Some(record) => load.id.0 <= record.scope.last_id,
            None => match self.find_replacement(load.id) {
                Some(replacement) => replacement.base_sequence < sequence,
                None => load.id.0 <= self.get_earlier_scope().last_id,
            },
        };
        let is_committed = matches!(load.status, LoadStatus::Committed(_));
        let deletions = self.deletions.iter().take_while(move |_| !is_committed).map(|(sequence, it)| (*sequence, it));
        deletions.filter(move |(sequence, deletion)| is_related(deletion) && is_later(*sequence))
    }

    /// Fixes the scope of the deletions in a checkpoint of an earlier release, so that later loads are outside it.
    pub(crate) fn initialize_purges(&mut self) {
        if !self.deletions.is_empty() {
            self.get_purges_mut();
        }
    }

    /// Returns whether an earlier release has left a quoted row that a deletion may have matched.
    pub fn has_unredacted_load_reports(&self) -> bool {
        self.iter_unredacted_reports().next().is_some()
    }

    fn iter_unredacted_reports(&self) -> impl Iterator<Item = LoadId> {
        let precedes_deletion = |load: &Arc<Load>| {
            let LoadStatus::Committed(commit_sequence) = load.status else { return false };
            let mut deletions = self.deletions.range(commit_sequence.next()..);
            deletions.any(|(sequence, it)| *sequence <= self.log_floor && it.dataset_id == load.dataset_id)
        };
        self.loads.values().filter(move |load| load.has_quote() && precedes_deletion(load)).map(|load| load.id)
    }

    /// Makes the report of `load`, which is being aborted or forgotten, part of any purge that it has blocked.
    pub(super) fn redact_removed_load(&mut self, load: &Load) {
        let sequence = self.iter_later_deletions(load).next().map(|(sequence, _)| sequence);
        if let Some(sequence) = sequence.filter(|_| load.has_quote()) {
            self.redact_entries(sequence);
        }
    }

    fn find_purge_record(&self, sequence: Sequence) -> Option<&PurgeRecord> {
        self.purges.as_ref()?.records.get(&sequence)
    }

    fn get_earlier_scope(&self) -> PurgeScope {
        let current_scope =
            PurgeScope { last_sequence: Sequence::ZERO, last_id: self.last_id, redacted_index: self.redacted_index };
        self.purges.as_ref().map_or(current_scope, |purges| purges.earlier_scope)
    }

    fn get_purges_mut(&mut self) -> &mut Purges {
        let earlier_scope = self.get_earlier_scope();
        self.purges.get_or_insert_with(|| Purges {
            records: OrdMap::new(),
            earlier_scope,
            expiry_series: OrdMap::new(),
        })
    }

    /// Records the scope of the deletion `sequence` in `dataset`, which does not show that deletion yet.
    pub(super) fn record_purge(&mut self, sequence: Sequence, dataset: &Dataset, kind: DeletionKind) {
        let table = self.find_stored_table(dataset.id).filter(|_| kind == DeletionKind::Drop);
        let record = PurgeRecord {
            hidden_sequence: table
                .and_then(|table| table.sequences.as_ref())
                .map_or(sequence, |it| it.end.min(sequence)),
            previous_sequence: dataset.deleted_sequence,
            scope: PurgeScope { last_sequence: sequence, last_id: self.last_id, redacted_index: 0 },
        };
        let Purges { records, expiry_series, .. } = self.get_purges_mut();
        records.insert(sequence, record);
        if let DeletionKind::Expiry(cutoff) = kind {
            let series = match expiry_series.get(&dataset.id) {
                Some(series) if series.last_sequence == dataset.deleted_sequence => {
                    ExpirySeries { last_sequence: sequence, max_cutoff: series.max_cutoff.max(cutoff), ..*series }
                }
                _ => ExpirySeries {
                    previous_sequence: dataset.deleted_sequence,
                    last_sequence: sequence,
                    max_cutoff: cutoff,
                },
            };
            expiry_series.insert(dataset.id, series);
        } else if kind == DeletionKind::Drop {
            expiry_series.remove(&dataset.id);
        }
    }

    /// Makes the voters discard the Raft entries up to the current one, as part of the purge of the deletion `sequence`.
    pub(super) fn redact_entries(&mut self, sequence: Sequence) {
        let index = self.position.index;
        let Purges { records, earlier_scope, .. } = self.get_purges_mut();
        records.get_mut(&sequence).map_or(earlier_scope, |record| &mut record.scope).redacted_index = index;
        self.redacted_index = index;
    }

    /// Redacts the deletion that is part of the commit of the load `load_id`, if any. The log floor has passed it.
    pub(super) fn redact_replacement(&mut self, load_id: LoadId) {
        if let Some(LoadStatus::Committed(sequence)) = self.loads.get(&load_id).map(|load| load.status) {
            self.redact_deletion(sequence);
        }
    }

    /// Moves the scope of the deletion `sequence` into that of all earlier ones.
    pub(super) fn remove_purge_record(&mut self, sequence: Sequence) {
        let Purges { records, earlier_scope, .. } = self.get_purges_mut();
        *earlier_scope = earlier_scope.merge(records.remove(&sequence).map(|record| record.scope).unwrap_or_default());
    }
}

/// Removes the quoted rows for which [`CatalogState::has_unredacted_load_reports`] holds, as part of every purge.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RedactLoadReports;

impl Proposal for RedactLoadReports {
    type Reply = ();
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.remove_quotes(state.iter_unredacted_reports().collect());
        state.redact_entries(Sequence::ZERO);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use userseq_model::{DeletionFilter, LoadReport};

    use super::super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn create_dataset(state: &mut CatalogState, name: &str) -> DatasetId {
        state.apply(&PutDataset { name: name.into(), properties: Vec::new(), event_order: None }).unwrap().id
    }

    fn create_begin(state: &CatalogState, dataset_id: DatasetId) -> BeginLoad {
        BeginLoad { dataset_id, key: IdempotencyKey::hash_request(&state.last_id) }
    }

    fn begin_load(state: &mut CatalogState, dataset_id: DatasetId) -> LoadId {
        state.apply(&create_begin(state, dataset_id)).unwrap().id
    }

    fn begin_table_load(state: &mut CatalogState, dataset_id: DatasetId, key: &str) -> LoadId {
        let (load, name, key) = (create_begin(state, dataset_id), format!("by_{key}"), key.to_owned());
        state
            .apply(&BeginTableLoad {
                claim: None,
                load,
                name,
                key,
                columns: Vec::new(),
                source_sequence: None,
                is_standalone: false,
            })
            .unwrap()
            .id
    }

    fn delete_events(state: &mut CatalogState, dataset_id: DatasetId, filter: DeletionFilter) -> Sequence {
        let key = IdempotencyKey::hash_request(&(dataset_id, &filter));
        state.position.index += 1;
        state.apply(&DeleteEvents { dataset_id, filter: Arc::new(filter), key }).unwrap()
    }

    fn erase_user(state: &mut CatalogState, dataset_id: DatasetId, user_id: &str) -> Sequence {
        delete_events(state, dataset_id, DeletionFilter::Users([user_id.to_owned()].into()))
    }

    /// Advances the clock by `elapsed`, and the log floor to the last commit.
    fn truncate_log(state: &mut CatalogState, elapsed: Duration) {
        state.position.index += 1;
        state.apply(&CloseEpoch { watermark: 1, elapsed, snapshot_retention: Duration::ZERO }).unwrap();
        let (sequence, member_version) = (state.last_sequence, state.member_version);
        state.apply(&PublishSnapshot { sequence }).unwrap();
        state.apply(&AdvanceLogFloor { sequence, placement_version: 0, member_version }).unwrap();
    }

    #[test]
    fn only_earlier_loads_that_may_have_deleted_rows_block_a_purge_and_become_overdue() {
        let state = &mut CatalogState::default();
        let (dataset_id, other_id) = (create_dataset(state, "ads"), create_dataset(state, "other"));
        let blocking_ids = [begin_load(state, dataset_id), begin_table_load(state, dataset_id, "user_id")];
        begin_load(state, other_id);
        begin_table_load(state, dataset_id, "event_type");
        let sequence = erase_user(state, dataset_id, "ana");
        begin_load(state, dataset_id);
        truncate_log(state, Duration::ZERO);
        truncate_log(state, 12 * HOUR);
        assert_eq!((state.list_overdue_loads(), state.find_purge_blocker(Sequence::ZERO)), (Vec::new(), None));
        truncate_log(state, HOUR);
        assert_eq!(state.list_overdue_loads(), blocking_ids);
        for load_id in blocking_ids {
            assert!(state.find_purge_blocker(sequence).unwrap().starts_with(&format!("load {load_id} ")));
            state.apply(&AbortLoad { load_id }).unwrap();
        }
        assert_eq!(state.find_purge_blocker(sequence), None);
    }

    #[test]
    fn only_expiries_are_repeated_after_the_deletions_have_left_the_list() {
        const DAY_MICROS: i64 = 86_400_000_000;
        let state = &mut CatalogState::default();
        let dataset_id = create_dataset(state, "ads");
        state.apply(&SetTimeToLive { dataset_id, version: 0, time_to_live: Some(90 * 24 * HOUR) }).unwrap();
        let expire_events = |state: &mut CatalogState, day: i64| {
            (0..2).for_each(|_| truncate_log(state, 25 * HOUR));
            state.apply(&ExpireEvents { dataset_id, wall_time: (1000 + day) * DAY_MICROS }).unwrap();
            state.last_sequence
        };
        let will_repeat = |state: &CatalogState, after, through| {
            state.will_repeat_deletions(state.get_dataset_by_id(dataset_id).unwrap(), after, through)
        };
        let first_expiry = expire_events(state, 0);
        let first_erasure = erase_user(state, dataset_id, "ana");
        let [.., last_expiry] = [1, 2, 3].map(|day| expire_events(state, day));
        let last_erasure = erase_user(state, dataset_id, "bob");
        assert_eq!(Vec::from_iter(state.deletions.keys().copied()), [last_expiry, last_erasure]);
        assert!(will_repeat(state, first_erasure, last_expiry));
        assert!(!will_repeat(state, first_expiry, last_expiry));
        assert!(!will_repeat(state, first_erasure, last_erasure));

        state.apply(&SetTimeToLive { dataset_id, version: 1, time_to_live: Some(200 * 24 * HOUR) }).unwrap();
        assert!(!will_repeat(state, first_erasure, last_expiry));
        let short_expiry = expire_events(state, 4);
        assert!(will_repeat(state, last_erasure, short_expiry));
        state.apply(&SetTimeToLive { dataset_id, version: 2, time_to_live: Some(300 * 24 * HOUR) }).unwrap();
        let long_expiry = expire_events(state, 5);
        assert!(will_repeat(state, short_expiry, long_expiry) && !will_repeat(state, last_erasure, long_expiry));
    }

    #[test]
    fn an_idle_load_is_aborted_with_the_dataset_that_it_created() {
        let state = &mut CatalogState::default();
        create_dataset(state, "existing");
        let [_, _, shared_id] = ["created", "existing", "shared"].map(|name| {
            let definition = PutDataset { name: name.into(), properties: Vec::new(), event_order: None };
            let dataset_id = state.apply(&crate::migration::PutProvisionalDataset(definition)).unwrap().id;
            begin_load(state, dataset_id);
            begin_load(state, dataset_id);
            dataset_id
        });
        truncate_log(state, 2 * HOUR);
        let active_id = begin_load(state, shared_id);

        let mut replayed_state = state.clone();
        replayed_state.apply(&ExpireLoads { timeout: HOUR }).unwrap();
        assert_eq!((replayed_state.datasets.len(), replayed_state.last_sequence), (3, state.last_sequence));

        state.apply(&AbortIdleLoads(ExpireLoads { timeout: HOUR })).unwrap();
        assert_eq!(Vec::from_iter(state.datasets.keys()), ["existing", "shared"]);
        assert_eq!(Vec::from_iter(state.loads.keys()), [&active_id]);
    }

    #[test]
    fn a_pin_keeps_a_dropped_table_for_twelve_hours() {
        let state = &mut CatalogState::default();
        let dataset_id = create_dataset(state, "ads");
        let storage_ids = ["user_id", "event_type"].map(|key| {
            let load_id = begin_table_load(state, dataset_id, key);
            let (storage_id, sequence) = (state.loads[&load_id].dataset_id, state.commit_gap());
            state.publish_table(storage_id, sequence).unwrap();
            state.apply(&RecordPin { dataset_id, pin_id: 1, sequence, duration: 24 * HOUR }).unwrap();
            storage_id
        });
        let [sequence, _] = storage_ids.map(|storage_id| state.apply(&DropTable { storage_id }).unwrap());
        for elapsed in [HOUR, HOUR, HOUR, 10 * HOUR] {
            truncate_log(state, elapsed);
        }
        assert_eq!(storage_ids.map(|id| state.find_stored_table(id).is_some()), [true, false]);
        assert!(state.find_purge_blocker(sequence).unwrap().contains("by_user_id"));
        truncate_log(state, 3 * HOUR);
        assert_eq!((state.find_stored_table(storage_ids[0]), state.iter_pins(dataset_id).count()), (None, 1));
    }

    #[test]
    fn a_deletion_by_time_limits_pins_and_replacements() {
        let state = &mut CatalogState::default();
        let dataset_id = create_dataset(state, "ads");
        let load_id = state.apply(&BeginReplacement { load: create_begin(state, dataset_id), range: 0..1 }).unwrap().id;
        let sequence = delete_events(state, dataset_id, DeletionFilter::Before(5));
        truncate_log(state, 12 * HOUR);
        assert!(state.is_pin_allowed(dataset_id, Sequence::ZERO));
        truncate_log(state, HOUR);
        assert!(!state.is_pin_allowed(dataset_id, Sequence::ZERO) && state.is_pin_allowed(dataset_id, sequence));
        assert_eq!(state.list_overdue_loads(), [load_id]);

        erase_user(state, dataset_id, "ana");
        assert_eq!(state.find_overdue_deletion(&state.datasets["ads"]), Sequence::ZERO);
        truncate_log(state, 12 * HOUR);
        assert_eq!(state.find_overdue_deletion(&state.datasets["ads"]), sequence);
        state.purges = None;
        truncate_log(state, HOUR);
        assert_eq!(state.list_overdue_loads(), [load_id], "a deletion of an earlier release has no record");
    }

    #[test]
    fn a_load_of_an_earlier_release_blocks_the_purge_of_a_deletion_without_a_record() {
        let state = &mut CatalogState::default();
        let dataset_id = create_dataset(state, "ads");
        let load_id = begin_load(state, dataset_id);
        let sequence = erase_user(state, dataset_id, "ana");
        truncate_log(state, Duration::ZERO);
        state.purges = None;
        state.initialize_purges();
        begin_load(state, dataset_id);
        assert!(state.find_purge_blocker(sequence).unwrap().starts_with(&format!("load {load_id} ")));
        truncate_log(state, 23 * HOUR);
        assert_eq!(state.list_overdue_loads(), []);
        truncate_log(state, 3 * HOUR / 4);
        assert_eq!(state.list_overdue_loads(), [load_id]);
        state.apply(&AbortLoad { load_id }).unwrap();
        assert_eq!(state.find_purge_blocker(sequence), None);
    }

    fn record_quote(state: &mut CatalogState, load_id: LoadId) {
        let report = LoadReport { conflict: Some("ana".to_owned()), ..LoadReport::default() };
        state.apply(&SealLoad { load_id }).unwrap();
        state.apply(&RecordLoadReport { load_id, report: Arc::new(report) }).unwrap();
    }

    #[test]
    fn a_deletion_keeps_the_quote_of_a_load_that_commits_after_it() {
        let state = &mut CatalogState::default();
        let dataset_id = create_dataset(state, "ads");
        delete_events(state, dataset_id, DeletionFilter::Before(5));
        let load_id = begin_load(state, dataset_id);
        record_quote(state, load_id);
        truncate_log(state, Duration::ZERO);
        state.apply(&CommitLoad::new(load_id, 0)).unwrap();
        assert!(state.loads[&load_id].has_quote());
    }

    #[test]
    fn a_quote_that_outlasted_its_deletion_is_part_of_the_purge() {
        for is_of_earlier_release in [true, false] {
            let state = &mut CatalogState::default();
            let dataset_id = create_dataset(state, "ads");
            let load_id = begin_load(state, dataset_id);
            record_quote(state, load_id);
            if is_of_earlier_release {
                state.apply(&CommitLoad::new(load_id, 0)).unwrap();
            }
            let (loads, sequence) = (state.loads.clone(), delete_events(state, dataset_id, DeletionFilter::Before(5)));
            truncate_log(state, Duration::ZERO);
            (state.loads, state.position.index) = (loads, 100);
            assert!(state.find_purge_blocker(sequence).is_some());
            if is_of_earlier_release {
                state.apply(&RedactLoadReports).unwrap();
            } else {
                state.apply(&AbortLoad { load_id }).unwrap();
            }
            assert!(!state.loads.values().any(|load| load.has_quote()));
            assert_eq!(
                (state.find_purge_blocker(sequence), state.get_purge_scope(sequence).redacted_index),
                (None, 100)
            );
        }
    }

    #[test]
    fn only_a_repeated_erasure_extends_the_scope_of_a_deletion() {
        let state = &mut CatalogState::default();
        let (dataset_id, other_id) = (create_dataset(state, "ads"), create_dataset(state, "other"));
        let sequence = erase_user(state, dataset_id, "ana");
        truncate_log(state, Duration::ZERO);
        assert_eq!(erase_user(state, dataset_id, "ana"), sequence);
        let scope = state.get_purge_scope(sequence);
        assert_eq!([scope.redacted_index, state.redacted_index], [state.position.index; 2]);

        for (name, elapsed) in [("first", 20 * HOUR), ("second", 5 * HOUR)] {
            truncate_log(state, elapsed);
            for id in [dataset_id, other_id, create_dataset(state, name)] {
                erase_user(state, id, name);
            }
            truncate_log(state, Duration::ZERO);
            assert_eq!(state.get_purge_scope(sequence), scope);
            let sequences = ["ads", "other"].map(|name| state.find_deleted_sequence(&state.datasets[name], sequence));
            assert_eq!(sequences, [sequence, Sequence::ZERO]);
        }
    }
}
