//! Finds the best chain through every event of the breakdown step, with a few flat passes per step.
//!
//! It computes what the [`sweep`](super::sweep) does, several times faster, since it never merges the steps into one
//! list. In exchange it holds a user's events in memory, and cannot decide which steps tied events fill if they compete
//! for three or more steps that do not all have the same matcher.

use std::hint::select_unpredictable;
use std::ops::Range;

use userseq_model::Timestamp;

use super::super::lists::{Column, Columns, EventList, visit_unrolled};
use super::Steps;
use super::counts::{ChainColumns, FunnelCounts};
use super::latest_starts::NO_START;
use super::start_ranges::{MIN_STARTS_PER_EVENT, StartRanges};
use super::step_join::{StepChains, Transition};
use super::step_lists::StepLists;
use super::successors::{Linker, check_ties};
use crate::scan::User;
use crate::scan::simd::vectorize;

/// Takes sequential funnels of up to `N` steps after the first.
#[derive(Clone, Default)]
pub(super) struct StepPasses<const N: usize> {
    linker: Linker,
    ranges: StartRanges,
    exclusions: EventList,
    /// Those of the step after the current one, and a buffer for the current one's.
    chains: [StepChains<N>; 2],
    /// Per number of events of the previous step: the start and the time of the last of them that a chain reaches.
    reached: Column<(Timestamp, Timestamp)>,
    // The others have one element per event of the current step.
    /// The latest start that leads to it. It is unused for the first step.
    starts: Column<Timestamp>,
    /// The earliest time of the previous step, or the latest of the next.
    bounds: Column<Timestamp>,
    successors: Column<u32>,
    ranks: Column<u32>,
    depths: Column<u32>,
    /// Whether the last call of [`Linker::link_step`] returned true.
    has_unequal_ties: bool,
}

impl<const N: usize> StepPasses<N> {
    /// Records the chains in `lists`, which reach the breakdown step. Returns `None`, having recorded nothing, if
    /// `user` needs the sweep.
    pub fn add_chains(
        &mut self,
        steps: &Steps,
        user: User,
        lists: &mut StepLists,
        counts: &mut FunnelCounts,
    ) -> Option<()> {
        for step in 1..=steps.breakdown_step {
            self.find_starts(steps, user, lists, step)?;
        }
        self.chains[0].clear();
        self.has_unequal_ties = false;
        for step in (steps.breakdown_step..lists.max_depth).rev() {
            if step == 0
                && lists.max_depth > 1
                && !(counts.has_durations() || steps.may_repeat_event[1] || steps.continues_hold(1))
                && lists.count_events(1) * MIN_STARTS_PER_EVENT <= lists.count_events(0)
            {
                self.find_min_times(steps, user, lists, 1);
                self.ranges.add_chains((steps, lists), &self.bounds, &self.chains[0], counts);
                return Some(());
            }
            let has_deadlines = self.link_step(steps, user, lists, step)?;
            let times = &lists.get_list(step).times[..lists.count_events(step)];
            let deadlines = has_deadlines.then_some(&*self.bounds);
            let (transition, [next_chains, chains]) =
                (Transition { step, successors: &self.successors, deadlines }, &mut self.chains);
            if step > steps.breakdown_step {
                next_chains.extend_chains(transition, times, chains);
                self.chains.swap(0, 1);
            } else {
                let starts = if step == 0 { times } else { &self.starts };
                next_chains.compute_depths(transition, starts, steps.window, self.depths.reset(times.len()));
            }
        }
        self.count_chains(steps, lists, counts);
        Some(())
    }

