//! Calls many nodes through a tree of relays, so that no node connects to more than a few dozen others.
//!
//! Invariant: every target has exactly one outcome. A target may be called twice if a relay fails, so the requests must
//! be idempotent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};
use userseq_catalog::Partition;
use userseq_model::Result;
use userseq_runtime::{NodeId, Request};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::context::Context;
use crate::error::ClusterError;

/// A straggler is awaited for at least this many times as long as the majority took, so a common slowness fails no call.
const STRAGGLER_DURATION_FACTOR: u32 = 3;

/// A request that relays can pass on. Register it with [`register_relay`].
pub(crate) trait Multicast: Request<Response = Result<Self::Output>> {
    /// The name of the relays' service.
    const RELAY_SERVICE: &'static str;
    /// Whether the calls fail that are still running long after a majority has succeeded, or whose node is then unresponsive.
    const ABANDONS_STRAGGLERS: bool = false;
    type Output: Serialize + DeserializeOwned + Send + 'static;

    /// Returns the timeout of the call to one node.
    fn get_timeout(context: &Context, _node_id: NodeId) -> Duration {
        context.settings().rpc_timeout
    }
}

pub(crate) type Outcomes<R> = BTreeMap<NodeId, <R as Request>::Response>;

/// Asks the recipient to send each request to its nodes.
#[derive(Serialize, Deserialize)]
struct Relay<R>(Vec<(Arc<R>, Vec<NodeId>)>);

impl<R: Multicast> Request for Relay<R> {
    const SERVICE: &'static str = R::RELAY_SERVICE;
    type Response = Result<Outcomes<R>>;
}

/// Lets this node relay requests of type `R`.
pub(crate) fn register_relay<R: Multicast>(context: &Arc<Context>) {
    context.register(context, |context, Relay::<R>(requests)| async move {
        // Until then this node may not know the targets.
        context.catalog.check_ready()?;
        let targets =
            requests.iter().flat_map(|(request, node_ids)| node_ids.iter().map(|node_id| (*node_id, request.clone())));
        Ok(call_targets(&context, &targets.collect::<Vec<_>>()).await)
    });
}

/// Sends `request` to every node that is up and stores or is copying a partition.
pub(crate) async fn call_storing_nodes<R: Multicast>(context: &Context, request: R) -> Outcomes<R> {
    let state = context.catalog.get_state();
    let node_ids = state.placement.partitions.iter().flat_map(Partition::iter_nodes);
    let node_ids: BTreeSet<NodeId> = node_ids.filter(|node_id| state.is_up(*node_id)).collect();
    drop(state);
    call_nodes(context, node_ids, request).await
}

/// Sends `request` to each of `node_ids`.
pub(crate) async fn call_nodes<R: Multicast>(context: &Context, node_ids: BTreeSet<NodeId>, request: R) -> Outcomes<R> {
    let request = Arc::new(request);
    call_targets(context, &node_ids.into_iter().map(|node_id| (node_id, request.clone())).collect::<Vec<_>>()).await
}

/// Sends each node its request. Neighbours in `targets` that share a request also share its transfer to their relay.
pub(crate) fn call_targets<'a, R: Multicast>(
    context: &'a Context,
    targets: &'a [(NodeId, Arc<R>)],
) -> BoxFuture<'a, Outcomes<R>> {
    Box::pin(async move { join_calls::<R>(context, list_calls(context, targets)).await })
}

/// The call to one node, or to the relay of several.
pub(crate) struct CallGroup<'a, T> {
    node_ids: Vec<NodeId>,
    outcomes: BoxFuture<'a, BTreeMap<NodeId, Result<T>>>,
}

impl<'a, T: 'a> CallGroup<'a, T> {
    pub fn for_node(node_id: NodeId, call: BoxFuture<'a, Result<T>>) -> Self {
        Self { node_ids: vec![node_id], outcomes: call.map(move |outcome| [(node_id, outcome)].into()).boxed() }
    }
}

/// Returns the calls that this node makes to reach `targets`.
pub(crate) fn list_calls<'a, R: Multicast>(
    context: &'a Context,
    targets: &'a [(NodeId, Arc<R>)],
) -> Vec<CallGroup<'a, R::Output>> {
    let fan_out = context.settings().fan_out;
    if targets.len() <= 2 * fan_out {
        let calls = targets.iter().map(|(node_id, request)| {
            CallGroup::for_node(*node_id, context.call(*node_id, &**request, R::get_timeout(context, *node_id)).boxed())
        });
        return calls.collect();
    }
    let calls = targets.chunks(targets.len().div_ceil(fan_out).max(fan_out)).map(|subtree| CallGroup {
        node_ids: subtree.iter().map(|(node_id, _)| *node_id).collect(),
        outcomes: call_subtree(context, subtree).boxed(),
    });
    calls.collect()
}

