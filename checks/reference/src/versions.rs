//! Applies the commits to the events of one user, one group of ties at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use userseq_model::{DeletionFilter, EventBatch, Id, OwnedId, Schema, Value};

use crate::event::{EventRef, KeptFields, Row, widen_number};
use crate::matcher::is_match;
use crate::{Commit, CommitKind};

/// A row of a commit.
#[derive(Clone, Copy)]
pub struct CommittedRow<'a> {
    pub batch: &'a EventBatch,
    pub index: usize,
    pub commit: &'a Commit,
}

/// A copy of an event and the snapshots that hold it.
pub struct Version<'a> {
    row: Row<'a>,
    pub committed_at: u64,
    /// The commit that replaced or deleted it, which is later than `committed_at`.
    pub removed_at: Option<NonZeroU64>,
}

impl<'a> Version<'a> {
    pub fn get_event(&self) -> EventRef<'_> {
        self.row.get_event()
    }

    pub fn get_event_type(&self) -> &'a str {
        self.row.event_type()
    }

    pub fn is_visible(&self, snapshot: u64) -> bool {
        self.committed_at <= snapshot && self.removed_at.is_none_or(|sequence| snapshot < sequence.get())
    }
}

/// What applies to every user.
pub struct Rules<'a> {
    schema: &'a Schema,
    /// The commits that remove events, in order.
    deletions: Vec<&'a Commit>,
    /// The sequence of the declaration, and the properties.
    key: Option<(u64, &'a [String])>,
}

impl<'a> Rules<'a> {
    pub fn new(schema: &'a Schema, commits: &[&'a Commit]) -> Self {
        let mut rules = Self { schema, deletions: Vec::new(), key: None };
        for &commit in commits {
            match &commit.kind {
                CommitKind::Deletion(_) | CommitKind::Replacement { .. } => rules.deletions.push(commit),
                CommitKind::Key(key) => rules.key = Some((commit.sequence, key.get_names())),
                CommitKind::Live | CommitKind::Bulk | CommitKind::Table(_) => {}
            }
        }
        rules
    }

    fn get_key(&self, commit: &Commit) -> &'a [String] {
        self.key.filter(|(sequence, _)| *sequence < commit.sequence).map_or(&[], |(_, names)| names)
    }
}

/// What two ties share if they are one event.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Identity<'a> {
    Key(Vec<Value>),
    Id(Id<'a>),
}

/// Returns nothing for a version that is the copy of no other.
fn get_identity<'a>(version: &Version<'a>, key: &[String]) -> Option<Identity<'a>> {
    let values = Vec::from_iter(key.iter().map(|name| widen_number(version.get_event().get_property(name))));
    if !values.is_empty() && !values.contains(&Value::Null) {
        return Some(Identity::Key(values));
    }
    Some(version.row.get_id()).filter(|id| *id != Id::MISSING).map(Identity::Id)
}

/// Turns the rows of one user, given in commit and input order, into versions in event order.
pub fn resolve_user<'a>(rules: &Rules, mut rows: Vec<CommittedRow<'a>>) -> Vec<Version<'a>> {
    let compare = |left: &CommittedRow<'a>, right: &CommittedRow<'a>| {
        let [left, right] = [left, right].map(|row| Row::new(row.batch, row.index));
        left.get_event().compare_times_and_types(right.get_event(), rules.schema)
    };
    // The sort is stable, so ties stay in commit and input order.
    rows.sort_by(compare);
    let mut versions = Vec::with_capacity(rows.len());
    for rows in rows.chunk_by(|left, right| compare(left, right).is_eq()) {
        let (mut ties, mut deletions) = (Ties::default(), rules.deletions.iter().peekable());
        for rows in rows.chunk_by(|left, right| left.commit.sequence == right.commit.sequence) {
            // A replacement deletes before it adds its own rows.
            while let Some(deletion) = deletions.next_if(|deletion| deletion.sequence <= rows[0].commit.sequence) {
                ties.apply_deletion(deletion, rules.get_key(deletion));
            }
            ties.add_rows(rows, rules.get_key(rows[0].commit));
        }
        deletions.for_each(|deletion| ties.apply_deletion(deletion, rules.get_key(deletion)));
        ties.versions.sort_by_cached_key(|version| version.get_event().get_tie_key());
        versions.extend(ties.versions);
    }
    versions
}

