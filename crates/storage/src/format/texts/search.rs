//! Reads and searches many consecutive strings, decompressing them in bulk.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use memchr::memmem::Finder;

use super::symbols::{SymbolTable, TERMINATOR};
use super::text::{TextForm, decode_utf8};
use super::{Page, StoredText, TextBuffer, Texts};
use crate::Result;

/// The strings that are decompressed at once. They stay in the first-level cache.
const CHUNK_LEN: usize = 128;
const MALFORMED_PAGE_REASON: &str = "a page of a dictionary is malformed";

/// Decoded strings.
enum Chunk<'a> {
    One(StoredText<'a>),
    /// Strings that are each followed by [`TERMINATOR`], and the position of each terminator.
    Terminated(&'a [u8], &'a [usize]),
}

impl Chunk<'_> {
    /// Calls `visit` with each string. It returns nothing if they are not UTF-8.
    #[inline]
    fn visit_texts(self, mut visit: impl FnMut(StoredText)) -> Option<()> {
        match self {
            Self::One(text) => visit(text),
            Self::Terminated(bytes, ends) => {
                let (texts, mut start) = (decode_utf8(bytes)?, 0);
                for &end in ends {
                    visit(texts[start..end].into());
                    start = end + 1;
                }
            }
        }
        Some(())
    }
}

/// The buffers of a [`Chunk::Terminated`].
#[derive(Default)]
struct ChunkDecoder {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl ChunkDecoder {
    /// Decompresses `codes`, and returns their strings if there are `text_count`.
    fn decode(&mut self, symbols: &SymbolTable, codes: &[u8], text_count: usize) -> Option<Chunk<'_>> {
        let Self { bytes, ends } = self;
        symbols.decompress(codes, bytes);
        dispatch!(Level::new(), simd => find_terminators(simd, bytes, ends));
        (ends.len() == text_count && bytes.last() == Some(&TERMINATOR)).then_some(Chunk::Terminated(bytes, ends))
    }
}

