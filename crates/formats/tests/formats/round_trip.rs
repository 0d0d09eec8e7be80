//! What is written reads back unchanged, in every format and however the bytes arrive.

use std::io::{self, Read};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use userseq_formats::{Format, ReadOptions, WriteOptions, encode_batches, read_body, read_stream};
use userseq_model::{
    Event, EventBatch, MAX_TIMESTAMP, MIN_TIMESTAMP, OwnedId, PropertyColumn, PropertyType, Schema, Value,
    fingerprint_rows,
};

use crate::support::*;

const WITH_OCCURRENCES: WriteOptions = WriteOptions { occurrence_column: true };

pub fn get_proptest_config(cases: u32) -> ProptestConfig {
    ProptestConfig { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() }
}

pub fn build_schema() -> Schema {
    use PropertyType::*;
    let properties = [("Page, \"URL\"", String), ("userId", Integer), ("revenue", Decimal), (" is new", Boolean)];
    Schema { event_order: vec!["b".into(), "a".into()], ..Schema::with_properties(properties).unwrap() }
}

pub fn generate_events(max_count: usize) -> impl Strategy<Value = Vec<Event>> {
    let text = || r#"[ab07 ,;"'=\\\r\n\té-]{1,4}|\\N|1E\+18|null"#;
    let id = || {
        prop_oneof![
            text().prop_map(|text| OwnedId::parse(&text)),
            any::<i64>().prop_map(|id| OwnedId::parse(&id.to_string()))
        ]
    };
    let number = || {
        prop::option::of(prop_oneof![any::<i64>(), (-2_000_i64..2_000).prop_map(|value| value * 1_000), Just(i64::MIN)])
    };
    let values =
        (prop::option::of(prop_oneof![text(), Just(String::new())]), number(), number(), any::<Option<bool>>());
    let event_id = prop_oneof![
        id(),
        any::<u32>().prop_map(userseq_model::GeneratedId::from_occurrence).prop_map(OwnedId::Generated),
        (any::<[u8; 2]>(), 0..1_u64 << 62).prop_map(|(name, number)| {
            let source = userseq_model::SourceId::from_parts(&[&name]);
            OwnedId::Generated(userseq_model::GeneratedId { source, number })
        })
    ];
    let event = (id(), MIN_TIMESTAMP..=MAX_TIMESTAMP, text(), event_id, values).prop_map(
        |(user_id, timestamp, event_type, event_id, values)| {
            let values = [
                values.0.map(Value::String),
                values.1.map(Value::Integer),
                values.2.map(Value::from_millionths),
                values.3.map(Value::Boolean),
            ];
            let properties = build_schema()
                .properties
                .into_iter()
                .zip(values)
                .filter_map(|(property, value)| Some((property.name, value?)));
            Event { user_id, timestamp, event_type, event_id, properties: properties.collect() }
        },
    );
    prop::collection::vec(event, 0..max_count)
}

pub fn encode_events(events: &[Event], format: Format) -> Vec<u8> {
    let batches: Vec<_> = events.chunks(7).map(|events| EventBatch::from_events(&build_schema(), events)).collect();
    encode_batches(&batches, format, &build_schema(), WITH_OCCURRENCES).unwrap()
}

/// Returns at most a fixed number of bytes per read.
struct SlowReader(io::Cursor<Vec<u8>>, u64);

impl Read for SlowReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.by_ref().take(self.1).read(buffer)
    }
}

