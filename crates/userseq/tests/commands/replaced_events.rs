//! What a write does to the events that are already stored.

use serde_json::json;

use crate::shell::{Shell, assert_contains};

const HEADER: &str = "user_id,timestamp,event_type,event_id";

fn format_identity(order: u32) -> String {
    format!("user{},2026-11-02T10:00:00Z,purchase,o{order}", order % 1000)
}

/// Loads the orders 0 to 3 with the revenues 1, 10, 100 and 1,000.
fn start_shell() -> Shell {
    let shell = Shell::start_cluster(1);
    let rows = (0..4).map(|order| format!("{},{}\n", format_identity(order), 10u32.pow(order)));
    shell.write_file("orders.csv", format!("{HEADER},revenue\n{}", String::from_iter(rows)));
    shell.run("load shop orders.csv");
    shell
}

fn sum_revenue(shell: &Shell) -> f64 {
    shell.query_rows("shop", json!({"type": "count", "sum": "revenue"}))[0]["sum"].as_f64().unwrap_or(0.0)
}

fn format_json_row(order: u32, fields: &str) -> String {
    let user = order % 1000;
    format!(
        r#"{{"user_id":"user{user}","timestamp":"2026-11-02T10:00:00Z","event_type":"purchase","event_id":"o{order}"{fields}}}"#
    ) + "\n"
}

#[test]
fn each_file_of_a_load_keeps_the_columns_that_it_lacks() {
    let shell = start_shell();
    shell.write_file("coupons.csv", format!("{HEADER},coupon\n{},fall\n", format_identity(0)));
    shell.write_file("empty.csv", format!("{HEADER},revenue\n{},\n", format_identity(1)));
    shell.write_file("null.ndjson", format_json_row(2, r#","revenue":null"#));
    shell.write_file("absent.ndjson", format_json_row(3, ""));
    let commit = shell.run_json("load shop coupons.csv empty.csv null.ndjson absent.ndjson --add-columns");
    assert_eq!(
        (commit["replaced_count"].as_u64(), shell.count_events("shop"), sum_revenue(&shell)),
        (Some(4), 4, 1001.0)
    );

    shell.run("load shop coupons.csv --replace-from 2026-11-02 --replace-to 2026-11-03 --yes");
    assert_eq!((shell.count_events("shop"), sum_revenue(&shell)), (1, 0.0));
}

#[test]
fn a_key_in_the_last_row_of_a_json_file_is_a_column_of_all_its_slices() {
    const ROW_COUNT: u32 = 1_200_000;
    let shell = start_shell();
    let rows =
        (1..ROW_COUNT).map(|order| format_json_row(order, "")).chain([format_json_row(ROW_COUNT, r#","revenue":5"#)]);
    shell.write_file("orders.ndjson", String::from_iter(rows));
    shell.run("load shop orders.ndjson");
    assert_eq!(sum_revenue(&shell), 6.0);
}

#[test]
fn the_status_names_dropped_corrections_and_retries_with_their_remedies() {
    let shell = start_shell();
    assert_eq!(shell.run_json("dataset status shop")["warnings"], json!([]));
    let retry = format_identity(1).replace(":00Z", ":07Z");
    shell.write_file(
        "live.csv",
        format!("{HEADER},revenue\n{},2\n{retry},10\n{},100\n", format_identity(0), format_identity(2)),
    );
    shell.send_live_rows("shop", "live.csv");
    let status = shell.run_json("dataset status shop --all-events");
    let (duplicates, ids) = (&status["live_duplicates"], &status["repeated_ids"]);
    assert_eq!([&duplicates["row_count"], &duplicates["correction_count"], &ids["event_count"]], [2, 1, 1]);
    assert_eq!(duplicates["corrected_properties"], json!(["revenue"]));
    let warnings = String::from_utf8(shell.run_to_exit("dataset status shop").stderr).unwrap();
    assert_contains(
        &warnings,
        &["1 of 2 compared", "with a load", "1 of 5 checked", "\"user1\"", "10:00:07Z", "original timestamp"],
    );

    shell.run("load shop orders.csv --replace-from 2026-11-02 --replace-to 2026-11-03 --yes");
    assert_eq!(shell.run_json("dataset status shop")["repeated_ids"]["event_count"], 0);
}
