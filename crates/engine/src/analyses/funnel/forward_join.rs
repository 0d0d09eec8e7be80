//! Funnels whose first steps share a held value, grouped by that value or not at all.
//!
//! The latest start of a value is then the best one for every later event of that value. So a forward pass over one
//! step remembers the latest start of each value, and pauses at each event of the next step to hand it over. The
//! steps after the held ones are looked up from the chains that remain.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::{Funnel, UNBOUNDED_RANGE};

use super::super::{grow_to, swap_states};
use super::Steps;
use super::scanner::FunnelScanner;
use super::start_stamps::StartStamps;
use super::strategy::Strategy;
use crate::control::get_heap_bytes;
use crate::scan::{Batch, ChunkBuffer, GroupSums, Grouper, Piece, Plan, Scanner, Series, SortedRuns, User};

/// The deadline of an event that no start precedes.
const NO_START: Timestamp = Timestamp::MIN;

pub(super) const MAX_STEPS: usize = 8;
/// The join needs about 100 bytes for each event of the later held steps. A user with more of them is swept instead.
const MAX_LISTED_ROWS: usize = 1 << 20;

/// The last event of a chain.
#[derive(Clone, Copy)]
struct ChainEnd {
    time: Timestamp,
    /// The end of the window of the chain's start.
    deadline: Timestamp,
    held_group: u32,
}

#[derive(Clone)]
pub(crate) struct ForwardJoinScanner {
    steps: Arc<Steps>,
    plan: Arc<Plan>,
    held_grouper: Grouper,
    latest: StartStamps,
    /// Numbers the users of this thread from 1.
    user_number: u32,
    /// Per step and held group: the last user who reached the step, and the number of users. Step 0 is in `latest`.
    reached: Vec<Vec<(u32, u32)>>,
    /// Per depth from 0: the users who reach it and no more, with any value.
    depth_counts: Vec<u32>,
    /// The chains that have reached the current step, in time order.
    chains: Vec<ChainEnd>,
    /// The events of the next held step.
    events: SortedRuns<ChainEnd>,
    /// Per event of one chunk: the number of starts before it, and then the stamp of its start.
    pauses: Vec<u32>,
    chunk_stamps: ChunkBuffer<u32>,
    chunk_times: ChunkBuffer<Timestamp>,
    funnel: Arc<Funnel>,
    /// Created for the first user who exceeds [`MAX_LISTED_ROWS`].
    sweep_scanner: Option<Box<FunnelScanner<MAX_STEPS>>>,
}

impl ForwardJoinScanner {
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel) -> Self {
        let steps = Steps::new(plan, funnel);
        Self {
            plan: plan.clone(),
            held_grouper: Grouper::for_key(plan, (steps.count + 1) * size_of::<u64>()),
            latest: StartStamps::default(),
            user_number: 0,
            reached: vec![Vec::new(); steps.count],
            depth_counts: vec![0; steps.count + 1],
            chains: Vec::new(),
            events: SortedRuns::default(),
            pauses: Vec::new(),
            chunk_stamps: ChunkBuffer::default(),
            chunk_times: ChunkBuffer::default(),
            funnel: Arc::new(funnel.clone()),
            sweep_scanner: None,
            steps: Arc::new(steps),
        }
    }

    /// Sets `events` to those of `series` in `times`.
    #[inline]
    fn list_events(&mut self, series: Series, times: &Range<Timestamp>) {
        self.events.clear();
        for piece in series.pieces {
            piece.for_each_chunk(piece.find_rows(times), |chunk| {
                let groups = self.held_grouper.read_groups(chunk).as_slice();
                let pairs = chunk.read_timestamps(&mut self.chunk_times).iter().zip(groups);
                self.events.extend(pairs.map(|(&time, &held_group)| ChainEnd { time, deadline: NO_START, held_group }));
            });
            self.events.end_run();
        }
        self.latest.grow(self.held_grouper.group_count());
    }

    /// Counts the starts of `piece` in `times`, and links `events` to them.
    #[inline]
    fn join_piece(&mut self, piece: &Piece, times: &Range<Timestamp>) {
        let Self { steps, held_grouper, latest, events, pauses, chunk_stamps, chunk_times, .. } = self;
        let (events, rows, window) = (events.merge(|event| event.time), piece.find_rows(times), steps.window);
        let (first_stamp, timestamps) = (latest.begin_pass(rows.len()), piece.source.timestamps);
        let link = |event: &mut ChainEnd, stamp: u32| {
            let deadline = timestamps.get(rows.start + stamp.saturating_sub(first_stamp) as usize).wrapping_add(window);
            event.deadline = event.deadline.max(select_unpredictable(stamp >= first_stamp, deadline, NO_START));
        };
        let mut index = events.partition_point(|event| event.time < piece.first_time);
        piece.for_each_chunk(rows.clone(), |chunk| {
            let (groups, times) = (held_grouper.read_groups(chunk), chunk.read_raw_times(chunk_times));
            let stamps = chunk.read_rows(first_stamp.wrapping_sub(rows.start as u32), chunk_stamps);
            let last_time = times.get_last_time();
            let event_count = events[index..].partition_point(|event| event.time < last_time);
            let (events, pauses) =
                (&mut events[index..][..event_count], &mut grow_to(pauses, event_count)[..event_count]);
            times.count_until(events, |event| event.time, pauses);
            latest.grow(groups.group_count);
            latest.join_starts((groups.as_slice(), stamps), events.iter().map(|event| event.held_group), pauses);
            events.iter_mut().zip(pauses).for_each(|(event, stamp)| link(event, *stamp));
            index += event_count;
        });
        for event in events[index..].iter_mut().take_while(|event| event.time <= piece.last_time + window) {
            link(event, latest.get_stamp(event.held_group));
        }
    }

    /// Links `events` to the starts of `user` in `start_times`.
    #[inline]
    fn join_starts(&mut self, user: User, start_times: &Range<Timestamp>) {
        self.latest.begin_user(user.get_series(0).estimate_events());
        user.get_series(0).pieces.iter().for_each(|piece| self.join_piece(piece, start_times));
        self.latest.end_user();
    }

    /// Links `events` to the starts of `chains`.
    fn join_chains(&mut self) {
        let Self { latest, events, chains, .. } = self;
        let first_stamp = latest.begin_pass(chains.len());
        let mut earlier_chains = chains.iter().zip(first_stamp..).peekable();
        for event in events.merge(|event| event.time) {
            while let Some((chain, stamp)) = earlier_chains.next_if(|(chain, _)| chain.time <= event.time) {
                latest.set_stamp(chain.held_group, stamp);
            }
            let index = latest.get_stamp(event.held_group).checked_sub(first_stamp);
            event.deadline = index.map_or(NO_START, |index| chains[index as usize].deadline);
        }
    }

    /// Moves each chain to the first event of `series` that is not before its end.
    #[inline]
    fn extend_chains(&mut self, series: Series) {
        let mut next_time = Timestamp::MIN;
        for index in 0..self.chains.len() {
            if next_time < self.chains[index].time {
                let Some(event) = series.find_first(self.chains[index].time..UNBOUNDED_RANGE.end) else {
                    return self.chains.truncate(index);
                };
                next_time = event.time;
            }
            self.chains[index].time = next_time;
        }
    }

    /// Drops the chains that have left their window, and counts the user at `step` in the groups of the others.
    #[inline]
    fn count_chains(&mut self, step: usize) {
        let mut len = 0;
        for index in 0..self.chains.len() {
            let chain = self.chains[index];
            self.chains[len] = chain;
            len += usize::from(chain.time <= chain.deadline);
        }
        self.chains.truncate(len);
        if !self.plan.breakdown.is_empty() {
            let reached = grow_to(&mut self.reached[step], self.held_grouper.group_count());
            for chain in &self.chains {
                let (last_user_number, user_count) = &mut reached[chain.held_group as usize];
                *user_count += u32::from(std::mem::replace(last_user_number, self.user_number) < self.user_number);
            }
        }
    }

    /// Returns the depth of `user`, whose starts lie in `start_times`, taking for granted that there is one.
    #[inline]
    fn find_depth(&mut self, user: User, start_times: Range<Timestamp>) -> usize {
        let mut times = start_times.start..start_times.end + self.steps.window;
        for step in 1..self.steps.count {
            let series = user.get_series(step);
            if step < self.steps.held.end {
                self.list_events(series, &times);
                if step > 1 {
                    self.join_chains();
                } else if !(self.plan.breakdown.is_empty() && self.events.as_slice().is_empty()) {
                    self.join_starts(user, &start_times);
                }
                self.events.swap_merged(|event| event.time, &mut self.chains);
            } else {
                self.extend_chains(series);
            }
            self.count_chains(step);
            let Some(first_chain) = self.chains.first() else { return step };
            times.start = first_chain.time;
        }
        self.steps.count
    }
}

