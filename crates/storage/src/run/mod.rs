//! The immutable run: events sorted by (user hash, user id), in blocks of whole users, in sections of one event type.

mod block;
mod dictionary;
mod entry_dictionaries;
mod index;
mod presence;
mod property_order;
mod read_ahead;
mod reader;
mod request_counter;
mod row_lookup;
mod section_list;
mod summaries;
#[cfg(test)]
mod tests;
mod user_links;
mod values;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

pub use block::{Block, Section};
use bytes::Bytes;
pub use dictionary::Dictionary;
use dictionary::LegacyOrder;
pub use entry_dictionaries::EntryDictionaries;
pub(crate) use entry_dictionaries::OwnedEntryDictionaries;
pub use index::Candidates;
pub(crate) use index::{IndexDescriptor, KeyMap};
pub use reader::RunReader;
pub(crate) use request_counter::RequestCounter;
pub use row_lookup::RowLookup;
pub(crate) use section_list::{SectionList, SharedSection};
use serde::{Deserialize, Serialize};
use summaries::Summaries;
pub use summaries::{ROWS_PER_TIME_SAMPLE, SummaryKey, TimeSamples};
use user_links::LinkSlots;
pub use user_links::UserLinks;
use userseq_model::{DECIMAL_SCALE, HashRange, PropertyType};
pub use values::StoredValue;

use crate::derived::DerivedColumns;
use crate::duplicates::{RecentFilters, TieIndexes};
use crate::format::{
    ColumnDescriptor, Dictionaries, IdsDescriptor, Magic, PropertyDescriptor, RowColumns, StoredContainer,
};
use crate::{CacheSlot, ColumnCache, DiskReader, Result};

pub(crate) const RUN_MAGIC: Magic = *b"USQR";

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct RunFooter {
    pub dictionaries: Dictionaries,
    pub block_infos: Vec<BlockInfo>,
    pub blocks: Vec<BlockDescriptor>,
    pub indexes: Vec<IndexDescriptor>,
}

/// The summary of a block.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct BlockInfo {
    /// The hash of the first user.
    pub first_hash: u64,
    /// The hash of the last user.
    pub last_hash: u64,
    /// The number of rows, hidden ones included.
    pub event_count: usize,
    /// The number of users.
    pub user_count: usize,
}

