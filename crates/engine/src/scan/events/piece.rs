//! One user's events in one source: consecutive rows, sorted by time, of which some may fail the source's test.

use std::cell::Cell;
use std::cmp::Ordering;
use std::ops::Range;

use userseq_model::Timestamp;
use userseq_storage::compare_ties;

use super::source::Source;
use crate::memory::abort_if_cancelled;
use crate::scan::conditions::filter::{FIRST_PROBE_ROWS, MASK_ROWS, RowTest};
use crate::scan::simd;

/// The number of probes between two lookups among the long gaps of the source.
const RECALL_PROBE_COUNT: usize = 4;

#[derive(Clone)]
pub(crate) struct Piece<'a> {
    pub source: &'a Source<'a>,
    /// The time of the first row, which need not match.
    pub first_time: Timestamp,
    /// The time of the last row, which need not match.
    pub last_time: Timestamp,
    start: u32,
    end: u32,
    /// The target and result of the latest search, which narrow the next.
    last_seek: Cell<(Timestamp, u32)>,
    /// Rows that are known not to match. It keeps searches that move in one direction linear in total.
    gap: Cell<(u32, u32)>,
}

/// Identifies an event among those of one user, in any selection.
pub(crate) type EventId = u64;

/// A row that matches.
#[derive(Clone, Copy)]
pub(crate) struct EventRef<'a> {
    pub source: &'a Source<'a>,
    pub row: usize,
    pub time: Timestamp,
}

impl<'a> Piece<'a> {
    #[inline]
    pub fn new(source: &'a Source<'a>, rows: Range<usize>, first_time: Timestamp, last_time: Timestamp) -> Self {
        let (start, end) = (rows.start as u32, rows.end as u32);
        Self {
            source,
            first_time,
            last_time,
            start,
            end,
            last_seek: Cell::new((first_time, start)),
            gap: Cell::new((0, 0)),
        }
    }

    #[inline]
    pub fn rows(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    /// Returns whether every row matches.
    #[inline]
    pub fn is_unfiltered(&self) -> bool {
        self.source.test.accepts_all()
    }

    /// Returns the first row at or after `time`, or the end of the rows.
    #[inline]
    pub fn seek(&self, time: Timestamp) -> usize {
        if time <= self.first_time {
            self.start as usize
        } else if time > self.last_time {
            self.end as usize
        } else {
            self.search(time)
        }
    }

    fn search(&self, time: Timestamp) -> usize {
        let (known_time, known_row) = self.last_seek.get();
        let (rows, times) = match time.cmp(&known_time) {
            Ordering::Equal => return known_row as usize,
            Ordering::Less => (self.start as usize..known_row as usize, self.first_time..known_time),
            Ordering::Greater => (known_row as usize..self.end as usize, known_time..self.last_time),
        };
        let row = simd::search_rows(&self.source.timestamps, rows, times, time);
        self.last_seek.set((time, row as u32));
        row
    }

    /// Returns the first row whose order relative to `event` fails `is_skipped`, or the end of the rows.
    #[inline]
    pub fn seek_event(&self, event: &EventRef, is_skipped: impl Fn(Ordering) -> bool) -> usize {
        if self.source.section_id == event.source.section_id {
            return event.row + usize::from(is_skipped(Ordering::Equal));
        }
        match self.source.type_id.cmp(&event.source.type_id) {
            Ordering::Less => self.seek(event.time + 1),
            Ordering::Greater => self.seek(event.time),
            Ordering::Equal => {
                let mut tied_rows = self.find_rows(&(event.time..event.time + 1));
                while !tied_rows.is_empty() {
                    let row = tied_rows.start.midpoint(tied_rows.end);
                    if is_skipped(self.get_event(row).compare(event)) {
                        tied_rows.start = row + 1;
                    } else {
                        tied_rows.end = row;
                    }
                }
                tied_rows.start
            }
        }
    }

    /// Returns the parts of `rows` before and after `event`, which need not be among them.
    #[inline]
    pub fn split_around(&self, rows: Range<usize>, event: &EventRef) -> [Range<usize>; 2] {
        if self.source.section_id == event.source.section_id && rows.contains(&event.row) {
            [rows.start..event.row, event.row + 1..rows.end]
        } else {
            [rows, 0..0]
        }
    }

    /// Returns the rows in `times`.
    #[inline]
    pub fn find_rows(&self, times: &Range<Timestamp>) -> Range<usize> {
        let start = self.seek(times.start);
        start..self.seek(times.end).max(start)
    }

    /// Returns the number of matches among `rows`.
    #[inline]
    pub fn count_matches(&self, rows: Range<usize>) -> usize {
        if self.is_unfiltered() {
            return rows.len();
        }
        let mut count = 0;
        self.for_each_chunk(rows, |chunk| count += chunk.len());
        count
    }

    #[inline]
    pub fn get_event(&self, row: usize) -> EventRef<'a> {
        // The first and last rows are asked for most often, and their times need no access to the column.
        let time = match row as u32 {
            row if row == self.start => self.first_time,
            row if row + 1 == self.end => self.last_time,
            _ => self.source.timestamps.get(row),
        };
        EventRef { source: self.source, row, time }
    }

