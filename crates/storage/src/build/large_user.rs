//! Divides a large user into time slices, so that a bot of any size needs the memory of one block.
//!
//! Invariant: slices are ranges of [`EventKey`]s. A write divides the rows of one timestamp only after it has
//! [resolved](super::large_ties) them, so the rows of one identity are always in one slice.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{DuplicateCounts, GeneratedId, HashRange, OwnedId, PrecisionMap};

use super::BuildPlan;
use super::source::{Entry, RowGroup, Source};
use crate::format::Container;
use crate::identity::{OrderKey, RowReader};
use crate::packed::OwnedColumn;
use crate::{PackedColumn, Result, StoredId};

/// The number of rows that are sampled for each part of a split.
pub(super) const SAMPLES_PER_PART: usize = 64;
/// Bounds the sampled keys of one split, which may hold long strings.
const MAX_PART_COUNT: usize = 16;

/// A position in the events of one user, which is the same in every source.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub(super) struct EventKey {
    timestamp: i64,
    /// `None` precedes all events of `timestamp`.
    id: Option<OrderKey>,
}

/// Ascending row numbers.
#[derive(Clone)]
pub(super) enum RowSet {
    /// Rows of a section, whose keys ascend too. Some may be hidden.
    Sorted(Range<usize>),
    /// Visible rows of a slice.
    Unsorted(Vec<u32>),
    /// The same, if they have no gap.
    Consecutive(Range<usize>),
}

impl RowSet {
    pub fn from_unsorted(mut rows: Vec<u32>) -> Self {
        match rows[..] {
            [first, .., last] if (last - first) as usize + 1 == rows.len() => {
                Self::Consecutive(first as usize..last as usize + 1)
            }
            _ => {
                rows.shrink_to_fit();
                Self::Unsorted(rows)
            }
        }
    }
}

/// The ranks that a load has given to the rows of one timestamp in one slice.
struct Ranks {
    rows: RowSet,
    /// For each of `rows`, its rank plus 1, or 0 if its stored id is final.
    numbers: Vec<u32>,
}

/// Rows of one user in one section or slice. It keeps no column in memory.
pub(super) struct UserRows<'a> {
    pub source: &'a Source<'a>,
    pub id: OwnedId,
    entry: Entry<'a>,
    pub rows: RowSet,
    ranks: Option<Arc<Ranks>>,
    legacy_precision: &'a PrecisionMap,
}

