//! What the backward sweep knows about the events that it has passed.

use std::hint::select_unpredictable;

use userseq_model::Timestamp;

use super::super::grow_to;
use super::Steps;
use super::counts::Chain;
use super::items::Item;
use super::steps::{StepSet, iter_steps};
use crate::control::get_heap_bytes;
use crate::scan::simd::vectorize;

/// The time of a step that no chain reaches. A window can be subtracted from it, and it stays unreachable.
pub(super) const UNREACHABLE: Timestamp = i64::MAX;

/// A time per step. `N` is at least the number of steps; a fixed size turns the loops over it into vector operations.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub(super) struct StepTimes<const N: usize>(pub [Timestamp; N]);

impl<const N: usize> Default for StepTimes<N> {
    fn default() -> Self {
        Self([UNREACHABLE; N])
    }
}

impl<const N: usize> StepTimes<N> {
    #[inline(always)]
    pub fn from_fn(get_time: impl Fn(usize) -> Timestamp) -> Self {
        let mut times = [0; N];
        for (step, time) in times.iter_mut().enumerate() {
            *time = get_time(step);
        }
        Self(times)
    }

    #[inline(always)]
    pub fn min(&self, other: &Self) -> Self {
        Self::from_fn(|step| self.0[step].min(other.0[step]))
    }

    /// Returns the number of times up to `max_time`.
    #[inline(always)]
    pub fn count_until(&self, max_time: Timestamp) -> usize {
        self.0.iter().map(|time| usize::from(*time <= max_time)).sum()
    }

    /// Returns the chain from `start` that has those of these times that lie in its window.
    #[inline(always)]
    pub fn build_chain(&self, steps: &Steps, start: Timestamp) -> Chain {
        Chain { depth: self.count_until(start + steps.window), start, finish: self.0[steps.count - 1] }
    }
}

/// For each step, the earliest time at which a chain that enters at that step can reach each later step.
///
/// A step that shares the held value with the one before it has one such row per value; others have a single row.
#[derive(Clone)]
pub(super) struct FinishTimes<const N: usize> {
    /// One per step, and one for the end of the funnel.
    steps: Vec<StepState<N>>,
    rows: Vec<StepTimes<N>>,
    /// For each time in `rows`, the time at which its chain enters. It is kept only if `has_restrictions`.
    entry_times: Vec<StepTimes<N>>,
    has_restrictions: bool,
    /// Whether the chain that enters a row earliest is always the best, so that it replaces the others.
    is_earliest_best: bool,
    rows_per_value: usize,
}

#[derive(Clone)]
struct StepState<const N: usize> {
    /// The least time for the steps before this one, and the greatest for the others.
    earlier_step_mask: StepTimes<N>,
    first_row: usize,
    row_stride: usize,
    limit: i64,
    /// The earliest exclusion before this step that the sweep has passed.
    exclusion_time: Timestamp,
}

impl<const N: usize> FinishTimes<N> {
    pub fn new(steps: &Steps) -> Self {
        let rows_per_value = steps.held.len().saturating_sub(1);
        let has_restrictions = (0..steps.count).any(|step| steps.restricts_entry(step));
        let build_state = |step: usize| StepState {
            earlier_step_mask: StepTimes::from_fn(|other| if other < step { Timestamp::MIN } else { UNREACHABLE }),
            first_row: if steps.continues_hold(step) { steps.count + step - steps.held.start } else { step },
            row_stride: if steps.continues_hold(step) { rows_per_value } else { 0 },
            limit: steps.limits.get(step).copied().flatten().unwrap_or(steps.window),
            exclusion_time: UNREACHABLE,
        };
        Self {
            steps: (0..=steps.count).map(build_state).collect(),
            rows: Vec::new(),
            entry_times: Vec::new(),
            has_restrictions,
            is_earliest_best: !has_restrictions && steps.held.start == 0,
            rows_per_value,
        }
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.entry_times.clear();
        self.steps.iter_mut().for_each(|step| step.exclusion_time = UNREACHABLE);
    }

