//! The link of a report works on every node at once, and reveals nothing else.

use reqwest::Method;
use serde_json::json;

use crate::harness::{Reply, TestCluster, create_csv};

const REPORT_PATH: &str = "/v1/datasets/ads/reports/weekly";

async fn create_link(cluster: &TestCluster) -> String {
    let link = cluster.send(Method::POST, &format!("{REPORT_PATH}/link"), "").await.expect_json();
    link["path"].as_str().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_error_of_a_link_names_nothing_of_the_dataset() {
    let cluster = TestCluster::start_single_node().await;
    let definition = r#"{"query": {"type": "count", "sum": "dropped.cost"}, "is_unchecked": true}"#;
    cluster.send(Method::PUT, REPORT_PATH, definition).await.expect_json();
    cluster.send(Method::GET, &format!("{REPORT_PATH}/result"), "").await.expect_error(
        400,
        "invalid_request",
        "revenue",
    );
    let reply = cluster.send(Method::GET, &create_link(&cluster).await, "").await;
    reply.expect_error(400, "invalid_request", "the report failed");
    assert!(!reply.text.contains("revenue"), "{}", reply.text);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_takes_only_the_parameters_of_its_report() {
    let cluster = TestCluster::start_single_node().await;
    cluster.count_events(cluster.commit_csv(create_csv(0..3)).await.sequence).await;
    let query =
        json!({"type": "count", "events": {"where": [{"property": "campaign", "op": "eq", "value": "winter"}]}});
    let create_definition = |pointer| json!({"query": query, "parameters": {"campaign": [pointer]}}).to_string();
    let reply = cluster.send(Method::PUT, REPORT_PATH, create_definition("/events/where/1/value")).await;
    reply.expect_error(400, "invalid_request", "points to no value");
    cluster.send(Method::PUT, REPORT_PATH, create_definition("/events/where/0/value")).await.expect_json();
    for path in [create_link(&cluster).await + "&format=json", format!("{REPORT_PATH}/result?format=json")] {
        let send = async |arguments| cluster.send(Method::GET, &format!("{path}{arguments}"), "").await;
        for (arguments, expected) in [("", 0), ("&param.campaign=summer", 3), ("&param.campaign=summer%22", 0)] {
            assert_eq!(send(arguments).await.expect_json()["rows"][0]["events"], expected, "{arguments}");
        }
        send("&param.from=today").await.expect_error(400, "invalid_request", "unknown parameter");
        send("&campaign=summer").await.expect_error(400, "invalid_request", "param.NAME");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_link_works_on_another_node() {
    let cluster = TestCluster::start(5, false).await;
    cluster.send(Method::PUT, REPORT_PATH, r#"{"query": {"type": "count"}}"#).await.expect_json();
    for index in (1..5).cycle().take(40) {
        let reply = Reply::receive(cluster.build_request(index, Method::GET, &create_link(&cluster).await)).await;
        assert_ne!(reply.status, 401, "{}", reply.text);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unchecked_report_stores_no_user_id_and_stays_invalid() {
    let cluster = TestCluster::start_single_node().await;
    let definition = r#"{"query": {"type": "count", "user_id": "erased-user"}, "is_unchecked": true}"#;
    assert_eq!(cluster.send(Method::PUT, REPORT_PATH, definition).await.expect_json()["query"]["user_id"], "");
    let reply = cluster.send(Method::GET, &format!("{REPORT_PATH}/result"), "").await;
    reply.expect_error(400, "invalid_request", "user_id");
}
