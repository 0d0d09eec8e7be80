//! User ids and event ids. An integer equals its decimal spelling, so every id has one canonical form.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{GeneratedId, SourceId, TextColumn};

const INTEGER_HASH_SEED: u64 = 1;
const TEXT_HASH_SEED: u64 = 2;

/// A canonical id. Generated ids come first; the others are ordered by length, then bytewise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Id<'a> {
    /// The event has no `event_id`. Such events are ordered by their non-null properties, as (name, value) pairs
    /// sorted by name.
    Generated(GeneratedId),
    /// A decimal number below 2^63 without a sign or leading zeros.
    Integer(u64),
    /// Any other text. Construct it with [`Id::parse`].
    Text(&'a str),
}

impl<'a> Id<'a> {
    /// The id of a row without an `event_id`, until its writer [assigns](IdColumn::assign_missing) one.
    pub const MISSING: Self = Self::Generated(GeneratedId::MISSING);

    /// Returns whether the event has no `event_id`.
    #[inline]
    pub fn is_generated(self) -> bool {
        matches!(self, Self::Generated(_))
    }

    /// Returns the canonical form of `text`.
    #[inline]
    pub fn parse(text: &'a str) -> Self {
        let may_be_integer = matches!(text.as_bytes(), [b'0'] | [b'1'..=b'9', ..]);
        match may_be_integer.then(|| text.parse::<i64>()) {
            Some(Ok(value)) => Self::Integer(value as u64),
            _ => Self::Text(text),
        }
    }

    /// Returns the hash that places a user. It is part of the storage format and must never change.
    #[inline]
    pub fn hash_user(self) -> u64 {
        match self {
            Self::Integer(value) => xxh3_64_with_seed(&value.to_le_bytes(), INTEGER_HASH_SEED),
            Self::Text(text) => xxh3_64_with_seed(text.as_bytes(), TEXT_HASH_SEED),
            Self::Generated(_) => panic!("a user id cannot be generated"),
        }
    }

    fn compare_spellings(self, other: Self) -> Ordering {
        let (mut left_buffer, mut right_buffer) = (itoa::Buffer::new(), itoa::Buffer::new());
        let (left, right) = (self.format_text(&mut left_buffer), other.format_text(&mut right_buffer));
        (left.len(), left).cmp(&(right.len(), right))
    }

    fn format_text(self, buffer: &'a mut itoa::Buffer) -> &'a str {
        match self {
            Self::Generated(_) => "",
            Self::Integer(value) => buffer.format(value),
            Self::Text(text) => text,
        }
    }
}

impl Ord for Id<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (*self, *other) {
            (Self::Integer(left), Self::Integer(right)) => left.cmp(&right),
            (Self::Generated(left), Self::Generated(right)) => left.cmp(&right),
            (Self::Generated(_), _) => Ordering::Less,
            (_, Self::Generated(_)) => Ordering::Greater,
            (left, right) => left.compare_spellings(right),
        }
    }
}

impl PartialOrd for Id<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Writes the id's spelling; a generated id has an empty one.
impl fmt::Display for Id<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.format_text(&mut itoa::Buffer::new()))
    }
}

/// An [`Id`] that owns its text.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OwnedId {
    /// See [`Id::Generated`].
    Generated(GeneratedId),
    /// See [`Id::Integer`].
    Integer(u64),
    /// See [`Id::Text`].
    Text(Box<str>),
}

impl OwnedId {
    /// See [`Id::MISSING`].
    pub const MISSING: Self = Self::Generated(GeneratedId::MISSING);

    /// Returns the canonical form of `text`.
    pub fn parse(text: &str) -> Self {
        Id::parse(text).into()
    }

    /// Borrows the id.
    pub fn as_id(&self) -> Id<'_> {
        match self {
            Self::Generated(id) => Id::Generated(*id),
            Self::Integer(value) => Id::Integer(*value),
            Self::Text(text) => Id::Text(text),
        }
    }
}

impl From<Id<'_>> for OwnedId {
    fn from(id: Id<'_>) -> Self {
        match id {
            Id::Generated(id) => Self::Generated(id),
            Id::Integer(value) => Self::Integer(value),
            Id::Text(text) => Self::Text(text.into()),
        }
    }
}

impl Ord for OwnedId {
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_id().cmp(&other.as_id())
    }
}

impl PartialOrd for OwnedId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A column of ids, one tagged word per row, so that integer ids cost no more than an integer column.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IdColumn {
    /// An integer below [`Self::TEXT_TAG`]; that tag plus an index into `texts`; [`Self::GENERATED_TAG`] plus an
    /// [occurrence number](GeneratedId::from_occurrence); or [`Self::ASSIGNED_TAG`] plus 2^32 times an index into
    /// `generated_ids`, plus the low 32 bits of the number.
    pub words: Vec<u64>,
    /// The ids that are not canonical integers.
    pub texts: TextColumn,
    /// The generated ids without the low 32 bits of their numbers.
    pub generated_ids: Vec<GeneratedId>,
}

impl IdColumn {
    /// Marks a word that holds an index into the texts.
    pub const TEXT_TAG: u64 = 0b10 << 62;
    /// The least word of a generated id, which is that of [`Id::MISSING`].
    pub const GENERATED_TAG: u64 = 0b11 << 62;
    /// Marks a word that holds an index into the generated ids.
    pub const ASSIGNED_TAG: u64 = 0b111 << 61;

