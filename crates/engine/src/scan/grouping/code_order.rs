//! Numbers the values of a text field as the dictionary of the run being scanned does.
//!
//! A counter whose address comes from a table look-up costs twice as much to update as one that a code addresses
//! directly. So instead of translating every code to the node's id, a scan moves its counters when it enters a run.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x16, u8x64, u32x16};

/// The most codes that a byte permutation can translate.
const TABLE_LEN: usize = 16;

/// A permutation of the ids of a text field. The number that it gives an id is the id's *digit*.
#[derive(Clone, Default)]
pub(crate) struct CodeOrder {
    /// Indexed by id; empty while every digit equals its id.
    digits: Vec<u32>,
    /// The inverse of `digits`.
    ids: Vec<u32>,
    /// The address of the code map whose codes equal their digits. The plan keeps all code maps alive.
    code_map_address: usize,
    /// The rows of the consecutive users who were mostly in other runs.
    pub unaligned_row_count: usize,
}

impl CodeOrder {
    /// Returns whether the codes of the run with `code_map` are digits.
    #[inline]
    pub fn is_aligned(&self, code_map: &[u32]) -> bool {
        code_map.as_ptr().addr() == self.code_map_address
    }

    /// Replaces the first `len` of `codes`, of the run with `code_map`, by digits. It may overwrite the
    /// [`OUTPUT_SLACK`](crate::scan::simd::OUTPUT_SLACK) elements that must follow.
    pub fn translate_codes(&self, code_map: &[u32], codes: &mut [u32], len: usize) {
        let mut table = [0; TABLE_LEN];
        let mut fill_table = || {
            table
                .iter_mut()
                .zip(code_map)
                .all(|(slot, id)| self.get_digit(*id).try_into().map(|digit| *slot = digit).is_ok())
        };
        if code_map.len() <= TABLE_LEN.min(len) && fill_table() {
            // The high bytes of a code select the digit of null, which is 0.
            dispatch!(Level::new(), simd => {
                let table = u8x64::block_splat(u8x16::load_array(simd, table));
                for codes in codes[..len.next_multiple_of(16)].chunks_exact_mut(16) {
                    let indexes: u8x64<_> = u32x16::from_slice(simd, codes).bitcast();
                    table.swizzle_dyn_within_blocks(indexes).bitcast::<u32x16<_>>().store_slice(codes);
                }
            });
        } else {
            codes[..len].iter_mut().for_each(|code| *code = self.get_digit(code_map[*code as usize]));
        }
    }

    #[inline]
    pub fn get_digit(&self, id: u32) -> u32 {
        self.digits.get(id as usize).copied().unwrap_or(id)
    }

    pub fn get_id(&self, digit: u32) -> u32 {
        self.ids.get(digit as usize).copied().unwrap_or(digit)
    }

    /// Makes each code of `code_map`, whose ids are below `id_count`, its own digit, and reports the digits swapped.
    pub fn align(&mut self, code_map: &[u32], id_count: usize, mut swap_digits: impl FnMut(usize, usize)) {
        if self.digits.is_empty() {
            self.digits.extend(0..id_count as u32);
            self.ids.extend(0..id_count as u32);
        }
        for (code, id) in code_map.iter().enumerate() {
            let digit = self.digits[*id as usize] as usize;
            if digit != code {
                self.digits.swap(*id as usize, self.ids[code] as usize);
                self.ids.swap(code, digit);
                swap_digits(code, digit);
            }
        }
        (self.code_map_address, self.unaligned_row_count) = (code_map.as_ptr().addr(), 0);
    }

    pub fn memory_bytes(&self) -> usize {
        2 * size_of_val(self.digits.as_slice())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_follow_their_ids_through_alignments() {
        let (mut order, mut counters) = (CodeOrder::default(), [0, 10, 20, 30, 40]);
        for code_map in [&[0, 3, 1][..], &[0, 4, 2, 1, 3]] {
            order.align(code_map, counters.len(), |left, right| counters.swap(left, right));
            assert!(order.is_aligned(code_map));
            assert!(code_map.iter().zip(0..).all(|(id, code)| order.get_digit(*id) == code));
            assert!((0..5).all(|digit| counters[digit as usize] == 10 * order.get_id(digit)));
        }
    }
}
