//! Vector kernels over packed columns. The instruction set is chosen at run time.

mod bits;
mod cache;
mod compare;
mod periods;
mod segments;
mod unpack;

use fearless_simd::{Level, dispatch};

pub(crate) use self::bits::{BLOCK_WORD_COUNT, deposit_bits, extract_bits, is_zero_block};
pub(crate) use self::cache::{
    MAX_CACHED_TABLE_BYTES, prefetch_address, prefetch_bytes, prefetch_elements, prefetch_row, prefetch_rows,
};
pub(crate) use self::compare::{add_range_matches, interpolate_row, search_rows};
pub(crate) use self::periods::{MAX_EQUAL_PERIODS, build_period_finder, find_occupied_periods, find_packed_periods};
pub(crate) use self::segments::find_segments;
pub(crate) use self::unpack::{
    NarrowUnpacker, OUTPUT_SLACK, WideUnpacker, compress_values, list_set_bits, mark_nonzero, number_rows,
    unpack_codes, unpack_numbers, unpack_raw_values,
};

/// Adding it to a float below 2^51 in magnitude leaves no fraction bits.
pub(crate) const ROUNDING_OFFSET: f64 = (3u64 << 51) as f64;

/// Runs `kernel` compiled for the best instruction set, so that its plain loops are vectorised.
#[inline(always)]
pub(crate) fn vectorize<T>(kernel: impl FnOnce() -> T) -> T {
    dispatch!(Level::new(), _ => kernel())
}

/// Rounds a float below 2^51 in magnitude to the nearest integer, with operations that vectorise everywhere.
#[inline(always)]
pub(crate) fn round_to_integer(value: f64) -> i64 {
    (value + ROUNDING_OFFSET).to_bits().wrapping_sub(ROUNDING_OFFSET.to_bits()) as i64
}
