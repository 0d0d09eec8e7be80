//! Opens a container that is in memory or in a file, and reads its columns.
//!
//! Invariant: every byte of a column that is returned was verified after it was last read from the disk. A file's
//! columns are copied into buffers of this process and verified there, so later damage to the file cannot reach them.

use std::ops::{Deref, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use userseq_model::PrecisionMap;

use super::container::{ColumnDescriptor, Magic, PAGE_BYTES, TRAILER_BYTES, Trailer, extend_checksum};
use super::container_file::ContainerFile;
use crate::cache::{Demand, Pins};
use crate::packed::{PADDING_BYTES, PackedColumn, Packing};
use crate::{CacheSlot, CacheValue, ColumnCache, DiskReader, Result, StorageError};

/// The size of the reads that verify a whole container.
const CHUNK_BYTES: usize = 1 << 20;

/// The decoded footer of a container.
pub(crate) trait Footer: DeserializeOwned {
    /// What formats 1 and 2 stored instead.
    type Legacy: DeserializeOwned + Into<Self>;
}

/// The compressed manifest.
impl Footer for Vec<u8> {
    type Legacy = Self;
}

#[derive(Debug)]
enum Content {
    /// Bytes that were verified as a whole or never left memory, and the values computed from them.
    Memory {
        bytes: Bytes,
        computed_values: Pins,
    },
    File(ContainerFile),
}

impl Content {
    fn byte_count(&self) -> usize {
        match self {
            Self::Memory { bytes, .. } => bytes.len(),
            Self::File(file) => file.reader.byte_count(),
        }
    }

    /// Returns the unverified bytes of `range`. `name` appears in errors.
    fn read_range(&self, range: Range<usize>, name: &str) -> Result<Bytes> {
        match self {
            Self::Memory { bytes, .. } => Ok(bytes.slice(range)),
            Self::File(file) => Ok(Bytes::from(file.read_unverified(range.clone(), name)?).slice(..range.len())),
        }
    }
}

/// A container whose footer was verified. Its columns are read through a [`Container`].
#[derive(Debug)]
pub(crate) struct StoredContainer {
    content: Content,
    pub name: String,
    pub trailer: Trailer,
    /// The precision of the occurrences in a run of formats 1 to 4.
    pub legacy_precision: PrecisionMap,
    /// Whether a column within one page is read and cached as that page, because most columns have a few bytes.
    pub has_small_columns: bool,
}

impl StoredContainer {
    /// Verifies and decodes the footer of `bytes`. Call [`Self::verify_columns`] unless they never left memory.
    pub fn open<F: Footer>(bytes: Bytes, name: &str, magic: Magic) -> Result<(Self, F)> {
        Self::open_content(Content::Memory { bytes, computed_values: Pins::default() }, name, magic)
    }

    /// Reads, verifies and decodes the footer of `file`, whose columns will be kept in `cache`.
    pub fn open_file<F: Footer>(
        file: Arc<dyn DiskReader>,
        cache: &Arc<ColumnCache>,
        name: &str,
        magic: Magic,
    ) -> Result<(Self, F)> {
        Self::open_content(Content::File(ContainerFile::new(file, cache)), name, magic)
    }

    fn open_content<F: Footer>(mut content: Content, name: &str, magic: Magic) -> Result<(Self, F)> {
        let byte_count = content.byte_count();
        let trailer_bytes = content.read_range(byte_count.saturating_sub(TRAILER_BYTES)..byte_count, name)?;
        let trailer = Trailer::decode(&trailer_bytes, byte_count, name, magic)?;
        let tail = content.read_range(trailer.column_bytes..byte_count, name)?;
        let (page_checksums, footer) = trailer.verify_footer(&tail, name)?;
        if let Content::File(file) = &mut content {
            file.set_pages(page_checksums, trailer.column_bytes);
        }
        let (footer, legacy_precision) =
            trailer.decode_footer(footer).map_err(|error| StorageError::corrupt(name, error))?;
        Ok((Self { content, name: name.to_owned(), trailer, legacy_precision, has_small_columns: false }, footer))
    }

    /// Returns the encoded size.
    pub fn byte_count(&self) -> usize {
        self.content.byte_count()
    }

    /// Returns the encoded form, unless it is in a file.
    pub fn get_memory_bytes(&self) -> Option<&Bytes> {
        match &self.content {
            Content::Memory { bytes, .. } => Some(bytes),
            Content::File(_) => None,
        }
    }

    /// Returns a reader of the unverified encoded form.
    pub fn get_file(&self) -> Arc<dyn DiskReader> {
        match &self.content {
            Content::Memory { bytes, .. } => Arc::new(bytes.clone()),
            Content::File(file) => file.reader.clone(),
        }
    }

    /// Sets whether few queries read the container, whose columns then rank below others in the cache.
    pub fn set_old(&self, is_old: bool) {
        if let Content::File(file) = &self.content {
            file.cache.set_old(is_old);
        }
    }

    /// Makes the cached values of the container the first to be evicted, unless they are used again.
    pub fn expire_cached_values(&self) {
        if let Content::File(file) = &self.content {
            file.cache.expire_entries();
        }
    }

    /// Reads and verifies the bytes of all columns, without caching them.
    pub fn verify_columns(&self) -> Result<()> {
        let Trailer { column_bytes, columns_checksum, .. } = self.trailer;
        let mut checksum = 0;
        for start in (0..column_bytes).step_by(CHUNK_BYTES) {
            let chunk = self.content.read_range(start..column_bytes.min(start + CHUNK_BYTES), &self.name)?;
            checksum = extend_checksum(checksum, &chunk);
        }
        self.require(checksum == columns_checksum, "the data checksum does not match")
    }

    /// Returns a corruption error with `reason` unless `condition` holds.
    pub fn require(&self, condition: bool, reason: &str) -> Result<()> {
        if condition { Ok(()) } else { Err(StorageError::corrupt(&self.name, reason)) }
    }

    /// Returns the offsets of the bytes of `column`.
    #[inline]
    fn locate_column(&self, column: &ColumnDescriptor) -> Result<Range<usize>> {
        let end = column.packing.is_valid().then(|| column.offset.saturating_add(column.packing.byte_count()));
        let end = end.filter(|end| *end <= self.trailer.column_bytes);
        let create_error = || StorageError::corrupt(&self.name, "a column has an invalid length");
        Ok(column.offset..end.ok_or_else(create_error)?)
    }
}

/// What happens to the columns that a reader has loaded once it is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retention {
    /// They stay in the cache.
    Cached,
    /// They stay in the cache, although the reader does not need them itself.
    Preloaded(Demand),
    /// They are freed, unless another reader has them. A pass over all data thus evicts nothing.
    Transient,
}

