//! Growing, shrinking and repairing a cluster.

use std::collections::BTreeSet;

use tokio::time::sleep;
use userseq_catalog::*;
use userseq_disk::MemoryDisk;
use userseq_runtime::NodeId;

use crate::harness::{Cluster, count_events, from_seconds, get_address};

fn assert_replicated(state: &CatalogState, zone_count: usize) {
    for partition in &state.placement.partitions {
        let zones: BTreeSet<&String> = partition.replicas.iter().map(|node_id| &state.members[node_id].zone).collect();
        assert!(zones.len() == zone_count && partition.incoming.is_empty(), "{partition:?} is in {zones:?}");
    }
    assert_eq!(state.count_under_replicated_partitions(), 0);
}

fn count_node_events(state: &CatalogState, node_id: NodeId) -> u64 {
    let partitions = state.placement.partitions.iter().filter(|partition| partition.replicas.contains(&node_id));
    partitions.map(|partition| count_events(partition.range)).sum()
}

async fn remove_nodes(cluster: &Cluster, indexes: impl Iterator<Item = usize> + Clone) {
    for index in indexes.clone() {
        cluster.nodes[index].catalog.propose(DrainMember { node_id: cluster.get_id(index) }).await.unwrap();
    }
    for index in indexes {
        let is_removed = |state: &CatalogState| state.members[&cluster.get_id(index)].lifecycle == Lifecycle::Removed;
        cluster.wait_until("the node is removed", is_removed).await;
        cluster.kill(index);
    }
    cluster.wait_until_settled().await;
}

#[tokio::test(start_paused = true)]
async fn cluster_grows_from_1_to_3_to_30_nodes_and_shrinks_again() {
    let mut cluster = Cluster::start(1, 20).await;
    for (sequence, added_count) in [(1, 2), (2, 27)] {
        cluster.add_nodes(added_count).await;
        assert_eq!(cluster.commit(0, &format!("key{sequence}")).await, Ok(sequence));
        cluster.wait_until_settled().await;
        assert_replicated(&cluster.get_state(), 3);
    }
    let state = cluster.get_state();
    let event_counts: Vec<u64> = state.members.keys().map(|node_id| count_node_events(&state, *node_id)).collect();
    let mean = event_counts.iter().sum::<u64>() as f64 / 30.0;
    println!(
        "{} partitions, loads {:.2?}",
        state.placement.partitions.len(),
        event_counts.iter().map(|count| *count as f64 / mean).collect::<Vec<_>>()
    );
    assert!(event_counts.iter().all(|count| (0.8..1.15).contains(&(*count as f64 / mean))), "{event_counts:?}");
    assert_eq!(cluster.list_voters().len(), 5);

    remove_nodes(&cluster, 0..27).await;
    assert_replicated(&cluster.get_state(), 3);
    assert_eq!(cluster.list_voters(), [27, 28, 29]);
    remove_nodes(&cluster, 27..29).await;
    assert_replicated(&cluster.get_state(), 1);
    assert!(cluster.nodes[29].catalog.propose(DrainMember { node_id: cluster.get_id(29) }).await.is_err());
    cluster.restart(29).await;
    cluster.wait_until_settled().await;
    assert_eq!((cluster.commit(29, "key1").await, cluster.commit(29, "key3").await), (Ok(1), Ok(3)));
    cluster.wait_until("the log is released", |state| state.log_floor == Sequence(3)).await;
}

#[tokio::test(start_paused = true)]
async fn short_outage_moves_no_data_and_keeps_the_log() {
    let mut cluster = Cluster::start(9, 21).await;
    let placement = cluster.get_state().placement.clone();
    [0, 3, 6].into_iter().for_each(|index| cluster.kill(index));
    assert_eq!(cluster.commit(1, "a").await, Ok(1));
    sleep(from_seconds(20)).await;
    let state = cluster.get_state();
    assert_eq!((state.published.sequence.0, state.log_floor.0), (1, 0));
    assert_eq!(state.count_under_replicated_partitions(), placement.partitions.len());
    for index in [0, 3, 6] {
        cluster.restart(index).await;
    }
    cluster.wait_until_settled().await;
    assert_eq!((&cluster.get_state().placement, cluster.get_state().log_floor.0), (&placement, 1));
}

#[tokio::test(start_paused = true)]
async fn lost_zone_is_rebuilt_in_the_others_and_used_again_when_it_returns() {
    let mut cluster = Cluster::start(9, 22).await;
    [0, 3, 6].into_iter().for_each(|index| cluster.kill(index));
    assert_eq!(cluster.commit(1, "a").await, Ok(1));
    sleep(from_seconds(40)).await;
    cluster.wait_until_settled().await;
    assert_replicated(&cluster.get_state(), 2);
    assert_eq!(cluster.get_state().log_floor, Sequence(1));
    for index in [0, 3, 6] {
        cluster.restart(index).await;
    }
    cluster.wait_until_settled().await;
    assert_replicated(&cluster.get_state(), 3);
}

