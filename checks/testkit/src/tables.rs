//! The tables that tests can put. Their definitions are fixed, so that a query can be parsed without its snapshot.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use userseq_model::query::Scope;
use userseq_model::{
    Event, EventBatch, OwnedId, Property, PropertyType, Query, Result, Schema, TABLE_ROW_ID, TABLE_ROW_TIMESTAMP,
    TABLE_ROW_TYPE, Table, TableVersion, Value,
};
use userseq_reference::TableContent;

/// A lookup table `by_KEY` for a key of each type, the user table `crm` and the audience `members`.
pub static TABLES: LazyLock<Vec<Arc<Table>>> = LazyLock::new(|| {
    use PropertyType::{Boolean, Decimal, Integer, String};
    let columns = [("label", String), ("rank", Integer), ("weight", Decimal), ("flag", Boolean)];
    let columns = columns.map(|(name, property_type)| Property { name: name.to_owned(), property_type });
    let define_table = |name: &str, key: &str, columns: &[Property]| {
        let (name, key, columns) = (name.to_owned(), key.to_owned(), columns.to_vec());
        Arc::new(Table { name, key, columns, version: TableVersion::default(), is_shadowable: false })
    };
    let lookup_keys = ["campaign", "page", "quantity", "revenue", "is_mobile", "event_type"];
    let lookup_tables = lookup_keys.map(|key| define_table(&format!("by_{key}"), key, &columns));
    [&lookup_tables[..], &[define_table("crm", "user_id", &columns), define_table("members", "user_id", &[])]].concat()
});

/// Returns the one of [`TABLES`] that is called `name`.
pub fn get_table(name: &str) -> Arc<Table> {
    Table::find(&TABLES, name).expect("the table is defined").clone()
}

/// Parses a query that may use any of [`TABLES`].
pub fn parse_query(json: &str, schema: &Schema) -> Result<Query> {
    Query::parse_in_scope(json, Scope { schema, tables: &TABLES, now: None })
}

/// Returns whether a dataset with `schema` has the key of `table`.
pub fn has_table_key(schema: &Schema, table: &Table) -> bool {
    ["user_id", "event_type"].contains(&table.key.as_str()) || schema.find_property(&table.key).is_some()
}

/// Returns the rows as the events that store them, and the schema of those.
pub fn encode_stored_rows(content: &TableContent) -> (Schema, EventBatch) {
    let schema = Schema { properties: content.table.columns.clone(), ..Schema::default() };
    let events = content.rows.iter().map(|(key, values)| Event {
        user_id: OwnedId::parse(key),
        timestamp: TABLE_ROW_TIMESTAMP,
        event_type: TABLE_ROW_TYPE.to_owned(),
        event_id: OwnedId::Integer(TABLE_ROW_ID),
        properties: values.clone(),
    });
    let batch = EventBatch::from_events(&schema, &Vec::from_iter(events));
    (schema, batch)
}

/// Returns the rows as an NDJSON file.
pub fn format_rows(content: &TableContent) -> String {
    let format_row = |(key, values): (&String, &_)| {
        let mut values = BTreeMap::clone(values);
        values.insert(content.table.key.clone(), Value::from(key.as_str()));
        serde_json::to_string(&values).expect("values serialize") + "\n"
    };
    content.rows.iter().map(format_row).collect()
}
