//! Decodes packed columns a vector at a time.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x8, mask32x8, mask32x16, mask64x4, mask64x8, u8x16, u8x64, u32x16, u64x8};
use userseq_storage::{PackedColumn, has_wide_vectors};

use super::{BLOCK_WORD_COUNT, is_zero_block, prefetch_address};

/// Kernels write whole vectors, so an output needs this many elements beyond the rows asked for.
pub(crate) const OUTPUT_SLACK: usize = 16;
/// A value can start at any bit of a byte, so a lane holds up to 7 bits fewer than its size.
pub(super) const MAX_NARROW_WIDTH: u32 = 25;
const MAX_WIDE_WIDTH: u32 = 57;
/// Per byte of a lane. It is more than a chunk of ordinary codes or timestamps.
const STREAM_PREFETCH_BYTES: usize = 768;
/// Every instruction set can permute the bytes within a block of this size.
const BLOCK_BYTES: usize = 16;

/// Defines a reader of consecutive vectors of values.
///
/// Eight values span a whole number of bytes, so the byte permutation and the shifts are the same for every vector.
macro_rules! define_unpacker {
    ($name:ident, $vector:ident, $lane:ty, $lane_count:literal, $max_width:ident) => {
        pub(crate) struct $name<'a, S: Simd> {
            column: &'a PackedColumn<'a>,
            row: usize,
            /// From the byte of `row` on; empty if the values are too wide for a lane.
            bytes: &'a [u8],
            stride: usize,
            mask: $vector<S>,
            scale: Option<$vector<S>>,
            base: $vector<S>,
            /// Without wide vectors: the offset in `bytes` from which each block of the vector is loaded.
            block_offsets: [usize; 4],
            byte_indexes: u8x64<S>,
            shifts: $vector<S>,
        }

        impl<'a, S: Simd> $name<'a, S> {
            #[inline(always)]
            pub fn new(simd: S, column: &'a PackedColumn<'a>, row: usize) -> Self {
                const BLOCK_LANES: usize = $lane_count / 4;
                let (width, lanes) = (column.width() as usize, $vector::from_fn(simd, |lane| lane as $lane));
                let first_bit = row * width % 8;
                let bit_offsets = lanes * width as $lane + first_bit as $lane;
                let mut byte_offsets = bit_offsets >> 3;
                if !has_wide_vectors(simd) {
                    byte_offsets -= ((lanes & !(BLOCK_LANES as $lane - 1)) * width as $lane + first_bit as $lane) >> 3;
                }
                let lane_starts =
                    u8x64::from_fn(simd, |index| (index % BLOCK_BYTES - index % size_of::<$lane>()) as u8);
                let byte_steps = u8x64::from_fn(simd, |index| (index % size_of::<$lane>()) as u8);
                Self {
                    column,
                    row,
                    bytes: if column.width() > $max_width { &[] } else { &column.bytes()[row * width / 8..] },
                    stride: width * $lane_count / 8,
                    mask: $vector::splat(simd, (1 as $lane).wrapping_shl(column.width()) - 1),
                    scale: (column.scale() != 1).then_some($vector::splat(simd, column.scale() as $lane)),
                    base: $vector::splat(simd, column.base() as $lane),
                    block_offsets: std::array::from_fn(|block| (block * BLOCK_LANES * width + first_bit) / 8),
                    byte_indexes: byte_offsets.bitcast::<u8x64<S>>().swizzle_dyn_within_blocks(lane_starts)
                        + byte_steps,
                    shifts: bit_offsets & 7,
                }
            }

            /// Returns the next values. The first must be within the column; those past its end are unspecified.
            #[inline(always)]
            pub fn read_next(&mut self) -> $vector<S> {
                match (self.read_next_raw(), self.scale) {
                    (raw_values, Some(scale)) => raw_values * scale + self.base,
                    (raw_values, None) => raw_values + self.base,
                }
            }

            /// Like [`Self::read_next`], before the scale and the base are applied.
            #[inline(always)]
            pub fn read_next_raw(&mut self) -> $vector<S> {
                let (simd, row) = (self.shifts.simd, self.row);
                self.row += $lane_count;
                let Some(bytes) = self.bytes.first_chunk::<64>() else {
                    std::hint::cold_path();
                    return $vector::load_array(simd, Self::read_singly(self.column, row));
                };
                self.bytes = &self.bytes[self.stride.min(64)..];
                let words = if has_wide_vectors(simd) {
                    u8x64::from_slice(simd, bytes).swizzle_dyn(self.byte_indexes)
                } else {
                    load_blocks(simd, bytes, self.block_offsets).swizzle_dyn_within_blocks(self.byte_indexes)
                };
                (words.bitcast::<$vector<S>>() >> self.shifts) & self.mask
            }

            #[inline(always)]
            fn read_singly(column: &PackedColumn, row: usize) -> [$lane; $lane_count] {
                std::array::from_fn(|lane| column.get_raw(row + lane) as $lane)
            }

            /// Loads ahead, for a pass that will go on to the following rows or the next user's.
            #[inline(always)]
            fn prefetch(&mut self) -> &mut Self {
                self.prefetch_ahead(STREAM_PREFETCH_BYTES * size_of::<$lane>());
                self
            }

            #[inline(always)]
            pub fn prefetch_ahead(&self, byte_count: usize) {
                prefetch_address(self.bytes.as_ptr().wrapping_add(byte_count));
            }
        }
    };
}

