//! Decodes a series into one list in event order, for the analyses that need every event's neighbours.

use std::ops::Range;

use userseq_model::Timestamp;

use crate::memory::sort_charged;
use crate::scan::{EventRef, Series, SortedRuns};

/// The rows of each piece that are listed at a time.
const PART_ROWS: usize = 2048;
/// A part with more rows than this in all pieces together takes fewer of each, down to a minimum.
const MAX_TOTAL_PART_ROWS: usize = 128 * PART_ROWS;
const MIN_PART_ROWS: usize = 128;

/// An event of a series that borrows nothing, so that buffers of them outlive a user.
#[derive(Clone, Copy)]
pub(crate) struct ListedEvent {
    pub time: Timestamp,
    piece_index: u32,
    row: u32,
}

impl ListedEvent {
    /// Returns the index of its piece in the series that it was listed from.
    #[inline]
    pub fn piece_index(&self) -> usize {
        self.piece_index as usize
    }

    /// Returns the event, given the `series` that it was listed from.
    #[inline]
    pub fn resolve<'a>(&self, series: Series<'a>) -> EventRef<'a> {
        EventRef { source: series.pieces[self.piece_index as usize].source, row: self.row as usize, time: self.time }
    }
}

impl Series<'_> {
    /// Removes a first part from `times`. Returns times that hold a bounded number of rows, and those of one more
    /// timestamp that has too many rows to list, which are usually empty.
    #[inline]
    pub fn split_off_part(self, times: &mut Range<Timestamp>) -> [Range<Timestamp>; 2] {
        let (start, mut row_count) = (times.start, PART_ROWS);
        let mut end = self.find_part_end(times, row_count);
        // The last timestamp is not counted, since it may be a tie that is not listed.
        while row_count > MIN_PART_ROWS
            && self.pieces.len() * row_count > MAX_TOTAL_PART_ROWS
            && start < end
            && self.pieces.iter().map(|piece| piece.find_rows(&(start..end - 1)).len()).sum::<usize>()
                > MAX_TOTAL_PART_ROWS
        {
            row_count /= 2;
            end = self.find_part_end(times, row_count);
        }
        let tie_start = end - i64::from(start < end && self.has_large_tie(end - 1));
        times.start = end;
        [start..tie_start, tie_start..end]
    }

    /// Returns the end of the first timestamp in `times` at which a piece exceeds `row_count` rows, or else that of `times`.
    #[inline]
    fn find_part_end(self, times: &Range<Timestamp>, row_count: usize) -> Timestamp {
        let limits = self.pieces.iter().filter(|piece| piece.rows().len() > row_count).filter_map(|piece| {
            let row = piece.seek(times.start) + row_count;
            (row < piece.rows().end).then(|| piece.get_event(row).time + 1)
        });
        limits.fold(times.end, Timestamp::min)
    }

    /// Returns whether `time` has too many rows to list.
    #[inline]
    pub fn has_large_tie(self, time: Timestamp) -> bool {
        let mut long_pieces = self.pieces.iter().filter(|piece| piece.rows().len() > PART_ROWS);
        long_pieces.any(|piece| piece.find_rows(&(time..time + 1)).len() > PART_ROWS)
    }

    /// Passes the rows in `times`, which span one timestamp at most, to `visit` in event order and in bounded ranges.
    /// Each comes with the index of its piece.
    pub fn visit_tie(self, times: &Range<Timestamp>, mut visit: impl FnMut(usize, Range<usize>)) {
        // The next match of each piece, the first of them last.
        let mut heads: Vec<(EventRef, usize)> = Vec::new();
        let insert_head = |heads: &mut Vec<_>, index: usize, row: usize| {
            if let Some(event) = self.pieces[index].find_next(row).filter(|event| times.contains(&event.time)) {
                let position = heads.partition_point(|(other, _): &(EventRef, _)| other.compare(&event).is_gt());
                heads.insert(position, (event, index));
            }
        };
        for (index, piece) in self.pieces.iter().enumerate().filter(|_| !times.is_empty()) {
            insert_head(&mut heads, index, piece.seek(times.start));
        }
        while let Some((event, index)) = heads.pop() {
            let (piece, mut step) = (&self.pieces[index], 1);
            let max_end = piece.seek(times.end).min(event.row + PART_ROWS);
            let is_next = |row| heads.last().is_none_or(|(other, _)| piece.get_event(row).compare(other).is_lt());
            let mut end = if is_next(max_end - 1) { max_end } else { event.row + 1 };
            while end + step <= max_end && is_next(end + step - 1) {
                (end, step) = (end + step, 2 * step);
            }
            visit(index, event.row..end);
            insert_head(&mut heads, index, end);
        }
    }
}

impl SortedRuns<ListedEvent> {
    /// Visits the events of `series` in `times` in event order, listing a part of them at a time.
    #[inline]
    pub fn for_each_event(&mut self, series: Series, times: &Range<Timestamp>, mut visit: impl FnMut(ListedEvent)) {
        let mut times = times.clone();
        while !times.is_empty() {
            let [listed_times, tie_times] = series.split_off_part(&mut times);
            self.list_events(series, &listed_times).iter().copied().for_each(&mut visit);
            if !tie_times.is_empty() {
                series.visit_tie(&tie_times, |index, rows| {
                    let (time, piece_index) = (tie_times.start, index as u32);
                    series.pieces[index].for_each_chunk(rows, |chunk| {
                        chunk.iter_rows().for_each(|row| visit(ListedEvent { time, piece_index, row: row as u32 }));
                    });
                });
            }
        }
    }

    /// Returns the events of `series` in `times`, in event order.
    #[inline]
    fn list_events(&mut self, series: Series, times: &Range<Timestamp>) -> &[ListedEvent] {
        self.clear();
        for (piece, piece_index) in series.pieces.iter().zip(0..) {
            piece.for_each_chunk(piece.find_rows(times), |chunk| {
                self.reserve_items(chunk.len());
                self.extend(chunk.iter_events().map(|event| ListedEvent {
                    time: event.time,
                    piece_index,
                    row: event.row as u32,
                }));
            });
            self.end_run();
        }
        let events = self.merge(|event| event.time);
        for tied in events.chunk_by_mut(|left, right| left.time == right.time) {
            if tied[0].piece_index != tied[tied.len() - 1].piece_index {
                sort_charged(tied, |left, right| left.resolve(series).compare(&right.resolve(series)));
            }
        }
        events
    }
}
