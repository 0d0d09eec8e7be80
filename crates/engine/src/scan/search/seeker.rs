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
use crate::memory::abort_if_cancelled;
use crate::scan::{Cursor, simd};

const LANE_COUNT: usize = 8;
/// The searches that run together; their state fits the first-level cache.
const BLOCK_LEN: usize = 128;
/// The margin of the second round. The first has none.
const MIN_MARGIN_ROWS: f64 = 8.0;
const MARGIN_GROWTH: f64 = 2.0;
/// Interpolation ends when the bounds are this close, since a round of bisection is cheaper.
const BISECTED_ROWS: u32 = 32;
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
    run_seeks(cursors, seeks, 0.0);
}

/// Like [`seek_all`], for rows that are probably close to an end of their cursors.
pub(crate) fn seek_near_ends(cursors: &[Cursor], seeks: &mut [Seek]) {
    run_seeks(cursors, seeks, 0.75 * f64::from(BISECTED_ROWS));
}

fn run_seeks(cursors: &[Cursor], seeks: &mut [Seek], first_margin: f64) {
    abort_if_cancelled();
    if seeks.len() < LANE_COUNT {
        return seeks
            .iter_mut()
            .for_each(|seek| seek.row = seek_alone(&cursors[seek.cursor_index as usize], seek.time));
    }
    dispatch!(Level::new(), simd => {
        let mut searches = Vec::with_capacity(seeks.len().min(BLOCK_LEN).div_ceil(LANE_COUNT));
        let (mut inputs, mut open_indexes) = (Vec::new(), Vec::with_capacity(searches.capacity()));
        for seeks in seeks.chunks_mut(BLOCK_LEN) {
            let (seek_vectors, other_seeks) = seeks.as_chunks_mut::<LANE_COUNT>();
            let padded_seeks = other_seeks.last().map(|last| std::array::from_fn(|lane| *other_seeks.get(lane).unwrap_or(last)));
            inputs.resize(seek_vectors.len() + usize::from(padded_seeks.is_some()), SearchInput::default());
            for (seeks, input) in seek_vectors.iter().chain(&padded_seeks).zip(&mut inputs) {
                for (lane, seek) in seeks.iter().enumerate() {
                    input.set_lane(lane, &cursors[seek.cursor_index as usize], seek.time);
                }
            }
            // A vector load stalls on lanes that were only just stored, so the inputs are read in a second pass.
            for input in &inputs {
                let search = VectorSearch::new(simd, input);
                open_indexes.push_if(search.is_wider_than(BISECTED_ROWS), searches.len());
                searches.push(search);
            }
            // Each pass is a short chain of dependent instructions, so the processor overlaps several vectors.
            let mut margin = first_margin;
            while !open_indexes.is_empty() {
                for index in &open_indexes {
                    searches[*index].guess_rows(margin);
                }
                open_indexes.update_and_retain(#[inline(always)] |index| {
                    searches[*index].test_guesses();
                    searches[*index].is_wider_than(BISECTED_ROWS)
                });
                margin = MIN_MARGIN_ROWS.max(MARGIN_GROWTH * margin);
            }
            for level in (0..BISECTED_ROWS.ilog2()).rev() {
                for search in &mut searches {
                    search.locate_rows((search.low_rows + f64::from(1 << level)).min(search.high_rows));
                }
                for search in &mut searches {
                    search.low_rows = search.read_values().simd_lt(search.targets).select(search.rows, search.low_rows);
                }
            }
            seek_vectors.iter_mut().zip(&searches).for_each(#[inline(always)] |(seeks, search)| search.write_rows(seeks));
            searches[searches.len() - 1].write_rows(other_seeks);
            searches.clear();
        }
    });
}

fn seek_alone(cursor: &Cursor, time: Timestamp) -> u32 {
    cursor.to_piece().seek(time) as u32
}

/// Per lane: the parameters of a column, of a cursor in it, and the time sought.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct SearchInput {
    addresses: [u64; LANE_COUNT],
    widths: [u64; LANE_COUNT],
    scales: [u64; LANE_COUNT],
    bases: [u64; LANE_COUNT],
    starts: [u64; LANE_COUNT],
    ends: [u64; LANE_COUNT],
    first_times: [u64; LANE_COUNT],
    last_times: [u64; LANE_COUNT],
    times: [u64; LANE_COUNT],
}

impl SearchInput {
    #[inline(always)]
    fn set_lane(&mut self, lane: usize, cursor: &Cursor, time: Timestamp) {
        let (column, rows) = (&cursor.source.timestamps, cursor.rows());
        self.addresses[lane] = column.bytes().as_ptr().expose_provenance() as u64;
        (self.scales[lane], self.bases[lane]) = (column.scale(), column.base() as u64);
        (self.first_times[lane], self.last_times[lane]) = (cursor.first_time as u64, cursor.last_time as u64);
        if !rows.is_empty() && rows.end <= column.len() && (cursor.last_time - column.base()) >> FLOAT_BITS == 0 {
            (self.starts[lane], self.ends[lane]) = (rows.start as u64, rows.end as u64);
            (self.widths[lane], self.times[lane]) = (column.width().into(), time as u64);
        } else {
            std::hint::cold_path();
            // The lane starts with adjacent bounds, and reads a constant that equals its target.
            let row = u64::from(seek_alone(cursor, time));
            (self.starts[lane], self.ends[lane]) = (row.saturating_sub(1), row + 1);
            (self.widths[lane], self.times[lane]) = (0, column.base() as u64);
        }
    }
}

