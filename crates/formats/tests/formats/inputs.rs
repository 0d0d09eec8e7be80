//! Files, streams, limits, rejected rows and dry runs.

use std::io::Write;
use std::sync::Arc;

use userseq_formats::limits::{MAX_BODY_BYTES, MAX_KEY_BYTES, MAX_ROW_BYTES};
use userseq_formats::{Error, Format, Input, ReadOptions, RejectedRows, check_inputs, read_body, read_stream};
use userseq_model::{PropertyType, Schema};

use crate::corruption::compress_with_gzip;
use crate::support::*;

const TWO_BAD_ROWS: &str = "user_id,timestamp,event_type,value\n\
    a,1800000000,click,1\nb,yesterday,click,2\nc,1800000060,Click,n.a.\nd,1800000000\n";

#[test]
fn files_are_recognised_by_content() {
    let (directory, text) = (tempfile::tempdir().unwrap(), build_value_csv(',', &["1", "2"]));
    let (start, end) = text.as_bytes().split_at(40);
    let files = [
        ("events.CSV", text.clone().into_bytes()),
        ("two_members.csv.gz", [compress_with_gzip(start), compress_with_gzip(end)].concat()),
        ("no_extension", zstd::encode_all(text.as_bytes(), 1).unwrap()),
    ];
    for (name, bytes) in files {
        std::fs::write(directory.path().join(name), &bytes).unwrap();
        let input = Input::open(directory.path().join(name), &ReadOptions::default()).unwrap();
        let (schema, events) = load_input(&input).unwrap();
        assert_eq!(events, load(&text).unwrap().1);
        let unit_byte_count: u64 = input.read_units(&schema).unwrap().map(|unit| unit.unwrap().byte_count()).sum();
        assert_eq!(unit_byte_count, bytes.len() as u64);
    }
}

#[test]
fn unreadable_files_are_named() {
    let directory = tempfile::tempdir().unwrap();
    let open =
        |name| Input::open(directory.path().join(name), &ReadOptions::default()).and_then(|input| load_input(&input));
    assert_error(open("missing.csv"), &["missing.csv", "No such file"]);
    let files: [(&str, &[u8], &str); 3] = [
        ("empty.csv", b"", "empty"),
        ("book.xlsx", b"PK\x03\x04rest", "workbook"),
        ("cut.parquet", b"PAR1rest", "truncated"),
    ];
    for (name, bytes, cause) in files {
        std::fs::write(directory.path().join(name), bytes).unwrap();
        assert_error(open(name), &[name, cause]);
    }
}

#[test]
fn a_stream_yields_rows_before_it_ends() {
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(b"user_id,timestamp,event_type\na,1800000000,click\nb,18000").unwrap();
    let mut batches =
        read_stream("pipe", Box::new(reader), &ReadOptions::default(), &Schema::default()).unwrap().into_batches();
    assert_eq!(batches.next().unwrap().unwrap().len(), 1);
    writer.write_all(b"00000,click\n").unwrap();
    assert_eq!(batches.next().unwrap().unwrap().timestamps, [1_800_000_000_000_000]);
    drop(writer);
    assert!(batches.next().is_none());
}

#[test]
fn inputs_past_a_limit_are_refused() {
    let long_id = format!("user_id,timestamp,event_type\n{},1800000000,click\n", "u".repeat(MAX_KEY_BYTES + 1));
    assert_error(load(long_id), &["row 2", "\"user_id\"", "limit of 1024 bytes"]);
    let open_quote = build_value_csv(',', &[&format!("\"{}", "text\n".repeat(MAX_ROW_BYTES))]);
    assert_error(load(open_quote), &["row 2", "limit", "closing quote"]);
    let bomb = zstd::encode_all(std::io::Read::take(std::io::repeat(b'\n'), MAX_BODY_BYTES + 1), 1).unwrap();
    assert!(matches!(read_body(bomb.into(), Format::Csv, &Schema::default()), Err(Error::TooLarge { .. })));
}

#[test]
fn rejected_rows_go_to_a_file_only_on_request() {
    assert_error(load(TWO_BAD_ROWS), &["row 3", "yesterday"]);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("rejected.ndjson");
    let rejected_rows = Arc::new(RejectedRows::create(&path).unwrap());
    let options = ReadOptions { rejected_rows: Some(rejected_rows.clone()), ..ReadOptions::default() };
    let (_, events) = load_with(TWO_BAD_ROWS, &options).unwrap();
    assert_eq!(get_values(&events), ["1".into(), "n.a.".into()]);
    assert_eq!(rejected_rows.finish().unwrap(), 2);
    let lines: Vec<serde_json::Value> =
        std::fs::read_to_string(&path).unwrap().lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!((&lines[0]["row"], &lines[0]["record"]), (&3.into(), &"b,yesterday,click,2".into()));
    assert_eq!(lines[1]["row"], 5);
    assert_error(RejectedRows::create(&path), &["rejected.ndjson", "exists"]);
}

#[test]
fn a_dry_run_reports_the_schema_and_every_problem() {
    let inputs = [open_bytes(TWO_BAD_ROWS, &ReadOptions::default())];
    let report = check_inputs(&inputs, None, &Default::default(), Default::default()).unwrap();
    assert_eq!((report.event_count, report.problem_count, report.properties["value"]), (2, 2, PropertyType::String));
    let text = report.to_string();
    for part in
        ["2027-01-15T08:00:00Z to 2027-01-15T08:01:00Z", "\"n.a.\" in row 4", "row 3", "row 5", r#"["Click", "click"]"#]
    {
        assert!(text.contains(part), "{text} lacks {part}");
    }
    let report = check_inputs(&inputs, Some(&Schema::default()), &Default::default(), Default::default()).unwrap();
    assert!(report.problem_count == 1 && report.problems[0].contains("unknown column"));
}

#[test]
fn a_file_that_is_named_twice_is_opened_once() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["a.csv", "b.csv", "./a.csv", ""].map(|name| directory.path().join(name));
    paths[..2].iter().for_each(|path| std::fs::write(path, build_value_csv(',', &["1"])).unwrap());
    assert_eq!(userseq_formats::open_inputs(&paths, &ReadOptions::default()).unwrap().len(), 2);
}