    /// Records the chains of `depths`.
    fn count_chains(&mut self, steps: &Steps, lists: &StepLists, counts: &mut FunnelCounts) {
        let (Self { chains, starts, successors, ranks, depths, .. }, step) = (self, steps.breakdown_step);
        let events = lists.get_list(step);
        if step > 0 {
            let chains = depths.iter_mut().zip(&**starts).zip(&*events.times);
            chains.for_each(|((depth, start), time)| *depth *= u32::from(*time <= start + steps.window));
        }
        let repeats_list = step + 1 < lists.max_depth && lists.repeats_list(step + 1);
        let has_ties = (repeats_list || counts.has_durations()) && events.has_ties();
        // Tied events of one list and value are interchangeable, so each has the chain of the first.
        if repeats_list && has_ties {
            let times = events.times.get_padded();
            ranks.assign(successors.iter().copied());
            for (index, next_index) in ranks.iter().map(|next_index| *next_index as usize).enumerate() {
                if times[index] == times[next_index] && next_index < depths.len() {
                    (depths[next_index], successors[next_index]) = (depths[index], successors[index]);
                }
            }
        }
        let get_finish = |index: usize| chains[0].get_time(successors[index], steps.count - 1);
        let (groups, starts) = (events.groups.get_padded(), &events.times);
        counts.add_user(ChainColumns { groups, depths, starts, get_finish, has_unordered_finishes: has_ties });
    }

    /// Sets `successors` for `step`, and prepares the chains of the next step. Returns whether `bounds` has deadlines.
    fn link_step(&mut self, steps: &Steps, user: User, lists: &mut StepLists, step: usize) -> Option<bool> {
        if step + 1 == lists.max_depth {
            self.successors.reset(lists.count_events(step)).fill(0);
            return Some(false);
        }
        let has_unequal_ties = self.linker.link_step(steps, lists, step, &mut self.successors)?;
        let is_earliest_best = !std::mem::replace(&mut self.has_unequal_ties, has_unequal_ties)
            && step >= steps.held.start
            && !(step + 2..lists.max_depth).any(|step| steps.restricts_entry(step));
        let has_deadlines = steps.restricts_entry(step + 1);
        if has_deadlines {
            self.find_deadlines(steps, user, lists, step);
        }
        let next_events = lists.get_list(step + 1);
        if is_earliest_best {
            if has_deadlines {
                let (times, end) = (next_events.times.get_padded(), next_events.len() as u32);
                let (deadlines, successors) = (&self.bounds[..self.successors.len()], &mut *self.successors);
                visit_unrolled(successors.len(), |index| {
                    let is_open = times[successors[index] as usize] <= deadlines[index];
                    successors[index] = select_unpredictable(is_open, successors[index], end);
                });
            }
            return Some(false);
        }
        let is_held = steps.continues_hold(step + 1);
        if is_held {
            self.linker.link_equal_values(lists, step + 1, &mut self.ranks);
        }
        self.chains[0].accumulate(&next_events.times, is_held.then_some(&self.ranks), has_deadlines);
        Some(has_deadlines)
    }

    /// Sets `bounds` to the latest time at which each event of `step` can move to the next step.
    fn find_deadlines(&mut self, steps: &Steps, user: User, lists: &mut StepLists, step: usize) {
        let (limit, count) = (steps.limits[step + 1].unwrap_or(steps.window), lists.count_events(step));
        let times = &lists.get_list(step).times[..count];
        vectorize(
            #[inline(always)]
            || self.bounds.assign(times.iter().map(|time| time + limit)),
        );
        if self.read_exclusions(steps, user, lists, step, times[0] + 1..times[count - 1] + limit) {
            self.exclusions.rank_events(lists.get_list(step), count, 1, &mut self.ranks);
            let (exclusions, ranks) = (self.exclusions.times.get_padded(), &self.ranks[..count]);
            let deadlines = &mut self.bounds[..count];
            visit_unrolled(count, |index| deadlines[index] = exclusions[ranks[index] as usize].min(deadlines[index]));
        }
    }

