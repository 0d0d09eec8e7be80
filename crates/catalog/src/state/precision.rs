//! How each dataset compares the decimals of events without an id.
//!
//! Invariant: the precision of a dataset never changes once it has a commit of events or a load, so all its replicas
//! apply every commit with the same one.

use serde::{Deserialize, Serialize};
use userseq_model::{Error, IdentityPrecision};

use super::{CatalogState, DatasetId, Proposal};
use crate::Rejection;

impl CatalogState {
    /// Returns the precision of a dataset. It is exact unless a release before 0.4.0 created the dataset or its backup.
    pub fn get_identity_precision(&self, dataset_id: DatasetId) -> IdentityPrecision {
        if self.exact_datasets.contains_key(&dataset_id) {
            IdentityPrecision::Exact
        } else {
            IdentityPrecision::Rounded
        }
    }

    /// Records that a dataset has a commit of events.
    pub(super) fn freeze_identity_precision(&mut self, dataset_id: DatasetId) {
        if self.exact_datasets.get(&dataset_id) == Some(&false) {
            self.exact_datasets.insert(dataset_id, true);
        }
    }
}

/// Gives an unused dataset [`IdentityPrecision::Rounded`], so that it can take the backup of such a dataset.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RoundIdentities {
    /// The dataset.
    pub dataset_id: DatasetId,
}

impl Proposal for RoundIdentities {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let name = &state.get_dataset_by_id(self.dataset_id)?.name;
        let has_load = state.loads.values().any(|load| load.dataset_id == self.dataset_id);
        if state.exact_datasets.get(&self.dataset_id).is_some_and(|&has_commit| has_commit || has_load) {
            return Err(Error::invalid_request(format!(
                "dataset {name:?} has had a write that compares decimals to 12 places, so it cannot take a backup that \
                 compares them to 6; drop the dataset, or restore into a new one"
            ))
            .into());
        }
        state.exact_datasets.remove(&self.dataset_id);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::{BeginLoad, ExtendDataset, IdempotencyKey, PutDataset};
    use super::*;

    fn create_definition(name: &str) -> PutDataset {
        PutDataset { name: name.into(), properties: Vec::new(), event_order: None }
    }

    fn extend_dataset(state: &mut CatalogState, name: &str) -> DatasetId {
        let command = ExtendDataset { definition: create_definition(name), is_provisional: false, known_names: None };
        state.apply(&command).unwrap().id
    }

    #[test]
    fn only_new_datasets_are_exact() {
        let mut state = CatalogState::default();
        state.apply(&create_definition("old")).unwrap();
        let ids = ["old", "new"].map(|name| extend_dataset(&mut state, name));
        assert_eq!(
            ids.map(|id| state.get_identity_precision(id)),
            [IdentityPrecision::Rounded, IdentityPrecision::Exact]
        );
    }

    #[test]
    fn the_precision_changes_only_before_the_first_write() {
        let mut state = CatalogState::default();
        let ids = ["unused", "written", "loading"].map(|name| extend_dataset(&mut state, name));
        state.freeze_identity_precision(ids[1]);
        state.apply(&BeginLoad { dataset_id: ids[2], key: IdempotencyKey::new(ids[2], "load") }).unwrap();
        for _ in 0..2 {
            assert_eq!(
                ids.map(|dataset_id| state.apply(&RoundIdentities { dataset_id }).is_ok()),
                [true, false, false]
            );
        }
        extend_dataset(&mut state, "unused");
        assert_eq!(state.get_identity_precision(ids[0]), IdentityPrecision::Rounded);
    }
}
