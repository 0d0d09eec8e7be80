//! The analyst mix: ten query shapes in equal shares, with random windows, filters and breakdowns.

use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use userseq_generator::{CHANNELS, DEVICES};

use super::{QueryShape, Variations};

/// The share of queries that get a filter, and of those without a fixed breakdown that get one.
const VARIATION_SHARE: f64 = 0.25;

pub(super) const SHAPES: &[QueryShape] = &[
    ("funnel_basic", |random| {
        json!({"type": "funnel", "window": random.draw_days(14..31), "breakdown": random.draw_optional_breakdown(),
               "steps": [random.draw_ad_matcher("impression"), {"event": "click"}, {"event": "purchase"}]})
    }),
    ("funnel_filtered", |random| {
        json!({"type": "funnel", "window": random.draw_days(1..4), "breakdown": random.draw_optional_breakdown(),
               "steps": [{"event": "impression", "where": [random.draw_channel_filter()]},
                         {"event": "click", "where": [random.draw_device_filter()]},
                         {"event": "page_view"}, {"event": "purchase"}]})
    }),
    ("funnel_by_campaign", |random| {
        json!({"type": "funnel", "window": random.draw_days(1..15), "breakdown": ["campaign"],
               "hold_constant": {"property": "campaign", "steps": [1, 2]},
               "steps": [random.draw_ad_matcher("impression"), {"event": "click"}, {"event": "purchase"}]})
    }),
    ("retention_daily", |random| {
        json!({"type": "retention", "start": random.draw_ad_matcher("click"), "return": {"event": "page_view"},
               "periods": random.random.random_range(7..=30), "breakdown": random.draw_optional_breakdown()})
    }),
    ("paths_after_click", |random| {
        json!({"type": "paths", "anchor": random.draw_ad_matcher("click"), "depth": random.random.random_range(4..=6),
               "window": random.draw_days(7..31)})
    }),
    ("paths_before_purchase", |random| {
        json!({"type": "paths", "anchor": random.draw_purchase_matcher(), "direction": "backward",
               "events": {"event": "page_view"}, "label": "page", "depth": random.random.random_range(2..=4),
               "window": random.draw_days(7..31)})
    }),
    ("attribution_last_touch", |random| {
        json!({"type": "attribution", "conversion": random.draw_purchase_matcher(), "value": "revenue",
               "touches": [{"event": "click", "lookback": random.draw_days(7..31)},
                           {"event": "impression", "lookback": random.draw_days(1..4)}],
               "models": ["last_touch"], "breakdown": random.draw_breakdown("campaign")})
    }),
    ("attribution_first_touch", |random| {
        json!({"type": "attribution", "conversion": random.draw_purchase_matcher(), "value": "revenue",
               "touches": [{"event": ["click", "impression"], "lookback": random.draw_days(7..31)}],
               "models": ["first_touch"], "breakdown": random.draw_breakdown("channel")})
    }),
    ("attribution_time_decay", |random| {
        json!({"type": "attribution", "conversion": random.draw_purchase_matcher(), "value": "revenue",
               "touches": [{"event": ["click", "impression"], "lookback": random.draw_days(14..31)}],
               "models": ["time_decay"], "half_life": random.draw_days(1..15),
               "breakdown": random.draw_breakdown("campaign")})
    }),
    ("reach_by_campaign", |random| {
        json!({"type": "count", "events": random.draw_ad_matcher("impression"),
               "breakdown": random.draw_breakdown("campaign")})
    }),
];

impl Variations {
    pub(super) fn draw_channel_filter(&mut self) -> Value {
        let channel_count = self.random.random_range(1..=3);
        let channels: Vec<_> = CHANNELS.choose_multiple(&mut self.random, channel_count).collect();
        json!({"property": "channel", "op": "in", "value": channels})
    }

    pub(super) fn draw_device_filter(&mut self) -> Value {
        json!({"property": "device", "op": "eq", "value": DEVICES.choose(&mut self.random)})
    }

    fn draw_matcher(&mut self, event_type: &str, filter: Value) -> Value {
        json!({"event": event_type, "where": Vec::from_iter(self.random.random_bool(VARIATION_SHARE).then_some(filter))})
    }

    fn draw_ad_matcher(&mut self, event_type: &str) -> Value {
        let filter = if self.random.random() { self.draw_channel_filter() } else { self.draw_device_filter() };
        self.draw_matcher(event_type, filter)
    }

    fn draw_purchase_matcher(&mut self) -> Value {
        let filter = self.draw_device_filter();
        self.draw_matcher("purchase", filter)
    }

    fn draw_optional_breakdown(&mut self) -> Vec<&'static str> {
        let property = if self.random.random() { "channel" } else { "device" };
        Vec::from_iter(self.random.random_bool(VARIATION_SHARE).then_some(property))
    }

    /// Returns `property`, sometimes with a second one.
    fn draw_breakdown(&mut self, property: &'static str) -> Vec<&'static str> {
        [property].into_iter().chain(self.random.random_bool(VARIATION_SHARE).then_some("device")).collect()
    }
}
