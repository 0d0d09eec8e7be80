//! Finds the best chain through every event of the breakdown step, with one flat pass per step.
//!
//! It computes what the [`sweep`](super::sweep) does, several times faster, since it never merges the steps into one
//! list. In exchange it holds a user's events in memory, and cannot decide which steps tied events fill if they compete.

use userseq_model::Timestamp;

use super::super::grow_to;
use super::Steps;
use super::counts::{ChainColumns, FunnelCounts};
use super::event_lists::{Columns, EventList, ListReader, fits_lists, has_ties};
use super::finish_times::StepTimes;
use super::held_starts::find_held_starts;
use super::latest_starts::NO_START;
use super::step_join::{Depths, StepJoin, Transition};
use crate::control::get_heap_bytes;
use crate::scan::{EventRef, Groups, Piece, User, WorkList, rank_times};

/// A step is reduced to the successors of the previous step's events if it has this many events for each of them.
const MIN_EVENTS_PER_SUCCESSOR: usize = 4;

/// Takes sequential funnels of up to `N` steps.
#[derive(Clone)]
pub(super) struct StepPasses<const N: usize> {
    reader: ListReader,
    /// Indexed by step.
    lists: Vec<EventList>,
    exclusions: EventList,
    join: StepJoin<N>,
    /// Per event of the current step, and of the next one.
    step_times: [Vec<StepTimes<N>>; 2],
    /// Per event of the current step: the latest start that leads to it. It is unused for the first step.
    starts: Vec<Timestamp>,
    /// Per event of the current step: the earliest time of the previous step, or the latest of the next.
    bounds: Vec<Timestamp>,
    ranks: Vec<u32>,
    depths: Vec<u32>,
    finishes: Vec<Timestamp>,
    has_durations: bool,
}

impl<const N: usize> StepPasses<N> {
    pub fn new(reader: ListReader, steps: &Steps, has_durations: bool) -> Self {
        let (exclusions, join, step_times, starts, bounds, ranks, depths, finishes) = Default::default();
        let lists = vec![EventList::default(); steps.count];
        Self { reader, lists, exclusions, join, step_times, starts, bounds, ranks, depths, finishes, has_durations }
    }

    /// Records the chains of `user`: all of them, or those from `only_start`. Returns false, having recorded nothing,
    /// if the user needs the sweep.
    pub fn add_chains(
        &mut self,
        steps: &Steps,
        user: User,
        only_start: Option<EventRef>,
        counts: &mut FunnelCounts,
    ) -> bool {
        if !fits_lists(steps, user) || (only_start.is_none() && is_sweep_cheaper(steps, user, counts)) {
            return false;
        }
        let Some(max_depth) = self.read_lists(steps, user, only_start, counts) else { return false };
        if max_depth > steps.breakdown_step {
            (1..=steps.breakdown_step).for_each(|step| self.find_starts(steps, user, step));
            (steps.breakdown_step..max_depth).rev().for_each(|step| self.join_step(steps, user, step, max_depth));
            let events = &self.lists[steps.breakdown_step];
            let groups = Groups::new(&events.groups, counts.grouper.group_count());
            let (depths, starts, finishes) = (&self.depths[..events.len()], &events.times[..], &self.finishes[..]);
            counts.add_chains(ChainColumns { groups, depths, starts, finishes });
        }
        true
    }

    /// Reads the events of each step until one has none, and returns the number of steps that have some. Returns `None`
    /// if distinct events of one timestamp may compete for steps.
    fn read_lists(
        &mut self,
        steps: &Steps,
        user: User,
        only_start: Option<EventRef>,
        counts: &mut FunnelCounts,
    ) -> Option<usize> {
        let (mut times, mut held_starts, mut has_ids) = (steps.start_times.clone(), Vec::new(), false);
        let has_held_starts = steps.omits_first_step && find_held_starts(steps, user, &mut held_starts).is_some();
        for step in 0..steps.count {
            let (earlier_lists, [list, ..]) = self.lists.split_at_mut(step) else {
                unreachable!("each step has a list")
            };
            let compares_ids = std::mem::replace(
                &mut has_ids,
                needs_event_ids(steps, user, step + 1, step > 0 || only_start.is_none()),
            );
            if steps.held.contains(&step) && !has_held_starts && step == steps.held.start {
                // No state outlives a user, so the held values can be renumbered freely.
                self.reader.held_grouper.align_codes(steps.get_series(user, step), |_, _| {});
            }
            let columns = Columns {
                has_ids: compares_ids || has_ids,
                has_values: steps.held.contains(&step),
                grouper: (step == steps.breakdown_step).then_some(&mut counts.grouper),
            };
            match only_start.filter(|_| step == 0) {
                Some(start) => self.reader.read_events(std::iter::once(start), columns, list),
                None if step == 0 && has_held_starts => {
                    // The event of the second step has the start's value, and so its group.
                    let starts = held_starts.iter().map(|&(time, event)| EventRef { time, ..event });
                    self.reader.read_events(starts, columns, list)
                }
                None => self.reader.read_list(steps.get_series(user, step), &times, columns, list),
            }
            let (Some(&first_time), Some(&last_time)) = (list.times.first(), list.times.last()) else {
                return Some(step);
            };
            times = first_time..if step == 0 { last_time + steps.window + 1 } else { times.end };
            if steps.may_repeat_event[step..].iter().take(2).any(|may_repeat| *may_repeat) && has_ties(&list.times) {
                return None;
            }
            let Some(previous) = earlier_lists.last() else { continue };
            let is_first_best = !steps.held.contains(&step) && !steps.restricts_entry(step + 1);
            if step > steps.breakdown_step && is_first_best && previous.len() * MIN_EVENTS_PER_SUCCESSOR < list.len() {
                list_successors(previous, list, steps.may_repeat_event[step], &mut self.ranks);
                self.reader.retain_indexes(list, &self.ranks);
            }
            if compares_ids && has_distinct_tied_events(previous, list) {
                return None;
            }
        }
        Some(steps.count)
    }

