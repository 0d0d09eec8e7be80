//! The hours in which some rows lie, by event type and by whether the rows have an id.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::intervals::TimeIntervals;
use crate::{DeclaredKey, EventBatch, MICROS_PER_SECOND, Timestamp, describe_range};

/// Times are rounded outwards to this, so a feed changes its dataset's coverage about once an hour.
const RESOLUTION: i64 = 3_600 * MICROS_PER_SECOND;
/// Further event types share the entry [`ANY_TYPE`].
const MAX_TYPE_COUNT: usize = 1_024;
const ANY_TYPE: u64 = 0;

/// Returns the hash by which the catalog identifies the event type `name`, so that no purge has to remove a name.
pub fn hash_event_type(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

/// A superset of the times of some rows, by the hash of their event type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage(BTreeMap<u64, TypeCoverage>);

/// What identifies a row besides its user, timestamp and type. The order of the variants is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdKind {
    /// Only a generated id.
    Generated,
    /// Only an `event_id`.
    EventId,
    /// Only the declared key. Release 0.5.0 also gave this kind to the rows of [`Self::KeyAndEventId`].
    Key,
    /// The row was written before the key was declared, and has both that and an `event_id`. Release 0.5.0 assumed that of all.
    Assumed,
    /// The declared key and an `event_id`.
    KeyAndEventId,
}

impl IdKind {
    const ALL: [Self; 5] = [Self::Generated, Self::EventId, Self::Key, Self::Assumed, Self::KeyAndEventId];

    /// Returns whether rows of the two kinds are recognised as one event if they come from different sources.
    fn is_comparable_to(self, other: Self) -> bool {
        use IdKind::*;
        !matches!((self, other), (Generated, _) | (_, Generated) | (EventId, Key) | (Key, EventId))
    }

    /// Returns whether the identities of rows of the two kinds are formed from the same id.
    fn has_identity_of(self, other: Self) -> bool {
        use IdKind::*;
        matches!((self, other), (EventId, EventId) | (Key | KeyAndEventId, Key | KeyAndEventId))
    }
}

/// The times of the rows of each [`IdKind`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<TimeIntervals>", into = "Vec<TimeIntervals>")]
struct TypeCoverage([TimeIntervals; IdKind::ALL.len()]);

/// Release 0.5.0 stored four kinds.
impl From<Vec<TimeIntervals>> for TypeCoverage {
    fn from(times: Vec<TimeIntervals>) -> Self {
        let mut times = times.into_iter();
        Self(std::array::from_fn(|_| times.next().unwrap_or_default()))
    }
}

impl From<TypeCoverage> for Vec<TimeIntervals> {
    fn from(entry: TypeCoverage) -> Self {
        entry.0.into()
    }
}

impl TypeCoverage {
    fn is_empty(&self) -> bool {
        self.0.iter().all(TimeIntervals::is_empty)
    }

    #[inline]
    fn insert(&mut self, kind: IdKind, time: Timestamp) {
        let intervals = &mut self.0[kind as usize];
        if !intervals.contains(&(time..time + 1)) {
            let start = time - time.rem_euclid(RESOLUTION);
            intervals.insert(start..start + RESOLUTION);
        }
    }

    /// Returns times less than `distance` from a row of `other`, unless the kinds of the two are `is_comparable`.
    fn find_ambiguous_interval(
        &self,
        other: &Self,
        distance: i64,
        is_comparable: fn(IdKind, IdKind) -> bool,
    ) -> Option<Range<Timestamp>> {
        let pairs = IdKind::ALL.into_iter().flat_map(|kind| IdKind::ALL.map(|other_kind| (kind, other_kind)));
        pairs.filter(|(kind, other_kind)| !is_comparable(*kind, *other_kind)).find_map(|(kind, other_kind)| {
            self.0[kind as usize].find_nearby_interval(&other.0[other_kind as usize], distance)
        })
    }
}

/// Rows of one [`Coverage`] that may be the same events as rows of another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AmbiguousRows {
    type_hash: u64,
    range: Range<Timestamp>,
}

