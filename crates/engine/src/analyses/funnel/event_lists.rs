//! Decodes a user's events of one kind into columns, in time order.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;

use super::Steps;
use crate::control::get_heap_bytes;
use crate::memory::reserve_charged;
use crate::scan::simd::vectorize;
use crate::scan::{Chunk, ChunkBuffer, EventId, EventRef, Grouper, Plan, Series, SortedRuns, User};

/// A user whose rows, at one time per step each, take more than this is read in slabs instead.
const MAX_USER_BYTES: usize = 16 << 20;

/// Returns whether all events of `user` may be decoded at once.
#[inline]
pub(super) fn fits_lists(steps: &Steps, user: User) -> bool {
    let row_bytes = steps.count.next_power_of_two().max(4) * size_of::<Timestamp>();
    user.get_union(0..steps.roles.len()).count_rows() * row_bytes <= MAX_USER_BYTES
}

/// Returns whether two of the sorted `times` are equal.
pub(super) fn has_ties(times: &[Timestamp]) -> bool {
    let pairs = times.iter().zip(times.get(1..).unwrap_or_default());
    vectorize(
        #[inline(always)]
        || pairs.fold(false, |has_ties, (left, right)| has_ties | (left == right)),
    )
}

/// The columns that were not asked for are empty.
#[derive(Clone, Default)]
pub(super) struct EventList {
    pub times: Vec<Timestamp>,
    pub ids: Vec<EventId>,
    /// The group of the held value.
    pub values: Vec<u32>,
    pub groups: Vec<u32>,
}

/// The optional columns of an [`EventList`].
#[derive(Default)]
pub(super) struct Columns<'a> {
    pub has_ids: bool,
    pub has_values: bool,
    /// Gives the groups.
    pub grouper: Option<&'a mut Grouper>,
}

#[derive(Clone)]
pub(super) struct ListReader {
    pub held_grouper: Grouper,
    timestamps: ChunkBuffer<Timestamp>,
    rows: ChunkBuffer<u32>,
    /// The time and the index of each event of a list whose pieces overlap in time.
    order: SortedRuns<(Timestamp, u32)>,
    scratch: EventList,
}

impl EventList {
    #[inline]
    pub fn len(&self) -> usize {
        self.times.len()
    }

    fn clear(&mut self) {
        self.times.clear();
        self.ids.clear();
        self.values.clear();
        self.groups.clear();
    }

    /// Becomes the events of `other` at `indexes`.
    fn gather(&mut self, other: &Self, indexes: impl Iterator<Item = u32> + Clone) {
        fn gather_column<T: Copy>(column: &mut Vec<T>, other: &[T], indexes: impl Iterator<Item = u32>) {
            column.clear();
            if !other.is_empty() {
                reserve_charged(column, other.len());
                column.extend(indexes.map(|index| other[index as usize]));
            }
        }
        gather_column(&mut self.times, &other.times, indexes.clone());
        gather_column(&mut self.ids, &other.ids, indexes.clone());
        gather_column(&mut self.values, &other.values, indexes.clone());
        gather_column(&mut self.groups, &other.groups, indexes);
    }

    pub fn memory_bytes(&self) -> usize {
        let Self { times, ids, values, groups } = self;
        get_heap_bytes(times) + get_heap_bytes(ids) + get_heap_bytes(values) + get_heap_bytes(groups)
    }
}

impl ListReader {
    pub fn new(plan: &Arc<Plan>) -> Self {
        let (timestamps, rows, order, scratch) = Default::default();
        Self { held_grouper: Grouper::for_key(plan, size_of::<u32>()), timestamps, rows, order, scratch }
    }

    /// Sets `list` to the events of `series` in `times`. Those that share a timestamp are in no particular order.
    pub fn read_list(&mut self, series: Series, times: &Range<Timestamp>, mut columns: Columns, list: &mut EventList) {
        list.clear();
        let mut is_sorted = true;
        series.for_each_chunk(times, |chunk| {
            let previous_len = list.len();
            self.append_chunk(chunk, &mut columns, list);
            is_sorted &= previous_len == 0 || list.times[previous_len - 1] <= list.times[previous_len];
        });
        if !is_sorted {
            self.order.reserve_items(list.len());
            let mut indexes = 0..;
            for times in list.times.chunk_by(|left, right| left <= right) {
                self.order.add_run(times.iter().copied().zip(&mut indexes));
            }
            self.scratch.gather(list, self.order.merge(|(time, _)| *time).iter().map(|(_, index)| *index));
            self.order.clear();
            std::mem::swap(list, &mut self.scratch);
        }
    }

    /// Sets `list` to `events`, which ascend in time.
    pub fn read_events<'a>(
        &mut self,
        events: impl Iterator<Item = EventRef<'a>>,
        mut columns: Columns,
        list: &mut EventList,
    ) {
        list.clear();
        for event in events {
            list.times.push(event.time);
            list.ids.extend(columns.has_ids.then(|| event.id()));
            list.values.extend(columns.has_values.then(|| self.held_grouper.get_group(&event) as u32));
            list.groups.extend(columns.grouper.as_mut().map(|grouper| grouper.get_group(&event) as u32));
        }
    }

    /// Keeps only the events of `list` at the ascending `indexes`.
    pub fn retain_indexes(&mut self, list: &mut EventList, indexes: &[u32]) {
        self.scratch.gather(list, indexes.iter().copied());
        std::mem::swap(list, &mut self.scratch);
    }

    #[inline]
    fn append_chunk(&mut self, chunk: &Chunk, columns: &mut Columns, list: &mut EventList) {
        append_column(&mut list.times, chunk.read_timestamps(&mut self.timestamps));
        if columns.has_ids {
            let first_id = EventRef { source: chunk.source, row: 0, time: 0 }.id();
            reserve_charged(&mut list.ids, list.times.len());
            list.ids.extend(chunk.read_rows(0, &mut self.rows).iter().map(|row| first_id + EventId::from(*row)));
        }
        if columns.has_values {
            append_column(&mut list.values, self.held_grouper.read_groups(chunk).as_slice());
        }
        if let Some(grouper) = &mut columns.grouper {
            append_column(&mut list.groups, grouper.read_groups(chunk).as_slice());
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.held_grouper.memory_bytes() + self.order.memory_bytes() + self.scratch.memory_bytes()
    }
}

#[inline]
fn append_column<T: Copy>(column: &mut Vec<T>, values: &[T]) {
    reserve_charged(column, column.len() + values.len());
    column.extend_from_slice(values);
}
