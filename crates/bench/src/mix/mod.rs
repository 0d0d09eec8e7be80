//! Endless sequences of distinct queries, in which a few shapes have equal shares.

mod analyst;
mod matchers;
mod random;

use std::collections::HashSet;
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use userseq_generator::{ADVERTISER_COUNT, Generator, Shape};
use userseq_model::{MICROS_PER_DAY, MICROS_PER_SECOND, Query, Schema, Timestamp, format_timestamp};

use crate::{BenchError, Result};

const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
const MICROS_PER_HOUR: i64 = 60 * MICROS_PER_MINUTE;
const RANGE_DAY_COUNTS: RangeInclusive<i64> = 7..=30;

/// The name of a shape, and the function that draws its fields other than the range.
type QueryShape = (&'static str, fn(&mut Variations) -> Value);

/// Which queries a run sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MixKind {
    /// Ten common shapes.
    Analyst,
    /// The same, of which half name one advertiser. It needs wide data.
    Advertiser,
    /// Every query type, with steps and options drawn at random.
    Random,
}

impl FromStr for MixKind {
    type Err = String;

    fn from_str(name: &str) -> std::result::Result<Self, String> {
        match name {
            "analyst" => Ok(Self::Analyst),
            "advertiser" => Ok(Self::Advertiser),
            "random" => Ok(Self::Random),
            _ => Err(format!("unknown mix {name:?}: expected analyst, advertiser or random")),
        }
    }
}

impl MixKind {
    fn get_shapes(self) -> &'static [QueryShape] {
        if self == Self::Random { random::SHAPES } else { analyst::SHAPES }
    }

    pub(crate) fn iter_shape_names(self) -> impl Iterator<Item = &'static str> {
        self.get_shapes().iter().map(|(name, _)| *name)
    }
}

/// Where the ranges of the queries lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeEnd {
    /// They end in the hour after the event time that the live feed had reached when the run began.
    Now,
    /// They lie anywhere in the history and the day after it.
    Random,
}

impl FromStr for RangeEnd {
    type Err = String;

    fn from_str(name: &str) -> std::result::Result<Self, String> {
        match name {
            "now" => Ok(Self::Now),
            "random" => Ok(Self::Random),
            _ => Err(format!("unknown end of ranges {name:?}: expected now or random")),
        }
    }
}

/// Draws the parts in which queries of one shape differ.
#[derive(Clone)]
struct Variations {
    random: ChaCha8Rng,
    /// The shape of the data.
    shape: Shape,
}

impl Variations {
    fn draw_days(&mut self, day_counts: Range<u32>) -> String {
        format!("{}d", self.random.random_range(day_counts))
    }

    /// Analysts ask about an advertiser about as often as it has events.
    fn draw_advertiser_filter(&mut self) -> Value {
        let rank = f64::from(ADVERTISER_COUNT).powf(self.random.random()) as u32 - 1;
        json!({"property": "advertiser", "op": "eq", "value": format!("a{rank}")})
    }
}

/// One query of a mix.
#[derive(Clone)]
pub struct MixQuery {
    /// The name of its shape.
    pub shape: &'static str,
    /// The query.
    pub json: String,
    /// The answers of each shape with the lowest ranks are checked against the reference.
    pub sample_rank: u64,
}

/// The queries of one run. Each shape comes once before any comes again.
#[derive(Clone)]
pub struct Mix {
    kind: MixKind,
    variations: Variations,
    schema: Schema,
    data_range: Range<Timestamp>,
    /// The earliest end of a range, unless ranges lie anywhere in `data_range`.
    min_end: Option<Timestamp>,
    is_cache_allowed: bool,
    pending_shapes: Vec<QueryShape>,
    drawn_queries: HashSet<String>,
}

impl Mix {
    /// Queries cover the history of `generator` and the day after it, in which the live events fall.
    pub fn new(kind: MixKind, seed: u64, generator: &Generator, is_cache_allowed: bool) -> Result<Self> {
        let (schema, history_range) = (generator.schema(), generator.history_range());
        if kind == MixKind::Advertiser && schema.find_property("advertiser").is_none() {
            return Err(BenchError::Configuration("--mix advertiser needs a dataset of --shape wide".to_owned()));
        }
        Ok(Self {
            kind,
            variations: Variations { random: ChaCha8Rng::seed_from_u64(seed), shape: generator.config().shape },
            schema,
            data_range: history_range.start..history_range.end + MICROS_PER_DAY,
            min_end: None,
            is_cache_allowed,
            pending_shapes: Vec::new(),
            drawn_queries: HashSet::new(),
        })
    }

    /// Places the ranges as `range_end` says, when the live feed has reached the event time `feed_time`.
    pub fn with_range_end(self, range_end: RangeEnd, feed_time: Timestamp) -> Self {
        let min_end = (feed_time + MICROS_PER_MINUTE - 1) / MICROS_PER_MINUTE * MICROS_PER_MINUTE;
        Self { min_end: (range_end == RangeEnd::Now).then_some(min_end), ..self }
    }

