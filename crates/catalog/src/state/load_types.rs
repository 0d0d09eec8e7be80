//! The new properties, wider types and parse settings that an uncommitted load needs, which its dataset gets only with the commit.
//!
//! Other writes do not see them, and may meanwhile choose a type or a spelling that fails the commit. They may also append
//! properties, which changes the indexes of the load's new ones.
//!
//! The types and settings of an attempt become the load's only if it finishes its part. No other attempt sees them before.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use userseq_model::{DeclaredKey, Error, ErrorCode, ParseSettings, Property, Schema};

use super::parse_settings::add_inferred_settings;
use super::{CatalogState, Dataset, ExtendDataset, Load, LoadId, LoadStatus, PartAttempt, Proposal};
use crate::Rejection;

/// What one load changes in the schema of its dataset.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LoadTypes {
    /// In the order of their first mention.
    properties: Vec<Property>,
    /// The number of the dataset's properties with whose names those of `properties` were compared.
    compared_count: usize,
    /// The wider types that the attempts of unfinished parts need, by part number and attempt.
    pub attempts: OrdMap<u32, OrdMap<u64, Vec<Property>>>,
    /// The parse settings of the load's beginning and its finished parts.
    #[serde(default)]
    pub settings: ParseSettings,
    /// The parse settings of the attempts of unfinished parts, by part number and attempt.
    #[serde(default)]
    attempt_settings: OrdMap<u32, OrdMap<u64, ParseSettings>>,
}

impl CatalogState {
    pub(super) fn find_load_types(&self, load_id: LoadId) -> Option<&LoadTypes> {
        self.loads.get(&load_id)?.types.as_ref()
    }

    /// Returns the properties that the commit of the load `load_id` adds or widens.
    pub fn list_load_properties(&self, load_id: LoadId) -> &[Property] {
        self.find_load_types(load_id).map_or(&[], |types| &types.properties)
    }

    /// Returns the parse settings that the commit of the load `load_id` stores.
    pub fn get_load_settings(&self, load_id: LoadId) -> ParseSettings {
        self.find_load_types(load_id).map(|types| types.settings.clone()).unwrap_or_default()
    }

    /// Returns the dataset of `load`, with the schema that a commit now would give it. Fails with `conflict` if another
    /// write has made that impossible.
    pub fn get_load_dataset(&self, load: &Load) -> Result<Arc<Dataset>, Error> {
        let mut dataset = self.get_extended_dataset(load)?;
        if let Some(key) = &load.declared_key {
            dataset.check_key(key)?;
            Arc::make_mut(&mut dataset).identity.key = key.clone();
        }
        if let Some(append) = load.append {
            Arc::make_mut(&mut dataset).identity.append = append;
        }
        Ok(dataset)
    }

    /// Like [`Self::get_load_dataset`], without the load's declarations.
    fn get_extended_dataset(&self, load: &Load) -> Result<Arc<Dataset>, Error> {
        let mut dataset = self.get_dataset_by_id(load.dataset_id)?.clone();
        let Some(LoadTypes { properties, settings, .. }) = self.find_load_types(load.id) else { return Ok(dataset) };
        let schema = &mut Arc::make_mut(&mut dataset).schema;
        let existing_count = schema.properties.len();
        for property in properties {
            add_load_property(schema, load.id, property)?;
        }
        add_inferred_settings(schema, existing_count, settings)
            .map_err(|error| create_schema_conflict(load.id, &error.message))?;
        Ok(dataset)
    }

