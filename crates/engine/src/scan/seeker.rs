//! Searches many sorted ranges of timestamps at once, one in each lane of a vector.
//!
//! One search is a chain of cache misses and mispredicted branches. Here every search reads one row per round, without
//! a branch, so the misses of different searches overlap.
//!
//! The row is interpolated between the bounds known so far, and then moved toward their middle by a margin that doubles
//! with each round. So a good guess is soon enclosed from both sides, within a cache line or two, and the search turns
//! into a bisection where timestamps are unevenly spread.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f64x8, u64x8};
use userseq_model::Timestamp;

use super::work_list::WorkList;
use super::{Cursor, simd};

const LANE_COUNT: usize = 8;
/// The searches that run together; their state fits the first-level cache.
const BLOCK_LEN: usize = 128;
/// The margin of the second round. The first has none.
const FIRST_MARGIN_ROWS: f64 = 4.0;
/// Later rounds mostly read cache lines that are already loaded.
const PREFETCH_ROUND_COUNT: usize = 3;
/// Integers of this many bits convert to floats and back with two cheap operations.
const FLOAT_BITS: u32 = f64::MANTISSA_DIGITS - 1;
const FLOAT_OFFSET: f64 = (1u64 << FLOAT_BITS) as f64;

/// A search for the first row at or after `time`, which must be later than the cursor's first row and not later than
/// its last.
#[derive(Clone, Copy)]
pub(crate) struct Seek {
    pub time: Timestamp,
    pub cursor_index: u32,
    /// The result.
    pub row: u32,
}

/// Sets the row of each of `seeks`.
pub(crate) fn seek_all(cursors: &[Cursor], seeks: &mut [Seek]) {
    if seeks.len() < LANE_COUNT / 2 {
        return seeks
            .iter_mut()
            .for_each(|seek| seek.row = seek_alone(&cursors[seek.cursor_index as usize], seek.time));
    }
    dispatch!(Level::new(), simd => {
        let (mut searches, mut open_indexes) = (Vec::with_capacity(BLOCK_LEN / LANE_COUNT), Vec::new());
        for seeks in seeks.chunks_mut(BLOCK_LEN) {
            for seeks in seeks.chunks(LANE_COUNT) {
                let mut search = VectorSearch::new(simd, cursors, seeks);
                search.choose_rows(0.0, true);
                searches.push(search);
            }
            open_indexes.extend(0..searches.len());
            let (mut margin, mut round_index) = (FIRST_MARGIN_ROWS, 1);
            while !open_indexes.is_empty() {
                open_indexes.update_and_retain(#[inline(always)] |index| {
                    let search = &mut searches[*index];
                    search.test_rows();
                    search.choose_rows(margin, round_index < PREFETCH_ROUND_COUNT)
                });
                (margin, round_index) = (2.0 * margin, round_index + 1);
            }
            for (seeks, search) in seeks.chunks_mut(LANE_COUNT).zip(&searches) {
                let rows = to_integers(search.high_rows).to_array();
                seeks.iter_mut().zip(rows).for_each(|(seek, row)| seek.row = row as u32);
            }
            searches.clear();
        }
    });
}

fn seek_alone(cursor: &Cursor, time: Timestamp) -> u32 {
    cursor.to_piece().seek(time) as u32
}

struct VectorSearch<S: Simd> {
    column_addresses: u64x8<S>,
    widths: f64x8<S>,
    masks: u64x8<S>,
    /// A raw value times its scale, plus its offset, is the row's *distance*: its time minus the time sought.
    scales: f64x8<S>,
    offsets: f64x8<S>,
    /// The last rows that are known to have a negative distance.
    low_rows: f64x8<S>,
    low_distances: f64x8<S>,
    /// The first rows that are known not to.
    high_rows: f64x8<S>,
    high_distances: f64x8<S>,
    /// The rows to read next, the addresses of their first bytes, and their first bits in these.
    rows: f64x8<S>,
    addresses: [u64; LANE_COUNT],
    shifts: u64x8<S>,
}