    /// Sets `starts` for `step`, given those of the step before it.
    fn find_starts(&mut self, steps: &Steps, user: User, step: usize) {
        let [previous, events] = self.lists.get_disjoint_mut([step - 1, step]).expect("the steps differ");
        if step > 1 {
            let mut starts = self.starts.iter();
            previous.times.update_and_retain(|_| starts.next() != Some(&NO_START));
            self.starts.update_and_retain(|start| *start != NO_START);
        }
        let (limit, min_gap) = (steps.limits[step].unwrap_or(steps.window), i64::from(steps.may_repeat_event[step]));
        let ranks = &mut grow_to(&mut self.ranks, events.len())[..events.len()];
        self.bounds.clear();
        self.bounds.extend(events.times.iter().map(|time| time - limit));
        if !steps.exclusions[step - 1].is_empty() {
            let times = self.bounds[0]..events.times[events.len() - 1];
            self.reader.read_list(
                steps.get_exclusions(user, step - 1),
                &times,
                Columns::default(),
                &mut self.exclusions,
            );
            rank_sorted_times(&self.exclusions.times, &events.times, 0, ranks);
            for (bound, rank) in self.bounds.iter_mut().zip(&*ranks) {
                *bound =
                    self.exclusions.times.get((*rank as usize).wrapping_sub(1)).map_or(*bound, |time| *time.max(bound));
            }
        }
        rank_sorted_times(&previous.times, &events.times, 1 - min_gap, ranks);
        let starts = if step > 1 { &self.starts } else { &previous.times };
        for (bound, rank) in self.bounds.iter_mut().zip(&*ranks) {
            let index = (*rank as usize).wrapping_sub(1);
            *bound = if previous.times.get(index).is_some_and(|time| time >= bound) { starts[index] } else { NO_START };
        }
        std::mem::swap(&mut self.starts, &mut self.bounds);
    }

    /// Sets `bounds` to the latest time at which each event of `step` can move to the next step.
    fn find_deadlines(&mut self, steps: &Steps, user: User, step: usize) {
        let (events, limit) = (&self.lists[step].times, steps.limits[step + 1].unwrap_or(steps.window));
        self.bounds.extend(events.iter().map(|time| time + limit));
        if !steps.exclusions[step].is_empty() {
            let times = events[0] + 1..events[events.len() - 1] + limit;
            self.reader.read_list(steps.get_exclusions(user, step), &times, Columns::default(), &mut self.exclusions);
            let (mut exclusions, mut next_time) = (self.exclusions.times.iter(), Timestamp::MIN);
            for (time, deadline) in events.iter().zip(&mut self.bounds) {
                while next_time <= *time {
                    next_time = exclusions.next().copied().unwrap_or(Timestamp::MAX);
                }
                *deadline = next_time.min(*deadline);
            }
        }
    }

