//! A write is refused exactly if the dataset has one of its rows under another reading.

use std::sync::Arc;

use arrow_array::types::Int32Type;
use arrow_array::{
    ArrayRef, DictionaryArray, Float32Array, StringArray, TimestampNanosecondArray, TimestampSecondArray,
};
use arrow_schema::DataType;
use userseq_formats::{ReadOptions, ReloadFilter, check_reload, list_reload_errors};
use userseq_model::{Event, EventBatch, IdentityPrecision, OwnedId, PropertyType, Schema, Value};

use crate::readings::{MARCH_FIRST, create_schema, encode_arrow, read_files};
use crate::support::*;

/// Returns whether writing `batches` to a dataset of `schema` with the `stored` events is refused, which must not
/// depend on its precision.
fn is_refused(batches: &[EventBatch], schema: &Schema, stored: &[Event]) -> bool {
    let outcome = is_refused_at_precision(batches, schema, stored, IdentityPrecision::Rounded);
    assert_eq!(is_refused_at_precision(batches, schema, stored, IdentityPrecision::Exact), outcome, "{stored:?}");
    outcome
}

fn is_refused_at_precision(
    batches: &[EventBatch],
    schema: &Schema,
    stored: &[Event],
    precision: IdentityPrecision,
) -> bool {
    let selected_batch = ReloadFilter::new(batches).select_rows(EventBatch::from_events(schema, stored));
    check_reload(batches, selected_batch.as_slice(), precision).is_err()
}

#[test]
fn a_filter_omits_the_other_events_of_a_key_and_most_repeats() {
    let schema = Schema::with_properties([("day", PropertyType::String), ("url", PropertyType::String)]).unwrap();
    let read_rows = |rows: &[&str]| {
        let lines = String::from_iter(rows.iter().map(|row| format!("bot,1793520000,click,{row}\n")));
        read_files(&[("0", &format!("user_id,timestamp,event_type,day,url\n{lines}"))], &schema).unwrap()
    };
    let filter = ReloadFilter::decode(&ReloadFilter::new(&read_rows(&["2026-11-01,/a"])).encode()).unwrap();
    let count_matches = |rows: &[&str]| filter.select_rows(read_rows(rows).remove(0)).map_or(0, |batch| batch.len());
    assert_eq!(count_matches(&["2026-11-01,/b", "2026-11-02,/a", "2026-11-01,"]), 0);
    assert_eq!(count_matches(&["2026-11-01,/b", "2026-11-01T00:00:00Z,/a"]), 1);
    assert_eq!(count_matches(&["2026-11-01,/a"; 100]), 2);
}

fn set_property(event: &Event, name: &str, value: Value) -> Event {
    let mut event = event.clone();
    event.properties.insert(name.to_owned(), value);
    event.properties.retain(|_, value| *value != Value::Null);
    event
}

#[test]
fn every_other_reading_of_a_value_is_found() {
    use PropertyType::{Decimal, String};
    let encode_csv = |fields: &[&str]| build_value_csv(',', fields).into_bytes();
    let encode_time = |seconds| encode_arrow(vec![("value", Arc::new(TimestampSecondArray::from(vec![seconds])))]);
    let encode_tie = encode_arrow(vec![("value", Arc::new(Float32Array::from(vec![18.0 + 13.0 / 128.0])))]);
    let cases = [
        ("0", encode_csv(&["NA"]), String, Value::Null),
        ("0", encode_csv(&["120.0"]), String, "120.0".into()),
        ("0", encode_csv(&["120.0", "17.2"]), String, "120".into()),
        ("0", encode_csv(&["-0.0", "17.2"]), String, "0".into()),
        ("0", encode_csv(&["1.2345678E7"]), String, "12345678".into()),
        ("0", encode_csv(&["13/03/2026"]), String, "13/03/2026".into()),
        ("0", encode_csv(&["13/03/2026", "soon"]), String, "2026-03-13".into()),
        ("0", encode_csv(&["2026-03-01 02:00:00+01:00"]), String, "2026-03-01T01:00:00Z".into()),
        ("0", encode_time(MARCH_FIRST + 3600), String, "2026-03-01 01:00:00".into()),
        ("0", encode_time(MARCH_FIRST), String, "2026-03-01T00:00:00Z".into()),
        ("0", encode_csv(&["3/13/2026 10:00"]), String, "2026-03-13T10:00:00Z".into()),
        ("0", encode_csv(&["3/1/2026 1:00"]), String, "2026-03-01T01:00:00Z".into()),
        ("0", encode_csv(&["\"Mar 1, 2026\""]), String, "2026-03-01".into()),
        ("0", encode_time(MARCH_FIRST + 3600), String, "01.03.2026 01:00".into()),
        ("0", encode_csv(&["'=1+1"]), String, "=1+1".into()),
        ("0", encode_csv(&["1.125"]), Decimal, Value::from_millionths(1_125_000_000)),
        ("0", encode_tie, Decimal, Value::from_millionths(18_101_563)),
        ("value=de/0", encode_csv(&[""]), String, "de".into()),
        ("value=de/0", b"user_id,timestamp,event_type\nu,1800000000,click".to_vec(), String, Value::Null),
        ("value=NULL/0", b"user_id,timestamp,event_type\nu,1800000000,click".to_vec(), String, "NULL".into()),
    ];
    for (name, bytes, property_type, old_value) in cases {
        let mut schema = create_schema(property_type);
        schema.add_property("campaign", String).unwrap();
        let batches = read_files(&[(name, bytes)], &schema).unwrap();
        let event = batches[0].get_event(0);
        let old_event = set_property(&event, "value", old_value);
        assert!(is_refused(&batches, &schema, std::slice::from_ref(&old_event)), "{old_event:?}");
        assert!(
            !is_refused(&batches, &schema, &[set_property(&old_event, "campaign", "spring".into())]),
            "{old_event:?}"
        );
        assert!(!is_refused(&batches, &schema, &[old_event, event.clone()]), "{event:?}");
    }
}

