//! Decodes the touches of a slab, and finds the segment of each.

use std::ops::Range;

use fearless_simd::{Level, dispatch};
use userseq_model::Timestamp;

use super::super::grow_to;
use super::decay::{Decay, WEIGHT_LANES, sum_weights};
use super::windows::Slab;
use crate::control::get_heap_bytes;
use crate::scan::{ChunkBuffer, Grouper, RawTimes, Series, rank_times};

/// Decoding this many rows between two windows costs less than searching for the second.
const MAX_GAP_ROWS: usize = 16;
/// Later rows are requested after this many weights, so that they arrive while the processor has work.
const WEIGHT_BLOCK_LEN: usize = 128;

/// Consecutive touches of one chunk in one segment, in time order.
#[derive(Clone, Copy, Default)]
pub(super) struct Span {
    pub segment: u32,
    start: u32,
    end: u32,
}

impl Span {
    #[inline(always)]
    pub fn get_indexes(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

/// Decoded touches. The lists keep their longest length, so that they are not filled before they are written.
#[derive(Clone, Default)]
pub(super) struct Touches {
    len: usize,
    pub groups: Vec<u32>,
    /// Every group is below this.
    pub group_count: usize,
    pub weights: Vec<f64>,
    spans: Vec<Span>,
    span_count: usize,
    ranks: Vec<u32>,
    chunk_times: ChunkBuffer<Timestamp>,
}

impl Touches {
    #[inline(always)]
    pub fn get_spans(&self) -> &[Span] {
        &self.spans[..self.span_count]
    }

    /// Passes the touches of `series` that serve a conversion in `slab` to `visit`, whenever `max_len` have been
    /// decoded and at the end. They have weights if `decay` is given, and groups if `grouper` is.
    #[inline]
    pub fn read(
        &mut self,
        (series, slab): (Series, &Slab),
        decay: Option<Decay>,
        mut grouper: Option<&mut Grouper>,
        max_len: usize,
        mut visit: impl FnMut(&Self),
    ) {
        (self.len, self.span_count) = (0, 0);
        for piece in series.pieces {
            let covered_times = &slab.covered_times[..];
            let covered_times = &covered_times[covered_times.partition_point(|times| times.end <= piece.first_time)..];
            let covered_times = &covered_times[..covered_times.partition_point(|times| times.start <= piece.last_time)];
            let (Some(first), Some(last)) = (covered_times.first(), covered_times.last()) else { continue };
            let all_rows = piece.find_rows(&(first.start..last.end));
            let has_gaps = covered_times.len() > 1 && all_rows.len() > MAX_GAP_ROWS * covered_times.len();
            for times in &covered_times[..if has_gaps { covered_times.len() } else { 1 }] {
                piece.for_each_chunk(if has_gaps { piece.find_rows(times) } else { all_rows.clone() }, |chunk| {
                    if self.len >= max_len {
                        visit(self);
                        (self.len, self.span_count) = (0, 0);
                    }
                    let end = self.len + chunk.len();
                    if let Some(grouper) = &mut grouper {
                        let groups = grouper.read_groups(chunk);
                        grow_to(&mut self.groups, end)[self.len..end].copy_from_slice(groups.as_slice());
                        self.group_count = groups.group_count;
                    }
                    let times = chunk.read_raw_times(&mut self.chunk_times);
                    if let Some(decay) = decay {
                        let weights = &mut grow_to(&mut self.weights, end + WEIGHT_LANES)[self.len..];
                        for (values, start) in
                            times.values.chunks(WEIGHT_BLOCK_LEN).zip((0..).step_by(WEIGHT_BLOCK_LEN))
                        {
                            chunk.prefetch_later_rows(start..start + WEIGHT_BLOCK_LEN, all_rows.end);
                            decay.compute_weights(times.with_values(values), &mut weights[start..]);
                        }
                    }
                    let spans = &mut grow_to(&mut self.spans, self.span_count + chunk.len() + 1)[self.span_count..];
                    self.span_count +=
                        cut_spans(times, self.len as u32, slab, grow_to(&mut self.ranks, chunk.len() + 1), spans);
                    self.len = end;
                });
            }
        }
        if self.len > 0 {
            visit(self);
        }
    }

    /// Adds to the sum of each touch's segment its fixed-point weight if `has_weights`, and otherwise 1. Returns their
    /// number.
    #[inline]
    pub fn add_to_segments(&self, has_weights: bool, segment_sums: &mut [i128]) -> usize {
        dispatch!(Level::new(), simd => {
            let mut touch_count = 0;
            for span in self.get_spans() {
                let (start, len) = (span.start as usize, span.get_indexes().len());
                let weight_sum = if has_weights { sum_weights(simd, &self.weights[start..], len) } else { len as i128 };
                segment_sums[span.segment as usize] += weight_sum;
                touch_count += len;
            }
            touch_count
        })
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.groups) + get_heap_bytes(&self.weights) + get_heap_bytes(&self.spans)
    }
}

/// Writes the spans of touches at the sorted `times`, which are numbered from `first_index`, and returns their count.
/// Touches that serve no conversion get none.
#[inline]
fn cut_spans(times: RawTimes, first_index: u32, slab: &Slab, ranks: &mut [u32], spans: &mut [Span]) -> usize {
    let (edge_times, len) = (&slab.edge_times[..slab.len], times.values.len());
    rank_times(edge_times, &[times.values[0], times.values[len - 1]], |value| times.to_time(*value) + 1, ranks);
    let (first_segment, edge_times) = (ranks[0], &edge_times[ranks[0] as usize..ranks[1] as usize]);
    let (mut span_count, is_covered) = (0, |segment: u32| !slab.get_served(segment as usize).is_empty());
    // The elements of the shorter list are searched for in the longer one.
    if len < edge_times.len() {
        rank_times(edge_times, times.values, |value| times.to_time(*value) + 1, ranks);
        for (rank, start) in ranks[..len].iter().zip(first_index..) {
            spans[span_count] = Span { segment: first_segment + rank, start, end: start + 1 };
            span_count += usize::from(is_covered(first_segment + rank));
        }
        return span_count;
    }
    times.count_until(edge_times, |time| time - 1, ranks);
    ranks[edge_times.len()] = len as u32;
    let mut start = first_index;
    for (rank, segment) in ranks[..=edge_times.len()].iter().zip(first_segment..) {
        let end = first_index + rank;
        spans[span_count] = Span { segment, start, end };
        span_count += usize::from((start < end) & is_covered(segment));
        start = end;
    }
    span_count
}
