//! Counts users by their number of events in each group, and the converters among them.

use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use userseq_model::query::Frequency;
use userseq_model::{FrequencyRow, Query, QueryResult, Result, Timestamp};

use super::{grow_to, swap_states};
use crate::ScanError;
use crate::analysis::{GroupedAnalysis, Scan};
use crate::control::get_heap_bytes;
use crate::memory::charge_growth;
use crate::scan::simd::prefetch_address;
use crate::scan::{
    BatchScanner, ChunkBuffer, GroupSums, Grouper, Groups, MemoryCheck, Piece, Plan, Reads, Scanner, Selection, User,
    UserBatch,
};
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
    /// The elements of `user_counts` per group.
    bucket_count: usize,
    grouper: Grouper,
    /// Per group: its other users by frequency and, with a conversion, its converters.
    user_counts: Vec<u32>,
    /// Per group: the events of its users beyond `max_frequency` each.
    excess_events: Vec<u64>,
    /// Per group: the events of the current user.
    frequencies: Vec<u32>,
    /// The groups in which the current user has events. Entries from `user_group_count` on are unused.
    user_groups: Vec<u32>,
    user_group_count: usize,
    /// The indexes in `user_counts` of finished users. They are added together, so that their cache misses overlap.
    pending_updates: Vec<usize>,
}

impl FrequencyScanner {
    fn new(plan: &Arc<Plan>, frequency: &Frequency) -> Self {
        let bucket_count = frequency.max_frequency * (1 + usize::from(frequency.conversion.is_some()));
        Self {
            plan: plan.clone(),
            bucket_count,
            max_frequency: frequency.max_frequency,
            has_conversion: frequency.conversion.is_some(),
            grouper: Grouper::for_breakdown(plan, (bucket_count + 3) * size_of::<u32>()),
            user_counts: Vec::new(),
            excess_events: Vec::new(),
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
            let mut add_events = |group: usize, event_count: usize| {
                frequencies[group] += event_count as u32;
                frequencies[group] == event_count as u32
            };
            match event_counts {
                Some(event_counts) => groups.for_each_with(event_counts, |group, event_count| {
                    user_groups[group_count] = group as u32;
                    group_count += usize::from(add_events(group, *event_count as usize));
                }),
                None => groups.update_and_select(add_events, |group| {
                    (user_groups[group_count], group_count) = (group, group_count + 1)
                }),
            }
            *user_group_count = group_count;
        };
        if !grouper.visit_counted_groups(piece, rows.clone(), |groups, counts| add_groups(groups, Some(counts))) {
            piece.for_each_chunk(rows, |chunk| add_groups(grouper.read_groups(chunk), None));
        }
    }

    fn apply_updates(&mut self) {
        let user_counts = &mut self.user_counts[..];
        self.pending_updates.drain(..).for_each(|index| user_counts[index] += 1);
    }
}

impl Scanner for FrequencyScanner {
    type Output = GroupSums;

    fn narrow_batch(&self, batch: &mut UserBatch) {
        batch.narrow_to(EVENTS, &self.plan.range);
    }

    fn prefetch(&self, user: User) {
        user.get_series(EVENTS).prefetch_stream(false);
    }

