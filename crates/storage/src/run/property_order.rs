//! Gives the properties of a run other indexes than those in its file.
//!
//! A load's runs are written before its commit, and a property that another write adds in between takes the index of one
//! that the load adds. Only the footer has indexes, so it is changed in memory whenever such a run is opened.

use std::sync::Arc;

use userseq_model::{Property, PropertyType};

use super::{Run, RunFooter};
use crate::format::{StoredProperty, TextsDescriptor};
use crate::{Result, StorageError};

impl Run {
    /// Returns whether each property has the index of its name in `names`.
    pub(crate) fn has_property_order(&self, names: &[String]) -> bool {
        let properties = &self.footer.dictionaries.properties;
        properties.iter().map(|stored| &stored.property.name).eq(names.iter().take(properties.len()))
    }

    /// Gives each property of a run that was just opened the index of its name in `names`. The other names become
    /// properties without values.
    pub(crate) fn reorder_properties(mut self, names: Arc<Vec<String>>) -> Result<Self> {
        let RunFooter { dictionaries, blocks, indexes, .. } =
            Arc::get_mut(&mut self.footer).expect("no reader has the run yet");
        let create_property = |name: &String| StoredProperty {
            property: Property { name: name.clone(), property_type: PropertyType::Unknown },
            dictionary: TextsDescriptor::EMPTY,
        };
        let mut new_indexes = Vec::new();
        for stored in std::mem::replace(&mut dictionaries.properties, names.iter().map(create_property).collect()) {
            let name = &stored.property.name;
            let index = names.iter().position(|other| other == name);
            let index = index.ok_or_else(|| StorageError::Invalid(format!("the dataset has no property {name:?}")))?;
            dictionaries.properties[index] = stored;
            new_indexes.push(index);
        }
        for index in indexes {
            self.stored.require(index.property_index < new_indexes.len(), "an index has no property")?;
            index.property_index = new_indexes[index.property_index];
        }
        blocks.iter_mut().for_each(|block| block.sections.renumber_properties(&new_indexes));
        self.property_order = Some(names);
        Ok(self)
    }
}
