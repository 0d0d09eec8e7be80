//! The ids of events that have no `event_id`: where the row came from, and which of that source's rows it is.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::Error;

/// The column in which exports and backups carry a [`GeneratedId`].
pub const GENERATED_ID_COLUMN: &str = "_generated_id";

/// A hash of what rows were read from, such as the content of a file, the key of a batch or a Kafka partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SourceId(pub u64);

impl SourceId {
    /// That of [`GeneratedId::from_occurrence`].
    pub const UNASSIGNED: Self = Self(0);
    /// In a run, stands for [`Self::from_migrated_values`] of its row's values.
    pub const EXACT_VALUES: Self = Self(1);
    /// The same, with decimals rounded to six places.
    pub const ROUNDED_VALUES: Self = Self(2);
    /// In a stored column of sources, marks a row that has an `event_id`.
    pub const EXPLICIT: Self = Self(3);
    /// The least source that is a hash. The others never leave storage.
    const MIGRATED_FLAG: u64 = 1 << 62;
    const WRITER_FLAG: u64 = 1 << 63;
    /// The two bits after [`Self::WRITER_FLAG`] have the kind of the source. They are 0 for a batch without a key, a Kafka
    /// partition or a producer.
    const KIND_MASK: u64 = 3 << 61;
    const KEYED_BATCH_KIND: u64 = 1 << 61;
    const STREAM_KIND: u64 = 2 << 61;
    const FILE_KIND: u64 = 3 << 61;
    /// The bits of a batch's source that depend on its idempotency key.
    const BATCH_KEY_MASK: u64 = (1 << 41) - 1;

    /// Returns the source of a row of formats 1 to 4 whose values have `hash`.
    pub fn from_migrated_values(hash: u64) -> Self {
        Self(hash >> 2 | Self::MIGRATED_FLAG)
    }

    /// Returns whether the source is from [`Self::from_migrated_values`].
    #[inline]
    pub fn is_migrated(self) -> bool {
        (Self::MIGRATED_FLAG..Self::WRITER_FLAG).contains(&self.0)
    }

    /// Hashes `parts`, the first of which should name the kind of source. The result is stored, and must never change.
    pub fn from_parts(parts: &[&[u8]]) -> Self {
        let mut hasher = Xxh3Default::new();
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes());
            hasher.update(part);
        }
        Self(hasher.digest() & !Self::KIND_MASK | Self::WRITER_FLAG)
    }

    /// Like [`Self::from_parts`], for the rows of a bulk load.
    pub fn from_file_parts(parts: &[&[u8]]) -> Self {
        Self(Self::from_parts(parts).0 | Self::FILE_KIND)
    }

    /// Like [`Self::from_parts`], for the identical rows of a stream, which are numbered from 0.
    pub fn from_stream_parts(parts: &[&[u8]]) -> Self {
        Self(Self::from_parts(parts).0 | Self::STREAM_KIND)
    }

    /// Returns the source of this batch under the idempotency `key`. It has the same [prefix](Self::get_batch_prefix).
    pub fn with_batch_key(self, key: &str) -> Self {
        let key_bits = Self::from_parts(&[&self.0.to_le_bytes(), key.as_bytes()]).0 & Self::BATCH_KEY_MASK;
        Self(self.0 & !Self::BATCH_KEY_MASK | Self::KEYED_BATCH_KIND | key_bits)
    }

    /// Returns the 20 bits that the sources of one batch share under any idempotency key, or none.
    pub fn get_batch_prefix(self) -> u64 {
        (self.0 & !(Self::WRITER_FLAG | Self::KIND_MASK)) >> Self::BATCH_KEY_MASK.count_ones()
    }

    /// Returns whether a writer of this release or a later one has generated the source.
    pub fn is_from_writer(self) -> bool {
        self.0 >= Self::WRITER_FLAG
    }

    /// Returns whether the source is from [`Self::from_file_parts`].
    pub fn is_file(self) -> bool {
        self.is_from_writer() && self.0 & Self::KIND_MASK == Self::FILE_KIND
    }

    /// Returns whether the source is from [`Self::from_stream_parts`].
    pub fn is_stream(self) -> bool {
        self.is_from_writer() && self.0 & Self::KIND_MASK == Self::STREAM_KIND
    }

    /// Returns whether the source is from [`Self::with_batch_key`].
    pub fn is_keyed_batch(self) -> bool {
        self.is_from_writer() && self.0 & Self::KIND_MASK == Self::KEYED_BATCH_KIND
    }
}