impl BlockInfo {
    /// Returns the hashes from the first user to the last.
    pub fn hash_range(&self) -> HashRange {
        HashRange { first: self.first_hash, last: self.last_hash }
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct BlockDescriptor {
    pub user_hashes: ColumnDescriptor,
    pub user_ids: IdsDescriptor,
    /// Sorted by type code; none is empty.
    pub sections: SectionList,
}

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct SectionDescriptor {
    pub type_code: u32,
    pub time_range: (i64, i64),
    /// The number of entries in the earlier sections of the run. It is set when the run is opened.
    #[serde(skip)]
    pub first_entry: usize,
    pub user_indexes: ColumnDescriptor,
    /// The same as one bit per user of the block.
    #[serde(skip)]
    pub user_bitmap: CacheSlot<Vec<u64>>,
    pub user_offsets: ColumnDescriptor,
    pub first_timestamps: ColumnDescriptor,
    pub last_timestamps: ColumnDescriptor,
    pub rows: RowColumns,
    #[serde(skip)]
    pub summaries: Summaries,
}

/// An immutable run, in memory or in a file. Its columns are read through a [`RunReader`].
#[derive(Debug)]
pub struct Run {
    pub(crate) stored: Arc<StoredContainer>,
    pub(crate) footer: Arc<RunFooter>,
    /// The names of the properties by index, if the file has other indexes.
    pub(crate) property_order: Option<Arc<Vec<String>>>,
    time_range: (i64, i64),
    event_count: usize,
    pub(crate) recent_filters: RecentFilters,
    pub(crate) tie_indexes: TieIndexes,
    /// The number of entries of all sections.
    entry_count: usize,
    /// By property. Empty unless the run is of format 1 or 2.
    legacy_orders: Arc<[CacheSlot<LegacyOrder>]>,
    /// The index of the block that a reader last found uncached.
    last_missed_block: AtomicUsize,
    link_slots: LinkSlots,
    has_compressed_sections: bool,
    has_many_sections: bool,
    pub(crate) derived: DerivedColumns,
}

impl Run {
    /// Opens a run whose bytes never left memory.
    pub(crate) fn open(bytes: Bytes) -> Result<Self> {
        Self::new(StoredContainer::open(bytes, "an in-memory run", RUN_MAGIC)?)
    }

    /// Opens the run in `file`, reading only its footer.
    pub(crate) fn open_file(file: Arc<dyn DiskReader>, cache: &Arc<ColumnCache>, path: &str) -> Result<Self> {
        Self::new(StoredContainer::open_file(file, cache, path, RUN_MAGIC)?)
    }

    fn new((mut stored, mut footer): (StoredContainer, RunFooter)) -> Result<Self> {
        let entry_count = footer.blocks.iter_mut().fold(0, |count, block| block.sections.number_entries(count));
        let mut is_consistent = footer.block_infos.len() == footer.blocks.len()
            && u32::try_from(entry_count).is_ok()
            && footer.dictionaries.is_valid(stored.byte_count())
            && footer.indexes.iter().all(|index| index.postings.is_valid())
            && footer.block_infos.iter().all(|info| info.first_hash <= info.last_hash);
        let (mut time_range, mut event_count) = ((i64::MAX, i64::MIN), 0usize);
        for section in footer.blocks.iter().flat_map(|block| block.sections.iter()) {
            is_consistent &= (section.type_code as usize) < footer.dictionaries.event_types.len()
                && section.rows.is_valid(&footer.dictionaries);
            time_range = (time_range.0.min(section.time_range.0), time_range.1.max(section.time_range.1));
            event_count = event_count.saturating_add(section.rows.row_count());
        }
        stored.require(is_consistent, "the block directory is inconsistent")?;
        let has_compressed_sections = footer.blocks.iter().any(|block| block.sections.is_compressed());
        stored.has_small_columns = has_compressed_sections;
        let legacy_properties = footer.dictionaries.properties.iter().filter(|_| stored.trailer.is_legacy());
        let legacy_orders = legacy_properties.map(|_| CacheSlot::default()).collect();
        Ok(Self {
            has_compressed_sections,
            has_many_sections: footer.blocks.iter().any(|block| block.sections.is_very_long()),
            stored: Arc::new(stored),
            footer: Arc::new(footer),
            property_order: None,
            time_range,
            event_count,
            entry_count,
            legacy_orders,
            recent_filters: RecentFilters::default(),
            tie_indexes: TieIndexes::default(),
            last_missed_block: usize::MAX.into(),
            link_slots: LinkSlots::default(),
            derived: DerivedColumns::default(),
        })
    }

    /// Returns a run that shares the stored columns of this one, and also has the `derived` ones.
    pub(crate) fn with_derived_columns(&self, derived: DerivedColumns) -> Self {
        let (stored, footer, legacy_orders) = (self.stored.clone(), self.footer.clone(), self.legacy_orders.clone());
        Self {
            stored,
            footer,
            property_order: self.property_order.clone(),
            legacy_orders,
            derived,
            recent_filters: RecentFilters::default(),
            tie_indexes: TieIndexes::default(),
            last_missed_block: usize::MAX.into(),
            link_slots: LinkSlots::default(),
            ..*self
        }
    }

    /// Returns the event types, indexed by type code.
    #[inline]
    pub fn event_types(&self) -> &[String] {
        &self.footer.dictionaries.event_types
    }

    /// Returns the earliest and the latest timestamp.
    #[inline]
    pub fn time_range(&self) -> (i64, i64) {
        self.time_range
    }

    /// Returns the number of rows, hidden ones included.
    pub fn event_count(&self) -> usize {
        self.event_count
    }

    /// Returns whether a block has so many sections that their decoded descriptors take tens of megabytes.
    pub fn has_many_sections(&self) -> bool {
        self.has_many_sections
    }

    /// Returns whether readers may keep what they load. A run in memory would keep each decoded section as long as
    /// itself, and very many sections cost the cache far more than they save.
    pub(crate) fn is_cacheable(&self) -> bool {
        !(self.has_many_sections || (self.has_compressed_sections && self.is_in_memory()))
    }

    /// Returns whether the run has no file.
    pub fn is_in_memory(&self) -> bool {
        self.stored.get_memory_bytes().is_some()
    }

    /// Returns whether the run is of format 1 or 2, and so is larger and slower to query than a rewritten one.
    pub(crate) fn is_legacy(&self) -> bool {
        self.stored.trailer.is_legacy()
    }

    /// Returns the encoded size.
    pub fn byte_count(&self) -> usize {
        self.stored.byte_count()
    }

    /// Returns whether some section's view of a `decimal` property [has extensions](crate::PropertyView::has_extensions).
    /// It reads no column.
    pub fn has_extensions(&self, property_index: usize) -> bool {
        if let Some(column) = self.find_derived_column(property_index) {
            return column.has_extensions;
        }
        let is_integer = self.footer.dictionaries.get_stored_type(property_index) == PropertyType::Integer;
        let has_extensions = |descriptor: &PropertyDescriptor| match is_integer {
            true => descriptor.values.packing.multiply(DECIMAL_SCALE).is_none(),
            false => descriptor.validity.packing.get_bounds().is_none_or(|bounds| *bounds.end() > 1),
        };
        self.footer.blocks.iter().flat_map(|block| block.sections.iter()).any(|section| {
            section.rows.properties.iter().find(|other| other.index == property_index).is_some_and(has_extensions)
        })
    }

    /// Returns the blocks in the order of their users. The time slices of one user are in time order.
    #[inline]
    pub fn blocks(&self) -> &[BlockInfo] {
        &self.footer.block_infos
    }

    /// Returns the indexes of the blocks that may hold users of `range`.
    pub(crate) fn find_block_indexes(&self, range: HashRange) -> Range<usize> {
        let start = self.blocks().partition_point(|info| info.last_hash < range.first);
        let end = self.blocks().partition_point(|info| info.first_hash <= range.last);
        start..end.max(start)
    }

    /// Returns the number of rows of a section, or `None` if the run has no such section.
    #[inline]
    pub fn count_section_rows(&self, block_index: usize, type_code: u32) -> Option<usize> {
        self.footer.blocks.get(block_index)?.sections.count_rows(type_code)
    }

    /// Returns the number of rows of an event type, hidden ones included.
    pub fn count_type_rows(&self, type_code: u32) -> usize {
        self.footer.blocks.iter().filter_map(|block| block.sections.count_rows(type_code)).sum()
    }

    /// Estimates the number of rows in `range`. It is exact if no block straddles an end of the range. Otherwise it
    /// rounds down, so that a hash without rows never appears to have some, and 0 does not mean that there are none.
    pub(crate) fn estimate_rows(&self, range: HashRange) -> usize {
        let estimate_block = |info: &BlockInfo| {
            let overlap = info.hash_range().intersect(range).map_or(0, HashRange::width);
            (info.event_count as u128 * overlap / info.hash_range().width()) as usize
        };
        self.blocks()[self.find_block_indexes(range)].iter().map(estimate_block).sum()
    }
}
