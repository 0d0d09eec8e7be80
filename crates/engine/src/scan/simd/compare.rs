//! Filters and searches that compare packed numbers without storing them.

use std::ops::{Range, RangeInclusive};

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x8};
use userseq_storage::PackedColumn;

use super::unpack::{MAX_NARROW_WIDTH, NarrowUnpacker, WideUnpacker};

/// The number of rows that [`search_rows`] compares at once.
const SEARCH_WINDOW: usize = 32;

/// Adds to `masks` one bit per row from `match_vector`, which returns the bits of the next `LANE_COUNT` rows.
#[inline(always)]
fn add_to_masks<const LANE_COUNT: usize>(row_count: usize, masks: &mut [u64], mut match_vector: impl FnMut() -> u64) {
    let (whole_masks, last_mask) = masks.split_at_mut(row_count / 64);
    for mask in whole_masks {
        for index in 0..64 / LANE_COUNT {
            *mask |= match_vector() << (index * LANE_COUNT);
        }
    }
    if let [mask] = last_mask {
        for index in 0..(row_count % 64).div_ceil(LANE_COUNT) {
            *mask |= match_vector() << (index * LANE_COUNT);
        }
    }
}

/// Sets a bit of `masks` for each of `rows` whose value is in `range`.
pub(crate) fn add_range_matches(
    column: &PackedColumn,
    rows: Range<usize>,
    range: &RangeInclusive<i64>,
    masks: &mut [u64],
) {
    let (min, max) = (*range.start(), *range.end());
    if column.width() <= MAX_NARROW_WIDTH && column.scale() == 1 {
        let to_raw = |value: i64| value.saturating_sub(column.base()).clamp(-1, i32::MAX.into());
        let (min, max) = (to_raw(min).max(0), to_raw(max));
        let Ok(span) = u32::try_from(max - min) else { return };
        return dispatch!(Level::new(), simd => {
            let mut unpacker = NarrowUnpacker::new(simd, column, rows.start);
            add_to_masks::<16>(rows.len(), masks, #[inline(always)] || {
                (unpacker.read_next_raw() - min as u32).simd_le(span).to_bitmask()
            });
        });
    }
    dispatch!(Level::new(), simd => {
        let mut unpacker = WideUnpacker::new(simd, column, rows.start);
        add_to_masks::<8>(rows.len(), masks, #[inline(always)] || {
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
