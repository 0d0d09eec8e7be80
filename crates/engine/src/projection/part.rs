//! The rows that some runs have in one cell, ordered by key, user and time.
//!
//! A *segment* is the rows of one key and one user, and a *group* those of one key. Hidden rows are included.
//! Rows of equal times are in the order of [`Part::sections`], and then of their section.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::atomic::AtomicI64;
use std::sync::{Arc, Weak};

use fearless_simd::{Level, dispatch};
use parking_lot::Mutex;
use userseq_model::query::Field;
use userseq_model::{HashRange, Timestamp};
use userseq_storage::{Block, RunReader, Section, StorageError, WeakRunView};

use super::buckets::Buckets;
use super::columns::{BoundColumn, IdSpace};
use super::id_runs::IdRuns;
use super::links::Links;
use super::overlap::Overlap;
use super::time_scale::TimeScale;
use super::visibility::Visibility;
use crate::Reservation;
use crate::control::get_heap_bytes;
use crate::scan::simd::{deposit_bits, vectorize};

pub(super) const WORD_BITS: usize = u64::BITS as usize;
/// The words of a bitmap between two stored ranks.
pub(super) const RANK_WORD_COUNT: usize = 8;

/// Every bitmap has one bit per row, and at least one bit of padding, which is 0.
pub(super) struct Part {
    pub views: Vec<WeakRunView>,
    pub sections: Vec<PartSection>,
    pub row_count: usize,
    pub user_count: usize,
    /// Contains the time of each row.
    pub times: Range<Timestamp>,
    pub scale: TimeScale,
    /// The time of each row. It is empty if there are `exact_times`.
    pub buckets: Buckets,
    /// Empty unless the projection [has them](super::rows::RowSource::has_exact_times).
    pub exact_times: Vec<Timestamp>,
    pub attributes: Vec<PartAttribute>,
    /// Marks the last row of each segment.
    pub segment_ends: Vec<u64>,
    /// The number of segments that end before every [`RANK_WORD_COUNT`]th word.
    pub segment_ranks: Vec<u32>,
    /// Users are numbered in the order of their hashes and ids.
    pub segment_users: PackedNumbers,
    /// Ascending.
    pub group_keys: Vec<u32>,
    /// The row after each group.
    pub group_ends: Vec<u32>,
    /// The segments that other parts have too.
    pub overlaps: Relations<Overlap>,
    /// For the second step of a funnel: the links to the parts of the other steps.
    pub links: Relations<Links>,
    /// One for each combination of masks that a retained snapshot has.
    pub visibilities: Mutex<Vec<Arc<Visibility>>>,
    /// The clock of the cache at the last use, or less if the part is speculative. The least are evicted first.
    pub last_use_time: AtomicI64,
    /// Covers [`Self::memory_bytes`], while a cache keeps the part.
    pub memory: Mutex<Reservation>,
}

pub(super) struct PartAttribute {
    pub field: Field,
    pub ids: IdSpace,
    /// One bitmap for each bit of the ids, the lowest first. Higher bits are 0. It is empty if there are `id_runs`.
    pub planes: Vec<Vec<u64>>,
    pub id_runs: Option<IdRuns>,
    pub has_nulls: bool,
}

/// Values that were computed from a part and one other each.
pub(super) type Relations<T> = Mutex<Vec<(Weak<Part>, Arc<T>)>>;

/// The entries of a section that a part has.
pub(super) struct PartSection {
    /// An index into [`Part::views`].
    pub view_index: usize,
    pub block_index: usize,
    pub type_code: u32,
    pub hash_range: HashRange,
    /// The first and the last timestamp of the section.
    pub time_range: (Timestamp, Timestamp),
    pub first_entry: usize,
    /// The user of each entry from `first_entry` on, ascending.
    pub users: Vec<u32>,
}

impl PartSection {
    /// `reader` is that of the section's run.
    pub fn open<'a>(&self, reader: &'a RunReader) -> Result<(Block<'a>, Section<'a>), StorageError> {
        let block = reader.read_block(self.block_index)?;
        Ok((block, block.find_section(self.type_code).expect("a run is immutable")))
    }

    /// Returns those of the part's entries whose users lie in `hash_range`, as indexes into `users`.
    pub fn find_entries(
        &self,
        block: Block,
        section: Section,
        hash_range: HashRange,
    ) -> Result<Range<usize>, StorageError> {
        let entries = section.find_entries(block.find_users(hash_range)?)?;
        let to_index = |entry: usize| entry.saturating_sub(self.first_entry).min(self.users.len());
        Ok(to_index(entries.start)..to_index(entries.end))
    }
}