    /// Makes room for the held values below `value_count`, and for 0.
    pub fn reserve_values(&mut self, value_count: usize) {
        let row_count = self.steps.len() + value_count.max(1) * self.rows_per_value;
        grow_to(&mut self.rows, row_count);
        if self.has_restrictions {
            grow_to(&mut self.entry_times, row_count);
        }
    }

    /// Returns the times of the best chains that have filled the steps up to `step` at `time`, and continue later.
    #[inline(always)]
    pub fn continue_chain(&self, step: usize, time: Timestamp, value: u32) -> StepTimes<N> {
        let next = &self.steps[step + 1];
        let times = self.read_row(next.get_row_index(value), next.exclusion_time.min(time + next.limit));
        StepTimes::from_fn(|step| times.0[step].min(next.earlier_step_mask.0[step].max(time)))
    }

    /// Lowers `times` to the result of [`Self::continue_chain`].
    pub fn lower_times(&self, step: usize, time: Timestamp, value: u32, times: &mut StepTimes<N>) {
        vectorize(
            #[inline(always)]
            || *times = times.min(&self.continue_chain(step, time, value)),
        );
    }

    /// Records chains that enter `step` at `time`.
    pub fn add_chain(&mut self, step: usize, time: Timestamp, value: u32, times: &StepTimes<N>) {
        let (index, max_time) = (self.steps[step].get_row_index(value), self.steps[step].exclusion_time);
        vectorize(
            #[inline(always)]
            || self.lower_row(index, max_time, time, times),
        );
    }

    /// Records the chains that enter each of `steps` at `item`, the only one of its time.
    #[inline(always)]
    pub fn add_item(&mut self, &Item { time, roles, value, .. }: &Item, steps: StepSet) {
        // Earlier steps go first, so that the event fills only one step of a chain.
        if self.is_earliest_best {
            let (states, rows) = (&self.steps[..], &mut self.rows[..]);
            for step in iter_steps(steps) {
                let [next_index, index] = [step + 1, step].map(|step| states[step].get_row_index(value));
                rows[index] = rows[next_index];
                rows[index].0[step] = time;
            }
            return;
        }
        for step in iter_steps(steps) {
            let max_time = select_unpredictable(roles.has_exclusion(step - 1), time, self.steps[step].exclusion_time);
            self.lower_row(
                self.steps[step].get_row_index(value),
                max_time,
                time,
                &self.continue_chain(step, time, value),
            );
        }
    }

    /// Returns a row without the chains that enter after `max_time`.
    #[inline(always)]
    fn read_row(&self, index: usize, max_time: Timestamp) -> StepTimes<N> {
        let (times, Some(entry_times)) = (&self.rows[index], self.entry_times.get(index)) else {
            return self.rows[index];
        };
        StepTimes::from_fn(|step| select_unpredictable(entry_times.0[step] <= max_time, times.0[step], UNREACHABLE))
    }

    /// Adds the chains of `times`, which enter at `time`, to a row, and drops those that enter after `max_time`.
    ///
    /// A limit needs no older chain: of two that reach a step, the one that enters earlier also reaches it no later.
    /// That is false up to the first held step, where a query therefore has no limits.
    #[inline(always)]
    fn lower_row(&mut self, index: usize, max_time: Timestamp, time: Timestamp, times: &StepTimes<N>) {
        self.rows[index] = self.read_row(index, max_time).min(times);
        if let Some(entry_times) = self.entry_times.get_mut(index) {
            *entry_times = StepTimes::from_fn(|step| {
                select_unpredictable(times.0[step] == UNREACHABLE, entry_times.0[step], time)
            });
        }
    }

    /// Records an exclusion after `step`. It separates earlier times from later ones, but not from its own.
    #[inline(always)]
    pub fn add_exclusion(&mut self, step: usize, time: Timestamp) {
        self.steps[step + 1].exclusion_time = time;
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.rows) + get_heap_bytes(&self.entry_times)
    }
}

impl<const N: usize> StepState<N> {
    #[inline(always)]
    fn get_row_index(&self, value: u32) -> usize {
        self.first_row + value as usize * self.row_stride
    }
}
