//! Chooses the holders of a segment and writes it to them.
//!
//! Invariant: a segment gets [`REPLICA_COUNT`] copies, in different zones and on different machines as far as these
//! exist. It gets fewer only if every other node has failed or is suspected, and never fewer than the catalog's minimum.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use userseq_catalog::{CatalogState, Member, REPLICA_COUNT};
use userseq_model::{ErrorCode, Result};
use userseq_runtime::NodeId;

use crate::context::{Context, create_unavailable_error};
use crate::slices::{SliceFiles, WriteFile};

/// The number of nodes beyond [`REPLICA_COUNT`] that a segment is offered to.
const MAX_STAND_IN_COUNT: usize = 3;

/// Removes from `candidates` the first node that shares the fewest failure domains with `holders`.
pub(super) fn take_next_holder(
    state: &CatalogState,
    candidates: &mut VecDeque<NodeId>,
    holders: &[NodeId],
) -> Option<NodeId> {
    let holders: Vec<&Member> = holders.iter().filter_map(|node_id| state.members.get(node_id)).collect();
    let (index, _) = candidates.iter().enumerate().min_by_key(|(_, node_id)| {
        let member = &state.members[*node_id];
        let zone_copy_count = holders.iter().filter(|holder| holder.zone == member.zone).count();
        (zone_copy_count, holders.iter().any(|holder| holder.machine == member.machine))
    })?;
    candidates.remove(index)
}

/// Returns the nodes that accept data: this one, then its replica group, then the others, each in a stable order.
pub(super) fn list_candidates(context: &Context, state: &CatalogState) -> VecDeque<NodeId> {
    let own_id = context.node_id();
    let group = state.placement.groups.iter().find(|group| group.contains(&own_id));
    let members = state.members.values().filter(|member| member.accepts_data());
    let mut candidates: Vec<NodeId> = members.map(|member| member.peer.id).collect();
    candidates.sort_by_key(|node_id| (!group.is_some_and(|group| group.contains(node_id)), node_id.0 ^ own_id.0));
    candidates.into()
}

/// Writes a new segment and returns the nodes that have synced it.
pub(super) async fn replicate_segment(
    context: &Context,
    files: &Arc<SliceFiles>,
    request: &WriteFile,
) -> Result<Vec<NodeId>> {
    let (state, settings) = (context.catalog.get_state(), context.settings());
    let (mut suspects, mut candidates): (VecDeque<_>, VecDeque<_>) =
        list_candidates(context, &state).into_iter().partition(|node_id| context.is_suspected(*node_id));
    let (mut holders, mut awaited_nodes) = (Vec::new(), Vec::new());
    let mut writes = FuturesUnordered::new();
    let mut failure = create_unavailable_error("too few nodes are up");
    let mut attempts_left = REPLICA_COUNT + MAX_STAND_IN_COUNT;
    while holders.len() < REPLICA_COUNT {
        let expected_holders = [&holders[..], &awaited_nodes].concat();
        let next_holder = if expected_holders.len() < REPLICA_COUNT && attempts_left > 0 {
            let needs_suspect = candidates.is_empty() && expected_holders.len() < state.get_min_copy_count();
            take_next_holder(&state, if needs_suspect { &mut suspects } else { &mut candidates }, &expected_holders)
        } else {
            None
        };
        if let Some(node_id) = next_holder {
            attempts_left -= 1;
            awaited_nodes.push(node_id);
            writes.push(async move { (node_id, files.write_on(node_id, request, settings.rpc_timeout).await) });
            continue;
        }
        match tokio::time::timeout(settings.stand_in_delay, writes.next()).await {
            Ok(Some((node_id, result))) => {
                awaited_nodes.retain(|awaited| *awaited != node_id);
                match result {
                    Ok(()) => holders.push(node_id),
                    Err(error) if failure.code != ErrorCode::Overloaded => failure = error,
                    Err(_) => {}
                }
            }
            Ok(None) => break,
            // The slow writes continue, but stand-ins now race with them.
            Err(_) => awaited_nodes.clear(),
        }
    }
    let (copy_count, min_copy_count) = (holders.len(), state.get_min_copy_count());
    if copy_count < min_copy_count {
        return Err(
            failure.with_context(format!("the batch was stored on {copy_count} of {min_copy_count} required nodes"))
        );
    }
    Ok(holders)
}
