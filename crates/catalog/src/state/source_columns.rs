//! The input column whose values each property has, where its name alone cannot tell `Cost ($)` from `Cost (€)`.
//!
//! Invariant: an entry never changes while its property is defined, so a node may accept a column by its local state.

use serde::{Deserialize, Serialize};

use super::{CatalogState, DatasetId, Proposal};
use crate::Rejection;

impl CatalogState {
    /// Returns the first column that [`RecordSourceColumns`] has recorded for `property`.
    pub fn find_source_column(&self, dataset_id: DatasetId, property: &str) -> Option<&str> {
        self.source_columns.get(&dataset_id)?.get(property).map(String::as_str)
    }

    /// Removes the entries of the properties that only a discarded load had.
    pub(super) fn prune_source_columns(&mut self) {
        for (dataset_id, columns) in self.source_columns.clone() {
            let columns = columns.into_iter().filter(|(property, _)| self.is_property_defined(dataset_id, property));
            self.source_columns.insert(dataset_id, columns.collect());
        }
    }
}

/// Records the source column of each property that has none. The proposer compares the names, so that the rules for
/// spellings stay out of the Raft log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordSourceColumns {
    /// The dataset.
    pub dataset_id: DatasetId,
    /// (property, column) names. A property that neither the dataset nor one of its loads has is ignored.
    pub columns: Vec<(String, String)>,
}

impl Proposal for RecordSourceColumns {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let dataset_id = state.get_dataset_by_id(self.dataset_id)?.id;
        for (property, column) in &self.columns {
            if state.is_property_defined(dataset_id, property) {
                let recorded_columns = state.source_columns.entry(dataset_id).or_default();
                recorded_columns.entry(property.clone()).or_insert_with(|| column.clone());
            }
        }
        Ok(())
    }
}
