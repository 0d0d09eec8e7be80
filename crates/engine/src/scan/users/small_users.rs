//! Streams the events of many small users as one chunk, so that a user costs no call and no mispredicted branch.

use std::ops::Range;

use userseq_model::Timestamp;

use crate::scan::conditions::filter::MASK_ROWS;
use crate::scan::events::chunk::{CHUNK_ROWS, ChunkMask};
use crate::scan::{Batch, Chunk, Cursor, WorkList, simd};

/// A user with more rows is worth a chunk of their own.
const MAX_USER_ROWS: usize = 128;
/// The user of this many rows is written at once.
const BLOCK_LEN: usize = 16;

/// The users of consecutive rows of a source.
pub(crate) type RowUsers = [u32; CHUNK_ROWS + simd::OUTPUT_SLACK];

impl<'a> Batch<'a> {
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
        let mut is_small = vec![false; cursors.as_slice().len()];
        for &user in &self.users {
            let Some(index) = cursors.find_first_index(user) else { continue };
            let cursor = &cursors.as_slice()[index as usize];
            let is_only_cursor = cursor.find_next_index(crate::scan::NEVER).is_none();
            let is_in_times = (cursor.first_time >= times.start) & (cursor.last_time < times.end);
            let is_small_user = is_only_cursor & is_in_times & (cursor.rows().len() <= MAX_USER_ROWS);
            is_small[index as usize] = is_small_user & (cursor.first_time < times.end);
            other_users.push_if(!is_small_user, user);
        }
        let mut small_cursors = Vec::new();
        small_cursors.assign_selected(is_small.into_iter().zip(cursors.as_slice()));
        let (mut remaining, mut users) = (&small_cursors[..], [0; _]);
        while let Some(first) = remaining.first() {
            let mut mask = ChunkMask::default();
            let cursor_count = mark_rows(remaining, &mut mask, &mut users);
            let rows = first.rows().start..remaining[cursor_count - 1].rows().end;
            Chunk::select_matches(first.source, rows, &mut mask).inspect(|chunk| visit(chunk, &users));
            remaining = &remaining[cursor_count..];
        }
        other_users
    }
}

/// Sets the bit and the user of each row of the first of `cursors` that fit one chunk, and returns their number.
#[inline]
fn mark_rows(cursors: &[&Cursor], mask: &mut ChunkMask, users: &mut RowUsers) -> usize {
    let (source, first_row, mut end) = (cursors[0].source, cursors[0].rows().start, 0);
    // Each cursor flips the bits at its start and its end, so a prefix sum over the bits marks its rows.
    let mut flips = [0u64; CHUNK_ROWS / MASK_ROWS + 1];
    let mut mark_cursor = |cursor: &Cursor| {
        let rows = cursor.rows().start.wrapping_sub(first_row)..cursor.rows().end.wrapping_sub(first_row);
        if !std::ptr::eq(cursor.source, source) || !(end..CHUNK_ROWS).contains(&rows.start) || rows.end > CHUNK_ROWS {
            return false;
        }
        [rows.start, rows.end].into_iter().for_each(|row| flips[row / MASK_ROWS] ^= 1 << (row % MASK_ROWS));
        rows.clone().step_by(BLOCK_LEN).for_each(|row| users[row..][..BLOCK_LEN].fill(cursor.user));
        end = rows.end;
        true
    };
    let cursor_count = cursors.iter().take_while(|cursor| mark_cursor(cursor)).count();
    mask.iter_mut().zip(flips).fold(0, |carry, (word, flips)| {
        *word = [1, 2, 4, 8, 16, 32].into_iter().fold(flips, |bits, shift| bits ^ bits << shift) ^ carry;
        (*word as i64 >> 63) as u64
    });
    cursor_count
}
