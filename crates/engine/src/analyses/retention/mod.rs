//! Counts, per cohort, the users who return in each later period.

mod period_sets;

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};
use userseq_model::query::{Retention, RetentionMode, UNBOUNDED_RANGE};
use userseq_model::{MAX_TIMESTAMP, MIN_TIMESTAMP, Query, QueryResult, Result, RetentionRow, Timestamp};

use self::period_sets::{MAX_SET_PERIODS, PeriodGrid};
use super::{accumulate_from_end, grow_to};
use crate::ScanError;
use crate::analysis::{GroupedAnalysis, Scan};
use crate::calendar::{Calendar, find_ordinal, get_first_date, get_period_start};
use crate::control::get_heap_bytes;
use crate::memory::charge_growth;
use crate::scan::{
    BatchScanner, Bitmap, ChunkBuffer, Cursor, Cursors, EventRef, GroupSums, Grouper, MemoryCheck, Piece, Plan, Probe,
    Probes, Reads, Selection, Series, UserBatch, UserSet, simd,
};
use crate::scan_output::ScanOutput;
use crate::top_groups::{GroupPartial, Ranking};

const START: usize = 0;
const RETURN: usize = 1;
/// With more rows per period than this, one search per period costs less than decoding every row.
const SEARCH_ROWS_PER_PERIOD: usize = 128;
/// Decoding up to this many rows, which are read in storage order, costs less than the cache misses of searches.
const MAX_UNSEARCHED_ROWS: usize = 4096;
/// Counters are updated a word of bits at a time, so this many must follow the first of any update.
const COUNTER_SLACK: usize = u64::BITS as usize;

#[derive(Clone)]
struct RetentionScanner {
    plan: Arc<Plan>,
    mode: RetentionMode,
    rolling_period: Option<i64>,
    /// The number of reported periods that the data can reach, the cohort's own included.
    period_count: usize,
    grouper: Grouper,
    /// Per group: the cohort size, then a count per period. With `on_or_after`, a user counts only in the last one.
    counters: Vec<u32>,
    timestamps: ChunkBuffer<Timestamp>,
    /// Present if the options allow sets of periods to replace the rows of the returns.
    grid: Option<Arc<PeriodGrid>>,
    probes: Probes,
}

/// A user who belongs to a cohort.
struct Member<'a> {
    user: u32,
    start: EventRef<'a>,
    /// The index of the counter of the cohort's own period.
    counts_offset: usize,
}

fn get_calendar(plan: &Plan) -> &Calendar {
    plan.calendar.as_ref().expect("retention reads periods")
}

impl RetentionScanner {
    fn new(plan: &Arc<Plan>, query: &Query, retention: &Retention) -> Self {
        let period_count = (get_calendar(plan).period_count() + 1).min(retention.periods + 1);
        let has_period_sets = retention.mode == RetentionMode::On
            && retention.rolling_period.is_none()
            && period_count <= MAX_SET_PERIODS
            && !plan.may_overlap(START, RETURN);
        let create_grid = |times| PeriodGrid::new(retention.interval, &query.timezone, times, plan.range.start).into();
        Self {
            grid: plan.find_data_times().filter(|_| has_period_sets).map(create_grid),
            probes: Probes::default(),
            plan: plan.clone(),
            mode: retention.mode,
            rolling_period: retention.rolling_period,
            period_count,
            grouper: Grouper::for_breakdown(plan, (period_count + 1) * size_of::<u32>()),
            counters: Vec::new(),
            timestamps: ChunkBuffer::default(),
        }
    }

    /// Adds 1 to the size of the cohort of each of `starts`, and returns the index of the counter of its own period.
    fn add_members(&mut self, starts: &[EventRef]) -> Vec<usize> {
        let mut groups = Vec::new();
        self.grouper.list_groups(starts, &mut groups);
        let add_member = |group: u32| {
            let offset = group as usize * (self.period_count + 1);
            grow_to(&mut self.counters, offset + self.period_count + COUNTER_SLACK)[offset] += 1;
            offset + 1
        };
        groups.into_iter().map(add_member).collect()
    }

