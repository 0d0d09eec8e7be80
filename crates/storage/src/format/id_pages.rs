//! The event ids of a group of rows, in pages.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use userseq_model::{GeneratedId, Id, IdColumn, SourceId, TextColumn};

use super::id_sources::{IdSources, SourceDecoder, SourceEncoder};
use super::{ColumnDescriptor, Container, ContainerWriter, IdColumns, IdPool, IdsDescriptor, Pages, StoredIds};
use crate::packed::Rows;
use crate::{CacheSlot, CacheValue, PackedColumn, Result, StorageError, StoredId};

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
    /// Ids of which some are generated: the number of each of those as an integer id, and the [`IdSources::codes`].
    Generated(IdsDescriptor, Box<ColumnDescriptor>),
    /// The [`IdSources::dictionary`] of all pages. It is the last page and has no rows, so that the footers of formats 3
    /// and 4 decode unchanged.
    SourceDictionary(ColumnDescriptor),
}

/// The event ids of one page.
#[derive(Clone, Copy)]
pub(crate) struct EventIds<'a> {
    /// Has the number in place of a generated id.
    pub ids: StoredIds<'a>,
    pub sources: Option<IdSources<'a>>,
}

impl<'a> EventIds<'a> {
    #[inline]
    pub fn get(&self, index: usize) -> StoredId<'a> {
        match (self.ids.get(index), self.sources.as_ref().and_then(|sources| sources.get(index))) {
            (StoredId::Plain(Id::Integer(number)), Some(source)) => GeneratedId { source, number }.into(),
            (id, _) => id,
        }
    }
}

/// How [`Pages::write_words`] stores event ids.
#[derive(Clone, Copy, Default)]
pub(crate) struct IdEncoding {
    /// Whether text other than UUIDs is compressed. Only a file can evict it again once it is decompressed.
    pub compresses_texts: bool,
    /// Whether each [position](GeneratedId::from_position) becomes rank 0. Those of tied rows must have been ranked.
    pub clears_positions: bool,
}

impl CacheValue for TextColumn {
    fn byte_count(&self) -> usize {
        self.byte_count() + self.len() * size_of::<usize>()
    }
}

impl IdPage {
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
    /// Returns whether a row has a generated id, if the pages are of format 5.
    pub fn has_generated_ids(&self) -> bool {
        self.iter().any(|(page, _)| matches!(page, IdPage::Generated(..)))
    }

    /// Returns `false` only if all ids are generated.
    pub fn may_have_explicit_ids(&self, container: &Container) -> Result<bool> {
        let explicit = SourceId::EXPLICIT.0 as i64;
        if let Some(sources) = self.read_source_dictionary(container)?
            && sources.iter_range(0..sources.len()).any(|source| source == explicit)
        {
            return Ok(true);
        }
        let has_dictionary = matches!(self.get_last_page(), Some(IdPage::SourceDictionary(_)));
        Ok(self.iter().any(|(page, _)| match page {
            IdPage::Generated(_, codes) => {
                !has_dictionary && (codes.packing.width > 0 || codes.packing.base == explicit)
            }
            IdPage::SourceDictionary(_) => false,
            IdPage::Plain(_) | IdPage::Compressed { .. } => true,
        }))
    }

