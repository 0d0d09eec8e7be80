//! Packed columns that are computed in memory instead of read from a container.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64, u64x8};

use super::{PADDING_BYTES, PackedColumn, Packing, pack_values};

/// It does not exceed the padding.
const VECTOR_BYTES: usize = 64;

/// A packed column that owns its padded bytes.
#[derive(Debug)]
pub(crate) struct OwnedColumn {
    bytes: Vec<u8>,
    packing: Packing,
}

impl OwnedColumn {
    /// Returns a column in which every raw value is 0.
    pub fn zeroed(packing: Packing) -> Self {
        Self { bytes: vec![0; packing.byte_count() + PADDING_BYTES], packing }
    }

    /// Packs `values`, which it overwrites.
    pub fn pack(values: &mut [i64]) -> Self {
        let mut bytes = Vec::new();
        let packing = pack_values(values, &mut bytes);
        bytes.extend([0; PADDING_BYTES]);
        bytes.shrink_to_fit();
        Self { bytes, packing }
    }

    /// Returns the column whose spans of equal values `list_spans` writes, in order. The values after them are 0.
    pub fn from_spans(packing: Packing, list_spans: impl FnOnce(&mut SpanWriter)) -> Self {
        let mut column = Self::zeroed(packing);
        if packing.width > 0 {
            let mut writer = SpanWriter::new(&mut column);
            list_spans(&mut writer);
            writer.write_spans(&[packing.len as i64], &[0]);
        }
        column
    }

    /// Returns a column of `len` bits, with ones in the ascending and disjoint `spans`.
    pub fn from_set_bits(len: usize, spans: impl Iterator<Item = Range<usize>>) -> Self {
        Self::from_spans(Packing { len, base: 0, scale: 1, width: 1 }, |writer| {
            spans.for_each(|span| writer.write_spans(&[span.start as i64, span.end as i64], &[0, 1]));
        })
    }

    #[inline]
    pub fn as_column(&self) -> PackedColumn<'_> {
        PackedColumn::new(&self.bytes, self.packing)
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }
}

/// Writes consecutive spans of equal values, with one vector store for each short span.
pub(crate) struct SpanWriter<'a> {
    column: &'a mut OwnedColumn,
    /// Repeats a raw value throughout a word.
    multiplier: u64,
    /// Per bit offset of a span in its first byte: the bit of a value at which each word of a vector begins.
    phases: [[u64; 8]; 8],
    /// The end of the last span.
    end_bit: usize,
}

impl<'a> SpanWriter<'a> {
    /// The width of `column` must not be 0.
    fn new(column: &'a mut OwnedColumn) -> Self {
        let width = column.packing.width;
        let get_phase =
            |offset: usize, lane: usize| u64::from(((64 * lane) as u32 + 8 * width - offset as u32) % width);
        Self {
            column,
            multiplier: (0..u64::BITS).step_by(width as usize).fold(0, |bits, shift| bits | 1 << shift),
            phases: std::array::from_fn(|offset| std::array::from_fn(|lane| get_phase(offset, lane))),
            end_bit: 0,
        }
    }

    /// Gives each of `raw_values` to the indexes from the previous end to its element of `ends`, which is clamped to the
    /// rest of the column. It overwrites later values.
    pub fn write_spans(&mut self, ends: &[i64], raw_values: &[i64]) {
        let (width, len) = (self.column.packing.width as usize, self.column.packing.len);
        let (bytes, multiplier, phases) = (&mut self.column.bytes[..], self.multiplier, &self.phases);
        // The bits of a span repeat after any multiple of `width` bytes.
        let (stride, first_bit) = (VECTOR_BYTES / width * width, self.end_bit);
        self.end_bit = dispatch!(Level::new(), simd => {
            let (bytes, multiplier, stride, mut start_bit) = (bytes, multiplier, stride, first_bit);
            let (width, len, last_phase) = (width, len, u64x8::splat(simd, width as u64 - 1));
            for (&end, &raw) in ends.iter().zip(raw_values) {
                let end_bit = ((end as usize).min(len) * width).max(start_bit);
                let (first_byte, offset, repeated) = (start_bit / 8, start_bit % 8, (raw as u64).wrapping_mul(multiplier));
                let (phases, words) = (u64x8::load_array_ref(simd, &phases[offset]), u64x8::splat(simd, repeated));
                let pattern: u8x64<_> = (words >> phases | (words + words) << (last_phase - phases)).bitcast();
                let (earlier_bits, mut position) = (bytes[first_byte] & ((1 << offset) - 1), first_byte);
                loop {
                    pattern.store_slice(&mut bytes[position..position + VECTOR_BYTES]);
                    position += stride;
                    if 8 * position >= end_bit {
                        break;
                    }
                }
                (bytes[first_byte], start_bit) = (earlier_bits | (repeated << offset) as u8, end_bit);
            }
            start_bit
        });
    }
}
