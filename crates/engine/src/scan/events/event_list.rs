//! Decodes a series into one list in event order, for the analyses that need every event's neighbours.

use std::ops::Range;

use userseq_model::Timestamp;

use crate::memory::sort_charged;
use crate::scan::{EventRef, Series, SortedRuns};

/// An event of a series that borrows nothing, so that buffers of them outlive a user.
#[derive(Clone, Copy)]
pub(crate) struct ListedEvent {
    pub time: Timestamp,
    piece_index: u32,
    row: u32,
}

impl ListedEvent {
    /// Returns the event, given the `series` that it was listed from.
    #[inline]
    pub fn resolve<'a>(&self, series: Series<'a>) -> EventRef<'a> {
        EventRef { source: series.pieces[self.piece_index as usize].source, row: self.row as usize, time: self.time }
    }
}

impl Series<'_> {
    /// Returns the end of a first part of `times` that holds a bounded number of rows, apart from ties at its end.
    #[inline]
    pub fn find_part_end(self, times: Range<Timestamp>) -> Timestamp {
        const PART_ROWS: usize = 2048;
        let limits = self.pieces.iter().filter(|piece| piece.rows().len() > PART_ROWS).filter_map(|piece| {
            let row = piece.seek(times.start) + PART_ROWS;
            (row < piece.rows().end).then(|| piece.get_event(row).time + 1)
        });
        limits.fold(times.end, Timestamp::min)
    }
}

impl SortedRuns<ListedEvent> {
    /// Visits the events of `series` in `times` in event order, listing a part of them at a time.
    #[inline]
    pub fn for_each_event(&mut self, series: Series, times: &Range<Timestamp>, mut visit: impl FnMut(ListedEvent)) {
        let mut start = times.start;
        while start < times.end {
            let end = series.find_part_end(start..times.end);
            self.list_events(series, &(start..end)).iter().copied().for_each(&mut visit);
            start = end;
        }
    }

    /// Returns the events of `series` in `times`, in event order.
    #[inline]
    pub fn list_events(&mut self, series: Series, times: &Range<Timestamp>) -> &[ListedEvent] {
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
