//! Frame-of-reference bit packing with random access.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::ops::Range;

/// A search prefetches its remaining rows once they are this few, which overlaps its cache misses. 1 disables that.
const PREFETCH_ROW_COUNT: usize = 4096;

/// Values stored as `base + raw`, where `raw` takes `width` (at most 56) bits.
pub struct PackedColumn {
    base: u64,
    width: usize,
    mask: u64,
    bytes: Vec<u8>,
}

impl PackedColumn {
    pub fn pack(values: impl IntoIterator<Item = u64>) -> Self {
        let values: Vec<u64> = values.into_iter().collect();
        let base = values.iter().copied().min().unwrap_or(0);
        let spread = values.iter().max().map_or(0, |max| max - base);
        let width = (u64::BITS - spread.leading_zeros()) as usize;
        assert!(width <= 56, "width {width} does not fit an unaligned 64-bit load");
        let mut bytes = vec![0; values.len() * width / 8 + 8];
        for (index, value) in values.iter().enumerate() {
            let bit = index * width;
            let shifted = ((value - base) << (bit % 8)).to_le_bytes();
            bytes[bit / 8..].iter_mut().zip(shifted).for_each(|(target, byte)| *target |= byte);
        }
        Self { base, width, mask: (1 << width) - 1, bytes }
    }

    #[inline]
    pub fn get(&self, index: usize) -> u64 {
        let bit = index * self.width;
        let word = u64::from_le_bytes(self.bytes[bit / 8..bit / 8 + 8].try_into().expect("slice has 8 bytes"));
        self.base + ((word >> (bit % 8)) & self.mask)
    }

    /// Returns the first index in the ascending `rows` whose value is at least `target`, or `rows.end`.
    #[inline]
    pub fn find_lower_bound(&self, rows: Range<usize>, target: u64) -> usize {
        let rows = self.narrow_rows(rows, target, PREFETCH_ROW_COUNT);
        self.prefetch_rows(&rows);
        let rows = self.narrow_rows(rows, target, 1);
        rows.start + usize::from(rows.len() == 1 && self.get(rows.start) < target)
    }

    #[inline]
    fn narrow_rows(&self, rows: Range<usize>, target: u64, max_length: usize) -> Range<usize> {
        let (mut low, mut length) = (rows.start, rows.len());
        while length > max_length {
            let half = length / 2;
            low = std::hint::select_unpredictable(self.get(low + half) < target, low + half, low);
            length -= half;
        }
        low..low + length
    }

    #[inline]
    fn prefetch_rows(&self, rows: &Range<usize>) {
        for byte in self.bytes[rows.start * self.width / 8..=rows.end * self.width / 8].iter().step_by(64) {
            // SAFETY: SSE is part of x86-64, and a prefetch has no architectural effect.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(byte).cast()) };
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }
}
