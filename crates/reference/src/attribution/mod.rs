//! The `attribution` analysis. The counters of a row are conversions and value, in units of 10^-14.

mod credit_tree;
mod touches;

use userseq_model::query::{Attribution, AttributionModel};
use userseq_model::{Amount, AttributionRow, Credit, Query, QueryResult, Value};

use self::credit_tree::CreditTree;
use self::touches::{TouchList, TouchSet};
use crate::event::EventRef;
use crate::matcher::is_match;
use crate::table::{RowKey, Table};

/// Counters are finer than an [`Amount`], so that the rounding errors of a bot's touches stay negligible. They
/// hold totals up to 10^24.
const UNITS_PER_AMOUNT_UNIT: i128 = 100_000;
const UNITS_PER_ONE: i128 = Amount::SCALE * UNITS_PER_AMOUNT_UNIT;

/// The row of the totals table that sums the conversions with touches, or those without.
fn get_totals_key(is_attributed: bool) -> RowKey {
    RowKey { group: vec![Value::Boolean(is_attributed)], period: None }
}

pub fn add_user(
    query: &Query,
    attribution: &Attribution,
    events: &[EventRef],
    totals: &mut Table,
    model_tables: &mut [Table],
) {
    let conversion_indexes: Vec<usize> =
        (0..events.len()).filter(|index| is_match(&attribution.conversion, events[*index])).collect();
    if conversion_indexes.is_empty() {
        return;
    }
    let touches = TouchList::new(attribution, events);
    let mut journeys = Vec::new();
    for (position, &index) in conversion_indexes.iter().enumerate() {
        if query.range.contains(&events[index].timestamp) {
            let previous_index = conversion_indexes[..position].last().filter(|_| attribution.reset_on_conversion);
            let touch_set = touches.find_touches(index, previous_index.map(|index| events[*index].timestamp));
            let credit =
                [UNITS_PER_ONE, events[index].get_amount(attribution.value.as_ref()).0 * UNITS_PER_AMOUNT_UNIT];
            totals.add(get_totals_key(!touch_set.is_empty()), &credit);
            if !touch_set.is_empty() {
                journeys.push((touch_set, credit));
            }
        }
    }
    for (&model, table) in attribution.models.iter().zip(model_tables) {
        share_credit(attribution, model, &touches, &journeys, |touch, credit| {
            table.add(RowKey { group: touches.get_event(touch).get_group(&query.breakdown), period: None }, &credit);
        });
    }
}

/// Calls `add_credit` with the shares that `model` gives to each touch of `journeys`.
fn share_credit(
    attribution: &Attribution,
    model: AttributionModel,
    touches: &TouchList,
    journeys: &[(TouchSet, [i128; 2])],
    mut add_credit: impl FnMut(usize, [i128; 2]),
) {
    let half_life = if model == AttributionModel::TimeDecay { attribution.half_life as f64 } else { f64::INFINITY };
    let mut tree = CreditTree::new(&touches.list_timestamps(), half_life);
    for (touch_set, credit) in journeys {
        let (first, last) = (touches.find_first(touch_set), touches.find_last(touch_set));
        let take_percent = |percent: i128| credit.map(|counter| counter / 100 * percent);
        match model {
            AttributionModel::FirstTouch => add_credit(first, *credit),
            AttributionModel::LastTouch => add_credit(last, *credit),
            AttributionModel::Linear | AttributionModel::TimeDecay => tree.spread_credit(touch_set.ranges(), *credit),
            AttributionModel::PositionBased => {
                let middle_touches = touch_set.remove_touch(first).remove_touch(last);
                let end_percent = if middle_touches.is_empty() { 50 } else { 40 };
                add_credit(first, take_percent(end_percent));
                add_credit(last, take_percent(end_percent));
                tree.spread_credit(middle_touches.ranges(), take_percent(100 - 2 * end_percent));
            }
        }
    }
    for (touch, credit) in tree.into_touch_credits().enumerate().filter(|(_, credit)| *credit != [0, 0]) {
        add_credit(touch, credit);
    }
}

pub fn finish(query: &Query, attribution: &Attribution, totals: Table, model_tables: Vec<Table>) -> QueryResult {
    let (mut total, mut unattributed) = (Credit::default(), Credit::default());
    for (key, counters) in round_counters(totals).into_rows() {
        total.conversions.0 += counters[0];
        total.value.0 += counters[1];
        if key == get_totals_key(false) {
            unattributed = Credit { conversions: Amount(counters[0]), value: Amount(counters[1]) };
        }
    }
    let (mut rows, mut truncated) = (Vec::new(), false);
    for (&model, table) in attribution.models.iter().zip(model_tables) {
        let mut table = round_counters(table);
        table.add_ungrouped_row(query, None, 2);
        let (model_rows, is_model_truncated) = table.select_rows(query.limit, |key, counters| AttributionRow {
            model,
            group: key.group,
            conversions: Amount(counters[0]),
            value: Amount(counters[1]),
        });
        rows.extend(model_rows);
        truncated |= is_model_truncated;
    }
    QueryResult::Attribution { rows, truncated, total, unattributed }
}

/// Rounds the counters to the units of an [`Amount`], and drops the rows that become zero.
fn round_counters(table: Table) -> Table {
    let round_counter =
        |counter: &i128| (counter + counter.signum() * UNITS_PER_AMOUNT_UNIT / 2) / UNITS_PER_AMOUNT_UNIT;
    let mut rounded_table = Table::default();
    for (key, counters) in table.into_rows() {
        let rounded_counters: Vec<i128> = counters.iter().map(round_counter).collect();
        if rounded_counters != [0, 0] {
            rounded_table.add(key, &rounded_counters);
        }
    }
    rounded_table
}
