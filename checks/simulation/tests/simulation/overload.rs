//! A feed that exceeds the CPU capacity of the cluster.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join, join_all};
use tokio::time::sleep;
use userseq_catalog::CatalogConfig;
use userseq_cluster::Settings;
use userseq_runtime::Traffic;
use userseq_simulation::{Client, Cluster, Interference, MessageCost};

use crate::support::*;

/// Each event stands for this many, in the cost of its bytes and in the settings that count events.
const EVENT_SCALE: u32 = 1_000;
/// A machine moves 40 MB per second, which the feed exceeds even if its events compress well.
const MESSAGE_COST: MessageCost = MessageCost {
    per_message: Duration::from_micros(50),
    per_byte: Duration::from_nanos(25),
    event_scale: EVENT_SCALE,
};
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
const BATCH_ROW_COUNT: usize = 60;
const OVERLOAD_SECONDS: u64 = 30;
/// The feed is about seven times the capacity, so what is accepted before the first refusal takes this long to commit.
const INITIAL_BURST_SECONDS: usize = 10;
/// From then on, some batch must be accepted in every interval of this length.
const MAX_REFUSAL_SECONDS: usize = 3;
/// The most bytes that replicas may read from the holders, for each byte that writers send to them.
const MAX_READ_AMPLIFICATION: u64 = 3;
/// How long after the last batch's outcome the lag must be normal.
const RECOVERY_SECONDS: u64 = 30;
const MAX_NORMAL_LAG_SECONDS: f64 = 4.0;

#[test]
fn an_overload_is_refused_and_disturbs_neither_members_nor_queries() {
    check_script(async |simulation| {
        let cluster = &simulation.cluster;
        cluster.configure(|config| {
            config.catalog = CatalogConfig::default();
            let defaults = Settings::default();
            config.settings = Settings {
                segment_event_count: defaults.segment_event_count / EVENT_SCALE as usize,
                writer_event_count: defaults.writer_event_count / u64::from(EVENT_SCALE),
                max_pending_event_count: defaults.max_pending_event_count / EVENT_SCALE as usize,
                max_unpublished_event_count: defaults.max_unpublished_event_count / u64::from(EVENT_SCALE),
                ..defaults
            };
        });
        let machine_count = cluster.random.pick([3, 6, 9]);
        let client = simulation.start(machine_count).await?;
        cluster.network.set_message_cost(MESSAGE_COST);
        let batch_count = Duration::from_secs(OVERLOAD_SECONDS).div_duration_f64(BATCH_INTERVAL) as u32;
        let send_batch = async |index| {
            sleep(BATCH_INTERVAL * index).await;
            client.try_ingest(BATCH_ROW_COUNT).await
        };
        let (sequences, observation) =
            join(join_all((0..batch_count).map(send_batch)), check_availability(cluster, &client)).await;
        observation?;
        ensure!(sequences.contains(&None), "all {batch_count} batches were accepted");
        let intervals = sequences.chunks(Duration::from_secs(1).div_duration_f64(BATCH_INTERVAL) as usize);
        let counts = Vec::from_iter(intervals.map(|sequences| sequences.iter().flatten().count()));
        let has_accepted = |counts: &[usize]| counts.iter().sum::<usize>() > 0;
        ensure!(
            counts[INITIAL_BURST_SECONDS..].windows(MAX_REFUSAL_SECONDS).all(has_accepted),
            "batches accepted per second: {counts:?}"
        );
        sleep_seconds(RECOVERY_SECONDS).await;
        let [written_bytes, read_bytes] =
            ["slices.write_file", "slices.read"].map(|prefix| count_sent_bytes(cluster, prefix));
        ensure!(
            read_bytes <= MAX_READ_AMPLIFICATION * written_bytes,
            "{read_bytes} bytes read for {written_bytes} written"
        );
        for index in 0..machine_count {
            let lag_seconds = client.count_events(index, 0).await?.lag_seconds;
            ensure!(lag_seconds < MAX_NORMAL_LAG_SECONDS, "machine {index} still lags by {lag_seconds} s");
        }
        Ok(())
    });
}

#[test]
fn the_stores_of_a_node_share_their_reads_of_the_log() {
    const MACHINE_COUNT: usize = 6;
    const BATCH_COUNT: usize = 10;
    check_seeds(0..2, async |simulation| {
        let cluster = &simulation.cluster;
        cluster.configure(|config| {
            config.catalog = CatalogConfig { partitions_per_node: 8, ..CatalogConfig::default() };
            config.settings = Settings::default();
        });
        let client = simulation.start(MACHINE_COUNT).await?;
        for _ in 0..BATCH_COUNT {
            client.ingest(200).await;
            sleep_seconds(3).await;
        }
        let read_count = cluster.network.get_call_counts()["slices.read_segments"] as usize;
        ensure!(read_count <= MACHINE_COUNT * BATCH_COUNT, "{read_count} reads of {BATCH_COUNT} batches");
        Ok(())
    });
}

/// Each read waits for seconds, as on a saturated core, while its holder answers every probe.
#[test]
fn probes_back_off_while_reads_of_the_log_are_slow() {
    check_seeds(0..2, async |simulation| {
        let cluster = &simulation.cluster;
        cluster.configure(|config| (config.catalog, config.settings) = (CatalogConfig::default(), Settings::default()));
        let client = simulation.start(6).await?;
        cluster.network.interfere("slices.read_segments", Interference::HoldRequests);
        client.ingest(200).await;
        let mut message_counts = Vec::new();
        for _ in 0..2 {
            let count_messages = || sum_sent_traffic(cluster, "log.probe", |traffic| traffic.sent.message_count);
            let initial_count = count_messages();
            sleep_seconds(5).await;
            message_counts.push(count_messages() - initial_count);
        }
        cluster.network.heal();
        ensure!(2 * message_counts[1] < message_counts[0], "probe messages in each 5 s: {message_counts:?}");
        Ok(())
    });
}

/// Returns the bytes of the requests and responses of the services whose names start with `prefix`.
fn count_sent_bytes(cluster: &Cluster, prefix: &str) -> u64 {
    sum_sent_traffic(cluster, prefix, |traffic| traffic.sent.byte_count)
}

fn sum_sent_traffic(cluster: &Cluster, prefix: &str, get_count: fn(Traffic) -> u64) -> u64 {
    let nodes = cluster.list_machines().into_iter().filter_map(|index| cluster.get_node(index).ok());
    let traffic = nodes.flat_map(|node| node.get_rpc_traffic()).filter(|(service, _)| service.starts_with(prefix));
    traffic.map(|(_, traffic)| get_count(traffic)).sum()
}

/// Requires during the overload and after it that queries succeed and that no member is declared down.
async fn check_availability(cluster: &Cluster, client: &Client) -> Result<()> {
    let version = cluster.get_state().member_version;
    for second in 0..OVERLOAD_SECONDS + 10 {
        let index = cluster.random.choose(&cluster.list_machines()).context("the cluster has no machine")?;
        let query = client.query(index, r#"{"type": "count", "cache": false}"#.to_owned());
        join(query, sleep_seconds(1)).await.0.with_context(|| format!("query {second} on machine {index}"))?;
        let state = cluster.get_state();
        ensure!(state.member_version == version, "the members changed by query {second}: {:?}", state.members);
    }
    Ok(())
}
