//! Checks the size in each Parquet page header. The library allocates that many bytes, up to 2 GiB, without comparing
//! it with the footer.

use bytes::Bytes;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, Length};

/// In Thrift's compact protocol: the next field, a 32-bit integer. A header starts with the page's type and size.
const NEXT_INTEGER_FIELD: u8 = 0x15;
const MAX_VARINT_BYTES: usize = 5;

/// A Parquet file in memory whose pages may each have `max_page_bytes` after decompression.
pub(super) struct PageLimit {
    pub bytes: Bytes,
    pub max_page_bytes: u64,
}

impl Length for PageLimit {
    fn len(&self) -> u64 {
        self.bytes.len() as u64
    }
}

impl ChunkReader for PageLimit {
    type T = <Bytes as ChunkReader>::T;

    /// The library calls this at the start of each page header.
    fn get_read(&self, start: u64) -> Result<Self::T> {
        let (reader, limit) = (self.bytes.get_read(start)?, self.max_page_bytes);
        match parse_page_size(reader.get_ref()).filter(|size| *size > limit) {
            Some(size) => Err(ParquetError::General(format!("a page declares {size} bytes, expected at most {limit}"))),
            None => Ok(reader),
        }
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.bytes.get_bytes(start, length)
    }
}

fn parse_page_size(header: &[u8]) -> Option<u64> {
    let [NEXT_INTEGER_FIELD, _, NEXT_INTEGER_FIELD, varint @ ..] = header else { return None };
    let last_index = varint.iter().take(MAX_VARINT_BYTES).position(|byte| byte & 0x80 == 0)?;
    let zigzag_size = varint[..=last_index].iter().rfold(0, |value, byte| value << 7 | u64::from(byte & 0x7f));
    Some(zigzag_size / 2)
}
