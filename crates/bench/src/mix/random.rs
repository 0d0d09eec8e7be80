//! The random mix: every query type, with steps and options drawn independently, the plain choices most often.

use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::{QueryShape, Variations};

/// The chance of each option, and of a condition in a matcher.
const OPTION_SHARE: f64 = 0.15;
const BREAKDOWN_SHARE: f64 = 0.5;
const EVENT_TYPES: [&str; 4] = ["impression", "click", "page_view", "purchase"];
const TIME_ZONES: [&str; 4] = ["America/New_York", "Europe/Berlin", "Asia/Kolkata", "Australia/Sydney"];
const MODELS: [&str; 6] = ["first_touch", "last_touch", "linear", "time_decay", "position_based", "shapley"];

pub(super) const SHAPES: &[QueryShape] = &[
    ("count", Variations::draw_count),
    ("funnel", |random| random.draw_funnel(false)),
    ("funnel_held", |random| random.draw_funnel(true)),
    ("retention", Variations::draw_retention),
    ("paths", Variations::draw_paths),
    ("attribution", Variations::draw_attribution),
    ("frequency", Variations::draw_frequency),
];

/// Returns the string properties that events of `event_type` have.
fn list_properties(event_type: &str) -> &'static [&'static str] {
    match event_type {
        "impression" | "click" => &["campaign", "channel", "device"],
        "page_view" => &["page", "device"],
        _ => &["device"],
    }
}

