//! Who may delete events, and which requests are refused.

use reqwest::Method;
use serde_json::json;
use userseq_server::security::Role;

use crate::harness::{Reply, TestCluster, create_csv, issue_token};

const DELETIONS_PATH: &str = "/v1/datasets/ads/deletions";
const TIME_TO_LIVE_PATH: &str = "/v1/datasets/ads/time-to-live";

#[tokio::test(flavor = "multi_thread")]
async fn only_an_admin_of_the_dataset_deletes() {
    let cluster = TestCluster::start(1, true).await;
    let secret = cluster.secret.as_ref().unwrap();
    let requests = [
        (Method::POST, DELETIONS_PATH, r#"{"user_ids": [1]}"#),
        (Method::PUT, TIME_TO_LIVE_PATH, r#"{"time_to_live": "1d"}"#),
        (Method::DELETE, "/v1/datasets/ads", ""),
    ];
    for (method, path, body) in requests {
        let send = |role, datasets| {
            let request = cluster.build_request(0, method.clone(), path).body(body);
            Reply::receive(request.bearer_auth(issue_token(secret, role, datasets)))
        };
        send(Role::Write, &[]).await.expect_error(403, "forbidden", "admin");
        send(Role::Admin, &["other"]).await.expect_error(403, "forbidden", "does not cover");
        send(Role::Admin, &["ads"]).await.expect_json();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ambiguous_request_deletes_nothing() {
    let cluster = TestCluster::start_single_node().await;
    cluster.commit_csv(create_csv(0..10)).await;
    for (body, message_part) in [
        (json!({}), "either user_ids or before"),
        (json!({"user_ids": [1], "before": "2999-01-01T00:00:00Z"}), "either user_ids or before"),
        (json!({"user_ids": []}), "1 to 10000 ids"),
        (json!({"user_ids": Vec::from_iter(0..10_001)}), "not 10001 ids"),
        (json!({"user_ids": [1, 2.5]}), "user_ids[1]"),
        (json!({"users": [1]}), "unknown field"),
        (json!({"before": "soon"}), "before"),
    ] {
        cluster.send(Method::POST, DELETIONS_PATH, body.to_string()).await.expect_error(
            400,
            "invalid_request",
            message_part,
        );
    }
    for body in ["", r#"{"time_to_live": 30}"#, r#"{"time_to_live": "30"}"#] {
        cluster.send(Method::PUT, TIME_TO_LIVE_PATH, body).await.expect_error(400, "invalid_request", "time_to_live");
    }

    let commit = cluster.send(Method::POST, DELETIONS_PATH, r#"{"user_ids": [1, "2", "03"]}"#).await.expect_json();
    assert_eq!(cluster.count_events(commit["sequence"].as_u64().unwrap()).await, 8);
    let expected =
        json!({"deletions": [{"sequence": commit["sequence"], "user_count": 3, "from": null, "before": null}]});
    assert_eq!(cluster.send(Method::GET, DELETIONS_PATH, "").await.expect_json(), expected);
}
