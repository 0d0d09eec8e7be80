//! The property values of a section.

use userseq_model::query::FIRST_DERIVED_INDEX;
use userseq_model::{Property, PropertyType, StoredDecimal};

use super::Section;
use crate::format::{
    Cell, ColumnDescriptor, Container, Dictionaries, ExpandedProperty, LayoutDescriptor, PropertyDescriptor,
};
use crate::identity::RowReader;
use crate::packed::{OwnedColumn, Packing, Rows};
use crate::{PackedColumn, PropertyView, Result, StoredText};

/// A value that is not null.
#[derive(Clone, Copy, Debug)]
pub enum StoredValue<'a> {
    /// A string.
    Text(StoredText<'a>),
    /// An integer, or a boolean as 0 or 1.
    Integer(i64),
    /// A decimal.
    Decimal(StoredDecimal),
}

fn create_null_view<'a>(len: usize) -> PropertyView<'a> {
    PropertyView { values: PackedColumn::constant(len, 0), validity: PackedColumn::constant(len, 0) }
}

impl<'a> Section<'a> {
    /// Returns the value of a property in each row. They are all null if the section lacks it.
    ///
    /// Values that are stored in a more compact layout are expanded on their first use, and cached like a column.
    #[inline]
    pub fn property(&self, property_index: usize) -> Result<PropertyView<'a>> {
        if let Some(column) = self.run.find_derived_column(property_index) {
            return column.read_rows(*self);
        }
        let Some(descriptor) = self.find_descriptor(property_index) else {
            return Ok(create_null_view(self.row_count()));
        };
        let (container, order) = (&self.run.container, self.run.read_legacy_order(property_index)?);
        if order.is_none() && matches!(descriptor.layout, LayoutDescriptor::PerRow) {
            return descriptor.read_slots(container);
        }
        let expanded = container.get_or_compute(&descriptor.expanded, |container| {
            let stored = descriptor.read(container, &self.descriptor.user_offsets)?;
            Ok(match order {
                Some(order) => translate_codes(stored.slots.values, &order.codes, self.row_count()),
                None => stored.expand(self.row_count(), self.is_string(property_index)),
            })
        });
        Ok(expanded?.as_view())
    }

    /// Like [`Self::property`], for the dataset's `property_type`, which may be wider than the stored one.
    #[inline]
    pub fn property_as(&self, property_index: usize, property_type: PropertyType) -> Result<PropertyView<'a>> {
        Ok(self.widen(self.property(property_index)?, property_index, property_type))
    }

    /// Like [`Self::property_as`], with one value for each *entry*, if the property is stored that way or is the same
    /// in all rows. Otherwise the rows of an entry may differ.
    #[inline]
    pub fn read_entry_property(
        &self,
        property_index: usize,
        property_type: PropertyType,
    ) -> Result<Option<PropertyView<'a>>> {
        Ok(self.read_entry_values(property_index)?.map(|view| self.widen(view, property_index, property_type)))
    }

    #[inline]
    pub(super) fn widen(
        &self,
        view: PropertyView<'a>,
        property_index: usize,
        property_type: PropertyType,
    ) -> PropertyView<'a> {
        match (self.run.footer.dictionaries.get_stored_type(property_index), property_type) {
            (PropertyType::Integer, PropertyType::Decimal) => view.widen_integers(),
            _ => view,
        }
    }

    #[inline]
    pub(crate) fn read_entry_values(&self, property_index: usize) -> Result<Option<PropertyView<'a>>> {
        if let Some(column) = self.run.find_derived_column(property_index) {
            return column.read_entries(*self);
        }
        let Some(descriptor) = self.find_descriptor(property_index) else {
            return Ok(Some(create_null_view(self.entry_count())));
        };
        let [values, validity] = [&descriptor.values, &descriptor.validity].map(|column| column.packing);
        match descriptor.layout {
            LayoutDescriptor::PerEntry => descriptor.read_slots(&self.run.container).map(Some),
            LayoutDescriptor::PerRow if values.width == 0 && validity.width == 0 => {
                let view = self.property(property_index)?;
                let repeat = |column: PackedColumn| PackedColumn::constant(self.entry_count(), column.base());
                Ok(Some(PropertyView { values: repeat(view.values), validity: repeat(view.validity) }))
            }
            _ => Ok(None),
        }
    }

    /// Returns the index and the value of each property that is not null in `row`, in the order of their names.
    /// It expands no column.
    pub fn iter_values(self, row: usize) -> impl Iterator<Item = Result<(usize, StoredValue<'a>)>> {
        RowReader::from_section(self).iter_values(row)
    }

    /// Returns the name and the stored type of a property that the section has.
    pub(crate) fn get_property(&self, property_index: usize) -> &'a Property {
        &self.run.footer.dictionaries.properties[property_index].property
    }

    fn is_string(&self, property_index: usize) -> bool {
        self.get_property(property_index).property_type == PropertyType::String
    }

    /// Returns the descriptor that caches what is computed from a property's rows. That of a derived one has no values.
    #[inline]
    pub(super) fn find_cache_slots(&self, property_index: usize) -> Option<&'a PropertyDescriptor> {
        let derived = self.run.find_derived_column(property_index).map(|column| column.get_descriptor(*self));
        derived.or_else(|| self.find_descriptor(property_index))
    }

    #[inline]
    pub(super) fn find_descriptor(&self, property_index: usize) -> Option<&'a PropertyDescriptor> {
        assert!(property_index < FIRST_DERIVED_INDEX, "a derived property has no stored values");
        self.descriptor.rows.properties.iter().find(|property| property.index == property_index)
    }
}

impl PropertyDescriptor {
    /// Returns the value of `row`, unless it is null. `entry_offsets` has the first row of each user.
    pub fn read_value<'a>(
        &self,
        container: &'a Container,
        dictionaries: &'a Dictionaries,
        entry_offsets: &ColumnDescriptor,
        row: usize,
    ) -> Result<Option<StoredValue<'a>>> {
        let layout = self.layout.read(container, entry_offsets)?;
        let Some(slot) = layout.find_slots(row..row + 1).next() else { return Ok(None) };
        let (value, stored_type) =
            (container.read_value(&self.values, slot)?, dictionaries.get_stored_type(self.index));
        if stored_type == PropertyType::String {
            let texts = dictionaries.get_texts(container, self.index);
            return (value as usize).checked_sub(1).map(|index| texts.get(index).map(StoredValue::Text)).transpose();
        }
        let number = Cell { number: value, code: container.read_value(&self.validity, slot)? as u32 }.to_number();
        let is_decimal = stored_type == PropertyType::Decimal;
        Ok(number.map(|number| if is_decimal { StoredValue::Decimal(number) } else { StoredValue::Integer(value) }))
    }
}

fn translate_codes(stored_codes: PackedColumn, codes: &[u32], row_count: usize) -> ExpandedProperty {
    let mut values = Vec::with_capacity(row_count);
    (0..row_count)
        .append_values(stored_codes, &mut values, |code| codes.get(code as usize).map_or(0, |&code| code.into()));
    ExpandedProperty {
        values: OwnedColumn::pack(&mut values),
        validity: OwnedColumn::zeroed(Packing::constant(row_count, 1)),
    }
}
