//! The [`IdentityDeclaration`](userseq_model::IdentityDeclaration) of each dataset.
//!
//! Invariants:
//! - A key is declared once, and applies to the commits after [`Dataset::key_sequence`]. No store applies commits from
//!   both sides of that sequence together.
//! - The key never changes while a load is sealed, so a load commits with the key that it was prepared with.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{DeclaredKey, Error, ErrorCode};

use super::{CatalogState, Dataset, DatasetId, LoadStatus, Proposal, Sequence};
use crate::Rejection;

impl Dataset {
    /// Returns the key that identifies the rows of the commit `sequence`.
    pub fn get_key_at(&self, sequence: Sequence) -> DeclaredKey {
        if sequence > self.key_sequence { self.identity.key.clone() } else { DeclaredKey::default() }
    }
}

/// Gives a dataset its key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DeclareKey {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The key.
    pub key: DeclaredKey,
    /// A snapshot in which the key merges no events. The command is stale if a load has committed since.
    pub checked_sequence: Sequence,
}

impl Proposal for DeclareKey {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        let mut dataset = state.get_dataset_by_id(self.dataset_id)?.clone();
        if dataset.identity.key == self.key {
            return Ok(dataset);
        }
        let (names, new_names) = (dataset.identity.key.get_names(), self.key.get_names());
        if !names.is_empty() {
            let message =
                format!("dataset {:?} has the key {names:?}, which cannot become {new_names:?}", dataset.name);
            return Err(Error::invalid_request(message).into());
        }
        for name in new_names {
            dataset.schema.require_property(name).map_err(|error| error.with_context("key"))?;
        }
        for load in state.loads.values().filter(|load| load.dataset_id == dataset.id) {
            match load.status {
                LoadStatus::Sealed => {
                    let message = format!(
                        "a key cannot be declared while load {} is committing; wait for it, or abort it and load again",
                        load.id
                    );
                    return Err(Error::new(ErrorCode::Conflict, message).into());
                }
                LoadStatus::Committed(sequence) if sequence > self.checked_sequence => {
                    return Err(Rejection::Stale(format!("load {} has committed since the key was checked", load.id)));
                }
                _ => {}
            }
        }
        state.assume_ids(dataset.id);
        let changed = Arc::make_mut(&mut dataset);
        changed.identity.key = self.key.clone();
        if state.may_have_commits(changed) {
            changed.key_sequence = state.commit_gap();
        }
        state.datasets.insert(dataset.name.clone(), dataset.clone());
        Ok(dataset)
    }
}

impl CatalogState {
    /// Returns `false` only if nothing was ever committed to `dataset`.
    pub fn may_have_commits(&self, dataset: &Dataset) -> bool {
        !dataset.is_provisional && dataset.created_sequence < self.last_sequence
    }
}

/// Declares or withdraws `append`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DeclareAppend {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// The new value.
    pub append: bool,
}

impl Proposal for DeclareAppend {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        let mut dataset = state.get_dataset_by_id(self.dataset_id)?.clone();
        Arc::make_mut(&mut dataset).identity.append = self.append;
        state.datasets.insert(dataset.name.clone(), dataset.clone());
        Ok(dataset)
    }
}
