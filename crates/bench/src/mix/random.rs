//! The random mix: every query type, with steps and options drawn independently, the plain choices most often.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::{Value, json};

use super::matchers::{EVENT_TYPES, EventTypes};
use super::{QueryShape, Variations};

/// The chance of each option, and of a condition in a matcher.
pub(super) const OPTION_SHARE: f64 = 0.15;
/// The chance of a matcher of several types, and of the large values of an option.
pub(super) const RARE_OPTION_SHARE: f64 = 0.06;
const TIME_ZONES: [&str; 4] = ["America/New_York", "Europe/Berlin", "Asia/Kolkata", "Australia/Sydney"];
const MODELS: [&str; 6] = ["first_touch", "last_touch", "linear", "time_decay", "position_based", "shapley"];
/// The Markov model takes few groups.
const MARKOV_PROPERTIES: [&str; 4] = ["channel", "device", "os", "exchange"];

pub(super) const SHAPES: &[QueryShape] = &[
    ("count", Variations::draw_count),
    ("funnel", |random| random.draw_funnel(false)),
    ("funnel_held", |random| random.draw_funnel(true)),
    ("retention", Variations::draw_retention),
    ("paths", Variations::draw_paths),
    ("attribution", Variations::draw_attribution),
    ("frequency", Variations::draw_frequency),
];

impl Variations {
    /// Sets each of `options` in `object` with the chance [`OPTION_SHARE`].
    fn add_options(&mut self, mut object: Value, options: Value) -> Value {
        for (name, value) in options.as_object().expect("the options are an object") {
            if self.random.random_bool(OPTION_SHARE) {
                object[name] = value.clone();
            }
        }
        object
    }

    /// Adds the drawn `options`, and those that every query type has, to `query`.
    fn finish_query(&mut self, query: Value, options: Value) -> Value {
        let user_filters = Vec::from_iter((0..self.choose(&[1, 1, 1, 2])).map(|_| self.draw_user_filter()));
        let common_options = json!({"timezone": self.choose(&TIME_ZONES), "user_filters": user_filters, "limit": 50});
        let query = self.add_options(query, common_options);
        self.add_options(query, options)
    }

    fn draw_user_filter(&mut self) -> Value {
        match self.random.random_range(0..3) {
            0 => json!({"max_count": 100_000}),
            1 => json!({"event": "purchase", "max_count": 0}),
            _ => {
                let mut filter = self.draw_any_matcher();
                filter["min_count"] = json!(self.random.random_range(1..=5));
                filter
            }
        }
    }

