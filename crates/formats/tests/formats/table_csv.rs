//! The files of tables, audiences and flat results.

use userseq_formats::{BodyBudget, Format, ReadOptions, Result, RowWriter};
use userseq_model::{Amount, Property, PropertyType, Schema, Value};

use crate::support::{assert_error, load, load_with};

/// Returns the key of each row, followed by its value in each column.
fn read_table(bytes: impl AsRef<[u8]>, key: &str) -> Result<(Schema, Vec<Vec<Value>>)> {
    let (schema, events) = load_with(bytes, &ReadOptions { table_key: Some(key.into()), ..ReadOptions::default() })?;
    let rows = Vec::from_iter(events.iter().map(|event| {
        let values = schema.properties.iter().map(|column| event.properties.get(&column.name).cloned());
        let key = Value::String(event.user_id.as_id().to_string());
        std::iter::once(key).chain(values.map(|value| value.unwrap_or(Value::Null))).collect()
    }));
    Ok((schema, rows))
}

fn create_column(name: &str, property_type: PropertyType) -> Property {
    Property { name: name.into(), property_type }
}

fn create_strings<const N: usize>(texts: [&str; N]) -> Vec<Value> {
    texts.map(|text| Value::String(text.into())).into()
}

fn finish_file(writer: Result<RowWriter<Vec<u8>>>, rows: &[Vec<Value>]) -> String {
    let mut writer = writer.unwrap();
    writer.write(rows).unwrap();
    String::from_utf8(writer.finish().unwrap()).unwrap()
}

#[test]
fn stray_quotes_do_not_join_the_rows_of_a_table() {
    for text in [
        "sku,title,price\na,\"red shoes,30\nb,hats,12\nc,tv 55\",400\n",
        "sku;title\r\na;\"red shoes\r\nc;tv 55\"\r\n",
        "sku,title,note\na,shoes,\"red\nc,tv 55\",\n",
        "sku\n\"a\nb\nc\"\n",
    ] {
        assert_error(read_table(text, "sku"), &["row 2", "--quoting"]);
    }
    let (_, rows) = read_table("sku,title,note\na,\"red, light shoes\nsoft, warm, dry\",new\n", "sku").unwrap();
    assert_eq!(rows, [create_strings(["a", "red, light shoes\nsoft, warm, dry", "new"])]);
}

#[test]
fn a_quoted_float_key_beside_text_ids_needs_an_option() {
    let text = "\"user_id\",\"plan\"\n\"7.0\",\"free\"\n\"07\",\"paid\"\n";
    assert_error(read_table(text, "user_id"), &["7.0", "--float-labels"]);
    let options = ReadOptions {
        table_key: Some("user_id".into()),
        parsing: userseq_model::ParseOptions { float_labels: "text".parse().ok(), ..Default::default() },
        ..ReadOptions::default()
    };
    let (_, rows) = load_with(text, &options).unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.user_id.as_id().to_string())), ["7.0", "07"]);
}

#[test]
fn a_title_that_equals_the_key_is_not_the_header() {
    for title in ["Campaign\n\n", "campaign;\n", "Campaign\nExported in March\n"] {
        let (_, rows) = read_table(format!("{title}campaign;advertiser\nspring;acme\n"), "campaign").unwrap();
        assert_eq!(rows, [create_strings(["spring", "acme"])], "{title:?}");
    }
    let (_, rows) = read_table("campaign\na;b\ncampaign\n", "campaign").unwrap();
    assert_eq!(rows, [create_strings(["a;b"]), create_strings(["campaign"])]);
}

#[test]
fn the_csv_export_of_a_table_reads_back_unchanged() {
    let texts = [
        "1.10",
        "3,7",
        "7",
        "101.0",
        "true",
        "NA",
        "",
        " a ",
        "=1+1",
        "'=1+1",
        "''@a",
        "'a",
        "-42",
        "\t",
        "a\\",
        "\\N",
        "a\\\"",
        "13/03/2026",
        "x,1\ny,z",
    ];
    let weight = Value::Decimal(Amount(1_125_000_000_000));
    for (key, name) in [("sku", "version"), ("Ad Group", "unit price"), ("@id", "=name"), ("a,b", "c")] {
        for text in texts {
            let columns = vec![
                create_column(key, PropertyType::String),
                create_column(name, PropertyType::String),
                create_column("weight", PropertyType::Decimal),
            ];
            let mut rows = [create_strings([if text.is_empty() { "a" } else { text }, text])];
            rows[0].push(weight.clone());
            let file = finish_file(RowWriter::for_table(Vec::new(), Format::Csv, columns.clone()), &rows);
            let (schema, actual_rows) = read_table(&file, key).unwrap();
            assert_eq!((&schema.properties[..], &actual_rows[..]), (&columns[1..], &rows[..]), "{file}");
        }
    }
}

#[test]
fn escaped_ids_read_back_from_an_audience_and_a_flat_result() {
    let rows = ["+15550100", "-42", "@ana", "'=1", "101.0", "ben"].map(|id| create_strings([id]));
    for create_writer in [RowWriter::new, RowWriter::for_table] {
        let columns = vec![create_column("user_id", PropertyType::String)];
        let file = finish_file(create_writer(Vec::new(), Format::Csv, columns), &rows);
        assert_eq!(file, "user_id\n\"'+15550100\"\n\"'-42\"\n\"'@ana\"\n\"''=1\"\n\"101.0\"\nben\n");
        assert_eq!(read_table(file, "user_id").unwrap().1, rows);
    }
}

