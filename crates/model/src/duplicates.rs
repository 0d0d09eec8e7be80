//! Counts the rows of one write that repeat the identity of an earlier row.
//!
//! Such a row is a *duplicate* if it has the values of the first row, and a *conflict* otherwise. Neither is stored.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::fmt;
use std::hash::BuildHasher;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    DeclaredKey, Error, ErrorCode, Event, EventBatch, IdKind, OwnedId, Result, TABLE_ROW_TIMESTAMP, TABLE_ROW_TYPE,
    Timestamp, Value, format_timestamp,
};

/// A load is refused if more than this percentage of an event type's rows conflict. Its event ids then most likely
/// identify something larger than an event, such as an order of several items.
const MAX_CONFLICT_PERCENT: u64 = 1;

/// What a bulk load does if many of its rows conflict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ConflictPolicy {
    /// It commits nothing.
    #[default]
    Fail,
    /// It keeps the first row of each identity.
    #[serde(alias = "keep_first")]
    KeepFirst,
}

impl FromStr for ConflictPolicy {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(text))
    }
}

/// The rows of one event type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TypeCounts {
    /// All rows, duplicates and conflicts included.
    pub row_count: u64,
    /// The duplicates.
    pub duplicate_count: u64,
    /// The conflicts.
    pub conflict_count: u64,
    /// The result of [`describe_conflict`] for one conflict.
    pub conflict: Option<String>,
}

/// The rows of a load, by event type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DuplicateCounts {
    /// The hash of each type's name and its row count, sorted. A restore may have a type for each row.
    row_counts: Vec<(u64, u64)>,
    duplicate_count: u64,
    /// The types that have conflicts, with their number and the description of one.
    conflicts: BTreeMap<String, (u64, Option<String>)>,
}

impl Extend<(String, TypeCounts)> for DuplicateCounts {
    /// Each call takes time in proportion to all types so far.
    fn extend<I: IntoIterator<Item = (String, TypeCounts)>>(&mut self, types: I) {
        for (event_type, TypeCounts { row_count, duplicate_count, conflict_count, conflict }) in types {
            self.row_counts.push((xxh3_64(event_type.as_bytes()), row_count));
            self.duplicate_count += duplicate_count;
            if conflict_count > 0 {
                self.add_conflicts(event_type, (conflict_count, conflict));
            }
        }
        self.merge_row_counts();
    }
}

impl DuplicateCounts {
    /// Adds the counts of other rows, none of which has the identity of one of these.
    pub fn add(&mut self, other: Self) {
        self.row_counts.extend(other.row_counts);
        self.merge_row_counts();
        self.duplicate_count += other.duplicate_count;
        other.conflicts.into_iter().for_each(|(event_type, conflicts)| self.add_conflicts(event_type, conflicts));
    }

    fn add_conflicts(&mut self, event_type: String, (conflict_count, conflict): (u64, Option<String>)) {
        let (total_count, first_conflict) = self.conflicts.entry(event_type).or_default();
        *total_count += conflict_count;
        *first_conflict = first_conflict.take().or(conflict);
    }

    fn merge_row_counts(&mut self) {
        self.row_counts.sort_by_key(|(hash, _)| *hash);
        self.row_counts.dedup_by(|(hash, row_count), (kept_hash, kept_count)| {
            *kept_count += if hash == kept_hash { *row_count } else { 0 };
            hash == kept_hash
        });
    }

    /// Returns the sums over all event types, with a conflict of the type that has the largest share of them.
    pub fn sum_types(&self) -> TypeCounts {
        TypeCounts {
            row_count: self.row_counts.iter().map(|(_, row_count)| row_count).sum(),
            duplicate_count: self.duplicate_count,
            conflict_count: self.conflicts.values().map(|(conflict_count, _)| conflict_count).sum(),
            conflict: self.find_worst_type().and_then(|(_, counts)| counts.conflict),
        }
    }

