//! Writes lists of strings, choosing the encoding of each page.

use std::mem::replace;

use memchr::memchr_iter;
use userseq_model::TextColumn;

use super::symbols::{TERMINATOR, TextCompressor};
use super::text::TextForm;
use super::{
    PageDescriptor, PlainTextsDescriptor, SortedTexts, StoredText, TextBuffer, Texts, TextsDescriptor, UUID_MIDDLE_BITS,
};
use crate::Result;
use crate::format::uuids::UuidsDescriptor;
use crate::format::{AscendingDescriptor, ContainerWriter, Pages, StyledUuid};

const PAGE_LEN: usize = 4096;
/// Less text is not worth the millisecond that training a symbol table takes.
const MIN_COMPRESSED_BYTES: usize = 64 << 10;
/// A copy of fewer strings is not worth the size of the symbol table.
const MIN_COPIED_COMPRESSED_LEN: usize = 128;

/// Collects strings of one form until they are written as a page. Only one of its lists is ever not empty.
struct PageWriter<'a> {
    writer: &'a mut ContainerWriter,
    pages: Pages<PageDescriptor>,
    texts: TextColumn,
    uuids: Vec<StyledUuid>,
    codes: Vec<u8>,
    code_offsets: Vec<u64>,
}

impl<'a> PageWriter<'a> {
    fn new(writer: &'a mut ContainerWriter) -> Self {
        let (texts, uuids, codes) = Default::default();
        Self { writer, pages: Pages::new(), texts, uuids, codes, code_offsets: Vec::new() }
    }

    #[inline]
    fn push_plain(&mut self, text: &str) {
        if !(1..PAGE_LEN).contains(&self.texts.len()) {
            self.finish_page();
        }
        self.texts.push(text);
    }

    #[inline]
    fn push_uuid(&mut self, uuid: StyledUuid) {
        if self.uuids.len() == PAGE_LEN || self.uuids.last().is_none_or(|last| last.style != uuid.style) {
            self.finish_page();
        }
        self.uuids.push(uuid);
    }

    #[inline]
    fn push_compressed(&mut self, codes: &[u8]) {
        if !(1..PAGE_LEN).contains(&self.code_offsets.len()) {
            self.finish_page();
        }
        self.code_offsets.push(self.codes.len() as u64);
        self.codes.extend_from_slice(codes);
    }

    /// Writes `texts` as one compressed page, and returns whether it could: none may contain the terminator.
    fn write_compressed_page(&mut self, texts: &[StoredText], compressor: &TextCompressor) -> bool {
        let (mut bytes, mut ends, buffer) = (Vec::new(), Vec::with_capacity(texts.len()), &mut TextBuffer::default());
        for text in texts {
            bytes.extend_from_slice(text.spell(buffer).as_bytes());
            bytes.push(TERMINATOR);
            ends.push(bytes.len());
        }
        if memchr_iter(TERMINATOR, &bytes).count() != texts.len() {
            return false;
        }
        let terminated_texts = ends.iter().scan(0, |start, &end| Some(&bytes[replace(start, end)..end]));
        self.finish_page();
        self.code_offsets.push(0);
        compressor.compress(&Vec::from_iter(terminated_texts), &mut self.codes, &mut self.code_offsets);
        self.code_offsets.pop();
        self.finish_page();
        true
    }

    fn finish_page(&mut self) {
        let Self { writer, pages, texts, uuids, codes, code_offsets } = self;
        if !texts.is_empty() {
            let len = texts.len();
            pages.push(PageDescriptor::Plain(PlainTextsDescriptor::write(writer, texts)), len);
            texts.clear();
        } else if !uuids.is_sorted_by_key(|uuid| uuid.halves[0]) {
            let page = UuidsDescriptor::write(writer, uuids).expect("the UUIDs have one style");
            pages.push(PageDescriptor::UnsortedUuids(page), uuids.len());
            uuids.clear();
        } else if let Some(&StyledUuid { style, .. }) = uuids.first() {
            let prefixes = Vec::from_iter(uuids.iter().map(|uuid| uuid.halves[0] >> UUID_MIDDLE_BITS));
            let prefixes = AscendingDescriptor::write(writer, &prefixes);
            let middles = writer.write_column(uuids.iter().map(|uuid| (uuid.halves[0] as u16).into()));
            let lows = writer.write_column(uuids.iter().map(|uuid| uuid.halves[1] as i64));
            pages.push(PageDescriptor::Uuids { prefixes, middles, lows, style }, uuids.len());
            uuids.clear();
        } else if !code_offsets.is_empty() {
            code_offsets.push(codes.len() as u64);
            let offsets = AscendingDescriptor::write(writer, code_offsets);
            let page = PageDescriptor::Compressed { offsets, codes: writer.write_bytes(|output| output.append(codes)) };
            pages.push(page, code_offsets.len() - 1);
            code_offsets.clear();
        }
    }

    fn finish(mut self) -> Pages<PageDescriptor> {
        self.finish_page();
        self.pages
    }
}

impl TextsDescriptor {
    /// Writes `sorted`. Text is compressed only if `may_compress`, and if there is enough of it.
    pub fn write(writer: &mut ContainerWriter, sorted: &SortedTexts, may_compress: bool) -> Self {
        let is_compressed = may_compress && sorted.texts.byte_count() >= MIN_COMPRESSED_BYTES;
        if let Some(texts) = sorted.as_column().filter(|texts| !is_compressed && (1..=PAGE_LEN).contains(&texts.len()))
        {
            return PlainTextsDescriptor::write(writer, texts).into();
        }
        let compressor = is_compressed.then(|| TextCompressor::train(&sorted.texts));
        let (mut pages, buffer) = (PageWriter::new(writer), &mut TextBuffer::default());
        if let Some(uuids) = sorted.iter_uuids() {
            uuids.for_each(|uuid| pages.push_uuid(uuid));
            return Self { pages: pages.finish(), symbols: None };
        }
        sorted.visit_pages(PAGE_LEN, |page| {
            let are_uuids = page.iter().all(|text| matches!(text.0, TextForm::Uuid(_)));
            if are_uuids || !compressor.as_ref().is_some_and(|compressor| pages.write_compressed_page(page, compressor))
            {
                for text in page {
                    match text.0 {
                        TextForm::Uuid(uuid) if are_uuids => pages.push_uuid(uuid),
                        _ => pages.push_plain(text.spell(buffer)),
                    }
                }
            }
        });
        Self { pages: pages.finish(), symbols: compressor.map(|compressor| Box::new(compressor.create_symbol_table())) }
    }

    /// Writes the `len` strings at the ascending `indexes` of `texts`, without decoding them.
    pub fn copy(
        writer: &mut ContainerWriter,
        texts: Texts,
        indexes: impl Iterator<Item = usize>,
        len: usize,
    ) -> Result<Self> {
        let symbols = texts.descriptor.symbols.as_ref().filter(|_| len >= MIN_COPIED_COMPRESSED_LEN).cloned();
        let (mut pages, buffer) = (PageWriter::new(writer), &mut TextBuffer::default());
        texts.visit(indexes, |text: StoredText| match text.0 {
            TextForm::Uuid(uuid) => pages.push_uuid(uuid),
            TextForm::Compressed(codes, _) if symbols.is_some() => {
                pages.push_compressed(codes);
            }
            _ => pages.push_plain(text.spell(buffer)),
        })?;
        Ok(Self { pages: pages.finish(), symbols })
    }
}
