//! Limits the event types of each dataset, because a replica keeps a descriptor of each type of each block in memory.
//!
//! Writers record the types of their events as they commit them. Only hashes are kept, so a name costs eight bytes
//! and no purge has to remove it. Deleting a selection of events, which is how wrong types are removed, clears them.
//! The types of other deleted events are removed once a write would exceed the limit.
//!
//! Invariant: until a load commits, its types count against that load alone. A dataset may store types that are not
//! recorded, so [`ExcessEventTypes`] is a refusal only if the replicas lack one of them.

use std::collections::BTreeSet;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, hash_event_type};

use super::{CatalogState, DatasetId, LoadId, LoadStatus, Proposal, Sequence};
use crate::Rejection;

/// The most new types of a batch that may commit before they are recorded.
const MAX_DEFERRED_TYPE_COUNT: usize = 16;
const NO_LIMIT: usize = usize::MAX;
/// A restore records one in this many of its types, which raises its limit by this factor and keeps the catalog small.
const RESTORE_SAMPLE_INTERVAL: u64 = 256;

/// Identifies one attempt to stage a part of a load.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartAttempt {
    /// The load.
    pub load_id: LoadId,
    /// The number of the part.
    pub part_number: u32,
    /// See [`super::LoadPart::attempt`].
    pub attempt: u64,
}

/// The new event types of an uncommitted load.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StagedEventTypes {
    /// Omits the types that the dataset or a finished part had when the attempt staged them.
    name_hashes: OrdMap<PartAttempt, OrdSet<u64>>,
    /// The highest limit of the nodes that staged them.
    max_count: usize,
}

/// The types of a write that are not recorded, and that would take a dataset past its limit.
#[derive(Debug)]
pub struct ExcessEventTypes {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The hashes of the types.
    pub name_hashes: BTreeSet<u64>,
    /// The refusal of the write.
    pub error: Error,
}

impl From<ExcessEventTypes> for Rejection {
    fn from(excess: ExcessEventTypes) -> Self {
        excess.error.into()
    }
}

impl super::Load {
    /// Returns whether an uncommitted load has the events of a backup, as [`DisableEventTypeLimit`] records.
    pub fn is_restore(&self) -> bool {
        self.event_types.max_count == NO_LIMIT
    }
}

impl CatalogState {
    fn count_event_types(&self, dataset_id: DatasetId) -> usize {
        self.dataset_records.get(&dataset_id).map_or(0, |records| records.event_type_hashes.len())
    }

    fn select_unrecorded_types(&self, dataset_id: DatasetId, hashes: impl Iterator<Item = u64>) -> BTreeSet<u64> {
        let known_hashes = self.dataset_records.get(&dataset_id).map(|records| &records.event_type_hashes);
        hashes.filter(|hash| known_hashes.is_none_or(|known_hashes| !known_hashes.contains(hash))).collect()
    }

    /// Returns the staged types of the finished parts of `load_id`, and of `open_attempt`.
    fn iter_staged_types(&self, load_id: LoadId, open_attempt: Option<PartAttempt>) -> impl Iterator<Item = u64> {
        let is_finished = move |key: &PartAttempt| {
            let part = self.loads.get(&load_id).and_then(|load| load.parts.get(&key.part_number));
            part.is_some_and(|part| part.attempt == key.attempt)
        };
        let attempts = self.loads.get(&load_id).into_iter().flat_map(|load| &load.event_types.name_hashes);
        let attempts = attempts.filter(move |(key, _)| Some(**key) == open_attempt || is_finished(key));
        attempts.flat_map(|(_, hashes)| hashes.iter().copied())
    }

