//! Maps and key-value lists in Parquet and Arrow, which must read like those of NDJSON.

use std::io::Cursor;
use std::sync::Arc;

use arrow_array::builder::{Int64Builder, MapBuilder, StringBuilder};
use arrow_array::*;
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_schema::Field;
use userseq_formats::{ReadOptions, Result, read_stream};
use userseq_model::{Event, PropertyType, Schema, Value};

use crate::arrow_types::encode_column;
use crate::support::*;

fn build_struct(members: Vec<(&str, ArrayRef)>) -> ArrayRef {
    Arc::new(StructArray::try_from(members).unwrap())
}

fn build_strings(values: &[Option<&str>]) -> ArrayRef {
    Arc::new(StringArray::from(values.to_vec()))
}

/// Returns lists of `lengths` entries each. A length of `None` is a null list.
fn build_lists(lengths: &[Option<usize>], keys: &[Option<&str>], values: ArrayRef) -> ListArray {
    let entries = build_struct(vec![("value", values), ("key", build_strings(keys))]);
    ListArray::new(
        Arc::new(Field::new_list_field(entries.data_type().clone(), true)),
        OffsetBuffer::from_lengths(lengths.iter().map(|length| length.unwrap_or(0))),
        entries,
        Some(NullBuffer::from_iter(lengths.iter().map(Option::is_some))),
    )
}

fn build_maps(rows: &[&[(&str, i64)]]) -> MapArray {
    let mut builder = MapBuilder::new(None, StringBuilder::new(), Int64Builder::new());
    for entries in rows {
        for (key, value) in *entries {
            builder.keys().append_value(key);
            builder.values().append_value(*value);
        }
        builder.append(true).unwrap();
    }
    builder.finish()
}

/// Loads the column `params` from Parquet and from Arrow, which must agree.
fn load_params(array: impl Array + 'static, options: &str) -> Result<(Schema, Vec<Event>)> {
    let [parquet, ipc] = encode_column("params", array).map(|bytes| load_with(bytes, &parse_options(options)));
    assert_eq!(format!("{parquet:?}"), format!("{ipc:?}"));
    parquet
}

fn load_json_params(rows: &[&str]) -> (Schema, Vec<Event>) {
    let format_row =
        |params| format!("{{\"user_id\":7,\"timestamp\":1800000000,\"event_type\":\"click\",\"params\":{params}}}\n");
    load(String::from_iter(rows.iter().map(format_row))).unwrap()
}

fn list_values(events: &[Event], name: &str) -> Vec<Value> {
    events.iter().map(|event| event.properties.get(name).cloned().unwrap_or(Value::Null)).collect()
}

#[test]
fn an_export_of_google_analytics_has_the_same_events_in_every_format() {
    let values = build_struct(vec![
        ("string_value", build_strings(&[Some("/a"), None, None, None, None, Some("1"), None, None])),
        ("int_value", Arc::new(Int64Array::from(vec![None, Some(3), Some(20), Some(0), None, None, None, Some(-4)]))),
        ("double_value", Arc::new(Float64Array::from(vec![None, None, None, None, Some(9.99), None, None, None]))),
        ("set_timestamp_micros", Arc::new(Int64Array::from(vec![5; 8]))),
    ]);
    let keys = ["page", "session", "value", "engaged", "value", "engaged", "empty", "late"].map(Some);
    let (schema, events) =
        load_params(build_lists(&[Some(4), None, Some(0), Some(3), Some(1)], &keys, values), "").unwrap();
    let expected_schema = Schema::with_properties([
        ("params.page", PropertyType::String),
        ("params.session", PropertyType::Integer),
        ("params.value", PropertyType::Decimal),
        ("params.engaged", PropertyType::String),
        ("params.late", PropertyType::Integer),
    ]);
    assert_eq!(schema, expected_schema.unwrap());
    let expect_values = |first, fourth| [first, Value::Null, Value::Null, fourth, Value::Null];
    let [twenty, price] = ["20", "9.99"].map(|text| Value::parse_decimal(text).unwrap());
    assert_eq!(list_values(&events, "params.value"), expect_values(twenty, price));
    assert_eq!(list_values(&events, "params.engaged"), expect_values("0".into(), "1".into()));
    assert_eq!(list_values(&events, "params.late")[4], Value::Integer(-4));
    // BigQuery writes integers as JSON strings.
    let json_rows = [
        r#"[{"key":"page","value":{"string_value":"/a"}},{"key":"session","value":{"int_value":"3"}},
            {"key":"value","value":{"int_value":"20"}},{"key":"engaged","value":{"int_value":"0"}}]"#,
        "null",
        "[]",
        r#"[{"key":"value","value":{"double_value":9.99}},{"key":"engaged","value":{"string_value":"1"}},
            {"key":"empty","value":{}}]"#,
        r#"[{"key":"late","value":{"int_value":"-4","set_timestamp_micros":"5"}}]"#,
    ];
    let json_rows = json_rows.map(|row| row.replace('\n', ""));
    assert_eq!(load_json_params(&json_rows.each_ref().map(String::as_str)), (schema, events));
}

