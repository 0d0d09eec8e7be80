//! The order of events that share a user, a timestamp and a type.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use userseq_model::{Amount, Id, IdentityPrecision, OwnedId, PrecisionMap, StoredDecimal};

use crate::format::{ColumnDescriptor, Container, Dictionaries, RowColumns};
use crate::{Result, Section, StoredId, StoredText, StoredValue, TextBuffer};

/// A non-null property value, as derived ids compare it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub(crate) enum Scalar<T> {
    /// In trillionths, so that a key changes neither when integers widen, nor when a provisional precision becomes exact
    /// between two pages of an export.
    Number(i128),
    Text(T),
}

impl<T> Scalar<T> {
    fn from_value<'a>(
        value: StoredValue<'a>,
        precision: IdentityPrecision,
        convert_text: impl FnOnce(StoredText<'a>) -> T,
    ) -> Self {
        let convert_number = |decimal: StoredDecimal| match precision {
            IdentityPrecision::Rounded => Self::Number(Amount::from_millionths(decimal.to_millionths()).0),
            IdentityPrecision::Exact => Self::Number(decimal.to_amount().0),
        };
        match value {
            StoredValue::Text(text) => Self::Text(convert_text(text)),
            StoredValue::Integer(integer) => convert_number(StoredDecimal::from_integer(integer)),
            StoredValue::Decimal(decimal) => convert_number(decimal),
        }
    }
}

/// An event id that refers to no container. It has the order of [`compare_event_ids`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub(crate) enum IdKey {
    /// The non-null (name, value) pairs in name order, and the occurrence.
    Derived(Vec<(String, Scalar<String>)>, u32),
    Explicit(OwnedId),
}

impl IdKey {
    /// Reads the key of `row` of a section or a slice.
    pub fn read(
        container: &Container,
        dictionaries: &Dictionaries,
        (columns, entry_offsets): (&RowColumns, &ColumnDescriptor),
        row: usize,
        precision: IdentityPrecision,
    ) -> Result<Self> {
        let occurrence = match columns.read_event_id(container, row)? {
            StoredId::Plain(Id::Generated(id)) => id.number as u32,
            id => return Ok(Self::Explicit(id.into())),
        };
        let mut pairs = Vec::new();
        for descriptor in &columns.properties {
            if let Some(value) = descriptor.read_value(container, dictionaries, entry_offsets, row)? {
                let scalar =
                    Scalar::from_value(value, precision, |text| text.spell(&mut TextBuffer::default()).to_owned());
                pairs.push((dictionaries.properties[descriptor.index].property.name.clone(), scalar));
            }
        }
        pairs.sort_unstable();
        Ok(Self::Derived(pairs, occurrence))
    }

    /// Returns the key of the first occurrence.
    pub fn clear_occurrence(self) -> Self {
        if let Self::Derived(pairs, _) = self { Self::Derived(pairs, 0) } else { self }
    }
}

/// Orders two rows of any runs that have the same user, timestamp and type. `Equal` means the same identity.
///
/// Derived ids are ordered by the rows' non-null (name, value) pairs in name order, then by occurrence.
#[inline]
pub fn compare_event_ids(left: (Section, usize), right: (Section, usize)) -> Result<Ordering> {
    let (left_id, right_id) = (left.0.read_event_id(left.1)?, right.0.read_event_id(right.1)?);
    match (left_id, right_id) {
        (StoredId::Plain(Id::Generated(_)), StoredId::Plain(Id::Generated(_))) => {
            Ok(compare_values(left, right)?.then(left_id.cmp(&right_id)))
        }
        _ => Ok(left_id.cmp(&right_id)),
    }
}

/// Returns the precision with which two rows of one user, timestamp and type are compared.
#[inline]
pub(crate) fn get_precision(left: (Section, usize), right: (Section, usize)) -> Result<IdentityPrecision> {
    let [left_map, right_map] = [left.0, right.0].map(|section| &section.run().container.precision);
    Ok(match if left_map.is_provisional() { right_map } else { left_map } {
        PrecisionMap::Uniform(precision) => *precision,
        map => {
            let (section, run) = (left.0, left.0.run());
            let timestamp = run.container.read_value(&section.descriptor.rows.timestamps, left.1)?;
            map.get_precision(&run.event_types()[section.type_code() as usize], timestamp)
        }
    })
}

fn compare_values(left: (Section, usize), right: (Section, usize)) -> Result<Ordering> {
    let precision = get_precision(left, right)?;
    let (mut left_pairs, mut right_pairs) = (iter_pairs(left, precision), iter_pairs(right, precision));
    loop {
        let (left_pair, right_pair) = (left_pairs.next().transpose()?, right_pairs.next().transpose()?);
        let ordering = left_pair.cmp(&right_pair);
        if ordering.is_ne() || left_pair.is_none() {
            return Ok(ordering);
        }
    }
}

/// Iterates over the non-null (name, value) pairs of `row` in name order.
fn iter_pairs(
    (section, row): (Section<'_>, usize),
    precision: IdentityPrecision,
) -> impl Iterator<Item = Result<(&str, Scalar<StoredText<'_>>)>> {
    section.iter_values(row).map(move |pair| {
        let (index, value) = pair?;
        Ok((section.get_property(index).name.as_str(), Scalar::from_value(value, precision, |text| text)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_of_up_to_six_places_has_one_key_at_both_precisions() {
        let decimal = StoredValue::Decimal(StoredDecimal::from_millionths(-12));
        for value in [StoredValue::Integer(7), StoredValue::Integer(i64::MIN), decimal] {
            let create_key = |precision| Scalar::from_value(value, precision, |_| ());
            assert_eq!(create_key(IdentityPrecision::Rounded), create_key(IdentityPrecision::Exact));
        }
    }
}
