//! Counts, per cohort, the users who return in each later period.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::query::{Retention, RetentionMode, UNBOUNDED_RANGE};
use userseq_model::{MAX_TIMESTAMP, MIN_TIMESTAMP, Query, QueryResult, RetentionRow, Timestamp};

use super::{accumulate_from_end, grow_to};
use crate::ScanError;
use crate::calendar::{Calendar, find_ordinal, get_first_date, get_period_start};
use crate::control::get_heap_bytes;
use crate::group_table::GroupTable;
use crate::scan::{
    Batch, BatchScanner, ChunkBuffer, EventRef, GroupSums, Grouper, MemoryCheck, PREFETCH_DISTANCE, Piece, Plan, Reads,
    Selection, Series, simd,
};

const START: usize = 0;
const RETURN: usize = 1;
/// With more rows per period than this, one search per period costs less than decoding every row.
const SEARCH_ROWS_PER_PERIOD: usize = 128;

pub(crate) fn describe_reads(query: &Query, retention: &Retention) -> Reads {
    let start = Selection::new(&retention.start, query.range.clone());
    let returning = Selection::new(&retention.returning, query.range.start..UNBOUNDED_RANGE.end);
    Reads { selections: vec![start, returning], interval: Some(retention.interval), ..Reads::default() }
}

#[derive(Clone)]
pub(crate) struct RetentionScanner {
    plan: Arc<Plan>,
    mode: RetentionMode,
    rolling_period: Option<i64>,
    /// The number of reported periods that the data can reach, the cohort's own included.
    period_count: usize,
    grouper: Grouper,
    /// Per group: the cohort size, then a count per period. With `on_or_after`, a user counts only in the last one.
    counters: Vec<u32>,
    timestamps: ChunkBuffer<Timestamp>,
}

fn get_calendar(plan: &Plan) -> &Calendar {
    plan.calendar.as_ref().expect("retention reads periods")
}

impl RetentionScanner {
    pub fn new(plan: &Arc<Plan>, retention: &Retention) -> Self {
        let period_count = (get_calendar(plan).period_count() + 1).min(retention.periods + 1);
        Self {
            plan: plan.clone(),
            mode: retention.mode,
            rolling_period: retention.rolling_period,
            period_count,
            grouper: Grouper::for_breakdown(plan, (period_count + 1) * size_of::<u32>()),
            counters: Vec::new(),
            timestamps: ChunkBuffer::default(),
        }
    }

    /// Adds 1 to the count of each period in which the user returns.
    fn count_every_return(&mut self, returns: Series, start: &EventRef, counts_offset: usize) {
        let calendar = get_calendar(&self.plan);
        let cohort = calendar.find_period(start.time);
        let mut period = 0;
        while period < self.period_count {
            let (first_period, equal_count) = match self.rolling_period {
                Some(length) => {
                    (start.time + period as i64 * length..start.time + (period as i64 + 1) * length, usize::MAX)
                }
                None if cohort + period == calendar.period_count() => break,
                None => (calendar.get_times(cohort + period), calendar.count_equal_periods(cohort + period)),
            };
            let period_count = equal_count.min(self.period_count - period).min(u64::BITS as usize);
            let occupied = returns.pieces.iter().fold(0, |occupied, piece| {
                occupied | find_returns(piece, start, &first_period, period_count, &mut self.timestamps)
            });
            let counts = &mut self.counters[counts_offset + period..][..period_count];
            simd::vectorize(
                #[inline(always)]
                || counts.iter_mut().enumerate().for_each(|(index, count)| *count += (occupied >> index) as u32 & 1),
            );
            period += period_count;
        }
    }

    /// Adds 1 to the count of the period of the user's last return.
    fn count_last_return(&mut self, returns: Series, start: &EventRef, counts_offset: usize) {
        let calendar = get_calendar(&self.plan);
        if let Some(last) = returns.find_last_except(start.time..UNBOUNDED_RANGE.end, Some(start)) {
            let period = match self.rolling_period {
                Some(length) => ((last.time - start.time) / length) as usize,
                None => calendar.find_period(last.time) - calendar.find_period(start.time),
            };
            self.counters[counts_offset + period.min(self.period_count - 1)] += 1;
        }
    }
}

