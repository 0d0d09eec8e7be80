//! Turns a condition on a number or a boolean into ranges of stored values.

use std::ops::RangeInclusive;

use userseq_model::query::{Condition, Predicate};
use userseq_model::{Amount, PropertyType, Value};
use userseq_storage::PropertyView;

use super::filter::RowTest;

/// The values in the sorted `ranges`; or, if `is_negated`, all others and null.
pub(super) struct AcceptedNumbers {
    ranges: Vec<RangeInclusive<i64>>,
    /// The same ranges in trillionths, for decimals that have extensions.
    amount_ranges: Vec<RangeInclusive<i128>>,
    is_negated: bool,
}

impl AcceptedNumbers {
    pub fn new(condition: &Condition) -> Self {
        Self {
            ranges: build_stored_ranges(&condition.predicate, condition.field.property_type),
            amount_ranges: build_number_ranges(&condition.predicate, 1),
            is_negated: matches!(condition.predicate, Predicate::NotIn(_) | Predicate::IsNull),
        }
    }

    /// Returns the accepted values, unless null is among them.
    pub fn get_ranges(&self) -> Option<&[RangeInclusive<i64>]> {
        (!self.is_negated).then_some(&self.ranges)
    }

    pub fn build_test<'a>(&'a self, property: PropertyView<'a>) -> RowTest<'a> {
        let test = if property.has_extensions() {
            RowTest::Decimals { decimals: property, ranges: &self.amount_ranges }
        } else {
            let is_valid = RowTest::from_ranges(property.validity, &[1..=1]);
            RowTest::all([is_valid, RowTest::from_ranges(property.values, &self.ranges)])
        };
        if self.is_negated { test.negate() } else { test }
    }
}

/// Returns the stored values that pass `predicate`, or for `NotIn` and `IsNull` those that fail it.
fn build_stored_ranges(predicate: &Predicate, property_type: PropertyType) -> Vec<RangeInclusive<i64>> {
    let unit = if property_type == PropertyType::Decimal { Amount::from_millionths(1).0 } else { Amount::SCALE };
    let clamp = |range: RangeInclusive<i128>| {
        let (min, max) = (*range.start().max(&i64::MIN.into()), *range.end().min(&i64::MAX.into()));
        (min <= max).then_some(min as i64..=max as i64)
    };
    build_number_ranges(predicate, unit).into_iter().filter_map(clamp).collect()
}

/// Like [`build_stored_ranges`], in multiples of `unit` trillionths.
fn build_number_ranges(predicate: &Predicate, unit: i128) -> Vec<RangeInclusive<i128>> {
    let get_amount = |operand: &Value| {
        operand.to_amount().map_or(i128::from(*operand == Value::Boolean(true)) * unit, |amount| amount.0)
    };
    let round_down = |operand: &Value| get_amount(operand).div_euclid(unit);
    let round_up = |operand: &Value| -(-get_amount(operand)).div_euclid(unit);
    let bounds = match predicate {
        Predicate::In(operands) | Predicate::NotIn(operands) => {
            operands.iter().map(|operand| (round_up(operand), round_down(operand))).collect()
        }
        Predicate::Less(operand) => vec![(i128::MIN, round_up(operand) - 1)],
        Predicate::LessOrEqual(operand) => vec![(i128::MIN, round_down(operand))],
        Predicate::Greater(operand) => vec![(round_down(operand) + 1, i128::MAX)],
        Predicate::GreaterOrEqual(operand) => vec![(round_up(operand), i128::MAX)],
        Predicate::IsNull | Predicate::IsNotNull => vec![(i128::MIN, i128::MAX)],
        Predicate::Contains(_) | Predicate::StartsWith(_) | Predicate::Regex(_) => Vec::new(),
    };
    let mut ranges: Vec<_> = bounds.into_iter().filter(|(min, max)| min <= max).map(|(min, max)| min..=max).collect();
    ranges.sort_by_key(|range| *range.start());
    ranges
}
