//! Erasure, expiry and dropping a dataset, on real disks.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::shell::{Shell, assert_contains};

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
    for line in ["07 ", "\"07\"", "07,2026-11-01", "07\r8"] {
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
    for command in ["load ads", "ingest ads", "load dropped"] {
        shell.run(&format!("{command} events.csv"));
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
