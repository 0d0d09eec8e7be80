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
/// The counts of this many groups are summed over the threads at a time.
const SUMMED_GROUP_COUNT: usize = 512;
/// The first rows of a large user are loaded this many users ahead.
const PREFETCH_DISTANCE: usize = 4;
const PREFETCHED_ROWS: usize = 128;

#[derive(Clone)]
pub(crate) struct EventCounter {
    grouper: Grouper,
    selector: Option<GroupSelector>,
    counts: GroupCounts,
    sums: Option<Sums>,
    users: ChunkBuffer<u32>,
    /// After [`Self::share_work`]: the counts of several threads, and the groups that this one sums.
    share: Option<(Arc<[Tally]>, Range<usize>)>,
}

/// The counts and the sums of one thread.
type Tally = (GroupCounts, Vec<i128>);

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
        Self {
            grouper,
            selector: None,
            counts: GroupCounts::default(),
            sums: None,
            users: ChunkBuffer::default(),
            share: None,
        }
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

    /// Counts the events in `times` that the users of `batch` have in the selection `selection_index`. It may
    /// [narrow](Batch::narrow_to) the batch to them.
    pub fn add_batch(&mut self, batch: &mut Batch, selection_index: usize, times: &Range<Timestamp>) {
        if !batch.selections[selection_index].is_within(times) {
            batch.narrow_to(selection_index, times);
        }
        let Self { grouper, selector, counts, sums, users, .. } = self;
        grouper.renumber_dense_groups(|left, right| swap_groups(counts, sums, left, right));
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
        for (index, &user) in other_users.iter().enumerate() {
            if let Some(&later_user) = other_users.get(index + PREFETCH_DISTANCE).filter(|_| needs_values) {
                for cursor in batch.selections[selection_index].iter_user(later_user) {
                    cursor.source.prefetch_values(cursor.rows().start..cursor.rows().start + PREFETCHED_ROWS);
                }
            }
            pieces.clear();
            pieces.extend(batch.selections[selection_index].iter_pieces(user));
            let series = Series { pieces: &pieces };
            if !needs_values {
                counts.add_ungrouped_user(series.count_events(times));
                continue;
            }
            grouper.align_codes(series, |left, right| swap_groups(counts, sums, left, right));
            counts.begin_user(user, series.estimate_events());
            let needs_only_counts = selector.is_none() && sums.is_none() && counts.accepts_counted_events();
            for piece in series.pieces {
                let rows = piece.find_rows(times);
                let add_counted_events =
                    |groups: Groups, event_counts: &[u32]| counts.add_counted_events(groups, event_counts);
                if !(needs_only_counts && grouper.visit_counted_groups(piece, rows.clone(), add_counted_events)) {
                    piece.for_each_chunk(rows, |chunk| {
                        group_events(chunk, grouper, selector, sums, |_, groups| counts.add_events(groups));
                    });
                }
            }
            counts.end_user();
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes()
            + self.selector.as_ref().map_or(0, GroupSelector::memory_bytes)
            + self.counts.memory_bytes()
            + self.sums.as_ref().map_or(0, |sums| get_heap_bytes(&sums.by_group))
    }

    fn take_tally(&mut self) -> Tally {
        self.counts.finish();
        let sums = self.sums.as_mut().map(|sums| std::mem::take(&mut sums.by_group));
        (std::mem::take(&mut self.counts), sums.unwrap_or_default())
    }

    /// Divides the groups among those of the finished `counters` that number them alike, so that a group yields one
    /// row instead of one per thread.
    pub fn share_work<'a>(counters: impl Iterator<Item = &'a mut Self>) {
        let mut counters = Vec::from_iter(counters.filter(|counter| counter.grouper.has_shared_numbers()));
        let tallies: Arc<[Tally]> = counters.iter_mut().map(|counter| counter.take_tally()).collect();
        let group_count = tallies.iter().map(|(counts, _)| counts.group_count()).max().unwrap_or(0);
        for (index, counter) in counters.into_iter().enumerate() {
            let [start, end] = [index, index + 1].map(|index| group_count * index / tallies.len());
            counter.share = Some((tallies.clone(), start..end));
        }
    }

    /// Adds to `output` the counters that `write_row` makes of each group that has events.
    pub fn finish(mut self, output: &mut GroupSums, write_row: impl Fn(Counts, &mut Vec<i128>)) {
        let (tallies, groups) = self.share.take().unwrap_or_else(|| {
            let groups = 0..self.counts.group_count();
            ([self.take_tally()].into(), groups)
        });
        output.expect_rows(groups.len());
        let mut row = Vec::new();
        for first_group in groups.clone().step_by(SUMMED_GROUP_COUNT) {
            let counts = &mut [[0; 2]; SUMMED_GROUP_COUNT][..SUMMED_GROUP_COUNT.min(groups.end - first_group)];
            tallies.iter().for_each(|(thread_counts, _)| thread_counts.add_to(first_group, counts));
            for (group, &mut [event_count, user_count]) in
                (first_group..).zip(counts).filter(|(_, counts)| counts[0] > 0)
            {
                row.clear();
                let sum = self.sums.as_ref().map(|_| tallies.iter().filter_map(|(_, sums)| sums.get(group)).sum());
                write_row(Counts { event_count, user_count, sum }, &mut row);
                self.grouper.add_to_sums(group, &row, output);
            }
        }
    }
}

fn swap_groups(counts: &mut GroupCounts, sums: &mut Option<Sums>, left: usize, right: usize) {
    counts.swap_groups(left, right);
    sums.iter_mut().for_each(|sums| swap_states(&mut sums.by_group, left, right));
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
        groups.prefetch_states(by_group);
        match chunk.read_operands(buffer, scratch) {
            Some(operands) => groups.for_each_with(operands, |group, operand| by_group[group] += i128::from(*operand)),
            None => {
                let mut addends = chunk.iter_rows().map(|row| chunk.source.get_operand().get_addend(row));
                groups.for_each(|group| by_group[group] += addends.next().unwrap_or(0));
            }
        }
    }
}
