//! The downward direction: a child long-polls its parent for changes.
//!
//! The leader commits an entry at least once per epoch, so a parent with nothing to send for longer is cut off, or no
//! leader exists. Only the voters' children then move soon. Deeper nodes wait for their parents to do so, since an
//! election would otherwise send the whole cluster to the voters.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use userseq_runtime::Request;

use super::{AVOIDANCE_FACTOR, avoid_parent, choose_parent, get_call_interval, get_topology};
use crate::context::Context;
use crate::feed::Update;
use crate::{CatalogConfig, Position};

/// Bounds the calls per child under load; changes that arrive meanwhile travel together.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A parent that is no voter is left after this many consecutive polls without a change.
const MAX_EMPTY_POLL_COUNT: u32 = 5;
/// The same for a voter. It outlasts an election, after which the next voter might be one of those that were lost.
const MAX_EMPTY_VOTER_POLL_COUNT: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Follow {
    position: Position,
}

impl Request for Follow {
    const SERVICE: &'static str = "catalog.follow";
    /// `None` if the parent did not pass `position` in time.
    type Response = Option<Update>;
}

pub(super) fn start(context: &Arc<Context>) {
    context.serve(|context, Follow { position }| async move {
        let has_update = context.feed.wait_until(|state| state.position > position);
        timeout(get_hold_time(&context.config), has_update).await.ok()?;
        Some(context.feed.get_update(position))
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
    let (mut empty_poll_count, mut last_stale_time) = (0, Instant::now());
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
        // The whole state may be large; a later poll has at most a few seconds of changes.
        let transfer_time =
            if state.position == Position::default() { config.failure_timeout } else { config.failure_timeout / 4 };
        let request = Follow { position: state.position };
        match context.rpc.call_address(&parent, &request, get_hold_time(config) + transfer_time).await {
            Ok(Some(update)) => {
                context.feed.apply_update(&state, update);
                empty_poll_count = 0;
                if last_stale_time.elapsed() > config.failure_timeout * AVOIDANCE_FACTOR {
                    stale_parents.clear();
                }
            }
            Ok(None) => {
                empty_poll_count += 1;
                let is_voter = state.voters.iter_peers().any(|voter| voter.address == parent);
                let max_count = if is_voter { MAX_EMPTY_VOTER_POLL_COUNT } else { MAX_EMPTY_POLL_COUNT };
                if empty_poll_count >= max_count || !get_topology(&context, &state).parents.contains(&parent) {
                    stale_parents.insert(parent);
                    (empty_poll_count, last_stale_time) = (0, Instant::now());
                }
            }
            Err(_) => avoid_parent(&context, parent),
        }
        sleep(get_call_interval(&state, MIN_POLL_INTERVAL)).await;
    }
}
