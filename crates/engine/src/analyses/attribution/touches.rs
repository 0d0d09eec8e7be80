//! Reads one class of a user's touches and cuts it into *segments* at the edges of the conversions' windows.
//!
//! All touches of a segment serve the same conversions. Segments depend only on the events, not on how runs divide
//! them, so floating-point work done per segment gives the same bits on every replica.

use std::hint::select_unpredictable;
use std::ops::Range;

use userseq_model::Timestamp;

use super::decay::Decay;
use super::tier::Conversion;
use crate::control::get_heap_bytes;
use crate::scan::{ChunkBuffer, Grouper, Groups, Piece, Series, SortedRuns, simd};

/// Weights are summed as integers with this many fraction bits.
const WEIGHT_BITS: u32 = 50;
/// This many weights can be summed in 64 bits.
const WEIGHTS_PER_SUM: usize = 1 << (62 - WEIGHT_BITS);

/// Weights are computed this many at a time, so that no span ends in a scalar loop.
const WEIGHT_LANES: usize = 16;

/// The touches from one boundary to the next.
#[derive(Clone, Copy)]
pub(super) struct Segment {
    pub touch_count: usize,
    /// The time of the latest touch, which has the weight 1.
    pub last_time: Timestamp,
    weight_sum: u128,
}

impl Segment {
    pub fn get_weight_sum(&self) -> f64 {
        self.weight_sum as f64 / (1u64 << WEIGHT_BITS) as f64
    }
}

/// Consecutive touches of one piece in one segment.
#[derive(Clone)]
pub(super) struct Span {
    piece_index: usize,
    pub segment: usize,
    pub touches: Range<usize>,
}

/// The touches of one conversion in this class.
#[derive(Clone)]
pub(super) struct Window {
    /// The segments before the conversion's own time.
    pub earlier_segments: Range<usize>,
    /// The segment at the conversion's own time, if it has touches.
    pub tied_segment: Option<usize>,
}

#[derive(Clone, Default)]
pub(super) struct ClassTouches {
    /// The segments that have touches, in time order.
    pub segments: Vec<Segment>,
    /// Per conversion.
    pub windows: Vec<Window>,
    pub spans: Vec<Span>,
    /// Per touch: the code of its group.
    codes: Vec<u32>,
    /// Per touch: its time, which [`Self::compute_weights`] replaces by the bits of its weight.
    pub times_or_weights: Vec<i64>,
    boundary_runs: SortedRuns<Timestamp>,
    boundaries: Vec<Timestamp>,
    /// For each boundary, the number of segments with touches before it.
    segment_ranks: Vec<usize>,
    /// The union of the windows.
    covered_times: Vec<Range<Timestamp>>,
    chunk_times: ChunkBuffer<Timestamp>,
}

impl ClassTouches {
    pub fn read(&mut self, series: Series, conversions: &[Conversion], lookback: i64, grouper: &mut Grouper) {
        self.find_boundaries(conversions, lookback);
        self.segments
            .splice(.., self.boundaries.iter().map(|time| Segment { touch_count: 0, last_time: *time, weight_sum: 0 }));
        self.spans.clear();
        self.codes.clear();
        self.times_or_weights.clear();
        self.codes.reserve(series.count_rows());
        self.times_or_weights.reserve(series.count_rows() + WEIGHT_LANES);
        series.pieces.iter().enumerate().for_each(|(index, piece)| self.read_piece(index, piece, grouper));
        self.drop_empty_segments();
        self.find_windows(conversions, lookback);
    }

    /// Returns the groups of the touches of `span`, given the `series` that was read.
    #[inline]
    pub fn get_groups<'a>(&'a self, span: &Span, series: Series<'a>, grouper: &Grouper) -> Groups<'a> {
        grouper.restore_groups(series.pieces[span.piece_index].source, &self.codes[span.touches.clone()])
    }

    fn find_boundaries(&mut self, conversions: &[Conversion], lookback: i64) {
        let windows = conversions.iter().map(|conversion| conversion.get_window(lookback));
        let runs = &mut self.boundary_runs;
        runs.clear();
        runs.add_run(windows.clone().map(|window| window.start));
        let tied_conversions = conversions.chunk_by(|left, right| left.time() == right.time());
        runs.add_run(tied_conversions.flat_map(|tied| [tied[0].time(), tied[0].time() + 1]));
        self.boundaries.clear();
        self.boundaries.extend_from_slice(runs.merge(|time| *time));
        self.boundaries.dedup();
        self.covered_times.clear();
        for window in windows {
            match self.covered_times.last_mut() {
                Some(times) if window.start <= times.end => times.end = window.end,
                _ => self.covered_times.push(window),
            }
        }
    }

