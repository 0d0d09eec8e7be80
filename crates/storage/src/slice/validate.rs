//! The full check of a slice that a client encoded.

use std::ops::RangeInclusive;

use userseq_model::{Id, MAX_TIMESTAMP, MIN_TIMESTAMP, PropertyType, Schema, StoredDecimal};

use super::Slice;
use crate::build::map_properties;
use crate::format::PropertyDescriptor;
use crate::{Dictionary, EventIds, PackedColumn, Result, StorageError, StoredIds};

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
    /// each property is in `schema` with a type that holds its values.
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
        let are_event_ids_valid = match footer.rows.event_ids.read_event_ids(container)? {
            EventIds::Plain(ids) => are_ids_valid(ids, self.row_count()),
            EventIds::Uuids(uuids) => uuids.has_len(self.row_count()),
        };
        require(are_event_ids_valid, "event ids")?;
        footer.rows.properties.iter().try_for_each(|property| self.validate_property(property))
    }

    fn get_name(&self, descriptor: &PropertyDescriptor) -> &str {
        &self.footer.dictionaries.properties[descriptor.index].property.name
    }

    fn is_within(&self, column: PackedColumn, bounds: RangeInclusive<i64>) -> bool {
        let are_values_within = || {
            let mut outlier_count = 0;
            column.visit_chunks(0..column.len(), |values| {
                outlier_count +=
                    values.iter().filter(|&value| (value < bounds.start()) | (value > bounds.end())).count();
            });
            outlier_count == 0
        };
        column.len() == self.row_count() && (is_packing_within(column, &bounds) || are_values_within())
    }

    fn validate_users(&self) -> Result<()> {
        let users = self.read_users()?;
        require(are_ids_valid(users.ids, users.count()), "user ids")?;
        let stored_hash_count = self.footer.user_hashes.packing.len;
        require([0, users.count()].contains(&stored_hash_count), "user hashes")?;
        let is_hash_valid = |(hash, id): (u64, Id)| {
            !matches!(id, Id::Derived(_) | Id::Text(""))
                && (stored_hash_count == 0 || id.hash_user() == hash)
                && self.hash_range().contains(hash)
        };
        let mut previous_key = None;
        let is_key_valid = |key| is_hash_valid(key) && previous_key.replace(key) < Some(key);
        require((0..users.count()).map(|user| users.get(user)).all(is_key_valid), "user hashes")?;

        let offsets = users.offsets;
        let are_offsets_valid = offsets.len() == users.count() + 1
            && offsets.get_offset_range(0..users.count()) == (0..self.row_count())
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
            PropertyType::Integer => view.values.len() == self.row_count() && self.is_within(view.validity, 0..=1),
            PropertyType::Decimal => {
                let max_validity = 1 + i64::from(StoredDecimal::MAX_EXTENSION);
                view.values.len() == self.row_count() && self.is_within(view.validity, 0..=max_validity)
            }
            PropertyType::Unknown => false,
        };
        require(is_valid, &format!("values of property {:?}", self.get_name(descriptor)))
    }
}