    fn draw_interval(&mut self) -> &'static str {
        self.choose(&["day", "day", "week", "month"])
    }

    fn draw_window(&mut self) -> String {
        match self.random.random_bool(OPTION_SHARE) {
            true => self.choose(&["30m", "1h", "12h"]).to_owned(),
            false => self.draw_days(1..31),
        }
    }

    /// Returns a number from 2 to `usual_max`, or rarely one up to `max`.
    fn draw_length(&mut self, usual_max: usize, max: usize) -> usize {
        let lengths = if self.random.random_bool(RARE_OPTION_SHARE) { usual_max + 1..=max } else { 2..=usual_max };
        self.random.random_range(lengths)
    }

    fn draw_count(&mut self) -> Value {
        let event_types = self.draw_types(&EVENT_TYPES);
        let query = json!({"type": "count", "events": self.draw_filtered_matcher(&event_types),
                           "breakdown": self.draw_event_breakdown(&event_types)});
        let options = json!({"interval": self.draw_interval(), "sum": "revenue", "events": {}});
        self.finish_query(query, options)
    }

    /// The steps usually follow the order of [`EVENT_TYPES`], and may skip or repeat one.
    fn draw_step_types(&mut self) -> Vec<EventTypes> {
        let step_count = self.draw_length(5, 8);
        let mut type_indexes = Vec::from_iter((0..step_count).map(|_| self.random.random_range(0..EVENT_TYPES.len())));
        type_indexes.sort_unstable();
        if self.random.random_bool(OPTION_SHARE) {
            type_indexes.shuffle(&mut self.random);
        }
        type_indexes.into_iter().map(|index| self.draw_types_with(EVENT_TYPES[index])).collect()
    }

    /// Holds a property of two consecutive steps, usually the first two, for as long as the later steps have it.
    fn draw_hold(&mut self, step_types: &[EventTypes]) -> Value {
        let is_later = self.random.random_bool(OPTION_SHARE);
        let first_index = if is_later { self.random.random_range(0..step_types.len() - 1) } else { 0 };
        let property = self.draw_property(&step_types[first_index..][..2].concat());
        let held_types = step_types[first_index..].iter();
        let held_count = held_types.take_while(|types| self.list_properties(types).contains(&property)).count();
        json!({"property": property, "steps": Vec::from_iter(first_index + 1..=first_index + held_count)})
    }

    fn draw_funnel(&mut self, is_held: bool) -> Value {
        let step_types = self.draw_step_types();
        let mut steps = Vec::from_iter(step_types.iter().map(|types| self.draw_filtered_matcher(types)));
        for step in &mut steps[1..] {
            let options = json!({"within": self.choose(&["10m", "1h", "1d", "3d"])});
            *step = self.add_options(step.take(), options);
        }
        let mut query = json!({"type": "funnel", "steps": steps, "window": self.draw_window(),
                               "breakdown": self.draw_event_breakdown(&step_types[0])});
        if is_held {
            query["hold_constant"] = self.draw_hold(&step_types);
        }
        if self.random.random_bool(OPTION_SHARE) {
            let index = self.random.random_range(1..step_types.len());
            query["breakdown_step"] = json!(index + 1);
            query["breakdown"] = json!(self.draw_properties(&step_types[index]));
        }
        let exclusions = Vec::from_iter((0..self.choose(&[1, 1, 1, 2])).map(|_| {
            let mut exclusion = self.draw_any_matcher();
            exclusion["after_step"] = json!(self.random.random_range(1..step_types.len()));
            exclusion
        }));
        let buckets = if self.random.random() { json!(true) } else { json!(["5m", "1h", "1d", "7d"]) };
        let options = json!({"interval": self.draw_interval(), "exclude": exclusions, "attempts": "first",
                             "time_to_convert": buckets, "order": self.choose(&["adjacent", "any", "any"])});
        self.finish_query(query, options)
    }

    fn draw_retention(&mut self) -> Value {
        let start_types = self.draw_types(&EVENT_TYPES);
        let query = json!({"type": "retention", "start": self.draw_filtered_matcher(&start_types),
                           "return": self.draw_any_matcher(), "periods": self.draw_length(30, 90),
                           "breakdown": self.draw_event_breakdown(&start_types)});
        let options = json!({"interval": self.draw_interval(), "mode": "on_or_after", "rolling": true, "return": {}});
        self.finish_query(query, options)
    }

    fn draw_paths(&mut self) -> Value {
        let mut query = json!({"type": "paths", "anchor": self.draw_any_matcher(), "depth": self.draw_length(6, 16),
                               "direction": self.choose(&["forward", "backward"]), "window": self.draw_window()});
        if self.random.random() {
            let event_types = self.draw_types(&EVENT_TYPES[..3]);
            query["events"] = self.draw_filtered_matcher(&event_types);
            query["label"] = json!(self.draw_property(&event_types[..1]));
        }
        let end = if self.random.random() { json!({"event": "purchase"}) } else { self.draw_any_matcher() };
        let options = json!({"collapse_repeats": false, "end": end, "idle_gap": self.choose(&["30m", "1d"]),
                             "flows": self.random.random_range(3..=10)});
        self.finish_query(query, options)
    }

    fn draw_attribution(&mut self) -> Value {
        let touch_types = match self.random.random_bool(RARE_OPTION_SHARE) {
            true => self.choose::<&[&str]>(&[&["page_view"], &["click", "page_view"]]),
            false => self.choose::<&[&str]>(&[&["click"], &["impression"], &["click", "impression"]]),
        };
        let mut touches = Vec::new();
        for event_types in touch_types.chunks(self.choose(&[1, 1, 2])) {
            let mut touch = self.draw_filtered_matcher(event_types);
            touch["lookback"] = json!(self.draw_window());
            touches.push(self.add_options(touch, json!({"priority": 1})));
        }
        let model_count = self.choose(&[1, 1, 1, 2, 3]);
        let mut models = Vec::from_iter(MODELS.choose_multiple(&mut self.random, model_count).copied());
        let breakdown = self.draw_properties(touch_types);
        let has_few_groups = breakdown.len() == 1 && MARKOV_PROPERTIES.contains(&breakdown[0]);
        models.extend((has_few_groups && self.random.random_bool(2.0 * OPTION_SHARE)).then_some("markov"));
        let conversion_type = match self.random.random_bool(RARE_OPTION_SHARE) {
            true => self.choose(&["click", "click", "page_view"]),
            false => "purchase",
        };
        let query = json!({"type": "attribution", "conversion": self.draw_filtered_matcher(&[conversion_type]),
                           "value": "revenue", "touches": touches, "models": models, "breakdown": breakdown});
        let match_property = self.draw_property(&[touch_types, &[conversion_type]].concat());
        let options = json!({"half_life": self.draw_days(1..15), "reset_on_conversion": true,
                             "match_property": match_property, "position_weights": {"first": 0.3, "last": 0.5},
                             "interval": self.draw_interval(), "rank_by": self.choose(&["conversions", "value"])});
        self.finish_query(query, options)
    }

    fn draw_frequency(&mut self) -> Value {
        let event_types = self.draw_types(&EVENT_TYPES[..3]);
        let query = json!({"type": "frequency", "events": self.draw_filtered_matcher(&event_types),
                           "breakdown": self.draw_event_breakdown(&event_types)});
        let conversion_type = self.choose(&["purchase", "purchase", "click"]);
        let options = json!({"conversion": self.draw_filtered_matcher(&[conversion_type]), "max_frequency": 30});
        self.finish_query(query, options)
    }
}
