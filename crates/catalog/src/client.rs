//! Routes commands and linearizable reads to the Raft leader.
//!
//! Requests that every node may make at once travel up the tree, so that the leader needs no connection to each node.
//! If that fails, and for all other requests, the node calls the voters itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use userseq_runtime::{Peer, Request, RpcError, frame};

use crate::context::Context;
use crate::leader_status::{self, is_request_in_progress, wait_for_leader};
use crate::raft::{NotLeader, Outcome};
use crate::{
    CatalogError, CatalogState, Command, CommitKey, Position, Proposal, Sequence, Voters, commit_rounds, raft, tree,
};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The retry delay grows to the age of the request divided by this.
const BACKOFF_DIVISOR: u32 = 4;
/// The proposal timeout is divided among this many attempts.
const ATTEMPT_COUNT: u32 = 3;
/// Ends a cycle among nodes whose views of the tree differ.
const MAX_RELAY_COUNT: u8 = 6;
/// While a voter does not answer, the others are asked whether they lead at intervals of this many heartbeats.
const LEADER_POLL_HEARTBEAT_COUNT: u32 = 3;

/// A command for the leader, or a request for its position if `command` is `None`.
#[derive(Clone, Serialize, Deserialize)]
struct Submit {
    command: Option<Command>,
    /// The newest committed membership that the originating node knows.
    voters: Arc<Voters>,
}

impl Submit {
    fn new(context: &Context, command: Option<Command>) -> Self {
        Self { command, voters: context.get_known_voters() }
    }
}

impl Request for Submit {
    const SERVICE: &'static str = "catalog.submit";
    type Response = Result<Outcome, NotLeader>;
}

/// Asks a parent to submit `request`, through at most `relay_count` further relays.
#[derive(Serialize, Deserialize)]
struct Relay {
    request: Submit,
    relay_count: u8,
}

impl Request for Relay {
    const SERVICE: &'static str = "catalog.submit.relay";
    type Response = Option<Outcome>;
}

/// Asks the leader for the reply to a batch with this key, without using the key.
#[derive(Serialize, Deserialize)]
struct FindRepeatedReply(CommitKey);

impl Request for FindRepeatedReply {
    const SERVICE: &'static str = "catalog.find_repeated_reply";
    type Response = Result<Option<Sequence>, NotLeader>;
}

pub(crate) fn start(context: &Arc<Context>) {
    context.serve(|context, FindRepeatedReply(key)| async move {
        let voter = context.voter.get_running().map_err(|reason| NotLeader { leader: None, reason })?;
        voter.find_repeated_reply(key).await
    });
    leader_status::register_services(context);
    context.environment().spawn(commit_rounds::run_rounds(context.clone()));
    context.serve(|context, Relay { request, relay_count }| async move {
        submit(&context, request, relay_count, Instant::now() + context.config.proposal_timeout).await.ok()
    });
    context.serve(|context, request: Submit| async move {
        raft::learn_voters(&context, &request.voters).await;
        let voter = context.voter.get_running().map_err(|reason| NotLeader { leader: None, reason })?;
        let _guard = context.leader_statuses.track_request();
        match request.command {
            Some(command @ Command::CommitSegments(_)) => context.commit_rounds.write(&context, &voter, command).await,
            Some(command) => voter.write(command).await,
            None => voter.read_position().await.map(Outcome::from_position),
        }
    });
}

pub(crate) async fn propose<P: Proposal>(context: &Context, command: P) -> Result<P::Reply, CatalogError> {
    let deadline = Instant::now() + context.config.proposal_timeout;
    let relay_count = if P::IS_RELAYED { MAX_RELAY_COUNT } else { 0 };
    let outcome = submit(context, Submit::new(context, Some(command.into())), relay_count, deadline).await?;
    if P::WAITS_FOR_LOCAL_STATE {
        wait_for_position(context, outcome.position, deadline).await?;
    }
    frame::decode(&outcome.reply?)
        .map_err(|error| CatalogError::NoQuorum(format!("the leader's reply is invalid: {error}")))
}

pub(crate) async fn read_linearizable(context: &Context) -> Result<Arc<CatalogState>, CatalogError> {
    let deadline = Instant::now() + context.config.proposal_timeout;
    let outcome = submit(context, Submit::new(context, None), MAX_RELAY_COUNT, deadline).await?;
    context.feed.raise_demand(outcome.position);
    wait_for_position(context, outcome.position, deadline).await
}

pub(crate) async fn find_repeated_reply(context: &Context, key: CommitKey) -> Result<Option<Sequence>, CatalogError> {
    let leader = context.feed.get_state().leader;
    let call_voter = |peer: Peer| async move {
        if leader.is_some_and(|leader| leader != peer.id) {
            sleep(context.config.heartbeat_interval * LEADER_POLL_HEARTBEAT_COUNT).await;
        }
        context.rpc.call(&peer, &FindRepeatedReply(key), context.config.proposal_timeout).await
    };
    let mut calls = FuturesUnordered::from_iter(
        context.get_known_voters().iter_peers().map(|peer| call_voter(context.addresses.resolve(peer))),
    );
    while let Some(response) = calls.next().await {
        if let Ok(Ok(reply)) = response {
            return Ok(reply);
        }
    }
    Err(CatalogError::NoQuorum("no leader has answered the lookup of an idempotency key".to_owned()))
}

async fn wait_for_position(
    context: &Context,
    position: Position,
    deadline: Instant,
) -> Result<Arc<CatalogState>, CatalogError> {
    let deadline = deadline.max(Instant::now() + context.config.proposal_timeout / ATTEMPT_COUNT);
    let state = timeout_at(deadline, context.feed.wait_until(|state| state.position >= position)).await;
    state.map_err(|_| CatalogError::NoQuorum("this node does not receive the leader's changes".to_owned()))
}

