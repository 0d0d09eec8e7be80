//! The unread rows of every user of a batch in one selection, and the searches that advance many of them at once.

use std::hint::select_unpredictable;
use std::ops::Range;

use fearless_simd::{Level, dispatch};
use userseq_model::Timestamp;
use userseq_model::query::UNBOUNDED_RANGE;

use super::byte_codes::{IdSet, IdSetReader};
use super::simd::prefetch_row;
use super::source::{FieldColumn, Source};
use super::work_list::WorkList;
use super::{EventRef, Piece, Seek, Series, seek_all};

/// The time of an event that does not exist. It exceeds any time plus any duration.
pub(crate) const NEVER: Timestamp = 2 * UNBOUNDED_RANGE.end;
/// The index of an empty cursor that ends every list, so that a user without rows needs no branch.
const END_INDEX: u32 = 0;
/// How many items ahead a loop over a batch loads the rows that it will read.
pub(crate) const PREFETCH_DISTANCE: usize = 12;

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
    /// Per user: the index of the first cursor.
    head_indexes: Vec<u32>,
    /// Per user: the time of the earliest row that was added.
    min_times: Vec<Timestamp>,
    /// Whether a row of some cursor may fail its source's test.
    is_filtered: bool,
    /// Whether some cursor has a field that is not constant.
    has_stored_fields: bool,
    row_count: usize,
    visits: Vec<Visit>,
    seeks: Vec<Seek>,
    /// The index and the previous first row of the cursors that a search has advanced.
    moves: Vec<(u32, u32)>,
}

impl<'a> Cursors<'a> {
    pub(super) fn new(user_count: usize, capacity: usize) -> Self {
        Self {
            cursors: Vec::with_capacity(capacity + 1),
            head_indexes: vec![END_INDEX; user_count],
            min_times: vec![Timestamp::MAX; user_count],
            ..Self::default()
        }
    }

    /// Puts each piece that overlaps `times` at the front of its user's list. All `pieces` have `source`. Searches are
    /// fastest if the earliest pieces are added last.
    #[inline]
    pub(super) fn add_pieces(
        &mut self,
        source: &'a Source<'a>,
        pieces: impl Iterator<Item = (u32, Piece<'a>)>,
        times: &Range<Timestamp>,
    ) {
        let (mut len, max_count) =
            (self.cursors.len().max(1), pieces.size_hint().1.expect("pieces has a known length"));
        let (first_time, last_time, rest_time) = (NEVER, NEVER, Timestamp::MAX);
        self.cursors.resize(
            len + max_count,
            Cursor { source, first_time, last_time, rest_time, start: 0, end: 0, next_index: END_INDEX, user: 0 },
        );
        let (cursors, head_indexes) = (&mut self.cursors[..], &mut self.head_indexes[..]);
        let (min_times, mut row_count) = (&mut self.min_times[..head_indexes.len()], self.row_count);
        for (user, piece) in pieces {
            let Piece { first_time, last_time, .. } = piece;
            let (start, end) = (piece.rows().start as u32, piece.rows().end as u32);
            let is_needed = (first_time < times.end) & (last_time >= times.start);
            let (next_index, rest_time) = (head_indexes[user as usize], min_times[user as usize]);
            head_indexes[user as usize] = select_unpredictable(is_needed, len as u32, next_index);
            min_times[user as usize] = select_unpredictable(is_needed, rest_time.min(first_time), rest_time);
            cursors[len] = Cursor { source, first_time, last_time, rest_time, start, end, next_index, user };
            len += usize::from(is_needed);
            row_count += (end - start) as usize;
        }
        self.cursors.truncate(len);
        if std::mem::replace(&mut self.row_count, row_count) < row_count {
            self.is_filtered |= !source.test.accepts_all();
            self.has_stored_fields |= source.fields.iter().any(|field| !matches!(field, FieldColumn::ConstantText(_)));
        }
    }

    /// Returns the number of rows of all pieces, needed or not.
    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// Returns whether reading some event takes another column than the timestamps.
    pub fn reads_values(&self) -> bool {
        self.is_filtered || self.has_stored_fields
    }

    /// Returns whether some row may fail to match.
    pub fn is_filtered(&self) -> bool {
        self.is_filtered
    }

    /// Returns the first row of each cursor and its time.
    pub fn save_positions(&self) -> Vec<(u32, Timestamp)> {
        self.cursors.iter().map(|cursor| (cursor.start, cursor.first_time)).collect()
    }

    /// Takes back the rows that were skipped since [`Self::save_positions`] returned `positions`.
    pub fn restore_positions(&mut self, positions: &[(u32, Timestamp)]) {
        self.cursors.iter_mut().zip(positions).for_each(|(cursor, saved)| (cursor.start, cursor.first_time) = *saved);
    }

    /// Returns the cursors of all users, in the order in which they were added. Some have no rows.
    pub fn as_slice(&self) -> &[Cursor<'a>] {
        &self.cursors
    }

    /// Returns whether a piece was added for `user`.
    #[inline]
    pub fn has_user(&self, user: u32) -> bool {
        self.head_indexes[user as usize] != END_INDEX
    }

    /// Iterates over the cursors of `user`, including those that have no rows left.
    #[inline]
    pub fn iter_user(&self, user: u32) -> impl Iterator<Item = &Cursor<'a>> {
        self.enumerate_user(user).map(|(_, cursor)| cursor)
    }

