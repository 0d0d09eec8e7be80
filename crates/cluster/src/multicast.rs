//! Calls many nodes through a tree of relays, so that no node connects to more than a few dozen others.
//!
//! Invariant: every target has exactly one outcome. A target may be called twice if a relay fails, so the requests must
//! be idempotent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use userseq_catalog::Partition;
use userseq_model::Result;
use userseq_runtime::{NodeId, Request};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::context::Context;

/// A request that relays can pass on. Register it with [`register_relay`].
pub(crate) trait Multicast: Request<Response = Result<Self::Output>> {
    /// The name of the relays' service.
    const RELAY_SERVICE: &'static str;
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
    Box::pin(async move {
        let fan_out = context.settings().fan_out;
        if targets.len() <= 2 * fan_out {
            let calls = targets.iter().map(|(node_id, request)| async move {
                (*node_id, context.call(*node_id, &**request, R::get_timeout(context, *node_id)).await)
            });
            return join_all(calls.collect::<Vec<_>>()).await.into_iter().collect();
        }
        let subtrees = targets.chunks(targets.len().div_ceil(fan_out).max(fan_out));
        let calls: Vec<_> = subtrees.map(|subtree| call_subtree(context, subtree)).collect();
        join_all(calls).await.into_iter().flatten().collect()
    })
}

/// Orders the nodes that could serve `caller`. The order is stable, and every node is first for equally many callers.
pub(crate) fn get_affinity_rank(caller: NodeId, node_id: NodeId) -> u64 {
    xxh3_64_with_seed(&node_id.0.to_le_bytes(), caller.0)
}

/// Each caller keeps to one relay, whose connection stays warm, and does the relay's work itself if that one fails.
async fn call_subtree<R: Multicast>(context: &Context, targets: &[(NodeId, Arc<R>)]) -> Outcomes<R> {
    let (own_id, settings) = (context.node_id(), context.settings());
    let candidates = targets.iter().map(|(node_id, _)| *node_id).filter(|node_id| !context.is_suspected(*node_id));
    if let Some(relay_id) =
        candidates.min_by_key(|node_id| get_affinity_rank(own_id, *node_id)).filter(|node_id| *node_id != own_id)
    {
        let runs = targets.chunk_by(|left, right| Arc::ptr_eq(&left.1, &right.1));
        let request = Relay(runs.map(|run| (run[0].1.clone(), run.iter().map(|target| target.0).collect())).collect());
        let level_count = targets.len().ilog(settings.fan_out).max(1);
        let timeout = R::get_timeout(context, relay_id) + level_count * settings.rpc_timeout;
        if let Ok(outcomes) = context.call(relay_id, &request, timeout).await {
            return outcomes;
        }
    }
    call_targets(context, targets).await
}
