//! The two passes over one class of a user's touches. The first sums the weights in each conversion's window. The
//! second sums the rates of the conversions that each touch serves. Their memory does not grow with the touches.

use std::hint::select_unpredictable;

use super::super::grow_to;
use super::credit::Rate;
use super::decay::Decay;
use super::touches::Touches;
use super::windows::{Slab, SlabStart, Windows};
use crate::control::get_heap_bytes;
use crate::scan::{Grouper, Series};

/// Up to this many touches stay decoded between the passes.
const MAX_CACHED_TOUCHES: usize = 1 << 17;
/// More are decoded twice, about this many at a time.
const STREAMED_TOUCHES: usize = 256;
/// The most segments of a slab: of one that fits the first-level cache, and of a long one.
const SLAB_LENS: [usize; 2] = [512, 16_384];
/// Each slab visits every piece, so more pieces get long slabs.
const MAX_SHORT_SLAB_PIECE_COUNT: usize = 64;

#[derive(Clone, Default)]
pub(super) struct ClassPasses {
    slab: Slab,
    slab_len: usize,
    slab_starts: Vec<SlabStart>,
    touches: Touches,
    is_cached: bool,
    segment_sums: Vec<i128>,
    segment_rates: Vec<Rate>,
}

impl ClassPasses {
    /// Adds to each of `weight_sums` the number of touches in its window or, with `decay`, their fixed-point weights.
    /// Returns the number of touches that lie in any window.
    pub fn sum_weights(
        &mut self,
        (series, windows): (Series, &Windows),
        decay: Option<Decay>,
        grouper: &mut Grouper,
        weight_sums: &mut [i128],
    ) -> usize {
        let Self { slab, slab_len, slab_starts, touches, is_cached, segment_sums, .. } = self;
        *is_cached = 2 * weight_sums.len() <= SLAB_LENS[1] && series.count_rows() <= MAX_CACHED_TOUCHES;
        *slab_len = SLAB_LENS[usize::from(*is_cached || series.pieces.len() > MAX_SHORT_SLAB_PIECE_COUNT)];
        let max_len = if *is_cached { MAX_CACHED_TOUCHES } else { STREAMED_TOUCHES };
        let (mut start, mut total_weight, mut touch_count) = (SlabStart::default(), 0, 0);
        slab_starts.clear();
        while start.served.start < weight_sums.len() && !series.has_no_rows() {
            let next_start = slab.cut(windows, &start, *slab_len);
            grow_to(segment_sums, slab.len)[..slab.len].fill(0);
            touches.read((series, slab), decay, is_cached.then_some(grouper), max_len, |touches| {
                touch_count += touches.add_to_segments(decay.is_some(), segment_sums);
            });
            if touch_count > 0 {
                for (index, segment_sum) in segment_sums[..slab.len].iter().enumerate() {
                    let (conversion, is_end) = slab.get_edge(index);
                    total_weight += segment_sum;
                    weight_sums[conversion] += select_unpredictable(is_end, total_weight, -total_weight);
                }
                slab_starts.push(start);
            }
            start = next_start;
        }
        touch_count
    }

    /// Passes the touches of the preceding [`Self::sum_weights`] to `visit`, with their slab and the sum of `get_rate`
    /// over the conversions of each segment.
    #[inline]
    pub fn sum_rates(
        &mut self,
        (series, windows): (Series, &Windows),
        decay: Option<Decay>,
        grouper: &mut Grouper,
        get_rate: impl Fn(usize) -> Rate,
        mut visit: impl FnMut(&Touches, &Slab, &[Rate]),
    ) {
        let Self { slab, slab_len, slab_starts, touches, is_cached, segment_rates, .. } = self;
        // Decay gives earlier conversions larger rates. Going backward, the rates that leave the sum are the small ones.
        let mut rate_sum = CompensatedSum::default();
        for start in slab_starts.iter().rev() {
            if !*is_cached {
                slab.cut(windows, start, *slab_len);
            }
            for (index, segment_rate) in grow_to(segment_rates, slab.len)[..slab.len].iter_mut().enumerate().rev() {
                let (conversion, is_end) = slab.get_edge(index);
                let sign = f64::from(2 * i32::from(is_end) - 1);
                *segment_rate = rate_sum.add(get_rate(conversion).map(|rate| sign * rate));
            }
            if *is_cached {
                visit(touches, slab, segment_rates);
            } else {
                let visit_touches = |touches: &Touches| visit(touches, slab, segment_rates);
                touches.read((series, slab), decay, Some(grouper), STREAMED_TOUCHES, visit_touches);
            }
        }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.slab.memory_bytes()
            + get_heap_bytes(&self.segment_sums)
            + get_heap_bytes(&self.segment_rates)
            + get_heap_bytes(&self.slab_starts)
            + self.touches.memory_bytes()
    }
}

/// A sum that keeps its rounding errors, so that subtracting a large term restores the small ones.
#[derive(Default)]
pub(super) struct CompensatedSum {
    sum: Rate,
    error: Rate,
}

impl CompensatedSum {
    /// Adds `term` and returns the new sum.
    #[inline(always)]
    pub fn add(&mut self, term: Rate) -> Rate {
        std::array::from_fn(|index| {
            let (previous, sum) = (self.sum[index], self.sum[index] + term[index]);
            let rounded_term = sum - previous;
            self.sum[index] = sum;
            self.error[index] += (previous - (sum - rounded_term)) + (term[index] - rounded_term);
            sum + self.error[index]
        })
    }
}
