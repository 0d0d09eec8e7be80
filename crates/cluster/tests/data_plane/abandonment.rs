//! Continuing without data whose copies are all lost.

use std::time::Duration;

use tokio::time::sleep;
use userseq_catalog::{AbandonNodes, ChangePlacement, Loss, LostCommits, LostInterval};
use userseq_cluster::{CommitOptions, NodeConfig};
use userseq_model::{ConflictPolicy, DeletionFilter, ErrorCode, Event, EventBatch, HashRange, Sequence};
use userseq_storage::{Disk, MemoryDisk};

use crate::harness::*;

const COUNT_QUERY: &str = r#"{"type": "count"}"#;

/// Starts two replica groups. Returns the nodes of the one with the voters, then those of the other, which writes the log.
pub async fn start_two_groups() -> (Cluster, Vec<usize>, Vec<usize>) {
    start_two_groups_with(create_config()).await
}

pub async fn start_two_groups_with(config: NodeConfig) -> (Cluster, Vec<usize>, Vec<usize>) {
    let cluster = Cluster::start(6, config).await;
    let (voters, others) =
        (0..6).partition(|index| cluster.get_state().voters.contains(cluster.node(*index).catalog().node_id()));
    (cluster, voters, others)
}

pub async fn destroy_nodes(cluster: &mut Cluster, indexes: &[usize]) {
    for &index in indexes {
        cluster.cut_power(index).await;
    }
    let count_down_nodes = || cluster.get_state().members.values().filter(|member| !member.is_up()).count();
    wait_until("the nodes are down", async || count_down_nodes() == indexes.len()).await;
}

/// Abandons the data of `lost_indexes` through node `index`. Checks that every node then has exactly the events that
/// the returned losses do not name, that writes resume, and that answers carry a warning.
async fn abandon_and_check(cluster: &mut Cluster, index: usize, lost_indexes: &[usize]) -> Vec<Loss> {
    let lost_nodes: Vec<String> = lost_indexes.iter().copied().map(Cluster::get_address).collect();
    for _ in 0..2 {
        retry(async || cluster.node(index).abandon_data(&lost_nodes).await).await;
    }
    let state = cluster.get_state();
    let dataset_id = state.datasets[DATASET].id;
    for commit in &mut cluster.commits {
        let is_kept = |event: &Event| {
            let hash = event.user_id.as_id().hash_user();
            !state.is_commit_lost(dataset_id, HashRange::new(hash, hash), Sequence(commit.sequence))
        };
        let events: Vec<Event> = commit.batches.iter().flat_map(EventBatch::iter_events).filter(is_kept).collect();
        commit.batches = vec![EventBatch::from_events(&create_schema(), &events)];
    }
    cluster.ingest(index, 0..50).await;
    cluster.load(index, 5_000..5_100).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.wait_until_healthy().await;
    cluster.check_events().await;
    let warnings = cluster.node(index).query(DATASET, COUNT_QUERY).await.unwrap().warnings.clone();
    let losses = state.get_losses(dataset_id).to_vec();
    assert_eq!(warnings.iter().any(|warning| warning.contains("incomplete")), !losses.is_empty(), "{warnings:?}");
    losses
}

/// Returns the share of the users, in percent, who lost exactly `commits`.
fn get_lost_percentage(losses: &[Loss], commits: &LostCommits) -> u128 {
    let width: u128 = losses.iter().filter(|loss| loss.commits == *commits).map(|loss| loss.range.width()).sum();
    100 * width / HashRange::FULL.width()
}

/// Returns the loss of every commit up to the first of `cluster`, without a source.
fn describe_first_commit(cluster: &Cluster) -> LostCommits {
    let through = Sequence(cluster.commits[0].sequence);
    LostCommits::Interval(LostInterval { after: Sequence::ZERO, through, source: None })
}

