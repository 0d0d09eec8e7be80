//! CSV as people save it.

use userseq_formats::ReadOptions;
use userseq_model::{OwnedId, PropertyType, Schema, Value};

use crate::support::*;

const CLEAN: &str = "user_id,timestamp,event_type,ad_group,revenue\n\
    007,2026-11-13T10:00:00Z,click,Café,\n\
    9007199254740993,2026-11-02T10:00:00Z,purchase,x,1234.5\n";

#[test]
fn clean_file_keeps_ids_and_types() {
    let (schema, events) = load(CLEAN).unwrap();
    assert_eq!(schema.find_property("revenue"), Some((1, PropertyType::Decimal)));
    assert_eq!(events[0].user_id, OwnedId::Text("007".into()));
    assert_eq!(events[0].properties, [("ad_group".to_owned(), "Café".into())].into());
    assert_eq!(events[1].user_id, OwnedId::Integer(9_007_199_254_740_993));
    assert_eq!(events[1].event_id, OwnedId::MISSING);
    assert_eq!(events[1].properties["revenue"], Value::from_millionths(1_234_500_000));
}

#[test]
fn saved_variants_equal_the_clean_file() {
    let map_lines = |change: fn(usize, &str) -> String| {
        CLEAN.lines().enumerate().map(|(index, line)| change(index, line) + "\n").collect()
    };
    let variants: [String; 16] = [
        CLEAN.replace('\n', "\r\n"),
        CLEAN.replace('\n', "\r"),
        CLEAN.trim_end().to_owned(),
        CLEAN.replace(',', "\t"),
        CLEAN.replace(',', "|"),
        CLEAN.replace(',', ", "),
        CLEAN.replace(',', ";").replace("1234.5", "1.234,5"),
        CLEAN.replace("1234.5", "\"1,234.50\""),
        CLEAN.replace("purchase", " purchase "),
        CLEAN.replace("Café,", "Café,\\N"),
        CLEAN.replace('\n', "\n\n  \n,,,,\n"),
        CLEAN.replace('\n', ",\n"),
        CLEAN.replace("user_id,timestamp,event_type,ad_group,revenue", "User ID,TIMESTAMP,eventType,Ad Group,Revenue"),
        format!("\u{feff}sep=,\nNovember \"report\", final\n\n{CLEAN}"),
        map_lines(|_, line| format!("\"{}\"", line.replace(',', "\",\""))),
        map_lines(|index, line| format!("{},{line}", if index == 0 { String::new() } else { index.to_string() })),
    ];
    for variant in variants {
        assert_eq!(load(&variant).unwrap(), load(CLEAN).unwrap(), "{variant:?}");
    }
    let utf16: Vec<u8> = format!("\u{feff}{CLEAN}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    assert_eq!(load(utf16).unwrap(), load(CLEAN).unwrap());
}

#[test]
fn quoted_fields_are_exact() {
    let (_, events) =
        load(build_value_csv(',', &["\" a, \"\"b\"\"\r\n\"", "5\" screen", "\"\\N\"", "\"\"", "NA"])).unwrap();
    let expected = [" a, \"b\"\r\n".into(), "5\" screen".into(), "\\N".into(), Value::Null, "NA".into()];
    assert_eq!(get_values(&events), expected);
}

#[test]
fn ids_keep_their_spaces() {
    let (_, events) = load("user_id,timestamp,event_type\n 7,1800000000,click\n").unwrap();
    assert_eq!(events[0].user_id, OwnedId::Text(" 7".into()));
}

#[test]
fn options_supply_what_the_file_lacks() {
    let options = ReadOptions {
        header: Some(["visitor", "time", "note", "Kept Name"].map(String::from).to_vec()),
        renames: [("Visitor", "user_id"), ("time", "timestamp"), ("note", "")]
            .map(|(from, to)| (from.into(), to.into()))
            .to_vec(),
        event_type: Some("click".into()),
        ..ReadOptions::default()
    };
    let expected = load("user_id,timestamp,event_type,Kept Name\nu,1800000000,click,1\n").unwrap();
    assert_eq!(load_with("u\t1800000000\ta,b\t1\n", &options).unwrap(), expected);
}

#[test]
fn errors_name_file_row_column_and_value() {
    let result = read_typed(build_value_csv(',', &["1", "\"2\n\"", "free"]), PropertyType::Integer);
    assert_eq!(
        result.unwrap_err().to_string(),
        r#"events: row 5, column "value", value "free": expected a value of type integer"#
    );
}

#[test]
fn malformed_rows_are_errors() {
    let cases: [(&[u8], &[&str]); 9] = [
        (b"u,18000", &["row 4", "2 fields", "cut off"]),
        (b"u,18000,click,,", &["row 4", "\"timestamp\"", "\"18000\"", "1980"]),
        (b",1800000000,click,,", &["row 4", "\"user_id\"", "required"]),
        (b"u,1800000000,,,", &["row 4", "\"event_type\"", "required"]),
        (b"u,1800000000,click,a,1,5", &["row 4", "field 6", "\"5\""]),
        (b"u,1800000000,click,\"open,\n", &["row 4", "closing quote"]),
        (b"u,1800000000,click,\"a\"b,", &["row 4", "closing quote"]),
        (b"u,1800000000,click,Caf\xe9,", &["row 4", "UTF-8"]),
        (b"9.0072E+15,1800000000,click,,", &["row 4", "\"user_id\"", "lost digits"]),
    ];
    for (row, expected_parts) in cases {
        assert_error(load([CLEAN.as_bytes(), row].concat()), expected_parts);
    }
}

#[test]
fn wrong_columns_are_errors_that_name_the_fix() {
    assert_error(load(CLEAN.replace("event_type", "event")), &["no column event_type", "\"event\"", "--rename"]);
    assert_error(load(CLEAN.split_once('\n').unwrap().1), &["no column user_id", "--header"]);
    assert_error(load(CLEAN.replace("ad_group", "revenue")), &["repeats column \"revenue\""]);
    assert_error(read_typed(CLEAN, PropertyType::String), &["\"ad_group\"", "unknown column"]);
    let options = ReadOptions { event_type: Some("click".into()), ..ReadOptions::default() };
    assert_error(load_with(CLEAN, &options), &["\"event_type\"", "--event-type"]);
}

#[test]
fn a_name_like_a_reserved_one_is_a_property_only_if_it_is_declared() {
    let text = "user_id,timestamp,event_type,userId\nu,1800000000,click,a\n";
    assert_error(load(text), &["\"userId\"", "\"user_id\"", "--rename"]);
    let batches = read_files(&[("0", text)], &Schema::with_properties([("userId", PropertyType::String)]).unwrap());
    assert_eq!(["user_id", "userId"].map(|column| format_column(batches.as_ref().unwrap(), column)), ["u", "a"]);
}

#[test]
fn declared_types_accept_the_usual_spellings() {
    let read = |fields, property_type| {
        get_values(&read_typed(build_value_csv(',', fields).replace("value", "Value"), property_type).unwrap())
    };
    assert_eq!(
        read(&["07", "12.0", "NULL"], PropertyType::Integer),
        [Value::Integer(7), Value::Integer(12), Value::Null]
    );
    assert_eq!(read(&["TRUE", "0", "yes"], PropertyType::Boolean), [true, false, true].map(Value::Boolean));
    assert_eq!(
        read(&["0.0000009999995", "1.5E+2"], PropertyType::Decimal),
        [1, 150_000_000].map(Value::from_millionths)
    );
}
