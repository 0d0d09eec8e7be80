//! What becomes of rows without an `event_id`, for each way to write them. See `docs/identity.md`.

use std::io::Write;
use std::process::Output;

use serde_json::{Value, json};

use crate::shell::{Shell, assert_contains};

const CHOICES: [&str; 3] = ["dataset put ads --key", "dataset put ads --append", "--replace-from"];
const REPLACE_DAY: &str = "--replace-from 2026-11-10 --replace-to 2026-11-11 --yes";

/// A click: its user, its day of November, its auction if any, and its cost.
type Click = (&'static str, u32, Option<u32>, u32);

/// The first two are identical.
const CLICKS: [Click; 3] = [("ana", 10, None, 1), ("ana", 10, None, 1), ("bo", 10, None, 2)];
const KEYED_CLICKS: [Click; 2] = [("ana", 10, Some(1), 1), ("ana", 10, Some(2), 1)];

fn format_csv(clicks: &[Click]) -> String {
    let rows = clicks.iter().map(|(user_id, day, auction_id, cost)| {
        let auction_id = auction_id.map(|id| id.to_string()).unwrap_or_default();
        format!("{user_id},2026-11-{day:02}T10:00:00Z,click,{auction_id},{cost}\n")
    });
    "user_id,timestamp,event_type,auction_id,cost\n".to_owned() + &rows.collect::<String>()
}

fn format_ndjson(clicks: &[Click]) -> String {
    let format_row = |(user_id, day, auction_id, cost): &Click| {
        let timestamp = format!("2026-11-{day:02}T10:00:00Z");
        let row = json!({"user_id": user_id, "timestamp": timestamp, "event_type": "click", "auction_id": auction_id, "cost": cost});
        format!("{row}\n")
    };
    clicks.iter().map(format_row).collect()
}

/// Starts a cluster that has the empty dataset `ads`, and writes [`CLICKS`] to `clicks.csv`.
fn start_shell(node_count: u16, declaration: &str) -> Shell {
    let shell = Shell::start_cluster(node_count);
    shell.run(&format!("dataset put ads auction_id=integer cost=integer {declaration}"));
    shell.write_file("clicks.csv", format_csv(&CLICKS));
    shell
}

fn run_feed(shell: &Shell, dataset: &str, rows: &str) -> Output {
    let mut process = shell.spawn(&format!("ingest {dataset}"));
    process.stdin.take().unwrap().write_all(rows.as_bytes()).unwrap();
    process.wait_with_output().unwrap()
}

/// Sends `rows` through standard input, and returns the standard error of the command.
#[track_caller]
fn send_feed(shell: &Shell, rows: &str, is_accepted: bool) -> String {
    let Output { status, stderr, .. } = run_feed(shell, "ads", rows);
    let error = String::from_utf8(stderr).unwrap();
    assert_eq!(status.success(), is_accepted, "{error}");
    error
}

fn get_dataset(shell: &Shell) -> Value {
    shell.run_json("dataset list")["datasets"][0].take()
}

fn count_clicks_with_cost(shell: &Shell, cost: u32) -> Value {
    shell.query_rows(
        "ads",
        json!({"type": "count", "events": {"where": [{"property": "cost", "op": "eq", "value": cost}]}}),
    )[0]["events"]
        .take()
}

#[test]
fn the_same_file_adds_nothing_through_any_command() {
    let shell = start_shell(1, "");
    shell.write_file("copy.csv", format_csv(&CLICKS));
    assert_eq!(shell.run_json("load ads clicks.csv")["inserted_count"], 3);
    assert_eq!(shell.run_json("load ads copy.csv clicks.csv")["inserted_count"], 0);
    shell.run("ingest ads copy.csv");
    shell.run("load-begin ads --idempotency-key night");
    shell.run("load-add ads --load night --part 7 copy.csv");
    assert_eq!(shell.run_json("load-commit ads --load night --parts 1")["inserted_count"], 0);
    assert_eq!(shell.count_events("ads"), 3);
}

#[test]
fn the_same_rows_in_another_format_or_a_grown_file_are_refused() {
    for first_command in ["load", "ingest"] {
        let shell = start_shell(1, "");
        shell.run(&format!("{first_command} ads clicks.csv"));
        shell.write_file("clicks.ndjson", format_ndjson(&CLICKS));
        shell.write_file("grown.csv", format_csv(&[&CLICKS[..], &[("cy", 10, None, 1)]].concat()));
        shell.write_file("ids.csv", "user_id,timestamp,event_type,event_id\nbo,2026-11-10T10:00:00Z,click,5\n");
        for command in ["load ads clicks.ndjson", "load ads grown.csv", "load ads ids.csv"] {
            assert_contains(&shell.run_failing(command), &CHOICES);
            assert_contains(&shell.run_failing(&command.replace("load", "ingest")), &CHOICES);
        }
        assert_eq!(shell.count_events("ads"), 3);
        shell.run(&format!("load ads grown.csv {REPLACE_DAY}"));
        assert_eq!(shell.count_events("ads"), 4);
    }
}

#[test]
fn a_repeated_stream_adds_only_its_new_rows() {
    let shell = start_shell(1, "");
    send_feed(&shell, &format_csv(&CLICKS), true);
    send_feed(&shell, &format_ndjson(&CLICKS), true);
    assert_eq!(shell.count_events("ads"), 3);
    send_feed(&shell, &format_csv(&[CLICKS[2], ("bo", 10, None, 3)]), true);
    assert_eq!(shell.count_events("ads"), 4);
}

#[test]
fn a_known_file_with_other_settings_is_refused_unless_it_replaces_its_rows() {
    let shell = start_shell(1, "");
    shell.write_file("dates.csv", "user_id,timestamp,event_type\nana,01/02/2026 10:00,click\n");
    shell.run("load ads dates.csv --date-order mdy");
    let corrected_load = "load ads dates.csv --date-order dmy";
    for options in ["", "--replace-from 2026-02-01 --replace-to 2026-03-01 --yes"] {
        assert_contains(
            &shell.run_failing(&format!("{corrected_load} {options}")),
            &["other settings", "2026-01-02T10"],
        );
    }
    shell.run(&format!("{corrected_load} --replace-from 2026-01-01 --replace-to 2026-03-01 --yes"));
    shell.run(corrected_load);
    assert_eq!(shell.count_events("ads"), 1);
    shell.run(&format!("{corrected_load} --timezone Asia/Tokyo --allow-reread"));
    assert_eq!(shell.count_events("ads"), 2);
}

#[test]
fn files_of_other_users_types_or_times_and_ties_within_a_load_need_no_option() {
    let shell = start_shell(1, "");
    shell.run("load ads clicks.csv");
    for (old_text, new_text) in [(",2026", "x,2026"), ("click,", "view,"), ("00Z", "01Z")] {
        shell.write_file("other.csv", format_csv(&CLICKS).replace(old_text, new_text));
        assert_eq!(shell.run_json("load ads other.csv")["inserted_count"], 3);
    }
    shell.write_file("tie.csv", format_csv(&[("ana", 10, None, 9)]));
    assert_eq!(shell.run_json("load ads clicks.csv tie.csv")["inserted_count"], 1);
    assert_eq!(shell.run_json("load ads tie.csv")["inserted_count"], 0);
}

#[test]
fn with_a_key_a_feed_and_a_file_count_each_event_once_and_the_file_wins() {
    for is_feed_first in [true, false] {
        let shell = start_shell(3, "--key auction_id");
        let late_click = ("bo", 10, Some(3), 1);
        let feed = format_ndjson(&[KEYED_CLICKS[0], KEYED_CLICKS[1], late_click]);
        shell.write_file("night.csv", format_csv(&[("ana", 10, Some(2), 5), ("ana", 10, Some(1), 5)]));
        is_feed_first.then(|| send_feed(&shell, &feed, true));
        shell.run("load ads night.csv");
        assert_eq!(send_feed(&shell, &feed, true), "");
        assert_eq!([1, 5].map(|cost| count_clicks_with_cost(&shell, cost)), [1, 2]);
        assert_eq!(get_dataset(&shell)["identity"], json!({"key": ["auction_id"], "append": false}));
        // A null key is no id.
        assert_contains(&shell.run_failing("load ads clicks.csv"), &CHOICES);
        shell.run("load ads clicks.csv --append");
        assert_eq!(shell.count_events("ads"), 6);
    }
}

#[test]
fn with_append_every_row_of_a_feed_and_of_each_file_counts() {
    let shell = start_shell(1, "--append");
    shell.write_file("clicks.ndjson", format_ndjson(&CLICKS));
    for _ in 0..2 {
        shell.run("load ads clicks.csv");
        send_feed(&shell, &format_csv(&CLICKS), true);
        send_feed(&shell, &format_csv(&CLICKS[2..]), true);
        shell.run("load ads clicks.ndjson");
        assert_eq!(shell.count_events("ads"), 10);
    }
    assert_contains(&shell.run("dataset list --format table"), &["(append)"]);
}

#[test]
fn without_a_declaration_the_later_of_a_feed_and_a_nearby_file_is_refused() {
    let rows_with_ids = "user_id,timestamp,event_type,event_id\ncy,2026-11-11T20:00:00Z,click,5\n";
    let rows_without_ids = format_csv(&CLICKS);
    for (file, feed) in [
        (&*rows_without_ids, &*rows_without_ids),
        (&rows_without_ids, rows_with_ids),
        (rows_with_ids, &rows_without_ids),
    ] {
        let shell = start_shell(1, "");
        shell.write_file("night.csv", file);
        send_feed(&shell, feed, true);
        assert_contains(&shell.run_failing("load ads night.csv"), &CHOICES);
        shell.write_file("earlier.csv", file.replace("2026-11", "2026-10"));
        shell.run("load ads earlier.csv");

        shell.run("dataset drop ads --yes");
        shell.run("dataset put ads auction_id=integer cost=integer");
        shell.run("load ads night.csv");
        assert_contains(&send_feed(&shell, feed, false), &[&CHOICES[..], &["\"click\""]].concat());
        assert_eq!(shell.count_events("ads"), file.lines().count() as u64 - 1);
    }
}

#[test]
fn a_running_feed_that_reaches_the_times_of_a_file_is_accepted_with_a_warning() {
    let shell = start_shell(1, "");
    shell.run("load ads clicks.csv");
    assert_eq!(send_feed(&shell, &format_csv(&[("cy", 20, None, 1)]), true), "");
    assert_contains(&send_feed(&shell, &format_csv(&[("cy", 10, None, 1)]), true), &["may count twice", CHOICES[0]]);
    assert_contains(get_dataset(&shell)["identity_warning"].as_str().unwrap(), &["2026-11-10T10:00:00Z"]);
    assert_eq!(shell.run_json("dataset put ads --append")["identity_warning"], Value::Null);
}

#[test]
fn a_later_key_matches_the_stored_rows_unless_it_would_merge_some() {
    let shell = start_shell(3, "");
    send_feed(&shell, &format_csv(&KEYED_CLICKS), true);
    assert_contains(&shell.run_failing("dataset put ads --key cost"), &["would merge", "\"ana\""]);
    assert_contains(&shell.run_failing("dataset put ads --key order_id"), &["order_id"]);
    shell.write_file("night.csv", format_csv(&[("ana", 10, Some(2), 5), ("ana", 10, Some(3), 5)]));
    assert_eq!(shell.run_json("load ads night.csv --key auction_id")["replaced_count"], 1);
    shell.run("dataset compact ads");
    assert_eq!([1, 5].map(|cost| count_clicks_with_cost(&shell, cost)), [1, 2]);
    assert_contains(&shell.run_failing("dataset put ads --key auction_id,cost"), &["cannot become"]);
}

#[test]
fn ingest_replaces_no_event_also_if_other_rows_of_its_file_lack_an_id() {
    let shell = start_shell(1, "--key auction_id");
    shell.write_file("night.csv", format_csv(&[("cy", 10, Some(1), 5)]));
    shell.run("load ads night.csv");
    shell.write_file("mixed.csv", format_csv(&[("cy", 10, Some(1), 1), ("cy", 10, Some(2), 1), CLICKS[0]]));
    for _ in 0..2 {
        assert_eq!(shell.run_json("ingest ads mixed.csv")["event_count"], 3);
        assert_eq!([1, 5].map(|cost| count_clicks_with_cost(&shell, cost)), [2, 1]);
    }
}

#[test]
fn of_simultaneous_loads_of_the_same_event_only_one_commits() {
    let shell = start_shell(3, "");
    let start_load = |cost| {
        shell.write_file(&format!("{cost}.csv"), format_csv(&[("ana", 10, None, cost)]));
        shell.spawn(&format!("load ads {cost}.csv"))
    };
    let outputs = Vec::from_iter((0..8).map(start_load)).into_iter().map(|load| load.wait_with_output().unwrap());
    let refusals = Vec::from_iter(outputs.filter(|output| !output.status.success()));
    refusals.iter().for_each(|output| assert_contains(&String::from_utf8_lossy(&output.stderr), &CHOICES));
    assert_eq!((refusals.len(), shell.count_events("ads")), (7, 1));
}

#[test]
fn deleted_rows_can_be_loaded_again() {
    let shell = start_shell(1, "");
    send_feed(&shell, &format_csv(&CLICKS), true);
    shell.run("erase ads --from 2026-11-10 --to 2026-11-11 --yes");
    shell.run("load ads clicks.csv");
    shell.run("erase ads ana --yes");
    assert_eq!(shell.run_json("load ads clicks.csv")["inserted_count"], 2);
    assert_eq!(shell.count_events("ads"), 3);
}

#[test]
fn an_export_adds_nothing_to_its_dataset_with_generated_ids_and_is_refused_without() {
    let shell = start_shell(1, "");
    shell.run("load ads clicks.csv");
    shell.run("export ads plain --generated-ids=false");
    shell.run("export ads marked");
    assert_contains(&shell.run_failing("load ads plain"), &CHOICES);
    assert_eq!(shell.run_json("load ads marked")["inserted_count"], 0);
    assert_eq!(
        ["plain", "marked"].map(|name| shell.run_json(&format!("load {name} {name}"))["inserted_count"].take()),
        [3, 3]
    );
    assert_eq!(shell.run_json("load marked clicks.csv")["inserted_count"], 0);
}

#[test]
fn a_restored_dataset_recognises_and_refuses_the_same_writes() {
    let shell = start_shell(1, "--key auction_id");
    let feed = format_csv(&[("cy", 20, None, 1), ("cy", 20, None, 1)]);
    shell.run("load ads clicks.csv");
    send_feed(&shell, &feed, true);
    shell.run("backup ads backup");
    shell.run("dataset drop ads --yes");
    shell.run("restore ads backup");

    assert_eq!(get_dataset(&shell)["identity"]["key"], json!(["auction_id"]));
    shell.write_file("night.csv", format_csv(&[("di", 20, None, 1)]));
    assert_contains(&shell.run_failing("load ads night.csv"), &CHOICES);
    shell.run("load ads clicks.csv");
    assert_eq!(send_feed(&shell, &feed, true), "");
    assert_eq!(shell.count_events("ads"), 5);
}