    fn read_piece(&mut self, piece_index: usize, piece: &Piece, grouper: &mut Grouper) {
        let mut index = self.times_or_weights.len();
        let covered_times =
            &self.covered_times[self.covered_times.partition_point(|times| times.end <= piece.first_time)..];
        for times in covered_times.iter().take_while(|times| times.start <= piece.last_time) {
            piece.for_each_chunk(piece.find_rows(times), |chunk| {
                self.times_or_weights.extend_from_slice(chunk.read_timestamps(&mut self.chunk_times));
                self.codes.extend_from_slice(grouper.read_groups(chunk).get_codes());
            });
        }
        let mut segment = self.boundaries.partition_point(|time| *time <= piece.first_time).saturating_sub(1);
        while let Some(first_time) = self.times_or_weights.get(index) {
            segment += simd::count_before(&self.boundaries[segment + 1..], first_time + 1);
            let end = index + simd::count_before(&self.times_or_weights[index..], self.boundaries[segment + 1]);
            let Segment { touch_count, last_time, .. } = &mut self.segments[segment];
            *touch_count += end - index;
            *last_time = self.times_or_weights[end - 1].max(*last_time);
            self.spans.push(Span { piece_index, segment, touches: index..end });
            index = end;
        }
    }

    fn drop_empty_segments(&mut self) {
        let mut rank = 0;
        self.segment_ranks.clear();
        for index in 0..self.segments.len() {
            self.segment_ranks.push(rank);
            self.segments[rank] = self.segments[index];
            rank += usize::from(self.segments[index].touch_count > 0);
        }
        self.segments.truncate(rank);
        self.spans.iter_mut().for_each(|span| span.segment = self.segment_ranks[span.segment]);
    }

    fn find_windows(&mut self, conversions: &[Conversion], lookback: i64) {
        let (mut start_index, mut tied_index) = (0, 0);
        let windows = conversions.iter().map(|conversion| {
            let times = conversion.get_window(lookback);
            start_index += simd::count_before(&self.boundaries[start_index..], times.start);
            tied_index += simd::count_before(&self.boundaries[tied_index..], conversion.time());
            let [start, tied, end] = [start_index, tied_index, tied_index + 1].map(|index| self.segment_ranks[index]);
            Window {
                earlier_segments: start.min(tied)..tied,
                tied_segment: (!times.is_empty() && tied < end).then_some(tied),
            }
        });
        self.windows.splice(.., windows);
    }

    /// Weighs each touch by its age at the latest touch of its segment, and sums the weights of each segment.
    pub fn compute_weights(&mut self, decay: Decay) {
        self.times_or_weights.extend([0; WEIGHT_LANES]);
        let Self { segments, spans, times_or_weights, .. } = self;
        simd::vectorize(
            #[inline(always)]
            || {
                for Span { segment, touches, .. } in spans.iter() {
                    let Segment { last_time, weight_sum, .. } = &mut segments[*segment];
                    for start in touches.clone().step_by(WEIGHTS_PER_SUM) {
                        let len = WEIGHTS_PER_SUM.min(touches.end - start);
                        *weight_sum +=
                            replace_by_weights(&mut times_or_weights[start..], len, *last_time, decay) as u128;
                    }
                }
            },
        );
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.segments)
            + get_heap_bytes(&self.windows)
            + get_heap_bytes(&self.spans)
            + get_heap_bytes(&self.codes)
            + get_heap_bytes(&self.times_or_weights)
            + get_heap_bytes(&self.boundaries)
            + get_heap_bytes(&self.segment_ranks)
            + get_heap_bytes(&self.covered_times)
            + self.boundary_runs.memory_bytes()
    }
}

/// Replaces the first `len` of `times` by the bits of their weights at `last_time`, and returns the weights' sum in
/// fixed point. At least [`WEIGHT_LANES`] more elements must follow; they keep their values.
#[inline(always)]
fn replace_by_weights(times: &mut [i64], len: usize, last_time: Timestamp, decay: Decay) -> i64 {
    let mut sums = [0; WEIGHT_LANES];
    for (index, lanes) in times.as_chunks_mut::<WEIGHT_LANES>().0[..len.div_ceil(WEIGHT_LANES)].iter_mut().enumerate() {
        let used_count = len - index * WEIGHT_LANES;
        for lane in 0..WEIGHT_LANES {
            let (weight, is_used) = (decay.get_weight(last_time.wrapping_sub(lanes[lane])), lane < used_count);
            sums[lane] +=
                select_unpredictable(is_used, simd::round_to_integer(weight * (1u64 << WEIGHT_BITS) as f64), 0);
            lanes[lane] = select_unpredictable(is_used, weight.to_bits() as i64, lanes[lane]);
        }
    }
    sums.iter().sum()
}
