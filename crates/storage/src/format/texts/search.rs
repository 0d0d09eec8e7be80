//! Reads and searches many consecutive strings, decompressing them in bulk.

use std::iter;
use std::ops::Range;

use memchr::memmem::Finder;
use memchr::{memchr, memchr_iter, memrchr};

use super::symbols::{TERMINATOR, has_terminator};
use super::text::{TextForm, decode_utf8};
use super::{Page, StoredText, TextBuffer, Texts};
use crate::Result;

/// The strings that are decompressed at once. They stay in the first-level cache.
const CHUNK_LEN: usize = 128;

/// Decoded strings.
enum Chunk<'a> {
    One(StoredText<'a>),
    /// Each string ends with [`TERMINATOR`].
    Terminated(&'a [u8]),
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
                Chunk::Terminated(bytes) => {
                    let (texts, mut ends, mut start) = (decode_utf8(bytes)?, iter_terminators(bytes), 0);
                    for index in indexes {
                        let end = ends.next()?;
                        visit(index, texts[start..end].into());
                        start = end + 1;
                    }
                    return (start == bytes.len()).then_some(());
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
                Chunk::Terminated(mut bytes) if !has_terminator => {
                    let mut index = indexes.start;
                    while let Some(position) = finder.find(bytes).filter(|_| index < indexes.end) {
                        let start = memrchr(TERMINATOR, &bytes[..position]).map_or(0, |terminator| terminator + 1);
                        let end = position + memchr(TERMINATOR, &bytes[position..])?;
                        index += memchr_iter(TERMINATOR, &bytes[..start]).count();
                        visit(Some(index).filter(|index| indexes.contains(index))?, decode_utf8(&bytes[start..end])?);
                        (index, bytes) = (index + 1, &bytes[end + 1..]);
                    }
                }
                Chunk::Terminated(_) => {}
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
        let mut bytes = Vec::new();
        for (page, first_index, indexes) in self.descriptor.pages.iter_range(range) {
            let outcome = match self.read_page(page)? {
                Page::Compressed(mut page) => indexes.clone().step_by(CHUNK_LEN).try_for_each(|start| {
                    let end = indexes.end.min(start + CHUNK_LEN);
                    page.symbols.decompress(page.get_codes(start..end)?, &mut bytes);
                    visit(first_index + start..first_index + end, Chunk::Terminated(&bytes))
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

/// Returns the positions of the terminators. It tests 8 bytes per step, which beats a call of `memchr` for each short
/// string.
#[inline]
fn iter_terminators(bytes: &[u8]) -> impl Iterator<Item = usize> {
    const LOW_BITS: u64 = u64::from_ne_bytes([0x7F; 8]);
    let (words, remainder) = bytes.as_chunks::<8>();
    let mut last_word = [!TERMINATOR; 8];
    last_word[..remainder.len()].copy_from_slice(remainder);
    let (mut words, mut flags, mut end) = (words.iter().copied().chain([last_word]), 0u64, 0);
    iter::from_fn(move || {
        while flags == 0 {
            let word = u64::from_le_bytes(words.next()?) ^ u64::from_ne_bytes([TERMINATOR; 8]);
            (flags, end) = (!(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS), end + 8);
        }
        let position = end - 8 + flags.trailing_zeros() as usize / 8;
        flags &= flags - 1;
        Some(position)
    })
}
