//! Computes the chains through the events of one step from those through their successors.

use std::hint::select_unpredictable;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, i64x4};
use userseq_model::Timestamp;

use super::super::lists::{Column, visit_unrolled};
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
        let len = transition.successors.len();
        let (outputs, event_times) = (&mut outputs[..len], &event_times[..len]);
        vectorize(
            #[inline(always)]
            || {
                self.visit_successors(
                    transition,
                    #[inline(always)]
                    |index, times| {
                        let time = event_times[index];
                        outputs[index] = StepTimes::from_fn(|step| times.0[step].min(own_step.0[step].max(time)));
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
        let len = transition.successors.len();
        let (starts, depths, window) = (&starts[..len], &mut depths[..len], i64x4::splat(simd, window));
        self.visit_successors(
            transition,
            #[inline(always)]
            |index, times| {
                let mut count = 0;
                for times in times.0.as_chunks().0 {
                    count +=
                        (i64x4::load_array_ref(simd, times) - window).simd_le(starts[index]).to_bitmask().count_ones();
                }
                depths[index] = count;
            },
        );
        depths.iter_mut().for_each(|depth| *depth += transition.step as u32 + 1);
    }

    /// Returns when the chains through the event `index` first reach `step`.
    #[inline(always)]
    pub fn get_time(&self, index: u32, step: usize) -> Timestamp {
        self.times[index as usize].0[(step - 1) % N]
    }

    /// Passes the index of each event to `visit`, with the times of the chains that it can continue.
    #[inline(always)]
    fn visit_successors(&self, transition: Transition, mut visit: impl FnMut(usize, StepTimes<N>)) {
        let (times, successors) = (&*self.times, transition.successors);
        let Some(deadlines) = transition.deadlines else {
            return visit_unrolled(
                successors.len(),
                #[inline(always)]
                |index| visit(index, times[successors[index] as usize]),
            );
        };
        let entry_times = &self.entry_times[..times.len()];
        for (index, (&successor, &deadline)) in successors.iter().zip(deadlines).enumerate() {
            let (times, entry_times) = (times[successor as usize].0, entry_times[successor as usize].0);
            let select = |step: usize| select_unpredictable(entry_times[step] <= deadline, times[step], UNREACHABLE);
            visit(index, StepTimes::from_fn(select));
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.times.memory_bytes() + self.entry_times.memory_bytes()
    }
}
