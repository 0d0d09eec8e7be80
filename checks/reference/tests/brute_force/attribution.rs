//! Attribution, by listing the touches of every conversion.

use std::collections::{BTreeMap, BTreeSet};

use userseq_model::query::{Attribution, AttributionModel, CreditMeasure, Touch};
use userseq_model::{Amount, AttributionRow, Credit, Event, Query, QueryResult, Timestamp, Value};

use crate::definitions::*;
use crate::markov::compute_markov_shares;

/// The most groups whose coalitions are all enumerated for every conversion.
const MAX_PLAYER_COUNT: usize = 10;

/// A conversion and its touches.
type Journey<'a> = (&'a Event, Vec<&'a Event>);
/// The part of a conversion that a cell receives.
type Share<'a> = (Cell, &'a Event, f64);

fn list_touches<'a>(attribution: &Attribution, events: &'a [Event], conversion_index: usize) -> Vec<&'a Event> {
    let conversion = &events[conversion_index];
    let is_touch = |entry: &Touch, event: &Event| {
        let is_after_resets = events[..conversion_index].iter().all(|earlier| {
            !attribution.reset_on_conversion
                || !is_match(&attribution.conversion, earlier)
                || event.timestamp > earlier.timestamp
        });
        let shares_value = attribution.match_field.iter().all(|field| {
            get_value(event, field) != Value::Null && get_value(event, field) == get_value(conversion, field)
        });
        event != conversion
            && is_after_resets
            && shares_value
            && is_match(&entry.matcher, event)
            && (0..=entry.lookback).contains(&(conversion.timestamp - event.timestamp))
    };
    let used_entries = attribution.touches.iter().filter(|entry| events.iter().any(|event| is_touch(entry, event)));
    let priority = used_entries.map(|entry| entry.priority).max();
    let entries = attribution.touches.iter().filter(|entry| Some(entry.priority) == priority);
    events.iter().filter(|event| entries.clone().any(|entry| is_touch(entry, event))).collect()
}

/// Returns the Shapley value of each group in the game where a coalition is worth the conversions whose touches' groups
/// all lie in it: the group's weighted marginal contribution to every coalition of the others.
fn compute_shapley_shares<'a>(query: &Query, attribution: &Attribution, journeys: &[Journey<'a>]) -> Vec<Share<'a>> {
    let compute_factorial = |number: usize| (1..=number).map(|factor| factor as f64).product::<f64>();
    let list_groups = |touches: &[&Event]| BTreeSet::from_iter(touches.iter().map(|touch| get_group(query, touch)));
    let all_groups: BTreeSet<Vec<Value>> = journeys.iter().flat_map(|(_, touches)| list_groups(touches)).collect();
    let mut shares = Vec::new();
    for (conversion, touches) in journeys {
        let groups = list_groups(touches);
        // A group outside the journey adds to no coalition's worth, so a game that is too large can do without it.
        let players = Vec::from_iter(if all_groups.len() <= MAX_PLAYER_COUNT { &all_groups } else { &groups });
        let required: u32 =
            (0..players.len()).map(|player| u32::from(groups.contains(players[player])) << player).sum();
        let get_worth = |coalition: u32| f64::from(coalition & required == required);
        for (player, &group) in players.iter().enumerate() {
            let coalitions = (0..1u32 << players.len()).filter(|coalition| coalition >> player & 1 == 0);
            let contributions = coalitions.map(|coalition| {
                (coalition.count_ones() as usize, get_worth(coalition | 1 << player) - get_worth(coalition))
            });
            let weighted = contributions
                .filter(|(_, gain)| *gain != 0.0)
                .map(|(size, gain)| gain * compute_factorial(size) * compute_factorial(players.len() - 1 - size));
            let cell = (group.clone(), get_cell(query, attribution.interval, conversion).1);
            shares.push((cell, *conversion, weighted.sum::<f64>() / compute_factorial(players.len())));
        }
    }
    shares
}

fn list_shares<'a>(
    query: &Query,
    attribution: &Attribution,
    model: AttributionModel,
    users: &[Vec<Event>],
    journeys: &[Journey<'a>],
) -> Vec<Share<'a>> {
    if model == AttributionModel::Shapley {
        return compute_shapley_shares(query, attribution, journeys);
    }
    let mut shares = Vec::new();
    if model == AttributionModel::Markov {
        let attributed = journeys.iter().filter(|(_, touches)| !touches.is_empty());
        for (group, share) in
            compute_markov_shares(query, attribution, users, attributed.clone().map(|(_, touches)| touches))
        {
            shares.extend(attributed.clone().map(|(conversion, _)| ((group.clone(), None), *conversion, share)));
        }
        return shares;
    }
    for (conversion, touches) in journeys {
        let period = get_cell(query, attribution.interval, conversion).1;
        for (index, touch) in touches.iter().enumerate() {
            shares.push((
                (get_group(query, touch), period),
                *conversion,
                compute_share(attribution, model, touches, index),
            ));
        }
    }
    shares
}

