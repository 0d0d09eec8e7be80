//! Every path stores the same rows, and reads the keys of a lookup table like events.

use std::sync::Arc;

use arrow_array::{ArrayRef, Float64Array, RecordBatch, StringArray, TimestampSecondArray};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;
use userseq_formats::Format;

use crate::shell::{Shell, assert_contains, wait_for_success};

const HEADER: &str = "user_id,timestamp,event_type";

#[test]
fn every_path_refuses_an_overlap_of_one_row_and_a_replacement_corrects_it() {
    let shell = Shell::start_cluster(3);
    let format_rows = |count| String::from_iter((0..count).map(|user| format!("u{user},2026-03-01,buy,N/A\n")));
    shell.write_file("old.csv", format!("{HEADER},country\nu77,2026-03-01,buy,N/A\n"));
    shell.write_file("new.csv", format!("{HEADER},country\n{}", format_rows(100)));
    shell.run("load ads old.csv");
    shell.run("dataset put ads country=string");
    let post =
        "curl --silent -H 'Content-Type: text/csv' --data-binary @new.csv ${USERSEQ_URL%%,*}/v1/datasets/ads/events";
    let http_output = wait_for_success(shell.spawn_script(post));
    for output in [shell.run_failing("load ads new.csv"), shell.run_failing("ingest ads new.csv"), http_output] {
        assert_contains(&output, &["append"]);
    }
    shell.run("load ads new.csv --replace-from 2026-03-01 --replace-to 2026-03-02 --yes");
    shell.run("load ads new.csv");
    assert_eq!(shell.count_events("ads"), 100);
}

#[test]
fn a_lookup_key_matches_the_same_field_of_an_event() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", format!("{HEADER},price\nu,2026-03-01,buy,19.50\n"));
    shell.write_file("prices.csv", "price,tier\n19.50,low\n");
    shell.run("load ads events.csv");
    let put =
        "curl --silent --fail -X PUT --data-binary @prices.csv $USERSEQ_URL/v1/datasets/ads/tables/http?key=price";
    wait_for_success(shell.spawn_script(put));
    shell.run("table put ads local prices.csv --key price");
    let rows = shell.query_rows("ads", json!({"type": "count", "breakdown": ["local.tier", "http.tier"]}));
    assert_eq!(rows[0]["group"], json!(["low", "low"]));
}

/// An event without an `event_id`. `due_hour` counts from 2026-03-01, and `bid` is in eighths.
struct Row {
    user_id: String,
    due_hour: i64,
    bid: u16,
    label: &'static str,
}

/// Encodes `rows` with the types that `format` has. Text has the spelling that a typed time gets.
fn encode_rows(rows: &[Row], format: Format) -> Vec<u8> {
    let get_bid = |row: &Row| f64::from(row.bid) / 8.0;
    let format_due = |row: &Row| match (row.due_hour / 24 + 1, row.due_hour % 24) {
        (day, 0) => format!("2026-03-0{day}"),
        (day, hour) => format!("2026-03-0{day}T{hour:02}:00:00Z"),
    };
    let format_csv =
        |row: &Row| format!("{},2026-02-01,buy,{},{},\"{}\"\n", row.user_id, format_due(row), get_bid(row), row.label);
    let format_json = |row: &Row| {
        let Row { user_id, label, .. } = row;
        let (due, bid) = (format_due(row), get_bid(row));
        json!({"user_id": user_id, "timestamp": "2026-02-01", "event_type": "buy", "due": due, "bid": bid, "label": label}).to_string() + "\n"
    };
    let create_strings =
        |get_text: fn(&Row) -> &str| Arc::new(StringArray::from_iter_values(rows.iter().map(get_text))) as ArrayRef;
    let due_times = rows.iter().map(|row| 1_772_323_200 + row.due_hour * 3600);
    let batch = RecordBatch::try_from_iter([
        ("user_id", create_strings(|row| &row.user_id)),
        ("timestamp", create_strings(|_| "2026-02-01")),
        ("event_type", create_strings(|_| "buy")),
        ("due", Arc::new(TimestampSecondArray::from_iter_values(due_times))),
        ("bid", Arc::new(Float64Array::from_iter_values(rows.iter().map(get_bid)))),
        ("label", create_strings(|row| row.label)),
    ])
    .unwrap();
    match format {
        Format::Csv => format!("{HEADER},due,bid,label\n{}", String::from_iter(rows.iter().map(format_csv))).into(),
        Format::Ndjson => String::from_iter(rows.iter().map(format_json)).into(),
        Format::Arrow => {
            let mut writer = arrow_ipc::writer::StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
            writer.write(&batch).and_then(|()| writer.into_inner()).unwrap()
        }
        Format::Parquet => {
            let mut writer = parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
            writer.write(&batch).and_then(|()| writer.into_inner()).unwrap()
        }
    }
}

