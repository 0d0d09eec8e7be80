//! Deletions that the only remaining copy of a partition has not applied.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use userseq_model::{DeletionFilter, Event, Sequence, Timestamp};

use crate::abandonment::{destroy_nodes, start_two_groups};
use crate::harness::*;

const ALL_TIMES: Range<Timestamp> = 0..1_800_000_000_000_000;

/// A cluster with the events 0 to 399, of which one replica group will be destroyed.
struct Scenario {
    cluster: Cluster,
    entry_index: usize,
    lost_indexes: Vec<usize>,
}

impl Scenario {
    async fn start() -> Self {
        let (mut cluster, kept_indexes, lost_indexes) = start_two_groups().await;
        cluster.load(0, 0..400).await;
        cluster.wait_until_log_is_truncated().await;
        Self { cluster, entry_index: kept_indexes[0], lost_indexes }
    }

    async fn ingest_below_floor(&mut self, event_ids: Range<i64>) {
        self.cluster.ingest(self.entry_index, event_ids).await;
        self.cluster.wait_until_log_is_truncated().await;
    }

    async fn begin_replacement(&self) -> u64 {
        let node = self.cluster.node(self.entry_index);
        node.begin_load_of_input(DATASET, None, None, Some(ALL_TIMES)).await.unwrap().load_id
    }

    /// Calls `commit`, destroys the group, and continues from the copy of one disk that precedes the call. Returns the
    /// events of the snapshot that records the loss.
    async fn abandon_after(&mut self, commit: impl AsyncFnOnce(&mut Self)) -> Vec<Event> {
        let old_disk = self.cluster.disks[self.lost_indexes[0]].fork();
        commit(self).await;
        let Self { cluster, entry_index, lost_indexes } = self;
        destroy_nodes(cluster, lost_indexes).await;
        cluster.disks[lost_indexes[0]] = old_disk;
        cluster.start_node(lost_indexes[0]).await;
        wait_until("the node is ready", async || cluster.node(lost_indexes[0]).check_ready().is_ok()).await;
        let (node, addresses) = (cluster.node(*entry_index), [1, 2].map(|it| Cluster::get_address(lost_indexes[it])));
        retry(async || node.abandon_data(&addresses).await).await;
        let loss_sequence = node.catalog().get_state().last_sequence;
        wait_until("the loss is visible", async || node.catalog().get_state().published.sequence >= loss_sequence)
            .await;
        retry(async || read_events(node.export(DATASET, None).await?).await).await
    }
}

fn find_event_ids(events: &[Event], event_ids: Range<i64>) -> BTreeSet<i64> {
    let all_ids = events.iter().map(|event| event.event_id.as_id().to_string().parse().unwrap());
    all_ids.filter(|event_id| event_ids.contains(event_id)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_replacement_above_the_log_floor_deletes_exactly_its_base() {
    for (is_staged_in_copy, has_lost_interval) in [(true, true), (false, true), (false, false)] {
        let mut scenario = Scenario::start().await;
        let (load_id, index) = (scenario.begin_replacement().await, scenario.entry_index);
        let batches = [create_batch(1000..1100, 0)];
        if is_staged_in_copy {
            scenario.cluster.stage_part(index, load_id, 0, 1, &batches).await;
        }
        scenario.ingest_below_floor(400..500).await;
        let commit_replacement = async |scenario: &mut Scenario| {
            if has_lost_interval {
                scenario.ingest_below_floor(500..600).await;
            }
            scenario.cluster.stage_part(index, load_id, 0, 1, &batches).await;
            scenario.cluster.node(index).commit_load(load_id).await.unwrap();
        };
        let events = scenario.abandon_after(commit_replacement).await;
        assert_eq!(find_event_ids(&events, 0..500), BTreeSet::from_iter(400..500));
        assert_eq!(find_event_ids(&events, 1000..1100).len() == 100, is_staged_in_copy);
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_above_the_log_floor_applies_to_the_copy() {
    let mut scenario = Scenario::start().await;
    let erase_user = async |scenario: &mut Scenario| {
        scenario.ingest_below_floor(500..600).await;
        let filter = DeletionFilter::Users(["7".to_owned()].into());
        scenario.cluster.node(scenario.entry_index).delete_events(DATASET, filter, None).await.unwrap();
    };
    let events = scenario.abandon_after(erase_user).await;
    assert_eq!(find_event_ids(&events, 0..400), (0..400).filter(|event_id| event_id % 97 != 7).collect());
}

#[tokio::test(start_paused = true)]
async fn an_expiry_in_a_lost_interval_is_repeated_before_any_answer() {
    let mut scenario = Scenario::start().await;
    let mut sequence = Sequence::ZERO;
    let expire_events = async |Scenario { cluster, entry_index, .. }: &mut Scenario| {
        let time_to_live = Some(Duration::from_secs(30 * 86_400));
        cluster.node(*entry_index).set_time_to_live(DATASET, time_to_live, None).await.unwrap();
        wait_until("the events expire", async || !cluster.get_state().deletions.is_empty()).await;
        sequence = cluster.get_state().datasets[DATASET].deleted_sequence;
        wait_until("the log is truncated", async || cluster.get_state().log_floor >= sequence).await;
    };
    assert_eq!(scenario.abandon_after(expire_events).await.len(), 0);
    scenario.cluster.wait_until_purged(sequence.0).await;
    for index in [scenario.entry_index, scenario.lost_indexes[0]] {
        assert!(!scenario.cluster.list_files(index, "replicas/").iter().any(|path| path.ends_with(".run")));
    }
}
