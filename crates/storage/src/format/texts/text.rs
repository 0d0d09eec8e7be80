//! One string in the form in which it is stored.

use std::cmp::Ordering;

use super::symbols::{SymbolTable, TERMINATOR};
use crate::format::{IdBuffer, StyledUuid};

/// Room for a string that is not stored as it is spelled. Reusing it saves allocations.
#[derive(Debug, Default)]
pub struct TextBuffer {
    bytes: Vec<u8>,
    uuid: IdBuffer,
}

/// A string that is not decoded yet. It compares like its text.
#[derive(Clone, Copy, Debug)]
pub struct StoredText<'a>(pub(super) TextForm<'a>);

#[derive(Clone, Copy, Debug)]
pub(super) enum TextForm<'a> {
    Plain(&'a str),
    Compressed(&'a [u8], &'a SymbolTable),
    Uuid(StyledUuid),
}

impl<'a> StoredText<'a> {
    /// Returns the text, which may be in `buffer`.
    #[inline(always)]
    pub fn spell(self, buffer: &'a mut TextBuffer) -> &'a str {
        match self.0 {
            TextForm::Plain(text) => text,
            TextForm::Compressed(codes, symbols) => {
                symbols.decompress(codes, &mut buffer.bytes);
                buffer.bytes.strip_suffix(&[TERMINATOR]).and_then(decode_utf8).unwrap_or_default()
            }
            TextForm::Uuid(uuid) => uuid.spell(&mut buffer.uuid),
        }
    }
}

/// Like [`str::from_utf8`], and several times faster.
#[inline]
pub(super) fn decode_utf8(bytes: &[u8]) -> Option<&str> {
    if bytes.is_ascii() {
        // SAFETY: ASCII is valid UTF-8.
        return Some(unsafe { str::from_utf8_unchecked(bytes) });
    }
    simdutf8::basic::from_utf8(bytes).ok()
}

impl<'a> From<&'a str> for StoredText<'a> {
    #[inline]
    fn from(text: &'a str) -> Self {
        Self(TextForm::Plain(text))
    }
}

impl Ord for StoredText<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.spell(&mut TextBuffer::default()).cmp(other.spell(&mut TextBuffer::default()))
    }
}

impl PartialOrd for StoredText<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for StoredText<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for StoredText<'_> {}
