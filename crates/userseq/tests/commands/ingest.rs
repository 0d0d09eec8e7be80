//! Live batches from files and streams.

use std::io::Write;
use std::net::TcpStream;

use userseq_testkit::cluster::wait_until;

use crate::shell::{Background, Shell, assert_contains, format_purchases, wait_for_success};

const ROW_WITHOUT_ID: &str =
    "{\"user_id\": \"a\", \"timestamp\": \"2026-11-01T10:00:00Z\", \"event_type\": \"click\"}\n";

#[test]
fn rows_of_an_open_stream_become_visible_and_identical_ones_stay_distinct() {
    let shell = Shell::start_cluster(1);
    shell.run("dataset put ads");
    let mut process = shell.spawn("ingest ads");
    for row_count in 1..=3 {
        process.stdin.as_mut().unwrap().write_all(ROW_WITHOUT_ID.as_bytes()).unwrap();
        wait_until("the row is visible", || Ok(shell.count_events("ads") == row_count)).unwrap();
    }
    assert_contains(&wait_for_success(process), &[r#""event_count":3"#, r#""batch_count":3"#]);

    shell.write_file("same.ndjson", ROW_WITHOUT_ID.repeat(3));
    wait_for_success(shell.spawn_script("userseq ingest ads < same.ndjson"));
    for command in ["ingest", "load"] {
        assert_contains(&shell.run_failing(&format!("{command} ads same.ndjson")), &["--append"]);
    }
    assert_eq!(shell.count_events("ads"), 3);
}

#[test]
fn a_file_of_many_batches_is_numbered_as_a_whole_and_sent_only_if_all_of_it_is_valid() {
    const ROW_COUNT: u64 = 250_000;
    let shell = Shell::start_cluster(1);
    shell.run("dataset put ads");
    let rows = ROW_WITHOUT_ID.repeat(ROW_COUNT as usize);
    shell.write_file("bad.ndjson", rows.replace("\"a\"", "\"b\"") + &ROW_WITHOUT_ID.replace("2026-11-01", "soon"));
    assert_contains(&shell.run_failing("ingest ads bad.ndjson"), &["bad.ndjson", "250001", "timestamp", "soon"]);

    shell.write_file("good.ndjson", rows);
    assert_eq!(shell.run_json("ingest ads good.ndjson")["batch_count"], 1);
    shell.run("dataset put stream");
    let summary = wait_for_success(shell.spawn_script("userseq ingest stream < good.ndjson"));
    assert!(serde_json::from_str::<serde_json::Value>(&summary).unwrap()["batch_count"].as_u64() > Some(1));
    assert_eq!(shell.count_events("stream"), ROW_COUNT);
    assert_eq!(shell.count_events("ads"), ROW_COUNT);
}

#[test]
fn commands_fail_over_when_the_first_url_is_dead() {
    let mut shell = Shell::start_cluster(3);
    shell.write_file("a.csv", format_purchases(&[(1, "1.5")]));
    assert_contains(&shell.run_failing("ingest ads a.csv"), &["\"ads\" does not exist"]);
    shell.run("load ads a.csv");
    shell.cluster.as_mut().unwrap().kill_node(0).unwrap();

    shell.write_file("b.csv", format_purchases(&[(2, "2")]));
    let sequence = shell.run_json("ingest ads b.csv")["sequence"].take();
    assert_eq!(shell.query_rows("ads", serde_json::json!({"type": "count", "min_snapshot": sequence}))[0]["events"], 2);
}

#[test]
fn connections_leave_a_node_the_descriptors_for_its_files() {
    const DESCRIPTOR_LIMIT: usize = 128;
    let mut shell = Shell::create_offline();
    let address = format!("127.0.0.1:{}", shell.reserve_ports(1));
    let script =
        format!("ulimit -n {DESCRIPTOR_LIMIT}; exec userseq node --data-dir data --listen {address} 2>node.log");
    let _node = Background(shell.spawn_script(&script));
    shell.url = Some(address.clone());
    shell.run("cluster init --nodes 1 --retry-timeout 120s");
    shell.write_file("events.csv", "user_id,timestamp,event_type\nalice,2026-11-15,click\n");
    shell.run("load ads events.csv");

    let connections = Vec::from_iter((0..DESCRIPTOR_LIMIT * 3 / 2).map(|_| TcpStream::connect(&address).unwrap()));
    shell.write_file("events.csv", "user_id,timestamp,event_type\nbob,2026-11-15,click\n");
    shell.run("ingest ads events.csv");
    drop(connections);
    wait_until("the batch is visible", || Ok(shell.count_events("ads") == 2)).unwrap();
    let log = std::fs::read_to_string(shell.get_path("node.log")).unwrap();
    assert!(!log.contains("Too many open files"), "{log}");
}
