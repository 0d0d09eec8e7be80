//! Rows without an id whose decimals differ only after the sixth place.

use serde_json::Value;

use crate::shell::{Shell, assert_contains, wait_for_success};

/// Writes `costs` with `command`, and returns the number of bids of `dataset`.
fn write_costs(shell: &Shell, command: &str, dataset: &str, costs: &[&str]) -> Value {
    write_events(shell, command, dataset, ("2026-11-01", "bid"), costs)
}

/// Writes `costs` at 10:00 of `date`, and returns the number of events of `dataset` with `event_type`.
fn write_events(
    shell: &Shell,
    command: &str,
    dataset: &str,
    (date, event_type): (&str, &str),
    costs: &[&str],
) -> Value {
    let rows = String::from_iter(costs.iter().map(|cost| format!("ann,{date}T10:00:00Z,{event_type},{cost}\n")));
    shell.write_file("costs.csv", format!("user_id,timestamp,event_type,revenue\n{rows}"));
    let sequence = shell.run_json(&format!("{command} {dataset} costs.csv"))["sequence"].take();
    let query = serde_json::json!({"type": "count", "events": {"event": event_type}, "min_snapshot": sequence});
    shell.query_rows(dataset, query)[0]["events"].take()
}

#[test]
fn rows_that_differ_in_the_seventh_place_stay_distinct_through_a_backup() {
    let shell = Shell::start_cluster(1);
    assert_eq!(write_costs(&shell, "load --key revenue", "ads", &["0.0000124"]), 1);
    assert_eq!(write_costs(&shell, "ingest", "ads", &["0.0000121"]), 2);
    assert_eq!(write_costs(&shell, "ingest", "ads", &["0.000012", "0.0000121", "0.0000124"]), 3);
    shell.run("backup ads backup");
    shell.run("restore copy backup");
    assert_eq!(write_costs(&shell, "load", "copy", &["0.0000121", "0.0000124", "0.000012"]), 3);
    assert_eq!(write_costs(&shell, "load", "copy", &["0.0000122"]), 4);
}

#[test]
fn the_backup_of_an_earlier_release_refuses_the_files_of_its_rounded_rows() {
    let mut shell = Shell::start_cluster(1);
    shell
        .variables
        .push(("SAMPLE_PATH", format!("{}/tests/samples/decimals-0.2.0.tar.gz", env!("CARGO_MANIFEST_DIR"))));
    wait_for_success(shell.spawn_script(r#"tar -xzf "$SAMPLE_PATH" backup"#));
    shell.run("dataset put old");
    shell.run("restore old backup");
    // The sample has four clicks, one of them dated 2099. Release 0.2.0 rounded the revenue 1.0000001 of the first.
    let new_click = ("2027-01-01", "click");
    assert_eq!(write_events(&shell, "load", "old", new_click, &["1.0000001", "1.0000004"]), 6);
    shell.run("backup old second");
    shell.run("restore copy second");
    shell.run("export old files");
    shell.run("load moved files");
    shell.write_file("old.csv", "user_id,timestamp,event_type,revenue\nann,2026-11-01T10:00:00Z,click,1.0000001\n");
    for dataset in ["old", "copy", "moved"] {
        for command in ["load", "ingest"] {
            assert_contains(&shell.run_failing(&format!("{command} {dataset} old.csv")), &["--replace-from"]);
            assert_eq!(write_events(&shell, command, dataset, new_click, &["1.0000001", "1.0000004"]), 6);
        }
    }
}
