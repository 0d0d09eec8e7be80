//! The stores after a quorum override from a log that lacks commits which they have applied.

use std::time::Duration;

use tokio::time::sleep;
use userseq_catalog::LostCommits;
use userseq_cluster::NodeConfig;
use userseq_model::{ErrorCode, EventBatch, HashRange, Property, PropertyType};
use userseq_storage::MemoryDisk;

use crate::abandonment::start_two_groups_with;
use crate::harness::*;

/// A cluster of two replica groups, whose voters will be lost except for an old copy of one of their disks.
struct Scenario {
    cluster: Cluster,
    /// The leader first, and the survivor last.
    voters: Vec<usize>,
    others: Vec<usize>,
    old_disk: MemoryDisk,
    surviving_commit_count: usize,
}

impl Scenario {
    async fn start() -> Self {
        Self::start_with(create_config()).await
    }

    async fn start_with(config: NodeConfig) -> Self {
        let (cluster, mut voters, others) = start_two_groups_with(config).await;
        voters.sort_by_key(|index| cluster.get_state().leader != Some(cluster.node(*index).catalog().node_id()));
        Self { cluster, voters, others, old_disk: MemoryDisk::new(), surviving_commit_count: 0 }
    }

    async fn start_with_truncated_log() -> Self {
        let mut scenario = Self::start().await;
        scenario.cluster.load(0, 0..400).await;
        scenario.cluster.wait_until_log_is_truncated().await;
        scenario.copy_disk().await;
        scenario
    }

    async fn copy_disk(&mut self) {
        let (survivor, position) = (self.cluster.node(self.voters[2]), self.cluster.get_state().position);
        wait_until("the survivor is current", async || survivor.catalog().get_state().position >= position).await;
        self.old_disk = self.cluster.disks[self.voters[2]].fork();
        self.surviving_commit_count = self.cluster.commits.len();
    }

    async fn override_quorum(&mut self) {
        for &index in &self.voters {
            self.cluster.cut_power(index).await;
        }
        let survivor = self.voters[2];
        self.cluster.disks[survivor] = self.old_disk.clone();
        self.cluster.start_node(survivor).await;
        sleep(Duration::from_secs(3)).await;
        retry(async || Ok(self.cluster.node(survivor).catalog().override_quorum().await?)).await;
    }

    /// Checks that the lost commits are gone, that their sequences hold new ones, and that only new stores remain.
    async fn check_surviving_commits(&mut self) {
        self.cluster.commits.truncate(self.surviving_commit_count);
        for first_id in [1_000, 1_100, 1_200] {
            self.cluster.ingest(self.voters[2], first_id..first_id + 100).await;
        }
        self.cluster.check_events().await;
        self.cluster.wait_until_log_is_truncated().await;
        let is_new_store = |path: &String| path.matches('-').count() == 5;
        let has_only_new_stores = |index: &usize| self.cluster.list_files(*index, "replicas/").iter().all(is_new_store);
        wait_until("the old stores are removed", async || self.others.iter().all(has_only_new_stores)).await;
        self.cluster.check_events().await;
    }

    async fn abandon_lost_voters(&self) -> userseq_model::Result<()> {
        let count_down_nodes = || self.cluster.get_state().members.values().filter(|member| !member.is_up()).count();
        wait_until("the lost voters are down", async || count_down_nodes() == 2).await;
        let lost_nodes = [self.voters[0], self.voters[1]].map(Cluster::get_address);
        self.cluster.node(self.voters[2]).abandon_data(&lost_nodes).await
    }
}

#[tokio::test(start_paused = true)]
async fn stores_that_are_ahead_of_the_surviving_log_lose_only_the_later_commits() {
    let mut scenario = Scenario::start_with_truncated_log().await;
    scenario.cluster.ingest(scenario.voters[0], 400..500).await;
    scenario.cluster.load(scenario.voters[0], 300..450).await;
    scenario.cluster.check_events().await;
    scenario.override_quorum().await;
    scenario.check_surviving_commits().await;
}

