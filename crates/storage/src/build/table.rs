//! Decoded, unsorted rows with interned strings.

use std::cmp::Ordering;

use userseq_model::{DictionaryBuilder, IdColumn, Property, PropertyType, StoredDecimal};

use super::users::{UserGroups, UserSpans};
use crate::identity::Scalar;

/// The values of one property. Rows past the end of `codes` are null.
pub(super) struct TableProperty {
    pub property: Property,
    pub dictionary: DictionaryBuilder,
    /// 0 for null; otherwise the dictionary code of a string, or 1 plus the extension of a number.
    pub codes: Vec<u32>,
    /// As long as `codes`, unless the property is a string.
    pub numbers: Vec<i64>,
}

impl TableProperty {
    pub fn is_string(&self) -> bool {
        self.property.property_type == PropertyType::String
    }

    /// Appends nulls until the next row is `row`.
    pub fn pad_to(&mut self, row: usize) {
        self.codes.resize(row, 0);
        if !self.is_string() {
            self.numbers.resize(row, 0);
        }
    }

    #[inline]
    pub fn get_code(&self, row: u32) -> u32 {
        self.codes.get(row as usize).copied().unwrap_or(0)
    }

    #[inline]
    pub fn get_decimal(&self, row: u32) -> Option<StoredDecimal> {
        let extension = self.get_code(row).checked_sub(1)?;
        Some(StoredDecimal { value: self.numbers[row as usize], extension })
    }

    /// Converts the integers from `first_row` on to decimals.
    pub fn widen_integers(&mut self, first_row: usize) {
        for (code, number) in self.codes[first_row..].iter_mut().zip(&mut self.numbers[first_row..]) {
            let decimal = StoredDecimal::from_integer(*number);
            (*code, *number) = (if *code == 0 { 0 } else { 1 + decimal.extension }, decimal.value);
        }
    }

    pub fn get(&self, row: u32) -> Option<Scalar<'_>> {
        let index = self.get_code(row).checked_sub(1)? as usize;
        Some(if self.is_string() {
            Scalar::Text(self.dictionary.entries().get(index))
        } else {
            Scalar::from_number(self.get_decimal(row)?, self.property.property_type)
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
    pub(super) event_ids: IdColumn,
    pub(super) properties: Vec<TableProperty>,
    /// Indexes into `properties`, sorted by name.
    pub(super) name_order: Vec<usize>,
}

impl Table {
    pub fn new(properties: Vec<Property>) -> Self {
        let mut name_order: Vec<usize> = (0..properties.len()).collect();
        name_order.sort_by_key(|&index| &properties[index].name);
        let create_column = |property| TableProperty {
            property,
            dictionary: DictionaryBuilder::default(),
            codes: Vec::new(),
            numbers: Vec::new(),
        };
        Self {
            users: UserSpans::default(),
            event_types: DictionaryBuilder::default(),
            type_codes: Vec::new(),
            timestamps: Vec::new(),
            origins: Vec::new(),
            event_ids: IdColumn::default(),
            properties: properties.into_iter().map(create_column).collect(),
            name_order,
        }
    }

    /// Returns the memory that the properties of one row take if none is null in every row.
    pub(super) fn count_property_bytes_per_row(&self) -> usize {
        self.properties
            .iter()
            .map(|property| size_of::<u32>() + if property.is_string() { 0 } else { size_of::<i64>() })
            .sum()
    }

    /// Reserves memory for `row_count` more rows in the columns that every row has.
    pub fn reserve_rows(&mut self, row_count: usize) {
        self.users.reserve(row_count);
        self.type_codes.reserve(row_count);
        self.timestamps.reserve(row_count);
        self.event_ids.words.reserve(row_count);
    }

    /// Removes all rows, which must have been grouped, and keeps the dictionaries.
    pub(super) fn clear_rows(&mut self) {
        self.users.texts = Default::default();
        self.type_codes.clear();
        self.timestamps.clear();
        self.origins.clear();
        self.event_ids.words.clear();
        self.event_ids.texts = Default::default();
        self.properties.iter_mut().for_each(|property| property.pad_to(0));
    }

    /// Leaves the rows whose origin satisfies `predicate` out of the output.
    pub fn exclude_origins(&mut self, predicate: impl Fn(u32) -> bool) {
        self.users.exclude_rows(|row| predicate(self.origins.get(row).copied().unwrap_or(0)));
    }

    /// Groups the rows that are not excluded. A second call returns only the rows appended since the first.
    pub fn take_user_groups(&mut self) -> UserGroups {
        self.users.take_groups()
    }

    /// Orders two rows by their non-null (name, value) pairs, as derived ids are ordered.
    pub(super) fn compare_values(&self, left_row: u32, right_row: u32) -> Ordering {
        let iter_pairs = |row| {
            let ranks = self.name_order.iter().enumerate();
            ranks.filter_map(move |(rank, &index)| Some((rank, self.properties[index].get(row)?)))
        };
        iter_pairs(left_row).cmp(iter_pairs(right_row))
    }
}
