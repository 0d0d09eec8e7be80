//! Credit in fixed point, so that sums have the same bits in any order.

use std::ops::{AddAssign, Neg};

use userseq_model::query::Field;
use userseq_model::{Amount, Credit, Error, ErrorCode, Result};

use super::super::to_amount;
use crate::group_table::add_counters;
use crate::scan::GroupSums;

/// The fraction bits of a number of conversions, and of a value in the property's stored unit.
const FRACTION_BITS: [u32; 2] = [64, 48];
/// Values must add up to less than this, in absolute terms, for their fixed-point sums not to overflow.
const MAX_VALUE_SUM: i128 = 1 << (126 - FRACTION_BITS[1]);

/// A number of conversions and their value.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct FixedCredit([i128; 2]);

/// A number of conversions and their value, before rounding to fixed point.
pub(super) type Rate = [f64; 2];

/// Returns `rate` in the units of a [`FixedCredit`].
#[inline]
pub(super) fn scale_rate(rate: Rate) -> Rate {
    std::array::from_fn(|index| rate[index] * (1u128 << FRACTION_BITS[index]) as f64)
}

impl FixedCredit {
    /// Returns the credit of one whole conversion.
    #[inline]
    pub fn from_conversion(value: i64) -> Self {
        Self([1 << FRACTION_BITS[0], i128::from(value) << FRACTION_BITS[1]])
    }

    pub fn from_rate(rate: Rate) -> Self {
        Self(scale_rate(rate).map(|scaled| scaled as i128))
    }

    /// Returns the part of `rate` that fixed point holds, and the exact remainder.
    pub fn split_rate(rate: Rate) -> (Self, Rate) {
        let scales = scale_rate([1.0; 2]);
        (Self::from_rate(rate), std::array::from_fn(|index| (rate[index] * scales[index]).fract() / scales[index]))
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

/// The credit of whole conversions, which is cheaper to sum than in fixed point.
#[derive(Clone, Copy, Default)]
pub(super) struct WholeCredit {
    pub conversion_count: u64,
    value: i128,
}

impl WholeCredit {
    #[inline]
    pub fn add_conversion(&mut self, value: i64) {
        self.conversion_count += 1;
        self.value += i128::from(value);
    }

    #[inline]
    pub fn to_fixed(self) -> FixedCredit {
        FixedCredit([i128::from(self.conversion_count) << FRACTION_BITS[0], self.value << FRACTION_BITS[1]])
    }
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
        self.add_conversions(std::iter::once(value));
    }

    #[inline]
    pub fn add_conversions(&mut self, values: impl Iterator<Item = i64>) {
        let (mut credit, mut absolute_value) = (WholeCredit::default(), self.absolute_value);
        for value in values {
            credit.add_conversion(value);
            absolute_value += i128::from(value.unsigned_abs());
        }
        self.all += credit.to_fixed();
        self.absolute_value = absolute_value;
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
