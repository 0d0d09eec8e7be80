//! What a load has received, so that a repeated request can be told from one with other content.
//!
//! Invariant: a slice is recorded before any node stores it, and its record stays until its part is finished, after which
//! no other is recorded. So all copies of a slice have the same rows.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, PropertyType};

use super::{CatalogState, Dataset, LoadId, PartAttempt, Proposal};
use crate::Rejection;

/// The records of one load.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LoadInputs {
    /// The slices of the unfinished parts, by part number, and then by attempt and slice index.
    slices: OrdMap<u32, OrdMap<(u64, u32), SliceRecord>>,
    /// The fingerprints of the load and its parts, by part number and their low 32 bits.
    fingerprints: OrdMap<(Option<u32>, u32), u64>,
}

/// Identifies the content of a slice.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SliceRecord {
    /// The hash of the encoded slice.
    pub content_hash: u128,
    /// The type of each property in the schema that a node parsed the slice with, unless the loader encoded it.
    pub property_types: Option<Arc<Vec<PropertyType>>>,
    /// How many of those properties were the dataset's first ones. The others were new ones of the load.
    pub dataset_property_count: usize,
}

impl CatalogState {
    fn find_slice_record(&self, part: PartAttempt, slice_index: u32) -> Option<&SliceRecord> {
        self.load_inputs.get(&part.load_id)?.slices.get(&part.part_number)?.get(&(part.attempt, slice_index))
    }

    /// Fails with `conflict` if the slice is recorded with another `content_hash`.
    pub fn check_slice_content(&self, part: PartAttempt, slice_index: u32, content_hash: u128) -> Result<(), Error> {
        if self.find_slice_record(part, slice_index).is_none_or(|record| record.content_hash == content_hash) {
            return Ok(());
        }
        let PartAttempt { part_number, attempt, .. } = part;
        let message = format!(
            "slice {slice_index} of attempt {attempt} of part {part_number} was sent with other rows; use a new attempt"
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }

    /// Returns the dataset as it was when a node parsed the first copy of a slice, if the slice's part is unfinished.
    pub fn find_slice_dataset(&self, part: PartAttempt, slice_index: u32) -> Option<Dataset> {
        let record = self.find_slice_record(part, slice_index)?;
        let property_types = record.property_types.as_ref()?;
        let mut dataset = Dataset::clone(self.get_dataset_by_id(self.loads.get(&part.load_id)?.dataset_id).ok()?);
        // Properties are only ever appended, both to the dataset and to the load.
        dataset.schema.properties.truncate(record.dataset_property_count);
        for property in self.list_load_properties(part.load_id) {
            dataset.schema.add_property(&property.name, PropertyType::Unknown).ok()?;
        }
        dataset.schema.properties.truncate(property_types.len());
        for (property, property_type) in dataset.schema.properties.iter_mut().zip(property_types.iter()) {
            property.property_type = *property_type;
        }
        Some(dataset)
    }

    /// Removes the records of the slices of a finished part.
    pub(super) fn remove_slice_records(&mut self, load_id: LoadId, part_number: u32) {
        if let Some(inputs) = self.load_inputs.get_mut(&load_id) {
            inputs.slices.remove(&part_number);
        }
    }

    /// Removes the records of the loads that no longer exist.
    pub(super) fn prune_load_inputs(&mut self) {
        let load_ids = self.load_inputs.keys().filter(|load_id| !self.loads.contains_key(*load_id));
        for load_id in Vec::from_iter(load_ids.copied()) {
            self.load_inputs.remove(&load_id);
        }
    }
}

/// Records the content of a slice. Other content than that of its first copy is a `conflict`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordSlice {
    /// The attempt that the slice belongs to.
    pub part: PartAttempt,
    /// The index of the slice within the attempt.
    pub slice_index: u32,
    /// Its content.
    pub record: SliceRecord,
}

impl Proposal for RecordSlice {
    /// Whether the slice may be stored, which it may not once its part is finished.
    type Reply = bool;
    const WAITS_FOR_LOCAL_STATE: bool = false;
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<bool, Rejection> {
        let &Self { part: PartAttempt { load_id, part_number, attempt }, slice_index, ref record } = self;
        if state.get_load(load_id)?.parts.contains_key(&part_number) {
            return Ok(false);
        }
        state.check_slice_content(self.part, slice_index, record.content_hash)?;
        let slices = state.load_inputs.entry(load_id).or_default().slices.entry(part_number).or_default();
        slices.entry((attempt, slice_index)).or_insert_with(|| record.clone());
        Ok(true)
    }
}

/// Records the fingerprint of the input of a load or a part, whose key or attempt holds only the low 32 bits. Another
/// fingerprint with the same low bits is a `conflict`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordFingerprint {
    /// The load.
    pub load_id: LoadId,
    /// The part, unless the input is that of the whole load.
    pub part_number: Option<u32>,
    /// The fingerprint.
    pub fingerprint: u64,
}

impl Proposal for RecordFingerprint {
    type Reply = ();
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let &Self { load_id, part_number, fingerprint } = self;
        state.get_load(load_id)?;
        let fingerprints = &mut state.load_inputs.entry(load_id).or_default().fingerprints;
        if *fingerprints.entry((part_number, fingerprint as u32)).or_insert(fingerprint) == fingerprint {
            return Ok(());
        }
        let message = match part_number {
            Some(number) => format!("part {number} of load {load_id} was sent with other input; use another number"),
            None => format!("the idempotency key was used for load {load_id}, whose input differs; use a new key"),
        };
        Err(Error::new(ErrorCode::Conflict, message).into())
    }
}

#[cfg(test)]
mod tests {
    use super::super::{AbortLoad, BeginLoad, FinishPart, IdempotencyKey, LoadPart, PutDataset};
    use super::*;

    #[test]
    fn a_slice_has_one_content_even_after_its_record_is_removed() {
        let mut state = CatalogState::default();
        let definition = PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None };
        let dataset_id = state.apply(&definition).unwrap().id;
        let load_id = state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "a") }).unwrap().id;
        let create_command = |attempt, content_hash| RecordSlice {
            part: PartAttempt { load_id, part_number: 0, attempt },
            slice_index: 0,
            record: SliceRecord { content_hash, property_types: None, dataset_property_count: 0 },
        };
        for (attempt, content_hash) in [(1, 7), (1, 7), (2, 8)] {
            assert!(state.apply(&create_command(attempt, content_hash)).unwrap());
        }
        let outcome = state.apply(&create_command(1, 8));
        assert!(matches!(outcome, Err(Rejection::Client(error)) if error.code == ErrorCode::Conflict));
        let part = LoadPart { attempt: 1, slice_count: 1, event_count: 1 };
        state.apply(&FinishPart { load_id, part_number: 0, part }).unwrap();
        assert!(!state.apply(&create_command(1, 8)).unwrap());
        assert!(state.load_inputs[&load_id].slices.is_empty());
        state.apply(&AbortLoad { load_id }).unwrap();
        assert!(state.load_inputs.is_empty());
    }
}
