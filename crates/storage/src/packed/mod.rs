//! Bit-packed integer columns with random access.
//!
//! A value is `base + scale * raw` in wrapping arithmetic. Each `raw` takes `width` bits, least significant bit first,
//! with no gaps. At least [`PADDING_BYTES`] readable bytes follow a column, so unaligned wide loads stay in bounds.

mod decode;
mod encode;
mod owned;
#[cfg(test)]
mod tests;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use userseq_model::HashRange;

pub use decode::has_wide_vectors;
pub(crate) use decode::{CHUNK_LEN, Rows};
pub(crate) use encode::{copy_bits, pack_raw_values, pack_values};
pub(crate) use owned::OwnedColumn;

/// The number of readable bytes that follow every packed column.
pub const PADDING_BYTES: usize = 64;

static ZERO_PADDING: [u8; PADDING_BYTES] = [0; PADDING_BYTES];

/// The parameters that map a column's bits to its values.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Packing {
    pub len: usize,
    pub base: i64,
    pub scale: u64,
    pub width: u32,
}

impl Packing {
    pub const fn constant(len: usize, value: i64) -> Self {
        Self { len, base: value, scale: 1, width: 0 }
    }

    /// Returns the smallest and the largest value that the packing can express, unless they wrap around.
    pub fn get_bounds(&self) -> Option<std::ops::RangeInclusive<i64>> {
        let max_offset = self.scale.checked_mul(u64::MAX.checked_shr(64 - self.width).unwrap_or(0))?;
        Some(self.base..=self.base.checked_add_unsigned(max_offset)?)
    }

    /// Returns the packing of the values times the positive `factor`, unless one of them may overflow.
    pub fn multiply(self, factor: i64) -> Option<Self> {
        self.get_bounds()?.end().checked_mul(factor)?;
        Some(Self { base: self.base.checked_mul(factor)?, scale: self.scale.checked_mul(factor as u64)?, ..self })
    }

    /// Returns whether the parameters are within the format's limits; [`Self::byte_count`] then cannot overflow.
    pub fn is_valid(&self) -> bool {
        self.width <= 64 && self.len <= u32::MAX as usize && self.scale != 0
    }

    /// Returns the size of the packed bits, without padding.
    pub fn byte_count(&self) -> usize {
        (self.len * self.width as usize).div_ceil(8)
    }
}

/// A borrowed column of bit-packed integers.
#[derive(Clone, Copy)]
pub struct PackedColumn<'a> {
    /// The packed bits and at least `PADDING_BYTES` more.
    bytes: &'a [u8],
    len: usize,
    base: i64,
    scale: u64,
    width: u32,
    /// The lowest `width` bits.
    mask: u64,
}

impl<'a> PackedColumn<'a> {
    /// Wraps `bytes`, which must start with the packed bits and include the padding.
    #[inline]
    pub(crate) fn new(bytes: &'a [u8], packing: Packing) -> Self {
        assert!(packing.is_valid() && bytes.len() >= packing.byte_count() + PADDING_BYTES);
        let Packing { len, base, scale, width } = packing;
        Self { bytes, len, base, scale, width, mask: u64::MAX.checked_shr(64 - width).unwrap_or(0) }
    }

    /// Returns a column of `len` copies of `value`.
    #[inline]
    pub fn constant(len: usize, value: i64) -> Self {
        Self::new(&ZERO_PADDING, Packing::constant(len, value))
    }

    /// Returns the number of values.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// Returns whether the column has no values.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Returns the value whose raw form is 0. No value is smaller.
    #[inline]
    pub fn base(&self) -> i64 {
        self.base
    }

    /// Returns the difference between the values of consecutive raw forms; at least 1.
    #[inline]
    pub fn scale(&self) -> u64 {
        self.scale
    }

    /// Returns the number of bits per value, from 0 to 64.
    #[inline]
    pub fn width(&self) -> u32 {
        self.width
    }

    /// Returns the packed bits followed by at least [`PADDING_BYTES`] bytes of unspecified content.
    #[inline]
    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// Returns the value at `index`.
    #[inline]
    pub fn get(&self, index: usize) -> i64 {
        self.base.wrapping_add(self.scale.wrapping_mul(self.get_raw(index)) as i64)
    }

    pub(crate) fn packing(&self) -> Packing {
        Packing { len: self.len, base: self.base, scale: self.scale, width: self.width }
    }

