//! Searches many sorted ranges of timestamps at once.
//!
//! One search is a chain of cache misses and mispredicted branches. Here every search takes one branch-free step per
//! round and prefetches the rows of its next, so the misses of different searches overlap.

use std::hint::select_unpredictable;

use userseq_model::Timestamp;
use userseq_storage::PackedColumn;

use super::simd::{prefetch_row, round_to_integer};
use super::work_list::WorkList;

/// A round tests the two ends of a window of this many rows, which lie in adjacent cache lines.
pub(super) const WINDOW_ROWS: u32 = 16;
/// Later rounds bisect, which bounds the work on unevenly spread timestamps.
const INTERPOLATION_ROUND_COUNT: usize = 4;

/// The state of one search: `low_time < target <= high_time`. The search ends when the two rows are adjacent.
#[derive(Clone, Copy)]
pub(super) struct Bracket<'a> {
    pub timestamps: &'a PackedColumn<'a>,
    pub target: Timestamp,
    pub low_time: Timestamp,
    pub high_time: Timestamp,
    pub low_row: u32,
    pub high_row: u32,
    /// Identifies the search to the caller.
    pub cursor_index: u32,
}

/// The buffers of [`Self::close_brackets`].
#[derive(Default)]
pub(super) struct BracketSearch {
    /// The index of each bracket that is wider than a window, and the first row of its next window.
    wide: Vec<(u32, u32)>,
    /// The indexes of the brackets whose rows were not adjacent at the start.
    open: Vec<u32>,
}

impl BracketSearch {
    /// Narrows each of `brackets` to adjacent rows.
    #[inline(always)]
    pub fn close_brackets(&mut self, brackets: &mut [Bracket]) {
        let Self { wide, open } = self;
        open.clear();
        for (bracket, index) in brackets.iter().zip(0..) {
            open.push_if(bracket.row_count() > 1, index);
        }
        for &index in &*open {
            let bracket = &brackets[index as usize];
            wide.push_if(bracket.row_count() > WINDOW_ROWS, (index, bracket.prefetch_window(true)));
        }
        let mut round_count = 0;
        while !wide.is_empty() {
            round_count += 1;
            wide.update_and_retain(
                #[inline(always)]
                |(index, row)| {
                    let bracket = &mut brackets[*index as usize];
                    bracket.test_window(*row);
                    *row = bracket.prefetch_window(round_count < INTERPOLATION_ROUND_COUNT);
                    bracket.row_count() > WINDOW_ROWS
                },
            );
        }
        for &index in &*open {
            let bracket = &mut brackets[index as usize];
            let row =
                search_window(bracket.timestamps, bracket.low_row as usize, bracket.high_row as usize, bracket.target);
            (bracket.low_time, bracket.high_time) = (bracket.timestamps.get(row - 1), bracket.timestamps.get(row));
            (bracket.low_row, bracket.high_row) = (row as u32 - 1, row as u32);
        }
    }
}

impl Bracket<'_> {
    #[inline(always)]
    fn row_count(&self) -> u32 {
        self.high_row - self.low_row
    }

    /// Chooses the next window, starts loading it, and returns its first row.
    #[inline(always)]
    fn prefetch_window(&self, is_interpolated: bool) -> u32 {
        let fraction = match is_interpolated {
            true => (self.target - self.low_time) as f64 / (self.high_time - self.low_time) as f64,
            false => 0.5,
        };
        let (row_count, window_rows) = (i64::from(self.row_count()), i64::from(WINDOW_ROWS));
        let offset = round_to_integer(fraction * row_count as f64) - window_rows / 2;
        let row = self.low_row + offset.min(row_count - window_rows).max(0) as u32;
        prefetch_row(self.timestamps, row as usize);
        prefetch_row(self.timestamps, (row + WINDOW_ROWS + 1) as usize);
        row
    }

    /// Narrows the bracket to the window that starts at `first_row`, or to the rows on one side of it.
    #[inline(always)]
    fn test_window(&mut self, first_row: u32) {
        let last_row = first_row + WINDOW_ROWS;
        let first = (first_row, self.timestamps.get(first_row as usize));
        let last = (last_row, self.timestamps.get(last_row as usize));
        let (is_after_first, is_after_last) = (first.1 < self.target, last.1 < self.target);
        let low = select_unpredictable(is_after_first, first, (self.low_row, self.low_time));
        let high = select_unpredictable(is_after_last, (self.high_row, self.high_time), last);
        (self.low_row, self.low_time) = select_unpredictable(is_after_last, last, low);
        (self.high_row, self.high_time) = select_unpredictable(is_after_first, high, first);
    }
}

/// Returns the first row at or after `target`, given that it follows `low_row` by at most [`WINDOW_ROWS`] and is not
/// after `high_row`.
#[inline(always)]
pub(super) fn search_window(
    timestamps: &PackedColumn,
    mut low_row: usize,
    high_row: usize,
    target: Timestamp,
) -> usize {
    for level in (0..WINDOW_ROWS.ilog2()).rev() {
        let row = high_row.min(low_row + (1 << level));
        low_row = select_unpredictable(timestamps.get(row) < target, row, low_row);
    }
    low_row + 1
}
