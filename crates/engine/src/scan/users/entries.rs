//! Decodes selected entries of a section, a chunk at a time. An entry is the rows of one user.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use userseq_model::Timestamp;
use userseq_storage::{PackedColumn, StorageError};

use super::sources::BoundSource;
use crate::scan::bitmap::{Bitmap, WORD_BITS};
use crate::scan::{Cursors, Piece, Source, WorkList, simd};

/// The most entries that are decoded at once; they fit the first-level cache, and a byte indexes them.
pub(super) const CHUNK_LEN: usize = 1 << u8::BITS;
/// Reading one value by itself costs as much as decoding this many in sequence.
const SINGLE_VALUE_COST: usize = 8;
/// Testing this many rows in sequence costs less than searching the rows of one entry for a match.
const MAX_TESTED_ROWS_PER_ENTRY: usize = 96;

type Column<T> = [T; CHUNK_LEN + simd::OUTPUT_SLACK];
/// One element per entry of a chunk.
pub(super) type EntryFlags = [bool; CHUNK_LEN];

/// Up to [`CHUNK_LEN`] selected entries. Each column has one element for each of them, once it is read.
pub(super) struct EntryChunk {
    pub len: usize,
    /// The entries from which they were selected, and a bit for each of those.
    span: Range<usize>,
    mask: Vec<u64>,
    /// The indexes in the columns of the entries that have not been dropped.
    pub indexes: Vec<u8>,
    /// Their indexes in the section.
    pub entries: Column<u32>,
    pub users: Column<u32>,
    pub row_starts: Column<u32>,
    pub row_ends: Column<u32>,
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
            len: 0,
            span: 0..0,
            mask: Vec::new(),
            indexes: Vec::with_capacity(CHUNK_LEN),
            entries: [0; _],
            users: [0; _],
            row_starts: [0; _],
            row_ends: [0; _],
            first_times: [0; _],
            last_times: [0; _],
            match_counts: [0; _],
            row_mask: Vec::new(),
            mask_ranks: Vec::new(),
        }
    }
}

impl EntryChunk {
    /// Selects the `entries` of a section, a chunk at a time, and calls `visit` for each chunk.
    #[inline]
    pub fn visit_chunks(
        &mut self,
        entries: &Bitmap,
        mut visit: impl FnMut(&mut Self) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        self.span = 0..0;
        while self.select_next(entries.words()) {
            visit(self)?;
        }
        Ok(())
    }

    /// Selects the next of the entries that have a bit in `words`, unless none is left.
    fn select_next(&mut self, words: &[u64]) -> bool {
        let skipped_count = self.span.end.div_ceil(WORD_BITS);
        let Some(offset) = words[skipped_count..].iter().position(|word| *word != 0) else { return false };
        let start = skipped_count + offset;
        let (mut end, mut len) = (start, 0);
        simd::vectorize(
            #[inline(always)]
            || {
                for (word, index) in words[start..].iter().zip(start..) {
                    if len + word.count_ones() as usize > CHUNK_LEN {
                        break;
                    }
                    len += word.count_ones() as usize;
                    end = std::hint::select_unpredictable(*word == 0, end, index + 1);
                }
            },
        );
        (self.len, self.span) = (len, start * WORD_BITS..end * WORD_BITS - words[end - 1].leading_zeros() as usize);
        self.mask.clear();
        self.mask.extend_from_slice(&words[start..end]);
        simd::list_set_bits(&self.mask, self.span.start as u32, &mut self.entries);
        self.indexes.clear();
        self.indexes.extend((0..len).map(|index| index as u8));
        true
    }

    #[inline]
    fn is_dense(&self) -> bool {
        self.len * SINGLE_VALUE_COST >= self.span.len()
    }

    pub fn read_offsets(&mut self, bound: &BoundSource) {
        let reader = ColumnReader::new(&self.span, &self.mask, &self.entries[..self.len]);
        let offsets = &bound.row_offsets;
        reader.read_numbers(offsets, 0, &mut self.row_starts);
        reader.read_numbers(offsets, 1, &mut self.row_ends);
    }

    pub fn read_times(&mut self, bound: &BoundSource) {
        let reader = ColumnReader::new(&self.span, &self.mask, &self.entries[..self.len]);
        let [first_times, last_times] = &bound.outer_times;
        reader.read_times(first_times, &mut self.first_times);
        reader.read_times(last_times, &mut self.last_times);
    }