    /// Returns those of `hashes` that are not recorded, unless they give the dataset more than `max_count` types.
    fn check_event_types(
        &self,
        dataset_id: DatasetId,
        hashes: impl Iterator<Item = u64>,
        max_count: usize,
    ) -> Result<BTreeSet<u64>, ExcessEventTypes> {
        let name_hashes = self.select_unrecorded_types(dataset_id, hashes);
        let type_count = self.count_event_types(dataset_id) + name_hashes.len();
        if name_hashes.is_empty() || type_count <= max_count {
            return Ok(name_hashes);
        }
        let message = format!(
            "the dataset would have {type_count} distinct values of event_type, and the limit is {max_count}; check \
             that the column holds no ids, or raise --memory-limit"
        );
        Err(ExcessEventTypes { dataset_id, name_hashes, error: Error::new(ErrorCode::TooLarge, message) })
    }

    /// Returns the hashes of the types that the commit of `load_id` would record, unless they exceed the limit.
    pub fn check_load_event_types(&self, load_id: LoadId) -> Result<BTreeSet<u64>, ExcessEventTypes> {
        let Some(load) = self.loads.get(&load_id) else {
            return Ok(BTreeSet::new());
        };
        self.check_event_types(load.dataset_id, self.iter_staged_types(load_id, None), load.event_types.max_count)
    }

    /// Moves the types of the finished parts of `load_id` to its dataset.
    pub(super) fn commit_event_types(&mut self, load_id: LoadId) -> Result<(), Rejection> {
        let name_hashes = self.check_load_event_types(load_id)?;
        self.record_event_types(self.get_load(load_id)?.dataset_id, name_hashes);
        self.get_load_mut(load_id)?.event_types = StagedEventTypes::default();
        Ok(())
    }

    fn record_event_types(&mut self, dataset_id: DatasetId, name_hashes: BTreeSet<u64>) {
        if let Ok(records) = self.get_records_mut(dataset_id) {
            records.event_type_hashes.extend(name_hashes);
        }
    }
}

/// Records event types of a dataset or of a load, unless that would give the dataset more than `max_count`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AddEventTypes {
    dataset_id: DatasetId,
    /// `None` for a live batch.
    part_attempt: Option<PartAttempt>,
    name_hashes: BTreeSet<u64>,
    max_count: usize,
}

impl AddEventTypes {
    /// Returns the command for those of `names` that `state` lacks, if there are any. Fails if `state` would reject it.
    pub fn plan<'a>(
        state: &CatalogState,
        dataset_id: DatasetId,
        part_attempt: Option<PartAttempt>,
        names: impl Iterator<Item = &'a str>,
        max_count: usize,
    ) -> Result<Option<Self>, ExcessEventTypes> {
        let load = part_attempt.and_then(|key| state.loads.get(&key.load_id));
        let is_restore = load.is_some_and(|load| load.is_restore());
        let hashes =
            names.map(hash_event_type).filter(|hash| !is_restore || hash.is_multiple_of(RESTORE_SAMPLE_INTERVAL));
        let name_hashes = state.select_unrecorded_types(dataset_id, hashes);
        let mut command = Self { dataset_id, part_attempt, name_hashes, max_count };
        for hash in command.list_staged_types(state) {
            command.name_hashes.remove(&hash);
        }
        if command.name_hashes.is_empty() {
            return Ok(None);
        }
        command.check_limit(state).map(|()| Some(command)).map_err(|mut excess| {
            if is_restore {
                let max_count = max_count.saturating_mul(RESTORE_SAMPLE_INTERVAL as usize);
                excess.error.message = format!(
                    "the dataset would have over about {max_count} distinct values of event_type, the limit of a \
                     restore; raise --memory-limit"
                );
            }
            excess
        })
    }

    /// Returns the command for types that the replicas of the dataset already store. No limit applies to them.
    pub fn from_stored_types(dataset_id: DatasetId, name_hashes: BTreeSet<u64>) -> Self {
        Self { dataset_id, part_attempt: None, name_hashes, max_count: NO_LIMIT }
    }

    /// Returns whether the types are so few, and `state` so far below the limit, that their events need not wait.
    pub fn is_deferrable(&self, state: &CatalogState) -> bool {
        let known_count = state.count_event_types(self.dataset_id) + self.list_staged_types(state).len();
        self.name_hashes.len() <= MAX_DEFERRED_TYPE_COUNT && known_count < self.max_count / 2
    }

    /// Returns the command that reverts this one for a live batch.
    pub fn to_removal(&self) -> RemoveEventTypes {
        RemoveEventTypes { dataset_id: self.dataset_id, name_hashes: self.name_hashes.clone() }
    }

    fn list_staged_types(&self, state: &CatalogState) -> BTreeSet<u64> {
        self.part_attempt.iter().flat_map(|key| state.iter_staged_types(key.load_id, Some(*key))).collect()
    }

    fn check_limit(&self, state: &CatalogState) -> Result<(), ExcessEventTypes> {
        let hashes = self.list_staged_types(state).into_iter().chain(self.name_hashes.iter().copied());
        state.check_event_types(self.dataset_id, hashes, self.max_count).map(drop)
    }
}

