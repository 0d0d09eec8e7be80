//! Vector kernels over columns whose raw values fit a byte, such as the codes of a small dictionary.
//!
//! They are inlined into a caller that has already chosen the instruction set, since most calls read one vector.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{i8x32, mask8x32, u8x16, u8x32, u16x16, u64x4};
use userseq_storage::PackedColumn;

use super::filter::RowTest;
use crate::scan::events::source::FieldColumn;

pub(crate) const MAX_WIDTH: u32 = u8::BITS;
/// The number of entries of one byte shuffle.
const TABLE_LEN: usize = 16;
const LANE_COUNT: usize = 32;
/// These rows usually have all ids of a user.
const FIRST_READ_ROWS: usize = 4 * LANE_COUNT;

/// Moves every second value of a 16-byte block to the high byte of a 16-bit lane.
#[derive(Clone, Copy)]
struct Extraction {
    byte_indexes: [u8; LANE_COUNT],
    /// AVX2 has no variable shift of 16-bit lanes.
    multipliers: [u16; LANE_COUNT / 2],
}

/// Indexed by width: the extractions of the even and the odd values.
static EXTRACTIONS: [[Extraction; 2]; MAX_WIDTH as usize + 1] = {
    let mut extractions = [[Extraction { byte_indexes: [0; _], multipliers: [0; _] }; 2]; MAX_WIDTH as usize + 1];
    let mut index = 0;
    while index < extractions.len() * LANE_COUNT {
        let (width, lane) = (index / LANE_COUNT, index % LANE_COUNT);
        let (extraction, bit) = (&mut extractions[width][lane % 2], lane % TABLE_LEN * width);
        extraction.byte_indexes[lane & !1] = (bit / 8) as u8;
        extraction.byte_indexes[lane | 1] = ((bit / 8 + 1) % TABLE_LEN) as u8;
        extraction.multipliers[lane / 2] = 1 << (8 - bit % 8);
        index += 1;
    }
    extractions
};

/// Returns the raw values of 32 rows from `row`, which must be a multiple of 8 and at most the column's length.
#[inline(always)]
fn read_vector<S: Simd>(simd: S, column: &PackedColumn, row: usize) -> u8x32<S> {
    let width = column.width().min(MAX_WIDTH) as usize;
    let [even, odd] = &EXTRACTIONS[width];
    let bytes = &column.bytes()[row / 8 * width..row / 8 * width + LANE_COUNT];
    let blocks = u8x16::from_slice(simd, &bytes[..16]).combine(u8x16::from_slice(simd, &bytes[2 * width..][..16]));
    let values = (even.apply(blocks) >> 8) | (odd.apply(blocks) & 0xff00);
    values.bitcast::<u8x32<S>>() & ((1u32 << width) - 1) as u8
}

impl Extraction {
    #[inline(always)]
    fn apply<S: Simd>(&self, blocks: u8x32<S>) -> u16x16<S> {
        let words = blocks.swizzle_dyn_within_blocks(u8x32::load_array_ref(blocks.simd, &self.byte_indexes));
        words.bitcast::<u16x16<S>>() * u16x16::load_array_ref(blocks.simd, &self.multipliers)
    }
}

#[inline(always)]
fn look_up<S: Simd>(table: &[u8; TABLE_LEN], indexes: u8x32<S>) -> u8x32<S> {
    u8x32::block_splat(u8x16::load_array_ref(indexes.simd, table)).swizzle_dyn_within_blocks(indexes)
}

/// Iterates over the value of each raw value that `column` can hold.
fn list_values(column: &PackedColumn) -> impl Iterator<Item = usize> {
    (0..1 << column.width()).map(|raw| column.scale().wrapping_mul(raw).wrapping_add(column.base() as u64) as usize)
}

/// Tests whether the codes of a column are in a set.
#[derive(Clone)]
pub(crate) struct ByteCodeTest<'a> {
    pub codes: PackedColumn<'a>,
    /// One bit per raw value.
    accepted: [u8; LANE_COUNT],
    /// The first of those bits, as all bits of a byte each.
    flags: [u8; TABLE_LEN],
}

impl<'a> ByteCodeTest<'a> {
    /// Accepts the rows whose value passes `is_accepted`. `codes` has at most [`MAX_WIDTH`] bits.
    pub fn new(codes: PackedColumn<'a>, is_accepted: impl Fn(i64) -> bool) -> Self {
        let mut accepted = [0; _];
        for (raw, code) in list_values(&codes).enumerate() {
            accepted[raw / 8] |= u8::from(is_accepted(code as i64)) << (raw % 8);
        }
        let flags = std::array::from_fn(|raw| u8::MAX * (accepted[raw / 8] >> (raw % 8) & 1));
        Self { codes, accepted, flags }
    }