    /// Like [`Self::iter_user`], with the index of each cursor in [`Self::as_slice`].
    #[inline]
    pub fn enumerate_user(&self, user: u32) -> impl Iterator<Item = (u32, &Cursor<'a>)> {
        let mut index = self.head_indexes[user as usize];
        std::iter::from_fn(move || {
            let cursor = (index != END_INDEX).then(|| &self.cursors[index as usize])?;
            Some((std::mem::replace(&mut index, cursor.next_index), cursor))
        })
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
        events.inspect(|event| event.prefetch_fields(event.source.fields.len())).collect()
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
        if self.cursors.is_empty() {
            return probes.iter_mut().for_each(|probe| probe.time = NEVER);
        }
        self.skip_before(probes);
        let Self { cursors, head_indexes, visits, moves, .. } = self;
        let (cursors, head_indexes) = (&mut cursors[..], &head_indexes[..]);
        if self.is_filtered {
            skip_mismatches(cursors, probes.iter().map(|probe| head_indexes[probe.user as usize]), moves);
        }
        visits.assign_selected(probes.iter_mut().enumerate().map(|(probe_index, probe)| {
            let cursor = &cursors[head_indexes[probe.user as usize] as usize];
            probe.time = cursor.first_time;
            (cursor.rest_time <= probe.time, Visit { probe_index: probe_index as u32, cursor_index: cursor.next_index })
        }));
        while !visits.is_empty() {
            if self.is_filtered {
                skip_mismatches(cursors, visits.iter().map(|visit| visit.cursor_index), moves);
            }
            visits.update_and_retain(|visit| {
                let (cursor, probe) = (&cursors[visit.cursor_index as usize], &mut probes[visit.probe_index as usize]);
                (probe.time, visit.cursor_index) = (probe.time.min(cursor.first_time), cursor.next_index);
                cursor.rest_time <= probe.time
            });
        }
    }

    /// Skips the rows before each probe.
    pub fn skip_before(&mut self, probes: &[Probe]) {
        self.advance_cursors(probes, |_, _, _| {});
    }

