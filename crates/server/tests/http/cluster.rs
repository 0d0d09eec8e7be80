//! Founding, status and membership.

use std::time::Duration;

use reqwest::Method;
use serde_json::json;
use userseq_client::wire::DatasetDefinition;
use userseq_client::{Client, ClientOptions};
use userseq_model::ErrorCode;

use crate::harness::{DATASET, QUERY_PATH, TestCluster, create_client, create_csv, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_healthy_but_not_ready_until_the_cluster_is_founded() {
    let cluster = TestCluster::start_nodes(1, false).await;
    cluster.client.check_health().await.unwrap();
    cluster.send(Method::GET, "/v1/ready", "").await.expect_error(503, "no_quorum", "");
    cluster.send(Method::POST, QUERY_PATH, r#"{"type": "count"}"#).await.expect_error(503, "no_quorum", "");

    assert_eq!(cluster.send(Method::POST, "/v1/cluster/init", "").await.expect_json(), json!({"created": true}));
    cluster.client.check_readiness().await.unwrap();
    assert!(!cluster.client.init_cluster(1).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn any_node_sees_what_another_has_acknowledged() {
    let cluster = TestCluster::start(3, false).await;
    let clients: Vec<_> = cluster.servers.iter().map(|server| create_client(server, None)).collect();
    let definition: DatasetDefinition = serde_json::from_value(json!({"properties": {"page": "string"}})).unwrap();
    clients[0].put_dataset(DATASET, &definition).await.unwrap();
    let csv = create_csv(0..50).replace("campaign", "page");
    let commit = clients[1].send_events(DATASET, "text/csv", csv.clone().into(), Some("key")).await.unwrap();
    assert_eq!(clients[2].send_events(DATASET, "text/csv", csv.into(), Some("key")).await.unwrap(), commit);
    assert_eq!(cluster.count_events(commit.sequence).await, 50);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_node_leaves_the_status_and_the_placement() {
    let cluster = TestCluster::start(4, false).await;
    let sequence = cluster.commit_csv(create_csv(0..50)).await.sequence;
    let removed_url = cluster.get_url(1);
    let status = cluster.client.get_cluster().await.unwrap();
    assert!(status.nodes.iter().any(|node| node.url == removed_url && node.zone == "zone1"));

    cluster.client.remove_node(&removed_url).await.unwrap();
    let partitions = cluster.client.list_partitions().await.unwrap();
    assert!(partitions.iter().all(|partition| !partition.replicas.contains(&removed_url)));
    let is_healthy = async || {
        let status = cluster.client.get_cluster().await.unwrap();
        status.nodes.len() == 3 && status.under_replicated_partitions == 0
    };
    wait_until("three nodes hold every partition", is_healthy).await;
    assert_eq!(cluster.count_events(sequence).await, 50);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_a_quorum_returns_a_dataset_only_if_it_may_be_stale() {
    let mut cluster = TestCluster::start(3, false).await;
    futures::future::join_all(cluster.servers.drain(1..).map(|server| server.stop())).await;
    let options = ClientOptions { token: None, retry_timeout: Duration::ZERO };
    let client = Client::new(&[cluster.get_url(0)], &options).unwrap();
    let is_refused =
        async || client.get_dataset(DATASET).await.is_err_and(|error| error.code() == Some(ErrorCode::NoQuorum));
    wait_until("the node has no quorum", is_refused).await;
    assert_eq!(client.get_dataset_allowing_stale(DATASET).await.unwrap().name, DATASET);
}
