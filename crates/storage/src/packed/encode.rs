//! Chooses a column's base, scale and width, and packs its values.

use super::Packing;

/// Divides multiples of a fixed divisor, and tests divisibility, with one multiplication by a modular inverse.
#[derive(Clone, Copy)]
struct ExactDivisor {
    shift: u32,
    inverse: u64,
    max_quotient: u64,
}

impl ExactDivisor {
    fn new(divisor: u64) -> Self {
        let shift = divisor.trailing_zeros();
        let odd = divisor >> shift;
        // Each Newton step doubles the number of correct low bits, starting from 3.
        let inverse = (0..5).fold(odd, |inverse, _| inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse))));
        Self { shift, inverse, max_quotient: u64::MAX / divisor }
    }

    /// Returns the quotient, which exceeds `max_quotient` exactly if `value` is not a multiple.
    #[inline]
    fn divide(self, value: u64) -> u64 {
        value.wrapping_mul(self.inverse).rotate_right(self.shift)
    }
}

fn compute_gcd(mut left: u64, mut right: u64) -> u64 {
    while right != 0 {
        (left, right) = (right, left % right);
    }
    left
}

fn choose_packing(values: &[i64]) -> Packing {
    let (min, max) = values.iter().fold((i64::MAX, i64::MIN), |(min, max), &value| (min.min(value), max.max(value)));
    if min >= max {
        return Packing::constant(values.len(), values.first().copied().unwrap_or(0));
    }
    let span = max.abs_diff(min);
    let mut scale = span;
    let mut remaining = values.iter().map(|value| value.wrapping_sub(min) as u64);
    while scale > 1 {
        let divisor = ExactDivisor::new(scale);
        match remaining.find(|&offset| divisor.divide(offset) > divisor.max_quotient) {
            Some(offset) => scale = compute_gcd(scale, offset),
            None => break,
        }
    }
    Packing { len: values.len(), base: min, scale, width: (span / scale).ilog2() + 1 }
}

/// Appends the packed form of `values` to `output`, without padding.
pub(crate) fn pack_values(values: &[i64], output: &mut Vec<u8>) -> Packing {
    let packing = choose_packing(values);
    let width = packing.width;
    if width == 0 {
        return packing;
    }
    let start = output.len();
    output.resize(start + packing.byte_count() + 16, 0);
    let divisor = ExactDivisor::new(packing.scale);
    let raw_values = values.iter().map(|value| divisor.divide(value.wrapping_sub(packing.base) as u64));
    if width <= 56 {
        write_narrow_bits(raw_values, width, &mut output[start..]);
    } else {
        write_wide_bits(raw_values, width, &mut output[start..]);
    }
    output.truncate(start + packing.byte_count());
    packing
}

/// Stores a whole word after each value, which avoids a branch on whether the word is full.
fn write_narrow_bits(raw_values: impl Iterator<Item = u64>, width: u32, output: &mut [u8]) {
    let (mut word, mut bit_count, mut position) = (0u64, 0, 0);
    for raw in raw_values {
        word |= raw << bit_count;
        output[position..position + 8].copy_from_slice(&word.to_le_bytes());
        bit_count += width;
        position += bit_count as usize / 8;
        word >>= bit_count & !7;
        bit_count %= 8;
    }
}

fn write_wide_bits(raw_values: impl Iterator<Item = u64>, width: u32, output: &mut [u8]) {
    for (index, raw) in raw_values.enumerate() {
        let bit = index * width as usize;
        let word = u128::from(output[bit / 8]) | u128::from(raw) << (bit % 8);
        output[bit / 8..bit / 8 + 16].copy_from_slice(&word.to_le_bytes());
    }
}