#[test]
fn an_audience_has_the_ids_of_the_same_file_of_events() {
    for text in [
        "\"user_id\",\"timestamp\",\"event_type\"\n\"101.0\",\"2026-03-01\",\"click\"\n",
        "\"user_id\",\"timestamp\",\"event_type\"\n\"101.0\",1800000000,\"click\"\n",
        "user_id,timestamp,event_type\n\"101.0\",\"2026-03-01\",\"click\"\n",
        "\"user_id\",\"timestamp\",\"event_type\"\n\"'+1555\",\"2026-03-01\",\"click\"\n",
        "user_id,timestamp,event_type\n'+1555,2026-03-01,click\n",
        "user_id,timestamp,event_type\n\"'+1555\",2026-03-01,click\n",
    ] {
        let options =
            ReadOptions { table_key: Some("user_id".into()), drops_properties: true, ..ReadOptions::default() };
        assert_eq!(load_with(text, &options).unwrap().1[0].user_id, load(text).unwrap().1[0].user_id, "{text}");
    }
    assert_eq!(read_table("\"user_id\"\n\"101.0\"\n", "user_id").unwrap().1, [create_strings(["101"])]);
}

#[test]
fn quoted_numbers_of_other_writers_stay_numbers() {
    for text in [
        "\"sku\",\"price\"\n\"a\",\"1234\"\n",
        "sku,price\na,\"1234\"\n",
        "sku,\"price, net\"\na,\"1234\"\n",
        "sku,\"Total Spend\"\na,\"1234\"\n",
        "sku,\"Größe\"\na,\"1234\"\n",
        "\"sku\",price\na,\"1234\"\n",
    ] {
        assert_eq!(read_table(text, "sku").unwrap().1[0][1], Value::Integer(1234), "{text}");
    }
}

#[test]
fn ndjson_has_the_columns_that_are_null_in_every_row() {
    let columns = vec![create_column("sku", PropertyType::String), create_column("owner", PropertyType::Unknown)];
    let rows = [vec![Value::String("a".into()), Value::Null]];
    for create_writer in [RowWriter::new, RowWriter::for_table] {
        let file = finish_file(create_writer(Vec::new(), Format::Ndjson, columns.clone()), &rows);
        assert_eq!(file, "{\"sku\":\"a\",\"owner\":null}\n");
        assert_eq!(read_table(file, "sku").unwrap().0.properties, columns[1..]);
    }
}

#[test]
fn an_export_keeps_its_strings_whatever_its_column_names_are() {
    let names = ["plan", "Total Spend", "Version, major", "Größe", "5\" disk", "=sum"];
    let rows = [create_strings(["a", "1.1"]), create_strings(["b", "1.10"])];
    for key in names {
        for name in names.into_iter().filter(|name| *name != key) {
            let columns = [key, name].map(|name| create_column(name, PropertyType::String));
            let file = finish_file(RowWriter::for_table(Vec::new(), Format::Csv, columns.to_vec()), &rows);
            let (schema, actual_rows) = read_table(&file, key).unwrap();
            assert_eq!((&schema.properties[..], &actual_rows[..]), (&columns[1..], &rows[..]), "{file}");
        }
    }
}

#[test]
fn a_quoted_address_may_have_several_lines() {
    for (address, line_end) in [
        ("1 Main St\nBerlin, DE", "\n"),
        ("Acme\r\n1 Main St, Apt 2\r\nBerlin, DE", "\r\n"),
        ("1 Main St\nBerlin,DE", "\r\n"),
    ] {
        let text = format!("user_id,address{line_end}ana,\"{address}\"{line_end}");
        assert_eq!(read_table(text, "user_id").unwrap().1, [create_strings(["ana", address])]);
    }
    assert_error(read_table("sku, title\na, \"red shoes\nc, tv 55\"\n", "sku"), &["row 2", "--quoting"]);
}

#[test]
fn a_blank_file_is_no_table_in_any_encoding() {
    for bytes in [&b" \n"[..], b"\xef\xbb\xbf", b"\xff\xfe", b"\xff\xfe\r\0\n\0", b"\xfe\xff\0\n"] {
        assert_error(read_table(bytes, "sku"), &["the file is empty", "sku"]);
        assert_error(
            BodyBudget::new(u64::MAX).read_table_body(
                bytes.into(),
                None,
                &ReadOptions::default().adapt_to_table("sku", &Default::default()),
                None,
            ),
            &["the file is empty", "sku"],
        );
    }
}

#[test]
fn a_column_of_only_na_is_text_unless_the_writer_quotes_text() {
    assert_eq!(read_table("sku,region\na,NA\n", "sku").unwrap().1, [create_strings(["a", "NA"])]);
    assert_eq!(read_table("\"sku\",\"region\"\n\"a\",NA\n", "sku").unwrap().1, [["a".into(), Value::Null]]);
}

#[test]
fn a_key_that_is_an_event_type_loses_its_spaces_unless_it_is_quoted() {
    let options = ReadOptions { table_key: Some("event_type".into()), ..ReadOptions::default() };
    let (_, events) = load_with("event_type,label\nclick ,a\n click,b\n\" view\",c\n", &options).unwrap();
    assert_eq!(
        Vec::from_iter(events.iter().map(|event| event.user_id.as_id().to_string())),
        ["click", "click", " view"]
    );
}
