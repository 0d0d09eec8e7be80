//! Columns of strings.

use std::iter;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use serde::{Deserialize, Serialize};
use userseq_model::TextColumn;

use super::{ColumnDescriptor, Container, ContainerWriter};
use crate::{PackedColumn, Result};

/// A list of strings: `len + 1` offsets into their concatenated bytes.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct TextsDescriptor {
    offsets: ColumnDescriptor,
    bytes: ColumnDescriptor,
    #[serde(skip)]
    is_utf8: AtomicBool,
}

impl TextsDescriptor {
    pub fn write<'a>(writer: &mut ContainerWriter, texts: impl Iterator<Item = &'a str> + Clone) -> Self {
        let end_offsets = texts.clone().scan(0, |offset, text| {
            *offset += text.len() as i64;
            Some(*offset)
        });
        let offsets = writer.write_column(iter::once(0).chain(end_offsets));
        Self { offsets, bytes: writer.write_bytes(texts), is_utf8: false.into() }
    }

    pub fn write_column(writer: &mut ContainerWriter, texts: &TextColumn) -> Self {
        Self::write(writer, (0..texts.len()).map(|index| texts.get(index)))
    }

    /// Returns the total length of the strings.
    pub fn byte_count(&self) -> usize {
        self.bytes.packing.len.min(u32::MAX as usize)
    }

    /// Writes the strings at the indexes in `range`.
    pub fn copy(writer: &mut ContainerWriter, texts: Dictionary, range: Range<usize>) -> Self {
        let byte_range = texts.offsets.get_offset_range(range.clone());
        let offsets = texts.offsets.iter_range(range.start..range.end + 1);
        Self {
            offsets: writer.write_column(offsets.map(|offset| offset.wrapping_sub(byte_range.start as i64))),
            bytes: writer.write_bytes(texts.text.get(byte_range).into_iter()),
            is_utf8: false.into(),
        }
    }

    #[inline]
    pub fn read<'a>(&self, container: &'a Container) -> Result<Dictionary<'a>> {
        let bytes = &container.read_column(&self.bytes)?.bytes()[..self.bytes.packing.byte_count()];
        if !self.is_utf8.load(Ordering::Relaxed) {
            container.require(str::from_utf8(bytes).is_ok(), "a string is not UTF-8")?;
            self.is_utf8.store(true, Ordering::Relaxed);
        }
        // SAFETY: a descriptor is read only with the container that it was decoded from, whose bytes never change and
        // were checked above, by this call or an earlier one.
        let text = unsafe { str::from_utf8_unchecked(bytes) };
        Ok(Dictionary { offsets: container.read_column(&self.offsets)?, text })
    }
}

/// The distinct strings of one property in a run, in no particular order.
#[derive(Clone, Copy, Debug)]
pub struct Dictionary<'a> {
    offsets: PackedColumn<'a>,
    text: &'a str,
}

impl<'a> Dictionary<'a> {
    pub(crate) fn empty() -> Self {
        Self { offsets: PackedColumn::constant(1, 0), text: "" }
    }

    /// Returns the number of entries.
    #[inline]
    pub fn len(&self) -> usize {
        self.offsets.len().saturating_sub(1)
    }

    /// Returns whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the entry at `index`, which is the string of code `index + 1`.
    #[inline]
    pub fn get(&self, index: usize) -> &'a str {
        self.try_get(index).unwrap_or_default()
    }

    /// Starts to read the entries at the indexes in `range` from disk.
    pub(crate) fn read_ahead(&self, range: Range<usize>) {
        self.offsets.read_ahead(range.clone());
        crate::disk::read_ahead(self.text.as_bytes(), self.offsets.get_offset_range(range));
    }

    /// Returns the encoded size.
    pub(crate) fn byte_count(&self) -> usize {
        self.text.len() + self.len() * self.offsets.width() as usize / 8
    }

    /// Returns the entry at `index` if its offsets are in bounds and at character boundaries.
    #[inline]
    pub(crate) fn try_get(&self, index: usize) -> Option<&'a str> {
        self.text.get(self.offsets.get_offset_range(index..index + 1))
    }
}
