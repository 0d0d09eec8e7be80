//! A backup or an export that succeeded can be read back, and the copy behaves like its source.

use std::fs;

use serde_json::{Value, json};
use userseq_testkit::cluster::wait_until;

use crate::shell::{Shell, assert_contains, format_purchases, wait_for_success};

fn post_request(shell: &Shell, path: &str, header: &str, body: &str) -> Value {
    shell.write_file("body", body);
    let options = format!("--silent -H 'Content-Type: text/csv' -H '{header}' --data-binary @body");
    let script = format!("curl {options} $USERSEQ_URL/v1/datasets/{path}");
    serde_json::from_str(&wait_for_success(shell.spawn_script(&script))).unwrap()
}

fn count_events_after(shell: &Shell, dataset: &str, commit: &Value) -> Value {
    let sequence = commit["sequence"].as_u64().unwrap_or_else(|| panic!("{commit} is no commit"));
    shell.query_rows(dataset, json!({"type": "count", "min_snapshot": sequence}))[0]["events"].take()
}

#[test]
fn an_offset_source_may_have_any_character_in_its_name() {
    let shell = Shell::start_cluster(1);
    shell.run("dataset put ads revenue=decimal");
    let header =
        r#"Userseq-Offsets: {"source": "feed\u007f", "partitions": [{"partition": 0, "from": null, "to": 1}]}"#;
    let commit = post_request(&shell, "ads/events", header, &format_purchases(&[(1, "1")]));
    assert_eq!(count_events_after(&shell, "ads", &commit), 1);
    shell.run("backup ads backup");
    assert_eq!(shell.run_json("restore copy backup")["event_count"], 1);
    let offsets = wait_for_success(shell.spawn_script("curl --silent $USERSEQ_URL/v1/datasets/copy/offsets"));
    assert_eq!(serde_json::from_str::<Value>(&offsets).unwrap()["sources"], json!({"feed\x7f": {"0": 1}}));
}

#[test]
fn an_erasure_needs_a_new_key_after_a_restore() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-02,click\nben,2026-11-02,click\n");
    shell.run("load ads events.csv");
    shell.run("backup ads backup");
    let erase_user = |header| post_request(&shell, "ads/deletions", header, r#"{"user_ids": ["ana"]}"#);
    assert_eq!(erase_user("Idempotency-Key: first"), erase_user("Idempotency-Key: first"));
    shell.run("dataset drop ads --yes");
    shell.run("restore ads backup --with-erased-users");
    assert_eq!(erase_user("Idempotency-Key: first")["error"]["code"], "conflict");
    assert_eq!(count_events_after(&shell, "ads", &erase_user("Idempotency-Key: second")), 1);
}

#[test]
fn an_export_is_not_mixed_with_the_parts_of_an_interrupted_one() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", format_purchases(&[(1, "1"), (2, "2")]));
    shell.run("load ads events.csv");
    let mut export = shell.run_json("export ads out --file-events 1");
    fs::remove_file(shell.get_path(export["files"][0].take().as_str().unwrap())).unwrap();
    assert_contains(&shell.run_failing("export ads out"), &["only some parts", "part-000001-of-000002"]);
    shell.run("export ads out --file-events 1");
    assert_eq!(shell.run_json("load copy out")["event_count"], 2);
}

#[test]
fn a_file_that_an_export_has_not_finished_is_not_loaded() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", format_purchases(&[(1, "1"), (2, "2")]));
    shell.run("load ads events.csv");
    // The limit on the size of files ends the process within its first write.
    let script = shell.spawn_script("ulimit -c 0 -f 1; userseq export ads out");
    assert!(!script.wait_with_output().unwrap().status.success());
    assert_eq!(fs::read_dir(shell.get_path("out")).unwrap().count(), 1);
    shell.run("export ads out");
    assert_eq!(shell.run_json("load copy out")["event_count"], 2);
}

