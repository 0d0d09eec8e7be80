//! Seeded random events and queries.
//!
//! A [`Domain`] fixes a few users, types and values and a coarse grid of timestamps. Events and queries draw from the
//! same domain, so ties, window edges, duplicates and overlapping matchers are common instead of rare.
//! [`AdTraffic`] has the opposite qualities: large users, many values and correlated properties.

mod ad_events;
mod ad_queries;
mod derived;
mod events;
mod queries;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use userseq_model::{
    MICROS_PER_DAY, MICROS_PER_SECOND, OwnedId, PropertyType, Schema, Timestamp, Value, parse_timestamp,
};

pub use self::ad_events::AdTraffic;
pub use self::ad_queries::ANALYST_SHAPE_COUNT;
pub use self::events::move_row_to_present;

/// A generator whose output depends only on its seed.
pub type Random = ChaCha8Rng;

/// Returns the generator of `seed`.
pub fn create_random(seed: u64) -> Random {
    Random::seed_from_u64(seed)
}

const MICROS_PER_HOUR: i64 = 3_600 * MICROS_PER_SECOND;
const TICKS: [i64; 9] = [
    1,
    1_000,
    MICROS_PER_SECOND,
    MICROS_PER_HOUR / 2,
    MICROS_PER_HOUR,
    6 * MICROS_PER_HOUR,
    MICROS_PER_DAY / 2,
    MICROS_PER_DAY,
    7 * MICROS_PER_DAY,
];

/// Time zones, each with an instant around which its calendar is irregular.
const CALENDARS: [(&str, &str); 11] = [
    ("UTC", "2024-03-01T00:00:00Z"),
    ("UTC", "1970-01-01T00:00:00Z"),
    ("Asia/Tokyo", "2025-12-31T15:00:00Z"),
    ("Asia/Kathmandu", "2025-08-31T18:15:00Z"),
    // Days of 23, 25 and 23.5 hours.
    ("America/New_York", "2025-03-09T07:00:00Z"),
    ("Europe/Berlin", "2025-10-26T01:00:00Z"),
    ("Australia/Lord_Howe", "2025-10-04T15:30:00Z"),
    // Midnight is skipped, repeated, and followed by the previous date.
    ("America/Sao_Paulo", "2017-10-15T03:00:00Z"),
    ("America/Havana", "2025-11-02T05:00:00Z"),
    ("America/St_Johns", "2010-11-07T02:30:00Z"),
    // A whole date is skipped.
    ("Pacific/Apia", "2011-12-30T10:00:00Z"),
];

const EVENT_TYPES: [&str; 8] = ["impression", "click", "page_view", "purchase", "Signup", "add", "add_to_cart", "é"];
/// Ids that differ only in spelling, or that lie on the borders of the integer representation.
const EDGE_CASE_IDS: [&str; 12] =
    ["7", "07", "0", "-1", "9", "10", "a", "aa", "ü", "4294967296", "9223372036854775807", "9223372036854775808"];
const TEXTS: [&str; 10] = ["a", "ab", "abc", "B", "b", "click", "", "é", "10", "9"];
/// The property whose values reach the limits of 64 bits.
pub const EXTREME_PROPERTY: &str = "extreme";

/// How large a [`Domain`] is.
#[derive(Clone, Copy, Debug)]
pub struct DomainSize {
    /// The number of users.
    pub user_count: usize,
    /// The most distinct points of the time grid.
    pub max_tick_count: i64,
    /// The most steps of a funnel.
    pub max_step_count: usize,
}

