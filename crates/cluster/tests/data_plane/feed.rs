//! The path from the log to the replicas: commit order, the messages of a node, and overload.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use userseq_cluster::{Node, NodeConfig};
use userseq_model::ErrorCode;
use userseq_reference::{Commit, CommitKind};

use crate::harness::*;

const FEED_SECONDS: u64 = 8;

/// Returns settings under which a few batches a second need the most writers.
fn create_busy_config(fan_out: usize) -> NodeConfig {
    let mut config = create_config();
    (config.settings.fan_out, config.settings.writer_event_count) = (fan_out, 1);
    config
}

/// Sends `batch_rate` batches a second through all nodes in turn. Consecutive ones share most of their identities.
async fn send_batches(cluster: &mut Cluster, batch_rate: u64, dataset_names: &[&str]) {
    let first_version = cluster.commits.len() as i64;
    let calls = (0..batch_rate * FEED_SECONDS).map(async |number| {
        sleep(Duration::from_micros(number * 1_000_000 / batch_rate)).await;
        let (version, name) = (first_version + number as i64, dataset_names[number as usize % dataset_names.len()]);
        let (node, key) = (cluster.node(number as usize % cluster.disks.len()), format!("batch {version}"));
        let batches = vec![create_batch(version % 200 * 2..version % 200 * 2 + 20, version)];
        let sequence = retry(async || node.ingest(name, batches.clone(), Some(&key)).await).await.sequence;
        (name == DATASET).then_some(Commit { sequence, kind: CommitKind::Live, batches })
    });
    let mut commits = Vec::from_iter(join_all(calls).await.into_iter().flatten());
    commits.sort_by_key(|commit| commit.sequence);
    cluster.commits.extend(commits);
}

/// Returns the messages that `node` has received for the services whose names start with `prefix`.
fn count_messages(node: &Node, prefix: &str) -> u64 {
    let traffic = node.get_rpc_traffic().into_iter().filter(|(service, _)| service.starts_with(prefix));
    traffic.map(|(_, traffic)| traffic.received.message_count).sum()
}

fn list_message_counts(cluster: &Cluster, prefix: &str) -> Vec<u64> {
    (0..cluster.disks.len()).map(|index| count_messages(cluster.node(index), prefix)).collect()
}

/// Returns the most messages a second that one node received since it had `earlier_counts`.
fn get_peak_rate(cluster: &Cluster, prefix: &str, earlier_counts: &[u64]) -> u64 {
    let counts = list_message_counts(cluster, prefix).into_iter().zip(earlier_counts);
    counts.map(|(count, earlier_count)| count - earlier_count).max().unwrap() / FEED_SECONDS
}

