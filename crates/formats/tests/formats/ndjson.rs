//! NDJSON.

use proptest::prelude::*;
use userseq_model::{OwnedId, PropertyType, Value};

use crate::round_trip::get_proptest_config;
use crate::support::*;

fn build_lines(members: &[&str]) -> String {
    members
        .iter()
        .map(|members| format!(r#"{{"user_id":7,"timestamp":1800000000,"event_type":"click"{members}}}"#) + "\n")
        .collect()
}

#[test]
fn numbers_keep_every_digit() {
    let text = build_lines(&[
        r#","event_id":18446744073709551617,"value":9007199254.740993"#,
        r#","event_id":"7""#,
        r#","event_id":"""#,
    ]);
    let (_, events) = load(text).unwrap();
    let expected_ids = [OwnedId::parse("18446744073709551617"), OwnedId::Integer(7), OwnedId::MISSING];
    assert_eq!(Vec::from_iter(events.iter().map(|event| event.event_id.clone())), expected_ids);
    assert_eq!(events[0].properties["value"], Value::from_millionths(9_007_199_254_740_993));
}

#[test]
fn strings_stay_strings_and_keys_may_appear_late() {
    let (_, events) = load(build_lines(&[
        "",
        r#","value":"12""#,
        r#", "value" : "\u00e9\n" "#,
        r#","value":"""#,
        r#","value":1.50"#,
    ]))
    .unwrap();
    assert_eq!(get_values(&events), [Value::Null, "12".into(), "é\n".into(), "".into(), "1.50".into()]);
    let declared = read_typed(build_lines(&[r#","value":"12""#]), PropertyType::Integer).unwrap();
    assert_eq!(get_values(&declared), [Value::Integer(12)]);
}

#[test]
fn invalid_rows_are_errors() {
    let cases: [(&str, &[&str]); 7] = [
        (r#","value":true"#, &["\"value\"", "\"true\"", "decimal"]),
        (r#","value":1e13"#, &["\"value\"", "range"]),
        (r#","value":[1]"#, &["\"value\"", "flatten"]),
        (r#","value":1,"value":2"#, &["\"value\"", "two values"]),
        (r#","colour":"red""#, &["\"colour\"", "unknown column"]),
        (r#","event_id":1.5"#, &["\"event_id\"", "\"1.5\""]),
        (r#","value":01"#, &["invalid JSON"]),
    ];
    for (members, expected_parts) in cases {
        let text = build_lines(&[r#","value":1"#, members]);
        assert_error(read_typed(text, PropertyType::Decimal), &[&["row 2"], expected_parts].concat());
    }
    assert_error(load(&build_lines(&["", ""])[..80]), &["row 2", "invalid JSON"]);
    assert_error(load(r#"[{"user_id":1}]"#), &["row 1", "one JSON object per line"]);
    assert_error(load(r#"{"session":0,"events":[{"ts":1}]}"#), &["row 1", "\"events\"", "flatten"]);
    assert_error(load(r#"{"user":1,"timestamp":1800000000,"event_type":"a"}"#), &["row 1", "user_id", "--rename"]);
}

#[test]
fn the_entries_of_a_key_value_list_are_properties() {
    let (_, events) = load(build_lines(&[
        r#","params":[]"#,
        r#","params":[{"key":"page","value":{"string_value":"/a","int_value":null}},{"value":{"int_value":3},"key":"n"}]"#,
        r#","params":[{"key":"n","value":4},{"key":"geo","value":{"city":"Lyon"}},{"key":"page","value":{}}],"value":1"#,
    ]))
    .unwrap();
    let list_values = |name: &str| {
        Vec::from_iter(events.iter().map(|event| event.properties.get(name).cloned().unwrap_or(Value::Null)))
    };
    assert_eq!(list_values("params.page"), [Value::Null, "/a".into(), Value::Null]);
    assert_eq!(list_values("params.n"), [Value::Null, Value::Integer(3), Value::Integer(4)]);
    assert_eq!(list_values("params.geo.city"), [Value::Null, Value::Null, "Lyon".into()]);
    assert_eq!(list_values("value"), [Value::Null, Value::Null, Value::Integer(1)]);
    for (list, expected_message) in [
        (r#"[{"key":"n","value":1},{"key":"n","value":2}]"#, "two values"),
        (r#"[{"key":"n","value":{"int_value":1,"double_value":2}}]"#, "two values"),
        (r#"[{"key":"n","value":1,"unit":"kg"}]"#, "flatten"),
        (r#"[["n",1]]"#, "flatten"),
    ] {
        assert_error(load(build_lines(&[&format!(r#","params":{list}"#)])), &["row 1", "params", expected_message]);
    }
}

proptest! {
    #![proptest_config(get_proptest_config(2_000))]

    /// The second row takes the fast path if it can, since its keys are known.
    #[test]
    fn a_row_is_accepted_exactly_if_it_is_json(value in r#" ?(-?[01]{0,2}\.?[01]{0,2}|"[a,} \t]{0,2}"?|null|true?)[ ,}]{0,2}"#) {
        let members = format!(r#","value":{value}"#);
        let is_json = serde_json::from_str::<serde_json::Value>(&build_lines(&[&members])).is_ok();
        let result = read_typed(build_lines(&[r#","value":1"#, &members]), PropertyType::String);
        prop_assert_eq!(result.is_ok(), is_json);
    }
}
