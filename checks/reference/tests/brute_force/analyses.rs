//! The analyses, each computed straight from its definition.

use std::collections::BTreeMap;

use num_bigint::BigInt;
use userseq_model::query::{Analysis, Count, Direction, Field, Frequency, Paths, Retention, RetentionMode};
use userseq_model::{
    Amount, CountRow, Event, FrequencyRow, Measure, PathRow, Query, QueryResult, RetentionRow, Timestamp, Value,
};

use crate::attribution::run_attribution;
use crate::definitions::*;
use crate::flows::compute_flows;
use crate::funnel::run_funnel;

pub fn run_query(query: &Query, users: &[Vec<Event>], complete_until: Timestamp) -> QueryResult {
    match &query.analysis {
        Analysis::Count(count) => run_count(query, count, users, complete_until),
        Analysis::Funnel(funnel) => run_funnel(query, funnel, users, complete_until),
        Analysis::Retention(retention) => run_retention(query, retention, users, complete_until),
        Analysis::Paths(paths) => run_paths(query, paths, users),
        Analysis::Attribution(attribution) => run_attribution(query, attribution, users, complete_until),
        Analysis::Frequency(frequency) => run_frequency(query, frequency, users),
        Analysis::Users(_) | Analysis::Timeline(_) => unreachable!("the scenarios draw no lookups"),
    }
}

fn run_count(query: &Query, count: &Count, users: &[Vec<Event>], complete_until: Timestamp) -> QueryResult {
    let events = users.concat();
    let mut matches = list_matches_in_range(query, &count.events, &events);
    matches.dedup_by(|later, earlier| count.is_first_only && events[*later].user_id == events[*earlier].user_id);
    let matches = matches.iter().map(|index| &events[*index]);
    let rows = list_cells(query, count.interval, matches.clone()).into_iter().map(|cell| {
        let events: Vec<&Event> =
            matches.clone().filter(|event| get_cell(query, count.interval, event) == cell).collect();
        let (open, partial) = compute_marks(query, count.interval, &cell, 0, complete_until);
        let row = CountRow {
            group: cell.0.clone(),
            period: cell.1,
            events: events.len() as u64,
            users: events.chunk_by(|left, right| left.user_id == right.user_id).count() as u64,
            sum: count.sum.as_ref().map(|field| sum_field(Some(field), events.iter().copied())),
            measures: count.measures.iter().map(|field| compute_measure(field, &events)).collect(),
            open,
            partial,
        };
        (cell, events.len() as i128, row)
    });
    let (rows, truncated) = apply_limit(query, rows);
    QueryResult::Count { rows, truncated }
}

/// Computes the variance from the differences between all pairs of users.
fn compute_measure(field: &Field, events: &[&Event]) -> Measure {
    let users = events.chunk_by(|left, right| left.user_id == right.user_id);
    let sums = Vec::from_iter(users.map(|events| sum_field(Some(field), events.iter().copied()).0));
    let count = events.iter().filter(|event| get_value(event, field) != Value::Null).count() as i128;
    let (sum, user_count) = (sums.iter().sum::<i128>(), sums.len() as i128);
    let squares = sums.iter().flat_map(|left| sums.iter().map(move |right| BigInt::from(left - right).pow(2)));
    let divide = |dividend: BigInt, divisor: i128| {
        let rounded = || &dividend / divisor + &dividend % divisor * 2 / divisor;
        (divisor > 0).then(|| Amount(i128::try_from(rounded()).unwrap()))
    };
    Measure {
        count: count as u64,
        sum: Amount(sum),
        mean: divide(sum.into(), count),
        user_mean: divide(sum.into(), user_count),
        user_variance: divide(squares.sum(), 2 * user_count * (user_count - 1) * Amount::SCALE),
    }
}

fn run_retention(query: &Query, retention: &Retention, users: &[Vec<Event>], complete_until: Timestamp) -> QueryResult {
    let mut rows: BTreeMap<Cell, RetentionRow> = BTreeMap::new();
    for events in users {
        let Some(&start_index) = list_matches_in_range(query, &retention.start, events).first() else { continue };
        let start = &events[start_index];
        let periods = iter_periods(query, retention.interval, start.timestamp);
        let mut ends: Vec<Timestamp> = periods.take(retention.periods + 1).map(|(_, end)| end).collect();
        let mut cohort_ends = ends.clone();
        if let Some(length) = retention.rolling_period {
            let list_ends = |origin: Timestamp| (1..=ends.len() as i64).map(|count| origin + count * length).collect();
            (cohort_ends, ends) = (list_ends(ends[0]), list_ends(start.timestamp));
        }
        let cell = get_cell(query, Some(retention.interval), start);
        let (_, partial) = compute_marks(query, Some(retention.interval), &cell, 0, complete_until);
        let row = rows.entry(cell.clone()).or_insert(RetentionRow {
            group: cell.0,
            cohort: cell.1.unwrap().to_date().unwrap(),
            cohort_size: 0,
            users: vec![0; ends.len()],
            complete_periods: cohort_ends.iter().filter(|end| **end <= complete_until).count(),
            open: retention.mode == RetentionMode::OnOrAfter,
            partial,
        });
        row.cohort_size += 1;
        for period in 0..ends.len() {
            let earliest = if period == 0 { start.timestamp } else { ends[period - 1] };
            let end = if retention.mode == RetentionMode::On { ends[period] } else { Timestamp::MAX };
            let mut others =
                events.iter().filter(|event| *event != start && (earliest..end).contains(&event.timestamp));
            row.users[period] += u64::from(others.any(|event| is_match(&retention.returning, event)));
        }
    }
    let (rows, truncated) = apply_limit(query, rows.into_iter().map(|(cell, row)| (cell, row.cohort_size.into(), row)));
    QueryResult::Retention { rows, truncated }
}