#[test]
fn a_table_that_has_lost_rows_is_not_restored_as_complete() {
    let mut shell = Shell::create_offline();
    let nodes = shell.start_nodes(1, "--flush-interval 1s");
    let rows = String::from_iter((0..1000).map(|index| format!("user{index},de\n")));
    shell.write_file("crm.csv", format!("user_id,country\n{rows}"));
    shell.run("dataset put ads");
    shell.run("table put ads crm crm.csv --key user_id");
    let list_paths = |path| Vec::from_iter(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
    let [slice_directory, replica_directory] = ["node-0/slices", "node-0/replicas"].map(|name| shell.get_path(name));
    wait_until("the log is truncated", || Ok(list_paths(slice_directory.clone()).is_empty())).unwrap();
    drop(nodes);
    let mut paths = list_paths(replica_directory).into_iter().flat_map(list_paths);
    fs::write(paths.find(|path| path.extension().is_some_and(|extension| extension == "run")).unwrap(), "").unwrap();

    let _nodes = shell.start_nodes(1, "");
    shell.run("cluster abandon-data --accept-data-loss");
    wait_until("the loss is visible", || Ok(shell.run_to_exit("table list ads").status.success())).unwrap();
    for command in ["table export ads crm rows.csv", "backup ads backup", "restore copy backup"] {
        let output = shell.run_to_exit(command);
        assert!(output.status.success(), "{output:?}");
        assert_contains(&String::from_utf8_lossy(&output.stderr), &[r#"table "crm" is incomplete"#]);
    }
    assert_eq!(shell.run_json("table list copy")["tables"], json!([]));
}

#[test]
fn a_failed_restore_does_not_let_the_next_one_mix_with_other_content() {
    let shell = Shell::start_cluster(1);
    let rows = String::from_iter((0..20).map(|index| format!("user{index},2026-11-02,click\n")));
    shell.write_file("events.csv", format!("user_id,timestamp,event_type\n{rows}"));
    shell.run("load source events.csv");
    shell.run("backup source sunday");
    shell.run(r#"audience save source clickers {"type":"users"}"#);
    shell.run("backup source monday --file-events 10");
    let paths = fs::read_dir(shell.get_path("monday")).unwrap().map(|entry| entry.unwrap().path());
    let last_part = paths.max().unwrap();
    fs::rename(&last_part, shell.get_path("moved")).unwrap();
    shell.run_failing("restore ads monday --threads 1");
    fs::rename(shell.get_path("moved"), last_part).unwrap();

    assert_contains(&shell.run_failing("restore ads sunday"), &["clickers", "which the backup lacks"]);
    shell.run("load ads events.csv");
    assert_contains(&shell.run_failing("restore ads monday"), &["has events"]);
}

#[test]
fn a_backup_restores_although_a_column_of_its_table_has_since_become_a_property() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-02,click\n");
    shell.write_file("geo.csv", "user_id,city\nana,Oslo\n");
    shell.run("load ads events.csv");
    let snapshot = shell.run_json("table put ads geo geo.csv --key user_id")["sequence"].take();
    shell.run("table drop ads geo --yes");
    shell.run("dataset put ads geo.city=string");
    shell.run(&format!("backup ads backup --snapshot {snapshot}"));
    shell.run("restore copy backup");
    let rows = shell.query_rows("copy", json!({"type": "count", "breakdown": ["geo.city"]}));
    assert_eq!(rows, json!([{"group": ["Oslo"], "events": 1, "users": 1}]));
}

#[test]
fn a_backup_has_every_commit_that_was_acknowledged_before_it() {
    let shell = Shell::start_cluster(1);
    shell.run("dataset put ads revenue=decimal");
    for event_count in 1..=3 {
        post_request(&shell, "ads/events", "Accept: */*", &format_purchases(&[(event_count, "1")]));
        assert_eq!(shell.run_json(&format!("backup ads backups/{event_count}"))["event_count"], event_count);
    }
    assert_contains(&shell.run_failing("backup ads backups"), &["other files"]);
}

#[test]
fn exports_with_different_filters_share_a_directory() {
    let shell = Shell::start_cluster(1);
    shell.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-01,click\nana,2026-11-02,click\n");
    shell.run("load ads events.csv");
    for option in ["--to", "--from", "--from"] {
        shell.run(&format!("export ads out {option} 2026-11-02"));
    }
    assert_eq!(shell.run_json("load copy out")["event_count"], 2);
}

#[test]
fn an_imported_audience_does_not_replace_a_table() {
    let shell = Shell::start_cluster(1);
    shell.run("dataset put ads");
    shell.write_file("crm.csv", "user_id,country\nana,de\n");
    shell.run("table put ads crm crm.csv --key user_id");
    assert_contains(&shell.run_failing("audience import ads crm crm.csv"), &["is a table, not an audience"]);
}

#[test]
fn identical_events_keep_their_numbers() {
    let shell = Shell::start_cluster(1);
    shell.run("dataset put ads");
    let send_clicks = |dataset: &str, occurrences: &[u32]| {
        let rows = String::from_iter(occurrences.iter().map(|number| format!("ana,2026-11-02,click,{number}\n")));
        let body = format!("user_id,timestamp,event_type,_occurrence\n{rows}");
        count_events_after(&shell, dataset, &post_request(&shell, &format!("{dataset}/events"), "Accept: */*", &body))
    };
    assert_eq!(send_clicks("ads", &[4, 1]), 2);
    shell.run("backup ads backup");
    shell.run("restore copy backup");
    assert_eq!(send_clicks("copy", &[1, 4]), 2);
    assert_eq!(send_clicks("copy", &[0, 2]), 4);
}

#[test]
fn a_restore_replaces_no_table_or_report_of_the_same_name() {
    let shell = Shell::start_cluster(1);
    shell.write_file("saved.csv", "user_id,city\nana,Oslo\n");
    shell.write_file("other.csv", "user_id,city\nana,Bern\n");
    for dataset in ["ads", "with-table", "with-report"] {
        shell.run(&format!("dataset put {dataset}"));
    }
    shell.run("table put ads geo saved.csv --key user_id");
    shell.run(r#"report save ads daily {"type":"count"}"#);
    shell.run("table put with-table geo other.csv --key user_id");
    shell.run(r#"report save with-report daily {"type":"users"}"#);
    shell.run("backup ads backup");
    for (dataset, name) in [("with-table", "geo"), ("with-report", "daily")] {
        assert_contains(&shell.run_failing(&format!("restore {dataset} backup")), &[name, "not that of the backup"]);
    }
    assert_eq!(shell.run_json("restore copy backup"), shell.run_json("restore copy backup"));
}
