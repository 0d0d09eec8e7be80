//! Counts events, distinct users and a sum per group.

use std::sync::Arc;

use userseq_model::query::Count;
use userseq_model::{CountRow, Query, QueryResult, Result, Timestamp};

use super::group_counts::GroupCounts;
use super::{grow_to, name_period, swap_states, to_amount};
use crate::ScanError;
use crate::analysis::{GroupedAnalysis, Scan};
use crate::control::get_heap_bytes;
use crate::group_partial::GroupPartial;
use crate::scan::{Batch, Chunk, ChunkBuffer, GroupSums, Grouper, Plan, Reads, Scanner, Selection, User};
use crate::scan_output::ScanOutput;

const EVENTS: usize = 0;
const USERS: usize = 1;
const SUM: usize = 2;

#[derive(Clone)]
struct CountScanner {
    plan: Arc<Plan>,
    grouper: Grouper,
    counts: GroupCounts,
    sums: Vec<i128>,
    operands: [ChunkBuffer<i64>; 2],
}

impl CountScanner {
    fn new(plan: &Arc<Plan>) -> Self {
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
            match chunk.read_operands(buffer, scratch) {
                Some(operands) => groups.for_each_with(operands, |group, operand| sums[group] += i128::from(*operand)),
                None => {
                    let mut addends = chunk.iter_rows().map(|row| chunk.source.get_operand().get_addend(row));
                    groups.for_each(|group| sums[group] += addends.next().unwrap_or(0));
                }
            }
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
        user.get_series(0).prefetch_stream(self.plan.calendar.is_some());
    }

    fn scan_user(&mut self, user: User) {
        let (series, range) = (user.get_series(0), self.plan.range.clone());
        if self.needs_no_values() {
            return self.counts.add_ungrouped_user(series.count_events(&range));
        }
        self.grouper.align_codes(series, |left, right| {
            self.counts.swap_groups(left, right);
            swap_states(&mut self.sums, left, right);
        });
        self.counts.begin_user(series.estimate_events());
        series.for_each_chunk(&range, |chunk| self.add_chunk(chunk));
        self.counts.end_user();
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + self.counts.memory_bytes() + get_heap_bytes(&self.sums)
    }

    fn finish(self, output: &mut GroupSums) {
        let sum_factor = self.plan.operand.as_ref().map_or(1, |field| field.numbers.get_sum_factor());
        for (group, (event_count, user_count)) in
            self.counts.into_counts().enumerate().filter(|(_, counts)| counts.0 > 0)
        {
            let sum = self.sums.get(group).map_or(0, |sum| sum * i128::from(sum_factor));
            let counters = [event_count.into(), user_count.into(), sum];
            self.grouper.add_to_sums(group, &counters[..SUM + usize::from(self.plan.operand.is_some())], output);
        }
    }
}

impl GroupedAnalysis for Count {
    fn describe_reads(&self, query: &Query) -> Reads {
        let selections = vec![Selection::new(&self.events, query.range.clone())];
        Reads { selections, key: None, operand: self.sum.clone(), interval: self.interval }
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        scan.scan_groups(CountScanner::new(scan.plan))
    }

    fn build_result(&self, query: &Query, partial: GroupPartial, _: Timestamp) -> Result<QueryResult> {
        let mut table = partial.groups;
        if query.breakdown.is_empty() && self.interval.is_none() {
            table.ensure_total_row(SUM + 1);
        }
        let (rows, truncated) = table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters[EVENTS]));
        let rows = rows.into_iter().map(|row| {
            Ok(CountRow {
                group: row.group,
                period: name_period(self.interval, row.period),
                events: row.counters[EVENTS] as u64,
                users: row.counters[USERS] as u64,
                sum: self.sum.as_ref().map(|field| to_amount(row.counters[SUM], field)).transpose()?,
                open: false,
                partial: false,
            })
        });
        Ok(QueryResult::Count { rows: rows.collect::<Result<_>>()?, truncated })
    }
}
