//! The new properties and wider types that an uncommitted load needs, which its dataset gets only with the commit.
//!
//! Other writes do not see them, and may meanwhile choose a type or a spelling that fails the commit. They may also append
//! properties, which changes the indexes of the load's new ones.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{Error, ErrorCode, Property};

use super::{CatalogState, Dataset, DatasetId, ExtendDataset, Load, LoadId, LoadStatus, Proposal};
use crate::Rejection;

/// What one load changes in the schema of its dataset.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LoadTypes {
    /// In the order of their first mention.
    properties: Vec<Property>,
    /// The number of the dataset's properties with whose names those of `properties` were compared.
    compared_count: usize,
}

impl CatalogState {
    /// Returns the properties that the commit of the load `load_id` adds or widens.
    pub fn list_load_properties(&self, load_id: LoadId) -> &[Property] {
        self.load_types.get(&load_id).map_or(&[], |types| &types.properties)
    }

    /// Returns the dataset of `load`, with the schema that a commit now would give it. Fails with `conflict` if another
    /// write has made that impossible.
    pub fn get_load_dataset(&self, load: &Load) -> Result<Arc<Dataset>, Error> {
        let mut dataset = self.get_dataset_by_id(load.dataset_id)?.clone();
        for Property { name, property_type } in self.list_load_properties(load.id) {
            let outcome = Arc::make_mut(&mut dataset).schema.add_property(name, *property_type);
            outcome.map_err(|error| create_schema_conflict(load.id, &error.message))?;
        }
        Ok(dataset)
    }

    /// Returns whether the dataset `dataset_id`, or one of its uncommitted loads, has the property `name`.
    pub fn is_property_defined(&self, dataset_id: DatasetId, name: &str) -> bool {
        let is_of_dataset = |load_id: &LoadId| self.loads.get(load_id).is_some_and(|it| it.dataset_id == dataset_id);
        let loads = self.load_types.iter().filter(|(load_id, _)| is_of_dataset(load_id));
        self.get_dataset_by_id(dataset_id).is_ok_and(|dataset| dataset.schema.find_property(name).is_some())
            || loads.flat_map(|(_, types)| &types.properties).any(|property| property.name == name)
    }

    /// Returns whether the load `load_id` adds properties, and its dataset has gained others since its last [`ExtendLoad`].
    pub fn has_uncompared_properties(&self, load_id: LoadId) -> bool {
        let dataset = self.get_load(load_id).and_then(|load| self.get_dataset_by_id(load.dataset_id));
        let (Some(types), Ok(dataset)) = (self.load_types.get(&load_id), dataset) else { return false };
        types.compared_count < dataset.schema.properties.len()
            && types.properties.iter().any(|property| dataset.schema.find_property(&property.name).is_none())
    }

    /// Gives the dataset of the load `load_id`, which is being committed, the load's schema.
    pub(super) fn commit_load_types(&mut self, load_id: LoadId) -> Result<(), Error> {
        self.commit_source_columns(load_id)?;
        if self.list_load_properties(load_id).is_empty() {
            return Ok(());
        }
        if self.has_uncompared_properties(load_id) {
            let message = format!("the dataset has gained properties since load {load_id} began; repeat the commit");
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        let dataset = self.get_load_dataset(self.get_load(load_id)?)?;
        self.check_table_prefixes(&dataset).map_err(|error| create_schema_conflict(load_id, &error.message))?;
        self.datasets.insert(dataset.name.clone(), dataset);
        self.load_types.remove(&load_id);
        Ok(())
    }

    /// Removes the properties of the loads that no longer exist.
    pub(super) fn prune_load_types(&mut self) {
        let entries = std::mem::take(&mut self.load_types).into_iter();
        self.load_types = entries.filter(|(load_id, _)| self.loads.contains_key(load_id)).collect();
        self.prune_source_columns();
    }

    /// Makes the schema of `load` hold `properties`. Only an open load can change.
    fn add_load_properties(&mut self, load: &Load, properties: &[Property]) -> Result<(), Error> {
        let mut schema = self.get_load_dataset(load)?.schema.clone();
        for Property { name, property_type } in properties {
            if schema.find_property(name).is_some_and(|(_, found)| found.holds(*property_type)) {
                continue;
            }
            let index = schema.add_property(name, *property_type)?;
            if load.status != LoadStatus::Open {
                return Err(Error::invalid_request(format!("the commit of load {} has begun", load.id)));
            }
            let recorded = &mut self.load_types.entry(load.id).or_default().properties;
            match recorded.iter_mut().find(|property| property.name == *name) {
                Some(property) => property.property_type = schema.properties[index].property_type,
                None => recorded.push(schema.properties[index].clone()),
            }
        }
        Ok(())
    }
}

/// Returns the error for the load `load_id`, whose schema another write has made impossible for `reason`.
pub fn create_schema_conflict(load_id: LoadId, reason: &str) -> Error {
    let message = format!("another write has changed the schema: {reason}; abort load {load_id} and send it again");
    Error::new(ErrorCode::Conflict, message)
}

/// Records types that the slices of an open load need.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WidenLoad {
    /// The load.
    pub load_id: LoadId,
    /// Properties of the load's schema, with types that they must hold.
    pub properties: Vec<Property>,
}

impl Proposal for WidenLoad {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let load = state.get_load(self.load_id)?.clone();
        let properties = state.get_load_dataset(&load)?.schema.clone().widen(self.properties.clone())?;
        Ok(state.add_load_properties(&load, &properties)?)
    }
}

/// Adds properties to the schema of a load, or widens them. The proposer has compared the names of all the load's new
/// properties with the dataset's, so that the rules for spellings stay out of the Raft log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ExtendLoad {
    /// The load.
    pub load_id: LoadId,
    /// The properties that it must have.
    pub properties: Vec<Property>,
    /// The names in the load's schema that the proposer saw. The command is stale if it has others.
    pub known_names: Vec<String>,
}

impl Proposal for ExtendLoad {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let load = state.get_load(self.load_id)?.clone();
        if !state.get_load_dataset(&load)?.schema.properties.iter().map(|it| &it.name).eq(&self.known_names) {
            return Err(Rejection::Stale(format!("load {} has other properties", load.id)));
        }
        state.add_load_properties(&load, &self.properties)?;
        let compared_count = state.get_dataset_by_id(load.dataset_id)?.schema.properties.len();
        if let Some(types) = state.load_types.get_mut(&load.id) {
            types.compared_count = compared_count;
        }
        Ok(())
    }
}

/// An [`ExtendDataset`] that is stale if the dataset exists.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CreateDataset(pub ExtendDataset);

impl Proposal for CreateDataset {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        let name = &self.0.definition.name;
        if state.datasets.contains_key(name) {
            return Err(Rejection::Stale(format!("dataset {name:?} exists")));
        }
        self.0.apply(state)
    }
}
