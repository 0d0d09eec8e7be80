//! Schema inference, and the decimal separators that it settles.

use userseq_formats::{ReadOptions, infer_schema};
use userseq_model::{PropertyType, Schema, Value};

use crate::support::*;

fn load_values(delimiter: char, fields: &[&str]) -> Vec<Value> {
    get_values(&load(build_value_csv(delimiter, fields)).unwrap().1)
}

#[test]
fn a_column_gets_the_narrowest_type_that_changes_no_value() {
    assert_eq!(load_values(',', &["1", "-2", "NaN"]), [Value::Integer(1), Value::Integer(-2), Value::Null]);
    assert_eq!(load_values(',', &["1", "2.0"]), [1_000_000, 2_000_000].map(Value::from_millionths));
    assert_eq!(load_values(',', &["True", "FALSE"]), [true, false].map(Value::Boolean));
    let wide_numbers = ["9007199254740993", "0.000000000001"];
    assert_eq!(load_values(',', &wide_numbers), wide_numbers.map(|text| Value::parse_decimal(text).unwrap()));
    let text_columns: [&[&str]; 8] = [
        &["1", "02134"],
        &["+15550100"],
        &["1", "99999999999999999999"],
        &["1e20", "0.5"],
        &["1", "true"],
        &["1.50", "free"],
        &["192.168.100.200"],
        &["NA", "DE"],
    ];
    for fields in text_columns {
        assert_eq!(load_values(',', fields), Vec::from_iter(fields.iter().map(|&field| Value::from(field))));
    }
}

#[test]
fn a_value_in_the_last_unit_widens_the_type() {
    let start = build_value_csv(',', &[]) + &"a_user_with_a_long_name,1800000000,click,1\n".repeat(110_000);
    for (field, expected) in [("0.5", Value::from_millionths(1_000_000)), ("x", "1".into())] {
        let input = open_bytes(format!("{start}u,1800000000,click,{field}\n"), &ReadOptions::default());
        let (schema, events) = load_input(&input).unwrap();
        assert_eq!(input.read_units(&schema).unwrap().count(), 2);
        assert_eq!((events.len(), &events[0].properties["value"]), (110_001, &expected));
    }
}

#[test]
fn types_and_spellings_join_across_files() {
    let files = [
        build_value_csv(',', &["1"]),
        build_value_csv(';', &["0,5"]).replace("value", "Value"),
        build_value_csv(',', &[""]),
    ];
    let inputs = files.map(|text| open_bytes(text, &ReadOptions::default()));
    assert_eq!(infer_schema(&inputs).unwrap(), Schema::with_properties([("value", PropertyType::Decimal)]).unwrap());
}

#[test]
fn other_values_settle_the_decimal_separator() {
    assert_eq!(load_values(';', &["1.234", "0,5"]), [1_234_000_000, 500_000].map(Value::from_millionths));
    assert_eq!(load_values(';', &["1.234", "0.5"]), [1_234_000, 500_000].map(Value::from_millionths));
    assert_eq!(load_values('\t', &["1,234", "1,000,000"]), [1_234, 1_000_000].map(Value::Integer));
    assert_eq!(load_values('\t', &["1.234"]), [Value::from_millionths(1_234_000)]);
    let two_columns = "user_id;timestamp;event_type;value;price\nu;1800000000;click;1.200;2,5\n";
    assert_eq!(get_values(&load(two_columns).unwrap().1), [Value::Integer(1_200)]);
    let declared = read_typed(build_value_csv('\t', &["1.234", "0,5"]), PropertyType::Decimal).unwrap();
    assert_eq!(get_values(&declared)[0], Value::from_millionths(1_234_000_000));
}

#[test]
fn an_ambiguous_number_needs_the_option() {
    for text in [build_value_csv(';', &["1.234"]), build_value_csv(',', &["\"1,234\""])] {
        assert_error(load(&text), &["row 2", "\"value\"", "--decimal-separator"]);
    }
    let options = parse_options("decimal_separator=comma");
    assert_eq!(get_values(&load_with(build_value_csv(';', &["1.234"]), &options).unwrap().1), [Value::Integer(1_234)]);
}