    /// Like [`Self::get_load_dataset`], with the schema that the next slice of `part` is read with. That has the types and
    /// settings of its earlier slices.
    pub fn get_attempt_dataset(&self, part: PartAttempt) -> Result<Arc<Dataset>, Error> {
        let PartAttempt { load_id, part_number, attempt } = part;
        let mut dataset = self.get_load_dataset(self.get_load(load_id)?)?;
        let Some(types) = self.find_load_types(load_id) else { return Ok(dataset) };
        let schema = &mut Arc::make_mut(&mut dataset).schema;
        for property in types.attempts.get(&part_number).and_then(|types| types.get(&attempt)).into_iter().flatten() {
            add_load_property(schema, load_id, property)?;
        }
        if let Some(settings) = types.attempt_settings.get(&part_number).and_then(|settings| settings.get(&attempt)) {
            schema.parsing.merge(settings)?;
        }
        Ok(dataset)
    }

    /// Gives a load the types and settings of the attempt that has finished `part`, and discards those of its other attempts.
    pub(super) fn finish_attempt_types(&mut self, part: PartAttempt) -> Result<(), Error> {
        let Some(types) = &mut self.get_load_mut(part.load_id)?.types else { return Ok(()) };
        let properties =
            types.attempts.remove(&part.part_number).and_then(|mut attempts| attempts.remove(&part.attempt));
        let settings = types.attempt_settings.remove(&part.part_number).and_then(|mut it| it.remove(&part.attempt));
        let load = self.get_load(part.load_id)?.clone();
        properties.map_or(Ok(()), |properties| self.add_load_properties(&load, &properties)).map_err(|error| {
            Error::new(error.code, format!("{}; declare its type, or give load-begin a sample file", error.message))
        })?;
        self.add_load_settings(&load, &settings.unwrap_or_default())
    }

    /// Makes the commit of `load` store `settings`. Only an open load can gain one.
    fn add_load_settings(&mut self, load: &Load, settings: &ParseSettings) -> Result<(), Error> {
        if !settings.is_empty() && self.get_load_dataset(load)?.schema.parsing.clone().merge(settings)? {
            check_open(load)?;
            self.get_load_mut(load.id)?.types.get_or_insert_default().settings.merge(settings)?;
            self.get_load_dataset(load)?;
        }
        Ok(())
    }

    /// Returns whether the load `load_id` adds properties, and its dataset has gained others since its last [`ExtendLoad`].
    pub fn has_uncompared_properties(&self, load_id: LoadId) -> bool {
        let dataset = self.get_load(load_id).and_then(|load| self.get_dataset_by_id(load.dataset_id));
        let (Some(types), Ok(dataset)) = (self.find_load_types(load_id), dataset) else { return false };
        types.compared_count < dataset.schema.properties.len()
            && types.properties.iter().any(|property| dataset.schema.find_property(&property.name).is_none())
    }

    /// Gives the dataset of the load `load_id`, which is being committed, the load's schema.
    pub(super) fn commit_load_types(&mut self, load_id: LoadId) -> Result<(), Error> {
        self.commit_source_columns(load_id)?;
        if self.list_load_properties(load_id).is_empty() && self.get_load_settings(load_id).is_empty() {
            self.get_load_mut(load_id)?.types = None;
            return Ok(());
        }
        if self.has_uncompared_properties(load_id) {
            return Err(ExtendLoad::create_uncompared_error(load_id));
        }
        let dataset = self.get_extended_dataset(self.get_load(load_id)?)?;
        self.check_table_prefixes(&dataset, |_| false)
            .map_err(|error| create_schema_conflict(load_id, &error.message))?;
        self.store_widened_dataset(Arc::unwrap_or_clone(dataset));
        self.get_load_mut(load_id)?.types = None;
        Ok(())
    }

    /// Makes the schema of `load` hold `properties`. Only an open load can change.
    fn add_load_properties(&mut self, load: &Load, properties: &[Property]) -> Result<(), Error> {
        let mut schema = self.get_load_dataset(load)?.schema.clone();
        for Property { name, property_type } in properties {
            if schema.find_property(name).is_some_and(|(_, found)| found.holds(*property_type)) {
                continue;
            }
            self.check_property_name(&schema, name)?;
            let index = schema.add_property(name, *property_type)?;
            check_open(load)?;
            let recorded = &mut self.get_load_mut(load.id)?.types.get_or_insert_default().properties;
            match recorded.iter_mut().find(|property| property.name == *name) {
                Some(property) => property.property_type = schema.properties[index].property_type,
                None => recorded.push(schema.properties[index].clone()),
            }
        }
        Ok(())
    }
}

