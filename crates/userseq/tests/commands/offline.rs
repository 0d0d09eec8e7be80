//! The commands that need no cluster.

use std::fs;

use serde_json::json;
use userseq_testkit::cluster::find_free_ports;

use crate::shell::{Shell, assert_contains, format_purchases};

#[test]
fn client_commands_explain_a_missing_or_unreachable_url() {
    let shell = Shell::create_offline();
    assert_contains(&shell.run_failing("status"), &["--url", "USERSEQ_URL"]);
    let address = format!("127.0.0.1:{}", find_free_ports(1));
    assert_contains(&shell.run_failing(&format!("status --url http://{address}")), &[&address]);
}

#[cfg(not(feature = "kafka"))]
#[test]
fn consume_names_the_missing_feature() {
    let error = Shell::create_offline().run_failing("consume ads --brokers 127.0.0.1:9092 --topic events");
    assert_contains(&error, &["--features kafka"]);
}

#[test]
fn completions_list_the_commands() {
    assert_contains(&Shell::create_offline().run("completions bash"), &["load-commit", "--idempotency-key"]);
}

#[test]
fn reference_replays_commits_up_to_a_snapshot() {
    let shell = Shell::create_offline();
    shell.write_file("first.csv", format_purchases(&[(1, "1.5")]));
    shell.write_file("second.csv", format_purchases(&[(1, "100"), (2, "20")]));
    let commits = json!([
        {"kind": "live", "files": ["first.csv"]},
        {"kind": "live", "files": ["second.csv"], "sequence": 5},
        {"kind": "bulk", "files": ["second.csv"]},
    ]);
    shell.write_file("commits.json", commits.to_string());
    for (snapshot, expected_sum) in [(4, json!(1.5)), (5, json!(21.5)), (6, json!(120))] {
        shell.write_file("query.json", json!({"type": "count", "sum": "revenue", "snapshot": snapshot}).to_string());
        assert_eq!(shell.run_json("reference query.json --commits commits.json")["rows"][0]["sum"], expected_sum);
    }
}

#[test]
fn reference_maps_columns_and_accepts_a_byte_order_mark_in_the_query() {
    let shell = Shell::create_offline();
    shell.write_file("clicks.csv", "a,2026-11-01T10:00:00Z\na,2026-11-01T10:00:00Z\nb,2026-11-01T11:00:00Z\n");
    shell.write_file("query.json", "\u{feff}{\"type\": \"count\", \"events\": {\"event\": \"click\"}}");
    let options = "--header who,timestamp --rename who=user_id --event-type click";
    let response = shell.run_json(&format!("reference query.json clicks.csv {options}"));
    assert_eq!(response["rows"], json!([{"group": [], "events": 3, "users": 2}]));
}

#[test]
fn a_directory_stands_for_its_data_files_in_name_order_and_a_query_may_be_inline() {
    let shell = Shell::create_offline();
    fs::create_dir(shell.get_path("events")).unwrap();
    let command = r#"reference {"type":"count","sum":"revenue"} events"#;
    shell.write_file("events/_SUCCESS", "");
    assert_contains(&shell.run_failing(command), &["events: the directory has no files"]);
    shell.write_file("events/b.csv", format_purchases(&[(1, "100"), (2, "20")]));
    shell.write_file("events/a.csv", format_purchases(&[(1, "1.5")]));
    assert_eq!(shell.run_json(command)["rows"][0]["sum"], 21.5);
}

#[test]
fn control_characters_of_the_input_never_reach_the_terminal() {
    let shell = Shell::create_offline();
    shell.write_file("query.json", json!({"type": "count", "breakdown": ["event_type"]}).to_string());
    shell.write_file("name.csv", "user_id,timestamp,event_type\na,2026-11-01,x\u{1b}[2Jy\n");
    shell.write_file("time.csv", "user_id,timestamp,event_type\na,2026-11-01,x\na,x\u{1b}[2Jy,x\n");
    let texts = [
        shell.run("reference query.json name.csv"),
        shell.run("load ads name.csv --dry-run"),
        shell.run_failing("reference query.json time.csv"),
    ];
    for text in texts {
        assert!(text.contains("[2Jy") && !text.contains('\u{1b}'), "{text:?}");
    }
}

#[test]
fn shards_of_generate_write_the_same_files_as_one_run() {
    let shell = Shell::create_offline();
    let options = "--events 1e4 --bots 3 --seed 7 --file-format arrow";
    assert_eq!(shell.run_json(&format!("generate whole {options}"))["event_count"], 10_000);
    assert_eq!(shell.run_json(&format!("generate shard {options} --shard 1/2"))["file_count"], 2);
    let [whole, shard] = ["whole", "shard"].map(|name| fs::read(shell.get_path(name).join("history-00001.arrow")));
    assert!(whole.unwrap() == shard.unwrap());
}
