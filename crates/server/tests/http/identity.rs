//! What becomes of rows without an `event_id` in batches and slices.

use reqwest::Method;
use serde_json::json;
use userseq_client::ClientError;
use userseq_client::wire::{CommitOptions, LoadCommit};
use userseq_model::ErrorCode;

use crate::harness::{DATASET, TestCluster, create_csv};
use crate::loads::add_part;

async fn load_slices(cluster: &TestCluster, slices: &[String]) -> Result<LoadCommit, ClientError> {
    let load_id = cluster.client.begin_load(DATASET, None).await?.load_id;
    add_part(cluster, load_id, 0, slices).await;
    let outcome = cluster.client.commit_load(DATASET, load_id, CommitOptions::default()).await;
    if outcome.is_err() {
        cluster.client.abort_load(DATASET, load_id).await?;
    }
    outcome
}

/// Commits a batch, and returns the number of events that the dataset then has.
async fn commit_and_count(cluster: &TestCluster, content_type: &str, body: String, key: Option<&str>) -> u64 {
    let commit = cluster.client.send_events(DATASET, content_type, body.into(), key).await.unwrap();
    cluster.count_events(commit.sequence).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_batch_adds_nothing_and_identical_rows_of_different_batches_each_count() {
    let cluster = TestCluster::start_single_node().await;
    for (user_ids, key, expected_count) in [
        (&[1, 1, 2][..], None, 3),
        (&[2, 1, 1], None, 3),
        (&[1, 3], None, 5),
        (&[4], Some("first"), 6),
        (&[4], Some("first"), 6),
        (&[4], Some("second"), 7),
    ] {
        let count = commit_and_count(&cluster, "text/csv", create_csv(user_ids.iter().copied()), key).await;
        assert_eq!(count, expected_count, "{user_ids:?} with the key {key:?}");
    }
    let rows =
        [1, 3].map(|id| json!({"campaign": "summer", "user_id": id, "timestamp": "2026-11-01", "event_type": "click"}));
    assert_eq!(commit_and_count(&cluster, "application/x-ndjson", format!("{}\n{}", rows[0], rows[1]), None).await, 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_with_occurrence_numbers_count_once_in_any_batching() {
    let cluster = TestCluster::start_single_node().await;
    for (occurrences, expected_count) in [(0..1, 1), (1..2, 2), (0..3, 3)] {
        let rows = String::from_iter(occurrences.map(|occurrence| format!("1,2026-11-01,click,{occurrence}\n")));
        let body = format!("user_id,timestamp,event_type,_occurrence\n{rows}");
        assert_eq!(commit_and_count(&cluster, "text/csv", body, None).await, expected_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_slices_add_nothing_and_other_slices_of_the_same_rows_are_refused() {
    let cluster = TestCluster::start_single_node().await;
    for expected_count in [4, 0] {
        let commit = load_slices(&cluster, &[create_csv([1, 2]), create_csv([1, 2])]).await.unwrap();
        assert_eq!(commit.counts.unwrap().inserted_count, expected_count);
    }
    let error = load_slices(&cluster, &[create_csv([1, 2, 1, 2])]).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::AmbiguousIdentity));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_feed_that_starts_during_a_load_has_its_commit_refused_until_append_is_declared() {
    let cluster = TestCluster::start_single_node().await;
    let load_id = cluster.client.begin_load(DATASET, None).await.unwrap().load_id;
    add_part(&cluster, load_id, 0, &[create_csv([1])]).await;
    cluster.commit_csv(create_csv([2])).await;
    let commit = || cluster.client.commit_load(DATASET, load_id, CommitOptions::default());
    assert_eq!(commit().await.unwrap_err().code(), Some(ErrorCode::AmbiguousIdentity));
    cluster.commit_csv(create_csv([1])).await;
    cluster.send(Method::PUT, &format!("/v1/datasets/{DATASET}/identity"), r#"{"append": true}"#).await.expect_json();
    assert_eq!(cluster.count_events(commit().await.unwrap().sequence).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_batch_after_a_load_is_refused_until_a_key_is_declared() {
    let cluster = TestCluster::start_single_node().await;
    load_slices(&cluster, &[create_csv([1])]).await.unwrap();
    cluster.send_events("text/csv", create_csv([1, 2])).await.expect_error(409, "ambiguous_identity", "/identity");
    let reply =
        cluster.send(Method::PUT, &format!("/v1/datasets/{DATASET}/identity"), r#"{"key": ["campaign"]}"#).await;
    assert_eq!(reply.expect_json()["identity"], json!({"key": ["campaign"], "append": false}));
    assert_eq!(commit_and_count(&cluster, "text/csv", create_csv([1, 2]), None).await, 2);
    let rows = "user_id,timestamp,event_type,campaign,revenue\n3,2026-11-01,buy,a,1\n3,2026-11-01,buy,a,2\n3,2026-11-01,buy,b,3\n";
    assert_eq!(cluster.commit_csv(rows.to_owned()).await.conflict_count, 1);
}
