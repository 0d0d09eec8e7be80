//! The per-row columns and the dictionaries that slices and the sections of runs have in common.

use std::ops::Range;

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use userseq_model::{Property, PropertyType};

use super::{ColumnDescriptor, Container, EventIds, IdPage, Pages, PropertyDescriptor, Texts, TextsDescriptor};
use crate::{Result, StorageError, StoredId};

/// The strings that the codes of one container refer to.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Dictionaries {
    /// Indexed by type code.
    pub event_types: Vec<String>,
    /// In a run, indexed like the dataset's properties.
    pub properties: Vec<StoredProperty>,
}

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct StoredProperty {
    pub property: Property,
    /// Code `c` is entry `c - 1`. The entries of a run are distinct and, since format 3, sorted.
    pub dictionary: TextsDescriptor,
}

impl Dictionaries {
    /// Returns the entries of a property, of which there are none if the container lacks it.
    #[inline]
    pub fn get_texts<'a>(&'a self, container: &'a Container, property_index: usize) -> Texts<'a> {
        static NO_TEXTS: TextsDescriptor = TextsDescriptor::EMPTY;
        self.properties.get(property_index).map_or(&NO_TEXTS, |stored| &stored.dictionary).bind(container)
    }

    /// Returns whether the dictionaries of a container of `byte_count` bytes may be read.
    pub fn is_valid(&self, byte_count: usize) -> bool {
        // An entry takes at least one bit.
        self.properties.iter().all(|stored| stored.dictionary.is_valid(byte_count * 8))
    }

    /// Returns the type in which the property was stored, which its dataset may have widened since.
    #[inline]
    pub fn get_stored_type(&self, property_index: usize) -> PropertyType {
        self.properties.get(property_index).map_or(PropertyType::Unknown, |stored| stored.property.property_type)
    }

    pub fn list_properties(&self) -> Vec<Property> {
        self.properties.iter().map(|stored| stored.property.clone()).collect()
    }
}

/// Finds stored properties among those of a dataset.
pub(crate) struct PropertyIndexes<'a> {
    properties: &'a [Property],
    indexes: HashMap<&'a str, usize>,
}

impl<'a> PropertyIndexes<'a> {
    pub fn new(properties: &'a [Property]) -> Self {
        Self { properties, indexes: properties.iter().map(|property| property.name.as_str()).zip(0..).collect() }
    }

    /// Returns the index of the property `name`.
    pub fn get(&self, name: &str) -> Option<usize> {
        self.indexes.get(name).copied()
    }

    /// Returns the dataset's index of each property of `dictionaries`.
    pub fn map_properties(&self, dictionaries: &Dictionaries) -> Result<Vec<usize>> {
        let find_index = |Property { name, property_type }: &Property| {
            self.get(name).filter(|&index| self.properties[index].property_type.holds(*property_type)).ok_or_else(
                || StorageError::Invalid(format!("the dataset has no property {name:?} of type {property_type}")),
            )
        };
        dictionaries.properties.iter().map(|stored| find_index(&stored.property)).collect()
    }
}

/// The columns of a group of rows.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct RowColumns {
    pub timestamps: ColumnDescriptor,
    /// Where each row came from: in a slice the index of its batch, in a run an index into its layer's sequences.
    pub origins: ColumnDescriptor,
    /// The properties that are not null in every row, sorted by name.
    pub properties: Vec<PropertyDescriptor>,
    pub event_ids: Pages<IdPage>,
}

impl RowColumns {
    #[inline]
    pub fn row_count(&self) -> usize {
        self.timestamps.packing.len
    }

    /// Returns the event id of `row`.
    #[inline]
    pub fn read_event_id<'a>(&'a self, container: &'a Container, row: usize) -> Result<StoredId<'a>> {
        self.read_id_page(container, row).map(|(rows, ids)| ids.get(row - rows.start))
    }

    /// Returns the rows and the event ids of the page that has `row`.
    #[inline]
    pub fn read_id_page<'a>(&'a self, container: &'a Container, row: usize) -> Result<(Range<usize>, EventIds<'a>)> {
        let (page, rows) = self.event_ids.find(row).ok_or_else(|| {
            StorageError::corrupt(&container.name, format!("row {row} is past the end of its section"))
        })?;
        Ok((rows, self.event_ids.read_page(page, container)?))
    }

    /// Returns whether the row count is within the format's limit, every row has an event id and every property is in
    /// `dictionaries`.
    pub fn is_valid(&self, dictionaries: &Dictionaries) -> bool {
        self.timestamps.packing.is_valid()
            && self.event_ids.is_valid()
            && self.event_ids.item_count() == self.row_count()
            && self.properties.iter().all(|property| property.index < dictionaries.properties.len())
    }
}
