//! Replays commits: decides which copy of each event is in each snapshot.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use foldhash::HashMap;
use userseq_model::{
    DeletionFilter, Error, Event, EventBatch, Id, OwnedId, Query, QueryResult, Result, Schema, Timestamp,
};

use crate::Accumulator;
use crate::derived::{DerivedFields, TableContent};
use crate::event::EventRef;
use crate::matcher::is_match;

/// The snapshot that holds every commit.
pub const LATEST_SNAPSHOT: u64 = u64::MAX;

/// How a commit treats events that the dataset already holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommitKind {
    /// A live batch keeps the earlier copy.
    Live,
    /// A bulk load replaces the earlier copy.
    Bulk,
    /// An erasure or an expiry removes those that match. It has no rows.
    Deletion(DeletionFilter),
    /// A bulk load that also removes every identity that an earlier snapshot has in a time range.
    Replacement {
        /// The times of the removed events.
        range: Range<Timestamp>,
        /// The snapshot at which the load began.
        base_sequence: u64,
    },
    /// Creates or replaces a table. The commit has no events.
    Table(TableContent),
}

/// One atomic write.
#[derive(Clone, Debug)]
pub struct Commit {
    /// The position in commit order; distinct for each commit.
    pub sequence: u64,
    /// What it does to earlier events.
    pub kind: CommitKind,
    /// The rows in input order. Their occurrence numbers are ignored: identical rows are counted per commit.
    pub batches: Vec<EventBatch>,
}

/// A row of a commit.
#[derive(Clone, Copy)]
struct CommittedRow<'a> {
    event: EventRef<'a>,
    commit: &'a Commit,
}

/// A copy of an event and the snapshots that hold it.
struct Version<'a> {
    event: EventRef<'a>,
    /// The index among identical events without an id.
    occurrence: u32,
    committed_at: u64,
    /// The commit that replaced or deleted it.
    removed_at: Option<u64>,
}

impl Version<'_> {
    fn is_visible(&self, snapshot: u64) -> bool {
        self.committed_at <= snapshot && self.removed_at.is_none_or(|sequence| snapshot < sequence)
    }
}

/// Every snapshot of a list of commits.
pub struct Dataset<'a> {
    /// For each user, the versions of its events in event order.
    users: Vec<Vec<Version<'a>>>,
    /// In the order of their sequences.
    commits: Vec<&'a Commit>,
}

impl<'a> Dataset<'a> {
    /// Replays `commits` in the order of their sequences.
    pub fn replay(schema: &Schema, commits: impl IntoIterator<Item = &'a Commit>) -> Self {
        let mut commits: Vec<&Commit> = commits.into_iter().collect();
        commits.sort_by_key(|commit| commit.sequence);
        let mut rows_by_user: HashMap<Id, Vec<CommittedRow>> = HashMap::default();
        let mut deletions = Vec::new();
        for &commit in &commits {
            if matches!(commit.kind, CommitKind::Deletion(_) | CommitKind::Replacement { .. }) {
                deletions.push(commit);
            }
            for batch in &commit.batches {
                for row in 0..batch.len() {
                    let rows = rows_by_user.entry(batch.user_ids.get(row)).or_default();
                    rows.push(CommittedRow { event: EventRef::new(batch, row), commit });
                }
            }
        }
        Self { users: rows_by_user.into_values().map(|rows| resolve_user(schema, rows, &deletions)).collect(), commits }
    }

    /// Answers `query` over the commits whose sequence is at most `snapshot`.
    pub fn run_query(&self, query: &Query, snapshot: u64, complete_until: Timestamp) -> Result<QueryResult> {
        if let Some(name) = self.find_missing_table(query, snapshot) {
            return Err(Error::invalid_request(format!("snapshot {snapshot} has no table {name:?}")));
        }
        let mut accumulator = Accumulator::new(query);
        accumulator.add_users(self, snapshot);
        accumulator.finish(complete_until)
    }

    /// Returns the name of a table that `query` reads and `snapshot` lacks.
    pub fn find_missing_table<'q>(&'q self, query: &'q Query, snapshot: u64) -> Option<&'q str> {
        self.derive_fields(query, snapshot).find_missing_table()
    }

    pub(crate) fn derive_fields<'q>(&'q self, query: &'q Query, snapshot: u64) -> DerivedFields<'q> {
        DerivedFields::new(query, &self.commits, snapshot)
    }

    /// Returns the number of events in `snapshot`.
    pub fn count_events(&self, snapshot: u64) -> u64 {
        self.iter_versions(snapshot).count() as u64
    }

