//! Checks the rows of a live batch against its dataset, and adds them to the [`WriteHistory`], in the command that commits them.
//!
//! Invariant: what the entry node knew of the dataset decides nothing. A batch that it has read under another key or other parse
//! settings is void, and so is one that starts a feed beside loaded rows that it may repeat. A batch of files is void if they
//! [need a load](super::ingested_files).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::{
    Coverage, Error, ErrorCode, EventBatch, FileDigests, MAX_LATENESS, ParseSettings, Timestamp, WriteHistory,
    create_ambiguity_error, describe_ambiguity,
};

use super::write_histories::describe_respelling;
use super::{CatalogState, Dataset, DatasetId, Sequence};

/// The reply for a batch that is void because [`CatalogState::check_live_rows`] fails. No commit has this sequence.
pub const AMBIGUOUS_ROWS: Sequence = Sequence(u64::MAX - 1);
/// The reply for a batch that is void because its dataset has another key or other parse settings. No commit has this sequence.
pub const STALE_DEFINITION: Sequence = Sequence(u64::MAX - 2);

/// A feed that has committed no row for this long is no longer running.
const FEED_IDLE_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);
/// The time of a feed's last commit is recorded with this precision, so that most commits change no history.
const FEED_TIME_PRECISION: Duration = Duration::from_secs(3600);

/// Returns whether a batch with `reply` uses its idempotency key. After a refusal, the same request may succeed.
pub(crate) fn is_key_used(reply: Sequence) -> bool {
    reply < STALE_DEFINITION
}

/// Describes the rows of one or more live batches.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct LiveRows {
    /// Their hours.
    pub coverage: Coverage,
    /// Whether the dataset had its key when they were read.
    has_key: bool,
    /// The stored settings on which their values depend, if there are any.
    pub settings: Option<Box<ParseSettings>>,
    /// The files that they are all rows of, unless they are from a feed.
    files: Option<FileDigests>,
    /// Their greatest timestamp, if any has a [float id](EventBatch::has_float_ids).
    latest_float_id_time: Option<Timestamp>,
}

impl LiveRows {
    /// Describes `batches`, which were read for `dataset`, and are all rows of `files` if that is set.
    pub fn from_batches(dataset: &Dataset, batches: &[EventBatch], files: Option<FileDigests>) -> Result<Self, Error> {
        let (key, settings) = (&dataset.identity.key, EventBatch::join_parse_settings(batches)?);
        let find_latest_time = || batches.iter().flat_map(|batch| &batch.timestamps).max().copied();
        Ok(Self {
            coverage: Coverage::from_batches(batches, key),
            has_key: !key.is_empty(),
            settings: (!settings.is_empty()).then(|| settings.into()),
            files,
            latest_float_id_time: batches.iter().any(EventBatch::has_float_ids).then(find_latest_time).flatten(),
        })
    }

    /// Adds the rows of `other` if they were read in the same way, and returns whether they were.
    pub fn try_merge(&mut self, other: &Self) -> bool {
        let is_equal = (self.has_key, &self.settings, &self.files) == (other.has_key, &other.settings, &other.files);
        if is_equal {
            self.coverage.merge(&other.coverage);
            self.latest_float_id_time = self.latest_float_id_time.max(other.latest_float_id_time);
        }
        is_equal
    }

    /// Returns whether they are from a feed, and not from files.
    pub fn is_from_feed(&self) -> bool {
        self.files.is_none()
    }

    fn is_stale(&self, dataset: &Dataset) -> bool {
        self.has_key == dataset.identity.key.is_empty()
            || self
                .settings
                .as_ref()
                .is_some_and(|settings| dataset.schema.parsing.clone().merge(settings) != Ok(false))
    }
}

impl CatalogState {
    /// Returns whether the feed of a dataset has committed a row within `duration`.
    fn has_recent_feed(&self, dataset_id: DatasetId, duration: Duration) -> bool {
        let commit_time = self.find_writes(dataset_id).and_then(|writes| writes.feed_extended_at);
        commit_time.is_some_and(|time| self.clock <= time + duration)
    }

    pub(super) fn has_running_feed(&self, dataset_id: DatasetId) -> bool {
        self.has_recent_feed(dataset_id, FEED_IDLE_TIMEOUT)
    }

    /// Returns whether the commit of `rows` would neither be refused nor change any history.
    pub fn has_live_rows(&self, dataset_id: DatasetId, rows: &LiveRows) -> bool {
        let (Ok(dataset), Some(writes)) = (self.get_dataset_by_id(dataset_id), self.find_writes(dataset_id)) else {
            return false;
        };
        let has_rows = |history: &WriteHistory| history.live.covers(&rows.coverage);
        rows.is_from_feed()
            && !rows.is_stale(dataset)
            && has_rows(&writes.history)
            && self.has_recent_feed(dataset_id, FEED_TIME_PRECISION)
            && self.find_loaded_overlap_end(dataset, &rows.coverage) <= dataset.get_loaded_until()
            && self.iter_open_replacements(dataset_id).all(|(_, replacement)| has_rows(&replacement.later_writes))
    }

