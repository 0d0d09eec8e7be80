//! One string in the form in which it is stored.

use std::cmp::Ordering;

use super::symbols::{SymbolTable, TERMINATOR, has_terminator};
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
    #[inline]
    pub fn spell(self, buffer: &'a mut TextBuffer) -> &'a str {
        self.try_spell(buffer).unwrap_or_default()
    }

    /// Returns whether the stored form is well-formed.
    #[inline]
    pub(crate) fn is_valid(self, buffer: &'a mut TextBuffer) -> bool {
        !matches!(self.0, TextForm::Compressed(..)) || self.try_spell(buffer).is_some_and(|text| !has_terminator(text))
    }

    #[inline]
    fn try_spell(self, buffer: &'a mut TextBuffer) -> Option<&'a str> {
        match self.0 {
            TextForm::Plain(text) => Some(text),
            TextForm::Compressed(codes, symbols) => {
                symbols.decompress(codes, &mut buffer.bytes);
                decode_utf8(buffer.bytes.strip_suffix(&[TERMINATOR])?)
            }
            TextForm::Uuid(uuid) => Some(uuid.spell(&mut buffer.uuid)),
        }
    }
}

/// Like [`str::from_utf8`], and several times faster on short ASCII text.
#[inline]
pub(super) fn decode_utf8(bytes: &[u8]) -> Option<&str> {
    if bytes.is_ascii() {
        // SAFETY: ASCII is valid UTF-8.
        return Some(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes).ok()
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