#[test]
fn a_narrow_float_label_is_found_in_the_spelling_of_release_0_2_0() {
    let schema = create_schema(PropertyType::String);
    let dictionary_type = DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Float32));
    for (value, data_type, old_text) in [
        (0.00005, DataType::Float32, "0.00005"),
        (f32::NAN, DataType::Float32, "NaN"),
        (0.00005, dictionary_type.clone(), "0.00005"),
        (18.0 + 13.0 / 128.0, dictionary_type, "18.101563"),
        (0.00005, DataType::Float16, "0.000050008297"),
    ] {
        let array = arrow_cast::cast(&Float32Array::from(vec![0.5, value]), &data_type).unwrap();
        let batches = read_files(&[("0", encode_arrow(vec![("value", array)]))], &schema).unwrap();
        let event = batches[0].get_event(1);
        assert!(is_refused(&batches, &schema, &[set_property(&event, "value", old_text.into())]), "{old_text}");
        assert!(!is_refused(&batches, &schema, &[event]), "{old_text}");
    }
}

#[test]
fn ordinary_rows_need_no_lookup() {
    let schema = create_schema(PropertyType::String);
    for text in [
        build_value_csv(',', &["", "\"\"", " ", "shoes ", "\" shoes\"", "True"]),
        "user_id,timestamp,event_type,event_id\nu,1800000000.123456,click,7\n".to_owned(),
        "user_id,timestamp,event_type\nu,1800000000.1234567,click\n".to_owned(),
    ] {
        assert_eq!(ReloadFilter::new(&read_files(&[("0", &text)], &schema).unwrap()).list_keys(), [], "{text}");
    }
}

#[test]
fn an_instant_between_two_microseconds_is_found_in_every_form() {
    let schema = Schema::default();
    for nanoseconds in [123_456_000, 123_456_499, 123_456_500, 123_456_700, 999_999_900] {
        let epoch = MARCH_FIRST * 1_000_000_000 + nanoseconds;
        let texts = [
            format!("{MARCH_FIRST}.{nanoseconds}"),
            format!("{}.{:06}", epoch / 1_000_000, epoch % 1_000_000),
            format!("{epoch}"),
            format!("{epoch}.0"),
            format!("2026-03-01T00:00:00.{nanoseconds}Z"),
            format!("\"Mar 1, 2026 01:00:00,{nanoseconds} +01:00\""),
        ];
        let files =
            texts.map(|text| format!("user_id,timestamp,event_type,event_id\nu,{text},click,e7\n").into_bytes());
        let arrow_file = encode_arrow(vec![
            ("timestamp", Arc::new(TimestampNanosecondArray::from(vec![epoch]))),
            ("event_id", Arc::new(StringArray::from(vec!["e7"]))),
        ]);
        let readings =
            Vec::from_iter(files.iter().chain([&arrow_file]).map(|file| read_files(&[("0", file)], &schema).unwrap()));
        for batches in &readings {
            for stored in readings.iter().map(|batches| batches[0].get_event(0)) {
                let is_duplicate = stored != batches[0].get_event(0);
                assert_eq!(is_refused(batches, &schema, std::slice::from_ref(&stored)), is_duplicate, "{nanoseconds}");
                assert!(!is_refused(batches, &schema, &[Event { event_type: "buy".into(), ..stored }]));
            }
        }
    }
}

