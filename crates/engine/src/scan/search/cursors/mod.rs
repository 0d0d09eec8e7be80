//! The unread rows of every user of a batch in one selection.

mod search;

use userseq_model::Timestamp;

pub(crate) use self::search::Probe;
use self::search::Visit;
use crate::scan::events::source::Source;
use crate::scan::{Cursor, NEVER, Piece, Seek};

/// The index of an empty cursor that ends every list, so that a user without rows needs no branch.
const END_INDEX: u32 = 0;

#[derive(Default)]
pub(crate) struct Cursors<'a> {
    cursors: Vec<Cursor<'a>>,
    /// Per user: the index of the first cursor. Searches move it past those that they exhaust, such as the cursors of
    /// earlier time windows.
    head_indexes: Vec<u32>,
    /// Per user: the time of the earliest row that was added.
    min_times: Vec<Timestamp>,
    /// The earliest and the latest time of the sources.
    time_span: Option<(Timestamp, Timestamp)>,
    /// Whether a row of some cursor may fail its source's test.
    is_filtered: bool,
    visits: Vec<Visit>,
    seeks: Vec<Seek>,
    /// The index and the previous first row of the cursors that a search has advanced.
    moves: Vec<(u32, u32)>,
}

impl<'a> Cursors<'a> {
    pub fn new(user_count: usize, capacity: usize) -> Self {
        Self {
            cursors: Vec::with_capacity(capacity + 1),
            head_indexes: vec![END_INDEX; user_count],
            min_times: vec![Timestamp::MAX; user_count],
            ..Self::default()
        }
    }

    /// Puts each piece at the front of its user's list. All `pieces` have `source`. Searches are fastest if the earliest
    /// pieces are added last.
    #[inline]
    pub fn add_pieces(&mut self, source: &'a Source<'a>, pieces: impl Iterator<Item = (u32, Piece<'a>)>) {
        let (first_time, last_time) = source.section.time_range();
        let span = self.time_span.get_or_insert((first_time, last_time));
        *span = (span.0.min(first_time), span.1.max(last_time));
        if self.cursors.is_empty() {
            let (first_time, last_time, rest_time) = (NEVER, NEVER, Timestamp::MAX);
            self.cursors.push(Cursor {
                source,
                first_time,
                last_time,
                rest_time,
                start: 0,
                end: 0,
                next_index: END_INDEX,
                user: 0,
            });
        }
        let (first_index, head_indexes) = (self.cursors.len(), &mut self.head_indexes[..]);
        let (min_times, mut index) = (&mut self.min_times[..head_indexes.len()], first_index as u32);
        self.cursors.extend(pieces.map(move |(user, piece)| {
            let Piece { first_time, last_time, .. } = piece;
            let (start, end) = (piece.rows().start as u32, piece.rows().end as u32);
            let (next_index, rest_time) = (head_indexes[user as usize], min_times[user as usize]);
            (head_indexes[user as usize], min_times[user as usize]) = (index, rest_time.min(first_time));
            index += 1;
            Cursor { source, first_time, last_time, rest_time, start, end, next_index, user }
        }));
        self.is_filtered |= self.cursors.len() > first_index && !source.test.accepts_all();
    }

    /// Returns whether every row is known to lie in `times`.
    pub fn is_within(&self, times: &std::ops::Range<Timestamp>) -> bool {
        self.time_span.is_none_or(|(first_time, last_time)| times.contains(&first_time) && times.contains(&last_time))
    }

    pub fn count_rows(&self) -> usize {
        self.cursors.iter().map(|cursor| (cursor.end - cursor.start) as usize).sum()
    }

    /// Returns whether some row may fail to match.
    pub fn is_filtered(&self) -> bool {
        self.is_filtered
    }

    /// Returns the cursors of all users, in the order in which they were added. Some have no rows.
    pub fn as_slice(&self) -> &[Cursor<'a>] {
        &self.cursors
    }

    pub fn as_mut_slice(&mut self) -> &mut [Cursor<'a>] {
        &mut self.cursors
    }

    /// Returns the index in [`Self::as_slice`] of the first cursor of `user`.
    #[inline]
    pub fn find_first_index(&self, user: u32) -> Option<u32> {
        Some(self.head_indexes[user as usize]).filter(|index| *index != END_INDEX)
    }

    /// Returns whether a piece was added for `user`.
    #[inline]
    pub fn has_user(&self, user: u32) -> bool {
        self.find_first_index(user).is_some()
    }

    /// Iterates over the cursors of `user`, of which some may have no rows left.
    #[inline]
    pub fn iter_user(&self, user: u32) -> impl Iterator<Item = &Cursor<'a>> {
        self.enumerate_user(user, NEVER).map(|(_, cursor)| cursor)
    }

    /// Like [`Self::iter_user`], with the index of each cursor in [`Self::as_slice`]. Cursors that start after
    /// `max_time` may be left out.
    #[inline]
    pub fn enumerate_user(&self, user: u32, max_time: Timestamp) -> impl Iterator<Item = (u32, &Cursor<'a>)> {
        let mut next_index = self.find_first_index(user);
        std::iter::from_fn(move || {
            let (index, cursor) = (next_index?, &self.cursors[next_index? as usize]);
            next_index = cursor.find_next_index(max_time);
            Some((index, cursor))
        })
    }

    /// Iterates over the remaining rows of `user`.
    #[inline]
    pub fn iter_pieces(&self, user: u32) -> impl Iterator<Item = Piece<'a>> {
        self.iter_user(user).filter(|cursor| cursor.first_time < NEVER).map(|cursor| cursor.to_piece())
    }
}
