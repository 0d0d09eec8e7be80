//! Decodes a user's events into one list, whose tags are the steps that each event matches.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::StepOrder;

use super::super::lists::{Columns, EventList, ListReader};
use super::Steps;
use super::steps::{StepSet, build_step_set};
use crate::scan::{ChunkBuffer, Grouper, NEVER, Piece, Plan, User};

#[derive(Clone)]
pub(super) struct MergedSteps {
    pub events: EventList,
    reader: ListReader,
    rows: ChunkBuffer<u32>,
}

impl MergedSteps {
    pub fn new(plan: &Arc<Plan>) -> Self {
        Self { events: EventList::default(), reader: ListReader::new(plan), rows: ChunkBuffer::default() }
    }

    /// For adjacent steps, reads all events in `times` in event order. Otherwise it reads at least those of the steps.
    pub fn read_user(&mut self, steps: &Steps, user: User, times: &Range<Timestamp>, grouper: &mut Grouper) {
        let Self { events, reader, rows } = self;
        let mut add_piece = |reader: &mut ListReader, piece: &Piece, has_ids: bool| {
            let matched_steps = iter_step_pieces(steps, user, piece).fold(0, |all, (_, steps)| all | steps);
            let grouped_until = match (matched_steps & steps.get_grouped_steps() != 0, steps.breakdown_step) {
                (false, _) => Timestamp::MIN,
                (true, 0) => steps.start_times.end,
                (true, _) => NEVER,
            };
            let has_values = build_step_set(steps.held.clone()) != 0;
            let grouper = (!grouper.is_trivial()).then_some(&mut *grouper);
            let columns = &mut Columns { has_ids, has_values, grouper, grouped_until };
            let list = reader.add_rows(piece, piece.find_rows(times), columns);
            let count = list.len() - list.tags.len();
            mark_steps(steps, user, (piece, piece.find_rows(times)), rows, &mut list.tags.append(count)[..count]);
        };
        if steps.order == StepOrder::Adjacent {
            return reader.read_ordered_list(steps.get_all_events(user), events, add_piece);
        }
        for piece in user.get_union(0..steps.roles.len()).pieces {
            let mut same_rows = iter_step_pieces(steps, user, piece).map(|(piece, _)| piece);
            if !same_rows.next().is_some_and(|first| std::ptr::eq(first, piece)) {
                continue;
            }
            if piece.is_unfiltered() || same_rows.next().is_none() {
                add_piece(reader, piece, false);
            } else {
                let source = piece.source.without_test();
                add_piece(reader, &Piece::new(&source, piece.rows(), piece.first_time, piece.last_time), false);
            }
        }
        reader.finish_list(events);
    }

    pub fn memory_bytes(&self) -> usize {
        self.events.memory_bytes() + self.reader.memory_bytes()
    }
}

/// Iterates over the pieces of steps that have the rows of `piece`, and their steps.
#[inline]
fn iter_step_pieces<'a>(
    steps: &Steps,
    user: User<'a>,
    piece: &Piece,
) -> impl Iterator<Item = (&'a Piece<'a>, StepSet)> + Clone {
    let section_id = piece.source.section_id;
    steps.roles.iter().enumerate().filter(|(_, roles)| roles.steps != 0).filter_map(move |(selection, roles)| {
        Some((
            user.get_series(selection).pieces.iter().find(|other| other.source.section_id == section_id)?,
            roles.steps,
        ))
    })
}

/// Sets `tags` to the steps of each match among `rows` of `piece`, which include the matches of every step.
#[inline]
fn mark_steps(
    steps: &Steps,
    user: User,
    (piece, rows): (&Piece, Range<usize>),
    buffer: &mut ChunkBuffer<u32>,
    tags: &mut [StepSet],
) {
    let step_pieces = iter_step_pieces(steps, user, piece);
    let is_uniform = |(other, _): &(&Piece, StepSet)| other.is_unfiltered() || std::ptr::eq(other.source, piece.source);
    tags.fill(step_pieces.clone().filter(is_uniform).fold(0, |all, (_, steps)| all | steps));
    let mut piece_rows = Vec::new();
    for (step_piece, matched_steps) in step_pieces.filter(|step_piece| !is_uniform(step_piece)) {
        if tags.len() < rows.len() && piece_rows.is_empty() {
            piece.for_each_chunk(rows.clone(), |chunk| piece_rows.extend_from_slice(chunk.read_rows(0, buffer)));
        }
        let mut index = 0;
        step_piece.for_each_chunk(rows.clone(), |chunk| {
            for &row in chunk.read_rows(0, buffer) {
                index = match piece_rows.is_empty() {
                    true => row as usize - rows.start,
                    false => index + piece_rows[index..].iter().take_while(|other| **other < row).count(),
                };
                tags[index] |= matched_steps;
            }
        });
    }
}