    /// Computes the times of the chains through each event of `step` or, for the breakdown step, their depths.
    fn join_step(&mut self, steps: &Steps, user: User, step: usize, max_depth: usize) {
        let has_next_step = step + 1 < max_depth;
        self.bounds.clear();
        if has_next_step && steps.restricts_entry(step + 1) {
            self.find_deadlines(steps, user, step);
        }
        self.step_times.swap(0, 1);
        let Self {
            step_times: [step_times, next_times], join, lists, bounds, reader, starts, depths, finishes, ..
        } = self;
        let (events, no_events) = (&lists[step], EventList::default());
        let is_held = has_next_step && steps.continues_hold(step + 1);
        let transition = Transition {
            step,
            events,
            next_events: if has_next_step { &lists[step + 1] } else { &no_events },
            next_times,
            deadlines: (!bounds.is_empty()).then_some(bounds),
            min_gap: i64::from(has_next_step && steps.may_repeat_event[step + 1]),
            window: steps.window,
            value_count: is_held.then(|| reader.held_grouper.group_count()),
            is_earliest_best: step >= steps.held.start
                && !(step + 2..max_depth).any(|step| steps.restricts_entry(step)),
        };
        if step > steps.breakdown_step {
            return join.compute_times(&transition, grow_to(step_times, events.len()));
        }
        let starts = if step == 0 { &events.times[..] } else { &starts[..events.len()] };
        let depths = &mut grow_to(depths, starts.len())[..starts.len()];
        let finishes = if self.has_durations { grow_to(finishes, starts.len()) } else { &mut [] };
        let (window, last_step) = (steps.window, steps.count - 1);
        join.compute_depths(&transition, Depths { starts, depths, finishes, last_step });
        if step > 0 {
            let chains = depths.iter_mut().zip(starts).zip(&events.times);
            chains.for_each(|((depth, start), time)| *depth *= u32::from(*time <= start + window));
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.reader.memory_bytes()
            + self.lists.iter().chain([&self.exclusions]).map(EventList::memory_bytes).sum::<usize>()
            + self.join.memory_bytes()
            + self.step_times.iter().map(get_heap_bytes).sum::<usize>()
            + [&self.starts, &self.bounds, &self.finishes].into_iter().map(get_heap_bytes).sum::<usize>()
            + get_heap_bytes(&self.ranks)
            + get_heap_bytes(&self.depths)
    }
}

/// The sweep gives a depth to whole ranges of starts. With many groups that is faster than one depth per start, if
/// the other events are few.
fn is_sweep_cheaper(steps: &Steps, user: User, counts: &FunnelCounts) -> bool {
    const MIN_STARTS_PER_SWEPT_EVENT: usize = 16;
    let has_bulk_starts = steps.held.is_empty() && steps.breakdown_step == 0 && !steps.overlaps_other[0];
    let swept_count = user.get_union(1..steps.roles.len()).count_rows();
    has_bulk_starts
        && counts.grouper.group_count() > u32::BITS as usize
        && swept_count * MIN_STARTS_PER_SWEPT_EVENT < user.get_series(0).count_rows()
}

/// Returns whether only their ids tell if events of one time at `step` and the step before it are the same event.
/// If the events of one step include those of the other, it is enough that they have no ties.
fn needs_event_ids(steps: &Steps, user: User, step: usize, is_previous_whole: bool) -> bool {
    let includes = |outer: usize, inner: usize| {
        let outer_pieces = steps.get_series(user, outer).pieces.iter().filter(|piece| piece.is_unfiltered());
        let is_included =
            |piece: &Piece| outer_pieces.clone().any(|outer| outer.source.section_id == piece.source.section_id);
        steps.get_series(user, inner).pieces.iter().all(is_included)
    };
    steps.may_repeat_event.get(step) == Some(&true)
        && steps.selections[step] != steps.selections[step - 1]
        && !includes(step, step - 1)
        && !(is_previous_whole && includes(step - 1, step))
}

/// Sets each of `ranks` to the number of `times` below its element of the ascending `targets` plus `offset`.
fn rank_sorted_times(times: &[Timestamp], targets: &[Timestamp], offset: i64, ranks: &mut [u32]) {
    if targets.len() * MIN_EVENTS_PER_SUCCESSOR < times.len() {
        return rank_times(times, targets, |target| target + offset, ranks);
    }
    let mut count = 0;
    for (target, rank) in targets.iter().zip(ranks) {
        while times.get(count).is_some_and(|time| *time < target + offset) {
            count += 1;
        }
        *rank = count as u32;
    }
}

/// Returns whether an event of `previous` has the time of another event in `events`, whose times are distinct.
fn has_distinct_tied_events(previous: &EventList, events: &EventList) -> bool {
    let (mut previous_index, mut index, mut is_found) = (0, 0, false);
    while let (Some(previous_time), Some(time)) = (previous.times.get(previous_index), events.times.get(index)) {
        is_found |= (previous_time == time) & (previous.ids[previous_index] != events.ids[index]);
        previous_index += usize::from(previous_time <= time);
        index += usize::from(previous_time > time);
    }
    is_found
}

/// Sets `indexes` to those of the `events` that are the first at or after an event of `previous` and, if they
/// `may_be_same`, also the first after it.
fn list_successors(previous: &EventList, events: &EventList, may_be_same: bool, indexes: &mut Vec<u32>) {
    indexes.resize(previous.len(), 0);
    rank_times(&events.times, &previous.times, |time| *time, indexes);
    if may_be_same {
        indexes.extend_from_within(..);
        for (offset, time) in previous.times.iter().enumerate() {
            let index = indexes[previous.len() + offset];
            indexes[2 * offset] = index;
            indexes[2 * offset + 1] = index + u32::from(events.times.get(index as usize) == Some(time));
        }
    }
    let mut end = 0;
    indexes.update_and_retain(|index| {
        let is_new = (*index >= end) & ((*index as usize) < events.len());
        end = end.max(*index + 1);
        is_new
    });
}
