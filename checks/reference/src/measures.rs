//! The statistics of `measures`, from counters that add up over users.

use num_bigint::BigInt;
use userseq_model::{Amount, Error, Measure, Result};

/// The count of values, their sum, and the five digits of the sum of the squares of the users' sums.
pub const COUNTER_COUNT: usize = 7;
/// The digits are not carried, so each has room for the products of 2^40 users.
const DIGIT_BITS: usize = 42;

/// Returns the counters of a user who has `value_count` values, which add up to `sum`.
pub fn count_user(value_count: i128, sum: i128) -> [i128; COUNTER_COUNT] {
    let mut counters = [value_count, sum, 0, 0, 0, 0, 0];
    let digits = [0, 1, 2].map(|index| (sum.abs() >> (index * DIGIT_BITS)) % (1 << DIGIT_BITS));
    for (left_index, left) in digits.iter().enumerate() {
        for (right_index, right) in digits.iter().enumerate() {
            counters[2 + left_index + right_index] += left * right;
        }
    }
    counters
}

pub fn finish(counters: &[i128], user_count: i128) -> Result<Measure> {
    let (count, sum) = (counters[0], BigInt::from(counters[1]));
    let square_sum = counters[2..].iter().rev().fold(BigInt::ZERO, |total, digit| (total << DIGIT_BITS) + digit);
    let variance_divisor = BigInt::from(user_count * (user_count - 1)) * Amount::SCALE;
    Ok(Measure {
        count: count as u64,
        sum: Amount(counters[1]),
        mean: divide(&sum, &count.into())?,
        user_mean: divide(&sum, &user_count.into())?,
        user_variance: divide(&(square_sum * user_count - &sum * &sum), &variance_divisor)?,
    })
}

/// Rounds half away from zero. Returns `None` if `divisor`, which is not negative, is zero.
fn divide(dividend: &BigInt, divisor: &BigInt) -> Result<Option<Amount>> {
    if *divisor == BigInt::ZERO {
        return Ok(None);
    }
    let half = if *dividend < BigInt::ZERO { -divisor } else { divisor.clone() };
    let quotient = i128::try_from((dividend * 2 + half) / (divisor * 2));
    quotient.map(|units| Some(Amount(units))).map_err(|_| Error::invalid_request("measures: the variance is too large"))
}