    #[inline(always)]
    pub fn is_match(&self, row: usize) -> bool {
        let raw = usize::from(self.codes.get_raw(row) as u8);
        self.accepted[raw / 8] >> (raw % 8) & 1 != 0
    }

    #[inline(always)]
    fn match_lanes<S: Simd>(&self, simd: S, row: usize) -> mask8x32<S> {
        const BITS: [u8; TABLE_LEN] = [1, 2, 4, 8, 16, 32, 64, 128, 0, 0, 0, 0, 0, 0, 0, 0];
        let raw_values = read_vector(simd, &self.codes, row);
        if self.codes.width() <= TABLE_LEN.ilog2() {
            return look_up(&self.flags, raw_values).simd_eq(u8::MAX);
        }
        let bytes = u8x32::load_array_ref(simd, &self.accepted).swizzle_dyn(raw_values >> 3);
        let bits = look_up(&BITS, raw_values & 7);
        (bytes & bits).simd_eq(bits)
    }

    #[inline(always)]
    fn match_vector<S: Simd>(&self, simd: S, row: usize) -> u64 {
        self.match_lanes(simd, row).to_bitmask()
    }

    /// Sets one bit of `masks` for each row from `start` that passes. Bits past the column's end are unspecified.
    #[inline(always)]
    pub fn match_rows<S: Simd>(&self, simd: S, start: usize, masks: &mut [u64]) {
        let (mut row, last_row) = (start & !7, self.codes.len() & !7);
        let mut low_bits = self.match_vector(simd, row);
        for mask in masks {
            let middle_bits = self.match_vector(simd, last_row.min(row + LANE_COUNT));
            row += 2 * LANE_COUNT;
            let high_bits = self.match_vector(simd, last_row.min(row));
            *mask = ((u128::from(high_bits) << 64 | u128::from(middle_bits << 32 | low_bits)) >> (start % 8)) as u64;
            low_bits = high_bits;
        }
    }

    /// Returns the first of `rows` that passes, or their end.
    #[inline(always)]
    pub fn find_match<S: Simd>(&self, simd: S, rows: Range<usize>) -> usize {
        let mut row = rows.start & !7;
        let mut bits = self.match_vector(simd, row) & (u64::MAX << (rows.start % 8));
        while (bits == 0) & (row + LANE_COUNT < rows.end) {
            row += LANE_COUNT;
            bits = self.match_vector(simd, row);
        }
        rows.end.min(row + bits.trailing_zeros() as usize)
    }

    /// Returns the row after the last of `rows` that passes, or their start. They must not be empty.
    #[inline(always)]
    pub fn find_matches_end<S: Simd>(&self, simd: S, rows: Range<usize>) -> usize {
        let mut row = rows.end.next_multiple_of(8).saturating_sub(LANE_COUNT);
        let mut bits = self.match_vector(simd, row) & ((1 << (rows.end - row)) - 1);
        while (bits == 0) & (row > rows.start) {
            let row_count = row.min(LANE_COUNT);
            row -= row_count;
            bits = self.match_vector(simd, row) & ((1 << row_count) - 1);
        }
        rows.start.max(row + (u64::BITS - bits.leading_zeros()) as usize)
    }
}

/// A set of dictionary ids, one bit each.
pub(crate) type IdSet = u16;

/// Finds the distinct ids of a text field whose ids all fit an [`IdSet`], among the rows that pass a test.
#[derive(Clone)]
pub(crate) struct IdSetReader<'a> {
    pub codes: PackedColumn<'a>,
    /// The low and the high byte of the set of each raw value.
    tables: [[u8; TABLE_LEN]; 2],
    /// For each four bits of a set of raw values: the union of their sets.
    unions: [[IdSet; TABLE_LEN]; TABLE_LEN / 4],
    /// What the tables do not decide.
    test: RowTest<'a>,
}

impl<'a> IdSetReader<'a> {
    pub fn new(field: &FieldColumn<'a>, test: &RowTest<'a>) -> Self {
        let (codes, ids) = match field {
            FieldColumn::ConstantText(id) => (PackedColumn::constant(0, 0), std::slice::from_ref(id)),
            FieldColumn::Text { codes, ids } => (*codes, ids.get_ids().expect("the field has few ids")),
            _ => unreachable!("a numeric field has no ids"),
        };
        // A test of the same column becomes a part of the tables.
        let (flags, test) = match test {
            RowTest::ByteCodes(test) if codes.width() > 0 && std::ptr::eq(test.codes.bytes(), codes.bytes()) => {
                (test.flags, RowTest::Constant(true))
            }
            _ => ([u8::MAX; _], test.clone()),
        };
        let mut id_sets = [0; TABLE_LEN];
        for (raw, id) in list_values(&codes).map_while(|code| ids.get(code)).enumerate() {
            id_sets[raw] = IdSet::from(flags[raw] != 0) << id;
        }
        Self::from_sets(codes, id_sets, test)
    }

