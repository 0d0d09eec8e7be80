//! `under_replicated_partitions` is 0 only if any zone may stop.

use std::time::Duration;

use tokio::time::sleep;
use userseq_storage::MemoryDisk;

use crate::harness::*;

async fn count_under_replicated(cluster: &Cluster, index: usize) -> (u64, u64) {
    let node = cluster.node(index);
    (node.get_status().await.unwrap().under_replicated_partitions, node.count_under_replicated_partitions().await)
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lacks_the_published_snapshot_is_not_current() {
    let mut cluster = Cluster::start(6, create_config()).await;
    let state = cluster.get_state();
    let (voters, writers): (Vec<_>, Vec<_>) =
        (0..6).partition(|index| state.voters.contains(cluster.node(*index).catalog().node_id()));
    let index =
        voters.into_iter().find(|index| state.leader != Some(cluster.node(*index).catalog().node_id())).unwrap();
    for &writer in &writers {
        cluster.network.block_link(&Cluster::get_address(index), &Cluster::get_address(writer));
    }
    let sequence = cluster.ingest(writers[0], 0..100).await;
    let is_published = async || cluster.node(index).catalog().get_state().published.sequence.0 >= sequence;
    wait_until("the batch is published", is_published).await;
    assert_eq!(cluster.node(writers[0]).get_status().await.unwrap().under_replicated_partitions, 2);
    assert_eq!(cluster.node(index).count_under_replicated_partitions().await, 2);
    cluster.network.unblock_links();
    cluster.wait_until_healthy().await;
    assert_eq!(count_under_replicated(&cluster, index).await, (0, 0));
}

#[tokio::test(start_paused = true)]
async fn two_replicas_in_one_of_three_zones_are_too_few() {
    let mut config = create_config();
    config.settings.repair_bytes_per_second = 10;
    let mut cluster = Cluster::start(6, config).await;
    cluster.cut_power(2).await;
    cluster.cut_power(5).await;
    wait_until("the zone is down", async || {
        cluster.get_state().members.values().filter(|member| !member.is_up()).count() == 2
    })
    .await;
    retry(async || cluster.node(0).abandon_data(&[2, 5].map(Cluster::get_address)).await).await;
    cluster.wait_until_healthy().await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    for index in [2, 5] {
        cluster.disks[index] = MemoryDisk::new();
        cluster.start_node(index).await;
    }
    sleep(Duration::from_secs(10)).await;
    let partition_count = cluster.get_state().placement.partitions.len() as u64;
    assert_eq!(count_under_replicated(&cluster, 0).await, (partition_count, partition_count));
}
