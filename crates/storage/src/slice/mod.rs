//! The form in which events travel and are logged: rows grouped by user in hash order, otherwise in input order.

mod cut;
mod encode;
mod order;
mod users;
mod validate;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use userseq_model::{
    EventBatch, HashRange, Id, Property, TABLE_ROW_ID, TABLE_ROW_TIMESTAMP, TABLE_ROW_TYPE, Timestamp,
};

use self::encode::encode_batches;
use crate::format::{
    ColumnDescriptor, Container, ContainerWriter, Dictionaries, IdsDescriptor, Magic, Retention, RowColumns,
    StoredContainer,
};
use crate::{DiskReader, Result};

/// The most rows of one slice.
pub const MAX_SLICE_ROWS: usize = 1 << 25;

const SLICE_MAGIC: Magic = *b"USQS";

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct SliceFooter {
    pub hash_range: HashRange,
    pub dictionaries: Dictionaries,
    /// Empty except in format 1.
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
        encode_batches(batches, true)
    }

    /// Encodes a part of a bulk load: like [`Self::from_batches`], but as if the rows were one batch, and its
    /// properties are all [columns of their file](EventBatch::list_file_columns).
    pub fn from_load_batches(batches: &[EventBatch]) -> Result<Self> {
        encode_batches(batches, false)
    }

    /// Opens encoded bytes without copying them, and verifies their checksums.
    pub fn decode(bytes: Bytes) -> Result<Self> {
        let slice = Self::open(bytes)?;
        slice.container.verify_columns()?;
        Ok(slice)
    }

    /// Opens the slice in `file` as the input of a load, which reads and verifies each column when it needs it. Only
    /// the users stay in memory. `path` appears in errors.
    pub fn open_file(file: Arc<dyn DiskReader>, path: &str) -> Result<Self> {
        Self::new(StoredContainer::open_file(file, &Arc::default(), path, SLICE_MAGIC)?, Retention::Transient)
    }

    /// Returns the number of users.
    pub fn user_count(&self) -> usize {
        self.footer.user_offsets.packing.len.saturating_sub(1)
    }

    /// Returns the encoded form. The slice must not be from [`Self::open_file`].
    pub fn as_bytes(&self) -> &Bytes {
        self.container.get_memory_bytes().expect("a slice is in memory")
    }

    /// Returns the number of rows.
    pub fn row_count(&self) -> usize {
        self.footer.rows.row_count()
    }

    /// Returns the properties, with the types in which the slice stores them.
    pub fn list_properties(&self) -> Vec<Property> {
        self.footer.dictionaries.list_properties()
    }

    /// Returns the distinct event types. A slice that was cut from another may not use them all.
    pub fn get_event_types(&self) -> &[String] {
        &self.footer.dictionaries.event_types
    }

    /// Returns the range that the slice was cut for, or the whole hash space.
    pub fn hash_range(&self) -> HashRange {
        self.footer.hash_range
    }

    /// Returns a timestamp of a row that lies outside `times`, if there is one.
    pub fn find_timestamp_outside(&self, times: &Range<Timestamp>) -> Result<Option<Timestamp>> {
        let timestamps = self.container.read_column(&self.footer.rows.timestamps)?;
        Ok(timestamps.iter_range(0..timestamps.len()).find(|timestamp| !times.contains(timestamp)))
    }

    /// Returns whether every row has the timestamp, the type and the event id of the rows of tables.
    pub fn has_only_table_rows(&self) -> Result<bool> {
        let mut has_other_id = false;
        let event_ids = &self.footer.rows.event_ids;
        for (page, _, rows) in event_ids.iter_range(0..self.row_count()) {
            let ids = event_ids.read_page(page, &self.container)?;
            has_other_id |= (0..rows.len()).any(|row| ids.get(row) != Id::Integer(TABLE_ROW_ID).into());
        }
        Ok(!has_other_id
            && self.footer.dictionaries.event_types.iter().all(|name| name == TABLE_ROW_TYPE)
            && self.find_timestamp_outside(&(TABLE_ROW_TIMESTAMP..TABLE_ROW_TIMESTAMP + 1))?.is_none())
    }

    /// Returns the number of rows whose user hash is in `range`.
    pub fn count_rows(&self, range: HashRange) -> Result<usize> {
        let users = self.read_users()?;
        Ok(users.offsets.get_offset_range(users.find(range)).len())
    }

    /// Appends `footer` to the columns that it describes.
    pub(crate) fn finish(writer: ContainerWriter, footer: &SliceFooter) -> Result<Self> {
        Self::open(writer.finish(SLICE_MAGIC, footer))
    }

    fn open(bytes: Bytes) -> Result<Self> {
        Self::new(StoredContainer::open(bytes, "a slice", SLICE_MAGIC)?, Retention::Cached)
    }

    fn new((stored, mut footer): (StoredContainer, SliceFooter), retention: Retention) -> Result<Self> {
        // A staged slice of format 4 may end with a column of this reserved name, which is no property.
        if footer.dictionaries.properties.pop_if(|stored| stored.property.name == "event_id").is_some() {
            footer.rows.properties.retain(|descriptor| descriptor.index != footer.dictionaries.properties.len());
        }
        let container = Container::new(Arc::new(stored), retention);
        let is_consistent = footer.rows.is_valid(&footer.dictionaries)
            && footer.dictionaries.is_valid(container.byte_count())
            && footer.rows.row_count() <= MAX_SLICE_ROWS
            && footer.user_offsets.packing.len <= footer.rows.row_count() + 1
            && footer.hash_range.first <= footer.hash_range.last;
        container.require(is_consistent, "the footer is inconsistent")?;
        Ok(Self { container: Arc::new(container), footer: Arc::new(footer) })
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
