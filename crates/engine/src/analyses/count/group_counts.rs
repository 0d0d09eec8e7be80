//! Counts the events and the distinct users of each group.
//!
//! A user's events arrive together, so the last user of a group replaces a set of users. That takes two updates per
//! event, in one [`Cell`]. A user who has many events for the number of groups takes one, in a [`Histogram`].

use std::collections::BTreeMap;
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
    /// Per group: the events and users that were moved out of the histogram.
    moved_counts: Vec<[u64; 2]>,
    /// The same for cells that overflowed, which are few.
    overflows: Overflows,
    histogram: Histogram,
    /// Whether the current user's events go to `histogram`.
    uses_histogram: bool,
}

type Overflows = BTreeMap<usize, [u64; 2]>;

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
        groups.prefetch_states(cells);
        // Knowing the constant, the compiler would choose between two increments with an unpredictable branch.
        let one_event = black_box(ONE_EVENT);
        groups.for_each_with(users, |group, user| {
            cells[group].add_events(one_event, first_number + user, group, &mut self.overflows);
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
        groups.prefetch_states(cells);
        let one_event = black_box(ONE_EVENT);
        groups.for_each_counted(|group, event_count| {
            cells[group].add_events(event_count as u32 * one_event, user_number, group, &mut self.overflows);
        });
    }

    /// Counts `event_counts` events of the current user in `groups`.
    #[inline(never)]
    pub fn add_counted_events(&mut self, groups: Groups, event_counts: &[u32]) {
        let cells = grow_to(&mut self.cells, groups.group_count);
        groups.prefetch_states(cells);
        groups.for_each_with(event_counts, |group, event_count| {
            cells[group].add_events(event_count * ONE_EVENT, self.user_number, group, &mut self.overflows);
        });
    }

    /// Returns whether [`Self::add_counted_events`] may take some of the current user's events.
    #[inline]
    pub fn accepts_counted_events(&self) -> bool {
        !self.uses_histogram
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
        add_counts(
            &mut grow_to(&mut self.moved_counts, 1)[0],
            [event_count, usize::from(event_count > 0)].map(|count| count as u64),
        );
    }

    /// Like [`Self::add_small_users`], for events that are all in group 0.
    #[inline]
    pub fn add_ungrouped_events(&mut self, users: &[u32]) {
        let change_count: u32 = vectorize(
            #[inline(always)]
            || users.iter().zip(&users[1..]).map(|(user, next_user)| u32::from(user != next_user)).sum(),
        );
        add_counts(&mut grow_to(&mut self.moved_counts, 1)[0], [users.len() as u64, u64::from(change_count) + 1]);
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

    /// Must precede [`Self::add_to`].
    pub fn finish(&mut self) {
        self.empty_histogram();
    }

    /// Returns a bound on the groups that have events.
    pub fn group_count(&self) -> usize {
        self.cells.len().max(self.moved_counts.len())
    }

    /// Adds the events and the users of the groups from `first_group` on to `sums`.
    #[inline]
    pub fn add_to(&self, first_group: usize, sums: &mut [[u64; 2]]) {
        let add = |(sum, counts): (&mut [u64; 2], [u64; 2])| add_counts(sum, counts);
        let cells = self.cells.get(first_group..).unwrap_or_default();
        sums.iter_mut().zip(cells.iter().map(|cell| split_counts(cell.counts))).for_each(add);
        sums.iter_mut().zip(self.moved_counts.get(first_group..).unwrap_or_default().iter().copied()).for_each(add);
        for (group, counts) in self.overflows.range(first_group..first_group + sums.len()) {
            add((&mut sums[group - first_group], *counts));
        }
    }

    /// Exchanges the counts of two groups between two users.
    pub fn swap_groups(&mut self, left: usize, right: usize) {
        if self.histogram.event_count > 0 {
            self.empty_histogram();
        }
        swap_states(&mut self.cells, left, right);
        swap_states(&mut self.moved_counts, left, right);
        if !self.overflows.is_empty() {
            let overflows = [(left, right), (right, left)].map(|(old, new)| Some((new, self.overflows.remove(&old)?)));
            self.overflows.extend(overflows.into_iter().flatten());
        }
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
    fn add_events(&mut self, events: u32, user_number: u32, group: usize, overflows: &mut Overflows) {
        let addend = events + u32::from(std::mem::replace(&mut self.last_user_number, user_number) != user_number);
        self.counts = self.counts.checked_add(addend).unwrap_or_else(|| {
            std::hint::cold_path();
            record_overflow(overflows, group, self.counts);
            addend
        });
    }
}

#[inline]
fn split_counts(counts: u32) -> [u64; 2] {
    [counts / ONE_EVENT, counts % ONE_EVENT].map(u64::from)
}

#[inline(never)]
fn record_overflow(overflows: &mut Overflows, group: usize, counts: u32) {
    add_counts(overflows.entry(group).or_default(), split_counts(counts));
}

#[inline(always)]
fn add_counts(sum: &mut [u64; 2], counts: [u64; 2]) {
    *sum = [sum[0] + counts[0], sum[1] + counts[1]];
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

    fn list_counts(mut counts: GroupCounts) -> Vec<[u64; 2]> {
        counts.finish();
        let mut sums = vec![[0; 2]; counts.group_count()];
        counts.add_to(0, &mut sums);
        sums
    }

    #[test]
    fn counts_exceed_the_bits_of_a_cell() {
        let (mut counts, users) = (GroupCounts::default(), Vec::from_iter(0..1000));
        let user_pairs = Vec::from_iter(users.iter().map(|user| user / 2));
        for (groups, users) in [([0; 1000], &users), ([1; 1000], &user_pairs)].repeat(200) {
            counts.begin_batch(1000);
            counts.add_small_users(Groups::new(&groups, 2), users);
        }
        assert_eq!(list_counts(counts), [[200_000, 200_000], [200_000, 100_000]]);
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
        assert_eq!(list_counts(counts), [[400_000, 2], [0, 0], [2, 2]]);
    }
}
