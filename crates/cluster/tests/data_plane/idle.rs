//! Datasets without commits beside one that has many.

use std::time::Duration;

use tokio::time::sleep;
use userseq_storage::Disk;

use crate::harness::*;

const IDLE_DATASET: &str = "idle";

/// Commits to the default dataset for several flush intervals.
async fn advance_log_floor(cluster: &mut Cluster) {
    for _ in 0..30 {
        let first_id = cluster.commits.len() as i64;
        cluster.ingest(0, first_id..first_id + 1).await;
        sleep(Duration::from_secs(1)).await;
    }
    cluster.wait_until_log_is_truncated().await;
}

async fn start_with_idle_dataset(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(node_count, create_config()).await;
    for name in [IDLE_DATASET, "empty"] {
        cluster.node(0).put_dataset(name, create_schema().properties, None).await.unwrap();
    }
    cluster.node(0).ingest(IDLE_DATASET, vec![create_batch(0..50, 0)], None).await.unwrap();
    advance_log_floor(&mut cluster).await;
    cluster
}

async fn count_idle_events(cluster: &Cluster, index: usize) -> usize {
    retry(async || read_events(cluster.node(index).export(IDLE_DATASET, None).await?).await).await.len()
}

#[tokio::test(start_paused = true)]
async fn the_log_floor_passes_idle_stores_without_rewriting_their_manifests() {
    let mut cluster = start_with_idle_dataset(3).await;
    let busy_prefix = format!("replicas/{}-", cluster.get_state().datasets[DATASET].id);
    let read_idle_manifests = |cluster: &Cluster| {
        let paths = cluster.list_files(0, "replicas/").into_iter();
        let paths = paths.filter(|path| path.to_lowercase().ends_with("manifest") && !path.starts_with(&busy_prefix));
        Vec::from_iter(paths.map(|path| cluster.disks[0].read(&path).unwrap()))
    };
    let manifests = read_idle_manifests(&cluster);
    assert_eq!(manifests.len(), 4);
    advance_log_floor(&mut cluster).await;
    assert_eq!(read_idle_manifests(&cluster), manifests);
    assert_eq!(count_idle_events(&cluster, 0).await, 50);
}

#[tokio::test(start_paused = true)]
async fn a_sole_node_reopens_idle_stores_below_the_log_floor_even_if_one_record_is_damaged() {
    for (damaged_path, is_unreadable) in [("idle-stores.0", false), ("idle-stores.1", false), ("idle-stores.0", true)] {
        let mut cluster = start_with_idle_dataset(1).await;
        advance_log_floor(&mut cluster).await;
        // This commit is not flushed, so the store still depends on its recorded interval.
        let receipt = cluster.node(0).ingest(IDLE_DATASET, vec![create_batch(40..70, 1)], None).await.unwrap();
        cluster.cut_power(0).await;
        cluster.disks[0].write_atomic(damaged_path, b"damaged").unwrap();
        if is_unreadable {
            cluster.disks[0].make_unreadable(damaged_path).unwrap();
        }
        cluster.start_node(0).await;
        cluster.node(0).catalog().wait_until(|state| state.published.sequence >= receipt.sequence).await;
        assert_eq!(count_idle_events(&cluster, 0).await, 70);
        advance_log_floor(&mut cluster).await;
        cluster.check_events().await;
    }
}
