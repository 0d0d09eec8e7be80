//! Routes commands and linearizable reads to the Raft leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};
use userseq_runtime::{Peer, Request, frame};

use crate::context::Context;
use crate::raft::{NotLeader, Outcome};
use crate::{CatalogError, CatalogState, Command, Position, Proposal};

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// A command for the leader, or a request for its position if `command` is `None`.
#[derive(Serialize, Deserialize)]
struct Submit {
    command: Option<Command>,
}

impl Request for Submit {
    const SERVICE: &'static str = "catalog.submit";
    type Response = Result<Outcome, NotLeader>;
}

pub(crate) fn start(context: &Arc<Context>) {
    context.serve(|context, request: Submit| async move {
        let voter = context.voter.get_running().map_err(|reason| NotLeader { leader: None, reason })?;
        match request.command {
            Some(command) => voter.write(command).await,
            None => voter.read_position().await.map(Outcome::from_position),
        }
    });
}

pub(crate) async fn propose<P: Proposal>(context: &Context, command: P) -> Result<P::Reply, CatalogError> {
    let deadline = Instant::now() + context.config.proposal_timeout;
    let outcome = submit(context, Submit { command: Some(command.into()) }, deadline).await?;
    if P::WAITS_FOR_LOCAL_STATE {
        wait_for_position(context, outcome.position, deadline).await?;
    }
    frame::decode(&outcome.reply?)
        .map_err(|error| CatalogError::NoQuorum(format!("the leader's reply is invalid: {error}")))
}

pub(crate) async fn read_linearizable(context: &Context) -> Result<Arc<CatalogState>, CatalogError> {
    let deadline = Instant::now() + context.config.proposal_timeout;
    let outcome = submit(context, Submit { command: None }, deadline).await?;
    wait_for_position(context, outcome.position, deadline).await
}

async fn wait_for_position(
    context: &Context,
    position: Position,
    deadline: Instant,
) -> Result<Arc<CatalogState>, CatalogError> {
    let state = timeout_at(deadline, context.feed.wait_until(|state| state.position >= position)).await;
    state.map_err(|_| CatalogError::NoQuorum("this node does not receive the leader's changes".to_owned()))
}

/// Tries the last known leader, the leader that a voter names, and the voters in turn, until `deadline`.
async fn submit(context: &Context, request: Submit, deadline: Instant) -> Result<Outcome, CatalogError> {
    let mut failures = BTreeMap::new();
    let mut candidates: Vec<Peer> = Vec::new();
    while Instant::now() < deadline {
        let leader = context.feed.get_state().leader;
        if candidates.is_empty() {
            candidates = context.get_known_voters().iterate_peers().cloned().collect();
            candidates.sort_by_key(|peer| Some(peer.id) == leader);
        }
        let Some(peer) = candidates.pop() else {
            return Err(CatalogError::NoQuorum("this node has not joined a cluster".to_owned()));
        };
        let peer = context.addresses.resolve(&peer);
        let timeout = (context.config.proposal_timeout / 3).min(deadline - Instant::now());
        let has_other_leader = |state: &CatalogState| state.leader != leader && state.leader != Some(peer.id);
        let response = tokio::select! {
            biased;
            response = context.rpc.call(&peer, &request, timeout) => response,
            _ = context.feed.wait_until(has_other_leader) => {
                candidates.clear();
                continue;
            }
        };
        let reason = match response {
            Ok(Ok(outcome)) => return Ok(outcome),
            Ok(Err(refusal)) => {
                candidates.extend(refusal.leader.filter(|leader| *leader != peer && !failures.contains_key(leader)));
                refusal.reason
            }
            Err(error) => error.to_string(),
        };
        failures.insert(peer, reason);
        sleep(context.environment().add_jitter(RETRY_DELAY)).await;
    }
    let failures: Vec<String> = failures.iter().map(|(peer, reason)| format!("{}: {reason}", peer.address)).collect();
    Err(CatalogError::NoQuorum(failures.join("; ")))
}
