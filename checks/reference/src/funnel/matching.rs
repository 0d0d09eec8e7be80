//! Gives distinct events to steps: bipartite matching by augmenting paths.

/// An assignment of one event to each step added so far.
#[derive(Default)]
pub struct Matching<'a> {
    /// The events that each step accepts.
    candidates: Vec<&'a [usize]>,
    /// The event that each step has.
    assigned_events: Vec<Option<usize>>,
}

impl<'a> Matching<'a> {
    /// Adds a step that accepts `candidates`. Returns whether it can have its own event while every step that has
    /// one keeps one.
    pub fn add_step(&mut self, candidates: &'a [usize]) -> bool {
        self.candidates.push(candidates);
        self.assigned_events.push(None);
        self.assign_event(self.candidates.len() - 1, &mut Vec::new())
    }

    /// Finds `step` an event outside `visited_events`, moving its owner to another event if it has one.
    fn assign_event(&mut self, step: usize, visited_events: &mut Vec<usize>) -> bool {
        for &event in self.candidates[step] {
            if visited_events.contains(&event) {
                continue;
            }
            visited_events.push(event);
            let owner = self.assigned_events.iter().position(|assigned| *assigned == Some(event));
            if owner.is_none_or(|owner| self.assign_event(owner, visited_events)) {
                self.assigned_events[step] = Some(event);
                return true;
            }
        }
        false
    }
}
