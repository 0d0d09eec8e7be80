//! Upgrades the same history from every release, and compares the answers with those of that release.
//!
//! `samples/write_history.py` wrote the samples, and lists their steps.

use std::time::Duration;

use serde_json::{Value, json};
use userseq_testkit::cluster::wait_until;

use super::unpack_sample;
use crate::shell::{Background, Shell, assert_contains, wait_for_success};

struct Sample {
    nodes: Vec<Background>,
    shell: Shell,
    addresses: Vec<String>,
    expected: Value,
}

impl Sample {
    fn unpack(name: &str) -> Self {
        let mut shell = Shell::create_offline();
        unpack_sample(&mut shell, &format!("history-{name}"));
        let node_count = if shell.get_path("node-1").exists() { 3 } else { 1 };
        let first_port = shell.reserve_ports(node_count);
        let addresses = Vec::from_iter((0..node_count).map(|index| format!("127.0.0.1:{}", first_port + index)));
        shell.url = Some(addresses.join(","));
        let expected = serde_json::from_slice(&std::fs::read(shell.get_path("expected.json")).unwrap()).unwrap();
        Self { nodes: Vec::new(), shell, addresses, expected }
    }

    /// Kills the running nodes, and starts them again.
    fn spawn_nodes(&mut self) {
        self.nodes.clear();
        for (index, address) in self.addresses.iter().enumerate() {
            let identity = format!("--data-dir node-{index} --zone zone-{index} --listen {address}");
            let arguments = format!("node {identity} --join {} --threads 2", self.addresses.join(","));
            self.nodes.push(Background::discard_log(self.shell.spawn(&arguments)));
        }
    }

