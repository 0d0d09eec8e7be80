//! Columns of user ids and event ids.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use userseq_model::{Id, IdColumn, TextColumn};

use super::uuids::{IdBuffer, Uuids, UuidsDescriptor};
use super::{ColumnDescriptor, Container, ContainerWriter, Dictionary, TextsDescriptor};
use crate::{PackedColumn, Result, StorageError};

/// A list of ids as the tagged words of [`IdColumn`]. If all are text, the words are constant and id `i` is text `i`.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct IdsDescriptor {
    words: ColumnDescriptor,
    texts: IdTexts,
}

/// The ids that are not integers. Format 1 stored an `Option`, whose encoding equals that of the first two variants.
#[derive(Debug, Deserialize, Serialize)]
enum IdTexts {
    None,
    Strings(TextsDescriptor),
    /// Only for event ids, because scans borrow the text of user ids.
    Uuids(UuidsDescriptor),
}

impl IdsDescriptor {
    /// Describes ids of which none is text.
    pub fn from_words(words: ColumnDescriptor) -> Self {
        Self { words, texts: IdTexts::None }
    }

    fn from_uuids(uuids: UuidsDescriptor) -> Self {
        Self { words: ColumnDescriptor::constant(0, 0), texts: IdTexts::Uuids(uuids) }
    }

    /// Like [`Self::write`], but stores UUIDs as numbers if all the ids are UUIDs.
    pub fn write_event_ids(
        writer: &mut ContainerWriter,
        words: impl Iterator<Item = u64> + Clone,
        texts: &TextColumn,
    ) -> Self {
        let ids = words.clone().map(|word| IdColumn::decode_word(word, |index| texts.get(index)));
        UuidsDescriptor::write(writer, ids).map_or_else(|| Self::write(writer, words, texts), Self::from_uuids)
    }

    /// Writes the event ids at the indexes in `range`.
    pub fn copy_event_ids(writer: &mut ContainerWriter, ids: EventIds, range: Range<usize>) -> Self {
        match ids {
            EventIds::Plain(ids) => Self::copy(writer, ids, range),
            EventIds::Uuids(uuids) => Self::from_uuids(UuidsDescriptor::copy(writer, uuids, range)),
        }
    }

    /// Writes the ids of `words`, whose text indexes refer to `texts`.
    pub fn write(writer: &mut ContainerWriter, words: impl Iterator<Item = u64>, texts: &TextColumn) -> Self {
        if texts.is_empty() {
            return Self::from_words(writer.write_column(words.map(|word| word as i64)));
        }
        Self::write_with_texts(writer, words.map(|word| IdColumn::decode_word(word, |index| texts.get(index))))
    }

    /// Writes the ids at the indexes in `range`.
    pub fn copy(writer: &mut ContainerWriter, ids: StoredIds, range: Range<usize>) -> Self {
        if ids.texts.is_empty() {
            Self::from_words(writer.copy_column(ids.words, range))
        } else if ids.texts.len() == ids.words.len() {
            Self {
                words: writer.copy_column(ids.words, range.clone()),
                texts: IdTexts::Strings(TextsDescriptor::copy(writer, ids.texts, range)),
            }
        } else {
            Self::write_with_texts(writer, range.map(|index| ids.get(index)))
        }
    }

    fn write_with_texts<'a>(writer: &mut ContainerWriter, ids: impl Iterator<Item = Id<'a>>) -> Self {
        let mut column = IdColumn::default();
        ids.for_each(|id| column.push(id));
        let words = if column.texts.len() == column.len() {
            ColumnDescriptor::constant(column.len(), IdColumn::TEXT_TAG as i64)
        } else {
            writer.write_column(column.words.iter().map(|&word| word as i64))
        };
        Self { words, texts: IdTexts::Strings(TextsDescriptor::write_column(writer, &column.texts)) }
    }

    #[inline]
    pub fn read<'a>(&self, container: &'a Container) -> Result<StoredIds<'a>> {
        let texts = match &self.texts {
            IdTexts::None => Dictionary::empty(),
            IdTexts::Strings(texts) => texts.read(container)?,
            IdTexts::Uuids(_) => return Err(StorageError::corrupt(&container.name, "user ids are stored as UUIDs")),
        };
        Ok(StoredIds { words: container.read_column(&self.words)?, texts })
    }

    #[inline]
    pub fn read_event_ids<'a>(&self, container: &'a Container) -> Result<EventIds<'a>> {
        match &self.texts {
            IdTexts::Uuids(uuids) => uuids.read(container).map(EventIds::Uuids),
            _ => self.read(container).map(EventIds::Plain),
        }
    }
}

/// A column of ids whose texts are stored as they are spelled.
#[derive(Clone, Copy, Debug)]
pub struct StoredIds<'a> {
    pub(crate) words: PackedColumn<'a>,
    pub(crate) texts: Dictionary<'a>,
}

impl<'a> StoredIds<'a> {
    /// Returns the id at `index`.
    #[inline]
    pub fn get(&self, index: usize) -> Id<'a> {
        IdColumn::decode_word(self.words.get(index) as u64, |text_index| {
            self.texts.get(if self.texts.len() == self.words.len() { index } else { text_index })
        })
    }
}

/// A column of event ids.
#[derive(Clone, Copy, Debug)]
pub enum EventIds<'a> {
    /// Any ids.
    Plain(StoredIds<'a>),
    /// Only UUIDs.
    Uuids(Uuids<'a>),
}

impl<'a> EventIds<'a> {
    /// Returns the id at `index`, whose text may be in `buffer`.
    #[inline]
    pub fn get(self, index: usize, buffer: &'a mut IdBuffer) -> Id<'a> {
        match self {
            Self::Plain(ids) => ids.get(index),
            Self::Uuids(uuids) => Id::Text(uuids.get(index, buffer)),
        }
    }
}
