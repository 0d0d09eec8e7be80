//! The downward direction: a child long-polls its parent for changes.
//!
//! The leader commits an entry at least once per epoch, so a parent with nothing to send for longer is cut off, or no
//! leader exists. Only the voters' children then move soon. Deeper nodes wait for their parents to do so, since an
//! election would otherwise send the whole cluster to the voters.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use userseq_runtime::{Encoding, Request};

use super::transfer::copy_state;
use super::{AVOIDANCE_FACTOR, avoid_parent, choose_parent, get_call_interval, get_topology};
use crate::context::Context;
use crate::{CatalogConfig, CatalogState, Position, Voters, raft};

/// Bounds the calls per child under load; changes that arrive meanwhile travel together.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A parent that is no voter is left after this many consecutive polls without a change.
const MAX_EMPTY_POLL_COUNT: u32 = 5;
/// The same for a voter. It outlasts an election, after which the next voter might be one of those that were lost.
const MAX_EMPTY_VOTER_POLL_COUNT: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Follow {
    position: Position,
    /// While this is above `position`, the child also needs deferred changes.
    demand: Position,
    /// The newest committed membership that the child knows.
    voters: Arc<Voters>,
}

impl Request for Follow {
    const SERVICE: &'static str = "catalog.follow";
    const ENCODING: Encoding = Encoding::Compact;
    type Response = Update;
}

#[derive(Serialize, Deserialize)]
enum Update {
    /// The parent did not pass the child's position in time.
    None,
    Changes(Vec<Bytes>),
    /// The parent's changes do not reach back to the child's position.
    StateRequired,
}

pub(super) fn start(context: &Arc<Context>) {
    context.serve(|context, Follow { position, demand, voters }| async move {
        raft::learn_voters(&context, &voters).await;
        let feed = &context.feed;
        feed.raise_demand(demand);
        let is_due =
            |state: &CatalogState| state.position > position && (demand > position || feed.has_prompt_change(position));
        let _ = timeout(get_hold_time(&context.config), feed.wait_until(is_due)).await;
        if feed.get_state().position <= position {
            return Update::None;
        }
        feed.list_changes(position).map_or(Update::StateRequired, Update::Changes)
    });
    context.environment().spawn(follow_parents(context.clone()));
}

fn get_hold_time(config: &CatalogConfig) -> Duration {
    config.epoch_interval + config.failure_timeout / 2
}

async fn follow_parents(context: Arc<Context>) {
    let config = &context.config;
    context.rpc.set_identity(context.identity.wait_for_cluster_id().await, context.node_id);
    // The parents that answer but have no changes. They still receive this node's heartbeats.
    let mut stale_parents = BTreeSet::new();
    let (mut empty_poll_count, mut failed_copy_count, mut last_stale_time) = (0, 0, Instant::now());
    loop {
        let state = context.feed.get_state();
        let is_fed_by_raft = state.voters.contains(context.node_id)
            && context.voter.get_running().is_ok_and(|voter| voter.is_connected(config));
        let parent = if is_fed_by_raft { None } else { choose_parent(&context, &state, &stale_parents) };
        let Some(parent) = parent else {
            stale_parents.clear();
            sleep(if is_fed_by_raft { config.failure_timeout / 4 } else { config.heartbeat_interval }).await;
            continue;
        };
        let (demand, voters) = (*context.feed.demand.borrow(), context.get_known_voters());
        let request = Follow { position: state.position, demand, voters };
        let timeout = get_hold_time(config) + config.failure_timeout / 4;
        let response = tokio::select! {
            biased;
            response = context.rpc.call_address(&parent, &request, timeout) => response,
            () = wait_for_demand(&context, state.position), if request.demand <= state.position => continue,
        };
        let has_advanced = match response {
            Ok(Update::None) => Some(false),
            Ok(Update::Changes(changes)) => context.feed.apply_changes(&state, changes).is_ok().then_some(true),
            Ok(Update::StateRequired) => {
                let has_copied = copy_state(&context, &parent, failed_copy_count).await;
                failed_copy_count = if has_copied { 0 } else { failed_copy_count + 1 };
                has_copied.then_some(true)
            }
            Err(_) => None,
        };
        match has_advanced {
            Some(true) => {
                empty_poll_count = 0;
                if last_stale_time.elapsed() > config.failure_timeout * AVOIDANCE_FACTOR {
                    stale_parents.clear();
                }
            }
            Some(false) => {
                empty_poll_count += 1;
                let is_voter = state.voters.iter_peers().any(|voter| voter.address == parent);
                let max_count = if is_voter { MAX_EMPTY_VOTER_POLL_COUNT } else { MAX_EMPTY_POLL_COUNT };
                if empty_poll_count >= max_count || !get_topology(&context, &state).parents.contains(&parent) {
                    stale_parents.insert(parent);
                    (empty_poll_count, last_stale_time) = (0, Instant::now());
                }
            }
            None => avoid_parent(&context, parent),
        }
        sleep(get_call_interval(&state, MIN_POLL_INTERVAL)).await;
    }
}

async fn wait_for_demand(context: &Context, position: Position) {
    let mut demands = context.feed.demand.subscribe();
    demands.wait_for(|demand| *demand > position).await.expect("the sender outlives the wait");
}
