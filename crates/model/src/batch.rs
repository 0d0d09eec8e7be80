//! The columnar form in which events pass from readers to storage and back.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    DeclaredKey, DictionaryColumn, Event, IdColumn, IdKind, ParseSettings, Property, PropertyColumn, PropertyType,
    Schema, SourceId, Timestamp, Value,
};

/// Events in input order. Every column has one entry per event.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventBatch {
    /// User ids; never generated or empty.
    pub user_ids: IdColumn,
    /// Timestamps.
    pub timestamps: Vec<Timestamp>,
    /// Event types; never null.
    pub event_types: DictionaryColumn,
    /// Event ids; generated where the input has none.
    pub event_ids: IdColumn,
    /// Properties by name, in any order. A property of the schema that is absent here is null in every event.
    /// A column's type may be narrower than the schema's, or wider, which widens the dataset.
    pub properties: Vec<(String, PropertyColumn)>,
    /// Properties that the batch's file has, although `properties` may have no column for them.
    #[serde(skip)]
    pub file_columns: Arc<BTreeSet<String>>,
    /// The number of decimals that had more than 12 places in the input.
    pub rounded_value_count: u64,
    /// The file of a load that the rows were read from, and the position of the first one. See [`Self::assign_source`].
    #[serde(skip)]
    pub source_position: Option<(SourceId, u64)>,
    /// If invalid rows are rejected: the sum of a hash of the number that each row has in its file, which shows which were read.
    #[serde(skip)]
    pub row_number_checksum: Option<u64>,
    /// The settings and aliases on which the values depend. The commit stores them, or fails if the dataset has others.
    #[serde(skip)]
    pub parse_settings: ParseSettings,
}

impl EventBatch {
    /// Returns the [`Self::parse_settings`] of all `batches`, unless they contradict each other.
    pub fn join_parse_settings(batches: &[Self]) -> crate::Result<ParseSettings> {
        let mut settings = ParseSettings::default();
        batches.iter().try_for_each(|batch| settings.merge(&batch.parse_settings).map(drop))?;
        Ok(settings)
    }

    /// Builds a batch with every property of `schema`, which the events must follow.
    pub fn from_events(schema: &Schema, events: &[Event]) -> Self {
        let mut batch = Self {
            timestamps: events.iter().map(|event| event.timestamp).collect(),
            event_types: events.iter().map(|event| Some(event.event_type.as_str())).collect(),
            ..Self::default()
        };
        for event in events {
            batch.user_ids.push(event.user_id.as_id());
            batch.event_ids.push(event.event_id.as_id());
        }
        for property in &schema.properties {
            let values = events.iter().map(|event| event.properties.get(&property.name).unwrap_or(&Value::Null));
            let column = PropertyColumn::from_values(property.property_type, values);
            batch.properties.extend(column.map(|column| (property.name.clone(), column)));
        }
        batch
    }

    /// Converts the columns to the types of `schema`, which the events followed before their dataset was widened.
    /// Returns `None` if a decimal is not the integer that `schema` requires.
    pub fn narrow_to_schema(mut self, schema: &Schema) -> Option<Self> {
        for (name, column) in std::mem::take(&mut self.properties) {
            match schema.find_property(&name) {
                None | Some((_, PropertyType::Unknown)) => {}
                Some((_, property_type)) => self.properties.push((name, column.narrow(property_type)?)),
            }
        }
        Some(self)
    }

    /// Generates the missing ids of rows that a load has read from `source` at `position`, which it advances.
    pub fn assign_source(&mut self, source: SourceId, position: &mut u64) {
        self.event_ids.take_occurrences();
        self.event_ids.assign_positions(source, *position);
        self.source_position = Some((source, *position));
        *position += self.len() as u64;
    }

    /// Returns a function that tells what identifies a row in a dataset that has `key`.
    pub fn classify_ids(&self, key: &DeclaredKey) -> impl Fn(usize) -> IdKind {
        let columns: Option<Vec<_>> = key.get_names().iter().map(|name| self.find_property(name)).collect();
        let columns = columns.unwrap_or_default();
        move |row| {
            let has_key = !columns.is_empty() && columns.iter().all(|column| column.has_value(row));
            match (has_key, self.event_ids.words[row] < IdColumn::GENERATED_TAG) {
                (true, true) => IdKind::KeyAndEventId,
                (true, false) => IdKind::Key,
                (false, true) => IdKind::EventId,
                (false, false) => IdKind::Generated,
            }
        }
    }

    /// Returns whether a user id, an event id or an event type was spelled like a float, such as `101.0`.
    pub fn has_float_ids(&self) -> bool {
        self.parse_settings.float_labels.keys().any(|column| crate::RESERVED_COLUMNS.contains(&column.as_str()))
    }

    /// Returns the number of events.
    pub fn len(&self) -> usize {
        self.timestamps.len()
    }

    /// Returns whether there are no events.
    pub fn is_empty(&self) -> bool {
        self.timestamps.is_empty()
    }

    /// Returns the greatest timestamp in `batches` that is at most `bound`.
    pub fn find_latest_timestamp<'a>(
        batches: impl IntoIterator<Item = &'a Self>,
        bound: Timestamp,
    ) -> Option<Timestamp> {
        batches.into_iter().flat_map(|batch| &batch.timestamps).copied().filter(|timestamp| *timestamp <= bound).max()
    }

    /// Returns the number of decimals that were rounded in `batches`.
    pub fn count_rounded_values(batches: &[Self]) -> u64 {
        batches.iter().map(|batch| batch.rounded_value_count).sum()
    }

    /// Iterates over the names and types of the property columns.
    pub fn iter_properties(&self) -> impl Iterator<Item = Property> {
        self.properties
            .iter()
            .map(|(name, column)| Property { name: name.clone(), property_type: column.property_type() })
    }

    /// Returns the properties that the batch's file has. A load keeps the stored values of all others.
    pub fn list_file_columns(&self) -> BTreeSet<&str> {
        self.properties.iter().map(|(name, _)| name).chain(&*self.file_columns).map(String::as_str).collect()
    }

    /// Returns whether a file has given a row its generated id. Positions must not have been ranked yet.
    pub fn has_exported_ids(&self) -> bool {
        self.event_ids.generated_ids.iter().any(|id| !id.is_position())
    }

    /// Returns the column of the property `name`.
    pub fn find_property(&self, name: &str) -> Option<&PropertyColumn> {
        self.properties.iter().find(|(column_name, _)| column_name == name).map(|(_, column)| column)
    }

    /// Returns the event at `row`.
    pub fn get_event(&self, row: usize) -> Event {
        let values = self.properties.iter().map(|(name, column)| (name, column.get(row)));
        Event {
            user_id: self.user_ids.get(row).into(),
            timestamp: self.timestamps[row],
            event_type: self.event_types.get(row).expect("event_type is never null").to_owned(),
            event_id: self.event_ids.get(row).into(),
            properties: values
                .filter(|(_, value)| *value != Value::Null)
                .map(|(name, value)| (name.clone(), value))
                .collect(),
        }
    }

    /// Iterates over the events in row form.
    pub fn iter_events(&self) -> impl ExactSizeIterator<Item = Event> {
        (0..self.len()).map(|row| self.get_event(row))
    }
}
