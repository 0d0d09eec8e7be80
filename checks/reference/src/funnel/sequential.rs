//! Funnels whose steps are filled in order.
//!
//! A chain of steps is a sequence of runs, each within one timestamp. The search visits timestamps from last to
//! first and remembers, for chains that begin with step `i` at a later timestamp, the earliest time at which they reach
//! each further step. That does not depend on the attempt, so every attempt only compares those times with its window.

use std::collections::BTreeMap;
use std::slice;

use userseq_model::query::{Funnel, MAX_FUNNEL_STEPS};
use userseq_model::{Query, Timestamp, Value};

use super::matching::Matching;
use super::sliding_minimum::SlidingMinimum;
use super::starts::list_latest_starts;
use super::tie::{Tie, is_held, split_ties};
use super::{BestChains, Chain, get_step_limit, list_attempts};
use crate::event::EventRef;
use crate::matcher::is_match;
use crate::table::RowKey;

/// For each step, the earliest timestamp at which some chain reaches it.
type Arrivals = Vec<Timestamp>;
const UNREACHED: Timestamp = Timestamp::MAX;

pub(super) fn find_chains(query: &Query, funnel: &Funnel, events: &[EventRef], chains: &mut BestChains) {
    let mut search = BackwardSearch { query, funnel, continuations: vec![BTreeMap::new(); funnel.steps.len()] };
    let mut is_attempt = vec![false; events.len()];
    list_attempts(query, funnel, events).into_iter().for_each(|index| is_attempt[index] = true);
    let mut latest_starts =
        if funnel.breakdown_step_index > 0 { list_latest_starts(query, funnel, events) } else { Vec::new() };
    let mut tie_offset = events.len();
    for tied_events in split_ties(events).rev() {
        tie_offset -= tied_events.len();
        if funnel.breakdown_step_index == 0 && !tied_events.iter().any(|event| affects_later_steps(funnel, *event)) {
            for (event, _) in tied_events.iter().zip(&is_attempt[tie_offset..]).filter(|(_, is_attempt)| **is_attempt) {
                search.add_chain_from_single_event(*event, chains);
            }
            continue;
        }
        let tie = Tie::new(funnel, tied_events);
        match latest_starts.pop() {
            Some(starts) => search.add_chains_through(&tie, &starts, chains),
            None => search.add_chains_from(&tie, &is_attempt[tie_offset..], chains),
        }
        search.move_before(&tie);
    }
}

/// Returns whether `event` matches an exclusion or a step other than the first.
fn affects_later_steps(funnel: &Funnel, event: EventRef) -> bool {
    let exclusions = funnel.exclusions.iter().map(|exclusion| &exclusion.matcher);
    funnel.steps[1..].iter().chain(exclusions).any(|matcher| is_match(matcher, event))
}

/// The part of a chain that lies in one tie.
struct Run<'a> {
    first_step: usize,
    /// A step that the run must include, and the only events that may fill it.
    required_step: usize,
    required_events: &'a [usize],
    /// The value of the run's held steps.
    held_value: &'a Value,
}

struct BackwardSearch<'a> {
    query: &'a Query,
    funnel: &'a Funnel,
    /// By step and carried value: the arrivals of the chains that begin with that step after the current timestamp,
    /// with no exclusion of the step before it in between. Each is positioned at the timestamp where it begins.
    continuations: Vec<BTreeMap<Value, Vec<SlidingMinimum>>>,
}

