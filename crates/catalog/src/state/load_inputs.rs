//! What a load has received, so that a repeated request can be told from one with other content.
//!
//! Invariant: a slice is recorded before any node stores it, and its record stays until its part is finished, after which
//! no other is recorded. So all copies of a slice have the same rows.
//!
//! Releases up to 0.3.0 recorded no slice, and the nodes that have one may be down. A load that they may have begun
//! therefore stores further slices under an *alias* of their attempt. Such a slice supersedes any copy under the attempt
//! itself once it is replicated, unless its part is finished by then.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, PropertyType, Schema};

use super::{CatalogState, Dataset, DatasetId, Load, LoadId, LoadStatus, PartAttempt, Proposal};
use crate::Rejection;

/// Arbitrary, so that an alias is as unlikely to equal another attempt as a random number is.
const ALIAS_MASK: u64 = 0xb7e1_5162_8aed_2a6b;

impl PartAttempt {
    /// Returns the alias of `attempt`.
    pub fn compute_alias(attempt: u64) -> u64 {
        attempt ^ ALIAS_MASK
    }
}

/// The records of one load.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LoadInputs {
    /// The slices of the unfinished parts, by part number, and then by attempt and slice index.
    pub slices: OrdMap<u32, OrdMap<(u64, u32), SliceRecord>>,
    /// The fingerprints of the load and its parts, by part number and their low 32 bits.
    fingerprints: OrdMap<(Option<u32>, u32), u64>,
    /// The part number, attempt and index of each slice that is replicated under an alias. `None` if the load uses none.
    aliased_slices: Option<OrdSet<(u32, u64, u32)>>,
    /// The owner of the table that the load wrote, once its storage dataset is dropped.
    owner_id: Option<DatasetId>,
}

/// Identifies the content of a slice.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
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
        self.loads.get(&part.load_id)?.inputs.as_ref()?.slices.get(&part.part_number)?.get(&(part.attempt, slice_index))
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
        restore_property_types(&mut dataset.schema, property_types);
        self.get_attempt_dataset(part).iter().for_each(|it| dataset.schema.parsing = it.schema.parsing.clone());
        Some(dataset)
    }

    /// Returns the attempt under which the nodes store a slice of the finished `part`. It never changes.
    pub fn get_stored_attempt(&self, part: PartAttempt, slice_index: u32) -> u64 {
        let PartAttempt { load_id, part_number, attempt } = part;
        let slices = self.loads.get(&load_id).and_then(|load| load.inputs.as_ref()?.aliased_slices.as_ref());
        let is_aliased = slices.is_some_and(|slices| slices.contains(&(part_number, attempt, slice_index)));
        if is_aliased { PartAttempt::compute_alias(attempt) } else { attempt }
    }

    /// Makes the open loads without a record use aliases. Call it before any node of this release stages a slice.
    pub(super) fn enable_slice_aliases(&mut self) {
        for load in self.loads.clone().values().filter(|load| load.status == LoadStatus::Open) {
            let inputs = LoadInputs { aliased_slices: Some(OrdSet::new()), ..LoadInputs::default() };
            Arc::make_mut(&mut self.loads[&load.id]).inputs.get_or_insert(inputs);
        }
    }

    /// Returns the dataset that `load` writes to, or that has or had its table.
    pub fn get_load_owner_id(&self, load: &Load) -> DatasetId {
        let recorded_id = self.loads.get(&load.id).and_then(|load| load.inputs.as_ref()?.owner_id);
        recorded_id.unwrap_or_else(|| self.get_owner_id(load.dataset_id))
    }

    /// Records the owner of the load of `storage_id`, which is about to be dropped.
    pub(super) fn record_load_owner(&mut self, storage_id: DatasetId) {
        let owner_id = self.get_owner_id(storage_id);
        if let Some(load_id) = self.loads.values().find(|load| load.dataset_id == storage_id).map(|load| load.id) {
            Arc::make_mut(&mut self.loads[&load_id]).inputs.get_or_insert_default().owner_id = Some(owner_id);
        }
    }
}

