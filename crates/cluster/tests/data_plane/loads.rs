//! Bulk loads.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use userseq_catalog::{LoadId, LoadPart, SealLoad};
use userseq_cluster::{SliceAddress, TableDefinition};
use userseq_model::{ErrorCode, Id, Property, PropertyType, USER_KEY};
use userseq_storage::{Disk, MemoryDisk};

use crate::harness::*;

const FIRST_SLICE: SliceAddress = SliceAddress { part: 0, attempt: 1, slice_index: 0 };

#[tokio::test(start_paused = true)]
async fn parts_are_ordered_by_number_and_the_first_finished_attempt_counts() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.ingest(0, 0..150).await;
    let load_id = cluster.node(0).begin_load(DATASET, Some("nightly")).await.unwrap().load_id;
    let parts = [vec![create_batch(100..200, 10), create_batch(190..210, 11)], vec![create_batch(150..300, 20)]];
    cluster.node(1).add_load_slice(load_id, FIRST_SLICE, encode_slice(&create_batch(500..600, 30))).await.unwrap();
    cluster.stage_part(2, load_id, 5, 2, &parts[1]).await;
    cluster.stage_part(1, load_id, 0, 3, &parts[0]).await;
    cluster.stage_part(0, load_id, 0, 4, &[create_batch(600..720, 40)]).await;
    let other_part = LoadPart { attempt: 6, slice_count: 0, event_count: 0 };
    assert_eq!(cluster.node(0).finish_load_part(load_id, 0, other_part).await.unwrap_err().code, ErrorCode::Conflict);
    cluster.stage_part(0, load_id, 9, 5, &[]).await;
    cluster.check_events().await;

    let resumed_load = cluster.node(2).begin_load(DATASET, Some("nightly")).await.unwrap();
    assert_eq!((resumed_load.load_id, resumed_load.finished_parts), (load_id, vec![0, 5, 9]));
    let sequence = cluster.commit_load(1, (load_id, parts.concat())).await;
    let receipt = cluster.node(2).commit_load(load_id).await.unwrap();
    assert_eq!((receipt.sequence.0, receipt.event_count), (sequence, 270));
    assert_eq!(cluster.node(0).begin_load(DATASET, Some("nightly")).await.unwrap().committed, Some(receipt));
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_the_staging_copies_it_from_a_peer() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.cut_power(2).await;
    let load = cluster.stage_load(0, 0..300).await;
    cluster.start_node(2).await;
    cluster.wait_until_healthy().await;
    cluster.cut_power(1).await;
    cluster.commit_load(0, load).await;
    cluster.check_events().await;
    cluster.start_node(1).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_load_survives_splits_and_moves_between_its_staging_and_its_commit() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.ingest(0, 0..100).await;
    let load = cluster.stage_load(0, 50..400).await;
    for _ in 0..6 {
        cluster.add_node().await;
    }
    let is_spread = async || cluster.node(0).get_status().await.unwrap().nodes.iter().all(|node| node.event_count > 0);
    wait_until("nine nodes have joined", async || cluster.get_state().members.len() == 9).await;
    wait_until("every node stores events", is_spread).await;
    cluster.commit_load(7, load).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn aborted_and_abandoned_loads_leave_nothing() {
    let mut config = create_config();
    config.catalog.load_timeout = Duration::from_secs(20);
    let cluster = Cluster::start(3, config).await;
    let (aborted_id, _) = cluster.stage_load(0, 0..100).await;
    let (abandoned_id, _) = cluster.stage_load(1, 100..200).await;
    assert_eq!(cluster.list_files(2, "slices/").len(), 4);
    cluster.node(2).abort_load(aborted_id).await.unwrap();
    let is_collected = async || (0..3).all(|index| cluster.list_files(index, "slices/").is_empty());
    wait_until("the staged slices are deleted", is_collected).await;
    for load_id in [aborted_id, abandoned_id] {
        assert_eq!(cluster.node(0).commit_load(load_id).await.unwrap_err().code, ErrorCode::NotFound);
    }
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_load_with_a_missing_or_malformed_slice_is_rejected_and_delays_no_live_batch() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let node = cluster.node(0).clone();
    let load_id = node.begin_load(DATASET, None).await.unwrap().load_id;
    let slice = encode_slice(&create_batch(0..100, 0));
    let error = node.add_load_slice(load_id, FIRST_SLICE, slice.slice(1..)).await.unwrap_err();
    assert!(error.code == ErrorCode::InvalidRequest && error.message.contains("slice 0 of part 0"), "{error}");

    node.add_load_slice(load_id, FIRST_SLICE, slice).await.unwrap();
    node.finish_load_part(load_id, 0, LoadPart { attempt: 1, slice_count: 2, event_count: 200 }).await.unwrap();
    let error = node.commit_load(load_id).await.unwrap_err();
    assert!(error.code == ErrorCode::InvalidRequest && error.message.contains("slice 1 of part 0"), "{error}");
    cluster.ingest(1, 0..10).await;
    cluster.load(2, 5..20).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_slices_share_a_file_that_outlasts_a_power_loss_and_a_discarded_attempt() {
    let mut cluster = Cluster::start(1, create_config()).await;
    let node = cluster.node(0).clone();
    let load_id = node.begin_load(DATASET, None).await.unwrap().load_id;
    let batches: Vec<_> = (0..8).map(|index| create_batch(index * 50..index * 50 + 60, index)).collect();
    let discarded_batch = create_batch(900..950, 9);
    let slices = (0..).map(|slice_index| SliceAddress { slice_index, ..FIRST_SLICE }).zip(&batches);
    let slices = slices.chain([(SliceAddress { attempt: 2, ..FIRST_SLICE }, &discarded_batch)]);
    try_join_all(slices.map(|(address, batch)| node.add_load_slice(load_id, address, encode_slice(batch))))
        .await
        .unwrap();
    assert!(cluster.list_files(0, "slices/").len() <= 2);
    node.finish_load_part(load_id, 0, LoadPart { attempt: 1, slice_count: 8, event_count: 480 }).await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.cut_power(0).await;
    cluster.start_node(0).await;
    cluster.commit_load(0, (load_id, batches)).await;
    cluster.check_events().await;
    wait_until("the staged slices are deleted", async || cluster.list_files(0, "slices/").is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn the_removal_of_a_node_names_the_open_load_that_holds_it() {
    let mut cluster = Cluster::start(4, create_config()).await;
    let load = cluster.stage_load(0, 0..100).await;
    let error = cluster.node(0).remove_node(&Cluster::get_address(3)).await.unwrap_err();
    assert!(error.message.contains(&format!("open load {} of dataset {DATASET:?}", load.0)), "{error}");
    cluster.commit_load(0, load).await;
    cluster.node(0).remove_node(&Cluster::get_address(3)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_removal_of_a_node_names_the_sealed_load_that_holds_it() {
    let cluster = Cluster::start(4, create_config()).await;
    let (load_id, _) = cluster.stage_load(0, 0..100).await;
    cluster.node(0).catalog().propose(SealLoad { load_id: LoadId(load_id) }).await.unwrap();
    let error = cluster.node(0).remove_node(&Cluster::get_address(3)).await.unwrap_err();
    assert!(error.message.contains(&format!("load {load_id} of dataset {DATASET:?}")), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_key_returns_only_the_load_of_the_same_request() {
    let cluster = Cluster::start(1, create_config()).await;
    let node = cluster.node(0);
    // The fingerprint, and for a table its key and its column.
    let requests = [
        (None, None),
        (Some(1), None),
        (None, Some((USER_KEY, "plan"))),
        (Some(1), Some((USER_KEY, "plan"))),
        (None, Some((USER_KEY, "budget"))),
        (None, Some(("event_type", "plan"))),
    ];
    let begin_load = async |idempotency_key, (fingerprint, table): (Option<u64>, Option<(&str, &str)>)| match table {
        None => node.begin_load_of_input(DATASET, Some(idempotency_key), fingerprint, None).await,
        Some((key, column)) => {
            let columns = vec![Property { name: column.to_owned(), property_type: PropertyType::String }];
            let table = TableDefinition {
                name: "accounts".to_owned(),
                key: key.to_owned(),
                columns,
                claim: Default::default(),
            };
            node.begin_table_load_of_input(DATASET, table, Some(idempotency_key), fingerprint).await
        }
    };
    for (first_request, key) in requests.into_iter().zip(["a", "b", "c", "d", "e", "f"]) {
        let load_id = begin_load(key, first_request).await.unwrap().load_id;
        for status in ["open", "committed"] {
            for request in requests {
                let outcome = begin_load(key, request).await.map(|load| load.load_id).map_err(|error| error.code);
                let expected = if request == first_request { Ok(load_id) } else { Err(ErrorCode::Conflict) };
                assert_eq!(outcome, expected, "{request:?} after the {status} load of {first_request:?}");
            }
            node.commit_load(load_id).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_wrong_slice_count_commits_nothing() {
    let cluster = Cluster::start(3, create_config()).await;
    let node = cluster.node(0);
    for (slice_count, expected_code) in [(1, ErrorCode::Conflict), (u32::MAX, ErrorCode::InvalidRequest)] {
        let load_id = node.begin_load(DATASET, None).await.unwrap().load_id;
        for slice_index in 0..2 {
            let slice = encode_slice(&create_batch(slice_index.into()..(slice_index + 1).into(), 0));
            node.add_load_slice(load_id, SliceAddress { slice_index, ..FIRST_SLICE }, slice).await.unwrap();
        }
        node.finish_load_part(load_id, 0, LoadPart { attempt: 1, slice_count, event_count: 2 }).await.unwrap();
        assert_eq!(node.commit_load(load_id).await.unwrap_err().code, expected_code);
    }
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_copies_thousands_of_slices_that_it_missed() {
    let mut cluster = Cluster::start(3, create_config()).await;
    cluster.cut_power(2).await;
    let node = cluster.node(0).clone();
    let load_id = retry(async || node.begin_load(DATASET, None).await).await.load_id;
    let batches = Vec::from_iter((0..4100).map(|index| create_batch(index..index + 1, 0)));
    let stage_slice = async |(slice_index, batch)| {
        let address = SliceAddress { slice_index, ..FIRST_SLICE };
        retry(async || node.add_load_slice(load_id, address, encode_slice(batch)).await).await
    };
    join_all((0..).zip(&batches).map(&stage_slice)).await;
    node.finish_load_part(load_id, 0, LoadPart { attempt: 1, slice_count: 4100, event_count: 4100 }).await.unwrap();
    cluster.start_node(2).await;
    cluster.commit_load(0, (load_id, batches)).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_stands_in_for_a_replica_that_is_down() {
    let mut cluster = Cluster::start(6, create_config()).await;
    cluster.cut_power(5).await;
    let node = cluster.node(0).clone();
    let load_id = retry(async || node.begin_load(DATASET, None).await).await.load_id;
    let user_ids = Vec::from_iter((0..20).map(|index| format!("staged-user-{index:03}-x")));
    for (user_id, slice_index) in user_ids.iter().zip(0..) {
        let mut batch = create_batch(0..1, 0);
        batch.user_ids = Default::default();
        batch.user_ids.push(Id::parse(user_id));
        let address = SliceAddress { slice_index, ..FIRST_SLICE };
        retry(async || node.add_load_slice(load_id, address, encode_slice(&batch)).await).await;
        let has_user = |index: &usize| {
            let mut contents = cluster
                .list_files(*index, "slices/")
                .into_iter()
                .map(|path| cluster.disks[*index].read(&path).unwrap());
            contents.any(|content| content.windows(user_id.len()).any(|window| window == user_id.as_bytes()))
        };
        assert!((0..5).filter(has_user).count() >= 3, "{user_id}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_finished_parts_of_an_open_load_outlast_the_replacement_of_every_disk() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let load = cluster.stage_load(0, 0..300).await;
    for index in 0..3 {
        cluster.restart_on_disk(index, MemoryDisk::new()).await;
        cluster.wait_until_healthy().await;
    }
    cluster.commit_load(0, load).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_missed_the_recreation_of_a_dataset_begins_its_load() {
    let cluster = Cluster::start(3, create_config()).await;
    cluster.wait_until_healthy().await;
    let state = cluster.get_state();
    let leader_address = &state.members[&state.leader.unwrap()].peer.address;
    let leader_index = (0..3).find(|&index| Cluster::get_address(index) == *leader_address).unwrap();
    let (leader, follower_index) = (cluster.node(leader_index), (leader_index + 1) % 3);
    for index in (0..3).filter(|&index| index != follower_index) {
        cluster.network.block_link(&Cluster::get_address(index), &Cluster::get_address(follower_index));
    }
    leader.drop_dataset(DATASET, None).await.unwrap();
    let dataset_id = leader.put_dataset(DATASET, Vec::new(), None).await.unwrap().id;
    cluster.network.unblock_links();
    let follower = cluster.node(follower_index);
    assert_ne!(follower.catalog().get_state().datasets[DATASET].id, dataset_id);
    let load_id = retry(async || follower.begin_load(DATASET, None).await).await.load_id;
    assert_eq!(cluster.get_state().loads[&LoadId(load_id)].dataset_id, dataset_id);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_cannot_copy_a_finished_part_is_under_replicated_and_available() {
    let cluster = Cluster::start(3, create_config()).await;
    cluster.wait_until_healthy().await;
    let (state, node) = (cluster.get_state(), cluster.node(0));
    let followers = Vec::from_iter(state.members.values().filter(|member| Some(member.peer.id) != state.leader));
    let leader_address = &state.members[&state.leader.unwrap()].peer.address;
    let leader = cluster.node((0..3).find(|&index| Cluster::get_address(index) == *leader_address).unwrap());
    let load_id = node.begin_load(DATASET, None).await.unwrap().load_id;
    // The first follower lacks the slice, and cannot ask the second for it.
    cluster.network.block_link(&followers[0].peer.address, &followers[1].peer.address);
    leader.finish_load_part(load_id, 0, LoadPart { attempt: 1, slice_count: 1, event_count: 1 }).await.unwrap();
    let is_reported = async || leader.get_status().await.unwrap().under_replicated_partitions > 0;
    wait_until("the status counts the replica", is_reported).await;
    assert_eq!(leader.get_status().await.unwrap().unavailable_partitions, 0);
    leader.abort_load(load_id).await.unwrap();
    cluster.network.unblock_links();
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn no_ordinary_merge_takes_the_deltas_that_a_load_has_replaced() {
    let mut config = create_config();
    // Stores outside the share merge those deltas after 42 s, and no swap begins for seven minutes.
    config.settings.purge_events_per_second = 1;
    let mut cluster = Cluster::start(3, config).await;
    cluster.load(0, 0..8000).await;
    retry(async || cluster.node(0).query(DATASET, r#"{"type": "count"}"#).await).await;
    cluster.ingest(0, 8000..8400).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.load(0, 8000..8200).await;
    tokio::time::sleep(Duration::from_secs(100)).await;
    for store in (0..3).flat_map(|index| cluster.node(index).list_store_statistics()) {
        // Only the merge of replaced deltas requests the swap.
        assert!(store.layer_count == 2 && store.has_pending_swap, "{store:?}");
    }
    cluster.check_events().await;
}
