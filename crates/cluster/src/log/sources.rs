//! Reads hash ranges of segments from their holders, with one request per set of holders.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use userseq_catalog::SegmentId;
use userseq_model::{Error, ErrorCode, Result};
use userseq_runtime::{Encoding, JobPriority, NodeId, Request};
use userseq_storage::MergeInput;

use super::hedging::{Hedging, MAX_TIMEOUT_FACTOR};
use super::parts::{MergedPart, Part, RangeSet, SegmentReference, group_by_holders, merge_parts};
use crate::context::Context;
use crate::multicast::get_affinity_rank;
use crate::slices::{FileKey, SliceFiles};

/// The priority class of a read. Each has its own queue, so nodes that catch up do not delay the newest epoch.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ReadClass {
    Live,
    CatchUp,
}

/// Returns the rows in `ranges` of those `segments` of which the recipient has an intact copy.
#[derive(Serialize, Deserialize)]
struct ReadSegments {
    segments: Vec<SegmentReference>,
    ranges: RangeSet,
    class: ReadClass,
}

impl Request for ReadSegments {
    const SERVICE: &'static str = "slices.read_segments";
    const ENCODING: Encoding = Encoding::Compact;
    type Response = Result<Vec<MergedPart>>;
}

struct ClassState {
    job_slots: Arc<Semaphore>,
    hedging: Hedging,
}

/// Both sides of [`ReadSegments`].
pub(super) struct SegmentSources {
    context: Arc<Context>,
    files: Arc<SliceFiles>,
    /// Indexed by [`ReadClass`].
    classes: [ClassState; 2],
}

impl SegmentSources {
    pub fn start(context: &Arc<Context>, files: Arc<SliceFiles>) -> Arc<Self> {
        let (job_limit, fallback_delay) = (context.config.get_job_limit(), context.settings().fallback_delay);
        let classes =
            [(2 * job_limit, fallback_delay / 4), (job_limit, fallback_delay / 2)].map(|(slot_count, interval)| {
                ClassState { job_slots: Arc::new(Semaphore::new(slot_count)), hedging: Hedging::new(interval) }
            });
        let sources = Arc::new(Self { context: context.clone(), files, classes });
        context.register(&sources, |sources, ReadSegments { segments, ranges, class }| async move {
            let files = sources.files.clone();
            let read_and_merge = move || merge_parts(&read_local_parts(&files, &segments, &ranges), ranges.as_slice());
            Ok(sources.run_job(class, read_and_merge).await??)
        });
        sources
    }

