//! Refuses a load or a new feed that may count events twice, from the [`WriteHistory`] of its dataset.
//!
//! Invariants:
//! - A live batch's rows are in the history before the batch is logged, and a load's rows enter it with the commit. Of
//!   two such writes, the later one is therefore checked against the earlier one.
//! - A load commits only if the replicas have compared it with every committed load whose rows may be among its own.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::query::UNBOUNDED_RANGE;
use userseq_model::{
    Coverage, DeletionFilter, Error, ErrorCode, EventBatch, MICROS_PER_DAY, Timestamp, WriteHistory,
    create_ambiguity_error, describe_ambiguity, describe_range, format_timestamp,
};

use super::{
    CatalogState, Completeness, Dataset, DatasetId, DatasetRecords, Load, LoadId, LoadStatus, PartAttempt, Proposal,
    PublishedSnapshot, Sequence,
};
use crate::Rejection;

/// A feed's events may be this late, so a file within this distance of its times may have the same events.
const MAX_LATENESS: i64 = 2 * MICROS_PER_DAY;
/// A feed that has not extended its times for this long is no longer running.
const FEED_IDLE_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);

/// The committed writes of a dataset.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DatasetWrites {
    history: Arc<WriteHistory>,
    /// The catalog's clock when the live rows last grew.
    feed_extended_at: Option<Duration>,
    /// Whether [`WriteHistory::respelled_until`] is the time of an upgrade, because no query has found that of the last event.
    #[serde(default)]
    has_upgrade_bound: bool,
}

/// What the committer of a load knows besides the catalog.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct OverlapCheck {
    /// The replicas have found no overlap with the commits up to this one.
    pub probed_sequence: Sequence,
    /// Whether every row replaces a stored event.
    pub adds_no_events: bool,
    /// Whether a known file may be read as other events.
    pub allows_reread: bool,
    /// A snapshot in which the key that the load declares merges no events.
    pub key_checked_sequence: Sequence,
}

impl Load {
    /// Returns the history of the finished parts.
    fn merge_part_histories(&self) -> WriteHistory {
        let mut history = WriteHistory::default();
        let parts = self.parts.iter().filter_map(|(number, part)| self.part_histories.get(&(*number, part.attempt)));
        parts.for_each(|part_history| history.merge(part_history));
        history
    }
}

/// Fails if one part of a load has read `name=NULL` as null, and another shows that it is text.
fn check_null_directories(readings: &BTreeSet<(String, bool)>) -> Result<(), Error> {
    let is_conflict = |(name, is_text): &&(String, bool)| *is_text && readings.contains(&(name.clone(), false));
    let Some((name, _)) = readings.iter().find(is_conflict) else { return Ok(()) };
    let message = format!(
        "one part has read the directory {name}=NULL as null, but another has {name}=__HIVE_DEFAULT_PARTITION__, beside \
         which NULL is text; abort the load, and give both directories to one load-add"
    );
    Err(Error::new(ErrorCode::Conflict, message))
}

impl CatalogState {
    fn find_writes(&self, dataset_id: DatasetId) -> Option<&DatasetWrites> {
        self.dataset_records.get(&dataset_id).map(|records| &records.writes)
    }

    /// Returns the history of a dataset.
    pub fn get_write_history(&self, dataset_id: DatasetId) -> Arc<WriteHistory> {
        self.find_writes(dataset_id).map(|writes| writes.history.clone()).unwrap_or_default()
    }

    /// Returns whether [`RecordLiveRows`] with `coverage` would change nothing.
    pub fn has_live_rows(&self, dataset_id: DatasetId, coverage: &Coverage) -> bool {
        let history = self.get_write_history(dataset_id);
        history.live.covers(coverage)
            && self.get_dataset_by_id(dataset_id).is_ok_and(|dataset| {
                dataset.identity.append || history.loaded.find_overlap_end(coverage) <= dataset.get_loaded_until()
            })
    }

