//! Counts the events and the distinct users of each group.
//!
//! A user's events arrive together, so the last user of a group replaces a set of users. That takes two updates per
//! event, in one [`Cell`]. A user who has many events for the number of groups takes one, in a [`Histogram`].

use std::hint::black_box;

use super::super::{grow_to, swap_states};
use crate::control::get_heap_bytes;
use crate::scan::Groups;
use crate::scan::simd::vectorize;

/// The second update of an event costs as much as comparing this many counters of the histogram.
const GROUPS_PER_UPDATE: usize = 16;
/// With more groups, emptying the histogram would cost more than it saves.
const MAX_HISTOGRAM_GROUPS: usize = 1 << 15;
/// Differs from every count of the histogram.
const NO_COUNT: u16 = u16::MAX;
const ONE_EVENT: u32 = 1 << 16;

#[derive(Clone, Default)]
pub(super) struct GroupCounts {
    /// Numbers the users of this thread from 1: the current one, and those of the current batch.
    user_number: u32,
    batch_user_numbers: std::ops::Range<u32>,
    cells: Vec<Cell>,
    /// Per group: the events and users that were moved out of its cell or the histogram.
    moved_counts: Vec<[u64; 2]>,
    histogram: Histogram,
    /// Whether the current user's events go to `histogram`.
    uses_histogram: bool,
}

/// Is small, so that many groups fit the cache.
#[derive(Clone, Copy, Default)]
#[repr(align(8))]
struct Cell {
    last_user_number: u32,
    /// Events in the high half and users in the low half, so that one addition counts both.
    counts: u32,
}

/// Counters that are small enough to be compared in a few vector operations after each user.
#[derive(Clone, Default)]
struct Histogram {
    event_counts: Vec<u16>,
    /// Equal to `event_counts` except in the groups of the current user.
    previous_event_counts: Vec<u16>,
    user_counts: Vec<u16>,
    /// The sum of `event_counts`.
    event_count: usize,
}

impl GroupCounts {
    pub fn begin_batch(&mut self, user_count: usize) {
        let first_number = self.batch_user_numbers.end.max(1);
        self.batch_user_numbers = first_number..first_number + user_count as u32;
    }

    /// Counts events of the batch's `users`, one per event. The events of a user must be consecutive, and all there are.
    #[inline(never)]
    pub fn add_small_users(&mut self, groups: Groups, users: &[u32]) {
        let (cells, first_number) = (grow_to(&mut self.cells, groups.group_count), self.batch_user_numbers.start);
        // Knowing the constant, the compiler would choose between two increments with an unpredictable branch.
        let one_event = black_box(ONE_EVENT);
        groups.for_each_with(users, |group, user| {
            cells[group].add_events(one_event, first_number + user, group, &mut self.moved_counts);
        });
    }

    /// Begins the batch's `user`, who has about `event_count` events.
    #[inline]
    pub fn begin_user(&mut self, user: u32, event_count: usize) {
        self.user_number = self.batch_user_numbers.start + user;
        self.uses_histogram = self.cells.len() < MAX_HISTOGRAM_GROUPS.min(event_count * GROUPS_PER_UPDATE);
    }

    /// Counts a chunk of the current user's events.
    #[inline(never)]
    pub fn add_events(&mut self, groups: Groups) {
        let (cells, user_number) = (grow_to(&mut self.cells, groups.group_count), self.user_number);
        if self.uses_histogram {
            if self.histogram.event_count + groups.as_slice().len() >= NO_COUNT.into() {
                self.empty_histogram();
            }
            return self.histogram.add_events(groups);
        }
        let one_event = black_box(ONE_EVENT);
        groups.for_each_counted(|group, event_count| {
            cells[group].add_events(event_count as u32 * one_event, user_number, group, &mut self.moved_counts);
        });
    }

    #[inline]
    pub fn end_user(&mut self) {
        if self.uses_histogram {
            let Histogram { event_counts, previous_event_counts, user_counts, .. } = &mut self.histogram;
            let counters = event_counts.iter().zip(previous_event_counts).zip(user_counts);
            vectorize(
                #[inline(always)]
                || {
                    counters.for_each(|((count, previous), users)| {
                        *users += u16::from(std::mem::replace(previous, *count) != *count)
                    })
                },
            );
        }
    }

    /// Counts a whole user, whose `event_count` events are all in group 0.
    #[inline]
    pub fn add_ungrouped_user(&mut self, event_count: usize) {
        move_counts(&mut self.moved_counts, 0, [event_count, usize::from(event_count > 0)].map(|count| count as u64));
    }

