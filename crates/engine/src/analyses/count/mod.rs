//! Counts events, distinct users and a sum per group.

mod event_counter;
mod group_counts;

use std::sync::Arc;

use userseq_model::query::Count;
use userseq_model::{CountRow, Query, QueryResult, Result, Timestamp};

pub(super) use self::event_counter::{Counts, EventCounter};
use super::{name_period, to_amount};
use crate::ScanError;
use crate::analysis::{GroupedAnalysis, Scan};
use crate::scan::{Batch, BatchScanner, GroupSums, MemoryCheck, Plan, Reads, Selection};
use crate::scan_output::ScanOutput;
use crate::top_groups::{GroupFilter, GroupPartial, GroupRows, Ranking};

const EVENTS: usize = 0;
const USERS: usize = 1;
const SUM: usize = 2;

#[derive(Clone)]
struct CountScanner {
    plan: Arc<Plan>,
    counter: EventCounter,
    /// With more rows than this, the scanner stops dividing groups into periods, and its output only ranks them.
    single_pass_limit: Option<usize>,
    /// The counter that it had until then.
    abandoned_counter: Option<Box<EventCounter>>,
}

impl CountScanner {
    fn new(plan: &Arc<Plan>, filter: Option<Arc<GroupFilter>>) -> Self {
        let counter = EventCounter::new(plan).with_sums(plan).with_filter(plan, filter);
        Self { plan: plan.clone(), counter, single_pass_limit: None, abandoned_counter: None }
    }
}

impl BatchScanner for CountScanner {
    type Output = GroupSums;

    fn scan_batch(&mut self, mut batch: Batch, _: MemoryCheck) -> Result<(), ScanError> {
        self.counter.add_batch(&mut batch, 0, &self.plan.range);
        if self.single_pass_limit.take_if(|limit| self.counter.grouper().count_hashed_groups() > *limit).is_some() {
            let counter = std::mem::replace(&mut self.counter, EventCounter::without_periods(&self.plan));
            self.abandoned_counter = Some(counter.into());
        }
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.counter.memory_bytes() + self.abandoned_counter.as_ref().map_or(0, |counter| counter.memory_bytes())
    }

    fn share_work(scanners: &mut [Self]) {
        EventCounter::share_work(scanners.iter_mut().map(|scanner| &mut scanner.counter));
    }

    fn finish(self, output: &mut GroupSums) {
        let sum_factor = self.plan.operand.as_ref().map_or(1, |field| field.numbers.get_sum_factor());
        let write_row = |counts: Counts, row: &mut Vec<i128>| {
            row.extend([counts.event_count, counts.user_count].map(i128::from));
            row.extend(counts.sum.map(|sum| sum * i128::from(sum_factor)));
        };
        self.counter.finish(output, write_row);
        if let Some(counter) = self.abandoned_counter {
            counter.finish(output, write_row);
            output.has_only_sizes = true;
        }
    }
}

impl GroupedAnalysis for Count {
    fn describe_reads(&self, query: &Query) -> Reads {
        let selections = vec![Selection::new_required(&self.events, query.range.clone())];
        Reads { selections, operand: self.sum.clone(), interval: self.interval, ..Reads::default() }
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        let scanner = CountScanner::new(scan.plan, None);
        if self.interval.is_none() || scan.request.query().sample.is_some() {
            return scan.scan_groups(scanner);
        }
        let (plan, single_pass_limit) = (scan.plan.clone(), scan.request.create_group_search().get_single_pass_limit());
        let output = scan.collect_groups(CountScanner { single_pass_limit, ..scanner })?;
        let output = output
            .with_second_pass(move |tasks, filter| GroupRows::scan(tasks, &plan, CountScanner::new(&plan, filter)));
        Ok(ScanOutput::Groups(output))
    }

    fn list_rankings(&self) -> Vec<Ranking> {
        vec![Ranking::by_sum(EVENTS..EVENTS + 1)]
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
