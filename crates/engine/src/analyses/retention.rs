//! Counts, per cohort, the users who return in each later period.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::query::{Retention, RetentionMode, UNBOUNDED_RANGE};
use userseq_model::{MAX_TIMESTAMP, MIN_TIMESTAMP, Query, QueryResult, RetentionRow, Timestamp};

use super::{accumulate_from_end, grow_to};
use crate::calendar::{Calendar, find_ordinal, get_first_date};
use crate::control::get_heap_bytes;
use crate::group_table::GroupTable;
use crate::scan::{ChunkBuffer, EventRef, GroupSums, Grouper, Plan, Reads, Scanner, Selection, Series, User};

const START: usize = 0;
const RETURN: usize = 1;
/// With more rows per period than this, one search per period costs less than decoding every row.
const SEARCH_ROWS_PER_PERIOD: usize = 48;

pub(crate) fn describe_reads(query: &Query, retention: &Retention) -> Reads {
    let start = Selection::new(&retention.start, query.range.clone());
    let returning = Selection::new(&retention.returning, query.range.start..UNBOUNDED_RANGE.end);
    Reads { selections: vec![start, returning], operand: None, interval: Some(retention.interval) }
}

#[derive(Clone)]
pub(crate) struct RetentionScanner {
    plan: Arc<Plan>,
    mode: RetentionMode,
    /// The number of reported periods that the data can reach, the cohort's own included.
    period_count: usize,
    grouper: Grouper,
    /// Per group: the cohort size, then a count per period. With `on_or_after`, a user counts only in the last one.
    counters: Vec<u32>,
    /// Per period since the cohort's: whether the current user returns in it, as 0 or 1.
    has_returned: Vec<u32>,
    timestamps: ChunkBuffer<Timestamp>,
}

fn get_calendar(plan: &Plan) -> &Calendar {
    plan.calendar.as_ref().expect("retention reads periods")
}

impl RetentionScanner {
    pub fn new(plan: &Arc<Plan>, retention: &Retention) -> Self {
        let period_count = get_calendar(plan).period_count().min(retention.periods + 1);
        Self {
            plan: plan.clone(),
            mode: retention.mode,
            period_count,
            grouper: Grouper::for_breakdown(plan, (period_count + 1) * size_of::<u32>()),
            counters: Vec::new(),
            has_returned: vec![0; period_count],
            timestamps: ChunkBuffer::default(),
        }
    }

    fn mark_every_return(&mut self, returns: Series, start: &EventRef) {
        let calendar = get_calendar(&self.plan);
        let cohort = calendar.find_period(start.time);
        let times: Range<Timestamp> = start.time..calendar.get_times(cohort + self.period_count).start;
        let has_returned = &mut self.has_returned[..];
        for piece in returns.pieces {
            let rows = piece.find_rows(&times);
            if rows.len() <= SEARCH_ROWS_PER_PERIOD * self.period_count {
                for rows in piece.split_around(rows, start) {
                    piece.for_each_chunk(rows, |chunk| {
                        let timestamps = chunk.read_timestamps(&mut self.timestamps);
                        timestamps.iter().for_each(|time| has_returned[calendar.find_period(*time) - cohort] = 1);
                    });
                }
                continue;
            }
            let series = Series { pieces: std::slice::from_ref(piece) };
            let mut from = times.start;
            while let Some(event) = series.find_first_except(from..times.end, Some(start)) {
                let period = calendar.find_period(event.time);
                has_returned[period - cohort] = 1;
                from = calendar.get_times(period).end;
            }
        }
    }

    fn mark_last_return(&mut self, returns: Series, start: &EventRef) {
        let calendar = get_calendar(&self.plan);
        if let Some(last) = returns.find_last_except(start.time..UNBOUNDED_RANGE.end, Some(start)) {
            let period = calendar.find_period(last.time) - calendar.find_period(start.time);
            self.has_returned[period.min(self.period_count - 1)] = 1;
        }
    }
}

impl Scanner for RetentionScanner {
    type Output = GroupSums;

    fn prefetch(&self, user: User) {
        let starts = user.get_series(START);
        if !starts.has_no_rows() {
            starts.prefetch_search(self.plan.range.start);
            if self.mode == RetentionMode::On {
                user.get_series(RETURN).prefetch_timestamps(&(self.plan.range.start..UNBOUNDED_RANGE.end));
            }
        }
    }

    fn scan_user(&mut self, user: User) {
        let Some(start) = user.get_series(START).find_first(self.plan.range.clone()) else { return };
        match self.mode {
            RetentionMode::On => self.mark_every_return(user.get_series(RETURN), &start),
            RetentionMode::OnOrAfter => self.mark_last_return(user.get_series(RETURN), &start),
        }
        let (group, width) = (self.grouper.get_group(&start), self.period_count + 1);
        let counters = &mut grow_to(&mut self.counters, (group + 1) * width)[group * width..][..width];
        counters[0] += 1;
        counters[1..].iter_mut().zip(&mut self.has_returned).for_each(|(count, flag)| *count += std::mem::take(flag));
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + get_heap_bytes(&self.counters)
    }

    fn finish(self, output: &mut GroupSums) {
        let mut row = Vec::new();
        for (group, counters) in self.counters.chunks(self.period_count + 1).enumerate() {
            if counters[0] > 0 {
                let used_count = counters.iter().rposition(|count| *count > 0).unwrap_or(0) + 1;
                row.splice(.., counters[..used_count].iter().map(|count| i128::from(*count)));
                self.grouper.add_to_sums(group, &row, output);
            }
        }
    }
}

pub(crate) fn build_result(
    query: &Query,
    retention: &Retention,
    table: &GroupTable,
    watermark: Timestamp,
) -> QueryResult {
    let period_count = retention.periods + 1;
    let open_period = find_ordinal(retention.interval, &query.timezone, watermark.clamp(MIN_TIMESTAMP, MAX_TIMESTAMP));
    let (rows, truncated) = table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters[0]));
    let rows = rows.into_iter().map(|row| {
        let cohort = row.period.expect("retention rows have a period");
        let mut users = match retention.mode {
            RetentionMode::On => row.counters[1..].iter().map(|count| *count as u64).collect(),
            RetentionMode::OnOrAfter => accumulate_from_end(&row.counters[1..]),
        };
        users.resize(period_count, 0);
        RetentionRow {
            group: row.group,
            cohort: get_first_date(retention.interval, cohort),
            cohort_size: row.counters[0] as u64,
            users,
            complete_periods: ((open_period - cohort).max(0) as usize).min(period_count),
        }
    });
    QueryResult::Retention { rows: rows.collect(), truncated }
}
