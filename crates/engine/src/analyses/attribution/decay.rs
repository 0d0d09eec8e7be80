//! Exponentially decaying weights and their exact sums, with the same bits on every processor.

use fearless_simd::prelude::*;
use fearless_simd::{f64x8, i64x8};
use userseq_model::Timestamp;

use crate::scan::RawTimes;
use crate::scan::simd::{ROUNDING_OFFSET, vectorize};

/// Shorter durations, up to 142 years, fit the fraction bits of a float.
pub(super) const MAX_AGE: i64 = 1 << 52;
/// Weights are computed and summed this many at a time.
pub(super) const WEIGHT_LANES: usize = 8;
/// A fixed-point weight is summed as two integers of this many bits.
const LIMB_BITS: u32 = 48;
/// The weight 1 in fixed point.
pub(super) const UNIT_WEIGHT: i128 = 1 << (2 * LIMB_BITS);
/// Adding them to a weight leaves the high limb in the low bits, and adding them to the rest the low limb.
const LIMB_OFFSETS: [f64; 2] = [ROUNDING_OFFSET / (1u64 << LIMB_BITS) as f64, ROUNDING_OFFSET / UNIT_WEIGHT as f64];
/// `2^x` on [-0.5, 0.5], interpolated at Chebyshev nodes, by degree. It is about as precise as a float, because the
/// error of a purchase's share remains when a refund cancels its value.
#[allow(clippy::approx_constant)]
const EXP2_COEFFICIENTS: [f64; 11] = [
    1.0,
    6.931_471_805_599_462e-1,
    2.402_265_069_591_007_5e-1,
    5.550_410_866_465_167e-2,
    9.618_129_107_618_665e-3,
    1.333_355_820_079_459_2e-3,
    1.540_353_042_477_652_9e-4,
    1.525_267_292_485_073_7e-5,
    1.321_545_163_322_143_4e-6,
    1.020_590_541_376_559_5e-7,
    7.070_977_866_508_139e-9,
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

/// Equals [`exp2`] in each lane.
#[inline(always)]
fn exp2_vectors<S: Simd, const COUNT: usize>(simd: S, left: [f64x8<S>; COUNT], right: f64) -> [f64x8<S>; COUNT] {
    let ([coefficients @ .., highest], offset) = (&EXP2_COEFFICIENTS, f64x8::splat(simd, ROUNDING_OFFSET));
    let (mut rounded, mut fractions, mut powers) = (left, left, [f64x8::splat(simd, *highest); COUNT]);
    for index in 0..COUNT {
        rounded[index] = left[index].mul_add_precise(right, offset);
        fractions[index] = left[index].mul_add_precise(right, offset - rounded[index]);
    }
    // Unrolled, this loop is reordered into one long dependency chain after another, too many for the processor to overlap.
    for coefficients in std::hint::black_box(coefficients.as_chunks::<5>().0).iter().rev() {
        for coefficient in coefficients.iter().rev() {
            for index in 0..COUNT {
                powers[index] = powers[index].mul_add_precise(fractions[index], *coefficient);
            }
        }
    }
    for index in 0..COUNT {
        powers[index] = (powers[index].bitcast::<i64x8<S>>() + (rounded[index].bitcast::<i64x8<S>>() << 52)).bitcast();
    }
    powers
}

/// The weights of touches, relative to one at `reference_time`.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Decay {
    pub reference_time: Timestamp,
    exponent_per_micro: f64,
    negligible_age: f64,
}

impl Decay {
    #[inline]
    pub fn new(half_life: i64, reference_time: Timestamp) -> Self {
        Self { reference_time, exponent_per_micro: -1.0 / half_life as f64, negligible_age: 900.0 * half_life as f64 }
    }

    /// Moves the reference time to the next multiple of at most `half_life_count` half-lives.
    pub fn round_up(self, half_life_count: i64) -> Self {
        let step = ((half_life_count as f64 / -self.exponent_per_micro) as i64).min(MAX_AGE / 2);
        Self { reference_time: (self.reference_time.div_euclid(step) + 1) * step, ..self }
    }

