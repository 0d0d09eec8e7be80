//! Sets of users or entries, and the translation between the two numberings.
//!
//! The entries of a section are numbered in the order of their users. So a set of users becomes the set of their
//! entries by [extracting](Bitmap::extract) the bits of the users who have one, 64 users with one instruction.

use std::ops::Range;

use fearless_simd::{Level, dispatch};

use crate::scan::simd::{
    BLOCK_WORD_COUNT, OUTPUT_SLACK, deposit_bits, extract_bits, is_zero_block, list_set_bits, vectorize,
};

pub(crate) const WORD_BITS: usize = u64::BITS as usize;

/// A set of indexes. The bits past its words are clear.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bitmap {
    words: Vec<u64>,
}

impl From<Vec<u64>> for Bitmap {
    fn from(words: Vec<u64>) -> Self {
        Self { words }
    }
}

impl FromIterator<usize> for Bitmap {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        let mut bitmap = Self::default();
        indexes.into_iter().for_each(|index| bitmap.insert(index));
        bitmap
    }
}

impl Bitmap {
    pub fn from_range(indexes: Range<usize>) -> Self {
        let mut words = vec![0; indexes.end.div_ceil(WORD_BITS)];
        if !indexes.is_empty() {
            words[indexes.start / WORD_BITS..].fill(u64::MAX);
            words[indexes.start / WORD_BITS] &= u64::MAX << (indexes.start % WORD_BITS);
            words[(indexes.end - 1) / WORD_BITS] &= u64::MAX >> (indexes.end.wrapping_neg() % WORD_BITS);
        }
        Self { words }
    }

    pub fn into_words(self) -> Vec<u64> {
        self.words
    }

    pub fn words(&self) -> &[u64] {
        &self.words
    }

    #[inline]
    pub fn contains(&self, index: usize) -> bool {
        self.words.get(index / WORD_BITS).is_some_and(|word| word >> (index % WORD_BITS) & 1 != 0)
    }

    #[inline]
    pub fn insert(&mut self, index: usize) {
        if index / WORD_BITS >= self.words.len() {
            self.words.resize(index / WORD_BITS + 1, 0);
        }
        self.words[index / WORD_BITS] |= 1 << (index % WORD_BITS);
    }

    pub fn count_indexes(&self) -> usize {
        vectorize(
            #[inline(always)]
            || count_bits(&self.words),
        )
    }

    pub fn is_empty(&self) -> bool {
        has_only_zeros(&self.words)
    }

    pub fn intersect(&mut self, other: &Self) {
        self.words.truncate(other.words.len());
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word &= other);
    }

    /// Returns the indexes that are also set in `words`.
    pub fn select(&self, words: &[u64]) -> Self {
        Self { words: self.words.iter().zip(words).map(|(word, other)| word & other).collect() }
    }

    /// Adds the indexes that are set in `words`.
    pub fn insert_all(&mut self, words: &[u64]) {
        self.words.resize(self.words.len().max(words.len()), 0);
        self.words.iter_mut().zip(words).for_each(|(word, other)| *word |= other);
    }

    pub fn subtract(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word &= !other);
    }

    pub fn unite(&mut self, mut other: Self) {
        if self.words.len() < other.words.len() {
            std::mem::swap(self, &mut other);
        }
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
    }

    /// Iterates in ascending order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        iter_bits(&self.words)
    }

    /// Returns the indexes in ascending order.
    pub fn list_indexes(&self) -> Vec<u32> {
        let mut indexes = vec![0; self.count_indexes() + OUTPUT_SLACK];
        let len = list_set_bits(&self.words, 0, &mut indexes);
        indexes.truncate(len);
        indexes
    }

    /// Returns the rank among `positions` of each index that is also one of those.
    pub fn extract(&self, positions: &[u64]) -> Self {
        self.extract_from(0, positions)
    }

    /// Like [`Self::extract`], with ranks that start at `first_rank`.
    pub fn extract_from(&self, first_rank: usize, positions: &[u64]) -> Self {
        let words = &self.words[..self.words.len().min(positions.len())];
        let mut ranks = vec![0; first_rank / WORD_BITS + words.len() + 2];
        let end_rank = dispatch!(Level::new(), simd => {
            let mut rank = first_rank;
            for (words, positions) in words.chunks(BLOCK_WORD_COUNT).zip(positions.chunks(BLOCK_WORD_COUNT)) {
                if let (Some(words), Some(positions)) = (words.as_array(), positions.as_array::<BLOCK_WORD_COUNT>())
                    && is_zero_block(words)
                {
                    rank += count_bits(positions);
                    continue;
                }
                for (word, positions) in words.iter().zip(positions) {
                    let bits = u128::from(extract_bits(simd, *word, *positions)) << (rank % WORD_BITS);
                    ranks[rank / WORD_BITS] |= bits as u64;
                    ranks[rank / WORD_BITS + 1] = (bits >> WORD_BITS) as u64;
                    rank += positions.count_ones() as usize;
                }
            }
            rank
        });
        ranks.truncate(end_rank.div_ceil(WORD_BITS));
        Self { words: ranks }
    }

    /// Returns those of `positions` whose rank is in the set. It is the inverse of [`Self::extract`].
    pub fn deposit(&self, positions: &[u64]) -> Self {
        self.deposit_from(0, positions)
    }

    /// Like [`Self::deposit`], with ranks that start at `first_rank`.
    pub fn deposit_from(&self, first_rank: usize, positions: &[u64]) -> Self {
        Self::deposit_words(&self.words, first_rank, positions)
    }

    /// Like [`Self::deposit_from`], for the set that has `ranks` as its words.
    pub fn deposit_words(ranks: &[u64], first_rank: usize, positions: &[u64]) -> Self {
        if has_only_zeros(ranks) {
            return Self::default();
        }
        let get_word = |index: usize| u128::from(ranks.get(index).copied().unwrap_or(0));
        let mut words = vec![0; positions.len()];
        dispatch!(Level::new(), simd => {
            let mut rank = first_rank;
            for (word, positions) in words.iter_mut().zip(positions) {
                let bits = get_word(rank / WORD_BITS + 1) << WORD_BITS | get_word(rank / WORD_BITS);
                *word = deposit_bits(simd, (bits >> (rank % WORD_BITS)) as u64, *positions);
                rank += positions.count_ones() as usize;
            }
        });
        Self { words }
    }

    /// Divides the set into consecutive parts of about `max_len` indexes, none of them empty.
    pub fn split(&self, max_len: usize) -> impl Iterator<Item = Self> {
        let (mut start, mut remaining_len) = (0, self.count_indexes());
        let part_len = remaining_len.div_ceil(remaining_len.div_ceil(max_len).max(1));
        std::iter::from_fn(move || {
            let (mut end, mut len) = (start, 0);
            vectorize(
                #[inline(always)]
                || {
                    while len < part_len.min(remaining_len) {
                        (len, end) = (len + self.words[end].count_ones() as usize, end + 1);
                    }
                },
            );
            let mut words = vec![0; end];
            words[start..].copy_from_slice(&self.words[start..end]);
            (start, remaining_len) = (end, remaining_len - len);
            (len > 0).then_some(Self { words })
        })
    }
}

