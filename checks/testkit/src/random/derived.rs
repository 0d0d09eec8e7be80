//! Random contents of tables, and the derived properties that a random query can use.

use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value as Json, json};
use userseq_model::{PropertyType, Table, Value};
use userseq_reference::TableContent;

use super::{Domain, Random, TEXTS, pick};
use crate::tables::{TABLES, has_table_key};

/// Among them an empty match, a group that need not take part, and a second group.
const PATTERNS: [&str; 6] = ["[a-z]", "^(.)", "b*", "(x)?[0-9a]", "/p/([0-9])([0-9]*)", "(?i)(b|c).*$"];
/// Each list of bounds with some of its labels.
const BUCKETS: [(&[f64], [&str; 2]); 3] = [
    (&[1.0], ["< 1", ">= 1"]),
    (&[0.0, 0.5, 2.0], ["[0, 0.5)", "[0.5, 2)"]),
    (&[-2.5, 0.000001, 19.99], ["< -2.5", ">= 19.99"]),
];

/// A property, and values that it is likely to have.
#[derive(Clone, Debug)]
pub(super) struct DerivedProperty {
    pub name: String,
    pub property_type: PropertyType,
    pub values: Vec<Value>,
}

fn list_column_values(property_type: PropertyType) -> Vec<Value> {
    match property_type {
        PropertyType::Integer => [0, 1, 2, -1, 1 << 40].map(Value::Integer).into(),
        PropertyType::Decimal => {
            ["0.5", "2", "-2.5", "0.0000014"].map(|text| Value::parse_decimal(text).expect("it is a decimal")).into()
        }
        PropertyType::Boolean => [false, true].map(Value::Boolean).into(),
        _ => TEXTS[..7].iter().map(|text| Value::from(*text)).collect(),
    }
}

impl Domain {
    /// Draws one of [`TABLES`], and rows for some of the keys that occur and for a few that do not.
    pub fn generate_table(&self, random: &mut Random) -> TableContent {
        let is_user_table = random.random_bool(0.4);
        let tables = TABLES.iter().filter(|table| table.is_user_table() == is_user_table);
        let table = pick(random, &Vec::from_iter(tables.filter(|table| has_table_key(&self.schema, table)))).clone();
        let mut keys: Vec<String> = match self.schema.find_property(&table.key) {
            Some((index, _)) => self.property_values[index].iter().map(Value::to_string).collect(),
            None if is_user_table => self.user_ids.iter().map(|user_id| user_id.as_id().to_string()).collect(),
            None => self.event_types.clone(),
        };
        keys.extend(["01", "7", "absent", "null"].map(str::to_owned));
        let (key_share, null_share) = (pick(random, &[0.0, 0.1, 0.5, 0.5, 1.0]), pick(random, &[0.0, 0.3, 0.3, 1.0]));
        keys.retain(|key| !key.is_empty() && random.random_bool(key_share));
        let rows = keys.into_iter().map(|key| {
            let values = table.columns.iter().filter_map(|column| {
                let value = pick(random, &list_column_values(column.property_type));
                (!random.random_bool(null_share)).then(|| (column.name.clone(), value))
            });
            (key, values.collect())
        });
        TableContent { rows: rows.collect(), table }
    }

    /// Returns the domain with a few columns of `tables` and a few computed properties, and the field `computed`.
    pub(super) fn add_derived_properties(&self, random: &mut Random, tables: &[Arc<Table>]) -> (Self, Json) {
        let (mut domain, mut computed) = (self.clone(), Vec::new());
        for table in tables.choose_multiple(random, 2) {
            let columns = table.columns.choose_multiple(random, 2).map(|column| (&*column.name, column.property_type));
            for (column, property_type) in
                columns.chain(table.is_user_table().then_some(("is_member", PropertyType::Boolean)))
            {
                let (name, values) = (format!("{}.{column}", table.name), list_column_values(property_type));
                domain.derived_properties.push(DerivedProperty { name, property_type, values });
            }
        }
        for index in 0..pick(random, &[0, 1, 3]) {
            let (name, (source, source_type, _)) = (format!("computed_{index}"), domain.pick_field(random));
            let (definition, values) = match source_type {
                PropertyType::String => {
                    let values = ["a", "b", "1", ""].map(Value::from).into();
                    (json!({"name": name, "property": source, "extract": pick(random, &PATTERNS)}), values)
                }
                PropertyType::Integer | PropertyType::Decimal => {
                    let (bounds, labels) = pick(random, &BUCKETS);
                    (json!({"name": name, "property": source, "buckets": bounds}), labels.map(Value::from).into())
                }
                _ => continue,
            };
            computed.push(definition);
            domain.derived_properties.push(DerivedProperty { name, property_type: PropertyType::String, values });
        }
        (domain, if computed.is_empty() { Json::Null } else { computed.into() })
    }
}
