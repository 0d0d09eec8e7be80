//! Checks the sizes of Parquet pages before the library reads them. It allocates the size in each page header, up to
//! 2 GiB, without comparing it with the footer, and does not stop gzip, Brotli or framed LZ4 at that size.

use std::io::{self, Read};

use parquet::basic::Compression;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::RowGroupMetaData;

// The types of Thrift's compact protocol that occur in a page header.
const TRUE_TYPE: u8 = 1;
const FALSE_TYPE: u8 = 2;
const INT32_TYPE: u8 = 5;
const INT64_TYPE: u8 = 6;
const BINARY_TYPE: u8 = 8;
const STRUCT_TYPE: u8 = 12;
const MAX_VARINT_BYTES: usize = 10;
/// The page header, that of its page type, and its statistics.
const MAX_STRUCT_DEPTH: usize = 3;
const BROTLI_BUFFER_BYTES: usize = 4096;

/// Returns the decompressed size that the page headers of `row_group` declare. Fails if it exceeds `max_bytes`.
pub(super) fn count_page_bytes(file: &[u8], row_group: &RowGroupMetaData, max_bytes: u64) -> Result<u64> {
    visit_pages(file, row_group, max_bytes, |_, _, _| Ok(()))
}

/// Fails if the pages of `row_group` declare over `max_bytes`, or if one would be decompressed past its declared size.
pub(super) fn check_pages(file: &[u8], row_group: &RowGroupMetaData, max_bytes: u64) -> Result<()> {
    let check_page = |header: &PageHeader, data: &[u8], compression| {
        let Some(data) = data.get(header.level_bytes as usize..).filter(|_| !header.is_uncompressed) else {
            return Ok(());
        };
        let decoder: Box<dyn Read> = match compression {
            Compression::GZIP(_) => Box::new(flate2::bufread::MultiGzDecoder::new(data)),
            Compression::BROTLI(_) => Box::new(brotli::Decompressor::new(data, BROTLI_BUFFER_BYTES)),
            Compression::LZ4 => Box::new(lz4_flex::frame::FrameDecoder::new(data)),
            _ => return Ok(()),
        };
        let (size, mut decoder) = (header.decompressed_bytes, decoder.take(header.decompressed_bytes + 1));
        // The library reports invalid data, and tries the other framings of LZ4, which stop at the declared size.
        let _ = io::copy(&mut decoder, &mut io::sink());
        if decoder.limit() == 0 {
            return Err(ParquetError::General(format!("a page expands beyond its declared {size} bytes")));
        }
        Ok(())
    };
    visit_pages(file, row_group, max_bytes, check_page).map(drop)
}

/// Calls `visit` with the header, the data and the codec of each page, and returns the sum of their declared sizes.
fn visit_pages(
    file: &[u8],
    row_group: &RowGroupMetaData,
    max_bytes: u64,
    visit: impl Fn(&PageHeader, &[u8], Compression) -> Result<()>,
) -> Result<u64> {
    let mut available_bytes = max_bytes;
    for chunk in row_group.columns() {
        let report_malformed = || ParquetError::General(format!("a page of {} is malformed", chunk.column_path()));
        let (start, byte_count) = chunk.byte_range();
        let mut bytes = file.get(start as usize..).ok_or_else(report_malformed)?;
        let end_len = bytes.len().saturating_sub(byte_count as usize);
        while bytes.len() > end_len {
            let mut header = PageHeader::default();
            let outcome = header.read_struct(&mut bytes, &[]);
            let size = header.decompressed_bytes;
            available_bytes = available_bytes.checked_sub(size).ok_or_else(|| {
                ParquetError::General(format!("a page declares {size} bytes, expected at most {available_bytes}"))
            })?;
            let data = outcome.and_then(|()| bytes.split_off(..header.stored_bytes as usize));
            visit(&header, data.ok_or_else(report_malformed)?, chunk.compression())?;
        }
    }
    Ok(max_bytes - available_bytes)
}

#[derive(Default)]
struct PageHeader {
    decompressed_bytes: u64,
    stored_bytes: u64,
    /// The repetition and definition levels that precede the compressed data in a page of version 2.
    level_bytes: u64,
    is_uncompressed: bool,
}

impl PageHeader {
    /// Reads the struct whose field ids from the top are `path`. The library ignores the type of a field that it knows,
    /// and takes the last of repeated fields, so this refuses both: it must find the sizes that the library will.
    fn read_struct(&mut self, bytes: &mut &[u8], path: &[u8]) -> Option<()> {
        let mut field_id = 0u8;
        loop {
            let tag = *bytes.split_off_first()?;
            let (id_delta, field_type) = (tag >> 4, tag & 0x0f);
            if tag == 0 {
                return Some(());
            }
            field_id = field_id.checked_add(id_delta).filter(|_| id_delta > 0)?;
            let has_expected_type = match (path, field_id) {
                ([] | [5], 1..=4) | ([7], 1..=2) | ([8], 1..=6) => field_type == INT32_TYPE,
                ([7], 3) | ([8], 7) => matches!(field_type, TRUE_TYPE | FALSE_TYPE),
                ([], 5..=8) => field_type == STRUCT_TYPE,
                _ => true,
            };
            match (path, field_id, has_expected_type.then_some(field_type)?) {
                ([], 2, _) => self.decompressed_bytes = read_size(bytes)?,
                ([], 3, _) => self.stored_bytes = read_size(bytes)?,
                ([8], 5 | 6, _) => self.level_bytes += read_size(bytes)?,
                ([8], 7, _) => self.is_uncompressed = field_type == FALSE_TYPE,
                (_, _, TRUE_TYPE | FALSE_TYPE) => {}
                (_, _, INT32_TYPE | INT64_TYPE) => _ = read_varint(bytes)?,
                (_, _, BINARY_TYPE) => _ = read_varint(bytes).and_then(|len| bytes.split_off(..len as usize))?,
                (_, _, STRUCT_TYPE) if path.len() + 1 < MAX_STRUCT_DEPTH => {
                    self.read_struct(bytes, &[path, &[field_id]].concat())?;
                }
                _ => return None,
            }
        }
    }
}

fn read_varint(bytes: &mut &[u8]) -> Option<u64> {
    let last_index = bytes.iter().take(MAX_VARINT_BYTES).position(|byte| byte & 0x80 == 0)?;
    Some(bytes.split_off(..=last_index)?.iter().rfold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
}

/// Reads a zigzag-encoded 32-bit integer, unless it is negative.
fn read_size(bytes: &mut &[u8]) -> Option<u64> {
    read_varint(bytes).filter(|zigzag| zigzag % 2 == 0 && *zigzag <= u32::MAX.into()).map(|zigzag| zigzag / 2)
}
