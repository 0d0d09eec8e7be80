//! Routing, datasets, and malformed requests.

use reqwest::Method;
use serde_json::json;

use crate::harness::{EVENTS_PATH, QUERY_PATH, TestCluster};

#[tokio::test(flavor = "multi_thread")]
async fn malformed_requests_get_json_errors_that_name_the_cause() {
    let cluster = TestCluster::start_single_node().await;
    let cases = [
        (Method::GET, "/v2/nothing", "", 404, "/v2/nothing"),
        (Method::GET, QUERY_PATH, "", 405, "GET"),
        (Method::POST, "/v1/health", "", 405, "POST"),
        (Method::GET, "/v1/datasets/missing", "", 404, "missing"),
        (Method::POST, "/v1/datasets/missing/query", r#"{"type": "count"}"#, 404, "missing"),
        (Method::POST, "/v1/datasets/missing/events", "", 404, "missing"),
        (Method::POST, "/v1/datasets/missing/compact", "", 404, "missing"),
        (Method::GET, "/v1/datasets/%ff", "", 400, "UTF-8"),
        (Method::PUT, "/v1/datasets/a%2Fb", "", 400, "a/b"),
        (Method::PUT, "/v1/datasets/ads", r#"{"columns": {}}"#, 400, "columns"),
        (Method::PUT, "/v1/datasets/ads", r#"{"properties": {"price": "float"}}"#, 400, "properties.price"),
        (Method::PUT, "/v1/datasets/ads", r#"{"properties": {"campaign": "integer"}}"#, 400, "campaign"),
        (Method::PUT, "/v1/datasets/ads", "{} {}", 400, "trailing"),
        (Method::POST, QUERY_PATH, "{", 400, ""),
        (Method::POST, QUERY_PATH, r#"{"type": "count", "colour": 1}"#, 400, "colour"),
        (Method::POST, QUERY_PATH, r#"{"type": "count", "breakdown": ["device"]}"#, 400, "device"),
        (Method::POST, EVENTS_PATH, "", 400, "text/csv"),
        (Method::POST, "/v1/datasets/ads/loads/first/commit", "", 400, "first"),
        (Method::POST, "/v1/datasets/ads/loads/999/commit", "", 404, "999"),
        (Method::GET, "/v1/datasets/ads/export?format=xml", "", 400, "xml"),
        (Method::GET, "/v1/datasets/ads/export?sequence=1", "", 400, "sequence"),
        (Method::POST, "/v1/cluster/init", r#"{"node_count": 0}"#, 400, "node_count"),
        (Method::POST, "/v1/cluster/remove-node", r#"{"node": "nobody"}"#, 404, "nobody"),
        (Method::DELETE, "/v1/queries/0123", "", 404, "0123"),
    ];
    for (method, path, body, status, message_part) in cases {
        let code = match status {
            400 => "invalid_request",
            404 => "not_found",
            _ => "method_not_allowed",
        };
        cluster.send(method, path, body).await.expect_error(status, code, message_part);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_and_deeply_nested_bodies_are_refused() {
    let cluster = TestCluster::start_single_node().await;
    cluster.send(Method::POST, QUERY_PATH, vec![b' '; 20 << 20]).await.expect_error(413, "too_large", "limit");
    let nested = format!(r#"{{"type": "count", "events": {}}}"#, "[".repeat(100_000));
    cluster.send(Method::POST, QUERY_PATH, nested).await.expect_error(400, "invalid_request", "");
    cluster.send(Method::POST, QUERY_PATH, vec![0xff]).await.expect_error(400, "invalid_request", "utf-8");
}

#[tokio::test(flavor = "multi_thread")]
async fn put_is_idempotent_and_adds_properties() {
    let cluster = TestCluster::start_single_node().await;
    let definition = "\u{feff}{\"properties\": {\"page\": \"string\"}, \"event_order\": [\"open\", \"close\"]}";
    for _ in 0..2 {
        cluster.send(Method::PUT, "/v1/datasets/web", definition).await.expect_json();
    }
    let added = cluster.send(Method::PUT, "/v1/datasets/web", r#"{"properties": {"is_new": "boolean"}}"#).await;
    let expected =
        json!({"name": "web", "properties": {"page": "string", "is_new": "boolean"}, "event_order": ["open", "close"]});
    assert_eq!(added.expect_json(), expected);
    assert_eq!(cluster.send(Method::GET, "/v1/datasets/web", "").await.expect_json(), expected);
    let names: Vec<String> = cluster.client.list_datasets().await.unwrap().into_iter().map(|set| set.name).collect();
    assert_eq!(names, ["ads", "web"]);
}
