//! The properties that are not stored: the columns of tables, and those that a query computes.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use userseq_model::query::{Derivation, Field, KeyReading};
use userseq_model::{DeletionFilter, PropertyType, Query, Table, Value};

use crate::event::EventRef;
use crate::{Commit, CommitKind};

/// A table and all its rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableContent {
    /// The name, the key and the columns.
    pub table: Arc<Table>,
    /// For each key, the values that are not null, by column.
    pub rows: BTreeMap<String, BTreeMap<String, Value>>,
}

/// The last content of a table in a snapshot, and the users who were erased from it since.
struct VisibleTable<'a> {
    content: &'a TableContent,
    erased_keys: HashSet<&'a str>,
}

/// Computes the derived fields of one query in one snapshot.
pub(crate) struct DerivedFields<'a> {
    query: &'a Query,
    tables: BTreeMap<&'a str, VisibleTable<'a>>,
    /// For each lookup table of the query, the least key that is read as each value.
    keys_by_value: BTreeMap<&'a str, BTreeMap<String, &'a str>>,
    /// For each lookup table of the query, the readings that it has recorded.
    recorded_readings: BTreeMap<&'a str, Vec<RecordedReading<'a>>>,
}

struct RecordedReading<'a> {
    reading: KeyReading,
    /// The rows whose keys are read as each value.
    rows_by_value: BTreeMap<String, Vec<&'a BTreeMap<String, Value>>>,
}

impl<'a> RecordedReading<'a> {
    fn new(reading: KeyReading, content: &'a TableContent) -> Self {
        let mut rows_by_value = BTreeMap::<_, Vec<_>>::new();
        for (key, row) in &content.rows {
            if let Some(value) = reading.format_key(key).filter(|_| reading.may_have_kept_text()) {
                rows_by_value.entry(value).or_default().push(row);
            }
        }
        Self { reading, rows_by_value }
    }
}

impl<'a> DerivedFields<'a> {
    /// `commits` must be in the order of their sequences, and include every table and erasure.
    pub fn new(query: &'a Query, commits: &[&'a Commit], snapshot: u64) -> Self {
        let mut tables = BTreeMap::new();
        for commit in commits.iter().take_while(|commit| commit.sequence <= snapshot) {
            match &commit.kind {
                CommitKind::Table(content) => {
                    tables.insert(content.table.name.as_str(), VisibleTable { content, erased_keys: HashSet::new() });
                }
                CommitKind::Deletion(DeletionFilter::Users(user_ids)) => {
                    for table in tables.values_mut().filter(|table| table.content.table.key == "user_id") {
                        table.erased_keys.extend(user_ids.iter().map(String::as_str));
                    }
                }
                _ => {}
            }
        }
        let (mut keys_by_value, mut recorded_readings) = (BTreeMap::new(), BTreeMap::new());
        for derived in &query.derived_fields {
            if let Derivation::Lookup { table, key, .. } = &derived.derivation
                && let Some(visible_table) = tables.get(table.name.as_str())
            {
                let keys = visible_table.content.rows.keys().rev();
                let reading = KeyReading::choose(key.property_type, keys.clone().map(String::as_str));
                let entries = keys.filter_map(|key| Some((reading.format_key(key)?, key.as_str())));
                let rows_by_value = RecordedReading::new(reading, visible_table.content).rows_by_value;
                let is_ambiguous = |value: &String| rows_by_value[value].windows(2).any(|pair| pair[0] != pair[1]);
                let entries =
                    entries.filter(|(value, _)| key.property_type != PropertyType::String || !is_ambiguous(value));
                keys_by_value.insert(table.name.as_str(), entries.collect());
                let readings = KeyReading::iter_recorded(&visible_table.content.table.columns);
                let readings = readings.map(|reading| RecordedReading::new(reading, visible_table.content));
                recorded_readings.insert(table.name.as_str(), readings.collect());
            }
        }
        Self { query, tables, keys_by_value, recorded_readings }
    }

    /// Returns the name of a table that the query reads and the snapshot lacks.
    pub fn find_missing_table(&self) -> Option<&'a str> {
        let tables = self.query.derived_fields.iter().filter_map(|derived| derived.derivation.find_table());
        tables.map(|table| table.name.as_str()).find(|name| !self.tables.contains_key(name))
    }

    /// Returns `None` unless `field` is derived.
    pub fn compute_value(&self, field: &Field, event: EventRef) -> Option<Value> {
        let derived = self.query.derived_fields.iter().find(|derived| derived.field.name == field.name)?;
        let value = match &derived.derivation {
            Derivation::Lookup { table, key, column_index } => match event.get_value(key) {
                Value::Null => None,
                value => {
                    let spelling = value.to_string();
                    let find_by_value =
                        || self.find_row(table, self.keys_by_value.get(table.name.as_str())?.get(&spelling)?);
                    self.find_row(table, &spelling)
                        .or_else(find_by_value)
                        .or_else(|| self.find_respelled_row(table, &spelling))
                        .and_then(|row| get_cell(table, row, *column_index))
                }
            },
            Derivation::UserAttribute { table, column_index } => {
                let row = self.find_row(table, &event.user_id().to_string());
                match column_index {
                    Some(column_index) => row.and_then(|row| get_cell(table, row, *column_index)),
                    None => Some(Value::Boolean(row.is_some())),
                }
            }
            Derivation::Extract { source, regex } => match event.get_value(source) {
                Value::String(text) => {
                    let group_index = usize::from(regex.captures_len() > 1);
                    regex.captures(&text).and_then(|groups| groups.get(group_index)).map(|part| part.as_str().into())
                }
                _ => None,
            },
            Derivation::Buckets { source, bounds } => event.get_value(source).to_amount().map(|amount| {
                Value::String(match bounds.iter().position(|bound| amount < *bound) {
                    Some(0) => format!("< {}", bounds[0]),
                    Some(index) => format!("[{}, {})", bounds[index - 1], bounds[index]),
                    None => format!(">= {}", bounds[bounds.len() - 1]),
                })
            }),
        };
        Some(value.unwrap_or(Value::Null))
    }

    fn find_respelled_row(&self, table: &Table, spelling: &str) -> Option<&'a BTreeMap<String, Value>> {
        self.recorded_readings.get(table.name.as_str())?.iter().find_map(|recorded| {
            let key = recorded.reading.format_key(spelling).filter(|_| recorded.reading.may_have_converted());
            let rows = recorded.rows_by_value.get(spelling).filter(|rows| rows.iter().all(|row| *row == rows[0]));
            key.and_then(|key| self.find_row(table, &key)).or(rows.map(|rows| rows[0]))
        })
    }

    fn find_row(&self, table: &Table, key: &str) -> Option<&'a BTreeMap<String, Value>> {
        let table = self.tables.get(table.name.as_str()).filter(|table| !table.erased_keys.contains(key))?;
        table.content.rows.get(key)
    }
}

fn get_cell(table: &Table, row: &BTreeMap<String, Value>, column_index: usize) -> Option<Value> {
    row.get(&table.columns[column_index].name).cloned()
}
