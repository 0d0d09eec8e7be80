//! Finds the first or the last touch of many conversions at once, of many users or of one bot.

use std::hint::select_unpredictable;
use std::ops::Range;

use userseq_model::Timestamp;

use super::tier::Tier;
use crate::scan::{
    Chunk, ChunkBuffer, Cursors, EventFinder, EventRef, NEVER, Piece, Probes, Seek, iter_bits, rank_times, seek_all,
};

/// From this many conversions on, a run is read by vectors and its touches are bounded before they are searched.
const LONG_RUN_LEN: usize = 16;
/// With up to this many rows per conversion, decoding them all costs less than a search for each conversion.
const MAX_DECODED_ROWS: usize = 32;

#[derive(Clone, Copy)]
pub(super) struct Conversion<'a> {
    pub time: Timestamp,
    /// The addend of the operand, and after that its result of [`Totals::read_value`](super::credit::Totals::read_value).
    pub value: i128,
    /// The best touch so far. Its time is [`NEVER`], or the negation for the last touch, if there is none.
    pub touch: EventRef<'a>,
}

impl<'a> Conversion<'a> {
    #[inline]
    pub fn has_touch(&self) -> bool {
        self.touch.time.abs() != NEVER
    }

    /// Returns the time that the first touch is the first event from, or the last touch the last event before.
    #[inline]
    fn get_boundary<const IS_FIRST: bool>(&self, lookback: i64) -> Timestamp {
        if IS_FIRST { self.time - lookback } else { self.time + 1 }
    }

    /// Takes `event` as the touch if it is within `lookback` and better than the touch so far.
    #[inline(always)]
    fn offer_touch<const IS_FIRST: bool>(&mut self, event: EventRef<'a>, lookback: i64) {
        let is_in_window = (self.time - event.time) as u64 <= lookback as u64;
        let is_better = if event.time == self.touch.time {
            event.compare(&self.touch).is_lt() == IS_FIRST
        } else {
            (event.time < self.touch.time) == IS_FIRST
        };
        let is_taken = is_in_window & is_better;
        self.touch = EventRef {
            source: select_unpredictable(is_taken, event.source, self.touch.source),
            row: select_unpredictable(is_taken, event.row, self.touch.row),
            time: select_unpredictable(is_taken, event.time, self.touch.time),
        };
    }
}

/// A list of conversions, and a way to find their touches.
pub(super) trait TouchSearch<'a> {
    fn get_conversions(&mut self) -> &mut [Conversion<'a>];

    /// Offers each conversion its best touch in every class of `tier`.
    fn offer_touches<const IS_FIRST: bool>(&mut self, tier: &Tier);

    /// Removes the conversions that have a touch.
    fn remove_attributed(&mut self);

    fn clear(&mut self);

    /// Sets the touch of each conversion to its best one in `tier`.
    fn find_touches<const IS_FIRST: bool>(&mut self, tier: &Tier) {
        let no_time = if IS_FIRST { NEVER } else { -NEVER };
        self.get_conversions().iter_mut().for_each(|conversion| conversion.touch.time = no_time);
        self.offer_touches::<IS_FIRST>(tier);
    }
}

/// Searches for each conversion alone, straight in the columns. That is faster for a user with few conversions.
pub(super) struct FinderSearch<'a, 'b> {
    conversions: Vec<Conversion<'a>>,
    /// The number of the user of each conversion.
    users: Vec<u32>,
    /// Indexed by selection.
    finders: &'b [EventFinder<'a>],
    probes: &'b mut Probes,
}