    /// Runs `job` on the blocking pool. It is refused if it would start too late for its caller to receive the result.
    pub async fn run_job<T: Send + 'static>(
        &self,
        class: ReadClass,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let slot = self.acquire_slot(class).await?;
        let run_with_slot = move || {
            let _slot = slot;
            job()
        };
        Ok(self.context.environment().run_blocking_at(JobPriority::Replication, run_with_slot).await)
    }

    async fn acquire_slot(&self, class: ReadClass) -> Result<OwnedSemaphorePermit> {
        // An earlier refusal would only move the read to the end of another queue, and void the rest of its window.
        let max_wait = self.context.settings().rpc_timeout * (MAX_TIMEOUT_FACTOR - 1);
        let slot = timeout(max_wait, self.classes[class as usize].job_slots.clone().acquire_owned()).await;
        slot.ok().and_then(Result::ok).ok_or_else(|| {
            Error::new(ErrorCode::Overloaded, format!("a read of the log found no free thread within {max_wait:?}"))
        })
    }

    /// Returns the rows in `ranges` of those `segments` that a holder can provide. No two parts share a segment.
    pub async fn read_parts(
        self: &Arc<Self>,
        mut segments: Vec<SegmentReference>,
        ranges: &RangeSet,
        class: ReadClass,
    ) -> Vec<Part> {
        let is_local = |segment: &&SegmentReference| self.files.contains(FileKey(segment.id));
        let (local_segments, mut parts) = (Vec::from_iter(segments.iter().filter(is_local).cloned()), Vec::new());
        if !local_segments.is_empty() {
            let (files, ranges) = (self.files.clone(), ranges.clone());
            let read_parts = move || read_local_parts(&files, &local_segments, &ranges);
            parts = self.run_job(class, read_parts).await.unwrap_or_default();
            let local_ids: BTreeSet<&SegmentId> = parts.iter().flat_map(|part| &part.segment_ids).collect();
            segments.retain(|segment| !local_ids.contains(&segment.id));
        }
        let reads = Vec::from_iter(group_by_holders(segments).map(|group| self.read_remote(group, ranges, class)));
        parts.extend(join_all(reads).await.into_iter().flatten());
        parts
    }

    /// Asks the common holders of `segments` in turn for those that are still missing. An overdue one races with the next.
    async fn read_remote(
        self: &Arc<Self>,
        mut segments: Vec<SegmentReference>,
        ranges: &RangeSet,
        class: ReadClass,
    ) -> Vec<Part> {
        let mut holders = self.order_holders(&segments[0].holders).into_iter();
        let mut missing_ids: BTreeSet<SegmentId> = segments.iter().map(|segment| segment.id).collect();
        let (mut requests, mut parts) = (FuturesUnordered::new(), Vec::new());
        while !missing_ids.is_empty() {
            let holder = holders.next();
            if let Some(holder) = holder {
                segments.retain(|segment| missing_ids.contains(&segment.id));
                let request = ReadSegments { segments: segments.clone(), ranges: ranges.clone(), class };
                // A request outlives this call, so that a node that was only slow clears its suspicion.
                requests.push(self.context.environment().spawn(self.clone().call_holder(holder, request)));
            }
            let wait_until_overdue = async {
                self.classes[class as usize].hedging.wait_until_overdue(&self.context, holder?).await;
                Some(())
            };
            let response = tokio::select! {
                biased;
                response = requests.next() => response,
                Some(()) = wait_until_overdue => continue,
            };
            let Some(response) = response else { break };
            for part in response.into_iter().flatten().map(Part::from) {
                if part.segment_ids.iter().all(|id| missing_ids.contains(id)) {
                    part.segment_ids.iter().for_each(|id| _ = missing_ids.remove(id));
                    parts.push(part);
                }
            }
        }
        parts
    }

    /// Returns the other nodes among `holders`, best first. Each zone reads from its own copy.
    fn order_holders(&self, holders: &BTreeSet<NodeId>) -> Vec<NodeId> {
        let (state, own_id) = (self.context.catalog.get_state(), self.context.node_id());
        let mut holders = Vec::from_iter(holders.iter().copied().filter(|holder| *holder != own_id));
        holders.sort_by_cached_key(|&holder| {
            let is_remote = !self.context.is_in_own_zone(&state, holder);
            (!state.is_up(holder), self.context.is_suspected(holder), is_remote, get_affinity_rank(own_id, holder))
        });
        holders
    }

    async fn call_holder(self: Arc<Self>, holder: NodeId, request: ReadSegments) -> Vec<MergedPart> {
        self.classes[request.class as usize].hedging.call(&self.context, holder, &request).await.unwrap_or_default()
    }
}

/// Returns a part for each of `segments` that has an intact file on this node. Blocks.
fn read_local_parts(files: &SliceFiles, segments: &[SegmentReference], ranges: &RangeSet) -> Vec<Part> {
    let read_part = |segment: &SegmentReference| {
        // Formats 1 and 2 cut a segment by partition.
        let range_slices = files.read_all_range_slices(FileKey(segment.id))?;
        let range_slices = range_slices
            .iter()
            .filter(|range_slice| ranges.as_slice().iter().any(|range| range.intersect(range_slice.range).is_some()));
        let inputs = range_slices.filter_map(|range_slice| range_slice.slice.clone()).map(|slice| MergeInput {
            slice,
            origins: segment.map_origins(),
            excluded_origins: segment.void_batches.clone(),
        });
        Some(Part { step_key: segment.step_key, segment_ids: vec![segment.id], inputs: inputs.collect() })
    };
    segments.iter().filter_map(read_part).collect()
}
