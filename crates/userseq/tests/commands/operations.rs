//! What an operator relies on: the configuration file, logs, metrics and upgrades.

use std::fs;
use std::io::{BufRead, BufReader};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use serde_json::{Value, json};
use userseq_testkit::cluster::{find_free_ports, wait_until};

use crate::shell::{Background, Shell, assert_contains, format_purchases};

const EXAMPLE_CONFIG: &str = include_str!("../../../../packaging/node.toml");
const EXAMPLE_ALERTS: &str = include_str!("../../../../packaging/alerts.yml");

#[test]
fn options_replace_values_of_the_configuration_file_and_logs_can_be_json() {
    let (shell, address) = (Shell::create_offline(), format!("127.0.0.1:{}", find_free_ports(1)));
    shell.write_file("node.toml", format!("{EXAMPLE_CONFIG}\nzone = \"east\"\nthreads = 1\njoin = [\"{address}\"]"));
    let mut node = Background(shell.spawn(&format!("node --config node.toml --data-dir data --listen {address}")));
    let mut lines = BufReader::new(node.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    let record: Value = serde_json::from_str(&lines.find(|line| line.contains("the node started")).unwrap()).unwrap();
    assert_eq!([&record["level"], &record["zone"], &record["advertise"]], ["INFO", "east", &address]);
}

#[test]
fn mistakes_in_the_configuration_file_are_named() {
    let shell = Shell::create_offline();
    let cases = [
        ("data_dir = \"data\"", "unknown key \"data_dir\"; expected one of data-dir"),
        ("zone = [\"a\"]", "key \"zone\" has a value of type array"),
        ("zone = \"a\"", "set data-dir"),
        ("zone = ", "line 1"),
    ];
    for (content, expected_part) in cases {
        shell.write_file("node.toml", content);
        assert_contains(&shell.run_failing("node --config node.toml"), &[expected_part]);
    }
    shell.write_file("node.toml", "memory-limit = 512");
    let output = shell.spawn("node --config node.toml").wait_with_output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stderr), &["'512'", "--memory-limit", "give a unit"]);
}

fn read_metrics(url: &str) -> String {
    let request = reqwest::Client::builder().no_proxy().build().unwrap().get(format!("{url}/metrics"));
    tokio::runtime::Runtime::new().unwrap().block_on(async { request.send().await?.text().await }).unwrap()
}

#[test]
fn a_load_with_one_thread_sends_slices_to_every_url() {
    let mut shell = Shell::start_cluster(3);
    shell.variables.push(("RAYON_NUM_THREADS", "1".to_owned()));
    // Each of the ten bots is a slice.
    shell.run("bench load --events 3000");
    for url in shell.url.as_ref().unwrap().split(',') {
        assert_contains(&read_metrics(url), &["/slices/"]);
    }
}

#[test]
fn metrics_show_compaction_debt_and_cover_the_example_alerts() {
    let shell = Shell::start_cluster(1);
    let url = shell.url.as_ref().unwrap();
    let purchases: Vec<_> = (0..10_000).map(|id| (id, "1.5")).collect();
    shell.write_file("base.csv", format_purchases(&purchases));
    shell.write_file("delta.csv", format_purchases(&[(10_000, "1"), (10_001, "1")]));
    for command in ["load ads base.csv", "dataset compact ads", "ingest ads delta.csv"] {
        shell.run(command);
    }
    assert_eq!(shell.count_events("ads"), 10_002);
    let metrics = read_metrics(url);
    assert_contains(&metrics, &["userseq_delta_events 2.0\n", "userseq_max_store_layers 2.0\n"]);
    let words = EXAMPLE_ALERTS.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let is_node_metric = |word: &&str| word.starts_with("userseq_") && !word.starts_with("userseq_consumer_");
    assert_contains(&metrics, &words.filter(is_node_metric).collect::<Vec<_>>());
    shell.run("dataset compact ads");
    assert_contains(&read_metrics(url), &["userseq_delta_events 0.0\n"]);
}

