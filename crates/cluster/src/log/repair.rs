//! Restores the copies of committed segments.
//!
//! A holder that lacks a segment, because its disk is old or damaged, copies it from another holder. A segment with
//! too few live holders is copied to fallback holders by the first of them.
//!
//! Invariants:
//! - A node enters a segment's holders only after it has synced the segment.
//! - Holders are removed only while enough others are up. Their files stay until the log floor passes the segment.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use tokio::time::Instant;
use userseq_catalog::{CatalogState, Lifecycle, REPLICA_COUNT, Segment, SegmentId, SetSegmentHolders};
use userseq_model::Result;
use userseq_runtime::NodeId;

use super::holders::{list_candidates, take_next_holder};
use crate::context::Context;
use crate::download::Throttle;
use crate::error::ClusterError;
use crate::slices::{FileKey, ReadFile, SliceFiles, WriteFile};

const CONCURRENT_COPY_COUNT: usize = 8;
/// The most segments whose holders one catalog command changes.
const MAX_SEGMENTS_PER_ROUND: usize = 512;
/// A round reads every segment of this node, so a longer log is checked less often, at the same share of a core.
const CHECKED_SEGMENTS_PER_INTERVAL: usize = 4096;

/// The segments that name one node as a holder. Most nodes of a large cluster hold none of the thousands in the log, so
/// it reads only those that have changed.
struct HeldSegments {
    node_id: NodeId,
    /// As of the last update.
    all_segments: OrdMap<SegmentId, Arc<Segment>>,
    own_segments: BTreeMap<SegmentId, Arc<Segment>>,
}

impl HeldSegments {
    fn new(node_id: NodeId) -> Self {
        Self { node_id, all_segments: OrdMap::new(), own_segments: BTreeMap::new() }
    }

    /// Returns those of `segments` that the node holds.
    fn update(&mut self, segments: &OrdMap<SegmentId, Arc<Segment>>) -> &BTreeMap<SegmentId, Arc<Segment>> {
        for change in self.all_segments.diff(segments) {
            match change {
                DiffItem::Add(id, segment) | DiffItem::Update { new: (id, segment), .. }
                    if segment.holders.contains(&self.node_id) =>
                {
                    self.own_segments.insert(*id, segment.clone())
                }
                DiffItem::Add(id, _) | DiffItem::Update { new: (id, _), .. } | DiffItem::Remove(id, _) => {
                    self.own_segments.remove(id)
                }
            };
        }
        self.all_segments = segments.clone();
        &self.own_segments
    }
}

struct Repairer {
    context: Arc<Context>,
    files: Arc<SliceFiles>,
    throttle: Arc<Throttle>,
}

/// Repairs the segments that this node holds, for as long as it is in service.
pub(crate) async fn repair_segments(context: Arc<Context>, files: Arc<SliceFiles>, throttle: Arc<Throttle>) {
    context.catalog.wait_until_ready().await;
    let repairer = Repairer { context, files, throttle };
    let (mut degraded_since, mut held) = (BTreeMap::new(), HeldSegments::new(repairer.context.node_id()));
    while repairer.context.check_in_service().is_ok() {
        repairer.restore_own_copies(&mut held).await;
        let state = repairer.context.catalog.get_state();
        let segments = repairer.find_due_segments(&state, held.update(&state.segments), &mut degraded_since);
        if !repairer.add_holders(&state, segments).await {
            let interval_count = 1 + held.own_segments.len() / CHECKED_SEGMENTS_PER_INTERVAL;
            drop(state);
            for _ in 0..interval_count {
                repairer.context.sleep_until_next_check().await;
            }
        }
    }
}

impl Repairer {
    async fn restore_own_copies(&self, held: &mut HeldSegments) {
        let state = self.context.catalog.get_state();
        let is_missing = |segment: &&Arc<Segment>| !self.files.contains(FileKey(segment.id));
        let copies: Vec<_> = held
            .update(&state.segments)
            .values()
            .filter(is_missing)
            .map(|segment| self.restore_own_copy(&state, segment))
            .collect();
        let results: Vec<Result<()>> = stream::iter(copies).buffer_unordered(CONCURRENT_COPY_COUNT).collect().await;
        if let Some(error) = results.into_iter().find_map(Result::err) {
            tracing::debug!("a segment is missing on this holder: {error}");
        }
    }

    async fn restore_own_copy(&self, state: &CatalogState, segment: &Segment) -> Result<()> {
        let key = FileKey(segment.id);
        let holders = segment.holders.iter().copied().filter(|holder| state.is_up(*holder));
        for holder in self.context.order_peers(state, holders) {
            if key.is_garbage(&self.context.catalog.get_state()) {
                return Ok(());
            }
            if let Ok(content) = self.context.call(holder, &ReadFile { key }, self.context.settings().rpc_timeout).await
            {
                self.throttle.wait_for_budget(content.len()).await;
                return self.files.write(key, content).await;
            }
        }
        Err(ClusterError::MissingData(format!("no holder returned {key}")).into())
    }

