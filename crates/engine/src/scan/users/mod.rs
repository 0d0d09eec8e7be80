//! Transposes the blocks of a unit into per-user lists of pieces.

pub(super) mod batch;
mod candidates;
mod entries;
pub(super) mod finder;
mod numbering;
mod row_bitmaps;
pub(super) mod single_entries;
pub(super) mod small_users;
pub(super) mod sources;
mod sparse_matches;
mod user_filter;
pub(super) mod user_set;

use std::ops::Range;

use crate::scan::{Piece, Series};

/// The events of one user.
#[derive(Clone, Copy)]
pub(crate) struct User<'a> {
    pieces: &'a [Piece<'a>],
    /// The offset in `pieces` of each selection, and the end of the last.
    piece_offsets: &'a [u32],
}

impl<'a> User<'a> {
    pub fn new(pieces: &'a [Piece<'a>], piece_offsets: &'a [u32]) -> Self {
        Self { pieces, piece_offsets }
    }

    pub fn selection_count(self) -> usize {
        self.piece_offsets.len() - 1
    }

    /// Returns the user's events of the selection `selection_index`.
    #[inline]
    pub fn get_series(self, selection_index: usize) -> Series<'a> {
        self.get_union(selection_index..selection_index + 1)
    }

    /// Returns the user's events of consecutive, disjoint selections.
    #[inline]
    pub fn get_union(self, selections: Range<usize>) -> Series<'a> {
        Series {
            pieces: &self.pieces
                [self.piece_offsets[selections.start] as usize..self.piece_offsets[selections.end] as usize],
        }
    }
}
