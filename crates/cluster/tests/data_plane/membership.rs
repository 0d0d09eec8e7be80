//! Loads, removals and compactions that involve nodes which are new, down or full.

use std::time::Duration;

use tokio::time::timeout;
use userseq_model::{ErrorCode, Sequence};
use userseq_reference::{Commit, CommitKind};
use userseq_storage::Disk;

use crate::harness::*;

/// In simulated time, and far below the repair delay of [`start_with_long_repair_delay`].
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(60);

async fn start_with_long_repair_delay(node_count: usize) -> Cluster {
    let mut config = create_config();
    config.catalog.repair_delay = Duration::from_secs(3600);
    Cluster::start(node_count, config).await
}

async fn cut_power_until_down(cluster: &mut Cluster, indexes: &[usize]) {
    let node_ids = Vec::from_iter(indexes.iter().map(|index| cluster.node(*index).catalog().node_id()));
    for index in indexes {
        cluster.cut_power(*index).await;
    }
    wait_until("the nodes are down", async || node_ids.iter().all(|node_id| !cluster.get_state().is_up(*node_id)))
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_load_commits_on_three_disks_before_the_partitions_of_a_single_node_have_moved() {
    let mut config = create_config();
    (config.catalog.max_moves_per_node, config.settings.repair_bytes_per_second) = (1, 10);
    let mut cluster = Cluster::start(1, config).await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    let (load_id, batches) = cluster.stage_load(0, 300..500).await;
    cluster.add_node().await;
    cluster.add_node().await;
    wait_until("the nodes have joined", async || cluster.get_state().placement.groups[0].len() == 3).await;

    let commit = timeout(Duration::from_secs(30), cluster.node(0).commit_load(load_id)).await;
    let sequence = commit.expect("the commit does not wait for the moves").unwrap().sequence.0;
    cluster.commits.push(Commit { sequence, kind: CommitKind::Bulk, batches });
    assert!(cluster.get_state().placement.partitions.iter().all(|partition| partition.replicas.len() == 1));
    for index in 1..3 {
        assert!(!cluster.list_files(index, "slices/").is_empty(), "node {index} has no rows of the load");
    }
    cluster.load(1, 450..600).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_is_removed_while_a_zone_is_down() {
    for (down_indexes, leaving) in [([0, 3], 5), ([0, 3], 1), ([2, 5], 0), ([2, 5], 4)] {
        let mut cluster = start_with_long_repair_delay(6).await;
        let entry = (0..6).find(|index| *index != leaving && !down_indexes.contains(index)).unwrap();
        cluster.load(entry, 0..200).await;
        cut_power_until_down(&mut cluster, &down_indexes).await;
        cluster.load(entry, 100..300).await;
        cluster.ingest(entry, 250..400).await;
        let removal = timeout(REMOVAL_TIMEOUT, cluster.node(entry).remove_node(&Cluster::get_address(leaving))).await;
        removal.unwrap_or_else(|_| panic!("the removal of node {leaving} waits for {down_indexes:?}")).unwrap();
        cluster.cut_power(leaving).await;
        cluster.load(entry, 350..500).await;
        for index in down_indexes {
            cluster.start_node(index).await;
        }
        cluster.wait_until_log_is_truncated().await;
        cluster.check_events().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_a_load_copies_a_peer_if_no_node_has_the_staged_rows() {
    let mut cluster = start_with_long_repair_delay(3).await;
    cut_power_until_down(&mut cluster, &[2]).await;
    let sequence = Sequence(cluster.load(0, 0..200).await);
    // The stores are flushed within this time.
    tokio::time::sleep(3 * create_config().settings.flush_interval).await;
    for index in 0..2 {
        cluster.cut_power(index).await;
        cluster.list_files(index, "slices/").iter().for_each(|path| cluster.disks[index].remove_file(path).unwrap());
    }
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    wait_until("every replica has the load", async || cluster.get_state().log_floor >= sequence).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_compaction_fails_for_a_live_replica_without_room_but_not_for_a_dead_one() {
    let mut cluster = start_with_long_repair_delay(3).await;
    cluster.ingest(0, 0..200).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.disks[2]
        .set_capacity(Some(cluster.disks[2].used_bytes() + create_config().settings.reserved_disk_bytes * 3 / 4));
    let error = cluster.node(0).compact(DATASET).await.unwrap_err();
    assert!(error.code == ErrorCode::Overloaded && error.message.contains(&Cluster::get_address(2)), "{error}");

    cluster.cut_power(2).await;
    cluster.node(0).compact(DATASET).await.unwrap();
}
