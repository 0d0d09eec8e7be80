//! Carries the respellings of a bulk load to its replicas, as a column of its slices.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::{DictionaryBuilder, DictionaryColumn, EventBatch, Id, OldValue, Property, PropertyColumn, PropertyType};
use crate::{RESERVED_COLUMNS, Respelling, Result, Schema, Value};

/// The name of that column among the properties of a slice, where it is the last. No dataset can have such a property.
/// A value is a JSON list of the hash of a column's name and an [`OldValue`].
pub const RESPELLING_COLUMN: &str = "event_id";

/// A decoded respelling takes about 150 bytes.
const CHUNK_RESPELLING_COUNT: usize = 128 << 10;

/// A name can be far longer than the values of its column.
fn hash_name(name: &str) -> u32 {
    xxh3_64(name.as_bytes()) as u32
}

impl EventBatch {
    /// Iterates over the respelled values that are part of an identity, each with its row.
    pub fn iter_respelled_rows(&self) -> impl Iterator<Item = (usize, &Respelling)> {
        self.respellings.iter().flat_map(move |respelling| {
            let is_reserved = RESERVED_COLUMNS.contains(&respelling.column.as_str());
            let needs_event_id = matches!(respelling.old_value, OldValue::ShiftedTimestamp(_));
            let is_in_identity = move |&row: &usize| {
                if let Id::Generated(_) = self.event_ids.get(row) { !needs_event_id } else { is_reserved }
            };
            respelling.rows.clone().filter(is_in_identity).map(move |row| (row, respelling))
        })
    }

    /// Moves the respellings into a [`RESPELLING_COLUMN`], if any is part of an identity. Those of `user_id` are dropped: a
    /// replica has only its own users.
    pub fn encode_respellings(&mut self) {
        let mut entries = Vec::from_iter(self.iter_respelled_rows().filter(|(_, entry)| entry.column != "user_id"));
        if entries.is_empty() {
            return;
        }
        entries.sort_by_key(|(row, _)| *row);
        let (mut builder, mut codes) = (DictionaryBuilder::default(), vec![0; self.len()]);
        for group in entries.chunk_by(|left, right| left.0 == right.0) {
            let values = Vec::from_iter(group.iter().map(|(_, entry)| (hash_name(&entry.column), &entry.old_value)));
            codes[group[0].0] = builder.intern(&serde_json::to_string(&values).expect("old values are valid JSON"));
        }
        let column = DictionaryColumn { codes, dictionary: builder.into_entries() };
        self.properties.push((RESPELLING_COLUMN.to_owned(), PropertyColumn::String(column)));
        self.respellings = Vec::new();
    }

    /// Removes the [`RESPELLING_COLUMN`] from rows of `schema`, and decodes it in chunks of whole rows. A client may have
    /// written the column, so invalid values are ignored.
    pub fn decode_respellings<'a>(&mut self, schema: &'a Schema) -> impl Iterator<Item = Vec<Respelling>> + use<'a> {
        let column = self.properties.extract_if(.., |(name, _)| name == RESPELLING_COLUMN).next();
        let names = RESERVED_COLUMNS.into_iter().chain(schema.properties.iter().map(|property| property.name.as_str()));
        let (names, mut rows) = (BTreeMap::from_iter(names.map(|name| (hash_name(name), name))), 0..self.len());
        std::iter::from_fn(move || {
            let ((_, column), mut chunk) = (column.as_ref()?, Vec::new());
            while chunk.len() < CHUNK_RESPELLING_COUNT
                && let Some(row) = rows.next()
            {
                let Value::String(text) = column.get(row) else { continue };
                for (hash, old_value) in serde_json::from_str::<Vec<(u32, OldValue)>>(&text).unwrap_or_default() {
                    chunk.extend(names.get(&hash).map(|&name| Respelling {
                        rows: row..row + 1,
                        column: name.to_owned(),
                        old_value,
                    }));
                }
            }
            (!chunk.is_empty()).then_some(chunk)
        })
    }
}

impl Schema {
    /// Like [`Self::add_property`], for the properties of slices. A [`RESPELLING_COLUMN`] stays last, and counts towards no limit.
    pub fn add_slice_property(&mut self, name: &str, property_type: PropertyType) -> Result<()> {
        let mut last = self.properties.pop_if(|property| property.name == RESPELLING_COLUMN);
        if name == RESPELLING_COLUMN {
            last = Some(Property { name: name.to_owned(), property_type: PropertyType::String });
        } else {
            self.add_property(name, property_type)?;
        }
        self.properties.extend(last);
        Ok(())
    }

    /// Returns the schema of a dataset with a [`RESPELLING_COLUMN`].
    pub fn with_respelling_column(mut self) -> Self {
        self.properties.push(Property { name: RESPELLING_COLUMN.to_owned(), property_type: PropertyType::String });
        self
    }
}
