//! The unread rows of every user of a batch in one selection, and the searches that advance many of them at once.

use std::hint::select_unpredictable;
use std::ops::Range;

use fearless_simd::{Level, Simd, dispatch};
use userseq_model::Timestamp;
use userseq_model::query::UNBOUNDED_RANGE;

use super::bracket::{Bracket, BracketSearch};
use super::byte_codes::{IdSet, IdSetReader};
use super::simd::{prefetch_row, vectorize};
use super::source::{FieldColumn, Source};
use super::work_list::WorkList;
use super::{EventRef, Piece, Series};

/// The time of an event that does not exist. It exceeds any time plus any duration.
pub(crate) const NEVER: Timestamp = 2 * UNBOUNDED_RANGE.end;
const NO_CURSOR: u32 = u32::MAX;
/// How many items ahead a loop over a batch loads the rows that it will read.
pub(crate) const PREFETCH_DISTANCE: usize = 12;
/// The processor's own prefetcher follows longer ranges of codes.
const MAX_PREFETCH_ROWS: u32 = 1024;

/// The rows of a piece that searches have not skipped. The cursors of one user form a linked list.
#[derive(Clone, Copy)]
pub(crate) struct Cursor<'a> {
    pub source: &'a Source<'a>,
    /// The time of the first row, which need not match; [`NEVER`] if there is no row.
    pub first_time: Timestamp,
    pub last_time: Timestamp,
    /// No later cursor of the list has a row before this time. It exceeds [`NEVER`] at the end of the list.
    pub rest_time: Timestamp,
    start: u32,
    end: u32,
    next_index: u32,
    pub user: u32,
}

impl<'a> Cursor<'a> {
    #[inline]
    pub fn rows(&self) -> Range<usize> {
        self.start as usize..self.end as usize
    }

    /// The cursor must have a row.
    #[inline]
    pub fn to_piece(self) -> Piece<'a> {
        Piece::new(self.source, self.rows(), self.first_time, self.last_time)
    }
}

/// A user of a batch and a time to search for. A list of probes names each user at most once.
#[derive(Clone, Copy)]
pub(crate) struct Probe {
    pub user: u32,
    pub time: Timestamp,
}

/// A position in the list of the cursors of a probe's user.
#[derive(Clone, Copy)]
struct Visit {
    probe_index: u32,
    cursor_index: u32,
}

#[derive(Default)]
pub(crate) struct Cursors<'a> {
    cursors: Vec<Cursor<'a>>,
    /// Per user: the index of the first cursor, or [`NO_CURSOR`].
    head_indexes: Vec<u32>,
    /// Per user: the time of the earliest row that was added.
    min_times: Vec<Timestamp>,
    /// Whether a row of some cursor may fail its source's test.
    is_filtered: bool,
    row_count: usize,
    visits: Vec<Visit>,
    brackets: Vec<Bracket<'a>>,
    search: BracketSearch,
    moved_indexes: Vec<u32>,
}

impl<'a> Cursors<'a> {
    pub(super) fn new(user_count: usize, capacity: usize) -> Self {
        Self {
            cursors: Vec::with_capacity(capacity),
            head_indexes: vec![NO_CURSOR; user_count],
            min_times: vec![Timestamp::MAX; user_count],
            ..Self::default()
        }
    }

