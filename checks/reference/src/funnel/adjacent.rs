//! Funnels whose steps are consecutive events.

use userseq_model::query::Funnel;
use userseq_model::{Query, Value};

use super::{BestChains, Chain, get_step_limit, list_attempts};
use crate::event::EventRef;
use crate::matcher::is_match;
use crate::table::RowKey;

pub(super) fn find_chains(query: &Query, funnel: &Funnel, events: &[EventRef], chains: &mut BestChains) {
    for attempt in list_attempts(query, funnel, events) {
        let events = &events[attempt..];
        let depth =
            (0..funnel.steps.len().min(events.len())).take_while(|step| fills_step(funnel, events, *step)).count();
        if depth > funnel.breakdown_step_index {
            let key = RowKey::from_event(query, funnel.interval, events[funnel.breakdown_step_index]);
            chains.add_chain(key, Chain { depth, start: events[0].timestamp, end: events[depth - 1].timestamp });
        }
    }
}

/// Returns whether `events[step]` fills `step`, given that the events before it fill the earlier steps.
fn fills_step(funnel: &Funnel, events: &[EventRef], step: usize) -> bool {
    let event = events[step];
    let holds_value = funnel.hold_constant.iter().filter(|hold| hold.step_indexes.contains(&step)).all(|hold| {
        let value = event.get_value(&hold.field);
        value != Value::Null && value == events[hold.step_indexes.start].get_value(&hold.field)
    });
    is_match(&funnel.steps[step], event)
        && holds_value
        && event.timestamp - events[0].timestamp <= funnel.window
        && event.timestamp - events[step.saturating_sub(1)].timestamp <= get_step_limit(funnel, step)
}
