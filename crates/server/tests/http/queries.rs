//! Responses, timeouts, cancellation and metrics.

use reqwest::Method;
use serde_json::json;

use crate::harness::{DATASET, QUERY_PATH, Reply, TestCluster, create_csv, wait_until};

/// Waits for a commit that never happens.
pub const BLOCKED_QUERY: &str = r#"{"type": "count", "min_snapshot": 1000000, "timeout": "1h"}"#;

pub async fn wait_until_running(cluster: &TestCluster, query_count: usize) {
    let has_count = async || cluster.client.list_queries().await.unwrap().len() == query_count;
    wait_until("the expected number of queries is running", has_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_response_has_rows_snapshot_watermark_and_statistics() {
    let cluster = TestCluster::start_single_node().await;
    let sequence = cluster.commit_csv(create_csv([1, 1, 2])).await.sequence;
    let query = json!({"type": "count", "breakdown": ["campaign"], "min_snapshot": sequence});
    let response = cluster.query(query).await;
    assert_eq!(response["rows"], json!([{"group": ["summer"], "events": 3, "users": 2}]));
    assert_eq!((&response["snapshot"], &response["truncated"]), (&json!(sequence), &json!(false)));
    assert!(response["watermark"].as_str().unwrap().ends_with('Z') && response["lag_seconds"].is_f64());
    assert_eq!((&response["stats"]["event_count"], &response["stats"]["node_count"]), (&json!(3), &json!(1)));

    let metrics = cluster.send(Method::GET, "/metrics", "").await.text;
    let expected_lines = [r#"userseq_query_seconds_count{type="count"} 1"#, "userseq_ready 1.0", "# EOF"];
    for expected in expected_lines {
        assert!(metrics.lines().any(|line| line == expected), "{expected} is missing from {metrics}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flat_result_has_its_watermark_and_lag_in_headers() {
    let cluster = TestCluster::start_single_node().await;
    let sequence = cluster.commit_csv(create_csv([1])).await.sequence;
    let query = json!({"type": "count", "min_snapshot": sequence});
    let request = cluster.build_request(0, Method::POST, &format!("{QUERY_PATH}?format=csv"));
    let response = request.body(query.to_string()).send().await.unwrap();
    let get_header = |name: &str| response.headers()[name].to_str().unwrap();
    assert!(get_header("userseq-watermark").ends_with('Z'));
    assert!(get_header("userseq-lag-seconds").parse::<f64>().unwrap() >= 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_for_a_snapshot_times_out() {
    let cluster = TestCluster::start_single_node().await;
    let reply = cluster.send(Method::POST, QUERY_PATH, BLOCKED_QUERY.replace("1h", "1s")).await;
    reply.expect_error(504, "timeout", "snapshot");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_ends_when_its_client_disconnects() {
    let cluster = TestCluster::start_single_node().await;
    tokio::select! {
        _ = cluster.client.query(DATASET, BLOCKED_QUERY) => panic!("the query ended by itself"),
        () = wait_until_running(&cluster, 1) => {}
    }
    wait_until_running(&cluster, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listed_query_can_be_cancelled() {
    let cluster = TestCluster::start_single_node().await;
    let reply = tokio::spawn(Reply::receive(cluster.build_request(0, Method::POST, QUERY_PATH).body(BLOCKED_QUERY)));
    wait_until_running(&cluster, 1).await;
    let running = cluster.client.list_queries().await.unwrap().remove(0);
    assert_eq!((running.dataset.as_str(), running.query.as_str()), (DATASET, BLOCKED_QUERY));
    cluster.client.cancel_query(&running.id).await.unwrap();
    reply.await.unwrap().expect_error(409, "cancelled", &running.id);
}
