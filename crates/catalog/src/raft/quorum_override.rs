//! The operator's way out when voters are lost for good: the most advanced survivor becomes the sole voter.
//!
//! Invariants:
//! - The survivor is chosen while every reachable voter is *fenced*: its Raft instance has stopped, and it restarts only
//!   through `recovery`, which waits for every fence to end and then sees the new membership. So none of them
//!   acknowledges an entry that the choice did not see.
//! - The survivor has every entry of the most advanced reachable log. If that is [`super::read_only`], the survivor copies
//!   its suffix, or the override fails.
//! - The survivor continues under a new voter id, so no message of a former voter reaches its log.
//! - The write that makes the survivor the sole voter has the collected erasures and revocations, so an override that
//!   fails later keeps them.

use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use openraft::EntryPayload;
use openraft::impls::leader_id_adv::LeaderId;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use userseq_runtime::Request;

use super::lifecycle::{Origin, create_sole_membership, launch, remove_record};
use super::log_file::Operation;
use super::log_store::LogStore;
use super::log_transfer::fetch_extension;
use super::lost_erasures::{self, collect_repeatable_commands};
use super::read_only::restore_closed_log;
use super::recovery::{VoterStatus, VoterStatuses};
use super::{Entry, LogId};
use crate::context::Context;
use crate::identity::VoterRole;
use crate::{AbortOpenLoads, CatalogError, Command, Position, RecordOverride, VoterId, client};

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
    /// The address and the last entry of a read-only log that is ahead of the recipient's.
    source: Option<(String, LogId)>,
    repeated_commands: Vec<Command>,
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
    let repeated_commands = collect_repeatable_commands(&context).await?;
    let override_id = context.environment().generate_random();
    let statuses = fence_reachable_voters(&context, override_id).await?;
    let read_only_addresses = statuses.list_read_only_addresses();
    let find_most_advanced = |is_read_only: bool| {
        let logs = statuses.iter_logs().filter(|(address, _)| read_only_addresses.contains(address) == is_read_only);
        logs.filter_map(|(address, log)| Some((address.clone(), log.last_log_id?))).max_by_key(|(_, log_id)| *log_id)
    };
    let (survivor, source) = (find_most_advanced(false), find_most_advanced(true));
    let (address, last_log_id) = survivor.ok_or_else(|| match &source {
        Some((address, _)) => describe_read_only_log(address),
        None => CatalogError::NoQuorum("no reachable node holds a Raft log".to_owned()),
    })?;
    let source = source.filter(|(_, log_id)| *log_id > last_log_id);
    let term = statuses.get_highest_vote().map_or(0, |vote| vote.leader_id.term) + TERM_INCREMENT;
    call_voter(&context, &address, &BecomeSoleVoter { override_id, term, source, repeated_commands }).await?;
    client::read_linearizable(&context).await.map(drop)
}

/// Returns statuses whose logs are all fenced or read-only.
async fn fence_reachable_voters(context: &Context, override_id: u64) -> Result<VoterStatuses, CatalogError> {
    let first_statuses = VoterStatuses::collect(context).await;
    let request = FenceVoter { override_id, voters_position: first_statuses.voters.position };
    let read_only_addresses = first_statuses.list_read_only_addresses();
    let writable_addresses = first_statuses.iter_log_holders().filter(|address| !read_only_addresses.contains(address));
    try_join_all(writable_addresses.map(|address| call_voter(context, address, &request))).await?;
    let statuses = VoterStatuses::collect(context).await;
    let is_stopped = |status: &VoterStatus| status.is_read_only || status.override_id == Some(override_id);
    // A former voter that the newest membership omits is not asked again.
    let is_fenced = |address: &String| {
        let response = statuses.responses.get(address);
        response.is_none_or(|response| response.as_ref().is_ok_and(is_stopped))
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

fn describe_read_only_log(address: &str) -> CatalogError {
    CatalogError::NoQuorum(format!(
        "{address} has the most advanced Raft log, but its disk accepts no writes and no other voter can copy the log; \
         make that disk writable, or stop that node to give up its commits, and repeat the override"
    ))
}

/// Takes this node out of service if `transition` fails. It then still reports its log, which a repeated override needs.
async fn run_transition(
    context: &Context,
    transition: impl Future<Output = io::Result<()>>,
) -> Result<(), CatalogError> {
    let previous_log = context.voter.get_log();
    let Err(error) = transition.await else { return Ok(()) };
    context.take_out_of_service(&format!("catalog storage failed: {error}"));
    if let Some(log) = previous_log {
        restore_closed_log(context, log).await?;
    }
    Err(CatalogError::Storage(format!("{}: {error}; repeat the override", context.rpc.address())))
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
    run_transition(&context, async {
        context.voter.stop().await;
        // Nor may a restart of the process let the voter resume.
        remove_record(&context, voter_id).await?;
        launch(&context, voter_id, Origin::Fenced).await
    })
    .await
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
    let mut extension = None;
    if let Some((address, last_log_id)) = request.source {
        let (_, log) = context.voter.get_log().ok_or_else(describe_interruption)?;
        let operations = fetch_extension(&context, &log, &address, last_log_id).await;
        extension = Some((operations.ok_or_else(|| describe_read_only_log(&address))?, last_log_id));
    }
    tracing::warn!(node = %context.get_peer(), "the operator makes this node the sole voter");
    run_transition(&context, restart_as_sole_voter(&context, request.term, extension, request.repeated_commands)).await
}

/// `extension` has the operations that append a read-only voter's entries, and the id of the last one.
async fn restart_as_sole_voter(
    context: &Arc<Context>,
    term: u64,
    extension: Option<(Vec<Operation>, LogId)>,
    repeated_commands: Vec<Command>,
) -> io::Result<()> {
    context.voter.stop().await;
    let environment = context.environment().create_child();
    let (id, log) = (VoterId(environment.generate_random()), LogStore::open(&environment, context.disk.clone()).await?);
    let (mut operations, last_log_id) = match extension {
        Some((operations, last_log_id)) => (operations, Some(last_log_id)),
        None => (Vec::new(), log.get_last_log_id()),
    };
    let index = last_log_id.map_or(0, |log_id| log_id.index + 1);
    let (membership_operations, voters) = create_sole_membership(context, id, Position { term, index });
    operations.extend(membership_operations);
    let commands = [RecordOverride { id: id.0 }.into(), AbortOpenLoads.into()].into_iter().chain(repeated_commands);
    let create_entry = |(index, command)| Entry {
        log_id: LogId { leader_id: LeaderId { term, node_id: id.0 }, index },
        payload: EntryPayload::Normal(command),
    };
    operations.push(Operation::Append((index + 1..).zip(commands).map(create_entry).collect()));
    let result = log.write(operations).await;
    environment.shut_down();
    result?;
    let role = VoterRole { id, since: voters.position };
    context.identity.update(|identity| (identity.voter, identity.voters) = (Some(role), Arc::new(voters))).await?;
    *context.voter.override_id.lock() = None;
    launch(context, id, Origin::ThisBoot).await
}
