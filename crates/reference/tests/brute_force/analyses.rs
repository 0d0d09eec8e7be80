//! The five analyses, each computed straight from its definition.

use std::collections::BTreeMap;

use userseq_model::query::{
    Analysis, Attribution, AttributionModel, Count, Direction, Field, Funnel, Paths, Retention, RetentionMode,
};
use userseq_model::{
    Amount, AttributionRow, CountRow, Credit, Event, FunnelRow, PathRow, Query, QueryResult, RetentionRow, Timestamp,
    Value,
};

use crate::definitions::*;

pub fn run_query(query: &Query, users: &[Vec<Event>], watermark: Timestamp) -> QueryResult {
    match &query.analysis {
        Analysis::Count(count) => run_count(query, count, users),
        Analysis::Funnel(funnel) => run_funnel(query, funnel, users),
        Analysis::Retention(retention) => run_retention(query, retention, users, watermark),
        Analysis::Paths(paths) => run_paths(query, paths, users),
        Analysis::Attribution(attribution) => run_attribution(query, attribution, users),
    }
}

fn sum_field<'a>(field: Option<&Field>, events: impl IntoIterator<Item = &'a Event>) -> Amount {
    Amount(events.into_iter().filter_map(|event| get_value(event, field?).to_amount()).map(|amount| amount.0).sum())
}

fn run_count(query: &Query, count: &Count, users: &[Vec<Event>]) -> QueryResult {
    let events = users.concat();
    let matches = list_matches_in_range(query, &count.events, &events);
    let matches = matches.iter().map(|index| &events[*index]);
    let rows = list_cells(query, count.interval, matches.clone()).into_iter().map(|cell| {
        let events: Vec<&Event> =
            matches.clone().filter(|event| get_cell(query, count.interval, event) == cell).collect();
        let row = CountRow {
            group: cell.0.clone(),
            period: cell.1,
            events: events.len() as u64,
            users: events.chunk_by(|left, right| left.user_id == right.user_id).count() as u64,
            sum: count.sum.as_ref().map(|field| sum_field(Some(field), events.iter().copied())),
        };
        (cell, events.len() as i128, row)
    });
    let (rows, truncated) = apply_limit(query, rows);
    QueryResult::Count { rows, truncated }
}

/// Returns the length of the longest valid extension of `chain`, or zero if its last event makes it invalid.
fn find_longest_chain(funnel: &Funnel, events: &[Event], chain: &[usize]) -> usize {
    let (step, earlier) = (chain.len() - 1, &chain[..chain.len() - 1]);
    let event = &events[chain[step]];
    let follows_previous = earlier.last().is_none_or(|previous| {
        let between = events[*previous].timestamp + 1..event.timestamp;
        let mut exclusions = funnel.exclusions.iter().filter(|exclusion| exclusion.step_index == step - 1);
        events[*previous].timestamp <= event.timestamp
            && exclusions.all(|exclusion| {
                !events.iter().any(|other| between.contains(&other.timestamp) && is_match(&exclusion.matcher, other))
            })
    });
    let holds_value = funnel.hold_constant.iter().all(|hold| {
        let held_steps = hold.step_indexes.clone().filter(|step| *step < chain.len());
        let values: Vec<Value> = held_steps.map(|step| get_value(&events[chain[step]], &hold.field)).collect();
        values.iter().all(|value| *value != Value::Null && *value == values[0])
    });
    let is_in_window = event.timestamp - events[chain[0]].timestamp <= funnel.window;
    if !(is_match(&funnel.steps[step], event)
        && !earlier.contains(&chain[step])
        && follows_previous
        && holds_value
        && is_in_window)
    {
        return 0;
    }
    let next_events = if chain.len() < funnel.steps.len() { 0..events.len() } else { 0..0 };
    next_events.map(|next| find_longest_chain(funnel, events, &[chain, &[next]].concat())).fold(chain.len(), usize::max)
}

fn run_funnel(query: &Query, funnel: &Funnel, users: &[Vec<Event>]) -> QueryResult {
    let mut attempts: Vec<(&Event, usize)> = Vec::new();
    for events in users {
        let indexes = list_matches_in_range(query, &funnel.steps[0], events);
        attempts.extend(indexes.iter().map(|index| (&events[*index], find_longest_chain(funnel, events, &[*index]))));
    }
    attempts.retain(|(_, depth)| *depth > 0);
    let rows = list_cells(query, funnel.interval, attempts.iter().map(|(event, _)| *event)).into_iter().map(|cell| {
        let mut attempts = attempts.clone();
        attempts.retain(|(event, _)| get_cell(query, funnel.interval, event) == cell);
        let count_users = |step: usize| {
            let attempts_by_user = attempts.chunk_by(|(left, _), (right, _)| left.user_id == right.user_id);
            attempts_by_user.filter(|attempts| attempts.iter().any(|(_, depth)| *depth >= step)).count() as u64
        };
        let users: Vec<u64> = (1..=funnel.steps.len()).map(count_users).collect();
        (cell.clone(), users[0].into(), FunnelRow { group: cell.0, period: cell.1, users })
    });
    let (rows, truncated) = apply_limit(query, rows);
    QueryResult::Funnel { rows, truncated }
}

