//! Streams the matching rows of a piece in batches that fit the first-level cache.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use userseq_model::Timestamp;
use userseq_storage::PackedColumn;

use super::source::{FieldColumn, Source};
use crate::memory::abort_if_cancelled;
use crate::scan::conditions::filter::{MASK_ROWS, RowTest};
use crate::scan::grouping::code_order::CodeOrder;
use crate::scan::{EventRef, Piece, RawTimes, simd};

pub(crate) const CHUNK_ROWS: usize = 1024;

/// One bit per row of a chunk.
pub(crate) type ChunkMask = [u64; CHUNK_ROWS / MASK_ROWS];

/// Holds one column of a chunk.
#[derive(Clone)]
pub(crate) struct ChunkBuffer<T>(Box<Aligned<T>>);

/// No vector of it straddles two cache lines.
#[derive(Clone)]
#[repr(align(64))]
struct Aligned<T>([T; CHUNK_ROWS + simd::OUTPUT_SLACK]);

impl<T: Copy + Default> Default for ChunkBuffer<T> {
    fn default() -> Self {
        Self(Box::new(Aligned([T::default(); _])))
    }
}

impl<T> ChunkBuffer<T> {
    /// Returns one element for each event of `chunk`.
    #[inline]
    pub fn get_slice(&mut self, chunk: &Chunk) -> &mut [T] {
        &mut self.0.0[..chunk.len]
    }
}

/// The matches among consecutive rows. There is at least one.
pub(crate) struct Chunk<'a, 'mask> {
    pub source: &'a Source<'a>,
    rows: Range<usize>,
    /// One bit per row; `None` if all match.
    mask: Option<&'mask [u64]>,
    /// Unless it is empty, it lists the matches instead of `mask`, and they can be any distance apart.
    listed_rows: &'mask [u32],
    len: usize,
    /// If so, the events are sorted by time.
    pub has_one_user: bool,
}

impl<'a> Piece<'a> {
    /// Passes the matches among `rows` to `visit`, in order.
    #[inline]
    pub fn for_each_chunk(&self, mut rows: Range<usize>, mut visit: impl FnMut(&Chunk<'a, '_>)) {
        let mut words = [0; CHUNK_ROWS / MASK_ROWS];
        while !rows.is_empty() {
            abort_if_cancelled();
            let end = rows.end.min(rows.start + CHUNK_ROWS);
            let mut chunk = Chunk {
                source: self.source,
                len: end - rows.start,
                rows: rows.start..end,
                mask: None,
                listed_rows: &[],
                has_one_user: true,
            };
            if let RowTest::Listed(listed_rows) = self.source.test {
                let listed_rows = &listed_rows[listed_rows.partition_point(|row| (*row as usize) < rows.start)..];
                chunk.len = listed_rows.iter().take(CHUNK_ROWS).take_while(|row| (**row as usize) < rows.end).count();
                chunk.listed_rows = &listed_rows[..chunk.len];
                chunk.rows.end = listed_rows.get(chunk.len).map_or(rows.end, |row| *row as usize);
            } else if !self.is_unfiltered() {
                let masks = &mut words[..chunk.len.div_ceil(MASK_ROWS)];
                self.source.test.match_rows(chunk.rows.clone(), masks);
                chunk.len = masks.iter().map(|mask| mask.count_ones() as usize).sum();
                chunk.mask = Some(masks);
            }
            rows.start = chunk.rows.end;
            if chunk.len > 0 {
                visit(&chunk);
            }
        }
    }
}

#[inline]
pub(crate) fn split_rows(rows: Range<usize>, row_count: usize) -> impl Iterator<Item = Range<usize>> {
    rows.clone().step_by(row_count).map(move |start| start..(start + row_count).min(rows.end))
}

impl<'a, 'mask> Chunk<'a, 'mask> {
    /// Returns the matches among those of `rows`, of any users, whose bit in `mask` is set.
    #[inline]
    pub fn select_matches(source: &'a Source<'a>, rows: Range<usize>, mask: &'mask mut ChunkMask) -> Option<Self> {
        if !source.test.accepts_all() {
            let mut matches = ChunkMask::default();
            source.test.match_rows(rows.clone(), &mut matches[..rows.len().div_ceil(MASK_ROWS)]);
            mask.iter_mut().zip(matches).for_each(|(word, matches)| *word &= matches);
        }
        Self::from_mask(source, rows, mask, false)
    }

    /// Returns the events at the ascending `rows`, of any users. There must be one at least, and a chunk at most.
    #[inline]
    pub fn from_rows(source: &'a Source<'a>, rows: &'mask [u32]) -> Self {
        let span = rows[0] as usize..rows[rows.len() - 1] as usize + 1;
        Self { source, rows: span, mask: None, listed_rows: rows, len: rows.len(), has_one_user: false }
    }

