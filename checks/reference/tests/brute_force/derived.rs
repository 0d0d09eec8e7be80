//! Stores the derived fields of a query in each event, as the documentation defines them.

use std::collections::BTreeMap;

use userseq_model::query::{Derivation, KeyReading};
use userseq_model::{Event, Query, Table, Value};
use userseq_reference::TableContent;

use crate::definitions::get_value;

/// The current tables by name.
pub type Tables = BTreeMap<String, TableContent>;

pub fn add_derived_values(query: &Query, tables: &Tables, event: &mut Event) {
    for derived in &query.derived_fields {
        let column = derived.field.name.split_once('.').map_or("", |(_, column)| column);
        let find_row = |table: &Table, key: String| tables[&table.name].rows.get(&key);
        let value = match &derived.derivation {
            Derivation::Lookup { table, key, .. } => {
                let rows = &tables[&table.name].rows;
                let reading = KeyReading::choose(key.property_type, rows.keys().map(String::as_str));
                let key = Some(get_value(event, key)).filter(|key| *key != Value::Null).map(|key| key.to_string());
                let find_by_reading =
                    || rows.iter().find(|(other, _)| reading.format_key(other) == key).map(|(_, row)| row);
                key.clone().and_then(|key| find_row(table, key).or_else(find_by_reading)?.get(column).cloned())
            }
            Derivation::UserAttribute { table, .. } => match find_row(table, event.user_id.as_id().to_string()) {
                row if column == "is_member" => Some(Value::Boolean(row.is_some())),
                row => row.and_then(|row| row.get(column).cloned()),
            },
            Derivation::Extract { source, regex } => {
                let text =
                    Some(get_value(event, source)).filter(|text| *text != Value::Null).map(|text| text.to_string());
                let groups = text.as_ref().and_then(|text| regex.captures(text));
                groups.and_then(|groups| Some(groups.iter().take(2).last()??.as_str().into()))
            }
            Derivation::Buckets { source, bounds } => get_value(event, source).to_amount().map(|amount| {
                let lower = bounds.iter().filter(|bound| **bound <= amount).max();
                Value::String(match (lower, bounds.iter().filter(|bound| **bound > amount).min()) {
                    (Some(lower), Some(upper)) => format!("[{lower}, {upper})"),
                    (Some(lower), None) => format!(">= {lower}"),
                    (None, upper) => format!("< {}", upper.expect("there is a bound")),
                })
            }),
        };
        event.properties.extend(value.map(|value| (derived.field.name.clone(), value)));
    }
}