impl<'a, 'b> FinderSearch<'a, 'b> {
    pub fn new(finders: &'b [EventFinder<'a>], probes: &'b mut Probes) -> Self {
        Self { conversions: Vec::new(), users: Vec::new(), finders, probes }
    }

    /// All `events` have one source, and each follows the number of its user.
    pub fn add_conversions(&mut self, events: &[(u32, EventRef<'a>)], has_value: bool) {
        let values = events.first().filter(|_| has_value).map(|(_, event)| event.source.get_operand());
        self.users.extend(events.iter().map(|(user, _)| *user));
        self.conversions.extend(events.iter().map(|&(_, event)| Conversion {
            time: event.time,
            value: values.map_or(0, |values| values.get_addend(event.row)),
            touch: event,
        }));
    }
}

impl<'a> TouchSearch<'a> for FinderSearch<'a, '_> {
    fn get_conversions(&mut self) -> &mut [Conversion<'a>] {
        &mut self.conversions
    }

    fn offer_touches<const IS_FIRST: bool>(&mut self, tier: &Tier) {
        let Self { conversions, users, finders, probes } = self;
        for (finder, &lookback) in finders[tier.first_selection..].iter().zip(&tier.lookbacks) {
            probes.assign_listed(conversions.iter().map(|&Conversion { time, touch, .. }| match IS_FIRST {
                true => (time - lookback, time.min(touch.time)),
                false => ((time - lookback).max(touch.time), time),
            }));
            finder.find_listed_events::<IS_FIRST>(probes, users);
            for index in iter_bits(&probes.found_users) {
                conversions[index].offer_touch::<IS_FIRST>(finder.get_event::<IS_FIRST>(probes, index), lookback);
            }
        }
    }

    fn remove_attributed(&mut self) {
        let mut conversions = self.conversions.iter();
        self.users.retain(|_| conversions.next().is_some_and(|conversion| !conversion.has_touch()));
        self.conversions.retain(|conversion| !conversion.has_touch());
    }

    fn clear(&mut self) {
        self.conversions.clear();
        self.users.clear();
    }
}

/// Searches the cursors of a batch, and merges them with the conversions of a user who has many.
#[derive(Default)]
pub(super) struct CursorSearch<'a, 'b> {
    conversions: Vec<Conversion<'a>>,
    /// Indexed by selection.
    selections: &'b [Cursors<'a>],
    /// The user and the indexes of each *run*: conversions of one user that ascend in time.
    runs: Vec<(u32, Range<usize>)>,
    seeks: Vec<Seek>,
    /// The index of the conversion of each seek.
    seek_indexes: Vec<usize>,
    times: ChunkBuffer<Timestamp>,
    values: ChunkBuffer<i64>,
    rows: ChunkBuffer<u32>,
    ranks: Vec<u32>,
}

impl<'a, 'b> CursorSearch<'a, 'b> {
    pub fn new(selections: &'b [Cursors<'a>]) -> Self {
        Self { selections, ..Self::default() }
    }

    #[inline]
    pub fn add_conversions(&mut self, user: u32, chunk: &Chunk<'a, '_>, has_value: bool) {
        let touch = EventRef { source: chunk.source, row: 0, time: NEVER };
        self.runs.push((user, self.conversions.len()..self.conversions.len() + chunk.len()));
        if has_value
            && chunk.len() >= LONG_RUN_LEN
            && let Some(values) = chunk.read_operands(&mut self.values, &mut self.times)
        {
            let pairs = chunk.read_timestamps(&mut self.times).iter().zip(values);
            self.conversions.extend(pairs.map(|(&time, &value)| Conversion { time, value: value.into(), touch }));
        } else {
            let values = has_value.then(|| chunk.source.get_operand());
            let get_value = |row| values.map_or(0, |values| values.get_addend(row));
            self.conversions.extend(chunk.iter_events().map(|event| Conversion {
                time: event.time,
                value: get_value(event.row),
                touch,
            }));
        }
    }

    /// For each conversion of a run and each cursor of its user, lists a seek if the boundary lies inside the cursor,
    /// and otherwise offers the cursor's outermost touch.
    #[inline(always)]
    fn visit_cursors<const IS_FIRST: bool>(&mut self, run_index: usize, touches: &Cursors<'a>, lookback: i64) {
        let (user, indexes) = self.runs[run_index].clone();
        let times = bound_touch_times::<IS_FIRST>(&self.conversions[indexes.clone()], touches, user, lookback);
        for (cursor_index, cursor) in touches.enumerate_user(user, times.end - 1) {
            if cursor.first_time >= times.end || cursor.last_time < times.start {
                continue;
            }
            if indexes.len() >= LONG_RUN_LEN
                && self.merge_touches::<IS_FIRST>(indexes.clone(), &cursor.to_piece(), lookback)
            {
                continue;
            }
            for (conversion, index) in self.conversions[indexes.clone()].iter_mut().zip(indexes.start..) {
                let time = conversion.get_boundary::<IS_FIRST>(lookback);
                if cursor.has_rows_around(time) {
                    self.seeks.push(Seek { time, cursor_index, row: 0 });
                    self.seek_indexes.push(index);
                } else if cursor.is_unfiltered() {
                    conversion.offer_touch::<IS_FIRST>(cursor.get_outer_row::<IS_FIRST>(), lookback);
                } else if let Some(event) =
                    cursor.find_adjacent::<IS_FIRST>(if IS_FIRST { cursor.rows().start } else { cursor.rows().end })
                {
                    conversion.offer_touch::<IS_FIRST>(event, lookback);
                }
            }
        }
    }

    /// Offers each conversion of a run its best touch of `piece`, unless too many rows lie between their boundaries.
    /// Returns whether it did.
    fn merge_touches<const IS_FIRST: bool>(&mut self, indexes: Range<usize>, piece: &Piece<'a>, lookback: i64) -> bool {
        let get_boundary = |conversion: &Conversion| conversion.get_boundary::<IS_FIRST>(lookback);
        let mut run = &mut self.conversions[indexes];
        let rows = piece.find_rows(&(get_boundary(&run[0])..get_boundary(&run[run.len() - 1])));
        if rows.len() > MAX_DECODED_ROWS * run.len() {
            return false;
        }
        self.ranks.resize(run.len(), 0);
        let mut previous = if IS_FIRST { None } else { piece.find_previous(rows.start) };
        piece.for_each_chunk(rows.clone(), |chunk| {
            let (times, rows) = (chunk.read_timestamps(&mut self.times), chunk.read_rows(0, &mut self.rows));
            let get_event =
                |index: usize| EventRef { source: piece.source, row: rows[index] as usize, time: times[index] };
            let last = get_event(chunk.len() - 1);
            let count = run.partition_point(|conversion| get_boundary(conversion) <= last.time);
            let conversions = run.split_off_mut(..count).unwrap_or_default();
            rank_times(times, conversions, get_boundary, &mut self.ranks);
            for (conversion, &rank) in conversions.iter_mut().zip(&self.ranks) {
                if let Some(event) = (rank as usize).checked_sub(usize::from(!IS_FIRST)).map(get_event).or(previous) {
                    conversion.offer_touch::<IS_FIRST>(event, lookback);
                }
            }
            previous = Some(last);
        });
        if let Some(event) = if IS_FIRST { piece.find_next(rows.end) } else { previous } {
            run.iter_mut().for_each(|conversion| conversion.offer_touch::<IS_FIRST>(event, lookback));
        }
        true
    }
}

