//! The `funnel` analysis. The counters of a row are the users who reach each step, then the sum of their times to
//! convert, then the buckets of those times.

mod adjacent;
mod any_order;
mod matching;
mod sequential;
mod sliding_minimum;
mod starts;
mod tie;

use foldhash::HashMap;
use userseq_model::query::{Attempts, Funnel, StepOrder};
use userseq_model::{Amount, DurationBucket, FunnelRow, Query, QueryResult, TimeToConvert, Timestamp, Value};

use crate::event::EventRef;
use crate::matcher::is_match_in_range;
use crate::table::{RowKey, Table, to_user_counts};

/// The best chain of one user in each row.
#[derive(Default)]
struct BestChains(HashMap<RowKey, Chain>);

/// A valid sequence of events for the first `depth` steps, from the timestamp `start` to the timestamp `end`.
#[derive(Clone, Copy)]
struct Chain {
    depth: usize,
    start: Timestamp,
    end: Timestamp,
}

impl BestChains {
    /// Keeps the deepest chain of the row `key`, and among those the one that starts first and then ends first.
    fn add_chain(&mut self, key: RowKey, chain: Chain) {
        let best = self.0.entry(key).or_insert(chain);
        if (best.depth, chain.start, chain.end) < (chain.depth, best.start, best.end) {
            *best = chain;
        }
    }
}

pub fn add_user(query: &Query, funnel: &Funnel, events: &[EventRef], table: &mut Table) {
    let mut chains = BestChains::default();
    match funnel.order {
        StepOrder::Sequential => sequential::find_chains(query, funnel, events, &mut chains),
        StepOrder::Adjacent => adjacent::find_chains(query, funnel, events, &mut chains),
        StepOrder::Any => any_order::find_chains(query, funnel, events, &mut chains),
    }
    let step_count = funnel.steps.len();
    for (key, chain) in chains.0.into_iter().filter(|(_, chain)| chain.depth > funnel.breakdown_step_index) {
        let mut counters = vec![0; count_counters(funnel)];
        counters[..chain.depth].fill(1);
        if let Some(bounds) = funnel.time_to_convert.as_ref().filter(|_| chain.depth == step_count) {
            let duration = chain.end - chain.start;
            counters[step_count] = duration.into();
            counters[step_count + 1 + bounds.partition_point(|bound| *bound <= duration)] = 1;
        }
        table.add(key, &counters);
    }
}

/// Returns the indexes of the events that can start a chain.
fn list_attempts(query: &Query, funnel: &Funnel, events: &[EventRef]) -> Vec<usize> {
    let first_hold = funnel.hold_constant.as_ref().filter(|hold| hold.step_indexes.contains(&0));
    let matches = (0..events.len()).filter(|index| is_match_in_range(query, &funnel.steps[0], events[*index]));
    let indexes = matches
        .take(if funnel.is_first_time { 1 } else { usize::MAX })
        .filter(|index| first_hold.is_none_or(|hold| events[*index].get_value(&hold.field) != Value::Null));
    indexes.take(if funnel.attempts == Attempts::First { 1 } else { usize::MAX }).collect()
}

/// Returns the longest time from the step before `step` to `step`.
fn get_step_limit(funnel: &Funnel, step: usize) -> i64 {
    funnel.step_limits[step].unwrap_or(funnel.window)
}

fn count_counters(funnel: &Funnel) -> usize {
    funnel.steps.len() + funnel.time_to_convert.as_ref().map_or(0, |bounds| bounds.len() + 2)
}

pub fn finish(query: &Query, funnel: &Funnel, mut table: Table) -> QueryResult {
    table.add_ungrouped_row(query, funnel.interval, count_counters(funnel));
    let (rows, truncated) = table.select_rows(query.limit, |RowKey { group, period }, counters| {
        let (users, times) = counters.split_at(funnel.steps.len());
        let time_to_convert = funnel.time_to_convert.as_ref().map(|bounds| build_times(bounds, times[0], &times[1..]));
        FunnelRow { group, period, users: to_user_counts(users), time_to_convert, open: false, partial: false }
    });
    QueryResult::Funnel { rows, truncated }
}

fn build_times(bounds: &[i64], total_micros: i128, user_counts: &[i128]) -> TimeToConvert {
    let user_count: i128 = user_counts.iter().sum();
    let total_nanos = total_micros * 1000;
    let buckets = user_counts.iter().enumerate().map(|(index, users)| DurationBucket {
        below_seconds: bounds.get(index).map(|bound| Amount::from_millionths((*bound).into())),
        users: *users as u64,
    });
    TimeToConvert {
        mean_seconds: (2 * total_nanos + user_count).checked_div(2 * user_count).map(Amount::from_billionths),
        buckets: buckets.collect(),
    }
}
