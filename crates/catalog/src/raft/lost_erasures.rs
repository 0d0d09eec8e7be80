//! Collects the erasures and revocations that a quorum override would lose, if a reachable node has seen them commit.
//!
//! The surviving log may be behind the state that a node without a vote has received. That state names the users of each
//! erasure above its log floor, and the node discards it once the override has taken effect.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use userseq_runtime::Request;

use super::machine::StateMachine;
use super::recovery::replay_log;
use crate::context::Context;
use crate::{CatalogError, Command, Position, RevokeToken};

#[derive(Serialize, Deserialize)]
struct DescribeState;

impl Request for DescribeState {
    const SERVICE: &'static str = "catalog.describe_state";
    /// The position of the responder's state, and the addresses of its members.
    type Response = (Position, Vec<String>);
}

#[derive(Serialize, Deserialize)]
struct ListRepeatableCommands;

impl Request for ListRepeatableCommands {
    // Without the prefix `catalog.`, so that it does not share a connection with heartbeats.
    const SERVICE: &'static str = "list_repeatable_commands";
    type Response = Vec<Command>;
}

pub(super) fn register_services(context: &Arc<Context>) {
    context.serve(|context, DescribeState| async move {
        let state = context.feed.get_state();
        (state.position, state.members.values().map(|member| member.peer.address.clone()).collect())
    });
    context.serve(|context, ListRepeatableCommands| async move {
        let state = context.feed.get_state();
        let revocations = state.revoked_token_names.iter().map(|name| RevokeToken { name: name.clone() }.into());
        state.list_repeatable_erasures().into_iter().map(Command::from).chain(revocations).collect()
    });
}

/// Returns the erasures and revocations in the newest state of any reachable node. Asks the seeds and the members in the own
/// log, and then the members that those name.
pub(super) async fn collect_repeatable_commands(context: &Arc<Context>) -> Result<Vec<Command>, CatalogError> {
    let mut addresses = BTreeSet::from_iter(context.iter_seeds().cloned().chain([context.rpc.address().to_owned()]));
    addresses.extend(list_logged_addresses(context).await.unwrap_or_default());
    let mut positions = BTreeMap::new();
    while !addresses.is_empty() {
        let call = |address| context.rpc.call_address(address, &DescribeState, context.config.failure_timeout);
        let responses = join_all(addresses.iter().map(String::as_str).map(call)).await;
        let mut named_addresses = BTreeSet::new();
        for (address, response) in addresses.into_iter().zip(responses) {
            let (position, member_addresses) = response.unwrap_or_default();
            positions.insert(address, position);
            named_addresses.extend(member_addresses);
        }
        addresses = named_addresses.into_iter().filter(|address| !positions.contains_key(address)).collect();
    }
    positions.retain(|_, position| *position > Position::default());
    let Some((address, _)) = positions.into_iter().max_by_key(|(_, position)| *position) else { return Ok(Vec::new()) };
    let response = context.rpc.call_address(&address, &ListRepeatableCommands, context.config.proposal_timeout).await;
    response.map_err(|error| CatalogError::NoQuorum(format!("{address}: {error}")))
}

/// A voter that has restarted without a quorum has no state yet.
async fn list_logged_addresses(context: &Context) -> Option<Vec<String>> {
    let (_, log) = context.voter.get_log()?;
    let machine = StateMachine::open(context.environment().clone(), context.disk.clone(), Arc::default()).await.ok()?;
    let state = replay_log(context, log, machine).await.ok()?;
    Some(state.members.values().map(|member| member.peer.address.clone()).collect())
}
