//! The snapshots that exports and backups have pinned. This record outlasts the restarts and moves of the replicas.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{CatalogState, DatasetId, Proposal, Sequence, remove_where};
use crate::Rejection;

/// Every node holds all records, and reads those of a dataset for each of its stores.
const MAX_PINS_PER_DATASET: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pin {
    sequence: Sequence,
    /// By [`CatalogState::clock`].
    expires_at: Duration,
}

impl CatalogState {
    /// Returns the id and the snapshot of each unexpired pin of a dataset.
    pub fn iter_pins(&self, dataset_id: DatasetId) -> impl Iterator<Item = (u64, Sequence)> {
        let pins = self.pins.range((dataset_id, 0)..=(dataset_id, u64::MAX));
        pins.filter(|(_, pin)| pin.expires_at > self.clock).map(|((_, pin_id), pin)| (*pin_id, pin.sequence))
    }
}

/// Makes a pin expire `duration` from now. A new pin is not recorded if the dataset has too many.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordPin {
    /// The dataset, with its tables.
    pub dataset_id: DatasetId,
    /// A random number.
    pub pin_id: u64,
    /// The snapshot.
    pub sequence: Sequence,
    /// Zero releases the pin.
    pub duration: Duration,
}

impl Proposal for RecordPin {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let (&Self { dataset_id, pin_id, sequence, duration }, clock) = (self, state.clock);
        if state.iter_pins(dataset_id).filter(|(id, _)| *id != pin_id).count() < MAX_PINS_PER_DATASET {
            state.pins.insert((dataset_id, pin_id), Pin { sequence, expires_at: clock.saturating_add(duration) });
        }
        remove_where(&mut state.pins, |pin| pin.expires_at <= clock);
        Ok(())
    }
}
