//! Random valid queries, with every type, field and operator.

use std::collections::BTreeSet;
use std::sync::Arc;

use jiff::tz::TimeZone;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value as Json, json};
use userseq_model::{MICROS_PER_DAY, PropertyType, Table, Value, format_timestamp};

use super::{Domain, EXTREME_PROPERTY, Random, TEXTS, pick, pick_skewed};
use crate::parse_query;

/// Retention takes all but the first.
const INTERVALS: [&str; 5] = ["hour", "day", "day", "week", "month"];
const MODELS: [&str; 7] = ["first_touch", "last_touch", "linear", "time_decay", "position_based", "shapley", "markov"];
/// Parts of the errors for options that are valid alone, but not together.
const REFUSALS: [&str; 4] =
    ["cannot be combined", "requires the field value", "needs a breakdown", "order any takes at most"];
const REGEXES: [&str; 6] = ["a", "^a.*c$", "(?i)b", "^$", "[0-9]{2}", "ick|view"];

/// Returns `value` with the given probability, and otherwise null, which leaves its field out.
pub(super) fn keep_sometimes(probability: f64, value: Json, random: &mut Random) -> Json {
    if random.random_bool(probability) { value } else { Json::Null }
}

/// Returns the fields of the objects `parts` that are not null.
pub(super) fn merge_objects<const N: usize>(parts: [Json; N]) -> Json {
    let fields = parts.iter().filter_map(Json::as_object).flatten();
    Json::Object(
        fields.filter(|(_, value)| !value.is_null()).map(|(name, value)| (name.clone(), value.clone())).collect(),
    )
}

fn generate_list(random: &mut Random, max_length: usize, mut generate_item: impl FnMut(&mut Random) -> Json) -> Json {
    (0..random.random_range(1..=max_length)).map(|_| generate_item(random)).collect()
}

impl Domain {
    /// Draws a query as a JSON object.
    pub fn generate_query(&self, random: &mut Random) -> Json {
        self.generate_query_with_tables(random, &[])
    }

    /// Like [`Self::generate_query`], for a snapshot that has `tables`.
    pub fn generate_query_with_tables(&self, random: &mut Random, tables: &[Arc<Table>]) -> Json {
        let query_kind = random.random_range(0..14);
        let has_derived_properties = random.random_bool(if tables.is_empty() { 0.15 } else { 0.6 });
        let extension = has_derived_properties.then(|| self.add_derived_properties(random, tables));
        let (domain, computed) =
            extension.as_ref().map_or((self, &Json::Null), |(domain, computed)| (domain, computed));
        loop {
            // Options are drawn independently, so the parser decides which combinations occur.
            let query = merge_objects([domain.generate_candidate(random, query_kind), json!({"computed": computed})]);
            match parse_query(&query.to_string(), &self.schema) {
                Ok(_) => return query,
                Err(error) => assert!(REFUSALS.iter().any(|text| error.message.contains(text)), "{query}: {error}"),
            }
        }
    }

    fn generate_candidate(&self, random: &mut Random, query_kind: u32) -> Json {
        let analysis = match query_kind {
            0 => self.generate_count(random),
            1..6 => self.generate_funnel(random),
            6 => self.generate_retention(random),
            7..9 => self.generate_paths(random),
            9 => self.generate_frequency(random),
            _ => self.generate_attribution(random),
        };
        let timezone = if random.random_bool(0.7) { Some(self.timezone) } else { None };
        let [from, to] = self.generate_range(random, timezone.unwrap_or("UTC"));
        let is_markov = analysis["models"].as_array().is_some_and(|models| models.contains(&json!("markov")));
        let breakdown = generate_list(random, 3, |random| {
            if is_markov { pick(random, &self.small_properties) } else { self.pick_field(random).0 }.into()
        });
        let breakdown_share = if analysis["type"] == "paths" { 0.0 } else { 0.55 };
        let user_filters = generate_list(random, 2, |random| self.generate_user_filter(random));
        let common_fields = json!({
            "timezone": timezone,
            "from": keep_sometimes(0.35, from, random),
            "to": keep_sometimes(0.35, to, random),
            "breakdown": keep_sometimes(breakdown_share, breakdown, random),
            "limit": keep_sometimes(0.3, random.random_range(1..=4).into(), random),
            "user_filters": keep_sometimes(if self.derived_properties.is_empty() { 0.15 } else { 0.4 }, user_filters, random),
        });
        merge_objects([analysis, common_fields])
    }

