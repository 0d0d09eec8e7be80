//! Erasure, expiry and dropping a dataset, on real disks.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use crate::shell::{Shell, assert_contains, wait_for_success};

const EVENTS: &str = "user_id,timestamp,event_type,event_id,page
secret-user,2020-01-01,secret-type,secret-id,secret-page
7,2020-01-01,click,1,home
07,2020-01-01,click,2,home
07,2020-01-02,click,3,home
07,2999-01-01,click,4,home
";

/// Returns the files below `path`, logs included, that contain `secret-`.
fn search_files(path: &Path) -> Vec<PathBuf> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().flat_map(|entry| search_files(&entry.path())).collect();
    }
    let contains_secret = fs::read(path).unwrap_or_default().windows(7).any(|bytes| bytes == b"secret-");
    Vec::from_iter(contains_secret.then(|| path.to_owned()))
}

#[test]
fn nothing_is_deleted_without_confirmation_or_beyond_the_request() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", EVENTS);
    shell.run("load ads events.csv");
    for command in ["erase ads 7", "dataset drop ads", "dataset time-to-live ads 1d"] {
        assert_contains(&shell.run_failing(command), &["permanently deletes", "--yes"]);
    }
    shell.write_file("users.txt", "\n");
    assert_contains(&shell.run_failing("erase ads --users-file users.txt --yes"), &["lists no user"]);
    for line in ["07 ", "\"07\"", "07,2026-11-01", "07\r8", "\u{feff}07", "101.0", "1.01E2"] {
        shell.write_file("users.txt", format!("7\n{line}\n"));
        assert_contains(&shell.run_failing("erase ads --users-file users.txt --yes"), &["users.txt: line 2"]);
    }
    assert_contains(&shell.run_failing("dataset time-to-live ads 30s --yes"), &["time_to_live", "60s"]);
    assert_eq!(shell.count_events("ads"), 5);

    shell.write_file("users.txt", "7\r\nunknown\r\n");
    shell.run("erase ads --users-file users.txt --yes");
    assert_eq!(shell.count_events("ads"), 4);
    shell.run("erase ads --before 2020-01-02T00:00:00Z --yes");
    assert_eq!(shell.count_events("ads"), 2);
    assert_eq!(shell.run_json("dataset time-to-live ads 1d --yes")["time_to_live_seconds"], 86_400);
    userseq_testkit::cluster::wait_until("the expiry", || Ok(shell.count_events("ads") == 1)).unwrap();
    assert_contains(&shell.run("dataset list"), &["ads (time to live 1d)"]);
    shell.run("dataset drop ads --yes");
    assert_eq!(shell.run_json("dataset list")["datasets"], json!([]));
}

#[test]
fn erased_user_leaves_every_file_of_every_node() {
    let mut shell = Shell::create_offline();
    let _cluster = shell.start_cluster_with(3, "-- --snapshot-retention 10s --flush-interval 2s");
    let directory = &shell.get_path("data");
    shell.write_file("events.csv", EVENTS);
    shell.run("load ads events.csv");
    shell.send_live_rows("ads", "events.csv");
    for command in ["ingest ads", "load dropped"] {
        shell.run(&format!("{command} events.csv"));
    }
    shell.write_file("crm.csv", "user_id,email\nsecret-user,secret-address\n7,public\n");
    for dataset in ["ads", "ads", "dropped"] {
        shell.run(&format!("table put {dataset} crm crm.csv --key user_id"));
    }
    assert!(!search_files(directory).is_empty());
    shell.run("erase ads secret-user --yes");
    let sequence = shell.run_json("dataset drop dropped --yes")["sequence"].take();
    let is_complete = shell.run_json(&format!("purge-status {sequence}"))["is_complete"] == true;
    assert!(!is_complete || search_files(directory).is_empty(), "the purge was reported before it was complete");
    assert_eq!(shell.run_json(&format!("purge-status {sequence} --wait"))["is_complete"], true);
    assert_eq!(search_files(directory), Vec::<PathBuf>::new());
    assert_eq!(shell.count_events("ads"), 4);
}

fn format_clicks(clicks: &[(&str, &str)]) -> String {
    let rows = clicks.iter().map(|(time, page)| format!("{page}-user,2026-11-{time}:00:00,click,{page}\n"));
    rows.fold("user_id,timestamp,event_type,page\n".to_owned(), |text, row| text + &row)
}