#[test]
fn a_local_time_in_a_property_is_converted_and_found_in_both_readings() {
    let schema = create_schema(PropertyType::String);
    let options = ReadOptions { timezone: jiff::tz::TimeZone::get("America/New_York").ok(), ..ReadOptions::default() };
    let read_bytes =
        |bytes| Vec::from_iter(open_bytes(bytes, &options).read_batches(&schema).unwrap().map(Result::unwrap));
    let times = TimestampSecondArray::from(vec![MARCH_FIRST + 3600, MARCH_FIRST, 253_402_300_799]);
    let typed = read_bytes(encode_arrow(vec![("value", Arc::new(times))]));
    let events = Vec::from_iter(typed[0].iter_events());
    assert_eq!(get_values(&events), ["2026-03-01T06:00:00Z", "2026-03-01", "9999-12-31T23:59:59Z"].map(Value::from));
    assert!(!is_refused(&typed, &schema, &events));
    for old_text in ["2026-03-01T01:00:00Z", "2026-03-01 01:00:00"] {
        assert!(is_refused(&typed, &schema, &[set_property(&events[0], "value", old_text.into())]), "{old_text}");
    }
    assert!(is_refused(&read_bytes(build_value_csv(',', &["2026-03-01 01:00:00"]).into_bytes()), &schema, &events));
}

#[test]
fn decimals_are_compared_at_the_precision_of_the_dataset() {
    let schema = Schema::with_properties([("bid", PropertyType::Decimal), ("region", PropertyType::String)]).unwrap();
    let read_row = |values: &str| {
        let text = format!("user_id,timestamp,event_type,bid,region\nu,1800000000,bid,{values}\n");
        read_files(&[("0", text)], &schema).unwrap()
    };
    for (stored_values, precision, expected) in [
        ("0.0000121,", IdentityPrecision::Exact, false),
        ("0.0000124,", IdentityPrecision::Exact, true),
        ("0.000012,", IdentityPrecision::Rounded, true),
    ] {
        let stored = [read_row(stored_values)[0].get_event(0)];
        assert_eq!(
            is_refused_at_precision(&read_row("0.0000124,NA"), &schema, &stored, precision),
            expected,
            "{stored_values}"
        );
    }
}

#[test]
fn one_old_row_is_found_at_any_index() {
    let rows = String::from_iter((100..200).map(|user| format!("{user}.0,1800000000,click\n")));
    let batches = read_files(&[("0", format!("user_id,timestamp,event_type\n{rows}"))], &Schema::default()).unwrap();
    for (event, user) in batches[0].iter_events().zip(100..) {
        let old_event = Event { user_id: OwnedId::parse(&format!("{user}.0")), ..event };
        assert!(is_refused(&batches, &Schema::default(), &[old_event]), "{user}");
    }
}

#[test]
fn a_float_id_is_found_under_its_other_reading() {
    let schema = Schema::default();
    for header in ["user_id,timestamp,event_type,event_id", "event_id,timestamp,event_type,user_id"] {
        for id in ["7.0", "-0.0", "1.2345678E7", "1.01e2"] {
            for quote in ["", "\""] {
                let rows = [id, "07"].map(|id| format!("{quote}{id}{quote},{quote}1800000000{quote},click,a\n"));
                let text = format!("{header}\n{}", rows.concat());
                let [texts, integers] = ["text", "integer"].map(|reading| {
                    let options = ReadOptions { float_labels: reading.parse().ok(), ..ReadOptions::default() };
                    open_bytes(&text, &options).read_batches(&schema).unwrap().map(Result::unwrap).collect::<Vec<_>>()
                });
                for (batches, other_batches) in [(&texts, &integers), (&integers, &texts)] {
                    assert!(is_refused(batches, &schema, &[other_batches[0].get_event(0)]), "{text}");
                    assert!(!is_refused(batches, &schema, &[batches[0].get_event(0)]), "{text}");
                }
            }
        }
    }
}

