//! A schedule runs with the rights of its owner. `checks/regressions` has its failovers and its files.

use serde_json::{Value, json};

use crate::harness::{DATASET, create_csv, wait_until};
use crate::owners::Fixture;

fn define_audience(name: &str, every: &str) -> Value {
    json!({"every": every, "audience": {"name": name, "query": {"type": "users"}}})
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audience_is_refreshed_until_its_token_is_revoked() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    let count_rows = async || client.find_table(DATASET, "all").await.unwrap().map(|table| table.row_count);
    fixture.send("operator", "PUT D/schedules/all", define_audience("all", "1s")).await.expect_json();
    wait_until("the audience exists", async || count_rows().await == Some(10)).await;
    fixture.cluster.commit_csv(create_csv(10..15)).await;
    wait_until("the audience is refreshed", async || count_rows().await == Some(15)).await;

    client.revoke_token("operator").await.unwrap();
    let sequences = client.list_tables(DATASET, None).await.unwrap().sequences;
    let get_error = async || client.list_schedules(DATASET).await.unwrap().remove(0).last_error;
    wait_until("a run fails", async || get_error().await.is_some_and(|error| error.contains("is revoked"))).await;
    assert_eq!(client.list_tables(DATASET, None).await.unwrap().sequences, sequences);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_schedule_needs_the_rights_of_its_task() {
    let fixture = Fixture::start().await;
    fixture.send("ben", "PUT D/audiences/taken", json!({"type": "users"})).await.expect_json();
    fixture.send("ben", "PUT D/reports/weekly", json!({"query": {"type": "count"}})).await.expect_json();
    let cases = [
        (define_audience("taken", "1d"), 409, "conflict", r#"belongs to "ben""#),
        (define_audience("free@advertiser=acme", "1d"), 400, "invalid_request", "table name"),
        (define_audience("free", "59s"), 403, "forbidden", "under a minute"),
        (
            json!({"every": "1d", "audience": {"name": "free", "query": {"type": "count"}}}),
            400,
            "invalid_request",
            "users",
        ),
        (
            json!({"every": "1d", "output": {"report": "weekly", "location": "s3://logs"}}),
            403,
            "forbidden",
            "--allow-output",
        ),
        (json!({"every": "1d"}), 400, "invalid_request", "exactly one"),
    ];
    for (definition, status, code, message_part) in cases {
        fixture.send("ana", "PUT D/schedules/daily", definition).await.expect_error(status, code, message_part);
    }
    let mut definition = define_audience("free", "1d");
    (definition["start"], definition["timezone"]) = (json!("2100-07-01T06:00"), json!("Europe/Berlin"));
    let schedule = fixture.send("ana", "PUT D/schedules/daily", &definition).await.expect_json();
    assert_eq!(schedule["next_due_at"], "2100-07-01T04:00:00Z");
    fixture.send("admin", "PUT D/schedules/daily", &definition).await.expect_error(
        409,
        "conflict",
        r#"belongs to "ana""#,
    );
    fixture.send("etl", "DELETE D/schedules/daily", "").await.expect_error(403, "forbidden", r#"belongs to "ana""#);
    fixture.send("admin", "DELETE D/schedules/daily", "").await.expect_json();
}
