//! Maps timestamps to periods of equal length, in floats.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{f64x8, i64x8, u64x8};
use userseq_storage::PackedColumn;

use super::unpack::WideUnpacker;
use super::{ROUNDING_OFFSET, round_to_integer, vectorize};

/// With more periods of a month, floats could misplace a time that is next to a boundary.
pub(crate) const MAX_EQUAL_PERIODS: usize = 128;
const PREFETCH_BYTES: usize = 768;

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
        unpacker.prefetch_ahead(PREFETCH_BYTES);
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

/// Equals `value as f64`, which only AVX-512 can vectorise.
#[inline(always)]
fn to_float(value: u64) -> f64 {
    const LOW_OFFSET: f64 = (1u64 << 52) as f64;
    const HIGH_OFFSET: f64 = (1u128 << 84) as f64;
    let high = f64::from_bits(value >> 32 | HIGH_OFFSET.to_bits()) - (HIGH_OFFSET + LOW_OFFSET);
    high + f64::from_bits(value & u64::from(u32::MAX) | LOW_OFFSET.to_bits())
}
