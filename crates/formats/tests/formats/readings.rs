//! A value's reading depends neither on how rows are divided, nor on the format, the path or an unrelated column.

use std::io::Read;
use std::sync::Arc;

use arrow_array::{ArrayRef, Float32Array, StringArray, TimestampSecondArray};
use proptest::prelude::*;
use userseq_formats::{Format, Input, ReadOptions, Result, add_new_properties, read_body, read_stream};
use userseq_model::{Event, PropertyType, Schema, Value};

use crate::round_trip::get_proptest_config;
use crate::support::*;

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
fn files_that_prove_opposite_separators_are_refused() {
    let header = "user_id,timestamp,event_type,price,rate\n";
    let schema = Schema::with_properties(["price", "rate"].map(|name| (name, PropertyType::Decimal))).unwrap();
    let read_rate = |rate: &str| {
        let point_file = ("0.csv", format!("{header}ana,2026-11-02,buy,19.99,{rate}\n"));
        read_files(&[point_file, ("1.csv", format!("{header}ben,2026-11-02,buy,\"19,99\",\"1,5\"\n"))], &schema)
    };
    assert_error(read_rate("1.125"), &["--decimal-separator"]);
    assert_error(read_rate("1.5"), &["1.csv", "19,99", "--decimal-separator"]);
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
        let batches = read_files(&[("0", format!("{HEADER},value,other\n{KEYS},9.500,12.750.000\n"))], &schema);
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
    let comma = parse_options("decimal_separator=comma");
    let skipping = ReadOptions { rejected_rows: Some(Arc::default()), ..ReadOptions::default() };
    for proof in ["12.750.000", "\"3,5\""] {
        for fields in [&["1.250", proof][..], &[proof, "0.75"], &["1.250", "0.75", proof]] {
            assert_error(read(fields, &ReadOptions::default()), &["--decimal-separator"]);
        }
        assert_error(read(&["1.250", proof], &skipping), &["row 3", "decimal_separator"]);
        assert_error(read(&["1.250", "0.75", proof], &skipping), &["row 4", "decimal_separator"]);
        assert_eq!(get_values(&read(&["1.250", proof], &comma).unwrap())[0], Value::from_millionths(1_250_000_000));
        assert_eq!(read(&[proof, "1.250"], &ReadOptions::default()).unwrap(), read(&[proof, "1.250"], &comma).unwrap());
    }
    let events = read(&["1.250", "0.75", "2.125"], &ReadOptions::default()).unwrap();
    assert_eq!(get_values(&events), [1_250_000, 750_000, 2_125_000].map(Value::from_millionths));
}

#[test]
fn a_stream_merges_no_float_id_beside_text_ids() {
    for quote in ["", "\""] {
        let read = |ids: [&str; 2], reading: &str| {
            let rows = ids.map(|id| format!("{quote}{id}{quote},{quote}1800000000{quote},click\n")).concat();
            let options = parse_options(&format!("float_labels={reading}"));
            let events = read_at_both_speeds(&format!("{HEADER}\n{rows}"), &options, &Schema::default())?;
            Result::Ok(Vec::from_iter(events.iter().map(|event| event.user_id.as_id().to_string())))
        };
        assert_error(read(["07", "7.0"], ""), &["--float-labels integer or verbatim"]);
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
            let options = parse_options(&format!("skip float_labels={reading}"));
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
        let options = parse_options(&format!("float_labels={reading}"));
        if let Ok(events) = read_at_both_speeds(&text, &options, &schema) {
            match collect_events(open_bytes(&text, &options).read_batches(&schema)?) {
                Ok(file_events) => assert_eq!(events, file_events),
                // An earlier row has given the stream a decimal comma, which a file applies only to that column.
                outcome => {
                    assert_error(outcome, &["1.250", "is ambiguous"]);
                    let options = parse_options(&format!("decimal_separator=comma float_labels={reading}"));
                    assert_eq!(events, collect_events(open_bytes(&text, &options).read_batches(&schema)?)?);
                }
            }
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
        let options = parse_options(&format!("float_labels={reading}"));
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
            let options = parse_options(&format!("float_labels={reading}"));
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
fn a_code_does_not_become_a_number() {
    for field in ["02134", "007", "0999", "0930", "+4915100"] {
        assert_error(read_typed(build_value_csv(',', &[field]), PropertyType::Integer), &[field, "leading zero"]);
    }
    let events = read_typed(build_value_csv(',', &["03", "+120"]), PropertyType::Integer).unwrap();
    assert_eq!(get_values(&events), [3, 120].map(Value::Integer));
}

#[test]
fn distinct_columns_do_not_become_one_property() {
    let format_row =
        |name| format!("{{\"userId\":\"u\",\"timestamp\":1800000000,\"event_type\":\"buy\",\"{name}\":1}}\n");
    let text = format_row("Value ($)") + &format_row("Value (¥)");
    assert_eq!(list_names(&load(&text).unwrap().0), ["Value ($)", "Value (¥)"]);
    assert_error(read_typed(&text, PropertyType::Integer), &["Value ($)", "unknown column"]);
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
