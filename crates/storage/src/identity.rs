//! The order of events that share a user, a timestamp and a type.

use std::cmp::Ordering;

use userseq_model::{Id, StoredDecimal};

use crate::{Result, Section, StoredId, StoredText, StoredValue};

/// A non-null property value, as derived ids compare it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Scalar<'a> {
    /// In millionths, so that an identity changes neither when integers widen nor with further decimal places.
    Number(i128),
    Text(StoredText<'a>),
}

/// Orders two rows of any runs that have the same user, timestamp and type. `Equal` means the same identity.
///
/// Derived ids are ordered by the rows' non-null (name, value) pairs in name order, then by occurrence.
#[inline]
pub fn compare_event_ids(left: (Section, usize), right: (Section, usize)) -> Result<Ordering> {
    let (left_id, right_id) = (left.0.read_event_id(left.1)?, right.0.read_event_id(right.1)?);
    match (left_id, right_id) {
        (StoredId::Plain(Id::Derived(_)), StoredId::Plain(Id::Derived(_))) => {
            Ok(compare_values(left, right)?.then(left_id.cmp(&right_id)))
        }
        _ => Ok(left_id.cmp(&right_id)),
    }
}

fn compare_values(left: (Section, usize), right: (Section, usize)) -> Result<Ordering> {
    let (mut left_pairs, mut right_pairs) = (iter_pairs(left.0, left.1), iter_pairs(right.0, right.1));
    loop {
        let (left_pair, right_pair) = (left_pairs.next().transpose()?, right_pairs.next().transpose()?);
        let ordering = left_pair.cmp(&right_pair);
        if ordering.is_ne() || left_pair.is_none() {
            return Ok(ordering);
        }
    }
}

/// Iterates over the non-null (name, value) pairs of `row` in name order.
fn iter_pairs(section: Section<'_>, row: usize) -> impl Iterator<Item = Result<(&str, Scalar<'_>)>> {
    section.iter_values(row).map(move |pair| {
        let (index, value) = pair?;
        let scalar = match value {
            StoredValue::Text(text) => Scalar::Text(text),
            StoredValue::Integer(integer) => Scalar::Number(StoredDecimal::from_integer(integer).to_millionths()),
            StoredValue::Decimal(decimal) => Scalar::Number(decimal.to_millionths()),
        };
        Ok((section.get_property(index).name.as_str(), scalar))
    })
}
