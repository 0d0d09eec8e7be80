//! Chooses a column's base, scale and width, and packs its values.

use std::hint::select_unpredictable;
use std::ops::Range;

use fearless_simd::{Level, dispatch};

use super::{PackedColumn, Packing};

/// The number of values that are tested for divisibility at once.
const DIVISIBILITY_CHUNK_LEN: usize = 64;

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
    #[inline(always)]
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

#[inline(always)]
fn choose_packing(values: &[i64]) -> Packing {
    let (min, max) = values.iter().fold((i64::MAX, i64::MIN), |(min, max), &value| (min.min(value), max.max(value)));
    if min >= max {
        return Packing::constant(values.len(), values.first().copied().unwrap_or(0));
    }
    let span = max.abs_diff(min);
    let get_offset = |value: &i64| value.wrapping_sub(min) as u64;
    let (mut scale, mut divisor) = (span, ExactDivisor::new(span));
    for chunk in values.chunks(DIVISIBILITY_CHUNK_LEN) {
        if chunk.iter().map(|value| divisor.divide(get_offset(value))).fold(0, u64::max) > divisor.max_quotient {
            scale = chunk
                .iter()
                .map(get_offset)
                .fold(scale, |scale, offset| if scale == 1 { 1 } else { compute_gcd(offset, scale) });
            if scale == 1 {
                break;
            }
            divisor = ExactDivisor::new(scale);
        }
    }
    Packing { len: values.len(), base: min, scale, width: (span / scale).ilog2() + 1 }
}

/// Appends the packed form of `values` to `output`, without padding. It overwrites `values`.
pub(crate) fn pack_values(values: &mut [i64], output: &mut Vec<u8>) -> Packing {
    // The dispatch lets the compiler vectorize the loops with the instructions of this CPU.
    let packing = dispatch!(Level::new(), _ => convert_to_raw(values));
    pack_raw_values(values, packing.width, output);
    packing
}

/// Appends `raw_values`, which must fit `width` bits each, to `output`, without padding.
pub(crate) fn pack_raw_values(raw_values: &[i64], width: u32, output: &mut Vec<u8>) {
    let (start, byte_count) = (output.len(), (raw_values.len() * width as usize).div_ceil(8));
    output.resize(start + byte_count + 16, 0);
    let bits = &mut output[start..];
    // The dispatch gives the compiler this CPU's shifts by a variable.
    dispatch!(Level::new(), _ => match width {
        0 => {}
        1..=7 => write_narrow_bits::<8>(raw_values, width, bits),
        8..=14 => write_narrow_bits::<4>(raw_values, width, bits),
        15..=28 => write_narrow_bits::<2>(raw_values, width, bits),
        29..=56 => write_narrow_bits::<1>(raw_values, width, bits),
        _ => write_wide_bits(raw_values, width, bits),
    });
    output.truncate(start + byte_count);
}

#[inline(always)]
fn convert_to_raw(values: &mut [i64]) -> Packing {
    let packing = choose_packing(values);
    if packing.width > 0 && (packing.base, packing.scale) != (0, 1) {
        let divisor = ExactDivisor::new(packing.scale);
        values.iter_mut().for_each(|value| *value = divisor.divide(value.wrapping_sub(packing.base) as u64) as i64);
    }
    packing
}

/// Writes `GROUP_LEN` values, at most 56 bits, per step. Storing a whole word each time avoids a branch on whether
/// the word is full.
#[inline(always)]
fn write_narrow_bits<const GROUP_LEN: usize>(raw_values: &[i64], width: u32, output: &mut [u8]) {
    let (mut word, mut bit_count, mut position) = (0u64, 0, 0);
    let mut write_group = |group: &[i64]| {
        word |= group.iter().rfold(0, |bits, &raw| bits << width | raw as u64) << bit_count;
        output[position..position + 8].copy_from_slice(&word.to_le_bytes());
        bit_count += width * GROUP_LEN as u32;
        position += bit_count as usize / 8;
        word >>= bit_count & !7;
        bit_count %= 8;
    };
    let (groups, remainder) = raw_values.as_chunks::<GROUP_LEN>();
    groups.iter().for_each(|group| write_group(group));
    write_group(remainder);
}

#[inline(always)]
fn write_wide_bits(raw_values: &[i64], width: u32, output: &mut [u8]) {
    let (mut word, mut bit_count, mut position) = (0u64, 0, 0);
    for &raw in raw_values {
        word |= (raw as u64) << bit_count;
        output[position..position + 8].copy_from_slice(&word.to_le_bytes());
        let is_full = bit_count + width >= u64::BITS;
        word = select_unpredictable(is_full, raw as u64 >> 1 >> (63 - bit_count), word);
        position += 8 * usize::from(is_full);
        bit_count = (bit_count + width) % u64::BITS;
    }
    output[position..position + 8].copy_from_slice(&word.to_le_bytes());
}

/// Appends the bits of the values of `column` in `range` to `output`, without padding.
pub(crate) fn copy_bits(column: PackedColumn, range: Range<usize>, output: &mut Vec<u8>) -> Packing {
    let PackedColumn { bytes, len, base, scale, width, .. } = column;
    let first_index = range.start.min(len);
    let packing = Packing { len: range.end.clamp(first_index, len) - first_index, base, scale, width };
    let first_bit = first_index * width as usize;
    let pairs = bytes[first_bit / 8..].iter().zip(&bytes[first_bit / 8 + 1..][..packing.byte_count()]);
    output.extend(pairs.map(|(&low, &high)| (u16::from_le_bytes([low, high]) >> (first_bit % 8)) as u8));
    packing
}
