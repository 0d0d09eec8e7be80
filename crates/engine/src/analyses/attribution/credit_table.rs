//! Sums the credit of each group under one model.

use userseq_model::PropertyType;

use super::super::grow_to;
use super::credit::{FixedCredit, Rate, scale_rate};
use crate::control::get_heap_bytes;
use crate::scan::Groups;
use crate::scan::simd::round_to_integer;

/// A narrow rate must have this many bits, so that rounding stays far below the tolerance of a result.
const MIN_NARROW_RATE: f64 = (1u64 << 30) as f64;
/// The limit of [`round_to_integer`].
const MAX_NARROW_RATE: f64 = (1u64 << 50) as f64;
/// A smaller weight would leave too few bits of a large value that is rounded and then shifted.
const MIN_SHIFTED_WEIGHT: f64 = 1.0 / (1 << 16) as f64;
const NARROW_CAPACITY: f64 = (1u64 << 62) as f64;
/// The narrow sums take at least this many additions.
const NARROW_BATCH_LEN: usize = 2048;

/// Weighted credit of ordinary size is summed in 64 bits, which is twice as fast as in 128. Whether a credit
/// is narrow depends only on its rate, and narrow sums move exactly into the wide ones, so the total is the same
/// whatever the order of the credits.
#[derive(Clone)]
pub(super) struct CreditTable {
    wide: Vec<FixedCredit>,
    narrow: Vec<[i64; 2]>,
    /// The low bits of a [`FixedCredit`] that a narrow one lacks.
    dropped_bits: [u32; 2],
    /// Bounds the magnitude of every narrow sum.
    narrow_bound: f64,
}

impl CreditTable {
    pub fn new(value_type: Option<PropertyType>) -> Self {
        // The stored unit of a decimal is 2^20 times smaller than that of an integer.
        let dropped_bits = [20, if value_type == Some(PropertyType::Decimal) { 30 } else { 10 }];
        Self { wide: Vec::new(), narrow: Vec::new(), dropped_bits, narrow_bound: 0.0 }
    }

    pub fn get(&self, group: usize) -> FixedCredit {
        let narrow = self.narrow.get(group).copied().unwrap_or_default();
        let mut credit =
            FixedCredit::from_counters(&[0, 1].map(|index| i128::from(narrow[index]) << self.dropped_bits[index]));
        credit += self.wide.get(group).copied().unwrap_or_default();
        credit
    }

    #[inline]
    pub fn add(&mut self, group: usize, credit: FixedCredit) {
        grow_to(&mut self.wide, group + 1)[group] += credit;
    }

    /// Adds `credit` to each of `groups`.
    #[inline]
    pub fn add_equal(&mut self, groups: Groups, credit: FixedCredit) {
        let credits = grow_to(&mut self.wide, groups.group_count);
        groups.for_each(|group| credits[group] += credit);
    }

    /// Adds `rate` times its weight to each of `groups`. `weights` holds the bits of floats from 0 to 1.
    #[inline]
    pub fn add_weighted(&mut self, groups: Groups, weights: &[i64], rate: Rate) {
        let scaled = scale_rate(rate);
        let narrow_rate = [0, 1].map(|index| scaled[index] / (1u64 << self.dropped_bits[index]) as f64);
        if !narrow_rate.iter().all(|rate| *rate == 0.0 || (MIN_NARROW_RATE..MAX_NARROW_RATE).contains(&rate.abs())) {
            return self.add_wide_weighted(groups, weights, scaled);
        }
        for (index, weights) in weights.chunks(NARROW_BATCH_LEN).enumerate() {
            let groups = groups.slice(index * NARROW_BATCH_LEN..index * NARROW_BATCH_LEN + weights.len());
            let bound = narrow_rate[0].max(narrow_rate[1].abs()) * weights.len() as f64;
            if self.narrow_bound + bound > NARROW_CAPACITY {
                self.wide = (0..groups.group_count).map(|group| self.get(group)).collect();
                self.narrow.fill([0; 2]);
                self.narrow_bound = 0.0;
            }
            self.narrow_bound += bound;
            let sums = grow_to(&mut self.narrow, groups.group_count);
            groups.for_each_with(weights, |group, weight| {
                let sum = &mut sums[group];
                *sum = [0, 1]
                    .map(|index| sum[index] + round_to_integer(narrow_rate[index] * f64::from_bits(*weight as u64)));
            });
        }
    }

    fn add_wide_weighted(&mut self, groups: Groups, weights: &[i64], scaled_rate: Rate) {
        // Converting a float to 128 bits is slow. A 64-bit conversion and a shift do the same.
        let shifts =
            scaled_rate.map(|rate| ((rate.abs() / MAX_NARROW_RATE) as u128).checked_ilog2().map_or(0, |bits| bits + 1));
        let mantissas = [0, 1].map(|index| scaled_rate[index] / (1u128 << shifts[index]) as f64);
        let credits = grow_to(&mut self.wide, groups.group_count);
        groups.for_each_with(weights, |group, weight| {
            let weight = f64::from_bits(*weight as u64);
            let mut counters =
                [0, 1].map(|index| i128::from(round_to_integer(mantissas[index] * weight)) << shifts[index]);
            if shifts[1] > self.dropped_bits[1] && weight < MIN_SHIFTED_WEIGHT {
                counters[1] = (scaled_rate[1] * weight) as i128;
            }
            credits[group] += FixedCredit::from_counters(&counters);
        });
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.wide) + get_heap_bytes(&self.narrow)
    }
}
