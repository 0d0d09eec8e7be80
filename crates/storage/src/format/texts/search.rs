//! Reads and searches many consecutive strings, many at a time.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};

use super::automaton::{CodeAutomaton, Outcome};
use super::symbols::{SymbolTable, TERMINATOR};
use super::text::{TextForm, decode_utf8};
use super::{Page, StoredText, TextBuffer, Texts};
use crate::Result;

/// The strings that are decompressed at once. They stay in the first-level cache.
const CHUNK_LEN: usize = 128;
const MALFORMED_PAGE_REASON: &str = "a page of a dictionary is malformed";

/// The buffers for decompressing many strings at once.
#[derive(Default)]
struct ChunkDecoder {
    /// Strings that are each followed by [`TERMINATOR`].
    bytes: Vec<u8>,
    /// The position of each terminator.
    ends: Vec<usize>,
}

impl ChunkDecoder {
    /// Calls `visit` with each string of `codes`. It returns nothing unless they are `text_count` UTF-8 strings.
    #[inline]
    fn visit_texts(
        &mut self,
        symbols: &SymbolTable,
        codes: &[u8],
        text_count: usize,
        mut visit: impl FnMut(StoredText),
    ) -> Option<()> {
        let Self { bytes, ends } = self;
        symbols.decompress(codes, bytes);
        dispatch!(Level::new(), simd => find_terminators(simd, bytes, ends));
        let is_complete = ends.len() == text_count && bytes.last() == Some(&TERMINATOR);
        let (texts, mut start) = (decode_utf8(bytes).filter(|_| is_complete)?, 0);
        for &end in &*ends {
            visit(texts[start..end].into());
            start = end + 1;
        }
        Some(())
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
        let mut decoder = ChunkDecoder::default();
        for (page, first_index, indexes) in self.descriptor.pages.iter_range(range) {
            let mut next_index = first_index + indexes.start;
            let mut visit_next = |text: StoredText| {
                visit(next_index, text);
                next_index += 1;
            };
            let outcome = match self.read_page(page)? {
                Page::Compressed(mut page) => indexes.clone().step_by(CHUNK_LEN).try_for_each(|start| {
                    let end = indexes.end.min(start + CHUNK_LEN);
                    decoder.visit_texts(page.symbols, page.get_codes(start..end)?, end - start, &mut visit_next)
                }),
                mut page => indexes.clone().try_for_each(|index| page.get(index).map(&mut visit_next)),
            };
            self.container.require(outcome.is_some(), MALFORMED_PAGE_REASON)?;
        }
        Ok(())
    }

    /// Like [`Self::visit`], but decompresses the strings, many at a time.
    pub fn visit_selected(
        &self,
        indexes: impl Iterator<Item = usize>,
        mut visit: impl FnMut(StoredText),
    ) -> Result<()> {
        let Some(symbols) = self.descriptor.symbols.as_deref() else { return self.visit(indexes, visit) };
        let (mut decoder, mut is_valid) = (ChunkDecoder::default(), true);
        let mut flush = |codes: &mut Vec<u8>, count: &mut usize, next_text: Option<StoredText>| {
            if *count > 0 {
                is_valid &= decoder.visit_texts(symbols, codes, std::mem::take(count), &mut visit).is_some();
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

    pub fn is_compressed(&self) -> bool {
        self.descriptor.symbols.is_some()
    }

    /// Returns an automaton for [`Self::search`], if strings are compressed and `regex` allows one.
    pub fn compile_regex(&self, regex: &str) -> Option<CodeAutomaton> {
        CodeAutomaton::new(regex, self.descriptor.symbols.as_deref()?)
    }

    /// Calls `accept` with the indexes in `range` whose strings `automaton` accepts. Returns those that it cannot
    /// decide, ascending.
    pub fn search(
        &self,
        range: Range<usize>,
        automaton: &CodeAutomaton,
        mut accept: impl FnMut(usize),
    ) -> Result<Vec<usize>> {
        let mut undecided_indexes = Vec::new();
        for (page, first_index, indexes) in self.descriptor.pages.iter_range(range) {
            let (start, end) = (first_index + indexes.start, first_index + indexes.end);
            let Page::Compressed(mut page) = self.read_page(page)? else {
                undecided_indexes.extend(start..end);
                continue;
            };
            let visit = |index: usize, outcome| match outcome {
                _ if start + index >= end => {}
                Outcome::Accepted => accept(start + index),
                _ => undecided_indexes.push(start + index),
            };
            let text_count = page.get_codes(indexes).map(|codes| automaton.search(codes, visit));
            self.container.require(text_count == Some(end - start), MALFORMED_PAGE_REASON)?;
        }
        Ok(undecided_indexes)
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
