//! Funnels, by listing every valid chain.

use std::collections::BTreeSet;

use userseq_model::query::{Attempts, Funnel, StepOrder};
use userseq_model::{Amount, DurationBucket, Event, FunnelRow, Query, QueryResult, TimeToConvert, Timestamp, Value};

use crate::definitions::*;

/// The cell, the length and the first and last timestamps of a chain.
type Summary = (Cell, usize, Timestamp, Timestamp);

/// Returns whether the last event of `chain` can follow the others as the next step.
fn is_valid_step(funnel: &Funnel, events: &[Event], chain: &[usize]) -> bool {
    let (step, earlier) = (chain.len() - 1, &chain[..chain.len() - 1]);
    let event = &events[chain[step]];
    let follows_previous = earlier.last().is_none_or(|previous| {
        let between = events[*previous].timestamp + 1..event.timestamp;
        let mut exclusions = funnel.exclusions.iter().filter(|exclusion| exclusion.step_index == step - 1);
        events[*previous].timestamp <= event.timestamp
            && funnel.step_limits[step].is_none_or(|limit| event.timestamp - events[*previous].timestamp <= limit)
            && (funnel.order != StepOrder::Adjacent || chain[step] == previous + 1)
            && exclusions.all(|exclusion| {
                !events.iter().any(|other| between.contains(&other.timestamp) && is_match(&exclusion.matcher, other))
            })
    });
    let holds_value = funnel.hold_constant.iter().all(|hold| {
        let held_steps = hold.step_indexes.clone().filter(|step| *step < chain.len());
        let values: Vec<Value> = held_steps.map(|step| get_value(&events[chain[step]], &hold.field)).collect();
        values.iter().all(|value| *value != Value::Null && *value == values[0])
    });
    is_match(&funnel.steps[step], event)
        && !earlier.contains(&chain[step])
        && follows_previous
        && holds_value
        && event.timestamp - events[chain[0]].timestamp <= funnel.window
}

/// Calls `visit` with `chain` and each of its extensions, as far as they are valid.
fn visit_ordered_chains(funnel: &Funnel, events: &[Event], chain: &[usize], visit: &mut impl FnMut(&[usize])) {
    if chain.len() <= funnel.steps.len() && is_valid_step(funnel, events, chain) {
        visit(chain);
        (0..events.len()).for_each(|next| visit_ordered_chains(funnel, events, &[chain, &[next]].concat(), visit));
    }
}

fn summarize_ordered_chains(query: &Query, funnel: &Funnel, events: &[Event]) -> BTreeSet<Summary> {
    let mut attempts = list_matches_in_range(query, &funnel.steps[0], events);
    if funnel.is_first_time {
        attempts.truncate(1);
    }
    attempts.retain(|attempt| is_valid_step(funnel, events, &[*attempt]));
    if funnel.attempts == Attempts::First {
        attempts.truncate(1);
    }
    let cells: Vec<Cell> = events.iter().map(|event| get_cell(query, funnel.interval, event)).collect();
    let mut summaries = BTreeSet::new();
    for attempt in attempts {
        visit_ordered_chains(funnel, events, &[attempt], &mut |chain| {
            if let Some(index) = chain.get(funnel.breakdown_step_index) {
                let end = events[chain[chain.len() - 1]].timestamp;
                summaries.insert((cells[*index].clone(), chain.len(), events[attempt].timestamp, end));
            }
        });
    }
    summaries
}

/// Gives the attempt to any step that it matches, and each other event of its window to any unfilled one, or to none.
fn summarize_unordered_chains(query: &Query, funnel: &Funnel, events: &[Event]) -> BTreeSet<Summary> {
    let list_step_bits = |event: &Event| -> Vec<u32> {
        (0..funnel.steps.len()).filter(|step| is_match(&funnel.steps[*step], event)).map(|step| 1 << step).collect()
    };
    let mut summaries = BTreeSet::new();
    for (attempt_index, attempt) in
        events.iter().enumerate().filter(|(_, event)| query.range.contains(&event.timestamp))
    {
        let (cell, start) = (get_cell(query, funnel.interval, attempt), attempt.timestamp);
        // The bit set of the filled steps, and the last timestamp.
        let mut chains: BTreeSet<(u32, Timestamp)> =
            list_step_bits(attempt).into_iter().map(|bit| (bit, start)).collect();
        for (index, event) in events.iter().enumerate() {
            if index != attempt_index && (start..=start + funnel.window).contains(&event.timestamp) {
                let step_bits = list_step_bits(event);
                for (filled_steps, _) in chains.clone() {
                    let free_bits = step_bits.iter().filter(|bit| filled_steps & **bit == 0);
                    chains.extend(free_bits.map(|bit| (filled_steps | bit, event.timestamp)));
                }
            }
        }
        summaries
            .extend(chains.into_iter().map(|(steps, end)| (cell.clone(), steps.count_ones() as usize, start, end)));
    }
    summaries
}

fn build_times(bounds: &[i64], durations: &[i64]) -> TimeToConvert {
    let edges = [&[0], bounds, &[i64::MAX]].concat();
    let buckets = edges.windows(2).map(|edges| DurationBucket {
        below_seconds: (edges[1] != i64::MAX).then(|| Amount::from_millionths(edges[1].into())),
        users: durations.iter().filter(|duration| (edges[0]..edges[1]).contains(duration)).count() as u64,
    });
    let tenths_of_nanoseconds = (durations.iter().sum::<i64>() as i128 * 10_000).checked_div(durations.len() as i128);
    TimeToConvert {
        mean_seconds: tenths_of_nanoseconds.map(|tenths| Amount::from_billionths((tenths + 5) / 10)),
        buckets: buckets.collect(),
    }
}

pub fn run_funnel(query: &Query, funnel: &Funnel, users: &[Vec<Event>], complete_until: Timestamp) -> QueryResult {
    let limit_sum: Option<i64> = funnel.step_limits[1..].iter().copied().sum();
    let window = limit_sum.filter(|sum| *sum < funnel.window).unwrap_or(funnel.window);
    let summarize = if funnel.order == StepOrder::Any { summarize_unordered_chains } else { summarize_ordered_chains };
    let users: Vec<BTreeSet<Summary>> = users.iter().map(|events| summarize(query, funnel, events)).collect();
    let mut cells = list_cells(query, funnel.interval, [].iter());
    cells.extend(users.iter().flatten().map(|summary| summary.0.clone()));
    let rows = cells.into_iter().map(|cell| {
        // Per user who reaches the step: the duration of the chain that starts first, and then ends first.
        let list_durations = |step: usize| -> Vec<i64> {
            let firsts =
                users.iter().filter_map(|chains| chains.iter().find(|chain| chain.0 == cell && chain.1 >= step));
            firsts.map(|(_, _, start, end)| end - start).collect()
        };
        let users: Vec<u64> = (1..=funnel.steps.len()).map(|step| list_durations(step).len() as u64).collect();
        let (open, partial) = compute_marks(query, funnel.interval, &cell, window, complete_until);
        let time_to_convert =
            funnel.time_to_convert.as_ref().map(|bounds| build_times(bounds, &list_durations(users.len())));
        (
            cell.clone(),
            users[0].into(),
            FunnelRow { group: cell.0, period: cell.1, users, time_to_convert, open, partial },
        )
    });
    let (rows, truncated) = apply_limit(query, rows);
    QueryResult::Funnel { rows, truncated }
}
