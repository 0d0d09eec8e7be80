//! Adds and widens the properties of a dataset in one step, so that concurrent writers agree on names and types.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::ParseSettings;

use super::parse_settings::add_inferred_settings;
use super::{CatalogState, Dataset, Proposal, PutDataset, WidenDataset};
use crate::Rejection;

/// A [`PutDataset`] that widens the properties that the dataset has, and accepts narrower types for them. A dataset that it
/// creates has exact identities.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ExtendDataset {
    /// The dataset and its properties.
    pub definition: PutDataset,
    /// Whether a dataset that it creates is [provisional](Dataset::is_provisional).
    pub is_provisional: bool,
    /// The names of all properties that the proposer compared the new ones with, if it did. The command is stale if the
    /// dataset has others. The rules for spellings thus stay out of the Raft log, and may change between releases.
    pub known_names: Option<Vec<String>>,
    /// The parse settings that it must have. With `known_names` they are those of a write, and otherwise declared.
    #[serde(default)]
    pub settings: Box<ParseSettings>,
}

impl From<PutDataset> for ExtendDataset {
    fn from(definition: PutDataset) -> Self {
        Self { definition, is_provisional: false, known_names: None, settings: Box::default() }
    }
}

impl Proposal for ExtendDataset {
    type Reply = Arc<Dataset>;

    fn apply(&self, state: &mut CatalogState) -> Result<Arc<Dataset>, Rejection> {
        let (mut definition, dataset) = (self.definition.clone(), state.datasets.get(&self.definition.name).cloned());
        let names = dataset.iter().flat_map(|dataset| &dataset.schema.properties).map(|property| &property.name);
        if self.known_names.as_ref().is_some_and(|known_names| !names.eq(known_names)) {
            return Err(Rejection::Stale(format!("dataset {:?} has other properties", definition.name)));
        }
        let is_new = dataset.is_none();
        if let Some(dataset) = dataset {
            let existing =
                definition.properties.extract_if(.., |property| dataset.schema.find_property(&property.name).is_some());
            WidenDataset { dataset_id: dataset.id, properties: existing.collect() }.apply(state)?;
        }
        let new_properties = definition.properties.clone();
        let mut dataset = definition.update_dataset(state, self.is_provisional)?;
        if !self.settings.is_empty() {
            let schema = &mut Arc::make_mut(&mut dataset).schema;
            let existing_count = self.known_names.as_ref().map_or(0, Vec::len);
            add_inferred_settings(schema, existing_count, &self.settings)?;
            state.datasets.insert(dataset.name.clone(), dataset.clone());
        }
        if is_new {
            state.record_exact_dataset(dataset.id);
        }
        state.track_source_columns(dataset.id, &new_properties);
        Ok(dataset)
    }
}

#[cfg(test)]
mod tests {
    use userseq_model::{Property, PropertyType};

    use super::*;

    fn create_command(name: &str, property_type: PropertyType, known_names: Option<Vec<String>>) -> ExtendDataset {
        let properties = vec![Property { name: name.into(), property_type }];
        let definition = PutDataset { name: "ads".into(), properties, event_order: None };
        ExtendDataset { known_names, ..definition.into() }
    }

    #[test]
    fn types_that_widen_to_each_other_are_accepted_in_any_order() {
        use PropertyType::{Decimal, Integer, Unknown};
        let mut state = CatalogState::default();
        for (property_type, expected) in
            [(Integer, Integer), (Unknown, Integer), (Decimal, Decimal), (Integer, Decimal)]
        {
            let dataset = state.apply(&create_command("price", property_type, None)).unwrap();
            assert_eq!(dataset.schema.find_property("price"), Some((0, expected)));
        }
        assert!(matches!(state.apply(&create_command("price", PropertyType::String, None)), Err(Rejection::Client(_))));
    }

    #[test]
    fn a_name_that_was_chosen_before_another_was_added_is_stale() {
        let mut state = CatalogState::default();
        state.apply(&create_command("ad_group", PropertyType::String, Some(Vec::new()))).unwrap();
        let outcome = state.apply(&create_command("adGroup", PropertyType::String, Some(Vec::new())));
        assert!(matches!(outcome, Err(Rejection::Stale(_))));
        state.apply(&create_command("page", PropertyType::String, Some(vec!["ad_group".into()]))).unwrap();
    }
}