#[tokio::test(start_paused = true)]
async fn last_copy_is_repaired_without_the_usual_delay() {
    let cluster = Cluster::start_with(9, 23, CatalogConfig::default()).await;
    let state = cluster.get_state();
    let group = state.placement.groups.iter().find(|group| !group.iter().any(|id| state.voters.contains(*id))).unwrap();
    group[..2].iter().for_each(|node_id| cluster.kill(cluster.find_index(*node_id)));
    sleep(from_seconds(60)).await;
    assert_eq!(cluster.get_state().count_under_replicated_partitions(), 0);
    assert!(!cluster.get_state().is_up(group[0]));
}

#[tokio::test(start_paused = true)]
async fn partition_without_a_live_replica_keeps_its_replicas_and_the_log() {
    let mut cluster = Cluster::start(6, 24).await;
    let state = cluster.get_state();
    let group = state.placement.groups.iter().find(|group| !state.voters.contains(group[0])).unwrap();
    let fault_targets: Vec<usize> = group.iter().map(|node_id| cluster.find_index(*node_id)).collect();
    fault_targets.iter().for_each(|index| cluster.kill(*index));
    assert_eq!(cluster.commit(cluster.find_leader(), "a").await, Ok(1));
    sleep(from_seconds(120)).await;
    let state = cluster.get_state();
    assert!(state.count_unavailable_partitions() > 0);
    assert_eq!((state.published.sequence.0, state.log_floor.0), (0, 0));
    cluster.restart(fault_targets[0]).await;
    cluster
        .wait_until("the commit is durable", |state| {
            state.log_floor == Sequence(1) && state.count_under_replicated_partitions() == 0
        })
        .await;
}

#[tokio::test(start_paused = true)]
async fn emptied_node_without_a_live_seed_is_invited_unless_it_names_another_cluster() {
    let mut cluster = Cluster::start(6, 26).await;
    remove_nodes(&cluster, 0..3).await;
    let seeds = std::mem::replace(&mut cluster.config.join, vec!["elsewhere:1".to_owned()]);
    cluster.restart_with_disk(3, MemoryDisk::new()).await;
    sleep(from_seconds(30)).await;
    let error = cluster.nodes[3].catalog.check_ready().unwrap_err().to_string();
    assert!(error.contains("elsewhere:1"), "{error}");
    for join in [seeds, Vec::new()] {
        cluster.config.join = join;
        cluster.restart_with_disk(3, MemoryDisk::new()).await;
        cluster.wait_until_settled().await;
        assert_replicated(&cluster.get_state(), 3);
        assert_eq!(cluster.list_voters(), [3, 4, 5]);
    }
}

