//! Limits the event types of each dataset, because a replica keeps a descriptor of each type of each block in memory.
//!
//! Writers record the types of their events as they commit them. Only hashes are kept, so a name costs eight bytes
//! and no purge has to remove it. Deleting a selection of events, which is how wrong types are removed, clears them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode};
use xxhash_rust::xxh3::xxh3_64;

use super::{CatalogState, DatasetId, Proposal};
use crate::Rejection;

/// The most new types of a batch that may commit before they are recorded.
const MAX_DEFERRED_TYPE_COUNT: usize = 16;

/// Records event types of a dataset, unless that would give it more than `max_count`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AddEventTypes {
    dataset_id: DatasetId,
    name_hashes: BTreeSet<u64>,
    max_count: usize,
}

impl AddEventTypes {
    /// Returns the command for those of `names` that `state` lacks, if there are any. Fails if `state` would reject it.
    pub fn plan<'a>(
        state: &CatalogState,
        dataset_id: DatasetId,
        names: impl Iterator<Item = &'a str>,
        max_count: usize,
    ) -> Result<Option<Self>, Error> {
        let known_hashes = state.event_type_hashes.get(&dataset_id);
        let is_new = |hash: &u64| known_hashes.is_none_or(|hashes| !hashes.contains(hash));
        let name_hashes: BTreeSet<u64> = names.map(|name| xxh3_64(name.as_bytes())).filter(is_new).collect();
        if name_hashes.is_empty() {
            return Ok(None);
        }
        check_count(known_hashes.map_or(0, |hashes| hashes.len()) + name_hashes.len(), max_count)?;
        Ok(Some(Self { dataset_id, name_hashes, max_count }))
    }

    /// Returns whether the types are so few, and `state` so far below the limit, that their events need not wait.
    pub fn is_deferrable(&self, state: &CatalogState) -> bool {
        let known_count = state.event_type_hashes.get(&self.dataset_id).map_or(0, |hashes| hashes.len());
        self.name_hashes.len() <= MAX_DEFERRED_TYPE_COUNT && known_count < self.max_count / 2
    }
}

fn check_count(type_count: usize, max_count: usize) -> Result<(), Error> {
    if type_count <= max_count {
        return Ok(());
    }
    let message = format!(
        "the dataset would have {type_count} distinct values of event_type, and the limit is {max_count}; check that \
         the column holds no ids, or raise --memory-limit"
    );
    Err(Error::new(ErrorCode::TooLarge, message))
}

impl Proposal for AddEventTypes {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        state.get_dataset_by_id(self.dataset_id)?;
        let hashes = state.event_type_hashes.entry(self.dataset_id).or_default();
        let old_count = hashes.len();
        hashes.extend(self.name_hashes.iter().copied());
        Ok(check_count(hashes.len(), self.max_count.max(old_count))?)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{DropDataset, IdempotencyKey, PutDataset};
    use super::*;

    #[test]
    fn concurrent_writers_cannot_exceed_the_limit_and_known_types_stay_accepted() {
        let mut state = CatalogState::default();
        let id = state.apply(&PutDataset { name: "ads".into(), properties: Vec::new(), event_order: None }).unwrap().id;
        let plan = |state: &CatalogState, names: &[&str]| AddEventTypes::plan(state, id, names.iter().copied(), 3);
        assert_eq!(plan(&state, &["a", "b", "c", "d"]).unwrap_err().code, ErrorCode::TooLarge);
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
        assert!(state.event_type_hashes.is_empty());
    }
}
