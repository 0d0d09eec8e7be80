//! Decodes a user's events into columns in time order, for the analyses that make flat passes over them.

mod column;
mod merge;
mod ranks;
mod reader;

use userseq_model::Timestamp;

pub(super) use self::column::{Column, PADDING, visit_unrolled};
pub(super) use self::reader::{Columns, ListReader};
use crate::scan::simd::vectorize;
use crate::scan::{EventRef, NEVER, Series};

/// The columns that were not asked for are empty.
#[derive(Clone, Default)]
pub(super) struct EventList {
    /// Its padding is [`NEVER`].
    pub times: Column<Timestamp>,
    /// The bits of each [`EventId`](crate::scan::EventId).
    pub ids: Column<i64>,
    /// The group of the plan's key.
    pub values: Column<u32>,
    pub groups: Column<u32>,
    /// For the use of the analysis.
    pub tags: Column<u32>,
}

impl EventList {
    #[inline]
    pub fn len(&self) -> usize {
        self.times.len()
    }

    /// Returns the number of events before `time`.
    #[inline]
    pub fn count_before(&self, time: Timestamp) -> usize {
        match self.times.last() {
            Some(last_time) if *last_time >= time => self.times.partition_point(|other| *other < time),
            _ => self.len(),
        }
    }

    /// Returns whether two events share a timestamp.
    pub fn has_ties(&self) -> bool {
        let pairs = self.times.iter().zip(&self.times.get_padded()[1..]);
        vectorize(
            #[inline(always)]
            || pairs.fold(false, |has_ties, (left, right)| has_ties | (left == right)),
        )
    }

    /// Returns the event at `index`, given its id and the `series` that it was read from.
    pub fn get_event<'a>(&self, index: usize, series: Series<'a>) -> EventRef<'a> {
        let (section_id, row) = ((self.ids[index] >> u32::BITS) as u32, self.ids[index] as u32 as usize);
        let piece = series.pieces.iter().find(|piece| piece.source.section_id == section_id);
        EventRef { source: piece.expect("the series holds the event").source, row, time: self.times[index] }
    }

    /// Takes the times and the groups of `other`.
    pub fn copy_from(&mut self, other: &Self) {
        self.clear();
        self.times.extend_from_slice(&other.times);
        self.groups.extend_from_slice(&other.groups);
        self.pad_times();
    }

    #[inline]
    fn clear(&mut self) {
        let Self { times, ids, values, groups, tags } = self;
        [times, ids].into_iter().for_each(|column| column.truncate(0));
        [values, groups, tags].into_iter().for_each(|column| column.truncate(0));
    }

    /// Must follow the last change of the times.
    #[inline]
    fn pad_times(&mut self) {
        self.times.append(0)[..PADDING].fill(NEVER);
    }

    pub fn memory_bytes(&self) -> usize {
        let Self { times, ids, values, groups, tags } = self;
        times.memory_bytes() + ids.memory_bytes() + values.memory_bytes() + groups.memory_bytes() + tags.memory_bytes()
    }
}
