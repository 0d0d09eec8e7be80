//! Event order, matchers, periods and `limit`, as the documentation defines them.

use std::cmp::Ordering::{Equal, Greater, Less};
use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::{Date, Weekday};
use userseq_model::query::{Field, Interval, Matcher, Predicate};
use userseq_model::{Amount, Event, Period, Query, Schema, Timestamp, Value};

use crate::derived::{Tables, add_derived_values};

/// Returns the ordered events of each user who passes the user filters.
pub fn list_users(schema: &Schema, query: &Query, events: &[Event], tables: &Tables) -> Vec<Vec<Event>> {
    let mut events = events.to_vec();
    events.sort_by_cached_key(|event| {
        let type_rank = schema.event_order.iter().take_while(|name| **name != event.event_type).count();
        // The spelling of a generated id is empty, so it comes first.
        let id = event.event_id.as_id().to_string();
        (
            event.user_id.clone(),
            event.timestamp,
            type_rank,
            event.event_type.clone(),
            id.len(),
            id,
            event.properties.clone(),
        )
    });
    events.iter_mut().for_each(|event| add_derived_values(query, tables, event));
    let users = events.chunk_by(|left, right| left.user_id == right.user_id).filter(|events| {
        query.user_filters.iter().all(|filter| {
            let is_counted =
                |event: &&Event| filter.range.contains(&event.timestamp) && is_match(&filter.matcher, event);
            filter.counts.contains(&(events.iter().filter(is_counted).count() as u64))
        })
    });
    users.map(<[Event]>::to_vec).collect()
}

pub fn get_value(event: &Event, field: &Field) -> Value {
    match field.name.as_str() {
        "event_type" => event.event_type.as_str().into(),
        name => event.properties.get(name).cloned().unwrap_or(Value::Null),
    }
}

pub fn sum_field<'a>(field: Option<&Field>, events: impl IntoIterator<Item = &'a Event>) -> Amount {
    Amount(events.into_iter().filter_map(|event| get_value(event, field?).to_amount()).map(|amount| amount.0).sum())
}

pub fn get_group(query: &Query, event: &Event) -> Vec<Value> {
    query.breakdown.iter().map(|field| get_value(event, field)).collect()
}

pub fn is_match(matcher: &Matcher, event: &Event) -> bool {
    let passes = |predicate: &Predicate, value: Value| {
        let compare = |operand: &Value| match value {
            Value::Integer(_) | Value::Decimal(_) => value.to_amount().cmp(&operand.to_amount()),
            _ => value.cmp(operand),
        };
        match predicate {
            Predicate::IsNull | Predicate::NotIn(_) if value == Value::Null => true,
            _ if value == Value::Null => false,
            Predicate::In(operands) => operands.iter().any(|operand| compare(operand) == Equal),
            Predicate::NotIn(operands) => operands.iter().all(|operand| compare(operand) != Equal),
            Predicate::Less(operand) => compare(operand) == Less,
            Predicate::LessOrEqual(operand) => compare(operand) != Greater,
            Predicate::Greater(operand) => compare(operand) == Greater,
            Predicate::GreaterOrEqual(operand) => compare(operand) != Less,
            Predicate::Contains(part) => value.to_string().contains(part),
            Predicate::StartsWith(prefix) => value.to_string().starts_with(prefix),
            Predicate::Regex(regex) => regex.find(&value.to_string()).is_some(),
            Predicate::IsNull => false,
            Predicate::IsNotNull => true,
        }
    };
    matcher.event_types.iter().all(|names| names.contains(&event.event_type))
        && matcher.conditions.iter().all(|condition| passes(&condition.predicate, get_value(event, &condition.field)))
        && (matcher.alternatives.is_empty() || matcher.alternatives.iter().any(|other| is_match(other, event)))
}

/// Returns the indexes of the matches in [`from`, `to`).
pub fn list_matches_in_range(query: &Query, matcher: &Matcher, events: &[Event]) -> Vec<usize> {
    let indexes = (0..events.len()).filter(|index| query.range.contains(&events[*index].timestamp));
    indexes.filter(|index| is_match(matcher, &events[*index])).collect()
}

