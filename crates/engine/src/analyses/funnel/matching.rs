//! Decides whether consecutive steps can take distinct events among those that share a timestamp.
//!
//! This is bipartite matching, grown one step at a time by augmenting paths.

use std::ops::Range;

use userseq_model::query::MAX_FUNNEL_STEPS;

use crate::scan::EventId;

#[derive(Clone, Default)]
pub(super) struct Matching {
    candidates: Vec<EventId>,
    /// The range of `candidates` of each added step, and the event that it has now.
    steps: Vec<(Range<usize>, EventId)>,
}

impl Matching {
    pub fn clear(&mut self) {
        self.candidates.clear();
        self.steps.clear();
    }

    /// Adds a step that accepts the distinct `candidates`, and returns true, if all steps can then still have
    /// distinct events. There are at most `step_count` steps.
    pub fn add_step(&mut self, candidates: impl Iterator<Item = EventId>, step_count: usize) -> bool {
        let start = self.candidates.len();
        self.candidates.extend(candidates.take(step_count));
        // The other steps cannot take all of this many candidates, so the step needs no assignment.
        if self.candidates.len() - start == step_count {
            self.candidates.truncate(start);
            return true;
        }
        self.steps.push((start..self.candidates.len(), EventId::MAX));
        let is_assigned = self.assign_event(self.steps.len() - 1, &mut [false; MAX_FUNNEL_STEPS]);
        self.steps.truncate(self.steps.len() - usize::from(!is_assigned));
        is_assigned
    }

    /// Gives `step` a free event, or one whose owner can move to another.
    fn assign_event(&mut self, step: usize, is_visited: &mut [bool; MAX_FUNNEL_STEPS]) -> bool {
        is_visited[step] = true;
        for index in self.steps[step].0.clone() {
            let event = self.candidates[index];
            let owner = self.steps.iter().position(|(_, assigned)| *assigned == event);
            if owner.is_none_or(|owner| !is_visited[owner] && self.assign_event(owner, is_visited)) {
                self.steps[step].1 = event;
                return true;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_earlier_steps_to_free_an_event() {
        let mut matching = Matching::default();
        let steps: [&[EventId]; 4] = [&[1, 2], &[2, 3], &[1], &[1, 3]];
        assert_eq!(steps.map(|candidates| matching.add_step(candidates.iter().copied(), 4)), [true, true, true, false]);
    }
}
