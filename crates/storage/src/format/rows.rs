//! The per-row columns and the dictionaries that slices and the sections of runs have in common.

use serde::{Deserialize, Serialize};
use userseq_model::{DECIMAL_SCALE, Property, PropertyType, StoredDecimal};

use super::{ColumnDescriptor, Container, Dictionary, IdsDescriptor, TextsDescriptor};
use crate::{PackedColumn, Result};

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
    /// Absent if the container has no string of this property.
    pub dictionary: Option<TextsDescriptor>,
}

impl Dictionaries {
    #[inline]
    pub fn read_dictionary<'a>(&self, container: &'a Container, property_index: usize) -> Result<Dictionary<'a>> {
        let dictionary = self.properties.get(property_index).and_then(|stored| stored.dictionary.as_ref());
        dictionary.map_or(Ok(Dictionary::empty()), |dictionary| dictionary.read(container))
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

/// The columns of a group of rows.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct RowColumns {
    pub timestamps: ColumnDescriptor,
    /// Where each row came from: in a slice the index of its batch, in a run an index into its layer's sequences.
    pub origins: ColumnDescriptor,
    /// The properties that are not null in every row, sorted by name.
    pub properties: Vec<PropertyDescriptor>,
    pub event_ids: IdsDescriptor,
}

impl RowColumns {
    #[inline]
    pub fn row_count(&self) -> usize {
        self.timestamps.packing.len
    }

    /// Returns whether the row count is within the format's limit and every property is in `dictionaries`.
    pub fn is_valid(&self, dictionaries: &Dictionaries) -> bool {
        self.timestamps.packing.is_valid()
            && self.properties.iter().all(|property| property.index < dictionaries.properties.len())
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct PropertyDescriptor {
    /// An index into [`Dictionaries::properties`].
    pub index: usize,
    pub values: ColumnDescriptor,
    pub validity: ColumnDescriptor,
}

impl PropertyDescriptor {
    #[inline]
    pub fn read<'a>(&self, container: &'a Container) -> Result<PropertyView<'a>> {
        Ok(PropertyView {
            values: container.read_column(&self.values)?,
            validity: container.read_column(&self.validity)?,
        })
    }
}

/// The values of one property in a section.
#[derive(Clone, Copy, Debug)]
pub struct PropertyView<'a> {
    /// A dictionary code (0 is null), an integer, the [`StoredDecimal::value`] of a decimal, or a boolean as 0 or 1.
    /// The number in a null row is unspecified.
    pub values: PackedColumn<'a>,
    /// 0 where a number is null, and otherwise 1 plus its [`StoredDecimal::extension`]. Its width is 0 when it is
    /// uniform. Unused for strings.
    pub validity: PackedColumn<'a>,
}

impl PropertyView<'_> {
    /// Returns whether `values` alone may not give the exact decimals.
    pub fn has_extensions(&self) -> bool {
        self.validity.packing().get_bounds().is_none_or(|bounds| *bounds.end() > 1)
    }

    /// Returns the decimal of `row`.
    #[inline]
    pub fn get_decimal(&self, row: usize) -> Option<StoredDecimal> {
        let extension = (self.validity.get(row) as u32).checked_sub(1)?;
        Some(StoredDecimal { value: self.values.get(row), extension })
    }

    /// Presents integers as decimals, without reading them.
    pub(crate) fn widen_integers(self) -> Self {
        match self.values.multiply(DECIMAL_SCALE) {
            Some(values) => Self { values, ..self },
            None => {
                let validity = self.validity.multiply((1 + StoredDecimal::WHOLE).into());
                Self { validity: validity.unwrap_or(self.validity), ..self }
            }
        }
    }
}
