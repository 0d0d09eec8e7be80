//! The loops over the touches of a user. Each is short, so that the processor overlaps its iterations.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f64x2, f64x8, i64x2, i64x8, u32x16};
use userseq_storage::PackedColumn;

use super::super::credit::Rate;
use super::super::decay::{Decay, MAX_AGE, join_limbs, split_weights};
use crate::analyses::grow_to;
use crate::control::get_heap_bytes;
use crate::scan::simd::{NarrowUnpacker, ROUNDING_OFFSET, WideUnpacker, prefetch_address, prefetch_row};
use crate::scan::{CodeColumns, Cursor, Plan, Source};

const LANE_COUNT: usize = 8;
/// The touches of one iteration. Two vectors hide the latency of the polynomial.
const BLOCK_LEN: usize = 2 * LANE_COUNT;
/// The most rows of a slice. The sum of each limb of their weights must fit 64 bits.
pub(super) const MAX_SLICE_ROWS: usize = 2048;
/// The touches whose running sums are kept at a time.
const SUMMED_LEN: usize = 256;
const CACHE_LINE_BYTES: usize = 64;
/// How far ahead timestamps are prefetched.
const PREFETCH_BYTES: usize = 16 * CACHE_LINE_BYTES;

/// The touches of consecutive *slices* of pieces, each padded to whole vectors. The padding, and a row that is no touch,
/// is so old that it counts for nothing. The lists keep their longest length.
#[derive(Clone, Default)]
pub(super) struct Touches {
    len: usize,
    /// Ages, until [`Self::compute_weights`] has replaced them.
    weights: Vec<f64>,
    /// Twice the segment, and twice the index in the run's table. Addresses then need no shift.
    segments: Vec<u32>,
    indexes: Vec<u32>,
    /// The end and the segment of each span of touches. It begins where the previous one ends.
    spans: Vec<(u32, u32)>,
    span_count: usize,
    limb_sums: Box<LimbSums>,
    mask: Vec<u64>,
    /// The rows that were ever read, and those of them that failed their test.
    pub row_count: usize,
    pub mismatch_count: usize,
}

/// Per limb, element `i + 8` is element `i` plus weight `i`. So the eight from `i` on add up to all weights before `i`.
#[derive(Clone)]
#[repr(align(64))]
struct LimbSums([[i64; SUMMED_LEN + LANE_COUNT]; 2]);

impl Default for LimbSums {
    fn default() -> Self {
        Self([[0; _]; 2])
    }
}

/// Returns whether floats hold the raw form of `timestamps`, and their distance from any conversion, exactly.
pub(super) fn has_exact_ages(timestamps: &PackedColumn, plan: &Plan) -> bool {
    let is_near = |time: i64| (time - timestamps.base()).abs() < MAX_AGE;
    timestamps.width() <= MAX_AGE.ilog2()
        && plan.find_data_times().is_some_and(|(first, last)| is_near(first) && is_near(last))
}

/// Prefetches the rows that [`Touches::add_slice`] will not.
#[inline(always)]
pub(super) fn prefetch_first_rows(cursor: &Cursor) {
    let column = &cursor.source.timestamps;
    let [start, end] = [cursor.start, cursor.end].map(|row| row as usize * column.width() as usize / 8);
    let line_count = if end - start > 2 * CACHE_LINE_BYTES { PREFETCH_BYTES / CACHE_LINE_BYTES } else { 3 };
    for line in 0..line_count {
        prefetch_address(column.bytes().as_ptr().wrapping_add(end.min(start + line * CACHE_LINE_BYTES)));
    }
    cursor.source.prefetch_fields(cursor.start as usize);
}

impl Touches {
    #[inline(always)]
    pub fn clear(&mut self) {
        (self.len, self.span_count) = (0, 0);
    }

