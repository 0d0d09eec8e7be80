//! The commands that run node processes.

use std::fs;
use std::net::{TcpListener, TcpStream};

use rustix::process::Signal;
use serde_json::Value;
use userseq_testkit::cluster::{find_free_ports, wait_until};

use crate::shell::{Background, Shell, assert_contains, format_purchases};

fn is_any_node_listening(shell: &Shell) -> bool {
    shell.url.as_ref().unwrap().split(',').any(|url| TcpStream::connect(url.trim_start_matches("http://")).is_ok())
}

#[test]
fn cluster_start_describes_its_nodes_stops_them_and_reopens() {
    let mut shell = Shell::create_offline();
    let port = find_free_ports(3);
    let arguments = format!("cluster start --nodes 3 --data-dir data --port {port} --threads 1");
    let launcher = Background::start(&mut shell, &arguments);
    let description: Value = serde_json::from_slice(&fs::read(shell.get_path("data/cluster.json")).unwrap()).unwrap();
    let last_node = &description["nodes"][2];
    assert_eq!(last_node["url"], format!("http://127.0.0.1:{}", port + 2));
    assert_eq!(last_node["data_dir"].as_str(), shell.get_path("data/node-2").canonicalize().unwrap().to_str());
    assert_eq!(last_node["argv"].as_array().unwrap().last(), Some(&shell.run_json("status")["cluster_id"]));
    assert_contains(&shell.run("status"), &["zone-a", "zone-b", "zone-c", "0 under-replicated, 0 unavailable"]);
    shell.write_file("a.csv", format_purchases(&[(1, "1.5"), (2, "2")]));
    shell.run("load ads a.csv");

    assert_eq!(launcher.stop(Signal::TERM), Some(0));
    assert!(!is_any_node_listening(&shell) && !shell.get_path("data/cluster.json").exists());
    let stopped_at = jiff::Timestamp::now();
    let launcher = Background::start(&mut shell, &arguments);
    let watermark: jiff::Timestamp = shell.run_json("status")["watermark"].as_str().unwrap().parse().unwrap();
    assert!(watermark >= stopped_at, "watermark {watermark} is before {stopped_at}");
    assert_eq!(shell.count_events("ads"), 2);
    assert_eq!(launcher.stop(Signal::INT), Some(0));
    assert!(!is_any_node_listening(&shell));
}

#[test]
#[cfg(target_os = "linux")]
fn nodes_end_even_if_cluster_start_is_killed() {
    let mut shell = Shell::create_offline();
    let arguments = format!("cluster start --nodes 1 --data-dir data --port {}", find_free_ports(1));
    assert_eq!(Background::start(&mut shell, &arguments).stop(Signal::KILL), None);
    wait_until("the node ends", || Ok(!is_any_node_listening(&shell))).unwrap();
}

#[test]
fn cluster_start_names_a_port_that_is_in_use() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let arguments = format!("cluster start --nodes 1 --data-dir data --port {}", address.port());
    assert_contains(&Shell::create_offline().run_failing(&arguments), &[&address.to_string(), "in use"]);
}

#[test]
fn a_data_directory_serves_one_process_at_a_time() {
    let shell = Shell::start_cluster(1);
    let (cluster, port) = (shell.cluster.as_ref().unwrap(), find_free_ports(1));
    let commands = [
        format!("cluster start --nodes 1 --port {port} --data-dir {}", cluster.directory().display()),
        format!("node --listen 127.0.0.1:{port} --data-dir {}", cluster.nodes[0].data_dir.display()),
    ];
    for command in commands {
        assert_contains(&shell.run_failing(&command), &["another userseq process"]);
    }
    assert!(cluster.directory().join("cluster.json").exists());
}

#[test]
fn demo_prints_four_analyses_and_removes_its_files() {
    let shell = Shell::create_offline();
    let output = shell.run("demo --events 50000");
    assert_contains(&output, &["Loaded 50,000 events", "3. purchase", "week 1", "purchase ← /", "time_decay"]);
    assert_eq!(output.matches(", watermark ").count(), 4, "{output}");
    assert_eq!(fs::read_dir(shell.get_path("")).unwrap().count(), 0);
}

#[test]
fn demo_keeps_running_until_interrupted() {
    let mut shell = Shell::create_offline();
    let launcher = Background::start(&mut shell, "demo --events 50000 --keep-running");
    assert!(shell.count_events("ads") > 50_000);
    assert_eq!(launcher.stop(Signal::INT), Some(0));
    assert!(!is_any_node_listening(&shell));
    assert_eq!(fs::read_dir(shell.get_path("")).unwrap().count(), 0);
}

