//! Chooses the holders of a segment and writes it to them.
//!
//! Invariant: a segment gets [`REPLICA_COUNT`] copies, in different zones and on different machines as far as these
//! exist and respond. It gets fewer only if every other node has failed or is overdue, never fewer than the catalog's
//! minimum, and never in only one zone of three.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;
use userseq_catalog::{CatalogState, Member, REPLICA_COUNT};
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::NodeId;

use super::hedging::wait_until_silent;
use crate::context::Context;
use crate::error::ClusterError;
use crate::slices::{SliceFiles, WriteFile};

/// The number of nodes beyond [`REPLICA_COUNT`] that a segment is offered to.
pub(crate) const MAX_STAND_IN_COUNT: usize = 3;
/// A zone with this many unresponsive nodes is probably cut off, so each further fallback holder there would time out too.
const SILENT_ZONE_NODE_COUNT: usize = 2;
/// The timeouts of a write grow by its duration at this rate.
const MIN_BYTES_PER_SECOND: f64 = 10e6;

/// Removes from `candidates` the first node that shares the fewest failure domains with `holders`.
pub(crate) fn take_next_holder(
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

/// Returns the nodes that accept data: those that share a partition with this one, then the others, in a stable order.
pub(super) fn list_candidates(context: &Context, state: &CatalogState) -> VecDeque<NodeId> {
    let own_id = context.node_id();
    let groups = context.writer_groups.get(state, own_id);
    let members = state.members.values().filter(|member| member.accepts_data());
    let mut candidates: Vec<NodeId> = members.map(|member| member.peer.id).collect();
    candidates.sort_by_key(|node_id| (!groups.holder_ids.contains(node_id), node_id.0 ^ own_id.0));
    candidates.into()
}

/// Writes a new segment and returns the nodes that have synced it.
pub(super) async fn replicate_segment(
    context: &Arc<Context>,
    files: &Arc<SliceFiles>,
    request: WriteFile,
) -> Result<Vec<NodeId>> {
    let (state, settings) = (context.catalog.get_state(), context.settings());
    let transfer_time = Duration::from_secs_f64(request.content.len() as f64 / MIN_BYTES_PER_SECOND);
    let (request, timeout) = (Arc::new(request), settings.rpc_timeout + transfer_time);
    let mut replication = Replication::new(context, &state);
    let (mut writes, token) = (FuturesUnordered::new(), Arc::new(()));
    let (caller, mut token) = (Arc::downgrade(&token), Some(token));
    while replication.holders.len() < REPLICA_COUNT {
        while let Some(node_id) = replication.take_next_node() {
            let write = HolderWrite { node_id, request: request.clone(), timeout, caller: caller.clone() };
            let (task_context, files) = (context.clone(), files.clone());
            // A write outlives this call, so that a node that was only slow clears its suspicion.
            writes.push(context.environment().spawn(async move { (node_id, write.run(&task_context, &files).await) }));
        }
        if replication.awaited_nodes.is_empty() && replication.has_enough_copies() {
            break;
        }
        match tokio::time::timeout(settings.fallback_delay + transfer_time, writes.next()).await {
            Ok(Some(Ok((node_id, result)))) => {
                // The node that has failed may return long before a hung disk does, and only a new attempt would use it.
                token.take_if(|_| result.is_err());
                replication.record_result(node_id, result);
            }
            Ok(Some(Err(_)) | None) => break,
            // If nobody has answered, this node is the likelier cause.
            Err(_) if replication.holders.is_empty() => replication.awaited_nodes.clear(),
            Err(_) => {
                replication.awaited_nodes.iter().for_each(|node_id| context.record_answer(*node_id, false));
                replication.overdue_nodes.append(&mut replication.awaited_nodes);
            }
        }
    }
    replication.finish()
}

/// The write of a segment to one node.
struct HolderWrite {
    node_id: NodeId,
    request: Arc<WriteFile>,
    /// That of one attempt.
    timeout: Duration,
    /// Is gone once the segment has enough copies, or another write has failed.
    caller: Weak<()>,
}

impl HolderWrite {
    /// Repeats an attempt that has timed out while the segment needs the copy and the node answers probes, because then
    /// only its disk is slow. An attempt succeeds at once if an earlier one has synced the file meanwhile.
    /// After a change of the members, a new segment may find a better holder.
    async fn run(self, context: &Context, files: &Arc<SliceFiles>) -> Result<()> {
        let deadline = Instant::now() + context.config.catalog.disk_stall_timeout;
        let (mut start_time, member_version) = (Instant::now(), context.catalog.get_state().member_version);
        let mut result = files.write_on(self.node_id, &self.request, self.timeout).await;
        while result.is_err()
            && (start_time + self.timeout..deadline).contains(&Instant::now())
            && self.caller.strong_count() > 0
            && context.catalog.get_state().member_version == member_version
        {
            start_time = Instant::now();
            result = tokio::select! {
                biased;
                result = files.write_on(self.node_id, &self.request, self.timeout) => result,
                error = wait_until_silent(context, self.node_id, context.settings().fallback_delay) => return Err(error),
            };
        }
        result
    }
}

/// The choice of holders for one new segment.
struct Replication<'a> {
    state: &'a CatalogState,
    candidates: VecDeque<NodeId>,
    /// Tried only if the segment would otherwise fail.
    suspects: VecDeque<NodeId>,
    remaining_attempt_count: usize,
    /// The nodes whose write is in progress and not overdue.
    awaited_nodes: Vec<NodeId>,
    overdue_nodes: Vec<NodeId>,
    holders: Vec<NodeId>,
    failure: Error,
}

