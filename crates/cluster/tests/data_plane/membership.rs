//! Loads, removals and compactions that involve nodes which are new, down or full.

use std::time::Duration;

use tokio::time::timeout;
use userseq_cluster::{CommitOptions, TableDefinition};
use userseq_model::{ConflictPolicy, DeletionFilter, ErrorCode, Sequence};
use userseq_reference::{Commit, CommitKind};
use userseq_storage::{Disk, MemoryDisk};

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
async fn a_removal_after_a_load_does_not_wait_for_the_flush_interval() {
    let mut config = create_config();
    config.settings.flush_interval = 10 * REMOVAL_TIMEOUT;
    let mut cluster = Cluster::start(7, config).await;
    for name in ["idle", "live"] {
        cluster.node(0).put_dataset(name, create_schema().properties, None).await.unwrap();
    }
    retry(async || cluster.node(0).ingest("live", vec![create_batch(0..200, 0)], None).await).await;
    cluster.load(0, 0..200).await;
    let removal = timeout(REMOVAL_TIMEOUT, cluster.node(0).remove_node(&Cluster::get_address(6))).await;
    removal.expect("the stores of the other datasets pass the load early").unwrap();
    cluster.cut_power(6).await;
    for index in 0..6 {
        cluster.cut_power(index).await;
        cluster.start_node(index).await;
    }
    cluster.check_events().await;
    assert_eq!(retry(async || read_events(cluster.node(0).export("live", None).await?).await).await.len(), 200);
}