fn block_links(cluster: &Cluster, sources: &[usize], destinations: &[usize]) {
    for (&source, &destination) in
        sources.iter().flat_map(|source| destinations.iter().map(move |other| (source, other)))
    {
        cluster.network.block_link(&Cluster::get_address(source), &Cluster::get_address(destination));
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_group_loses_its_users_only_and_its_nodes_do_not_return() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    let snapshot = cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    destroy_nodes(&mut cluster, &lost).await;
    let node = cluster.node(kept[0]).clone();
    assert_eq!(node.query(DATASET, COUNT_QUERY).await.unwrap_err().code, ErrorCode::PartitionUnavailable);
    for (named_index, expected_index) in [(lost[0], lost[1]), (kept[1], kept[1])] {
        let error = node.abandon_data(&[Cluster::get_address(named_index)]).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidRequest);
        assert!(error.message.contains(&Cluster::get_address(expected_index)), "{error}");
    }
    node.abandon_data(&Vec::from_iter(lost.iter().copied().map(Cluster::get_address))).await.unwrap();
    sleep(Duration::from_secs(3)).await;
    let old_query = format!(r#"{{"type": "count", "snapshot": {snapshot}}}"#);
    assert_eq!(node.query(DATASET, &old_query).await.unwrap_err().code, ErrorCode::PartitionUnavailable);

    let losses = abandon_and_check(&mut cluster, kept[0], &lost).await;
    assert_eq!((losses.len(), get_lost_percentage(&losses, &describe_first_commit(&cluster))), (1, 50));
    cluster.start_node(lost[0]).await;
    cluster.ingest(kept[0], 600..700).await;
    cluster.check_events().await;
    assert!(!cluster.get_state().is_up(cluster.node(lost[0]).catalog().node_id()));
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_no_replica_has_read_is_lost_for_the_other_users_too() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.ingest(lost[0], 400..500).await;
    cluster.check_events().await;
    // Its epoch closes after its holders have died.
    let sequence = cluster.ingest(lost[0], 500..600).await;
    destroy_nodes(&mut cluster, &lost).await;
    let kept_sequence = cluster.ingest(kept[0], 550..700).await;
    let losses = abandon_and_check(&mut cluster, kept[0], &lost).await;
    assert_eq!(get_lost_percentage(&losses, &LostCommits::Only(vec![Sequence(sequence)])), 50, "{losses:?}");
    let state = cluster.get_state();
    let is_lost = |loss: &Loss| state.is_commit_lost(state.datasets[DATASET].id, loss.range, Sequence(kept_sequence));
    assert!(!losses.iter().any(is_lost), "a batch that the log still had is lost: {losses:?}");
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_one_replica_has_applied_is_copied_from_it() {
    let (mut cluster, mut kept, lost) = start_two_groups().await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    kept.sort_by_key(|index| cluster.get_state().leader != Some(cluster.node(*index).catalog().node_id()));
    block_links(&cluster, &kept[1..], &lost);
    cluster.ingest(lost[0], 400..500).await;
    sleep(Duration::from_millis(1_500)).await;
    destroy_nodes(&mut cluster, &lost).await;
    let losses = abandon_and_check(&mut cluster, kept[1], &lost).await;
    for commits in [describe_first_commit(&cluster), LostCommits::Only(vec![Sequence(cluster.commits[1].sequence)])] {
        assert_eq!((losses.len(), get_lost_percentage(&losses, &commits)), (2, 50), "{losses:?}");
    }
    assert_eq!(losses[0].range, losses[1].range);
}

#[tokio::test(start_paused = true)]
async fn a_dataset_that_is_still_in_the_log_loses_only_the_staged_slices() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    let sequence = cluster.load(kept[0], 0..400).await;
    destroy_nodes(&mut cluster, &lost).await;
    cluster.ingest(kept[0], 350..500).await;
    let losses = abandon_and_check(&mut cluster, kept[0], &lost).await;
    assert_eq!(
        (losses.len(), get_lost_percentage(&losses, &LostCommits::Only(vec![Sequence(sequence)]))),
        (1, 50),
        "{losses:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn nothing_is_lost_while_one_replica_survives() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.ingest(lost[0], 400..500).await;
    destroy_nodes(&mut cluster, &lost[..2]).await;
    assert_eq!(abandon_and_check(&mut cluster, kept[0], &lost[..2]).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_group_that_returns_with_empty_disks_needs_no_node_named() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    for index in lost {
        cluster.restart_on_disk(index, MemoryDisk::new()).await;
    }
    sleep(Duration::from_secs(10)).await;
    let losses = abandon_and_check(&mut cluster, kept[0], &[]).await;
    assert_eq!(get_lost_percentage(&losses, &describe_first_commit(&cluster)), 50);
    wait_until("the old members are forgotten", async || cluster.get_state().members.len() == 6).await;
}

#[tokio::test(start_paused = true)]
async fn a_single_node_continues_without_its_damaged_partition() {
    let mut cluster = Cluster::start(1, create_config()).await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    let path = cluster.list_files(0, "replicas/").into_iter().find(|path| path.ends_with(".run")).unwrap();
    cluster.disks[0].corrupt_byte(&path, 0).unwrap();
    let is_unavailable = async || cluster.node(0).get_status().await.unwrap().unavailable_partitions == 1;
    wait_until("the scrub finds the damage", is_unavailable).await;
    let losses = abandon_and_check(&mut cluster, 0, &[]).await;
    assert_eq!(get_lost_percentage(&losses, &describe_first_commit(&cluster)), 50);
}

/// Restores one node of a lost group from a copy of its disk that precedes `commit`, and the log floor.
async fn restore_older_replica(cluster: &mut Cluster, lost: &[usize], commit: impl AsyncFnOnce(&mut Cluster)) {
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    let old_disk = cluster.disks[lost[0]].fork();
    commit(cluster).await;
    wait_until("the log is truncated", async || cluster.get_state().log_floor == cluster.get_state().last_sequence)
        .await;
    destroy_nodes(cluster, lost).await;
    cluster.disks[lost[0]] = old_disk;
    cluster.start_node(lost[0]).await;
    wait_until("the node is ready", async || cluster.node(lost[0]).check_ready().is_ok()).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_below_the_log_floor_loses_only_the_commits_that_it_lacks() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    restore_older_replica(&mut cluster, &lost, async |cluster| _ = cluster.ingest(0, 400..500).await).await;
    cluster.ingest(kept[0], 500..600).await;
    let losses = abandon_and_check(&mut cluster, kept[0], &lost[1..]).await;
    let [after, through] = [0, 1].map(|index| Sequence(cluster.commits[index].sequence));
    let interval = LostInterval { after, through, source: Some((Default::default(), after)) };
    assert_eq!((losses.len(), get_lost_percentage(&losses, &LostCommits::Interval(interval))), (1, 50), "{losses:?}");
    cluster.cut_power(lost[0]).await;
    cluster.start_node(lost[0]).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_below_the_log_floor_keeps_the_tables_that_it_has() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    let save_audience = async |cluster: &Cluster, name| {
        let options = CommitOptions::new(ConflictPolicy::Fail);
        let principal = userseq_model::Principal::for_node();
        cluster
            .node(0)
            .save_audience(
                &principal,
                DATASET,
                userseq_cluster::TableDefinition::for_audience(name),
                r#"{"type": "users"}"#,
                options,
            )
            .await
            .unwrap();
    };
    cluster.load(0, 400..500).await;
    cluster.wait_until_log_is_truncated().await;
    save_audience(&cluster, "earlier").await;
    restore_older_replica(&mut cluster, &lost, async |cluster| save_audience(cluster, "later").await).await;
    abandon_and_check(&mut cluster, kept[0], &lost[1..]).await;
    let count_members = async |name| {
        let query_json = format!(r#"{{"type": "count", "breakdown": ["{name}.is_member"]}}"#);
        cluster.node(kept[0]).query(DATASET, &query_json).await.map(drop)
    };
    assert_eq!(count_members("earlier").await, Ok(()));
    assert!(count_members("later").await.unwrap_err().message.contains("has lost rows"));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lacks_an_erasure_is_neither_used_nor_deleted() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    let erase_user = async |cluster: &mut Cluster| {
        let filter = DeletionFilter::Users(["7".to_owned()].into());
        cluster.node(0).delete_events(DATASET, filter, None).await.unwrap();
    };
    restore_older_replica(&mut cluster, &lost, erase_user).await;
    let paths = cluster.list_files(lost[0], "replicas/");
    let error = cluster.node(kept[0]).abandon_data(&[lost[1], lost[2]].map(Cluster::get_address)).await.unwrap_err();
    assert!(error.code == ErrorCode::Conflict && error.message.contains(&Cluster::get_address(lost[0])), "{error}");
    sleep(Duration::from_secs(10)).await;
    assert_eq!(cluster.list_files(lost[0], "replicas/"), paths);
}

#[tokio::test(start_paused = true)]
async fn a_single_node_continues_without_its_damaged_segment() {
    let mut cluster = Cluster::start(1, create_config()).await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    let sequence = cluster.ingest(0, 400..500).await;
    cluster.check_events().await;
    cluster.cut_power(0).await;
    for path in cluster.list_files(0, "slices/") {
        cluster.disks[0].corrupt_byte(&path, 8).unwrap();
    }
    cluster.start_node(0).await;
    cluster.ingest(0, 500..600).await;
    assert_eq!(cluster.node(0).get_status().await.unwrap().unavailable_partitions, 2);
    let losses = abandon_and_check(&mut cluster, 0, &[]).await;
    assert_eq!(get_lost_percentage(&losses, &LostCommits::Only(vec![Sequence(sequence)])), 100, "{losses:?}");
}

#[tokio::test(start_paused = true)]
async fn a_single_node_keeps_the_runs_of_a_store_without_a_manifest() {
    let mut cluster = Cluster::start(1, create_config()).await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.cut_power(0).await;
    let path = cluster.list_files(0, "replicas/").into_iter().find(|path| path.ends_with("manifest")).unwrap();
    let manifest = cluster.disks[0].read(&path).unwrap();
    cluster.disks[0].remove_file(&path).unwrap();
    cluster.start_node(0).await;
    sleep(Duration::from_secs(10)).await;
    cluster.cut_power(0).await;
    cluster.disks[0].write_atomic(&path, &manifest).unwrap();
    cluster.start_node(0).await;
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_time_to_live_does_not_excuse_a_replica_that_lacks_a_later_cutoff() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    let delete_old_events = async |cluster: &mut Cluster| {
        let century = Duration::from_secs(100 * 365 * 86_400);
        cluster.node(0).set_time_to_live(DATASET, Some(century), None).await.unwrap();
        cluster.node(0).delete_events(DATASET, DeletionFilter::Before(1), None).await.unwrap();
    };
    restore_older_replica(&mut cluster, &lost, delete_old_events).await;
    let error = cluster.node(kept[0]).abandon_data(&[lost[1], lost[2]].map(Cluster::get_address)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Conflict, "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_replacement_does_not_outlast_the_loss_of_an_interval() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    let load_id = cluster.node(0).begin_load_of_input(DATASET, None, None, Some(0..1000)).await.unwrap().load_id;
    restore_older_replica(&mut cluster, &lost, async |cluster| _ = cluster.ingest(0, 400..500).await).await;
    abandon_and_check(&mut cluster, kept[0], &lost[1..]).await;
    assert_eq!(cluster.node(kept[0]).commit_load(load_id).await.unwrap_err().code, ErrorCode::NotFound);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_removes_no_node() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    let delete_events = async |cluster: &mut Cluster| {
        cluster.node(0).delete_events(DATASET, DeletionFilter::Before(1), None).await.unwrap();
    };
    restore_older_replica(&mut cluster, &lost, delete_events).await;
    let error = cluster.node(kept[0]).abandon_data(&[lost[1], lost[2]].map(Cluster::get_address)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Conflict, "{error}");
    cluster.start_node(lost[1]).await;
    sleep(Duration::from_secs(10)).await;
    assert!(!cluster.list_files(lost[1], "replicas/").is_empty(), "the last current copy is deleted");
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_node_keeps_its_stores_until_the_loss_is_recorded() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    let node_ids = lost.iter().map(|index| cluster.node(*index).catalog().node_id()).collect();
    destroy_nodes(&mut cluster, &lost).await;
    let paths = cluster.list_files(lost[0], "replicas/");
    // The command is interrupted after its first commit.
    cluster.node(kept[0]).catalog().propose(AbandonNodes { node_ids }).await.unwrap();
    cluster.start_node(lost[0]).await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(cluster.list_files(lost[0], "replicas/"), paths);

    retry(async || cluster.node(kept[0]).abandon_data(&[]).await).await;
    wait_until("the stores are removed", async || cluster.list_files(lost[0], "replicas/").is_empty()).await;
}

/// Stops a node until its partitions are rebuilt elsewhere, runs `commit`, destroys their replicas and starts the node.
/// Returns the cluster, the index of that node and those of the destroyed ones.
async fn start_former_replica(commit: impl AsyncFnOnce(&mut Cluster, usize)) -> (Cluster, usize, Vec<usize>) {
    let (mut cluster, voters, others) = start_two_groups().await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    let (index, node_id) = (others[0], cluster.node(others[0]).catalog().node_id());
    cluster.cut_power(index).await;
    wait_until("the partitions are rebuilt", async || !cluster.get_state().refers_to(node_id)).await;
    commit(&mut cluster, voters[0]).await;
    wait_until("the log is truncated", async || cluster.get_state().log_floor == cluster.get_state().last_sequence)
        .await;
    let lost = vec![others[1], others[2], (index + 3) % 6];
    for &lost_index in &lost {
        cluster.cut_power(lost_index).await;
    }
    wait_until("no replica is up", async || cluster.get_state().count_unavailable_partitions() > 0).await;
    let paths = cluster.disks[index].list("replicas").unwrap();
    cluster.start_node(index).await;
    sleep(Duration::from_secs(20)).await;
    assert_eq!(cluster.disks[index].list("replicas").unwrap(), paths);
    (cluster, index, lost)
}

#[tokio::test(start_paused = true)]
async fn nothing_is_lost_while_a_former_replica_has_every_commit() {
    let (mut cluster, index, lost) = start_former_replica(async |_, _| {}).await;
    assert_eq!(abandon_and_check(&mut cluster, index, &lost).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_former_replica_loses_only_the_commits_that_it_lacks_and_is_purged_afterwards() {
    let (mut cluster, index, lost) =
        start_former_replica(async |cluster, index| _ = cluster.ingest(index, 400..500).await).await;
    let losses = abandon_and_check(&mut cluster, index, &lost).await;
    let [after, through] = [0, 1].map(|index| Sequence(cluster.commits[index].sequence));
    let interval = LostInterval { after, through, source: Some((Default::default(), after)) };
    assert_eq!((losses.len(), get_lost_percentage(&losses, &LostCommits::Interval(interval))), (1, 50), "{losses:?}");
    let node = cluster.node(index);
    let sequence = node.delete_events(DATASET, DeletionFilter::Users(["7".to_owned()].into()), None).await.unwrap();
    wait_until("the purge is complete", async || node.list_unpurged_nodes(sequence).await.unwrap().is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn a_former_replica_that_lacks_an_erasure_is_kept_until_a_replica_returns() {
    let (mut cluster, index, lost) = start_former_replica(erase_user).await;
    let (node, address) = (cluster.node(index).clone(), Cluster::get_address(index));
    let error = node.abandon_data(&Vec::from_iter(lost.iter().copied().map(Cluster::get_address))).await.unwrap_err();
    assert!(error.code == ErrorCode::Conflict && error.message.contains(&address), "{error}");
    let sequence = cluster.get_state().last_sequence;
    let is_purged = async || node.list_unpurged_nodes(sequence).await.unwrap().iter().all(|it| it.address != address);
    assert!(!is_purged().await);
    for lost_index in lost {
        cluster.start_node(lost_index).await;
    }
    wait_until("the former replica is purged", is_purged).await;
}

#[tokio::test(start_paused = true)]
async fn a_former_replica_supplies_split_partitions_to_nodes_with_empty_disks() {
    let split_partitions = async |cluster: &mut Cluster, index| {
        let state = cluster.get_state();
        let halves = Vec::from_iter(state.placement.partitions.iter().flat_map(|partition| partition.range.split(2)));
        let command = ChangePlacement::split_partitions(&state, &halves).unwrap();
        cluster.node(index).catalog().propose(command).await.unwrap();
    };
    let (mut cluster, index, lost) = start_former_replica(split_partitions).await;
    for lost_index in lost {
        cluster.disks[lost_index] = MemoryDisk::new();
        cluster.start_node(lost_index).await;
    }
    sleep(Duration::from_secs(10)).await;
    assert_eq!(abandon_and_check(&mut cluster, index, &[]).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_acknowledged_during_the_command_is_not_lost() {
    for delay_millis in 0..30 {
        let (mut cluster, kept, lost) = start_two_groups().await;
        cluster.load(0, 0..400).await;
        cluster.wait_until_log_is_truncated().await;
        destroy_nodes(&mut cluster, &lost).await;
        let (node, lost_nodes) =
            (cluster.node(kept[0]).clone(), Vec::from_iter(lost.into_iter().map(Cluster::get_address)));
        let ingest_batch = async {
            sleep(Duration::from_millis(delay_millis)).await;
            cluster.ingest(kept[1], 400..500).await
        };
        let (sequence, ()) = tokio::join!(ingest_batch, retry(async || node.abandon_data(&lost_nodes).await));
        let state = cluster.get_state();
        let dataset_id = state.datasets[DATASET].id;
        for loss in state.get_losses(dataset_id) {
            assert!(
                !state.is_commit_lost(dataset_id, loss.range, Sequence(sequence)),
                "commit {sequence} is in {loss:?}"
            );
        }
        cluster.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_replica_passes_a_replacement_whose_base_is_lost() {
    let (mut cluster, kept, lost) = start_two_groups().await;
    cluster.load(0, 0..400).await;
    let load_id = cluster.node(0).begin_load_of_input(DATASET, None, None, Some(0..i64::MAX)).await.unwrap().load_id;
    cluster.ingest(0, 400..500).await;
    cluster.wait_until_log_is_truncated().await;
    let batches = vec![create_batch(0..400, 9)];
    cluster.stage_part(0, load_id, 0, 7, &batches).await;
    cluster.commit_load(0, (load_id, batches)).await;
    destroy_nodes(&mut cluster, &lost).await;
    assert!(!abandon_and_check(&mut cluster, kept[0], &lost).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_former_replica_that_lacks_an_erasure_is_not_copied() {
    let (mut cluster, index, lost) = start_former_replica(erase_user).await;
    for lost_index in lost {
        cluster.disks[lost_index] = MemoryDisk::new();
        cluster.start_node(lost_index).await;
    }
    sleep(Duration::from_secs(30)).await;
    let error = cluster.node(index).abandon_data(&[]).await.unwrap_err();
    assert!(error.code == ErrorCode::Conflict && error.message.contains(&Cluster::get_address(index)), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_store_of_a_former_replica_is_refused() {
    let (cluster, index, lost) = start_former_replica(async |_, _| {}).await;
    for path in cluster.list_files(index, "replicas/").iter().filter(|path| path.ends_with(".run")) {
        cluster.disks[index].corrupt_byte(path, 0).unwrap();
    }
    let addresses = Vec::from_iter(lost.into_iter().map(Cluster::get_address));
    let error = cluster.node(index).abandon_data(&addresses).await.unwrap_err();
    assert!(error.code == ErrorCode::Conflict && error.message.contains("it is damaged"), "{error}");
}

async fn erase_user(cluster: &mut Cluster, index: usize) {
    let filter = DeletionFilter::Users(["7".to_owned()].into());
    cluster.node(index).delete_events(DATASET, filter, None).await.unwrap();
}
