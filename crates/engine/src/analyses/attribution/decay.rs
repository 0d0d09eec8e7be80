//! Sums of exponentially decaying amounts that neither overflow nor cancel, with the same bits on every processor.

use std::ops::Range;

use userseq_model::Timestamp;

use super::credit::Rate;
use crate::control::get_heap_bytes;
use crate::scan::simd::{ROUNDING_OFFSET, to_float};

/// Smaller weights are indistinguishable from 0 in any result.
const MIN_EXPONENT: f64 = -1000.0;
const EXP2_DEGREE: usize = 9;
/// `ln(2)^n / n!`, by degree. On [-0.5, 0.5] the relative error is below 1e-11.
const EXP2_COEFFICIENTS: [f64; EXP2_DEGREE + 1] = {
    let mut coefficients = [1.0; EXP2_DEGREE + 1];
    let mut degree = 1;
    while degree <= EXP2_DEGREE {
        coefficients[degree] = coefficients[degree - 1] * std::f64::consts::LN_2 / degree as f64;
        degree += 1;
    }
    coefficients
};

/// Returns `2^exponent` for an `exponent` of at most 0, using only operations that IEEE 754 defines exactly.
#[inline(always)]
fn exp2(exponent: f64) -> f64 {
    let exponent = if exponent > MIN_EXPONENT { exponent } else { MIN_EXPONENT };
    // The low bits of the sum hold the nearest whole number.
    let rounded = exponent + ROUNDING_OFFSET;
    let fraction = exponent - (rounded - ROUNDING_OFFSET);
    let coefficients = EXP2_COEFFICIENTS[..EXP2_DEGREE].iter();
    let power =
        coefficients.rfold(EXP2_COEFFICIENTS[EXP2_DEGREE], |sum, coefficient| sum.mul_add(fraction, *coefficient));
    f64::from_bits(power.to_bits().wrapping_add(rounded.to_bits() << 52))
}

/// How fast weights fall with age.
#[derive(Clone, Copy)]
pub(super) struct Decay {
    halvings_per_micro: f64,
}

/// Amounts as they weigh at `time`. At a later time they weigh less.
#[derive(Clone, Copy)]
pub(super) struct Weighted {
    pub time: Timestamp,
    pub amounts: Rate,
}

impl Decay {
    /// Weights that never fall.
    pub const NONE: Self = Self { halvings_per_micro: 0.0 };

    pub fn from_half_life(half_life: i64) -> Self {
        Self { halvings_per_micro: 1.0 / half_life as f64 }
    }

    /// Returns the weight of a non-negative `age`.
    #[inline(always)]
    pub fn get_weight(self, age: i64) -> f64 {
        exp2(to_float(age as u64) * -self.halvings_per_micro)
    }

    /// Returns the sum, as it weighs at the later of the two times. `None` is an empty sum.
    #[inline]
    pub fn add(self, left: Option<Weighted>, right: Option<Weighted>) -> Option<Weighted> {
        let (Some(left), Some(right)) = (left, right) else { return left.or(right) };
        let (earlier, later) = if left.time < right.time { (left, right) } else { (right, left) };
        let weight = self.get_weight(later.time - earlier.time);
        Some(Weighted {
            time: later.time,
            amounts: [0, 1].map(|index| earlier.amounts[index] * weight + later.amounts[index]),
        })
    }
}

/// Sums a window that only moves forward over a list, in amortised constant time and without subtracting.
#[derive(Clone, Default)]
pub(super) struct SlidingSum {
    /// Sums from each item to `split`, for the items of the window before `split`, last item first.
    suffix_sums: Vec<Option<Weighted>>,
    split: usize,
    /// The sum of the items from `split` to `end`.
    tail_sum: Option<Weighted>,
    end: usize,
}

impl SlidingSum {
    /// Prepares for another list.
    pub fn reset(&mut self) {
        (self.split, self.end, self.tail_sum) = (0, 0, None);
    }

    #[inline]
    pub fn sum_window(
        &mut self,
        decay: Decay,
        window: Range<usize>,
        get_item: impl Fn(usize) -> Option<Weighted>,
    ) -> Option<Weighted> {
        if window.is_empty() {
            return None;
        }
        if window.start > self.split {
            self.suffix_sums.clear();
            let mut sum = None;
            for index in window.clone().rev() {
                sum = decay.add(get_item(index), sum);
                self.suffix_sums.push(sum);
            }
            (self.split, self.end, self.tail_sum) = (window.end, window.end, None);
        }
        self.tail_sum = (self.end..window.end).fold(self.tail_sum, |sum, index| decay.add(sum, get_item(index)));
        self.end = window.end;
        let head_sum = (self.split - window.start).checked_sub(1).and_then(|index| self.suffix_sums[index]);
        decay.add(head_sum, self.tail_sum)
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.suffix_sums)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exp2_is_accurate_and_exact_at_whole_numbers() {
        for exponent in (0..100_000).map(|step| f64::from(step) * -0.00997) {
            assert!((exp2(exponent) / exponent.exp2() - 1.0).abs() < 1e-11, "{exponent}");
        }
        assert_eq!([0.0, -0.0, -3.0].map(exp2), [1.0, 1.0, 0.125]);
        assert!(exp2(-1e18) > 0.0);
    }
}
