//! Computes the chains through the events of one step from those through their successors.

use std::hint::select_unpredictable;

use fearless_simd::{Level, Simd, dispatch};
use userseq_model::Timestamp;

use super::super::lists::Column;
use super::finish_times::{StepTimes, UNREACHABLE};
use crate::scan::simd::vectorize;

/// The move from one step to the next. Each slice has one element per event of the first.
#[derive(Clone, Copy)]
pub(super) struct Transition<'a> {
    pub step: usize,
    pub successors: &'a [u32],
    /// The latest time of the next step, if the move has a limit or an exclusion.
    pub deadlines: Option<&'a [Timestamp]>,
}

/// The chains through the events of one step. A last row, which reaches no step, stands for a missing event.
#[derive(Clone, Default)]
pub(super) struct StepChains<const N: usize> {
    /// Per event: when its chains first reach each step but the first.
    times: Column<StepTimes<N>>,
    /// For each of those times, when its chain enters the step. Only a move with deadlines needs it.
    entry_times: Column<StepTimes<N>>,
}

impl<const N: usize> StepChains<N> {
    /// Becomes the chains of a step that has no events.
    pub fn clear(&mut self) {
        self.times.reset(1)[0] = StepTimes::default();
    }

    /// Makes each row the best of the chains through its own event and those after it. `links` leads from an event to
    /// the next of its held value, if the values must be equal.
    pub fn accumulate(&mut self, event_times: &[Timestamp], links: Option<&[u32]>, has_deadlines: bool) {
        let len = event_times.len();
        let (times, entry_times) =
            (&mut self.times[..=len], self.entry_times.reset(if has_deadlines { len + 1 } else { 0 }));
        vectorize(
            #[inline(always)]
            || {
                let (mut best, mut best_entries) = (StepTimes::<N>::default(), StepTimes::<N>::default());
                for index in (0..len).rev() {
                    if let Some(link) = links.map(|links| links[index] as usize) {
                        (best, best_entries) =
                            (times[link], if has_deadlines { entry_times[link] } else { best_entries });
                    }
                    // With deadlines, a chain that enters earlier reaches no step later.
                    if has_deadlines {
                        let (own, time) = (times[index].0, event_times[index]);
                        let select =
                            |step: usize| select_unpredictable(own[step] == UNREACHABLE, best_entries.0[step], time);
                        best_entries = StepTimes::from_fn(select);
                        entry_times[index] = best_entries;
                    }
                    best = best.min(&times[index]);
                    times[index] = best;
                }
            },
        );
    }

    /// Sets `outputs` to the chains through the events of the previous step, which are at `event_times`.
    pub fn extend_chains(&self, transition: Transition, event_times: &[Timestamp], outputs: &mut Self) {
        let own_step =
            StepTimes::<N>::from_fn(|step| if step + 1 == transition.step { Timestamp::MIN } else { UNREACHABLE });
        let outputs = outputs.times.reset(event_times.len() + 1);
        outputs[event_times.len()] = StepTimes::default();
        let items = outputs.iter_mut().zip(event_times);
        vectorize(
            #[inline(always)]
            || {
                self.visit_successors(
                    transition,
                    items,
                    #[inline(always)]
                    |(output, time), times| {
                        *output = StepTimes::from_fn(|step| times.0[step].min(own_step.0[step].max(*time)))
                    },
                )
            },
        );
    }

    /// Sets `depths` to those of the chains from `starts` through the events of the previous step, taking the step of
    /// those events for granted.
    pub fn compute_depths(&self, transition: Transition, starts: &[Timestamp], window: i64, depths: &mut [u32]) {
        dispatch!(Level::new(), simd => self.count_steps(simd, transition, starts, window, depths));
    }

    #[inline(always)]
    fn count_steps<S: Simd>(&self, simd: S, transition: Transition, starts: &[i64], window: i64, depths: &mut [u32]) {
        self.visit_successors(
            transition,
            depths.iter_mut().zip(starts),
            #[inline(always)]
            |(depth, start), times| {
                *depth = (transition.step + 1 + times.count_in_vectors(simd, start + window)) as u32
            },
        );
    }

    /// Sets `finishes` to when the chains through `successors` first reach `last_step`, whatever the deadlines.
    pub fn list_finishes(&self, successors: &[u32], last_step: usize, finishes: &mut Column<Timestamp>) {
        let times = &*self.times;
        finishes.assign(successors.iter().map(|successor| times[*successor as usize].0[(last_step - 1) % N]));
    }

    /// Passes each of `items` to `visit`, with the times of the chains that its event can continue.
    #[inline(always)]
    fn visit_successors<T>(
        &self,
        Transition { successors, deadlines, .. }: Transition,
        items: impl Iterator<Item = T>,
        mut visit: impl FnMut(T, StepTimes<N>),
    ) {
        let (times, items) = (&*self.times, items.zip(successors));
        let Some(deadlines) = deadlines else {
            for (item, successor) in items {
                visit(item, times[*successor as usize]);
            }
            return;
        };
        let entry_times = &self.entry_times[..times.len()];
        for ((item, &successor), &deadline) in items.zip(deadlines) {
            let (times, entry_times) = (times[successor as usize].0, entry_times[successor as usize].0);
            let select = |step: usize| select_unpredictable(entry_times[step] <= deadline, times[step], UNREACHABLE);
            visit(item, StepTimes::from_fn(select));
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.times.memory_bytes() + self.entry_times.memory_bytes()
    }
}