    /// Like [`Self::add_small_users`], for events that are all in group 0.
    #[inline]
    pub fn add_ungrouped_events(&mut self, users: &[u32]) {
        let change_count: u32 = vectorize(
            #[inline(always)]
            || users.iter().zip(&users[1..]).map(|(user, next_user)| u32::from(user != next_user)).sum(),
        );
        move_counts(&mut self.moved_counts, 0, [users.len() as u64, u64::from(change_count) + 1]);
    }

    fn empty_histogram(&mut self) {
        let Histogram { event_counts, previous_event_counts, user_counts, event_count } = &mut self.histogram;
        let moved_counts = grow_to(&mut self.moved_counts, event_counts.len());
        let counters = event_counts.iter_mut().zip(previous_event_counts).zip(user_counts).zip(moved_counts);
        vectorize(
            #[inline(always)]
            || {
                for (((count, previous_count), user_count), moved) in counters {
                    *previous_count = if previous_count == count { 0 } else { NO_COUNT };
                    moved[0] += u64::from(std::mem::take(count));
                    moved[1] += u64::from(std::mem::take(user_count));
                }
            },
        );
        *event_count = 0;
    }

    /// Returns the events and the users of each group.
    pub fn into_counts(mut self) -> impl Iterator<Item = [u64; 2]> {
        self.empty_histogram();
        (0..self.cells.len().max(self.moved_counts.len())).map(move |group| {
            let counts = split_counts(self.cells.get(group).map_or(0, |cell| cell.counts));
            self.moved_counts.get(group).map_or(counts, |moved| [counts[0] + moved[0], counts[1] + moved[1]])
        })
    }

    /// Exchanges the counts of two groups between two users.
    pub fn swap_groups(&mut self, left: usize, right: usize) {
        if self.histogram.event_count > 0 {
            self.empty_histogram();
        }
        swap_states(&mut self.cells, left, right);
        swap_states(&mut self.moved_counts, left, right);
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.cells)
            + get_heap_bytes(&self.moved_counts)
            + 3 * get_heap_bytes(&self.histogram.event_counts)
    }
}

impl Cell {
    /// `events` is a multiple of [`ONE_EVENT`]. The users never exceed the events, so those overflow first.
    #[inline(always)]
    fn add_events(&mut self, events: u32, user_number: u32, group: usize, moved_counts: &mut Vec<[u64; 2]>) {
        let addend = events + u32::from(std::mem::replace(&mut self.last_user_number, user_number) != user_number);
        self.counts = self.counts.checked_add(addend).unwrap_or_else(|| {
            std::hint::cold_path();
            move_counts(moved_counts, group, split_counts(self.counts));
            addend
        });
    }
}

#[inline]
fn split_counts(counts: u32) -> [u64; 2] {
    [counts / ONE_EVENT, counts % ONE_EVENT].map(u64::from)
}

#[inline(never)]
fn move_counts(moved_counts: &mut Vec<[u64; 2]>, group: usize, counts: [u64; 2]) {
    let moved = &mut grow_to(moved_counts, group + 1)[group];
    *moved = [moved[0] + counts[0], moved[1] + counts[1]];
}

impl Histogram {
    #[inline]
    fn add_events(&mut self, groups: Groups) {
        self.event_count += groups.as_slice().len();
        grow_to(&mut self.previous_event_counts, groups.group_count);
        grow_to(&mut self.user_counts, groups.group_count);
        let event_counts = grow_to(&mut self.event_counts, groups.group_count);
        groups.for_each_counted(|group, event_count| event_counts[group] += event_count as u16);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_exceed_the_bits_of_a_cell() {
        let (mut counts, users) = (GroupCounts::default(), Vec::from_iter(0..1000));
        let user_pairs = Vec::from_iter(users.iter().map(|user| user / 2));
        for (groups, users) in [([0; 1000], &users), ([1; 1000], &user_pairs)].repeat(200) {
            counts.begin_batch(1000);
            counts.add_small_users(Groups::new(&groups, 2), users);
        }
        assert_eq!(Vec::from_iter(counts.into_counts()), [[200_000, 200_000], [200_000, 100_000]]);
    }

    #[test]
    fn a_user_who_overflows_the_histogram_counts_once() {
        let mut counts = GroupCounts::default();
        for _ in 0..2 {
            counts.begin_batch(1);
            counts.begin_user(0, 200_000);
            counts.add_events(Groups::new(&[2], 3));
            (0..200).for_each(|_| counts.add_events(Groups::new(&[0; 1000], 3)));
            counts.end_user();
        }
        assert_eq!(Vec::from_iter(counts.into_counts()), [[400_000, 2], [0, 0], [2, 2]]);
    }
}
