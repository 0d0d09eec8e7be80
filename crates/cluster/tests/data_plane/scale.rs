//! Clusters that are large enough for relays, and the load of their busiest node.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use userseq_catalog::Member;
use userseq_cluster::NodeConfig;

use crate::harness::*;

const FEED_SECONDS: u64 = 10;
const OUTAGE_SECONDS: u64 = 20;
const COUNT_QUERY: &str = r#"{"type": "count"}"#;

fn create_relay_config(fan_out: usize) -> NodeConfig {
    let mut config = create_config();
    config.settings.fan_out = fan_out;
    config
}

fn cut_off_zone(cluster: &Cluster, zone_index: usize) {
    let (inside, outside): (Vec<_>, Vec<_>) = (0..cluster.disks.len()).partition(|index| index % 3 == zone_index);
    for inside_address in inside.into_iter().map(Cluster::get_address) {
        for outside_address in outside.iter().copied().map(Cluster::get_address) {
            cluster.network.block_link(&inside_address, &outside_address);
            cluster.network.block_link(&outside_address, &inside_address);
        }
    }
}

async fn check_event_count(cluster: &Cluster, index: usize, expected_count: u64) {
    let sequence = cluster.commits.last().unwrap().sequence;
    let query_json = format!(r#"{{"type": "count", "min_snapshot": {sequence}}}"#);
    let response = retry(async || cluster.node(index).query(DATASET, &query_json).await).await;
    assert_eq!(response.stats.event_count, expected_count);
}

#[tokio::test(start_paused = true)]
async fn relays_carry_loads_and_the_log_while_a_zone_is_cut_off() {
    let mut cluster = Cluster::start(27, create_relay_config(2)).await;
    cluster.load(4, 0..300).await;
    cut_off_zone(&cluster, 0);
    cluster.ingest(1, 250..400).await;
    cluster.load(2, 350..600).await;
    check_event_count(&cluster, 5, 600).await;
    cluster.network.unblock_links();
    cluster.wait_until_healthy().await;
    retry(async || cluster.node(7).compact(DATASET).await).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn segments_from_before_a_cluster_grew_reach_a_node_that_was_down() {
    let mut config = create_relay_config(2);
    config.catalog.repair_delay = Duration::from_secs(3600);
    let mut cluster = Cluster::start(6, config).await;
    cluster.cut_power(3).await;
    cluster.ingest(0, 0..300).await;
    for _ in 0..6 {
        cluster.add_node().await;
    }
    let count_grouped_nodes = || BTreeSet::from_iter(cluster.get_state().placement.groups.concat()).len();
    wait_until("every node is in a replica group", async || count_grouped_nodes() == 12).await;
    cluster.start_node(3).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.check_events().await;
}

/// The messages that the busiest node receives.
#[derive(Debug)]
struct PeakLoad {
    per_feed_second: u64,
    per_status: u64,
    per_query: u64,
}

async fn measure_peak_load(node_count: usize, fan_out: usize) -> PeakLoad {
    let start_time = Instant::now();
    let mut cluster = Cluster::start(node_count, create_relay_config(fan_out)).await;
    let formation_time = start_time.elapsed();
    let take_peak = |cluster: &Cluster| cluster.network.take_received_counts().into_values().max().unwrap_or(0);
    take_peak(&cluster);
    for first_id in (0..FEED_SECONDS as i64).map(|second| second * 100) {
        cluster.ingest(0, first_id..first_id + 100).await;
        sleep(Duration::from_secs(1)).await;
    }
    let per_feed_second = take_peak(&cluster) / FEED_SECONDS;
    check_event_count(&cluster, 0, FEED_SECONDS * 100).await;
    take_peak(&cluster);
    cluster.node(0).get_status().await.unwrap();
    let per_status = take_peak(&cluster);
    cluster.node(0).query(DATASET, COUNT_QUERY).await.unwrap();
    let load = PeakLoad { per_feed_second, per_status, per_query: take_peak(&cluster) };
    println!("{node_count} nodes, fan_out {fan_out}: formed in {formation_time:.1?}, {load:?}");
    cluster.shut_down().await;
    load
}

#[tokio::test(start_paused = true)]
async fn relays_spare_the_busiest_node_a_message_from_every_other() {
    let node_count = 480;
    let load = measure_peak_load(node_count as usize, 16).await;
    // Without relays a holder receives two thirds of a request per node and epoch, besides the catalog's traffic.
    assert!(load.per_feed_second < node_count, "{load:?}");
    assert!(load.per_status.max(load.per_query) < node_count / 8, "{load:?}");
}

#[tokio::test(start_paused = true)]
async fn a_small_epoch_of_several_writers_needs_one_relay_in_each_group() {
    let node_count = 48;
    let cluster = Cluster::start(node_count, create_config()).await;
    for _ in 0..FEED_SECONDS {
        let ingest = async |index| {
            retry(async || cluster.node(index).ingest(DATASET, vec![create_batch(0..10, 0)], None).await).await
        };
        join_all((0..3).map(ingest)).await;
        sleep(Duration::from_secs(1)).await;
    }
    let has_served = |index: &usize| {
        let traffic = cluster.node(*index).get_rpc_traffic();
        // A relay receives each request of its three other members, and those receive one response per epoch.
        traffic
            .get("slices.read_segments.relay")
            .is_some_and(|traffic| traffic.received.message_count > 2 * FEED_SECONDS)
    };
    // Each zone has four groups of four nodes.
    assert_eq!((0..node_count).filter(has_served).count(), 12);
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement that takes minutes; see journal/fleet.md"]
async fn measure_peak_loads() {
    for node_count in [30, 300, 999, 3000] {
        let direct = measure_peak_load(node_count, node_count).await;
        let relayed = measure_peak_load(node_count, 16).await;
        assert!(relayed.per_feed_second <= direct.per_feed_second * 3 / 2);
    }
}

/// The worst figures of the live batches that were sent while a zone was cut off and while it returned.
#[derive(Debug, Default)]
struct ZoneOutage {
    acknowledgement_time: Duration,
    visibility_time: Duration,
    /// The most nodes that one node exchanged messages with.
    peer_count: usize,
}

/// Cuts off `zone_count` zones in turn. The first has the leader.
async fn measure_zone_outage(node_count: usize, zone_count: usize) -> ZoneOutage {
    let cluster = Cluster::start(node_count, create_config()).await;
    let mut outage = ZoneOutage::default();
    for zone_index in 0..zone_count {
        sleep(Duration::from_secs(FEED_SECONDS)).await;
        cluster.network.take_peer_counts();
        cut_off_zone(&cluster, zone_index);
        let entry_indexes = (0..node_count).rev().filter(|index| index % 3 != zone_index);
        let batches = entry_indexes.zip(0..OUTAGE_SECONDS).map(async |(index, second)| {
            sleep(Duration::from_secs(second)).await;
            let (node, start_time) = (cluster.node(index), Instant::now());
            let receipt = retry(async || node.ingest(DATASET, vec![create_batch(0..10, 0)], None).await).await;
            let acknowledgement_time = start_time.elapsed();
            node.catalog().wait_until(|state| state.published.sequence >= receipt.sequence).await;
            (acknowledgement_time, start_time.elapsed() - acknowledgement_time)
        });
        for (acknowledgement_time, visibility_time) in join_all(batches).await {
            outage.acknowledgement_time = outage.acknowledgement_time.max(acknowledgement_time);
            outage.visibility_time = outage.visibility_time.max(visibility_time);
        }
        cluster.network.unblock_links();
        wait_until("every node is up", async || cluster.get_state().members.values().all(Member::is_up)).await;
        outage.peer_count = cluster.network.take_peer_counts().into_values().fold(outage.peer_count, usize::max);
    }
    println!("{node_count} nodes: {outage:.1?}");
    cluster.shut_down().await;
    outage
}

#[tokio::test(start_paused = true)]
async fn a_zone_leaves_and_returns_without_stalling_commits_or_flooding_the_voters() {
    let node_count = 240;
    let outage = measure_zone_outage(node_count, 1).await;
    assert!(outage.acknowledgement_time.max(outage.visibility_time) < Duration::from_secs(5), "{outage:?}");
    assert!(outage.peer_count < node_count / 2, "{outage:?}");
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement that takes minutes; see journal/fleet.md"]
async fn measure_large_zone_outage() {
    assert!(measure_zone_outage(999, 3).await.acknowledgement_time < Duration::from_secs(10));
}

#[tokio::test(start_paused = true)]
async fn requests_from_every_node_do_not_flood_voters_that_have_no_leader() {
    let node_count = 240;
    let cluster = Cluster::start(node_count, create_config()).await;
    let state = cluster.get_state();
    for source in state.voters.iter_peers() {
        state.voters.iter_peers().for_each(|target| cluster.network.block_link(&source.address, &target.address));
    }
    sleep(Duration::from_secs(2)).await;
    cluster.network.take_received_counts();
    let start_time = Instant::now();
    let outcomes = join_all((0..node_count).map(|index| cluster.node(index).catalog().read_linearizable())).await;
    assert!(outcomes.iter().all(Result::is_err));
    let peak_count = cluster.network.take_received_counts().into_values().max().unwrap();
    let peak_rate = peak_count / start_time.elapsed().as_secs();
    println!("the busiest node received {peak_rate} messages per second");
    assert!(peak_rate < node_count as u64);
}
