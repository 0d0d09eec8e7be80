//! The framing of every stored or transferred object. Integers are little-endian.
//!
//! ```text
//! | columns | 64 zero bytes | footer (postcard) | trailer |
//! trailer: | column bytes u64 | CRC-32C of the columns u32 | version u32 | magic [u8; 4] | footer checksum u32 |
//! ```
//!
//! The footer checksum is the CRC-32C of everything between the columns and itself. Each column also has a checksum in
//! its descriptor, so a scan verifies only the columns that it reads. A footer must decode with no byte left
//! over: any change to its fields needs a new version.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::{Buf, Bytes};
use crc32c::{crc32c, crc32c_append};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::wait_for_eviction;
use crate::packed::{PADDING_BYTES, PackedColumn, Packing, copy_bits, pack_values};
use crate::{Result, StorageError};

/// Version 2 only adds encodings, so one decoder reads both.
const FORMAT_VERSION: u32 = 2;
const TRAILER_BYTES: usize = 24;
/// Writes that are aligned to this size let Linux cache and map the file in huge pages, which scans miss less often.
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Identifies the kind of a container.
pub(crate) type Magic = [u8; 4];

/// The location and encoding of one packed column.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct ColumnDescriptor {
    offset: usize,
    pub packing: Packing,
    checksum: u32,
    /// The [`Container::generation`] in which the column was last verified, or 0.
    #[serde(skip)]
    verified_generation: AtomicU32,
}

impl ColumnDescriptor {
    /// Describes `len` copies of `value`, which take no bytes.
    pub fn constant(len: usize, value: i64) -> Self {
        Self { offset: 0, packing: Packing::constant(len, value), checksum: 0, verified_generation: u32::MAX.into() }
    }
}

/// A container whose footer was verified.
#[derive(Debug)]
pub(crate) struct Container {
    pub bytes: Bytes,
    pub name: String,
    /// The footer checksum, which identifies the whole content.
    pub checksum: u32,
    column_bytes: usize,
    columns_checksum: u32,
    /// Whether the checksums of single columns need no check.
    pub is_verified: bool,
    /// Starts at 1 and grows with each [`Self::expire_verifications`].
    generation: AtomicU32,
}

impl Container {
    /// Verifies and decodes the footer. `name` appears in errors.
    pub fn open<F: DeserializeOwned>(bytes: Bytes, name: &str, magic: Magic) -> Result<(Self, F)> {
        let Some(footer_end) = bytes.len().checked_sub(TRAILER_BYTES).filter(|&end| end >= PADDING_BYTES) else {
            return Err(StorageError::corrupt(name, format!("{} bytes are too few for a trailer", bytes.len())));
        };
        let mut trailer = &bytes[footer_end..];
        let column_bytes = trailer.get_u64_le() as usize;
        let (columns_checksum, version) = (trailer.get_u32_le(), trailer.get_u32_le());
        let (found_magic, checksum) = (trailer.get_u32().to_be_bytes(), trailer.get_u32_le());
        if found_magic != magic || column_bytes > footer_end - PADDING_BYTES {
            return Err(StorageError::corrupt(name, "the trailer has a wrong magic or length"));
        }
        if crc32c(&bytes[column_bytes..bytes.len() - 4]) != checksum {
            return Err(StorageError::corrupt(name, "the footer checksum does not match"));
        }
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(StorageError::UnsupportedVersion { name: name.to_owned(), version });
        }
        let footer = postcard::from_bytes_exact(&bytes[column_bytes + PADDING_BYTES..footer_end])
            .map_err(|error| StorageError::corrupt(name, error))?;
        Ok((
            Self {
                bytes,
                name: name.to_owned(),
                checksum,
                column_bytes,
                columns_checksum,
                is_verified: false,
                generation: 1.into(),
            },
            footer,
        ))
    }

    /// Verifies the bytes of all columns.
    pub fn verify_columns(&self) -> Result<()> {
        let chunks = self.bytes[..self.column_bytes].chunks(HUGE_PAGE_BYTES).inspect(|_| wait_for_eviction());
        self.require(chunks.fold(0, crc32c_append) == self.columns_checksum, "the data checksum does not match")
    }

    /// Returns a corruption error with `reason` unless `condition` holds.
    pub fn require(&self, condition: bool, reason: &str) -> Result<()> {
        if condition { Ok(()) } else { Err(StorageError::corrupt(&self.name, reason)) }
    }

    /// Makes the next use of each column verify it again.
    pub fn expire_verifications(&self) {
        self.generation.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns a column, verifying it on its first use since [`Self::expire_verifications`].
    #[inline]
    pub fn read_column(&self, column: &ColumnDescriptor) -> Result<PackedColumn<'_>> {
        if column.verified_generation.load(Ordering::Relaxed) < self.generation.load(Ordering::Relaxed) {
            self.verify_column(column)?;
        }
        Ok(PackedColumn::new(&self.bytes[column.offset..], column.packing))
    }

    #[cold]
    fn verify_column(&self, column: &ColumnDescriptor) -> Result<()> {
        let remaining = self.bytes[..self.column_bytes].get(column.offset..).filter(|_| column.packing.is_valid());
        let bytes = remaining.and_then(|bytes| bytes.get(..column.packing.byte_count()));
        if !bytes.is_some_and(|bytes| self.is_verified || crc32c(bytes) == column.checksum) {
            let reason = format!("the column at offset {} has a wrong checksum or length", column.offset);
            return Err(StorageError::corrupt(&self.name, reason));
        }
        column.verified_generation.store(self.generation.load(Ordering::Relaxed), Ordering::Relaxed);
        Ok(())
    }
}

