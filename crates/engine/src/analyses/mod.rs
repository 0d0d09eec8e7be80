//! The analyses. Each implements [`Analysis`](crate::analysis::Analysis), and has a [`Scanner`](crate::scan::Scanner)
//! that folds users into counters.

mod attribution;
mod count;
mod frequency;
mod funnel;
mod lists;
pub(crate) mod paths;
mod retention;

use userseq_model::query::{Field, Interval};
use userseq_model::{Amount, Error, ErrorCode, Period, PropertyType, Query, Result};

use crate::calendar::get_period;
use crate::memory::reserve_charged;

/// Returns `states` with at least `len` elements, since groups may be numbered while a scan runs. The scan fails
/// here if they exceed its [memory budget](crate::memory).
#[inline]
fn grow_to<T: Clone + Default>(states: &mut Vec<T>, len: usize) -> &mut [T] {
    if states.len() < len {
        reserve_charged(states, len);
        states.resize(len, T::default());
    }
    states
}

/// Exchanges the states of two groups, as [`Grouper::align_codes`](crate::scan::Grouper::align_codes) asks.
#[inline]
fn swap_states<T: Clone + Default>(states: &mut Vec<T>, left: usize, right: usize) {
    if !states.is_empty() {
        grow_to(states, left.max(right) + 1).swap(left, right);
    }
}

/// Converts a sum of a numeric `field`, which is in trillionths for a decimal.
fn to_amount(sum: i128, field: &Field) -> Result<Amount> {
    let unit = if field.property_type == PropertyType::Decimal { 1 } else { Amount::SCALE };
    sum.checked_mul(unit).map(Amount).ok_or_else(|| describe_large_sum(field))
}

fn describe_large_sum(field: &Field) -> Error {
    Error::new(ErrorCode::TooLarge, format!("the sum of {:?} exceeds the limit of 1.7e26", field.name))
}

fn name_period(query: &Query, interval: Option<Interval>, ordinal: Option<i32>) -> Option<Period> {
    Some(get_period(interval?, &query.timezone, ordinal?))
}

/// Turns counts of users who stop at each index into counts of users who reach it.
fn accumulate_from_end(counts: &[i128], len: usize) -> Vec<u64> {
    let mut sums: Vec<u64> = counts.iter().map(|count| *count as u64).collect();
    sums.resize(len, 0);
    (1..len).rev().for_each(|index| sums[index - 1] += sums[index]);
    sums
}
