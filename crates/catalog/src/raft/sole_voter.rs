//! Keeps an old copy of a former sole voter's disk from mixing its history with that of the cluster, which has grown since.
//!
//! A sole voter needs no other node to commit. If its disk is such a copy and no node tells it so, it reissues the terms,
//! indexes and sequences of the cluster, and Raft would take the two logs for one.
//!
//! Invariants:
//! - A sole voter that restarts first saves the position of its membership, even if its restart record matches: the record
//!   says nothing about other machines. It keeps the earliest such position until it has another voter.
//! - A sole voter appends the next membership itself, before any other node knows it. If it hears of one after the saved
//!   position that it cannot have appended, its history has therefore diverged. It then answers nothing and keeps its files.
//! - Every request that lets a member use this node's log or state carries the member's voters, for [`learn_voters`].

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::time::sleep;
use userseq_disk::Disk;
use userseq_runtime::frame;

use super::log_store::LogStore;
use super::machine::{StateMachine, to_io_error};
use super::{DIRECTORY, read_file};
use crate::context::Context;
use crate::{Lifecycle, Position, Voters, invitation};

const PATH: &str = "catalog/raft/unverified-membership";
/// Holds the error message of [`check_history`], once that has failed.
const DIVERGENCE_PATH: &str = "catalog/raft/diverged";
/// How long [`wait_for_leader_contact`] waits for a leader's call, in failure timeouts.
const LEADER_CONTACT_TIMEOUT_FACTOR: f64 = 1.5;

/// Finds the addresses of the nodes that a sole voter has removed from the cluster. It does not await them as seeds.
pub(super) async fn load_removed_addresses(context: &Context, log: LogStore, machine: StateMachine) -> io::Result<()> {
    if context.iter_seeds().next().is_some() {
        let state = super::recovery::replay_log(context, log, machine).await?;
        let removed_members = state
            .members
            .values()
            .filter(|member| matches!(member.lifecycle, Lifecycle::Draining | Lifecycle::Removed));
        *context.voter.removed_addresses.lock() = removed_members.map(|member| member.peer.address.clone()).collect();
    }
    Ok(())
}

/// Gives a running leader time to call a sole voter that has no restart record and no seed to await.
pub(super) async fn wait_for_leader_contact(context: &Context) {
    if context.iter_seeds().all(|seed| context.voter.removed_addresses.lock().contains(seed)) {
        sleep(context.config.failure_timeout.mul_f64(LEADER_CONTACT_TIMEOUT_FACTOR)).await;
    }
}

/// Returns the position that [`save_unverified_position`] has saved, if any. Blocks.
pub(super) fn read_unverified_position(disk: &dyn Disk) -> io::Result<Option<Position>> {
    match read_file(disk, PATH) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => frame::decode(&bytes?).map(Some).map_err(|error| to_io_error(PATH, error)),
    }
}

/// Records that this voter runs alone in the membership at `position`, without proof that its disk is current. Keeps an
/// earlier position.
pub(super) async fn save_unverified_position(context: &Context, position: Position) -> io::Result<()> {
    if *context.voter.unverified_position.lock().get_or_insert(position) == position {
        let disk = context.disk.clone();
        context.environment().run_blocking(move || disk.write_atomic(PATH, &frame::encode(&position))).await?;
    }
    check_history(context, &context.get_known_voters())
}

/// Removes the saved position once the log has a later membership with another voter.
pub(super) async fn clear_unverified_position(context: &Context) -> io::Result<()> {
    let Some((_, log)) = context.voter.get_log().filter(|(_, log)| !log.is_sole_voter()) else { return Ok(()) };
    let log_position = log.get_voters_position();
    if context.voter.unverified_position.lock().take_if(|position| *position < log_position).is_none() {
        return Ok(());
    }
    let disk = context.disk.clone();
    context
        .environment()
        .run_blocking(move || disk.remove_file(PATH).and_then(|()| disk.sync_directory(DIRECTORY)))
        .await
}

/// Fails if the committed membership `voters` shows that this voter's history has diverged from that of the cluster.
pub(super) fn check_history(context: &Context, voters: &Voters) -> io::Result<()> {
    let Some((_, log)) = context.voter.get_log() else { return Ok(()) };
    let Some(unverified_position) = *context.voter.unverified_position.lock() else { return Ok(()) };
    let log_position = log.get_voters_position();
    // The copy may have appended memberships of its own, with a new address or a learner, and in a higher term.
    let is_foreign = voters.position > log_position || voters.iter_peers().any(|peer| peer.id != context.node_id);
    let is_unverified = log.is_sole_voter() || log_position == unverified_position;
    if !(is_unverified && is_foreign && voters.position > unverified_position) {
        return Ok(());
    }
    let addresses = Vec::from_iter(voters.iter_peers().map(|peer| peer.address.as_str())).join(", ");
    Err(io::Error::other(format!(
        "the data directory is an old copy that has run as a cluster of one, but the cluster has continued with the voters \
         {addresses} and lacks any write that the copy acknowledged; start the node with an empty directory to rejoin"
    )))
}

/// Fails with the error for which [`stop_if_diverged`] ended an earlier boot, if any.
pub(super) async fn check_divergence_file(context: &Context) -> io::Result<()> {
    let disk = context.disk.clone();
    match context.environment().run_blocking(move || read_file(&*disk, DIVERGENCE_PATH)).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        bytes => Err(io::Error::other(String::from_utf8_lossy(&bytes?))),
    }
}

/// Ends this boot if `voters` shows a diverged history, since the node's segments and state have the ids of the cluster's.
pub(super) async fn stop_if_diverged(context: &Context, voters: &Voters) {
    let has_diverged = &context.voter.has_diverged;
    if let Err(error) = check_history(context, voters)
        && !has_diverged.swap(true, Ordering::Relaxed)
    {
        let (environment, disk, message) = (context.environment().clone(), context.disk.clone(), error.to_string());
        context.take_out_of_service(&message);
        // A separate task, because the handler of a request is cancelled if its caller disconnects.
        context.environment().spawn(async move {
            let write = move || disk.write_atomic(DIVERGENCE_PATH, message.as_bytes());
            if let Err(error) = environment.run_blocking(write).await {
                tracing::error!(%error, "{DIVERGENCE_PATH} was not written");
            }
            environment.shut_down();
        });
    }
    if has_diverged.load(Ordering::Relaxed) {
        std::future::pending().await
    }
}

/// Tells a sole voter the committed membership that the sender of a request knows. Does not return if that shows a
/// diverged history.
pub(crate) async fn learn_voters(context: &Context, voters: &Arc<Voters>) {
    stop_if_diverged(context, voters).await;
    let known_voters = context.get_known_voters();
    if voters.position > known_voters.position && known_voters.iter_peers().all(|peer| peer.id == context.node_id) {
        invitation::save_voters(context, voters).await;
        // The voter may have saved its position during that write.
        stop_if_diverged(context, voters).await;
    }
}
