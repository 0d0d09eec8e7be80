//! A value's reading depends neither on how rows are divided, nor on the format, the path or an unrelated column.

use std::collections::BTreeMap;
use std::io::Read;
use std::sync::Arc;

use arrow_array::{ArrayRef, Float32Array, Int64Array, RecordBatch, StringArray, TimestampSecondArray};
use proptest::prelude::*;
use userseq_formats::{Format, Input, ReadOptions, Result, add_new_properties, open_inputs, read_body, read_stream};
use userseq_model::{Event, EventBatch, PropertyType, Schema, Value};

use crate::round_trip::get_proptest_config;
use crate::support::*;

const HEADER: &str = "user_id,timestamp,event_type";
const KEYS: &str = "u,1800000000,click";
pub const MARCH_FIRST: i64 = 1_772_323_200;

pub fn encode_arrow(columns: Vec<(&str, ArrayRef)>) -> Vec<u8> {
    let row_count = columns[0].1.len();
    let repeat = |text| Arc::new(StringArray::from(vec![text; row_count])) as ArrayRef;
    let timestamps = Arc::new(Int64Array::from(vec![1_800_000_000; row_count]));
    let keys = [("user_id", repeat("u")), ("timestamp", timestamps), ("event_type", repeat("click"))];
    let keys = keys.into_iter().filter(|(key, _)| columns.iter().all(|(name, _)| name != key));
    let batch = RecordBatch::try_from_iter(keys.chain(columns.clone())).unwrap();
    let mut writer = arrow_ipc::writer::StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

pub fn create_schema(property_type: PropertyType) -> Schema {
    Schema::with_properties([("value", property_type)]).unwrap()
}

/// Writes `files` below a new directory, and reads them as one load.
pub fn read_files(files: &[(&str, impl AsRef<[u8]>)], schema: &Schema) -> Result<Vec<EventBatch>> {
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in files {
        std::fs::create_dir_all(directory.path().join(name).parent().unwrap()).unwrap();
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    let mut batches = Vec::new();
    for input in open_inputs(&[directory.path().to_owned()], &ReadOptions::default())? {
        batches.extend(input.read_batches(schema)?.collect::<Result<Vec<_>>>()?);
    }
    Ok(batches)
}

fn list_events(batches: &[EventBatch]) -> Vec<Event> {
    batches.iter().flat_map(EventBatch::iter_events).collect()
}

fn read_as_stream(bytes: impl Into<Vec<u8>>, options: &ReadOptions, schema: &Schema) -> Result<Vec<Event>> {
    collect_events(read_stream("pipe", Box::new(std::io::Cursor::new(bytes.into())), options, schema)?.into_batches())
}

/// A row's number of hours after [`MARCH_FIRST`], its `bid` in 128ths, and its `label`.
type Row = (i64, u16, &'static str);

/// Encodes `rows` as pandas does, with the spelling of `hour` that an Arrow timestamp gets.
fn encode_rows(rows: &[Row], format: Format) -> Vec<u8> {
    let get_bid = |row: &Row| 16.0 + f32::from(row.1) / 128.0;
    let format_hour = |row: &Row| match (row.0 / 24 + 1, row.0 % 24) {
        (day, 0) => format!("2026-03-0{day}"),
        (day, hour) => format!("2026-03-0{day}T{hour:02}:00:00Z"),
    };
    // The shortest spelling has at most six places here, and a fixed precision rounds ties to even.
    let format_bid = |row: &Row| {
        let spellings = (0..).map(|place_count| format!("{:.place_count$}", get_bid(row)));
        spellings.take(7).find(|text| text.parse() == Ok(get_bid(row))).unwrap()
    };
    let format_csv = |row: &Row| format!("{KEYS},{},{},\"{}\"\n", format_hour(row), format_bid(row), row.2);
    let format_json = |row: &Row| {
        let keys = r#""user_id":"u","timestamp":1800000000,"event_type":"click""#;
        format!("{{{keys},\"hour\":{:?},\"bid\":{},\"label\":{:?}}}\n", format_hour(row), format_bid(row), row.2)
    };
    match format {
        Format::Csv => format!("{HEADER},hour,bid,label\n{}", String::from_iter(rows.iter().map(format_csv))).into(),
        Format::Ndjson => String::from_iter(rows.iter().map(format_json)).into(),
        _ => encode_arrow(vec![
            (
                "hour",
                Arc::new(TimestampSecondArray::from_iter_values(rows.iter().map(|row| MARCH_FIRST + row.0 * 3600))),
            ),
            ("bid", Arc::new(Float32Array::from_iter_values(rows.iter().map(get_bid)))),
            ("label", Arc::new(StringArray::from_iter_values(rows.iter().map(|row| row.2)))),
        ]),
    }
}

proptest! {
    #![proptest_config(get_proptest_config(100))]

    #[test]
    fn any_division_of_rows_gives_the_same_events_in_every_format_and_path(
        parts in prop::collection::vec(
            (
                prop::collection::vec((prop::sample::select(&[0_i64, 1, 24, 30][..]), 0..2_000_u16, prop::sample::select(&["3,7", "120.0", "NA"][..])), 1..4),
                prop::sample::select(&[Format::Csv, Format::Ndjson, Format::Arrow][..]),
            ),
            1..5,
        )
    ) {
        use PropertyType::{Decimal, String};
        let schema = Schema::with_properties([("hour", String), ("bid", Decimal), ("label", String)]).unwrap();
        let rows = Vec::from_iter(parts.iter().flat_map(|(rows, _)| rows.clone()));
        let expected = list_events(&read_files(&[("all", encode_rows(&rows, Format::Arrow))], &schema)?);
        let (mut files, mut bodies, mut streams) = (Vec::new(), Vec::new(), Vec::new());
        for ((rows, format), name) in parts.iter().zip(["0", "1", "2", "3"]) {
            let bytes = encode_rows(rows, *format);
            bodies.extend(list_events(&read_body(bytes.clone().into(), *format, &schema)?.batches));
            streams.extend(read_as_stream(bytes.clone(), &ReadOptions::default(), &schema)?);
            files.push((name, bytes));
        }
        assert_eq!(list_events(&read_files(&files, &schema)?), expected);
        assert_eq!((&bodies, &streams), (&expected, &expected));
    }
}

#[test]
fn another_column_never_turns_a_fraction_into_thousands() {
    let text = format!("{HEADER},value,categories\n{KEYS},1.125,\"3,7\"\n");
    let read = |other_type| {
        let schema = Schema::with_properties([("value", PropertyType::Decimal), ("categories", other_type)]).unwrap();
        collect_events(open_bytes(&text, &ReadOptions::default()).read_batches(&schema)?)
    };
    assert_eq!(get_values(&read(PropertyType::String).unwrap()), [Value::from_millionths(1_125_000)]);
    assert_error(read(PropertyType::Decimal), &["1.125", "--decimal-separator"]);
}

#[test]
fn all_files_of_a_load_settle_a_value() {
    let cases = [
        (PropertyType::String, "120.0", "119.0.1", Value::from("120.0")),
        (PropertyType::String, "13/03/2026", "soon", "13/03/2026".into()),
        (PropertyType::String, "01/03/2026", "13/03/2026", "2026-03-01".into()),
        (PropertyType::Decimal, "1.250", "\"3,5\"", Value::from_millionths(1_250_000_000)),
    ];
    for (property_type, field, other_field, expected) in cases {
        let files = [("0.csv", build_value_csv(',', &[field])), ("1.csv", build_value_csv(',', &[other_field]))];
        assert_eq!(get_values(&list_events(&read_files(&files, &create_schema(property_type)).unwrap()))[0], expected);
    }
}

#[test]
fn files_that_prove_opposite_separators_settle_no_value() {
    let header = "user_id,timestamp,event_type,price,rate\n";
    let schema = Schema::with_properties(["price", "rate"].map(|name| (name, PropertyType::Decimal))).unwrap();
    let read_rate = |rate: &str| {
        let point_file = ("0.csv", format!("{header}ana,2026-11-02,buy,19.99,{rate}\n"));
        read_files(&[point_file, ("1.csv", format!("{header}ben,2026-11-02,buy,\"19,99\",\"1,5\"\n"))], &schema)
    };
    assert_error(read_rate("1.125"), &["--decimal-separator"]);
    assert_eq!(list_events(&read_rate("1.5").unwrap()).len(), 2);
}

#[test]
fn a_million_in_a_numeric_property_proves_the_thousands_separator() {
    for fields in [["1.250", "12.750.000"], ["1,250", "12,750,000"]] {
        let arrow = encode_arrow(vec![("value", Arc::new(StringArray::from(fields.to_vec())))]);
        for bytes in [build_value_csv('\t', &fields).into_bytes(), arrow] {
            let events = read_typed(bytes, PropertyType::Integer).unwrap();
            assert_eq!(get_values(&events), [1_250, 12_750_000].map(Value::Integer), "{fields:?}");
        }
    }
    let contradiction = build_value_csv(',', &["1.250", "12.750.000", "0.5"]);
    assert_error(read_typed(contradiction, PropertyType::Decimal), &["row 2", "--decimal-separator"]);
}

#[test]
fn a_million_with_points_affects_other_columns_only_in_a_numeric_property() {
    let read_value = |other_type| {
        let schema = Schema::with_properties([("value", PropertyType::Decimal), ("other", other_type)]).unwrap();
        let batches = read_files(&[("0", format!("{HEADER},value,other\n{KEYS},9.500,192.168.100.200\n"))], &schema);
        batches.map(|batches| get_values(&list_events(&batches)))
    };
    assert_error(read_value(PropertyType::Integer), &["\"value\"", "--decimal-separator"]);
    for other_type in [PropertyType::String, PropertyType::Unknown] {
        assert_eq!(read_value(other_type).unwrap(), [Value::from_millionths(9_500_000)]);
    }
}

#[test]
fn a_stream_refuses_what_only_its_other_rows_could_settle() {
    let cases = [
        (',', "120.0", PropertyType::String, "--float-labels"),
        (',', "2026/12/31", PropertyType::String, "--date-order"),
        (',', "NA", PropertyType::Unknown, "dataset put"),
        (',', r#""27\"""#, PropertyType::String, "--quoting"),
        ('\t', "27\" monitor", PropertyType::String, "--quoting"),
    ];
    for (delimiter, field, property_type, expected_fix) in cases {
        let text = build_value_csv(delimiter, &[field]);
        assert_error(read_as_stream(text, &ReadOptions::default(), &create_schema(property_type)), &[expected_fix]);
    }
}

/// Reads `text` as a stream, and asserts that the outcome is the same if each line arrives by itself.
fn read_at_both_speeds(text: &str, options: &ReadOptions, schema: &Schema) -> Result<Vec<Event>> {
    let mut reader: Box<dyn Read + Send> = Box::new(std::io::empty());
    for line in text.split_inclusive('\n') {
        reader = Box::new(reader.chain(std::io::Cursor::new(line.to_owned())));
    }
    let slow_outcome = collect_events(read_stream("pipe", reader, options, schema)?.into_batches());
    let outcome = read_as_stream(text, options, schema);
    assert_eq!(widen_integers(&slow_outcome), widen_integers(&outcome));
    outcome
}

/// Converts the integers of `outcome` to decimals, as a dataset does once a later batch has a fraction.
fn widen_integers(outcome: &Result<Vec<Event>>) -> std::result::Result<Vec<Event>, String> {
    let mut events = outcome.as_ref().map_err(|error| format!("{error:?}"))?.clone();
    for value in events.iter_mut().flat_map(|event| event.properties.values_mut()) {
        if let Value::Integer(integer) = *value {
            *value = Value::from_millionths(integer * 1_000_000);
        }
    }
    Ok(events)
}

#[test]
fn a_stream_reads_no_fraction_beside_a_decimal_comma() {
    let read = |fields: &[&str], options: &ReadOptions| {
        read_at_both_speeds(&build_value_csv(',', fields), options, &create_schema(PropertyType::Decimal))
    };
    let comma = ReadOptions { decimal_separator: "comma".parse().ok(), ..ReadOptions::default() };
    let skipping = ReadOptions { rejected_rows: Some(Arc::default()), ..ReadOptions::default() };
    for proof in ["12.750.000", "\"3,5\""] {
        for fields in [&["1.250", proof][..], &[proof, "1.250"], &["1.250", "0.75", proof]] {
            assert_error(read(fields, &ReadOptions::default()), &["--decimal-separator"]);
        }
        assert_error(read(&["1.250", proof], &skipping), &["row 3", "were read as fractions"]);
        assert_eq!(read(&["1.250", "0.75", proof, "2.125"], &skipping).unwrap().len(), 3);
        assert_eq!(get_values(&read(&["1.250", proof], &comma).unwrap())[0], Value::from_millionths(1_250_000_000));
        assert_eq!(read(&[proof, "0.75"], &ReadOptions::default()).unwrap().len(), 2);
    }
    let events = read(&["1.250", "0.75", "2.125"], &ReadOptions::default()).unwrap();
    assert_eq!(get_values(&events), [1_250_000, 750_000, 2_125_000].map(Value::from_millionths));
}

#[test]
fn a_stream_merges_no_float_id_beside_text_ids() {
    for quote in ["", "\""] {
        let read = |ids: [&str; 2], reading: &str| {
            let rows = ids.map(|id| format!("{quote}{id}{quote},{quote}1800000000{quote},click\n")).concat();
            let options = ReadOptions { float_labels: reading.parse().ok(), ..ReadOptions::default() };
            let events = read_at_both_speeds(&format!("{HEADER}\n{rows}"), &options, &Schema::default())?;
            Result::Ok(Vec::from_iter(events.iter().map(|event| event.user_id.as_id().to_string())))
        };
        assert_error(read(["07", "7.0"], ""), &["--float-labels integer or text"]);
        assert_eq!(read(["07", "7.0"], "text").unwrap(), ["07", "7.0"]);
        for reading in ["", "text"] {
            assert_error(read(["7.0", "07"], reading), &["--float-labels integer or verbatim"]);
            assert_eq!(read(["7.0", "8"], reading).unwrap(), ["7", "8"]);
        }
        assert_eq!(read(["7.0", "07"], "verbatim").unwrap(), ["7.0", "07"]);
        assert_eq!(read(["7.0", "07"], "integer").unwrap(), ["7", "07"]);
    }
}

#[test]
fn the_first_value_of_a_stream_types_a_property_for_all_chunks() {
    let fields = ["beta", "1.10", "TRUE", "NA"];
    let (text, schema) = (build_value_csv(',', &fields), create_schema(PropertyType::Unknown));
    let events = read_at_both_speeds(&text, &ReadOptions::default(), &schema).unwrap();
    assert_eq!(get_values(&events), fields.map(Value::from));
}

#[test]
fn a_rejected_row_of_an_arrow_stream_proves_no_separator() {
    let create_strings = |texts: [&str; 2]| Arc::new(StringArray::from(texts.to_vec())) as ArrayRef;
    let bytes = encode_arrow(vec![("price", create_strings(["3,5", "1.250"])), ("tax", create_strings(["bad", "1"]))]);
    let schema = Schema::with_properties(["price", "tax"].map(|name| (name, PropertyType::Decimal))).unwrap();
    let options = ReadOptions { rejected_rows: Some(Arc::default()), ..ReadOptions::default() };
    assert_eq!(read_as_stream(bytes, &options, &schema).unwrap().len(), 1);
}

proptest! {
    #![proptest_config(get_proptest_config(500))]

    #[test]
    fn a_rejected_row_changes_no_other_row_of_a_stream(
        rows in prop::collection::vec(
            (
                prop::sample::select(&["ana", "7.0", "07"][..]),
                prop::sample::select(&["1800000000", "bad"][..]),
                prop::array::uniform2(prop::sample::select(&["", "4", "0.75", "1.250", "\"3,5\"", "beta", "true"][..])),
            ),
            1..6,
        ),
        reading in prop::sample::select(&["", "text"][..]),
    ) {
        let schema = Schema::with_properties([("tax", PropertyType::Unknown), ("price", PropertyType::Decimal)]).unwrap();
        let read = |lines: &str| {
            let options = ReadOptions {
                float_labels: reading.parse().ok(),
                rejected_rows: Some(Arc::default()),
                ..ReadOptions::default()
            };
            read_at_both_speeds(&format!("{HEADER},tax,price\n{KEYS},,\n{lines}"), &options, &schema).ok()
        };
        let (mut all_lines, mut valid_lines) = (String::new(), String::new());
        for (id, timestamp, [tax, price]) in rows {
            let line = format!("{id},{timestamp},click,{tax},{price}\n");
            all_lines += &line;
            let events = read(&all_lines);
            assert_eq!(events, read(&format!("{valid_lines}{line}")));
            if events != read(&valid_lines) {
                assert_ne!(timestamp, "bad");
                valid_lines += &line;
            }
        }
    }

    #[test]
    fn a_stream_fails_or_has_the_events_of_its_file(
        rows in prop::collection::vec(
            (
                prop::sample::select(&["ana", "7", "7.0", "07"][..]),
                prop::array::uniform2(prop::sample::select(&["", "4", "0.75", "1.250", "12.750.000", "\"3,5\""][..])),
            ),
            1..4,
        ),
        reading in prop::sample::select(&["", "text", "integer", "verbatim"][..]),
    ) {
        let lines = rows.iter().map(|(id, [price, tax])| format!("{id},1800000000,click,{price},{tax}\n"));
        let text = format!("{HEADER},price,tax\n{}", String::from_iter(lines));
        let schema = Schema::with_properties(["price", "tax"].map(|name| (name, PropertyType::Decimal))).unwrap();
        let options = ReadOptions { float_labels: reading.parse().ok(), ..ReadOptions::default() };
        if let Ok(events) = read_at_both_speeds(&text, &options, &schema) {
            assert_eq!(events, collect_events(open_bytes(&text, &options).read_batches(&schema)?)?);
        }
    }
}

#[test]
fn a_column_of_the_file_takes_precedence_even_where_it_is_null() {
    let json_row = r#"{"user_id":"u","timestamp":1800000000,"event_type":"click","value":null}"#;
    for (name, text) in [("value=de/0.csv", build_value_csv(',', &[""])), ("value=de/0.json", json_row.to_owned())] {
        for property_type in [PropertyType::String, PropertyType::Unknown] {
            let batches = read_files(&[(name, &text)], &create_schema(property_type)).unwrap();
            assert_eq!(get_values(&list_events(&batches)), [Value::Null]);
        }
    }
}

#[test]
fn partition_values_come_from_the_resolved_path() {
    let directory = tempfile::tempdir().unwrap();
    for name in ["value=de", "other=1", "value=1%2C000"] {
        std::fs::create_dir(directory.path().join(name)).unwrap();
        std::fs::write(directory.path().join(name).join("0.csv"), format!("{HEADER}\n{KEYS}\n")).unwrap();
    }
    for (path, expected) in [("other=1/../value=de/0.csv", "de"), ("value=1%2C000/0.csv", "1,000")] {
        let (_, events) =
            load_input(&Input::open(directory.path().join(path), &ReadOptions::default()).unwrap()).unwrap();
        assert_eq!(events[0].properties, [("value".to_owned(), expected.into())].into());
    }
}

#[test]
fn the_partition_null_is_text_beside_the_marker_of_hive() {
    let text = format!("{HEADER}\n{KEYS}\n");
    let files = [("value=NULL/0.csv", &text), ("value=__HIVE_DEFAULT_PARTITION__/0.csv", &text)];
    let read = |files| get_values(&list_events(&read_files(files, &create_schema(PropertyType::String)).unwrap()));
    assert_eq!(read(&files), ["NULL".into(), Value::Null]);
    assert_eq!(read(&files[..1]), [Value::Null]);
}

#[test]
fn a_float_id_beside_text_ids_needs_an_option() {
    let text = format!("{HEADER}\n7.0,1800000000,click\n07,1800000000,click\n");
    assert_error(load(&text), &["7.0", "--float-labels"]);
    for (reading, expected) in [("text", "7.0"), ("integer", "7")] {
        let options = ReadOptions { float_labels: reading.parse().ok(), ..ReadOptions::default() };
        assert_eq!(load_with(&text, &options).unwrap().1[0].user_id.as_id().to_string(), expected);
    }
}

#[test]
fn a_quoted_float_id_beside_text_ids_needs_an_option_if_its_timestamp_is_quoted() {
    for (column, other_column) in [("user_id", "event_id"), ("event_id", "user_id")] {
        let format_file = |timestamp| {
            let rows = ["7.0", "07"].map(|id| format!("\"{id}\",{timestamp},click,a\n"));
            format!("{column},timestamp,event_type,{other_column}\n{}", rows.concat())
        };
        let read_first_id = |text: &str, reading: &str| {
            let options = ReadOptions { float_labels: reading.parse().ok(), ..ReadOptions::default() };
            let batch = open_bytes(text, &options).read_batches(&Schema::default())?.next().unwrap()?;
            Result::Ok(if column == "user_id" { batch.user_ids } else { batch.event_ids }.get(0).to_string())
        };
        let text = format_file("\"1800000000\"");
        assert_error(read_first_id(&text, ""), &[column, "7.0", "--float-labels"]);
        assert_eq!(["text", "integer"].map(|reading| read_first_id(&text, reading).unwrap()), ["7.0", "7"]);
        assert_eq!(read_first_id(&format_file("1800000000"), "").unwrap(), "7.0");
    }
}

#[test]
fn a_part_with_float_ids_conflicts_with_text_ids_unless_they_are_read_as_integers() {
    for quote in ["", "\""] {
        for (reading, expected) in [("", true), ("text", true), ("integer", false)] {
            let options = ReadOptions { float_labels: reading.parse().ok(), ..ReadOptions::default() };
            let [left, right] = ["7.0", "07"].map(|id| {
                let text = format!("{HEADER}\n{quote}{id}{quote},{quote}1800000000{quote},click\n");
                Input::list_part_readings(&[open_bytes(text, &options)], &Schema::default()).unwrap()
            });
            assert_eq!(do_readings_conflict(&left, &right), expected, "{quote}{reading}{quote}");
        }
    }
}

#[test]
fn a_code_does_not_become_a_number() {
    for field in ["02134", "007", "0999", "+4915100"] {
        assert_error(read_typed(build_value_csv(',', &[field]), PropertyType::Integer), &[field, "leading zero"]);
    }
    let events = read_typed(build_value_csv(',', &["03", "+120", "0930"]), PropertyType::Integer).unwrap();
    assert_eq!(get_values(&events), [3, 120, 930].map(Value::Integer));
}

#[test]
fn distinct_columns_do_not_become_one_property() {
    let format_row =
        |name| format!("{{\"userId\":\"u\",\"timestamp\":1800000000,\"event_type\":\"buy\",\"{name}\":1}}\n");
    let text = format_row("Value ($)") + &format_row("Value (¥)");
    assert_error(load(&text), &["Value ($)", "Value (¥)", "--rename"]);
    assert_error(read_typed(&text, PropertyType::Integer), &["Value ($)", "Value (¥)", "--rename"]);
    let [mut flat, nested] =
        ["order_total", "order.total"].map(|name| Schema::with_properties([(name, PropertyType::Integer)]).unwrap());
    assert!(add_new_properties(&mut flat, &nested.properties).unwrap_err().message.contains("--rename"));
}

#[test]
fn an_empty_column_may_be_the_parent_of_others() {
    let encode = |parent: Option<&str>| {
        let [parent, city] = [parent, Some("Lyon")].map(|text| Arc::new(StringArray::from(vec![text])) as ArrayRef);
        encode_arrow(vec![("geo", parent), ("geo.city", city)])
    };
    let (schema, events) = load(format!("{HEADER},geo,geo.city\n{KEYS},,Lyon\n")).unwrap();
    assert_eq!(events[0].properties, [("geo.city".to_owned(), "Lyon".into())].into());
    assert_eq!(load(encode(None)).unwrap().1, events);
    assert_error(read_files(&[("0", encode(Some("x")))], &schema), &["\"geo\"", "unknown column"]);
    assert_error(read_files(&[("0", format!("{HEADER},geo\n{KEYS},x\n"))], &schema), &["\"geo\"", "unknown column"]);
}

#[test]
fn a_lookup_key_is_read_like_its_property() {
    let cases = [
        (PropertyType::Boolean, "code,label\nTrue,a", "true"),
        (PropertyType::Boolean, r#"{"code":false}"#, "false"),
        (PropertyType::Decimal, "code,label\n19.50,a", "19.5"),
        (PropertyType::Decimal, r#"{"code":0.25}"#, "0.25"),
        (PropertyType::Unknown, "code,label\n19.5,a", "19.5"),
        (PropertyType::Unknown, "code,label\n7,a", "7"),
        (PropertyType::Unknown, "code,label\n1.10,a\n2.0.1,b", "1.10"),
        (PropertyType::String, "code,label\n1.10,a\n2.0.1,b", "1.10"),
        (PropertyType::Unknown, r#"{"code":"1.10"}"#, "1.10"),
        (PropertyType::Integer, "code,label\nother,a", "other"),
        (PropertyType::Boolean, "code,label\nNULL,a", "NULL"),
        (PropertyType::String, "code,label\n19.50,a", "19.50"),
        (PropertyType::String, "code,label\n13/03/2026,a", "13/03/2026"),
        (PropertyType::String, "code,label\n01/03/2026,a\n13/03/2026,b", "01/03/2026"),
        (PropertyType::String, "code,last_day\n01/03/2026,31/03/2026", "2026-03-01"),
        (PropertyType::String, "code,label\n2.0,a\n2.1.3,b", "2.0"),
        (PropertyType::String, "code,label\n spring ,a", "spring"),
        (PropertyType::String, "code,label\nNA,a", "NA"),
        (PropertyType::String, "\"code\"\t\"label\"\n\"north\"\t\"a\"", "north"),
    ];
    for (key_type, text, expected) in cases {
        let options =
            ReadOptions { table_key: Some("code".into()), table_key_type: Some(key_type), ..ReadOptions::default() };
        assert_eq!(load_with(text, &options).unwrap().1[0].user_id.as_id().to_string(), expected, "{text}");
    }
}

#[test]
fn a_lookup_key_whose_spelling_depends_on_an_undecided_type_is_refused() {
    let options = ReadOptions {
        table_key: Some("code".into()),
        table_key_type: Some(PropertyType::Unknown),
        ..ReadOptions::default()
    };
    for key in ["1,10", "1 950", "1.950,5"] {
        assert_error(load_with(format!("code;label\n{key};a"), &options), &[key, "dataset put"]);
    }
}

#[test]
fn a_body_reports_the_columns_that_a_later_schema_could_read_differently() {
    use PropertyType::{String, Unknown};
    let schema = Schema::with_properties([("ad_group", String), ("country", Unknown)]).unwrap();
    for (column, expected) in [("ad_group", false), ("adGroup", true), ("country", true)] {
        let bytes = format!("{HEADER},{column}\n{KEYS},NULL\n").into();
        let body = userseq_formats::read_body(bytes, userseq_formats::Format::Csv, &schema).unwrap();
        assert_eq!(body.has_provisional_column, expected, "{column}");
    }
}

#[test]
fn words_that_stay_null_are_reported() {
    let count_notes = |fields, property_type| {
        let input = open_bytes(build_value_csv(',', fields), &ReadOptions::default());
        userseq_formats::describe_null_words(&[input], &create_schema(property_type)).unwrap().len()
    };
    assert_eq!(count_notes(&["NULL", ""], PropertyType::Unknown), 1);
    assert_eq!((count_notes(&["NA", "EU"], PropertyType::Unknown), count_notes(&["NA"], PropertyType::String)), (0, 0));
}

#[test]
fn an_untyped_column_of_words_that_may_be_text_needs_a_type() {
    for word in ["NA", "None"] {
        let text = build_value_csv(',', &[word, ""]);
        assert_error(load(&text), &["value", word, "dataset put"]);
        assert_error(read_typed(&text, PropertyType::Unknown), &["value", word, "dataset put"]);
        assert_eq!(get_values(&read_typed(&text, PropertyType::Integer).unwrap()), [Value::Null, Value::Null]);
    }
    let quoted_text = format!("\"user_id\",\"timestamp\",\"event_type\",\"value\"\n{KEYS},NA\n");
    for text in [quoted_text, build_value_csv(',', &["NULL"])] {
        assert_eq!(get_values(&load(text).unwrap().1), [Value::Null]);
    }
}

#[test]
fn a_nested_column_is_not_the_property_with_an_underscore() {
    let schema = Schema::with_properties([("order_total", PropertyType::Integer)]).unwrap();
    let text = r#"{"user_id":"u","timestamp":1800000000,"event_type":"buy","order":{"total":700}}"#;
    assert_error(read_files(&[("0", text)], &schema), &["order.total", "--rename"]);
    let options = ReadOptions { renames: vec![("order.total".into(), "order_total".into())], ..ReadOptions::default() };
    let events = collect_events(open_bytes(text, &options).read_batches(&schema).unwrap()).unwrap();
    assert_eq!(events[0].properties["order_total"], Value::Integer(700));
}

#[test]
fn an_unpaired_surrogate_is_reported_with_its_column() {
    let text = r#"{"user_id":"u","timestamp":1800000000,"event_type":"buy","page":{"title":"hi \ud83d"}}"#;
    let schema = Schema::with_properties([("page.title", PropertyType::String)]).unwrap();
    assert_error(read_files(&[("0", text)], &schema), &["column \"page.title\"", "surrogate"]);
    let options = ReadOptions { renames: vec![("page.title".into(), String::new())], ..ReadOptions::default() };
    assert_eq!(load_with(text, &options).unwrap().1.len(), 1);
}

/// A type, a field, and another field of the same column that changes its reading.
const OVERTURNED_READINGS: [(PropertyType, &str, &str); 4] = [
    (PropertyType::Integer, "1.250", "12.750.000"),
    (PropertyType::String, "120.0", "119.0.1"),
    (PropertyType::String, "13/03/2026", "soon"),
    (PropertyType::Decimal, "1.250", "\"3,5\""),
];

#[test]
fn a_joined_survey_gives_separate_readers_the_readings_of_one_load() {
    for (property_type, field, other_field) in OVERTURNED_READINGS {
        let (schema, texts) =
            (create_schema(property_type), [field, other_field].map(|field| build_value_csv(',', &[field])));
        let expected = list_events(&read_files(&[("0", &texts[0]), ("1", &texts[1])], &schema).unwrap());
        let mut inputs = texts.map(|text| open_bytes(text, &ReadOptions::default()));
        let load_survey =
            Input::join_part_surveys(inputs.iter().map(|input| input.encode_survey().unwrap()).collect()).unwrap();
        for ((input, expected_event), expected_use) in inputs.iter_mut().zip(expected).zip([true, false]) {
            let is_survey_used = input.detect_survey_use();
            input.read_batches(&schema).unwrap().for_each(drop);
            assert_eq!(is_survey_used.load(std::sync::atomic::Ordering::Relaxed), expected_use, "{field}");
            input.set_load_survey(load_survey.clone()).unwrap();
            assert_eq!(collect_events(input.read_batches(&schema).unwrap()).unwrap(), [expected_event]);
        }
    }
}

#[test]
fn separate_readers_infer_the_types_of_one_load() {
    for (other_field, expected_type) in [("1.234.567", PropertyType::Integer), ("1.5", PropertyType::Decimal)] {
        let mut inputs =
            ["1.234", other_field].map(|field| open_bytes(build_value_csv(';', &[field]), &ReadOptions::default()));
        assert_eq!(inputs.each_ref().map(|input| input.do_types_need_load_survey().unwrap()), [true, false]);
        let surveys = inputs.iter().map(|input| input.encode_survey().unwrap()).collect();
        inputs[0].set_load_survey(Input::join_part_surveys(surveys).unwrap()).unwrap();
        let evidence = inputs.map(|input| input.collect_type_evidence().unwrap());
        assert_eq!(Input::join_type_evidence(&evidence).unwrap().0, create_schema(expected_type));
    }
}

#[test]
fn parts_conflict_only_if_one_overturns_a_reading_of_the_other() {
    let has_conflict = |property_type, parts: [&[&str]; 2], options: &ReadOptions| {
        let [left, right] = parts.map(|fields| {
            Input::list_part_readings(
                &[open_bytes(build_value_csv(',', fields), options)],
                &create_schema(property_type),
            )
            .unwrap()
        });
        do_readings_conflict(&left, &right)
    };
    let default_options = ReadOptions::default();
    for (property_type, field, other_field) in OVERTURNED_READINGS {
        assert!(has_conflict(property_type, [&[field], &[field, other_field]], &default_options), "{field}");
        assert!(!has_conflict(property_type, [&[field], &[field, ""]], &default_options), "{field}");
    }
    for parts in [[&["120.0"][..], &["17.2"]], [&["0.5"], &["\"3,5\""]], [&["1.250"], &["2"]]] {
        assert!(!has_conflict(PropertyType::Decimal, parts, &default_options), "{parts:?}");
    }
    assert!(has_conflict(PropertyType::Decimal, [&["1.250", "0.5"], &["\"3,5\""]], &default_options));
    for (field, expected) in [("13/03/2026", true), ("2026-03-13", false), ("NULL", false), ("soon", false)] {
        assert_eq!(has_conflict(PropertyType::String, [&[field], &["TBD"]], &default_options), expected, "{field}");
    }
    let options = ReadOptions { float_labels: "text".parse().ok(), ..ReadOptions::default() };
    assert!(has_conflict(PropertyType::String, [&["7.0"], &[""]], &default_options));
    assert!(!has_conflict(PropertyType::String, [&["7.0"], &[""]], &options));
    assert!(!has_conflict(PropertyType::String, [&["7.0", "7.1"], &[""]], &default_options));
    assert!(has_conflict(PropertyType::String, [&["120.0"], &["119.0.1"]], &default_options));
    assert!(!has_conflict(PropertyType::String, [&["120.0"], &["119.0.1"]], &options));
}

#[test]
fn every_spelling_of_a_column_name_shares_its_evidence() {
    for (property_type, field, other_field) in OVERTURNED_READINGS {
        let read_events = |name: &str| {
            let texts =
                [("0", build_value_csv(',', &[field])), ("1", format!("{HEADER},{name}\n{KEYS},{other_field}\n"))];
            list_events(&read_files(&texts, &create_schema(property_type)).unwrap())
        };
        assert_eq!(read_events("Value"), read_events("value"), "{field}");
    }
    let schema = Schema::with_properties([("value", PropertyType::String), ("Value", PropertyType::String)]).unwrap();
    let batches = read_files(&[("0", format!("{HEADER},value,Value\n{KEYS},120.0,119.0.1\n"))], &schema).unwrap();
    assert_eq!(get_values(&list_events(&batches)), [Value::String("120".into())]);
}

#[test]
fn parts_conflict_whatever_their_headers_formats_and_other_columns() {
    use PropertyType::{Decimal, String, Unknown};
    let schema =
        Schema::with_properties([("cost", Decimal), ("rate", Decimal), ("version", String), ("note", Unknown)])
            .unwrap();
    let build_csv = |columns: &str, fields: &str| format!("{HEADER},{columns}\n{KEYS},{fields}\n").into_bytes();
    let build_dates = |first: &str, second: &str| format!("{HEADER}\nu,{first},buy\nu,{second},buy\n").into_bytes();
    let build_ids = |name: &str, id: &str| format!("{name},timestamp,event_type\n{id},1800000000,buy\n").into_bytes();
    let build_json = |cost: &str| {
        format!(r#"{{"user_id":"u","timestamp":1800000000,"event_type":"buy","cost":"{cost}"}}"#).into_bytes()
    };
    let build_arrow = |cost: &str| encode_arrow(vec![("cost", Arc::new(StringArray::from(vec![cost])) as ArrayRef)]);
    let cases = [
        (build_csv("Cost", "\"3,5\""), build_csv("cost", "1.250"), true),
        (build_ids("User ID", "7.1"), build_ids("user_id", "7.0"), true),
        (build_csv("cost", "\"3,5\""), build_csv("cost,version", "1.250,1.5"), true),
        (build_csv("cost", "\"3,5\""), build_csv("cost,rate", "1.250,1.5"), true),
        (build_csv("cost", "3.5"), build_csv("cost,rate", "\"1,250\",\"1,5\""), true),
        (build_csv("cost", "3.5"), build_csv("cost,rate", "1.250,1.5"), false),
        (build_json("3,5"), build_json("1.250"), true),
        (build_json("3.5"), build_json("1.250"), false),
        (build_arrow("3,5"), build_arrow("1.250"), true),
        (build_dates("13/03/2026", "03/04/2026"), build_dates("03/13/2026", "03/14/2026"), true),
        (build_dates("13/03/2026", "03/04/2026"), build_dates("14/03/2026", "03/04/2026"), false),
        (build_dates("13/03/2026", "03/03/2026"), build_dates("03/13/2026", "03/14/2026"), false),
        (build_csv("note", "NULL"), build_csv("note", "soon"), true),
        (build_csv("note", "NULL"), build_csv("note", "7"), false),
        (build_csv("note", ""), build_csv("note", "soon"), false),
        (build_csv("note", "NULL"), encode_arrow(vec![("note", Arc::new(StringArray::from(vec!["soon"])))]), true),
    ];
    for (index, (left, right, expected)) in cases.into_iter().enumerate() {
        let [left, right] = [left, right]
            .map(|bytes| Input::list_part_readings(&[open_bytes(bytes, &ReadOptions::default())], &schema).unwrap());
        assert_eq!(do_readings_conflict(&left, &right), expected, "case {index}: {left:?} and {right:?}");
    }
}

fn do_readings_conflict(left: &BTreeMap<String, String>, right: &BTreeMap<String, String>) -> bool {
    left.iter().any(|(key, reading)| {
        right.get(key).is_some_and(|other| other != reading && !other.is_empty() && !reading.is_empty())
    })
}

/// Generates a CSV file in which few values are ambiguous or prove a reading.
fn generate_part() -> impl Strategy<Value = String> {
    let generate_field = |plain: &'static str, others: &'static [&'static str]| prop_oneof![2 => Just(plain), 1 => prop::sample::select(others)];
    let generate_number = || generate_field("2", &["1.250", "1.250", "\"1,250\"", "1.5", "\"3,5\""]);
    let row = [
        generate_field("u", &["u", "7.0", "07"]),
        generate_field("2026-03-01", &["13/03/2026", "03/13/2026", "03/04/2026"]),
        generate_field("buy", &["click"]),
        generate_number(),
        generate_number(),
        generate_field("", &["7.0", "7.0", "101.0", "1.5", "13/03/2026", "03/04/2026", "soon"]),
    ];
    let headers = ["user_id,timestamp,event_type,cost,rate,label", "User ID,Timestamp,Event Type,Cost,Rate,Label"];
    (prop::sample::select(headers.to_vec()), prop::collection::vec(row, 1..3))
        .prop_map(|(header, rows)| rows.iter().fold(format!("{header}\n"), |text, row| text + &row.join(",") + "\n"))
}

proptest! {
    #![proptest_config(get_proptest_config(1500))]

    #[test]
    fn parts_without_a_conflict_have_the_events_of_one_load(texts in [generate_part(), generate_part()]) {
        use PropertyType::{Decimal, String};
        let schema = Schema::with_properties([("cost", Decimal), ("rate", Decimal), ("label", String)]).unwrap();
        let [left, right] = texts.each_ref().map(|text| {
            let inputs = [open_bytes(text, &ReadOptions::default())];
            let events = collect_events(inputs[0].read_batches(&schema).unwrap()).ok()?;
            Some((events, Input::list_part_readings(&inputs, &schema).unwrap()))
        });
        if let Some((left, right)) = left.zip(right).filter(|(left, right)| !do_readings_conflict(&left.1, &right.1)) {
            let batches = read_files(&[("0", &texts[0]), ("1", &texts[1])], &schema).unwrap();
            prop_assert_eq!([left.0, right.0].concat(), list_events(&batches));
        }
    }
}

#[test]
fn a_string_column_neither_hides_nor_causes_a_conflict_between_files() {
    use PropertyType::{Decimal, String};
    let schema = Schema::with_properties([("label", String), ("price", Decimal), ("value", Decimal)]).unwrap();
    let read = |rows: [&str; 2]| {
        let [first, second] = rows.map(|row| format!("{HEADER},label,price,value\n{KEYS},{row}\n"));
        read_files(&[("0", first), ("1", second)], &schema).map(|batches| get_values(&list_events(&batches)))
    };
    assert_error(read(["2.1,19.99,1.125", "2.1,\"19,99\",\"1,5\""]), &["1.125", "--decimal-separator"]);
    assert_eq!(read(["42,2.5,1.125", "\"38,40\",3,3"]).unwrap()[0], Value::from_millionths(1_125_000));
}

#[test]
fn a_file_never_overrides_the_date_order_that_another_proves() {
    let read = |first_date: &str| {
        let rows = [format!("03/04/2026 10:00,buy,{first_date}"), "25/03/2026 10:00,buy,26/03/2026".to_owned()];
        let [first, second] = rows.map(|row| format!("{HEADER},value\nu,{row}\n"));
        read_files(&[("0", first), ("1", second)], &create_schema(PropertyType::String))
    };
    assert_error(read("03/25/2026"), &["03/04/2026", "--date-order"]);
    assert_eq!(read("").unwrap()[0].timestamps, [(MARCH_FIRST + 33 * 86_400 + 36_000) * 1_000_000]);
}
