//! Reads and searches many consecutive strings, decompressing them in bulk.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use memchr::memmem::Finder;

use super::symbols::{TERMINATOR, has_terminator};
use super::text::{TextForm, decode_utf8};
use super::{Page, StoredText, TextBuffer, Texts};
use crate::Result;

/// The strings that are decompressed at once. They stay in the first-level cache.
const CHUNK_LEN: usize = 128;

/// Decoded strings.
enum Chunk<'a> {
    One(StoredText<'a>),
    /// Strings that are each followed by [`TERMINATOR`], and the position of each terminator.
    Terminated(&'a [u8], &'a [usize]),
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
        self.visit_chunks(range, |indexes, chunk| {
            match chunk {
                Chunk::One(text) => visit(indexes.start, text),
                Chunk::Terminated(bytes, ends) => {
                    let (texts, mut start) = (decode_utf8(bytes)?, 0);
                    for (index, &end) in indexes.zip(ends) {
                        visit(index, texts[start..end].into());
                        start = end + 1;
                    }
                }
            }
            Some(())
        })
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
        let (finder, has_terminator) = (Finder::new(needle), has_terminator(needle));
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
        let (mut bytes, mut ends) = (Vec::new(), Vec::new());
        for (page, first_index, indexes) in self.descriptor.pages.iter_range(range) {
            let outcome = match self.read_page(page)? {
                Page::Compressed(mut page) => indexes.clone().step_by(CHUNK_LEN).try_for_each(|start| {
                    let end = indexes.end.min(start + CHUNK_LEN);
                    page.symbols.decompress(page.get_codes(start..end)?, &mut bytes);
                    dispatch!(Level::new(), simd => find_terminators(simd, &bytes, &mut ends));
                    let is_valid = ends.len() == end - start && bytes.last() == Some(&TERMINATOR);
                    visit(first_index + start..first_index + end, is_valid.then_some(Chunk::Terminated(&bytes, &ends))?)
                }),
                mut page => indexes.clone().try_for_each(|index| {
                    visit(first_index + index..first_index + index + 1, Chunk::One(page.get(index)?))
                }),
            };
            self.container.require(outcome.is_some(), "a page of a dictionary is malformed")?;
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