impl UserRows<'_> {
    pub fn count_rows(&self) -> usize {
        match &self.rows {
            RowSet::Sorted(rows) | RowSet::Consecutive(rows) => rows.len(),
            RowSet::Unsorted(rows) => rows.len(),
        }
    }

    pub fn get_row(&self, index: usize) -> usize {
        match &self.rows {
            RowSet::Sorted(rows) | RowSet::Consecutive(rows) => rows.start + index,
            RowSet::Unsorted(rows) => rows[index] as usize,
        }
    }

    /// Returns the rows from the first to the last.
    pub fn get_bounds(&self) -> Range<usize> {
        self.get_row(0)..self.get_row(self.count_rows() - 1) + 1
    }

    /// Sets the [`Ranks::numbers`] of the rows, unless `numbers` is empty.
    pub fn set_ranks(&mut self, numbers: Vec<u32>) {
        self.ranks = (!numbers.is_empty()).then(|| Arc::new(Ranks { rows: self.rows.clone(), numbers }));
    }

    /// Returns `id`, the stored id of `row`, with the rank of that row if one was set.
    #[inline]
    pub fn apply_rank<'b>(&self, row: usize, id: StoredId<'b>) -> StoredId<'b> {
        id.to_generated().zip(self.find_rank(row)).map_or(id, |(id, number)| GeneratedId { number, ..id }.into())
    }

    /// Returns the rank of `row`, if one was set.
    #[inline]
    pub fn find_rank(&self, row: usize) -> Option<u64> {
        let Ranks { rows, numbers } = self.ranks.as_deref()?;
        let index = match rows {
            RowSet::Sorted(rows) | RowSet::Consecutive(rows) => row - rows.start,
            RowSet::Unsorted(rows) => rows.partition_point(|&other| (other as usize) < row),
        };
        u64::from(numbers[index]).checked_sub(1)
    }

    /// Calls `visit` like [`Source::visit_row_groups`]. The other rows of a slice count as hidden.
    pub fn visit_row_group(
        &self,
        visit: impl FnOnce(RowGroup, Range<usize>, Option<PackedColumn>) -> Result<()>,
    ) -> Result<()> {
        let (container, bounds) = (self.source.open_container(), self.get_bounds());
        let RowSet::Unsorted(rows) = &self.rows else {
            return visit(self.get_group(&container), bounds, self.source.get_hidden_rows(&self.entry));
        };
        let gaps = rows.windows(2).map(|pair| pair[0] as usize + 1..pair[1] as usize);
        let hidden = OwnedColumn::from_set_bits(bounds.end, gaps);
        visit(self.get_group(&container), bounds, Some(hidden.as_column()))
    }

    /// Returns the rows that are not hidden.
    pub fn list_visible_rows(&self) -> Vec<usize> {
        let rows = (0..self.count_rows()).map(|index| self.get_row(index));
        let hidden = self.source.get_hidden_rows(&self.entry);
        rows.filter(|&row| hidden.is_none_or(|hidden| hidden.get_raw(row) == 0)).collect()
    }

    /// Returns the source's type code of each row.
    pub fn read_type_codes<'b>(&self, container: &'b Container) -> Result<PackedColumn<'b>> {
        match (self.source, self.entry.get_section()) {
            (Source::Slice { slice, .. }, _) => container.read_column(&slice.footer.type_codes),
            (Source::Run { .. }, section) => {
                let type_code = section.map_or(0, |(_, type_code)| type_code);
                Ok(PackedColumn::constant(self.get_group(container).columns.row_count(), type_code.into()))
            }
        }
    }

    /// Returns the columns of the rows. `container` is that of the source.
    pub fn get_group<'b>(&'b self, container: &'b Container) -> RowGroup<'b> {
        self.entry.get_group(container)
    }

    /// Like [`Self::get_group`], for reading single rows.
    pub fn open_reader<'b>(&'b self, container: &'b Container) -> Result<RowReader<'b>> {
        let RowGroup { columns, entry_offsets, .. } = self.get_group(container);
        let (dictionaries, type_codes) = (self.source.dictionaries(), self.read_type_codes(container)?);
        Ok(RowReader {
            container,
            dictionaries,
            columns,
            entry_offsets,
            type_codes,
            legacy_precision: self.legacy_precision,
        })
    }

    fn read_key(&self, container: &Container, row: usize, has_id: impl Fn(i64) -> bool) -> Result<EventKey> {
        let columns = self.get_group(container).columns;
        let timestamp = container.read_value(&columns.timestamps, row)?;
        let read_id = || {
            let id = self.apply_rank(row, columns.read_event_id(container, row)?);
            OrderKey::read(self.open_reader(container)?, row, id)
        };
        Ok(EventKey { timestamp, id: has_id(timestamp).then(read_id).transpose()? })
    }

    /// Counts the ascending `bounds` that are at most the key of `row`.
    fn count_bounds_up_to(&self, container: &Container, row: usize, bounds: &[EventKey]) -> Result<usize> {
        let has_id = |timestamp| bounds.iter().any(|bound| bound.timestamp == timestamp && bound.id.is_some());
        let key = self.read_key(container, row, has_id)?;
        Ok(bounds.partition_point(|bound| *bound <= key))
    }

    /// Returns the rows before the first of the ascending `bounds`, and those from each to the next.
    fn split_rows(&self, bounds: &[EventKey]) -> Result<Vec<RowSet>> {
        let container = self.source.open_container();
        match &self.rows {
            RowSet::Sorted(rows) => {
                let first_index = self.count_bounds_up_to(&container, rows.start, bounds)?;
                let is_after_bounds = first_index == bounds.len();
                let last_index = if is_after_bounds {
                    first_index
                } else {
                    self.count_bounds_up_to(&container, rows.end - 1, bounds)?
                };
                let (mut row_sets, mut start) = (vec![RowSet::Sorted(0..0); first_index], rows.start);
                for index in first_index..last_index {
                    let (container, mut candidates) = (container.reopen(), start..rows.end);
                    while !candidates.is_empty() {
                        let middle = candidates.start.midpoint(candidates.end);
                        match self.count_bounds_up_to(&container, middle, &bounds[index..=index])? {
                            0 => candidates.start = middle + 1,
                            _ => candidates.end = middle,
                        }
                    }
                    row_sets.push(RowSet::Sorted(start..candidates.start));
                    start = candidates.start;
                }
                row_sets.push(RowSet::Sorted(start..rows.end));
                Ok(row_sets)
            }
            RowSet::Unsorted(_) | RowSet::Consecutive(_) => {
                self.distribute_rows(bounds.len() + 1, |row| self.count_bounds_up_to(&container, row, bounds))
            }
        }
    }

    /// Divides the rows of a slice into `set_count` sets. `find_set` returns the index of a row's set.
    fn distribute_rows(&self, set_count: usize, find_set: impl Fn(usize) -> Result<usize>) -> Result<Vec<RowSet>> {
        let mut row_lists = vec![Vec::new(); set_count];
        for row in (0..self.count_rows()).map(|index| self.get_row(index)) {
            row_lists[find_set(row)?].push(row as u32);
        }
        Ok(row_lists.into_iter().map(RowSet::from_unsorted).collect())
    }
}