/// Gives the first properties of `schema` the `property_types` that they once had, and removes the later ones.
pub(super) fn restore_property_types(schema: &mut Schema, property_types: &[PropertyType]) {
    schema.properties.truncate(property_types.len());
    for (property, property_type) in schema.properties.iter_mut().zip(property_types) {
        property.property_type = *property_type;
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
    /// Whether the slice is now replicated under the alias that an earlier command returned.
    pub is_replicated: bool,
}

impl Proposal for RecordSlice {
    /// The attempt or the alias under which to store the slice. It must not be stored once its part is finished.
    type Reply = Option<u64>;
    const WAITS_FOR_LOCAL_STATE: bool = false;
    const IS_RELAYED: bool = true;

    fn apply(&self, state: &mut CatalogState) -> Result<Option<u64>, Rejection> {
        let &Self { part: PartAttempt { load_id, part_number, attempt }, slice_index, ref record, is_replicated } =
            self;
        if state.get_load(load_id)?.parts.contains_key(&part_number) {
            return Ok(None);
        }
        state.check_slice_content(self.part, slice_index, record.content_hash)?;
        let inputs = state.get_load_mut(load_id)?.inputs.get_or_insert_default();
        let slices = inputs.slices.entry(part_number).or_default();
        slices.entry((attempt, slice_index)).or_insert_with(|| record.clone());
        let Some(aliased_slices) = &mut inputs.aliased_slices else { return Ok(Some(attempt)) };
        if is_replicated {
            aliased_slices.insert((part_number, attempt, slice_index));
        }
        Ok(Some(PartAttempt::compute_alias(attempt)))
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
        let fingerprints = &mut state.get_load_mut(load_id)?.inputs.get_or_insert_default().fingerprints;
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

    fn begin_load(state: &mut CatalogState) -> LoadId {
        let definition = PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None };
        let dataset_id = state.apply(&definition).unwrap().id;
        state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "a") }).unwrap().id
    }

    #[test]
    fn a_slice_supersedes_an_unrecorded_copy_only_if_it_is_replicated_before_its_part_is_finished() {
        let mut state = CatalogState::default();
        let load_id = begin_load(&mut state);
        let (part, alias) = (PartAttempt { load_id, part_number: 0, attempt: 1 }, PartAttempt::compute_alias(1));
        let create_command = |slice_index, is_replicated| RecordSlice {
            part,
            slice_index,
            record: SliceRecord::default(),
            is_replicated,
        };
        for (slice_index, is_replicated) in [(0, false), (0, true), (0, false), (1, false)] {
            state.enable_slice_aliases();
            assert_eq!(state.apply(&create_command(slice_index, is_replicated)).unwrap(), Some(alias));
        }
        let finished_part = LoadPart { attempt: 1, slice_count: 3, event_count: 3 };
        state.apply(&FinishPart { load_id, part_number: 0, part: finished_part }).unwrap();
        assert_eq!(state.apply(&create_command(1, true)).unwrap(), None);
        assert_eq!([0, 1, 2].map(|slice_index| state.get_stored_attempt(part, slice_index)), [alias, 1, 1]);
    }

    #[test]
    fn a_slice_has_one_content_even_after_its_record_is_removed() {
        let mut state = CatalogState::default();
        let load_id = begin_load(&mut state);
        let create_command = |attempt, content_hash| RecordSlice {
            part: PartAttempt { load_id, part_number: 0, attempt },
            slice_index: 0,
            record: SliceRecord { content_hash, ..SliceRecord::default() },
            is_replicated: false,
        };
        for (attempt, content_hash) in [(1, 7), (1, 7), (2, 8)] {
            assert_eq!(state.apply(&create_command(attempt, content_hash)).unwrap(), Some(attempt));
        }
        let outcome = state.apply(&create_command(1, 8));
        assert!(matches!(outcome, Err(Rejection::Client(error)) if error.code == ErrorCode::Conflict));
        let part = LoadPart { attempt: 1, slice_count: 1, event_count: 1 };
        state.apply(&FinishPart { load_id, part_number: 0, part }).unwrap();
        assert_eq!(state.apply(&create_command(1, 8)).unwrap(), None);
        assert!(state.loads[&load_id].inputs.as_ref().unwrap().slices.is_empty());
        state.apply(&AbortLoad { load_id }).unwrap();
        assert!(state.loads.is_empty());
    }
}
