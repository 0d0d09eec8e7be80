//! Vector kernels over packed columns. The instruction set is chosen at run time.

use std::ops::{Range, RangeInclusive};

use fearless_simd::prelude::*;
use fearless_simd::{
    Level, dispatch, f64x8, i64x8, mask32x8, mask32x16, mask64x4, mask64x8, u8x16, u8x64, u32x16, u64x8,
};
use userseq_storage::PackedColumn;

/// Kernels write whole vectors, so an output needs this many elements beyond the rows asked for.
pub(crate) const OUTPUT_SLACK: usize = 16;
/// The number of rows that [`search_rows`] compares at once.
const SEARCH_WINDOW: usize = 32;
/// A value can start at any bit of a byte, so a lane holds up to 7 bits fewer than its size.
const MAX_NARROW_WIDTH: u32 = 25;
const MAX_WIDE_WIDTH: u32 = 57;
/// With more periods of a month, floats could misplace a time that is next to a boundary.
pub(crate) const MAX_EQUAL_PERIODS: usize = 128;
/// Adding it to a float below 2^51 in magnitude leaves no fraction bits.
pub(crate) const ROUNDING_OFFSET: f64 = (3u64 << 51) as f64;
const STREAM_PREFETCH_BYTES: usize = 768;
const CACHE_LINE_BYTES: usize = 64;
/// Every instruction set can permute the bytes within a block of this size.
const BLOCK_BYTES: usize = 16;

/// Runs `kernel` compiled for the best instruction set, so that its plain loops are vectorised.
#[inline(always)]
pub(crate) fn vectorize<T>(kernel: impl FnOnce() -> T) -> T {
    dispatch!(Level::new(), _ => kernel())
}

/// Returns whether one instruction permutes or compresses 64 bytes. Otherwise that is cheap only for parts of them.
#[inline(always)]
fn has_wide_vectors<S: Simd>(_: S) -> bool {
    size_of::<S::u8s>() == 64
}

