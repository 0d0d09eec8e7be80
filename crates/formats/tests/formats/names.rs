//! The property or reserved column that a column's name maps to in an existing dataset.

use std::sync::Arc;

use arrow_array::StringArray;
use userseq_formats::{
    Format, Input, ReadOptions, Result, WriteOptions, encode_batches, extend_schema, infer_schema_with_notes,
    name_header_properties, read_body,
};
use userseq_model::{EventBatch, Id, PropertyType, Schema, Value};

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
fn an_untyped_event_id_property_gets_the_type_of_all_its_values() {
    let schema = Schema::with_properties([("eventId", PropertyType::Unknown)]).unwrap();
    let content = build_value_csv(',', &["3", "03"]).replace("value", "eventId");
    let input = open_bytes(content, &ReadOptions::default().adapt_to_schema(&schema));
    let events = collect_events(input.read_batches(&schema).unwrap()).unwrap();
    let values = Vec::from_iter(events.iter().map(|event| event.properties["eventId"].clone()));
    assert_eq!(values, [Value::from("3"), Value::from("03")]);
}

/// Gives `schema` the columns of one load with `--add-columns`. Each of `files` is given by its columns beside `User ID`.
/// Every new property must get a value.
fn load_new_columns(schema: &mut Schema, files: &[&str]) -> Result<()> {
    let open_file = |columns: &&str| {
        let values = Vec::from_iter(columns.split(',').map(|_| "x")).join(",");
        open_bytes(format!("User ID,timestamp,event_type,{columns}\n{KEYS},{values}\n"), &ReadOptions::default())
    };
    let (inputs, earlier_count): (Vec<Input>, _) = (files.iter().map(open_file).collect(), schema.properties.len());
    extend_schema(schema, &infer_schema_with_notes(&inputs, schema)?.0).unwrap();
    let events = list_events(&read_inputs(&inputs, schema)?);
    for property in &schema.properties[earlier_count..] {
        assert!(events.iter().any(|event| event.properties.contains_key(&property.name)), "{property:?} is empty");
    }
    Ok(())
}

#[test]
fn a_column_fills_only_a_property_of_its_name_or_alias() {
    // The declared properties, the files of each load, and the final properties or a part of the error.
    type Names = &'static [&'static str];
    let cases: [(Names, &[Names], &str); 11] = [
        (&["Cost ($)"], &[&["cost($),Ad Group"]], "Cost ($)|ad_group"),
        (&[], &[&["Cost ($)", "cost($)"], &["COST ($)"], &["cost"]], "cost"),
        (&[], &[&["Cost ($)"], &["Cost (€)"], &["Cost ($),Cost (€)"]], "cost|Cost (€)"),
        (&[], &[&["Cost ($)", "Cost (€)"]], "Cost ($)|Cost (€)"),
        (&["Cost ($)"], &[&["Cost (€)"]], "Cost ($)|Cost (€)"),
        (&[], &[&["$os,os"]], "$os|os"),
        (&[], &[&["_id,id"]], "_id|id"),
        (&["clicks"], &[&["Clicks %"]], "may be the property \"clicks\""),
        (&[], &[&["Clicks"], &["Clicks %"]], "may be the property \"clicks\""),
        (&["clicks"], &[&["Clicks %", "Clicks"]], "clicks|Clicks %"),
        (&[], &[&["Cost ($)"], &["Cost ($),cost"]], "repeats column"),
    ];
    for case @ (properties, loads, expected) in cases {
        let mut schema = create_string_schema(properties);
        let outcome = loads.iter().try_for_each(|files| load_new_columns(&mut schema, files));
        assert_outcome(outcome.map(|()| list_names(&schema).join("|")), expected, case);
    }
}

#[test]
fn an_alias_matches_below_any_header_and_in_a_dataset_that_an_export_creates() {
    let mut schema = Schema::default();
    load_new_columns(&mut schema, &["Cost ($)"]).unwrap();
    schema.add_property("eventId", PropertyType::String).unwrap();
    let export = encode_batches(&[], Format::Parquet, &schema, WriteOptions::default()).unwrap();
    assert_eq!(load(export).unwrap().0, schema);
    let input =
        open_bytes(format!("{HEADER},eventId,Cost ($)\n{KEYS},a,5\n"), &parse_options("rename:eventId=event_id"));
    let batches = read_inputs(&[input], &schema).unwrap();
    assert_eq!(["event_id", "cost"].map(|column| format_column(&batches, column)), ["a", "5"]);
    assert_eq!(batches[0].parse_settings, *schema.parsing);
}

#[test]
fn no_json_row_changes_the_names_of_another() {
    let format_row = |keys: &str| format!(r#"{{{keys},"timestamp":1800000000,"event_type":"click"}}"#);
    for is_reversed in [false, true] {
        let join_rows = |[first, second]: [&str; 2]| {
            if is_reversed { [second, first] } else { [first, second] }.map(format_row).join("\n")
        };
        let text = join_rows([r#""userId":1"#, r#""user_id":2,"clicks %":35"#]);
        assert_error(read_files(&[("0", text)], &create_string_schema(&["clicks"])), &["clicks %", "unknown column"]);
        let text = join_rows([r#""user_id":1,"event_id":"a""#, r#""userId":2,"eventId":"a""#]);
        assert_error(load(&text), &["eventId", "event_id", "--rename"]);
        assert_eq!(format_column(&read_files(&[("0", text)], &Schema::default()).unwrap(), "event_id"), "a|a");
    }
}

#[test]
fn a_header_names_its_properties_as_a_file_does() {
    let name_columns = |user_column: &str, columns: &[&str]| {
        let header = Vec::from_iter([user_column].iter().chain(columns).map(ToString::to_string));
        name_header_properties(&create_string_schema(columns).properties, &header, &Schema::default()).unwrap()
    };
    let schema = name_columns("userId", &["_id", "id", "adGroup", "$os"]);
    assert_eq!(list_names(&schema), ["_id", "id", "ad_group", "os"]);
    assert_eq!(schema.parsing.aliases, [("$os".to_owned(), "os".to_owned())].into());
    assert_eq!(list_names(&name_columns("user_id", &["$os"])), ["$os"]);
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
