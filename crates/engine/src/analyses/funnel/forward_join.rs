//! Funnels whose first steps share a held value, grouped by that value or not at all.
//!
//! The latest start of a value is then the best one for every later event of that value. So a forward pass over one
//! step remembers the latest start of each value, and pauses at each event of the next step to hand it over. The
//! steps after the held ones are looked up from the chains that remain.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::{Attempts, Funnel, StepOrder, UNBOUNDED_RANGE};

use super::super::{grow_to, swap_states};
use super::Steps;
use crate::control::get_heap_bytes;
use crate::scan::{Batch, ChunkBuffer, GroupSums, Grouper, Piece, Plan, Scanner, Series, SortedRuns, User, rank_times};

/// The deadline of an event that no start precedes.
const NO_START: Timestamp = Timestamp::MIN;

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
    latest: LatestStarts,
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
    ranks: Vec<u32>,
    chunk_times: ChunkBuffer<Timestamp>,
}

/// The latest start of each held group in one pass.
///
/// Each pass shifts its times above those of all earlier passes, so that `stamps` never needs clearing.
#[derive(Clone)]
struct LatestStarts {
    stamps: Vec<i64>,
    /// Per held group: the users who have a start.
    user_counts: Vec<u32>,
    /// The stamps of the current pass.
    pass_stamps: Range<i64>,
    /// The difference between a stamp of the current pass and its time.
    shift: i64,
    /// The first stamp of the current user.
    user_stamp: i64,
}

impl LatestStarts {
    /// Begins a pass over starts from `first_time` to `last_time`.
    #[inline]
    fn begin_pass(&mut self, first_time: Timestamp, last_time: Timestamp) {
        if self.pass_stamps.end > i64::MAX / 2 {
            self.stamps.iter_mut().for_each(|stamp| *stamp = i64::from(*stamp >= self.user_stamp));
            (self.user_stamp, self.pass_stamps.end) = (1, 2);
        }
        self.shift = self.pass_stamps.end - first_time;
        self.pass_stamps = self.pass_stamps.end..last_time + self.shift + 1;
    }

    /// Returns a function that gives an event the deadline of the start with a stamp, if that is an improvement.
    #[inline(always)]
    fn build_linker(&self, window: i64) -> impl Fn(&mut ChainEnd, i64) + use<> {
        let (first_stamp, offset) = (self.pass_stamps.start, window - self.shift);
        move |event, stamp| {
            let deadline = std::hint::select_unpredictable(stamp >= first_stamp, stamp + offset, NO_START);
            event.deadline = event.deadline.max(deadline);
        }
    }

    /// Passes over starts with `groups` and `times`. Each of `events` follows as many of them as its rank says.
    #[inline(never)]
    fn join_starts(
        &mut self,
        groups: &[u32],
        times: &[Timestamp],
        events: &mut [ChainEnd],
        ranks: &[u32],
        window: i64,
    ) {
        let (link, shift, user_stamp) = (self.build_linker(window), self.shift, self.user_stamp as u64);
        let (user_counts, stamps) = (&mut self.user_counts[..self.stamps.len()], &mut self.stamps[..]);
        let mut add_starts = |indexes: Range<usize>, stamps: &mut [i64]| {
            for (group, time) in groups[indexes.clone()].iter().zip(&times[indexes]) {
                let previous_stamp = std::mem::replace(&mut stamps[*group as usize], time + shift);
                user_counts[*group as usize] += u32::from((previous_stamp as u64) < user_stamp);
            }
        };
        let mut index = 0;
        for (event, rank) in events.iter_mut().zip(ranks) {
            add_starts(index..*rank as usize, stamps);
            link(event, stamps[event.held_group as usize]);
            index = *rank as usize;
        }
        add_starts(index..groups.len(), stamps);
    }

    #[inline]
    fn grow(&mut self, group_count: usize) {
        grow_to(&mut self.stamps, group_count);
        grow_to(&mut self.user_counts, group_count);
    }
}