/// Encodes a container in memory. The caller may move finished columns to a file with [`Self::drain`].
#[derive(Default)]
pub(crate) struct ContainerWriter {
    buffer: Vec<u8>,
    drained_bytes: usize,
    columns_checksum: u32,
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

    /// Appends the concatenation of `strings` as a column of width 8.
    pub fn write_bytes<'a>(&mut self, strings: impl Iterator<Item = &'a str>) -> ColumnDescriptor {
        let start = self.buffer.len();
        strings.for_each(|text| self.buffer.extend_from_slice(text.as_bytes()));
        self.describe_column(start, Packing { len: self.buffer.len() - start, base: 0, scale: 1, width: 8 })
    }

    fn describe_column(&mut self, start: usize, packing: Packing) -> ColumnDescriptor {
        let bytes = &self.buffer[start..];
        self.columns_checksum = crc32c_append(self.columns_checksum, bytes);
        let offset = self.drained_bytes + start;
        ColumnDescriptor { offset, packing, checksum: crc32c(bytes), verified_generation: 0.into() }
    }

    /// Passes the buffered bytes, up to the last multiple of [`HUGE_PAGE_BYTES`], to `consume` and drops them.
    pub fn drain(&mut self, consume: impl FnOnce(&[u8]) -> Result<()>) -> Result<()> {
        let byte_count = self.buffer.len() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        if byte_count > 0 {
            consume(&self.buffer[..byte_count])?;
            self.drained_bytes += byte_count;
            self.buffer.drain(..byte_count);
        }
        Ok(())
    }

    /// Appends the footer and returns all bytes that were not drained.
    pub fn finish(self, magic: Magic, footer: &impl Serialize) -> Bytes {
        let Self { mut buffer, drained_bytes, columns_checksum, .. } = self;
        let start = buffer.len();
        buffer.extend([0; PADDING_BYTES]);
        buffer.extend(postcard::to_vec(footer).expect("footers have known lengths"));
        buffer.extend(((drained_bytes + start) as u64).to_le_bytes());
        buffer.extend(columns_checksum.to_le_bytes());
        buffer.extend(FORMAT_VERSION.to_le_bytes());
        buffer.extend(magic);
        buffer.extend(crc32c(&buffer[start..]).to_le_bytes());
        buffer.into_boxed_slice().into()
    }
}