    /// Puts each piece that overlaps `times` at the front of its user's list. Searches are fastest if the earliest
    /// pieces are added last.
    #[inline]
    pub(super) fn add_pieces(&mut self, pieces: impl Iterator<Item = (u32, Piece<'a>)>, times: &Range<Timestamp>) {
        let (mut cursors, head_indexes) = (std::mem::take(&mut self.cursors), &mut self.head_indexes[..]);
        let min_times = &mut self.min_times[..head_indexes.len()];
        let (mut is_filtered, mut row_count) = (self.is_filtered, self.row_count);
        for (user, piece) in pieces {
            let Piece { source, first_time, last_time, .. } = piece;
            let (start, end) = (piece.rows().start as u32, piece.rows().end as u32);
            let is_needed = (first_time < times.end) & (last_time >= times.start);
            let (next_index, rest_time) = (head_indexes[user as usize], min_times[user as usize]);
            head_indexes[user as usize] = select_unpredictable(is_needed, cursors.len() as u32, next_index);
            min_times[user as usize] = select_unpredictable(is_needed, rest_time.min(first_time), rest_time);
            cursors
                .push_if(is_needed, Cursor { source, first_time, last_time, rest_time, start, end, next_index, user });
            is_filtered |= !piece.is_unfiltered();
            row_count += (end - start) as usize;
        }
        (self.cursors, self.is_filtered, self.row_count) = (cursors, is_filtered, row_count);
    }

    /// Returns the number of rows of all pieces, needed or not.
    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// Returns whether reading some event takes another column than the timestamps.
    pub fn reads_values(&self) -> bool {
        let is_stored = |field: &FieldColumn| !matches!(field, FieldColumn::ConstantText(_));
        let mut sources = self.cursors.chunk_by(|left, right| std::ptr::eq(left.source, right.source));
        self.is_filtered || sources.any(|cursors| cursors[0].source.fields.iter().any(is_stored))
    }

    /// Returns the first row of each cursor and its time.
    pub fn save_positions(&self) -> Vec<(u32, Timestamp)> {
        self.cursors.iter().map(|cursor| (cursor.start, cursor.first_time)).collect()
    }

    /// Takes back the rows that were skipped since [`Self::save_positions`] returned `positions`.
    pub fn restore_positions(&mut self, positions: &[(u32, Timestamp)]) {
        self.cursors.iter_mut().zip(positions).for_each(|(cursor, saved)| (cursor.start, cursor.first_time) = *saved);
    }

    /// Returns the cursors of all users, in the order in which they were added.
    pub fn as_slice(&self) -> &[Cursor<'a>] {
        &self.cursors
    }

    /// Returns whether a piece was added for `user`.
    #[inline]
    pub fn has_user(&self, user: u32) -> bool {
        self.head_indexes[user as usize] != NO_CURSOR
    }

    /// Iterates over the cursors of `user`, including those that have no rows left.
    #[inline]
    pub fn iter_user(&self, user: u32) -> impl Iterator<Item = &Cursor<'a>> {
        let mut index = self.head_indexes[user as usize];
        std::iter::from_fn(move || self.cursors.get(index as usize).inspect(|cursor| index = cursor.next_index))
    }

    /// Returns the remaining rows of `user`, stored in `pieces`.
    #[inline]
    pub fn build_series<'b>(&self, user: u32, pieces: &'b mut Vec<Piece<'a>>) -> Series<'b> {
        pieces.clear();
        pieces.extend(self.iter_user(user).filter(|cursor| cursor.first_time < NEVER).map(|cursor| cursor.to_piece()));
        Series { pieces }
    }

