//! Decodes the entries of a section, a chunk at a time. An entry is the rows of one user.

use std::ops::Range;

use userseq_model::Timestamp;
use userseq_storage::{PackedColumn, StorageError};

use super::sources::BoundSource;
use crate::scan::conditions::filter::MASK_ROWS;
use crate::scan::{Cursors, Piece, WorkList, simd};

/// The number of entries that are decoded at once; they fit the first-level cache, and a byte indexes them.
pub(super) const CHUNK_LEN: usize = 1 << u8::BITS;
/// Reading one value by itself costs as much as decoding this many in sequence.
const SINGLE_VALUE_COST: usize = 6;
/// Testing this many rows in sequence costs less than searching the rows of one entry for a match.
const MAX_TESTED_ROWS_PER_ENTRY: usize = 96;

type Column<T> = [T; CHUNK_LEN + 1 + simd::OUTPUT_SLACK];

/// Up to [`CHUNK_LEN`] consecutive entries. The columns are valid at `indexes`, once they are read.
pub(super) struct EntryChunk {
    entries: Range<usize>,
    /// The selected entries, counted from the first of the chunk.
    pub indexes: Vec<u8>,
    pub users: Column<u32>,
    row_offsets: Column<u32>,
    pub first_times: Column<Timestamp>,
    pub last_times: Column<Timestamp>,
    /// The number of rows that pass the source's test, if [`Self::count_matches`] returned true.
    pub match_counts: Column<u32>,
    row_mask: Vec<u64>,
    /// Per word of `row_mask`: the number of bits that are set before it.
    mask_ranks: Vec<u32>,
}

impl Default for EntryChunk {
    fn default() -> Self {
        Self {
            entries: 0..0,
            indexes: Vec::with_capacity(CHUNK_LEN),
            users: [0; _],
            row_offsets: [0; _],
            first_times: [0; _],
            last_times: [0; _],
            match_counts: [0; _],
            row_mask: Vec::new(),
            mask_ranks: Vec::new(),
        }
    }
}

impl EntryChunk {
    /// Selects those of `entries` that are in `mask`, and sets `users` to their `user_indexes`.
    #[inline]
    pub fn select_entries(&mut self, entries: Range<usize>, mask: Option<&[u64]>, user_indexes: &PackedColumn) {
        self.indexes.clear();
        if let Some(mask) = mask {
            visit_bits(mask, entries.clone(), |entry| self.indexes.push((entry - entries.start) as u8));
        } else {
            self.indexes.extend((0..entries.len()).map(|index| index as u8));
        }
        self.entries = entries;
        if self.is_dense() {
            simd::unpack_codes(user_indexes, self.entries.clone(), None, &mut self.users);
        } else {
            for index in self.indexes.iter().map(|index| usize::from(*index)) {
                self.users[index] = user_indexes.get(self.entries.start + index) as u32;
            }
        }
    }

    #[inline]
    fn is_dense(&self) -> bool {
        self.indexes.len() * SINGLE_VALUE_COST >= self.entries.len()
    }

    /// Reads the rows and the times of the selected entries, and drops those that lie outside `times`.
    #[inline]
    pub fn read_rows(&mut self, bound: &BoundSource, times: &Range<Timestamp>) -> Result<(), StorageError> {
        let (section, entries) = (&bound.source.section, self.entries.clone());
        let (offsets, first_times, last_times) =
            (section.user_offsets()?, section.first_timestamps()?, section.last_timestamps()?);
        if self.is_dense() {
            simd::unpack_codes(&offsets, entries.start..entries.end + 1, None, &mut self.row_offsets);
            simd::unpack_numbers(&first_times, entries.clone(), None, &mut self.first_times);
            simd::unpack_numbers(&last_times, entries, None, &mut self.last_times);
        } else {
            for index in self.indexes.iter().map(|index| usize::from(*index)) {
                let entry = entries.start + index;
                self.row_offsets[index] = offsets.get(entry) as u32;
                self.row_offsets[index + 1] = offsets.get(entry + 1) as u32;
                (self.first_times[index], self.last_times[index]) = (first_times.get(entry), last_times.get(entry));
            }
        }
        if !bound.source.is_within(times) {
            let Self { indexes, first_times, last_times, .. } = self;
            indexes.update_and_retain(|&mut index| {
                (first_times[usize::from(index)] < times.end) & (last_times[usize::from(index)] >= times.start)
            });
        }
        Ok(())
    }

    #[inline(always)]
    pub fn get_rows(&self, index: u8) -> Range<usize> {
        self.row_offsets[usize::from(index)] as usize..self.row_offsets[usize::from(index) + 1] as usize
    }

