//! Ids in the form in which they are stored: a UUID stays a number until its text is needed.

use std::cmp::Ordering;

use userseq_model::{GeneratedId, Id, IdColumn, OwnedId, TextColumn};

use super::{IdBuffer, StyledUuid};

/// A user id or an event id. It compares like its [`Id`], whichever variant holds it.
#[derive(Clone, Copy, Debug)]
pub enum StoredId<'a> {
    /// Any id.
    Plain(Id<'a>),
    /// An id whose text spells a UUID.
    Uuid(StyledUuid),
}

impl<'a> StoredId<'a> {
    /// Returns the id, whose text may be in `buffer`.
    #[inline]
    pub fn spell(self, buffer: &'a mut IdBuffer) -> Id<'a> {
        match self {
            Self::Plain(id) => id,
            Self::Uuid(uuid) => Id::Text(uuid.spell(buffer)),
        }
    }

    /// Returns the id as a UUID, if it is one in either variant.
    #[inline]
    pub(crate) fn to_uuid(self) -> Option<StyledUuid> {
        match self {
            Self::Plain(Id::Text(text)) => StyledUuid::parse(text),
            Self::Plain(_) => None,
            Self::Uuid(uuid) => Some(uuid),
        }
    }

    /// Returns the generated id, unless the event has an `event_id`.
    #[inline]
    pub fn to_generated(self) -> Option<GeneratedId> {
        if let Self::Plain(Id::Generated(id)) = self { Some(id) } else { None }
    }

    /// Like [`Ord::cmp`], but all generated ids are equal.
    #[inline]
    pub(crate) fn compare_explicit(self, other: StoredId) -> Ordering {
        match (self, other) {
            (Self::Plain(Id::Generated(_)), StoredId::Plain(Id::Generated(_))) => Ordering::Equal,
            _ => self.cmp(&other),
        }
    }

    #[cold]
    fn compare_spellings(self, other: StoredId) -> Ordering {
        self.spell(&mut IdBuffer::default()).cmp(&other.spell(&mut IdBuffer::default()))
    }
}

impl<'a> From<Id<'a>> for StoredId<'a> {
    #[inline]
    fn from(id: Id<'a>) -> Self {
        Self::Plain(id)
    }
}

impl From<GeneratedId> for StoredId<'_> {
    #[inline]
    fn from(id: GeneratedId) -> Self {
        Self::Plain(Id::Generated(id))
    }
}

impl From<StoredId<'_>> for OwnedId {
    fn from(id: StoredId<'_>) -> Self {
        id.spell(&mut IdBuffer::default()).into()
    }
}

impl PartialEq for StoredId<'_> {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Plain(left), Self::Plain(right)) => left == right,
            _ => self.cmp(other).is_eq(),
        }
    }
}

impl Eq for StoredId<'_> {}

impl Ord for StoredId<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Plain(left), Self::Plain(right)) => left.cmp(right),
            (Self::Uuid(left), Self::Uuid(right)) if left.style == right.style => left.halves.cmp(&right.halves),
            _ => self.compare_spellings(*other),
        }
    }
}

impl PartialOrd for StoredId<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Holds the ids that do not fit a word. Words are tagged as in [`IdColumn`], with one more flag for UUIDs.
#[derive(Default)]
pub(crate) struct IdPool {
    texts: TextColumn,
    uuids: Vec<StyledUuid>,
    generated_ids: Vec<GeneratedId>,
}

impl IdPool {
    const UUID_TAG: u64 = IdColumn::TEXT_TAG | 1 << 61;

    pub fn has_texts(&self) -> bool {
        !self.texts.is_empty() || !self.uuids.is_empty()
    }

    /// Reserves memory for `count` more UUIDs. Only the part that is used takes physical memory.
    pub fn reserve(&mut self, count: usize) {
        self.uuids.reserve(count);
    }

    pub fn clear(&mut self) {
        self.texts.clear();
        self.uuids.clear();
        self.generated_ids.clear();
    }

    /// Like [`Self::add`], but a UUID becomes a number.
    #[inline]
    pub fn parse_and_add(&mut self, id: Id) -> u64 {
        let id = StoredId::from(id);
        self.add(id.to_uuid().map_or(id, StoredId::Uuid))
    }

    /// Returns a word for `id`.
    #[inline]
    pub fn add(&mut self, id: StoredId) -> u64 {
        match id {
            StoredId::Plain(Id::Integer(value)) => value,
            StoredId::Plain(Id::Generated(id)) => IdColumn::encode_generated_id(id, &mut self.generated_ids),
            StoredId::Plain(Id::Text(text)) => {
                self.texts.push(text);
                IdColumn::TEXT_TAG | (self.texts.len() - 1) as u64
            }
            StoredId::Uuid(uuid) => {
                self.uuids.push(uuid);
                Self::UUID_TAG | (self.uuids.len() - 1) as u64
            }
        }
    }

    /// Returns the equivalent of [`IdColumn::generated_ids`].
    pub fn get_generated_ids(&self) -> &[GeneratedId] {
        &self.generated_ids
    }

    /// Adds entries of [`IdColumn::generated_ids`]. Returns what must be added to the words that refer to them.
    pub fn add_generated_ids(&mut self, ids: impl Iterator<Item = GeneratedId>) -> u64 {
        let offset = (self.generated_ids.len() as u64) << 32;
        self.generated_ids.extend(ids);
        offset
    }

    /// Returns whether `word` is that of a text id, in either variant.
    #[inline]
    pub fn is_text(word: u64) -> bool {
        (IdColumn::TEXT_TAG..IdColumn::GENERATED_TAG).contains(&word)
    }

    /// Returns the UUIDs of `words`, if they all refer to one. The loop has no other branch, so its cache misses overlap.
    pub fn gather_uuids(&self, words: &[u64]) -> Option<Vec<StyledUuid>> {
        let are_uuids = words.iter().all(|word| (Self::UUID_TAG..IdColumn::GENERATED_TAG).contains(word));
        are_uuids.then(|| words.iter().map(|word| self.uuids[(word - Self::UUID_TAG) as usize]).collect())
    }

    /// Returns the spelled ids of `words`.
    pub fn gather(&self, words: &[u64]) -> IdColumn {
        /// The ids whose cache misses overlap.
        const BATCH_LEN: usize = 64;
        let mut column = IdColumn::default();
        for words in words.chunks(BATCH_LEN) {
            let text_words = words.iter().filter(|word| (IdColumn::TEXT_TAG..Self::UUID_TAG).contains(word));
            self.texts.load_into_cache(text_words.map(|word| (word - IdColumn::TEXT_TAG) as usize));
            words.iter().for_each(|&word| column.push(self.get(word).spell(&mut IdBuffer::default())));
        }
        column
    }

    /// Returns the id of a word from [`Self::add`].
    #[inline(always)]
    pub fn get(&self, word: u64) -> StoredId<'_> {
        match word {
            Self::UUID_TAG..IdColumn::GENERATED_TAG => StoredId::Uuid(self.uuids[(word - Self::UUID_TAG) as usize]),
            IdColumn::ASSIGNED_TAG.. => IdColumn::decode_generated_id(word, &self.generated_ids).into(),
            _ => StoredId::Plain(IdColumn::decode_word(word, |index| self.texts.get(index))),
        }
    }
}
