//! Decides which consecutive steps the events of one timestamp can fill together.

use std::ops::Range;

use super::Steps;
use super::items::Item;
use super::matching::Matching;
use super::steps::{Roles, build_step_set, iter_steps};
use crate::control::get_heap_bytes;
use crate::memory::{abort_if_cancelled, push_charged};

/// Returns whether no order of the tied `items` is better for a chain than another, so that they need no matching.
#[inline]
pub(super) fn are_interchangeable(steps: &Steps, items: &[Item]) -> bool {
    let (roles, held_steps) = (items[0].roles, build_step_set(steps.held.clone()));
    steps.breakdown_step == 0
        && roles.exclusions == 0
        && (roles.steps & held_steps == 0 || roles.steps & !held_steps == 0)
        && items.iter().all(|item| item.roles == roles)
}

/// Fixes the event of the breakdown step.
#[derive(Clone, Copy)]
pub(super) enum Pin {
    /// The item at this index.
    Item(usize),
    /// An event that no other step needs.
    Unshared,
}

#[derive(Clone, Default)]
pub(super) struct Tie {
    /// Per step: the held value, or 0, and the index of the items that match it, sorted. The other steps cannot take
    /// as many events as there are steps, so no value has more entries.
    candidates: Vec<Vec<(u32, usize)>>,
    /// Of all items together.
    pub roles: Roles,
    item_count: usize,
    matching: Matching,
}

impl Tie {
    /// Indexes `items`, which are distinct events of one timestamp, after sorting them by held value.
    pub fn index_items(&mut self, steps: &Steps, items: &mut [Item]) {
        if !steps.held.is_empty() {
            items.sort_unstable_by_key(|item| item.value);
        }
        self.candidates.resize_with(steps.count, Vec::new);
        iter_steps(std::mem::take(&mut self.roles).steps).for_each(|step| self.candidates[step].clear());
        self.item_count = items.len();
        for (index, item) in items.iter().enumerate() {
            self.roles = self.roles.union(item.roles);
            for step in iter_steps(item.roles.steps) {
                let candidates = &mut self.candidates[step];
                let value = if steps.held.contains(&step) { item.value } else { 0 };
                if candidates.len() < steps.count || candidates[candidates.len() - steps.count].0 != value {
                    push_charged(candidates, (value, index));
                }
            }
        }
    }

    /// Fills as many of `filled_steps` as possible, in order, and passes each to `visit` with the held value and the
    /// assignment of items. Without a `value`, it does so for every value that the first held step can have.
    pub fn fill_steps(
        &mut self,
        steps: &Steps,
        filled_steps: Range<usize>,
        value: Option<u32>,
        pin: Option<Pin>,
        visit: &mut impl FnMut(usize, u32, &Matching),
    ) {
        abort_if_cancelled();
        self.matching.reset(self.item_count);
        for step in filled_steps.clone() {
            let mut candidates = &self.candidates[step][..];
            if steps.held.contains(&step) {
                let Some(value) = value else {
                    for index in 0..candidates.len() {
                        let value = self.candidates[step][index].0;
                        if index == 0 || self.candidates[step][index - 1].0 != value {
                            self.fill_steps(steps, filled_steps.clone(), Some(value), pin, visit);
                        }
                    }
                    return;
                };
                candidates = &candidates[candidates.partition_point(|candidate| candidate.0 < value)..];
                candidates = &candidates[..candidates.iter().take_while(|candidate| candidate.0 == value).count()];
            }
            let is_filled = match pin.filter(|_| step == steps.breakdown_step) {
                Some(Pin::Item(index)) => self.matching.add_vertex(std::iter::once(index)),
                Some(Pin::Unshared) => true,
                None if candidates.is_empty() => false,
                None if !steps.overlaps_other[step] || candidates.len() == steps.count => true,
                None => {
                    step - filled_steps.start < self.item_count + usize::from(pin.is_some())
                        && self.matching.add_vertex(candidates.iter().map(|candidate| candidate.1))
                }
            };
            if !is_filled {
                return;
            }
            visit(step, value.unwrap_or(0), &self.matching);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.candidates.iter().map(get_heap_bytes).sum()
    }
}
