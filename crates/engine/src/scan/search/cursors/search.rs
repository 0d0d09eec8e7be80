//! Searches that advance the cursors of many users at once.

use std::hint::select_unpredictable;
use std::ops::Range;

use fearless_simd::{Level, dispatch};
use userseq_model::Timestamp;

use crate::scan::simd::prefetch_row;
use crate::scan::{Cursor, Cursors, EventRef, NEVER, Seek, WorkList, seek_all};

/// How many items ahead a loop over a batch loads the rows that it will read.
const PREFETCH_DISTANCE: usize = 12;

/// A user of a batch and a time to search for. A list of probes names each user at most once.
#[derive(Clone, Copy)]
pub(crate) struct Probe {
    pub user: u32,
    pub time: Timestamp,
}

/// A position in the list of the cursors of a probe's user.
#[derive(Clone, Copy)]
pub(super) struct Visit {
    probe_index: u32,
    cursor_index: u32,
}

impl<'a> Cursors<'a> {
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
        if self.time_span.is_some_and(|(first_time, _)| probes.iter().any(|probe| first_time < probe.time)) {
            self.advance_cursors(probes, |_, _, _| {});
        }
    }

    /// Skips the rows before each probe, and passes them to `visit` with their cursor.
    #[inline]
    pub fn take_before(&mut self, probes: &[Probe], mut visit: impl FnMut(&Cursor<'a>, Range<usize>)) {
        self.record_moves(probes);
        self.iter_moves().for_each(|(cursor, rows)| visit(cursor, rows));
    }

    /// Skips the rows before each of `starts`, and ends the cursors as [`Self::truncate_at`] does.
    pub fn narrow_to(&mut self, starts: &[Probe], ends: &[Probe]) {
        self.skip_before(starts);
        self.truncate_at(ends);
    }

    /// Ends at each probe the cursors that have a row before it.
    pub fn truncate_at(&mut self, probes: &[Probe]) {
        if self.time_span.is_none_or(|(_, last_time)| probes.iter().all(|probe| last_time < probe.time)) {
            return;
        }
        self.seek_probes::<false>(probes, |_, _, _| {});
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
        self.seek_probes::<true>(probes, |index, cursor, time| {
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
    /// If `IS_SKIPPING`, the cursors at the front of a list that end before the probe leave it.
    #[inline]
    fn seek_probes<const IS_SKIPPING: bool>(
        &mut self,
        probes: &[Probe],
        mut visit: impl FnMut(u32, &mut Cursor, Timestamp),
    ) {
        let Self { cursors, head_indexes, visits, seeks, .. } = self;
        let (cursors, head_indexes) = (&mut cursors[..], &mut head_indexes[..]);
        let probes = if cursors.is_empty() { &[] } else { probes };
        let mut build_seek = |cursor_index: u32, cursor: &mut Cursor, time: Timestamp| {
            let is_inside = cursor.has_rows_around(time);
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
                let head_index = &mut head_indexes[probe.user as usize];
                let cursor = &cursors[*head_index as usize];
                let is_passed = IS_SKIPPING & (cursor.last_time < probe.time) & (cursor.rest_time < probe.time);
                *head_index = select_unpredictable(is_passed, cursor.next_index, *head_index);
                (
                    cursor.rest_time < probe.time,
                    Visit { probe_index: probe_index as u32, cursor_index: cursor.next_index },
                )
            }));
        }
        while !visits.is_empty() {
            visits.update_and_retain(|visit| {
                let (cursor, Probe { user, time }) =
                    (&mut cursors[visit.cursor_index as usize], probes[visit.probe_index as usize]);
                let head_index = &mut head_indexes[user as usize];
                let is_passed = IS_SKIPPING & (cursor.last_time < time) & (cursor.rest_time < time);
                *head_index = select_unpredictable(
                    is_passed & (*head_index == visit.cursor_index),
                    cursor.next_index,
                    *head_index,
                );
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
