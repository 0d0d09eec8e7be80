//! Standalone tables, which belong to no property and which only SQL reads.
//!
//! Their key is the number of a row, so equal rows stay apart. A column of dates is stored as text, beside an empty marker
//! column. Exports and backups thus need nothing of their own.

use std::collections::BTreeMap;

use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;

use crate::query::KeyReading;
use crate::{EventBatch, IdColumn, Property, PropertyColumn, PropertyType, Result, Schema, Table, Value};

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
/// `midnight_zones` has the columns in which a reader has spelled a timestamp as a date, each with the zone of that midnight.
pub fn prepare_standalone_rows(
    schema: &Schema,
    batches: &mut [EventBatch],
    midnight_zones: &BTreeMap<String, TimeZone>,
) -> Result<Schema> {
    let mut row_numbers = 1u64..;
    for batch in &mut *batches {
        let mut keys = IdColumn::default();
        row_numbers.by_ref().take(batch.len()).for_each(|number| keys.push_integer(number));
        batch.user_ids = keys;
    }
    let mut stored = schema.clone();
    for Property { name, .. } in &schema.properties {
        match classify_column(batches, name) {
            Some((true, false)) => {
                _ = stored.add_property(&format!("{DATE_MARKER_PREFIX}{name}"), PropertyType::Unknown)?
            }
            Some((true, true)) if let Some(zone) = midnight_zones.get(name) => restore_midnights(batches, name, zone),
            _ => {}
        }
    }
    Ok(stored)
}

/// Readers give every date the spelling of ISO 8601.
fn parse_date(text: &str) -> Option<Date> {
    text.parse::<Date>().ok().filter(|date| date.year() > 0 && date.to_string() == text)
}

/// Returns whether the column `name` has dates, and whether it has times in UTC. Returns `None` if it has other values.
fn classify_column(batches: &[EventBatch], name: &str) -> Option<(bool, bool)> {
    let columns = batches.iter().filter_map(|batch| Some((batch.len(), batch.find_property(name)?)));
    let mut values = columns.flat_map(|(row_count, column)| (0..row_count).map(|row| column.get(row)));
    values.try_fold((false, false), |(has_dates, has_times), value| match value {
        Value::Null => Some((has_dates, has_times)),
        Value::String(text) if parse_date(&text).is_some() => Some((true, has_times)),
        Value::String(text) if text.ends_with('Z') && text.parse::<Timestamp>().is_ok() => Some((has_dates, true)),
        _ => None,
    })
}

/// Readers spell a midnight without a zone as a date, which SQL would read in another zone than the other times of its column.
fn restore_midnights(batches: &mut [EventBatch], name: &str, time_zone: &TimeZone) {
    let convert_value = |value: Value| match &value {
        Value::String(text)
            if let Some(Ok(time)) = parse_date(text).map(|date| time_zone.to_timestamp(date.into())) =>
        {
            Value::String(time.to_string())
        }
        _ => value,
    };
    for batch in batches {
        let row_count = batch.len();
        for (_, column) in batch.properties.iter_mut().filter(|(column_name, _)| column_name == name) {
            let values = Vec::from_iter((0..row_count).map(|row| convert_value(column.get(row))));
            *column = PropertyColumn::from_values(PropertyType::String, values.iter()).expect("the values are text");
        }
    }
}
