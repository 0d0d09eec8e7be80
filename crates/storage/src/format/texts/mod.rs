//! Lists of strings, in pages that are each plain, compressed or binary UUIDs.

mod automaton;
mod neutral_codes;
mod plain;
mod search;
mod short;
mod sorter;
mod symbols;
#[cfg(test)]
mod tests;
mod text;
mod write;

use std::iter::Peekable;

use fearless_simd::{Level, dispatch};
use serde::{Deserialize, Serialize};

pub use automaton::CodeAutomaton;
pub(crate) use plain::{PlainTexts, PlainTextsDescriptor};
pub(crate) use sorter::{SortedTexts, TextOrder, TextSorter, sort_texts};
use symbols::SymbolTable;
use text::TextForm;
pub use text::{StoredText, TextBuffer};

use super::ascending::AscendingCursor;
use super::uuids::{UuidStyle, Uuids, UuidsDescriptor};
use super::{AscendingDescriptor, ColumnDescriptor, Container, Pages, StyledUuid};
use crate::{PackedColumn, Result, StorageError};

/// The bits of a UUID's high half that follow its prefix. They start with the version, which packing removes.
const UUID_MIDDLE_BITS: u32 = 16;
/// The memory that interning and sorting take for each distinct string, besides its text.
const SORTED_TEXT_BYTES: usize = 32;
const TYPICAL_COMPRESSION_RATIO: usize = 3;
/// The memory that sorting takes for each UUID.
const SORTED_UUID_BYTES: usize = 32;

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct TextsDescriptor {
    pages: Pages<PageDescriptor>,
    /// Present if a page is compressed.
    symbols: Option<Box<SymbolTable>>,
}

#[derive(Debug, Deserialize, Serialize)]
enum PageDescriptor {
    Plain(PlainTextsDescriptor),
    /// `len + 1` offsets into the concatenated codes.
    Compressed {
        offsets: AscendingDescriptor,
        codes: ColumnDescriptor,
    },
    /// The first 48 bits of each UUID, the next 16 and the last 64.
    Uuids {
        prefixes: AscendingDescriptor,
        middles: ColumnDescriptor,
        lows: ColumnDescriptor,
        style: UuidStyle,
    },
    UnsortedUuids(UuidsDescriptor),
}

impl Default for TextsDescriptor {
    fn default() -> Self {
        Self::EMPTY
    }
}

impl From<PlainTextsDescriptor> for TextsDescriptor {
    fn from(texts: PlainTextsDescriptor) -> Self {
        let len = texts.len();
        Self { pages: Pages::from_page(PageDescriptor::Plain(texts), len), symbols: None }
    }
}

impl TextsDescriptor {
    pub const EMPTY: Self = Self { pages: Pages::new(), symbols: None };

    #[inline]
    pub fn len(&self) -> usize {
        self.pages.item_count()
    }

    /// Returns whether the list may be read. Every string takes some bytes of the `max_len` that its container has.
    pub fn is_valid(&self, max_len: usize) -> bool {
        self.pages.is_valid() && self.len() <= max_len
    }

    /// Estimates the memory that a [`TextSorter`] needs for all the strings.
    pub fn estimate_decoded_bytes(&self) -> usize {
        let page_sizes = self.pages.iter().map(|(page, indexes)| match page {
            PageDescriptor::Plain(texts) => texts.byte_count(),
            PageDescriptor::Compressed { codes, .. } => {
                codes.packing.len.min(u32::MAX as usize) * TYPICAL_COMPRESSION_RATIO
            }
            PageDescriptor::Uuids { .. } | PageDescriptor::UnsortedUuids(_) => indexes.len() * SORTED_UUID_BYTES,
        });
        page_sizes.sum()
    }

    #[inline]
    pub fn bind<'a>(&'a self, container: &'a Container) -> Texts<'a> {
        Texts { descriptor: self, container }
    }
}

/// A list of strings, whose pages are read on demand.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Texts<'a> {
    descriptor: &'a TextsDescriptor,
    container: &'a Container,
}

impl<'a> Texts<'a> {
    #[inline]
    pub fn len(&self) -> usize {
        self.descriptor.len()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Result<StoredText<'a>> {
        let (page, indexes) = self.descriptor.pages.find(index).ok_or_else(|| self.report_missing(index))?;
        self.read_page(page)?.get(index - indexes.start).ok_or_else(|| self.report_missing(index))
    }

