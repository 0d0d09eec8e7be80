//! Loads a user's rows into the cache while earlier users are scanned.
//!
//! A search costs a few nanoseconds of work but a hundred of waiting for memory. Rows are guessed from the first and
//! last time of a piece alone, so a wrong guess costs only that wait.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_storage::PackedColumn;

use super::source::{FieldColumn, Source};
use crate::scan::conditions::filter::{MASK_ROWS, RowTest};
use crate::scan::simd::{interpolate_row, prefetch_row, prefetch_rows};
use crate::scan::{Cursor, EventRef, Piece, Series};

/// The rows to load on each side of the guessed result of a search.
const MIN_SEARCH_MARGIN_ROWS: usize = 20;
const MAX_SEARCH_MARGIN_ROWS: usize = 96;
/// The guess is less exact in a longer piece.
const ROWS_PER_MARGIN_ROW: usize = 64;

impl Series<'_> {
    /// Prepares for many searches in `times`, and for reading the events between them.
    #[inline]
    pub fn prefetch_times(self, times: &Range<Timestamp>) {
        const MAX_ROWS: usize = 2048;
        for piece in self.pieces {
            let start = piece.guess_row(times.start);
            let rows = start..piece.guess_row(times.end).min(start + MAX_ROWS);
            prefetch_rows(&piece.source.timestamps, rows.clone());
            piece.source.prefetch_values(rows);
        }
    }

    /// Prepares for a search for `time`, and for reading the event found.
    #[inline]
    pub fn prefetch_search(self, time: Timestamp) {
        for piece in self.pieces {
            let (rows, row) = (piece.rows(), piece.guess_row(time));
            let is_at_end = row == rows.start || row == rows.end;
            let margin = if is_at_end {
                1
            } else {
                (MIN_SEARCH_MARGIN_ROWS + rows.len() / ROWS_PER_MARGIN_ROW).min(MAX_SEARCH_MARGIN_ROWS)
            };
            let rows = row.saturating_sub(margin).max(rows.start)..(row + margin).min(rows.end);
            if !is_at_end || !piece.is_unfiltered() {
                prefetch_rows(&piece.source.timestamps, rows.clone());
            }
            piece.source.prefetch_values(rows);
        }
    }

    /// Prepares for reading the events from the first row on.
    #[inline]
    pub fn prefetch_stream(self, reads_timestamps: bool) {
        /// Decoding loads this far ahead by itself.
        const MAX_ROWS: usize = 1536;
        for piece in self.pieces {
            let rows = piece.rows().start..piece.rows().end.min(piece.rows().start + MAX_ROWS);
            if reads_timestamps {
                prefetch_rows(&piece.source.timestamps, rows.clone());
            }
            piece.source.prefetch_values(rows);
        }
    }
}

impl EventRef<'_> {
    /// Prepares for reading the events up to `row_count` rows away, after a search has found this one.
    #[inline]
    pub fn prefetch_neighbors(&self, row_count: usize) {
        for row in [self.row.saturating_sub(row_count), self.row + row_count] {
            prefetch_row(&self.source.timestamps, row);
            Self { row, ..*self }.prefetch_fields(self.source.fields.len());
        }
    }

    /// Prepares for reading the first `field_count` fields.
    #[inline]
    pub fn prefetch_fields(&self, field_count: usize) {
        for field in &self.source.fields[..field_count] {
            if let FieldColumn::Text { codes: column, .. } | FieldColumn::Numbers { values: column, .. } = field {
                prefetch_row(column, self.row);
            }
        }
    }
}

impl Cursor<'_> {
    /// Prepares for reading about `row_count` events from the first row on, or from the last row back.
    #[inline(always)]
    pub fn prefetch_outer_rows<const IS_FIRST: bool>(&self, row_count: usize) {
        let move_inward =
            |count: usize| if IS_FIRST { self.rows().start + count } else { self.rows().end.saturating_sub(count) };
        prefetch_row(&self.source.timestamps, move_inward(2 * row_count));
        if let Some(FieldColumn::Text { codes, .. }) = self.source.fields.last() {
            prefetch_row(codes, move_inward(row_count / 2));
        }
    }

    /// Prepares for a search for a match near `row`.
    #[inline(always)]
    pub fn prefetch_test(&self, row: usize) {
        self.source.test.prefetch_row(row);
    }
}

impl Piece<'_> {
    #[inline]
    fn guess_row(&self, time: Timestamp) -> usize {
        if time <= self.first_time {
            self.rows().start
        } else if time > self.last_time {
            self.rows().end
        } else {
            interpolate_row(&self.rows(), &(self.first_time..self.last_time), time).min(self.rows().end)
        }
    }
}

impl Source<'_> {
    /// Prepares for reading the fields of `row`.
    #[inline(always)]
    pub fn prefetch_fields(&self, row: usize) {
        EventRef { source: self, row, time: 0 }.prefetch_fields(self.fields.len());
    }

    /// Prepares for reading the key of `row`, and for testing it.
    #[inline(always)]
    pub fn prefetch_key(&self, row: usize) {
        if let FieldColumn::Text { codes: column, .. } | FieldColumn::Numbers { values: column, .. } = self.get_key() {
            prefetch_row(column, row);
        }
        self.test.prefetch_row(row);
    }

    /// Loads the fields of scattered `rows`.
    #[inline]
    pub fn prefetch_listed_values(&self, rows: &[u32]) {
        for field in &*self.fields {
            if let FieldColumn::Text { codes: column, .. } | FieldColumn::Numbers { values: column, .. } = field {
                rows.iter().for_each(|row| prefetch_row(column, *row as usize));
            }
        }
    }

    /// Loads the fields of `rows`, and the columns that decide whether they match.
    #[inline]
    pub fn prefetch_values(&self, rows: Range<usize>) {
        for field in &*self.fields {
            if let FieldColumn::Text { codes: column, .. } | FieldColumn::Numbers { values: column, .. } = field {
                prefetch_rows(column, rows.clone());
            }
        }
        if !self.test.accepts_all() {
            self.test.prefetch(rows);
        }
    }
}

impl RowTest<'_> {
    /// Prepares for testing `rows`.
    #[inline]
    pub fn prefetch(&self, rows: Range<usize>) {
        self.for_each_column(&|column| prefetch_rows(column, rows.clone()));
    }

    /// Prepares for a search for the first match from `row`.
    #[inline(always)]
    pub fn prefetch_row(&self, row: usize) {
        let prefetch_column = |column: &PackedColumn| {
            prefetch_row(column, row);
            prefetch_row(column, row + MASK_ROWS);
        };
        match self {
            Self::ByteCodes(test) => prefetch_column(&test.codes),
            Self::Constant(_) => {}
            _ => self.for_each_column(&prefetch_column),
        }
    }

    fn for_each_column(&self, visit: &impl Fn(&PackedColumn)) {
        match self {
            Self::Constant(_) | Self::Listed(_) => {}
            Self::ByteCodes(test) => visit(&test.codes),
            Self::Codes { codes: column, .. } | Self::Numbers { values: column, .. } => visit(column),
            Self::Decimals { decimals, .. } => visit(&decimals.values),
            Self::All(tests) => tests.iter().for_each(|test| test.for_each_column(visit)),
            Self::Not(test) => test.for_each_column(visit),
        }
    }
}