    /// Skips the rows before each probe, and passes them to `visit` with their cursor.
    #[inline]
    pub fn take_before(&mut self, probes: &[Probe], mut visit: impl FnMut(&Cursor<'a>, Range<usize>)) {
        self.record_moves(probes);
        self.iter_moves().for_each(|(cursor, rows)| visit(cursor, rows));
    }

    /// Skips the rows before each probe, and adds the groups of their events to `groups`, which is indexed by user.
    /// The breakdown must be one field that fits an [`IdSet`].
    pub fn collect_groups_before(&mut self, probes: &[Probe], groups: &mut [IdSet]) {
        self.record_moves(probes);
        let (mut later_moves, mut reader) = (self.iter_moves().skip(PREFETCH_DISTANCE), None::<(&Source, IdSetReader)>);
        dispatch!(Level::new(), simd => for (&Cursor { source, user, .. }, rows) in self.iter_moves() {
            if let Some((cursor, rows)) = later_moves.next() {
                cursor.source.prefetch_codes(rows.start);
            }
            reader.take_if(|(read_source, _)| !std::ptr::eq(*read_source, source));
            let (_, reader) = reader.get_or_insert_with(|| (source, IdSetReader::new(&source.fields[0])));
            groups[user as usize] |= reader.read_ids(simd, rows, &source.test);
        });
    }

    /// Skips the rows before each of `starts`, and ends the cursors as [`Self::truncate_at`] does.
    pub fn narrow_to(&mut self, starts: &[Probe], ends: &[Probe]) {
        self.skip_before(starts);
        self.truncate_at(ends);
    }

    /// Ends at each probe the cursors that have a row before it.
    pub fn truncate_at(&mut self, probes: &[Probe]) {
        self.seek_probes(probes, |_, _, _| {});
        let cursors = &mut self.cursors[..];
        for seek in &self.seeks {
            let cursor = &mut cursors[seek.cursor_index as usize];
            (cursor.end, cursor.last_time) = (seek.row, cursor.source.timestamps.get(seek.row as usize - 1));
        }
    }

    /// Skips the rows before each probe, for [`Self::iter_moves`].
    fn record_moves(&mut self, probes: &[Probe]) {
        let mut moves = std::mem::take(&mut self.moves);
        moves.clear();
        self.advance_cursors(probes, |index, cursor, time| {
            moves.push_if(cursor.first_time < time, (index, cursor.start))
        });
        self.moves = moves;
    }

    /// Iterates over the cursors that [`Self::record_moves`] advanced, and the rows that they skipped.
    #[inline]
    fn iter_moves(&self) -> impl Iterator<Item = (&Cursor<'a>, Range<usize>)> {
        self.moves.iter().map(|&(index, start)| {
            let cursor = &self.cursors[index as usize];
            (cursor, start as usize..cursor.start as usize)
        })
    }

    /// Skips the rows before each probe. `inspect` first sees every cursor that has such rows, and some others.
    #[inline]
    fn advance_cursors(&mut self, probes: &[Probe], mut inspect: impl FnMut(u32, &Cursor, Timestamp)) {
        self.seek_probes(probes, |index, cursor, time| {
            inspect(index, cursor, time);
            cursor.start = select_unpredictable(time > cursor.last_time, cursor.end, cursor.start);
            cursor.first_time = select_unpredictable(time > cursor.last_time, NEVER, cursor.first_time);
        });
        let cursors = &mut self.cursors[..];
        for seek in &self.seeks {
            let cursor = &mut cursors[seek.cursor_index as usize];
            (cursor.start, cursor.first_time) = (seek.row, cursor.source.timestamps.get(seek.row as usize));
        }
    }

    /// Sets `self.seeks` to the row of each probe in those cursors that have rows on both sides of it. `visit` gets
    /// the index of every cursor with a row before the probe, and of some others, that cursor, and the probe's time.
    #[inline]
    fn seek_probes(&mut self, probes: &[Probe], mut visit: impl FnMut(u32, &mut Cursor, Timestamp)) {
        let Self { cursors, head_indexes, visits, seeks, .. } = self;
        let (cursors, head_indexes) = (&mut cursors[..], &head_indexes[..]);
        let probes = if cursors.is_empty() { &[] } else { probes };
        let mut build_seek = |cursor_index: u32, cursor: &mut Cursor, time: Timestamp| {
            let is_inside = (cursor.first_time < time) & (time <= cursor.last_time);
            visit(cursor_index, cursor, time);
            (is_inside, Seek { time, cursor_index, row: 0 })
        };
        let mut has_later_cursors = false;
        seeks.assign_selected(probes.iter().map(|probe| {
            let index = head_indexes[probe.user as usize];
            has_later_cursors |= cursors[index as usize].rest_time < probe.time;
            build_seek(index, &mut cursors[index as usize], probe.time)
        }));
        if has_later_cursors {
            visits.assign_selected(probes.iter().enumerate().map(|(probe_index, probe)| {
                let cursor = &cursors[head_indexes[probe.user as usize] as usize];
                (
                    cursor.rest_time < probe.time,
                    Visit { probe_index: probe_index as u32, cursor_index: cursor.next_index },
                )
            }));
        }
        while !visits.is_empty() {
            visits.update_and_retain(|visit| {
                let (cursor, time) =
                    (&mut cursors[visit.cursor_index as usize], probes[visit.probe_index as usize].time);
                let (is_inside, seek) = build_seek(visit.cursor_index, cursor, time);
                seeks.push_if(is_inside, seek);
                visit.cursor_index = cursor.next_index;
                cursor.rest_time < time
            });
        }
        seek_all(cursors, seeks);
    }
}

/// Advances the cursors at `indexes` to their first match.
fn skip_mismatches(
    cursors: &mut [Cursor],
    indexes: impl ExactSizeIterator<Item = u32> + Clone,
    moves: &mut Vec<(u32, u32)>,
) {
    let mut later_indexes = indexes.clone();
    for index in later_indexes.by_ref().take(2 * PREFETCH_DISTANCE) {
        cursors[index as usize].prefetch_test(cursors[index as usize].start as usize);
    }
    dispatch!(Level::new(), simd => {
        let mut new_moves = std::mem::take(moves);
        new_moves.clear();
        for index in indexes {
            if let Some(later) = later_indexes.next().map(|index| &cursors[index as usize]) {
                later.prefetch_test(later.start as usize);
            }
            let cursor = &mut cursors[index as usize];
            let row = cursor.source.test.find_match(simd, cursor.rows());
            prefetch_row(&cursor.source.timestamps, select_unpredictable(row == cursor.start as usize, 0, row));
            new_moves.push_if(row != cursor.start as usize, (index, cursor.start));
            cursor.start = row as u32;
        }
        for (index, _) in &new_moves {
            let cursor = &mut cursors[*index as usize];
            let time = cursor.source.timestamps.get(cursor.start as usize);
            cursor.first_time = select_unpredictable(cursor.start < cursor.end, time, NEVER);
        }
        *moves = new_moves;
    });
}
