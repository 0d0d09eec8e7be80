//! Counts events, distinct users and a sum per group.

use std::hint::black_box;
use std::sync::Arc;

use userseq_model::query::Count;
use userseq_model::{CountRow, Query, QueryResult};

use super::{grow_to, name_period, swap_states, to_amount};
use crate::control::get_heap_bytes;
use crate::group_table::GroupTable;
use crate::scan::{Batch, Chunk, ChunkBuffer, GroupSums, Grouper, Groups, Plan, Reads, Scanner, Selection, User};

const EVENTS: usize = 0;
const USERS: usize = 1;
const SUM: usize = 2;

pub(crate) fn describe_reads(query: &Query, count: &Count) -> Reads {
    let selections = vec![Selection::new(&count.events, query.range.clone())];
    Reads { selections, key: None, operand: count.sum.clone(), interval: count.interval }
}

#[derive(Clone)]
pub(crate) struct CountScanner {
    plan: Arc<Plan>,
    grouper: Grouper,
    counts: GroupCounts,
    sums: Vec<i128>,
    operands: [ChunkBuffer<i64>; 2],
}

/// The events and distinct users of each group.
#[derive(Clone, Default)]
struct GroupCounts {
    /// Numbers the users of this thread from 1.
    user_number: u32,
    /// A user's events arrive together, so one number replaces a set of users.
    last_user_numbers: Vec<u32>,
    /// Events in the high half and users in the low half, so that one addition counts both.
    packed_counts: Vec<u64>,
    /// The number of events in `packed_counts`.
    packed_event_count: u64,
    /// The events that were moved out of `packed_counts` before it could overflow.
    moved_event_counts: Vec<u64>,
}

impl GroupCounts {
    #[inline(never)]
    fn add_events(&mut self, groups: Groups) {
        let event_count = groups.as_slice().len() as u64;
        if self.packed_event_count + event_count > u32::MAX.into() {
            self.move_event_counts();
        }
        self.packed_event_count += event_count;
        let (group_count, user_number) = (groups.group_count, self.user_number);
        let last_user_numbers = &mut grow_to(&mut self.last_user_numbers, group_count)[..group_count];
        let packed_counts = &mut grow_to(&mut self.packed_counts, group_count)[..group_count];
        // Knowing the constant, the compiler would choose between two increments with an unpredictable branch.
        let one_event = black_box(1 << 32);
        groups.for_each_counted(|group, event_count| {
            let is_new_user = std::mem::replace(&mut last_user_numbers[group], user_number) < user_number;
            packed_counts[group] += event_count as u64 * one_event + u64::from(is_new_user);
        });
    }

    #[cold]
    fn move_event_counts(&mut self) {
        let moved_counts = grow_to(&mut self.moved_event_counts, self.packed_counts.len());
        for (moved_count, packed_count) in moved_counts.iter_mut().zip(&mut self.packed_counts) {
            *moved_count += *packed_count >> 32;
            *packed_count &= u64::from(u32::MAX);
        }
        self.packed_event_count = 0;
    }

    /// Returns the events and the users of `group`.
    fn get_counts(&self, group: usize) -> [u64; 2] {
        let (packed_count, moved_count) = (self.packed_counts[group], self.moved_event_counts.get(group).unwrap_or(&0));
        [moved_count + (packed_count >> 32), packed_count & u64::from(u32::MAX)]
    }

    /// Exchanges the counts of two groups between two users.
    fn swap_groups(&mut self, left: usize, right: usize) {
        swap_states(&mut self.packed_counts, left, right);
        swap_states(&mut self.moved_event_counts, left, right);
    }

    fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.last_user_numbers)
            + get_heap_bytes(&self.packed_counts)
            + get_heap_bytes(&self.moved_event_counts)
    }
}

impl CountScanner {
    pub fn new(plan: &Arc<Plan>) -> Self {
        let grouper = Grouper::for_breakdown(plan, size_of::<(u32, u64, i128)>());
        Self {
            plan: plan.clone(),
            grouper,
            counts: GroupCounts::default(),
            sums: Vec::new(),
            operands: Default::default(),
        }
    }

    fn add_chunk(&mut self, chunk: &Chunk) {
        let groups = self.grouper.read_groups(chunk);
        self.counts.add_events(groups);
        if self.plan.operand.is_some() {
            let sums = grow_to(&mut self.sums, groups.group_count);
            let [buffer, scratch] = &mut self.operands;
            let operands = chunk.read_operands(buffer, scratch);
            groups.for_each_with(operands, |group, operand| sums[group] += i128::from(*operand));
        }
    }

    /// Returns whether the answer needs only the number of each user's events.
    fn needs_no_values(&self) -> bool {
        self.grouper.is_trivial() && self.plan.operand.is_none()
    }
}

impl Scanner for CountScanner {
    type Output = GroupSums;

    fn narrow_batch(&self, batch: &mut Batch) {
        batch.narrow_to(0, &self.plan.range);
    }

    fn prefetch(&self, user: User) {
        user.get_series(0).prefetch_stream(&self.plan.range, self.plan.calendar.is_some());
    }

    fn scan_user(&mut self, user: User) {
        let (series, range) = (user.get_series(0), self.plan.range.clone());
        self.counts.user_number += 1;
        self.grouper.align_codes(series, |left, right| {
            self.counts.swap_groups(left, right);
            swap_states(&mut self.sums, left, right);
        });
        if !self.needs_no_values() {
            series.for_each_chunk(&range, |chunk| self.add_chunk(chunk));
        } else if let event_count @ 1.. = series.count_events(&range) {
            grow_to(&mut self.counts.packed_counts, 1)[0] += 1;
            grow_to(&mut self.counts.moved_event_counts, 1)[0] += event_count as u64;
        }
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + self.counts.memory_bytes() + get_heap_bytes(&self.sums)
    }

    fn finish(self, output: &mut GroupSums) {
        for group in (0..self.counts.packed_counts.len()).filter(|group| self.counts.packed_counts[*group] > 0) {
            let [event_count, user_count] = self.counts.get_counts(group);
            let counters = [event_count.into(), user_count.into(), self.sums.get(group).copied().unwrap_or(0)];
            self.grouper.add_to_sums(group, &counters, output);
        }
    }
}

pub(crate) fn build_result(query: &Query, count: &Count, mut table: GroupTable) -> QueryResult {
    if query.breakdown.is_empty() && count.interval.is_none() {
        table.ensure_total_row(SUM + 1);
    }
    let (rows, truncated) = table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters[EVENTS]));
    let rows = rows.into_iter().map(|row| CountRow {
        group: row.group,
        period: name_period(count.interval, row.period),
        events: row.counters[EVENTS] as u64,
        users: row.counters[USERS] as u64,
        sum: count.sum.as_ref().map(|field| to_amount(row.counters[SUM], field)),
    });
    QueryResult::Count { rows: rows.collect(), truncated }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn event_counts_exceed_32_bits() {
        let event_count = u64::from(u32::MAX);
        let mut counts = GroupCounts {
            user_number: 2,
            packed_counts: vec![event_count << 32 | 1],
            packed_event_count: event_count,
            ..GroupCounts::default()
        };
        counts.add_events(Groups::new(&[0, 0], 1));
        assert_eq!(counts.get_counts(0), [event_count + 2, 2]);
    }
}
