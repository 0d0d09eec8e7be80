//! Detects that a file was read with other event ids or other values of the key.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::IdKind;
use crate::{DeclaredKey, EventBatch, PropertyColumn, StoredDecimal};

/// A hash of the names of the key under which rows were read, and the sum of a hash of each row's key, or else its `event_id`.
/// Both are stored, and must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IdChecksum(u32, u64);

impl IdChecksum {
    /// `row_hashes` has a hash of the user, timestamp and type of each row of `batch`.
    pub fn from_batch(batch: &EventBatch, key: &DeclaredKey, row_hashes: &[u64]) -> Self {
        let get_kind = batch.classify_ids(key);
        let key_columns = Vec::from_iter(key.get_names().iter().filter_map(|name| batch.find_property(name)));
        let hash_id = |(row, &seed): (usize, &u64)| match get_kind(row) {
            IdKind::Generated | IdKind::Assumed => 0,
            IdKind::EventId => xxh3_64_with_seed(&batch.event_ids.get(row).hash_user().to_le_bytes(), seed),
            IdKind::Key | IdKind::KeyAndEventId => {
                key_columns.iter().fold(seed, |seed, column| hash_value(column, row, seed))
            }
        };
        let key_hash = key.get_names().iter().fold(0, |seed, name| xxh3_64_with_seed(name.as_bytes(), seed));
        Self(key_hash as u32, row_hashes.iter().enumerate().map(hash_id).fold(0, u64::wrapping_add))
    }

    /// Returns the checksum of the rows of both, unless they were read under different keys.
    pub fn combine(self, other: Self) -> Option<Self> {
        (self.0 == other.0).then_some(Self(self.0, self.1.wrapping_add(other.1)))
    }

    /// Returns whether the rows are known to have other ids. Those that were read under different keys are comparable only if
    /// `both_lack_key`.
    pub fn differs_from(self, other: Self, both_lack_key: bool) -> bool {
        (both_lack_key || self.0 == other.0) && self.1 != other.1
    }
}

/// An integer has the hash of the decimal that it would be widened to.
fn hash_value(column: &PropertyColumn, row: usize, seed: u64) -> u64 {
    let hash_number = |number: StoredDecimal| xxh3_64_with_seed(&number.to_amount().0.to_le_bytes(), seed);
    let hash = match column {
        PropertyColumn::String(texts) => texts.get(row).map(|text| xxh3_64_with_seed(text.as_bytes(), seed)),
        PropertyColumn::Decimal(numbers) => numbers.get_decimal(row).map(hash_number),
        PropertyColumn::Integer(numbers) | PropertyColumn::Boolean(numbers) => {
            numbers.get(row).map(StoredDecimal::from_integer).map(hash_number)
        }
        PropertyColumn::Sparse(column) => column.find_row(row).map(|index| hash_value(&column.values, index, seed)),
    };
    hash.unwrap_or(seed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Event, OwnedId, PropertyType, Schema, Value};

    fn compute_checksum(event_id: u64, value: Value, key: &[&str]) -> IdChecksum {
        let property_type =
            if matches!(value, Value::Decimal(_)) { PropertyType::Decimal } else { PropertyType::Integer };
        let event = Event {
            user_id: OwnedId::Integer(1),
            timestamp: 0,
            event_type: "click".into(),
            event_id: OwnedId::Integer(event_id),
            properties: [("auction_id".into(), value)].into(),
        };
        let batch =
            EventBatch::from_events(&Schema::with_properties([("auction_id", property_type)]).unwrap(), &[event]);
        IdChecksum::from_batch(&batch, &DeclaredKey::new(key.iter().copied()), &[5])
    }

    #[test]
    fn a_checksum_depends_only_on_the_id_that_identifies_a_row() {
        let key = ["auction_id"];
        let keyed = compute_checksum(1, Value::Integer(7), &key);
        assert_eq!(keyed, compute_checksum(2, Value::from_millionths(7_000_000), &key));
        assert!(keyed.differs_from(compute_checksum(1, Value::Integer(8), &key), false));
        assert!(keyed.differs_from(compute_checksum(1, Value::Null, &key), false));
        let before_key = compute_checksum(1, Value::Integer(7), &[]);
        assert!(!keyed.differs_from(before_key, false));
        assert!(!before_key.differs_from(compute_checksum(1, Value::Null, &key), true));
        assert!(before_key.differs_from(compute_checksum(2, Value::Null, &key), true));
    }

    #[test]
    fn checksums_are_stable() {
        let checksums = [&[][..], &["auction_id"]].map(|key| compute_checksum(1, Value::Integer(7), key));
        assert_eq!(checksums, [IdChecksum(0, 3221050630415313827), IdChecksum(277480975, 17936225401586893005)]);
    }
}
