//! Borrowed views of the blocks and sections of a run.

use std::ops::Range;
use std::sync::atomic::Ordering;

use userseq_model::HashRange;

use super::{BlockDescriptor, BlockInfo, RunReader, SectionDescriptor, SharedSection};
use crate::{PackedColumn, Result, StoredId, StoredIds};

/// The events of consecutive users.
///
/// A user with more rows than a block may hold has consecutive blocks to itself. Each is a time slice: a range of
/// (timestamp, event id). Many events of one timestamp may thus be in several slices.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    pub(super) run: &'a RunReader,
    index: usize,
    descriptor: &'a BlockDescriptor,
}

impl<'a> Block<'a> {
    #[inline]
    pub(super) fn new(run: &'a RunReader, index: usize) -> Self {
        run.last_block.store(index, Ordering::Relaxed);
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
        self.descriptor.sections.read_all(&run.container).map(move |descriptor| Section { run, descriptor })
    }

    /// Calls `visit` with each section and its descriptor. Unlike [`Self::sections`], it keeps only one page of a long
    /// list, and the columns of that page, in memory.
    pub(crate) fn visit_sections(&self, mut visit: impl FnMut(Section, &SharedSection) -> Result<()>) -> Result<()> {
        let (sections, mut page_reader) = (&self.descriptor.sections, None);
        sections.iter().try_for_each(|descriptor| {
            if sections.is_compressed() && descriptor.is_first_of_page() {
                page_reader = Some(self.run.reopen_transient());
            }
            visit(Section { run: page_reader.as_ref().unwrap_or(self.run), descriptor: &descriptor }, &descriptor)
        })
    }

    /// Returns the section of `type_code`, if the block has events of that type.
    #[inline]
    pub fn find_section(&self, type_code: u32) -> Option<Section<'a>> {
        Some(Section { run: self.run, descriptor: self.descriptor.sections.find(&self.run.container, type_code)? })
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

    /// Returns the number of users that have rows here.
    #[inline]
    pub fn entry_count(&self) -> usize {
        self.descriptor.user_indexes.packing.len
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

    /// Returns [`Self::user_indexes`] as one bit per user of the block, up to the last who has an entry.
    #[inline]
    pub fn user_bitmap(&self) -> Result<&'a [u64]> {
        let bitmap = self.run.container.get_or_compute(&self.descriptor.user_bitmap, |container| {
            let indexes = container.read_column(&self.descriptor.user_indexes)?;
            let mut words = vec![0u64; indexes.get(indexes.len().saturating_sub(1)) as usize / 64 + 1];
            indexes.visit_chunks(0..indexes.len(), |indexes| {
                indexes.iter().for_each(|&index| words[index as usize / 64] |= 1 << (index % 64));
            });
            Ok(words)
        });
        Ok(bitmap?)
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

    /// Returns the event id of `row`.
    #[inline]
    pub fn read_event_id(&self, row: usize) -> Result<StoredId<'a>> {
        self.descriptor.rows.read_event_id(&self.run.container, row)
    }

    /// Returns the entries whose block user index is in `users`.
    pub fn find_entries(&self, users: Range<usize>) -> Result<Range<usize>> {
        let user_indexes = self.user_indexes()?;
        let find_entry = |user: usize| user_indexes.partition_point(0..user_indexes.len(), |index| index < user as i64);
        Ok(find_entry(users.start)..find_entry(users.end))
    }
}
