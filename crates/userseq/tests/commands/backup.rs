//! Backups and restores.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};
use userseq_testkit::cluster::wait_until;

use crate::shell::{Shell, assert_contains, format_purchases};

fn list_parts(shell: &Shell, directory: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(shell.get_path(directory)).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "parquet")).collect()
}

fn run_queries(shell: &Shell, dataset: &str, snapshot: &Value) -> [Value; 3] {
    let queries = [
        json!({"type": "count", "breakdown": ["event_type", "campaign", "page"], "sum": "revenue"}),
        json!({"type": "funnel", "steps": [{"event": "impression"}, {"event": "click"}, {"event": "purchase"}]}),
        json!({"type": "paths", "anchor": {"event": "click"}}),
    ];
    queries.map(|mut query| {
        query["snapshot"] = snapshot.clone();
        shell.query_rows(dataset, query)
    })
}

fn start_with_events(node_count: u16) -> Shell {
    let shell = Shell::start_cluster(node_count);
    shell.run("generate . --events 20000 --bots 0 --ids uuid");
    shell.run(
        "dataset put ads campaign=string channel=string device=string page=string revenue=decimal --event-order click",
    );
    shell.run("load ads history-00000.parquet");
    shell.write_file("twins.csv", "user_id,timestamp,event_type\n07,2026-11-02,click\n07,2026-11-02,click\n");
    shell.run("load ads twins.csv");
    shell
}

#[test]
fn backup_under_live_load_restores_into_a_cluster_of_another_size() {
    let (source, target, is_done) = (start_with_events(3), Shell::start_cluster(1), AtomicBool::new(false));
    source.run("dataset time-to-live ads 36500d --yes");
    // The first batch gives the dataset a parse setting, which the backup must have too.
    source.write_file("live.csv", format_purchases(&[(0, "1.5")]));
    source.run("ingest ads live.csv");
    let (backup, expected_answers) = std::thread::scope(|scope| {
        scope.spawn(|| {
            for id in (0..200).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                source.write_file("live.csv", format_purchases(&[(id, "1.5")]));
                source.run("ingest ads live.csv");
            }
        });
        let backup = source.run_json("backup ads backups/first --file-events 500");
        is_done.store(true, Ordering::Relaxed);
        let answers = run_queries(&source, "ads", &backup["snapshot"]);
        (backup, answers)
    });
    assert_contains(&source.run_failing("backup ads backups/first"), &["complete backup"]);

    let restore = format!("restore ads {}", source.get_path("backups/first").display());
    let commit = target.run_json(&restore);
    assert_eq!(commit["event_count"], backup["event_count"]);
    assert_eq!(run_queries(&target, "ads", &commit["sequence"]), expected_answers);
    assert_eq!(target.run_json("dataset list")["datasets"][0].get("time_to_live_seconds"), None);
    assert_eq!(target.run_json(&format!("{restore} --with-time-to-live")), commit);
    assert_eq!(target.run_json("dataset list")["datasets"][0].get("time_to_live_seconds"), None);
    target.run("dataset drop ads --yes");
    target.run(&format!("{restore} --with-time-to-live"));
    assert_eq!(target.run_json("dataset list"), source.run_json("dataset list"));
}

#[test]
fn killed_backup_resumes_at_its_snapshot() {
    let shell = start_with_events(1);
    let mut process = shell.spawn("backup ads backup --file-events 40 --threads 1");
    wait_until("a part is saved", || Ok(!list_parts(&shell, "backup").is_empty())).unwrap();
    process.kill().unwrap();
    process.wait().unwrap();
    let saved_part = list_parts(&shell, "backup").remove(0);
    let get_modification_time = || fs::metadata(&saved_part).unwrap().modified().unwrap();
    let modification_time = get_modification_time();
    assert_contains(&shell.run_failing("restore copy backup"), &["unfinished backup"]);

    shell.run("erase ads 07 --yes");
    shell.run("dataset compact ads");
    assert_eq!(shell.run_json("backup ads backup")["event_count"], 20_002);
    assert_eq!(get_modification_time(), modification_time);
    shell.run("restore copy backup --with-erased-users");
    assert_eq!((shell.count_events("ads"), shell.count_events("copy")), (20_000, 20_002));
}

#[test]
fn backup_restores_although_the_schema_changed_meanwhile() {
    let shell = Shell::start_cluster(1);
    let rows: String = (0..2_000).map(|user| format!("{user},2026-11-01,click,{user},\n")).collect();
    shell.write_file("first.csv", format!("user_id,timestamp,event_type,cost,coupon\n{rows}"));
    shell.run("load ads first.csv");
    let mut process = shell.spawn("backup ads backup --file-events 5 --threads 1");
    wait_until("a part is saved", || Ok(!list_parts(&shell, "backup").is_empty())).unwrap();
    process.kill().unwrap();
    process.wait().unwrap();

    shell.run("dataset put ads campaign=string");
    shell.write_file("later.csv", "user_id,timestamp,event_type,cost,coupon,campaign\na,2026-11-02,click,0.5,x,y\n");
    shell.run("load ads later.csv");
    shell.run("backup ads backup");
    let sequence = shell.run_json("restore copy backup")["sequence"].take();
    let query = json!({"type": "count", "sum": "cost", "breakdown": ["coupon"], "min_snapshot": sequence});
    assert_eq!(
        shell.query_rows("copy", query),
        json!([{"group": [null], "events": 2_000, "users": 2_000, "sum": 1_999_000}])
    );
}

#[test]
fn damaged_backup_restores_nothing_until_it_is_repaired() {
    let shell = start_with_events(1);
    assert_contains(&shell.run_failing("backup ads ."), &["other files"]);
    assert_contains(&shell.run_failing("restore copy missing"), &["no backup"]);
    shell.run("backup ads backup --file-events 5000");
    assert_contains(&shell.run_failing("restore ads backup"), &["has events"]);

    for path in [shell.get_path("backup/manifest.json"), list_parts(&shell, "backup").remove(0)] {
        let content = fs::read(&path).unwrap();
        let mut damaged_content = content.clone();
        damaged_content[content.len() / 2] ^= 1;
        fs::write(&path, damaged_content).unwrap();
        assert_contains(
            &shell.run_failing("restore copy backup"),
            &[path.file_name().unwrap().to_str().unwrap(), "corrupt"],
        );
        fs::write(&path, content).unwrap();
    }
    assert_eq!(shell.count_events("copy"), 0);
    shell.run("restore copy backup");
    assert_eq!(shell.count_events("copy"), 20_002);
}

#[test]
fn export_fails_over_from_a_paused_node() {
    let shell = start_with_events(3);
    shell.cluster.as_ref().unwrap().pause_node(1).unwrap();
    assert_eq!(shell.run_json("export ads out --file-events 5000")["files"].as_array().unwrap().len(), 5);
    assert_eq!(shell.run_json("load copy out")["event_count"], 20_002);
}

#[test]
fn empty_dataset_is_restored_with_its_schema() {
    let shell = Shell::start_cluster(1);
    shell.run("dataset put ads revenue=decimal");
    shell.run("backup ads backup");
    assert_eq!(shell.run_json("restore copy backup")["event_count"], 0);
    assert_eq!(shell.run_json("dataset list")["datasets"][1]["properties"], json!({"revenue": "decimal"}));
}
