//! Decodes many values of a column at once.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x8, u8x64, u64x8};

use super::PackedColumn;

/// The values that are decoded before they are consumed. They stay in the first-level cache.
pub(crate) const CHUNK_LEN: usize = 256;

/// Ascending indexes into columns.
pub(crate) trait Rows: Clone {
    fn iter_indexes(&self) -> impl ExactSizeIterator<Item = usize>;

    /// Returns the range from the first index to the last.
    fn get_bounds(&self) -> Range<usize>;

    /// Counts the indexes below `end`, which is within the bounds. At least `min_count` of them are.
    fn count_below(&self, end: usize, min_count: usize) -> usize;

    /// Appends the values of `column` at these indexes to `output`, each through `convert`.
    fn append_values<T>(&self, column: PackedColumn, output: &mut Vec<T>, mut convert: impl FnMut(i64) -> T) {
        output.extend(self.iter_indexes().map(|index| convert(column.get(index))));
    }
}

impl Rows for &[usize] {
    fn iter_indexes(&self) -> impl ExactSizeIterator<Item = usize> {
        self.iter().copied()
    }

    fn get_bounds(&self) -> Range<usize> {
        self.first().zip(self.last()).map_or(0..0, |(&first, &last)| first..last + 1)
    }

    #[inline]
    fn count_below(&self, end: usize, min_count: usize) -> usize {
        min_count + self[min_count..].iter().take_while(|&&index| index < end).count()
    }
}

impl Rows for Range<usize> {
    fn iter_indexes(&self) -> impl ExactSizeIterator<Item = usize> {
        self.clone()
    }

    fn get_bounds(&self) -> Range<usize> {
        self.clone()
    }

    #[inline]
    fn count_below(&self, end: usize, _min_count: usize) -> usize {
        end - self.start
    }

    fn append_values<T>(&self, column: PackedColumn, output: &mut Vec<T>, mut convert: impl FnMut(i64) -> T) {
        column.visit_chunks(self.clone(), |values| {
            // The dispatch lets the compiler vectorize `convert`, or count bits in it, with the instructions of this CPU.
            dispatch!(Level::new(), _ => output.extend(values.iter().map(|&value| convert(value))));
        });
    }
}

impl PackedColumn<'_> {
    /// Passes the values at the indexes in `range` to `visit`, a few hundred at a time.
    #[inline]
    pub(crate) fn visit_chunks(&self, range: Range<usize>, mut visit: impl FnMut(&[i64])) {
        let mut values = [0; CHUNK_LEN];
        for start in range.clone().step_by(CHUNK_LEN) {
            let len = CHUNK_LEN.min(range.end - start);
            self.unpack(start, &mut values[..len.next_multiple_of(8)]);
            visit(&values[..len]);
        }
    }

    /// Fills `output`, whose length is a multiple of 8, with the values from `start` on.
    pub(crate) fn unpack(self, start: usize, output: &mut [i64]) {
        dispatch!(Level::new(), simd => match self.width {
            0 => output.fill(self.base),
            1..=56 if has_wide_vectors(simd) && start + output.len() < self.len + 8 => self.unpack_vectors(simd, start, output),
            1..=14 => self.unpack_groups::<4>(start, output),
            15..=28 => self.unpack_groups::<2>(start, output),
            _ => output.iter_mut().zip(start..).for_each(|(value, index)| *value = self.get(index)),
        })
    }

    /// Reads 8 values with each load. They span `width` bytes, so each vector has the same permutation and shifts.
    #[inline(always)]
    fn unpack_vectors<S: Simd>(self, simd: S, start: usize, output: &mut [i64]) {
        let (width, first_bit) = (self.width as usize, start * self.width as usize);
        let bit_offsets = u64x8::from_fn(simd, |lane| lane as u64) * width as u64 + first_bit as u64 % 8;
        let byte_indexes: u8x64<S> = ((bit_offsets >> 3) * 0x0101_0101_0101_0101 + 0x0706_0504_0302_0100).bitcast();
        for (values, index) in output.as_chunks_mut::<8>().0.iter_mut().zip(0..) {
            let bytes = u8x64::from_slice(simd, &self.bytes[first_bit / 8 + index * width..][..64]);
            let raw_values = (bytes.swizzle_dyn(byte_indexes).bitcast::<u64x8<S>>() >> (bit_offsets & 7)) & self.mask;
            (raw_values * self.scale + self.base as u64).bitcast::<i64x8<S>>().store_slice(values);
        }
    }

    /// Reads `GROUP_LEN` values, at most 56 bits, with each load.
    #[inline(always)]
    fn unpack_groups<const GROUP_LEN: usize>(self, start: usize, output: &mut [i64]) {
        let unmasked = Self { mask: u64::MAX, ..self };
        for (group, index) in output.as_chunks_mut::<GROUP_LEN>().0.iter_mut().zip(0..) {
            let mut bits = unmasked.get_raw(start + index * GROUP_LEN);
            for value in group {
                *value = self.base.wrapping_add(self.scale.wrapping_mul(bits & self.mask) as i64);
                bits >>= self.width;
            }
        }
    }
}

/// Returns whether one instruction permutes or compresses 64 bytes. Otherwise that is cheap only for parts of them.
#[inline(always)]
pub fn has_wide_vectors<S: Simd>(_: S) -> bool {
    size_of::<S::u8s>() == 64
}
