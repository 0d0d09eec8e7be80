//! Turns the conditions of a query into tests on packed columns.

use std::cmp::Ordering;
use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

use fearless_simd::{Level, Simd, dispatch};
use foldhash::HashSet;
use userseq_model::query::{Condition, Predicate};
use userseq_model::{Amount, PropertyType, Value};
use userseq_storage::{PackedColumn, PropertyView, Section, StorageError};

use super::byte_codes::{self, ByteCodeTest};
use crate::scan::events::chunk::{CHUNK_ROWS, split_rows};
use crate::scan::plan::FieldPlan;
use crate::scan::simd;

/// The number of rows in one word of a mask.
pub(crate) const MASK_ROWS: usize = 64;
/// Most searches for a match end within this many rows, so they are tested before a full mask is.
pub(crate) const FIRST_PROBE_ROWS: usize = 16;

/// A condition, evaluated in advance as far as possible.
pub(crate) struct ConditionPlan {
    field: FieldPlan,
    accepted: AcceptedValues,
}

enum AcceptedValues {
    Text {
        by_id: Vec<bool>,
        by_run_and_code: Vec<OnceLock<Box<[bool]>>>,
    },
    /// The values in the sorted `ranges`; or, if `is_negated`, all others and null.
    Numbers {
        ranges: Vec<RangeInclusive<i64>>,
        /// The same ranges in trillionths, for decimals that have extensions.
        amount_ranges: Vec<RangeInclusive<i128>>,
        is_negated: bool,
    },
}

/// A test of the rows of one section.
pub(crate) enum RowTest<'a> {
    Constant(bool),
    ByteCodes(ByteCodeTest<'a>),
    Codes {
        codes: PackedColumn<'a>,
        accepted: &'a [bool],
    },
    Numbers {
        values: PackedColumn<'a>,
        ranges: &'a [RangeInclusive<i64>],
    },
    /// Passes the decimals whose trillionths are in the sorted `ranges`.
    Decimals {
        decimals: PropertyView<'a>,
        ranges: &'a [RangeInclusive<i128>],
    },
    /// Passes these sorted rows.
    Listed(&'a [u32]),
    All(Vec<RowTest<'a>>),
    Not(Box<RowTest<'a>>),
}

impl ConditionPlan {
    pub fn new(condition: &Condition, field: FieldPlan, run_count: usize) -> Self {
        let accepted = match field.dictionary() {
            Some(dictionary) => AcceptedValues::Text {
                by_id: evaluate_texts(&condition.predicate, dictionary.read().entries().iter()),
                by_run_and_code: (0..run_count).map(|_| OnceLock::new()).collect(),
            },
            None => AcceptedValues::Numbers {
                ranges: build_stored_ranges(&condition.predicate, condition.field.property_type),
                amount_ranges: build_number_ranges(&condition.predicate, 1),
                is_negated: matches!(condition.predicate, Predicate::NotIn(_) | Predicate::IsNull),
            },
        };
        Self { field, accepted }
    }

    /// Returns the test for a section of the run `run_index` whose type has the id `type_id`.
    pub fn bind<'a>(
        &'a self,
        run_index: usize,
        section: &Section<'a>,
        type_id: u32,
    ) -> Result<RowTest<'a>, StorageError> {
        let Some(property_index) = self.field.property_index else {
            let is_accepted = matches!(&self.accepted, AcceptedValues::Text { by_id, .. } if by_id[type_id as usize]);
            return Ok(RowTest::Constant(is_accepted));
        };
        let property = section.property_as(property_index, self.field.property_type)?;
        Ok(match &self.accepted {
            AcceptedValues::Text { by_id, by_run_and_code } => {
                let ids = &self.field.code_maps[run_index];
                let translate = || (0..ids.code_count()).map(|code| by_id[ids.get_id(code) as usize]).collect();
                RowTest::from_codes(property.values, by_run_and_code[run_index].get_or_init(translate))
            }
            AcceptedValues::Numbers { ranges, amount_ranges, is_negated } => {
                let test = if property.has_extensions() {
                    RowTest::Decimals { decimals: property, ranges: amount_ranges }
                } else {
                    let is_valid = RowTest::from_codes(property.validity, &[false, true]);
                    RowTest::all([is_valid, RowTest::Numbers { values: property.values, ranges }])
                };
                if *is_negated { test.negate() } else { test }
            }
        })
    }
}

/// Evaluates `predicate` on null and then on each of `texts`.
fn evaluate_texts<'a>(predicate: &Predicate, texts: impl Iterator<Item = &'a str>) -> Vec<bool> {
    let operands: HashSet<String> = match predicate {
        Predicate::In(values) | Predicate::NotIn(values) => values.iter().map(Value::to_string).collect(),
        _ => HashSet::default(),
    };
    let compare = |text: &str, operand: &Value| match operand {
        Value::String(operand) => text.cmp(operand),
        _ => Ordering::Equal,
    };
    let results = texts.map(|text| match predicate {
        Predicate::In(_) => operands.contains(text),
        Predicate::NotIn(_) => !operands.contains(text),
        Predicate::Less(operand) => compare(text, operand).is_lt(),
        Predicate::LessOrEqual(operand) => compare(text, operand).is_le(),
        Predicate::Greater(operand) => compare(text, operand).is_gt(),
        Predicate::GreaterOrEqual(operand) => compare(text, operand).is_ge(),
        Predicate::Contains(part) => text.contains(part.as_str()),
        Predicate::StartsWith(prefix) => text.starts_with(prefix.as_str()),
        Predicate::Regex(regex) => regex.is_match(text),
        Predicate::IsNull => false,
        Predicate::IsNotNull => true,
    });
    std::iter::once(matches!(predicate, Predicate::NotIn(_) | Predicate::IsNull)).chain(results).collect()
}