impl Retention {
    fn get_demand(self) -> Option<Demand> {
        match self {
            Self::Cached => Some(Demand::Actual),
            Self::Preloaded(demand) => Some(demand),
            Self::Transient => None,
        }
    }
}

/// One reader of a container. The columns that it has read stay in memory until it is dropped.
#[derive(Debug)]
pub(crate) struct Container {
    stored: Arc<StoredContainer>,
    retention: Retention,
    pins: Pins,
    has_missed: AtomicBool,
}

impl Deref for Container {
    type Target = StoredContainer;

    fn deref(&self) -> &StoredContainer {
        &self.stored
    }
}

impl Container {
    pub fn new(stored: Arc<StoredContainer>, retention: Retention) -> Self {
        Self { stored, retention, pins: Pins::default(), has_missed: false.into() }
    }

    /// Returns the file, if this reader has added a value of it to the cache.
    pub fn get_missed_file(&self) -> Option<&dyn DiskReader> {
        let Content::File(file) = &self.stored.content else { return None };
        (self.retention != Retention::Transient && self.has_missed.load(Ordering::Relaxed)).then_some(&*file.reader)
    }

    /// Returns whether this reader has used the value of `slot`.
    pub fn has_used<T>(&self, slot: &CacheSlot<T>) -> bool {
        self.pins.contains(slot)
    }

    /// Returns a transient reader of the same container that has read nothing yet.
    pub fn reopen(&self) -> Self {
        Self::new(self.stored.clone(), Retention::Transient)
    }