/// Tells an event without an `event_id` from the others of its user, timestamp and type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GeneratedId {
    /// What the row was read from.
    pub source: SourceId,
    /// Distinct among the rows of `source` that share a user, a timestamp and a type. It is below 2^62 once stored.
    pub number: u64,
}

impl GeneratedId {
    /// See [`Id::MISSING`](crate::Id::MISSING).
    pub const MISSING: Self = Self::from_occurrence(0);
    const POSITION_FLAG: u64 = 1 << 62;

    /// Returns the provisional id of the row of a bulk load at `position` in `source`. The load replaces the position by
    /// its rank among the source's rows of the same user, timestamp and type, which is mostly 0 and so takes no space.
    #[inline]
    pub fn from_position(source: SourceId, position: u64) -> Self {
        Self { source, number: position | Self::POSITION_FLAG }
    }

    /// Returns whether the id is from [`Self::from_position`].
    #[inline]
    pub fn is_position(self) -> bool {
        self.number >= Self::POSITION_FLAG
    }

    /// Returns the id that formats 1 to 4 store: the index of a row among those with the same values.
    #[inline]
    pub const fn from_occurrence(occurrence: u32) -> Self {
        Self { source: SourceId::UNASSIGNED, number: occurrence as u64 }
    }
}

impl fmt::Display for GeneratedId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{}", self.source.0, self.number)
    }
}

impl FromStr for GeneratedId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse_id = || {
            let (source, number) = text.split_once('-').filter(|(source, _)| source.len() == 16)?;
            Some(Self { source: SourceId(u64::from_str_radix(source, 16).ok()?), number: number.parse().ok()? })
        };
        parse_id().filter(|id| !id.is_position() && id.source.0 >= SourceId::MIGRATED_FLAG).ok_or_else(|| {
            Error::invalid_request(format!(
                "{text:?} is not a generated id of an export, which has 16 hexadecimal digits, a hyphen and a number"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Id, IdColumn};

    #[test]
    fn an_id_equals_its_parsed_spelling() {
        let id = GeneratedId { source: SourceId::from_parts(&[b"file", b"content"]), number: 12 };
        assert_eq!(id.to_string().parse::<GeneratedId>().unwrap(), id);
        for text in
            ["", "12", "ab-1", "0000000000000003-1", "800000000000000g-1", "8000000000000000-4611686018427387904"]
        {
            assert!(text.parse::<GeneratedId>().is_err(), "{text:?}");
        }
    }

    #[test]
    fn a_source_depends_on_the_boundaries_of_its_parts() {
        assert_ne!(SourceId::from_parts(&[b"topic1", b"1"]), SourceId::from_parts(&[b"topic", b"11"]));
    }

    #[test]
    fn only_missing_ids_are_assigned() {
        let [exported, source] = [b"a", b"b"].map(|name| SourceId::from_parts(&[name]));
        let create_id = |source, number| Id::Generated(GeneratedId { source, number });
        let mut column = IdColumn::default();
        [Id::Integer(7), create_id(exported, 0), Id::MISSING].into_iter().for_each(|id| column.push(id));
        column.assign_numbers(source, 10);
        let expected = [Id::Integer(7), create_id(exported, 0), create_id(source, 12)];
        assert_eq!([0, 1, 2].map(|row| column.get(row)), expected);
    }
}
