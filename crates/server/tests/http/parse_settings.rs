//! Parse settings and aliases commit with the write that inferred them, or not at all.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Reply, TestCluster};

const PATH: &str = "/v1/datasets/ads";

/// Sends one row of the user `user_id` with `value` in `column` to the node `index`.
async fn send_row(cluster: &TestCluster, index: usize, path: &str, [user_id, column, value]: [&str; 3]) -> Reply {
    let method = if path.starts_with("/events") { Method::POST } else { Method::PUT };
    let body = format!("User ID\ttimestamp\tevent_type\tevent_id\t{column}\n{user_id}\t2026-11-01\tbuy\t1\t{value}\n");
    let request = cluster.build_request(index, method, &format!("{PATH}{path}"));
    Reply::receive(request.header("content-type", "text/csv").body(body)).await
}

async fn send_json(cluster: &TestCluster, method: Method, path: &str, body: Value) -> Reply {
    cluster.send(method, &format!("{PATH}{path}"), body.to_string()).await
}

async fn get_settings(cluster: &TestCluster) -> Value {
    cluster.send(Method::GET, &format!("{PATH}/parsing"), "").await.expect_json()
}

/// Returns the path of a new load.
async fn begin_load(cluster: &TestCluster, request: Value) -> String {
    format!("/loads/{}", send_json(cluster, Method::POST, "/loads", request).await.expect_json()["load_id"])
}

async fn finish_part(cluster: &TestCluster, part_path: &str, attempt: u64) -> Reply {
    send_json(cluster, Method::PUT, part_path, json!({"attempt": attempt, "slice_count": 1, "event_count": 1})).await
}