    /// Returns a column. That of a file is read and verified as a whole unless it is in memory.
    #[inline]
    pub fn read_column(&self, column: &ColumnDescriptor) -> Result<PackedColumn<'_>> {
        let range = self.locate_column(column)?;
        let bytes = match &self.stored.content {
            Content::Memory { bytes, .. } => &bytes[range.start..],
            Content::File(_) if range.is_empty() => &[0; PADDING_BYTES],
            Content::File(file)
                if self.has_small_columns
                    && file.has_pages()
                    && range.start / PAGE_BYTES == (range.end - 1) / PAGE_BYTES =>
            {
                let owner = self.retention.get_demand().map(|demand| (&file.cache, demand));
                file.read_pages(range, &self.pins, owner, &self.name)?
            }
            Content::File(file) => {
                &self.get_or_load(&column.slot, || file.read_verified(range, column.checksum, &self.name))?[..]
            }
        };
        Ok(PackedColumn::new(bytes, column.packing))
    }

    /// Returns a part of a column that has the values at `indexes`, and the position of the first of them in it. Of a
    /// file that has page checksums, only the pages of those values are read, and they are cached one by one.
    pub fn read_column_part(
        &self,
        column: &ColumnDescriptor,
        indexes: Range<usize>,
    ) -> Result<(PackedColumn<'_>, usize)> {
        let range = self.locate_column(column)?;
        let file = match &self.stored.content {
            Content::File(file) if file.has_pages() && !range.is_empty() && !column.is_loaded() => file,
            _ => return Ok((self.read_column(column)?, indexes.start)),
        };
        let end_index = indexes.end.min(column.packing.len);
        // Every eighth value starts at a byte boundary.
        let first_index = indexes.start.min(end_index) / 8 * 8;
        let packing = Packing { len: end_index - first_index, ..column.packing };
        let start = range.start + first_index / 8 * packing.width as usize;
        let owner = self.retention.get_demand().map(|demand| (&file.cache, demand));
        let bytes = file.read_pages(start..start + packing.byte_count(), &self.pins, owner, &self.name)?;
        Ok((PackedColumn::new(bytes, packing), indexes.start - first_index))
    }

    /// Returns the value at `index` of a column, reading no more of a file than [`Self::read_column_part`].
    #[inline]
    pub fn read_value(&self, column: &ColumnDescriptor, index: usize) -> Result<i64> {
        self.read_column_part(column, index..index.saturating_add(1)).map(|(part, position)| part.get(position))
    }

    /// Returns the value of `slot`, which is cached like a column. Unless it is in memory, `compute` makes it with a
    /// transient reader.
    #[inline]
    pub fn get_or_compute<T: CacheValue>(
        &self,
        slot: &CacheSlot<T>,
        compute: impl FnOnce(&Self) -> Result<T>,
    ) -> Result<&T> {
        self.get_or_load(slot, || compute(&self.reopen()))
    }

    #[inline]
    fn get_or_load<T: CacheValue>(&self, slot: &CacheSlot<T>, load: impl FnOnce() -> Result<T>) -> Result<&T> {
        let (pins, owner) = match (&self.stored.content, self.retention.get_demand()) {
            (_, None) => (&self.pins, None),
            (Content::Memory { computed_values, .. }, Some(_)) => (computed_values, None),
            (Content::File(file), Some(demand)) => (&self.pins, Some((&file.cache, demand))),
        };
        pins.get_or_load(slot, owner, || {
            self.has_missed.store(true, Ordering::Relaxed);
            load()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::super::ContainerWriter;
    use super::*;

    const MAGIC: Magic = *b"TEST";
    const VALUE_COUNT: usize = 100_000;

    impl Footer for ColumnDescriptor {
        type Legacy = Self;
    }

    fn get_value(index: usize) -> i64 {
        (index * 7919 % 5003) as i64
    }

    fn open_column(damaged_offset: Option<usize>, cache: &Arc<ColumnCache>) -> Result<(Container, ColumnDescriptor)> {
        let mut writer = ContainerWriter::default();
        writer.write_column(0..5);
        let column = writer.write_column((0..VALUE_COUNT).map(get_value));
        let mut bytes = writer.finish(MAGIC, &column).to_vec();
        damaged_offset.inspect(|offset| bytes[*offset] ^= 1);
        let (stored, column) = StoredContainer::open_file(Arc::new(Bytes::from(bytes)), cache, "file", MAGIC)?;
        Ok((Container::new(Arc::new(stored), Retention::Cached), column))
    }

    #[test]
    fn a_part_of_a_column_costs_only_its_pages() -> Result<()> {
        for indexes in [0..0, 0..1, 3..11, 10_075..10_090, 20_001..70_003, VALUE_COUNT - 3..VALUE_COUNT] {
            let cache = Arc::default();
            let (container, column) = open_column(None, &cache)?;
            let max_read_bytes = cache.get_statistics().read_bytes as usize + indexes.len() * 2 + 2 * PAGE_BYTES;
            for _ in 0..2 {
                let (part, start) = container.read_column_part(&column, indexes.clone())?;
                assert!(part.iter_range(start..start + indexes.len()).eq(indexes.clone().map(get_value)));
            }
            assert!(cache.get_statistics().read_bytes as usize <= max_read_bytes, "{indexes:?}");
        }
        Ok(())
    }

    #[test]
    fn damage_fails_the_reads_of_its_page_and_of_its_column() -> Result<()> {
        let (container, column) = open_column(Some(PAGE_BYTES + 1), &Arc::default())?;
        container.read_column_part(&column, 0..10)?;
        assert!(container.read_column_part(&column, 0..11_000).unwrap_err().is_corruption());
        assert!(container.read_column(&column).unwrap_err().is_corruption());
        Ok(())
    }
}
