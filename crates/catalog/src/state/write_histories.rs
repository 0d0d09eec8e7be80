//! Keeps the [`WriteHistory`] of each dataset, and refuses a load that may count events twice.
//!
//! Invariants:
//! - The command that commits rows checks them and records their hours. Of two writes, the later one is therefore checked against
//!   the earlier one. Only hours that a commit leaves empty are removed.
//! - A load commits only if the replicas have compared it with every committed load whose rows may be among its own. The live rows
//!   that they have not compared it with count as if they followed it: see [`Load::probed_sequence`].

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use userseq_model::query::UNBOUNDED_RANGE;
use userseq_model::{
    Coverage, DeletionFilter, Error, ErrorCode, IdentityDeclaration, MAX_LATENESS, Timestamp, WriteHistory,
    create_ambiguity_error, describe_range, format_timestamp,
};

use super::{
    CatalogState, Completeness, Dataset, DatasetId, DatasetRecords, Deletion, DeletionKind, Load, LoadId, LoadStatus,
    PartAttempt, Proposal, PublishedSnapshot, Replacement, Sequence,
};
use crate::Rejection;

const REREAD_OPTION: &str = "--allow-reread (allow_reread in HTTP)";

/// The committed writes of a dataset.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DatasetWrites {
    pub history: Arc<WriteHistory>,
    /// The catalog's clock at the last commit of the feed, or up to an hour earlier.
    pub feed_extended_at: Option<Duration>,
    /// Whether [`WriteHistory::respelled_until`] is the time of an upgrade, because no query has found that of the last event.
    #[serde(default)]
    has_upgrade_bound: bool,
}

/// What the committer of a load knows besides the catalog.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct OverlapCheck {
    /// The replicas have found no overlap with the commits up to this one.
    pub probed_sequence: Sequence,
    /// Whether every row replaces a stored event.
    pub adds_no_events: bool,
    /// Whether a known file may be read as other events.
    pub allows_reread: bool,
    /// Whether some row replaces a stored event. Releases up to 0.5.0 did not set it.
    #[serde(default)]
    pub replaces_events: bool,
    /// A snapshot in which the key that the load declares merges no events.
    pub key_checked_sequence: Sequence,
    /// `None` only in a Raft log of a release up to 0.5.0.
    #[serde(default)]
    pub probe: Option<LoadProbe>,
}

/// The further facts of an [`OverlapCheck`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct LoadProbe {
    /// The `append` under which the overlaps were accepted.
    pub append: bool,
    /// The rows whose key is null: the stored ones if the load declares the key, and its own if
    /// [`CatalogState::needs_keyless_rows`].
    pub keyless_rows: Coverage,
}

impl Load {
    pub(super) fn iter_part_histories(&self) -> impl Iterator<Item = &Arc<WriteHistory>> {
        self.parts.iter().filter_map(|(number, part)| self.part_histories.get(&(*number, part.attempt)))
    }

    /// Returns whether a file of the finished parts has [`lacks_key`](userseq_model::FileDigest::lacks_key).
    pub fn has_file_without_key(&self) -> bool {
        self.iter_part_histories().flat_map(|part| part.files.values()).any(|digest| digest.lacks_key)
    }

