//! The analyst mix: ten query shapes in equal shares, with random ranges, windows, filters and breakdowns.

use std::collections::HashSet;
use std::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use userseq_generator::{CHANNELS, DEVICES};
use userseq_model::{MICROS_PER_DAY, MICROS_PER_SECOND, Timestamp, format_timestamp};

const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
const RANGE_DAY_COUNTS: std::ops::RangeInclusive<i64> = 7..=30;
/// The share of queries that get a filter, and of those without a fixed breakdown that get one.
const VARIATION_SHARE: f64 = 0.25;

type BuildQuery = fn(&mut Variations) -> Value;

/// The name of each shape and the function that draws its fields, other than the range.
pub const SHAPES: [(&str, BuildQuery); 10] = [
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
               "periods": random.0.random_range(7..=30), "breakdown": random.draw_optional_breakdown()})
    }),
    ("paths_after_click", |random| {
        json!({"type": "paths", "anchor": random.draw_ad_matcher("click"), "depth": random.0.random_range(4..=6),
               "window": random.draw_days(7..31)})
    }),
    ("paths_before_purchase", |random| {
        json!({"type": "paths", "anchor": random.draw_purchase_matcher(), "direction": "backward",
               "events": {"event": "page_view"}, "label": "page", "depth": random.0.random_range(2..=4),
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

/// Draws the parts in which queries of one shape differ.
pub struct Variations(ChaCha8Rng);

impl Variations {
    fn draw_days(&mut self, day_counts: Range<u32>) -> String {
        format!("{}d", self.0.random_range(day_counts))
    }

    fn draw_channel_filter(&mut self) -> Value {
        let channel_count = self.0.random_range(1..=3);
        let channels: Vec<_> = CHANNELS.choose_multiple(&mut self.0, channel_count).collect();
        json!({"property": "channel", "op": "in", "value": channels})
    }

    fn draw_device_filter(&mut self) -> Value {
        json!({"property": "device", "op": "eq", "value": DEVICES.choose(&mut self.0)})
    }

    fn draw_matcher(&mut self, event_type: &str, filter: Value) -> Value {
        json!({"event": event_type, "where": Vec::from_iter(self.0.random_bool(VARIATION_SHARE).then_some(filter))})
    }

    fn draw_ad_matcher(&mut self, event_type: &str) -> Value {
        let filter = if self.0.random() { self.draw_channel_filter() } else { self.draw_device_filter() };
        self.draw_matcher(event_type, filter)
    }

    fn draw_purchase_matcher(&mut self) -> Value {
        let filter = self.draw_device_filter();
        self.draw_matcher("purchase", filter)
    }

    fn draw_optional_breakdown(&mut self) -> Vec<&'static str> {
        let property = if self.0.random() { "channel" } else { "device" };
        Vec::from_iter(self.0.random_bool(VARIATION_SHARE).then_some(property))
    }

    /// Returns `property`, sometimes with a second one.
    fn draw_breakdown(&mut self, property: &'static str) -> Vec<&'static str> {
        [property].into_iter().chain(self.0.random_bool(VARIATION_SHARE).then_some("device")).collect()
    }
}

/// One query of the mix.
#[derive(Clone)]
pub struct MixQuery {
    /// The index in [`SHAPES`].
    pub shape_index: usize,
    pub json: String,
    /// The answers of each shape with the lowest ranks are checked against the reference.
    pub sample_rank: u64,
}

/// An endless sequence of distinct queries. Every ten consecutive ones, from the start, hold each shape once.
pub struct AnalystMix {
    variations: Variations,
    data_range: Range<Timestamp>,
    is_cache_allowed: bool,
    pending_shape_indexes: Vec<usize>,
    drawn_queries: HashSet<String>,
}

impl AnalystMix {
    /// Queries cover `history_range` and the day after it, in which the live events fall.
    pub fn new(seed: u64, history_range: Range<Timestamp>, is_cache_allowed: bool) -> Self {
        Self {
            variations: Variations(ChaCha8Rng::seed_from_u64(seed)),
            data_range: history_range.start..history_range.end + MICROS_PER_DAY,
            is_cache_allowed,
            pending_shape_indexes: Vec::new(),
            drawn_queries: HashSet::new(),
        }
    }

    fn draw_query(&mut self, shape_index: usize) -> String {
        let mut query = SHAPES[shape_index].1(&mut self.variations);
        let random = &mut self.variations.0;
        let length = random.random_range(RANGE_DAY_COUNTS) * MICROS_PER_DAY;
        let slack = (self.data_range.end - self.data_range.start - length).max(MICROS_PER_DAY);
        let from = self.data_range.start + random.random_range(0..=slack / MICROS_PER_MINUTE) * MICROS_PER_MINUTE;
        query["from"] = json!(format_timestamp(from));
        query["to"] = json!(format_timestamp(from + length));
        query["cache"] = json!(self.is_cache_allowed);
        query.to_string()
    }
}

impl Iterator for AnalystMix {
    type Item = MixQuery;

    fn next(&mut self) -> Option<MixQuery> {
        if self.pending_shape_indexes.is_empty() {
            self.pending_shape_indexes.extend(0..SHAPES.len());
            self.pending_shape_indexes.shuffle(&mut self.variations.0);
        }
        let shape_index = self.pending_shape_indexes.pop()?;
        loop {
            let json = self.draw_query(shape_index);
            if self.drawn_queries.insert(json.clone()) {
                return Some(MixQuery { shape_index, json, sample_rank: self.variations.0.random() });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use userseq_generator::{Config, Generator};
    use userseq_model::Query;

    use super::*;

    #[test]
    fn queries_are_valid_distinct_and_in_equal_shares() {
        let generator = Generator::new(Config { event_count: 1_000, ..Config::default() }).unwrap();
        let queries: Vec<_> = AnalystMix::new(1, generator.history_range(), true).take(3_000).collect();
        let mut shape_counts = [0; SHAPES.len()];
        for query in &queries {
            shape_counts[query.shape_index] += 1;
            let range = Query::parse(&query.json, &generator.schema()).unwrap().range;
            assert!(RANGE_DAY_COUNTS.contains(&((range.end - range.start) / MICROS_PER_DAY)));
        }
        assert_eq!(shape_counts, [300; SHAPES.len()]);
        assert_eq!(queries.iter().map(|query| &query.json).collect::<HashSet<_>>().len(), queries.len());
    }
}
