//! The framing of every stored or transferred object. Integers are little-endian.
//!
//! ```text
//! | columns | 64 zero bytes | page checksums u32... | footer (postcard) | trailer |
//! trailer: | column bytes u64 | CRC-32C of the columns u32 | version u32 | magic [u8; 4] | footer checksum u32 |
//! ```
//!
//! The footer checksum is the CRC-32C of everything between the columns and itself. Each column also has a checksum in
//! its descriptor, so a scan verifies only the columns that it reads. Since version 3, each page of the columns has one
//! too, so a look-up verifies only its pages. A footer must decode with no byte left over: any change to its fields needs
//! a new version.

use std::ops::Range;

use bytes::{Buf, Bytes};
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi as crc32c};
use serde::{Deserialize, Serialize};
use userseq_model::PrecisionMap;

use super::Footer;
use crate::packed::{PADDING_BYTES, PackedColumn, Packing, copy_bits, pack_values};
use crate::{CacheSlot, Result, StorageError};

const FORMAT_VERSION: u32 = 5;
/// The version from which the footer of a manifest is tagged.
pub(crate) const TAGGED_VERSION: u32 = 5;
const LAST_LEGACY_VERSION: u32 = 2;
/// The bytes that one page checksum covers.
pub(super) const PAGE_BYTES: usize = 16 << 10;
pub(super) const TRAILER_BYTES: usize = 24;
/// Writes that are aligned to this size let Linux cache the file in huge pages, which cost far less than small ones.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Identifies the kind of a container.
pub(crate) type Magic = [u8; 4];

/// The location and encoding of one packed column.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct ColumnDescriptor {
    pub(super) offset: usize,
    pub packing: Packing,
    pub(super) checksum: u32,
    /// The verified and padded bytes, if the container is a file.
    #[serde(skip)]
    pub slot: CacheSlot<Vec<u8>>,
}

impl ColumnDescriptor {
    /// Returns whether the whole column of a file is in memory.
    pub fn is_loaded(&self) -> bool {
        self.slot.is_loaded()
    }

    /// Returns the offsets of the column's bytes, which a damaged descriptor may put beyond the container.
    pub fn get_byte_range(&self) -> Range<usize> {
        let byte_count = if self.packing.is_valid() { self.packing.byte_count() } else { 0 };
        self.offset..self.offset.saturating_add(byte_count)
    }

    /// Describes `len` copies of `value`, which take no bytes.
    pub fn constant(len: usize, value: i64) -> Self {
        Self { offset: 0, packing: Packing::constant(len, value), checksum: 0, slot: CacheSlot::default() }
    }
}

/// The fixed-size end of a container.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Trailer {
    pub column_bytes: usize,
    pub(super) columns_checksum: u32,
    pub version: u32,
    /// The footer checksum, which identifies the whole content.
    pub checksum: u32,
}

impl Trailer {
    /// Decodes `bytes`, the end of a container of `byte_count` bytes. `name` appears in errors.
    pub(super) fn decode(mut bytes: &[u8], byte_count: usize, name: &str, magic: Magic) -> Result<Self> {
        let Some(max_column_bytes) = byte_count.checked_sub(PADDING_BYTES + TRAILER_BYTES) else {
            return Err(StorageError::corrupt(name, format!("{byte_count} bytes are too few for a trailer")));
        };
        let column_bytes = bytes.get_u64_le() as usize;
        let (columns_checksum, version) = (bytes.get_u32_le(), bytes.get_u32_le());
        let (found_magic, checksum) = (bytes.get_u32().to_be_bytes(), bytes.get_u32_le());
        if found_magic != magic || column_bytes > max_column_bytes {
            return Err(StorageError::corrupt(name, "the trailer has a wrong magic or length"));
        }
        Ok(Self { column_bytes, columns_checksum, version, checksum })
    }

    /// Returns whether the container is of format 1 or 2, which have other footers and no page checksums.
    pub fn is_legacy(&self) -> bool {
        self.version <= LAST_LEGACY_VERSION
    }

    /// Decodes the footer in `bytes`, and the [precision](super::StoredContainer::legacy_precision) of a run.
    pub(super) fn decode_footer<F: Footer>(
        &self,
        bytes: &[u8],
    ) -> Result<(F, PrecisionMap), Box<dyn std::error::Error>> {
        match self.version {
            FORMAT_VERSION => Ok((postcard::from_bytes_exact(bytes)?, PrecisionMap::default())),
            version => crate::migration::decode_legacy_footer(version, bytes),
        }
    }

    /// Verifies `tail`, the bytes after the columns, and returns the page checksums and the encoded footer in it.
    pub(super) fn verify_footer<'a>(&self, tail: &'a [u8], name: &str) -> Result<(&'a [u8], &'a [u8])> {
        if crc32c(&tail[..tail.len() - size_of::<u32>()]) != self.checksum {
            return Err(StorageError::corrupt(name, "the footer checksum does not match"));
        }
        if !(1..=FORMAT_VERSION).contains(&self.version) {
            return Err(StorageError::UnsupportedVersion { name: name.to_owned(), version: self.version });
        }
        let page_count = if self.is_legacy() { 0 } else { self.column_bytes.div_ceil(PAGE_BYTES) };
        let parts = tail[PADDING_BYTES..tail.len() - TRAILER_BYTES].split_at_checked(page_count * size_of::<u32>());
        parts.ok_or_else(|| StorageError::corrupt(name, "it has too few page checksums"))
    }
}

