//! The benchmark driver, at a scale that only shows whether it works and whether its checks can fail.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use userseq_model::{MICROS_PER_SECOND, format_timestamp};
use userseq_testkit::cluster::wait_until;

use crate::shell::{Shell, assert_contains, wait_for_success};

/// Runs a benchmark whose queries must all be answered correctly, and returns its report.
fn run_bench(shell: &Shell, arguments: &str) -> Value {
    let report = shell.run_json(&format!("bench {arguments} --events 50000 --query-seed 1"))["run"].take();
    assert_eq!(report["query_errors"], json!({}));
    assert_eq!(report["verification"]["mismatches"], json!([]));
    report
}

#[test]
fn every_mode_matches_the_reference_on_what_earlier_runs_left() {
    let shell = Shell::start_cluster(3);
    let mix = run_bench(&shell, "mix --queries 30 --rate 20");
    assert_eq!(mix["queries"][10]["query_count"], 30);
    assert_eq!(mix["verification"]["answer_count"], 21);
    assert!(mix["feeds"][0]["visibility_seconds"]["max"].is_f64(), "{mix}");

    let ingest = run_bench(&shell, "ingest --ingest-events 5000 --rate 2");
    let feeds = ingest["feeds"].as_array().unwrap();
    assert_eq!(feeds.iter().map(|feed| &feed["event_count"]).collect::<Vec<_>>(), [&json!(5000); 4]);

    let nightly = run_bench(&shell, "nightly --expire --nightly-events 30000 --rate 5");
    assert_eq!(nightly["nightly_load"]["event_count"], 30_000);

    let dashboard = run_bench(&shell, "dashboard --queries 40 --distinct-queries 10");
    assert_eq!(dashboard["queries"][10]["query_count"], 40);
    assert_eq!(dashboard["event_count"], shell.count_events("bench"));
}

#[test]
fn the_evening_has_one_day_of_the_feed_however_often_it_is_requested() {
    let shell = Shell::start_cluster(1);
    let evening = run_bench(&shell, "evening --shape wide --purchase-rate 0.017");
    assert_eq!(evening["feeds"][0]["event_count"], 87_000);
    let repeated = run_bench(&shell, "evening");
    assert_eq!((&repeated["feeds"], &repeated["event_count"]), (&json!([]), &evening["event_count"]));
    run_bench(&shell, "mix --queries 20 --rate 20");
}

#[test]
fn a_feed_and_a_nightly_load_match_the_reference_with_a_declared_key() {
    let shell = Shell::start_cluster(3);
    for id_style in ["integer", "uuid"] {
        let data_options = format!("--dataset {id_style} --ids {id_style} --declared-key");
        run_bench(&shell, &format!("mix --queries 20 --rate 20 {data_options}"));
        let nightly = run_bench(&shell, &format!("nightly --nightly-events 30000 --rate 5 {data_options}"));
        assert_eq!(nightly["event_count"], shell.count_events(id_style));
    }
}

#[test]
fn the_other_mixes_match_the_reference_on_both_shapes() {
    let shell = Shell::start_cluster(3);
    for (shape, mix, answer_count) in [("wide", "advertiser", 21), ("wide", "random", 15), ("narrow", "random", 15)] {
        let report =
            run_bench(&shell, &format!("mix --dataset {shape} --shape {shape} --mix {mix} --queries 30 --rate 20"));
        assert_eq!(report["verification"]["answer_count"], answer_count);
    }
    assert_contains(&shell.run_failing("bench --dataset narrow --mix advertiser"), &["--shape wide"]);
}

#[test]
fn a_run_completes_the_feed_of_one_that_was_killed() {
    let shell = Shell::start_cluster(1);
    shell.run("bench load --events 50000 --live-batch-size 10");
    let mut process = shell.spawn("bench mix --rate 0.01");
    let feed_started = wait_until("the feed has started", || Ok(shell.count_events("bench") > 50_000));
    process.kill().and_then(|()| process.wait()).unwrap();
    feed_started.unwrap();
    assert!(run_bench(&shell, "mix --queries 1 --feed-rate 0")["event_count"].as_u64() > Some(50_000));
}

