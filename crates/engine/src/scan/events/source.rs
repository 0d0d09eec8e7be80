//! The columns of one section, as one selection sees them.

use std::cell::OnceCell;
use std::ops::Range;
use std::rc::Rc;

use userseq_model::Timestamp;
use userseq_storage::{PackedColumn, PropertyView, Section, StorageError};

use crate::ScanError;
use crate::dictionary::CodeMap;
use crate::scan::conditions::filter::RowTest;
use crate::scan::conditions::long_gaps::LongGaps;
use crate::scan::conditions::matcher::{EntryMask, SectionInput};
use crate::scan::numbers::{DecimalCodes, NumberCoding};
use crate::scan::plan::{FieldPlan, Plan, SelectionPlan};

pub(crate) struct Source<'a> {
    pub timestamps: PackedColumn<'a>,
    /// The id of the event type. Ids follow the order of events that share a timestamp.
    pub type_id: u32,
    /// The columns of [`Plan::iter_fields`].
    pub fields: Rc<[FieldColumn<'a>]>,
    key_index: usize,
    /// Passes the visible rows that the selection matches.
    pub test: RowTest<'a>,
    pub long_gaps: LongGaps,
    pub section: Section<'a>,
    /// Identifies the section within the unit.
    pub section_id: u32,
    /// The index of the section's run in the plan.
    pub run_index: usize,
    /// Receives an error from a column that is read only on demand. The unit's result is then discarded.
    pub error: &'a OnceCell<StorageError>,
}

/// The values of a field. Text is read as dictionary ids, with 0 for null.
pub(crate) enum FieldColumn<'a> {
    ConstantText(u32),
    Text { codes: PackedColumn<'a>, ids: &'a CodeMap },
    Numbers { values: PackedColumn<'a>, validity: PackedColumn<'a> },
    ExtendedDecimals { decimals: PropertyView<'a>, codes: &'a DecimalCodes },
}

impl FieldColumn<'_> {
    /// Returns the [code](NumberCoding) of the number, or the text id, of `row`.
    #[inline(always)]
    pub fn get(&self, row: usize) -> Option<i64> {
        match self {
            Self::Numbers { values, validity } => (validity.get(row) != 0).then(|| values.get(row)),
            Self::ExtendedDecimals { decimals, codes } => Some(codes.encode(decimals.get_decimal(row)?.to_amount())),
            _ => Some(i64::from(self.get_id(row))).filter(|id| *id != 0),
        }
    }

    /// Returns the number of `row`, or 0 for null, in the unit of [`NumberCoding::get_sum_factor`].
    #[inline(always)]
    pub fn get_addend(&self, row: usize) -> i128 {
        match self {
            Self::ExtendedDecimals { decimals, .. } => decimals.get_decimal(row).unwrap_or_default().to_amount().0,
            _ => self.get(row).unwrap_or(0).into(),
        }
    }

    /// Returns one bit for each of 1 to 64 `rows`, set if it has the non-null value of `other_row` in `other`. A null
    /// may have its bit set too.
    #[inline]
    pub fn match_value(&self, rows: Range<usize>, other: &Self, other_row: usize) -> u64 {
        let (column, value) = match (self, other) {
            (Self::Text { codes, ids }, Self::Text { codes: other_codes, ids: other_ids })
                if std::ptr::eq(*ids, *other_ids) =>
            {
                (codes, other_codes.get(other_row))
            }
            (Self::Numbers { values, .. }, Self::Numbers { values: other_values, .. }) => {
                (values, other_values.get(other_row))
            }
            _ => {
                let value = other.get(other_row);
                return rows.rfold(0, |bits, row| bits << 1 | u64::from(self.get(row) == value));
            }
        };
        if rows.len() == 1 {
            return u64::from(column.get(rows.start) == value);
        }
        RowTest::Numbers { values: *column, ranges: &[value..=value] }.match_word(rows)
    }

    /// Like [`Self::match_value`], but no null has its bit set.
    #[inline]
    pub fn match_non_null_value(&self, rows: Range<usize>, other: &Self, other_row: usize) -> u64 {
        let matches = self.match_value(rows.clone(), other, other_row);
        match self {
            Self::Numbers { validity, .. } if matches != 0 => {
                matches & !RowTest::Numbers { values: *validity, ranges: &[0..=0] }.match_word(rows)
            }
            _ => matches,
        }
    }

    /// Returns the text id of `row`.
    #[inline(always)]
    pub fn get_id(&self, row: usize) -> u32 {
        match self {
            Self::ConstantText(id) => *id,
            Self::Text { codes, ids } => ids.get_id(codes.get(row) as usize),
            Self::Numbers { .. } | Self::ExtendedDecimals { .. } => unreachable!("a numeric field has no ids"),
        }
    }
}

