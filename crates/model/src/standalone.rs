//! Standalone tables, which belong to no property and which only SQL reads.
//!
//! Their key is the number of a row, so equal rows stay apart. A column of dates is stored as text, beside an empty marker
//! column. Exports and backups thus need nothing of their own.

use jiff::civil::Date;

use crate::query::KeyReading;
use crate::{EventBatch, IdColumn, Property, PropertyType, Result, Schema, Table, Value};

/// The key of a standalone table.
pub const ROW_KEY: &str = "_row_number";
const DATE_MARKER_PREFIX: &str = "_is_date:";

impl Table {
    /// Returns whether its key is [`ROW_KEY`].
    pub fn is_standalone(&self) -> bool {
        self.key == ROW_KEY
    }

    /// Returns whether the column `name` holds only dates.
    pub fn is_date_column(&self, name: &str) -> bool {
        let is_marker = |column: &Property| column.name.strip_prefix(DATE_MARKER_PREFIX) == Some(name);
        self.is_standalone() && self.columns.iter().any(is_marker)
    }

    /// Returns whether the column `name` describes the table, and has no values.
    pub fn is_marker_column(&self, name: &str) -> bool {
        (self.is_standalone() && name.starts_with(DATE_MARKER_PREFIX))
            || KeyReading::MARKER_COLUMNS.iter().any(|(_, marker)| *marker == name)
    }
}

/// Returns whether [`prepare_standalone_rows`] adds the column `name`, so that an export has it.
pub fn is_standalone_metadata(name: &str) -> bool {
    name == ROW_KEY || name.starts_with(DATE_MARKER_PREFIX)
}

/// Numbers `batches`, all the rows of a standalone table with the columns `schema`. Returns the columns to store.
pub fn prepare_standalone_rows(schema: &Schema, batches: &mut [EventBatch]) -> Result<Schema> {
    let mut row_numbers = 1u64..;
    for batch in &mut *batches {
        let mut keys = IdColumn::default();
        row_numbers.by_ref().take(batch.len()).for_each(|number| keys.push_integer(number));
        batch.user_ids = keys;
    }
    let mut stored = schema.clone();
    for column in schema.properties.iter().filter(|column| has_only_dates(batches, &column.name)) {
        stored.add_property(&format!("{DATE_MARKER_PREFIX}{}", column.name), PropertyType::Unknown)?;
    }
    Ok(stored)
}

/// Readers give every date the spelling of ISO 8601.
fn has_only_dates(batches: &[EventBatch], name: &str) -> bool {
    let columns = batches.iter().filter_map(|batch| Some((batch.len(), batch.find_property(name)?)));
    let values = columns.flat_map(|(row_count, column)| (0..row_count).map(|row| column.get(row)));
    let mut values = values.filter(|value| *value != Value::Null).peekable();
    let is_date = |text: &str| text.parse::<Date>().is_ok_and(|date| date.year() > 0 && date.to_string() == text);
    values.peek().is_some() && values.all(|value| matches!(value, Value::String(text) if is_date(&text)))
}
