//! Streams the events of many small users as one chunk, so that a user costs no call and no mispredicted branch.

use std::ops::Range;

use userseq_model::Timestamp;

use crate::scan::conditions::filter::MASK_ROWS;
use crate::scan::events::chunk::{CHUNK_ROWS, ChunkMask, split_rows};
use crate::scan::{Chunk, NEVER, SingleEntries, Source, UserBatch, simd};

/// A user with more rows is worth a chunk of their own.
pub(crate) const MAX_SMALL_USER_ROWS: usize = 128;
/// Decoding more rows between two users costs more than another chunk.
const MAX_GAP_ROWS: usize = 256;
/// The user of this many rows is written at once.
const BLOCK_LEN: usize = 16;

/// The users of consecutive rows of a source.
pub(crate) type RowUsers = [u32; CHUNK_ROWS + simd::OUTPUT_SLACK];

impl<'a> UserBatch<'a> {
    /// Passes to `visit` the events of the users whose rows in the selection `selection_index` are few, consecutive and
    /// all in `times`, with the user of each row from the chunk's first on. No user is divided among chunks.
    /// Returns the other users who have rows.
    pub fn visit_small_users(
        &self,
        selection_index: usize,
        times: &Range<Timestamp>,
        mut visit: impl FnMut(&Chunk<'a, '_>, &RowUsers),
    ) -> Vec<u32> {
        let (cursors, mut other_users) = (&self.selections[selection_index], Vec::new());
        // Where large users have most rows, a separate pass for the few small ones would only add cache misses.
        if cursors.count_rows() > MAX_SMALL_USER_ROWS * cursors.as_slice().len() {
            return self.users.iter().copied().filter(|user| cursors.has_user(*user)).collect();
        }
        let mut is_member = vec![self.users.len() == self.user_count; self.user_count];
        if self.users.len() < self.user_count {
            self.users.iter().for_each(|user| is_member[*user as usize] = true);
        }
        let mut window = Window::new();
        for (cursor, index) in cursors.as_slice().iter().zip(0..).skip(1) {
            if !is_member[cursor.user as usize] || cursors.find_first_index(cursor.user) != Some(index) {
                continue;
            }
            let is_only_cursor = cursor.find_next_index(NEVER).is_none();
            let is_in_times = times.contains(&cursor.first_time) & (cursor.last_time < times.end);
            if is_only_cursor & is_in_times & (cursor.rows().len() <= MAX_SMALL_USER_ROWS) {
                window.add_rows(cursor.source, cursor.rows(), cursor.user, &mut visit);
            } else {
                other_users.push(cursor.user);
            }
        }
        window.flush(&mut visit);
        other_users
    }
}

impl<'a> SingleEntries<'a, '_> {
    /// Like [`UserBatch::visit_small_users`], with an entry's index as its user. Only a user who is not small may be divided.
    #[inline]
    pub fn visit_rows(self, mut visit: impl FnMut(&Chunk<'a, '_>, &RowUsers)) {
        let mut window = Window::new();
        for (entry, rows) in self.iter() {
            if rows.len() <= MAX_SMALL_USER_ROWS {
                window.add_rows(self.source, rows, entry, &mut visit);
            } else {
                split_rows(rows, MAX_SMALL_USER_ROWS)
                    .for_each(|rows| window.add_rows(self.source, rows, entry, &mut visit));
            }
        }
        window.flush(&mut visit);
    }
}

/// The rows of the next chunk.
struct Window<'a> {
    source: Option<&'a Source<'a>>,
    rows: Range<usize>,
    /// One bit per row, set where a range of selected rows starts or ends. A prefix sum marks the selected rows.
    flips: [u64; CHUNK_ROWS / MASK_ROWS + 1],
    users: RowUsers,
}

impl<'a> Window<'a> {
    fn new() -> Self {
        Self { source: None, rows: 0..0, flips: [0; _], users: [0; _] }
    }

    #[inline(always)]
    fn flip_row(&mut self, row: usize) {
        self.flips[(row - self.rows.start) / MASK_ROWS] ^= 1 << ((row - self.rows.start) % MASK_ROWS);
    }

    /// Passes the earlier rows to `visit` first, unless they can share a chunk with these.
    #[inline(always)]
    fn add_rows(
        &mut self,
        source: &'a Source<'a>,
        Range { mut start, end }: Range<usize>,
        user: u32,
        visit: &mut impl FnMut(&Chunk<'a, '_>, &RowUsers),
    ) {
        let is_near = (start.wrapping_sub(self.rows.end) <= MAX_GAP_ROWS) & (end <= self.rows.start + CHUNK_ROWS);
        if !(is_near & self.source.is_some_and(|own_source| std::ptr::eq(own_source, source))) {
            self.flush(visit);
            (self.source, self.rows, self.flips) = (Some(source), start..start, [0; _]);
            self.flip_row(start);
        }
        if start != self.rows.end {
            [self.rows.end, start].into_iter().for_each(|row| self.flip_row(row));
        }
        while start < end {
            self.users[start - self.rows.start..][..BLOCK_LEN].fill(user);
            start += BLOCK_LEN;
        }
        self.rows.end = end;
    }

    #[inline(never)]
    fn flush(&mut self, visit: &mut impl FnMut(&Chunk<'a, '_>, &RowUsers)) {
        let Some(source) = self.source else { return };
        self.flip_row(self.rows.end);
        let mut mask = ChunkMask::default();
        mask.iter_mut().zip(self.flips).take(self.rows.len().div_ceil(MASK_ROWS)).fold(0, |carry, (word, flips)| {
            *word = [1, 2, 4, 8, 16, 32].into_iter().fold(flips, |bits, shift| bits ^ bits << shift) ^ carry;
            (*word as i64 >> 63) as u64
        });
        Chunk::select_matches(source, self.rows.clone(), &mut mask).inspect(|chunk| visit(chunk, &self.users));
    }
}