    /// Returns the first match at or after `row`.
    #[inline]
    pub fn find_next(&self, row: usize) -> Option<EventRef<'a>> {
        let row = if self.is_unfiltered() { row } else { self.skip_gap_forward(row) };
        (row < self.end as usize).then(|| self.get_event(row))
    }

    /// Returns the last match before `row`.
    #[inline]
    pub fn find_previous(&self, row: usize) -> Option<EventRef<'a>> {
        let row = if self.is_unfiltered() { row } else { self.skip_gap_backward(row) };
        (row > self.start as usize).then(|| self.get_event(row - 1))
    }

    /// Returns the first match that follows `event` in event order.
    #[inline]
    pub fn find_following(&self, event: &EventRef) -> Option<EventRef<'a>> {
        self.find_next(self.seek_event(event, Ordering::is_le))
    }

    /// Returns the last match that precedes `event` in event order.
    #[inline]
    pub fn find_preceding(&self, event: &EventRef) -> Option<EventRef<'a>> {
        self.find_previous(self.seek_event(event, Ordering::is_lt))
    }

    /// Returns the end of the non-matching rows that start at `start`.
    fn skip_gap_forward(&self, start: usize) -> usize {
        if let RowTest::Listed(rows) = self.source.test {
            return *rows.get(rows.partition_point(|row| (*row as usize) < start)).unwrap_or(&self.end) as usize;
        }
        let mut known_gap = self.gap.get().0 as usize..self.gap.get().1 as usize;
        let (mut gap, mut probe_rows) = (start..start, FIRST_PROBE_ROWS);
        while gap.end < self.end as usize {
            if known_gap.contains(&gap.end) {
                gap = gap.start.min(known_gap.start)..known_gap.end;
                continue;
            }
            let rows = gap.end..(gap.end + probe_rows).min(self.end as usize);
            let matches = self.source.test.match_word(rows.clone());
            gap.end += rows.len().min(matches.trailing_zeros() as usize);
            if matches != 0 {
                break;
            }
            probe_rows = MASK_ROWS;
            self.recall_gap(gap.len(), gap.end, &mut known_gap);
        }
        self.remember_gap(&gap);
        gap.end
    }

    /// Returns the start of the non-matching rows that end at `end`.
    fn skip_gap_backward(&self, end: usize) -> usize {
        if let RowTest::Listed(rows) = self.source.test {
            let earlier_rows = &rows[..rows.partition_point(|row| (*row as usize) < end)];
            return earlier_rows.last().map_or(self.start, |row| row + 1) as usize;
        }
        let mut known_gap = self.gap.get().0 as usize..self.gap.get().1 as usize;
        let (mut gap, mut probe_rows) = (end..end, FIRST_PROBE_ROWS);
        while gap.start > self.start as usize {
            if known_gap.contains(&(gap.start - 1)) {
                gap = known_gap.start..gap.end.max(known_gap.end);
                continue;
            }
            let rows = gap.start.saturating_sub(probe_rows).max(self.start as usize)..gap.start;
            let matches = self.source.test.match_word(rows.clone());
            gap.start = rows.start + MASK_ROWS - matches.leading_zeros() as usize;
            if matches != 0 {
                break;
            }
            probe_rows = MASK_ROWS;
            self.recall_gap(gap.len(), gap.start.saturating_sub(1), &mut known_gap);
        }
        self.remember_gap(&gap);
        gap.start
    }

    /// Every few probes, sets `known_gap` to the long gap that contains `row`, if there is one.
    #[inline]
    fn recall_gap(&self, crossed_row_count: usize, row: usize, known_gap: &mut Range<usize>) {
        if (crossed_row_count / MASK_ROWS) % RECALL_PROBE_COUNT == RECALL_PROBE_COUNT - 1
            && let Some(gap) = self.source.long_gaps.find_gap(row)
        {
            *known_gap = gap;
        }
    }

    /// A gap that one probe crosses is not worth displacing a longer one for.
    fn remember_gap(&self, gap: &Range<usize>) {
        let bounds = (gap.start as u32, gap.end as u32);
        if gap.len() >= FIRST_PROBE_ROWS && self.gap.replace(bounds) != bounds {
            self.source.long_gaps.add_gap(gap);
        }
    }

    /// Returns whether `event`, which may come from another selection, is a match of this piece.
    #[inline]
    pub fn contains(&self, event: &EventRef) -> bool {
        self.source.section_id == event.source.section_id && self.source.test.match_word(event.row..event.row + 1) != 0
    }
}

impl EventRef<'_> {
    #[inline]
    pub fn id(&self) -> EventId {
        u64::from(self.source.section_id) << 32 | self.row as u64
    }

    /// Returns the plan's numeric operand as an addend.
    #[inline]
    pub fn get_addend(&self) -> i128 {
        self.source.get_operand().get_addend(self.row)
    }

    /// Returns the number or text id of the plan's operand.
    #[inline]
    pub fn get_operand(&self) -> Option<i64> {
        self.source.get_operand().get(self.row)
    }

    /// Returns the number or text id of the plan's key.
    #[inline]
    pub fn get_key(&self) -> Option<i64> {
        self.source.get_key().get(self.row)
    }

    /// Orders two events of one user by time, type and event id.
    #[inline]
    pub fn compare(&self, other: &Self) -> Ordering {
        self.time.cmp(&other.time).then_with(|| self.compare_tied(other))
    }

    #[cold]
    fn compare_tied(&self, other: &Self) -> Ordering {
        abort_if_cancelled();
        let (left, right) = (self.source, other.source);
        if left.type_id != right.type_id || left.section_id == right.section_id {
            return (left.type_id, self.row).cmp(&(right.type_id, other.row));
        }
        compare_ties((left.section, self.row), (right.section, other.row)).unwrap_or_else(|error| {
            left.error.get_or_init(|| error);
            self.id().cmp(&other.id())
        })
    }
}