async fn submit(
    context: &Context,
    request: Submit,
    relay_count: u8,
    deadline: Instant,
) -> Result<Outcome, CatalogError> {
    let has_relay = relay_count > 0 && tree::find_relay(context).is_some();
    if has_relay {
        let relay = Relay { request: request.clone(), relay_count: relay_count - 1 };
        if let Ok(Some(outcome)) = timeout(context.config.proposal_timeout / 2, submit_to_parent(context, relay)).await
        {
            return Ok(outcome);
        }
    }
    let is_from_child = (1..MAX_RELAY_COUNT).contains(&relay_count);
    submit_to_voters(context, request, has_relay || is_from_child, deadline).await
}

/// Waits for a parent however busy it is, and starts again if the tree moves this node to another.
async fn submit_to_parent(context: &Context, relay: Relay) -> Option<Outcome> {
    loop {
        let parent = tree::find_relay(context)?;
        let parent_change = async {
            while tree::find_relay(context).as_ref() == Some(&parent) {
                sleep(context.config.heartbeat_interval).await;
            }
        };
        tokio::select! {
            biased;
            response = context.rpc.call_address(&parent, &relay, context.config.proposal_timeout) => return response.ok()?,
            () = parent_change => {}
        }
    }
}

/// Tries the last known leader, the leader that a voter names, and the voters in turn, until `deadline`. The time during
/// which a leader works on the request does not count, up to the disk stall timeout.
///
/// Thousands of relayed requests may be waiting, and their search for a leader would keep the voters too busy to elect
/// one. With `is_relayed`, it therefore retries slowly and relies on the tree to announce a new leader.
async fn submit_to_voters(
    context: &Context,
    request: Submit,
    is_relayed: bool,
    mut deadline: Instant,
) -> Result<Outcome, CatalogError> {
    let config = &context.config;
    let max_deadline = deadline.max(Instant::now() + config.disk_stall_timeout);
    let (mut failures, start_time) = (BTreeMap::new(), Instant::now());
    let mut candidates: Vec<Peer> = Vec::new();
    while Instant::now() < deadline {
        let leader = context.feed.get_state().leader;
        if candidates.is_empty() {
            candidates = context.get_known_voters().iter_peers().cloned().collect();
            candidates.sort_by_key(|peer| Some(peer.id) == leader);
        }
        let Some(peer) = candidates.pop() else {
            return Err(CatalogError::NoQuorum("this node has not joined a cluster".to_owned()));
        };
        let peer = context.addresses.resolve(&peer);
        let has_other_leader = |state: &CatalogState| state.leader != leader && state.leader != Some(peer.id);
        let poll_interval = config.heartbeat_interval * LEADER_POLL_HEARTBEAT_COUNT;
        let response = tokio::select! {
            biased;
            response = context.rpc.call(&peer, &request, max_deadline - Instant::now()) => response,
            error = wait_until_lost(context, &peer, &mut deadline, max_deadline) => Err(error),
            _ = context.feed.wait_until(has_other_leader) => {
                candidates.clear();
                continue;
            }
            new_leader = wait_for_leader(context, Some(peer.id), poll_interval), if !is_relayed => {
                context.addresses.record_outcome(&peer, false);
                candidates.push(new_leader);
                continue;
            }
        };
        context.addresses.record_outcome(&peer, response.is_ok());
        let reason = match response {
            Ok(Ok(outcome)) => return Ok(outcome),
            Ok(Err(refusal)) => {
                candidates.extend(refusal.leader.filter(|leader| *leader != peer && !failures.contains_key(leader)));
                refusal.reason
            }
            Err(error) => error.to_string(),
        };
        failures.insert(peer, reason);
        let (age, max_delay) = (start_time.elapsed(), config.failure_timeout / 2);
        let delay = if is_relayed { max_delay } else { (age / BACKOFF_DIVISOR).min(max_delay).max(RETRY_DELAY) };
        // The polls, which all requests of this node share, keep the backoff from prolonging an ordinary failover.
        let expects_election = !is_relayed && age < config.failure_timeout;
        tokio::select! {
            biased;
            () = sleep(context.environment().add_jitter(delay)) => {}
            _ = context.feed.wait_until(|state| state.leader != leader), if is_relayed => candidates.clear(),
            new_leader = wait_for_leader(context, None, config.heartbeat_interval), if expects_election => {
                candidates.push(new_leader);
            }
        }
    }
    let failures: Vec<String> = failures.iter().map(|(peer, reason)| format!("{}: {reason}", peer.address)).collect();
    Err(CatalogError::NoQuorum(failures.join("; ")))
}

/// Completes when a request that was just sent to `peer` is overdue and `peer` is not working on it. While it is, a retry
/// would only queue behind the request, and `deadline` moves towards `max_deadline`.
async fn wait_until_lost(context: &Context, peer: &Peer, deadline: &mut Instant, max_deadline: Instant) -> RpcError {
    let (send_time, interval) = (Instant::now(), context.config.proposal_timeout / ATTEMPT_COUNT);
    loop {
        sleep(interval.min(*deadline - Instant::now())).await;
        let progress = timeout(context.config.failure_timeout / 2, is_request_in_progress(context, peer, send_time));
        if progress.await != Ok(true) || Instant::now() >= max_deadline {
            return RpcError::Timeout(Duration::from_millis(send_time.elapsed().as_millis() as u64));
        }
        *deadline = (*deadline + interval).min(max_deadline);
    }
}
