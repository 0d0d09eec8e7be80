//! Joins start events with the events of the second step that carry the same held value.
//!
//! One forward pass over the starts remembers the latest of each value, and pauses at each event of the second step.

use std::hint::select_unpredictable;
use std::ops::Range;

use userseq_model::Timestamp;

use super::super::grow_to;
use super::sweep_state::{StepTimes, UNREACHABLE, lower_times};
use crate::control::get_heap_bytes;
use crate::scan::{ChunkBuffer, EventRef, Grouper, Piece};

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
    /// Per row of the current piece: the previous start of its value. `None` if the value implies the start's group,
    /// because the latest start is then the only one that matters.
    previous_starts: Option<Vec<u64>>,
    timestamps: ChunkBuffer<Timestamp>,
    rows: ChunkBuffer<u32>,
}

impl<const N: usize> HeldJoin<N> {
    pub fn new(held_grouper: Grouper, is_group_implied: bool) -> Self {
        Self {
            held_grouper,
            second_steps: Vec::new(),
            min_start_times: Vec::new(),
            latest_entries: Vec::new(),
            next_number: 1,
            latest_starts: Vec::new(),
            previous_starts: (!is_group_implied).then(Vec::new),
            timestamps: ChunkBuffer::default(),
            rows: ChunkBuffer::default(),
        }
    }

    /// Prepares for another user.
    pub fn clear(&mut self) {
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

    /// Calls `add_start` with the starts of `piece` in `start_times` that reach the second step, and their depths.
    pub fn join_piece(
        &mut self,
        piece: &Piece,
        start_times: &Range<Timestamp>,
        window: i64,
        mut add_start: impl FnMut(&EventRef, usize),
    ) {
        let Self { held_grouper, second_steps, min_start_times, latest_starts, previous_starts, .. } = self;
        let Some(&(last_entry_time, _)) = second_steps.first() else { return };
        let rows = piece.find_rows(&(start_times.start..start_times.end.min(last_entry_time + 1)));
        let first_number = self.next_number;
        self.next_number += rows.len() as u64;
        let mut previous_starts = previous_starts.as_mut().map(|starts| grow_to(starts, rows.len()));
        let mut join_entry = |entry: usize, latest_starts: &mut [u64], previous_starts: Option<&[u64]>| {
            let min_times = &min_start_times[entry][1..];
            let mut number = std::mem::take(&mut latest_starts[second_steps[entry].1 as usize]);
            while let Some(offset) = number.checked_sub(first_number) {
                let row = rows.start + offset as usize;
                let start = EventRef { source: piece.source, row, time: piece.source.timestamps.get(row) };
                match min_times.iter().filter(|min_time| **min_time <= start.time).count() {
                    0 => break,
                    count => add_start(&start, count + 1),
                }
                number = previous_starts.map_or(0, |starts| starts[offset as usize]);
            }
        };
        // The entries from this index on have been joined, or precede the piece.
        let mut entry_count = second_steps.partition_point(|(time, _)| *time >= piece.first_time);
        grow_to(latest_starts, held_grouper.group_count());
        piece.for_each_chunk(rows.clone(), |chunk| {
            let groups = held_grouper.read_groups(chunk);
            let latest_starts = grow_to(latest_starts, groups.group_count);
            let (timestamps, chunk_rows) =
                (chunk.read_timestamps(&mut self.timestamps), chunk.read_rows(&mut self.rows));
            let mut indexes = 0..0;
            loop {
                let entry_time = second_steps[entry_count - 1].0;
                indexes = indexes.end
                    ..indexes.end + crate::scan::simd::count_before(&timestamps[indexes.end..], entry_time + 1);
                let offsets = chunk_rows[indexes.clone()].iter().map(|row| *row as usize - rows.start);
                let groups = groups.slice(indexes.clone());
                match previous_starts.as_deref_mut() {
                    None => groups
                        .for_each_with(offsets, |group, offset| latest_starts[group] = first_number + offset as u64),
                    Some(previous_starts) => groups.for_each_with(offsets, |group, offset| {
                        previous_starts[offset] =
                            std::mem::replace(&mut latest_starts[group], first_number + offset as u64);
                    }),
                }
                if indexes.end == timestamps.len() {
                    break;
                }
                entry_count -= 1;
                join_entry(entry_count, latest_starts, previous_starts.as_deref());
            }
        });
        for entry in (0..entry_count).rev().take_while(|entry| second_steps[*entry].0 <= piece.last_time + window) {
            join_entry(entry, latest_starts, previous_starts.as_deref());
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.held_grouper.memory_bytes()
            + get_heap_bytes(&self.second_steps)
            + get_heap_bytes(&self.min_start_times)
            + get_heap_bytes(&self.latest_entries)
            + get_heap_bytes(&self.latest_starts)
            + self.previous_starts.as_ref().map_or(0, get_heap_bytes)
    }
}
