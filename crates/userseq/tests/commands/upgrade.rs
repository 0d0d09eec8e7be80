//! Opens what release 0.1.0 wrote. Never regenerate `samples/release-0.1.0.tar.gz`.
//!
//! Its directory `node` is that of a single node that was killed after these steps on the dataset `ads`:
//!
//! 1. A bulk load of four events, and a compaction.
//! 2. The erasure of one user, which left three events with a revenue of 30.5. The directory `backup` is this snapshot.
//! 3. The uncommitted load `correction`, with one part that raises one revenue by 100.
//! 4. An unflushed live batch of two identical events worth 0.25 each, with offset 2 of the source `topic`.

use serde_json::{Value, json};
use userseq_testkit::cluster::wait_until;

use crate::shell::{Shell, wait_for_success};

const SAMPLE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/release-0.1.0.tar.gz");

fn summarize_dataset(shell: &Shell, dataset: &str, min_snapshot: impl Into<Value>) -> Value {
    let rows =
        shell.query_rows(dataset, json!({"type": "count", "sum": "revenue", "min_snapshot": min_snapshot.into()}));
    json!([rows[0]["events"], rows[0]["users"], rows[0]["sum"]])
}

#[test]
fn a_data_directory_and_a_backup_of_the_first_release_open() {
    let mut shell = Shell::create_offline();
    shell.variables.push(("SAMPLE_PATH", SAMPLE_PATH.to_owned()));
    wait_for_success(shell.spawn_script(r#"tar -xzf "$SAMPLE_PATH" && mv node node-0"#));
    let _nodes = shell.start_nodes(1, "");
    wait_until("the node answers", || Ok(shell.run_to_exit(r#"query ads {"type":"count"}"#).status.success())).unwrap();
    assert_eq!(summarize_dataset(&shell, "ads", 3), json!([5, 3, 31]));
    let offsets = wait_for_success(shell.spawn_script("curl --silent $USERSEQ_URL/v1/datasets/ads/offsets/topic"));
    assert_eq!(offsets, r#"{"offsets":{"0":2}}"#);

    shell.run("load-commit ads --load correction --parts 1");
    let stored_identity =
        "3f2504e0-4f89-41d3-9a0c-0305e82c3301,2026-11-01,purchase,9b2e7c1a-0d4f-4c57-8a36-5f1e2d3c4b5a";
    shell.write_file("duplicate.csv", format!("user_id,timestamp,event_type,event_id\n{stored_identity}\n"));
    let sequence = shell.run_json("ingest ads duplicate.csv")["sequence"].take();
    assert_eq!(summarize_dataset(&shell, "ads", sequence.clone()), json!([5, 3, 131]));
    shell.run("dataset compact ads");
    assert_eq!(summarize_dataset(&shell, "ads", sequence), json!([5, 3, 131]));

    let sequence = shell.run_json("restore copy backup")["sequence"].take();
    assert_eq!(summarize_dataset(&shell, "copy", sequence), json!([3, 2, 30.5]));
}