    /// Reads the exclusions after `step` in `times`, and returns whether there are any.
    fn read_exclusions(
        &mut self,
        steps: &Steps,
        user: User,
        lists: &mut StepLists,
        step: usize,
        times: Range<Timestamp>,
    ) -> bool {
        let series = steps.get_exclusions(user, step);
        !series.has_no_rows() && {
            lists.reader.read_list(series, &times, Columns::default(), &mut self.exclusions);
            self.exclusions.len() > 0
        }
    }

    /// Sets `bounds` to the earliest time of the previous step from which a chain can move to each event of `step`.
    fn find_min_times(&mut self, steps: &Steps, user: User, lists: &mut StepLists, step: usize) {
        let limit = steps.limits[step].map_or(steps.window, |limit| limit.min(steps.window));
        let count = lists.count_events(step);
        self.bounds.assign(lists.get_list(step).times.iter().map(|time| time - limit));
        if self.read_exclusions(steps, user, lists, step - 1, self.bounds[0]..self.bounds[count - 1] + limit) {
            self.exclusions.rank_events(lists.get_list(step), count, 0, &mut self.ranks);
            for (bound, rank) in self.bounds.iter_mut().zip(&*self.ranks) {
                let exclusion = self.exclusions.times.get((*rank as usize).wrapping_sub(1));
                *bound = exclusion.map_or(*bound, |time| *time.max(bound));
            }
        }
    }

    /// Sets `starts` for `step`, given those of the step before it.
    fn find_starts(&mut self, steps: &Steps, user: User, lists: &mut StepLists, step: usize) -> Option<()> {
        self.find_min_times(steps, user, lists, step);
        let (previous, count) = (lists.get_list(step - 1), lists.count_events(step));
        let may_be_own = steps.may_repeat_event[step] && !lists.has_unique_times(step);
        let is_pair = may_be_own && steps.is_overlapping_pair(step);
        let includes_ties = is_pair || !steps.may_repeat_event[step];
        previous.rank_events(lists.get_list(step), count, includes_ties.into(), &mut self.ranks);
        if is_pair {
            let [get_previous_id, get_id] = [step - 1, step].map(|step| lists.build_identifier(step));
            for (index, rank) in self.ranks.iter_mut().enumerate() {
                *rank -= u32::from((*rank > 0) & (get_previous_id(rank.saturating_sub(1) as usize) == get_id(index)));
            }
        } else if may_be_own {
            check_ties::<false>(lists, [step, step - 1], &mut self.ranks)?;
        }
        let previous_times = &previous.times[..lists.count_events(step - 1)];
        if step == 1 {
            self.starts.assign(self.bounds.iter().zip(&*self.ranks).map(|(bound, rank)| {
                let start = previous_times.get(previous_times.len().min(*rank as usize).wrapping_sub(1));
                start.copied().filter(|start| start >= bound).unwrap_or(NO_START)
            }));
            return Some(());
        }
        let (reached, mut last) = (self.reached.reset(previous_times.len() + 1), (NO_START, NO_START));
        reached[0] = last;
        for ((output, &start), &time) in reached[1..].iter_mut().zip(&*self.starts).zip(previous_times) {
            last = (last.0.max(start), select_unpredictable(start == NO_START, last.1, time));
            *output = last;
        }
        self.starts.assign(self.bounds.iter().zip(&*self.ranks).map(|(bound, rank)| {
            let (start, time) = reached[previous_times.len().min(*rank as usize)];
            select_unpredictable(time >= *bound, start, NO_START)
        }));
        Some(())
    }

    pub fn memory_bytes(&self) -> usize {
        self.linker.memory_bytes()
            + self.ranges.memory_bytes()
            + self.exclusions.memory_bytes()
            + self.chains.iter().map(StepChains::memory_bytes).sum::<usize>()
            + self.reached.memory_bytes()
            + [&self.starts, &self.bounds].into_iter().map(Column::memory_bytes).sum::<usize>()
            + [&self.successors, &self.ranks, &self.depths].into_iter().map(Column::memory_bytes).sum::<usize>()
    }
}
