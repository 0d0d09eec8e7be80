//! Credit in fixed point, so that sums have the same bits in any order.

use std::ops::{AddAssign, Neg};

use userseq_model::query::Field;
use userseq_model::{Amount, Credit, Error, ErrorCode, PropertyType, Result};

use crate::group_table::add_counters;
use crate::scan::{GroupSums, Plan};

/// The fraction bits of a number of conversions, and of a value, which is in trillionths. An integer is too, so that
/// widening its property to a decimal changes no digit.
pub(super) const FRACTION_BITS: [u32; 2] = [64, 8];
/// Values must add up to less than this, in absolute terms, for their fixed-point sums not to overflow.
const MAX_VALUE_SUM: i128 = Amount::SCALE << 78;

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

/// More than 10^-9 of a conversion and of a value, in fixed point. Rounding moves a credit by less.
pub(super) const ROUNDING_ERRORS: [i128; 2] = [1 << (FRACTION_BITS[0] - 29), 1 << (FRACTION_BITS[1] + 10)];

/// Equals `value as i128` below 2^126 in magnitude, without a library call.
#[inline(always)]
fn truncate_float(value: f64) -> i128 {
    const UNIT: f64 = (1u64 << 63) as f64;
    let high = (value / UNIT) as i64;
    (i128::from(high) << 63) + i128::from((value - high as f64 * UNIT) as i64)
}

/// Equals [`f64::fract`], without a library call.
#[inline(always)]
fn get_fraction(value: f64) -> f64 {
    if value.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64 { value - value as i64 as f64 } else { 0.0 }
}

impl FixedCredit {
    /// Returns the credit of one whole conversion.
    #[inline]
    pub fn from_conversion(value: i128) -> Self {
        Self([1 << FRACTION_BITS[0], value << FRACTION_BITS[1]])
    }

    #[inline]
    pub fn from_rate(rate: Rate) -> Self {
        Self(scale_rate(rate).map(truncate_float))
    }

    /// Returns the part of `rate` that fixed point holds, and the exact remainder.
    #[inline]
    pub fn split_rate(rate: Rate) -> (Self, Rate) {
        let scales = scale_rate([1.0; 2]);
        (Self::from_rate(rate), std::array::from_fn(|index| get_fraction(rate[index] * scales[index]) / scales[index]))
    }

    pub fn to_counters(self) -> [i128; 2] {
        self.0
    }

    pub fn from_counters(counters: &[i128]) -> Self {
        Self([counters[0], counters[1]])
    }

    /// Returns the sum of `count` such credits.
    #[inline(always)]
    pub fn repeat(self, count: usize) -> Self {
        Self(self.0.map(|fixed| fixed.wrapping_mul(count as i128)))
    }

    pub fn divide(self, divisor: usize) -> Self {
        Self(self.0.map(|fixed| fixed / divisor as i128))
    }

    pub fn multiply(self, factor: f64) -> Self {
        Self(self.0.map(|fixed| (fixed as f64 * factor) as i128))
    }

    /// Rounds conversions to nine places, and the value to 12.
    fn round(self) -> Credit {
        let round = |fixed: i128, bits: u32, unit: i128| {
            let fraction = fixed & ((1 << bits) - 1);
            (fixed >> bits) * unit + ((fraction * unit + (1 << (bits - 1))) >> bits)
        };
        let value = round(self.0[1], FRACTION_BITS[1], 1);
        let conversions = Amount::from_billionths(round(self.0[0], FRACTION_BITS[0], 1_000_000_000));
        Credit { conversions, value: Amount(value) }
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
    pub fn add_conversion(&mut self, value: i128) {
        self.conversion_count += 1;
        self.value = self.value.wrapping_add(value);
    }

    #[inline]
    pub fn to_fixed(self) -> FixedCredit {
        FixedCredit([i128::from(self.conversion_count) << FRACTION_BITS[0], self.value << FRACTION_BITS[1]])
    }
}

/// The credit of all conversions, and of those that have a touch.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub all: FixedCredit,
    pub attributed: FixedCredit,
    absolute_value: i128,
    /// Whether the value of some conversion has more than nine places.
    has_fine_values: bool,
}

impl Totals {
    /// Rounds `credit` for a result. Fractions leave noise in the last places, so a value gets 12 only if it may need them.
    pub fn round_credit(&self, credit: FixedCredit) -> Credit {
        let (Credit { conversions, value }, step) = (credit.round(), Amount::from_billionths(1).0);
        let coarse_value = Amount::from_billionths((value.0 + step / 2).div_euclid(step));
        Credit { conversions, value: if self.has_fine_values { value } else { coarse_value } }
    }

    /// Converts an `addend` of the operand of `plan` to the value of a conversion.
    #[inline]
    pub fn read_value(&mut self, plan: &Plan, addend: i128) -> i128 {
        match &plan.operand {
            Some(field) if field.property_type == PropertyType::Decimal => {
                let factor = field.numbers.get_sum_factor();
                self.has_fine_values |= factor == 1 && addend % Amount::from_billionths(1).0 != 0;
                addend * i128::from(factor)
            }
            _ => addend * Amount::SCALE,
        }
    }

    #[inline]
    pub fn add_conversion(&mut self, value: i128) {
        self.add_conversions(std::iter::once(value));
    }

    #[inline]
    pub fn add_conversions(&mut self, values: impl Iterator<Item = i128>) {
        // Carries are cheaper than saturating additions.
        let (mut credit, mut absolute_value, mut is_too_large) =
            (WholeCredit::default(), self.absolute_value as u128, false);
        for value in values {
            credit.add_conversion(value);
            let has_overflowed;
            (absolute_value, has_overflowed) = absolute_value.overflowing_add(value.unsigned_abs());
            is_too_large |= has_overflowed;
        }
        self.all += credit.to_fixed();
        self.absolute_value =
            if is_too_large { MAX_VALUE_SUM } else { absolute_value.min(MAX_VALUE_SUM as u128) as i128 };
    }

    #[inline]
    pub fn add_attributed(&mut self, credit: FixedCredit) {
        self.attributed += credit;
    }

    pub fn add_to_sums(&self, sums: &mut GroupSums) {
        add_counters(
            &mut sums.totals,
            &[&self.all.0[..], &self.attributed.0, &[self.absolute_value, self.has_fine_values.into()]].concat(),
        );
    }

    /// Reads the merged counters of [`Self::add_to_sums`], and fails if the values were too large to be summed.
    pub fn from_counters(mut counters: Vec<i128>, value_field: Option<&Field>) -> Result<Self> {
        counters.resize(6, 0);
        let [all, attributed] = [0, 2].map(|offset| FixedCredit::from_counters(&counters[offset..]));
        match value_field.filter(|_| counters[4] >= MAX_VALUE_SUM) {
            Some(field) => {
                let message = format!(
                    "value: the sum of {:?} exceeds the limit of {}",
                    field.name,
                    FixedCredit::from_conversion(MAX_VALUE_SUM).round().value
                );
                Err(Error::new(ErrorCode::TooLarge, message))
            }
            None => Ok(Self { all, attributed, absolute_value: counters[4], has_fine_values: counters[5] > 0 }),
        }
    }
}