    /// Reads the rows and the times of the entries, and drops those that lie outside `times`.
    #[inline]
    pub fn read_rows(&mut self, bound: &BoundSource, times: &Range<Timestamp>) {
        if !self.is_dense() {
            for column in bound.outer_times.iter().chain([&bound.row_offsets]) {
                self.entries[..self.len].iter().for_each(|entry| simd::prefetch_row(column, *entry as usize));
            }
        }
        self.read_offsets(bound);
        self.read_times(bound);
        if !bound.source.is_within(times) {
            let Self { indexes, first_times, last_times, .. } = self;
            indexes.update_and_retain(|&mut index| {
                (first_times[usize::from(index)] < times.end) & (last_times[usize::from(index)] >= times.start)
            });
        }
    }

    #[inline(always)]
    pub fn get_rows(&self, index: u8) -> Range<usize> {
        self.row_starts[usize::from(index)] as usize..self.row_ends[usize::from(index)] as usize
    }

    /// If the entries that are not dropped are small and close together, tests all their rows in one pass. It then
    /// returns the first of these rows, from which `row_mask` starts.
    #[inline]
    fn test_rows(&mut self, bound: &BoundSource) -> Option<usize> {
        let rows = self.get_rows(*self.indexes.first()?).start..self.get_rows(*self.indexes.last()?).end;
        if !self.is_dense() || rows.len() > MAX_TESTED_ROWS_PER_ENTRY * self.indexes.len() {
            return None;
        }
        bound.source.test.fill_mask(rows.clone(), &mut self.row_mask);
        self.row_mask.push(0);
        Some(rows.start)
    }

    /// If [`Self::test_rows`] is worth it, sets for each entry whether its first row matches, whether some row is known
    /// to, and whether some row may. The offsets must have been read, and no entry dropped.
    pub fn probe_matches(&mut self, bound: &BoundSource, [first_matches, has_match, may_match]: [&mut EntryFlags; 3]) {
        let Some(first_row) = self.test_rows(bound) else { return };
        let Self { len, row_starts, row_ends, row_mask, match_counts: mismatch_counts, .. } = self;
        simd::vectorize(
            #[inline(always)]
            || {
                for (mismatch_count, start) in mismatch_counts.iter_mut().zip(&row_starts[..*len]) {
                    let bit = *start as usize - first_row;
                    let [low, high] = *row_mask[bit / WORD_BITS..].first_chunk().expect("the mask is padded");
                    let bits = (u128::from(high) << WORD_BITS | u128::from(low)) >> (bit % WORD_BITS);
                    *mismatch_count = (bits as u64).trailing_zeros();
                }
                for index in 0..CHUNK_LEN {
                    let (mismatch_count, row_count) =
                        (mismatch_counts[index], row_ends[index].wrapping_sub(row_starts[index]));
                    first_matches[index] = mismatch_count == 0;
                    has_match[index] = mismatch_count < row_count.min(u64::BITS);
                    may_match[index] = mismatch_count < row_count;
                }
            },
        );
    }