impl Part {
    pub fn word_count(&self) -> usize {
        self.segment_ends.len()
    }

    pub fn has_attribute(&self, column: &BoundColumn) -> bool {
        // The dictionary may have grown since `column` was bound, and a breakdown needs planes.
        let is_readable =
            |own: &PartAttribute| column.has_id_space(&own.ids) && (column.has_many_ids() || own.id_runs.is_none());
        self.attributes.iter().any(|own| own.field == column.field && is_readable(own))
    }

    /// `field` must be an attribute.
    pub fn get_attribute(&self, field: &Field) -> &PartAttribute {
        self.attributes.iter().find(|own| own.field == *field).expect("a bound part has the needed attributes")
    }

    /// Returns the index of the segment of `row`. For the row count, that is the number of segments.
    #[inline(always)]
    pub fn find_segment(&self, row: usize) -> usize {
        let (word_index, rank_index) = (row / WORD_BITS, row / WORD_BITS / RANK_WORD_COUNT);
        let words = self.segment_ends[rank_index * RANK_WORD_COUNT..word_index].iter();
        let last_bits = self.segment_ends[word_index] & ((1 << (row % WORD_BITS)) - 1);
        (self.segment_ranks[rank_index] + words.map(|word| word.count_ones()).sum::<u32>() + last_bits.count_ones())
            as usize
    }

    /// Returns the segments of the group at `index`.
    #[inline]
    pub fn find_group_segments(&self, index: usize) -> Range<usize> {
        let start = index.checked_sub(1).map_or(0, |previous| self.group_ends[previous]);
        vectorize(
            #[inline(always)]
            || self.find_segment(start as usize)..self.find_segment(self.group_ends[index] as usize),
        )
    }

    pub fn get_key(&self, row: usize) -> u32 {
        self.group_keys[self.group_ends.partition_point(|end| *end as usize <= row)]
    }

    pub fn get_user(&self, row: usize) -> u32 {
        self.segment_users.get(self.find_segment(row))
    }

    pub fn get_bucket(&self, row: usize) -> u16 {
        self.exact_times.get(row).map_or_else(|| self.buckets.get_bucket(row), |time| self.scale.get_bucket(*time))
    }

    /// Compares the bucket of `row` with `bucket`. It is faster than [`Self::get_bucket`].
    #[inline]
    pub fn compare_bucket(&self, row: usize, bucket: u16) -> Ordering {
        match self.exact_times.get(row) {
            Some(time) => self.scale.get_bucket(*time).cmp(&bucket),
            None => self.buckets.compare_row(row, bucket),
        }
    }

    /// Returns how many earlier rows have the segment of `row` and its `bucket`.
    pub fn get_bucket_rank(&self, row: usize, bucket: u16) -> usize {
        let segment = self.find_segment(row);
        let is_tied = |other: usize| self.compare_bucket(other, bucket).is_eq() && self.find_segment(other) == segment;
        gallop(0..row, |offset| is_tied(row - 1 - offset))
    }

    /// Returns the rows of `segment`. `rank_hint` remembers the position, so that ascending segments are found quickly.
    pub fn find_rows(&self, segment: usize, rank_hint: &mut usize) -> Range<usize> {
        let (ranks, previous) = (&self.segment_ranks, segment.saturating_sub(1) as u32);
        let first_index = if ranks[*rank_hint] <= previous { *rank_hint } else { 0 };
        *rank_hint = gallop(first_index..ranks.len(), |index| ranks[index] <= previous) - 1;
        let (mut word_index, mut word) = dispatch!(Level::new(), simd => {
            let (mut word_index, mut skipped_count) = (*rank_hint * RANK_WORD_COUNT, previous - ranks[*rank_hint]);
            while let Some(rest) = skipped_count.checked_sub(self.segment_ends[word_index].count_ones()) {
                (word_index, skipped_count) = (word_index + 1, rest);
            }
            (word_index, deposit_bits(simd, u64::MAX << skipped_count, self.segment_ends[word_index]))
        });
        let mut start = 0;
        if segment > 0 {
            (start, word) = (word_index * WORD_BITS + word.trailing_zeros() as usize + 1, word & (word - 1));
        }
        while word == 0 {
            word_index += 1;
            word = self.segment_ends[word_index];
        }
        start..word_index * WORD_BITS + word.trailing_zeros() as usize + 1
    }