    /// Reads `page`, which must be one of these.
    #[inline]
    pub fn read_page<'a>(&'a self, page: &'a IdPage, container: &'a Container) -> Result<EventIds<'a>> {
        let (ids, sources) = match page {
            IdPage::Plain(ids) => (ids.read(container)?, None),
            IdPage::Compressed { lengths, frame, texts } => {
                let texts = container.get_or_compute(texts, |container| decompress(container, lengths, frame))?;
                (StoredIds(IdColumns::Decompressed(texts)), None)
            }
            IdPage::Generated(ids, codes) => {
                let dictionary = self.read_source_dictionary(container)?;
                (ids.read(container)?, Some(IdSources { codes: container.read_column(codes)?, dictionary }))
            }
            IdPage::SourceDictionary(_) => {
                return Err(StorageError::corrupt(&container.name, "a dictionary of sources has rows"));
            }
        };
        Ok(EventIds { ids, sources })
    }

    #[inline]
    fn read_source_dictionary<'a>(&self, container: &'a Container) -> Result<Option<PackedColumn<'a>>> {
        let Some(IdPage::SourceDictionary(sources)) = self.get_last_page() else { return Ok(None) };
        container.read_column(sources).map(Some)
    }

    /// Writes the ids of `words`, which refer to `pool`.
    pub fn write_words(writer: &mut ContainerWriter, mut words: Vec<u64>, pool: &IdPool, encoding: IdEncoding) -> Self {
        let mut sources = SourceEncoder::new(pool, words.len());
        let code_pages = Vec::from_iter(words.chunks_mut(PAGE_LEN).map(|words| {
            let has_generated_id = words.iter().fold(0, |max, &word| word.max(max)) >= IdColumn::GENERATED_TAG;
            has_generated_id.then(|| sources.split_words(words, encoding.clears_positions))
        }));
        let mut pages = Self::new();
        for (words, codes) in words.chunks(PAGE_LEN).zip(code_pages) {
            if let Some(codes) = codes {
                let codes = sources.write_codes(writer, &codes);
                pages.push(
                    IdPage::Generated(IdsDescriptor::write_words(writer, words, pool), codes.into()),
                    words.len(),
                );
                continue;
            }
            let is_compressed = encoding.compresses_texts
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
        if let Some(dictionary) = sources.write_dictionary(writer) {
            pages.push(IdPage::SourceDictionary(dictionary), 0);
        }
        pages
    }

    /// Writes the ids at the indexes in `range`, which are in `container`.
    pub fn copy(&self, writer: &mut ContainerWriter, container: &Container, range: Range<usize>) -> Result<Self> {
        let dictionary = self.read_source_dictionary(container)?;
        if dictionary.is_some_and(|dictionary| dictionary.len() * size_of::<SourceId>() > range.len()) {
            let (mut words, mut pool) = (Vec::with_capacity(range.len()), IdPool::default());
            self.append_words(container, &range, &mut words, &mut pool)?;
            return Ok(Self::write_words(writer, words, &pool, IdEncoding::default()));
        }
        let mut pages = Self::new();
        for (page, _, indexes) in self.iter_range(range) {
            let EventIds { ids, sources } = self.read_page(page, container)?;
            let ids = IdsDescriptor::copy(writer, ids, indexes.clone());
            let page = match sources {
                Some(sources) => IdPage::Generated(ids, writer.copy_column(sources.codes, indexes.clone()).into()),
                None => IdPage::Plain(ids),
            };
            pages.push(page, indexes.len());
        }
        if let Some(dictionary) = dictionary {
            pages.push(IdPage::SourceDictionary(writer.copy_column(dictionary, 0..dictionary.len())), 0);
        }
        Ok(pages)
    }

    /// Adds the ids of `rows` to `pool`, and appends their words to `output`.
    pub fn append_words(
        &self,
        container: &Container,
        rows: &impl Rows,
        output: &mut Vec<u64>,
        pool: &mut IdPool,
    ) -> Result<()> {
        let (mut end, mut decoder) = (0, SourceDecoder::new(rows.iter_indexes().len()));
        for (page, first_row, indexes) in self.iter_range(rows.get_bounds()) {
            let start = end;
            end = rows.count_below(first_row + indexes.end, start);
            let ids = self.read_page(page, container)?;
            match (ids.ids.0, ids.sources) {
                (IdColumns::Words(words), None) if end - start == indexes.len() => {
                    // A malformed column may refer to a text or a generated id that does not exist.
                    let drop_reference = |word: u64| match word {
                        IdColumn::TEXT_TAG..IdColumn::GENERATED_TAG | IdColumn::ASSIGNED_TAG.. => 0,
                        _ => word,
                    };
                    indexes.append_values(words, output, |word| drop_reference(word as u64));
                }
                (IdColumns::Words(numbers), Some(sources))
                    if end - start == indexes.len()
                        && decoder.append_words((numbers, sources), indexes.clone(), output, pool).is_some() => {}
                _ => output
                    .extend(rows.iter_indexes().take(end).skip(start).map(|row| pool.add(ids.get(row - first_row)))),
            }
        }
        Ok(())
    }
}
