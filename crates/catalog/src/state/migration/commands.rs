//! The released commands that others have replaced.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Coverage, OffsetRange, OffsetUpdate, Property, WriteHistory};
use userseq_runtime::NodeId;

use crate::Rejection;
use crate::state::*;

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
        let ranges = self.partitions.iter().map(|&(partition, from, to)| OffsetRange {
            partition,
            from,
            to,
            checksum: None,
            leader_epoch: None,
        });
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
            rows: Vec::new(),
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

/// A [`PutDataset`] on behalf of a bulk load. A dataset that it creates is [provisional](Dataset::is_provisional).
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PutProvisionalDataset(pub PutDataset);

impl Proposal for PutProvisionalDataset {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        self.0.apply_command(state, true)
    }
}

/// An [`ExtendAttempt`] of a Raft log of format 4, whose types also had to suit the attempts of other unfinished parts.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WidenLoad {
    part: PartAttempt,
    properties: Vec<Property>,
}

impl Proposal for WidenLoad {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let Self { part, properties } = self.clone();
        if !state.get_load(part.load_id)?.parts.contains_key(&part.part_number) {
            let mut schema = state.get_attempt_dataset(part)?.schema.clone();
            let parts = state.find_load_types(part.load_id).into_iter().flat_map(|types| &types.attempts);
            let other_parts = parts.filter(|(number, _)| **number != part.part_number);
            for property in other_parts.flat_map(|(_, types)| types.values().flatten()) {
                let _ = schema.add_property(&property.name, property.property_type);
            }
            schema.widen(properties.clone())?;
        }
        ExtendAttempt { part, properties, settings: Box::default() }.apply(state)
    }
}

/// Added the rows of a live batch to the history of its dataset before they were logged, in format 5.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordLiveRows {
    dataset_id: DatasetId,
    coverage: Coverage,
    has_key: bool,
}

impl Proposal for RecordLiveRows {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let dataset = state.get_dataset_by_id(self.dataset_id)?.clone();
        let mut history = WriteHistory { live: self.coverage.clone(), ..WriteHistory::default() };
        if !self.has_key && !dataset.identity.key.is_empty() {
            history.assume_ids();
        }
        state.check_first_batch(&dataset, &history.live, [])?;
        state.extend_history(dataset.id, &history);
        Ok(state.raise_loaded_until(dataset.id, &history.live)?)
    }
}

/// Compared how the parts of a load read ambiguous values. No other command depended on it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordLoadReadings {
    load_id: LoadId,
}

impl Proposal for RecordLoadReadings {
    type Reply = ();

    fn apply(&self, _: &mut CatalogState) -> Result<(), Rejection> {
        Ok(())
    }
}
