//! Clusters that are large enough for relays, and the load of their busiest node.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use userseq_cluster::NodeConfig;

use crate::harness::*;

const FEED_SECONDS: u64 = 10;
const COUNT_QUERY: &str = r#"{"type": "count"}"#;

fn create_relay_config(fan_out: usize) -> NodeConfig {
    let mut config = create_config();
    config.settings.fan_out = fan_out;
    config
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
    let addresses: Vec<String> = (0..27).map(Cluster::get_address).collect();
    for isolated in addresses.iter().step_by(3) {
        for other in &addresses {
            cluster.network.block_link(isolated, other);
            cluster.network.block_link(other, isolated);
        }
    }
    cluster.ingest(1, 250..400).await;
    cluster.load(2, 350..600).await;
    check_event_count(&cluster, 5, 600).await;
    cluster.network.unblock_links();
    cluster.wait_until_healthy().await;
    retry(async || cluster.node(7).compact(DATASET).await).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn segments_that_were_cut_by_partition_reach_their_replicas_through_relays() {
    let mut config = create_relay_config(2);
    config.catalog.repair_delay = Duration::from_secs(3600);
    let mut cluster = Cluster::start(6, config).await;
    cluster.cut_power(3).await;
    cluster.ingest(0, 0..300).await;
    for _ in 0..6 {
        cluster.add_node().await;
    }
    wait_until("the cluster has four groups", async || cluster.get_state().placement.groups.len() == 4).await;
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
#[ignore = "a measurement that takes minutes; see journal/fleet.md"]
async fn measure_peak_loads() {
    for node_count in [30, 300, 999, 3000] {
        let direct = measure_peak_load(node_count, node_count).await;
        let relayed = measure_peak_load(node_count, 16).await;
        assert!(relayed.per_feed_second <= direct.per_feed_second * 3 / 2);
    }
}
