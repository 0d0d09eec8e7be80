//! Joins start events with the events of the second step that carry the same held value.
//!
//! One forward pass over the starts remembers the latest of each value, and pauses at each event of the second step.

use std::hint::select_unpredictable;
use std::ops::Range;

use userseq_model::Timestamp;

use super::super::grow_to;
use super::sweep_state::{StepTimes, UNREACHABLE, lower_times};
use crate::control::get_heap_bytes;
use crate::scan::{ChunkBuffer, EventRef, Grouper, Groups, Piece, simd};

#[derive(Clone)]
pub(super) struct HeldJoin<const N: usize> {
    /// Gives each held value a group.
    pub held_grouper: Grouper,
    /// The time and held group of each event of the second step, latest first.
    second_steps: Vec<(Timestamp, u32)>,
    /// For each of them, the earliest start that reaches each step from the second on, through it or a later one of its value.
    min_start_times: Vec<StepTimes<N>>,
    /// Per held group: an index into `second_steps`, meaningful if that entry has the group.
    latest_entries: Vec<u32>,
    /// Starts are numbered across pieces, so that `latest_starts` never needs clearing. This is the next number.
    next_number: u64,
    /// Per held group: the latest start that has not been joined.
    latest_starts: Vec<u64>,
    /// The number of the current user's first start.
    first_user_number: u64,
    grouping: Grouping,
    timestamps: ChunkBuffer<Timestamp>,
    rows: ChunkBuffer<u32>,
}

/// How the group of a start relates to its held value.
#[derive(Clone)]
pub(super) enum Grouping {
    /// They are equal, so the pass also counts the users who have a start, per held group.
    ByHeldValue { user_counts: Vec<u32> },
    /// The value implies the group, so the latest start of a value is the only one that matters.
    Implied,
    /// Per row of the current piece: the previous start of its value.
    Independent { previous_starts: Vec<u64> },
}

impl<const N: usize> HeldJoin<N> {
    pub fn new(held_grouper: Grouper, grouping: Grouping) -> Self {
        Self {
            held_grouper,
            second_steps: Vec::new(),
            min_start_times: Vec::new(),
            latest_entries: Vec::new(),
            next_number: 1,
            latest_starts: Vec::new(),
            first_user_number: 1,
            grouping,
            timestamps: ChunkBuffer::default(),
            rows: ChunkBuffer::default(),
        }
    }

    /// Returns the number of users with a start in each held group, if the pass counts them.
    pub fn get_user_counts(&self) -> Option<&[u32]> {
        if let Grouping::ByHeldValue { user_counts } = &self.grouping { Some(user_counts) } else { None }
    }

    /// Prepares for another user.
    pub fn clear(&mut self) {
        self.first_user_number = self.next_number;
        self.second_steps.clear();
        self.min_start_times.clear();
    }

    /// Records an event of the second step, which is not later than those before it.
    #[inline]
    pub fn add_second_step(&mut self, time: Timestamp, held_group: u32, mut min_start_times: StepTimes<N>) {
        let latest_entry = &mut grow_to(&mut self.latest_entries, held_group as usize + 1)[held_group as usize];
        let later_entry = std::mem::replace(latest_entry, self.second_steps.len() as u32) as usize;
        if let Some(last_entry) = self.second_steps.len().checked_sub(1) {
            let later_entry = later_entry.min(last_entry);
            let has_same_value = self.second_steps[later_entry].1 == held_group;
            lower_times(
                &mut min_start_times,
                select_unpredictable(has_same_value, &self.min_start_times[later_entry], &[UNREACHABLE; N]),
            );
        }
        self.min_start_times.push(min_start_times);
        self.second_steps.push((time, held_group));
    }

