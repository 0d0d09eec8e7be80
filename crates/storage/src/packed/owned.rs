//! Packed columns that are computed in memory instead of read from a container.

use std::ops::Range;

use super::{PADDING_BYTES, PackedColumn, Packing, pack_values};

/// A packed column that owns its padded bytes.
#[derive(Debug)]
pub(crate) struct OwnedColumn {
    bytes: Vec<u8>,
    packing: Packing,
    /// The most values that fit 64 bits.
    group_len: usize,
    /// Has a one in the lowest bit of each of `group_len` values.
    group_multiplier: u64,
}

impl OwnedColumn {
    /// Returns a column in which every raw value is 0.
    pub fn zeroed(packing: Packing) -> Self {
        Self::new(vec![0; packing.byte_count() + PADDING_BYTES], packing)
    }

    /// Packs `values`, which it overwrites.
    pub fn pack(values: &mut [i64]) -> Self {
        let mut bytes = Vec::new();
        let packing = pack_values(values, &mut bytes);
        bytes.extend([0; PADDING_BYTES]);
        bytes.shrink_to_fit();
        Self::new(bytes, packing)
    }

    fn new(bytes: Vec<u8>, packing: Packing) -> Self {
        let group_len = 64 / packing.width.max(1);
        let group_multiplier = (0..group_len).fold(0, |bits, index| bits | 1 << (index * packing.width));
        Self { bytes, packing, group_len: group_len as usize, group_multiplier }
    }

    /// Sets the raw values at `indexes`, which must still be 0, to `raw`.
    #[inline]
    pub fn fill(&mut self, indexes: Range<usize>, raw: u64) {
        let (width, group) = (self.packing.width as usize, u128::from(raw.wrapping_mul(self.group_multiplier)));
        let mut start = indexes.start;
        while start < indexes.end {
            let (bit, bit_count) = (start * width, self.group_len.min(indexes.end - start) * width);
            let word = self.bytes[bit / 8..].first_chunk_mut().expect("the column is padded");
            *word = (u128::from_le_bytes(*word) | (group & ((1 << bit_count) - 1)) << (bit % 8)).to_le_bytes();
            start += self.group_len;
        }
    }

    #[inline]
    pub fn as_column(&self) -> PackedColumn<'_> {
        PackedColumn::new(&self.bytes, self.packing)
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }
}