proptest! {
    #![proptest_config(get_proptest_config(100))]

    #[test]
    fn bodies_read_back_unchanged(events in generate_events(30)) {
        for format in Format::ALL {
            let body = read_body(encode_events(&events, format).into(), format, &build_schema()).unwrap();
            prop_assert!(body.has_occurrence_column || !events.iter().any(|event| event.event_id.as_id().is_generated()));
            prop_assert_eq!(&Vec::from_iter(body.batches.iter().flat_map(EventBatch::iter_events)), &events, "{:?}", format);
        }
    }

    #[test]
    fn mostly_null_properties_are_read_sparsely_with_the_same_values(mut events in generate_events(60)) {
        events.iter_mut().enumerate().filter(|(index, _)| index % 20 != 19).for_each(|(_, event)| event.properties.clear());
        let dense_batches = [EventBatch::from_events(&build_schema(), &events)];
        for format in Format::ALL {
            let encode = |batches: &[EventBatch]| encode_batches(batches, format, &build_schema(), WITH_OCCURRENCES).unwrap();
            let batches = read_body(encode(&dense_batches).into(), format, &build_schema()).unwrap().batches;
            let mut columns = batches.iter().flat_map(|batch| &batch.properties);
            prop_assert!(columns.all(|(_, column)| matches!(column, PropertyColumn::Sparse(_))), "{:?}", format);
            prop_assert_eq!(&Vec::from_iter(batches.iter().flat_map(EventBatch::iter_events)), &events, "{:?}", format);
            prop_assert!(batches.iter().flat_map(fingerprint_rows).eq(dense_batches.iter().flat_map(fingerprint_rows)));
            let batches = read_body(encode(&batches).into(), format, &build_schema()).unwrap().batches;
            prop_assert_eq!(&Vec::from_iter(batches.iter().flat_map(EventBatch::iter_events)), &events, "{:?}", format);
        }
    }

    #[test]
    fn streams_read_back_unchanged_however_they_are_cut(events in generate_events(30), read_size in 1_u64..200) {
        for format in Format::ALL {
            let reader = SlowReader(io::Cursor::new(encode_events(&events, format)), read_size);
            let units = read_stream("stream", Box::new(reader), &ReadOptions::default(), &build_schema()).unwrap();
            prop_assert_eq!(&collect_events(units.into_batches()).unwrap(), &events, "{:?}", format);
        }
    }

    #[test]
    fn parquet_and_arrow_also_keep_the_schema(events in generate_events(30)) {
        for format in [Format::Parquet, Format::Arrow] {
            prop_assert_eq!(load(encode_events(&events, format)).unwrap(), (build_schema(), events.clone()));
        }
    }
}

#[test]
fn row_numbers_do_not_depend_on_how_a_stream_is_cut() {
    let text = "title\r\n\r\n".to_owned() + &build_value_csv(',', &["\"a\nb\"", "c", "d,e"]).replace('\n', "\r\n");
    let schema = Schema::with_properties([("value", PropertyType::String)]).unwrap();
    for read_size in 1..20 {
        let reader = SlowReader(io::Cursor::new(text.clone().into_bytes()), read_size);
        let units = read_stream("stream", Box::new(reader), &ReadOptions::default(), &schema).unwrap();
        assert_error(collect_events(units.into_batches()), &["stream: row 7"]);
    }
}

#[test]
fn a_csv_export_has_no_formula_and_keeps_its_strings_without_a_schema() {
    let schema = Schema::with_properties([("@value", PropertyType::String)]).unwrap();
    for text in ["=1+1", "'=1+1", "-42", "", "1.10", "true", "NA"] {
        let event = Event {
            user_id: OwnedId::parse("+1555"),
            timestamp: 0,
            event_type: "=click".into(),
            event_id: OwnedId::parse("-1"),
            properties: [("@value".to_owned(), text.into())].into(),
        };
        let batch = EventBatch::from_events(&schema, std::slice::from_ref(&event));
        let bytes = encode_batches(&[batch], Format::Csv, &schema, WriteOptions::default()).unwrap();
        let file = String::from_utf8(bytes).unwrap();
        assert!(
            !file.split([',', '\n']).any(|field| field.trim_matches('"').starts_with(['=', '+', '-', '@'])),
            "{file}"
        );
        let options =
            ReadOptions { table_key: Some("user_id".into()), drops_properties: true, ..ReadOptions::default() };
        assert_eq!(load_with(&file, &options).unwrap().1[0].user_id, event.user_id);
        assert_eq!(load(&file).unwrap(), (schema.clone(), vec![event]));
    }
}

#[test]
fn the_csv_of_another_writer_keeps_its_apostrophes_and_nulls() {
    for header in [
        "user_id,timestamp,event_type,event_id,value",
        r#""user_id","timestamp","event_type","event_id","value""#,
        r#"user_id,"timestamp","event_type","Event ID","value""#,
    ] {
        let text = format!("{header}\nu,1800000000,click,,\"'=1\"\nu,1800000000,click,,\"\"\n");
        assert_eq!(get_values(&load(text).unwrap().1), ["'=1".into(), Value::Null], "{header}");
    }
}
