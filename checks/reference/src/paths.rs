//! The `paths` analysis. The group of a row is the path, and its counter is the users.

use userseq_model::query::{Direction, Paths};
use userseq_model::{PathRow, Query, QueryResult, Value};

use crate::event::EventRef;
use crate::flows::compute_flows;
use crate::matcher::{is_match, is_match_in_range};
use crate::table::{RowKey, Table};

pub fn add_user(query: &Query, paths: &Paths, events: &[EventRef], table: &mut Table) {
    let Some(anchor_index) = events.iter().position(|event| is_match_in_range(query, &paths.anchor, *event)) else {
        return;
    };
    let anchor = events[anchor_index];
    let neighbours: Box<dyn Iterator<Item = &EventRef>> = match paths.direction {
        Direction::Forward => Box::new(events[anchor_index + 1..].iter()),
        Direction::Backward => Box::new(events[..anchor_index].iter().rev()),
    };
    let mut path = vec![get_label(paths, anchor)];
    let is_end = |event: EventRef| paths.end.as_ref().is_some_and(|end| is_match(end, event));
    let mut previous = anchor;
    for &event in neighbours.filter(|event| is_match(&paths.events, **event) || is_end(**event)) {
        let is_idle = paths.idle_gap.is_some_and(|gap| (event.timestamp - previous.timestamp).abs() > gap);
        if path.len() > paths.depth || is_idle || (event.timestamp - anchor.timestamp).abs() > paths.window {
            break;
        }
        let label = get_label(paths, event);
        if !paths.collapse_repeats || path.last() != Some(&label) {
            path.push(label);
        }
        if is_end(event) {
            break;
        }
        previous = event;
    }
    table.add(RowKey { group: path, period: None }, &[1]);
}

fn get_label(paths: &Paths, event: EventRef) -> Value {
    match event.get_value(&paths.label) {
        Value::Null => event.event_type().into(),
        value => Value::String(value.to_string()),
    }
}

pub fn finish(query: &Query, paths: &Paths, table: Table) -> QueryResult {
    let (mut rows, _) = table.select_rows(usize::MAX, |key, counters| PathRow {
        path: key.group.iter().map(Value::to_string).collect(),
        users: counters[0] as u64,
    });
    let total_users = rows.iter().map(|row| row.users).sum();
    let flows = paths.flow_label_count.map(|label_count| compute_flows(&rows, paths.depth, label_count));
    let truncated = rows.len() > query.limit;
    rows.truncate(query.limit);
    QueryResult::Paths { rows, truncated, total_users, flows }
}