/// Returns the stored values that pass `predicate`, or for `NotIn` and `IsNull` those that fail it.
fn build_stored_ranges(predicate: &Predicate, property_type: PropertyType) -> Vec<RangeInclusive<i64>> {
    let unit = if property_type == PropertyType::Decimal { Amount::from_millionths(1).0 } else { Amount::SCALE };
    let clamp = |range: RangeInclusive<i128>| {
        let (min, max) = (*range.start().max(&i64::MIN.into()), *range.end().min(&i64::MAX.into()));
        (min <= max).then_some(min as i64..=max as i64)
    };
    build_number_ranges(predicate, unit).into_iter().filter_map(clamp).collect()
}

/// Like [`build_stored_ranges`], in multiples of `unit` trillionths.
fn build_number_ranges(predicate: &Predicate, unit: i128) -> Vec<RangeInclusive<i128>> {
    let get_amount = |operand: &Value| {
        operand.to_amount().map_or(i128::from(*operand == Value::Boolean(true)) * unit, |amount| amount.0)
    };
    let round_down = |operand: &Value| get_amount(operand).div_euclid(unit);
    let round_up = |operand: &Value| -(-get_amount(operand)).div_euclid(unit);
    let bounds = match predicate {
        Predicate::In(operands) | Predicate::NotIn(operands) => {
            operands.iter().map(|operand| (round_up(operand), round_down(operand))).collect()
        }
        Predicate::Less(operand) => vec![(i128::MIN, round_up(operand) - 1)],
        Predicate::LessOrEqual(operand) => vec![(i128::MIN, round_down(operand))],
        Predicate::Greater(operand) => vec![(round_down(operand) + 1, i128::MAX)],
        Predicate::GreaterOrEqual(operand) => vec![(round_up(operand), i128::MAX)],
        Predicate::IsNull | Predicate::IsNotNull => vec![(i128::MIN, i128::MAX)],
        Predicate::Contains(_) | Predicate::StartsWith(_) | Predicate::Regex(_) => Vec::new(),
    };
    let mut ranges: Vec<_> = bounds.into_iter().filter(|(min, max)| min <= max).map(|(min, max)| min..=max).collect();
    ranges.sort_by_key(|range| *range.start());
    ranges
}

impl<'a> RowTest<'a> {
    /// Accepts the rows whose code indexes a true entry of `accepted`.
    pub fn from_codes(codes: PackedColumn<'a>, accepted: &'a [bool]) -> Self {
        let largest_code = codes.base() as usize + (codes.scale() as usize).saturating_mul((1 << codes.width()) - 1);
        let possible = &accepted[codes.base() as usize..=largest_code.min(accepted.len() - 1)];
        if !possible.contains(&!possible[0]) {
            Self::Constant(possible[0])
        } else if codes.width() <= byte_codes::MAX_WIDTH {
            Self::ByteCodes(ByteCodeTest::new(codes, accepted))
        } else {
            Self::Codes { codes, accepted }
        }
    }

    pub fn all(tests: impl IntoIterator<Item = Self>) -> Self {
        let mut tests: Vec<Self> = tests.into_iter().filter(|test| !test.accepts_all()).collect();
        if tests.iter().any(Self::rejects_all) {
            Self::Constant(false)
        } else if tests.len() > 1 {
            Self::All(tests)
        } else {
            tests.pop().unwrap_or(Self::Constant(true))
        }
    }

    pub fn negate(self) -> Self {
        match self {
            Self::Constant(result) => Self::Constant(!result),
            test => Self::Not(Box::new(test)),
        }
    }

