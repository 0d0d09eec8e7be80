//! Counts events, distinct users and a sum per group.

use std::sync::Arc;

use userseq_model::query::Count;
use userseq_model::{CountRow, Query, QueryResult};

use super::{grow_to, name_period, to_amount};
use crate::control::get_heap_bytes;
use crate::group_table::GroupTable;
use crate::scan::{Chunk, ChunkBuffer, GroupSums, Grouper, Plan, Reads, Scanner, Selection, User};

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
    /// Numbers the users of this thread from 1.
    user_number: u32,
    groups: Vec<GroupState>,
    sums: Vec<i128>,
    operands: [ChunkBuffer<i64>; 2],
}

#[derive(Clone, Copy, Default)]
struct GroupState {
    event_count: u64,
    user_count: u32,
    /// A user's events arrive together, so one number replaces a set of users.
    last_user_number: u32,
}

impl GroupState {
    #[inline]
    fn add_events(&mut self, event_count: usize, user_number: u32) {
        self.event_count += event_count as u64;
        self.user_count += u32::from(self.last_user_number != user_number);
        self.last_user_number = user_number;
    }
}

impl CountScanner {
    pub fn new(plan: &Arc<Plan>) -> Self {
        let grouper = Grouper::for_breakdown(plan, size_of::<(GroupState, i128)>());
        Self {
            plan: plan.clone(),
            grouper,
            user_number: 0,
            groups: Vec::new(),
            sums: Vec::new(),
            operands: Default::default(),
        }
    }

    fn add_chunk(&mut self, chunk: &Chunk) {
        let groups = self.grouper.read_groups(chunk);
        let (states, user_number) = (grow_to(&mut self.groups, groups.group_count), self.user_number);
        groups.for_each_counted(|group, event_count| states[group].add_events(event_count, user_number));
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

    fn prefetch(&self, user: User) {
        user.get_series(0).prefetch_stream(&self.plan.range, self.plan.calendar.is_some());
    }

    fn scan_user(&mut self, user: User) {
        let (series, range) = (user.get_series(0), self.plan.range.clone());
        self.user_number += 1;
        if !self.needs_no_values() {
            series.for_each_chunk(&range, |chunk| self.add_chunk(chunk));
        } else if let event_count @ 1.. = series.count_events(&range) {
            grow_to(&mut self.groups, 1)[0].add_events(event_count, self.user_number);
        }
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + get_heap_bytes(&self.groups) + get_heap_bytes(&self.sums)
    }

    fn finish(self, output: &mut GroupSums) {
        for (group, state) in self.groups.iter().enumerate().filter(|(_, state)| state.event_count > 0) {
            let counters =
                [state.event_count.into(), state.user_count.into(), self.sums.get(group).copied().unwrap_or(0)];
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