/// A section of a unit.
pub(crate) struct SectionContext<'a> {
    pub plan: &'a Plan,
    pub input: SectionInput<'a>,
    pub section_id: u32,
    pub error: &'a OnceCell<StorageError>,
}

impl<'a> SectionContext<'a> {
    /// Returns the entries that the source of `selection` is valid for, whether each of them is known to have a match,
    /// and that source, unless no row of the section matches.
    pub fn bind_source(
        &self,
        selection: &'a SelectionPlan,
    ) -> Result<Option<(EntryMask, bool, Source<'a>)>, ScanError> {
        let (&Self { plan, input, section_id, error }, type_id) = (self, self.input.type_id);
        let (first_time, last_time) = input.section.time_range();
        let overlaps_times = first_time < selection.times.end && last_time >= selection.times.start;
        if !overlaps_times || !selection.matcher.accepts_type[type_id as usize] {
            return Ok(None);
        }
        let (entries, mut has_matches, mut test) = selection.matcher.bind_entries(input)?;
        for matcher in selection.excluded.iter().filter(|matcher| matcher.accepts_type[type_id as usize]) {
            test = RowTest::all([test, matcher.bind_rows(input, &entries)?.negate()]);
            has_matches = test.accepts_all();
        }
        if test.rejects_all() {
            return Ok(None);
        }
        let source = Source {
            timestamps: input.section.timestamps()?,
            type_id,
            fields: plan.iter_fields().map(|field| self.bind_field(field)).collect::<Result<_, _>>()?,
            key_index: plan.breakdown.len(),
            test,
            long_gaps: LongGaps::default(),
            section: input.section,
            section_id,
            run_index: input.run_index,
            error,
        };
        Ok(Some((entries, has_matches, source)))
    }

    fn bind_field(&self, field: &'a FieldPlan) -> Result<FieldColumn<'a>, StorageError> {
        let Some(property_index) = field.property_index else {
            return Ok(FieldColumn::ConstantText(self.input.type_id));
        };
        let property = self.input.section.property_as(property_index, field.property_type)?;
        Ok(match field.code_maps.get(self.input.run_index) {
            Some(ids) if property.values.width() == 0 => {
                FieldColumn::ConstantText(ids.get_id(property.values.base() as usize))
            }
            Some(ids) => FieldColumn::Text { codes: property.values, ids },
            None => match &field.numbers {
                NumberCoding::Extended(codes) => FieldColumn::ExtendedDecimals { decimals: property, codes },
                _ => FieldColumn::Numbers { values: property.values, validity: property.validity },
            },
        })
    }
}

impl<'a> Source<'a> {
    /// Returns the source with another test.
    pub fn with_test(&self, test: RowTest<'a>) -> Self {
        Self { test, long_gaps: LongGaps::default(), fields: self.fields.clone(), ..*self }
    }

    /// Returns the source with all its rows, even the hidden ones.
    pub fn without_test(&self) -> Self {
        self.with_test(RowTest::Constant(true))
    }

    /// Returns the source without the rows in which `is_hidden` has a 1.
    pub fn without_rows(&self, is_hidden: PackedColumn<'a>) -> Self {
        self.with_test(RowTest::all([self.test.clone(), RowTest::from_ranges(is_hidden, &[0..=0])]))
    }

    /// Returns whether all rows lie in `times`.
    #[inline]
    pub fn is_within(&self, times: &Range<Timestamp>) -> bool {
        let (first_time, last_time) = self.section.time_range();
        times.start <= first_time && last_time < times.end
    }

    /// Returns the column of [`Plan::key`], which the plan must have.
    #[inline]
    pub fn get_key(&self) -> &FieldColumn<'a> {
        &self.fields[self.key_index]
    }

    /// Returns the column of [`Plan::operand`], which the plan must have.
    #[inline]
    pub fn get_operand(&self) -> &FieldColumn<'a> {
        self.fields.last().expect("the plan has an operand")
    }

    /// Returns whether every row has the same operand.
    #[inline]
    pub fn has_constant_operand(&self) -> bool {
        match self.get_operand() {
            FieldColumn::ConstantText(_) => true,
            FieldColumn::Text { .. } | FieldColumn::ExtendedDecimals { .. } => false,
            FieldColumn::Numbers { values, validity } => values.width() == 0 && validity.width() == 0,
        }
    }
}
