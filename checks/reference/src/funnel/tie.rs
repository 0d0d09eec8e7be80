//! The events of a user that share one timestamp, indexed by the steps that they can fill.

use std::collections::{BTreeMap, BTreeSet};

use userseq_model::query::Funnel;
use userseq_model::{Timestamp, Value};

use crate::event::EventRef;
use crate::matcher::is_match;

/// Returns whether `hold_constant` covers `step`.
pub fn is_held(funnel: &Funnel, step: usize) -> bool {
    funnel.hold_constant.as_ref().is_some_and(|hold| hold.step_indexes.contains(&step))
}

/// Splits the ordered `events` by timestamp.
pub fn split_ties<'a>(events: &'a [EventRef<'a>]) -> impl DoubleEndedIterator<Item = &'a [EventRef<'a>]> {
    events.chunk_by(|left, right| left.timestamp == right.timestamp)
}

/// Events are named by their index among the tied events.
pub struct Tie<'a> {
    funnel: &'a Funnel,
    pub events: &'a [EventRef<'a>],
    pub timestamp: Timestamp,
    /// The values with which a held step can be filled here, and null, with which none can.
    pub held_values: Vec<Value>,
    /// The events that can fill the first step, by the bit set of the steps that they can fill and their held value.
    /// Events with one key are interchangeable, so they reach the same depth.
    pub attempts: BTreeMap<(u64, Value), Vec<usize>>,
    /// The events that can fill each step, by held value; under null if the step is not held.
    candidates: Vec<BTreeMap<Value, Vec<usize>>>,
}

impl<'a> Tie<'a> {
    pub fn new(funnel: &'a Funnel, events: &'a [EventRef<'a>]) -> Self {
        let mut held_values = BTreeSet::from([Value::Null]);
        let mut attempts: BTreeMap<_, Vec<usize>> = BTreeMap::new();
        let mut candidates = vec![BTreeMap::<Value, Vec<usize>>::new(); funnel.steps.len()];
        for (index, &event) in events.iter().enumerate() {
            let (mut step_bits, mut held_value) = (0, Value::Null);
            for step in (0..funnel.steps.len()).filter(|step| is_match(&funnel.steps[*step], event)) {
                let mut key = Value::Null;
                if let Some(hold) = funnel.hold_constant.as_ref().filter(|_| is_held(funnel, step)) {
                    held_value = event.get_value(&hold.field);
                    if held_value == Value::Null {
                        continue;
                    }
                    key = held_value.clone();
                }
                step_bits |= 1 << step;
                candidates[step].entry(key).or_default().push(index);
            }
            held_values.insert(held_value.clone());
            if step_bits & 1 == 1 {
                attempts.entry((step_bits, held_value)).or_default().push(index);
            }
        }
        let held_values = held_values.into_iter().collect();
        Self { funnel, events, timestamp: events[0].timestamp, held_values, attempts, candidates }
    }

    /// Returns whether an event here is an exclusion between `step` and the next.
    pub fn blocks_move_from(&self, step: usize) -> bool {
        let mut exclusions = self.funnel.exclusions.iter().filter(|exclusion| exclusion.step_index == step);
        exclusions.any(|exclusion| self.events.iter().any(|event| is_match(&exclusion.matcher, *event)))
    }

    /// Returns the events that can fill `step` in a chain that holds `held_value`.
    pub fn get_candidates(&self, step: usize, held_value: &Value) -> &[usize] {
        let key = if is_held(self.funnel, step) { held_value } else { &Value::Null };
        self.candidates[step].get(key).map_or(&[], Vec::as_slice)
    }
}
