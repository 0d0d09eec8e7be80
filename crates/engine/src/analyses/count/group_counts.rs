//! Counts the events and the distinct users of each group.
//!
//! A user's events arrive together, so the last user of a group replaces a set of users. A [`Cell`] holds that user and
//! both counts. While there are few groups, large users are counted in [`SmallCells`], which take one store per event.

use std::collections::BTreeMap;
use std::hint::black_box;

use super::super::{grow_to, swap_states};
use super::small_cells::SmallCells;
use crate::control::get_heap_bytes;
use crate::scan::simd::{self, OUTPUT_SLACK, vectorize};
use crate::scan::{Groups, MASK_ROWS};

/// A user who has one event for this many groups pays for their share of sweeping the small cells.
const MAX_GROUPS_PER_EVENT: usize = 128;
/// With more groups, sweeping the small cells would cost more than they save.
const MAX_SMALL_CELL_COUNT: usize = 1 << 15;
const ONE_EVENT: u32 = 1 << 16;
/// The number of cells that are drained at a time.
const BLOCK_LEN: usize = 2048;

#[derive(Clone, Default)]
pub(super) struct GroupCounts {
    /// Numbers the users of this thread from 1: the current one, and those of the current batch.
    user_number: u32,
    batch_user_numbers: std::ops::Range<u32>,
    cells: Vec<Cell>,
    /// Like [`Cell::counts`], for users whose groups are known to be distinct.
    distinct_counts: Vec<u32>,
    /// Per group: the events and users that were moved out of the small cells.
    moved_counts: Vec<[u64; 2]>,
    /// The same for cells that overflowed, which are few.
    overflows: Overflows,
    small_cells: SmallCells,
    /// Whether the current user's events go to `small_cells`.
    uses_small_cells: bool,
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

impl GroupCounts {
    pub fn begin_batch(&mut self, user_count: usize) {
        if self.batch_user_numbers.end.checked_add(user_count as u32 + 1).is_none() {
            self.cells.iter_mut().for_each(|cell| cell.last_user_number = 0);
            self.batch_user_numbers = 0..0;
        }
        let first_number = self.batch_user_numbers.end.max(1);
        self.batch_user_numbers = first_number..first_number + user_count as u32;
    }

    /// Counts events of the batch's `users`, one per event. The events of a user must be consecutive, and all there are.
    #[inline(never)]
    pub fn add_small_users(&mut self, groups: Groups, users: &[u32]) {
        let (cells, first_number) = (grow_to(&mut self.cells, groups.group_count), self.batch_user_numbers.start);
        // Knowing the constant, the compiler would choose between two increments with an unpredictable branch.
        let (one_event, overflows) = (black_box(ONE_EVENT), &mut self.overflows);
        groups.update_states(cells, users, |cell, group, user| {
            let is_new = cell.set_user(first_number + user);
            add_packed_counts(&mut cell.counts, u64::from(one_event) + is_new, group, overflows);
        });
    }

    /// Begins the batch's `user`. With an estimate of their events, only [`Self::add_events`] may count those.
    #[inline]
    pub fn begin_user(&mut self, user: u32, event_count: Option<usize>, group_count: usize) {
        self.user_number = self.batch_user_numbers.start + user;
        self.uses_small_cells =
            event_count.is_some_and(|count| group_count < MAX_SMALL_CELL_COUNT.min(count * MAX_GROUPS_PER_EVENT));
        if self.uses_small_cells {
            self.small_cells.begin_user();
        }
    }

    /// Counts a chunk of the current user's events.
    #[inline(never)]
    pub fn add_events(&mut self, groups: Groups) {
        if self.uses_small_cells {
            return self.small_cells.add_events(groups, &mut self.moved_counts);
        }
        let (cells, user_number) = (grow_to(&mut self.cells, groups.group_count), self.user_number);
        let (one_event, overflows) = (black_box(ONE_EVENT), &mut self.overflows);
        groups.update_states(cells, groups.as_slice(), |cell, group, _| {
            let is_new = cell.set_user(user_number);
            add_packed_counts(&mut cell.counts, u64::from(one_event) + is_new, group, overflows);
        });
    }

    /// Counts `event_counts` events of the current user in `groups`.
    #[inline(never)]
    pub fn add_counted_events(&mut self, groups: Groups, event_counts: &[u32]) {
        let (cells, user_number) = (grow_to(&mut self.cells, groups.group_count), self.user_number);
        let overflows = &mut self.overflows;
        groups.update_states(cells, event_counts, |cell, group, event_count| {
            let is_new = cell.set_user(user_number);
            add_packed_counts(
                &mut cell.counts,
                u64::from(event_count) * u64::from(ONE_EVENT) + is_new,
                group,
                overflows,
            );
        });
    }