    /// If the selected entries are small and close together, tests all their rows in one pass, sets `match_counts`,
    /// drops the entries that have no match, and returns true.
    #[inline]
    pub fn count_matches(&mut self, bound: &BoundSource) -> bool {
        let (Some(&first), Some(&last)) = (self.indexes.first(), self.indexes.last()) else { return false };
        let rows = self.get_rows(first).start..self.get_rows(last).end;
        if rows.len() > MAX_TESTED_ROWS_PER_ENTRY * self.indexes.len() || !self.is_dense() {
            // Their searches follow soon.
            self.indexes
                .iter()
                .filter(|_| !self.is_dense())
                .for_each(|index| bound.source.test.prefetch_row(self.get_rows(*index).start));
            return false;
        }
        let Self { indexes, row_offsets, match_counts, row_mask, mask_ranks, .. } = self;
        bound.source.test.fill_mask(rows.clone(), row_mask);
        row_mask.push(0);
        simd::vectorize(
            #[inline(always)]
            || {
                mask_ranks.clear();
                let mut rank = 0;
                mask_ranks.extend(row_mask.iter().map(|word| {
                    rank += word.count_ones();
                    rank - word.count_ones()
                }));
                let count_before = |row: u32| {
                    let (word_index, bit) = ((row as usize - rows.start) / 64, (row as usize - rows.start) % 64);
                    mask_ranks[word_index] + (row_mask[word_index] & ((1 << bit) - 1)).count_ones()
                };
                indexes.update_and_retain(
                    #[inline(always)]
                    |&mut index| {
                        let index = usize::from(index);
                        match_counts[index] = count_before(row_offsets[index + 1]) - count_before(row_offsets[index]);
                        match_counts[index] > 0
                    },
                );
            },
        );
        true
    }

    /// Adds the rows of the selected entries to `cursors`. `get_user` translates an element of `users`.
    #[inline]
    pub fn add_cursors<'a>(
        &mut self,
        bound: &'a BoundSource<'a>,
        get_user: impl Fn(u32) -> u32,
        cursors: &mut Cursors<'a>,
    ) {
        let mut indexes = std::mem::take(&mut self.indexes);
        let mut add_pieces = |source, indexes: &[u8]| {
            let build_piece = |&index: &u8| {
                let (rows, index) = (self.get_rows(index), usize::from(index));
                (get_user(self.users[index]), Piece::new(source, rows, self.first_times[index], self.last_times[index]))
            };
            cursors.add_pieces(source, indexes.iter().map(build_piece));
        };
        if let Some((hidden_rows, unmasked)) = &bound.unmasked {
            let mut unmasked_indexes = Vec::with_capacity(indexes.len());
            indexes.update_and_retain(|&mut index| {
                let rows = self.get_rows(index);
                let hidden_count = hidden_rows.count_ones(rows.clone());
                unmasked_indexes.push_if(hidden_count == 0, index);
                (1..rows.len()).contains(&hidden_count)
            });
            add_pieces(unmasked, &unmasked_indexes);
        }
        add_pieces(&bound.source, &indexes);
        self.indexes = indexes;
    }
}

/// Visits those of `entries` whose bit in `mask` is set.
#[inline]
pub(super) fn visit_bits(mask: &[u64], entries: Range<usize>, mut visit: impl FnMut(usize)) {
    let word_indexes = entries.start / MASK_ROWS..entries.end.div_ceil(MASK_ROWS);
    for (word_index, mut word) in word_indexes.clone().zip(mask[word_indexes].iter().copied()) {
        while word != 0 {
            let entry = word_index * MASK_ROWS + word.trailing_zeros() as usize;
            if entries.contains(&entry) {
                visit(entry);
            }
            word &= word - 1;
        }
    }
}

/// Starts loading those `entries` of `bound` that an index has selected, if they are too few to be read in sequence.
pub(super) fn prefetch_entries(bound: &BoundSource, entries: Range<usize>) -> Result<(), StorageError> {
    const MIN_ENTRIES_PER_SELECTED: usize = 32;
    let section = &bound.source.section;
    if let Some(mask) = &bound.entries
        && bound.entry_count * MIN_ENTRIES_PER_SELECTED < section.entry_count()
    {
        let columns =
            [section.user_indexes()?, section.user_offsets()?, section.first_timestamps()?, section.last_timestamps()?];
        visit_bits(mask, entries, |entry| columns.iter().for_each(|column| simd::prefetch_row(column, entry)));
    }
    Ok(())
}
