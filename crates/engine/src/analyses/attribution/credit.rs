//! Credit in fixed point, so that sums have the same bits in any order, and its conversion to result rows.

use std::ops::AddAssign;

use userseq_model::query::{Attribution, Field};
use userseq_model::{Amount, AttributionRow, Credit, Error, ErrorCode, Query, QueryResult, Result};

use super::super::{grow_to, to_amount};
use crate::control::get_heap_bytes;
use crate::group_table::{GroupTable, add_counters};
use crate::scan::GroupSums;
use crate::scan::simd::round_to_integer;

/// The fraction bits of a number of conversions, and of a value in the property's stored unit.
const FRACTION_BITS: [u32; 2] = [64, 48];
/// Values must add up to less than this, in absolute terms, for their fixed-point sums not to overflow.
const MAX_VALUE_SUM: i128 = 1 << (126 - FRACTION_BITS[1]);
/// A weighted credit is rounded to this many significant bits, relative to the credit of the weight 1.
const MANTISSA_BITS: i32 = 50;

/// A number of conversions and their value.
#[derive(Clone, Copy, Default)]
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

    /// Rounds counters to the nine places of a result.
    fn round_counters(counters: &[i128], value_field: Option<&Field>) -> Credit {
        let round = |index: usize, unit: Amount| {
            let (fixed, bits) = (counters[index], FRACTION_BITS[index]);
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

    /// Adds `rate` to each of `groups`, which are below `group_count`.
    #[inline]
    pub fn add_equal(&mut self, groups: &[u32], group_count: usize, rate: Rate) {
        let (credits, credit) = (grow_to(&mut self.0, group_count), FixedCredit::from_rate(rate));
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
    all: FixedCredit,
    attributed: FixedCredit,
    absolute_value: i128,
}

impl Totals {
    #[inline]
    pub fn add_user(&mut self, values: impl Iterator<Item = i64>, attributed: FixedCredit) {
        self.attributed += attributed;
        for value in values {
            self.all += FixedCredit::whole(value);
            self.absolute_value += i128::from(value).abs();
        }
    }

    pub fn add_to_sums(&self, sums: &mut GroupSums) {
        let [all, attributed] = [self.all.0, self.attributed.0];
        let unattributed = [0, 1].map(|index| all[index].wrapping_sub(attributed[index]));
        add_counters(&mut sums.totals, &[all[0], all[1], unattributed[0], unattributed[1], self.absolute_value]);
    }
}

/// Builds the rows from two counters per model and group, and from the counters of [`Totals`].
pub(crate) fn build_result(
    query: &Query,
    attribution: &Attribution,
    mut table: GroupTable,
    mut totals: Vec<i128>,
) -> Result<QueryResult> {
    totals.resize(5, 0);
    let value_field = attribution.value.as_ref();
    if let Some(field) = value_field.filter(|_| totals[4] >= MAX_VALUE_SUM) {
        let message =
            format!("value: the sum of {:?} exceeds the limit of {}", field.name, to_amount(MAX_VALUE_SUM, field));
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    if query.breakdown.is_empty() {
        table.ensure_total_row(2 * attribution.models.len());
    }
    let (mut rows, mut truncated) = (Vec::new(), false);
    for (index, &model) in attribution.models.iter().enumerate() {
        let get_credit = |counters: &[i128]| FixedCredit::round_counters(&counters[2 * index..], value_field);
        let (ranked_rows, is_truncated) = table.rank_rows(&query.breakdown, query.limit, |counters| {
            let credit = get_credit(counters);
            (credit != Credit::default() || query.breakdown.is_empty()).then_some(credit.conversions.0)
        });
        truncated |= is_truncated;
        rows.extend(ranked_rows.into_iter().map(|row| {
            let Credit { conversions, value } = get_credit(row.counters);
            AttributionRow { model, group: row.group, conversions, value }
        }));
    }
    let [total, unattributed] = [0, 2].map(|offset| FixedCredit::round_counters(&totals[offset..], value_field));
    Ok(QueryResult::Attribution { rows, truncated, total, unattributed })
}