impl<'a> Replication<'a> {
    fn new(context: &Context, state: &'a CatalogState) -> Self {
        let (suspects, candidates) =
            list_candidates(context, state).into_iter().partition(|node_id| context.is_suspected(*node_id));
        Self {
            state,
            candidates,
            suspects,
            remaining_attempt_count: REPLICA_COUNT + MAX_STAND_IN_COUNT,
            awaited_nodes: Vec::new(),
            overdue_nodes: Vec::new(),
            holders: Vec::new(),
            failure: ClusterError::TooFewNodes("too few nodes are up".to_owned()).into(),
        }
    }

    /// Returns a further node to write to, if the segment needs one and one is left.
    fn take_next_node(&mut self) -> Option<NodeId> {
        let expected_holders = [&self.holders[..], &self.awaited_nodes].concat();
        if expected_holders.len() >= REPLICA_COUNT || self.remaining_attempt_count == 0 {
            return None;
        }
        let needs_suspect = !self.are_enough(expected_holders.iter().chain(&self.candidates));
        let node_id = match needs_suspect {
            true => take_next_holder(self.state, &mut self.suspects, &expected_holders)?,
            false => self.take_candidate(&expected_holders)?,
        };
        self.remaining_attempt_count -= 1;
        self.awaited_nodes.push(node_id);
        Some(node_id)
    }

    /// Removes the best candidate outside the silent zones or, if those cannot complete the segment, the best of all.
    fn take_candidate(&mut self, holders: &[NodeId]) -> Option<NodeId> {
        let get_zone = |node_id: &NodeId| &self.state.members[node_id].zone;
        let is_in_live_zone = |node_id: &NodeId| {
            let silent_nodes = self.suspects.iter().chain(&self.overdue_nodes);
            silent_nodes.filter(|silent_id| get_zone(silent_id) == get_zone(node_id)).count() < SILENT_ZONE_NODE_COUNT
        };
        let mut preferred: VecDeque<NodeId> = self.candidates.iter().copied().filter(is_in_live_zone).collect();
        if preferred.is_empty() || !self.are_enough(holders.iter().chain(&preferred)) {
            return take_next_holder(self.state, &mut self.candidates, holders);
        }
        let node_id = take_next_holder(self.state, &mut preferred, holders)?;
        self.candidates.retain(|candidate| *candidate != node_id);
        Some(node_id)
    }

    fn record_result(&mut self, node_id: NodeId, result: Result<()>) {
        self.awaited_nodes.retain(|awaited| *awaited != node_id);
        match result {
            Ok(()) => self.holders.push(node_id),
            Err(error) if self.failure.code != ErrorCode::Overloaded => self.failure = error,
            Err(_) => {}
        }
    }

    fn has_enough_copies(&self) -> bool {
        self.are_enough(self.holders.iter())
    }

    /// Returns whether copies on `node_ids` allow a commit. In a cluster of three zones they must span two.
    fn are_enough<'b>(&self, node_ids: impl Iterator<Item = &'b NodeId> + Clone) -> bool {
        let members = &self.state.members;
        let active_members = self.state.iter_active_members();
        node_ids.clone().count() >= self.state.get_min_copy_count()
            && (has_zones(node_ids.map(|node_id| &members[node_id]), 2) || !has_zones(active_members, REPLICA_COUNT))
    }

    fn finish(self) -> Result<Vec<NodeId>> {
        if self.has_enough_copies() {
            return Ok(self.holders);
        }
        let copy_count = self.holders.len();
        Err(self.failure.with_context(format!("the batch was stored on too few nodes or zones ({copy_count} nodes)")))
    }
}

fn has_zones<'a>(mut members: impl Iterator<Item = &'a Member>, zone_count: usize) -> bool {
    let mut zones = BTreeSet::new();
    members.any(|member| zones.insert(&member.zone) && zones.len() == zone_count)
}