impl AmbiguousRows {
    /// Describes the rows, with their event type if that is among `type_names`.
    pub fn describe<'a>(&self, type_names: impl IntoIterator<Item = &'a str>) -> String {
        let name = type_names.into_iter().find(|name| hash_event_type(name) == self.type_hash);
        format!("{}events {}", name.map_or(String::new(), |name| format!("{name:?} ")), describe_range(&self.range))
    }
}

impl Coverage {
    /// Returns the coverage of `batches` in a dataset that has `key`.
    pub fn from_batches(batches: &[EventBatch], key: &DeclaredKey) -> Self {
        let mut coverage = Self::default();
        for batch in batches {
            let get_kind = batch.classify_ids(key);
            let mut types = vec![TypeCoverage::default(); batch.event_types.dictionary.len()];
            for (row, (&time, &code)) in batch.timestamps.iter().zip(&batch.event_types.codes).enumerate() {
                types[code as usize - 1].insert(get_kind(row), time);
            }
            for (name, entry) in batch.event_types.dictionary.iter().zip(&types).filter(|(_, entry)| !entry.is_empty())
            {
                coverage.merge_type(hash_event_type(name), entry);
            }
        }
        coverage
    }

    /// Adds one row.
    pub fn insert_row(&mut self, type_hash: u64, kind: IdKind, time: Timestamp) {
        self.get_type_mut(type_hash).insert(kind, time);
    }

    /// Returns whether it covers no row.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether a row may have neither an `event_id` nor a key.
    pub fn has_generated_ids(&self) -> bool {
        self.has_kind(IdKind::Generated) || self.has_kind(IdKind::Assumed)
    }

    /// Returns whether every row has an `event_id`, or every row has the key. Replicas never compare two such rows by value.
    pub fn has_common_id(&self) -> bool {
        !(self.has_generated_ids() || (self.has_kind(IdKind::EventId) && self.has_kind(IdKind::Key)))
    }

    /// Returns whether a row may be of `kind`.
    pub fn has_kind(&self, kind: IdKind) -> bool {
        self.0.values().any(|entry| !entry.0[kind as usize].is_empty())
    }

    /// Returns the rows that have neither an `event_id` nor a key.
    pub fn select_unidentified_rows(&self) -> Self {
        let mut coverage = self.clone();
        for TypeCoverage([_generated, other_kinds @ ..]) in coverage.0.values_mut() {
            other_kinds.fill_with(TimeIntervals::default);
        }
        coverage
    }

