//! The copies of deleted rows outside the dataset's runs and log, and what delays their purge.

mod abandonment;
mod pins;

use std::time::Duration;

use tokio::time::sleep;
use userseq_cluster::{CommitOptions, TableDefinition};
use userseq_model::{
    ConflictPolicy, DeletionFilter, Event, EventBatch, OwnedId, Schema, Sequence, TABLE_ROW_ID, TABLE_ROW_TIMESTAMP,
    TABLE_ROW_TYPE,
};

use crate::deletions::{ERASED_USER, create_user_batch};
use crate::harness::*;

/// Longer than any purge that nothing blocks.
const SETTLING_TIME: Duration = Duration::from_secs(90);

impl Cluster {
    async fn put_audience(&self, name: &str, user_id: &str) -> Sequence {
        let row = Event {
            user_id: OwnedId::parse(user_id),
            timestamp: TABLE_ROW_TIMESTAMP,
            event_type: TABLE_ROW_TYPE.to_owned(),
            event_id: OwnedId::parse(&TABLE_ROW_ID.to_string()),
            properties: Default::default(),
        };
        let table = TableDefinition::for_audience(name);
        let batches = vec![EventBatch::from_events(&Schema::default(), &[row])];
        self.node(0)
            .put_table(DATASET, table, batches, CommitOptions::new(ConflictPolicy::Fail))
            .await
            .unwrap()
            .sequence
    }

    async fn check_purge(&self, sequence: Sequence) {
        self.wait_until_purged(sequence.0).await;
        assert_eq!(self.search_files("secret"), [""; 0]);
    }

