//! How long a pin retains its snapshot.

use std::time::Duration;

use tokio::time::sleep;
use userseq_catalog::MAX_PINS_PER_DATASET;
use userseq_model::{DeletionFilter, ErrorCode, HashRange};

use crate::harness::*;

const HOUR: Duration = Duration::from_secs(3600);

#[tokio::test(start_paused = true)]
async fn a_pin_between_a_deletion_and_its_rewrite_ends_after_a_day() {
    let mut config = create_config();
    (config.catalog.epoch_interval, config.catalog.heartbeat_interval) = (HOUR / 60, HOUR / 120);
    (config.catalog.failure_timeout, config.catalog.proposal_timeout) = (HOUR / 20, HOUR / 20);
    (config.settings.flush_interval, config.settings.retry_interval) = (HOUR / 60, HOUR / 360);
    (config.settings.scrub_interval, config.settings.purge_events_per_second) = (HOUR, 1);
    let mut cluster = Cluster::start(1, config).await;
    cluster.ingest(0, 0..2000).await;
    // A flush after the erasure might never write the erased events, and the pin would then retain none.
    cluster.wait_until_log_is_truncated().await;
    let node = cluster.node(0).clone();
    let sequence = node.delete_events(DATASET, DeletionFilter::Users(["7".to_owned()].into()), None).await.unwrap();
    wait_until("the erasure is visible", async || cluster.get_state().published.sequence >= sequence).await;
    node.create_pin(DATASET, 1, Some(sequence), HOUR).await.unwrap();
    cluster.ingest(0, 2000..2001).await;
    let mut renewal_count = 0;
    while node
        .renew_pin(DATASET, 1, HOUR)
        .await
        .inspect_err(|it| assert_eq!(it.code, ErrorCode::SnapshotExpired))
        .is_ok()
    {
        assert_eq!(node.list_unpurged_nodes(sequence).await.unwrap().len(), 1);
        renewal_count += 1;
        assert!(renewal_count <= 50, "the pin outlasts the limit");
        sleep(HOUR / 2).await;
    }
    assert!(renewal_count >= 48, "the pin ended after {renewal_count} renewals");
    cluster.wait_until_purged(sequence.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_pin_survives_a_rolling_restart_and_the_moves_of_its_partitions() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.ingest(0, 0..400).await;
    let snapshot = cluster.node(0).create_pin(DATASET, 1, None, HOUR).await.unwrap();
    cluster.load(0, 200..600).await;
    for index in 0..3 {
        cluster.cut_power(index).await;
        cluster.start_node(index).await;
        cluster.add_node().await;
        cluster.wait_until_healthy().await;
    }
    sleep(3 * create_config().catalog.snapshot_retention).await;
    cluster.wait_until_healthy().await;
    let node = cluster.node(0);
    assert_eq!(node.renew_pin(DATASET, 1, HOUR).await, Ok(snapshot));
    let events = read_events(node.export_range(DATASET, snapshot, HashRange::FULL, None).await.unwrap()).await;
    cluster.compare_events(&events.unwrap(), snapshot.0);
}

async fn start_with_other_pins(pin_count: u64) -> Cluster {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.ingest(0, 0..100).await;
    for pin_id in 100..100 + pin_count {
        cluster.node(0).create_pin(DATASET, pin_id, None, HOUR).await.unwrap();
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_late_request_neither_moves_nor_shortens_a_pin() {
    for pin_count in [0, MAX_PINS_PER_DATASET as u64 - 1] {
        let (mut cluster, second) = (start_with_other_pins(pin_count).await, Duration::from_secs(1));
        let snapshot = cluster.node(0).create_pin(DATASET, 1, None, HOUR).await.unwrap();
        cluster.ingest(0, 100..200).await;
        assert_eq!(cluster.node(1).create_pin(DATASET, 1, None, second).await, Ok(snapshot));
        let moved = cluster
            .node(1)
            .create_pin(DATASET, 1, Some(cluster.node(1).catalog().get_state().published.sequence), HOUR)
            .await;
        assert_eq!(moved.unwrap_err().code, ErrorCode::Conflict);
        assert_eq!(cluster.node(2).renew_pin(DATASET, 1, second).await, Ok(snapshot));
        sleep(60 * second).await;
        assert_eq!(cluster.node(0).renew_pin(DATASET, 1, HOUR).await, Ok(snapshot));
        cluster.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_request_does_not_restore_a_released_pin() {
    for pin_count in [0, MAX_PINS_PER_DATASET as u64 - 1] {
        let cluster = start_with_other_pins(pin_count).await;
        let snapshot = cluster.node(0).create_pin(DATASET, 1, None, HOUR).await.unwrap();
        assert_eq!(cluster.node(0).renew_pin(DATASET, 1, Duration::ZERO).await, Ok(snapshot));
        let node = cluster.node(1);
        for outcome in [node.renew_pin(DATASET, 1, HOUR).await, node.create_pin(DATASET, 1, None, HOUR).await] {
            assert_eq!(outcome.map_err(|error| error.code), Err(ErrorCode::SnapshotExpired));
        }
        cluster.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_whole_export_reads_a_snapshot_while_it_is_pinned() {
    let mut cluster = start_with_other_pins(0).await;
    let (node, retention) = (cluster.node(0).clone(), create_config().catalog.snapshot_retention);
    let snapshot = node.create_pin(DATASET, 1, None, HOUR).await.unwrap();
    cluster.load(0, 50..200).await;
    sleep(3 * retention).await;
    assert!(cluster.get_state().find_snapshot(snapshot).is_none());
    let events = read_events(node.export(DATASET, Some(snapshot)).await.unwrap()).await;
    cluster.compare_events(&events.unwrap(), snapshot.0);
    assert_eq!(node.create_pin(DATASET, 1, Some(snapshot), HOUR).await, Ok(snapshot));
    node.renew_pin(DATASET, 1, Duration::ZERO).await.unwrap();
    sleep(3 * retention).await;
    let error = node.export(DATASET, Some(snapshot)).await.err();
    assert_eq!(error.map(|error| error.code), Some(ErrorCode::SnapshotExpired));
}

#[tokio::test(start_paused = true)]
async fn a_pin_beyond_the_limit_is_refused_until_another_is_released() {
    let cluster = start_with_other_pins(MAX_PINS_PER_DATASET as u64).await;
    let node = cluster.node(0);
    assert_eq!(node.create_pin(DATASET, 1, None, HOUR).await.unwrap_err().code, ErrorCode::Overloaded);
    node.renew_pin(DATASET, 100, Duration::ZERO).await.unwrap();
    node.create_pin(DATASET, 1, None, HOUR).await.unwrap();
}