impl<S: Simd> VectorSearch<S> {
    #[inline(always)]
    fn new(simd: S, cursors: &[Cursor], seeks: &[Seek]) -> Self {
        let [mut addresses, mut widths, mut scales, mut starts, mut ends] = [[0; LANE_COUNT]; _];
        let [mut bases, mut targets, mut first_times, mut last_times] = [[0; LANE_COUNT]; _];
        for lane in 0..LANE_COUNT {
            let seek = &seeks[lane.min(seeks.len() - 1)];
            let cursor = &cursors[seek.cursor_index as usize];
            let (column, rows) = (&cursor.source.timestamps, cursor.rows());
            addresses[lane] = column.bytes().as_ptr().expose_provenance() as u64;
            let is_regular = rows.start + 1 < rows.end && rows.end <= column.len();
            if is_regular && (cursor.last_time - column.base()) >> FLOAT_BITS == 0 {
                (widths[lane], scales[lane], bases[lane]) =
                    (column.width().into(), column.scale(), column.base() as u64);
                (starts[lane], ends[lane], targets[lane]) = (rows.start as u64, rows.end as u64, seek.time as u64);
                (first_times[lane], last_times[lane]) = (cursor.first_time as u64, cursor.last_time as u64);
            } else {
                std::hint::cold_path();
                // The lane starts with adjacent bounds, and reads a constant.
                let row = u64::from(seek_alone(cursor, seek.time));
                (starts[lane], ends[lane], targets[lane], last_times[lane]) = (row.saturating_sub(1), row + 1, 1, 1);
            }
        }
        let (widths, bases) = (u64x8::load_array(simd, widths), u64x8::load_array(simd, bases));
        let targets = to_floats(u64x8::load_array(simd, targets) - bases);
        let max_masks = u64x8::splat(simd, (1 << FLOAT_BITS) - 1);
        let is_narrow = to_floats(widths).simd_lt(f64::from(FLOAT_BITS));
        Self {
            column_addresses: u64x8::load_array(simd, addresses),
            widths: to_floats(widths),
            masks: is_narrow.select((u64x8::splat(simd, 1) << (widths & 63)) - 1, max_masks),
            scales: to_floats(u64x8::load_array(simd, scales)),
            offsets: -targets,
            low_rows: to_floats(u64x8::load_array(simd, starts)),
            low_distances: to_floats(u64x8::load_array(simd, first_times) - bases) - targets,
            high_rows: to_floats(u64x8::load_array(simd, ends)) - 1.0,
            high_distances: to_floats(u64x8::load_array(simd, last_times) - bases) - targets,
            rows: f64x8::splat(simd, 0.0),
            addresses,
            shifts: u64x8::splat(simd, 0),
        }
    }

    /// Chooses the rows to read next, and returns whether some search is unfinished.
    #[inline(always)]
    fn choose_rows(&mut self, margin: f64, is_prefetched: bool) -> bool {
        let row_counts = self.high_rows - self.low_rows;
        let guesses = row_counts * self.low_distances / (self.low_distances - self.high_distances);
        let steps = (row_counts * 0.5).min(guesses + margin).max(guesses - margin).round_ties_even();
        // The comparison also replaces a NaN, so the rows stay within the bounds whatever the distances are.
        let steps = steps.simd_gt(1.0).select(steps, f64x8::splat(steps.simd, 1.0));
        self.rows = self.low_rows + steps.min(row_counts - 1.0).max(0.0);
        let bits = to_integers(self.rows * self.widths);
        (self.addresses, self.shifts) = ((self.column_addresses + (bits >> 3)).to_array(), bits & 7);
        if is_prefetched {
            for address in std::hint::black_box(&self.addresses) {
                simd::prefetch_address(*address as *const u8);
            }
        }
        row_counts.simd_gt(1.0).any_true()
    }

    /// Makes each chosen row a bound of its search.
    #[inline(always)]
    fn test_rows(&mut self) {
        let mut words = [0; LANE_COUNT];
        for (word, address) in words.iter_mut().zip(self.addresses) {
            // SAFETY: the address is that of a row between bounds that `new` checked against the column's length, or
            // the column's start, and more than eight bytes of padding follow a column. `seek_all` borrows the column.
            *word =
                u64::from_le(unsafe { std::ptr::with_exposed_provenance::<u64>(address as usize).read_unaligned() });
        }
        let raw_values = (u64x8::load_array(self.rows.simd, words) >> self.shifts) & self.masks;
        let distances = to_floats(raw_values).mul_add(self.scales, self.offsets);
        let is_low = distances.simd_lt(0.0);
        self.low_rows = is_low.select(self.rows, self.low_rows);
        self.low_distances = is_low.select(distances, self.low_distances);
        self.high_rows = is_low.select(self.high_rows, self.rows);
        self.high_distances = is_low.select(self.high_distances, distances);
    }
}

#[inline(always)]
fn to_floats<S: Simd>(integers: u64x8<S>) -> f64x8<S> {
    (integers | FLOAT_OFFSET.to_bits()).bitcast::<f64x8<S>>() - FLOAT_OFFSET
}

#[inline(always)]
fn to_integers<S: Simd>(floats: f64x8<S>) -> u64x8<S> {
    (floats + FLOAT_OFFSET).bitcast::<u64x8<S>>() ^ FLOAT_OFFSET.to_bits()
}
