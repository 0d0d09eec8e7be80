//! Bulk loads and exports.

use std::fs;

use serde_json::{Value, json};

use crate::shell::{Shell, assert_contains, format_purchases, wait_for_success};

fn sum_revenue(shell: &Shell) -> Value {
    shell.query_rows("ads", json!({"type": "count", "sum": "revenue"}))[0]["sum"].take()
}

#[test]
fn first_copy_wins_within_a_load_and_a_later_load_corrects_it() {
    let shell = Shell::start_cluster(1);
    shell.write_file("a.csv", format_purchases(&[(1, "1.5"), (2, "2")]));
    shell.write_file("b.csv", format_purchases(&[(1, "100")]));
    let first_commit = shell.run_json("load ads a.csv b.csv --idempotency-key monday --on-conflict keep-first");
    assert_eq!(first_commit["event_count"], 3);
    assert_eq!(sum_revenue(&shell), 3.5);

    assert!(shell.run_json("load ads b.csv")["sequence"].as_u64() > first_commit["sequence"].as_u64());
    assert_eq!(shell.run_json("load ads a.csv b.csv --idempotency-key monday --on-conflict keep-first"), first_commit);
    for other_input in ["a.csv", "b.csv a.csv", "a.csv b.csv --timezone Asia/Tokyo"] {
        let error = shell.run_failing(&format!("load ads {other_input} --idempotency-key monday"));
        assert_contains(&error, &["input differs", "use a new key"]);
    }
    assert_eq!(sum_revenue(&shell), 102);
}

#[test]
fn reused_key_or_part_is_refused_for_other_partition_values_and_other_standard_input() {
    let shell = Shell::start_cluster(1);
    for country in ["de", "fr"] {
        std::fs::create_dir(shell.get_path(&format!("country={country}"))).unwrap();
        shell.write_file(&format!("country={country}/a.csv"), format_purchases(&[(1, "1.5")]));
    }
    shell.run("load ads country=de --idempotency-key monday");
    assert_contains(&shell.run_failing("load ads country=fr --idempotency-key monday"), &["input differs"]);

    shell.run("load-begin ads --idempotency-key tuesday");
    shell.run("load-add ads --load tuesday --part 0 country=de");
    assert_contains(&shell.run_failing("load-add ads --load tuesday --part 0 country=fr"), &["other files"]);

    shell.write_file("b.csv", format_purchases(&[(2, "2")]));
    let load_from_pipe = |name: &str| {
        let script = format!("cat {name} | userseq load ads - --idempotency-key wednesday");
        shell.spawn_script(&script).wait_with_output().unwrap()
    };
    assert!(load_from_pipe("b.csv").status.success() && load_from_pipe("b.csv").status.success());
    assert_contains(&String::from_utf8(load_from_pipe("country=de/a.csv").stderr).unwrap(), &["input differs"]);
    assert_eq!(sum_revenue(&shell), 3.5);
}

const ORDER_ROWS: &str = "user_id,timestamp,event_type,event_id,sku,revenue
a,2026-03-01T10:00:00Z,purchase,o1,A,10
a,2026-03-01T10:00:00Z,purchase,o1,B,30
a,2026-03-01T10:00:00Z,purchase,o1,A,10
";

fn list_counts(commit: &serde_json::Value) -> [u64; 4] {
    ["inserted_count", "replaced_count", "duplicate_count", "conflict_count"].map(|name| commit[name].as_u64().unwrap())
}

