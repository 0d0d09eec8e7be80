//! The loops over the touches of a user. Each is short, so that the processor overlaps its iterations.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f64x2, f64x4, f64x8, i64x2, i64x4, i64x8, u32x16};
use userseq_storage::PackedColumn;

use super::super::credit::Rate;
use super::super::decay::{Decay, MAX_AGE, join_limbs, split_weights};
use crate::analyses::grow_to;
use crate::control::get_heap_bytes;
use crate::scan::simd::{NarrowUnpacker, ROUNDING_OFFSET, WideUnpacker, prefetch_address, prefetch_row};
use crate::scan::{CodeColumns, Cursor, Plan, Source};

const LANE_COUNT: usize = 8;
/// The rows that one iteration unpacks.
const BLOCK_LEN: usize = 2 * LANE_COUNT;
/// The vectors that one iteration weighs. They hide the latency of the polynomial, and fit the registers of AVX2.
const WEIGHED_VECTOR_COUNT: usize = 3;
const WEIGHED_LEN: usize = WEIGHED_VECTOR_COUNT * LANE_COUNT;
/// The touches that one iteration credits.
const CREDITED_LEN: usize = 4;
/// The most rows of a slice. The sum of each limb of their weights must fit 64 bits.
pub(super) const MAX_SLICE_ROWS: usize = 2048;
/// The touches whose running sums are kept at a time.
const SUMMED_LEN: usize = 12 * WEIGHED_LEN;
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
    /// Twice the index in the run's table of each touch of one slice. Addresses then need no shift.
    indexes: Vec<u32>,
    /// The end and the segment of each span of touches. It begins where the previous one ends, and is not empty.
    spans: Vec<(u32, u32)>,
    span_count: usize,
    limb_sums: Box<LimbSums>,
    mask: Vec<u64>,
    /// The rows that were ever read, and those of them that failed their test.
    pub row_count: usize,
    pub mismatch_count: usize,
}

/// Consecutive rows of one piece.
#[derive(Clone)]
pub(super) struct Slice {
    first_row: usize,
    /// Their indexes in [`Touches`], and those of their spans.
    touches: Range<usize>,
    spans: Range<usize>,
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
    /// must not be empty, past those that it crosses, and stops after the last.
    #[inline(always)]
    pub fn add_slice<S: Simd>(
        &mut self,
        simd: S,
        (source, rows, codes): (&Source, Range<usize>, &CodeColumns),
        decay: Decay,
        edge_ages: &[f64],
        edges: &mut Range<usize>,
    ) -> Slice {
        let (first_index, first_span, edge_ages) = (self.len, self.span_count, &edge_ages[..edges.end]);
        let output = &mut grow_to(&mut self.weights, first_index + rows.len() + 2 * WEIGHED_LEN)[first_index..];
        let min_age = edge_ages[edges.end - 1];
        let mut len = unpack_ages(simd, (source, rows.clone(), codes), decay, min_age, output);
        let (ages, spans) = (&output[..len], grow_to(&mut self.spans, first_span + edges.len() + 1));
        let (mut span_start, mut span_count) = (0, first_span);
        while let Some(&edge_age) = edge_ages.get(edges.start).filter(|age| **age >= ages[ages.len() - 1]) {
            // The searches are independent of each other, so they overlap.
            let span_end = ages.partition_point(|age| *age > edge_age);
            spans[span_count] = ((first_index + span_end) as u32, edges.start as u32);
            (span_count, span_start) = (span_count + usize::from(span_end > span_start), span_end);
            edges.start += 1;
        }
        spans[span_count] = ((first_index + len) as u32, edges.start as u32);
        span_count += usize::from(edges.start < edges.end);
        len = if edges.start < edges.end { len } else { span_start };
        output[len..len + WEIGHED_LEN + LANE_COUNT].fill(decay.get_negligible_age());
        let touches = first_index..first_index + len;
        (self.span_count, self.len) = (span_count, touches.end.next_multiple_of(LANE_COUNT));
        self.row_count += len;
        if !source.test.accepts_all() && len > 0 {
            self.remove_mismatches(source, rows.start, touches.clone(), decay.get_negligible_age());
        }
        Slice { first_row: rows.start, touches, spans: first_span..span_count }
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

    /// Replaces all ages by weights, and adds those in fixed point to `segment_weights`, if it is given.
    #[inline(never)]
    pub fn compute_weights(&mut self, decay: Decay, segment_weights: Option<&mut [i128]>) {
        let Some(weights) = self.weights.get_mut(..self.len.next_multiple_of(WEIGHED_LEN)) else { return };
        dispatch!(Level::new(), simd => match segment_weights {
            Some(sums) => sum_spans(simd, decay, weights, &self.spans[..self.span_count], &mut self.limb_sums, sums),
            None => {
                for block in weights.as_chunks_mut().0 {
                    weigh_block(simd, decay, block);
                }
            }
        });
    }

    /// Adds to `table`, at its `codes`, the weight of each touch of `slice` times the rate of its segment.
    #[inline(always)]
    pub fn add_credits<S: Simd>(
        &mut self,
        simd: S,
        (slice, codes): (&Slice, &CodeColumns),
        rates: &[Rate],
        table: &mut [[i64; 2]],
    ) {
        let (table, len) = (table[..codes.count_indexes()].as_flattened_mut(), slice.touches.len());
        let padded_len = (len + CREDITED_LEN - 1).next_multiple_of(BLOCK_LEN);
        let indexes = &mut grow_to(&mut self.indexes, padded_len)[..padded_len];
        read_indexes(simd, codes, slice.first_row, indexes);
        let (weights, mut start) = (&self.weights[slice.touches.start..], 0);
        for &(end, segment) in &self.spans[slice.spans.clone()] {
            let end = end as usize - slice.touches.start;
            let (rate, padded_end) = (
                f64x4::block_splat(f64x2::load_array(simd, rates[segment as usize])),
                start + (end - start).next_multiple_of(CREDITED_LEN),
            );
            let (Some((last_weights, weights)), Some((last_indexes, indexes))) = (
                weights[start..padded_end].as_chunks().0.split_last(),
                indexes[start..padded_end].as_chunks().0.split_last(),
            ) else {
                unreachable!("a span has a touch")
            };
            let is_in_span =
                i64x4::from_fn(simd, |lane| (CREDITED_LEN - lane) as i64).simd_gt((padded_end - end) as i64);
            let last_weights = is_in_span.select(f64x4::load_array_ref(simd, last_weights), f64x4::splat(simd, 0.0));
            // SAFETY: `read_indexes` has written the indexes, for a table of this length.
            unsafe {
                for (weights, indexes) in weights.iter().zip(indexes) {
                    credit_touches(f64x4::load_array_ref(simd, weights), rate, *indexes, table);
                }
                credit_touches(last_weights, rate, *last_indexes, table);
            }
            start = end;
        }
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.weights) + get_heap_bytes(&self.indexes) + get_heap_bytes(&self.spans)
    }
}

