//! What the backward sweep knows about the events that it has passed.

use userseq_model::Timestamp;

use super::Steps;
use crate::control::get_heap_bytes;

/// The finish time of a step that no chain reaches. A window can be subtracted from it, and it stays unreachable.
pub(super) const UNREACHABLE: Timestamp = i64::MAX;

/// For each step, the earliest time at which a chain that enters at that step can reach each later step.
///
/// A step that shares the held value with the one before it has one such row per value; others have a single row.
#[derive(Clone)]
pub(super) struct FinishTimes {
    step_count: usize,
    /// Rows of `step_count` times, indexed by step. The entries before a row's own step are unused.
    times: Vec<Timestamp>,
    /// A row is empty unless this equals the generation of its step.
    row_generations: Vec<u64>,
    step_generations: Vec<u64>,
}

impl FinishTimes {
    pub fn new(step_count: usize) -> Self {
        Self { step_count, times: Vec::new(), row_generations: Vec::new(), step_generations: vec![1; step_count] }
    }

    /// Forgets the chains that enter at `step`.
    #[inline]
    pub fn clear_step(&mut self, step: usize) {
        self.step_generations[step] += 1;
    }

    /// Returns the row of `step` for a chain whose held value has the number `value` within this user.
    #[inline]
    fn get_row_index(&self, steps: &Steps, step: usize, value: u32) -> usize {
        if steps.continues_hold(step) {
            self.step_count + value as usize * (steps.held.len() - 1) + step - steps.held.start - 1
        } else {
            step
        }
    }

    /// Lowers `finish_times[step..]` to those of the chains that enter at `step`.
    #[inline]
    pub fn continue_chains(&self, steps: &Steps, step: usize, value: u32, finish_times: &mut [Timestamp]) {
        let row_index = self.get_row_index(steps, step, value);
        if step < self.step_count && self.row_generations.get(row_index) == Some(&self.step_generations[step]) {
            lower_times(&mut finish_times[step..], &self.times[row_index * self.step_count..][step..self.step_count]);
        }
    }

    /// Records a chain that enters at `step`.
    #[inline]
    pub fn add_chain(&mut self, steps: &Steps, step: usize, value: u32, finish_times: &[Timestamp]) {
        let row_index = self.get_row_index(steps, step, value);
        if row_index >= self.row_generations.len() {
            self.row_generations.resize(row_index + 1, 0);
            self.times.resize((row_index + 1) * self.step_count, UNREACHABLE);
        }
        let is_current = std::mem::replace(&mut self.row_generations[row_index], self.step_generations[step])
            == self.step_generations[step];
        let row = &mut self.times[row_index * self.step_count..][step..self.step_count];
        for (time, new_time) in row.iter_mut().zip(&finish_times[step..]) {
            *time = if is_current { (*time).min(*new_time) } else { *new_time };
        }
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.times) + get_heap_bytes(&self.row_generations)
    }
}

#[inline]
pub(super) fn lower_times(times: &mut [Timestamp], limits: &[Timestamp]) {
    times.iter_mut().zip(limits).for_each(|(time, limit)| *time = (*time).min(*limit));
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
        if self.groups.get(*number as usize) != Some(&(group as u32)) {
            *number = self.groups.len() as u32;
            self.groups.push(group as u32);
        }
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