    /// Returns the column of the values before `scale` and `base` are applied.
    pub(crate) fn to_raw(self) -> Self {
        Self { base: 0, scale: 1, ..self }
    }

    /// See [`Packing::multiply`].
    pub(crate) fn multiply(self, factor: i64) -> Option<Self> {
        self.packing().multiply(factor).map(|packing| Self::new(self.bytes, packing))
    }

    /// Returns the value at `index` before `scale` and `base` are applied.
    ///
    /// An `index` past the end reads the position after the last value, whose content is unspecified.
    #[inline]
    pub fn get_raw(&self, index: usize) -> u64 {
        let bit = index.min(self.len) * self.width as usize;
        // SAFETY: `bit / 8` is at most `byte_count`, and `new` checked that `PADDING_BYTES` (over 16) bytes follow.
        let word = unsafe {
            let pointer = self.bytes.as_ptr().add(bit / 8);
            if self.width <= 57 {
                u64::from_le(pointer.cast::<u64>().read_unaligned()) >> (bit % 8)
            } else {
                (u128::from_le(pointer.cast::<u128>().read_unaligned()) >> (bit % 8)) as u64
            }
        };
        word & self.mask
    }

    /// Returns the values at the indexes in `range`.
    #[inline]
    pub fn iter_range(self, range: Range<usize>) -> impl ExactSizeIterator<Item = i64> + use<'a> {
        range.map(move |index| self.get(index))
    }

    /// Returns the first index in `range` whose value fails `predicate`, which must hold for a prefix of the range.
    #[inline]
    pub fn partition_point(&self, range: Range<usize>, predicate: impl Fn(i64) -> bool) -> usize {
        let (mut start, mut count) = (range.start, range.len());
        while count > 1 {
            let half = count / 2;
            start = std::hint::select_unpredictable(predicate(self.get(start + half)), start + half, start);
            count -= half;
        }
        start + usize::from(count == 1 && predicate(self.get(start)))
    }

    /// Like [`Self::partition_point`], in time logarithmic in the distance from the start of `range`.
    #[inline]
    pub fn gallop(&self, range: Range<usize>, predicate: impl Fn(i64) -> bool) -> usize {
        let (mut start, mut step) = (range.start, 1);
        while start + step <= range.end && predicate(self.get(start + step - 1)) {
            start += step;
            step *= 2;
        }
        self.partition_point(start..(start + step - 1).min(range.end), predicate)
    }

    /// Reads the column as ascending user hashes, and returns the indexes of those in `range`.
    pub(crate) fn find_hashes(&self, range: HashRange) -> Range<usize> {
        let start = self.partition_point(0..self.len, |hash| (hash as u64) < range.first);
        start..self.partition_point(start..self.len, |hash| hash as u64 <= range.last)
    }

    /// Counts the ones at the indexes in `range` of a column of zeros and ones.
    pub fn count_ones(&self, range: Range<usize>) -> usize {
        if self.width == 0 {
            return self.base as usize * range.len();
        }
        // A word that starts at any bit of a byte holds this many whole values.
        const WORD_LEN: usize = 56;
        let count_word = |start: usize| {
            let word = u64::from_le_bytes(*self.bytes[start / 8..].first_chunk().expect("the column is padded"));
            (word >> (start % 8) << (64 - WORD_LEN.min(range.end - start))).count_ones() as usize
        };
        range.clone().step_by(WORD_LEN).map(count_word).sum()
    }

    /// Reads the column as offsets, and returns the items that belong to the entries in `entries`.
    #[inline]
    pub fn get_offset_range(&self, entries: Range<usize>) -> Range<usize> {
        self.get(entries.start) as usize..self.get(entries.end) as usize
    }

    /// Like [`Self::get_offset_range`], for one `entry`.
    #[inline]
    pub fn get_entry_range(&self, entry: usize) -> Range<usize> {
        if 2 * self.width > 57 || self.scale != 1 {
            std::hint::cold_path();
            return self.get_offset_range(entry..entry + 1);
        }
        let (bits, base) = (Self { mask: u64::MAX, ..*self }.get_raw(entry), self.base as u64);
        (bits & self.mask).wrapping_add(base) as usize..(bits >> self.width & self.mask).wrapping_add(base) as usize
    }
}

impl std::fmt::Debug for PackedColumn<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter_range(0..self.len)).finish()
    }
}