/// The versions of one user, timestamp and type.
#[derive(Default)]
struct Ties<'a> {
    versions: Vec<Version<'a>>,
    /// The indexes of the versions of each identity.
    indexes: BTreeMap<Identity<'a>, Vec<usize>>,
    /// Whether those identities follow the declared key.
    has_key: bool,
}

impl<'a> Ties<'a> {
    /// Adds `rows`, which are all of one commit.
    fn add_rows(&mut self, rows: &[CommittedRow<'a>], key: &[String]) {
        if !key.is_empty() && !self.has_key {
            (self.indexes, self.has_key) = (BTreeMap::new(), true);
            (0..self.versions.len()).for_each(|index| self.index_version(index, key));
        }
        for &CommittedRow { batch, index, commit } in rows {
            let mut version = Version { row: Row::new(batch, index), committed_at: commit.sequence, removed_at: None };
            let copies =
                get_identity(&version, key).and_then(|identity| self.indexes.get(&identity)).into_iter().flatten();
            let copies = Vec::from_iter(copies.copied().filter(|&index| self.versions[index].removed_at.is_none()));
            let is_kept = |&index: &usize| {
                commit.kind == CommitKind::Live || self.versions[index].committed_at == commit.sequence
            };
            if copies.iter().any(is_kept) {
                continue;
            }
            for index in copies {
                self.versions[index].removed_at = NonZeroU64::new(commit.sequence);
                // Unlike `retain`, this allocates nothing for an empty map.
                let values = self.versions[index].get_event().to_event().properties.into_iter();
                let values =
                    values.filter(|(name, _)| !version.get_event().has_column(name) && !key.contains(name)).collect();
                let event_id = self.versions[index].get_event().event_id().map(OwnedId::from);
                version.row.kept = Some(Box::new(KeptFields { values, event_id }));
            }
            self.versions.push(version);
            self.index_version(self.versions.len() - 1, key);
        }
    }

    fn index_version(&mut self, index: usize, key: &[String]) {
        if let Some(identity) = get_identity(&self.versions[index], key) {
            self.indexes.entry(identity).or_default().push(index);
        }
    }

    fn apply_deletion(&mut self, commit: &Commit, key: &[String]) {
        let mut base_identities = BTreeSet::new();
        if let CommitKind::Replacement { base_sequence, .. } = commit.kind {
            let base = self.versions.iter().filter(|version| version.is_visible(base_sequence));
            base_identities.extend(base.filter_map(|version| get_identity(version, key)));
        }
        for version in self.versions.iter_mut().filter(|version| version.removed_at.is_none()) {
            let event = version.get_event();
            let is_removed = match &commit.kind {
                CommitKind::Live | CommitKind::Bulk | CommitKind::Table(_) | CommitKind::Key(_) => false,
                CommitKind::Deletion(DeletionFilter::Users(user_ids)) => {
                    user_ids.contains(&event.user_id().to_string())
                }
                CommitKind::Deletion(DeletionFilter::Before(cutoff)) => event.timestamp < *cutoff,
                CommitKind::Deletion(DeletionFilter::Events(selection)) => {
                    selection.range().contains(&event.timestamp) && is_match(selection.matcher(), event)
                }
                CommitKind::Replacement { range, base_sequence } => {
                    let is_in_base = version.is_visible(*base_sequence)
                        || get_identity(version, key).is_some_and(|identity| base_identities.contains(&identity));
                    is_in_base && range.contains(&event.timestamp)
                }
            };
            version.removed_at = NonZeroU64::new(commit.sequence).filter(|_| is_removed);
        }
    }
}