    /// Returns the events that the latest [`Self::find_first`] found for `probes`, and starts loading their fields.
    pub fn list_found_events(&self, probes: &[Probe]) -> Vec<EventRef<'a>> {
        let events = probes.iter().map(|probe| self.get_found_event(*probe));
        events.inspect(|event| event.source.prefetch_values(event.row..event.row)).collect()
    }

    #[inline]
    fn get_found_event(&self, probe: Probe) -> EventRef<'a> {
        let mut first: Option<EventRef> = None;
        for cursor in self.iter_user(probe.user) {
            let event = EventRef { source: cursor.source, row: cursor.start as usize, time: cursor.first_time };
            if event.time == probe.time && first.is_none_or(|first| event.compare(&first).is_lt()) {
                first = Some(event);
            }
            if cursor.rest_time > probe.time {
                break;
            }
        }
        first.expect("find_first found an event for the probe")
    }

    /// Advances each probe to the time of its user's first event at or after it, or to [`NEVER`]. Earlier rows are
    /// skipped, so later searches do not find them.
    pub fn find_first(&mut self, probes: &mut [Probe]) {
        self.skip_before(probes);
        dispatch!(Level::new(), simd => {
            self.start_visits(probes);
            probes.iter_mut().for_each(|probe| probe.time = NEVER);
            while !self.visits.is_empty() {
                if self.is_filtered {
                    self.skip_mismatches(simd);
                }
                let cursors = &self.cursors[..];
                self.visits.update_and_retain(#[inline(always)] |visit| {
                    let (cursor, probe) = (&cursors[visit.cursor_index as usize], &mut probes[visit.probe_index as usize]);
                    (probe.time, visit.cursor_index) = (probe.time.min(cursor.first_time), cursor.next_index);
                    cursor.rest_time <= probe.time
                });
            }
        });
    }

    /// Skips the rows before each probe.
    pub fn skip_before(&mut self, probes: &[Probe]) {
        self.take_before(probes, |_, _| {});
    }

    /// Skips the rows before each probe, and passes them to `visit` with their cursor.
    pub fn take_before(&mut self, probes: &[Probe], visit: impl FnMut(&Cursor<'a>, Range<usize>)) {
        self.search_probes(probes);
        self.advance_to_brackets(visit);
    }

    /// Skips the rows before each probe, and adds the groups of their events to `groups`, which is indexed by user.
    /// The breakdown must be one field that fits an [`IdSet`].
    pub fn collect_groups_before(&mut self, probes: &[Probe], groups: &mut [IdSet]) {
        self.search_probes(probes);
        let (cursors, mut reader) = (&self.cursors[..], None::<(&Source, IdSetReader)>);
        dispatch!(Level::new(), simd => for (index, bracket) in self.brackets.iter().enumerate() {
            if let Some(later) = self.brackets.get(index + PREFETCH_DISTANCE) {
                let cursor = &cursors[later.cursor_index as usize];
                cursor.source.prefetch_values(cursor.start as usize..later.high_row.min(cursor.start + MAX_PREFETCH_ROWS) as usize);
            }
            let &Cursor { source, start, user, .. } = &cursors[bracket.cursor_index as usize];
            reader.take_if(|(read_source, _)| !std::ptr::eq(*read_source, source));
            let (_, reader) = reader.get_or_insert_with(|| (source, IdSetReader::new(&source.fields[0])));
            groups[user as usize] |= reader.read_ids(simd, start as usize..bracket.high_row as usize, &source.test);
        });
        self.advance_to_brackets(|_, _| {});
    }

    #[inline]
    fn advance_to_brackets(&mut self, mut visit: impl FnMut(&Cursor<'a>, Range<usize>)) {
        let cursors = &mut self.cursors[..];
        for bracket in &self.brackets {
            let cursor = &mut cursors[bracket.cursor_index as usize];
            visit(cursor, cursor.start as usize..bracket.high_row as usize);
            (cursor.start, cursor.first_time) = (bracket.high_row, bracket.high_time);
        }
    }

    /// Skips the rows before each of `starts`, and ends the cursors as [`Self::truncate_at`] does.
    pub fn narrow_to(&mut self, starts: &[Probe], ends: &[Probe]) {
        self.skip_before(starts);
        self.truncate_at(ends);
    }

    /// Ends at each probe the cursors that have a row before it.
    pub fn truncate_at(&mut self, probes: &[Probe]) {
        self.search_probes(probes);
        for bracket in &self.brackets {
            let cursor = &mut self.cursors[bracket.cursor_index as usize];
            (cursor.end, cursor.last_time) = (bracket.high_row, bracket.low_time);
        }
    }

    /// Sets `self.brackets` to the position of each probe in those cursors that have a row before it.
    fn search_probes(&mut self, probes: &[Probe]) {
        self.start_visits(probes);
        let (mut brackets, cursors) = (std::mem::take(&mut self.brackets), &self.cursors[..]);
        brackets.clear();
        while !self.visits.is_empty() {
            self.visits.update_and_retain(|visit| {
                let (cursor, target) = (&cursors[visit.cursor_index as usize], probes[visit.probe_index as usize].time);
                let is_inside = target <= cursor.last_time;
                let bracket = Bracket {
                    timestamps: &cursor.source.timestamps,
                    target,
                    low_time: select_unpredictable(is_inside, cursor.first_time, cursor.last_time),
                    high_time: select_unpredictable(is_inside, cursor.last_time, NEVER),
                    low_row: select_unpredictable(is_inside, cursor.start, cursor.end - 1),
                    high_row: cursor.end - u32::from(is_inside),
                    cursor_index: std::mem::replace(&mut visit.cursor_index, cursor.next_index),
                };
                brackets.push_if(cursor.first_time < target, bracket);
                cursor.rest_time < target
            });
        }
        vectorize(
            #[inline(always)]
            || self.search.close_brackets(&mut brackets),
        );
        self.brackets = brackets;
    }

    fn start_visits(&mut self, probes: &[Probe]) {
        let (mut visits, head_indexes) = (std::mem::take(&mut self.visits), &self.head_indexes[..]);
        for (probe, probe_index) in probes.iter().zip(0..) {
            let cursor_index = head_indexes[probe.user as usize];
            visits.push_if(cursor_index != NO_CURSOR, Visit { probe_index, cursor_index });
        }
        self.visits = visits;
    }

    /// Advances the visited cursors to their first match.
    #[inline(always)]
    fn skip_mismatches<S: Simd>(&mut self, simd: S) {
        let cursors = &mut self.cursors[..];
        for visit in &self.visits {
            let cursor = &cursors[visit.cursor_index as usize];
            cursor.source.test.prefetch_row(cursor.start as usize);
        }
        for visit in &self.visits {
            let cursor = &mut cursors[visit.cursor_index as usize];
            let row = cursor.source.test.find_match(simd, cursor.rows());
            prefetch_row(&cursor.source.timestamps, row);
            self.moved_indexes.push_if(row != cursor.start as usize, visit.cursor_index);
            cursor.start = row as u32;
        }
        for index in self.moved_indexes.drain(..) {
            let cursor = &mut cursors[index as usize];
            let time = cursor.source.timestamps.get(cursor.start as usize);
            cursor.first_time = select_unpredictable(cursor.start < cursor.end, time, NEVER);
        }
    }
}