impl Texts<'_> {
    /// Calls `visit` with the index and the text of each string in `range`.
    pub fn visit_range(&self, range: Range<usize>, mut visit: impl FnMut(usize, &str)) -> Result<()> {
        let buffer = &mut TextBuffer::default();
        self.visit_decompressed(range, |index, text| visit(index, text.spell(buffer)))
    }

    /// Like [`Self::visit_range`], but UUIDs stay numbers.
    #[inline]
    pub fn visit_decompressed(&self, range: Range<usize>, mut visit: impl FnMut(usize, StoredText)) -> Result<()> {
        self.visit_chunks(range, |mut indexes, chunk| {
            chunk.visit_texts(|text| visit(indexes.next().expect("a chunk has one string for each index"), text))
        })
    }

    /// Like [`Self::visit`], but decompresses the strings, many at a time.
    pub fn visit_selected(
        &self,
        indexes: impl Iterator<Item = usize>,
        mut visit: impl FnMut(StoredText),
    ) -> Result<()> {
        let (mut decoder, mut is_valid) = (ChunkDecoder::default(), true);
        let mut flush = |codes: &mut Vec<u8>, count: &mut usize, next_text: Option<StoredText>| {
            if let Some(symbols) = self.descriptor.symbols.as_deref().filter(|_| *count > 0) {
                let chunk = decoder.decode(symbols, codes, std::mem::take(count));
                is_valid &= chunk.and_then(|chunk| chunk.visit_texts(&mut visit)).is_some();
                codes.clear();
            }
            next_text.into_iter().for_each(&mut visit);
        };
        let (mut pending_codes, mut pending_count) = (Vec::new(), 0);
        self.visit(indexes, |text| {
            let TextForm::Compressed(codes, _) = text.0 else {
                return flush(&mut pending_codes, &mut pending_count, Some(text));
            };
            pending_codes.extend_from_slice(codes);
            pending_count += 1;
            if pending_count == CHUNK_LEN {
                flush(&mut pending_codes, &mut pending_count, None);
            }
        })?;
        flush(&mut pending_codes, &mut pending_count, None);
        self.container.require(is_valid, MALFORMED_PAGE_REASON)
    }

    /// Returns whether every string can be read, and is the same whether it is decompressed alone or with others.
    pub fn is_valid(&self) -> bool {
        let mut are_terminated = true;
        let check_terminator = |text: StoredText| {
            if let TextForm::Compressed(codes, symbols) = text.0 {
                are_terminated &= symbols.is_terminated(codes);
            }
        };
        self.visit(0..self.len(), check_terminator).is_ok()
            && are_terminated
            && (self.descriptor.symbols.is_none() || self.visit_decompressed(0..self.len(), |_, _| {}).is_ok())
    }

    /// Like [`Self::visit_range`], for only the strings that contain `needle`.
    pub fn visit_containing(
        &self,
        range: Range<usize>,
        needle: &str,
        mut visit: impl FnMut(usize, &str),
    ) -> Result<()> {
        let (finder, has_terminator) = (Finder::new(needle), needle.as_bytes().contains(&TERMINATOR));
        let buffer = &mut TextBuffer::default();
        self.visit_chunks(range, |indexes, chunk| {
            match chunk {
                Chunk::One(text) => {
                    let text = text.spell(buffer);
                    finder.find(text.as_bytes()).inspect(|_| visit(indexes.start, text));
                }
                Chunk::Terminated(bytes, ends) if !has_terminator => {
                    let (mut count, mut start) = (0, 0);
                    while let Some(offset) = finder.find(&bytes[start..]).filter(|_| count < ends.len()) {
                        count += ends[count..].iter().take_while(|&&end| end < start + offset).count();
                        start = count.checked_sub(1).map_or(0, |previous| ends[previous] + 1);
                        visit(indexes.start + count, decode_utf8(&bytes[start..ends[count]])?);
                        (start, count) = (ends[count] + 1, count + 1);
                    }
                }
                Chunk::Terminated(..) => {}
            }
            Some(())
        })
    }

    /// Calls `visit` with the indexes and the strings of each chunk. It returns nothing if the chunk is malformed.
    #[inline]
    fn visit_chunks(
        &self,
        range: Range<usize>,
        mut visit: impl FnMut(Range<usize>, Chunk) -> Option<()>,
    ) -> Result<()> {
        let mut decoder = ChunkDecoder::default();
        for (page, first_index, indexes) in self.descriptor.pages.iter_range(range) {
            let outcome = match self.read_page(page)? {
                Page::Compressed(mut page) => indexes.clone().step_by(CHUNK_LEN).try_for_each(|start| {
                    let end = indexes.end.min(start + CHUNK_LEN);
                    let chunk = decoder.decode(page.symbols, page.get_codes(start..end)?, end - start)?;
                    visit(first_index + start..first_index + end, chunk)
                }),
                mut page => indexes.clone().try_for_each(|index| {
                    visit(first_index + index..first_index + index + 1, Chunk::One(page.get(index)?))
                }),
            };
            self.container.require(outcome.is_some(), MALFORMED_PAGE_REASON)?;
        }
        Ok(())
    }
}

/// Replaces the content of `positions` by those of the terminators in `bytes`.
#[inline(always)]
fn find_terminators<S: Simd>(simd: S, bytes: &[u8], positions: &mut Vec<usize>) {
    let (vectors, remainder) = bytes.as_chunks::<64>();
    let mut last_vector = [!TERMINATOR; 64];
    last_vector[..remainder.len()].copy_from_slice(remainder);
    positions.clear();
    for (vector, start) in vectors.iter().chain([&last_vector]).zip((0..).step_by(64)) {
        let mut flags = u8x64::from_slice(simd, vector).simd_eq(u8x64::splat(simd, TERMINATOR)).to_bitmask();
        let len = positions.len() + flags.count_ones() as usize;
        // Most vectors of long strings have no terminator or one, so the first is appended without a branch.
        loop {
            positions.push(start + flags.trailing_zeros() as usize);
            flags &= flags.wrapping_sub(1);
            if flags == 0 {
                break;
            }
        }
        positions.truncate(len);
    }
}
