//! Removes the codes that cannot change the state of an automaton, a vector at a time.
//!
//! Most symbols have nothing in common with a pattern, so they all have the same effect: they end any partial match.
//! Of a sequence of such *neutral* codes, only the first matters.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, mask8x64, u8x64};
use fsst::ESCAPE_CODE;
use hashbrown::HashMap;

use super::automaton::{BLOCK_LEN, CODE_COUNT, Outcome, StateOffset};
use crate::has_wide_vectors;

const VECTOR_LEN: usize = 64;

/// One bit for each code, padded to a vector.
pub(super) struct NeutralCodes([u8; VECTOR_LEN]);

impl NeutralCodes {
    /// Returns the largest set of codes that have equal `transitions`, end no string and do nothing when repeated.
    /// `rows` has the transitions of the states in which the next code is not a literal.
    pub fn find(transitions: &[StateOffset], rows: &[&[StateOffset; CODE_COUNT]]) -> Self {
        let mut classes: HashMap<Vec<StateOffset>, Vec<u8>> = HashMap::new();
        for code in 0..ESCAPE_CODE {
            let next_states = Vec::from_iter(rows.iter().map(|row| row[usize::from(code)]));
            let is_stable = |&state: &StateOffset| {
                state > Outcome::Unknown.get_start_state()
                    && transitions[usize::from(state) + usize::from(code)] == state
            };
            if next_states.iter().all(is_stable) {
                classes.entry(next_states).or_default().push(code);
            }
        }
        let (codes, mut bits) = (classes.into_values().max_by_key(|codes| (codes.len(), codes[0])), [0; VECTOR_LEN]);
        codes.into_iter().flatten().for_each(|code| bits[usize::from(code / 8)] |= 1 << (code % 8));
        Self(bits)
    }

    /// Calls `visit` with consecutive blocks of the `codes` that matter, and with the number of codes in each.
    pub fn visit_blocks(&self, mut codes: &[u8], mut visit: impl FnMut(&[u8; BLOCK_LEN], usize)) {
        let mut block = [0; BLOCK_LEN];
        while !codes.is_empty() {
            let len = dispatch!(Level::new(), simd => self.fill_block(simd, &mut codes, &mut block));
            visit(&block, len);
        }
    }

    /// Moves a prefix of `codes` to `block`, and returns how many it kept.
    #[inline(always)]
    fn fill_block<S: Simd>(&self, simd: S, codes: &mut &[u8], block: &mut [u8; BLOCK_LEN]) -> usize {
        let (table, bits) = (u8x64::from_slice(simd, &self.0), u8x64::from_fn(simd, |lane| 1 << (lane % 8)));
        // What precedes the block is unknown, so it counts as an escape.
        let (mut len, mut last_symbol_flag, mut last_escape_flag) = (0, 0, 1);
        while let Some((bytes, remaining_codes)) = codes.split_first_chunk::<VECTOR_LEN>()
            && len + VECTOR_LEN <= BLOCK_LEN
            && has_wide_vectors(simd)
        {
            let vector = u8x64::from_slice(simd, bytes);
            let flags = table.swizzle_dyn(vector >> 3) & bits.swizzle_dyn(vector & 7);
            let neutrals = !flags.simd_eq(u8x64::splat(simd, 0)).to_bitmask();
            let escapes = vector.simd_eq(u8x64::splat(simd, ESCAPE_CODE)).to_bitmask();
            // The byte after an escape may be a literal.
            let symbols = neutrals & !(escapes << 1 | last_escape_flag);
            let kept = !(symbols & (symbols << 1 | last_symbol_flag));
            vector.compress(mask8x64::from_bitmask(simd, kept)).store_slice(&mut block[len..][..VECTOR_LEN]);
            (last_symbol_flag, last_escape_flag) = (symbols >> 63, escapes >> 63);
            (len, *codes) = (len + kept.count_ones() as usize, remaining_codes);
        }
        let copied_codes = codes.split_off(..codes.len().min(BLOCK_LEN - len)).expect("the range is in bounds");
        block[len..][..copied_codes.len()].copy_from_slice(copied_codes);
        len + copied_codes.len()
    }
}
