//! Random queries in the shapes that analysts send.
//!
//! An engine has its fastest code for queries with few options, which [`Domain::generate_query`] seldom draws. These
//! are the ten shapes of the benchmarks' analyst mix, with a wider choice of ranges, windows, filters and breakdowns.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::{Value as Json, json};
use userseq_model::Query;

use super::queries::{keep_sometimes, merge_objects};
use super::{Domain, Random, pick};

/// The number of shapes that [`Domain::generate_analyst_query`] draws.
pub const ANALYST_SHAPE_COUNT: usize = 10;

impl Domain {
    /// Draws a query of the shape `shape_index`. The domain must be that of an [`AdTraffic`](super::AdTraffic).
    pub fn generate_analyst_query(&self, random: &mut Random, shape_index: usize) -> Json {
        let [impression, click, page_view, purchase, ad] = [
            json!("impression"),
            json!("click"),
            json!("page_view"),
            json!("purchase"),
            json!(["click", "impression"]),
        ]
        .map(|event| self.generate_filtered_matcher(random, event, if shape_index == 1 { 0.6 } else { 0.2 }));
        let [window, short_window] = [4, 40].map(|divisor| self.generate_window(random, divisor));
        let add_lookback =
            |matcher: &Json, lookback: &Json| merge_objects([matcher.clone(), json!({"lookback": lookback})]);
        let analysis = match shape_index {
            0 => json!({"type": "funnel", "steps": [impression, click, purchase], "window": window,
                        "breakdown": generate_breakdown(random, &[])}),
            1 => json!({"type": "funnel", "steps": [impression, click, page_view, purchase], "window": short_window,
                        "breakdown": generate_breakdown(random, &[])}),
            2 => json!({"type": "funnel", "steps": [impression, click, purchase], "window": window,
                        "hold_constant": {"property": "campaign", "steps": [1, 2]},
                        "breakdown": generate_breakdown(random, &["campaign"])}),
            3 => json!({"type": "retention", "start": click, "return": page_view,
                        "periods": random.random_range(7..=30), "breakdown": generate_breakdown(random, &[])}),
            4 => json!({"type": "paths", "anchor": click, "depth": random.random_range(4..=6), "window": window}),
            5 => json!({"type": "paths", "anchor": purchase, "direction": "backward", "events": page_view,
                        "label": "page", "depth": random.random_range(2..=4), "window": window}),
            6..9 => {
                let touches = if random.random_bool(if shape_index == 6 { 0.8 } else { 0.2 }) {
                    json!([add_lookback(&click, &window), add_lookback(&impression, &short_window)])
                } else {
                    json!([add_lookback(&ad, &window)])
                };
                let (model, property) =
                    [("last_touch", "campaign"), ("first_touch", "channel"), ("time_decay", "campaign")]
                        [shape_index - 6];
                json!({"type": "attribution", "conversion": purchase, "value": "revenue", "touches": touches,
                       "models": [model], "half_life": pick(random, &["10m", "6h", "1d", "7d", "14d"]),
                       "breakdown": generate_breakdown(random, &[property])})
            }
            _ => json!({"type": "count", "events": impression, "breakdown": generate_breakdown(random, &["campaign"])}),
        };
        let timezone = pick(random, &["UTC", "UTC", self.timezone]);
        let [from, to] = self.generate_range(random, timezone).map(|bound| keep_sometimes(0.7, bound, random));
        merge_objects([analysis, json!({"timezone": timezone, "from": from, "to": to})])
    }

    /// Draws a query of the shape `shape_index` with one field from a random query, and for a funnel other steps. It
    /// lies just inside or just outside the conditions of a fast path.
    pub fn generate_varied_query(&self, random: &mut Random, shape_index: usize) -> Json {
        loop {
            let (mut query, other) = (self.generate_analyst_query(random, shape_index), self.generate_query(random));
            if other["type"] != query["type"] {
                continue;
            }
            if query["type"] == "funnel" {
                self.vary_steps(random, &mut query);
            }
            let (name, value) = other.as_object().into_iter().flatten().choose(random).expect("a query has fields");
            query[name] = value.clone();
            let is_markov = query["models"].as_array().is_some_and(|models| models.contains(&json!("markov")));
            if !is_markov && Query::parse(&query.to_string(), &self.schema).is_ok() {
                return query;
            }
        }
    }

    /// Gives `funnel` steps of distinct types in any order. If it holds a property, draws that and its steps anew.
    fn vary_steps(&self, random: &mut Random, funnel: &mut Json) {
        let step_count = random.random_range(2..=self.event_types.len());
        let names = self.event_types.choose_multiple(random, step_count);
        funnel["steps"] = names.map(|name| self.generate_filtered_matcher(random, json!(name), 0.2)).collect();
        if random.random_bool(0.2) {
            funnel["steps"][step_count - 1]["within"] = self.generate_window(random, 40);
        }
        if !funnel["hold_constant"].is_null() {
            let property = pick(random, &["campaign", "channel", "device", "device"]);
            let steps = Vec::from_iter(pick(random, &[1, 1, 1, 2])..=random.random_range(2..=step_count));
            funnel["hold_constant"] = json!({"property": property, "steps": steps});
            funnel["breakdown"] = generate_breakdown(random, &[property]);
        }
    }

    /// Draws a duration that is often at least the time grid divided by `divisor`, and sometimes below one tick.
    fn generate_window(&self, random: &mut Random, divisor: i64) -> Json {
        let micros = match random.random_range(0..6) {
            0 => self.tick >> random.random_range(0..16),
            1 => self.generate_micros(random).max(0),
            _ => random.random_range(self.tick_count / divisor..=4 * self.tick_count / divisor) * self.tick,
        };
        format!("{micros}us").into()
    }

    fn generate_filtered_matcher(&self, random: &mut Random, event: Json, filter_share: f64) -> Json {
        let conditions = (0..pick(random, &[1, 1, 1, 2])).map(|_| {
            let name = pick(random, &["device", "device", "channel", "channel", "campaign"]);
            let mut conditions = std::iter::repeat_with(|| self.generate_condition(random));
            let is_common = |condition: &Json| ["eq", "in", "ne"].iter().any(|operator| condition["op"] == *operator);
            conditions.find(|condition| condition["property"] == name && is_common(condition))
        });
        let conditions: Json = conditions.collect();
        merge_objects([json!({"event": event, "where": keep_sometimes(filter_share, conditions, random)})])
    }
}

/// Draws a breakdown that usually is or begins with `usual_properties`.
fn generate_breakdown(random: &mut Random, usual_properties: &[&str]) -> Json {
    let mut properties = if random.random_bool(0.85) { usual_properties.to_vec() } else { Vec::new() };
    let added_count = pick(random, &[0, 0, 0, 1, 1, 2]);
    properties.extend((0..added_count).map(|_| pick(random, &["device", "device", "channel", "campaign"])));
    properties.into()
}