    /// Counts `users` from the sets of the periods of their returns. Returns `false` instead if those have none.
    fn count_period_sets(&mut self, users: &UserSet, grid: &PeriodGrid) -> Result<bool, ScanError> {
        let [starts, returns] = [START, RETURN].map(|selection| users.create_finder(selection));
        let Some(sets) = grid.read_sets(&returns)? else { return Ok(false) };
        for words in users.iter_words() {
            let probes = &mut self.probes;
            probes.assign(words, &self.plan.range);
            starts.find_events::<true>(probes);
            probes.users.clone_from(&probes.found_users);
            let members = Bitmap::from(probes.users.clone()).list_indexes();
            let events = Vec::from_iter(members.iter().map(|index| starts.get_event::<true>(probes, *index as usize)));
            let calendar = get_calendar(&self.plan);
            let find_ordinal = |event: &EventRef| calendar.get_ordinal(calendar.find_period(event.time));
            let ordinals = Vec::from_iter(events.iter().map(find_ordinal));
            let occupied = grid.find_returns((&returns, &sets), (&members, &ordinals), probes);
            let (offsets, mask) = (self.add_members(&events), (1 << self.period_count) - 1);
            dispatch!(Level::new(), simd => for (offset, member) in offsets.into_iter().zip(members) {
                add_bits(simd, &mut self.counters[offset..], occupied[member as usize] & mask, self.period_count);
            });
        }
        Ok(true)
    }

