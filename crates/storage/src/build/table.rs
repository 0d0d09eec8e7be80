//! Decoded, unsorted rows whose strings are the codes of one dictionary per property.

use std::cmp::Ordering;

use userseq_model::{Amount, DictionaryBuilder, GeneratedId, IdentityPrecision, Property, PropertyType};

use super::Origins;
use super::users::{UserGroups, UserSpans};
use crate::StoredId;
use crate::format::{Cells, IdEncoding, IdPool};
use crate::migration::occurrences::{get_precision, get_tie_breaker};

pub(super) struct TableProperty {
    pub property: Property,
    /// An upper bound on the rows of the whole build that are not null.
    pub value_count: usize,
    pub cells: Cells,
}

impl TableProperty {
    /// Returns the code of the string of `row`, or its number in trillionths, unless it is null.
    #[inline]
    pub fn get_sort_key(&self, row: u32, precision: IdentityPrecision) -> Option<i128> {
        let cell = self.cells.get(row);
        let number = cell.to_number()?;
        Some(match self.property.property_type {
            PropertyType::String => cell.code.into(),
            PropertyType::Decimal => precision.to_key(number),
            _ => Amount::from_integer(cell.number.into()).0,
        })
    }
}

/// Rows in the order in which they were appended.
pub(crate) struct Table {
    pub(super) users: UserSpans,
    pub(super) event_types: DictionaryBuilder,
    /// Indexes into the entries of `event_types`.
    pub(super) type_codes: Vec<u32>,
    pub(super) timestamps: Vec<i64>,
    /// Rows past its end have origin 0.
    pub(super) origins: Vec<u32>,
    /// What the output stores in place of `origins`.
    pub(super) output_origins: Origins,
    /// The words of `event_id_pool`.
    pub(super) event_ids: Vec<u64>,
    /// For each row, a word that the output stores in place of that in `event_ids`, or 0. Rows past its end have none.
    pub(super) compact_ids: Vec<u64>,
    pub(super) event_id_pool: IdPool,
    pub(super) id_encoding: IdEncoding,
    pub(super) properties: Vec<TableProperty>,
    /// Indexes into `properties`, sorted by name.
    pub(super) name_order: Vec<usize>,
    /// The rows of the whole build.
    pub(super) total_row_count: usize,
}

impl Table {
    /// Prepares for a build of `row_count` rows, of which each property has a value in about its `value_counts`.
    pub(super) fn new(properties: &[Property], value_counts: &[usize], row_count: usize) -> Self {
        let mut name_order: Vec<usize> = (0..properties.len()).collect();
        name_order.sort_by_key(|&index| &properties[index].name);
        let create_column = |(property, &value_count): (&Property, _)| TableProperty {
            property: property.clone(),
            value_count,
            cells: Cells::new(property.property_type == PropertyType::String, value_count, row_count),
        };
        Self {
            users: UserSpans::default(),
            event_types: DictionaryBuilder::default(),
            type_codes: Vec::new(),
            timestamps: Vec::new(),
            origins: Vec::new(),
            output_origins: Origins::Stored,
            event_ids: Vec::new(),
            compact_ids: Vec::new(),
            event_id_pool: IdPool::default(),
            id_encoding: IdEncoding::default(),
            properties: properties.iter().zip(value_counts).map(create_column).collect(),
            name_order,
            total_row_count: row_count,
        }
    }

    /// Returns the memory that the properties of a row take on average.
    pub(super) fn count_property_bytes_per_row(&self) -> usize {
        let count_bytes = |TableProperty { value_count, cells, .. }: &TableProperty| {
            cells.count_cell_bytes() * if cells.rows.is_some() { *value_count } else { self.total_row_count }
        };
        self.properties.iter().map(count_bytes).sum::<usize>().div_ceil(self.total_row_count.max(1))
    }

    /// Reserves memory for `row_count` more rows in the columns that are not sparse.
    pub(super) fn reserve_rows(&mut self, row_count: usize) {
        self.users.reserve(row_count);
        self.type_codes.reserve(row_count);
        self.timestamps.reserve(row_count);
        self.event_ids.reserve(row_count);
        self.event_id_pool.reserve(row_count);
        self.properties.iter_mut().for_each(|property| property.cells.reserve_rows(row_count));
    }

    /// Removes all rows, which must have been grouped.
    pub(super) fn clear_rows(&mut self) {
        self.users.id_pool.clear();
        self.type_codes.clear();
        self.timestamps.clear();
        self.origins.clear();
        self.event_ids.clear();
        self.compact_ids.clear();
        self.event_id_pool.clear();
        self.properties.iter_mut().for_each(|property| property.cells.clear());
    }

    /// Groups the rows that are not excluded. A second call returns only the rows appended since the first.
    pub(super) fn take_user_groups(&mut self) -> UserGroups {
        self.users.take_groups()
    }

    #[inline]
    pub(super) fn get_origin(&self, row: u32) -> u32 {
        self.origins.get(row as usize).copied().unwrap_or(0)
    }

    #[inline]
    pub(super) fn get_event_id(&self, row: u32) -> StoredId<'_> {
        self.event_id_pool.get(self.event_ids[row as usize])
    }

    /// Replaces the number of the generated id of `row`.
    pub(super) fn set_generated_number(&mut self, row: usize, number: u64) {
        if let Some(id) = self.get_event_id(row as u32).to_generated() {
            self.event_ids[row] = self.event_id_pool.add(GeneratedId { number, ..id }.into());
        }
    }

    /// Iterates over the non-null values of `row` in name order, each as its index in `name_order` and its sort key.
    #[inline]
    pub(super) fn iter_pairs(&self, row: u32, precision: IdentityPrecision) -> impl Iterator<Item = (usize, i128)> {
        let ranks = self.name_order.iter().enumerate();
        ranks.filter_map(move |(rank, &index)| Some((rank, self.properties[index].get_sort_key(row, precision)?)))
    }

    /// Orders two rows like [`crate::compare_ties`]. The dictionaries must be sorted, so that codes compare like their strings.
    pub(super) fn compare_ties(&self, left_row: u32, right_row: u32) -> Ordering {
        let (left_id, right_id) = (self.get_event_id(left_row), self.get_event_id(right_row));
        let iter_pairs = |row, id| self.iter_pairs(row, get_precision(id));
        left_id
            .compare_explicit(right_id)
            .then_with(|| iter_pairs(left_row, left_id).cmp(iter_pairs(right_row, right_id)))
            .then_with(|| get_tie_breaker(left_id).cmp(&get_tie_breaker(right_id)))
    }
}
