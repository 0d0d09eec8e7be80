//! Credit in fixed point, so that sums have the same bits in any order.

use std::ops::{AddAssign, Neg};

use userseq_model::query::Field;
use userseq_model::{Amount, Credit, Error, ErrorCode, Result};

use super::super::{grow_to, to_amount};
use crate::control::get_heap_bytes;
use crate::group_table::add_counters;
use crate::scan::GroupSums;
use crate::scan::simd::round_to_integer;

/// The fraction bits of a number of conversions, and of a value in the property's stored unit.
const FRACTION_BITS: [u32; 2] = [64, 48];
/// Values must add up to less than this, in absolute terms, for their fixed-point sums not to overflow.
const MAX_VALUE_SUM: i128 = 1 << (126 - FRACTION_BITS[1]);
/// A weighted credit is rounded to this many significant bits, relative to the credit of the weight 1.
const MANTISSA_BITS: i32 = 50;

/// A number of conversions and their value.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct FixedCredit([i128; 2]);

/// A number of conversions and their value, before rounding to fixed point.
pub(super) type Rate = [f64; 2];

fn scale_rate(rate: Rate) -> Rate {
    std::array::from_fn(|index| rate[index] * (1u128 << FRACTION_BITS[index]) as f64)
}

impl FixedCredit {
    /// Returns the credit of one whole conversion.
    #[inline]
    pub fn whole(value: i64) -> Self {
        Self([1 << FRACTION_BITS[0], i128::from(value) << FRACTION_BITS[1]])
    }

    pub fn from_rate(rate: Rate) -> Self {
        Self(scale_rate(rate).map(|scaled| scaled as i128))
    }

    pub fn to_counters(self) -> [i128; 2] {
        self.0
    }

    pub fn from_counters(counters: &[i128]) -> Self {
        Self([counters[0], counters[1]])
    }

    pub fn divide(self, divisor: usize) -> Self {
        Self(self.0.map(|fixed| fixed / divisor as i128))
    }

    pub fn multiply(self, factor: f64) -> Self {
        Self(self.0.map(|fixed| (fixed as f64 * factor) as i128))
    }

    /// Rounds to the nine places of a result.
    pub fn round(self, value_field: Option<&Field>) -> Credit {
        let round = |index: usize, unit: Amount| {
            let (fixed, bits) = (self.0[index], FRACTION_BITS[index]);
            let fraction = fixed & ((1 << bits) - 1);
            Amount((fixed >> bits) * unit.0 + ((fraction * unit.0 + (1 << (bits - 1))) >> bits))
        };
        let value_unit = value_field.map_or(Amount(0), |field| to_amount(1, field));
        Credit { conversions: round(0, Amount::from_integer(1)), value: round(1, value_unit) }
    }
}

impl AddAssign for FixedCredit {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.0 = std::array::from_fn(|index| self.0[index].wrapping_add(other.0[index]));
    }
}

impl Neg for FixedCredit {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self(self.0.map(i128::wrapping_neg))
    }
}

/// The credit of each group under one model.
#[derive(Clone, Default)]
pub(super) struct CreditTable(Vec<FixedCredit>);

impl CreditTable {
    pub fn get(&self, group: usize) -> FixedCredit {
        self.0.get(group).copied().unwrap_or_default()
    }

    #[inline]
    pub fn add(&mut self, group: usize, credit: FixedCredit) {
        grow_to(&mut self.0, group + 1)[group] += credit;
    }

    /// Adds `credit` to each of `groups`, which are below `group_count`.
    #[inline]
    pub fn add_equal(&mut self, groups: &[u32], group_count: usize, credit: FixedCredit) {
        let credits = grow_to(&mut self.0, group_count);
        groups.iter().for_each(|group| credits[*group as usize] += credit);
    }

    /// Adds `rate` times its weight, from 0 to 1, to each of `groups`.
    #[inline]
    pub fn add_weighted(&mut self, groups: &[u32], group_count: usize, weights: &[f64], rate: Rate) {
        // Converting a float to 128 bits is slow. A 64-bit conversion times a power of two does the same.
        let scaled = scale_rate(rate);
        let shifts = scaled.map(|scaled| (get_exponent(scaled) - MANTISSA_BITS).max(0));
        let credits = grow_to(&mut self.0, group_count);
        if shifts.iter().any(|shift| *shift > 62) {
            for (group, weight) in groups.iter().zip(weights) {
                credits[*group as usize] += FixedCredit::from_rate(rate.map(|rate| rate * weight));
            }
            return;
        }
        // Hiding that they are powers of two keeps a multiplication, which is faster than a 128-bit shift.
        let multipliers = std::hint::black_box(shifts.map(|shift| 1i64 << shift));
        let mantissas: Rate = std::array::from_fn(|index| scaled[index] / multipliers[index] as f64);
        for (group, weight) in groups.iter().zip(weights) {
            let convert =
                |index: usize| i128::from(round_to_integer(mantissas[index] * weight)) * i128::from(multipliers[index]);
            credits[*group as usize] += FixedCredit([convert(0), convert(1)]);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.0)
    }
}

/// Returns the least `exponent` with `|value| < 2^exponent`, for a normal `value`.
#[inline]
fn get_exponent(value: f64) -> i32 {
    (value.abs().to_bits() >> 52) as i32 - 1022
}

/// The credit of all conversions, and of those that have a touch.
#[derive(Clone, Default)]
pub(super) struct Totals {
    pub all: FixedCredit,
    pub attributed: FixedCredit,
    absolute_value: i128,
}

impl Totals {
    #[inline]
    pub fn add_conversion(&mut self, value: i64) {
        self.all += FixedCredit::whole(value);
        self.absolute_value += i128::from(value).abs();
    }

    #[inline]
    pub fn add_attributed(&mut self, credit: FixedCredit) {
        self.attributed += credit;
    }

    pub fn add_to_sums(&self, sums: &mut GroupSums) {
        add_counters(&mut sums.totals, &[&self.all.0[..], &self.attributed.0, &[self.absolute_value]].concat());
    }

    /// Reads the merged counters of [`Self::add_to_sums`], and fails if the values were too large to be summed.
    pub fn from_counters(mut counters: Vec<i128>, value_field: Option<&Field>) -> Result<Self> {
        counters.resize(5, 0);
        let [all, attributed] = [0, 2].map(|offset| FixedCredit::from_counters(&counters[offset..]));
        match value_field.filter(|_| counters[4] >= MAX_VALUE_SUM) {
            Some(field) => {
                let message = format!(
                    "value: the sum of {:?} exceeds the limit of {}",
                    field.name,
                    to_amount(MAX_VALUE_SUM, field)
                );
                Err(Error::new(ErrorCode::TooLarge, message))
            }
            None => Ok(Self { all, attributed, absolute_value: counters[4] }),
        }
    }
}
