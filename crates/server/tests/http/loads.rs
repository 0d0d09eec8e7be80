//! Bulk loads.

use serde_json::json;
use userseq_client::wire::{DatasetDefinition, FinishedPart, LoadRequest, SLICE_CONTENT_TYPE, SliceAddress};
use userseq_model::{ConflictPolicy, ErrorCode};

use crate::harness::{DATASET, TestCluster, create_csv};

const FIRST_SLICE: SliceAddress = SliceAddress { part: 0, attempt: 1, slice_index: 0 };

/// Stages each of `files` as one slice of `part`, and finishes the part.
pub async fn add_part(cluster: &TestCluster, load_id: u64, part: u32, files: &[String]) {
    let mut event_count = 0;
    for (file, slice_index) in files.iter().zip(0..) {
        let address = SliceAddress { part, slice_index, ..FIRST_SLICE };
        let staged = cluster.client.add_load_slice(DATASET, load_id, address, "text/csv", file.clone().into()).await;
        event_count += staged.unwrap().event_count;
    }
    let totals = FinishedPart { attempt: FIRST_SLICE.attempt, slice_count: files.len() as u32, event_count };
    cluster.client.finish_load_part(DATASET, load_id, part, totals).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_is_invisible_until_its_commit_and_safe_to_repeat() {
    let cluster = TestCluster::start_single_node().await;
    let client = &cluster.client;
    let load_id = client.begin_load(DATASET, Some("nightly")).await.unwrap().load_id;
    add_part(&cluster, load_id, 0, &[create_csv(0..40), create_csv(40..60)]).await;
    add_part(&cluster, load_id, 1, &[create_csv(59..100)]).await;
    assert_eq!(
        cluster.count_events(cluster.commit_csv(create_csv([500]).replace("click", "view")).await.sequence).await,
        1
    );
    assert_eq!(client.begin_load(DATASET, Some("nightly")).await.unwrap().finished_parts, [0, 1]);

    let commit = client.commit_load(DATASET, load_id, ConflictPolicy::KeepFirst.into()).await.unwrap();
    assert_eq!(client.commit_load(DATASET, load_id, ConflictPolicy::KeepFirst.into()).await.unwrap(), commit);
    assert_eq!(client.begin_load(DATASET, Some("nightly")).await.unwrap().committed, Some(commit.clone()));
    // User 59 has two identical rows in one commit, which are two events.
    assert_eq!((commit.event_count, cluster.count_events(commit.sequence).await), (101, 102));
    client.compact(DATASET).await.unwrap();
    assert_eq!(cluster.query(json!({"type": "count"})).await["rows"][0]["events"], 102);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_aborted_load_cannot_commit() {
    let cluster = TestCluster::start_single_node().await;
    let load_id = cluster.client.begin_load(DATASET, None).await.unwrap().load_id;
    add_part(&cluster, load_id, 0, &[create_csv(0..10)]).await;
    for _ in 0..2 {
        cluster.client.abort_load(DATASET, load_id).await.unwrap();
    }
    assert_eq!(
        cluster.client.commit_load(DATASET, load_id, ConflictPolicy::KeepFirst.into()).await.unwrap_err().code(),
        Some(ErrorCode::NotFound)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_accepts_only_valid_slices_through_its_own_dataset() {
    let cluster = TestCluster::start_single_node().await;
    let client = &cluster.client;
    client.put_dataset("other", &DatasetDefinition::default()).await.unwrap();
    let load_id = client.begin_load(DATASET, None).await.unwrap().load_id;

    let malformed =
        client.add_load_slice(DATASET, load_id, FIRST_SLICE, SLICE_CONTENT_TYPE, "not a slice".into()).await;
    assert_eq!(malformed.unwrap_err().code(), Some(ErrorCode::InvalidRequest));
    let misrouted = client.add_load_slice("other", load_id, FIRST_SLICE, "text/csv", create_csv([1]).into()).await;
    assert_eq!(misrouted.unwrap_err().code(), Some(ErrorCode::NotFound));
    client.abort_load("other", load_id).await.unwrap();
    add_part(&cluster, load_id, 0, &[create_csv([1])]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abort_that_dropped_its_dataset_can_be_repeated() {
    let cluster = TestCluster::start_single_node().await;
    let request = LoadRequest { dataset: Some(DatasetDefinition::default()), ..LoadRequest::default() };
    let load_id = cluster.client.begin_load_with("new", None, &request).await.unwrap().load_id;
    cluster.client.abort_load("new", load_id).await.unwrap();
    assert_eq!(cluster.client.get_dataset("new").await.unwrap_err().code(), Some(ErrorCode::NotFound));
    cluster.client.abort_load("new", load_id).await.unwrap();
}