/// Runs `calls` concurrently, and returns the outcome of each of their nodes.
pub(crate) async fn join_calls<R: Multicast>(context: &Context, calls: Vec<CallGroup<'_, R::Output>>) -> Outcomes<R> {
    let (node_ids, calls): (Vec<_>, Vec<_>) = calls.into_iter().map(|call| (call.node_ids, call.outcomes)).unzip();
    if !R::ABANDONS_STRAGGLERS {
        return join_all(calls).await.into_iter().flatten().collect();
    }
    let (start_time, settings, node_count) = (Instant::now(), context.settings(), node_ids.iter().map(Vec::len).sum());
    let (mut calls, mut outcomes) = (FuturesUnordered::from_iter(calls), Outcomes::<R>::new());
    while 2 * outcomes.values().flatten().count() <= node_count {
        let Some(new_outcomes) = calls.next().await else { return outcomes };
        outcomes.extend(new_outcomes);
    }
    let (majority_time, majority_duration) = (Instant::now(), start_time.elapsed());
    // A relay needs the time to abandon its own stragglers.
    let get_delay = |node_ids: &[NodeId]| {
        let min_delay = match node_ids {
            [node_id] if context.is_suspected(*node_id) => settings.fallback_delay,
            _ => settings.rpc_timeout,
        };
        let level_count = (node_ids.len() - 1).checked_ilog(settings.fan_out).map_or(1, |exponent| exponent + 2);
        min_delay.max(majority_duration * STRAGGLER_DURATION_FACTOR) * level_count
    };
    let mut pending_groups = node_ids;
    loop {
        pending_groups.retain(|node_ids| !outcomes.contains_key(&node_ids[0]));
        let Some(delay) = pending_groups.iter().map(|node_ids| get_delay(node_ids)).max() else { return outcomes };
        let silences = pending_groups.iter().map(|node_ids| async move {
            let [node_id] = node_ids[..] else { return std::future::pending().await };
            context.wait_until_unresponsive(node_id).await;
        });
        let new_outcomes = tokio::select! {
            biased;
            Some(new_outcomes) = calls.next() => new_outcomes,
            () = sleep_until(majority_time + delay) => break,
            _ = join_all(Vec::from_iter(silences)) => break,
        };
        outcomes.extend(new_outcomes);
    }
    for node_ids in pending_groups {
        if let [node_id] = node_ids[..] {
            context.record_answer(node_id, false);
        }
        let create_error = |node_id| ClusterError::Straggler { node_id, duration: start_time.elapsed() }.into();
        outcomes.extend(node_ids.into_iter().map(|node_id| (node_id, Err(create_error(node_id)))));
    }
    outcomes
}

/// Orders the nodes that could serve `caller`. The order is stable, and every node is first for equally many callers.
pub(crate) fn get_affinity_rank(caller: NodeId, node_id: NodeId) -> u64 {
    xxh3_64_with_seed(&node_id.0.to_le_bytes(), caller.0)
}

/// Prefers the caller's zone, whose nodes reach the same zones as the caller, and then the `targets` themselves.
fn choose_relay(context: &Context, targets: impl Iterator<Item = NodeId>) -> Option<NodeId> {
    let (state, own_id) = (context.catalog.get_state(), context.node_id());
    let is_neighbor =
        |node_id: &NodeId| state.members.get(node_id).is_some_and(|member| member.zone == context.config.catalog.zone);
    let choose_among = |node_ids: Vec<NodeId>| {
        let candidates = node_ids.into_iter().filter(|node_id| !context.is_suspected(*node_id));
        candidates.min_by_key(|node_id| get_affinity_rank(own_id, *node_id))
    };
    let (near_targets, far_targets) = targets.partition(is_neighbor);
    let neighbors = state.members.keys().copied().filter(|id| *id != own_id && is_neighbor(id) && state.is_up(*id));
    choose_among(near_targets).or_else(|| choose_among(neighbors.collect())).or_else(|| choose_among(far_targets))
}

/// Each caller keeps to one relay, whose connection stays warm, and does the relay's work itself if that one fails.
async fn call_subtree<R: Multicast>(context: &Context, targets: &[(NodeId, Arc<R>)]) -> Outcomes<R> {
    let (relay_id, settings) = (choose_relay(context, targets.iter().map(|(node_id, _)| *node_id)), context.settings());
    if let Some(relay_id) = relay_id.filter(|node_id| *node_id != context.node_id()) {
        let runs = targets.chunk_by(|left, right| Arc::ptr_eq(&left.1, &right.1));
        let request = Relay(runs.map(|run| (run[0].1.clone(), run.iter().map(|target| target.0).collect())).collect());
        let level_count = targets.len().ilog(settings.fan_out).max(1);
        let timeout = R::get_timeout(context, relay_id) + level_count * settings.rpc_timeout;
        tokio::select! {
            biased;
            outcome = context.call(relay_id, &request, timeout) => if let Ok(outcomes) = outcome {
                return outcomes;
            },
            () = context.wait_until_unresponsive(relay_id), if R::ABANDONS_STRAGGLERS => context.record_answer(relay_id, false),
        }
    }
    call_targets(context, targets).await
}