    /// Fails with `conflict` if `policy` refuses a load of these rows.
    pub fn check_policy(&self, policy: ConflictPolicy) -> Result<()> {
        match self.find_worst_type() {
            Some((event_type, TypeCounts { row_count, conflict_count, conflict, .. }))
                if policy == ConflictPolicy::Fail && 100 * conflict_count > MAX_CONFLICT_PERCENT * row_count =>
            {
                let message = format!(
                    "{conflict_count} of {row_count} rows of event type {event_type:?} would be dropped, because an \
                     earlier row has the same user_id, timestamp and event_id or key but other values; for example, \
                     {}. Give each row an id of its own or none, or accept the loss with --on-conflict keep-first \
                     (on_conflict in HTTP and Python)",
                    conflict.as_deref().unwrap_or_default()
                );
                Err(Error::new(ErrorCode::Conflict, message))
            }
            _ => Ok(()),
        }
    }

    /// Returns the type with the largest share of conflicts, if any has one. Its counts omit the duplicates.
    fn find_worst_type(&self) -> Option<(&String, TypeCounts)> {
        let types = self.conflicts.iter().map(|(event_type, (conflict_count, conflict))| {
            let index = self.row_counts.binary_search_by_key(&xxh3_64(event_type.as_bytes()), |(hash, _)| *hash);
            let (row_count, conflict) = (index.map_or(0, |index| self.row_counts[index].1), conflict.clone());
            (event_type, TypeCounts { row_count, duplicate_count: 0, conflict_count: *conflict_count, conflict })
        });
        let get_share = |counts: &TypeCounts| counts.conflict_count as f64 / counts.row_count.max(1) as f64;
        types.max_by(|left, right| get_share(&left.1).total_cmp(&get_share(&right.1)))
    }
}

/// The user, the timestamp and the type of an event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventPosition {
    /// The user.
    pub user_id: OwnedId,
    /// The timestamp.
    pub timestamp: Timestamp,
    /// The type.
    pub event_type: String,
}

impl fmt::Display for EventPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (user_id, timestamp) = (self.user_id.as_id().to_string(), format_timestamp(self.timestamp));
        write!(formatter, "the {:?} of user {user_id:?} at {timestamp}", self.event_type)
    }
}

/// The rows of a load that may repeat a stored event without replacing it.
///
/// Such a row replaces nothing, and has the user, timestamp and type of a stored event that the load neither replaces nor
/// deletes. It does not count if both have a declared key, or both have an `event_id`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overlaps {
    /// Their number.
    pub row_count: u64,
    /// One of them.
    pub example: Option<EventPosition>,
    /// A row that does not count because it and such a stored event have an `event_id`, although only one of the two has the key.
    pub other_event_id_example: Option<EventPosition>,
    /// A row that has the file of such a stored event, or its generated id while only one of the two has the key.
    pub own_source_example: Option<EventPosition>,
    /// A row that has the `event_id` of such a stored event or of another row, while only one of the two has the key.
    pub partial_key_example: Option<EventPosition>,
}

impl Overlaps {
    /// Adds the overlaps of other rows.
    pub fn add(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.example = self.example.take().or(other.example);
        self.other_event_id_example = self.other_event_id_example.take().or(other.other_event_id_example);
        self.own_source_example = self.own_source_example.take().or(other.own_source_example);
        self.partial_key_example = self.partial_key_example.take().or(other.partial_key_example);
    }
}

/// What became of the rows of a committed bulk load. The four counts add up to its rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The events that the dataset did not have.
    pub inserted_count: u64,
    /// The events that replaced one of the same identity in the dataset.
    pub replaced_count: u64,
    /// The duplicates.
    pub duplicate_count: u64,
    /// The conflicts.
    pub conflict_count: u64,
    /// Names two rows that conflict.
    pub conflict: Option<String>,
}

impl LoadReport {
    /// Summarizes a load of `counts`, of whose distinct events the dataset had `replaced_count`.
    pub fn new(counts: &DuplicateCounts, replaced_count: u64) -> Self {
        let TypeCounts { row_count, duplicate_count, conflict_count, conflict } = counts.sum_types();
        let inserted_count = row_count.saturating_sub(duplicate_count + conflict_count + replaced_count);
        Self { inserted_count, replaced_count, duplicate_count, conflict_count, conflict }
    }
}

