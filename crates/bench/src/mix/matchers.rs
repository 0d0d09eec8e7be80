//! Draws the matchers and properties of the random mix.

use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use userseq_generator::Shape;

use super::Variations;
use super::random::{OPTION_SHARE, RARE_OPTION_SHARE};

pub(super) const EVENT_TYPES: [&str; 4] = ["impression", "click", "page_view", "purchase"];
const AD_TYPES: &[&str] = &["impression", "click"];
const BREAKDOWN_SHARE: f64 = 0.5;

/// The properties that analysts group by, with the first shape and the event types that have them.
const PROPERTIES: &[(&str, Shape, &[&str])] = &[
    ("campaign", Shape::Narrow, AD_TYPES),
    ("channel", Shape::Narrow, AD_TYPES),
    ("page", Shape::Narrow, &["page_view"]),
    ("device", Shape::Narrow, &EVENT_TYPES),
    ("advertiser", Shape::Wide, &EVENT_TYPES),
    ("country", Shape::Wide, &EVENT_TYPES),
    ("os", Shape::Wide, &EVENT_TYPES),
    ("creative", Shape::Wide, AD_TYPES),
    ("site", Shape::Wide, AD_TYPES),
    ("exchange", Shape::Wide, AD_TYPES),
    ("is_viewable", Shape::Wide, &["impression"]),
];

/// The types that a matcher accepts. It names none if it accepts all.
pub(super) type EventTypes = Vec<&'static str>;

impl Variations {
    pub(super) fn choose<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.random).expect("there is a choice")
    }

    /// Returns the properties that all of `event_types` have.
    pub(super) fn list_properties(&self, event_types: &[&str]) -> Vec<&'static str> {
        let properties = PROPERTIES.iter().filter(|(_, shape, types)| {
            [Shape::Narrow, self.shape].contains(shape) && event_types.iter().all(|name| types.contains(name))
        });
        properties.map(|(name, ..)| *name).collect()
    }

    pub(super) fn draw_property(&mut self, event_types: &[&str]) -> &'static str {
        self.choose(&self.list_properties(event_types))
    }

    /// Returns `event_type`, rarely with a second type or with all others.
    pub(super) fn draw_types_with(&mut self, event_type: &'static str) -> EventTypes {
        let other_type = self.choose(&EVENT_TYPES);
        match self.random.random_bool(RARE_OPTION_SHARE) {
            true if other_type == event_type => EVENT_TYPES.to_vec(),
            true => vec![event_type, other_type],
            false => vec![event_type],
        }
    }

    pub(super) fn draw_types(&mut self, choices: &[&'static str]) -> EventTypes {
        let event_type = self.choose(choices);
        self.draw_types_with(event_type)
    }

    fn draw_condition(&mut self, event_types: &[&str]) -> Value {
        let (number, property) = (self.random.random_range(1..50), self.draw_property(event_types));
        if self.random.random_bool(RARE_OPTION_SHARE) {
            return json!({"property": property, "op": self.choose(&["is_null", "is_not_null", "is_not_null"])});
        }
        let comparison = self.choose(&["lt", "le", "gt", "ge"]);
        let (property, op, value) = match (property, self.random.random_range(0..6)) {
            ("campaign", 0..=2) => (property, "eq", json!(format!("c{number}"))),
            ("campaign", 3 | 4) => (property, "not_in", json!(["c0", format!("c{number}")])),
            ("campaign", _) => (property, "in", (0..number).map(|rank| format!("c{}", 3 * rank)).collect()),
            ("page", 0 | 1) => (property, "starts_with", json!(format!("/p/{number}"))),
            ("page", 2 | 3) => (property, "regex", json!(format!("{number}$"))),
            ("page", _) if self.shape == Shape::Wide => ("url", "contains", json!("source=email")),
            ("page", _) => (property, "contains", json!(number.to_string())),
            ("channel", _) => return self.draw_channel_filter(),
            ("advertiser", _) => return self.draw_advertiser_filter(),
            ("country", _) => (property, "eq", json!(format!("Country {}", number % 8))),
            ("os", _) => (property, "in", json!(["Android", "iOS"])),
            ("site", _) => (property, "starts_with", json!(format!("site{number}"))),
            ("is_viewable", _) => (property, "eq", json!(true)),
            (_, 0..=2) if event_types == ["purchase"] => ("revenue", comparison, json!(number)),
            (_, 3) => (property, "ne", json!("tablet")),
            _ => return self.draw_device_filter(),
        };
        json!({"property": property, "op": op, "value": value})
    }

    /// Returns a matcher of `event_types`, which sometimes has one or two conditions.
    pub(super) fn draw_filtered_matcher(&mut self, event_types: &[&str]) -> Value {
        let mut matcher = if event_types == EVENT_TYPES { json!({}) } else { json!({"event": event_types}) };
        if self.random.random_bool(OPTION_SHARE) {
            matcher["where"] = (0..self.choose(&[1, 1, 1, 2])).map(|_| self.draw_condition(event_types)).collect();
        }
        matcher
    }

    pub(super) fn draw_any_matcher(&mut self) -> Value {
        let event_types = self.draw_types(&EVENT_TYPES);
        self.draw_filtered_matcher(&event_types)
    }

    /// Returns one to three properties for the events of `event_types`.
    pub(super) fn draw_properties(&mut self, event_types: &[&str]) -> Vec<&'static str> {
        let mut properties = self.list_properties(event_types);
        properties.extend((event_types.len() > 1).then_some("event_type"));
        let count = if self.random.random_bool(RARE_OPTION_SHARE) { 3 } else { self.choose(&[1, 1, 1, 2]) };
        properties.choose_multiple(&mut self.random, count).copied().collect()
    }

    pub(super) fn draw_event_breakdown(&mut self, event_types: &[&str]) -> Vec<&'static str> {
        if self.random.random_bool(BREAKDOWN_SHARE) { self.draw_properties(event_types) } else { Vec::new() }
    }
}
