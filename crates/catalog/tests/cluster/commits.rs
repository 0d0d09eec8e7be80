//! Founding, commits, epochs and the tree.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use userseq_catalog::*;
use userseq_runtime::memory::MemoryNetwork;

use crate::harness::{Cluster, from_seconds, get_address};

#[tokio::test(start_paused = true)]
async fn single_node_commits_publishes_and_restarts() {
    let mut cluster = Cluster::start(1, 1).await;
    assert_eq!(cluster.commit(0, "a").await, Ok(1));
    cluster
        .wait_until("the log is released", |state| {
            state.published.sequence == Sequence(1) && state.log_floor == Sequence(1)
        })
        .await;
    cluster.restart(0).await;
    cluster.nodes[0].catalog.wait_until_ready().await;
    assert_eq!(cluster.nodes[0].catalog.get_state().published.sequence, Sequence(1));
    assert!(cluster.get_state().leases.is_empty(), "a reboot closes the node's leases");
    assert_eq!((cluster.commit(0, "a").await, cluster.commit(0, "b").await), (Ok(1), Ok(2)));
}

#[tokio::test(start_paused = true)]
async fn init_founds_only_one_cluster() {
    let mut cluster = Cluster::start(3, 2).await;
    cluster.restart_with_disk(0, userseq_disk::MemoryDisk::new()).await;
    for node in &cluster.nodes {
        assert_eq!(node.catalog.init(3).await, Ok(false));
    }
}

