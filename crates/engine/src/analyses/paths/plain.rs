//! A shortcut for the common path: no filter, end or idle gap, text labels, and no two events at one time.
//!
//! Events are then ordered by their timestamps alone, which takes half the instructions of the general walk.

use std::hint::select_unpredictable;

use userseq_model::Timestamp;

use super::heads::Heads;
use crate::scan::{Cursor, Cursors, EventRef, NEVER, Source};

/// A path that passes more rows is left to the general walk, which searches past repeats.
const MAX_PASSED_ROWS: u32 = 32;

pub(super) struct PlainWalk<'a, const IS_FORWARD: bool> {
    pub window: i64,
    pub collapse_repeats: bool,
    /// The label of each type id, which stands in for a null label.
    pub type_labels: &'a [u32],
    /// Every row must match.
    pub events: &'a Cursors<'a>,
    pub readers: Vec<Reader<'a>>,
}

pub(super) struct Reader<'a> {
    cursor: &'a Cursor<'a>,
    /// The position of the event at `row`, or [`NEVER`] past the cursor's end.
    position: i64,
    row: usize,
    /// The label of all the cursor's events if repeats need not be visited, else 0.
    constant_label: u32,
}

impl<'a, const IS_FORWARD: bool> PlainWalk<'a, IS_FORWARD> {
    /// Writes the path of `user` to the start of `path`, and returns its length, or `None` if it needs the general walk.
    #[inline(always)]
    pub fn walk_path(&mut self, user: u32, anchor: &EventRef, path: &mut [u32]) -> Option<usize> {
        self.readers.clear();
        // Later runs are opened only once the path reaches their times.
        let (mut next_index, mut rest_time) =
            self.events.find_first_index(user).map_or((0, Timestamp::MAX), |index| (index, Timestamp::MIN));
        while rest_time <= anchor.time {
            (next_index, rest_time) = self.add_reader(next_index, anchor)?;
        }
        let mut row_budget = MAX_PASSED_ROWS;
        let mut last_position = Heads::<IS_FORWARD>::get_position(anchor.time);
        let (window_end, mut passed_index) = (last_position + self.window, usize::MAX);
        let (mut last_label, mut len) = (get_label(self.type_labels, anchor.source, anchor.row), 1);
        path[0] = last_label;
        while len < path.len() {
            let readers = &mut self.readers[..];
            let (mut index, mut position, mut tied_position) = (0, NEVER, NEVER);
            for (other_index, reader) in readers.iter().enumerate() {
                let other_position = select_unpredictable(reader.constant_label == last_label, NEVER, reader.position);
                tied_position = select_unpredictable(other_position == position, position, tied_position);
                index = select_unpredictable(other_position < position, other_index, index);
                position = position.min(other_position);
            }
            if IS_FORWARD && rest_time <= position.min(window_end) {
                (next_index, rest_time) = self.add_reader(next_index, anchor)?;
                continue;
            }
            if position > window_end {
                break;
            }
            let reader = &mut readers[index];
            if position < last_position {
                Self::advance_reader(reader, last_position, &mut row_budget)?;
                continue;
            }
            if position == last_position || position == tied_position {
                return None;
            }
            last_position = position;
            if reader.constant_label == 0 {
                path[len] = get_label(self.type_labels, reader.cursor.source, reader.row);
                let is_repeat = std::mem::replace(&mut last_label, path[len]) == path[len];
                (len, passed_index) = (len + usize::from(!(is_repeat && self.collapse_repeats)), usize::MAX);
                Self::advance_reader(reader, position, &mut row_budget)?;
            } else {
                (path[len], last_label, len) = (reader.constant_label, reader.constant_label, len + 1);
                if let Some(passed) = readers.get_mut(std::mem::replace(&mut passed_index, index))
                    && len < path.len()
                {
                    Self::advance_reader(passed, position, &mut row_budget)?;
                }
            }
        }
        Some(len)
    }

    /// Adds a reader for the cursor `index` if it has a head. Returns the index of the next one, and a time that none of
    /// the later ones precedes.
    #[inline(always)]
    fn add_reader(&mut self, index: u32, anchor: &EventRef) -> Option<(u32, Timestamp)> {
        let cursor = &self.events.as_slice()[index as usize];
        let event @ EventRef { source, row, time } = cursor.get_outer_row::<IS_FORWARD>();
        if cursor.first_time < if IS_FORWARD { NEVER } else { anchor.time + 1 } {
            let is_constant = self.collapse_repeats && source.has_constant_operand();
            let constant_label = if is_constant { get_label(self.type_labels, source, row) } else { 0 };
            let position = Heads::<IS_FORWARD>::get_position(time);
            let reader = self.readers.push_mut(Reader { cursor, position, row, constant_label });
            if !is_constant && event.id() == anchor.id() {
                Self::advance_reader(reader, position, &mut 1)?;
            }
        }
        Some((cursor.next_index, cursor.rest_time))
    }

    /// Moves `reader` by at least one row, to the first that is not before `position`. Fails if `row_budget` runs out.
    #[inline(always)]
    fn advance_reader(reader: &mut Reader, position: i64, row_budget: &mut u32) -> Option<()> {
        let (timestamps, rows, mut row) = (reader.cursor.source.timestamps, reader.cursor.rows(), reader.row);
        reader.position = loop {
            *row_budget = row_budget.checked_sub(1)?;
            if row == if IS_FORWARD { rows.end - 1 } else { rows.start } {
                break NEVER;
            }
            row = if IS_FORWARD { row + 1 } else { row - 1 };
            let next_position = Heads::<IS_FORWARD>::get_position(timestamps.get(row));
            if next_position >= position {
                break next_position;
            }
        };
        reader.row = row;
        Some(())
    }
}

#[inline(always)]
fn get_label(type_labels: &[u32], source: &Source, row: usize) -> u32 {
    match source.get_operand().get_id(row) {
        0 => type_labels[source.type_id as usize],
        id => id,
    }
}
