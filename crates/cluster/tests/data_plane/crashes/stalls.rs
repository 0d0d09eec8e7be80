//! Requests must neither wait for one unresponsive replica nor fail because of another dataset.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};
use userseq_model::{ErrorCode, HashRange, Sequence};

use crate::harness::{Cluster, DATASET, create_batch, create_config, create_schema, read_events};

/// Returns the nodes of a cluster of three that are not the leader.
fn list_followers(cluster: &Cluster) -> Vec<usize> {
    let leader = cluster.get_state().leader;
    (0..3).filter(|&index| Some(cluster.node(index).catalog().node_id()) != leader).collect()
}

#[tokio::test(start_paused = true)]
async fn an_export_does_not_wait_for_a_paused_replica() {
    let mut cluster = Cluster::start(6, create_config()).await;
    let sequence = cluster.load(0, 0..2000).await;
    cluster.check_events().await;
    cluster.hosts[&5].pause();
    let check_export = async |index| {
        let export = cluster.node(index).export_range(DATASET, Sequence(sequence), HashRange::FULL, None).await;
        cluster.compare_events(&read_events(export.unwrap()).await.unwrap(), sequence);
    };
    timeout(Duration::from_secs(2), join_all((0..5).map(check_export))).await.expect("an export waited for node 5");
}

/// The catalog keeps such a replica up, as it does one whose disk hangs.
#[tokio::test(start_paused = true)]
async fn a_load_does_not_wait_for_a_replica_that_never_acknowledges() {
    let mut cluster = Cluster::start(3, create_config()).await;
    let [entry_index, silent_index] = list_followers(&cluster)[..] else { panic!("the cluster has no leader") };
    cluster.network.block_link(&Cluster::get_address(entry_index), &Cluster::get_address(silent_index));
    let load = timeout(Duration::from_secs(8), cluster.stage_load(entry_index, 0..200)).await;
    cluster.commit_load(entry_index, load.expect("a slice waited for the silent replica")).await;
    cluster.network.unblock_links();
    cluster.check_events().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_fetches_staged_rows_although_one_peer_is_silent() {
    for silent_offset in 0..2 {
        let mut cluster = Cluster::start(3, create_config()).await;
        let followers = list_followers(&cluster);
        let (index, silent_index) = (followers[silent_offset], followers[1 - silent_offset]);
        let leader_index = (0..3).find(|index| !followers.contains(index)).unwrap();
        cluster.network.block_link(&Cluster::get_address(silent_index), &Cluster::get_address(index));
        for first_id in [0, 200, 400] {
            let load = cluster.stage_load(silent_index, first_id..first_id + 200).await;
            let commit = timeout(Duration::from_secs(10), cluster.commit_load(leader_index, load)).await;
            commit.expect("the preparation waited for the silent peer");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn dropping_a_dataset_fails_no_batch_of_another() {
    let cluster = Cluster::start(1, create_config()).await;
    let node = cluster.node(0);
    node.put_dataset("dropped", create_schema().properties, None).await.unwrap();
    let send_batch = |name| node.ingest(name, vec![create_batch(0..10, 0)], None);
    join(send_batch("dropped"), send_batch(DATASET)).await.1.unwrap();
    // The writer holds the next batches for its group commit interval.
    let drop_dataset = async {
        sleep(Duration::from_millis(1)).await;
        node.drop_dataset("dropped", None).await.unwrap();
    };
    let (outcomes, ()) = join(join_all([DATASET, "dropped", DATASET].map(send_batch)), drop_dataset).await;
    assert_eq!(Vec::from_iter(outcomes.iter().map(Result::is_ok)), [true, false, true], "{outcomes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_batch_fails_with_no_quorum_while_two_of_three_nodes_are_dead() {
    for survivor in 0..3 {
        let mut cluster = Cluster::start(3, create_config()).await;
        cluster.ingest(survivor, 0..10).await;
        for index in (0..3).filter(|index| *index != survivor) {
            cluster.cut_power(index).await;
        }
        let error = cluster.node(survivor).ingest(DATASET, vec![create_batch(10..20, 0)], None).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::NoQuorum, "{error}");
    }
}
