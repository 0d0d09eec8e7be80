//! A number that has lost digits is no id, label or integer.

use arrow_array::Float32Array;
use arrow_schema::DataType;
use userseq_model::PropertyType::{Decimal, Integer, String};
use userseq_model::Value;

use crate::support::*;

#[test]
fn an_exponent_that_dropped_digits_is_refused() {
    for text in ["1.23457E+11", "1,23457E+15", "-1.23457E+12", "1.23457E+011", "1E+12", "1E+17", "1e+17"] {
        for property_type in [Integer, String] {
            assert_error(read_typed(build_value_csv(';', &[text]), property_type), &[text, "lost digits"]);
        }
        assert_error(load(format!("user_id;timestamp;event_type\n{text};1800000000;click\n")), &["lost digits"]);
    }
    assert_error(read_typed(build_value_csv(',', &["1.2E+20"]), String), &["lost digits"]);
}

#[test]
fn an_exact_exponent_and_a_code_are_read() {
    let read_values =
        |fields: &[&str], property_type| get_values(&read_typed(build_value_csv(',', fields), property_type).unwrap());
    assert_eq!(
        read_values(&["1.2e+11", "1.2E11", "1.23456789012E+11", "1.2E+03"], Integer),
        [120_000_000_000, 120_000_000_000, 123_456_789_012, 1200].map(Value::Integer)
    );
    assert_eq!(read_values(&["1.2E+11"], Decimal), [Value::parse_decimal("120000000000").unwrap()]);
    let codes = ["1E17", "5e123456", "1e+05", "1.2E+3", "6.022e23", "1e+100", "3.4028235E38"];
    assert_eq!(read_values(&codes, String), codes.map(Value::from));
}

#[test]
fn a_narrow_float_past_its_exact_integers_is_only_a_decimal() {
    for (limit, data_type) in [(1 << 24, DataType::Float32), (1 << 11, DataType::Float16)] {
        let read_value = |value: i64, property_type| {
            let array = arrow_cast::cast(&Float32Array::from(vec![value as f32]), &data_type).unwrap();
            read_typed(encode_arrow(vec![("value", array)]), property_type)
                .map(|events| get_values(&events)[0].to_string())
        };
        for property_type in [Integer, String] {
            assert!(read_value(limit - 1, property_type).unwrap().contains(&(limit - 1).to_string()));
            assert_error(read_value(limit, property_type), &["lost digits"]);
            assert_error(read_value(-2 * limit, property_type), &["lost digits"]);
        }
        assert_eq!(read_value(limit, Decimal).unwrap(), limit.to_string());
    }
}
