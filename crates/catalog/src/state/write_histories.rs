//! Refuses a load or a new feed that may count events twice, from the [`WriteHistory`] of its dataset.
//!
//! Invariants:
//! - A live batch's rows are in the history before the batch is logged, and a load's rows enter it with the commit. Of
//!   two such writes, the later one is therefore checked against the earlier one.
//! - A load commits only if the replicas have compared it with every committed load whose rows may be among its own.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::query::UNBOUNDED_RANGE;
use userseq_model::{
    Coverage, DeletionFilter, Error, ErrorCode, MICROS_PER_DAY, Timestamp, WriteHistory, create_ambiguity_error,
    describe_ambiguity, describe_range,
};

use super::{
    CatalogState, Dataset, DatasetId, DatasetRecords, Load, LoadId, LoadStatus, PartAttempt, Proposal, Sequence,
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

impl CatalogState {
    fn find_writes(&self, dataset_id: DatasetId) -> Option<&DatasetWrites> {
        self.dataset_records.get(&dataset_id).map(|records| &records.writes)
    }

    /// Returns the history of a dataset.
    pub fn get_write_history(&self, dataset_id: DatasetId) -> Arc<WriteHistory> {
        self.find_writes(dataset_id).map(|writes| writes.history.clone()).unwrap_or_default()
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
        if dataset.identity.append || writes.feed_extended_at.is_some_and(|time| self.clock <= time + FEED_IDLE_TIMEOUT)
        {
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
            "some {} may count twice: they came both from a feed and from files, and one side has rows without an event_id",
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