    fn draw_query(&mut self, (_, draw_fields): QueryShape) -> String {
        let mut query = draw_fields(&mut self.variations);
        if self.kind == MixKind::Advertiser && self.variations.random.random() {
            add_condition(&mut query, &self.variations.draw_advertiser_filter());
        }
        let random = &mut self.variations.random;
        let length = random.random_range(RANGE_DAY_COUNTS) * MICROS_PER_DAY;
        let slack = (self.data_range.end - self.data_range.start - length).max(MICROS_PER_DAY);
        let from = match self.min_end {
            Some(min_end) => {
                min_end + random.random_range(0..MICROS_PER_HOUR / MICROS_PER_SECOND) * MICROS_PER_SECOND - length
            }
            None => self.data_range.start + random.random_range(0..=slack / MICROS_PER_MINUTE) * MICROS_PER_MINUTE,
        };
        query["from"] = json!(format_timestamp(from));
        query["to"] = json!(format_timestamp(from + length));
        query["cache"] = json!(self.is_cache_allowed);
        query.to_string()
    }
}

/// Adds `condition` to every matcher within `value` that names its events.
fn add_condition(value: &mut Value, condition: &Value) {
    match value {
        Value::Object(matcher) if matcher.contains_key("event") => {
            let conditions = matcher.entry("where").or_insert(json!([]));
            conditions.as_array_mut().expect("`where` is a list").push(condition.clone());
        }
        Value::Object(fields) => fields.values_mut().for_each(|field| add_condition(field, condition)),
        Value::Array(elements) => elements.iter_mut().for_each(|element| add_condition(element, condition)),
        _ => {}
    }
}

impl Iterator for Mix {
    type Item = MixQuery;

    fn next(&mut self) -> Option<MixQuery> {
        if self.pending_shapes.is_empty() {
            self.pending_shapes.extend(self.kind.get_shapes());
            self.pending_shapes.shuffle(&mut self.variations.random);
        }
        let shape = self.pending_shapes.pop()?;
        loop {
            let json = self.draw_query(shape);
            // Options are drawn independently, and some do not combine.
            let is_supported = self.kind != MixKind::Random || Query::parse(&json, &self.schema).is_ok();
            if is_supported && self.drawn_queries.insert(json.clone()) {
                return Some(MixQuery { shape: shape.0, json, sample_rank: self.variations.random.random() });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use userseq_generator::Config;

    use super::*;

    fn draw_queries(kind: MixKind) -> Vec<MixQuery> {
        let generator = Generator::new(Config { event_count: 1_000, ..Config::from_shape(Shape::Wide) }).unwrap();
        let queries = Vec::from_iter(Mix::new(kind, 1, &generator, true).unwrap().take(300 * kind.get_shapes().len()));
        for query in &queries {
            let range = Query::parse(&query.json, &generator.schema()).unwrap().range;
            assert!(RANGE_DAY_COUNTS.contains(&((range.end - range.start) / MICROS_PER_DAY)));
        }
        queries
    }

    #[test]
    fn queries_are_valid_distinct_and_in_equal_shares() {
        for kind in [MixKind::Analyst, MixKind::Advertiser, MixKind::Random] {
            let queries = draw_queries(kind);
            for shape in kind.iter_shape_names() {
                assert_eq!(queries.iter().filter(|query| query.shape == shape).count(), 300);
            }
            assert_eq!(queries.iter().map(|query| &query.json).collect::<HashSet<_>>().len(), queries.len());
        }
    }

    #[test]
    fn ranges_that_end_now_include_the_newest_live_events() {
        let generator = Generator::new(Config { event_count: 1_000, ..Config::default() }).unwrap();
        let feed_time = generator.get_feed_time(12_345);
        let mix = Mix::new(MixKind::Analyst, 1, &generator, true).unwrap().with_range_end(RangeEnd::Now, feed_time);
        for query in mix.take(3_000) {
            let end = Query::parse(&query.json, &generator.schema()).unwrap().range.end;
            assert!((feed_time..feed_time + MICROS_PER_HOUR + MICROS_PER_MINUTE).contains(&end), "{}", query.json);
        }
    }

    #[test]
    fn half_of_the_advertiser_mix_names_an_advertiser() {
        let queries = draw_queries(MixKind::Advertiser);
        assert!((1_400..1_600).contains(&queries.iter().filter(|query| query.json.contains("advertiser")).count()));
    }

    #[test]
    fn the_random_mix_draws_every_option() {
        let queries = draw_queries(MixKind::Random);
        let options = "within exclude hold_constant attempts breakdown_step adjacent any time_to_convert on_or_after \
            rolling backward collapse_repeats end idle_gap linear position_weights shapley markov priority \
            reset_on_conversion match_property max_frequency sum user_filters timezone month flows rank_by \
            event_type eq ne lt le gt ge in not_in contains starts_with regex is_null is_not_null advertiser";
        for option in options.split(' ') {
            assert!(queries.iter().any(|query| query.json.contains(&format!("\"{option}\""))), "{option}");
        }
    }
}
