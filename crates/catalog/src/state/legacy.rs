//! The commands that Raft logs of formats 1 and 2 hold in another encoding. They are only ever decoded.

use serde::{Deserialize, Serialize};
use userseq_model::{OffsetRange, OffsetUpdate};
use userseq_runtime::NodeId;

use super::*;
use crate::Rejection;

/// [`CommitSegments`] in formats 1 and 2.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CommitSegmentsV2 {
    lease_id: LeaseId,
    segments: Vec<NewSegmentV2>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct NewSegmentV2 {
    number: u64,
    holders: Vec<NodeId>,
    byte_count: u64,
    batches: Vec<NewBatchV2>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct NewBatchV2 {
    dataset_id: DatasetId,
    event_count: u64,
    key: Option<IdempotencyKey>,
    first_sequence: Option<Sequence>,
    offsets: Option<OffsetUpdateV2>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct OffsetUpdateV2 {
    source: String,
    partitions: Vec<(u32, Option<u64>, u64)>,
}

impl OffsetUpdateV2 {
    fn convert(&self) -> OffsetUpdate {
        let ranges =
            self.partitions.iter().map(|&(partition, from, to)| OffsetRange { partition, from, to, checksum: None });
        OffsetUpdate { source: self.source.clone(), partitions: ranges.collect() }
    }
}

impl CommitSegmentsV2 {
    /// Returns the equivalent current command.
    pub(crate) fn convert(&self) -> CommitSegments {
        let convert_batch = |batch: &NewBatchV2| {
            NewBatch::new(batch.dataset_id, batch.event_count, batch.key)
                .with_offsets(batch.offsets.as_ref().map(OffsetUpdateV2::convert))
        };
        let convert_segment = |segment: &NewSegmentV2| NewSegment {
            number: segment.number,
            holders: segment.holders.clone(),
            byte_count: segment.byte_count,
            batches: segment.batches.iter().map(convert_batch).collect(),
        };
        CommitSegments { lease_id: self.lease_id, segments: self.segments.iter().map(convert_segment).collect() }
    }
}

impl Proposal for CommitSegmentsV2 {
    type Reply = <CommitSegments as Proposal>::Reply;

    fn apply(&self, state: &mut CatalogState) -> Result<Self::Reply, Rejection> {
        self.convert().apply(state)
    }
}

/// [`CommitLoad`] in formats 1 and 2.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CommitLoadV2 {
    load_id: LoadId,
    placement_version: u64,
}

impl Proposal for CommitLoadV2 {
    type Reply = Sequence;

    fn apply(&self, state: &mut CatalogState) -> Result<Sequence, Rejection> {
        CommitLoad::new(self.load_id, self.placement_version).apply(state)
    }
}
