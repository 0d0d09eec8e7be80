//! The full check of a slice that a client encoded.

use std::ops::RangeInclusive;

use userseq_model::{Id, MAX_TIMESTAMP, MIN_TIMESTAMP, PropertyType, Schema};

use super::Slice;
use crate::build::map_properties;
use crate::format::PropertyDescriptor;
use crate::{Dictionary, PackedColumn, Result, StorageError, StoredIds};

fn require(condition: bool, subject: &str) -> Result<()> {
    if condition { Ok(()) } else { Err(StorageError::Invalid(format!("the slice has invalid {subject}"))) }
}

/// Returns whether every value that the packing of `column` can express is in `bounds`, which saves reading them.
fn is_packing_within(column: PackedColumn, bounds: &RangeInclusive<i64>) -> bool {
    let max_offset = u128::from(column.scale()) * ((1 << column.width()) - 1);
    bounds.contains(&column.base()) && max_offset <= bounds.end().abs_diff(column.base()).into()
}

fn are_texts_valid(texts: Dictionary) -> bool {
    texts.len() <= super::MAX_SLICE_ROWS && (0..texts.len()).all(|index| texts.try_get(index).is_some())
}

fn are_ids_valid(ids: StoredIds, len: usize) -> bool {
    let is_canonical = |id: Id| !matches!(id, Id::Text(text) if Id::parse(text) != id);
    let are_all_integers = ids.texts.is_empty() && is_packing_within(ids.words, &(0..=i64::MAX));
    ids.words.len() == len
        && (are_all_integers || are_texts_valid(ids.texts) && (0..len).all(|index| is_canonical(ids.get(index))))
}

impl Slice {
    /// Checks everything that a checksum cannot: the order and hashes of users, the range of every value, and that
    /// each property is in `schema` with the same type.
    pub fn validate(&self, schema: &Schema) -> Result<()> {
        let (container, footer) = (&*self.container, &*self.footer);
        let mut property_indexes = map_properties(&footer.dictionaries, &schema.properties)?;
        property_indexes.sort_unstable();
        let is_unique = property_indexes.is_sorted_by(|left, right| left < right)
            && footer.rows.properties.is_sorted_by(|left, right| self.get_name(left) < self.get_name(right));
        require(is_unique, "property names")?;
        self.validate_users()?;
        let timestamps = container.read_column(&footer.rows.timestamps)?;
        require(self.is_within(timestamps, MIN_TIMESTAMP..=MAX_TIMESTAMP), "timestamps")?;
        let max_type_code = footer.dictionaries.event_types.len() as i64 - 1;
        require(self.is_within(container.read_column(&footer.type_codes)?, 0..=max_type_code), "event types")?;
        require(container.read_column(&footer.rows.origins)?.len() == self.row_count(), "batch indexes")?;
        require(are_ids_valid(footer.rows.event_ids.read(container)?, self.row_count()), "event ids")?;
        footer.rows.properties.iter().try_for_each(|property| self.validate_property(property))
    }

    fn get_name(&self, descriptor: &PropertyDescriptor) -> &str {
        &self.footer.dictionaries.properties[descriptor.index].property.name
    }

    fn is_within(&self, column: PackedColumn, bounds: RangeInclusive<i64>) -> bool {
        let are_values_within =
            || column.iter_range(0..column.len()).fold(true, |all, value| all & bounds.contains(&value));
        column.len() == self.row_count() && (is_packing_within(column, &bounds) || are_values_within())
    }

    fn validate_users(&self) -> Result<()> {
        let hashes = self.container.read_column(&self.footer.user_hashes)?;
        let ids = self.footer.user_ids.read(&self.container)?;
        require(are_ids_valid(ids, hashes.len()), "user ids")?;
        let get_key = |user| (hashes.get(user) as u64, ids.get(user));
        let is_hash_valid = |(hash, id): (u64, Id)| {
            !matches!(id, Id::Derived(_) | Id::Text("")) && id.hash_user() == hash && self.hash_range().contains(hash)
        };
        let keys = (0..hashes.len()).map(get_key);
        require(keys.clone().all(is_hash_valid) && keys.is_sorted_by(|left, right| left < right), "user hashes")?;

        let offsets = self.container.read_column(&self.footer.user_offsets)?;
        let are_offsets_valid = offsets.len() == hashes.len() + 1
            && offsets.get_offset_range(0..hashes.len()) == (0..self.row_count())
            && offsets.iter_range(0..offsets.len()).is_sorted();
        require(are_offsets_valid, "user offsets")
    }

    fn validate_property(&self, descriptor: &PropertyDescriptor) -> Result<()> {
        let view = descriptor.read(&self.container)?;
        let dictionary = self.footer.dictionaries.read_dictionary(&self.container, descriptor.index)?;
        let is_valid = match self.footer.dictionaries.properties[descriptor.index].property.property_type {
            PropertyType::String => {
                are_texts_valid(dictionary) && self.is_within(view.values, 0..=dictionary.len() as i64)
            }
            PropertyType::Boolean => self.is_within(view.values, 0..=1) && self.is_within(view.validity, 0..=1),
            PropertyType::Integer | PropertyType::Decimal => {
                view.values.len() == self.row_count() && self.is_within(view.validity, 0..=1)
            }
        };
        require(is_valid, &format!("values of property {:?}", self.get_name(descriptor)))
    }
}