    #[inline]
    pub fn accepts_all(&self) -> bool {
        matches!(self, Self::Constant(true))
    }

    pub fn rejects_all(&self) -> bool {
        matches!(self, Self::Constant(false))
    }

    /// Returns whether `row` passes, or `false` if finding that out takes more than one value.
    #[inline(always)]
    pub fn is_known_match(&self, row: usize) -> bool {
        self.accepts_all() || matches!(self, Self::ByteCodes(test) if test.is_match(row))
    }

    /// Returns the first of `rows` that passes, or their end.
    #[inline(always)]
    pub fn find_match<S: Simd>(&self, simd: S, rows: Range<usize>) -> usize {
        match self {
            Self::ByteCodes(test) => test.find_match(simd, rows),
            Self::Constant(true) => rows.start,
            _ => self.find_match_by_words(rows),
        }
    }

    fn find_match_by_words(&self, mut rows: Range<usize>) -> usize {
        let mut probe_rows = FIRST_PROBE_ROWS;
        while !rows.is_empty() {
            match self.match_word(rows.start..rows.end.min(rows.start + probe_rows)) {
                0 => (rows.start, probe_rows) = (rows.start + probe_rows, MASK_ROWS),
                matches => return rows.start + matches.trailing_zeros() as usize,
            }
        }
        rows.end
    }

    /// Returns one bit for each of 1 to [`MASK_ROWS`] `rows`, set if the row passes.
    #[inline]
    pub fn match_word(&self, rows: Range<usize>) -> u64 {
        let mut masks = [0];
        self.match_rows(rows, &mut masks);
        masks[0]
    }

    /// Sets one bit of `masks` for each of 1 to [`CHUNK_ROWS`] `rows` that passes, and clears all others.
    pub fn match_rows(&self, rows: Range<usize>, masks: &mut [u64]) {
        let unused_bit_count = masks.len() * MASK_ROWS - rows.len();
        match self {
            Self::Constant(result) => masks.fill(u64::from(*result) * u64::MAX),
            Self::ByteCodes(test) => dispatch!(Level::new(), simd => test.match_rows(simd, rows.start, masks)),
            Self::Codes { codes, accepted } => {
                let mut buffer = [0; MASK_ROWS + simd::OUTPUT_SLACK];
                for (mask, rows) in masks.iter_mut().zip(split_rows(rows, MASK_ROWS)) {
                    let count = simd::unpack_codes(codes, rows, None, &mut buffer);
                    *mask =
                        buffer[..count].iter().rfold(0, |bits, code| bits << 1 | u64::from(accepted[*code as usize]));
                }
            }
            Self::Numbers { values, ranges: [range] } => simd::match_number_range(values, rows, range, masks),
            Self::Numbers { values, ranges } => match_ranges(ranges, rows, masks, |row| Some(values.get(row))),
            Self::Decimals { decimals, ranges } => {
                match_ranges(ranges, rows, masks, |row| Some(decimals.get_decimal(row)?.to_amount().0))
            }
            Self::Listed(listed) => {
                masks.fill(0);
                let listed = &listed[listed.partition_point(|row| (*row as usize) < rows.start)..];
                for offset in
                    listed.iter().map(|row| *row as usize - rows.start).take_while(|offset| *offset < rows.len())
                {
                    masks[offset / MASK_ROWS] |= 1 << (offset % MASK_ROWS);
                }
            }
            Self::All(tests) => {
                let test_masks = &mut [0; CHUNK_ROWS / MASK_ROWS][..masks.len()];
                masks.fill(u64::MAX);
                for test in tests {
                    test.match_rows(rows.clone(), test_masks);
                    masks.iter_mut().zip(&*test_masks).for_each(|(mask, test_mask)| *mask &= test_mask);
                }
            }
            Self::Not(test) => {
                test.match_rows(rows, masks);
                masks.iter_mut().for_each(|mask| *mask = !*mask);
            }
        }
        masks[masks.len() - 1] &= u64::MAX >> unused_bit_count;
    }
}

/// Sets one bit of `masks` for each of `rows` whose value is in the sorted `ranges`.
fn match_ranges<T: Ord>(
    ranges: &[RangeInclusive<T>],
    rows: Range<usize>,
    masks: &mut [u64],
    get_value: impl Fn(usize) -> Option<T>,
) {
    let is_accepted = |value| {
        ranges.get(ranges.partition_point(|range| *range.end() < value)).is_some_and(|range| range.contains(&value))
    };
    for (mask, rows) in masks.iter_mut().zip(split_rows(rows, MASK_ROWS)) {
        *mask = rows.rfold(0, |bits, row| bits << 1 | u64::from(get_value(row).is_some_and(is_accepted)));
    }
}
