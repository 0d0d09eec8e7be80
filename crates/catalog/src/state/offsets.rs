//! The offsets up to which each dataset has consumed its streams.
//!
//! Invariant: an offset changes only in the command that commits the batch which covers it, and only from the value
//! that the batch's consumer started at. Of two consumers that read the same messages, at most one commits them.

use imbl::OrdMap;
use userseq_model::{Error, ErrorCode, OffsetRange, OffsetUpdate};

use super::{CatalogState, DatasetId, Sequence, remove_through};

/// The reply for a batch that is void because its [`OffsetUpdate`] does not match. No commit has this sequence.
pub const OFFSET_CONFLICT: Sequence = Sequence::ZERO;

/// The next offset to read, by source and partition.
pub type SourceOffsets = OrdMap<String, OrdMap<u32, u64>>;

impl CatalogState {
    /// Returns the next offset to read for each partition of `source` from which the dataset has a batch.
    pub fn get_offsets(&self, dataset_id: DatasetId, source: &str) -> OrdMap<u32, u64> {
        self.offsets.get(&dataset_id).and_then(|sources| sources.get(source)).cloned().unwrap_or_default()
    }

    /// Returns the offsets that the commits of the readable `snapshot`, or else all commits, stored for the dataset.
    pub fn list_offsets(&self, dataset_id: DatasetId, snapshot: Option<Sequence>) -> Result<SourceOffsets, Error> {
        if let Some(snapshot) = snapshot.filter(|snapshot| self.find_snapshot(*snapshot).is_none()) {
            return Err(Error::new(ErrorCode::SnapshotExpired, format!("snapshot {snapshot} is not readable")));
        }
        let earlier_entry = snapshot.and_then(|snapshot| self.earlier_offsets.get_next(&snapshot));
        let offsets = earlier_entry.map_or(&self.offsets, |(_, offsets)| offsets);
        Ok(offsets.get(&dataset_id).cloned().unwrap_or_default())
    }

    /// Forgets the offsets of the snapshots that are no longer readable.
    pub(super) fn remove_old_offsets(&mut self) {
        if let Some(last_expired_sequence) = self.get_snapshot_floor().0.checked_sub(1).map(Sequence) {
            remove_through(&mut self.earlier_offsets, last_expired_sequence);
        }
    }

    /// Returns the offsets after `update`, if every partition is at its `from`.
    pub fn find_advanced_offsets(&self, dataset_id: DatasetId, update: &OffsetUpdate) -> Option<OrdMap<u32, u64>> {
        let mut offsets = self.get_offsets(dataset_id, &update.source);
        let is_current = update.partitions.iter().all(|range| offsets.insert(range.partition, range.to) == range.from);
        is_current.then_some(offsets)
    }

    /// Applies `update` if every partition is at its `from`, and returns whether it did.
    pub(super) fn advance_offsets(&mut self, dataset_id: DatasetId, update: &OffsetUpdate) -> bool {
        let Some(offsets) = self.find_advanced_offsets(dataset_id, update) else { return false };
        self.earlier_offsets.entry(self.closed_sequence).or_insert_with(|| self.offsets.clone());
        let sources = self.offsets.entry(dataset_id).or_default();
        sources.insert(update.source.clone(), offsets);
        let (name, ranges) = (&update.source, &update.partitions);
        store_values(sources, OffsetUpdate::name_checksum_source(name), ranges, |range| range.checksum);
        store_values(sources, OffsetUpdate::name_leader_epoch_source(name), ranges, |range| range.leader_epoch);
        true
    }
}

/// Stores the value of each of `ranges`, or its absence, as the offset of its partition in `source`.
fn store_values(
    sources: &mut SourceOffsets,
    source: String,
    ranges: &[OffsetRange],
    get_value: fn(&OffsetRange) -> Option<u32>,
) {
    let mut values = sources.remove(&source).unwrap_or_default();
    for range in ranges {
        match get_value(range) {
            Some(value) => values.insert(range.partition, value.into()),
            None => values.remove(&range.partition),
        };
    }
    if !values.is_empty() {
        sources.insert(source, values);
    }
}