fn run_paths(query: &Query, paths: &Paths, users: &[Vec<Event>]) -> QueryResult {
    let mut user_counts: BTreeMap<Vec<String>, u64> = BTreeMap::new();
    for events in users {
        let Some(&anchor_index) = list_matches_in_range(query, &paths.anchor, events).first() else { continue };
        let mut members = events.clone();
        if paths.direction == Direction::Backward {
            members.reverse();
        }
        let anchor = &events[anchor_index];
        members.drain(..members.iter().position(|event| event == anchor).unwrap());
        let is_end = |event: &Event| event != anchor && paths.end.iter().any(|end| is_match(end, event));
        members.truncate(members.iter().position(is_end).map_or(usize::MAX, |index| index + 1));
        members.retain(|event| event == anchor || is_end(event) || is_match(&paths.events, event));
        members.retain(|event| (event.timestamp - anchor.timestamp).abs() <= paths.window);
        let max_gap = paths.idle_gap.unwrap_or(i64::MAX);
        let first_session = members.chunk_by(|left, right| (left.timestamp - right.timestamp).abs() <= max_gap).next();
        let labels = first_session.unwrap().iter().map(|event| match get_value(event, &paths.label) {
            Value::Null => event.event_type.clone(),
            value => value.to_string(),
        });
        let mut path: Vec<String> = labels.collect();
        path.dedup_by(|left, right| paths.collapse_repeats && left == right);
        path.truncate(paths.depth + 1);
        *user_counts.entry(path).or_default() += 1;
    }
    let user_paths = Vec::from_iter(user_counts.iter().flat_map(|(path, users)| vec![path.clone(); *users as usize]));
    let flows = paths.flow_label_count.map(|label_count| compute_flows(&user_paths, paths.depth, label_count));
    let total_users = user_counts.values().sum();
    let rows = user_counts.into_iter().map(|(path, users)| {
        ((path.iter().map(|label| label.as_str().into()).collect(), None), users.into(), PathRow { path, users })
    });
    let (rows, truncated) = apply_limit(query, rows);
    QueryResult::Paths { rows, truncated, total_users, flows }
}

fn run_frequency(query: &Query, frequency: &Frequency, users: &[Vec<Event>]) -> QueryResult {
    // The counted events of each user, and whether the user converts.
    let mut exposures: Vec<(Vec<&Event>, bool)> = Vec::new();
    for events in users {
        let conversions: Vec<usize> =
            frequency.conversion.iter().flat_map(|matcher| list_matches_in_range(query, matcher, events)).collect();
        let mut indexes = list_matches_in_range(query, &frequency.events, events);
        indexes.retain(|index| conversions.iter().all(|conversion| index < conversion));
        exposures.push((indexes.iter().map(|index| &events[*index]).collect(), !conversions.is_empty()));
    }
    let cells = list_cells(query, None, exposures.iter().flat_map(|(events, _)| events.iter().copied()));
    let rows = cells.into_iter().map(|cell| {
        let list_frequencies = |only_converters: bool| -> Vec<usize> {
            let users = exposures.iter().filter(|(_, is_converter)| *is_converter || !only_converters);
            users.map(|(events, _)| events.iter().filter(|event| get_group(query, event) == cell.0).count()).collect()
        };
        let count_buckets = |frequencies: &[usize]| {
            let count_users = |bucket| {
                frequencies.iter().filter(|count| frequency.max_frequency.min(**count) == bucket).count() as u64
            };
            (1..=frequency.max_frequency).map(count_users).collect()
        };
        let frequencies = list_frequencies(false);
        let row = FrequencyRow {
            group: cell.0.clone(),
            reach: frequencies.iter().filter(|count| **count > 0).count() as u64,
            events: frequencies.iter().sum::<usize>() as u64,
            users: count_buckets(&frequencies),
            converters: frequency.conversion.is_some().then(|| count_buckets(&list_frequencies(true))),
        };
        (cell, row.reach.into(), row)
    });
    let (rows, truncated) = apply_limit(query, rows);
    QueryResult::Frequency { rows, truncated }
}