/// The rows of one hash in a range of keys.
pub(super) struct TimeSlice<'a> {
    pub hash: u64,
    /// The first key of the range, unless that begins before all events.
    pub start: Option<EventKey>,
    /// In the order of their sources. None is empty.
    pub parts: Vec<UserRows<'a>>,
    /// Set if the rows are resolved ties. The first slice that they were divided into counts the dropped rows.
    pub dropped_counts: Option<DuplicateCounts>,
}

impl BuildPlan<'_> {
    /// Lists all rows whose user has the hash `hash`.
    pub(super) fn list_user_rows(&self, hash: u64) -> Result<TimeSlice<'_>> {
        let mut parts = Vec::new();
        for source in &self.sources {
            source.visit_entries(HashRange::new(hash, hash), |_, id, entry| {
                let rows = match *source {
                    Source::Run { .. } => RowSet::Sorted(entry.rows.clone()),
                    Source::Slice { slice, excluded_origins, .. } => {
                        let container = slice.container.reopen();
                        let origins = container.read_column(&entry.get_group(&container).columns.origins)?;
                        let is_visible = |&row: &usize| !excluded_origins.contains(&(origins.get(row) as u32));
                        RowSet::from_unsorted(entry.rows.clone().filter(is_visible).map(|row| row as u32).collect())
                    }
                };
                parts.push(UserRows {
                    source,
                    id: id.into(),
                    entry,
                    rows,
                    ranks: None,
                    legacy_precision: self.get_legacy_precision(source),
                });
                Ok(())
            })?;
        }
        parts.retain(|part| part.count_rows() > 0);
        Ok(TimeSlice { hash, start: None, parts, dropped_counts: None })
    }
}