    fn count_run_bytes(&self) -> u64 {
        self.node(0).list_store_statistics().iter().map(|store| store.disk_bytes).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn quoted_rows_leave_the_catalog_after_an_expiry_or_a_replacement() {
    for is_replacement in [false, true] {
        let mut cluster = Cluster::start_with_secrets(3).await;
        let batch = create_user_batch(ERASED_USER, 40..41);
        let conflicting_batch =
            EventBatch { properties: create_user_batch("other", 40..41).properties, ..batch.clone() };
        let (node, batches) = (cluster.node(0).clone(), vec![batch, conflicting_batch]);
        let load_id = node.begin_load(DATASET, None).await.unwrap().load_id;
        cluster.stage_part(0, load_id, 0, 1, &batches).await;
        cluster.commit_load(0, (load_id, batches)).await;
        assert!(cluster.search_files("secret").iter().any(|path| path.starts_with("catalog/")));
        let sequence = if is_replacement {
            let load_id = node.begin_load_of_input(DATASET, None, None, Some(0..100)).await.unwrap().load_id;
            cluster.stage_part(0, load_id, 0, 1, &[create_user_batch("other", 0..1)]).await;
            node.commit_load(load_id).await.unwrap().sequence
        } else {
            node.delete_events(DATASET, DeletionFilter::Before(100), None).await.unwrap()
        };
        cluster.check_purge(sequence).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_erasure_leaves_the_raft_log() {
    let mut cluster = Cluster::start_with_secrets(3).await;
    for _ in 0..2 {
        let sequence = cluster.erase_user("key").await;
        cluster.check_purge(Sequence(sequence)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_earlier_uncommitted_load_keeps_the_purge_pending_until_it_is_aborted() {
    let mut cluster = Cluster::start_with_secrets(3).await;
    let node = cluster.node(0).clone();
    let load_id = node.begin_load(DATASET, None).await.unwrap().load_id;
    cluster.stage_part(0, load_id, 0, 1, &[create_user_batch(ERASED_USER, 30..35)]).await;
    let sequence = Sequence(cluster.erase_user("key").await);
    cluster.stage_load(0, 0..10).await;
    sleep(SETTLING_TIME).await;
    let nodes = node.list_unpurged_nodes(sequence).await.unwrap();
    assert!(nodes.len() == 3 && nodes[0].reason.starts_with(&format!("load {load_id} ")), "{nodes:?}");
    node.abort_load(load_id).await.unwrap();
    cluster.check_purge(sequence).await;
}

#[tokio::test(start_paused = true)]
async fn a_dropped_or_replaced_table_leaves_every_file() {
    let cluster = Cluster::start(3, create_config()).await;
    for is_dropped in [true, false] {
        cluster.put_audience("buyers", ERASED_USER).await;
        cluster.wait_until_log_is_truncated().await;
        let sequence = match is_dropped {
            true => cluster
                .node(0)
                .drop_table(&userseq_model::Principal::for_node(), DATASET, "buyers", None)
                .await
                .unwrap(),
            false => cluster.put_audience("buyers", "other").await,
        };
        cluster.check_purge(sequence).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_complete_purge_stays_complete_during_later_writes_and_deletions() {
    let mut cluster = Cluster::start_with_secrets(3).await;
    cluster.put_audience("buyers", "other").await;
    let (node, sequence) = (cluster.node(0).clone(), Sequence(cluster.erase_user("key").await));
    cluster.check_purge(sequence).await;
    cluster.load(0, 0..10).await;
    cluster.ingest(0, 10..20).await;
    cluster.put_audience("buyers", "another").await;
    node.delete_events(DATASET, DeletionFilter::Before(100), None).await.unwrap();
    for _ in 0..400 {
        assert_eq!(node.list_unpurged_nodes(sequence).await.unwrap(), []);
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn dropped_files_are_removed_while_datasets_keep_changing() {
    let cluster = Cluster::start(1, create_config()).await;
    let node = cluster.node(0);
    let dataset_id = node.put_dataset("dropped", create_schema().properties, None).await.unwrap().id;
    node.ingest("dropped", vec![create_batch(0..10, 0)], None).await.unwrap();
    let list_files = || cluster.list_files(0, &format!("replicas/{dataset_id}-"));
    wait_until("the dataset has files", async || !list_files().is_empty()).await;
    node.drop_dataset("dropped", None).await.unwrap();
    for index in 0..20 {
        node.put_dataset(&format!("dataset-{index}"), Vec::new(), None).await.unwrap();
        sleep(Duration::from_millis(300)).await;
    }
    assert_eq!(list_files(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn erasures_during_an_open_replacement_do_not_multiply_the_runs() {
    let mut cluster = Cluster::start(1, create_config()).await;
    cluster.load(0, 0..1000).await;
    cluster.wait_until_log_is_truncated().await;
    let (node, initial_bytes) = (cluster.node(0), cluster.count_run_bytes());
    let load_id = node.begin_load_of_input(DATASET, None, None, Some(0..100)).await.unwrap().load_id;
    for user_id in 0..8 {
        node.delete_events(DATASET, DeletionFilter::Users([user_id.to_string()].into()), None).await.unwrap();
        sleep(Duration::from_secs(15)).await;
    }
    assert!(cluster.count_run_bytes() < 3 * initial_bytes, "{} of {initial_bytes}", cluster.count_run_bytes());
    node.abort_load(load_id).await.unwrap();
    cluster.wait_until_purged(cluster.get_state().last_sequence.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_down_member_whose_address_another_has_taken_stays_pending() {
    let mut cluster = Cluster::start_with_secrets(5).await;
    let node_id = cluster.node(4).catalog().node_id();
    for index in [3, 4] {
        cluster.cut_power(index).await;
    }
    cluster.disks.swap(3, 4);
    cluster.start_node(4).await;
    wait_until("the member has no data", async || !cluster.get_state().members.contains_key(&node_id)).await;
    let sequence = Sequence(cluster.erase_user("key").await);
    sleep(SETTLING_TIME).await;
    let nodes = cluster.node(0).list_unpurged_nodes(sequence).await.unwrap();
    assert!(nodes.len() == 1 && nodes[0].reason.contains(&node_id.to_string()), "the pending nodes are {nodes:?}");
    cluster.start_node(3).await;
    cluster.check_purge(sequence).await;
}