    /// Counts, in each of `groups`, one user and their element of `event_counts`.
    #[inline(never)]
    pub fn add_distinct_users(&mut self, groups: Groups, event_counts: &[u32]) {
        let (counts, overflows) = (grow_to(&mut self.distinct_counts, groups.group_count), &mut self.overflows);
        groups.update_states(counts, event_counts, |counts, group, event_count| {
            add_packed_counts(counts, u64::from(event_count) * u64::from(ONE_EVENT) + 1, group, overflows);
        });
    }

    /// Returns whether large users are counted faster on their own than among small users.
    pub fn has_few_groups(group_count: usize) -> bool {
        group_count < MAX_SMALL_CELL_COUNT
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

    /// Removes the counts of the cells between two users, and passes them to `visit` in blocks of ascending groups.
    /// [`split_counts`] turns each count that it passes into events and users.
    pub fn drain_cells(&mut self, mut visit: impl FnMut(&mut [u32], &[u32])) {
        drain_blocks(&mut self.cells, |cell| cell.counts, &mut visit);
        drain_blocks(&mut self.distinct_counts, |counts| counts, &mut visit);
    }

    /// Removes and returns, by ascending group, the events and users that [`Self::drain_cells`] leaves.
    pub fn take_other_counts(&mut self) -> Vec<(usize, [u64; 2])> {
        self.small_cells.empty_cells(&mut self.moved_counts);
        let moved_counts = self.moved_counts.iter_mut().map(std::mem::take).enumerate();
        let mut counts = Vec::from_iter(moved_counts.filter(|(_, counts)| counts[0] > 0));
        counts.extend(std::mem::take(&mut self.overflows));
        counts.sort_by_key(|(group, _)| *group);
        counts
    }

    /// Passes the events and the users of each group that has any to `visit`.
    pub fn finish(mut self, mut visit: impl FnMut(usize, [u64; 2])) {
        self.small_cells.empty_cells(&mut self.moved_counts);
        let mut overflows = self.overflows.into_iter().peekable();
        for group in 0..self.cells.len().max(self.distinct_counts.len()).max(self.moved_counts.len()) {
            let mut counts = self.moved_counts.get(group).copied().unwrap_or_default();
            for packed_counts in [self.cells.get(group).map(|cell| &cell.counts), self.distinct_counts.get(group)] {
                add_counts(&mut counts, split_counts(*packed_counts.unwrap_or(&0)).map(u64::from));
            }
            if let Some((_, overflow)) = overflows.next_if(|(other_group, _)| *other_group == group) {
                add_counts(&mut counts, overflow);
            }
            if counts[0] > 0 {
                visit(group, counts);
            }
        }
    }

    /// Exchanges the counts of two groups between two users.
    pub fn swap_groups(&mut self, left: usize, right: usize) {
        self.small_cells.empty_cells(&mut self.moved_counts);
        swap_states(&mut self.cells, left, right);
        swap_states(&mut self.distinct_counts, left, right);
        swap_states(&mut self.moved_counts, left, right);
        if !self.overflows.is_empty() {
            let overflows = [(left, right), (right, left)].map(|(old, new)| Some((new, self.overflows.remove(&old)?)));
            self.overflows.extend(overflows.into_iter().flatten());
        }
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.cells)
            + get_heap_bytes(&self.distinct_counts)
            + get_heap_bytes(&self.moved_counts)
            + self.small_cells.memory_bytes()
    }
}

impl Cell {
    /// Returns 1 if the last user was another.
    #[inline(always)]
    fn set_user(&mut self, user_number: u32) -> u64 {
        (std::mem::replace(&mut self.last_user_number, user_number) != user_number).into()
    }
}

/// Both have the form of [`Cell::counts`], and at least as many events as users. So the events overflow first.
#[inline(always)]
fn add_packed_counts(counts: &mut u32, addend: u64, group: usize, overflows: &mut Overflows) {
    *counts = u32::try_from(u64::from(*counts) + addend).unwrap_or_else(|_| {
        std::hint::cold_path();
        record_overflow(overflows, group, [(*counts).into(), addend]);
        0
    });
}

/// Clears `cells`, and passes the groups and the counts of those that had any to `visit`, in blocks.
#[inline]
fn drain_blocks<T: Default>(
    cells: &mut [T],
    get_counts: impl Fn(T) -> u32,
    visit: &mut impl FnMut(&mut [u32], &[u32]),
) {
    let [mut all_counts, mut counts, mut groups] = [[0; BLOCK_LEN + OUTPUT_SLACK]; 3];
    for (cells, first_group) in cells.chunks_mut(BLOCK_LEN).zip((0..).step_by(BLOCK_LEN)) {
        let (len, mut mask) = (cells.len(), [0; BLOCK_LEN / MASK_ROWS]);
        vectorize(
            #[inline(always)]
            || {
                cells
                    .iter_mut()
                    .zip(&mut all_counts)
                    .for_each(|(cell, count)| *count = get_counts(std::mem::take(cell)))
            },
        );
        let group_count = simd::mark_nonzero(&all_counts, len, &mut mask);
        if group_count > 0 {
            simd::compress_values(&all_counts, len, &mask, &mut counts);
            simd::number_rows(first_group, len, Some(&mask), &mut groups);
            visit(&mut groups[..group_count], &counts[..group_count]);
        }
    }
}

/// Returns the events and the users of a count that [`GroupCounts::drain_cells`] has passed on.
#[inline(always)]
pub(super) fn split_counts(counts: u32) -> [u32; 2] {
    [counts / ONE_EVENT, counts % ONE_EVENT]
}

#[inline(never)]
fn record_overflow(overflows: &mut Overflows, group: usize, addends: [u64; 2]) {
    let (sum, one_event) = (overflows.entry(group).or_default(), u64::from(ONE_EVENT));
    addends.into_iter().for_each(|counts| add_counts(sum, [counts / one_event, counts % one_event]));
}

#[inline(always)]
fn add_counts(sum: &mut [u64; 2], counts: [u64; 2]) {
    *sum = [sum[0] + counts[0], sum[1] + counts[1]];
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Also checks that draining gives the same counts.
    fn list_counts(mut counts: GroupCounts) -> BTreeMap<usize, [u64; 2]> {
        let (mut finished, mut drained) = (BTreeMap::new(), Overflows::new());
        counts.clone().finish(|group, counts| _ = finished.insert(group, counts));
        let mut add_drained = |(group, counts)| add_counts(drained.entry(group).or_default(), counts);
        counts.drain_cells(|groups, counts| {
            let counts = counts.iter().map(|counts| split_counts(*counts).map(u64::from));
            groups.iter().map(|group| *group as usize).zip(counts).for_each(&mut add_drained);
        });
        counts.take_other_counts().into_iter().for_each(add_drained);
        counts.finish(|group, _| panic!("group {group} has counts after draining"));
        assert_eq!(drained, finished);
        finished
    }

    #[test]
    fn counts_exceed_the_bits_of_a_cell() {
        let (mut counts, users) = (GroupCounts::default(), Vec::from_iter(0..1000));
        let user_pairs = Vec::from_iter(users.iter().map(|user| user / 2));
        for (groups, users) in [([0; 1000], &users), ([5000; 1000], &user_pairs)].repeat(200) {
            counts.begin_batch(1000);
            counts.add_small_users(Groups::new(&groups, 100_000), users);
        }
        counts.begin_batch(1);
        counts.begin_user(0, None, 100_000);
        counts.add_counted_events(Groups::new(&[7, 7], 100_000), &[u32::MAX, 3]);
        let expected = [(0, [200_000, 200_000]), (7, [u64::from(u32::MAX) + 3, 1]), (5000, [200_000, 100_000])];
        assert_eq!(list_counts(counts), expected.into());
    }

    #[test]
    fn users_stay_distinct_when_their_numbers_are_reused() {
        let mut counts = GroupCounts::default();
        for _ in 0..5 {
            counts.begin_batch(1 << 31);
            counts.add_small_users(Groups::new(&[0, 0], 1), &[0, 0]);
        }
        assert_eq!(list_counts(counts), [(0, [10, 5])].into());
    }

    #[test]
    fn users_count_once_when_the_small_cells_overflow() {
        let mut counts = GroupCounts::default();
        for chunk_count in [200, 200].into_iter().chain([0; 600]) {
            counts.begin_batch(1);
            counts.begin_user(0, Some(200_000), 100);
            counts.add_events(Groups::new(&[2], 100));
            (0..chunk_count).for_each(|_| counts.add_events(Groups::new(&[0; 1000], 100)));
            counts.add_events(Groups::new(&[2], 100));
        }
        assert_eq!(list_counts(counts), [(0, [400_000, 2]), (2, [1204, 602])].into());
    }
}
