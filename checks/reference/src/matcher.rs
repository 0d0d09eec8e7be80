//! Evaluates matchers and user filters.

use std::cmp::Ordering;

use userseq_model::query::{Matcher, Predicate};
use userseq_model::{Query, Value};

use crate::event::EventRef;

/// Returns whether `event` matches `matcher`.
pub fn is_match(matcher: &Matcher, event: EventRef) -> bool {
    matcher.event_types.as_ref().is_none_or(|names| names.iter().any(|name| name == event.event_type()))
        && matcher
            .conditions
            .iter()
            .all(|condition| test_value(&condition.predicate, &event.get_value(&condition.field)))
        && (matcher.alternatives.is_empty() || matcher.alternatives.iter().any(|other| is_match(other, event)))
}

/// Returns whether `event` lies in the range of `query` and matches `matcher`.
pub fn is_match_in_range(query: &Query, matcher: &Matcher, event: EventRef) -> bool {
    query.range.contains(&event.timestamp) && is_match(matcher, event)
}

/// Returns whether the user with `events` passes every user filter of `query`.
pub fn passes_user_filters(query: &Query, events: &[EventRef]) -> bool {
    query.user_filters.iter().all(|filter| {
        let events_in_range = events.iter().filter(|event| filter.range.contains(&event.timestamp));
        let match_count = events_in_range.filter(|event| is_match(&filter.matcher, **event)).count();
        filter.counts.contains(&(match_count as u64))
    })
}

fn test_value(predicate: &Predicate, value: &Value) -> bool {
    let compare_to = |operand: &Value| match (value.to_amount(), operand.to_amount()) {
        (Some(left), Some(right)) => Some(left.cmp(&right)),
        _ => (*value != Value::Null).then(|| value.cmp(operand)),
    };
    let is_in = |operands: &[Value]| operands.iter().any(|operand| compare_to(operand) == Some(Ordering::Equal));
    match predicate {
        Predicate::In(operands) => is_in(operands),
        Predicate::NotIn(operands) => !is_in(operands),
        Predicate::Less(operand) => compare_to(operand).is_some_and(Ordering::is_lt),
        Predicate::LessOrEqual(operand) => compare_to(operand).is_some_and(Ordering::is_le),
        Predicate::Greater(operand) => compare_to(operand).is_some_and(Ordering::is_gt),
        Predicate::GreaterOrEqual(operand) => compare_to(operand).is_some_and(Ordering::is_ge),
        Predicate::Contains(part) => matches!(value, Value::String(text) if text.contains(part)),
        Predicate::StartsWith(prefix) => matches!(value, Value::String(text) if text.starts_with(prefix)),
        Predicate::Regex(regex) => matches!(value, Value::String(text) if regex.is_match(text)),
        Predicate::IsNull => *value == Value::Null,
        Predicate::IsNotNull => *value != Value::Null,
    }
}
