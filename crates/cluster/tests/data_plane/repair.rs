//! Outages, old, empty, damaged and failing disks, and changes of the cluster's size.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::sleep;
use userseq_model::{DeletionFilter, ErrorCode};
use userseq_reference::{Commit, CommitKind};
use userseq_storage::{Disk, MemoryDisk};

use crate::harness::*;

/// Starts a cluster whose first events exist only in its replicas, so that a new replica must copy a peer.
async fn start_truncated_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(node_count, create_config()).await;
    cluster.load(0, 0..400).await;
    cluster.ingest(0, 350..500).await;
    cluster.wait_until_log_is_truncated().await;
    cluster
}

fn list_store_directories(cluster: &Cluster, index: usize) -> BTreeSet<String> {
    cluster.disks[index].list("replicas").unwrap().into_iter().collect()
}

async fn wait_until_stores_are_replaced(cluster: &Cluster, index: usize, old_directories: &BTreeSet<String>) {
    let is_replaced = async || list_store_directories(cluster, index).is_disjoint(old_directories);
    wait_until("the stores are replaced", is_replaced).await;
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn writes_continue_through_a_short_outage_which_moves_no_replica() {
    let mut cluster = start_truncated_cluster(3).await;
    let directories = list_store_directories(&cluster, 0);
    cluster.cut_power(0).await;
    cluster.ingest(1, 500..600).await;
    cluster.load(2, 550..700).await;
    cluster.check_events().await;
    cluster.start_node(0).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.check_events().await;
    assert_eq!(list_store_directories(&cluster, 0), directories);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_an_old_disk_copies_its_replicas_from_a_peer() {
    let mut cluster = start_truncated_cluster(3).await;
    let (old_disk, directories) = (cluster.disks[1].fork(), list_store_directories(&cluster, 1));
    cluster.load(0, 450..700).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.ingest(1, 700..800).await;
    cluster.restart_on_disk(1, old_disk).await;
    cluster.check_events().await;
    wait_until_stores_are_replaced(&cluster, 1, &directories).await;
    cluster.check_events().await;
}

/// Restarts node 1 on a disk that has 3/8 of its reserve free and predates a truncated change of the events.
async fn restart_on_full_disk(cluster: &mut Cluster, old_disk: MemoryDisk) {
    cluster.wait_until_log_is_truncated().await;
    sleep(Duration::from_secs(60)).await;
    old_disk.set_capacity(Some(old_disk.used_bytes() + create_config().settings.reserved_disk_bytes * 3 / 8));
    cluster.restart_on_disk(1, old_disk).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_smaller_than_its_stale_store_may_use_the_reserve() {
    let mut cluster = start_truncated_cluster(3).await;
    let (old_disk, directories) = (cluster.disks[1].fork(), list_store_directories(&cluster, 1));
    let filter = DeletionFilter::Before(1_700_000_000_000_000 + 450 * 1_000_000);
    let sequence = retry(async || cluster.node(0).delete_events(DATASET, filter.clone(), Some("key")).await).await;
    cluster.commits.push(Commit { sequence: sequence.0, kind: CommitKind::Deletion(filter), batches: Vec::new() });
    restart_on_full_disk(&mut cluster, old_disk).await;
    wait_until_stores_are_replaced(&cluster, 1, &directories).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_without_space_for_a_larger_copy_stops_and_records_the_required_bytes() {
    let mut cluster = start_truncated_cluster(3).await;
    let old_disk = cluster.disks[1].fork();
    cluster.load(0, 500..3000).await;
    restart_on_full_disk(&mut cluster, old_disk).await;
    wait_until("the node stops", async || cluster.node(1).catalog().get_out_of_service_reason().is_some()).await;
    assert!(cluster.node(1).get_required_disk_bytes() > create_config().settings.reserved_disk_bytes);
}

#[tokio::test(start_paused = true)]
async fn the_local_progress_counts_the_reserve_as_available() {
    let cluster = start_truncated_cluster(1).await;
    let disk = &cluster.disks[0];
    disk.set_capacity(Some(disk.used_bytes() + create_config().settings.reserved_disk_bytes * 3 / 4));
    assert!(cluster.node(0).read_progress().await.unwrap().available_bytes > 0);
}

#[tokio::test(start_paused = true)]
async fn the_data_survives_emptying_every_disk_in_turn() {
    let mut cluster = start_truncated_cluster(3).await;
    for index in 0..3 {
        let first_id = 500 + index as i64 * 50;
        cluster.ingest(index, first_id..first_id + 50).await;
        cluster.restart_on_disk(index, MemoryDisk::new()).await;
        cluster.wait_until_healthy().await;
        wait_until("the old member is forgotten", async || cluster.get_state().members.len() == 3).await;
    }
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn the_scrub_finds_damaged_files_and_the_replica_is_rebuilt() {
    let mut cluster = start_truncated_cluster(3).await;
    let directories = list_store_directories(&cluster, 2);
    for path in cluster.list_files(2, "replicas/").iter().filter(|path| path.ends_with(".run")) {
        cluster.disks[2].corrupt_byte(path, 0).unwrap();
    }
    wait_until_stores_are_replaced(&cluster, 2, &directories).await;
    cluster.ingest(2, 0..600).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_manifest_and_damaged_segments_are_replaced_at_a_restart() {
    let mut cluster = start_truncated_cluster(3).await;
    let directories = list_store_directories(&cluster, 2);
    cluster.ingest(2, 500..600).await;
    cluster.cut_power(2).await;
    let manifests = cluster.list_files(2, "replicas/").into_iter().filter(|path| path.ends_with("manifest"));
    for path in manifests.chain(cluster.list_files(2, "slices/")) {
        cluster.disks[2].corrupt_byte(&path, 8).unwrap();
    }
    cluster.start_node(2).await;
    wait_until_stores_are_replaced(&cluster, 2, &directories).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_takes_only_its_node_out_of_service() {
    let mut cluster = start_truncated_cluster(3).await;
    cluster.disks[1].set_capacity(Some(0));
    cluster.ingest(0, 500..600).await;
    let node_id = cluster.node(1).catalog().node_id();
    wait_until("the node is down", async || !cluster.get_state().is_up(node_id)).await;
    assert!(cluster.node(1).check_ready().is_err());
    cluster.load(2, 550..700).await;
    cluster.cut_power(1).await;
    cluster.check_events().await;
    cluster.disks[1].set_capacity(None);
    cluster.start_node(1).await;
    cluster.wait_until_healthy().await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn the_first_replica_to_notice_a_full_partition_stays_in_service() {
    let mut cluster = start_truncated_cluster(3).await;
    let free_bytes = create_config().settings.reserved_disk_bytes * 3 / 8;
    let fill_disk = |disk: &MemoryDisk| disk.set_capacity(Some(disk.used_bytes() + free_bytes));
    fill_disk(&cluster.disks[2]);
    sleep(Duration::from_secs(2)).await;
    let sequence = cluster.ingest(0, 500..510).await;
    wait_until("the batch is published", async || cluster.get_state().published.sequence.0 >= sequence).await;
    cluster.disks[..2].iter().for_each(fill_disk);
    sleep(Duration::from_secs(20)).await;
    assert_eq!(cluster.node(2).catalog().get_out_of_service_reason(), None);
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn the_segments_and_replicas_of_a_lost_node_are_rebuilt_elsewhere() {
    let mut config = create_config();
    config.settings.flush_interval = Duration::from_secs(3600);
    let mut cluster = Cluster::start(4, config).await;
    cluster.ingest(1, 0..300).await;
    let lost_id = cluster.node(1).catalog().node_id();
    cluster.check_events().await;
    assert!(cluster.get_state().segments.values().all(|segment| segment.holders.contains(&lost_id)));
    cluster.cut_power(1).await;
    let is_rebuilt = async || {
        let state = cluster.get_state();
        let segment = state.segments.values().next().unwrap();
        let has_moved = state.placement.partitions.iter().all(|partition| !partition.is_stored_on(lost_id));
        has_moved && segment.holders.len() == 3 && !segment.holders.contains(&lost_id)
    };
    wait_until("nothing refers to the lost node", is_rebuilt).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_grows_from_one_node_and_shrinks_again_under_writes() {
    let mut cluster = start_truncated_cluster(1).await;
    for index in 1..9 {
        cluster.add_node().await;
        cluster.ingest(index, index as i64 * 100..index as i64 * 100 + 150).await;
        sleep(Duration::from_secs(2)).await;
    }
    cluster.wait_until_healthy().await;
    cluster.check_events().await;
    for index in 0..8 {
        cluster.ingest(index, 1000 + index as i64 * 50..1100 + index as i64 * 50).await;
        retry(async || cluster.node(8).remove_node(&Cluster::get_address(index)).await).await;
        wait_until("the removed node is empty", async || cluster.list_files(index, "replicas/").is_empty()).await;
        cluster.cut_power(index).await;
    }
    cluster.load(8, 0..100).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn nodes_with_nearly_full_disks_replay_the_published_snapshot() {
    let mut config = create_config();
    (config.settings.reserved_disk_bytes, config.settings.flush_interval) = (200_000, Duration::from_secs(3600));
    let mut cluster = Cluster::start(3, config).await;
    cluster.ingest(0, 0..100).await;
    cluster.check_events().await;
    for index in 0..3 {
        cluster.cut_power(index).await;
        cluster.disks[index].set_capacity(Some(cluster.disks[index].used_bytes() + 75_000));
    }
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    cluster.check_events().await;
}

/// Returns six nodes, of which the replicas of one partition have just under half of their reserve free.
async fn start_cluster_with_full_group() -> Cluster {
    let cluster = start_truncated_cluster(6).await;
    let replicas = cluster.get_state().placement.partitions[0].replicas.clone();
    for index in (0..6).filter(|&index| replicas.contains(&cluster.node(index).catalog().node_id())) {
        let disk = &cluster.disks[index];
        disk.set_capacity(Some(disk.used_bytes() + create_config().settings.reserved_disk_bytes * 15 / 32));
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn every_node_refuses_batches_while_one_group_is_full() {
    let mut cluster = start_cluster_with_full_group().await;
    // The second wait outlasts the lifetime of a report.
    for seconds in [3, 30] {
        sleep(Duration::from_secs(seconds)).await;
        for index in 0..6 {
            let error = cluster.node(index).ingest(DATASET, vec![create_batch(0..10, 9)], None).await.unwrap_err();
            assert!(error.code == ErrorCode::Overloaded && error.message.contains("free bytes"), "{error}");
        }
    }
    cluster.check_events().await;
    cluster.disks.iter().for_each(|disk| disk.set_capacity(None));
    cluster.ingest(0, 500..600).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_full_replica_counts_as_full_while_it_is_down() {
    let mut cluster = start_cluster_with_full_group().await;
    let node_ids = cluster.get_state().placement.partitions[0].replicas.clone();
    let (replicas, others): (Vec<_>, Vec<_>) =
        (0..6).partition(|index| node_ids.contains(&cluster.node(*index).catalog().node_id()));
    cluster.disks[replicas[0]].set_capacity(None);
    sleep(Duration::from_secs(3)).await;
    cluster.cut_power(replicas[1]).await;
    sleep(Duration::from_secs(25)).await;
    let error = cluster.node(others[0]).ingest(DATASET, vec![create_batch(0..10, 9)], None).await.unwrap_err();
    assert!(error.code == ErrorCode::Overloaded && error.message.contains("free bytes"), "{error}");
    cluster.disks[replicas[1]].set_capacity(None);
    cluster.start_node(replicas[1]).await;
    let sequence = cluster.ingest(others[0], 500..600).await;
    wait_until("the batch is visible", async || cluster.get_state().published.sequence.0 >= sequence).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_replica_that_is_down_counts_as_full_after_all_other_nodes_have_restarted() {
    let mut cluster = start_cluster_with_full_group().await;
    let node_ids = cluster.get_state().placement.partitions[0].replicas.clone();
    let (replicas, others): (Vec<_>, Vec<_>) =
        (0..6).partition(|index| node_ids.contains(&cluster.node(*index).catalog().node_id()));
    cluster.disks[replicas[0]].set_capacity(None);
    sleep(Duration::from_secs(4)).await;
    for index in 0..6 {
        cluster.cut_power(index).await;
    }
    for index in (0..6).filter(|index| *index != replicas[1]) {
        cluster.start_node(index).await;
    }
    sleep(Duration::from_secs(25)).await;
    let error = cluster.node(others[0]).ingest(DATASET, vec![create_batch(0..10, 9)], None).await.unwrap_err();
    assert!(error.code == ErrorCode::Overloaded && error.message.contains("free bytes"), "{error}");
    cluster.disks[replicas[2]].set_capacity(None);
    cluster.ingest(others[0], 500..600).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_restarts_with_more_space_withdraws_its_report() {
    let mut cluster = start_cluster_with_full_group().await;
    sleep(Duration::from_secs(4)).await;
    for index in 0..6 {
        cluster.cut_power(index).await;
        cluster.disks[index].set_capacity(None);
    }
    for index in 0..6 {
        cluster.start_node(index).await;
    }
    cluster.wait_until_healthy().await;
    sleep(Duration::from_secs(2)).await;
    cluster.node(0).ingest(DATASET, vec![create_batch(0..10, 9)], None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_full_group_stays_in_service_when_nodes_join() {
    let mut cluster = start_cluster_with_full_group().await;
    sleep(Duration::from_secs(3)).await;
    for _ in 0..3 {
        cluster.add_node().await;
    }
    sleep(Duration::from_secs(20)).await;
    (0..9).for_each(|index| cluster.node(index).check_ready().unwrap());
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_full_group_applies_acknowledged_batches_and_a_later_deletion() {
    let mut cluster = start_cluster_with_full_group().await;
    for first_id in (500..1500).step_by(20) {
        let batches = vec![create_batch(first_id..first_id + 20, 0)];
        if let Ok(receipt) = cluster.node(0).ingest(DATASET, batches.clone(), None).await {
            cluster.commits.push(Commit { sequence: receipt.sequence.0, kind: CommitKind::Live, batches });
        }
        sleep(Duration::from_millis(100)).await;
    }
    assert!(cluster.commits.len() > 2, "no batch preceded the reports of the full disks");
    let filter = DeletionFilter::Before(1_700_000_000_000_000 + 300 * 1_000_000);
    let sequence = retry(async || cluster.node(0).delete_events(DATASET, filter.clone(), Some("key")).await).await;
    cluster.commits.push(Commit { sequence: sequence.0, kind: CommitKind::Deletion(filter), batches: Vec::new() });
    cluster.check_events().await;
    assert!((0..6).all(|index| cluster.node(index).check_ready().is_ok()));
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_fills_every_disk_is_refused_and_queries_continue() {
    let mut config = create_config();
    config.settings.reserved_disk_bytes = 200_000;
    let mut cluster = Cluster::start(3, config).await;
    cluster.disks.iter().for_each(|disk| disk.set_capacity(Some(400_000)));
    let (mut first_id, mut refusal_count) = (0, 0);
    while refusal_count < 50 {
        let batches = vec![create_batch(first_id..first_id + 500, 0)];
        match cluster.node(0).ingest(DATASET, batches.clone(), None).await {
            Ok(receipt) => {
                cluster.commits.push(Commit { sequence: receipt.sequence.0, kind: CommitKind::Live, batches })
            }
            Err(error) if error.code == ErrorCode::Overloaded => refusal_count += 1,
            Err(error) => panic!("expected `overloaded`: {error}"),
        }
        first_id += 500;
        sleep(Duration::from_millis(500)).await;
    }
    cluster.check_events().await;
    assert!((0..3).all(|index| cluster.node(index).check_ready().is_ok()));
    cluster.disks.iter().for_each(|disk| disk.set_capacity(None));
    cluster.ingest(1, 0..first_id).await;
    cluster.check_events().await;
}
