//! What is compared of a tie, and the rules by which it repeats another.

use std::cmp::Reverse;
use std::ops::{BitOr, BitOrAssign, Range};

use userseq_model::{DeclaredKey, IdentityPrecision, SourceId, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use super::RepeatRules;
use crate::Result;
use crate::duplicates::Side;
use crate::duplicates::tie_index::{MIN_INDEXED_ROW_COUNT, SpanIndexes};
use crate::identity::{Fingerprint, IdentityReader, RowIdentity, ValueHasher};

/// What identifies a row. The last five are the kinds of generated ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Kind {
    KeyAndEventId,
    Key,
    EventId,
    /// Of a batch without an idempotency key, a Kafka partition or a producer.
    Message,
    KeyedBatch,
    Stream,
    File,
    Migrated,
}

/// What a repeat has in common with the earlier row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Rule {
    EventId,
    /// Its values, and the content of its batch.
    Batch,
    Values,
    /// Its values to six decimal places, which is what releases up to 0.3.0 stored.
    RoundedValues,
    /// The same, in the properties for which both have a value.
    SharedValues,
}

impl Rule {
    pub const VALUE_RULES: [Self; 4] = [Self::Batch, Self::Values, Self::RoundedValues, Self::SharedValues];
}

impl Kind {
    pub const ALL: [Self; 8] = {
        use Kind::*;
        [KeyAndEventId, Key, EventId, Message, KeyedBatch, Stream, File, Migrated]
    };

    pub fn read(reader: &IdentityReader, row: usize) -> Result<Self> {
        let id = reader.read_event_id(row)?.to_generated();
        Ok(match (reader.has_key(row)?, id.map(|id| id.source)) {
            (true, None) => Self::KeyAndEventId,
            (true, Some(_)) => Self::Key,
            (false, None) => Self::EventId,
            (false, Some(source)) if source.is_keyed_batch() => Self::KeyedBatch,
            (false, Some(source)) if source.is_stream() => Self::Stream,
            (false, Some(source)) if source.is_file() => Self::File,
            (false, Some(source)) if source.is_from_writer() => Self::Message,
            (false, Some(_)) => Self::Migrated,
        })
    }

    /// Returns the rule by which a row of this kind at `timestamp` repeats one of `earlier_kind`.
    pub fn find_rule(self, earlier_kind: Self, rules: Option<RepeatRules>, timestamp: Timestamp) -> Option<Rule> {
        use Kind::*;
        if let (KeyAndEventId, EventId) | (EventId, KeyAndEventId) = (self, earlier_kind) {
            return Some(Rule::EventId);
        }
        let RepeatRules { append, loaded_until, .. } = rules?;
        match (self, earlier_kind) {
            // Such a new row is from an export, or from the log of an earlier release.
            (File | Migrated, _) => None,
            (Message, KeyedBatch) | (KeyedBatch, Message) => Some(Rule::Batch),
            (Message | KeyedBatch | Stream, Migrated) => Some(Rule::RoundedValues),
            _ if append => None,
            (Stream, Message | KeyedBatch | Stream) | (Message | KeyedBatch, Stream) => Some(Rule::Values),
            (Message | KeyedBatch | Stream, File) => Some(Rule::SharedValues),
            _ if Some(timestamp) >= loaded_until => None,
            (Message | KeyedBatch | Stream, KeyAndEventId | Key | EventId)
            | (KeyAndEventId | Key | EventId, File | Migrated)
            | (Key, EventId)
            | (EventId, Key) => Some(Rule::SharedValues),
            _ => None,
        }
    }
}

/// A set of kinds, with one bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::duplicates) struct Kinds(u8);

impl From<Kind> for Kinds {
    fn from(kind: Kind) -> Self {
        Self(1 << kind as u8)
    }
}

impl FromIterator<Kind> for Kinds {
    fn from_iter<I: IntoIterator<Item = Kind>>(kinds: I) -> Self {
        kinds.into_iter().map(Self::from).fold(Self::default(), Self::bitor)
    }
}

impl BitOr for Kinds {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Kinds {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl Kinds {
    /// Returns at least the kinds of the visible ones of `rows`, which `reader` reads under `key`. A large span is read only once.
    pub(super) fn read(side: Side, reader: &IdentityReader, rows: &Range<usize>, key: &DeclaredKey) -> Result<Self> {
        if rows.len() < MIN_INDEXED_ROW_COUNT {
            return side.iter_visible_rows(rows.clone()).map(|row| Kind::read(reader, row)).collect();
        }
        let indexes = SpanIndexes::find(side, rows, key);
        if let Some(&kinds) = indexes.kinds.get() {
            return Ok(kinds);
        }
        let kinds = rows.clone().map(|row| Kind::read(reader, row)).collect::<Result<_>>()?;
        Ok(*indexes.kinds.get_or_init(|| kinds))
    }

    pub(super) fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(super) fn contains(self, kind: Kind) -> bool {
        self.0 & Self::from(kind).0 != 0
    }

    #[inline]
    pub(super) fn iter(self) -> impl Iterator<Item = Kind> {
        Kind::ALL.into_iter().filter(move |&kind| self.contains(kind))
    }

