//! The columns of one section, as one selection sees them.

use std::cell::OnceCell;
use std::rc::Rc;

use userseq_storage::{PackedColumn, PropertyView, Section, StorageError};

use crate::dictionary::CodeMap;
use crate::scan::conditions::filter::RowTest;
use crate::scan::conditions::long_gaps::LongGaps;
use crate::scan::driver::unit::BlockAddress;
use crate::scan::numbers::{DecimalCodes, NumberCoding};
use crate::scan::plan::{FieldPlan, MatcherPlan, Plan};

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
    pub block: BlockAddress,
    pub section: Section<'a>,
    pub section_id: u32,
    pub error: &'a OnceCell<StorageError>,
}

impl<'a> SectionContext<'a> {
    /// Returns the source of the selection `selection_index`, unless it matches no row of the section.
    /// `hidden_rows` are left out.
    pub fn bind_source(
        &self,
        selection_index: usize,
        hidden_rows: Option<PackedColumn<'a>>,
    ) -> Result<Option<Source<'a>>, StorageError> {
        let Self { plan, section, section_id, error, .. } = *self;
        let selection = &plan.selections[selection_index];
        let matches = self.bind_matcher(&selection.matcher)?;
        if matches.rejects_all() {
            return Ok(None);
        }
        let mut tests = vec![matches];
        for matcher in &selection.excluded {
            tests.push(self.bind_matcher(matcher)?.negate());
        }
        tests.extend(hidden_rows.map(|is_hidden| RowTest::from_codes(is_hidden, &[true, false])));
        let test = RowTest::all(tests);
        if test.rejects_all() {
            return Ok(None);
        }
        let fields = plan.iter_fields().map(|field| self.bind_field(field));
        let (timestamps, type_id) = (section.timestamps()?, self.get_type_id());
        Ok(Some(Source {
            timestamps,
            type_id,
            fields: fields.collect::<Result<_, _>>()?,
            key_index: plan.breakdown.len(),
            test,
            long_gaps: LongGaps::default(),
            section,
            section_id,
            error,
        }))
    }

    fn get_type_id(&self) -> u32 {
        self.plan.runs[self.block.run_index].type_ids[self.section.type_code() as usize]
    }

    fn bind_matcher(&self, matcher: &'a MatcherPlan) -> Result<RowTest<'a>, StorageError> {
        let type_id = self.get_type_id();
        if !matcher.accepts_type[type_id as usize] {
            return Ok(RowTest::Constant(false));
        }
        let tests =
            matcher.conditions.iter().map(|condition| condition.bind(self.block.run_index, &self.section, type_id));
        Ok(RowTest::all(tests.collect::<Result<Vec<_>, _>>()?))
    }

    fn bind_field(&self, field: &'a FieldPlan) -> Result<FieldColumn<'a>, StorageError> {
        let Some(property_index) = field.property_index else {
            return Ok(FieldColumn::ConstantText(self.get_type_id()));
        };
        let property = self.section.property_as(property_index, field.property_type)?;
        Ok(match field.code_maps.get(self.block.run_index) {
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
