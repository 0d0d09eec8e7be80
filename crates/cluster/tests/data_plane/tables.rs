//! Requests that put a table concurrently, or are cancelled.

use futures::future::join_all;
use userseq_catalog::LoadStatus;
use userseq_cluster::{CommitOptions, TableDefinition};
use userseq_model::{ConflictPolicy, ErrorCode};

use crate::harness::{Cluster, DATASET, create_config};

fn define_table() -> TableDefinition {
    TableDefinition::for_audience("buyers")
}

#[tokio::test(start_paused = true)]
async fn only_one_of_concurrent_requests_creates_a_table() {
    let cluster = Cluster::start(3, create_config()).await;
    let options = CommitOptions::new(ConflictPolicy::Fail);
    let put_table = |index, options| cluster.node(index).put_table(DATASET, define_table(), Vec::new(), options);
    let outcomes =
        join_all((0..3).map(|index| put_table(index, CommitOptions { is_create_only: true, ..options }))).await;
    let error_codes = Vec::from_iter(outcomes.into_iter().filter_map(Result::err).map(|error| error.code));
    assert_eq!(error_codes, [ErrorCode::Conflict; 2]);
    put_table(0, options).await.unwrap();
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_request_leaves_no_load() {
    let cluster = Cluster::start(3, create_config()).await;
    let (node, options) = (cluster.node(0), CommitOptions::new(ConflictPolicy::Fail));
    let seal = node.catalog().wait_until(|state| state.loads.values().any(|load| load.status == LoadStatus::Sealed));
    tokio::select! {
        biased;
        _ = seal => {}
        _ = node.put_table(DATASET, define_table(), Vec::new(), options) => panic!("the load is sealed first"),
    }
    let state = node.catalog().wait_until(|state| state.loads.is_empty());
    let state =
        tokio::time::timeout(create_config().catalog.load_timeout / 2, state).await.expect("the load is aborted");
    assert!(state.list_tables(state.get_dataset(DATASET).unwrap().id, state.last_sequence).is_empty());
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn saving_an_audience_ends_at_the_timeout_of_its_query() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let sequence = cluster.ingest(0, 0..100).await;
    cluster.check_events().await;
    let query_json = format!(r#"{{"type": "users", "timeout": "2s", "min_snapshot": {sequence}}}"#);
    let options = CommitOptions::new(ConflictPolicy::Fail);
    let principal = userseq_model::Principal::for_node();
    let mut suspended = Box::pin(cluster.node(0).save_audience(
        &principal,
        DATASET,
        userseq_cluster::TableDefinition::for_audience("all"),
        &query_json,
        options,
    ));
    assert!(futures::poll!(&mut suspended).is_pending());
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_eq!(suspended.await.unwrap_err().code, ErrorCode::Timeout);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_cancelled_as_its_load_begins_leaves_no_load() {
    let cluster = Cluster::start(3, create_config()).await;
    for index in 0..3 {
        let (node, options) = (cluster.node(index), CommitOptions::new(ConflictPolicy::Fail));
        tokio::select! {
            biased;
            _ = node.catalog().wait_until(|state| !state.loads.is_empty()) => {}
            _ = node.put_table(DATASET, define_table(), Vec::new(), options) => panic!("the load begins first"),
        }
        for observer in 0..3 {
            let catalog = cluster.node(observer).catalog();
            catalog.read_linearizable().await.unwrap();
            let abort = catalog.wait_until(|state| state.loads.is_empty());
            tokio::time::timeout(create_config().catalog.load_timeout / 2, abort).await.expect("the load is aborted");
        }
    }
    cluster.shut_down().await;
}