    pub fn select_all_rows(&self) -> Vec<u64> {
        let mut mask = vec![u64::MAX; self.word_count()];
        mask[self.row_count / WORD_BITS] = (1 << (self.row_count % WORD_BITS)) - 1;
        mask
    }

    pub fn memory_bytes(&self) -> usize {
        let section_bytes =
            self.sections.iter().map(|section| size_of::<PartSection>() + get_heap_bytes(&section.users));
        size_of::<Self>()
            + section_bytes.sum::<usize>()
            + self.buckets.memory_bytes()
            + get_heap_bytes(&self.exact_times)
            + self.links.lock().iter().map(|(_, links)| links.memory_bytes()).sum::<usize>()
            + self.attributes.iter().flat_map(|attribute| &attribute.planes).map(get_heap_bytes).sum::<usize>()
            + self.attributes.iter().flat_map(|attribute| &attribute.id_runs).map(IdRuns::memory_bytes).sum::<usize>()
            + get_heap_bytes(&self.segment_ends)
            + self.visibilities.lock().iter().map(|visibility| visibility.hidden_rows.memory_bytes()).sum::<usize>()
            + [&self.segment_ranks, &self.group_keys, &self.group_ends].map(get_heap_bytes).iter().sum::<usize>()
            + get_heap_bytes(&self.segment_users.bytes)
            + self.overlaps.lock().iter().map(|(_, overlap)| overlap.memory_bytes()).sum::<usize>()
    }
}

/// Numbers of as few whole bytes as their bound needs.
pub(super) struct PackedNumbers {
    /// Padded to a multiple of [`WORD_BITS`] numbers, each of which can be read as a `u32`.
    bytes: Vec<u8>,
    number_bytes: usize,
}

impl PackedNumbers {
    /// Each of `numbers` must be below `bound`.
    pub fn new(numbers: &[u32], bound: usize) -> Self {
        let number_bytes = bound.saturating_sub(1).max(1).ilog2() as usize / 8 + 1;
        let mut bytes = vec![0; numbers.len().next_multiple_of(WORD_BITS) * number_bytes + size_of::<u32>()];
        for (index, number) in numbers.iter().enumerate() {
            bytes[index * number_bytes..][..size_of::<u32>()].copy_from_slice(&number.to_le_bytes());
        }
        Self { bytes, number_bytes }
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> u32 {
        let bytes = self.bytes[index * self.number_bytes..].first_chunk().expect("the bytes are padded");
        u32::from_le_bytes(*bytes) & u32::MAX >> (u32::BITS as usize - 8 * self.number_bytes)
    }

    /// Returns a bitmap of the numbers that lie in `range`. It may have bits past the last number.
    pub fn match_range(&self, range: Range<u32>) -> Vec<u64> {
        match self.number_bytes {
            1 => match_numbers::<1>(&self.bytes, range),
            2 => match_numbers::<2>(&self.bytes, range),
            3 => match_numbers::<3>(&self.bytes, range),
            _ => match_numbers::<4>(&self.bytes, range),
        }
    }
}

fn match_numbers<const BYTES: usize>(bytes: &[u8], range: Range<u32>) -> Vec<u64> {
    let (blocks, len) = (bytes.as_chunks::<BYTES>().0.as_chunks::<WORD_BITS>().0, range.len() as u32);
    let mut words = vec![0; blocks.len()];
    vectorize(
        #[inline(always)]
        || {
            for (word, numbers) in words.iter_mut().zip(blocks) {
                *word = pack_flags(|offset| {
                    let mut number = [0; size_of::<u32>()];
                    number[..BYTES].copy_from_slice(&numbers[offset]);
                    u32::from_le_bytes(number).wrapping_sub(range.start) < len
                });
            }
        },
    );
    words
}

#[inline(always)]
pub(super) fn pack_flags(get_flag: impl Fn(usize) -> bool) -> u64 {
    (0..WORD_BITS).fold(0, |word, offset| word | u64::from(get_flag(offset)) << offset)
}

/// Returns the first of `indexes` for which `is_before` is false. Its cost is logarithmic in the distance from the start.
#[inline]
pub(super) fn gallop(indexes: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    let (mut start, mut step) = (indexes.start, 1);
    while start + step <= indexes.end && is_before(start + step - 1) {
        (start, step) = (start + step, 2 * step);
    }
    let mut end = indexes.end.min(start + step - 1);
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if is_before(middle) { (middle + 1, end) } else { (start, middle) };
    }
    start
}
