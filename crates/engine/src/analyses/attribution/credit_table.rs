//! Sums the credit of each group under one model.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, f64x2, f64x4, f64x8, i64x2, i64x8};

use super::super::{grow_to, swap_states};
use super::credit::{FixedCredit, Rate, scale_rate};
use super::touches::Touches;
use crate::control::get_heap_bytes;
use crate::scan::Groups;
use crate::scan::simd::ROUNDING_OFFSET;

/// Half the limit of [`round_product`].
pub(super) const MAX_NARROW_CREDIT: f64 = (1u64 << 50) as f64;
/// Leaves room for the credit of one more span, which has at most a chunk of touches.
pub(super) const NARROW_CAPACITY: f64 = (1u64 << 62) as f64;
/// The low bits of a [`FixedCredit`] that a narrow one lacks.
pub(super) const DROPPED_BITS: [u32; 2] = [20, 10];

/// Returns the factors from a [`Rate`] to the units of the narrow sums if `is_narrow`, and otherwise of the wide ones.
#[inline(always)]
pub(super) fn get_narrow_scales(is_narrow: bool) -> Rate {
    scale_rate(DROPPED_BITS.map(|bits| if is_narrow { 1.0 / f64::from(1u32 << bits) } else { 1.0 }))
}

/// Weighted credit of ordinary size is summed in 64 bits, which is twice as fast as in 128. Larger credit is rounded
/// to the same unit, and narrow sums move exactly into the wide ones, so the total is the same whichever takes a credit.
#[derive(Clone, Default)]
pub(super) struct CreditTable {
    wide: Vec<FixedCredit>,
    narrow: Vec<[i64; 2]>,
    /// Bounds the magnitude of every narrow sum.
    narrow_bound: f64,
}

impl CreditTable {
    pub fn get(&self, group: usize) -> FixedCredit {
        let mut credit = widen_credit(self.narrow.get(group).copied().unwrap_or_default());
        credit += self.wide.get(group).copied().unwrap_or_default();
        credit
    }

    #[inline]
    pub fn is_zero(&self, group: usize) -> bool {
        self.narrow.get(group).is_none_or(|sums| *sums == [0; 2])
            && self.wide.get(group).is_none_or(|credit| *credit == FixedCredit::default())
    }

    #[inline]
    pub fn add(&mut self, group: usize, credit: FixedCredit) {
        grow_to(&mut self.wide, group + 1)[group] += credit;
    }

    /// Adds `credit`, rounded to the unit of the narrow sums. Those take it if it fits, since they need half the memory.
    #[inline]
    pub fn add_rounded(&mut self, group: usize, credit: Rate) {
        let scales = get_narrow_scales(true);
        let (rounded, sums) = (
            [0, 1].map(|index| (credit[index] * scales[index]).round_ties_even()),
            grow_to(&mut self.narrow, group + 1),
        );
        let bound = (0..2).map(|index| rounded[index].abs() + (sums[group][index] as f64).abs()).fold(0.0, f64::max);
        if bound < NARROW_CAPACITY / 2.0 {
            sums[group] = [0, 1].map(|index| sums[group][index] + rounded[index] as i64);
            self.narrow_bound = self.narrow_bound.max(bound);
        } else {
            let counters = [0, 1].map(|index| (rounded[index] as i128) << DROPPED_BITS[index]);
            self.add(group, FixedCredit::from_counters(&counters));
        }
    }

    /// Adds `credit` to each of `groups`.
    #[inline]
    pub fn add_equal(&mut self, groups: Groups, credit: FixedCredit) {
        let credits = grow_to(&mut self.wide, groups.group_count);
        match groups.group_count <= u64::BITS as usize {
            true => groups.for_each_counted(|group, count| credits[group] += credit.repeat(count)),
            false => groups.update_states(credits, groups.as_slice(), |sum, _, _| *sum += credit),
        }
    }

    /// Exchanges the credit of two groups.
    pub fn swap_groups(&mut self, left: usize, right: usize) {
        swap_states(&mut self.wide, left, right);
        swap_states(&mut self.narrow, left, right);
    }

    /// Gives each of `touches` its weight times the rate of its segment, rounded to the unit of the narrow sums if
    /// `is_narrow`.
    #[inline]
    pub fn add_weighted(&mut self, touches: &Touches, rates: &[Rate], is_narrow: bool) {
        dispatch!(Level::new(), simd => self.add_spans(simd, touches, rates, is_narrow));
    }

