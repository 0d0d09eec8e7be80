//! The properties and types of an uncommitted load, beside other writes.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{DATASET, Reply, TestCluster};
use crate::refusals::{add_part, begin_load};

async fn put_properties(cluster: &TestCluster, properties: Value) {
    let body = json!({"properties": properties}).to_string();
    cluster.send(Method::PUT, &format!("/v1/datasets/{DATASET}"), body).await.expect_json();
}

/// Starts a node whose dataset has only `properties`.
async fn start_cluster(properties: Value) -> TestCluster {
    let cluster = TestCluster::start_single_node().await;
    cluster.send(Method::DELETE, &format!("/v1/datasets/{DATASET}"), "").await.expect_json();
    put_properties(&cluster, properties).await;
    cluster
}

async fn get_properties(cluster: &TestCluster) -> Value {
    cluster.send(Method::GET, &format!("/v1/datasets/{DATASET}"), "").await.expect_json()["properties"].take()
}

async fn commit_load(cluster: &TestCluster, load_path: &str) -> Reply {
    cluster.send(Method::POST, &format!("{load_path}/commit?on_conflict=keep-first"), "").await
}

async fn count_matches(cluster: &TestCluster, commit: &Value, property: &str, value: Value) -> Value {
    let events = json!({"where": [{"property": property, "op": "eq", "value": value}]});
    let query = json!({"type": "count", "events": events, "min_snapshot": commit["sequence"]});
    cluster.query(query).await["rows"][0]["events"].take()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_changes_the_schema_only_with_its_commit() {
    let initial = json!({"code": "unknown"});
    let cluster = start_cluster(initial.clone()).await;
    for is_committed in [false, true] {
        let load_path = begin_load(&cluster, r#"{"dataset": {"properties": {"price": "integer"}}}"#).await;
        assert_eq!(get_properties(&cluster).await, initial);
        add_part(&cluster, &load_path, 0, "user_id,timestamp,event_type,code,price\nana,2026-11-05,buy,free,1\n").await;
        add_part(&cluster, &load_path, 1, "user_id,timestamp,event_type,code,price\nbo,2026-11-05,buy,7,1.5\n").await;
        assert_eq!(get_properties(&cluster).await, initial);
        if is_committed {
            let commit = commit_load(&cluster, &load_path).await.expect_json();
            assert_eq!(get_properties(&cluster).await, json!({"code": "string", "price": "decimal"}));
            assert_eq!(count_matches(&cluster, &commit, "code", json!("7")).await, 1);
        } else {
            cluster.send(Method::DELETE, &load_path, "").await.expect_json();
            assert_eq!(get_properties(&cluster).await, initial);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_load_keeps_its_values_if_another_property_is_added_first() {
    let cluster = start_cluster(json!({})).await;
    let load_path = begin_load(&cluster, r#"{"dataset": {"properties": {"price": "integer"}}}"#).await;
    let body = "user_id,timestamp,event_type,event_id,price\nana,2026-11-05,buy,1,5\nana,2026-11-05,buy,1,6\n";
    add_part(&cluster, &load_path, 0, body).await;
    // The conflict of the two rows leaves the load prepared.
    assert_eq!(cluster.send(Method::POST, &format!("{load_path}/commit"), "").await.status, 409);
    put_properties(&cluster, json!({"slot": "integer"})).await;
    let commit = commit_load(&cluster, &load_path).await.expect_json();
    assert_eq!(count_matches(&cluster, &commit, "price", json!(5)).await, 1);
    assert_eq!(count_matches(&cluster, &commit, "slot", json!(5)).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_fails_if_another_write_has_chosen_another_type_or_spelling() {
    for (properties, message) in
        [(json!({"ad_group": "integer"}), "cannot become string"), (json!({"adGroup": "string"}), "another spelling")]
    {
        let cluster = start_cluster(json!({})).await;
        let load_path = begin_load(&cluster, r#"{"dataset": {"properties": {"ad_group": "string"}}}"#).await;
        add_part(&cluster, &load_path, 0, "user_id,timestamp,event_type,ad_group\nana,2026-11-05,buy,shoes\n").await;
        put_properties(&cluster, properties.clone()).await;
        commit_load(&cluster, &load_path).await.expect_error(409, "conflict", message);
        cluster.send(Method::DELETE, &load_path, "").await.expect_json();
        assert_eq!(get_properties(&cluster).await, properties);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_slice_keeps_its_rows_if_the_index_of_a_new_property_changes() {
    let cluster = start_cluster(json!({})).await;
    let load_path = begin_load(&cluster, r#"{"dataset": {"properties": {"code": "unknown"}}}"#).await;
    for properties in [json!({}), json!({"slot": "integer", "code": "string"})] {
        put_properties(&cluster, properties).await;
        let request = cluster.build_request(0, Method::PUT, &format!("{load_path}/parts/0/attempts/1/slices/0"));
        let body = "user_id,timestamp,event_type,code\nana,2026-11-05,buy,NULL\n";
        Reply::receive(request.header("content-type", "text/csv").body(body)).await.expect_json();
    }
}