    fn has_running_feed(&self, writes: &DatasetWrites) -> bool {
        writes.feed_extended_at.is_some_and(|time| self.clock <= time + FEED_IDLE_TIMEOUT)
    }

    /// Fails if the live `batches` would start a feed, and may all be rows that an earlier release spelled otherwise.
    pub fn check_live_spellings(&self, dataset: &Dataset, batches: &[EventBatch]) -> Result<(), Error> {
        let writes = self.find_writes(dataset.id).filter(|it| !dataset.identity.append && !self.has_running_feed(it));
        let Some(end) = writes.and_then(|writes| writes.history.respelled_until) else { return Ok(()) };
        let is_old = |batch: &EventBatch| batch.timestamps.iter().all(|&timestamp| timestamp < end);
        if batches.iter().any(EventBatch::has_float_ids) && batches.iter().all(is_old) {
            return Err(create_ambiguity_error(&dataset.name, describe_respelling(end)));
        }
        Ok(())
    }

    /// Fails if a live batch with `coverage` would start a feed that may repeat loaded rows. `type_names` serve the message.
    pub fn check_live_rows<'a>(
        &self,
        dataset_id: DatasetId,
        coverage: &Coverage,
        type_names: impl IntoIterator<Item = &'a str>,
    ) -> Result<(), Error> {
        let dataset = self.get_dataset_by_id(dataset_id)?;
        let Some(writes) = self.find_writes(dataset_id) else { return Ok(()) };
        if dataset.identity.append || self.has_running_feed(writes) {
            return Ok(());
        }
        let Some(rows) = writes.history.loaded.find_ambiguous_rows(coverage, MAX_LATENESS) else { return Ok(()) };
        let problem = format!(
            "this feed may repeat the {} that were loaded from files: its events are within 48 hours of them, and one \
             side has rows without an event_id",
            rows.describe(type_names)
        );
        Err(create_ambiguity_error(&dataset.name, problem))
    }

    /// Returns the warning of a dataset whose running feed has reached the times of loaded rows.
    pub fn describe_feed_overlap(&self, dataset: &Dataset) -> Option<String> {
        let history = &self.find_writes(dataset.id).filter(|_| !dataset.identity.append)?.history;
        let problem = format!(
            "some {} may count twice if their values differ: they came both from a feed and from files, and one side has rows \
             without an event_id",
            history.loaded.find_ambiguous_rows(&history.live, 0)?.describe([])
        );
        Some(describe_ambiguity(&dataset.name, problem))
    }

    /// Fails if `load`, which has `load_history`, may repeat the rows of a feed or of a known file.
    fn check_loaded_rows(&self, load: &Load, load_history: &WriteHistory, check: OverlapCheck) -> Result<(), Error> {
        let dataset = self.get_dataset_by_id(load.dataset_id)?;
        let (mut history, replacement) = (self.get_write_history(dataset.id), self.find_replacement(load.id));
        if let Some(replacement) = replacement {
            Arc::make_mut(&mut history).remove_range(&replacement.range, None);
        }
        if let Some(digest) = history.find_changed_file(load_history).filter(|_| !check.allows_reread) {
            let message = format!(
                "a file of this load was loaded before with other settings, which gave it other users, timestamps or \
                 event types. Its earlier events lie {}. Replace them with `userseq load {} FILE --replace-from TIME \
                 --replace-to TIME`, or keep them beside the new ones with --allow-reread (allow_reread in HTTP)",
                describe_range(&digest.range),
                dataset.name
            );
            return Err(Error::new(ErrorCode::AmbiguousIdentity, message));
        }
        if dataset.identity.append || replacement.is_some() || check.adds_no_events {
            return Ok(());
        }
        if let Some(end) = history.respelled_until.filter(|_| !check.allows_reread)
            && load_history.first_float_id_time.is_some_and(|time| time < end)
        {
            let problem = format!("{}; --allow-reread (allow_reread in HTTP) loads them", describe_respelling(end));
            return Err(create_ambiguity_error(&dataset.name, problem));
        }
        let Some(rows) = history.live.find_ambiguous_rows(&load_history.loaded, MAX_LATENESS) else { return Ok(()) };
        let problem = format!(
            "this load may repeat the {} that a feed has sent: its events are within 48 hours of them, and one side has \
             rows without an event_id",
            rows.describe([])
        );
        Err(create_ambiguity_error(&dataset.name, problem))
    }

    /// Checks a load that is about to commit, and adds it to the history of its dataset.
    pub(super) fn commit_load_history(&mut self, load_id: LoadId, check: OverlapCheck) -> Result<(), Rejection> {
        let load = self.get_load(load_id)?.clone();
        let (dataset, mut history) = (self.get_dataset_by_id(load.dataset_id)?, load.merge_part_histories());
        check_null_directories(&std::mem::take(&mut history.null_directories))?;
        self.check_loaded_rows(&load, &history, check)?;
        let is_unprobed = |other: &&Arc<Load>| {
            other.dataset_id == dataset.id
                && matches!(other.status, LoadStatus::Committed(sequence) if sequence > check.probed_sequence)
                && other.coverage.find_ambiguous_rows(&history.loaded, 0).is_some()
        };
        if let Some(other) = self.loads.values().find(is_unprobed).filter(|_| !dataset.identity.append) {
            return Err(Rejection::Stale(format!("load {load_id} has not been compared with load {}", other.id)));
        }
        if let Some(range) = self.find_replacement(load_id).map(|replacement| replacement.range.clone()) {
            self.remove_written_range(load.dataset_id, &range, None);
            // Rounding has extended the load's times beyond the range.
            history.loaded.remove_range(&(UNBOUNDED_RANGE.start..range.start), None);
            history.loaded.remove_range(&(range.end..UNBOUNDED_RANGE.end), None);
        }
        self.extend_history(load.dataset_id, &history);
        let load = Arc::make_mut(&mut self.loads[&load_id]);
        (load.part_histories, load.coverage) = (Default::default(), Arc::new(history.loaded));
        Ok(())
    }

    /// Records that an earlier release has stored the events of a dataset.
    pub(super) fn record_migrated_rows(&mut self, dataset_id: DatasetId, may_be_respelled: bool) {
        let snapshot = PublishedSnapshot { sequence: Sequence::MAX, ..self.published };
        let Completeness { latest_timestamp, unrecorded_until } = self.get_completeness(dataset_id, snapshot);
        let Some(end) = latest_timestamp.max(unrecorded_until).map(|timestamp| timestamp + 1) else { return };
        if may_be_respelled {
            self.extend_history(dataset_id, &WriteHistory { respelled_until: Some(end), ..WriteHistory::default() });
            self.dataset_records[&dataset_id].writes.has_upgrade_bound = unrecorded_until.is_some();
        }
        self.update_identity_rules(dataset_id, Some(end)).expect("the dataset exists");
    }

    /// Returns whether a [`RecordLatestTimestamp`](super::RecordLatestTimestamp) may lower the
    /// [`WriteHistory::respelled_until`] of a dataset.
    pub fn has_upgrade_bound(&self, dataset_id: DatasetId) -> bool {
        self.find_writes(dataset_id).is_some_and(|writes| writes.has_upgrade_bound)
    }

    /// Records that the events of an earlier release lie before `end`.
    pub(super) fn limit_respelled_times(&mut self, dataset_id: DatasetId, end: Timestamp) {
        if self.has_upgrade_bound(dataset_id) {
            let writes = &mut self.dataset_records[&dataset_id].writes;
            let history = Arc::make_mut(&mut writes.history);
            (history.respelled_until, writes.has_upgrade_bound) = (history.respelled_until.min(Some(end)), false);
        }
    }

    fn extend_history(&mut self, dataset_id: DatasetId, history: &WriteHistory) {
        if *history != WriteHistory::default() {
            let writes = &mut self.dataset_records[&dataset_id].writes;
            Arc::make_mut(&mut writes.history).merge(history);
            if !history.live.is_empty() {
                writes.feed_extended_at = Some(self.clock);
            }
        }
    }

    /// Forgets the times that a deletion with `filter` leaves empty.
    pub(super) fn remove_deleted_times(&mut self, dataset_id: DatasetId, filter: &DeletionFilter) {
        match filter {
            // The matcher of an earlier release need not be parsed.
            _ if self.find_writes(dataset_id) == Some(&DatasetWrites::default()) => {}
            DeletionFilter::Before(cutoff) => {
                self.remove_written_range(dataset_id, &(UNBOUNDED_RANGE.start..*cutoff), None)
            }
            DeletionFilter::Events(events) => {
                let matcher = events.matcher();
                if matcher.conditions.is_empty() && matcher.alternatives.is_empty() {
                    self.remove_written_range(dataset_id, events.range(), matcher.event_types.as_deref());
                }
            }
            DeletionFilter::Users(_) => {}
        }
    }

    fn remove_written_range(&mut self, dataset_id: DatasetId, range: &Range<Timestamp>, type_names: Option<&[String]>) {
        if let Some(DatasetRecords { writes, .. }) = self.dataset_records.get_mut(&dataset_id) {
            Arc::make_mut(&mut writes.history).remove_range(range, type_names);
        }
    }

    /// Counts the rows that were written before a dataset had its key as rows with a key. The replicas still find a load's
    /// overlap with those whose key is null.
    pub(super) fn assume_ids(&mut self, dataset_id: DatasetId) {
        if let Some(DatasetRecords { writes, .. }) = self.dataset_records.get_mut(&dataset_id) {
            Arc::make_mut(&mut writes.history).assume_ids();
        }
        for load in self.loads.clone().values().filter(|load| load.dataset_id == dataset_id) {
            let part_histories = &mut Arc::make_mut(&mut self.loads[&load.id]).part_histories;
            load.part_histories.keys().for_each(|part| Arc::make_mut(&mut part_histories[part]).assume_ids());
        }
    }
}

