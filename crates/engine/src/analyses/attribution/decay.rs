//! Exponentially decaying weights and their exact sums, with the same bits on every processor.

use fearless_simd::prelude::*;
use fearless_simd::{f64x8, i64x8};
use userseq_model::Timestamp;

use crate::scan::RawTimes;
use crate::scan::simd::{ROUNDING_OFFSET, vectorize};

/// Shorter durations, up to 142 years, fit the fraction bits of a float.
const MAX_AGE: i64 = 1 << 52;
/// Weights are computed and summed this many at a time.
pub(super) const WEIGHT_LANES: usize = 8;
/// A fixed-point weight is summed as two integers of this many bits.
const LIMB_BITS: u32 = 48;
/// The weight 1 in fixed point.
pub(super) const UNIT_WEIGHT: i128 = 1 << (2 * LIMB_BITS);
/// The Taylor polynomial for `2^x` on [-0.5, 0.5], by degree. It is as precise as a float, because the error of a
/// purchase's share remains when a refund cancels its value.
const EXP2_COEFFICIENTS: [f64; 13] = [
    1.0,
    std::f64::consts::LN_2,
    2.402_265_069_591_007_2e-1,
    5.550_410_866_482_158e-2,
    9.618_129_107_628_477e-3,
    1.333_355_814_642_844_3e-3,
    1.540_353_039_338_161e-4,
    1.525_273_380_405_984_1e-5,
    1.321_548_679_014_431e-6,
    1.017_808_600_923_97e-7,
    7.054_911_620_801_123e-9,
    4.445_538_271_870_811_6e-10,
    2.567_843_599_348_820_6e-11,
];

/// Returns `2^(left * right)` for a product from -1000 to 0, using only operations that IEEE 754 defines exactly.
#[inline(always)]
fn exp2(left: f64, right: f64) -> f64 {
    // The low bits of the sum hold the nearest whole number.
    let rounded = left.mul_add(right, ROUNDING_OFFSET);
    let fraction = left.mul_add(right, ROUNDING_OFFSET - rounded);
    let [coefficients @ .., highest] = EXP2_COEFFICIENTS;
    let power = coefficients.iter().rfold(highest, |sum, coefficient| sum.mul_add(fraction, *coefficient));
    f64::from_bits(power.to_bits().wrapping_add(rounded.to_bits() << 52))
}

/// The weights of touches, relative to one at `reference_time`.
#[derive(Clone, Copy)]
pub(super) struct Decay {
    pub reference_time: Timestamp,
    exponent_per_micro: f64,
}

impl Decay {
    #[inline]
    pub fn new(half_life: i64, reference_time: Timestamp) -> Self {
        Self { reference_time, exponent_per_micro: -1.0 / half_life as f64 }
    }

    /// Returns the weight of a touch at `time`, which precedes the reference time by at most 1,000 half-lives.
    #[inline]
    pub fn get_weight(self, time: Timestamp) -> f64 {
        exp2((self.reference_time - time) as f64, self.exponent_per_micro)
    }

    /// Writes the [`Self::get_weight`] of each of `times`.
    #[inline]
    pub fn compute_weights(self, times: RawTimes, weights: &mut [f64]) {
        if self.reference_time - times.to_time(times.values[0]) >= MAX_AGE {
            let pairs = weights.iter_mut().zip(times.values);
            return pairs.for_each(|(weight, value)| *weight = self.get_weight(times.to_time(*value)));
        }
        vectorize(
            #[inline(always)]
            || self.compute_weight_vectors(times, times.values, &mut weights[..times.values.len()]),
        );
    }