/// The vocabulary of one random dataset.
#[derive(Clone, Debug)]
pub struct Domain {
    /// A schema with every property type.
    pub schema: Schema,
    size: DomainSize,
    user_ids: Vec<OwnedId>,
    event_types: Vec<String>,
    /// For each property of the schema, the values that occur; it may include null several times.
    property_values: Vec<Vec<Value>>,
    /// Empty, except in the copy that draws one query.
    derived_properties: Vec<derived::DerivedProperty>,
    /// Properties whose values combine to fewer groups than the `markov` model takes.
    small_properties: [&'static str; 3],
    timezone: &'static str,
    /// The middle of the time grid.
    origin: Timestamp,
    tick: i64,
    tick_count: i64,
    /// The share of timestamps and durations that are off the grid by a microsecond.
    jitter_share: f64,
    /// Whether all types but the first are rare.
    has_dominant_type: bool,
    generated_id_share: f64,
    text_id_share: f64,
}

impl Domain {
    /// Draws a domain.
    pub fn generate(random: &mut Random, size: DomainSize) -> Self {
        let event_types = generate_event_types(random);
        let mut properties = generate_properties(random);
        properties.shuffle(random);
        let declarations = properties.iter().map(|(name, property_type, _)| (*name, *property_type));
        let mut schema = Schema::with_properties(declarations).expect("the property names are valid");
        if random.random_bool(0.25) {
            let order_length = random.random_range(0..=4);
            schema.event_order =
                EVENT_TYPES.choose_multiple(random, order_length).map(|name| name.to_string()).collect();
        }
        let (timezone, origin) = pick(random, &CALENDARS);
        let edge_case_user_count = pick(random, &[0, EDGE_CASE_IDS.len()]);
        let user_ids = (0..size.user_count).map(|index| match EDGE_CASE_IDS[..edge_case_user_count].get(index) {
            Some(text) => OwnedId::parse(text),
            None => OwnedId::Integer(100 + index as u64),
        });
        Self {
            schema,
            size,
            user_ids: user_ids.collect(),
            event_types,
            property_values: properties.into_iter().map(|(_, _, values)| values).collect(),
            derived_properties: Vec::new(),
            small_properties: ["campaign", "quantity", "is_mobile"],
            timezone,
            origin: parse_timestamp(origin).expect("the origin is valid"),
            tick: pick(random, &TICKS),
            tick_count: (size.max_tick_count >> random.random_range(0..4)).max(1),
            jitter_share: pick(random, &[0.0, 0.0, 0.2]),
            has_dominant_type: size.max_tick_count > 100 && random.random_bool(0.4),
            generated_id_share: pick(random, &[0.0, 0.0, 0.3, 1.0]),
            text_id_share: pick(random, &[0.0, 0.0, 0.3, 1.0]),
        }
    }

    /// Draws a point of the time grid, or one next to it.
    pub fn generate_timestamp(&self, random: &mut Random) -> Timestamp {
        let tick_index = random.random_range(0..self.tick_count) - self.tick_count / 2;
        self.origin + tick_index * self.tick + self.generate_jitter(random)
    }

    fn generate_jitter(&self, random: &mut Random) -> i64 {
        if random.random_bool(self.jitter_share) { pick(random, &[-1, 1]) } else { 0 }
    }
}

fn generate_event_types(random: &mut Random) -> Vec<String> {
    let type_count = random.random_range(1..=5);
    let mut names: Vec<String> = EVENT_TYPES.choose_multiple(random, type_count).map(|name| name.to_string()).collect();
    if random.random_bool(0.03) {
        names.extend((0..random.random_range(1..300)).map(|index| format!("type_{index}")));
    }
    names
}

fn generate_properties(random: &mut Random) -> Vec<(&'static str, PropertyType, Vec<Value>)> {
    let texts = TEXTS.map(Value::from);
    let page_count = pick(random, &[2, 4, 300]);
    let pages: Vec<Value> = (0..page_count).map(|index| Value::String(format!("/p/{index}"))).collect();
    let quantities = [0, 1, 2, 3, 10, -1, 1_000].map(Value::Integer);
    let revenues =
        ["0", "0.000001", "0.5", "1", "2", "19.99", "-2.5", "123456.789012", "0.0000014", "-1e-12", "10000000.0000001"]
            .map(|text| Value::parse_decimal(text).expect("a revenue is a decimal"));
    let extremes = [i64::MIN, i64::MIN + 1, -1, 0, 1 << 32, (1 << 53) + 1, (1 << 58) + 2, (1 << 61) + 4, i64::MAX]
        .map(Value::Integer);
    let mut select_values = |candidates: &[Value], max_count: usize| {
        let value_count = random.random_range(1..=max_count);
        let mut values: Vec<Value> = candidates.choose_multiple(random, value_count).cloned().collect();
        values.extend(vec![Value::Null; pick(random, &[0, 1, 1, value_count])]);
        values
    };
    vec![
        ("campaign", PropertyType::String, select_values(&texts, 4)),
        ("page", PropertyType::String, select_values(&pages, page_count)),
        ("quantity", PropertyType::Integer, select_values(&quantities, 4)),
        ("revenue", PropertyType::Decimal, select_values(&revenues, 5)),
        ("is_mobile", PropertyType::Boolean, select_values(&[false, true].map(Value::Boolean), 2)),
        (EXTREME_PROPERTY, PropertyType::Integer, select_values(&extremes, 5)),
    ]
}

/// Draws one of `items`, which must not be empty.
pub fn pick<T: Clone>(random: &mut Random, items: &[T]) -> T {
    items.choose(random).expect("items is not empty").clone()
}

/// Draws one of `items`, favouring the first ones.
fn pick_skewed<T: Clone>(random: &mut Random, items: &[T]) -> T {
    let prefix_length = random.random_range(1..=items.len());
    pick(random, &items[..prefix_length])
}
