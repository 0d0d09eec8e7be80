//! Funnels whose steps are consecutive events, with one flat pass per step over a user's merged events.

use std::ops::Range;

use userseq_model::Timestamp;

use super::Steps;
use super::counts::{ChainColumns, FunnelCounts};
use super::event_lists::{Columns, EventList, ListReader, fits_lists, has_ties};
use super::steps::{StepSet, build_step_set};
use crate::control::get_heap_bytes;
use crate::scan::simd::vectorize;
use crate::scan::{ChunkBuffer, Groups, Piece, SortedRuns, User, WorkList};

#[derive(Clone, Copy)]
struct Event {
    time: Timestamp,
    /// The steps that it matches.
    steps: StepSet,
    /// The group of the held value, or 0 if it matches no held step.
    value: u32,
}

#[derive(Clone)]
pub(super) struct AdjacentPass {
    reader: ListReader,
    events: SortedRuns<Event>,
    /// The events of one piece.
    piece_events: Vec<Event>,
    columns: EventColumns,
    /// The events of the breakdown step.
    grouped: EventList,
    /// For each of those: its index among all events, then its depth and its finish.
    indexes: Vec<u32>,
    depths: Vec<u32>,
    finishes: Vec<Timestamp>,
    timestamps: ChunkBuffer<Timestamp>,
    rows: ChunkBuffer<u32>,
}

impl AdjacentPass {
    pub fn new(reader: ListReader) -> Self {
        let (events, piece_events, columns, grouped, indexes, depths, finishes, timestamps, rows) = Default::default();
        Self { reader, events, piece_events, columns, grouped, indexes, depths, finishes, timestamps, rows }
    }

    /// Records the chains of `user`. Returns false, having recorded nothing, if the user has too many events, or some
    /// that share a timestamp.
    pub fn add_chains(&mut self, steps: &Steps, user: User, counts: &mut FunnelCounts) -> bool {
        if !fits_lists(steps, user) {
            return false;
        }
        let times = steps.find_chain_times(user);
        self.events.clear();
        // The longest piece is usually the first, and is merged only once if it is added last.
        for piece in steps.get_all_events(user).pieces.iter().rev() {
            self.read_piece(steps, user, piece, &times);
        }
        let Self { reader, events, columns, grouped, indexes, depths, finishes, .. } = self;
        let events = &*events.merge(|event| event.time);
        columns.split_events(events);
        if has_ties(&columns.times) {
            return false;
        }
        vectorize(
            #[inline(always)]
            || columns.compute_depths(steps),
        );
        let step = steps.breakdown_step;
        let grouped_columns = Columns { grouper: Some(&mut counts.grouper), ..Columns::default() };
        reader.read_list(steps.get_series(user, step), &times, grouped_columns, grouped);
        indexes.assign_selected(
            columns.steps.iter().enumerate().map(|(index, steps)| (steps >> step & 1 != 0, index as u32)),
        );
        let find_depth = |index: &u32| {
            let depth = columns.depths.get((*index as usize).wrapping_sub(step)).copied().unwrap_or(0);
            depth * u32::from(depth as usize > step)
        };
        depths.clear();
        depths.extend(indexes.iter().map(find_depth));
        let find_finish = |index: &u32| columns.times.get(*index as usize + steps.count - 1).copied().unwrap_or(0);
        finishes.clear();
        if counts.has_durations() {
            finishes.extend(indexes.iter().map(find_finish));
        }
        let groups = Groups::new(&grouped.groups, counts.grouper.group_count());
        counts.add_chains(ChainColumns { groups, depths, starts: &grouped.times, finishes });
        true
    }