    /// As a parameter of its own, `values` is known not to overlap `weights`.
    #[inline(always)]
    fn compute_weight_vectors(self, times: RawTimes, values: &[i64], weights: &mut [f64]) {
        const OFFSET: f64 = MAX_AGE as f64;
        let (mut len, last_age) = (values.len(), (self.reference_time - times.get_last_time()) as f64);
        let last_bits = OFFSET.to_bits().wrapping_add(values[len - 1] as u64);
        // The ticks before the last touch, and the age computed from them, are exact.
        let count_ticks = |value: i64| f64::from_bits(last_bits.wrapping_sub(value as u64)) - OFFSET;
        let (scale, exponent_per_micro) = (times.scale as f64, self.exponent_per_micro);
        // The last vector overlaps the one before it, which saves a scalar loop.
        if let (Some(values), Some(weights)) = (values.last_chunk(), weights.last_chunk_mut::<WEIGHT_LANES>()) {
            let values: [i64; WEIGHT_LANES] = *values;
            for lane in 0..WEIGHT_LANES {
                weights[lane] = exp2(count_ticks(values[lane]).mul_add(scale, last_age), exponent_per_micro);
            }
            len -= len % WEIGHT_LANES;
        }
        for (weight, value) in weights[..len].iter_mut().zip(values) {
            *weight = exp2(count_ticks(*value).mul_add(scale, last_age), exponent_per_micro);
        }
    }
}

/// Converts `weight`, which is from 0 to 1, to fixed point.
pub(super) fn to_fixed_weight(weight: f64) -> i128 {
    (weight * UNIT_WEIGHT as f64) as i128
}

/// Sums the first `len` of `weights` in fixed point. `len` is from 1 to 2^15, and [`WEIGHT_LANES`] more elements follow.
#[inline(always)]
pub(super) fn sum_weights<S: Simd>(simd: S, weights: &[f64], len: usize) -> i128 {
    /// Adding them to a weight leaves the high limb in the low bits, and adding them to the rest the low limb.
    const OFFSETS: [f64; 2] = [ROUNDING_OFFSET / (1u64 << LIMB_BITS) as f64, ROUNDING_OFFSET / UNIT_WEIGHT as f64];
    let (vectors, last_index) = (weights.as_chunks::<WEIGHT_LANES>().0, (len - 1) / WEIGHT_LANES);
    let is_used = i64x8::from_fn(simd, |lane| lane as i64).simd_lt((len - last_index * WEIGHT_LANES) as i64);
    let last_weights = is_used.select(f64x8::load_array_ref(simd, &vectors[last_index]), f64x8::splat(simd, 0.0));
    let [mut high_sums, mut low_sums] = split_weights(last_weights, OFFSETS);
    for weights in &vectors[..last_index] {
        let [high, low] = split_weights(f64x8::load_array_ref(simd, weights), OFFSETS);
        (high_sums, low_sums) = (high_sums + high, low_sums + low);
    }
    let sum_offsets =
        |limb: usize| (OFFSETS[limb].to_bits() as i64).wrapping_mul(len.next_multiple_of(WEIGHT_LANES) as i64);
    (i128::from(high_sums.reduce_sum().wrapping_sub(sum_offsets(0))) << LIMB_BITS)
        + i128::from(low_sums.reduce_sum().wrapping_sub(sum_offsets(1)))
}

/// Returns the high and the low limbs of `weights`, each plus the bits of its offset.
#[inline(always)]
fn split_weights<S: Simd>(weights: f64x8<S>, [high_offset, low_offset]: [f64; 2]) -> [i64x8<S>; 2] {
    let high = weights + high_offset;
    [high.bitcast(), ((weights - (high - high_offset)) + low_offset).bitcast()]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exp2_is_accurate_and_exact_at_whole_numbers() {
        for exponent in (0..100_000).map(|step| f64::from(step) * -0.00997) {
            assert!((exp2(exponent, 1.0) / exponent.exp2() - 1.0).abs() < 1e-15, "{exponent}");
        }
        assert_eq!([0.0, -0.0, -3.0].map(|exponent| exp2(exponent, 1.0)), [1.0, 1.0, 0.125]);
    }

    #[test]
    fn sums_keep_every_bit_of_small_weights() {
        let weights: Vec<f64> = (0..40).map(|step| exp2(step.into(), -1.03)).collect();
        for len in 1..=weights.len() - WEIGHT_LANES {
            let sum = fearless_simd::dispatch!(fearless_simd::Level::new(), simd => sum_weights(simd, &weights, len));
            assert_eq!(sum, weights[..len].iter().copied().map(to_fixed_weight).sum::<i128>(), "{len}");
        }
    }
}