    fn scan_user(&mut self, user: User) {
        let (width, max_frequency) = (self.bucket_count, self.max_frequency);
        if self.pending_updates.is_empty() {
            self.grouper.align_codes(user.get_series(EVENTS), |left, right| {
                (0..width).for_each(|offset| {
                    swap_states(&mut self.user_counts, left * width + offset, right * width + offset)
                });
                swap_states(&mut self.excess_events, left, right);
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
        let frequencies = &mut self.frequencies[..];
        let user_counts = grow_to(&mut self.user_counts, frequencies.len() * width);
        let excess_events = grow_to(&mut self.excess_events, frequencies.len());
        self.pending_updates.extend(groups.map(|&group| {
            let frequency = std::mem::take(&mut frequencies[group as usize]) as usize;
            if frequency > max_frequency {
                excess_events[group as usize] += (frequency - max_frequency) as u64;
            }
            let index = group as usize * width + offset + max_frequency.min(frequency) - 1;
            prefetch_address(user_counts.as_ptr().wrapping_add(index).cast());
            index
        }));
        if self.pending_updates.len() >= PENDING_UPDATE_COUNT {
            self.apply_updates();
        }
    }

    fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes()
            + get_heap_bytes(&self.user_counts)
            + get_heap_bytes(&self.excess_events)
            + get_heap_bytes(&self.frequencies)
            + get_heap_bytes(&self.user_groups)
            + get_heap_bytes(&self.pending_updates)
    }

    fn finish(mut self, output: &mut GroupSums) {
        self.apply_updates();
        let mut row = Vec::new();
        for (group, user_counts) in self.user_counts.chunks(self.bucket_count).enumerate() {
            let Some(last_index) = user_counts.iter().rposition(|count| *count > 0) else { continue };
            let user_counts = user_counts[..=last_index].iter().map(|count| i128::from(*count));
            let frequencies = (1..=self.max_frequency as i128).cycle();
            let event_count: i128 =
                user_counts.clone().zip(frequencies).map(|(count, frequency)| count * frequency).sum();
            row.splice(.., std::iter::once(event_count + i128::from(self.excess_events[group])).chain(user_counts));
            self.grouper.add_to_sums(group, &row, output);
        }
    }
}

/// Counts most users in flat passes over a batch, and leaves the converters and large grouped users to `scanner`.
#[derive(Clone)]
struct BatchFrequencyScanner {
    scanner: FrequencyScanner,
    /// Per group: the serial number of the latest small user who has events in it, and the number of those.
    latest_users: Vec<(u32, u32)>,
    /// The users of earlier batches.
    user_count: u32,
    users: ChunkBuffer<u32>,
}

impl BatchFrequencyScanner {
    fn add_ungrouped_users(&mut self, batch: &UserBatch) {
        let FrequencyScanner { plan, max_frequency, bucket_count, user_counts, excess_events, .. } = &mut self.scanner;
        let mut frequencies = vec![0; batch.user_count];
        for cursor in batch.selections[EVENTS].as_slice().iter().filter(|cursor| cursor.first_time < plan.range.end) {
            frequencies[cursor.user as usize] += cursor.to_piece().count_matches(cursor.rows());
        }
        let (user_counts, excess_events) = (grow_to(user_counts, *bucket_count), grow_to(excess_events, 1));
        for frequency in batch.users.iter().map(|user| frequencies[*user as usize]) {
            user_counts[frequency.clamp(1, *max_frequency) - 1] += u32::from(frequency > 0);
            excess_events[0] += frequency.saturating_sub(*max_frequency) as u64;
        }
    }

    /// Moves a small user up by one bucket with each event. Returns the other users.
    fn add_small_users(&mut self, batch: &UserBatch) -> Vec<u32> {
        let FrequencyScanner { plan, max_frequency, bucket_count, grouper, user_counts, excess_events, .. } =
            &mut self.scanner;
        let (first_serial, max_frequency, width) = (self.user_count + 1, *max_frequency, *bucket_count);
        self.user_count += batch.user_count as u32;
        batch.visit_small_users(EVENTS, &plan.range, |chunk, row_users| {
            let groups = grouper.read_groups(chunk);
            let latest_users = grow_to(&mut self.latest_users, groups.group_count);
            let (user_counts, excess_events) =
                (grow_to(user_counts, groups.group_count * width), grow_to(excess_events, groups.group_count));
            groups.update_states(
                latest_users,
                chunk.select_values(row_users, &mut self.users),
                |latest, group, user| {
                    let old_frequency = select_unpredictable(latest.0 == first_serial + user, latest.1, 0) as usize;
                    *latest = (first_serial + user, old_frequency as u32 + 1);
                    if old_frequency < max_frequency {
                        user_counts[group * width + old_frequency] += 1;
                        user_counts[group * width + old_frequency.saturating_sub(1)] -= u32::from(old_frequency > 0);
                    } else {
                        excess_events[group] += 1;
                    }
                },
            );
        })
    }
}

impl BatchScanner for BatchFrequencyScanner {
    type Output = GroupSums;

    fn scan_batch(&mut self, mut batch: UserBatch, check_memory: MemoryCheck) -> Result<(), ScanError> {
        self.scanner.narrow_batch(&mut batch);
        let may_convert =
            |user: &mut u32| batch.selections.get(CONVERSION).is_some_and(|cursors| cursors.has_user(*user));
        let mut other_users = Vec::from_iter(batch.users.extract_if(.., may_convert));
        match self.scanner.grouper.is_trivial() {
            true => self.add_ungrouped_users(&batch),
            false => other_users.extend(self.add_small_users(&batch)),
        }
        other_users.sort_unstable();
        batch.users = other_users;
        let own_bytes = get_heap_bytes(&self.latest_users);
        self.scanner.scan_batch(batch, &|byte_count| check_memory(byte_count + own_bytes))
    }

    fn memory_bytes(&self) -> usize {
        Scanner::memory_bytes(&self.scanner) + get_heap_bytes(&self.latest_users)
    }

    fn finish(self, output: &mut GroupSums) {
        Scanner::finish(self.scanner, output);
    }
}

impl GroupedAnalysis for Frequency {
    fn describe_reads(&self, query: &Query) -> Reads {
        let conversions = self.conversion.iter().map(|matcher| Selection::new(matcher, query.range.clone()));
        let events = Selection::new_required(&self.events, query.range.clone());
        Reads { selections: std::iter::once(events).chain(conversions).collect(), ..Reads::default() }
    }

    fn scan(&self, scan: &Scan) -> Result<ScanOutput, ScanError> {
        let (latest_users, user_count, users) = Default::default();
        scan.scan_groups(BatchFrequencyScanner {
            scanner: FrequencyScanner::new(scan.plan, self),
            latest_users,
            user_count,
            users,
        })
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
