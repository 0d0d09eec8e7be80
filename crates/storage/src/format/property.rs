//! Reads the stored values of one property.

use std::convert::identity;
use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use userseq_model::{DECIMAL_SCALE, StoredDecimal};

use super::{Cell, Cells, CodeMap, CodeSet, ColumnDescriptor, Container, Layout, LayoutDescriptor};
use crate::packed::{OwnedColumn, Packing, Rows};
use crate::run::{OwnedEntryDictionaries, RequestCounter};
use crate::{CacheSlot, CacheValue, PackedColumn, Result};

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct PropertyDescriptor {
    /// An index into [`Dictionaries::properties`](super::Dictionaries::properties).
    pub index: usize,
    pub layout: LayoutDescriptor,
    /// The columns of a [`PropertyView`], with one value for each slot of `layout`.
    pub values: ColumnDescriptor,
    pub validity: ColumnDescriptor,
    #[serde(skip)]
    pub expanded: CacheSlot<ExpandedProperty>,
    /// Whether the values repeat enough within entries for `entry_dictionaries`, once a reader has asked.
    #[serde(skip)]
    pub has_repeats: OnceLock<bool>,
    /// The optional requests that found `entry_dictionaries` absent.
    #[serde(skip)]
    pub dictionary_requests: RequestCounter,
    #[serde(skip)]
    pub entry_dictionaries: CacheSlot<OwnedEntryDictionaries>,
}

impl PropertyDescriptor {
    pub fn new(index: usize, layout: LayoutDescriptor, values: ColumnDescriptor, validity: ColumnDescriptor) -> Self {
        let (expanded, has_repeats, dictionary_requests, entry_dictionaries) = Default::default();
        Self { index, layout, values, validity, expanded, has_repeats, dictionary_requests, entry_dictionaries }
    }

    /// Returns whether a reader has used the property at `time` of the cache's clock or later.
    pub fn was_used_since(&self, time: u64) -> bool {
        self.values.slot.was_used_since(time)
            || self.expanded.was_used_since(time)
            || self.entry_dictionaries.was_used_since(time)
    }

    #[inline]
    pub fn read_slots<'a>(&self, container: &'a Container) -> Result<PropertyView<'a>> {
        Ok(PropertyView {
            values: container.read_column(&self.values)?,
            validity: container.read_column(&self.validity)?,
        })
    }

    /// `entry_offsets` has the first row of each user, followed by the row count.
    #[inline]
    pub fn read<'a>(&self, container: &'a Container, entry_offsets: &ColumnDescriptor) -> Result<StoredValues<'a>> {
        Ok(StoredValues { layout: self.layout.read(container, entry_offsets)?, slots: self.read_slots(container)? })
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

/// The values of one property as they are stored.
#[derive(Clone, Copy)]
pub(crate) struct StoredValues<'a> {
    pub layout: Layout<'a>,
    pub slots: PropertyView<'a>,
}

impl StoredValues<'_> {
    /// Adds the codes of `rows`, except the `hidden` ones, to `used`. The property must be a string.
    pub fn collect_codes(&self, rows: Range<usize>, hidden: Option<PackedColumn>, used: &mut CodeSet) {
        let codes = self.slots.values;
        match hidden {
            None => codes.visit_chunks(self.layout.find_slots(rows), |codes| {
                codes.iter().for_each(|&code| used.insert(code as usize));
            }),
            Some(hidden) if matches!(self.layout, Layout::PerRow) => {
                let mut rows_left = rows.clone();
                codes.visit_chunks(rows, |codes| {
                    let pairs = codes.iter().zip(&mut rows_left);
                    pairs
                        .for_each(|(&code, row)| used.insert(if hidden.get_raw(row) == 0 { code as usize } else { 0 }));
                });
            }
            Some(hidden) => self.layout.visit_spans(rows, |slot, mut span| {
                if span.any(|row| hidden.get_raw(row) == 0) {
                    used.insert(codes.get(slot) as usize);
                }
            }),
        }
    }

    /// Appends the values of `rows` to `output`, as its rows from `first_row` on. `code_map` translates strings.
    pub fn append_cells(&self, rows: impl Rows, first_row: usize, code_map: &CodeMap, output: &mut Cells) {
        let PropertyView { values, validity } = self.slots;
        if let Layout::PerRow = self.layout {
            output.start_rows(first_row..first_row + rows.iter_indexes().len());
            if output.is_string {
                rows.append_values(values, &mut output.codes, |code| code_map.translate(code as usize));
            } else {
                rows.append_values(validity, &mut output.codes, |validity| validity as u32);
                rows.append_values(values, &mut output.numbers, identity);
            }
            return;
        }
        let mut end = 0;
        self.layout.visit_spans(rows.get_bounds(), |slot, span| {
            let start = rows.count_below(span.start, end);
            end = rows.count_below(span.end, start);
            let cell = if output.is_string {
                Cell { number: 0, code: code_map.translate(values.get(slot) as usize) }
            } else {
                Cell { number: values.get(slot), code: validity.get(slot) as u32 }
            };
            output.push(first_row + start..first_row + end, cell);
        });
    }

    /// Returns the columns with one value for each of `row_count` rows.
    pub fn expand(&self, row_count: usize, is_string: bool) -> ExpandedProperty {
        let (PropertyView { values, validity }, is_sparse) = (self.slots, matches!(self.layout, Layout::Sparse(_)));
        ExpandedProperty {
            values: self.expand_column(values, row_count, is_sparse && is_string),
            validity: self.expand_column(validity, row_count, is_sparse && !is_string),
        }
    }

    /// With `needs_zero`, the rows without a slot are 0, and no slot may be negative.
    fn expand_column(&self, column: PackedColumn, row_count: usize, needs_zero: bool) -> OwnedColumn {
        let mut packing = Packing { len: row_count, ..column.packing() };
        if needs_zero {
            let mut used_bits = 0;
            column.visit_chunks(self.layout.find_slots(0..row_count), |values| {
                used_bits |= values.iter().fold(0, |bits, value| bits | value);
            });
            packing = Packing { len: row_count, base: 0, scale: 1, width: i64::BITS - used_bits.leading_zeros() };
        }
        let column = if needs_zero { column } else { column.to_raw() };
        self.layout.expand_column(column, packing)
    }
}

/// The columns of a [`PropertyView`] that were computed from another stored form.
#[derive(Debug)]
pub(crate) struct ExpandedProperty {
    pub values: OwnedColumn,
    pub validity: OwnedColumn,
}

impl ExpandedProperty {
    #[inline]
    pub fn as_view(&self) -> PropertyView<'_> {
        PropertyView { values: self.values.as_column(), validity: self.validity.as_column() }
    }
}

impl CacheValue for ExpandedProperty {
    fn byte_count(&self) -> usize {
        self.values.byte_count() + self.validity.byte_count()
    }
}