/// Concatenates the blocks of `bytes` at `offsets`, the first of which is 0.
#[inline(always)]
fn load_blocks<S: Simd>(simd: S, bytes: &[u8; 64], offsets: [usize; 4]) -> u8x64<S> {
    let get_block = |offset: usize| &bytes[offset.min(64 - BLOCK_BYTES)..][..BLOCK_BYTES];
    let low = u8x16::from_slice(simd, get_block(0)).combine(u8x16::from_slice(simd, get_block(offsets[1])));
    low.combine(u8x16::from_slice(simd, get_block(offsets[2])).combine(u8x16::from_slice(simd, get_block(offsets[3]))))
}

define_unpacker!(NarrowUnpacker, u32x16, u32, 16, MAX_NARROW_WIDTH);
define_unpacker!(WideUnpacker, u64x8, u64, 8, MAX_WIDE_WIDTH);

impl<S: Simd> WideUnpacker<'_, S> {
    /// Continues at `row`, which must be at most the column's length, and a multiple of 8 from the first row.
    #[inline(always)]
    pub fn move_to(&mut self, row: usize) {
        self.row = row;
        if self.column.width() <= MAX_WIDE_WIDTH {
            self.bytes = &self.column.bytes()[row * self.column.width() as usize / 8..];
        }
    }
}

/// Defines a function that writes `len` values from `next_vector`, or those whose bit in `mask` is set, and returns
/// how many it wrote.
macro_rules! define_store {
    ($name:ident, $lane:ty, $vector:ident, $mask:ident, $half_mask:ident, $lane_count:literal) => {
        #[inline(always)]
        fn $name<S: Simd>(
            simd: S,
            len: usize,
            mask: Option<&[u64]>,
            output: &mut [$lane],
            mut next_vector: impl FnMut() -> $vector<S>,
        ) -> usize {
            const HALF: usize = $lane_count / 2;
            let Some(mask) = mask else {
                for values in output[..len.next_multiple_of($lane_count)].chunks_exact_mut($lane_count) {
                    next_vector().store_slice(values);
                }
                return len;
            };
            let mut count = 0;
            for offset in (0..len).step_by($lane_count) {
                let (values, bits) = (next_vector(), (mask[offset / 64] >> (offset % 64)) & ((1 << $lane_count) - 1));
                let output = &mut output[count..][..$lane_count];
                if has_wide_vectors(simd) {
                    values.compress($mask::from_bitmask(simd, bits)).store_slice(output);
                } else {
                    let ((low, high), low_count) = (values.split(), (bits % (1 << HALF)).count_ones() as usize);
                    low.compress($half_mask::from_bitmask(simd, bits)).store_slice(&mut output[..HALF]);
                    let high = high.compress($half_mask::from_bitmask(simd, bits >> HALF));
                    high.store_slice(&mut output[low_count..][..HALF]);
                }
                count += bits.count_ones() as usize;
            }
            count
        }
    };
}

define_store!(store_narrow, u32, u32x16, mask32x16, mask32x8, 16);
define_store!(store_wide, i64, i64x8, mask64x8, mask64x4, 8);