#[tokio::test(start_paused = true)]
async fn any_node_leaves_before_a_zone_that_is_down_is_repaired() {
    for (down_zone, leaving) in (0..3).flat_map(|zone| (0..6).map(move |index| (zone, index))) {
        if leaving % 3 == down_zone {
            continue;
        }
        // The voters then change more slowly than the partitions move.
        let config = CatalogConfig {
            heartbeat_interval: from_seconds(2),
            failure_timeout: from_seconds(20),
            ..CatalogConfig::default()
        };
        let cluster = Cluster::start_with(6, 27, config).await;
        [down_zone, down_zone + 3].into_iter().for_each(|index| cluster.kill(index));
        sleep(from_seconds(100)).await;
        let node_id = cluster.get_id(leaving);
        cluster.nodes[leaving].catalog.propose(DrainMember { node_id }).await.unwrap();
        sleep(from_seconds(100)).await;
        let state = cluster.get_state();
        assert_eq!(state.members[&node_id].lifecycle, Lifecycle::Removed, "node {leaving} without zone {down_zone}");
        assert_eq!(state.voters.list_node_ids().into_iter().filter(|node_id| state.is_up(*node_id)).count(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn returning_voter_counts_as_lost_for_at_most_two_seconds() {
    let mut cluster = Cluster::start_with(6, 28, CatalogConfig::default()).await;
    let node_id = *cluster.get_state().voters.list_node_ids().first().unwrap();
    let index = cluster.find_index(node_id);
    cluster.kill(index);
    sleep(from_seconds(15)).await;
    assert!(!cluster.get_state().voters.contains(node_id));
    cluster.restart(index).await;
    cluster.wait_until("the node is up", |state| state.is_up(node_id)).await;
    let start_time = tokio::time::Instant::now();
    cluster.wait_until("the voters are anchored", CatalogState::are_voters_anchored).await;
    assert!(start_time.elapsed() <= from_seconds(2), "{:?}", start_time.elapsed());
}

/// Adds `node_count` nodes to which the present ones cannot connect.
async fn add_unreachable_nodes(cluster: &mut Cluster, node_count: usize) {
    let old_count = cluster.nodes.len();
    for new_index in old_count..old_count + node_count {
        (0..old_count).for_each(|index| cluster.network.block_calls(&get_address(index), &get_address(new_index)));
    }
    cluster.add_nodes(node_count).await;
    cluster.wait_until("the nodes have joined", |state| state.members.len() == old_count + node_count).await;
    sleep(from_seconds(60)).await;
}

#[tokio::test(start_paused = true)]
async fn many_unreachable_nodes_get_no_partition_and_no_vote() {
    let mut cluster = Cluster::start(3, 29).await;
    add_unreachable_nodes(&mut cluster, 18).await;
    let state = cluster.get_state();
    let is_stored_on =
        |index: &usize| state.placement.partitions.iter().any(|it| it.is_stored_on(cluster.get_id(*index)));
    assert_eq!(Vec::from_iter((0..21).filter(is_stored_on)), [0, 1, 2]);
    assert_eq!(cluster.list_voters(), [0, 1, 2]);

    cluster.network.unblock_links();
    cluster.wait_until_settled().await;
    assert!((0..21).all(|index| cluster.get_state().refers_to(cluster.get_id(index))));
}

#[tokio::test(start_paused = true)]
async fn dead_node_is_replaced_beside_unreachable_nodes() {
    for unreachable_count in [2, 18] {
        let mut cluster = Cluster::start(4, 30).await;
        add_unreachable_nodes(&mut cluster, unreachable_count).await;
        let index = cluster.find_leader();
        cluster.kill(index);
        sleep(from_seconds(20)).await;
        assert!(!cluster.list_voters().contains(&index), "the dead node votes beside {unreachable_count} nodes");
        sleep(from_seconds(120)).await;
        assert_eq!(cluster.get_state().count_under_replicated_partitions(), 0);
        assert_eq!(cluster.list_voters(), Vec::from_iter((0..4).filter(|other| *other != index)));
    }
}

#[tokio::test(start_paused = true)]
async fn removal_beside_unreachable_nodes_keeps_three_copies_and_voters() {
    for (node_count, unreachable_count, leaving_count) in [(3, 1, 1), (3, 2, 2), (4, 2, 2), (3, 18, 2)] {
        let mut cluster = Cluster::start(node_count, 31).await;
        add_unreachable_nodes(&mut cluster, unreachable_count).await;
        let node_ids = Vec::from_iter((1..=leaving_count).map(|index| cluster.get_id(index)));
        for &node_id in &node_ids {
            cluster.nodes[0].catalog.propose(DrainMember { node_id }).await.unwrap();
            for _ in 0..60 {
                sleep(from_seconds(1)).await;
                let state = cluster.get_state();
                assert!(state.placement.partitions.iter().all(|partition| partition.replicas.len() >= REPLICA_COUNT));
                assert!(cluster.list_voters().len() >= REPLICA_COUNT);
            }
        }
        cluster.network.unblock_links();
        let is_removed =
            |state: &CatalogState| node_ids.iter().all(|id| state.members[id].lifecycle == Lifecycle::Removed);
        cluster.wait_until("the nodes are removed", is_removed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn dead_node_is_replaced_during_a_removal_beside_unreachable_nodes() {
    // Node 2 is the only reachable one of its zone, so its removal waits.
    // Either node 1 or node 4 votes.
    let cases = [(3, 4, Lifecycle::Removed), (2, 4, Lifecycle::Draining), (2, 1, Lifecycle::Draining)];
    for (leaving_index, dead_index, expected_lifecycle) in cases {
        let mut cluster = Cluster::start(5, 32).await;
        add_unreachable_nodes(&mut cluster, 3).await;
        let (node_id, dead_id) = (cluster.get_id(leaving_index), cluster.get_id(dead_index));
        cluster.nodes[0].catalog.propose(DrainMember { node_id }).await.unwrap();
        cluster.kill(dead_index);
        sleep(from_seconds(120)).await;
        let state = cluster.get_state();
        assert!(
            state.placement.partitions.iter().all(|partition| state.count_live_replicas(partition) >= REPLICA_COUNT)
        );
        assert!(!state.voters.contains(dead_id));
        assert_eq!(state.members[&node_id].lifecycle, expected_lifecycle);
    }
}
