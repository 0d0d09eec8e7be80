//! The `funnel` analysis. The counters of a row are the users who reach each step.
//!
//! A chain of steps is a sequence of runs, each within one timestamp. The search visits timestamps from last to
//! first and remembers, for chains that begin with step `i` at a later timestamp, the earliest time at which they reach
//! each further step. That does not depend on the attempt, so every attempt only compares those times with its window.

mod matching;
mod tie;

use std::collections::BTreeMap;
use std::slice;

use userseq_model::query::Funnel;
use userseq_model::{FunnelRow, Query, QueryResult, Timestamp, Value};

use self::matching::Matching;
use self::tie::{Tie, is_held};
use crate::event::EventRef;
use crate::matcher::is_match;
use crate::table::{RowKey, Table, to_user_counts};

/// For each step, the earliest timestamp at which some chain reaches it.
type Arrivals = Vec<Timestamp>;
const UNREACHED: Timestamp = Timestamp::MAX;

pub fn add_user(query: &Query, funnel: &Funnel, events: &[EventRef], table: &mut Table) {
    let mut search = BackwardSearch { funnel, continuations: vec![BTreeMap::new(); funnel.steps.len()] };
    let mut depths: BTreeMap<RowKey, usize> = BTreeMap::new();
    for tied_events in events.chunk_by(|left, right| left.timestamp == right.timestamp).rev() {
        let tie = Tie::new(funnel, tied_events);
        if query.range.contains(&tie.timestamp) {
            for ((_, held_value), attempts) in &tie.attempts {
                let attempt_depth = search.compute_depth(&tie, attempts[0], held_value);
                for &index in attempts {
                    let key = RowKey::from_event(query, funnel.interval, tied_events[index]);
                    let depth = depths.entry(key).or_default();
                    *depth = attempt_depth.max(*depth);
                }
            }
        }
        search.move_before(&tie, tied_events);
    }
    for (key, depth) in depths {
        table.add(key, &(0..funnel.steps.len()).map(|step| i128::from(step < depth)).collect::<Vec<_>>());
    }
}

pub fn finish(query: &Query, funnel: &Funnel, mut table: Table) -> QueryResult {
    table.add_ungrouped_row(query, funnel.interval, funnel.steps.len());
    let (rows, truncated) = table.select_rows(query.limit, |RowKey { group, period }, counters| FunnelRow {
        group,
        period,
        users: to_user_counts(counters),
    });
    QueryResult::Funnel { rows, truncated }
}

struct BackwardSearch<'a> {
    funnel: &'a Funnel,
    /// By step and carried value: the arrivals of the chains that begin with that step after the current timestamp,
    /// with no exclusion of the step before it in between.
    continuations: Vec<BTreeMap<Value, Arrivals>>,
}

impl BackwardSearch<'_> {
    /// Returns the value that `step` must share with the step before it, or null if it need not.
    fn get_carried_value<'v>(&self, step: usize, held_value: &'v Value) -> &'v Value {
        if step > 0 && is_held(self.funnel, step - 1) && is_held(self.funnel, step) { held_value } else { &Value::Null }
    }

    /// Returns how many steps the event `attempt` of `tie`, which has `own_value` as its held value, reaches.
    fn compute_depth(&self, tie: &Tie, attempt: usize, own_value: &Value) -> usize {
        let held_values = if is_held(self.funnel, 0) { slice::from_ref(own_value) } else { &tie.held_values };
        let deadline = tie.timestamp + self.funnel.window;
        let depths = held_values.iter().map(|held_value| {
            let arrivals = self.compute_arrivals(tie, 0, &[attempt], held_value);
            arrivals.iter().take_while(|arrival| **arrival <= deadline).count()
        });
        depths.max().expect("held_values is never empty")
    }

    /// Returns the arrivals of the chains that begin at `first_step` with one of `first_events` of `tie`, and whose
    /// held steps within `tie` have `held_value`.
    fn compute_arrivals(&self, tie: &Tie, first_step: usize, first_events: &[usize], held_value: &Value) -> Arrivals {
        let mut arrivals = vec![UNREACHED; self.funnel.steps.len()];
        let mut matching = Matching::default();
        for step in first_step..self.funnel.steps.len() {
            if !matching.add_step(if step == first_step { first_events } else { tie.get_candidates(step, held_value) })
            {
                break;
            }
            arrivals[step] = tie.timestamp;
            let carried_value = self.get_carried_value(step + 1, held_value);
            if let Some(later_arrivals) =
                self.continuations.get(step + 1).and_then(|by_value| by_value.get(carried_value))
            {
                keep_earliest(&mut arrivals, later_arrivals);
            }
        }
        arrivals
    }

    /// Updates the continuations from just after the timestamp of `tie` to just before it.
    fn move_before(&mut self, tie: &Tie, tied_events: &[EventRef]) {
        // Each step reads only the continuations of later steps, which are still unchanged.
        for step in 1..self.funnel.steps.len() {
            let mut exclusions = self.funnel.exclusions.iter().filter(|exclusion| exclusion.step_index + 1 == step);
            if exclusions.any(|exclusion| tied_events.iter().any(|event| is_match(&exclusion.matcher, *event))) {
                self.continuations[step].clear();
            }
            for held_value in &tie.held_values {
                let candidates = tie.get_candidates(step, held_value);
                if !candidates.is_empty() {
                    let arrivals = self.compute_arrivals(tie, step, candidates, held_value);
                    let carried_value = self.get_carried_value(step, held_value).clone();
                    let entry = self.continuations[step].entry(carried_value);
                    entry.and_modify(|known| keep_earliest(known, &arrivals)).or_insert(arrivals);
                }
            }
        }
    }
}

fn keep_earliest(arrivals: &mut Arrivals, other: &Arrivals) {
    for (arrival, other_arrival) in arrivals.iter_mut().zip(other) {
        *arrival = (*arrival).min(*other_arrival);
    }
}
