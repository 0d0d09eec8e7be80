//! Follows the chains of a funnel whose first steps share a held value, and counts users by that value or not at all.
//!
//! The latest start of a value is then the best one for every later event of that value. So a chain begins at an event of
//! the second step, which [`forward_join`](super::forward_join) or [`start_search`](super::start_search) has linked to
//! its start. Each later held step is joined on the value, and the steps after those are looked up from the chains that
//! remain.

use std::ops::Range;
use std::sync::Arc;

use userseq_model::Timestamp;
use userseq_model::query::UNBOUNDED_RANGE;

use super::super::{grow_to, swap_states};
use super::Steps;
use crate::control::get_heap_bytes;
use crate::scan::{ChunkBuffer, GroupSums, Grouper, NEVER, Plan, Series, SortedRuns, WorkList};

/// The deadline of an event that no start precedes.
pub(super) const NO_START: Timestamp = -NEVER;
pub(super) const MAX_STEPS: usize = 8;
/// A join needs about 100 bytes for each event of the later held steps. A user with more of them is swept instead.
pub(super) const MAX_LISTED_ROWS: usize = 1 << 20;

/// The last event of a chain.
#[derive(Clone, Copy)]
pub(super) struct ChainEnd {
    pub time: Timestamp,
    /// The end of the window of the chain's start.
    pub deadline: Timestamp,
    pub held_group: u32,
}

#[derive(Clone, Copy, Default)]
struct UserCount {
    last_user_number: u32,
    user_count: u32,
}

#[derive(Clone)]
pub(super) struct HeldChains {
    steps: Arc<Steps>,
    plan: Arc<Plan>,
    pub grouper: Grouper,
    /// The chains of one user that have reached the current step, in time order.
    pub chains: Vec<ChainEnd>,
    /// The events of the next held step.
    events: SortedRuns<ChainEnd>,
    /// Per held group: the index of its latest chain plus one. All are 0 between two joins.
    latest_chains: Vec<u32>,
    /// Numbers the users of this thread from 1.
    user_number: u32,
    /// Indexed by step, then group: the users who reach it. The first step is not counted here.
    reached: Vec<Vec<UserCount>>,
    chunk_times: ChunkBuffer<Timestamp>,
}

impl HeldChains {
    pub fn new(plan: &Arc<Plan>, steps: &Arc<Steps>) -> Self {
        Self {
            steps: steps.clone(),
            plan: plan.clone(),
            grouper: Grouper::for_key(plan, (steps.count + 1) * size_of::<UserCount>()),
            chains: Vec::new(),
            events: SortedRuns::default(),
            latest_chains: Vec::new(),
            user_number: 0,
            reached: vec![Vec::new(); steps.count],
            chunk_times: ChunkBuffer::default(),
        }
    }

    /// Calls [`Grouper::align_codes`] between two users. The funnel must be grouped.
    #[inline]
    pub fn align_codes(&mut self, series: Series, mut swap_groups: impl FnMut(usize, usize)) {
        self.grouper.align_codes(series, |left, right| {
            swap_groups(left, right);
            self.reached.iter_mut().for_each(|counts| swap_states(counts, left, right));
        });
    }

    /// Sets `chains` to the events of `series` in `times`, without starts.
    #[inline]
    pub fn list_events(&mut self, series: Series, times: &Range<Timestamp>) {
        self.read_events(series, times);
        self.events.swap_merged(|event| event.time, &mut self.chains);
    }

    #[inline]
    fn read_events(&mut self, series: Series, times: &Range<Timestamp>) {
        for piece in series.pieces {
            piece.for_each_chunk(piece.find_rows(times), |chunk| {
                let groups = self.grouper.read_groups(chunk).as_slice();
                let pairs = chunk.read_timestamps(&mut self.chunk_times).iter().zip(groups);
                self.events.extend(pairs.map(|(&time, &held_group)| ChainEnd { time, deadline: NO_START, held_group }));
            });
            self.events.end_run();
        }
    }

    /// Begins a user whose events of the second step are `chains`. Returns whether any has a start in its window.
    #[inline]
    pub fn count_second_step(&mut self) -> bool {
        self.user_number += 1;
        self.count_chains(1)
    }

    /// Moves the chains on to `step`, whose events are `series`. Returns whether any is left.
    #[inline]
    pub fn count_later_step(&mut self, step: usize, series: Series) -> bool {
        if step < self.steps.held.end {
            self.join_chains(series);
        } else {
            self.extend_chains(series);
        }
        self.count_chains(step)
    }

    /// Replaces the chains by the events of `series`, each with the deadline of the latest chain of its value.
    fn join_chains(&mut self, series: Series) {
        let last_deadline = self.chains.iter().fold(NO_START, |last, chain| last.max(chain.deadline));
        self.read_events(series, &(self.chains[0].time..last_deadline + 1));
        let Self { events, chains, .. } = self;
        let latest_chains = grow_to(&mut self.latest_chains, self.grouper.group_count());
        let mut earlier_chains = chains.iter().zip(1..).peekable();
        for event in events.merge(|event| event.time) {
            while let Some((chain, number)) = earlier_chains.next_if(|(chain, _)| chain.time <= event.time) {
                latest_chains[chain.held_group as usize] = number;
            }
            let index = latest_chains[event.held_group as usize].checked_sub(1);
            event.deadline = index.map_or(NO_START, |index| chains[index as usize].deadline);
        }
        chains.iter().for_each(|chain| latest_chains[chain.held_group as usize] = 0);
        events.swap_merged(|event| event.time, chains);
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
    /// Returns whether there are any.
    #[inline]
    fn count_chains(&mut self, step: usize) -> bool {
        self.chains.update_and_retain(|chain| chain.time <= chain.deadline);
        if self.plan.breakdown.is_empty() {
            grow_to(&mut self.reached[step], 1)[0].user_count += u32::from(!self.chains.is_empty());
        } else {
            let counts = grow_to(&mut self.reached[step], self.grouper.group_count());
            for chain in &self.chains {
                let UserCount { last_user_number, user_count } = &mut counts[chain.held_group as usize];
                *user_count += u32::from(std::mem::replace(last_user_number, self.user_number) < self.user_number);
            }
        }
        !self.chains.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.grouper.memory_bytes()
            + self.reached.iter().map(get_heap_bytes).sum::<usize>()
            + get_heap_bytes(&self.chains)
            + get_heap_bytes(&self.latest_chains)
            + self.events.memory_bytes()
    }

    /// Adds the users at each depth. `start_counts` has those who reach the first step, unless another scanner adds them.
    pub fn finish(self, start_counts: &[u32], output: &mut GroupSums) {
        let grouper = match self.plan.breakdown.is_empty() {
            true => Grouper::for_breakdown(&self.plan, size_of::<u32>()),
            false => self.grouper,
        };
        let mut row = vec![0; self.steps.count];
        for group in 0..start_counts.len().max(self.reached[1].len()) {
            let get_count = |step: usize| self.reached[step].get(group).map_or(0, |count| count.user_count);
            let start_count = start_counts.get(group).copied().unwrap_or(0);
            if start_count > 0 || get_count(1) > 0 {
                row.iter_mut().enumerate().for_each(|(step, counter)| *counter = get_count(step).into());
                row[0] = i128::from(start_count);
                (1..row.len()).for_each(|step| row[step - 1] -= row[step]);
                grouper.add_to_sums(group, &row, output);
            }
        }
    }
}
