//! The [buckets](super::time_scale) of the rows of a part, stored so that a range of times reads a third of their bits.
//!
//! The highest bits of a bucket are its *prefix*, which decides a comparison for most rows. Prefixes are stored in the order
//! of the rows, as bit planes. The *suffixes* are stably sorted by prefix, so those that a comparison needs are adjacent.

use std::cmp::Ordering;
use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x32, u8x64, u16x32, u64x8};

use super::part::WORD_BITS;
use crate::control::get_heap_bytes;
use crate::scan::simd::{deposit_bits, is_zero_block, prefetch_address, prefetch_bytes};
use crate::scan::{iter_bits, iter_word_bits};

const PREFIX_BITS: usize = 4;
const PREFIX_COUNT: usize = 1 << PREFIX_BITS;
const SUFFIX_BITS: usize = u16::BITS as usize - PREFIX_BITS;
const BLOCK_WORD_COUNT: usize = 8;
const BLOCK_ROWS: usize = BLOCK_WORD_COUNT * WORD_BITS;
/// The blocks of a *page*. The rank of a row in its page fits 16 bits.
const PAGE_BLOCK_COUNT: usize = (1 << u16::BITS) / BLOCK_ROWS;
/// The blocks whose suffixes are compared together.
const COMPARED_BLOCK_COUNT: usize = 16;
const PREFETCH_BYTES: usize = 2048;

/// One bit of the prefixes of a block in each plane, the lowest first.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct PrefixBlock([[u64; BLOCK_WORD_COUNT]; PREFIX_BITS]);

/// The suffixes for one word of a bitmap.
#[derive(Clone, Copy)]
struct SuffixWord {
    high_bytes: [u8; WORD_BITS],
    /// The first half of the suffixes have their last four bits in the low half of a byte, and the others in the high half.
    low_nibbles: [u8; WORD_BITS / 2],
}

#[derive(Default)]
pub(super) struct Buckets {
    /// They include the padding of a bitmap.
    blocks: Vec<PrefixBlock>,
    /// By page and prefix: the index of the first suffix.
    page_starts: Vec<[u32; PREFIX_COUNT]>,
    /// By block and prefix: the earlier rows of the page. One more follows the last block.
    block_ranks: Vec<[u16; PREFIX_COUNT]>,
    suffixes: Vec<SuffixWord>,
}

/// One end of a range of buckets.
#[derive(Clone, Copy)]
pub(super) struct BucketBound {
    pub bucket: u16,
    pub is_start: bool,
    /// Whether the range has only some times of `bucket`, and not all.
    pub is_cut: bool,
}

impl PrefixBlock {
    /// Returns the rows whose prefix exceeds `prefix` if `inversion` is 0, and is below it if all bits are set. Also
    /// returns those that have `prefix`.
    #[inline(always)]
    fn compare_prefixes<S: Simd>(&self, simd: S, prefix: usize, inversion: u64) -> [u64x8<S>; 2] {
        let (mut is_beyond, mut is_equal) = (u64x8::splat(simd, 0), u64x8::splat(simd, u64::MAX));
        for (bit, plane) in self.0.iter().enumerate().rev() {
            let prefix_bits = (prefix as u64 >> bit & 1).wrapping_neg();
            let differs = (u64x8::load_array_ref(simd, plane) ^ prefix_bits) & is_equal;
            (is_beyond, is_equal) = (is_beyond | differs & !(prefix_bits ^ inversion), is_equal ^ differs);
        }
        [is_beyond, is_equal]
    }
}

impl SuffixWord {
    #[inline(always)]
    fn new(buckets: &[u16; WORD_BITS]) -> Self {
        Self {
            high_bytes: buckets.map(|bucket| (bucket >> 4) as u8),
            low_nibbles: std::array::from_fn(|index| (buckets[index] & 15 | buckets[index + WORD_BITS / 2] << 4) as u8),
        }
    }

    #[inline(always)]
    fn get_suffix(&self, index: usize) -> u16 {
        let nibble = self.low_nibbles[index % (WORD_BITS / 2)] >> (index / (WORD_BITS / 2) * 4) & 15;
        u16::from(self.high_bytes[index]) << 4 | u16::from(nibble)
    }
}

