//! The pins of this node, indexed so that the floor of a store costs the same whatever their number.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tokio::time::Instant;
use userseq_catalog::{DatasetId, PIN_TOMBSTONE_RETENTION, Sequence};

#[derive(Default)]
pub(super) struct PinTable {
    /// By dataset and pin id.
    sequences: BTreeMap<(DatasetId, u64), Sequence>,
    /// By dataset, snapshot and pin id.
    expiry_times: BTreeMap<(DatasetId, Sequence, u64), Instant>,
    /// The dataset and the id of each released pin.
    tombstones: BTreeSet<(DatasetId, u64)>,
    /// The expiry time of each of `tombstones`, in ascending order.
    tombstone_queue: VecDeque<(Instant, (DatasetId, u64))>,
}

impl PinTable {
    pub fn get_sequence(&self, dataset_id: DatasetId, pin_id: u64) -> Option<Sequence> {
        self.sequences.get(&(dataset_id, pin_id)).copied()
    }

    pub fn insert(&mut self, dataset_id: DatasetId, pin_id: u64, sequence: Sequence, expiry_time: Instant) {
        self.remove(dataset_id, pin_id);
        self.sequences.insert((dataset_id, pin_id), sequence);
        self.expiry_times.insert((dataset_id, sequence, pin_id), expiry_time);
    }

    /// Makes a pin last at least until `expiry_time`.
    pub fn extend_pin(&mut self, dataset_id: DatasetId, pin_id: u64, sequence: Sequence, expiry_time: Instant) {
        let previous_time = self.expiry_times.get(&(dataset_id, sequence, pin_id)).copied();
        self.insert(dataset_id, pin_id, sequence, previous_time.map_or(expiry_time, |time| time.max(expiry_time)));
    }

    pub fn release_pin(&mut self, dataset_id: DatasetId, pin_id: u64) {
        self.remove(dataset_id, pin_id);
        if self.tombstones.insert((dataset_id, pin_id)) {
            self.tombstone_queue.push_back((Instant::now() + PIN_TOMBSTONE_RETENTION, (dataset_id, pin_id)));
        }
    }

    pub fn is_released(&self, dataset_id: DatasetId, pin_id: u64) -> bool {
        self.tombstones.contains(&(dataset_id, pin_id))
    }

    pub fn remove(&mut self, dataset_id: DatasetId, pin_id: u64) {
        if let Some(sequence) = self.sequences.remove(&(dataset_id, pin_id)) {
            self.expiry_times.remove(&(dataset_id, sequence, pin_id));
        }
    }

    pub fn remove_expired_pins(&mut self) {
        let now = Instant::now();
        let expired_count = self.tombstone_queue.partition_point(|(expiry_time, _)| *expiry_time <= now);
        for (_, key) in self.tombstone_queue.drain(..expired_count) {
            self.tombstones.remove(&key);
        }
        for ((dataset_id, _, pin_id), _) in self.expiry_times.extract_if(.., |_, expiry_time| *expiry_time <= now) {
            self.sequences.remove(&(dataset_id, pin_id));
        }
    }

    /// Returns the oldest snapshot of the unexpired pins of a dataset.
    pub fn find_oldest_sequence(&self, dataset_id: DatasetId) -> Option<Sequence> {
        let pins = self.expiry_times.range((dataset_id, Sequence::ZERO, 0)..);
        let (mut pins, now) = (pins.take_while(|((id, ..), _)| *id == dataset_id), Instant::now());
        pins.find(|(_, expiry_time)| **expiry_time > now).map(|((_, sequence, _), _)| *sequence)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_oldest_sequence_follows_renewals_expiry_and_removal() {
        let (mut table, dataset_id) = (PinTable::default(), DatasetId(1));
        let get_time = |seconds| Instant::now() + Duration::from_secs(seconds);
        table.insert(DatasetId(2), 1, Sequence(1), get_time(100));
        for (pin_id, sequence, seconds) in [(1, 2, 100), (1, 9, 100), (2, 5, 10), (3, 7, 100)] {
            table.insert(dataset_id, pin_id, Sequence(sequence), get_time(seconds));
        }
        assert_eq!(table.find_oldest_sequence(dataset_id), Some(Sequence(5)));
        tokio::time::advance(Duration::from_secs(10)).await;
        assert_eq!(table.find_oldest_sequence(dataset_id), Some(Sequence(7)));
        table.remove_expired_pins();
        table.remove(dataset_id, 3);
        assert_eq!([1, 2, 3].map(|pin_id| table.get_sequence(dataset_id, pin_id)), [Some(Sequence(9)), None, None]);
        table.remove(dataset_id, 1);
        assert_eq!(table.find_oldest_sequence(dataset_id), None);
    }
}