impl Variations {
    fn choose<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).expect("there is a choice")
    }

    /// Sets each of `options` in `object` with the chance [`OPTION_SHARE`].
    fn add_options(&mut self, mut object: Value, options: Value) -> Value {
        for (name, value) in options.as_object().expect("the options are an object") {
            if self.0.random_bool(OPTION_SHARE) {
                object[name] = value.clone();
            }
        }
        object
    }

    /// Adds the drawn `options`, and those that every query type has, to `query`.
    fn finish_query(&mut self, query: Value, options: Value) -> Value {
        let user_filter = match self.0.random_range(0..3) {
            0 => json!({"max_count": 100_000}),
            1 => json!({"event": "purchase", "max_count": 0}),
            _ => json!({"event": self.choose(&EVENT_TYPES), "min_count": self.0.random_range(1..=5)}),
        };
        let common_options = json!({"timezone": self.choose(&TIME_ZONES), "user_filters": [user_filter], "limit": 50});
        let query = self.add_options(query, common_options);
        self.add_options(query, options)
    }

    fn draw_condition(&mut self, event_type: &str) -> Value {
        let number = self.0.random_range(1..50);
        match (self.choose(list_properties(event_type)), self.0.random()) {
            ("campaign", true) => json!({"property": "campaign", "op": "eq", "value": format!("c{number}")}),
            ("campaign", false) => {
                json!({"property": "campaign", "op": "not_in", "value": ["c0", format!("c{number}")]})
            }
            ("page", true) => json!({"property": "page", "op": "starts_with", "value": format!("/p/{number}")}),
            ("page", false) => json!({"property": "page", "op": "regex", "value": format!("{number}$")}),
            ("channel", _) => self.draw_channel_filter(),
            (_, true) if event_type == "purchase" => json!({"property": "revenue", "op": "ge", "value": number}),
            _ => self.draw_device_filter(),
        }
    }

    fn draw_filtered_matcher(&mut self, event_type: &str) -> Value {
        let condition = self.draw_condition(event_type);
        self.add_options(json!({"event": event_type}), json!({"where": [condition]}))
    }

    fn draw_any_matcher(&mut self) -> Value {
        let event_type = self.choose(&EVENT_TYPES);
        self.draw_filtered_matcher(event_type)
    }

    fn draw_event_breakdown(&mut self, event_type: &str) -> Vec<&'static str> {
        let property_count = usize::from(self.0.random_bool(BREAKDOWN_SHARE)) * self.choose(&[1, 1, 1, 2]);
        list_properties(event_type).choose_multiple(&mut self.0, property_count).copied().collect()
    }

    fn draw_interval(&mut self) -> &'static str {
        self.choose(&["day", "day", "week", "month"])
    }

    fn draw_count(&mut self) -> Value {
        let event_type = self.choose(&EVENT_TYPES);
        let query = json!({"type": "count", "events": self.draw_filtered_matcher(event_type),
                           "breakdown": self.draw_event_breakdown(event_type)});
        let options = json!({"interval": self.draw_interval(), "sum": "revenue", "events": {}});
        self.finish_query(query, options)
    }

    /// The steps follow the order of [`EVENT_TYPES`], and may skip or repeat one.
    fn draw_funnel(&mut self, is_held: bool) -> Value {
        let step_count = self.0.random_range(2..=5);
        let mut type_indexes = Vec::from_iter((0..step_count).map(|_| self.0.random_range(0..EVENT_TYPES.len())));
        type_indexes.sort_unstable();
        let event_types = Vec::from_iter(type_indexes.into_iter().map(|index| EVENT_TYPES[index]));
        let mut steps = Vec::from_iter(event_types.iter().map(|event_type| self.draw_filtered_matcher(event_type)));
        for step in &mut steps[1..] {
            let options = json!({"within": self.choose(&["10m", "1h", "1d", "3d"])});
            *step = self.add_options(step.take(), options);
        }
        let mut query = json!({"type": "funnel", "steps": steps, "window": self.draw_days(1..31),
                               "breakdown": self.draw_event_breakdown(event_types[0])});
        if is_held {
            let shared_properties = list_properties(event_types[0]).iter().copied();
            let shared_properties = shared_properties.filter(|name| list_properties(event_types[1]).contains(name));
            let property = self.choose(&Vec::from_iter(shared_properties));
            let held_count = event_types.iter().take_while(|name| list_properties(name).contains(&property)).count();
            query["hold_constant"] = json!({"property": property, "steps": Vec::from_iter(1..=held_count)});
        }
        let mut exclusion = self.draw_any_matcher();
        exclusion["after_step"] = json!(self.0.random_range(1..step_count));
        let options = json!({"interval": self.draw_interval(), "exclude": [exclusion], "attempts": "first",
                             "breakdown_step": self.0.random_range(2..=step_count), "time_to_convert": true,
                             "order": self.choose(&["adjacent", "any"])});
        self.finish_query(query, options)
    }

    fn draw_retention(&mut self) -> Value {
        let start_type = self.choose(&EVENT_TYPES);
        let query = json!({"type": "retention", "start": self.draw_filtered_matcher(start_type),
                           "return": self.draw_any_matcher(), "periods": self.0.random_range(4..=30),
                           "breakdown": self.draw_event_breakdown(start_type)});
        let options = json!({"interval": self.draw_interval(), "mode": "on_or_after", "rolling": true, "return": {}});
        self.finish_query(query, options)
    }

    fn draw_paths(&mut self) -> Value {
        let mut query = json!({"type": "paths", "anchor": self.draw_any_matcher(), "depth": self.0.random_range(2..=6),
                               "direction": self.choose(&["forward", "backward"]), "window": self.draw_days(1..31)});
        if self.0.random() {
            let event_type = self.choose(&EVENT_TYPES[..3]);
            query["events"] = self.draw_filtered_matcher(event_type);
            query["label"] = json!(self.choose(list_properties(event_type)));
        }
        let options = json!({"collapse_repeats": false, "end": {"event": "purchase"}, "idle_gap": "30m"});
        self.finish_query(query, options)
    }

    fn draw_attribution(&mut self) -> Value {
        let touch_types = self.choose::<&[&str]>(&[&["click"], &["impression"], &["click", "impression"]]);
        let mut touches = Vec::new();
        for touch_type in touch_types {
            let mut touch = self.draw_filtered_matcher(touch_type);
            touch["lookback"] = json!(self.draw_days(1..31));
            touches.push(self.add_options(touch, json!({"priority": 1})));
        }
        let model_count = self.choose(&[1, 1, 1, 2, 3]);
        let mut models = Vec::from_iter(MODELS.choose_multiple(&mut self.0, model_count).copied());
        // The Markov model takes few groups.
        let property = self.choose(list_properties("click"));
        models.extend((property != "campaign" && self.0.random_bool(OPTION_SHARE)).then_some("markov"));
        let query = json!({"type": "attribution", "conversion": self.draw_filtered_matcher("purchase"),
                           "value": "revenue", "touches": touches, "models": models, "breakdown": [property]});
        let options = json!({"half_life": self.draw_days(1..15), "reset_on_conversion": true, "match_property": "device",
                             "position_weights": {"first": 0.3, "last": 0.5}, "interval": self.draw_interval()});
        self.finish_query(query, options)
    }

    fn draw_frequency(&mut self) -> Value {
        let event_type = self.choose(&EVENT_TYPES[..3]);
        let query = json!({"type": "frequency", "events": self.draw_filtered_matcher(event_type),
                           "breakdown": self.draw_event_breakdown(event_type)});
        self.finish_query(query, json!({"conversion": {"event": "purchase"}, "max_frequency": 30}))
    }
}