/// Returns a bit for each of up to 64 periods as long as `first_period`: whether `piece` has a return in it.
#[inline]
fn find_returns(
    piece: &Piece,
    start: &EventRef,
    first_period: &Range<Timestamp>,
    period_count: usize,
    buffer: &mut ChunkBuffer<Timestamp>,
) -> u64 {
    let length = first_period.end - first_period.start;
    let mut times = first_period.start.max(start.time)..first_period.start + length * period_count as i64;
    let (rows, mut occupied) = (piece.find_rows(&times), 0);
    if rows.len() <= SEARCH_ROWS_PER_PERIOD * period_count {
        for rows in piece.split_around(rows, start) {
            piece.for_each_chunk(rows, |chunk| {
                occupied |= simd::find_occupied_periods(chunk.read_timestamps(buffer), first_period.start, length)
            });
        }
        return occupied;
    }
    let series = Series { pieces: std::slice::from_ref(piece) };
    while let Some(event) = series.find_first_except(times.clone(), Some(start)) {
        let index = (event.time - first_period.start) / length;
        occupied |= 1 << index;
        times.start = first_period.start + (index + 1) * length;
    }
    occupied
}

impl BatchScanner for RetentionScanner {
    type Output = GroupSums;

    fn scan_batch(&mut self, mut batch: Batch, _: MemoryCheck) -> Result<(), ScanError> {
        let probes = batch.find_first_times(START, &self.plan.range);
        if self.mode == RetentionMode::On {
            batch.selections[RETURN].skip_before(&probes);
        }
        let (starts, mut pieces) = (batch.selections[START].list_found_events(&probes), Vec::new());
        let cursors = &batch.selections[RETURN];
        for (index, (probe, start)) in probes.iter().zip(&starts).enumerate() {
            let offset = self.grouper.get_group(start) * (self.period_count + 1);
            grow_to(&mut self.counters, offset + self.period_count + 1)[offset] += 1;
            let returns = cursors.build_series(probe.user, &mut pieces);
            match self.mode {
                RetentionMode::On => {
                    if let Some(later) = probes.get(index + PREFETCH_DISTANCE) {
                        cursors.iter_user(later.user).take(1).for_each(|cursor| cursor.prefetch_timestamps());
                    }
                    self.count_every_return(returns, start, offset + 1);
                }
                RetentionMode::OnOrAfter => self.count_last_return(returns, start, offset + 1),
            }
        }
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + get_heap_bytes(&self.counters)
    }

    fn finish(self, output: &mut GroupSums) {
        self.grouper.add_rows_to_sums(&self.counters, self.period_count + 1, output);
    }
}

pub(crate) fn build_result(
    query: &Query,
    retention: &Retention,
    table: &GroupTable,
    watermark: Timestamp,
) -> QueryResult {
    let period_count = retention.periods + 1;
    let watermark = watermark.clamp(MIN_TIMESTAMP, MAX_TIMESTAMP);
    let open_period = find_ordinal(retention.interval, &query.timezone, watermark);
    let (rows, truncated) = table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters[0]));
    let rows = rows.into_iter().map(|row| {
        let cohort = row.period.expect("retention rows have a period");
        let mut users = match retention.mode {
            RetentionMode::On => row.counters[1..].iter().map(|count| *count as u64).collect(),
            RetentionMode::OnOrAfter => accumulate_from_end(&row.counters[1..], period_count),
        };
        users.resize(period_count, 0);
        let complete_count = match retention.rolling_period {
            // The cohort's last user may start just before its period ends.
            Some(length) => {
                (watermark - get_period_start(retention.interval, &query.timezone, cohort + 1)).div_euclid(length)
            }
            None => i64::from(open_period - cohort),
        };
        RetentionRow {
            group: row.group,
            cohort: get_first_date(retention.interval, cohort),
            cohort_size: row.counters[0] as u64,
            users,
            complete_periods: (complete_count.max(0) as usize).min(period_count),
        }
    });
    QueryResult::Retention { rows: rows.collect(), truncated }
}
