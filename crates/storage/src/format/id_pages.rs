//! The event ids of a group of rows, in pages.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use userseq_model::TextColumn;

use super::{ColumnDescriptor, Container, ContainerWriter, IdColumns, IdPool, IdsDescriptor, Pages, StoredIds};
use crate::{CacheSlot, CacheValue, Result, StorageError};

/// Event ids are read only for ties and duplicates, so a page is the unit that those read from disk.
const PAGE_LEN: usize = 1 << 14;
/// Reading one id of a compressed page decompresses them all.
const COMPRESSED_PAGE_LEN: usize = 1 << 11;
/// Fewer ids are not worth compressing.
const MIN_COMPRESSED_LEN: usize = 32;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum IdPage {
    Plain(IdsDescriptor),
    /// Text ids: the length of each, and their concatenation as one zstd frame.
    Compressed {
        lengths: ColumnDescriptor,
        frame: ColumnDescriptor,
        #[serde(skip)]
        texts: CacheSlot<TextColumn>,
    },
}

impl CacheValue for TextColumn {
    fn byte_count(&self) -> usize {
        self.byte_count() + self.len() * size_of::<usize>()
    }
}

impl IdPage {
    #[inline]
    pub fn read<'a>(&'a self, container: &'a Container) -> Result<StoredIds<'a>> {
        match self {
            Self::Plain(ids) => ids.read(container),
            Self::Compressed { lengths, frame, texts } => {
                let texts = container.get_or_compute(texts, |container| decompress(container, lengths, frame))?;
                Ok(StoredIds(IdColumns::Decompressed(texts)))
            }
        }
    }

    /// See [`IdsDescriptor::find_derived_words`].
    pub fn find_derived_words(&self) -> Option<&ColumnDescriptor> {
        match self {
            Self::Plain(ids) => ids.find_derived_words(),
            Self::Compressed { .. } => None,
        }
    }

    fn compress(writer: &mut ContainerWriter, texts: &TextColumn) -> Self {
        let frame = zstd::bulk::compress(texts.as_parts().0.as_bytes(), COMPRESSION_LEVEL);
        Self::Compressed {
            lengths: writer.write_column(texts.iter().map(|text| text.len() as i64)),
            frame: writer.write_bytes(|output| output.extend(frame.expect("the compression level is valid"))),
            texts: CacheSlot::default(),
        }
    }
}

fn decompress(container: &Container, lengths: &ColumnDescriptor, frame: &ColumnDescriptor) -> Result<TextColumn> {
    let (lengths, frame) =
        (container.read_column(lengths)?, &container.read_column(frame)?.bytes()[..frame.packing.byte_count()]);
    let split_texts = || {
        let text = String::from_utf8(zstd::decode_all(frame).ok()?).ok()?;
        let mut remaining = &text[..];
        let split_text = |len: i64| {
            let text;
            (text, remaining) = remaining.split_at_checked(len as usize)?;
            Some(text)
        };
        lengths.iter_range(0..lengths.len().min(COMPRESSED_PAGE_LEN)).map(split_text).collect::<Option<_>>()
    };
    split_texts().ok_or_else(|| StorageError::corrupt(&container.name, "a page of event ids is malformed"))
}

impl Pages<IdPage> {
    /// Writes the ids of `words`, which refer to `pool`. Text other than UUIDs is compressed if `may_compress`.
    pub fn write_words(writer: &mut ContainerWriter, words: &[u64], pool: &IdPool, may_compress: bool) -> Self {
        let mut pages = Self::new();
        for words in words.chunks(PAGE_LEN) {
            let is_compressed = may_compress
                && words.len() >= MIN_COMPRESSED_LEN
                && words.iter().all(|&word| IdPool::is_text(word))
                && words.iter().any(|&word| pool.get(word).to_uuid().is_none());
            if !is_compressed {
                pages.push(IdPage::Plain(IdsDescriptor::write_words(writer, words, pool)), words.len());
                continue;
            }
            for words in words.chunks(COMPRESSED_PAGE_LEN) {
                pages.push(IdPage::compress(writer, &pool.gather(words).texts), words.len());
            }
        }
        pages
    }

    /// Writes the ids at the indexes in `range`, which are in `container`.
    pub fn copy(&self, writer: &mut ContainerWriter, container: &Container, range: Range<usize>) -> Result<Self> {
        let mut pages = Self::new();
        for (page, _, indexes) in self.iter_range(range) {
            pages.push(
                IdPage::Plain(IdsDescriptor::copy(writer, page.read(container)?, indexes.clone())),
                indexes.len(),
            );
        }
        Ok(pages)
    }
}
