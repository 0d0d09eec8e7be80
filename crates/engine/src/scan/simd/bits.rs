//! Gathers and scatters the bits of a word.

use fearless_simd::Simd;

/// A sparse bitmap is skipped this many words at a time.
pub(crate) const BLOCK_WORD_COUNT: usize = 8;

#[inline(always)]
pub(crate) fn is_zero_block(words: &[u64; BLOCK_WORD_COUNT]) -> bool {
    words.iter().fold(0, |bits, word| bits | word) == 0
}

/// Returns the bits of `bits` at the set bits of `positions`, packed into the low bits.
#[inline(always)]
pub(crate) fn extract_bits<S: Simd>(_simd: S, bits: u64, positions: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if _simd.level().as_avx2().is_some() {
        // SAFETY: that level includes BMI2.
        return unsafe { std::arch::x86_64::_pext_u64(bits, positions) };
    }
    extract_bits_singly(bits, positions)
}

/// Moves the low bits of `bits` to the set bits of `positions`.
#[inline(always)]
pub(crate) fn deposit_bits<S: Simd>(_simd: S, bits: u64, positions: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if _simd.level().as_avx2().is_some() {
        // SAFETY: that level includes BMI2.
        return unsafe { std::arch::x86_64::_pdep_u64(bits, positions) };
    }
    deposit_bits_singly(bits, positions)
}

#[inline]
fn extract_bits_singly(bits: u64, positions: u64) -> u64 {
    let (mut word, mut bits) = (0, bits & positions);
    while bits != 0 {
        word |= 1 << (positions & ((1 << bits.trailing_zeros()) - 1)).count_ones();
        bits &= bits - 1;
    }
    word
}

#[inline]
fn deposit_bits_singly(mut bits: u64, mut positions: u64) -> u64 {
    let mut word = 0;
    while bits != 0 && positions != 0 {
        word |= positions & positions.wrapping_neg() & (bits & 1).wrapping_neg();
        (bits, positions) = (bits >> 1, positions & (positions - 1));
    }
    word
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_portable_loops_equal_the_instructions() {
        assert_eq!(extract_bits_singly(0b1101_0010, 0b1011_0110), 0b10101);
        assert_eq!(deposit_bits_singly(0b110101, 0b1011_0110), 0b1001_0010);
        let words = [0, 1, 1 << 63, u64::MAX, 0x9e37_79b9_7f4a_7c15, 0xd6e8_feb8_6659_fd93];
        for (bits, positions) in words.into_iter().flat_map(|bits| words.map(|positions| (bits, positions))) {
            fearless_simd::dispatch!(fearless_simd::Level::new(), simd => {
                assert_eq!(extract_bits(simd, bits, positions), extract_bits_singly(bits, positions));
                assert_eq!(deposit_bits(simd, bits, positions), deposit_bits_singly(bits, positions));
            });
        }
    }
}