    /// Returns whether a row of one of these kinds may repeat a row of one of `earlier_kinds`.
    #[inline]
    pub(super) fn has_rule(self, earlier_kinds: Self, rules: Option<RepeatRules>, timestamp: Timestamp) -> bool {
        !self.is_empty()
            && self
                .iter()
                .any(|kind| earlier_kinds.iter().any(|other| kind.find_rule(other, rules, timestamp).is_some()))
    }
}

/// The hashes of the name and of the rounded value of each non-null property, sorted.
pub(super) type Pairs = Vec<[u64; 2]>;

pub(super) fn read_pairs(reader: &IdentityReader, row: usize) -> Result<Pairs> {
    let mut pairs = Pairs::new();
    for pair in reader.rows.iter_pairs(row, IdentityPrecision::Rounded) {
        let ((name, value), mut hasher) = (pair?, ValueHasher::default());
        hasher.add_text(name);
        let name_hash = hasher.finish()[0];
        hasher.add_scalar(value);
        pairs.push([name_hash, hasher.finish()[0]]);
    }
    pairs.sort_unstable();
    Ok(pairs)
}

/// Returns whether no property has one value in `left` and another in `right`.
pub(super) fn are_compatible(left: &Pairs, right: &Pairs) -> bool {
    let find_value = |name| right.binary_search_by_key(&name, |pair| pair[0]).ok().map(|index| right[index][1]);
    left.iter().all(|&[name, value]| find_value(name).is_none_or(|other| other == value))
}

/// A hash of the kind of some rows, and of what a rule compares of them.
pub(super) type Class = u64;

#[derive(Clone, Copy)]
pub(super) struct Tie {
    pub kind: Kind,
    /// The number of its non-null properties.
    value_count: u32,
    /// The identity that it would have without a key.
    id: RowIdentity,
    exact_hash: u64,
    /// A hash of its values to six decimal places.
    pub rounded_hash: u64,
}

impl Tie {
    /// Reads `row`, which has `kind`. Its values are left out unless `reads_values`.
    pub fn read(reader: &IdentityReader, row: usize, kind: Kind, reads_values: bool) -> Result<Self> {
        let id = RowIdentity::from_id(reader.read_event_id(row)?);
        let mut tie = Self { kind, value_count: 0, id, exact_hash: 0, rounded_hash: 0 };
        if reads_values {
            let hash_values = |precision| {
                let mut hasher = ValueHasher::default();
                reader.rows.hash_pairs(row, precision, &mut hasher).map(|()| hasher.finish()[0])
            };
            (tie.exact_hash, tie.rounded_hash) =
                (hash_values(IdentityPrecision::Exact)?, hash_values(IdentityPrecision::Rounded)?);
            tie.value_count = reader.rows.iter_values(row).count() as u32;
        }
        Ok(tie)
    }

    pub fn get_event_id(&self) -> Option<Fingerprint> {
        if let RowIdentity::Explicit(event_id) = self.id { Some(event_id) } else { None }
    }

    /// Returns the source, if the row has neither a key nor an `event_id`.
    pub fn get_source(&self) -> Option<SourceId> {
        match self.id {
            RowIdentity::Generated(id) if self.kind != Kind::Key => Some(id.source),
            _ => None,
        }
    }

    /// Returns the number of the row in its [source](Self::get_source), or 0 without one.
    pub fn get_number(&self) -> u64 {
        match self.id {
            RowIdentity::Generated(id) if self.kind != Kind::Key => id.number,
            _ => 0,
        }
    }

    /// Returns the class of the rows of `kind` that equal this one under `rule`.
    pub fn get_class(&self, kind: Kind, rule: Rule) -> Class {
        let [hash, detail] = match rule {
            Rule::EventId => unreachable!("an event_id has no class"),
            Rule::Batch => [self.exact_hash, self.get_source().map_or(0, SourceId::get_batch_prefix) << 2 | 1],
            Rule::Values => [self.exact_hash, 2],
            Rule::RoundedValues | Rule::SharedValues => [self.rounded_hash, 3],
        };
        xxh3_64([hash, detail, kind as u64].map(u64::to_le_bytes).as_flattened())
    }

    /// Returns the class of the identical rows of its own stream, if it is from one.
    pub fn get_stream_class(&self) -> Option<Class> {
        let source = self.get_source().filter(|_| self.kind == Kind::Stream)?;
        Some(xxh3_64([self.exact_hash, source.0].map(u64::to_le_bytes).as_flattened()))
    }

    /// Returns whether every rule that compares values treats the two alike as earlier rows.
    pub fn has_classes_of(&self, other: &Self) -> bool {
        (self.kind, self.get_source(), self.exact_hash) == (other.kind, other.get_source(), other.exact_hash)
    }

    /// Orders the rows of one origin by source. Those with more values match fewer rows, and so choose first.
    pub fn get_sort_key(&self) -> impl Ord + use<> {
        (
            self.get_source(),
            self.kind,
            Reverse(self.value_count),
            self.exact_hash,
            self.get_number(),
            self.get_event_id(),
        )
    }
}
