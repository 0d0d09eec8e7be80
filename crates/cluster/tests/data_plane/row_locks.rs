//! The locks of rows that have several readings. Durations are in simulated time.

use std::time::Duration;

use tokio::time::timeout;
use userseq_catalog::DatasetId;
use userseq_cluster::{RowHashes, RowLockGuard};

use crate::harness::{Cluster, create_config};

/// Locks one row through node `index`. Returns `None` if that takes over `seconds`.
async fn lock_row(cluster: &Cluster, index: usize, hashes: (u64, u64), seconds: u64) -> Option<RowLockGuard> {
    let rows = vec![RowHashes { shared_hash: hashes.0, reading_hash: hashes.1 }];
    timeout(Duration::from_secs(seconds), cluster.node(index).lock_rows(DatasetId(1), rows)).await.ok()
}

#[tokio::test(start_paused = true)]
async fn a_lock_waits_only_for_another_reading_of_its_row() {
    let cluster = Cluster::start(3, create_config()).await;
    let lock = lock_row(&cluster, 0, (7, 1), 1).await.unwrap();
    for index in 0..3 {
        assert!(lock_row(&cluster, index, (7, 2), 20).await.is_none());
        assert!(lock_row(&cluster, index, (7, 1), 1).await.is_some());
        assert!(lock_row(&cluster, index, (8, 2), 1).await.is_some());
    }
    drop(lock);
    assert!(lock_row(&cluster, 1, (7, 2), 1).await.is_some());
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn the_lock_of_a_crashed_node_expires() {
    // One of the nodes is the leader.
    for index in 0..3 {
        let cluster = Cluster::start(3, create_config()).await;
        let _lock = lock_row(&cluster, index, (7, 1), 1).await.unwrap();
        cluster.node(index).shut_down().await;
        assert!(lock_row(&cluster, (index + 1) % 3, (7, 2), 6).await.is_some());
        cluster.shut_down().await;
    }
}