impl Buckets {
    /// `buckets` must be padded like a bitmap.
    pub fn new(mut buckets: Vec<u16>) -> Self {
        buckets.resize(buckets.len().next_multiple_of(BLOCK_ROWS), 0);
        let block_count = buckets.len() / BLOCK_ROWS;
        let (mut blocks, mut block_ranks) = (vec![PrefixBlock::default(); block_count], vec![[0; _]; block_count + 1]);
        let (mut page_starts, mut counts) = (vec![[0; _]; block_count / PAGE_BLOCK_COUNT + 1], [0u32; PREFIX_COUNT]);
        dispatch!(Level::new(), simd => for (index, ranks) in block_ranks.iter_mut().enumerate() {
            let page_counts = &mut page_starts[index / PAGE_BLOCK_COUNT];
            if index % PAGE_BLOCK_COUNT == 0 {
                *page_counts = counts;
            }
            *ranks = std::array::from_fn(|prefix| (counts[prefix] - page_counts[prefix]) as u16);
            let Some(block) = blocks.get_mut(index) else { break };
            for (half, buckets) in buckets[index * BLOCK_ROWS..][..BLOCK_ROWS].as_chunks().0.iter().enumerate() {
                for (bit, plane) in block.0.iter_mut().enumerate() {
                    let is_set = (u16x32::load_array_ref(simd, buckets) & 1 << (SUFFIX_BITS + bit)).simd_ne(0);
                    plane[half / 2] |= is_set.to_bitmask() << (half % 2 * 32);
                }
            }
            for (prefix, count) in counts.iter_mut().enumerate() {
                let [_, is_equal] = block.compare_prefixes(simd, prefix, 0);
                *count += is_equal.to_array().iter().map(|word| word.count_ones()).sum::<u32>();
            }
        });
        let mut positions = [0; PREFIX_COUNT];
        (1..PREFIX_COUNT).for_each(|prefix| positions[prefix] = positions[prefix - 1] + counts[prefix - 1]);
        for starts in &mut page_starts {
            starts.iter_mut().zip(positions).for_each(|(start, position)| *start += position);
        }
        let mut sorted_buckets = vec![0; buckets.len()];
        for bucket in buckets {
            let position = &mut positions[usize::from(bucket >> SUFFIX_BITS)];
            (sorted_buckets[*position as usize], *position) = (bucket, *position + 1);
        }
        let suffixes = sorted_buckets.as_chunks().0.iter().map(SuffixWord::new).collect();
        Self { blocks, page_starts, block_ranks, suffixes }
    }

    pub fn memory_bytes(&self) -> usize {
        let Self { blocks, page_starts, block_ranks, suffixes } = self;
        get_heap_bytes(blocks) + get_heap_bytes(page_starts) + get_heap_bytes(block_ranks) + get_heap_bytes(suffixes)
    }

    /// Returns the index of the first suffix of `prefix` from the block at `block_index` on.
    #[inline(always)]
    fn find_suffixes(&self, block_index: usize, prefix: usize) -> usize {
        self.page_starts[block_index / PAGE_BLOCK_COUNT][prefix] as usize
            + usize::from(self.block_ranks[block_index][prefix])
    }

    #[inline(always)]
    fn get_prefix(&self, row: usize) -> usize {
        let planes = self.blocks[row / BLOCK_ROWS].0.iter();
        let get_bit = |plane: &[u64; BLOCK_WORD_COUNT]| plane[row % BLOCK_ROWS / WORD_BITS] >> (row % WORD_BITS) & 1;
        planes.rfold(0, |prefix, plane| prefix << 1 | get_bit(plane) as usize)
    }

    /// Returns the prefix of `row` and the index of its suffix, which it starts to load.
    #[inline(always)]
    pub fn locate_row<S: Simd>(&self, simd: S, row: usize) -> (u16, u32) {
        /// From element `8 - n` on: the first `n` words of a block.
        const EARLIER_WORDS: [[u64; BLOCK_WORD_COUNT]; 2] = [[u64::MAX; _], [0; _]];
        let (block_index, word_index, prefix) = (row / BLOCK_ROWS, row % BLOCK_ROWS / WORD_BITS, self.get_prefix(row));
        let [_, is_equal] = self.blocks[block_index].compare_prefixes(simd, prefix, 0);
        let is_earlier = &EARLIER_WORDS.as_flattened()[BLOCK_WORD_COUNT - word_index..][..BLOCK_WORD_COUNT];
        let words = (is_equal & u64x8::from_slice(simd, is_earlier)).to_array();
        let rank = words.iter().map(|word| word.count_ones()).sum::<u32>()
            + (is_equal.to_array()[word_index] & ((1 << (row % WORD_BITS)) - 1)).count_ones();
        let index = self.find_suffixes(block_index, prefix) + rank as usize;
        let word = self.suffixes.as_ptr().wrapping_add(index / WORD_BITS).cast::<u8>();
        [0, size_of::<SuffixWord>() - 1].into_iter().for_each(|offset| prefetch_address(word.wrapping_add(offset)));
        (prefix as u16, index as u32)
    }