    /// Returns the history of the finished parts.
    fn merge_part_histories(&self) -> WriteHistory {
        let mut history = WriteHistory::default();
        self.iter_part_histories().for_each(|part_history| history.merge(part_history));
        history.join_frame_slices();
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
    pub(super) fn find_writes(&self, dataset_id: DatasetId) -> Option<&DatasetWrites> {
        self.dataset_records.get(&dataset_id).map(|records| &records.writes)
    }

    /// Returns the history of a dataset.
    pub fn get_write_history(&self, dataset_id: DatasetId) -> Arc<WriteHistory> {
        self.find_writes(dataset_id).map(|writes| writes.history.clone()).unwrap_or_default()
    }

    /// Like [`Self::get_write_history`], with everything that a restored copy of `dataset` needs.
    pub fn export_write_history(&self, dataset: &Dataset) -> WriteHistory {
        let history = Arc::unwrap_or_clone(self.get_write_history(dataset.id));
        let has_running_feed = Some(self.has_running_feed(dataset.id));
        WriteHistory {
            id_scheme: Some(dataset.id_scheme.clone().into()),
            loaded_until: dataset.get_loaded_until(),
            has_running_feed,
            ..history
        }
    }

    /// Fails if `load`, which has `load_history`, may repeat the rows of a feed or of a known file.
    fn check_loaded_rows(&self, load: &Load, load_history: &WriteHistory, check: &OverlapCheck) -> Result<(), Error> {
        let dataset = self.get_dataset_by_id(load.dataset_id)?;
        let (mut history, replacement) = (self.get_write_history(dataset.id), self.find_replacement(load.id));
        if let Some(replacement) = replacement {
            let history = Arc::make_mut(&mut history);
            history.remove_range(&replacement.range, None);
            history.merge(&replacement.later_writes);
        }
        if let Some(digest) = history.find_changed_file(&load_history.files) {
            // A generated id is a rank among the ties that were read, so another reading may give it to another row.
            let may_overwrite = check.replaces_events && load_history.loaded.has_generated_ids();
            if may_overwrite || !check.allows_reread {
                let change = "rejected other rows or gave them other users, timestamps or event types";
                return Err(create_reread_error(&dataset.name, change, &digest.range, may_overwrite));
            }
        }
        if !(check.allows_reread || check.adds_no_events)
            && let Some(digest) = history.find_file_with_other_ids(&load_history.files)
        {
            let change = "gave its rows other event ids or other values of the key, so they may count twice";
            return Err(create_reread_error(&dataset.name, change, &digest.range, false));
        }
        if dataset.identity.append || replacement.is_some() || check.adds_no_events {
            return Ok(());
        }
        if let Some(end) = history.respelled_until.filter(|_| !check.allows_reread)
            && load_history.first_float_id_time.is_some_and(|time| time < end)
        {
            let problem = format!("{}; {REREAD_OPTION} loads them", describe_respelling(end));
            return Err(create_ambiguity_error(&dataset.name, problem));
        }
        let mut feed_rows = history.live.clone();
        // Release 0.5.0 recorded the rows of `userseq ingest FILE` that had an id or a key as a feed's. A series of such files
        // continues, since the replicas have compared the load with each stored row.
        if let Some(legacy) = dataset.id_scheme.legacy
            && load.keeps_stored_events
            && !load_history.loaded.has_generated_ids()
        {
            feed_rows.remove_range(&(UNBOUNDED_RANGE.start..legacy.until), None);
            feed_rows.merge(&history.live.select_unidentified_rows());
        }
        let Some(rows) = feed_rows.find_ambiguous_rows(&load_history.loaded, MAX_LATENESS) else { return Ok(()) };
        let problem = format!(
            "this load may repeat the {} that a feed has sent: its events are within 48 hours of them, and one side has \
             rows without an event_id",
            rows.describe([])
        );
        Err(create_ambiguity_error(&dataset.name, problem))
    }

    /// Fails as stale if a commit since the probe of `load`, which has `coverage`, may have changed the outcome of that.
    fn check_probe(&self, load: &Load, coverage: &Coverage, check: &OverlapCheck) -> Result<(), Rejection> {
        let dataset = self.get_dataset_by_id(load.dataset_id)?;
        let IdentityDeclaration { key, append } = &dataset.identity;
        let create_rejection = |cause| Err(Rejection::Stale(format!("load {} was probed before {cause}", load.id)));
        if check.probe.as_ref().is_some_and(|probe| probe.append != *append) {
            return create_rejection("a change of append".to_owned());
        }
        if *append && (key.is_empty() || check.probe.is_none()) {
            return Ok(());
        }
        let may_overlap = |other: &Coverage| match check.probe {
            Some(_) => other.find_overlap_end(coverage).is_some(),
            None => other.find_ambiguous_rows(coverage, 0).is_some(),
        };
        let is_unprobed = |other: &&Arc<Load>| {
            other.dataset_id == load.dataset_id
                && matches!(other.status, LoadStatus::Committed(sequence) if sequence > check.probed_sequence)
                && may_overlap(&other.coverage)
        };
        if let Some(other) = self.loads.values().find(is_unprobed) {
            return create_rejection(format!("load {}", other.id));
        }
        // A row whose stored copy is deleted while other ties stay is a new overlap. An erasure or an expiry deletes all ties.
        let may_delete_copy = |(_, deletion): &(&Sequence, &Deletion)| match deletion.kind {
            DeletionKind::Selection(start, end) | DeletionKind::Replacement(start, end) => {
                deletion.dataset_id == load.dataset_id && coverage.overlaps_range(&(start..end))
            }
            _ => false,
        };
        let may_have_tied_copies = || {
            let history = self.get_write_history(dataset.id);
            let has_overlap =
                [&history.loaded, &history.live].iter().any(|rows| rows.find_overlap_end(coverage).is_some());
            load.report.as_ref().is_none_or(|report| report.replaced_count > 0)
                && (has_overlap || dataset.get_loaded_until().is_some())
        };
        match self.deletions.range(check.probed_sequence.next()..).find(may_delete_copy) {
            Some((sequence, _)) if check.probe.is_some() && may_have_tied_copies() => {
                create_rejection(format!("the deletion {sequence}"))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the commit of the sealed `load` needs the [`LoadProbe::keyless_rows`] among its own rows.
    pub fn needs_keyless_rows(&self, load: &Load) -> bool {
        load.iter_part_histories().any(|history| history.precedes_key)
            && self.get_load_dataset(load).is_ok_and(|dataset| !dataset.identity.key.is_empty())
    }

    /// Returns whether rows of the sealed `load` may be exported events without the key that they have in the dataset. Their
    /// generated ids do not show that, since a load by key may have replaced those.
    pub fn may_omit_stored_keys(&self, load: &Load) -> bool {
        let history = self.get_write_history(load.dataset_id);
        let mut parts = load.iter_part_histories().filter(|part| part.omits_key);
        parts.any(|part| part.loaded.may_lack_key_of(&history.loaded) || part.loaded.may_lack_key_of(&history.live))
    }

    /// Checks a load that is about to commit, and adds it to the history of its dataset.
    pub(super) fn commit_load_history(&mut self, load_id: LoadId, check: &OverlapCheck) -> Result<(), Rejection> {
        let load = self.get_load(load_id)?.clone();
        let (dataset, mut history) = (self.get_dataset_by_id(load.dataset_id)?.clone(), load.merge_part_histories());
        check_null_directories(&std::mem::take(&mut history.null_directories))?;
        history.omits_key = false;
        let needs_key = std::mem::take(&mut history.precedes_key) && !dataset.identity.key.is_empty();
        if let Some(probe) = check.probe.as_ref().filter(|_| needs_key) {
            history.apply_key(&probe.keyless_rows);
        }
        self.check_loaded_rows(&load, &history, check)?;
        self.check_probe(&load, &history.loaded, check)?;
        if let Some(Replacement { range, base_sequence, later_writes }) = &load.replacement {
            // The events of the base are found by their identities, which such a load may have changed with the key's values.
            if dataset.key_sequence > *base_sequence && later_writes.loaded.overlaps_range(range) {
                let message = format!(
                    "since load {load_id} began, another load has written to its time range and the dataset's key was \
                     declared, so the events that it replaces cannot be identified; abort it and send it again"
                );
                return Err(Error::new(ErrorCode::Conflict, message).into());
            }
            self.update_histories(dataset.id, |known_writes| {
                known_writes.remove_range(range, None);
                known_writes.merge(later_writes);
            });
            // Rounding has extended the load's times beyond the range.
            history.loaded.remove_range(&(UNBOUNDED_RANGE.start..range.start), None);
            history.loaded.remove_range(&(range.end..UNBOUNDED_RANGE.end), None);
        }
        if let Some(scheme) = history.id_scheme.take() {
            self.restore_id_scheme(dataset.id, *scheme)?;
        }
        if let Some(time) = history.loaded_until.take() {
            self.update_identity_rules(dataset.id, Some(time))?;
        }
        let own_feed_time = self.dataset_records[&dataset.id].writes.feed_extended_at;
        let has_running_feed = history.has_running_feed.take();
        self.extend_history(dataset.id, &history);
        if let Some(is_running) = has_running_feed {
            self.dataset_records[&dataset.id].writes.feed_extended_at =
                is_running.then_some(self.clock).or(own_feed_time);
        }
        if check.probe.is_some() {
            self.extend_open_replacements(dataset.id, &history);
        }
        let load = self.get_load_mut(load_id)?;
        (load.part_histories, load.coverage) = (Default::default(), Arc::new(history.loaded));
        load.probed_sequence = check.probe.is_some().then_some(check.probed_sequence);
        load.replacement.iter_mut().for_each(|replacement| replacement.later_writes = Arc::default());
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

    pub(super) fn extend_history(&mut self, dataset_id: DatasetId, history: &WriteHistory) {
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
        self.update_histories(dataset_id, |history| history.remove_range(range, type_names));
    }

    /// Calls `update` with the history of a dataset, and with the [`Replacement::later_writes`] of its uncommitted loads.
    pub(super) fn update_histories(&mut self, dataset_id: DatasetId, update: impl Fn(&mut WriteHistory)) {
        if let Some(DatasetRecords { writes, .. }) = self.dataset_records.get_mut(&dataset_id) {
            update(Arc::make_mut(&mut writes.history));
        }
        self.update_open_replacements(dataset_id, update);
    }

    /// Counts all rows that were written before a dataset had its key as rows with a key, as release 0.5.0 did.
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

/// Returns the refusal of a file whose earlier events lie in `range`. `change` says what the earlier settings did, and
/// `may_overwrite` is whether those events cannot be kept.
fn create_reread_error(dataset: &str, change: &str, range: &Range<Timestamp>, may_overwrite: bool) -> Error {
    let alternative = match may_overwrite {
        true => {
            "load only the rows that the dataset lacks: rows without an event_id could overwrite the events of other rows".to_owned()
        }
        false => format!("keep them beside the new ones with {REREAD_OPTION}"),
    };
    let message = format!(
        "a file of this load was loaded before with other settings, which {change}. Its earlier events lie {}. Replace \
         them with `userseq load {dataset} FILE --replace-from TIME --replace-to TIME`, or {alternative}",
        describe_range(range)
    );
    Error::new(ErrorCode::AmbiguousIdentity, message)
}

/// Describes rows that have [float ids](userseq_model::EventBatch::has_float_ids) and lie before [`WriteHistory::respelled_until`].
pub(super) fn describe_respelling(end: Timestamp) -> String {
    format!(
        "these rows may duplicate stored events: they have ids such as 101.0 and times before {}, and an earlier release may \
         have stored those ids in another spelling",
        format_timestamp(end)
    )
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
