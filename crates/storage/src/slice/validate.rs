//! The full check of a slice that a client encoded.

use std::ops::RangeInclusive;

use userseq_model::{Id, MAX_TIMESTAMP, MIN_TIMESTAMP, PropertyType, Schema, StoredDecimal};

use super::{MAX_SLICE_ROWS, Slice};
use crate::format::{IdColumns, IdPage, PropertyDescriptor, PropertyIndexes};
use crate::{IdBuffer, PackedColumn, Result, StorageError, StoredId, StoredIds};

fn require(condition: bool, subject: &str) -> Result<()> {
    if condition { Ok(()) } else { Err(StorageError::Invalid(format!("the slice has invalid {subject}"))) }
}

fn is_within(column: PackedColumn, len: usize, bounds: RangeInclusive<i64>) -> bool {
    let are_values_within = || {
        let mut outlier_count = 0;
        column.visit_chunks(0..column.len(), |values| {
            outlier_count += values.iter().filter(|&value| (value < bounds.start()) | (value > bounds.end())).count();
        });
        outlier_count == 0
    };
    let packed_bounds = column.packing().get_bounds();
    let is_packing_within =
        packed_bounds.is_some_and(|packed| bounds.contains(packed.start()) && bounds.contains(packed.end()));
    column.len() == len && (is_packing_within || are_values_within())
}

fn are_ids_valid(ids: StoredIds, len: usize) -> bool {
    let is_canonical = |index| !matches!(ids.get(index), StoredId::Plain(id @ Id::Text(text)) if Id::parse(text) != id);
    match ids.0 {
        IdColumns::Words(words) => words.len() == len,
        IdColumns::Texts(words, texts) => {
            words.len() == len
                && texts.len() <= len
                && (0..texts.len()).all(|index| texts.get(index).is_some())
                && (0..len).all(is_canonical)
        }
        IdColumns::Uuids(uuids) => uuids.halves.iter().all(|half| half.len() == len),
        IdColumns::Decompressed(_) => false,
    }
}

impl Slice {
    /// Checks everything that a checksum cannot: the order and hashes of users, the range of every value, and that
    /// each property is in `schema` with a type that holds its values.
    pub fn validate(&self, schema: &Schema) -> Result<()> {
        let (container, footer) = (&*self.container, &*self.footer);
        let mut property_indexes = PropertyIndexes::new(&schema.properties).map_properties(&footer.dictionaries)?;
        property_indexes.sort_unstable();
        let is_unique = property_indexes.is_sorted_by(|left, right| left < right)
            && footer.rows.properties.is_sorted_by(|left, right| self.get_name(left) < self.get_name(right));
        require(is_unique, "property names")?;
        self.validate_users()?;
        let timestamps = container.read_column(&footer.rows.timestamps)?;
        require(is_within(timestamps, self.row_count(), MIN_TIMESTAMP..=MAX_TIMESTAMP), "timestamps")?;
        let max_type_code = footer.dictionaries.event_types.len() as i64 - 1;
        require(
            is_within(container.read_column(&footer.type_codes)?, self.row_count(), 0..=max_type_code),
            "event types",
        )?;
        require(container.read_column(&footer.rows.origins)?.len() == self.row_count(), "batch indexes")?;
        for (page, _, rows) in footer.rows.event_ids.iter_range(0..self.row_count()) {
            require(matches!(page, IdPage::Plain(_) | IdPage::Generated(..)), "event ids")?;
            let page = footer.rows.event_ids.read_page(page, container)?;
            let are_sources_valid = page.sources.is_none_or(|sources| match sources.dictionary {
                Some(dictionary) => is_within(sources.codes, rows.len(), 0..=dictionary.len() as i64 - 1),
                None => sources.codes.len() == rows.len(),
            });
            require(are_sources_valid && are_ids_valid(page.ids, rows.len()), "event ids")?;
        }
        footer.rows.properties.iter().try_for_each(|property| self.validate_property(property))
    }

    fn get_name(&self, descriptor: &PropertyDescriptor) -> &str {
        &self.footer.dictionaries.properties[descriptor.index].property.name
    }

    fn validate_users(&self) -> Result<()> {
        let users = self.read_users()?;
        require(are_ids_valid(users.ids, users.count()), "user ids")?;
        let stored_hash_count = self.footer.user_hashes.packing.len;
        require([0, users.count()].contains(&stored_hash_count), "user hashes")?;
        let is_hash_valid = |(hash, id): (u64, StoredId)| {
            let buffer = &mut IdBuffer::default();
            !matches!(id, StoredId::Plain(Id::Generated(_) | Id::Text("")))
                && (stored_hash_count == 0 || id.spell(buffer).hash_user() == hash)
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
        let (stored, dictionaries) =
            (descriptor.read(&self.container, &self.footer.user_offsets)?, &self.footer.dictionaries);
        let (view, texts) = (stored.slots, dictionaries.get_texts(&self.container, descriptor.index));
        let are_slots_valid = |len| match dictionaries.properties[descriptor.index].property.property_type {
            PropertyType::String => {
                texts.len() <= MAX_SLICE_ROWS && texts.is_valid() && is_within(view.values, len, 0..=texts.len() as i64)
            }
            _ if texts.len() > 0 => false,
            PropertyType::Boolean => is_within(view.values, len, 0..=1) && is_within(view.validity, len, 0..=1),
            PropertyType::Integer => view.values.len() == len && is_within(view.validity, len, 0..=1),
            PropertyType::Decimal => {
                view.values.len() == len
                    && is_within(view.validity, len, 0..=1 + i64::from(StoredDecimal::MAX_EXTENSION))
            }
            PropertyType::Unknown => false,
        };
        let is_valid = stored.layout.count_valid_slots(self.row_count()).is_some_and(are_slots_valid);
        require(is_valid, &format!("values of property {:?}", self.get_name(descriptor)))
    }
}
