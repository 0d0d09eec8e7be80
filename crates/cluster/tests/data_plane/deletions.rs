//! Erasure, expiry and dropping a dataset: what snapshots contain, and what remains in the nodes' files.

use std::time::Duration;

use tokio::time::sleep;
use userseq_catalog::DeletionKind;
use userseq_model::{
    DeletionFilter, ErrorCode, Event, EventBatch, EventSelection, HashRange, MICROS_PER_SECOND, OwnedId, PropertyType,
    Schema, Sequence,
};
use userseq_reference::{Commit, CommitKind};
use userseq_storage::Disk;

use crate::harness::*;

pub const ERASED_USER: &str = "secret-user";

/// Returns events of `user_id` in which every string contains it.
pub fn create_user_batch(user_id: &str, timestamps: impl Iterator<Item = i64>) -> EventBatch {
    let create_event = |timestamp| Event {
        user_id: OwnedId::parse(user_id),
        timestamp,
        event_type: format!("type-{user_id}"),
        event_id: OwnedId::parse(&format!("id-{user_id}-{timestamp}")),
        properties: [("page".to_owned(), format!("page-{user_id}").as_str().into())].into(),
    };
    EventBatch::from_events(&create_page_schema(), &timestamps.map(create_event).collect::<Vec<_>>())
}

fn create_page_schema() -> Schema {
    Schema::with_properties([("page", PropertyType::String)]).unwrap()
}

impl Cluster {
    pub async fn ingest_batches(&mut self, batches: Vec<EventBatch>) {
        let key = format!("commit {}", self.commits.len());
        let receipt = retry(async || self.node(0).ingest(DATASET, batches.clone(), Some(&key)).await).await;
        self.commits.push(Commit { sequence: receipt.sequence.0, kind: CommitKind::Live, batches });
    }

    /// Starts a cluster that has the erased user in runs and, most recently, in the log and in staged slices.
    pub async fn start_with_secrets(node_count: usize) -> Self {
        let mut cluster = Self::start(node_count, create_config()).await;
        retry(async || cluster.node(0).put_dataset(DATASET, create_page_schema().properties, None).await).await;
        for round in 0..2 {
            cluster.wait_until_log_is_truncated().await;
            let create_batches =
                |first| vec![create_batch(0..200, round), create_user_batch(ERASED_USER, first..first + 5)];
            cluster.ingest_batches(create_batches(10 * round)).await;
            let load_id = retry(async || cluster.node(0).begin_load(DATASET, None).await).await.load_id;
            cluster.stage_part(0, load_id, 0, 1, &create_batches(10 * round + 3)).await;
            cluster.commit_load(0, (load_id, create_batches(10 * round + 3))).await;
        }
        cluster
    }

    pub async fn erase_user(&mut self, key: &str) -> u64 {
        let filter = DeletionFilter::Users([ERASED_USER.to_owned(), "5".to_owned()].into());
        let sequence = retry(async || self.node(0).delete_events(DATASET, filter.clone(), Some(key)).await).await;
        if self.commits.iter().all(|commit| commit.sequence != sequence.0) {
            self.commits.push(Commit { sequence: sequence.0, kind: CommitKind::Deletion(filter), batches: Vec::new() });
        }
        sequence.0
    }

    /// Returns the paths of the files, on any disk, that contain `text`.
    pub fn search_files(&self, text: &str) -> Vec<String> {
        let files = self.disks.iter().flat_map(|disk| disk.list_all_files().into_iter().map(move |path| (disk, path)));
        let contains_text = |bytes: &[u8]| bytes.windows(text.len()).any(|window| window == text.as_bytes());
        files.filter(|(disk, path)| contains_text(&disk.read(path).unwrap())).map(|(_, path)| path).collect()
    }

    pub async fn wait_until_purged(&self, sequence: u64) {
        let is_purged =
            async || self.node(0).list_unpurged_nodes(Sequence(sequence)).await.is_ok_and(|nodes| nodes.is_empty());
        wait_until("every node confirms the purge", is_purged).await;
    }
}