    #[inline]
    fn from_mask(source: &'a Source<'a>, rows: Range<usize>, mask: &'mask [u64], has_one_user: bool) -> Option<Self> {
        let mask = &mask[..rows.len().div_ceil(MASK_ROWS)];
        let len = mask.iter().map(|word| word.count_ones() as usize).sum();
        let mask = (len < rows.len()).then_some(mask);
        (len > 0).then_some(Self { source, rows, mask, listed_rows: &[], len, has_one_user })
    }

    /// Returns the events at whose element of `indexes` `is_kept` is true. The chunk must not list its rows.
    pub fn retain_events<'b>(
        &self,
        indexes: &[u32],
        is_kept: &[bool],
        mask: &'b mut ChunkMask,
    ) -> Option<Chunk<'a, 'b>> {
        let mut flags = [0; CHUNK_ROWS + MASK_ROWS];
        let (blocks, other_indexes) = indexes.as_chunks::<8>();
        for (flags, indexes) in flags.as_chunks_mut::<8>().0.iter_mut().zip(blocks) {
            (0..8).for_each(|lane| flags[lane] = is_kept[indexes[lane] as usize].into());
        }
        let other_flags = flags[8 * blocks.len()..].iter_mut();
        other_flags.zip(other_indexes).for_each(|(flag, index)| *flag = is_kept[*index as usize].into());
        dispatch!(Level::new(), simd => {
            let mut event_count = 0;
            for (index, word) in mask.iter_mut().enumerate().take(self.rows.len().div_ceil(MASK_ROWS)) {
                let matches = self.mask.map_or(u64::MAX, |mask| mask[index]);
                let kept_bits = u8x64::from_slice(simd, &flags[event_count..][..MASK_ROWS]).simd_eq(1).to_bitmask();
                *word = simd::deposit_bits(simd, kept_bits, matches);
                event_count += matches.count_ones() as usize;
            }
        });
        Chunk::from_mask(self.source, self.rows.clone(), mask, self.has_one_user)
    }

    /// Returns the elements of `row_values` that belong to the events. It starts at the first row, has
    /// [slack](simd::OUTPUT_SLACK), and the chunk must not list its rows.
    #[inline]
    pub fn select_values<'b>(&self, row_values: &'b [u32], buffer: &'b mut ChunkBuffer<u32>) -> &'b [u32] {
        let Some(mask) = self.mask else { return &row_values[..self.len] };
        simd::compress_values(row_values, self.rows.len(), mask, &mut buffer.0.0);
        buffer.get_slice(self)
    }

    /// Starts loading the rows at `offsets` in the chunk after the next, as far as they precede `end_row`.
    #[inline]
    pub fn prefetch_later_rows(&self, offsets: Range<usize>, end_row: usize) {
        let first_row = self.rows.start + 2 * CHUNK_ROWS;
        let rows = first_row + offsets.start..end_row.min(first_row + offsets.end);
        if !rows.is_empty() {
            simd::prefetch_rows(&self.source.timestamps, rows.clone());
            self.source.prefetch_values(rows);
        }
    }

    /// Returns the number of matches.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn read_timestamps<'b>(&self, buffer: &'b mut ChunkBuffer<Timestamp>) -> &'b [Timestamp] {
        self.read_column(&self.source.timestamps, buffer)
    }

    #[inline]
    pub fn read_raw_times<'b>(&self, buffer: &'b mut ChunkBuffer<i64>) -> RawTimes<'b> {
        let column = &self.source.timestamps;
        if self.listed_rows.is_empty() {
            simd::unpack_raw_values(column, self.rows.clone(), self.mask, &mut buffer.0.0);
        } else {
            self.gather_values(&mut buffer.0.0, |row| column.get_raw(row) as i64);
        }
        RawTimes::new(buffer.get_slice(self), column)
    }

    #[inline]
    pub fn read_column<'b>(&self, column: &PackedColumn, buffer: &'b mut ChunkBuffer<i64>) -> &'b mut [i64] {
        self.decode_column(column, &mut buffer.0.0);
        buffer.get_slice(self)
    }

    /// Like [`Self::read_column`], into `output`, which must have [slack](simd::OUTPUT_SLACK).
    #[inline]
    pub fn decode_column(&self, column: &PackedColumn, output: &mut [i64]) {
        if self.is_dense() {
            simd::unpack_numbers(column, self.rows.clone(), self.mask, output);
        } else {
            self.gather_values(output, |row| column.get(row));
        }
    }

    #[inline]
    pub fn read_codes<'b>(&self, codes: &PackedColumn, buffer: &'b mut ChunkBuffer<u32>) -> &'b mut [u32] {
        if self.is_dense() {
            simd::unpack_codes(codes, self.rows.clone(), self.mask, &mut buffer.0.0);
        } else {
            self.gather_values(&mut buffer.0.0, |row| codes.get(row) as u32);
        }
        buffer.get_slice(self)
    }

    /// Returns the row of each event plus `offset`, in wrapping arithmetic.
    #[inline]
    pub fn read_rows<'b>(&self, offset: u32, buffer: &'b mut ChunkBuffer<u32>) -> &'b [u32] {
        if self.listed_rows.is_empty() {
            simd::number_rows(offset.wrapping_add(self.rows.start as u32), self.rows.len(), self.mask, &mut buffer.0.0);
        } else {
            self.gather_values(&mut buffer.0.0, |row| offset.wrapping_add(row as u32));
        }
        buffer.get_slice(self)
    }

    /// Returns whether decoding all rows costs less than reading the matches one by one.
    #[inline]
    fn is_dense(&self) -> bool {
        const ROWS_PER_GATHERED_VALUE: usize = 24;
        /// So many values cost less than preparing the vectors.
        const FREE_GATHERED_VALUES: usize = 3;
        self.listed_rows.is_empty()
            && self.len.saturating_sub(FREE_GATHERED_VALUES) * ROWS_PER_GATHERED_VALUE >= self.rows.len()
    }

    #[inline(never)]
    fn gather_values<T>(&self, output: &mut [T], get_value: impl Fn(usize) -> T) {
        if !self.listed_rows.is_empty() {
            return output.iter_mut().zip(self.listed_rows).for_each(|(value, row)| *value = get_value(*row as usize));
        }
        output.iter_mut().zip(self.iter_rows()).for_each(|(value, row)| *value = get_value(row));
    }

    /// Returns the ids of a text field.
    #[inline]
    pub fn read_ids<'b>(&self, field: &FieldColumn, buffer: &'b mut ChunkBuffer<u32>) -> &'b mut [u32] {
        match field {
            FieldColumn::Text { codes, ids } => ids.translate_codes(self.read_codes(codes, buffer)),
            _ => buffer.get_slice(self).fill(field.get_id(0)),
        }
        buffer.get_slice(self)
    }

    /// Returns the digits that `order` gives the ids of a text field.
    #[inline]
    pub fn read_digits<'b>(
        &self,
        field: &FieldColumn,
        order: &CodeOrder,
        buffer: &'b mut ChunkBuffer<u32>,
    ) -> &'b mut [u32] {
        match field {
            FieldColumn::ConstantText(id) => buffer.get_slice(self).fill(order.get_digit(*id)),
            FieldColumn::Text { codes, ids } => {
                self.read_codes(codes, buffer);
                let ids = ids.get_ids().expect("direct numbering needs every id");
                if !order.is_aligned(ids) {
                    order.translate_codes(ids, &mut buffer.0.0, self.len);
                }
            }
            _ => unreachable!("a numeric field has no ids"),
        }
        buffer.get_slice(self)
    }

    /// Returns the values of the plan's numeric operand, with 0 for null, unless they need more than 64 bits.
    pub fn read_operands<'b>(
        &self,
        buffer: &'b mut ChunkBuffer<i64>,
        scratch: &mut ChunkBuffer<i64>,
    ) -> Option<&'b [i64]> {
        let FieldColumn::Numbers { values, validity } = self.source.get_operand() else { return None };
        let values = self.read_column(values, buffer);
        values.iter_mut().zip(self.read_column(validity, scratch)).for_each(|(value, is_valid)| *value *= *is_valid);
        Some(values)
    }

    /// Iterates over the matching rows.
    #[inline]
    pub fn iter_rows(&self) -> impl Iterator<Item = usize> {
        let (start, mask, listed_rows) = (self.rows.start, self.mask, self.listed_rows);
        let (mut word_count, mut bits) = (0, 0u64);
        (0..self.len).map(move |index| {
            let Some(mask) = mask else { return listed_rows.get(index).map_or(start + index, |row| *row as usize) };
            while bits == 0 {
                (bits, word_count) = (mask[word_count], word_count + 1);
            }
            let offset = (word_count - 1) * MASK_ROWS + bits.trailing_zeros() as usize;
            bits &= bits - 1;
            start + offset
        })
    }

    /// Iterates over the matches.
    #[inline]
    pub fn iter_events(&self) -> impl Iterator<Item = EventRef<'a>> {
        let source = self.source;
        self.iter_rows().map(move |row| EventRef { source, row, time: source.timestamps.get(row) })
    }
}
