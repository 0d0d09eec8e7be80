//! Counts users by their number of events in each group, and the converters among them.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use userseq_model::query::Frequency;
use userseq_model::{FrequencyRow, Query, QueryResult, Result, Timestamp};

use super::{grow_to, swap_states};
use crate::ScanError;
use crate::analysis::{GroupedAnalysis, Scan};
use crate::control::get_heap_bytes;
use crate::memory::charge_growth;
use crate::scan::simd::prefetch_elements;
use crate::scan::{Batch, GroupSums, Grouper, Groups, Piece, Plan, Reads, Scanner, Selection, User};
use crate::scan_output::ScanOutput;
use crate::top_groups::{GroupPartial, Ranking};

const EVENTS: usize = 0;
const CONVERSION: usize = 1;
const PENDING_UPDATE_COUNT: usize = 256;

/// A group's counters are its events, its other users by frequency, and its converters by frequency.
fn count_counters(max_frequency: usize) -> usize {
    1 + 2 * max_frequency
}

#[derive(Clone)]
struct FrequencyScanner {
    plan: Arc<Plan>,
    max_frequency: usize,
    has_conversion: bool,
    grouper: Grouper,
    counters: Vec<u64>,
    /// Per group: the events of the current user.
    frequencies: Vec<u32>,
    /// The groups in which the current user has events. Entries from `user_group_count` on are unused.
    user_groups: Vec<u32>,
    user_group_count: usize,
    /// Of finished users: the index of a group's counters, that of the bucket, and the frequency. They are added
    /// together, so that their cache misses overlap.
    pending_updates: Vec<(usize, usize, u32)>,
}

impl FrequencyScanner {
    fn new(plan: &Arc<Plan>, frequency: &Frequency) -> Self {
        Self {
            plan: plan.clone(),
            max_frequency: frequency.max_frequency,
            has_conversion: frequency.conversion.is_some(),
            grouper: Grouper::for_breakdown(plan, count_counters(frequency.max_frequency) * size_of::<u64>()),
            counters: Vec::new(),
            frequencies: Vec::new(),
            user_groups: Vec::new(),
            user_group_count: 0,
            pending_updates: Vec::new(),
        }
    }

    fn add_rows(&mut self, piece: &Piece, rows: Range<usize>) {
        let Self { grouper, frequencies, user_groups, user_group_count, .. } = self;
        let mut add_groups = |groups: Groups, event_counts: Option<&[u32]>| {
            let frequencies = grow_to(frequencies, groups.group_count);
            let (user_groups, mut group_count) = (grow_to(user_groups, groups.group_count + 1), *user_group_count);
            groups.prefetch_states(frequencies);
            let mut add_events = |group: usize, event_count: u32| {
                user_groups[group_count] = group as u32;
                group_count += usize::from(frequencies[group] == 0);
                frequencies[group] += event_count;
            };
            match event_counts {
                Some(event_counts) => groups.for_each_with(event_counts.iter().copied(), add_events),
                None => groups.for_each_counted(|group, event_count| add_events(group, event_count as u32)),
            }
            *user_group_count = group_count;
        };
        if !grouper.visit_counted_groups(piece, rows.clone(), |groups, counts| add_groups(groups, Some(counts))) {
            piece.for_each_chunk(rows, |chunk| add_groups(grouper.read_groups(chunk), None));
        }
    }

    fn apply_updates(&mut self) {
        let counters = grow_to(&mut self.counters, self.frequencies.len() * count_counters(self.max_frequency));
        prefetch_elements(counters, self.pending_updates.iter().flat_map(|(row, bucket, _)| [*row, *bucket]));
        for (row, bucket, frequency) in self.pending_updates.drain(..) {
            counters[row] += u64::from(frequency);
            counters[bucket] += 1;
        }
    }
}

impl Scanner for FrequencyScanner {
    type Output = GroupSums;

    fn narrow_batch(&self, batch: &mut Batch) {
        batch.narrow_to(EVENTS, &self.plan.range);
    }

    fn prefetch(&self, user: User) {
        user.get_series(EVENTS).prefetch_stream(false);
    }

    fn scan_user(&mut self, user: User) {
        let width = count_counters(self.max_frequency);
        if self.pending_updates.is_empty() {
            self.grouper.renumber_dense_groups(|left, right| {
                (0..width)
                    .for_each(|offset| swap_states(&mut self.counters, left * width + offset, right * width + offset));
            });
        }
        let range = self.plan.range.clone();
        let conversion = self.has_conversion.then(|| user.get_series(CONVERSION).find_first(range.clone())).flatten();
        for piece in user.get_series(EVENTS).pieces {
            let end =
                conversion.map_or_else(|| piece.seek(range.end), |event| piece.seek_event(&event, Ordering::is_lt));
            self.add_rows(piece, piece.seek(range.start)..end.min(piece.rows().end));
        }
        let offset = usize::from(conversion.is_some()) * self.max_frequency;
        let groups = self.user_groups[..std::mem::take(&mut self.user_group_count)].iter();
        self.pending_updates.extend(groups.map(|&group| {
            let (row, frequency) = (group as usize * width, std::mem::take(&mut self.frequencies[group as usize]));
            (row, row + offset + self.max_frequency.min(frequency as usize), frequency)
        }));
        if self.pending_updates.len() >= PENDING_UPDATE_COUNT {
            self.apply_updates();
        }
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes()
            + get_heap_bytes(&self.counters)
            + get_heap_bytes(&self.frequencies)
            + get_heap_bytes(&self.user_groups)
            + get_heap_bytes(&self.pending_updates)
    }

    fn finish(mut self, output: &mut GroupSums) {
        self.apply_updates();
        self.grouper.add_rows_to_sums(&self.counters, count_counters(self.max_frequency), output);
    }
}

impl GroupedAnalysis for Frequency {
    fn describe_reads(&self, query: &Query) -> Reads {
        let conversions = self.conversion.iter().map(|matcher| Selection::new(matcher, query.range.clone()));
        let events = Selection::new_required(&self.events, query.range.clone());
        Reads { selections: std::iter::once(events).chain(conversions).collect(), ..Reads::default() }
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        scan.scan_groups(FrequencyScanner::new(scan.plan, self))
    }

    fn list_rankings(&self) -> Vec<Ranking> {
        vec![Ranking::by_sum(1..count_counters(self.max_frequency))]
    }

    fn build_result(&self, query: &Query, partial: GroupPartial, _: Timestamp) -> Result<QueryResult> {
        let mut table = partial.groups;
        let max_frequency = self.max_frequency;
        if query.breakdown.is_empty() {
            table.ensure_total_row(count_counters(max_frequency));
        }
        let (rows, truncated) =
            table.rank_rows(&query.breakdown, query.limit, |counters| Some(counters[1..].iter().sum()));
        charge_growth(rows.len() * count_counters(max_frequency) * size_of::<u64>());
        let rows = rows.into_iter().map(|row| {
            let get_count = |index: usize| row.counters.get(index).map_or(0, |count| *count as u64);
            let converters: Vec<u64> = (1..=max_frequency).map(|index| get_count(max_frequency + index)).collect();
            let users: Vec<u64> =
                (1..).zip(&converters).map(|(index, converter_count)| get_count(index) + converter_count).collect();
            let converters = self.conversion.as_ref().map(|_| converters);
            FrequencyRow { group: row.group, reach: users.iter().sum(), events: get_count(0), users, converters }
        });
        Ok(QueryResult::Frequency { rows: rows.collect(), truncated })
    }
}
