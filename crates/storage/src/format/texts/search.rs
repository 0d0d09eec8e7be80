//! Reads and searches many consecutive strings, decompressing them in bulk.

use std::ops::Range;

use memchr::memmem::Finder;
use memchr::{memchr, memchr_iter, memrchr};

use super::symbols::TERMINATOR;
use super::text::decode_utf8;
use super::{Page, TextBuffer, Texts};
use crate::Result;

/// The strings that are decompressed at once. They stay in the first-level cache.
const CHUNK_LEN: usize = 128;

/// Decoded strings.
enum Chunk<'a> {
    One(&'a str),
    /// Each string ends with [`TERMINATOR`].
    Terminated(&'a [u8]),
}

impl Texts<'_> {
    /// Calls `visit` with the index and the text of each string in `range`.
    pub fn visit_range(&self, range: Range<usize>, mut visit: impl FnMut(usize, &str)) -> Result<()> {
        self.visit_chunks(range, |indexes, chunk| {
            match chunk {
                Chunk::One(text) => visit(indexes.start, text),
                Chunk::Terminated(bytes) => {
                    let (texts, mut start) = (decode_utf8(bytes)?, 0);
                    for (index, end) in indexes.zip(memchr_iter(TERMINATOR, bytes)) {
                        visit(index, &texts[start..end]);
                        start = end + 1;
                    }
                }
            }
            Some(())
        })
    }

    /// Like [`Self::visit_range`], for only the strings that contain `needle`.
    pub fn visit_containing(
        &self,
        range: Range<usize>,
        needle: &str,
        mut visit: impl FnMut(usize, &str),
    ) -> Result<()> {
        let (finder, has_terminator) = (Finder::new(needle), needle.as_bytes().contains(&TERMINATOR));
        self.visit_chunks(range, |indexes, chunk| {
            match chunk {
                Chunk::One(text) if finder.find(text.as_bytes()).is_some() => visit(indexes.start, text),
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
                _ => {}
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
        let buffer = &mut TextBuffer::default();
        for (page, first_index, indexes) in self.descriptor.pages.iter_range(range) {
            let outcome = match self.read_page(page)? {
                Page::Compressed(mut page) => indexes.clone().step_by(CHUNK_LEN).try_for_each(|start| {
                    let end = indexes.end.min(start + CHUNK_LEN);
                    page.symbols.decompress(page.get_codes(start..end)?, &mut buffer.bytes);
                    visit(first_index + start..first_index + end, Chunk::Terminated(&buffer.bytes))
                }),
                mut page => indexes.clone().try_for_each(|index| {
                    visit(first_index + index..first_index + index + 1, Chunk::One(page.get(index)?.spell(buffer)))
                }),
            };
            self.container.require(outcome.is_some(), "a page of a dictionary is malformed")?;
        }
        Ok(())
    }
}
