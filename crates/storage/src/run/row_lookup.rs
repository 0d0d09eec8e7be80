//! Reads a few rows of a section from the pages that hold them, so that a cache miss does not cost whole columns.

use std::ops::Range;

use userseq_model::query::FIRST_DERIVED_INDEX;

use super::Section;
use crate::format::{ColumnDescriptor, Container, LayoutDescriptor, PropertyDescriptor};
use crate::{PackedColumn, PropertyView, Result};

/// One search reads about as many bytes as the columns of this many rows have.
const ROWS_PER_SEARCH: usize = 16 << 10;
/// So many searches are cheap in a section of any size.
const FREE_SEARCH_COUNT: usize = 4;
/// The columns are loaded for one lookup in this many, so that a cache with room for them ends the reads.
const LOOKUPS_PER_LOAD: u8 = 16;

/// The timestamps of a section and at most one property. The pages that it reads are not cached.
pub struct RowLookup<'a> {
    container: Container,
    timestamps: &'a ColumnDescriptor,
    property: Option<&'a PropertyDescriptor>,
}

impl<'a> Section<'a> {
    /// Returns a lookup for `search_count` searches. Returns nothing if the whole columns should be read instead: they
    /// are cached, the searches are many, or the property is not stored with one value for each row.
    pub fn request_row_lookup(
        &self,
        property_index: Option<usize>,
        search_count: usize,
    ) -> Result<Option<RowLookup<'a>>> {
        let property = match property_index {
            None => None,
            Some(FIRST_DERIVED_INDEX..) => return Ok(None),
            Some(index) => match self.find_descriptor(index) {
                Some(property @ PropertyDescriptor { layout: LayoutDescriptor::PerRow, .. })
                    if self.run.read_legacy_order(index)?.is_none() =>
                {
                    Some(property)
                }
                _ => return Ok(None),
            },
        };
        let timestamps = &self.descriptor.rows.timestamps;
        let is_cached = timestamps.is_loaded()
            && property.is_none_or(|property| property.values.packing.width == 0 || property.values.is_loaded());
        let reads_columns = is_cached
            || search_count > FREE_SEARCH_COUNT + self.row_count() / ROWS_PER_SEARCH
            || self.descriptor.summaries.lookup_requests.count_request(self.row_count(), LOOKUPS_PER_LOAD);
        Ok((!reads_columns).then(|| RowLookup { container: self.run.container.reopen(), timestamps, property }))
    }
}

impl RowLookup<'_> {
    /// Returns the timestamp of `row`.
    pub fn read_timestamp(&self, row: usize) -> Result<i64> {
        self.container.read_value(self.timestamps, row)
    }

    /// Returns the first of `rows`, which must belong to one entry, that is not before `time`, or their end.
    pub fn find_row(&self, mut rows: Range<usize>, time: i64) -> Result<usize> {
        while !rows.is_empty() {
            let row = rows.start.midpoint(rows.end);
            rows = if self.read_timestamp(row)? < time { row + 1..rows.end } else { rows.start..row };
        }
        Ok(rows.start)
    }

    /// Returns a view whose only row has the stored value of the property in `row`, if the lookup has a property.
    pub fn read_property(&self, row: usize) -> Result<Option<PropertyView<'static>>> {
        let Some(PropertyDescriptor { values, validity, .. }) = self.property else { return Ok(None) };
        let read_value = |column| self.container.read_value(column, row).map(|value| PackedColumn::constant(1, value));
        Ok(Some(PropertyView { values: read_value(values)?, validity: read_value(validity)? }))
    }
}
