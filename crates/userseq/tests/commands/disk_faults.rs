//! Faults of the disk under running nodes.

use std::fs::{self, OpenOptions};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use serde_json::json;
use userseq_testkit::cluster::wait_until;

use crate::shell::{Background, Shell, format_purchases};

fn list_run_files(data_directory: &Path) -> Vec<PathBuf> {
    let list_entries = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let paths = list_entries(data_directory.join("replicas")).flat_map(list_entries);
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "run")).collect()
}

#[test]
fn damage_to_the_runs_of_a_running_node_changes_no_answer_and_is_repaired() {
    let mut shell = Shell::create_offline();
    let _nodes = shell.start_nodes(3, "--flush-interval 1s");
    shell.run("generate --events 100000 events");
    shell.run("load ads events");
    let run_query = |query: &serde_json::Value| shell.query_rows("ads", query.clone());
    let cached_query = json!({"type": "count", "sum": "revenue", "cache": false});
    let expected_rows = run_query(&cached_query);
    shell.run("export ads intact");

    let damaged_paths = list_run_files(&shell.get_path("node-1"));
    assert!(!damaged_paths.is_empty());
    for file in damaged_paths.iter().map(|path| OpenOptions::new().read(true).write(true).open(path).unwrap()) {
        for offset in (0..file.metadata().unwrap().len() / 2).step_by(101) {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset).unwrap();
            file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
        }
    }
    // Columns that are in memory stay intact. An export also reads the event ids, which queries leave on disk.
    assert_eq!(run_query(&cached_query), expected_rows);
    shell.run("export ads damaged");
    let uncached_query = json!({"type": "count", "breakdown": ["campaign", "page"], "sum": "revenue", "cache": false});
    let mut answers = Vec::new();
    wait_until("the damaged files are replaced", || {
        answers.push(run_query(&uncached_query));
        Ok(damaged_paths.iter().all(|path| !path.exists()))
    })
    .unwrap();
    shell.run("load copy intact");
    let expected_answer = shell.query_rows("copy", uncached_query);
    assert_eq!(shell.run_json("load copy damaged")["replaced_count"], 100_000);
    assert_eq!(shell.query_rows("copy", cached_query.clone()), expected_rows);
    assert!(answers.iter().all(|answer| *answer == expected_answer));
    assert_eq!(run_query(&cached_query), expected_rows);
}

#[test]
fn a_node_that_ran_out_of_descriptors_resumes_unaided() {
    let mut shell = Shell::create_offline();
    let nodes = shell.start_nodes(1, "--flush-interval 1s");
    shell.write_file("first.csv", format_purchases(&[(1, "1.5")]));
    shell.run("load ads first.csv");

    let (pid, limit) = (Pid::from_child(&nodes[0].0), getrlimit(Resource::Nofile));
    let read_environment = || fs::read(format!("/proc/{}/environ", nodes[0].0.id())).unwrap();
    let first_environment = read_environment();
    // The node accepts this connection beforehand, and then cannot create the file of the batch.
    let mut connection = TcpStream::connect(shell.url.as_deref().unwrap()).unwrap();
    let mut send_batch = |event_id: u32| {
        let body = format_purchases(&[(event_id, "2")]);
        let headers = format!("Host: localhost\r\nContent-Type: text/csv\r\nContent-Length: {}", body.len());
        write!(connection, "POST /v1/datasets/ads/events HTTP/1.1\r\n{headers}\r\n\r\n{body}").unwrap();
        let mut response = [0; 4096];
        let byte_count = connection.read(&mut response).unwrap();
        response[..byte_count].starts_with(b"HTTP/1.1 200")
    };
    assert!(send_batch(2));
    prlimit(Some(pid), Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    assert!(!send_batch(3));
    prlimit(Some(pid), Resource::Nofile, limit).unwrap();
    wait_until("the node has restarted", || Ok(read_environment() != first_environment)).unwrap();

    shell.write_file("third.csv", format_purchases(&[(3, "2")]));
    shell.run("ingest ads third.csv --retry-timeout 120s");
    assert_eq!(shell.count_events("ads"), 3);
}

#[test]
fn a_node_whose_own_restart_fails_tries_again() {
    let mut shell = Shell::create_offline();
    let address = format!("127.0.0.1:{}", shell.reserve_ports(1));
    fs::create_dir(shell.get_path("data")).unwrap();
    shell.write_file("data/catalog", "a file in place of the directory");
    shell.variables.push(("USERSEQ_RESTART_COUNT", "0".to_owned()));
    let mut node = Background(shell.spawn(&format!("node --data-dir data --listen {address} --threads 2")));
    let mut log_lines = BufReader::new(node.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log_lines.any(|line| line.contains("the node did not start")));
    fs::remove_file(shell.get_path("data/catalog")).unwrap();
    assert!(log_lines.any(|line| line.contains("the node started")));
}