impl Scanner for ForwardJoinScanner {
    type Output = GroupSums;

    fn narrow_batch(&self, batch: &mut Batch) {
        batch.narrow_to(0, &self.steps.start_times);
    }

    fn prefetch(&self, user: User) {
        user.get_series(0).prefetch_stream(true);
    }

    fn scan_user(&mut self, user: User) {
        if user.get_union(1..self.steps.held.end).count_rows() > MAX_LISTED_ROWS {
            let create_scanner = || Box::new(FunnelScanner::new(&self.plan, &self.funnel, Strategy::General));
            return self.sweep_scanner.get_or_insert_with(create_scanner).scan_user(user);
        }
        let (starts, range) = (user.get_series(0), &self.steps.start_times);
        let Some(first_start) = starts.find_first(range.clone()) else { return };
        let end_time = starts.pieces.iter().fold(range.start, |end, piece| end.max(piece.last_time + 1)).min(range.end);
        self.held_grouper.align_codes(starts, |left, right| {
            self.latest.swap_groups(left, right);
            self.reached.iter_mut().for_each(|reached| swap_states(reached, left, right));
        });
        self.user_number += 1;
        let depth = self.find_depth(user, first_start.time..end_time);
        self.depth_counts[depth] += 1;
    }

    fn memory_bytes(&self) -> usize {
        self.held_grouper.memory_bytes()
            + self.latest.memory_bytes()
            + self.reached.iter().map(get_heap_bytes).sum::<usize>()
            + get_heap_bytes(&self.chains)
            + self.events.memory_bytes()
            + get_heap_bytes(&self.pauses)
            + self.sweep_scanner.as_ref().map_or(0, |scanner| scanner.memory_bytes())
    }

    fn finish(self, output: &mut GroupSums) {
        self.sweep_scanner.into_iter().for_each(|scanner| scanner.finish(output));
        if self.plan.breakdown.is_empty() {
            let grouper = Grouper::for_breakdown(&self.plan, size_of::<u32>());
            return grouper.add_rows_to_sums(&self.depth_counts[1..], self.steps.count, output);
        }
        let mut row = Vec::new();
        for (group, start_count) in self.latest.user_counts.iter().enumerate().filter(|(_, count)| **count > 0) {
            row.splice(
                ..,
                self.reached.iter().map(|reached| reached.get(group).map_or(0, |(_, count)| (*count).into())),
            );
            row[0] = i128::from(*start_count);
            (1..row.len()).for_each(|step| row[step - 1] -= row[step]);
            self.held_grouper.add_to_sums(group, &row, output);
        }
    }
}