/// Returns the share of the touch `index`.
fn compute_share(attribution: &Attribution, model: AttributionModel, touches: &[&Event], index: usize) -> f64 {
    let (touch_count, is_first, is_last) = (touches.len() as f64, index == 0, index + 1 == touches.len());
    let [first, last] = attribution.position_weights.map(|weight| weight as f64);
    match model {
        AttributionModel::FirstTouch => is_first.into(),
        AttributionModel::LastTouch => is_last.into(),
        AttributionModel::Linear => 1.0 / touch_count,
        AttributionModel::TimeDecay => {
            let age_differences = touches.iter().map(|touch| (touch.timestamp - touches[index].timestamp) as f64);
            1.0 / age_differences.map(|difference| 2f64.powf(difference / attribution.half_life as f64)).sum::<f64>()
        }
        AttributionModel::PositionBased => match touches.len() {
            1 => 1.0,
            2 if first + last == 0.0 => 0.5,
            2 => [first, last][index] / (first + last),
            _ if is_first => first / 1e6,
            _ if is_last => last / 1e6,
            _ => (1e6 - first - last) / 1e6 / (touch_count - 2.0),
        },
        AttributionModel::Shapley | AttributionModel::Markov => unreachable!("{model:?} has no share per touch"),
    }
}

pub fn run_attribution(
    query: &Query,
    attribution: &Attribution,
    users: &[Vec<Event>],
    complete_until: Timestamp,
) -> QueryResult {
    let mut journeys: Vec<Journey> = Vec::new();
    for events in users {
        let indexes = list_matches_in_range(query, &attribution.conversion, events);
        journeys.extend(indexes.iter().map(|index| (&events[*index], list_touches(attribution, events, *index))));
    }
    // The rows that share a limit: those of one model, or of all with `rank_by`.
    let mut rankings: BTreeMap<Option<AttributionModel>, Vec<_>> = BTreeMap::new();
    for &model in &attribution.models {
        // Each conversion and a share of it, by cell.
        let mut shares: BTreeMap<Cell, Vec<(&Event, f64)>> =
            list_cells(query, attribution.interval, [].iter()).into_iter().map(|cell| (cell, Vec::new())).collect();
        for (cell, conversion, share) in list_shares(query, attribution, model, users, &journeys) {
            shares.entry(cell).or_default().push((conversion, share));
        }
        for (cell, shares) in shares {
            let Credit { conversions, value } = sum_shares(attribution, &shares);
            let (open, partial) = compute_marks(query, attribution.interval, &cell, 0, complete_until);
            let size = if attribution.rank_by == Some(CreditMeasure::Value) { value } else { conversions };
            let (group, period) = cell.clone();
            let row = AttributionRow { model, group, period, conversions, value, open, partial };
            if conversions.0 != 0 || value.0 != 0 || cell == Cell::default() {
                rankings.entry(attribution.rank_by.is_none().then_some(model)).or_default().push((cell, size.0, row));
            }
        }
    }
    let (mut rows, mut truncated) = (Vec::new(), false);
    for ranking in rankings.into_values() {
        let (ranked_rows, is_ranking_truncated) = apply_limit(query, ranking.into_iter());
        rows.extend(ranked_rows);
        truncated |= is_ranking_truncated;
    }
    rows.sort_by_key(|row| attribution.models.iter().position(|model| *model == row.model));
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

/// Whole conversions are summed exactly.
fn sum_shares(attribution: &Attribution, shares: &[(&Event, f64)]) -> Credit {
    let (mut conversions, mut whole_value, mut fractional_value) = (0.0, 0, 0.0);
    for &(conversion, share) in shares {
        conversions += share;
        match sum_field(attribution.value.as_ref(), [conversion]) {
            value if share == 1.0 => whole_value += value.0,
            value => fractional_value += share * value.to_f64(),
        }
    }
    Credit {
        conversions: Amount::from_f64(conversions),
        value: Amount(whole_value + Amount::from_f64(fractional_value).0),
    }
}
