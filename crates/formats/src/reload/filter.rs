//! Selects the stored events that a reload check needs, where they are stored. One key can have millions of others.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashSet};

use serde::{Deserialize, Serialize};
use userseq_model::{DictionaryColumn, EventBatch, EventKey, HashRange, Id, IdentityPrecision, OldValue};
use userseq_model::{PropertyColumn, StoredDecimal, Value};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{IDENTITY_PLACE_COUNT, compute_hash, find_old_key, get_identity, get_key, is_multiline_value};
use crate::names::Reserved;
use crate::parse::format_instant_key;
use crate::splitting::{copy_values, get_text};

/// An encoded entry takes about 80 bytes.
const MAX_ENTRY_COUNT: usize = 1 << 18;

/// Matches every stored event that is a respelled row of some batches, in any of its readings, and few others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReloadFilter {
    /// The columns whose values another reading may change. No hash covers them.
    ignored_columns: BTreeSet<String>,
    /// The columns whose times are hashed by their instants.
    time_columns: BTreeSet<String>,
    /// Each key of each row, with the hash of the values that all its readings share. Sorted and distinct.
    entries: Vec<(EventKey, u64)>,
}

impl ReloadFilter {
    /// Creates the filter for the respelled rows of `batches`.
    pub fn new(batches: &[EventBatch]) -> Self {
        let mut filter = Self::default();
        for respelling in batches.iter().flat_map(|batch| &batch.respellings) {
            let columns = match &respelling.old_value {
                OldValue::SameInstant => &mut filter.time_columns,
                _ => &mut filter.ignored_columns,
            };
            if !columns.contains(&respelling.column) {
                columns.insert(respelling.column.clone());
            }
            if let OldValue::InProperty(other) = &respelling.old_value {
                columns.insert(other.clone());
            }
        }
        for batch in batches.iter().filter(|batch| batch.iter_respelled_rows().next().is_some()) {
            let hashes = filter.hash_rows(batch);
            for (row, respelling) in batch.iter_respelled_rows() {
                let keys = find_old_key(batch, row, respelling).into_iter().chain([get_key(batch, row)]);
                filter.entries.extend(keys.map(|key| (key, hashes[row])));
            }
        }
        filter.entries.sort_unstable();
        filter.entries.dedup();
        filter
    }

