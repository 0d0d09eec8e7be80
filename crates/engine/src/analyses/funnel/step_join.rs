//! Joins the events of one step to those of the next, backward in time.

use std::hint::select_unpredictable;

use userseq_model::Timestamp;

use super::super::grow_to;
use super::event_lists::EventList;
use super::finish_times::{StepTimes, UNREACHABLE};
use crate::control::get_heap_bytes;

/// The move from one step to the next.
pub(super) struct Transition<'a, const N: usize> {
    pub step: usize,
    pub events: &'a EventList,
    pub next_events: &'a EventList,
    /// For each of `next_events`: when the chains through it first reach each step.
    pub next_times: &'a [StepTimes<N>],
    /// For each of `events`: the latest time of the next step. It is empty if the move has no limit or exclusion.
    pub deadlines: &'a [Timestamp],
    /// The least time between the two events: 1 if they could otherwise be the same, and else 0.
    pub min_gap: i64,
    /// If the steps share the held value: a bound on its groups.
    pub value_count: Option<usize>,
    /// Whether the earliest event of the next step has the best chains.
    pub is_earliest_best: bool,
}

#[derive(Clone, Default)]
pub(super) struct StepJoin<const N: usize> {
    /// Per held value: its index in `chains`. That is 0, whose chains stay empty, unless the next step has the value.
    slots: Vec<u32>,
    chains: Vec<OpenChains<N>>,
}

/// The best chains through the events of the next step that the pass has seen.
#[derive(Clone, Copy, Default)]
struct OpenChains<const N: usize> {
    times: StepTimes<N>,
    /// For each of `times`, when its chain enters the next step. Only a move with deadlines keeps it.
    entry_times: StepTimes<N>,
}

impl<const N: usize> OpenChains<N> {
    #[inline(always)]
    fn add_event(&mut self, transition: &Transition<N>, index: usize) {
        let (time, times) = (transition.next_events.times[index], &transition.next_times[index]);
        if !transition.deadlines.is_empty() {
            let select = |step: usize, new, old| select_unpredictable(times.0[step] == UNREACHABLE, old, new);
            self.entry_times = StepTimes::from_fn(|step| select(step, time, self.entry_times.0[step]));
            self.times = StepTimes::from_fn(|step| select(step, times.0[step], self.times.0[step]));
        } else if transition.is_earliest_best {
            self.times = *times;
        } else {
            self.times = self.times.min(times);
        }
    }

    #[inline(always)]
    fn get_times(&self, deadline: Option<&Timestamp>) -> StepTimes<N> {
        let Some(&deadline) = deadline else { return self.times };
        let is_open = |step: usize| self.entry_times.0[step] <= deadline;
        StepTimes::from_fn(|step| select_unpredictable(is_open(step), self.times.0[step], UNREACHABLE))
    }
}

impl<const N: usize> StepJoin<N> {
    /// Passes to `visit` the index of each event of the step, and when the chains through it first reach each step.
    #[inline(always)]
    pub fn join_steps(&mut self, transition: &Transition<N>, mut visit: impl FnMut(usize, StepTimes<N>)) {
        let Transition { events, next_events, deadlines, min_gap, .. } = *transition;
        let own_step_mask =
            StepTimes::<N>::from_fn(|step| if step == transition.step { Timestamp::MIN } else { UNREACHABLE });
        let add_own_step = |times: StepTimes<N>, time: Timestamp| {
            StepTimes::from_fn(|step| times.0[step].min(own_step_mask.0[step].max(time)))
        };
        let (next_times, mut next_count) = (&next_events.times[..], next_events.len());
        let Some(value_count) = transition.value_count else {
            let mut chains = OpenChains::default();
            for (index, &time) in events.times.iter().enumerate().rev() {
                while next_count > 0 && next_times[next_count - 1] >= time + min_gap {
                    next_count -= 1;
                    chains.add_event(transition, next_count);
                }
                visit(index, add_own_step(chains.get_times(deadlines.get(index)), time));
            }
            return;
        };
        let (slots, mut slot_count) = (grow_to(&mut self.slots, value_count), 1);
        for slot in next_events.values.iter().map(|value| *value as usize) {
            let is_new = slots[slot] == 0;
            slots[slot] = select_unpredictable(is_new, slot_count, slots[slot]);
            slot_count += u32::from(is_new);
        }
        self.chains.clear();
        let chains = grow_to(&mut self.chains, slot_count as usize);
        for (index, (&time, &value)) in events.times.iter().zip(&events.values).enumerate().rev() {
            while next_count > 0 && next_times[next_count - 1] >= time + min_gap {
                next_count -= 1;
                chains[slots[next_events.values[next_count] as usize] as usize].add_event(transition, next_count);
            }
            visit(index, add_own_step(chains[slots[value as usize] as usize].get_times(deadlines.get(index)), time));
        }
        next_events.values.iter().for_each(|value| slots[*value as usize] = 0);
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.slots) + get_heap_bytes(&self.chains)
    }
}
