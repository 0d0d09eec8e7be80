//! Searches forward for the chains that lead up to the breakdown step. Such a funnel has no `hold_constant`.

use userseq_model::query::Funnel;
use userseq_model::{Query, Timestamp, Value};

use super::get_step_limit;
use super::matching::Matching;
use super::sliding_minimum::SlidingMinimum;
use super::tie::{Tie, split_ties};
use crate::event::EventRef;

/// For each tie and each step up to the breakdown step, returns the latest start of a chain that can fill that step
/// in the tie, having filled all earlier steps before the tie. The latest start leaves the most of the window.
pub fn list_latest_starts(query: &Query, funnel: &Funnel, events: &[EventRef]) -> Vec<Vec<Option<Timestamp>>> {
    // Per step: the start of each chain that has reached it, at the timestamp when it did; both are negated.
    let mut reached = vec![SlidingMinimum::default(); funnel.breakdown_step_index];
    let visit_tie = |tie: Tie| {
        let later_starts = reached.iter().enumerate().map(|(step, chains)| {
            chains.find_minimum(get_step_limit(funnel, step + 1) - tie.timestamp).map(|start| -start)
        });
        let first_start = query.range.contains(&tie.timestamp).then_some(tie.timestamp);
        let starts: Vec<Option<Timestamp>> = [first_start].into_iter().chain(later_starts).collect();
        for (_, chains) in reached.iter_mut().enumerate().filter(|(step, _)| tie.blocks_move_from(*step)) {
            *chains = SlidingMinimum::default();
        }
        for (first_step, start) in starts.iter().enumerate().filter_map(|(step, start)| Some((step, (*start)?))) {
            let mut matching = Matching::default();
            for step in (first_step..reached.len())
                .take_while(|step| matching.add_step(tie.get_candidates(*step, &Value::Null)))
            {
                reached[step].add_value(-tie.timestamp, -start);
            }
        }
        starts
    };
    split_ties(events).map(|tied_events| Tie::new(funnel, tied_events)).map(visit_tie).collect()
}
