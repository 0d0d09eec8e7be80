//! How the parts of an uncommitted load read its ambiguous values.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode};

use super::{CatalogState, LoadId, LoadStatus, Proposal};
use crate::Rejection;

/// Three readings for each property of the widest schema take about 1.1 MiB.
const MAX_READING_BYTES: usize = 2 << 20;

impl CatalogState {
    /// Removes the readings of the loads that no longer accept parts.
    pub(super) fn prune_load_readings(&mut self) {
        let entries = std::mem::take(&mut self.load_readings).into_iter();
        let is_open = |load_id: &LoadId| self.loads.get(load_id).is_some_and(|load| load.status == LoadStatus::Open);
        self.load_readings = entries.filter(|(load_id, _)| is_open(load_id)).collect();
    }
}

/// Adds the readings of a part to those of its load, unless one of them has another value there.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordLoadReadings {
    /// The load.
    pub load_id: LoadId,
    /// The reading of each kind of value. A conflict quotes the key. An empty reading settles its key for the whole load,
    /// so that no other reading of it conflicts.
    pub readings: BTreeMap<String, String>,
}

impl Proposal for RecordLoadReadings {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let load_id = state.get_load(self.load_id)?.id;
        let mut readings = state.load_readings.get(&load_id).cloned().unwrap_or_default();
        for (key, reading) in &self.readings {
            let earlier = readings.entry(key.clone()).or_insert_with(|| reading.clone());
            if reading.is_empty() {
                earlier.clear();
            } else if !earlier.is_empty() && earlier != reading {
                let message = format!(
                    "abort load {load_id} and begin it again: this part implies {reading:?} and an earlier one {earlier:?} for {key}"
                );
                return Err(Error::new(ErrorCode::Conflict, message).into());
            }
        }
        if readings.iter().map(|(key, reading)| key.len() + reading.len()).sum::<usize>() > MAX_READING_BYTES {
            let message = format!("the readings of load {load_id} exceed the limit of {MAX_READING_BYTES} bytes");
            return Err(Error::new(ErrorCode::TooLarge, message).into());
        }
        state.load_readings.insert(load_id, readings);
        state.prune_load_readings();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::{AbortLoad, BeginLoad, IdempotencyKey, PutDataset};
    use super::*;

    #[test]
    fn the_parts_of_one_load_must_agree_and_an_abort_removes_their_readings() {
        let mut state = CatalogState::default();
        let definition = PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None };
        let dataset_id = state.apply(&definition).unwrap().id;
        let load_ids = ["a", "b"]
            .map(|key| state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, key) }).unwrap().id);
        let mut record_reading = |load_id, key: &str, reading: &str| {
            state.apply(&RecordLoadReadings { load_id, readings: [(key.to_owned(), reading.to_owned())].into() })
        };
        for (index, key, reading) in
            [(0, "price", "point"), (0, "price", "point"), (0, "cost", "comma"), (1, "price", "comma")]
        {
            record_reading(load_ids[index], key, reading).unwrap();
        }
        let outcome = record_reading(load_ids[0], "price", "comma");
        assert!(matches!(outcome, Err(Rejection::Client(error)) if error.code == ErrorCode::Conflict));
        load_ids.iter().for_each(|&load_id| state.apply(&AbortLoad { load_id }).unwrap());
        assert!(state.load_readings.is_empty());
    }
}