/// The click has an `event_id`, so `ingest` sends it as a live batch.
fn format_live_click(time: &str, page: &str) -> String {
    format!("user_id,timestamp,event_type,page,event_id\n{page}-user,2026-11-{time}:00:00,click,{page},1\n")
}

fn list_pages(shell: &Shell) -> String {
    let rows = shell.query_rows("ads", json!({"type": "count", "breakdown": ["page"]}));
    let repeat_page = |row: &Value| row["group"][0].as_str().unwrap().repeat(row["events"].as_u64().unwrap() as usize);
    rows.as_array().unwrap().iter().map(repeat_page).collect()
}

#[test]
fn a_load_replaces_the_events_that_its_range_had_when_it_began() {
    let shell = Shell::start_cluster(3);
    shell.write_file("old.csv", format_clicks(&[("01T23", "a"), ("02T00", "b"), ("02T12", "c"), ("03T00", "d")]));
    shell.write_file("new.csv", format_clicks(&[("02T12", "c"), ("02T13", "e")]));
    shell.run("load ads old.csv");
    let day = "--replace-from 2026-11-02 --replace-to 2026-11-03";
    assert_contains(&shell.run_failing(&format!("load ads new.csv {day}")), &["permanently deletes", "--yes"]);
    let error = shell.run_failing(&format!("load ads old.csv {day} --yes"));
    assert_contains(&error, &["old.csv", "row 2", "2026-11-01T23:00:00", "outside the range"]);
    assert_eq!(shell.run_json(&format!("load ads new.csv {day} --dry-run"))["deleted_event_count"], 2);
    assert_eq!(list_pages(&shell), "abcd");
    shell.run(&format!("load ads new.csv {day} --yes"));
    assert_eq!(list_pages(&shell), "acde");

    shell.run(&format!("load-begin ads --idempotency-key day {day} --yes"));
    shell.write_file("late.csv", format_live_click("02T05", "f"));
    shell.run("ingest ads late.csv");
    shell.run("dataset compact ads");
    assert_contains(
        &shell.run_failing("load-add ads --load day --part 0 old.csv"),
        &["old.csv", "row 2", "outside the range"],
    );
    shell.run("load-commit ads --load day --parts 0");
    assert_eq!(list_pages(&shell), "adf");
}

#[test]
fn an_erasure_takes_a_range_and_a_matcher() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", format_clicks(&[("01T14", "a"), ("01T15", "b"), ("02T14", "c"), ("02T15", "d")]));
    shell.run("load ads events.csv");
    let matcher = r#"--events {"where":[{"property":"page","op":"ne","value":"c"}]}"#;
    let command = format!("erase ads --from 2026-11-02 --to 2026-11-03 --timezone Asia/Tokyo {matcher}");
    assert_eq!(shell.run_json(&format!("{command} --dry-run"))["deleted_event_count"], 1);
    assert_contains(&shell.run_failing(&command), &["the matching events from 2026-11-01T15:00:00Z", "--yes"]);
    assert_eq!(shell.run_to_exit("erase ads a-user --to 2026-11-03 --yes").status.code(), Some(2));
    assert_contains(&shell.run_failing("erase ads --from 2026-11-03 --to 2026-11-03 --yes"), &["is empty"]);
    shell.run(&format!("{command} --yes"));
    assert_eq!(list_pages(&shell), "acd");
}

#[test]
fn a_replacement_keeps_the_events_that_commit_while_it_reads_its_input() {
    let shell = Shell::start_cluster(1);
    shell.write_file("old.csv", format_clicks(&[("02T00", "a")]));
    shell.write_file("late.csv", format_live_click("02T05", "b"));
    shell.run("load ads old.csv");
    let mut loader = shell.spawn("load ads - --replace-from 2026-11-02 --replace-to 2026-11-03 --yes");
    let mut input = loader.stdin.take().unwrap();
    // The blank lines exceed the buffer of the pipe, so the write returns only once the command is reading.
    input.write_all((format_clicks(&[("02T12", "c")]) + &"\n".repeat(2 << 20)).as_bytes()).unwrap();
    shell.run("ingest ads late.csv");
    shell.run("dataset compact ads");
    drop(input);
    wait_for_success(loader);
    assert_eq!(list_pages(&shell), "bc");
}