/// Decodes `rows`, or those whose bit in `mask` is set, and returns how many it wrote.
pub(crate) fn unpack_codes(
    column: &PackedColumn,
    rows: Range<usize>,
    mask: Option<&[u64]>,
    output: &mut [u32],
) -> usize {
    dispatch!(Level::new(), simd => {
        let mut unpacker = NarrowUnpacker::new(simd, column, rows.start);
        store_narrow(simd, rows.len(), mask, output, #[inline(always)] || unpacker.prefetch().read_next())
    })
}

/// Like [`unpack_codes`], for values of any width.
pub(crate) fn unpack_numbers(
    column: &PackedColumn,
    rows: Range<usize>,
    mask: Option<&[u64]>,
    output: &mut [i64],
) -> usize {
    dispatch!(Level::new(), simd => {
        let mut unpacker = WideUnpacker::new(simd, column, rows.start);
        store_wide(simd, rows.len(), mask, output, #[inline(always)] || unpacker.prefetch().read_next().bitcast())
    })
}

/// Like [`unpack_numbers`], before the scale and the base are applied.
pub(crate) fn unpack_raw_values(column: &PackedColumn, rows: Range<usize>, mask: Option<&[u64]>, output: &mut [i64]) {
    dispatch!(Level::new(), simd => {
        let mut unpacker = WideUnpacker::new(simd, column, rows.start);
        store_wide(simd, rows.len(), mask, output, #[inline(always)] || unpacker.prefetch().read_next_raw().bitcast());
    })
}

/// Writes those of the first `len` of `values` whose bit in `mask` is set. [`OUTPUT_SLACK`] more must follow them.
pub(crate) fn compress_values(values: &[u32], len: usize, mask: &[u64], output: &mut [u32]) {
    dispatch!(Level::new(), simd => {
        let mut vectors = values.as_chunks().0.iter();
        store_narrow(simd, len, Some(mask), output, #[inline(always)] || {
            u32x16::load_array_ref(simd, vectors.next().expect("the values have slack"))
        });
    });
}

/// Sets the bit in `mask`, which must be clear, of each of the first `len` of `values` that is not 0, and returns their
/// number. [`OUTPUT_SLACK`] more must follow them.
#[inline]
pub(crate) fn mark_nonzero(values: &[u32], len: usize, mask: &mut [u64]) -> usize {
    dispatch!(Level::new(), simd => {
        let mut count = 0;
        for (start, values) in (0..len).step_by(16).zip(values.as_chunks().0) {
            let bits = !u32x16::load_array_ref(simd, values).simd_eq(0).to_bitmask() & ((1 << (len - start).min(16)) - 1);
            mask[start / 64] |= bits << (start % 64);
            count += bits.count_ones() as usize;
        }
        count
    })
}

/// Writes `len` consecutive numbers from `first_number`, or those whose bit in `mask` is set.
pub(crate) fn number_rows(first_number: u32, len: usize, mask: Option<&[u64]>, output: &mut [u32]) {
    dispatch!(Level::new(), simd => {
        let mut numbers = u32x16::from_fn(simd, |lane| lane as u32) + first_number - 16;
        store_narrow(simd, len, mask, output, #[inline(always)] || {
            numbers += 16;
            numbers
        });
    });
}

/// Writes `first_index` plus the index of each set bit of `words`, and returns how many it wrote.
pub(crate) fn list_set_bits(words: &[u64], first_index: u32, output: &mut [u32]) -> usize {
    /// This many bits of a word are listed without a branch.
    const SPARSE_BIT_COUNT: usize = 4;
    dispatch!(Level::new(), simd => {
        let mut len = 0;
        let mut word_index = 0;
        while let Some(&(mut word)) = words.get(word_index) {
            if word_index % BLOCK_WORD_COUNT == 0 && words[word_index..].first_chunk().is_some_and(is_zero_block) {
                word_index += BLOCK_WORD_COUNT;
                continue;
            }
            let start = first_index + word_index as u32 * u64::BITS;
            let count = word.count_ones() as usize;
            if count <= SPARSE_BIT_COUNT {
                for index in &mut output[len..][..SPARSE_BIT_COUNT] {
                    (*index, word) = (start + word.trailing_zeros(), word & word.wrapping_sub(1));
                }
            } else {
                let mut indexes = u32x16::from_fn(simd, |lane| lane as u32) + start - 16;
                store_narrow(simd, u64::BITS as usize, Some(&[word]), &mut output[len..], #[inline(always)] || {
                    indexes += 16;
                    indexes
                });
            }
            (len, word_index) = (len + count, word_index + 1);
        }
        len
    })
}
