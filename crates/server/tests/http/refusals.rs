//! Writes that the cluster must refuse, and that then change nothing.

use reqwest::Method;
use serde_json::json;

use crate::harness::{DATASET, Reply, TestCluster};

#[tokio::test(flavor = "multi_thread")]
async fn a_load_widens_a_type_only_with_its_commit() {
    let cluster = TestCluster::start_single_node().await;
    let path = format!("/v1/datasets/{DATASET}");
    cluster.send(Method::PUT, &path, r#"{"properties": {"price": "integer"}}"#).await.expect_json();
    for (method, suffix, expected) in [(Method::DELETE, "", "integer"), (Method::POST, "/commit", "decimal")] {
        let load_id = cluster.send(Method::POST, &format!("{path}/loads"), "{}").await.expect_json()["load_id"].take();
        let load_path = format!("{path}/loads/{load_id}");
        let request = cluster.build_request(0, Method::PUT, &format!("{load_path}/parts/0/attempts/1/slices/0"));
        let body = "user_id,timestamp,event_type,price\nana,2026-11-05,purchase,1.5\n";
        Reply::receive(request.header("content-type", "text/csv").body(body)).await.expect_json();
        let part = json!({"attempt": 1, "slice_count": 1, "event_count": 1}).to_string();
        cluster.send(Method::PUT, &format!("{load_path}/parts/0"), part).await.expect_json();
        cluster.send(method, &format!("{load_path}{suffix}"), "").await.expect_json();
        assert_eq!(cluster.send(Method::GET, &path, "").await.expect_json()["properties"]["price"], expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_with_a_used_key_widens_no_type() {
    let cluster = TestCluster::start_single_node().await;
    let path = format!("/v1/datasets/{DATASET}");
    let expected = cluster.send(Method::PUT, &path, r#"{"properties": {"price": "integer"}}"#).await.expect_json();
    for (price, status) in [("1", 200), ("1.5", 409)] {
        let request = cluster.build_request(0, Method::POST, &format!("{path}/events"));
        let request = request.header("content-type", "text/csv").header("idempotency-key", "monday");
        let body = format!("user_id,timestamp,event_type,price\nana,2026-11-05,purchase,{price}\n");
        assert_eq!(Reply::receive(request.body(body)).await.status, status);
    }
    assert_eq!(cluster.send(Method::GET, &path, "").await.expect_json()["properties"], expected["properties"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_slice_widens_no_type() {
    let cluster = TestCluster::start_single_node().await;
    let path = format!("/v1/datasets/{DATASET}");
    let expected = cluster.send(Method::PUT, &path, r#"{"properties": {"price": "integer"}}"#).await.expect_json();
    let replacement = json!({"replace": {"from": "2026-11-01", "to": "2026-11-02"}}).to_string();
    let load_id =
        cluster.send(Method::POST, &format!("{path}/loads"), replacement).await.expect_json()["load_id"].take();
    let request = cluster.build_request(0, Method::PUT, &format!("{path}/loads/{load_id}/parts/0/attempts/1/slices/0"));
    let body = "user_id,timestamp,event_type,price\nana,2026-11-05,purchase,1.5\n";
    let reply = Reply::receive(request.header("content-type", "text/csv").body(body)).await;
    reply.expect_error(400, "invalid_request", "the load replaces");
    assert_eq!(cluster.send(Method::GET, &path, "").await.expect_json(), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_commit_widens_no_type() {
    let cluster = TestCluster::start_single_node().await;
    let path = format!("/v1/datasets/{DATASET}");
    let expected = cluster.send(Method::PUT, &path, r#"{"properties": {"price": "integer"}}"#).await.expect_json();
    let load_path = begin_load(&cluster, "{}").await;
    let body = "user_id,timestamp,event_type,event_id,price\nana,2026-11-05,buy,1,1.5\nana,2026-11-05,buy,1,2\n";
    add_part(&cluster, &load_path, 0, body).await;
    assert_eq!(cluster.send(Method::POST, &format!("{load_path}/commit"), "").await.status, 409);
    assert_eq!(cluster.send(Method::GET, &path, "").await.expect_json(), expected);
    cluster.send(Method::POST, &format!("{load_path}/commit?on_conflict=keep-first"), "").await.expect_json();
    assert_eq!(cluster.send(Method::GET, &path, "").await.expect_json()["properties"]["price"], "decimal");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_is_refused_if_a_batch_has_stored_its_event_in_any_spelling() {
    const LOCAL: &str = "user_id,timestamp,event_type,shipped\nana,2026-11-01,buy,2026-03-01 02:00:00+01:00\n";
    const UTC: &str = "user_id,timestamp,event_type,shipped\nana,2026-11-01,buy,2026-03-01T01:00:00Z\n";
    const JANUARY: &str = "user_id,timestamp,event_type,shipped\nana,2026-11-01,buy,2026-01-03T01:00:00Z\n";
    const BOTH: &str = "user_id,timestamp,event_type,shipped\nana,2026-11-01,buy,2026-03-01T01:00:00Z\n\
                        ana,2026-11-01,buy,2026-03-01 02:00:00+01:00\n";
    const REPLACEMENT: &str = r#"{"replace": {"from": "2026-11-01", "to": "2026-11-02"}}"#;
    let cluster = TestCluster::start_single_node().await;
    let path = format!("/v1/datasets/{DATASET}");
    for (slice, batch) in [(LOCAL, UTC), (LOCAL, LOCAL), (LOCAL, JANUARY), (LOCAL, BOTH), (BOTH, UTC)] {
        cluster.send(Method::DELETE, &path, "").await.expect_json();
        cluster.send(Method::PUT, &path, r#"{"properties": {"shipped": "string"}}"#).await.expect_json();
        let load_path = begin_load(&cluster, "{}").await;
        add_part(&cluster, &load_path, 0, slice).await;
        let request = cluster.build_request(0, Method::POST, &format!("{path}/events"));
        Reply::receive(request.header("content-type", "text/csv").body(batch)).await.expect_json();
        assert_eq!(cluster.send(Method::POST, &format!("{load_path}/commit"), "").await.status, 409, "{slice}{batch}");
        let load_path = begin_load(&cluster, REPLACEMENT).await;
        add_part(&cluster, &load_path, 0, slice).await;
        cluster.send(Method::POST, &format!("{load_path}/commit"), "").await.expect_json();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_is_refused_if_a_batch_has_stored_its_event_with_any_values() {
    let cluster = TestCluster::start_single_node().await;
    let path = format!("/v1/datasets/{DATASET}");
    let build_body = |values| &*format!("timestamp,event_type,user_id,price,label\n2026-11-01,buy,{values}\n").leak();
    for (slice, batch) in [
        ("ana,1.250,\n2026-11-01,buy,bo,0.5,", "ana,1250,"),
        ("ana,1.25,\n2026-11-01,buy,bo,1.250,", "ana,1250,"),
        ("ana,1.250,\n2026-11-01,buy,bo,0.5,", "ana,1250,\n2026-11-01,buy,ana,1.25,"),
        ("ana,1,NA", "ana,1,"),
        ("ana,1,NA", "ana,2,"),
    ] {
        cluster.send(Method::DELETE, &path, "").await.expect_json();
        cluster
            .send(Method::PUT, &path, r#"{"properties": {"price": "decimal", "label": "string"}}"#)
            .await
            .expect_json();
        let load_path = begin_load(&cluster, "{}").await;
        add_part(&cluster, &load_path, 0, build_body(slice)).await;
        let request = cluster.build_request(0, Method::POST, &format!("{path}/events"));
        Reply::receive(request.header("content-type", "text/csv").body(build_body(batch))).await.expect_json();
        assert_eq!(cluster.send(Method::POST, &format!("{load_path}/commit"), "").await.status, 409, "{slice} {batch}");
        let dataset = cluster.send(Method::GET, &path, "").await.expect_json();
        assert_eq!(dataset["properties"].as_object().unwrap().len(), 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn of_concurrent_batches_with_one_key_only_the_committed_one_adds_its_column() {
    let cluster = TestCluster::start_single_node().await;
    let path = format!("/v1/datasets/{DATASET}");
    let send_batch = |index: usize| {
        let request = cluster.build_request(0, Method::POST, &format!("{path}/events?add_columns=true"));
        let request = request.header("content-type", "text/csv").header("idempotency-key", "monday");
        Reply::receive(request.body(format!("user_id,timestamp,event_type,flag_{index}\nana,2026-11-05,buy,1\n")))
    };
    let replies = futures::future::join_all((0..8).map(send_batch)).await;
    assert_eq!(replies.iter().filter(|reply| reply.status == 200).count(), 1);
    let dataset = cluster.send(Method::GET, &path, "").await.expect_json();
    for (index, reply) in replies.iter().enumerate() {
        assert_eq!(dataset["properties"].get(format!("flag_{index}")).is_some(), reply.status == 200);
        assert_eq!(send_batch(index).await.status, reply.status);
    }
}

/// Returns the path of a new load.
pub(crate) async fn begin_load(cluster: &TestCluster, request: &'static str) -> String {
    let path = format!("/v1/datasets/{DATASET}/loads");
    format!("{path}/{}", cluster.send(Method::POST, &path, request).await.expect_json()["load_id"])
}

/// Stages the CSV `body` as the only slice of `part`, and finishes that.
pub(crate) async fn add_part(cluster: &TestCluster, load_path: &str, part: u32, body: &'static str) {
    let request = cluster.build_request(0, Method::PUT, &format!("{load_path}/parts/{part}/attempts/1/slices/0"));
    let slice = Reply::receive(request.header("content-type", "text/csv").body(body)).await.expect_json();
    let totals = json!({"attempt": 1, "slice_count": 1, "event_count": slice["event_count"]}).to_string();
    cluster.send(Method::PUT, &format!("{load_path}/parts/{part}"), totals).await.expect_json();
}
