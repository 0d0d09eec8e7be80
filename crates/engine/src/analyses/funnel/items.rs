//! Decodes events into the form in which the funnel's passes read them.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;

use super::super::grow_to;
use super::Steps;
use super::steps::{Roles, StepSet, build_step_set};
use crate::control::get_heap_bytes;
use crate::scan::{Chunk, ChunkBuffer, EventId, EventRef, Grouper, Plan};

/// An event with all that a funnel needs to know about it.
#[derive(Clone, Copy, Default)]
pub(super) struct Item {
    pub time: Timestamp,
    pub event: EventId,
    pub roles: Roles,
    /// The number of the held value within the user, or 0 if it matches no held step.
    pub value: u32,
    /// 0 unless it matches one of [`Steps::get_grouped_steps`].
    pub group: u32,
}

impl Item {
    /// Adds what `other` knows about the same event.
    #[inline]
    pub fn merge_roles(&mut self, other: &Self) {
        let (roles, value, group) = (self.roles.union(other.roles), self.value | other.value, self.group | other.group);
        *self = Self { roles, value, group, ..*other };
    }
}

/// Merges consecutive items of the same event.
pub(super) fn merge_duplicates(items: &mut Vec<Item>) {
    items.dedup_by(|item, kept_item| {
        let is_duplicate = item.event == kept_item.event;
        if is_duplicate {
            kept_item.merge_roles(item);
        }
        is_duplicate
    });
}

#[derive(Clone)]
pub(super) struct ItemReader {
    grouped_steps: StepSet,
    held_steps: StepSet,
    held_grouper: Grouper,
    values: ValueNumbers,
    timestamps: ChunkBuffer<Timestamp>,
    rows: ChunkBuffer<u32>,
    value_numbers: ChunkBuffer<u32>,
    groups: ChunkBuffer<u32>,
}

impl ItemReader {
    pub fn new(plan: &Arc<Plan>, steps: &Steps) -> Self {
        let (values, timestamps, rows, value_numbers, groups) = Default::default();
        Self {
            grouped_steps: steps.get_grouped_steps(),
            held_steps: build_step_set(steps.held.clone()),
            held_grouper: Grouper::for_key(plan, size_of::<u32>()),
            values,
            timestamps,
            rows,
            value_numbers,
            groups,
        }
    }

    /// Numbers the held values from 0 again.
    pub fn begin_user(&mut self) {
        self.values.begin_user();
    }

    /// Returns a bound on [`Item::value`].
    pub fn value_count(&self) -> usize {
        self.values.user_serials.len()
    }

    #[inline]
    pub fn read_event(&mut self, event: &EventRef, roles: Roles, grouper: &mut Grouper) -> Item {
        let mut item = Item { time: event.time, event: event.id(), roles, ..Item::default() };
        if roles.steps & self.grouped_steps != 0 {
            item.group = grouper.get_group(event) as u32;
        }
        if roles.steps & self.held_steps != 0 {
            let held_group = self.held_grouper.get_group(event);
            item.value = self.values.build_numberer(held_group + 1)(held_group);
        }
        item
    }

    #[inline]
    pub fn read_chunk(&mut self, chunk: &Chunk, roles: Roles, grouper: &mut Grouper) -> impl Iterator<Item = Item> {
        let (groups, values) = (self.groups.get_slice(chunk), self.value_numbers.get_slice(chunk));
        if roles.steps & self.grouped_steps != 0 {
            grouper.read_groups(chunk).for_each_with(&mut *groups, |group, slot| *slot = group as u32);
        } else {
            groups.fill(0);
        }
        if roles.steps & self.held_steps != 0 {
            let held_groups = self.held_grouper.read_groups(chunk);
            let mut get_number = self.values.build_numberer(held_groups.group_count);
            held_groups.for_each_with(&mut *values, |group, slot| *slot = get_number(group));
        } else {
            values.fill(0);
        }
        let (source, rows) = (chunk.source, chunk.read_rows(0, &mut self.rows));
        let columns = chunk.read_timestamps(&mut self.timestamps).iter().zip(rows).zip(&*values).zip(&*groups);
        columns.map(move |(((&time, &row), &value), &group)| Item {
            time,
            event: EventRef { source, row: row as usize, time }.id(),
            roles,
            value,
            group,
        })
    }

    pub fn memory_bytes(&self) -> usize {
        self.held_grouper.memory_bytes() + get_heap_bytes(&self.values.serials)
    }
}

/// Numbers the held values of one user from 0, so that the sweep's state grows with the user and not the dataset.
#[derive(Clone, Default)]
struct ValueNumbers {
    /// Per held group. Serial numbers rise from user to user, so that they need no clearing.
    serials: Vec<usize>,
    /// Those of the current user's values.
    user_serials: Range<usize>,
}

impl ValueNumbers {
    fn begin_user(&mut self) {
        self.user_serials = self.user_serials.end + 1..self.user_serials.end + 1;
    }

    /// Returns a function from a held group below `group_count` to its number.
    #[inline]
    fn build_numberer(&mut self, group_count: usize) -> impl FnMut(usize) -> u32 {
        let serials = grow_to(&mut self.serials, group_count);
        let (first_serial, next_serial) = (self.user_serials.start, &mut self.user_serials.end);
        move |group| {
            let is_new = serials[group] < first_serial;
            serials[group] = select_unpredictable(is_new, *next_serial, serials[group]);
            *next_serial += usize::from(is_new);
            (serials[group] - first_serial) as u32
        }
    }
}