#[tokio::test(start_paused = true)]
async fn stores_that_the_lost_history_has_split_are_joined() {
    let mut config = create_config();
    (config.catalog.max_partition_event_count, config.catalog.snapshot_retention) = (300, Duration::from_secs(60));
    let mut scenario = Scenario::start_with(config).await;
    scenario.cluster.load(0, 0..400).await;
    scenario.cluster.wait_until_log_is_truncated().await;
    scenario.copy_disk().await;
    let count_partitions = |cluster: &Cluster| cluster.get_state().placement.partitions.len();
    let surviving_count = count_partitions(&scenario.cluster);
    scenario.cluster.load(scenario.voters[0], 2_000..3_400).await;
    wait_until("the partitions are split", async || count_partitions(&scenario.cluster) >= 2 * surviving_count).await;
    sleep(Duration::from_secs(10)).await;
    scenario.cluster.check_events().await;
    scenario.override_quorum().await;
    scenario.check_surviving_commits().await;
}

#[tokio::test(start_paused = true)]
async fn stores_that_only_the_lost_placement_assigned_are_not_deleted_while_a_part_is_missing() {
    let mut config = create_config();
    (config.catalog.max_partition_event_count, config.catalog.snapshot_retention) = (300, Duration::from_secs(600));
    let mut scenario = Scenario::start_with(config).await;
    scenario.cluster.load(0, 0..400).await;
    scenario.cluster.wait_until_log_is_truncated().await;
    scenario.copy_disk().await;
    let surviving_placement = scenario.cluster.get_state().placement.clone();
    // Only one partition grows, so some of its parts move to the group of the voters, where they are lost.
    let other_id = scenario.cluster.node(scenario.others[0]).catalog().node_id();
    let partition = surviving_placement.partitions.iter().find(|partition| partition.is_stored_on(other_id)).unwrap();
    let batch = create_batch(2_000..8_000, 0);
    let events = batch.iter_events().filter(|event| partition.range.contains(event.user_id.as_id().hash_user()));
    let batches = vec![EventBatch::from_events(&create_schema(), &Vec::from_iter(events))];
    let load_id = scenario.cluster.node(0).begin_load(DATASET, None).await.unwrap().load_id;
    scenario.cluster.stage_part(0, load_id, 0, 7, &batches).await;
    scenario.cluster.commit_load(0, (load_id, batches)).await;
    let has_moved_part = async || {
        let placement = scenario.cluster.get_state().placement.clone();
        let parts = placement.find_partitions(partition.range);
        parts.iter().any(|part| part.is_stored_on(other_id)) && parts.iter().any(|part| !part.is_stored_on(other_id))
    };
    wait_until("a part has moved", has_moved_part).await;
    sleep(Duration::from_secs(30)).await;
    scenario.cluster.check_events().await;
    let others = scenario.others.clone();
    let list_runs = |cluster: &Cluster| {
        let paths = others.iter().flat_map(|index| cluster.list_files(*index, "replicas/"));
        Vec::from_iter(paths.filter(|path| path.ends_with(".run")))
    };
    let paths = list_runs(&scenario.cluster);
    scenario.override_quorum().await;
    sleep(Duration::from_secs(60)).await;
    let remaining_paths = list_runs(&scenario.cluster);
    assert!(!paths.is_empty() && paths.iter().all(|path| remaining_paths.contains(path)), "{remaining_paths:?}");
}

#[tokio::test(start_paused = true)]
async fn a_property_of_the_lost_history_keeps_its_index() {
    let mut scenario = Scenario::start().await;
    scenario.cluster.load(0, 0..400).await;
    scenario.cluster.wait_until_log_is_truncated().await;
    scenario.cluster.ingest(scenario.voters[0], 400..500).await;
    scenario.cluster.ingest(scenario.voters[0], 500..600).await;
    scenario.copy_disk().await;
    let property = Property { name: "country".to_owned(), property_type: PropertyType::String };
    scenario.cluster.node(0).put_dataset(DATASET, vec![property.clone()], None).await.unwrap();
    scenario.cluster.check_events().await;
    scenario.override_quorum().await;
    scenario.check_surviving_commits().await;
    assert_eq!(scenario.cluster.get_state().datasets[DATASET].schema.properties[1..], [property]);
}

