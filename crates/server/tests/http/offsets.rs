//! Batches that commit together with the offsets of a stream.

use futures::future::join_all;
use reqwest::Method;
use userseq_client::wire::{Commit, DatasetDefinition};
use userseq_client::{Client, ClientError};
use userseq_model::{ErrorCode, OffsetRange, OffsetUpdate};

use crate::harness::{DATASET, EVENTS_PATH, Reply, TestCluster, create_client, create_csv};

/// Each range is a partition, its `from` and its `to`.
async fn send_batch(client: &Client, csv: String, ranges: &[(u32, Option<u64>, u64)]) -> Result<Commit, ClientError> {
    let partitions = ranges
        .iter()
        .map(|&(partition, from, to)| OffsetRange { partition, from, to, checksum: None, leader_epoch: None })
        .collect();
    let update = OffsetUpdate { source: "clicks".to_owned(), partitions };
    client.send_events_with_offsets(DATASET, "text/csv", csv.into(), &update).await
}

async fn list_offsets(client: &Client) -> Vec<(u32, u64)> {
    client.get_offsets(DATASET, "clicks").await.unwrap().into_iter().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_many_consumers_at_the_same_offset_commits() {
    let cluster = TestCluster::start(3, false).await;
    let clients: Vec<Client> = cluster.servers.iter().map(|server| create_client(server, None)).collect();
    let mut last_sequence = 0;
    for round in 0..5 {
        let ranges = [(0, (round > 0).then_some(u64::from(round)), u64::from(round) + 1)];
        // Every attempt has its own user, so duplicate removal cannot hide a second commit.
        let attempts = (0..9).map(|index| {
            send_batch(&clients[index as usize % clients.len()], create_csv([round * 100 + index]), &ranges)
        });
        let (commits, errors): (Vec<_>, Vec<_>) = join_all(attempts).await.into_iter().partition(Result::is_ok);
        assert_eq!(commits.len(), 1, "{errors:?}");
        assert!(errors.into_iter().all(|error| error.unwrap_err().code() == Some(ErrorCode::Conflict)));
        last_sequence = commits[0].as_ref().unwrap().sequence;
    }
    assert_eq!(cluster.count_events(last_sequence).await, 5);
    assert_eq!(list_offsets(&clients[2]).await, [(0, 5)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn offsets_advance_together_or_not_at_all() {
    let cluster = TestCluster::start_single_node().await;
    let client = &cluster.client;
    send_batch(client, create_csv([1]), &[(0, None, 10), (1, None, 20)]).await.unwrap();
    let error = send_batch(client, create_csv([2]), &[(0, Some(10), 11), (1, Some(19), 21)]).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::Conflict));
    let error = send_batch(client, create_csv([3]), &[(0, Some(10), 10)]).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::InvalidRequest));
    let commit = send_batch(client, create_csv([]), &[(1, Some(20), 25)]).await.unwrap();
    assert_eq!(cluster.count_events(commit.sequence).await, 1);
    assert_eq!(list_offsets(client).await, [(0, 10), (1, 25)]);

    cluster.send(Method::DELETE, "/v1/datasets/ads", "").await.expect_json();
    client.put_dataset(DATASET, &DatasetDefinition::default()).await.unwrap();
    assert_eq!(list_offsets(client).await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_idempotency_key_repeats_the_outcome() {
    let cluster = TestCluster::start_single_node().await;
    let send = |key: &str| {
        let request = cluster.build_request(0, Method::POST, EVENTS_PATH).header("content-type", "text/csv");
        let offsets = r#"{"source": "clicks", "partitions": [{"partition": 0, "from": null, "to": 1}]}"#;
        Reply::receive(request.header("idempotency-key", key).header("userseq-offsets", offsets).body(create_csv([1])))
    };
    let commit = send("first").await.expect_json();
    for _ in 0..2 {
        assert_eq!(send("first").await.expect_json(), commit);
        send("second").await.expect_error(409, "conflict", "offsets");
    }
}