    /// Appends a slice with the `rows` of `source`, none of which precedes the first window. It advances `edges`, which
    /// must not be empty, past those that it crosses, and stops after the last. Returns the indexes of the slice's rows.
    #[inline(always)]
    pub fn add_slice<S: Simd>(
        &mut self,
        simd: S,
        (source, rows, codes): (&Source, Range<usize>, &CodeColumns),
        decay: Decay,
        edge_ages: &[f64],
        edges: &mut Range<usize>,
    ) -> Range<usize> {
        const FLOAT_OFFSET: f64 = MAX_AGE as f64;
        let (first_index, mut end) = (self.len, self.len + rows.len());
        if self.weights.len() < end + 3 * BLOCK_LEN {
            self.grow_lists(end + 3 * BLOCK_LEN);
        }
        let spans = grow_to(&mut self.spans, self.span_count + edges.len() + 1);
        let (age_output, segment_output) =
            (&mut self.weights[..end + 2 * BLOCK_LEN], &mut self.segments[..end + 2 * BLOCK_LEN]);
        let (column, main_codes) = (&source.timestamps, &codes.as_slice()[0].codes);
        let (mut unpacker, edge_ages) = (WideUnpacker::new(simd, column, rows.start), &edge_ages[..edges.end]);
        let (mut code_address, code_stride) = (
            main_codes.bytes().as_ptr().wrapping_add(rows.start * main_codes.width() as usize / 8 + CACHE_LINE_BYTES),
            BLOCK_LEN / 8 * main_codes.width() as usize,
        );
        let (scale, base_age) = (-(column.scale() as f64), (decay.reference_time - column.base()) as f64);
        let (mut edge, mut edge_age, mut span_count) = (edges.start, edge_ages[edges.start], self.span_count);
        let (mut start, mut segment) = (first_index, u32x16::splat(simd, 2 * edge as u32));
        'blocks: loop {
            let (mut ages, output) = ([f64x8::splat(simd, 0.0); 2], &mut age_output[start..start + BLOCK_LEN]);
            for (ages, output) in ages.iter_mut().zip(output.as_chunks_mut().0) {
                unpacker.prefetch_ahead(PREFETCH_BYTES);
                let ticks = (unpacker.read_next_raw() | FLOAT_OFFSET.to_bits()).bitcast::<f64x8<S>>() - FLOAT_OFFSET;
                *ages = ticks.mul_add_precise(scale, base_age);
                ages.store_array(output);
            }
            segment.store_slice(&mut segment_output[start..start + BLOCK_LEN]);
            prefetch_address(code_address);
            code_address = code_address.wrapping_add(code_stride);
            if start + BLOCK_LEN >= end || output[BLOCK_LEN - 1] <= edge_age {
                let row_bits = (1u64 << (end - start).min(BLOCK_LEN)) - 1;
                loop {
                    let later_bits =
                        ages[0].simd_le(edge_age).to_bitmask() | ages[1].simd_le(edge_age).to_bitmask() << 8;
                    if later_bits & row_bits == 0 {
                        break;
                    }
                    let span_end = start + later_bits.trailing_zeros() as usize;
                    if edge + 1 >= edge_ages.len() {
                        (end, edges.end) = (span_end, edge);
                        break 'blocks;
                    }
                    spans[span_count] = (span_end as u32, edge as u32);
                    (span_count, edge) = (span_count + 1, edge + 1);
                    (edge_age, segment) = (edge_ages[edge], segment + 2);
                    segment.store_slice(&mut segment_output[span_end..span_end + BLOCK_LEN]);
                }
                if start + BLOCK_LEN >= end {
                    break;
                }
            }
            start += BLOCK_LEN;
        }
        age_output[end..end + BLOCK_LEN].fill(decay.get_negligible_age());
        spans[span_count] = (end as u32, edge as u32);
        (edges.start, self.span_count, self.len) = (edge, span_count + 1, end.next_multiple_of(LANE_COUNT));
        self.row_count += end - first_index;
        if !source.test.accepts_all() && end > first_index {
            self.remove_mismatches(source, rows.start, first_index..end, decay.get_negligible_age());
        }
        first_index..end
    }

    /// Gives `age` to the touches at `indexes` whose rows, from `first_row` on, fail the test of `source`.
    #[inline(never)]
    fn remove_mismatches(&mut self, source: &Source, first_row: usize, indexes: Range<usize>, age: f64) {
        source.test.fill_mask(first_row..first_row + indexes.len(), &mut self.mask);
        let ages = &mut self.weights[indexes.start..indexes.end.next_multiple_of(LANE_COUNT)];
        dispatch!(Level::new(), simd => {
            self.mismatch_count += indexes.len() - self.mask.iter().map(|word| word.count_ones() as usize).sum::<usize>();
            for (index, ages) in ages.as_chunks_mut::<LANE_COUNT>().0.iter_mut().enumerate() {
                let is_match = fearless_simd::mask64x8::from_bitmask(simd, self.mask[index / 8] >> (index % 8 * LANE_COUNT));
                is_match.select(f64x8::load_array_ref(simd, ages), f64x8::splat(simd, age)).store_array(ages);
            }
        });
    }

    #[cold]
    fn grow_lists(&mut self, len: usize) {
        grow_to(&mut self.weights, len);
        grow_to(&mut self.segments, len);
        grow_to(&mut self.indexes, len);
    }

    /// Reads the table indexes of a `slice`, whose rows begin at `first_row`, and of its padding. Each is below
    /// [`CodeColumns::count_indexes`]. It overwrites those of the next slice.
    #[inline(always)]
    pub fn read_indexes<S: Simd>(&mut self, simd: S, slice: Range<usize>, codes: &CodeColumns, first_row: usize) {
        let blocks = self.indexes[slice.start..][..slice.len().next_multiple_of(BLOCK_LEN)].as_chunks_mut().0;
        let [main_column, other_columns @ ..] = codes.as_slice() else { unreachable!("a breakdown has a field") };
        other_columns.iter().for_each(|column| prefetch_row(&column.codes, first_row + 4 * BLOCK_LEN));
        let mut unpacker = NarrowUnpacker::new(simd, &main_column.codes, first_row);
        let (max_raw_code, factor, offset) = (main_column.max_raw_code, 2 * main_column.factor, 2 * codes.first_index);
        for block in &mut *blocks {
            (unpacker.read_next_raw().min(max_raw_code) * factor + offset).store_array(block);
        }
        for column in other_columns {
            let mut unpacker = NarrowUnpacker::new(simd, &column.codes, first_row);
            let (max_raw_code, factor) = (column.max_raw_code, 2 * column.factor);
            for block in &mut *blocks {
                unpacker.prefetch_ahead(4 * CACHE_LINE_BYTES);
                (unpacker.read_next_raw().min(max_raw_code) * factor + u32x16::load_array_ref(simd, block))
                    .store_array(block);
            }
        }
    }

    /// Replaces all ages by weights, and adds those in fixed point to `segment_weights`, if it is given.
    #[inline(never)]
    pub fn compute_weights(&mut self, decay: Decay, segment_weights: Option<&mut [i128]>) {
        let Some(weights) = self.weights.get_mut(..self.len.next_multiple_of(BLOCK_LEN)) else { return };
        dispatch!(Level::new(), simd => match segment_weights {
            Some(sums) => sum_spans(simd, decay, weights, &self.spans[..self.span_count], &mut self.limb_sums, sums),
            None => {
                for block in weights.as_chunks_mut().0 {
                    weigh_block(simd, decay, block);
                }
            }
        });
    }

    /// Adds to `table` the weight of each touch of the `slice` times the rate of its segment.
    ///
    /// # Safety
    ///
    /// `rates` must have an element for each edge with which the slice was added. Its indexes must have been read from
    /// columns that have no more of them than `table`.
    #[inline(always)]
    pub unsafe fn add_credits<S: Simd>(&self, simd: S, slice: Range<usize>, rates: &[Rate], table: &mut [[i64; 2]]) {
        let (touches, offset) =
            (slice.start..slice.end.next_multiple_of(LANE_COUNT), f64x2::splat(simd, ROUNDING_OFFSET));
        let (rates, table) = (rates.as_flattened(), table.as_flattened_mut());
        let weights = self.weights[touches.clone()].as_chunks::<LANE_COUNT>().0;
        let segments = self.segments[touches.clone()].as_chunks::<LANE_COUNT>().0;
        let indexes = self.indexes[touches].as_chunks::<LANE_COUNT>().0;
        // The indexes are copied, so that their loads do not wait for the addresses of the stores.
        for ((weights, segments), &indexes) in weights.iter().zip(segments).zip(indexes) {
            for lane in 0..LANE_COUNT {
                let (segment, index) = (segments[lane] as usize, indexes[lane] as usize);
                // SAFETY: the caller guarantees both, and they are valid for the padding too.
                let (rate, sums) =
                    unsafe { (rates.get_unchecked(segment..segment + 2), table.get_unchecked_mut(index..index + 2)) };
                let credit = f64x2::from_slice(simd, rate).mul_add_precise(weights[lane], offset).bitcast::<i64x2<S>>();
                (i64x2::from_slice(simd, sums) + (credit - offset.bitcast::<i64x2<S>>())).store_slice(sums);
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let Self { weights, segments, indexes, spans, .. } = self;
        get_heap_bytes(weights) + get_heap_bytes(segments) + get_heap_bytes(indexes) + get_heap_bytes(spans)
    }
}

/// Replaces the ages of `block` by weights, and returns those.
#[inline(always)]
fn weigh_block<S: Simd>(simd: S, decay: Decay, block: &mut [f64; BLOCK_LEN]) -> [f64x8<S>; 2] {
    let [first, second] = block.as_chunks_mut::<LANE_COUNT>().0 else { unreachable!("a block is two vectors") };
    let weights =
        decay.compute_vectors(simd, [f64x8::load_array_ref(simd, first), f64x8::load_array_ref(simd, second)]);
    weights[0].store_array(first);
    weights[1].store_array(second);
    weights
}

/// Replaces `ages` by weights, and adds those of each of `spans` to the element of `segment_weights` of its segment.
#[inline(always)]
fn sum_spans<S: Simd>(
    simd: S,
    decay: Decay,
    ages: &mut [f64],
    mut spans: &[(u32, u32)],
    LimbSums([high_sums, low_sums]): &mut LimbSums,
    segment_weights: &mut [i128],
) {
    let (mut sums, mut previous_totals, mut previous_end) = ([i64x8::splat(simd, 0); 2], [0i64; 2], 0);
    for (index, ages) in ages.chunks_mut(SUMMED_LEN).enumerate() {
        sums[0].store_slice(&mut high_sums[..LANE_COUNT]);
        sums[1].store_slice(&mut low_sums[..LANE_COUNT]);
        let [high_blocks, low_blocks] =
            [&mut *high_sums, &mut *low_sums].map(|sums| sums[LANE_COUNT..].as_chunks_mut::<BLOCK_LEN>().0);
        for ((block, high_block), low_block) in ages.as_chunks_mut().0.iter_mut().zip(high_blocks).zip(low_blocks) {
            for (weights, start) in weigh_block(simd, decay, block).into_iter().zip([0, LANE_COUNT]) {
                let [high, low] = split_weights(weights);
                sums = [sums[0] + high, sums[1] + low];
                sums[0].store_slice(&mut high_block[start..start + LANE_COUNT]);
                sums[1].store_slice(&mut low_block[start..start + LANE_COUNT]);
            }
        }
        while let [(end, segment), later_spans @ ..] = spans
            && let offset @ ..=SUMMED_LEN = *end as usize - index * SUMMED_LEN
        {
            let high = i64x8::from_slice(simd, &high_sums[offset..offset + LANE_COUNT]);
            let low = i64x8::from_slice(simd, &low_sums[offset..offset + LANE_COUNT]);
            let (left, right) = (high.zip_low(low) + high.zip_high(low)).split();
            let (left, right) = (left + right).split();
            let totals = (left + right).to_array();
            let limbs = [totals[0].wrapping_sub(previous_totals[0]), totals[1].wrapping_sub(previous_totals[1])];
            segment_weights[*segment as usize] += join_limbs(limbs, (end - previous_end) as usize);
            (previous_totals, previous_end, spans) = (totals, *end, later_spans);
        }
    }
}