#[test]
fn a_quoted_float_is_found_as_a_former_event_id() {
    let files = [("0", "user_id,timestamp,event_type,eventId\n\"u\",\"1800000000\",\"click\",\"101.0\"\n")];
    let old_event = read_files(&files, &Schema::default()).unwrap()[0].get_event(0);
    let schema = Schema::with_properties([("eventId", PropertyType::String)]).unwrap();
    assert!(is_refused(&read_files(&files, &schema).unwrap(), &schema, &[old_event]));
}

#[test]
fn a_row_whose_quote_enclosed_the_next_rows_is_found() {
    let schema = Schema::with_properties([("value", PropertyType::String), ("size", PropertyType::String)]).unwrap();
    let rows = "u\t1800000000\tclick\t\"red\ts\nv\t1800000000\tclick\t55\"\tl\n";
    let batches =
        read_files(&[("0", format!("user_id\ttimestamp\tevent_type\tvalue\tsize\n{rows}"))], &schema).unwrap();
    let old_event = set_property(&batches[0].get_event(0), "value", "red\ts\nv\t1800000000\tclick\t55".into());
    assert!(is_refused(&batches, &schema, &[set_property(&old_event, "size", "l".into())]));
}

#[test]
fn a_time_in_an_arrow_string_is_found_in_every_encoding() {
    let texts = Vec::from_iter((0..2_000).map(|index| format!("2026-03-13 10:{:02}:{:02}", index / 60, index % 60)));
    let distinct_texts = || std::iter::once(None).chain(texts.iter().map(|text| Some(text.as_str())));
    let arrays: [ArrayRef; 3] = [
        Arc::new(StringArray::from_iter(distinct_texts())),
        Arc::new(DictionaryArray::<Int32Type>::from_iter(distinct_texts())),
        Arc::new(DictionaryArray::<Int32Type>::from_iter(distinct_texts().take(2).chain([None; 100]))),
    ];
    let schema = create_schema(PropertyType::String);
    for array in arrays {
        let batches = read_files(&[("0", encode_arrow(vec![("value", array)]))], &schema).unwrap();
        let create_event = |text: &str| set_property(&batches[0].get_event(1), "value", text.into());
        assert!(is_refused(&batches, &schema, &[create_event("2026-03-13T10:00:00Z")]));
        assert!(!is_refused(&batches, &schema, &[create_event("2026-03-13T11:00:00Z")]));
    }
}

#[test]
fn dates_with_exchanged_day_and_month_are_distinct() {
    let schema = create_schema(PropertyType::String);
    for (text, stored_text) in [("3/4/2026 10:00", "4/3/2026 10:00"), ("2026-03-04", "2026-04-03")] {
        let batches = read_files(&[("0", build_value_csv(',', &[text]))], &schema).unwrap();
        assert!(!is_refused(&batches, &schema, &[set_property(&batches[0].get_event(0), "value", stored_text.into())]));
    }
}

#[test]
fn a_row_with_a_null_event_id_is_found_with_that_id_and_without_one() {
    let schema = create_schema(PropertyType::String);
    for (value, old_value) in [("NA", Value::Null), ("120.0", "120.0".into())] {
        let text = format!("user_id,timestamp,event_type,event_id,value\nu,1800000000,click,NULL,{value}\n");
        let batches = read_files(&[("0", text)], &schema).unwrap();
        let event = batches[0].get_event(0);
        let other_event = set_property(&event, "value", "shoes".into());
        let event_with_id = Event { event_id: OwnedId::parse("NULL"), ..other_event.clone() };
        for old_event in [event_with_id, set_property(&event, "value", old_value)] {
            assert!(is_refused(&batches, &schema, &[old_event.clone(), other_event.clone()]), "{old_event:?}");
            assert!(!is_refused(&batches, &schema, &[old_event, event.clone()]), "{value}");
        }
        assert!(!is_refused(&batches, &schema, &[other_event]), "{value}");
    }
}

#[test]
fn every_row_with_a_stored_reading_has_its_own_error() {
    let rows = String::from_iter((100..110).map(|user| format!("{user}.0,1800000000,click\n")));
    let batches = read_files(&[("0", format!("user_id,timestamp,event_type\n{rows}"))], &Schema::default()).unwrap();
    let old_events = ["107.0", "102.0"].map(|id| Event { user_id: OwnedId::parse(id), ..batches[0].get_event(0) });
    let stored_batches = [EventBatch::from_events(&Schema::default(), &old_events)];
    let errors = list_reload_errors(&batches, &stored_batches, IdentityPrecision::Exact.into());
    assert_eq!(Vec::from_iter(errors.keys().copied()), [(0, 2), (0, 7)]);
    assert!(errors[&(0, 7)].message.contains("107.0"));
}