#[tokio::test(start_paused = true)]
async fn commit_is_published_on_every_node_and_all_states_agree() {
    let cluster = Cluster::start(70, 3).await;
    let sequence = cluster.commit(69, "a").await.unwrap();
    let start = Instant::now();
    for node in &cluster.nodes {
        node.catalog.wait_until(|state| state.published.sequence == Sequence(sequence)).await;
    }
    assert!(start.elapsed() < from_seconds(1), "published after {:?}", start.elapsed());
    let expected = cluster.get_state();
    for node in &cluster.nodes {
        assert_eq!(node.catalog.wait_until(|state| state.position >= expected.position).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn idempotency_key_lasts_an_hour_on_any_node_despite_clock_jumps() {
    let config = CatalogConfig {
        heartbeat_interval: from_seconds(1),
        failure_timeout: from_seconds(6),
        ..CatalogConfig::default()
    };
    let cluster = Cluster::start_with(4, 4, config).await;
    assert_eq!(cluster.commit(0, "a").await, Ok(1));
    cluster.nodes.iter().for_each(|node| node.host.set_clock_offset(86_400_000_000));
    sleep(from_seconds(3590)).await;
    assert_eq!(cluster.commit(3, "a").await, Ok(1));
    sleep(from_seconds(400)).await;
    assert_eq!(cluster.commit(3, "a").await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn watermark_advances_when_idle_and_ignores_one_wrong_clock() {
    let cluster = Cluster::start(3, 5).await;
    let leader = cluster.find_leader();
    for offset in [3_600_000_000, -3_600_000_000] {
        cluster.nodes[leader].host.set_clock_offset(offset);
        sleep(from_seconds(10)).await;
        let lag = cluster.nodes[(leader + 1) % 3].environment.get_wall_time() - cluster.get_state().published.watermark;
        assert!((0..1_500_000).contains(&lag), "lag of {lag} microseconds with offset {offset}");
    }
}

fn get_watermark_lag(cluster: &Cluster, index: usize) -> i64 {
    cluster.nodes[index].environment.get_wall_time() - cluster.get_state().published.watermark
}

#[tokio::test(start_paused = true)]
async fn watermark_ignores_one_wrong_clock_beside_a_dead_voter() {
    for (offset, leader_distance) in [(-3_600_000_000, 0), (-3_600_000_000, 1), (3_600_000_000, 0)] {
        let cluster = Cluster::start(3, 5).await;
        let leader = cluster.find_leader();
        cluster.nodes[(leader + leader_distance) % 3].host.set_clock_offset(offset);
        cluster.kill((leader + 2) % 3);
        sleep(from_seconds(100)).await;
        let lag = get_watermark_lag(&cluster, (leader + 1 - leader_distance) % 3);
        assert!((0..1_500_000).contains(&lag), "lag of {lag} microseconds with offset {offset}");
    }
}

#[tokio::test(start_paused = true)]
async fn expiry_ignores_a_slow_clock_beside_a_dead_voter() {
    let cluster = Cluster::start(3, 5).await;
    let leader = cluster.find_leader();
    cluster.commit(leader, "a").await.unwrap();
    cluster.nodes[(leader + 1) % 3].host.set_clock_offset(-3_600_000_000);
    cluster.kill((leader + 2) % 3);
    sleep(from_seconds(10)).await;
    let (dataset_id, time_to_live) = (cluster.get_state().datasets["events"].id, Some(from_seconds(60)));
    cluster.nodes[leader].catalog.propose(SetTimeToLive { dataset_id, version: 0, time_to_live }).await.unwrap();
    sleep(from_seconds(10)).await;
    let cutoff = cluster.get_state().datasets["events"].expiry.find_upcoming_cutoff(Duration::MAX / 2).unwrap();
    let age = cluster.nodes[leader].environment.get_wall_time() - cutoff;
    assert!((55_000_000..65_000_000).contains(&age), "the cutoff is {age} microseconds old");
}

#[tokio::test(start_paused = true)]
async fn watermark_ignores_the_fast_clock_of_a_founder_or_of_a_sole_survivor() {
    let config = CatalogConfig { join: (0..3).map(get_address).collect(), ..CatalogConfig::default() };
    let mut cluster = Cluster { network: MemoryNetwork::new(5), nodes: Vec::new(), config, address_offset: 0 };
    cluster.add_nodes(3).await;
    cluster.nodes[0].host.set_clock_offset(86_400_000_000);
    assert_eq!(cluster.nodes[0].catalog.init(3).await, Ok(true));
    cluster.wait_until_settled().await;
    assert!((0..1_500_000).contains(&get_watermark_lag(&cluster, 1)), "after the founding");

    [1, 2].into_iter().for_each(|index| cluster.kill(index));
    cluster.nodes[0].catalog.override_quorum().await.unwrap();
    sleep(from_seconds(10)).await;
    cluster.restart(1).await;
    cluster.wait_until_settled().await;
    assert!((0..1_500_000).contains(&get_watermark_lag(&cluster, 1)), "after the override");
}

#[tokio::test(start_paused = true)]
async fn watermark_ignores_the_fast_clock_of_a_founder_that_expects_one_node() {
    let config = CatalogConfig { join: (0..3).map(get_address).collect(), ..CatalogConfig::default() };
    let mut cluster = Cluster { network: MemoryNetwork::new(5), nodes: Vec::new(), config, address_offset: 0 };
    cluster.add_nodes(3).await;
    cluster.nodes[0].host.set_clock_offset(86_400_000_000);
    assert_eq!(cluster.nodes[0].catalog.init(1).await, Ok(true));
    cluster.nodes[1..].iter().for_each(|node| node.host.pause());
    sleep(from_seconds(5)).await;
    cluster.nodes[1..].iter().for_each(|node| node.host.resume());
    cluster.wait_until_settled().await;
    assert!((0..1_500_000).contains(&get_watermark_lag(&cluster, 1)));
}

#[tokio::test(start_paused = true)]
async fn a_first_commit_without_a_timestamp_does_not_make_a_new_cluster_an_upgraded_one() {
    let cluster = Cluster::start(3, 5).await;
    cluster.commit(0, "a").await.unwrap();
    sleep(from_seconds(5)).await;
    let state = cluster.get_state();
    assert_eq!(state.get_completeness(state.datasets["events"].id, state.published).unrecorded_until, None);
}

#[tokio::test(start_paused = true)]
async fn watermark_stops_while_a_partition_cannot_apply() {
    let cluster = Cluster::start_with(
        9,
        6,
        CatalogConfig { last_copy_repair_delay: from_seconds(300), ..CatalogConfig::default() },
    )
    .await;
    let state = cluster.get_state();
    let group = state.placement.groups.iter().find(|group| !state.voters.contains(group[0])).unwrap();
    let fault_targets = [cluster.find_index(group[0]), cluster.find_index(group[1])];
    fault_targets.iter().for_each(|index| cluster.nodes[*index].host.pause());
    let sequence = cluster.commit(cluster.find_leader(), "a").await.unwrap();
    let commit_time = cluster.nodes[0].environment.get_wall_time();
    sleep(from_seconds(20)).await;
    let published = cluster.get_state().published;
    assert!(published.sequence < Sequence(sequence) && published.watermark <= commit_time);
    cluster.nodes[fault_targets[0]].host.resume();
    cluster.wait_until("the commit is published", |state| state.published.sequence == Sequence(sequence)).await;
}

#[tokio::test(start_paused = true)]
async fn child_changes_parent_and_stays_up_when_its_link_fails() {
    let cluster = Cluster::start(6, 7).await;
    let (leader, voters) = (cluster.find_leader(), cluster.list_voters());
    let children: Vec<usize> = (0..6).filter(|index| !voters.contains(index)).collect();
    for voter in voters.iter().filter(|voter| **voter != leader) {
        children.iter().for_each(|child| cluster.network.block_link(&get_address(*child), &get_address(*voter)));
    }
    let member_version = cluster.get_state().member_version;
    let sequence = cluster.commit(leader, "a").await.unwrap();
    sleep(from_seconds(30)).await;
    assert!(
        children.iter().all(|child| cluster.nodes[*child].catalog.get_state().published.sequence == Sequence(sequence))
    );
    assert_eq!(cluster.get_state().member_version, member_version, "a node was declared down");
}

#[tokio::test(start_paused = true)]
async fn deep_nodes_keep_their_parents_while_there_is_no_leader() {
    let cluster = Cluster::start(400, 10).await;
    let mut voters = cluster.list_voters();
    voters.sort_by_key(|voter| *voter != cluster.find_leader());
    voters[..3].iter().for_each(|voter| cluster.nodes[*voter].host.pause());
    cluster.network.take_received_counts();
    sleep(from_seconds(9)).await;
    let counts = cluster.network.take_received_counts();
    let message_count: u64 = voters.iter().filter_map(|voter| counts.get(&get_address(*voter))).sum();
    assert!(message_count < 2400, "the voters received {message_count} messages");
}

#[tokio::test(start_paused = true)]
async fn abandoned_load_is_aborted() {
    let cluster =
        Cluster::start_with(1, 8, CatalogConfig { load_timeout: from_seconds(20), ..CatalogConfig::default() }).await;
    cluster.commit(0, "a").await.unwrap();
    let dataset_id = cluster.get_state().datasets["events"].id;
    let load = cluster.nodes[0]
        .catalog
        .propose(BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "load") })
        .await
        .unwrap();
    sleep(from_seconds(15)).await;
    assert!(!cluster.get_state().is_load_garbage(load.id));
    sleep(from_seconds(10)).await;
    assert!(cluster.get_state().is_load_garbage(load.id));
}

/// Returns the messages per second that the busiest node of an idle cluster receives.
async fn measure_idle_message_rate(node_count: usize) -> u64 {
    let cluster = Cluster::start(node_count, 9).await;
    cluster.network.take_received_counts();
    sleep(Duration::from_secs(10)).await;
    let rate = cluster.network.take_received_counts().into_values().max().unwrap_or(0) / 10;
    println!("{node_count} nodes: {rate} messages/s");
    rate
}

#[tokio::test(start_paused = true)]
async fn busiest_node_receives_no_more_messages_in_a_larger_cluster() {
    let (small_rate, large_rate) = (measure_idle_message_rate(100).await, measure_idle_message_rate(300).await);
    assert!(large_rate < small_rate * 3 / 2, "{small_rate} messages/s with 100 nodes, {large_rate} with 300");
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement that takes minutes; see journal/catalog-tree.md"]
async fn measure_idle_message_rates() {
    let mut rates = Vec::new();
    for node_count in [3, 30, 300, 1000, 3000] {
        rates.push(measure_idle_message_rate(node_count).await);
    }
    assert!(rates[4] < 2 * rates[2], "{rates:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stalls_alone_is_declared_down_only_after_a_long_probe() {
    let cluster = Cluster::start(6, 7).await;
    let index = (0..6).find(|index| !cluster.list_voters().contains(index)).unwrap();
    let member_version = cluster.get_state().member_version;
    for _ in 0..3 {
        cluster.nodes[index].host.pause();
        sleep(from_seconds(8)).await;
        cluster.nodes[index].host.resume();
        sleep(from_seconds(3)).await;
    }
    assert_eq!(cluster.get_state().member_version, member_version);
    cluster.nodes[index].host.pause();
    sleep(from_seconds(13)).await;
    assert!(!cluster.get_state().is_up(cluster.get_id(index)));
}