/// Names `first` and `later`, which have one identity, by that and by the properties in which they differ.
pub fn describe_conflict(first: &Event, later: &Event) -> String {
    /// Keeps the message short, whatever the rows.
    const MAX_PROPERTY_COUNT: usize = 3;
    let names =
        first.properties.keys().chain(later.properties.keys().filter(|name| !first.properties.contains_key(*name)));
    let names = Vec::from_iter(names.filter(|name| !has_same_value(first, later, name)).take(MAX_PROPERTY_COUNT));
    let list_values = |event: &Event| {
        let format_value = |name: &&String| match event.properties.get(*name).unwrap_or(&Value::Null) {
            Value::String(text) => format!("{name} = {:?}", format!("{text:.100}")),
            value => format!("{name} = {value}"),
        };
        Vec::from_iter(names.iter().map(format_value)).join(", ")
    };
    let (event_type, user_id) = (&first.event_type, first.user_id.as_id().to_string());
    let subject = if (event_type.as_str(), first.timestamp) == (TABLE_ROW_TYPE, TABLE_ROW_TIMESTAMP) {
        format!("key {user_id:?}")
    } else {
        let id_clause = match &first.event_id {
            OwnedId::Generated(_) => String::new(),
            event_id => format!(" with event_id {:?}", event_id.as_id().to_string()),
        };
        format!("the {event_type:?} of user {user_id:?} at {}{id_clause}", format_timestamp(first.timestamp))
    };
    format!("{subject} has {} in its first row and {} in a later one", list_values(first), list_values(later))
}

/// An integer equals the decimal that it would be widened to.
fn has_same_value(left: &Event, right: &Event, name: &str) -> bool {
    let values = [left, right].map(|event| event.properties.get(name));
    let amounts = values.map(|value| value.and_then(Value::to_amount));
    values[0] == values[1] || (amounts[0].is_some() && amounts[0] == amounts[1])
}

/// Returns the number of conflicts in the live batch that consists of `batches`.
pub fn count_conflicts(batches: &[EventBatch], key: &DeclaredKey) -> u64 {
    let mut first_rows = foldhash::HashMap::default();
    let mut conflict_count = 0;
    for batch in batches {
        first_rows.reserve(batch.len());
        let hash_identity = create_identity_hasher(batch, key);
        for row in 0..batch.len() {
            let Some(identity_hash) = hash_identity(row) else { continue };
            match first_rows.entry(identity_hash) {
                Entry::Vacant(entry) => _ = entry.insert((batch, row)),
                Entry::Occupied(entry) => {
                    let (first, later) = (entry.get().0.get_event(entry.get().1), batch.get_event(row));
                    let mut names = first.properties.keys().chain(later.properties.keys());
                    conflict_count += u64::from(names.any(|name| !has_same_value(&first, &later, name)));
                }
            }
        }
    }
    conflict_count
}

/// Returns a function that hashes the identity of a row of `batch`, unless the row has neither `key` nor an `event_id`.
pub fn create_identity_hasher<'a>(batch: &'a EventBatch, key: &'a DeclaredKey) -> impl Fn(usize) -> Option<u64> + 'a {
    let (get_kind, hasher) = (batch.classify_ids(key), foldhash::quality::FixedState::default());
    let key_columns = Vec::from_iter(key.get_names().iter().filter_map(|name| batch.find_property(name)));
    move |row| {
        // An integer equals the decimal that it would be widened to.
        let add_value = |hash: u64, value: Value| match value.to_amount() {
            Some(amount) => hasher.hash_one((hash, amount.0)),
            None => hasher.hash_one((hash, value)),
        };
        let get_position = || (batch.user_ids.get(row), batch.timestamps[row], batch.event_types.get(row));
        match get_kind(row) {
            IdKind::Generated | IdKind::Assumed => None,
            IdKind::EventId => Some(hasher.hash_one((get_position(), batch.event_ids.get(row)))),
            IdKind::Key | IdKind::KeyAndEventId => {
                Some(key_columns.iter().map(|column| column.get(row)).fold(hasher.hash_one(get_position()), add_value))
            }
        }
    }
}
