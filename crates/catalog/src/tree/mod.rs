//! The tree along which catalog changes travel down, and health and progress travel up.
//!
//! Every call goes from child to parent. The shape is a function of the state, so nodes agree on it without talking.
//! A child that cannot use its parent moves along a fallback list that ends at the voters.

mod follow;
mod reports;
mod topology;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) use reports::{ReportTable, Reports};
use topology::Topology;
pub(crate) use topology::list_children;

use crate::CatalogState;
use crate::context::Context;

/// A parent that failed is avoided for this many failure timeouts.
const AVOIDANCE_FACTOR: u32 = 3;
const CALL_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(200);
const MAX_CALL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Tree {
    pub reports: Reports,
    /// The seed through which this node found the cluster. It is the parent until this node is a member, which spares
    /// the voters a copy of the state for every node of a new cluster.
    pub discovery_seed: OnceLock<String>,
    topology: Mutex<Option<Arc<Topology>>>,
    encoded_state: transfer::EncodedState,
    avoided_until: Mutex<BTreeMap<String, Instant>>,
}

pub(crate) fn start(context: &Arc<Context>) {
    follow::start(context);
    reports::start(context);
    transfer::start(context);
}

/// Returns the parent that passes this node's requests towards the leader, unless the node is next to the voters.
pub(crate) fn find_relay(context: &Context) -> Option<String> {
    let (state, voters) = (context.feed.get_state(), context.get_known_voters());
    let parent = choose_parent(context, &state, &BTreeSet::new()).filter(|_| !voters.contains(context.node_id))?;
    let is_closer =
        get_topology(context, &state).parents.contains(&parent) || context.tree.discovery_seed.get() == Some(&parent);
    (is_closer && voters.iter_peers().all(|voter| voter.address != parent)).then_some(parent)
}

/// Returns the pause between two calls to the parent. In a larger cluster, more travels with each call.
fn get_call_interval(state: &CatalogState, min_interval: Duration) -> Duration {
    (CALL_INTERVAL_PER_MEMBER * state.members.len() as u32).clamp(min_interval, MAX_CALL_INTERVAL)
}

fn get_topology(context: &Context, state: &CatalogState) -> Arc<Topology> {
    let mut cached = context.tree.topology.lock();
    cached.take_if(|topology| !topology.is_current(state));
    cached.get_or_insert_with(|| Arc::new(Topology::new(state, context.node_id))).clone()
}

/// Returns the first address on the fallback list that has not failed recently and is not among `excluded`. If there
/// is none, forgets the failures.
fn choose_parent(context: &Context, state: &CatalogState, excluded: &BTreeSet<String>) -> Option<String> {
    let (topology, voters) = (get_topology(context, state), context.get_known_voters());
    let mut avoided_until = context.tree.avoided_until.lock();
    avoided_until.retain(|_, deadline| *deadline > Instant::now());
    let voters = voters.iter_peers().map(|peer| &peer.address);
    let discovery_seed = context.tree.discovery_seed.get().filter(|_| !state.members.contains_key(&context.node_id));
    let mut candidates = topology.parents.iter().chain(discovery_seed).chain(voters).chain(context.iter_seeds());
    let parent = candidates.find(|address| {
        *address != context.rpc.address() && !avoided_until.contains_key(*address) && !excluded.contains(*address)
    });
    if parent.is_none() {
        avoided_until.clear();
    }
    parent.cloned()
}

fn avoid_parent(context: &Context, address: String) {
    let deadline = Instant::now() + context.config.failure_timeout * AVOIDANCE_FACTOR;
    let mut avoided_until = context.tree.avoided_until.lock();
    // Earlier failures are renewed, or a few silent parents would expire in turn and hide the rest of the list.
    avoided_until.values_mut().for_each(|earlier_deadline| *earlier_deadline = deadline);
    avoided_until.insert(address, deadline);
}
