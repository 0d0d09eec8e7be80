//! The wider property types that an open load needs, which its dataset gets only with the commit.
//!
//! Invariant: the dataset already has a type other than `unknown` for each of these properties. That type can only widen
//! to the load's, so the commit cannot conflict with another write.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, Property, PropertyType};

use super::{CatalogState, Dataset, Load, LoadId, LoadStatus, Proposal, WidenDataset};
use crate::Rejection;

impl CatalogState {
    /// Returns the dataset of `load`, with the types that it has after the load's commit.
    pub fn get_load_dataset(&self, load: &Load) -> Result<Arc<Dataset>, Error> {
        let mut dataset = self.get_dataset_by_id(load.dataset_id)?.clone();
        if let Some(properties) = self.load_types.get(&load.id) {
            Arc::make_mut(&mut dataset).schema.widen(properties.clone())?;
        }
        Ok(dataset)
    }

    /// Widens the dataset of the load `load_id`, which is being committed.
    pub(super) fn commit_load_types(&mut self, load_id: LoadId) -> Result<(), Rejection> {
        let Some(properties) = self.load_types.remove(&load_id) else { return Ok(()) };
        WidenDataset { dataset_id: self.get_load(load_id)?.dataset_id, properties }.apply(self).map(drop)
    }

    /// Removes the types of the loads that no longer exist.
    pub(super) fn prune_load_types(&mut self) {
        let entries = std::mem::take(&mut self.load_types).into_iter();
        self.load_types = entries.filter(|(load_id, _)| self.loads.contains_key(load_id)).collect();
    }
}

/// Records types that the slices of an open load need. An `unknown` property gets its type at once, because that decides
/// how the other slices are read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WidenLoad {
    /// The load.
    pub load_id: LoadId,
    /// Existing properties, with types that they must hold.
    pub properties: Vec<Property>,
}

impl Proposal for WidenLoad {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let load = state.get_load(self.load_id)?.clone();
        let mut schema = state.get_load_dataset(&load)?.schema.clone();
        let is_unknown = |property: &&Property| {
            schema.find_property(&property.name).is_some_and(|(_, found)| found == PropertyType::Unknown)
        };
        let first_types = Vec::from_iter(self.properties.iter().filter(is_unknown).cloned());
        let mut properties = schema.widen(self.properties.clone())?;
        if !properties.is_empty() && load.status != LoadStatus::Open {
            return Err(Error::invalid_request(format!("the commit of load {} has begun", load.id)).into());
        }
        properties.retain(|property| !first_types.contains(property));
        WidenDataset { dataset_id: load.dataset_id, properties: first_types }.apply(state)?;
        if !properties.is_empty() {
            state.load_types.entry(load.id).or_default().extend(properties);
        }
        state.prune_load_types();
        Ok(())
    }
}
