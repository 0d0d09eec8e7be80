//! Counts events, distinct users and a sum per group.

mod event_counter;
mod group_counts;
mod measures;
mod overflow;
mod small_cells;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use userseq_model::query::{Count, Field};
use userseq_model::{Amount, CountRow, Query, QueryResult, Result, Timestamp};

pub(super) use self::event_counter::EventCounter;
use self::measures::{MeasureScanner, build_measures, count_counters};
use self::overflow::has_overflowed;
use super::{describe_large_sum, name_period, to_amount};
use crate::ScanError;
use crate::analysis::{GroupedAnalysis, Scan};
use crate::projection::{Counted, ProjectedCount};
use crate::scan::{BatchScanner, GroupSums, MemoryCheck, Plan, Reads, Selection, Source, UserBatch, UserSet};
use crate::scan_output::ScanOutput;
use crate::top_groups::{GroupFilter, GroupPartial, GroupRows, Ranking};

const EVENTS: usize = 0;
const USERS: usize = 1;
const SUM: usize = 2;
const HIGH_SUM: usize = 3;

#[derive(Clone)]
struct CountScanner {
    plan: Arc<Plan>,
    counter: EventCounter,
    fallback: Option<Fallback>,
}

/// Once a thread has too many rows, all stop dividing groups into periods, and their output only ranks the groups.
#[derive(Clone)]
struct Fallback {
    max_row_count: usize,
    is_active: Arc<AtomicBool>,
    counter: Box<EventCounter>,
}

impl CountScanner {
    fn new(plan: &Arc<Plan>, filter: Option<Arc<GroupFilter>>) -> Self {
        Self { plan: plan.clone(), counter: EventCounter::new(plan).with_filter(filter), fallback: None }
    }
}

impl BatchScanner for CountScanner {
    type Output = GroupSums;

    fn scan_set(&mut self, users: UserSet, _: MemoryCheck) -> Result<(), ScanError> {
        let Some(fallback) = &mut self.fallback else { return self.counter.add_set(users, &self.plan.range) };
        let (times, Fallback { max_row_count, is_active, counter }) = (&self.plan.range, fallback);
        let has_many_groups = |(source, event_count): (&Source, usize)| {
            source.test.accepts_all() && event_count.min(self.counter.grouper().count_codes(source)) > *max_row_count
        };
        if is_active.load(Ordering::Relaxed) || users.find_main_source(0, times).is_some_and(has_many_groups) {
            is_active.store(true, Ordering::Relaxed);
            return counter.add_set(users, times);
        }
        if self.counter.grouper().is_numbered_in_advance() {
            return self.counter.add_set(users, times);
        }
        users.split().try_for_each(|part| {
            let has_many_rows = self.counter.grouper().count_hashed_groups() > *max_row_count;
            let is_active = is_active.fetch_or(has_many_rows, Ordering::Relaxed) || has_many_rows;
            if is_active { counter.add_set(part, times) } else { self.counter.add_set(part, times) }
        })
    }

    fn scan_batch(&mut self, mut batch: UserBatch, _: MemoryCheck) -> Result<(), ScanError> {
        self.counter.add_batch(&mut batch, &self.plan.range);
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.counter.memory_bytes() + self.fallback.as_ref().map_or(0, |fallback| fallback.counter.memory_bytes())
    }

    fn finish(self, output: &mut GroupSums) {
        self.counter.finish(output);
        if let Some(fallback) = self.fallback.filter(|fallback| fallback.is_active.load(Ordering::Relaxed)) {
            fallback.counter.finish(output);
            output.has_only_sizes = true;
        }
    }
}

/// Concludes the sum of `field` from the `counters` of a row, which may lack trailing zeros.
fn build_sum(counters: &[i128], field: &Field) -> Result<Amount> {
    let [sum, high_sum] = [SUM, HIGH_SUM].map(|index| counters.get(index).copied().unwrap_or(0));
    if has_overflowed(sum, high_sum) { Err(describe_large_sum(field)) } else { to_amount(sum, field) }
}

impl GroupedAnalysis for Count {
    fn describe_reads(&self, query: &Query) -> Reads {
        let selections = vec![Selection::new_required(&self.events, query.range.clone())];
        Reads {
            selections,
            operand: self.sum.clone(),
            measures: self.measures.clone(),
            interval: self.interval,
            ..Reads::default()
        }
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        if self.is_first_only || !self.measures.is_empty() {
            return scan.scan_groups(MeasureScanner::new(scan.plan, self));
        }
        let scanner = CountScanner::new(scan.plan, None);
        if self.sum.is_none()
            && let Some(count) = ProjectedCount::new(scan, Counted::Events(&self.events))?
        {
            return scan.collect_projected_groups(Vec::new(), count, scanner);
        }
        if self.interval.is_none() || scan.request.query().sample.is_some() {
            return scan.scan_groups(scanner);
        }
        let (plan, single_pass_limit) = (scan.plan.clone(), scan.request.create_group_search().get_single_pass_limit());
        let fallback = single_pass_limit.map(|max_row_count| Fallback {
            max_row_count,
            is_active: Arc::default(),
            counter: EventCounter::without_periods(&plan).into(),
        });
        let output = scan.collect_groups(CountScanner { fallback, ..scanner })?;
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
            table.ensure_total_row(count_counters(self.measures.len()));
        }
        let (rows, truncated) = table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters[EVENTS]));
        let rows = rows.into_iter().map(|row| {
            Ok(CountRow {
                group: row.group,
                period: name_period(query, self.interval, row.period),
                events: row.counters[EVENTS] as u64,
                users: row.counters[USERS] as u64,
                sum: self.sum.as_ref().map(|field| build_sum(row.counters, field)).transpose()?,
                measures: build_measures(&self.measures, row.counters)?,
                open: false,
                partial: false,
            })
        });
        Ok(QueryResult::Count { rows: rows.collect::<Result<_>>()?, truncated })
    }
}
