//! The first-order Markov chain of the journeys, and the removal effect of each group in it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use userseq_model::query::MAX_MARKOV_GROUPS;
use userseq_model::{Error, ErrorCode, Query, Result, Value};

use super::journeys::{Journey, iter_touch_changes};
use super::touches::TouchList;
use crate::event::EventRef;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum State {
    Start,
    Group(#[serde(with = "crate::tagged_values")] Vec<Value>),
    Converted,
    Lost,
}

/// How often each state follows each other.
#[derive(Default, Serialize, Deserialize)]
pub struct Transitions(BTreeMap<(State, State), i128>);

impl Transitions {
    fn add_transition(&mut self, from: &State, to: &State, count: i128) {
        *self.0.entry((from.clone(), to.clone())).or_default() += count;
    }

    pub fn merge(&mut self, other: Self) {
        for ((from, to), count) in other.0 {
            self.add_transition(&from, &to, count);
        }
    }

    /// Adds the journey through `touches` that ends without a conversion, unless it is empty.
    pub fn add_lost_journey<'a>(&mut self, query: &Query, touches: impl Iterator<Item = EventRef<'a>>) {
        let mut previous = State::Start;
        for state in touches.map(|touch| State::Group(touch.get_group(&query.breakdown))) {
            self.add_transition(&previous, &state, 1);
            previous = state;
        }
        if previous != State::Start {
            self.add_transition(&previous, &State::Lost, 1);
        }
    }

    /// Adds `journeys`. Each starts as `Start -> Converted`, and a change of touches applies to all later journeys.
    pub fn add_converting_journeys(&mut self, query: &Query, touches: &TouchList, journeys: &[Journey]) {
        self.add_transition(&State::Start, &State::Converted, journeys.len() as i128);
        let mut states: BTreeMap<usize, State> = BTreeMap::new();
        for (index, touch, sign) in iter_touch_changes(journeys) {
            let (event_index, count) = (touches.get_event_index(touch), sign * (journeys.len() - index) as i128);
            let state = State::Group(touches.get_event(touch).get_group(&query.breakdown));
            let previous = states.range(..event_index).next_back().map_or(&State::Start, |(_, state)| state);
            let next = states.range(event_index + 1..).next().map_or(&State::Converted, |(_, state)| state);
            self.add_transition(previous, next, -count);
            self.add_transition(previous, &state, count);
            self.add_transition(&state, next, count);
            if sign > 0 {
                states.insert(event_index, state);
            } else {
                states.remove(&event_index);
            }
        }
    }

    /// Returns the removal effect of each group times the probability of converting, which is the probability of
    /// visiting the group and converting afterwards.
    pub fn compute_removal_effects(&self) -> Result<Vec<(Vec<Value>, f64)>> {
        let transitions = self.0.iter().filter(|(_, count)| **count != 0);
        let states = Vec::from_iter(transitions.clone().map(|((from, _), _)| from).collect::<BTreeSet<_>>());
        let state_count = states.len();
        if state_count > MAX_MARKOV_GROUPS + 1 {
            let message = format!("model markov takes at most {MAX_MARKOV_GROUPS} groups, found {}", state_count - 1);
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        // Row i: the counts from state i to each state, to `Converted` and to `Lost`. `Start` is state 0.
        let mut counts = vec![vec![0.0; state_count + 2]; state_count];
        for ((from, to), count) in transitions {
            let [from, to] = [from, to]
                .map(|state| states.partition_point(|other| *other < state) + usize::from(*state == State::Lost));
            counts[from][to] = *count as f64;
        }
        let groups = states.iter().enumerate().filter_map(|(index, state)| match state {
            State::Group(group) => Some((group.clone(), compute_visit_and_conversion(counts.clone(), index))),
            _ => None,
        });
        Ok(groups.collect())
    }
}

/// Returns the probability of visiting the state `kept` and then converting. It bypasses all other states one by one,
/// which needs no subtraction.
fn compute_visit_and_conversion(mut counts: Vec<Vec<f64>>, kept: usize) -> f64 {
    let (converted, lost) = (counts.len(), counts.len() + 1);
    for bypassed in (1..converted).filter(|state| *state != kept) {
        let mut exits = std::mem::take(&mut counts[bypassed]);
        exits[bypassed] = 0.0;
        let exit_count: f64 = exits.iter().sum();
        for row in counts.iter_mut().filter(|row| row.get(bypassed).is_some_and(|count| *count > 0.0)) {
            let scale = std::mem::take(&mut row[bypassed]) / exit_count;
            row.iter_mut().zip(&exits).for_each(|(count, exit)| *count += scale * exit);
        }
    }
    let visit = counts[0][kept] / counts[0].iter().sum::<f64>();
    visit * counts[kept][converted] / (counts[kept][converted] + counts[kept][lost])
}