impl<'a> TouchSearch<'a> for CursorSearch<'a, '_> {
    fn get_conversions(&mut self) -> &mut [Conversion<'a>] {
        &mut self.conversions
    }

    fn remove_attributed(&mut self) {
        let mut end = 0;
        self.runs.retain_mut(|(_, indexes)| {
            let count = self.conversions[indexes.clone()].iter().filter(|conversion| !conversion.has_touch()).count();
            (*indexes, end) = (end..end + count, end + count);
            count > 0
        });
        self.conversions.retain(|conversion| !conversion.has_touch());
    }

    fn offer_touches<const IS_FIRST: bool>(&mut self, tier: &Tier) {
        for (touches, &lookback) in self.selections[tier.first_selection..].iter().zip(&tier.lookbacks) {
            (0..self.runs.len()).for_each(|run_index| self.visit_cursors::<IS_FIRST>(run_index, touches, lookback));
            let (cursors, conversions) = (touches.as_slice(), &mut self.conversions[..]);
            seek_all(cursors, &mut self.seeks);
            if touches.is_filtered() {
                self.seeks.iter().for_each(|seek| cursors[seek.cursor_index as usize].prefetch_test(seek.row as usize));
            }
            for (seek, index) in self.seeks.iter().zip(&self.seek_indexes) {
                if let Some(event) = cursors[seek.cursor_index as usize].find_adjacent::<IS_FIRST>(seek.row as usize) {
                    conversions[*index].offer_touch::<IS_FIRST>(event, lookback);
                }
            }
            self.seeks.clear();
            self.seek_indexes.clear();
        }
    }

    fn clear(&mut self) {
        self.conversions.clear();
        self.runs.clear();
    }
}

/// Returns times that hold the best of `touches` for every conversion of `run`.
#[inline(always)]
fn bound_touch_times<const IS_FIRST: bool>(
    run: &[Conversion],
    touches: &Cursors,
    user: u32,
    lookback: i64,
) -> Range<Timestamp> {
    let (first_time, last_time) = (run[0].time, run[run.len() - 1].time);
    let times = first_time - lookback..last_time + 1;
    if run.len() < LONG_RUN_LEN {
        return times;
    }
    // A touch that all of the conversions can take bounds the search, which spares a bot most of its time slices.
    let cursors = touches.iter_user(user).filter(|cursor| cursor.is_unfiltered());
    let known_times = cursors.flat_map(|cursor| [cursor.first_time, cursor.last_time]);
    known_times.filter(|time| (last_time - lookback..=first_time).contains(time)).fold(times, |times, time| {
        if IS_FIRST { times.start..times.end.min(time + 1) } else { times.start.max(time)..times.end }
    })
}
