//! Keeps an old copy of a former sole voter's disk from mixing its history with that of the cluster, which has grown since.
//!
//! A sole voter needs no other node to commit. If its disk is such a copy and no node tells it so, it reissues the terms,
//! indexes and sequences of the cluster, and Raft would take the two logs for one.
//!
//! Invariants:
//! - A sole voter that starts without a matching restart record first saves the position of its membership.
//! - A sole voter appends the next membership itself, before any other node knows it. If it hears of a newer one
//!   while the saved one is the newest in its log, its history has therefore diverged. It then answers nothing and keeps
//!   its files.

use std::io;
use std::sync::Arc;

use openraft::RaftLogReader;
use tokio::time::sleep;
use userseq_disk::Disk;
use userseq_runtime::frame;

use super::log_store::LogStore;
use super::machine::{StateMachine, to_io_error};
use super::read_file;
use crate::context::Context;
use crate::{Lifecycle, Position, Voters, invitation};

const PATH: &str = "catalog/raft/unverified-membership";
/// How long [`prepare_recovery`] waits for a leader's call, in failure timeouts.
const LEADER_CONTACT_TIMEOUT_FACTOR: f64 = 1.5;

/// Prepares the recovery of a sole voter that has no restart record. It will not await seeds that it has removed from
/// the cluster. If it has no others, a running leader gets some time to call it.
pub(super) async fn prepare_recovery(context: &Context, mut log: LogStore, machine: StateMachine) -> io::Result<()> {
    if context.iter_seeds().next().is_some() {
        let entries = log.try_get_log_entries(..).await?;
        let state = context.environment().run_blocking(move || machine.compute_state(entries)).await;
        let removed_members = state
            .members
            .values()
            .filter(|member| matches!(member.lifecycle, Lifecycle::Draining | Lifecycle::Removed));
        *context.voter.removed_addresses.lock() = removed_members.map(|member| member.peer.address.clone()).collect();
    }
    if context.iter_seeds().all(|seed| context.voter.removed_addresses.lock().contains(seed)) {
        sleep(context.config.failure_timeout.mul_f64(LEADER_CONTACT_TIMEOUT_FACTOR)).await;
    }
    Ok(())
}

/// Returns the position that [`save_unverified_position`] has saved, if any. Blocks.
pub(super) fn read_unverified_position(disk: &dyn Disk) -> io::Result<Option<Position>> {
    match read_file(disk, PATH) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => frame::decode(&bytes?).map(Some).map_err(|error| to_io_error(PATH, error)),
    }
}

/// Records that this voter runs alone in the membership at `position`, without proof that its disk is current.
pub(super) async fn save_unverified_position(context: &Context, position: Position) -> io::Result<()> {
    if context.voter.unverified_position.lock().replace(position) != Some(position) {
        let disk = context.disk.clone();
        context.environment().run_blocking(move || disk.write_atomic(PATH, &frame::encode(&position))).await?;
    }
    check_history(context)
}

/// Fails if this voter's history has diverged from that of the cluster.
pub(super) fn check_history(context: &Context) -> io::Result<()> {
    let (voters, Some((_, log))) = (context.get_known_voters(), context.voter.get_log()) else { return Ok(()) };
    let position = log.get_voters_position();
    if *context.voter.unverified_position.lock() != Some(position) || voters.position <= position {
        return Ok(());
    }
    let addresses = Vec::from_iter(voters.iter_peers().map(|peer| peer.address.as_str())).join(", ");
    Err(io::Error::other(format!(
        "the data directory is an old copy that has run as a cluster of one, but the cluster has continued with the voters \
         {addresses} and lacks any write that the copy acknowledged; start the node with an empty directory to rejoin"
    )))
}

/// Ends this boot if the history has diverged, since the node's segments and state have the ids of the cluster's.
pub(super) async fn stop_if_diverged(context: &Context) {
    if let Err(error) = check_history(context) {
        context.take_out_of_service(&error.to_string());
        context.environment().shut_down();
        std::future::pending().await
    }
}

/// Tells a sole voter the committed membership that the sender of a request knows. Does not return if that shows a
/// diverged history.
pub(super) async fn learn_voters(context: &Context, voters: &Arc<Voters>) {
    let known_voters = context.get_known_voters();
    if voters.position > known_voters.position && known_voters.iter_peers().all(|peer| peer.id == context.node_id) {
        invitation::save_voters(context, voters).await;
    }
    stop_if_diverged(context).await;
}
