//! Columns of strings and of ids.

use std::iter;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::{Deserialize, Serialize};
use userseq_model::{Id, IdColumn, TextColumn};

use super::{ColumnDescriptor, Container, ContainerWriter};
use crate::{PackedColumn, Result};

/// A list of strings: `len + 1` offsets into their concatenated bytes.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct TextsDescriptor {
    offsets: ColumnDescriptor,
    bytes: ColumnDescriptor,
    #[serde(skip)]
    is_utf8: AtomicBool,
}

impl TextsDescriptor {
    pub fn write<'a>(writer: &mut ContainerWriter, texts: impl Iterator<Item = &'a str> + Clone) -> Self {
        let end_offsets = texts.clone().scan(0, |offset, text| {
            *offset += text.len() as i64;
            Some(*offset)
        });
        let offsets = writer.write_column(iter::once(0).chain(end_offsets));
        Self { offsets, bytes: writer.write_bytes(texts), is_utf8: false.into() }
    }

    /// Returns the total length of the strings.
    pub fn byte_count(&self) -> usize {
        self.bytes.packing.len.min(u32::MAX as usize)
    }

    /// Writes the strings at the indexes in `range`.
    pub fn copy(writer: &mut ContainerWriter, texts: Dictionary, range: Range<usize>) -> Self {
        let byte_range = texts.offsets.get_offset_range(range.clone());
        let offsets = texts.offsets.iter_range(range.start..range.end + 1);
        Self {
            offsets: writer.write_column(offsets.map(|offset| offset.wrapping_sub(byte_range.start as i64))),
            bytes: writer.write_bytes(texts.text.get(byte_range).into_iter()),
            is_utf8: false.into(),
        }
    }

    #[inline]
    pub fn read<'a>(&self, container: &'a Container) -> Result<Dictionary<'a>> {
        let bytes = &container.read_column(&self.bytes)?.bytes()[..self.bytes.packing.byte_count()];
        if !self.is_utf8.load(Ordering::Relaxed) {
            container.require(str::from_utf8(bytes).is_ok(), "a string is not UTF-8")?;
            self.is_utf8.store(true, Ordering::Relaxed);
        }
        // SAFETY: a descriptor is read only with the container that it was decoded from, whose bytes never change and
        // were checked above, by this call or an earlier one.
        let text = unsafe { str::from_utf8_unchecked(bytes) };
        Ok(Dictionary { offsets: container.read_column(&self.offsets)?, text })
    }
}

/// The distinct strings of one property in a run, in no particular order.
#[derive(Clone, Copy, Debug)]
pub struct Dictionary<'a> {
    offsets: PackedColumn<'a>,
    text: &'a str,
}

impl<'a> Dictionary<'a> {
    pub(crate) fn empty() -> Self {
        Self { offsets: PackedColumn::constant(1, 0), text: "" }
    }

    /// Returns the number of entries.
    #[inline]
    pub fn len(&self) -> usize {
        self.offsets.len().saturating_sub(1)
    }

    /// Returns whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the entry at `index`, which is the string of code `index + 1`.
    #[inline]
    pub fn get(&self, index: usize) -> &'a str {
        self.try_get(index).unwrap_or_default()
    }

    /// Returns the encoded size.
    pub(crate) fn byte_count(&self) -> usize {
        self.text.len() + self.len() * self.offsets.width() as usize / 8
    }

    /// Returns the entry at `index` if its offsets are in bounds and at character boundaries.
    #[inline]
    pub(crate) fn try_get(&self, index: usize) -> Option<&'a str> {
        self.text.get(self.offsets.get_offset_range(index..index + 1))
    }
}

/// A list of ids as the tagged words of [`IdColumn`]. If all are text, the words are constant and id `i` is text `i`.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct IdsDescriptor {
    words: ColumnDescriptor,
    texts: Option<TextsDescriptor>,
}

impl IdsDescriptor {
    /// Writes the ids of `words`, whose text indexes refer to `texts`.
    pub fn write(writer: &mut ContainerWriter, words: impl Iterator<Item = u64>, texts: &TextColumn) -> Self {
        if texts.is_empty() {
            return Self { words: writer.write_column(words.map(|word| word as i64)), texts: None };
        }
        Self::write_with_texts(writer, words.map(|word| IdColumn::decode_word(word, |index| texts.get(index))))
    }

    /// Writes the ids at the indexes in `range`.
    pub fn copy(writer: &mut ContainerWriter, ids: StoredIds, range: Range<usize>) -> Self {
        if ids.texts.is_empty() {
            Self { words: writer.copy_column(ids.words, range), texts: None }
        } else if ids.texts.len() == ids.words.len() {
            Self {
                words: writer.copy_column(ids.words, range.clone()),
                texts: Some(TextsDescriptor::copy(writer, ids.texts, range)),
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
        let texts = (0..column.texts.len()).map(|index| column.texts.get(index));
        Self { words, texts: Some(TextsDescriptor::write(writer, texts)) }
    }

    #[inline]
    pub fn read<'a>(&self, container: &'a Container) -> Result<StoredIds<'a>> {
        let texts = self.texts.as_ref().map_or(Ok(Dictionary::empty()), |texts| texts.read(container))?;
        Ok(StoredIds { words: container.read_column(&self.words)?, texts })
    }
}

/// A column of user ids or event ids.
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
