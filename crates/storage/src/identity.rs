//! The order of events that share a user, a timestamp and a type.

use std::cmp::Ordering;

use userseq_model::{Id, PropertyType, StoredDecimal};

use crate::{IdBuffer, Result, Section};

/// A non-null property value, borrowed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Scalar<'a> {
    /// In millionths, so that an identity changes neither when integers widen nor with further decimal places.
    Number(i128),
    Text(&'a str),
}

impl Scalar<'_> {
    /// Converts the `value` and `extension` of a row of a numeric or boolean column.
    #[inline]
    pub fn from_number(number: StoredDecimal, property_type: PropertyType) -> Self {
        let is_decimal = property_type == PropertyType::Decimal;
        Self::Number(if is_decimal { number } else { StoredDecimal::from_integer(number.value) }.to_millionths())
    }
}

/// Orders two rows of any runs that have the same user, timestamp and type. `Equal` means the same identity.
///
/// Derived ids are ordered by the rows' non-null (name, value) pairs in name order, then by occurrence.
#[inline]
pub fn compare_event_ids(left: (Section, usize), right: (Section, usize)) -> Result<Ordering> {
    let [left_buffer, right_buffer] = &mut [IdBuffer::default(); 2];
    let left_id = left.0.event_ids()?.get(left.1, left_buffer);
    let right_id = right.0.event_ids()?.get(right.1, right_buffer);
    match (left_id, right_id) {
        (Id::Derived(_), Id::Derived(_)) => Ok(compare_values(left, right)?.then(left_id.cmp(&right_id))),
        _ => Ok(left_id.cmp(&right_id)),
    }
}

fn compare_values(left: (Section, usize), right: (Section, usize)) -> Result<Ordering> {
    let (mut left_pairs, mut right_pairs) = (iter_pairs(left.0, left.1), iter_pairs(right.0, right.1));
    loop {
        let (left_pair, right_pair) = (left_pairs.next().transpose()?, right_pairs.next().transpose()?);
        if left_pair != right_pair || left_pair.is_none() {
            return Ok(left_pair.cmp(&right_pair));
        }
    }
}

/// Iterates over the non-null (name, value) pairs of `row` in name order.
fn iter_pairs(section: Section<'_>, row: usize) -> impl Iterator<Item = Result<(&str, Scalar<'_>)>> {
    let run = section.run;
    section.descriptor.rows.properties.iter().filter_map(move |descriptor| {
        let property = &run.footer.dictionaries.properties[descriptor.index].property;
        let read_value = || {
            let view = descriptor.read(&run.container)?;
            Ok(match (property.property_type, view.values.get(row)) {
                (PropertyType::String, ..=0) => None,
                (PropertyType::String, code) => {
                    Some(Scalar::Text(run.dictionary(descriptor.index)?.get(code as usize - 1)))
                }
                (property_type, _) => view.get_decimal(row).map(|number| Scalar::from_number(number, property_type)),
            })
        };
        Some(read_value().transpose()?.map(|value| (property.name.as_str(), value)))
    })
}
