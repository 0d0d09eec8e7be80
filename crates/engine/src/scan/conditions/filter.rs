//! Tests the rows of a section, a vector at a time.

use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicU64, Ordering};

use fearless_simd::{Level, Simd, dispatch};
use userseq_storage::{PackedColumn, PropertyView};

use super::byte_codes::{self, ByteCodeTest};
use crate::scan::events::chunk::{CHUNK_ROWS, split_rows};
use crate::scan::simd;

/// More ranges are searched for each row, instead of being compared one by one with a vector of rows.
const MAX_COMPARED_RANGES: usize = 16;
/// The number of rows in one word of a mask.
pub(crate) const MASK_ROWS: usize = 64;
/// Most searches for a match end within this many rows, so they are tested before a full mask is.
pub(crate) const FIRST_PROBE_ROWS: usize = 16;

/// A test of the rows of one section.
#[derive(Clone)]
pub(crate) enum RowTest<'a> {
    Constant(bool),
    ByteCodes(ByteCodeTest<'a>),
    /// Passes the codes whose bit is set in `accepted`.
    Codes {
        codes: PackedColumn<'a>,
        accepted: &'a [AtomicU64],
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

impl<'a> RowTest<'a> {
    /// Accepts the rows whose value is in the sorted `ranges`.
    pub fn from_ranges(values: PackedColumn<'a>, ranges: &'a [RangeInclusive<i64>]) -> Self {
        let max_offset = i128::from(values.scale()).saturating_mul((1 << values.width()) - 1);
        let (min, max) = (values.base(), max_offset.saturating_add(values.base().into()).min(i64::MAX.into()) as i64);
        let ranges = &ranges[ranges.partition_point(|range| *range.end() < min)..];
        match &ranges[..ranges.partition_point(|range| *range.start() <= max)] {
            [] => Self::Constant(false),
            [range] if range.contains(&min) && range.contains(&max) => Self::Constant(true),
            ranges if values.width() <= byte_codes::MAX_WIDTH => {
                Self::ByteCodes(ByteCodeTest::new(values, |value| is_in_ranges(ranges, value)))
            }
            ranges => Self::Numbers { values, ranges },
        }
    }

    /// Accepts the rows whose code has a bit set in `accepted`.
    pub fn from_bits(codes: PackedColumn<'a>, accepted: &'a [AtomicU64]) -> Self {
        match codes.width() {
            0 => Self::Constant(has_bit(accepted, codes.base() as usize)),
            1..=byte_codes::MAX_WIDTH => {
                Self::ByteCodes(ByteCodeTest::new(codes, |code| has_bit(accepted, code as usize)))
            }
            _ => Self::Codes { codes, accepted },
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

    #[inline(always)]
    pub fn is_match(&self, row: usize) -> bool {
        if let Self::ByteCodes(test) = self { test.is_match(row) } else { self.match_word(row..row + 1) != 0 }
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

    /// Returns the row after the last of `rows` that passes, or their start.
    pub fn find_matches_end(&self, mut rows: Range<usize>) -> usize {
        let mut probe_rows = FIRST_PROBE_ROWS;
        while !rows.is_empty() {
            let start = rows.start.max(rows.end.saturating_sub(probe_rows));
            match self.match_word(start..rows.end) {
                0 => (rows.end, probe_rows) = (start, MASK_ROWS),
                matches => return start + matches.ilog2() as usize + 1,
            }
        }
        rows.start
    }

    /// Returns one bit for each of 1 to [`MASK_ROWS`] `rows`, set if the row passes.
    #[inline]
    pub fn match_word(&self, rows: Range<usize>) -> u64 {
        let mut masks = [0];
        self.match_rows(rows, &mut masks);
        masks[0]
    }

    /// Returns one bit for each of any number of `rows`, set if the row passes.
    pub fn build_mask(&self, rows: Range<usize>) -> Vec<u64> {
        let mut mask = Vec::new();
        self.fill_mask(rows, &mut mask);
        mask
    }

    /// Like [`Self::build_mask`], into `mask`.
    pub fn fill_mask(&self, rows: Range<usize>, mask: &mut Vec<u64>) {
        mask.resize(rows.len().div_ceil(MASK_ROWS), 0);
        let chunks = split_rows(rows, CHUNK_ROWS).zip(mask.chunks_mut(CHUNK_ROWS / MASK_ROWS));
        chunks.for_each(|(rows, masks)| self.match_rows(rows, masks));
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
                    *mask = buffer[..count]
                        .iter()
                        .rfold(0, |bits, code| bits << 1 | u64::from(has_bit(accepted, *code as usize)));
                }
            }
            Self::Numbers { values, ranges } if ranges.len() <= MAX_COMPARED_RANGES => {
                masks.fill(0);
                ranges.iter().for_each(|range| simd::add_range_matches(values, rows.clone(), range, masks));
            }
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
    let is_accepted = |value| is_in_ranges(ranges, value);
    for (mask, rows) in masks.iter_mut().zip(split_rows(rows, MASK_ROWS)) {
        *mask = rows.rfold(0, |bits, row| bits << 1 | u64::from(get_value(row).is_some_and(is_accepted)));
    }
}

#[inline]
fn is_in_ranges<T: Ord>(ranges: &[RangeInclusive<T>], value: T) -> bool {
    ranges.get(ranges.partition_point(|range| *range.end() < value)).is_some_and(|range| range.contains(&value))
}

#[inline(always)]
fn has_bit(words: &[AtomicU64], index: usize) -> bool {
    words.get(index / 64).is_some_and(|word| word.load(Ordering::Relaxed) >> (index % 64) & 1 != 0)
}