impl BackwardSearch<'_> {
    /// Adds the best chain that starts at each event of `tie` that `is_attempt` marks.
    fn add_chains_from(&self, tie: &Tie, is_attempt: &[bool], chains: &mut BestChains) {
        for ((_, own_value), events) in &tie.attempts {
            let held_values = if is_held(self.funnel, 0) { slice::from_ref(own_value) } else { &tie.held_values };
            let runs = held_values.iter().map(|held_value| Run {
                first_step: 0,
                required_step: 0,
                required_events: &events[..1],
                held_value,
            });
            let best_chain = runs
                .filter_map(|run| self.find_chain(tie, &run, tie.timestamp))
                .max_by_key(|chain| (chain.depth, -chain.end));
            for &index in events.iter().filter(|index| is_attempt[**index]) {
                let key = RowKey::from_event(self.query, self.funnel.interval, tie.events[index]);
                chains.add_chain(key, best_chain.expect("an attempt fills the first step"));
            }
        }
    }

    /// Adds the best chain that starts at the attempt `event`, in whose tie no other step can be filled.
    fn add_chain_from_single_event(&self, event: EventRef, chains: &mut BestChains) {
        let held_value = self.funnel.hold_constant.as_ref().map_or(Value::Null, |hold| event.get_value(&hold.field));
        let mut arrivals = [UNREACHED; MAX_FUNNEL_STEPS];
        let arrivals = &mut arrivals[..self.funnel.steps.len()];
        self.add_arrivals(arrivals, 0, event.timestamp, &held_value);
        let chain = self.select_chain(arrivals, event.timestamp).expect("an attempt fills the first step");
        chains.add_chain(RowKey::from_event(self.query, self.funnel.interval, event), chain);
    }

    /// Adds, for each group, the best chain whose breakdown step is an event of that group in `tie`.
    fn add_chains_through(&self, tie: &Tie, latest_starts: &[Option<Timestamp>], chains: &mut BestChains) {
        let (required_step, held_value) = (self.funnel.breakdown_step_index, &Value::Null);
        let mut groups: BTreeMap<RowKey, Vec<usize>> = BTreeMap::new();
        for &index in tie.get_candidates(required_step, held_value) {
            groups.entry(RowKey::from_event(self.query, None, tie.events[index])).or_default().push(index);
        }
        for (key, required_events) in &groups {
            for (first_step, start) in latest_starts.iter().enumerate() {
                let run = Run { first_step, required_step, required_events, held_value };
                if let Some(chain) = start.and_then(|start| self.find_chain(tie, &run, start)) {
                    chains.add_chain(key.clone(), chain);
                }
            }
        }
    }

    /// Returns the deepest chain that starts at `start` and includes `run`.
    fn find_chain(&self, tie: &Tie, run: &Run, start: Timestamp) -> Option<Chain> {
        self.select_chain(&self.compute_arrivals(tie, run), start)
    }

    /// Returns the chain from `start` to the last of `arrivals` that is within the window.
    fn select_chain(&self, arrivals: &[Timestamp], start: Timestamp) -> Option<Chain> {
        let last_step = arrivals.iter().rposition(|arrival| *arrival <= start + self.funnel.window)?;
        Some(Chain { depth: last_step + 1, start, end: arrivals[last_step] })
    }

    /// Returns the value that `step` must share with the step before it, or null if it need not.
    fn get_carried_value<'v>(&self, step: usize, held_value: &'v Value) -> &'v Value {
        if step > 0 && is_held(self.funnel, step - 1) && is_held(self.funnel, step) { held_value } else { &Value::Null }
    }

    /// Returns the arrivals, from its required step on, of the chains that begin with `run` in `tie`.
    fn compute_arrivals(&self, tie: &Tie, run: &Run) -> Arrivals {
        let mut arrivals = vec![UNREACHED; self.funnel.steps.len()];
        let mut matching = Matching::default();
        let filled_steps = (run.first_step..self.funnel.steps.len()).take_while(|step| {
            let is_required = *step == run.required_step;
            matching.add_step(if is_required { run.required_events } else { tie.get_candidates(*step, run.held_value) })
        });
        for step in filled_steps.filter(|step| *step >= run.required_step) {
            self.add_arrivals(&mut arrivals, step, tie.timestamp, run.held_value);
        }
        arrivals
    }

    /// Lowers `arrivals` to those of the chains that fill `step` at `timestamp` and every further step later.
    fn add_arrivals(&self, arrivals: &mut [Timestamp], step: usize, timestamp: Timestamp, held_value: &Value) {
        arrivals[step] = timestamp;
        let carried_value = self.get_carried_value(step + 1, held_value);
        if let Some(later) = self.continuations.get(step + 1).and_then(|by_value| by_value.get(carried_value)) {
            let deadline = timestamp + get_step_limit(self.funnel, step + 1);
            for (arrival, later_arrivals) in arrivals.iter_mut().zip(later) {
                *arrival = later_arrivals.find_minimum(deadline).unwrap_or(UNREACHED).min(*arrival);
            }
        }
    }

    /// Updates the continuations from just after the timestamp of `tie` to just before it.
    fn move_before(&mut self, tie: &Tie) {
        let step_count = self.funnel.steps.len();
        // Each step reads only the continuations of later steps, which are still unchanged.
        for step in 1..step_count {
            if tie.blocks_move_from(step - 1) {
                self.continuations[step].clear();
            }
            for held_value in tie.held_values.iter().filter(|value| !tie.get_candidates(step, value).is_empty()) {
                let required_events = tie.get_candidates(step, held_value);
                let run = Run { first_step: step, required_step: step, required_events, held_value };
                let arrivals = self.compute_arrivals(tie, &run);
                let carried_value = self.get_carried_value(step, held_value).clone();
                let entry = self.continuations[step].entry(carried_value);
                let minimums = entry.or_insert_with(|| vec![SlidingMinimum::default(); step_count]);
                for (minimum, arrival) in minimums.iter_mut().zip(arrivals).filter(|(_, arrival)| *arrival != UNREACHED)
                {
                    minimum.add_value(tie.timestamp, arrival);
                }
            }
        }
    }
}
