//! The `attribution` analysis. The counters of a row are conversions and value, in units of 10^-14.

mod credit_tree;
mod journeys;
mod markov;
mod shapley;
mod shares;
mod touches;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use userseq_model::query::{Attribution, AttributionModel, CreditMeasure};
use userseq_model::{Amount, AttributionRow, Credit, Period, Query, QueryResult, Result, Value};

use self::journeys::Journey;
use self::markov::Transitions;
use self::touches::{TouchList, get_match_value, split_touches};
use crate::event::EventRef;
use crate::matcher::{is_match, is_match_in_range};
use crate::table::{RowKey, Table};

/// Counters are finer than an [`Amount`], so that the rounding errors of a bot's touches stay negligible. They
/// hold totals up to 10^24.
const UNITS_PER_AMOUNT_UNIT: i128 = 100;
const UNITS_PER_ONE: i128 = Amount::SCALE * UNITS_PER_AMOUNT_UNIT;

/// By the period and the group of their conversions.
type JourneysByPeriod = BTreeMap<(Option<Period>, Vec<Value>), Vec<Journey>>;

/// The aggregate of an attribution.
#[derive(Default, Serialize, Deserialize)]
pub struct Credits {
    /// The sum of the conversions that have touches.
    attributed: [i128; 2],
    unattributed: [i128; 2],
    model_tables: BTreeMap<AttributionModel, Table>,
    transitions: Transitions,
}

fn add_counters(sum: &mut [i128; 2], increment: [i128; 2]) {
    *sum = [sum[0] + increment[0], sum[1] + increment[1]];
}

impl Credits {
    pub fn add_user(&mut self, query: &Query, attribution: &Attribution, events: &[EventRef]) {
        if attribution.models.contains(&AttributionModel::Markov) {
            self.transitions.add_lost_journey(query, iter_unconverted_touches(query, attribution, events));
        }
        let conversion_indexes: Vec<usize> =
            (0..events.len()).filter(|index| is_match(&attribution.conversion, events[*index])).collect();
        if conversion_indexes.is_empty() {
            return;
        }
        let touch_lists = split_touches(attribution, events);
        // By match value and the index of the touch list.
        let mut journeys: BTreeMap<(&Value, usize), JourneysByPeriod> = BTreeMap::new();
        for (position, &index) in conversion_indexes.iter().enumerate() {
            let conversion = events[index];
            if !query.range.contains(&conversion.timestamp) {
                continue;
            }
            let previous_index = conversion_indexes[..position].last().filter(|_| attribution.reset_on_conversion);
            let reset_at = previous_index.map(|index| events[*index].timestamp);
            let credit = [UNITS_PER_ONE, conversion.get_amount(attribution.value.as_ref()).0 * UNITS_PER_AMOUNT_UNIT];
            let found = get_match_value(attribution, conversion).and_then(|value| {
                let (value, lists) = touch_lists.get_key_value(&value)?;
                let mut touch_sets = lists.iter().map(|list| list.find_touches(index, reset_at)).enumerate();
                Some((value, touch_sets.find(|(_, touches)| !touches.is_empty())?))
            });
            add_counters(if found.is_some() { &mut self.attributed } else { &mut self.unattributed }, credit);
            if let Some((value, (list_index, touches))) = found {
                let period = RowKey::from_event(query, attribution.interval, conversion).period;
                journeys
                    .entry((value, list_index))
                    .or_default()
                    .entry((period, conversion.get_group(attribution.split_breakdown(&query.breakdown).1)))
                    .or_default()
                    .push(Journey { touches, credit });
            }
        }
        for ((value, list_index), journeys) in journeys {
            self.add_journeys(query, attribution, &touch_lists[value][list_index], &journeys);
        }
    }