impl Proposal for AddEventTypes {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.get_dataset_by_id(self.dataset_id)?;
        self.check_limit(state)?;
        let Some(key) = self.part_attempt else {
            state.record_event_types(self.dataset_id, self.name_hashes.clone());
            return Ok(());
        };
        let staged = &mut state.get_load_mut(key.load_id)?.event_types;
        staged.max_count = staged.max_count.max(self.max_count);
        staged.name_hashes.entry(key).or_default().extend(self.name_hashes.iter().copied());
        match state.get_load(key.load_id)?.status {
            // A deferred command may follow the commit.
            LoadStatus::Committed(_) => state.commit_event_types(key.load_id),
            LoadStatus::Open | LoadStatus::Sealed => Ok(()),
        }
    }
}

/// Removes the types that a refused live batch recorded. If another batch committed one, its next batch records it again.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RemoveEventTypes {
    dataset_id: DatasetId,
    name_hashes: BTreeSet<u64>,
}

impl Proposal for RemoveEventTypes {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        if let Ok(records) = state.get_records_mut(self.dataset_id) {
            self.name_hashes.iter().for_each(|hash| _ = records.event_type_hashes.remove(hash));
        }
        Ok(())
    }
}

/// Removes the recorded types of which a dataset has no event left.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RemoveDeletedEventTypes {
    dataset_id: DatasetId,
    deleted_sequence: Sequence,
    /// The hashes of the types.
    pub name_hashes: BTreeSet<u64>,
}

impl RemoveDeletedEventTypes {
    /// Returns the command for all recorded types, if the dataset has had a deletion since the last one. The proposer takes out the
    /// types that the replicas still have.
    pub fn plan(state: &CatalogState, dataset_id: DatasetId) -> Option<Self> {
        let deleted_sequence = state.get_dataset_by_id(dataset_id).ok()?.deleted_sequence;
        let records =
            state.dataset_records.get(&dataset_id).filter(|it| it.type_removal_sequence < deleted_sequence)?;
        Some(Self { dataset_id, deleted_sequence, name_hashes: records.event_type_hashes.iter().copied().collect() })
    }
}

impl Proposal for RemoveDeletedEventTypes {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let records = state.get_records_mut(self.dataset_id)?;
        if records.type_removal_sequence < self.deleted_sequence {
            records.type_removal_sequence = self.deleted_sequence;
            self.name_hashes.iter().for_each(|hash| _ = records.event_type_hashes.remove(hash));
        }
        Ok(())
    }
}

/// Marks a load that restores a backup. Only a sample of its types is recorded and counts against the limit.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DisableEventTypeLimit {
    /// The load.
    pub load_id: LoadId,
}

impl Proposal for DisableEventTypeLimit {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        if !matches!(state.get_load(self.load_id)?.status, LoadStatus::Committed(_)) {
            state.get_load_mut(self.load_id)?.event_types.max_count = NO_LIMIT;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::{AbortLoad, BeginLoad, DropDataset, FinishPart, IdempotencyKey, LoadPart, PutDataset};
    use super::*;

    fn create_state() -> (CatalogState, DatasetId) {
        let mut state = CatalogState::default();
        let id = state.apply(&PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None }).unwrap().id;
        (state, id)
    }