    /// Returns whether a row's id is [`Id::MISSING`].
    pub fn has_missing(&self) -> bool {
        self.words.contains(&Self::GENERATED_TAG)
    }

    /// Makes the id of each row that has only an occurrence number [`Id::MISSING`], and returns those numbers in order.
    pub fn take_occurrences(&mut self) -> Vec<u32> {
        let words = self.words.iter_mut().filter(|word| (Self::GENERATED_TAG..Self::ASSIGNED_TAG).contains(word));
        words.map(|word| std::mem::replace(word, Self::GENERATED_TAG) as u32).collect()
    }

    /// Gives each row whose id is [`Id::MISSING`] the id that `create_id` returns for its index.
    pub fn assign_missing(&mut self, mut create_id: impl FnMut(usize) -> GeneratedId) {
        for (row, word) in self.words.iter_mut().enumerate().filter(|(_, word)| **word == Self::GENERATED_TAG) {
            *word = Self::encode_generated_id(create_id(row), &mut self.generated_ids);
        }
    }

    /// Numbers the rows of a live batch from `first_number`, and gives those without an id that number in `source`.
    pub fn assign_numbers(&mut self, source: SourceId, first_number: u64) {
        self.assign_missing(|row| GeneratedId { source, number: first_number + row as u64 });
    }

    /// Like [`Self::assign_numbers`], for a bulk load that has all rows of `source`. See [`GeneratedId::from_position`].
    pub fn assign_positions(&mut self, source: SourceId, first_position: u64) {
        self.assign_missing(|row| GeneratedId::from_position(source, first_position + row as u64));
    }

    /// Returns the word of `id`, which it appends to `generated_ids` if necessary.
    #[inline]
    pub fn encode_generated_id(id: GeneratedId, generated_ids: &mut Vec<GeneratedId>) -> u64 {
        if id == GeneratedId::from_occurrence(id.number as u32) {
            return Self::GENERATED_TAG | id.number;
        }
        let base = GeneratedId { number: id.number >> 32 << 32, ..id };
        if generated_ids.last() != Some(&base) {
            generated_ids.push(base);
        }
        Self::ASSIGNED_TAG | (generated_ids.len() as u64 - 1) << 32 | (id.number - base.number)
    }

    /// Returns the id of a word from [`Self::ASSIGNED_TAG`] on.
    #[inline]
    pub fn decode_generated_id(word: u64, generated_ids: &[GeneratedId]) -> GeneratedId {
        let base = generated_ids[((word - Self::ASSIGNED_TAG) >> 32) as usize];
        GeneratedId { number: base.number | u64::from(word as u32), ..base }
    }

    /// Returns the number of rows.
    pub fn len(&self) -> usize {
        self.words.len()
    }

    /// Returns whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// Appends an id.
    #[inline]
    pub fn push(&mut self, id: Id<'_>) {
        let word = match id {
            Id::Integer(value) => value,
            Id::Generated(id) => Self::encode_generated_id(id, &mut self.generated_ids),
            Id::Text(text) => {
                self.texts.push(text);
                Self::TEXT_TAG | (self.texts.len() - 1) as u64
            }
        };
        self.words.push(word);
    }

    /// Appends the id that `value` spells, which is text if it is negative or at least 2^63.
    #[inline]
    pub fn push_integer(&mut self, value: impl Into<i128>) {
        let value = value.into();
        if (0..i128::from(Self::TEXT_TAG)).contains(&value) {
            self.words.push(value as u64);
        } else {
            self.push(Id::Text(itoa::Buffer::new().format(value)));
        }
    }

    /// Returns the id of `row`.
    #[inline]
    pub fn get(&self, row: usize) -> Id<'_> {
        match self.words[row] {
            word @ Self::ASSIGNED_TAG.. => Id::Generated(Self::decode_generated_id(word, &self.generated_ids)),
            word => Self::decode_word(word, |index| self.texts.get(index)),
        }
    }

    /// Decodes a word below [`Self::ASSIGNED_TAG`], calling `get_text` with the index of a text id.
    #[inline]
    pub fn decode_word<'a>(word: u64, get_text: impl FnOnce(usize) -> &'a str) -> Id<'a> {
        match word {
            ..Self::TEXT_TAG => Id::Integer(word),
            Self::TEXT_TAG..Self::GENERATED_TAG => Id::Text(get_text((word - Self::TEXT_TAG) as usize)),
            Self::GENERATED_TAG.. => Id::Generated(GeneratedId::from_occurrence(word as u32)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_canonical_spellings_are_integers() {
        assert_eq!(Id::parse("0"), Id::Integer(0));
        assert_eq!(Id::parse("9223372036854775807"), Id::Integer(i64::MAX as u64));
        for text in ["07", "+7", "-7", "7 ", "9223372036854775808"] {
            assert_eq!(Id::parse(text), Id::Text(text));
        }
    }

    #[test]
    fn ids_are_ordered_by_length_then_bytewise() {
        let mut ids = vec![Id::MISSING, Id::Generated(GeneratedId { source: SourceId(u64::MAX), number: 1 })];
        ids.extend(["9", "a", "-1", "07", "10", "aa", "100"].map(Id::parse));
        assert!(ids.windows(2).all(|pair| pair[0] < pair[1]));
    }

    #[test]
    fn user_hashes_are_stable() {
        assert_eq!([Id::Integer(7).hash_user(), Id::Text("07").hash_user()], [0xa409ca3d6061b510, 0x1e02e82713bab0c9]);
    }
}
