//! Strings that are stored as they are spelled.

use std::iter;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::{Deserialize, Serialize};
use userseq_model::TextColumn;

use crate::format::{ColumnDescriptor, Container, ContainerWriter};
use crate::{PackedColumn, Result};

/// A list of strings: `len + 1` offsets into their concatenated bytes.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct PlainTextsDescriptor {
    offsets: ColumnDescriptor,
    bytes: ColumnDescriptor,
    #[serde(skip)]
    is_utf8: AtomicBool,
}

impl PlainTextsDescriptor {
    pub fn write(writer: &mut ContainerWriter, texts: &TextColumn) -> Self {
        let (text, end_offsets) = texts.as_parts();
        let offsets = writer.write_column(iter::once(0).chain(end_offsets.iter().map(|&offset| offset as i64)));
        let bytes = writer.write_bytes(|output| output.extend_from_slice(text.as_bytes()));
        Self { offsets, bytes, is_utf8: false.into() }
    }

    pub fn len(&self) -> usize {
        self.offsets.packing.len.saturating_sub(1)
    }

    /// Returns the total length of the strings.
    pub fn byte_count(&self) -> usize {
        self.bytes.packing.len.min(u32::MAX as usize)
    }

    #[inline]
    pub fn read<'a>(&self, container: &'a Container) -> Result<PlainTexts<'a>> {
        let bytes = &container.read_column(&self.bytes)?.bytes()[..self.bytes.packing.byte_count()];
        if !self.is_utf8.load(Ordering::Relaxed) {
            container.require(str::from_utf8(bytes).is_ok(), "a string is not UTF-8")?;
            self.is_utf8.store(true, Ordering::Relaxed);
        }
        // SAFETY: a descriptor is read only with the container that it was decoded from, whose bytes never change and
        // were checked above, by this call or an earlier one.
        let text = unsafe { str::from_utf8_unchecked(bytes) };
        Ok(PlainTexts { offsets: container.read_column(&self.offsets)?, text })
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct PlainTexts<'a> {
    offsets: PackedColumn<'a>,
    text: &'a str,
}

impl<'a> PlainTexts<'a> {
    #[inline]
    pub fn len(&self) -> usize {
        self.offsets.len().saturating_sub(1)
    }

    /// Returns the string at `index` if its offsets are in bounds and at character boundaries.
    #[inline]
    pub fn get(&self, index: usize) -> Option<&'a str> {
        self.text.get(self.offsets.get_offset_range(index..index.saturating_add(1)))
    }
}
