//! Decodes many values of a column at once.

use std::ops::Range;

use super::PackedColumn;

/// The values that are decoded before they are consumed. They stay in the first-level cache.
const CHUNK_LEN: usize = 256;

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
        column.visit_chunks(self.clone(), |values| output.extend(values.iter().map(|&value| convert(value))));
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
    fn unpack(self, start: usize, output: &mut [i64]) {
        match (self.width, self.scale) {
            (0, _) => output.fill(self.base),
            (1..=7, 1) => self.unpack_groups::<8>(start, 1, output),
            (8..=14, 1) => self.unpack_groups::<4>(start, 1, output),
            (..=28, scale) => self.unpack_groups::<2>(start, scale, output),
            (..=56, scale) => self.unpack_groups::<1>(start, scale, output),
            _ => output.iter_mut().zip(start..).for_each(|(value, index)| *value = self.get(index)),
        }
    }

    /// Reads `GROUP_LEN` values, at most 56 bits, with each load.
    #[inline(always)]
    fn unpack_groups<const GROUP_LEN: usize>(self, start: usize, scale: u64, output: &mut [i64]) {
        let unmasked = Self { mask: u64::MAX, ..self };
        for (group, index) in output.as_chunks_mut::<GROUP_LEN>().0.iter_mut().zip(0..) {
            let mut bits = unmasked.get_raw(start + index * GROUP_LEN);
            for value in group {
                *value = self.base.wrapping_add(scale.wrapping_mul(bits & self.mask) as i64);
                bits >>= self.width;
            }
        }
    }
}