/// A *value* is the raw form of a timestamp plus [`FLOAT_OFFSET`].
struct VectorSearch<S: Simd> {
    column_addresses: u64x8<S>,
    widths: f64x8<S>,
    masks: u64x8<S>,
    /// The least value that is not before the time sought.
    targets: f64x8<S>,
    /// The last rows that are known to be below the target, and estimates of their values.
    low_rows: f64x8<S>,
    low_values: f64x8<S>,
    /// The first rows that are known not to be.
    high_rows: f64x8<S>,
    high_values: f64x8<S>,
    /// The rows to read next, the addresses of their first bytes, and their first bits in these.
    rows: f64x8<S>,
    addresses: [u64; LANE_COUNT],
    shifts: u64x8<S>,
}

impl<S: Simd> VectorSearch<S> {
    #[inline(always)]
    fn new(simd: S, input: &SearchInput) -> Self {
        let SearchInput { addresses, widths, scales, bases, starts, ends, first_times, last_times, times } = *input;
        let (widths, bases) = (u64x8::load_array(simd, widths), u64x8::load_array(simd, bases));
        let scales = to_floats(u64x8::load_array(simd, scales));
        let inverse_scales = scales.recip();
        let is_narrow = to_floats(widths).simd_lt(f64::from(FLOAT_BITS));
        Self {
            column_addresses: u64x8::load_array(simd, addresses),
            widths: to_floats(widths),
            masks: (u64x8::splat(simd, 1) << is_narrow.select(widths, u64x8::splat(simd, FLOAT_BITS.into()))) - 1,
            // The quotient of two integers of this size is rounded to a whole number only if it is one.
            targets: (to_floats(u64x8::load_array(simd, times) - bases) / scales).ceil() + FLOAT_OFFSET,
            low_rows: to_floats(u64x8::load_array(simd, starts)),
            low_values: to_floats(u64x8::load_array(simd, first_times) - bases).mul_add(inverse_scales, FLOAT_OFFSET),
            high_rows: to_floats(u64x8::load_array(simd, ends)) - 1.0,
            high_values: to_floats(u64x8::load_array(simd, last_times) - bases).mul_add(inverse_scales, FLOAT_OFFSET),
            rows: f64x8::splat(simd, 0.0),
            addresses,
            shifts: u64x8::splat(simd, 0),
        }
    }

    #[inline(always)]
    fn is_wider_than(&self, row_count: u32) -> bool {
        (self.high_rows - self.low_rows).simd_gt(f64::from(row_count)).any_true()
    }

    #[inline(always)]
    fn write_rows(&self, seeks: &mut [Seek]) {
        let rows = to_integers(self.low_rows + 1.0).to_array();
        seeks.iter_mut().zip(rows).for_each(|(seek, row)| seek.row = row as u32);
    }

    /// Chooses the rows to read next, and starts loading them.
    #[inline(always)]
    fn guess_rows(&mut self, margin: f64) {
        let row_counts = self.high_rows - self.low_rows;
        let guesses = row_counts * (self.targets - self.low_values) / (self.high_values - self.low_values).max(1.0);
        let steps = (row_counts * 0.5).min(guesses + margin).max(guesses - margin).round_ties_even();
        // The comparison also replaces a NaN, so the rows stay within the bounds whatever the values are.
        self.locate_rows(steps.simd_gt(0.0).select(self.low_rows + steps, self.low_rows).min(self.high_rows));
        for address in std::hint::black_box(&self.addresses) {
            simd::prefetch_address(*address as *const u8);
        }
    }

    /// Makes each guessed row a bound of its search.
    #[inline(always)]
    fn test_guesses(&mut self) {
        let values = self.read_values();
        let is_low = values.simd_lt(self.targets) | self.rows.simd_eq(self.low_rows);
        self.low_rows = is_low.select(self.rows, self.low_rows);
        self.low_values = is_low.select(values, self.low_values);
        self.high_rows = is_low.select(self.high_rows, self.rows);
        self.high_values = is_low.select(self.high_values, values);
    }

    /// `rows` must lie within the bounds.
    #[inline(always)]
    fn locate_rows(&mut self, rows: f64x8<S>) {
        let bits = rows.mul_add(self.widths, FLOAT_OFFSET).bitcast::<u64x8<S>>() ^ FLOAT_OFFSET.to_bits();
        (self.rows, self.addresses, self.shifts) = (rows, (self.column_addresses + (bits >> 3)).to_array(), bits & 7);
    }

    /// Returns the values of the rows that were located last.
    #[inline(always)]
    fn read_values(&self) -> f64x8<S> {
        let mut words = [0; LANE_COUNT];
        for (word, address) in words.iter_mut().zip(&self.addresses) {
            let pointer = std::ptr::with_exposed_provenance::<u64>(*address as usize);
            // SAFETY: the address is that of a row between bounds that `set_lane` checked against the column's length, or
            // the column's start, and more than eight bytes of padding follow a column. `run_seeks` borrows the column.
            *word = u64::from_le(unsafe { pointer.read_unaligned() });
        }
        let raw_values = (u64x8::load_array(self.rows.simd, words) >> self.shifts) & self.masks;
        (raw_values | FLOAT_OFFSET.to_bits()).bitcast()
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
