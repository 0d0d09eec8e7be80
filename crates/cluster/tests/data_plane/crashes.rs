//! A power loss at each disk operation of a flush, a compaction, a load commit, a split and a move.
//!
//! The disk fails from its n-th operation on, for every n until the scenario completes. A single node has no peer to
//! repair from, so whatever it has acknowledged must be recovered from its own disk.

mod stalls;

use std::time::Duration;

use tokio::time::timeout;
use userseq_cluster::NodeConfig;

use crate::harness::*;

/// Runs `scenario` with the disk of node `index` failing after 0, 1, 2, ... operations, then checks the recovery.
async fn crash_at_each_step<T>(
    index: usize,
    set_up: impl AsyncFn() -> (Cluster, T),
    scenario: impl AsyncFn(&Cluster, &T),
    finish: impl AsyncFn(&mut Cluster, T),
) {
    for operation_count in 0.. {
        let (mut cluster, input) = set_up().await;
        cluster.disks[index].fail_after(operation_count);
        let has_failed = async || cluster.node(index).catalog().get_out_of_service_reason().is_some();
        tokio::select! {
            biased;
            () = wait_until("the disk fails", has_failed) => {}
            () = scenario(&cluster, &input) => {}
        }
        let has_crashed = has_failed().await;
        cluster.cut_power(index).await;
        cluster.start_node(index).await;
        finish(&mut cluster, input).await;
        cluster.wait_until_healthy().await;
        cluster.check_events().await;
        cluster.shut_down().await;
        if !has_crashed {
            assert!(operation_count > 10, "the scenario took only {operation_count} disk operations");
            return;
        }
    }
}

/// Starts one node with flushed and with unflushed events.
async fn start_single_node(config: NodeConfig) -> Cluster {
    let mut cluster = Cluster::start(1, config).await;
    cluster.ingest(0, 0..100).await;
    cluster.wait_until_log_is_truncated().await;
    cluster.ingest(0, 80..150).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_flush_and_log_truncation_survive_a_power_loss() {
    let set_up = async || (start_single_node(create_config()).await, ());
    let scenario = async |cluster: &Cluster, (): &()| {
        wait_until("the segments are deleted", async || cluster.list_files(0, "slices/").is_empty()).await;
    };
    crash_at_each_step(0, set_up, scenario, async |_, ()| {}).await;
}

#[tokio::test(start_paused = true)]
async fn a_compaction_survives_a_power_loss() {
    let set_up = async || (start_single_node(create_config()).await, ());
    let scenario = async |cluster: &Cluster, (): &()| retry(async || cluster.node(0).compact(DATASET).await).await;
    crash_at_each_step(0, set_up, scenario, async |_, ()| {}).await;
}

#[tokio::test(start_paused = true)]
async fn a_load_commit_and_base_swap_survive_a_power_loss() {
    let set_up = async || {
        let cluster = start_single_node(create_config()).await;
        let load = cluster.stage_load(0, 50..200).await;
        (cluster, load)
    };
    let scenario = async |cluster: &Cluster, (load_id, _): &(u64, _)| {
        retry(async || cluster.node(0).commit_load(*load_id).await).await;
        wait_until("the staged slices are deleted", async || cluster.list_files(0, "slices/").is_empty()).await;
    };
    let finish = async |cluster: &mut Cluster, load| {
        cluster.commit_load(0, load).await;
    };
    crash_at_each_step(0, set_up, scenario, finish).await;
}

#[tokio::test(start_paused = true)]
async fn a_split_survives_a_power_loss() {
    let set_up = async || {
        let mut config = create_config();
        config.catalog.max_partition_event_count = 100;
        let mut cluster = start_single_node(config).await;
        let parent_directory = cluster.list_files(0, "replicas/")[0].rsplit_once('/').unwrap().0.to_owned();
        cluster.ingest(0, 150..300).await;
        (cluster, parent_directory)
    };
    let scenario = async |cluster: &Cluster, parent_directory: &String| {
        wait_until("the parent is deleted", async || cluster.list_files(0, parent_directory).is_empty()).await;
    };
    crash_at_each_step(0, set_up, scenario, async |_, _| {}).await;
}

#[tokio::test(start_paused = true)]
async fn a_move_to_a_new_node_survives_a_power_loss() {
    let set_up = async || {
        let mut cluster = start_single_node(create_config()).await;
        cluster.add_node().await;
        (cluster, ())
    };
    let scenario = async |cluster: &Cluster, (): &()| {
        let has_moved =
            async || cluster.get_state().placement.partitions.iter().all(|partition| partition.replicas.len() == 2);
        wait_until("both nodes are replicas", has_moved).await;
    };
    // Afterwards the new node is the only copy.
    let finish = async |cluster: &mut Cluster, ()| {
        cluster.wait_until_healthy().await;
        let address = Cluster::get_address(0);
        let removal = retry(async || cluster.node(1).remove_node(&address).await);
        timeout(Duration::from_secs(300), removal).await.expect("the first node is removed");
        cluster.cut_power(0).await;
    };
    crash_at_each_step(1, set_up, scenario, finish).await;
}