    /// Fails if `rows` are from files that need a load, or would start a feed that may repeat stored rows. `type_names` serve the message.
    pub fn check_live_rows<'a>(
        &self,
        dataset: &Dataset,
        rows: &LiveRows,
        type_names: impl IntoIterator<Item = &'a str>,
    ) -> Result<(), Error> {
        if let Some(files) = &rows.files {
            return self.find_reason_for_load(dataset, &rows.coverage, files).map_or(Ok(()), |reason| {
                Err(Error::new(ErrorCode::AmbiguousIdentity, format!("this batch must be sent as a load: {reason}")))
            });
        }
        if dataset.identity.append || self.has_running_feed(dataset.id) {
            return Ok(());
        }
        if let Some(end) = self.get_write_history(dataset.id).respelled_until
            && rows.latest_float_id_time.is_some_and(|time| time < end)
        {
            return Err(create_ambiguity_error(&dataset.name, describe_respelling(end)));
        }
        self.check_first_batch(dataset, &rows.coverage, type_names)
    }

    /// Fails if live rows with `coverage` may repeat loaded ones, unless a feed is running.
    pub(super) fn check_first_batch<'a>(
        &self,
        dataset: &Dataset,
        coverage: &Coverage,
        type_names: impl IntoIterator<Item = &'a str>,
    ) -> Result<(), Error> {
        if dataset.identity.append || self.has_running_feed(dataset.id) {
            return Ok(());
        }
        let history = self.get_write_history(dataset.id);
        let Some(rows) = history.loaded.find_ambiguous_rows(coverage, MAX_LATENESS) else { return Ok(()) };
        let problem = format!(
            "this feed may repeat the {} that were loaded from files: its events are within 48 hours of them, and one \
             side has rows without an event_id",
            rows.describe(type_names)
        );
        Err(create_ambiguity_error(&dataset.name, problem))
    }

    /// Returns the reply for a batch with `rows`, if it is refused. `later_rows` follow it in its segment, within which the rules of
    /// repeats cannot change. So a batch of files is void if those would have to be compared with it by value.
    pub(super) fn find_batch_refusal<'a>(
        &self,
        dataset: &Dataset,
        rows: &LiveRows,
        mut later_rows: impl Iterator<Item = &'a LiveRows>,
    ) -> Option<Sequence> {
        if rows.is_stale(dataset) {
            return Some(STALE_DEFINITION);
        }
        let may_be_repeated = !rows.is_from_feed()
            && !dataset.identity.append
            && later_rows
                .any(|later| later.is_from_feed() && rows.coverage.find_overlap_end(&later.coverage).is_some());
        (may_be_repeated || self.check_live_rows(dataset, rows, []).is_err()).then_some(AMBIGUOUS_ROWS)
    }

    fn find_loaded_overlap_end(&self, dataset: &Dataset, coverage: &Coverage) -> Option<Timestamp> {
        self.find_writes(dataset.id).filter(|_| !dataset.identity.append)?.history.loaded.find_overlap_end(coverage)
    }

    /// Makes the replicas compare later live rows that have `coverage` with the loaded rows of their times. It may commit a gap.
    pub(super) fn raise_loaded_until(&mut self, dataset_id: DatasetId, coverage: &Coverage) -> Result<(), Error> {
        match self.find_loaded_overlap_end(self.get_dataset_by_id(dataset_id)?, coverage) {
            None => Ok(()),
            overlap_end => self.update_identity_rules(dataset_id, overlap_end),
        }
    }

    /// Adds `rows`, which are about to commit, to the history of their dataset.
    pub(super) fn record_live_rows(&mut self, dataset_id: DatasetId, rows: &LiveRows) {
        if !self.has_live_rows(dataset_id, rows) {
            let history = match &rows.files {
                Some(files) => self.get_write_history(dataset_id).describe_batch_of_files(&rows.coverage, files),
                None => WriteHistory { live: rows.coverage.clone(), ..WriteHistory::default() },
            };
            self.extend_history(dataset_id, &history);
            self.extend_open_replacements(dataset_id, &history);
        }
    }

    /// Returns the warning of a dataset whose running feed has reached the times of loaded rows. This state may lack `new_rows`.
    pub fn describe_feed_overlap(&self, dataset: &Dataset, new_rows: Option<&LiveRows>) -> Option<String> {
        let history = &self.find_writes(dataset.id).filter(|_| !dataset.identity.append)?.history;
        let new_coverage = new_rows.filter(|rows| rows.is_from_feed()).map(|rows| &rows.coverage);
        let mut coverages = std::iter::once(&history.live).chain(new_coverage);
        let problem = format!(
            "some {} may count twice if their values differ: they came both from a feed and from files, and one side has rows \
             without an event_id",
            coverages.find_map(|coverage| history.loaded.find_ambiguous_rows(coverage, 0))?.describe([])
        );
        Some(describe_ambiguity(&dataset.name, problem))
    }
}
