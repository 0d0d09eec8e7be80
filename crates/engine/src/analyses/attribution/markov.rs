//! Solves the Markov model from the merged counts of journeys.
//!
//! Removing a group loses the conversions of the walks that visit it. With `N` the expected visits between groups,
//! a walk visits `g` with probability `N[start][g] / N[g][g]`, so one matrix inversion gives every removal effect.

use std::collections::BTreeSet;

use userseq_model::query::MAX_MARKOV_GROUPS;
use userseq_model::{Error, Result};

use super::journeys::{CONVERTED, LOST, STARTED};
use crate::group_key::split_key;
use crate::group_table::GroupTable;

/// Returns the share of each group. `groups` has the ends of journeys from the counter `ends_offset` on, and
/// `transitions` is keyed by the `field_count` values of each of two groups.
pub(super) fn compute_shares(
    groups: &GroupTable,
    ends_offset: usize,
    transitions: &GroupTable,
    field_count: usize,
) -> Result<Vec<(Vec<u8>, f64)>> {
    let ends = || groups.iter().filter(|(_, counters)| counters[ends_offset..].iter().any(|count| *count > 0));
    let pairs = || transitions.iter().map(|(key, counters)| (split_key(key, field_count), counters[0] as f64));
    let states: BTreeSet<&[u8]> = ends().map(|(key, _)| key).chain(pairs().map(|((from, _), _)| from)).collect();
    if states.len() > MAX_MARKOV_GROUPS {
        let message =
            format!("model markov takes at most {MAX_MARKOV_GROUPS} groups, but the breakdown has {}", states.len());
        return Err(Error::invalid_request(message));
    }
    let states: Vec<&[u8]> = states.into_iter().collect();
    let find_state = |values: &[u8]| states.partition_point(|state| *state < values);
    // The matrix is the identity minus the transition probabilities, with each row scaled by its state's exits.
    let mut matrix = vec![vec![0.0; states.len()]; states.len()];
    let [mut started, mut converted] = [(); 2].map(|()| vec![0.0; states.len()]);
    for (key, counters) in ends() {
        let (state, ends) = (find_state(key), &counters[ends_offset..]);
        (started[state], converted[state]) = (ends[STARTED] as f64, ends[CONVERTED] as f64);
        matrix[state][state] = (ends[CONVERTED] + ends[LOST]) as f64;
    }
    for ((from, to), count) in pairs().filter(|((from, to), _)| from != to) {
        let (from, to) = (find_state(from), find_state(to));
        matrix[from][from] += count;
        matrix[from][to] -= count;
    }
    let visits = invert_matrix(matrix);
    let compute_effect = |state: usize| {
        let arrivals: f64 = visits.iter().zip(&started).map(|(row, count)| row[state] * count).sum();
        let conversion_probability: f64 =
            visits[state].iter().zip(&converted).map(|(visits, count)| visits * count).sum();
        arrivals / visits[state][state] * conversion_probability
    };
    let effects: Vec<f64> = (0..states.len()).map(compute_effect).collect();
    let effect_sum: f64 = effects.iter().sum();
    let shares = states.iter().zip(effects).filter(|(_, effect)| *effect > 0.0);
    Ok(shares.map(|(values, effect)| (values.to_vec(), effect / effect_sum)).collect())
}

/// Gauss-Jordan elimination in place. Every walk ends, so the matrix is diagonally dominant and needs no pivoting.
fn invert_matrix(mut matrix: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
    for pivot in 0..matrix.len() {
        let divisor = std::mem::replace(&mut matrix[pivot][pivot], 1.0);
        matrix[pivot].iter_mut().for_each(|entry| *entry /= divisor);
        let pivot_row = matrix[pivot].clone();
        for (_, row) in matrix.iter_mut().enumerate().filter(|(index, _)| *index != pivot) {
            let factor = std::mem::take(&mut row[pivot]);
            row.iter_mut().zip(&pivot_row).for_each(|(entry, pivot_entry)| *entry -= factor * pivot_entry);
        }
    }
    matrix
}
