//! Copies the bytes of a container from its file and verifies them, by column or by page.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crc_fast::crc32_iscsi as crc32c;

use super::container::PAGE_BYTES;
use crate::cache::{CacheOwner, Demand, Pins};
use crate::{CacheSlot, ColumnCache, DiskReader, PADDING_BYTES, Result, StorageError, WithPath};

thread_local! {
    static READ_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Returns the wall time that the calling thread has spent reading from run files.
pub fn get_thread_read_time() -> Duration {
    READ_TIME.get()
}

#[derive(Debug)]
struct Page {
    checksum: u32,
    slot: CacheSlot<Vec<u8>>,
}

/// The file of a container. Every buffer that it returns is followed by [`PADDING_BYTES`] more bytes.
#[derive(Debug)]
pub(super) struct ContainerFile {
    pub reader: Arc<dyn DiskReader>,
    pub cache: CacheOwner,
    /// Empty before format 3.
    pages: Vec<Page>,
    column_bytes: usize,
}

impl ContainerFile {
    pub fn new(reader: Arc<dyn DiskReader>, cache: &Arc<ColumnCache>) -> Self {
        Self { reader, cache: CacheOwner::new(cache), pages: Vec::new(), column_bytes: 0 }
    }

    /// Records the encoded `checksums` of the pages of the first `column_bytes` bytes.
    pub fn set_pages(&mut self, checksums: &[u8], column_bytes: usize) {
        let create_page = |bytes: &[u8; 4]| Page { checksum: u32::from_le_bytes(*bytes), slot: CacheSlot::default() };
        (self.pages, self.column_bytes) = (checksums.as_chunks().0.iter().map(create_page).collect(), column_bytes);
    }

    pub fn has_pages(&self) -> bool {
        !self.pages.is_empty()
    }

    /// Returns the bytes of `range`. `name` appears in errors.
    pub fn read_unverified(&self, range: Range<usize>, name: &str) -> Result<Vec<u8>> {
        let mut buffer = vec![0; range.len() + PADDING_BYTES];
        self.cache.record_read(range.len());
        let start = Instant::now();
        let outcome = self.reader.read_exact_at(&mut buffer[..range.len()], range.start);
        READ_TIME.set(READ_TIME.get() + start.elapsed());
        outcome.with_read_path(name).map(|()| buffer)
    }

    /// Returns the bytes of `range`, whose CRC-32C must be `checksum`.
    pub fn read_verified(&self, range: Range<usize>, checksum: u32, name: &str) -> Result<Vec<u8>> {
        let buffer = self.read_unverified(range.clone(), name)?;
        verify_checksum(&buffer[..range.len()], checksum, range.start, name).map(|()| buffer)
    }

    /// Returns the verified bytes of `range`, which lies within the columns. Its pages enter the cache of `owner`.
    pub fn read_pages<'a>(
        &self,
        range: Range<usize>,
        pins: &'a Pins,
        owner: Option<(&CacheOwner, Demand)>,
        name: &str,
    ) -> Result<&'a [u8]> {
        let page_indexes = range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES);
        let get_offset = |page_index: usize| (page_index * PAGE_BYTES).min(self.column_bytes);
        // The first missing page is read together with all later ones.
        let mut unverified: Option<(usize, Vec<u8>)> = None;
        let mut get_page = |index: usize| {
            let (page, start) = (&self.pages[index], get_offset(index));
            pins.get_or_load(&page.slot, owner, || {
                let (first_offset, bytes) = match &mut unverified {
                    Some(unverified) => unverified,
                    none => none.insert((start, self.read_unverified(start..get_offset(page_indexes.end), name)?)),
                };
                let bytes = &bytes[start - *first_offset..get_offset(index + 1) - *first_offset];
                verify_checksum(bytes, page.checksum, start, name).map(|()| [bytes, &[0; PADDING_BYTES]].concat())
            })
        };
        if page_indexes.len() == 1 {
            return Ok(&get_page(page_indexes.start)?[range.start % PAGE_BYTES..]);
        }
        let mut joined = Vec::with_capacity(range.len() + PADDING_BYTES);
        for index in page_indexes.clone() {
            let start = get_offset(index);
            joined.extend(
                &get_page(index)?[range.start.max(start) - start..range.end.min(get_offset(index + 1)) - start],
            );
        }
        joined.extend([0; PADDING_BYTES]);
        Ok(pins.get_or_load(&CacheSlot::default(), None, || Ok(joined))?)
    }
}

fn verify_checksum(bytes: &[u8], checksum: u32, offset: usize, name: &str) -> Result<()> {
    if crc32c(bytes) == checksum {
        return Ok(());
    }
    Err(StorageError::corrupt(name, format!("the {} bytes at offset {offset} have a wrong checksum", bytes.len())))
}
