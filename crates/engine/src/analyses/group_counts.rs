//! Counts the events and the distinct users of each group.
//!
//! A user's events arrive together, so the last user of a group replaces a set of users. That takes two updates per
//! event. A user who has many events for the number of groups takes one, in a [`Histogram`].

use std::hint::black_box;

use super::{grow_to, swap_states};
use crate::control::get_heap_bytes;
use crate::scan::Groups;
use crate::scan::simd::vectorize;

/// The second update of an event costs as much as comparing this many counters of the histogram.
const GROUPS_PER_UPDATE: usize = 16;
/// With more groups, emptying the histogram would cost more than it saves.
const MAX_HISTOGRAM_GROUPS: usize = 1 << 15;
/// Differs from every count of the histogram.
const NO_COUNT: u16 = u16::MAX;

#[derive(Clone, Default)]
pub(super) struct GroupCounts {
    /// Numbers the users of this thread from 1.
    user_number: u32,
    last_user_numbers: Vec<u32>,
    /// Events in the high half and users in the low half, so that one addition counts both.
    packed_counts: Vec<u64>,
    /// The number of events in `packed_counts` and `histogram`.
    packed_event_count: u64,
    /// The events that were moved out of `packed_counts` before it could overflow.
    moved_event_counts: Vec<u64>,
    histogram: Histogram,
    /// Whether the current user's events go to `histogram`.
    uses_histogram: bool,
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
    /// Begins a user who has about `event_count` events.
    #[inline]
    pub fn begin_user(&mut self, event_count: usize) {
        self.user_number += 1;
        self.uses_histogram = self.packed_counts.len() < MAX_HISTOGRAM_GROUPS.min(event_count * GROUPS_PER_UPDATE);
    }

    /// Counts a chunk of the current user's events.
    #[inline(never)]
    pub fn add_events(&mut self, groups: Groups) {
        let (event_count, group_count, user_number) = (groups.as_slice().len(), groups.group_count, self.user_number);
        if self.packed_event_count + event_count as u64 > u32::MAX.into() {
            self.move_event_counts();
        } else if self.histogram.event_count + event_count >= NO_COUNT.into() {
            self.empty_histogram();
        }
        self.packed_event_count += event_count as u64;
        let packed_counts = &mut grow_to(&mut self.packed_counts, group_count)[..group_count];
        if self.uses_histogram {
            return self.histogram.add_events(groups);
        }
        let last_user_numbers = &mut grow_to(&mut self.last_user_numbers, group_count)[..group_count];
        // Knowing the constant, the compiler would choose between two increments with an unpredictable branch.
        let one_event = black_box(1 << 32);
        groups.for_each_counted(|group, event_count| {
            let is_new_user = std::mem::replace(&mut last_user_numbers[group], user_number) < user_number;
            packed_counts[group] += event_count as u64 * one_event + u64::from(is_new_user);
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
        grow_to(&mut self.packed_counts, 1)[0] += u64::from(event_count > 0);
        grow_to(&mut self.moved_event_counts, 1)[0] += event_count as u64;
    }

    fn empty_histogram(&mut self) {
        let Histogram { event_counts, previous_event_counts, user_counts, event_count } = &mut self.histogram;
        let counters = event_counts.iter_mut().zip(previous_event_counts).zip(user_counts).zip(&mut self.packed_counts);
        vectorize(
            #[inline(always)]
            || {
                for (((count, previous_count), user_count), packed_count) in counters {
                    *previous_count = if previous_count == count { 0 } else { NO_COUNT };
                    *packed_count += u64::from(std::mem::take(count)) << 32 | u64::from(std::mem::take(user_count));
                }
            },
        );
        *event_count = 0;
    }

    #[cold]
    fn move_event_counts(&mut self) {
        self.empty_histogram();
        let moved_counts = grow_to(&mut self.moved_event_counts, self.packed_counts.len());
        for (moved_count, packed_count) in moved_counts.iter_mut().zip(&mut self.packed_counts) {
            *moved_count += *packed_count >> 32;
            *packed_count &= u64::from(u32::MAX);
        }
        self.packed_event_count = 0;
    }

    /// Returns the events and the users of each group.
    pub fn into_counts(mut self) -> impl Iterator<Item = (u64, u64)> {
        self.move_event_counts();
        self.moved_event_counts.into_iter().zip(self.packed_counts)
    }

    /// Exchanges the counts of two groups between two users.
    pub fn swap_groups(&mut self, left: usize, right: usize) {
        if self.histogram.event_count > 0 {
            self.empty_histogram();
        }
        swap_states(&mut self.packed_counts, left, right);
        swap_states(&mut self.moved_event_counts, left, right);
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.last_user_numbers)
            + get_heap_bytes(&self.packed_counts)
            + get_heap_bytes(&self.moved_event_counts)
            + 3 * get_heap_bytes(&self.histogram.event_counts)
    }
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
    fn event_counts_exceed_32_bits() {
        let event_count = u64::from(u32::MAX);
        let packed_counts = vec![event_count << 32 | 1];
        let mut counts = GroupCounts { packed_counts, packed_event_count: event_count, ..GroupCounts::default() };
        counts.begin_user(0);
        counts.add_events(Groups::new(&[0, 0], 1));
        counts.end_user();
        assert_eq!(Vec::from_iter(counts.into_counts()), [(event_count + 2, 2)]);
    }

    #[test]
    fn a_user_who_overflows_the_histogram_counts_once() {
        let mut counts = GroupCounts::default();
        for _ in 0..2 {
            counts.begin_user(200_000);
            counts.add_events(Groups::new(&[2], 3));
            (0..200).for_each(|_| counts.add_events(Groups::new(&[0; 1000], 3)));
            counts.end_user();
        }
        assert_eq!(Vec::from_iter(counts.into_counts()), [(400_000, 2), (0, 0), (2, 2)]);
    }
}