/// Describes rows that have [float ids](EventBatch::has_float_ids) and lie before [`WriteHistory::respelled_until`].
fn describe_respelling(end: Timestamp) -> String {
    format!(
        "these rows may duplicate stored events: they have ids such as 101.0 and times before {}, and an earlier release may \
         have stored those ids in another spelling",
        format_timestamp(end)
    )
}

/// Adds the rows of a live batch to the history of its dataset, unless [`CatalogState::check_live_rows`] refuses them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordLiveRows {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The rows.
    pub coverage: Coverage,
    /// Whether the dataset had its key when `coverage` was computed.
    pub has_key: bool,
}

impl Proposal for RecordLiveRows {
    type Reply = ();
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let mut history = WriteHistory { live: self.coverage.clone(), ..WriteHistory::default() };
        if !self.has_key && !state.get_dataset_by_id(self.dataset_id)?.identity.key.is_empty() {
            history.assume_ids();
        }
        state.check_live_rows(self.dataset_id, &history.live, [])?;
        state.extend_history(self.dataset_id, &history);
        if !state.get_dataset_by_id(self.dataset_id)?.identity.append {
            let overlap_end = state.get_write_history(self.dataset_id).loaded.find_overlap_end(&history.live);
            state.update_identity_rules(self.dataset_id, overlap_end)?;
        }
        Ok(())
    }
}

/// Adds to the history of an attempt, unless its part is finished.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordPartHistory {
    /// The attempt.
    pub part: PartAttempt,
    /// Some of its rows and files.
    pub history: WriteHistory,
}

impl Proposal for RecordPartHistory {
    type Reply = ();
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let PartAttempt { load_id, part_number, attempt } = self.part;
        let load = state.get_load(load_id)?;
        if !load.parts.contains_key(&part_number) && state.find_stored_table(load.dataset_id).is_none() {
            let part_histories = &mut Arc::make_mut(&mut state.loads[&load_id]).part_histories;
            Arc::make_mut(part_histories.entry((part_number, attempt)).or_default()).merge(&self.history);
        }
        Ok(())
    }
}