fn has_only_zeros(words: &[u64]) -> bool {
    let (blocks, other_words) = words.as_chunks();
    blocks.iter().all(is_zero_block) && other_words.iter().all(|word| *word == 0)
}

/// Returns the number of the set bits of `words` before `end`.
pub(crate) fn count_bits_before(words: &[u64], end: usize) -> usize {
    let last_bits = words.get(end / WORD_BITS).map_or(0, |word| word & ((1 << (end % WORD_BITS)) - 1));
    vectorize(
        #[inline(always)]
        || count_bits(&words[..words.len().min(end / WORD_BITS)]) + last_bits.count_ones() as usize,
    )
}

#[inline(always)]
fn count_bits(words: &[u64]) -> usize {
    words.iter().map(|word| word.count_ones() as usize).sum()
}

/// Iterates over the set bits of `words` in ascending order.
#[inline]
pub(crate) fn iter_bits(words: &[u64]) -> impl Iterator<Item = usize> {
    words.iter().enumerate().flat_map(|(index, word)| iter_word_bits(*word).map(move |bit| index * WORD_BITS + bit))
}

#[inline(always)]
pub(crate) fn iter_word_bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(
        #[inline(always)]
        move || {
            let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
            word &= word - 1;
            Some(bit)
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_sets() -> Vec<Vec<usize>> {
        let ranges = [0..0, 0..1, 0..64, 63..65, 128..192, 5..700, 300..1000];
        let list_steps = |range: Range<usize>| [1, 2, 7, 150].map(|step| range.clone().step_by(step).collect());
        ranges.into_iter().flat_map(list_steps).collect()
    }

    #[test]
    fn a_range_has_exactly_its_indexes() {
        for range in [0..0, 0..1, 0..64, 63..65, 64..64, 70..70, 70..128, 5..700] {
            assert!(Bitmap::from_range(range.clone()).iter().eq(range));
        }
    }

    #[test]
    fn extraction_gives_ranks_and_deposit_reverses_it() {
        for (indexes, positions) in
            list_sets().iter().flat_map(|left| list_sets().into_iter().map(move |it| (left, it)))
        {
            let expected_ranks =
                Vec::from_iter((0..positions.len()).filter(|rank| indexes.contains(&positions[*rank])));
            let position_bitmap = Bitmap::from_iter(positions.iter().copied());
            let ranks = Bitmap::from_iter(indexes.iter().copied()).extract(position_bitmap.words());
            assert_eq!(Vec::from_iter(ranks.iter()), expected_ranks);
            let later_ranks = Bitmap::from_iter(indexes.iter().copied()).extract_from(100, position_bitmap.words());
            assert!(later_ranks.iter().eq(ranks.iter().map(|rank| rank + 100)));
            let position_words = position_bitmap.words();
            assert!(later_ranks.deposit_from(100, position_words).iter().eq(ranks.deposit(position_words).iter()));
            assert!(
                ranks.deposit(position_bitmap.words()).iter().eq(expected_ranks.iter().map(|rank| positions[*rank]))
            );
        }
    }

    #[test]
    fn parts_are_bounded_and_rank_their_own_indexes() {
        for indexes in list_sets() {
            let parts = Vec::from_iter(Bitmap::from_iter(indexes.iter().copied()).split(100));
            assert!(parts.iter().flat_map(Bitmap::iter).eq(indexes));
            for part in parts {
                assert!(part.list_indexes().iter().map(|index| *index as usize).eq(part.iter()));
                let ranks = part.extract(part.words()).list_indexes();
                assert!((1..100 + WORD_BITS).contains(&ranks.len()));
                assert!(ranks.iter().copied().eq(0..ranks.len() as u32));
            }
        }
    }
}