/// Encodes a container in memory. The caller may move finished columns to a file with [`Self::drain`].
#[derive(Default)]
pub(crate) struct ContainerWriter {
    buffer: Vec<u8>,
    drained_bytes: usize,
    columns_checksum: u32,
    /// The checksums of the drained pages.
    page_checksums: Vec<u8>,
    values: Vec<i64>,
}

impl ContainerWriter {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { buffer: Vec::with_capacity(byte_count + byte_count / 4), ..Self::default() }
    }

    #[cfg(test)]
    pub fn from_columns(buffer: Vec<u8>) -> Self {
        Self { buffer, ..Self::default() }
    }

    /// Appends the values of `column` at the indexes in `range`, with their packing unchanged.
    pub fn copy_column(&mut self, column: PackedColumn, range: Range<usize>) -> ColumnDescriptor {
        let start = self.buffer.len();
        let packing = copy_bits(column, range, &mut self.buffer);
        self.describe_column(start, packing)
    }

    /// Appends a packed column.
    pub fn write_column(&mut self, values: impl Iterator<Item = i64>) -> ColumnDescriptor {
        self.values.clear();
        self.values.extend(values);
        self.pack_column()
    }

    /// Appends a packed column of `len` values, all of which `fill` must set.
    pub fn fill_column(&mut self, len: usize, fill: impl FnOnce(&mut [i64])) -> ColumnDescriptor {
        self.values.resize(len, 0);
        fill(&mut self.values);
        self.pack_column()
    }

    fn pack_column(&mut self) -> ColumnDescriptor {
        let start = self.buffer.len();
        let packing = pack_values(&mut self.values, &mut self.buffer);
        self.describe_column(start, packing)
    }

    /// Appends a column of width 8, whose bytes `append` adds to the end of its argument.
    pub fn write_bytes(&mut self, append: impl FnOnce(&mut Vec<u8>)) -> ColumnDescriptor {
        let start = self.buffer.len();
        append(&mut self.buffer);
        self.describe_column(start, Packing { len: self.buffer.len() - start, base: 0, scale: 1, width: 8 })
    }

    /// Returns the size of the columns so far.
    pub fn byte_count(&self) -> usize {
        self.drained_bytes + self.buffer.len()
    }

    fn describe_column(&mut self, start: usize, packing: Packing) -> ColumnDescriptor {
        let bytes = &self.buffer[start..];
        self.columns_checksum = extend_checksum(self.columns_checksum, bytes);
        let offset = self.drained_bytes + start;
        ColumnDescriptor { offset, packing, checksum: crc32c(bytes), slot: CacheSlot::default() }
    }

    /// Passes the buffered bytes, up to the last multiple of [`HUGE_PAGE_BYTES`], to `consume` and drops them.
    pub fn drain(&mut self, consume: impl FnOnce(&[u8]) -> Result<()>) -> Result<()> {
        let byte_count = self.buffer.len() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        if byte_count > 0 {
            consume(&self.buffer[..byte_count])?;
            self.page_checksums.extend(compute_page_checksums(&self.buffer[..byte_count]));
            self.drained_bytes += byte_count;
            self.buffer.drain(..byte_count);
        }
        Ok(())
    }

    /// Appends the footer and returns all bytes that were not drained.
    pub fn finish(self, magic: Magic, footer: &impl Serialize) -> Bytes {
        let Self { mut buffer, drained_bytes, columns_checksum, mut page_checksums, .. } = self;
        let start = buffer.len();
        page_checksums.extend(compute_page_checksums(&buffer));
        buffer.extend([0; PADDING_BYTES]);
        buffer.extend(page_checksums);
        buffer.extend(postcard::to_vec(footer).expect("footers have known lengths"));
        buffer.extend(((drained_bytes + start) as u64).to_le_bytes());
        buffer.extend(columns_checksum.to_le_bytes());
        buffer.extend(FORMAT_VERSION.to_le_bytes());
        buffer.extend(magic);
        buffer.extend(crc32c(&buffer[start..]).to_le_bytes());
        buffer.into_boxed_slice().into()
    }
}

/// Returns the CRC-32C of some bytes whose CRC-32C is `checksum`, followed by `bytes`.
pub(super) fn extend_checksum(checksum: u32, bytes: &[u8]) -> u32 {
    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, (!checksum).into());
    digest.update(bytes);
    digest.finalize() as u32
}

fn compute_page_checksums(bytes: &[u8]) -> impl Iterator<Item = u8> {
    bytes.chunks(PAGE_BYTES).flat_map(|page| crc32c(page).to_le_bytes())
}