    #[inline(always)]
    fn add_spans<S: Simd>(&mut self, simd: S, touches: &Touches, rates: &[Rate], is_narrow: bool) {
        let dropped_bits = if is_narrow { DROPPED_BITS } else { [0; 2] };
        let scales = get_narrow_scales(is_narrow);
        grow_to(&mut self.narrow, touches.group_count);
        for span in touches.get_spans() {
            let (groups, weights) = (&touches.groups[span.get_indexes()], &touches.weights[span.get_indexes()]);
            let rate = [0, 1].map(|index| rates[span.segment as usize][index] * scales[index]);
            let max_credit = (rate[0].abs() + rate[1].abs()) * weights[weights.len() - 1];
            if is_narrow && max_credit < MAX_NARROW_CREDIT {
                add_narrow_credits(simd, &mut self.narrow, groups, weights, rate);
                self.narrow_bound += (max_credit + 1.0) * f64::from(weights.len() as u32);
                if self.narrow_bound > NARROW_CAPACITY {
                    self.widen_sums();
                }
            } else {
                add_wide_credits(grow_to(&mut self.wide, touches.group_count), groups, weights, rate, dropped_bits);
            }
        }
    }

    /// Moves the large narrow sums to the wide ones. Most tables have none, and so never allocate those.
    #[cold]
    fn widen_sums(&mut self) {
        const MAX_KEPT_SUM: u64 = NARROW_CAPACITY as u64 / 2;
        for (group, sums) in self.narrow.iter_mut().enumerate() {
            if sums.iter().any(|sum| sum.unsigned_abs() > MAX_KEPT_SUM) {
                grow_to(&mut self.wide, group + 1)[group] += widen_credit(std::mem::take(sums));
            }
        }
        self.narrow_bound = MAX_KEPT_SUM as f64;
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.wide) + get_heap_bytes(&self.narrow)
    }
}

#[inline]
fn widen_credit(narrow: [i64; 2]) -> FixedCredit {
    FixedCredit::from_counters(&[0, 1].map(|index| i128::from(narrow[index]) << DROPPED_BITS[index]))
}

/// Rounds an exact product below 2^51 in magnitude to the nearest integer.
#[inline(always)]
fn round_product(rate: f64, weight: f64) -> i64 {
    rate.mul_add(weight, ROUNDING_OFFSET).to_bits().wrapping_sub(ROUNDING_OFFSET.to_bits()) as i64
}

#[inline(always)]
fn add_narrow_credits<S: Simd>(simd: S, sums: &mut [[i64; 2]], groups: &[u32], weights: &[f64], rate: Rate) {
    let ((group_blocks, other_groups), (weight_blocks, other_weights)) =
        (groups.as_chunks::<4>(), weights.as_chunks::<4>());
    let rates = f64x8::block_splat(f64x2::load_array(simd, rate));
    for (groups, weights) in group_blocks.iter().zip(weight_blocks) {
        let weights = f64x4::load_array_ref(simd, weights);
        let credits =
            weights.zip_low(weights).combine(weights.zip_high(weights)).mul_add_precise(rates, ROUNDING_OFFSET);
        let (low, high) = (credits.bitcast::<i64x8<S>>() - ROUNDING_OFFSET.to_bits() as i64).split();
        for (group, credit) in groups.iter().zip([low.split().0, low.split().1, high.split().0, high.split().1]) {
            let sum = &mut sums[*group as usize];
            (i64x2::load_array_ref(simd, sum) + credit).store_array(sum);
        }
    }
    for (group, weight) in other_groups.iter().zip(other_weights) {
        let sum = &mut sums[*group as usize];
        *sum = [sum[0] + round_product(rate[0], *weight), sum[1] + round_product(rate[1], *weight)];
    }
}

#[inline(always)]
fn add_wide_credits(sums: &mut [FixedCredit], groups: &[u32], weights: &[f64], rate: Rate, shifts: [u32; 2]) {
    for (group, weight) in groups.iter().zip(weights) {
        let mut counters = [0; 2];
        for index in 0..2 {
            let rounded: i128 = match rate[index] * weight {
                // Narrow sums may take such a credit on another replica.
                credit if credit.abs() < 1.5 * MAX_NARROW_CREDIT => round_product(rate[index], *weight).into(),
                credit if credit.abs() < NARROW_CAPACITY => (credit.round_ties_even() as i64).into(),
                // A conversion to 128 bits is a library call.
                credit => credit as i128,
            };
            counters[index] = rounded << shifts[index];
        }
        sums[*group as usize] += FixedCredit::from_counters(&counters);
    }
}