impl<'a> TimeSlice<'a> {
    /// Returns the parts that are in `source`.
    pub fn iter_parts(&self, source: &Source) -> impl Iterator<Item = &UserRows<'a>> {
        self.parts.iter().filter(move |part| std::ptr::addr_eq(part.source, source))
    }

    /// Counts the rows, including those that a mask hides.
    pub fn count_rows(&self) -> usize {
        self.parts.iter().map(UserRows::count_rows).sum()
    }

    /// Returns about `part_count` ascending slices of about equal size, none of which is empty. Without `may_divide_ties`,
    /// there is only one if all rows have one timestamp.
    pub fn split(&self, part_count: usize, may_divide_ties: bool) -> Result<Vec<Self>> {
        let mut slices = self.split_at(self.choose_bounds(part_count.min(MAX_PART_COUNT), may_divide_ties)?)?;
        slices.retain(|slice| !slice.parts.is_empty());
        if let Some(first) = slices.first_mut() {
            first.dropped_counts = self.dropped_counts.clone();
        }
        Ok(slices)
    }

    /// Returns a slice that has at most about `row_count` rows of each part, and a slice of the later rows. It reads one key
    /// of each part where [`Self::split`] samples many, and returns nothing if that divides nothing. The parts must be of runs.
    pub fn split_first_rows(&self, row_count: usize) -> Result<Option<Vec<Self>>> {
        let read_bound =
            |part: &UserRows| part.read_key(&part.source.open_container(), part.get_row(row_count), |_| true);
        let mut least_bound = None;
        for part in self.parts.iter().filter(|part| part.count_rows() > row_count) {
            least_bound = least_bound.into_iter().chain([read_bound(part)?]).min();
        }
        let Some(bound) = least_bound else { return Ok(None) };
        Ok(Some(self.split_at(vec![bound])?).filter(|slices| slices.iter().all(|slice| !slice.parts.is_empty())))
    }

    /// Returns `false` if several users share the hash. They cannot be divided, because their slices must not interleave.
    pub fn is_one_user(&self) -> bool {
        self.parts.windows(2).all(|pair| pair[0].id == pair[1].id)
    }

    /// Returns the slice before the first of the ascending `bounds`, and the slice from each to the next.
    pub fn split_at(&self, bounds: Vec<EventKey>) -> Result<Vec<Self>> {
        let starts = [self.start.clone()].into_iter().chain(bounds.iter().cloned().map(Some));
        let dropped_counts = self.dropped_counts.as_ref().map(|_| DuplicateCounts::default());
        let create_slice =
            |start| Self { hash: self.hash, start, parts: Vec::new(), dropped_counts: dropped_counts.clone() };
        let mut slices = Vec::from_iter(starts.into_iter().map(create_slice));
        for part in &self.parts {
            for (slice, rows) in slices.iter_mut().zip(part.split_rows(&bounds)?) {
                let (id, entry, ranks) = (part.id.clone(), part.entry.clone(), part.ranks.clone());
                let part = UserRows { id, entry, rows, ranks, ..*part };
                slice.parts.extend((part.count_rows() > 0).then_some(part));
            }
        }
        Ok(slices)
    }

    /// Returns the quantiles of a sample. Only those of a timestamp that would fill a part have an id. Without
    /// `may_divide_ties`, such a timestamp gets a slice of its own instead.
    fn choose_bounds(&self, part_count: usize, may_divide_ties: bool) -> Result<Vec<EventKey>> {
        let stride = (self.count_rows() / (part_count * SAMPLES_PER_PART)).max(1);
        let mut samples = self.sample_keys(stride, |_| false)?;
        let is_frequent = |ties: &&[EventKey]| ties.len() > 1 && ties.len() * part_count >= samples.len();
        let frequent_ties = samples.chunk_by(|left, right| left == right).filter(is_frequent);
        let frequent_timestamps = Vec::from_iter(frequent_ties.map(|ties| ties[0].timestamp));
        if may_divide_ties && !frequent_timestamps.is_empty() {
            samples = self.sample_keys(stride, |timestamp| frequent_timestamps.contains(&timestamp))?;
        }
        let quantiles = (1..part_count).filter_map(|index| samples.get(index * samples.len() / part_count));
        // A bound at the least key would divide nothing.
        let second_key = samples.iter().find(|&key| *key != samples[0]);
        let mut bounds = Vec::from_iter(quantiles.filter_map(|key| Some(key.max(second_key?).clone())));
        if !may_divide_ties {
            let timestamps = frequent_timestamps.iter().flat_map(|&timestamp| [timestamp, timestamp.saturating_add(1)]);
            bounds.extend(timestamps.map(|timestamp| EventKey { timestamp, id: None }));
            bounds.sort_unstable();
        }
        bounds.dedup();
        Ok(bounds)
    }

    /// Returns the keys of every `stride`th row in ascending order.
    fn sample_keys(&self, stride: usize, has_id: impl Fn(i64) -> bool) -> Result<Vec<EventKey>> {
        // The previous container keeps its pages in memory for the next sample.
        let (mut keys, mut index, mut _previous_container) = (Vec::new(), stride / 2, None);
        for part in &self.parts {
            while index < part.count_rows() {
                let container = part.source.open_container();
                keys.push(part.read_key(&container, part.get_row(index), &has_id)?);
                (index, _previous_container) = (index + stride, Some(container));
            }
            index -= part.count_rows();
        }
        keys.sort_unstable();
        Ok(keys)
    }
}
