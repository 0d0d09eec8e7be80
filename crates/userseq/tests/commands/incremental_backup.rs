//! Backups that copy only what has changed.

use std::fs;
use std::ops::Range;

use serde_json::{Value, json};
use userseq_formats::{Input, ReadOptions};

use crate::shell::{Shell, assert_contains};

const USER_COUNT: u64 = 200;
const HEADER: &str = "user_id,timestamp,event_type,event_id,cost\n";

/// Returns one event with `cost` for each of `users` on each of `days` of March 2026.
fn format_rows(users: Range<u64>, days: Range<u64>, cost: &str) -> String {
    let format_row = |day, user| format!("u{user},2026-03-{day:02}T10:00:00Z,click,{user},{cost}\n");
    days.flat_map(|day| users.clone().map(move |user| format_row(day, user))).collect()
}

fn write_events(shell: &Shell, command: &str, rows: &str) {
    shell.write_file("events.csv", HEADER.to_owned() + rows);
    shell.run(&command.replace("FILE", "events.csv"));
}

/// Returns every event of `dataset` with its id and values, sorted.
fn list_events(shell: &Shell, dataset: &str) -> Vec<String> {
    let directory = format!("export-{}", rand::random::<u64>());
    let output = shell.run_json(&format!("export {dataset} {directory} --generated-ids"));
    let input = Input::open(shell.get_path(output["files"][0].as_str().unwrap()), &ReadOptions::default());
    let dataset: userseq_client::wire::Dataset = {
        let datasets = shell.run_json("dataset list")["datasets"].take();
        let description = datasets.as_array().unwrap().iter().find(|description| description["name"] == dataset);
        serde_json::from_value(description.unwrap().clone()).unwrap()
    };
    let batches = Vec::from_iter(input.unwrap().read_batches(&dataset.to_schema()).unwrap().map(Result::unwrap));
    let mut events = Vec::from_iter(batches.iter().flat_map(|batch| batch.iter_events()).map(|it| format!("{it:?}")));
    events.sort();
    events
}

/// Backs up `ads` as the successor of `previous`, checks a restore, and returns the output of the backup.
fn check_backup(shell: &Shell, name: &str, previous: &str) -> Value {
    let output = shell.run_json(&format!("backup ads backups/{name} --previous backups/{previous}"));
    shell.run(&format!("restore {name} backups/{name}"));
    let expected_events = list_events(shell, "ads");
    assert_eq!(json!(expected_events.len()), output["event_count"]);
    assert!(list_events(shell, name) == expected_events, "the restored events of {name} differ");
    output
}

fn start_with_full_backup() -> Shell {
    let shell = Shell::start_cluster(1);
    write_events(&shell, "load ads FILE", &format_rows(0..USER_COUNT, 1..21, "1"));
    assert_eq!(shell.run_json("backup ads backups/full --file-events 1000")["copied_event_count"], 20 * USER_COUNT);
    shell
}

#[test]
fn each_kind_of_change_is_copied_alone_and_restored_exactly() {
    let shell = start_with_full_backup();
    let mut previous = "full";
    let mut check_change = |name, copied_counts: Range<u64>| {
        let output = check_backup(&shell, name, std::mem::replace(&mut previous, name));
        assert!(copied_counts.contains(&output["copied_event_count"].as_u64().unwrap()), "{name}: {output}");
    };
    shell.run("dataset compact ads");
    check_change("unchanged", 0..1);
    write_events(&shell, "ingest ads FILE", &format_rows(0..USER_COUNT, 21..22, "1"));
    check_change("new_day", USER_COUNT..USER_COUNT + 1);
    write_events(&shell, "ingest ads FILE", &format_rows(USER_COUNT..USER_COUNT + 1, 5..6, "1"));
    check_change("late_event", 1..12);
    write_events(&shell, "load ads FILE", &format_rows(3..4, 7..8, "2"));
    check_change("correction", 1..12);
    shell.run("erase ads u9 --yes");
    check_change("erasure", 0..12 * 21);
    write_events(&shell, "ingest ads FILE", &format_rows(9..10, 4..5, "1"));
    check_change("returned_user", 1..12);
    shell.run("erase ads --before 2026-03-03T00:00:00Z --yes");
    check_change("expiry", 0..1);
    let replacement = "load ads FILE --replace-from 2026-03-10 --replace-to 2026-03-12 --yes";
    write_events(&shell, replacement, &format_rows(0..50, 10..11, "3"));
    check_change("replacement", 50..51);
    write_events(&shell, "load ads FILE", &format_rows(0..1, 28..29, "7").replace(",0,7", ",,7").repeat(2));
    check_change("generated_ids", 2..3);
    shell.run("dataset put ads cost=decimal campaign=string");
    check_change("wider_schema", 0..1);
}

#[test]
fn a_missing_earlier_backup_fails_a_restore_and_is_copied_again_by_the_next_backup() {
    let shell = start_with_full_backup();
    write_events(&shell, "ingest ads FILE", &format_rows(0..USER_COUNT, 21..22, "1"));
    assert_eq!(check_backup(&shell, "monday", "full")["required_backups"], json!(["full"]));
    assert_contains(&shell.run_failing("backup ads other/tuesday --previous backups/monday"), &["same directory"]);
    assert_contains(&shell.run_failing("backup ads backups/tuesday --previous backups/absent"), &["no backup"]);

    fs::rename(shell.get_path("backups"), shell.get_path("moved")).unwrap();
    assert_eq!(shell.run_json("restore moved moved/monday")["event_count"], 21 * USER_COUNT);
    fs::rename(shell.get_path("moved"), shell.get_path("backups")).unwrap();

    fs::remove_dir_all(shell.get_path("backups/full")).unwrap();
    assert_contains(&shell.run_failing("restore copy backups/monday"), &["needs another", "full"]);
    let output = check_backup(&shell, "tuesday", "monday");
    assert_eq!((&output["copied_event_count"], &output["required_backups"]), (&json!(4000), &json!(["monday"])));
}

#[test]
fn a_dataset_with_other_types_gets_a_full_backup() {
    let shell = start_with_full_backup();
    shell.run("dataset drop ads --yes");
    shell.run("dataset put ads cost=boolean");
    write_events(&shell, "load ads FILE", &format_rows(0..USER_COUNT, 1..21, "true"));
    assert_eq!(check_backup(&shell, "next", "full")["required_backups"], json!([]));
}