    fn add_journeys(
        &mut self,
        query: &Query,
        attribution: &Attribution,
        touches: &TouchList,
        journeys_by_period: &JourneysByPeriod,
    ) {
        let get_group =
            |touch: usize| touches.get_event(touch).get_group(attribution.split_breakdown(&query.breakdown).0);
        for &model in &attribution.models {
            let table = self.model_tables.entry(model).or_default();
            let mut tree = shares::create_tree(attribution, model, touches);
            for ((period, conversion_group), journeys) in journeys_by_period {
                let add_credit = |touch, credit: [i128; 2]| {
                    table.add(
                        RowKey { group: [get_group(touch), conversion_group.clone()].concat(), period: *period },
                        &credit,
                    )
                };
                match model {
                    AttributionModel::Markov => self.transitions.add_converting_journeys(query, touches, journeys),
                    AttributionModel::Shapley => shapley::share_among_groups(journeys, get_group, add_credit),
                    _ => shares::share_among_touches(attribution, model, touches, &mut tree, journeys, add_credit),
                }
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        add_counters(&mut self.attributed, other.attributed);
        add_counters(&mut self.unattributed, other.unattributed);
        for (model, table) in other.model_tables {
            self.model_tables.entry(model).or_default().merge(table);
        }
        self.transitions.merge(other.transitions);
    }

    pub fn finish(mut self, query: &Query, attribution: &Attribution) -> Result<QueryResult> {
        let effects = self.transitions.compute_removal_effects()?;
        let total_effect: f64 = effects.iter().map(|(_, effect)| effect).sum();
        for (group, effect) in effects.into_iter().filter(|(_, effect)| *effect > 0.0) {
            let credit = self.attributed.map(|counter| (counter as f64 * effect / total_effect).round() as i128);
            self.model_tables.entry(AttributionModel::Markov).or_default().add(RowKey { group, period: None }, &credit);
        }
        let (mut rows, mut truncated) = (Vec::new(), false);
        let model_limit = if attribution.rank_by.is_some() { usize::MAX } else { query.limit };
        for &model in &attribution.models {
            let mut table = round_counters(self.model_tables.remove(&model).unwrap_or_default());
            table.add_ungrouped_row(query, attribution.interval, 2);
            let (model_rows, is_model_truncated) =
                table.select_rows(model_limit, |RowKey { group, period }, counters| AttributionRow {
                    model,
                    group,
                    period,
                    conversions: Amount(counters[0]),
                    value: Amount(counters[1]),
                    open: false,
                    partial: false,
                });
            rows.extend(model_rows);
            truncated |= is_model_truncated;
        }
        if let Some(measure) = attribution.rank_by {
            truncated = select_common_groups(&mut rows, attribution, measure, query.limit);
        }
        let mut total = self.attributed;
        add_counters(&mut total, self.unattributed);
        let [total, unattributed] = [total, self.unattributed].map(|counters| {
            let [conversions, value] = counters.map(|counter| Amount(counter / UNITS_PER_AMOUNT_UNIT));
            Credit { conversions, value }
        });
        Ok(QueryResult::Attribution { rows, truncated, total, unattributed })
    }
}

/// Keeps the rows of the `limit` groups that have the most of `measure` over all models and periods, and orders the
/// rows of each model by that. Returns whether a group was removed.
fn select_common_groups(
    rows: &mut Vec<AttributionRow>,
    attribution: &Attribution,
    measure: CreditMeasure,
    limit: usize,
) -> bool {
    let mut sizes: BTreeMap<Vec<Value>, i128> = BTreeMap::new();
    for row in rows.iter() {
        *sizes.entry(row.group.clone()).or_default() += match measure {
            CreditMeasure::Conversions => row.conversions.0,
            CreditMeasure::Value => row.value.0,
        };
    }
    let mut groups = Vec::from_iter(sizes.keys());
    groups.sort_by_key(|group| Reverse(sizes[*group]));
    let ranks: BTreeMap<&Vec<Value>, usize> = groups.into_iter().zip(0..).collect();
    rows.retain(|row| ranks[&row.group] < limit);
    let get_model_index = |row: &AttributionRow| attribution.models.iter().position(|model| *model == row.model);
    rows.sort_by_cached_key(|row| (get_model_index(row), ranks[&row.group], row.period));
    sizes.len() > limit
}

/// Iterates over the touches in the range that are later than the last conversion in it.
fn iter_unconverted_touches<'a>(
    query: &Query,
    attribution: &Attribution,
    events: &[EventRef<'a>],
) -> impl Iterator<Item = EventRef<'a>> {
    let last_conversion = events.iter().rfind(|event| is_match_in_range(query, &attribution.conversion, **event));
    events.iter().copied().filter(move |event| {
        last_conversion.is_none_or(|conversion| event.timestamp > conversion.timestamp)
            && attribution.touches.iter().any(|entry| is_match_in_range(query, &entry.matcher, *event))
    })
}

/// Converts the counters to amounts of nine places for conversions and 12 for values. Drops the rows that become zero.
fn round_counters(table: Table) -> Table {
    let round_counter = |(counter, step): (&i128, i128)| {
        let unit = step * UNITS_PER_AMOUNT_UNIT;
        (counter + counter.signum() * unit / 2) / unit * step
    };
    let mut rounded_table = Table::default();
    for (key, counters) in table.into_rows() {
        let rounded_counters: Vec<i128> =
            counters.iter().zip([Amount::from_billionths(1).0, 1]).map(round_counter).collect();
        if rounded_counters != [0, 0] {
            rounded_table.add(key, &rounded_counters);
        }
    }
    rounded_table
}