    fn restart_nodes(&mut self) {
        self.spawn_nodes();
        for address in &self.addresses {
            let arguments = format!(r#"query ads {{"type":"count"}} --url {address}"#);
            wait_until("the node answers", || Ok(self.shell.run_to_exit(&arguments).status.success())).unwrap();
        }
    }

    /// Asserts that `dataset` has the answers that the release gave at `stage`.
    #[track_caller]
    fn assert_answers(&self, dataset: &str, stage: &str, min_snapshot: &Value) {
        for answer in self.expected[stage].as_array().unwrap() {
            let mut query = answer["query"].clone();
            query["min_snapshot"] = min_snapshot.clone();
            let rows = self.shell.query_rows(dataset, query);
            let [rows, expected_rows] = [&rows, &answer["rows"]].map(|rows| rows.as_array().unwrap());
            assert_eq!(rows.len(), expected_rows.len(), "{stage}: {}", answer["query"]);
            for (row, expected_row) in rows.iter().zip(expected_rows) {
                // A later release may have added fields.
                let is_equal = expected_row.as_object().unwrap().iter().all(|(name, expected)| row[name] == *expected);
                assert!(is_equal, "{stage}: {} has {row}, expected {expected_row}", answer["query"]);
            }
        }
    }

    /// Returns a sequence above those of all acknowledged commits.
    fn commit_marker(&self) -> Value {
        self.shell.write_file("marker.csv", "user_id,timestamp,event_type,event_id\nana,2026-11-01,click,1\n");
        self.shell.run("dataset put markers");
        self.shell.run_json("ingest markers marker.csv")["sequence"].take()
    }

    /// Sends `path` as the batch of the feed that has `offset`.
    fn send_batch(&self, path: &str, offset: u64) -> Value {
        let range = json!({"partition": 0, "from": (offset > 0).then_some(offset), "to": offset + 1});
        let offsets = json!({"source": "topic", "partitions": [range]});
        let headers =
            format!("-H content-type:text/csv -H idempotency-key:feed-{offset} -H 'userseq-offsets:{offsets}'");
        let script =
            format!("curl --silent {}/v1/datasets/ads/events {headers} --data-binary @{path}", self.addresses[0]);
        serde_json::from_str(&wait_for_success(self.shell.spawn_script(&script))).unwrap()
    }

    /// Writes files without ids that `dataset` already has. A refusal must name the remedy.
    fn reload_files(&self, dataset: &str) {
        for arguments in ["load plain.csv", "ingest plain.csv", "load feed-0.csv"] {
            let output = self.shell.run_to_exit(&arguments.replace(' ', &format!(" {dataset} inputs/")));
            if !output.status.success() {
                assert_contains(&String::from_utf8_lossy(&output.stderr), &["--append"]);
            }
        }
    }
}

fn check_directories(name: &str) {
    let mut sample = Sample::unpack(name);
    sample.restart_nodes();
    sample.assert_answers("ads", "opened", &sample.commit_marker());
    if name >= "0.2.0-0.4.0" {
        assert_eq!(sample.shell.run_json("report run ads revenue")["rows"], sample.expected["opened"][0]["rows"]);
    }

    let sequence = sample.shell.run_json("load-commit ads --load open --parts 1")["sequence"].take();
    sample.assert_answers("ads", "committed", &sequence);
    sample.shell.run("backup ads new-backup");
    sample.shell.run("dataset compact ads");
    sample.restart_nodes();
    sample.assert_answers("ads", "committed", &sequence);
    sample.shell.run("restore copy new-backup");
    sample.assert_answers("copy", "committed", &sample.commit_marker());
}

fn check_crashes(name: &str) {
    let mut sample = Sample::unpack(name);
    for step in 0..20 {
        sample.spawn_nodes();
        std::thread::sleep(Duration::from_millis(10).mul_f64(1.35f64.powi(step)));
    }
    sample.restart_nodes();
    sample.assert_answers("ads", "opened", &sample.commit_marker());
    for delay in [20, 40, 80, 160] {
        let _compaction = Background::discard_log(sample.shell.spawn("dataset compact ads"));
        std::thread::sleep(Duration::from_millis(delay));
        sample.restart_nodes();
    }
    let sequence = sample.shell.run_json("load-commit ads --load open --parts 1")["sequence"].take();
    sample.assert_answers("ads", "committed", &sequence);
}

fn check_repeated_writes(name: &str) {
    let mut sample = Sample::unpack(name);
    sample.restart_nodes();
    sample.reload_files("ads");
    sample.shell.run_to_exit("load ads inputs/plain.csv --idempotency-key plain");
    for offset in 0..3 {
        let reply = sample.send_batch(&format!("inputs/feed-{offset}.csv"), offset);
        assert!(reply["sequence"].is_u64() || reply["error"]["code"] == "conflict", "{reply}");
    }
    sample.assert_answers("ads", "opened", &sample.commit_marker());

    // The late event is at a time that a loaded file covers.
    let rows = "live-0,2026-11-08T16:00:00Z,click\nplain-0,2026-11-02T11:30:00Z,click\n";
    sample.shell.write_file("next.csv", format!("user_id,timestamp,event_type\n{rows}"));
    let reply = sample.send_batch("next.csv", 3);
    assert_eq!(reply["event_count"], 2, "{reply}");
    let rows = sample.shell.query_rows("ads", json!({"type": "count", "min_snapshot": reply["sequence"]}));
    assert_eq!(rows[0]["events"], sample.expected["opened"][0]["rows"][0]["events"].as_u64().unwrap() + 2);
}

fn check_backup(name: &str) {
    let mut sample = Sample::unpack(name);
    wait_for_success(sample.shell.spawn_script("rm -r node-*"));
    sample.nodes = sample.shell.start_nodes(1, "");
    sample.shell.run("restore copy backup");
    sample.assert_answers("copy", "backup", &sample.commit_marker());
    sample.reload_files("copy");
    sample.assert_answers("copy", "backup", &sample.commit_marker());
}

macro_rules! define_tests {
    ($($module:ident: $name:literal,)*) => {$(
        mod $module {
            #[test]
            fn the_directories_give_the_same_answers() {
                super::check_directories($name);
            }

            #[test]
            fn crashes_during_the_upgrade_change_no_answer() {
                super::check_crashes($name);
            }

            #[test]
            fn repeated_writes_add_nothing_and_the_feed_goes_on() {
                super::check_repeated_writes($name);
            }

            #[test]
            fn the_backup_gives_the_same_answers_and_reloads_add_nothing() {
                super::check_backup($name);
            }
        }
    )*};
}

define_tests! {
    release_0_1: "0.1.0",
    release_0_2: "0.2.0",
    release_0_2_upgraded_by_0_4: "0.2.0-0.4.0",
    release_0_3: "0.3.0",
    release_0_4: "0.4.0",
    release_0_4_on_three_nodes: "0.4.0-cluster",
    release_0_5: "0.5.0",
    release_0_5_on_three_nodes: "0.5.0-cluster",
}