/// Defines a reader of consecutive vectors of values.
///
/// Eight values span a whole number of bytes, so the byte permutation and the shifts are the same for every vector.
macro_rules! define_unpacker {
    ($name:ident, $vector:ident, $lane:ty, $lane_count:literal, $max_width:ident) => {
        struct $name<'a, S: Simd> {
            column: &'a PackedColumn<'a>,
            row: usize,
            /// From the byte of `row` on; empty if the values are too wide for a lane.
            bytes: &'a [u8],
            stride: usize,
            mask: $vector<S>,
            scale: Option<$vector<S>>,
            base: $vector<S>,
            /// Without wide vectors: the offset in `bytes` from which each block of the vector is loaded.
            block_offsets: [usize; 4],
            byte_indexes: u8x64<S>,
            shifts: $vector<S>,
        }

        impl<'a, S: Simd> $name<'a, S> {
            #[inline(always)]
            fn new(simd: S, column: &'a PackedColumn<'a>, row: usize) -> Self {
                const BLOCK_LANES: usize = $lane_count / 4;
                let (width, lanes) = (column.width() as usize, $vector::from_fn(simd, |lane| lane as $lane));
                let first_bit = row * width % 8;
                let bit_offsets = lanes * width as $lane + first_bit as $lane;
                let mut byte_offsets = bit_offsets >> 3;
                if !has_wide_vectors(simd) {
                    byte_offsets -= ((lanes & !(BLOCK_LANES as $lane - 1)) * width as $lane + first_bit as $lane) >> 3;
                }
                let lane_starts =
                    u8x64::from_fn(simd, |index| (index % BLOCK_BYTES - index % size_of::<$lane>()) as u8);
                let byte_steps = u8x64::from_fn(simd, |index| (index % size_of::<$lane>()) as u8);
                Self {
                    column,
                    row,
                    bytes: if column.width() > $max_width { &[] } else { &column.bytes()[row * width / 8..] },
                    stride: width * $lane_count / 8,
                    mask: $vector::splat(simd, (1 as $lane).wrapping_shl(column.width()) - 1),
                    scale: (column.scale() != 1).then_some($vector::splat(simd, column.scale() as $lane)),
                    base: $vector::splat(simd, column.base() as $lane),
                    block_offsets: std::array::from_fn(|block| (block * BLOCK_LANES * width + first_bit) / 8),
                    byte_indexes: byte_offsets.bitcast::<u8x64<S>>().swizzle_dyn_within_blocks(lane_starts)
                        + byte_steps,
                    shifts: bit_offsets & 7,
                }
            }

            /// Returns the next values. The first must be within the column; those past its end are unspecified.
            #[inline(always)]
            fn read_next(&mut self) -> $vector<S> {
                match (self.read_next_raw(), self.scale) {
                    (raw_values, Some(scale)) => raw_values * scale + self.base,
                    (raw_values, None) => raw_values + self.base,
                }
            }

            /// Like [`Self::read_next`], before the scale and the base are applied.
            #[inline(always)]
            fn read_next_raw(&mut self) -> $vector<S> {
                let (simd, row) = (self.shifts.simd, self.row);
                self.row += $lane_count;
                let Some(bytes) = self.bytes.first_chunk::<64>() else {
                    std::hint::cold_path();
                    return $vector::load_array(simd, Self::read_singly(self.column, row));
                };
                self.bytes = &self.bytes[self.stride.min(64)..];
                let words = if has_wide_vectors(simd) {
                    u8x64::from_slice(simd, bytes).swizzle_dyn(self.byte_indexes)
                } else {
                    load_blocks(simd, bytes, self.block_offsets).swizzle_dyn_within_blocks(self.byte_indexes)
                };
                (words.bitcast::<$vector<S>>() >> self.shifts) & self.mask
            }

            #[inline(always)]
            fn read_singly(column: &PackedColumn, row: usize) -> [$lane; $lane_count] {
                std::array::from_fn(|lane| column.get_raw(row + lane) as $lane)
            }

            /// Loads ahead, for a pass that will go on to the following rows or the next user's.
            #[inline(always)]
            fn prefetch(&mut self) -> &mut Self {
                prefetch_address(self.bytes.as_ptr().wrapping_add(STREAM_PREFETCH_BYTES * size_of::<$lane>()));
                self
            }
        }
    };
}

/// Concatenates the blocks of `bytes` at `offsets`, the first of which is 0.
#[inline(always)]
fn load_blocks<S: Simd>(simd: S, bytes: &[u8; 64], offsets: [usize; 4]) -> u8x64<S> {
    let get_block = |offset: usize| &bytes[offset.min(64 - BLOCK_BYTES)..][..BLOCK_BYTES];
    let low = u8x16::from_slice(simd, get_block(0)).combine(u8x16::from_slice(simd, get_block(offsets[1])));
    low.combine(u8x16::from_slice(simd, get_block(offsets[2])).combine(u8x16::from_slice(simd, get_block(offsets[3]))))
}

define_unpacker!(NarrowUnpacker, u32x16, u32, 16, MAX_NARROW_WIDTH);
define_unpacker!(WideUnpacker, u64x8, u64, 8, MAX_WIDE_WIDTH);

/// Defines a function that writes `len` values from `next_vector`, or those whose bit in `mask` is set, and returns
/// how many it wrote.
macro_rules! define_store {
    ($name:ident, $lane:ty, $vector:ident, $mask:ident, $half_mask:ident, $lane_count:literal) => {
        #[inline(always)]
        fn $name<S: Simd>(
            simd: S,
            len: usize,
            mask: Option<&[u64]>,
            output: &mut [$lane],
            mut next_vector: impl FnMut() -> $vector<S>,
        ) -> usize {
            const HALF: usize = $lane_count / 2;
            let Some(mask) = mask else {
                for values in output[..len.next_multiple_of($lane_count)].chunks_exact_mut($lane_count) {
                    next_vector().store_slice(values);
                }
                return len;
            };
            let mut count = 0;
            for offset in (0..len).step_by($lane_count) {
                let (values, bits) = (next_vector(), (mask[offset / 64] >> (offset % 64)) & ((1 << $lane_count) - 1));
                let output = &mut output[count..][..$lane_count];
                if has_wide_vectors(simd) {
                    values.compress($mask::from_bitmask(simd, bits)).store_slice(output);
                } else {
                    let ((low, high), low_count) = (values.split(), (bits % (1 << HALF)).count_ones() as usize);
                    low.compress($half_mask::from_bitmask(simd, bits)).store_slice(&mut output[..HALF]);
                    let high = high.compress($half_mask::from_bitmask(simd, bits >> HALF));
                    high.store_slice(&mut output[low_count..][..HALF]);
                }
                count += bits.count_ones() as usize;
            }
            count
        }
    };
}

