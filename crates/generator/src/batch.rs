//! Collects generated events into an [`EventBatch`] whose dictionaries hold only the values in use.

use foldhash::HashMap;
use userseq_model::{DEFAULT_EVENT_ORDER, DictionaryColumn, EventBatch, IdColumn, PropertyColumn, Timestamp};

use crate::behavior::Action;
use crate::population::User;
use crate::properties::{Values, list_properties};
use crate::{Generator, IdStyle, KEY_PROPERTY};

/// An event as numbers.
#[derive(Clone, Copy)]
pub(crate) struct GeneratedEvent {
    pub user: User,
    /// Not yet rounded to the configured resolution.
    pub timestamp: Timestamp,
    pub event_number: u64,
    pub action: Action,
    pub device: u32,
}

impl Generator {
    pub(crate) fn build_batch(&self, events: &[GeneratedEvent]) -> EventBatch {
        let (mut user_ids, mut event_ids) = (IdColumn::default(), IdColumn::default());
        for event in events {
            self.ids.push_user_id(&mut user_ids, event.user);
            self.ids.push_event_id(&mut event_ids, event.event_number);
        }
        let (start, resolution) = (self.config.start, self.config.timestamp_resolution);
        let round_timestamp =
            |event: &GeneratedEvent| event.timestamp - (event.timestamp - start).rem_euclid(resolution);
        let key_column = self.config.has_key.then(|| (KEY_PROPERTY.to_owned(), self.move_ids_to_key(&mut event_ids)));
        let properties = list_properties(self.config.shape);
        EventBatch {
            user_ids,
            timestamps: events.iter().map(round_timestamp).collect(),
            event_types: build_dictionary(events.iter().map(|event| Some(get_type_rank(event.action))), format_type),
            event_ids,
            source_position: None,
            row_number_checksum: None,
            rounded_value_count: 0,
            file_columns: Default::default(),
            parse_settings: Default::default(),
            properties: properties
                .map(|(name, values)| (name.to_string(), self.build_column(values, events)))
                .chain(key_column)
                .collect(),
        }
    }

    /// Returns `event_ids` as a property, and leaves them missing.
    fn move_ids_to_key(&self, event_ids: &mut IdColumn) -> PropertyColumn {
        let missing_ids = IdColumn { words: vec![IdColumn::GENERATED_TAG; event_ids.len()], ..IdColumn::default() };
        let IdColumn { words, texts, .. } = std::mem::replace(event_ids, missing_ids);
        match self.config.id_style {
            IdStyle::Integer => PropertyColumn::Integer(words.iter().map(|word| Some(word.cast_signed())).collect()),
            IdStyle::Text | IdStyle::Uuid => PropertyColumn::String(texts.iter().map(Some).collect()),
        }
    }

    fn build_column(&self, values: &Values, events: &[GeneratedEvent]) -> PropertyColumn {
        match *values {
            Values::Text(get_key, format_key) => {
                PropertyColumn::String(build_dictionary(events.iter().map(|event| get_key(self, event)), format_key))
            }
            Values::Integer(get_value) => PropertyColumn::Integer(events.iter().map(get_value).collect()),
            Values::Decimal(get_value) => PropertyColumn::Decimal(events.iter().map(get_value).collect()),
            Values::Boolean(get_value) => PropertyColumn::Boolean(events.iter().map(get_value).collect()),
        }
    }
}

/// The first four types are numbered as in the default event order.
fn get_type_rank(action: Action) -> u64 {
    match action {
        Action::Impression { .. } => 0,
        Action::Click { .. } => 1,
        Action::PageView { .. } => 2,
        Action::Purchase { .. } => 3,
        Action::Custom { type_index, .. } => 4 + u64::from(type_index),
    }
}

fn format_type(rank: u64) -> String {
    DEFAULT_EVENT_ORDER.get(rank as usize).map_or_else(|| format!("action_{}", rank - 3), |&name| name.to_owned())
}

fn build_dictionary(keys: impl Iterator<Item = Option<u64>>, format_key: fn(u64) -> String) -> DictionaryColumn {
    let (mut column, mut assigned_codes) = (DictionaryColumn::default(), HashMap::default());
    let mut assign_code = |key| {
        *assigned_codes.entry(key).or_insert_with(|| {
            column.dictionary.push(&format_key(key));
            column.dictionary.len() as u32
        })
    };
    let codes = keys.map(|key| key.map_or(0, &mut assign_code)).collect();
    DictionaryColumn { codes, ..column }
}
