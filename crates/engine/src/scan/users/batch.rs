//! The users that are scanned together, usually those of one unit.

use std::hint::select_unpredictable;
use std::ops::Range;

use userseq_model::Timestamp;

use crate::scan::search::work_list::WorkList;
use crate::scan::{Cursors, NEVER, Piece, Probe, User};

pub(crate) struct UserBatch<'a> {
    /// The numbers of the users who are still to be scanned, ascending.
    pub users: Vec<u32>,
    /// Every user's number is below this.
    pub user_count: usize,
    /// Indexed like [`Reads::selections`](crate::scan::Reads::selections).
    pub selections: Vec<Cursors<'a>>,
}

/// The pieces of the users of a batch, ordered by user and then by selection.
pub(crate) struct UserList<'a> {
    pieces: Vec<Piece<'a>>,
    piece_offsets: Vec<u32>,
    selection_count: usize,
}

impl<'a> UserBatch<'a> {
    pub fn new(user_count: usize, selections: Vec<Cursors<'a>>) -> Self {
        Self { users: (0..user_count as u32).collect(), user_count, selections }
    }

    /// `users` must not be empty.
    pub fn from_users(users: &[User<'a>]) -> Self {
        let selections = (0..users[0].selection_count()).map(|index| {
            let mut cursors = Cursors::new(users.len(), users.len());
            for (user, number) in users.iter().zip(0..) {
                for piece in user.get_series(index).pieces.iter().rev() {
                    cursors.add_pieces(piece.source, std::iter::once((number, piece.clone())));
                }
            }
            cursors
        });
        Self::new(users.len(), selections.collect())
    }

    /// Removes the users who have no rows in the selection `selection_index`.
    pub fn retain_users_with(&mut self, selection_index: usize) {
        let cursors = &self.selections[selection_index];
        self.users.update_and_retain(|user| cursors.has_user(*user));
    }

    /// Removes the users who have no rows in the selection `selection_index`, and does the searches for `times` in it.
    pub fn narrow_to(&mut self, selection_index: usize, times: &Range<Timestamp>) {
        self.retain_users_with(selection_index);
        let [starts, ends] = [times.start, times.end].map(|time| self.build_probes(time));
        self.selections[selection_index].narrow_to(&starts, &ends);
    }

    /// Returns a probe at `time` for each user.
    pub fn build_probes(&self, time: Timestamp) -> Vec<Probe> {
        self.users.iter().map(|&user| Probe { user, time }).collect()
    }

    /// Returns the time of the first event in `times` of each user who has one in the selection `selection_index`.
    pub fn find_first_times(&mut self, selection_index: usize, times: &Range<Timestamp>) -> Vec<Probe> {
        self.retain_users_with(selection_index);
        let mut probes = self.build_probes(times.start);
        self.selections[selection_index].find_first(&mut probes);
        probes.update_and_retain(|probe| probe.time < times.end);
        probes
    }

    /// Groups the remaining rows by user and selection, with a counting sort.
    pub fn list_users(&self) -> UserList<'a> {
        let selection_count = self.selections.len();
        // The cursors that are not needed sort last, and are cut off.
        let key_count = self.users.len() * selection_count;
        let mut first_keys = vec![key_count as u32; self.user_count];
        for (user, key) in self.users.iter().zip((0..).step_by(selection_count)) {
            first_keys[*user as usize] = key;
        }
        let mut piece_offsets = vec![0u32; key_count + selection_count + 1];
        let mut keys = Vec::with_capacity(self.selections.iter().map(|cursors| cursors.as_slice().len()).sum());
        let mut order = Vec::with_capacity(keys.capacity());
        for (cursors, selection_index) in self.selections.iter().zip(0..) {
            order.extend(cursors.as_slice());
            keys.extend(cursors.as_slice().iter().map(|cursor| {
                let key = first_keys[cursor.user as usize] + selection_index;
                let key = select_unpredictable(cursor.first_time < NEVER, key, key_count as u32);
                piece_offsets[key as usize] += 1;
                key
            }));
        }
        piece_offsets.iter_mut().fold(0, |sum, offset| {
            *offset += sum;
            *offset
        });
        let mut keys = keys.iter();
        for cursors in &self.selections {
            for (cursor, key) in cursors.as_slice().iter().zip(&mut keys) {
                piece_offsets[*key as usize] -= 1;
                order[piece_offsets[*key as usize] as usize] = cursor;
            }
        }
        piece_offsets.truncate(key_count + 1);
        let pieces = order[..piece_offsets[key_count] as usize].iter().map(|cursor| cursor.to_piece());
        UserList { pieces: pieces.collect(), piece_offsets, selection_count }
    }
}

impl UserList<'_> {
    /// Returns the user at `index` of [`UserBatch::users`].
    #[inline]
    pub fn get_user(&self, index: usize) -> User<'_> {
        User::new(&self.pieces, &self.piece_offsets[index * self.selection_count..][..=self.selection_count])
    }
}