#[test]
fn a_data_directory_of_a_newer_release_is_refused_and_kept() {
    let mut shell = Shell::start_cluster(1);
    shell.write_file("a.csv", format_purchases(&[(1, "1.5")]));
    shell.run("load ads a.csv");
    let cluster = shell.cluster.as_mut().unwrap();
    cluster.kill_node(0).unwrap();
    let (command, path) = (cluster.nodes[0].argv[1..].join(" "), cluster.nodes[0].data_dir.join("catalog/identity"));
    let original_frame = fs::read(&path).unwrap();
    let mut newer_frame =
        [&[original_frame[0] + 1], &original_frame[1..original_frame.len() - size_of::<u32>()]].concat();
    newer_frame.extend(crc32c::crc32c(&newer_frame).to_le_bytes());
    fs::write(&path, &newer_frame).unwrap();
    assert_contains(
        &shell.run_failing(&command),
        &["catalog/identity", &format!("format version {} is not supported", newer_frame[0])],
    );
    assert_eq!(fs::read(&path).unwrap(), newer_frame);

    fs::write(&path, original_frame).unwrap();
    shell.cluster.as_mut().unwrap().restart_node(0).unwrap();
    let rows = shell.run_json("query ads {\"type\":\"count\"} --retry-timeout 120s")["rows"].take();
    assert_eq!(rows[0]["events"], 1);
}

/// Queries try each URL once and are never repeated. Each batch has one new event.
#[test]
fn a_rolling_restart_under_load_fails_no_query() {
    let mut shell = Shell::start_cluster(3);
    let mut cluster = shell.cluster.take().unwrap();
    shell.write_file("batch.csv", format_purchases(&[(0, "1.5")]));
    shell.run("load ads batch.csv");
    let (is_running, batch_count, query_count) = (AtomicBool::new(true), AtomicU64::new(1), AtomicU64::new(0));
    let send_batch = || {
        let id = u32::try_from(batch_count.load(Ordering::SeqCst)).unwrap();
        shell.write_file("batch.csv", format_purchases(&[(id, "1.5")]));
        shell.run("ingest ads batch.csv --retry-timeout 120s");
        batch_count.fetch_add(1, Ordering::SeqCst);
    };
    let run_query = || {
        let event_count = shell.count_events("ads");
        assert!((1..=batch_count.load(Ordering::SeqCst) + 1).contains(&event_count), "{event_count} events");
        query_count.fetch_add(1, Ordering::SeqCst);
    };
    let repeat = |action: &(dyn Fn() + Sync)| {
        while is_running.load(Ordering::SeqCst) {
            action();
        }
    };
    let wait_for_load = || {
        let [batch_target, query_target] = [&batch_count, &query_count].map(|count| count.load(Ordering::SeqCst) + 2);
        wait_until("batches and queries succeed", || {
            Ok(batch_count.load(Ordering::SeqCst) >= batch_target && query_count.load(Ordering::SeqCst) >= query_target)
        })
    };
    let mut restart_node = |index: usize| {
        cluster.kill_node(index)?;
        wait_for_load()?;
        cluster.restart_node(index)?;
        let command = format!("status --url {} --retry-timeout 120s --format json", cluster.nodes[index].url);
        wait_until("the node has recovered", || {
            let status: Value = serde_json::from_slice(&shell.spawn(&command).wait_with_output()?.stdout)?;
            let is_up_voter = |node: &Value| node["state"] == "up" && node["voter"] == true;
            let has_all_nodes = status["nodes"].as_array().is_some_and(|nodes| nodes.iter().all(is_up_voter));
            Ok(has_all_nodes && status["under_replicated_partitions"] == 0)
        })?;
        wait_for_load()
    };
    std::thread::scope(|scope| {
        scope.spawn(|| repeat(&send_batch));
        scope.spawn(|| repeat(&run_query));
        let outcome = (0..3).try_for_each(&mut restart_node);
        is_running.store(false, Ordering::SeqCst);
        outcome.unwrap();
    });
    let sequence = shell.run_json("ingest ads batch.csv")["sequence"].take();
    let rows = shell.query_rows("ads", json!({"type": "count", "min_snapshot": sequence}));
    assert_eq!(rows[0]["events"], batch_count.into_inner());
}

#[test]
fn a_query_on_any_node_can_be_listed_and_cancelled() {
    let mut shell = Shell::start_cluster(3);
    shell.run("dataset put ads");
    shell.write_file("blocked.json", json!({"type": "count", "min_snapshot": 1_000_000, "timeout": "1h"}).to_string());
    let last_url = &shell.cluster.as_ref().unwrap().nodes[2].url;
    let query = shell.spawn(&format!("query ads blocked.json --url {last_url}"));
    wait_until("the query is listed", || Ok(shell.run("queries list").contains("loopback"))).unwrap();

    shell.cluster.as_mut().unwrap().kill_node(0).unwrap();
    let id = shell.run_json("queries list")["queries"][0]["id"].as_str().unwrap().to_owned();
    shell.run(&format!("queries cancel {id}"));
    assert_contains(&String::from_utf8_lossy(&query.wait_with_output().unwrap().stderr), &[&id, "cancelled"]);
    assert_eq!(shell.run_json("queries list")["queries"], json!([]));
}
