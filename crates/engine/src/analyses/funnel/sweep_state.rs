//! What the backward sweep knows about the events that it has passed.

use std::hint::select_unpredictable;

use userseq_model::Timestamp;

use super::Steps;
use crate::control::get_heap_bytes;

/// The finish time of a step that no chain reaches. A window can be subtracted from it, and it stays unreachable.
pub(super) const UNREACHABLE: Timestamp = i64::MAX;

/// A time per step. `N` is at least the number of steps; a fixed size makes the loops over it free of branches.
pub(super) type StepTimes<const N: usize> = [Timestamp; N];

#[inline]
pub(super) fn lower_times<const N: usize>(times: &mut StepTimes<N>, limits: &StepTimes<N>) {
    *times = std::array::from_fn(|step| times[step].min(limits[step]));
}

/// For each step, the earliest time at which a chain that enters at that step can reach each later step.
///
/// A step that shares the held value with the one before it has one such row per value; others have a single row.
#[derive(Clone)]
pub(super) struct FinishTimes<const N: usize> {
    /// A row is empty unless its generation is that of its step. Its times before its own step repeat that step's.
    rows: Vec<(u64, StepTimes<N>)>,
    step_generations: Vec<u64>,
}

impl<const N: usize> FinishTimes<N> {
    pub fn new(step_count: usize) -> Self {
        Self { rows: Vec::new(), step_generations: vec![1; step_count + 1] }
    }

    /// Forgets the chains that enter at `step`.
    #[inline]
    pub fn clear_step(&mut self, step: usize) {
        self.step_generations[step] += 1;
    }

    /// Returns the row of `step` for a chain whose held value has the number `value` within this user.
    #[inline]
    fn get_row_index(steps: &Steps, step: usize, value: u32) -> usize {
        if steps.continues_hold(step) {
            steps.count + value as usize * (steps.held.len() - 1) + step - steps.held.start
        } else {
            step
        }
    }

    /// Lowers `finish_times`, of a chain that has filled the steps before `step`, to those of the chains that enter
    /// at `step`.
    #[inline]
    pub fn continue_chains(&self, steps: &Steps, step: usize, value: u32, finish_times: &mut StepTimes<N>) {
        if let Some((generation, times)) = self.rows.get(Self::get_row_index(steps, step, value)) {
            lower_times(
                finish_times,
                select_unpredictable(*generation == self.step_generations[step], times, &[UNREACHABLE; N]),
            );
        }
    }

    /// Records a chain that enters at `step`.
    #[inline]
    pub fn add_chain(&mut self, steps: &Steps, step: usize, value: u32, mut finish_times: StepTimes<N>) {
        self.continue_chains(steps, step, value, &mut finish_times);
        let row_index = Self::get_row_index(steps, step, value);
        if row_index >= self.rows.len() {
            self.rows.resize(row_index + 1, (0, finish_times));
        }
        self.rows[row_index] = (self.step_generations[step], finish_times);
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.rows)
    }
}

/// Numbers the held values of one user from 0, so that the sweep's state grows with the user and not the dataset.
#[derive(Clone, Default)]
pub(super) struct ValueNumbers {
    /// Indexed by the value's group; meaningful only where `groups` points back.
    numbers: Vec<u32>,
    groups: Vec<u32>,
}

impl ValueNumbers {
    pub fn clear(&mut self) {
        self.groups.clear();
    }

    #[inline]
    pub fn get_number(&mut self, group: usize) -> u32 {
        let number = &mut super::super::grow_to(&mut self.numbers, group + 1)[group];
        // Whether a value repeats is unpredictable, so both cases take the same instructions.
        self.groups.push(group as u32);
        let new_number = self.groups.len() - 1;
        let known_number = (*number as usize).min(new_number);
        *number = select_unpredictable(self.groups[known_number] == group as u32, known_number, new_number) as u32;
        self.groups.truncate(new_number + usize::from(*number as usize == new_number));
        *number
    }

    #[inline]
    pub fn get_group(&self, number: u32) -> u32 {
        self.groups[number as usize]
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.numbers) + get_heap_bytes(&self.groups)
    }
}
