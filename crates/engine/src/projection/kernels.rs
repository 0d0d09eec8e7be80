//! The loops over the bitmaps of a part.

use std::ops::Range;

use fearless_simd::{Level, dispatch};
use userseq_model::query::Field;

use super::part::{Part, WORD_BITS};
use crate::scan::simd::{deposit_bits, prefetch_bytes, vectorize};

/// The words that a filter processes together, which fit the first-level cache.
const BLOCK_WORD_COUNT: usize = 128;

/// The ids of an attribute that equal `value` without their lowest `free_bit_count` bits.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct IdPrefix {
    pub free_bit_count: usize,
    pub value: usize,
}

impl IdPrefix {
    /// Clears in `words`, those of the attribute's `planes` from `start` on, the rows that lack the prefix.
    #[inline(always)]
    fn retain_rows(self, planes: &[Vec<u64>], start: usize, words: &mut [u64]) {
        let planes = planes.get(self.free_bit_count..).unwrap_or_default();
        if self.value >> planes.len() != 0 {
            return words.fill(0);
        }
        for (plane, bit) in planes.iter().zip(0..) {
            let inversion = ((self.value >> bit & 1) as u64).wrapping_sub(1);
            prefetch_bytes(
                plane[start..].as_ptr().cast::<[u64; BLOCK_WORD_COUNT]>(),
                2 * size_of::<[u64; BLOCK_WORD_COUNT]>(),
            );
            words.iter_mut().zip(&plane[start..]).for_each(|(word, bits)| *word &= bits ^ inversion);
        }
    }
}

/// Returns the fewest prefixes that cover exactly the `accepted` ids of an attribute. They may also cover ids beyond
/// `accepted`, which no row has.
pub(super) fn list_prefixes(accepted: &[bool]) -> Vec<IdPrefix> {
    let (mut prefixes, mut open_prefixes) =
        (Vec::new(), vec![(accepted.len().next_power_of_two().ilog2() as usize, 0)]);
    while let Some((free_bits, value)) = open_prefixes.pop() {
        let mut flags = accepted.iter().skip(value << free_bits).take(1 << free_bits);
        if !flags.clone().any(|flag| *flag) {
            continue;
        }
        match flags.all(|flag| *flag) {
            true => prefixes.push(IdPrefix { free_bit_count: free_bits, value }),
            false => open_prefixes.extend([2 * value, 2 * value + 1].map(|value| (free_bits - 1, value))),
        }
    }
    prefixes
}

/// Clears in `mask` the rows that have none of `prefixes` in the attribute with `planes`.
pub(super) fn retain_prefixes(planes: &[Vec<u64>], prefixes: &[IdPrefix], mask: &mut [u64]) {
    vectorize(
        #[inline(always)]
        || {
            let [mut matches, mut prefix_matches] = [[0; BLOCK_WORD_COUNT]; 2];
            for (mask, start) in mask.chunks_mut(BLOCK_WORD_COUNT).zip((0..).step_by(BLOCK_WORD_COUNT)) {
                let (matches, prefix_matches) = (&mut matches[..mask.len()], &mut prefix_matches[..mask.len()]);
                matches.fill(0);
                for prefix in prefixes {
                    prefix_matches.copy_from_slice(mask);
                    prefix.retain_rows(planes, start, prefix_matches);
                    matches.iter_mut().zip(&*prefix_matches).for_each(|(word, bits)| *word |= bits);
                }
                mask.copy_from_slice(matches);
            }
        },
    );
}

/// Sets `output` to the rows in `mask` of `part` that have all of `prefixes`.
pub(super) fn select_prefixes(part: &Part, prefixes: &[(Field, IdPrefix)], mask: &[u64], output: &mut [u64]) {
    let prefixes = Vec::from_iter(prefixes.iter().map(|(field, prefix)| (&part.get_attribute(field).planes, *prefix)));
    vectorize(
        #[inline(always)]
        || {
            for (output, start) in output.chunks_mut(BLOCK_WORD_COUNT).zip((0..).step_by(BLOCK_WORD_COUNT)) {
                output.copy_from_slice(&mask[start..][..output.len()]);
                prefixes.iter().for_each(|(planes, prefix)| prefix.retain_rows(planes, start, output));
            }
        },
    );
}