    /// Encodes the filter for a request.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a filter is valid JSON")
    }

    /// Reverses [`Self::encode`]. Returns `None` if `bytes` are no valid filter.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok().filter(|filter: &Self| filter.entries.is_sorted())
    }

    /// Returns the sorted, distinct keys of the events that can match.
    pub fn list_keys(&self) -> Vec<EventKey> {
        self.entries.chunk_by(|left, right| left.0 == right.0).map(|entries| entries[0].0).collect()
    }

    /// Returns the range of the user hashes of the keys, unless there is none.
    pub fn find_hash_range(&self) -> Option<HashRange> {
        Some(HashRange::new(self.entries.first()?.0.user_hash, self.entries.last()?.0.user_hash))
    }

    /// Keeps only the keys that satisfy `predicate`.
    pub fn retain_keys(&mut self, predicate: impl Fn(&EventKey) -> bool) {
        self.entries.retain(|(key, _)| predicate(key));
    }

    /// Splits the part of the filter for the users in `range` into filters of at most `max_key_count` keys, each of
    /// which fits a request. A key with many rows can be in several.
    pub fn split_range(&self, range: HashRange, max_key_count: usize) -> Vec<Self> {
        let entries = &self.entries[self.entries.partition_point(|(key, _)| key.user_hash < range.first)..];
        let entries = &entries[..entries.partition_point(|(key, _)| key.user_hash <= range.last)];
        let create_filter = |entries: &[_]| Self {
            ignored_columns: self.ignored_columns.clone(),
            time_columns: self.time_columns.clone(),
            entries: entries.to_vec(),
        };
        let groups = Vec::from_iter(entries.chunk_by(|left, right| left.0 == right.0));
        let split_groups = |groups: &[&[_]]| Vec::from_iter(groups.concat().chunks(MAX_ENTRY_COUNT).map(create_filter));
        groups.chunks(max_key_count).flat_map(split_groups).collect()
    }

    /// Returns the matching rows of `stored_batch`, if any. It omits most repeats of a row without an `event_id`.
    pub fn select_rows(&self, stored_batch: EventBatch) -> Option<EventBatch> {
        let (batch, mut seen_hashes) = (&stored_batch, HashSet::new());
        let (hashes, multiline_rows) = (self.hash_rows(batch), self.find_multiline_rows(batch));
        let rows = Vec::from_iter((0..batch.len()).filter(|&row| {
            let key = get_key(batch, row);
            let hash_identity = || compute_hash(get_identity(batch, row, IdentityPrecision::Exact));
            (self.entries.binary_search(&(key, hashes[row])).is_ok() || multiline_rows.contains(&row))
                && (seen_hashes.insert((key, hashes[row])) || seen_hashes.insert((key, hash_identity())))
        }));
        match rows.len() {
            0 => None,
            row_count if row_count == batch.len() => Some(stored_batch),
            _ => Some(copy_values(batch, rows.iter().copied())),
        }
    }

    /// Returns the rows in which a value of an ignored column may enclose the other values.
    fn find_multiline_rows(&self, batch: &EventBatch) -> BTreeSet<usize> {
        let mut rows = BTreeSet::new();
        if self.ignored_columns.contains(Reserved::EventType.name()) {
            rows.extend((0..batch.len()).filter(|&row| batch.event_types.get(row).is_some_and(is_multiline_value)));
        }
        for (_, column) in batch.properties.iter().filter(|(name, _)| self.ignored_columns.contains(name)) {
            rows.extend((0..batch.len()).filter(|&row| get_text(column, row).is_some_and(is_multiline_value)));
        }
        rows
    }

    /// Returns a hash for each row of `batch` that depends neither on its reading nor on the order of the columns.
    fn hash_rows(&self, batch: &EventBatch) -> Vec<u64> {
        let mut hashes = vec![0; batch.len()];
        // A reading with an `event_id` is compared without its properties.
        if !self.ignored_columns.contains(Reserved::EventId.name()) {
            for (name, column) in batch.properties.iter().filter(|(name, _)| !self.ignored_columns.contains(name)) {
                self.add_value_hashes(name, column, &mut hashes);
            }
            for (row, hash) in hashes.iter_mut().enumerate() {
                match batch.event_ids.get(row) {
                    Id::Generated(_) => {}
                    event_id => *hash = xxh3_64(event_id.to_string().as_bytes()),
                }
            }
        }
        if !self.ignored_columns.contains(Reserved::EventType.name()) {
            self.add_text_hashes(Reserved::EventType.name(), &batch.event_types, &mut hashes);
        }
        hashes
    }

    fn add_value_hashes(&self, name: &str, column: &PropertyColumn, hashes: &mut [u64]) {
        if let PropertyColumn::String(texts) = column {
            return self.add_text_hashes(name, texts, hashes);
        }
        let seed = xxh3_64(name.as_bytes());
        let hash_number = |number: i128| xxh3_64_with_seed(&number.to_le_bytes(), seed);
        for (row, hash) in hashes.iter_mut().enumerate() {
            // Numbers that are equal at either precision, and in either type, have equal millionths.
            *hash ^= match column.get(row) {
                Value::Null => 0,
                Value::String(text) => self.hash_text(name, &text),
                Value::Boolean(value) => hash_number(value.into()),
                Value::Integer(value) => hash_number(i128::from(value) * 10_i128.pow(IDENTITY_PLACE_COUNT)),
                Value::Decimal(amount) => {
                    StoredDecimal::from_amount(amount).map_or(0, |decimal| hash_number(decimal.to_millionths()))
                }
            };
        }
    }

    fn add_text_hashes(&self, name: &str, texts: &DictionaryColumn, hashes: &mut [u64]) {
        let mut hashes_by_code = vec![None; texts.dictionary.len() + 1];
        for (row, hash) in hashes.iter_mut().enumerate() {
            *hash ^= *hashes_by_code[texts.codes[row] as usize]
                .get_or_insert_with(|| texts.get(row).map_or(0, |text| self.hash_text(name, text)));
        }
    }

    fn hash_text(&self, name: &str, text: &str) -> u64 {
        let time_key = self.time_columns.contains(name).then(|| format_instant_key(text)).flatten();
        xxh3_64_with_seed(time_key.map_or(Cow::Borrowed(text), Cow::Owned).as_bytes(), xxh3_64(name.as_bytes()))
    }
}