fn run_retention(query: &Query, retention: &Retention, users: &[Vec<Event>], watermark: Timestamp) -> QueryResult {
    let mut rows: BTreeMap<Cell, RetentionRow> = BTreeMap::new();
    for events in users {
        let Some(&start_index) = list_matches_in_range(query, &retention.start, events).first() else { continue };
        let start = &events[start_index];
        let periods = iter_periods(query, retention.interval, start.timestamp);
        let ends: Vec<Timestamp> = periods.take(retention.periods + 1).map(|(_, end)| end).collect();
        let cell = get_cell(query, Some(retention.interval), start);
        let row = rows.entry(cell.clone()).or_insert(RetentionRow {
            group: cell.0,
            cohort: cell.1.unwrap(),
            cohort_size: 0,
            users: vec![0; ends.len()],
            complete_periods: ends.iter().filter(|end| **end <= watermark).count(),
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
        let members = members.iter().skip_while(|event| *event != anchor).filter(|event| {
            *event == anchor
                || is_match(&paths.events, event) && (event.timestamp - anchor.timestamp).abs() <= paths.window
        });
        let labels = members.map(|event| match get_value(event, &paths.label) {
            Value::Null => event.event_type.clone(),
            value => value.to_string(),
        });
        let mut path: Vec<String> = labels.collect();
        path.dedup_by(|left, right| paths.collapse_repeats && left == right);
        path.truncate(paths.depth + 1);
        *user_counts.entry(path).or_default() += 1;
    }
    let total_users = user_counts.values().sum();
    let rows = user_counts.into_iter().map(|(path, users)| {
        ((path.iter().map(|label| label.as_str().into()).collect(), None), users.into(), PathRow { path, users })
    });
    let (rows, truncated) = apply_limit(query, rows);
    QueryResult::Paths { rows, truncated, total_users }
}

fn list_touches<'a>(attribution: &Attribution, events: &'a [Event], conversion_index: usize) -> Vec<&'a Event> {
    let conversion = &events[conversion_index];
    let is_touch = |event: &&Event| {
        let age = conversion.timestamp - event.timestamp;
        let is_after_resets = events[..conversion_index].iter().all(|earlier| {
            !attribution.reset_on_conversion
                || !is_match(&attribution.conversion, earlier)
                || event.timestamp > earlier.timestamp
        });
        let mut entries = attribution.touches.iter();
        *event != conversion
            && is_after_resets
            && entries.any(|entry| is_match(&entry.matcher, event) && (0..=entry.lookback).contains(&age))
    };
    events.iter().filter(is_touch).collect()
}

fn compute_share(attribution: &Attribution, model: AttributionModel, touches: &[&Event], index: usize) -> f64 {
    let (touch_count, is_first, is_last) = (touches.len() as f64, index == 0, index + 1 == touches.len());
    match model {
        AttributionModel::FirstTouch => is_first.into(),
        AttributionModel::LastTouch => is_last.into(),
        AttributionModel::Linear => 1.0 / touch_count,
        AttributionModel::TimeDecay => {
            let age_differences = touches.iter().map(|touch| (touch.timestamp - touches[index].timestamp) as f64);
            1.0 / age_differences.map(|difference| 2f64.powf(difference / attribution.half_life as f64)).sum::<f64>()
        }
        AttributionModel::PositionBased if touches.len() <= 2 => 1.0 / touch_count,
        AttributionModel::PositionBased if is_first || is_last => 0.4,
        AttributionModel::PositionBased => 0.2 / (touch_count - 2.0),
    }
}

fn run_attribution(query: &Query, attribution: &Attribution, users: &[Vec<Event>]) -> QueryResult {
    let mut journeys: Vec<(&Event, Vec<&Event>)> = Vec::new();
    for events in users {
        let indexes = list_matches_in_range(query, &attribution.conversion, events);
        journeys.extend(indexes.iter().map(|index| (&events[*index], list_touches(attribution, events, *index))));
    }
    let (mut rows, mut truncated) = (Vec::new(), false);
    for &model in &attribution.models {
        let touches = journeys.iter().flat_map(|(_, touches)| touches.iter().copied());
        let model_rows = list_cells(query, None, touches).into_iter().map(|cell| {
            let (mut conversions, mut whole_value, mut fractional_value) = (0.0, 0, 0.0);
            for (conversion, touches) in &journeys {
                for index in (0..touches.len()).filter(|index| get_group(query, touches[*index]) == cell.0) {
                    let share = compute_share(attribution, model, touches, index);
                    conversions += share;
                    match sum_field(attribution.value.as_ref(), [*conversion]) {
                        value if share == 1.0 => whole_value += value.0,
                        value => fractional_value += share * value.to_f64(),
                    }
                }
            }
            let (conversions, value) =
                (Amount::from_f64(conversions), Amount(whole_value + Amount::from_f64(fractional_value).0));
            (cell.clone(), conversions.0, AttributionRow { model, group: cell.0, conversions, value })
        });
        let model_rows = model_rows.filter(|(_, size, row)| *size != 0 || row.value.0 != 0 || row.group.is_empty());
        let (model_rows, is_model_truncated) = apply_limit(query, model_rows);
        rows.extend(model_rows);
        truncated |= is_model_truncated;
    }
    let sum_credit = |max_touch_count: usize| {
        let conversions =
            journeys.iter().filter(|(_, touches)| touches.len() <= max_touch_count).map(|(event, _)| *event);
        Credit {
            conversions: Amount::from_integer(conversions.clone().count() as i128),
            value: sum_field(attribution.value.as_ref(), conversions),
        }
    };
    QueryResult::Attribution { rows, truncated, total: sum_credit(usize::MAX), unattributed: sum_credit(0) }
}
