//! The rows of segments on their way from the holders to the stores.
//!
//! Invariant: every row carries its batch's index in its step as its origin. Segments can therefore be merged in any
//! grouping, and a store still keeps the duplicate that was committed first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use userseq_catalog::{DatasetId, SegmentId, Sequence};
use userseq_model::HashRange;
use userseq_runtime::NodeId;
use userseq_storage::{MergeInput, Origins, Slice, StorageError};

use super::steps::{LiveStep, get_dataset_id};

/// Names the segments that a store applies together: the last sequence of their step, and their dataset.
pub(super) type StepKey = (Sequence, DatasetId);

/// Everything that a holder or a relay must know of a segment, since its own catalog state may be older.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SegmentReference {
    pub id: SegmentId,
    pub holders: BTreeSet<NodeId>,
    pub step_key: StepKey,
    /// The origin of each batch, or one for all of them.
    pub origins: Range<u32>,
    /// The indexes of the batches that the catalog voided.
    pub void_batches: Vec<u32>,
}

impl SegmentReference {
    /// Returns the origins in the step of the segment's rows.
    pub fn map_origins(&self) -> Origins {
        match self.origins.len() {
            1 => Origins::Fixed(self.origins.start),
            _ => Origins::Mapped(self.origins.clone().collect()),
        }
    }
}

pub(super) fn iter_references(step: &LiveStep) -> impl Iterator<Item = SegmentReference> {
    let mut origins = 0..0;
    step.segments.iter().map(move |segment| {
        let origin_count = if segment.has_ordered_batches { segment.batches.len() as u32 } else { 1 };
        origins = origins.end..origins.end + origin_count;
        let void_batches = segment.batches.iter().zip(0..).filter(|(batch, _)| batch.sequence.is_none());
        SegmentReference {
            id: segment.id,
            holders: segment.holders.iter().copied().collect(),
            step_key: (step.through, get_dataset_id(segment)),
            origins: origins.clone(),
            void_batches: void_batches.map(|(_, index)| index).collect(),
        }
    })
}

pub(super) fn group_by_holders(segments: Vec<SegmentReference>) -> impl Iterator<Item = Vec<SegmentReference>> {
    let mut groups: BTreeMap<BTreeSet<NodeId>, Vec<SegmentReference>> = BTreeMap::new();
    segments.into_iter().for_each(|segment| groups.entry(segment.holders.clone()).or_default().push(segment));
    groups.into_values()
}

/// All rows of some segments in the requested hash ranges, and possibly rows outside them.
#[derive(Clone)]
pub(super) struct Part {
    pub step_key: StepKey,
    pub segment_ids: Vec<SegmentId>,
    pub inputs: Vec<MergeInput>,
}

/// The form of a [`Part`] in a response.
#[derive(Serialize, Deserialize)]
pub(super) struct MergedPart {
    step_key: StepKey,
    segment_ids: Vec<SegmentId>,
    slice: Option<Slice>,
}

impl From<MergedPart> for Part {
    fn from(MergedPart { step_key, segment_ids, slice }: MergedPart) -> Self {
        let input = slice.map(|slice| MergeInput::new(slice, Origins::Stored));
        Self { step_key, segment_ids, inputs: input.into_iter().collect() }
    }
}

/// Returns whether `parts`, which share no segment, hold `segment_count` segments.
pub(super) fn is_complete(parts: &[Part], segment_count: usize) -> bool {
    parts.iter().map(|part| part.segment_ids.len()).sum::<usize>() == segment_count
}

/// Returns one part per step and dataset, with only the rows in `ranges`. Blocks.
pub(super) fn merge_parts(parts: &[Part], ranges: &[HashRange]) -> Result<Vec<MergedPart>, StorageError> {
    let mut groups: BTreeMap<StepKey, (Vec<SegmentId>, Vec<MergeInput>)> = BTreeMap::new();
    for part in parts {
        let (segment_ids, inputs) = groups.entry(part.step_key).or_default();
        segment_ids.extend(&part.segment_ids);
        inputs.extend(part.inputs.iter().cloned());
    }
    let merge_group = |(step_key, (segment_ids, inputs)): (StepKey, (_, Vec<MergeInput>))| {
        let slice = (!inputs.is_empty()).then(|| Slice::merge(&inputs, ranges)).transpose()?;
        Ok(MergedPart { step_key, segment_ids, slice: slice.filter(|slice| slice.row_count() > 0) })
    };
    groups.into_iter().map(merge_group).collect()
}

/// A set of user hashes, as sorted ranges that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RangeSet(Vec<HashRange>);

impl RangeSet {
    pub(super) fn as_slice(&self) -> &[HashRange] {
        &self.0
    }

    pub(super) fn covers(&self, range: HashRange) -> bool {
        let index = self.0.partition_point(|own_range| own_range.last < range.first);
        self.0.get(index).is_some_and(|own_range| own_range.covers(range))
    }
}

impl FromIterator<HashRange> for RangeSet {
    fn from_iter<I: IntoIterator<Item = HashRange>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| {
            let is_joined = next.first <= previous.last.saturating_add(1);
            if is_joined {
                previous.last = previous.last.max(next.last);
            }
            is_joined
        });
        Self(ranges)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_set_joins_ranges_that_overlap_or_touch() {
        let ranges = [(20, 29), (0, 9), (10, 12), (22, 23), (31, u64::MAX), (40, u64::MAX)];
        let set = RangeSet::from_iter(ranges.map(|(first, last)| HashRange::new(first, last)));
        assert_eq!(set.as_slice(), [HashRange::new(0, 12), HashRange::new(20, 29), HashRange::new(31, u64::MAX)]);
        assert!(set.covers(HashRange::new(5, 12)) && set.covers(HashRange::new(20, 20)));
        assert!(!set.covers(HashRange::new(12, 13)) && !set.covers(HashRange::new(29, 31)));
    }
}