    /// Returns, for each sequence, the number of events that its commit added, less those that it replaced or deleted.
    pub fn count_added_events(&self) -> BTreeMap<u64, i64> {
        let mut counts = BTreeMap::new();
        for version in self.users.iter().flatten() {
            *counts.entry(version.committed_at).or_default() += 1;
        }
        for sequence in self.users.iter().flatten().filter_map(|version| version.removed_at) {
            *counts.entry(sequence).or_default() -= 1;
        }
        counts
    }

    /// Returns the event types in `snapshot`.
    pub fn list_event_types(&self, snapshot: u64) -> HashSet<&'a str> {
        self.iter_versions(snapshot).map(|version| version.event.event_type()).collect()
    }

    /// Iterates over the events of `snapshot`, user by user. An event without an id has its occurrence number.
    pub fn iter_events(&self, snapshot: u64) -> impl Iterator<Item = Event> {
        self.iter_versions(snapshot).map(|version| {
            let event = version.event.to_event();
            match event.event_id {
                OwnedId::Generated(_) => Event {
                    event_id: OwnedId::Generated(userseq_model::GeneratedId::from_occurrence(version.occurrence)),
                    ..event
                },
                _ => event,
            }
        })
    }

    fn iter_versions(&self, snapshot: u64) -> impl Iterator<Item = &Version<'a>> {
        self.users.iter().flatten().filter(move |version| version.is_visible(snapshot))
    }

    /// Iterates over the ordered events of each user in `snapshot`.
    pub(crate) fn iter_users<'q>(
        &'q self,
        snapshot: u64,
        derived_fields: &'q DerivedFields<'q>,
    ) -> impl Iterator<Item = Vec<EventRef<'q>>> {
        self.users.iter().map(move |versions| {
            let versions = versions.iter().filter(|version| version.is_visible(snapshot));
            versions.map(|version| version.event.with_derived_fields(derived_fields)).collect()
        })
    }
}

/// Turns the rows of one user, given in commit and input order, into versions in event order.
fn resolve_user<'a>(schema: &Schema, mut rows: Vec<CommittedRow<'a>>, deletions: &[&Commit]) -> Vec<Version<'a>> {
    // The sort is stable, so the copies of an event stay in commit and input order.
    rows.sort_by(|left, right| left.event.compare(right.event, schema));
    let mut versions = Vec::with_capacity(rows.len());
    for copies in rows.chunk_by(|left, right| left.event.compare(right.event, schema).is_eq()) {
        // For each occurrence, its versions in commit order. An event that has an id occurs once.
        let mut occurrences: Vec<Vec<Version>> = Vec::new();
        for copies_in_commit in copies.chunk_by(|left, right| left.commit.sequence == right.commit.sequence) {
            let CommittedRow { event, commit } = copies_in_commit[0];
            let occurrence_count = if event.event_id().is_none() { copies_in_commit.len() } else { 1 };
            occurrences.resize_with(occurrences.len().max(occurrence_count), Vec::new);
            for ((row, earlier_versions), occurrence) in
                copies_in_commit[..occurrence_count].iter().zip(&mut occurrences).zip(0..)
            {
                match (earlier_versions.last_mut().filter(|version| version.is_visible(commit.sequence)), &commit.kind)
                {
                    (Some(earlier), CommitKind::Bulk | CommitKind::Replacement { .. }) => {
                        earlier.removed_at = Some(commit.sequence)
                    }
                    (Some(_), _) => continue,
                    (None, _) => {}
                }
                let mut later_deletions = deletions.iter().filter(|deletion| deletion.sequence > commit.sequence);
                let deletion = later_deletions.find(|deletion| is_removed_by(&deletion.kind, *row, earlier_versions));
                let removed_at = deletion.map(|deletion| deletion.sequence);
                earlier_versions.push(Version {
                    event: row.event,
                    occurrence,
                    committed_at: commit.sequence,
                    removed_at,
                });
            }
        }
        versions.extend(occurrences.into_iter().flatten());
    }
    versions
}

/// Returns whether a later commit of `kind` removes `row`, if it is still visible then.
fn is_removed_by(
    kind: &CommitKind,
    CommittedRow { event, commit }: CommittedRow,
    earlier_versions: &[Version],
) -> bool {
    match kind {
        CommitKind::Live | CommitKind::Bulk | CommitKind::Table(_) => false,
        CommitKind::Deletion(DeletionFilter::Users(user_ids)) => user_ids.contains(&event.user_id().to_string()),
        CommitKind::Deletion(DeletionFilter::Before(cutoff)) => event.timestamp < *cutoff,
        CommitKind::Deletion(DeletionFilter::Events(selection)) => {
            selection.range().contains(&event.timestamp) && is_match(selection.matcher(), event)
        }
        CommitKind::Replacement { range, base_sequence } => {
            let is_in_base = commit.sequence <= *base_sequence
                || earlier_versions.iter().any(|version| version.is_visible(*base_sequence));
            is_in_base && range.contains(&event.timestamp)
        }
    }
}