    /// Adds the events of `piece` in `times` as a run.
    fn read_piece(&mut self, steps: &Steps, user: User, piece: &Piece, times: &Range<Timestamp>) {
        let Self { reader, events, piece_events, timestamps, rows: row_buffer, .. } = self;
        let (rows, held_steps) = (piece.find_rows(times), build_step_set(steps.held.clone()));
        let is_same_section = |other: &&Piece| other.source.section_id == piece.source.section_id;
        let step_pieces =
            steps.roles.iter().enumerate().filter(|(_, roles)| roles.steps != 0).filter_map(|(selection, roles)| {
                Some((user.get_series(selection).pieces.iter().find(is_same_section)?, roles.steps))
            });
        let is_uniform = |(piece, steps): &(&Piece, StepSet)| piece.is_unfiltered() && steps & held_steps == 0;
        let common_steps = step_pieces.clone().filter(is_uniform).fold(0, |all, (_, steps)| all | steps);
        events.reserve_items(rows.len());
        if rows.len() > events.as_slice().len() {
            events.merge(|event| event.time);
        }
        piece_events.clear();
        piece.for_each_chunk(rows.clone(), |chunk| {
            let times = chunk.read_timestamps(timestamps).iter();
            piece_events.extend(times.map(|&time| Event { time, steps: common_steps, value: 0 }));
        });
        // Only hidden rows are missing from the piece. The steps lack them too, so their rows need no translation
        // unless there are some.
        let visible_rows = (piece_events.len() < rows.len()).then(|| {
            let mut visible_rows = Vec::new();
            piece.for_each_chunk(rows.clone(), |chunk| visible_rows.extend(chunk.iter_rows()));
            visible_rows
        });
        let find_index = |row: u32| match &visible_rows {
            Some(visible_rows) => visible_rows.partition_point(|other| *other < row as usize),
            None => row as usize - rows.start,
        };
        for (step_piece, matched_steps) in step_pieces.filter(|step_piece| !is_uniform(step_piece)) {
            step_piece.for_each_chunk(rows.clone(), |chunk| {
                let rows = chunk.read_rows(0, row_buffer);
                rows.iter().for_each(|row| piece_events[find_index(*row)].steps |= matched_steps);
                if matched_steps & held_steps != 0 {
                    let values = reader.held_grouper.read_groups(chunk);
                    values.for_each_with(rows, |value, row| piece_events[find_index(*row)].value = value as u32);
                }
            });
        }
        events.add_run(piece_events.iter().copied());
    }

    pub fn memory_bytes(&self) -> usize {
        self.reader.memory_bytes()
            + self.events.memory_bytes()
            + self.columns.memory_bytes()
            + self.grouped.memory_bytes()
            + get_heap_bytes(&self.piece_events)
            + get_heap_bytes(&self.indexes)
            + get_heap_bytes(&self.depths)
            + get_heap_bytes(&self.finishes)
    }
}

/// The merged events, and the depth of the chain that starts at each.
#[derive(Clone, Default)]
struct EventColumns {
    times: Vec<Timestamp>,
    steps: Vec<StepSet>,
    values: Vec<u32>,
    depths: Vec<u32>,
}

impl EventColumns {
    fn split_events(&mut self, events: &[Event]) {
        let Self { times, steps, values, .. } = self;
        times.clear();
        steps.clear();
        values.clear();
        times.extend(events.iter().map(|event| event.time));
        steps.extend(events.iter().map(|event| event.steps));
        values.extend(events.iter().map(|event| event.value));
    }

    #[inline(always)]
    fn compute_depths(&mut self, steps: &Steps) {
        let start_count = self.times.partition_point(|time| *time < steps.start_times.end);
        self.depths.clear();
        self.depths.extend(self.steps[..start_count].iter().map(|steps| steps & 1));
        for step in 1..steps.count.min(self.times.len()) {
            let len = start_count.min(self.times.len() - step);
            let (window, limit) = (steps.window, steps.limits[step].unwrap_or(steps.window));
            let (depths, matched_steps, is_held) =
                (&mut self.depths[..len], &self.steps[step..][..len], steps.continues_hold(step));
            let (starts, previous_times, times) =
                (&self.times[..len], &self.times[step - 1..][..len], &self.times[step..][..len]);
            let (previous_values, values) = (&self.values[step - 1..][..len], &self.values[step..][..len]);
            for index in 0..len {
                let is_reached = (depths[index] == step as u32)
                    & (matched_steps[index] >> step & 1 != 0)
                    & (times[index] - starts[index] <= window)
                    & (times[index] - previous_times[index] <= limit)
                    & (!is_held | (values[index] == previous_values[index]));
                depths[index] += u32::from(is_reached);
            }
        }
    }

    fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.times)
            + [&self.steps, &self.values, &self.depths].into_iter().map(get_heap_bytes).sum::<usize>()
    }
}