    /// If [`Self::test_rows`] is worth it, sets `match_counts`, drops the entries that have no match, and returns true.
    #[inline]
    pub fn count_matches(&mut self, bound: &BoundSource) -> bool {
        let Some(first_row) = self.test_rows(bound) else {
            if !self.is_dense() {
                // Their searches follow soon.
                self.indexes.iter().for_each(|index| bound.source.test.prefetch_row(self.get_rows(*index).start));
            }
            return false;
        };
        let Self { indexes, row_starts, row_ends, match_counts, row_mask, mask_ranks, .. } = self;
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
                    let (word_index, bit) = ((row as usize - first_row) / 64, (row as usize - first_row) % 64);
                    mask_ranks[word_index] + (row_mask[word_index] & ((1 << bit) - 1)).count_ones()
                };
                indexes.update_and_retain(
                    #[inline(always)]
                    |&mut index| {
                        let index = usize::from(index);
                        match_counts[index] = count_before(row_ends[index]) - count_before(row_starts[index]);
                        match_counts[index] > 0
                    },
                );
            },
        );
        true
    }

    /// Sets in `entries`, which has a word for every entry of the chunk, the bit of each one whose flag is set.
    pub fn mark_entries(&self, flags: &EntryFlags, entries: &mut [u64]) {
        dispatch!(Level::new(), simd => {
            let mut flag_words = [0u128; CHUNK_LEN / WORD_BITS + 2];
            for (word, flags) in flag_words.iter_mut().zip(flags.as_chunks::<WORD_BITS>().0) {
                *word = u8x64::from_fn(simd, |lane| flags[lane].into()).simd_eq(1).to_bitmask().into();
            }
            let mut rank = 0;
            for (word, mask) in entries[self.span.start / WORD_BITS..].iter_mut().zip(&self.mask) {
                let bits = flag_words[rank / WORD_BITS + 1] << WORD_BITS | flag_words[rank / WORD_BITS];
                *word = simd::deposit_bits(simd, (bits >> (rank % WORD_BITS)) as u64, *mask);
                rank += mask.count_ones() as usize;
            }
        });
    }

    /// Adds the rows of the entries to `cursors`.
    #[inline]
    pub fn add_cursors<'a>(&mut self, bound: &'a BoundSource<'a>, cursors: &mut Cursors<'a>) {
        let mut indexes = std::mem::take(&mut self.indexes);
        if let Some((hidden_rows, unmasked)) = bound.unmasked.as_deref() {
            let unmasked_indexes = self.take_unmasked_entries(&mut indexes, hidden_rows, &unmasked.timestamps);
            self.add_pieces(unmasked, &unmasked_indexes, cursors);
        }
        self.add_pieces(&bound.source, &indexes, cursors);
        self.indexes = indexes;
    }

    #[inline]
    fn add_pieces<'a>(&self, source: &'a Source<'a>, indexes: &[u8], cursors: &mut Cursors<'a>) {
        let build_piece = |&index: &u8| {
            let (rows, index) = (self.get_rows(index), usize::from(index));
            (self.users[index], Piece::new(source, rows, self.first_times[index], self.last_times[index]))
        };
        cursors.add_pieces(source, indexes.iter().map(build_piece));
    }

    /// Removes from `indexes` the entries whose hidden rows, if any, precede all others, as they do after an expiry. Cuts
    /// those rows off, and returns the entries that have rows left.
    fn take_unmasked_entries(
        &mut self,
        indexes: &mut Vec<u8>,
        hidden_rows: &PackedColumn,
        timestamps: &PackedColumn,
    ) -> Vec<u8> {
        let (mut unmasked_indexes, mut cut_indexes) = (Vec::with_capacity(indexes.len()), Vec::new());
        indexes.retain(|&index| {
            let rows = self.get_rows(index);
            let start = rows.start + hidden_rows.count_ones(rows.clone());
            if start > rows.start && start < rows.end {
                if hidden_rows.count_ones(rows.start..start) < start - rows.start {
                    return true;
                }
                self.row_starts[usize::from(index)] = start as u32;
                simd::prefetch_row(timestamps, start);
                cut_indexes.push(usize::from(index));
            }
            unmasked_indexes.push_if(start < rows.end, index);
            false
        });
        for index in cut_indexes {
            self.first_times[index] = timestamps.get(self.row_starts[index] as usize);
        }
        unmasked_indexes
    }
}

/// Reads the values of the entries of a chunk from columns that have one per entry of the section.
enum ColumnReader<'a> {
    Dense { span: Range<usize>, mask: Option<&'a [u64]> },
    Sparse { entries: &'a [u32] },
}

impl<'a> ColumnReader<'a> {
    #[inline]
    fn new(span: &Range<usize>, mask: &'a [u64], entries: &'a [u32]) -> Self {
        match entries.len() * SINGLE_VALUE_COST >= span.len() {
            true => Self::Dense { span: span.clone(), mask: (entries.len() < span.len()).then_some(mask) },
            false => Self::Sparse { entries },
        }
    }

    /// Reads the value that lies `offset` after each entry's.
    #[inline]
    fn read_numbers(&self, column: &PackedColumn, offset: usize, output: &mut Column<u32>) {
        match self {
            Self::Dense { span, mask } => {
                _ = simd::unpack_codes(column, span.start + offset..span.end + offset, *mask, output)
            }
            Self::Sparse { entries } => output
                .iter_mut()
                .zip(*entries)
                .for_each(|(value, entry)| *value = column.get(*entry as usize + offset) as u32),
        }
    }

    #[inline]
    fn read_times(&self, column: &PackedColumn, output: &mut Column<Timestamp>) {
        match self {
            Self::Dense { span, mask } => _ = simd::unpack_numbers(column, span.clone(), *mask, output),
            Self::Sparse { entries } => {
                output.iter_mut().zip(*entries).for_each(|(value, entry)| *value = column.get(*entry as usize))
            }
        }
    }
}
