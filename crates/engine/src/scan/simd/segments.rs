//! Reduces a bitmap of rows to one bit per *segment*: consecutive rows, of which another bitmap marks the last.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, mask64x8, u64x8};

use super::prefetch_address;

const PREFETCH_BYTES: usize = 2048;

/// Sets `segments` to the last row of each segment that has a row in `mask`, and returns whether there is any. All three
/// bitmaps have one length.
pub(crate) fn find_segments(segment_ends: &[u64], mask: &[u64], segments: &mut [u64]) -> bool {
    if mask.iter().all(|rows| *rows == 0) {
        segments.fill(0);
        return false;
    }
    // The carry of a row runs through the ones of `!ends` to the last row of its segment. Each word is first added
    // alone, and the carries between the words of a block are then the carries of one more addition.
    dispatch!(Level::new(), simd => {
        let ((segment_blocks, last_segments), (row_blocks, last_rows)) = (segments.as_chunks_mut::<8>(), mask.as_chunks::<8>());
        let ((end_blocks, last_ends), mut carry) = (segment_ends.as_chunks::<8>(), 0);
        for (segments, (rows, ends)) in segment_blocks.iter_mut().zip(row_blocks.iter().zip(end_blocks)) {
            prefetch_address(ends.as_ptr().cast::<u8>().wrapping_add(PREFETCH_BYTES));
            let (rows, ends) = (u64x8::load_array_ref(simd, rows), u64x8::load_array_ref(simd, ends));
            let sums = (rows & !ends) + !ends;
            let (generated, propagated) = (sums.simd_lt(!ends).to_bitmask(), sums.simd_eq(u64::MAX).to_bitmask());
            let carries = ((generated << 1 | carry) + propagated) ^ propagated;
            let sums = mask64x8::from_bitmask(simd, carries & 0xff).select(sums + 1, sums);
            ((sums | rows) & ends).store_array(segments);
            carry = carries >> 8;
        }
        let mut carry = carry != 0;
        for (segments, (rows, ends)) in last_segments.iter_mut().zip(last_rows.iter().zip(last_ends)) {
            let sum;
            (sum, carry) = (rows & !ends).carrying_add(!ends, carry);
            *segments = (sum | rows) & ends;
        }
    });
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_marks_the_end_of_its_segment_across_words_and_vectors() {
        const WORD_COUNT: usize = 27;
        let create_bitmap = |rows: &mut dyn Iterator<Item = usize>| {
            let mut words = [0; WORD_COUNT];
            rows.filter(|row| *row < 64 * WORD_COUNT).for_each(|row| words[row / 64] |= 1 << (row % 64));
            words
        };
        for (segment_len, row_step) in
            [1, 3, 64, 65, 512, 1100].into_iter().flat_map(|len| [1, 7, 500, 5000].map(|step| (len, step)))
        {
            let (get_end, rows) =
                (|row: usize| row - row % segment_len + segment_len - 1, (0..64 * WORD_COUNT).step_by(row_step));
            let (ends, mut segments) = (create_bitmap(&mut (0..64 * WORD_COUNT).map(get_end)), [0; WORD_COUNT]);
            assert!(find_segments(&ends, &create_bitmap(&mut rows.clone()), &mut segments));
            assert_eq!(
                segments,
                create_bitmap(&mut rows.map(get_end)),
                "segments of {segment_len} rows, step {row_step}"
            );
        }
    }
}