#[test]
fn a_host_list_launches_and_checks_a_cluster() {
    let (mut shell, port) = (Shell::create_offline(), find_free_ports(2));
    shell.write_file("hosts", "127.0.0.1 east\n");
    let layout = format!("--hosts hosts --nodes-per-host 2 --port {port}");
    let launch = format!("cluster launch {layout} --data-dir data --host");
    assert_contains(&shell.run_failing(&format!("{launch} elsewhere")), &["not listed"]);
    assert_contains(&shell.run_failing(&format!("{launch} 127.0.0.1 -- --misspelt")), &["rejected its options"]);

    let launcher = Background(shell.spawn(&format!("{launch} 127.0.0.1 -- --memory-limit 1GiB")));
    shell.run(&format!("cluster init --nodes 2 --url 127.0.0.1:{port} --retry-timeout 120s"));
    assert_contains(&shell.run(&format!("cluster check {layout} --wait 120s")), &["All 2 nodes on 1 hosts"]);

    shell.write_file("hosts", "127.0.0.1 west\nabsent.invalid\n");
    shell.url = Some(format!("http://127.0.0.1:{port}"));
    let output = shell.spawn(&format!("cluster check {layout}")).wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    let expected_parts = ["two replicas on one host", "is in zone east, expected west", "is not a member"];
    assert_contains(&String::from_utf8_lossy(&output.stdout), &expected_parts);
    assert_eq!(launcher.stop(Signal::TERM), Some(0));
    assert!(!is_any_node_listening(&shell));
}

#[test]
fn status_reports_dead_nodes_and_their_partitions_without_a_quorum() {
    let mut shell = Shell::start_cluster(6);
    (1..6).try_for_each(|index| shell.cluster.as_mut().unwrap().kill_node(index)).unwrap();
    let is_reported = || {
        let status = shell.run_json("status");
        let down_count = status["nodes"].as_array().unwrap().iter().filter(|node| node["state"] == "down").count();
        Ok(down_count == 5 && status["unavailable_partitions"] != 0)
    };
    wait_until("five nodes are down and a partition is unavailable", is_reported).unwrap();
}

#[test]
fn abandon_data_resumes_queries_and_every_read_reports_the_loss() {
    let mut shell = Shell::start_cluster(6);
    shell.write_file("a.csv", format_purchases(&Vec::from_iter((0..100).map(|user_id| (user_id, "1")))));
    shell.run("load ads a.csv");
    let status = shell.run_json("status");
    let (cluster, nodes) = (shell.cluster.as_mut().unwrap(), status["nodes"].as_array().unwrap());
    let lost_urls = nodes.iter().filter(|node| node["voter"] == false).map(|node| node["url"].as_str().unwrap());
    let lost_urls: Vec<&str> = lost_urls.collect();
    for url in &lost_urls {
        cluster.kill_node(cluster.nodes.iter().position(|node| node.url == *url).unwrap()).unwrap();
    }
    wait_until("the nodes are down", || Ok(shell.run_json("status")["unavailable_partitions"] != 0)).unwrap();
    assert_contains(&shell.run_failing("cluster abandon-data --accept-data-loss"), &["these nodes are down"]);
    let output = shell.run(&format!("cluster abandon-data {} --accept-data-loss", lost_urls.join(" ")));
    assert_contains(&output, &["LOST from ads", "50.00% of the users"]);

    shell.run("load ads a.csv --idempotency-key again");
    assert_eq!(shell.count_events("ads"), 100);
    shell.write_file("count.json", r#"{"type": "count"}"#);
    assert_contains(&shell.run("query ads count.json"), &["the dataset is incomplete"]);
    assert_contains(&shell.run("query ads count.json --output -"), &["snapshot,has_lost_events\n", ",true\n"]);
    shell.write_file("users.json", r#"{"type": "users"}"#);
    assert_contains(&shell.run("audience save ads everybody users.json"), &["the dataset is incomplete"]);
    let node = nodes.iter().find(|node| node["voter"] == true).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = format!("{}/v1/datasets/ads/export", node["url"].as_str().unwrap());
    let export = runtime.block_on(async { client.get(url).send().await }).unwrap();
    assert_contains(export.headers()["userseq-warning"].to_str().unwrap(), &["the dataset is incomplete"]);
    let backup = shell.spawn("backup ads saved").wait_with_output().unwrap();
    assert!(backup.status.success());
    assert_contains(&String::from_utf8_lossy(&backup.stderr), &["the dataset is incomplete"]);
    shell.run("restore copy saved");
    assert_contains(&shell.run("query copy count.json"), &["the dataset is incomplete: it was restored"]);
    assert!(!shell.run("status").contains("LOST from copy"));
}