    /// Returns a reader that takes the raw values of `codes` for their ids.
    pub fn for_raw_values(codes: PackedColumn<'a>) -> Self {
        Self::from_sets(codes, std::array::from_fn(|raw| 1 << raw), RowTest::Constant(true))
    }

    fn from_sets(codes: PackedColumn<'a>, id_sets: [IdSet; TABLE_LEN], test: RowTest<'a>) -> Self {
        let mut unions = [[0; TABLE_LEN]; TABLE_LEN / 4];
        for (unions, id_sets) in unions.iter_mut().zip(id_sets.chunks(4)) {
            (1..TABLE_LEN)
                .for_each(|bits| unions[bits] = unions[bits & (bits - 1)] | id_sets[bits.trailing_zeros() as usize]);
        }
        Self { codes, tables: [0, 1].map(|byte| id_sets.map(|id_set| id_set.to_le_bytes()[byte])), unions, test }
    }

    /// Returns a bound on the ids of rows whose raw values have a bit in `raw_set`. It is exact for [`Self::is_exact`].
    #[inline(always)]
    pub fn translate_set(&self, raw_set: u64) -> IdSet {
        self.unions
            .iter()
            .zip((0..).step_by(4))
            .fold(0, |ids, (unions, shift)| ids | unions[(raw_set >> shift) as usize % TABLE_LEN])
    }

    /// Returns whether the code of a row decides whether it passes.
    #[inline(always)]
    pub fn is_exact(&self) -> bool {
        self.test.accepts_all()
    }

    /// Returns the ids of `rows`. It may stop once it has all of `sought_ids`.
    #[inline(always)]
    pub fn read_ids<S: Simd>(&self, simd: S, rows: Range<usize>, sought_ids: IdSet) -> IdSet {
        let (mut ids, mut start, mut len) = (0, rows.start, FIRST_READ_ROWS);
        while (start < rows.end) & (sought_ids & !ids != 0) {
            let part = start..rows.end.min((start & !7) + len);
            (start, len) = (part.end, 2 * len);
            ids |= match &self.test {
                RowTest::Constant(true) => self.read_part(
                    simd,
                    part,
                    #[inline(always)]
                    |_| mask8x32::splat(simd, true),
                ),
                RowTest::ByteCodes(test) => self.read_part(
                    simd,
                    part,
                    #[inline(always)]
                    |row| test.match_lanes(simd, row),
                ),
                test => self.read_part(
                    simd,
                    part,
                    #[inline(always)]
                    |row| mask8x32::from_bitmask(simd, test.match_word(row..rows.end.min(row + LANE_COUNT))),
                ),
            };
        }
        ids
    }

    /// `match_lanes` tests the rows from a multiple of 8.
    #[inline(always)]
    fn read_part<S: Simd>(&self, simd: S, rows: Range<usize>, match_lanes: impl Fn(usize) -> mask8x32<S>) -> IdSet {
        let (zeros, lanes) = (u8x32::splat(simd, 0), i8x32::from_fn(simd, |lane| lane as i8));
        let (mut low_bytes, mut high_bytes) = (zeros, zeros);
        let (mut row, mut is_started) = (rows.start & !7, lanes.simd_gt((rows.start % 8) as i8 - 1));
        while row < rows.end {
            let is_read = is_started & lanes.simd_lt((rows.end - row).min(LANE_COUNT) as i8) & match_lanes(row);
            let (raw_values, read_bytes) = (read_vector(simd, &self.codes, row), is_read.select(!zeros, zeros));
            low_bytes |= look_up(&self.tables[0], raw_values) & read_bytes;
            high_bytes |= look_up(&self.tables[1], raw_values) & read_bytes;
            (row, is_started) = (row + LANE_COUNT, mask8x32::splat(simd, true));
        }
        let words: u64x4<S> = (low_bytes.zip_low(high_bytes) | low_bytes.zip_high(high_bytes)).bitcast();
        let word = words[0] | words[1] | words[2] | words[3];
        (word | word >> 16 | word >> 32 | word >> 48) as IdSet
    }
}