    /// Calls `visit` with the string at each of `indexes`. Ascending ones are cheapest.
    #[inline]
    pub fn visit(&self, indexes: impl Iterator<Item = usize>, mut visit: impl FnMut(StoredText<'a>)) -> Result<()> {
        // The dispatch lets the compiler count bits with the instructions of this CPU.
        dispatch!(Level::new(), _ => self.visit_pages(indexes.peekable(), &mut visit))
    }

    #[inline(always)]
    fn visit_pages(
        &self,
        mut indexes: Peekable<impl Iterator<Item = usize>>,
        visit: &mut impl FnMut(StoredText<'a>),
    ) -> Result<()> {
        while let Some(&index) = indexes.peek() {
            let (page, page_indexes) = self.descriptor.pages.find(index).ok_or_else(|| self.report_missing(index))?;
            let mut page = self.read_page(page)?;
            while let Some(index) = indexes.next_if(|index| page_indexes.contains(index)) {
                visit(page.get(index - page_indexes.start).ok_or_else(|| self.report_missing(index))?);
            }
        }
        Ok(())
    }

    /// Returns the indexes of the strings of each page.
    pub fn iter_page_ranges(&self) -> impl Iterator<Item = std::ops::Range<usize>> {
        self.descriptor.pages.iter().map(|(_, indexes)| indexes)
    }

    /// Calls `read` with the same strings, and frees the pages that it has read afterwards.
    pub fn read_transiently<T>(&self, read: impl FnOnce(Texts) -> T) -> T {
        read(self.descriptor.bind(&self.container.reopen()))
    }

    /// Reads all pages but those of UUIDs.
    pub fn read_text_pages(&self) -> Result<()> {
        let mut pages = self.descriptor.pages.iter().filter(|(page, _)| !matches!(page, PageDescriptor::Uuids { .. }));
        pages.try_for_each(|(page, _)| self.read_page(page).map(drop))
    }

    #[cold]
    fn report_missing(&self, index: usize) -> StorageError {
        StorageError::corrupt(&self.container.name, format!("entry {index} of a dictionary is missing"))
    }

    #[inline]
    fn read_page(&self, page: &'a PageDescriptor) -> Result<Page<'a>> {
        let container = self.container;
        Ok(match page {
            PageDescriptor::Plain(texts) => Page::Plain(texts.read(container)?),
            PageDescriptor::Compressed { offsets, codes } => Page::Compressed(CompressedPage {
                offsets: offsets.read(container)?.iter_from(0),
                codes: &container.read_column(codes)?.bytes()[..codes.packing.byte_count()],
                symbols: self.descriptor.symbols.as_deref().ok_or_else(|| {
                    StorageError::corrupt(&container.name, "a compressed dictionary has no symbol table")
                })?,
            }),
            PageDescriptor::Uuids { prefixes, middles, lows, style } => Page::Uuids {
                prefixes: prefixes.read(container)?.iter_from(0),
                middles: container.read_column(middles)?,
                lows: container.read_column(lows)?,
                style: *style,
            },
            PageDescriptor::UnsortedUuids(uuids) => Page::UnsortedUuids(uuids.read(container, true)?),
        })
    }
}

enum Page<'a> {
    Plain(PlainTexts<'a>),
    Compressed(CompressedPage<'a>),
    Uuids { prefixes: AscendingCursor<'a>, middles: PackedColumn<'a>, lows: PackedColumn<'a>, style: UuidStyle },
    UnsortedUuids(Uuids<'a>),
}

struct CompressedPage<'a> {
    offsets: AscendingCursor<'a>,
    codes: &'a [u8],
    symbols: &'a SymbolTable,
}

impl<'a> Page<'a> {
    /// Returns the string at `index` in the page, unless the page is malformed.
    #[inline(always)]
    fn get(&mut self, index: usize) -> Option<StoredText<'a>> {
        Some(StoredText(match self {
            Self::Plain(texts) => TextForm::Plain(texts.get(index)?),
            Self::Compressed(page) => TextForm::Compressed(page.get_codes(index..index + 1)?, page.symbols),
            Self::Uuids { prefixes, middles, lows, style } => {
                let high = prefixes.seek(index)? << UUID_MIDDLE_BITS | u64::from(middles.get(index) as u16);
                TextForm::Uuid(StyledUuid { halves: [high, lows.get(index) as u64], style: *style })
            }
            Self::UnsortedUuids(uuids) => TextForm::Uuid((index < uuids.halves[0].len()).then(|| uuids.get(index))?),
        }))
    }
}

impl<'a> CompressedPage<'a> {
    /// Returns the codes of the strings at `indexes`.
    #[inline(always)]
    fn get_codes(&mut self, indexes: std::ops::Range<usize>) -> Option<&'a [u8]> {
        self.codes.get(self.offsets.seek(indexes.start)? as usize..self.offsets.seek(indexes.end)? as usize)
    }
}
