//! Live batches, the log and back-pressure.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use userseq_cluster::{NodeConfig, SliceAddress};
use userseq_model::{ErrorCode, Event, EventBatch, OwnedId, PropertyColumn, PropertyType, Schema, Sequence, Value};
use userseq_reference::{Commit, CommitKind};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn a_single_node_ingests_loads_compacts_and_survives_power_loss() {
    let mut cluster = Cluster::start(1, create_config()).await;
    cluster.ingest(0, 0..200).await;
    cluster.load(0, 100..400).await;
    cluster.ingest(0, 350..450).await;
    cluster.cut_power(0).await;
    cluster.start_node(0).await;
    cluster.check_events().await;
    cluster.node(0).compact(DATASET).await.unwrap();
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn acknowledged_batches_survive_a_power_loss_of_every_node() {
    let mut cluster = Cluster::start(3, create_config()).await;
    for round in 0..12 {
        cluster.ingest(round as usize % 3, round * 20..round * 20 + 50).await;
        sleep(Duration::from_millis(700)).await;
    }
    cluster.ingest(0, 900..910).await;
    for index in 0..3 {
        cluster.cut_power(index).await;
    }
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_batches_share_a_segment_and_a_repeated_key_adds_nothing() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let first_sequence = cluster.ingest(1, 0..10).await;
    let requests = [
        (vec![create_batch(10..50, 1)], "a"),
        (vec![create_batch(50..90, 2)], "commit 0"),
        (vec![create_batch(40..60, 3)], "b"),
        (vec![create_batch(90..99, 4), create_batch(99..120, 4)], "a"),
        (vec![create_batch(120..130, 5), create_batch(125..140, 6)], "c"),
        (vec![create_batch(10..50, 1)], "a"),
        (cluster.commits[0].batches.clone(), "commit 0"),
    ];
    let calls = requests.iter().map(|(batches, key)| cluster.node(0).ingest(DATASET, batches.clone(), Some(key)));
    let replies = join_all(calls).await.into_iter();
    let sequences =
        Vec::from_iter(replies.map(|reply| reply.map(|receipt| receipt.sequence).map_err(|error| error.code)));
    assert_eq!([sequences[1], sequences[3]], [Err(ErrorCode::Conflict); 2]);
    assert_eq!([sequences[5], sequences[6]], [sequences[0], Ok(Sequence(first_sequence))]);
    sleep(Duration::from_millis(500)).await;
    assert!(cluster.get_state().segments.values().any(|segment| segment.batches.len() == requests.len()));
    for index in [0, 2, 4] {
        let batches = requests[index].0.clone();
        cluster.commits.push(Commit { sequence: sequences[index].unwrap().0, kind: CommitKind::Live, batches });
    }
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn datasets_share_the_log_and_keep_their_events_apart() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.ingest(0, 0..50).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.node(1).put_dataset("other", create_schema().properties, None).await.unwrap();
    cluster.node(2).ingest("other", vec![create_batch(40..70, 9)], None).await.unwrap();
    cluster.ingest(2, 50..60).await;
    cluster.check_events().await;
    assert_eq!(read_events(cluster.node(0).export("other", None).await.unwrap()).await.unwrap().len(), 30);
}

#[tokio::test(start_paused = true)]
async fn an_unknown_dataset_or_property_is_rejected_by_name() {
    let cluster = Cluster::start(1, create_config()).await;
    let error = cluster.node(0).ingest("missing", vec![create_batch(0..1, 0)], None).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::NotFound);
    for (name, expected) in [("color", "unknown property \"color\""), ("version", "has type integer")] {
        let mut batch = create_batch(0..1, 0);
        let column = PropertyColumn::from_values(PropertyType::Boolean, [Value::Boolean(true)].iter());
        batch.properties = vec![(name.to_owned(), column.unwrap())];
        let error = cluster.node(0).ingest(DATASET, vec![batch], None).await.unwrap_err();
        assert!(error.code == ErrorCode::InvalidRequest && error.message.contains(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_gets_a_fallback_holder_when_a_holder_is_unreachable() {
    let mut cluster = Cluster::start(6, create_config()).await;
    let get_holders = async |cluster: &mut Cluster, event_ids| {
        let sequence = cluster.ingest(0, event_ids).await;
        wait_until("the commit is known", async || cluster.get_state().last_sequence >= Sequence(sequence)).await;
        let state = cluster.get_state();
        state
            .segments
            .values()
            .find(|segment| segment.batches[0].sequence == Some(Sequence(sequence)))
            .unwrap()
            .holders
            .clone()
    };
    let first_holders = get_holders(&mut cluster, 0..10).await;
    let state = cluster.get_state();
    let writer = &state.members[&state.leases.values().next().unwrap().owner].peer;
    let lost_holder = *first_holders.iter().find(|id| **id != writer.id && Some(**id) != state.leader).unwrap();
    cluster.network.block_link(&writer.address, &state.members[&lost_holder].peer.address);
    let holders = get_holders(&mut cluster, 10..20).await;
    assert!(holders.len() == 3 && !holders.contains(&lost_holder), "{holders:?}");
    cluster.network.unblock_links();
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn files_are_deleted_below_the_log_floor_and_compaction_frees_the_delta() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.load(0, 0..100).await;
    for round in 0..20 {
        cluster.ingest(1, round * 5..round * 5 + 20).await;
        sleep(Duration::from_secs(1)).await;
    }
    cluster.node(2).compact(DATASET).await.unwrap();
    for index in 0..3 {
        let count_runs = || cluster.list_files(index, "replicas/").iter().filter(|path| path.ends_with(".run")).count();
        let is_collected = async || cluster.list_files(index, "slices/").is_empty() && count_runs() == 2;
        wait_until("only one base run per partition is left", is_collected).await;
    }
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_full_queue_refuses_batches_and_then_recovers() {
    let mut config = create_config();
    config.settings.max_pending_event_count = 250;
    let mut cluster = Cluster::start(3, config).await;
    let batches: Vec<_> = (0..4).map(|index| vec![create_batch(index * 100..index * 100 + 100, 0)]).collect();
    let results = join_all(batches.iter().map(|batches| cluster.node(0).ingest(DATASET, batches.clone(), None))).await;
    let codes: Vec<_> = results.iter().map(|result| result.as_ref().err().map(|error| error.code)).collect();
    assert_eq!(codes, [None, None, Some(ErrorCode::Overloaded), Some(ErrorCode::Overloaded)]);
    for (receipt, batches) in results.into_iter().flatten().zip(batches) {
        cluster.commits.push(Commit { sequence: receipt.sequence.0, kind: CommitKind::Live, batches });
    }
    cluster.ingest(0, 1000..2000).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn batches_are_refused_before_the_disks_fill() {
    let mut cluster = Cluster::start(3, create_config()).await;
    for disk in &cluster.disks {
        disk.set_capacity(Some(disk.used_bytes() + create_config().settings.reserved_disk_bytes));
    }
    let error = cluster.node(0).ingest(DATASET, vec![create_batch(0..100, 0)], None).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Overloaded, "{error}");
    cluster.disks.iter().for_each(|disk| disk.set_capacity(None));
    cluster.ingest(0, 50..60).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn an_export_keeps_its_snapshot_beyond_the_retention() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let sequence = cluster.ingest(0, 0..500).await;
    cluster.check_events().await;
    let export = cluster.node(1).export(DATASET, Some(Sequence(sequence))).await.unwrap();
    cluster.load(0, 0..600).await;
    cluster.node(0).compact(DATASET).await.unwrap();
    sleep(Duration::from_secs(200)).await;
    let error = cluster.node(1).export(DATASET, Some(Sequence(sequence))).await.err().unwrap();
    assert_eq!(error.code, ErrorCode::SnapshotExpired);
    cluster.compare_events(&read_events(export).await.unwrap(), sequence);
}

#[tokio::test(start_paused = true)]
async fn few_nodes_write_the_log_until_the_rate_grows() {
    let mut config = create_config();
    config.settings.writer_event_count = 200;
    let mut cluster = Cluster::start(9, config).await;
    for index in 0..9 {
        cluster.ingest(index, index as i64 * 10..index as i64 * 10 + 10).await;
    }
    assert!(cluster.get_state().leases.len() <= 3);
    for index in (0..9).cycle().take(45) {
        cluster.ingest(index, 0..400).await;
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(cluster.get_state().leases.len(), 9);
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_forwarded_batch_commits_once_when_the_responses_of_its_writers_are_lost() {
    let mut cluster = Cluster::start(9, create_config()).await;
    for index in 0..9 {
        cluster.ingest(index, 0..10).await;
    }
    let state = cluster.get_state();
    let writer_ids = Vec::from_iter(state.leases.values().map(|lease| lease.owner));
    let is_entry = |node_id| !writer_ids.contains(&node_id) && state.leader != Some(node_id);
    let entry_index = (0..9).find(|&index| is_entry(cluster.node(index).catalog().node_id())).unwrap();
    for writer_id in &writer_ids {
        cluster.network.block_link(&state.members[writer_id].peer.address, &Cluster::get_address(entry_index));
    }
    let receipt = cluster.node(entry_index).ingest(DATASET, vec![create_batch(0..10, 0)], None).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let state = cluster.get_state();
    assert_eq!((receipt.sequence.0, state.last_sequence.0, state.leases.len()), (10, 10, writer_ids.len() + 1));
}

#[tokio::test(start_paused = true)]
async fn the_segment_of_a_failed_batch_is_deleted_though_its_writer_stays_idle() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.ingest(0, 0..10).await;
    cluster.wait_until_log_is_truncated().await;
    for disk in &cluster.disks[1..] {
        disk.set_capacity(Some(disk.used_bytes() + create_config().settings.reserved_disk_bytes / 2));
    }
    cluster.node(0).ingest(DATASET, vec![create_batch(10..20, 0)], None).await.unwrap_err();
    assert!(!cluster.list_files(0, "slices/").is_empty());
    wait_until("the segment is deleted", async || cluster.list_files(0, "slices/").is_empty()).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_silent_holder_delays_one_batch_and_receives_its_copies_later() {
    let mut config = create_config();
    config.settings.flush_interval = Duration::from_secs(3600);
    let mut cluster = Cluster::start(3, config).await;
    let leader_id = cluster.get_state().leader;
    let followers: Vec<usize> =
        (0..3).filter(|&index| Some(cluster.node(index).catalog().node_id()) != leader_id).collect();
    cluster.network.block_link(&Cluster::get_address(followers[0]), &Cluster::get_address(followers[1]));
    let start_time = Instant::now();
    for round in 0..10 {
        cluster.ingest(followers[0], round * 10..round * 10 + 10).await;
    }
    // The clock is simulated.
    assert!(start_time.elapsed() < 2 * create_config().settings.fallback_delay);
    let list_copy_counts =
        || Vec::from_iter(cluster.get_state().segments.values().map(|segment| segment.holders.len()));
    wait_until("the segments have two copies", async || list_copy_counts() == [2; 10]).await;
    cluster.network.unblock_links();
    wait_until("the segments have three copies", async || list_copy_counts() == [3; 10]).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_silent_holder_does_not_delay_visibility() {
    let mut cluster = Cluster::start(6, create_config()).await;
    let state = cluster.get_state();
    let (writer_ids, silent_id) = (state.placement.groups.last().unwrap(), state.placement.groups.last().unwrap()[0]);
    let get_address = |node_id| &state.members[node_id].peer.address;
    for reader_id in state.members.keys().filter(|id| !writer_ids.contains(id) && state.leader != Some(**id)) {
        cluster.network.block_link(get_address(reader_id), get_address(&silent_id));
    }
    let writer_index = (0..6).find(|&index| cluster.node(index).catalog().node_id() == writer_ids[1]).unwrap();
    for round in 0..30 {
        let sequence = cluster.ingest(writer_index, round * 50..round * 50 + 50).await;
        // The clock is simulated.
        sleep(Duration::from_secs(2)).await;
        assert!(cluster.get_state().published.sequence >= Sequence(sequence), "round {round}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_not_acknowledged_from_a_single_zone() {
    let mut cluster = Cluster::start(9, create_config()).await;
    for index in (0..9).filter(|index| index % 3 != 0) {
        let disk = &cluster.disks[index];
        disk.set_capacity(Some(disk.used_bytes() + create_config().settings.reserved_disk_bytes / 2));
    }
    let error = cluster.node(0).ingest(DATASET, vec![create_batch(0..10, 0)], None).await.unwrap_err();
    assert!(error.message.contains("too few nodes or zones"), "{error}");
    cluster.disks.iter().for_each(|disk| disk.set_capacity(None));
    cluster.ingest(0, 5..15).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_batch_and_an_empty_load_commit() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let batch_sequence = cluster.node(0).ingest(DATASET, Vec::new(), None).await.unwrap().sequence;
    let load_id = cluster.node(1).begin_load(DATASET, None).await.unwrap().load_id;
    assert!(cluster.commit_load(1, (load_id, Vec::new())).await > batch_sequence.0);
    cluster.ingest(2, 0..0).await;
    cluster.ingest(2, 0..10).await;
    cluster.check_events().await;
}

/// Returns one event of a type of its own for each id.
pub fn create_typed_batch(event_ids: std::ops::Range<i64>) -> EventBatch {
    let events = Vec::from_iter(create_batch(event_ids, 0).iter_events());
    let set_type = |event: Event| Event { event_type: event.event_id.as_id().to_string(), ..event };
    EventBatch::from_events(&create_schema(), &Vec::from_iter(events.into_iter().map(set_type)))
}

#[tokio::test(start_paused = true)]
async fn event_types_past_the_limit_are_refused_on_every_node() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.ingest(0, 0..10).await;
    for index in 0..3 {
        let error = cluster.node(index).ingest(DATASET, vec![create_typed_batch(0..9_999)], None).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::TooLarge, "{error}");
    }
    let load_id = cluster.node(1).begin_load(DATASET, None).await.unwrap().load_id;
    let (address, slice) =
        (SliceAddress { part: 0, attempt: 0, slice_index: 0 }, encode_slice(&create_typed_batch(0..9_999)));
    assert_eq!(cluster.node(1).add_load_slice(load_id, address, slice).await.unwrap_err().code, ErrorCode::TooLarge);
    cluster.ingest(1, 10..20).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn the_batches_of_an_export_follow_the_memory_limit() {
    const DOCUMENT_BYTES: usize = 60_000;
    let mut config = NodeConfig { memory_limit: Some(128_000_000), ..create_config() };
    config.settings.export_page_event_count = 1 << 20;
    let (page_bytes, cluster) = (config.get_export_page_bytes(), Cluster::start(1, config).await);
    let schema = Schema::with_properties([("document", PropertyType::String)]).unwrap();
    retry(async || cluster.node(0).put_dataset(DATASET, schema.properties.clone(), None).await).await;
    let create_event = |index: u64| Event {
        user_id: OwnedId::Integer(7),
        timestamp: 5,
        event_type: "click".into(),
        event_id: OwnedId::Integer(index),
        properties: [("document".to_owned(), Value::String((index % 10).to_string().repeat(DOCUMENT_BYTES)))].into(),
    };
    let events = Vec::from_iter((0..100).map(create_event));
    let receipt = cluster.node(0).ingest(DATASET, vec![EventBatch::from_events(&schema, &events)], None).await.unwrap();
    wait_until("the batch is visible", async || cluster.get_state().published.sequence >= receipt.sequence).await;
    let (mut export, mut exported_events) = (cluster.node(0).export(DATASET, None).await.unwrap(), Vec::new());
    while let Some(batch) = export.read_batch().await.unwrap() {
        assert!(batch.len() * DOCUMENT_BYTES <= page_bytes + DOCUMENT_BYTES, "a batch has {} rows", batch.len());
        exported_events.extend(batch.iter_events());
    }
    assert!(exported_events == events);
}

#[tokio::test(start_paused = true)]
async fn a_displaced_member_stays_a_holder_of_its_segments() {
    let mut config = create_config();
    config.catalog.repair_delay = Duration::from_secs(3600);
    let mut cluster = Cluster::start(4, config).await;
    // The node that moves must be no voter, which would wait for the dead one.
    cluster.node(0).remove_node(&Cluster::get_address(3)).await.unwrap();
    cluster.ingest(0, 0..200).await;
    let node_id = cluster.node(2).catalog().node_id();
    for index in [2, 3] {
        cluster.cut_power(index).await;
    }
    cluster.disks.swap(2, 3);
    cluster.start_node(2).await;
    wait_until("the address is taken", async || cluster.get_state().is_displaced(node_id)).await;
    sleep(Duration::from_secs(30)).await;
    assert!(cluster.get_state().segments.values().any(|segment| segment.holders.contains(&node_id)));
    cluster.node(0).remove_node(&node_id.to_string()).await.unwrap();
}
