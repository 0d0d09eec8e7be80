//! A bitmap that finds the nearest set bit in one direction in constant time.

use std::hint::select_unpredictable;

use super::part::WORD_BITS;
use crate::scan::simd::vectorize;

#[derive(Clone, Default)]
pub(super) struct RankedMask {
    words: Vec<u64>,
    /// Per word: the index after the last set bit of the earlier words, or that of the first of the later ones.
    neighbors: Vec<u32>,
}

impl RankedMask {
    pub fn assign_backward(&mut self, words: &[u64]) {
        self.words.clear();
        self.words.extend_from_slice(words);
        self.neighbors.resize(words.len(), 0);
        let (pairs, mut end) = (self.neighbors.iter_mut().zip(words).zip(1..), 0);
        vectorize(
            #[inline(always)]
            move || {
                for ((neighbor, word), number) in pairs {
                    *neighbor = end;
                    end = select_unpredictable(*word == 0, end, number * u64::BITS - word.leading_zeros());
                }
            },
        );
    }

    pub fn new_forward(words: &[u64]) -> Self {
        let (mut neighbors, mut start) = (vec![0; words.len()], u32::MAX);
        for (index, (neighbor, word)) in neighbors.iter_mut().zip(words).enumerate().rev() {
            *neighbor = start;
            start = select_unpredictable(*word == 0, start, index as u32 * u64::BITS + word.trailing_zeros());
        }
        Self { words: words.to_vec(), neighbors }
    }

    pub fn as_slices(&self) -> MaskSlices<'_> {
        MaskSlices { words: &self.words, neighbors: &self.neighbors[..self.words.len()] }
    }
}

/// A borrowed [`RankedMask`].
#[derive(Clone, Copy)]
pub(super) struct MaskSlices<'a> {
    words: &'a [u64],
    neighbors: &'a [u32],
}

impl MaskSlices<'_> {
    /// Returns the index after the last set bit before `end`, or 0.
    #[inline(always)]
    pub fn find_end_before(self, end: u32) -> u32 {
        let (index, bit) = (end as usize / WORD_BITS, end % u64::BITS);
        let word = self.words[index] & ((1 << bit) - 1);
        select_unpredictable(word == 0, self.neighbors[index], end - bit + u64::BITS - word.leading_zeros())
    }

    /// Returns the first set bit from `start` on, or `u32::MAX`.
    #[inline(always)]
    pub fn find_first_from(self, start: u32) -> u32 {
        let index = start as usize / WORD_BITS;
        let word = self.words[index] >> (start % u64::BITS);
        select_unpredictable(word == 0, self.neighbors[index], start + word.trailing_zeros())
    }
}