#[test]
fn drivers_share_a_feed_that_they_cannot_keep_up_with() {
    const PREPARATION_SECONDS: i64 = 20;
    let mut shell = Shell::start_cluster(1);
    shell.run("bench mix --events 50000 --live-batch-size 10 --duration 1s --evidence before.json");
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as i64;
    let start_time = format_timestamp(now + PREPARATION_SECONDS * MICROS_PER_SECOND);
    let options = format!("--duration 2s --feed-rate 150e3 --compress-feed --start-at {start_time}");
    let spawn_driver = |index| shell.spawn(&format!("bench {options} --feed-shard {index}/3 --evidence {index}.json"));
    for driver in [0, 1, 2].map(spawn_driver) {
        wait_for_success(driver);
    }
    assert_contains(&shell.run_failing(&format!("bench {options}")), &["after the start time"]);
    shell.run("bench mix --queries 10 --rate 20 --evidence after.json");

    shell.url = None;
    let feed = shell.run_json("bench-report 2.json 0.json 1.json")["feeds"][0].take();
    let [batch_count, unsent_count] = ["batch_count", "unsent_batch_count"].map(|name| feed[name].as_u64().unwrap());
    assert_eq!((&feed["driver_count"], &feed["event_count"]), (&json!(3), &json!(batch_count * 10)));
    assert!(batch_count + unsent_count >= 30_000, "{feed}");
    assert_eq!(shell.run_json("bench-verify before.json 1.json 2.json 0.json after.json")["mismatches"], json!([]));
    assert_eq!(shell.run_json("bench-verify after.json")["mismatches"], json!([]));
    assert_contains(&shell.run_failing("bench-verify 0.json 1.json after.json"), &["all its drivers"]);
    assert_contains(&shell.run_failing("bench-verify 0.json 1.json"), &["results differ"]);
    assert_contains(&shell.run_failing("bench-verify 0.json 1.json 1.json"), &["twice"]);
}

#[test]
fn one_foreign_event_voids_a_run() {
    let shell = Shell::start_cluster(1);
    shell.run("bench load --events 50000");
    shell.write_file("extra.csv", "user_id,timestamp,event_type\nstranger,2026-11-15,click\n");
    shell.run("ingest bench extra.csv");
    let output = shell.spawn("bench mix --queries 1 --feed-rate 0").wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let expected_parts = ["has 50000 events, but a query read 50001", "results differ"];
    assert_contains(&String::from_utf8_lossy(&output.stdout), &expected_parts);

    shell.run("load ads extra.csv");
    assert_contains(&shell.run_failing("bench --dataset ads"), &["not created by a benchmark"]);
}

#[test]
fn a_dataset_loaded_from_generated_files_can_be_adopted() {
    let shell = Shell::start_cluster(1);
    shell.run("generate history --events 50000 --file-format csv");
    shell.run("load bench history");
    assert_eq!(run_bench(&shell, "dashboard --queries 10 --already-loaded")["verification"]["answer_count"], 11);
}

#[test]
fn saved_evidence_of_consecutive_runs_is_checked_offline() {
    let mut shell = Shell::start_cluster(1);
    shell.run("bench mix --events 50000 --queries 10 --rate 20 --evidence first.json");
    shell.run("bench nightly --nightly-events 5000 --evidence second.json");
    shell.run("bench mix --queries 10 --rate 20 --evidence third.json");
    shell.url = None;
    let list_shapes = |options: &str| {
        let verification = shell.run_json(&format!("bench-verify first.json second.json {options}"));
        verification["shapes"].as_array().unwrap().clone()
    };
    assert_eq!(list_shapes("--answers 2").len(), 4);
    assert!(list_shapes("").contains(&json!("final_count")));
    assert!(!list_shapes("--skip-shape final_count").contains(&json!("final_count")));
    let verification = shell.run_json("bench-verify first.json second.json third.json --answers 1");
    assert_eq!((&verification["answer_count"], &verification["mismatches"]), (&json!(3), &json!([])));
    assert_contains(
        &shell.run_failing("bench-verify first.json third.json"),
        &["third.json", "does not directly follow"],
    );

    let command = "bench-verify first.json second.json";
    for index in 0..3 {
        shell.run(&format!("{command} --shard {index}/3 --save-partial part-{index}"));
    }
    shell.run(&format!("{command} --merge part-0 part-1 --save-partial merged"));
    assert_eq!(shell.run_json(&format!("{command} --merge merged part-2")), shell.run_json(command));
    assert_contains(&shell.run_failing(&format!("{command} --merge merged")), &["shard 2 is in no partial check"]);
    assert_contains(&shell.run_failing(&format!("{command} --merge merged part-1")), &["part-1", "two partial checks"]);
    assert_contains(&shell.run_failing("bench-verify first.json --merge merged part-2"), &["other runs"]);

    let mut evidence: Value = serde_json::from_slice(&std::fs::read(shell.get_path("first.json")).unwrap()).unwrap();
    evidence["live_commits"].as_array_mut().unwrap().remove(0);
    shell.write_file("first.json", evidence.to_string());
    assert_contains(&shell.run_failing("bench-verify first.json"), &["results differ"]);
}
