//! Opens what earlier releases wrote. Never regenerate the archives in `samples`.
//!
//! The directory `node` of each is that of a single node that was killed after the steps that its test lists.

mod histories;

use serde_json::{Value, json};
use userseq_testkit::cluster::wait_until;

use crate::shell::{Background, Shell, wait_for_success};

fn unpack_sample(shell: &mut Shell, name: &str) {
    shell.variables.push(("SAMPLE_PATH", format!("{}/tests/samples/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"))));
    wait_for_success(shell.spawn_script(r#"tar -xzf "$SAMPLE_PATH""#));
}

/// Unpacks the sample of `release`, and starts its node.
fn start_sample(shell: &mut Shell, release: &str) -> Vec<Background> {
    start_archive(shell, &format!("release-{release}"))
}

fn start_archive(shell: &mut Shell, name: &str) -> Vec<Background> {
    unpack_sample(shell, name);
    std::fs::rename(shell.get_path("node"), shell.get_path("node-0")).unwrap();
    let nodes = shell.start_nodes(1, "");
    wait_until("the node answers", || Ok(shell.run_to_exit(r#"query ads {"type":"count"}"#).status.success())).unwrap();
    nodes
}

fn summarize_dataset(shell: &Shell, dataset: &str, min_snapshot: impl Into<Value>) -> Value {
    let rows =
        shell.query_rows(dataset, json!({"type": "count", "sum": "revenue", "min_snapshot": min_snapshot.into()}));
    json!([rows[0]["events"], rows[0]["users"], rows[0]["sum"]])
}

/// 1. A bulk load of four events into `ads`, and a compaction.
/// 2. The erasure of one user, which left three events with a revenue of 30.5. The directory `backup` is this snapshot.
/// 3. The uncommitted load `correction`, with one part that raises one revenue by 100.
/// 4. An unflushed live batch of two identical events worth 0.25 each, with offset 2 of the source `topic`.
#[test]
fn a_data_directory_and_a_backup_of_the_first_release_open() {
    let mut shell = Shell::create_offline();
    let _nodes = start_sample(&mut shell, "0.1.0");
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

/// 1. A bulk load into `ads` and an erasure, which left four events with a revenue of 15: three up to 2026-11-02, and one
///    in 2099. The directory `backup` is this snapshot. The property `campaign` was added between its two parts.
/// 2. A live event on 2026-11-03 worth 32, and a checkpoint of the catalog.
/// 3. An event on 2026-11-04 worth 64, as a live batch for `ads` and as a bulk load that creates `logged`.
#[test]
fn a_data_directory_and_a_backup_of_the_second_release_open() {
    let mut shell = Shell::create_offline();
    let _nodes = start_sample(&mut shell, "0.2.0");
    let get_complete_until = |dataset: &str, min_snapshot: &Value| {
        let query = json!({"type": "count", "min_snapshot": min_snapshot});
        shell.run_json(&format!("query {dataset} {query}"))["complete_until"].take()
    };
    let sequence = shell.run_json("restore copy backup")["sequence"].take();
    assert_eq!(summarize_dataset(&shell, "copy", sequence.clone()), json!([4, 2, 15]));
    assert_eq!(summarize_dataset(&shell, "ads", sequence.clone()), json!([6, 2, 111]));
    assert_eq!(get_complete_until("copy", &sequence), "2026-11-02T10:00:00Z");
    assert_eq!(get_complete_until("logged", &sequence), "2026-11-04T10:00:00Z");
    shell.run("erase logged --before 2026-12-01T00:00:00Z --yes");
    assert_eq!(shell.count_events("logged"), 0);
    assert_eq!(get_complete_until("logged", &sequence), "2026-11-04T10:00:00Z");

    for (date, expected) in [("2026-11-01", "2026-11-04T10:00:00Z"), ("2026-11-05", "2026-11-05T00:00:00Z")] {
        shell.write_file("live.csv", format!("user_id,timestamp,event_type\ndan,{date},click\n"));
        assert_eq!(get_complete_until("ads", &shell.run_json("ingest ads live.csv")["sequence"]), expected);
    }
}

/// 1. A bulk load of three purchases worth 7 into `ads`, and a checkpoint of the catalog, which has version 4.
/// 2. Two purchases on 2026-11-03, worth 8 and 16, as a live batch and as a bulk load.
#[test]
fn a_catalog_without_tables_opens_and_takes_tables_reports_and_replacements() {
    let mut shell = Shell::create_offline();
    let _nodes = start_sample(&mut shell, "0.3.0-dev");
    assert_eq!(summarize_dataset(&shell, "ads", 3), json!([5, 4, 31]));

    shell.write_file("campaigns.csv", "campaign,advertiser\nspring,acme\n");
    shell.write_file("day.csv", "user_id,timestamp,event_type,campaign,revenue\neve,2026-11-03,purchase,spring,32\n");
    shell.run("table put ads campaigns campaigns.csv --key campaign");
    shell.run("load ads day.csv --replace-from 2026-11-03 --replace-to 2026-11-04 --yes");
    shell.run(r#"report save ads revenue {"type":"count","sum":"revenue","breakdown":["campaigns.advertiser"]}"#);
    let rows = shell.run_json("report run ads revenue")["rows"].take();
    assert_eq!(rows[0], json!({"group": ["acme"], "events": 3, "users": 3, "sum": 37}));
}

/// 1. The dataset `ads` with the `unknown` property `price`, and a keyed batch with the sequence 1.
/// 2. The erasure of a user without events, and a checkpoint of the catalog, which has version 5.
/// 3. Another keyed batch, with the sequence 3. The catalog's clock stands still in the archive, so both keys are valid.
#[test]
fn the_key_of_a_batch_of_an_earlier_release_is_a_conflict() {
    let mut shell = Shell::create_offline();
    let _nodes = start_sample(&mut shell, "0.3.0");
    let send_request = |path: &str, options: &str| -> Value {
        let script = format!(r#"curl --silent "$USERSEQ_URL/v1/datasets/ads{path}" {options}"#);
        serde_json::from_str(&wait_for_success(shell.spawn_script(&script))).unwrap()
    };
    let send_batch = |path: &str, key: &str, row: &str| {
        shell.write_file("batch.csv", format!("user_id,timestamp,event_type,price,revenue\n{row}"));
        send_request(path, &format!("-H content-type:text/csv -H idempotency-key:{key} --data-binary @batch.csv"))
    };
    for key in ["batch-in-checkpoint", "batch-in-log"] {
        for path in ["/events", "/events?add_columns=true"] {
            assert_eq!(
                send_batch(path, key, "ana,2026-11-01,purchase,,1")["error"]["code"],
                "conflict",
                "{key} {path}"
            );
        }
    }
    let sequence = send_batch("/events", "unused-key", "eve,2026-11-03,purchase,,4")["sequence"].take();
    assert_eq!(summarize_dataset(&shell, "ads", sequence), json!([3, 3, 7]));
}

/// 1. A bulk load that creates `ads`, with 1.5 in the column `Revenue ($)`. Then `tax` and `fee` were declared.
/// 2. A live batch with 2.5 in `Tax ($)`.
/// 3. The uncommitted load `night`, whose one part has 4.5 in `Fee ($)`.
#[test]
fn the_columns_that_the_fourth_release_recorded_become_aliases() {
    let mut shell = Shell::create_offline();
    let _nodes = start_archive(&mut shell, "aliases-0.4.0");
    shell.run("load-commit ads --load night --parts 1");
    let aliases = shell.run_json("dataset parsing ads")["aliases"].take();
    assert_eq!(aliases, json!({"Revenue ($)": "revenue", "Tax ($)": "tax", "Fee ($)": "fee"}));

    let content =
        "User ID,timestamp,event_type,event_id,Revenue ($),Tax ($),Fee ($)\ndan,2026-11-04,purchase,4,10,20,40\n";
    shell.write_file("euros.csv", content.replace("Tax ($)", "Tax (€)"));
    assert!(shell.run_failing("load ads euros.csv").contains("Tax (€)"));
    shell.write_file("dollars.csv", content);
    shell.run("load ads dollars.csv");
    let sum = |property| shell.query_rows("ads", json!({"type": "count", "sum": property}))[0]["sum"].take();
    assert_eq!(["revenue", "tax", "fee"].map(sum), [11.5, 22.5, 44.5]);
}

/// 1. A load of two events into `imported`, with the property `_generated_id`, and a table with such a column. The
///    directory `backup` is this snapshot.
/// 2. A load of one event worth 4 into `ads`. The catalog has no checkpoint.
#[test]
fn a_property_whose_name_became_reserved_is_kept() {
    let mut shell = Shell::create_offline();
    let _nodes = start_archive(&mut shell, "reserved-name-0.4.0");
    let list_groups = |dataset: &str, property: &str| {
        let rows =
            shell.query_rows(dataset, json!({"type": "count", "breakdown": [property, "profiles._generated_id"]}));
        Value::from_iter(rows.as_array().unwrap().iter().map(|row| row["group"].clone()))
    };
    shell.run("dataset compact imported");
    assert_eq!(summarize_dataset(&shell, "ads", 3), json!([1, 1, 4]));
    let expected_groups = json!([["first", "row"], ["second", null]]);
    assert_eq!(list_groups("imported", "_generated_id"), expected_groups);
    shell.run("backup imported new-backup");
    for backup in ["backup", "new-backup"] {
        shell.run(&format!("restore {backup} {backup}"));
        assert_eq!(list_groups(backup, "_generated_id_property"), expected_groups);
    }
    let script = r#"curl --silent -X PUT $USERSEQ_URL/v1/datasets/ads -d '{"properties":{"_generated_id":"string"}}'"#;
    assert!(wait_for_success(shell.spawn_script(script)).contains("is reserved"));
}
