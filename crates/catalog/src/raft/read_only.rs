//! A voter whose disk accepts no writes still reports its log, so that restarted voters need not wait for it.
//!
//! It cannot save their generations. Invariants:
//! - It reports itself as read-only only after its Raft instance has stopped and its restart record is gone. It therefore
//!   takes no part before it has asked the other voters.
//! - Its report counts only if a majority had saved the generation before, so one of those voters then tells it.

use std::io;
use std::sync::Arc;

use super::generations::load_generations;
use super::lifecycle::{LocalVoter, is_log_outdated, open_log, remove_record};
use super::log_store::LogStore;
use super::{log_transfer, recovery};
use crate::VoterId;
use crate::context::Context;

/// Stops this node's voter, which has failed to save a generation, and keeps its log in memory.
pub(super) async fn make_read_only(context: Arc<Context>) -> io::Result<()> {
    let _guard = context.voter.transition_lock.lock().await;
    stop_voting(&context).await
}

/// Reports `log` again, if a failed write has left this node without an open one. The caller holds the transition lock.
pub(super) async fn restore_closed_log(context: &Context, (id, log): (VoterId, LogStore)) -> io::Result<()> {
    if context.voter.get_log().is_some() {
        return Ok(());
    }
    context.voter.insert(LocalVoter::new(id, context.environment().create_child(), log));
    stop_voting(context).await
}

async fn stop_voting(context: &Context) -> io::Result<()> {
    let Some((id, _)) = context.voter.get_log() else { return Ok(()) };
    context.voter.stop_tasks().await;
    context.voter.update(|voter| (voter.running, voter.wait_reason) = (None, None));
    remove_record(context, id).await?;
    context.voter.lineages.clear();
    context.voter.update(|voter| voter.is_read_only = true);
    Ok(())
}

/// Serves the status and the entries of this node's log, and writes nothing to its disk. Fails unless the node is one of
/// several voters and its log is intact.
pub(crate) async fn start_read_only(context: &Arc<Context>) -> io::Result<()> {
    let identity = context.identity.get();
    let has_other_voters = identity.voters.iter_peers().any(|peer| peer.id != context.node_id);
    let Some((role, cluster_id)) = identity.voter.zip(identity.cluster_id).filter(|_| has_other_voters) else {
        return Err(io::Error::other("no other voter awaits this node"));
    };
    context.rpc.set_identity(cluster_id, context.node_id);
    load_generations(context).await?;
    let (environment, log, machine) = open_log(context, role.id).await?;
    if machine.get_last_applied().is_some_and(|applied| is_log_outdated(log.get_last_log_id(), applied)) {
        return Err(io::Error::other("the Raft log ends before its checkpoint"));
    }
    context.voter.insert(LocalVoter::new(role.id, environment, log));
    make_read_only(context.clone()).await?;
    recovery::register_services(context);
    log_transfer::register_services(context);
    Ok(())
}
