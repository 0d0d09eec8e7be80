//! The statistics of a numeric property in a row of a count. They follow from counters that add up over users.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use crate::Amount;

/// A sum has three limbs of this width, so that the terms of 2^39 squares add up within 128 bits.
const LIMB_BITS: u32 = 43;
const FIRST_SQUARE_TERM: usize = 2;

/// The statistics of one property. Quotients are rounded to 12 decimal places, halves away from zero.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Measure {
    /// The number of events in which it is not null.
    pub count: u64,
    /// The sum of those values.
    pub sum: Amount,
    /// `sum` divided by `count`.
    pub mean: Option<Amount>,
    /// `sum` divided by the users of the row.
    pub user_mean: Option<Amount>,
    /// The sample variance of each user's own sum. It needs two users.
    pub user_variance: Option<Amount>,
}

impl Measure {
    /// The names of the fields after `count`, in the order of [`Self::list_amounts`].
    pub const AMOUNT_NAMES: [&str; 4] = ["sum", "mean", "user_mean", "user_variance"];
    /// The counters are the number of values, their sum, and the terms of its square by powers of a limb.
    pub const COUNTER_COUNT: usize = FIRST_SQUARE_TERM + 5;

    /// Adds to `counters` a user who has `value_count` values with `sum`.
    pub fn add_user(counters: &mut [i128], value_count: u64, sum: i128) {
        counters[0] += i128::from(value_count);
        counters[1] = counters[1].wrapping_add(sum);
        let limbs = [0, 1, 2].map(|index| (sum.unsigned_abs() >> (index * LIMB_BITS)) as u64 % (1 << LIMB_BITS));
        for (left_index, left) in limbs.into_iter().enumerate().filter(|(_, limb)| *limb != 0) {
            for (term, right) in counters[FIRST_SQUARE_TERM + left_index..].iter_mut().zip(limbs) {
                *term += i128::from(left) * i128::from(right);
            }
        }
    }

    /// Concludes the `counters` of `user_count` users, whose sums are in multiples of `unit`. Returns `None` if a
    /// statistic exceeds the range of an [`Amount`].
    pub fn from_counters(counters: &[i128], user_count: u64, unit: Amount) -> Option<Self> {
        let (count, sum, users) = (counters[0] as u64, BigInt::from(counters[1]) * unit.0, BigInt::from(user_count));
        let terms = counters[FIRST_SQUARE_TERM..Self::COUNTER_COUNT].iter();
        let square_sum = terms.rfold(BigInt::ZERO, |total, term| (total << LIMB_BITS) + term) * unit.0 * unit.0;
        let divide = |dividend: &BigInt, divisor: BigInt| {
            if divisor == BigInt::ZERO {
                return Some(None);
            }
            let half = BigInt::from_biguint(dividend.sign(), divisor.magnitude() >> 1);
            i128::try_from((dividend + half) / divisor).ok().map(|quotient| Some(Amount(quotient)))
        };
        Some(Self {
            count,
            sum: Amount(i128::try_from(&sum).ok()?),
            mean: divide(&sum, count.into())?,
            user_variance: divide(&(square_sum * &users - &sum * &sum), &users * (&users - 1) * Amount::SCALE)?,
            user_mean: divide(&sum, users)?,
        })
    }

    /// Returns the fields named in [`Self::AMOUNT_NAMES`].
    pub fn list_amounts(&self) -> [Option<Amount>; 4] {
        [Some(self.sum), self.mean, self.user_mean, self.user_variance]
    }
}
