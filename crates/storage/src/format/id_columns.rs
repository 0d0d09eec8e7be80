//! Columns of user ids and event ids.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use userseq_model::{Id, IdColumn, TextColumn};

use super::texts::{PlainTexts, PlainTextsDescriptor};
use super::uuids::{Uuids, UuidsDescriptor};
use super::{ColumnDescriptor, Container, ContainerWriter, IdBuffer, IdPool, StoredId, StyledUuid};
use crate::{PackedColumn, Result};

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
    Strings(PlainTextsDescriptor),
    /// Written by format 2.
    UnrotatedUuids(UuidsDescriptor),
    Uuids(UuidsDescriptor),
}

impl IdsDescriptor {
    /// Writes the ids of `words`, which refer to `pool`.
    pub fn write_words(writer: &mut ContainerWriter, words: &[u64], pool: &IdPool) -> Self {
        if !pool.has_texts() {
            return Self { words: writer.write_column(words.iter().map(|&word| word as i64)), texts: IdTexts::None };
        }
        Self::write_uuids(writer, pool.gather_uuids(words))
            .unwrap_or_else(|| Self::write_column(writer, &pool.gather(words)))
    }

    fn write_uuids(writer: &mut ContainerWriter, uuids: Option<Vec<StyledUuid>>) -> Option<Self> {
        let texts = IdTexts::Uuids(UuidsDescriptor::write(writer, &uuids?)?);
        Some(Self { words: ColumnDescriptor::constant(0, 0), texts })
    }

    /// The texts of `column` must be in the order of its rows.
    fn write_column(writer: &mut ContainerWriter, column: &IdColumn) -> Self {
        let uuids = (0..column.len()).map(|row| StoredId::from(column.get(row)).to_uuid()).collect();
        if let Some(uuids) = Self::write_uuids(writer, uuids) {
            return uuids;
        }
        let words = if column.texts.len() == column.len() {
            ColumnDescriptor::constant(column.len(), IdColumn::TEXT_TAG as i64)
        } else {
            writer.write_column(column.words.iter().map(|&word| word as i64))
        };
        let texts = (!column.texts.is_empty()).then(|| PlainTextsDescriptor::write(writer, &column.texts));
        Self { words, texts: texts.map_or(IdTexts::None, IdTexts::Strings) }
    }

    /// Writes the ids at the indexes in `range`.
    pub fn copy(writer: &mut ContainerWriter, ids: StoredIds, range: Range<usize>) -> Self {
        match ids.0 {
            IdColumns::Words(words) => Self { words: writer.copy_column(words, range), texts: IdTexts::None },
            IdColumns::Texts(..) | IdColumns::Decompressed(_) => {
                let mut column = IdColumn::default();
                range.for_each(|index| column.push(ids.get(index).spell(&mut IdBuffer::default())));
                Self::write_column(writer, &column)
            }
            IdColumns::Uuids(uuids) => {
                let create_texts = if uuids.is_rotated { IdTexts::Uuids } else { IdTexts::UnrotatedUuids };
                let texts = create_texts(UuidsDescriptor::copy(writer, uuids, range));
                Self { words: ColumnDescriptor::constant(0, 0), texts }
            }
        }
    }

    #[inline]
    pub fn read<'a>(&self, container: &'a Container) -> Result<StoredIds<'a>> {
        Ok(StoredIds(match &self.texts {
            IdTexts::None => IdColumns::Words(container.read_column(&self.words)?),
            IdTexts::Strings(texts) => IdColumns::Texts(container.read_column(&self.words)?, texts.read(container)?),
            IdTexts::UnrotatedUuids(uuids) => IdColumns::Uuids(uuids.read(container, false)?),
            IdTexts::Uuids(uuids) => IdColumns::Uuids(uuids.read(container, true)?),
        }))
    }
}

/// A column of ids.
#[derive(Clone, Copy, Debug)]
pub struct StoredIds<'a>(pub(crate) IdColumns<'a>);

#[derive(Clone, Copy, Debug)]
pub(crate) enum IdColumns<'a> {
    Words(PackedColumn<'a>),
    Texts(PackedColumn<'a>, PlainTexts<'a>),
    Uuids(Uuids<'a>),
    Decompressed(&'a TextColumn),
}

impl<'a> StoredIds<'a> {
    /// Returns the id at `index`.
    #[inline]
    pub fn get(&self, index: usize) -> StoredId<'a> {
        match &self.0 {
            IdColumns::Words(words) => IdColumn::decode_word(words.get(index) as u64, |_| "").into(),
            IdColumns::Texts(words, texts) => {
                let get_text = |text_index| texts.get(if texts.len() == words.len() { index } else { text_index });
                IdColumn::decode_word(words.get(index) as u64, |text_index| get_text(text_index).unwrap_or_default())
                    .into()
            }
            IdColumns::Uuids(uuids) => StoredId::Uuid(uuids.get(index)),
            IdColumns::Decompressed(texts) => Id::Text(if index < texts.len() { texts.get(index) } else { "" }).into(),
        }
    }
}
