//! The answer of a snapshot depends on nothing that happens later to types, names, tables or the dataset.

use std::task::Poll;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use userseq_cluster::{CommitOptions, Node, TableDefinition};
use userseq_model::{
    ConflictPolicy, ErrorCode, Event, EventBatch, HashRange, MICROS_PER_DAY, PropertyType, QueryResult, Schema,
    Sequence, Value,
};

use crate::harness::{Cluster, DATASET, create_batch, create_config, create_schema, read_events, wait_until};

const VERSION_FILTER: &str = r#""where": [{"property": "version", "op": "gt", "value": 100}]"#;

/// Starts a cluster with 300 events whose `version` is 0, 1 or 2, and returns the snapshot that has them.
async fn start_cluster() -> (Cluster, Sequence) {
    let mut cluster = Cluster::start(3, create_config()).await;
    let mut sequence = Sequence::ZERO;
    for first_id in [0, 100, 200] {
        sequence = Sequence(cluster.ingest(0, first_id..first_id + 100).await);
        wait_until_published(cluster.node(0), sequence).await;
    }
    (cluster, sequence)
}

async fn wait_until_published(node: &Node, sequence: Sequence) {
    wait_until("the commit is visible", async || node.catalog().get_state().published.sequence >= sequence).await;
}

/// Commits live batches with a decimal `version`, until the replicas have merged them with the earlier ones.
async fn widen_version(node: &Node) {
    let schema = Schema::with_properties([("version", PropertyType::Decimal)]).unwrap();
    for first_id in (1000..1800).step_by(100) {
        let events = Vec::<Event>::from_iter(create_batch(first_id..first_id + 100, 1).iter_events());
        let receipt = node.ingest(DATASET, vec![EventBatch::from_events(&schema, &events)], None).await.unwrap();
        wait_until_published(node, receipt.sequence).await;
    }
}