/// Writes the ages of `rows` to `output`, in whole blocks, and stops after one that reaches `min_age`. Returns the number
/// of the rows that it has read.
#[inline(always)]
fn unpack_ages<S: Simd>(
    simd: S,
    (source, rows, codes): (&Source, Range<usize>, &CodeColumns),
    decay: Decay,
    min_age: f64,
    output: &mut [f64],
) -> usize {
    const FLOAT_OFFSET: f64 = MAX_AGE as f64;
    let (column, main_codes) = (&source.timestamps, &codes.as_slice()[0].codes);
    let (mut code_address, code_stride) = (
        main_codes.bytes().as_ptr().wrapping_add(rows.start * main_codes.width() as usize / 8 + CACHE_LINE_BYTES),
        BLOCK_LEN / 8 * main_codes.width() as usize,
    );
    let (scale, base_age) = (-(column.scale() as f64), (decay.reference_time - column.base()) as f64);
    let (mut unpacker, mut len) = (WideUnpacker::new(simd, column, rows.start), 0);
    for block in output[..rows.len().next_multiple_of(BLOCK_LEN)].as_chunks_mut::<BLOCK_LEN>().0 {
        unpacker.prefetch_ahead(PREFETCH_BYTES);
        for output in block.as_chunks_mut().0 {
            let ticks = (unpacker.read_next_raw() | FLOAT_OFFSET.to_bits()).bitcast::<f64x8<S>>() - FLOAT_OFFSET;
            ticks.mul_add_precise(scale, base_age).store_array(output);
        }
        prefetch_address(code_address);
        (code_address, len) = (code_address.wrapping_add(code_stride), len + BLOCK_LEN);
        if block[BLOCK_LEN - 1] <= min_age {
            break;
        }
    }
    len.min(rows.len())
}

/// Fills the whole blocks of `output` with twice the table index of each row from `first_row` on. Every index is below
/// [`CodeColumns::count_indexes`], even past the last row.
#[inline(always)]
fn read_indexes<S: Simd>(simd: S, codes: &CodeColumns, first_row: usize, output: &mut [u32]) {
    let blocks = output.as_chunks_mut().0;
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

/// Adds each of `weights` times `rate`, which has one [`Rate`] twice, to the pair at its element of `indexes`.
///
/// # Safety
///
/// `table` must have two elements from each of `indexes` on.
#[inline(always)]
unsafe fn credit_touches<S: Simd>(weights: f64x4<S>, rate: f64x4<S>, indexes: [u32; CREDITED_LEN], table: &mut [i64]) {
    let (simd, offset) = (rate.simd, ROUNDING_OFFSET.to_bits() as i64);
    for (weights, indexes) in
        [weights.zip_low(weights), weights.zip_high(weights)].into_iter().zip(indexes.as_chunks::<2>().0)
    {
        let (low, high) = (weights.mul_add_precise(rate, ROUNDING_OFFSET).bitcast::<i64x4<S>>() - offset).split();
        for (credit, index) in [(low, indexes[0] as usize), (high, indexes[1] as usize)] {
            // SAFETY: the caller guarantees it.
            let sums = unsafe { table.get_unchecked_mut(index..index + 2) };
            (i64x2::from_slice(simd, sums) + credit).store_slice(sums);
        }
    }
}

/// Replaces the ages of `block` by weights, and returns those.
#[inline(always)]
fn weigh_block<S: Simd>(simd: S, decay: Decay, block: &mut [f64; WEIGHED_LEN]) -> [f64x8<S>; WEIGHED_VECTOR_COUNT] {
    let (vectors, mut ages) = (block.as_chunks_mut::<LANE_COUNT>().0, [f64x8::splat(simd, 0.0); WEIGHED_VECTOR_COUNT]);
    for (ages, vector) in ages.iter_mut().zip(&*vectors) {
        *ages = f64x8::load_array_ref(simd, vector);
    }
    let weights = decay.compute_vectors(simd, ages);
    for (weights, vector) in weights.iter().zip(vectors) {
        weights.store_array(vector);
    }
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
            [&mut *high_sums, &mut *low_sums].map(|sums| sums[LANE_COUNT..].as_chunks_mut::<WEIGHED_LEN>().0);
        for ((block, high_block), low_block) in ages.as_chunks_mut().0.iter_mut().zip(high_blocks).zip(low_blocks) {
            for (weights, start) in weigh_block(simd, decay, block).into_iter().zip([0, LANE_COUNT, 2 * LANE_COUNT]) {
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
