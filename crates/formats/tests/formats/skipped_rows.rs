//! What the rows that `--rejected-rows` skips prove about the valid rows of their file.

use std::sync::Arc;

use userseq_formats::{ReadOptions, check_inputs, check_reload, infer_schema};
use userseq_model::{ConflictPolicy, IdentityPrecision, PropertyType, Schema, Value};

use crate::support::*;

fn create_skipping_options() -> ReadOptions {
    ReadOptions { rejected_rows: Some(Arc::default()), ..ReadOptions::default() }
}

#[test]
fn a_skipped_row_changes_no_property_type_or_date() {
    let header = "user_id,timestamp,event_type,revenue,signup,note\n";
    let row = "ana,2026-11-01,buy,19.99,13/03/2026,\n";
    let skipped_rows = [
        header,
        "Total,,,4 EUR,,\n",
        ",2026-11-01,buy,\"3,5\",soon,x\n",
        "b,01/02/2026 25:00,buy,x,x,1\n",
        "b,2026-11-01,NULL,x,x,\n",
    ];
    for skipped_row in skipped_rows {
        let actual = load_with(format!("{header}{row}{skipped_row}{row}"), &create_skipping_options());
        assert_eq!(actual.unwrap(), load(format!("{header}{row}{row}")).unwrap(), "{skipped_row}");
    }
    let row = r#"{"user_id": 1, "timestamp": "2026-11-01", "event_type": "buy", "value": 5}"#;
    for fields in [r#""extra": 1"#, r#""user_id": 2, "tags": [1]"#] {
        let text =
            format!("{row}\n{{\"timestamp\": \"2026-11-01\", \"event_type\": \"buy\", \"value\": \"x\", {fields}}}");
        assert_eq!(load_with(text, &create_skipping_options()).unwrap(), load(row).unwrap(), "{fields}");
    }
}

#[test]
fn a_row_that_a_declared_type_rejects_types_no_other_property() {
    let schema = Schema::with_properties([("value", PropertyType::Unknown), ("price", PropertyType::Integer)]).unwrap();
    let text = "user_id,timestamp,event_type,value,price\na,2026-11-01,buy,many,free\nb,2026-11-01,buy,5,7\n";
    let input = open_bytes(text, &create_skipping_options().adapt_to_schema(&schema));
    assert_eq!(get_values(&collect_events(input.read_batches(&schema).unwrap()).unwrap()), [Value::Integer(5)]);
}

#[test]
fn a_skipped_row_proves_the_separator_only_if_no_valid_row_does() {
    for (price, expected) in [("7", Value::Integer(1250)), ("19.99", Value::parse_decimal("1.25").unwrap())] {
        let text = format!("user_id,timestamp,event_type,value,price\na,2026-11-01,buy,1.250,{price}\n,,,\"3,5\",\n");
        assert_eq!(get_values(&load_with(text, &create_skipping_options()).unwrap().1), [expected]);
    }
}

#[test]
fn the_error_of_a_skipped_row_names_its_cause_and_not_an_untyped_column() {
    let json_row = r#"{"note": "x", "user_id": 1, "timestamp": "2026-11-01", "event_type": "buy", "tags": [1]}"#;
    for (text, column) in [("note,user_id,timestamp,event_type\nx,a,bad,buy\n", "timestamp"), (json_row, "tags")] {
        let inputs = [open_bytes(text, &create_skipping_options())];
        let problems = check_inputs(&inputs, None, ConflictPolicy::default()).unwrap().problems;
        assert!(problems[0].contains(&format!("column {column:?}")), "{problems:?}");
    }
}

#[test]
fn a_date_that_is_stored_as_text_beside_a_skipped_row_is_not_loaded_again() {
    let text = build_value_csv(',', &["13/03/2026"]) + "user_id,timestamp,event_type,value\n";
    let [batches, stored_batches] = [text, build_value_csv(',', &["\"13/03/2026\""])].map(|text| {
        let inputs = [open_bytes(text, &create_skipping_options())];
        Vec::from_iter(inputs[0].read_batches(&infer_schema(&inputs).unwrap()).unwrap().map(Result::unwrap))
    });
    assert!(check_reload(&batches, &stored_batches, IdentityPrecision::Exact).is_err());
}