/// Returns a cluster whose nodes are all stopped. Node 2 has missed the load at the sequence, and no node has its staged rows.
async fn create_cluster_without_staged_rows() -> (Cluster, Sequence) {
    let mut cluster = start_with_long_repair_delay(3).await;
    cut_power_until_down(&mut cluster, &[2]).await;
    let sequence = Sequence(cluster.load(0, 0..200).await);
    // The stores are flushed within this time.
    tokio::time::sleep(3 * create_config().settings.flush_interval).await;
    for index in 0..2 {
        cluster.cut_power(index).await;
        cluster.list_files(index, "slices/").iter().for_each(|path| cluster.disks[index].remove_file(path).unwrap());
    }
    (cluster, sequence)
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_a_load_copies_a_peer_if_no_node_has_the_staged_rows() {
    let (mut cluster, sequence) = create_cluster_without_staged_rows().await;
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    wait_until("every replica has the load", async || cluster.get_state().log_floor >= sequence).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_a_load_copies_a_peer_while_another_member_is_down() {
    for is_silent in [false, true] {
        let (mut cluster, sequence) = create_cluster_without_staged_rows().await;
        // The voters need the answer of node 2, which must not reach them.
        (0..2).for_each(|index| cluster.network.block_calls(&Cluster::get_address(2), &Cluster::get_address(index)));
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        cluster.add_node().await;
        wait_until("the node has joined", async || cluster.get_state().members.len() == 4).await;
        cut_power_until_down(&mut cluster, &[3]).await;
        cluster.network.unblock_links();
        if is_silent {
            cluster.network.block_calls(&Cluster::get_address(2), &Cluster::get_address(3));
        }
        let truncation = cluster.node(0).catalog().wait_until(|state| state.log_floor >= sequence);
        timeout(REMOVAL_TIMEOUT, truncation).await.expect("every replica has the load");
        cluster.check_events().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_deletion_does_not_wait_for_a_silent_node() {
    let mut cluster = start_with_long_repair_delay(3).await;
    cluster.ingest(0, 0..200).await;
    let entry = block_calls_between_followers(&cluster);
    let deletion = cluster.node(entry).delete_events(DATASET, DeletionFilter::Before(100), None);
    timeout(2 * create_config().settings.rpc_timeout, deletion).await.expect("the deletion commits").unwrap();
}

/// Returns the simulated time in which a second slice is staged through a node that cannot call one replica.
async fn measure_second_slice() -> Duration {
    let cluster = start_with_long_repair_delay(3).await;
    let (entry, batches) = (block_calls_between_followers(&cluster), [create_batch(0..10, 0)]);
    let load_id = cluster.node(entry).begin_load(DATASET, None).await.unwrap().load_id;
    cluster.stage_part(entry, load_id, 0, 1, &batches).await;
    let start_time = tokio::time::Instant::now();
    cluster.stage_part(entry, load_id, 1, 1, &batches).await;
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_slice_does_not_wait_for_a_suspected_node() {
    let duration = measure_second_slice().await;
    assert!(duration < create_config().settings.fallback_delay, "the slice took {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn a_load_does_not_wait_until_a_silent_node_is_declared_down() {
    let cluster = start_with_long_repair_delay(3).await;
    let (entry, start_time) = (block_calls_between_followers(&cluster), tokio::time::Instant::now());
    let load_id = cluster.node(entry).begin_load(DATASET, None).await.unwrap().load_id;
    cluster.stage_part(entry, load_id, 0, 1, &[create_batch(0..10, 0)]).await;
    cluster.node(entry).commit_load(load_id).await.unwrap();
    let duration = start_time.elapsed();
    assert!(duration < 2 * create_config().settings.fallback_delay, "the load took {duration:?}");
}

/// Returns a node of three that cannot call another, which stays up because the leader can.
fn block_calls_between_followers(cluster: &Cluster) -> usize {
    let is_leader = |index: &usize| cluster.get_state().leader == Some(cluster.node(*index).catalog().node_id());
    let [source, destination] = [1, 2].map(|offset| ((0..3).find(is_leader).unwrap() + offset) % 3);
    cluster.network.block_calls(&Cluster::get_address(source), &Cluster::get_address(destination));
    source
}

#[tokio::test(start_paused = true)]
async fn the_table_load_of_a_lost_node_does_not_block_a_removal() {
    for (is_disk_replaced, is_removed) in [(false, false), (true, false), (false, true)] {
        let mut cluster = Cluster::start(5, create_config()).await;
        if is_removed {
            cluster.node(0).remove_node(&Cluster::get_address(4)).await.unwrap();
        }
        let table = TableDefinition::for_audience("buyers");
        let (node, options) = (cluster.node(4).clone(), CommitOptions::new(ConflictPolicy::Fail));
        let mut request = Box::pin(node.put_table(DATASET, table, Vec::new(), options));
        tokio::select! {
            biased;
            _ = node.catalog().wait_until(|state| !state.loads.is_empty()) => {}
            _ = &mut request => panic!("the load begins first"),
        }
        cluster.cut_power(4).await;
        if is_disk_replaced {
            cluster.disks[4] = MemoryDisk::new();
            cluster.start_node(4).await;
        }
        tokio::time::sleep(2 * create_config().catalog.repair_delay).await;
        cluster.node(0).remove_node(&Cluster::get_address(3)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_removal_that_would_leave_two_voters_names_the_node_that_it_waits_for() {
    let mut cluster = start_with_long_repair_delay(4).await;
    cluster.ingest(0, 0..200).await;
    cut_power_until_down(&mut cluster, &[2]).await;
    let node_id = cluster.node(3).catalog().node_id();
    wait_until("the vote has moved", async || cluster.get_state().voters.contains(node_id)).await;
    let (node, address) = (cluster.node(0).clone(), Cluster::get_address(3));
    let error = timeout(REMOVAL_TIMEOUT, node.remove_node(&address)).await.expect("the command ends").unwrap_err();
    assert!(error.code == ErrorCode::Conflict && error.message.contains(&Cluster::get_address(2)), "{error}");
    assert_eq!(cluster.get_state().voters.list_node_ids().len(), 3);

    cluster.start_node(2).await;
    wait_until("the node is removed", async || !cluster.get_state().members[&node_id].is_present()).await;
    assert_eq!(cluster.get_state().voters.list_node_ids().len(), 3);
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_member_whose_address_another_has_taken_counts_as_down_until_it_is_removed() {
    let mut cluster = start_with_long_repair_delay(4).await;
    cluster.ingest(0, 0..200).await;
    // The node that moves must be no voter, which would wait for the dead one.
    cluster.node(0).remove_node(&Cluster::get_address(3)).await.unwrap();
    let node_id = cluster.node(2).catalog().node_id();
    for index in [2, 3] {
        cluster.cut_power(index).await;
    }
    cluster.disks.swap(2, 3);
    cluster.start_node(2).await;
    wait_until("the address is taken", async || cluster.get_state().is_displaced(node_id)).await;
    cluster.ingest(0, 200..300).await;
    tokio::time::sleep(Duration::from_secs(30)).await;
    let status = cluster.node(0).get_status().await.unwrap();
    let down_nodes = status.nodes.iter().filter(|node| node.state == "down");
    assert_eq!(Vec::from_iter(down_nodes.map(|node| (node.id, node.is_voter))), [(node_id, true)]);
    assert_eq!(status.under_replicated_partitions, status.partition_count);

    cluster.node(0).remove_node(&node_id.to_string()).await.unwrap();
    assert_eq!(cluster.node(0).get_status().await.unwrap().nodes.len(), 2);
    let is_healthy = async || cluster.node(0).get_status().await.unwrap().under_replicated_partitions == 0;
    wait_until("two copies suffice", is_healthy).await;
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