#[tokio::test(start_paused = true)]
async fn stores_are_kept_although_the_surviving_log_begins_before_their_dataset() {
    let mut scenario = Scenario::start().await;
    scenario.cluster.load(0, 0..400).await;
    scenario.copy_disk().await;
    assert_eq!(scenario.cluster.get_state().log_floor.0, 0);
    scenario.cluster.ingest(scenario.voters[0], 400..500).await;
    scenario.cluster.wait_until_log_is_truncated().await;
    sleep(Duration::from_secs(1)).await;
    scenario.override_quorum().await;
    scenario.check_surviving_commits().await;
}

#[tokio::test(start_paused = true)]
async fn stores_without_a_common_snapshot_wait_for_the_operator_and_keep_their_events() {
    let mut scenario = Scenario::start_with_truncated_log().await;
    scenario.cluster.ingest(scenario.voters[0], 400..500).await;
    let has_expired = async || scenario.cluster.get_state().retired_snapshots.is_empty();
    scenario.cluster.check_events().await;
    wait_until("the older snapshots have expired", has_expired).await;
    sleep(Duration::from_secs(5)).await;
    scenario.override_quorum().await;
    sleep(Duration::from_secs(15)).await;
    let node = scenario.cluster.node(scenario.voters[2]).clone();
    assert_eq!(node.query(DATASET, r#"{"type": "count"}"#).await.unwrap_err().code, ErrorCode::PartitionUnavailable);

    retry(async || scenario.abandon_lost_voters().await).await;
    let state = scenario.cluster.get_state();
    let [loss] = state.get_losses(state.datasets[DATASET].id) else { panic!("expected one loss") };
    assert!(matches!(loss.commits, LostCommits::Interval(interval) if interval.after == interval.through), "{loss:?}");
    // The users of the other group keep the batch that the surviving log lacks.
    let events = scenario.cluster.commits[1].batches[0].iter_events();
    let events = Vec::from_iter(events.filter(|event| loss.range.contains(event.user_id.as_id().hash_user())));
    scenario.cluster.commits[1].batches = vec![EventBatch::from_events(&create_schema(), &events)];
    scenario.surviving_commit_count = 2;
    scenario.check_surviving_commits().await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_was_flushed_within_an_epoch_drops_its_lost_commits() {
    let mut scenario = Scenario::start_with_truncated_log().await;
    let (leader, cluster) = (scenario.voters[0], &mut scenario.cluster);
    let load = cluster.stage_load(leader, 2_000..2_400).await;
    // The first commit after an idle interval closes an epoch, so the next two share one.
    cluster.ingest(leader, 400..500).await;
    sleep(Duration::from_millis(100)).await;
    scenario.copy_disk().await;
    let cluster = &mut scenario.cluster;
    let load_sequence = cluster.commit_load(leader, load).await;
    // No store can read this batch, so all of them stay at the load.
    let earlier_paths = Vec::from_iter((0..6).flat_map(|index| cluster.list_files(index, "slices/")));
    let sequence = cluster.ingest(leader, 500..600).await;
    for index in 0..6 {
        for path in cluster.list_files(index, "slices/").iter().filter(|path| !earlier_paths.contains(path)) {
            cluster.disks[index].corrupt_byte(path, 8).unwrap();
        }
    }
    wait_until("the epoch is closed", async || cluster.get_state().closed_sequence.0 == sequence).await;
    assert!(cluster.get_state().epochs.values().all(|epoch| epoch.sequence.0 != load_sequence));
    sleep(Duration::from_secs(1)).await;
    let progress = cluster.node(scenario.others[0]).read_progress().await.unwrap();
    assert!(progress.ranges.iter().all(|range| range.durable_sequence.0 == load_sequence), "{progress:?}");
    for &index in &scenario.others {
        cluster.cut_power(index).await;
    }
    scenario.override_quorum().await;
    for &index in &scenario.others {
        scenario.cluster.start_node(index).await;
    }
    scenario.check_surviving_commits().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_copies_a_peer_if_the_lost_history_has_deleted_the_files_of_the_log() {
    let mut scenario = Scenario::start().await;
    scenario.cluster.load(0, 0..400).await;
    scenario.copy_disk().await;
    scenario.cluster.wait_until_log_is_truncated().await;
    sleep(Duration::from_secs(1)).await;
    scenario.cluster.restart_on_disk(scenario.others[0], MemoryDisk::new()).await;
    scenario.override_quorum().await;
    scenario.check_surviving_commits().await;
}

#[tokio::test(start_paused = true)]
async fn stores_that_the_lost_history_has_moved_are_copied() {
    let mut scenario = Scenario::start_with_truncated_log().await;
    for _ in 0..3 {
        scenario.cluster.add_node().await;
    }
    scenario.cluster.wait_until_healthy().await;
    // The partitions of the other group move to the new nodes.
    for index in scenario.others.clone() {
        let node = scenario.cluster.node(scenario.voters[0]);
        retry(async || node.remove_node(&Cluster::get_address(index)).await).await;
    }
    sleep(Duration::from_secs(30)).await;
    scenario.override_quorum().await;
    scenario.cluster.ingest(scenario.voters[2], 1_000..1_100).await;
    scenario.cluster.check_events().await;
    scenario.cluster.wait_until_log_is_truncated().await;
    scenario.cluster.check_events().await;
}

/// Returns a scenario whose lost history has split a partition, and moved a part of it to the new nodes 6 to 8.
async fn split_partition_across_nodes() -> Scenario {
    let mut config = create_config();
    // The new nodes form one replica group.
    config.catalog.scattered_node_count = usize::MAX;
    (config.catalog.max_partition_event_count, config.catalog.snapshot_retention) = (300, Duration::from_secs(600));
    let mut scenario = Scenario::start_with(config).await;
    scenario.cluster.load(0, 0..400).await;
    scenario.cluster.wait_until_log_is_truncated().await;
    scenario.copy_disk().await;
    let surviving_placement = scenario.cluster.get_state().placement.clone();
    scenario.cluster.load(scenario.voters[0], 2_000..3_400).await;
    for _ in 0..3 {
        scenario.cluster.add_node().await;
    }
    let [old_id, new_id] = [scenario.others[0], 6].map(|index| scenario.cluster.node(index).catalog().node_id());
    let is_split_across_nodes = async || {
        let placement = scenario.cluster.get_state().placement.clone();
        surviving_placement.partitions.iter().any(|partition| {
            let parts = placement.find_partitions(partition.range);
            [old_id, new_id].iter().all(|node_id| parts.iter().any(|part| part.replicas.contains(node_id)))
        })
    };
    wait_until("a part has moved", is_split_across_nodes).await;
    sleep(Duration::from_secs(30)).await;
    scenario
}

#[tokio::test(start_paused = true)]
async fn stores_that_the_lost_history_has_split_across_nodes_are_joined() {
    let mut scenario = split_partition_across_nodes().await;
    scenario.override_quorum().await;
    scenario.check_surviving_commits().await;
}

#[tokio::test(start_paused = true)]
async fn the_rest_of_a_range_is_served_if_one_part_is_only_on_lost_nodes() {
    let mut scenario = split_partition_across_nodes().await;
    let cluster = &mut scenario.cluster;
    let kept_ids = Vec::from_iter(scenario.others.iter().map(|index| cluster.node(*index).catalog().node_id()));
    let mut kept_partitions = cluster.get_state().placement.partitions.clone();
    kept_partitions.retain(|partition| kept_ids.iter().any(|node_id| partition.replicas.contains(node_id)));
    for index in 6..9 {
        cluster.cut_power(index).await;
    }
    scenario.override_quorum().await;
    sleep(Duration::from_secs(60)).await;
    scenario.abandon_lost_voters().await.unwrap();

    let state = scenario.cluster.get_state();
    let losses = state.get_losses(state.datasets[DATASET].id);
    let is_lost = |range: HashRange| losses.iter().any(|loss| loss.range.intersect(range).is_some());
    assert!(!losses.is_empty() && !kept_partitions.iter().any(|partition| is_lost(partition.range)), "{losses:?}");
    let events = scenario.cluster.commits[0].batches.iter().flat_map(EventBatch::iter_events).filter(|event| {
        let hash = event.user_id.as_id().hash_user();
        !is_lost(HashRange::new(hash, hash))
    });
    let batch = EventBatch::from_events(&create_schema(), &Vec::from_iter(events));
    scenario.cluster.commits[0].batches = vec![batch];
    scenario.check_surviving_commits().await;
}
