//! Borrowed views of the blocks and sections of a run.

use std::ops::Range;

use userseq_model::{HashRange, PropertyType};

use super::{BlockDescriptor, BlockInfo, RunReader, SectionDescriptor};
use crate::{EventIds, PackedColumn, PropertyView, Result, StoredIds};

/// The events of consecutive users.
///
/// A user with more rows than a block may hold has consecutive blocks to itself. Each is a time slice, and events that
/// share a timestamp are in the same slice.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    run: &'a RunReader,
    index: usize,
    descriptor: &'a BlockDescriptor,
}

impl<'a> Block<'a> {
    #[inline]
    pub(super) fn new(run: &'a RunReader, index: usize) -> Self {
        Self { run, index, descriptor: &run.footer.blocks[index] }
    }

    /// Returns the block's index in its run.
    #[inline]
    pub fn index(&self) -> usize {
        self.index
    }

    /// Returns the block's summary.
    #[inline]
    pub fn info(&self) -> &'a BlockInfo {
        &self.run.footer.block_infos[self.index]
    }

    /// Returns the hash of each user. The values ascend when cast to `u64`.
    #[inline]
    pub fn user_hashes(&self) -> Result<PackedColumn<'a>> {
        self.run.container.read_column(&self.descriptor.user_hashes)
    }

    /// Returns the id of each user.
    #[inline]
    pub fn user_ids(&self) -> Result<StoredIds<'a>> {
        self.descriptor.user_ids.read(&self.run.container)
    }

    /// Returns the sections in ascending order of type code. None is empty.
    #[inline]
    pub fn sections(&self) -> impl Iterator<Item = Section<'a>> + use<'a> {
        let run = self.run;
        self.descriptor.sections.iter().map(move |descriptor| Section { run, descriptor })
    }

    /// Returns the section of `type_code`, if the block has events of that type.
    #[inline]
    pub fn find_section(&self, type_code: u32) -> Option<Section<'a>> {
        Some(Section { run: self.run, descriptor: self.descriptor.find_section(type_code)? })
    }

    /// Returns the indexes of the users whose hash is in `range`.
    pub fn find_users(&self, range: HashRange) -> Result<Range<usize>> {
        let info = self.info();
        if range.covers(HashRange::new(info.first_hash, info.last_hash)) {
            return Ok(0..info.user_count);
        }
        Ok(self.user_hashes()?.find_hashes(range))
    }
}

/// A block's events of one type, sorted by (user, timestamp, event id).
#[derive(Clone, Copy)]
pub struct Section<'a> {
    pub(crate) run: &'a RunReader,
    pub(crate) descriptor: &'a SectionDescriptor,
}

impl<'a> Section<'a> {
    /// Returns the run that holds the section.
    #[inline]
    pub fn run(&self) -> &'a RunReader {
        self.run
    }

    /// Returns the index of the section's type in [`Run::event_types`](crate::Run::event_types).
    #[inline]
    pub fn type_code(&self) -> u32 {
        self.descriptor.type_code
    }

    /// Returns the number of rows, hidden ones included.
    #[inline]
    pub fn row_count(&self) -> usize {
        self.descriptor.rows.row_count()
    }

    /// Returns the earliest and the latest timestamp.
    #[inline]
    pub fn time_range(&self) -> (i64, i64) {
        self.descriptor.time_range
    }

    /// Returns the ascending block user index of each user that has rows here. Each is an *entry* of the section.
    #[inline]
    pub fn user_indexes(&self) -> Result<PackedColumn<'a>> {
        self.run.container.read_column(&self.descriptor.user_indexes)
    }

    /// Returns the first row of each entry, followed by the row count.
    #[inline]
    pub fn user_offsets(&self) -> Result<PackedColumn<'a>> {
        self.run.container.read_column(&self.descriptor.user_offsets)
    }

    /// Returns the earliest timestamp of each entry.
    #[inline]
    pub fn first_timestamps(&self) -> Result<PackedColumn<'a>> {
        self.run.container.read_column(&self.descriptor.first_timestamps)
    }

    /// Returns the latest timestamp of each entry.
    #[inline]
    pub fn last_timestamps(&self) -> Result<PackedColumn<'a>> {
        self.run.container.read_column(&self.descriptor.last_timestamps)
    }

    /// Returns the timestamp of each row.
    #[inline]
    pub fn timestamps(&self) -> Result<PackedColumn<'a>> {
        self.run.container.read_column(&self.descriptor.rows.timestamps)
    }

    /// Returns the values of a property. They are all null if the section lacks it.
    #[inline]
    pub fn property(&self, property_index: usize) -> Result<PropertyView<'a>> {
        match self.descriptor.rows.properties.iter().find(|property| property.index == property_index) {
            Some(property) => property.read(&self.run.container),
            None => {
                let zeros = PackedColumn::constant(self.row_count(), 0);
                Ok(PropertyView { values: zeros, validity: zeros })
            }
        }
    }

    /// Like [`Self::property`], for the dataset's `property_type`, which may be wider than the stored one.
    #[inline]
    pub fn property_as(&self, property_index: usize, property_type: PropertyType) -> Result<PropertyView<'a>> {
        let view = self.property(property_index)?;
        Ok(match (self.run.footer.dictionaries.get_stored_type(property_index), property_type) {
            (PropertyType::Integer, PropertyType::Decimal) => view.widen_integers(),
            _ => view,
        })
    }

    /// Returns the event id of each row.
    #[inline]
    pub fn event_ids(&self) -> Result<EventIds<'a>> {
        self.descriptor.rows.event_ids.read_event_ids(&self.run.container)
    }

    /// Returns the entries whose block user index is in `users`.
    pub fn find_entries(&self, users: Range<usize>) -> Result<Range<usize>> {
        let user_indexes = self.user_indexes()?;
        let find_entry = |user: usize| user_indexes.partition_point(0..user_indexes.len(), |index| index < user as i64);
        Ok(find_entry(users.start)..find_entry(users.end))
    }
}