impl ForwardJoinScanner {
    /// Returns `None` if the funnel needs another algorithm.
    pub fn new(plan: &Arc<Plan>, funnel: &Funnel) -> Option<Self> {
        let (steps, key) = (Steps::new(plan, funnel), plan.key.as_ref()?);
        let is_supported = steps.held.start == 0
            && (funnel.order, funnel.attempts) == (StepOrder::Sequential, Attempts::All)
            && funnel.breakdown_step_index == 0
            && funnel.step_limits.iter().all(Option::is_none)
            && funnel.time_to_convert.is_none()
            && funnel.exclusions.is_empty()
            && !steps.overlaps_other.contains(&true)
            && plan.calendar.is_none()
            && plan.breakdown.len() <= 1
            && plan.breakdown.iter().all(|field| field.is_same_field(key));
        is_supported.then(|| Self {
            plan: plan.clone(),
            held_grouper: Grouper::for_key(plan, (steps.count + 1) * size_of::<u64>()),
            latest: LatestStarts {
                stamps: Vec::new(),
                user_counts: Vec::new(),
                pass_stamps: 1..1,
                shift: 0,
                user_stamp: 1,
            },
            user_number: 0,
            reached: vec![Vec::new(); steps.count],
            depth_counts: vec![0; steps.count + 1],
            chains: Vec::new(),
            events: SortedRuns::default(),
            ranks: Vec::new(),
            chunk_times: ChunkBuffer::default(),
            steps: Arc::new(steps),
        })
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
        let Self { steps, held_grouper, latest, events, ranks, chunk_times, .. } = self;
        let events = events.merge(|event| event.time);
        let mut index = events.partition_point(|event| event.time < piece.first_time);
        latest.begin_pass(piece.first_time, piece.last_time);
        piece.for_each_chunk(piece.find_rows(times), |chunk| {
            let (groups, times) = (held_grouper.read_groups(chunk), chunk.read_timestamps(chunk_times));
            let event_count = events[index..].partition_point(|event| event.time < times[times.len() - 1]);
            let (events, ranks) = (&mut events[index..][..event_count], grow_to(ranks, event_count));
            rank_times(times, events, |event| event.time + 1, ranks);
            latest.grow(groups.group_count);
            latest.join_starts(groups.as_slice(), times, events, ranks, steps.window);
            index += event_count;
        });
        let link = latest.build_linker(steps.window);
        for event in events[index..].iter_mut().take_while(|event| event.time <= piece.last_time + steps.window) {
            link(event, latest.stamps[event.held_group as usize]);
        }
    }

    /// Links `events` to the starts of `chains`, which lie in `start_times`.
    fn join_chains(&mut self, start_times: &Range<Timestamp>) {
        let Self { steps, latest, events, chains, .. } = self;
        latest.begin_pass(start_times.start, start_times.end);
        let (link, mut chains) = (latest.build_linker(steps.window), chains.iter().peekable());
        for event in events.merge(|event| event.time) {
            while let Some(chain) = chains.next_if(|chain| chain.time <= event.time) {
                latest.stamps[chain.held_group as usize] = chain.deadline - steps.window + latest.shift;
            }
            link(event, latest.stamps[event.held_group as usize]);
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
                    self.join_chains(&start_times);
                } else if !(self.plan.breakdown.is_empty() && self.events.as_slice().is_empty()) {
                    user.get_series(0).pieces.iter().for_each(|piece| self.join_piece(piece, &start_times));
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
        user.get_series(0).prefetch_stream(&self.steps.start_times, true);
    }

    fn scan_user(&mut self, user: User) {
        let (starts, range) = (user.get_series(0), &self.steps.start_times);
        let Some(first_start) = starts.find_first(range.clone()) else { return };
        let end_time = starts.pieces.iter().fold(range.start, |end, piece| end.max(piece.last_time + 1)).min(range.end);
        self.held_grouper.align_codes(starts, |left, right| {
            swap_states(&mut self.latest.user_counts, left, right);
            self.reached.iter_mut().for_each(|reached| swap_states(reached, left, right));
        });
        self.user_number += 1;
        self.latest.user_stamp = self.latest.pass_stamps.end;
        let depth = self.find_depth(user, first_start.time..end_time);
        self.depth_counts[depth] += 1;
    }

    fn memory_bytes(&self) -> usize {
        self.held_grouper.memory_bytes()
            + get_heap_bytes(&self.latest.stamps)
            + get_heap_bytes(&self.latest.user_counts)
            + self.reached.iter().map(get_heap_bytes).sum::<usize>()
            + get_heap_bytes(&self.chains)
            + self.events.memory_bytes()
            + get_heap_bytes(&self.ranks)
    }

    fn finish(self, output: &mut GroupSums) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_counts_once_when_the_stamps_restart_between_pieces() {
        let end = i64::MAX / 2;
        let mut latest = LatestStarts {
            stamps: vec![7; 2],
            user_counts: vec![0; 2],
            pass_stamps: 0..end,
            shift: 0,
            user_stamp: end,
        };
        let mut events = [0, 1].map(|held_group| ChainEnd { time: 5, deadline: NO_START, held_group });
        latest.begin_pass(1, 1);
        latest.join_starts(&[0], &[1], &mut [], &[], 10);
        latest.begin_pass(3, 9);
        latest.join_starts(&[1, 0], &[3, 9], &mut events, &[1, 1], 10);
        assert_eq!((latest.user_stamp, latest.user_counts), (1, vec![1, 1]));
        assert_eq!(events.map(|event| event.deadline), [NO_START, 13]);
    }
}