    /// Returns the weight of a touch at `time`, which precedes the reference time by at most 1,000 half-lives.
    #[inline]
    pub fn get_weight(self, time: Timestamp) -> f64 {
        exp2((self.reference_time - time) as f64, self.exponent_per_micro)
    }

    /// Returns an age whose weight is 0 in fixed point, and earns no credit at any rate.
    #[inline(always)]
    pub fn get_negligible_age(self) -> f64 {
        self.negligible_age
    }

    /// Returns a power of two that is at least the weight at `time`, which has the limits of [`Self::get_weight`].
    #[inline(always)]
    pub fn bound_weight(self, time: Timestamp) -> f64 {
        let rounded = (self.reference_time - time) as f64 * self.exponent_per_micro + ROUNDING_OFFSET;
        f64::from_bits(2f64.to_bits().wrapping_add(rounded.to_bits() << 52))
    }

    /// Equals [`Self::get_weight`] in each lane, for touches that precede the reference time by `ages`.
    #[inline(always)]
    pub fn compute_vectors<S: Simd, const COUNT: usize>(self, simd: S, ages: [f64x8<S>; COUNT]) -> [f64x8<S>; COUNT] {
        exp2_vectors(simd, ages, self.exponent_per_micro)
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

/// Converts `weight`, which is from 0 to 2^30, to fixed point. It is at least 1, so that every touch shows in a sum.
pub(super) fn to_fixed_weight(weight: f64) -> i128 {
    ((weight * UNIT_WEIGHT as f64) as i128).max(1)
}

/// Sums the first `len` of `weights` in fixed point, each as 1 at least. `len` is from 1 to 2^14, and [`WEIGHT_LANES`]
/// more elements follow.
#[inline(always)]
pub(super) fn sum_weights<S: Simd>(simd: S, weights: &[f64], len: usize) -> i128 {
    const MIN_WEIGHT: f64 = 1.0 / UNIT_WEIGHT as f64;
    let (vectors, last_index) = (weights.as_chunks::<WEIGHT_LANES>().0, (len - 1) / WEIGHT_LANES);
    let is_used = i64x8::from_fn(simd, |lane| lane as i64).simd_lt((len - last_index * WEIGHT_LANES) as i64);
    let last_weights = f64x8::load_array_ref(simd, &vectors[last_index]).max(MIN_WEIGHT);
    let [mut high_sums, mut low_sums] = split_weights(is_used.select(last_weights, f64x8::splat(simd, 0.0)));
    for weights in &vectors[..last_index] {
        let [high, low] = split_weights(f64x8::load_array_ref(simd, weights).max(MIN_WEIGHT));
        (high_sums, low_sums) = (high_sums + high, low_sums + low);
    }
    join_limbs([high_sums.reduce_sum(), low_sums.reduce_sum()], len.next_multiple_of(WEIGHT_LANES))
}

/// Returns the high and the low limbs of `weights`, each plus the bits of its offset.
#[inline(always)]
pub(super) fn split_weights<S: Simd>(weights: f64x8<S>) -> [i64x8<S>; 2] {
    // The second offset is a multiple of the high limb's unit, so only the last subtraction rounds.
    let high = weights + LIMB_OFFSETS[0];
    [high.bitcast(), (weights - (high - (LIMB_OFFSETS[0] + LIMB_OFFSETS[1]))).bitcast()]
}

/// Returns the fixed-point sum of `count` weights, from the wrapping `sums` of their [limbs](split_weights).
#[inline(always)]
pub(super) fn join_limbs(sums: [i64; 2], count: usize) -> i128 {
    let get_limb =
        |limb: usize| sums[limb].wrapping_sub((LIMB_OFFSETS[limb].to_bits() as i64).wrapping_mul(count as i64));
    (i128::from(get_limb(0)) << LIMB_BITS) + i128::from(get_limb(1))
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