    /// Adds 1 to the count of each period in which a member returns. Each pass takes up to 63 periods of one length.
    #[inline(always)]
    fn count_every_return<S: Simd>(&mut self, simd: S, returns: &Cursors, members: &[Member]) {
        let calendar = get_calendar(&self.plan);
        for &Member { user, ref start, counts_offset } in members {
            let (cohort, mut period) = (calendar.find_period(start.time), 0);
            while period < self.period_count {
                let (first_period, equal_count) = match self.rolling_period {
                    Some(length) => {
                        (start.time + period as i64 * length..start.time + (period as i64 + 1) * length, usize::MAX)
                    }
                    None if cohort + period == calendar.period_count() => break,
                    None => (calendar.get_times(cohort + period), calendar.count_equal_periods(cohort + period)),
                };
                let period_count = equal_count.min(self.period_count - period).min(u64::BITS as usize - 1);
                let end_time = first_period.start + (first_period.end - first_period.start) * period_count as i64;
                let (times, mut occupied) = (first_period.start.max(start.time)..end_time, 0);
                // A date that the time zone skipped is an empty period.
                for (_, cursor) in returns.enumerate_user(user, times.end - 1).take_while(|_| !times.is_empty()) {
                    if (cursor.first_time < times.end) & (cursor.last_time >= times.start) {
                        occupied |= find_returns(simd, cursor, start, &times, &first_period, &mut self.timestamps);
                    }
                }
                add_bits(
                    simd,
                    &mut self.counters[counts_offset + period..],
                    occupied & ((1 << period_count) - 1),
                    self.period_count,
                );
                period += period_count;
            }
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

/// Adds each of the first `bit_count` of `bits` to its element of `counts`, which must have [`COUNTER_SLACK`] elements.
#[inline(always)]
fn add_bits<S: Simd>(simd: S, counts: &mut [u32], bits: u64, bit_count: usize) {
    let shifts = u32x16::from_fn(simd, |lane| lane as u32);
    for (index, counts) in counts[..COUNTER_SLACK].as_chunks_mut().0.iter_mut().enumerate().take(bit_count.div_ceil(16))
    {
        let increments = (u32x16::splat(simd, (bits >> (16 * index)) as u32) >> shifts) & 1;
        (u32x16::load_array_ref(simd, counts) + increments).store_array(counts);
    }
}

/// Returns a bit for each of up to 63 periods as long as `first_period`: whether `cursor` has a return in its part of
/// `times`.
#[inline(always)]
fn find_returns<S: Simd>(
    simd: S,
    cursor: &Cursor,
    start: &EventRef,
    times: &Range<Timestamp>,
    first_period: &Range<Timestamp>,
    buffer: &mut ChunkBuffer<Timestamp>,
) -> u64 {
    if cursor.is_unfiltered()
        && cursor.source.type_id != start.source.type_id
        && cursor.rows().len() <= MAX_UNSEARCHED_ROWS
        && let Some(occupied) =
            simd::find_packed_periods(simd, &cursor.source.timestamps, cursor.rows(), times.start, first_period)
    {
        return occupied;
    }
    search_returns(&cursor.to_piece(), start, times.clone(), first_period, buffer)
}

/// Like [`find_returns`], for any piece.
fn search_returns(
    piece: &Piece,
    start: &EventRef,
    mut times: Range<Timestamp>,
    first_period: &Range<Timestamp>,
    buffer: &mut ChunkBuffer<Timestamp>,
) -> u64 {
    let length = first_period.end - first_period.start;
    let (rows, mut occupied) = (piece.find_rows(&times), 0);
    if rows.len() <= SEARCH_ROWS_PER_PERIOD * ((times.end - first_period.start) / length) as usize {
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

    fn has_large_units(&self) -> bool {
        true
    }

    fn scan_set(&mut self, users: UserSet, check_memory: MemoryCheck) -> Result<(), ScanError> {
        match self.grid.clone() {
            Some(grid) if self.count_period_sets(&users, &grid)? => Ok(()),
            _ => self.scan_batches(users, check_memory),
        }
    }

    fn scan_batch(&mut self, mut batch: UserBatch, _: MemoryCheck) -> Result<(), ScanError> {
        let probes = batch.find_first_times(START, &self.plan.range);
        if self.mode == RetentionMode::On
            && (batch.selections[RETURN].is_filtered() || self.plan.may_overlap(START, RETURN))
        {
            batch.selections[RETURN].skip_before(&probes);
        }
        let starts = batch.selections[START].list_found_events(&probes);
        let offsets = self.add_members(&starts);
        let create_member =
            |((probe, start), counts_offset): ((&Probe, _), _)| Member { user: probe.user, start, counts_offset };
        let (members, returns) =
            (Vec::from_iter(probes.iter().zip(starts).zip(offsets).map(create_member)), &batch.selections[RETURN]);
        if self.mode == RetentionMode::On {
            dispatch!(Level::new(), simd => self.count_every_return(simd, returns, &members));
        } else {
            let mut pieces = Vec::new();
            for Member { user, start, counts_offset } in members {
                pieces.clear();
                pieces.extend(returns.iter_pieces(user));
                self.count_last_return(Series { pieces: &pieces }, &start, counts_offset);
            }
        }
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes() + get_heap_bytes(&self.counters) + self.probes.memory_bytes()
    }

    fn finish(self, output: &mut GroupSums) {
        self.grouper.add_rows_to_sums(&self.counters, self.period_count + 1, output);
    }
}

impl GroupedAnalysis for Retention {
    fn describe_reads(&self, query: &Query) -> Reads {
        let start = Selection::new_required(&self.start, query.range.clone());
        let returning = Selection::new(&self.returning, query.range.start..UNBOUNDED_RANGE.end);
        Reads {
            selections: vec![start, returning],
            interval: Some(self.interval),
            later_period_count: self.periods,
            ..Reads::default()
        }
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        scan.scan_groups(RetentionScanner::new(scan.plan, scan.request.query(), self))
    }

    fn list_rankings(&self) -> Vec<Ranking> {
        vec![Ranking::by_sum(0..1)]
    }

    fn build_result(&self, query: &Query, partial: GroupPartial, complete_until: Timestamp) -> Result<QueryResult> {
        let table = partial.groups;
        let period_count = self.periods + 1;
        let complete_until = complete_until.clamp(MIN_TIMESTAMP, MAX_TIMESTAMP);
        let open_period = find_ordinal(self.interval, &query.timezone, complete_until);
        let (rows, truncated) = table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters[0]));
        charge_growth(rows.len() * period_count * size_of::<u64>());
        let rows = rows.into_iter().map(|row| {
            let cohort = row.period.expect("retention rows have a period");
            let mut users = match self.mode {
                RetentionMode::On => row.counters[1..].iter().map(|count| *count as u64).collect(),
                RetentionMode::OnOrAfter => accumulate_from_end(&row.counters[1..], period_count),
            };
            users.resize(period_count, 0);
            let complete_count = match self.rolling_period {
                // The cohort's last user may start just before its period ends.
                Some(length) => {
                    (complete_until - get_period_start(self.interval, &query.timezone, cohort + 1)).div_euclid(length)
                }
                None => i64::from(open_period - cohort),
            };
            RetentionRow {
                group: row.group,
                cohort: get_first_date(self.interval, cohort),
                cohort_size: row.counters[0] as u64,
                users,
                complete_periods: (complete_count.max(0) as usize).min(period_count),
                open: false,
                partial: false,
            }
        });
        Ok(QueryResult::Retention { rows: rows.collect(), truncated })
    }
}
