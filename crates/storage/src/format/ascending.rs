//! Non-decreasing integers in Elias-Fano coding, at about `2.5 + log2(mean gap)` bits each.
//!
//! The low bits of each value, less the first, are packed. The high bits are unary: value `i` sets the bit at
//! `high + i` of a bitmap. One column of bytes holds all three parts:
//!
//! ```text
//! | bitmap position of every 64th value, u32 each | bitmap, in u64 words | low bits |
//! ```

use std::hint::select_unpredictable;

use fearless_simd::{Level, dispatch};
use serde::{Deserialize, Serialize};

use super::{ColumnDescriptor, Container, ContainerWriter};
use crate::packed::{CHUNK_LEN, Packing, pack_raw_values};
use crate::{PackedColumn, Result};

const SAMPLE_INTERVAL: usize = 64;

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct AscendingDescriptor {
    len: u32,
    first: u64,
    low_width: u8,
    word_count: u32,
    bytes: ColumnDescriptor,
}

impl AscendingDescriptor {
    /// Writes `values`, which must not decrease.
    pub fn write(writer: &mut ContainerWriter, values: &[u64]) -> Self {
        let first = values.first().copied().unwrap_or(0);
        let span = values.last().map_or(0, |last| last - first);
        let low_width = (span / values.len().max(1) as u64).max(1).ilog2();
        let get_position = |index: usize| ((values[index] - first) >> low_width) as usize + index;
        let mut words = vec![0u64; ((span >> low_width) as usize + values.len()).div_ceil(64)];
        (0..values.len()).map(get_position).for_each(|position| words[position / 64] |= 1 << (position % 64));
        let lows = Vec::from_iter(values.iter().map(|value| ((value - first) & ((1 << low_width) - 1)) as i64));
        let bytes = writer.write_bytes(|output| {
            let samples = (0..values.len()).step_by(SAMPLE_INTERVAL).map(get_position);
            output.extend(samples.flat_map(|position| (position as u32).to_le_bytes()));
            output.extend(words.iter().flat_map(|word| word.to_le_bytes()));
            pack_raw_values(&lows, low_width, output);
        });
        Self { len: values.len() as u32, first, low_width: low_width as u8, word_count: words.len() as u32, bytes }
    }

    /// Estimates the bits that each of `len` values takes if they are spread over `span`.
    pub fn estimate_bits_per_value(len: usize, span: u64) -> usize {
        3 + (span / len.max(1) as u64).max(1).ilog2() as usize
    }

    pub fn get_first(&self) -> u64 {
        self.first
    }

    #[inline]
    pub fn read<'a>(&self, container: &'a Container) -> Result<Ascending<'a>> {
        let lows = Packing { len: self.len as usize, base: 0, scale: 1, width: self.low_width.into() };
        let (sample_bytes, word_bytes) = (lows.len.div_ceil(SAMPLE_INTERVAL) * 4, self.word_count as usize * 8);
        let column = container.read_column(&self.bytes)?;
        let is_valid =
            lows.width < 64 && column.packing().byte_count() == sample_bytes + word_bytes + lows.byte_count();
        container.require(is_valid, "a column of ascending values has a wrong length")?;
        let (samples, bytes) = column.bytes().split_at(sample_bytes);
        let (words, bytes) = bytes.split_at(word_bytes);
        Ok(Ascending {
            first: self.first,
            samples: samples.as_chunks().0,
            words: words.as_chunks().0,
            lows: PackedColumn::new(bytes, lows),
        })
    }
}

/// A column of non-decreasing integers. A malformed one yields arbitrary values, and may end early.
#[derive(Clone, Copy)]
pub(crate) struct Ascending<'a> {
    first: u64,
    samples: &'a [[u8; 4]],
    words: &'a [[u8; 8]],
    lows: PackedColumn<'a>,
}

impl<'a> Ascending<'a> {
    #[inline]
    pub fn len(&self) -> usize {
        self.lows.len()
    }

    /// Returns the values from `index` on.
    #[inline]
    pub fn iter_from(&self, index: usize) -> AscendingCursor<'a> {
        let mut cursor = AscendingCursor { column: *self, index: usize::MAX, word_index: 0, word: 0 };
        cursor.seek(index);
        cursor
    }

    /// Counts the values below `bound`.
    pub fn count_below(&self, bound: u64) -> usize {
        let (mut start, mut end) = (0, self.samples.len());
        while start < end {
            let middle = start.midpoint(end);
            let is_below = self.iter_from(middle * SAMPLE_INTERVAL).next().is_some_and(|value| value < bound);
            if is_below { start = middle + 1 } else { end = middle }
        }
        let first_index = start.saturating_sub(1) * SAMPLE_INTERVAL;
        first_index + self.iter_from(first_index).take(SAMPLE_INTERVAL).take_while(|&value| value < bound).count()
    }
}