    /// Returns the bucket for a result of [`Self::locate_row`].
    #[inline(always)]
    pub fn read_located(&self, (prefix, index): (u16, u32)) -> u16 {
        prefix << SUFFIX_BITS | self.suffixes[index as usize / WORD_BITS].get_suffix(index as usize % WORD_BITS)
    }

    /// Starts loading what [`Self::locate_row`] reads. The `row` need not exist.
    #[inline(always)]
    pub fn prefetch_row(&self, row: usize) {
        prefetch_bytes(self.blocks.as_ptr().wrapping_add(row / BLOCK_ROWS), 0);
        prefetch_address(self.block_ranks.as_ptr().wrapping_add(row / BLOCK_ROWS).cast());
    }

    pub fn get_bucket(&self, row: usize) -> u16 {
        dispatch!(Level::new(), simd => self.read_located(self.locate_row(simd, row)))
    }

    /// Compares the bucket of `row` with `bucket`.
    #[inline]
    pub fn compare_row(&self, row: usize, bucket: u16) -> Ordering {
        self.get_prefix(row).cmp(&usize::from(bucket >> SUFFIX_BITS)).then_with(|| self.get_bucket(row).cmp(&bucket))
    }

    /// Clears in `mask` the rows whose bucket is outside `bound`. If that is cut, it also moves the rows of its bucket
    /// to `cut_rows`. It reads no block without a row in `mask`.
    pub fn retain_rows(&self, bound: BucketBound, mask: &mut [u64], cut_rows: &mut Vec<u32>) {
        let (mask_blocks, last_words) = mask.as_chunks_mut();
        let (mut last_block, mut start, mut matches) = ([[0; BLOCK_WORD_COUNT]], 0, SuffixMatches::default());
        while let Some(offset) = mask_blocks[start..].iter().position(|words| !is_zero_block(words)) {
            start += offset;
            let blocks = mask_blocks[start..].iter().take(COMPARED_BLOCK_COUNT);
            let len = blocks.take_while(|words| !is_zero_block(words)).count();
            self.retain_blocks(bound, (start, &mut mask_blocks[start..start + len]), &mut matches, cut_rows);
            start += len;
        }
        if !last_words.is_empty() {
            last_block[0][..last_words.len()].copy_from_slice(last_words);
            self.retain_blocks(bound, (mask_blocks.len(), &mut last_block), &mut matches, cut_rows);
            last_words.copy_from_slice(&last_block[0][..last_words.len()]);
        }
    }

    /// Like [`Self::retain_rows`], for up to [`COMPARED_BLOCK_COUNT`] blocks of the mask from `first_index` on.
    fn retain_blocks(
        &self,
        bound: BucketBound,
        (first_index, mask): (usize, &mut [[u64; BLOCK_WORD_COUNT]]),
        matches: &mut SuffixMatches,
        cut_rows: &mut Vec<u32>,
    ) {
        let (prefix, inversion) = (usize::from(bound.bucket >> SUFFIX_BITS), u64::from(bound.is_start).wrapping_sub(1));
        let suffixes = self.find_suffixes(first_index, prefix)..self.find_suffixes(first_index + mask.len(), prefix);
        matches.compare_suffixes(&self.suffixes, suffixes.clone(), bound);
        let (inner_words, mut cut_indexes) = (&matches.inner_words, &matches.cut_indexes[..]);
        dispatch!(Level::new(), simd => {
            // Copies let the compiler keep their vectors in registers.
            let (mut index, prefix, inversion) = (suffixes.start % WORD_BITS, prefix, inversion);
            for ((block, words), block_index) in self.blocks[first_index..].iter().zip(mask).zip(first_index..) {
                prefetch_bytes(block, PREFETCH_BYTES);
                let [is_beyond, is_equal] = block.compare_prefixes(simd, prefix, inversion).map(|words| words.to_array());
                let (block_start, old_words) = (index, *words);
                for (word, (is_beyond, is_equal)) in words.iter_mut().zip(is_beyond.iter().zip(is_equal)) {
                    let word_index = index / WORD_BITS % (MATCH_WORD_COUNT - 1);
                    let bits = u128::from(inner_words[word_index + 1]) << WORD_BITS | u128::from(inner_words[word_index]);
                    *word &= is_beyond | deposit_bits(simd, (bits >> (index % WORD_BITS)) as u64, is_equal);
                    index += is_equal.count_ones() as usize;
                }
                while let Some(cut_index) = cut_indexes.first().filter(|cut_index| **cut_index < index) {
                    let offset = select_bit(&is_equal, cut_index - block_start);
                    let is_selected = old_words[offset / WORD_BITS] >> (offset % WORD_BITS) & 1 != 0;
                    cut_rows.extend(is_selected.then_some((block_index * BLOCK_ROWS + offset) as u32));
                    cut_indexes = &cut_indexes[1..];
                }
            }
        });
    }
}