    /// Returns the segments that this node must re-replicate now, those with the fewest live copies first.
    fn find_due_segments(
        &self,
        state: &CatalogState,
        own_segments: &BTreeMap<SegmentId, Arc<Segment>>,
        degraded_since: &mut BTreeMap<SegmentId, Instant>,
    ) -> Vec<Arc<Segment>> {
        let expected_count = state.members.values().filter(|member| member.accepts_data()).take(REPLICA_COUNT).count();
        let is_leaving = |node_id: &NodeId| {
            state.members.get(node_id).is_none_or(|member| state.get_lifecycle(member) != Lifecycle::Active)
        };
        let previous_times = std::mem::take(degraded_since);
        let mut due_segments = Vec::new();
        for segment in own_segments.values() {
            let repairing_holder = segment.holders.iter().find(|holder| state.is_up(**holder));
            if repairing_holder != Some(&self.context.node_id()) {
                continue;
            }
            let (live_count, has_leaving_holder) =
                (list_live_holders(state, segment).len(), segment.holders.iter().any(is_leaving));
            if (live_count < expected_count || has_leaving_holder) && expected_count >= state.get_min_copy_count() {
                let start_time = previous_times.get(&segment.id).copied().unwrap_or_else(Instant::now);
                degraded_since.insert(segment.id, start_time);
                let is_urgent = has_leaving_holder || live_count < state.get_min_copy_count();
                if is_urgent || start_time.elapsed() >= self.context.settings().segment_repair_delay {
                    due_segments.push((live_count, segment.clone()));
                }
            }
        }
        due_segments.sort_by_key(|(live_count, _)| *live_count);
        due_segments.into_iter().take(MAX_SEGMENTS_PER_ROUND).map(|(_, segment)| segment).collect()
    }

    /// Copies `segments` to fallback holders and records their new holders. Returns whether any segment was repaired.
    async fn add_holders(&self, state: &CatalogState, segments: Vec<Arc<Segment>>) -> bool {
        let copies: Vec<_> = segments.iter().map(|segment| self.copy_to_fallback_holders(state, segment)).collect();
        let results: Vec<_> = stream::iter(copies).buffered(CONCURRENT_COPY_COUNT).collect().await;
        let holders: Vec<_> = results.into_iter().flatten().collect();
        let command = SetSegmentHolders { member_version: state.member_version, holders };
        !command.holders.is_empty() && self.context.catalog.propose(command).await.is_ok()
    }

    /// Returns the new holders of `segment`, unless it could not be given a copy on every node that should have one.
    async fn copy_to_fallback_holders(
        &self,
        state: &CatalogState,
        segment: &Segment,
    ) -> Option<(SegmentId, Vec<NodeId>)> {
        let key = FileKey(segment.id);
        let mut holders = list_live_holders(state, segment);
        let mut candidates = list_candidates(&self.context, state);
        let expected_count = candidates.len().min(REPLICA_COUNT);
        candidates.retain(|node_id| !holders.contains(node_id) && !self.context.is_suspected(*node_id));
        let request = WriteFile { key, content: self.files.read_file(key).await.ok()? };
        while holders.len() < expected_count {
            let node_id = take_next_holder(state, &mut candidates, &holders)?;
            self.throttle.wait_for_budget(request.content.len()).await;
            if self.files.write_on(node_id, &request, self.context.settings().rpc_timeout).await.is_ok() {
                holders.push(node_id);
            }
        }
        // A holder that is only down still has its copy, and stays listed unless it has been fully replaced.
        let is_active = |node_id: &&NodeId| {
            state
                .members
                .get(*node_id)
                .is_some_and(|member| state.get_lifecycle(member) == Lifecycle::Active && !member.is_up())
        };
        holders.extend(segment.holders.iter().filter(is_active).take(REPLICA_COUNT - holders.len().min(REPLICA_COUNT)));
        Some((segment.id, holders))
    }
}

fn list_live_holders(state: &CatalogState, segment: &Segment) -> Vec<NodeId> {
    let accepts_data = |node_id: &NodeId| state.members.get(node_id).is_some_and(|member| member.accepts_data());
    segment.holders.iter().copied().filter(accepts_data).collect()
}

#[cfg(test)]
mod tests {
    use userseq_catalog::LeaseId;

    use super::*;

    #[test]
    fn the_held_segments_follow_commits_repairs_and_truncation() {
        let (node_id, mut segments) = (NodeId(1), OrdMap::new());
        let mut held = HeldSegments::new(node_id);
        let create_id = |index: u64| SegmentId { lease_id: LeaseId(index % 3), number: index };
        for index in 0..5_000_u64 {
            // The second id is an older segment, whose holder changes.
            for (id, holder) in
                [(create_id(index), index % 2), (create_id(index - index * 7 % 500 % (index + 1)), index % 5)]
            {
                let (holders, batches) = (vec![NodeId(holder)], Vec::new());
                segments
                    .insert(id, Arc::new(Segment { id, holders, byte_count: 0, batches, has_ordered_batches: true }));
            }
            if index % 700 == 0 {
                (0..index.saturating_sub(600)).for_each(|old_index| _ = segments.remove(&create_id(old_index)));
            }
            if index % 13 == 0 {
                let expected = segments.values().filter(|segment| segment.holders == [node_id]);
                assert!(held.update(&segments).values().eq(expected), "after segment {index}");
            }
        }
    }
}
