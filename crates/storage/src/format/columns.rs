//! Columns of strings and of ids.

use std::iter;

use serde::{Deserialize, Serialize};
use userseq_model::{Id, IdColumn};

use super::{ColumnDescriptor, Container, ContainerWriter};
use crate::{PackedColumn, Result};

/// A list of strings: `len + 1` offsets into their concatenated bytes.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct TextsDescriptor {
    offsets: ColumnDescriptor,
    bytes: ColumnDescriptor,
}

impl TextsDescriptor {
    pub fn write<'a>(writer: &mut ContainerWriter, texts: impl Iterator<Item = &'a str> + Clone) -> Self {
        let end_offsets = texts.clone().scan(0, |offset, text| {
            *offset += text.len() as i64;
            Some(*offset)
        });
        let offsets = writer.write_column(iter::once(0).chain(end_offsets));
        Self { offsets, bytes: writer.write_bytes(texts.map(str::as_bytes)) }
    }

    #[inline]
    pub fn read<'a>(&self, container: &'a Container) -> Result<Dictionary<'a>> {
        let bytes = &container.read_column(&self.bytes)?.bytes()[..self.bytes.packing.byte_count()];
        Ok(Dictionary { offsets: container.read_column(&self.offsets)?, bytes })
    }
}

/// The distinct strings of one property in a run, in no particular order.
#[derive(Clone, Copy, Debug)]
pub struct Dictionary<'a> {
    offsets: PackedColumn<'a>,
    bytes: &'a [u8],
}

impl<'a> Dictionary<'a> {
    pub(crate) fn empty() -> Self {
        Self { offsets: PackedColumn::constant(1, 0), bytes: &[] }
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

    /// Returns the entry at `index` if its offsets are in bounds and it is UTF-8.
    #[inline]
    pub(crate) fn try_get(&self, index: usize) -> Option<&'a str> {
        str::from_utf8(self.bytes.get(self.offsets.get_offset_range(index..index + 1))?).ok()
    }
}

/// A list of ids as the tagged words of [`IdColumn`]. If all are text, the words are constant and id `i` is text `i`.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct IdsDescriptor {
    words: ColumnDescriptor,
    texts: Option<TextsDescriptor>,
}

impl IdsDescriptor {
    /// Writes the ids of `rows`.
    pub fn write(writer: &mut ContainerWriter, ids: &IdColumn, rows: &[u32]) -> Self {
        if ids.texts.is_empty() {
            let words = writer.write_column(rows.iter().map(|&row| ids.words[row as usize] as i64));
            return Self { words, texts: None };
        }
        let mut selected = IdColumn::default();
        rows.iter().for_each(|&row| selected.push(ids.get(row as usize)));
        let words = if selected.texts.len() == rows.len() {
            ColumnDescriptor::constant(rows.len(), IdColumn::TEXT_TAG as i64)
        } else {
            writer.write_column(selected.words.iter().map(|&word| word as i64))
        };
        let texts = (0..selected.texts.len()).map(|index| selected.texts.get(index));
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
