//! Funnels whose steps can be filled in any order.
//!
//! The depth from one start is the size of a maximum matching between the steps and the events of its window. Some
//! maximum matching uses any given event that matches a step, so it need not be forced to use the start.

use userseq_model::query::Funnel;
use userseq_model::{Query, Timestamp};

use super::matching::Matching;
use super::{BestChains, Chain};
use crate::event::EventRef;
use crate::matcher::{is_match, is_match_in_range};
use crate::table::RowKey;

pub(super) fn find_chains(query: &Query, funnel: &Funnel, events: &[EventRef], chains: &mut BestChains) {
    let step_matches: Vec<Vec<usize>> = funnel
        .steps
        .iter()
        .map(|step| (0..events.len()).filter(|index| is_match(step, events[*index])).collect())
        .collect();
    let count_filled_steps = |start: Timestamp, end: Timestamp| {
        let mut matching = Matching::default();
        let candidates = step_matches.iter().map(|matches| {
            let later_matches = &matches[matches.partition_point(|index| events[*index].timestamp < start)..];
            &later_matches[..later_matches.partition_point(|index| events[*index].timestamp <= end)]
        });
        candidates.filter(|candidates| matching.add_step(candidates)).count()
    };
    let is_attempt = |event: &&EventRef| funnel.steps.iter().any(|step| is_match_in_range(query, step, **event));
    for attempt in events.iter().filter(is_attempt) {
        let (key, start) = (RowKey::from_event(query, funnel.interval, *attempt), attempt.timestamp);
        let depth = count_filled_steps(start, start + funnel.window);
        if chains.0.get(&key).is_none_or(|earlier| earlier.depth < depth) {
            let end = events[events.partition_point(|end| count_filled_steps(start, end.timestamp) < depth)].timestamp;
            chains.add_chain(key, Chain { depth, start, end });
        }
    }
}