async fn recreate_dataset(node: &Node) {
    node.drop_dataset(DATASET, None).await.unwrap();
    node.put_dataset(DATASET, create_schema().properties, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_query_that_a_widening_overtakes_reads_the_same_values() {
    let (cluster, snapshot) = start_cluster().await;
    let query_json =
        format!(r#"{{"type": "count", "events": {{{VERSION_FILTER}}}, "snapshot": {snapshot}, "cache": false}}"#);
    // Two of the nodes have not yet been admitted when the poll returns.
    let mut suspended = Box::pin(try_join_all((0..3).map(|index| cluster.node(index).query(DATASET, &query_json))));
    assert!(futures::poll!(&mut suspended).is_pending());
    widen_version(cluster.node(0)).await;
    for answer in suspended.await.unwrap() {
        let QueryResult::Count { rows, .. } = &answer.result else { panic!("the query is a count") };
        assert_eq!(rows[0].events, 0);
    }
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn an_audience_that_a_widening_overtakes_has_the_same_users() {
    let (cluster, _) = start_cluster().await;
    let node = cluster.node(0);
    let query_json = format!(r#"{{"type": "users", "user_filters": [{{{VERSION_FILTER}, "max_count": 0}}]}}"#);
    let principal = userseq_model::Principal::for_node();
    let mut suspended = Box::pin(node.save_audience(
        &principal,
        DATASET,
        TableDefinition::for_audience("small"),
        &query_json,
        CommitOptions::new(ConflictPolicy::Fail),
    ));
    assert!(futures::poll!(&mut suspended).is_pending());
    widen_version(node).await;
    assert_eq!(suspended.await.unwrap().event_count, 97);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn an_export_keeps_its_types_during_a_widening() {
    let (cluster, snapshot) = start_cluster().await;
    let export = cluster.node(0).export(DATASET, None).await.unwrap();
    widen_version(cluster.node(0)).await;
    let events = read_events(export).await.unwrap();
    assert!(events.iter().all(|event| matches!(event.properties["version"], Value::Integer(_))));
    cluster.compare_events(&events, snapshot.0);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_query_does_not_join_an_execution_older_than_a_disclosed_snapshot() {
    let (mut cluster, _) = start_cluster().await;
    let (node, query_json) = (cluster.node(0).clone(), r#"{"type": "count"}"#);
    for (request_name, first_id) in [("status", 1000), ("export", 1100), ("pin", 1200), ("tables", 1300)] {
        let mut suspended = Box::pin(node.query(DATASET, query_json));
        assert!(futures::poll!(&mut suspended).is_pending());
        wait_until_published(&node, Sequence(cluster.ingest(0, first_id..first_id + 100).await)).await;
        let disclosed = match request_name {
            "status" => node.get_status().await.unwrap().snapshot,
            "export" => node.export(DATASET, None).await.unwrap().snapshot().0,
            "pin" => node.create_pin(DATASET, 1, None, Duration::from_secs(1)).await.unwrap().0,
            _ => node.list_tables(&Default::default(), DATASET, None, |_| true).await.unwrap().1.0,
        };
        assert_eq!(node.query(DATASET, query_json).await.unwrap().snapshot, disclosed, "{request_name}");
    }
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_query_does_not_join_an_execution_whose_relative_times_differ() {
    let (cluster, _) = start_cluster().await;
    for (end, is_shared) in [("now", false), ("today", true)] {
        let (node, query_json) = (cluster.node(0), format!(r#"{{"type": "count", "to": "{end}"}}"#));
        let mut suspended = Box::pin(node.query(DATASET, &query_json));
        assert!(futures::poll!(&mut suspended).is_pending());
        sleep(Duration::from_millis(100)).await;
        let (first, second) = tokio::join!(biased; node.query(DATASET, &query_json), suspended);
        assert_eq!(std::sync::Arc::ptr_eq(&first.unwrap(), &second.unwrap()), is_shared, "{end}");
    }
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_recreated_dataset_refuses_the_snapshots_of_its_predecessor() {
    let (cluster, snapshot) = start_cluster().await;
    let node = cluster.node(0);
    recreate_dataset(node).await;
    let newest = node.query(DATASET, r#"{"type": "count"}"#).await.unwrap().snapshot;
    assert!(newest > snapshot.0);
    let read_snapshot =
        async |sequence| node.query(DATASET, &format!(r#"{{"type": "count", "snapshot": {sequence}}}"#)).await;
    assert_eq!(read_snapshot(newest).await.unwrap().stats.event_count, 0);
    let errors = [
        read_snapshot(snapshot.0).await.err(),
        node.export(DATASET, Some(snapshot)).await.err(),
        node.export_range(DATASET, snapshot, HashRange::FULL, None).await.err(),
        node.create_pin(DATASET, 1, Some(snapshot), Duration::from_secs(60)).await.err(),
        node.list_tables(&Default::default(), DATASET, Some(snapshot), |_| true).await.err(),
    ];
    assert_eq!(errors.map(|error| error.map(|error| error.code)), [Some(ErrorCode::SnapshotExpired); 5]);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_query_that_resolved_a_dropped_dataset_reads_its_successor() {
    let (cluster, _) = start_cluster().await;
    let queries = (0..3).map(|index| cluster.node(index).query(DATASET, r#"{"type": "count", "cache": false}"#));
    let mut suspended = Box::pin(try_join_all(queries));
    assert!(futures::poll!(&mut suspended).is_pending());
    recreate_dataset(cluster.node(0)).await;
    sleep(Duration::from_secs(2)).await;
    assert!(suspended.await.unwrap().iter().any(|answer| answer.stats.event_count == 0));
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_new_property_does_not_hide_the_table_column_of_an_older_snapshot() {
    let (cluster, _) = start_cluster().await;
    let node = cluster.node(0);
    let table = TableDefinition::for_audience("buyers");
    let snapshot =
        node.put_table(DATASET, table, Vec::new(), CommitOptions::new(ConflictPolicy::Fail)).await.unwrap().sequence;
    wait_until_published(node, snapshot).await;
    let column = format!("buyers.{}", userseq_model::MEMBERSHIP_COLUMN);
    let query_json = format!(r#"{{"type": "count", "breakdown": ["{column}"], "snapshot": {snapshot}}}"#);
    let expected = node.query(DATASET, &query_json).await.unwrap();
    node.drop_table(&userseq_model::Principal::for_node(), DATASET, "buyers", None).await.unwrap();
    let properties = Schema::with_properties([(column.as_str(), PropertyType::String)]).unwrap().properties;
    node.put_dataset(DATASET, properties, None).await.unwrap();
    assert_eq!(node.query(DATASET, &query_json).await.unwrap().result, expected.result);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn one_wrong_clock_shifts_no_relative_time_with_or_without_a_quorum() {
    let (mut cluster, _) = start_cluster().await;
    // The events are between 700 and 800 days old.
    let count_events = async |cluster: &Cluster, index: usize| {
        let query_json = r#"{"type": "count", "from": "now-800d", "to": "now-700d"}"#;
        let answer = cluster.node(index).query(DATASET, query_json).await.unwrap();
        let QueryResult::Count { rows, .. } = &answer.result else { panic!("the query is a count") };
        rows[0].events
    };
    for offset_days in [365, -365] {
        cluster.hosts[&0].set_clock_offset(offset_days * MICROS_PER_DAY);
        for index in 0..3 {
            assert_eq!(count_events(&cluster, index).await, 300, "node {index} with an offset of {offset_days} days");
            sleep(Duration::from_secs(11)).await;
        }
    }
    cluster.cut_power(1).await;
    cluster.cut_power(2).await;
    let start_time = cluster.node(0).read_corrected_time().await;
    sleep(Duration::from_secs(600)).await;
    assert_eq!(count_events(&cluster, 0).await, 300);
    assert_eq!(cluster.node(0).read_corrected_time().await.abs_diff(start_time) / 60_000_000, 10);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_running_query_retains_its_snapshot() {
    let (mut cluster, snapshot) = start_cluster().await;
    let node = cluster.node(1).clone();
    cluster.ingest(0, 1000..1100).await;
    assert_eq!(node.catalog().get_state().published.sequence, snapshot);
    // Each poll lets the query take one step, so it runs for longer than the retention.
    let mut query = Box::pin(node.query(DATASET, r#"{"type": "paths", "anchor": {}, "timeout": "1h"}"#));
    let (start, retention) = (Instant::now(), create_config().catalog.snapshot_retention);
    let answer = loop {
        match futures::poll!(&mut query) {
            Poll::Ready(answer) => break answer.unwrap(),
            Poll::Pending => sleep(retention * 3 / 4).await,
        }
    };
    assert!(start.elapsed() > retention * 5 / 4, "the query took {:?}", start.elapsed());
    assert_eq!(answer.snapshot, snapshot.0);
    node.query(DATASET, &format!(r#"{{"type": "count", "snapshot": {snapshot}}}"#)).await.unwrap();
    cluster.shut_down().await;
}
