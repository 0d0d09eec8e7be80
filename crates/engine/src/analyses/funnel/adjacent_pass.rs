//! Funnels whose steps are consecutive events, with one flat pass per step over a user's merged events.

use std::ops::Range;

use userseq_model::Timestamp;

use super::super::grow_to;
use super::Steps;
use super::counts::{ChainColumns, FunnelCounts};
use super::event_lists::{Columns, EventList, ListReader, fits_lists};
use super::steps::{StepSet, build_step_set};
use crate::control::get_heap_bytes;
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
        let (events, piece_events, grouped, indexes, depths, finishes, timestamps, rows) = Default::default();
        Self { reader, events, piece_events, grouped, indexes, depths, finishes, timestamps, rows }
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
        let Self { reader, events, grouped, indexes, depths, finishes, .. } = self;
        let events = &*events.merge(|event| event.time);
        if events
            .iter()
            .zip(events.iter().skip(1))
            .fold(false, |is_tied, (left, right)| is_tied | (left.time == right.time))
        {
            return false;
        }
        let (step, columns) =
            (steps.breakdown_step, Columns { grouper: Some(&mut counts.grouper), ..Columns::default() });
        reader.read_list(steps.get_series(user, step), &times, columns, grouped);
        indexes.assign_selected(
            events.iter().enumerate().map(|(index, event)| (event.steps >> step & 1 != 0, index as u32)),
        );
        let (depths, finishes) =
            (&mut grow_to(depths, indexes.len())[..indexes.len()], grow_to(finishes, indexes.len()));
        for ((index, depth), finish) in indexes.iter().zip(&mut *depths).zip(&mut *finishes) {
            let chain = (*index as usize).checked_sub(step).map_or(&[][..], |start| &events[start..]);
            let chain = &chain[..chain.len().min(steps.count)];
            *depth = Some(find_depth(steps, chain)).filter(|depth| *depth as usize > step).unwrap_or(0);
            *finish = chain.last().map_or(0, |event| event.time);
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
            + self.grouped.memory_bytes()
            + get_heap_bytes(&self.piece_events)
            + get_heap_bytes(&self.indexes)
            + get_heap_bytes(&self.depths)
            + get_heap_bytes(&self.finishes)
    }
}

/// Returns the number of steps that the consecutive events of `chain` fill, without a branch on their contents.
#[inline(always)]
fn find_depth(steps: &Steps, chain: &[Event]) -> u32 {
    let Some(start) = chain.first() else { return 0 };
    let mut is_reached = (start.steps & 1 != 0) & (start.time < steps.start_times.end);
    let mut depth = u32::from(is_reached);
    for (pair, step) in chain.windows(2).zip(1..) {
        let (previous, event) = (pair[0], pair[1]);
        is_reached &= (event.steps >> step & 1 != 0)
            & (event.time - start.time <= steps.window)
            & (event.time - previous.time <= steps.limits[step].unwrap_or(steps.window))
            & (!steps.continues_hold(step) | (event.value == previous.value));
        depth += u32::from(is_reached);
    }
    depth
}
