//! Tracks which events fill the steps of a funnel in any order, during a backward pass.
//!
//! The earliest events that fill distinct steps are a basis of a matroid, so an earlier event enters and displaces at
//! most one. Which one depends only on the steps that those events match, in time order. That sequence is the *state*,
//! and each transition is computed by a matching when it is first needed.
//!
//! Each event of the basis has a *lane*. Steps that no event has linked form separate *components*, each with its own
//! consecutive lanes, which keeps the states few.

use foldhash::HashMap;

use super::matching::Matching;
use super::steps::{StepSet, build_step_set, iter_steps};
use crate::control::get_heap_bytes;
use crate::memory::reserve_charged;

pub(super) const LANE_COUNT: usize = 8;
/// Beyond this many transitions, all are forgotten.
const MAX_TRANSITIONS: usize = 1 << 18;

/// Per lane: the steps that its event matches, or none if it is free.
type State = [u8; LANE_COUNT];

#[derive(Clone, Copy)]
#[repr(align(8))]
pub(super) struct Transition {
    /// The index of the first transition of the next state, or [`UNKNOWN_STATE`].
    pub next_state: u32,
    /// One bit per lane: whether it takes the event of the lane before it, and whether it takes the new event.
    pub shifted_lanes: u8,
    pub entered_lanes: u8,
}

/// The state without events.
pub(super) const EMPTY_STATE: u32 = 0;
pub(super) const UNKNOWN_STATE: u32 = u32::MAX;

#[derive(Clone)]
pub(super) struct Automaton {
    step_count: usize,
    /// Disjoint, in the order of their lanes.
    components: Vec<StepSet>,
    states: Vec<State>,
    state_indexes: HashMap<State, u32>,
    /// Indexed by a state plus the steps that an event matches.
    pub transitions: Vec<Transition>,
    matching: Matching,
}

impl Automaton {
    /// The steps of each of `components` have one matcher.
    pub fn new(components: Vec<StepSet>) -> Self {
        let step_count = components.iter().map(|steps| steps.count_ones() as usize).sum();
        let (states, state_indexes, transitions, matching) = Default::default();
        let mut automaton = Self { step_count, components, states, state_indexes, transitions, matching };
        automaton.forget_states();
        automaton
    }

    fn forget_states(&mut self) {
        self.states.clear();
        self.state_indexes.clear();
        self.transitions.clear();
        self.intern_state(State::default());
    }

    fn intern_state(&mut self, state: State) -> u32 {
        *self.state_indexes.entry(state).or_insert_with(|| {
            let (index, unknown) =
                (self.transitions.len(), Transition { next_state: UNKNOWN_STATE, shifted_lanes: 0, entered_lanes: 0 });
            self.states.push(state);
            reserve_charged(&mut self.transitions, index + (1 << self.step_count));
            self.transitions.resize(index + (1 << self.step_count), unknown);
            self.transitions[index].next_state = index as u32;
            index as u32
        })
    }

    /// Computes the transition from `state_index` for an event that matches `matched_steps`. Returns `None` if the lanes
    /// have changed, so that the pass must start again.
    #[cold]
    pub fn add_transition(&mut self, mut state_index: u32, matched_steps: StepSet) -> Option<Transition> {
        let is_matched = |component: &StepSet| component & matched_steps != 0;
        if self.components.iter().filter(|component| is_matched(component)).count() > 1 {
            let linked_steps = self.components.extract_if(.., |component| is_matched(component)).sum();
            self.components.push(linked_steps);
            self.forget_states();
            return None;
        }
        let mut state = self.states[state_index as usize >> self.step_count];
        if self.transitions.len() >= MAX_TRANSITIONS {
            self.forget_states();
            state_index = self.intern_state(state);
        }
        let earlier_components = self.components.iter().take_while(|component| !is_matched(component));
        let first_lane: usize = earlier_components.map(|component| component.count_ones() as usize).sum();
        self.matching.reset(self.step_count);
        self.matching.add_vertex(iter_steps(matched_steps));
        // A free lane or the end of the component comes no later than the first event that no longer fits.
        let last_lane = first_lane + self.components.iter().find(|steps| is_matched(steps))?.count_ones() as usize - 1;
        let freed_lane =
            (first_lane..last_lane).find(|lane| !self.matching.add_vertex(iter_steps(state[*lane].into())));
        let freed_lane = freed_lane.unwrap_or(last_lane);
        state[first_lane..=freed_lane].rotate_right(1);
        state[first_lane] = matched_steps as u8;
        let transition = Transition {
            next_state: self.intern_state(state),
            shifted_lanes: build_step_set(first_lane + 1..freed_lane + 1) as u8,
            entered_lanes: 1 << first_lane,
        };
        self.transitions[(state_index + matched_steps) as usize] = transition;
        Some(transition)
    }

    pub fn memory_bytes(&self) -> usize {
        get_heap_bytes(&self.states)
            + self.state_indexes.capacity() * size_of::<(State, u32)>()
            + get_heap_bytes(&self.transitions)
    }
}

#[cfg(test)]
mod tests {
    use rand::Rng;
    use userseq_testkit::random::create_random;

    use super::*;

    /// Eight overlapping steps have far more states than are kept.
    #[test]
    fn the_lanes_hold_the_earliest_events_that_fill_distinct_steps() {
        let (random, mut matching) = (&mut create_random(1), Matching::default());
        let mut automaton = Automaton::new(Vec::from_iter((0..LANE_COUNT).map(|step| 1 << step)));
        while automaton.add_transition(EMPTY_STATE, build_step_set(0..LANE_COUNT)).is_none() {}
        let (mut state, mut lanes, mut expected) = (EMPTY_STATE, [None; LANE_COUNT], Vec::new());
        for event in 0..8 * (MAX_TRANSITIONS >> LANE_COUNT) {
            let steps: StepSet = 1 << random.random_range(0..LANE_COUNT) | 1 << random.random_range(0..LANE_COUNT);
            let mut transition = automaton.transitions[(state + steps) as usize];
            if transition.next_state == UNKNOWN_STATE {
                transition = automaton.add_transition(state, steps).unwrap();
            }
            state = transition.next_state;
            lanes = std::array::from_fn(|lane| {
                match (transition.entered_lanes >> lane & 1, transition.shifted_lanes >> lane & 1) {
                    (1, _) => Some((event, steps)),
                    (_, 1) => lanes[lane - 1],
                    _ => lanes[lane],
                }
            });
            matching.reset(LANE_COUNT);
            expected.insert(0, (event, steps));
            expected.retain(|(_, steps)| matching.add_vertex(iter_steps(*steps)));
            assert_eq!(Vec::from_iter(lanes.into_iter().flatten()), expected);
        }
        assert!(automaton.transitions.len() <= MAX_TRANSITIONS + (1 << LANE_COUNT));
    }
}