/// Iterates over the values of an [`Ascending`] column.
#[derive(Clone)]
pub(crate) struct AscendingCursor<'a> {
    column: Ascending<'a>,
    /// The index of the next value.
    index: usize,
    word_index: usize,
    /// The word of the bitmap at `word_index`, without the bits of earlier values.
    word: u64,
}

impl AscendingCursor<'_> {
    /// Makes the value at `index` the next one, and returns it. A short step forward is cheapest.
    #[inline(always)]
    pub fn seek(&mut self, index: usize) -> Option<u64> {
        if index < self.index || index / SAMPLE_INTERVAL > self.index / SAMPLE_INTERVAL {
            let sample = self.column.samples.get(index / SAMPLE_INTERVAL);
            let position = sample.map_or(usize::MAX, |&bytes| u32::from_le_bytes(bytes) as usize);
            (self.index, self.word_index) = (index / SAMPLE_INTERVAL * SAMPLE_INTERVAL, position / 64);
            self.word = self.read_word().unwrap_or(0) & u64::MAX << (position % 64);
        }
        let mut skip_count = (index - std::mem::replace(&mut self.index, index)) as u32;
        while skip_count > 1 && skip_count >= self.word.count_ones() {
            skip_count -= std::mem::take(&mut self.word).count_ones();
            self.skip_empty_words()?;
        }
        if skip_count == 1 {
            self.skip_empty_words()?;
            self.word &= self.word - 1;
        } else if skip_count > 1 {
            self.word = clear_lowest_ones(self.word, skip_count);
        }
        self.peek_value()
    }

    /// Returns the next `count` values, several times faster than `next`. Those after the end of the column are arbitrary.
    pub fn read_values(self, count: usize, buffer: &mut [i64; CHUNK_LEN]) -> &[i64] {
        let Ascending { first, words, lows, .. } = self.column;
        lows.unpack(self.index, &mut buffer[..count.next_multiple_of(8)]);
        dispatch!(Level::new(), _ => {
            let (mut word_index, mut word, first, low_width) = (self.word_index, self.word, first, lows.width());
            for (value, index) in buffer[..count].iter_mut().zip(self.index..) {
                while word == 0 {
                    word_index += 1;
                    word = words.get(word_index).map_or(u64::MAX, |bytes| u64::from_le_bytes(*bytes));
                }
                let high = (word_index.wrapping_mul(64) + word.trailing_zeros() as usize).wrapping_sub(index) as u64;
                (*value, word) = (first.wrapping_add(high << low_width | *value as u64) as i64, word & (word - 1));
            }
        });
        &buffer[..count]
    }

    #[inline(always)]
    fn peek_value(&mut self) -> Option<u64> {
        if self.index >= self.column.len() {
            return None;
        }
        self.skip_empty_words()?;
        let high = (self.word_index * 64 + self.word.trailing_zeros() as usize).wrapping_sub(self.index) as u64;
        Some(self.column.first.wrapping_add(high << self.column.lows.width() | self.column.lows.get_raw(self.index)))
    }

    #[inline(always)]
    fn skip_empty_words(&mut self) -> Option<()> {
        while self.word == 0 {
            self.word_index += 1;
            self.word = self.read_word()?;
        }
        Some(())
    }

    #[inline(always)]
    fn read_word(&self) -> Option<u64> {
        self.column.words.get(self.word_index).map(|&bytes| u64::from_le_bytes(bytes))
    }
}

impl Iterator for AscendingCursor<'_> {
    type Item = u64;

    #[inline(always)]
    fn next(&mut self) -> Option<u64> {
        let value = self.peek_value()?;
        (self.index, self.word) = (self.index + 1, self.word & (self.word - 1));
        Some(value)
    }
}

/// Clears the lowest `count` ones of `word`, which has more, by bisection without a branch.
#[inline(always)]
fn clear_lowest_ones(word: u64, count: u32) -> u64 {
    let clear_below = |position: u32| word & u64::MAX << position;
    let kept_count = word.count_ones() - count;
    clear_below([32, 16, 8, 4, 2, 1].into_iter().fold(0, |position, step| {
        select_unpredictable(clear_below(position + step).count_ones() >= kept_count, position + step, position)
    }))
}