#[test]
fn rows_that_are_cut_at_random_and_sent_by_every_path_are_the_events_of_one_load() {
    const LABELS: [&str; 8] = ["3,7", "120.0", "NA", "007", "=1+1", "'=1+1", "13/03/2026", "2026-03-01 10:00"];
    let (shell, mut random) = (Shell::start_cluster(1), StdRng::seed_from_u64(1));
    let rows = Vec::from_iter((0..60).map(|index| Row {
        user_id: format!("{}{index}", ["", "0", "+", "u"].choose(&mut random).unwrap()),
        due_hour: *[0, 0, 1, 24, 30].choose(&mut random).unwrap(),
        bid: random.random_range(0..100),
        label: LABELS.choose(&mut random).unwrap(),
    }));
    let run_script = |script: String| wait_for_success(shell.spawn_script(&script));
    let export = |dataset: &str, format: &str| {
        run_script(format!("curl --silent --fail $USERSEQ_URL/v1/datasets/{dataset}/export?format={format}"))
    };
    shell.run("dataset put expected due=string bid=decimal label=string");
    // With this key, a row that one path reads differently is one more event.
    shell.run("dataset put actual due=string bid=decimal label=string --key due,bid,label");
    shell.write_file("all", encode_rows(&rows, Format::Parquet));
    shell.run("load expected all");
    let paths = ["http", "stream", "ingest", "load-add", "load"];
    for path in paths {
        let (mut remaining_rows, mut files) = (&rows[..], Vec::new());
        for format in Format::ALL.into_iter().cycle().skip(random.random_range(0..4)) {
            let Some(part) = remaining_rows
                .split_off(..random.random_range(1..25).min(remaining_rows.len()))
                .filter(|part| !part.is_empty())
            else {
                break;
            };
            let name = format!("{path}-{}.{}", files.len(), format.extension());
            shell.write_file(&name, encode_rows(part, format));
            files.push((name, format.content_type()));
        }
        let names = Vec::from_iter(files.iter().map(|(name, _)| name.as_str())).join(" ");
        let format_step = |(index, (name, content_type)): (usize, &(String, &str))| match path {
            "http" => format!(
                "curl --silent --fail -H 'Content-Type: {content_type}' --data-binary @{name} $USERSEQ_URL/v1/datasets/actual/events"
            ),
            "stream" => format!("cat {name} | userseq ingest actual"),
            _ => format!("userseq load-add actual --load parts --part {index} {name}"),
        };
        let steps = Vec::from_iter(files.iter().enumerate().map(format_step)).join(" && ");
        let script = match path {
            "load" => format!("userseq load actual {names}"),
            "ingest" => {
                Vec::from_iter(files.iter().map(|(name, _)| format!("userseq ingest actual {name}"))).join(" && ")
            }
            "load-add" => format!(
                "userseq load-begin actual --idempotency-key parts && {steps} && userseq load-commit actual --load parts --parts {}",
                files.len()
            ),
            _ => steps,
        };
        // In a dataset of its own, no earlier path supplies a row that this one drops.
        shell.run(&format!("dataset put {path} due=string bid=decimal label=string"));
        run_script(script.replace("actual", path));
        run_script(script);
    }
    shell.write_file("export.csv", export("expected", "csv"));
    shell.run("load actual export.csv");
    assert_eq!(shell.count_events("actual"), rows.len() as u64);
    for dataset in paths.into_iter().chain(["actual"]) {
        assert_eq!(export(dataset, "ndjson"), export("expected", "ndjson"), "{dataset}");
    }
}