#[test]
fn maps_and_nested_values_read_like_json_objects() {
    let maps = build_maps(&[&[("skipped", 0)], &[("a", 1), ("b", 2)], &[], &[("c", 3), ("a", 4)]]).slice(1, 3);
    let expected = load_json_params(&[r#"{"a":1,"b":2}"#, "{}", r#"{"c":3,"a":4}"#]);
    assert_eq!(list_values(&expected.1, "params.a"), [Value::Integer(1), Value::Null, Value::Integer(4)]);
    assert_eq!(load_params(maps, "").unwrap(), expected);

    let counts = Arc::new(build_maps(&[&[("a", 1)], &[("b", 2)]]));
    let values = build_struct(vec![("city", build_strings(&[Some("Lyon"), None])), ("counts", counts)]);
    let json = r#"{"from":{"city":"Lyon","counts":{"a":1}},"to":{"city":null,"counts":{"b":2}}}"#;
    let lists = build_lists(&[Some(2)], &[Some("from"), Some("to")], values);
    assert_eq!(load_params(lists.clone(), "").unwrap(), load_json_params(&[json]));
    assert_eq!(
        list_names(&load_params(lists, "rename:params.to=").unwrap().0),
        ["params.from.city", "params.from.counts.a"]
    );
}

#[test]
fn options_name_entries_and_whole_maps() {
    let maps = build_maps(&[&[("a", 1), ("id", 11)], &[("id", 12)], &[("id", 13), ("b", 2)]]);
    assert!(load_params(maps.clone(), "rename:params=").unwrap().0.properties.is_empty());
    let (schema, events) =
        load_params(maps.clone(), "rename:params= rename:params.b=b rename:params.id=event_id").unwrap();
    assert_eq!(list_names(&schema), ["b"]);
    assert_eq!(Vec::from_iter(events.iter().map(|event| event.event_id.as_id().to_string())), ["11", "12", "13"]);
    for bytes in encode_column("params", maps) {
        let names = ["params", "params.b", "params.c"].map(String::from).to_vec();
        assert_eq!(open_bytes(bytes, &ReadOptions::default()).find_absent_columns(names).unwrap(), ["params.c"]);
    }
}

/// A load keeps the stored values of the other properties.
#[test]
fn the_columns_of_a_file_are_the_keys_of_all_its_rows() {
    let schema = Schema::with_properties(["params.a", "params.b", "params.c"].map(|it| (it, PropertyType::Integer)));
    for bytes in encode_column("params", build_maps(&[&[("a", 1)], &[], &[], &[], &[("c", 2)]])) {
        let batches = read_inputs(&[open_bytes(bytes, &ReadOptions::default())], schema.as_ref().unwrap()).unwrap();
        assert_eq!(format_column(&batches, "params.c"), "||||2");
        for batch in batches {
            assert_eq!(Vec::from_iter(batch.file_columns.iter()), ["params.a", "params.c"]);
        }
    }
}

#[test]
fn a_stream_reads_entries_and_refuses_unknown_keys_and_columns() {
    let schema = Schema::with_properties([("params.a", PropertyType::Unknown)]).unwrap();
    let read = |columns| {
        let units =
            read_stream("events", Box::new(Cursor::new(encode_arrow(columns))), &ReadOptions::default(), &schema);
        collect_events(units?.into_batches())
    };
    let params = |rows| ("params", Arc::new(build_maps(rows)) as ArrayRef);
    let events = read(vec![params(&[&[], &[("a", 1)]])]).unwrap();
    assert_eq!(list_values(&events, "params.a"), [Value::Null, Value::Integer(1)]);
    assert_error(read(vec![params(&[&[], &[("b", 1)]])]), &["row 2", "\"params.b\"", "unknown column"]);
    assert_error(read(vec![params(&[&[]]), ("page", build_strings(&[None]))]), &["\"page\"", "unknown column"]);
}

#[test]
fn invalid_entries_name_their_row() {
    let repeated = build_maps(&[&[], &[("a", 1)], &[("a", 1), ("a", 2)]]);
    assert_error(load_params(repeated.clone(), ""), &["row 3", "\"params.a\"", "two values"]);
    assert_eq!(load_params(repeated, "skip").unwrap().1.len(), 2);
    let values = Arc::new(Int64Array::from(vec![1, 2]));
    let lists = build_lists(&[Some(1), Some(1)], &[Some("a"), None], values);
    assert_error(load_params(lists, ""), &["row 2", "\"params\"", "no key"]);
    let keys = Vec::from_iter((0..2_000).map(|index| format!("key{index}")));
    let entries = Vec::from_iter(keys.iter().map(|key| (key.as_str(), 1)));
    assert_error(load_params(build_maps(&[&entries]), ""), &["row 1", "\"params\"", "limit of 1024"]);
}

#[test]
fn many_rows_with_many_keys_keep_their_values() {
    let keys = Vec::from_iter((0..500).map(|index| format!("key{index}")));
    let rows = Vec::from_iter((0..20_000).map(|row| [(keys[row % keys.len()].as_str(), row as i64)]));
    let maps = build_maps(&Vec::from_iter(rows.iter().map(|row| &row[..])));
    let (schema, events) = load(encode_arrow(vec![("params", Arc::new(maps))])).unwrap();
    assert_eq!((schema.properties.len(), events.len()), (keys.len(), rows.len()));
    for (event, [(key, value)]) in events.iter().zip(rows) {
        assert_eq!(Vec::from_iter(event.properties.clone()), [(format!("params.{key}"), Value::Integer(value))]);
    }
}
