//! Replays commits: decides which copy of each event is in each snapshot.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use foldhash::HashMap;
use userseq_model::{
    DeclaredKey, DeletionFilter, Error, Event, EventBatch, Id, Query, QueryResult, Result, Schema, Timestamp,
};

use crate::Accumulator;
use crate::derived::{DerivedFields, TableContent};
use crate::event::EventRef;
use crate::versions::{CommittedRow, Rules, Version, resolve_user};

/// The snapshot that holds every commit.
pub const LATEST_SNAPSHOT: u64 = u64::MAX;

/// How a commit treats events that the dataset already holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommitKind {
    /// A live batch keeps the earlier copy.
    Live,
    /// A bulk load replaces the earlier copy, but keeps its values in the columns that the file lacks.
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
    /// Declares the key of the later commits. It has no rows.
    Key(DeclaredKey),
}

/// One atomic write.
#[derive(Clone, Debug)]
pub struct Commit {
    /// The position in commit order; distinct for each commit.
    pub sequence: u64,
    /// What it does to earlier events.
    pub kind: CommitKind,
    /// The rows in input order. Each row whose id is [`Id::MISSING`] and whose key is null is an event of its own.
    pub batches: Vec<EventBatch>,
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
        for &commit in &commits {
            for batch in &commit.batches {
                for index in 0..batch.len() {
                    let rows = rows_by_user.entry(batch.user_ids.get(index)).or_default();
                    rows.push(CommittedRow { batch, index, commit });
                }
            }
        }
        let rules = Rules::new(schema, &commits);
        Self { users: rows_by_user.into_values().map(|rows| resolve_user(&rules, rows)).collect(), commits }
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
            *counts.entry(sequence.get()).or_default() -= 1;
        }
        counts
    }

    /// Returns the event types in `snapshot`.
    pub fn list_event_types(&self, snapshot: u64) -> HashSet<&'a str> {
        self.iter_versions(snapshot).map(|version| version.get_event_type()).collect()
    }

    /// Iterates over the events of `snapshot`, user by user.
    pub fn iter_events(&self, snapshot: u64) -> impl Iterator<Item = Event> {
        self.iter_versions(snapshot).map(|version| version.get_event().to_event())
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
            let mut events = Vec::with_capacity(versions.len());
            let versions = versions.iter().filter(|version| version.is_visible(snapshot));
            events.extend(versions.map(|version| version.get_event().with_derived_fields(derived_fields)));
            events
        })
    }
}
