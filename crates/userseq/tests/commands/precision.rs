//! Rows without an id whose decimals differ only after the sixth place.

use serde_json::Value;

use crate::shell::{Shell, assert_contains, wait_for_success};

/// Writes `costs` with `command`, and returns the number of events of `dataset` with a cost.
fn write_costs(shell: &Shell, command: &str, dataset: &str, costs: &[&str]) -> Value {
    let rows = String::from_iter(costs.iter().map(|cost| format!("ana,2026-11-01T10:00:00Z,bid,{cost}\n")));
    shell.write_file("costs.csv", format!("user_id,timestamp,event_type,revenue\n{rows}"));
    let sequence = shell.run_json(&format!("{command} {dataset} costs.csv"))["sequence"].take();
    let query = serde_json::json!({"type": "count", "events": {"event": "bid"}, "min_snapshot": sequence});
    shell.query_rows(dataset, query)[0]["events"].take()
}

#[test]
fn rows_that_differ_in_the_seventh_place_stay_distinct_through_a_backup() {
    let shell = Shell::start_cluster(1);
    assert_eq!(write_costs(&shell, "load", "ads", &["0.0000124"]), 1);
    assert_eq!(write_costs(&shell, "ingest", "ads", &["0.0000121"]), 2);
    assert_eq!(write_costs(&shell, "ingest", "ads", &["0.000012", "0.0000121", "0.0000124"]), 3);
    shell.run("backup ads backup");
    shell.run("restore copy backup");
    assert_eq!(write_costs(&shell, "load", "copy", &["0.0000121", "0.0000124", "0.000012"]), 3);
    assert_eq!(write_costs(&shell, "load", "copy", &["0.0000122"]), 4);
}

#[test]
fn the_backup_of_an_earlier_release_still_recognises_its_rounded_rows() {
    let mut shell = Shell::start_cluster(1);
    shell.variables.push(("SAMPLE_PATH", format!("{}/tests/samples/release-0.2.0.tar.gz", env!("CARGO_MANIFEST_DIR"))));
    wait_for_success(shell.spawn_script(r#"tar -xzf "$SAMPLE_PATH" backup"#));
    shell.run("dataset put old");
    shell.run("restore old backup");
    assert_eq!(write_costs(&shell, "load", "old", &["0.000012", "0.000012"]), 2);
    shell.run("backup old second");
    shell.run("restore copy second");
    for command in ["ingest", "load"] {
        assert_eq!(write_costs(&shell, command, "copy", &["0.0000124", "0.0000121"]), 2);
    }

    write_costs(&shell, "load", "used", &["0.5"]);
    shell.run("erase used --before 2026-12-01T00:00:00Z --yes");
    assert_contains(&shell.run_failing("restore used backup"), &["12 places", "restore into a new one"]);
}
