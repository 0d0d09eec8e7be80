//! What is compared of a tie, and the rules by which it repeats another.

use std::cmp::{Ordering, Reverse};

use userseq_model::{GeneratedId, IdentityPrecision, SourceId, Timestamp};

use super::RepeatRules;
use crate::Result;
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

impl Kind {
    pub const ALL: [Self; 8] = {
        use Kind::*;
        [KeyAndEventId, Key, EventId, Message, KeyedBatch, Stream, File, Migrated]
    };

    pub fn read(reader: &IdentityReader, row: usize) -> Result<Self> {
        let id = reader.rows.columns.read_event_id(reader.rows.container, row)?.to_generated();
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
#[derive(Clone, Copy, Default)]
pub(super) struct Kinds(u8);

impl From<Kind> for Kinds {
    fn from(kind: Kind) -> Self {
        Self(1 << kind as u8)
    }
}

impl Kinds {
    pub const ALL: Self = Self(u8::MAX);

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn insert(&mut self, kind: Kind) {
        self.0 |= Self::from(kind).0;
    }

    /// Returns whether a row of one of these kinds may repeat a row of one of `earlier_kinds`.
    #[inline]
    pub fn has_rule(self, earlier_kinds: Self, rules: Option<RepeatRules>, timestamp: Timestamp) -> bool {
        let iter_kinds = |kinds: Self| Kind::ALL.into_iter().filter(move |&kind| kinds.0 & Self::from(kind).0 != 0);
        !self.is_empty()
            && iter_kinds(self)
                .any(|kind| iter_kinds(earlier_kinds).any(|other| kind.find_rule(other, rules, timestamp).is_some()))
    }
}

/// The hashes of the name and of the rounded value of each non-null property, sorted.
pub(super) type Pairs = Vec<[u64; 2]>;

pub(super) struct Tie {
    pub kind: Kind,
    pub event_id: Option<Fingerprint>,
    /// The source, if the row has neither a key nor an `event_id`.
    pub source: Option<SourceId>,
    pub number: u64,
    pub pairs: Pairs,
    exact_hash: u64,
    rounded_hash: u64,
}

impl Tie {
    /// Reads `row`, which has `kind`. Its values are left out unless `reads_values`.
    pub fn read(reader: &IdentityReader, row: usize, kind: Kind, reads_values: bool) -> Result<Self> {
        let id = RowIdentity::from_id(reader.rows.columns.read_event_id(reader.rows.container, row)?);
        let mut tie =
            Self { kind, event_id: None, source: None, number: 0, pairs: Pairs::new(), exact_hash: 0, rounded_hash: 0 };
        match id {
            RowIdentity::Explicit(event_id) => tie.event_id = Some(event_id),
            RowIdentity::Generated(GeneratedId { source, number }) if kind != Kind::Key => {
                (tie.source, tie.number) = (Some(source), number);
            }
            _ => {}
        }
        if reads_values {
            let hash_values = |precision| {
                let mut hasher = ValueHasher::default();
                reader.rows.hash_pairs(row, precision, &mut hasher).map(|()| hasher.finish()[0])
            };
            (tie.exact_hash, tie.rounded_hash) =
                (hash_values(IdentityPrecision::Exact)?, hash_values(IdentityPrecision::Rounded)?);
            for pair in reader.rows.iter_pairs(row, IdentityPrecision::Rounded) {
                let ((name, value), mut hasher) = (pair?, ValueHasher::default());
                hasher.add_text(name);
                let name_hash = hasher.finish()[0];
                hasher.add_scalar(value);
                tie.pairs.push([name_hash, hasher.finish()[0]]);
            }
            tie.pairs.sort_unstable();
        }
        Ok(tie)
    }

    /// Returns a hash of what `rule` compares. For [`Rule::SharedValues`], only rows with the same properties share it.
    pub fn get_hash(&self, rule: Rule) -> Fingerprint {
        match rule {
            Rule::EventId => self.event_id.unwrap_or_default(),
            Rule::Batch => [self.exact_hash, self.source.map_or(0, SourceId::get_batch_prefix) << 2 | 1],
            Rule::Values => [self.exact_hash, 2],
            Rule::RoundedValues | Rule::SharedValues => [self.rounded_hash, 3],
        }
    }

    /// Orders the rows of one origin by source. Those with more values match fewer rows, and so choose first.
    pub fn compare(&self, other: &Self) -> Ordering {
        let get_sort_key =
            |tie: &Self| (tie.source, tie.kind, Reverse(tie.pairs.len()), tie.exact_hash, tie.number, tie.event_id);
        get_sort_key(self).cmp(&get_sort_key(other))
    }

    /// Returns whether no property has one value here and another in `pairs`.
    pub fn agrees_with(&self, pairs: &Pairs) -> bool {
        let find_value = |name| pairs.binary_search_by_key(&name, |pair| pair[0]).ok().map(|index| pairs[index][1]);
        self.pairs.iter().all(|&[name, value]| find_value(name).is_none_or(|other| other == value))
    }
}