    /// Adds the rows of `other`.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(type_hash, entry)| self.merge_type(*type_hash, entry));
    }

    fn get_type_mut(&mut self, type_hash: u64) -> &mut TypeCoverage {
        let has_entry = self.0.len() < MAX_TYPE_COUNT || self.0.contains_key(&type_hash);
        self.0.entry(if has_entry { type_hash } else { ANY_TYPE }).or_default()
    }

    fn merge_type(&mut self, type_hash: u64, other: &TypeCoverage) {
        let entry = self.get_type_mut(type_hash);
        entry.0.iter_mut().zip(&other.0).for_each(|(times, other_times)| times.merge(other_times));
    }

    /// Returns pieces of at most `max_type_count` event types, whose merge is `self`.
    pub(super) fn split(self, max_type_count: usize) -> impl Iterator<Item = Self> {
        crate::split_map(self.0, max_type_count).map(Self)
    }

    /// Returns whether it has all rows of `other`.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|(type_hash, other)| {
            let entry = self.0.get(type_hash).or_else(|| self.0.get(&ANY_TYPE));
            entry.is_some_and(|it| it.0.iter().zip(&other.0).all(|(times, other_times)| times.covers(other_times)))
        })
    }

    /// Returns the end of the hours that `other` has and it lacks, whatever the ids of their rows are.
    pub(super) fn find_uncovered_end(&self, other: &Self) -> Option<Timestamp> {
        let find_end = |(&type_hash, other): (&u64, &TypeCoverage)| {
            let mut uncovered_times = other.0.clone();
            for times in self.iter_entries_of(type_hash).flat_map(|entry| &entry.0) {
                // A deletion may have left a part of an hour.
                let hours = times.round_outwards(RESOLUTION);
                uncovered_times.iter_mut().for_each(|uncovered| *uncovered = uncovered.extract_difference(&hours));
            }
            uncovered_times.iter().filter_map(TimeIntervals::get_end).max()
        };
        other.0.iter().filter_map(find_end).max()
    }

    /// Returns whether a row may lie in `range`.
    pub fn overlaps_range(&self, range: &Range<Timestamp>) -> bool {
        let other = TimeIntervals::from(vec![(range.start, range.end)]);
        self.iter_times().any(|times| times.find_nearby_interval(&other, 0).is_some())
    }

    /// Returns rows that are less than `distance` from a row of `other` of their type, and whose ids cannot be compared.
    pub fn find_ambiguous_rows(&self, other: &Self, distance: i64) -> Option<AmbiguousRows> {
        self.find_nearby_rows(other, distance, IdKind::is_comparable_to)
    }

    /// Returns whether it shares an hour of a type with `other` in which two rows may share no kind of id.
    /// Unlike [`Self::find_ambiguous_rows`], it does not trust [`IdKind::Assumed`].
    pub fn may_lack_common_id(&self, other: &Self) -> bool {
        let has_common_id =
            |kind: IdKind, other| kind.is_comparable_to(other) && ![kind, other].contains(&IdKind::Assumed);
        self.find_nearby_rows(other, 0, has_common_id).is_some()
    }

    /// Returns whether a row without an id or key shares an hour and a type with a row of `other` that has the key.
    pub fn may_lack_key_of(&self, other: &Self) -> bool {
        use IdKind::*;
        let is_unrelated = |kind, other| !matches!((kind, other), (Generated, Key | Assumed | KeyAndEventId));
        self.find_nearby_rows(other, 0, is_unrelated).is_some()
    }

    /// Returns whether a row with only an `event_id` shares an hour and a type with a row of `other` that also has the key.
    pub fn may_have_other_event_id(&self, other: &Self) -> bool {
        self.find_nearby_rows(other, 0, |kind, other| (kind, other) != (IdKind::EventId, IdKind::KeyAndEventId))
            .is_some()
    }

    /// Returns the earlier of the ends of the two, if they share an hour of a type in which one may lack the other's id.
    pub fn find_overlap_end(&self, other: &Self) -> Option<Timestamp> {
        other.find_nearby_rows(self, 0, IdKind::has_identity_of).and_then(|_| self.get_end().min(other.get_end()))
    }

    /// Returns the times of each type and kind.
    pub(crate) fn iter_times(&self) -> impl Iterator<Item = &TimeIntervals> {
        self.0.values().flat_map(|entry| &entry.0)
    }

    /// Returns a time after all rows.
    pub fn get_end(&self) -> Option<Timestamp> {
        self.iter_times().filter_map(TimeIntervals::get_end).max()
    }

    fn find_nearby_rows(
        &self,
        other: &Self,
        distance: i64,
        is_comparable: fn(IdKind, IdKind) -> bool,
    ) -> Option<AmbiguousRows> {
        self.0.iter().find_map(|(&type_hash, entry)| {
            let mut others = other.iter_entries_of(type_hash);
            let range = others.find_map(|other| entry.find_ambiguous_interval(other, distance, is_comparable))?;
            Some(AmbiguousRows { type_hash, range })
        })
    }

    /// Removes the rows in `range` that have one of `type_names`, or else any type.
    pub fn remove_range(&mut self, range: &Range<Timestamp>, type_names: Option<&[String]>) {
        self.0.retain(|type_hash, entry| {
            if type_names.is_none_or(|names| names.iter().any(|name| hash_event_type(name) == *type_hash)) {
                entry.0.iter_mut().for_each(|times| times.remove(range));
            }
            !entry.is_empty()
        });
    }

    /// Reclassifies the rows that were written before a key was declared. `keyless_rows` has those whose key is null.
    pub(super) fn apply_key(&mut self, keyless_rows: &Self) {
        for (&type_hash, entry) in &mut self.0 {
            let mut keyless = TypeCoverage::default();
            for other in keyless_rows.iter_entries_of(type_hash) {
                keyless.0.iter_mut().zip(&other.0).for_each(|(times, other_times)| times.merge(other_times));
            }
            for (kind, keyed_kind) in [(IdKind::Generated, IdKind::Key), (IdKind::EventId, IdKind::Assumed)] {
                let keyed_times = entry.0[kind as usize].extract_difference(&keyless.0[kind as usize]);
                entry.0[keyed_kind as usize].merge(&keyed_times);
            }
        }
    }

    /// Returns the entries that may have rows of the entry `type_hash` of another coverage.
    fn iter_entries_of(&self, type_hash: u64) -> impl Iterator<Item = &TypeCoverage> {
        let type_hashes = type_hash..=if type_hash == ANY_TYPE { u64::MAX } else { type_hash };
        self.0.range(type_hashes).map(|(_, entry)| entry).chain(self.0.get(&ANY_TYPE))
    }

    /// Counts every row as one with an id.
    pub(super) fn assume_ids(&mut self) {
        for TypeCoverage([other_kinds @ .., assumed, _key_and_event_id]) in self.0.values_mut() {
            other_kinds.iter_mut().for_each(|times| assumed.merge(&std::mem::take(times)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Event, Id, PropertyType, Schema, Value};

    /// Each row has a type, an hour and an optional value of the key.
    fn create_coverage(rows: &[(&str, i64, Option<i64>)]) -> Coverage {
        let schema = Schema::with_properties([("auction_id", PropertyType::Integer)]).unwrap();
        let create_event = |&(event_type, hour, key): &(&str, i64, Option<i64>)| Event {
            user_id: Id::Integer(1).into(),
            timestamp: hour * RESOLUTION + 5,
            event_type: event_type.into(),
            event_id: Id::MISSING.into(),
            properties: key.map(|key| ("auction_id".into(), Value::Integer(key))).into_iter().collect(),
        };
        let batch = EventBatch::from_events(&schema, &Vec::from_iter(rows.iter().map(create_event)));
        Coverage::from_batches(&[batch], &DeclaredKey::new(["auction_id"]))
    }

    #[test]
    fn rows_are_ambiguous_only_with_one_type_nearby_times_and_a_missing_id() {
        let stored = create_coverage(&[("click", -1, Some(1)), ("view", 10, None)]);
        for (row, expected) in [
            (("click", -1, None), true),
            (("click", -1, Some(2)), false),
            (("click", 10, None), false),
            (("view", 11, Some(1)), true),
            (("view", 12, None), false),
        ] {
            assert_eq!(stored.find_ambiguous_rows(&create_coverage(&[row]), RESOLUTION).is_some(), expected, "{row:?}");
        }
    }

    #[test]
    fn a_key_applies_only_to_the_hours_in_which_no_row_lacks_it() {
        let mut stored = create_coverage(&[("click", 0, None), ("click", 1, None), ("view", 1, None)]);
        stored.apply_key(&create_coverage(&[("click", 0, None), ("view", 0, None)]));
        assert_eq!(stored, create_coverage(&[("click", 0, None), ("click", 1, Some(1)), ("view", 1, Some(1))]));
    }

    #[test]
    fn a_row_with_both_ids_is_comparable_to_one_with_either() {
        let create_row = |kind| {
            let mut coverage = Coverage::default();
            coverage.insert_row(1, kind, 0);
            coverage
        };
        let is_ambiguous = |kind, other| create_row(kind).find_ambiguous_rows(&create_row(other), 0).is_some();
        let outcomes = IdKind::ALL.map(|kind| is_ambiguous(IdKind::KeyAndEventId, kind));
        assert_eq!(outcomes, [true, false, false, false, false]);
        assert!(is_ambiguous(IdKind::Key, IdKind::EventId));
    }

    #[test]
    fn types_beyond_the_limit_stay_ambiguous() {
        let names = Vec::from_iter((0..2 * MAX_TYPE_COUNT).map(|index| format!("type_{index}")));
        let stored = create_coverage(&Vec::from_iter(names.iter().map(|name| (name.as_str(), 0, None))));
        let last = create_coverage(&[(names.last().unwrap(), 0, None)]);
        assert_eq!(stored.0.len(), MAX_TYPE_COUNT + 1);
        assert!(stored.covers(&last));
        assert!(stored.find_ambiguous_rows(&last, 0).is_some() && last.find_ambiguous_rows(&stored, 0).is_some());
    }
}
