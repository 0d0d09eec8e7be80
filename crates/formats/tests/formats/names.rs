//! The property or reserved column that a column's name maps to in an existing dataset.

use std::sync::Arc;

use arrow_array::StringArray;
use userseq_formats::{
    Format, Input, ReadOptions, add_new_properties, check_reload, infer_schema_with_notes, list_restyled_rows,
    name_header_properties, read_body,
};
use userseq_model::{EventBatch, Id, IdentityPrecision, PropertyType, Schema, Value};

use crate::readings::encode_arrow;
use crate::support::*;

fn create_string_schema(names: &[&str]) -> Schema {
    Schema::with_properties(names.iter().map(|name| (*name, PropertyType::String))).unwrap()
}

/// Returns one row with `text` in the column `eventId`, in each format.
fn encode_event_id_rows(text: &str) -> [(Vec<u8>, Format); 3] {
    let json = format!(r#"{{"user_id":"u","timestamp":1800000000,"event_type":"click","eventId":"{text}"}}"#);
    [
        (format!("user_id,timestamp,event_type,eventId\nu,1800000000,click,{text}\n").into_bytes(), Format::Csv),
        (json.into_bytes(), Format::Ndjson),
        (encode_arrow(vec![("eventId", Arc::new(StringArray::from(vec![text])))]), Format::Arrow),
    ]
}

fn read_body_batches(bytes: &[u8], format: Format, schema: &Schema) -> Vec<EventBatch> {
    read_body(bytes.to_vec().into(), format, schema).unwrap().batches
}

#[test]
fn a_declared_property_is_not_the_event_id() {
    for property in ["eventId", "Event ID"] {
        for (bytes, format) in encode_event_id_rows("concert") {
            let batches = read_body_batches(&bytes, format, &create_string_schema(&[property]));
            let event = batches[0].iter_events().next().unwrap();
            assert_eq!((event.event_id.as_id(), &event.properties[property]), (Id::MISSING, &"concert".into()));
        }
    }
}

#[test]
fn a_row_that_is_stored_with_its_property_as_the_id_is_not_loaded_again() {
    let schema = create_string_schema(&["eventId"]);
    for text in ["concert", "7", "007", "101.0", "undefined"] {
        for (bytes, format) in encode_event_id_rows(text) {
            let batches = read_body_batches(&bytes, format, &schema);
            let old_body = read_body(bytes.into(), format, &Schema::default()).unwrap();
            assert!(old_body.has_provisional_column);
            let error = check_reload(&batches, &old_body.batches, IdentityPrecision::Rounded).unwrap_err();
            assert!(error.message.contains("duplicate"), "{error}");
            check_reload(&batches, &batches, IdentityPrecision::Rounded).unwrap();
            let other_batches = read_body_batches(&encode_event_id_rows("opera")[0].0, Format::Csv, &Schema::default());
            check_reload(&batches, &other_batches, IdentityPrecision::Rounded).unwrap();
        }
    }
}

#[test]
fn each_json_row_is_restyled_by_its_own_keys() {
    let rows =
        [r#"{"userId":1}"#, r#"{"user_id":1,"adGroup":1}"#, r#"{"user_id":1,"userId":1}"#, "[", r#"{"userId":2}"#];
    let is_restyled =
        list_restyled_rows(rows.iter().map(|row| row.as_bytes()), &ReadOptions::default(), &Schema::default());
    assert_eq!(is_restyled, [true, false, false, false, true]);
}

#[test]
fn an_untyped_event_id_property_gets_the_type_of_all_its_values() {
    let schema = Schema::with_properties([("eventId", PropertyType::Unknown)]).unwrap();
    let content = build_value_csv(',', &["3", "03"]).replace("value", "eventId");
    let input = open_bytes(content, &ReadOptions::default().adapt_to_schema(&schema));
    let events = collect_events(input.read_batches(&schema).unwrap()).unwrap();
    let values = Vec::from_iter(events.iter().map(|event| event.properties["eventId"].clone()));
    assert_eq!(values, [Value::from("3"), Value::from("03")]);
}

/// Returns the properties of a dataset with `properties` after a load with `--add-columns` of `files`, each given by its
/// path and its columns beside `User ID`. Every property of a new dataset must get a value.
fn load_new_columns(properties: &[&str], files: &[(&str, &str)]) -> Vec<String> {
    let open_file = |(path, columns): &(&str, &str)| {
        let values = Vec::from_iter(columns.split(',').map(|_| "x")).join(",");
        let content = format!("User ID,timestamp,event_type,{columns}\nu,1800000000,click,{values}\n");
        Input::from_named_bytes(path, content.into(), &ReadOptions::default()).unwrap()
    };
    let (inputs, mut schema) = (Vec::from_iter(files.iter().map(open_file)), create_string_schema(properties));
    let inferred = infer_schema_with_notes(&inputs, &schema).unwrap().0;
    add_new_properties(&mut schema, &inferred.properties).unwrap();
    let events =
        Vec::from_iter(inputs.iter().flat_map(|input| collect_events(input.read_batches(&schema).unwrap()).unwrap()));
    for property in &schema.properties[properties.len()..] {
        assert!(events.iter().any(|event| event.properties.contains_key(&property.name)), "{property:?} is empty");
    }
    schema.properties.into_iter().map(|property| property.name).collect()
}

#[test]
fn a_column_that_fills_a_property_adds_none() {
    for property in ["cost", "Cost ($)", "cost ($)"] {
        assert_eq!(load_new_columns(&[property], &[("0", "Cost ($),Ad Group")]), [property, "ad_group"]);
    }
}

#[test]
fn a_new_column_keeps_the_punctuation_that_distinguishes_it() {
    assert_eq!(load_new_columns(&[], &[("0", "Cost ($)"), ("1", "cost($)")]), ["cost"]);
    assert_eq!(load_new_columns(&[], &[("0", "Cost ($)"), ("1", "Cost (€)")]), ["Cost ($)", "Cost (€)"]);
    assert_eq!(load_new_columns(&["Cost ($)"], &[("0", "Cost (€)")]), ["Cost ($)", "Cost (€)"]);
}

#[test]
fn a_punctuated_column_does_not_hide_the_value_of_a_directory() {
    let content = "userId,timestamp,event_type,$os\nu,1800000000,click,iPadOS\n";
    let input = Input::from_named_bytes("os=ios/0", content.into(), &ReadOptions::default()).unwrap();
    assert_error(load_input(&input), &["$os", "--rename"]);
}

#[test]
fn a_row_that_is_stored_with_its_column_in_the_snake_case_property_is_not_loaded_again() {
    let read_row = |value: &str, properties: &[&str]| {
        let content = format!("User ID,timestamp,event_type,Cost ($)\nu,1800000000,click,{value}\n");
        read_body_batches(content.as_bytes(), Format::Csv, &create_string_schema(properties))
    };
    let batches = read_row("5", &["cost", "Cost ($)"]);
    for (stored_value, is_refused) in [("5", true), ("6", false), ("", false)] {
        let outcome = check_reload(&batches, &read_row(stored_value, &["cost"]), IdentityPrecision::Rounded);
        assert_eq!(outcome.is_err(), is_refused, "{stored_value:?}");
    }
    check_reload(&batches, &batches, IdentityPrecision::Rounded).unwrap();
}

#[test]
fn a_row_that_is_stored_with_its_column_in_a_similarly_spelled_property_is_not_loaded_again() {
    let content = b"User ID,timestamp,event_type,Cost ($)\nu,1800000000,click,5\n";
    let read_row = |properties: &[&str]| read_body_batches(content, Format::Csv, &create_string_schema(properties));
    let batches = read_row(&["cost ($)", "cost"]);
    check_reload(&batches, &read_row(&["cost ($)"]), IdentityPrecision::Rounded).unwrap_err();
    check_reload(&batches, &batches, IdentityPrecision::Rounded).unwrap();
}

#[test]
fn a_row_that_is_stored_with_its_column_in_a_property_of_another_type_is_not_loaded_again() {
    use PropertyType::{Boolean, Decimal, Integer, String};
    let read_row = |value: &str, properties: &[(&str, PropertyType)]| {
        let content = format!("User ID,timestamp,event_type,Cost ($)\nu,1800000000,click,{value}\n");
        read_body_batches(content.as_bytes(), Format::Csv, &Schema::with_properties(properties.to_vec()).unwrap())
    };
    let cases = [
        ("5.50", "5.60", [Decimal, String]),
        ("0.12345678", "0.2", [Decimal, String]),
        ("\"1,234.5\"", "1", [Decimal, String]),
        ("1e3", "1", [Decimal, String]),
        ("03", "4", [Integer, String]),
        ("NA", "4", [Integer, String]),
        ("Yes", "No", [Boolean, String]),
        ("1", "0", [Boolean, Integer]),
    ];
    for (value, other_value, [left_type, right_type]) in cases {
        for (old_type, new_type) in [(left_type, right_type), (right_type, left_type)] {
            let properties = [("cost", old_type), ("Cost ($)", new_type)];
            let batches = read_row(value, &properties);
            for precision in [IdentityPrecision::Rounded, IdentityPrecision::Exact] {
                check_reload(&batches, &read_row(value, &properties[..1]), precision).expect_err(value);
                check_reload(&batches, &read_row(other_value, &properties[..1]), precision).expect(value);
                check_reload(&batches, &batches, precision).expect(value);
            }
        }
    }
}

#[test]
fn an_event_id_property_does_not_restyle_the_columns_beside_a_renamed_id() {
    let content = "user_id,timestamp,event_type,eventId,Cost ($)\nu,1800000000,click,a,5\n";
    let options = ReadOptions { renames: vec![("eventId".into(), "event_id".into())], ..ReadOptions::default() };
    let input = open_bytes(content, &options);
    for properties in [&["cost"][..], &["cost", "eventId"]] {
        assert_error(
            input.read_batches(&create_string_schema(properties)).and_then(collect_events),
            &["Cost ($)", "unknown column"],
        );
    }
    let batch =
        input.read_batches(&create_string_schema(&["Cost ($)", "cost", "eventId"])).unwrap().next().unwrap().unwrap();
    assert_eq!(batch.event_ids.get(0), Id::parse("a"));
    assert_eq!(Vec::from_iter(batch.properties.iter().map(|(name, _)| name)), ["Cost ($)"]);
}

#[test]
fn a_header_keeps_the_spellings_that_its_writers_need() {
    let list_names = |reserved_columns: &[&str], columns: &[&str]| {
        let header = Vec::from_iter(reserved_columns.iter().chain(columns).map(ToString::to_string));
        let properties = name_header_properties(&create_string_schema(columns).properties, &header, &Schema::default());
        Vec::from_iter(properties.into_iter().map(|property| property.name))
    };
    assert_eq!(list_names(&["userId"], &["_id", "id", "adGroup"]), ["_id", "id", "ad_group"]);
    assert_eq!(list_names(&["user_id", "eventId"], &["$os"]), ["$os"]);
    assert_eq!(list_names(&["userId", "eventId"], &["$os"]), ["os"]);
}

#[test]
fn an_event_id_property_is_inferred_from_every_file() {
    let inputs = [("event_id,eventId", "x1,4624"), ("eventId", "ab12")].map(|(columns, values)| {
        let content = format!("user_id,timestamp,event_type,{columns}\nu,1800000000,click,{values}\n");
        open_bytes(content, &ReadOptions::default())
    });
    assert_eq!(infer_schema_with_notes(&inputs, &Schema::default()).unwrap().0, create_string_schema(&["eventId"]));
}

#[test]
fn a_former_event_id_is_found_after_a_row_with_an_exact_one() {
    let row = &encode_event_id_rows("concert")[1].0;
    let first_row = br#"{"user_id":"v","timestamp":1800000000,"event_type":"click","event_id":"x"}"#;
    let content = [first_row.as_slice(), b"\n", row].concat();
    let batches = read_body_batches(&content, Format::Ndjson, &create_string_schema(&["eventId"]));
    let stored_batches = read_body_batches(row, Format::Ndjson, &Schema::default());
    check_reload(&batches, &stored_batches, IdentityPrecision::Rounded).unwrap_err();
    check_reload(&batches, &batches, IdentityPrecision::Rounded).unwrap();
}
