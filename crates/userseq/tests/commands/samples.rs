//! A sample has exactly the users behind its number.

use serde_json::json;

use crate::shell::{Shell, assert_contains};

#[test]
fn a_difference_of_overlapping_counts_has_all_its_users() {
    let shell = Shell::start_cluster(1);
    let format_rows = |user: u32| format!("{user},2026-11-01,signup\n{user},2026-11-0{},visit\n", 2 + user % 2);
    let rows = String::from_iter((0..200).map(format_rows));
    shell.write_file("events.csv", format!("user_id,timestamp,event_type\n{rows}"));
    shell.run("load ads events.csv");
    let sample = json!({"rows": [{}], "cell": "/users/1", "minus": "/users/2", "limit": 1000});
    let query =
        json!({"type": "retention", "start": {"event": "signup"}, "return": {"event": "visit"}, "sample": sample});
    assert_eq!(shell.query_rows("ads", query).as_array().unwrap().len(), 100);
}

#[test]
fn a_selector_matches_by_value_or_is_refused() {
    let shell = Shell::start_cluster(1);
    shell.write_file(
        "events.csv",
        "user_id,timestamp,event_type,price\nana,2026-11-01,buy,10\nben,2026-11-01,buy,9.5\n",
    );
    shell.run("load ads events.csv");
    let create_query =
        |row| json!({"type": "count", "breakdown": ["price"], "sample": {"rows": [row], "cell": "/users"}});
    assert_eq!(shell.query_rows("ads", create_query(json!({"group": [10.0]}))), json!([{"user_id": "ana"}]));
    for row in [json!({"group": ["10"]}), json!({"group": [10, 1]}), json!({"cohort": "2026-11-01"})] {
        assert_contains(&shell.run_failing(&format!("query ads {}", create_query(row))), &["sample.rows[0]."]);
    }
}
