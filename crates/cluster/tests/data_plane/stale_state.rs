//! Requests to a node or replica that has yet to learn of something that the cluster has acknowledged.

use std::time::Duration;

use tokio::time::sleep;
use userseq_catalog::{LoadId, SealLoad};
use userseq_model::{DeletionFilter, ErrorCode, EventSelection, HashRange, MICROS_PER_DAY, Sequence};

use crate::harness::*;
use crate::ingest::create_typed_batch;

/// Returns the indexes of the leader and of another of three nodes.
fn find_leader_and_follower(cluster: &Cluster) -> (usize, usize) {
    let leader_id = cluster.get_state().leader;
    let leader = (0..3).find(|index| Some(cluster.node(*index).catalog().node_id()) == leader_id).unwrap();
    (leader, (leader + 1) % 3)
}

#[tokio::test(start_paused = true)]
async fn the_limit_of_event_types_does_not_count_those_that_another_node_has_cleared() {
    let cluster = Cluster::start(3, create_config()).await;
    let (leader, follower) = find_leader_and_follower(&cluster);
    cluster.node(follower).ingest(DATASET, vec![create_typed_batch(0..9_990)], None).await.unwrap();
    cluster.hosts[&follower].pause();
    let selection = EventSelection::new(0..userseq_model::MAX_TIMESTAMP, None, &create_schema()).unwrap();
    cluster.node(leader).delete_events(DATASET, DeletionFilter::Events(selection), None).await.unwrap();
    let mut write = Box::pin(cluster.node(follower).ingest(DATASET, vec![create_typed_batch(20_000..20_100)], None));
    assert!(futures::poll!(&mut write).is_pending());
    cluster.hosts[&follower].resume();
    write.await.unwrap();
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_with_a_slow_clock_renews_an_old_snapshot_that_it_returns() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let (leader, follower) = find_leader_and_follower(&cluster);
    cluster.hosts[&follower].set_clock_offset(-MICROS_PER_DAY);
    cluster.ingest(leader, 0..100).await;
    cluster.check_events().await;
    let node = cluster.node(follower).clone();
    let mut query = Box::pin(node.query(DATASET, r#"{"type": "count"}"#));
    cluster.ingest(leader, 100..200).await;
    assert!(futures::poll!(&mut query).is_pending());
    // Longer than the margin of the retention, and too short for the renewals of a running query.
    sleep(Duration::from_millis(1900)).await;
    let snapshot = query.await.unwrap().snapshot;
    assert!(snapshot < cluster.get_state().published.sequence.0);
    sleep(create_config().catalog.snapshot_retention).await;
    assert!(cluster.get_state().find_snapshot(Sequence(snapshot)).is_some());
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_part_of_an_unpublished_sequence_is_refused_or_has_exactly_its_commits() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let first_sequence = cluster.ingest(0, 0..100).await;
    cluster.node(0).create_pin(DATASET, 1, None, Duration::from_secs(600)).await.unwrap();
    let mut last_sequence = first_sequence;
    for first_id in (100..1000).step_by(100) {
        last_sequence = cluster.ingest(0, first_id..first_id + 100).await;
    }
    sleep(Duration::from_secs(5)).await;
    cluster.ingest(0, 1000..1100).await;
    sleep(3 * create_config().catalog.snapshot_retention).await;
    let mut refusal_count = 0;
    for sequence in first_sequence..=last_sequence {
        match cluster.node(0).export_range(DATASET, Sequence(sequence), HashRange::FULL, None).await {
            Ok(export) => cluster.compare_events(&read_events(export).await.unwrap(), sequence),
            Err(error) => {
                assert!(error.code == ErrorCode::SnapshotExpired && sequence > first_sequence, "{error}");
                refusal_count += 1;
            }
        }
    }
    assert!(refusal_count > 0);
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_node_aborts_the_load_of_its_audience_and_none_of_a_client() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let table = userseq_cluster::TableDefinition::for_audience("crm");
    let node = cluster.node(1).clone();
    let client_load_id = node.begin_table_load(DATASET, table, None).await.unwrap().load_id;
    let options = userseq_cluster::CommitOptions::new(userseq_model::ConflictPolicy::Fail);
    let principal = userseq_model::Principal::for_node();
    let mut save = Box::pin(node.save_audience(
        &principal,
        DATASET,
        userseq_cluster::TableDefinition::for_audience("all"),
        r#"{"type": "users"}"#,
        options,
    ));
    tokio::select! {
        biased;
        _ = node.catalog().wait_until(|state| state.loads.values().any(|load| load.parts.len() == 1)) => {}
        _ = &mut save => panic!("the part is finished first"),
    }
    cluster.cut_power(1).await;
    drop(save);
    cluster.start_node(1).await;
    wait_until("the load is aborted", async || cluster.get_state().loads.keys().map(|id| id.0).eq([client_load_id]))
        .await;
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn a_load_counts_the_events_that_its_replicas_have_yet_to_replay() {
    let mut config = create_config();
    config.settings.flush_interval = Duration::from_secs(600);
    let mut cluster = Cluster::start(3, config).await;
    for first_id in (0..3000).step_by(100) {
        cluster.ingest(0, first_id..first_id + 100).await;
        sleep(Duration::from_secs(2)).await;
    }
    let (load_id, _) = cluster.stage_load(0, 2900..3000).await;
    cluster.node(0).catalog().propose(SealLoad { load_id: LoadId(load_id) }).await.unwrap();
    for index in 0..3 {
        cluster.cut_power(index).await;
    }
    for index in 0..3 {
        cluster.start_node(index).await;
    }
    let receipt = retry(async || cluster.node(0).commit_load(load_id).await).await;
    assert_eq!(receipt.report.unwrap().replaced_count, 100);
    cluster.shut_down().await;
}
