//! The snapshots that exports and backups have pinned. This record outlasts the restarts and moves of the replicas.
//!
//! Invariant: a pin keeps its first snapshot, only a release shortens it, and a released pin is not recorded again.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{CatalogState, DatasetId, Proposal, Sequence, remove_where};
use crate::Rejection;

/// Every node holds all records, and reads those of a dataset for each of its stores.
pub const MAX_PINS_PER_DATASET: usize = 1024;
/// Beyond this number, the oldest tombstone is removed.
const MAX_TOMBSTONES_PER_DATASET: usize = 256;
/// How long the id of a released pin is refused.
pub const PIN_TOMBSTONE_RETENTION: Duration = Duration::from_secs(3600);
/// The `sequence` of a released pin.
const TOMBSTONE_SEQUENCE: Sequence = Sequence::MAX;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pin {
    sequence: Sequence,
    /// By [`CatalogState::clock`].
    expires_at: Duration,
}

impl CatalogState {
    /// Returns the id and the snapshot of each unexpired pin of a dataset.
    pub fn iter_pins(&self, dataset_id: DatasetId) -> impl Iterator<Item = (u64, Sequence)> {
        let pins = self.iter_pin_records(dataset_id).map(|(pin_id, pin)| (pin_id, pin.sequence));
        pins.filter(|(_, sequence)| *sequence != TOMBSTONE_SEQUENCE)
    }

    /// Returns the snapshot of the pin `pin_id`, unless it has expired or is released.
    pub fn find_pinned_sequence(&self, dataset_id: DatasetId, pin_id: u64) -> Option<Sequence> {
        self.iter_pins(dataset_id).find_map(|(id, sequence)| (id == pin_id).then_some(sequence))
    }

    /// Returns the unexpired pins and tombstones of a dataset, by pin id.
    fn iter_pin_records(&self, dataset_id: DatasetId) -> impl Iterator<Item = (u64, Pin)> {
        let pins = self.pins.range((dataset_id, 0)..=(dataset_id, u64::MAX));
        pins.filter(|(_, pin)| pin.expires_at > self.clock).map(|((_, pin_id), pin)| (*pin_id, *pin))
    }

    fn has_capacity_for_pin(&self, dataset_id: DatasetId, pin_id: u64) -> bool {
        self.iter_pins(dataset_id).filter(|(id, _)| *id != pin_id).count() < MAX_PINS_PER_DATASET
    }

    fn insert_pin_tombstone(&mut self, dataset_id: DatasetId, pin_id: u64) {
        let tombstones = self.iter_pin_records(dataset_id).filter(|(_, pin)| pin.sequence == TOMBSTONE_SEQUENCE);
        let tombstones = Vec::from_iter(tombstones.map(|(id, pin)| (pin.expires_at, id)));
        if tombstones.len() >= MAX_TOMBSTONES_PER_DATASET
            && let Some((_, oldest_id)) = tombstones.into_iter().min()
        {
            self.pins.remove(&(dataset_id, oldest_id));
        }
        let expires_at = self.clock + PIN_TOMBSTONE_RETENTION;
        self.pins.insert((dataset_id, pin_id), Pin { sequence: TOMBSTONE_SEQUENCE, expires_at });
    }
}

/// Makes a pin last at least `duration` from now. A new pin is not recorded if the dataset has too many.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordPin {
    /// The dataset, with its tables.
    pub dataset_id: DatasetId,
    /// A random number.
    pub pin_id: u64,
    /// The snapshot, if the pin is new.
    pub sequence: Sequence,
    /// Zero releases the pin.
    pub duration: Duration,
}

impl Proposal for RecordPin {
    /// The snapshot of the pin, or `None` if an earlier command has released it.
    type Reply = Option<Sequence>;

    fn apply(&self, state: &mut CatalogState) -> Result<Option<Sequence>, Rejection> {
        let (&Self { dataset_id, pin_id, sequence, duration }, clock) = (self, state.clock);
        remove_where(&mut state.pins, |pin| pin.expires_at <= clock);
        let pin = state.pins.get(&(dataset_id, pin_id)).copied().unwrap_or(Pin { sequence, expires_at: clock });
        if pin.sequence == TOMBSTONE_SEQUENCE {
            return Ok(None);
        }
        if duration.is_zero() {
            state.insert_pin_tombstone(dataset_id, pin_id);
        } else if state.has_capacity_for_pin(dataset_id, pin_id) {
            let expires_at = pin.expires_at.max(clock.saturating_add(duration));
            state.pins.insert((dataset_id, pin_id), Pin { expires_at, ..pin });
        }
        Ok(Some(pin.sequence))
    }
}

/// Like [`RecordPin`], but reports that a dataset has too many pins.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AcquirePin {
    /// The pin.
    pub pin: RecordPin,
}

/// The dataset has [`MAX_PINS_PER_DATASET`] other pins.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinLimitError;

impl Proposal for AcquirePin {
    type Reply = Result<Option<Sequence>, PinLimitError>;

    fn apply(&self, state: &mut CatalogState) -> Result<Self::Reply, Rejection> {
        if !state.has_capacity_for_pin(self.pin.dataset_id, self.pin.pin_id) {
            return Ok(Err(PinLimitError));
        }
        self.pin.apply(state).map(Ok)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_pin(state: &mut CatalogState, pin_id: u64, sequence: u64, seconds: u64) -> Option<Sequence> {
        let (sequence, duration) = (Sequence(sequence), Duration::from_secs(seconds));
        state.apply(&RecordPin { dataset_id: DatasetId(1), pin_id, sequence, duration }).unwrap()
    }

    #[test]
    fn a_late_command_neither_moves_nor_shortens_nor_restores_a_pin() {
        let mut state = CatalogState::default();
        record_pin(&mut state, 1, 5, 600);
        assert_eq!(record_pin(&mut state, 1, 9, 1), Some(Sequence(5)));
        state.clock += Duration::from_secs(300);
        assert_eq!(state.find_pinned_sequence(DatasetId(1), 1), Some(Sequence(5)));
        record_pin(&mut state, 1, 5, 0);
        assert_eq!(record_pin(&mut state, 1, 5, 600), None);
        assert_eq!(state.iter_pins(DatasetId(1)).count(), 0);
        for pin_id in 2..1000 {
            record_pin(&mut state, pin_id, 5, 0);
        }
        assert_eq!(state.pins.len(), MAX_TOMBSTONES_PER_DATASET);
    }
}