define_store!(store_narrow, u32, u32x16, mask32x16, mask32x8, 16);
define_store!(store_wide, i64, i64x8, mask64x8, mask64x4, 8);

/// Decodes `rows`, or those whose bit in `mask` is set, and returns how many it wrote.
pub(crate) fn unpack_codes(
    column: &PackedColumn,
    rows: Range<usize>,
    mask: Option<&[u64]>,
    output: &mut [u32],
) -> usize {
    dispatch!(Level::new(), simd => {
        let mut unpacker = NarrowUnpacker::new(simd, column, rows.start);
        store_narrow(simd, rows.len(), mask, output, #[inline(always)] || unpacker.prefetch().read_next())
    })
}

/// Like [`unpack_codes`], for values of any width.
pub(crate) fn unpack_numbers(
    column: &PackedColumn,
    rows: Range<usize>,
    mask: Option<&[u64]>,
    output: &mut [i64],
) -> usize {
    dispatch!(Level::new(), simd => {
        let mut unpacker = WideUnpacker::new(simd, column, rows.start);
        store_wide(simd, rows.len(), mask, output, #[inline(always)] || unpacker.prefetch().read_next().bitcast())
    })
}

/// Like [`unpack_numbers`], before the scale and the base are applied.
pub(super) fn unpack_raw_values(column: &PackedColumn, rows: Range<usize>, mask: Option<&[u64]>, output: &mut [i64]) {
    dispatch!(Level::new(), simd => {
        let mut unpacker = WideUnpacker::new(simd, column, rows.start);
        store_wide(simd, rows.len(), mask, output, #[inline(always)] || unpacker.prefetch().read_next_raw().bitcast());
    })
}

/// Writes `len` consecutive numbers from `first_number`, or those whose bit in `mask` is set.
pub(super) fn number_rows(first_number: u32, len: usize, mask: Option<&[u64]>, output: &mut [u32]) {
    dispatch!(Level::new(), simd => {
        let mut numbers = u32x16::from_fn(simd, |lane| lane as u32) + first_number - 16;
        store_narrow(simd, len, mask, output, #[inline(always)] || {
            numbers += 16;
            numbers
        });
    });
}

/// Sets `masks`, one bit per row, from `match_vector`, which returns the bits of the next `LANE_COUNT` rows.
#[inline(always)]
fn fill_masks<const LANE_COUNT: usize>(row_count: usize, masks: &mut [u64], mut match_vector: impl FnMut() -> u64) {
    let (whole_masks, last_mask) = masks.split_at_mut(row_count / 64);
    for mask in whole_masks {
        *mask = 0;
        for index in 0..64 / LANE_COUNT {
            *mask |= match_vector() << (index * LANE_COUNT);
        }
    }
    if let [mask] = last_mask {
        *mask = 0;
        for index in 0..(row_count % 64).div_ceil(LANE_COUNT) {
            *mask |= match_vector() << (index * LANE_COUNT);
        }
    }
}

/// Sets a bit of `masks` for each of `rows` whose value is in `range`.
pub(crate) fn match_number_range(
    column: &PackedColumn,
    rows: Range<usize>,
    range: &RangeInclusive<i64>,
    masks: &mut [u64],
) {
    let (min, max) = (*range.start(), *range.end());
    dispatch!(Level::new(), simd => {
        let mut unpacker = WideUnpacker::new(simd, column, rows.start);
        fill_masks::<8>(rows.len(), masks, #[inline(always)] || {
            let values: i64x8<_> = unpacker.read_next().bitcast();
            (values.simd_ge(min) & values.simd_le(max)).to_bitmask()
        });
    });
}

/// Estimates the row of `target` among `rows`, whose values span `values`, as if they were evenly spaced.
#[inline]
pub(crate) fn interpolate_row(rows: &Range<usize>, values: &Range<i64>, target: i64) -> usize {
    let fraction = (target - values.start) as f32 / (values.end - values.start) as f32;
    rows.start + (fraction * rows.len() as u32 as f32) as u32 as usize
}

/// Returns the first of the sorted `rows` whose value is at least `target`, or their end.
///
/// `values` estimates the span of their values; it affects only the speed. Interpolation finds evenly spread values
/// in one or two probes, and bisection takes over where it does not.
pub(crate) fn search_rows(column: &PackedColumn, mut rows: Range<usize>, mut values: Range<i64>, target: i64) -> usize {
    const INTERPOLATION_PROBE_COUNT: usize = 3;
    if column.len() < SEARCH_WINDOW {
        return column.partition_point(rows, |value| value < target);
    }
    dispatch!(Level::new(), simd => {
        let mut probe_count = 0;
        while rows.len() > SEARCH_WINDOW {
            let guess = if probe_count < INTERPOLATION_PROBE_COUNT {
                interpolate_row(&rows, &values, target)
            } else {
                rows.start + rows.len() / 2
            };
            let start = guess.saturating_sub(SEARCH_WINDOW / 2).clamp(rows.start, rows.end - SEARCH_WINDOW);
            match compare_window(simd, column, start, target).count_ones() as usize {
                0 => (rows.end, values.end) = (start, column.get(start)),
                SEARCH_WINDOW => {
                    (rows.start, values.start) = (start + SEARCH_WINDOW, column.get(start + SEARCH_WINDOW - 1));
                }
                count => return start + count,
            }
            probe_count += 1;
        }
        let start = rows.start.min(column.len() - SEARCH_WINDOW);
        let is_below = compare_window(simd, column, start, target) >> (rows.start - start);
        rows.start + (is_below & ((1 << rows.len()) - 1)).count_ones() as usize
    })
}

/// Returns a bit for each row of the window at `start`: whether its value is below `target`.
#[inline(always)]
fn compare_window<S: Simd>(simd: S, column: &PackedColumn, start: usize, target: i64) -> u64 {
    let mut unpacker = WideUnpacker::new(simd, column, start);
    let mut is_below = 0;
    for offset in (0..SEARCH_WINDOW).step_by(8) {
        is_below |= unpacker.read_next().bitcast::<i64x8<S>>().simd_lt(target).to_bitmask() << offset;
    }
    is_below
}

/// Starts loading `rows` into the cache.
#[inline]
pub(crate) fn prefetch_rows(column: &PackedColumn, rows: Range<usize>) {
    let [start, end] = [rows.start, rows.end].map(|row| row * column.width() as usize / 8);
    for offset in (start..end + CACHE_LINE_BYTES).step_by(CACHE_LINE_BYTES) {
        prefetch_address(column.bytes().as_ptr().wrapping_add(offset));
    }
}

/// Starts loading the cache line at which `row` starts. The row need not exist.
#[inline(always)]
pub(crate) fn prefetch_row(column: &PackedColumn, row: usize) {
    prefetch_address(column.bytes().as_ptr().wrapping_add(row * column.width() as usize / 8));
}

/// It has no effect on other architectures than x86-64.
#[inline(always)]
pub(crate) fn prefetch_address(_address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and every x86-64 processor has the instruction.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}

/// Returns a bit for each of 64 periods of `length` from `start`: whether it holds one of `timestamps`.
pub(crate) fn find_occupied_periods(timestamps: &[i64], start: i64, length: i64) -> u64 {
    let periods = timestamps.iter().map(build_period_finder(start, length));
    vectorize(
        #[inline(always)]
        || periods.fold(0, |occupied, period| occupied | 1u64.wrapping_shl(period)),
    )
}

/// Like [`find_occupied_periods`], for the timestamps of `rows` from `min_time`, which lies in `first_period`. The last
/// bit stands for all later periods too. Returns `None` if the timestamps are too far apart for floats.
#[inline(always)]
pub(crate) fn find_packed_periods<S: Simd>(
    simd: S,
    timestamps: &PackedColumn,
    rows: Range<usize>,
    min_time: i64,
    first_period: &Range<i64>,
) -> Option<u64> {
    const MAX_BITS: u32 = 48;
    let min_offset = min_time - timestamps.base();
    if timestamps.width() + timestamps.scale().ilog2() >= MAX_BITS || min_offset.unsigned_abs() >> MAX_BITS != 0 {
        return None;
    }
    let (scale, frequency) = (timestamps.scale() as i64 as f64, 1.0 / (first_period.end - first_period.start) as f64);
    // Values are subtracted from the last one before `min_time`, so the sign tells whether they count.
    let origin = (min_offset as f64 / scale).ceil() - 1.0;
    let origin_period = (origin * scale + (timestamps.base() - first_period.start) as f64 + 0.5) * frequency - 0.5;
    let (mut unpacker, mut occupied) = (WideUnpacker::new(simd, timestamps, rows.start), u64x8::splat(simd, 0));
    let mut bits = occupied;
    for _ in 0..rows.len().div_ceil(8) {
        occupied |= bits;
        prefetch_address(unpacker.bytes.as_ptr().wrapping_add(STREAM_PREFETCH_BYTES));
        let values: f64x8<S> = (unpacker.read_next_raw() | ROUNDING_OFFSET.to_bits()).bitcast();
        let differences = (origin + ROUNDING_OFFSET) - values;
        let periods = differences.mul_add(-scale * frequency, origin_period).min(63.0) + ROUNDING_OFFSET;
        bits = (differences.bitcast::<u64x8<S>>() >> 63) << (periods.bitcast::<u64x8<S>>() & 63);
    }
    let is_in_rows = i64x8::from_fn(simd, |lane| lane as i64).simd_le((rows.len() as i64 - 1) & 7);
    occupied |= is_in_rows.select(bits, occupied);
    Some(occupied.to_array().into_iter().fold(0, |all, bits| all | bits))
}

/// Returns a function that numbers the periods of `length` from `start`, for up to [`MAX_EQUAL_PERIODS`] of them.
#[inline(always)]
pub(crate) fn build_period_finder(start: i64, length: i64) -> impl Fn(&i64) -> u32 {
    let frequency = 1.0 / length as f64;
    // The half keeps the quotient far enough from a whole number for the rounding of the product not to matter.
    move |time| round_to_integer((to_float((time - start) as u64) + 0.5) * frequency - 0.5) as u32
}

/// Rounds a float below 2^51 in magnitude to the nearest integer, with operations that vectorise everywhere.
#[inline(always)]
pub(crate) fn round_to_integer(value: f64) -> i64 {
    (value + ROUNDING_OFFSET).to_bits().wrapping_sub(ROUNDING_OFFSET.to_bits()) as i64
}

/// Equals `value as f64`, which only AVX-512 can vectorise.
#[inline(always)]
pub(crate) fn to_float(value: u64) -> f64 {
    const LOW_OFFSET: f64 = (1u64 << 52) as f64;
    const HIGH_OFFSET: f64 = (1u128 << 84) as f64;
    let high = f64::from_bits(value >> 32 | HIGH_OFFSET.to_bits()) - (HIGH_OFFSET + LOW_OFFSET);
    high + f64::from_bits(value & u64::from(u32::MAX) | LOW_OFFSET.to_bits())
}
