//! A panic in a scan.

use std::sync::atomic::{AtomicUsize, Ordering};

use userseq_model::{ErrorCode, is_panic_recoverable};

use crate::harness::{Cluster, DATASET, create_config, wait_until};

const QUERY: &str = r#"{"type": "count", "sum": "version", "cache": false}"#;

static PANIC_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Panics if a scan calls it, and does nothing in background work.
fn panic_in_scan() {
    if is_panic_recoverable() {
        PANIC_COUNT.fetch_add(1, Ordering::SeqCst);
        panic!("a planted defect");
    }
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_a_scan_fails_over_and_ends_no_node() {
    let mut config = create_config();
    config.settings.min_divided_event_count = 0;
    let mut cluster = Cluster::start(3, config).await;
    cluster.load(0, 0..600).await;
    cluster.wait_until_log_is_truncated().await;
    let expected = cluster.node(0).query(DATASET, QUERY).await.unwrap().result.clone();
    for faulty_indexes in [&[0][..], &[1, 2], &[0, 1, 2]] {
        // After a restart, scans read from disk.
        for index in 0..3 {
            cluster.restart_on_disk(index, cluster.disks[index].fork()).await;
            cluster.disks[index].set_read_hook(faulty_indexes.contains(&index).then_some(panic_in_scan));
        }
        cluster.wait_until_healthy().await;
        PANIC_COUNT.store(0, Ordering::SeqCst);
        for index in 0..3 {
            let outcome = cluster.node(index).query(DATASET, QUERY).await;
            match faulty_indexes.len() {
                3 => {
                    assert!(matches!(outcome.unwrap_err().code, ErrorCode::Internal | ErrorCode::PartitionUnavailable))
                }
                _ => assert_eq!(outcome.unwrap().result, expected, "{faulty_indexes:?}"),
            }
        }
        assert!(PANIC_COUNT.load(Ordering::SeqCst) >= faulty_indexes.len(), "{faulty_indexes:?} did not all scan");
    }
    cluster.disks.iter().for_each(|disk| disk.set_read_hook(None));
    let is_answered =
        async || cluster.node(0).query(DATASET, QUERY).await.is_ok_and(|answer| answer.result == expected);
    wait_until("the same processes answer again", is_answered).await;
    cluster.shut_down().await;
}
