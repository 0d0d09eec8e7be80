//! A setting is inferred by the first write that needs it, and then decides the values of every later one.

use std::sync::Arc;

use arrow_array::{ArrayRef, DictionaryArray, Float64Array, StringArray, TimestampNanosecondArray};
use proptest::prelude::*;
use userseq_formats::{Error, Format, Input, ReadOptions, Result, encode_live_body, read_body};
use userseq_model::PropertyType::{Decimal, Integer, String as Text};
use userseq_model::{EventBatch, ParseSettings, PropertyType, Schema};

use crate::round_trip::get_proptest_config;
use crate::support::*;

/// The fields of one write, its options, and its values or else a part of its error. Fields and values are separated by `|`.
type Write = (&'static str, &'static str, &'static str);

/// Each case has a column, its type, and the writes to a new dataset.
const CASES: &[(&str, PropertyType, &[Write])] = &[
    ("value", Decimal, &[("12.750.000", "", "12750000"), ("1.250", "", "1250"), ("0.5", "", "decimal_separator")]),
    ("value", Decimal, &[("1.250", "", "1.25"), ("12.750.000", "", "decimal_separator"), ("1,250", "", "1250")]),
    ("value", Decimal, &[("0.5", "", "0.5"), ("1.250", "decimal_separator=comma", "1250"), ("1.250", "", "1.25")]),
    ("value", Decimal, &[("1.250", "decimal_separator=comma", "1250"), ("2.500", "", "2500")]),
    ("value", Decimal, &[("7", "decimal_separator=comma", "7"), ("1,250", "", "is ambiguous"), ("0.5", "", "0.5")]),
    ("value", Decimal, &[("0.5|3,5", "", "decimal_separator"), ("3,5", "", "3.5")]),
    ("value", Integer, &[("980|1.250|12.750.000", "", "980|1250|12750000")]),
    ("value", Integer, &[("192.168.100.200", "", "value \"192.168.100.200\"")]),
    ("value", Integer, &[("0800", "", "--zero-padding"), ("007", "decimal_separator=point", "--zero-padding")]),
    ("value", Integer, &[("0930", "zero_padding=allow", "930"), ("0800", "", "800")]),
    ("value", Integer, &[("0930", "zero_padding=allow", "930"), ("007", "zero_padding=refuse", "leading zero")]),
    ("value", Text, &[("120.0", "float_labels=integer", "120"), ("120.0|17.2", "", "120|17.2")]),
    ("value", Text, &[("120.0|17.2", "", "120.0|17.2"), ("120.0", "", "120.0"), ("7.0", "float_labels=integer", "7")]),
    ("value", Text, &[("13/03/2026", "date_labels=date", "2026-03-13"), ("01/03/2026|TBD", "", "2026-03-01|TBD")]),
    ("value", Text, &[("13/03/2026", "date_labels=date", "2026-03-13"), ("03/13/2026", "", "date_order")]),
    ("value", Text, &[("13/03/2026|TBD", "", "13/03/2026|TBD"), ("03/13/2026", "", "03/13/2026")]),
    ("user_id", Text, &[("101.0", "float_labels=integer", "101"), ("101.0|102", "", "101|102")]),
    ("user_id", Text, &[("101.0", "float_labels=verbatim", "101.0"), ("101.0", "", "101.0")]),
    ("event_type", Text, &[("2.0", "float_labels=integer", "2"), ("3.0", "", "3")]),
    ("timestamp", Text, &[("13/03/2026", "", "2026-03-13T00:00:00Z"), ("01/03/26", "", "2026-03-01T00:00:00Z")]),
    ("timestamp", Text, &[("13/03/2026", "", "2026-03-13T00:00:00Z"), ("03/13/2026", "", "date_order")]),
    ("timestamp", Text, &[("01/03/2026", "", "--date-order"), ("13/03/2026|03/13/2026", "", "date_order")]),
    ("timestamp", Text, &[(FINE_EPOCH, "", ROUNDED), (FINE_TIME, "", ROUNDED), ("1772323200000000900", "", ROUNDED)]),
    ("timestamp", Text, &[(FINE_TIME, "", TRUNCATED), (FINE_EPOCH, "", TRUNCATED)]),
    ("timestamp", Text, &[(FINE_TIME, "", TRUNCATED), (FINE_TIME, "timestamp_rounding=round", ROUNDED)]),
];
const FINE_EPOCH: &str = "1772323200.0000009";
const FINE_TIME: &str = "2026-03-01T00:00:00.0000009Z";
const ROUNDED: &str = "2026-03-01T00:00:00.000001Z";
const TRUNCATED: &str = "2026-03-01T00:00:00Z";

/// Returns `fields` of `column` as unquoted and quoted CSV, as JSON strings, and as Arrow strings and a dictionary.
fn encode_fields(column: &str, fields: &[&str]) -> [Vec<u8>; 5] {
    let mut row = vec![("user_id", "u"), ("timestamp", "1800000000"), ("event_type", "click")];
    row.retain(|(name, _)| *name != column);
    let (header, keys): (Vec<_>, Vec<_>) = row.iter().copied().unzip();
    let format_csv = |quote: &str| {
        let lines = fields.iter().map(|field| format!("{}|{quote}{field}{quote}\n", keys.join("|")));
        format!("{}|{column}\n{}", header.join("|"), String::from_iter(lines)).into_bytes()
    };
    let format_json =
        |field: &&str| format!("{}\n", serde_json::Value::from_iter([&row[..], &[(column, field)]].concat()));
    let dictionary = DictionaryArray::<arrow_array::types::Int32Type>::from_iter(fields.iter().copied());
    [
        format_csv(""),
        format_csv("\""),
        String::from_iter(fields.iter().map(format_json)).into_bytes(),
        encode_arrow(vec![(column, Arc::new(StringArray::from(fields.to_vec())))]),
        encode_arrow(vec![(column, Arc::new(dictionary))]),
    ]
}

/// Reads `bytes` and gives `schema` their settings, as a commit does.
fn commit_bytes(bytes: &[u8], options: &ReadOptions, schema: &mut Schema) -> Result<Vec<EventBatch>> {
    let batches = open_bytes(bytes, options).read_batches(schema)?.collect::<Result<Vec<_>>>()?;
    batches.iter().for_each(|batch| _ = schema.parsing.merge(&batch.parse_settings).unwrap());
    Ok(batches)
}

#[test]
fn a_stored_setting_decides_later_writes_in_every_pair_of_formats() {
    for (column, property_type, writes) in CASES {
        for (first_format, later_format) in (0..5).flat_map(|first| (0..5).map(move |later| (first, later))) {
            let mut schema = create_schema(*property_type);
            for (index, (fields, options, expected)) in writes.iter().enumerate() {
                let format = if index == 0 { first_format } else { later_format };
                let bytes = &encode_fields(column, &Vec::from_iter(fields.split('|')))[format];
                let outcome = commit_bytes(bytes, &parse_options(options), &mut schema);
                assert_outcome(outcome.map(|it| format_column(&it, column)), expected, (writes, index, format));
            }
        }
    }
}

#[test]
fn the_first_float_label_is_an_integer_unless_it_is_a_string() {
    for column in ["user_id", "event_id", "value"] {
        let files = encode_fields(column, &["120.0"]);
        for (first_file, expected) in files.iter().zip(["120", "120.0", "120.0", "120.0", "120.0"]) {
            let mut schema = create_schema(Text);
            for file in [first_file].into_iter().chain(&files) {
                let batches = commit_bytes(file, &ReadOptions::default(), &mut schema).unwrap();
                assert_eq!(format_column(&batches, column), expected);
            }
        }
    }
}

#[test]
fn an_inferred_float_id_and_a_text_id_contradict_each_other_across_writes() {
    for ids in [["07", "7.0"], ["7.0", "07"]] {
        let [first, second] = ids.map(|id| encode_fields("user_id", &[id])[0].clone());
        let (options, mut schema) = (ReadOptions::default(), Schema::default());
        // Concurrent writes each read the empty schema, and their commits merge their settings.
        let concurrent = commit_bytes(&second, &options, &mut schema.clone()).unwrap();
        commit_bytes(&first, &options, &mut schema).unwrap();
        assert!(schema.parsing.clone().merge(&concurrent[0].parse_settings).is_err());
        assert_error(commit_bytes(&second, &options, &mut schema), &[ids[1], "--float-labels integer or verbatim"]);
        let batches = commit_bytes(&second, &parse_options("float_labels=verbatim"), &mut schema).unwrap();
        assert_eq!(format_column(&batches, "user_id"), ids[1]);
    }
}

#[test]
fn binary_values_follow_the_stored_settings() {
    let floats: ArrayRef = Arc::new(Float64Array::from(vec![120.0]));
    let times: ArrayRef = Arc::new(TimestampNanosecondArray::from(vec![MARCH_FIRST * 1_000_000_000 + 900]));
    for (column, array, stored, expected) in [
        ("value", &floats, "{}", "120"),
        ("value", &floats, r#"{"float_labels": {"value": "text"}}"#, "120.0"),
        ("user_id", &floats, "{}", "120"),
        ("user_id", &floats, r#"{"float_labels": {"user_id": "text"}}"#, "float_labels of \"user_id\""),
        ("timestamp", &times, "{}", TRUNCATED),
        ("timestamp", &times, r#"{"timestamp_rounding": "round"}"#, ROUNDED),
    ] {
        let mut schema = Schema { parsing: serde_json::from_str(stored).unwrap(), ..create_schema(Text) };
        let outcome = commit_bytes(&encode_arrow(vec![(column, array.clone())]), &ReadOptions::default(), &mut schema);
        assert_outcome(outcome.map(|batches| format_column(&batches, column)), expected, (column, stored));
        assert!(!schema.parsing.is_empty());
    }
}

#[test]
fn a_serial_date_is_refused_in_a_property_that_has_had_dates() {
    let mut schema = create_schema(Text);
    let mut commit = |field| commit_bytes(&encode_fields("value", &[field])[0], &ReadOptions::default(), &mut schema);
    commit("13/03/2026").unwrap();
    assert_error(commit("46094"), &["46094", "serial date"]);
}

#[test]
fn a_contradiction_is_never_skipped_and_a_skipped_row_contradicts_nothing() {
    let options = ReadOptions { rejected_rows: Some(Arc::default()), ..ReadOptions::default() };
    let read = |last_row: &str| {
        let text = format!("{HEADER},value\n{KEYS},1.250\n{KEYS},0.5\n{last_row}\n");
        commit_bytes(text.as_bytes(), &options, &mut create_schema(Decimal)).map(|it| format_column(&it, "value"))
    };
    assert!(matches!(read(&format!("{KEYS},\"3,5\"")), Err(Error::Setting(_))));
    for row in ["u,soon,click,\"3,5\"", ",1800000000,click,\"3,5\"", "u,1800000000,click,192.168.100.200"] {
        assert_eq!(read(row).unwrap(), "1.25|0.5");
    }
}

#[test]
fn a_live_body_carries_the_settings_of_its_client() {
    let mut schema = create_schema(Decimal);
    let batches = commit_bytes(build_value_csv(';', &["3,5"]).as_bytes(), &ReadOptions::default(), &mut schema);
    let body = read_body(encode_live_body(&batches.unwrap()).unwrap().into(), Format::Arrow, &create_schema(Decimal));
    assert_eq!(body.unwrap().batches[0].parse_settings, *schema.parsing);
    assert!(schema.parsing.decimal_separator.is_some());
}

/// A type, a field, and another field of the same column that changes the inference from it.
const DECISIVE_FIELDS: [(PropertyType, &str, &str); 4] = [
    (Integer, "1.250", "12.750.000"),
    (Text, "120.0", "119.0.1"),
    (Text, "13/03/2026", "soon"),
    (Decimal, "1.250", "\"3,5\""),
];

#[test]
fn joined_surveys_give_separate_readers_the_settings_of_one_load() {
    for (property_type, field, other_field) in DECISIVE_FIELDS {
        let (schema, options) = (create_schema(property_type), ReadOptions::default());
        // Every spelling of a column's name shares its evidence.
        let texts = [build_value_csv(',', &[field]), format!("{HEADER},Value\n{KEYS},{other_field}\n")];
        let expected = list_events(&read_files(&[("0", &texts[0]), ("1", &texts[1])], &schema).unwrap());
        assert_ne!(expected[0], list_events(&read_files(&[("0", &texts[0])], &schema).unwrap())[0]);
        let mut inputs = texts.map(|text| open_bytes(text, &options));
        let surveys = inputs.iter().map(|input| input.encode_survey().unwrap()).collect();
        let settings = Input::infer_load_settings(surveys, &schema, &options).unwrap();
        inputs[0].set_load_settings(None);
        assert!(matches!(collect_events(inputs[0].read_batches(&schema).unwrap()), Err(Error::NeedsSurvey(_))));
        for (input, expected_event) in inputs.iter_mut().zip(expected) {
            input.set_load_settings(Some(settings.clone()));
            assert_eq!(collect_events(input.read_batches(&schema).unwrap()).unwrap(), [expected_event]);
        }
    }
}

#[test]
fn separate_readers_infer_the_types_of_one_load() {
    for (fields, expected_type) in
        [(["1.234", "1.234.567"], Integer), (["1.234", "1.5"], Decimal), (["\"NULL\"", "\"19.99\""], Decimal)]
    {
        let inputs = fields.map(|field| open_bytes(build_value_csv(';', &[field]), &ReadOptions::default()));
        let evidence = inputs.map(|input| input.collect_type_evidence().unwrap());
        assert_eq!(Input::join_type_evidence(&evidence, &Schema::default()).unwrap().0, create_schema(expected_type));
    }
}

/// Generates the rows of a CSV file in which few values are ambiguous or prove a setting.
fn generate_rows() -> impl Strategy<Value = Vec<String>> {
    let generate_field = |plain: &'static str, others: &'static [&'static str]| prop_oneof![2 => Just(plain), 1 => prop::sample::select(others)];
    let generate_number = || generate_field("2", &["1.250", "1.250", "\"1,250\"", "1.5", "\"3,5\""]);
    let row = [
        generate_field("u", &["\"7.0\"", "7.0", "07"]),
        generate_field("2026-03-01", &["13/03/2026", "03/13/2026", "03/04/2026", FINE_EPOCH, FINE_TIME]),
        generate_field("buy", &["click"]),
        generate_number(),
        generate_number(),
        generate_field("", &["7.0", "\"7.0\"", "101.0", "1.5", "13/03/2026", "03/04/2026", "soon"]),
    ];
    prop::collection::vec(row.prop_map(|fields| fields.join(",") + "\n"), 1..4)
}

proptest! {
    #![proptest_config(get_proptest_config(1500))]

    #[test]
    fn each_committed_row_has_the_values_that_the_final_settings_give_it_alone(
        writes in prop::collection::vec((generate_rows(), any::<bool>()), 1..4)
    ) {
        let initial_schema = Schema::with_properties([("cost", Decimal), ("rate", Decimal), ("label", Text)]).unwrap();
        let read = |rows: &str, schema: &Schema| {
            let text = format!("{HEADER},cost,rate,label\n{rows}");
            commit_bytes(text.as_bytes(), &ReadOptions::default(), &mut schema.clone())
        };
        let (mut schema, mut committed_rows) = (initial_schema.clone(), Vec::new());
        for (rows, is_concurrent) in writes {
            let Ok(batches) = read(&rows.concat(), if is_concurrent { &initial_schema } else { &schema }) else { continue };
            let mut settings = ParseSettings::clone(&schema.parsing);
            if settings.merge(&batches[0].parse_settings).is_ok() {
                *schema.parsing = settings;
                committed_rows.extend(rows.into_iter().zip(list_events(&batches)));
            }
        }
        for (row, event) in committed_rows {
            prop_assert_eq!(list_events(&read(&row, &schema)?), [event]);
        }
    }
}
