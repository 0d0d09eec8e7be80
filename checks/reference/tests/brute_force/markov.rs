//! Removal effects, by removing each group from the chain and iterating it.

use std::collections::BTreeSet;

use userseq_model::query::Attribution;
use userseq_model::{Event, Query, Value};

use crate::definitions::*;

/// The states of the groups follow these.
const CONVERTED: usize = 0;
const LOST: usize = 1;
const START: usize = 2;

fn list_lost_touches<'a>(query: &Query, attribution: &Attribution, events: &'a [Event]) -> Vec<&'a Event> {
    let conversions = list_matches_in_range(query, &attribution.conversion, events);
    let is_lost_touch = |event: &&Event| {
        query.range.contains(&event.timestamp)
            && attribution.touches.iter().any(|entry| is_match(&entry.matcher, event))
            && conversions.iter().all(|index| events[*index].timestamp < event.timestamp)
    };
    events.iter().filter(is_lost_touch).collect()
}

/// Returns the probability of converting when `removed` leads to `LOST`. `successors` lists every observed successor
/// of each state. The probabilities only grow, so the iteration reaches a fixed point.
fn compute_conversion_probability(successors: &[Vec<usize>], removed: usize) -> f64 {
    let mut probabilities: Vec<f64> = (0..successors.len()).map(|state| f64::from(state == CONVERTED)).collect();
    loop {
        let previous = probabilities.clone();
        for state in (START..successors.len()).filter(|state| *state != removed) {
            let sum: f64 = successors[state].iter().map(|next| probabilities[*next]).sum();
            probabilities[state] = sum / successors[state].len().max(1) as f64;
        }
        if probabilities == previous {
            return probabilities[START];
        }
    }
}

/// Returns each group's share of the attributed total.
pub fn compute_markov_shares<'a>(
    query: &Query,
    attribution: &Attribution,
    users: &'a [Vec<Event>],
    converting_journeys: impl Iterator<Item = &'a Vec<&'a Event>>,
) -> Vec<(Vec<Value>, f64)> {
    let mut journeys: Vec<(Vec<&Event>, usize)> =
        converting_journeys.map(|touches| (touches.clone(), CONVERTED)).collect();
    journeys.extend(users.iter().map(|events| (list_lost_touches(query, attribution, events), LOST)));
    journeys.retain(|(touches, _)| !touches.is_empty());
    let groups: BTreeSet<Vec<Value>> =
        journeys.iter().flat_map(|(touches, _)| touches).map(|touch| get_group(query, touch)).collect();
    let mut successors = vec![Vec::new(); START + 1 + groups.len()];
    for (touches, outcome) in &journeys {
        let states = touches.iter().map(|touch| START + 1 + groups.range(..get_group(query, touch)).count());
        let states: Vec<usize> = [START].into_iter().chain(states).chain([*outcome]).collect();
        states.windows(2).for_each(|pair| successors[pair[0]].push(pair[1]));
    }
    let probability = compute_conversion_probability(&successors, LOST);
    let effects: Vec<f64> = (START + 1..successors.len())
        .map(|state| 1.0 - compute_conversion_probability(&successors, state) / probability)
        .collect();
    groups.into_iter().zip(effects.iter().map(|effect| effect / effects.iter().sum::<f64>())).collect()
}
