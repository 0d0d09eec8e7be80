//! The operator's way out when voters are lost for good: the most advanced survivor becomes the sole voter.

use std::sync::Arc;

use openraft::EntryPayload;
use openraft::impls::leader_id_adv::LeaderId;
use serde::{Deserialize, Serialize};
use userseq_runtime::Request;

use super::lifecycle::{Origin, create_sole_membership, launch};
use super::log_file::Operation;
use super::log_store::LogStore;
use super::recovery::Survey;
use super::{Entry, LogId};
use crate::context::Context;
use crate::{CatalogError, Position, SkipLostHistory, VoterId, client};

/// Puts the new history after any term that the unreachable voters can have used.
const TERM_INCREMENT: u64 = 1_000;

#[derive(Serialize, Deserialize)]
struct BecomeSoleVoter {
    voter_id: VoterId,
    term: u64,
}

impl Request for BecomeSoleVoter {
    const SERVICE: &'static str = "catalog.become_sole_voter";
    type Response = Result<(), CatalogError>;
}

pub(super) fn register_services(context: &Arc<Context>) {
    context.serve(|context, request: BecomeSoleVoter| async move {
        let task = context.environment().clone().spawn(become_sole_voter(context, request));
        task.await.map_err(|error| CatalogError::NoQuorum(error.to_string()))?
    });
}

pub(crate) async fn override_quorum(context: Arc<Context>) -> Result<(), CatalogError> {
    if client::read_linearizable(&context).await.is_ok() {
        return Ok(());
    }
    let survey = Survey::run(&context).await;
    let survivor =
        survey.iterate_logs().filter(|(_, log)| log.last_log_id.is_some()).max_by_key(|(_, log)| log.last_log_id);
    let (address, log) =
        survivor.ok_or_else(|| CatalogError::NoQuorum("no reachable node holds a Raft log".to_owned()))?;
    let term = survey.get_highest_vote().map_or(0, |vote| vote.leader_id.term) + TERM_INCREMENT;
    let request = BecomeSoleVoter { voter_id: log.voter_id, term };
    let response = context.rpc.call_address(address, &request, context.config.proposal_timeout).await;
    response.map_err(|error| CatalogError::NoQuorum(format!("{address}: {error}")))??;
    client::read_linearizable(&context).await.map(drop)
}

async fn become_sole_voter(
    context: Arc<Context>,
    BecomeSoleVoter { voter_id, term }: BecomeSoleVoter,
) -> Result<(), CatalogError> {
    let _guard = context.voter.transition_lock.lock().await;
    let is_current =
        |(id, log): (VoterId, LogStore)| id == voter_id && log.get_vote().is_none_or(|vote| vote.leader_id.term < term);
    if !context.voter.get_log().is_some_and(is_current) {
        return Err(CatalogError::NoQuorum("the voters changed during the override".to_owned()));
    }
    tracing::warn!(node = %context.get_peer(), "the operator makes this node the sole voter");
    context.voter.stop().await;
    let environment = context.environment().create_child();
    let log = LogStore::open(&environment, context.disk.clone()).await?;
    let index = log.get_last_log_id().map_or(0, |log_id| log_id.index + 1);
    let (mut operations, voters) = create_sole_membership(&context, voter_id, Position { term, index });
    let log_id = LogId { leader_id: LeaderId { term, node_id: voter_id.0 }, index: index + 1 };
    operations.push(Operation::Append(vec![Entry { log_id, payload: EntryPayload::Normal(SkipLostHistory.into()) }]));
    let result = log.write(operations).await;
    environment.shut_down();
    result?;
    context.identity.update(|identity| identity.voters = Arc::new(voters)).await?;
    Ok(launch(&context, voter_id, Origin::ThisBoot).await?)
}