#[tokio::test(start_paused = true)]
async fn erased_user_leaves_every_file() {
    for node_count in [1, 4] {
        let mut cluster = Cluster::start_with_secrets(node_count).await;
        let older_snapshot = cluster.ingest(0, 200..300).await;
        cluster.check_events().await;
        let sequence = cluster.erase_user("key").await;
        let paths = cluster.search_files("secret");
        for prefix in ["replicas/", "slices/segment", "slices/load", "catalog/raft/log"] {
            assert!(paths.iter().any(|path| path.starts_with(prefix)), "no match in {prefix}, only in {paths:?}");
        }
        cluster.check_events().await;
        let export = cluster.node(0).export(DATASET, Some(Sequence(older_snapshot))).await.unwrap();
        cluster.compare_events(&read_events(export).await.unwrap(), older_snapshot);

        cluster.wait_until_purged(sequence).await;
        assert_eq!(cluster.search_files("secret"), [""; 0]);
        cluster.check_events().await;
    }
}

#[tokio::test(start_paused = true)]
async fn open_load_does_not_retain_the_staged_slices_of_a_concurrent_load() {
    let mut cluster = Cluster::start_with_secrets(1).await;
    let begin_load = async || retry(async || cluster.node(0).begin_load(DATASET, None).await).await.load_id;
    let (open_load_id, load_id) = (begin_load().await, begin_load().await);
    let (open_batches, batches) = ([create_batch(200..210, 0)], vec![create_user_batch(ERASED_USER, 30..35)]);
    tokio::join!(
        biased;
        cluster.stage_part(0, open_load_id, 0, 1, &open_batches),
        cluster.stage_part(0, load_id, 0, 1, &batches),
    );
    cluster.commit_load(0, (load_id, batches)).await;

    let sequence = cluster.erase_user("key").await;
    wait_until("no file has the user", async || cluster.search_files("secret").is_empty()).await;
    cluster.commit_load(0, (open_load_id, open_batches.into())).await;
    cluster.wait_until_purged(sequence).await;
    assert_eq!(cluster.search_files("secret"), [""; 0]);
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn old_disk_does_not_bring_an_erased_user_back() {
    let mut cluster = Cluster::start_with_secrets(3).await;
    let disk_before_erasure = cluster.disks[1].fork();
    let sequence = cluster.erase_user("key").await;
    cluster.wait_until_log_is_truncated().await;
    let disk_before_purge = cluster.disks[1].fork();
    for disk in [disk_before_erasure, disk_before_purge] {
        cluster.wait_until_purged(sequence).await;
        cluster.restart_on_disk(1, disk).await;
        assert!(!cluster.search_files("secret").is_empty());
        cluster.check_events().await;
        cluster.wait_until_purged(sequence).await;
        assert_eq!(cluster.search_files("secret"), [""; 0]);
        cluster.wait_until_healthy().await;
    }
}

#[tokio::test(start_paused = true)]
async fn purge_is_not_confirmed_while_a_member_is_down() {
    let mut cluster = Cluster::start_with_secrets(4).await;
    cluster.cut_power(2).await;
    let sequence = cluster.erase_user("key").await;
    let list_addresses = async || {
        let nodes = retry(async || cluster.node(0).list_unpurged_nodes(Sequence(sequence)).await).await;
        Vec::from_iter(nodes.into_iter().map(|node| node.address))
    };
    wait_until("only one node is pending", async || list_addresses().await == [Cluster::get_address(2)]).await;
    cluster.start_node(2).await;
    cluster.wait_until_purged(sequence).await;
    assert_eq!(cluster.search_files("secret"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn repeated_erasure_spares_later_commits() {
    let mut cluster = Cluster::start_with_secrets(3).await;
    let open_load = cluster.stage_load(0, 0..100).await;
    let sequence = cluster.erase_user("key").await;
    cluster.ingest_batches(vec![create_user_batch(ERASED_USER, 0..3)]).await;
    cluster.commit_load(0, open_load).await;
    assert_eq!(cluster.erase_user("key").await, sequence);
    cluster.wait_until_purged(sequence).await;
    assert_eq!(cluster.erase_user("key").await, sequence);
    cluster.check_events().await;
    let other_filter = DeletionFilter::Users(["other".to_owned()].into());
    assert!(cluster.node(0).delete_events(DATASET, other_filter, Some("key")).await.unwrap() > Sequence(sequence));
}

#[tokio::test(start_paused = true)]
async fn dropped_dataset_leaves_every_file_and_spares_the_others() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let (name, batches) = ("secret-dataset", vec![create_user_batch(ERASED_USER, 0..50)]);
    let node = cluster.node(0).clone();
    node.put_dataset(name, create_page_schema().properties, None).await.unwrap();
    node.ingest(name, batches.clone(), None).await.unwrap();
    cluster.ingest(0, 0..100).await;
    cluster.wait_until_log_is_truncated().await;
    let load_id = node.begin_load(name, None).await.unwrap().load_id;
    cluster.stage_part(0, load_id, 0, 1, &batches).await;
    let old_disk = cluster.disks[1].fork();

    let (sequence, ..) = tokio::join!(
        node.drop_dataset(name, Some("key")),
        node.ingest(name, batches, None),
        cluster.ingest(0, 100..200)
    );
    let sequence = sequence.unwrap();
    assert_eq!(node.commit_load(load_id).await.unwrap_err().code, ErrorCode::NotFound);
    assert_eq!(node.query(name, r#"{"type": "count"}"#).await.unwrap_err().code, ErrorCode::NotFound);
    cluster.wait_until_purged(sequence.0).await;
    cluster.restart_on_disk(1, old_disk).await;
    cluster.wait_until_purged(sequence.0).await;
    assert_eq!(cluster.search_files("secret"), [""; 0]);

    node.put_dataset(name, Vec::new(), None).await.unwrap();
    assert_eq!(node.drop_dataset(name, Some("key")).await, Ok(sequence));
    assert_eq!(retry(async || read_events(node.export(name, None).await?).await).await, []);
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_matcher_that_was_parsed_for_a_dropped_dataset_selects_properties_by_name() {
    let cluster = Cluster::start(3, create_config()).await;
    let (name, node) = ("recreated", cluster.node(0));
    let create_schema = |names: [&str; 2]| Schema::with_properties(names.map(|name| (name, PropertyType::String)));
    node.put_dataset(name, create_schema(["page", "referrer"]).unwrap().properties, None).await.unwrap();
    node.ingest(name, vec![create_user_batch("ana", 0..5)], None).await.unwrap();

    let matcher = r#"{"where": [{"property": "referrer", "op": "eq", "value": "page-ana"}]}"#;
    let selection = EventSelection::new(0..5, Some(matcher), &create_schema(["referrer", "page"]).unwrap()).unwrap();
    let sequence = node.delete_events(name, DeletionFilter::Events(selection), None).await.unwrap();
    wait_until("the deletion is published", async || cluster.get_state().published.sequence >= sequence).await;
    assert_eq!(retry(async || read_events(node.export(name, None).await?).await).await.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn events_expire_only_while_a_time_to_live_is_set() {
    let mut cluster = Cluster::start_with_secrets(3).await;
    let now = cluster.get_state().published.watermark;
    let batch = create_user_batch("public-user", (-200..200).map(|seconds| now + seconds * MICROS_PER_SECOND));
    cluster.ingest_batches(vec![batch]).await;
    sleep(Duration::from_secs(10)).await;
    assert!(cluster.get_state().deletions.is_empty());

    cluster.node(1).set_time_to_live(DATASET, Some(Duration::from_secs(120)), None).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    cluster.node(1).set_time_to_live(DATASET, None, None).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    let mut ages = Vec::new();
    for (&sequence, deletion) in &cluster.get_state().deletions {
        let DeletionKind::Expiry(cutoff) = deletion.kind else { panic!("expected an expiry, found {deletion:?}") };
        ages.push((now - cutoff) / MICROS_PER_SECOND);
        let kind = CommitKind::Deletion(DeletionFilter::Before(cutoff));
        cluster.commits.push(Commit { sequence: sequence.0, kind, batches: Vec::new() });
    }
    assert!((4..=6).contains(&ages.len()) && ages.iter().all(|age| (85..=110).contains(age)), "{ages:?}");
    cluster.check_events().await;
    cluster.wait_until_purged(cluster.get_state().last_sequence.0).await;
    assert_eq!(cluster.search_files("secret"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn pinned_snapshot_stays_exact_and_delays_the_purge_until_it_is_released() {
    let mut cluster = Cluster::start_with_secrets(3).await;
    cluster.check_events().await;
    let (node, duration) = (cluster.node(0).clone(), Duration::from_secs(600));
    let snapshot = node.create_pin(DATASET, 1, None, duration).await.unwrap();
    let sequence = cluster.erase_user("key").await;
    sleep(duration / 2).await;
    assert_eq!(node.list_unpurged_nodes(Sequence(sequence)).await.unwrap().len(), 3);
    let mut events = Vec::new();
    for range in HashRange::FULL.split(7) {
        events.extend(read_events(node.export_range(DATASET, snapshot, range, None).await.unwrap()).await.unwrap());
    }
    cluster.compare_events(&events, snapshot.0);

    assert_eq!(node.renew_pin(DATASET, 1, Duration::ZERO).await, Ok(snapshot));
    cluster.wait_until_purged(sequence).await;
    let errors = [
        node.renew_pin(DATASET, 1, duration).await.err(),
        node.export_range(DATASET, snapshot, HashRange::FULL, None).await.err(),
    ];
    assert_eq!(errors.map(|error| error.map(|error| error.code)), [Some(ErrorCode::SnapshotExpired); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_load_and_the_expiry_after_it_share_one_rewrite() {
    let mut config = create_config();
    config.settings.purge_events_per_second = 1;
    let mut cluster = Cluster::start(3, config).await;
    cluster.load(0, 0..900).await;
    cluster.ingest(0, 900..1000).await;
    cluster.wait_until_log_is_truncated().await;
    let list_stores =
        |cluster: &Cluster| Vec::from_iter((0..3).flat_map(|index| cluster.node(index).list_store_statistics()));
    let base_bytes: u64 = list_stores(&cluster).iter().map(|store| store.disk_bytes).sum();
    let sum_written_bytes =
        |cluster: &Cluster| list_stores(cluster).iter().map(|store| store.written_bytes).sum::<u64>();

    cluster.load(0, 900..1000).await;
    sleep(Duration::from_secs(20)).await;
    assert!(list_stores(&cluster).iter().all(|store| store.layer_count > 1), "the swap has not waited");
    let stored_bytes: u64 = list_stores(&cluster).iter().map(|store| store.disk_bytes).sum();
    let visible_bytes: u64 = list_stores(&cluster).iter().map(|store| store.visible_bytes).sum();
    assert_eq!(stored_bytes, visible_bytes, "the replaced deltas remain");
    let filter = DeletionFilter::Before(1_700_000_100 * MICROS_PER_SECOND);
    let sequence = cluster.node(0).delete_events(DATASET, filter.clone(), None).await.unwrap();
    cluster.commits.push(Commit { sequence: sequence.0, kind: CommitKind::Deletion(filter), batches: Vec::new() });
    let written_bytes = sum_written_bytes(&cluster);
    sleep(Duration::from_secs(120)).await;
    let swapped_count = list_stores(&cluster).iter().filter(|store| store.layer_count == 1).count();
    assert!((1..list_stores(&cluster).len()).contains(&swapped_count), "{swapped_count} stores have swapped");
    // The purge delay is 900 s, and the swaps are spread over half of it.
    sleep(Duration::from_secs(480)).await;
    assert_eq!(cluster.node(0).list_unpurged_nodes(sequence).await.unwrap(), []);
    assert!(list_stores(&cluster).iter().all(|store| store.layer_count == 1));
    assert!(sum_written_bytes(&cluster) - written_bytes < base_bytes * 3 / 2);
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn the_purge_delay_of_a_skewed_store_follows_the_events_of_its_node() {
    let mut config = create_config();
    config.settings.purge_events_per_second = 1;
    let mut cluster = Cluster::start(3, config).await;
    cluster.load(0, 0..10).await;
    let load_id = cluster.node(0).begin_load(DATASET, None).await.unwrap().load_id;
    let batches = vec![EventBatch { user_ids: create_user_batch("bot", 0..600).user_ids, ..create_batch(0..600, 0) }];
    cluster.stage_part(0, load_id, 0, 1, &batches).await;
    cluster.commit_load(0, (load_id, batches)).await;
    cluster.wait_until_log_is_truncated().await;
    sleep(Duration::from_secs(3600)).await;
    assert!(cluster.node(0).list_store_statistics().len() > 1);

    let filter = DeletionFilter::Before(1_700_000_005 * MICROS_PER_SECOND);
    let sequence = cluster.node(0).delete_events(DATASET, filter, None).await.unwrap();
    sleep(Duration::from_secs(700)).await;
    assert_eq!(cluster.node(0).list_unpurged_nodes(sequence).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_frees_space_on_a_disk_that_is_below_its_reserve() {
    let mut config = create_config();
    config.settings.store = Default::default();
    let reserved_bytes = config.settings.reserved_disk_bytes;
    let mut cluster = Cluster::start(1, config).await;
    cluster.load(0, 0..50_000).await;
    cluster.wait_until_log_is_truncated().await;
    wait_until("the staged slices are deleted", async || cluster.list_files(0, "slices/").is_empty()).await;
    let disk = cluster.disks[0].clone();
    let count_run_bytes = || cluster.node(0).list_store_statistics().iter().map(|store| store.disk_bytes).sum::<u64>();
    let initial_bytes = count_run_bytes();
    disk.set_capacity(Some(disk.used_bytes() + reserved_bytes * 3 / 4));

    let filter = DeletionFilter::Before(1_700_000_000_000_000 + 900 * 1_000_000);
    let sequence = retry(async || cluster.node(0).delete_events(DATASET, filter.clone(), Some("key")).await).await;
    wait_until("the space comes back", async || count_run_bytes() < initial_bytes / 4).await;
    cluster.commits.push(Commit { sequence: sequence.0, kind: CommitKind::Deletion(filter), batches: Vec::new() });
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_small_deletion_is_purged_on_a_disk_that_is_below_its_reserve() {
    let reserved_bytes = create_config().settings.reserved_disk_bytes;
    let mut cluster = Cluster::start(1, create_config()).await;
    cluster.load(0, 0..1000).await;
    wait_until("the staged slices are deleted", async || cluster.list_files(0, "slices/").is_empty()).await;
    cluster.disks[0].set_capacity(Some(cluster.disks[0].used_bytes() + reserved_bytes * 15 / 16));
    let sequence = cluster.erase_user("key").await;
    cluster.wait_until_purged(sequence).await;
    cluster.check_events().await;
}

/// A merge drops the files that the empty half of a split shares with the other, and no commit follows to cause a flush.
#[tokio::test(start_paused = true)]
async fn the_empty_half_of_a_split_is_purged_without_another_commit() {
    // The user decides which halves are empty.
    for user_id in 0..8 {
        check_purge_after_split(user_id).await;
    }
}

async fn check_purge_after_split(user_id: i64) {
    let mut config = create_config();
    config.settings.purge_events_per_second = 1;
    let mut cluster = Cluster::start(3, config).await;
    for event_id in (0..20).map(|index| index * 97 + user_id) {
        cluster.ingest(0, event_id..event_id + 1).await;
    }
    cluster.wait_until_log_is_truncated().await;
    cluster.node(0).compact(DATASET).await.unwrap();
    let filter = DeletionFilter::Users(["absent".to_owned()].into());
    let sequence = retry(async || cluster.node(0).delete_events(DATASET, filter.clone(), Some("key")).await).await;
    wait_until("the deletion is durable", async || cluster.get_state().log_floor >= sequence).await;
    let partition_count = cluster.get_state().placement.partitions.len();
    for _ in 0..3 {
        cluster.add_node().await;
    }
    wait_until("a partition is split", async || cluster.get_state().placement.partitions.len() > partition_count).await;
    assert!(!cluster.node(0).list_unpurged_nodes(sequence).await.unwrap().is_empty(), "the purge preceded the split");
    cluster.wait_until_purged(sequence.0).await;
    cluster.shut_down().await;
}

#[tokio::test(start_paused = true)]
async fn an_erasure_beside_an_unavailable_partition_applies_when_it_returns() {
    let (mut cluster, voters, others) = crate::abandonment::start_two_groups().await;
    cluster.load(0, 0..400).await;
    cluster.wait_until_log_is_truncated().await;
    crate::abandonment::destroy_nodes(&mut cluster, &others).await;
    let (node, filter) =
        (cluster.node(voters[0]).clone(), DeletionFilter::Users((0..200).map(|id| id.to_string()).collect()));
    let sequence = node.delete_events(DATASET, filter.clone(), None).await.unwrap();
    cluster.commits.push(Commit { sequence: sequence.0, kind: CommitKind::Deletion(filter), batches: Vec::new() });
    assert!(node.list_unpurged_nodes(sequence).await.unwrap().len() >= others.len());
    for index in others {
        cluster.start_node(index).await;
    }
    cluster.check_events().await;
    cluster.wait_until_purged(sequence.0).await;
}