async fn sum_property(cluster: &TestCluster, property: &str, commit: Reply) -> Value {
    let query = json!({"type": "count", "sum": property, "min_snapshot": commit.expect_json()["sequence"]});
    cluster.query(query).await["rows"][0]["sum"].take()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_setting_decides_later_batches_until_it_is_overridden_or_changed() {
    let cluster = TestCluster::start_single_node().await;
    let send = async |path, user_id, value| send_row(&cluster, 0, path, [user_id, "revenue", value]).await;
    send("/events", "a", "12.750.000").await.expect_json();
    assert_eq!(sum_property(&cluster, "revenue", send("/events", "b", "1.250").await).await, 12_751_250);
    send("/events", "c", "0.5").await.expect_error(400, "invalid_request", "decimal_separator");
    send("/events?decimal_separator=point", "c", "1.250").await.expect_json();
    assert_eq!(get_settings(&cluster).await["decimal_separator"], "comma");
    send_json(&cluster, Method::PATCH, "/parsing", json!({"decimal_separator": "point"})).await.expect_json();
    assert_eq!(sum_property(&cluster, "revenue", send("/events", "d", "1.750").await).await, 12_751_253);
    send("/events?decimal_separator=dot", "e", "1").await.expect_error(400, "invalid_request", "dot");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invalid_patch_changes_nothing() {
    let cluster = TestCluster::start_single_node().await;
    let expected = get_settings(&cluster).await;
    for (name, value, message_part) in [
        ("date_oder", json!("dmy"), "date_oder"),
        ("decimal_separator", json!("dot"), "dot"),
        ("float_labels", json!({"version": "text"}), "unknown property"),
        ("aliases", json!({"Cost ($)": "cost"}), "unknown property"),
        ("aliases", json!({"User ID": "campaign"}), "cannot be an alias"),
    ] {
        let reply = send_json(&cluster, Method::PATCH, "/parsing", json!({"date_order": "dmy", name: value})).await;
        reply.expect_error(400, "invalid_request", message_part);
    }
    assert_eq!(get_settings(&cluster).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_concurrent_batches_with_opposite_inferences_commits() {
    let cluster = TestCluster::start(3, false).await;
    for round in 1..=8 {
        send_json(&cluster, Method::PATCH, "/parsing", json!({"decimal_separator": null})).await.expect_json();
        // This brings each node up to date.
        for index in 1..3 {
            Reply::receive(cluster.build_request(index, Method::GET, PATH)).await.expect_json();
        }
        let send = async |index, value| {
            send_row(&cluster, index, "/events", [&format!("{round}-{index}"), "revenue", value]).await
        };
        let (point, comma) = tokio::join!(send(1, "0.5"), send(2, "0,5"));
        let (expected, accepted, refused) =
            if point.status == 200 { ("point", point, comma) } else { ("comma", comma, point) };
        refused.expect_error(400, "invalid_request", "decimal_separator");
        assert_eq!(get_settings(&cluster).await["decimal_separator"], expected);
        assert_eq!(cluster.count_events(accepted.expect_json()["sequence"].as_u64().unwrap()).await, round);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_finished_attempts_of_a_committed_load_store_settings() {
    let cluster = TestCluster::start_single_node().await;
    let path = begin_load(&cluster, json!({})).await;
    let stage = async |part, attempt, value| {
        let slice_path = format!("{path}/parts/{part}/attempts/{attempt}/slices/0");
        send_row(&cluster, 0, &slice_path, [part, "revenue", value]).await.expect_json();
    };
    stage("0", 1, "0.5").await;
    stage("0", 2, "0,5").await;
    stage("1", 1, "1.250").await;
    finish_part(&cluster, &format!("{path}/parts/0"), 2).await.expect_json();
    finish_part(&cluster, &format!("{path}/parts/1"), 1).await.expect_error(409, "conflict", "decimal_separator");
    stage("1", 2, "1.250").await;
    finish_part(&cluster, &format!("{path}/parts/1"), 2).await.expect_json();
    assert_eq!(get_settings(&cluster).await["decimal_separator"], Value::Null);
    let commit = send_json(&cluster, Method::POST, &format!("{path}/commit"), json!({})).await;
    assert_eq!(sum_property(&cluster, "revenue", commit).await, 1250.5);
    assert_eq!(get_settings(&cluster).await["decimal_separator"], "comma");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_does_not_commit_after_a_batch_has_contradicted_it() {
    for ([column, load_value], [batch_column, batch_value], message_part) in [
        (["revenue", "1.250"], ["revenue", "0,5"], "decimal_separator"),
        (["campaign", "101.0"], ["campaign", "spring"], ""),
        (["campaign", "101.0"], ["campaign", "7.0"], "float_labels"),
        (["Cost ($)", "5"], ["Cost (€)", "6"], "alias"),
        (["Cost ($)", "5"], ["Cost", "6"], "alias"),
        (["Cost ($)", "5"], ["cost($)", "6"], ""),
    ] {
        let cluster = TestCluster::start_single_node().await;
        let request = json!({"dataset": {"properties": {column: "integer"}}, "header": ["User ID", column]});
        let path = begin_load(&cluster, request).await;
        send_row(&cluster, 0, &format!("{path}/parts/0/attempts/1/slices/0"), ["a", column, load_value])
            .await
            .expect_json();
        finish_part(&cluster, &format!("{path}/parts/0"), 1).await.expect_json();
        send_row(&cluster, 0, "/events?add_columns=true", ["b", batch_column, batch_value]).await.expect_json();
        let expected = get_settings(&cluster).await;
        let commit = send_json(&cluster, Method::POST, &format!("{path}/commit"), json!({})).await;
        if message_part.is_empty() {
            commit.expect_json();
        } else {
            commit.expect_error(409, "conflict", message_part);
            assert_eq!(get_settings(&cluster).await, expected);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alias_is_stored_only_with_its_batch_and_no_other_column_shares_its_property() {
    let cluster = TestCluster::start_single_node().await;
    let send = async |path, row| send_row(&cluster, 0, path, row).await;
    send("/events?add_columns=true", ["", "Cost (€)", "1"]).await.expect_error(400, "invalid_request", "User ID");
    let request = json!({"dataset": {"properties": {"Cost (£)": "integer"}}, "header": ["User ID"]});
    send_json(&cluster, Method::DELETE, &begin_load(&cluster, request).await, json!({})).await.expect_json();
    send("/events?add_columns=true", ["a", "Cost ($)", "2"]).await.expect_json();
    assert_eq!(get_settings(&cluster).await["aliases"], json!({"Cost ($)": "cost"}));
    send("/events", ["b", "Cost (€)", "4"]).await.expect_error(400, "invalid_request", "unknown column");
    send("/events?add_columns=true", ["b", "Cost (€)", "4"]).await.expect_json();
    assert_eq!(sum_property(&cluster, "cost", send("/events", ["c", "COST($)", "8"]).await).await, 10);
}
