//! The offsets up to which each dataset has consumed its streams.
//!
//! Invariant: an offset changes only in the command that commits the batch which covers it, and only from the value
//! that the batch's consumer started at. Of two consumers that read the same messages, at most one commits them.

use imbl::OrdMap;
use userseq_model::OffsetUpdate;

use super::{CatalogState, DatasetId, Sequence};

/// The reply for a batch that is void because its [`OffsetUpdate`] does not match. No commit has this sequence.
pub const OFFSET_CONFLICT: Sequence = 0;

/// The next offset to read, by source and partition.
pub type SourceOffsets = OrdMap<String, OrdMap<u32, u64>>;

impl CatalogState {
    /// Returns the next offset to read for each partition of `source` from which the dataset has a batch.
    pub fn get_offsets(&self, dataset_id: DatasetId, source: &str) -> OrdMap<u32, u64> {
        self.offsets.get(&dataset_id).and_then(|sources| sources.get(source)).cloned().unwrap_or_default()
    }

    /// Applies `update` if every partition is at its `from`, and returns whether it did.
    pub(super) fn advance_offsets(&mut self, dataset_id: DatasetId, update: &OffsetUpdate) -> bool {
        let mut offsets = self.get_offsets(dataset_id, &update.source);
        let is_current = update.partitions.iter().all(|range| offsets.insert(range.partition, range.to) == range.from);
        if is_current {
            self.offsets.entry(dataset_id).or_default().insert(update.source.clone(), offsets);
        }
        is_current
    }
}