/// Iterates over the first date and the end of each period, from the one that contains `timestamp`.
pub fn iter_periods(
    query: &Query,
    interval: Interval,
    timestamp: Timestamp,
) -> impl Iterator<Item = (Date, Timestamp)> {
    let earlier_instant = jiff::Timestamp::from_microsecond(timestamp - 40 * userseq_model::MICROS_PER_DAY).unwrap();
    let dates = query.timezone.to_datetime(earlier_instant).date().series(jiff::Span::new().days(1));
    let first_dates = dates.filter(move |date| match interval {
        Interval::Day => true,
        Interval::Week => date.weekday() == Weekday::Monday,
        Interval::Month => date.day() == 1,
        Interval::Hour => unreachable!("an hour has no first date"),
    });
    let starts = first_dates.clone().map(|date| query.timezone.to_timestamp(date.into()).unwrap().as_microsecond());
    first_dates.zip(starts.skip(1)).skip_while(move |(_, end)| *end <= timestamp)
}

/// The group and period of a row.
pub type Cell = (Vec<Value>, Option<Period>);

pub fn get_cell(query: &Query, interval: Option<Interval>, event: &Event) -> Cell {
    let find_period = |interval| match interval {
        Interval::Hour => Period::from_hour_start(find_hour_start(query, event.timestamp), &query.timezone),
        _ => Period::Date(iter_periods(query, interval, event.timestamp).next().unwrap().0),
    };
    (get_group(query, event), interval.map(find_period))
}

fn find_hour_start(query: &Query, timestamp: Timestamp) -> Timestamp {
    let offset = query.timezone.to_offset("2025-01-01T00:00:00Z".parse().unwrap());
    let time = offset.to_datetime(jiff::Timestamp::from_microsecond(timestamp).unwrap());
    offset.to_timestamp(time.date().at(time.hour(), 0, 0, 0)).unwrap().as_microsecond()
}

/// Returns the marks `open` and `partial` of the row of `cell`. `window` is how far the analysis looks ahead.
pub fn compute_marks(
    query: &Query,
    interval: Option<Interval>,
    cell: &Cell,
    window: i64,
    complete_until: Timestamp,
) -> (bool, bool) {
    let (Some(interval), Some(period)) = (interval, cell.1) else { return (false, false) };
    let (start, last_instant) = match period {
        Period::Hour { start, .. } => (start, start + userseq_model::MICROS_PER_DAY / 24 - 1),
        Period::Date(date) => {
            let start = query.timezone.to_timestamp(date.into()).unwrap().as_microsecond();
            (start, iter_periods(query, interval, start).next().unwrap().1 - 1)
        }
    };
    let is_open = [last_instant, query.range.end - 1].iter().all(|instant| instant + window >= complete_until);
    (is_open, !query.range.contains(&start) || !query.range.contains(&last_instant))
}

/// Returns the cells of `events`, and the cell `[]` if the query has neither a breakdown nor an interval.
pub fn list_cells<'a>(
    query: &Query,
    interval: Option<Interval>,
    events: impl Iterator<Item = &'a Event>,
) -> BTreeSet<Cell> {
    let ungrouped_cell = (query.breakdown.is_empty() && interval.is_none()).then(Cell::default);
    events.map(|event| get_cell(query, interval, event)).chain(ungrouped_cell).collect()
}

/// Orders `rows`, each with its cell and size, and applies `limit`. Also returns whether a group was removed.
pub fn apply_limit<Row>(query: &Query, rows: impl Iterator<Item = (Cell, i128, Row)>) -> (Vec<Row>, bool) {
    let mut rows: Vec<(Cell, i128, Row)> = rows.collect();
    let mut sizes: BTreeMap<Vec<Value>, i128> = BTreeMap::new();
    for ((group, _), size, _) in &rows {
        *sizes.entry(group.clone()).or_default() += size;
    }
    let get_rank =
        |group: &Vec<Value>| sizes.iter().filter(|(other, size)| (-**size, *other) < (-sizes[group], group)).count();
    rows.retain(|((group, _), _, _)| get_rank(group) < query.limit);
    rows.sort_by_key(|((group, period), _, _)| (get_rank(group), *period));
    (rows.into_iter().map(|(_, _, row)| row).collect(), sizes.len() > query.limit)
}
