//! The order of the groups in a result, in a form that nodes can bound.

use std::ops::Range;

/// Groups are ordered by a size that is a sum of counters, and so a sum over nodes and periods.
#[derive(Clone, Debug)]
pub(crate) struct Ranking {
    /// A group that has only zeros here has no row.
    pub counters: Range<usize>,
    /// The size is the sum of every `stride`-th of `counters`, from `offset` on.
    pub offset: usize,
    pub stride: usize,
    /// How far rounding can move the size by which the result is ordered. A group larger than this has a row.
    pub tolerance: i128,
}

impl Ranking {
    /// Ranks by the exact sum of `counters`.
    pub fn by_sum(counters: Range<usize>) -> Self {
        Self { counters, offset: 0, stride: 1, tolerance: 0 }
    }

    /// Returns the size of a row with `counter_count` counters, unless it has only zeros.
    #[inline]
    pub fn get_size(&self, counter_count: usize, get_counter: impl Fn(usize) -> i128) -> Option<i128> {
        let (mut indexes, mut size) = (self.counters.start..self.counters.end.min(counter_count), 0i128);
        let mut index = indexes.start + self.offset;
        while index < indexes.end {
            size = size.wrapping_add(get_counter(index));
            index += self.stride;
        }
        (size != 0 || indexes.any(|index| get_counter(index) != 0)).then_some(size)
    }

    /// Returns whether the counter at `index`, which is one of `counters`, is a term of the size.
    #[inline]
    pub fn is_term(&self, index: usize) -> bool {
        (index - self.counters.start).checked_sub(self.offset).is_some_and(|distance| distance % self.stride == 0)
    }

    /// Returns whether a group of at most `size` certainly comes after one of at least `other_size`, which has a row.
    #[inline]
    pub fn is_outranked(&self, size: i128, other_size: i128) -> bool {
        size < self.find_min_kept_size(other_size)
    }

    /// Returns the least size that `other_size` does not [outrank](Self::is_outranked).
    #[inline]
    pub fn find_min_kept_size(&self, other_size: i128) -> i128 {
        if other_size > self.tolerance { other_size.saturating_sub(2 * self.tolerance) } else { i128::MIN }
    }
}