    fn generate_count(&self, random: &mut Random) -> Json {
        // The variance of the extreme values is refused.
        let measures = (0..random.random_range(1..=3)).map(|_| self.pick_sum_field(random));
        let measures = json!(BTreeSet::from_iter(measures.map(|name| name.replace(EXTREME_PROPERTY, "revenue"))));
        json!({
            "type": "count",
            "events": keep_sometimes(0.7, self.generate_matcher(random), random),
            "interval": keep_sometimes(0.5, pick(random, &INTERVALS).into(), random),
            "sum": keep_sometimes(0.6, self.pick_sum_field(random).into(), random),
            "measures": keep_sometimes(0.3, measures, random),
            "first_time": keep_sometimes(0.2, true.into(), random),
        })
    }

    fn generate_funnel(&self, random: &mut Random) -> Json {
        let max_step_count =
            if random.random_bool(0.15) { self.size.max_step_count } else { self.size.max_step_count.min(4) };
        let step_count = random.random_range(2..=max_step_count);
        let within_share = pick(random, &[0.0, 0.0, 0.6]);
        let generate_step = |index: usize| {
            let within = keep_sometimes(within_share, self.generate_duration(random, 0), random);
            merge_objects([self.generate_matcher(random), json!({"within": (index > 0).then_some(within)})])
        };
        let steps: Vec<Json> = (0..step_count).map(generate_step).collect();
        let order = pick(random, &["sequential", "adjacent", "any", "any"]);
        let bounds: BTreeSet<i64> =
            (0..random.random_range(0..5)).map(|_| self.generate_micros(random).max(0)).collect();
        let bounds: Json = bounds.iter().map(|micros| format!("{micros}us")).collect();
        let exclusions = generate_list(random, 3, |random| {
            merge_objects([self.generate_matcher(random), json!({"after_step": random.random_range(1..step_count)})])
        });
        let first_held_step = random.random_range(1..=step_count);
        let held_steps: Json = (first_held_step..=random.random_range(first_held_step..=step_count)).collect();
        let hold = json!({"property": self.pick_field(random).0, "steps": keep_sometimes(0.7, held_steps, random)});
        json!({
            "type": "funnel",
            "first_time": keep_sometimes(0.08, true.into(), random),
            "steps": steps,
            "window": keep_sometimes(0.8, self.generate_duration(random, 0), random),
            "interval": keep_sometimes(0.25, pick(random, &INTERVALS).into(), random),
            "exclude": keep_sometimes(0.35, exclusions, random),
            "hold_constant": keep_sometimes(0.35, merge_objects([hold]), random),
            "order": keep_sometimes(0.5, order.into(), random),
            "attempts": keep_sometimes(0.25, pick(random, &["all", "first", "first"]).into(), random),
            "breakdown_step": keep_sometimes(0.4, random.random_range(1..=step_count).into(), random),
            "time_to_convert": keep_sometimes(0.35, pick(random, &[json!(true), json!(false), bounds.clone(), bounds]), random),
        })
    }

    fn generate_retention(&self, random: &mut Random) -> Json {
        json!({
            "type": "retention",
            "first_time": keep_sometimes(0.15, true.into(), random),
            "start": self.generate_matcher(random),
            "return": self.generate_matcher(random),
            "interval": keep_sometimes(0.7, pick(random, &INTERVALS[1..]).into(), random),
            "periods": keep_sometimes(0.85, pick(random, &[0, 1, 2, 3, 5, 63, 64, 130]).into(), random),
            "mode": keep_sometimes(0.7, pick(random, &["on", "on_or_after"]).into(), random),
            "rolling": keep_sometimes(0.5, random.random_bool(0.8).into(), random),
        })
    }

    fn generate_paths(&self, random: &mut Random) -> Json {
        json!({
            "type": "paths",
            "first_time": keep_sometimes(0.15, true.into(), random),
            "anchor": self.generate_matcher(random),
            "direction": keep_sometimes(0.8, pick(random, &["forward", "backward", "backward"]).into(), random),
            "events": keep_sometimes(0.5, self.generate_matcher(random), random),
            "label": keep_sometimes(0.6, self.pick_field(random).0.into(), random),
            "depth": keep_sometimes(0.8, pick(random, &[0, 1, 1, 2, 2, 3, 7, 16]).into(), random),
            "window": keep_sometimes(0.6, self.generate_duration(random, 0), random),
            "collapse_repeats": keep_sometimes(0.7, random.random_bool(0.3).into(), random),
            "end": keep_sometimes(0.3, self.generate_matcher(random), random),
            "idle_gap": keep_sometimes(0.3, self.generate_duration(random, 0), random),
            "flows": keep_sometimes(0.4, pick(random, &[1, 1, 2, 3, 100]).into(), random),
        })
    }