#[tokio::test(start_paused = true)]
async fn the_first_copy_of_an_event_wins_when_segments_of_several_writers_are_merged() {
    for fan_out in [2, 16] {
        let mut cluster = Cluster::start(12, create_busy_config(fan_out)).await;
        send_batches(&mut cluster, 60, &[DATASET]).await;
        assert!(cluster.get_state().leases.len() > 3);
        cluster.check_events().await;
        let relayed_count: u64 = list_message_counts(&cluster, "slices.read_segments.relay").iter().sum();
        assert_eq!(relayed_count > 0, fan_out == 2);
        cluster.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_messages_of_a_node_depend_on_neither_batches_nor_partitions_nor_datasets() {
    let (node_count, zone_root) = (75, 5);
    for (batch_rate, partitions_per_group, names) in [(25, 1, &[DATASET][..]), (400, 4, &[DATASET, "b", "c"])] {
        let mut config = create_busy_config(16);
        config.catalog.partitions_per_group = partitions_per_group;
        let mut cluster = Cluster::start(node_count, config).await;
        for name in names {
            cluster.node(0).put_dataset(name, create_schema().properties, None).await.unwrap();
        }
        // The first events make the catalog add writers and rebalance the partitions.
        let mut placement_version = 0;
        while std::mem::replace(&mut placement_version, cluster.get_state().placement.version) != placement_version {
            send_batches(&mut cluster, 75, names).await;
        }
        let [reads, polls, heartbeats, appends] =
            ["slices.read", "catalog.follow", "catalog.heartbeat", "catalog.append"]
                .map(|prefix| list_message_counts(&cluster, prefix));
        send_batches(&mut cluster, batch_rate, names).await;
        let (read_rate, poll_rate) =
            (get_peak_rate(&cluster, "slices.read", &reads), get_peak_rate(&cluster, "catalog.follow", &polls));
        println!("{batch_rate} batches/s: {read_rate} messages/s for the log, {poll_rate} for the catalog");
        // A node calls and serves its group, reads its share from the holders, and as a holder serves each group.
        assert!(read_rate <= 5 * zone_root, "{read_rate}");
        // A parent has up to 16 children, and an epoch is closed and published.
        assert!(poll_rate <= 17 * 4, "{poll_rate}");
        let heartbeat_rate = get_peak_rate(&cluster, "catalog.heartbeat", &heartbeats);
        assert!(heartbeat_rate <= 17 * 2, "{heartbeat_rate}");
        // A round calls each of four voters twice. There are 12 a second for segments, and a few for the epoch.
        let append_rate = get_peak_rate(&cluster, "catalog.append", &appends);
        println!("{heartbeat_rate} heartbeats/s, {append_rate} appends/s");
        assert!(append_rate <= 8 * 18, "{append_rate}");
        cluster.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_cut_off_catches_up_in_few_requests_and_without_the_whole_state() {
    let mut config = create_busy_config(2);
    config.catalog.repair_delay = Duration::from_secs(3600);
    let mut cluster = Cluster::start(12, config).await;
    let state = cluster.get_state();
    let index = (0..12).rfind(|&index| !state.voters.contains(cluster.node(index).catalog().node_id())).unwrap();
    for other_index in (0..12).filter(|&other_index| other_index != index) {
        cluster.network.block_link(&Cluster::get_address(other_index), &Cluster::get_address(index));
        cluster.network.block_link(&Cluster::get_address(index), &Cluster::get_address(other_index));
    }
    let (entry_index, batch_count) = ((index + 1) % 12, 1500);
    for number in 0..batch_count {
        cluster.ingest(entry_index, number..number + 2).await;
    }
    let (epoch_count, copy_count) =
        (cluster.get_state().epochs.len() as u64, count_messages(cluster.node(index), "read_catalog"));
    assert!(cluster.get_state().position.index > state.position.index + 1024 && epoch_count > 10);
    let read_count = count_messages(cluster.node(index), "slices.read");
    cluster.network.unblock_links();
    cluster.wait_until_log_is_truncated().await;
    assert_eq!(count_messages(cluster.node(index), "read_catalog"), copy_count);
    assert!(count_messages(cluster.node(index), "slices.read") - read_count < epoch_count);
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_linearizable_read_does_not_wait_for_the_epoch_of_a_live_commit() {
    let mut cluster = Cluster::start(9, create_config()).await;
    for number in 0..30 {
        let sequence = cluster.ingest(0, number..number + 1).await;
        let start_time = Instant::now();
        let state = cluster.node(number as usize % 9).catalog().read_linearizable().await.unwrap();
        // The clock is simulated.
        assert!(state.last_sequence >= sequence && start_time.elapsed() < Duration::from_millis(100));
    }
}

#[tokio::test(start_paused = true)]
async fn batches_are_refused_while_commits_stall_and_accepted_afterwards() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.ingest(0, 0..10).await;
    for index in 1..3 {
        cluster.network.block_link(&Cluster::get_address(0), &Cluster::get_address(index));
    }
    let calls = (0..40).map(async |number| {
        sleep(Duration::from_millis(100 * number)).await;
        cluster.node(0).ingest(DATASET, vec![create_batch(0..10, 0)], None).await.unwrap_err().code
    });
    let codes = join_all(calls).await;
    assert!(!codes[..16].contains(&ErrorCode::Overloaded), "{codes:?}");
    assert_eq!(codes[32..], [ErrorCode::Overloaded; 8]);
    cluster.network.unblock_links();
    cluster.ingest(0, 5..15).await;
    cluster.check_events().await;
}
