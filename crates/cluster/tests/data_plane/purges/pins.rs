//! How long a pin retains its snapshot.

use std::time::Duration;

use tokio::time::sleep;
use userseq_model::{DeletionFilter, ErrorCode};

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
