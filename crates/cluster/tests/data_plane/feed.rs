//! The path from the log to the replicas: commit order, the messages of a node, and overload.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use userseq_cluster::{Node, NodeConfig};
use userseq_model::{ErrorCode, HashRange, Sequence};
use userseq_reference::{Commit, CommitKind};
use userseq_runtime::frame;
use userseq_storage::{Disk, Slice};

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
        (name == DATASET).then_some(Commit { sequence: sequence.0, kind: CommitKind::Live, batches })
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
    for (batch_rate, partitions_per_node, names) in [(25, 1, &[DATASET][..]), (400, 4, &[DATASET, "b", "c"])] {
        let mut config = create_busy_config(16);
        config.catalog.partitions_per_node = partitions_per_node;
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
        assert!(state.last_sequence >= Sequence(sequence) && start_time.elapsed() < Duration::from_millis(100));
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

#[tokio::test(start_paused = true)]
async fn a_growing_share_of_the_batches_is_refused_while_the_replicas_are_behind() {
    let mut config = create_config();
    config.settings.max_unpublished_event_count = 100;
    (config.catalog.repair_delay, config.catalog.last_copy_repair_delay) = (Duration::MAX / 2, Duration::MAX / 2);
    let mut cluster = Cluster::start(6, config).await;
    let batch_rate = 20;
    for _ in 0..3 {
        send_batches(&mut cluster, batch_rate, &[DATASET]).await;
    }
    let state = cluster.get_state();
    let find_index = |node_id| (0..6).find(|&index| cluster.node(index).catalog().node_id() == node_id).unwrap();
    let other_ids = state.members.keys().filter(|node_id| !state.voters.contains(**node_id));
    let stopped_indexes = Vec::from_iter(other_ids.take(2).map(|node_id| find_index(*node_id)));
    let entry_index = find_index(state.leader.unwrap());
    for &index in &stopped_indexes {
        cluster.cut_power(index).await;
    }
    let calls = (0..60 * batch_rate).map(async |number| {
        sleep(Duration::from_millis(number * 1000 / batch_rate)).await;
        let result = cluster.node(entry_index).ingest(DATASET, vec![create_batch(0..20, 0)], None).await;
        result.inspect_err(|error| assert!(error.message.contains("behind the log"), "{error}")).is_ok()
    });
    let outcomes = join_all(calls).await;
    let count_accepted = |outcomes: &[bool]| outcomes.iter().filter(|is_accepted| **is_accepted).count() as u64;
    let counts = Vec::from_iter(outcomes.chunks(4 * batch_rate as usize).map(count_accepted));
    assert_eq!(counts[0], 4 * batch_rate, "{counts:?}");
    assert!((batch_rate..3 * batch_rate).contains(&counts[3]), "{counts:?}");
    assert!(count_accepted(&outcomes) <= 16 * batch_rate, "{counts:?}");
    for index in stopped_indexes {
        cluster.start_node(index).await;
    }
    sleep(Duration::from_secs(5)).await;
    cluster.node(entry_index).ingest(DATASET, vec![create_batch(0..20, 0)], None).await.unwrap();
    cluster.check_events().await;
}

/// Returns the segment `file`, which holds one slice, in the layout of formats 1 and 2: with one slice per hash range.
fn cut_segment_file(file: &bytes::Bytes) -> Vec<u8> {
    let index_length = u32::from_le_bytes(*file.first_chunk().unwrap()) as usize;
    let slice = Slice::decode(file.slice(4 + index_length..)).unwrap();
    let range_slices = Vec::from_iter(HashRange::FULL.split(3).map(|range| slice.cut(range).unwrap()));
    let index =
        frame::encode(&Vec::from_iter(range_slices.iter().map(|slice| (slice.hash_range(), slice.as_bytes().len()))));
    let slices = range_slices.iter().flat_map(|slice| slice.as_bytes().to_vec());
    (index.len() as u32).to_le_bytes().into_iter().chain(index).chain(slices).collect()
}

#[tokio::test(start_paused = true)]
async fn segments_that_were_cut_by_partition_reach_their_replicas() {
    let mut config = create_busy_config(2);
    config.settings.flush_interval = Duration::from_secs(3600);
    let mut cluster = Cluster::start(6, config).await;
    send_batches(&mut cluster, 5, &[DATASET]).await;
    for index in 0..6 {
        cluster.cut_power(index).await;
        for path in cluster.list_files(index, "slices/") {
            let disk = &cluster.disks[index];
            disk.write_atomic(&path, &cut_segment_file(&disk.read(&path).unwrap())).unwrap();
        }
    }
    for index in 0..6 {
        cluster.start_node(index).await;
    }
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_enters_one_zone_gets_all_its_writers_there() {
    let mut config = create_config();
    config.settings.writer_event_count = 100;
    let mut cluster = Cluster::start(18, config).await;
    for number in 0..100 {
        cluster.ingest(3 * (number % 6), 0..40).await;
        sleep(Duration::from_millis(50)).await;
    }
    let state = cluster.get_state();
    let zones = Vec::from_iter(state.leases.values().map(|lease| state.members[&lease.owner].zone.as_str()));
    assert!(zones.len() >= 4 && zones.iter().all(|zone| *zone == "zone0"), "{zones:?}");
    cluster.check_events().await;
}