    #[test]
    fn concurrent_writers_cannot_exceed_the_limit_and_known_types_stay_accepted() {
        let (mut state, id) = create_state();
        let plan =
            |state: &CatalogState, names: &[&str]| AddEventTypes::plan(state, id, None, names.iter().copied(), 3);
        assert_eq!(plan(&state, &["a", "b", "c", "d"]).unwrap_err().error.code, ErrorCode::TooLarge);
        let [first, second] = [["a", "b", "a"], ["b", "c", "d"]].map(|names| plan(&state, &names).unwrap().unwrap());
        assert!(second.is_deferrable(&state));
        state.apply(&first).unwrap();
        assert!(!second.is_deferrable(&state));
        assert!(matches!(state.apply(&second), Err(Rejection::Client(error)) if error.code == ErrorCode::TooLarge));
        state.apply(&plan(&state, &["e"]).unwrap().unwrap()).unwrap();
        state.apply(&first).unwrap();
        assert!(plan(&state, &["a", "e"]).unwrap().is_none());
        assert!(plan(&state, &["c"]).is_err());

        let key = IdempotencyKey::new(id, "drop");
        state.apply(&DropDataset { name: "ads".into(), dataset_id: Some(id), key }).unwrap();
        assert!(state.dataset_records.values().all(|records| records.event_type_hashes.is_empty()));
    }

    #[test]
    fn a_restore_has_a_higher_limit() {
        let (mut state, dataset_id) = create_state();
        let load_id = state.apply(&BeginLoad { dataset_id, key: IdempotencyKey::new(dataset_id, "load") }).unwrap().id;
        state.apply(&DisableEventTypeLimit { load_id }).unwrap();
        let plan = |state: &CatalogState, numbers: std::ops::Range<u32>| {
            let names = Vec::from_iter(numbers.map(|number| number.to_string()));
            let part_attempt = Some(PartAttempt { load_id, part_number: 0, attempt: 1 });
            AddEventTypes::plan(state, dataset_id, part_attempt, names.iter().map(String::as_str), 100)
        };
        state.apply(&plan(&state, 0..18_000).unwrap().unwrap()).unwrap();
        let error = plan(&state, 18_000..36_000).unwrap_err().error;
        assert!(error.code == ErrorCode::TooLarge && error.message.contains("25600"), "{error}");
    }

    #[test]
    fn only_the_finished_attempts_of_a_load_count_and_an_abort_removes_them() {
        let (mut state, dataset_id) = create_state();
        let key = IdempotencyKey::new(dataset_id, "load");
        let load_id = state.apply(&BeginLoad { dataset_id, key }).unwrap().id;
        let plan = |state: &CatalogState, part_number, attempt, names: &[&str]| {
            let part_attempt = Some(PartAttempt { load_id, part_number, attempt });
            AddEventTypes::plan(state, dataset_id, part_attempt, names.iter().copied(), 3)
        };
        state.apply(&plan(&state, 0, 1, &["1", "2", "3"]).unwrap().unwrap()).unwrap();
        assert!(plan(&state, 0, 1, &["4"]).is_err());
        state.apply(&plan(&state, 0, 2, &["a", "b"]).unwrap().unwrap()).unwrap();
        let part = LoadPart { attempt: 2, slice_count: 1, event_count: 2 };
        state.apply(&FinishPart { load_id, part_number: 0, part }).unwrap();
        assert!(plan(&state, 1, 1, &["a"]).unwrap().is_none());
        assert!(plan(&state, 1, 1, &["c", "d"]).is_err());
        assert_eq!(state.check_load_event_types(load_id).unwrap(), ["a", "b"].map(hash_event_type).into());

        state.apply(&AbortLoad { load_id }).unwrap();
        assert!(
            state.dataset_records.values().all(|records| records.event_type_hashes.is_empty())
                && state.loads.values().all(|load| load.event_types.name_hashes.is_empty())
        );
    }
}
