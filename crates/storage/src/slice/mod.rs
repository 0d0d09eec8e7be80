//! The form in which events travel and are logged: rows grouped by user in hash order, otherwise in input order.

mod cut;
mod validate;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use userseq_model::{EventBatch, HashRange, Schema};

use crate::build::{Source, SourceReader, Table};
use crate::format::{ColumnDescriptor, Container, ContainerWriter, Dictionaries, IdsDescriptor, Magic, RowColumns};
use crate::{Result, StorageError};

/// The most rows of one slice.
pub const MAX_SLICE_ROWS: usize = 1 << 25;

const TYPICAL_ROW_BYTES: usize = 20;
const SLICE_MAGIC: Magic = *b"USQS";

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct SliceFooter {
    pub hash_range: HashRange,
    pub dictionaries: Dictionaries,
    pub user_hashes: ColumnDescriptor,
    pub user_ids: IdsDescriptor,
    /// The first row of each user, followed by the row count.
    pub user_offsets: ColumnDescriptor,
    pub type_codes: ColumnDescriptor,
    pub rows: RowColumns,
}

/// Encoded, checksummed events, sorted by user hash. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Slice {
    pub(crate) container: Arc<Container>,
    pub(crate) footer: Arc<SliceFooter>,
}

impl Slice {
    /// Encodes `batches`. The rows of each user keep their order, and each row keeps the index of its batch.
    pub fn from_batches(batches: &[EventBatch]) -> Result<Self> {
        let row_count: usize = batches.iter().map(EventBatch::len).sum();
        if row_count > MAX_SLICE_ROWS {
            return Err(StorageError::Invalid(format!("a slice of {row_count} rows exceeds {MAX_SLICE_ROWS} rows")));
        }
        let mut schema = Schema::default();
        for (name, column) in batches.iter().flat_map(|batch| &batch.properties) {
            schema.add_property(name, column.property_type()).map_err(|error| StorageError::Invalid(error.message))?;
        }
        let mut table = Table::new(schema.properties);
        table.reserve_rows(row_count);
        for (batch, batch_index) in batches.iter().zip(0..) {
            table.append_batch(batch, batch_index)?;
        }
        Self::encode(&mut table, HashRange::FULL)
    }

    /// Opens encoded bytes without copying them, and verifies their checksums.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        let slice = Self::open(bytes)?;
        slice.container.verify_columns()?;
        Ok(slice)
    }

    /// Returns the encoded form.
    pub fn as_bytes(&self) -> &Bytes {
        &self.container.bytes
    }

    /// Returns the number of rows.
    pub fn row_count(&self) -> usize {
        self.footer.rows.row_count()
    }

    /// Returns the range that the slice was cut for, or the whole hash space.
    pub fn hash_range(&self) -> HashRange {
        self.footer.hash_range
    }

    /// Returns the number of rows whose user hash is in `range`.
    pub fn count_rows(&self, range: HashRange) -> Result<usize> {
        Ok(self.container.read_column(&self.footer.user_offsets)?.get_offset_range(self.find_users(range)?).len())
    }

    /// Returns the slice without the rows of the batches at `batch_indexes` in [`Self::from_batches`].
    pub fn without_batches(&self, batch_indexes: &[usize]) -> Result<Self> {
        if batch_indexes.is_empty() {
            return Ok(self.clone());
        }
        let excluded: hashbrown::HashSet<usize> = batch_indexes.iter().copied().collect();
        let mut table = Table::new(self.footer.dictionaries.list_properties());
        SourceReader::new(&Source::Slice(self), &mut table, HashRange::FULL)?
            .read_range(HashRange::FULL, &mut table)?;
        table.exclude_origins(|origin| excluded.contains(&(origin as usize)));
        Self::encode(&mut table, self.hash_range())
    }

    pub(crate) fn find_users(&self, range: HashRange) -> Result<Range<usize>> {
        Ok(self.container.read_column(&self.footer.user_hashes)?.find_hashes(range))
    }

    fn open(bytes: Bytes) -> Result<Self> {
        let (mut container, footer) = Container::open::<SliceFooter>(bytes, "a slice", SLICE_MAGIC)?;
        container.is_verified = true;
        let is_consistent = footer.rows.is_valid(&footer.dictionaries)
            && footer.rows.row_count() <= MAX_SLICE_ROWS
            && footer.user_hashes.packing.len <= footer.rows.row_count()
            && footer.hash_range.first <= footer.hash_range.last;
        container.require(is_consistent, "the footer is inconsistent")?;
        Ok(Self { container: Arc::new(container), footer: Arc::new(footer) })
    }

    pub(crate) fn encode(table: &mut Table, hash_range: HashRange) -> Result<Self> {
        let groups = table.take_user_groups();
        let mut writer = ContainerWriter::with_capacity(groups.rows.len() * TYPICAL_ROW_BYTES);
        let (user_hashes, user_ids) = table.write_users(&mut writer, &groups.users);
        let footer = SliceFooter {
            hash_range,
            user_hashes,
            user_ids,
            user_offsets: writer.write_column(groups.offsets.iter().map(|&offset| offset.into())),
            type_codes: writer.write_column(groups.rows.iter().map(|&row| table.type_codes[row as usize].into())),
            rows: table.write_rows(&mut writer, &groups.rows),
            dictionaries: table.write_dictionaries(&mut writer),
        };
        Self::open(writer.finish(SLICE_MAGIC, &footer))
    }
}

impl Serialize for Slice {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.as_bytes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Slice {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::decode(Bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
