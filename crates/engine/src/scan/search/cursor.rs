//! A piece that searches shorten, instead of remembering where they were.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_model::query::UNBOUNDED_RANGE;

use crate::scan::events::source::Source;
use crate::scan::{EventRef, Piece};

/// The time of an event that does not exist. It exceeds any time plus any duration.
pub(crate) const NEVER: Timestamp = 2 * UNBOUNDED_RANGE.end;

/// The rows of a piece that searches have not skipped. The cursors of one user form a linked list.
#[derive(Clone, Copy)]
pub(crate) struct Cursor<'a> {
    pub source: &'a Source<'a>,
    /// The time of the first row, which need not match; [`NEVER`] if there is no row.
    pub first_time: Timestamp,
    pub last_time: Timestamp,
    /// No later cursor of the list has a row before this time. It exceeds [`NEVER`] at the end of the list.
    pub rest_time: Timestamp,
    pub start: u32,
    pub end: u32,
    pub next_index: u32,
    pub user: u32,
}

impl<'a> Cursor<'a> {
    #[inline]
    pub fn rows(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    /// Returns whether every row matches.
    #[inline]
    pub fn is_unfiltered(&self) -> bool {
        self.source.test.accepts_all()
    }

    /// The cursor must have a row.
    #[inline]
    pub fn to_piece(self) -> Piece<'a> {
        Piece::new(self.source, self.rows(), self.first_time, self.last_time)
    }

    /// Returns whether some row is before `time` and some other is not.
    #[inline]
    pub fn has_rows_around(&self, time: Timestamp) -> bool {
        (self.first_time < time) & (time <= self.last_time)
    }

    /// Returns the index of the user's next cursor, unless all the later ones start after `max_time`.
    #[inline]
    pub fn find_next_index(&self, max_time: Timestamp) -> Option<u32> {
        (self.rest_time <= max_time).then_some(self.next_index)
    }

    /// Returns the first or the last row, which must exist but need not match.
    #[inline]
    pub fn get_outer_row<const IS_FIRST: bool>(&self) -> EventRef<'a> {
        let (row, time) = if IS_FIRST { (self.start, self.first_time) } else { (self.end - 1, self.last_time) };
        EventRef { source: self.source, row: row as usize, time }
    }

    /// Returns the first match from `row`, or the last one before it.
    #[inline(always)]
    pub fn find_adjacent<const IS_FIRST: bool>(&self, row: usize) -> Option<EventRef<'a>> {
        let adjacent_row =
            if IS_FIRST { (row < self.rows().end).then_some(row) } else { (row > self.rows().start).then(|| row - 1) }?;
        if self.source.test.is_known_match(adjacent_row) {
            Some(EventRef { source: self.source, row: adjacent_row, time: self.source.timestamps.get(adjacent_row) })
        } else if IS_FIRST {
            self.to_piece().find_next(row)
        } else {
            self.to_piece().find_previous(row)
        }
    }

    /// Makes the result of [`Self::find_adjacent`] the first or the last row, and returns its time.
    #[inline(always)]
    pub fn cut_at<const IS_FIRST: bool>(&mut self, row: usize) -> Option<Timestamp> {
        let event = self.find_adjacent::<IS_FIRST>(row);
        match event {
            Some(event) if IS_FIRST => (self.start, self.first_time) = (event.row as u32, event.time),
            Some(event) => (self.end, self.last_time) = (event.row as u32 + 1, event.time),
            None => (self.start, self.first_time) = (self.end, NEVER),
        }
        Some(event?.time)
    }
}
