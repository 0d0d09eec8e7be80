//! Divides a user's events by the value of the plan's key, and presents each part as a user of its own.

use std::ops::Range;

use userseq_model::Timestamp;

use super::filter::RowTest;
use super::source::Source;
use super::{Piece, User};
use crate::control::get_heap_bytes;

#[derive(Clone, Default)]
pub(crate) struct KeySplit {
    /// The key, the selection, the index of the piece in it and the row of each event, sorted.
    entries: Vec<(i64, u32, u32, u32)>,
    /// The rows of `entries`.
    rows: Vec<u32>,
    piece_offsets: Vec<u32>,
}

impl KeySplit {
    /// Indexes the events of `selections`, each given by its index and a range of times, whose key is accepted by `is_needed`.
    pub fn index_user(
        &mut self,
        user: User,
        selections: impl Iterator<Item = (usize, Range<Timestamp>)>,
        is_needed: impl Fn(i64) -> bool,
    ) {
        self.entries.clear();
        for (selection_index, times) in selections {
            for (piece, piece_index) in user.get_series(selection_index).pieces.iter().zip(0..) {
                piece.for_each_chunk(piece.find_rows(&times), |chunk| {
                    let keyed_rows =
                        chunk.iter_rows().filter_map(|row| Some((piece.source.get_key().get(row)?, row as u32)));
                    let entries = keyed_rows.map(|(key, row)| (key, selection_index as u32, piece_index, row));
                    self.entries.extend(entries.filter(|entry| is_needed(entry.0)));
                });
            }
        }
        self.entries.sort_unstable();
        self.rows.splice(.., self.entries.iter().map(|entry| entry.3));
    }

    /// Calls `visit` with a user who has only the indexed events of `user` that carry `key`.
    pub fn visit_key(&mut self, user: User, key: i64, visit: impl FnOnce(User)) {
        let mut start = self.entries.partition_point(|entry| entry.0 < key);
        let end = self.entries.partition_point(|entry| entry.0 <= key);
        let mut sources: Vec<(Source, &[u32])> = Vec::new();
        self.piece_offsets.splice(.., std::iter::repeat_n(0, user.selection_count() + 1));
        for entries in self.entries[start..end].chunk_by(|left, right| (left.1, left.2) == (right.1, right.2)) {
            let (_, selection_index, piece_index, _) = entries[0];
            let rows = &self.rows[start..start + entries.len()];
            let source = user.get_series(selection_index as usize).pieces[piece_index as usize].source;
            sources.push((source.with_test(RowTest::Listed(rows)), rows));
            self.piece_offsets[selection_index as usize + 1..].iter_mut().for_each(|offset| *offset += 1);
            start += entries.len();
        }
        let pieces = sources.iter().map(|(source, rows)| {
            let (first, last) = (rows[0] as usize, rows[rows.len() - 1] as usize);
            Piece::new(source, first..last + 1, source.timestamps.get(first), source.timestamps.get(last))
        });
        visit(User::new(&pieces.collect::<Vec<_>>(), &self.piece_offsets));
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.entries) + get_heap_bytes(&self.rows)
    }
}