    /// Calls `add_start` with starts of `piece` in `start_times` and their depths, among them the deepest of each
    /// group that reaches the second step.
    pub fn join_piece(
        &mut self,
        piece: &Piece,
        start_times: &Range<Timestamp>,
        window: i64,
        mut add_start: impl FnMut(&EventRef, usize),
    ) {
        let end_time = match self.second_steps.first() {
            _ if self.get_user_counts().is_some() => start_times.end,
            Some((last_time, _)) => start_times.end.min(last_time + 1),
            None => return,
        };
        let Self { held_grouper, second_steps, min_start_times, latest_starts, grouping, first_user_number, .. } = self;
        let rows = piece.find_rows(&(start_times.start..end_time));
        let first_number = self.next_number;
        self.next_number += rows.len() as u64;
        let mut join_entry = |entry: usize, latest_starts: &mut [u64], grouping: &Grouping| {
            let latest_start = &mut latest_starts[second_steps[entry].1 as usize];
            let mut number = *latest_start;
            while let Some(offset) = number.checked_sub(first_number) {
                let row = rows.start + offset as usize;
                let start = EventRef { source: piece.source, row, time: piece.source.timestamps.get(row) };
                add_start(
                    &start,
                    1 + min_start_times[entry][1..].iter().filter(|min_time| **min_time <= start.time).count(),
                );
                let Grouping::Independent { previous_starts } = grouping else { break };
                (*latest_start, number) =
                    (0, if start.time < min_start_times[entry][1] { 0 } else { previous_starts[offset as usize] });
            }
        };
        // The entries from this index on have been joined, or precede the piece.
        let mut entry_count = second_steps.partition_point(|(time, _)| *time >= piece.first_time);
        grow_to(latest_starts, held_grouper.group_count());
        piece.for_each_chunk(rows.clone(), |chunk| {
            let groups = held_grouper.read_groups(chunk);
            let latest_starts = &mut grow_to(latest_starts, groups.group_count)[..groups.group_count];
            let timestamps = if entry_count > 0 { chunk.read_timestamps(&mut self.timestamps) } else { &[] };
            let (chunk_rows, mut indexes) = (chunk.read_rows(&mut self.rows), 0..0);
            loop {
                let entry = entry_count.checked_sub(1);
                let count_starts =
                    |entry: usize| simd::count_before(&timestamps[indexes.end..], second_steps[entry].0 + 1);
                indexes = indexes.end..entry.map_or(chunk.len(), |entry| indexes.end + count_starts(entry));
                let numbers = Numbers { first_row: rows.start, first_number, first_user_number: *first_user_number };
                grouping.add_starts(
                    groups.slice(indexes.clone()),
                    &chunk_rows[indexes.clone()],
                    numbers,
                    latest_starts,
                );
                if indexes.end == chunk.len() {
                    break;
                }
                entry_count -= 1;
                join_entry(entry_count, latest_starts, grouping);
            }
        });
        for entry in (0..entry_count).rev().take_while(|entry| second_steps[*entry].0 <= piece.last_time + window) {
            join_entry(entry, latest_starts, grouping);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.held_grouper.memory_bytes()
            + get_heap_bytes(&self.second_steps)
            + get_heap_bytes(&self.min_start_times)
            + get_heap_bytes(&self.latest_entries)
            + get_heap_bytes(&self.latest_starts)
            + if let Grouping::Independent { previous_starts } = &self.grouping {
                get_heap_bytes(previous_starts)
            } else {
                0
            }
    }
}

/// How the starts of the current piece are numbered.
#[derive(Clone, Copy)]
struct Numbers {
    first_row: usize,
    /// The number of `first_row`.
    first_number: u64,
    first_user_number: u64,
}

impl Grouping {
    /// Makes the starts at `rows` the latest of their held `groups`.
    #[inline(always)]
    fn add_starts(&mut self, groups: Groups, rows: &[u32], numbers: Numbers, latest_starts: &mut [u64]) {
        let (Numbers { first_row, first_user_number, .. }, group_count) = (numbers, latest_starts.len());
        let row_zero_number = numbers.first_number.wrapping_sub(first_row as u64);
        let mut replace_latest = |group: usize, row: &u32| {
            std::mem::replace(&mut latest_starts[group], row_zero_number.wrapping_add((*row).into()))
        };
        match self {
            Self::ByHeldValue { user_counts } => {
                let user_counts = &mut grow_to(user_counts, group_count)[..group_count];
                groups.for_each_with(rows, |group, row| {
                    user_counts[group] += u32::from(replace_latest(group, row) < first_user_number)
                });
            }
            Self::Implied => groups.for_each_with(rows, |group, row| _ = replace_latest(group, row)),
            Self::Independent { previous_starts } => {
                let previous_starts =
                    grow_to(previous_starts, rows.last().map_or(0, |row| *row as usize - first_row + 1));
                groups.for_each_with(rows, |group, row| {
                    previous_starts[*row as usize - first_row] = replace_latest(group, row)
                });
            }
        }
    }
}