/// Holds a bit for each row of [`COMPARED_BLOCK_COUNT`] blocks from any bit of the first word on. It is 1 more than a power of
/// two, so that a mask replaces the checks of two indexes.
const MATCH_WORD_COUNT: usize = 2 * COMPARED_BLOCK_COUNT * BLOCK_WORD_COUNT + 1;

/// The result of a comparison of some suffixes with a bound. Indexes count from the start of the first one's word.
struct SuffixMatches {
    inner_words: [u64; MATCH_WORD_COUNT],
    /// Ascending.
    cut_indexes: Vec<usize>,
}

impl Default for SuffixMatches {
    fn default() -> Self {
        Self { inner_words: [0; _], cut_indexes: Vec::new() }
    }
}

impl SuffixMatches {
    fn compare_suffixes(&mut self, suffixes: &[SuffixWord], indexes: Range<usize>, bound: BucketBound) {
        let (first_word, suffix) = (indexes.start / WORD_BITS, bound.bucket % (1 << SUFFIX_BITS));
        let words = suffixes[first_word..indexes.end.div_ceil(WORD_BITS)].iter().zip(&mut self.inner_words);
        let inversion = u8::from(bound.is_start).wrapping_sub(1);
        self.cut_indexes.clear();
        dispatch!(Level::new(), simd => for (word_index, (word, inner_word)) in words.enumerate() {
            prefetch_bytes(word, PREFETCH_BYTES);
            let (high_bytes, high_byte) = (u8x64::load_array_ref(simd, &word.high_bytes), (suffix >> 4) as u8);
            let mut is_tied = high_bytes.simd_eq(high_byte).to_bitmask();
            *inner_word = (high_bytes ^ inversion).simd_gt(high_byte ^ inversion).to_bitmask();
            if is_tied != 0 {
                let nibbles = u8x32::load_array_ref(simd, &word.low_nibbles);
                let nibbles = (nibbles.combine(nibbles >> 4) ^ inversion) & 15;
                let nibble = (suffix as u8 ^ inversion) & 15;
                *inner_word |= is_tied & nibbles.simd_gt(nibble).to_bitmask();
                is_tied &= nibbles.simd_eq(nibble).to_bitmask();
                if bound.is_cut {
                    let tied_indexes = iter_word_bits(is_tied).map(|bit| word_index * WORD_BITS + bit);
                    self.cut_indexes.extend(tied_indexes.filter(|index| *index >= indexes.start % WORD_BITS));
                } else {
                    *inner_word |= is_tied;
                }
            }
        });
    }
}

/// Returns the index of the set bit of `words` that `rank` others precede.
#[cold]
fn select_bit(words: &[u64], rank: usize) -> usize {
    iter_bits(words).nth(rank).expect("the rank is below the number of set bits")
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn rows_keep_their_buckets_and_bounds_select_them() {
        let random = &mut StdRng::seed_from_u64(1);
        let ranges = [0..=u16::MAX, 0..=0, u16::MAX..=u16::MAX, 0x2ff0..=0x3020, 0x5100..=0x5140];
        for (word_count, range) in [1, 8, 9, 1024, 2100].into_iter().flat_map(|len| ranges.clone().map(|it| (len, it)))
        {
            let values = Vec::from_iter((0..word_count * WORD_BITS).map(|_| random.random_range(range.clone())));
            let buckets = Buckets::new(values.clone());
            assert!((0..values.len()).map(|row| buckets.get_bucket(row)).eq(values.iter().copied()));
            for options in 0..8 {
                let (bucket, mut cut_rows) = (values[random.random_range(0..values.len())], Vec::new());
                assert!((0..values.len()).all(|row| buckets.compare_row(row, bucket) == values[row].cmp(&bucket)));
                let bound = BucketBound { bucket, is_start: options & 1 != 0, is_cut: options & 2 != 0 };
                let word_share = if options & 4 != 0 { 0.1 } else { 1.0 };
                let draw_word = |_| if random.random_bool(word_share) { random.random() } else { 0 };
                let mut mask = Vec::from_iter((0..word_count).map(draw_word));
                let rows = Vec::from_iter(iter_bits(&mask));
                buckets.retain_rows(bound, &mut mask, &mut cut_rows);
                let is_cut = |row: &usize| bound.is_cut && values[*row] == bucket;
                let is_inner =
                    |row: &usize| if bound.is_start { values[*row] >= bucket } else { values[*row] <= bucket };
                assert!(iter_bits(&mask).eq(rows.iter().copied().filter(|row| is_inner(row) && !is_cut(row))));
                assert!(cut_rows.iter().map(|row| *row as usize).eq(rows.iter().copied().filter(is_cut)));
            }
        }
    }
}
