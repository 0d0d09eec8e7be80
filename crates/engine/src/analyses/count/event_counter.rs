//! Counts the events and the distinct users of one selection by group and period, and may sum their operand.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;

use super::super::{grow_to, swap_states};
use super::group_counts::GroupCounts;
use crate::control::get_heap_bytes;
use crate::scan::{Batch, Chunk, ChunkBuffer, GroupSelector, GroupSums, Grouper, Groups, Plan, Series};
use crate::top_groups::GroupFilter;

const BYTES_PER_GROUP: usize = 24;

#[derive(Clone)]
pub(crate) struct EventCounter {
    grouper: Grouper,
    selector: Option<GroupSelector>,
    counts: GroupCounts,
    sums: Option<Sums>,
    users: ChunkBuffer<u32>,
}

#[derive(Clone, Default)]
struct Sums {
    by_group: Vec<i128>,
    operands: [ChunkBuffer<i64>; 2],
}

/// What was counted in one group and period.
pub(crate) struct Counts {
    pub event_count: u64,
    pub user_count: u64,
    pub sum: Option<i128>,
}

impl EventCounter {
    pub fn new(plan: &Arc<Plan>) -> Self {
        Self::with_grouper(Grouper::for_breakdown(plan, BYTES_PER_GROUP))
    }

    /// Counts all periods together.
    pub fn without_periods(plan: &Arc<Plan>) -> Self {
        Self::with_grouper(Grouper::for_values(plan, BYTES_PER_GROUP))
    }

    fn with_grouper(grouper: Grouper) -> Self {
        Self { grouper, selector: None, counts: GroupCounts::default(), sums: None, users: ChunkBuffer::default() }
    }

    /// Also sums the operand of `plan`, if it has one.
    pub fn with_sums(self, plan: &Plan) -> Self {
        Self { sums: plan.operand.as_ref().map(|_| Sums::default()), ..self }
    }

    /// Counts only the groups that pass `filter`.
    pub fn with_filter(self, plan: &Arc<Plan>, filter: Option<Arc<GroupFilter>>) -> Self {
        Self { selector: filter.map(|filter| GroupSelector::new(plan, filter)), ..self }
    }

    pub fn grouper(&self) -> &Grouper {
        &self.grouper
    }

    /// Counts the events in `times` that the users of `batch` have in the selection `selection_index`. It is faster if
    /// the batch was narrowed to them.
    pub fn add_batch(&mut self, batch: &Batch, selection_index: usize, times: &Range<Timestamp>) {
        let Self { grouper, selector, counts, sums, users } = self;
        let needs_values = !grouper.is_trivial() || sums.is_some();
        counts.begin_batch(batch.user_count);
        let other_users = batch.visit_small_users(selection_index, times, |chunk, row_users| {
            if !needs_values {
                return counts.add_ungrouped_events(chunk.select_values(row_users, users));
            }
            group_events(chunk, grouper, selector, sums, |chunk, groups| {
                counts.add_small_users(groups, chunk.select_values(row_users, users));
            });
        });
        let mut pieces = Vec::new();
        for user in other_users {
            pieces.clear();
            pieces.extend(batch.selections[selection_index].iter_pieces(user));
            let series = Series { pieces: &pieces };
            if !needs_values {
                counts.add_ungrouped_user(series.count_events(times));
                continue;
            }
            grouper.align_codes(series, |left, right| {
                counts.swap_groups(left, right);
                sums.iter_mut().for_each(|sums| swap_states(&mut sums.by_group, left, right));
            });
            counts.begin_user(user, series.estimate_events());
            series.for_each_chunk(times, |chunk| {
                group_events(chunk, grouper, selector, sums, |_, groups| counts.add_events(groups));
            });
            counts.end_user();
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes()
            + self.selector.as_ref().map_or(0, GroupSelector::memory_bytes)
            + self.counts.memory_bytes()
            + self.sums.as_ref().map_or(0, |sums| get_heap_bytes(&sums.by_group))
    }

    /// Adds to `output` the counters that `write_row` makes of each group that has events.
    pub fn finish(self, output: &mut GroupSums, write_row: impl Fn(Counts, &mut Vec<i128>)) {
        let mut row = Vec::new();
        for (group, [event_count, user_count]) in self.counts.into_counts().enumerate() {
            if event_count > 0 {
                row.clear();
                let sum = self.sums.as_ref().map(|sums| sums.by_group[group]);
                write_row(Counts { event_count, user_count, sum }, &mut row);
                self.grouper.add_to_sums(group, &row, output);
            }
        }
    }
}

/// Sums the operands of the selected events of `chunk`, and passes these events and their groups to `count`.
#[inline(always)]
fn group_events(
    chunk: &Chunk,
    grouper: &mut Grouper,
    selector: &mut Option<GroupSelector>,
    sums: &mut Option<Sums>,
    count: impl FnOnce(&Chunk, Groups),
) {
    let selected_events = selector.as_mut().map(|selector| selector.select_events(chunk));
    let Some(chunk) = selected_events.as_ref().map_or(Some(chunk), Option::as_ref) else { return };
    let groups = grouper.read_groups(chunk);
    count(chunk, groups);
    if let Some(Sums { by_group, operands: [buffer, scratch] }) = sums {
        let by_group = grow_to(by_group, groups.group_count);
        match chunk.read_operands(buffer, scratch) {
            Some(operands) => groups.for_each_with(operands, |group, operand| by_group[group] += i128::from(*operand)),
            None => {
                let mut addends = chunk.iter_rows().map(|row| chunk.source.get_operand().get_addend(row));
                groups.for_each(|group| by_group[group] += addends.next().unwrap_or(0));
            }
        }
    }
}