fn check_open(load: &Load) -> Result<(), Error> {
    match load.status {
        LoadStatus::Open => Ok(()),
        _ => Err(Error::invalid_request(format!("the commit of load {} has begun", load.id))),
    }
}

fn add_load_property(schema: &mut Schema, load_id: LoadId, property: &Property) -> Result<usize, Error> {
    schema
        .add_property(&property.name, property.property_type)
        .map_err(|error| create_schema_conflict(load_id, &error.message))
}

/// Returns the error for the load `load_id`, whose schema another write has made impossible for `reason`.
pub fn create_schema_conflict(load_id: LoadId, reason: &str) -> Error {
    let message = format!("another write has changed the schema: {reason}; abort load {load_id} and send it again");
    Error::new(ErrorCode::Conflict, message)
}

/// Records types and parse settings that a slice needs, unless its part is finished.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ExtendAttempt {
    /// The attempt that the slice belongs to.
    pub part: PartAttempt,
    /// Properties of the load's schema, with types that they must hold.
    pub properties: Vec<Property>,
    /// The settings on which its values depend.
    pub settings: Box<ParseSettings>,
}

impl Proposal for ExtendAttempt {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let PartAttempt { load_id, part_number, attempt } = self.part;
        let load = state.get_load(load_id)?;
        if load.parts.contains_key(&part_number) {
            return Ok(());
        }
        check_open(load)?;
        let mut schema = state.get_attempt_dataset(self.part)?.schema.clone();
        schema.widen(self.properties.clone())?;
        if !self.settings.is_empty() {
            schema.add_parse_settings(&self.settings)?;
            let attempts = state
                .get_load_mut(load_id)?
                .types
                .get_or_insert_default()
                .attempt_settings
                .entry(part_number)
                .or_default();
            attempts.entry(attempt).or_default().merge(&self.settings)?;
        }
        let attempts =
            state.get_load_mut(load_id)?.types.get_or_insert_default().attempts.entry(part_number).or_default();
        let recorded = attempts.entry(attempt).or_default();
        for property in &self.properties {
            if !recorded.contains(property) {
                recorded.push(property.clone());
            }
        }
        Ok(())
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
    /// The parse settings that it must have, with the aliases of its new properties.
    #[serde(default)]
    pub settings: Box<ParseSettings>,
    /// The key that its commit must declare.
    #[serde(default)]
    pub key: Option<DeclaredKey>,
    /// The `append` that its commit must declare.
    #[serde(default)]
    pub append: Option<bool>,
}

impl ExtendLoad {
    /// Returns the rejection of a commit that needs this command first, as [`CatalogState::has_uncompared_properties`] holds.
    pub fn create_uncompared_error(load_id: LoadId) -> Error {
        let message = format!("the dataset has gained properties since load {load_id} began; repeat the commit");
        Error::new(ErrorCode::Conflict, message)
    }
}

impl Proposal for ExtendLoad {
    type Reply = ();

    fn apply(&self, state: &mut CatalogState) -> Result<(), Rejection> {
        let load = state.get_load(self.load_id)?.clone();
        if !state.get_load_dataset(&load)?.schema.properties.iter().map(|it| &it.name).eq(&self.known_names) {
            return Err(Rejection::Stale(format!("load {} has other properties", load.id)));
        }
        state.add_load_properties(&load, &self.properties)?;
        state.add_load_settings(&load, &self.settings)?;
        state.add_load_declarations(load.id, self.key.as_ref(), self.append)?;
        let compared_count = state.get_dataset_by_id(load.dataset_id)?.schema.properties.len();
        if let Some(types) = &mut state.get_load_mut(load.id)?.types {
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