#[test]
fn rows_of_one_order_are_refused_and_named_unless_the_first_is_to_be_kept() {
    let shell = Shell::start_cluster(3);
    // The conflicts are below 1% of all rows, but not of the purchases.
    let clicks = String::from_iter((0..500).map(|index| format!("u{index},2026-03-01T09:00:00Z,click,c{index},,\n")));
    shell.write_file("orders.csv", ORDER_ROWS.to_owned() + &clicks);
    let expected = ["1 of 3 rows", r#""o1""#, r#"revenue = 10, sku = "A""#, r#"revenue = 30, sku = "B""#, "keep-first"];
    assert_contains(&shell.run_failing("load ads orders.csv"), &expected);
    assert_contains(&shell.run_failing(r#"query ads {"type":"count"}"#), &["ads"]);
    let dry_run = shell.run_to_exit("load ads orders.csv --dry-run");
    assert!(!dry_run.status.success());
    assert_contains(&String::from_utf8_lossy(&dry_run.stdout), &[&expected[..], &["orders.csv"]].concat());
    let report = shell.run_json("load ads orders.csv --dry-run --on-conflict keep-first");
    assert_eq!((report["duplicate_count"].as_u64(), report["conflict_count"].as_u64()), (Some(1), Some(1)));

    let commit = shell.run_json("load ads orders.csv --on-conflict keep-first");
    assert_eq!(list_counts(&commit), [501, 0, 1, 1]);
    assert_contains(commit["conflict"].as_str().unwrap(), &expected[1..4]);
    assert_eq!(sum_revenue(&shell), 10);
    assert_eq!(shell.run_json("ingest ads orders.csv")["conflict_count"], 1);

    shell.run("load-begin ads --idempotency-key again");
    shell.run("load-add ads --load again --part 0 orders.csv");
    assert_contains(&shell.run_failing("load-commit ads --load again --parts 1"), &["nothing was committed"]);
    assert_eq!(
        list_counts(&shell.run_json("load-commit ads --load again --parts 1 --on-conflict keep-first")),
        [0, 501, 1, 1]
    );
}

#[test]
fn one_percent_of_conflicts_is_reported_and_committed() {
    let shell = Shell::start_cluster(1);
    let purchases = Vec::from_iter((0..99).map(|id| (id, "1")).chain([(0, "2")]));
    shell.write_file("first.csv", format_purchases(&purchases[..40]));
    shell.write_file("all.csv", format_purchases(&purchases));
    assert_eq!(list_counts(&shell.run_json("load ads first.csv")), [40, 0, 0, 0]);
    assert_eq!(list_counts(&shell.run_json("load ads all.csv")), [59, 40, 0, 1]);
    assert_eq!(list_counts(&shell.run_json("load ads first.csv")), [0, 40, 0, 0]);
}

#[test]
fn bad_input_is_named_and_leaves_nothing_loaded() {
    let shell = Shell::start_cluster(1);
    shell.write_file("good.csv", format_purchases(&[(1, "1.5")]));
    shell.write_file("cut.csv", format_purchases(&[(2, "2")]) + "u3,17934,purchase,3,1\n");
    assert_contains(&shell.run_failing("load ads good.csv cut.csv"), &["cut.csv", "3", "timestamp", "17934"]);
    assert_contains(&shell.run_failing("load ads good.csv missing.csv"), &["missing.csv"]);
    assert_eq!(shell.run_json("dataset list")["datasets"], json!([]));

    shell.run("dataset put ads revenue=decimal");
    shell.write_file("type.csv", format_purchases(&[(4, "4"), (5, "free")]));
    assert_contains(&shell.run_failing("load ads good.csv type.csv"), &["type.csv", "revenue", "free"]);
    shell.write_file("column.csv", "user_id,timestamp,event_type,colour\nu,2026-11-01,click,red\n");
    assert_contains(&shell.run_failing("load ads good.csv column.csv"), &["column.csv", "colour"]);

    assert_eq!(shell.run_json("load ads type.csv --rejected-rows rejected.ndjson")["event_count"], 1);
    assert_contains(&fs::read_to_string(shell.get_path("rejected.ndjson")).unwrap(), &["free"]);
    assert_eq!(sum_revenue(&shell), 4);
}

#[test]
fn a_failure_after_the_first_slice_aborts_the_load_and_frees_its_key() {
    let shell = Shell::start_cluster(1);
    shell.run("generate . --events 1e6 --bots 0");
    let complete_file = fs::read(shell.get_path("history-00000.parquet")).unwrap();
    shell.write_file("cut.parquet", &complete_file[..complete_file.len() / 2]);
    shell.run("load-begin ads history-00000.parquet");
    let error = shell.run_failing("load ads history-00000.parquet cut.parquet --idempotency-key monday");
    assert_contains(&error, &["cut.parquet"]);

    shell.write_file("good.csv", format_purchases(&[(1, "1.5")]));
    assert_eq!(shell.run_json("load ads good.csv --idempotency-key monday")["event_count"], 1);
    assert_eq!(shell.count_events("ads"), 1);
}

#[test]
fn a_failed_first_load_leaves_no_dataset() {
    let shell = Shell::start_cluster(1);
    let format_file = |rows: String| format!("user_id,timestamp,event_type,price\n{rows}");
    shell.write_file("a.csv", format_file("u,1790000000,click,1\n".repeat(1_500_000) + "u,17900,click,1\n"));
    assert_contains(&shell.run_failing("load ads a.csv"), &["1500002", "17900"]);
    assert_eq!(shell.run_json("dataset list")["datasets"], json!([]));

    shell.write_file("a.csv", format_file("u,1790000000,click,1.5\n".to_owned()));
    shell.run("load ads a.csv");
    assert_eq!(shell.query_rows("ads", json!({"type": "count", "sum": "price"}))[0]["sum"], 1.5);
}

#[test]
fn json_format_prints_an_error_response() {
    let output = Shell::start_cluster(1).run_to_exit("query missing {} --format json");
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"]["code"], "not_found");
}

#[test]
fn a_file_without_rows_creates_an_empty_dataset() {
    let shell = Shell::start_cluster(1);
    shell.write_file("empty.csv", format_purchases(&[]));
    assert_eq!(shell.run_json("load ads empty.csv")["event_count"], 0);
    assert_eq!(shell.count_events("ads"), 0);
}

#[test]
fn parts_from_several_processes_commit_together_in_part_order() {
    let shell = Shell::start_cluster(3);
    for part in 0..3 {
        shell.write_file(&format!("{part}.csv"), format_purchases(&[(9, &format!("{part}.5")), (part, "1")]));
    }
    let key = shell.run_json("load-begin ads 0.csv")["load"].as_str().unwrap().to_owned();
    let add_part = |part: u32| shell.spawn(&format!("load-add ads --load {key} --part {part} {part}.csv"));
    for process in [add_part(2), add_part(1), add_part(1)] {
        wait_for_success(process);
    }
    let commit_command = format!("load-commit ads --load {key} --parts 3 --on-conflict keep-first");
    assert_contains(&shell.run_failing(&commit_command), &["expected 3 parts", "[1, 2]"]);
    wait_for_success(add_part(0));
    assert_contains(&wait_for_success(add_part(2)), &[r#""already_finished":true"#]);
    assert_contains(
        &shell.run_failing(&format!("load-add ads --load {key} --part 2 1.csv")),
        &["part 2", "other files"],
    );
    assert_eq!(shell.count_events("ads"), 0);

    let commit = shell.run_json(&commit_command);
    assert_eq!(commit["event_count"], 6);
    assert_eq!(sum_revenue(&shell), 3.5);
    assert_eq!(shell.run_json(&commit_command), commit);
    assert_contains(&shell.run_failing(&format!("load-commit ads --load {key} --parts 4")), &["expected 4 parts"]);
    assert_contains(&shell.run_failing(&format!("load-abort ads --load {key}")), &["already committed"]);
}

#[test]
fn no_step_reopens_a_discarded_replacement_as_a_plain_load() {
    let shell = Shell::start_cluster(1);
    shell.write_file("a.csv", format_purchases(&[(1, "1")]));
    shell.run("load ads a.csv");
    shell.run("load-begin ads --idempotency-key fix --replace-from 2000-01-01 --replace-to 2100-01-01 --yes");
    assert_contains(&shell.run_failing("load-begin ads --idempotency-key fix"), &["replaces a time range"]);
    for _ in 0..2 {
        shell.run("load-abort ads --load fix");
    }
    for command in ["load-add ads --load fix --part 0 a.csv", "load-commit ads --load fix --parts 0"] {
        assert_contains(&shell.run_failing(command), &["has no load \"fix\""]);
    }
}

#[test]
fn of_two_concurrent_attempts_with_other_files_only_one_finishes_a_part() {
    let shell = Shell::start_cluster(1);
    for revenue in ["1", "2"] {
        let purchases = Vec::from_iter((0..20_000).map(|user_id| (user_id, revenue)));
        shell.write_file(&format!("{revenue}.csv"), format_purchases(&purchases));
    }
    shell.run("load-begin ads 1.csv --idempotency-key night");
    let processes = [1, 2].map(|revenue| shell.spawn(&format!("load-add ads --load night --part 0 {revenue}.csv")));
    let successes = processes.map(|process| process.wait_with_output().unwrap().status.success());
    assert_ne!(successes[0], successes[1]);
    shell.run("load-commit ads --load night --parts 1");
    assert_eq!(sum_revenue(&shell), if successes[0] { 20_000 } else { 40_000 });
}

#[test]
fn an_export_loads_back_to_the_same_answers() {
    let shell = Shell::start_cluster(3);
    shell.run("generate . --events 20000 --bots 0 --ids uuid");
    shell.run("load ads history-00000.parquet");
    shell.write_file("twins.csv", "user_id,timestamp,event_type\n07,2026-11-02,click\n07,2026-11-02,click\n");
    let sequence = shell.run_json("ingest ads twins.csv")["sequence"].take();

    let export = shell.run_json("export ads out");
    assert!(export["snapshot"].as_u64() >= sequence.as_u64());
    let file = export["files"][0].as_str().unwrap();
    assert_eq!(shell.run_json(&format!("load copy {file}"))["event_count"], 20_002);
    let query = json!({"type": "count", "breakdown": ["event_type", "campaign", "page"], "sum": "revenue"});
    shell.write_file("query.json", query.to_string());
    let expected_rows = shell.run_json("reference query.json history-00000.parquet twins.csv")["rows"].take();
    assert_eq!(shell.query_rows("ads", query.clone()), expected_rows);
    assert_eq!(shell.query_rows("copy", query), expected_rows);

    shell.run(&format!("load ads {file}"));
    assert_eq!(shell.count_events("ads"), 20_002);
}
