//! Copies of a request that arrive after the client has gone on.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{DATASET, Reply, TestCluster, create_csv};

async fn send_with_key(cluster: &TestCluster, key: &str, (method, path, body): &(Method, &str, &str)) -> Reply {
    let request = cluster.build_request(0, method.clone(), &format!("/v1/datasets/{DATASET}{path}"));
    Reply::receive(request.header("idempotency-key", key).body(body.to_string())).await
}

/// Returns the time to live, the tables and the reports, and whether the path of `link` is valid.
async fn describe_state(cluster: &TestCluster, link: &Value) -> Value {
    let dataset = cluster.client.get_dataset(DATASET).await.unwrap();
    let tables = cluster.client.list_tables(DATASET, None).await.unwrap().tables;
    let reports = cluster.client.list_reports(DATASET, true).await.unwrap();
    let link_status = cluster.send(Method::GET, link.as_str().unwrap_or("/health"), "").await.status;
    json!([dataset.time_to_live_seconds, tables, reports, link_status])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_undoes_no_later_write_and_gets_the_first_status() {
    let cluster = TestCluster::start_single_node().await;
    cluster.commit_csv(create_csv(0..3)).await;
    let put_table = |body| (Method::PUT, "/tables/campaigns?key=campaign", body);
    let put_report = |body| (Method::PUT, "/reports/daily", body);
    let (save_count, save_users) = (r#"{"query": {"type": "count"}}"#, r#"{"query": {"type": "users"}}"#);
    let create_link = (Method::POST, "/reports/daily/link", "");
    // A request, its status, the status of its copy, and the write between them.
    let cases = [
        ((Method::DELETE, "/tables/campaigns", ""), 404, 404, put_table("campaign,owner\na,ana\n")),
        ((Method::DELETE, "/tables/campaigns", ""), 200, 200, put_table("campaign,owner\na,ana\n")),
        (put_table("campaign,budget\na,1\n"), 200, 200, put_table("campaign,agency\na,x\n")),
        ((Method::PUT, "/audiences/all", r#"{"type": "users"}"#), 200, 200, (Method::DELETE, "/tables/all", "")),
        (
            (Method::PUT, "/time-to-live", r#"{"time_to_live": "36500d"}"#),
            200,
            200,
            (Method::PUT, "/time-to-live", r#"{"time_to_live": null}"#),
        ),
        (put_report(save_count), 200, 200, put_report(save_users)),
        (create_link.clone(), 200, 409, create_link.clone()),
        ((Method::DELETE, "/reports/daily/link", ""), 200, 200, create_link),
        ((Method::DELETE, "/reports/daily", ""), 200, 200, put_report(save_count)),
    ];
    for (index, (request, status, copy_status, later_write)) in cases.iter().enumerate() {
        let key = format!("request-{index}");
        assert_eq!(send_with_key(&cluster, &key, request).await.status, *status, "{request:?}");
        let link = send_with_key(&cluster, &format!("later-{index}"), later_write).await.expect_json()["path"].take();
        let expected = describe_state(&cluster, &link).await;
        assert_eq!(send_with_key(&cluster, &key, request).await.status, *copy_status, "{request:?}");
        assert_eq!(describe_state(&cluster, &link).await, expected, "{request:?}");
    }
    let loads = cluster.send(Method::GET, &format!("/v1/datasets/{DATASET}/loads"), "").await.expect_json();
    assert!(loads["loads"].as_array().unwrap().iter().all(|load| load["state"] == "committed"), "{loads}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_audience_save_gets_the_first_reply_although_its_query_is_no_longer_valid() {
    let cluster = TestCluster::start_single_node().await;
    cluster.commit_csv(create_csv(0..3)).await;
    send_with_key(&cluster, "all", &(Method::PUT, "/audiences/all", r#"{"type": "users"}"#)).await.expect_json();
    let condition = json!({"property": format!("all.{}", userseq_model::MEMBERSHIP_COLUMN), "op": "eq", "value": true});
    let query = json!({"type": "users", "user_filters": [{"where": [condition]}]}).to_string();
    let request = (Method::PUT, "/audiences/copy", query.as_str());
    let first_reply = send_with_key(&cluster, "copy", &request).await.expect_json();
    send_with_key(&cluster, "drop", &(Method::DELETE, "/tables/all", "")).await.expect_json();
    assert_eq!(send_with_key(&cluster, "copy", &request).await.expect_json(), first_reply);
    assert_eq!(send_with_key(&cluster, "other", &request).await.status, 400);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_deletion_succeeds_and_another_request_with_its_key_is_applied() {
    let cluster = TestCluster::start_single_node().await;
    for (path, body) in [
        ("/tables/campaigns?key=campaign", "campaign,owner\na,ana\n"),
        ("/reports/daily", r#"{"query": {"type": "count"}}"#),
    ] {
        send_with_key(&cluster, "nightly", &(Method::PUT, path, body)).await.expect_json();
        let deletion = (Method::DELETE, path.trim_end_matches("?key=campaign"), "");
        let reply = send_with_key(&cluster, "nightly", &deletion).await.expect_json();
        assert_eq!(send_with_key(&cluster, "nightly", &deletion).await.expect_json(), reply);
        assert_eq!(send_with_key(&cluster, "other", &deletion).await.status, 404);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_spares_a_dataset_that_was_created_after_its_first_request() {
    let cluster = TestCluster::start_single_node().await;
    let (create_dataset, drop_dataset) = ((Method::PUT, "", "{}"), (Method::DELETE, "", ""));
    let send_batch = async || {
        let request = cluster.build_request(0, Method::POST, &format!("/v1/datasets/{DATASET}/events"));
        let request = request.header("idempotency-key", "batch").header("content-type", "text/csv");
        Reply::receive(request.body("user_id,timestamp,event_type\nana,2026-11-01,click\n")).await
    };
    let definitions =
        ["", "?add_columns=true"].map(|path| (Method::PUT, path, r#"{"properties": {"zip": "integer"}}"#));
    let requests_without_target = [
        (Method::PUT, "/tables/crm?key=user_id", "user_id,tier\nana,gold\n"),
        (Method::PUT, "/audiences/all", r#"{"type": "users"}"#),
        (Method::PUT, "/reports/daily", r#"{"query": {"type": "count"}}"#),
        (Method::POST, "/deletions", r#"{"user_ids": ["ana"]}"#),
    ];
    send_batch().await.expect_json();
    for definition in &definitions {
        send_with_key(&cluster, "first", definition).await.expect_json();
    }
    send_with_key(&cluster, "drop", &drop_dataset).await.expect_json();
    for request in &requests_without_target {
        assert_eq!(send_with_key(&cluster, "first", request).await.status, 404, "{request:?}");
    }
    let expected = send_with_key(&cluster, "create", &create_dataset).await.expect_json();

    send_batch().await.expect_error(409, "conflict", "dropped dataset");
    for request in &requests_without_target {
        assert_eq!(send_with_key(&cluster, "first", request).await.status, 404, "{request:?}");
    }
    for definition in &definitions {
        assert_eq!(send_with_key(&cluster, "first", definition).await.expect_json(), expected);
    }
}