    fn generate_frequency(&self, random: &mut Random) -> Json {
        json!({
            "type": "frequency",
            "events": keep_sometimes(0.8, self.generate_matcher(random), random),
            "conversion": keep_sometimes(0.6, self.generate_matcher(random), random),
            "max_frequency": keep_sometimes(0.7, pick(random, &[1, 2, 3, 70]).into(), random),
        })
    }

    fn generate_attribution(&self, random: &mut Random) -> Json {
        let priority_share = pick(random, &[0.0, 0.0, 0.8]);
        let touches = generate_list(random, 3, |random| {
            let lookback = keep_sometimes(0.8, self.generate_duration(random, 0), random);
            let priority = keep_sometimes(priority_share, random.random_range(-1..=1).into(), random);
            merge_objects([self.generate_matcher(random), json!({"lookback": lookback, "priority": priority})])
        });
        let model_count = pick(random, &[1, 1, 2, 4, MODELS.len()]);
        let [first, last] = pick(random, &[[0.0, 0.0], [0.0, 0.3], [1.0, 0.0], [0.3, 0.7], [0.25, 0.000001]]);
        // The reference visits the touches in a lookback once per period.
        let interval_share = if self.tick * self.tick_count <= 400 * MICROS_PER_DAY { 0.3 } else { 0.0 };
        let models: Json = MODELS.choose_multiple(random, model_count).copied().collect();
        // A tiny half-life makes the weights of all but the newest touches underflow.
        let half_life = if random.random_bool(0.2) {
            pick(random, &["1us", "1s"]).into()
        } else {
            self.generate_duration(random, 1)
        };
        json!({
            "type": "attribution",
            "conversion": self.generate_matcher(random),
            "touches": touches,
            "value": keep_sometimes(0.8, pick(random, &["quantity", "revenue"]).into(), random),
            "models": keep_sometimes(0.9, models, random),
            "rank_by": keep_sometimes(0.35, pick(random, &["conversions", "value", "value"]).into(), random),
            "half_life": keep_sometimes(0.7, half_life, random),
            "reset_on_conversion": keep_sometimes(0.5, random.random_bool(0.7).into(), random),
            "match_property": keep_sometimes(0.25, self.pick_field(random).0.into(), random),
            "position_weights": keep_sometimes(0.5, json!({"first": first, "last": last}), random),
            "interval": keep_sometimes(interval_share, pick(random, &INTERVALS).into(), random),
        })
    }

    /// Draws `from` and `to`, both as instants or both as dates.
    pub(super) fn generate_range(&self, random: &mut Random, timezone: &str) -> [Json; 2] {
        let mut bounds = [self.generate_timestamp(random), self.generate_timestamp(random) + self.tick];
        bounds.sort_unstable();
        if random.random_bool(0.75) {
            return bounds.map(|bound| format_timestamp(bound).into());
        }
        let timezone = TimeZone::get(timezone).expect("the time zone exists");
        let mut dates = bounds.map(|bound| {
            timezone.to_datetime(jiff::Timestamp::from_microsecond(bound).expect("the bound has a date")).date()
        });
        dates.sort_unstable();
        [dates[0], dates[1].tomorrow().expect("the date has a successor")].map(|date| date.to_string().into())
    }

    /// Draws a multiple of the tick, so that events often lie exactly on the edge of a window.
    pub(super) fn generate_micros(&self, random: &mut Random) -> i64 {
        let max_tick_count = pick(random, &[3, self.tick_count / 4, self.tick_count]);
        random.random_range(0..=max_tick_count) * self.tick + self.generate_jitter(random)
    }

    fn generate_duration(&self, random: &mut Random, min_micros: i64) -> Json {
        format!("{}us", self.generate_micros(random).max(min_micros)).into()
    }