/// Clears in `mask` the rows of `part` whose user is not in `users`.
pub(super) fn retain_users(part: &Part, users: Range<u32>, mask: &mut [u64]) {
    let mut segments = part.segment_users.match_range(users);
    segments.extend([0; 2]);
    dispatch!(Level::new(), simd => {
        let mut rank = 0;
        for (word, ends) in mask.iter_mut().zip(&part.segment_ends) {
            let bits = u128::from(segments[rank / WORD_BITS + 1]) << WORD_BITS | u128::from(segments[rank / WORD_BITS]);
            let bits = (bits >> (rank % WORD_BITS)) as u64;
            // The rows of a segment are the bit after its last row less that of its first.
            *word &= (deposit_bits(simd, bits, *ends) << 1).wrapping_sub(deposit_bits(simd, bits, ends << 1 | 1));
            rank += ends.count_ones() as usize;
        }
    });
}

/// Rows of one or two counts, each with its key. A key may have several.
#[derive(Default)]
pub(super) struct GroupCounts {
    /// Per word: the bits before it.
    ranks: Vec<u64>,
    /// Only the first `len` of both are in use.
    keys: Vec<u32>,
    /// The second count is in the high half.
    counts: Vec<u64>,
    len: usize,
}

impl GroupCounts {
    /// Removes and returns the keys and their counts.
    pub fn take_rows(&mut self) -> (&mut [u32], impl Iterator<Item = [u32; 2]>) {
        let len = std::mem::take(&mut self.len);
        (&mut self.keys[..len], self.counts[..len].iter().map(|counts| [*counts as u32, (counts >> u32::BITS) as u32]))
    }

    /// Adds a row for each group of `part` that has a bit in one of `bitmaps`, with its number of bits in each.
    pub fn add_part<const COUNT: usize>(&mut self, part: &Part, bitmaps: [&[u64]; COUNT]) {
        let (word_count, end) = (part.word_count(), self.len + part.group_keys.len());
        let (first, last) = (&bitmaps[0][..word_count], &bitmaps[COUNT - 1][..word_count]);
        let ranks = &mut grow_buffer(&mut self.ranks, word_count)[..word_count];
        let (keys, counts) = (
            &mut grow_buffer(&mut self.keys, end)[self.len..end],
            &mut grow_buffer(&mut self.counts, end)[self.len..end],
        );
        let (group_keys, group_ends) = (&part.group_keys[..], &part.group_ends[..]);
        self.len += vectorize(
            #[inline(always)]
            move || {
                let count_bits = |first: u64, last: u64| {
                    u64::from(first.count_ones())
                        | if COUNT > 1 { u64::from(last.count_ones()) << u32::BITS } else { 0 }
                };
                let (mut sum, mut previous_rank, mut len) = (0, 0, 0);
                for (rank, (first, last)) in ranks.iter_mut().zip(first.iter().zip(last)) {
                    (*rank, sum) = (sum, sum + count_bits(*first, *last));
                }
                let (first, last, counts) = (&first[..ranks.len()], &last[..ranks.len()], &mut counts[..keys.len()]);
                for (key, end) in group_keys.iter().zip(group_ends) {
                    let (index, low_bits) = (*end as usize / WORD_BITS, (1u64 << (*end as usize % WORD_BITS)) - 1);
                    let rank = ranks[index] + count_bits(first[index] & low_bits, last[index] & low_bits);
                    (keys[len], counts[len]) = (*key, rank - previous_rank);
                    (len, previous_rank) = (len + usize::from(rank != previous_rank), rank);
                }
                len
            },
        );
    }
}

/// Returns `buffer` with at least `len` elements.
pub(super) fn grow_buffer<T: Clone + Default>(buffer: &mut Vec<T>, len: usize) -> &mut [T] {
    buffer.resize(len.max(buffer.len()), T::default());
    buffer
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefixes_cover_exactly_the_accepted_ids() {
        for bits in 0..1u32 << 7 {
            let accepted = Vec::from_iter((0..7).map(|id| bits >> id & 1 != 0));
            let prefixes = list_prefixes(&accepted);
            let has_id = |id: usize| prefixes.iter().any(|prefix| id >> prefix.free_bit_count == prefix.value);
            assert_eq!(Vec::from_iter((0..7).map(has_id)), accepted);
        }
        assert_eq!(list_prefixes(&[true; 7]), [IdPrefix { free_bit_count: 3, value: 0 }]);
    }
}
