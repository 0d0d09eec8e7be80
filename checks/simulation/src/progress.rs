//! The conditions that a cluster must reach, within a timeout, once its faults have ended.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::time::{Instant, sleep};
use userseq_catalog::{CatalogState, Lifecycle, REPLICA_COUNT};
use userseq_model::Sequence;
use userseq_storage::Disk;

use crate::Cluster;

/// The bound of the visibility guarantee, in simulated time. Every other recovery gets the same.
pub(crate) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Repeats `check` until it succeeds, and fails with its last error after five simulated minutes.
pub async fn wait_until<T>(goal: &str, mut check: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + PROGRESS_TIMEOUT;
    loop {
        match check().await {
            Ok(output) => return Ok(output),
            Err(error) if Instant::now() >= deadline => bail!("timed out waiting for {goal}: {error:#}"),
            Err(_) => sleep(POLL_INTERVAL).await,
        }
    }
}

/// Checks that every machine is a ready member, that all copies exist and hold `sequence` durably, and that no move
/// or change of voters is due. From such a state the cluster survives the loss of any one disk.
pub(crate) async fn check_converged(cluster: &Cluster, sequence: u64) -> Result<()> {
    let (machines, state) = (cluster.list_machines(), cluster.get_state());
    for &index in &machines {
        let node = cluster.get_node(index)?;
        node.check_ready().with_context(|| format!("machine {index} is not ready"))?;
        let member = state.members.get(&node.catalog().node_id());
        let is_member =
            member.is_some_and(|member| member.accepts_data() && member.boot_id == node.catalog().boot_id());
        ensure!(is_member, "machine {index} is recorded as {member:?}");
        ensure!(node.catalog().get_state().voters == state.voters, "machine {index} has not seen the newest voters");
    }
    let member_count = state.members.values().filter(|member| member.lifecycle != Lifecycle::Removed).count();
    ensure!(member_count == machines.len(), "{} machines have the members {:?}", machines.len(), state.members);
    let copy_count = machines.len().min(REPLICA_COUNT);
    check_placement(&state, copy_count)?;
    let has_live_voters = state.voters.nodes.values().all(|voter| !voter.is_learner && state.is_up(voter.peer.id));
    ensure!(has_live_voters && state.voters.nodes.len() >= copy_count, "the voters are {:?}", state.voters);
    ensure!(state.log_floor >= Sequence(sequence), "the log floor is {}, expected {sequence}", state.log_floor);
    let status = cluster.call(machines[0], |node| async move { node.get_status().await }).await?;
    ensure!(status.under_replicated_partitions == 0, "the status is {status:?}");
    Ok(())
}

fn check_placement(state: &CatalogState, copy_count: usize) -> Result<()> {
    for partition in &state.placement.partitions {
        let group = &state.placement.groups[partition.group_index];
        let is_in_group = partition.replicas.iter().all(|node_id| group.contains(node_id));
        let is_settled =
            is_in_group && partition.incoming.is_empty() && state.count_live_replicas(partition) == copy_count;
        ensure!(is_settled, "{partition:?} is not on {copy_count} live nodes of its group {group:?}");
    }
    Ok(())
}

/// Checks that an idle cluster has deleted its segments, its staged slices and the stores that moved or were split.
pub(crate) fn check_garbage_collected(cluster: &Cluster) -> Result<()> {
    let state = cluster.get_state();
    for index in cluster.list_machines() {
        let (node_id, disk) = (cluster.get_node(index)?.catalog().node_id(), cluster.get_disk(index));
        let slices = disk.list("slices")?;
        ensure!(slices.is_empty(), "machine {index} still has the slice files {slices:?}");
        let partition_count =
            state.placement.partitions.iter().filter(|partition| partition.is_stored_on(node_id)).count();
        let (stores, expected_count) = (disk.list("replicas")?, partition_count * state.datasets.len());
        ensure!(
            stores.len() <= expected_count,
            "machine {index} should have {expected_count} stores and has {stores:?}"
        );
    }
    Ok(())
}

/// Checks that every member confirms that the bytes of all deleted events have left its disk.
pub(crate) async fn check_purged(cluster: &Cluster) -> Result<()> {
    let (index, sequence) = (cluster.list_machines()[0], cluster.get_state().last_sequence);
    let nodes = cluster.call(index, move |node| async move { node.list_unpurged_nodes(sequence).await }).await?;
    ensure!(nodes.is_empty(), "sequence {sequence} is not purged on {nodes:?}");
    Ok(())
}
