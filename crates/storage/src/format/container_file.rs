//! Copies the bytes of a container from its file and verifies them, by column or by page.

use std::cell::Cell;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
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

/// The file of a container. Every buffer that it returns is followed by [`PADDING_BYTES`] more bytes.
#[derive(Debug)]
pub(super) struct ContainerFile {
    pub reader: Arc<dyn DiskReader>,
    pub cache: CacheOwner,
    /// Empty before format 3.
    page_checksums: Vec<u32>,
    /// One for each page, once a page is read. They would take a thousandth of the size of every old file.
    page_slots: OnceLock<Vec<CacheSlot<Vec<u8>>>>,
    column_bytes: usize,
}

impl ContainerFile {
    pub fn new(reader: Arc<dyn DiskReader>, cache: &Arc<ColumnCache>) -> Self {
        Self {
            reader,
            cache: CacheOwner::new(cache),
            page_checksums: Vec::new(),
            page_slots: OnceLock::new(),
            column_bytes: 0,
        }
    }

    /// Records the encoded `checksums` of the pages of the first `column_bytes` bytes.
    pub fn set_pages(&mut self, checksums: &[u8], column_bytes: usize) {
        self.page_checksums = checksums.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        self.column_bytes = column_bytes;
    }

    pub fn has_pages(&self) -> bool {
        !self.page_checksums.is_empty()
    }

    /// Returns the bytes of `range`. `name` appears in errors.
    pub fn read_unverified(&self, range: Range<usize>, name: &str) -> Result<Vec<u8>> {
        self.cache.record_read(range.len());
        let start = Instant::now();
        let outcome = self.reader.read_padded(range, PADDING_BYTES);
        READ_TIME.set(READ_TIME.get() + start.elapsed());
        outcome.with_read_path(name)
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
        let slots = self.page_slots.get_or_init(|| self.page_checksums.iter().map(|_| CacheSlot::default()).collect());
        let mut get_page = |index: usize| {
            let start = get_offset(index);
            pins.get_or_load(&slots[index], owner, || {
                let (first_offset, bytes) = match &mut unverified {
                    Some(unverified) => unverified,
                    none => none.insert((start, self.read_unverified(start..get_offset(page_indexes.end), name)?)),
                };
                let bytes = &bytes[start - *first_offset..get_offset(index + 1) - *first_offset];
                verify_checksum(bytes, self.page_checksums[index], start, name)
                    .map(|()| [bytes, &[0; PADDING_BYTES]].concat())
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
