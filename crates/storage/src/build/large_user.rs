//! Divides a large user into time slices, so that a bot of any size needs the memory of one block.
//!
//! Invariant: slices are ranges of [`EventKey`]s, so the rows of one identity are always in one slice. A load
//! first resolves the [copies](super::copies) of an event that would exceed a slice.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use userseq_model::{DuplicateCounts, HashRange, OwnedId, PrecisionMap};

use super::source::{Entry, RowGroup, Source};
use super::{BuildPlan, DuplicatePolicy};
use crate::format::Container;
use crate::identity::IdKey;
use crate::packed::{OwnedColumn, Packing};
use crate::{PackedColumn, Result};

/// The number of rows that are sampled for each part of a split.
pub(super) const SAMPLES_PER_PART: usize = 64;
/// Bounds the sampled keys of one split, which may hold long strings.
const MAX_PART_COUNT: usize = 16;

/// A position in the events of one user, which is the same in every source.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub(super) struct EventKey {
    timestamp: i64,
    /// `None` precedes all events of `timestamp`.
    id: Option<IdKey>,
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

/// The occurrences that a load has given to the copies of one event in one slice.
struct Occurrences {
    rows: RowSet,
    /// One for each of `rows`.
    numbers: Vec<u32>,
}

/// Rows of one user in one section or slice. It keeps no column in memory.
pub(super) struct UserRows<'a> {
    pub source: &'a Source<'a>,
    pub id: OwnedId,
    entry: Entry<'a>,
    pub rows: RowSet,
    /// They replace the stored occurrences, and are set only if all rows have the same values.
    occurrences: Option<Arc<Occurrences>>,
    /// A load numbers identical rows itself, so their stored occurrences must not separate them.
    ignores_occurrences: bool,
    identity_precision: &'a PrecisionMap,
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

    /// Gives each row the corresponding one of `numbers` as its occurrence.
    pub fn set_occurrences(&mut self, numbers: Vec<u32>) {
        self.occurrences = Some(Arc::new(Occurrences { rows: self.rows.clone(), numbers }));
    }

    /// Returns the occurrence of `row`, if one was set.
    pub fn find_occurrence(&self, row: usize) -> Option<u32> {
        let Occurrences { rows, numbers } = self.occurrences.as_deref()?;
        let index = match rows {
            RowSet::Sorted(rows) | RowSet::Consecutive(rows) => row - rows.start,
            RowSet::Unsorted(rows) => rows.partition_point(|&other| (other as usize) < row),
        };
        Some(numbers[index])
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
        let mut hidden = OwnedColumn::zeroed(Packing { len: bounds.end, base: 0, scale: 1, width: 1 });
        rows.windows(2).for_each(|pair| hidden.fill(pair[0] as usize + 1..pair[1] as usize, 1));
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

    fn read_key(&self, container: &Container, row: usize, has_id: impl Fn(i64) -> bool) -> Result<EventKey> {
        if let Some(occurrence) = self.find_occurrence(row) {
            // Only the copies of one event are compared with each other.
            return Ok(EventKey { timestamp: occurrence.into(), id: None });
        }
        let RowGroup { columns, entry_offsets, .. } = self.get_group(container);
        let timestamp = container.read_value(&columns.timestamps, row)?;
        let read_id = || {
            let dictionaries = self.source.dictionaries();
            let precision = match self.identity_precision {
                PrecisionMap::Uniform(precision) => *precision,
                map => {
                    let type_code = self.read_type_codes(container)?.get(row) as usize;
                    map.get_precision(dictionaries.event_types.get(type_code).map_or("", String::as_str), timestamp)
                }
            };
            IdKey::read(container, dictionaries, (columns, entry_offsets), row, precision)
        };
        let id = has_id(timestamp).then(read_id).transpose()?;
        Ok(EventKey { timestamp, id: id.map(|id| if self.ignores_occurrences { id.clear_occurrence() } else { id }) })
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
                let last_index = self.count_bounds_up_to(&container, rows.end - 1, bounds)?;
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
    /// Set if the rows are the resolved copies of one event: the counts of those that were left out.
    pub skipped_counts: Option<DuplicateCounts>,
}

impl BuildPlan<'_> {
    /// Lists all rows whose user has the hash `hash`.
    pub(super) fn list_user_rows(&self, hash: u64) -> Result<TimeSlice<'_>> {
        let (mut parts, ignores_occurrences) = (Vec::new(), self.duplicate_policy == DuplicatePolicy::RenumberDerived);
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
                    occurrences: None,
                    ignores_occurrences,
                    identity_precision: &self.identity_precision,
                });
                Ok(())
            })?;
        }
        parts.retain(|part| part.count_rows() > 0);
        Ok(TimeSlice { hash, start: None, parts, skipped_counts: None })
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

    /// Returns up to `part_count` ascending slices of about equal size, none of which is empty. There is only one if
    /// nearly all rows have one identity, or if several users share the hash, because their slices must not interleave.
    pub fn split(&self, part_count: usize) -> Result<Vec<Self>> {
        let part_count = if self.is_one_user() { part_count.min(MAX_PART_COUNT) } else { 1 };
        let mut slices = self.split_at(self.choose_bounds(part_count)?)?;
        slices.retain(|slice| !slice.parts.is_empty());
        Ok(slices)
    }

    fn is_one_user(&self) -> bool {
        self.parts.windows(2).all(|pair| pair[0].id == pair[1].id)
    }

    /// For a slice of a load that [`Self::split`] cannot divide, returns the rows before its most frequent event, the
    /// resolved copies of that, and the rows after it. None is empty. It returns nothing if that would change nothing.
    pub fn split_copies(&self) -> Result<Option<Vec<Self>>> {
        if self.skipped_counts.is_some() || !self.is_one_user() {
            return Ok(None);
        }
        let mut samples = self.sample_keys((self.count_rows() / SAMPLES_PER_PART).max(1), |_| true)?;
        let Some(key) = (!samples.is_empty()).then(|| samples.swap_remove(samples.len() / 2)) else { return Ok(None) };
        let mut slices = self.distribute_parts([None, None, None], |part| {
            let container = part.source.open_container();
            part.distribute_rows(3, |row| {
                Ok(match part.read_key(&container, row, |timestamp| timestamp == key.timestamp)?.cmp(&key) {
                    Ordering::Less => 0,
                    Ordering::Equal => 1,
                    Ordering::Greater => 2,
                })
            })
        })?;
        let copies = slices.remove(1);
        let is_derived = matches!(key.id, Some(IdKey::Derived(..)));
        slices.insert(1, if is_derived { copies.number_copies()? } else { copies.skip_copies()? });
        slices.retain(|slice| !slice.parts.is_empty());
        Ok(Some(slices))
    }

    /// Returns the slice before the first of the ascending `bounds`, and the slice from each to the next.
    pub fn split_at(&self, bounds: Vec<EventKey>) -> Result<Vec<Self>> {
        let starts = [self.start.clone()].into_iter().chain(bounds.iter().cloned().map(Some));
        self.distribute_parts(starts, |part| part.split_rows(&bounds))
    }

    /// Returns one slice for each of `starts`. `split_rows` returns the rows of a part for each.
    fn distribute_parts(
        &self,
        starts: impl IntoIterator<Item = Option<EventKey>>,
        split_rows: impl Fn(&UserRows) -> Result<Vec<RowSet>>,
    ) -> Result<Vec<Self>> {
        // Only numbered copies are ever divided again, and none of those was left out.
        let skipped_counts = self.skipped_counts.as_ref().map(|_| DuplicateCounts::default());
        let create_slice =
            |start| Self { hash: self.hash, start, parts: Vec::new(), skipped_counts: skipped_counts.clone() };
        let mut slices = Vec::from_iter(starts.into_iter().map(create_slice));
        for part in &self.parts {
            for (slice, rows) in slices.iter_mut().zip(split_rows(part)?) {
                let (id, entry, occurrences) = (part.id.clone(), part.entry.clone(), part.occurrences.clone());
                let part = UserRows { id, entry, rows, occurrences, ..*part };
                slice.parts.extend((part.count_rows() > 0).then_some(part));
            }
        }
        Ok(slices)
    }

    /// Returns the quantiles of a sample. Only those of a timestamp that would fill a part have an id.
    fn choose_bounds(&self, part_count: usize) -> Result<Vec<EventKey>> {
        let stride = (self.count_rows() / (part_count * SAMPLES_PER_PART)).max(1);
        let mut samples = self.sample_keys(stride, |_| false)?;
        let is_frequent = |ties: &&[EventKey]| ties.len() > 1 && ties.len() * part_count >= samples.len();
        let frequent_ties = samples.chunk_by(|left, right| left == right).filter(is_frequent);
        let frequent_timestamps = Vec::from_iter(frequent_ties.map(|ties| ties[0].timestamp));
        if !frequent_timestamps.is_empty() {
            samples = self.sample_keys(stride, |timestamp| frequent_timestamps.contains(&timestamp))?;
        }
        let quantiles = (1..part_count).filter_map(|index| samples.get(index * samples.len() / part_count));
        // A bound at the least key would divide nothing.
        let second_key = samples.iter().find(|&key| *key != samples[0]);
        let mut bounds = Vec::from_iter(quantiles.filter_map(|key| Some(key.max(second_key?).clone())));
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
