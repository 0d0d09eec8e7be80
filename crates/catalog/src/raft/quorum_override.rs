//! The operator's way out when voters are lost for good: the most advanced survivor becomes the sole voter.
//!
//! Invariants:
//! - The survivor is chosen while every reachable voter is *fenced*: its Raft instance has stopped, and it restarts only
//!   through `recovery`, which waits for every fence to end and then sees the new membership. So none of them
//!   acknowledges an entry that the choice did not see.
//! - The survivor continues under a new voter id, so no message of a former voter reaches its log.

use std::sync::Arc;

use futures::TryFutureExt;
use futures::future::try_join_all;
use openraft::EntryPayload;
use openraft::impls::leader_id_adv::LeaderId;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use userseq_runtime::Request;

use super::lifecycle::{Origin, create_sole_membership, launch, remove_record};
use super::log_file::Operation;
use super::log_store::LogStore;
use super::lost_erasures::{self, collect_erasures, repeat_erasures};
use super::recovery::VoterStatuses;
use super::{Entry, LogId};
use crate::context::Context;
use crate::identity::VoterRole;
use crate::{CatalogError, Position, RecordOverride, VoterId, client};

/// Puts the new history after any term that the unreachable voters can have used.
const TERM_INCREMENT: u64 = 1_000;
/// A fence ends after this many proposal timeouts, in case its override has failed.
const FENCE_TIMEOUT_FACTOR: u32 = 3;

#[derive(Serialize, Deserialize)]
struct FenceVoter {
    override_id: u64,
    /// The newest membership that the sender found. It keeps a delayed request from fencing later voters.
    voters_position: Position,
}

impl Request for FenceVoter {
    const SERVICE: &'static str = "catalog.fence_voter";
    type Response = Result<(), CatalogError>;
}

#[derive(Serialize, Deserialize)]
struct BecomeSoleVoter {
    override_id: u64,
    term: u64,
}

impl Request for BecomeSoleVoter {
    const SERVICE: &'static str = "catalog.become_sole_voter";
    type Response = Result<(), CatalogError>;
}

pub(super) fn register_services(context: &Arc<Context>) {
    lost_erasures::register_services(context);
    context.serve(|context, request: FenceVoter| async move {
        context.run_to_completion(fence_voter(context.clone(), request)).await
    });
    context.serve(|context, request: BecomeSoleVoter| async move {
        context.run_to_completion(become_sole_voter(context.clone(), request)).await
    });
}

pub(crate) async fn override_quorum(context: Arc<Context>) -> Result<(), CatalogError> {
    if client::read_linearizable(&context).await.is_ok() {
        return Ok(());
    }
    let erasures = collect_erasures(&context).await?;
    let override_id = context.environment().generate_random();
    let statuses = fence_reachable_voters(&context, override_id).await?;
    let survivor =
        statuses.iter_logs().filter(|(_, log)| log.last_log_id.is_some()).max_by_key(|(_, log)| log.last_log_id);
    let (address, _) =
        survivor.ok_or_else(|| CatalogError::NoQuorum("no reachable node holds a Raft log".to_owned()))?;
    let term = statuses.get_highest_vote().map_or(0, |vote| vote.leader_id.term) + TERM_INCREMENT;
    call_voter(&context, address, &BecomeSoleVoter { override_id, term }).await?;
    repeat_erasures(&context, erasures).await
}

/// Returns statuses whose logs are all fenced.
async fn fence_reachable_voters(context: &Context, override_id: u64) -> Result<VoterStatuses, CatalogError> {
    let first_statuses = VoterStatuses::collect(context).await.remove_read_only_voters();
    let request = FenceVoter { override_id, voters_position: first_statuses.voters.position };
    try_join_all(first_statuses.iter_log_holders().map(|address| call_voter(context, address, &request))).await?;
    let statuses = VoterStatuses::collect(context).await.remove_read_only_voters();
    // A former voter that the newest membership omits is not asked again.
    let is_fenced = |address: &String| {
        let response = statuses.responses.get(address);
        response.is_none_or(|response| response.as_ref().is_ok_and(|status| status.override_id == Some(override_id)))
    };
    let are_all_fenced = first_statuses.iter_log_holders().chain(statuses.iter_log_holders()).all(is_fenced);
    are_all_fenced.then_some(statuses).ok_or_else(describe_interruption)
}

async fn call_voter<R>(context: &Context, address: &str, request: &R) -> Result<(), CatalogError>
where
    R: Request<Response = Result<(), CatalogError>>,
{
    let response = context.rpc.call_address(address, request, context.config.proposal_timeout).await;
    response.map_err(|error| CatalogError::NoQuorum(format!("{address}: {error}")))?
}

fn describe_interruption() -> CatalogError {
    CatalogError::NoQuorum("the voters changed during the override; repeat it".to_owned())
}

async fn fence_voter(context: Arc<Context>, request: FenceVoter) -> Result<(), CatalogError> {
    let _guard = context.voter.transition_lock.lock().await;
    if context.get_known_voters().position > request.voters_position {
        return Err(describe_interruption());
    }
    *context.voter.override_id.lock() = Some(request.override_id);
    context.environment().spawn(expire_fence(context.clone(), request.override_id));
    let Some((voter_id, _)) = context.voter.get_log() else { return Ok(()) };
    tracing::warn!(node = %context.get_peer(), "this voter stops for the operator's override");
    context.voter.stop().await;
    // Nor may a restart of the process let the voter resume.
    let result = remove_record(&context, voter_id).and_then(|()| launch(&context, voter_id, Origin::Fenced)).await;
    Ok(result.inspect_err(|error| context.take_out_of_service(&format!("catalog storage failed: {error}")))?)
}

async fn expire_fence(context: Arc<Context>, override_id: u64) {
    sleep(FENCE_TIMEOUT_FACTOR * context.config.proposal_timeout).await;
    let _guard = context.voter.transition_lock.lock().await;
    context.voter.override_id.lock().take_if(|id| *id == override_id);
}

async fn become_sole_voter(context: Arc<Context>, request: BecomeSoleVoter) -> Result<(), CatalogError> {
    let _guard = context.voter.transition_lock.lock().await;
    if *context.voter.override_id.lock() != Some(request.override_id) {
        return Err(describe_interruption());
    }
    tracing::warn!(node = %context.get_peer(), "the operator makes this node the sole voter");
    let result = restart_as_sole_voter(&context, request.term).await;
    Ok(result.inspect_err(|error| context.take_out_of_service(&format!("catalog storage failed: {error}")))?)
}

async fn restart_as_sole_voter(context: &Arc<Context>, term: u64) -> std::io::Result<()> {
    context.voter.stop().await;
    let environment = context.environment().create_child();
    let (id, log) = (VoterId(environment.generate_random()), LogStore::open(&environment, context.disk.clone()).await?);
    let index = log.get_last_log_id().map_or(0, |log_id| log_id.index + 1);
    let (mut operations, voters) = create_sole_membership(context, id, Position { term, index });
    let log_id = LogId { leader_id: LeaderId { term, node_id: id.0 }, index: index + 1 };
    operations.push(Operation::Append(vec![Entry {
        log_id,
        payload: EntryPayload::Normal(RecordOverride { id: id.0 }.into()),
    }]));
    let result = log.write(operations).await;
    environment.shut_down();
    result?;
    let role = VoterRole { id, since: voters.position };
    context.identity.update(|identity| (identity.voter, identity.voters) = (Some(role), Arc::new(voters))).await?;
    *context.voter.override_id.lock() = None;
    launch(context, id, Origin::ThisBoot).await
}