    fn generate_user_filter(&self, random: &mut Random) -> Json {
        let min_count = random.random_range(0..=3);
        let counts = json!({
            "min_count": keep_sometimes(0.5, min_count.into(), random),
            "max_count": keep_sometimes(0.5, (min_count + pick(random, &[0, 1, 5, 50])).into(), random),
        });
        let [from, to] = self.generate_range(random, "UTC");
        let range = json!({"from": keep_sometimes(0.25, from, random), "to": keep_sometimes(0.25, to, random)});
        let audiences = self.derived_properties.iter().filter_map(|property| property.name.strip_suffix(".is_member"));
        let Some(audience) = Vec::from_iter(audiences).choose(random).copied().filter(|_| random.random()) else {
            return merge_objects([self.generate_matcher(random), counts, range]);
        };
        // A filter on nothing but the user is the usual one, and the engine rewrites it.
        let other_fields =
            [self.generate_matcher(random), counts, range].map(|part| keep_sometimes(0.15, part, random));
        merge_objects([json!({pick(random, &["audience", "not_audience"]): audience}), merge_objects(other_fields)])
    }

    fn pick_sum_field(&self, random: &mut Random) -> &str {
        let derived_numbers =
            self.derived_properties.iter().filter(|other| PropertyType::Decimal.holds(other.property_type));
        let names = derived_numbers.map(|property| property.name.as_str());
        pick(random, &Vec::from_iter(names.chain(["quantity", "revenue", EXTREME_PROPERTY])))
    }

    pub(super) fn generate_matcher(&self, random: &mut Random) -> Json {
        self.generate_nested_matcher(random, 2)
    }

    fn generate_nested_matcher(&self, random: &mut Random, max_depth: usize) -> Json {
        let has_alternatives = max_depth > 0 && random.random_bool(0.12);
        let alternatives = has_alternatives
            .then(|| generate_list(random, 3, |random| self.generate_nested_matcher(random, max_depth - 1)));
        let pick_name = |random: &mut Random| match random.random_range(0..30) {
            0 => json!("never_seen"),
            _ => pick_skewed(random, &self.event_types).into(),
        };
        let event = match random.random_range(0..10) {
            0..2 => Json::Null,
            2..4 => generate_list(random, 3, pick_name),
            _ => pick_name(random),
        };
        let conditions = generate_list(random, 2, |random| self.generate_condition(random));
        merge_objects([json!({
            "event": keep_sometimes(if has_alternatives { 0.4 } else { 1.0 }, event, random),
            "where": keep_sometimes(0.3, conditions, random),
            "any": alternatives,
        })])
    }

    pub(super) fn generate_condition(&self, random: &mut Random) -> Json {
        let (name, property_type, values) = self.pick_field(random);
        let generate_operand = |random: &mut Random| match (pick(random, &values), property_type) {
            (value, _) if value != Value::Null && random.random_bool(0.8) => json!(value),
            (_, PropertyType::String) => pick(random, &TEXTS).into(),
            (_, PropertyType::Boolean) => random.random_bool(0.5).into(),
            _ => pick(random, &[json!(1), json!(2), json!(0.5), json!(-0.5), json!(2.000001), json!(i64::MAX)]),
        };
        let operator_count = if property_type == PropertyType::String { 9 } else { 7 };
        let (operator, value) = match random.random_range(0..operator_count) {
            0..4 => (pick(random, &["eq", "ne", "ne", "lt", "le", "gt", "ge"]), generate_operand(random)),
            4..6 => {
                let operands = (0..random.random_range(0..=4)).map(|_| generate_operand(random)).collect();
                (pick(random, &["in", "not_in"]), operands)
            }
            6 => (pick(random, &["is_null", "is_not_null", "is_not_null"]), Json::Null),
            7 => (pick(random, &["contains", "starts_with"]), pick(random, &["a", "b", "", "1", "/p/1", "c"]).into()),
            _ => ("regex", pick(random, &REGEXES).into()),
        };
        merge_objects([json!({"property": name, "op": operator, "value": value})])
    }

    /// Draws a property or `event_type`, with its type and the values that occur.
    pub(super) fn pick_field(&self, random: &mut Random) -> (&str, PropertyType, Vec<Value>) {
        if let Some(property) = self.derived_properties.choose(random).filter(|_| random.random_bool(0.6)) {
            return (&property.name, property.property_type, property.values.clone());
        }
        let index = random.random_range(0..=self.schema.properties.len());
        match self.schema.properties.get(index) {
            Some(property) => (&property.name, property.property_type, self.property_values[index].clone()),
            None => {
                ("event_type", PropertyType::String, self.event_types.iter().map(|name| name.as_str().into()).collect())
            }
        }
    }
}
